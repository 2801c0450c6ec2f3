//! The stack, as it is shared by a guest's connections and the task that carries its frames.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddrV4;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;
use roost_driver::panics::contain;
use tokio::sync::Notify;

use super::stack::Stack;

#[derive(Default)]
pub struct SharedStack {
    pub stack: Mutex<Stack>,
    /// The stack has something to send.
    pub changed: Notify,
    has_panicked: AtomicBool,
    handshakes: Mutex<BTreeMap<u16, Arc<tokio::sync::Mutex<()>>>>,
}

impl SharedStack {
    /// Changes the stack, and has whatever comes of that sent.
    pub fn change<T>(&self, change: impl FnOnce(&mut Stack) -> T) -> T {
        let outcome = change(&mut self.stack.lock());
        self.changed.notify_one();
        outcome
    }

    /// Runs `work`, which acts on what the guest has sent. After a panic the stack runs no more
    /// such work, so its next step fails, and that ends the guest.
    pub fn contain<T>(&self, work: impl FnOnce(&mut Stack) -> T) -> io::Result<T> {
        let mut stack = self.stack.lock();
        if self.has_panicked.load(Relaxed) {
            return Err(io::Error::other("the guest's network has panicked"));
        }
        contain(|| work(&mut stack)).inspect_err(|_| {
            self.has_panicked.store(true, Relaxed);
            self.changed.notify_one();
        })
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
