//! A *dormant* machine: one that has slept unasked for so long that it has no actor.
//!
//! It is still this host's. The next message starts an actor, which carries on from what is kept here
//! with no call to the bucket. `owner/dormancy.rs` decides when a machine may lie dormant.

use roost_chunks::Manifest;
use roost_fence::lease::Lease;
use roost_fence::log::PackedWriter;
use roost_fence::record::{Machine, Record};
use roost_gossip::Gossip;
use roost_types::{Epoch, Kind, LogName, Position};

use super::superseded::Exposure;
use crate::admission::WakeHistory;

pub(super) struct Dormant {
    pub writer: PackedWriter,
    pub volume: Option<Box<PackedWriter>>,
    /// The lease under which it was claimed.
    pub lease: Lease,
    pub suspended_in: Option<Epoch>,
    pub history: WakeHistory,
    pub exposure: Exposure,
    pub console: Option<roost_driver::Console>,
    // The rest is in the record too. It is here so that no pass over a host's machines unpacks that.
    pub position: Position,
    pub storage: Storage,
    pub fork_cleanup: CleanupDue,
    pub next_expiry_unix_ms: Option<u64>,
}

/// What a machine's saved state holds in the bucket.
#[derive(Clone, Copy)]
pub(crate) struct Storage {
    pub live_bytes: u64,
    pub stored_bytes: u64,
}

/// When a machine may have a share to release, or a pin to narrow.
pub(crate) enum CleanupDue {
    Never,
    /// When its parent is no longer in this epoch.
    AfterParent(Box<(LogName, Option<Epoch>)>),
    Always,
}

impl Storage {
    pub fn of(log: &LogName, machine: &Machine) -> Self {
        let spaces = [&machine.saved.memory, &machine.saved.devices, &machine.saved.disk];
        Self {
            live_bytes: spaces.iter().map(|space| space.live_bytes_in(log)).sum(),
            stored_bytes: Manifest::stored_bytes_in(&spaces, log),
        }
    }
}

impl CleanupDue {
    /// `volume` is the log and the last commit of the machine's volume.
    pub fn of(log: &LogName, record: &Record, volume: Option<(LogName, Record)>) -> Self {
        let has_work = |log: &LogName, record: &Record| {
            !record.shares().is_empty() || record.origin().is_some() && !record.inherits(log)
        };
        let parent_epoch = record.machine().and_then(|it| it.receipt.parent_epoch);
        match record.origin() {
            _ if has_work(log, record) => Self::Always,
            _ if volume.is_some_and(|(log, record)| has_work(&log, &record)) => Self::Always,
            Some(origin) if origin.parent.kind == Kind::Machine => {
                Self::AfterParent(Box::new((origin.parent.clone(), parent_epoch)))
            }
            _ => Self::Never,
        }
    }

    pub fn is_now(&self, gossip: &Gossip) -> bool {
        match self {
            Self::Never => false,
            Self::AfterParent(parent) => {
                gossip.get(&parent.0).and_then(|row| Some(row.machine()?.epoch)) != parent.1
            }
            Self::Always => true,
        }
    }
}
