//! Nothing lives in a project that is not open, and no project has more than its quota.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use roost_chunks::Manifest;
use roost_fence::project::{Project, Stage};
use roost_fence::record::{Machine, Record};
use roost_node::Quotas;
use roost_types::{Kind, LogName, Name, Value};

use super::calls::{Attempt, CallId};
use super::{Oracle, Trouble, demand};
use crate::client::{Ask, Call, Failure, VOLUME_MIB};
use crate::executor::START_UNIX_MS;

/// A birth that lands later than its reservation lasts, less what clocks may be out, may pass a quota.
const SURELY_RESERVED_FOR_MS: u64 = 56_000;
/// No reservation outlasts its call by more than this, whatever clocks may be out.
const RESERVED_AT_MOST: Duration = Duration::from_secs(64);

/// Each version of each project's record, and when it was written.
pub type Records = BTreeMap<Name, Vec<(Duration, Project)>>;

/// What may have counted against a project's quotas during one call. Sizes are in MiB.
pub struct Usage {
    quotas: Vec<Quotas>,
    things: Vec<(LogName, u64)>,
    reserved: Vec<(CallId, Vec<(LogName, u64)>)>,
    saved_bytes: u64,
}

fn project_of(log: &LogName, record: &Record) -> Option<Name> {
    match record.machine() {
        Some(machine) => machine.profile.project.clone(),
        None => record.volume().filter(|it| !it.is_provisional).and(log.name.project()),
    }
}

/// Whether `call` may see what is in this `record` of `log`.
pub(super) fn is_shown_to(call: &Call, log: &LogName, record: &Record) -> bool {
    call.project.is_none() || call.project == project_of(log, record)
}

/// A machine's memory, or a volume's size.
fn mib_of(log: &LogName, record: &Record) -> u64 {
    match record.row(log).value {
        Value::Machine(machine) => machine.most_memory_mib().into(),
        Value::Volume { size_mib } => size_mib.into(),
        _ => 0,
    }
}

/// What a machine and its checkpoints keep of the packs of its `log`.
fn saved_bytes(log: &LogName, machine: &Machine) -> u64 {
    let awaited = machine.awaited.iter().flat_map(|it| [&it.saved, &it.arrived]);
    let snapshots = machine.snapshots().chain(awaited);
    let spaces = snapshots.flat_map(|it| [&it.memory, &it.devices, &it.disk, &it.staged]);
    Manifest::stored_bytes_in(&Vec::from_iter(spaces), log)
}

impl Oracle {
    /// The machines and volumes that `project` has had since commit number `since`.
    pub(crate) fn things_of(&self, project: &Name, since: u64) -> Vec<LogName> {
        let was_its = |log: &&LogName| {
            let mut records = self.records_since(log, since).into_iter().flatten();
            records.any(|record| project_of(log, record).as_ref() == Some(project))
        };
        self.logs.keys().filter(was_its).cloned().collect()
    }

    /// How many commits there have been.
    pub(crate) fn commit_count(&self) -> u64 {
        self.commits
    }

    pub(super) fn project_was_put(&mut self, name: Name) {
        let Some(record) = self.reader.project(&name) else { return };
        if record.stage != Stage::Open {
            let left = self.things_of(&name, self.commits);
            demand!(self, left.is_empty(), "project-scope", "{name} was deleted with {left:?}");
            self.add("projects deleted", (record.stage == Stage::Deleted).into());
        }
        let now = self.now();
        self.projects.entry(name).or_default().push((now, record));
    }

    /// Checks the last entry of `log`, if that has begun a life.
    pub(super) fn check_birth_in_project(&self, log: &LogName) {
        let is_birth = |it: &&Record| it.birth().is_some_and(|birth| birth.position == it.position);
        let Some(record) = self.tail(log).filter(is_birth) else { return };
        let Some(name) = project_of(log, record) else { return };
        let Some((_, project)) = self.projects.get(&name).and_then(|it| it.last()) else { return };
        demand!(self, project.stage == Stage::Open, "project-scope", "{log} outlives {name}");
        let was_in_time = |log: &&LogName| {
            let mut life =
                self.logs[*log].iter().rev().take_while(|it| it.record.birth().is_some());
            life.any(|commit| {
                let unix_ms = START_UNIX_MS + commit.at.as_millis() as u64;
                let asked_unix_ms = commit.record.machine().map(|it| it.profile.created_unix_ms);
                asked_unix_ms.is_some_and(|it| unix_ms < it + SURELY_RESERVED_FOR_MS)
            })
        };
        if log.kind == Kind::Machine {
            let things = self.things_of(&name, self.commits);
            let mib = |log: &LogName| Some(mib_of(log, self.tail(log)?));
            let sizes = Vec::from_iter(things.iter().filter(was_in_time).filter_map(mib));
            let quotas = project.quotas;
            let fits = quotas.machines.is_none_or(|most| sizes.len() as u64 <= most)
                && quotas.memory_mib.is_none_or(|most| sizes.iter().sum::<u64>() <= most);
            demand!(self, fits, "quotas", "{name} has machines of {sizes:?} MiB, and {quotas:?}");
        }
    }

    /// Where a fork's copy of a volume goes, for each project that its `parent` has been in.
    pub(super) fn copies_meant_by(&self, attempt: &Attempt, parent: &LogName) -> Vec<LogName> {
        let copy = |it: &Record| {
            Some(attempt.call.copy.as_ref()?.within(it.machine()?.profile.project.as_ref()))
        };
        let records = self.records_since(parent, attempt.commits).into_iter().flatten();
        records.filter_map(copy).map(|name| LogName::volume(&name)).collect()
    }

    /// Each version that the record of the project `name` has had at `since` or later. None is its absence.
    pub(crate) fn project_since(&self, name: &Name, since: Duration) -> Vec<Option<&Project>> {
        let versions = self.projects.get(name).map_or(&[][..], Vec::as_slice);
        let (before, after) = versions.split_at(versions.partition_point(|(at, _)| *at < since));
        let all = std::iter::once(before.last()).chain(after.iter().map(Some));
        all.map(|it| it.map(|(_, it)| it).filter(|it| it.stage != Stage::Deleted)).collect()
    }

    /// Whether the caller has a project, which was not open at some moment of the attempt.
    pub(super) fn lacked_its_project(&self, attempt: &Attempt) -> bool {
        let names = attempt.call.project.iter();
        let mut versions = names.flat_map(|name| self.project_since(name, attempt.began));
        versions.any(|it| it.is_none_or(|it| it.stage != Stage::Open))
    }

    /// A project's call succeeds only on a machine of its own.
    pub(super) fn check_success_in_project(&self, id: CallId, attempt: &Attempt) {
        let (call, log) = (&attempt.call, &LogName::machine(&attempt.call.name));
        if call.project.is_none()
            || matches!(call.ask, Ask::Create { .. } | Ask::CreateVolume | Ask::DeleteVolume)
        {
            return;
        }
        let first = &self.ledger.attempts[attempt.first.0];
        // A status may come from a replica that lags.
        let since = if call.ask == Ask::Status { 0 } else { first.commits };
        let mut records = self.records_since(log, since).into_iter().flatten();
        let was_its = records.any(|it| is_shown_to(call, log, it));
        demand!(self, was_its, "project-scope", "{id:?} {call:?} reached another's machine");
    }

    /// What the attempt may have reserved of the quotas of `project`, each with its size in MiB.
    fn reserved_by(&self, attempt: &Attempt, project: &Name) -> Vec<(LogName, u64)> {
        let (call, parent) = (&attempt.call, &LogName::machine(&attempt.call.name));
        let records = self.records_since(parent, attempt.commits).into_iter().flatten();
        let parents = records.filter(|it| project_of(parent, it).as_ref() == Some(project));
        let parents_mib = parents.map(|it| mib_of(parent, it)).max();
        // These stand for the names that Roost makes up, which are the same in each repeat.
        let made_up = |number| crate::name(format!("made-up-{}-{number}", attempt.first.0));
        let machine = |name: &Name, mib| (LogName::machine(name), mib);
        let volume =
            |name: &Name| (LogName::volume(&name.within(Some(project))), VOLUME_MIB.into());
        match (&call.ask, parents_mib) {
            (Ask::Fork { child, .. }, Some(mib)) => {
                call.copy.iter().map(volume).chain([machine(child, mib)]).collect()
            }
            (Ask::ForkMany { count, .. }, Some(mib)) => {
                (0..*count).map(|number| machine(&made_up(number), mib)).collect()
            }
            _ if call.project.as_ref() != Some(project) => Vec::new(),
            (Ask::Create { settings, is_named }, _) => {
                let name = if *is_named { call.name.clone() } else { made_up(0) };
                vec![machine(&name, settings.memory_mib.into())]
            }
            (Ask::CreateVolume, _) => vec![volume(&call.name)],
            _ => Vec::new(),
        }
    }

    /// Whether a reservation of the attempt may have stood at `since` or later. It outlasts its call only
    /// if that had no final answer, or if a fault may have kept its host from ending it.
    fn may_have_kept_room(&self, attempt: &Attempt, since: Duration) -> bool {
        let Some(ended) = attempt.ended.filter(|at| *at < since) else { return true };
        let is_final = match &attempt.outcome {
            Some(Ok(reply)) => reply.forks.iter().all(Result::is_ok),
            Some(Err(Failure::Error(error))) => !error.code.is_retryable(),
            Some(Err(Failure::NoAnswer)) | None => false,
        };
        let hinders = |it: Trouble| it.hinders(attempt.entry) || it.host() == Some(attempt.entry);
        since < ended + RESERVED_AT_MOST
            && (!is_final || self.troubles.any_since(attempt.began, hinders))
    }

    /// Checks that the attempt `id`, which has got 429, would pass a quota. It has held no room, so
    /// the refusals that it seemed to explain are checked again.
    pub(super) fn check_lack_of_room(&mut self, id: CallId) {
        let attempt = &self.ledger.attempts[id.0];
        let records = self.records_since(&attempt.log(), attempt.commits).into_iter().flatten();
        let projects = records.filter_map(|it| project_of(&attempt.log(), it));
        let projects = BTreeSet::from_iter(projects.chain(attempt.call.project.clone()));
        let usages = projects.iter().map(|project| self.most_used(project, attempt)).collect();
        self.ledger.lacked_room.push((id, usages));
        for (refused, usages) in &self.ledger.lacked_room {
            let is_true = usages.iter().any(|usage| self.passes_a_quota(*refused, usage));
            let Attempt { call, outcome, .. } = &self.ledger.attempts[refused.0];
            demand!(self, is_true, "quotas", "{refused:?} {call:?} had room, and got {outcome:?}");
        }
    }

    /// All that `project` has had during the attempt, and all that calls may have reserved.
    fn most_used(&self, project: &Name, attempt: &Attempt) -> Usage {
        let calls = self.ledger.attempts.iter().enumerate();
        let calls = calls.filter(|(_, it)| self.may_have_kept_room(it, attempt.began));
        let reserved = calls.map(|(index, it)| (CallId(index), self.reserved_by(it, project)));
        let mut things = Vec::new();
        for log in self.things_of(project, attempt.commits) {
            let records = self.records_since(&log, attempt.commits).into_iter().flatten();
            things.extend(records.map(|it| (log.clone(), mib_of(&log, it))));
        }
        // What a machine stores is counted with a lag, and for as long as its forks read it.
        let most_saved = |log: &LogName| {
            let machines = self.logs[log].iter().filter_map(|it| it.record.machine());
            machines.map(|it| saved_bytes(log, it)).max()
        };
        let versions = self.project_since(project, attempt.began).into_iter().flatten();
        Usage {
            quotas: versions.map(|it| it.quotas).collect(),
            things,
            reserved: reserved.filter(|(_, sizes)| !sizes.is_empty()).collect(),
            saved_bytes: self.things_of(project, 0).iter().filter_map(most_saved).sum(),
        }
    }

    /// Whether the attempt `id` would pass a quota, beside the calls that have not got 429 themselves.
    fn passes_a_quota(&self, id: CallId, usage: &Usage) -> bool {
        let counts = |call: CallId| call == id || !self.ledger.attempts[call.0].lacked_room();
        let reserved = usage.reserved.iter().filter(|it| counts(it.0)).flat_map(|it| &it.1);
        // Each name counts once, at its largest.
        let sizes = BTreeSet::from_iter(reserved.chain(&usage.things));
        let sizes = BTreeMap::from_iter(sizes.into_iter().cloned());
        let of = |kind| sizes.iter().filter(move |it| it.0.kind == kind).map(|(_, mib)| mib);
        let ask = &self.ledger.attempts[id.0].call.ask;
        // How much a machine or a checkpoint will store is not known, but it is something.
        let unknown_mib = u64::from(*ask != Ask::CreateVolume);
        let stored_mib = of(Kind::Volume).sum::<u64>() + (usage.saved_bytes >> 20) + unknown_mib;
        let wanted = usage.reserved.iter().find(|it| it.0 == id).map_or(&[][..], |it| &it.1);
        let wants_machine = wanted.iter().any(|(log, _)| log.kind == Kind::Machine);
        let stores = !wanted.is_empty() || *ask == Ask::Checkpoint;
        let passes = |most: Option<u64>, used| most.is_some_and(|most| used > most);
        usage.quotas.iter().any(|quotas| {
            wants_machine
                && (passes(quotas.machines, of(Kind::Machine).count() as u64)
                    || passes(quotas.memory_mib, of(Kind::Machine).sum()))
                || stores && passes(quotas.stored_mib, stored_mib)
        })
    }
}

#[cfg(test)]
mod tests {
    use roost_types::{Code, Settings};

    use super::*;
    use crate::{Chance, Setup, World, name};

    /// Two creates race for a project's only place. The first gets 429, and then the second gets `code`.
    fn promise_broken_by(code: Code) -> Option<&'static str> {
        let outcome = World::run(Chance::new(0), Setup::default(), async |world| {
            world.gather().await;
            let host = world.hosts().remove(0);
            let node = host.node().expect("it has started");
            let quotas = Quotas { machines: Some(1), ..Quotas::default() };
            let made = async move { node.create_project(&name("p"), quotas, None).await };
            host.process.run(made).await.expect("it lives").expect("all is well");
            let _excuse = world.trouble(Trouble::Network);
            let create = Ask::Create { settings: Settings::default(), is_named: true };
            let calls = ["a", "b"].map(|it| {
                let call = Call { project: Some(name("p")), ..create.clone().of(&name(it)) };
                world.oracle().call_began(&call, host.process.id())
            });
            for (id, code) in calls.into_iter().zip([Code::QuotaExceeded, code]) {
                world.oracle().call_ended(id, &Err(Failure::Error(code.because("made up"))));
            }
        });
        outcome.violation.map(|it| it.promise)
    }

    #[test]
    fn a_call_that_gets_429_excuses_no_other_429() {
        assert_eq!(promise_broken_by(Code::Interrupted), None);
        assert_eq!(promise_broken_by(Code::QuotaExceeded), Some("quotas"));
    }
}
