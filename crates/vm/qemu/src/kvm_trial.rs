//! Whether KVM works here. On some nested hosts it opens and starts well, and then never gets a kernel
//! as far as its first process.
//!
//! Emulation is no isolation, so only a success is final.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use roost_driver::{Disk, GuestError};
use roost_types::PAGES_PER_MIB;
use roost_types::tuning::SHORT_PAUSE;
use tokio::sync::Mutex;
use tokio::time::{sleep, timeout};

use crate::boot::{AREA_PAGES, Boot};
use crate::platform::Installed;
use crate::process::{Qemu, VmConfig};
use crate::tuning::{KVM_RETRIAL_INTERVAL, KVM_TRIAL_CPU_TIME, KVM_TRIAL_TIMEOUT};

#[derive(Default)]
pub struct KvmTrial {
    /// It is locked while the first trial is under way.
    is_tried: Mutex<bool>,
    has_failed: AtomicBool,
}

impl KvmTrial {
    /// Whether the last trial failed.
    pub fn has_failed(&self) -> bool {
        self.has_failed.load(SeqCst)
    }

    /// Tries the kernel on `disk`, unless a trial has been made.
    pub async fn works(
        self: &Arc<Self>,
        installed: &Arc<Installed>,
        disk: &dyn Disk,
    ) -> Result<bool, GuestError> {
        let mut is_tried = self.is_tried.lock().await;
        if !*is_tried {
            let boot = Boot::read(disk).await?;
            // A shortage that keeps QEMU from starting says nothing of KVM.
            let trial = self.clone().run(installed.clone(), boot.clone());
            trial.await.map_err(GuestError::unavailable)?;
            tokio::spawn(self.clone().retry(installed.clone(), boot));
            *is_tried = true;
        }
        Ok(!self.has_failed())
    }

    /// This waits for no later boot, since a host that may not emulate is given none.
    async fn retry(self: Arc<Self>, installed: Arc<Installed>, boot: Boot) {
        while self.has_failed() {
            sleep(KVM_RETRIAL_INTERVAL).await;
            let _ = self.clone().run(installed.clone(), boot.clone()).await;
        }
    }

    async fn run(self: Arc<Self>, installed: Arc<Installed>, boot: Boot) -> std::io::Result<()> {
        let config = VmConfig {
            qemu: installed.version(),
            under_kvm: true,
            is_confined: true,
            has_3dnow: false,
            has_balloon: false,
            cpu_model: None,
            cpus: 1,
            memory_pages: 256 * PAGES_PER_MIB,
            disk_pages: AREA_PAGES + PAGES_PER_MIB,
            volume_pages: None,
        };
        let boot = Boot { initrd: vec![0; 512].into(), ..boot };
        let trial = async {
            match Qemu::start(&installed, config, Some(boot)).await {
                Ok(qemu) => Ok(misses_its_root(&qemu).await),
                Err(error) if is_shortage(&error) => Err(error),
                Err(_) => Ok(false),
            }
        };
        let works = timeout(KVM_TRIAL_TIMEOUT, trial).await.unwrap_or(Ok(false))?;
        match works {
            true => tracing::info!("KVM works"),
            false => tracing::warn!(
                "KVM does not work, so guests run only if `--accel auto` has them emulated, which does not isolate them"
            ),
        }
        self.has_failed.store(!works, SeqCst);
        Ok(())
    }
}

fn is_shortage(error: &std::io::Error) -> bool {
    matches!(error.raw_os_error(), Some(libc::EAGAIN | libc::ENOMEM | libc::EMFILE | libc::ENFILE))
}

/// Whether the kernel gets as far as looking for its first process, which here is missing.
async fn misses_its_root(qemu: &Qemu) -> bool {
    if qemu.qmp.lock().await.run().await.is_err() {
        return false;
    }
    while timeout(SHORT_PAUSE, qemu.lifecycle.gone.cancelled()).await.is_err() {
        if qemu.time_used() > Some(KVM_TRIAL_CPU_TIME) {
            return false;
        }
    }
    qemu.lifecycle.kill_and_diagnose().await.contains("Unable to mount root")
}
