//! Which pages a frozen guest keeps in the computer's memory. There is no I/O here.
//!
//! The host learns that a page is used only when it changes, or when it is missing and the guest
//! faults. So a page that is used twice in a short time earns a *term*: a number of captures for
//! which it is kept. When the term ends the page may be given back, and if the guest then soon asks
//! for it, it earns a longer one. Pages that every wake reads thus seldom cost a fault, and pages
//! that were used once, however many, cost no memory.

use std::collections::{BTreeMap, VecDeque};

use roost_chunks::PageSet;

use crate::tuning::{EXPECTED_CAPTURES, KEPT_PAGES, REUSE_CAPTURES, TERM_CAPTURES};

#[derive(Default)]
pub struct Residency {
    captures: u32,
    terms: BTreeMap<u64, Term>,
    /// The pages that were used before each of the last few captures.
    recent: VecDeque<PageSet>,
}

#[derive(Clone, Copy)]
struct Term {
    /// An index into [`TERM_CAPTURES`].
    level: usize,
    /// The capture at which it ends. That moves on for as long as the page is kept anyway.
    ends: u32,
}

impl Residency {
    /// Gives short terms to the pages of a working set. Most of them are never read again: they are
    /// code that has now been translated, or data that one wake chanced on.
    pub fn expect(&mut self, pages: &PageSet) {
        let ends = || self.captures + rand::random_range(EXPECTED_CAPTURES);
        self.terms.extend(pages.iter().map(|page| (page, Term { level: 0, ends: ends() })));
    }

    /// Notes a capture, and the pages that are known to have been `used` since the last.
    pub fn note(&mut self, used: PageSet) {
        self.captures += 1;
        for page in used.iter() {
            let level = match self.terms.get(&page) {
                Some(term) => (term.level + 1).min(TERM_CAPTURES.len() - 1),
                None if self.recent.iter().any(|it| it.contains(page)) => 0,
                None => continue,
            };
            // The lengths vary, or pages that came together would all be missed in one wake.
            let length = rand::random_range(TERM_CAPTURES[level]..2 * TERM_CAPTURES[level]);
            self.terms.insert(page, Term { level, ends: self.captures + length });
        }
        self.recent.push_front(used);
        self.recent.truncate(REUSE_CAPTURES as usize);
    }

    /// The pages that have been used again and again.
    pub fn proven(&self) -> PageSet {
        self.terms.iter().filter(|(_, term)| term.level > 0).map(|(page, _)| *page).collect()
    }

    /// Chooses which of the `resident` pages to keep: all whose terms run, and others while there
    /// is room, beginning with those whose terms have ended.
    pub fn choose(&mut self, resident: &PageSet) -> PageSet {
        let now = self.captures;
        self.terms
            .retain(|page, term| term.ends + REUSE_CAPTURES > now || resident.contains(*page));
        let mut terms = Vec::from_iter(self.terms.iter_mut().filter(|it| resident.contains(*it.0)));
        let running = terms.iter().filter(|(_, term)| term.ends > now).count();
        terms.sort_by_key(|(_, term)| std::cmp::Reverse(term.ends));
        // A page that is given back now must still be known when the guest asks for it.
        terms.iter_mut().for_each(|(_, term)| term.ends = term.ends.max(now));
        terms.truncate(running.max(KEPT_PAGES));
        let mut kept: PageSet = terms.iter().map(|(page, _)| **page).collect();
        let others = resident.without(&kept);
        kept.add(&others.iter().take(KEPT_PAGES.saturating_sub(terms.len())).collect());
        kept
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs a wake that reads `pages`, and its freeze. Returns how many faults it took.
    fn wake(residency: &mut Residency, resident: &mut PageSet, pages: &PageSet) -> usize {
        let faults = pages.without(resident);
        resident.add(pages);
        residency.note(faults.clone());
        *resident = residency.choose(resident);
        faults.len()
    }

    #[test]
    fn pages_that_every_wake_reads_stay_and_those_that_are_read_once_do_not() {
        let (mut residency, mut resident) = Default::default();
        let (hot, cold) = (2 * KEPT_PAGES as u64, 1000);
        let mut hot_faults = 0;
        for number in 0..300 {
            // The hot pages come last, so that their place does not favour them.
            let pages = (number * cold..(number + 1) * cold).chain(1 << 20..(1 << 20) + hot);
            let faults = wake(&mut residency, &mut resident, &pages.collect()) as u64 - cold;
            hot_faults += if number < 100 { 0 } else { faults };
            assert!(resident.len() as u64 <= hot);
        }
        assert!(hot_faults / 200 < hot / u64::from(TERM_CAPTURES[2]), "{hot_faults}");
    }

    #[test]
    fn pages_that_are_no_longer_used_are_given_back() {
        let (mut residency, mut resident) = Default::default();
        let many = (0..10 * KEPT_PAGES as u64).collect();
        for _ in 0..2 {
            wake(&mut residency, &mut resident, &many);
        }
        assert!(resident.len() > 8 * KEPT_PAGES);
        for _ in 0..2 * TERM_CAPTURES[0] + REUSE_CAPTURES {
            wake(&mut residency, &mut resident, &PageSet::default());
        }
        assert_eq!((resident.len(), residency.terms.len()), (KEPT_PAGES, KEPT_PAGES));
    }
}
