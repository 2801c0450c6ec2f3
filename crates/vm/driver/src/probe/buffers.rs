//! Buffers for pages on their way to or from guests. A fresh one would cost a fault for each page.

use std::sync::Arc;

use parking_lot::Mutex;
use roost_types::PAGE_BYTES;

/// Pages moved at a time. Other tasks get the thread between batches.
pub const BATCH_PAGES: usize = 256;
const KEPT_BUFFERS: usize = 4;

/// One pool for all of a host's guests.
#[derive(Default)]
pub struct Buffers(Mutex<Vec<Vec<u8>>>);

/// Room for one batch. It goes back to its pool when dropped.
pub struct Buffer {
    bytes: Vec<u8>,
    home: Arc<Buffers>,
}

impl Buffers {
    /// Never waits: those that are out may be held by guests that are stalled on the bucket.
    pub fn lend(self: &Arc<Self>) -> Buffer {
        let spare = self.0.lock().pop();
        let bytes = spare.unwrap_or_else(|| vec![0; BATCH_PAGES * PAGE_BYTES]);
        Buffer { bytes, home: self.clone() }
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
        let mut spare = self.home.0.lock();
        if spare.len() < KEPT_BUFFERS {
            spare.push(std::mem::take(&mut self.bytes));
        }
    }
}
