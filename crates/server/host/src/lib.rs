//! `roost host`: the real world around a [`roost_node::Node`].
//!
//! | module | does |
//! | --- | --- |
//! | `process` | starts everything in order, and stops it in order |
//! | `listener`, `tls`, `front` | take clients' connections, and sort their requests |
//! | `ingress` | carries requests to guests, and their answers back |
//! | `crash_monitor` | outlives a crash, to end the lease at once |
//! | `doctor` | says beforehand whether all that would work on this computer |
//! | `fleet` | shows the fleet record, and replaces a lost cluster key |
//! | `api` | everything else that a client can ask, in Roost's API or in E2B's |

mod access;
mod api;
mod args;
mod body;
mod connections;
mod crash_monitor;
pub mod doctor;
mod drivers;
pub mod fleet;
mod front;
mod ingress;
mod linger;
mod listener;
mod logbook;
mod meters;
mod process;
mod refusal;
mod stall;
mod stir;
mod tls;
mod unread;

pub use args::Args;
pub use crash_monitor::main_if_crash_monitor;
pub use process::run;
