//! Counts the bytes that captures and flushes hold in this host's memory until they are committed.
//!
//! Nobody knows a capture's size before it is made. So a machine is captured only while the count is
//! under its limit, and the count can pass the limit by one capture.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

/// How much one machine may have waiting for the bucket before its next save has to wait.
pub(super) const MAX_MACHINE_BYTES: usize = 64 << 20;
/// The same for all the machines of a host.
pub(super) const MAX_HOST_BYTES: usize = 16 * MAX_MACHINE_BYTES;

/// The count of one machine, or of a host. Clones share it.
#[derive(Clone, Default)]
pub(super) struct QueuedBytes(Arc<AtomicUsize>);

/// A part of a count, until this is dropped.
pub(super) struct Charge(QueuedBytes, usize);

impl QueuedBytes {
    pub fn get(&self) -> usize {
        self.0.load(SeqCst)
    }

    pub fn charge(&self, bytes: usize) -> Charge {
        self.0.fetch_add(bytes, SeqCst);
        Charge(self.clone(), bytes)
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        let before = self.0.0.fetch_sub(self.1, SeqCst);
        assert!(before >= self.1, "more bytes have left the queue than entered it");
    }
}
