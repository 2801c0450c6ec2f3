//! A guest's network, of which the host is the only other member.
//!
//! QEMU hands over bare frames, and the host's end of TCP is a library. No packet of a guest's ever
//! reaches the host's kernel, so a guest can reach nothing unless [`relay`] connects for it.
//! That keeps to the host's [`policy`], and through [`clearance`] to the machine's own rules.

mod authority;
mod claim;
mod clearance;
mod connection;
mod delivery;
mod descriptors;
mod ethernet;
mod hold;
mod intake;
mod interception;
mod lookups;
mod names;
mod orphan;
mod outlet;
mod outline;
mod policy;
mod relay;
mod shared_stack;
mod spare;
mod stack;

use std::cell::Cell;
use std::io;
use std::net::SocketAddrV4;
use std::sync::Arc;

use bytes::BytesMut;
use futures::FutureExt;
use parking_lot::Mutex;
use roost_driver::panics::contain;
use roost_driver::{Console, Gate, GuestError, LastingConnections};
use roost_init::protocol::{BOOTED, Call, GUEST, LISTENING, PORT, Reply, Request};
use roost_types::codec::Format;
use tokio::io::AsyncReadExt;
use tokio::net::UnixStream;
use tokio::sync::{SetOnce, oneshot};
use tokio::task::JoinSet;

pub use self::authority::Authority;
use self::connection::Connection;
pub use self::ethernet::GUEST_MAC;
use self::ethernet::{HOST_ADDRESS, NAME_SERVER};
use self::intake::{Allowance, Event};
pub use self::interception::Secrets;
pub use self::lookups::SavedAddress;
use self::lookups::Transport;
use self::outlet::{OUT_OF_BOUNDS, Outlet};
pub use self::policy::Policy;
use self::relay::Relay;
use self::shared_stack::SharedStack;
use self::spare::Spares;
pub use self::stack::NetworkState;
use self::stack::Stack;
use crate::limits::Throttle;
use crate::tuning::{INIT_RESEND_INTERVAL, MAX_FRAME_BYTES, MAX_OUTBOUND, OPENING_CHARGE_BYTES};

const INIT_ADDRESS: SocketAddrV4 = SocketAddrV4::new(GUEST, PORT);

#[derive(Clone, Default)]
pub struct Network(Arc<Inner>);

#[derive(Default)]
struct Inner {
    shared: Arc<SharedStack>,
    spares: Spares<Connection>,
    /// The calls to init that wait for a reply.
    calls: Mutex<Vec<(u32, oneshot::Sender<u64>)>>,
    listening: SetOnce<()>,
    booted: SetOnce<u64>,
    outbound: SetOnce<Arc<Outlet>>,
}

impl Network {
    /// Carries frames until QEMU hangs up, or they cause a panic.
    pub async fn serve(self, mut qemu: UnixStream, throttle: Throttle) -> io::Result<()> {
        struct CloseOnDrop<'a>(&'a SharedStack);
        impl Drop for CloseOnDrop<'_> {
            fn drop(&mut self) {
                drop(contain(|| self.0.stack.lock().close()));
            }
        }
        let _closer = CloseOnDrop(&self.0.shared);
        let (mut input, output) = qemu.split();
        let (mut frames, mut egress_tasks) = (BytesMut::new(), JoinSet::new());
        loop {
            let allowance = self.allowance(egress_tasks.len());
            let charge = Cell::new(ethernet::charge_for(&frames));
            let (events, next_timer, is_blocked) = self.0.shared.contain(|stack| {
                let events = intake::take_frames(stack, &mut frames, allowance)?;
                let next_timer = stack.poll();
                let is_blocked = stack.queue.write(|bytes| {
                    output.try_write(bytes).inspect(|sent| charge.set(charge.get() + sent))
                })?;
                io::Result::Ok((events, next_timer, is_blocked))
            })??;
            let charge = charge.get() + events.len() * OPENING_CHARGE_BYTES;
            events.into_iter().for_each(|event| self.handle(event, &mut egress_tasks));
            throttle.charge(charge).await;
            frames.reserve(MAX_FRAME_BYTES);
            tokio::select! {
                count = input.read_buf(&mut frames) => {
                    if count? == 0 {
                        return Ok(());
                    }
                }
                _ = output.writable(), if is_blocked => {}
                () = self.0.shared.changed.notified() => {}
                () = tokio::time::sleep(next_timer.unwrap_or_default()), if next_timer.is_some() && !is_blocked => {}
                Some(_) = egress_tasks.join_next() => {}
            }
        }
    }

    /// What the guest may begin outward, beside the `open` connections and look-ups that it has.
    fn allowance(&self, open: usize) -> Option<Allowance> {
        let outbound = self.0.outbound.get().filter(|it| it.gate.is_allowed())?;
        Some(Allowance { policy: outbound.policy.clone(), count: MAX_OUTBOUND - open })
    }

    fn handle(&self, event: Event, egress_tasks: &mut JoinSet<()>) {
        let admit = |open| {
            let outbound = self.0.outbound.get()?;
            Some((outbound.policy.descriptors.acquire(open)?, outbound.clone()))
        };
        let shared = self.0.shared.clone();
        match event {
            Event::Reply(reply) => self.take_reply(reply),
            Event::OutOfBounds(to) => {
                self.0.outbound.get().inspect(|it| it.note_refusal(to, OUT_OF_BOUNDS));
            }
            Event::Lookup { from, query } => match admit(egress_tasks.len()) {
                Some((permit, outbound)) => {
                    egress_tasks.spawn(async move {
                        if let Some(answer) = outbound.answer(&query, Transport::Udp).await {
                            shared.send_datagram(NAME_SERVER, from, &answer);
                        }
                        drop(permit);
                    });
                }
                None => shared.send_datagram(NAME_SERVER, from, &names::refusal(&query)),
            },
            Event::Connect { handle, to } => {
                let connection = Connection::accepted(shared, handle);
                match admit(egress_tasks.len()) {
                    Some((permit, outbound)) => {
                        let relay = Relay::new(outbound, to).run(connection);
                        egress_tasks.spawn(relay.map(|()| drop(permit)));
                    }
                    None => connection.abort(),
                }
            }
        }
    }

    fn take_reply(&self, Reply { number, value }: Reply) {
        if number == BOOTED {
            let _ = self.0.booted.set(value);
        } else if number == LISTENING {
            let _ = self.0.listening.set(());
        }
        for (_, caller) in self.0.calls.lock().extract_if(.., |(its, _)| *its == number) {
            let _ = caller.send(value);
        }
    }

    /// Lets the guest connect to what `policy` allows, with every byte passing `gate`.
    pub fn allow_outbound(&self, policy: Arc<Policy>, gate: Arc<dyn Gate>, console: Console) {
        let _ = self.0.outbound.set(Outlet::new(policy, gate, console));
    }

    pub fn outlet(&self) -> Option<&Arc<Outlet>> {
        self.0.outbound.get()
    }

    /// Says whether the guest's clock runs, by which it keeps the answers to its look-ups.
    pub fn set_clock_running(&self, is_running: bool) {
        self.outlet().inspect(|it| it.addresses.set_running(is_running));
    }

    /// Completes when the init of a guest that is booting asks for its first refresh.
    pub async fn listening(&self) {
        self.0.listening.wait().await;
    }

    /// Completes when init says that the guest has booted, with init's level.
    pub async fn booted(&self) -> u64 {
        *self.0.booted.wait().await
    }

    /// Calls init until it replies, which may be never.
    pub async fn call(&self, call: impl Fn() -> Call) -> u64 {
        // Random, so that a reply which was on its way when the guest was saved matches nothing.
        let number = rand::random_range(BOOTED + 1..LISTENING);
        let (sender, mut reply) = oneshot::channel();
        self.0.calls.lock().retain(|(_, caller)| !caller.is_closed());
        self.0.calls.lock().push((number, sender));
        loop {
            let request = Request { number, call: call() }.encode();
            self.0.shared.send_datagram(HOST_ADDRESS, INIT_ADDRESS, &request);
            if let Ok(value) = tokio::time::timeout(INIT_RESEND_INTERVAL, &mut reply).await {
                return value.unwrap_or(0);
            }
        }
    }

    pub async fn connect(&self, port: u16) -> Result<Connection, GuestError> {
        self.0.spares.connect(port, Connection::open(&self.0.shared, port)).await
    }

    /// See [`Guest::open_ahead`](roost_driver::Guest::open_ahead).
    pub fn open_ahead(&self, port: u16) {
        let shared = self.0.shared.clone();
        self.0.spares.open_ahead(port, async move { Connection::open(&shared, port).await });
    }

    /// Whether a frame may be half written.
    pub fn is_sending(&self) -> bool {
        !self.0.shared.stack.lock().queue.frames().is_empty()
    }

    pub fn is_crowded(&self) -> bool {
        self.0.shared.stack.lock().is_crowded()
    }

    /// Closes every connection, so that the guest does not sleep with any that it thinks are open.
    pub fn hang_up(&self) {
        self.0.shared.change(Stack::hang_up);
    }

    /// Takes new connections again, after [`Network::hang_up`].
    pub fn reopen(&self) {
        self.0.shared.change(Stack::reopen);
    }

    /// What a copy of the guest, made now, would believe about the network.
    pub fn state(&self) -> NetworkState {
        self.0.shared.stack.lock().state()
    }

    /// Resets the connections that a resumed guest still believes to be open.
    pub fn reset(&self, state: &NetworkState) {
        self.0.shared.change(|stack| stack.reset(state));
    }
}

#[async_trait::async_trait]
impl LastingConnections for Network {
    fn traffic(&self) -> u64 {
        self.0.shared.stack.lock().hold.traffic
    }

    fn hold(&self) {
        self.0.shared.change(Stack::hold_lasting);
    }

    fn are_held(&self) -> bool {
        self.0.shared.stack.lock().hold.is_on()
    }

    async fn stirred(&self) {
        let stirred = self.0.shared.stack.lock().hold.stirred();
        stirred.cancelled().await;
    }
}

#[cfg(test)]
mod tests {
    use std::task::{Context, Wake, Waker};

    use tokio::io::AsyncWriteExt;

    use super::*;

    /// The guest refuses a connection, and the waker that smoltcp then calls stands in for a bug.
    #[tokio::test]
    async fn a_panic_over_a_guests_packet_ends_only_that_guests_network() {
        struct Bug;
        impl Wake for Bug {
            fn wake(self: Arc<Self>) {
                panic!("a bug");
            }
        }
        for has_bug in [true, true, false] {
            let (network, (ours, mut guests)) = (Network::default(), UnixStream::pair().unwrap());
            let serving =
                tokio::spawn(network.clone().serve(ours, crate::Rates::default().for_network()));
            let waker = if has_bug { Arc::new(Bug).into() } else { Waker::noop().clone() };
            let handle = network.0.shared.change(|stack| stack.connect(80)).unwrap();
            network.0.shared.stack.lock().socket(handle).register_recv_waker(&waker);
            let mut syn = vec![0; guests.read_u32().await.unwrap() as usize];
            guests.read_exact(&mut syn).await.unwrap();
            let mut bystander = Box::pin(network.connect(81));
            assert!(bystander.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending());

            let reset = stack::tests::refusal_of(&syn);
            guests.write_u32(reset.len() as u32).await.unwrap();
            guests.write_all(&reset).await.unwrap();
            guests.shutdown().await.unwrap();
            assert_eq!(serving.await.unwrap().is_err(), has_bug);
            assert!(matches!(bystander.await, Err(GuestError::Gone)));
            guests.read_to_end(&mut Vec::new()).await.unwrap();
        }
    }

    #[tokio::test]
    async fn a_panic_in_one_connection_ends_the_network_that_it_may_have_damaged() {
        let (network, (ours, _guests)) = (Network::default(), UnixStream::pair().unwrap());
        let mut serving =
            Box::pin(network.clone().serve(ours, crate::Rates::default().for_network()));
        assert!(futures::poll!(&mut serving).is_pending());
        assert!(network.0.shared.contain(|_| panic!("a bug")).is_err());
        assert!(serving.await.is_err());
        assert!(matches!(network.connect(80).await, Err(GuestError::Gone)));
    }

    /// The guest answers nothing, as when its server's queue is full.
    #[tokio::test]
    async fn a_port_gets_one_handshake_at_a_time_and_its_syn_is_sent_again() {
        let (network, (ours, mut guests)) = (Network::default(), UnixStream::pair().unwrap());
        tokio::spawn(network.clone().serve(ours, crate::Rates::default().for_network()));
        for port in [8080, 8080, 8080, 9090] {
            let network = network.clone();
            tokio::spawn(async move { network.connect(port).await.map(drop) });
        }
        let (mut bytes, mut frames) = (BytesMut::new(), Vec::new());
        while frames.len() < 10 {
            guests.read_buf(&mut bytes).await.unwrap();
            frames.extend(std::iter::from_fn(|| ethernet::take_frame(&mut bytes).unwrap()));
        }
        assert_eq!(std::collections::BTreeSet::from_iter(frames).len(), 2);
    }

    /// No look-up gets to run, so each keeps its place and sends nothing.
    #[tokio::test]
    async fn guests_share_a_limit_on_descriptors_of_which_some_are_kept_for_those_with_few() {
        struct Shut;
        #[async_trait::async_trait]
        impl Gate for Shut {
            fn is_allowed(&self) -> bool {
                true
            }
            async fn cleared(&self) -> bool {
                std::future::pending().await
            }
        }
        let mut policy = Policy::default();
        policy.descriptors = descriptors::Descriptors::new(64);
        let policy = Arc::new(policy);
        let guests = [(); 4].map(|()| {
            let (network, mut tasks) = (Network::default(), JoinSet::new());
            network.allow_outbound(policy.clone(), Arc::new(Shut), Console::default());
            for _ in 0..MAX_OUTBOUND {
                network.handle(Event::Lookup { from: INIT_ADDRESS, query: Vec::new() }, &mut tasks);
            }
            tasks
        });
        assert_eq!(guests.each_ref().map(JoinSet::len), [48, 8, 8, 0]);
        for mut tasks in guests {
            tasks.shutdown().await;
        }
        assert!(policy.descriptors.acquire(MAX_OUTBOUND).is_some());
    }
}
