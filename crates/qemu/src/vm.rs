//! A Linux guest from its start to its end.

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use async_trait::async_trait;
use bytes::Bytes;
use roost_chunks::Space;
use roost_guest::{Guest, GuestError, Launch, Stream, WorkingSet};
use roost_init::protocol::Call;
use roost_model::Name;
use roost_model::codec::Format;
use serde_json::json;
use tokio::time::timeout;

use crate::boot::Boot;
use crate::memory::STATE;
use crate::net::Policy;
use crate::process::Qemu;
use crate::saved::Saved;
use crate::unavailable;

/// Within the time that a host gives a start, so that the console can be reported.
const BOOT_TIMEOUT: Duration = Duration::from_secs(28);
/// A resumed guest whose init does not answer in this time is beyond use.
const REFRESH_TIMEOUT: Duration = Duration::from_secs(25);
/// A refresh that took longer has left the clock behind, and is made again.
const CLOCK_SLACK: Duration = Duration::from_millis(100);
/// A server with one thread takes no new connection until the last is closed; and others close idle
/// ones after a few seconds, which could cross with a request.
const IDLE_CONNECTION_LIMIT: Duration = Duration::from_millis(500);
/// How long init is given for what the host can do without.
const COURTESY: Duration = Duration::from_secs(2);

pub struct Vm {
    qemu: Arc<Qemu>,
    name: Name,
    default_port: u16,
    memory: Space,
    saved: Saved,
    /// What was installed ahead; none after a boot.
    working_set: Option<WorkingSet>,
}

impl Vm {
    fn new(qemu: Qemu, saved: Saved, launch: Launch, policy: &Arc<Policy>) -> Self {
        qemu.assign(&launch);
        if let Some(gate) = launch.outbound {
            qemu.network.allow_outbound(policy.clone(), gate);
        }
        let Launch { name, settings, memory, .. } = launch;
        let qemu = Arc::new(qemu);
        Self { qemu, name, default_port: settings.port, memory, saved, working_set: None }
    }

    pub async fn boot(
        qemu: Qemu,
        saved: Saved,
        launch: Launch,
        policy: &Arc<Policy>,
    ) -> Result<Self, GuestError> {
        let vm = Self::new(qemu, saved, launch, policy);
        let booted = async {
            vm.qemu.monitor.lock().await.run().await.ok()?;
            vm.qemu.network.booted().await;
            refresh(&vm.qemu, &vm.name).await.ok()
        };
        let booted = vm.qemu.life.stop.run_until_cancelled(timeout(BOOT_TIMEOUT, booted)).await;
        if booted != Some(Ok(Some(()))) {
            let console = vm.qemu.life.last_words().await;
            let why = if console.is_empty() { "its console is empty" } else { &console };
            return Err(GuestError::Unsupported(format!("it did not boot: {why}")));
        }
        *vm.qemu.files.boot.lock() = Boot::default();
        vm.report_crash();
        Ok(vm)
    }

    pub async fn resume(
        qemu: Qemu,
        saved: Saved,
        launch: Launch,
        policy: &Arc<Policy>,
    ) -> Result<Self, GuestError> {
        *qemu.files.state.lock() = saved.devices()?;
        let mut vm = Self::new(qemu, saved, launch, policy);
        let (files, runs) = (vm.qemu.files.clone(), vm.memory.working_set());
        vm.working_set = Some(WorkingSet::load(&runs, &vm.saved.history, vm.memory.pages()));
        tokio::task::spawn_blocking(move || files.install(&runs));

        let loaded = async {
            let mut monitor = vm.qemu.monitor.lock().await;
            let from = json!({"uri": format!("file:{}", STATE.path())});
            monitor.call("migrate-incoming", from).await?;
            monitor.run().await
        };
        // Both at once, so that the call is waiting in the network card when the guest runs.
        let began = Instant::now();
        let refreshed = timeout(REFRESH_TIMEOUT, refresh(&vm.qemu, &vm.name));
        let (loaded, refreshed) = tokio::join!(loaded, refreshed);
        if loaded.is_err() || refreshed != Ok(Ok(())) {
            let console = vm.qemu.life.last_words().await;
            // Memory is given up only for what would happen again.
            let is_lasting = console.contains("load of migration failed")
                || console.contains("Kernel panic")
                || refreshed.is_err() && vm.memory.fetches() == 0;
            let why = format!("it did not come back: {console}");
            return Err(if is_lasting { GuestError::CannotResume(why) } else { unavailable(why) });
        }
        if began.elapsed() > CLOCK_SLACK {
            let (qemu, name) = (vm.qemu.clone(), vm.name.clone());
            tokio::spawn(async move { timeout(COURTESY, refresh(&qemu, &name)).await });
        }
        vm.qemu.network.reset(&vm.saved.network);
        vm.report_crash();
        Ok(vm)
    }

    fn report_crash(&self) {
        let (life, machine) = (self.qemu.life.clone(), self.name.clone());
        tokio::spawn(async move {
            life.gone.cancelled().await;
            let console = life.last_words().await;
            if console.contains("Kernel panic") {
                tracing::warn!(%machine, console, "a guest's kernel has panicked");
            }
        });
    }

    /// QEMU's monitor fails only when the guest is beyond saving.
    fn lost(&self, error: std::io::Error) -> GuestError {
        tracing::warn!(machine = %self.name, %error, "QEMU has failed");
        self.qemu.life.stop.cancel();
        GuestError::Gone
    }
}

/// Gives the guest the time, fresh randomness and its name.
async fn refresh(qemu: &Qemu, name: &Name) -> Result<(), GuestError> {
    let call = || {
        let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        Call::Refresh { unix_ns: now.as_nanos() as u64, seed: rand::random(), name: name.clone() }
    };
    let answered = qemu.life.stop.run_until_cancelled(qemu.network.call(call)).await;
    answered.map(drop).ok_or(GuestError::Gone)
}

#[async_trait]
impl Guest for Vm {
    async fn connect(&self, port: Option<u16>) -> Result<Stream, GuestError> {
        Ok(Box::new(self.qemu.network.connect(port.unwrap_or(self.default_port)).await?))
    }

    fn idle_connection_limit(&self) -> Option<Duration> {
        Some(IDLE_CONNECTION_LIMIT)
    }

    async fn is_busy(&self) -> bool {
        timeout(COURTESY, self.qemu.network.call(|| Call::IsBusy)).await == Ok(true)
    }

    async fn flush_caches(&self) {
        let synced = timeout(COURTESY, self.qemu.network.call(|| Call::Sync));
        self.qemu.life.stop.run_until_cancelled(synced).await;
    }

    fn hang_up(&self) {
        self.qemu.network.hang_up();
    }

    async fn capture(&self) -> Result<Bytes, GuestError> {
        // So that the disks are worth having even if this memory is never resumed.
        self.flush_caches().await;
        let captured = async {
            let mut monitor = self.qemu.monitor.lock().await;
            // This returns once the guest's disk requests are done.
            monitor.call("stop", json!({})).await?;
            self.qemu.files.state.lock().clear();
            // For all its name, this is QEMU's one way to save all but memory.
            let to = json!({"filename": STATE.path(), "live": false});
            monitor.call("xen-save-devices-state", to).await?;
            let (mapping, memory) = (self.qemu.mapping.clone(), self.memory.clone());
            tokio::task::spawn_blocking(move || mapping.save(&memory)).await?
        };
        let used = captured.await.map_err(|error| self.lost(error))?;

        let mut saved = self.saved.clone();
        saved.set_devices(&std::mem::take(&mut *self.qemu.files.state.lock()));
        saved.network = self.qemu.network.leftovers();
        // A boot touches far more than any wake, and so teaches nothing.
        if let Some(working_set) = &self.working_set {
            let runs;
            (runs, saved.history) = working_set.learn(&used, self.memory.pages()).save();
            self.memory.set_working_set(runs);
        }
        Ok(saved.encode().into())
    }

    async fn resume(&self) -> Result<(), GuestError> {
        self.qemu.monitor.lock().await.run().await.map_err(|error| self.lost(error))?;
        // Its clock stood still meanwhile.
        let _ = timeout(COURTESY, refresh(&self.qemu, &self.name)).await;
        Ok(())
    }

    async fn kill(&self) {
        self.qemu.life.stop.cancel();
        self.qemu.life.gone.cancelled().await;
    }

    async fn exited(&self) {
        self.qemu.life.gone.cancelled().await;
    }
}

impl Drop for Vm {
    fn drop(&mut self) {
        self.qemu.life.stop.cancel();
    }
}
