//! What a guest has done with its pages, from capture to capture. There is no I/O here.
//!
//! The page tables say only that a page was used or written at some time since the mapping was
//! last emptied. The ledger tells which have changed since the last capture, and which are idle.

use std::collections::HashMap;

use roost_chunks::PageSet;
use roost_types::PAGE_BYTES;

use crate::tuning::{MAX_CORE_PAGES, MIN_IDLE_PAGES, RECENT_CAPTURES};

#[derive(Default)]
pub struct Ledger {
    captures: u64,
    pages: HashMap<u64, Entry>,
    /// What the first wake used. A later read of a mapped page leaves no trace, so these stand for
    /// the pages that every wake reads.
    core: PageSet,
}

struct Entry {
    /// The last capture at which the page was new or had changed.
    active_at: u64,
    /// The hash of what was last saved, if the guest has written the page.
    saved: Option<blake3::Hash>,
}

/// What one capture found.
pub struct Usage {
    /// Every page that is mapped.
    pub used: PageSet,
    /// Those that the next wake is likely to need.
    pub recent: PageSet,
    /// Those that QEMU has copied since the last capture.
    pub copied: PageSet,
}

impl Usage {
    pub fn used_bytes(&self) -> u64 {
        count(&self.used) * PAGE_BYTES as u64
    }

    /// Whether so many pages are idle that emptying the mapping is worth the faults that follow.
    pub fn is_bloated(&self) -> bool {
        let (used, recent) = (count(&self.used), count(&self.recent));
        used.saturating_sub(recent) >= MIN_IDLE_PAGES.max(recent / 2)
    }
}

pub fn count(pages: &PageSet) -> u64 {
    pages.runs().iter().map(|run| run.end - run.start).sum()
}

impl Ledger {
    /// Begins a capture, which finds that these pages are `used`, and some of them `written`.
    /// Returns those that were not written at the last one.
    pub fn begin(&mut self, used: &PageSet, written: &PageSet) -> PageSet {
        self.captures += 1;
        if self.captures == 1 && count(used) <= MAX_CORE_PAGES {
            self.core = used.clone();
        }
        for page in used.runs().into_iter().flatten() {
            self.pages.entry(page).or_insert(Entry { active_at: self.captures, saved: None });
        }
        let is_new = |page: &u64| self.pages.get(page).is_some_and(|it| it.saved.is_none());
        written.runs().into_iter().flatten().filter(is_new).collect()
    }

    /// Whether a written page differs from what was last saved. If so, the caller must save it.
    pub fn has_changed(&mut self, page: u64, contents: &[u8]) -> bool {
        let saved = Some(blake3::hash(contents));
        let has_changed = self.pages.get(&page).is_none_or(|entry| entry.saved != saved);
        if has_changed {
            self.pages.insert(page, Entry { active_at: self.captures, saved });
        }
        has_changed
    }

    /// The pages among `used` that the next wake is likely to need.
    pub fn recent(&self, used: &PageSet) -> PageSet {
        let is_active = |entry: &Entry| self.captures - entry.active_at < RECENT_CAPTURES;
        let is_recent =
            |page: &u64| self.core.contains(*page) || self.pages.get(page).is_some_and(is_active);
        used.runs().into_iter().flatten().filter(is_recent).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_page_is_saved_whenever_it_differs_from_the_last_save() {
        let mut ledger = Ledger::default();
        let saves = [0, 0, 1, 1, 0].map(|byte| ledger.has_changed(7, &[byte]));
        assert_eq!(saves, [true, false, true, false, true]);
    }

    #[test]
    fn what_one_later_wake_touched_becomes_idle() {
        let (mut ledger, none) = (Ledger::default(), PageSet::default());
        ledger.begin(&(0..10).collect(), &none);
        let used: PageSet = (0..100).collect();
        for wake in 0..=RECENT_CAPTURES {
            ledger.begin(&used, &none);
            ledger.has_changed(50, &wake.to_le_bytes());
            let expected = if wake < RECENT_CAPTURES { 100 } else { 11 };
            assert_eq!(count(&ledger.recent(&used)), expected);
        }
    }
}
