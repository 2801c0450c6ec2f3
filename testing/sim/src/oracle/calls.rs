//! Every effect has a call for its cause, and a call that was refused is the cause of none.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use roost_chunks::PackId;
use roost_types::{Code, Epoch, LogName, Name, Settings};

use super::epoch_state::{Moment, Saved};
use super::projects::Usage;
use super::{Oracle, demand};
use crate::client::{Ask, Call, Failure, Reply};
use crate::executor::ProcessId;
use crate::versions::Version;

/// Within how long a request reaches the guest, and a call is answered.
pub const PROMISED_WAIT: Duration = Duration::from_secs(10);

/// With this many calls waiting for one machine, each of which may need a commit, some may be
/// refused.
const OVERLOAD_CALLS: usize = 32;
/// A try at a birth keeps its name busy for many more round trips than a commit does.
const BIRTH_WEIGHT: usize = 6;

/// A measured run looks for the causes of an effect among so many of the latest calls, and goes further
/// back only as far as it must to find one.
const MEASURED_SUSPECTS: usize = 2000;

/// Names one attempt at a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CallId(pub(super) usize);

/// An attempt, and how things stood when it began.
pub struct Attempt {
    pub call: Call,
    pub entry: ProcessId,
    pub began: Duration,
    /// When it was answered, or its host ended.
    pub ended: Option<Duration>,
    /// The number of commits by then.
    pub commits: u64,
    /// The machine's epoch, and its guest's state in that epoch.
    pub state: Option<(Epoch, Moment)>,
    /// The highest epoch that had answered for the name.
    pub answered: Epoch,
    /// The first attempt with the same key, which may be this one.
    pub first: CallId,
    pub deliveries: u32,
    pub outcome: Option<Result<Reply, Failure>>,
}

impl Attempt {
    /// The log of the machine or volume that it names.
    pub fn log(&self) -> LogName {
        let Call { name, ask, project, .. } = &self.call;
        match ask {
            Ask::CreateVolume => LogName::volume(&name.within(project.as_ref())),
            Ask::DeleteVolume => LogName::volume(name),
            _ => LogName::machine(name),
        }
    }

    /// Whether it has got 429.
    pub fn lacked_room(&self) -> bool {
        matches!(&self.outcome, Some(Err(Failure::Error(it))) if it.code == Code::QuotaExceeded)
    }

    /// Whether it may still have effect. One that got a 2xx has had all of that, unless it has a
    /// key.
    fn is_open(&self) -> bool {
        match &self.outcome {
            None => true,
            Some(Err(failure)) => !failure.is_refusal(),
            Some(Ok(_)) => false,
        }
    }

    /// Whether it made a set of forks, and said that the one called `name` may yet be made.
    fn has_left_in_doubt(&self, name: &Name) -> bool {
        let Some(Ok(reply)) = &self.outcome else { return false };
        let mut errors = reply.forks.iter().filter_map(|it| it.as_ref().err());
        errors.any(|it| it.code == Code::Interrupted && it.message.contains(name.as_str()))
    }
}

/// A change in the bucket that only a client may ask for.
#[derive(Clone, Debug)]
pub enum Effect {
    Born {
        settings: Settings,
        parent: Option<Name>,
        saved: Saved,
    },
    Deleted,
    /// The owner began a new epoch. It `could_be_reboot` if it kept every write and no memory.
    WentBack {
        to: Saved,
        could_be_reboot: bool,
    },
    CheckpointMade,
    CheckpointDropped(String),
    VolumeMade,
    VolumeDeleted,
}

/// An effect, and the attempts that could have had it.
pub struct Event {
    pub name: Name,
    pub effect: Effect,
    pub suspects: Vec<CallId>,
}

#[derive(Default)]
pub struct Ledger {
    pub attempts: Vec<Attempt>,
    pub events: Vec<Event>,
    /// When each machine's guest last wrote some of its cache out.
    pub synced_at: BTreeMap<Name, Vec<Duration>>,
    /// Each time that a machine's data moved: its guest did that, or the bucket took a large
    /// entry or one of the packs of a commit that has several, or first told the pack's writer so.
    pub moves: BTreeMap<Name, Vec<Duration>>,
    /// Each time that the bucket took a pack which had to wait for its turn, of any log, or that any
    /// machine's data moved. They are kept by the host that sent them.
    pub uploads: BTreeMap<ProcessId, Vec<Duration>>,
    /// Those packs whose writers have yet to be told.
    pub unacknowledged: BTreeSet<(PackId, ProcessId)>,
    /// Each checkpoint ever made: machine, id, epoch and contents.
    pub checkpoints: Vec<(Name, String, Epoch, Saved)>,
    pub answered: BTreeMap<Name, Epoch>,
    /// When more was last asked of a name, or of its listing, than can be done in time.
    pub overloaded: BTreeMap<LogName, Duration>,
    /// The attempts that got 429, with the usage of each project that they may have been in.
    pub lacked_room: Vec<(CallId, Vec<Usage>)>,
    /// Until when each host was draining or leaving.
    pub unwilling: BTreeMap<ProcessId, Duration>,
    /// What each host has told a client: the epoch, and whether it was deleted in that epoch.
    pub shown: BTreeMap<(ProcessId, Name), (Epoch, bool)>,
}

impl Ledger {
    /// Whether a checkpoint of `name` called `id` ever held something that `fits`.
    pub fn kept(&self, name: &Name, id: &str, fits: impl Fn(Epoch, Saved) -> bool) -> bool {
        self.checkpoints.iter().any(|it| it.0 == *name && it.1 == id && fits(it.2, it.3))
    }
}

impl Oracle {
    pub(crate) fn call_began(&mut self, call: &Call, entry: ProcessId) -> CallId {
        let (id, name) = (CallId(self.ledger.attempts.len()), &call.name);
        tracing::info!(id = id.0, %name, ask = ?call.ask, key = call.key, "call");
        let live = |epoch| Some((epoch, self.epoch_states[&(name.clone(), epoch)].live?));
        let is_repeat = |earlier: &Attempt| earlier.call == *call;
        let first = call.key.as_ref().and_then(|_| self.ledger.attempts.iter().position(is_repeat));
        let attempt = Attempt {
            call: call.clone(),
            entry,
            began: self.now(),
            ended: None,
            commits: self.commits,
            state: self.owned_epoch(name).and_then(live),
            answered: self.ledger.answered.get(name).copied().unwrap_or_default(),
            first: first.map_or(id, CallId),
            deliveries: 0,
            outcome: None,
        };
        self.ledger.attempts.push(attempt);
        if !self.is_measured {
            self.note_overload();
        }
        id
    }

    fn note_overload(&mut self) {
        let (now, mut queues) = (self.now(), BTreeMap::<&Name, usize>::new());
        let recent =
            self.ledger.attempts.iter().rev().take_while(|it| now - it.began < PROMISED_WAIT);
        for Attempt { call, .. } in recent.filter(|it| it.outcome.is_none()) {
            let mut wait = |name, weight| *queues.entry(name).or_default() += weight;
            match &call.ask {
                Ask::Create { .. } => wait(&call.name, BIRTH_WEIGHT),
                Ask::Fork { child, .. } => {
                    wait(&call.name, 1);
                    wait(child, BIRTH_WEIGHT);
                }
                _ => wait(&call.name, 1),
            }
        }
        queues.retain(|_, weight| *weight > OVERLOAD_CALLS);
        self.ledger.overloaded.extend(queues.into_keys().map(|it| (LogName::machine(it), now)));
    }

    /// Notes that the listing under `prefix` has so many pages that a call may run out of time.
    pub(crate) fn listing_is_long(&mut self, prefix: &str) {
        let log = self.logs.keys().find(|log| log.prefix() == prefix).cloned();
        self.ledger.overloaded.extend(log.map(|log| (log, self.executor.now())));
    }

    /// Whether some call may still rightly begin to have effect.
    pub(crate) fn has_open_calls(&self) -> bool {
        let attempts = self.ledger.attempts.iter().rev();
        let mut recent = attempts.take_while(|it| self.now() - it.began < PROMISED_WAIT);
        recent.any(|it| it.outcome.is_none())
    }

    /// Whether some call that ends the guest of `name` may still have effect.
    pub(super) fn may_be_ended_by_a_call(&self, name: &Name) -> bool {
        self.is_asked(name, |ask| matches!(ask, Ask::Delete | Ask::Reboot | Ask::Restore(_)))
    }

    /// Whether a call that may still have effect asks for something that `is_it` of `name`.
    pub(super) fn is_asked(&self, name: &Name, is_it: impl Fn(&Ask) -> bool) -> bool {
        let mut attempts = self.ledger.attempts.iter();
        attempts.any(|it| it.call.name == *name && is_it(&it.call.ask) && it.is_open())
    }

    pub(super) fn may_be_flushed_by_a_call(&self, name: &Name) -> bool {
        self.is_asked(name, |ask| *ask == Ask::Flush)
    }

    pub(crate) fn has_reached_guest(&self, id: CallId) -> bool {
        self.ledger.attempts[id.0].deliveries > 0
    }

    pub(crate) fn request_reached_guest(&mut self, id: CallId) {
        self.ledger.attempts[id.0].deliveries += 1;
        let Attempt { call, began, deliveries, outcome, .. } = &self.ledger.attempts[id.0];
        demand!(self, self.now() - *began <= PROMISED_WAIT, "delivery", "{id:?} came too late");
        let may_repeat = matches!(call.ask, Ask::Request(work) if work.is_read());
        demand!(self, may_repeat || *deliveries == 1, "at-most-once", "{id:?} came twice");
        let is_refused = matches!(outcome, Some(Err(failure)) if failure.is_refusal());
        demand!(self, may_repeat || !is_refused, "refusal-no-effect", "{id:?} came when refused");
    }

    pub(super) fn effect(&mut self, name: &Name, effect: Effect) {
        let count = self.ledger.attempts.len();
        let recent = if self.is_measured { count.saturating_sub(MEASURED_SUSPECTS) } else { 0 };
        let is_suspect = |&index: &usize| {
            let attempt = &self.ledger.attempts[index];
            (attempt.is_open() || attempt.has_left_in_doubt(name))
                && self.explains(attempt, name, &effect)
        };
        let mut suspects = Vec::from_iter((recent..count).filter(is_suspect).map(CallId));
        if suspects.is_empty() {
            suspects.extend((0..recent).rfind(is_suspect).map(CallId));
        }
        let (label, promise) = match &effect {
            Effect::Born { parent: Some(_), .. } => ("forks", "fork"),
            Effect::Born { .. } => ("creates", "deleted-stays"),
            Effect::WentBack { .. } => ("restores", "back-only-on-crash"),
            Effect::CheckpointMade => ("checkpoints", "refusal-no-effect"),
            Effect::Deleted => ("deletes", "refusal-no-effect"),
            _ => ("other effects", "refusal-no-effect"),
        };
        demand!(self, !suspects.is_empty(), promise, "no call explains {effect:?} of {name}");
        self.count(label);
        self.ledger.events.push(Event { name: name.clone(), effect, suspects });
    }

    fn explains(&self, attempt: &Attempt, name: &Name, effect: &Effect) -> bool {
        let call = &attempt.call;
        match (&call.ask, effect) {
            (Ask::Create { is_named: true, .. }, _) if call.name != *name => false,
            (Ask::Create { settings: asked, .. }, Effect::Born { settings, parent, saved }) => {
                let volume = asked.volume.as_ref().map(|it| it.within(call.project.as_ref()));
                let asked = &Settings { volume, ..asked.clone() };
                (asked, parent, *saved) == (settings, &None, Saved::default())
            }
            (Ask::Fork { child, checkpoint }, Effect::Born { settings, parent, saved }) => {
                (child, &call.copy) == (name, &settings.volume.as_ref().map(Name::unqualified))
                    && parent.as_ref() == Some(&call.name)
                    && self.could_fork(
                        attempt,
                        checkpoint.as_deref(),
                        *saved,
                        settings.volume.as_ref(),
                    )
            }
            // The moment may be that of any earlier attempt.
            (Ask::ForkMany { .. }, Effect::Born { parent, saved, .. }) => {
                let first = &self.ledger.attempts[attempt.first.0];
                parent.as_ref() == Some(&call.name) && self.could_fork(first, None, *saved, None)
            }
            (Ask::CreateVolume, Effect::VolumeMade) => {
                call.name.within(call.project.as_ref()) == *name
            }
            _ if call.name != *name => false,
            (Ask::Restore(id), Effect::WentBack { to, .. }) => {
                self.ledger.kept(name, id, |_, it| it == *to)
            }
            (Ask::Reboot, Effect::WentBack { could_be_reboot, .. }) => *could_be_reboot,
            (Ask::DropCheckpoint(asked), Effect::CheckpointDropped(id)) => asked == id,
            (Ask::Delete, Effect::Deleted)
            | (Ask::Checkpoint, Effect::CheckpointMade)
            | (Ask::DeleteVolume, Effect::VolumeDeleted) => true,
            _ => false,
        }
    }

    /// Whether a fork that starts from `child` is of the checkpoint, or of a moment of the call. Its
    /// `copy` of the volume is of a moment of the call either way.
    fn could_fork(
        &self,
        attempt: &Attempt,
        checkpoint: Option<&str>,
        child: Saved,
        copy: Option<&Name>,
    ) -> bool {
        let copy = copy.map(|name| self.volume_version(name));
        let parent = &attempt.call.name;
        let records = self.records_since(&LogName::machine(parent), attempt.commits);
        records.into_iter().flatten().any(|record| {
            let Some(machine) = record.machine() else { return false };
            let volume = machine.settings.volume.as_ref();
            let floor = attempt.state.filter(|(epoch, _)| *epoch == record.epoch);
            if let Some(copy) = copy {
                let was_its = volume.is_some_and(|it| {
                    self.volume_versions_since(it, attempt.commits).contains(&copy)
                });
                if !was_its
                    || floor.is_some_and(|(_, it)| !self.versions.includes(copy, it.disks.volume))
                {
                    return false;
                }
            }
            let fits = |memory: &Version| {
                volume.is_none() || copy == Some(self.versions.disks_of(*memory).volume)
            };
            let gives = |it: Saved| Saved { memory: it.memory.filter(fits), ..it } == child;
            if let Some(id) = checkpoint {
                return self.ledger.kept(parent, id, |_, kept| gives(kept));
            }
            // A guest that has run in this epoch has memory that goes with its volume.
            if copy.is_some() && floor.is_some() && child.memory.is_none() {
                return false;
            }
            let epoch_state = &self.epoch_states[&(parent.clone(), record.epoch)];
            let mut saved = epoch_state.saved.iter().chain(self.overtaken(epoch_state));
            saved.any(|it| gives(*it) && floor.is_none_or(|(_, moment)| it.covers(moment)))
        })
    }

    /// Checks that no effect is explained only by attempts that have since been refused.
    pub(crate) fn check_causes(&self) {
        for Event { name, effect, suspects } in &self.ledger.events {
            let is_refused = |id: &CallId| matches!(&self.ledger.attempts[id.0].outcome, Some(Err(it)) if it.is_refusal());
            let has_cause = !suspects.iter().all(is_refused);
            demand!(self, has_cause, "refusal-no-effect", "{suspects:?} did {effect:?} to {name}");
        }
    }
}
