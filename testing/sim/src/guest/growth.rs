//! How much of its computer's memory a guest has. Only scripted tests give it any.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};

use roost_driver::Haltable;
use roost_types::Env;
use roost_types::tuning::SHORT_PAUSE;

use super::SimGuest;

pub(super) struct Size {
    id: u64,
    bytes: AtomicU64,
    is_halted: AtomicBool,
}

impl Size {
    pub fn new(id: u64) -> Self {
        Self { id, bytes: 0.into(), is_halted: false.into() }
    }

    pub fn is_halted(&self) -> bool {
        self.is_halted.load(SeqCst)
    }

    pub async fn until_unhalted(&self, env: &Env) {
        while self.is_halted() {
            env.sleep(SHORT_PAUSE).await;
        }
    }
}

impl Haltable for Size {
    fn id(&self) -> u64 {
        self.id
    }

    fn resident_bytes(&self) -> Option<u64> {
        Some(self.bytes.load(SeqCst))
    }

    fn set_halted(&self, is_halted: bool) {
        self.is_halted.store(is_halted, SeqCst);
    }
}

impl SimGuest {
    /// Has it take so many more mebibytes of its computer's memory, unless its processors are stopped.
    pub fn grow(&self, mib: u64) {
        if !self.size.is_halted() && self.pause.lock().is_none() {
            self.size.bytes.fetch_add(mib << 20, SeqCst);
        }
    }

    /// How many mebibytes it has of that, which is none once it is gone.
    pub fn resident_mib(&self) -> u64 {
        if self.is_alive() { self.size.bytes.load(SeqCst) >> 20 } else { 0 }
    }
}
