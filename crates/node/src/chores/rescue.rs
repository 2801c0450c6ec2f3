//! Rescue of the machines that nobody has asked for. One that is asked for is rescued at once, by
//! the request. Either way only ownership moves: no memory or disk is read.

use std::sync::Arc;
use std::time::Duration;

use roost_gossip::Status;
use roost_model::{Kind, LogName, Row, RunId};
use roost_store::Class;

use super::Pace;
use crate::Node;
use crate::machine::Order;
use crate::this_run::ThisRun;

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// How many hosts watch the lease of one that has gone missing.
const WATCHERS: usize = 3;
/// A takeover is four or five bucket calls.
const FLEET_RESCUES_PER_S: usize = 100;
const LEAST_RESCUES_PER_S: usize = 5;
const RESCUES_AT_ONCE: usize = 32;

impl ThisRun {
    pub fn is_watcher_of(&self, peer: RunId) -> bool {
        let ranking = self.gossip().rank_top(&peer.to_string(), 8 * WATCHERS).into_iter();
        ranking.filter(|m| m.status == Status::Alive).take(WATCHERS).any(|m| m.run.id == self.id())
    }
}

/// Looks at the leases of hosts that gossip has doubts about.
pub async fn watch_the_missing(run: Arc<ThisRun>) {
    loop {
        run.env.doze(run.env.jitter(LOOK_EVERY)).await;
        for peer in run.gossip().missing() {
            if run.is_watcher_of(peer) {
                run.suspect(peer);
            }
        }
    }
}

/// Finds an owner for each orphan that this host is the steward of.
pub async fn adopt_orphans(node: Node, run: Arc<ThisRun>) {
    loop {
        run.env.doze(run.env.jitter(LOOK_EVERY)).await;
        if !run.lease.is_live() || run.machines.is_closing() {
            continue;
        }
        // Rows that went with their author, such as a host that was revoked behind a partition.
        let lost: Vec<_> = std::iter::from_fn(|| run.gossip().take_lost()).collect();
        if !lost.is_empty() {
            let pace = Pace::new(&run, FLEET_RESCUES_PER_S, LEAST_RESCUES_PER_S);
            run.paced(lost, pace, RESCUES_AT_ONCE, |log| republish(&run, log)).await;
        }
        let rows = wards(&run);
        if !rows.is_empty() {
            let pace = Pace::new(&run, FLEET_RESCUES_PER_S, LEAST_RESCUES_PER_S);
            run.paced(rows, pace, RESCUES_AT_ONCE, |row| adopt(&node, &run, row)).await;
        }
    }
}

/// The rows that need something done and are this host's to see to: a dead author's if this host
/// ranks first for them, and its own if they are about machines without a live owner.
fn wards(run: &Arc<ThisRun>) -> Vec<Row> {
    let gossip = run.gossip();
    let dead = gossip.ended_authors();
    for row in dead.iter().flat_map(|&author| gossip.stranded_rows(author)) {
        gossip.publish(row);
    }
    let mut rows: Vec<_> = dead.iter().flat_map(|&author| gossip.rows_by(author)).collect();
    rows.retain(|row| gossip.is_first(row.name().as_str()));
    let (mut strangers, mut homeless) = (Vec::new(), 0_u32);
    for row in gossip.rows_for_others() {
        match row.machine().map(|machine| machine.owner) {
            _ if run.is_orphan(&row) => {
                let has_taker = run.takers(row.name()).next().is_some();
                homeless += u32::from(!has_taker);
                rows.extend(has_taker.then_some(row));
            }
            Some(Some(owner)) if gossip.member(owner).is_none() => strangers.push(owner),
            _ => {}
        }
    }
    metrics::gauge!("roost_orphans_waiting").set(homeless);
    // An owner's lease may have been removed so long ago that gossip has forgotten it. One at a
    // time: after a whole fleet's restart, every host has rows of every dead run.
    if let Some(chosen) = (run.env.random() as usize).checked_rem(strangers.len()) {
        run.suspect(strangers[chosen]);
    }
    rows
}

/// If this fails, the next audit of the index finds the row missing.
pub(super) async fn republish(run: &ThisRun, log: LogName) {
    if let Ok(Some(tail)) = run.fence.log(log.clone()).tail(Class::Background).await {
        run.gossip().publish(tail.record.row(&log));
    }
}

async fn adopt(node: &Node, run: &Arc<ThisRun>, row: Row) {
    let is_current = || run.gossip().get(&row.key).is_some_and(|now| now.stamp == row.stamp);
    if !is_current() {
        return;
    }
    if row.key.kind != Kind::Machine {
        // Its author may have deleted it just before dying.
        return republish(run, row.key).await;
    }
    if run.is_orphan(&row) && run.takers(row.name()).next().is_some() {
        let order = Order::Take { from: None, even_if_awake: false };
        if let Err(error) = node.order(row.name().into(), order).await {
            tracing::debug!(machine = %row.name(), %error, "cannot rescue yet");
        }
    }
    // Nobody took it. Under a live author it stays listed, and that author tries again. The bucket
    // is asked first, because its owner may have deleted it just before dying.
    if is_current() {
        republish(run, row.key).await;
    }
}
