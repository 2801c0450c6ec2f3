//! The requests and commands that are sent to a machine's actor.

use std::sync::{Arc, OnceLock};

use roost_fence::record::Machine;
use roost_types::{
    Code, Epoch, Error, IncarnationId, Instant, Life, Name, Profile, ProjectId, Settings,
};

use super::gate::Permit;
use super::log_writer::{Reply, check_room_for_checkpoint, check_share, checkpoint};
use super::shares::check_has_volume;
use crate::admission::Access;
use crate::calls::{Command, Force, Priority, Report, RouteError};

pub(super) enum Message {
    Request { access: Access, arrived: Instant, reply: Reply<Permit> },
    Command { command: Command, envelope: Envelope, reply: Reply<Report> },
}

/// The epochs, and the life of the name, in which a command may be carried out.
#[derive(Clone, Copy, Default)]
pub(crate) struct Preconditions {
    /// The client's `Roost-If-Epoch`. In any other epoch the command is refused.
    pub only: Option<Epoch>,
    /// In an epoch after this one the command is sent back, for its sender to send again if it is
    /// still wanted.
    pub last: Option<Epoch>,
    /// The machine that the caller's token is for. Another of the same name refuses the command.
    pub life: Option<Life>,
    /// The project that the caller's token is for. A machine of any other refuses the command.
    pub project: Option<ProjectId>,
    /// The client's call. It is sent again for as long as its data is moving, and work that was
    /// done for one attempt holds for the next.
    pub call: Option<u64>,
    /// Whether a command that ends the guest needs a sync first.
    pub force: Force,
}

impl Preconditions {
    /// Refuses a caller whose token is not for the machine that has this `life` and `profile`.
    pub fn check_caller(&self, life: Life, profile: &Profile) -> Result<(), Error> {
        self.project.map_or(Ok(()), |id| id.check(profile.project.as_ref()))?;
        life.check(self.life)
    }
}

/// What comes with a command: its preconditions, its deadline, and whether it has begun.
pub(super) struct Envelope {
    pub preconditions: Preconditions,
    /// Whose lease it arrived under. That lease is checked before its answer leaves.
    pub incarnation: IncarnationId,
    pub arrived: Instant,
    pub deadline: Instant,
    /// Whether the command has begun. The actor sets this to true before the command has any
    /// effect, and the caller sets it to false as it gives up. The first to do so decides. A caller
    /// that leaves a new timeout with the owner sets it to true.
    pub decided: Arc<OnceLock<bool>>,
    /// For a restore, whether its checkpoint has been read back and found whole.
    pub is_checked: bool,
}

impl Envelope {
    /// Marks the command as begun. Returns false if it is too late for that, because the caller may
    /// have been told that the command had no effect.
    pub fn begin(&self, now: Instant) -> bool {
        *self.decided.get_or_init(|| now < self.deadline)
    }

    /// The epoch that `command` is for. A move begins with its release, and its claim is in the next.
    pub fn only_epoch(&self, command: &Command) -> Option<Epoch> {
        let is_released = matches!(command, Command::Take { .. }) && self.has_begun();
        self.preconditions.only.filter(|_| !is_released)
    }

    pub fn has_begun(&self) -> bool {
        self.decided.get() == Some(&true)
    }
}

impl Message {
    pub fn priority(&self) -> Priority {
        match self {
            Self::Request { .. } => Priority::Ordinary,
            Self::Command { command, envelope, .. } => {
                command.priority_with(envelope.preconditions.force)
            }
        }
    }

    pub fn command(&self) -> Option<&Command> {
        if let Self::Command { command, .. } = self { Some(command) } else { None }
    }

    pub fn into_command(self) -> (Command, Envelope, Reply<Report>) {
        let Self::Command { command, envelope, reply } = self else { unreachable!("a request") };
        (command, envelope, reply)
    }

    pub fn is_abandoned(&self) -> bool {
        match self {
            Self::Request { reply, .. } => reply.is_closed(),
            Self::Command { reply, envelope, .. } => reply.is_closed() && !envelope.has_begun(),
        }
    }

    /// Whether its time is up, so that it can only be refused.
    pub fn is_late(&self, now: Instant) -> bool {
        match self {
            Self::Request { access, .. } => now >= access.deadline,
            Self::Command { envelope, .. } => now >= envelope.deadline,
        }
    }

    /// Whether it is sure to start a guest for a machine that has none.
    pub fn starts_guest(&self) -> bool {
        matches!(self, Self::Request { .. } | Self::Command { command: Command::Wake, .. })
    }

    /// Whether it is a request that names an epoch. A claim for it begins another, in which it is refused.
    pub fn is_request_for_one_epoch(&self) -> bool {
        matches!(self, Self::Request { access, .. } if access.conditions.epoch.is_some())
    }

    /// Whether it asks for a checkpoint that `machine` has already.
    pub fn repeats_checkpoint(&self, machine: &Machine) -> bool {
        matches!(self.command(), Some(Command::Checkpoint { id }) if checkpoint(machine, id).is_ok())
    }

    /// Whether it is a new timeout whose caller has stopped waiting.
    pub fn is_unawaited_timeout(&self) -> bool {
        matches!(self, Self::Command { command: Command::SetTimeout(_), reply, .. } if reply.is_closed())
    }

    /// The only epoch in which a command may be carried out on `machine`, if there is one. A repeated
    /// checkpoint gets its first answer in any.
    pub fn only_epoch(&self, machine: &Machine) -> Option<Epoch> {
        let Self::Command { command, envelope, .. } = self else { return None };
        envelope.only_epoch(command).filter(|_| !self.repeats_checkpoint(machine))
    }

    /// Refuses what the owner of `machine`, whose record is in `epoch`, would be sure to refuse.
    pub fn check(&self, name: &Name, machine: &Machine, epoch: Epoch) -> Result<(), RouteError> {
        let (command, preconditions) = match self {
            Self::Request { access, .. } => return check_request(*access, machine, epoch),
            Self::Command { command, envelope, .. } => (command, envelope.preconditions),
        };
        preconditions.check_caller(machine.life(), &machine.profile)?;
        if self.only_epoch(machine).is_some_and(|expected| expected != epoch) {
            let why = format!("machine {name} is in epoch {epoch}");
            return Err(RouteError::Failed(Code::EpochMismatch.because(why)));
        }
        check_command(command, name, machine).map_err(RouteError::Failed)
    }

    pub fn refuse(self, error: RouteError) {
        match self {
            Self::Request { reply, .. } => drop(reply.send(Err(error))),
            Self::Command { reply, .. } => drop(reply.send(Err(error))),
        }
    }
}

/// Refuses a `command` that the record of `machine` rules out.
pub(super) fn check_command(
    command: &Command,
    name: &Name,
    machine: &Machine,
) -> Result<(), Error> {
    match command {
        Command::Restore { id } | Command::DropCheckpoint { id } => {
            checkpoint(machine, id).map(drop)
        }
        Command::Share { checkpoint } => check_share(machine, checkpoint.as_deref(), name),
        Command::ShareWithVolume { checkpoint } => check_has_volume(machine, name)
            .and_then(|()| check_share(machine, checkpoint.as_deref(), name)),
        Command::Checkpoint { id } if checkpoint(machine, id).is_err() => {
            check_room_for_checkpoint(machine)
        }
        Command::KeepSuperseded { guest, .. } => {
            super::superseded::check_offer(machine, guest).map(drop)
        }
        Command::Update(update) => update.apply(&machine.settings).map(drop),
        _ => Ok(()),
    }
}

/// The refusal of a command that would drop files which the guest of `name` has not synced.
pub(super) fn unsynced(name: &Name, why: impl std::fmt::Display) -> Error {
    Code::Unsynced.because(format!(
        "the guest of machine {name} has not written its files to its disks: {why}. Call again, or \
         go ahead without those files, with `force=true` or `--force`"
    ))
}

/// Refuses a request that could not reach the guest of `machine`, which has no owner.
fn check_request(access: Access, machine: &Machine, epoch: Epoch) -> Result<(), RouteError> {
    access.check(&machine.settings, machine.life(), &machine.profile, epoch)?;
    let why = match access.port {
        Some(port) if machine.settings.image.as_str() == Settings::PROBE_IMAGE => {
            format!("the guest takes no connection: a probe has no port {port}")
        }
        _ if !access.wakes && !machine.keeps_running => "the machine is asleep".to_owned(),
        _ => return Ok(()),
    };
    Err(RouteError::Failed(Code::Unavailable.because(why)))
}
