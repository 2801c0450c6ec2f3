//! A guest that uses the real memory and disks, tells the oracle all it does, and can crash or
//! hang.

mod connection;
mod files;
mod growth;
mod linux;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::{Arc, Weak};
use std::task::Poll;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::OptionFuture;
use parking_lot::Mutex;
use roost_chunks::PageRun;
use roost_driver::{
    Disk, DiskError, Driver, Guest, GuestError, Haltable, HostHandles, HostMemory, Launch, Stream,
};
use roost_store::Bucket;
use roost_types::{Drivers, Env, PAGE_BYTES, PAGES_PER_MIB, Platform};
use tokio::sync::{MutexGuard, OwnedMutexGuard, oneshot};

pub use self::files::FileWriter;
use self::files::Files;
pub use self::linux::Connection;
use self::linux::{Listener, Processor};
use crate::costs;
use crate::cpu::spend;
use crate::executor::ProcessId;
use crate::oracle::{CallId, GuestId, Moment};
use crate::versions::{Disks, NOISE, PageWrite, Version, page_of, word_of};
use crate::world::World;

/// Most reads and writes fall among this many pages, so that they meet.
const HOT_PAGES: u64 = 12;
/// Every space has at least this many.
pub const PAGES: u64 = 2048;
/// Enough pages for a commit to need side packs.
const BULK_PAGES: u64 = 1100;
/// Noise is written from this page on, as the probe's users write it.
const FIRST_NOISE_PAGE: u64 = 16;
/// How long a guest takes to make a mebibyte of noise.
const TIME_PER_MIB: Duration = Duration::from_millis(2);
/// The memory that every frozen guest keeps.
pub const FROZEN_BYTES: u64 = 32 << 20;
/// As for a real Linux guest.
const IDLE_CONNECTION_LIMIT: Duration = Duration::from_millis(500);
const RETRY_AFTER: Duration = Duration::from_millis(100);

/// What a request has the guest do. All but the reads also change its memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Work {
    /// Reads a few pages of each space.
    Read,
    /// Reads every page that was ever written.
    ReadAll,
    /// Writes memory alone.
    Count,
    /// Writes the root disk.
    Disk,
    /// Writes several mebibytes of the root disk.
    Bulk,
    /// The same, but never with zeros, which would need no pack.
    NewBulk,
    /// Writes the volume, and waits until that is durable.
    Volume,
    /// Writes the volume, and does not wait.
    VolumeUnsynced,
    /// Writes several mebibytes of the volume, and waits until that is durable.
    VolumeBulk,
    /// Writes a mebibyte of the volume that does not compress, and waits until that is durable.
    FillVolume,
    /// Writes so many mebibytes of memory, with new pages that do not compress.
    FillMemory(u32),
    /// Writes so many mebibytes of such pages to the root disk, one at a time.
    FillDisk(u32),
}

impl Work {
    /// Whether it is like a GET.
    pub fn is_read(self) -> bool {
        matches!(self, Self::Read | Self::ReadAll)
    }
}

/// What a guest says when it has done a request.
#[derive(Clone, Copy, Debug)]
pub struct Done {
    pub guest: GuestId,
    /// The version of the volume that it claims is durable.
    pub synced: Option<Version>,
}

/// Starts the guests of one host.
pub struct SimDriver {
    pub world: World,
    pub env: Env,
    pub bucket: Bucket,
    pub process: ProcessId,
    pub address: SocketAddr,
    /// The machines that have run here, and so have their pages in the cache.
    pub cached: Mutex<BTreeSet<roost_types::Name>>,
}

impl SimDriver {
    /// The part of a start that comes before the guest runs.
    async fn prepare_process(&self, launch: Launch) -> Result<GuestIo, GuestError> {
        let takes = *self.world.starts_take.lock();
        if let Some(delay) = takes {
            self.env.sleep(delay).await;
        }
        launch.memory.prefetch().await?;
        let world = &self.world;
        let (env, dirty) = (self.env.clone(), Mutex::default());
        let io = GuestIo {
            world: world.clone(),
            env,
            address: self.address,
            launch,
            dirty,
            processor: Processor::default(),
            listener: Listener::default(),
        };
        // QEMU starts while the pages are being read.
        let is_cold = world.setup.has_linux_guests
            && io.launch.resume.is_some()
            && !self.cached.lock().contains(&io.launch.name);
        let reading = OptionFuture::from(is_cold.then(|| io.read_like_linux(&self.bucket)));
        futures::join!(reading, io.run_thread(costs::linux::GUEST_START)).0.transpose()?;
        self.cached.lock().insert(io.launch.name.clone());
        Ok(io)
    }
}

#[async_trait]
impl Driver for SimDriver {
    fn drivers(&self) -> Drivers {
        if self.world.setup.has_linux_guests { Drivers::LINUX } else { Drivers::NONE }
    }

    fn platform(&self) -> Option<Platform> {
        self.world.platforms.lock().get(&self.address).copied()
    }

    fn memory(&self) -> Option<HostMemory> {
        self.world.memory.lock().get(&self.address).copied()
    }

    fn handles(&self) -> Option<HostHandles> {
        let free = (*self.world.free_handles.lock())?;
        Some(free(self.haltable_guests().len() as u64))
    }

    fn haltable_guests(&self) -> Vec<Arc<dyn Haltable>> {
        let all = Vec::from_iter(self.world.guests.lock().values().filter_map(Weak::upgrade));
        let own = all.into_iter().filter(|it| it.process == self.process && it.is_alive());
        own.map(|it| it.size.clone() as _).collect()
    }

    async fn start(&self, launch: Launch) -> Result<Arc<dyn Guest>, GuestError> {
        let world = &self.world;
        let fails_after = *world.starts_fail_after.lock();
        if let Some(delay) = fails_after {
            self.env.sleep(delay).await;
            return Err(GuestError::Unavailable("it did not boot".into()));
        }
        let io = self.prepare_process(launch).await?;
        spend(costs::WAKE).await;
        io.take_time(0..5, costs::GUEST_WAKE).await;
        let (disk, zeroes) =
            (&io.launch.disk, std::mem::take(&mut *world.next_start_zeroes.lock()));
        for page in disk.pages() - zeroes..disk.pages() {
            disk.write(page, &[0; PAGE_BYTES]).await.map_err(GuestError::unavailable)?;
        }
        let found = io.look_around().await.map_err(|error| GuestError::Unavailable(error.0))?;
        report_if_dropped(world, &io.launch.name);
        let (id, moment) = world.oracle().guest_started(&io.launch, self.process, found);
        let state = GuestState { moment, touched: BTreeSet::new() };
        let has_cached_files = world.oracle().has_cached_files(id);
        io.dirty.lock().extend(io.launch.resume.is_none().then_some((0, moment.memory.0)));
        let guest = Arc::new(SimGuest {
            id,
            process: self.process,
            scope: self.env.scoped(),
            io: Arc::new(io),
            state: Arc::new(state.into()),
            pause: Mutex::default(),
            shortages: Mutex::default(),
            copy_per_page: Mutex::default(),
            thaw_delay: Mutex::default(),
            spare_bytes: Mutex::default(),
            steps_behind: Mutex::default(),
            churn_pages: Mutex::default(),
            outgrows_flushes: Mutex::default(),
            cache: Arc::default(),
            files: Arc::default(),
            was_saved_with_cached_files: Mutex::new(has_cached_files),
            is_hung_up: Mutex::default(),
            has_job: Mutex::default(),
            never_parks: Mutex::new(*world.no_guest_parks.lock()),
            connection: Default::default(),
            resume_delay: Mutex::default(),
            size: Arc::new(growth::Size::new(id.number())),
        });
        if std::mem::take(&mut *world.next_start_fails.lock()) {
            let io = &guest.io;
            let _ = io.write(&*io.launch.disk, moment.disks.root, io.page_write()).await;
            world.oracle().guest_never_started(id);
            guest.crash();
            guest.kill().await;
            return Err(GuestError::Unavailable("it ran, but never said that it was up".into()));
        }
        let early_work = world.next_start_lingers.lock().take();
        if let Some(work) = early_work {
            let _ = guest.io.serve(id, guest.state.lock().await, work).await;
            let (io, (has_started, started)) = (guest.io.clone(), oneshot::channel());
            // A real driver ends an abandoned guest in the background, so its last write is late.
            self.env.spawn(async move {
                let Err(_abandoned) = started.await else { return };
                io.world.oracle().guest_abandoned(id);
                io.env.sleep(Duration::from_millis(300)).await;
                if let Some(volume) = &io.launch.volume {
                    let _ = io.write(&**volume, moment.disks.volume, io.page_write()).await;
                }
            });
            let length = *world.start_lingers_for.lock();
            self.env.sleep(length).await;
            let _ = has_started.send(());
        }
        world.guests.lock().insert(id, Arc::downgrade(&guest));
        Ok(guest)
    }
}

/// Tells the oracle if the machine's guest has been dropped without being killed.
fn report_if_dropped(world: &World, name: &roost_types::Name) {
    let Some(id) = world.oracle().guest_of(name) else { return };
    if world.guests.lock().get(&id).is_none_or(|guest| guest.strong_count() == 0) {
        world.oracle().guest_dropped(id);
    }
}

/// One guest.
pub struct SimGuest {
    id: GuestId,
    process: ProcessId,
    /// Cancelled once it is gone.
    scope: Env,
    io: Arc<GuestIo>,
    /// It does one thing at a time, in order.
    state: Arc<tokio::sync::Mutex<GuestState>>,
    pause: Mutex<Option<OwnedMutexGuard<GuestState>>>,
    shortages: Mutex<u64>,
    copy_per_page: Mutex<Option<Duration>>,
    /// Set until the slow thaw is over.
    thaw_delay: Mutex<Option<Duration>>,
    spare_bytes: Mutex<u64>,
    steps_behind: Mutex<u64>,
    /// How many pages it seems to have changed, whenever its host looks.
    churn_pages: Mutex<usize>,
    outgrows_flushes: Mutex<bool>,
    cache: Arc<Mutex<Cache>>,
    files: Arc<Mutex<Files>>,
    was_saved_with_cached_files: Mutex<bool>,
    is_hung_up: Mutex<bool>,
    has_job: Mutex<bool>,
    never_parks: Mutex<bool>,
    /// A connection of its own, which only scripted tests open.
    pub connection: connection::Connection,
    resume_delay: Mutex<Duration>,
    size: Arc<growth::Size>,
}

/// The writes that a guest holds back until it is asked to sync.
#[derive(Default)]
struct Cache {
    /// Each is some work, and the time that it takes.
    writes: VecDeque<(Work, Duration)>,
    /// So many more come after each sync, as in a guest that never stops writing.
    refill: Vec<(Work, Duration)>,
    is_syncing: bool,
    syncs_done: u64,
    has_hung_mount: bool,
    /// What it does at the very end of its next sync, which that sync misses.
    afterthought: Option<Work>,
}

/// The guests that exist.
pub type Guests = BTreeMap<GuestId, Weak<SimGuest>>;

struct GuestIo {
    world: World,
    env: Env,
    address: SocketAddr,
    launch: Launch,
    /// The pages of memory that were written since they were last copied, and what they hold.
    dirty: Mutex<BTreeMap<u64, u64>>,
    processor: Processor,
    listener: Listener,
}

struct GuestState {
    moment: Moment,
    touched: BTreeSet<u64>,
}

impl GuestIo {
    /// Has the guest's own process run for `cost`, or if it has no computer, wait some of `millis`.
    async fn take_time(&self, millis: Range<u64>, cost: Duration) {
        match self.world.setup.hardware {
            Some(_) => self.world.compute_beside(self.address, cost).await,
            None => self.env.sleep(self.world.chance.millis(millis)).await,
        }
    }

    /// Reads a page of `disk`, or else of memory.
    async fn read(&self, disk: Option<&Arc<dyn Disk>>, page: u64) -> Result<u64, DiskError> {
        let (incarnations, mut bytes) = ([PageRun { first: page, count: 1 }], vec![0; PAGE_BYTES]);
        match disk {
            Some(disk) => disk.read(&incarnations, &mut bytes).await?,
            None => {
                while let Err(error) = self.launch.memory.read(&incarnations, &mut bytes).await {
                    if !error.is_retryable() {
                        return Err(DiskError(error.to_string()));
                    }
                    self.env.sleep(RETRY_AFTER).await;
                }
            }
        }
        Ok(word_of(&bytes).unwrap_or(u64::MAX))
    }

    async fn look_around(&self) -> Result<Moment, DiskError> {
        let memory = Version(self.read(None, 0).await?);
        let root = Version(self.read(Some(&self.launch.disk), 0).await?);
        let volume = match &self.launch.volume {
            Some(volume) => Version(self.read(Some(volume), 0).await?),
            None => Version(0),
        };
        Ok(Moment { memory, disks: Disks { root, volume } })
    }

    fn page(&self) -> u64 {
        let chance = &self.world.chance;
        // To check a page that is seldom written takes long, once a machine has had many requests.
        let is_hot = chance.percent(90) || self.world.setup.is_measured;
        chance.within(1..if is_hot { HOT_PAGES } else { PAGES - HOT_PAGES })
    }

    /// Mostly fresh contents, but also zeros and pages that other spaces have too.
    fn page_write(&self) -> PageWrite {
        let chance = &self.world.chance;
        let word = if chance.percent(20) { chance.within(0..4) } else { chance.number() >> 1 };
        PageWrite { first: self.page(), count: chance.within(1..4), word }
    }

    async fn check(
        &self,
        id: GuestId,
        state: &mut GuestState,
        work: Work,
    ) -> Result<(), DiskError> {
        let Moment { memory, disks } = state.moment;
        let volume = self.launch.volume.as_ref().map(|volume| (Some(volume), disks.volume));
        for (disk, version) in
            [(None, memory), (Some(&self.launch.disk), disks.root)].into_iter().chain(volume)
        {
            let mut pages = BTreeSet::from([self.page()]);
            if work == Work::ReadAll {
                let page_writes = self.world.oracle().versions.page_writes(version);
                pages.extend(page_writes.iter().flat_map(PageWrite::samples));
            }
            for page in pages {
                let dirty = self.dirty.lock().get(&page).copied();
                let word = match dirty.filter(|_| disk.is_none()) {
                    Some(word) => word,
                    None => self.read(disk, page).await?,
                };
                state.touched.extend(disk.is_none().then_some(page));
                self.world.oracle().guest_read(id, version, page, word);
            }
        }
        Ok(())
    }

    async fn write(
        &self,
        disk: &dyn Disk,
        from: Version,
        page_write: PageWrite,
    ) -> Result<Version, DiskError> {
        let version = self.world.oracle().versions.add(from, page_write, Disks::default());
        disk.write(0, &page_of(version.0)).await?;
        disk.write(page_write.first, &page_write.bytes()).await?;
        Ok(version)
    }

    /// Writes the root disk, which may hold back any part of a write, and be flushed meanwhile.
    async fn write_root(
        &self,
        id: GuestId,
        moment: &mut Moment,
        page_write: PageWrite,
    ) -> Result<(), DiskError> {
        let (disk, bytes) = (&self.launch.disk, page_write.bytes());
        let next = |from| self.world.oracle().versions.add(from, page_write, Disks::default());
        let mut version = next(moment.disks.root);
        disk.write(0, &page_of(version.0)).await?;
        let mut writing = disk.write(page_write.first, &bytes);
        if let Poll::Ready(outcome) = futures::poll!(&mut writing) {
            outcome?;
        } else {
            self.world.oracle().versions.mark_partial(version);
            moment.disks.root = version;
            self.world.oracle().guest_changed(id, *moment);
            writing.await?;
            version = next(version);
            disk.write(0, &page_of(version.0)).await?;
        }
        moment.disks.root = version;
        self.world.oracle().guest_changed(id, *moment);
        Ok(())
    }

    fn noise(&self, from_mib: u32, mib: u32) -> PageWrite {
        let pages = |mib| u64::from(mib) * PAGES_PER_MIB;
        let word = NOISE | self.world.chance.number() >> 2;
        PageWrite { first: FIRST_NOISE_PAGE + pages(from_mib), count: pages(mib), word }
    }

    async fn work(
        &self,
        id: GuestId,
        state: &mut GuestState,
        work: Work,
    ) -> Result<Done, DiskError> {
        self.check(id, state, work).await?;
        let mut done = Done { guest: id, synced: None };
        if work.is_read() {
            return Ok(done);
        }
        let (moment, mut page_write) = (&mut state.moment, self.page_write());
        if matches!(work, Work::Bulk | Work::NewBulk | Work::VolumeBulk) {
            (page_write.first, page_write.count) = (page_write.first % HOT_PAGES + 1, BULK_PAGES);
        }
        if work == Work::NewBulk {
            page_write.word = page_write.word.max(1);
        }
        if work == Work::FillVolume {
            page_write = PageWrite { first: 1, ..self.noise(0, 1) };
        }
        match (work, &self.launch.volume) {
            (
                Work::Volume | Work::VolumeUnsynced | Work::VolumeBulk | Work::FillVolume,
                Some(volume),
            ) => {
                let disks = &mut moment.disks;
                disks.volume = self.write(&**volume, disks.volume, page_write).await?;
                done.synced = (work != Work::VolumeUnsynced).then_some(disks.volume);
            }
            (Work::Disk | Work::Bulk | Work::NewBulk, _) => {
                self.write_root(id, moment, page_write).await?
            }
            (Work::FillDisk(mib), _) => {
                for from_mib in 0..mib {
                    self.env.sleep(TIME_PER_MIB).await;
                    self.write_root(id, moment, self.noise(from_mib, 1)).await?;
                }
            }
            (Work::FillMemory(mib), _) => self.env.sleep(TIME_PER_MIB * mib).await,
            _ => {}
        }
        let page_write =
            if let Work::FillMemory(mib) = work { self.noise(0, mib) } else { self.page_write() };
        moment.memory = self.world.oracle().versions.add(moment.memory, page_write, moment.disks);
        let mut dirty = self.dirty.lock();
        dirty.insert(0, moment.memory.0);
        for page in page_write.first..page_write.first + page_write.count {
            dirty.insert(page, self.world.oracle().versions.word(moment.memory, page));
        }
        self.world.oracle().guest_changed(id, state.moment);
        Ok(done)
    }

    /// Waits until the volume is as durable as the answer `done` claims.
    async fn sync(&self, done: Done) -> Result<Done, DiskError> {
        if let (Some(volume), Some(_)) = (&self.launch.volume, done.synced) {
            volume.sync().await?;
        }
        Ok(done)
    }

    /// Whether it serves other requests while an answer waits for the volume, as the probe does.
    /// Otherwise it blocks, as a guest with one thread would, and so all its requests need the
    /// bucket.
    fn is_like_the_probe(&self) -> bool {
        self.world.setup.is_measured
    }

    /// Does one request. `state` is held until the guest is ready for the next.
    async fn serve(
        &self,
        id: GuestId,
        mut state: MutexGuard<'_, GuestState>,
        work: Work,
    ) -> Result<Done, DiskError> {
        let done = self.work(id, &mut state, work).await?;
        if self.world.setup.flushes_memory && !work.is_read() {
            self.world.oracle().guest_cached_a_file(id, state.moment.memory);
        }
        let _blocked = (!self.is_like_the_probe()).then_some(state);
        self.sync(done).await
    }
}

impl SimGuest {
    pub(crate) fn id(&self) -> GuestId {
        self.id
    }

    /// Prints a line on its console.
    pub fn print(&self, line: &str) {
        self.io.launch.console.write(format!("{line}\n").as_bytes());
    }

    /// Whether it still runs.
    pub fn is_alive(&self) -> bool {
        futures::FutureExt::now_or_never(self.scope.cancelled()).is_none()
    }

    /// Takes a request, which it does whether or not anyone waits. None if it ends first.
    pub(crate) async fn handle(
        &self,
        over: &mut Connection,
        call: CallId,
        work: Work,
    ) -> Option<Done> {
        let accepted = OptionFuture::from(over.accepted.take());
        self.io.world.oracle().request_reached_guest(call);
        self.io.world.oracle().guest_was_asked(self.id);
        let (id, io, state, scope) =
            (self.id, self.io.clone(), self.state.clone(), self.scope.clone());
        let (sender, done) = oneshot::channel();
        let size = self.size.clone();
        self.scope.spawn(async move {
            accepted.await;
            size.until_unhalted(&io.env).await;
            io.run_request().await;
            let state = state.lock().await;
            io.take_time(0..4, costs::GUEST_REQUEST).await;
            match io.serve(id, state, work).await {
                Ok(done) => drop(sender.send(done)),
                Err(error) => {
                    io.world.oracle().guest_lost_a_disk(id, &error);
                    scope.cancel();
                }
            }
        });
        done.await.ok()
    }

    /// Ends it, with no warning to its host.
    pub fn crash(&self) {
        self.io.world.oracle().guest_failed(self.id);
        self.scope.cancel();
    }

    /// Tells the oracle that its host may end it, as if it had crashed.
    pub fn excuse_its_end(&self) {
        self.io.world.oracle().guest_failed(self.id);
    }

    /// Fails its next `count` captures, as when its host is out of descriptors. It stays well.
    pub fn run_short(&self, count: u64) {
        *self.shortages.lock() = count;
    }

    /// Has its captures take this long over each page, as on a host that is starved. It stays well.
    pub fn slow_captures(&self, per_page: Duration) {
        *self.copy_per_page.lock() = Some(per_page);
    }

    /// Has its next thaw take this long, as on a starved host. If it is killed meanwhile, it
    /// writes to its volume first, since a real guest runs until the signal reaches it.
    pub fn slow_thaw(&self, delay: Duration) {
        *self.thaw_delay.lock() = Some(delay);
    }

    /// Has it keep so much more memory while it is frozen, until it is told to shrink.
    pub fn swell(&self, bytes: u64) {
        *self.spare_bytes.lock() += bytes;
    }

    /// Has it seem to have changed so much memory that this many steps must be staged first.
    pub fn fall_behind(&self, steps: u64) {
        *self.steps_behind.lock() = steps;
    }

    /// Has it seem to have changed more memory than its driver would stage for a flush.
    pub fn outgrow_flushes(&self) {
        *self.outgrows_flushes.lock() = true;
    }

    /// Has it seem to change this many pages of memory again as soon as they have been copied.
    pub fn churn(&self, pages: usize) {
        *self.churn_pages.lock() = pages;
    }

    /// Has its host copy this many pages of zeros from the far end of its memory, as if they had
    /// changed. That changes nothing that the oracle knows of.
    pub fn copy_zeros(&self, pages: u64) {
        self.copy_pages_of(0, pages);
    }

    /// The same, for pages that are full of any `byte`.
    pub fn copy_pages_of(&self, byte: u8, pages: u64) {
        let memory = &self.io.launch.memory;
        for page in memory.pages() - pages..memory.pages() {
            memory.write(page, &[byte; PAGE_BYTES]);
        }
    }

    /// Gives it `count` writes to make at its next sync, each of which takes `time`.
    pub fn cache(&self, work: Work, count: usize, time: Duration) {
        self.cache.lock().writes.extend(vec![(work, time); count]);
    }

    /// Like [`SimGuest::cache`], but every later sync finds as many again.
    pub fn keep_caching(&self, work: Work, count: usize, time: Duration) {
        self.cache(work, count, time);
        self.cache.lock().refill = vec![(work, time); count];
    }

    /// Has a filesystem of its own hang every sync but one of the root disk alone.
    pub fn hang_a_mount(&self) {
        self.cache.lock().has_hung_mount = true;
    }

    /// Has it do `work` just as its next sync ends.
    pub fn work_after_sync(&self, work: Work) {
        self.cache.lock().afterthought = Some(work);
    }

    /// How many times it has written all that it had cached.
    pub fn syncs_done(&self) -> u64 {
        self.cache.lock().syncs_done
    }

    /// Has each resume take this long, after it has begun to take connections again.
    pub fn slow_resumes(&self, delay: Duration) {
        *self.resume_delay.lock() = delay;
    }

    /// Has it say from now on that something keeps it awake.
    pub fn start_job(&self) {
        *self.has_job.lock() = true;
    }

    /// Has it go on syncing and serving, but never park.
    pub fn never_park(&self) {
        *self.never_parks.lock() = true;
    }

    /// Whether its host has hung up on it, and so would open no connection to it.
    pub fn is_hung_up(&self) -> bool {
        *self.is_hung_up.lock()
    }

    /// Stops it. As in QEMU, the stop of a guest that has a cache flushes the volume, and cannot be given up.
    async fn stop(&self) -> OwnedMutexGuard<GuestState> {
        let state = self.state.clone().lock_owned().await;
        let Some(volume) = self.io.launch.volume.clone().filter(|_| self.has_caches()) else {
            return state;
        };
        let (has_stopped, stopped) = oneshot::channel();
        self.scope.spawn(async move {
            let _ = volume.sync().await;
            drop(has_stopped.send(state));
        });
        let Ok(state) = stopped.await else { return std::future::pending().await };
        state
    }

    /// Writes the cache out. That goes on whether or not anyone waits.
    fn begin_sync(&self) {
        let (id, io, state, cache) =
            (self.id, self.io.clone(), self.state.clone(), self.cache.clone());
        if std::mem::replace(&mut cache.lock().is_syncing, true) {
            return;
        }
        self.scope.spawn(async move {
            let next = || cache.lock().writes.pop_front();
            while let Some((work, time)) = next() {
                io.env.sleep(time).await;
                let done = io.work(id, &mut *state.lock().await, work).await;
                io.sync(done.expect("its disks are well")).await.expect("its volume is well");
                io.world.oracle().guest_synced_some(id);
            }
            let cache = &mut *cache.lock();
            (cache.writes, cache.is_syncing) = (cache.refill.clone().into(), false);
            cache.syncs_done += 1;
        });
    }

    /// Has it write zeros over the far end of its root disk, as fast as its host lets it. That
    /// changes nothing that the oracle knows of.
    pub fn flood_its_disk(&self) {
        let (io, state) = (self.io.clone(), self.state.clone());
        self.scope.spawn(async move {
            let (disk, zeros) = (&io.launch.disk, vec![0; PAGES as usize * PAGE_BYTES]);
            for run in (2..disk.pages() / PAGES).cycle() {
                io.env.sleep(Duration::from_millis(2)).await;
                let _running = state.lock().await;
                disk.write(run * PAGES, &zeros).await.expect("its disk is well");
            }
        });
    }

    /// Has it write zeros over the same so many `pages` at the far end of its root disk, for ever.
    pub fn keep_rewriting(&self, pages: u64, interval: Duration) {
        let (io, state) = (self.io.clone(), self.state.clone());
        self.scope.spawn(async move {
            let (disk, zeros) = (&io.launch.disk, vec![0; pages as usize * PAGE_BYTES]);
            loop {
                io.env.sleep(interval).await;
                let _running = state.lock().await;
                disk.write(disk.pages() - pages, &zeros).await.expect("its disk is well");
            }
        });
    }

    /// Has it do nothing more, after what it has already been asked. This excuses no loss of state.
    pub fn hang(&self) {
        self.occupy(std::future::pending());
    }

    /// Has it spend this long on something, after what it has already been asked.
    pub fn keep_busy(&self, length: Duration) {
        self.occupy(self.scope.sleep(length));
    }

    fn occupy(&self, until: impl Future<Output = ()> + Send + 'static) {
        // The task may not run until after a request that is sent next, so this joins the queue now.
        let mut locking = Box::pin(self.state.clone().lock_owned());
        let at_once = futures::FutureExt::now_or_never(&mut locking);
        self.scope.spawn(async move {
            let _held = match at_once {
                Some(held) => held,
                None => locking.await,
            };
            until.await;
        });
    }
}

#[async_trait]
impl Guest for SimGuest {
    async fn connect(&self, port: Option<u16>) -> Result<Stream, GuestError> {
        // Requests come by `handle`: HTTP is not under simulation.
        Err(GuestError::NoSuchPort(port.unwrap_or(80)))
    }

    fn platform(&self) -> Option<Platform> {
        self.io.world.platforms.lock().get(&self.io.address).copied()
    }

    fn software(&self) -> Option<roost_types::Software> {
        self.io.world.software.lock().clone()
    }

    fn cpu_time(&self) -> Option<Duration> {
        self.io.world.setup.has_linux_guests.then(|| *self.io.processor.used.lock())
    }

    fn cpus(&self) -> Option<u32> {
        self.io.world.setup.has_linux_guests.then_some(1)
    }

    fn is_idle(&self) -> bool {
        self.io.processor.is_idle() && !self.is_halted()
    }

    fn usage(&self) -> Option<roost_driver::ProcessUsage> {
        let resident_bytes = self.size.resident_bytes().filter(|bytes| *bytes > 0)?;
        Some(roost_driver::ProcessUsage { resident_bytes, ..Default::default() })
    }

    fn is_halted(&self) -> bool {
        self.size.is_halted()
    }

    fn idle_connection_limit(&self) -> Option<Duration> {
        Some(IDLE_CONNECTION_LIMIT)
    }

    fn has_caches(&self) -> bool {
        self.io.world.setup.flushes_memory
    }

    async fn flush_caches(&self) -> Result<(), GuestError> {
        if self.cache.lock().has_hung_mount {
            self.scope.cancelled().await;
            return Err(GuestError::Gone);
        }
        self.flush_root_cache().await
    }

    async fn flush_root_cache(&self) -> Result<(), GuestError> {
        let began = self.io.world.now();
        self.io.world.oracle().count("syncs");
        self.size.until_unhalted(&self.io.env).await;
        self.sync_files().await;
        let before = self.syncs_done();
        if !self.cache.lock().writes.is_empty() {
            self.begin_sync();
        }
        while self.cache.lock().is_syncing && self.syncs_done() == before {
            self.io.env.sleep(Duration::from_millis(5)).await;
            if !self.is_alive() {
                return Err(GuestError::Gone);
            }
        }
        if self.is_alive() {
            self.io.world.oracle().guest_synced(self.id, began);
            let afterthought = self.cache.lock().afterthought.take();
            if let Some(work) = afterthought {
                let state = &mut *self.state.lock().await;
                if self.io.work(self.id, state, work).await.is_ok() && self.has_caches() {
                    self.io.world.oracle().guest_cached_a_file(self.id, state.moment.memory);
                }
            }
        }
        Ok(())
    }

    fn was_saved_with_cached_files(&self) -> bool {
        self.has_caches() && *self.was_saved_with_cached_files.lock()
    }

    /// Its requests need no connection, so none is cut off.
    fn runs_any_server(&self) -> bool {
        self.flushes_memory()
    }

    async fn is_busy(&self) -> bool {
        *self.has_job.lock()
    }

    fn lasting_connections(&self) -> Option<&dyn roost_driver::LastingConnections> {
        Some(&self.connection)
    }

    fn hang_up(&self) -> bool {
        self.connection.set_open(false);
        *self.is_hung_up.lock() = true;
        false
    }

    async fn capture(&self) -> Result<Bytes, GuestError> {
        if *self.never_parks.lock() || self.is_halted() {
            return Err(GuestError::Unavailable("it has not parked".into()));
        }
        Ok(self.capture_anyway().await?.0)
    }

    async fn capture_anyway(&self) -> Result<(Bytes, bool), GuestError> {
        let GuestIo { world, env, launch, .. } = &*self.io;
        if let left @ 1.. = &mut *self.shortages.lock() {
            *left -= 1;
            return Err(GuestError::Unavailable("too many open files".into()));
        }
        let paused = async {
            let state = self.stop().await;
            if let Some(volume) = launch.volume.as_ref().filter(|_| self.io.is_like_the_probe()) {
                // If the volume is lost, the request that wrote to it ends the guest.
                let _ = volume.sync().await;
            }
            self.io.take_time(0..5, costs::GUEST_REQUEST).await;
            spend(costs::CAPTURE).await;
            if world.setup.has_linux_guests {
                self.io.run_thread(costs::linux::GUEST_SLEEP).await;
                world.compute_beside(self.io.address, costs::linux::CAPTURE).await;
            }
            state
        };
        let state = tokio::select! {
            biased;
            () = self.scope.cancelled() => return Err(GuestError::Gone),
            state = paused => state,
        };
        let copy_per_page = *self.copy_per_page.lock();
        let dirty = self.io.dirty.lock().clone();
        for (page, word) in dirty {
            if let Some(pause) = copy_per_page {
                env.sleep(pause).await;
            }
            launch.memory.write(page, &page_of(word));
        }
        self.io.dirty.lock().clear();
        let touched = [0].iter().chain(&state.touched).map(|&first| PageRun { first, count: 1 });
        launch.memory.set_working_set(touched.collect());
        let devices = device_state(state.moment.memory);
        world.oracle().guest_captured(self.id, state.moment);
        let has_cached_files =
            world.oracle().has_cached_files(self.id) || *world.no_cache_is_empty.lock();
        *self.was_saved_with_cached_files.lock() =
            has_cached_files || !self.cache.lock().writes.is_empty() || self.is_writing_files();
        *self.pause.lock() = Some(state);
        Ok((devices, !*self.never_parks.lock() && !self.is_halted()))
    }

    fn flushes_memory(&self) -> bool {
        self.io.world.setup.flushes_memory
    }

    /// This leaves the memory with pages of two moments, as a real guest's does.
    async fn copy_ahead(&self, max_pages: usize) -> Result<bool, GuestError> {
        if *self.outgrows_flushes.lock() && !self.is_halted() {
            return Err(GuestError::Unsupported("it has written too much memory".into()));
        }
        self.copy_ahead_anyway(max_pages).await
    }

    async fn copy_ahead_anyway(&self, max_pages: usize) -> Result<bool, GuestError> {
        let GuestIo { world, launch, .. } = &*self.io;
        let mut dirty = self.io.dirty.lock();
        if dirty.len() > max_pages {
            for (page, word) in dirty.extract_if(.., |_, _| true).take(max_pages) {
                launch.memory.write(page, &page_of(word));
            }
            world.oracle().count("steps of staging");
            return Ok(false);
        }
        if self.state.try_lock().is_ok() {
            let skips_some = world.chance.percent(50);
            for (page, word) in dirty.extract_if(.., |page, _| !skips_some || page % 2 == 1) {
                launch.memory.write(page, &page_of(word));
            }
        }
        let mut behind = self.steps_behind.lock();
        let is_done = match *self.churn_pages.lock() {
            0 => *behind == 0 && world.chance.percent(60),
            pages => pages <= max_pages,
        };
        *behind = behind.saturating_sub(1);
        world.oracle().count(if is_done { "last steps of staging" } else { "steps of staging" });
        Ok(is_done)
    }

    async fn copy_changes(&self, max_pages: usize) -> Result<usize, GuestError> {
        let is_able = self.flushes_memory() && self.state.try_lock().is_ok();
        let pages = Vec::from_iter(self.io.dirty.lock().keys().copied().take(max_pages));
        let (pause, mut count) = (*self.copy_per_page.lock(), 0);
        for page in pages.into_iter().filter(|_| is_able) {
            OptionFuture::from(pause.map(|it| self.io.env.sleep(it))).await;
            if let Some(word) = self.io.dirty.lock().remove(&page) {
                self.io.launch.memory.write(page, &page_of(word));
                count += 1;
            }
        }
        Ok(count)
    }

    async fn resume(&self) -> Result<(), GuestError> {
        drop(self.pause.lock().take());
        *self.is_hung_up.lock() = false;
        self.connection.let_go();
        let delay = *self.resume_delay.lock();
        if !delay.is_zero() {
            self.io.env.sleep(delay).await;
        }
        if self.is_alive() { Ok(()) } else { Err(GuestError::Gone) }
    }

    async fn freeze(&self) -> Result<(), GuestError> {
        self.is_alive()
            .then(|| self.io.world.oracle().guest_frozen(self.id))
            .ok_or(GuestError::Gone)
    }

    async fn thaw(&self) -> Result<(), GuestError> {
        self.io.take_time(0..2, costs::GUEST_REQUEST).await;
        let delay = *self.thaw_delay.lock();
        if let Some(delay) = delay {
            self.io.env.sleep(delay).await;
            *self.thaw_delay.lock() = None;
        }
        let moment = self.pause.lock().as_ref().map(|state| state.moment);
        let moment = moment.filter(|_| self.is_alive()).ok_or(GuestError::Gone)?;
        self.io.world.oracle().guest_thawed(self.id, moment);
        self.resume().await
    }

    fn frozen_bytes(&self) -> u64 {
        FROZEN_BYTES + self.spare_bytes()
    }

    fn spare_bytes(&self) -> u64 {
        *self.spare_bytes.lock()
    }

    fn shrink(&self) {
        *self.spare_bytes.lock() = 0;
    }

    async fn kill(&self) {
        let moment = self.pause.lock().as_ref().map(|state| state.moment);
        let is_thawing = self.thaw_delay.lock().take().is_some();
        if let (true, Some(moment), Some(volume)) = (is_thawing, moment, &self.io.launch.volume) {
            let _ = self.io.write(&**volume, moment.disks.volume, self.io.page_write()).await;
        }
        self.scope.cancel();
        self.io.world.oracle().guest_ended(self.id, self.process, self.pause.lock().is_some());
        self.io.env.sleep(self.io.world.chance.millis(0..2)).await;
    }

    async fn exited(&self) {
        self.scope.cancelled().await;
    }
}

impl Drop for SimGuest {
    fn drop(&mut self) {
        self.scope.cancel();
    }
}

/// The device state that goes with a version of memory. Some are too large for a record.
pub fn device_state(memory: Version) -> Bytes {
    let words = if memory.0.is_multiple_of(5) { 600 } else { 1 };
    memory.0.to_le_bytes().repeat(words).into()
}
