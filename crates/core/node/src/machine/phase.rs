//! The phases of a machine on its owner, and which may follow which. There is no I/O here.
//!
//! ```text
//! Unowned ─► Asleep ─► Starting ─► Running ◄─► Saving ─► Asleep or Paused
//!            Paused ─► Starting
//!
//! Asleep, Paused or Running ◄─► Ending ─► Ended ─► Asleep in a new epoch, or Unowned
//!                          after a crash ─► Ended
//! ```
//!
//! `docs/internals/owner.md` has the whole picture.

use roost_types::Instant;

use crate::calls::{Command, Force, Priority};

#[derive(Clone, Debug, Default, PartialEq)]
pub(super) enum Phase {
    /// The machine is being created or taken over, or has left the actor.
    #[default]
    Unowned,
    /// There is no guest. The last one's state may still be on its way to the bucket.
    Asleep,
    /// The guest is frozen at its last capture, and is only a cache of that.
    Paused,
    Starting(WakeFor, StartStep),
    Running,
    /// The guest runs on unless a sleep succeeds.
    Saving(SaveFor, SaveStep),
    /// The owner is preparing to end the machine's epoch. If that is refused, the guest is as it was.
    Ending(End, EndStep),
    /// The guest is gone, no more answers may leave, and the epoch's last entry is being written.
    Ended(Next),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum WakeFor {
    Client,
    /// The machine is to keep running, so this wake carries on an earlier run and keeps its timeout.
    CarryingOn,
    /// The guest has to sync before it is ended. The wait for that may end in `force`.
    LastSync {
        is_delete: bool,
        force: Force,
    },
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum StartStep {
    /// The machine has just been taken over, and must not be shown as asleep before its wake.
    Claimed,
    Thawing,
    Resuming {
        owes_sync: bool,
    },
    /// A boot that follows a failed start `is_futile`, since it will probably fail too.
    Booting {
        is_futile: bool,
    },
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum SaveFor {
    /// A client's suspend.
    Suspend,
    /// A client's suspend that also removes the machine's timeout.
    Pause,
    /// An idle sleep, which is tried again later if it is slow.
    Idleness,
    /// The end of a run that a sleeper has had only to sync.
    SleepAgain {
        was_paused: bool,
    },
    /// A move. It takes a guest that does not sync as it is, with the cache in its memory, and the
    /// next host keeps that guest running.
    Move,
    /// A suspend by a host that is exiting or resigning. It does the same, since the host would
    /// otherwise be killed, and that memory with it.
    Departure,
    /// A checkpoint or a fork.
    Snapshot,
    Flush,
}

/// A save takes these steps in order, and skips those that it does not need.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub(super) enum SaveStep {
    Staging,
    Syncing,
    CopyingAhead,
    FinishingRequests,
    ClosingGate,
    AwaitingResume,
    SyncingAgain,
    AwaitingVolume,
    Capturing,
    Captured { sync_began: Instant },
}

#[derive(Clone, Debug, PartialEq)]
pub(super) enum End {
    Release,
    Restore(String),
    Reboot,
    Delete,
}

#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub(super) enum EndStep {
    AwaitingCommits,
    Syncing,
    /// The guest has not synced, so this call is refused.
    Unsynced {
        call: Option<u64>,
    },
    Synced,
}

/// What follows an epoch that has ended.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Next {
    Epoch,
    Release,
    /// Until the tombstone lands, the machine could live on without the state that this `drops`.
    Tombstone {
        drops_state: bool,
    },
    /// The machine is no longer this host's.
    Nothing,
}

impl SaveFor {
    /// Whether a client wants the machine asleep.
    pub fn is_clients_suspend(self) -> bool {
        matches!(self, Self::Suspend | Self::Pause)
    }

    /// Whether the guest may be kept frozen afterwards.
    pub fn may_pause(self) -> bool {
        matches!(self, Self::Idleness | Self::SleepAgain { was_paused: true })
    }
}

impl End {
    pub fn of(command: &Command) -> Option<Self> {
        match command {
            Command::Restore { id } => Some(Self::Restore(id.clone())),
            Command::Reboot => Some(Self::Reboot),
            Command::Delete => Some(Self::Delete),
            _ => None,
        }
    }

    pub fn priority(&self) -> Priority {
        match self {
            Self::Restore(_) => Priority::Restore,
            Self::Reboot => Priority::Reboot,
            Self::Delete => Priority::Delete,
            // Its guest is saved and gone, so nothing has a reason to cut it short.
            Self::Release => Priority::Forced,
        }
    }
}

impl Phase {
    pub fn may_become(&self, next: &Self) -> bool {
        use Phase::*;
        match (self, next) {
            (Unowned, Asleep | Starting(_, StartStep::Claimed)) | (Asleep, Unowned) => true,
            (Ended(Next::Epoch), Asleep) | (Ended(Next::Nothing), Unowned) => true,
            (Ended(_), Ended(Next::Nothing)) => true,
            (Ended(Next::Epoch), Ended(Next::Tombstone { .. })) => true,
            (Unowned | Ended(_), _) => false,
            // A guest may crash, and the machine may be lost, in any other phase.
            (_, Ended(Next::Epoch | Next::Nothing)) => true,
            (Asleep | Paused | Running, Ending(..)) | (Ending(..), Asleep | Paused | Running) => {
                true
            }
            (Asleep | Paused | Starting(_, StartStep::Claimed), Starting(..)) => true,
            (Starting(..), Asleep | Paused | Running) | (Paused, Asleep) => true,
            // Its guest has outlasted a restart in place.
            (Asleep, Paused) => true,
            (Running, Saving(..)) | (Saving(..), Running) => true,
            (Saving(save, step), Saving(same, later)) => save == same && step < later,
            (Saving(SaveFor::Snapshot | SaveFor::Flush, _), _) => false,
            (Saving(_, SaveStep::Capturing), Asleep) => true,
            (Saving(save, SaveStep::Capturing), Paused) => save.may_pause(),
            (Ending(end, step), Ending(same, later)) => end == same && step < later,
            (Ending(_, EndStep::Syncing), Starting(WakeFor::LastSync { .. }, _)) => true,
            (Ending(End::Delete, EndStep::Synced), Ended(Next::Tombstone { .. })) => true,
            (Ending(End::Release, _), Ended(Next::Release)) => true,
            _ => false,
        }
    }

    /// Whether the guest may write while the owner waits, so that its root disk has to be flushed.
    pub fn flushes_disk(&self) -> bool {
        matches!(
            self,
            Self::Starting(_, StartStep::Booting { .. }) | Self::Ending(_, EndStep::Syncing)
        ) || matches!(self, Self::Saving(_, step) if *step != SaveStep::ClosingGate)
    }

    /// Whether a delete, or a client's suspend, is being carried out.
    pub fn is_stopping(&self) -> bool {
        matches!(
            self,
            Self::Saving(SaveFor::Suspend | SaveFor::Pause, _)
                | Self::Starting(WakeFor::LastSync { is_delete: true, .. }, _)
                | Self::Ending(End::Delete, _)
                | Self::Ended(Next::Tombstone { .. })
        )
    }

    /// Whether a reboot, a restore or a delete would have to wait for a sync.
    pub fn awaits_last_sync(&self) -> bool {
        matches!(
            self,
            Self::Ending(_, EndStep::Syncing)
                | Self::Starting(WakeFor::LastSync { .. }, _)
                | Self::Starting(_, StartStep::Resuming { owes_sync: true })
        )
    }
}
