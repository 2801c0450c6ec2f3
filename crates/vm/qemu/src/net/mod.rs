//! A guest's network, of which the host is the only other member.
//!
//! QEMU hands over bare frames, and the host's end of TCP is a library. No packet of a guest's ever
//! reaches the host's kernel, so a guest can reach nothing unless [`outbound`] connects for it.

mod delivery;
mod link;
mod outbound;
mod policy;
mod stack;
mod stream;

use std::io;
use std::net::SocketAddrV4;
use std::sync::Arc;
use std::time::Duration;

use bytes::BytesMut;
use parking_lot::Mutex;
use roost_driver::{Gate, GuestError};
use roost_init::protocol::{BOOTED, Call, GUEST, HOST, PORT, Reply, Request};
use roost_types::codec::Format;
use tokio::io::AsyncReadExt;
use tokio::net::UnixStream;
use tokio::sync::{Notify, SetOnce, oneshot};
use tokio::task::JoinSet;

use self::link::{HOSTS_END, Packet};
use self::outbound::Outbound;
pub use self::policy::Policy;
pub use self::stack::Leftovers;
use self::stack::Stack;
use self::stream::Connection;

const CALL_AGAIN_AFTER: Duration = Duration::from_millis(500);
/// How many connections and name look-ups a guest may have going outward.
const MAX_OUTBOUND: usize = 256;
const READ_BYTES: usize = 128 << 10;
const INITS_END: SocketAddrV4 = SocketAddrV4::new(GUEST, PORT);
const NAME_SERVER: SocketAddrV4 = SocketAddrV4::new(HOST, 53);

#[derive(Clone, Default)]
pub struct Network(Arc<Shared>);

#[derive(Default)]
struct Shared {
    stack: Mutex<Stack>,
    /// The stack has something to send.
    changed: Notify,
    /// The calls to init that wait for a reply.
    calls: Mutex<Vec<(u32, oneshot::Sender<u64>)>>,
    booted: SetOnce<u64>,
    outbound: SetOnce<Outbound>,
}

impl Network {
    /// Carries frames until QEMU hangs up.
    pub async fn serve(self, mut qemu: UnixStream) -> io::Result<()> {
        struct Closer<'a>(&'a Network);
        impl Drop for Closer<'_> {
            fn drop(&mut self) {
                self.0.0.stack.lock().close();
            }
        }
        let _closer = Closer(&self);
        let (mut input, output) = qemu.split();
        let (mut frames, mut errands) = (BytesMut::new(), JoinSet::new());
        loop {
            let (next_timer, is_blocked) = {
                let mut stack = self.0.stack.lock();
                (stack.poll(), stack.link.write(|bytes| output.try_write(bytes))?)
            };
            frames.reserve(READ_BYTES);
            tokio::select! {
                count = input.read_buf(&mut frames) => {
                    if count? == 0 {
                        return Ok(());
                    }
                    while let Some(frame) = link::take_frame(&mut frames)? {
                        self.take(&frame, &mut errands);
                    }
                }
                _ = output.writable(), if is_blocked => {}
                () = self.0.changed.notified() => {}
                () = tokio::time::sleep(next_timer.unwrap_or_default()), if next_timer.is_some() && !is_blocked => {}
                Some(_) = errands.join_next() => {}
            }
        }
    }

    fn take(&self, frame: &[u8], errands: &mut JoinSet<()>) {
        let outbound = self.0.outbound.get().filter(|_| errands.len() < MAX_OUTBOUND);
        match link::parse(frame) {
            // Any process in the guest can send to this port, but only init from its own.
            Some(Packet::Udp { from: INITS_END, to: HOSTS_END, payload }) => {
                self.take_reply(payload)
            }
            Some(Packet::Udp { from, to: NAME_SERVER, payload }) => match outbound {
                Some(outbound) => {
                    errands.spawn(outbound.clone().resolve(self.clone(), from, payload.to_vec()));
                }
                None => self.send_datagram(NAME_SERVER, from, &outbound::refusal(payload)),
            },
            Some(Packet::Present { number }) => self.0.stack.lock().hear(number),
            Some(Packet::Tcp { flow, opens, packet }) => {
                let mut stack = self.0.stack.lock();
                // With no socket for it, the stack refuses the connection.
                if let Some(outbound) = outbound.filter(|it| opens && it.may_allow(flow.far))
                    && let Some(connection) = Connection::accept(self, &mut stack, flow)
                {
                    errands.spawn(outbound.clone().carry(connection, flow.far));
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
        }
        for (_, caller) in self.0.calls.lock().extract_if(.., |(its, _)| *its == number) {
            let _ = caller.send(value);
        }
    }

    fn change<T>(&self, change: impl FnOnce(&mut Stack) -> T) -> T {
        let outcome = change(&mut self.0.stack.lock());
        self.0.changed.notify_one();
        outcome
    }

    fn send_datagram(&self, from: SocketAddrV4, to: SocketAddrV4, payload: &[u8]) {
        self.change(|stack| stack.link.send_datagram(from, to, payload));
    }

    /// Lets the guest connect to what `policy` allows, with every byte passing `gate`.
    pub fn allow_outbound(&self, policy: Arc<Policy>, gate: Arc<dyn Gate>) {
        let _ = self.0.outbound.set(Outbound { policy, gate });
    }

    /// Completes when init says that the guest has booted, with init's level.
    pub async fn booted(&self) -> u64 {
        *self.0.booted.wait().await
    }

    /// Calls init until it replies, which may be never.
    pub async fn call(&self, call: impl Fn() -> Call) -> u64 {
        // Random, so that a reply which was on its way when the guest was saved matches nothing.
        let number = rand::random_range(BOOTED + 1..u32::MAX);
        let (sender, mut reply) = oneshot::channel();
        self.0.calls.lock().retain(|(_, caller)| !caller.is_closed());
        self.0.calls.lock().push((number, sender));
        loop {
            let request = Request { number, call: call() }.encode();
            self.send_datagram(HOSTS_END, INITS_END, &request);
            if let Ok(value) = tokio::time::timeout(CALL_AGAIN_AFTER, &mut reply).await {
                return value.unwrap_or(0);
            }
        }
    }

    pub async fn connect(&self, port: u16) -> Result<Connection, GuestError> {
        Connection::open(self, port).await
    }

    /// Closes every connection, so that the guest does not sleep with any that it thinks are open.
    pub fn hang_up(&self) {
        self.change(Stack::hang_up);
    }

    /// What a copy of the guest, made now, would believe about the network.
    pub fn leftovers(&self) -> Leftovers {
        self.0.stack.lock().leftovers()
    }

    /// Shows a resumed guest that those connections are gone.
    pub fn reset(&self, leftovers: &Leftovers) {
        self.change(|stack| stack.reset(leftovers));
    }
}
