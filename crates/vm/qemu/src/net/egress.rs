//! A guest's outbound traffic: TCP connections and name look-ups, which the host makes for it.
//!
//! Whatever the guest has sent passes the [`Gate`] before it leaves, as its answers do. So a copy
//! of a machine that has been taken over elsewhere cannot act on the world.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV4};
use std::sync::Arc;

use roost_driver::Gate;
use roost_types::tuning::ACCESS_RECHECK_INTERVAL;
use rustix::net::sockopt::set_socket_linger;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpStream, UdpSocket};
use tokio::time::{sleep, timeout};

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
                let to = self.destination(to).await?;
                self.await_gate().await?;
                let far = TcpStream::connect(to).await?;
                far.set_nodelay(true)?;
                guest.answer().await.then_some(far).ok_or(io::Error::other("the guest gave up"))
            };
            let far = timeout(CONNECT_TIMEOUT, opened).await??;
            self.carry(&mut guest, far).await
        };
        match carried.await {
            Ok(()) => guest.delivered().await,
            Err(_) => guest.abort(),
        }
    }

    /// Where a connection to `to` really goes. A look-up whose answer is too long for a datagram is
    /// repeated over TCP.
    async fn destination(&self, to: SocketAddrV4) -> io::Result<SocketAddr> {
        if to == NAME_SERVER {
            return self.policy.name_server.ok_or(io::ErrorKind::NotFound.into());
        }
        if !self.policy.allows(to).await {
            metrics::counter!("roost_outbound_refused_total").increment(1);
            return Err(io::ErrorKind::PermissionDenied.into());
        }
        Ok(to.into())
    }

    async fn carry(&self, guest: &mut Connection, mut far: TcpStream) -> io::Result<()> {
        // Until the guest has ended its data, any close is a reset, even one by this process's death.
        far.set_zero_linger()?;
        let (mut from_far, mut to_far) = far.split();
        let (mut from_guest, mut to_guest) = tokio::io::split(guest);
        let outward = async {
            let mut bytes = vec![0; RELAY_BYTES];
            loop {
                let count = from_guest.read(&mut bytes).await?;
                self.await_gate().await?;
                if count == 0 {
                    set_socket_linger(to_far.as_ref(), None)?;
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
        // A quiet connection has no bytes at which the gate would be asked.
        let turned_off = async {
            while self.gate.is_allowed() {
                sleep(ACCESS_RECHECK_INTERVAL).await;
            }
        };
        tokio::select! {
            carried = async { tokio::try_join!(outward, inward) } => carried.map(drop),
            () = turned_off => Err(io::ErrorKind::PermissionDenied.into()),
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

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
    use std::time::Duration;

    use futures::FutureExt;
    use tokio::net::TcpListener;

    use super::*;
    use crate::net::stack::tests::{answered, end_data, is_let_out};

    struct Switch(AtomicBool);

    #[async_trait::async_trait]
    impl Gate for Switch {
        fn is_allowed(&self) -> bool {
            self.0.load(SeqCst)
        }
        async fn cleared(&self) -> bool {
            self.is_allowed()
        }
    }

    #[tokio::test]
    async fn a_server_sees_an_orderly_end_only_if_the_guest_ended_its_data() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        for how in ["ended", "hung up", "dropped", "turned off"] {
            let (shared, (stack, handle)) = (Arc::new(SharedStack::default()), answered(5));
            *shared.stack.lock() = stack;
            let mut guest = Connection::accepted(shared.clone(), handle);
            let far = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
            let (mut server, _) = listener.accept().await.unwrap();
            let gate = Arc::new(Switch(true.into()));
            let egress = Egress { policy: Arc::default(), gate: gate.clone() };
            let carrying = tokio::spawn(async move { egress.carry(&mut guest, far).await });
            server.read_exact(&mut [0; 5]).await.unwrap();
            match how {
                "ended" => shared.change(end_data),
                "hung up" => shared.change(|stack| stack.hang_up()),
                "turned off" => gate.0.store(false, SeqCst),
                _ => carrying.abort(),
            }
            let end = timeout(Duration::from_secs(30), server.read(&mut [0])).await.expect(how);
            assert_eq!(end.is_ok(), how == "ended", "{how}");
        }
    }

    #[tokio::test]
    async fn a_look_up_over_tcp_reaches_the_name_server_and_no_other_port_of_the_host() {
        let mut policy = Policy::default();
        policy.name_server = Some("127.0.0.53:53".parse().unwrap());
        let egress = Egress { policy: Arc::new(policy), gate: Arc::new(Switch(true.into())) };
        for (port, is_allowed) in [(53, true), (54, false)] {
            let to = SocketAddrV4::new(*NAME_SERVER.ip(), port);
            assert_eq!(is_let_out(to, Some(&egress.policy)), is_allowed);
            assert!(!is_let_out(to, None));
            let reached = egress.destination(to).await.ok();
            assert_eq!(reached, egress.policy.name_server.filter(|_| is_allowed));
        }
    }

    #[test]
    fn a_download_is_not_let_go_while_the_guest_has_yet_to_take_its_end() {
        let (shared, (stack, handle)) = (Arc::new(SharedStack::default()), answered(0));
        *shared.stack.lock() = stack;
        let mut guest = Connection::accepted(shared.clone(), handle);
        guest.write_all(b"the end").now_or_never().unwrap().unwrap();
        assert!(guest.delivered().now_or_never().is_none());
        shared.change(end_data);
        assert!(guest.delivered().now_or_never().is_some());
    }
}
