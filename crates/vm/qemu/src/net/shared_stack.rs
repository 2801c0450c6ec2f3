//! The stack, as it is shared by a guest's connections and the task that carries its frames.

use std::collections::BTreeMap;
use std::net::SocketAddrV4;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Notify;

use super::stack::Stack;

#[derive(Default)]
pub struct SharedStack {
    pub stack: Mutex<Stack>,
    /// The stack has something to send.
    pub changed: Notify,
    handshakes: Mutex<BTreeMap<u16, Arc<tokio::sync::Mutex<()>>>>,
}

impl SharedStack {
    /// Changes the stack, and has whatever comes of that sent.
    pub fn change<T>(&self, change: impl FnOnce(&mut Stack) -> T) -> T {
        let outcome = change(&mut self.stack.lock());
        self.changed.notify_one();
        outcome
    }

    /// The lock that is held through each handshake with a port of the guest.
    pub fn handshakes_on(&self, port: u16) -> Arc<tokio::sync::Mutex<()>> {
        let mut locks = self.handshakes.lock();
        locks.retain(|_, lock| Arc::strong_count(lock) > 1);
        locks.entry(port).or_default().clone()
    }

    pub fn send_datagram(&self, from: SocketAddrV4, to: SocketAddrV4, payload: &[u8]) {
        self.change(|stack| stack.queue.send_datagram(from, to, payload));
    }
}
