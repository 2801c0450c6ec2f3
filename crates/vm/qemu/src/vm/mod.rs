//! A Linux guest from its start to its end.

mod booting;
mod device_state;
mod flushing;
mod guest_files;
mod halting;
mod learning;
mod parking;
mod passing_on;
mod refreshing;
mod service;
mod trimming;
mod trust;

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use roost_chunks::prefetch::WorkingSet;
use roost_chunks::{KeptMap, Space};
use roost_driver::{Guest, GuestError, Launch, Stream, Variables};
use roost_init::protocol::{Call, FREEZES, Role};
use roost_types::{Platform, ServiceCounts, Software};
use tokio::sync::OwnedMutexGuard;
use tokio::time::{sleep, timeout, timeout_at};

pub use self::device_state::{DeviceState, Hardware, ImageId, as_image};
use self::halting::Halter;
pub use self::halting::haltable_guests;
use self::learning::Lesson;
use self::parking::{Cache, Mailbox};
pub use self::passing_on::{
    Inheritance, Inherited, end_kept_guests, keep_captured_guests, pass_on_kept_guests,
};
use self::refreshing::{CatchingUp, Refresher};
use self::service::Declaration;
use self::trimming::Frozen;
use self::trust::Trust;
use crate::memory::{Ledger, Saving};
use crate::net::Policy;
use crate::process::Qemu;
use crate::tuning::{
    CLOCK_SLACK, IDLE_CONNECTION_LIMIT, INIT_CALL_TIMEOUT, MAX_FLUSHED_PAGES,
    PARK_FOR_CAPTURE_TIMEOUT, RESUME_TIMEOUT,
};

pub struct Vm {
    qemu: Arc<Qemu>,
    refresher: Refresher,
    /// Sets the clock again after a slow refresh, until the guest is next stopped.
    catching_up: CatchingUp,
    /// None until it is assigned.
    halter: Option<Arc<Halter>>,
    default_port: u16,
    memory: Space,
    /// None from a trim to the next thaw.
    kept_map: Mutex<Option<KeptMap>>,
    saved: DeviceState,
    /// The working set that was prefetched. It is empty for a guest that booted.
    working_set: WorkingSet,
    lesson: Mutex<Option<Lesson>>,
    /// Where the guest waits, while it is paused after a capture.
    mailbox: Mutex<Option<Mailbox>>,
    cache: Mutex<Cache>,
    /// Locked while pages are being saved or given back, which goes on even if the call is dropped.
    ledger: Arc<tokio::sync::Mutex<Ledger>>,
    frozen: Mutex<Option<Frozen>>,
    service: Declaration,
    trust: Arc<Trust>,
    /// The device state of its last capture, unless it has run since.
    captured: Mutex<Option<Bytes>>,
    /// Whether its process outlives this, to be passed on to the next binary.
    is_kept: std::sync::OnceLock<()>,
}

impl Vm {
    /// A guest that has its memory, and is not yet assigned to a machine.
    pub fn new(qemu: Qemu, saved: DeviceState, memory: Space) -> Self {
        *qemu.files.source.lock() = Some(memory.clone());
        Self {
            trust: Trust::new(qemu.network.clone(), saved.hardware.authority),
            qemu: Arc::new(qemu),
            refresher: Refresher { name: Role::Helper.name(0), clock: None },
            catching_up: CatchingUp::default(),
            halter: None,
            default_port: 0,
            kept_map: Mutex::new(Some(memory.keep_map())),
            memory,
            service: Declaration::new(saved.service.clone(), saved.hardware.service_counts),
            cache: Mutex::new(if saved.may_have_cached_files() {
                Cache::Untold
            } else {
                Cache::Empty
            }),
            saved,
            working_set: WorkingSet::default(),
            lesson: Mutex::default(),
            mailbox: Mutex::default(),
            ledger: Arc::default(),
            frozen: Mutex::default(),
            captured: Mutex::default(),
            is_kept: Default::default(),
        }
    }

    /// Assigns the guest to a machine, whose memory must hold what this guest's began from.
    pub fn assign(mut self, launch: Launch, policy: &Arc<Policy>) -> Self {
        self.qemu.assign(&launch);
        if let Some(gate) = launch.outbound {
            self.qemu.network.allow_outbound(policy.clone(), gate, launch.console.clone());
        }
        let addresses = std::mem::take(&mut self.saved.hardware.addresses);
        self.qemu.network.outlet().inspect(|it| it.addresses.load(addresses));
        self.refresher = Refresher { name: launch.name, clock: launch.clock };
        let (refresher, catching_up) = (self.refresher.clone(), self.catching_up.clone());
        self.halter = Some(Halter::new(&self.qemu, refresher, catching_up, launch.console));
        (self.default_port, self.memory) = (launch.settings.port, launch.memory);
        self.keep_map();
        self.saved.image = None;
        self.report_crash();
        self
    }

    /// Loads the saved state, and returns once the guest runs and has been refreshed.
    pub async fn wake(mut self) -> Result<Self, GuestError> {
        let devices = self.saved.devices()?;
        let Self { qemu, memory, saved, .. } = &self;
        let set = WorkingSet::load(&memory.working_set(), &saved.history, memory.pages());
        qemu.files.install(&set.plan_unstaged());
        memory.expect(saved.surprises.forecast());

        let deadline = tokio::time::Instant::now() + RESUME_TIMEOUT;
        let running = async {
            timeout_at(deadline, qemu.load_devices(devices)).await??;
            // From here on it may write to its disks, so only the caller can safely give it up.
            self.run(saved.mailbox).await
        };
        let is_back = match running.await {
            // A guest that runs is kept, however slow it is. One that was parked does nothing else
            // before it has read its mailbox, and any other is refreshed when its init gets to run.
            Ok(began) => match timeout_at(deadline, self.refreshed(saved.mailbox, began)).await {
                Ok(refreshed) => refreshed.is_ok(),
                Err(_) => {
                    self.refresh_later();
                    true
                }
            },
            Err(_) => false,
        };
        if !is_back {
            let console = qemu.lifecycle.kill_and_diagnose().await;
            // The saved memory is given up only for a failure that would happen again.
            let is_lasting = ["load of migration failed", "failed to set MSR", "Kernel panic"]
                .iter()
                .any(|it| console.contains(it));
            let why = format!("it did not come back: {console}");
            return Err(if is_lasting {
                GuestError::CannotResume(why)
            } else {
                GuestError::unavailable(why)
            });
        }
        qemu.network.reset(&saved.network);
        self.ledger.lock().await.residency.begin_census();
        self.working_set = set;
        Ok(self)
    }

    /// Pauses a guest for the warm pool, and says whether it is parked.
    pub async fn pause_parked(&self) -> bool {
        self.pause().await.is_ok_and(|mailbox| mailbox.is_some())
    }

    /// Lets a guest from the warm pool run on, now that it has a machine.
    pub async fn activate(self) -> Result<Self, GuestError> {
        let mailbox = self.mailbox.lock().take();
        let refreshed = async { self.refreshed(mailbox, self.run(mailbox).await?).await };
        timeout(RESUME_TIMEOUT, refreshed)
            .await
            .map_err(GuestError::unavailable)?
            .map_err(GuestError::unavailable)?;
        Ok(self)
    }

    /// While a nested guest runs, KVM holds some pages by reference, and the processor would go on
    /// writing to a copy that has been protected or dropped. A parked processor runs no nested guest.
    fn holds_no_pages(&self) -> bool {
        !self.saved.may_nest() || self.qemu.config.cpus == 1 && self.mailbox.lock().is_some()
    }

    pub fn is_alive(&self) -> bool {
        !self.qemu.lifecycle.stop.is_cancelled()
    }

    /// Parks the guest if it can, and stops it once its disk requests are done.
    async fn pause(&self) -> io::Result<Option<Mailbox>> {
        self.stop(self.park().await).await
    }

    /// Stops the guest, and says where it waits if it is still `parked`.
    async fn stop(&self, parked: Option<(u64, u64)>) -> io::Result<Option<Mailbox>> {
        // QEMU flushes the volume as it stops, and that cannot be given up. This can, and a guest that is
        // parked writes no more meanwhile.
        self.qemu.settle_volume().await;
        self.catching_up.end();
        self.qemu.qmp.lock().await.stop().await?;
        self.qemu.network.set_clock_running(false);
        // The end of a halt may have come while that waited.
        self.catching_up.end();
        let mapping = self.qemu.mapping.clone();
        let find = move || parked.and_then(|(page, nonce)| Mailbox::find(&mapping, page, nonce));
        let (mailbox, cache) = tokio::task::spawn_blocking(find).await?.unzip();
        (*self.mailbox.lock(), *self.cache.lock()) = (mailbox, cache.unwrap_or(Cache::Untold));
        Ok(mailbox)
    }

    /// Saves the memory of a guest that has been stopped, and returns its device state.
    async fn save(
        &self,
        ledger: OwnedMutexGuard<Ledger>,
        mailbox: Option<Mailbox>,
    ) -> Result<Bytes, GuestError> {
        let saving_memory = async {
            let save = |ledger: &mut Ledger, saving: Saving| {
                ledger.save(saving)?;
                Ok((ledger.residency.working_set(), ledger.residency.recurring.clone()))
            };
            self.qemu.files.forget_faults();
            let (used, recurring) = self.copy_pages(ledger, self.holds_no_pages(), save).await?;
            Ok(self.learn(used, &recurring))
        };
        // QEMU writes nothing to the guest's memory as it saves the devices.
        let both = tokio::try_join!(self.qemu.save_devices(), saving_memory);
        let (devices, learnt) = both.map_err(|error| self.lost(error))?;

        if mailbox.is_none() {
            metrics::counter!("roost_linux_unparked_captures_total").increment(1);
        }
        let mut saved = self.saved.clone();
        saved.mailbox = mailbox;
        (saved.service, saved.hardware.service_counts) = self.service.known();
        saved.hardware.authority = self.trust.installed();
        saved.hardware.addresses =
            self.qemu.network.outlet().map(|it| it.addresses.save()).unwrap_or_default();
        saved.set_devices(&devices, !self.was_saved_with_cached_files());
        saved.network = self.qemu.network.state();
        (saved.surprises, saved.history) = learnt;
        Ok(self.captured.lock().insert(saved.write()).clone())
    }

    /// Runs `copy` on a thread. It goes on even if this is dropped, and its failure ends the guest.
    async fn copy_pages<T: Send + 'static>(
        &self,
        mut ledger: OwnedMutexGuard<Ledger>,
        may_protect: bool,
        copy: impl FnOnce(&mut Ledger, Saving) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let (qemu, memory) = (self.qemu.clone(), self.memory.clone());
        let copy = move || {
            let (mapping, freed) = (&qemu.mapping, &qemu.files.freed);
            let saving = Saving { mapping, space: &memory, freed, may_protect };
            copy(&mut ledger, saving).inspect_err(|_| qemu.lifecycle.stop.cancel())
        };
        match self.is_alive() {
            true => tokio::task::spawn_blocking(copy).await?,
            false => Err(io::Error::other("it is being ended")),
        }
    }

    /// Lets the guest run, after posting a refresh if it is parked. Returns the time of that
    /// refresh.
    async fn run(&self, mailbox: Option<Mailbox>) -> io::Result<Instant> {
        let began = Instant::now();
        self.captured.lock().take();
        // A resume may have been on its way when the guest was killed.
        if self.is_kept.get().is_some() {
            return Err(io::Error::other("it has been killed"));
        }
        if let Some(mailbox) = mailbox {
            mailbox.post(&self.qemu.mapping, &self.refresher.now()).await?;
        }
        self.qemu.network.set_clock_running(!self.is_halted());
        self.qemu.qmp.lock().await.run().await.map(|()| began)
    }

    /// Lets a guest that has been stopped run on.
    async fn unpark(&self) -> Result<(), GuestError> {
        let mailbox = self.mailbox.lock().take();
        let began = self.run(mailbox).await.map_err(|error| self.lost(error))?;
        // The guest's clock stood still while it was paused.
        if timeout(INIT_CALL_TIMEOUT, self.refreshed(mailbox, began)).await.is_err() {
            self.refresh_later();
        }
        Ok(())
    }

    /// Completes once the running guest has the time, fresh randomness and its name.
    async fn refreshed(&self, mailbox: Option<Mailbox>, began: Instant) -> io::Result<()> {
        match mailbox {
            Some(mailbox) => mailbox.emptied(&self.qemu.mapping).await?,
            None => self.refresher.call(&self.qemu).await.map_err(io::Error::other)?,
        }
        if began.elapsed() > CLOCK_SLACK {
            self.refresh_later();
        }
        Ok(())
    }

    /// Refreshes a guest whose init has been too slow, whenever that gets to run.
    fn refresh_later(&self) {
        self.catching_up.begin(self.refresher.clone(), self.qemu.clone());
    }

    /// Waits for init's reply for as long as the guest lives.
    async fn call_init(&self, call: impl Fn() -> Call) -> Result<u64, GuestError> {
        let reply = self.qemu.lifecycle.stop.run_until_cancelled(self.qemu.network.call(call));
        reply.await.ok_or(GuestError::Gone)
    }

    fn report_crash(&self) {
        let (lifecycle, machine) = (self.qemu.lifecycle.clone(), self.refresher.name.clone());
        tokio::spawn(async move {
            lifecycle.gone.cancelled().await;
            let console = lifecycle.kill_and_diagnose().await;
            if console.contains("Kernel panic") {
                tracing::warn!(%machine, console, "a guest's kernel has panicked");
            }
        });
    }

    /// Kills the guest after a failure of QMP, which happens only when it is beyond saving.
    fn lost(&self, error: io::Error) -> GuestError {
        tracing::warn!(machine = %self.refresher.name, %error, "QEMU has failed");
        self.qemu.lifecycle.stop.cancel();
        GuestError::Gone
    }
}

#[async_trait]
impl Guest for Vm {
    async fn connect(&self, port: Option<u16>) -> Result<Stream, GuestError> {
        Ok(Box::new(self.qemu.network.connect(port.unwrap_or(self.default_port)).await?))
    }

    fn open_ahead(&self, port: Option<u16>) {
        self.qemu.network.open_ahead(port.unwrap_or(self.default_port));
    }

    fn is_crowded(&self) -> bool {
        self.qemu.network.is_crowded()
    }

    fn platform(&self) -> Option<Platform> {
        Some(self.saved.platform)
    }

    fn software(&self) -> Option<Software> {
        self.saved.hardware.software.clone()
    }

    fn cpu_time(&self) -> Option<Duration> {
        self.qemu.cpu_time()
    }

    fn cpus(&self) -> Option<u32> {
        Some(self.qemu.config.cpus)
    }

    fn is_idle(&self) -> bool {
        self.qemu.is_idle()
    }

    fn usage(&self) -> Option<roost_driver::ProcessUsage> {
        self.qemu.usage()
    }

    fn is_halted(&self) -> bool {
        self.halter.as_ref().is_some_and(|it| it.is_halted())
    }

    fn runs_any_server(&self) -> bool {
        true
    }

    fn idle_connection_limit(&self) -> Option<Duration> {
        Some(IDLE_CONNECTION_LIMIT)
    }

    fn declare_service(&self, command: Option<&str>, counts: ServiceCounts) {
        self.service.declare(&self.qemu.network, &self.trust, command, counts);
    }

    fn follow_rules(&self) {
        self.trust.follow_rules();
    }

    async fn prepare_for_command(&self) -> Variables {
        self.trust.prepare().await
    }

    async fn is_busy(&self) -> bool {
        // A guest that is slow to answer may well be busy. Only its own word makes it idle.
        timeout(INIT_CALL_TIMEOUT, self.qemu.network.call(|| Call::IsBusy)).await != Ok(0)
    }

    fn has_caches(&self) -> bool {
        true
    }

    async fn flush_caches(&self) -> Result<(), GuestError> {
        self.call_init(|| Call::Sync).await.map(drop)
    }

    async fn flush_root_cache(&self) -> Result<(), GuestError> {
        // The root disk may hold other filesystems, in files, so a sync of them all is tried first.
        let root_alone = async {
            sleep(INIT_CALL_TIMEOUT).await;
            self.call_init(|| Call::SyncRoot).await.map(drop)
        };
        tokio::select! {
            synced = self.flush_caches() => synced,
            synced = root_alone => synced,
        }
    }

    fn was_saved_with_cached_files(&self) -> bool {
        *self.cache.lock() != Cache::Empty
    }

    async fn flush_caches_to_end(&self) -> Result<(), GuestError> {
        // The plain sync comes first, since it covers every filesystem, and older inits have no other.
        if self.call_init(|| Call::Sync).await? >= FREEZES {
            self.call_init(|| Call::Freeze).await?;
        }
        Ok(())
    }

    fn lasting_connections(&self) -> Option<&dyn roost_driver::LastingConnections> {
        Some(&self.qemu.network)
    }

    fn hang_up(&self) -> bool {
        self.qemu.network.hang_up();
        true
    }

    async fn capture(&self) -> Result<Bytes, GuestError> {
        let ledger = self.ledger.clone().lock_owned().await;
        let parking = self.pause_with_empty_cache(|| self.pause_once_parked());
        let parking = timeout(PARK_FOR_CAPTURE_TIMEOUT, parking);
        let mailbox = parking.await.map_err(GuestError::unavailable)??;
        self.save(ledger, mailbox).await
    }

    async fn capture_anyway(&self) -> Result<(Bytes, bool), GuestError> {
        let ledger = self.ledger.clone().lock_owned().await;
        let pause = || async { self.pause().await.map_err(|error| self.lost(error)) };
        let mailbox = self.pause_with_empty_cache(pause).await?;
        Ok((self.save(ledger, mailbox).await?, mailbox.is_some() || !self.saved.parks))
    }

    fn flushes_memory(&self) -> bool {
        self.saved.parks
    }

    async fn copy_ahead(&self, max_pages: usize) -> Result<bool, GuestError> {
        // A halted guest changes no more, so its steps come to an end however many they are.
        let most = if self.is_halted() { usize::MAX } else { MAX_FLUSHED_PAGES };
        self.copy_while_running(max_pages, most).await
    }

    async fn copy_ahead_anyway(&self, max_pages: usize) -> Result<bool, GuestError> {
        self.copy_while_running(max_pages, usize::MAX).await
    }

    async fn copy_changes(&self, max_pages: usize) -> Result<usize, GuestError> {
        self.copy_and_protect(max_pages).await
    }

    async fn capture_briefly(&self) -> Result<Bytes, GuestError> {
        self.capture_if_parked().await
    }

    async fn resume(&self) -> Result<(), GuestError> {
        self.frozen.lock().take();
        self.keep_map();
        self.qemu.network.reopen();
        drop(self.ledger.lock().await);
        if !self.is_alive() {
            return Err(GuestError::Gone);
        }
        self.unpark().await
    }

    async fn freeze(&self) -> Result<(), GuestError> {
        self.service.give_up();
        let frozen = self.take_stock().await.map_err(GuestError::unavailable)?;
        *self.frozen.lock() = Some(frozen);
        self.qemu.lifecycle.frozen.notify_one();
        Ok(())
    }

    fn frozen_bytes(&self) -> u64 {
        self.frozen.lock().as_ref().map_or(0, |frozen| frozen.bytes)
    }

    fn spare_bytes(&self) -> u64 {
        self.frozen.lock().as_ref().map_or(0, Frozen::spare_bytes)
    }

    fn shrink(&self) {
        self.begin_trim();
    }

    fn continue_process(&self) {
        self.qemu.lifecycle.must_continue.notify_one();
    }

    async fn kill(&self) {
        if self.keep_for_next_binary() {
            return;
        }
        self.qemu.lifecycle.stop.cancel();
        self.qemu.lifecycle.gone.cancelled().await;
    }

    async fn exited(&self) {
        self.qemu.lifecycle.gone.cancelled().await;
    }
}

impl Drop for Vm {
    fn drop(&mut self) {
        if self.is_kept.get().is_none() {
            self.qemu.lifecycle.stop.cancel();
        }
    }
}
