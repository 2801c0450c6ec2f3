//! The host's end of a Unix socket to a guest or to the zygote.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::time::Duration;

use roost_probe::channel::{self, Inbox, ToGuest, ToHost};
use rustix::io::Errno;
use rustix::net::{AddressFamily, SocketFlags, SocketType};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use super::failure::Failure;
use super::sys::watch;
use crate::panics::contain;

/// Two connected sockets that do not block.
pub fn socket_pair(kind: SocketType) -> io::Result<(OwnedFd, OwnedFd)> {
    let flags = SocketFlags::NONBLOCK | SocketFlags::CLOEXEC;
    Ok(rustix::net::socketpair(AddressFamily::UNIX, kind, flags, None)?)
}

/// A socket that is watched for reading only. Watched for writing too, it would wake the runtime
/// each time that the other end took a message.
pub struct Channel(AsyncFd<OwnedFd>);

impl Channel {
    pub fn new(socket: OwnedFd) -> io::Result<Self> {
        watch(socket, Interest::READABLE).map(Self)
    }

    /// Sends a message. If this is dropped, part of it may have gone.
    pub async fn send(&self, message: &ToGuest, descriptor: Option<OwnedFd>) -> io::Result<()> {
        let frame = channel::frame(message);
        self.send_bytes(&frame, descriptor.as_ref().map(OwnedFd::as_fd)).await
    }

    /// Sends bytes, the descriptor with the first of them.
    pub async fn send_bytes(
        &self,
        mut bytes: &[u8],
        mut descriptor: Option<BorrowedFd<'_>>,
    ) -> io::Result<()> {
        while !bytes.is_empty() {
            match channel::send(&self.0, bytes, descriptor.as_slice()) {
                Ok(sent) => (bytes, descriptor) = (&bytes[sent..], None),
                Err(Errno::AGAIN) => self.writable().await,
                Err(errno) => return Err(errno.into()),
            }
        }
        Ok(())
    }

    /// Watches a second descriptor of the socket for a while or, if none is to be had, just waits.
    async fn writable(&self) {
        let second = self.0.get_ref().try_clone();
        match second.and_then(|second| watch(second, Interest::WRITABLE)) {
            Ok(watched) => drop(watched.writable().await),
            Err(_) => tokio::time::sleep(Duration::from_millis(1)).await,
        }
    }

    /// The next message. Descriptors that come with it are added to `descriptors`, or else closed.
    pub async fn receive(
        &self,
        inbox: &mut Inbox,
        mut descriptors: Option<&mut Vec<OwnedFd>>,
    ) -> Result<ToHost, Failure> {
        loop {
            let taken = contain(|| inbox.take())?
                .map_err(|error| Failure::ProtocolViolation(error.to_string()))?;
            if let Some(message) = taken {
                return Ok(message);
            }
            // A guest that talks without end must not keep this thread from other work.
            tokio::task::coop::consume_budget().await;
            let mut ready = self.0.readable().await?;
            let room = inbox.room();
            let received = match &mut descriptors {
                Some(descriptors) => channel::receive(&self.0, room, descriptors),
                None => rustix::io::read(&self.0, &mut *room),
            };
            // A short read has emptied the socket, and there is no need to hear that again.
            if received.is_ok_and(|bytes| bytes < room.len()) {
                ready.clear_ready();
            }
            match received {
                Ok(0) | Err(Errno::CONNRESET) => return Err(Failure::Exited),
                Ok(bytes) => inbox.received(bytes),
                Err(Errno::AGAIN) => ready.clear_ready(),
                Err(errno) => return Err(Failure::System(errno.into())),
            }
        }
    }
}
