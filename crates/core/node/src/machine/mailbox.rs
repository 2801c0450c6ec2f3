//! The queue of requests and orders that wait for a machine's actor.
//!
//! The most urgent come first, and the actor may leave any of them waiting while it takes later ones.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use roost_types::Code;
use tokio::sync::Notify;

use super::registry::Message;
use crate::calls::RouteError;

/// How many messages of one urgency may wait, so that a flood of others cannot keep a delete out.
const MAX_MESSAGE: usize = 4096;

/// The actor's end. Dropping it drops all that is waiting, which tells the senders.
#[derive(Default)]
pub(super) struct Mailbox(Arc<Shared>);

/// The senders' end.
pub(super) struct Sender(Arc<Shared>);

#[derive(Default)]
struct Shared {
    state: Mutex<State>,
    posted: Notify,
}

#[derive(Default)]
struct State {
    /// By falling urgency, and then in the order of arrival.
    queue: VecDeque<Box<Message>>,
    is_closed: bool,
}

impl Sender {
    pub fn post(&self, message: Box<Message>) -> Result<(), RouteError> {
        let (mut state, urgency) = (self.0.state.lock(), message.urgency());
        if state.is_closed {
            return Err(RouteError::Moved(None));
        }
        let first = state.queue.partition_point(|other| other.urgency() > urgency);
        let end = state.queue.partition_point(|other| other.urgency() >= urgency);
        if end - first >= MAX_MESSAGE {
            let full = Code::Overloaded.because("too much is waiting for the machine");
            return Err(RouteError::Failed(full));
        }
        state.queue.insert(end, message);
        self.0.posted.notify_one();
        Ok(())
    }
}

impl Mailbox {
    pub fn sender(&self) -> Sender {
        Sender(self.0.clone())
    }

    pub fn is_empty(&self) -> bool {
        self.0.state.lock().queue.is_empty()
    }

    /// Takes the first message.
    pub fn take(&self) -> Option<Box<Message>> {
        self.take_if(|_| true)
    }

    /// Takes the first message that is `wanted`.
    pub fn take_if(&self, wanted: impl Fn(&Message) -> bool) -> Option<Box<Message>> {
        let queue = &mut self.0.state.lock().queue;
        let message = queue.remove(queue.iter().position(|message| wanted(message))?);
        if queue.is_empty() {
            // A machine that sleeps should not keep the room that a herd once needed.
            queue.shrink_to(1);
        }
        message
    }

    /// Returns a message that was taken, ahead of the others of its urgency.
    pub fn put_back(&self, message: Box<Message>) {
        let queue = &mut self.0.state.lock().queue;
        queue.insert(queue.partition_point(|other| other.urgency() > message.urgency()), message);
    }

    /// Completes if a message has been posted since this last completed.
    pub async fn posted(&self) {
        self.0.posted.notified().await;
    }
}

impl Drop for Mailbox {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        state.is_closed = true;
        state.queue.clear();
    }
}
