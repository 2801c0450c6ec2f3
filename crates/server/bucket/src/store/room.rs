//! Shares out the last of the disk, so that a full bucket can still replace, delete and compact.
//!
//! Room is kept for a copy of the fullest segment, so that all garbage can be reclaimed. A write that
//! does not fit waits for that, so only live data can use up a margin. Above the room for the copy lies
//! a margin for each [`Claim`], which the less urgent ones leave alone.
//!
//! If no compaction can make that room, only deletes will, and a fleet needs small writes for those. So
//! small writes then go on, and keep only the room in which their own segments are copied.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;

use super::Shared;
use super::compactor::Compactor;
use crate::tuning::{AMPLE_BYTES, MIN_SEGMENT_BYTES, SHARES_PER_SEGMENT};

/// What a write is for. Its number is how many [shares](share_bytes) it leaves free.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Claim {
    /// A delete, or a small object in another's place, such as a lease. It is never refused.
    Upkeep = 2,
    /// A new small object, or a log's entry that has no pages. A fleet writes such ones to delete a machine.
    Record = 4,
    Pages = 12,
}

#[derive(Default)]
pub(super) struct Room {
    /// The bytes of the records that are being written.
    pending_bytes: Mutex<u64>,
    has_warned: AtomicBool,
}

/// Counts records as being written, until it is dropped.
pub(super) struct Admitted<'a>(&'a Room, u64);

/// The unit of the margins. Less garbage than this is not worth a compaction, and uses up no margin.
pub(super) fn share_bytes(shared: &Shared) -> u64 {
    next_segment_bytes(shared).max(MIN_SEGMENT_BYTES) / SHARES_PER_SEGMENT
}

/// The most that compactions and replacements can gather in one segment.
fn next_segment_bytes(shared: &Shared) -> u64 {
    let live_bytes: u64 = shared.index.read().usage().map(|it| it.live_bytes).sum();
    live_bytes.min(shared.segment_bytes)
}

/// How much must be free if `pending` bytes are to be written, the last of them for `claim`.
fn needed_bytes(shared: &Shared, claim: Claim, pending: u64) -> u64 {
    let fullest = shared.index.read().usage().map(|it| it.live_bytes).max().unwrap_or(0);
    let next = (next_segment_bytes(shared) + pending).min(shared.segment_bytes);
    let for_copy = fullest.max(next).max(pending);
    // For a moment pages are both pending and on the disk, which must not keep a small write out.
    let for_writes = if claim == Claim::Pages { 2 * pending } else { pending };
    for_writes + for_copy + claim as u64 * share_bytes(shared)
}

/// The same, once no compaction gains anything.
fn least_bytes(shared: &Shared, claim: Claim, pending: u64) -> u64 {
    let needed = needed_bytes(shared, claim, pending);
    let margin = claim as u64 * share_bytes(shared);
    match claim {
        Claim::Upkeep => 0,
        Claim::Record => needed.min(pending + shared.small_segment_bytes() + margin),
        Claim::Pages => needed,
    }
}

impl Room {
    /// Admits records of `bytes`, after as many compactions as that takes.
    pub async fn admit(
        &self,
        shared: &Shared,
        compactor: &Compactor,
        claim: Claim,
        bytes: u64,
    ) -> io::Result<Admitted<'_>> {
        let mut may_gain = true;
        loop {
            let needed = {
                let mut pending = self.pending_bytes.lock();
                let free = shared.directory.free_bytes();
                let is_ample = free >= AMPLE_BYTES + 3 * (*pending + bytes);
                let needed = match (is_ample, may_gain) {
                    (true, _) => 0,
                    (false, true) => needed_bytes(shared, claim, *pending + bytes),
                    (false, false) => least_bytes(shared, claim, *pending + bytes),
                };
                if needed <= free {
                    *pending += bytes;
                    return Ok(Admitted(self, bytes));
                }
                needed
            };
            if !may_gain {
                break;
            }
            may_gain = compactor.make_room(if claim == Claim::Pages { needed } else { 0 }).await;
        }
        if !self.has_warned.swap(true, Relaxed) {
            tracing::error!("the disk is nearly full, so writes are refused until there is room");
        }
        Err(rustix::io::Errno::NOSPC.into())
    }
}

impl Drop for Admitted<'_> {
    fn drop(&mut self) {
        *self.0.pending_bytes.lock() -= self.1;
    }
}
