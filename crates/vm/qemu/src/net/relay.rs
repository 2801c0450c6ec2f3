//! An outbound TCP connection, which the host makes for a guest.
//!
//! Whatever the guest has sent passes the [`Gate`](roost_driver::Gate) before it leaves, as its answers
//! do. So a copy of a machine that has been taken over elsewhere cannot act on the world.

use std::io;
use std::net::SocketAddrV4;
use std::os::fd::AsRawFd;
use std::pin::pin;
use std::sync::Arc;

use bytes::{BufMut, BytesMut};
use futures::FutureExt;
use futures::future::maybe_done;
use roost_types::egress::Domain;
use roost_types::tuning::ACCESS_RECHECK_INTERVAL;
use rustix::net::sockopt::set_socket_linger;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::net::tcp::WriteHalf;
use tokio::sync::SetOnce;
use tokio::time::{sleep, timeout};
use tokio_util::task::TaskTracker;

use super::claim::Claim;
use super::clearance::Clearance;
use super::connection::Connection;
use super::ethernet::NAME_SERVER;
use super::interception::Interception;
use super::orphan::Far;
use super::outlet::{OUT_OF_BOUNDS, Outlet};
use crate::tuning::{CONNECT_TIMEOUT, LINGER, MAX_CLAIM_BYTES, RELAY_BYTES};

pub struct Relay {
    clearance: Arc<Clearance>,
    /// Any orphan that still needs the guest's place.
    orphan: TaskTracker,
}

/// How a connection has ended in good order.
#[derive(Debug, PartialEq)]
enum End {
    OnBothSides,
    /// The guest has ended its data, and no longer has the connection.
    Forgotten,
}

impl Relay {
    pub fn new(outlet: Arc<Outlet>, to: SocketAddrV4) -> Self {
        Self { clearance: Clearance::new(outlet, to).into(), orphan: TaskTracker::new() }
    }

    /// Connects for the guest, and carries bytes until both sides are done.
    pub async fn run(self, mut guest: Connection) {
        let outlet = &self.clearance.outlet;
        let carried = async {
            // A look-up whose answer is too long for a datagram is repeated over TCP.
            if self.clearance.to == NAME_SERVER && outlet.limits_lookups() {
                timeout(CONNECT_TIMEOUT, guest.answer()).await??;
                return outlet.answer_all(&mut guest).await.map(|()| End::OnBothSides);
            }
            let (far, mut unsent) = timeout(CONNECT_TIMEOUT, self.open(&mut guest)).await??;
            self.await_hello(&mut guest, &far, &mut unsent).await?;
            let counted = outlet.policy.ended_uploads.count(guest.has_ended(), far.as_raw_fd());
            let carried = async {
                match self.clearance.begin_interception() {
                    Some(name) => Box::pin(self.intercept(name, &mut guest, far, &unsent)).await,
                    None => self.carry(&mut guest, far, unsent).await,
                }
            };
            tokio::select! {
                biased;
                end = carried => end,
                never = counted => match never {},
            }
        };
        match carried.await {
            Ok(End::OnBothSides) => guest.delivered().await,
            Ok(End::Forgotten) => {}
            Err(_) => guest.abort(),
        }
        drop(guest);
        self.keep_place_for_orphan().await;
    }

    async fn keep_place_for_orphan(&self) {
        self.orphan.close();
        self.orphan.wait().await;
    }

    /// Makes both handshakes. Gives the far end, and what had to be read from the guest first.
    async fn open(&self, guest: &mut Connection) -> io::Result<(TcpStream, BytesMut)> {
        let (mut unsent, awaits_a_name) = (BytesMut::new(), self.clearance.awaits_a_name());
        if awaits_a_name {
            guest.answer().await?;
            while self.clearance.claim() == Claim::NothingYet
                && unsent.len() < MAX_CLAIM_BYTES
                && self.read(guest, &mut unsent).await? > 0
            {}
            self.clearance.begin_interception();
        }
        let far = self.connect().await?;
        far.set_zero_linger()?;
        far.set_nodelay(true)?;
        if !awaits_a_name {
            guest.answer().await?;
        }
        Ok((far, unsent))
    }

    async fn connect(&self) -> io::Result<TcpStream> {
        let (policy, to) = (&self.clearance.outlet.policy, self.clearance.to);
        if to != NAME_SERVER && !policy.allows(to).await {
            return Err(self.clearance.refuse(OUT_OF_BOUNDS));
        }
        self.clearance.cleared().await?;
        match to {
            NAME_SERVER => policy.name_servers.connect().await,
            _ => TcpStream::connect(to).await,
        }
    }

    /// Adds the guest's next bytes to `unsent`, and says how many. All that leaves comes through here.
    async fn read(
        &self,
        guest: &mut (impl AsyncRead + Unpin),
        unsent: &mut BytesMut,
    ) -> io::Result<usize> {
        unsent.reserve(RELAY_BYTES);
        let count = guest.read_buf(&mut unsent.limit(RELAY_BYTES)).await?;
        self.clearance.read(&unsent[unsent.len() - count..]).map(|()| count)
    }

    /// Completes when the connection is no longer allowed. A quiet one has no bytes at which to ask.
    async fn cut_off(&self) -> io::Error {
        loop {
            match self.clearance.check().await {
                Ok(()) => sleep(ACCESS_RECHECK_INTERVAL).await,
                Err(error) => return error,
            }
        }
    }

    /// Reads the guest's TLS hello, if it may matter, unless either side begins with something else.
    async fn await_hello(
        &self,
        guest: &mut Connection,
        far: &TcpStream,
        unsent: &mut BytesMut,
    ) -> io::Result<()> {
        let reading = async {
            while self.clearance.awaits_a_hello() && self.read(guest, unsent).await? > 0 {}
            Ok(())
        };
        let mut first = [0];
        tokio::select! {
            biased;
            read = reading => read,
            error = self.cut_off() => Err(error),
            peeked = far.peek(&mut first) => peeked.map(drop),
        }
    }

    /// Like [`Self::carry`], with an [`Interception`] between the two sides.
    async fn intercept(
        &self,
        name: Domain,
        guest: &mut Connection,
        far: TcpStream,
        hello: &[u8],
    ) -> io::Result<End> {
        let [(guests_pipe, guests_end), (fars_pipe, fars_end)] =
            [RELAY_BYTES; 2].map(tokio::io::duplex);
        let (forgotten, has_far_broken) = (guest.forgotten().shared(), SetOnce::new());
        let ((mut for_guest, mut of_guest), (from_guest, mut to_guest)) =
            (tokio::io::split(guests_pipe), tokio::io::split(guest));
        let requests = async {
            tokio::io::copy(&mut hello.chain(from_guest), &mut of_guest).await?;
            of_guest.shutdown().await
        };
        let serving = Interception::new(self.clearance.clone(), name).serve(guests_end, fars_end);
        let mut answers = pin!(maybe_done(async {
            tokio::io::copy(&mut for_guest, &mut to_guest).await?;
            if has_far_broken.initialized() {
                return Ok(());
            }
            to_guest.shutdown().await
        }));
        let carried = async {
            let unsent = BytesMut::new();
            let mut carrying =
                pin!(self.carry_for(fars_pipe, forgotten.clone(), far, unsent, &has_far_broken));
            let carried = tokio::select! {
                biased;
                carried = &mut carrying => carried,
                () = &mut answers => {
                    answers.take_output().transpose()?;
                    return carrying.await;
                }
            };
            // The far end is done with, but what it sent may still be on its way to the guest.
            if matches!(carried, Ok(End::OnBothSides)) || has_far_broken.initialized() {
                answers.as_mut().await;
                answers.take_output().transpose()?;
            }
            carried
        };
        let given_up = futures::future::select(forgotten.clone(), Box::pin(has_far_broken.wait()));
        tokio::select! {
            biased;
            error = self.cut_off() => Err(error),
            Err(error) = futures::future::try_join(serving, requests) => Err(error),
            carried = carried => carried,
            () = given_up.map(drop).then(|()| sleep(LINGER)) => Err(io::ErrorKind::TimedOut.into()),
        }
    }

    /// Carries bytes until both sides are done, or the guest has forgotten an upload that it ended.
    async fn carry(
        &self,
        guest: &mut Connection,
        far: TcpStream,
        unsent: BytesMut,
    ) -> io::Result<End> {
        let forgotten = guest.forgotten();
        self.carry_for(guest, forgotten, far, unsent, &SetOnce::new()).await
    }

    /// What the far end sent before it broke the connection still goes to `guest`, as in a kernel.
    async fn carry_for(
        &self,
        guest: impl AsyncRead + AsyncWrite,
        forgotten: impl Future<Output = ()>,
        far: TcpStream,
        mut unsent: BytesMut,
        has_far_broken: &SetOnce<()>,
    ) -> io::Result<End> {
        // Until the guest has ended its data, any close is a reset, even one by this process's death.
        far.set_zero_linger()?;
        let mut far = Far::new(far, self.clearance.clone(), self.orphan.clone());
        let (mut from_far, mut to_far) = far.stream().split();
        let (mut from_guest, mut to_guest) = tokio::io::split(guest);
        let carried = async {
            let outward = async {
                tokio::select! {
                    biased;
                    _ = has_far_broken.wait() => {}
                    is_whole = self.send(&mut from_guest, &mut to_far, &mut unsent) => {
                        if !is_whole? {
                            let _ = has_far_broken.set(());
                        }
                    }
                }
                Ok(())
            };
            let inward = self.receive(&mut from_far, &mut to_guest, has_far_broken);
            tokio::try_join!(outward, inward)?;
            if has_far_broken.initialized() {
                to_guest.flush().await?;
                return Err(io::ErrorKind::ConnectionReset.into());
            }
            Ok(())
        };
        tokio::select! {
            biased;
            error = self.cut_off() => return Err(error),
            carried = carried => return carried.map(|()| End::OnBothSides),
            () = has_far_broken.wait().then(|()| sleep(LINGER)) => return Err(io::ErrorKind::TimedOut.into()),
            () = forgotten => {}
        }
        // No more will come, and this fails unless the guest had ended its data.
        while self.read(&mut from_guest, &mut unsent).await? > 0 {}
        self.clearance.cleared().await?;
        far.end_with(unsent);
        Ok(End::Forgotten)
    }

    /// Carries the guest's data outward, and says whether the far end was there until its end. If it
    /// is cancelled, `unsent` has what it has read and not written.
    async fn send(
        &self,
        guest: &mut (impl AsyncRead + Unpin),
        far: &mut WriteHalf<'_>,
        unsent: &mut BytesMut,
    ) -> io::Result<bool> {
        loop {
            let has_ended = unsent.is_empty() && self.read(guest, unsent).await? == 0;
            self.clearance.cleared().await?;
            if has_ended {
                set_socket_linger(far.as_ref(), None)?;
                return Ok(far.shutdown().await.is_ok());
            }
            if far.write_all_buf(unsent).await.is_err() {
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
            let read = far.read(&mut bytes).await;
            self.clearance.check().await?;
            match read {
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
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
    use std::time::Duration;

    use roost_driver::{Console, Gate};
    use rustix::net::sockopt::{set_socket_recv_buffer_size, set_socket_send_buffer_size};
    use smoltcp::socket::tcp::State;
    use tokio::net::TcpListener;
    use tokio::task::JoinHandle;

    use super::*;
    use crate::net::descriptors::Descriptors;
    use crate::net::names::NameServers;
    use crate::net::policy::Policy;
    use crate::net::shared_stack::SharedStack;
    use crate::net::stack::Stack;
    use crate::net::stack::tests::{acknowledge, answered, end_data, is_let_out, reset};
    use crate::tuning::{ORPHAN_GRACE, ORPHAN_LIFETIME};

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
            let egress = relay(Policy::default(), gate.clone());
            let carrying =
                tokio::spawn(async move { egress.carry(&mut guest, far, BytesMut::new()).await });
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

    fn relay(policy: Policy, gate: Arc<Switch>) -> Relay {
        Relay::new(Outlet::new(policy.into(), gate, Console::default()), NAME_SERVER)
    }

    fn open_egress() -> Relay {
        relay(Policy::default(), Arc::new(Switch(true.into())))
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
            let mut carrying = Box::pin(egress.carry(&mut guest, far, BytesMut::new()));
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
            let carrying =
                tokio::spawn(
                    async move { open_egress().carry(&mut guest, far, BytesMut::new()).await },
                );
            assert_eq!(server.read_to_end(&mut Vec::new()).await.unwrap(), 5);
            tokio::time::pause();
            sleep(Duration::from_secs(600)).await;
            assert!(!carrying.is_finished());
            assert!(shared.stack.lock().socket(handle).keep_alive().is_some());
            // The test's connection is one to a server in the guest, which a hang-up only closes.
            shared.change(ending);
            shared.change(acknowledge);
            let end = timeout(Duration::from_secs(1), carrying).await;
            assert_eq!(end.unwrap().unwrap().unwrap(), End::Forgotten);
            tokio::time::resume();
        }
    }

    const STALLED_BYTES: usize = 100_000;

    /// Carries an upload that its server does not read, and of which the guest's last 5 bytes may not
    /// even fit in the socket. Gives that server, how much it is owed, and the guest's place.
    async fn stalled(
        egress: Relay,
        shared: &Arc<SharedStack>,
        fills_socket: bool,
    ) -> (TcpStream, usize, JoinHandle<()>) {
        let (stack, handle) = answered(5);
        *shared.stack.lock() = stack;
        let mut guest = Connection::accepted(shared.clone(), handle);
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        set_socket_recv_buffer_size(&listener, 1 << 14).unwrap();
        let mut far = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (server, _) = listener.accept().await.unwrap();
        set_socket_send_buffer_size(&far, 3 << 16).unwrap();
        far.write_all(&vec![0; STALLED_BYTES]).await.unwrap();
        let mut owed = STALLED_BYTES + 5;
        while fills_socket && let Ok(count) = far.try_write(&[0; 4096]) {
            owed += count;
        }
        let place = tokio::spawn(async move {
            let _ = egress.carry(&mut guest, far, BytesMut::new()).await;
            egress.keep_place_for_orphan().await;
        });
        (server, owed, place)
    }

    #[tokio::test]
    async fn an_upload_that_its_guest_has_ended_gives_up_its_place_and_still_arrives_whole() {
        for fills_socket in [false, true] {
            let shared = Arc::default();
            let (mut server, owed, place) = stalled(open_egress(), &shared, fills_socket).await;
            shared.change(end_data);
            tokio::time::pause();
            sleep(Duration::from_secs(60)).await;
            assert!(!place.is_finished());
            shared.change(reset);
            timeout(2 * ORPHAN_GRACE, place).await.unwrap().unwrap();
            sleep(Duration::from_secs(600)).await;
            tokio::time::resume();
            server.write_all(b"it speaks first").await.unwrap();
            let mut upload = vec![1; owed];
            server.read_exact(&mut upload).await.unwrap();
            assert_eq!(server.read(&mut [0]).await.unwrap(), 0);
        }
    }

    #[tokio::test]
    async fn a_stalled_upload_that_its_guest_resets_or_sleeps_on_is_reset_at_once() {
        for ending in [reset, Stack::hang_up] {
            let shared = Arc::default();
            let (mut server, _, place) = stalled(open_egress(), &shared, true).await;
            tokio::time::pause();
            sleep(Duration::from_secs(60)).await;
            shared.change(ending);
            shared.change(reset);
            timeout(Duration::from_secs(1), place).await.unwrap().unwrap();
            tokio::time::resume();
            assert!(server.read_to_end(&mut Vec::new()).await.is_err());
        }
    }

    /// S1312.
    #[tokio::test]
    async fn the_rest_of_an_ended_upload_arrives_unless_it_is_forbidden_meanwhile() {
        for then in ["waits", "forgets", "is dropped", "sees the server's end"] {
            for is_allowed in [true, false] {
                let (shared, gate) = (Arc::default(), Arc::new(Switch(true.into())));
                let egress = relay(Policy::default(), gate.clone());
                let (mut server, owed, place) = stalled(egress, &shared, false).await;
                shared.change(end_data);
                tokio::time::pause();
                sleep(Duration::from_secs(60)).await;
                match then {
                    "forgets" => shared.change(reset),
                    "is dropped" => place.abort(),
                    "sees the server's end" => {
                        server.shutdown().await.unwrap();
                        place.await.unwrap();
                    }
                    _ => {}
                }
                sleep(Duration::from_secs(60)).await;
                gate.0.store(is_allowed, SeqCst);
                sleep(2 * ACCESS_RECHECK_INTERVAL).await;
                tokio::time::resume();
                let read = server.read_to_end(&mut Vec::new()).await;
                assert_eq!(read.ok(), is_allowed.then_some(owed), "the guest {then}");
            }
        }
    }

    #[tokio::test]
    async fn a_forgotten_upload_is_reset_once_there_is_no_room_or_time_for_it() {
        for (descriptors, wait) in [(0, Duration::ZERO), (64, 2 * ORPHAN_LIFETIME)] {
            let (mut policy, shared) = (Policy::default(), Arc::default());
            policy.descriptors = Descriptors::new(descriptors);
            let egress = relay(policy, Arc::new(Switch(true.into())));
            let (mut server, _, place) = stalled(egress, &shared, false).await;
            shared.change(end_data);
            shared.change(reset);
            tokio::time::pause();
            place.await.unwrap();
            sleep(wait).await;
            tokio::time::resume();
            assert!(server.read_to_end(&mut Vec::new()).await.is_err());
        }
    }

    #[tokio::test]
    async fn a_look_up_over_tcp_reaches_the_name_server_and_no_other_port_of_the_host() {
        let (mut policy, server) =
            (Policy::default(), TcpListener::bind("127.0.0.1:0").await.unwrap());
        policy.name_servers = NameServers::These(vec![server.local_addr().unwrap()]);
        let egress = relay(policy, Arc::new(Switch(true.into())));
        for (port, is_allowed) in [(53, true), (54, false)] {
            let to = SocketAddrV4::new(*NAME_SERVER.ip(), port);
            assert_eq!(is_let_out(to, Some(&egress.clearance.outlet.policy)), is_allowed);
            assert!(!is_let_out(to, None));
            assert!(!egress.clearance.outlet.policy.allows(to).await);
        }
        let reached = egress.connect().await.unwrap();
        assert_eq!(reached.peer_addr().unwrap(), server.local_addr().unwrap());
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
