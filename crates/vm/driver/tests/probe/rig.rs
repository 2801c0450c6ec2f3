//! A driver, a bucket that can go away, and machines that sleep into it.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use roost_chunks::{Cache, Chunks, Draft, Manifest, MemoryMedium, PackId, PageRun, Space};
use roost_driver::{Disk, DiskError, Driver, Guest, Launch, ProbeDriver};
use roost_store::fake::FakeBackend;
use roost_store::{Backend, Class, Condition, MemoryBackend};
use roost_types::{Env, LogName, Name, PAGE_BYTES, Position, Settings, SystemRuntime};
use tokio::sync::Semaphore;

use crate::client::Client;

pub const DISK_PAGES: u64 = 8192;

/// A space that records its writes, and whose syncs each need a permit.
pub struct WatchedDisk {
    space: Space,
    pub writes: Mutex<Vec<Range<u64>>>,
    pub syncs_begun: AtomicU64,
    pub sync_permits: Semaphore,
    pub is_broken: AtomicBool,
}

#[async_trait]
impl Disk for WatchedDisk {
    fn pages(&self) -> u64 {
        self.space.pages()
    }

    async fn read(&self, runs: &[PageRun], out: &mut [u8]) -> Result<(), DiskError> {
        self.space.read(runs, out).await.map_err(|error| DiskError(error.to_string()))
    }

    async fn write(&self, first: u64, data: &[u8]) -> Result<(), DiskError> {
        // So that an answer which does not wait for the write overtakes it.
        tokio::time::sleep(Duration::from_millis(1)).await;
        if self.is_broken.load(Ordering::SeqCst) {
            return Err(DiskError("broken".into()));
        }
        self.space.write(first, data);
        self.writes.lock().push(first..first + (data.len() / PAGE_BYTES) as u64);
        Ok(())
    }

    async fn sync(&self) -> Result<(), DiskError> {
        self.syncs_begun.fetch_add(1, Ordering::SeqCst);
        self.sync_permits.acquire().await.expect("a permit").forget();
        Ok(())
    }
}

pub struct Machine {
    pub driver: Arc<ProbeDriver>,
    pub store: FakeBackend,
    pub name: Name,
    pub memory: Space,
    pub disk: Arc<WatchedDisk>,
    pub volume: Arc<WatchedDisk>,
    pub resume: Option<Bytes>,
    chunks: Chunks,
    commits: u64,
}

fn empty_host(store: &FakeBackend) -> Chunks {
    let cache = Cache::in_memory(MemoryMedium::default(), 64 << 20);
    Chunks::new(store.env.clone(), store.bucket(), cache)
}

impl Machine {
    pub async fn new(memory_pages: u64) -> Self {
        let store =
            FakeBackend::new(&Env::new(SystemRuntime::current()), &MemoryBackend::default());
        let chunks = empty_host(&store);
        let disk = || WatchedDisk {
            space: Space::open(&chunks, Manifest::default(), DISK_PAGES),
            writes: Mutex::default(),
            syncs_begun: AtomicU64::new(0),
            sync_permits: Semaphore::new(0),
            is_broken: AtomicBool::new(false),
        };
        Self {
            driver: Arc::new(ProbeDriver::new().await.expect("a driver")),
            store,
            name: "brisk-vole".parse().expect("a name"),
            memory: Space::open(&chunks, Manifest::default(), memory_pages),
            disk: Arc::new(disk()),
            volume: Arc::new(disk()),
            resume: None,
            chunks,
            commits: 0,
        }
    }

    pub fn launch(&self) -> Launch {
        Launch {
            outbound: None,
            clock: None,
            console: Default::default(),
            name: self.name.clone(),
            settings: Settings::default(),
            cpu: Default::default(),
            memory: self.memory.clone(),
            disk: self.disk.clone(),
            volume: Some(self.volume.clone()),
            resume: self.resume.clone(),
            extra_boot_time: Duration::ZERO,
        }
    }

    pub async fn wake(&self) -> (Arc<dyn Guest>, Client) {
        let guest = self.driver.start(self.launch()).await.expect("a guest");
        let client = Client::to(&*guest).await;
        (guest, client)
    }

    /// Captures and commits, and says how many pages the capture changed.
    pub async fn save(&mut self, guest: &dyn Guest) -> usize {
        self.resume = Some(guest.capture().await.expect("a capture"));
        self.commit().await
    }

    /// Says how many pages it has committed.
    pub async fn commit(&mut self) -> usize {
        let changed = self.memory.unsaved_pages();
        self.commits += 1;
        let (log, position) =
            (LogName::machine(&self.name), Position { generation: 0, index: self.commits });
        let mut draft = Draft::new(&self.chunks, log.clone(), position, Class::Suspend);
        draft.add(&self.memory.freeze()).await.expect("a draft");
        let (bytes, staged) = draft.finish().await.expect("packs");
        let key = PackId { log, position, side: None }.key();
        self.store.put(&key, bytes, Condition::Absent).await.expect("a commit");
        staged.committed();
        changed
    }

    pub async fn sleep(&mut self, guest: Arc<dyn Guest>) -> usize {
        let changed = self.save(&*guest).await;
        guest.kill().await;
        self.memory.rest();
        changed
    }

    /// Moves the memory to a host with an empty cache.
    pub fn go_cold(&mut self) {
        self.chunks = empty_host(&self.store);
        self.memory = Space::open(&self.chunks, self.memory.manifest(), self.memory.pages());
    }
}

/// Waits for something that must come about.
pub async fn until(condition: impl Fn() -> bool) {
    while !condition() {
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}

/// Checks that something which must not finish has not, after time enough to.
pub async fn stays_pending(future: impl Future) {
    assert!(tokio::time::timeout(Duration::from_millis(200), future).await.is_err());
}
