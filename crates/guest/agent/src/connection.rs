//! A connection from the host.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll, ready};

use rustix::net::{SendFlags, Shutdown, sendmsg, shutdown};
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};
use tokio::net::TcpStream;

use crate::guessing::{Progress, Reports};
use crate::tuning::{MAX_READ_BYTES, PAGE_BYTES};
use crate::window::{Window, queued_bytes};

/// What the calls on a connection share with its socket.
#[cfg_attr(test, derive(Default))]
pub struct Connection {
    pub reports: Reports,
    pub window: Window,
    written_bytes: AtomicU64,
}

impl Connection {
    pub fn new(reports: Reports, window: Window) -> Self {
        Self { reports, window, written_bytes: AtomicU64::default() }
    }

    /// How far the host has got with what was written to `socket`, which is this connection's.
    pub fn progress(&self, socket: &TcpStream) -> Progress {
        let written = self.written_bytes.load(Relaxed);
        Progress { written, acknowledged: written.saturating_sub(queued_bytes(socket)) }
    }
}

/// A socket that keeps to its connection's window, and takes the host's reports out of what that sends.
pub struct Socket<'a>(pub &'a TcpStream, pub &'a Connection);

impl AsyncRead for Socket<'_> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        // Pages of hyper's buffer that no bytes reach take no memory.
        let mut read = [0; MAX_READ_BYTES];
        loop {
            ready!(self.0.poll_read_ready(context))?;
            let length = match self.0.try_read(&mut read[..buffer.remaining().min(MAX_READ_BYTES)])
            {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => continue,
                length => length?,
            };
            if length >= PAGE_BYTES / 2 {
                self.1.window.widen();
            }
            let taken = self.1.reports.take_reports(&read[..length]);
            buffer.put_slice(&read[taken..length]);
            if taken == 0 || taken < length {
                return Poll::Ready(Ok(()));
            }
        }
    }
}

impl AsyncWrite for Socket<'_> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        // Without `EOR` the kernel would add up to 64 KiB to its last packet, whatever its buffer's size.
        let flags = SendFlags::EOR | SendFlags::NOSIGNAL;
        let send = || Ok(sendmsg(self.0, slices, &mut Default::default(), flags)?);
        loop {
            ready!(self.0.poll_write_ready(context))?;
            let bytes = match self.0.try_io(Interest::WRITABLE, send) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => continue,
                bytes => bytes?,
            };
            self.1.written_bytes.fetch_add(bytes as u64, Relaxed);
            return Poll::Ready(Ok(bytes));
        }
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(shutdown(self.0, Shutdown::Write)?))
    }
}
