//! Putting a root disk in the bucket, booting it, and saving the running machine beside it.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use anyhow::Context;
use async_trait::async_trait;
use bytes::Bytes;
use indicatif::HumanBytes;
use parking_lot::Mutex;
use roost_chunks::{Cache, Chunks, Draft, PageRun, PageSet, Space};
use roost_driver::{Disk, DiskError, Driver, Launch};
use roost_fence::Fence;
use roost_fence::log::Writer;
use roost_fence::record::{DeviceState, Image, Resume, State};
use roost_qemu::{BOOT_AREA_MIB, Boot, QemuDriver, as_image, run_a_command};
use roost_store::{Backend, Bucket, Class};
use roost_types::tuning::REQUEST_DEADLINE;
use roost_types::{Env, FleetFormat, PAGE_BYTES, PAGES_PER_MIB, Settings, SystemRuntime};
use rustix::fs::SeekFrom;

use crate::tools::Progress;
use crate::tuning::{CACHE_BYTES, COMMAND_TIMEOUT, COMMIT_AT_PAGES, READ_BYTES, WARM_UP_WAKES};

/// An image that has its name, and is not ready yet.
pub struct Builder {
    writer: Writer,
    image: Image,
    settings: Settings,
    driver: QemuDriver,
    has_v6: bool,
    chunks: Chunks,
    memory: Space,
    disk: Space,
    /// The pages of the disk that guests have read.
    reads: Arc<Mutex<PageSet>>,
}

impl Builder {
    pub async fn begin(
        backend: Arc<dyn Backend>,
        max_format: FleetFormat,
        driver: QemuDriver,
        settings: Settings,
        scratch: &Path,
    ) -> anyhow::Result<Self> {
        let env = Env::new(SystemRuntime::current()).with_max_format(max_format);
        let bucket = Bucket::new(env.clone(), backend);
        let cache = Cache::on_disk(scratch.join("cache"), CACHE_BYTES)?;
        let chunks = Chunks::new(env.clone(), bucket.clone(), cache);
        let Settings { image: name, memory_mib, disk_mib, .. } = &settings;
        let fence = Fence::new(env.clone(), bucket);
        // It talks to no host, so it needs no cluster key, but it must write the fleet's format.
        fence.join_fleet(|_| Vec::new()).await.context("cannot use the bucket")?;
        let writer = fence.begin_image(name, settings.shape()).await;
        let writer = writer.context("cannot use the bucket")?.with_context(|| {
            format!("there is already an image {name}; `roost image rm {name}` harms no machine")
        })?;
        let image = writer.last().image().expect("an image's writer holds an image").clone();
        let blank = |mib| Space::open(&chunks, Default::default(), u64::from(mib) * PAGES_PER_MIB);
        let (memory, disk) = (blank(*memory_mib), blank(*disk_mib));
        let has_v6 = env.formats().has_v6();
        Ok(Self {
            writer,
            image,
            settings,
            driver,
            has_v6,
            chunks,
            memory,
            disk,
            reads: Arc::default(),
        })
    }

    /// Stores the root disk: the kernel, and then the filesystem in this sparse file.
    pub async fn upload(
        &mut self,
        boot: &Boot,
        filesystem: &Path,
        progress: &Progress,
    ) -> anyhow::Result<()> {
        let step = progress.step("Storing the root disk");
        self.disk.write(0, &boot.to_pages().context("the kernel is too large")?);
        let file = File::open(filesystem)?;
        let (size, mut offset, mut stored) = (file.metadata()?.len(), 0, 0);
        while let Ok(data) = rustix::fs::seek(&file, SeekFrom::Data(offset)) {
            let start = data - data % PAGE_BYTES as u64;
            let mut pages = vec![0; READ_BYTES.min(size - start) as usize];
            file.read_exact_at(&mut pages, start)?;
            let first = u64::from(BOOT_AREA_MIB) * PAGES_PER_MIB + start / PAGE_BYTES as u64;
            self.disk.write(first, &pages);
            (offset, stored) = (start + pages.len() as u64, stored + pages.len() as u64);
            step.set_message(HumanBytes(stored).to_string());
            if self.disk.unsaved_pages() >= COMMIT_AT_PAGES {
                self.commit().await?;
            }
        }
        self.commit().await
    }

    /// Boots the disk, and saves the machine after a few wakes like those that its copies will
    /// have.
    pub async fn boot(&mut self, boot: Boot, progress: &Progress) -> anyhow::Result<()> {
        let mut step = progress.step("Booting");
        let mut devices = None;
        for wake in 0..=WARM_UP_WAKES {
            let guest = self.driver.start(self.launch(wake, devices)?).await?;
            let ran = tokio::time::timeout(COMMAND_TIMEOUT, run_a_command(&*guest)).await;
            ran.context("its agent does not answer")??;
            guest.hang_up();
            let synced = tokio::time::timeout(COMMAND_TIMEOUT, guest.flush_caches()).await;
            synced.context("it does not write its cache out")??;
            devices = Some(guest.capture().await?);
            self.image.snapshot.platform = guest.platform();
            guest.kill().await;
            if wake == 0 {
                step = progress.step("Saving a snapshot");
            }
        }
        let devices = DeviceState::Inline(as_image(&devices.unwrap_or_default())?);
        self.image.snapshot.resume = Some(Resume::new(devices, 0, self.image.shape));
        let boot = boot.with_reads(&self.reads.lock());
        self.disk.write(0, &boot.to_pages().context("the kernel is too large")?);
        self.commit().await.map(|()| drop(step))
    }

    fn launch(&self, wake: usize, resume: Option<Bytes>) -> anyhow::Result<Launch> {
        Ok(Launch {
            // Each wake has a new name, as a machine that starts from the image will.
            name: format!("warm-up-{wake}").parse()?,
            settings: self.settings.clone(),
            cpu: Default::default(),
            memory: self.memory.clone(),
            disk: Arc::new(RootDisk(self.disk.clone(), self.reads.clone())),
            volume: None,
            resume,
            outbound: None,
            clock: None,
            has_v6: self.has_v6,
            console: Default::default(),
        })
    }

    /// Commits the memory and the disk. The few packs that become garbage are deleted with the
    /// image.
    async fn commit(&mut self) -> anyhow::Result<()> {
        let (log, last) = (self.writer.log().name().clone(), self.writer.last());
        let (mut draft, epoch) =
            (Draft::new(&self.chunks, log, last.next(), Class::Suspend), last.epoch);
        self.image.snapshot.memory = draft.add(&self.memory.freeze()).await?.manifest;
        self.image.snapshot.disk = draft.add(&self.disk.freeze()).await?.manifest;
        let (pack, staged) = draft.finish().await?;
        let state = State::Image(Box::new(self.image.clone()));
        let appended = self.writer.append(pack, epoch, state, Class::Suspend).await;
        appended.ok().context("it was deleted meanwhile")?;
        staged.committed();
        Ok(())
    }

    /// Makes the image ready.
    pub async fn finish(self) -> anyhow::Result<()> {
        let state = State::Image(Box::new(Image { is_ready: true, ..self.image }));
        let written = self.writer.resign(state, Class::Waiting).await;
        written.map(drop).ok().context("the image was deleted meanwhile")
    }

    /// Gives the name up. The hosts collect what was stored.
    pub async fn abandon(self) {
        let tombstone = State::Tombstone(self.image.tombstone(self.writer.log().name()));
        let written = self.writer.resign(tombstone, Class::Waiting);
        // If the tombstone cannot be written, the next image of this name writes it.
        let _ = tokio::time::timeout(REQUEST_DEADLINE, written).await;
    }
}

struct RootDisk(Space, Arc<Mutex<PageSet>>);

#[async_trait]
impl Disk for RootDisk {
    fn pages(&self) -> u64 {
        self.0.pages()
    }

    async fn read(&self, runs: &[PageRun], out: &mut [u8]) -> Result<(), DiskError> {
        runs.iter().for_each(|run| self.1.lock().insert(run.pages()));
        Ok(self.0.read(runs, out).await?)
    }

    async fn write(&self, first: u64, data: &[u8]) -> Result<(), DiskError> {
        self.0.write(first, data);
        Ok(())
    }

    async fn sync(&self) -> Result<(), DiskError> {
        Ok(())
    }
}
