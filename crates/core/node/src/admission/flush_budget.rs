//! How much a host's root disks may hold that is not in the bucket.
//!
//! A write to a root disk is acknowledged at once, and must be in the bucket within a minute. No
//! share of a link can do that for guests which write faster than it carries. So their writes wait
//! while the disks together hold as much as can be flushed in time. If the link is not known to
//! be full, it is measured before they hold more than it has been shown to carry.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use roost_store::{Bucket, Limiter, LinkGauge};
use roost_types::PAGE_BYTES;

use crate::tuning::admission::{
    FLUSH_BUDGET, UNBUDGETED_PAGES, UNMEASURED_CAPTURE_PAGES, UNMEASURED_LINK_PAGES,
};

/// The unflushed pages of all this host's root disks. Clones share the count.
#[derive(Clone)]
pub(crate) struct FlushBudget {
    limiter: Limiter,
    gauge: Arc<LinkGauge>,
    pages: Arc<AtomicUsize>,
}

/// One root disk's part of the budget, which it gives back when it is dropped.
pub(crate) struct FlushCharge {
    budget: FlushBudget,
    pages: usize,
}

impl FlushBudget {
    pub fn new(bucket: &Bucket) -> Self {
        let gauge = Arc::new(LinkGauge::new(bucket.clone()));
        Self { limiter: bucket.limiter().clone(), gauge, pages: Arc::default() }
    }

    /// Waits until it is known whether the link carries what the disks hold, before a disk that
    /// holds `disk_pages` takes more. A flush would show that too, but would void saved memory.
    pub async fn measure_link(&self, disk_pages: usize) {
        let pages = self.pages.load(Relaxed);
        if disk_pages >= UNBUDGETED_PAGES && pages >= UNMEASURED_LINK_PAGES {
            Box::pin(self.gauge.measure((pages * PAGE_BYTES) as u64, FLUSH_BUDGET)).await;
        }
    }

    /// Whether a capture of this size is more than the whole budget. The link is measured only for
    /// a large one, so that ordinary saves wait for no sample.
    pub async fn is_exceeded_by(&self, pages: usize) -> bool {
        let bytes = (pages * PAGE_BYTES) as u64;
        if pages >= UNMEASURED_CAPTURE_PAGES {
            Box::pin(self.gauge.measure(bytes, FLUSH_BUDGET)).await;
        }
        self.limiter.lately_full_link_carries(FLUSH_BUDGET).is_some_and(|budget| bytes > budget)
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
        let FlushBudget { limiter, pages, .. } = &self.budget;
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
