//! The network between hosts. Whatever it delivers came from a holder of the cluster key.
//!
//! Gossip travels in sealed datagrams. Calls and forwarded requests travel as HTTP/1.1 over mutual
//! TLS, on kept connections, each with a deadline on the receiver's own clock.
//! `journal/peer-transport.md` and `journal/deadlines.md` say why.

mod client;
mod clock;
mod envelope;
mod keys;
mod link;
mod parcel;
mod pool;
mod seal;
mod server;
pub mod socket;

pub use client::Wire;
pub use keys::{KeyError, Keys};
pub use link::Link;
pub use parcel::{Body, BoxError, BrokenBody, Parcel, boxed, whole};
pub use server::{Handler, PeerPort, splice};
