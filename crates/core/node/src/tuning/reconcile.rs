//! The tunables of `reconcile`. No promise of safety rests on them: they trade calls to the bucket
//! against how soon the replica is right again and garbage is gone.

use std::ops::RangeInclusive;
use std::time::Duration;

use roost_types::tuning::{PROMISED_WAIT, REQUEST_DEADLINE, fraction, is_shorter};

// The reconciler.

/// How often a task asks gossip whether there is work for it, which costs no call to the bucket.
pub const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// How many rows the whole fleet may look up in a second. A lookup is two or three bucket calls.
pub const FLEET_LOOKUPS_PER_S: u32 = 3000;
/// How many lookups one host may have under way. It may have half as many rescues.
pub const LOOKUPS_AT_ONCE: usize = 64;

// Index scans.

/// How often a host compares its shards of the index with the replica.
pub const SCAN_INTERVAL: Duration = Duration::from_secs(20);
/// While no host is lost or cut off, it waits at least this long for each row, and at most the second. So
/// a fleet whose every shard keeps changing lists about five pages a second, up to a million machines.
pub const LISTING_INTERVAL_PER_ROW: Duration = Duration::from_micros(200);
pub const MAX_LISTING_INTERVAL: Duration = fraction(SCAN_INTERVAL, 10, 1);
/// How many scans follow the loss of a host. The second finds its writes that landed late.
pub const SCANS_AFTER_A_LOSS: u32 = 2;
/// How soon the first scan comes, and the next after one that failed.
pub const SCAN_RETRY_INTERVAL: Duration = fraction(SCAN_INTERVAL, 1, 5);
/// Going through the replica takes longer the larger it is, so it is done less often in proportion.
/// The shards that have not changed are listed only then.
pub const REPLICA_WALK_INTERVAL_PER_ROW: Duration = Duration::from_millis(1);
/// How many rows are read from the replica under one hold of its lock.
pub const ROWS_PER_PAGE: usize = 200;
/// How long a walk through the replica rests after each page. 180,000 tokens then take about 2 s.
pub const PAGE_PAUSE: Duration = Duration::from_millis(2);
/// A shard with fewer machines than this has no snapshot, since their logs are as quick to read.
pub const MIN_SNAPSHOT_ROWS: usize = 8;

// Rebuilding the replica when no host has one.

/// How long hosts that start together take to hear of each other, for each host in the fleet.
pub const MEETING_TIME_PER_HOST: Duration = Duration::from_millis(10);
/// How many hosts check each shard. It bounds the fleet's listings, however many hosts there are.
pub const REBUILDERS_PER_SHARD: usize = 16;
/// With a larger index, hosts are ready once they have restored their own shards' snapshots.
pub const SMALL_INDEX_INTENTS: usize = 50_000;
/// A host that has no shard cannot tell the size of the index, so it checks at most so many parts.
pub const MAX_PARTS_CHECKED: usize =
    SMALL_INDEX_INTENTS / roost_fence::tuning::INDEX_PART_INTENTS + 2;
/// How many lookups the fleet makes before its hosts report ready. Later scans make the rest.
pub const FLEET_REBUILD_LOOKUPS: usize =
    FLEET_LOOKUPS_PER_S as usize * SCAN_RETRY_INTERVAL.as_secs() as usize;

// Garbage collection.

/// How long a birth may be pending before it is made impossible.
pub const BIRTH_TIMEOUT: Duration = fraction(PROMISED_WAIT, 3, 2);
// A create that is within its deadline must not have to start again.
const _: () = assert!(is_shorter(REQUEST_DEADLINE, BIRTH_TIMEOUT));
/// How often a tombstone that forks pin is looked at. Normally the last of the forks clears it.
pub const PINNED_RECHECK_INTERVAL: Duration = fraction(SCAN_INTERVAL, 6, 1);
/// The pause between two passes over all the logs, which one host makes for the fleet.
pub const SCAVENGE_INTERVAL: Duration = Duration::from_secs(120);
/// That pause is at least this many times as long as the last pass took.
pub const SCAVENGE_REST: u32 = 4;
/// Long passes go on until one has begun this long after the last reason for them.
pub const SCAVENGE_FOR: Duration = Duration::from_secs(15 * 60);
/// How far a chain of deleted parents is followed before the rest is left to a task of its own.
pub const AWAITED_ANCESTORS: usize = roost_fence::tuning::FEW_ANCESTORS;
/// How many missing notes of birth the fleet makes up for in a second. Each is five bucket calls.
pub const FLEET_LATE_NOTES_PER_S: usize = 200;
/// How many expired tokens the fleet deletes in a second. Each is about a dozen bucket calls.
pub const FLEET_TOKEN_COLLECTIONS_PER_S: usize = 50;

// Rescue. A takeover is four or five bucket calls.

/// How long after a lease has ended its machines are left for their host to claim again, unless
/// they are asked for.
pub const RESCUE_DELAY: Duration = fraction(PROMISED_WAIT, 2, 1);
/// How much longer they are left while their host is back, and says that it is claiming them.
pub const LONGEST_SECOND_CLAIM: Duration = Duration::from_secs(600);
/// How long a machine that was refused as damaged is left alone, unless it is asked for.
pub const REPAIR_DELAY: Duration = Duration::from_secs(300);
/// For how long a round waits to learn from their leases whether owners have resigned.
pub const LEASE_READ_TIMEOUT: Duration = fraction(RESCUE_DELAY, 1, 10);
/// For how long a count of the orphans serves creates, in a fleet that may have no slot to spare.
pub const ORPHAN_COUNT_TTL: Duration = POLL_INTERVAL;
/// How many orphans one host may take over in a second, within [`FLEET_RESCUES_PER_S`].
pub const HOST_RESCUES_PER_S: usize = 20;
/// The least and the most that the fleet as a whole takes over in a second.
pub const FLEET_RESCUES_PER_S: RangeInclusive<usize> = 100..=720;
/// A host that has far more than its share of orphans goes faster, so as to finish in this time.
pub const RESCUE_DEADLINE: Duration = Duration::from_secs(180);
/// Rounds are this far apart for each orphan in a host's own rows, and a tenth for each dead author's row.
pub const RESCUE_INTERVAL_PER_ROW: Duration = fraction(REPLICA_WALK_INTERVAL_PER_ROW, 1, 10);
/// With more orphans than this, those that need no owner get none. So many claims cost about 25 cents.
pub const MAX_SLEEPERS_CLAIMED: usize = 10_000;
/// How many of their records one host then reads in a second, within [`FLEET_LOOKUPS_PER_S`].
pub const HOST_SLEEPER_READS_PER_S: usize = 200;
/// For how long at most a host rescues, or reads those, before it looks for more pressing orphans.
pub const RESCUE_ROUND: Duration = RESCUE_DELAY;
/// Within that, a round lasts this many times as long as the pause and the search before it.
pub const RESCUE_ROUND_PER_PAUSE: u32 = 10;

// Restarts.

/// How long the machines that a host released as it exited wait for it, unless they are asked for.
pub const RETURN_WITHIN: Duration = PROMISED_WAIT;
/// How long the fleet's format waits for that host: as long, and some more for it to take its lease.
pub const REJOIN_WITHIN: Duration = fraction(RETURN_WITHIN, 3, 2);
/// How many leases a fleet that is starting reads in a round, to learn which hosts it had.
pub const FLEET_LEASE_READS_PER_ROUND: usize = 400;

// Membership.

/// How often a host lists the leases while gossip knows of them all.
pub const LEASE_LISTING_INTERVAL: Duration = Duration::from_secs(15);
/// In a larger fleet than this, only about so many hosts do that each time.
pub const LEASE_LISTERS: u64 = 16;
/// How long gossip is given to reach the holder of a lease, before the host carries on without it.
pub const MEETING_TIMEOUT: Duration = Duration::from_secs(1);
/// While gossip lacks some holders, a host spaces its listings out to keep to this rate.
pub const LEASES_LISTED_PER_S: usize = 100;
/// How many unknown leases are read after one listing. A few lead into gossip, which knows the
/// rest.
pub const LEASE_READS_AT_ONCE: usize = 12;
/// How long an ended lease stays in the bucket, and so its host among those that the API lists.
pub const ENDED_LEASE_RETENTION: Duration = Duration::from_secs(60);
