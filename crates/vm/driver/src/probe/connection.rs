//! The host's end of a connection to a guest.
//!
//! tokio's own sockets are watched for writing too, and so would wake a thread of the host each
//! time that the guest read a request. This one is watched for writing only while it is full.

use std::io::{self, IoSlice};
use std::os::fd::OwnedFd;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use rustix::io::Errno;
use rustix::net::{SendAncillaryBuffer, SendFlags, Shutdown};
use tokio::io::unix::AsyncFd;
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};

use super::sys::{queued_bytes, read_into, watch};

/// A Unix stream socket that does not block.
pub struct Connection {
    socket: AsyncFd<OwnedFd>,
    /// The guest's process.
    pid: u32,
    /// A second descriptor of the socket, while a write waits for room.
    room: Option<AsyncFd<OwnedFd>>,
    /// How much of the request in hand has been written.
    written_bytes: usize,
}

impl Connection {
    pub fn new(socket: OwnedFd, pid: u32) -> io::Result<Self> {
        Ok(Self { socket: watch(socket, Interest::READABLE)?, pid, room: None, written_bytes: 0 })
    }
}

/// The probe itself drops a request whose connection has been closed.
impl crate::Io for Connection {
    fn deliver_within(&mut self, _: Duration) {
        self.written_bytes = 0;
    }

    fn is_unread(&self) -> bool {
        queued_bytes(self.socket.get_ref()).is_ok_and(|queued| queued >= self.written_bytes.max(1))
    }
}

impl AsyncRead for Connection {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let room = buffer.remaining();
        loop {
            let mut ready = ready!(self.socket.poll_read_ready(context))?;
            match read_into(self.socket.get_ref(), buffer) {
                // The kernel closes a dead process's sockets in good order.
                Ok(()) if buffer.remaining() == room && crate::usage::is_ending(self.pid) => {
                    return Poll::Ready(Err(io::ErrorKind::ConnectionReset.into()));
                }
                Ok(()) => {
                    // A short read has emptied the socket, and there is no need to hear that again.
                    if buffer.remaining() > 0 {
                        ready.clear_ready();
                    }
                    return Poll::Ready(Ok(()));
                }
                Err(Errno::AGAIN) => ready.clear_ready(),
                Err(errno) => return Poll::Ready(Err(errno.into())),
            }
        }
    }
}

impl AsyncWrite for Connection {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        loop {
            let nothing = &mut SendAncillaryBuffer::default();
            match rustix::net::sendmsg(&self.socket, slices, nothing, SendFlags::NOSIGNAL) {
                Err(Errno::AGAIN) => {}
                sent => {
                    self.room = None;
                    self.written_bytes += sent.unwrap_or(0);
                    return Poll::Ready(sent.map_err(Into::into));
                }
            }
            match &self.room {
                Some(room) => ready!(room.poll_write_ready(context))?.clear_ready(),
                None => {
                    let second = self.socket.get_ref().try_clone()?;
                    self.room = Some(watch(second, Interest::WRITABLE)?);
                }
            }
        }
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(rustix::net::shutdown(&self.socket, Shutdown::Write).map_err(Into::into))
    }
}
