//! Tunables of routing, and of calls between hosts.

use std::time::Duration;

use roost_types::tuning::{REQUEST_DEADLINE, is_shorter};

use crate::rate_limit::Rate;

// Calls between hosts.

/// How long a message between hosts, or news by gossip, usually takes at the most. A host gives up
/// on a call this much earlier than its caller, so that its reason gets back in time.
pub const NETWORK_DELAY: Duration = Duration::from_millis(250);
/// How long a host has to answer a call that needs neither the bucket nor a guest.
pub const PING_TIMEOUT: Duration = Duration::from_secs(1);
/// How many hosts are called at once when every host must be asked.
pub const FAN_OUT: usize = 256;
/// How long a host remembers that a call was tried again.
pub const REMEMBER_ATTEMPTS_FOR: Duration = REQUEST_DEADLINE.saturating_add(PING_TIMEOUT);

// An overtaken attempt must be past its deadline before the one that overtook it is forgotten.
const _: () = assert!(is_shorter(REQUEST_DEADLINE, REMEMBER_ATTEMPTS_FOR));

// One routed call.

/// How often one call may make a host ask the bucket, whether for its machine or for a lease.
pub const ASK_BUCKET_EVERY: Duration = Duration::from_secs(1);
/// How long a call for a machine with no owner waits for a slot to come free.
pub const AWAIT_SLOT_FOR: Duration = Duration::from_secs(2);
/// The pause after a call's first setback. It doubles with each further one, up to the longest.
pub const FIRST_BACKOFF: Duration = Duration::from_millis(2);
pub const LONGEST_BACKOFF: Duration = Duration::from_millis(128);

// Lookup budgets.

/// Keeps a flood of unknown names at one host from becoming a flood of bucket reads.
pub const HOST_LOOKUPS: Rate = Rate { per_s: 100, burst: 1000 };
/// Limits the whole fleet's lookups for when every host lacks every name, as after a wipe.
pub const FLEET_LOOKUPS: Rate = Rate { per_s: 16_000, burst: 16_000 };
/// Limits lookups of machines whose owner is alive but out of reach, as half are in a partition.
pub const RECHECKS: Rate = Rate { per_s: 2, burst: 20 };
/// Limits how many requests with no token are held in case gossip is about to name their machine.
pub const ANONYMOUS_WAITS: Rate = Rate { per_s: 1, burst: 20 };

/// How many hosts are ranked for a name at first. Most callers want only the best, and the whole
/// ranking of a large fleet costs ten times as much.
pub const FIRST_CHOICES: usize = 3;
