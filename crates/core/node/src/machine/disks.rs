//! What a guest reads and writes: its memory, its root disk and its volume.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use roost_chunks::{Draft, Frozen, Manifest, PageRun, Space};
use roost_driver::{Disk, DiskError};
use roost_fence::log::{Fenced, Writer};
use roost_fence::record::{DeviceState, Snapshot, State};
use roost_store::Class;
use roost_types::{Env, Instant, PAGE_BYTES, PAGES_PER_MIB, Safeguard, Settings, Task};
use tokio::sync::{Notify, watch};
use tokio_util::sync::CancellationToken;

use crate::local::LocalIncarnation;

/// How old a write to the root disk may get before a flush begins.
const FLUSH_AFTER: Duration = Duration::from_secs(20);
/// How old it may get before the machine stops answering. Clients are promised 60 s.
const OVERDUE_AFTER: Duration = Duration::from_secs(55);
/// A commit begins early once this many pages of a disk are held in memory.
const COMMIT_AT_PAGES: usize = 64 * PAGES_PER_MIB as usize;
/// A guest's writes wait once this many are.
const MAX_UNSAVED_PAGES: usize = 4 * COMMIT_AT_PAGES;
/// The room for a driver's device state.
const DEVICE_PAGES: u64 = 16 * PAGES_PER_MIB;
/// Device state up to this size goes in the record.
const MAX_INLINE_DEVICE_BYTES: usize = 1024;
/// A volume's commits are hurried for this long after a write has had to wait for one.
const HURRY_FOR: Duration = Duration::from_secs(1);
const RETRY_AFTER: Duration = Duration::from_millis(100);

/// A machine's spaces, as of one saved state and whatever has been written since.
#[derive(Clone)]
pub struct Spaces {
    pub memory: Space,
    pub devices: Space,
    pub disk: Arc<RootDisk>,
    pub volume: Option<Arc<Volume>>,
}

impl Spaces {
    pub fn open(local: &LocalIncarnation, settings: &Settings, saved: &Snapshot) -> Self {
        let open = |manifest: &Manifest, pages| {
            Space::open(&local.host.parts.chunks, manifest.clone(), pages)
        };
        let disk = RootDisk {
            env: local.env.clone(),
            space: open(&saved.disk, u64::from(settings.disk_mib) * PAGES_PER_MIB),
            exposure: Mutex::default(),
            is_filling: Notify::new(),
            flushed: Notify::new(),
        };
        Self {
            memory: open(&saved.memory, u64::from(settings.memory_mib) * PAGES_PER_MIB),
            devices: open(&saved.devices, DEVICE_PAGES),
            disk: Arc::new(disk),
            volume: None,
        }
    }

    fn all(&self) -> impl Iterator<Item = &Space> {
        let volume = self.volume.iter().map(|volume| &volume.space);
        [&self.memory, &self.devices, &self.disk.space].into_iter().chain(volume)
    }

    /// Brings in all that a wake reads ahead, in one round.
    pub async fn prefetch(self) {
        futures::future::join_all(self.all().map(Space::prefetch)).await;
    }

    /// Brings in the disks' maps, in one round. What this misses is fetched when it is read.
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

    pub async fn load_devices(&self, env: &Env, state: &DeviceState) -> Result<Bytes, DiskError> {
        let length = match state {
            DeviceState::Inline(state) => return Ok(state.clone()),
            DeviceState::Paged { bytes } => *bytes as usize,
        };
        let incarnations = [PageRun { first: 0, count: length.div_ceil(PAGE_BYTES) as u32 }];
        let mut pages = vec![0; length.next_multiple_of(PAGE_BYTES)];
        // The driver would fetch the working set next: let that share the wait.
        futures::join!(read(env, &self.devices, &incarnations, &mut pages), self.memory.prefetch())
            .0?;
        pages.truncate(length);
        Ok(pages.into())
    }

    /// How many bucket reads have been made for the guest so far.
    pub fn fetches(&self) -> u64 {
        self.all().map(Space::fetches).sum()
    }

    /// Whether the guest is waiting for a page just now.
    pub fn is_being_read(&self) -> bool {
        self.all().any(Space::is_being_read)
    }

    /// What the volume has committed so far, if the guest is waiting for more. A large commit may
    /// rightly be slow, and does not count.
    pub fn awaited_volume_commit(&self) -> Option<u64> {
        let volume = self.volume.as_ref()?;
        let Progress { wanted, durable, .. } = *volume.progress.lock();
        let is_small = || volume.space.unsaved_pages() as u64 <= PAGES_PER_MIB;
        (durable < wanted && is_small()).then_some(durable)
    }

    /// How many pages of memory and root disk are not in the bucket yet.
    pub fn unsaved_pages(&self) -> usize {
        self.all().take(3).map(Space::unsaved_pages).sum()
    }

    pub fn rest(&self) {
        self.all().for_each(Space::rest);
    }

    /// Commits what a guest that is gone had written to the volume, so that the next reads only
    /// what is durable. A volume that fails in this is claimed afresh.
    pub async fn settle_volume(&self) {
        if let Some(volume) = &self.volume {
            let _ = volume.until_durable(self.volume_writes()).await;
        }
    }

    /// A number that rises with every write to the root disk or the volume.
    pub fn disk_writes(&self) -> u64 {
        self.disk.space.writes() + self.volume_writes()
    }

    /// The count that tells the volume's present state from every other.
    pub fn volume_writes(&self) -> u64 {
        self.volume.as_ref().map_or(0, |volume| volume.progress.lock().written)
    }
}

/// Reads for a guest. While the bucket is away the guest stalls, rather than being lost.
async fn read(
    env: &Env,
    space: &Space,
    incarnations: &[PageRun],
    out: &mut [u8],
) -> Result<(), DiskError> {
    loop {
        match space.read(incarnations, out).await {
            Err(error) if error.is_retryable() => env.sleep(env.jitter(RETRY_AFTER)).await,
            outcome => return outcome.map_err(|error| DiskError(error.to_string())),
        }
    }
}

/// The root disk. Writes are acknowledged at once, and become durable with the next commit.
pub struct RootDisk {
    env: Env,
    space: Space,
    exposure: Mutex<Exposure>,
    is_filling: Notify,
    flushed: Notify,
}

/// What a crash would lose of a root disk.
#[derive(Default)]
struct Exposure {
    writes: u64,
    /// No write older than this is missing from the bucket.
    since: Option<Instant>,
}

/// A root disk at one moment.
pub struct FrozenDisk {
    pub frozen: Frozen,
    disk: Arc<RootDisk>,
    writes: u64,
    at: Instant,
}

impl RootDisk {
    pub fn freeze(self: &Arc<Self>) -> FrozenDisk {
        let exposure = self.exposure.lock();
        let (writes, at) = (exposure.writes, self.env.now());
        FrozenDisk { frozen: self.space.freeze(), disk: self.clone(), writes, at }
    }

    pub fn is_dirty(&self) -> bool {
        self.exposure.lock().since.is_some()
    }

    pub fn needs_flush(&self, now: Instant) -> bool {
        let since = self.exposure.lock().since;
        since.is_some_and(|since| {
            now - since >= FLUSH_AFTER || self.space.unsaved_pages() >= COMMIT_AT_PAGES
        })
    }

    /// Whether an answer given now could be followed by a loss of more than was promised.
    pub fn is_overdue(&self, now: Instant) -> bool {
        self.exposure.lock().since.is_some_and(|since| now - since >= OVERDUE_AFTER)
    }

    /// Completes when a guest has written enough for an early flush.
    pub async fn filling(&self) {
        self.is_filling.notified().await;
    }
}

impl FrozenDisk {
    pub fn unsaved_pages(&self) -> usize {
        self.disk.space.unsaved_pages()
    }

    /// Notes that this moment's contents are in the bucket.
    pub fn mark_durable(&self) {
        let mut exposure = self.disk.exposure.lock();
        exposure.since = exposure
            .since
            .filter(|_| exposure.writes > self.writes)
            .map(|since| since.max(self.at));
        self.disk.flushed.notify_waiters();
    }
}

#[async_trait]
impl Disk for RootDisk {
    fn pages(&self) -> u64 {
        self.space.pages()
    }

    async fn read(&self, incarnations: &[PageRun], out: &mut [u8]) -> Result<(), DiskError> {
        read(&self.env, &self.space, incarnations, out).await
    }

    async fn write(&self, first: u64, data: &[u8]) -> Result<(), DiskError> {
        loop {
            let flushed = self.flushed.notified();
            let unsaved = self.space.unsaved_pages();
            if unsaved >= COMMIT_AT_PAGES {
                self.is_filling.notify_one();
            }
            if unsaved < MAX_UNSAVED_PAGES {
                break;
            }
            flushed.await;
        }
        let mut exposure = self.exposure.lock();
        exposure.writes += 1;
        exposure.since.get_or_insert(self.env.now());
        self.space.write(first, data);
        Ok(())
    }

    async fn sync(&self) -> Result<(), DiskError> {
        Ok(())
    }
}

/// An attached volume. Whatever is written while one commit is under way goes into the next.
pub struct Volume {
    env: Env,
    space: Space,
    progress: Mutex<Progress>,
    wanted: Notify,
    committed: Notify,
    /// No commit will succeed any more.
    failed: CancellationToken,
}

/// Counts of writes, as in the volume's record.
struct Progress {
    written: u64,
    wanted: u64,
    durable: u64,
}

impl Progress {
    /// Asks for the first `writes` writes to be durable, and says whether they are.
    fn want(&mut self, writes: u64) -> bool {
        self.wanted = self.wanted.max(writes);
        self.durable >= writes
    }
}

impl Volume {
    /// Opens the volume that `writer` has claimed. It commits until the task is dropped.
    pub fn open(local: &Arc<LocalIncarnation>, writer: Writer) -> (Arc<Self>, Task) {
        let record = writer.last().volume().expect("a volume's writer holds a volume");
        let pages = u64::from(record.size_mib) * PAGES_PER_MIB;
        let volume = Arc::new(Self {
            env: local.env.clone(),
            space: Space::open(&local.host.parts.chunks, record.data.clone(), pages),
            progress: Mutex::new(Progress {
                written: record.writes,
                wanted: 0,
                durable: record.writes,
            }),
            wanted: Notify::new(),
            committed: Notify::new(),
            failed: CancellationToken::new(),
        });
        let task = local.env.spawn_owned(volume.clone().commit_on_demand(local.clone(), writer));
        (volume, task)
    }

    /// Waits until the first `writes` writes are in the bucket.
    pub async fn until_durable(&self, writes: u64) -> Result<(), DiskError> {
        loop {
            let committed = self.committed.notified();
            if self.progress.lock().want(writes) {
                return Ok(());
            }
            self.wanted.notify_one();
            tokio::select! {
                biased;
                () = committed => {}
                () = self.failed.cancelled() => return Err(DiskError("the volume was lost".into())),
            }
        }
    }

    pub fn has_failed(&self) -> bool {
        self.failed.is_cancelled()
    }

    async fn commit_on_demand(self: Arc<Self>, local: Arc<LocalIncarnation>, mut writer: Writer) {
        let _failed_when_dropped = self.failed.drop_guard_ref();
        let mut hurry_until = Instant::default();
        loop {
            self.wanted.notified().await;
            writer.set_hedged(self.env.now() < hurry_until);
            if !self.env.upholds(Safeguard::DurableAck) {
                self.env.sleep(Duration::from_secs(1)).await;
            }
            if let Err(error) = Box::pin(self.commit(&local, &mut writer)).await {
                tracing::error!(volume = %writer.log().name().name, %error, "cannot commit");
                return;
            }
            let Progress { written, durable, .. } = *self.progress.lock();
            if written > durable {
                hurry_until = self.env.now() + HURRY_FOR;
            }
        }
    }

    async fn commit(
        &self,
        local: &LocalIncarnation,
        writer: &mut Writer,
    ) -> Result<(), CommitError> {
        let (frozen, writes) = {
            let progress = self.progress.lock();
            if progress.durable == progress.written {
                return Ok(());
            }
            (self.space.freeze(), progress.written)
        };
        let class = Class::Waiting;
        let (added, pack, staged) = draft(local, writer, &[&frozen], class).await?;
        let mut record = writer.last().volume().expect("a volume's writer holds a volume").clone();
        (record.data, record.writes) = (added[0].manifest.clone(), writes);
        let state = State::Volume(Box::new(record));
        let dropped = writer.append(pack, writer.last().epoch, state, class).await?;
        staged.committed();
        local.host.delete_queue.discard(dropped);
        metrics::counter!("roost_commits_total", "of" => "volume").increment(1);
        self.progress.lock().durable = writes;
        self.committed.notify_waiters();
        Ok(())
    }
}

#[async_trait]
impl Disk for Volume {
    fn pages(&self) -> u64 {
        self.space.pages()
    }

    async fn read(&self, incarnations: &[PageRun], out: &mut [u8]) -> Result<(), DiskError> {
        read(&self.env, &self.space, incarnations, out).await
    }

    async fn write(&self, first: u64, data: &[u8]) -> Result<(), DiskError> {
        if self.space.unsaved_pages() >= COMMIT_AT_PAGES {
            self.sync().await?;
        }
        let mut progress = self.progress.lock();
        progress.written += 1;
        self.space.write(first, data);
        Ok(())
    }

    async fn sync(&self) -> Result<(), DiskError> {
        if !self.env.upholds(Safeguard::DurableAck) {
            self.wanted.notify_one();
            return Ok(());
        }
        let written = self.progress.lock().written;
        self.until_durable(written).await
    }
}

/// Lends disks to one guest, and tells when its driver has let go of them all.
pub struct Loan(watch::Sender<()>);

struct LentDisk<D> {
    disk: Arc<D>,
    _loan: watch::Receiver<()>,
}

impl Loan {
    pub fn new() -> Self {
        Self(watch::Sender::new(()))
    }

    pub fn lend(&self, disk: Arc<impl Disk>) -> Arc<dyn Disk> {
        Arc::new(LentDisk { disk, _loan: self.0.subscribe() })
    }

    /// Completes once the guest can make no more calls on its disks.
    pub async fn returned(&self) {
        self.0.closed().await;
    }
}

#[async_trait]
impl<D: Disk> Disk for LentDisk<D> {
    fn pages(&self) -> u64 {
        self.disk.pages()
    }

    async fn read(&self, runs: &[PageRun], out: &mut [u8]) -> Result<(), DiskError> {
        self.disk.read(runs, out).await
    }

    async fn write(&self, first: u64, data: &[u8]) -> Result<(), DiskError> {
        self.disk.write(first, data).await
    }

    async fn sync(&self) -> Result<(), DiskError> {
        self.disk.sync().await
    }
}

/// Why a commit will never succeed.
#[derive(Debug, thiserror::Error)]
pub enum CommitError {
    #[error(transparent)]
    Fenced(#[from] Fenced),
    #[error("its earlier state cannot be read: {0}")]
    Damaged(#[from] roost_chunks::DraftError),
    #[error(transparent)]
    Volume(#[from] DiskError),
}

/// Packs `spaces` for `writer`'s next entry, trying for as long as the bucket is merely away.
pub async fn draft(
    local: &LocalIncarnation,
    writer: &Writer,
    spaces: &[&Frozen],
    class: Class,
) -> Result<(Vec<roost_chunks::Added>, Vec<Bytes>, roost_chunks::Staged), CommitError> {
    loop {
        let attempt = async {
            let log = writer.log().name().clone();
            let mut draft = Draft::new(&local.host.parts.chunks, log, writer.last().next(), class);
            let mut added = Vec::new();
            for frozen in spaces {
                added.push(draft.add(frozen).await?);
            }
            let (pack, staged) = draft.finish().await?;
            Ok::<_, roost_chunks::DraftError>((added, pack, staged))
        };
        match attempt.await {
            Err(error) if error.is_retryable() => {
                local.env.sleep(local.env.jitter(RETRY_AFTER)).await
            }
            outcome => return Ok(outcome?),
        }
    }
}
