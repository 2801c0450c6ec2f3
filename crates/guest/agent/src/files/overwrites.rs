//! Keeps an upload that overwrites a file in place apart from other transfers of that file.
//!
//! The locks are the agent's own, since any program in the guest could hold the kernel's for ever.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Weak};

use parking_lot::{Mutex, MutexGuard};

/// The files that are being transferred, by device and inode.
static FILES: Mutex<BTreeMap<(u64, u64), Weak<Overwrites>>> = Mutex::new(BTreeMap::new());

/// The command line overwrites files with this code too, and must take none of a guest's locks.
static IS_AGENT: AtomicBool = AtomicBool::new(false);

/// From now on an unforced reboot or delete waits for each overwrite that has begun.
pub fn hold_back_the_guests_end() {
    IS_AGENT.store(true, SeqCst);
}

/// The overwrites of one file.
#[derive(Default)]
pub struct Overwrites {
    turn: Mutex<()>,
    begun: AtomicU64,
}

impl Overwrites {
    pub fn of(file: &File) -> io::Result<Arc<Self>> {
        let metadata = file.metadata()?;
        let mut files = FILES.lock();
        files.retain(|_, it| it.strong_count() > 0);
        let known = files.entry((metadata.dev(), metadata.ino())).or_default();
        let this = known.upgrade().unwrap_or_default();
        *known = Arc::downgrade(&this);
        Ok(this)
    }

    /// Waits until none is under way. No other begins until the guard is dropped.
    pub fn begin(&self) -> io::Result<impl Sized> {
        let turn = self.turn.lock();
        let end = IS_AGENT.load(SeqCst).then(roost_init::overwriting::begin).transpose()?;
        self.begun.fetch_add(1, SeqCst);
        Ok((turn, end))
    }

    /// Waits until none is under way, and holds the next back until the guard is dropped.
    pub fn hold_back(&self) -> MutexGuard<'_, ()> {
        self.turn.lock()
    }

    /// How many have begun.
    pub fn count(&self) -> u64 {
        self.begun.load(SeqCst)
    }
}
