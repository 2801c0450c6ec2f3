//! Shares work that someone is waiting for among several threads.
//!
//! The caller works too, and other tasks get its thread after each piece. Helpers only make it
//! finish sooner: one that starts late finds nothing left, and nobody waits for it.

use std::num::NonZero;
use std::sync::{Arc, LazyLock};

use parking_lot::Mutex;
use tokio::sync::Notify;

/// Waking a thread takes about as long as a piece, so it must have a few to do.
const PIECES_PER_THREAD: usize = 3;
const MAX_HELPERS: usize = 7;

static SPARE_CORES: LazyLock<usize> =
    LazyLock::new(|| std::thread::available_parallelism().map_or(1, NonZero::get) - 1);

struct Job<Work> {
    work: Work,
    progress: Mutex<Progress>,
    finished: Notify,
}

struct Progress {
    unclaimed: std::ops::Range<usize>,
    unfinished: usize,
}

impl<Work: Fn(usize)> Job<Work> {
    /// Does a piece, and says whether there is another.
    fn advance(&self) -> bool {
        let Some(piece) = self.progress.lock().unclaimed.next() else { return false };
        (self.work)(piece);
        let mut progress = self.progress.lock();
        progress.unfinished -= 1;
        let (is_finished, has_more) = (progress.unfinished == 0, !progress.unclaimed.is_empty());
        drop(progress);
        if is_finished {
            self.finished.notify_one();
        }
        has_more
    }
}

/// Calls off the helpers when the caller has gone.
struct Foreman<Work>(Arc<Job<Work>>);

impl<Work> Drop for Foreman<Work> {
    fn drop(&mut self) {
        self.0.progress.lock().unclaimed = 0..0;
    }
}

/// Calls `work` once with each number below `pieces`. A piece
/// should take about 100 µs. If this is dropped, pieces that have begun are finished, and no others.
pub async fn share(pieces: usize, work: impl Fn(usize) + Send + Sync + 'static) {
    if pieces == 0 {
        return;
    }
    let progress = Progress { unclaimed: 0..pieces, unfinished: pieces };
    let foreman =
        Foreman(Arc::new(Job { work, progress: Mutex::new(progress), finished: Notify::new() }));
    let helpers = (pieces - 1) / PIECES_PER_THREAD;
    for _ in 0..helpers.min(MAX_HELPERS).min(*SPARE_CORES) {
        let job = foreman.0.clone();
        tokio::task::spawn_blocking(move || while job.advance() {});
    }
    while foreman.0.advance() {
        tokio::task::yield_now().await;
    }
    foreman.0.finished.notified().await;
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

    use super::*;

    #[tokio::test]
    async fn every_piece_is_done_once_before_it_returns() {
        for pieces in 0..200 {
            let done = Arc::new(Mutex::new(Vec::new()));
            let noted = done.clone();
            share(pieces, move |piece| {
                std::thread::yield_now();
                noted.lock().push(piece);
            })
            .await;
            let mut done = done.lock().clone();
            done.sort_unstable();
            assert!(done.into_iter().eq(0..pieces));
        }
    }

    #[tokio::test]
    async fn helpers_stop_when_the_caller_has_gone() {
        let done = Arc::new(AtomicUsize::new(0));
        let counted = done.clone();
        let mut sharing = Box::pin(share(10_000, move |_| {
            std::thread::sleep(std::time::Duration::from_millis(1));
            counted.fetch_add(1, SeqCst);
        }));
        assert!(futures::poll!(&mut sharing).is_pending());
        drop(sharing);
        let at_the_drop = done.load(SeqCst);
        while Arc::strong_count(&done) > 1 {
            tokio::task::yield_now().await;
        }
        assert!(done.load(SeqCst) <= at_the_drop + MAX_HELPERS);
    }
}
