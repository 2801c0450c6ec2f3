//! One image as it is made: putting a root disk in the bucket, running a guest on it, and saving that
//! guest beside it.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use anyhow::{Context, ensure};
use async_trait::async_trait;
use bytes::Bytes;
use futures::{FutureExt, StreamExt, stream};
use roost_agent::protocol::FORGET_PATH;
use roost_chunks::{Draft, Manifest, PageRun, Space};
use roost_driver::{Gate, Guest, GuestError, Launch};
use roost_fence::log::Writer;
use roost_fence::record::{DeviceState, Image, Resume, Snapshot, State};
use roost_init::protocol::Role;
use roost_qemu::{BOOT_AREA_MIB, Boot, as_image, run_a_command};
use roost_store::Class;
use roost_types::tuning::SHORT_PAUSE;
use roost_types::{Name, PAGE_BYTES, PAGES_PER_MIB, Settings, Shape};
use rustix::fs::SeekFrom;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::free_blocks::Frozen;
use crate::recipe::linux_settings;
pub use crate::root_disk::RootDisk;
use crate::tuning::{
    COMMAND_TIMEOUT, COMMIT_AT_PAGES, MAX_WAIT_FOR_QUIET, QUIET_CPU_TIME, QUIET_INTERVAL,
    READ_BYTES, START_ATTEMPTS, SYNC_TIMEOUT, WARM_UP_WAKES,
};
use crate::workshop::{Stored, Workshop};

const CLASS: Class = Class::Suspend;
const DELETED: &str = "it was deleted meanwhile";

/// What a build's guest may reach.
#[derive(Clone, Copy, PartialEq)]
pub enum Network {
    /// As much as a machine with `outbound` and no rules.
    Open,
    Closed,
}

/// An image that has its name, and is not ready yet.
pub struct Builder {
    shop: Arc<Workshop>,
    writer: Writer,
    image: Image,
    memory: Space,
    disk: Arc<RootDisk>,
}

impl Workshop {
    pub(crate) fn open(&self, manifest: &Manifest, mib: u32) -> Space {
        Space::open(&self.chunks, manifest.clone(), u64::from(mib) * PAGES_PER_MIB)
    }

    /// The kernel of an image, and what goes with that.
    pub(crate) async fn boot_of(&self, image: &Image) -> Result<Boot, GuestError> {
        let boot = Boot::read_with_supplies(&RootDisk::of(self, image)).await?;
        Ok(Boot { is_images_own: false, ..boot })
    }
}

impl Builder {
    /// Claims `name` for an image that begins as `first`.
    pub async fn begin(shop: &Arc<Workshop>, name: &Name, first: &Image) -> anyhow::Result<Self> {
        let begin = || async { Ok(shop.fence.begin_image_as(name, first).await?) };
        let writer = shop.retried(begin).await.context("cannot use the bucket")??;
        let image = writer.last().image().expect("an image's writer holds an image").clone();
        let memory = shop.open(&image.snapshot.memory, image.shape.memory_mib);
        let disk = Arc::new(RootDisk::of(shop, &image));
        Ok(Self { shop: shop.clone(), writer, image, memory, disk })
    }

    /// Replaces the root disk with the kernel, and then the filesystem in this sparse file. Only the
    /// chunks that the disk did not have are stored.
    pub async fn store_filesystem(&mut self, boot: &Boot, filesystem: File) -> anyhow::Result<()> {
        let area = boot.to_pages().context("the kernel is too large")?;
        let (sender, mut pieces) = tokio::sync::mpsc::channel(8);
        let size = u64::from(self.image.shape.disk_mib - BOOT_AREA_MIB) << 20;
        tokio::task::spawn_blocking(move || {
            data_of(&filesystem, size).try_for_each(|piece| sender.blocking_send(piece).ok())
        });
        let pieces = stream::poll_fn(|context| pieces.poll_recv(context));
        let (mut draft, pieces) = (self.draft(), stream::iter([Ok((0, area))]).chain(pieces));
        let disk = draft.add_whole(pieces, &self.image.snapshot.disk).await?;
        self.append_whole(draft, Snapshot { disk, ..Snapshot::default() }).await
    }

    /// Replaces all that it holds with a copy of a machine's snapshot, in the same way.
    pub async fn store_copy(&mut self, of: &Snapshot) -> anyhow::Result<()> {
        let (mut draft, mut resume) = (self.draft(), of.resume.clone());
        if let Some(Resume { devices, .. }) = &mut resume
            && let DeviceState::Paged { bytes } = *devices
        {
            let run = PageRun { first: 0, count: bytes.div_ceil(PAGE_BYTES as u32) };
            let mut pages = vec![0; run.count as usize * PAGE_BYTES];
            let space = Space::open(&self.shop.chunks, of.devices.clone(), run.end());
            space.read_or_stall(&[run], &mut pages).await?;
            *devices = DeviceState::Inline(Bytes::from(pages).slice(..bytes as usize));
        }
        let memory = draft.add_copy(&of.memory, &self.image.snapshot.memory).await?;
        let disk = draft.add_copy(&of.disk, &self.image.snapshot.disk).await?;
        self.append_whole(draft, Snapshot { memory, disk, resume, ..Snapshot::default() }).await
    }

    /// Boots the disk. The guest's memory becomes the image's.
    pub async fn boot(&mut self, network: Network) -> anyhow::Result<Arc<dyn Guest>> {
        let (guest, memory) =
            self.boot_as(Role::Image, self.image.shape.memory_mib, network).await?;
        self.memory = memory;
        Ok(guest)
    }

    /// The same, for a guest of this much memory, which will not be saved.
    pub async fn boot_aside(
        &mut self,
        least_memory_mib: u32,
        network: Network,
    ) -> anyhow::Result<Arc<dyn Guest>> {
        let memory_mib = self.image.shape.memory_mib.max(least_memory_mib);
        Ok(self.boot_as(Role::Helper, memory_mib, network).await?.0)
    }

    /// A boot has a deadline, which an outage can use up. It is then begun again, from the disk as it was.
    async fn boot_as(
        &mut self,
        role: Role,
        memory_mib: u32,
        network: Network,
    ) -> anyhow::Result<(Arc<dyn Guest>, Space)> {
        let (unbooted, mut attempts) = (self.image.snapshot.disk.clone(), 1..START_ATTEMPTS);
        loop {
            let (memory, stalls) =
                (self.shop.open(&Manifest::default(), memory_mib), self.disk.stalls());
            match self.start(role.name(0), memory.clone(), None, network).await {
                Err(error)
                    if (self.disk.stalls() > stalls || may_pass(&error))
                        && attempts.next().is_some() =>
                {
                    self.await_bucket().await?;
                    self.image.snapshot.disk = unbooted.clone();
                    self.disk = Arc::new(RootDisk::of(&self.shop, &self.image));
                }
                booted => return Ok((booted?, memory)),
            }
        }
    }

    /// Resumes the image's memory, without outbound network.
    async fn wake(&mut self, name: Name, devices: Bytes) -> anyhow::Result<Arc<dyn Guest>> {
        let mut attempts = 1..START_ATTEMPTS;
        loop {
            let (memory, devices) = (self.memory.clone(), Some(devices.clone()));
            match self.start(name.clone(), memory, devices, Network::Closed).await {
                Err(error) if may_pass(&error) && attempts.next().is_some() => {
                    self.await_bucket().await?
                }
                woken => return woken,
            }
        }
    }

    async fn await_bucket(&self) -> roost_types::Result<()> {
        sleep(SHORT_PAUSE).await;
        let name = &self.writer.log().name().name;
        self.shop.retried(|| self.shop.last_record(name)).await.map(drop)
    }

    /// Resumes the guest that it began with, without outbound network, or else boots with `network`.
    pub async fn resume_or_boot(
        &mut self,
        network: Network,
    ) -> anyhow::Result<(Arc<dyn Guest>, bool)> {
        match self.resume(Role::Image).await? {
            Some(guest) => Ok((guest, true)),
            None => Ok((self.boot(network).await?, false)),
        }
    }

    /// Has the guest that it began with write its cache to the disk, and keeps that disk alone. Commands
    /// that were under way are first given a moment to finish, as they would in any copy of that guest.
    pub async fn sync_saved_memory(&mut self) -> anyhow::Result<()> {
        if let Some(guest) = self.resume(Role::Helper).await? {
            self.await_agent(&*guest).await?;
            self.during(timeout(MAX_WAIT_FOR_QUIET, until_quiet(&*guest)).map(|_| Ok(()))).await?;
            self.save_disk(&*guest).await?;
            guest.kill().await;
        }
        self.image.snapshot = self.image.snapshot.without_memory();
        Ok(())
    }

    /// Runs a command in `guest`, which waits for its `/etc/rc.ready`.
    async fn await_agent(&mut self, guest: &dyn Guest) -> anyhow::Result<()> {
        let ran = self.disk().within(COMMAND_TIMEOUT, run_a_command(guest));
        self.during(async { ran.await.context("its agent does not answer")? }).await
    }

    async fn resume(&mut self, role: Role) -> anyhow::Result<Option<Arc<dyn Guest>>> {
        if let Some(Resume { devices: DeviceState::Inline(devices), is_unsynced, .. }) =
            self.image.snapshot.resume.take()
        {
            let is_final = |error: &anyhow::Error| {
                matches!(
                    error.downcast_ref(),
                    Some(GuestError::CannotResume(_) | GuestError::StaleImage(_))
                )
            };
            match self.wake(role.name(0), devices).await {
                Err(error) if is_final(&error) && !is_unsynced => {}
                resumed => return resumed.map(Some),
            }
        }
        Ok(None)
    }

    async fn start(
        &mut self,
        name: Name,
        memory: Space,
        resume: Option<Bytes>,
        network: Network,
    ) -> anyhow::Result<Arc<dyn Guest>> {
        let shape =
            Shape { memory_mib: (memory.pages() / PAGES_PER_MIB) as u32, ..self.image.shape };
        let free_mib = self.shop.driver.memory().map_or(u64::MAX, |it| it.available_bytes >> 20);
        // A guest takes its memory only as it uses it.
        ensure!(free_mib >= u64::from(shape.memory_mib / 2), "the host is short of memory");
        let outbound = network == Network::Open;
        let launch = Launch {
            name,
            settings: Settings { outbound, ..linux_settings(shape) },
            cpu: Default::default(),
            memory,
            disk: self.disk.clone(),
            volume: None,
            resume,
            outbound: outbound.then(|| Arc::new(OpenGate) as _),
            clock: None,
            // An emulated guest needs 20 s of CPU to grow a filesystem to 1 TiB, and a build boots only once.
            extra_boot_time: std::time::Duration::from_millis(u64::from(shape.disk_mib) / 8),
            console: Default::default(),
        };
        // A boot that grows a large filesystem writes more than the disk holds uncommitted.
        let driver = self.shop.driver.clone();
        self.during(async { Ok(driver.start(launch).await?) }).await
    }

    /// Commits what a guest writes to the disk during `work`, so that memory never holds much of it.
    pub async fn during<T>(
        &mut self,
        work: impl Future<Output = anyhow::Result<T>>,
    ) -> anyhow::Result<T> {
        let done = CancellationToken::new();
        let commits = async {
            while done.run_until_cancelled(sleep(SHORT_PAUSE)).await.is_some() {
                if self.disk.space.unsaved_pages() >= COMMIT_AT_PAGES {
                    self.commit(false).await?;
                }
            }
            Ok(())
        };
        let work = async {
            let _ends_commits = done.drop_guard_ref();
            work.await
        };
        Ok(tokio::try_join!(work, commits)?.0)
    }

    async fn sync(&mut self, guest: &dyn Guest) -> anyhow::Result<()> {
        let synced = self.disk().within(SYNC_TIMEOUT, guest.flush_caches());
        self.during(async { Ok(synced.await.context("it does not write its cache out")??) }).await
    }

    /// Saves the disk as `guest` has it.
    pub async fn save_disk(&mut self, guest: &dyn Guest) -> anyhow::Result<()> {
        self.sync(guest).await?;
        self.commit(false).await
    }

    /// Ends `guest`, which has frozen its root filesystem, and saves the disk with zeros in the blocks
    /// that hold no data.
    pub async fn save_wiped_disk(&mut self, guest: &dyn Guest) -> anyhow::Result<()> {
        guest.kill().await;
        self.commit(false).await?;
        let (disk, space) = (self.disk.clone(), self.disk.space.clone());
        let mut filesystem = Frozen::open(&*disk).await?;
        for group in 0..filesystem.groups() {
            for pages in filesystem.unused_pages(group).await? {
                for page in space.stored_among(&pages).await? {
                    space.write(page, &[0; PAGE_BYTES]);
                }
                if space.unsaved_pages() >= COMMIT_AT_PAGES {
                    self.commit(false).await?;
                }
            }
            tokio::task::yield_now().await;
        }
        if space.unsaved_pages() > 0 {
            self.commit(false).await?;
        }
        Ok(())
    }

    /// Saves `guest` whole, after a few wakes like those that its copies will have. This says whether its
    /// agent has forgotten the commands that have ended, which an older one cannot.
    pub async fn save_guest(&mut self, mut guest: Arc<dyn Guest>) -> anyhow::Result<bool> {
        let (mut devices, mut has_forgotten) = (Bytes::new(), false);
        for wake in 0..=WARM_UP_WAKES {
            if wake > 0 {
                // Each wake has a new name, as a machine that starts from the image will.
                guest = self.wake(Role::Image.name(wake), devices).await?;
            }
            self.await_agent(&*guest).await?;
            let forgetting = self.disk().within(COMMAND_TIMEOUT, forget_commands(&*guest));
            has_forgotten = self
                .during(async { forgetting.await.context("its agent does not answer")? })
                .await?;
            guest.hang_up();
            self.sync(&*guest).await?;
            let captured = self.disk().within(SYNC_TIMEOUT, guest.capture());
            devices =
                self.during(async { Ok(captured.await.context("it does not stop")??) }).await?;
            self.image.snapshot.platform = guest.platform();
            self.image.snapshot.software = guest.software().map(Box::new);
            guest.kill().await;
        }
        let devices = DeviceState::Inline(as_image(&devices)?);
        self.image.snapshot.resume = Some(Resume::new(devices, 0, self.image.shape));
        self.commit(true).await.map(|()| has_forgotten)
    }

    /// Notes beside the kernel what its guests have read so far, for later boots to read ahead.
    pub async fn note_boot_reads(&self, guest: &dyn Guest) -> anyhow::Result<()> {
        self.disk()
            .within(COMMAND_TIMEOUT, run_a_command(guest))
            .await
            .context("its agent does not answer")??;
        // The kernel of an older image keeps the reads that it has.
        if let Ok(boot) = Boot::read_with_supplies(&*self.disk).await
            && let Some(area) = boot.with_reads(&self.disk.reads.lock()).to_pages()
        {
            self.disk.space.write(0, &area[..PAGE_BYTES]);
        }
        Ok(())
    }

    /// The few packs that become garbage are deleted with the image.
    async fn commit(&mut self, with_memory: bool) -> anyhow::Result<()> {
        let mut draft = self.draft();
        if with_memory {
            self.image.snapshot.memory = draft.add(&self.memory.freeze()).await?.manifest;
        }
        self.image.snapshot.disk = draft.add(&self.disk.space.freeze()).await?.manifest;
        self.append(draft).await
    }

    fn draft(&self) -> Draft {
        let (log, position) = (self.writer.log().name().clone(), self.writer.last().next());
        Draft::new(&self.shop.chunks, log, position, CLASS).keep_trying()
    }

    #[roost_types::boxed]
    async fn append(&mut self, draft: Draft) -> anyhow::Result<()> {
        let ((pack, staged), epoch) = (draft.finish().await?, self.writer.last().epoch);
        let state = State::Image(Box::new(self.image.clone()));
        self.writer.append(pack, epoch, state, CLASS).await.ok().context(DELETED)?;
        staged.committed();
        Ok(())
    }

    async fn append_whole(&mut self, draft: Draft, snapshot: Snapshot) -> anyhow::Result<()> {
        self.image.snapshot = snapshot;
        self.memory = self.shop.open(&self.image.snapshot.memory, self.image.shape.memory_mib);
        self.disk = Arc::new(RootDisk::of(&self.shop, &self.image));
        self.append(draft).await
    }

    /// Makes the image ready.
    pub async fn finish(self) -> anyhow::Result<Stored> {
        let name = self.writer.log().name().name.clone();
        let written = self.shop.fence.finish_image(self.writer, self.image.clone()).await;
        written.ok().context(DELETED).map(|_| Stored { name, image: self.image })
    }

    /// Gives the name up. The hosts collect what was stored.
    pub async fn abandon(self) {
        let tombstone = State::Tombstone(self.image.tombstone(self.writer.log().name()));
        let _ = self.writer.resign(tombstone, Class::Waiting).await;
    }

    /// What a guest of this image runs on.
    pub fn disk(&self) -> Arc<RootDisk> {
        self.disk.clone()
    }

    /// Takes over the `disk` of its parent, on which a guest is still running.
    pub fn go_on_with(&mut self, disk: Arc<RootDisk>) {
        assert_eq!(disk.space.manifest(), self.image.snapshot.disk, "the disk is its parent's");
        self.disk = disk;
    }
}

/// Whether a guest that could not be started may be later.
fn may_pass(error: &anyhow::Error) -> bool {
    error.downcast_ref().is_some_and(GuestError::is_retryable)
}

/// An image's machines may be anybody's, and are not to be told of its maker's commands. This says whether
/// the agent knows the call.
async fn forget_commands(guest: &dyn Guest) -> anyhow::Result<bool> {
    let mut agent = guest.connect(Some(Settings::AGENT_PORT)).await?;
    let request =
        format!("POST {FORGET_PATH} HTTP/1.1\r\nhost: localhost\r\nconnection: close\r\n\r\n");
    agent.write_all(request.as_bytes()).await?;
    let mut status = *b"HTTP/1.1 000";
    agent.read_exact(&mut status).await?;
    Ok(status.ends_with(b"204"))
}

async fn until_quiet(guest: &dyn Guest) {
    while let Some(before) = guest.cpu_time() {
        sleep(QUIET_INTERVAL).await;
        if guest.cpu_time() <= Some(before + QUIET_CPU_TIME) {
            return;
        }
    }
}

/// The parts of a sparse filesystem that are not holes, each with its first page on the root disk.
fn data_of(file: &File, size: u64) -> impl Iterator<Item = anyhow::Result<(u64, Vec<u8>)>> {
    let mut offset = 0;
    std::iter::from_fn(move || {
        let start = match rustix::fs::seek(file, SeekFrom::Data(offset)) {
            Ok(data) if data < size => data - data % PAGE_BYTES as u64,
            Ok(_) | Err(rustix::io::Errno::NXIO) => return None,
            Err(error) => return Some(Err(error.into())),
        };
        let mut pages = vec![0; READ_BYTES.min(size - start) as usize];
        offset = start + pages.len() as u64;
        let first = u64::from(BOOT_AREA_MIB) * PAGES_PER_MIB + start / PAGE_BYTES as u64;
        Some(file.read_exact_at(&mut pages, start).map(|()| (first, pages)).map_err(Into::into))
    })
}

/// A build's guest belongs to no machine, so no lease covers what it sends.
struct OpenGate;

#[async_trait]
impl Gate for OpenGate {
    fn is_allowed(&self) -> bool {
        true
    }

    async fn cleared(&self) -> bool {
        true
    }
}
