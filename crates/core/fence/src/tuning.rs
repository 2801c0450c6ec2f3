//! The fence's tunables, and the relations between them that safety rests on.

use std::time::Duration;

use roost_types::tuning::{LEASE_TERM, fraction, is_shorter};

// Leases.

/// How far, in percent, a host's clock may run fast or slow.
const CLOCK_ERROR_PERCENT: u64 = 2;
/// How long a holder relies on its lease, counted from before it sent the renewal.
pub const LEASE_HELD_FOR: Duration = fraction(LEASE_TERM, 100 - 2 * CLOCK_ERROR_PERCENT, 100);
/// How often a holder renews its lease.
pub const RENEW_INTERVAL: Duration = fraction(LEASE_HELD_FOR, 1, 4);
/// How soon a holder tries again after a renewal has failed.
pub const RENEW_RETRY_DELAY: Duration = fraction(RENEW_INTERVAL, 1, 10);
/// How often a watcher reads a lease. A healthy holder renews it between any two reads.
pub const WATCH_INTERVAL: Duration = fraction(RENEW_INTERVAL, 4, 3);
/// How soon a watcher reads a lease again after its first read, or after one that failed.
pub const WATCH_RETRY_DELAY: Duration = fraction(WATCH_INTERVAL, 1, 8);
/// How many ended leases a host remembers: ten restarts of every host in a fleet of 400. One that
/// it has forgotten costs one more read.
pub const MAX_ENDS_REMEMBERED: usize = 4096;

// A holder with the slowest clock stops answering before a watcher with the fastest ends its lease.
const _: () = assert!(is_shorter(
    fraction(LEASE_HELD_FOR, 100, 100 - CLOCK_ERROR_PERCENT),
    fraction(LEASE_TERM, 100, 100 + CLOCK_ERROR_PERCENT),
));
// Two renewals in a row can be lost without the lease lapsing.
const _: () = assert!(is_shorter(fraction(RENEW_INTERVAL, 3, 1), LEASE_HELD_FOR));
const _: () = assert!(is_shorter(RENEW_INTERVAL, WATCH_INTERVAL));

// Logs.

/// How often a conditional write is tried afresh after a rival's has landed first.
pub const CLAIM_ATTEMPTS: u32 = 8;
/// How often a reader looks for a log's tail again after its writer has moved on and deleted it.
/// Each failure is another host's progress, and a name that is fought over makes several in a row.
pub const TAIL_ATTEMPTS: u32 = 2 * CLAIM_ATTEMPTS;
/// How many bytes of an entry are read first. They hold a usual record whole, and few of its pages.
pub const FIRST_READ_BYTES: u64 = 2048;
/// How many fence entries a create reads to find a machine that its own call has made before. Each
/// life has at least two, so this covers up to 32 lives of a name.
pub const MAX_FENCE_ENTRIES_RECALLED: usize = 64;
/// How many objects are read or rewritten at once, where each may be some megabytes long.
pub const OBJECTS_AT_ONCE: usize = 4;

// Garbage collection.

/// How long a dropped pack stays, so that readers that are under way seldom miss it. Safety does
/// not rest on this.
pub const DELETE_DELAY: Duration = Duration::from_secs(2);
/// Beyond this many, dropped packs are left for the sweep at their log's next change of owner.
pub const MAX_QUEUED_DELETES: usize = 100_000;

// Damage.

/// A host warns of each damaged object at most once in this time.
pub const WARN_INTERVAL: Duration = Duration::from_secs(600);
/// It warns of at most this many objects in that time.
pub const MAX_WARNINGS: usize = 100;
