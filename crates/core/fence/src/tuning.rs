//! The fence's tunables, and the relations between them that safety rests on.

use std::time::Duration;

use roost_store::SLOW_CALL;
use roost_types::tuning::{
    DEFAULT_RIDE_OUT, LEASE_TERM, MAX_RIDE_OUT, PROMISED_DISK_AGE, PROMISED_WAIT, fraction,
    is_shorter,
};

// Holding a lease.

/// How far, in percent, a host's clock may run fast or slow.
const CLOCK_ERROR_PERCENT: u64 = 2;
/// How many witnesses a holder names, if it has so many peers. If a tenth of 400 hosts is lost, one
/// of them dies with all its witnesses in 3.5% of cases with three, and in 0.3% with four.
pub const WITNESSES: usize = 4;
/// How often a holder sends each witness a heartbeat.
pub const HEARTBEAT_INTERVAL: Duration = fraction(LEASE_TERM, 1, 10);
/// A witness reads the lease this long after a heartbeat, if some host misses the holder too.
pub const HEARTBEAT_MISSED: Duration = fraction(HEARTBEAT_INTERVAL, 11, 10);
/// When a grant is this old its holder writes the lease, and its witness reads it.
pub const GRANT_OVERDUE: Duration = fraction(LEASE_TERM, 6, 25);
/// A witness is replaced once it has left so many heartbeats in a row unanswered.
pub const MAX_UNANSWERED_HEARTBEATS: u32 = 4;
/// How soon a holder tries again after a write has failed. It doubles up to [`PROBE_INTERVAL`].
pub const WRITE_RETRY_DELAY: Duration = fraction(GRANT_OVERDUE, 1, 10);
/// How many writes in doubt a holder remembers. One that it has forgotten gains it no time.
pub const MAX_WRITES_IN_DOUBT: usize = 64;
/// A holder's bucket is too slow for it once its lease has lapsed in so many late renewals in a row.
/// An outage explains two.
pub const MAX_LAPSED_RENEWALS: u32 = 3;
/// How many of its lapses a lease remembers, so that timeouts can allow for them.
pub const REMEMBERED_LAPSES: usize = 32;
/// A holder gives its machines to others once its lease has depended on its peers for this long.
/// They are served meanwhile, so this leaves a narrow link time to drain of the holder's own uploads.
pub const MAX_RELAYED: Duration = fraction(LEASE_TERM, 3, 1);
/// What a holder may need after an outage to give up a write that was lost, and make another.
const RECOVERY_TIME: Duration = fraction(LEASE_TERM, 12, 25);
/// A lease is kept no longer once the threads that serve requests have been stuck for this long.
pub const MAX_STALL: Duration = Duration::from_secs(6);
/// Once they have been stuck for this long, the lease no longer says that its holder may be starved.
/// A deadlocked host is then replaced as soon as any other.
pub const NEAR_STALL: Duration = MAX_STALL.saturating_sub(GRANT_OVERDUE);
/// Nor is it kept once the threads that commit have been stuck through so many checks in a row. Their steps
/// are long, and machines answer meanwhile, so they are given far more time.
pub const MAX_COMMIT_STALL_CHECKS: u32 = 10;
/// How far apart those checks are.
pub const COMMIT_STALL_CHECK_INTERVAL: Duration = Duration::from_secs(4);

/// For how long a host relies on a term, a ride-out or a delay that others count on their own
/// clocks.
pub const fn held_for(span: Duration) -> Duration {
    fraction(span, 100 - 2 * CLOCK_ERROR_PERCENT, 100)
}

/// The ride-out that a lease records, so that its holder can ride out what the operator `asked`.
pub const fn recorded_ride_out(asked: Duration) -> Duration {
    let needed = asked.saturating_add(RECOVERY_TIME);
    let recorded = fraction(needed, 100, 100 - 2 * CLOCK_ERROR_PERCENT);
    Duration::from_millis(longer(recorded, LEASE_TERM).as_millis() as u64)
}

/// The most that a lease records while its holder has peers, and none of them is a witness. Such a
/// host may die unseen, and must then be replaced within the promised wait.
pub const MAX_UNWITNESSED_RIDE_OUT: Duration = recorded_ride_out(DEFAULT_RIDE_OUT);

/// How often a lease that records `ride_out` is written, while all its witnesses grant.
pub const fn renewal_interval(ride_out: Duration) -> Duration {
    longer(fraction(ride_out, 1, 8), GRANT_OVERDUE)
}

const fn longer(one: Duration, other: Duration) -> Duration {
    if is_shorter(one, other) { other } else { one }
}

/// A holder with the slowest clock stops before a watcher with the fastest has counted `span`.
const fn allows_for_clocks(span: Duration) -> bool {
    is_shorter(
        fraction(held_for(span), 100, 100 - CLOCK_ERROR_PERCENT),
        fraction(span, 100, 100 + CLOCK_ERROR_PERCENT),
    )
}

/// The longest ride-out that any lease records.
pub const MAX_RECORDED_RIDE_OUT: Duration = recorded_ride_out(MAX_RIDE_OUT);
const _: () = assert!(allows_for_clocks(LEASE_TERM) && allows_for_clocks(MAX_RECORDED_RIDE_OUT));
const _: () = assert!(is_shorter(MAX_RECORDED_RIDE_OUT, PROMISED_DISK_AGE));
// One heartbeat can be lost without a grant falling overdue.
const _: () = assert!(is_shorter(fraction(HEARTBEAT_INTERVAL, 2, 1), GRANT_OVERDUE));
// The model's bound, `grant_overdue + 2 * delay < term`, holds for writes that take 0.9 s. Its
// other bound then holds too, since the interval is `GRANT_OVERDUE` or an eighth of the ride-out.
const _: () =
    assert!(is_shorter(GRANT_OVERDUE, LEASE_TERM.saturating_sub(Duration::from_millis(1800))));
// A host that has deadlocked, or has died with all its witnesses, is replaced within the promised
// wait. The second leaves two seconds to miss it and to wake its machines, so no longer default does.
const _: () =
    assert!(is_shorter(MAX_STALL, PROMISED_WAIT.saturating_sub(fraction(LEASE_TERM, 3, 2))));
const _: () =
    assert!(is_shorter(recorded_ride_out(DEFAULT_RIDE_OUT), fraction(PROMISED_WAIT, 4, 5)));

// Watching leases.

/// How often a watcher reads a lease whose holder it does not hear.
pub const WATCH_INTERVAL: Duration = fraction(LEASE_TERM, 1, 5);
/// An observer watches for at least this long after it was last asked to.
pub const OBSERVE_FOR: Duration = fraction(LEASE_TERM, 4, 5);
/// How often a watcher that may soon end a lease writes its own, to show that the bucket is there.
pub const PROBE_INTERVAL: Duration = WATCH_INTERVAL;
/// A longer time without a probe might hide an outage.
pub const MAX_PROBE_GAP: Duration = fraction(PROBE_INTERVAL, 3, 2);
/// A probe that takes longer than this has failed, even if it is then acknowledged.
pub const MAX_PROBE_TIME: Duration = fraction(LEASE_TERM, 2, 5);
/// While every probe is acknowledged late, a watcher may still end a version that has stood for this
/// long. No holder that is as slow as the watcher needs so long for a write.
pub const SLOW_BUCKET_WAIT: Duration = fraction(LEASE_TERM, 8, 1);
/// A witness that hears no heartbeat either waits only for so many of its own writes, but no less
/// than anyone waits for a holder without witnesses.
pub const SLOW_BUCKET_WRITES: u32 = 6;
/// A probe that takes longer than this does not count even towards that.
pub const MAX_SLOW_PROBE_TIME: Duration = fraction(SLOW_BUCKET_WAIT, 1, 4);
/// How much longer than a term a witness waits for a holder that may be starved, unless it is gone.
pub const STARVED_WAIT: Duration = fraction(LEASE_TERM, 9, 5);
/// How long a witness waits for the holder's kernel to refuse a connection.
pub const KNOCK_TIMEOUT: Duration = HEARTBEAT_INTERVAL;
// Such a holder may be frozen instead. It must then be replaced as soon as one without witnesses.
const _: () = assert!(is_shorter(
    HEARTBEAT_INTERVAL.saturating_add(LEASE_TERM).saturating_add(STARVED_WAIT),
    MAX_UNWITNESSED_RIDE_OUT
));
// A holder that has lost both its own way to the bucket and one witness must renew through a peer
// before that witness may end its lease. This leaves that peer over a third of a term.
const _: () =
    assert!(is_shorter(GRANT_OVERDUE.saturating_add(SLOW_CALL), fraction(LEASE_TERM, 2, 3)));
/// To how many holders a host grants at most. Hashing gives it about [`WITNESSES`].
pub const MAX_WATCHES: usize = 4096;

// A witness that begins to probe when a grant is overdue still has a term of probes behind it when
// the holder has been silent for a term. And a host without witnesses writes often enough anyway.
const _: () = assert!(is_shorter(GRANT_OVERDUE, MAX_PROBE_GAP));

/// How many ended leases a host remembers: two restarts of every host in a fleet of 2,000. One that
/// it has forgotten costs one more read.
pub const MAX_ENDS_REMEMBERED: usize = 4096;
/// Of how many volumes a host remembers whether they are deleted, to count what projects store.
pub const MAX_VOLUME_ENDS_REMEMBERED: usize = 200_000;
/// For how many of one project's it reads that at once.
pub const VOLUME_ENDS_READ_AT_ONCE: usize = 64;
/// For how many of a host's machines its ended lease names the last wake. Only those of its last seconds matter.
pub const MAX_WAKES_REMEMBERED: usize = 128;

// Logs.

/// How often a conditional write is tried afresh after a rival's has landed first.
pub const CLAIM_ATTEMPTS: u32 = 8;
/// How often a reader looks for a log's tail again after its writer has moved on and deleted it.
/// Each failure is another host's progress, and a name that is fought over makes several in a row.
pub const TAIL_ATTEMPTS: u32 = 2 * CLAIM_ATTEMPTS;
/// How many listings show that a claim is the end of its log. The first can miss a fence entry that
/// is made while it runs, and all that this lets be deleted.
pub const CONFIRMING_LISTINGS: usize = 2;
/// How many bytes of an entry are read first. They hold a usual record whole, and few of its pages.
pub const FIRST_READ_BYTES: u64 = 2048;
/// The first read of a whole pack asks for this much, which is a little more than a side pack.
pub const FIRST_PACK_READ_BYTES: u64 = 5 << 20;
/// How many fence entries a create reads to find a machine that its own call has made before. Each
/// life has at least two, so this covers up to 32 lives of a name.
pub const MAX_FENCE_ENTRIES_RECALLED: usize = 64;
/// The pins of up to so many shares are listed share by share, which takes one page each however
/// many there are. Those of more are listed together.
pub const FEW_SHARES: usize = 16;
/// How long a second collection of an ancestor waits, for more of its forks to share it.
pub const RECOLLECT_PAUSE: Duration = Duration::from_secs(5);
/// A deleted machine's share with more pins than this is kept whole, and they are not read. Its
/// living forks then far outweigh it.
pub const MAX_PINS_READ: usize = 32;
/// How far a chain of deleted forks is followed before all pins are listed to find the rest of it.
pub const FEW_ANCESTORS: usize = 8;
/// How many of the rest are then collected at once.
pub const ANCESTORS_AT_ONCE: usize = 256;
/// If a host dies while it moves a name to a new image, another has finished that within this time.
pub const LONGEST_MOVE_OF_A_NAME: Duration = Duration::from_secs(15 * 60);
/// How many of the logs of a machine and its ancestors are listed at once.
pub const LOGS_AT_ONCE: usize = 32;
/// How many objects are read or rewritten at once, where each may be some megabytes long.
pub const OBJECTS_AT_ONCE: usize = 4;

// The index.

/// A listing of the index comes in parts of about this many intent records, and so many at once.
pub const INDEX_PART_INTENTS: usize = 5000;
/// See [`INDEX_PART_INTENTS`].
pub const INDEX_PARTS_AT_ONCE: usize = 8;
/// How many leases are read at once to find a webhook's latest gap.
pub const GAP_READS_AT_ONCE: usize = 32;
/// How many of its latest intent records a process remembers. One that led to no row is enough.
pub const MAX_INTENTS_REMEMBERED: usize = 1 << 16;
/// How often a tool posts its notice while it writes.
pub const NOTICE_INTERVAL: Duration = Duration::from_secs(15);

// Garbage collection.

/// How long a dropped pack stays. A listing that takes less cannot miss the
/// entry that was last when it began.
pub const DELETE_DELAY: Duration = Duration::from_secs(2);
/// A writer deletes entries of its log in at most so many batches in any [`DELETE_WINDOW`].
pub const DELETES_PER_WINDOW: usize = 2;
/// So many listings within one [`DELETE_WINDOW`] cannot all miss the end of a log. Each batch can
/// spoil one, and a fence entry one more.
pub const SLOW_LISTINGS: usize = DELETES_PER_WINDOW + 2;
/// This has room for [`SLOW_LISTINGS`] that each need all their tries.
pub const DELETE_WINDOW: Duration = Duration::from_secs(40);
const _: () = assert!(allows_for_clocks(DELETE_DELAY) && allows_for_clocks(DELETE_WINDOW));
/// Beyond this many, dropped packs are left for the sweep at their log's next change of owner.
pub const MAX_QUEUED_DELETES: usize = 250_000;
/// The pauses before each sweep of a log in which a write may yet land.
pub const SWEEP_DELAYS: [Duration; 2] = [Duration::from_secs(20), Duration::from_secs(120)];
/// How many logs may be waiting for those sweeps. Any more are not swept.
pub const MAX_SWEEPS: usize = 150_000;
/// While this many are waiting, a log gets only the last of them, which finds all that the first would.
pub const MANY_SWEEPS: usize = 2000;
/// How many logs are listed for sweeps at once. At 30 ms each, that is 2,000 a second.
pub const SWEEPS_AT_ONCE: usize = 64;
/// How many calls to delete a host has under way. Each takes up to a thousand keys.
pub const DELETE_CALLS_AT_ONCE: usize = 4;
/// How many of its own deletes a host collects at once. One that has entries to delete takes over
/// [`DELETE_DELAY`], so this is enough for 1,500 a second.
pub const COLLECTIONS_AT_ONCE: usize = 4096;
/// How many may wait for their turn. Any more are left to a scan of the index.
pub const MAX_WAITING_COLLECTIONS: usize = 100_000;
/// How many writes of evidence a host has under way. A note of birth is two calls, so at 30 ms a call
/// this keeps up with a thousand creates a second.
pub const EVIDENCE_AT_ONCE: usize = 64;
/// How many may wait for their turn.
pub const MAX_WAITING_EVIDENCE: usize = 50_000;
/// An import that has added no pack for this long has been abandoned.
pub const IMPORT_EXPIRY: Duration = Duration::from_secs(3600);
/// It gets this much longer for each pack, because it reads them all back before its birth.
pub const IMPORT_EXPIRY_PER_PACK: Duration = Duration::from_secs(10);
/// The pause between two pages of a pass over all the logs.
pub const SCAVENGE_PAGE_INTERVAL: Duration = Duration::from_millis(100);
/// A pass of up to so many pages costs so little that it is repeated with no reason.
pub const SHORT_PASS_PAGES: usize = 16;

// Damage.

/// A host warns of each damaged object at most once in this time.
pub const WARN_INTERVAL: Duration = Duration::from_secs(600);
/// It warns of at most this many objects in that time.
pub const MAX_WARNINGS: usize = 100;
/// A failure is put down to one object when reading it has failed this many times in a row.
pub const OBJECT_FAILURES: u32 = 4;
/// After each of those, this many reads of the fleet record must succeed. A store that fails calls
/// at random hardly ever does both.
pub const CONTROL_READS: u32 = 8;
/// Once reads have been throttled for this long, an object that still is counts as failing. A store that
/// is only dividing a busy prefix takes about half of it.
pub const LONGEST_THROTTLING: Duration = Duration::from_secs(120);
/// A pin that came too late is looked at this often, until its fork's birth has been aborted.
pub const LATE_PIN_INTERVAL: Duration = Duration::from_secs(30);
/// It is looked at this many times. A share that is still pinned then has a fork that lives, and
/// whoever collects the share removes the pin.
pub const LATE_PIN_LOOKS: u32 = 20;

/// How many secrets' records are read or written at once.
pub const SECRET_CALLS_AT_ONCE: usize = 32;
