//! Starts Linux guests, from two warm pools where it can.
//!
//! The first holds QEMU processes that have no guest yet, so that a wake does not wait for QEMU to
//! start. The second holds *warm guests*. An emulated guest's first command is nearly all
//! translation of code, which no snapshot keeps. So once a machine has started from an image,
//! another copy of the image is resumed, runs a command, and is parked. The next machine of that
//! image carries on from there. Until then the copy has no disk, no outbound network and no name.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock, OnceLock, Weak};

use anyhow::Context;
use async_trait::async_trait;
use futures::FutureExt;
use roost_chunks::Space;
use roost_driver::{Driver, Guest, GuestError, Haltable, KeptGuest, Launch};
use roost_fence::fleet::{FleetError, FleetMember};
use roost_types::{Drivers, Name, Platform};
use tokio::runtime::Runtime;
use tokio::sync::SetOnce;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use crate::blank_volume::BlankVolume;
use crate::boot;
use crate::cpu_model::{CpuChoice, CpuModel};
use crate::jail;
use crate::kernel_snapshot::{KernelSnapshot, KernelSnapshots, start_kernel};
use crate::kvm_trial::KvmTrial;
use crate::limits::Limits;
use crate::net::Policy;
use crate::platform::{Accel, Installed, cores};
use crate::process::{Qemu, VmConfig};
use crate::supply::{Supplier, Supply};
use crate::tuning::{
    BOOT_TIMEOUT, CORES_PER_WARM_SPARE, KEEP_INHERITED_FOR, MAX_WARM_GUESTS, MAX_WARM_PROCESSES,
    MAX_WARM_SPARES, RESUME_TIMEOUT, UPGRADE_CHECK_INTERVAL,
};
use crate::unchecked_volume::{self, UncheckedVolume};
use crate::vm::{DeviceState, Hardware, ImageId, Inheritance, Inherited, Vm};
use crate::warm_pool::WarmPool;
use crate::warm_up::run_a_command;

/// Guests' disks and networks are served apart from the host's own threads, so that a busy guest
/// cannot delay a lease. These threads last as long as the process, and so QEMU dies only with
/// that.
static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.worker_threads((cores() / 4).clamp(2, 8)).thread_name("roost-qemu");
    roost_driver::build_runtime(&mut builder).expect("threads can be started")
});

const NEEDS_KVM: &str = "KVM does not work on this host, and it emulates guests only with \
    `--accel auto` or `--accel tcg`, since that does not isolate them";

/// Runs Linux guests. It needs QEMU 9, `/dev/fuse`, and either root or user namespaces.
///
/// QEMU is started through a second run of this very program, so its `main` must begin with
/// [`main_if_jailer`](crate::main_if_jailer).
#[derive(Clone)]
pub struct QemuDriver(Arc<Shared>);

struct Shared {
    installed: Arc<Installed>,
    accel: Accel,
    cpu_choice: Option<CpuChoice>,
    /// What guests boot on under KVM, unless that is the host's own processor.
    cpu_model: OnceLock<CpuModel>,
    kvm_trial: Arc<KvmTrial>,
    policy: Arc<Policy>,
    warm_processes: WarmPool<VmConfig, Qemu>,
    warm_guests: WarmPool<ImageId, Vm>,
    kernel_snapshots: KernelSnapshots,
    supplier: SetOnce<Arc<dyn Supplier>>,
    inherited: parking_lot::Mutex<BTreeMap<Name, Inherited>>,
}

impl QemuDriver {
    /// Finds QEMU, or says why this host cannot run Linux guests. This blocks for some 30 ms.
    pub fn new(accel: Accel, policy: Arc<Policy>) -> anyhow::Result<Self> {
        Self::with(accel, None, policy, Limits::default())
    }

    /// The same, with a choice of processor for guests under KVM, and other limits on each guest.
    pub fn with(
        accel: Accel,
        cpu_choice: Option<CpuChoice>,
        policy: Arc<Policy>,
        limits: Limits,
    ) -> anyhow::Result<Self> {
        let installed = Arc::new(Installed::find(limits)?);
        if accel == Accel::Kvm {
            crate::sys::check_kvm()
                .context("`--accel kvm` was given, but /dev/kvm is of no use")?;
        }
        if accel == Accel::ProvenKvm {
            crate::sys::check_kvm().context(NEEDS_KVM)?;
            anyhow::ensure!(installed.may_have_kvm, NEEDS_KVM);
        }
        jail::self_test()?;
        let spares = (cores() / CORES_PER_WARM_SPARE).min(MAX_WARM_SPARES);
        let shared = Arc::new(Shared {
            installed,
            accel,
            cpu_choice,
            cpu_model: match cpu_choice {
                Some(CpuChoice::Named(model)) => model.into(),
                _ => OnceLock::new(),
            },
            kvm_trial: Arc::default(),
            policy,
            warm_processes: WarmPool::new(MAX_WARM_PROCESSES, spares),
            warm_guests: WarmPool::new(MAX_WARM_GUESTS, spares),
            kernel_snapshots: KernelSnapshots::default(),
            supplier: SetOnce::new(),
            inherited: Default::default(),
        });
        if let Some(model) = shared.cpu_model().filter(|_| shared.platform().has_kvm())
            && let Some(refusal) = shared.installed.refusal_of(model)?
        {
            anyhow::bail!(
                "{refusal}. Give --cpu-model an older model, or add `,-FEATURE` for each that is missing"
            );
        }
        RUNTIME.spawn(watch_for_upgrades(Arc::downgrade(&shared)));
        Ok(Self(shared))
    }

    /// Has guests under KVM boot on the fleet's processor, unless another was chosen. A host that can run none
    /// of the fleet's models adds one for its own kind. Call this before any guest starts.
    pub async fn take_processor_from(&self, fleet: &FleetMember) -> Result<(), FleetError> {
        let shared = &self.0;
        if !shared.platform().has_kvm() || shared.cpu_choice == Some(CpuChoice::Host) {
            return Ok(());
        }
        let choose = async |models: Vec<String>| {
            if let Some(named) = shared.cpu_model() {
                return models.is_empty().then(|| named.as_str().into());
            }
            let installed = shared.installed.clone();
            let choose = move || {
                installed.first_runnable(&models)?.map_or_else(|| installed.own_model(), Ok)
            };
            let chosen = tokio::task::spawn_blocking(choose).await.expect("a panic ends the host");
            let warn = |error: &_| tracing::warn!(%error, "cannot name this host's processor, so guests get it as it is");
            chosen.inspect_err(warn).ok().map(|it| it.as_str().into())
        };
        let chosen =
            fleet.choose_cpu_model(shared.cpu_choice == Some(CpuChoice::Fleet), choose).await?;
        let model =
            chosen.and_then(|it| it.parse().ok()).map(|it| *shared.cpu_model.get_or_init(|| it));
        let model = model.or(shared.cpu_model()).map_or("host", CpuModel::as_str);
        tracing::info!(model, "guests under KVM boot on this processor");
        Ok(())
    }

    /// Which of a fleet's `models` this host would take, by its place in the list. This blocks.
    pub fn choice_among(&self, models: &[String]) -> std::io::Result<Option<usize>> {
        let chosen = self.0.installed.first_runnable(models)?;
        Ok(chosen.and_then(|chosen| models.iter().position(|it| it == chosen.as_str())))
    }

    /// Says where its boots get init, the agent and a kernel. They wait until this has been called.
    pub fn boot_with(&self, supplier: Arc<dyn Supplier>) {
        assert!(self.0.supplier.set(supplier).is_ok(), "a driver has one supplier");
    }

    /// Serves the guests that the last binary has passed on, until their machines' owners take them.
    pub fn inherit(&self, inheritance: Inheritance) {
        let (_entered, shared) = (RUNTIME.enter(), self.0.clone());
        *shared.inherited.lock() = inheritance.serve(&shared.installed);
        RUNTIME.spawn(async move {
            tokio::time::sleep(KEEP_INHERITED_FOR).await;
            shared.inherited.lock().clear();
        });
    }

    /// Ends the guests that are kept for the next binary, or from the last, if their machines have gone.
    pub fn end_kept_guests(&self, has_gone: impl Fn(&Name) -> bool) {
        self.0.inherited.lock().retain(|machine, _| !has_gone(machine));
        crate::vm::end_kept_guests(has_gone);
    }
}

struct Kept(Inherited, Arc<Policy>);

#[async_trait]
impl KeptGuest for Kept {
    async fn adopt(self: Box<Self>, launch: Launch) -> Option<Arc<dyn Guest>> {
        let Self(guest, policy) = *self;
        let adopting = RUNTIME.spawn(async move {
            let saved = DeviceState::read(launch.resume.as_ref()?).ok()?;
            launch.memory.prefetch().await.ok()?;
            let vm = guest
                .into_vm(&launch, config_of(&launch, &saved).ok()?, saved)?
                .assign(launch, &policy);
            vm.freeze().await.ok().map(|()| vm)
        });
        let vm = AbortOnDropHandle::new(adopting).await.ok()??;
        metrics::counter!("roost_linux_guests_adopted_total").increment(1);
        Some(Arc::new(vm))
    }
}

/// Other hosts send a machine here by what this one says that it can resume, so that must follow an
/// upgrade of QEMU even while no guest starts.
async fn watch_for_upgrades(shared: Weak<Shared>) {
    while let Some(shared) = shared.upgrade() {
        if let Err(error) = shared.installed.current_version().await {
            tracing::debug!(%error, "cannot tell QEMU's version");
        }
        drop(shared);
        tokio::time::sleep(UPGRADE_CHECK_INTERVAL).await;
    }
}

#[async_trait]
impl Driver for QemuDriver {
    fn drivers(&self) -> Drivers {
        let lacks_kvm = self.0.accel == Accel::ProvenKvm && self.0.kvm_trial.has_failed();
        if lacks_kvm { Drivers::NONE } else { Drivers::LINUX }
    }

    fn platform(&self) -> Option<Platform> {
        Some(self.0.platform())
    }

    fn haltable_guests(&self) -> Vec<Arc<dyn Haltable>> {
        crate::vm::haltable_guests()
    }

    async fn start(&self, launch: Launch) -> Result<Arc<dyn Guest>, GuestError> {
        if launch.disk.pages() <= boot::AREA_PAGES {
            return Err(GuestError::Unsupported("its root disk is too small".into()));
        }
        let shared = self.0.clone();
        let started = AbortOnDropHandle::new(RUNTIME.spawn(async move {
            shared.installed.current_version().await.map_err(GuestError::unavailable)?;
            match &launch.resume {
                Some(state) => {
                    let saved = DeviceState::read(state)?;
                    let is_images = saved.image.is_some();
                    shared.resume(saved, launch).await.map_err(|error| match error {
                        GuestError::CannotResume(why) if is_images => GuestError::StaleImage(why),
                        error => error,
                    })
                }
                None => shared.boot(launch).await,
            }
        }));
        let vm = started.await.map_err(GuestError::unavailable)??;
        let accel = if vm.platform().is_some_and(|it| it.has_kvm()) { "kvm" } else { "tcg" };
        metrics::counter!("roost_linux_starts_total", "accel" => accel).increment(1);
        Ok(Arc::new(vm))
    }

    fn take_kept(&self, machine: &Name) -> Option<Box<dyn KeptGuest>> {
        Some(Box::new(Kept(self.0.inherited.lock().remove(machine)?, self.0.policy.clone())))
    }
}

impl Shared {
    fn cpu_model(&self) -> Option<CpuModel> {
        self.cpu_model.get().copied()
    }

    /// Until its first boot has tried KVM, a host that may have it is taken to have it.
    fn platform(&self) -> Platform {
        let has_kvm = match self.accel {
            Accel::Auto => self.installed.may_have_kvm && !self.kvm_trial.has_failed(),
            accel => !accel.may_emulate(),
        };
        self.installed.platform(has_kvm, self.cpu_model())
    }

    /// Refuses memory whose processor this host cannot give it. That need not be the one that it boots with.
    async fn check_processor(&self, saved: &DeviceState) -> Result<(), GuestError> {
        let (model, installed) = (saved.cpu_model()?, self.installed.clone());
        if let Some(conflict) =
            saved.platform.conflict(&installed.platform(self.platform().has_kvm(), model))
        {
            return Err(GuestError::CannotResume(conflict.to_string()));
        }
        let Some(other) = model.filter(|_| model != self.cpu_model()) else { return Ok(()) };
        let asked = tokio::task::spawn_blocking(move || installed.refusal_of(other)).await;
        let refusal = asked.map_err(GuestError::unavailable)?.map_err(GuestError::unavailable)?;
        refusal.map_or(Ok(()), |why| Err(GuestError::CannotResume(why)))
    }

    /// Whether a guest that boots now runs under KVM.
    async fn boots_under_kvm(&self, launch: &Launch) -> Result<bool, GuestError> {
        match self.accel {
            Accel::Auto if self.installed.may_have_kvm => {
                self.kvm_trial.works(&self.installed, &*launch.disk).await
            }
            Accel::ProvenKvm => match self.kvm_trial.works(&self.installed, &*launch.disk).await? {
                true => Ok(true),
                false => Err(GuestError::unavailable(NEEDS_KVM)),
            },
            accel => Ok(accel == Accel::Kvm),
        }
    }

    async fn boot(self: &Arc<Self>, mut launch: Launch) -> Result<Vm, GuestError> {
        let under_kvm = self.boots_under_kvm(&launch).await?;
        let supplier = self.supplier.wait().await;
        let supply = Supply::choose(supplier, &*launch.disk, &launch.console).await?;
        let model = self.cpu_model().filter(|_| under_kvm);
        let platform = self.installed.platform(under_kvm, model);
        let mut hardware = Hardware::new(under_kvm);
        hardware.cpu_model = model.map(|it| it.as_str().into());
        hardware.has_3dnow = !under_kvm;
        hardware.has_balloon = true;
        hardware.software = Some(supply.software());
        let saved = DeviceState::for_boot(platform, hardware);
        let config = config_of(&launch, &saved)?;
        let unchecked = match &launch.volume {
            Some(volume) => UncheckedVolume::wrap(volume).await.map_err(GuestError::unavailable)?,
            None => None,
        };
        if let Some(unchecked) = &unchecked {
            launch.console.note(unchecked_volume::ADVICE);
            launch.volume = Some(unchecked.clone());
        }
        let blank = launch.volume.take_if(|volume| volume.is_blank()).map(BlankVolume::new);
        if let Some(blank) = &blank {
            launch.volume = Some(blank.clone());
        }
        let read_ahead = boot::read_ahead(launch.disk.clone(), supply.own.reads.clone());
        let booted = async {
            let (qemu, deadline) = self.started_kernel(&supply, config, &launch).await?;
            let vm = Vm::new(qemu, saved, launch.memory.clone());
            vm.assign(launch, &self.policy).boot(supply.offer(), deadline).await
        };
        let vm = tokio::select! {
            booted = booted => booted?,
            never = read_ahead.then(|()| std::future::pending()) => never,
        };
        if let Some(unchecked) = unchecked {
            unchecked.end();
        }
        if let Some(blank) = blank {
            blank.end().await.map_err(GuestError::unavailable)?;
        }
        self.prestart_process(config);
        Ok(vm)
    }

    /// A QEMU whose kernel has started, and the deadline of its boot. That is from a snapshot, unless this
    /// is the first such boot.
    async fn started_kernel(
        &self,
        supply: &Supply,
        config: VmConfig,
        launch: &Launch,
    ) -> Result<(Qemu, Instant), GuestError> {
        // A slow bucket takes none of the boot's time.
        let start = || async {
            let boot = supply.boot(&*launch.disk).await?;
            let deadline = Instant::now() + BOOT_TIMEOUT + launch.extra_boot_time;
            let qemu = Qemu::start(&self.installed, config, Some(boot)).await;
            let qemu = qemu.map_err(GuestError::unavailable)?;
            qemu.boot_step(deadline, start_kernel(&qemu)).await.map(|()| (qemu, deadline))
        };
        let (slot, mut first) = (self.kernel_snapshots.slot(supply.kernel_id(), config), None);
        let take = async {
            let (qemu, deadline) = first.insert(start().await?);
            qemu.boot_step(*deadline, KernelSnapshot::take(qemu)).await
        };
        let snapshot = slot.get_or_try_init(|| take).await?.clone();
        match (first, snapshot) {
            (Some(started), _) => Ok(started),
            (None, None) => start().await,
            (None, Some(snapshot)) => {
                metrics::counter!("roost_linux_snapshot_boots_total").increment(1);
                let deadline = Instant::now() + BOOT_TIMEOUT + launch.extra_boot_time;
                let qemu = self.take_process(config).await.map_err(GuestError::unavailable)?;
                qemu.boot_step(deadline, snapshot.load(&qemu, &launch.memory)).await?;
                Ok((qemu, deadline))
            }
        }
    }

    async fn resume(
        self: &Arc<Self>,
        saved: DeviceState,
        launch: Launch,
    ) -> Result<Vm, GuestError> {
        self.check_processor(&saved).await?;
        self.check_isolation(&saved, &launch).await?;
        let config = config_of(&launch, &saved)?;
        // A warm guest saves only translation, and under KVM there is none.
        let Some(image) = saved.image.filter(|_| !config.under_kvm) else {
            return self.wake(config, saved, launch.memory.clone(), Some(launch)).await;
        };
        let images_memory = launch.memory.as_committed();
        let vm = match self.warm_guests.take_ready(image).await.filter(Vm::is_alive) {
            Some(vm) => {
                metrics::counter!("roost_linux_warm_pool_hits_total").increment(1);
                vm.assign(launch, &self.policy).activate().await?
            }
            None => self.wake(config, saved.clone(), launch.memory.clone(), Some(launch)).await?,
        };
        self.warm_guests.fill(image, self.clone().warm_guest(config, saved, images_memory));
        Ok(vm)
    }

    /// A new machine is isolated as well as this host can, whatever its image was made on. A machine's
    /// own memory is worth more, so a host that may emulate resumes it as it was saved, and tells the operator.
    async fn check_isolation(
        &self,
        saved: &DeviceState,
        launch: &Launch,
    ) -> Result<(), GuestError> {
        let is_images = saved.image.is_some();
        if saved.platform.has_kvm() {
            if self.accel == Accel::ProvenKvm && is_images {
                self.boots_under_kvm(launch).await?;
            }
            if is_images && saved.may_nest() && self.boots_under_kvm(launch).await? {
                return Err(GuestError::CannotResume(
                    "it was saved with nested virtualization".into(),
                ));
            }
            let lacks_model = self.cpu_model().is_some() && saved.cpu_model()? != self.cpu_model();
            if is_images && lacks_model {
                return Err(GuestError::CannotResume(
                    "it was not saved on the processor that this host's guests boot on".into(),
                ));
            }
        } else if is_images && self.boots_under_kvm(launch).await? {
            return Err(GuestError::CannotResume(
                "it was saved under emulation, and this host has KVM".into(),
            ));
        } else if !self.accel.may_emulate() {
            return Err(GuestError::CannotResume(
                "it was saved under emulation, which takes a host with `--accel auto`".into(),
            ));
        } else if self.platform().has_kvm() {
            tracing::warn!(machine = %launch.name, "emulating a guest until it boots, as its memory was saved so");
        }
        Ok(())
    }

    /// Resumes a copy of an image, runs a command in it, and parks it.
    async fn warm_guest(
        self: Arc<Self>,
        config: VmConfig,
        saved: DeviceState,
        memory: Space,
    ) -> Option<Vm> {
        let warm_up = async {
            let vm = self.wake(config, saved, memory, None).await.ok()?;
            run_a_command(&vm).await.ok()?;
            vm.pause_parked().await.then_some(vm)
        };
        // A guest that takes longer is waiting for the disk that it does not have.
        tokio::time::timeout(RESUME_TIMEOUT, warm_up).await.ok()?
    }

    /// Without a `launch`, the guest is for the warm pool.
    async fn wake(
        self: &Arc<Self>,
        config: VmConfig,
        saved: DeviceState,
        memory: Space,
        launch: Option<Launch>,
    ) -> Result<Vm, GuestError> {
        // A pooled process is used only when a request is waiting.
        let qemu = async {
            match launch {
                Some(_) => self.take_process(config).await,
                None => Qemu::start(&self.installed, config, None).await,
            }
        };
        let (qemu, prefetched) = tokio::join!(qemu, memory.prefetch());
        prefetched?;
        let vm = Vm::new(qemu.map_err(GuestError::unavailable)?, saved, memory);
        let Some(launch) = launch else { return vm.wake().await };
        let vm = vm.assign(launch, &self.policy).wake().await;
        self.prestart_process(config);
        vm
    }

    async fn take_process(&self, config: VmConfig) -> std::io::Result<Qemu> {
        match self.warm_processes.take(config).await {
            Some(qemu) if !qemu.lifecycle.stop.is_cancelled() => Ok(qemu),
            _ => Qemu::start(&self.installed, config, None).await,
        }
    }

    /// Starts the QEMU for the next wake with this hardware, so that no request waits for that.
    fn prestart_process(self: &Arc<Self>, config: VmConfig) {
        let shared = self.clone();
        self.warm_processes.fill(config, async move {
            let qemu = Qemu::start(&shared.installed, config, None).await.ok()?;
            let mapping = qemu.mapping.clone();
            tokio::task::spawn_blocking(move || mapping.make_room_for_code()).await.ok()?.ok()?;
            Some(qemu)
        });
    }
}

fn config_of(launch: &Launch, saved: &DeviceState) -> Result<VmConfig, GuestError> {
    Ok(VmConfig {
        qemu: saved.platform.qemu,
        under_kvm: saved.platform.has_kvm(),
        is_confined: saved.hardware.is_confined,
        has_3dnow: saved.hardware.has_3dnow,
        has_balloon: saved.hardware.has_balloon,
        cpu_model: saved.cpu_model()?,
        cpus: launch.settings.cpus,
        memory_pages: launch.memory.pages(),
        disk_pages: launch.disk.pages(),
        volume_pages: launch.volume.as_ref().map(|volume| volume.pages()),
    })
}
