//! The host's end of a guest's TCP connections. There is no I/O here.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::task::{Poll, Waker};
use std::time::Duration;

use roost_init::protocol::HOST;
use serde::{Deserialize, Serialize};
use smoltcp::iface::{Config, Interface, SocketHandle, SocketSet};
use smoltcp::socket::tcp::{Socket, SocketBuffer, State};
use smoltcp::time::Instant;
use smoltcp::wire::{HardwareAddress, IpCidr, TcpSeqNumber};

use super::delivery::{Delivery, Step};
use super::link::{self, Device, Flow, Link};

/// Each way, for each connection. smoltcp takes a handshake's window of 65,535 bytes for a scaled one,
/// and panics if more comes than there is room for. This is that window, at this size's scale.
const BUFFER_BYTES: usize = 65_535 << 1;
/// A segment further than this from its place is dropped. Half-way round, numbers have no order.
const MAX_STRAY_BYTES: u32 = 1 << 30;
const MAX_CONNECTIONS: usize = 1024;
const FIRST_PORT: u16 = 1024;
/// How long a guest has to close its side, after the host has let go of a connection.
const LINGER: Duration = Duration::from_secs(10);

/// What a saved guest believes about its network.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Leftovers {
    open: Vec<Flow>,
    /// So that new connections are not taken for old ones.
    last_port: u16,
}

pub struct Stack {
    pub link: Link,
    interface: Interface,
    sockets: SocketSet<'static>,
    entries: Vec<Entry>,
    last_port: u16,
    /// Whether connections have been ended from this side, for a sleep or for good.
    pub is_closed: bool,
    began: std::time::Instant,
}

struct Entry {
    handle: SocketHandle,
    flow: Flow,
    /// How far the guest's bytes have come without a gap.
    received_to: TcpSeqNumber,
    /// When its user let go of it.
    released: Option<Instant>,
    delivery: Option<Delivery>,
    /// Waits for `delivery` to let it write.
    writer: Option<Waker>,
}

impl Default for Stack {
    fn default() -> Self {
        let (mut link, mut config) = (Link::default(), Config::new(HardwareAddress::Ip));
        config.random_seed = rand::random();
        let mut interface = Interface::new(config, &mut Device(&mut link, None), Instant::ZERO);
        // To the guest, the host is every address there is.
        interface.update_ip_addrs(|addresses| addresses.extend([IpCidr::new(HOST.into(), 0)]));
        interface.set_any_ip(true);
        let (sockets, began) = (SocketSet::new(Vec::new()), std::time::Instant::now());
        Self {
            link,
            interface,
            sockets,
            entries: Vec::new(),
            last_port: 0,
            is_closed: false,
            began,
        }
    }
}

impl Stack {
    fn now(&self) -> Instant {
        Instant::ZERO + self.began.elapsed().into()
    }

    pub fn socket(&mut self, handle: SocketHandle) -> &mut Socket<'static> {
        self.sockets.get_mut(handle)
    }

    /// Takes a TCP packet of the guest's, unless it is one of those that make smoltcp panic.
    pub fn receive(&mut self, packet: &[u8]) {
        let Some((flow, tcp)) = link::segment(packet) else { return };
        let (now, mut device) = (self.now(), Device(&mut self.link, Some(packet)));
        let mut deliver = |sockets: &mut _| {
            self.interface.poll_ingress_single(now, &mut device, sockets);
        };
        let Some(entry) = self.entries.iter_mut().find(|entry| entry.flow == flow) else {
            return deliver(&mut self.sockets);
        };
        let socket = self.sockets.get::<Socket>(entry.handle);
        let (number, queued_bytes) = (tcp.seq_number(), socket.recv_queue());
        if matches!(socket.state(), State::Listen | State::SynSent) {
            entry.received_to = number;
        } else if number.0.wrapping_sub(entry.received_to.0).unsigned_abs() > MAX_STRAY_BYTES {
            return;
        }
        deliver(&mut self.sockets);
        let socket = self.sockets.get_mut::<Socket>(entry.handle);
        entry.received_to += socket.recv_queue().saturating_sub(queued_bytes);
        // After a reset it would listen again, with the window of the last handshake.
        if socket.is_listening() {
            socket.abort();
        }
    }

    /// Sends what is due, and says when more will be.
    pub fn poll(&mut self) -> Option<Duration> {
        let now = self.now();
        let next_step = self.advance_deliveries(now);
        for Entry { handle, released, .. } in &self.entries {
            let socket = self.sockets.get_mut::<Socket>(*handle);
            // As in a kernel, what nobody will read is answered with a reset.
            if released.is_some_and(|at| socket.can_recv() || now - at > LINGER.into()) {
                socket.abort();
            }
        }
        self.interface.poll(now, &mut Device(&mut self.link, None), &mut self.sockets);
        let is_over = |entry: &mut Entry| {
            entry.released.is_some() && !self.sockets.get::<Socket>(entry.handle).is_active()
        };
        let over: Vec<_> = self.entries.extract_if(.., is_over).collect();
        over.into_iter().for_each(|entry| drop(self.sockets.remove(entry.handle)));
        let delays = [self.interface.poll_delay(now, &self.sockets), next_step.map(|at| at - now)];
        delays.into_iter().flatten().min().map(Duration::from)
    }

    /// Returns when they next need a step.
    fn advance_deliveries(&mut self, now: Instant) -> Option<Instant> {
        let advance = |Entry { handle, flow, released, delivery, .. }: &mut Entry| loop {
            let socket = self.sockets.get_mut::<Socket>(*handle);
            match delivery.as_mut()?.step(now, socket.send_queue()) {
                Step::Arrived => *delivery = None,
                Step::Wait(until) if released.is_none() => return Some(until),
                Step::Call(number) => self.link.call_roll(flow.guest, number),
                // What its sender has given up is not sent again either.
                Step::Expired | Step::Wait(_) => {
                    socket.abort();
                    *delivery = None;
                }
            }
        };
        self.entries.iter_mut().filter_map(advance).min()
    }

    /// A request begins. A handshake has just shown that the guest runs, unless it `is_kept`.
    pub fn deliver_within(&mut self, handle: SocketHandle, within: Duration, is_kept: bool) {
        let roll_call = is_kept.then(rand::random);
        let delivery =
            Delivery::new(self.now(), within, roll_call, self.socket(handle).send_queue());
        self.entry(handle).delivery = Some(delivery);
    }

    /// The guest has answered a roll call.
    pub fn hear(&mut self, number: u32) {
        for Entry { delivery, writer, .. } in &mut self.entries {
            if delivery.as_mut().is_some_and(|delivery| delivery.hear(number)) {
                writer.take().into_iter().for_each(Waker::wake);
            }
        }
    }

    /// Queues bytes for the guest, and says how many. None if the connection is broken.
    pub fn write(
        &mut self,
        handle: SocketHandle,
        bytes: &[u8],
        waker: &Waker,
    ) -> Poll<Option<usize>> {
        let now = self.now();
        let is_held = self.entry(handle).delivery.as_ref().is_some_and(|it| !it.may_write(now));
        let socket = self.socket(handle);
        match socket.send_slice(if is_held { &[] } else { bytes }) {
            Ok(0) if !bytes.is_empty() => {
                socket.register_send_waker(waker);
                self.entry(handle).writer = Some(waker.clone());
                Poll::Pending
            }
            Ok(count) => {
                self.entry(handle).delivery.iter_mut().for_each(|it| it.wrote(count));
                Poll::Ready(Some(count))
            }
            Err(_) => Poll::Ready(None),
        }
    }

    fn entry(&mut self, handle: SocketHandle) -> &mut Entry {
        let entry = self.entries.iter_mut().find(|entry| entry.handle == handle);
        entry.expect("an entry stays until its connection is released")
    }

    /// Begins to connect to the guest, unless there are too many connections.
    pub fn connect(&mut self, port: u16) -> Option<SocketHandle> {
        // This reaches servers that listen on every address, and those that listen only on this one.
        let guest = SocketAddrV4::new(Ipv4Addr::LOCALHOST, port);
        let flow = loop {
            self.last_port = self.last_port.wrapping_add(1).max(FIRST_PORT);
            let flow = Flow { guest, far: SocketAddrV4::new(HOST, self.last_port) };
            if !self.has(flow) {
                break flow;
            }
        };
        let mut socket = self.new_socket()?;
        socket.connect(self.interface.context(), flow.guest, flow.far).ok()?;
        Some(self.add(socket, flow))
    }

    /// Makes ready for a connection that the guest is opening, and holds its answer back. The
    /// next packet received must be the one that opens it.
    pub fn listen(&mut self, flow: Flow) -> Option<SocketHandle> {
        let mut socket = self.new_socket().filter(|_| !self.has(flow))?;
        socket.listen(flow.far).ok()?;
        socket.pause_synack(true);
        Some(self.add(socket, flow))
    }

    fn has(&self, flow: Flow) -> bool {
        self.entries.iter().any(|entry| entry.flow == flow)
    }

    fn new_socket(&self) -> Option<Socket<'static>> {
        let buffer = || SocketBuffer::new(vec![0; BUFFER_BYTES]);
        (self.entries.len() < MAX_CONNECTIONS && !self.is_closed).then(|| {
            let mut socket = Socket::new(buffer(), buffer());
            socket.set_nagle_enabled(false);
            socket.set_ack_delay(None);
            socket
        })
    }

    fn add(&mut self, socket: Socket<'static>, flow: Flow) -> SocketHandle {
        let handle = self.sockets.add(socket);
        let (received_to, released, delivery, writer) = Default::default();
        self.entries.push(Entry { handle, flow, received_to, released, delivery, writer });
        handle
    }

    /// Closes a connection, and forgets it once that is done.
    pub fn release(&mut self, handle: SocketHandle) {
        let (now, socket) = (self.now(), self.socket(handle));
        if socket.state() == State::SynReceived {
            socket.abort()
        } else {
            socket.close()
        }
        self.entry(handle).released = Some(now);
    }

    pub fn hang_up(&mut self) {
        self.is_closed = true;
        for Entry { handle, flow, .. } in &self.entries {
            let socket = self.sockets.get_mut::<Socket>(*handle);
            // A download that is cut short must not look complete. To a server, a client has left.
            if *flow.far.ip() == HOST { socket.close() } else { socket.abort() }
        }
    }

    /// The guest is gone: wakes all who wait for it.
    pub fn close(&mut self) {
        self.is_closed = true;
        for Entry { handle, .. } in &self.entries {
            let socket = self.sockets.get_mut::<Socket>(*handle);
            socket.abort();
        }
    }

    pub fn leftovers(&self) -> Leftovers {
        let is_open = |entry: &&Entry| self.sockets.get::<Socket>(entry.handle).is_active();
        let open = self.entries.iter().filter(is_open).map(|entry| entry.flow).collect();
        Leftovers { open, last_port: self.last_port }
    }

    pub fn reset(&mut self, leftovers: &Leftovers) {
        self.last_port = leftovers.last_port;
        leftovers.open.iter().for_each(|flow| self.link.provoke(*flow));
    }
}

#[cfg(test)]
mod tests;
