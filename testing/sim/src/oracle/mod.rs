//! Sees every write to the bucket, all that guests do and all that clients are told, and checks
//! each against the promises as it happens. Promises are named as in `docs/promises.md`.
//!
//! | module | checks |
//! | --- | --- |
//! | `leases` | that no living host loses its lease, whatever its peers or an outage do |
//! | `logs` | that each log is one chain, and that nothing needed is deleted |
//! | `epoch_state` | that what is committed, resumed and answered is a lawful state of the machine |
//! | `flushes` | that a root disk's writes are flushed in a minute |
//! | `paused` | that a frozen guest is only a cache, and ends with its epoch |
//! | `superseded` | that a guest whose machine is taken from a living host is kept |
//! | `projects` | that nothing outlives its project, or passes a quota |
//! | `calls`, `replies` | that what clients are told is what happened |

mod calls;
mod epoch_state;
mod files;
mod flushes;
mod fork_sets;
mod leases;
mod logs;
mod paused;
mod projects;
mod reader;
mod replies;
mod superseded;
mod troubles;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::Range;
use std::time::Duration;

use roost_chunks::PackId;
use roost_store::MemoryBackend;
use roost_types::{Epoch, IncarnationId, Kind, LogName, Name};
use tokio_util::sync::CancellationToken;

pub use self::calls::CallId;
pub use self::epoch_state::{GuestId, Moment};
pub(crate) use self::leases::{Hindrance, run_of};
pub use self::troubles::Trouble;
use crate::executor::{Executor, ProcessId};
use crate::versions::{Version, Versions};
use crate::world::Setup;

/// The promises that overload can break without making any answer wrong. A measured run goes on
/// when they are broken, since it is there to count how often.
const MEASURED_PROMISES: [&str; 4] =
    ["all-answer", "answer-in-time", "back-only-on-crash", "no-false-takeover"];

/// The promises that rest on the rate of hosts' clocks. Those about stored data do not.
const CLOCKED_PROMISES: [&str; 4] =
    ["answer-in-time", "delivery", "epoch-order", "no-false-takeover"];

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    /// Which.
    pub promise: &'static str,
    /// When, in true time.
    pub at: Duration,
    /// What was seen.
    pub what: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} broken at {:.3} s: {}", self.promise, self.at.as_secs_f64(), self.what)
    }
}

/// Reports that a promise is broken unless a condition holds.
macro_rules! demand {
    ($oracle:expr, $holds:expr, $promise:expr, $($what:tt)+) => {
        if !$holds {
            let what = format!($($what)+);
            $oracle.report($promise, what);
        }
    };
}
pub(crate) use demand;

/// What knows everything.
pub struct Oracle {
    pub(crate) versions: Versions,
    pub(crate) troubles: troubles::Troubles,
    /// Cancelled at the first violation.
    pub(crate) broken: CancellationToken,
    violation: std::cell::OnceCell<Violation>,
    counts: BTreeMap<&'static str, u64>,
    executor: Executor,
    reader: reader::Reader,
    is_crowded: bool,
    is_measured: bool,
    has_wrong_clocks: bool,
    flushes_memory: bool,
    has_large_guests: bool,
    /// When each version of memory was made.
    memory_made_at: BTreeMap<Version, Duration>,
    /// The last capture of each version of a machine's memory.
    captures: BTreeMap<(Name, Version), epoch_state::Capture>,
    /// Of each host.
    slots: usize,
    ride_out: roost_fence::lease::RideOut,
    has_relays: bool,
    leases: BTreeMap<IncarnationId, leases::Seen>,
    hindered_lease_calls: BTreeMap<ProcessId, Vec<(Duration, Hindrance)>>,
    /// Whose link each write of a lease has waited for, and when.
    lease_writes_on_links: Vec<(ProcessId, Range<Duration>)>,
    ended_hosts: BTreeSet<ProcessId>,
    /// The entries that extended each log, in order.
    logs: BTreeMap<LogName, Vec<logs::Commit>>,
    commits: u64,
    /// The logs' objects that exist, and whether each was there when its entry was committed.
    objects: BTreeMap<PackId, bool>,
    chunks_read: BTreeSet<LogName>,
    epoch_states: BTreeMap<(Name, Epoch), epoch_state::EpochState>,
    guests: Vec<epoch_state::Birthplace>,
    /// The guests that are frozen, and have not been killed.
    frozen: BTreeSet<GuestId>,
    taken: BTreeMap<(Name, Epoch), superseded::Taken>,
    /// The latest epoch of each name that a client can have seen anything of.
    seen: BTreeMap<Name, Epoch>,
    ledger: calls::Ledger,
    projects: projects::Records,
}

impl Oracle {
    pub(crate) fn new(executor: Executor, store: MemoryBackend, setup: &Setup) -> Self {
        Self {
            versions: Versions::default(),
            troubles: troubles::Troubles::default(),
            broken: CancellationToken::new(),
            violation: std::cell::OnceCell::new(),
            counts: BTreeMap::new(),
            executor,
            reader: reader::Reader::new(store),
            is_crowded: setup.is_crowded,
            is_measured: setup.is_measured,
            has_wrong_clocks: setup.has_wrong_clocks(),
            flushes_memory: setup.flushes_memory,
            has_large_guests: setup.has_large_guests,
            memory_made_at: BTreeMap::new(),
            captures: BTreeMap::new(),
            slots: setup.slots as usize,
            ride_out: setup.ride_outs(),
            has_relays: setup.has_relays,
            leases: BTreeMap::new(),
            hindered_lease_calls: BTreeMap::new(),
            lease_writes_on_links: Vec::new(),
            ended_hosts: BTreeSet::new(),
            logs: BTreeMap::new(),
            commits: 0,
            objects: BTreeMap::new(),
            chunks_read: BTreeSet::new(),
            epoch_states: BTreeMap::new(),
            guests: Vec::new(),
            frozen: BTreeSet::new(),
            taken: BTreeMap::new(),
            seen: BTreeMap::new(),
            ledger: calls::Ledger::default(),
            projects: BTreeMap::new(),
        }
    }

    fn now(&self) -> Duration {
        self.executor.now()
    }

    fn unix_time_ms(&self) -> u64 {
        crate::executor::START_UNIX_MS + self.now().as_millis() as u64
    }

    /// Ends the simulation with a broken promise.
    pub fn report(&self, promise: &'static str, what: String) {
        if self.is_measured && MEASURED_PROMISES.contains(&promise)
            || self.has_wrong_clocks && CLOCKED_PROMISES.contains(&promise)
        {
            return;
        }
        tracing::error!(promise, "BROKEN: {what}");
        self.violation.get_or_init(|| Violation { promise, at: self.now(), what });
        self.broken.cancel();
    }

    pub(crate) fn count(&mut self, what: &'static str) {
        self.add(what, 1);
    }

    pub(crate) fn add(&mut self, what: &'static str, amount: u64) {
        *self.counts.entry(what).or_default() += amount;
    }

    /// How often something of note has happened so far.
    pub fn counted(&self, what: &str) -> u64 {
        self.counts.get(what).copied().unwrap_or(0)
    }

    pub(crate) fn conclude(&mut self) -> (Option<Violation>, BTreeMap<&'static str, u64>) {
        self.living(Kind::Machine).for_each(|(name, _)| self.demand_timely_flush(name));
        (self.violation.get().cloned(), self.counts.clone())
    }

    pub(crate) fn was_put(&mut self, key: &str, bytes: u64, writer: ProcessId) {
        if let Some(incarnation) = run_of(key) {
            return self.lease_was_put(incarnation, writer);
        }
        if let Some(Ok(name)) = key.strip_prefix(roost_fence::project::PREFIX).map(str::parse) {
            self.project_was_put(name);
        }
        match PackId::parse(key) {
            Some(pack) => self.object_was_put(pack, bytes, writer),
            None => tracing::debug!(key, writer = writer.0, "put"),
        }
    }

    pub(crate) fn was_deleted(&mut self, key: &str, deleter: ProcessId) {
        tracing::debug!(key, deleter = deleter.0, "deleted");
        if let Some(incarnation) = run_of(key) {
            self.lease_was_deleted(incarnation);
        } else if let Some(pack) = PackId::parse(key) {
            self.object_was_deleted(&pack);
        }
    }

    pub(crate) fn chunks_were_read(&mut self, key: &str) {
        self.chunks_read.extend(PackId::parse(key).map(|pack| pack.log));
        self.count("reads of chunks");
    }

    /// The logs whose chunks have been read since this was last asked.
    pub fn take_chunk_reads(&mut self) -> BTreeSet<LogName> {
        std::mem::take(&mut self.chunks_read)
    }
}
