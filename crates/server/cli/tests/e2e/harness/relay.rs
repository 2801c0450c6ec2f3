//! Stands in front of a host's peer port, so that a test can break connections to a healthy host,
//! or record what it is sent.

use std::net::SocketAddr;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream, UdpSocket};
use tokio::sync::{Notify, RwLock};

/// All that has been passed on to the host.
#[derive(Clone, Default)]
pub struct Tape {
    pub datagrams: Vec<Vec<u8>>,
    pub connections: Vec<Vec<u8>>,
}

pub struct Relay {
    /// What the host should advertise.
    pub front: SocketAddr,
    pub tape: Arc<Mutex<Tape>>,
    /// While this is locked, what is sent to the host waits, as it does behind a partition.
    pub valve: Arc<RwLock<()>>,
    broken: Arc<Notify>,
    sockets: Option<(TcpListener, UdpSocket)>,
}

impl Relay {
    pub async fn bind() -> Self {
        loop {
            let streams = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let front = streams.local_addr().unwrap();
            if let Ok(datagrams) = UdpSocket::bind(front).await {
                let (tape, valve, broken) = Default::default();
                return Self { front, tape, valve, broken, sockets: Some((streams, datagrams)) };
            }
        }
    }

    /// Passes everything on to the host's real peer port.
    pub fn lead_to(&mut self, host: SocketAddr) {
        let (streams, datagrams) = self.sockets.take().unwrap();
        let tape = self.tape.clone();
        tokio::spawn(async move {
            let mut buffer = vec![0; 1 << 16];
            while let Ok(length) = datagrams.recv(&mut buffer).await {
                drop(datagrams.send_to(&buffer[..length], host).await);
                tape.lock().datagrams.push(buffer[..length].to_vec());
            }
        });
        let (broken, tape, valve) = (self.broken.clone(), self.tape.clone(), self.valve.clone());
        tokio::spawn(async move {
            while let Ok((mut near, _)) = streams.accept().await {
                let Ok(mut far) = TcpStream::connect(host).await else { continue };
                let broken = broken.clone().notified_owned();
                let (tape, track) = (tape.clone(), tape.lock().connections.len());
                tape.lock().connections.push(Vec::new());
                let valve = valve.clone();
                tokio::spawn(async move {
                    let ((mut from_near, mut to_near), (mut from_far, mut to_far)) =
                        (near.split(), far.split());
                    let there = async {
                        let mut buffer = vec![0; 1 << 16];
                        while let length @ 1.. = from_near.read(&mut buffer).await? {
                            drop(valve.read().await);
                            tape.lock().connections[track].extend(&buffer[..length]);
                            to_far.write_all(&buffer[..length]).await?;
                        }
                        to_far.shutdown().await
                    };
                    let back = async {
                        tokio::io::copy(&mut from_far, &mut to_near).await?;
                        to_near.shutdown().await
                    };
                    tokio::select! {
                        _ = futures::future::try_join(there, back) => {}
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
