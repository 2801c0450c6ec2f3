//! What a capture says of a guest besides its pages. Every save gets that from here, so none says less.

use bytes::Bytes;
use roost_chunks::Manifest;
use roost_fence::record::{Resume, Snapshot};
use roost_types::{Instant, Platform, Software};

use super::disks::Spaces;
use super::gate::RequestGate;

/// A guest as it was when its driver stopped it.
#[derive(Clone)]
pub struct StoppedGuest {
    pub resume: Resume,
    pub provenance: Provenance,
}

/// What some memory was saved on, and what it runs.
#[derive(Clone, Default)]
pub struct Provenance {
    platform: Option<Platform>,
    software: Option<Box<Software>>,
}

impl StoppedGuest {
    /// Describes the guest of `gate`, which has just been captured into `spaces`, unless its device state is too large.
    ///
    /// Its disks have what it wrote before `synced_at`, which is None if it was too hung to sync. Programs write on
    /// until the stop, and only the guest can tell that none has.
    pub fn new(
        gate: &RequestGate,
        spaces: &Spaces,
        (devices, is_parked): (Bytes, bool),
        synced_at: Option<Instant>,
    ) -> Option<Self> {
        let (guest, synced_at) = (&gate.guest, synced_at.filter(|_| is_parked));
        let has_cached_files = synced_at.is_none() || guest.was_saved_with_cached_files();
        let resume = Resume {
            devices: spaces.store_devices(devices)?,
            volume_writes: spaces.volume_writes(),
            shape: spaces.shape,
            is_unsynced: has_cached_files && synced_at.is_none_or(|at| gate.was_used_since(at)),
            is_unparked: !is_parked,
            has_cached_files,
            is_sync_put_off: false,
            unknown: Default::default(),
        };
        let (platform, software) = (guest.platform(), guest.software().map(Box::new));
        Some(Self { resume, provenance: Provenance { platform, software } })
    }

    /// Its snapshot, once its memory, its device state and its root disk are in these manifests.
    pub fn snapshot(&self, [memory, devices, disk]: [Manifest; 3]) -> Snapshot {
        let Provenance { platform, software } = self.provenance.clone();
        Snapshot {
            memory,
            devices,
            disk,
            resume: Some(self.resume.clone()),
            platform,
            staged: Manifest::default(),
            software,
            unknown: Default::default(),
        }
    }
}

impl Provenance {
    pub fn of(saved: &Snapshot) -> Self {
        Self { platform: saved.platform, software: saved.software.clone() }
    }
}
