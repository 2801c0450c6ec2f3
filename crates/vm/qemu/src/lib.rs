//! The driver for Linux guests: each is a QEMU `microvm`, with every byte of its state in chunks.
//!
//! ```text
//!                  ┌─ jail ─────────┐
//!  memory ◄─ FUSE ─┤                │      `memory`, `nbd` and `net` are the host's ends.
//!  disks ◄── NBD ──┤ QEMU ── guest  │      `process` starts a QEMU and ties them to it,
//!  ports ◄─ frames ┤                │      and `vm` boots, resumes and captures its guest.
//!                  └────────────────┘
//! ```
//!
//! `driver` chooses between a boot and a resume, and keeps the warm pools.

mod blank_volume;
mod boot;
mod cpu_model;
mod driver;
mod jail;
mod kernel_snapshot;
mod kvm_trial;
mod limits;
mod memory;
mod nbd;
mod net;
mod parent;
mod passing;
mod platform;
mod process;
mod supply;
mod sys;
mod tuning;
mod unchecked_volume;
mod vm;
mod warm_pool;
mod warm_up;

pub use self::boot::{BOOT_AREA_MIB, Boot};
pub use self::cpu_model::{CpuChoice, CpuModel};
pub use self::driver::QemuDriver;
pub use self::jail::{enter_tool_jail, jailed, main_if_jailer, run_e2fsprogs};
pub use self::limits::{Limits, Rates};
pub use self::net::{Authority, Policy, Secrets};
pub use self::parent::run_beside_parent;
pub use self::platform::{Accel, is_emulating};
pub use self::process::ControlGroups;
pub use self::supply::{FleetKernel, Supplier};
pub use self::tuning::ORPHAN_GRACE;
pub use self::vm::{Inheritance, as_image, keep_captured_guests, pass_on_kept_guests};
pub use self::warm_up::run_a_command;
