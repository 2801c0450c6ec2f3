//! Spreads work that a caller is waiting for over tokio's pool of blocking threads.
//!
//! The caller works too, and other tasks get its thread after each piece. Helpers only make it
//! finish sooner: one that starts late finds nothing left, and nobody waits for it.

use std::num::NonZero;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::tuning::{LAST_PIECES_SPIN, MAX_HELPERS, PIECES_PER_THREAD};

static OTHER_CORES: LazyLock<usize> =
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

/// Cancels the pieces that have not begun, when the caller's future is dropped.
struct CancelOnDrop<Work>(Arc<Job<Work>>);

impl<Work> Drop for CancelOnDrop<Work> {
    fn drop(&mut self) {
        self.0.progress.lock().unclaimed = 0..0;
    }
}

/// Calls `work` once with each number below `pieces`. A piece should take about 70 µs. If this is
/// dropped, pieces that have begun are finished, and no others.
///
/// A helper does `background` afterwards, since it is awake anyway. If there is none, the caller
/// does.
pub async fn for_each(
    pieces: usize,
    work: impl Fn(usize) + Send + Sync + 'static,
    background: impl FnOnce() + Send + 'static,
) {
    if pieces == 0 {
        return;
    }
    let progress = Progress { unclaimed: 0..pieces, unfinished: pieces };
    let guard = CancelOnDrop(Arc::new(Job {
        work,
        progress: Mutex::new(progress),
        finished: Notify::new(),
    }));
    let (helpers, mut background) = ((pieces - 1) / PIECES_PER_THREAD, Some(background));
    for _ in 0..helpers.min(MAX_HELPERS).min(*OTHER_CORES) {
        let (job, background) = (guard.0.clone(), background.take());
        tokio::task::spawn_blocking(move || {
            while job.advance() {}
            drop(job);
            stop_preempting();
            background.into_iter().for_each(|background| background());
        });
    }
    while guard.0.advance() {
        tokio::task::yield_now().await;
    }
    background.into_iter().for_each(|background| background());
    spin_for(LAST_PIECES_SPIN, guard.0.finished.notified()).await;
}

/// Makes this thread `SCHED_BATCH`, so that it preempts no other when it is woken. The kernel often
/// wakes a helper on its caller's core, and the caller would lose that core before it had woken the
/// other helpers.
///
/// Only helpers can afford this: on a computer with no idle core, they now start late.
#[allow(unsafe_code)]
fn stop_preempting() {
    // SAFETY: the one pointer is to the structure that the call takes. If it is refused, nothing
    // changes.
    unsafe {
        if libc::sched_getscheduler(0) == libc::SCHED_OTHER {
            libc::sched_setscheduler(0, libc::SCHED_BATCH, &std::mem::zeroed());
        }
    }
}

/// Waits for `event`, and for the first `limit` keeps the thread from sleeping, since to wake it
/// would take about as long. Other tasks run meanwhile.
pub async fn spin_for<T>(limit: Duration, event: impl Future<Output = T>) -> T {
    let (mut event, give_up) = (std::pin::pin!(event), Instant::now() + limit);
    while Instant::now() < give_up {
        tokio::select! {
            biased;
            output = &mut event => return output,
            () = tokio::task::yield_now() => {}
        }
    }
    event.await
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
            let work = move |piece| {
                std::thread::yield_now();
                noted.lock().push(piece);
            };
            let (background, background_done) = tokio::sync::oneshot::channel();
            for_each(pieces, work, || background.send(()).unwrap()).await;
            let mut done = done.lock().clone();
            done.sort_unstable();
            assert!(done.into_iter().eq(0..pieces));
            assert_eq!(background_done.await.is_ok(), pieces > 0);
        }
    }

    #[tokio::test]
    async fn helpers_stop_when_the_caller_has_gone() {
        let done = Arc::new(AtomicUsize::new(0));
        let counted = done.clone();
        let work = move |_| {
            std::thread::sleep(std::time::Duration::from_millis(1));
            counted.fetch_add(1, SeqCst);
        };
        let mut sharing = Box::pin(for_each(10_000, work, || ()));
        assert!(futures::poll!(&mut sharing).is_pending());
        drop(sharing);
        let at_the_drop = done.load(SeqCst);
        while Arc::strong_count(&done) > 1 {
            tokio::task::yield_now().await;
        }
        assert!(done.load(SeqCst) <= at_the_drop + MAX_HELPERS);
    }
}
