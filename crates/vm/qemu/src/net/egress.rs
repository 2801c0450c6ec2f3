//! A guest's outbound traffic: TCP connections and name look-ups, which the host makes for it.
//!
//! Whatever the guest has sent passes the [`Gate`] before it leaves, as its answers do. So a copy
//! of a machine that has been taken over elsewhere cannot act on the world.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV4};
use std::os::fd::AsRawFd;
use std::sync::Arc;

use futures::FutureExt;
use roost_driver::Gate;
use roost_types::tuning::ACCESS_RECHECK_INTERVAL;
use rustix::net::sockopt::set_socket_linger;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::tcp::WriteHalf;
use tokio::net::{TcpStream, UdpSocket};
use tokio::sync::SetOnce;
use tokio::time::{sleep, timeout};

use super::connection::Connection;
use super::ethernet::NAME_SERVER;
use super::policy::Policy;
use super::shared_stack::SharedStack;
use crate::sys::unsent_bytes;
use crate::tuning::{
    CONNECT_TIMEOUT, HALF_CLOSED_PROBE_INTERVAL, LINGER, RELAY_BYTES, RESOLVE_TIMEOUT,
};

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
        let (forgotten, has_guest_ended) = (guest.forgotten(), SetOnce::new());
        // What the far end sent before it broke the connection still goes to the guest, as in a kernel.
        let has_far_broken = SetOnce::new();
        let (descriptor, (mut from_far, mut to_far)) = (far.as_raw_fd(), far.split());
        let (mut from_guest, mut to_guest) = tokio::io::split(guest);
        let carried = async {
            let outward = async {
                tokio::select! {
                    biased;
                    _ = has_far_broken.wait() => {}
                    is_whole = self.send(&mut from_guest, &mut to_far) => {
                        let _ = if is_whole? { &has_guest_ended } else { &has_far_broken }.set(());
                    }
                }
                Ok(())
            };
            let inward = self.receive(&mut from_far, &mut to_guest, &has_far_broken);
            tokio::try_join!(outward, inward)?;
            if has_far_broken.initialized() {
                to_guest.flush().await?;
                return Err(io::ErrorKind::ConnectionReset.into());
            }
            Ok(())
        };
        // A quiet connection has no bytes at which the gate would be asked.
        let turned_off = async {
            while self.gate.is_allowed() {
                sleep(ACCESS_RECHECK_INTERVAL).await;
            }
        };
        // Until the guest's data has ended, reading notices that it has gone, after all that it sent.
        let deserted = async {
            has_guest_ended.wait().await;
            forgotten.await;
            // A kernel does not keep a closed socket's data for long.
            while unsent_bytes(descriptor).is_ok_and(|bytes| bytes > 0) {
                sleep(HALF_CLOSED_PROBE_INTERVAL).await;
            }
        };
        tokio::select! {
            biased;
            () = turned_off => Err(io::ErrorKind::PermissionDenied.into()),
            carried = carried => carried,
            () = has_far_broken.wait().then(|()| sleep(LINGER)) => Err(io::ErrorKind::TimedOut.into()),
            () = deserted => Err(io::ErrorKind::ConnectionReset.into()),
        }
    }

    /// Carries the guest's data outward, and says whether the far end was there until its end.
    async fn send(
        &self,
        guest: &mut (impl AsyncRead + Unpin),
        far: &mut WriteHalf<'_>,
    ) -> io::Result<bool> {
        let mut bytes = vec![0; RELAY_BYTES];
        loop {
            let count = guest.read(&mut bytes).await?;
            self.await_gate().await?;
            if count == 0 {
                set_socket_linger(far.as_ref(), None)?;
                return Ok(far.shutdown().await.is_ok());
            }
            if far.write_all(&bytes[..count]).await.is_err() {
                return Ok(false);
            }
        }
    }

    /// Carries the far end's data inward, until that ends or breaks off.
    async fn receive(
        &self,
        far: &mut (impl AsyncRead + Unpin),
        guest: &mut (impl AsyncWrite + Unpin),
        has_far_broken: &SetOnce<()>,
    ) -> io::Result<()> {
        let mut bytes = vec![0; RELAY_BYTES];
        loop {
            match far.read(&mut bytes).await {
                _ if !self.gate.is_allowed() => return Err(io::ErrorKind::PermissionDenied.into()),
                Ok(count @ 1..) => guest.write_all(&bytes[..count]).await?,
                // A socket tells of a reset once. If a write was told, a read seems to find an end.
                Ok(0) if !has_far_broken.initialized() => return guest.shutdown().await,
                _ => {
                    let _ = has_far_broken.set(());
                    return Ok(());
                }
            }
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

    use rustix::net::sockopt::{set_socket_recv_buffer_size, set_socket_send_buffer_size};
    use smoltcp::socket::tcp::State;
    use tokio::net::TcpListener;

    use super::*;
    use crate::net::stack::Stack;
    use crate::net::stack::tests::{acknowledge, answered, end_data, is_let_out, reset};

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

    /// A connection with its far end, and that end's server.
    async fn connected() -> (TcpStream, TcpStream) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let far = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        (far, listener.accept().await.unwrap().0)
    }

    fn open_egress() -> Egress {
        Egress { policy: Arc::default(), gate: Arc::new(Switch(true.into())) }
    }

    /// If the guest has sent something, it is a write that meets the reset, and otherwise a read.
    #[tokio::test]
    async fn what_came_before_a_reset_reaches_the_guest_and_does_not_end_in_good_order() {
        for (sent_bytes, is_taken) in [(0, true), (5, true), (5, false)] {
            let (shared, (stack, handle)) =
                (Arc::new(SharedStack::default()), answered(sent_bytes));
            *shared.stack.lock() = stack;
            let mut guest = Connection::accepted(shared.clone(), handle);
            let (far, mut server) = connected().await;
            server.write_all(b"answer").await.unwrap();
            server.set_zero_linger().unwrap();
            drop(server);
            far.ready(tokio::io::Interest::ERROR).await.unwrap();
            let egress = open_egress();
            let mut carrying = Box::pin(egress.carry(&mut guest, far));
            while shared.stack.lock().socket(handle).send_queue() < 6 {
                assert!(futures::poll!(&mut carrying).is_pending(), "the answer is dropped");
                tokio::task::yield_now().await;
            }
            assert!(futures::poll!(&mut carrying).is_pending());
            if is_taken {
                shared.change(acknowledge);
                assert!(carrying.now_or_never().unwrap().is_err());
            } else {
                tokio::time::pause();
                assert!(timeout(2 * LINGER, carrying).await.unwrap().is_err());
            }
            assert_eq!(shared.stack.lock().socket(handle).state(), State::Established);
        }
    }

    #[tokio::test]
    async fn a_connection_to_a_silent_server_lasts_only_while_the_guest_has_it() {
        for ending in [reset, Stack::hang_up] {
            let (shared, (stack, handle)) = (Arc::new(SharedStack::default()), answered(5));
            *shared.stack.lock() = stack;
            shared.change(end_data);
            let mut guest = Connection::accepted(shared.clone(), handle);
            let (far, mut server) = connected().await;
            let carrying = tokio::spawn(async move { open_egress().carry(&mut guest, far).await });
            assert_eq!(server.read_to_end(&mut Vec::new()).await.unwrap(), 5);
            tokio::time::pause();
            sleep(Duration::from_secs(600)).await;
            assert!(!carrying.is_finished());
            assert!(shared.stack.lock().socket(handle).keep_alive().is_some());
            // The test's connection is one to a server in the guest, which a hang-up only closes.
            shared.change(ending);
            shared.change(acknowledge);
            assert!(timeout(Duration::from_secs(1), carrying).await.unwrap().unwrap().is_err());
            tokio::time::resume();
        }
    }

    #[tokio::test]
    async fn but_it_outlasts_the_guest_until_the_server_has_taken_the_upload() {
        let (shared, (stack, handle)) = (Arc::new(SharedStack::default()), answered(5));
        *shared.stack.lock() = stack;
        shared.change(end_data);
        let mut guest = Connection::accepted(shared.clone(), handle);
        // This stands for an upload of which the server's kernel can take only a part.
        let (listener, sent) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), 100_000);
        set_socket_recv_buffer_size(&listener, 1 << 14).unwrap();
        let mut far = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (mut server, _) = listener.accept().await.unwrap();
        set_socket_send_buffer_size(&far, 3 << 16).unwrap();
        far.write_all(&vec![0; sent]).await.unwrap();
        let carrying = tokio::spawn(async move { open_egress().carry(&mut guest, far).await });
        tokio::time::pause();
        sleep(Duration::from_secs(60)).await;
        shared.change(reset);
        sleep(Duration::from_secs(600)).await;
        assert!(!carrying.is_finished());
        tokio::time::resume();
        assert_eq!(server.read_to_end(&mut Vec::new()).await.unwrap(), sent + 5);
        assert!(timeout(Duration::from_secs(60), carrying).await.unwrap().unwrap().is_err());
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
