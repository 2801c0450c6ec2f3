//! Buffers for pages on their way to or from guests. A fresh one would cost a fault for each page.

use std::sync::Arc;

use parking_lot::Mutex;
use roost_types::PAGE_BYTES;

use crate::tuning::{BATCH_PAGES, MAX_IDLE_BUFFERS};

/// One pool for all of a host's guests.
#[derive(Default)]
pub struct Buffers(Mutex<Vec<Vec<u8>>>);

/// Room for one batch. It goes back to its pool when dropped.
pub struct Buffer {
    bytes: Vec<u8>,
    pool: Arc<Buffers>,
}

impl Buffers {
    /// Never waits: those that are out may be held by guests that are stalled on the bucket.
    pub fn lend(self: &Arc<Self>) -> Buffer {
        let idle = self.0.lock().pop();
        let bytes = idle.unwrap_or_else(|| vec![0; BATCH_PAGES * PAGE_BYTES]);
        Buffer { bytes, pool: self.clone() }
    }
}

impl Buffer {
    /// Its first pages. They hold whatever was last put there, perhaps another machine's.
    pub fn pages(&mut self, count: usize) -> &mut [u8] {
        &mut self.bytes[..count * PAGE_BYTES]
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        let mut idle = self.pool.0.lock();
        if idle.len() < MAX_IDLE_BUFFERS {
            idle.push(std::mem::take(&mut self.bytes));
        }
    }
}
