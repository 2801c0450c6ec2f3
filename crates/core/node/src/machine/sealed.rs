//! A snapshot is sealed: it never runs, and what its forks start from never changes.
//!
//! That is its memory, its root disk, its settings and its service. So it is like an image, except
//! that it has an owner, which makes its shares. The owner enforces this, because only the owner
//! can change a machine.

use roost_fence::record::Machine;
use roost_types::{Code, Name, Purpose};

use super::message::Message;
use crate::calls::{Command, RouteError};

pub(super) fn is_sealed(machine: &Machine) -> bool {
    matches!(machine.profile.purpose, Purpose::SnapshotOf(_))
}

/// Refuses a `message` that would run or change a sealed machine.
pub(super) fn check(message: &Message, name: &Name, machine: &Machine) -> Result<(), RouteError> {
    if !is_sealed(machine) {
        return Ok(());
    }
    // A caller who has no right to the machine is not told what it is.
    match message {
        Message::Request { access, .. } => {
            access.check_caller(&machine.settings, machine.life(), &machine.profile)?
        }
        Message::Command { command, .. } if leaves_unchanged(command) => return Ok(()),
        Message::Command { envelope, .. } => {
            envelope.preconditions.check_caller(machine.life(), &machine.profile)?
        }
    }
    let why = format!("{name} is a snapshot, which never runs or changes; work in a fork of it");
    Err(RouteError::Failed(Code::Unprocessable.because(why)))
}

/// Any command that is not named here is refused, so a new one is safe until somebody adds it.
fn leaves_unchanged(command: &Command) -> bool {
    matches!(
        command,
        Command::Create(_)
            | Command::Take { .. }
            | Command::Release { .. }
            | Command::Delete
            | Command::Share { .. }
            | Command::ForkCleanup(_)
            | Command::Checkpoint { .. }
            | Command::ListCheckpoints
            | Command::DropCheckpoint { .. }
            // These have nothing to do, since there is no guest.
            | Command::Suspend
            | Command::Flush
            | Command::Kill
    )
}

/// Seals a snapshot that was left running when snapshots could still run. Its next owner would
/// otherwise wake it, to carry on or to sync. Its forks get the unsynced files with its memory.
pub(super) fn seal(machine: &mut Machine) {
    machine.keeps_running = false;
    if let Some(resume) = &mut machine.saved.resume {
        resume.put_sync_off();
    }
}
