//! The machines that this host owns. Each has one task that owns its state, its *actor*.
//!
//! ```text
//! dispatch ─► mailbox ─► actor: `create` or `takeover` ─► `owner` ─► `log_writer` ─► bucket
//!     │                                                      │ starts and ends guests
//!     └── a request for a running guest ───────────────► `gate` ─► guest ─► `disks`
//! ```
//!
//! A wake is in `owner/wake.rs`, a sleep in `owner/capture.rs`, and the claim that ends a failover
//! in `takeover.rs`. `table` lists the actors, and `status` is what each shows to other tasks.
//! A machine moves to another living host by `hand_over.rs`.
//! A guest whose machine was taken from it is `superseded`, and becomes a checkpoint.
//! A machine that nobody has asked for lately is `dormant`, and has no task.

mod actor;
mod awake_caps;
mod condition;
mod context;
mod copy_ahead;
mod create;
mod disks;
mod dispatch;
mod disposition;
mod dormant;
mod exit_plan;
mod exit_time;
mod gate;
mod hand_over;
mod last_rules;
mod log_writer;
mod long_calls;
mod mailbox;
mod message;
mod move_state;
mod moves;
mod observe;
mod owner;
mod ownership;
mod phase;
mod prepare_move;
mod projects;
mod queries;
mod recovery_point;
mod restorable;
mod restore_checks;
mod sample;
mod schedule;
mod sealed;
mod services;
pub mod set_aside;
mod shares;
mod shortage;
mod status;
mod stopped_guest;
pub mod superseded;
mod suspension;
mod table;
mod takeover;
mod taker;
mod transfer;
mod volume_claim;

pub(crate) use dormant::CleanupDue;
pub use exit_plan::ExitPlan;
pub use gate::{Permit, Wake};
pub(crate) use log_writer::checkpoints_of;
pub(crate) use message::Preconditions;
pub(crate) use move_state::{Outcome, Purpose};
pub(crate) use ownership::ClaimWatch;
pub(crate) use restorable::overtaken;
pub(crate) use shortage::Sheddable;
pub use suspension::Suspension;
pub(crate) use table::Machines;
