//! A guest's network, of which the host is the only other member.
//!
//! QEMU hands over bare frames, and the host's end of TCP is a library. No packet of a guest's ever
//! reaches the host's kernel, so a guest can reach nothing unless [`egress`] connects for it.

mod connection;
mod delivery;
mod egress;
mod ethernet;
mod policy;
mod shared_stack;
mod stack;

use std::io;
use std::net::SocketAddrV4;
use std::sync::Arc;

use bytes::BytesMut;
use parking_lot::Mutex;
use roost_driver::{Gate, GuestError};
use roost_init::protocol::{BOOTED, Call, GUEST, LISTENING, PORT, Reply, Request};
use roost_types::codec::Format;
use tokio::io::AsyncReadExt;
use tokio::net::UnixStream;
use tokio::sync::{SetOnce, oneshot};
use tokio::task::JoinSet;

use self::connection::Connection;
use self::egress::Egress;
pub use self::ethernet::GUEST_MAC;
use self::ethernet::{HOST_ADDRESS, NAME_SERVER, Packet};
pub use self::policy::Policy;
use self::shared_stack::SharedStack;
pub use self::stack::NetworkState;
use self::stack::Stack;
use crate::tuning::{INIT_RESEND_INTERVAL, MAX_FRAME_BYTES, MAX_OUTBOUND};

const INIT_ADDRESS: SocketAddrV4 = SocketAddrV4::new(GUEST, PORT);

#[derive(Clone, Default)]
pub struct Network(Arc<Inner>);

#[derive(Default)]
struct Inner {
    shared: Arc<SharedStack>,
    /// The calls to init that wait for a reply.
    calls: Mutex<Vec<(u32, oneshot::Sender<u64>)>>,
    listening: SetOnce<()>,
    booted: SetOnce<u64>,
    outbound: SetOnce<Egress>,
}

impl Network {
    /// Carries frames until QEMU hangs up.
    pub async fn serve(self, mut qemu: UnixStream) -> io::Result<()> {
        struct CloseOnDrop<'a>(&'a SharedStack);
        impl Drop for CloseOnDrop<'_> {
            fn drop(&mut self) {
                self.0.stack.lock().close();
            }
        }
        let _closer = CloseOnDrop(&self.0.shared);
        let (mut input, output) = qemu.split();
        let (mut frames, mut egress_tasks) = (BytesMut::new(), JoinSet::new());
        loop {
            let (next_timer, is_blocked) = {
                let mut stack = self.0.shared.stack.lock();
                (stack.poll(), stack.queue.write(|bytes| output.try_write(bytes))?)
            };
            frames.reserve(MAX_FRAME_BYTES);
            tokio::select! {
                count = input.read_buf(&mut frames) => {
                    if count? == 0 {
                        return Ok(());
                    }
                    while let Some(frame) = ethernet::take_frame(&mut frames)? {
                        self.take(&frame, &mut egress_tasks);
                    }
                }
                _ = output.writable(), if is_blocked => {}
                () = self.0.shared.changed.notified() => {}
                () = tokio::time::sleep(next_timer.unwrap_or_default()), if next_timer.is_some() && !is_blocked => {}
                Some(_) = egress_tasks.join_next() => {}
            }
        }
    }

    fn take(&self, frame: &[u8], egress_tasks: &mut JoinSet<()>) {
        let has_room = egress_tasks.len() < MAX_OUTBOUND;
        let outbound = self.0.outbound.get().filter(|it| has_room && it.gate.is_allowed());
        match ethernet::parse(frame) {
            // Any process in the guest can send to this port, but only init from its own.
            Some(Packet::Udp { from: INIT_ADDRESS, to: HOST_ADDRESS, payload }) => {
                self.take_reply(payload)
            }
            Some(Packet::Udp { from, to: NAME_SERVER, payload }) => match outbound {
                Some(outbound) => {
                    egress_tasks.spawn(outbound.clone().resolve(
                        self.0.shared.clone(),
                        from,
                        payload.to_vec(),
                    ));
                }
                None => self.0.shared.send_datagram(NAME_SERVER, from, &egress::refusal(payload)),
            },
            Some(Packet::Pong { number }) => self.0.shared.stack.lock().on_pong(number),
            Some(Packet::Tcp { flow, opens, packet }) => {
                let mut stack = self.0.shared.stack.lock();
                // With no socket for it, the stack refuses the connection.
                if let Some(outbound) = outbound.filter(|it| opens && it.may_allow(flow.far))
                    && let Some(connection) = Connection::accept(&self.0.shared, &mut stack, flow)
                {
                    egress_tasks.spawn(outbound.clone().relay(connection, flow.far));
                }
                stack.receive(packet);
            }
            Some(Packet::Udp { .. }) | None => {}
        }
    }

    fn take_reply(&self, datagram: &[u8]) {
        let Ok(Reply { number, value }) = Reply::decode(datagram) else { return };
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
    pub fn allow_outbound(&self, policy: Arc<Policy>, gate: Arc<dyn Gate>) {
        let _ = self.0.outbound.set(Egress { policy, gate });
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
        Connection::open(&self.0.shared, port).await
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

#[cfg(test)]
mod tests {
    use super::*;

    /// The guest answers nothing, as when its server's queue is full.
    #[tokio::test]
    async fn a_port_gets_one_handshake_at_a_time_and_its_syn_is_sent_again() {
        let (network, (ours, mut guests)) = (Network::default(), UnixStream::pair().unwrap());
        tokio::spawn(network.clone().serve(ours));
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
}
