//! The pages that an entry of a machine's log saves.

use std::sync::{Arc, OnceLock};

use roost_chunks::{Frozen, Manifest, Space};
use roost_driver::DiskError;
use roost_fence::record::Snapshot;

use crate::calls::Superseded;
use crate::machine::disks::{DiskPages, FrozenDisk, Spaces, Volume};
use crate::machine::recovery_point::CaptureDate;
use crate::machine::stopped_guest::StoppedGuest;

/// The pages of a superseded guest that have been read and not committed.
pub struct Arrived {
    pub guest: Arc<Superseded>,
    /// Its memory, its device state and its root disk.
    pub spaces: [(Space, Frozen); 3],
    /// Whether its host has no more.
    pub is_all: bool,
}

/// The pages that an entry saves.
pub enum Contents {
    None,
    Disk(FrozenDisk),
    /// Pages of a running guest's memory, uploaded ahead of its next capture.
    Staged(Frozen),
    All(Box<Capture>),
    /// Pages of an earlier owner's guest. One entry takes as many as fit, and leaves the rest.
    Superseded(Box<Arrived>),
}

/// All that a capture holds, once it has been committed. The record holds its disk's packs for as long
/// as a job has this.
pub(super) type Moment = OnceLock<(Snapshot, FrozenDisk)>;

/// A paused guest's memory and disks, at one moment.
pub struct Capture {
    pub(super) memory: Frozen,
    devices: Frozen,
    pub(super) disk: FrozenDisk,
    pub guest: StoppedGuest,
    pub(super) spaces: Spaces,
    pub(super) date: CaptureDate,
    pub(super) moment: Arc<Moment>,
    /// Whether this is the first capture since the guest booted.
    pub(super) is_first: bool,
    /// Whether the guest ends or is frozen with this capture. The machine is asleep or paused once
    /// that is committed.
    pub is_sleep: bool,
    /// Whether it is a sleep that only the host wanted, of a guest that has to stay awake.
    pub keeps_running: bool,
    /// For a sleep, the date up to which alarms have had all their time. A later one is still owed.
    pub kept_alarms_unix_ms: u64,
    /// Whether the timeout goes in the same entry. A machine that is shown as paused must not be
    /// destroyed, and one that keeps running must not sleep at a timeout that came before its run.
    pub drops_timeout: bool,
    /// Whether it is a sleep that a client asked for. That client is told if the machine went back,
    /// which is noted in the same entry, so that a sleep stays one write.
    pub is_asked_for: bool,
}

impl Capture {
    /// Ends the run of a `guest` that has stopped, and has written all that it has to `spaces`.
    pub fn new(spaces: &Spaces, guest: StoppedGuest, is_first: bool) -> Box<Self> {
        let date = spaces.disk.recovery.capture(!guest.resume.has_cached_files);
        let (memory, devices) = (spaces.memory.freeze(), spaces.devices.freeze());
        let disk = spaces.disk.freeze();
        Box::new(Self {
            memory,
            devices,
            disk,
            guest,
            spaces: spaces.clone(),
            date,
            moment: Arc::default(),
            is_first,
            is_sleep: false,
            keeps_running: false,
            kept_alarms_unix_ms: 0,
            drops_timeout: false,
            is_asked_for: false,
        })
    }

    /// What is left to pack of its memory and devices, unless `saved` has both as they are. A sleep is
    /// packed even if it has no new page, to save its working set. So is the first capture after a
    /// boot, which must replace the old memory, and one whose pages have all been staged already.
    pub(super) fn rest_of_memory(&self, saved: &Snapshot) -> Option<[Frozen; 2]> {
        let spaces = [&self.memory, &self.devices];
        assert!(!spaces.iter().any(|it| it.is_overtaken()), "no memory passes a capture");
        let has_staged = saved.staged != Manifest::default();
        let has_pages = spaces.iter().any(|it| it.unsaved_weight() > 0);
        (self.is_sleep || self.is_first || has_staged || has_pages)
            .then(|| spaces.map(|it| it.step(usize::MAX)))
    }

    /// All that it holds, once its memory and devices are in `saved` and its root disk in `disk`.
    pub(super) fn snapshot(&self, saved: &Snapshot, disk: Manifest) -> Snapshot {
        self.guest.snapshot([saved.memory.clone(), saved.devices.clone(), disk])
    }
}

impl Contents {
    /// The weight of its pages that have yet to be uploaded.
    pub(super) fn unsaved_weight(&self) -> usize {
        self.unstepped_pages() + self.memory_pages() + self.disk_pages()
    }

    /// What it counts for in the queue of commits. A root disk counts in pages, as in its budget.
    pub(super) fn queued_pages(&self) -> usize {
        let disk = match self.disk().map(FrozenDisk::pages) {
            Some(DiskPages::Frozen(frozen)) => frozen.unsaved().len(),
            _ => 0,
        };
        self.unstepped_pages() + self.memory_pages() + disk
    }

    /// The weight of the pages that never make it take a second entry.
    fn unstepped_pages(&self) -> usize {
        match self {
            Self::All(all) => all.devices.unsaved_weight(),
            Self::Superseded(arrived) => arrived.unsaved_weight(),
            _ => 0,
        }
    }

    /// Whether the rest of it can go in an entry of so many `pages`.
    pub(super) fn fits(&self, pages: usize) -> bool {
        self.memory_pages() + self.disk_pages() <= pages
    }

    fn memory_pages(&self) -> usize {
        self.memory().map_or(0, Frozen::unsaved_weight)
    }

    fn disk_pages(&self) -> usize {
        self.disk().map_or(0, FrozenDisk::unsaved_weight)
    }

    pub(super) fn memory(&self) -> Option<&Frozen> {
        match self {
            Self::Staged(memory) => Some(memory),
            Self::All(capture) => Some(&capture.memory),
            Self::None | Self::Disk(_) | Self::Superseded(_) => None,
        }
    }

    pub fn disk(&self) -> Option<&FrozenDisk> {
        match self {
            Self::Disk(disk) => Some(disk),
            Self::All(capture) => Some(&capture.disk),
            Self::None | Self::Staged(_) | Self::Superseded(_) => None,
        }
    }

    /// The volume of a capture, and the count of writes that it has seen, until those are durable.
    pub(super) fn awaited_volume(&self) -> Result<Option<(Arc<Volume>, u64)>, DiskError> {
        let Self::All(capture) = self else { return Ok(None) };
        let Some(volume) = &capture.spaces.volume else { return Ok(None) };
        let writes = capture.guest.resume.volume_writes;
        let durable = futures::FutureExt::now_or_never(volume.until_durable(writes));
        Ok(durable.transpose()?.is_none().then(|| (volume.clone(), writes)))
    }

    pub(super) fn label(&self) -> &'static str {
        match self {
            Self::None => "record",
            Self::Disk(_) => "flush",
            Self::Staged(_) => "staging",
            Self::Superseded(_) => "superseded",
            Self::All(capture) if capture.is_sleep => "sleep",
            Self::All(_) => "snapshot",
        }
    }

    /// Notes that its last entry has landed, and whether a crash would now resume memory.
    pub(super) fn mark_durable(&self, is_resumable: bool) {
        match self {
            Self::None | Self::Staged(_) | Self::Superseded(_) => {}
            Self::Disk(disk) => disk.mark_durable(),
            Self::All(capture) => {
                capture.disk.mark_durable();
                capture.date.note_saved(is_resumable);
                if capture.is_sleep {
                    capture.spaces.rest();
                }
            }
        }
    }
}
