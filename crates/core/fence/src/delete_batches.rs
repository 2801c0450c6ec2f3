//! Lets the collections that run together share their calls to delete.
//!
//! A delete goes at once while few are under way. Otherwise its keys wait for the next call, with
//! those of any others.

use std::collections::VecDeque;

use parking_lot::Mutex;
use roost_store::{Class, StoreError};
use tokio::sync::oneshot;

use crate::Fence;
use crate::gc::DELETE_BATCH;
use crate::tuning::DELETE_CALLS_AT_ONCE;

type Outcome = oneshot::Sender<Result<(), StoreError>>;

/// The deletes that are waiting for a call.
#[derive(Default)]
pub(crate) struct DeleteBatches(Mutex<State>);

#[derive(Default)]
struct State {
    waiting: VecDeque<(Vec<String>, Outcome)>,
    senders: usize,
}

impl DeleteBatches {
    /// The keys for one call, and who awaits it. If there are none, the caller is a sender no more.
    fn take(&self) -> Option<(Vec<String>, Vec<Outcome>)> {
        let mut state = self.0.lock();
        let Some((mut keys, first)) = state.waiting.pop_front() else {
            state.senders -= 1;
            return None;
        };
        let mut outcomes = vec![first];
        while let Some((more, outcome)) =
            state.waiting.pop_front_if(|(more, _)| keys.len() + more.len() <= DELETE_BATCH)
        {
            keys.extend(more);
            outcomes.push(outcome);
        }
        Some((keys, outcomes))
    }
}

#[roost_types::boxed]
impl Fence {
    /// Deletes `keys` in the background, and returns once they are gone.
    pub(crate) async fn delete_keys(&self, keys: Vec<String>) -> Result<(), StoreError> {
        let (sender, outcome) = oneshot::channel();
        let needs_sender = {
            let mut state = self.delete_batches.0.lock();
            state.waiting.push_back((keys.clone(), sender));
            let has_room = state.senders < DELETE_CALLS_AT_ONCE;
            state.senders += usize::from(has_room);
            has_room
        };
        if needs_sender {
            self.env.spawn(self.clone().send_batches());
        }
        match outcome.await {
            Ok(outcome) => outcome,
            // The store may have failed the batch for another collection's key.
            Err(_) => self.bucket.delete(&keys, Class::Background).await,
        }
    }

    async fn send_batches(self) {
        while let Some((keys, outcomes)) = self.delete_batches.take() {
            let outcome = self.bucket.delete(&keys, Class::Background).await;
            if outcome.is_ok() || outcomes.len() == 1 {
                outcomes.into_iter().for_each(|to| drop(to.send(outcome.clone())));
            }
        }
    }
}
