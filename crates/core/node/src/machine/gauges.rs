//! What this host has last measured of itself. `condition.rs` takes the measurements.

use std::collections::BTreeSet;

use parking_lot::Mutex;
use roost_gossip::Condition;
use roost_types::Name;
use tokio_util::task::TaskTracker;

#[derive(Default)]
pub(crate) struct Gauges {
    /// Each move to or from this host holds a token, and so does its taking back after a restart.
    pub moves: TaskTracker,
    pub(super) last: Mutex<Sample>,
}

#[derive(Default)]
pub(super) struct Sample {
    pub condition: Condition,
    pub resuming: BTreeSet<Name>,
}

impl Gauges {
    /// The last sample, unless a move has begun since.
    pub(super) fn condition(&self, has_machines_to_give: bool) -> Condition {
        let last = self.last.lock().condition;
        let is_settled = last.is_settled && self.moves.is_empty() && !has_machines_to_give;
        Condition { is_settled, ..last }
    }
}
