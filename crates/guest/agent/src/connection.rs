//! A connection from the host, and what it shows about the fate of a command's output.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, ready};

use http::{HeaderValue, Response};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::Instant;

use crate::commands::Reset;
use crate::protocol::{DOUBT, HEARS_DOUBT_HEADER};

/// What the calls on a connection share with its socket.
#[derive(Default)]
pub struct Connection {
    pub reset: Reset,
    /// Whether nothing has been read since a command's stream began.
    is_streaming: AtomicBool,
}

impl Connection {
    /// The request has been read to its end, and is answered with a command's output.
    pub fn begin_stream<B>(&self, mut answer: Response<B>) -> Response<B> {
        self.is_streaming.store(true, Relaxed);
        answer.headers_mut().insert(HEARS_DOUBT_HEADER, HeaderValue::from_static("1"));
        answer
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
            self.1.reset.get_or_init(Instant::now);
        }
    }
}

impl AsyncWrite for Socket<'_> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut *self.0).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut *self.0).poll_write_vectored(context, slices)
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
