//! Every duration, limit and rate of gossip. The replica is only a hint, so no promise of safety
//! rests on these. The assertions guard what a host lists.

use std::time::Duration;

use roost_types::Rate;
use roost_types::tuning::{fraction, is_shorter};

// Pushing.

/// A host's first push goes at once. The next waits this long for each host in the fleet.
pub const PUSH_INTERVAL_PER_HOST: Duration = Duration::from_micros(1250);
/// It waits no longer than this in any fleet, since a row is late by as much.
pub const MAX_PUSH_INTERVAL: Duration = Duration::from_millis(500);
/// Routine load reports are this far apart for each host, so that a host receives at most 80 a second.
pub const LOAD_REPORT_INTERVAL_PER_HOST: Duration = fraction(PUSH_INTERVAL_PER_HOST, 10, 1);
/// A longer report than this is followed by a longer pause, so that it receives at most 40 kB of them.
pub const USUAL_LOAD_REPORT_BYTES: usize = 500;
/// About how many hosts one host can afford to tell directly of one event.
pub const DIRECT_FANOUT: usize = 32;
/// How many rows the whole fleet may publish in a second. Each host has an equal share.
pub const FLEET_ROWS_PER_S: f64 = 8000.0;
/// How many rows a host may publish at once, before its share of that rate applies.
pub const BURST_ROWS: f64 = 2000.0;
/// Datagrams that are shorter than this together have too little in them to be worth compressing.
pub const MIN_COMPRESSED_BYTES: usize = 300;
/// How many datagrams may be sent as one. Rows shrink to about a third.
pub const MAX_BUNDLED: usize = 3;
/// DEFLATE's level, from 1 to 9. Higher ones make rows hardly any smaller.
pub const COMPRESSION_LEVEL: u8 = 6;
/// The level for the pages of a copy, which a new host waits for.
pub const PAGE_COMPRESSION_LEVEL: u8 = 1;
/// A host that hears of a departure for the first time tells this many others.
pub const DEPARTURE_FANOUT: usize = 7;
/// The least time between two such messages, so that departures share their datagrams.
pub const DEPARTURE_INTERVAL: Duration = Duration::from_millis(20);

// Anti-entropy.

/// The time between rounds while the fleet is changing.
pub const BUSY_ROUND_INTERVAL: Duration = Duration::from_millis(400);
/// The time between rounds while it is not. It is also the least time between routine load reports.
pub const QUIET_ROUND_INTERVAL: Duration = Duration::from_secs(1);
/// The answer to a digest may have a version of every author. So a round sends one only if this long has
/// passed for each host since the last.
pub const DIGEST_INTERVAL_PER_HOST: Duration = Duration::from_micros(800);
/// How long a change usually takes to reach everyone. Rounds stay frequent for this long after one.
pub const SETTLING_TIME: Duration = Duration::from_secs(3);
/// How many datagrams answer one question. A list of members or of departures may take a third.
pub const MAX_ANSWER_DATAGRAMS: usize = 24;
/// How many datagrams of answers a host sends in all. Past that it ignores questions, as if they were lost.
pub const ANSWERS: Rate = Rate { per_s: 500, burst: 250 };
/// A host that lacks more entries than this first waits for the push to bring them.
pub const MAX_EAGER_ENTRIES: u64 = 32;
/// It waits for so many intervals of the push, since relays are busy too in a mass failover.
pub const AWAITED_PUSHES: u32 = 2;
/// A host that lacks more entries than this copies them by calls.
pub const MAX_WANTED_ENTRIES: u64 = 1000;
/// For how many authors a host remembers, between rounds, what it lacks.
pub const MAX_WANTED_AUTHORS: usize = 128;

// Swim. The rest of SWIM's settings are in `swim`.

/// How often SWIM sends news of members while there is any. An idle host sets no such timer.
pub const SWIM_GOSSIP_INTERVAL: Duration = fraction(BUSY_ROUND_INTERVAL, 1, 2);
/// How many dead members are contacted in a round. About ten a second heal a partition quickly.
pub const CONTACTS_PER_ROUND: usize = 4;
/// A host skips rounds, so that the fleet contacts each dead member about this often in one.
pub const CONTACTS_PER_DEAD_MEMBER: usize = 8;
/// It still takes one round in this many, since it may be alone in missing a member.
pub const MAX_ROUNDS_PER_CONTACT: usize = 8;
/// How many members a host contacts when it is introduced to some. They tell it of the rest.
pub const FIRST_CONTACTS: usize = 3 * CONTACTS_PER_ROUND;
/// How long a dead member that never wrote anything is remembered, if nobody retires it.
pub const DEAD_MEMBER_RETENTION: Duration = Duration::from_secs(3600);

// Copying a replica by calls.

/// How long a newcomer looks for a host to copy from.
pub const SEARCH_TIMEOUT: Duration = Duration::from_millis(1500);
/// How many hosts it asks, at even intervals within that time.
pub const MAX_HOSTS_ASKED: u32 = 25;
/// How many copies it begins, one after another, before it gives up.
pub const MAX_COPY_ATTEMPTS: usize = 3;
/// The size of one page of a copy.
pub const PAGE_BYTES: usize = 64 << 10;
/// How many pages a newcomer asks for at a time. Merging one takes about 5 ms, so that keeps it busy
/// while a round trip takes up to 40.
pub const COPY_LANES: usize = 8;
/// How many hints and unsent rows one page has, which makes it about as large.
pub const LOCAL_ROWS_PER_PAGE: usize = 512;
/// How many pages a host gives its members in a second, which is about a megabyte. A large replica gets
/// one a second for so many rows, so that no whole copy takes much over 4 s.
pub const MIN_PAGES_PER_S: usize = 32;
pub const ROWS_FOR_A_PAGE_PER_S: usize = 5000;
/// It gives this long's worth of them at once.
pub const COPY_BURST: Duration = Duration::from_millis(250);
/// A host that has asked to join is spared that limit, until it has asked for no page for this long.
pub const NEWCOMER_FOR: Duration = Duration::from_secs(10);
/// How long one page may take to arrive.
pub const PAGE_TIMEOUT: Duration = Duration::from_secs(2);
/// The most pages in one copy, which is enough for ten million rows with the largest labels.
pub const MAX_PAGES: usize = 1 << 17;

// Dropping rows.

/// How long a Gone row is kept while every member is in touch.
pub const TOMBSTONE_RETENTION: Duration = Duration::from_secs(300);
/// How long a hint is kept if gossip never brings its row, though every member is in touch.
pub const HINT_RETENTION: Duration = fraction(TOMBSTONE_RETENTION, 2, 1);
/// How long a key whose row left with its author waits for another row, before it is looked up.
pub const LOST_ROW_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a host waits for a row that it knows to exist, before it has the bucket asked.
pub const LATE_ROW_TIMEOUT: Duration = Duration::from_secs(15);
/// How long it waits at most, even if no peer can confirm that the row is not on its way.
pub const MAX_LATE_ROW_TIMEOUT: Duration = Duration::from_secs(60);
/// A host that was out of touch for this long may have missed the whole life of some Gone rows.
pub const LONG_ABSENCE: Duration = TOMBSTONE_RETENTION.saturating_sub(MAX_LATE_ROW_TIMEOUT);

// A row that is merely slow must not be taken for a lost one.
const _: () = assert!(is_shorter(SETTLING_TIME, LOST_ROW_TIMEOUT));
const _: () = assert!(is_shorter(SETTLING_TIME, LATE_ROW_TIMEOUT));
// Only an absence that is longer than any wait for a late row lets a host drop rows unchecked.
const _: () = assert!(is_shorter(MAX_LATE_ROW_TIMEOUT, LONG_ABSENCE));

// Bounds on memory and on the time for which the lock is held.

/// How many authors a replica follows.
pub const MAX_AUTHORS: usize = 1 << 14;
/// How many Gone rows, how many hints and how many lost keys a replica holds.
pub const MAX_TRANSIENT_ROWS: usize = 1 << 18;
/// How many deltas a host queues to relay, and how many unreadable entries it keeps of one author.
pub const MAX_FORWARDED_ITEMS: usize = 4096;
/// How many ranges of entries beyond a gap are remembered for one author. Others are fetched again.
pub const MAX_RANGES_AHEAD: usize = 16;
/// How many changed keys are told apart at one time.
pub const MAX_CHANGES_FOLLOWED: usize = 1 << 14;
/// How many rows one sweep handles.
pub const SWEEP_ROWS: usize = 4096;
/// How many signatures a search tests under one hold of the lock, and how many rows it reads.
pub const SEARCH_SLICE_SIGNATURES: usize = 16 << 10;
pub const SEARCH_SLICE_ROWS: usize = 200;
