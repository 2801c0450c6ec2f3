//! Keeping projects within their quotas, with no leader to count.
//!
//! Before a call makes or enlarges anything, it reserves room in the project's record with a
//! conditional write, and afterwards it settles that reservation. So hosts that cannot hear each other
//! still take turns. A host writes for all of a project's waiting calls at once.
//!
//! A delete writes nothing there, so no crash can lose a release. Instead, a host that finds no room
//! checks accounts against their logs. It reads those after the record, and writes the record only if
//! that is unchanged, so it cannot drop an account that a call has used meanwhile.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;

use futures::future::try_join_all;
use parking_lot::Mutex;
use roost_fence::project::{Project, ProjectLife, Reservation, Stage};
use roost_fence::record::State;
use roost_gossip::Query;
use roost_store::Class;
use roost_types::tuning::{REQUEST_DEADLINE, SHORT_PAUSE};
use roost_types::{Code, Error, Instant, Kind, LogName, Name, Result, Row, Value};
use tokio::sync::oneshot;

use super::ledger::{Totals, Want, end_call, ledger_of, settle, with_accounts};
use super::{Node, no_project};
use crate::tuning::api::{MAX_QUEUED_RESERVATIONS, PROJECT_READS_AT_ONCE, RESERVATION_LASTS};
use crate::tuning::reconcile::ROWS_PER_PAGE;

/// The changes that wait for each project's record. A project is here while a task is writing them.
pub(super) type Queues = Mutex<BTreeMap<Name, Vec<Change>>>;

pub(super) struct Change {
    step: Step,
    want: Arc<Want>,
    reservation: Reservation,
    done: oneshot::Sender<Result<Seen>>,
}

#[derive(Clone, Copy, PartialEq)]
enum Step {
    Reserve,
    Settle,
    /// Drops the reservation of a call that has had no effect.
    Release,
}

/// Room that a call has reserved ahead of its forks, so that none is refused after its parent has been saved.
pub(in crate::api) struct Reserved {
    project: Name,
    life: Option<ProjectLife>,
    /// For each fork.
    memory_mib: u32,
    /// For its copy of a volume.
    copy_mib: u32,
    /// A parent's save may outlast the reservation, so a fork that begins after this reserves for itself.
    until: Instant,
}

impl Reserved {
    fn covers(&self, project: &Name, kind: Kind, mib: u32, now: Instant) -> bool {
        let most = if kind == Kind::Volume { self.copy_mib } else { self.memory_mib };
        self.project == *project && mib <= most && now < self.until
    }
}

/// What a project's record has shown.
#[derive(Clone, Copy, Default)]
struct Seen {
    life: ProjectLife,
    exists: bool,
    keeps_ledger: bool,
}

#[roost_types::boxed]
impl Node {
    /// Runs `work`, which gives each of `names` a size of `mib`, unless `project` has no room for that.
    /// It is told the life of the project that has the room. Its births, if any, are made for `call`.
    pub(in crate::api) async fn within_quotas<T, F: Future<Output = Result<T>>>(
        &self,
        project: Option<&Name>,
        (kind, names, mib): (Kind, &[Name], u32),
        call: u32,
        work: impl FnOnce(Option<ProjectLife>) -> F,
        is_certain: impl FnOnce(&T) -> bool,
    ) -> Result<T> {
        let Some(project) = project.filter(|_| mib > 0) else { return work(None).await };
        if let Some(reserved) = &self.reserved
            && reserved.covers(project, kind, mib, self.env().now())
        {
            return work(reserved.life).await;
        }
        let (want, reservation) =
            (Arc::new(Want { kind, names: names.into(), mib }), self.reservation(mib, call));
        let change = |step| self.change_ledger(project, step, want.clone(), reservation);
        let seen = change(Step::Reserve).await?;
        let outcome = async { work(self.life_to_act_in(project, seen).await?).await }.await;
        let step = match &outcome {
            _ if !seen.keeps_ledger => return outcome,
            Ok(done) if is_certain(done) => Step::Settle,
            Err(error) if error.code != Code::Interrupted => Step::Release,
            // What may yet land keeps its room until the reservation expires.
            _ => return outcome,
        };
        // If this fails, the reservation expires.
        drop(change(step).await);
        outcome
    }

    /// A handle for work within [`Node::within_quotas`], which has just reserved so much in this `life` of `project`.
    pub(in crate::api) fn having_reserved(
        &self,
        project: Option<&Name>,
        life: Option<ProjectLife>,
        (memory_mib, copy_mib): (u32, u32),
    ) -> Self {
        let until = self.env().now() + REQUEST_DEADLINE;
        let reserved =
            project.cloned().map(|project| Reserved { project, life, memory_mib, copy_mib, until });
        Self { reserved: reserved.map(Arc::new), ..self.clone() }
    }

    /// Refuses a call that would store more for a `project` which has reached its quota of storage.
    pub async fn check_storage(&self, project: Option<&Name>) -> Result<()> {
        let Some(project) = project else { return Ok(()) };
        let want = Arc::new(Want { kind: Kind::Machine, names: Vec::new(), mib: 0 });
        let seen = self.change_ledger(project, Step::Reserve, want, self.reservation(0, 0)).await?;
        self.life_to_act_in(project, seen).await.map(drop)
    }

    /// Refuses a project's call that began in an earlier project than the one that it has now `seen`.
    ///
    /// Others can only fork a project's machine, which is found to live after this, and so keeps its project.
    /// If it was imported, that project may have yet to be made again.
    async fn life_to_act_in(&self, project: &Name, seen: Seen) -> Result<Option<ProjectLife>> {
        if self.project.is_some() && !seen.exists {
            return Err(no_project(project));
        }
        Box::pin(self.check_token_is_of(seen.life)).await?;
        Ok(seen.exists.then_some(seen.life))
    }

    fn reservation(&self, mib: u32, call: u32) -> Reservation {
        let until_unix_ms = self.unix_time_ms() + RESERVATION_LASTS.as_millis() as u64;
        Reservation { call: self.env().random() << 32 | u64::from(call), mib, until_unix_ms }
    }

    async fn change_ledger(
        &self,
        project: &Name,
        step: Step,
        want: Arc<Want>,
        reservation: Reservation,
    ) -> Result<Seen> {
        let (done, outcome) = oneshot::channel();
        let change = Change { step, want, reservation, done };
        match self.state.projects.queues.lock().entry(project.clone()) {
            Entry::Occupied(queue)
                if step == Step::Reserve && queue.get().len() >= MAX_QUEUED_RESERVATIONS =>
            {
                let why = format!("too many calls wait for the quotas of project {project}");
                return Err(Code::Overloaded.because(why));
            }
            Entry::Occupied(mut queue) => queue.get_mut().push(change),
            Entry::Vacant(free) => {
                free.insert(vec![change]);
                let node = Self { call: None, token: None, ..self.clone() }
                    .for_project(Some(project.clone()));
                self.env().spawn(node.write_changes(project.clone()));
            }
        }
        self.in_time(async { outcome.await.map_err(|it| Code::Unavailable.because(it))? }).await
    }

    async fn write_changes(self, name: Name) {
        let mut batch = Vec::<Change>::new();
        loop {
            {
                let (mut queues, now_unix_ms) =
                    (self.state.projects.queues.lock(), self.unix_time_ms());
                batch.append(queues.get_mut(&name).expect("only this task removes it"));
                batch.retain(|change| now_unix_ms < change.reservation.until_unix_ms);
                if batch.is_empty() {
                    queues.remove(&name);
                    return;
                }
            }
            // A write with no clear answer may have reserved room for a caller that has given up since.
            for change in
                batch.iter_mut().filter(|it| it.step == Step::Reserve && it.done.is_closed())
            {
                change.step = Step::Release;
            }
            let outcomes = match self.in_time(self.try_changes(&name, &batch)).await {
                Ok(outcomes) => outcomes,
                Err(error) if error.code == Code::Damaged => vec![Err(error); batch.len()],
                Err(_) => {
                    self.env().sleep(self.env().jitter(SHORT_PAUSE)).await;
                    continue;
                }
            };
            for (change, outcome) in std::mem::take(&mut batch).into_iter().zip(outcomes) {
                if change.step == Step::Reserve && change.done.is_closed() {
                    batch.push(change);
                } else {
                    drop(change.done.send(outcome));
                }
            }
        }
    }

    /// Reads the project's record, and writes it back with the changes for which there is room.
    async fn try_changes(&self, name: &Name, batch: &[Change]) -> Result<Vec<Result<Seen>>> {
        let fence = self.local().fence.clone();
        let (stored, etag) = match fence.read_project(name, Class::Waiting).await? {
            Some((it, _)) if it.stage == Stage::Closing => {
                return Ok(vec![Err(no_project(name)); batch.len()]);
            }
            Some((it, etag)) if it.stage == Stage::Open && it.quotas.need_ledgers() => (it, etag),
            other => {
                let seen = other.map_or_else(Seen::default, |(it, _)| Seen {
                    life: it.life(),
                    exists: it.stage == Stage::Open,
                    keeps_ledger: false,
                });
                return Ok(vec![Ok(seen); batch.len()]);
            }
        };
        let seen = Seen { life: stored.life(), exists: true, keeps_ledger: true };
        let (mut project, mut doubted, mut saved_mib) = (stored.clone(), Vec::new(), 0);
        for Change { step, want, reservation, .. } in
            batch.iter().filter(|it| it.step != Step::Reserve)
        {
            end_call(&mut project, want, reservation.call, *step == Step::Settle);
        }
        if batch.iter().any(|it| it.step == Step::Reserve) {
            let node = self.clone();
            (project, doubted) =
                self.env().offload(move || node.compare_with_replica(project)).await;
            if project.quotas.stored_mib.is_some() {
                saved_mib = self.saved_bytes(name).await? >> 20;
            }
        }
        // A name that has an account needs no more room, but what it was opened for may have been deleted.
        let wants =
            Vec::from_iter(batch.iter().filter(|it| it.step == Step::Reserve).map(|it| &*it.want));
        let wanted: usize = wants.iter().map(|it| it.names.len()).sum();
        let reused = with_accounts(&mut project, &wants);
        self.check_accounts(&mut project, reused).await?;
        // Checks are also made while there is room, and outnumber the new names. Otherwise a ledger far
        // below its quota would only grow.
        let mut is_check_due = doubted.len() > PROJECT_READS_AT_ONCE;
        loop {
            if is_check_due {
                let some =
                    doubted.split_off(doubted.len().saturating_sub(PROJECT_READS_AT_ONCE + wanted));
                self.check_accounts(&mut project, some).await?;
            }
            let (mut next, mut totals) = (project.clone(), Totals::of(&project, saved_mib));
            let outcomes = Vec::from_iter(batch.iter().map(|it| match it.step {
                Step::Reserve => {
                    totals.reserve((name, &mut next), &it.want, it.reservation).map(|()| seen)
                }
                Step::Settle | Step::Release => Ok(seen),
            }));
            is_check_due = !doubted.is_empty() && outcomes.iter().any(Result::is_err);
            if !is_check_due {
                if next != stored {
                    let written = fence.project(name, Class::Waiting).write(next, Some(etag)).await;
                    written.map_err(|it| Code::Unavailable.because(it))?;
                }
                return Ok(outcomes);
            }
        }
    }

    /// Adds what the replica has and the ledger lacks: what was imported, or made before there was a
    /// quota. Also returns the accounts that may be too high. In a small ledger that is all of them, so
    /// that a delete counts at once even on a host that has not heard of it.
    fn compare_with_replica(&self, mut project: Project) -> (Project, Vec<LogName>) {
        let machines = self
            .host
            .gossip
            .search(Query { project: self.project.clone(), ..Query::default() }, None);
        let page_after =
            |after: Option<&Name>| self.rows_in_space(Kind::Volume, after, ROWS_PER_PAGE);
        let pages = std::iter::successors(Some(page_after(None)), |it| {
            Some(page_after(Some(it.last()?.name())))
        });
        let sized = |row: Row| Some((self.size_in(&row)?, row.key)).map(|(mib, log)| (log, mib));
        let shown = BTreeMap::from_iter(machines.chain(pages.flatten()).filter_map(sized));
        for (log, &mib) in &shown {
            let account = ledger_of(&mut project, log.kind).entry(log.name.clone()).or_default();
            account.mib = account.mib.max(mib);
        }
        let is_small = project.machines.len() + project.volumes.len() <= PROJECT_READS_AT_ONCE;
        let (mut doubted, now_unix_ms) = (Vec::new(), self.unix_time_ms());
        for kind in [Kind::Volume, Kind::Machine] {
            for (name, account) in ledger_of(&mut project, kind) {
                settle(account, |it| it.until_unix_ms <= now_unix_ms);
                let log = LogName { kind, name: name.clone() };
                let may_be_too_high = match account.mib {
                    0 => self.host.gossip.get(&log).is_some_and(|row| row.value == Value::Gone),
                    mib => is_small || shown.get(&log) != Some(&mib),
                };
                if may_be_too_high {
                    doubted.push(log);
                }
            }
        }
        (project, doubted)
    }

    /// What `row` counts for against this handle's project.
    fn size_in(&self, row: &Row) -> Option<u32> {
        match &row.value {
            Value::Machine(machine) if machine.project == self.project => {
                Some(machine.most_memory_mib())
            }
            Value::Volume { size_mib } => Some(*size_mib),
            _ => None,
        }
    }

    /// The call that made what was last deleted at `log`. It makes nothing more there, even if its host
    /// has failed to settle its reservation.
    async fn call_behind_tombstone(&self, log: &LogName) -> Option<u32> {
        let (hint, log) = (self.host.replica.known_position(log), self.host.fence.log(log.clone()));
        match log.tail_near(hint, Class::Waiting).await.ok()??.record.state {
            State::Tombstone(tombstone) => Some(tombstone.birth?.call()),
            _ => None,
        }
    }

    /// Sets the accounts of `logs` to what the bucket has.
    async fn check_accounts(&self, project: &mut Project, logs: Vec<LogName>) -> Result<()> {
        let read = |(is_reserved, log): (bool, LogName)| async move {
            match self.host.replica.read(&log, self.deadline()).await {
                Ok(record) => Ok(Some((self.size_in(&record.row(&log)).unwrap_or(0), None, log))),
                Err(error) if error.code == Code::NotFound && is_reserved => {
                    Ok(Some((0, self.call_behind_tombstone(&log).await, log)))
                }
                Err(error) if error.code == Code::NotFound => Ok(Some((0, None, log))),
                Err(error) if error.code == Code::Damaged => Ok(None),
                Err(error) => Err::<_, Error>(error),
            }
        };
        let reads = Vec::from_iter(logs.into_iter().map(|log| {
            let account = ledger_of(project, log.kind).get(&log.name);
            read((account.is_some_and(|it| !it.reservations.is_empty()), log))
        }));
        for (mib, spent_call, log) in try_join_all(reads).await?.into_iter().flatten() {
            if let Entry::Occupied(mut account) = ledger_of(project, log.kind).entry(log.name) {
                account.get_mut().mib = mib;
                account.get_mut().reservations.retain(|it| Some(it.call as u32) != spent_call);
                if *account.get() == Default::default() {
                    account.remove();
                }
            }
        }
        Ok(())
    }
}
