//! What this host has last measured of itself. `condition.rs` takes the measurements.

use std::collections::BTreeSet;

use roost_gossip::Condition;
use roost_types::Name;

#[derive(Default)]
pub(super) struct Sample {
    pub condition: Condition,
    /// The pressure on the CPU, averaged for longer, since machines are placed by it.
    pub cpu: f32,
    pub resuming: BTreeSet<Name>,
}
