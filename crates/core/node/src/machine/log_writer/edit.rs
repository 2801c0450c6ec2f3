//! What an entry of a machine's log changes in its record, apart from pages.

use std::sync::Arc;

use roost_fence::fork::share_of;
use roost_fence::log::Writer;
use roost_fence::record::{Checkpoint, Machine, Share, Snapshot};
use roost_types::{
    Code, Epoch, Error, EventKind, Incarnation, LogName, Name, Position, Profile, Update, WentBack,
};

use crate::calls::{CheckpointInfo, Detail, ForkCleanup, Forked};
use crate::machine::{schedule, set_aside, shares};
use crate::tuning::machine::MAX_CHECKPOINTS;

/// What an entry changes besides pages.
#[derive(Debug)]
pub enum Edit {
    None,
    Checkpoint(String),
    DropCheckpoint(String),
    Share(Option<String>),
    /// A share for a fork whose copy of the volume has so many `writes`.
    ShareWithVolume {
        checkpoint: Option<String>,
        writes: u64,
    },
    ForkCleanup(ForkCleanup),
    Timeout(Option<u64>),
    Update {
        update: Arc<Update>,
        /// The memory of the guest that the machine has meanwhile, or 0.
        guest_mib: u32,
    },
    Service(Option<String>),
    /// Have the next owner wake the machine, should this host crash.
    KeepRunning {
        drops_timeout: bool,
    },
    /// Take that back.
    Unmark,
    /// Let the machine sleep until it is asked for.
    StayAsleep {
        drops_timeout: bool,
    },
    /// Let the schedule of an imported machine run.
    BeginSchedule,
    /// Forget that the machine went back, if it did so at this time.
    AcceptGoingBack(u64),
    /// Keep a crash from resuming the saved memory, which is too old. The guest runs on.
    ExpireMemory,
    /// Begin a new epoch, from a checkpoint or else from the saved state.
    RollBack(Option<String>),
    /// Begin a new epoch from the saved root disk alone.
    ForgetMemory,
    /// The same, after keeping the saved memory, which this host cannot resume, as a checkpoint.
    SetMemoryAside,
    /// Begin a new epoch under this host's new lease, and change nothing else.
    Reclaim(Incarnation),
    /// Go on waiting for the superseded guest of this epoch.
    AwaitSuperseded(Epoch),
    /// A superseded guest has become a checkpoint.
    KeepSuperseded,
    /// Begin a new epoch from such a checkpoint, which has all that any client has seen.
    TakeBack {
        id: String,
        went_back: Option<WentBack>,
    },
    Release {
        unseen_since: Option<Epoch>,
        heir: Option<roost_types::IncarnationId>,
        is_suspended: bool,
    },
    Delete,
}

impl Edit {
    /// The [`Machine::larger_guest_mib`] of the record that this leads to. A guest keeps its memory until
    /// it ends, though its settings are lowered and its saved memory is withdrawn.
    pub(super) fn larger_guest_mib(&self, before: &Machine, after: &Machine) -> u32 {
        let is_captured = after.saved.resume.is_some() && after.saved.resume != before.saved.resume;
        let mib = match self {
            Self::Update { guest_mib, .. } => *guest_mib,
            _ if self.ends_run() || is_captured => 0,
            _ => before.larger_guest_mib.max(before.saved.memory_mib()),
        };
        let is_told = mib <= after.settings.memory_mib.max(after.saved.memory_mib());
        if is_told || after.profile.project.is_none() { 0 } else { mib }
    }

    /// Whether it only changes what a client has set, so that it can share an entry with others of its kind.
    pub(super) fn is_setting(&self) -> bool {
        matches!(self, Self::Update { .. } | Self::Service(_) | Self::Timeout(_))
    }

    /// Which of two such edits stands for the entry that has both. An update asks the most of it, and a timeout
    /// the least.
    pub(super) fn or_later<'a>(&'a self, later: &'a Self) -> &'a Self {
        match (self, later) {
            (Self::Update { .. }, Self::Service(_)) | (_, Self::Timeout(_)) => self,
            _ => later,
        }
    }

    pub(super) fn begins_epoch(&self) -> bool {
        self.ends_run() || matches!(self, Self::Reclaim(_))
    }

    /// What the machine's project is told once it is durable. A repeat changes nothing, though its entry
    /// may save pages.
    pub(super) fn event(&self, before: &Machine, after: &Machine) -> Option<EventKind> {
        // A service that is declared again is only counted.
        let is_updated = || {
            let service_counts = before.profile.service_counts;
            before.settings != after.settings
                || *before.profile != Profile { service_counts, ..(*after.profile).clone() }
        };
        match self {
            Self::Checkpoint(id) if checkpoint(before, id).is_err() => {
                Some(EventKind::Checkpointed)
            }
            _ if self.is_setting() && is_updated() => Some(EventKind::Updated),
            Self::KeepSuperseded => Some(EventKind::SetAside),
            Self::RollBack(Some(_)) | Self::TakeBack { .. } => Some(EventKind::Restored),
            Self::RollBack(None) | Self::SetMemoryAside => Some(EventKind::WentBack),
            Self::ForgetMemory => Some(EventKind::Rebooted),
            _ => None,
        }
    }

    /// Whether the guest's spaces are opened afresh after it, from the saved state.
    pub(super) fn ends_run(&self) -> bool {
        matches!(
            self,
            Self::RollBack(_) | Self::TakeBack { .. } | Self::ForgetMemory | Self::SetMemoryAside
        )
    }

    /// A checkpoint or a fork of the present takes `moment`, which the saved state may have left behind.
    pub(super) fn apply(
        &self,
        machine: &mut Machine,
        moment: &Snapshot,
        writer: &Writer,
        now_unix_ms: u64,
    ) -> Result<Detail, Error> {
        // A machine that goes back unasked has lost its guest, and not its reason to run.
        if matches!(
            self,
            Self::StayAsleep { .. } | Self::Unmark | Self::RollBack(Some(_)) | Self::ForgetMemory
        ) {
            machine.keeps_running = false;
        }
        if matches!(self, Self::StayAsleep { .. }) {
            schedule::note_kept(machine, &writer.log().name().name, now_unix_ms);
        }
        machine.went_back = self.went_back_after(machine.went_back, now_unix_ms);
        match self {
            Self::Checkpoint(id) => {
                if checkpoint(machine, id).is_err() {
                    check_room_for_checkpoint(machine)?;
                    let snapshot = moment.usable();
                    let mut made =
                        Checkpoint::new(id.clone(), now_unix_ms, writer.last().epoch, snapshot);
                    made.service_counts = machine.profile.service_counts;
                    machine.checkpoints.push(made);
                }
                return Ok(Detail::Checkpoints(vec![describe(checkpoint(machine, id)?)]));
            }
            Self::DropCheckpoint(id) => {
                checkpoint(machine, id)?;
                machine.checkpoints.retain(|kept| kept.id != *id);
            }
            Self::Share(id) => return Self::share(machine, moment, id.as_deref(), None, writer),
            Self::ShareWithVolume { checkpoint, writes } => {
                return Self::share(machine, moment, checkpoint.as_deref(), Some(*writes), writer);
            }
            Self::ForkCleanup(step) => {
                shares::clean_up(step, machine.birth, &mut machine.shares, &mut machine.origin);
            }
            Self::Timeout(at) => Arc::make_mut(&mut machine.profile).timeout_unix_ms = *at,
            Self::StayAsleep { drops_timeout: true } => {
                Arc::make_mut(&mut machine.profile).timeout_unix_ms = None;
            }
            Self::Service(command) => {
                let profile = Arc::make_mut(&mut machine.profile);
                profile.service_counts.count(profile.service.as_deref(), command.as_deref());
                profile.service.clone_from(command);
            }
            Self::Update { update, .. } => apply_update(update, machine, now_unix_ms)?,
            Self::KeepRunning { drops_timeout } => keep_running(machine, *drops_timeout),
            Self::BeginSchedule => {
                schedule::set(machine, machine.profile.wake_every_s, now_unix_ms)
            }
            Self::ExpireMemory => machine.saved.resume = None,
            Self::RollBack(Some(id)) | Self::TakeBack { id, .. } => {
                machine.profile = profile_for(machine, Some(id))?;
                machine.saved = checkpoint(machine, id)?.snapshot.clone();
            }
            Self::RollBack(None) => machine.saved = machine.saved.usable(),
            Self::ForgetMemory => machine.saved = machine.saved.without_memory(),
            Self::SetMemoryAside => set_aside::memory(machine, writer.last().epoch, now_unix_ms),
            Self::AwaitSuperseded(epoch) => {
                crate::machine::superseded::await_longer(machine, *epoch, now_unix_ms)
            }
            Self::Reclaim(owner) => machine.owner = Some(owner.clone()),
            Self::AcceptGoingBack(_) | Self::Unmark | Self::KeepSuperseded => {}
            Self::None | Self::StayAsleep { .. } | Self::Release { .. } | Self::Delete => {}
        }
        Ok(Detail::None)
    }

    fn went_back_after(&self, before: Option<WentBack>, now_unix_ms: u64) -> Option<WentBack> {
        match self {
            Self::RollBack(None) | Self::SetMemoryAside => Some(WentBack::at(now_unix_ms)),
            // Its client has chosen what the machine is to hold.
            Self::RollBack(Some(_)) => None,
            Self::TakeBack { went_back, .. } => *went_back,
            Self::AcceptGoingBack(at) => before.filter(|it| it.at_unix_ms != *at),
            // Only a client's save makes these.
            Self::StayAsleep { .. } | Self::Checkpoint(_) => {
                Some(before?.after_a_save(now_unix_ms))
            }
            Self::Update { update, .. }
                if update.told_of_loss_at_unix_ms == Some(before?.at_unix_ms) =>
            {
                Some(before?.after_a_save(now_unix_ms))
            }
            _ => before,
        }
    }

    fn share(
        machine: &mut Machine,
        moment: &Snapshot,
        id: Option<&str>,
        copied_writes: Option<u64>,
        writer: &Writer,
    ) -> Result<Detail, Error> {
        let (log, position) = (writer.log().name(), writer.last().next());
        let (mut snapshot, share) = share_for(machine, moment, id, copied_writes, log, position)?;
        // Its disk has all that was written before it was asked for. So a fork is not woken to sync when
        // it is forked in its turn. But one that has a volume may drop its memory by a write, after it has
        // shown a client the files in that.
        if let Some(resume) = snapshot.resume.as_mut().filter(|_| copied_writes.is_none()) {
            resume.put_sync_off();
        }
        let origin = shares::open(&mut machine.shares, share, machine.birth, writer);
        let forked = Forked { snapshot, origin, parent_epoch: writer.last().epoch };
        Ok(Detail::Shared(Box::new(forked), profile_for(machine, id)?))
    }
}

/// Sets the mark that has a machine's next owner wake it.
pub fn keep_running(machine: &mut Machine, drops_timeout: bool) {
    machine.keeps_running = true;
    Arc::make_mut(&mut machine.profile).timeout_unix_ms.take_if(|_| drops_timeout);
}

/// The profile of a guest that carries on from the checkpoint `id`, or else from the present.
fn profile_for(machine: &Machine, id: Option<&str>) -> Result<Arc<Profile>, Error> {
    let mut profile = machine.profile.clone();
    if let Some(id) = id {
        Arc::make_mut(&mut profile).service_counts = checkpoint(machine, id)?.service_counts;
    }
    Ok(profile)
}

pub(super) fn apply_update(
    update: &Update,
    machine: &mut Machine,
    now_unix_ms: u64,
) -> Result<(), Error> {
    let new = update.apply(&machine.settings)?;
    if new != machine.settings {
        let old = std::mem::replace(&mut machine.settings, new);
        machine.receipt.settings.get_or_insert_with(|| Box::new(old));
    }
    if let Some(labels) = &update.labels {
        Arc::make_mut(&mut machine.profile).labels = labels.into();
    }
    if update.egress.is_some() || update.egress_headers.is_some() {
        let profile = Arc::make_mut(&mut machine.profile);
        let rules = update.egress.as_ref().or(profile.egress.as_deref());
        let mut rules = rules.cloned().unwrap_or_default();
        rules.headers = update.egress_headers.clone().unwrap_or(rules.headers);
        profile.egress = (!rules.is_empty()).then(|| rules.into());
    }
    if let Some(variables) = &update.environment {
        let profile = Arc::make_mut(&mut machine.profile);
        (profile.environment, profile.encrypted_environment) =
            (Default::default(), variables.into());
    }
    if let Some(is_on) = update.sleep_while_waiting {
        Arc::make_mut(&mut machine.profile).sleep_while_waiting = is_on;
    }
    if let Some(period_s) = update.wake_every_s {
        schedule::set(machine, period_s, now_unix_ms);
    }
    Ok(())
}

/// What a fork of the checkpoint `id`, or else of `moment`, starts from. With it comes the open
/// share that keeps those packs, or else a new one for the entry at `position`.
fn share_for(
    machine: &Machine,
    moment: &Snapshot,
    id: Option<&str>,
    copied_writes: Option<u64>,
    log: &LogName,
    position: Position,
) -> Result<(Snapshot, Share), Error> {
    let snapshot = match id {
        Some(id) => &checkpoint(machine, id)?.snapshot,
        None => moment,
    };
    // Memory that was saved with a volume is of use only with a copy of that very volume.
    let fits = machine.settings.volume.is_none()
        || snapshot.resume.as_ref().is_some_and(|it| Some(it.volume_writes) == copied_writes);
    let snapshot = if fits { snapshot.usable() } else { snapshot.without_memory() };
    let share = shares::choose(&machine.shares, share_of(&snapshot, machine.birth, log, position))?;
    Ok((snapshot, share))
}

/// Refuses a fork of the checkpoint `id`, or of the saved state, if the record rules that out.
pub fn check_share(machine: &Machine, id: Option<&str>, name: &Name) -> Result<(), Error> {
    let log = LogName::machine(name);
    share_for(machine, &machine.saved, id, None, &log, Position::default()).map(drop)
}

pub fn checkpoint<'a>(machine: &'a Machine, id: &str) -> Result<&'a Checkpoint, Error> {
    let found = machine.checkpoints.iter().find(|kept| kept.id == id);
    found.ok_or_else(|| Code::NotFound.because(format!("there is no checkpoint {id:?}")))
}

pub fn check_room_for_checkpoint(machine: &Machine) -> Result<(), Error> {
    if machine.checkpoints.len() >= MAX_CHECKPOINTS {
        let why = format!("a machine may have {MAX_CHECKPOINTS} checkpoints");
        return Err(Code::Unprocessable.because(why));
    }
    Ok(())
}

pub fn checkpoints_of(machine: &Machine) -> Vec<CheckpointInfo> {
    machine.checkpoints.iter().map(describe).collect()
}

fn describe(checkpoint: &Checkpoint) -> CheckpointInfo {
    let Checkpoint { id, created_unix_ms, epoch, .. } = checkpoint;
    CheckpointInfo { id: id.clone(), created_unix_ms: *created_unix_ms, epoch: *epoch }
}
