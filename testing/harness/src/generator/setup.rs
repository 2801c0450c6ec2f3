//! Making the load's machines, and checking and removing them afterwards.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant, SystemTime};

use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::entries::{Entries, OwnEntries};
use super::ledger::Ledger;
use super::machine::Machine;
use super::working_set::WorkingSet;
use super::workload::Workload;
use super::{LoadError, Progress};
use roost_client::probe::Work;
use roost_client::{self as client, Answer, CallError, Method, NewMachine, Request};

/// Creating a machine only waits for the bucket; filling one takes a process and megabytes.
const CREATES: Width = Width { per_host: 48, divisor: 1 };
const FILLS: Width = Width { per_host: 16, divisor: 8 };
const FILL_PAGES_PER_REQUEST: u64 = 16_384;
const PATIENCE: Duration = Duration::from_secs(120);

/// How many tasks run at once: so many for each host, up to a part of [`Workload::at_once`].
struct Width {
    per_host: usize,
    divisor: usize,
}

/// When the machines were created, by the wall clock so that several generators' spans can be joined.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Creation {
    /// Before the first create or fork was sent.
    pub from: SystemTime,
    /// After the last was acknowledged.
    pub to: SystemTime,
}

#[derive(Clone)]
pub(super) struct Setup {
    load: Arc<Workload>,
    entries: Entries,
    own_entries: Arc<OwnEntries>,
    progress: Arc<Progress>,
}

type Machines = Vec<Arc<Machine>>;

impl Setup {
    pub fn new(load: &Workload, entries: &Entries, progress: &Arc<Progress>) -> Self {
        let own_entries = Arc::new(OwnEntries::new(entries));
        Self {
            load: load.clone().into(),
            entries: entries.clone(),
            own_entries,
            progress: progress.clone(),
        }
    }

    /// Gives the parents and the machines, all of them filled and asleep.
    pub async fn make(&self) -> Result<(Machines, Machines, Creation), LoadError> {
        let load = &self.load;
        let parents = self.each("parents", FILLS, 0..load.parents, |setup, number| async move {
            let name = format!("{}-parent-{number}", setup.load.name_prefix);
            let parent = setup.create(name, false, setup.load.fill_mib > 0).await?;
            setup.fill(&parent).await?;
            Ok(parent)
        });
        let parents = parents.await?;
        let parent_of = |number: usize| {
            let parent = parents.get(number.checked_rem(parents.len())?);
            parent.filter(|_| !load.has_volume(number)).cloned()
        };
        let from = SystemTime::now();
        let plans =
            (0..load.machines).map(|number| (number, parent_of(number))).collect::<Vec<_>>();
        let machines =
            self.each("creating", CREATES, plans, |setup, (number, parent)| async move {
                let (load, name) = (&setup.load, format!("{}-{number}", setup.load.name_prefix));
                match parent {
                    Some(parent) => setup.fork(&parent, name).await,
                    // A fork cannot have a volume; and among forks there is no room for whole fills.
                    None => {
                        setup
                            .create(
                                name,
                                load.has_volume(number),
                                load.fill_mib > 0 && load.parents == 0,
                            )
                            .await
                    }
                }
            });
        let machines = machines.await?;
        let creation = Creation { from, to: SystemTime::now() };
        let empty = (0..load.machines).filter(|number| parent_of(*number).is_none());
        let empty: Machines = empty.map(|number| machines[number].clone()).collect();
        self.each(
            "filling",
            FILLS,
            empty,
            |setup, machine| async move { setup.fill(&machine).await },
        )
        .await?;
        // A filled machine starts in its host's cache. One fork's wake does that for all its kin there.
        // They go in the map's random order, which spreads them over the hosts and the parents.
        let forks = (0..load.machines).filter(|number| parent_of(*number).is_some());
        let kin = |fork: usize| (machines[fork].state.lock().owner.clone(), fork % parents.len());
        let firsts: HashMap<_, _> = forks.map(|fork| (kin(fork), machines[fork].clone())).collect();
        self.each("caching", FILLS, firsts.into_values(), |setup, machine| async move {
            setup.cycle(&machine).await
        })
        .await?;
        if load.age_wakes > 0 {
            self.each("ageing", FILLS, machines.clone(), Self::age).await?;
        }
        Ok((parents, machines, creation))
    }

    /// Reads back the disks of every machine that may have written to one.
    pub async fn audit(&self, machines: &[Arc<Machine>]) -> Result<(), LoadError> {
        let has_disks = |machine: &&Arc<Machine>| {
            self.load.disk_write_share > 0.0 || machine.state.lock().working_set.has_volume()
        };
        let machines: Machines = machines.iter().filter(has_disks).cloned().collect();
        let audits = self.each("auditing", FILLS, machines, |setup, machine| async move {
            let read = machine.state.lock().working_set.disks().collect();
            setup.work(&machine, Work { read, write: Vec::new() }).await
        });
        audits.await.map(drop)
    }

    pub async fn remove(&self, machines: Machines) -> Result<(), LoadError> {
        let removals = self.each("removing", CREATES, machines, |setup, machine| async move {
            let has_volume = machine.state.lock().working_set.has_volume();
            for kind in ["machines"].into_iter().chain(has_volume.then_some("volumes")) {
                let request = Request::api(Method::DELETE, format!("/v1/{kind}/{}", machine.name));
                setup.call(request, Some(404)).await?;
            }
            Ok(())
        });
        removals.await.map(drop)
    }

    async fn create(
        &self,
        name: String,
        has_volume: bool,
        in_fill: bool,
    ) -> Result<Arc<Machine>, LoadError> {
        if has_volume {
            let volume = json!({ "name": name, "size_mib": 64 });
            self.call(Request::api(Method::POST, "/v1/volumes").json(&volume), Some(409)).await?;
        }
        let machine = NewMachine {
            memory_mib: Some(self.load.memory_mib),
            idle_timeout_ms: Some(self.load.idle_timeout.as_millis() as u64),
            volume: has_volume.then(|| name.clone()),
            ..NewMachine::named(&name)
        };
        let owner = self.place(Request::api(Method::POST, "/v1/machines").json(&machine)).await?;
        let working_set = WorkingSet::new(&self.load, in_fill, has_volume, &mut rand::rng());
        let ledger = Ledger::new(&name);
        Ok(Machine::new(name, owner, working_set, ledger).into())
    }

    async fn fork(&self, parent: &Machine, name: String) -> Result<Arc<Machine>, LoadError> {
        let fork = Request::api(Method::POST, format!("/v1/machines/{}/fork", parent.name));
        let owner = self.place(fork.json(&json!({ "name": name }))).await?;
        let parent = parent.state.lock();
        let working_set = parent.working_set.clone();
        let ledger = parent.ledger.fork(&name);
        Ok(Machine::new(name, owner, working_set, ledger).into())
    }

    async fn fill(&self, machine: &Machine) -> Result<(), LoadError> {
        let writes = machine.state.lock().working_set.fill(&self.load, FILL_PAGES_PER_REQUEST);
        for writes in writes.chunks((FILL_PAGES_PER_REQUEST / writes[0].count).max(1) as usize) {
            self.work(machine, Work { read: Vec::new(), write: writes.to_vec() }).await?;
        }
        self.suspend(machine).await?;
        // Or the last thing that its host saw it do would be the fill, which no wake resembles.
        self.cycle(machine).await?;
        machine.state.lock().ledger.suspended();
        Ok(())
    }

    async fn age(self, machine: Arc<Machine>) -> Result<(), LoadError> {
        for _ in 0..self.load.age_wakes {
            self.cycle(&machine).await?;
        }
        Ok(())
    }

    async fn cycle(&self, machine: &Machine) -> Result<(), LoadError> {
        self.work(machine, machine.plan(&self.load, true)).await?;
        self.suspend(machine).await
    }

    async fn work(&self, machine: &Machine, work: Work) -> Result<(), LoadError> {
        let mut exchange =
            machine.exchange(work, &self.own_entries, Instant::now(), PATIENCE).await;
        if exchange.served.is_some() {
            return Ok(());
        }
        let wrong = machine.state.lock().findings.examples.last().cloned();
        let why =
            wrong.or(exchange.refusals.pop().map(|refusal| refusal.label)).unwrap_or_default();
        Err(LoadError::NotServed { machine: machine.name.clone(), why })
    }

    async fn suspend(&self, machine: &Machine) -> Result<(), LoadError> {
        let path = format!("/v1/machines/{}/suspend", machine.name);
        self.call(Request::api(Method::POST, path), None).await.map(drop)
    }

    /// Sends a create or a fork, made safe to retry. Gives the host that the machine was placed on.
    async fn place(&self, request: Request) -> Result<Option<String>, LoadError> {
        let request = request.header("idempotency-key", format!("{:032x}", rand::random::<u128>()));
        let answer = self.call(request, None).await?;
        Ok(answer.json::<client::Machine>().ok().and_then(|machine| machine.host))
    }

    /// Retries a call. On a retry, the status `done_before` means that an earlier try took effect.
    async fn call(&self, request: Request, done_before: Option<u16>) -> Result<Answer, LoadError> {
        let (started, mut retried) = (Instant::now(), false);
        loop {
            let error: CallError = match self.entries.any().call(&request).await {
                Ok(answer) => return Ok(answer),
                Err(CallError::Refused(answer))
                    if retried && done_before == Some(answer.status.as_u16()) =>
                {
                    return Ok(*answer);
                }
                Err(error) => error,
            };
            if !error.is_retryable() || started.elapsed() > PATIENCE {
                return Err(LoadError::Call {
                    call: format!("{} {}", request.method, request.path),
                    error,
                });
            }
            self.progress.refused.fetch_add(1, Relaxed);
            retried = true;
            tokio::time::sleep(Duration::from_millis(rand::random_range(100..500))).await;
        }
    }

    /// Runs `task` on every item, many at once and on all cores; the results keep the items' order.
    async fn each<I, T, F>(
        &self,
        stage: &'static str,
        width: Width,
        items: impl IntoIterator<Item = I>,
        task: impl Fn(Self, I) -> F,
    ) -> Result<Vec<T>, LoadError>
    where
        T: Send + 'static,
        F: Future<Output = Result<T, LoadError>> + Send + 'static,
    {
        let tasks: Vec<_> =
            items.into_iter().map(|item| task(self.clone(), item)).enumerate().collect();
        self.progress.begin(stage, tasks.len() as u64);
        let mut results: Vec<(usize, T)> = stream::iter(tasks)
            .map(|(nth, task)| async move {
                let task = tokio_util::task::AbortOnDropHandle::new(tokio::spawn(task));
                let result = task.await.map_err(std::io::Error::other)??;
                self.progress.done.fetch_add(1, Relaxed);
                Ok::<_, LoadError>((nth, result))
            })
            .buffer_unordered(
                (width.per_host * self.entries.all().len())
                    .min(self.load.at_once.div_ceil(width.divisor)),
            )
            .try_collect()
            .await?;
        results.sort_by_key(|(nth, _)| *nth);
        Ok(results.into_iter().map(|(_, result)| result).collect())
    }
}
