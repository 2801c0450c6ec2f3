//! Keeping the lists of what projects' machines amount to.
//!
//! An owner lists every machine that it has. An entry then stays for as long as no other owner can have listed
//! the machine. One host tidies the lists of incarnations that have ended, in the same way. None of this decides
//! a figure, since a reader goes to the log of a machine whose entry has been dropped too soon.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::join_all;
use roost_fence::holdings::{Holding, Holdings};
use roost_fence::image::is_built_by;
use roost_fence::record::Record;
use roost_fence::usage::{Held, counts_for_machine};
use roost_store::{Class, Condition, ETag};
use roost_types::{Code, HostName, IncarnationId, Instant, LogName, Name, Result, Row};

use super::Node;
use super::packs::{by_commit, kept_packs};
use super::readings::Mirror;
use crate::tuning::api::{LOGS_READ_TO_TIDY, MOVED_MACHINE_LISTED_FOR, USAGE_WRITTEN_EVERY};

/// Machines, each with its project.
type Entries = Vec<(Name, Holding)>;

/// What a project's machine and its checkpoints keep, apart from what they have from the operator's images.
pub(super) fn measure(log: &LogName, record: &Record, is_owned: bool) -> Option<(Name, Holding)> {
    let machine = record.machine()?;
    let awaited = machine.awaited.iter().flat_map(|it| [&it.saved, &it.arrived]);
    let project = machine.profile.project.clone()?;
    let mut packs = kept_packs(machine.snapshots().chain(awaited));
    packs.retain(|pack, _| counts_for_machine(pack) || is_built_by(&project, pack));
    let lent = BTreeSet::from_iter(machine.shares.iter().flat_map(|it| &it.packs));
    let own = packs.extract_if(.., |pack, _| {
        machine.birth.owns(log, pack) && !lent.contains(&(pack.position, pack.side))
    });
    let own_bytes = own.map(|(_, bytes)| bytes).sum();
    let holding = Holding {
        name: log.name.clone(),
        position: record.position,
        epoch: record.epoch,
        is_owned,
        memory_mib: record.row(log).machine()?.most_memory_mib(),
        own_bytes,
        shared: by_commit(packs).into(),
    };
    Some((project, holding))
}

/// This host's list.
#[derive(Default)]
pub(super) struct OwnList {
    holder: Option<IncarnationId>,
    list: Arc<Holdings>,
    is_unwritten: bool,
    leftovers: Leftovers,
    /// Those of them whose logs are to be read next.
    unread: Vec<Name>,
}

/// What is known of each machine in a list whose incarnation no longer owns it.
type Leftovers = BTreeMap<Name, Leftover>;

#[derive(Clone, Copy, Default)]
struct Leftover {
    /// Since when it has been seen to have a living owner.
    moved_at: Option<Instant>,
    /// When its log was last read.
    read_at: Option<Instant>,
}

/// What the host that tidies up after the others keeps between its rounds.
#[derive(Default)]
struct Sweeper {
    lists: Mirror<IncarnationId, Holdings>,
    leftovers: BTreeMap<IncarnationId, Leftovers>,
    copied: BTreeMap<HostName, ETag>,
}

#[roost_types::boxed]
impl Node {
    /// Writes this host's list if it has changed, and returns what it owns of each project.
    pub(super) async fn list_holdings(&self, own: &mut OwnList) -> BTreeMap<Name, Held> {
        let holder = self.local().id();
        if own.holder != Some(holder) {
            *own = OwnList { holder: Some(holder), ..OwnList::default() };
        }
        let (node, earlier, mut leftovers) =
            (self.clone(), own.list.clone(), own.leftovers.clone());
        let measuring = move || {
            let owned = node.owned_by(holder);
            let names = BTreeSet::from_iter(owned.iter().map(|it| &it.1.name));
            let left = earlier.all().filter(|it| !names.contains(&it.1.name));
            let (left, unread) = node.drop_ended(left, holder, &mut leftovers);
            (sums(&owned), Holdings::new(owned.into_iter().chain(left)), unread, leftovers)
        };
        let (held, list, unread, leftovers) = self.env().offload(measuring).await;
        own.is_unwritten |= list != *own.list;
        (own.list, own.leftovers, own.unread) = (list.into(), leftovers, unread);
        if own.is_unwritten {
            let writing = self.host.fence.write_holdings(holder, &own.list, Condition::None);
            match self.in_time(writing).await {
                Ok(()) => own.is_unwritten = false,
                Err(error) => tracing::warn!(%error, "cannot list projects' machines yet"),
            }
        }
        held
    }

    /// Brings some of the machines that have left this host up to their logs, for its next list.
    pub(super) async fn follow_leftovers(&self, own: &mut OwnList) {
        let unread = std::mem::take(&mut own.unread);
        if !unread.is_empty() {
            let list = self.read_again(own.list.all().collect(), unread, &mut own.leftovers).await;
            own.is_unwritten |= list != *own.list;
            own.list = list.into();
        }
    }

    fn owned_by(&self, holder: IncarnationId) -> Entries {
        let local = self.local();
        let measure = |row: Row| {
            row.machine().filter(|it| it.owner == Some(holder))?.project.as_ref()?;
            measure(&row.key, &*local.machines.record(row.name())?, true)
        };
        local.gossip().rows_by(holder).into_iter().filter_map(measure).collect()
    }

    /// Drops the machines that have been deleted, or have had another owner than `holder` for long enough.
    /// Returns the rest, and the names of those whose logs are to be read now.
    fn drop_ended(
        &self,
        left: impl Iterator<Item = (Name, Holding)>,
        holder: IncarnationId,
        leftovers: &mut Leftovers,
    ) -> (Entries, Vec<Name>) {
        let (gossip, now, earlier) =
            (&self.host.gossip, self.env().now(), std::mem::take(leftovers));
        let (mut kept, mut unread, hears_all) =
            (Vec::new(), Vec::new(), gossip.missing().is_empty());
        for (project, entry) in left {
            let mut known = earlier.get(&entry.name).copied().unwrap_or_default();
            let row = gossip.get(&LogName::machine(&entry.name));
            let machine = row.as_ref().and_then(Row::machine);
            let owner = machine.and_then(|it| it.owner).filter(|&it| self.is_living(it));
            known.moved_at = owner.filter(|&it| it != holder).and(known.moved_at.or(Some(now)));
            let is_deleted =
                machine.is_none() && row.as_ref().is_some_and(|it| it.stamp > entry.position);
            if is_deleted || known.moved_at.is_some_and(|at| now >= at + MOVED_MACHINE_LISTED_FOR) {
                continue;
            }
            // Its owner may have died before it listed the last change, or one out of reach may have taken it.
            if owner.is_none() && (known.read_at.is_none() || !hears_all || machine.is_none()) {
                unread.push((known.read_at, machine.is_some(), entry.name.clone()));
            }
            leftovers.insert(entry.name.clone(), known);
            kept.push((project, Holding { is_owned: false, ..entry }));
        }
        unread.sort();
        (kept, unread.into_iter().take(LOGS_READ_TO_TIDY).map(|it| it.2).collect())
    }

    /// The list of `entries`, with those of `names` as their logs have them.
    async fn read_again(
        &self,
        entries: Entries,
        names: Vec<Name>,
        leftovers: &mut Leftovers,
    ) -> Holdings {
        let logs = Vec::from_iter(names.iter().map(LogName::machine));
        let reads = join_all(logs.iter().map(|log| self.host.replica.read(log, self.deadline())));
        let mut found = BTreeMap::new();
        for (read, log) in reads.await.into_iter().zip(&logs) {
            let is_owned = |record: &Record| {
                let owner = record.machine().and_then(|it| it.owner.as_ref());
                owner.is_some_and(|it| self.is_living(it.id))
            };
            match read.map_err(|error| error.code) {
                // A living owner goes on changing it, and this entry would pass for that one's.
                Ok(record) if is_owned(&record) => {}
                Ok(record) => drop(found.insert(log.name.clone(), measure(log, &record, false))),
                Err(Code::NotFound) => drop(found.insert(log.name.clone(), None)),
                Err(Code::Damaged) => {}
                Err(_) => continue,
            }
            leftovers.entry(log.name.clone()).or_default().read_at = Some(self.env().now());
        }
        let latest = move |it: (Name, Holding)| found.remove(&it.1.name).unwrap_or(Some(it));
        self.env().offload(move || Holdings::new(entries.into_iter().filter_map(latest))).await
    }

    /// Whether `holder` is a member that is not known to have ended.
    pub(super) fn is_living(&self, holder: IncarnationId) -> bool {
        !self.host.gossip.has_ended(holder) && self.host.gossip.member(holder).is_some()
    }

    /// While this host ranks first for that, tidies the lists and copies the records that nobody else does.
    pub(super) async fn sweep_usage(&self) {
        let mut sweeper = Sweeper::default();
        loop {
            self.env().sleep(USAGE_WRITTEN_EVERY).await;
            if !self.is_ready() || !self.host.gossip.is_first(roost_fence::holdings::PREFIX) {
                sweeper = Sweeper::default();
            } else if let Err(error) = self.sweep(&mut sweeper).await {
                tracing::debug!(%error, "cannot tidy the records of usage");
            }
        }
    }

    async fn sweep(&self, Sweeper { lists, leftovers, copied }: &mut Sweeper) -> Result<()> {
        let (fence, class) = (&self.host.fence, Class::Background);
        let mut ended = fence.holdings_versions(class).await?;
        let living = ended.extract_if(.., |&holder, _| self.is_living(holder));
        let living = living.filter_map(|it| Some(self.host.gossip.member(it.0)?.incarnation.host));
        let make_copies = BTreeSet::from_iter(living);
        leftovers.retain(|holder, _| ended.contains_key(holder));
        lists.refresh(ended, |holder| fence.read_holdings(holder, class)).await?;
        for (&holder, (list, etag)) in &lists.0 {
            let (node, earlier) = (self.clone(), list.clone().unwrap_or_default());
            let (list, mut known) =
                (earlier.clone(), leftovers.remove(&holder).unwrap_or_default());
            let dropping = move || (node.drop_ended(list.all(), holder, &mut known), known);
            let ((left, unread), known) = self.env().offload(dropping).await;
            let list =
                self.read_again(left, unread, leftovers.entry(holder).or_insert(known)).await;
            if list.size() == 0 {
                fence.delete_holdings(holder).await?;
            } else if let Some(etag) = etag.clone().filter(|_| list != *earlier) {
                fence.write_holdings(holder, &list, Condition::Matches(etag)).await?;
            }
        }
        for (host, etag) in fence.usage_versions(class).await? {
            if make_copies.contains(&host) || etag.is_some() && copied.get(&host) == etag.as_ref() {
                continue;
            }
            if let Ok(Some((record, version))) = fence.read_usage(&host, class).await {
                fence.copy_usage(&host, &record).await?;
                copied.insert(host, version.etag);
            }
        }
        Ok(())
    }
}

/// What `owned` comes to for each project. A quota goes by this if it has too many logs to read.
fn sums(owned: &Entries) -> BTreeMap<Name, Held> {
    let (mut held, mut counted) = (BTreeMap::<_, Held>::new(), BTreeSet::new());
    for (project, it) in owned {
        let new = it.shared.iter().filter(|(key, _)| counted.insert(**key)).map(|(_, bytes)| bytes);
        let stored_bytes = it.own_bytes + new.sum::<u64>();
        *held.entry(project.clone()).or_default() +=
            Held { machines: 1, memory_mib: it.memory_mib.into(), stored_bytes };
    }
    held
}
