//! Keeps what this host believes about the fleet in step with the bucket.
//!
//! Gossip loses things. A host can die between a commit and telling anyone, and a whole fleet can
//! lose every replica at once. The `reconciler` repairs all such losses in one way: it reads the
//! end of a log and publishes the row. It has one queue and one rate limit, and three sources feed
//! it:
//!
//! | source | queues |
//! | --- | --- |
//! | `index_scan` | names on which the bucket's index and the replica disagree |
//! | gossip | keys whose rows left with their author, and hints that no author has confirmed |
//! | `rescue` | rows of a dead author that no takeover has replaced, or whose takeover is delayed |
//!
//! | neighbour | does |
//! | --- | --- |
//! | `agenda` | says which shards of the index are worth listing |
//! | `discovery` | derives membership from the leases in the bucket, and removes ended leases |
//! | `rescue` | finds owners for the machines of dead hosts |
//! | `delays`, `sleepers` | say when the rescue takes a machine, and which ones it leaves with no owner |
//! | `restarts` | keeps machines for a host that is restarting, and takes them back |
//! | `predecessor` | looks for what this host did just before a crash, when its next process is asked for a list |
//! | `garbage` | collects what deleted machines, volumes and tokens leave in the bucket |
//! | `snapshots` | saves the rows of a shard as one object, so that a rebuild needs few lookups |
//!
//! Rendezvous hashing divides this work among the hosts. Two hosts that divide it differently only
//! repeat some of it, because the bucket settles every race.

mod agenda;
mod delays;
mod discovery;
mod garbage;
mod index_scan;
mod predecessor;
mod reconciler;
mod rescue;
mod restarts;
mod sleepers;
mod snapshots;

use std::sync::Arc;

use self::reconciler::Reconciler;
use crate::api::Node;
use crate::local::LocalIncarnation;

/// Starts the tasks of this module. They end with `local`.
pub(crate) fn start(node: &Node, local: &Arc<LocalIncarnation>) {
    let reconciler = Arc::new(Reconciler::new(local.clone()));
    local.env.spawn(discovery::run(node.clone(), local.clone(), reconciler.clone()));
    local.env.spawn(index_scan::run(local.clone(), reconciler.clone()));
    local.env.spawn(rescue::run(node.clone(), local.clone(), reconciler.clone()));
    local.env.spawn(reconciler.run());
    // Only a new process has yet to catch up. One that has only lost its lease still has its machines.
    if !local.gossip().is_caught_up() {
        local.env.spawn(restarts::take_back(local.clone()));
    }
}
