//! Which pages to bring in before a guest runs, learnt from wake to wake. There is no I/O here.
//!
//! A page that is *mapped* ahead costs the guest nothing, and gives no sign of being read. A page
//! that is *staged* costs it a quick fault inside the kernel, and does. So pages that have proved
//! themselves are mapped, and all others are staged. At each wake a different quarter of the
//! mapped pages is *sampled*: it is staged instead, to see whether it is still used.
//!
//! For Linux under QEMU nothing can be staged, and `unstaged` learns its sets.

mod unstaged;

use std::ops::Range;

use serde::{Deserialize, Serialize};

pub use self::unstaged::Surprises;
use crate::tuning::{
    DRIFT_MEMORY_WAKES, DRIFT_ONE_IN, MAX_WORKING_SET_PAGES, NEIGHBOUR_PAGES, QUIET_ONE_IN,
    SAMPLE_PERIOD_WAKES,
};
use crate::{PageRun, PageSet, runs_of};

/// What is known of a page in the working set.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Confidence {
    /// Not used, but next to a page that was.
    Guess = 0,
    /// Used at the last wake, for the first time.
    New = 1,
    /// Trusted until it went unused.
    Doubted = 2,
    /// Used at two wakes, and whenever it has been watched since.
    Trusted = 3,
}

/// What has been learnt besides the set itself. It is only ever a hint.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    wakes: u8,
    drift_wakes: u8,
    /// A hash of the pages that `levels` describes, since those are stored elsewhere.
    fingerprint: u64,
    /// Two bits for each page, in order.
    levels: Vec<u8>,
}

/// How a page is brought in.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Placement {
    /// Into the guest's page tables.
    Mapped,
    /// Into its memory, to be mapped at its first use.
    Staged,
}

/// The pages to bring in at one wake.
#[derive(Clone, Debug, Default)]
pub struct WorkingSet {
    /// These are in ascending order.
    pages: Vec<(u64, Confidence)>,
    wakes: u8,
    drift_wakes: u8,
}

impl WorkingSet {
    /// The most pages that it can have.
    pub const MAX_PAGES: usize = MAX_WORKING_SET_PAGES;

    /// Puts together what was saved, leaving out whatever does not fit a memory of `memory_pages`.
    pub fn load(runs: &[PageRun], history: &History, memory_pages: u64) -> Self {
        let end = |run: &PageRun| run.end().min(memory_pages);
        let mut pages: Vec<u64> =
            runs.iter().flat_map(|run| run.first..end(run)).take(MAX_WORKING_SET_PAGES).collect();
        pages.sort_unstable();
        pages.dedup();
        let known = fingerprint(pages.iter().copied()) == history.fingerprint;
        let level = |index: usize| match history.levels.get(index / 4).filter(|_| known) {
            None => Confidence::New,
            Some(bits) => {
                [Confidence::Guess, Confidence::New, Confidence::Doubted, Confidence::Trusted]
                    [usize::from(bits >> (index % 4 * 2) & 3)]
            }
        };
        let pages = pages.into_iter().enumerate().map(|(at, page)| (page, level(at))).collect();
        Self { pages, wakes: history.wakes, drift_wakes: history.drift_wakes }
    }

    /// What [`WorkingSet::load`] takes.
    pub fn save(&self) -> (Vec<PageRun>, History) {
        let pack = |four: &[(u64, Confidence)]| {
            four.iter().rev().fold(0, |bits, &(_, level)| bits << 2 | level as u8)
        };
        let history = History {
            wakes: self.wakes,
            drift_wakes: self.drift_wakes,
            fingerprint: fingerprint(self.pages.iter().map(|(page, _)| *page)),
            levels: self.pages.chunks(4).map(pack).collect(),
        };
        (runs_of(self.pages.iter().map(|(page, _)| *page)), history)
    }

    /// Every page, ascending, with how to bring it in.
    pub fn plan(&self) -> impl Iterator<Item = (u64, Placement)> {
        self.pages.iter().map(|&(page, level)| (page, self.placement(page, level)))
    }

    /// The pages that are in the set only because their neighbours were used.
    pub fn guesses(&self) -> impl Iterator<Item = u64> {
        self.pages.iter().filter(|(_, level)| *level == Confidence::Guess).map(|(page, _)| *page)
    }

    /// The set for the next wake, given the pages that were seen to be `used` at this one.
    pub fn learn(&self, used: &PageSet, memory_pages: u64) -> Self {
        let staged = || self.plan().filter(|(_, placement)| *placement == Placement::Staged);
        let hits = staged().filter(|(page, _)| used.contains(*page)).count();
        // A health check between two real wakes must not make the machine forget its set.
        let quiet = hits * QUIET_ONE_IN < staged().count();
        let mut pages = self.survivors(|page, level| match level {
            // A guess that was used comes back as new.
            Confidence::Guess => None,
            _ if used.contains(page) => Some(Confidence::Trusted),
            Confidence::Trusted if self.is_sampled(page) => Some(Confidence::Doubted),
            Confidence::Trusted => Some(Confidence::Trusted),
            Confidence::Doubted if quiet && !self.is_sampled(page) => Some(Confidence::Doubted),
            Confidence::Doubted | Confidence::New => None,
        });
        let (believed, fresh) = self.unforeseen(used);

        let beside = |run: &&Range<u64>| {
            believed.contains(run.end) || believed.contains(run.start.wrapping_sub(1))
        };
        let drifted = fresh.iter().filter(beside).count();
        let drifting = drifted > 0 && drifted * DRIFT_ONE_IN >= 2 * believed.runs().len();
        let drift_wakes = match (drifting, self.pages.is_empty()) {
            (true, _) => DRIFT_MEMORY_WAKES,
            (false, true) => DRIFT_MEMORY_WAKES / 2,
            (false, false) => self.drift_wakes.saturating_sub(1),
        };

        add_new(&mut pages, fresh);
        if drift_wakes > 0 {
            add_neighbours(&mut pages, memory_pages);
        }
        pages.sort_unstable_by_key(|(page, _)| *page);
        Self { pages, wakes: self.wakes.wrapping_add(1), drift_wakes }
    }

    /// The pages that stay, with their `next` levels.
    fn survivors(
        &self,
        next: impl Fn(u64, Confidence) -> Option<Confidence>,
    ) -> Vec<(u64, Confidence)> {
        self.pages.iter().filter_map(|&(page, was)| Some((page, next(page, was)?))).collect()
    }

    /// The pages of the set that are more than guesses, and the `used` ones outside those.
    fn unforeseen(&self, used: &PageSet) -> (PageSet, Vec<Range<u64>>) {
        let believed = self.pages.iter().filter(|(_, level)| *level != Confidence::Guess);
        let believed: PageSet = believed.map(|(page, _)| *page).collect();
        let mut fresh = used.clone();
        fresh.subtract(&believed);
        (believed, fresh.runs())
    }

    fn placement(&self, page: u64, level: Confidence) -> Placement {
        let sure = level == Confidence::Trusted && !self.is_sampled(page);
        if sure { Placement::Mapped } else { Placement::Staged }
    }

    fn is_sampled(&self, page: u64) -> bool {
        self.is_due(page, SAMPLE_PERIOD_WAKES, 0)
    }

    /// Whether a page that is sampled once in `every` wakes is due in `ahead` wakes from now.
    fn is_due(&self, page: u64, every: u64, ahead: u64) -> bool {
        // Neighbours are sampled together, which saves system calls. The groups are scattered, or a
        // set with a regular stride would be sampled all at once.
        let phase = scatter(page / u64::from(NEIGHBOUR_PAGES)) >> 40;
        (phase + u64::from(self.wakes) + ahead).is_multiple_of(every)
    }
}

/// Adds as many runs as fit. Long ones are the first to be left out: reading ahead brings them in
/// at little cost.
fn add_new(pages: &mut Vec<(u64, Confidence)>, mut runs: Vec<Range<u64>>) {
    runs.sort_by_key(|run| run.end - run.start);
    for run in runs {
        if pages.len() as u64 + (run.end - run.start) <= MAX_WORKING_SET_PAGES as u64 {
            pages.extend(run.map(|page| (page, Confidence::New)));
        }
    }
}

fn add_neighbours(pages: &mut Vec<(u64, Confidence)>, memory_pages: u64) {
    let members: PageSet = pages.iter().map(|(page, _)| *page).collect();
    let in_use = pages.iter().filter(|(_, level)| *level != Confidence::Doubted);
    let runs = in_use.map(|(page, _)| *page).collect::<PageSet>().runs();
    let mut edges: Vec<u64> =
        runs.iter().flat_map(|run| [run.start.wrapping_sub(1), run.end]).collect();
    edges.dedup();
    edges.retain(|&page| page < memory_pages && !members.contains(page));
    edges.truncate(MAX_WORKING_SET_PAGES - pages.len());
    pages.extend(edges.into_iter().map(|page| (page, Confidence::Guess)));
}

fn scatter(number: u64) -> u64 {
    (number ^ number >> 7).wrapping_mul(0x9E37_79B9_7F4A_7C15)
}

fn fingerprint(pages: impl Iterator<Item = u64>) -> u64 {
    pages.fold(1, |print, page| scatter(print ^ page))
}

#[cfg(test)]
mod tests;
