//! How a host starts, reaches, saves and stops guests.
//!
//! Nothing above [`Driver`] and [`Guest`] knows what kind of guest it has. [`ProbeDriver`] runs the
//! `probe` image, each guest a process.

mod console;
mod cpu_meter;
mod driver;
pub mod oom;
pub mod panics;
mod priority;
mod probe;
mod threads;
mod tuning;
mod usage;
pub mod write_tracking;

pub use console::Console;
pub use cpu_meter::CpuMeter;
pub use driver::{
    Allowance, Clock, Disk, DiskError, Driver, Gate, Guest, GuestError, Haltable, HostHandles,
    HostMemory, Io, KeptGuest, LastingConnections, Launch, Stream, Variables,
};
pub use priority::{Priority, threads_of};
pub use probe::ProbeDriver;
pub use threads::build_runtime;
pub use usage::{ProcessUsage, is_asleep};
