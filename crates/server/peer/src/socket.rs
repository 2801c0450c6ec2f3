//! TCP sockets that notice when the other end has silently gone.

use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd};
use std::pin::Pin;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll};
use std::time::Duration;

use linux_raw_sys::ioctl::TIOCOUTQ;
use parking_lot::{Mutex, MutexGuard};
use rustix::ioctl::{Getter, Opcode, ioctl};
use rustix::net::sockopt;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpListener, TcpSocket, TcpStream};

use crate::tuning::{
    ACCEPT_BACKOFF, BACKLOG, CUT_AFTER_RETRANSMITS, CUT_AFTER_SILENCE, REQUEST_ACK_TIMEOUT_MS,
    STREAM_ACK_TIMEOUT_MS, TCP_KEEPALIVE_IDLE, TCP_KEEPALIVE_INTERVAL,
};

/// The most connections that a listener holds until they are accepted. Linux allows one extra.
pub const MAX_UNACCEPTED: usize = BACKLOG as usize + 1;

/// Listens on `address`. A connection whose other end vanishes or stops reading ends in a minute.
pub fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    // Accepted sockets inherit these, which saves each of them the system calls.
    tune(&socket, STREAM_ACK_TIMEOUT_MS)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

/// The same for other hosts. One that gives a connection up in a cut sends a single reset, which is lost.
/// So a quiet connection is probed sooner, since its streams keep their machines awake.
pub(crate) fn listen_for_peers(address: SocketAddr) -> io::Result<TcpListener> {
    let listener = listen(address)?;
    sockopt::set_tcp_keepidle(&listener, TCP_KEEPALIVE_INTERVAL)?;
    Ok(listener)
}

/// The next connection, however many attempts that takes.
pub async fn accept(listener: &TcpListener) -> (TcpStream, SocketAddr) {
    accept_with(|context| listener.poll_accept(context)).await
}

/// Accepts the next connection, for a caller that polls the listener in its own way.
pub async fn accept_with<T>(mut poll: impl FnMut(&mut Context<'_>) -> Poll<io::Result<T>>) -> T {
    loop {
        match std::future::poll_fn(&mut poll).await {
            Ok(accepted) => return accepted,
            Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => {}
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_BACKOFF).await;
            }
        }
    }
}

fn tune(socket: &impl AsFd, timeout_ms: u32) -> io::Result<()> {
    sockopt::set_tcp_nodelay(socket, true)?;
    sockopt::set_socket_keepalive(socket, true)?;
    sockopt::set_tcp_keepidle(socket, TCP_KEEPALIVE_IDLE)?;
    sockopt::set_tcp_keepintvl(socket, TCP_KEEPALIVE_INTERVAL)?;
    Ok(sockopt::set_tcp_user_timeout(socket, timeout_ms)?)
}

/// What the kernel knows of a TCP socket.
#[allow(unsafe_code)]
pub fn tcp_info(socket: &impl AsRawFd) -> Option<libc::tcp_info> {
    // SAFETY: it consists of integers.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let (socket, mut size) = (socket.as_raw_fd(), size_of_val(&info) as libc::socklen_t);
    // SAFETY: the kernel writes at most `size` bytes.
    let outcome = unsafe {
        libc::getsockopt(socket, libc::SOL_TCP, libc::TCP_INFO, (&raw mut info).cast(), &mut size)
    };
    (outcome == 0).then_some(info)
}

/// A handle on an [`OutboundSocket`] that TLS has wrapped and put out of reach.
#[derive(Clone)]
pub(crate) struct SocketHandle {
    stream: Weak<Mutex<TcpStream>>,
    user_timeout_ms: Arc<AtomicU32>,
}

impl SocketHandle {
    /// Chooses the timeout for streams or for requests. It takes effect with the next write.
    pub fn expect_stream(&self, is_stream: bool) {
        let timeout_ms = if is_stream { STREAM_ACK_TIMEOUT_MS } else { REQUEST_ACK_TIMEOUT_MS };
        self.user_timeout_ms.store(timeout_ms, Relaxed);
    }

    /// Whether the other end's kernel has acknowledged all that was written. It does that however
    /// busy the process is that should read it.
    #[allow(unsafe_code)]
    pub fn is_acknowledged(&self) -> bool {
        self.stream.upgrade().is_some_and(|stream| {
            // SAFETY: on a socket, this request writes one integer and does nothing else.
            let unacknowledged =
                unsafe { ioctl(&*stream.lock(), Getter::<{ TIOCOUTQ as Opcode }, i32>::new()) };
            unacknowledged == Ok(0)
        })
    }

    /// Whether the other end's kernel has long been silent, though this one has sent it the same
    /// bytes again and again. A stall of either process cannot cause that.
    pub fn is_cut(&self) -> bool {
        self.stream.upgrade().and_then(|stream| tcp_info(&*stream.lock())).is_some_and(|info| {
            let silent_ms = info.tcpi_last_ack_recv.min(info.tcpi_last_data_recv);
            info.tcpi_retransmits >= CUT_AFTER_RETRANSMITS
                && u128::from(silent_ms) >= CUT_AFTER_SILENCE.as_millis()
        })
    }
}

/// The TCP socket of a connection that this host has dialled.
pub(crate) struct OutboundSocket {
    stream: Arc<Mutex<TcpStream>>,
    wanted_ms: Arc<AtomicU32>,
    timeout_ms: u32,
}

impl OutboundSocket {
    pub async fn connect(address: SocketAddr) -> io::Result<(Self, SocketHandle)> {
        let (stream, timeout_ms) = (TcpStream::connect(address).await?, REQUEST_ACK_TIMEOUT_MS);
        tune(&stream, timeout_ms)?;
        let (stream, wanted_ms) = (Arc::new(Mutex::new(stream)), Arc::new(timeout_ms.into()));
        let handle = SocketHandle {
            stream: Arc::downgrade(&stream),
            user_timeout_ms: Arc::clone(&wanted_ms),
        };
        Ok((Self { stream, wanted_ms, timeout_ms }, handle))
    }

    fn for_writing(&mut self) -> io::Result<Pin<MutexGuard<'_, TcpStream>>> {
        let (stream, wanted_ms) = (self.stream.lock(), self.wanted_ms.load(Relaxed));
        if wanted_ms != self.timeout_ms {
            sockopt::set_tcp_user_timeout(&*stream, wanted_ms)?;
            // After a plain close, the kernel would go on sending for that long. A stream's bytes could
            // then arrive well after their sender was told of the break, so its close is a reset.
            let linger = (wanted_ms == STREAM_ACK_TIMEOUT_MS).then_some(Duration::ZERO);
            sockopt::set_socket_linger(&*stream, linger)?;
            self.timeout_ms = wanted_ms;
        }
        Ok(Pin::new(stream))
    }
}

impl AsyncRead for OutboundSocket {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.stream.lock()).poll_read(cx, buffer)
    }
}

impl AsyncWrite for OutboundSocket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.for_writing()?.as_mut().poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.for_writing()?.as_mut().poll_write_vectored(cx, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.stream.lock()).poll_flush(cx)
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut stream = self.stream.lock();
        sockopt::set_socket_linger(&*stream, None)?;
        Pin::new(&mut *stream).poll_shutdown(cx)
    }
}
