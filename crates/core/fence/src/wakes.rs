//! Wakes that are not in their machines' logs yet, and that a crash must not forget.
//!
//! A warm wake calls the bucket for nothing. So an owner tells of one to those who may end its lease: its
//! crash monitor and its witnesses. Whoever ends the lease writes into it what it was told, and the machine's
//! next owner has to read that end anyway.
//!
//! A wake names the entry that it followed, and counts only while the log has none later. So none is ever
//! taken back, and none can undo a later suspend.

use std::collections::{BTreeMap, VecDeque};
use std::sync::OnceLock;

use parking_lot::Mutex;
use roost_types::{IncarnationId, Name, Position};
use serde::{Deserialize, Serialize};

use crate::record::Record;
use crate::tuning::{MAX_ENDS_REMEMBERED, MAX_WAKES_REMEMBERED};

/// The wake of a machine that then has to keep running.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wake {
    /// The machine.
    pub name: Name,
    /// The last entry that had been built for its log at that time. It may never land.
    pub after: Position,
    /// Whether the timeout in that entry had come already, and so is not that of this run.
    pub drops_timeout: bool,
}

type Listener = Box<dyn Fn(IncarnationId, &Wake) + Send + Sync>;

/// The latest wakes that this process knows of, by the incarnation that made them.
#[derive(Default)]
pub struct Wakes {
    known: Mutex<BTreeMap<IncarnationId, VecDeque<Wake>>>,
    crash_monitor: OnceLock<Listener>,
}

impl Wakes {
    /// Has `tell` called for each of this host's own wakes, before that is answered. It must not block.
    pub fn set_crash_monitor(&self, tell: impl Fn(IncarnationId, &Wake) + Send + Sync + 'static) {
        self.crash_monitor.get_or_init(|| Box::new(tell));
    }

    /// Takes in a wake that this host has made as `owner`.
    pub fn note_own(&self, owner: IncarnationId, wake: Wake) {
        self.crash_monitor.get().inspect(|tell| tell(owner, &wake));
        self.note(owner, wake);
    }

    /// Takes in a wake that `owner` has made.
    pub fn note(&self, owner: IncarnationId, wake: Wake) {
        let mut known = self.known.lock();
        if known.len() >= MAX_ENDS_REMEMBERED && !known.contains_key(&owner) {
            known.pop_first();
        }
        let wakes = known.entry(owner).or_default();
        if !wakes.iter().any(|it| it.name == wake.name && it.after >= wake.after) {
            wakes.retain(|it| it.name != wake.name);
            wakes.truncate(MAX_WAKES_REMEMBERED - 1);
            wakes.push_front(wake);
        }
    }

    /// Those that `owner` has made, oldest first.
    pub fn of(&self, owner: IncarnationId) -> Vec<Wake> {
        self.known.lock().get(&owner).into_iter().flatten().rev().cloned().collect()
    }

    /// The wake that followed `last`, which is the last entry of the machine `name`. Read the end of its
    /// owner's lease first.
    pub fn after(&self, name: &Name, last: &Record) -> Option<Wake> {
        let (known, owner) = (self.known.lock(), last.machine()?.owner.as_ref()?);
        known
            .get(&owner.id)?
            .iter()
            .find(|it| [last.position, last.next()].contains(&it.after) && it.name == *name)
            .cloned()
    }
}
