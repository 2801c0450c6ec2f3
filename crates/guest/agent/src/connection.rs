//! A connection from the host, and what it shows about the fate of a command's output.

use std::io::{self, IoSlice};
use std::os::fd::RawFd;
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll, ready};

use http::{HeaderValue, Response};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use crate::commands::{Progress, Reset};
use crate::protocol::{DOUBT, HEARS_DOUBT_HEADER};

/// What the calls on a connection share with its socket.
#[derive(Default)]
pub struct Connection {
    pub reset: Reset,
    /// Whether nothing has been read since a command's stream began.
    is_streaming: AtomicBool,
    written_bytes: AtomicU64,
}

impl Connection {
    /// The request has been read to its end, and is answered with a command's output.
    pub fn begin_stream<B>(&self, mut answer: Response<B>) -> Response<B> {
        self.is_streaming.store(true, Relaxed);
        answer.headers_mut().insert(HEARS_DOUBT_HEADER, HeaderValue::from_static("1"));
        answer
    }

    /// How far the host has got with what was written to `socket`, which is this connection's.
    #[allow(unsafe_code)]
    pub fn progress(&self, socket: RawFd) -> Progress {
        let (written, mut queued) = (self.written_bytes.load(Relaxed), 0 as libc::c_int);
        // SAFETY: The call only writes one integer, to `queued`.
        unsafe { libc::ioctl(socket, libc::TIOCOUTQ, &raw mut queued) };
        Progress { written, acknowledged: written.saturating_sub(queued as u64) }
    }
}

/// A socket that takes the host's [`DOUBT`] for a reset, although the stream goes on.
pub struct Socket<'a>(pub &'a mut TcpStream, pub &'a Connection);

impl AsyncRead for Socket<'_> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        loop {
            let before = buffer.filled().len();
            ready!(Pin::new(&mut *self.0).poll_read(context, buffer))?;
            if !self.1.is_streaming.swap(false, Relaxed) || buffer.filled()[before..] != [DOUBT] {
                return Poll::Ready(Ok(()));
            }
            buffer.set_filled(before);
            self.1.reset.set();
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
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let bytes = ready!(Pin::new(&mut *self.0).poll_write_vectored(context, slices))?;
        self.1.written_bytes.fetch_add(bytes as u64, Relaxed);
        Poll::Ready(Ok(bytes))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0).poll_shutdown(context)
    }
}
