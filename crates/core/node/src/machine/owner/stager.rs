//! Pre-copy: copying and uploading a running guest's memory in rounds, so that a capture has little left to copy.
//!
//! Flushes, sleeps and moves differ only in their [`Goal`], and in how long they go on.

use roost_chunks::{Frozen, PageSet, Space};
use roost_driver::{Guest, GuestError};
use roost_types::{Env, Instant};

use crate::tuning::machine::MEMORY_STEP_PAGES;
use crate::tuning::uploads::QUICK_ROUND;

/// What the pages that are left for the capture have to fit.
#[derive(Clone, Copy)]
pub(super) enum Goal {
    /// So many can be copied while requests wait, and uploaded without holding up the root disk.
    Pause(usize),
    /// The host has memory for a copy of so many.
    Memory(usize),
    /// The link carries the `rest` while the guest is stopped for a move. A round may be a larger `step`.
    Link { rest: usize, step: usize },
}

/// The rounds that have been made for one capture.
#[derive(Default)]
pub(super) struct Stager {
    /// How many pages were staged in all, with each counted as often as it was.
    pages: usize,
    /// Which they were. Only a move asks.
    distinct: PageSet,
    /// When the last round was made, if that had all that the guest had changed.
    caught_up_at: Option<Instant>,
}

impl Stager {
    /// Copies a round of the guest's changes into its `memory`, and returns that to be staged. Returns
    /// nothing once the goal is met. Call it again only when the round has landed.
    pub async fn round(
        &mut self,
        goal: Goal,
        guest: &dyn Guest,
        memory: &Space,
        env: &Env,
    ) -> Result<Option<Frozen>, GuestError> {
        let (Goal::Pause(most) | Goal::Memory(most) | Goal::Link { rest: most, .. }) = goal;
        if self.was_quick(env.now()) {
            return Ok(None);
        }
        let room = most.saturating_sub(memory.unsaved_weight());
        let fits = match goal {
            Goal::Memory(_) => guest.copy_ahead_anyway(room).await?,
            Goal::Pause(_) | Goal::Link { .. } => guest.copy_ahead(room).await?,
        };
        let round = match goal {
            Goal::Pause(_) | Goal::Memory(_) if fits => return Ok(None),
            // A full round can weigh a little less than `most`, if some of its pages are patches.
            Goal::Link { .. } if memory.unsaved_weight() < if fits { most } else { most / 2 } => {
                return Ok(None);
            }
            Goal::Pause(_) => memory.freeze().step(most),
            Goal::Memory(_) => memory.freeze(),
            Goal::Link { step, .. } => {
                // A driver may copy nothing if no more than it is asked for has changed.
                let mut pages = step;
                while pages >= most && memory.unsaved_weight() < step {
                    guest.copy_ahead(pages).await?;
                    pages /= 2;
                }
                memory.freeze()
            }
        };
        match goal {
            Goal::Pause(_) => self.pages += round.unsaved_weight(),
            Goal::Memory(_) => self.pages += most,
            Goal::Link { step, .. } => {
                let is_all = round.unsaved_weight() < step;
                self.note_pages(&round.unsaved(), is_all.then(|| env.now()));
            }
        }
        Ok(Some(round))
    }

    /// Copies the guest's changes into its `memory`, and uploads nothing, until a stop would find next to
    /// none. It goes on only while that `is_wanted`.
    pub async fn catch_up(
        mut self,
        guest: &dyn Guest,
        memory: &Space,
        is_wanted: impl Fn() -> bool,
    ) -> Result<(), GuestError> {
        while is_wanted() && !self.has_recopied_much(memory.unsaved_pages()) {
            let pages = guest.copy_changes(MEMORY_STEP_PAGES).await?;
            self.pages += pages;
            // So few take some milliseconds, in which a guest changes little.
            if pages <= MEMORY_STEP_PAGES / 4 {
                break;
            }
        }
        Ok(())
    }

    fn has_recopied_much(&self, distinct_pages: usize) -> bool {
        2 * self.pages > 3 * distinct_pages
    }

    pub fn has_begun(&self) -> bool {
        self.pages > 0
    }

    /// Whether a guest with so many `memory_pages` changes them too fast for more rounds to be worth their
    /// cost. A move gives up soonest, since it only gets longer by that, and a host short of memory last.
    pub fn is_outrun(&self, goal: Goal, memory_pages: u64) -> bool {
        match goal {
            Goal::Link { .. } => self.has_recopied_much(self.distinct.len()),
            Goal::Pause(_) => self.pages as u64 > memory_pages,
            Goal::Memory(_) => self.pages as u64 >= 2 * memory_pages,
        }
    }

    fn note_pages(&mut self, pages: &PageSet, caught_up_at: Option<Instant>) {
        self.distinct.add(pages);
        (self.pages, self.caught_up_at) = (self.pages + pages.len(), caught_up_at);
    }

    /// If a round that had everything has landed quickly, the rest will too.
    fn was_quick(&self, now: Instant) -> bool {
        self.caught_up_at.is_some_and(|at| now - at <= QUICK_ROUND)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// How many rounds of these pages a move makes, if each takes so many seconds.
    fn rounds_made(rounds: &[std::ops::Range<u64>], seconds: u64) -> Option<usize> {
        let (mut stager, mut now) = (Stager::default(), Instant::default());
        let is_last = |pages: &std::ops::Range<u64>| {
            stager.note_pages(&pages.clone().collect(), Some(now));
            now = now + Duration::from_secs(seconds);
            stager.was_quick(now) || stager.is_outrun(Goal::Link { rest: 0, step: 0 }, u64::MAX)
        };
        rounds.iter().position(is_last).map(|index| index + 1)
    }

    #[test]
    fn a_move_copies_until_a_round_is_quick_or_half_as_much_again_has_been_staged() {
        assert_eq!(rounds_made(&[0..100, 0..10], 1), Some(1));
        assert_eq!(rounds_made(&[0..100, 0..30, 0..10, 0..3], 5), None);
        assert_eq!(rounds_made(&[0..100, 0..40, 0..40, 0..40], 5), Some(3));
    }

    #[test]
    fn a_flush_is_outrun_once_it_has_staged_all_the_memory_and_a_sleep_once_it_has_twice() {
        let is_outrun = |pages| {
            let stager = Stager { pages, ..Stager::default() };
            [Goal::Pause(1), Goal::Memory(1)].map(|goal| stager.is_outrun(goal, 100))
        };
        assert_eq!([100, 101, 200].map(is_outrun), [[false, false], [true, false], [true, true]]);
    }
}
