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
/// What init prints before the kernel has seen a disk. It then waits for a line, which may be an
/// [`Offer`].
pub const KERNEL_STARTED: &str = "roost: the kernel has started";
/// The files of the initial RAM disk that the kernel needs for its devices, in the order that they are
/// loaded. Only the last, which finds the disks, comes after that line.
pub const MODULES: [&str; 8] = [
    "virtio_ring",
    "virtio",
    "virtio_mmio",
    "failover",
    "net_failover",
    "virtio_net",
    "virtio_balloon",
    "virtio_blk",
];
/// The TCP port at which init listens before its first refresh, if it takes an [`Offer`] up.
pub const SUPPLIES_PORT: u16 = 1021;
/// The level from which init knows [`Call::Park`]. A resumed guest has the init that it booted with.
pub const PARKS: u64 = 2;
/// The value with which an init that knows [`Call::Freeze`] answers a [`Call::Sync`].
pub const FREEZES: u64 = 2;
/// While a guest boots with a volume that is blank, its host shows it this at the start of
/// [`BLANK_MARK_PAGE`]. Init formats no other volume.
pub const BLANK_MARK: &[u8] = b"roost: this volume is blank";
/// The first page stays zeros, as mke2fs expects.
pub const BLANK_MARK_PAGE: u64 = 1;

/// The modules and tools of a kernel that is not the image's own, as a tar file.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Offer {
    /// Tells that kernel from others.
    pub kernel: u64,
    /// The file's size.
    pub bytes: u64,
}

impl Offer {
    /// What the host types on the console.
    pub fn to_line(self) -> String {
        format!("{} {}", self.kernel, self.bytes)
    }

    pub(crate) fn from_line(line: &str) -> Option<Self> {
        let (kernel, bytes) = line.trim().split_once(' ')?;
        Some(Self { kernel: kernel.parse().ok()?, bytes: bytes.parse().ok()? })
    }
}

/// What a guest is run for, if it is no machine's.
///
/// Its name tells, because every host that resumes an image's snapshot sends a name. These names read as
/// the addresses of ports, so no machine can have one.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Role {
    /// It runs a build's steps, or waits in a host's warm pool.
    Helper,
    /// It is about to be saved as an image.
    Image,
}

impl Role {
    fn word(self) -> &'static str {
        match self {
            Self::Helper => "build",
            Self::Image => "image",
        }
    }

    /// The name of such a guest after so many wakes.
    pub fn name(self, wakes: u8) -> Name {
        format!("{}-{}", 1 + u16::from(wakes), self.word()).parse().expect("it is a DNS label")
    }

    pub(crate) fn of(name: &Name) -> Option<Self> {
        let (_, word) = name.split_port()?;
        [Self::Helper, Self::Image].into_iter().find(|role| role.word() == word.as_str())
    }
}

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
    /// after the last repeat of this call, or when the guest is next unparked.
    Freeze,
    /// Syncs the root disk alone, even while a [`Call::Sync`] waits for another filesystem. An init from
    /// before format 7 does not reply.
    SyncRoot,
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
    /// Where a parked guest has a word that tells of its cache. An init from before format 7 has zero there.
    pub const CACHE_AT: usize = 136;
    /// That word if no program has run since the last [`Call::Sync`](super::Call::Sync) began.
    pub const CACHE_IS_EMPTY: u64 = 1;
    /// That word otherwise.
    pub const CACHE_MAY_HAVE_FILES: u64 = 2;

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
    fn no_machine_can_be_taken_for_a_builds_guest() {
        for role in [Role::Helper, Role::Image] {
            assert_eq!(Role::of(&role.name(2)), Some(role));
            assert!(role.name(0).validate_for_machine().is_err());
        }
        for name in ["build", "build-0", "image", "0-build", "70000-image"] {
            let name: Name = name.parse().unwrap();
            assert!(Role::of(&name).is_none() || name.validate_for_machine().is_err());
        }
    }

    #[test]
    fn fixtures() {
        use roost_fixtures::{Kept, check_format};

        check_format::<Request>("init-request", Kept::Stored);
        check_format::<Refresh>("init-refresh", Kept::Stored);
        check_format::<Reply>("init-reply", Kept::Stored);
    }
}
