//! The queue of requests and orders that wait for a machine's actor.
//!
//! The most urgent come first, and the actor may leave any of them waiting while it takes later ones.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use roost_types::Code;
use tokio::sync::Notify;

use super::registry::Mail;
use crate::routing::Bounce;

/// How many messages of one urgency may wait, so that a flood of others cannot keep a delete out.
const MAX_MAIL: usize = 4096;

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
    queue: VecDeque<Box<Mail>>,
    is_closed: bool,
}

impl Sender {
    pub fn post(&self, mail: Box<Mail>) -> Result<(), Bounce> {
        let (mut state, urgency) = (self.0.state.lock(), mail.urgency());
        if state.is_closed {
            return Err(Bounce::Moved(None));
        }
        let first = state.queue.partition_point(|other| other.urgency() > urgency);
        let end = state.queue.partition_point(|other| other.urgency() >= urgency);
        if end - first >= MAX_MAIL {
            let full = Code::Overloaded.because("too much is waiting for the machine");
            return Err(Bounce::Failed(full));
        }
        state.queue.insert(end, mail);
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
    pub fn take(&self) -> Option<Box<Mail>> {
        self.take_if(|_| true)
    }

    /// Takes the first message that is `wanted`.
    pub fn take_if(&self, wanted: impl Fn(&Mail) -> bool) -> Option<Box<Mail>> {
        let queue = &mut self.0.state.lock().queue;
        let mail = queue.remove(queue.iter().position(|mail| wanted(mail))?);
        if queue.is_empty() {
            // A machine that sleeps should not keep the room that a herd once needed.
            queue.shrink_to(1);
        }
        mail
    }

    /// Returns a message that was taken, ahead of the others of its urgency.
    pub fn put_back(&self, mail: Box<Mail>) {
        let queue = &mut self.0.state.lock().queue;
        queue.insert(queue.partition_point(|other| other.urgency() > mail.urgency()), mail);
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
