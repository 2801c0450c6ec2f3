//! The arithmetic of what projects' machines store. It does no I/O.
//!
//! A host's record lists its machines one by one. A machine counts while the replica has it, with the entry
//! of its highest epoch, so no move, restart or rescue changes a sum. Packs that forks may share are listed
//! apart, and each counts once. A host with very many machines lists only the largest, and gives a sum for
//! the rest. A machine that nobody lists counts for the average of those. So does one that has moved to a host
//! which gives a sum, once that sum has room for it, since its entry is no longer kept up.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use roost_fence::record::Record;
use roost_fence::usage::{Held, HostUsage, ListedMachine, SharedPacks, counts_for_machine};
use roost_types::{Epoch, IncarnationId, LogName, Name, Row, Value};

use super::packs::{by_commit, kept_packs};
use crate::tuning::api::{MAX_MACHINES_LISTED, MOVED_MACHINE_LISTED_FOR};

/// One of this host's machines.
#[derive(PartialEq)]
pub(super) struct Measured {
    project: Name,
    epoch: Epoch,
    memory_mib: u32,
    own_bytes: u64,
    shared: SharedPacks,
}

impl Measured {
    /// What a project's machine and its checkpoints keep, apart from its image.
    pub fn of(log: &LogName, record: &Record) -> Option<Self> {
        let machine = record.machine()?;
        let (project, mut packs) =
            (machine.profile.project.clone()?, kept_packs(machine.snapshots()));
        packs.retain(|pack, _| counts_for_machine(pack));
        let lent = BTreeSet::from_iter(machine.shares.iter().flat_map(|it| &it.packs));
        let own = packs.extract_if(.., |pack, _| {
            machine.birth.owns(log, pack) && !lent.contains(&(pack.position, pack.side))
        });
        let own_bytes = own.map(|(_, bytes)| bytes).sum();
        let (epoch, memory_mib) = (record.epoch, machine.settings.memory_mib);
        Some(Self { project, epoch, memory_mib, own_bytes, shared: by_commit(packs) })
    }
}

/// Puts the machines that `holder` has into its host's `record`. Another's entry stays for as long as no
/// later owner can have listed its machine, going by that machine's `row`.
pub(super) fn list(
    record: &mut HostUsage,
    holder: IncarnationId,
    own: &BTreeMap<Name, Measured>,
    row: impl Fn(&Name) -> Option<Row>,
    is_live: impl Fn(IncarnationId) -> bool,
    now_unix_ms: u64,
) {
    let (earlier, mut sets) = (std::mem::take(&mut record.shared), BTreeMap::new());
    let mut number = |set: &SharedPacks| {
        *sets.entry(set.clone()).or_insert_with(|| {
            record.shared.push(set.clone());
            record.shared.len() - 1
        })
    };
    record.machines.retain(|name, entry| {
        let row = row(name);
        let is_its_last = |owner| owner == entry.holder || !is_live(owner);
        match row.as_ref().and_then(Row::machine) {
            Some(machine) if machine.owner.is_none_or(is_its_last) => entry.moved_unix_ms = None,
            _ => entry.moved_unix_ms = entry.moved_unix_ms.or(Some(now_unix_ms)),
        }
        let is_old = |at| now_unix_ms > at + MOVED_MACHINE_LISTED_FOR.as_millis() as u64;
        let stays = !own.contains_key(name)
            && !entry.moved_unix_ms.is_some_and(is_old)
            && row.is_none_or(|row| row.value != Value::Gone);
        if stays {
            entry.shared = number(earlier.get(entry.shared).unwrap_or(&SharedPacks::new()));
        }
        stays
    });
    let mut own = Vec::from_iter(own);
    own.sort_by_cached_key(|(_, it)| !(it.own_bytes + it.shared.values().sum::<u64>()));
    let (mut held, mut unlisted) = (BTreeMap::<_, Held>::new(), BTreeMap::<_, Held>::new());
    let mut counted = BTreeSet::new();
    for (rank, (name, it)) in own.into_iter().enumerate() {
        let new = it.shared.iter().filter(|(key, _)| counted.insert(**key)).map(|(_, bytes)| bytes);
        let stored_bytes = it.own_bytes + new.sum::<u64>();
        let one = Held { machines: 1, memory_mib: it.memory_mib.into(), stored_bytes };
        *held.entry(it.project.clone()).or_default() += one;
        if rank < MAX_MACHINES_LISTED {
            let Measured { epoch, own_bytes, .. } = *it;
            let (project, shared) = (it.project.clone(), number(&it.shared));
            let entry =
                ListedMachine { project, holder, epoch, own_bytes, shared, moved_unix_ms: None };
            record.machines.insert(name.clone(), entry);
        } else {
            *unlisted.entry(it.project.clone()).or_default() += one;
        }
    }
    (record.holder, record.held, record.unlisted) = (Some(holder), held, Some(unlisted));
}

/// A machine's entry, and the number of the record that has it.
type Entry<'a> = (&'a ListedMachine, usize);

/// What has been counted of one project.
#[derive(Default)]
struct Tally<'a> {
    held: Held,
    /// How many of its machines nobody lists.
    not_listed: u64,
    /// What earlier owners said of machines that may be in their present owners' sums.
    moved: Vec<Entry<'a>>,
    /// The record and the index of each set of packs that its machines may share.
    sets: BTreeSet<(usize, usize)>,
}

impl Tally<'_> {
    fn count(&mut self, (entry, record): Entry<'_>) {
        self.held.stored_bytes += entry.own_bytes;
        self.sets.insert((record, entry.shared));
    }

    /// Adds what its machines share, and their part of the `sum` of those that hosts do not list.
    fn finish(mut self, sum: Held, records: &[Arc<HostUsage>]) -> Held {
        let mut in_sum = self.not_listed.min(sum.machines);
        for entry in std::mem::take(&mut self.moved) {
            if in_sum < sum.machines {
                in_sum += 1;
            } else {
                self.count(entry);
            }
        }
        let mut shared = SharedPacks::new();
        let sets = self.sets.iter().filter_map(|&(record, set)| records[record].shared.get(set));
        for (&key, &bytes) in sets.flatten() {
            let most = shared.entry(key).or_default();
            *most = bytes.max(*most);
        }
        let part =
            u128::from(sum.stored_bytes) * u128::from(in_sum) / u128::from(sum.machines.max(1));
        self.held.stored_bytes += shared.values().sum::<u64>() + part as u64;
        self.held
    }
}

/// What each project, or `only` one, has of the machines in `rows`, going by all hosts' `records`.
pub(super) fn add_up(
    records: &[Arc<HostUsage>],
    only: Option<&Name>,
    rows: impl Iterator<Item = Row>,
    has_machines: impl Fn(IncarnationId) -> bool,
) -> BTreeMap<Name, Held> {
    let mut latest = BTreeMap::<_, (&ListedMachine, _)>::new();
    let (mut unlisted, mut give_sums) = (BTreeMap::<_, Held>::new(), BTreeSet::new());
    for (number, record) in records.iter().enumerate() {
        for (name, entry) in
            record.machines.iter().filter(|(_, it)| only.is_none_or(|only| *only == it.project))
        {
            if latest.get(name).is_none_or(|(known, _)| known.epoch < entry.epoch) {
                latest.insert(name, (entry, number));
            }
        }
        let is_current = record.holder.is_some_and(&has_machines);
        for (project, &held) in record.unlisted.as_ref().unwrap_or(&record.held) {
            *unlisted.entry((project.clone(), is_current)).or_default() += held;
            give_sums.extend(record.holder.map(|holder| (holder, project)));
        }
    }
    let mut projects = BTreeMap::<Name, Tally<'_>>::new();
    for row in rows {
        let Some(machine) = row.machine() else { continue };
        let Some(project) = &machine.project else { continue };
        let tally = projects.entry(project.clone()).or_default();
        let memory_mib = machine.most_memory_mib().into();
        tally.held += Held { machines: 1, memory_mib, stored_bytes: 0 };
        let may_be_in_a_sum = |entry: &ListedMachine| {
            machine.owner.is_some_and(|it| it != entry.holder && give_sums.contains(&(it, project)))
        };
        match latest.get(row.name()).filter(|(entry, _)| entry.project == *project) {
            Some(&entry) if may_be_in_a_sum(entry.0) => tally.moved.push(entry),
            Some(&entry) => tally.count(entry),
            None => tally.not_listed += 1,
        }
    }
    let finish = |(project, tally): (Name, Tally<'_>)| {
        // Hosts that have lost all their machines count only until one that has some has written.
        let sum = [true, false].iter().find_map(|&it| unlisted.get(&(project.clone(), it)));
        (project, tally.finish(sum.copied().unwrap_or_default(), records))
    };
    projects.into_iter().map(finish).collect()
}
