//! Tunables of the roll call, and of a host's decision to resign. Safety rests on none of them: a
//! host that resigns needlessly saves its machines first, and costs them one cold wake.

use std::ops::RangeInclusive;
use std::time::Duration;

use roost_types::MAX_DATAGRAM_BYTES;
use roost_types::tuning::{PROMISED_WAIT, REQUEST_DEADLINE, fraction, is_shorter};

// The roll call.

/// How often the roll is called.
pub const ROUND: Duration = Duration::from_millis(500);
/// So many calls in a row, or their answers, must be lost before a host counts as out of reach.
pub const WINDOW: u32 = 3;
/// While a host is in no majority, the pause between its calls is this fraction of the time for
/// which that has lasted. In an even split every host calls the roll, and that must stay cheap.
pub const BACKOFF_ONE_IN: u32 = 4;
pub const MAX_ROUNDS_BETWEEN_CALLS: u32 = 8;
/// A caller that misses nobody shows its group in its lease after every so many calls.
pub const SHOW_WHOLE_GROUP_EVERY: u32 = MAX_ROUNDS_BETWEEN_CALLS;
/// A host is in reach of a group if it reaches one in so many of its members, since a request that
/// tries relays at random then finds one of them in time.
pub const RELAYS_ONE_IN: u32 = 8;
/// How many resigning hosts one call names. An id takes up to ten bytes, and the rest of a call
/// takes under a hundred.
pub const MAX_NAMED_RESIGNING: usize = (MAX_DATAGRAM_BYTES - 100) / 10;

// A host that is cut off.

/// For how long a host must be outnumbered before it resigns. Within these bounds it waits for as
/// long as it had been in no majority, so that a long split has time to heal unevenly.
pub const OUTNUMBERED_FOR: RangeInclusive<Duration> =
    fraction(ROUND, 3, 2)..=Duration::from_secs(15);
/// A larger group whose lease has shown no new call for this long is taken to be gone.
pub const FORGET_GROUP_AFTER: Duration = fraction(ROUND, 3 * MAX_ROUNDS_BETWEEN_CALLS as u64, 1);
/// A caller writes its lease at least this often, however seldom it has to renew it.
pub const GROUP_IS_SHOWN_EVERY: Duration = fraction(ROUND, SHOW_WHOLE_GROUP_EVERY as u64, 1);
/// Once such a write is this late, a host that is cut off from that group takes clients again.
pub const WRITE_MAY_BE_LATE_BY: Duration = fraction(ROUND, 3, 1);

// A host that is slow.

/// A host's pace is judged by how long its tasks waited to run, in so many of the last rounds.
pub const PACE_ROUNDS: usize = 10;
/// Its lag, by which it stretches its peers' timeouts, is the longest wait in so many rounds.
pub const LAG_ROUNDS: usize = 4;
/// It is slow if they waited this long in three rounds of every four. A wake waits some fifteen
/// times, so it then takes seconds.
pub const SLOW_DELAY: Duration = Duration::from_millis(100);
/// It is prompt if they waited no longer than this in three rounds of every four.
pub const PROMPT_DELAY: Duration = fraction(SLOW_DELAY, 1, 5);
/// How many hosts may resign at once for being slow: one in so many of the fleet, but at least so many.
pub const RESIGNING_AT_ONCE: (u32, u32) = (50, 3);
/// A host refuses new requests while its tasks have waited this long in so many rounds in a row. A
/// refusal at the deadline waits up to three times, and would come later than was promised.
pub const SHED_DELAY: Duration = fraction(PROMISED_WAIT.saturating_sub(REQUEST_DEADLINE), 1, 3);
pub const SHED_ROUNDS: usize = 3;
/// After an outage of the bucket clients bring all that they have been retrying, and when lost hosts
/// return they fetch their machines. A host is not judged slow for as long again, up to this.
pub const MAX_CATCH_UP: Duration = Duration::from_secs(30);
/// After the bucket has been too slow for every host, a host's renewals are not held against it for as
/// long again, up to this. By then the last of its slow ones has ended.
pub const MAX_RECOVERY: Duration = PROMISED_WAIT;
/// How long a host that resigned for being slow claims nothing. An empty host looks prompt even on
/// a starved computer, so the time doubles if it is soon slow again.
pub const STAY_ASIDE_FOR: RangeInclusive<Duration> =
    Duration::from_secs(10)..=Duration::from_secs(320);
/// It comes back sooner if its peers have been unable to do without it for this long.
pub const NEEDED_AFTER: Duration = fraction(ROUND, 6, 1);

// Resigning.

/// If some guests run and none has paused for this long, the other machines are released singly.
pub const RELEASE_AFTER: Duration = Duration::from_millis(500);
/// How many sleeping machines are released at once.
pub const RELEASES_AT_ONCE: usize = 32;

// A request that comes with the cut can wait for the host to notice it, to see a larger group
// twice, and to give up on a busy guest. That leaves a third of its time for the takeover.
const _: () = assert!(is_shorter(
    fraction(ROUND, WINDOW as u64 + 3, 1)
        .saturating_add(*OUTNUMBERED_FOR.start())
        .saturating_add(RELEASE_AFTER.saturating_mul(2)),
    fraction(REQUEST_DEADLINE, 2, 3),
));
