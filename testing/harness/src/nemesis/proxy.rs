//! A TCP proxy between one host and the bucket. It can do what no firewall can: deliver a write
//! long after its sender gave up or died, or let it land and lose the answer.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use roost_client::probe::PAGE_BYTES;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

const BUFFER_BYTES: usize = 64 * 1024;
/// How long the bucket's side stays open after the host's has closed, so that the bucket finishes.
const LINGER: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Mode {
    Pass,
    /// Connections are closed.
    Cut,
    /// Requests wait in the proxy until the mode changes.
    Hold,
    /// Requests pass, and their answers are lost.
    Mute,
    /// Requests that carry a page or more are cut off. A lease is renewed, and nothing is saved.
    Narrow,
}

pub struct Proxy {
    addr: SocketAddr,
    mode: watch::Sender<Mode>,
}

impl Proxy {
    pub async fn start(ip: IpAddr, bucket: SocketAddr) -> io::Result<Self> {
        let listener = TcpListener::bind((ip, 0)).await?;
        let proxy = Self { addr: listener.local_addr()?, mode: watch::Sender::new(Mode::Pass) };
        let mode = proxy.mode.subscribe();
        tokio::spawn(async move {
            loop {
                match listener.accept().await {
                    Ok((host, _)) => drop(tokio::spawn(relay(host, bucket, mode.clone()))),
                    Err(_) => tokio::time::sleep(Duration::from_millis(10)).await,
                }
            }
        });
        Ok(proxy)
    }

    pub fn addr(&self) -> SocketAddr {
        self.addr
    }

    pub fn set(&self, mode: Mode) {
        self.mode.send_replace(mode);
    }
}

async fn relay(mut host: TcpStream, to: SocketAddr, mode: watch::Receiver<Mode>) -> io::Result<()> {
    let mut bucket = TcpStream::connect(to).await?;
    host.set_nodelay(true)?;
    bucket.set_nodelay(true)?;
    let ((from_host, to_host), (from_bucket, to_bucket)) = (host.split(), bucket.split());
    let (mut cut, unanswered_bytes) = (mode.clone(), AtomicUsize::new(0));
    tokio::select! {
        biased;
        _ = cut.wait_for(|mode| *mode == Mode::Cut) => Ok(()),
        ended = requests(from_host, to_bucket, mode.clone(), &unanswered_bytes) => ended,
        ended = answers(from_bucket, to_host, mode, &unanswered_bytes) => ended,
    }
}

async fn requests(
    mut host: ReadHalf<'_>,
    mut bucket: WriteHalf<'_>,
    mut mode: watch::Receiver<Mode>,
    unanswered_bytes: &AtomicUsize,
) -> io::Result<()> {
    let mut buffer = vec![0; BUFFER_BYTES];
    while let Ok(length @ 1..) = host.read(&mut buffer).await {
        mode.wait_for(|mode| *mode != Mode::Hold).await.map_err(io::Error::other)?;
        let request_bytes = unanswered_bytes.fetch_add(length, Relaxed) + length;
        if request_bytes > PAGE_BYTES && *mode.borrow() == Mode::Narrow {
            return Ok(());
        }
        bucket.write_all(&buffer[..length]).await?;
    }
    tokio::time::sleep(LINGER).await;
    Ok(())
}

async fn answers(
    mut bucket: ReadHalf<'_>,
    mut host: WriteHalf<'_>,
    mode: watch::Receiver<Mode>,
    unanswered_bytes: &AtomicUsize,
) -> io::Result<()> {
    let mut buffer = vec![0; BUFFER_BYTES];
    // Once part of an answer is lost, nothing after it on this connection would make sense.
    let mut lost = false;
    while let length @ 1.. = bucket.read(&mut buffer).await? {
        unanswered_bytes.store(0, Relaxed);
        lost |= *mode.borrow() == Mode::Mute;
        lost = lost || host.write_all(&buffer[..length]).await.is_err();
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;

    #[tokio::test]
    async fn a_held_request_arrives_after_its_sender_has_gone() {
        let bucket = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
        let addr = bucket.local_addr().unwrap();
        let proxy = Proxy::start(addr.ip(), addr).await.unwrap();
        proxy.set(Mode::Hold);
        TcpStream::connect(proxy.addr()).await.unwrap().write_all(b"late").await.unwrap();
        let (mut stream, mut got) = (bucket.accept().await.unwrap().0, [0; 4]);
        let early = tokio::time::timeout(Duration::from_millis(100), stream.read(&mut got)).await;
        assert!(early.is_err());
        proxy.set(Mode::Pass);
        stream.read_exact(&mut got).await.unwrap();
        assert_eq!(&got, b"late");
    }
}
