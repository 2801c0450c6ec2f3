//! Tells the operator when the store keeps failing one kind of call, and when it has recovered.
//!
//! Each kind is followed apart, because a bucket that is full or read-only still serves reads.

use std::time::Duration;

use parking_lot::Mutex;
use roost_types::Instant;

use crate::StoreError;
use crate::meters::Operation;

/// Any store fails a call now and then, and that is not worth a warning.
const FAILURES_BEFORE_WARNING: u64 = 3;
const WARN_EVERY: Duration = Duration::from_secs(30);
/// A full store may take small writes between the large ones that it refuses. So a success counts as
/// a recovery only when nothing has failed for this long.
const RECOVERED_AFTER: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Health([Mutex<Failures>; 4]);

/// The failures of one kind of call since it last worked.
#[derive(Default)]
struct Failures {
    count: u64,
    last_at: Instant,
    has_warned: bool,
    /// This outlasts a recovery, so that a store that fails on and off cannot flood the log.
    quiet_until: Instant,
}

impl Health {
    /// Notes how one attempt ended.
    pub fn note(&self, operation: Operation, error: Option<&StoreError>, now: Instant) {
        let calls = match operation {
            Operation::Get => "reads",
            Operation::Put => "writes",
            Operation::List => "listings",
            Operation::Delete => "deletes",
        };
        let mut failures = self.0[operation as usize].lock();
        match error {
            Some(StoreError::Unreachable(reason) | StoreError::Unknown(reason)) => {
                failures.count += 1;
                failures.last_at = now;
                if failures.count >= FAILURES_BEFORE_WARNING && now >= failures.quiet_until {
                    (failures.has_warned, failures.quiet_until) = (true, now + WARN_EVERY);
                    tracing::warn!(failures = failures.count, %reason, "the bucket fails {calls}");
                }
            }
            // A store may check a write's condition before it finds that it has no room.
            Some(StoreError::Busy | StoreError::Refused) => {}
            None | Some(StoreError::NotFound) => {
                if failures.count > 0 && now >= failures.last_at + RECOVERED_AFTER {
                    let count = std::mem::take(&mut failures.count);
                    if std::mem::take(&mut failures.has_warned) {
                        tracing::info!(failures = count, "the bucket takes {calls} again");
                    }
                }
            }
        }
    }
}
