//! The limit on how much of the calls' bodies is on its way through the agent.
//!
//! Nobody waits for room, since whoever had it might be waiting for a client. Instead, the more calls
//! are receiving or sending, the smaller are the pieces in which each of them does.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::tuning::{INTAKE_SHARE, MAX_READ_BYTES, MIN_READ_BYTES, PIECES_PER_CALL, UNSENT_PIECES};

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

    /// The most that may now be read from a file at a time.
    pub fn piece_bytes(&self) -> usize {
        (2 * self.read_bytes()).next_power_of_two()
    }

    /// Counts an answer until it ends, and makes each of its pieces only once earlier ones have been
    /// sent. hyper would gather half a megabyte for a client that reads nothing.
    pub fn pace<S: Stream<Item = io::Result<Bytes>>>(
        &self,
        pieces: S,
    ) -> impl Stream<Item = io::Result<Bytes>> + use<S> {
        let state = (Box::pin(pieces), Arc::new(Semaphore::new(UNSENT_PIECES)), self.calls.clone());
        stream::unfold(state, async |(mut pieces, room, counted)| {
            let _room = room.clone().acquire_owned().await.expect("it is never closed");
            let piece =
                pieces.next().await?.map(|bytes| Bytes::from_owner(Unsent { bytes, _room }));
            Some((piece, (pieces, room, counted)))
        })
    }
}

/// A piece of an answer. hyper drops it once the kernel has it.
struct Unsent {
    bytes: Bytes,
    _room: OwnedSemaphorePermit,
}

impl AsRef<[u8]> for Unsent {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}
