//! Tunables of a machine's life on its owner.

use std::ops::Range;
use std::time::Duration;

use roost_fence::tuning::renewal_interval;
use roost_types::PAGES_PER_MIB;
use roost_types::tuning::{
    PROMISED_DISK_AGE, PROMISED_WAIT, REQUEST_DEADLINE, fraction, is_shorter,
};

use super::reconcile::LONGEST_SECOND_CLAIM;
use super::routing::NETWORK_DELAY;

// Dormant machines.

/// For how long a sleeping machine keeps its actor, which makes its next wake a little quicker.
pub const DORMANT_AFTER: Duration = Duration::from_secs(60);
/// The same for one that has not run on this host. Thousands may be created or taken over at once.
pub const DORMANT_IF_UNWOKEN_AFTER: Duration = Duration::from_secs(3);

// The second claim, after the host's lease has been ended.

/// The time between the claims of two sleeping machines. Each is one write and one row of gossip.
pub const SLEEPING_RECLAIM_INTERVAL: Duration = Duration::from_millis(20);
/// How often a machine that cannot be claimed yet checks whether another host has taken it.
pub const UNCLAIMED_CHECK_INTERVAL: Duration = Duration::from_millis(500);

// A guest whose machine was taken while its host was silent.

/// For how long such a guest may take to pause. After that only its root disk is handed over.
pub const SUPERSEDED_CAPTURE_FOR: Duration = fraction(LONGEST_SECOND_CLAIM, 1, 5);
/// For how long its packs are kept: as long as its host has to return, and then for that capture.
pub const SUPERSEDED_AWAITED_FOR: Duration =
    LONGEST_SECOND_CLAIM.saturating_add(SUPERSEDED_CAPTURE_FOR);
/// For how long its checkpoint is kept.
pub const SUPERSEDED_KEPT_FOR: Duration = Duration::from_secs(7 * 24 * 3600);
/// How many of them a machine awaits, and how many it keeps. The oldest give way.
pub const MAX_SUPERSEDED: usize = 4;
/// How many pages one call reads from its host.
pub const SUPERSEDED_PIECE_PAGES: usize = PAGES_PER_MIB as usize;

// A volume whose claim has failed after a takeover.

/// The least and the most time between two attempts, before jitter.
pub const VOLUME_CLAIM_PAUSE: Range<Duration> = Duration::from_secs(1)..Duration::from_secs(30);
/// For how long a delete of its machine is refused.
pub const UNFENCED_DELETE_AFTER: Duration = Duration::from_secs(60);

// Guests.

/// How long a guest has to start, unless giving up on it would lose something.
pub const START_TIMEOUT: Duration = Duration::from_secs(30);
/// How soon a machine that is to keep running is woken again, if its host could not start it just
/// then, and if its guest failed to start.
pub const UNASKED_WAKE_INTERVAL: Duration = Duration::from_secs(1);
pub const FAILED_WAKE_RETRY_AFTER: Duration = Duration::from_secs(15);
/// How soon it is woken after its guest has crashed: the first time, and at the latest.
pub const RESTART_AFTER: Range<Duration> = Duration::from_secs(1)..Duration::from_secs(60);
/// That pause doubles if the next guest lasts for less than this.
pub const CRASH_LOOP_WITHIN: Duration = Duration::from_secs(120);
/// An owner that waits for an alarm reads the bucket's clock this often, since its own may drift.
pub const ALARM_CHECK_INTERVAL: Duration = Duration::from_secs(60);
/// For how long wakes are refused after a guest has ended on a damaged pack. Only another guest can
/// find that the pack has been put back.
pub const DAMAGE_RETRY_AFTER: Duration = Duration::from_secs(10);
/// How many boots in a row may be cut short by commands, only because the start before them failed.
pub const MAX_BOOTS_CUT_SHORT: u32 = 8;
/// The bucket is told that a resumed guest has to stay awake once it has had no request for this
/// long, or else once it has run for that long.
pub const MARK_WHEN_QUIET_FOR: Duration = Duration::from_secs(1);
pub const MARK_AT_LATEST_AFTER: Duration = Duration::from_secs(4);
/// For how long a drain or an exit leaves a guest's stopped process to whoever stopped it.
pub const CONTINUE_PROCESS_AFTER: Duration = Duration::from_secs(15);
/// For how long a boot's caller, or a later commit, waits for the bucket to be told.
pub const MARK_TIMEOUT: Duration = Duration::from_secs(2);
/// For how long a capture waits for its guest to say whether a job keeps it awake.
pub const ASK_BUSY_TIMEOUT: Duration = Duration::from_millis(500);
/// How long an idle guest has to pause. For any sleep, requests in flight have half as long to end.
pub const IDLE_PAUSE_TIMEOUT: Duration = fraction(REQUEST_DEADLINE, 2, 3);
/// A save that has waited for an upload is left to its next attempt if it has less time than this.
pub const MIN_TIME_TO_SAVE: Duration = fraction(REQUEST_DEADLINE, 1, 6);
/// How long a captured guest has to freeze. One that takes longer is killed, and loses nothing.
pub const FREEZE_TIMEOUT: Duration = fraction(REQUEST_DEADLINE, 1, 6);
/// How long a thaw may take if the machine has no volume. It is then resumed in a new guest.
pub const THAW_TIMEOUT: Duration = fraction(REQUEST_DEADLINE, 1, 3);
/// The longest and the shortest time between two checks of a running machine.
pub const MAX_TICK_INTERVAL: Duration = Duration::from_secs(4);
/// A tick that is this late takes turns with the messages that are waiting.
pub const TICK_LATE_AFTER: Duration = Duration::from_secs(1);
pub const MIN_TICK_INTERVAL: Duration = Duration::from_millis(5);
/// How often an owner checks on a guest that is busy.
pub const BUSY_GUEST_INTERVAL: Duration = Duration::from_secs(1);
/// How often a host reads a project's cap on that, while a guest of the project keeps itself awake.
pub const AWAKE_CAP_READ_EVERY: Duration = Duration::from_secs(30);
/// For how long it goes by a cap that it cannot read again.
pub const AWAKE_CAP_KEPT_FOR: Duration = Duration::from_secs(60);
/// How long a machine must have been idle to sleep when its timeout comes. A client in the middle
/// of a series of calls would only wake it again.
pub const IDLE_BEFORE_TIMEOUT: Duration = Duration::from_millis(500);

// A request that arrives while an idle guest is pausing must still reach it in time.
const _: () =
    assert!(is_shorter(IDLE_PAUSE_TIMEOUT.saturating_add(FREEZE_TIMEOUT), REQUEST_DEADLINE));

// Requests that are in a guest when it is to move.

/// How long a drain, or a host that is leaving, waits for requests before it cuts them off.
pub const FINISH_REQUESTS_FOR: Duration = Duration::from_secs(45);
/// How long one attempt to move waits for them while the guest takes new ones.
pub const FINISH_ATTEMPT_FOR: Duration = Duration::from_secs(2);
/// How long it then holds new requests, at first and when its time is nearly up. The longer they
/// are held, the less time they leave for the move, but a refusal is better than a cut.
pub const HOLD_FOR_MOVE: Range<Duration> =
    fraction(REQUEST_DEADLINE, 1, 3)..fraction(REQUEST_DEADLINE, 5, 6);

// The sync in which a guest writes its caches to its disks.

/// A sync is moving data while it makes steps of so many pages, or the bucket sets its pace.
pub const SYNC_STEP_PAGES: u64 = 8 * PAGES_PER_MIB;
/// For how long a call goes on after a step. Its refusal must still reach its client in time.
pub const SYNC_STALLED_AFTER: Duration = fraction(REQUEST_DEADLINE, 8, 9);
/// A move takes a guest unsynced once that has been free to write for this long, and made no step.
pub const MOVE_UNSYNCED_AFTER: Duration = fraction(REQUEST_DEADLINE, 1, 3);
/// The same for a host that is exiting or resigning.
pub const DEPART_UNSYNCED_AFTER: Duration = fraction(REQUEST_DEADLINE, 5, 9);
/// E2B's kill, and a kill at a timeout, go ahead without a sync once the guest has been free to make
/// one for this long, and is moving no data.
pub const FORCE_KILL_AFTER: Duration = Duration::from_secs(60);
/// The attempt that does so still waits this long for the sync.
pub const LEAST_SYNC_BEFORE_KILL: Duration = fraction(REQUEST_DEADLINE, 1, 3);
/// A kill that has not been tried for this long has its whole time again.
pub const FORGET_KILL_AFTER: Duration = Duration::from_secs(10 * 60);
/// After a time in which no call could put a timeout off, clients have at least this long to do so.
pub const TIME_TO_EXTEND: Duration = PROMISED_WAIT;
/// They have up to this long, even if the timeout was nearer than that when their calls began to fail.
pub const TIME_TO_EXTEND_AFTER_LONG_OUTAGE: Duration = Duration::from_secs(30);
/// The pause between two attempts at a kill at a timeout.
pub const KILL_RETRY_PAUSE: Duration = Duration::from_millis(500);
/// How often an owner looks at a sync's progress.
pub const SYNC_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// A move that comes this soon after one that lost state is taken for its repeat.
pub const MOVE_REPEATED_WITHIN: Duration = Duration::from_secs(60);
/// A delete waits this long for the commit of a reboot, a restore or a recovery, whose caller then gets no outcome.
pub const DELETE_OVERTAKES_AFTER: Duration = Duration::from_secs(2);
/// For how many of the calls that are sent again an owner remembers that their sync is done.
pub const MAX_SYNCED_CALLS: usize = 32;

const _: () =
    assert!(is_shorter(SYNC_STALLED_AFTER.saturating_add(NETWORK_DELAY), REQUEST_DEADLINE));

// Requests that are past their deadline.

/// A guest counts as starved after waiting this long for the bucket with almost no progress.
pub const STARVED_AFTER: Duration = fraction(REQUEST_DEADLINE, 1, 3);
/// Fewer reads than this are almost no progress. A healthy bucket serves thirty times as many in
/// [`STARVED_AFTER`], even one after another.
pub const MIN_PROGRESS_READS: u64 = 4;
/// For this long after a request's deadline, a refusal still reaches its client in time.
pub const OVERDUE_WINDOW: Duration =
    PROMISED_WAIT.saturating_sub(REQUEST_DEADLINE).saturating_sub(NETWORK_DELAY);
/// How often an overdue request checks that its answer could still be released. Within
/// [`OVERDUE_WINDOW`], a guest counts as starved after this long already.
pub const OVERDUE_CHECK_INTERVAL: Duration = fraction(OVERDUE_WINDOW, 2, 3);

// The recovery point. `journal/decisions/recovery-point.md` has the reasons.

/// A guest syncs once its last sync is this old, and a flush begins once a write or that sync is.
pub const FLUSH_AFTER: Duration = fraction(PROMISED_DISK_AGE, 1, 3);
/// A root disk with a write this old no longer waits for memory. Memory this old is flushed in any case.
pub const FLUSH_LATE_AFTER: Duration = fraction(PROMISED_DISK_AGE, 1, 2);
/// Once the recovery point is this old, a flush does without staging and its rate limit.
pub const FLUSH_URGENT_AFTER: Duration = fraction(PROMISED_DISK_AGE, 2, 3);
/// Once it is this old, no answer leaves. The rest of the promised age is for clocks that run slow.
pub const MAX_RECOVERY_AGE: Duration = fraction(PROMISED_DISK_AGE, 29, 30);
/// Saved memory is given up in time for the commit that says so, and a crash would then boot the machine.
pub const EXPIRE_MEMORY_AFTER: Duration = MAX_RECOVERY_AGE.saturating_sub(IDLE_PAUSE_TIMEOUT);

const _: () = assert!(is_shorter(FLUSH_AFTER.saturating_add(MAX_TICK_INTERVAL), FLUSH_LATE_AFTER));
const _: () =
    assert!(is_shorter(FLUSH_URGENT_AFTER.saturating_add(REQUEST_DEADLINE), EXPIRE_MEMORY_AFTER));

/// How old the recovery point may be when a flush falls due, if it is to stay recent through an outage that
/// a host with this `ride_out` has to answer through. A flush needs a tick, and a second to land.
pub fn flush_before_outage(ride_out: Duration) -> Duration {
    let outage = ride_out.saturating_sub(renewal_interval(ride_out));
    MAX_RECOVERY_AGE.saturating_sub(outage + MAX_TICK_INTERVAL + Duration::from_secs(1))
}

// Volumes.

/// A commit begins early once this many pages of a volume are held in memory.
pub const COMMIT_AT_PAGES: usize = 64 * PAGES_PER_MIB as usize;
/// A volume is stalled once one commit has taken this long, which is ten usual writes.
pub const VOLUME_STALLED_AFTER: Duration = Duration::from_millis(500);
/// A volume's commits are hurried for this long after a write has had to wait for one.
pub const HURRY_FOR: Duration = Duration::from_secs(1);

// Flushes that save memory too. `journal/decisions/flushing-memory.md` has the measurements.

/// About the most memory that is copied from a running guest at a time, to be staged.
pub const MEMORY_STEP_PAGES: usize = COMMIT_AT_PAGES;
/// About the most memory in a flush that cannot wait for staging, as one that a client asks for.
pub const MAX_URGENT_FLUSH_PAGES: usize = 4 * COMMIT_AT_PAGES;
/// How much of one machine's memory is flushed in a second, in the long run.
pub const FLUSHED_PAGES_PER_S: u32 = 16 * PAGES_PER_MIB as u32;
/// Memory is saved only once the volume has had no write for this long. The next one voids it.
pub const VOLUME_QUIET_FOR: Duration = Duration::from_secs(2);
/// A flush lets each request that is in the guest finish, unless it has been there for this long.
pub const FLUSH_GRACE: Duration = Duration::from_millis(250);
/// The same for a checkpoint or a fork, whose memory is meant to be resumed.
pub const SNAPSHOT_GRACE: Duration = Duration::from_secs(2);
/// How long a guest has to pause for a flush. New requests wait meanwhile.
pub const FLUSH_PAUSE_TIMEOUT: Duration = fraction(REQUEST_DEADLINE, 1, 4);

// A machine's record, which is written whole at every sleep.

pub const MAX_CHECKPOINTS: usize = 256;
pub const MAX_SHARES: usize = 4096;
/// A driver's device state goes in the record up to this size, and in pages beyond it.
pub const MAX_INLINE_DEVICE_BYTES: usize = 1024;

/// How long a machine that has reserved a volume is given to be born, before a rival prevents that.
pub const BIRTH_TAKES: Duration = Duration::from_millis(600);

// Memory that only other hosts can resume.

/// How often such a machine is offered to them, before it is booted where it is. A host that seems
/// to have room and never takes it must not keep it from answering.
pub const OFFERS_BEFORE_BOOT: usize = 8;
/// The pause after an offer that has failed.
pub const OFFER_INTERVAL: Duration = Duration::from_millis(500);
/// A wake boots the machine if it comes this soon after the last of those has failed. A later one
/// offers the machine afresh, since the other hosts may have recovered.
pub const FAILED_OFFER_COUNTS_FOR: Duration = Duration::from_secs(30);

// Reading a checkpoint back before it is restored.

/// A restore that has waited this long for its check gives way to what has overtaken it meanwhile.
pub const LONG_WAIT_FOR_CHECK: Duration = Duration::from_secs(1);
/// For how long a check goes on, or is kept, for a client that has given up and may call again.
pub const CHECK_KEPT_FOR: Duration = Duration::from_secs(30);
/// How many of one machine's checkpoints may be being read back at once.
pub const MAX_CHECKS_PER_MACHINE: usize = 2;

// Sleeping while waiting.

/// A guest that uses more than one part in this many of a processor is at work, and not waiting.
pub const WORK_ONE_PART_IN: u32 = 10;
/// Less CPU time than this says nothing, in however short a time it was used.
pub const MIN_WORK_CPU_TIME: Duration = Duration::from_millis(20);
