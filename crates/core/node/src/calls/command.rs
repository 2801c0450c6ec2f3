//! What a machine's actor can be told to do, and what it reports.

use std::sync::Arc;

use roost_chunks::PageRun;
use roost_fence::project::ProjectLife;
use roost_fence::record::{Birth, ForkAnswer, LastSibling, Origin, Receipt, RequestId, Snapshot};
use roost_fence::volume_copy::VolumeCopy;
use roost_types::{
    Epoch, HostName, Incarnation, Life, Position, Profile, Row, ServiceCounts, Settings, Update,
    WentBack, tagged,
};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Command {
    /// Claim the name, and own the new machine.
    Create(Box<Offer>),
    /// Own the machine if it is an orphan, or if `from` will release it. Nobody is waiting.
    Take {
        from: Option<Incarnation>,
        even_if_awake: bool,
    },
    /// Save the machine and leave it without an owner.
    Release {
        even_if_awake: bool,
    },
    Wake,
    Suspend,
    Flush,
    Delete,
    Checkpoint {
        id: String,
    },
    ListCheckpoints,
    DropCheckpoint {
        id: String,
    },
    Restore {
        id: String,
    },
    /// Keep a checkpoint's packs, or the present's, for a fork.
    Share {
        checkpoint: Option<String>,
    },
    ForkCleanup(ForkCleanup),
    SetTimeout(Timeout),
    /// End the guest, keep its disks, and forget its memory.
    Reboot,
    /// End the guest, if there is one, as if it had crashed. Its host is about to exit.
    Kill,
    Update(Box<Update>),
    SetService(Option<String>),
    /// Suspend the machine and, only if that works, remove its timeout.
    Pause,
    /// A client carries on from where the machine went back to at this time.
    AcceptGoingBack {
        at_unix_ms: u64,
    },
    /// Like `Share`, and keep the volume's present packs too.
    ShareWithVolume {
        checkpoint: Option<String>,
    },
    /// Keep as a checkpoint the guest that an earlier owner has set aside. This and the next two are new in format 7.
    KeepSuperseded {
        from: Incarnation,
        guest: Box<Superseded>,
    },
    /// Let go of what has been kept for such guests for long enough. A host sends this only to itself.
    Expire,
    /// Go on waiting for the guest of this epoch. Its host is back, and will offer it in its turn.
    AwaitSuperseded {
        birth: Birth,
        epoch: Epoch,
    },
}

tagged! {
    /// A guest whose machine was taken while its host was silent. Each array is of its memory, its device
    /// state and its root disk.
    #[derive(Clone, Debug)]
    pub(crate) struct Superseded {
        pub birth: Birth,
        pub epoch: Epoch,
        /// What it last committed, and the terms on which its memory may be resumed once that is up to date.
        pub base: Snapshot,
        pub pages: [u64; 3],
        /// How many pages it has changed since. Only its host has those.
        pub changed_pages: [usize; 3],
        pub working_set: Vec<PageRun>,
        /// These two are from its record, and hold again if it is restored.
        pub service_counts: ServiceCounts,
        pub went_back: Option<WentBack>,
        /// Whether it had to stay awake.
        pub must_run: bool,
    } tagged {
    }
}

/// A command goes ahead of every message of lower priority, and preempts the actor if that is
/// waiting for the guest on behalf of one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Priority {
    Ordinary,
    Restore,
    Reboot,
    Delete,
    /// Any of those three that waits for no sync.
    Forced,
}

/// Whether a reboot, a restore or a delete may drop files that the guest has not synced.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Force {
    /// It is refused as `unsynced` instead.
    #[default]
    Never,
    /// It may once the guest has had a minute to sync. This is for a kill, whose caller has no say.
    AfterAMinute,
    /// It goes ahead at once, like a power cut.
    Now,
}

/// A step in letting go of what was kept for forks. A host sends these only to itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ForkCleanup {
    /// This and the next are no longer made. They keep the encoding as formats 1 to 3 have it.
    CloseShare(Position),
    DropShare(Position),
    /// The machine born at this position has removed its pin.
    ForgetOrigin(Position),
    #[serde(skip)]
    CloseShares(Vec<Position>),
    #[serde(skip)]
    DropShares(Vec<Position>),
    /// A step for the machine's volume, if that has this birth.
    #[serde(skip)]
    OfVolume(Birth, Box<ForkCleanup>),
}

tagged! {
    /// A machine that is to be made.
    #[derive(Clone, Debug)]
    pub(crate) struct Create {
        pub request: RequestId,
        /// Identifies one call. Every host that is offered the call sees the same number. Unlike
        /// `request`, it differs when the client repeats the call.
        pub call: u32,
        /// The only life of the name that the caller's token may begin.
        pub life: Option<Life>,
        pub settings: Settings,
        pub profile: Arc<Profile>,
        pub forked: Option<Forked>,
    } tagged {
        /// The image that `forked` is from, if the caller only remembers it. The bucket must still have it.
        required image: Option<ImageEntry>,
        /// What the volume in `settings` is to be made from, together with the machine.
        required volume: Option<Box<VolumeCopy>>,
        /// The life of the project in `profile` that it is to be made in.
        ignorable project_life: Option<ProjectLife>,
        /// What the new machine's record is to say of that.
        ignorable last_sibling: Option<Box<LastSibling>>,
        /// For a fork, when its parent had gone back, if its caller is to be told.
        ignorable parent_went_back_unix_ms: Option<u64>,
        /// Which optional fields `request` has.
        ignorable request_fields: u8,
    }
}

/// The entry that made an image ready.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct ImageEntry {
    pub position: Position,
    pub nonce: u64,
}

/// A [`Create`] on its way to one host.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Offer {
    pub create: Create,
    /// The name's log had got at least this far before any host was offered the call.
    pub since: Position,
}

/// What a fork starts from.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Forked {
    pub snapshot: Snapshot,
    pub origin: Origin,
    pub parent_epoch: Epoch,
}

impl Command {
    /// Whether the command is idempotent: a repeat has no more effect, and gets the same answer.
    pub fn may_repeat(&self) -> bool {
        !matches!(
            self,
            Self::Delete | Self::Reboot | Self::Restore { .. } | Self::DropCheckpoint { .. }
            // A repeat could undo another caller's update that came between.
            | Self::Update(_) | Self::SetService(_)
        )
    }

    /// Whether its success says that the machine's present state is durable.
    pub fn is_save(&self) -> bool {
        matches!(
            self,
            Self::Suspend
                | Self::Pause
                | Self::Flush
                | Self::Checkpoint { .. }
                | Self::Share { checkpoint: None }
                | Self::ShareWithVolume { .. }
        )
    }

    /// Whether it has to move the machine's data, and so may take longer while that goes on.
    pub fn moves_data(&self) -> bool {
        matches!(
            self,
            Self::Suspend
                | Self::Pause
                | Self::Flush
                | Self::Checkpoint { .. }
                | Self::Share { .. }
                | Self::ShareWithVolume { .. }
                | Self::Release { .. }
                | Self::Reboot
        )
    }

    /// Whether it asks for the machine's guest. Only such a command takes a machine from a host that
    /// may return, and which would lose that guest.
    pub fn needs_guest(&self) -> bool {
        match self {
            Self::Wake | Self::Suspend | Self::Pause | Self::Flush | Self::Kill => true,
            Self::Delete | Self::Reboot | Self::Restore { .. } | Self::Checkpoint { .. } => true,
            Self::ShareWithVolume { .. } => true,
            Self::Share { checkpoint } => checkpoint.is_none(),
            Self::SetTimeout(Timeout::InAtLeast(_)) => true,
            Self::Create(_) | Self::Take { .. } | Self::Release { .. } => false,
            Self::ListCheckpoints | Self::DropCheckpoint { .. } | Self::ForkCleanup(_) => false,
            Self::SetTimeout(_) | Self::Update(_) | Self::SetService(_) => false,
            Self::AcceptGoingBack { .. } => false,
            Self::KeepSuperseded { .. } | Self::Expire | Self::AwaitSuperseded { .. } => false,
        }
    }

    /// Whether a client may build on its outcome. A suspend that is no client's `call` comes from a host.
    pub fn shows_machine(&self, call: Option<u64>) -> bool {
        match self {
            Self::Create(_) | Self::Take { .. } | Self::Release { .. } | Self::Kill => false,
            Self::ListCheckpoints | Self::ForkCleanup(_) => false,
            Self::KeepSuperseded { .. } | Self::Expire | Self::AwaitSuperseded { .. } => false,
            Self::Suspend => call.is_some(),
            _ => true,
        }
    }

    /// Whether it drops the guest's memory for a client.
    pub fn ends_guest(&self) -> bool {
        matches!(self, Self::Reboot | Self::Restore { .. } | Self::Delete)
    }

    pub(crate) fn priority_with(&self, force: Force) -> Priority {
        if force == Force::Now { Priority::Forced } else { self.priority() }
    }

    pub(crate) fn priority(&self) -> Priority {
        match self {
            Self::Delete => Priority::Delete,
            Self::Reboot => Priority::Reboot,
            Self::Kill => Priority::Forced,
            Self::Restore { .. } => Priority::Restore,
            _ => Priority::Ordinary,
        }
    }

    /// An orphan can be deleted even when the fleet is full. But taking it raises its epoch, so a
    /// conditional delete may be refused, and must not then leave a host over its slots.
    pub fn needs_slot(&self, if_epoch: Option<Epoch>) -> bool {
        !matches!(self, Self::Delete) || if_epoch.is_some()
    }
}

tagged! {
    /// A machine as its owner sees it, after a command.
    #[derive(Clone, Debug)]
    pub(crate) struct Report {
        pub row: Row,
        pub epoch: Epoch,
        /// None once the machine has been deleted.
        pub life: Option<Life>,
        pub host: Option<HostName>,
        /// False only if the guest is gone or frozen, and its state is in the bucket.
        pub is_awake: bool,
        pub is_frozen: bool,
        pub was_suspended: bool,
        pub detail: Detail,
    } tagged {
        /// What the machine's record says of that.
        ignorable went_back: Option<WentBack>,
        /// The earliest epoch from which it has not gone back.
        ignorable unbroken_since: Option<Epoch>,
        /// After a restore, whether the saved memory goes with the machine's disks.
        ignorable has_memory: Option<bool>,
        /// The checkpoint that has memory which the machine had to boot without.
        ignorable unresumed: Option<String>,
        /// How long before this answer the machine's data last moved.
        ignorable moved_ago_ms: Option<u32>,
        /// The newest checkpoint of a guest that the machine was taken from.
        ignorable superseded: Option<String>,
        /// What its guest runs, or else its saved memory.
        ignorable software: Option<Box<roost_types::Software>>,
        /// After a create, what the machine's record says of that.
        ignorable fork_answer: Option<ForkAnswer>,
    }
}

/// The part of an answer that depends on the command.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Detail {
    None,
    /// `call` is the [`Create::call`] that the machine was born of.
    Created {
        receipt: Receipt,
        call: u32,
    },
    Checkpoints(Vec<CheckpointInfo>),
    Shared(Box<Forked>, Arc<Profile>),
    Profile(Arc<Profile>),
    /// The machine was running and has to stay awake, so its new owner should wake it unasked.
    WakeIt,
    /// A status with its profile, of a machine in a transition.
    Transition(Arc<Profile>, Transition),
    /// In place of `Profile`, for a machine whose record says that it keeps running.
    ProfileOfRunning(Arc<Profile>),
    SharedWithVolume(Box<Forked>, Arc<Profile>, Box<VolumeCopy>),
    /// The superseded guest is a checkpoint, so its host may forget it.
    Kept,
}

/// What a machine's state leaves unsaid, and a client whose call has just been cut off needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Transition {
    /// A delete, or a client's suspend, has begun and is not durable yet.
    Stopping,
    /// It was awake when its last owner was lost, which was lately. Only hosts of format 5 say this.
    Interrupted,
}

/// A checkpoint, as the API shows it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckpointInfo {
    /// What to restore or fork from.
    pub id: String,
    /// When it was made, by the bucket's clock.
    pub created_unix_ms: u64,
    /// The epoch that it was made in.
    pub epoch: Epoch,
}

/// A change to a machine's timeout.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Timeout {
    /// It has none any more.
    Never,
    /// It comes in this many seconds.
    In(u32),
    /// It comes in this many seconds, unless it was to come later.
    InAtLeast(u32),
}

impl Timeout {
    pub(crate) fn apply(self, old_unix_ms: Option<u64>, now_unix_ms: u64) -> Option<u64> {
        match self {
            Self::Never => None,
            Self::In(seconds) => Some(after(now_unix_ms, seconds)),
            Self::InAtLeast(seconds) => old_unix_ms.max(Some(after(now_unix_ms, seconds))),
        }
    }
}

fn after(unix_ms: u64, seconds: u32) -> u64 {
    unix_ms + u64::from(seconds) * 1000
}
