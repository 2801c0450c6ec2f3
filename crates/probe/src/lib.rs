//! What runs inside a `probe` guest: one thread that serves HTTP over its memory, its root disk and
//! its volume.
//!
//! The host starts its own binary again as a *zygote*, which does nothing but fork guests. A new
//! guest maps its memory, hands the host the means to page it, and waits to be told which machine
//! it is. [`channel`] is everything that the two say to each other; the rest is private to the guest.

mod call;
pub mod channel;
mod connection;
mod http;
mod link;
mod machine;
mod memory;
mod pattern;
mod server;
mod websocket;
mod zygote;

/// The program name (`argv[0]`) under which a binary is to become the zygote.
pub const ZYGOTE_NAME: &str = "roost-zygote";

/// Becomes the zygote, and never returns, if this process was started as one.
///
/// A binary that runs probe guests calls this first in `main`, before any thread exists.
pub fn main_if_guest() {
    if std::env::args_os().next().is_some_and(|name| name == ZYGOTE_NAME) {
        zygote::run();
    }
}
