//! The calls that clients have lately cancelled by a message of its own, which may have come to any host.

use std::sync::Arc;

use roost_types::Instant;
use tokio::sync::{Notify, Semaphore};

use crate::calls::Answer;
use crate::recent::Recent;
use crate::tuning::api::{MAX_UNHEARD_CANCELS, REMEMBER_CANCELS_FOR};

pub(crate) struct Cancels {
    heard_at: Recent<[u8; 16], Instant>,
    news: Notify,
    /// Each cancel that this host goes on announcing after it has answered holds a permit.
    pub retries: Arc<Semaphore>,
}

impl Default for Cancels {
    fn default() -> Self {
        let retries = Semaphore::new(MAX_UNHEARD_CANCELS).into();
        Self { heard_at: Recent::new(REMEMBER_CANCELS_FOR), news: Notify::new(), retries }
    }
}

impl Cancels {
    pub fn note(&self, call: [u8; 16], now: Instant) -> Answer {
        self.heard_at.insert(call, now, now);
        self.news.notify_waiters();
        Answer::Done
    }

    /// Completes once there is a cancel of `call` that was heard after `since`, if that is given.
    pub async fn until(&self, call: [u8; 16], since: Option<Instant>, now: Instant) {
        loop {
            let news = self.news.notified();
            if self.heard_at.get(&call, now) > since {
                return;
            }
            news.await;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_cancel_that_overtakes_its_call_counts_for_a_while_and_only_if_that_is_asked() {
        let (cancels, then) = (Cancels::default(), Instant::default());
        cancels.note([1; 16], then);
        let counts = |call, since, now| cancels.until(call, since, now).now_or_never().is_some();
        let soon = then + REMEMBER_CANCELS_FOR / 2;
        assert!(counts([1; 16], None, soon));
        assert!(!counts([2; 16], None, soon));
        assert!(!counts([1; 16], Some(soon), soon));
        assert!(!counts([1; 16], None, then + REMEMBER_CANCELS_FOR));
    }
}
