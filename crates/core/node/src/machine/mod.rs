//! The machines that this host owns. Each has one task that owns its state, the *actor*:
//!
//! ```text
//!             arrival                  owner                     scribe
//! mailbox ─► create it, or  ─►  wake, sleep, obey orders  ─►  commit, in order
//!            take it over                │
//! requests for a running guest ──────► door  (they never touch the mailbox)
//! ```

mod arrival;
mod disks;
mod door;
mod mailbox;
mod orders;
mod owner;
mod queued;
mod registry;
mod scribe;
mod sleeps;
mod turnstile;

pub use door::{Admission, Credential, Pass, Wake};
pub(crate) use orders::{Create, Detail, Forked, Offer, Order, Report, Tidy};
pub(crate) use registry::{Epochs, Machines};
