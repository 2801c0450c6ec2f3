//! Whose pages are uploaded next, and how many. There is no I/O here.
//!
//! Each class has a queue of its own, and steps as large as what that class has landed in the last
//! second. So a step takes about a second, whatever share of the link its class is getting.
//!
//! The memory of a guest that runs on is of use only if it lands before its root disk is due. Its turns are
//! *hurried*: the smallest of them alternate with the rest.

use std::collections::{BTreeMap, BTreeSet};

use roost_types::Instant;
use tokio::sync::oneshot;

use super::Conditions;
use super::landed::Landed;
use crate::tuning::uploads::{
    BUDGET_TIME, MAX_STEP_PAGES, MIN_STEP_PAGES, STEP_TIME, TINY_SAVE_PAGES, USUAL_STEP_PAGES,
};

/// A position in the queue, with a number that tells those of one instant apart.
pub(super) type Ticket = (Instant, u64);

/// The turns of one class.
#[derive(Default)]
pub(super) struct Turns {
    landed: Landed,
    /// How many pages each wants. It is told how many a step may have.
    waiting: BTreeMap<Ticket, (usize, oneshot::Sender<usize>)>,
    /// Those that are hurried, by size.
    hurried: BTreeSet<(usize, Ticket)>,
    /// How many pages have been granted out of order, since any were in order.
    passed_pages: usize,
    /// How many pages each has in flight, and since when.
    granted: BTreeMap<Ticket, (usize, Instant)>,
    pages_in_flight: usize,
    /// The last tiny save that went though there was no room.
    beside: Option<Ticket>,
}

impl Turns {
    pub fn ask(&mut self, ticket: Ticket, pages: usize) -> oneshot::Receiver<usize> {
        let (sender, receiver) = oneshot::channel();
        self.waiting.insert(ticket, (pages, sender));
        receiver
    }

    /// Forgets a turn that has ended, or is no longer wanted.
    pub fn end(&mut self, ticket: Ticket) {
        if let Some((pages, _)) = self.waiting.remove(&ticket) {
            self.hurried.remove(&(pages, ticket));
        }
        self.pages_in_flight -= self.granted.remove(&ticket).map_or(0, |(pages, _)| pages);
    }

    pub fn note_landed(&mut self, bytes: usize, began: Instant, conditions: &Conditions) {
        self.landed.record_upload(bytes, began, conditions.stretch(STEP_TIME), conditions.now);
    }

    pub fn has_waiters(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// How many pages a step may have.
    pub fn step_pages(&self, conditions: &Conditions) -> usize {
        let least = if conditions.link.is_narrow { MIN_STEP_PAGES } else { USUAL_STEP_PAGES };
        let landed = self.landed.pages_within(conditions.stretch(STEP_TIME), conditions.now);
        landed.clamp(least, MAX_STEP_PAGES)
    }

    /// Lets a turn that is waiting pass others, unless it is of a large save itself.
    pub fn hurry(&mut self, ticket: Ticket) {
        let wanted = self.waiting[&ticket].0;
        self.hurried.extend((wanted <= USUAL_STEP_PAGES).then_some((wanted, ticket)));
    }

    /// Whose turn is next, and how many pages it wants.
    fn next(&self, step: usize) -> Option<(usize, Ticket)> {
        let (&first, &(wanted, _)) = self.waiting.first_key_value()?;
        let hurried = self.hurried.first().filter(|_| self.passed_pages < step);
        Some(hurried.copied().unwrap_or((wanted, first)))
    }

    /// Grants every turn that has room. Two steps may be in flight, so that one is packed while the
    /// other is sent, unless the link is full anyway. Until a link is known to be full, those may take
    /// many seconds, so a hurried save that fits the least step goes beside them.
    ///
    /// They take no less once it is known. So one tiny hurried save at a time needs no room at all.
    pub fn grant(&mut self, conditions: &Conditions) {
        if self.waiting.is_empty() {
            return;
        }
        let step = self.step_pages(conditions);
        let limit = |wanted, is_hurried| match conditions.link.is_full {
            true => step,
            false if is_hurried && wanted <= MIN_STEP_PAGES => 2 * step + MIN_STEP_PAGES,
            false => 2 * step,
        };
        while let Some((wanted, ticket)) = self.next(step) {
            let is_hurried = self.hurried.contains(&(wanted, ticket));
            if self.pages_in_flight + wanted.min(step) > limit(wanted, is_hurried) {
                let is_taken = self.beside.is_some_and(|it| self.granted.contains_key(&it));
                if !is_hurried || wanted > TINY_SAVE_PAGES || is_taken {
                    return;
                }
                self.beside = Some(ticket);
            }
            let is_first = self.waiting.keys().next() == Some(&ticket);
            self.passed_pages = if is_first { 0 } else { self.passed_pages + wanted.min(step) };
            let (_, sender) = self.waiting.remove(&ticket).expect("it is waiting");
            self.hurried.remove(&(wanted, ticket));
            self.granted.insert(ticket, (wanted.min(step), conditions.now));
            self.pages_in_flight += wanted.min(step);
            assert!(
                self.pages_in_flight <= 2 * step + MIN_STEP_PAGES || self.beside == Some(ticket),
                "a class keeps to its limit"
            );
            let _ = sender.send(step);
        }
    }

    /// Stops counting the steps that are late though the link has room. They have been lost, or the
    /// bucket is failing them. If they were only slow, the next ones queue, and this stops.
    pub fn write_off_lost(&mut self, conditions: &Conditions) {
        let is_late = |since: Instant| conditions.now - since > conditions.stretch(BUDGET_TIME);
        if !conditions.link.is_queueing {
            let lost = self.granted.extract_if(.., |_, (_, since)| is_late(*since));
            self.pages_in_flight -= lost.map(|(_, (pages, _))| pages).sum::<usize>();
        }
    }
}

#[cfg(test)]
mod tests {
    use roost_store::LinkState;
    use roost_types::PAGE_BYTES;

    use super::super::tests::{FULL, at};
    use super::*;

    const MIB: usize = MIN_STEP_PAGES;

    /// Asks for turns of these sizes in this order, and returns the steps that are granted at once.
    fn granted(turns: &mut Turns, conditions: &Conditions, wanted: &[usize]) -> Vec<usize> {
        let ask = |(number, pages): (u64, &usize)| turns.ask((conditions.now, number), *pages);
        let asked: Vec<_> = (0..).zip(wanted).map(ask).collect();
        turns.grant(conditions);
        asked.into_iter().filter_map(|mut turn| turn.try_recv().ok()).collect()
    }

    #[test]
    fn a_small_save_waits_until_it_fits_whole_and_is_not_passed() {
        let wanted = [100 * MIB, 5 * MIB, 5 * MIB, MIB];
        let idle = at(0, LinkState::default());
        assert_eq!(granted(&mut Turns::default(), &idle, &wanted), [8 * MIB; 2]);
    }

    /// L624.
    #[test]
    fn hurried_saves_alternate_with_those_that_stand_ahead_of_them() {
        let (mut turns, full) = (Turns::default(), at(0, FULL));
        let ask = |(number, pages)| turns.ask((full.now, number), pages);
        let _asked: Vec<_> = (0..).zip([90 * MIB, 80 * MIB, 3 * MIB, 2 * MIB]).map(ask).collect();
        (2..4).for_each(|number| turns.hurry((full.now, number)));
        let order = [(); 4].map(|()| {
            turns.grant(&full);
            let ticket = *turns.granted.keys().next().expect("the link has room");
            turns.end(ticket);
            ticket.1
        });
        assert_eq!(order, [3, 0, 2, 1]);
    }

    /// L3080.
    #[test]
    fn one_tiny_hurried_save_at_a_time_goes_beside_steps_from_before_the_link_was_full() {
        let (mut turns, full) = (Turns::default(), at(2, FULL));
        assert_eq!(granted(&mut turns, &at(0, LinkState::default()), &[70 * MIB; 3]).len(), 2);
        let sizes = [TINY_SAVE_PAGES, TINY_SAVE_PAGES, TINY_SAVE_PAGES + 1];
        let _asked: Vec<_> = (0..).zip(sizes).map(|(n, it)| turns.ask((full.now, n), it)).collect();
        (0..3).for_each(|number| turns.hurry((full.now, number)));
        for expected in [vec![0], vec![1], vec![]] {
            turns.grant(&full);
            let beside: Vec<_> = turns.granted.range((full.now, 0)..).map(|(it, _)| it.1).collect();
            assert_eq!(beside, expected);
            beside.into_iter().for_each(|number| turns.end((full.now, number)));
        }
    }

    #[test]
    fn a_full_link_carries_one_step_of_a_class_at_a_time() {
        assert_eq!(granted(&mut Turns::default(), &at(0, FULL), &[6 * MIB; 40]), [MIB]);
    }

    #[test]
    fn steps_grow_with_what_has_landed_and_shrink_when_that_stops() {
        let mut turns = Turns::default();
        turns.landed.record(40 * MIB * PAGE_BYTES, at(1, FULL).now);
        assert_eq!([2, 3].map(|second| turns.step_pages(&at(second, FULL))), [40 * MIB, MIB]);
    }

    #[test]
    fn a_step_that_was_one_slow_pack_is_followed_by_a_smaller_one() {
        let mut turns = Turns::default();
        turns.note_landed(8 * MIB * PAGE_BYTES, at(1, FULL).now, &at(5, FULL));
        assert_eq!(turns.step_pages(&at(5, FULL)), 2 * MIB);
    }

    #[test]
    fn a_late_step_keeps_its_room_only_while_uploads_queue_for_the_link() {
        let mut turns = Turns::default();
        assert_eq!(granted(&mut turns, &at(0, FULL), &[MIB]).len(), 1);
        let mut next = turns.ask((at(1, FULL).now, 0), MIB);
        for (link, is_granted) in [(FULL, false), (LinkState { is_queueing: false, ..FULL }, true)]
        {
            turns.write_off_lost(&at(9, link));
            turns.grant(&at(9, link));
            assert_eq!(next.try_recv().is_ok(), is_granted);
        }
    }
}
