//! Tunables of routing, and of calls between hosts.

use std::time::Duration;

use roost_types::tuning::{LEASE_TERM, REQUEST_DEADLINE, fraction, is_shorter};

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

// The homes of shared packs.

/// A home that is still waiting for the bucket says so after this long, and is asked again.
pub const HOME_ANSWERS_WITHIN: Duration = Duration::from_millis(150);
/// After this long a host reads the bucket itself, in case only the home cannot.
pub const HOME_PATIENCE: Duration = Duration::from_secs(1);
/// Limits what a home sends to 128 MiB a second. Past that, its peers read the bucket.
pub const HOME_SENDS: Rate = Rate { per_s: 2048, burst: 256 };
pub const HOME_SENDS_UNIT_BYTES: usize = 64 << 10;

// One routed call.

/// How often one call may make a host ask the bucket, whether for its machine or for a lease.
pub const ASK_BUCKET_EVERY: Duration = Duration::from_secs(1);
/// How long a call for a machine with no owner waits for a slot to come free.
pub const AWAIT_SLOT_FOR: Duration = Duration::from_secs(2);
/// Calls that are put off are held only until this host's lease has been lapsed for this long. A
/// longer outage may last for any time, and holding every retry through it would fill the host.
pub const HOLD_THROUGH_LAPSE: Duration = fraction(LEASE_TERM, 2, 5);
/// The pause after a call's first setback. It doubles with each further one, up to the longest.
pub const FIRST_BACKOFF: Duration = Duration::from_millis(2);
pub const LONGEST_BACKOFF: Duration = Duration::from_millis(128);

// Peers that cannot be reached.

/// How long after a peer is first missed its lease has usually ended, if it is dead.
pub const FAILOVER_TAKES: Duration = fraction(LEASE_TERM, 8, 5);
/// How long a minority that is cut off is given to hand its machines over.
pub const HANDOVER_TAKES: Duration = REQUEST_DEADLINE;
/// If more of the fleet than this is missing, no handover is expected. It is under a half, because
/// a host does not yet know all that it is missing when a partition is young.
pub const LARGEST_MINORITY_PERCENT: usize = 40;
/// The least time between the beginnings of two searches for one peer.
pub const SEARCH_INTERVAL: Duration = fraction(PING_TIMEOUT, 1, 4);
/// How long a search waits for a direct answer before it tries a relay too.
pub const RELAY_AFTER: Duration = Duration::from_millis(100);
/// The same for a question such as a machine's status. It is longer, so that a host which is only
/// busy is not asked twice.
pub const ASK_RELAY_AFTER: Duration = Duration::from_secs(1);
/// How long a call that would be refused waits for a search, which may have to make a connection.
pub const SEARCH_WAIT: Duration = RELAY_AFTER.saturating_add(NETWORK_DELAY);
/// Limits a host's searches, and so the rate at which it connects again when a partition heals.
pub const SEARCHES: Rate = Rate { per_s: 50, burst: 50 };
/// Limits its searches for peers that have long been missing, and that gossip does not hear either.
pub const LONG_SHOT_SEARCHES: Rate = Rate { per_s: 4, burst: 8 };
/// How long a search's finding holds. A relay is used for this long before the direct way is tried.
pub const TRUST_WAY_FOR: Duration = fraction(LEASE_TERM, 2, 1);
/// How long a missing peer that no call has wanted is remembered. It may be back by now.
pub const FORGET_PEER_AFTER: Duration = HANDOVER_TAKES.saturating_add(PING_TIMEOUT);
/// How often the missing peers are counted.
pub const REVIEW_INTERVAL: Duration = Duration::from_millis(100);

// A call for a dead host's machine must be held until that host's lease can be ended.
const _: () = assert!(is_shorter(LEASE_TERM.saturating_add(PING_TIMEOUT), FAILOVER_TAKES));
const _: () = assert!(is_shorter(FAILOVER_TAKES, HANDOVER_TAKES));

// Lookup budgets.

/// Keeps a flood of unknown names at one host from becoming a flood of bucket reads.
pub const HOST_LOOKUPS: Rate = Rate { per_s: 100, burst: 1000 };
/// Limits the questions to one host about one machine's moves, each of which reads its log. A save
/// asks only when it is repeated, so this is far below [`HOST_LOOKUPS`], which they spend too.
pub const MOVE_LOOKUPS: Rate = Rate { per_s: 2, burst: 32 };
/// Limits the whole fleet's lookups for when every host lacks every name, as after a wipe.
pub const FLEET_LOOKUPS: Rate = Rate { per_s: 16_000, burst: 16_000 };
/// Limits lookups of machines whose owner is alive but out of reach, as half are in a partition.
/// The whole fleet shares this, and so a small one soon finds what a cut-off host has released.
pub const RECHECKS: Rate = Rate { per_s: 800, burst: 8000 };
/// No host has a larger share of them than in a fleet of this size.
pub const RECHECKS_SHARED_BY: usize = 16;
/// Limits how many requests with no token are held in case gossip is about to name their machine.
pub const ANONYMOUS_WAITS: Rate = Rate { per_s: 1, burst: 20 };

/// How many hosts are ranked for a name at first. Most callers want only the best, and the whole
/// ranking of a large fleet costs ten times as much.
pub const FIRST_CHOICES: usize = 3;
