//! Stands in front of a host's peer port, so that a test can break connections to a healthy host.

use std::net::SocketAddr;
use std::sync::Arc;

use tokio::net::{TcpListener, TcpStream, UdpSocket};
use tokio::sync::Notify;

pub struct Relay {
    /// What the host should advertise.
    pub front: SocketAddr,
    broken: Arc<Notify>,
    sockets: Option<(TcpListener, UdpSocket)>,
}

impl Relay {
    pub async fn bind() -> Self {
        loop {
            let streams = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let front = streams.local_addr().unwrap();
            if let Ok(datagrams) = UdpSocket::bind(front).await {
                return Self { front, broken: Arc::default(), sockets: Some((streams, datagrams)) };
            }
        }
    }

    /// Passes everything on to the host's real peer port.
    pub fn lead_to(&mut self, host: SocketAddr) {
        let (streams, datagrams) = self.sockets.take().unwrap();
        tokio::spawn(async move {
            let mut buffer = vec![0; 1 << 16];
            while let Ok(length) = datagrams.recv(&mut buffer).await {
                drop(datagrams.send_to(&buffer[..length], host).await);
            }
        });
        let broken = self.broken.clone();
        tokio::spawn(async move {
            while let Ok((mut near, _)) = streams.accept().await {
                let Ok(mut far) = TcpStream::connect(host).await else { continue };
                let broken = broken.clone().notified_owned();
                tokio::spawn(async move {
                    tokio::select! {
                        _ = tokio::io::copy_bidirectional(&mut near, &mut far) => {}
                        () = broken => {}
                    }
                });
            }
        });
    }

    /// Closes the connections that are open now.
    pub fn break_connections(&self) {
        self.broken.notify_waiters();
    }
}
