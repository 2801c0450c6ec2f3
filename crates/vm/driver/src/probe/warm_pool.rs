//! Unassigned guests that are forked ahead of need, so that a wake does not wait for a fork.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Instant;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::task::JoinHandle;

use super::zygote::{Spawner, UnassignedGuest};
use crate::tuning::{REFILL_DELAY, REFILL_INTERVAL, WAKE_BURST};

/// A few unassigned guests. Dropping the pool kills them.
pub struct WarmPool {
    shared: Arc<Shared>,
    refilling: JoinHandle<()>,
}

#[derive(Default)]
struct Shared {
    /// The oldest first: a new one may still be getting ready.
    guests: Mutex<VecDeque<UnassignedGuest>>,
    taken: Notify,
    half_gone: Notify,
    capacity: usize,
}

impl Shared {
    fn is_half_gone(&self) -> bool {
        self.guests.lock().len() <= self.capacity / 2
    }

    fn count_living(&self) -> usize {
        let mut guests = self.guests.lock();
        guests.retain(|guest| guest.process.is_alive());
        guests.len()
    }
}

impl WarmPool {
    pub fn new(count: usize, spawner: Arc<Spawner>) -> Self {
        let shared = Arc::new(Shared { capacity: count, ..Shared::default() });
        Self { refilling: tokio::spawn(refill(shared.clone(), spawner)), shared }
    }

    /// A guest that has run no machine, unless a burst of wakes has had them all.
    pub fn take(&self) -> Option<UnassignedGuest> {
        let mut guests = std::iter::from_fn(|| self.shared.guests.lock().pop_front());
        let guest = guests.find(|guest| guest.process.is_alive());
        // Were the refill told before the guest is taken, it might find the pool full and leave it
        // short.
        self.shared.taken.notify_one();
        if self.shared.is_half_gone() {
            self.shared.half_gone.notify_one();
        }
        guest
    }
}

impl Drop for WarmPool {
    fn drop(&mut self) {
        self.refilling.abort();
    }
}

async fn refill(shared: Arc<Shared>, spawner: Arc<Spawner>) {
    loop {
        let missing = shared.capacity.saturating_sub(shared.count_living());
        let mut forks: FuturesUnordered<_> = (0..missing).map(|_| spawner.fork()).collect();
        let mut has_failed = false;
        while let Some(forked) = forks.next().await {
            match forked {
                Ok(guest) => shared.guests.lock().push_back(guest),
                // The error is dropped, because a wake that meets the same trouble will report it.
                Err(_) => has_failed = true,
            }
        }
        if has_failed {
            tokio::time::sleep(REFILL_INTERVAL).await;
            continue;
        }
        shared.taken.notified().await;
        let half_gone = async {
            while !shared.is_half_gone() {
                shared.half_gone.notified().await;
            }
        };
        let first_taken = Instant::now();
        let _ = tokio::time::timeout(REFILL_INTERVAL, half_gone).await;
        if first_taken.elapsed() > WAKE_BURST {
            tokio::time::sleep(REFILL_DELAY).await;
        }
    }
}
