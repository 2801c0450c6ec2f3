//! The moves that are under way, to this host and from it.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use roost_types::{IncarnationId, Name};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use tokio_util::task::task_tracker::TaskTrackerToken;

#[derive(Default)]
pub(crate) struct Moves {
    /// Each move to or from this host holds a token, and so does its taking back after a restart.
    pub under_way: TaskTracker,
    /// The taker of each machine that this host is handing over.
    heirs: Mutex<BTreeMap<Name, IncarnationId>>,
    /// The machines that this host has been asked to prepare for.
    pub(super) expected: Mutex<BTreeMap<Name, Arc<Expected>>>,
}

#[derive(Default)]
pub(super) struct Expected {
    pub is_ready: CancellationToken,
    /// Its owner's calls that are waiting for that.
    pub calls: TaskTracker,
}

struct Promise<'a> {
    moves: &'a Moves,
    name: &'a Name,
    _token: TaskTrackerToken,
}

impl Drop for Promise<'_> {
    fn drop(&mut self) {
        self.moves.heirs.lock().remove(self.name);
    }
}

impl Moves {
    /// Notes who is to have `name`, until what this returns is dropped.
    pub fn promise<'a>(&'a self, name: &'a Name, heir: IncarnationId) -> impl Send + 'a {
        self.heirs.lock().insert(name.clone(), heir);
        Promise { moves: self, name, _token: self.under_way.token() }
    }

    pub(super) fn heir_of(&self, name: &Name) -> Option<IncarnationId> {
        self.heirs.lock().get(name).copied()
    }

    /// How many machines are on their way from here to `heir`.
    pub fn promised_to(&self, heir: IncarnationId) -> usize {
        self.heirs.lock().values().filter(|it| **it == heir).count()
    }
}
