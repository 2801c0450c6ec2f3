//! The state of one machine's move, on its owner. This module does no I/O: `hand_over.rs` makes each step.
//!
//! ```text
//! Copy ─► Choose ─► Prepare ─► CopyAgain ─► CheckBucket ─► Transfer
//!          │  ▲        │                         │            │
//!          │  └────────┴── another taker ────────│────────────┘
//!          └─► an exit that has no taker left ───┴─► Release
//! ```
//!
//! The guest serves until `Transfer` or `Release`, and a move can be given up at any step before those.

use roost_types::{Incarnation, IncarnationId, Platform};

/// Why a machine is to move. That decides who may take it, and how long it waits for them.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Purpose {
    /// Its first choice is short of machines.
    Balance {
        to: IncarnationId,
        even_if_awake: bool,
    },
    /// This host is short of memory.
    Shortage,
    /// The operator has asked. The machine's memory needs this platform.
    Operator(Option<Platform>),
    Drain,
    /// This host is exiting, and will soon be back unless it had been drained.
    Exit {
        is_for_good: bool,
    },
}

impl Purpose {
    /// A move displaces one that is less urgent.
    pub(super) fn urgency(self) -> u8 {
        match self {
            Self::Balance { .. } => 0,
            Self::Shortage | Self::Operator(_) => 1,
            Self::Drain => 2,
            Self::Exit { .. } => 3,
        }
    }

    pub(super) fn is_exit(self) -> bool {
        matches!(self, Self::Exit { .. })
    }

    /// Whether all the host's machines have to go.
    pub(super) fn vacates(self) -> bool {
        matches!(self, Self::Drain | Self::Exit { .. })
    }

    pub(super) fn stops_guest(self) -> bool {
        !matches!(self, Self::Balance { even_if_awake: false, .. })
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Step {
    /// This host uploads what the guest has changed.
    Copy,
    Choose,
    /// The taker waits for a place, and borrows the machine's pages.
    Prepare,
    /// This host uploads what has changed since, if that wait was long.
    CopyAgain,
    /// A machine whose release was sent in an outage would answer nobody until that had ended.
    CheckBucket,
    /// The taker reserves a slot, asks this host to release the machine, and claims it.
    Transfer,
    /// This host releases the machine for nobody in particular.
    Release,
    Over(Outcome),
}

/// How a step has ended.
#[derive(Clone, Debug)]
pub(super) enum Event {
    Done,
    Chosen(Incarnation),
    /// No host is left to offer the machine to, or no time.
    NoTaker,
    /// The taker was not ready in time.
    TakerIsLate,
    /// It has become so busy that it would not be chosen now.
    TakerIsSwamped,
    /// It has refused the machine, or cannot be reached.
    TakerFailed,
    Ended(Outcome),
}

/// How a move has ended. Whoever still wants it asks again.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Outcome {
    /// The machine is no longer here.
    Gone,
    /// No host could be offered it.
    NoTaker,
    /// No host has taken it, or its guest has not paused.
    Stayed,
    /// Its guest has requests to finish.
    PutOff,
    BucketIsAway,
    /// The move is no longer wanted, or a more urgent one has displaced it.
    GivenUp,
}

pub(super) struct Move {
    pub purpose: Purpose,
    pub step: Step,
    pub taker: Option<Incarnation>,
    /// The takers that have failed.
    pub failed: Vec<IncarnationId>,
}

impl Move {
    pub fn new(purpose: Purpose) -> Self {
        Self { purpose, step: Step::Copy, taker: None, failed: Vec::new() }
    }

    /// Whether the machine may be being released, so that the move has to run its course.
    pub fn is_committed(&self) -> bool {
        matches!(self.step, Step::Transfer | Step::Release)
    }

    pub fn apply(&mut self, event: Event) -> Step {
        use Step::*;
        let is_optional = matches!(self.purpose, Purpose::Balance { .. });
        self.step = match (self.step, event) {
            (_, Event::Ended(outcome)) => Over(outcome),
            (Copy, Event::Done) => Choose,
            (Choose, Event::Chosen(taker)) => {
                self.taker = Some(taker);
                Prepare
            }
            (_, Event::NoTaker) if self.purpose.is_exit() => {
                self.taker = None;
                CheckBucket
            }
            (Choose, Event::NoTaker) if self.failed.is_empty() => Over(Outcome::NoTaker),
            (Choose, Event::NoTaker) => Over(Outcome::Stayed),
            (Prepare, Event::Done) => CopyAgain,
            (Prepare, Event::TakerIsLate) if is_optional => Over(Outcome::Stayed),
            (Prepare, Event::TakerIsLate) | (CopyAgain, Event::Done) => CheckBucket,
            (Prepare, Event::TakerIsSwamped) => {
                self.taker = None;
                Choose
            }
            (Prepare | Transfer, Event::TakerFailed) => {
                self.failed.extend(self.taker.take().map(|it| it.id));
                if self.purpose.vacates() { Choose } else { Over(Outcome::Stayed) }
            }
            (CheckBucket, Event::Done) if self.taker.is_some() => Transfer,
            (CheckBucket, Event::Done) => Release,
            (Release, Event::Done) => Over(Outcome::Stayed),
            (step, event) => unreachable!("{step:?} does not end with {event:?}"),
        };
        assert!(self.step != Release || self.purpose.is_exit(), "only an exit leaves an orphan");
        self.step
    }
}

#[cfg(test)]
mod tests {
    use super::Event::*;
    use super::*;

    const EXIT: Purpose = Purpose::Exit { is_for_good: false };
    const BALANCE: Purpose = Purpose::Balance { to: IncarnationId(1), even_if_awake: true };

    fn chosen(id: u64) -> Event {
        let (host, address) = ("h".parse().expect("it is a name"), ([127, 0, 0, 1], 1).into());
        Chosen(Incarnation { id: IncarnationId(id), host, address })
    }

    /// The step that follows `events`, once the first taker has been chosen.
    fn after<const N: usize>(purpose: Purpose, events: [Event; N]) -> Step {
        let mut it = Move::new(purpose);
        for event in [Done, chosen(1)].into_iter().chain(events) {
            it.apply(event);
        }
        it.step
    }

    #[test]
    fn only_the_balancer_gives_up_on_a_taker_that_is_late() {
        assert_eq!(after(BALANCE, [TakerIsLate]), Step::Over(Outcome::Stayed));
        for purpose in [Purpose::Shortage, Purpose::Drain, EXIT] {
            assert_eq!(after(purpose, [TakerIsLate, Done]), Step::Transfer);
        }
    }

    #[test]
    fn a_drain_tries_every_taker_and_only_an_exit_releases_without_one() {
        let twice = || [TakerFailed, chosen(2), Done, Done, Done, TakerFailed, NoTaker];
        assert_eq!(after(Purpose::Drain, twice()), Step::Over(Outcome::Stayed));
        assert_eq!(after(EXIT, twice()), Step::CheckBucket);
        assert_eq!(after(EXIT, [NoTaker, Done]), Step::Release);
        assert_eq!(after(Purpose::Shortage, [TakerFailed]), Step::Over(Outcome::Stayed));
    }
}
