//! How a host starts, reaches, saves and stops guests.
//!
//! Nothing above [`Driver`] and [`Guest`] knows what kind of guest it has. [`ProbeDriver`] runs the
//! `probe` image, each guest a process.

mod driver;
mod pages;
mod probe;
mod working_set;

pub use driver::{Disk, DiskError, Driver, Guest, GuestError, Io, Launch, Stream};
pub use probe::ProbeDriver;
