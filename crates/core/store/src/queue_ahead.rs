//! Whether the uploads that were sent ahead of a call are still landing.
//!
//! On a link that keeps calls in order, that is the only progress which the call can show.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use roost_types::Instant;

/// The last upload that the bucket answered, and how much is in flight. The liveness thread reads
/// this, so it has no lock.
#[derive(Default)]
pub(crate) struct QueueAhead {
    sent_nanos: AtomicU64,
    answered_nanos: AtomicU64,
    /// When the bucket last answered an upload that was slow.
    slow_answered_nanos: AtomicU64,
    bytes: AtomicU64,
}

/// An upload that counts as in flight until this is dropped.
pub(crate) struct InFlight<'a>(&'a AtomicU64, u64);

impl Drop for InFlight<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(self.1, Relaxed);
    }
}

impl QueueAhead {
    pub fn enter(&self, bytes: u64) -> InFlight<'_> {
        self.bytes.fetch_add(bytes, Relaxed);
        InFlight(&self.bytes, bytes)
    }

    pub fn bytes(&self) -> u64 {
        self.bytes.load(Relaxed)
    }

    pub fn record(&self, sent: Instant, answered: Instant) {
        self.sent_nanos.store(sent.as_nanos(), Relaxed);
        self.answered_nanos.store(answered.as_nanos(), Relaxed);
        if answered - sent > crate::SLOW_CALL {
            self.slow_answered_nanos.store(answered.as_nanos(), Relaxed);
        }
    }

    pub fn slow_answered_at(&self) -> Instant {
        Instant::from_nanos(self.slow_answered_nanos.load(Relaxed))
    }

    /// When the last was answered, if it was ahead of a call that was `sent` then, and the call had to wait.
    pub fn moved_at(&self, sent: Instant) -> Option<Instant> {
        let answered = Instant::from_nanos(self.answered_nanos.load(Relaxed));
        let was_ahead = self.sent_nanos.load(Relaxed) <= sent.as_nanos();
        (was_ahead && answered > sent + crate::SLOW_CALL).then_some(answered)
    }
}
