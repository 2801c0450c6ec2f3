//! `roost host`: the real world around a [`roost_node::Node`].
//!
//! | module | does |
//! | --- | --- |
//! | `process` | starts everything in order, and stops it in order |
//! | `listener`, `tls`, `front` | take clients' connections, and sort their requests |
//! | `ingress` | carries requests to guests, and their answers back |
//! | `doctor` | says beforehand whether all that would work on this computer |
//! | `api` | everything else that a client can ask, in Roost's API or in E2B's |

mod access;
mod api;
mod args;
pub mod doctor;
mod drivers;
mod front;
mod ingress;
mod linger;
mod listener;
mod logbook;
mod meters;
mod process;
mod refusal;
mod stall;
mod tls;

pub use args::Args;
pub use process::run;
