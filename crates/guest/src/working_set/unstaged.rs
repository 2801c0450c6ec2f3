//! The working set of a guest for which nothing can be staged, such as Linux under QEMU.
//!
//! There the kernel maps a page's installed neighbours along with it, so they all seem used. Only a
//! page that is left out gives a true sign, at the price of a slow fault. It is still fetched with
//! the rest, so to be doubted costs a page no trip to the bucket.

use roost_chunks::PageRun;

use super::{AUDIT_GROUP_PAGES, MAX_PAGES, Standing, WorkingSet, scatter};
use crate::pages::{PageSet, runs_of};

/// A trusted page is left out at one wake in this many.
const AUDIT_EVERY_WAKES: u64 = 16;
/// A doubted page is forgotten within this many wakes. A kernel's timers use some pages only now
/// and then, and each that a cold wake lacks is a round trip.
const FORGET_EVERY_WAKES: u64 = 16;

impl WorkingSet {
    /// The pages to install.
    pub fn plan_unstaged(&self) -> Vec<PageRun> {
        let installed = self.pages.iter().filter(|&&(page, standing)| match standing {
            Standing::Guess | Standing::Doubted => false,
            Standing::New | Standing::Trusted => !self.has_turn(page, AUDIT_EVERY_WAKES, 0),
        });
        runs_of(installed.map(|(page, _)| *page))
    }

    /// The set for the next wake, given the pages that seemed to be `used` at this one.
    pub fn learn_unstaged(&self, used: &PageSet) -> Self {
        let used_pages = used.runs().into_iter().flatten().map(|page| (page, Standing::Trusted));
        // Just before its audit, and so as long as can be after that has made it doubted.
        let is_kept = |page| !used.contains(page) && !self.has_turn(page, FORGET_EVERY_WAKES, 1);
        let unused = self.pages.iter().filter(|(page, _)| is_kept(*page));
        let doubted = unused.map(|&(page, _)| (page, Standing::Doubted));
        let mut pages: Vec<_> = used_pages.chain(doubted).take(MAX_PAGES).collect();
        pages.sort_unstable_by_key(|(page, _)| *page);
        Self { pages, wakes: self.wakes.wrapping_add(1), drift_wakes: 0 }
    }

    /// Whether a page's turn, which comes once in `every` wakes, is so many wakes ahead.
    fn has_turn(&self, page: u64, every: u64, ahead: u64) -> bool {
        let turn = scatter(page / AUDIT_GROUP_PAGES) >> 40;
        (turn + u64::from(self.wakes) + ahead).is_multiple_of(every)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// Returns how many pages were installed, how many more were read, and how many of those were
    /// not even fetched.
    fn wake(set: &mut WorkingSet, reads: &BTreeSet<u64>) -> (usize, usize, usize) {
        let installed: BTreeSet<u64> =
            set.plan_unstaged().iter().flat_map(PageRun::pages).collect();
        let fetched = set.plan().map(|(page, _)| page).collect();
        let around = |page: &u64| installed.range(page / 16 * 16..page / 16 * 16 + 16);
        let seen = reads.iter().flat_map(around).chain(reads).copied().collect();
        let (runs, history) = set.learn_unstaged(&seen).save();
        *set = WorkingSet::load(&runs, &history, 1 << 20);
        (installed.len(), (reads - &installed).len(), (reads - &fetched).len())
    }

    #[test]
    fn neighbours_that_only_seem_used_are_dropped_and_pages_that_are_seldom_used_are_kept() {
        let (mut set, all) = (WorkingSet::default(), (0..8000).collect());
        let often: BTreeSet<u64> = (0..8000).step_by(10).collect();
        let seldom = &often | &(9000..9100).collect();
        wake(&mut set, &(&all | &seldom));
        let wakes: Vec<_> =
            (1..=160).map(|n| wake(&mut set, if n % 4 == 0 { &seldom } else { &often })).collect();
        for &(installed, faults, _) in &wakes[20..] {
            assert!(installed <= 900 && faults <= 200, "{installed}, {faults}");
        }
        assert!(set.plan().count() <= 900);
        assert!(wakes[20..].iter().map(|wake| wake.2).sum::<usize>() <= 35 * 100 / 4);
    }
}
