//! Whether the store is failing: warnings for the operator, and the end of an outage for calls.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use parking_lot::Mutex;
use roost_types::Instant;
use tokio::sync::Notify;
use tokio::sync::futures::Notified;

use crate::StoreError;
use crate::meters::Operation;
use crate::tuning::{MAX_FAILURES, RECOVERY_TIME, WARNING_INTERVAL};

/// Tells the operator when the store keeps failing one kind of call, and when it has recovered.
///
/// Each kind is followed apart, because a bucket that is full or read-only still serves reads.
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
    /// Records how one attempt ended.
    pub fn record(&self, operation: Operation, error: Option<&StoreError>, now: Instant) {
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
                if failures.count >= u64::from(MAX_FAILURES) && now >= failures.quiet_until {
                    (failures.has_warned, failures.quiet_until) = (true, now + WARNING_INTERVAL);
                    tracing::warn!(failures = failures.count, %reason, "the bucket fails {calls}");
                }
            }
            // A store may check a write's condition before it finds that it has no room.
            Some(StoreError::Busy | StoreError::Refused | StoreError::Conflict) => {}
            // A full store may take small writes between the large ones that it fails. So a success
            // counts as a recovery only when nothing has failed for a while.
            None | Some(StoreError::NotFound) => {
                if failures.count > 0 && now >= failures.last_at + RECOVERY_TIME {
                    let count = std::mem::take(&mut failures.count);
                    if std::mem::take(&mut failures.has_warned) {
                        tracing::info!(failures = count, "the bucket takes {calls} again");
                    }
                }
            }
        }
    }
}

/// Detects the end of an outage from the lease calls, which never cease.
#[derive(Default)]
pub(crate) struct Outage {
    unanswered: AtomicU32,
    ended: Notify,
}

impl Outage {
    /// Records how a lease call ended. One without an answer is a mishap, and more are an outage.
    pub fn record(&self, error: Option<&StoreError>) {
        if error.is_some_and(StoreError::is_silence) {
            self.unanswered.fetch_add(1, Relaxed);
        } else if self.unanswered.swap(0, Relaxed) > 1 {
            self.end();
        }
    }

    /// Says that calls get through again, so that those which are still unanswered are lost.
    pub fn end(&self) {
        self.ended.notify_waiters();
    }

    /// Whether the last lease call had no answer.
    pub fn may_have_begun(&self) -> bool {
        self.unanswered.load(Relaxed) > 0
    }

    /// Completes when an outage next ends.
    pub fn ended(&self) -> Notified<'_> {
        self.ended.notified()
    }
}
