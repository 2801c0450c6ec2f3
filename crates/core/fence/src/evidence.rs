//! Writes that no caller waits for, and that let [`crate::damage`] notice a loss later: progress
//! marks, and notes in intent records and pins.
//!
//! In a burst the limiter sheds background calls, and if every write tried at once they would crowd
//! out sleeps too. So they take turns, and one that was only shed is tried until it is sent.

use std::sync::Arc;

use roost_store::StoreError;
use tokio::sync::Semaphore;

use crate::Fence;
use crate::tuning::{CLAIM_ATTEMPTS, EVIDENCE_AT_ONCE, MAX_WAITING_EVIDENCE};

/// The writes that are waiting or under way.
pub(crate) struct Evidence {
    places: Arc<Semaphore>,
    turns: Semaphore,
}

impl Default for Evidence {
    fn default() -> Self {
        let places = Semaphore::new(MAX_WAITING_EVIDENCE).into();
        Self { places, turns: Semaphore::new(EVIDENCE_AT_ONCE) }
    }
}

impl Fence {
    /// Makes `write` in the background. It is given up if too many are waiting, or if the store keeps
    /// failing it. A scan of the index then makes up for the note of a birth.
    pub(crate) fn leave_evidence<F>(&self, write: impl Fn(Self) -> F + Send + 'static)
    where
        F: Future<Output = Result<(), StoreError>> + Send,
    {
        let Ok(place) = self.evidence.places.clone().try_acquire_owned() else { return };
        let fence = self.clone();
        self.env.spawn(async move {
            let _held = (place, fence.evidence.turns.acquire().await);
            let mut failures = 0;
            for attempts in 0.. {
                match Box::pin(write(fence.clone())).await {
                    Ok(()) | Err(StoreError::NotFound | StoreError::Refused) => break,
                    Err(StoreError::Busy) => {}
                    Err(_) if failures + 1 == CLAIM_ATTEMPTS => break,
                    Err(_) => failures += 1,
                }
                fence.back_off(attempts).await;
            }
        });
    }
}
