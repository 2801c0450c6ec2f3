//! The root disk, and how much of it a crash would lose.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use roost_chunks::{Frozen, InUse, PageRun, Space};
use roost_driver::{Disk, DiskError};
use roost_types::{Env, Instant};
use tokio::sync::Notify;

use crate::admission::{FlushBudget, FlushCharge};
use crate::tuning::admission::FLUSH_BUDGET_INTERVAL;
use crate::tuning::machine::{
    COMMIT_AT_PAGES, FLUSH_AFTER, FLUSH_ALONE_AFTER, FLUSH_ALONE_AT_PAGES, MAX_UNSAVED_PAGES,
    OVERDUE_AFTER,
};

/// The root disk. Writes are acknowledged at once, and become durable with the next commit.
pub struct RootDisk {
    env: Env,
    pub(super) space: Space,
    unflushed: Mutex<Unflushed>,
    is_filling: Notify,
    flushed: Notify,
    /// Counts the waivers of the budget, as its other references.
    waivers: Arc<()>,
}

/// What a crash would lose of a root disk.
struct Unflushed {
    writes: u64,
    /// No write older than this is missing from the bucket.
    since: Option<Instant>,
    charge: FlushCharge,
}

/// A root disk at one moment.
#[derive(Clone)]
pub struct FrozenDisk {
    pub frozen: Frozen,
    disk: Arc<RootDisk>,
    /// See [`RootDisk::writes`].
    pub writes: u64,
    at: Instant,
}

impl RootDisk {
    pub(super) fn new(env: Env, space: Space, budget: &FlushBudget) -> Self {
        Self {
            env,
            space,
            unflushed: Mutex::new(Unflushed { writes: 0, since: None, charge: budget.charge() }),
            is_filling: Notify::new(),
            flushed: Notify::new(),
            waivers: Arc::default(),
        }
    }

    pub fn freeze(self: &Arc<Self>) -> FrozenDisk {
        let unflushed = self.unflushed.lock();
        let (writes, at) = (unflushed.writes, self.env.now());
        FrozenDisk { frozen: self.space.freeze(), disk: self.clone(), writes, at }
    }

    pub fn in_use(&self) -> InUse {
        self.space.in_use()
    }

    /// How many writes it has taken.
    pub fn writes(&self) -> u64 {
        self.unflushed.lock().writes
    }

    pub fn is_dirty(&self) -> bool {
        self.unflushed.lock().since.is_some()
    }

    pub fn needs_flush(&self, now: Instant) -> bool {
        self.has_unflushed(now, FLUSH_AFTER, COMMIT_AT_PAGES)
    }

    /// Whether its flush can no longer wait for the guest's memory.
    pub fn needs_flush_at_once(&self, now: Instant) -> bool {
        self.has_unflushed(now, FLUSH_ALONE_AFTER, FLUSH_ALONE_AT_PAGES)
    }

    fn has_unflushed(&self, now: Instant, age: Duration, pages: usize) -> bool {
        let since = self.unflushed.lock().since;
        let is_much = || self.space.unsaved_pages() >= pages || self.is_full();
        since.is_some_and(|since| now - since >= age || is_much())
    }

    /// Whether writes wait for a flush, because no more can be held or be flushed in time.
    pub fn is_full(&self) -> bool {
        self.space.unsaved_pages() >= MAX_UNSAVED_PAGES
            || Arc::strong_count(&self.waivers) == 1 && self.unflushed.lock().charge.is_spent()
    }

    /// Lets writes pass the host's budget while this is kept, for a guest that cannot be flushed.
    pub fn waive_budget(&self) -> Arc<()> {
        self.waivers.clone()
    }

    /// Completes once the oldest write that is unflushed now is due to be flushed, if there is one.
    pub async fn flush_due(&self) {
        let since = self.unflushed.lock().since;
        match since {
            Some(since) => self.env.sleep_until(since + FLUSH_AFTER).await,
            None => std::future::pending().await,
        }
    }

    /// Whether an answer given now could be followed by a loss of more than was promised.
    pub fn is_overdue(&self, now: Instant) -> bool {
        self.unflushed.lock().since.is_some_and(|since| now - since >= OVERDUE_AFTER)
    }

    /// Completes when a guest has written enough for an early flush.
    pub async fn filling(&self) {
        self.is_filling.notified().await;
    }
}

impl FrozenDisk {
    pub fn unsaved_pages(&self) -> usize {
        self.disk.space.unsaved_pages()
    }

    /// Whether it has writes that an `earlier` moment of the same disk lacks.
    pub fn is_newer_than(&self, earlier: &Self) -> bool {
        Arc::ptr_eq(&self.disk, &earlier.disk) && self.writes > earlier.writes
    }

    /// The age of the oldest write that is not in the bucket.
    pub fn unflushed_for(&self) -> Duration {
        let since = self.disk.unflushed.lock().since;
        since.map_or(Duration::ZERO, |since| self.disk.env.now() - since)
    }

    /// Notes that this moment's contents are in the bucket.
    pub fn mark_durable(&self) {
        let mut unflushed = self.disk.unflushed.lock();
        unflushed.since = unflushed
            .since
            .filter(|_| unflushed.writes > self.writes)
            .map(|since| since.max(self.at));
        unflushed.charge.set(self.disk.space.unsaved_pages());
        self.disk.flushed.notify_waiters();
    }
}

#[async_trait]
impl Disk for RootDisk {
    fn pages(&self) -> u64 {
        self.space.pages()
    }

    async fn read(&self, runs: &[PageRun], out: &mut [u8]) -> Result<(), DiskError> {
        Ok(self.space.read_or_stall(runs, out).await?)
    }

    async fn write(&self, first: u64, data: &[u8]) -> Result<(), DiskError> {
        loop {
            let flushed = self.flushed.notified();
            let is_full = self.is_full();
            if is_full || self.space.unsaved_pages() >= COMMIT_AT_PAGES {
                self.is_filling.notify_one();
            }
            if !is_full {
                break;
            }
            // The flushes of other disks make room too.
            let _ = self.env.timeout(FLUSH_BUDGET_INTERVAL, flushed).await;
        }
        let mut unflushed = self.unflushed.lock();
        unflushed.writes += 1;
        unflushed.since.get_or_insert(self.env.now());
        self.space.write(first, data);
        unflushed.charge.set(self.space.unsaved_pages());
        Ok(())
    }

    async fn sync(&self) -> Result<(), DiskError> {
        Ok(())
    }
}
