//! Stopping a guest's processors while its host is short of memory.
//!
//! QEMU itself goes on, so the guest can be saved. That is why this is no SIGSTOP.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use roost_driver::{Console, Haltable};
use tokio::runtime::Handle;

use super::refreshing::{CatchingUp, Refresher};
use crate::process::Qemu;

/// One for each guest that has a machine or a build.
static ALL: Mutex<Vec<Weak<Halter>>> = Mutex::new(Vec::new());

/// See [`roost_driver::Driver::haltable_guests`].
pub fn haltable_guests() -> Vec<Arc<dyn Haltable>> {
    ALL.lock().iter().filter_map(|it| Some(it.upgrade()? as _)).collect()
}

pub struct Halter {
    id: u32,
    /// The process must end with its guest, whoever still has this.
    qemu: Weak<Qemu>,
    is_halted: Arc<AtomicBool>,
    refresher: Refresher,
    catching_up: CatchingUp,
    console: Console,
    runtime: Handle,
}

impl Halter {
    pub fn new(
        qemu: &Arc<Qemu>,
        refresher: Refresher,
        catching_up: CatchingUp,
        console: Console,
    ) -> Arc<Self> {
        let (id, qemu, runtime) = (qemu.pid, Arc::downgrade(qemu), Handle::current());
        let is_halted = Arc::default();
        let new = Arc::new(Self { id, qemu, is_halted, refresher, catching_up, console, runtime });
        let mut all = ALL.lock();
        all.retain(|it| it.strong_count() > 0);
        all.push(Arc::downgrade(&new));
        new
    }

    pub fn is_halted(&self) -> bool {
        self.is_halted.load(SeqCst)
    }
}

impl Haltable for Halter {
    fn id(&self) -> u64 {
        self.id.into()
    }

    fn resident_bytes(&self) -> Option<u64> {
        Some(self.qemu.upgrade()?.usage()?.resident_bytes)
    }

    fn set_halted(&self, is_halted: bool) {
        let Some(qemu) = self.qemu.upgrade() else { return };
        if self.is_halted.swap(is_halted, SeqCst) == is_halted {
            return;
        }
        if is_halted {
            self.console.note("halted, since it is growing and its host is short of memory");
        }
        let (wanted, refresher) = (self.is_halted.clone(), self.refresher.clone());
        let catching_up = self.catching_up.clone();
        self.runtime.spawn(async move {
            // These tasks may run in any order, so each applies the latest wish.
            let mut qmp = qemu.qmp.lock().await;
            let is_halted = wanted.load(SeqCst);
            match qmp.set_halted(is_halted).await {
                Ok(true) => {
                    qemu.network.set_clock_running(true);
                    catching_up.begin(refresher, qemu.clone());
                }
                Ok(false) if is_halted => qemu.network.set_clock_running(false),
                Ok(false) => {}
                // QMP fails only when QEMU is beyond saving.
                Err(_) => qemu.lifecycle.stop.cancel(),
            }
        });
    }
}
