//! Nothing lives in a project that is not open, and no project has more than its quota.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use roost_fence::project::{Project, Stage};
use roost_fence::record::Record;
use roost_types::{Code, Kind, LogName, Name};

use super::calls::Attempt;
use super::{Oracle, demand};
use crate::client::Ask;
use crate::executor::START_UNIX_MS;

/// A birth that lands later than its reservation lasts, less what clocks may be out, may pass a quota.
const SURELY_RESERVED_FOR_MS: u64 = 56_000;

/// Each version of each project's record, and when it was written.
pub type Records = BTreeMap<Name, Vec<(Duration, Project)>>;

fn project_of(log: &LogName, record: &Record) -> Option<Name> {
    match record.machine() {
        Some(machine) => machine.profile.project.clone(),
        None => record.volume().filter(|it| !it.is_provisional).and(log.name.project()),
    }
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
        if let Some(most) = project.quotas.machines.filter(|_| log.kind == Kind::Machine) {
            let count = self.things_of(&name, self.commits).iter().filter(was_in_time).count();
            demand!(self, count as u64 <= most, "quotas", "{name} has {count} machines of {most}");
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

    /// Whether the caller's project, or the machine that it named, was not there for it at some moment.
    pub(super) fn was_outside_project(&self, attempt: &Attempt, log: &LogName) -> bool {
        let Some(name) = &attempt.call.project else { return false };
        let versions = self.projects.get(name).map_or(&[][..], Vec::as_slice);
        let earlier = versions.partition_point(|(at, _)| *at < attempt.began);
        let mut records = self.records_since(log, attempt.commits).into_iter().flatten();
        earlier == 0
            || versions[earlier - 1..].iter().any(|(_, it)| it.stage != Stage::Open)
            || !matches!(attempt.call.ask, Ask::Create { .. } | Ask::CreateVolume)
                && records.any(|it| project_of(log, it).as_ref() != Some(name))
    }

    /// Whether a quota may have been used up, by what its project had or by calls of unknown outcome.
    pub(super) fn may_have_had_no_room(&self, attempt: &Attempt, log: &LogName) -> bool {
        let may_use_quota =
            matches!(attempt.call.ask, Ask::Fork { .. } | Ask::ForkMany { .. } | Ask::Checkpoint);
        if attempt.call.project.is_none() && !may_use_quota {
            return false;
        }
        let records = self.records_since(log, attempt.commits).into_iter().flatten();
        let mut names =
            records.filter_map(|it| project_of(log, it)).chain(attempt.call.project.clone());
        let is_refused = |it: &Attempt| matches!(&it.outcome, Some(Err(crate::Failure::Error(it))) if it.code == Code::QuotaExceeded);
        let makes = |it: &&Attempt| {
            matches!(it.call.ask, Ask::Create { .. } | Ask::Fork { .. } | Ask::ForkMany { .. })
                && !is_refused(it)
        };
        names.any(|name| {
            let is_its = |it: &&Attempt| match &it.call.project {
                Some(project) => *project == name,
                None => matches!(it.call.ask, Ask::Fork { .. } | Ask::ForkMany { .. }),
            };
            let mut sets = BTreeSet::new();
            let machines_of = |it: &Attempt| match it.call.ask {
                Ask::ForkMany { count, .. } if sets.insert(it.first.0) => count.into(),
                Ask::ForkMany { .. } => 0,
                _ => 1,
            };
            let asked: u64 =
                self.ledger.attempts.iter().filter(makes).filter(is_its).map(machines_of).sum();
            self.projects.get(&name).into_iter().flatten().any(|(_, Project { quotas, .. })| {
                quotas.memory_mib.or(quotas.stored_mib).is_some()
                    || quotas.machines.is_some_and(|most| asked >= most)
            })
        })
    }
}
