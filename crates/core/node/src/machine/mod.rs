//! The machines that this host owns. Each has one task that owns its state, the *actor*:
//!
//! ```text
//!             arrival                  owner                     log writer
//! mailbox ─► create it, or  ─►  wake, sleep, execute orders  ─►  commit, in order
//!            take it over                │
//! requests for a running guest ──────► gate  (they never touch the mailbox)
//! ```

mod arrival;
mod disks;
mod gate;
mod log_writer;
mod mailbox;
mod orders;
mod owner;
mod queued;
mod registry;
mod sleeps;
mod turnstile;

pub use gate::{Admission, Credential, Permit, Wake};
pub(crate) use orders::{Command, Create, Detail, Forked, Offer, Report, Tidy};
pub(crate) use registry::{Epochs, Machines};
