//! Blank guests made ahead of need, so that a wake does not wait for a fork.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::task::JoinHandle;

use super::nursery::{Blank, Nursery};

/// Spares are replaced several at a time: after the first fork, the threads and the caches are warm.
/// That is done when half have gone, or else after this long.
const BATCH_WINDOW: Duration = Duration::from_millis(250);
/// And then only once the wake that took the last is likely to be over, and not in its way.
const REPLACE_AFTER: Duration = Duration::from_millis(3);
/// Unless half went this quickly, for the rest would then be gone too.
const RUSH: Duration = Duration::from_millis(12);
/// The pause after a guest could not be made.
const RETRY_AFTER: Duration = Duration::from_secs(1);

/// A few blank guests. They go when this does.
pub struct Spares {
    shelf: Arc<Shelf>,
    restocking: JoinHandle<()>,
}

#[derive(Default)]
struct Shelf {
    /// The oldest first: a new one may still be getting ready.
    blanks: Mutex<VecDeque<Blank>>,
    taken: Notify,
    half_gone: Notify,
    full: usize,
}

impl Shelf {
    fn is_half_gone(&self) -> bool {
        self.blanks.lock().len() <= self.full / 2
    }

    fn count_living(&self) -> usize {
        let mut blanks = self.blanks.lock();
        blanks.retain(|blank| blank.process.is_alive());
        blanks.len()
    }
}

impl Spares {
    pub fn keep(count: usize, nursery: Arc<Nursery>) -> Self {
        let shelf = Arc::new(Shelf { full: count, ..Shelf::default() });
        Self { restocking: tokio::spawn(restock(shelf.clone(), nursery)), shelf }
    }

    /// A guest that has run no machine, unless a burst of wakes has had them all.
    pub fn take(&self) -> Option<Blank> {
        let mut blanks = std::iter::from_fn(|| self.shelf.blanks.lock().pop_front());
        let blank = blanks.find(|blank| blank.process.is_alive());
        // Not before: the shelf might be found full, and then be left short.
        self.shelf.taken.notify_one();
        if self.shelf.is_half_gone() {
            self.shelf.half_gone.notify_one();
        }
        blank
    }
}

impl Drop for Spares {
    fn drop(&mut self) {
        self.restocking.abort();
    }
}

async fn restock(shelf: Arc<Shelf>, nursery: Arc<Nursery>) {
    loop {
        let missing = shelf.full.saturating_sub(shelf.count_living());
        let mut hatching: FuturesUnordered<_> = (0..missing).map(|_| nursery.hatch()).collect();
        let mut has_failed = false;
        while let Some(hatched) = hatching.next().await {
            match hatched {
                Ok(blank) => shelf.blanks.lock().push_back(blank),
                // A wake that meets the same trouble will report it.
                Err(_) => has_failed = true,
            }
        }
        if has_failed {
            tokio::time::sleep(RETRY_AFTER).await;
            continue;
        }
        shelf.taken.notified().await;
        let half_gone = async {
            while !shelf.is_half_gone() {
                shelf.half_gone.notified().await;
            }
        };
        let first_taken = Instant::now();
        let _ = tokio::time::timeout(BATCH_WINDOW, half_gone).await;
        if first_taken.elapsed() > RUSH {
            tokio::time::sleep(REPLACE_AFTER).await;
        }
    }
}
