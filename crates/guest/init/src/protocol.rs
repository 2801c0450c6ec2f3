//! What a host and a guest's init say to each other, one UDP datagram at a time.
//!
//! Every call may be repeated. A guest that was saved while parked is refreshed through its
//! [`mailbox`] instead.

use std::net::Ipv4Addr;

use roost_types::Name;
use roost_types::codec::Format;
use serde::{Deserialize, Serialize};

/// Every guest's address. Each has a network of its own, with only the host on it.
pub const GUEST: Ipv4Addr = Ipv4Addr::new(169, 254, 0, 2);
/// The host's address there: the guest's gateway and name server.
pub const HOST: Ipv4Addr = Ipv4Addr::new(169, 254, 0, 1);
/// The UDP port of both ends.
pub const PORT: u16 = 1023;
/// The largest packet on that network. Few large packets are cheaper than many small ones.
pub const MTU: usize = 32_000;
/// The number of the reply that init sends unasked, once it has booted. Its value is a level.
pub const BOOTED: u32 = 0;
/// The number of the reply that init sends unasked before that. It then runs no program until it has
/// had a [`Call::Refresh`].
pub const LISTENING: u32 = u32::MAX;
/// What the initial RAM disk prints before the kernel has seen a disk. It then waits for a line.
pub const KERNEL_STARTED: &str = "roost: the kernel has started";
/// The level from which init knows [`Call::Park`]. An image keeps the init that it was made with.
pub const PARKS: u64 = 2;
/// The value with which an init that knows [`Call::Freeze`] answers a [`Call::Sync`].
pub const FREEZES: u64 = 2;
/// While a guest boots with a volume that is blank, its host shows it this at the start of
/// [`BLANK_MARK_PAGE`]. Init formats no other volume.
pub const BLANK_MARK: &[u8] = b"roost: this volume is blank";
/// It is not the first page, since the init of an older image formats a volume only if that is zeros.
pub const BLANK_MARK_PAGE: u64 = 1;

/// A datagram from the host.
#[derive(Debug, Serialize, Deserialize)]
pub struct Request {
    /// A number that comes back in the reply.
    pub number: u32,
    /// What to do.
    pub call: Call,
}

/// What init can do for the host.
#[derive(Debug, Serialize, Deserialize)]
pub enum Call {
    /// Puts right what a snapshot, or a copy of one, has wrong.
    Refresh(Refresh),
    /// Writes every filesystem's cache to its disk.
    Sync,
    /// Asks whether any process wants the machine to stay awake.
    IsBusy,
    /// Keeps everything else from running, until a [`Refresh`] comes by the [`mailbox`] or a second
    /// has passed. The reply is the mailbox's physical page.
    Park {
        /// What the mailbox holds while the guest is parked, by which the host knows that it still
        /// is.
        nonce: u64,
    },
    /// Keeps this shell command running, in place of any other.
    Service(Option<String>),
    /// Stops every command, and then syncs the root disk and the volume. The commands run on soon
    /// after the last repeat of this call.
    Freeze,
}

/// What a guest cannot know after a sleep.
#[derive(Debug, Serialize, Deserialize)]
pub struct Refresh {
    /// The time.
    pub unix_ns: u64,
    /// A new seed for the kernel's random numbers.
    pub seed: [u8; 32],
    /// The machine's name.
    pub name: Name,
}

/// A page of a parked guest's memory, which the host writes directly: a little-endian word of
/// state, a byte of length, and an encoded [`Refresh`] of that length.
pub mod mailbox {
    use super::{Format, Refresh};

    /// The state while the guest is not parked.
    pub const EMPTY: u64 = 0;
    /// The state once there is a message. Any higher one is the nonce of a
    /// [`Call::Park`](super::Call::Park).
    pub const POSTED: u64 = 1;
    /// Room for the longest name.
    pub const MESSAGE_BYTES: usize = 120;

    /// The start of the page, with this refresh in it.
    pub fn posted(refresh: &Refresh) -> Vec<u8> {
        let message = refresh.encode();
        [&POSTED.to_le_bytes()[..], &[message.len() as u8], &message].concat()
    }
}

/// A datagram from the guest, which the host must not trust.
#[derive(Debug, Serialize, Deserialize)]
pub struct Reply {
    /// The number of the request.
    pub number: u32,
    /// The answer to a question, or else 1 if the call succeeded.
    pub value: u64,
}

impl Format for Request {
    const NAME: &'static str = "a request to a guest's init";
    const VERSION: u8 = 1;
}

impl Format for Refresh {
    const NAME: &'static str = "a refresh of a parked guest";
    const VERSION: u8 = 1;
}

impl Format for Reply {
    const NAME: &'static str = "a reply from a guest's init";
    const VERSION: u8 = 1;
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fixtures() {
        use roost_fixtures::{Kept, check_format};

        check_format::<Request>("init-request", Kept::Stored);
        check_format::<Refresh>("init-refresh", Kept::Stored);
        check_format::<Reply>("init-reply", Kept::Stored);
    }
}
