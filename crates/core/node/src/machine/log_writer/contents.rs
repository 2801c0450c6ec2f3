//! The pages that an entry of a machine's log saves.

use roost_chunks::{Added, Frozen, Manifest};
use roost_fence::record::{Resume, Snapshot};
use roost_types::Platform;

use crate::machine::disks::{FrozenDisk, Spaces};
use crate::machine::memory_age::CapturedRuns;
use crate::tuning::machine::LARGE_COMMIT_PAGES;

/// The pages that an entry saves.
pub enum Contents {
    None,
    Disk(FrozenDisk),
    /// Pages of a running guest's memory, uploaded ahead of its next capture.
    Staged(Frozen),
    All(Box<Capture>),
}

/// A paused guest's memory and disks, at one moment.
pub struct Capture {
    pub(super) memory: Frozen,
    devices: Frozen,
    pub(super) disk: FrozenDisk,
    pub resume: Resume,
    platform: Option<Platform>,
    pub(super) spaces: Spaces,
    pub(super) runs: CapturedRuns,
    /// Whether this is the first capture since the guest booted.
    pub(super) is_first: bool,
    /// Whether a later root disk that differs from its own has been committed. Its memory could then
    /// never be resumed, so none of its pages are saved.
    pub(super) is_void: bool,
    /// Whether it is a sleep whose memory is being staged, so that its entry is only the last step.
    pub(super) is_stepped: bool,
    /// Whether the guest ends or is frozen with this capture. The machine is asleep or paused once
    /// that is committed.
    pub is_sleep: bool,
    /// Whether it is a sleep that only the host wanted, of a guest that has to stay awake.
    pub keeps_running: bool,
    /// Whether the timeout goes in the same entry. A machine that is shown as paused must not be
    /// destroyed, and one that keeps running must not sleep at a timeout that came before its run.
    pub drops_timeout: bool,
}

impl Capture {
    pub fn new(
        spaces: &Spaces,
        runs: CapturedRuns,
        resume: Resume,
        platform: Option<Platform>,
        is_first: bool,
    ) -> Box<Self> {
        let (memory, devices) = (spaces.memory.freeze(), spaces.devices.freeze());
        let disk = spaces.disk.freeze();
        Box::new(Self {
            memory,
            devices,
            disk,
            resume,
            platform,
            spaces: spaces.clone(),
            runs,
            is_first,
            is_void: false,
            is_stepped: false,
            is_sleep: false,
            keeps_running: false,
            drops_timeout: false,
        })
    }
}

impl Contents {
    /// How many pages of its spaces are not in the bucket just now.
    pub(super) fn unsaved_pages(&self) -> usize {
        match self {
            Self::None => 0,
            Self::Disk(disk) => disk.unsaved_pages(),
            Self::Staged(memory) => memory.unsaved_pages(),
            Self::All(capture) => capture.spaces.unsaved_pages(),
        }
    }

    pub(super) fn disk(&self) -> Option<&FrozenDisk> {
        match self {
            Self::Disk(disk) => Some(disk),
            Self::All(capture) => Some(&capture.disk),
            Self::None | Self::Staged(_) => None,
        }
    }

    /// Whether it is a sleep whose memory may keep the link busy for long.
    pub(super) fn is_large_sleep(&self) -> bool {
        matches!(self, Self::All(all)
            if all.is_sleep && !all.is_void && all.memory.unsaved_pages() >= LARGE_COMMIT_PAGES)
    }

    /// The spaces to pack. A sleep is packed even if it has no new page, to save its working set.
    /// So is the first capture after a boot, which must replace the old memory, and one whose pages
    /// have all been staged in `saved` already.
    pub(super) fn to_pack(&self, saved: &Snapshot) -> Vec<&Frozen> {
        let has_staged = saved.staged != Manifest::default();
        match self {
            Self::Staged(memory) => vec![memory],
            Self::All(all) if all.is_void => Vec::new(),
            Self::Disk(disk) if disk.unsaved_pages() > 0 => vec![&disk.frozen],
            Self::All(all)
                if all.is_sleep || all.is_first || has_staged || all.spaces.unsaved_pages() > 0 =>
            {
                vec![&all.memory, &all.devices, &all.disk.frozen]
            }
            _ => Vec::new(),
        }
    }

    pub(super) fn apply(&self, saved: &mut Snapshot, added: Vec<Added>) {
        let mut added = added.into_iter();
        if let Self::All(capture) = self
            && !capture.is_void
        {
            (saved.resume, saved.platform) = (Some(capture.resume.clone()), capture.platform);
            saved.staged = Manifest::default();
            for (manifest, added) in
                [&mut saved.memory, &mut saved.devices, &mut saved.disk].into_iter().zip(added)
            {
                *manifest = added.manifest;
            }
        } else if let Self::Staged(_) = self {
            saved.staged = added.next().expect("staged pages are always packed").manifest;
        } else if let Some(disk) = added.next() {
            saved.disk = disk.manifest;
            saved.resume.take_if(|_| disk.changed);
        }
    }

    pub(super) fn label(&self) -> &'static str {
        match self {
            Self::None => "record",
            Self::Disk(_) => "flush",
            Self::Staged(_) => "staging",
            Self::All(capture) if capture.is_sleep => "sleep",
            Self::All(_) => "snapshot",
        }
    }

    pub(super) fn mark_durable(&self) {
        match self {
            Self::None | Self::Staged(_) => {}
            Self::Disk(disk) => disk.mark_durable(),
            Self::All(capture) if capture.is_void => {}
            Self::All(capture) => {
                capture.disk.mark_durable();
                capture.runs.mark_durable();
                if capture.is_sleep {
                    capture.spaces.rest();
                }
            }
        }
    }
}
