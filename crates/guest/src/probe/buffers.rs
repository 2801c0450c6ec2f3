//! Buffers for pages on their way to or from guests. A fresh one would cost a fault for each page.

use std::sync::Arc;

use parking_lot::Mutex;
use roost_model::PAGE_BYTES;

/// Pages moved at a time. Other tasks get the thread between batches.
pub const BATCH_PAGES: usize = 256;
const KEPT_BUFFERS: usize = 8;

/// One pool for all of a host's guests.
#[derive(Default)]
pub struct Buffers(Mutex<Pool>);

#[derive(Default)]
struct Pool {
    spare: Vec<Vec<u8>>,
    lent: usize,
}

/// Room for one batch. It goes back to its pool when dropped.
pub struct Buffer {
    bytes: Vec<u8>,
    home: Arc<Buffers>,
}

impl Buffers {
    /// Never waits: those that are out may be held by guests that are stalled on the bucket.
    pub fn lend(self: &Arc<Self>) -> Buffer {
        let mut pool = self.0.lock();
        pool.lent += 1;
        let spare = pool.spare.pop();
        drop(pool);
        let bytes = spare.unwrap_or_else(|| vec![0; BATCH_PAGES * PAGE_BYTES]);
        Buffer { bytes, home: self.clone() }
    }

    /// Whether work that can be put off should be.
    pub fn are_scarce(&self) -> bool {
        self.0.lock().lent >= KEPT_BUFFERS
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
        let mut pool = self.home.0.lock();
        pool.lent -= 1;
        if pool.spare.len() < KEPT_BUFFERS {
            pool.spare.push(std::mem::take(&mut self.bytes));
        }
    }
}
