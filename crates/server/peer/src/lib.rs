//! The network between hosts. Whatever it delivers came from a holder of the cluster key.
//!
//! Gossip, heartbeats and roll calls travel in encrypted datagrams. Calls and forwarded requests
//! are multiplexed on one persistent TLS connection to each peer, and each has a deadline on the
//! receiver's own clock.
//! `journal/decisions/peer-transport.md` and `journal/decisions/deadlines.md` say why.
//!
//! | module | holds |
//! | --- | --- |
//! | `client`, `server` | the two ends, as a host sees them |
//! | `peer` | the choice of a connection to one peer, and of when to dial another |
//! | `exchange` | one request and its response, whole or streamed |
//! | `recipient` | the confirmation of a streamed response, from hop to hop |
//! | `connection` | one peer connection, and the state of the exchanges on it |
//! | `frame`, `message` | what is written on a connection |
//! | `datagram` | encryption of datagrams, and protection against their replay |
//! | `clock` | the translation of a deadline to a peer's clock |
//! | `keys`, `socket` | TLS identities and TCP options |

mod blocked;
mod client;
mod clock;
mod connection;
mod datagram;
mod exchange;
mod frame;
mod keys;
mod message;
mod peer;
mod recipient;
mod server;
pub mod socket;
mod tuning;

pub use client::PeerClient;
pub use exchange::Receipt;
pub use keys::{KeyError, Keys};
pub use message::{Broken, Content, ContentStream, MAX_WHOLE_BYTES, Message, Piece, RequestBody};
pub use recipient::Recipient;
pub use server::{Handler, PeerPort, PeerSockets};
pub use tuning::{
    BEAR_WITH_SLOW_PEER_FOR, CONNECT_TIMEOUT, DIAL_AHEAD_PAUSE, FAIL_FAST_PERIOD,
    HANDSHAKE_TIMEOUT, PING_AFTER_SILENCE, PONG_DUE_AFTER, RECEIPT_AHEAD, REQUEST_ACK_TIMEOUT_MS,
    STREAM_ACK_TIMEOUT_MS, WINDOW_BYTES,
};

/// Counts something that arrived on the peer port and was thrown away.
fn count_dropped(kind: &'static str) {
    metrics::counter!("roost_peer_dropped_total", "kind" => kind).increment(1);
}
