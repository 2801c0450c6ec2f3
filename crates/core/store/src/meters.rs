//! The bucket's metrics, by operation and class.

use std::sync::OnceLock;
use std::time::Duration;

use metrics::{Counter, Histogram, counter, histogram};

use crate::{Class, StoreError};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Operation {
    Get,
    Put,
    List,
    Delete,
}

const OPERATIONS: [&str; 4] = ["get", "put", "list", "delete"];
const CLASSES: [&str; 6] = ["lease", "waiting", "flush", "create", "suspend", "background"];
const OUTCOMES: [&str; 7] =
    ["ok", "not_found", "refused", "busy", "unreachable", "unknown", "conflict"];

/// Each series is registered at its first use, because most of them are never used.
#[derive(Default)]
pub(crate) struct Meters([[OnceLock<Meter>; CLASSES.len()]; OPERATIONS.len()]);

pub(crate) struct Meter {
    labels: [(&'static str, &'static str); 2],
    calls: [OnceLock<Counter>; OUTCOMES.len()],
    latency: Histogram,
    /// Bodies read or written by calls that succeeded.
    pub bytes: Counter,
    /// Time spent in the limiter's queue.
    pub queued_us: Counter,
    /// Calls that the limiter shed without sending them.
    pub shed: Counter,
}

impl Meters {
    pub fn of(&self, operation: Operation, class: Class) -> &Meter {
        self.0[operation as usize][class as usize].get_or_init(|| {
            let labels =
                [("operation", OPERATIONS[operation as usize]), ("class", CLASSES[class as usize])];
            Meter {
                labels,
                calls: Default::default(),
                latency: histogram!("roost_bucket_call_seconds", &labels),
                bytes: counter!("roost_bucket_bytes_total", &labels),
                queued_us: counter!("roost_bucket_queued_microseconds_total", &labels),
                shed: counter!("roost_bucket_shed_total", &labels),
            }
        })
    }
}

impl Meter {
    /// Records one attempt.
    pub fn called(&self, error: Option<&StoreError>, took: Duration) {
        let outcome = match error {
            None => 0,
            Some(StoreError::NotFound) => 1,
            Some(StoreError::Refused) => 2,
            Some(StoreError::Busy) => 3,
            Some(StoreError::Unreachable(_)) => 4,
            Some(StoreError::Unknown(_)) => 5,
            Some(StoreError::Conflict) => 6,
        };
        let calls = self.calls[outcome].get_or_init(|| {
            let labels = [self.labels[0], self.labels[1], ("outcome", OUTCOMES[outcome])];
            counter!("roost_bucket_calls_total", &labels)
        });
        calls.increment(1);
        self.latency.record(took);
    }
}
