//! Uploading a running guest's memory before it moves, so that it is stopped only for the rest.
//!
//! The task that wants the move waits here. The owner does the copying in its ticks
//! (`owner/copy_ahead.rs`), and so serves requests and commands meanwhile.

use std::sync::Arc;

use parking_lot::Mutex;
use roost_chunks::PageSet;
use roost_types::tuning::REQUEST_DEADLINE;
use roost_types::{Instant, Name};
use tokio_util::sync::CancellationToken;

use super::table::Machines;
use crate::tuning::uploads::{MIN_LAST_COPY_PAGES, QUICK_ROUND, REVIEW_INTERVAL};

/// One move's copying. The owner goes on with it for as long as this is kept, and is not done.
#[derive(Default)]
pub(super) struct CopyAhead {
    pub rounds: Mutex<Rounds>,
    pub done: CancellationToken,
}

/// What has been copied so far. There is no I/O here.
#[derive(Default)]
pub(super) struct Rounds {
    staged: PageSet,
    /// How many pages were staged in all, with each counted as often as it was.
    staged_pages: usize,
    /// When the last round was queued, and whether it had all that the guest had changed.
    last: Option<(Instant, bool)>,
}

impl Rounds {
    pub fn note_queued(&mut self, pages: &PageSet, is_all: bool, now: Instant) {
        self.staged.add(pages);
        self.staged_pages += pages.len();
        self.last = Some((now, is_all));
    }

    /// Whether to stop the guest, now that the last round has landed. If that was quick, the rest will
    /// be too. And a guest that keeps changing the same pages must not make its move much longer.
    pub fn is_enough(&self, now: Instant) -> bool {
        self.last.is_some_and(|(queued_at, is_all)| is_all && now - queued_at <= QUICK_ROUND)
            || 2 * self.staged_pages > 3 * self.staged.len()
    }
}

impl Machines {
    /// Returns once a running machine has little left to upload, or its uploads have stalled. Keep what
    /// it returns until the machine has moved.
    pub async fn copy_ahead(&self, name: &Name) -> Option<Arc<()>> {
        let status = self.status(name).filter(|it| it.gate.lock().is_some())?;
        let (mover, copy) = (self.movers.clone(), Arc::new(CopyAhead::default()));
        *status.copy_ahead.lock() = Arc::downgrade(&copy);
        status.updated.notify_one();
        let began = self.env.now();
        let is_moving = || {
            let queued_at = copy.rounds.lock().last.map(|(at, _)| at);
            let moved_at = status.progress.moved_at().max(queued_at.unwrap_or_default());
            // An owner that has not even begun is busy with something else.
            self.env.now()
                < if moved_at >= began { moved_at + REQUEST_DEADLINE } else { began + QUICK_ROUND }
        };
        while self.env.timeout(REVIEW_INTERVAL, copy.done.cancelled()).await.is_err()
            && status.gate.lock().is_some()
            && is_moving()
        {}
        Some(mover)
    }

    /// How much a guest may have left when it is stopped. Those that move together share what the link
    /// is trusted with, so that none is kept waiting by the others.
    pub(super) fn last_copy_pages(&self) -> usize {
        let movers = Arc::strong_count(&self.movers) - 1;
        (self.uploads.trusted_pages() / movers.max(1)).max(MIN_LAST_COPY_PAGES)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// How many rounds of these pages are made, if each takes so many seconds.
    fn rounds_made(rounds: &[std::ops::Range<u64>], seconds: u64) -> Option<usize> {
        let (mut made, mut now) = (Rounds::default(), Instant::default());
        let is_last = |pages: &std::ops::Range<u64>| {
            made.note_queued(&pages.clone().collect(), true, now);
            now = now + Duration::from_secs(seconds);
            made.is_enough(now)
        };
        rounds.iter().position(is_last).map(|index| index + 1)
    }

    #[test]
    fn copying_ends_after_a_quick_round_or_once_half_as_much_again_has_been_staged() {
        assert_eq!(rounds_made(&[0..100, 0..10], 1), Some(1));
        assert_eq!(rounds_made(&[0..100, 0..30, 0..10, 0..3], 5), None);
        assert_eq!(rounds_made(&[0..100, 0..40, 0..40, 0..40], 5), Some(3));
    }
}
