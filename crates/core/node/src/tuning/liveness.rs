//! Tunables of failure detection. Safety rests on none of them, since only the bucket ends a lease.
//! They decide how soon a failure is noticed, and what noticing it costs the fleet.

use std::time::Duration;

use roost_types::tuning::{LEASE_TERM, REQUEST_DEADLINE, fraction, is_shorter};

use crate::rate_limit::Rate;

// The size of the fleet.

/// About this many of the hosts that miss a peer watch its lease. So in a fleet no larger, all do.
pub const SMALL_FLEET: usize = 16;
/// The size that a host assumes until it has listed the leases.
pub const ASSUMED_FLEET: usize = 1000;

// Suspicion.

/// How long a call may go unanswered before the lease of its host is watched.
pub const SUSPECT_AFTER: Duration = fraction(LEASE_TERM, 1, 5);
/// How often the watch is renewed while the call stays unanswered and gossip finds nothing wrong.
pub const SUSPECT_AGAIN_EVERY: Duration = fraction(LEASE_TERM, 4, 1);
/// How long a lease that is being renewed is watched after the last suspicion.
pub const WATCH_FOR: Duration = fraction(LEASE_TERM, 4, 5);
/// How many peers a host suspects at most.
pub const MAX_SUSPICIONS: usize = 2048;
/// How soon a waiting call notices that gossip has brought the end of a lease.
pub const GOSSIP_POLL: Duration = Duration::from_millis(50);
/// A host that ends its own lease still answers what it was asked, within this time.
pub const LAST_ANSWERS: Duration = Duration::from_secs(1);

// Watching leases.

/// So many hosts, the first in a peer's ranking, watch its lease whoever it is that misses it.
pub const WATCHERS: usize = 3;
/// How many leases the hosts of a fleet may watch at once between them, within each host's bounds.
/// After a mass failure, a host hears of most endings by gossip.
pub const FLEET_WATCHES: usize = 6400;
pub const HOST_WATCHES: std::ops::RangeInclusive<usize> = 8..=64;
/// A host that is not chosen to watch a lease does so after this long, in case the chosen are dead.
pub const BACKUP_WATCH_AFTER: Duration = fraction(LEASE_TERM, 8, 5);
/// How often a host that waits to watch a lease looks whether it may.
pub const WATCH_QUEUE_POLL: Duration = Duration::from_millis(200);
/// Limits how often a host asks its peers to watch a lease, which costs [`WATCHERS`] calls.
pub const WATCH_REQUESTS: Rate = Rate { per_s: 10, burst: 50 };
/// The pauses between reads of the lease of a peer that has just stopped answering. If it has
/// crashed, its crash monitor needs one read and one write to end the lease.
pub const CRASH_CHECK_PAUSES_MS: [u64; 6] = [60, 10, 20, 40, 80, 160];
/// Limits those reads, to a burst that lasts for two peers.
pub const CRASH_CHECKS: Rate = Rate { per_s: 1, burst: 2 * CRASH_CHECK_PAUSES_MS.len() as u32 };

// Releasing the calls that waited for a dead host.

/// About what a call costs its new host, if one in ten wakes a machine, with time to spare.
pub const RELEASE_GAP: Duration = Duration::from_millis(4);
/// Calls that have already waited a term are released this many times closer together.
pub const RELEASE_SPEEDUP: u32 = 10;

// A call must be able to wait out a dead host's lease even if only a backup watches it.
const _: () = assert!(is_shorter(BACKUP_WATCH_AFTER.saturating_add(LEASE_TERM), REQUEST_DEADLINE));
