//! Refuses objects before they fill the disk, since a delete and a compaction have to write too.

use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};

use crate::tuning::{COMPACTION_RESERVE_BYTES, PAGELESS_BYTES};

#[derive(Default)]
pub(super) struct Room {
    /// The bytes of the objects that are being written.
    pending_bytes: AtomicU64,
    has_warned: AtomicBool,
}

/// Counts an object as being written, until it is dropped.
pub(super) struct Admitted<'a>(&'a Room, u64);

impl Room {
    /// Admits an object of `size`, if that leaves the reserve free. What is `free` may be unknown.
    pub fn admit(&self, size: u64, free: Option<u64>, stored: u64) -> io::Result<Admitted<'_>> {
        let (pending, admitted) =
            (self.pending_bytes.fetch_add(size, SeqCst), Admitted(self, size));
        // A compaction copies no more than has been deleted.
        let for_compaction = COMPACTION_RESERVE_BYTES.min(stored / 2);
        let reserve = for_compaction + if size < PAGELESS_BYTES { 0 } else { for_compaction / 8 };
        if free.is_none_or(|free| pending + size + reserve <= free) {
            return Ok(admitted);
        }
        if !self.has_warned.swap(true, SeqCst) {
            tracing::error!("the disk is nearly full, so writes are refused until there is room");
        }
        Err(rustix::io::Errno::NOSPC.into())
    }
}

impl Drop for Admitted<'_> {
    fn drop(&mut self) {
        self.0.pending_bytes.fetch_sub(self.1, SeqCst);
    }
}
