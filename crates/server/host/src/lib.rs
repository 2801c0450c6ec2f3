//! `roost host`: the real world around a [`roost_node::Node`].
//!
//! Each module uses only those that are below it in this table.
//!
//! | module | does |
//! | --- | --- |
//! | `commands` | `roost doctor` and `roost fleet`, which run without a host |
//! | `process` | reads the flags, starts everything in order, and stops it in order |
//! | `dispatch` | gives each request from [`roost_listener`] to `api` or `ingress` |
//! | `api` | serves Roost's API, E2B's API and the dashboard |
//! | `ingress` | carries requests to guests, and their responses back |
//! | `auth` | makes and checks tokens |
//! | `secrets` | keeps projects' secrets, and encrypts what must not lie in the bucket as it is |
//! | `metrics`, `error` | Prometheus metrics, and the shape of errors |
//! | `build_name`, `tuning` | this build's name, and the timeouts and limits |

mod api;
mod auth;
mod build_name;
mod commands;
mod dispatch;
mod error;
mod ingress;
mod metrics;
mod process;
mod secrets;
mod tuning;

pub use api::{AUDIT_TARGET, INTENT_TARGET};
pub use build_name::build_name;
pub use commands::{doctor, fleet};
pub use process::args::{Args, resolve, ride_out_s};
pub use process::crash_monitor::main_if_crash_monitor;
pub use process::run;
use roost_listener::body;
pub use tuning::MAX_TUNNEL_MESSAGE_BYTES;
