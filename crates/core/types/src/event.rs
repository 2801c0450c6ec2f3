//! What happens to machines, as their projects are told of it.

use serde::{Deserialize, Serialize};

use crate::{Epoch, HostName, IncarnationId, Name, PackedLabels};

/// What has happened. New kinds go at the end: hosts send these to each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EventKind {
    /// It was created, or forked from another.
    Created,
    /// Its guest began to run.
    Woke,
    /// Its guest is frozen or gone, and all its state is in the bucket.
    Slept,
    /// Its settings, its timeout or its service changed.
    Updated,
    /// It got a checkpoint.
    Checkpointed,
    /// It was taken back to a checkpoint.
    Restored,
    /// Its guest was ended, and the next will boot.
    Rebooted,
    /// It lost its guest or its memory, and went back to saved state on the same host.
    WentBack,
    /// Another host took it, with all its state.
    Moved,
    /// Another host took it from one that had crashed, so it may have gone back to saved state.
    FailedOver,
    /// It was deleted.
    Deleted,
    /// A host that it was taken from has returned, and the guest that it had there is now a checkpoint.
    /// New in format 7.
    SetAside,
}

impl EventKind {
    /// Each kind in order, with what the API calls it.
    pub const ALL: [(Self, &str); 12] = [
        (Self::Created, "machine.created"),
        (Self::Woke, "machine.woke"),
        (Self::Slept, "machine.slept"),
        (Self::Updated, "machine.updated"),
        (Self::Checkpointed, "machine.checkpointed"),
        (Self::Restored, "machine.restored"),
        (Self::Rebooted, "machine.rebooted"),
        (Self::WentBack, "machine.went_back"),
        (Self::Moved, "machine.moved"),
        (Self::FailedOver, "machine.failed_over"),
        (Self::Deleted, "machine.deleted"),
        (Self::SetAside, "machine.set_aside"),
    ];

    /// What the API calls it.
    pub fn as_str(self) -> &'static str {
        Self::ALL[self as usize].1
    }
}

/// One thing that has happened to one machine.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event {
    /// The first incarnation of the process that recorded it.
    pub source: IncarnationId,
    /// Counts that process's events, from 1.
    pub number: u64,
    /// When it was recorded. That never goes back within one process.
    pub unix_ms: u64,
    /// What has happened.
    pub kind: EventKind,
    /// The machine.
    pub machine: Name,
    /// Whose that is, unless it is the operator's.
    pub project: Option<Name>,
    /// Its image.
    pub image: Name,
    /// Whether it is one of E2B's snapshots.
    pub is_snapshot: bool,
    /// All its labels.
    pub labels: PackedLabels,
    /// Its epoch afterwards.
    pub epoch: Epoch,
    /// Its owner.
    pub host: HostName,
}

impl Event {
    /// What tells it from every other event.
    pub fn id(&self) -> u128 {
        u128::from(self.source.0) << 64 | u128::from(self.number)
    }

    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        2 * size_of::<Self>() + self.labels.as_bytes().len()
    }
}
