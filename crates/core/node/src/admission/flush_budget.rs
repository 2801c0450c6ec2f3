//! How much a host's root disks may hold that is not in the bucket, while the link to it is full.
//!
//! A write to a root disk is acknowledged at once, and must be in the bucket within a minute. No
//! share of a link can do that for guests which write faster than it carries. So their writes wait
//! while the disks together hold as much as can be flushed in time.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use roost_store::Limiter;
use roost_types::PAGE_BYTES;

use crate::tuning::admission::{FLUSH_BUDGET, UNBUDGETED_PAGES};

/// The unflushed pages of all this host's root disks. Clones share the count.
#[derive(Clone)]
pub(crate) struct FlushBudget {
    limiter: Limiter,
    pages: Arc<AtomicUsize>,
}

/// One root disk's part of the budget, which it gives back when it is dropped.
pub(crate) struct FlushCharge {
    budget: FlushBudget,
    pages: usize,
}

impl FlushBudget {
    pub fn new(limiter: Limiter) -> Self {
        Self { limiter, pages: Arc::default() }
    }

    pub fn charge(&self) -> FlushCharge {
        FlushCharge { budget: self.clone(), pages: 0 }
    }
}

impl FlushCharge {
    pub fn set(&mut self, pages: usize) {
        self.budget.pages.fetch_add(pages, Relaxed);
        self.budget.pages.fetch_sub(std::mem::replace(&mut self.pages, pages), Relaxed);
    }

    /// Whether this disk must be flushed before it takes more. One that holds little never must, so
    /// that a quiet machine does not wait for its busy neighbours.
    pub fn is_spent(&self) -> bool {
        let FlushBudget { limiter, pages } = &self.budget;
        let is_held = |max_bytes| (pages.load(Relaxed) * PAGE_BYTES) as u64 >= max_bytes;
        self.pages >= UNBUDGETED_PAGES
            && limiter.lately_full_link_carries(FLUSH_BUDGET).is_some_and(is_held)
    }
}

impl Drop for FlushCharge {
    fn drop(&mut self) {
        self.set(0);
    }
}
