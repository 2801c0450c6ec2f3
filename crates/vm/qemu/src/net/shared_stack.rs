//! The stack, as it is shared by a guest's connections and the task that carries its frames.

use std::net::SocketAddrV4;

use parking_lot::Mutex;
use tokio::sync::Notify;

use super::stack::Stack;

#[derive(Default)]
pub struct SharedStack {
    pub stack: Mutex<Stack>,
    /// The stack has something to send.
    pub changed: Notify,
}

impl SharedStack {
    /// Changes the stack, and has whatever comes of that sent.
    pub fn change<T>(&self, change: impl FnOnce(&mut Stack) -> T) -> T {
        let outcome = change(&mut self.stack.lock());
        self.changed.notify_one();
        outcome
    }

    pub fn send_datagram(&self, from: SocketAddrV4, to: SocketAddrV4, payload: &[u8]) {
        self.change(|stack| stack.queue.send_datagram(from, to, payload));
    }
}
