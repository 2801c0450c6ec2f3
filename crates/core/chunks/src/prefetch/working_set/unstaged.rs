//! The working set of a guest for which nothing can be staged, as for Linux under QEMU.
//!
//! There the kernel maps an installed page at its first use, and no other along with it, since writes
//! are tracked. So the page tables show just what was used, and no page need be sampled.
//!
//! A page has to earn its place: it is a *candidate* until it faults a second time. That keeps out the
//! objects of a heap that requests use at random, each of which would cost a cold wake a read. A page
//! that has gone unused is no longer installed, but for a while it is still fetched with the rest.

use serde::{Deserialize, Serialize};

use super::{Confidence, WorkingSet, add_new};
use crate::prefetch::Forecast;
use crate::tuning::{
    CANDIDATE_WAKES, CLUMP_PAGES, HARMLESS_CLUMPS, LIKELY_CLUMP_RATIO, MAX_LIKELY_CLUMPS,
    MAX_WORKING_SET_PAGES, NEAR_PAGES, PROBATION_WAKES, REMEMBERED_PAGES, REMEMBERED_WAKES,
};
use crate::{PageRun, PageSet, runs_of};

/// What a guest has lately used outside its set. It is only ever a hint.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Surprises {
    /// In how many places of its memory the last wake did so.
    clumps: u32,
    /// The candidates of each of the last wakes, newest first. Each page is given by its distance
    /// from the one before.
    candidates: Vec<Vec<u64>>,
}

impl Surprises {
    /// What the guest would miss, if its next wake were cold and went like its last.
    pub fn forecast(&self) -> Forecast {
        Forecast { misses: self.clumps.saturating_sub(HARMLESS_CLUMPS).into() }
    }

    /// The pages outside its set that the guest may well use. They are the clumps in which it has lately
    /// used several times as many as in most, such as the hot part of a heap.
    pub fn likely(&self) -> PageSet {
        let pages = Vec::from_iter(self.of_wakes(REMEMBERED_WAKES).iter());
        let mut clumps = Vec::from_iter(pages.chunk_by(|a, b| a / CLUMP_PAGES == b / CLUMP_PAGES));
        clumps.sort_by_key(|clump| std::cmp::Reverse(clump.len()));
        let usual = clumps.get(clumps.len() / 2).map_or(0, |clump| clump.len());
        clumps.retain(|clump| clump.len() >= LIKELY_CLUMP_RATIO * usual);
        let firsts =
            clumps.iter().take(MAX_LIKELY_CLUMPS).map(|clump| clump[0] / CLUMP_PAGES * CLUMP_PAGES);
        firsts.flat_map(|first| first..first.saturating_add(CLUMP_PAGES)).collect()
    }

    fn candidates(&self) -> PageSet {
        self.of_wakes(CANDIDATE_WAKES)
    }

    fn of_wakes(&self, wakes: usize) -> PageSet {
        let pages = self.candidates.iter().take(wakes).flat_map(|steps| {
            steps.iter().scan(0u64, |page, step| {
                *page = page.checked_add(*step).filter(|page| *page < u64::MAX)?;
                Some(*page)
            })
        });
        pages.collect()
    }

    fn after(&self, unforeseen: &PageSet, candidates: &PageSet) -> Self {
        let mut last = 0;
        let newest = candidates.iter().map(|page| page - std::mem::replace(&mut last, page));
        let newest = Vec::from_iter(newest.take(MAX_WORKING_SET_PAGES / CANDIDATE_WAKES));
        let mut remembered = newest.len();
        let older = (1..REMEMBERED_WAKES).zip(&self.candidates).map_while(|(age, pages)| {
            remembered += pages.len();
            (age < CANDIDATE_WAKES || remembered <= REMEMBERED_PAGES).then(|| pages.clone())
        });
        let mut clumps = Vec::from_iter(unforeseen.iter().map(|it| it / CLUMP_PAGES));
        clumps.dedup();
        Self {
            clumps: clumps.len() as u32,
            candidates: [newest].into_iter().chain(older).collect(),
        }
    }
}

impl WorkingSet {
    /// The pages to install in a guest for which nothing can be staged.
    pub fn plan_unstaged(&self) -> Vec<PageRun> {
        let was_used = |level| matches!(level, Confidence::New | Confidence::Trusted);
        runs_of(self.pages.iter().filter(|(_, level)| was_used(*level)).map(|(page, _)| *page))
    }

    /// Such a guest's set for the next wake, given the pages that were `used` at this one.
    pub fn learn_unstaged(&self, used: &PageSet, surprises: &Surprises) -> (Self, Surprises) {
        let mut pages = self.survivors(|page, level| match level {
            Confidence::Guess => None,
            Confidence::New if used.contains(page) && !self.is_due(page, PROBATION_WAKES, 0) => {
                Some(level)
            }
            _ if used.contains(page) => Some(Confidence::Trusted),
            Confidence::New => None,
            // A kernel's timers use some pages only now and then, so these go one by one.
            _ if self.is_due(page, PROBATION_WAKES, 1) => None,
            _ => Some(Confidence::Doubted),
        });
        let unforeseen = used.without(&self.pages.iter().map(|(page, _)| *page).collect());
        let mut candidates = unforeseen.without(&surprises.candidates());
        let proven = unforeseen.without(&candidates).iter().map(|it| (it, Confidence::Trusted));
        pages.extend(proven.take(MAX_WORKING_SET_PAGES - pages.len()));
        // So many at once are a new kind of work, whose next wake should not fault on them all.
        if 2 * candidates.len() >= pages.len() {
            // A long run is more likely a heap that was being filled, and readahead serves it well.
            let mut runs = candidates.runs();
            runs.retain(|run| run.end - run.start < NEAR_PAGES);
            candidates.subtract(&runs.iter().cloned().flatten().collect());
            add_new(&mut pages, runs);
        }
        pages.sort_unstable_by_key(|(page, _)| *page);

        let kept: PageSet = pages.iter().map(|(page, _)| *page).collect();
        let once_proven = self.pages.iter().filter(|(_, level)| *level != Confidence::New);
        candidates.add(&once_proven.map(|(page, _)| *page).collect::<PageSet>().without(&kept));
        let set = Self { pages, wakes: self.wakes.wrapping_add(1), drift_wakes: 0 };
        (set, surprises.after(&unforeseen, &candidates))
    }

    /// Trusts `pages`, which have been seen to be used at several wakes, as far as there is room.
    pub fn trust(&mut self, pages: &PageSet) {
        let known = self.pages.iter_mut().filter(|(page, _)| pages.contains(*page));
        known.for_each(|(_, level)| *level = Confidence::Trusted);
        let new = pages.without(&self.pages.iter().map(|(page, _)| *page).collect());
        let room = MAX_WORKING_SET_PAGES - self.pages.len();
        self.pages.extend(new.iter().take(room).map(|page| (page, Confidence::Trusted)));
        self.pages.sort_by_key(|(page, _)| *page);
    }
}
