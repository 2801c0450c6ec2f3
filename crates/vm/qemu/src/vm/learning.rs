//! Learning, at a capture, which pages a new process would need.
//!
//! To learn the working set, and to keep it together in the bucket, costs as much as all the rest of a small
//! sleep. A thaw needs neither and changes the set little, so most captures repeat the last lesson.

use roost_chunks::PageSet;
use roost_chunks::prefetch::{History, Surprises};

use super::Vm;
use crate::tuning::CAPTURES_PER_LESSON;

/// What was last learnt.
pub struct Lesson {
    /// The pages that it was learnt from.
    used: PageSet,
    /// How many captures it has served.
    captures: usize,
    outcome: (Surprises, History),
}

impl Lesson {
    fn holds_for(&self, used: &PageSet) -> bool {
        self.captures < CAPTURES_PER_LESSON
            && used.without(&self.used).len() * 2 * CAPTURES_PER_LESSON < self.used.len()
    }
}

impl Vm {
    /// Gives the machine's memory its working set, and returns what the device state holds of that.
    pub(super) fn learn(&self, used: PageSet, recurring: &PageSet) -> (Surprises, History) {
        let mut last = self.lesson.lock();
        if let Some(lesson) = last.as_mut().filter(|it| it.holds_for(&used)) {
            lesson.captures += 1;
            self.memory.keep_wake_plan();
            return lesson.outcome.clone();
        }
        let (mut set, surprises) = self.working_set.learn_unstaged(&used, &self.saved.surprises);
        set.trust(recurring);
        let (runs, history) = set.save();
        self.memory.set_working_set(runs);
        self.memory.set_likely(surprises.likely());
        last.insert(Lesson { used, captures: 1, outcome: (surprises, history) }).outcome.clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lesson_lasts_for_a_few_captures_unless_the_guest_turns_to_other_work() {
        let lesson =
            |captures| Lesson { used: (0..4000).collect(), captures, outcome: Default::default() };
        assert!(lesson(1).holds_for(&(100..4100).collect()));
        assert!(!lesson(1).holds_for(&(1000..5000).collect()));
        assert!(!lesson(CAPTURES_PER_LESSON).holds_for(&(0..4000).collect()));
    }
}
