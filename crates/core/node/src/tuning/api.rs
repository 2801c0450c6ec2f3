//! Tunables of the API's calls.

use std::time::Duration;

use roost_types::tuning::{PROMISED_WAIT, REQUEST_DEADLINE, fraction, is_shorter};

use super::reconcile::{ENDED_LEASE_RETENTION, SCAN_INTERVAL};
use super::routing::{HOST_LOOKUPS, NETWORK_DELAY};
use crate::fair_limit::Quota;

/// How long a call may go on past its deadline while its machine's data is being uploaded.
pub const LONGEST_UPLOAD: Duration = Duration::from_secs(15 * 60);
/// How long after its data last moved a call is given up by the host that its client reached. An
/// owner on another host stops about 0.6 s sooner, to allow for the network and for clocks, and
/// must still have time for a pack of 8 MiB at 1 MiB/s.
pub const WAIT_AFTER_PROGRESS: Duration = Duration::from_millis(9400);
/// A refusal waits its turn to be sent, and the wait may grow while the request is held. So a
/// client's deadline comes earlier by so many times its host's lag, up to the most.
pub const LAGS_TO_REFUSE: u32 = 3;
pub const MOST_TIME_TO_REFUSE: Duration = Duration::from_secs(5);
/// How long an owner is given to say how a machine is, before the bucket is asked instead.
pub const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
/// The pause between attempts to tell a host that a secret has changed. Each costs a read of its lease.
pub const TELL_AGAIN_AFTER: Duration = Duration::from_millis(250);
/// How long a cancel may come before its call.
pub const REMEMBER_CANCELS_FOR: Duration = Duration::from_secs(10);
/// The pause between attempts to tell a host of a cancel.
pub const CANCEL_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// For how long those go on. No call lasts longer.
pub const CANCEL_FOR: Duration = Duration::from_secs(3600);
/// For how many cancels a host makes them after it has answered.
pub const MAX_UNHEARD_CANCELS: usize = 1024;
/// How long listings show the effect of a call that this host answered, in place of gossip's news.
pub const HINTS_LAST: Duration = Duration::from_secs(8);
/// How many images' logs a list of them reads at a time.
pub const IMAGES_READ_AT_ONCE: usize = 32;
/// How many ready images a host remembers.
pub const MAX_KNOWN_IMAGES: usize = 256;
/// For how many names a host remembers what a list of images has found. Each takes about 500 bytes.
pub const MAX_LISTED_IMAGES: usize = 200_000;

// Lists.

/// How many lists and recipes a host works out at once, in all and for each project or the operator. A
/// quick one can then pass one that is slow.
pub const COMPUTATIONS: Quota = Quota { total: 4, each: 2, each_when_crowded: 1 };
/// About how many machines their owners are asked for one page, and about how many at once. So a
/// page may be short, or even empty.
pub const MAX_OWNERS_ASKED: usize = 1000;
/// See [`MAX_OWNERS_ASKED`].
pub const OWNERS_ASKED_AT_ONCE: usize = 32;
/// A page by label ends once its machines have this many labels. Each takes some 200 bytes, however
/// short it is.
pub const MAX_LABELS_PER_PAGE: usize = 64 * MAX_OWNERS_ASKED;

// Tokens.

/// How many tokens, or names for one new token, may be looked up at once.
pub const TOKEN_LOOKUPS_AT_ONCE: usize = 32;
/// With so many tokens, a project can make no more. The operator can still make one for it.
pub const MAX_PROJECT_TOKENS: usize = 10_000;
/// How many revoked tokens a host remembers, and how many valid ones that it has looked up, so that
/// showing one again costs no lookup.
pub const MAX_REMEMBERED_TOKENS: usize = 1 << 16;
/// A host believes its replica about tokens until its lease has not been live for this long, and
/// again once it has been for this long, which is time for the replica to catch up. In between it
/// refuses tokens while it has no live lease, and believes each look in the bucket for this long.
pub const TOKEN_TRUST: Duration = Duration::from_secs(20);

/// How soon a host whose lease records `ride_out` refuses a revoked token, even if it hears from no
/// other. Its next scan of the index finds the revocation. Or else it has lost the bucket before that
/// scan, its lease has lapsed a ride-out later, and its trust has then run out.
pub const fn revocation_known_within(ride_out: Duration) -> Duration {
    // This is the most that jitter makes of the interval.
    fraction(SCAN_INTERVAL, 3, 2).saturating_add(ride_out).saturating_add(TOKEN_TRUST)
}

// An ended lease is still listed while its holder may accept tokens.
const _: () = assert!(is_shorter(TOKEN_TRUST, ENDED_LEASE_RETENTION));
/// How often a host notes that its lease is live, for [`TOKEN_TRUST`].
pub const LEASE_NOTED_EVERY: Duration = Duration::from_secs(1);
/// A host that has not got round to that for this long was stopped, and may have missed gossip.
pub const IN_TOUCH_FOR: Duration = Duration::from_secs(5);

// Placing a new machine.

/// How many hosts that were last heard to be full are offered a machine all the same.
pub const FULL_HOSTS_ASKED: usize = 4;
/// The least time that a fork is given to find a host once its parent has been saved.
pub const PLACE_WITHIN: Duration = Duration::from_millis(800);
/// The least time between two checks of one share on one host, and so about the most that it adds to a
/// fork's wait.
pub const SHARE_CHECK_INTERVAL: Duration = Duration::from_millis(10);
/// How long a fork waits for the home of its share to check it.
pub const SHARE_HOME_PATIENCE: Duration = Duration::from_millis(500);
/// How many forks one call may ask for.
pub const MAX_FORKS: u32 = 1000;
/// How many of them are under way at once.
pub const FORKS_AT_ONCE: usize = 500;
/// How many of their logs a repeat of the call reads at once.
pub const FORKS_READ_AT_ONCE: usize = 250;
/// Such a call waits for slots, or for the budget for lookups, only while it has this long left.
pub const SET_MADE_WITHIN: Duration = Duration::from_secs(4);

const _: () = assert!(is_shorter(MOST_TIME_TO_REFUSE, REQUEST_DEADLINE));
// Describing a machine may ask two owners and its takers, and must leave time to read the bucket.
const _: () = assert!(is_shorter(STATUS_TIMEOUT.saturating_mul(3), REQUEST_DEADLINE));
const _: () = assert!(is_shorter(PLACE_WITHIN, REQUEST_DEADLINE));
// A repeat may have to look up every fork of its call.
const _: () = assert!(MAX_FORKS <= HOST_LOOKUPS.burst);
// The news of a call's progress takes time to come.
const _: () = assert!(is_shorter(WAIT_AFTER_PROGRESS.saturating_add(NETWORK_DELAY), PROMISED_WAIT));

/// How many of projects' records, accounts or tokens are read at once.
pub const PROJECT_READS_AT_ONCE: usize = 32;
/// For how long a call whose outcome is not known keeps its room within a quota.
pub const RESERVATION_LASTS: Duration = Duration::from_secs(60);
/// How many of one project's calls may wait for its record on one host.
pub const MAX_QUEUED_RESERVATIONS: usize = 4096;
/// How often a host looks which of its machines are awake, for their projects' usage.
pub const USAGE_SAMPLED_EVERY: Duration = Duration::from_secs(1);
/// How often it adds that to its record in the bucket. A crash loses what it has not added.
pub const USAGE_WRITTEN_EVERY: Duration = Duration::from_secs(15);
/// For how long an exiting host tries to add the rest.
pub const LAST_USAGE_WRITTEN_WITHIN: Duration = Duration::from_secs(4);
/// For how long a list keeps a machine that has moved, so that the new owner has time to list it.
pub const MOVED_MACHINE_LISTED_FOR: Duration = Duration::from_secs(20);
/// How many logs are read each time that a list is tidied.
pub const LOGS_READ_TO_TIDY: usize = 64;
/// How many logs a call reads at once, of the machines for which no list speaks.
pub const UNLISTED_READ_AT_ONCE: usize = 64;
/// For how long what such a log said counts, if its machine may be running.
pub const UNLISTED_KNOWN_FOR: Duration = Duration::from_secs(30);
/// With more logs than this to read, a quota goes by the sums in usage records.
pub const MAX_LOGS_READ_FOR_QUOTA: usize = 2048;
/// For how long after a host has been missing the replica may lack what it did meanwhile.
pub const DOUBTED_AFTER_ABSENCE: Duration = Duration::from_secs(60);
/// In a large fleet a host keeps the lists longer, by a millisecond for so many bytes, up to the most.
pub const LISTED_BYTES_READ_PER_MS: usize = 1000;
pub const USAGE_KNOWN_AT_MOST: Duration = Duration::from_secs(30);
/// For how long a host checks quotas by the usage records that it has read.
pub const USAGE_KNOWN_FOR: Duration = Duration::from_secs(5);
