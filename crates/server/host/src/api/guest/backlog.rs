//! Follows a command whether or not its client is reading.
//!
//! A break in the agent's stream shows only after the output that came before it, and the agent waits only 30 s for
//! a reader to come back. So a task reads ahead of the client. It acknowledges nothing that the client has not taken,
//! which bounds what it holds: the command waits once it is 1 MiB ahead.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use roost_agent_client::{Acknowledger, Command, Ending, Follower, Told};
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::api::account::Charge;
use crate::tuning::FREE_ANSWER_BYTES;

/// Only an agent that does not wait for acknowledgements fills this, or output that changes its channel every few bytes.
const MAX_HELD_BYTES: usize = 2 * roost_agent::MAX_OUTPUT_BYTES;
/// How soon an acknowledgement is sent again, and room is asked for again.
const RETRY_PAUSE: Duration = Duration::from_millis(500);
/// The most output that is given at once.
const MAX_RUN_BYTES: u16 = 32 << 10;

/// What a [`Follower`] has told, and a client has yet to take.
pub struct Backlog {
    shared: Arc<Shared>,
    /// Where the next piece of output begins.
    pub offset: u64,
    /// How much the task is to acknowledge, unless the client does that.
    taken: Option<watch::Sender<u64>>,
    _task: AbortOnDropHandle<()>,
}

#[derive(Default)]
struct Shared {
    held: Mutex<Held>,
    was_added_to: Notify,
    was_taken_from: Notify,
}

#[derive(Default)]
struct Held {
    bytes: VecDeque<u8>,
    runs: VecDeque<Run>,
    last: Option<anyhow::Result<Ending>>,
    /// Each pays for [`FREE_ANSWER_BYTES`] more than the first so many.
    charges: Vec<Charge>,
}

enum Run {
    Output { length: u16, is_stderr: bool },
    AcknowledgementDue,
}

impl Backlog {
    /// `room_for` charges the call for so many bytes, if there is room. Without any, the task waits for the client.
    pub fn new(
        follower: Follower,
        room_for: impl Fn(usize) -> Option<Charge> + Send + 'static,
    ) -> Self {
        let (shared, offset) = (Arc::<Shared>::default(), follower.offset);
        let (sender, receiver) = watch::channel(offset);
        let taken = (follower.acknowledger == Acknowledger::Caller).then_some(sender);
        let acknowledging = keep_acknowledging(follower.command.clone(), receiver);
        let reading = shared.clone().fill(follower, room_for);
        let task = tokio::spawn(async {
            tokio::select! {
                () = reading => {}
                never = acknowledging => match never {},
            }
        });
        Self { shared, offset, taken, _task: AbortOnDropHandle::new(task) }
    }

    /// What happens next. Only a client that acknowledges is told when that is due.
    pub async fn next(&mut self) -> anyhow::Result<Told> {
        loop {
            let Some(told) = self.shared.held.lock().take() else {
                self.shared.was_added_to.notified().await;
                continue;
            };
            self.shared.was_taken_from.notify_one();
            match (told?, &self.taken) {
                (Told::AcknowledgementDue, Some(taken)) => _ = taken.send(self.offset),
                (Told::Output(bytes, is_stderr), _) => {
                    self.offset = self.offset.saturating_add(bytes.len() as u64);
                    return Ok(Told::Output(bytes, is_stderr));
                }
                (told, _) => return Ok(told),
            }
        }
    }
}

async fn keep_acknowledging(command: Command, mut taken: watch::Receiver<u64>) -> Infallible {
    while taken.changed().await.is_ok() {
        let offset = *taken.borrow_and_update();
        if command.acknowledge(offset, false).await.is_err() {
            sleep(RETRY_PAUSE).await;
            taken.mark_changed();
        }
    }
    std::future::pending().await
}

impl Shared {
    async fn fill(
        self: Arc<Self>,
        mut follower: Follower,
        room_for: impl Fn(usize) -> Option<Charge>,
    ) {
        loop {
            let goes_on = {
                let told = follower.next().await;
                self.held.lock().add(told)
            };
            self.was_added_to.notify_one();
            if !goes_on {
                return;
            }
            while !self.held.lock().pay(&room_for) {
                drop(timeout(RETRY_PAUSE, self.was_taken_from.notified()).await);
            }
        }
    }
}

impl Held {
    /// Says whether more will follow.
    fn add(&mut self, told: anyhow::Result<Told>) -> bool {
        match told {
            Ok(Told::Output(bytes, is_stderr)) => {
                for piece in bytes.chunks(MAX_RUN_BYTES.into()) {
                    self.add_run(piece.len() as u16, is_stderr);
                }
                self.bytes.extend(bytes);
            }
            Ok(Told::AcknowledgementDue) => {
                if !matches!(self.runs.back(), Some(Run::AcknowledgementDue)) {
                    self.runs.push_back(Run::AcknowledgementDue);
                }
            }
            Ok(Told::End(ending)) => self.last = Some(Ok(ending)),
            Err(error) => self.last = Some(Err(error)),
        }
        self.last.is_none()
    }

    fn add_run(&mut self, more: u16, is_stderr: bool) {
        match self.runs.back_mut() {
            Some(Run::Output { length, is_stderr: was })
                if *was == is_stderr && more <= MAX_RUN_BYTES - *length =>
            {
                *length += more;
            }
            _ => self.runs.push_back(Run::Output { length: more, is_stderr }),
        }
    }

    fn take(&mut self) -> Option<anyhow::Result<Told>> {
        let told = match self.runs.pop_front() {
            Some(Run::Output { length, is_stderr }) => {
                Told::Output(self.bytes.drain(..usize::from(length)).collect(), is_stderr)
            }
            Some(Run::AcknowledgementDue) => Told::AcknowledgementDue,
            None => return self.last.take().map(|last| last.map(Told::End)),
        };
        if self.runs.is_empty() {
            *self = Self { last: self.last.take(), ..Self::default() };
        }
        Some(Ok(told))
    }

    /// Says whether all that it holds is paid for.
    fn pay(&mut self, room_for: impl Fn(usize) -> Option<Charge>) -> bool {
        let bytes = self.bytes.len() + self.runs.len() * size_of::<Run>();
        while bytes > (self.charges.len() + 1) * FREE_ANSWER_BYTES {
            match (bytes <= MAX_HELD_BYTES).then(|| room_for(FREE_ANSWER_BYTES)).flatten() {
                Some(charge) => self.charges.push(charge),
                None => return false,
            }
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn output(length: usize, is_stderr: bool) -> anyhow::Result<Told> {
        Ok(Told::Output((0..length).map(|it| it as u8).collect(), is_stderr))
    }

    proptest! {
        #[test]
        fn each_byte_comes_once_on_its_channel_and_before_the_last_event(
            pieces in prop::collection::vec((1..70_000usize, any::<bool>()), 0..8),
        ) {
            let (mut held, mut wanted, mut got) = (Held::default(), Vec::new(), Vec::new());
            for (length, is_stderr) in pieces {
                held.add(output(length, is_stderr));
                wanted.extend((0..length).map(|it| (it as u8, is_stderr)));
            }
            held.add(Err(anyhow::anyhow!("the last")));
            while let Ok(Told::Output(bytes, is_stderr)) = held.take().unwrap() {
                got.extend(bytes.into_iter().map(|it| (it, is_stderr)));
            }
            prop_assert!(got == wanted && held.take().is_none());
        }
    }

    #[test]
    fn a_little_is_held_for_nothing_and_the_rest_is_paid_for_up_to_a_bound() {
        let (mut held, room) = (Held::default(), |_| Some(Charge::new()));
        held.add(output(FREE_ANSWER_BYTES / 2, false));
        assert!(held.pay(|_| None));
        for _ in 0..roost_agent::MAX_OUTPUT_BYTES {
            held.add(output(1, true));
        }
        assert!(!held.pay(|_| None) && held.pay(room));
        held.add(output(MAX_HELD_BYTES, false));
        assert!(!held.pay(room));
        while held.take().is_some() {}
        assert!(held.charges.is_empty());
    }
}
