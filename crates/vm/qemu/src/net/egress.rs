//! A guest's outbound traffic: TCP connections and name look-ups, which the host makes for it.
//!
//! Whatever the guest has sent passes the [`Gate`] before it leaves, as its answers do. So a copy
//! of a machine that has been taken over elsewhere cannot act on the world.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV4};
use std::sync::Arc;

use roost_driver::Gate;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpStream, UdpSocket};
use tokio::time::timeout;

use super::connection::Connection;
use super::ethernet::NAME_SERVER;
use super::policy::Policy;
use super::shared_stack::SharedStack;
use crate::tuning::{CONNECT_TIMEOUT, RELAY_BYTES, RESOLVE_TIMEOUT};

const MAX_DNS_BYTES: usize = 4096;

#[derive(Clone)]
pub struct Egress {
    pub policy: Arc<Policy>,
    pub gate: Arc<dyn Gate>,
}

impl Egress {
    /// Connects to `to` for the guest, and carries bytes until both sides are done.
    pub async fn relay(self, mut guest: Connection, to: SocketAddrV4) {
        let carried = async {
            let opened = async {
                if !self.policy.allows(to).await {
                    metrics::counter!("roost_outbound_refused_total").increment(1);
                    return Err(io::ErrorKind::PermissionDenied.into());
                }
                self.await_gate().await?;
                let far = TcpStream::connect(to).await?;
                far.set_nodelay(true)?;
                guest.answer().await.then_some(far).ok_or(io::Error::other("the guest gave up"))
            };
            let mut far = timeout(CONNECT_TIMEOUT, opened).await??;
            let (mut from_far, mut to_far) = far.split();
            let (mut from_guest, mut to_guest) = tokio::io::split(&mut guest);
            let outward = async {
                let mut bytes = vec![0; RELAY_BYTES];
                loop {
                    let count = from_guest.read(&mut bytes).await?;
                    self.await_gate().await?;
                    if count == 0 {
                        return to_far.shutdown().await;
                    }
                    to_far.write_all(&bytes[..count]).await?;
                }
            };
            let inward = async {
                let mut bytes = vec![0; RELAY_BYTES];
                loop {
                    match from_far.read(&mut bytes).await? {
                        _ if !self.gate.is_allowed() => {
                            return Err(io::ErrorKind::PermissionDenied.into());
                        }
                        0 => return to_guest.shutdown().await,
                        count => to_guest.write_all(&bytes[..count]).await?,
                    }
                }
            };
            tokio::try_join!(outward, inward)
        };
        if carried.await.is_err() {
            guest.abort();
        }
    }

    /// Asks the host's name server. If that fails, the guest asks again.
    pub async fn resolve(self, shared: Arc<SharedStack>, guest: SocketAddrV4, query: Vec<u8>) {
        let asked = async {
            let server = self.policy.name_server.ok_or(io::ErrorKind::NotFound)?;
            let any = if server.is_ipv4() {
                Ipv4Addr::UNSPECIFIED.into()
            } else {
                Ipv6Addr::UNSPECIFIED.into()
            };
            let socket = UdpSocket::bind(SocketAddr::new(any, 0)).await?;
            socket.connect(server).await?;
            self.await_gate().await?;
            socket.send(&query).await?;
            let mut answer = Vec::with_capacity(MAX_DNS_BYTES);
            socket.recv_buf(&mut answer).await.map(|_| answer)
        };
        if let Ok(Ok(answer)) = timeout(RESOLVE_TIMEOUT, asked).await {
            shared.send_datagram(NAME_SERVER, guest, &answer);
        }
    }

    async fn await_gate(&self) -> io::Result<()> {
        self.gate.cleared().await.then_some(()).ok_or(io::ErrorKind::ConnectionAborted.into())
    }
}

/// The answer that refuses a DNS query, so that a guest with no way out fails at once.
pub fn refusal(query: &[u8]) -> Vec<u8> {
    const IS_ANSWER: u8 = 0x80;
    const REFUSED: u8 = 5;
    let mut answer = query[..query.len().min(MAX_DNS_BYTES)].to_vec();
    if let [_, _, kind, code, ..] = &mut answer[..] {
        (*kind, *code) = (*kind | IS_ANSWER, REFUSED);
    }
    answer
}
