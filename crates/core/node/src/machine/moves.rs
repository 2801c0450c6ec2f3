//! The moves that are under way, to this host and from it. A machine has one at most. This module does no I/O.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use roost_types::{Incarnation, IncarnationId, Instant, Name};
use tokio::sync::{Notify, Semaphore};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use tokio_util::task::task_tracker::TaskTrackerToken;

use super::move_state::{Event, Move, Outcome, Purpose, Step};
use crate::tuning::background::OFFERS_AT_ONCE;

pub(crate) struct Moves {
    /// Each move to or from this host holds a token, and so does its taking back after a restart.
    pub under_way: TaskTracker,
    /// Each costly move from this host holds a token until its taker is ready for it.
    pub preparing: TaskTracker,
    /// An exit moves all its machines together. Each takes one of these to be offered, and a sleeping one
    /// takes one of the next to be released with no taker.
    pub(super) offers: Semaphore,
    pub releases: Semaphore,
    /// Notified when an exit has come to have less time.
    pub(super) has_less_time: Notify,
    /// When the bucket was last asked whether it answers, and whether it did.
    pub(super) bucket_check: tokio::sync::Mutex<Option<(Instant, bool)>>,
    outgoing: Mutex<Outgoing>,
    /// The machines that this host has been asked to prepare for.
    pub(super) expected: Mutex<BTreeMap<Name, Arc<Expected>>>,
}

#[derive(Default)]
struct Outgoing {
    /// Each machine's move, and what fires when that is displaced.
    moves: BTreeMap<Name, (Move, CancellationToken)>,
    /// The machines that have a taker, in the order in which they were offered.
    promised: Vec<(Name, IncarnationId)>,
}

#[derive(Default)]
pub(super) struct Expected {
    pub is_ready: CancellationToken,
    /// Its owner's calls that are waiting for that.
    pub calls: TaskTracker,
}

/// The right to move a machine, until this is dropped or displaced.
pub(super) struct Turn<'a> {
    moves: &'a Moves,
    name: &'a Name,
    pub is_displaced: CancellationToken,
    _token: TaskTrackerToken,
}

impl Moves {
    pub fn new() -> Self {
        Self {
            under_way: TaskTracker::new(),
            preparing: TaskTracker::new(),
            offers: Semaphore::new(OFFERS_AT_ONCE),
            releases: Semaphore::new(OFFERS_AT_ONCE),
            has_less_time: Notify::new(),
            bucket_check: Default::default(),
            outgoing: Mutex::default(),
            expected: Mutex::default(),
        }
    }

    /// Begins a move, unless the machine has one that is as urgent or has gone too far to be given up.
    pub(super) fn begin<'a>(&'a self, name: &'a Name, purpose: Purpose) -> Option<Turn<'a>> {
        let mut outgoing = self.outgoing.lock();
        if let Some((earlier, is_displaced)) = outgoing.moves.get(name) {
            if earlier.is_committed() || earlier.purpose.urgency() >= purpose.urgency() {
                return None;
            }
            is_displaced.cancel();
            outgoing.promised.retain(|it| it.0 != *name);
        }
        let is_displaced = CancellationToken::new();
        outgoing.moves.insert(name.clone(), (Move::new(purpose), is_displaced.clone()));
        Some(Turn { moves: self, name, is_displaced, _token: self.under_way.token() })
    }

    /// The host that this one has asked to take the machine now.
    pub(super) fn heir_of(&self, name: &Name) -> Option<IncarnationId> {
        let outgoing = self.outgoing.lock();
        let (it, _) = outgoing.moves.get(name).filter(|(it, _)| it.step == Step::Transfer)?;
        Some(it.taker.as_ref()?.id)
    }

    /// How many machines are on their way from here to `taker`.
    pub(super) fn promised_to(&self, taker: IncarnationId) -> usize {
        self.outgoing.lock().promised.iter().filter(|it| it.1 == taker).count()
    }

    /// The share of those that is made up of the machine `name` and the ones behind it.
    pub(super) fn share_of_line(&self, name: &Name, taker: IncarnationId) -> f64 {
        let outgoing = self.outgoing.lock();
        let line = Vec::from_iter(outgoing.promised.iter().filter(|it| it.1 == taker));
        let behind = line.iter().rev().position(|it| it.0 == *name);
        behind.map_or(1.0, |behind| (behind + 1) as f64 / line.len() as f64)
    }
}

/// What a step needs to know of its move.
pub(super) struct Next {
    pub step: Step,
    pub taker: Option<Incarnation>,
    pub failed: Vec<IncarnationId>,
}

impl Turn<'_> {
    pub fn apply(&self, event: Event) -> Next {
        let outgoing = &mut *self.moves.outgoing.lock();
        let is_ours = !self.is_displaced.is_cancelled();
        let Some((it, _)) = outgoing.moves.get_mut(self.name).filter(|_| is_ours) else {
            return Next { step: Step::Over(Outcome::GivenUp), taker: None, failed: Vec::new() };
        };
        let (had_taker, step) = (it.taker.is_some(), it.apply(event));
        match &it.taker {
            Some(taker) if !had_taker => outgoing.promised.push((self.name.clone(), taker.id)),
            None if had_taker => outgoing.promised.retain(|it| it.0 != *self.name),
            _ => {}
        }
        Next { step, taker: it.taker.clone(), failed: it.failed.clone() }
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        let mut outgoing = self.moves.outgoing.lock();
        if !self.is_displaced.is_cancelled() {
            outgoing.moves.remove(self.name);
            outgoing.promised.retain(|it| it.0 != *self.name);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_move_displaces_a_less_urgent_one_until_that_has_begun_its_transfer() {
        let (moves, name) = (Moves::new(), &"m".parse().expect("it is a name"));
        let (host, address) = ("h".parse().expect("it is a name"), ([127, 0, 0, 1], 1).into());
        let taker = Incarnation { id: IncarnationId(7), host, address };
        let choose = |turn: &Turn<'_>| {
            turn.apply(Event::Done);
            turn.apply(Event::Chosen(taker.clone()));
        };
        let first = moves.begin(name, Purpose::Shortage).expect("there is no other");
        choose(&first);
        let second = moves.begin(name, Purpose::Drain).expect("it is more urgent");
        assert_eq!(first.apply(Event::Done).step, Step::Over(Outcome::GivenUp));
        assert!(moves.begin(name, Purpose::Shortage).is_none());

        choose(&second);
        assert_eq!((moves.heir_of(name), moves.promised_to(taker.id)), (None, 1));
        second.apply(Event::TakerIsLate);
        second.apply(Event::Done);
        drop(first);
        assert_eq!(moves.heir_of(name), Some(taker.id));
        assert!(moves.begin(name, Purpose::Exit { is_for_good: true }).is_none());
        drop(second);
        assert!(moves.under_way.is_empty() && moves.promised_to(taker.id) == 0);
    }
}
