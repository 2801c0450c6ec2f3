//! The reference load: an open loop of requests to `probe` machines, with every answer checked.
//!
//! To keep a record of all that it sends and gets, give it clients that have an
//! [`Observer`](roost_client::Observer).

mod entries;
mod lane;
mod ledger;
mod machine;
mod picker;
mod setup;
mod story;
mod tally;
mod timeline;
mod timer;
mod working_set;
mod workload;

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use futures::future::join_all;
use parking_lot::Mutex;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
pub use tokio_util::sync::CancellationToken;

pub use entries::Entries;
use lane::Lane;
use machine::Machine;
use picker::Picker;
use roost_client::{CallError, Client};
pub use setup::Creation;
use setup::Setup;
pub use story::{Story, Trouble};
pub use tally::{Findings, Intent, Sample, Served, Setback, Tally};
pub use timeline::{Seconds, Timeline};
pub use workload::Workload;

/// Why a load could not be made or run. A wrong answer is not an error but one of the [`Findings`].
#[derive(Debug, thiserror::Error)]
pub enum LoadError {
    /// The workload asks for what cannot be.
    #[error("an impossible load: {0}")]
    Impossible(&'static str),
    /// The API refused for good, or for too long.
    #[error("{call} failed: {error}")]
    Call {
        /// Its method and path.
        call: String,
        /// The last error.
        error: CallError,
    },
    /// A machine did not answer outside the load proper.
    #[error("{machine} was not served: {why}")]
    NotServed {
        /// The machine.
        machine: String,
        /// The last refusal.
        why: String,
    },
    /// The generator could not have a thread or a timer.
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// When a run sends.
#[derive(Clone, Copy, Debug)]
pub struct Schedule {
    /// When the first request may be due.
    pub start: Instant,
    /// For this long, requests are checked but not measured.
    pub warm_up: Duration,
    /// Then for this long they are measured.
    pub duration: Duration,
    /// Halfway through that, this many more sleeping machines are asked for in one instant.
    pub herd: usize,
}

impl Schedule {
    /// The end of the warm-up.
    pub fn measured_from(&self) -> Instant {
        self.start + self.warm_up
    }

    /// When the last request may be due.
    pub fn end(&self) -> Instant {
        self.measured_from() + self.duration
    }
}

/// How far the generator has come, for whoever shows it.
#[derive(Debug, Default)]
pub struct Progress {
    stage: Mutex<(&'static str, u64)>,
    done: AtomicU64,
    refused: AtomicU64,
}

impl Progress {
    /// The present stage, how many steps it has done, and how many it has.
    pub fn stage(&self) -> (&'static str, u64, u64) {
        let (stage, total) = *self.stage.lock();
        (stage, self.done.load(Relaxed), total)
    }

    /// How many attempts in this stage were not served.
    pub fn refused(&self) -> u64 {
        self.refused.load(Relaxed)
    }

    /// Starts a stage of `total` steps.
    pub fn begin(&self, stage: &'static str, total: u64) {
        self.done.store(0, Relaxed);
        self.refused.store(0, Relaxed);
        *self.stage.lock() = (stage, total);
    }
}

struct Shared {
    load: Workload,
    entries: Entries,
    entry_names: HashMap<SocketAddr, String>,
    machines: Vec<Arc<Machine>>,
    parents: Vec<Arc<Machine>>,
    picker: Mutex<Picker>,
    progress: Arc<Progress>,
    creation: Creation,
    timeline: OnceLock<Arc<Timeline>>,
}

/// A load whose machines exist. Clones are the same load.
#[derive(Clone)]
pub struct Generator(Arc<Shared>);

impl Generator {
    /// Creates the machines, fills them and puts them to sleep.
    pub async fn prepare(load: Workload, entries: Entries) -> Result<Self, LoadError> {
        Self::prepare_showing(load, entries, Arc::default()).await
    }

    /// [`Generator::prepare`], keeping `progress` up to date from now on.
    pub async fn prepare_showing(
        load: Workload,
        entries: Entries,
        progress: Arc<Progress>,
    ) -> Result<Self, LoadError> {
        if let Some(problem) = load.problem() {
            return Err(LoadError::Impossible(problem));
        }
        let maximum = getrlimit(Resource::Nofile).maximum;
        setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })
            .map_err(io::Error::from)?;
        let (parents, machines, creation) = Setup::new(&load, &entries, &progress).make().await?;
        let name =
            |entry: Client| async move { Some((entry.addr(), entry.hosts().await.ok()?.own)) };
        let entry_names = join_all(entries.all().to_vec().into_iter().map(name)).await;
        let entry_names = entry_names.into_iter().flatten().collect();
        let picker = Mutex::new(Picker::new(&load, Instant::now()));
        let shared = Shared {
            load,
            entries,
            entry_names,
            machines,
            parents,
            picker,
            progress,
            creation,
            timeline: OnceLock::new(),
        };
        Ok(Self(shared.into()))
    }

    /// The machines' names, the most often woken first. A machine's volume has its name too.
    pub fn machines(&self) -> Vec<String> {
        self.0.machines.iter().map(|machine| machine.name.clone()).collect()
    }

    /// When they were created.
    pub fn creation(&self) -> Creation {
        self.0.creation
    }

    /// The load second by second, from the first call of this on. Whoever asks must keep taking it.
    pub fn timeline(&self) -> Arc<Timeline> {
        self.0.timeline.get_or_init(Arc::default).clone()
    }

    /// Sends the load from now, for `duration` or until `stop`, through whatever faults there are;
    /// then waits for the requests in flight. It may be called again.
    pub async fn run(
        &self,
        duration: Duration,
        stop: CancellationToken,
    ) -> Result<Tally, LoadError> {
        let schedule =
            Schedule { start: Instant::now(), warm_up: Duration::ZERO, duration, herd: 0 };
        self.run_to(schedule, stop).await
    }

    /// [`Generator::run`] to a schedule.
    pub async fn run_to(
        &self,
        schedule: Schedule,
        stop: CancellationToken,
    ) -> Result<Tally, LoadError> {
        let Shared { load, progress, .. } = &*self.0;
        let seconds = (schedule.warm_up + schedule.duration).as_secs_f64();
        progress.begin("load", (seconds * load.requests_per_s) as u64 + schedule.herd as u64);
        let stop = stop.child_token();
        let _stop_if_dropped = stop.drop_guard_ref();
        let mut lanes = Vec::new();
        for lane in 0..load.threads {
            let schedule = Schedule { herd: (schedule.herd + lane) / load.threads, ..schedule };
            let (shared, stop, (done, tally)) =
                (self.0.clone(), stop.clone(), tokio::sync::oneshot::channel());
            let thread = std::thread::Builder::new().name(format!("lane-{lane}"));
            thread.spawn(move || done.send(Lane::run(shared, schedule, &stop)).is_ok())?;
            lanes.push(tally);
        }
        let mut tally = Tally::default();
        for lane in lanes {
            tally.merge(lane.await.map_err(io::Error::other)??);
        }
        Ok(tally)
    }

    /// Reads back every volume and root disk that the load wrote to, which the load itself may not do.
    pub async fn audit(&self) -> Result<(), LoadError> {
        self.setup().audit(&self.0.machines).await
    }

    /// The verdicts on every answer so far.
    pub fn findings(&self) -> Findings {
        let mut findings = Findings::default();
        for machine in self.0.parents.iter().chain(&self.0.machines) {
            findings.merge(machine.state.lock().findings.clone());
        }
        findings
    }

    /// Deletes the machines and their volumes.
    pub async fn remove(self) -> Result<(), LoadError> {
        self.setup().remove([&self.0.machines[..], &self.0.parents[..]].concat()).await
    }

    fn setup(&self) -> Setup {
        Setup::new(&self.0.load, &self.0.entries, &self.0.progress)
    }
}
