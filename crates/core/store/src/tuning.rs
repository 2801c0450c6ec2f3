//! The store's tunables. `journal/decisions/limiter.md` has the measurements behind the limiter's.

use std::time::Duration;

use roost_types::tuning::{LEASE_TERM, PROMISED_WAIT, REQUEST_DEADLINE, fraction, is_shorter};

// Timeouts and retries.

/// A lease call is late after this long. Any other call that has been in flight for so long stops
/// counting against its class's limit, so that calls which hung in an outage hold up no later ones.
pub const SLOW_CALL: Duration = fraction(LEASE_TERM, 2, 5);
/// A late lease call is given up after this long, which is more than the default ride-out.
pub const LEASE_CALL_TIMEOUT: Duration = MAX_REQUEST_WAIT;
/// The timeout of a read's first attempt. It doubles with each retry. A write gets twice as long,
/// because a write that times out leaves its caller in doubt.
pub const READ_TIMEOUT: Duration = fraction(SLOW_CALL, 3, 2);
/// The time that is added to a timeout for the size of the transfer: about a second for each MiB.
pub const TIMEOUT_PER_KIB: Duration = Duration::from_millis(1);
/// That time may double this many times, for a link that is narrow and shows no progress.
pub const MAX_TIMEOUT_DOUBLINGS: u32 = 6;
/// A call's timeout begins again when it has moved this much. A streamed read, which can resume, is
/// then given only [`READ_TIMEOUT`].
pub const MIN_PROGRESS_BYTES: u64 = 16 << 10;
/// How many times something may fail before the store is taken to be at fault: a call gives up, the
/// start-up test gives up, and the operator is warned. A request to slow down is not a failure, but
/// a rate falls once there have been more of those than this, beyond [`TOLERATED_REFUSALS`].
pub const MAX_FAILURES: u32 = 3;
/// The pause before a retry, for each failure so far. After a request to slow down or a conflict,
/// the pause begins at a tenth of this, and doubles up to six times.
pub const RETRY_BACKOFF: Duration = Duration::from_millis(50);
/// How long a call or a unit of work may queue and be retried while a request waits for it.
pub const MAX_REQUEST_WAIT: Duration = fraction(PROMISED_WAIT, 4, 5);
/// How long any other call may queue and be retried.
pub const MAX_BACKGROUND_WAIT: Duration = fraction(PROMISED_WAIT, 3, 2);

// A host must have time to repeat a renewal that is late.
const _: () = assert!(is_shorter(fraction(SLOW_CALL, 2, 1), LEASE_TERM));
// A request must hear that the bucket is overloaded before its own deadline passes.
const _: () = assert!(is_shorter(MAX_REQUEST_WAIT, REQUEST_DEADLINE));

// Going through a peer.

/// A direct write of a lease counts as late just before its holder sends the next, so that the next
/// goes through a peer too.
pub const DIRECT_WRITE_IS_LATE: Duration = fraction(SLOW_CALL, 19, 20);
/// Writes that take longer than this could not keep a lease live by themselves.
pub const DIRECT_WRITE_IS_USELESS: Duration = fraction(LEASE_TERM, 7, 5);
/// All calls go through a peer once only peers have got renewals through for this long. They go
/// directly again once no peer has for a term.
pub const DIVERT_AFTER: Duration = fraction(SLOW_CALL, 4, 5);
/// A streamed read goes through a peer in pieces of this size.
pub const RELAYED_PIECE_BYTES: u64 = 1 << 20;

// Sizes of calls.

/// A larger call is a transfer: its time depends on the link. A write of this kind is an upload, and
/// waits for a concurrency limit.
pub const TINY_CALL_BYTES: u64 = 16 << 10;
/// A larger transfer waits for a limit that the smaller ones do not, so that it holds up none of them.
pub const SMALL_CALL_BYTES: u64 = 512 << 10;
/// A larger write is never hedged.
pub const MAX_HEDGED_WRITE_BYTES: usize = 64 << 10;

// The health of the store.

/// The store has recovered once it has not failed a call, or asked the host to slow down, for this
/// long. The rate limit is then lifted.
pub const RECOVERY_TIME: Duration = Duration::from_secs(2);
/// The least time between two warnings about one kind of call.
pub const WARNING_INTERVAL: Duration = Duration::from_secs(30);

// The shares of the priority classes, in every limit.

/// While both classes queue, requests get this many calls or bytes for each that suspends get,
/// or creates. Flushes get as many bytes as requests.
pub const WAITING_PER_SUSPEND: u64 = 4;
/// The same for background work.
pub const WAITING_PER_BACKGROUND: u64 = 32;

// The limits on calls.

/// The most calls in flight in one priority class. Flushes and suspends get a quarter of this, and
/// requests get twice as many of a distant bucket. Each class may queue 8 times its own number or more.
pub const MAX_CALLS_IN_FLIGHT: usize = 256;
/// The requests to slow down, for each call that the store takes, which lower no rate.
pub const TOLERATED_REFUSALS: f64 = 0.2;
/// What a decrease leaves of a rate is the share of calls that were taken, but within these bounds. To
/// leave more would leave the store no room for a renewal.
pub const RATE_KEPT: (f64, f64) = (0.5, 0.7);
/// The rate limit is never cut below this many calls a second.
pub const MIN_CALLS_PER_S: f64 = 2.0;
/// A first decrease starts from at least this many calls a second, so that a few stray refusals
/// do not stall the next wake of a host that was idle.
pub const INITIAL_CALLS_PER_S: f64 = 200.0;
/// The time constant of the moving average of the host's own rate of calls.
pub const RATE_AVERAGE_S: f64 = 0.25;
/// While calls wait for the rate limit, it is worked out again at least this often. Unused tokens
/// are kept for as long, which makes up for a late timer.
pub const RATE_INTERVAL: Duration = Duration::from_millis(20);

// The adaptive concurrency limits on work.

/// The bounds of one adaptive concurrency limit, in the unit that its work is weighed in.
#[derive(Clone, Copy, Debug)]
pub struct Bounds {
    /// The latency to keep one unit of work within: several times its latency on an idle bucket.
    pub target: Duration,
    /// The lowest limit.
    pub min: u64,
    /// The limit before anything is known. Every host of a fleet may send this much at once.
    pub initial: u64,
    /// The highest limit.
    pub max: u64,
    /// Where a second limit begins, on how many units are in flight, if this work has one.
    pub initial_count: Option<usize>,
}

/// Transfers of one kind, in bytes. Their progress cannot always be seen, so they must stay far from
/// their timeout.
pub const TRANSFERS: Bounds = Bounds {
    target: SLOW_CALL,
    min: 1 << 20,
    initial: 16 << 20,
    max: 512 << 20,
    initial_count: None,
};
/// The reads of cold wakes, in bytes. A higher maximum would only take memory, and let the wakes
/// evict each other's chunks from a small cache.
pub const WAKES: Bounds = Bounds {
    target: Duration::from_millis(400),
    min: 1 << 20,
    initial: 4 << 20,
    max: 32 << 20,
    initial_count: Some(16),
};
/// Takeovers, which are counted. Each is four calls in a row.
pub const TAKEOVERS: Bounds =
    Bounds { target: SLOW_CALL, min: 4, initial: 32, max: 256, initial_count: None };
/// Creates, which are counted. Each is two writes in a row, with a read between them for a fork.
pub const CREATES: Bounds = Bounds {
    target: Duration::from_millis(400),
    min: 4,
    initial: 64,
    max: 384,
    initial_count: None,
};
/// How long a create may wait to be admitted. The rest of its time is for its writes, since one that
/// is still under way at the deadline leaves its client in doubt.
pub const MAX_CREATE_WAIT: Duration = fraction(MAX_REQUEST_WAIT, 1, 2);
/// This many units of work are admitted whatever they weigh, so that one which is stuck does not
/// block the rest. Only one upload is, while they may be holding up the lease.
pub const MIN_ADMITTED: usize = 2;
/// The time constant of the moving average of throughput, from which a wait is foretold.
pub const THROUGHPUT_AVERAGE: Duration = fraction(MAX_REQUEST_WAIT, 1, 4);
/// For this long after work has been shed, the host starts nothing that can be left out or put off.
pub const OVERLOAD_LASTS: Duration = fraction(MAX_REQUEST_WAIT, 1, 2);
/// A limit returns to its initial value after this long without work.
pub const IDLE_RESET: Duration = Duration::from_secs(5);
/// The targets are meant for a bucket whose small calls take this long at best. For a slower bucket
/// they grow in proportion, up to [`MAX_TARGET_SCALE`] times.
pub const NOMINAL_LATENCY: Duration = Duration::from_millis(40);
/// See [`NOMINAL_LATENCY`].
pub const MAX_TARGET_SCALE: f64 = 8.0;

// A transfer that meets its target must not time out.
const _: () = assert!(is_shorter(TRANSFERS.target, READ_TIMEOUT));

// Uploads give way to the lease.

/// A link is narrow if uploads add more than this to a renewal of the lease.
pub const MAX_LEASE_DELAY: Duration = fraction(SLOW_CALL, 2, 5);
/// When renewals have been late for half this long, uploads pause for up to this long.
pub const MAX_UPLOAD_PAUSE: Duration = MAX_REQUEST_WAIT;
/// A host that keeps a lease begins each burst of uploads with this limit.
pub const UNTRIED_LINK_BYTES: u64 = 4 << 20;
/// Over a narrow link, whoever can choose writes objects no larger than this.
pub const NARROW_LINK_OBJECT_BYTES: u64 = TRANSFERS.min;
/// A link is no longer narrow once it carries this much within its target.
pub const WIDE_LINK_BYTES: u64 = 8 << 20;
/// For how long a link that has been seen to be narrow, or to end at a queue, is taken to stay so.
pub const WORSE_LINK_LASTS: Duration = Duration::from_secs(300);
/// The same for one that has been seen to be quick, where to be wrong may cost the lease. So a link is
/// full once uploads have queued for it for this long.
pub const QUICK_LINK_LASTS: Duration = SLOW_CALL;

// The fixed limits on speculative work.

/// The most hedged reads in flight. If more reads than this are late the bucket is overloaded, and
/// second copies would make that worse.
pub const MAX_HEDGES: u64 = 32;
/// The most that a host prefetches in the background at one time.
pub const MAX_PREFETCH_BYTES: u64 = 1 << 30;

// Connections.

/// This is shorter than the kernel's first repeat of a SYN. A new attempt is as good as that
/// repeat, and an attempt that never connected is known to have had no effect.
pub const CONNECT_TIMEOUT: Duration = Duration::from_millis(900);
/// How often the name of the bucket's server is looked up, at most.
pub const LOOKUP_INTERVAL: Duration = Duration::from_secs(1);
/// How long a look-up is waited for, when there is an earlier answer to go by.
pub const LOOKUP_PATIENCE: Duration = Duration::from_millis(50);
/// How long an address still counts as the bucket's once answers leave it out.
pub const ADDRESS_MEMORY: Duration = Duration::from_secs(3600);
/// How many such addresses are kept for one name.
pub const MAX_KEPT_ADDRESSES: usize = 4096;
/// S3 closes a connection after about 20 idle seconds, and a write sent just then has no clear
/// answer. So the host closes it sooner.
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(15);
/// A call is signed with the wall clock while that is within this of the bucket's. S3 allows 15
/// minutes.
pub const MAX_SIGNING_SKEW: Duration = Duration::from_secs(60);

/// How often a credentials file is read, or a role's keys are checked for their age.
pub const KEYS_INTERVAL: Duration = Duration::from_secs(1);
/// What that interval grows to while the provider fails, or the bucket denies its keys.
pub const MAX_KEYS_INTERVAL: Duration = Duration::from_secs(10);
/// How long a provider has to give keys.
pub const KEYS_TIMEOUT: Duration = Duration::from_secs(10);
/// The longest credentials file, or answer from a provider.
pub const MAX_KEYS_BYTES: usize = 1 << 20;
/// How many idle connections a host keeps, over all of the store's servers.
pub const MAX_IDLE_CONNECTIONS: usize = MAX_CALLS_IN_FLIGHT / 2;
/// How many it keeps for each server at least, when a test spreads the bucket over many.
pub const MIN_IDLE_CONNECTIONS: usize = 4;
/// The size of a connection's buffer, which it keeps for life, and the most that is read of an
/// error's body.
pub const BUFFER_BYTES: usize = 32 << 10;
/// The progress of an upload is counted in pieces of this size.
pub const COUNTED_PIECE_BYTES: usize = 128 << 10;
/// The most that is read of a listing. A full page of the longest keys, all escaped, has less.
pub const MAX_DOCUMENT_BYTES: usize = 8 << 20;

// A lease call must learn that it could not connect before it is late, and so in doubt.
const _: () = assert!(is_shorter(CONNECT_TIMEOUT.saturating_add(LOOKUP_PATIENCE), SLOW_CALL));

/// How often an upload is read back from a store that ignores checksums, before its fate is unknown.
pub(crate) const READ_BACK_ATTEMPTS: u32 = 4;
