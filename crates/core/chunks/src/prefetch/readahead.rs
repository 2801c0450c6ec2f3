//! Which pages to read along with one that a running guest has missed. There is no I/O here.

use std::collections::BTreeSet;
use std::ops::Range;

use crate::tuning::{BATCH_PAGES, MAX_READAHEAD_PAGES, NEIGHBOUR_PAGES, READ_CHUNKS};
use crate::{PageRun, PageSet};

/// Readahead that grows while a guest reads in order, for a driver that sees each of its faults.
#[derive(Default)]
pub struct Readahead {
    /// The pages brought in for the last fault.
    window: Range<u64>,
    /// That window, and the pages of all the faults that led up to them without a gap.
    sweep: Range<u64>,
}

impl Readahead {
    /// The most pages that are given to a guest for one fault.
    pub const MAX_WINDOW_PAGES: u64 = BATCH_PAGES as u64;

    /// The pages to give the guest for a fault on `page`: some around it, and twice as many each
    /// time that the guest runs off their end. None but `page` itself has been `given` before.
    pub fn window_for(&self, page: u64, given: &PageSet, memory_pages: u64) -> Range<u64> {
        let doubled = 2 * (self.window.end - self.window.start);
        let more = doubled.clamp(u64::from(NEIGHBOUR_PAGES), Self::MAX_WINDOW_PAGES) - 1;
        let (below, above) = match page {
            _ if page == self.window.end => (0, more),
            _ if page + 1 == self.window.start => (more, 0),
            _ => (0, u64::from(NEIGHBOUR_PAGES) - 1),
        };
        let missing = |page: &u64| !given.contains(*page);
        let below = (page.saturating_sub(below)..page).rev().take_while(missing).count();
        let above = (page + 1..memory_pages.min(page + 1 + above)).take_while(missing).count();
        page - below as u64..page + 1 + above as u64
    }

    /// The pages to fetch into the cache, if a fault on `page` carries on a long sweep: as many
    /// again as it has covered. The guest then waits once for much, and not often for little.
    pub fn ahead_of(&self, page: u64, memory_pages: u64) -> Option<PageRun> {
        let reach = (self.sweep.end - self.sweep.start).min(MAX_READAHEAD_PAGES);
        let Range { start, end } = match page {
            _ if page == self.sweep.end => page..memory_pages.min(page + reach),
            _ if page + 1 == self.sweep.start => (page + 1).saturating_sub(reach)..page + 1,
            _ => return None,
        };
        Some(PageRun { first: start, count: (end - start) as u32 })
            .filter(|_| end - start > 2 * u64::from(NEIGHBOUR_PAGES))
    }

    /// Notes that the guest has been given `window`.
    pub fn advance(&mut self, window: Range<u64>) {
        self.sweep = match &self.sweep {
            sweep if sweep.end == window.start => sweep.start..window.end,
            sweep if sweep.start == window.end => window.start..sweep.end,
            _ => window.clone(),
        };
        self.window = window;
    }
}

/// Readahead in fixed windows, each read once, for a guest whose own kernel already reads ahead.
#[derive(Default)]
pub struct AlignedWindows(BTreeSet<u64>);

impl AlignedWindows {
    /// The window around `page` in a space of so many `pages`, unless it has been taken before.
    pub fn take(&mut self, page: u64, pages: u64) -> Option<PageRun> {
        let first = page - page % u64::from(READ_CHUNKS);
        let count = u64::from(READ_CHUNKS).min(pages - first) as u32;
        self.0.insert(first).then_some(PageRun { first, count })
    }
}
