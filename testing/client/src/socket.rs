//! A connection's socket, which can outlive its HTTP, so as to learn when a request arrived.
//!
//! A client that gives up cannot recall what has left its computer. But the server's kernel
//! acknowledges the bytes that it receives, whatever its program does, and the client's kernel
//! knows when that was. So a request's arrival has a bound that does not come from Roost.

use std::io::{self, IoSlice};
use std::os::fd::AsRawFd;
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

/// TCP's own assumption of how long a segment can stay in a network.
const SEGMENT_LIFETIME: Duration = Duration::from_secs(120);
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// The kernel counts in ticks, of which there are at least 100 a second.
const KERNEL_TICK: Duration = Duration::from_millis(10);
/// Linux's `TCP_CLOSE`.
const CLOSED: u8 = 7;

/// How a client came to know the latest that a request can have arrived.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Arrival {
    /// The server's kernel had acknowledged all of it.
    Acknowledged,
    /// The server's kernel had reset the connection, and so takes no more of it.
    Reset,
    /// Nothing was heard for two minutes after the client had given up. This is only an assumption.
    Assumed,
}

/// A TCP socket that closes when the last of its holders drops it.
pub struct Socket(Arc<Mutex<TcpStream>>);

/// Finds a [`Socket`] again, but does not keep it open.
pub(crate) struct WeakSocket(Weak<Mutex<TcpStream>>);

impl WeakSocket {
    pub fn upgrade(&self) -> Option<Socket> {
        self.0.upgrade().map(Socket)
    }
}

impl Socket {
    pub(crate) fn new(stream: TcpStream) -> Self {
        Self(Arc::new(stream.into()))
    }

    pub(crate) fn downgrade(&self) -> WeakSocket {
        WeakSocket(Arc::downgrade(&self.0))
    }

    /// Hangs up on a request that got no answer, and gives the latest that it can have arrived.
    /// This waits only while the request is unacknowledged, and the hang-up is queued behind it.
    pub async fn hang_up(self) -> (Instant, Arrival) {
        // The hang-up will be acknowledged too, and that would hide when the request was.
        let (before, began) = (self.look(), Instant::now());
        // The hang-up counts as one byte, unless the connection has ended already.
        let hung_up = rustix::net::shutdown(&*self.0.lock(), rustix::net::Shutdown::Write).is_ok();
        if before.unacknowledged == 0 {
            return (before.last_acknowledgement, Arrival::Acknowledged);
        }
        loop {
            let state = self.look();
            if state.unacknowledged <= hung_up.into() {
                return (state.last_acknowledgement, Arrival::Acknowledged);
            } else if state.is_closed {
                return (Instant::now(), Arrival::Reset);
            } else if began.elapsed() > SEGMENT_LIFETIME {
                return (Instant::now(), Arrival::Assumed);
            }
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }

    #[allow(unsafe_code)]
    fn look(&self) -> State {
        let stream = self.0.lock();
        let (socket, mut unacknowledged) = (stream.as_raw_fd(), 0 as libc::c_int);
        let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
        // SAFETY: a `tcp_info` is all integers, so zeros are valid. The socket is open, and each
        // call writes no more than the size of the variable that it is given.
        let info = unsafe {
            let mut info = std::mem::zeroed::<libc::tcp_info>();
            // In this order, the last acknowledgement is no older than the one that was counted.
            let counted = libc::ioctl(socket, libc::TIOCOUTQ, &raw mut unacknowledged);
            let into = (&raw mut info).cast();
            let read = libc::getsockopt(socket, libc::SOL_TCP, libc::TCP_INFO, into, &mut length);
            assert!(counted == 0 && read == 0, "{}", io::Error::last_os_error());
            info
        };
        let ago = Duration::from_millis(info.tcpi_last_ack_recv.into());
        State {
            unacknowledged,
            last_acknowledgement: Instant::now() - ago.saturating_sub(KERNEL_TICK),
            is_closed: info.tcpi_state == CLOSED,
        }
    }
}

/// What the kernel knows of a socket.
struct State {
    /// The bytes that were written and have not been acknowledged, whether or not they have left.
    unacknowledged: libc::c_int,
    last_acknowledgement: Instant,
    is_closed: bool,
}

impl AsyncRead for Socket {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0.lock()).poll_read(context, buffer)
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut *self.0.lock()).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut *self.0.lock()).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0.lock()).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;

    /// A socket that has written `Some` bytes, or else more than its server's kernel will take.
    async fn sent(bytes: Option<usize>) -> (Socket, TcpStream) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let stream = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        stream.writable().await.unwrap();
        while stream.try_write(&vec![0; bytes.unwrap_or(1 << 20)]).is_ok() && bytes.is_none() {}
        (Socket::new(stream), listener.accept().await.unwrap().0)
    }

    #[tokio::test]
    async fn a_request_that_was_acknowledged_at_once_gains_no_time_from_its_clients_patience() {
        let (socket, _server) = sent(Some(100)).await;
        while socket.look().unacknowledged > 0 {
            tokio::time::sleep(KERNEL_TICK).await;
        }
        tokio::time::sleep(10 * KERNEL_TICK).await;
        let gave_up = Instant::now();
        let (by, how) = socket.hang_up().await;
        assert!(by < gave_up && how == Arrival::Acknowledged);
    }

    #[tokio::test]
    async fn a_request_that_is_still_on_its_way_is_followed_until_it_arrives_or_cannot() {
        for expected in [Arrival::Acknowledged, Arrival::Reset] {
            let (socket, mut server) = sent(None).await;
            let arrival = tokio::spawn(socket.hang_up());
            tokio::time::sleep(3 * LOOK_EVERY).await;
            assert!(!arrival.is_finished());
            let not_before = Instant::now();
            if expected == Arrival::Acknowledged {
                // This returns only because the server sees its client go away.
                tokio::io::copy(&mut server, &mut tokio::io::sink()).await.unwrap();
            }
            drop(server);
            let (by, how) = arrival.await.unwrap();
            assert!(by >= not_before && how == expected, "{how:?}");
        }
    }
}
