//! Work that no request is waiting for. Where one actor is enough, hashing picks it; two hosts that
//! pick differently only waste a little effort, because the bucket settles every race.

mod audit;
mod balance;
mod format;
mod moves;
mod registers;
mod rescue;
mod roster;
mod shares;

use std::sync::Arc;
use std::time::Duration;

pub use moves::Unsaved;
pub(crate) use moves::leave;
use roost_types::Instant;

use crate::Node;
use crate::local::LocalIncarnation;

/// Starts the background tasks of `local`. They end with it.
pub(crate) fn start(node: &Node, local: &Arc<LocalIncarnation>) {
    local.env.spawn(roster::keep(local.clone()));
    local.env.spawn(roster::serve_probation(local.clone()));
    local.env.spawn(rescue::watch_the_missing(local.clone()));
    local.env.spawn(rescue::find_the_lost(local.clone()));
    local.env.spawn(rescue::adopt_orphans(node.clone(), local.clone()));
    local.env.spawn(moves::drain_when_told(local.clone()));
    local.env.spawn(balance::keep(local.clone()));
    local.env.spawn(audit::keep(local.clone()));
    local.env.spawn(shares::let_go(local.clone()));
    local.env.spawn(format::raise(local.clone()));
    local.env.spawn(tell_who_is_awake(local.clone()));
}

async fn tell_who_is_awake(local: Arc<LocalIncarnation>) {
    let mut awake = Vec::new();
    loop {
        local.env.sleep_coarsely(Duration::from_secs(1)).await;
        if local.machines.summary().running > 0 || !awake.is_empty() {
            let owned = local.machines.owned().into_iter();
            awake = owned.filter_map(|(name, _, is_awake)| is_awake.then_some(name)).collect();
            local.gossip().set_awake(&awake);
        }
    }
}

/// Spaces out background work so that the fleet as a whole, each host doing its share, does not
/// swamp the bucket.
struct Pace {
    every: Duration,
    next: Instant,
}

impl Pace {
    /// `fleet_per_s` divided among the hosts, but never less than `least_per_s` for this one.
    fn new(local: &LocalIncarnation, fleet_per_s: usize, least_per_s: usize) -> Self {
        let per_s = (fleet_per_s as f64 / local.live_hosts() as f64).max(least_per_s as f64);
        Self { every: Duration::from_secs(1).div_f64(per_s), next: local.env.now() }
    }

    /// When the next piece of work may begin.
    fn turn(&mut self, now: Instant) -> Instant {
        let turn = self.next.max(now);
        self.next = turn + self.every;
        turn
    }
}

impl LocalIncarnation {
    fn live_hosts(&self) -> usize {
        self.gossip().stats().live_members.max(1)
    }

    /// Does `work` for each of `items`, at `pace` and at most `at_once` at a time.
    async fn paced<T, F: Future<Output = ()>>(
        &self,
        items: Vec<T>,
        mut pace: Pace,
        at_once: usize,
        work: impl Fn(T) -> F,
    ) {
        let mut running = futures::stream::FuturesUnordered::new();
        for item in items {
            if running.len() >= at_once {
                futures::StreamExt::next(&mut running).await;
            }
            let (turn, work) = (self.env.sleep_until(pace.turn(self.env.now())), work(item));
            running.push(async move {
                turn.await;
                work.await;
            });
        }
        while futures::StreamExt::next(&mut running).await.is_some() {}
    }
}
