//! The limit on how much of the calls' bodies is on its way through the agent.
//!
//! Nobody waits for room, since whoever had it might be waiting for a client. Instead, the more calls
//! are receiving, the smaller are the pieces in which each of them does.

use std::sync::Arc;

use crate::tuning::{INTAKE_SHARE, MAX_READ_BYTES, MIN_READ_BYTES, PIECES_PER_CALL};

pub struct Intake {
    max_bytes: usize,
    /// Each transfer and each call with input has a clone.
    calls: Arc<()>,
}

impl Default for Intake {
    fn default() -> Self {
        Self::new(crate::memory_bytes() / INTAKE_SHARE)
    }
}

impl Intake {
    pub fn new(max_bytes: usize) -> Self {
        Self { max_bytes, calls: Arc::default() }
    }

    /// Counts `call` until it ends.
    pub async fn count<T>(&self, call: impl Future<Output = T>) -> T {
        let _counted = self.calls.clone();
        call.await
    }

    /// The most that may now be read from a connection at a time.
    pub fn read_bytes(&self) -> usize {
        let calls = (Arc::strong_count(&self.calls) - 1).max(1);
        (self.max_bytes / calls / PIECES_PER_CALL).clamp(MIN_READ_BYTES, MAX_READ_BYTES)
    }
}
