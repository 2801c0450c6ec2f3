//! What runs inside a `probe` guest: one thread that serves HTTP over its memory, its root disk and
//! its volume.
//!
//! The host starts this program as a *zygote*, which does nothing but fork guests. A new guest maps
//! its memory, hands the host the means to page it, and waits to be told which machine it is.
//! [`channel`] is everything that the two say to each other; the rest is private to the guest.

mod call;
pub mod channel;
mod connection;
mod host;
mod http;
mod machine;
mod memory;
mod pattern;
mod server;
mod tuning;
mod websocket;
mod zygote;

pub use zygote::run;
