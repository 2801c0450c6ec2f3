//! Tunables of admission control.

use std::ops::Range;
use std::time::Duration;

use roost_types::PAGE_BYTES;
use roost_types::tuning::{PROMISED_WAIT, REQUEST_DEADLINE, fraction, is_shorter};

use super::machine::{COMMIT_AT_PAGES, FLUSH_AFTER};

// The scheduler of the CPU.

/// How often the queue's length is sampled.
pub const QUEUE_SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
/// A host is overloaded if its queue has not shrunk in this many samples in a row. It counts as
/// overloaded for as many intervals after its last refusal.
pub const STANDING_QUEUE_SAMPLES: u8 = 3;
/// How long a job may wait in the queue of an overloaded host, unless such jobs take long themselves.
pub const TARGET_WAIT: Duration = Duration::from_millis(50);
/// Chance alone does not make the queue longer than this, so a longer queue is a burst.
pub const BURST_QUEUE_LENGTH: usize = 32;
/// The share of wakes that are admitted is an average over about this many. The requests that are
/// admitted may run as far ahead of that share, or behind it.
pub const SHEDDING_WINDOW: u32 = 64;
/// For each guest that may start at once, this many requests a second are never shed. So few
/// cannot be what delays the wakes.
pub const EXEMPT_REQUESTS_PER_S_PER_PERMIT: u32 = 400;
/// A Linux guest that has not answered yet gives up its place once it has used next to no CPU for this
/// long, and in any case after [`MAX_PERMIT_TIME`]. One that is still starting has longer.
pub const WORK_CHECK_INTERVAL: Duration = Duration::from_millis(200);
pub const MAX_PERMIT_TIME: Duration = Duration::from_secs(3);
pub const IDLE_START_AFTER: Duration = Duration::from_secs(2);
/// How often a host that has work finds out whether a core is free, and the time over which its
/// pressure is an average of that.
pub const CORE_PROBE_INTERVAL: Duration = Duration::from_millis(50);
pub const PRESSURE_AVERAGE: Duration = Duration::from_secs(2);
/// Work that can wait does so while this share of the latest probes found no free core.
pub const SHORT_OF_CORES: f32 = 0.6;
/// The longest that an idle Linux guest's sleep waits for that to pass.
pub const MAX_SLEEP_DELAY: Duration = Duration::from_secs(8);
/// How often paced jobs get credit.
pub const PACE_TICK: Duration = Duration::from_millis(10);
/// How a pace follows the waits for a thread. A share is a number of threads.
pub struct PaceLaw {
    /// The wait at which the share neither grows nor shrinks.
    pub tolerance: Duration,
    /// By how much of itself the share grows while no task waits.
    pub growth_per_s: f64,
    pub least_share: f64,
    pub first_share: f64,
}
/// Creates may fill the threads. A wake waits for one some fifteen times, so it is slower beside them.
pub const CREATE_PACE: PaceLaw =
    PaceLaw { tolerance: PACE_TICK, growth_per_s: 1.0, least_share: 0.125, first_share: 1.0 };
/// The host's own wakes should not notice a rescue, so nearly any wait halves its share.
pub const RESCUE_PACE: PaceLaw = PaceLaw {
    tolerance: Duration::from_micros(10),
    growth_per_s: 0.5,
    least_share: 0.5,
    first_share: 0.5,
};
/// First guesses, which a pace corrects: the CPU time of a create, and of a takeover or a probe's rescue.
pub const CREATE_THREAD_TIME: Duration = Duration::from_micros(500);
pub const RESCUE_THREAD_TIME: Duration = Duration::from_millis(5);
/// Rescues give way to the host's own machines for so long after one of those has woken.
pub const GIVE_WAY_FOR: Duration = Duration::from_secs(3);
/// They hurry if a machine would not answer by its request's deadline, or this long after
/// gossip first missed its host. The rest of a failover's time may have passed before that.
pub const MISSED_TO_ANSWER: Duration = fraction(PROMISED_WAIT, 17, 20);
/// A takeover and its cold wake are this many calls to the bucket in a row.
pub const CALLS_PER_RESCUE: u32 = 6;
/// The longest that a rescued machine's start gives way.
pub const LONGEST_PACED_START: Duration = Duration::from_secs(1);
/// An overloaded host sheds no request for a machine whose requests are this far apart.
pub const QUIET_AFTER: Duration = Duration::from_millis(250);

// A host must notice an overload while the first wakes in its queue can still be refused in time.
const _: () = assert!(is_shorter(
    fraction(QUEUE_SAMPLE_INTERVAL, STANDING_QUEUE_SAMPLES as u64, 1),
    REQUEST_DEADLINE
));

// The requests for one guest.

/// The bound on the requests that a guest has without having begun their responses, long polls
/// included. Uploads to its agent, other calls on that, its other ports and clients with no token each have this many.
pub const MAX_GUEST_CONCURRENCY: usize = 128;
/// A guest's limit is at least this for each of its processors, and this again for requests on their way.
pub const REQUESTS_PER_GUEST_CPU: usize = 2;
/// How much work a guest is given ahead, if that is more. A request's turn must come this long before its deadline.
pub const WORK_AHEAD: Duration = Duration::from_millis(250);
/// The CPU time that one unanswered request is taken to account for. A guest that uses more has other work.
pub const MAX_REQUEST_CPU: Duration = Duration::from_secs(1);
/// So much of a new process's CPU time goes on restoring its guest, and on translating what that runs first.
pub const GUEST_WARM_UP: Duration = Duration::from_secs(2);
/// How often a host looks at a guest that requests wait for: when it was last idle, and when it stays busy.
pub const GUEST_LOOK_INTERVALS: Range<Duration> =
    Duration::from_millis(2)..Duration::from_millis(32);
/// A client that gives up while it waits gives so many turns to the newest requests. If a fifth do, they get all.
pub const TURNS_PER_HANG_UP: usize = 4;
/// How often a request that waits for a full lane checks whether the guest's volume has stalled.
pub const EVICTION_INTERVAL: Duration = Duration::from_millis(100);

// Guests' memory.

/// How often the computer's memory is read, and the paused guests are measured again, while much is left.
pub const MEMORY_SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
/// One part in this many of the memory is the reserve, up to [`MAX_RESERVE_BYTES`].
pub const RESERVE_ONE_IN: u64 = 16;
pub const MAX_RESERVE_BYTES: u64 = 2 << 30;
/// What a new guest is taken to use, until the next reading shows what it does use.
pub const LINUX_START_BYTES: u64 = 128 << 20;
pub const PROBE_START_BYTES: u64 = 128 << 10;
pub const LINUX_DESCRIPTORS: u64 = 18;
pub const PROBE_DESCRIPTORS: u64 = 4;
/// Clients' connections may take six eighths of the descriptors, and guests' own one more.
pub const GUESTS_DESCRIPTORS_ONE_IN: u64 = 8;
pub const LINUX_TASKS: u64 = 5;
pub const PROBE_TASKS: u64 = 1;
/// The host's own threads grow by up to this many under load, however few guests it has.
pub const MIN_RESERVE_TASKS: u64 = 48;
/// A wake counts for 1/e as much once its machine has slept this long since. It is twice the mean
/// sleep at the peak. With more, a change in which machines are popular is followed too slowly.
pub const WAKE_DECAY_TIME: Duration = Duration::from_secs(120);

// The queue of commits.

/// A machine's next save waits while this much of its state is waiting for the bucket.
pub const MAX_MACHINE_BYTES: usize = COMMIT_AT_PAGES * PAGE_BYTES;
/// Saves that copy pages also wait while this much of all the host's machines is waiting. No
/// machine counts for more than its own limit.
pub const MAX_HOST_BYTES: usize = 16 * MAX_MACHINE_BYTES;
/// Ordinary commands are refused while a machine has this many commits waiting.
pub const MAX_MACHINE_COMMITS: usize = 1024;
/// While more than this many are waiting, a move lets its guest run on until they have landed.
pub const MAX_COMMITS_BEFORE_MOVE: usize = 8;
/// An idle guest is left running while its machine has this many sleeps waiting.
pub const MAX_MACHINE_SLEEPS: usize = 2;
/// Further sleeps are deferred while this many have been uploading for [`BEHIND_AFTER`]. A few
/// large machines may rightly take longer than that, and a burst may rightly be more.
pub const BEHIND_SLEEPS: usize = 16;
pub const BEHIND_AFTER: Duration = Duration::from_secs(1);
/// A sleep gives way to queueing cold wakes for no longer than a write to the root disk waits.
pub const YIELD_TO_WAKES_FOR: Duration = FLUSH_AFTER;
/// While sleeps are being deferred, idle guests are left running once this much is waiting. It is a
/// sixth of the 150 MB that a host may take.
pub const MAX_DEFERRED_BYTES: usize = 24 << 20;

// Actors.

/// How many messages of one priority may wait for an actor. Each priority is counted apart, so
/// that a flood of requests cannot keep a delete out.
pub const MAX_WAITING_MESSAGES: usize = 4096;
/// How many clients' calls a host serves or relays for its peers at once, in all and for each
/// machine and priority. A quarter of what the peer port takes is left for the hosts' own calls.
pub const FORWARDED_CALLS: crate::Quota =
    crate::Quota { total: 6144, each: 1024, each_when_crowded: 4 };
/// How many actors a host may have beyond its slots. The others are for names that it is asked
/// about, and may yet create or take over.
pub const MAX_SPARE_ACTORS: usize = 2048;
/// A claim that gets no answer is repeated for ever, so a takeover gives its permit back after
/// this.
pub const MAX_TAKEOVER_PERMIT_TIME: Duration = Duration::from_secs(4);
