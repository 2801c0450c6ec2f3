//! Closing a client's connection without losing the answer.
//!
//! A socket that is closed with bytes unread is reset. A client that is still sending a body which
//! has been refused would then see a broken pipe, and never the reason.
//!
//! And a client that has shut down its sending half, as `nc` does, looks like one that has gone.

use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::time::{Instant, Sleep};

use crate::connections::Connection;
use crate::stall::SocketAge;
use crate::unread::Tab;

/// How long a client has to finish sending, and to hang up.
const LINGER: Duration = Duration::from_secs(5);
/// How long a client that has said all is taken to be waiting for its answer, or for more of it.
const HALF_CLOSED: Duration = Duration::from_secs(2);
/// The same while it has no room for more.
const NOT_READING: Duration = Duration::from_secs(60);
/// Past this many at once, connections are closed outright.
static LINGERING: Semaphore = Semaphore::const_new(256);

/// A connection that, once dropped, goes on discarding what its client sends for a while.
pub struct Lingering {
    connection: Arc<Connection>,
    age: Arc<SocketAge>,
    tab: Arc<Tab>,
    /// Whether the client was the last to say something.
    is_owed_answer: bool,
    /// Whether the last write found no room.
    is_backed_up: bool,
    /// When the end of what the client sends is to be reported.
    half_closed: Option<Pin<Box<Sleep>>>,
}

impl Lingering {
    pub fn new(connection: Arc<Connection>, age: Arc<SocketAge>, tab: Arc<Tab>) -> Self {
        Self { connection, age, tab, is_owed_answer: false, is_backed_up: false, half_closed: None }
    }

    /// Each write puts the end off, so that a long answer is not cut short. The timer is moved and
    /// never dropped: it alone wakes a WebSocket's reader, which is another task than its writer.
    fn write_with<T>(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        write: impl FnOnce(Pin<&mut TcpStream>, &mut Context) -> Poll<io::Result<T>>,
    ) -> Poll<io::Result<T>> {
        self.is_owed_answer = false;
        let written = self.connection.poll_write(cx, write);
        self.is_backed_up = written.is_pending();
        let patience = self.patience();
        if let Some(timer) = &mut self.half_closed {
            timer.as_mut().reset(Instant::now() + patience);
        }
        written
    }

    fn patience(&self) -> Duration {
        if self.is_backed_up { NOT_READING } else { HALF_CLOSED }
    }
}

impl Drop for Lingering {
    fn drop(&mut self) {
        let (Ok(permit), Ok(runtime)) = (LINGERING.try_acquire(), Handle::try_current()) else {
            return;
        };
        let connection = self.connection.clone();
        runtime.spawn(async move {
            drop((tokio::time::timeout(LINGER, discard(&connection)).await, permit));
        });
    }
}

async fn discard(connection: &Connection) -> io::Result<()> {
    poll_fn(|cx| connection.poll_write(cx, AsyncWrite::poll_shutdown)).await?;
    poll_fn(|cx| {
        let mut room = [MaybeUninit::uninit(); 8 << 10];
        loop {
            let mut buffer = ReadBuf::uninit(&mut room);
            ready!(connection.poll_read(cx, |stream, cx| stream.poll_read(cx, &mut buffer)))?;
            if buffer.filled().is_empty() {
                return Poll::Ready(Ok(()));
            }
        }
    })
    .await
}

impl AsyncRead for Lingering {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        ready!(self.connection.poll_read(cx, |stream, cx| self.age.poll_read(
            stream.get_mut(),
            cx,
            buffer
        )))?;
        if buffer.filled().len() > before {
            self.is_owed_answer = true;
        } else if self.is_owed_answer || self.half_closed.is_some() || self.tab.is_answering() {
            let patience = self.patience();
            let wait = || Box::pin(tokio::time::sleep(patience));
            ready!(self.half_closed.get_or_insert_with(wait).as_mut().poll(cx));
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Lingering {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.write_with(cx, |stream, cx| stream.poll_write(cx, bytes))
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.write_with(cx, |stream, cx| stream.poll_write_vectored(cx, slices))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        self.connection.poll_write(cx, AsyncWrite::poll_flush)
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        self.connection.poll_write(cx, AsyncWrite::poll_shutdown)
    }
}
