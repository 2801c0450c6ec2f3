//! The changes that an owner has accepted, and that are not durable yet.
//!
//! Later entries come after them in the log. So the owner decides what to do next by the record as they will
//! leave it. Only what it lets others do or see goes by the last commit.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use roost_fence::record::{Checkpoint, Record, Snapshot, State};
use roost_types::Update;

use super::edit::{Edit, apply_update, checkpoint};

/// As much of an [`Edit`] as later decisions depend on.
pub(super) enum Change {
    Update(Arc<Update>),
    Checkpoint(String),
    DropCheckpoint(String),
}

impl Change {
    fn apply(&self, record: &mut Arc<Record>) {
        let Record { epoch, state: State::Machine(machine), .. } = Arc::make_mut(record) else {
            unreachable!("an owner's record holds a machine")
        };
        match self {
            Self::Update(update) => drop(apply_update(update, machine, 0)),
            Self::Checkpoint(id) if checkpoint(machine, id).is_ok() => {}
            Self::Checkpoint(id) => {
                let empty = Checkpoint::new(id.clone(), 0, *epoch, Snapshot::default());
                machine.checkpoints.push(empty);
            }
            Self::DropCheckpoint(id) => machine.checkpoints.retain(|it| it.id != *id),
        }
    }
}

/// Oldest first. Each job keeps its own change alive, until it has been written or refused.
#[derive(Default)]
pub struct Backlog(Mutex<Vec<Weak<Change>>>);

impl Backlog {
    /// Notes an `edit` that is being queued, for as long as what this returns is kept.
    pub(super) fn push(&self, edit: &Edit) -> Option<Arc<Change>> {
        let change = Arc::new(match edit {
            Edit::Update { update, .. } => Change::Update(update.clone()),
            Edit::Checkpoint(id) => Change::Checkpoint(id.clone()),
            Edit::DropCheckpoint(id) => Change::DropCheckpoint(id.clone()),
            _ => return None,
        });
        let mut changes = self.0.lock();
        changes.retain(|it| it.strong_count() > 0);
        changes.push(Arc::downgrade(&change));
        Some(change)
    }

    fn changes(&self) -> Vec<Arc<Change>> {
        self.0.lock().iter().filter_map(Weak::upgrade).collect()
    }

    /// The `last_commit` as all these changes will leave it, but that new checkpoints are empty.
    ///
    /// That commit is read second, so a change that lands meanwhile is made twice, which does no harm.
    pub fn over(&self, last_commit: impl FnOnce() -> Arc<Record>) -> Arc<Record> {
        let (changes, mut record) = (self.changes(), last_commit());
        changes.iter().for_each(|change| change.apply(&mut record));
        record
    }

    /// Whether something `holds` of the `last_commit`, or after any of these changes. The bucket may have any of those.
    pub fn ever(
        &self,
        last_commit: impl FnOnce() -> Arc<Record>,
        holds: impl Fn(&Record) -> bool,
    ) -> bool {
        let (changes, mut record) = (self.changes(), last_commit());
        holds(&record)
            || changes.iter().any(|change| {
                change.apply(&mut record);
                holds(&record)
            })
    }

    /// Whether the checkpoint `id` is to be dropped, even if another is then made under that id.
    pub fn drops(&self, id: &str) -> bool {
        self.changes().iter().any(|it| matches!(&**it, Change::DropCheckpoint(it) if it == id))
    }

    /// Whether any entry is to give the machine less memory than `mib`, even if only until the next.
    pub fn lowers_memory(&self, mib: u32) -> bool {
        let lowers = |update: &Update| update.memory_mib.is_some_and(|new| new < mib);
        self.changes().iter().any(|it| matches!(&**it, Change::Update(update) if lowers(update)))
    }
}
