//! Tunables of the background tasks.

use std::ops::Range;
use std::time::Duration;

/// How often a host gossips how it is doing, and which of its machines are awake.
pub const AWAKE_REPORT_EVERY: Duration = Duration::from_secs(1);
/// It gives its pressure in steps of so many percent.
pub const PRESSURE_STEP: u8 = 5;
/// How often a host looks whether the fleet's format can be raised, while an upgrade is under way.
pub const FORMAT_CHECK_EVERY: Duration = Duration::from_secs(2);
/// How often one host looks for documents that lack a checksum or a mark, if no host leaves.
pub const DOCUMENTS_CHECK_EVERY: Duration = Duration::from_secs(600);
/// How soon it looks again after a failure.
pub const DOCUMENTS_RETRY_AFTER: Duration = Duration::from_secs(20);
/// It then pauses for so many times as long as that took, however many hosts leave.
pub const DOCUMENTS_PAUSE_FACTOR: u32 = 20;

/// The bounds on the pause between looks at a host's shares, which grows with their number. Two of
/// the longest fit into the five minutes within which space is promised to be freed.
pub const SHARE_ROUND: Range<Duration> = Duration::from_secs(15)..Duration::from_secs(120);
pub const SHARE_ROUND_PER_SHARE: Duration = Duration::from_millis(400);
/// How many shares are looked at together. Forks make them as fast as their parent can commit, and
/// each takes two listings in turn to release.
pub const SHARES_AT_ONCE: usize = 8;

// Moving.

/// How many machines a host offers or releases at once. This bounds its calls: takers set the pace.
pub const OFFERS_AT_ONCE: usize = 64;
/// How long a taker keeps a place for a machine whose owner has stopped asking, or that no client asks for.
pub const KEEP_PLACE_FOR: Duration = Duration::from_secs(2);
/// A sleeping machine is expected to wake soon if it has just run so many times in close succession.
pub const RUNS_IN_DEMAND: u8 = 2;

// Leaving.

/// How long a move waits for its taker to be ready. A host that is leaving then releases the rest of
/// its sleeping machines without one.
pub const HAND_OVER_FOR: Duration = Duration::from_secs(30);
/// Running machines are offered for longer, but only for this long in all if the host is signalled
/// again. By then the requests that it had when it began to leave have had their time.
pub const HAND_OVER_IF_SIGNALLED_FOR: Duration =
    super::machine::FINISH_REQUESTS_FOR.saturating_add(Duration::from_secs(1));
/// A signal that follows the first within this time is taken for an echo of it, since a terminal
/// and a supervisor may well send one each.
pub const SAME_SIGNAL_WITHIN: Duration = Duration::from_secs(4);
/// How long a host tries to save its machines before it logs which ones it is waiting for.
pub const LOG_WAIT_AFTER: Duration = Duration::from_millis(4500);
// A signal that answers that line always counts.
const _: () = assert!(roost_types::tuning::is_shorter(SAME_SIGNAL_WITHIN, LOG_WAIT_AFTER));
/// How long it waits for the bucket to take its guests' disks, once it has been told to stop
/// waiting. Until then it waits without limit.
pub const SAVE_FOR: Duration = Duration::from_secs(45);
/// Once all its machines are saved, it waits twice this long for one more of them to be released.
pub const LEAVE_STEP_FOR: Duration = Duration::from_secs(5);
/// A host that has not exited this long after releasing a sleeping machine finds it an owner.
pub const LEAVE_BEHIND_FOR: Duration = Duration::from_secs(60);
/// A host that restarts in place keeps its promise to be quick only if its guests have all stopped in
/// this time, and its machines have all been released so much later.
pub const RESTART_STOPS_WITHIN: Duration = Duration::from_millis(500);
pub const RESTART_RELEASES_WITHIN: Duration = Duration::from_millis(700);
/// How long it tries to end its lease.
pub const RESIGN_FOR: Duration = Duration::from_secs(3);
/// How long it then stays, so that gossip sends the news.
pub const ANNOUNCE_FOR: Duration = Duration::from_millis(100);

// Balancing.

/// How many machines the whole fleet moves each second.
pub const FLEET_MOVES_PER_S: usize = 40;
/// In a large fleet a round is longer: as long as a host's share of the rate takes for one move.
pub const SHORTEST_BALANCE_ROUND: Duration = Duration::from_secs(3);
/// A host's pressure on its CPU must be so many percent above another's, and twice that in all, for
/// machines to go to the other because of it.
pub const PRESSURE_GAP: u8 = 4 * PRESSURE_STEP;
/// How long a new host waits to be given sleeping machines. At the upper bound it is given running
/// ones too, if it still has less than [`STARVED_BELOW`] of its share.
pub const SETTLE_FOR: Range<Duration> = Duration::from_secs(5)..Duration::from_secs(60);
/// A move closes a running machine's connections, so those are moved only until their new host has
/// this much of its share. Where most machines sleep, they alone bring it further.
pub const STARVED_BELOW: f64 = 0.8;
/// The wait grows by this for each other new host. Many come at once after an outage or a
/// partition, and then the fleet has takeovers to finish first.
pub const SETTLE_PER_NEWCOMER: Duration = Duration::from_secs(1);

/// A machine's next host borrows its pages before a move if its memory holds at least this much. A
/// cold wake reads less in one round.
pub const MIN_BORROWED_BYTES: u64 = 8 << 20;
/// For so long after a move, the rest of the machine is borrowed too if it is wanted. Its guest is
/// running by then, so the bucket is read if the last host is slow.
pub const BORROW_AFTER_MOVE_FOR: Duration = Duration::from_secs(3600);
pub const LEND_TO_RUNNING_WITHIN: Duration = Duration::from_secs(1);

// A host that lags.

/// It waits this long before each rescue and each check of a row, times its stretch.
pub const GIVE_WAY_FOR: Duration = Duration::from_millis(200);
