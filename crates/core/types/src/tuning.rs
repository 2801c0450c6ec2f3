//! The few durations that the others derive from. Each crate keeps its own in a module of this
//! name.

use std::time::Duration;

/// How long a host must have been silent before one of its witnesses may end its lease.
pub const LEASE_TERM: Duration = Duration::from_millis(2500);
/// For how long a host answers while the bucket is away, unless `--ride-out-s` says otherwise.
pub const DEFAULT_RIDE_OUT: Duration = Duration::from_secs(6);
/// The same for a host that has a witness in another zone. It covers an outage of 30 s. A longer one
/// would need more frequent flushes: see `journal/decisions/default-ride-out.md`.
pub const ZONED_RIDE_OUT: Duration = Duration::from_secs(35);
/// The most that `--ride-out-s` may say. Any longer, and root disks would grow too old meanwhile.
pub const MAX_RIDE_OUT: Duration = Duration::from_secs(55);
/// Clients are promised that a request reaches its guest within this time of arriving, or never.
pub const PROMISED_WAIT: Duration = Duration::from_secs(10);
/// How long a request or a call may take to begin having effect. The rest of the promised wait is
/// slack.
pub const REQUEST_DEADLINE: Duration = fraction(PROMISED_WAIT, 9, 10);
/// Clients are promised that a saved root disk is never more than this much older than an answer.
pub const PROMISED_DISK_AGE: Duration = Duration::from_secs(60);
/// Periodic background tasks wake together, at multiples of this. See `Env::sleep_coarsely`.
pub const TICK: Duration = Duration::from_millis(200);
/// How soon a task looks again at a condition that sends no notification and seldom lasts.
pub const SHORT_PAUSE: Duration = Duration::from_millis(20);
/// How soon a task tries again after the bucket, a peer or a guest could not serve it just then.
pub const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// For each such time that a host's tasks wait to run, it gives its peers as long again to answer.
/// See `Env::stretch`.
pub const LAG_PER_STRETCH: Duration = Duration::from_millis(50);
/// It gives them this many times as long at the most, as in Lifeguard.
pub const MAX_STRETCH: u32 = 9;
/// The same for connecting to a peer and searching for one, which requests wait for.
pub const MAX_DIAL_STRETCH: u32 = 4;
/// How often a stream is checked for whether its token, or its machine's being public, has ended.
pub const ACCESS_RECHECK_INTERVAL: Duration = Duration::from_secs(1);
/// An emulated guest's clock runs off the host's counter, at the rate that it was told at boot. It
/// is resumed only where the rate differs by at most one part in this many.
pub const CLOCK_TOLERANCE: u16 = 500;

// A request that arrives as its machine's host dies must be able to wait out that host's lease.
const _: () = assert!(is_shorter(fraction(LEASE_TERM, 2, 1), REQUEST_DEADLINE));

/// `whole * numerator / denominator`, which `Duration`'s own operators cannot give in a constant.
pub const fn fraction(whole: Duration, numerator: u64, denominator: u64) -> Duration {
    Duration::from_nanos(whole.as_nanos() as u64 * numerator / denominator)
}

/// `one < other`, for assertions between constants.
pub const fn is_shorter(one: Duration, other: Duration) -> bool {
    one.as_nanos() < other.as_nanos()
}
