//! The network between hosts. Whatever it delivers came from a holder of the cluster key.
//!
//! Gossip travels in sealed datagrams. Calls and forwarded requests travel side by side on one kept
//! TLS connection to each peer, each with a deadline on the receiver's own clock.
//! `journal/decisions/peer-transport.md` and `journal/decisions/deadlines.md` say why.
//!
//! | module | is |
//! | --- | --- |
//! | `frame` | what is written on a connection |
//! | `line` | one connection, and the state of the exchanges on it |
//! | `exchange` | one question and its answer, whole or streamed |
//! | `peer` | which line to use, and when to make another |
//! | `client`, `server` | the two ends, as a host sees them |

mod client;
mod clock;
mod exchange;
mod frame;
mod keys;
mod line;
mod message;
mod peer;
mod seal;
mod server;
pub mod socket;

pub use client::Wire;
pub use keys::{KeyError, Keys};
pub use line::WINDOW_BYTES;
pub use message::{Broken, Content, Flow, MAX_WHOLE_BYTES, Message, Parcel, Piece};
pub use server::{Handler, PeerPort, PeerSockets};
