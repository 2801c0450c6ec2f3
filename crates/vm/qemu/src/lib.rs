//! The driver for Linux guests: each is a QEMU `microvm`, with every byte of its state in chunks.
//!
//! ```text
//!                  ┌─ jail ─────────┐
//!  memory ◄─ FUSE ─┤                │      `memory`, `nbd` and `net` are the host's ends.
//!  disks ◄── NBD ──┤ QEMU ── guest  │      `process` starts a QEMU and ties them to it,
//!  ports ◄─ frames ┤                │      and `vm` boots, resumes and captures its guest.
//!                  └────────────────┘
//! ```

mod boot;
mod jail;
mod kernel;
mod memory;
mod nbd;
mod net;
mod parking;
mod platform;
mod priority;
mod process;
mod qmp;
mod readahead;
mod saved;
mod shape;
mod understudy;
mod vm;

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use async_trait::async_trait;
use futures::FutureExt;
use parking_lot::Mutex;
use roost_chunks::Space;
use roost_driver::{Driver, Guest, GuestError, Launch};
use roost_types::{Drivers, PAGES_PER_MIB};
use tokio::runtime::Runtime;
use tokio::sync::{OnceCell, Semaphore};
use tokio_util::task::AbortOnDropHandle;

pub use self::boot::{BOOT_AREA_MIB, Boot};
pub use self::jail::main_if_jailer;
pub use self::net::Policy;
pub use self::platform::Accel;
use self::platform::Installed;
use self::process::Qemu;
use self::saved::Saved;
pub use self::saved::as_image;
use self::shape::Shape;
use self::understudy::Understudies;
pub use self::understudy::run_a_command;
use self::vm::Vm;

/// How many shapes of machine have a QEMU started ahead for them: those most recently run.
const MAX_SPARES: usize = 4;
const STARTS_PER_CORE: usize = 2;
/// A kernel that KVM really runs is through its start in a fraction of this.
const KVM_TRIAL: Duration = Duration::from_secs(2);

/// Guests' disks and networks are served apart from the host's own threads, so that a busy guest
/// cannot delay a lease. These threads last as long as the process, and so QEMU dies only with that.
static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.worker_threads((cores() / 4).clamp(2, 8)).thread_name("roost-qemu").enable_all();
    builder.build().expect("threads can be started")
});

/// Runs Linux guests. It needs QEMU 9, `/dev/fuse`, and either root or user namespaces.
///
/// QEMU is started through a second run of this very program, so its `main` must begin with
/// [`main_if_jailer`].
#[derive(Clone)]
pub struct QemuDriver(Arc<Shared>);

struct Shared {
    installed: Installed,
    accel: Accel,
    kvm_boots: OnceCell<bool>,
    policy: Arc<Policy>,
    /// Each start keeps a core busy. Too many at once would all be late.
    starts: Semaphore,
    /// Oldest first.
    spares: Mutex<Vec<(Shape, AbortOnDropHandle<std::io::Result<Qemu>>)>>,
    understudies: Understudies,
}

impl QemuDriver {
    /// Finds QEMU, or says why this host cannot run Linux guests. This blocks for some 30 ms.
    pub fn new(accel: Accel, policy: Arc<Policy>) -> anyhow::Result<Self> {
        let installed = Installed::find()?;
        jail::try_out()?;
        let (kvm_boots, spares, understudies) = Default::default();
        let starts = Semaphore::new(STARTS_PER_CORE * cores());
        Ok(Self(Arc::new(Shared {
            installed,
            accel,
            kvm_boots,
            policy,
            starts,
            spares,
            understudies,
        })))
    }
}

#[async_trait]
impl Driver for QemuDriver {
    fn drivers(&self) -> Drivers {
        Drivers::LINUX
    }

    async fn start(&self, launch: Launch) -> Result<Arc<dyn Guest>, GuestError> {
        if launch.disk.pages() <= boot::AREA_PAGES {
            return Err(GuestError::Unsupported("its root disk is too small".into()));
        }
        let shared = self.0.clone();
        let started = AbortOnDropHandle::new(RUNTIME.spawn(async move {
            let _turn = shared.starts.acquire().await;
            match &launch.resume {
                Some(state) => shared.resume(Saved::read(state)?, launch).await,
                None => shared.boot(launch).await,
            }
        }));
        Ok(Arc::new(started.await.map_err(unavailable)??))
    }
}

impl Shared {
    async fn boot(self: &Arc<Self>, launch: Launch) -> Result<Vm, GuestError> {
        let boot = Boot::read(&*launch.disk).await?;
        let under_kvm = match self.accel {
            Accel::Auto if self.installed.may_have_kvm => {
                *self.kvm_boots.get_or_init(|| self.try_kvm(boot.clone())).await
            }
            accel => accel == Accel::Kvm,
        };
        let shape = shape_of(&launch, under_kvm);
        let read_ahead = boot::read_ahead(launch.disk.clone(), boot.reads.clone());
        let qemu = Qemu::start(&self.installed, shape, Some(boot)).await.map_err(unavailable)?;
        let saved = Saved::blank(self.installed.platform.clone(), under_kvm);
        let booted =
            Vm::new(qemu, saved, launch.memory.clone()).assign(launch, &self.policy).boot();
        let vm = tokio::select! {
            booted = booted => booted?,
            never = read_ahead.then(|()| std::future::pending()) => never,
        };
        self.keep_spare(shape);
        Ok(vm)
    }

    async fn resume(self: &Arc<Self>, saved: Saved, launch: Launch) -> Result<Vm, GuestError> {
        let has_kvm = match self.accel {
            Accel::Auto => self.installed.may_have_kvm && self.kvm_boots.get() != Some(&false),
            accel => accel == Accel::Kvm,
        };
        if saved.under_kvm && !has_kvm {
            return Err(GuestError::CannotResume("it was saved under KVM".into()));
        }
        if let Some(conflict) = saved.platform.conflict(saved.under_kvm, &self.installed.platform) {
            return Err(GuestError::CannotResume(conflict));
        }
        let shape = shape_of(&launch, saved.under_kvm);
        // Under KVM there is nothing to translate.
        let Some(image) = saved.image.filter(|_| !saved.under_kvm) else {
            return self.wake(shape, saved, launch.memory.clone(), Some(launch)).await;
        };
        let images_memory = launch.memory.as_committed();
        let vm = match self.understudies.take(image).await {
            Some(vm) => {
                metrics::counter!("roost_linux_understudies_used_total").increment(1);
                vm.assign(launch, &self.policy).take_the_stage().await?
            }
            None => self.wake(shape, saved.clone(), launch.memory.clone(), Some(launch)).await?,
        };
        let shared = self.clone();
        self.understudies.keep(image, async move {
            let _turn = shared.starts.acquire().await;
            shared.wake(shape, saved, images_memory, None).await.ok()
        });
        Ok(vm)
    }

    /// Without a `launch`, the guest is an understudy.
    async fn wake(
        self: &Arc<Self>,
        shape: Shape,
        saved: Saved,
        memory: Space,
        launch: Option<Launch>,
    ) -> Result<Vm, GuestError> {
        // The spare is for those who wait.
        let qemu = async {
            match launch {
                Some(_) => self.take_spare(shape).await,
                None => Qemu::start(&self.installed, shape, None).await,
            }
        };
        let fetches = memory.fetches();
        let (qemu, prefetched) = tokio::join!(qemu, memory.prefetch());
        prefetched?;
        if memory.fetches() > fetches {
            // Linux hands out pages that it has not used lately, at every wake.
            memory.expect_misses();
        }
        let vm = Vm::new(qemu.map_err(unavailable)?, saved, memory);
        let Some(launch) = launch else { return vm.wake().await };
        let vm = vm.assign(launch, &self.policy).wake().await;
        self.keep_spare(shape);
        vm
    }

    async fn take_spare(&self, shape: Shape) -> std::io::Result<Qemu> {
        let spare = self.spares.lock().extract_if(.., |(its, _)| *its == shape).next();
        if let Some((_, starting)) = spare
            && let Ok(Ok(qemu)) = starting.await
            && !qemu.life.stop.is_cancelled()
        {
            return Ok(qemu);
        }
        Qemu::start(&self.installed, shape, None).await
    }

    /// Starts the QEMU for the next wake of this shape, so that no request has to wait for that.
    fn keep_spare(self: &Arc<Self>, shape: Shape) {
        let mut spares = self.spares.lock();
        if spares.iter().all(|(its, _)| *its != shape) {
            let shared = self.clone();
            let start = async move {
                let qemu = Qemu::start(&shared.installed, shape, None).await?;
                let mapping = qemu.mapping.clone();
                tokio::task::spawn_blocking(move || mapping.make_room_for_code()).await??;
                Ok(qemu)
            };
            spares.push((shape, AbortOnDropHandle::new(tokio::spawn(start))));
            let excess = spares.len().saturating_sub(MAX_SPARES);
            spares.drain(..excess);
        }
    }

    /// Whether KVM gets a kernel as far as its first process, which here is missing. On some nested
    /// hosts KVM opens and starts well, and then never gets there.
    async fn try_kvm(&self, boot: Boot) -> bool {
        let (memory_pages, disk_pages) = (256 * PAGES_PER_MIB, boot::AREA_PAGES + PAGES_PER_MIB);
        let shape = Shape { under_kvm: true, memory_pages, disk_pages, volume_pages: None };
        let boot = Boot { initrd: vec![0; 512].into(), ..boot };
        let trial = async {
            let qemu = Qemu::start(&self.installed, shape, Some(boot)).await.ok()?;
            qemu.monitor.lock().await.run().await.ok()?;
            qemu.life.gone.cancelled().await;
            Some(qemu.life.last_words().await.contains("Unable to mount root"))
        };
        let works = tokio::time::timeout(KVM_TRIAL, trial).await == Ok(Some(true));
        tracing::info!(works, "tried KVM");
        works
    }
}

fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

fn shape_of(launch: &Launch, under_kvm: bool) -> Shape {
    Shape {
        under_kvm,
        memory_pages: launch.memory.pages(),
        disk_pages: launch.disk.pages(),
        volume_pages: launch.volume.as_ref().map(|volume| volume.pages()),
    }
}

fn unavailable(error: impl ToString) -> GuestError {
    GuestError::Unavailable(error.to_string())
}
