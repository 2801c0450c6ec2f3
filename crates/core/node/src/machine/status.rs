//! What a machine's actor shows to the rest of the host.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use roost_driver::Console;
use roost_fence::record::{Machine, Record};
use roost_types::{Epoch, EventKind, IncarnationId, Instant, Life, LogName, Name};
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;

use super::disks::Volume;
use super::gate::RequestGate;
use super::last_rules::LastRules;
use super::long_calls::LongCalls;
use super::ownership::LastCommit;
use super::phase::{Phase, SaveStep};
use super::superseded::Exposure;
use crate::admission::CommitQueue;
use crate::calls::{Detail, Report, Transition};
use crate::event_log::EventLog;
use crate::tuning::background::RUNS_IN_DEMAND;
use crate::tuning::reconcile::RETURN_WITHIN;
use crate::uploads::SaveProgress;

/// One move's copying. The owner goes on with it for as long as this is kept, and is not done.
#[derive(Default)]
pub(super) struct CopyAhead {
    /// When the last round was queued.
    pub queued_at: Mutex<Instant>,
    pub done: CancellationToken,
}

/// A machine at one moment.
#[derive(Clone, Default)]
pub(super) struct Status {
    pub phase: Phase,
    /// Its last commit, for as long as this host owns it.
    pub record: Option<Arc<Record>>,
    pub gate: Option<Arc<RequestGate>>,
    /// The last guest that has run, for as long as it runs or is kept frozen.
    pub guest: Option<Weak<dyn roost_driver::Guest>>,
    /// Its volume, once that has been claimed.
    pub volume: Weak<Volume>,
    /// Whether a frozen guest is kept. The machine is paused once that guest's state is saved.
    pub is_frozen: bool,
    /// Whether that guest has connections, which would end with it.
    pub holds_connections: bool,
    /// Whether a sleep is on its way to the bucket, or was when the bucket refused a commit.
    pub has_unsaved_sleep: bool,
    /// Whether the epoch has ended on this host, and the bucket has yet to hear of that.
    pub is_epoch_ending: bool,
    /// Whether the save that is under way has been put off by the staging of its memory.
    pub has_staged: bool,
    /// Whether it has been put off by the guest's requests.
    pub has_awaited_requests: bool,
    /// Until when the last attempt to move the machine waited for its requests, or may.
    pub put_off_until: Option<Instant>,
    /// The epoch in which a client asked for a suspend, unless the machine has been woken since.
    pub suspended_in: Option<Epoch>,
    /// The incarnation that its latest second claim names. That may be in doubt, and have ended.
    pub claimant: Option<IncarnationId>,
    /// Whether its last event of the two was a wake, and not a sleep.
    pub is_announced_awake: bool,
    /// How many runs of its guest have ended here with only short sleeps between, and when the last did.
    pub recent_runs: (u8, Instant),
}

/// Where an actor publishes its [`Status`], with the other things that it shares.
pub(super) struct StatusBoard {
    status: Mutex<Status>,
    /// The status's record, for the checks that each answer of the guest passes.
    pub last_commit: LastCommit,
    last_rules: Mutex<Weak<LastRules>>,
    /// Notified when a commit has changed the machine's settings or its service, and when a move wants
    /// its memory copied ahead.
    pub updated: Notify,
    /// Notified again and again while the host's lease is at risk.
    pub lease_is_at_risk: Notify,
    pub commits: CommitQueue,
    pub progress: SaveProgress,
    pub long_calls: LongCalls,
    /// The copying that a move is waiting for, if one is.
    pub copy_ahead: Mutex<Weak<CopyAhead>>,
    pub console: Console,
    /// That of the present ownership. Whoever reads the console has seen the machine.
    pub exposure: Mutex<Exposure>,
}

impl StatusBoard {
    pub fn new(commits: CommitQueue, progress: SaveProgress) -> Self {
        Self {
            status: Mutex::default(),
            last_commit: Arc::default(),
            last_rules: Mutex::default(),
            updated: Notify::new(),
            lease_is_at_risk: Notify::new(),
            commits,
            progress,
            long_calls: LongCalls::default(),
            copy_ahead: Mutex::default(),
            console: Console::default(),
            exposure: Mutex::default(),
        }
    }

    pub fn get(&self) -> Status {
        // The queue is asked under the lock, so that its answer is of the same moment as the rest.
        let status = self.status.lock();
        let has_unsaved_sleep = status.has_unsaved_sleep || self.commits.has_sleeps();
        Status { has_unsaved_sleep, ..status.clone() }
    }

    /// Records an event if the machine has woken or gone to sleep since the last. It does so under the
    /// lock, since both the actor and its log writer call this.
    pub fn announce(&self, name: &Name, events: &EventLog) {
        let status = &mut *self.status.lock();
        let kind = match status.is_announced_awake {
            false if status.gate.is_some() => EventKind::Woke,
            true if !status.is_awake() && !self.commits.has_sleeps() => EventKind::Slept,
            _ => return,
        };
        if let Some(record) = &status.record {
            status.is_announced_awake ^= true;
            events.record(kind, name, record);
        }
    }

    /// Makes a `change`, of which a reader sees all or nothing.
    pub fn update<T>(&self, change: impl FnOnce(&mut Status) -> T) -> T {
        let mut status = self.status.lock();
        let outcome = change(&mut status);
        if let Some(gate) = &status.gate {
            status.guest = Some(Arc::downgrade(&gate.guest));
        }
        self.last_commit.lock().clone_from(&status.record);
        if let (Some(rules), Some(record)) = (self.last_rules.lock().upgrade(), &status.record) {
            rules.note(record);
        }
        outcome
    }

    /// See [`LastRules::set_final`].
    pub fn set_rules_final(&self, is_final: bool) {
        if let Some(rules) = self.last_rules.lock().upgrade() {
            rules.set_final(is_final);
        }
    }

    /// The rules of the machine that has this `life` now, as they change.
    pub fn last_rules(&self, life: Life) -> Arc<LastRules> {
        self.update(|_| {
            let mut shared = self.last_rules.lock();
            let rules = shared.upgrade().filter(|it| it.life == life);
            let rules = rules.unwrap_or_else(|| LastRules::new(life).into());
            *shared = Arc::downgrade(&rules);
            rules
        })
    }
}

impl Status {
    /// Whether the machine has state that is not in the bucket.
    pub fn is_awake(&self) -> bool {
        self.gate.is_some() || self.has_unsaved_sleep || self.is_epoch_ending
    }

    /// Whether a move would disturb it: it is awake, or is paused with its connections.
    pub fn is_in_use(&self) -> bool {
        self.is_awake() || self.holds_connections
    }

    /// Notes that a run of its guest has ended.
    pub fn note_run(&mut self, began: Instant, now: Instant) {
        let (runs, last) = self.recent_runs;
        let earlier = if began - last < RETURN_WITHIN { runs } else { 0 };
        self.recent_runs = (earlier.saturating_add(1), now);
    }

    /// Notes that it was in demand on the host that it has come from.
    pub fn note_demand(&mut self, now: Instant) {
        self.recent_runs = (RUNS_IN_DEMAND, now);
    }

    /// Whether it has lately been woken more often than its host takes to restart.
    pub fn is_in_demand(&self, now: Instant) -> bool {
        let (runs, last) = self.recent_runs;
        runs >= RUNS_IN_DEMAND && now - last < RETURN_WITHIN && self.suspended_in.is_none()
    }

    /// Whether the machine is asleep or paused.
    pub fn is_asleep(&self) -> bool {
        !matches!(self.phase, Phase::Starting(..)) && !self.is_awake()
    }

    /// Whether a move or an exit is taking longer because the guest has requests to finish.
    pub fn is_finishing_requests(&self) -> bool {
        self.has_awaited_requests
            || matches!(self.phase, Phase::Saving(_, SaveStep::FinishingRequests))
    }

    /// The transition that the machine is in, if any, in this `epoch`.
    pub fn transition(&self, epoch: Epoch) -> Option<Transition> {
        let is_suspending = self.suspended_in == Some(epoch) && self.has_unsaved_sleep;
        (self.phase.is_stopping() || is_suspending).then_some(Transition::Stopping)
    }

    /// An answer that has no `detail` of its own gets the profile, since no row has all of that.
    pub fn report(&self, name: &Name, record: &Record, detail: Detail) -> Report {
        let detail = match (detail, record.machine()) {
            (Detail::None, Some(machine)) => Detail::Profile(machine.profile.clone()),
            (detail, _) => detail,
        };
        let created = record.machine().filter(|_| matches!(detail, Detail::Created { .. }));
        Report {
            fork_answer: created.and_then(|machine| machine.fork_answer),
            row: record.row(&LogName::machine(name)),
            epoch: record.epoch,
            life: record.machine().map(Machine::life),
            host: record.machine().and_then(|m| m.owner.as_ref()).map(|owner| owner.host.clone()),
            is_awake: !self.is_asleep(),
            is_frozen: self.is_frozen,
            was_suspended: self.suspended_in == Some(record.epoch),
            detail,
            went_back: record.machine().and_then(|machine| machine.went_back),
            unbroken_since: Some(record.unbroken_since()),
            has_memory: None,
            moved_ago_ms: None,
            software: match &self.gate {
                Some(gate) => gate.guest.software().map(Box::new),
                None => record.machine().and_then(|it| it.saved.software.clone()),
            },
            unresumed: record.machine().and_then(super::set_aside::latest),
            superseded: record.machine().and_then(super::superseded::latest),
            unknown: Default::default(),
        }
    }
}
