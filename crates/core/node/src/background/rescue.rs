//! Rescue of the machines that nobody has asked for. One that is asked for is rescued at once, by
//! the request. Either way only ownership moves: no memory or disk is read.

use std::sync::Arc;
use std::time::Duration;

use roost_store::{Class, Work};
use roost_types::{Kind, LogName, Row};

use crate::Node;
use crate::local::LocalIncarnation;
use crate::machine::Command;
use crate::rate_limit::RateLimit;

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// How long gossip is given to hear of a lease that was listed. The term counts from the listing anyway.
const MEET_WITHIN: Duration = Duration::from_millis(1500);
/// Looking for wards goes through all that the dead have written, so more of that is looked at less often.
const PAUSE_A_ROW: Duration = Duration::from_micros(100);
/// A takeover is four or five bucket calls.
const FLEET_RESCUES_PER_S: usize = 100;
/// Each host may do so many, until the fleet as a whole does the most.
const LEAST_RESCUES_PER_S: usize = 5;
const MOST_FLEET_RESCUES_PER_S: usize = 720;
/// But a host that has far more than its share, as after a wipe, takes no longer than this.
const RESCUE_WITHIN_S: usize = 180;
const RESCUES_AT_ONCE: usize = 32;

/// Looks at the leases of hosts that gossip has doubts about, or has never heard of.
pub async fn watch_the_missing(local: Arc<LocalIncarnation>) {
    loop {
        local.env.sleep_coarsely(local.env.jitter(LOOK_EVERY)).await;
        let (gossip, roll) = (local.gossip(), local.membership.listing());
        let overdue = roll.iter().filter(|(_, seen)| local.env.now() - seen.since > MEET_WITHIN);
        let unmet = gossip.strangers(overdue.map(|(&peer, _)| peer));
        for peer in gossip.missing().into_iter().chain(unmet) {
            if local.membership.is_watcher_of(peer) {
                local.detector.suspect(peer);
            }
        }
    }
}

/// Looks up the rows that went with their author, such as a host that was revoked behind a partition.
pub async fn find_the_lost(local: Arc<LocalIncarnation>) {
    loop {
        local.env.sleep_coarsely(local.env.jitter(LOOK_EVERY)).await;
        if !local.lease.is_live() || local.machines.is_closing() {
            continue;
        }
        let lost: Vec<_> = std::iter::from_fn(|| local.gossip().take_lost()).collect();
        if !lost.is_empty() {
            let pace = pace(&local, lost.len());
            pace.for_each(&local.env, lost, RESCUES_AT_ONCE, |log| republish(&local, log)).await;
        }
    }
}

/// Finds an owner for each orphan that this host is the steward of.
pub async fn adopt_orphans(node: Node, local: Arc<LocalIncarnation>) {
    let mut rows_of_the_dead = 0;
    loop {
        local
            .env
            .sleep_coarsely(local.env.jitter(LOOK_EVERY + PAUSE_A_ROW * rows_of_the_dead))
            .await;
        if !local.lease.is_live() || local.machines.is_closing() {
            continue;
        }
        let rows = wards(&local, &mut rows_of_the_dead);
        if !rows.is_empty() {
            let pace = pace(&local, rows.len());
            pace.for_each(&local.env, rows, RESCUES_AT_ONCE, |row| adopt(&node, &local, row)).await;
        }
    }
}

fn pace(local: &LocalIncarnation, rows: usize) -> RateLimit {
    let least_per_s =
        LEAST_RESCUES_PER_S.min(MOST_FLEET_RESCUES_PER_S / local.membership.live_hosts());
    RateLimit::share(
        FLEET_RESCUES_PER_S,
        local.membership.live_hosts(),
        least_per_s.max(rows.div_ceil(RESCUE_WITHIN_S)),
    )
}

/// The rows that need something done and are this host's to see to: a dead author's if this host
/// ranks first for them, and its own if they are about machines without a live owner.
fn wards(local: &Arc<LocalIncarnation>, rows_of_the_dead: &mut u32) -> Vec<Row> {
    let gossip = local.gossip();
    let dead = gossip.ended_authors();
    for row in dead.iter().flat_map(|&author| gossip.stranded_rows(author)) {
        gossip.publish(row);
    }
    *rows_of_the_dead = 0;
    let rows = dead.iter().flat_map(|&author| gossip.rows_by(author));
    let rows = rows.inspect(|_| *rows_of_the_dead += 1);
    let mut rows: Vec<_> = rows.filter(|row| gossip.is_first(row.name().as_str())).collect();
    let (mut strangers, mut homeless) = (Vec::new(), 0_u32);
    for row in gossip.rows_for_others() {
        match row.machine().map(|machine| machine.owner) {
            _ if local.replica.is_orphan(&row) => {
                let has_taker = local.ranking().takers(row.name()).next().is_some();
                homeless += u32::from(!has_taker);
                rows.extend(has_taker.then_some(row));
            }
            Some(Some(owner)) if gossip.member(owner).is_none() => strangers.push(owner),
            _ => {}
        }
    }
    metrics::gauge!("roost_orphans_waiting").set(homeless);
    // An owner's lease may have been removed so long ago that gossip has forgotten it. One at a
    // time: after a whole fleet's restart, every host has rows of every dead incarnation.
    if let Some(chosen) = (local.env.random() as usize).checked_rem(strangers.len()) {
        local.detector.suspect(strangers[chosen]);
    }
    rows
}

/// If this fails, the next audit of the index finds the row missing.
pub(super) async fn republish(local: &LocalIncarnation, log: LogName) {
    if let Ok(Some(tail)) = local.fence.log(log.clone()).tail(Class::Background).await {
        local.gossip().publish(tail.record.row(&log));
    }
}

async fn adopt(node: &Node, local: &Arc<LocalIncarnation>, row: Row) {
    let is_current = || local.gossip().get(&row.key).is_some_and(|now| now.stamp == row.stamp);
    // While requests are queueing for the bucket, it is left for a later round.
    if !is_current() || !local.host.parts.bucket.limiter().has_headroom(Work::Takeover) {
        return;
    }
    if row.key.kind != Kind::Machine {
        // Its author may have deleted it just before dying.
        return republish(local, row.key).await;
    }
    if local.replica.is_orphan(&row) && local.ranking().takers(row.name()).next().is_some() {
        let order = Command::Take { from: None, even_if_awake: false };
        if let Err(error) = node.command(row.name().into(), order).await {
            tracing::debug!(machine = %row.name(), %error, "cannot rescue yet");
        }
    }
    // Nobody took it. Under a live author it stays listed, and that author tries again. The bucket
    // is asked first, because its owner may have deleted it just before dying.
    if is_current() {
        republish(local, row.key).await;
    }
}
