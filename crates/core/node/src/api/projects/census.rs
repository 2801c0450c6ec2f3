//! Adding up one project's machines. It does no I/O.
//!
//! Every figure is a sum over names. Each name counts once, for what its log said at one position, so it
//! cannot matter which host has a machine. The hosts' lists and the replica only save reading the logs:
//! where they do not settle what a name counts for, it is a [`Doubt`], and its log has to be read.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use roost_fence::holdings::{Holding, Holdings};
use roost_fence::usage::{Held, SharedPacks};
use roost_types::{Epoch, IncarnationId, Name, Position, Row};

use super::packs::union;

/// What the replica shows of a machine.
pub(super) struct Shown {
    stamp: Position,
    epoch: Epoch,
    first_epoch: Epoch,
    owner: Option<IncarnationId>,
    memory_mib: u32,
}

impl Shown {
    /// With its project, if `row` is of a machine that has one.
    pub fn of(row: &Row) -> Option<(Name, Self)> {
        let machine = row.machine()?;
        let shown = Self {
            stamp: row.stamp,
            epoch: machine.epoch,
            first_epoch: Epoch(machine.earlier_epochs).next(),
            owner: machine.owner,
            memory_mib: machine.most_memory_mib(),
        };
        Some((machine.project.clone()?, shown))
    }
}

/// What a reader knows of the incarnations that may own machines.
#[derive(Default)]
pub(super) struct Holders {
    pub lists: BTreeMap<IncarnationId, Arc<Holdings>>,
    /// The living ones that keep a list, or have had no time to begin one.
    pub listing: BTreeSet<IncarnationId>,
    /// Those of them whose rows have been reaching this host.
    pub in_touch: BTreeSet<IncarnationId>,
}

/// A name for which only its log can speak.
pub(super) struct Doubt {
    pub name: Name,
    /// The latest position that a row or a list has for it.
    pub heard_of: Position,
    /// Its owner, going by the replica.
    pub owner: Option<IncarnationId>,
    /// What it counts for if its log is damaged, and so cannot have changed.
    pub last_known: Amount,
}

/// What one machine counts for.
#[derive(Clone, Default)]
pub(super) struct Amount {
    memory_mib: u32,
    own_bytes: u64,
    shared: Arc<SharedPacks>,
}

impl From<Holding> for Amount {
    fn from(Holding { memory_mib, own_bytes, shared, .. }: Holding) -> Self {
        Self { memory_mib, own_bytes, shared }
    }
}

/// What has been counted of one project, and what is left to find out.
#[derive(Default)]
pub(super) struct Census {
    held: Held,
    shared: BTreeSet<Arc<SharedPacks>>,
    pub doubts: Vec<Doubt>,
}

/// A name's latest entry, and whose list has it.
type Entry = (Holding, IncarnationId);

impl Census {
    /// Goes through every name that is `shown` or listed for `project`. `row` gives any machine's row.
    pub fn take(
        project: &Name,
        shown: Vec<(Name, Shown)>,
        holders: &Holders,
        row: impl Fn(&Name) -> Option<Row>,
    ) -> Self {
        let (mut census, mut entries) = (Self::default(), holders.latest_entries(project));
        for (name, shown) in shown {
            let is_of_its_life =
                |it: &Entry| it.0.epoch >= shown.first_epoch || it.0.position >= shown.stamp;
            let entry = entries.remove(&name).filter(is_of_its_life);
            census.judge(name, Some(shown), entry, holders);
        }
        for (name, entry) in entries {
            let has_ended = row(&name).is_some_and(|row| {
                row.stamp > entry.0.position && Shown::of(&row).is_none_or(|it| it.0 != *project)
            });
            if !has_ended {
                census.judge(name, None, Some(entry), holders);
            }
        }
        census
    }

    fn judge(&mut self, name: Name, shown: Option<Shown>, entry: Option<Entry>, holders: &Holders) {
        let is_settled = holders.settle(shown.as_ref(), entry.as_ref());
        let mut heard_of = entry.as_ref().map(|it| it.0.position).unwrap_or_default();
        let mut amount = entry.map(|it| Amount::from(it.0)).unwrap_or_default();
        if let Some(later) = shown.as_ref().filter(|it| it.stamp >= heard_of) {
            (heard_of, amount.memory_mib) = (later.stamp, later.memory_mib);
        }
        if is_settled {
            self.count(amount);
        } else {
            let owner = shown.and_then(|it| it.owner);
            self.doubts.push(Doubt { name, heard_of, owner, last_known: amount });
        }
    }

    pub fn count(&mut self, Amount { memory_mib, own_bytes, shared }: Amount) {
        self.held += Held { machines: 1, memory_mib: memory_mib.into(), stored_bytes: own_bytes };
        self.shared.insert(shared);
    }

    pub fn total(self) -> Total {
        Total { held: self.held, shared: union(self.shared.iter().map(|it| &**it)) }
    }
}

/// What a project's machines come to.
#[derive(Default)]
pub(super) struct Total {
    held: Held,
    shared: SharedPacks,
}

impl Total {
    pub fn is_empty(&self) -> bool {
        self.held.machines == 0
    }

    /// With the packs of the project's `images`, which its machines may read too.
    pub fn with(&self, images: &SharedPacks) -> Held {
        let shared: u64 = union([&self.shared, images]).values().sum();
        Held { stored_bytes: self.held.stored_bytes + shared, ..self.held }
    }
}

impl Holders {
    fn latest_entries(&self, project: &Name) -> BTreeMap<Name, Entry> {
        let (mut latest, rank) = (BTreeMap::new(), |it: &Entry| (it.0.position, it.0.is_owned));
        for (&holder, list) in &self.lists {
            for entry in list.of(project).map(|it| (it, holder)) {
                if latest.get(&entry.0.name).is_none_or(|known| rank(known) < rank(&entry)) {
                    latest.insert(entry.0.name.clone(), entry);
                }
            }
        }
        latest
    }

    /// Whether a row and an entry show that a machine lives, and lag by no more than an owner's list does.
    fn settle(&self, shown: Option<&Shown>, entry: Option<&Entry>) -> bool {
        let owner_is =
            |set: &BTreeSet<_>| shown.and_then(|it| it.owner).is_some_and(|it| set.contains(&it));
        match (shown, entry) {
            (None, None) => false,
            // Its row is on the way.
            (None, Some((entry, holder))) => entry.is_owned && self.in_touch.contains(holder),
            // It has been made since its first owner last wrote.
            (Some(shown), None) => shown.epoch == shown.first_epoch && owner_is(&self.in_touch),
            // The owner in the row has measured it, or it has been measured since.
            (Some(shown), Some((entry, _))) if entry.epoch == shown.epoch => true,
            // It has had no owner in between, and the present one is about to list it.
            (Some(shown), Some((entry, _))) if entry.epoch < shown.epoch => {
                entry.epoch.next() == shown.epoch && owner_is(&self.listing)
            }
            // The replica lags.
            (Some(_), Some((entry, holder))) => entry.is_owned && self.listing.contains(holder),
        }
    }
}
