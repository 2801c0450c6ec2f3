//! Tunables of failure detection. Safety rests on none of them, since only the bucket ends a lease.
//! They decide how soon a failure is noticed, and what noticing it costs the fleet.

use std::time::Duration;

use roost_fence::tuning::WITNESSES;
use roost_types::tuning::{LEASE_TERM, fraction, is_shorter};

use crate::rate_limit::Rate;

// The size of the fleet.

/// The size that a host assumes until it has listed the leases.
pub const ASSUMED_FLEET: usize = 1000;

// Suspicion.

/// How long a call may go unanswered before its host is suspected.
pub const SUSPECT_AFTER: Duration = fraction(LEASE_TERM, 1, 5);
/// How often the suspicion is renewed while the call stays unanswered and gossip finds nothing wrong.
pub const SUSPECT_AGAIN_EVERY: Duration = fraction(LEASE_TERM, 4, 1);
/// How long a suspicion lasts once the peer is known to be alive.
pub const SUSPECT_FOR: Duration = fraction(LEASE_TERM, 4, 5);
/// How much longer it lasts otherwise.
pub const DOUBT_FOR: Duration = fraction(LEASE_TERM, 2, 1);
/// How many peers a host suspects at most.
pub const MAX_SUSPICIONS: usize = 2048;
/// How soon a waiting call notices that gossip has brought the end of a lease.
pub const GOSSIP_POLL: Duration = Duration::from_millis(50);
/// While more than 50 peers are suspected, it takes this long for each, up to the longest.
pub const POLL_PER_SUSPICION: Duration = fraction(GOSSIP_POLL, 1, 50);
pub const LONGEST_POLL: Duration = fraction(GOSSIP_POLL, 4, 1);
/// A host that ends its own lease still answers what it was asked, within this time.
pub const LAST_ANSWERS: Duration = Duration::from_secs(1);

// Witnesses and observers.

/// How many hosts at the head of a lease's ranking are sorted by zone and computer.
pub const RANKED_FOR_A_LEASE: usize = 32;
/// To how many of those a holder sends heartbeats at most, in its search for witnesses.
pub const CANDIDATES: usize = 3 * WITNESSES;
/// How often it takes them from gossip afresh.
pub const CHOOSE_WITNESSES_EVERY: Duration = fraction(LEASE_TERM, 4, 25);
/// So many hosts observe a lease, whoever it is that misses its holder.
pub const OBSERVERS: usize = 3;
/// How many leases the hosts of a fleet may observe at once between them, within each host's
/// bounds. Each costs two reads a second. This binds only while hosts disagree about the ranking.
pub const FLEET_OBSERVATIONS: usize = 6400;
pub const HOST_OBSERVATIONS: std::ops::RangeInclusive<usize> = 8..=64;
/// How often a host asks the observers of a peer that it suspects.
pub const ASK_OBSERVERS_EVERY: Duration = fraction(LEASE_TERM, 3, 25);
/// How many questions an observer keeps, so as to tell their askers first of a lease's end.
pub const QUESTIONS_KEPT: usize = 32;
/// Limits a host's questions about all peers together. Each question is a datagram to and from each observer.
pub const QUESTIONS: Rate = Rate { per_s: 20, burst: 50 };
/// The pauses between reads of the lease of a peer that has just stopped answering. If it has
/// crashed, its crash monitor needs one read and one write to end the lease.
pub const CRASH_CHECK_PAUSES_MS: [u64; 6] = [60, 10, 20, 40, 80, 160];
/// Limits those reads, to a burst that lasts for two peers.
pub const CRASH_CHECKS: Rate = Rate { per_s: 1, burst: 2 * CRASH_CHECK_PAUSES_MS.len() as u32 };

// Relaying calls to the bucket.

/// The next peers are probed if one has not said within this time whether it would relay a renewal.
pub const RELAY_TAKES_WITHIN: Duration = fraction(LEASE_TERM, 1, 25);
/// The next is asked as well if one that was willing has not answered within this time.
pub const ASK_NEXT_RELAY_AFTER: Duration = fraction(LEASE_TERM, 3, 50);
// A renewal has over a third of a term left when it first goes to a peer. The last witness gets half of that.
const _: () = assert!(is_shorter(
    fraction(ASK_NEXT_RELAY_AFTER, WITNESSES as u64 - 1, 1),
    fraction(LEASE_TERM, 1, 5)
));
/// So many peers are probed for each call on a lease, unless one relays it.
pub const RELAYS_ALWAYS_ASKED: usize = 2 * CANDIDATES;
/// Each wave of probes that meets silence is followed by one so many times as wide. Six cover 1,365 hosts.
pub const RELAY_SEARCH_GROWTH: usize = 4;
/// Limits the probes beyond the first few. The burst is two searches of a thousand hosts.
pub const WIDE_RELAY_PROBES: Rate = Rate { per_s: 200, burst: 2 * ASSUMED_FLEET as u32 };
/// The answer is sent so many times, since its loss costs more than that of the question.
pub const RELAYED_ANSWER_COPIES: usize = 3;
/// The bucket's client gives a call up long before this, unless it is very large.
pub const RELAYED_CALL_TIMEOUT: Duration = Duration::from_secs(120);
/// How many calls on its peers' leases a host makes at once.
pub const RELAYED_RENEWALS: usize = 256;
/// How many other calls it makes for them at once. A call counts once for every so many bytes.
pub const RELAYED_CALLS: u32 = 256;
pub const RELAYED_CALL_BYTES: u64 = 256 << 10;
