//! What a host and a guest's init say to each other, one UDP datagram at a time.
//!
//! A datagram can wait in the network card while the guest is still paused, so it is the first
//! thing that a resumed guest sees. Every call may be repeated.

use std::net::Ipv4Addr;

use roost_model::Name;
use roost_model::codec::Format;
use serde::{Deserialize, Serialize};

/// Every guest's address. Each has a network of its own, with only the host on it.
pub const GUEST: Ipv4Addr = Ipv4Addr::new(169, 254, 0, 2);
/// The host's address there: the guest's gateway and name server.
pub const HOST: Ipv4Addr = Ipv4Addr::new(169, 254, 0, 1);
/// The UDP port of both ends.
pub const PORT: u16 = 1023;
/// The largest packet on that network. Few large packets are cheaper than many small ones.
pub const MTU: usize = 32_000;
/// The number of the reply that init sends unasked, once it has booted.
pub const BOOTED: u32 = 0;

/// From the host.
#[derive(Debug, Serialize, Deserialize)]
pub struct Request {
    /// Comes back in the reply.
    pub number: u32,
    /// What to do.
    pub call: Call,
}

/// What init can do for the host.
#[derive(Debug, Serialize, Deserialize)]
pub enum Call {
    /// Puts right what a snapshot, or a copy of one, has wrong.
    Refresh {
        /// The time.
        unix_ns: u64,
        /// A new seed for the kernel's random numbers.
        seed: [u8; 32],
        /// The machine's name.
        name: Name,
    },
    /// Writes every filesystem's cache to its disk.
    Sync,
    /// Asks whether any process wants the machine to stay awake.
    IsBusy,
}

/// From the guest, and so not to be trusted.
#[derive(Debug, Serialize, Deserialize)]
pub struct Reply {
    /// The request's.
    pub number: u32,
    /// The answer to a question, or else whether the call succeeded.
    pub yes: bool,
}

impl Format for Request {
    const NAME: &'static str = "a request to a guest's init";
    const VERSION: u8 = 1;
}

impl Format for Reply {
    const NAME: &'static str = "a reply from a guest's init";
    const VERSION: u8 = 1;
}
