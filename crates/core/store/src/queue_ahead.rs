//! Whether the uploads that were sent ahead of a call are still landing.
//!
//! On a link that keeps calls in order, that is the only progress which the call can show.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use roost_types::Instant;

/// The last upload that the bucket answered.
#[derive(Default)]
pub(crate) struct QueueAhead {
    sent_nanos: AtomicU64,
    answered_nanos: AtomicU64,
}

impl QueueAhead {
    pub fn record(&self, sent: Instant, answered: Instant) {
        self.sent_nanos.store(sent.as_nanos(), Relaxed);
        self.answered_nanos.store(answered.as_nanos(), Relaxed);
    }

    /// When the last was answered, if it was ahead of a call that was `sent` then, and the call had to wait.
    pub fn moved_at(&self, sent: Instant) -> Option<Instant> {
        let answered = Instant::from_nanos(self.answered_nanos.load(Relaxed));
        let was_ahead = self.sent_nanos.load(Relaxed) <= sent.as_nanos();
        (was_ahead && answered > sent + crate::SLOW_CALL).then_some(answered)
    }
}
