//! What a probe guest and its host say to each other, over one Unix stream socket.
//!
//! A frame is a four-byte length and then a message. Descriptors ride beside frames.

use std::io::{IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use bytes::Bytes;
use roost_types::codec::{DecodeError, Format};
use roost_types::{Name, PAGE_BYTES, PAGES_PER_MIB, Settings};
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags,
};
use serde::{Deserialize, Serialize};

/// The most pages that one message reads or writes.
pub const MAX_TRANSFER_PAGES: u32 = 1024;

/// The pages that every guest maps. Address space is free, and so a guest can be started before
/// anyone knows which machine it will run.
pub const MAPPED_PAGES: u64 = *Settings::MEMORY_MIB.end() as u64 * PAGES_PER_MIB;

const LENGTH_BYTES: usize = 4;
const MAX_MESSAGE_BYTES: usize = (MAX_TRANSFER_PAGES as usize + 1) * PAGE_BYTES;
const MAX_DESCRIPTORS: usize = 3;

/// One of a guest's two block devices.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Device {
    /// The root disk.
    Disk,
    /// The attached volume.
    Volume,
}

/// Where a new guest is, and where it has mapped its memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProcessInfo {
    /// Its process id.
    pub pid: i32,
    /// The address of the memory image: a private mapping of an empty file.
    pub memory_at: u64,
    /// The address of a shared mapping of the same file, which the guest never touches. A page put
    /// there reaches the memory image by a quick fault inside the kernel, if it is ever used.
    pub staging_at: u64,
}

/// The machine that a guest is to run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assignment {
    /// Its name.
    pub name: Name,
    /// Whether its memory is fresh.
    pub boot: bool,
    /// The sizes of its spaces.
    pub sizes: Sizes,
}

/// How many pages each of a machine's spaces has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sizes {
    /// Its memory.
    pub memory_pages: u64,
    /// Its root disk.
    pub disk_pages: u64,
    /// Its volume; 0 if it has none.
    pub volume_pages: u64,
}

/// Where a working set goes in memory. Each run is a first page and a count.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    /// The file holds these, one after another.
    pub runs: Vec<(u64, u32)>,
    /// These are entered in the page tables at once. The rest are when touched, which the host
    /// sees.
    pub sure: Vec<(u64, u32)>,
}

/// From the host to the guest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToGuest {
    /// The first message. Carries one descriptor: a file that holds the working set, or will before
    /// the first request.
    Launch(Assignment, Layout),
    /// Carries one descriptor: a new connection to serve.
    Connect,
    /// Answers [`ToHost::Read`] with the pages, and [`ToHost::Barrier`] with none.
    Reply(Bytes),
    /// Answers [`ToHost::Sync`].
    Synced,
    /// Finish the request in hand and any sync, then say [`ToHost::Paused`].
    Pause,
    /// Ends a pause.
    Resume,
}

/// From the guest to the host, which acts on these in order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToHost {
    /// The first message. Carries a pidfd, the userfaultfd and the first connection.
    Started(ProcessInfo),
    /// Instead of [`ToHost::Started`]: the kernel refused something.
    StartFailed {
        /// What was being done.
        step: Step,
        /// The kernel's error number.
        errno: i32,
    },
    /// Asks for runs of pages, each a first page and a count.
    Read(Device, Vec<(u64, u32)>),
    /// Writes whole pages, from the given one on. It has no answer.
    Write(Device, u64, Bytes),
    /// Asks for a reply once every earlier write has been made.
    Barrier,
    /// Asks to be told once earlier writes to the volume are durable. One at a time.
    Sync,
    /// The guest will touch nothing until it is resumed.
    Paused,
}

/// A step in the making of a guest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Step {
    /// Forking, or making a descriptor.
    Process,
    /// Checking that the kernel's pages have 4,096 bytes.
    PageSize,
    /// Reserving address space.
    Map,
    /// Opening a userfaultfd.
    Userfaultfd,
    /// Turning on asynchronous write-protection.
    WriteTracking,
}

impl Format for ToGuest {
    const NAME: &'static str = "a message to a guest";
    const VERSION: u8 = 1;
}

impl Format for ToHost {
    const NAME: &'static str = "a message from a guest";
    const VERSION: u8 = 1;
}

/// A message as it goes on the socket.
pub fn frame(message: &impl Format) -> Vec<u8> {
    let body = message.encode();
    [&(body.len() as u32).to_le_bytes()[..], &body].concat()
}

/// Why the bytes on a channel are not messages.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FrameError {
    /// Longer than any message can be.
    #[error("a frame claims to have {0} bytes")]
    TooLong(usize),
    /// Not a message.
    #[error(transparent)]
    Undecodable(#[from] DecodeError),
}

/// Bytes received and not yet taken as messages. It holds one frame's worth at most.
#[derive(Default)]
pub struct Inbox {
    buffer: Vec<u8>,
    taken: usize,
    filled: usize,
}

impl Inbox {
    /// Enough for a page or two to arrive in one system call.
    const USUAL_BYTES: usize = 2 * PAGE_BYTES + 128;
    /// Enough for all that is said to and by a guest that leaves its disks alone.
    const FIRST_BYTES: usize = 128;

    /// The next message, if all of it has arrived.
    pub fn take<T: Format>(&mut self) -> Result<Option<T>, FrameError> {
        let Some(length) = self.next_length() else { return Ok(None) };
        if length > MAX_MESSAGE_BYTES {
            return Err(FrameError::TooLong(length));
        }
        let waiting = &self.buffer[self.taken + LENGTH_BYTES..self.filled];
        let Some(body) = waiting.get(..length) else { return Ok(None) };
        self.taken += LENGTH_BYTES + length;
        Ok(Some(T::decode(body)?))
    }

    /// Where to put more bytes, once [`Inbox::take`] has no message left.
    pub fn room(&mut self) -> &mut [u8] {
        let expected = LENGTH_BYTES + self.next_length().unwrap_or(0).min(MAX_MESSAGE_BYTES);
        self.buffer.copy_within(self.taken..self.filled, 0);
        self.filled -= std::mem::take(&mut self.taken);
        let usual = self.buffer.len().clamp(Self::FIRST_BYTES, Self::USUAL_BYTES);
        // The spare byte tells a read that emptied the socket from one that filled the buffer.
        self.buffer.resize(usual.max(expected + 1), 0);
        self.buffer.shrink_to(Self::USUAL_BYTES);
        &mut self.buffer[self.filled..]
    }

    /// Counts `bytes` that were put in [`Inbox::room`].
    pub fn received(&mut self, bytes: usize) {
        self.filled += bytes;
    }

    fn next_length(&self) -> Option<usize> {
        let length = self.buffer[self.taken..self.filled].first_chunk::<LENGTH_BYTES>()?;
        Some(u32::from_le_bytes(*length) as usize)
    }
}

/// Sends some of `bytes`, and with them all of `descriptors`, in one system call.
pub fn send(
    socket: impl AsFd,
    bytes: &[u8],
    descriptors: &[BorrowedFd<'_>],
) -> rustix::io::Result<usize> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(MAX_DESCRIPTORS))];
    let mut control = SendAncillaryBuffer::new(&mut space);
    if !descriptors.is_empty() && !control.push(SendAncillaryMessage::ScmRights(descriptors)) {
        return Err(rustix::io::Errno::TOOMANYREFS);
    }
    let bytes = [IoSlice::new(bytes)];
    rustix::io::retry_on_intr(|| {
        rustix::net::sendmsg(&socket, &bytes, &mut control, SendFlags::NOSIGNAL)
    })
}

/// Receives bytes, and appends the descriptors that came with them, in one system call.
pub fn receive(
    socket: impl AsFd,
    bytes: &mut [u8],
    descriptors: &mut Vec<OwnedFd>,
) -> rustix::io::Result<usize> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(MAX_DESCRIPTORS))];
    let mut control = RecvAncillaryBuffer::new(&mut space);
    let mut bytes = [IoSliceMut::new(bytes)];
    let received = rustix::io::retry_on_intr(|| {
        rustix::net::recvmsg(&socket, &mut bytes, &mut control, RecvFlags::CMSG_CLOEXEC)
    })?;
    for message in control.drain() {
        if let RecvAncillaryMessage::ScmRights(rights) = message {
            descriptors.extend(rights);
        }
    }
    Ok(received.bytes)
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    fn deliver(mut bytes: &[u8], at_once: usize) -> Result<Vec<ToHost>, FrameError> {
        let (mut inbox, mut messages) = (Inbox::default(), Vec::new());
        while !bytes.is_empty() {
            let room = inbox.room();
            assert!((1..=MAX_MESSAGE_BYTES + 8).contains(&room.len()));
            let (now, later) = bytes.split_at(at_once.min(room.len()).min(bytes.len()));
            room[..now.len()].copy_from_slice(now);
            inbox.received(now.len());
            bytes = later;
            while let Some(message) = inbox.take()? {
                messages.push(message);
            }
        }
        Ok(messages)
    }

    fn message() -> impl Strategy<Value = ToHost> {
        prop_oneof![
            Just(ToHost::Barrier),
            vec(any::<(u64, u32)>(), 0..40).prop_map(|runs| ToHost::Read(Device::Disk, runs)),
            (any::<u64>(), 0..20_000_usize).prop_map(|(first, bytes)| {
                ToHost::Write(Device::Volume, first, vec![first as u8; bytes].into())
            }),
        ]
    }

    #[test]
    fn the_largest_write_fits_in_a_frame() {
        let data = vec![7; MAX_TRANSFER_PAGES as usize * PAGE_BYTES];
        let write = ToHost::Write(Device::Disk, u64::MAX, data.into());
        assert!(deliver(&frame(&write), usize::MAX).unwrap() == [write]);
    }

    proptest! {
        #[test]
        fn messages_survive_any_splitting(sent in vec(message(), 0..8), at_once in 1..9000_usize) {
            let bytes: Vec<u8> = sent.iter().flat_map(frame).collect();
            prop_assert_eq!(deliver(&bytes, at_once).unwrap(), sent);
        }

        #[test]
        fn damaged_frames_never_panic(
            sent in vec(message(), 1..4),
            damage in vec((0..64_usize, any::<u8>()), 1..8),
        ) {
            let mut bytes: Vec<u8> = sent.iter().flat_map(frame).collect();
            for (at, byte) in damage {
                let at = at % bytes.len();
                bytes[at] = byte;
            }
            let _ = deliver(&bytes, 512);
        }
    }
}
