//! What the scheduler is told about a job.

use std::time::Duration;

use roost_types::{Drivers, Instant, Name};

use crate::tuning::admission::{
    CALLS_PER_RESCUE, CREATE_THREAD_TIME, LONGEST_PACED_START, MISSED_TO_ANSWER, RESCUE_THREAD_TIME,
};

/// What a job is for. Spare capacity goes to the classes in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Class {
    /// A paused guest runs again.
    Thaw,
    /// A new guest starts from saved memory.
    Resume,
    /// The first start of a machine that was taken from a lost host.
    Rescue,
    /// The claim and the prefetch that come before that start.
    Takeover,
    Boot,
    /// The start of a machine whose last start failed. It may hang again, so it has its own queue.
    Retry,
    Create,
    /// An idle guest is captured.
    Sleep,
    /// A machine arrives from a living host, where it can run on meanwhile.
    Move,
}

/// What a job keeps busy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Cost {
    /// One of the computer's cores, as a microVM does.
    Core,
    /// One of the host's own few threads, as a probe does.
    Thread,
    /// Those threads too, but only for moments between calls to the bucket.
    Calls,
}

impl Cost {
    /// Of a job on a guest that `needs` these drivers.
    pub fn of(needs: Drivers) -> Self {
        if needs == Drivers::NONE { Self::Thread } else { Self::Core }
    }
}

/// Jobs of one kind share a queue.
pub(super) type Kind = (Class, Cost);

/// Work that needs the host's CPU.
#[derive(Clone, Debug)]
pub(crate) struct Job {
    pub class: Class,
    pub cost: Cost,
    /// If it still waits then, it is refused if it [can be](Class::can_be_refused). Otherwise it
    /// stops giving way to other work.
    pub deadline: Instant,
    pub project: Option<Name>,
    /// For how long its machine has left the CPU alone.
    pub rested: Duration,
}

impl Job {
    /// A job of a machine that has not run lately, and is in no project.
    pub fn new(class: Class, cost: Cost, deadline: Instant) -> Self {
        Self { class, cost, deadline, project: None, rested: Duration::MAX }
    }

    /// A create that must be answered by `deadline`. Half of its time is left for the bucket.
    pub fn create(project: Option<Name>, now: Instant, deadline: Instant) -> Self {
        Self { project, ..Self::new(Class::Create, Cost::Calls, now + (deadline - now) / 2) }
    }

    pub(super) fn kind(&self) -> Kind {
        (self.class, self.cost)
    }
}

impl Class {
    pub(super) fn as_str(self) -> &'static str {
        match self {
            Self::Thaw => "thaw",
            Self::Resume => "resume",
            Self::Rescue => "rescue",
            Self::Takeover => "takeover",
            Self::Boot => "boot",
            Self::Retry => "retry",
            Self::Create => "create",
            Self::Sleep => "sleep",
            Self::Move => "move",
        }
    }

    /// Whether a client waits for one of the host's own machines.
    pub(super) fn is_wake(self) -> bool {
        matches!(self, Self::Thaw | Self::Resume | Self::Boot)
    }

    /// Rescues, sleeps and moves are as many as the machines, and must all be done in the end.
    pub(super) fn can_be_refused(self) -> bool {
        self.is_wake() || matches!(self, Self::Retry | Self::Create)
    }
}

/// About how long a job of this kind keeps a thread busy, if such jobs are paced.
pub(super) fn paced_time(kind: Kind) -> Option<Duration> {
    match kind {
        (Class::Create, _) => Some(CREATE_THREAD_TIME),
        (Class::Takeover, _) | (Class::Rescue, Cost::Thread) => Some(RESCUE_THREAD_TIME),
        _ => None,
    }
}

/// The latest time at which to begin the takeover for a request that must be answered by `deadline`.
/// Gossip first `missed` the machine's host at that time, and one `call` to the bucket takes so long.
pub(crate) fn takeover_deadline(
    now: Instant,
    missed: Option<Instant>,
    deadline: Instant,
    call: Duration,
) -> Instant {
    let failover_ends = missed.map(|at| at + MISSED_TO_ANSWER).filter(|&end| now < end);
    let answer_by = failover_ends.map_or(deadline, |end| end.min(deadline));
    answer_by - (call * CALLS_PER_RESCUE).max(LONGEST_PACED_START) - LONGEST_PACED_START
}

/// The same for the start that follows. Slow calls use up the time for this, since the takeover may
/// have been late without any wait.
pub(crate) fn rescue_deadline(now: Instant, call: Duration) -> Instant {
    let spare = (2 * LONGEST_PACED_START).saturating_sub(call * CALLS_PER_RESCUE);
    now + spare.min(LONGEST_PACED_START)
}
