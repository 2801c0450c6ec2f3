//! What a guest reads and writes: its memory, its root disk and its volume.

mod loan;
mod retry;
mod root;
mod volume;

use std::sync::Arc;

use bytes::Bytes;
use roost_chunks::{Manifest, PageRun, ReadError, Space};
use roost_driver::DiskError;
use roost_fence::record::{DeviceState, Snapshot};
use roost_types::{Drivers, Name, PAGE_BYTES, PAGES_PER_MIB, Settings, Shape};

pub use self::loan::Loan;
pub use self::retry::{CommitError, Packed, pack};
pub use self::root::{DiskPages, FrozenDisk, RootDisk};
pub use self::volume::Volume;
use crate::machine::recovery_point::RecoveryPoint;
use crate::machine::services::Services;
use crate::tuning::machine::{MAX_INLINE_DEVICE_BYTES, VOLUME_STALLED_AFTER};

/// The room for a driver's device state.
const DEVICE_PAGES: u64 = 16 * PAGES_PER_MIB;

/// A machine's spaces, as of one saved state and whatever has been written since.
#[derive(Clone)]
pub struct Spaces {
    /// The hardware that the memory goes with.
    pub shape: Shape,
    pub memory: Space,
    pub devices: Space,
    pub disk: Arc<RootDisk>,
    pub volume: Option<Arc<Volume>>,
}

impl Spaces {
    pub fn open(services: &Services, name: &Name, settings: &Settings, saved: &Snapshot) -> Self {
        let chunks = services.host.homes.chunks_for(name);
        let open = |manifest: &Manifest, pages| {
            let space = Space::open(&chunks, manifest.clone(), pages);
            if settings.needs() == Drivers::NONE { space } else { space.frugal() }
        };
        let shape = saved.resume.as_ref().map_or(settings.shape(), |resume| resume.shape);
        let disk_pages = u64::from(shape.disk_mib) * PAGES_PER_MIB;
        let disk = open(&saved.disk, disk_pages);
        let (ride_out, has_volume) =
            (services.host.config.ride_out.across_zones, settings.volume.is_some());
        let recovery =
            RecoveryPoint::new(services.env.clone(), ride_out, saved.resume.as_ref(), has_volume);
        let disk = RootDisk::new(disk, services.uploads.account(), recovery);
        Self {
            shape,
            memory: open(&saved.memory, u64::from(shape.memory_mib) * PAGES_PER_MIB).with_patches(),
            devices: open(&saved.devices, DEVICE_PAGES),
            disk: Arc::new(disk),
            volume: None,
        }
    }

    /// Forgets the memory, and takes on the shape that `settings` have now.
    pub fn prepare_boot(&mut self, services: &Services, name: &Name, settings: &Settings) {
        let fresh = Self::open(services, name, settings, &Snapshot::default());
        self.disk.recovery.note_booting();
        self.disk.space.grow(fresh.disk.space.pages());
        (self.shape, self.memory, self.devices) = (fresh.shape, fresh.memory, fresh.devices);
    }

    /// Its memory, its device state and its root disk.
    pub fn own(&self) -> [Space; 3] {
        [&self.memory, &self.devices, &self.disk.space].map(Space::clone)
    }

    fn all(&self) -> impl Iterator<Item = &Space> {
        let volume = self.volume.iter().map(|volume| &volume.space);
        [&self.memory, &self.devices, &self.disk.space].into_iter().chain(volume)
    }

    /// Prefetches all that a wake is likely to need, in one round of reads.
    pub async fn prefetch(self) {
        futures::future::join_all(self.all().map(Space::prefetch)).await;
    }

    /// Prefetches the disks' maps, in one round of reads. Whatever this misses is fetched when the
    /// guest reads it.
    pub async fn prefetch_disks(&self) {
        futures::future::join_all(self.all().skip(2).map(Space::prefetch)).await;
    }

    /// Puts a captured device state where the next commit will save it, unless it is too large.
    pub fn store_devices(&self, state: Bytes) -> Option<DeviceState> {
        if state.len() <= MAX_INLINE_DEVICE_BYTES {
            return Some(DeviceState::Inline(state));
        }
        let bytes = u32::try_from(state.len()).ok()?;
        let mut pages = Vec::from(state);
        pages.resize(pages.len().next_multiple_of(PAGE_BYTES), 0);
        ((pages.len() / PAGE_BYTES) as u64 <= DEVICE_PAGES).then(|| {
            self.devices.write(0, &pages);
            DeviceState::Paged { bytes }
        })
    }

    pub async fn load_devices(&self, state: &DeviceState) -> Result<Bytes, DiskError> {
        let length = match state {
            DeviceState::Inline(state) => return Ok(state.clone()),
            DeviceState::Paged { bytes } => *bytes as usize,
        };
        let runs = [PageRun { first: 0, count: length.div_ceil(PAGE_BYTES) as u32 }];
        let mut pages = vec![0; length.next_multiple_of(PAGE_BYTES)];
        self.devices.read_or_stall(&runs, &mut pages).await?;
        pages.truncate(length);
        Ok(pages.into())
    }

    /// See [`Space::damage`].
    pub fn damage(&self) -> Option<ReadError> {
        self.all().find_map(Space::damage)
    }

    pub fn forget_damage(&self) {
        self.all().for_each(Space::forget_damage);
    }

    /// How many bucket reads have been made for the guest so far.
    pub fn fetches(&self) -> u64 {
        self.all().map(Space::fetches).sum()
    }

    /// Notes that the guest has begun its first answer since it woke.
    pub fn note_answer(&self) {
        let used_bytes = self.all().map(Space::take_used_bytes).sum();
        metrics::counter!("roost_cold_wake_used_bytes_total").increment(used_bytes);
        self.all().for_each(Space::note_answer);
    }

    /// Whether the guest is waiting for a page just now.
    pub fn is_being_read(&self) -> bool {
        self.all().any(Space::is_being_read)
    }

    /// See [`Volume::awaited_commit`].
    pub fn awaited_volume_commit(&self) -> Option<u64> {
        self.volume.as_ref()?.awaited_commit()
    }

    /// Whether a commit of the volume has taken far longer than a healthy bucket needs.
    pub fn is_volume_stalled(&self) -> bool {
        let time = self.volume.as_ref().and_then(|volume| volume.commit_time());
        time.is_some_and(|time| time > VOLUME_STALLED_AFTER)
    }

    /// Whether the guest's writes to either disk wait for a slow commit.
    pub fn holds_writes_back(&self) -> bool {
        self.is_volume_stalled() || self.disk.is_full()
    }

    /// How many pages have been written to the root disk and the volume.
    pub fn written_disk_pages(&self) -> u64 {
        self.all().skip(2).map(Space::written_pages).sum()
    }

    pub fn rest(&self) {
        self.all().for_each(Space::rest);
    }

    /// Commits every write that the volume has taken. A guest's own sync does not, since Linux sends no flush
    /// for a raw device, or for a filesystem without barriers.
    pub async fn settle_volume(&self) -> Result<(), DiskError> {
        let Some(volume) = &self.volume else { return Ok(()) };
        volume.until_durable(volume.writes()).await
    }

    /// A number that rises with every write to the root disk or the volume.
    pub fn disk_writes(&self) -> u64 {
        self.disk.space.writes() + self.volume_writes()
    }

    /// Says whether a guest that is late to start can be given up at no cost to its saved memory,
    /// which goes with these `disk_writes`. Such a guest runs until it is killed, and a last write
    /// to a volume could not be dropped. So the volume then takes none until [`Spaces::unseal`].
    pub fn seal_if_unwritten(&self, disk_writes: u64) -> bool {
        // The counts only rise, so their sum is the same only if both are.
        let Some(volume_writes) = disk_writes.checked_sub(self.disk.space.writes()) else {
            return false;
        };
        self.seal_volume_at(volume_writes)
    }

    /// Has the volume take no more writes until [`Spaces::unseal`], if it has had exactly so many.
    pub fn seal_volume_at(&self, writes: u64) -> bool {
        self.volume.as_ref().map_or(writes == 0, |volume| volume.seal_at(writes))
    }

    /// Lets the next guest write, now that the last is gone.
    pub fn unseal(&self) {
        self.volume.iter().for_each(|volume| volume.unseal());
    }

    /// The count that tells the volume's present state from every other.
    pub fn volume_writes(&self) -> u64 {
        self.volume.as_ref().map_or(0, |volume| volume.writes())
    }
}
