//! Blank guests made ahead of need, so that a wake does not wait for a fork.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::task::JoinHandle;

use super::nursery::{Blank, Nursery};

/// A spare is replaced once the wake that took it is likely to be over, and not in its way.
const REPLACE_AFTER: Duration = Duration::from_millis(3);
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
}

impl Shelf {
    fn count_living(&self) -> usize {
        let mut blanks = self.blanks.lock();
        blanks.retain(|blank| blank.process.is_alive());
        blanks.len()
    }
}

impl Spares {
    pub fn keep(count: usize, nursery: Arc<Nursery>) -> Self {
        let shelf = Arc::new(Shelf::default());
        Self { restocking: tokio::spawn(restock(shelf.clone(), count, nursery)), shelf }
    }

    /// A guest that has run no machine, unless a burst of wakes has had them all.
    pub fn take(&self) -> Option<Blank> {
        let mut blanks = std::iter::from_fn(|| self.shelf.blanks.lock().pop_front());
        let blank = blanks.find(|blank| blank.process.is_alive());
        // Not before: the shelf might be found full, and then be left short.
        self.shelf.taken.notify_one();
        blank
    }
}

impl Drop for Spares {
    fn drop(&mut self) {
        self.restocking.abort();
    }
}

async fn restock(shelf: Arc<Shelf>, count: usize, nursery: Arc<Nursery>) {
    loop {
        while shelf.count_living() < count {
            match nursery.hatch().await {
                Ok(blank) => shelf.blanks.lock().push_back(blank),
                // A wake that meets the same trouble will report it.
                Err(_) => tokio::time::sleep(RETRY_AFTER).await,
            }
        }
        shelf.taken.notified().await;
        tokio::time::sleep(REPLACE_AFTER).await;
    }
}
