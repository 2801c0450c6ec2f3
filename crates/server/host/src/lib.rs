//! `roost host`: the real world around a [`roost_node::Node`].
//!
//! Each module uses only those that are below it in this table.
//!
//! | module | does |
//! | --- | --- |
//! | `commands` | `roost doctor` and `roost fleet`, which run without a host |
//! | `process` | reads the flags, starts everything in order, and stops it in order |
//! | `listener` | accepts clients' connections, and gives each request to `api` or `ingress` |
//! | `api` | serves Roost's API, E2B's API and the dashboard |
//! | `ingress` | carries requests to guests, and their responses back |
//! | `connection` | limits clients' connections and their buffers, and dates their requests |
//! | `auth` | makes and checks tokens |
//! | `metrics`, `error`, `body` | Prometheus metrics, and the shapes of responses |
//! | `tuning` | holds the timeouts and limits |

mod api;
mod auth;
mod body;
mod commands;
mod connection;
mod error;
mod ingress;
mod listener;
mod metrics;
mod process;
mod tuning;

pub use commands::{doctor, fleet};
pub use process::args::{Args, ride_out_s};
pub use process::crash_monitor::main_if_crash_monitor;
pub use process::run;
