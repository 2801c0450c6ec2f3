//! Each log is one chain of entries, and nothing that a living thing needs is ever deleted.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use roost_chunks::PackId;
use roost_fence::lease::LeaseState;
use roost_fence::listing::is_mark;
use roost_fence::record::{Holder, Machine, Record, State, Tombstone};
use roost_types::{Kind, LogName, Name, OnTimeout};

use super::calls::Effect;
use super::{Oracle, demand};
use crate::executor::{ProcessId, START_UNIX_MS};
use crate::versions::Version;

/// An entry of this size is data that moves, even if it is all of its commit.
const LARGE_ENTRY_BYTES: u64 = 1 << 20;

/// One of over this size has waited for its turn.
const FREE_ENTRY_BYTES: u64 = 16 << 10;

/// An entry that extended its log.
pub struct Commit {
    /// Counts the commits of all logs.
    pub number: u64,
    pub at: Duration,
    pub record: Record,
    /// What a living thing in it needs.
    packs: BTreeSet<PackId>,
    /// What a volume holds.
    volume: Version,
}

impl Oracle {
    /// The last record of a log.
    pub fn tail(&self, log: &LogName) -> Option<&Record> {
        self.logs.get(log)?.last().map(|commit| &commit.record)
    }

    /// The machines or volumes that exist, with their records.
    pub fn living(&self, kind: Kind) -> impl Iterator<Item = (&Name, &Record)> {
        let logs = self.logs.iter().filter(move |(log, _)| log.kind == kind);
        let tails = logs.filter_map(|(log, commits)| Some((&log.name, &commits.last()?.record)));
        tails.filter(|(_, record)| record.birth().is_some())
    }

    /// Each record that has been the last of `log` since commit number `since`.
    pub(super) fn records_since(&self, log: &LogName, since: u64) -> Vec<Option<&Record>> {
        let commits = self.logs.get(log).map_or(&[][..], Vec::as_slice);
        let (before, after) = commits.split_at(commits.partition_point(|it| it.number <= since));
        let after = after.iter().map(|commit| Some(&commit.record));
        std::iter::once(before.last().map(|commit| &commit.record)).chain(after).collect()
    }

    /// Whether the machine in `record` is due to be deleted, by the true date.
    pub(super) fn has_timed_out(&self, record: &Record) -> bool {
        let Some(profile) = record.machine().map(|machine| &machine.profile) else { return false };
        // A host reads the date to within 2 s, and counts what is left on a clock that is 2% out.
        let now_unix_ms = START_UNIX_MS + self.now().mul_f64(1.02).as_millis() as u64 + 2000;
        profile.on_timeout == OnTimeout::Delete
            && profile.timeout_unix_ms.is_some_and(|due| due <= now_unix_ms)
    }

    pub(super) fn volume_version(&self, name: &Name) -> Version {
        let last = self.logs.get(&LogName::volume(name)).and_then(|commits| commits.last());
        last.map(|commit| commit.volume).unwrap_or_default()
    }

    /// What the volume `name` has held since commit number `since`.
    pub(super) fn volume_versions_since(&self, name: &Name, since: u64) -> Vec<Version> {
        let commits = self.logs.get(&LogName::volume(name)).map_or(&[][..], Vec::as_slice);
        let first = commits.partition_point(|it| it.number <= since).saturating_sub(1);
        commits[first..].iter().map(|commit| commit.volume).collect()
    }

    /// Whether `fork` had been born by commit number `by`.
    pub(super) fn was_born(&self, fork: &Holder, by: u64) -> bool {
        let mut commits = self.logs.get(&LogName::machine(&fork.machine)).into_iter().flatten();
        commits.any(|it| it.number <= by && it.record.birth() == Some(fork.birth))
    }

    /// An upload is under way until its `writer` is told that it has landed, which it cannot know
    /// sooner. That counts once, so a pack that is sent again and again is no progress.
    pub(crate) fn was_acknowledged(&mut self, key: &str, writer: ProcessId) {
        if let Some(pack) = PackId::parse(key)
            && self.ledger.unacknowledged.remove(&(pack.clone(), writer))
        {
            let now = self.now();
            self.ledger.moves.entry(pack.log.name).or_default().push(now);
            self.ledger.uploads.entry(writer).or_default().push(now);
            self.count("packs acknowledged");
        }
    }

    /// Whether this entry has staged pages for a save that is still to end.
    fn is_step(&mut self, entry: &PackId) -> bool {
        let Ok(Some(record)) = self.reader.record(entry) else { return false };
        record.machine().is_some_and(|it| {
            it.held.contains(entry) || it.saved.staged.packs().any(|pack| pack == *entry)
        })
    }

    pub(super) fn object_was_put(&mut self, pack: PackId, bytes: u64, writer: ProcessId) {
        let existed = self.objects.contains_key(&pack);
        tracing::debug!(%pack, bytes, existed, writer = writer.0, "put");
        self.objects.entry(pack.clone()).or_insert(false);
        let side = |side| PackId { side: Some(side), ..pack.clone() };
        let has_side_packs = self.objects.range(side(0)..=side(u64::MAX)).any(|it| !is_mark(it.0));
        let is_large = has_side_packs
            || bytes >= LARGE_ENTRY_BYTES
            || bytes > FREE_ENTRY_BYTES && self.is_step(&pack);
        let is_move = is_large && !is_mark(&pack) && pack.log.kind == Kind::Machine;
        let now = self.now();
        if (is_move || bytes > FREE_ENTRY_BYTES) && !existed {
            self.ledger.uploads.entry(writer).or_default().push(now);
        }
        if is_move && !existed {
            self.ledger.moves.entry(pack.log.name.clone()).or_default().push(now);
            self.ledger.unacknowledged.insert((pack.clone(), writer));
        }
        if pack.side.is_some() {
            return self.count("side packs");
        }
        // An entry that lands late may have outlived its base, and then has no record.
        let Ok(record) = self.reader.record(&pack) else {
            return self.report("bucket-sound", format!("{pack} cannot be read"));
        };
        let last = self.tail(&pack.log).cloned();
        if pack.position == last.as_ref().map(Record::next).unwrap_or_default() {
            let record = record.expect("the last entry of a log is whole or else unreadable");
            return self.commit(pack, last, record, writer);
        }
        tracing::info!(%pack, writer = writer.0, "an entry lands behind the end of its log");
        let chain = self.logs.get(&pack.log).map_or(&[][..], Vec::as_slice);
        let Some(at) = chain.iter().position(|commit| commit.record.position == pack.position)
        else {
            return self.report("one-host", format!("{pack} follows nothing that was committed"));
        };
        let committed = &chain[at].record;
        let is_buried = chain[at..].iter().any(|commit| commit.record.birth().is_none());
        if !existed || !self.objects[&pack] || record.as_ref() == Some(committed) {
            self.count("entries that landed too late");
        } else if is_buried && record == Some(committed.redacted()) {
            self.count("entries redacted");
        } else {
            self.report("one-host", format!("{pack} was overwritten by a second writer"));
        }
    }

    fn commit(&mut self, entry: PackId, last: Option<Record>, record: Record, writer: ProcessId) {
        let log = entry.log.clone();
        let owner = record
            .machine()
            .and_then(|it| it.owner.as_ref())
            .map(|incarnation| incarnation.host.as_str());
        let (epoch, is_alive, is_fence) = (record.epoch, record.birth().is_some(), record.is_fence);
        tracing::info!(%entry, %epoch, owner, is_alive, is_fence, writer = writer.0, "committed");
        let packs = if is_alive { record.packs(&log) } else { BTreeSet::new() };
        for pack in packs.iter().chain([&entry]) {
            match self.objects.get_mut(pack) {
                Some(is_counted_on) => *is_counted_on = true,
                None => self.report("bucket-sound", format!("{entry} needs {pack}, which is gone")),
            }
        }
        // The side packs of attempts that came to nothing must be collected too.
        let side_packs = entry.clone()..=PackId { side: Some(u64::MAX), ..entry.clone() };
        for (pack, is_due) in self.objects.range_mut(side_packs) {
            *is_due |= !is_mark(pack);
        }
        let born = last.as_ref().and_then(Record::birth);
        let is_same_life = born.is_none() || !is_alive || born == record.birth();
        demand!(self, is_same_life, "unique-name", "{log} was born again without being deleted");

        if log.kind == Kind::Machine {
            self.demand_timely_flush(&log.name);
        }
        let awaited_fork = last.as_ref().and_then(Record::awaited_fork);
        awaited_fork.inspect(|fork| self.copy_was_settled(&log, fork, is_alive));
        let mut volume = Version::default();
        match &record.state {
            State::Machine(machine) => {
                self.machine_committed(&log.name, last.as_ref(), &record, machine)
            }
            State::Volume(state) => {
                volume = self.reader.version(&state.data).unwrap_or(Version(u64::MAX));
                let before = self.volume_version(&log.name);
                let builds_on = self.versions.includes(volume, before);
                demand!(
                    self,
                    builds_on,
                    "volume-durable",
                    "{log} went from {before:?} to {volume:?}"
                );
                if born.is_none() && !state.is_provisional {
                    self.effect(&log.name, Effect::VolumeMade);
                }
            }
            State::Redacted(_) => {
                self.report("bucket-sound", format!("{entry} ends its log redacted"))
            }
            State::Image(_) | State::Token(_) => {}
            State::Tombstone(_) if log.kind == Kind::Token || awaited_fork.is_some() => {}
            State::Tombstone(_) if born.is_none() => self.count("births aborted"),
            State::Tombstone(_) if log.kind == Kind::Volume => {
                self.effect(&log.name, Effect::VolumeDeleted)
            }
            State::Tombstone(_) if last.as_ref().is_some_and(|last| self.has_timed_out(last)) => {
                self.count("timeouts")
            }
            State::Tombstone(_) => self.effect(&log.name, Effect::Deleted),
        }
        self.commits += 1;
        self.count("commits");
        let commit = Commit { number: self.commits, at: self.now(), record, packs, volume };
        self.logs.entry(log.clone()).or_default().push(commit);
        self.check_birth_in_project(&log);
        if is_fence && !self.is_measured {
            self.check_attachments();
        }
    }

    fn copy_was_settled(&mut self, log: &LogName, fork: &Holder, is_kept: bool) {
        let is_with_it = is_kept == self.was_born(fork, self.commits);
        demand!(self, is_with_it, "fork", "{log} was settled against the fate of {fork:?}");
        self.count(if is_kept { "volumes copied" } else { "copies given up" });
    }

    fn machine_committed(
        &mut self,
        name: &Name,
        last: Option<&Record>,
        record: &Record,
        machine: &Machine,
    ) {
        let before = last.and_then(Record::machine);
        let last_epoch = last.map(|last| last.epoch).unwrap_or_default();
        let owner_before = before.and_then(|before| before.owner.as_ref());
        let has_new_owner = machine.owner.is_some() && machine.owner.as_ref() != owner_before;
        let is_in_order = record.epoch > last_epoch || record.epoch == last_epoch && !has_new_owner;
        demand!(self, is_in_order, "epoch-order", "{name} has epoch {} again", record.epoch);
        if let Some(owner) = owner_before.filter(|_| has_new_owner) {
            let has_ended = self.leases[&owner.id].state == LeaseState::Ended;
            demand!(self, has_ended, "one-host", "{name} was taken from live {}", owner.host);
        }
        if before.is_none() && !self.is_measured {
            let is_twin = |other: &Machine| other.receipt.request == machine.receipt.request;
            let twin = self.living(Kind::Machine).find(|(_, it)| it.machine().is_some_and(is_twin));
            demand!(self, twin.is_none(), "idempotency", "one request made {name} and {twin:?}");
        }
        self.state_committed(name, last, record);
    }

    fn check_attachments(&self) {
        for (name, record) in self.living(Kind::Machine) {
            let Some(volume) = record.machine().and_then(|it| it.settings.volume.as_ref()) else {
                continue;
            };
            let holder =
                self.tail(&LogName::volume(volume)).and_then(|it| it.volume()?.holder.as_ref());
            let holds = holder.map(|holder| holder.birth) == record.birth();
            demand!(self, holds, "unique-attachment", "{name} has {volume}, and so has {holder:?}");
        }
    }

    /// Who needs `pack`, if anything does.
    fn need_for(&self, pack: &PackId) -> Option<String> {
        let mut chain = self.logs.get(&pack.log).into_iter().flatten().rev().enumerate();
        let is_it =
            |commit: &Commit| pack.side.is_none() && commit.record.position == pack.position;
        if chain.any(|(age, commit)| is_it(commit) && (age == 0 || commit.record.is_fence)) {
            return Some("the fence".into());
        }
        let needs = |commits: &[Commit]| commits.last().is_some_and(|it| it.packs.contains(pack));
        if self.is_measured {
            // It has no forks, so only a pack's own log can need it.
            return self.logs.get(&pack.log).filter(|it| needs(it)).map(|_| pack.log.to_string());
        }
        self.logs.iter().find(|(_, commits)| needs(commits)).map(|(log, _)| log.to_string())
    }

    pub(super) fn object_was_deleted(&mut self, pack: &PackId) {
        if self.objects.remove(pack).is_some() {
            self.count("objects collected");
            let need = self.need_for(pack);
            demand!(self, need.is_none(), "bucket-sound", "{pack} was deleted, needed by {need:?}");
        }
    }

    /// Whether `pack` must be collected once nothing needs it. One that no record ever counted on
    /// must be if it is in a deleted life.
    fn must_be_collected(&self, pack: &PackId) -> bool {
        let ends_its_life = |record: &Record| {
            matches!(&record.state, State::Tombstone(Tombstone { birth: Some(birth), .. })
                if birth.owns(&pack.log, pack) && pack.position <= record.position)
        };
        let mut records = self.logs.get(&pack.log).into_iter().flatten().map(|it| &it.record);
        self.objects[pack] || !is_mark(pack) && records.any(ends_its_life)
    }

    /// Objects that should have been collected, apart from what a living fork has pinned.
    pub fn garbage(&self) -> Vec<PackId> {
        let living = self.living(Kind::Machine).chain(self.living(Kind::Volume));
        let origins = living.filter_map(|(_, it)| it.origin());
        let (mut origins, mut pinned): (Vec<_>, BTreeSet<_>) = (origins.collect(), BTreeSet::new());
        while let Some(origin) = origins.pop() {
            let log = origin.parent.clone();
            for commit in self.logs.get(&log).into_iter().flatten() {
                if let State::Tombstone(tombstone) = &commit.record.state
                    && let Some(share) =
                        tombstone.shares.iter().find(|share| share.id == origin.share)
                {
                    pinned.extend(share.packs(&log));
                    origins.extend(tombstone.origin.as_ref().filter(|_| share.inherits));
                }
            }
        }
        let owed = self.objects.keys().filter(|pack| self.must_be_collected(pack));
        owed.filter(|pack| !pinned.contains(pack) && self.need_for(pack).is_none())
            .cloned()
            .collect()
    }

    /// The objects among `contents` whose bytes have the secret of a deleted machine. Only what
    /// need not be collected is excused.
    pub fn secrets_kept(&self, contents: &[(String, Bytes)]) -> Vec<String> {
        let secret = |record: &Record| {
            record.machine()?.profile.environment.get("SECRET").map(str::to_owned)
        };
        let records = self.logs.values().flatten().map(|commit| &commit.record);
        let mut deleted: BTreeSet<_> = records.filter_map(secret).collect();
        for living in self.living(Kind::Machine).filter_map(|(_, record)| secret(record)) {
            deleted.remove(&living);
        }
        let is_late = |key| PackId::parse(key).is_some_and(|pack| !self.must_be_collected(&pack));
        let has_one = |bytes: &[u8]| {
            let mut starts = memchr::memmem::find_iter(bytes, "<secret ");
            starts.any(|at| deleted.iter().any(|secret| bytes[at..].starts_with(secret.as_bytes())))
        };
        let found = contents.iter().filter(|(key, bytes)| !is_late(key) && has_one(bytes));
        found.map(|(key, _)| format!("a deleted machine's secret in {key}")).collect()
    }

    /// Checks the whole bucket as `roost fsck` does.
    pub fn check_bucket(&self) {
        let problems = self.reader.problems();
        demand!(self, problems.is_empty(), "bucket-sound", "fsck found {problems:?}");
    }
}
