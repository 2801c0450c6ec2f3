//! The protocol of `roost-fence` and `roost-node` as a model, searched exhaustively by stateright.
//!
//! There is one model: the fence, the lease, takeover, the second claim, the volume, checkpoints,
//! forks and collection are always all there. A [`World`] only bounds it, by saying which
//! operations each host may begin and how many. A step is one call to the bucket, so a host can be
//! paused between any two, for any time. Writes time out and land late, and so do deletes. In
//! some worlds a listing takes two steps, and misses whatever changes between them.
//!
//! | here | models |
//! | --- | --- |
//! | `record`, `bucket` | `roost_fence::{record, log, gc}` |
//! | `lease` | `roost_fence::{lease, watch, takeover}`, `roost_host::process::crash_monitor` |
//! | `host::arrival` | `roost_node::machine::{create, takeover, volume_claim}`, `roost_fence::{claim, index, fork}` |
//! | `host::owner` | `roost_node::machine::{owner, log_writer, disks}` |
//! | `host::superseded` | `roost_node::machine::superseded` |
//! | `host::collect` | `roost_node::{gc, background::shares, reconcile::garbage}` |
//!
//! The model shares no code with those. Whoever changes the order of their calls to the bucket
//! changes it here too. The simulator is what runs the code itself.
//!
//! [`witnesses`] stands apart. It models one lease with its witnesses and its ride-out, which the
//! leases above leave out. So does [`volume_copies`], in which a fork and its volume are born together,
//! [`projects`], in which a project is deleted under its calls, [`relays`], in which hosts reach the bucket through each other,
//! and [`lease_keys`], which models where leases are kept during an upgrade.

mod bucket;
mod host;
mod lease;
pub mod lease_keys;
pub mod projects;
mod promise;
#[allow(missing_docs, reason = "roost_fence::record explains each field")]
mod record;
pub mod relays;
mod safeguard;
pub mod volume_copies;
pub mod witnesses;
mod world;

use std::collections::BTreeSet;

use stateright::{Checker, CheckerBuilder, HasDiscoveries, Model};

pub use promise::{Promise, Sight};
pub use record::Name;
pub use safeguard::Safeguard;
use world::Fleet;
pub use world::{Clocks, Op, Role, World};

/// More threads than this mostly wait for each other, and tests run side by side anyway.
const MAX_THREADS: usize = 4;

impl World {
    /// Visits every state, and returns how many there are.
    ///
    /// # Panics
    /// With the steps that break a promise, or if one of the world's sights is never seen.
    pub fn check(self) -> usize {
        // Depth first keeps only a hash of each state. Breadth first keeps a whole level of them.
        let checker = self.search(HasDiscoveries::AnyFailures).spawn_dfs().join();
        checker.assert_properties();
        checker.unique_state_count()
    }

    /// The steps by which `promise` is broken, one to a line, if it can be.
    pub fn counterexample(self, promise: Promise) -> Option<Vec<String>> {
        let name = promise.property().name;
        let checker = self.search(HasDiscoveries::AnyOf(BTreeSet::from([name]))).spawn_bfs().join();
        let steps = checker.discovery(name)?.into_actions();
        Some(steps.iter().map(|step| format!("{step:?}")).collect())
    }

    fn search(self, until: HasDiscoveries) -> CheckerBuilder<Self> {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        self.checker().threads(cores.min(MAX_THREADS)).finish_when(until)
    }
}
