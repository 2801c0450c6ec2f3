//! TCP sockets that notice when the other end has silently gone.

use std::io;
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::task::{Context, Poll};
use std::time::Duration;

use rustix::net::sockopt;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpListener, TcpSocket, TcpStream};

/// How long a request to a peer may go unacknowledged: time for three retransmissions. Without a
/// limit, TCP would back off for minutes in a partition, and be as slow to notice its end.
const BRISK_MS: u32 = 2000;
/// The same while a stream shares the connection, and for clients. Linux also counts time in
/// which the reader merely has no room.
const PATIENT_MS: u32 = 60_000;
const KEEPALIVE_IDLE: Duration = Duration::from_secs(45);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(5);
const BACKLOG: u32 = 4096;
/// The most connections that a listener holds until they are accepted. Linux allows one extra.
pub const MAX_UNACCEPTED: usize = BACKLOG as usize + 1;
/// The pause after a failed accept, which nearly always means that descriptors have run out.
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);

/// Listens on `address`. A connection whose other end vanishes or stops reading ends in a minute.
pub fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    // Accepted sockets inherit these, which saves each of them the system calls.
    tune(&socket, PATIENT_MS)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

/// The next connection, however many attempts that takes.
pub async fn accept(listener: &TcpListener) -> (TcpStream, SocketAddr) {
    accept_with(|context| listener.poll_accept(context)).await
}

/// The same as [`accept`], for a caller that polls the listener in its own way.
pub async fn accept_with<T>(mut poll: impl FnMut(&mut Context<'_>) -> Poll<io::Result<T>>) -> T {
    loop {
        match std::future::poll_fn(&mut poll).await {
            Ok(accepted) => return accepted,
            Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => {}
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_PAUSE).await;
            }
        }
    }
}

fn tune(socket: &impl AsFd, timeout_ms: u32) -> io::Result<()> {
    sockopt::set_tcp_nodelay(socket, true)?;
    sockopt::set_socket_keepalive(socket, true)?;
    sockopt::set_tcp_keepidle(socket, KEEPALIVE_IDLE)?;
    sockopt::set_tcp_keepintvl(socket, KEEPALIVE_INTERVAL)?;
    Ok(sockopt::set_tcp_user_timeout(socket, timeout_ms)?)
}

/// Sets the timeout of a [`Dialled`] socket that is by now out of reach, under TLS.
#[derive(Clone)]
pub(crate) struct Patience(Arc<AtomicU32>);

impl Patience {
    /// Takes effect with the next write.
    pub fn expect_stream(&self, is_stream: bool) {
        self.0.store(if is_stream { PATIENT_MS } else { BRISK_MS }, Relaxed);
    }
}

/// A connection to a peer.
pub(crate) struct Dialled {
    stream: TcpStream,
    wanted: Patience,
    timeout_ms: u32,
}

impl Dialled {
    pub async fn connect(address: SocketAddr) -> io::Result<(Self, Patience)> {
        let stream = TcpStream::connect(address).await?;
        tune(&stream, BRISK_MS)?;
        let wanted = Patience(Arc::new(BRISK_MS.into()));
        Ok((Self { stream, wanted: wanted.clone(), timeout_ms: BRISK_MS }, wanted))
    }

    fn for_writing(&mut self) -> io::Result<Pin<&mut TcpStream>> {
        let wanted_ms = self.wanted.0.load(Relaxed);
        if wanted_ms != self.timeout_ms {
            sockopt::set_tcp_user_timeout(&self.stream, wanted_ms)?;
            self.timeout_ms = wanted_ms;
        }
        Ok(Pin::new(&mut self.stream))
    }
}

impl AsyncRead for Dialled {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(cx, buffer)
    }
}

impl AsyncWrite for Dialled {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.for_writing()?.poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.for_writing()?.poll_write_vectored(cx, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}
