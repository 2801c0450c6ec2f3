//! Finds owners for the machines of dead hosts, and live authors for their other rows.
//!
//! A machine that is asked for does not wait for this: the request takes it over at once. Either
//! way only ownership moves, and no memory or disk is read.

use std::collections::BTreeSet;
use std::sync::Arc;

use roost_store::Work;
use roost_types::{LogName, Row};

use super::reconciler::Reconciler;
use crate::api::Node;
use crate::calls::Command;
use crate::local::LocalIncarnation;
use crate::rate_limit::RateLimit;
use crate::tuning::reconcile::{
    FLEET_RESCUES_PER_S, HOST_RESCUES_PER_S, LOOKUPS_AT_ONCE, POLL_INTERVAL, RESCUE_DEADLINE,
    RESCUE_INTERVAL_PER_ROW,
};

/// Rescues this host's share of the orphans, for as long as the incarnation lasts.
pub(super) async fn run(node: Node, local: Arc<LocalIncarnation>, reconciler: Arc<Reconciler>) {
    let (mut interval, mut waiting) = (POLL_INTERVAL, BTreeSet::new());
    loop {
        local.env.sleep_coarsely(local.env.jitter(interval)).await;
        if !local.lease.is_live() || local.machines.is_closing() {
            continue;
        }
        let mut rows = rows_of_dead_authors(&local);
        interval = POLL_INTERVAL + RESCUE_INTERVAL_PER_ROW * rows.len() as u32;
        rows.retain(|row| local.gossip().is_first(row.name().as_str()));
        let (orphans, unwanted) = orphans_in_own_rows(&local);
        rows.extend(orphans);
        // This host may have written such a row while the owner lived, and then missed the delete.
        reconciler.enqueue(unwanted.difference(&waiting).cloned());
        waiting = unwanted;
        if !rows.is_empty() {
            let limit = rate_limit(&local, rows.len());
            let rescue = |row| rescue(&node, &local, &reconciler, row);
            limit.for_each(&local.env, rows, LOOKUPS_AT_ONCE / 2, rescue).await;
        }
    }
}

fn rate_limit(local: &LocalIncarnation, rows: usize) -> RateLimit {
    let (hosts, (least, most)) = (local.membership.live_hosts(), FLEET_RESCUES_PER_S.into_inner());
    let usual_per_s = HOST_RESCUES_PER_S.min(most / hosts);
    let needed_per_s = rows.div_ceil(RESCUE_DEADLINE.as_secs() as usize);
    RateLimit::share(least, hosts, usual_per_s.max(needed_per_s))
}

/// The rows whose authors' leases have ended. Those that perhaps only this host has are published
/// first, since the host that ranks first for them may never see them.
fn rows_of_dead_authors(local: &LocalIncarnation) -> Vec<Row> {
    let gossip = local.gossip();
    let dead = gossip.ended_authors();
    for row in dead.iter().flat_map(|&author| gossip.rows_after_gap(author)) {
        gossip.publish(row);
    }
    dead.iter().flat_map(|&author| gossip.rows_by(author)).collect()
}

/// The rows that this host has published for machines with no live owner: those that some host has
/// room for, and the keys of the rest. If gossip does not know some machine's owner, the failure
/// detector is told.
fn orphans_in_own_rows(local: &Arc<LocalIncarnation>) -> (Vec<Row>, BTreeSet<LogName>) {
    let gossip = local.gossip();
    let (orphans, others): (Vec<_>, Vec<_>) =
        gossip.rows_for_others().into_iter().partition(|row| local.replica.is_orphan(row));
    let (orphans, unwanted): (Vec<_>, Vec<_>) =
        orphans.into_iter().partition(|row| local.ranking().takers(row.name()).next().is_some());
    metrics::gauge!("roost_orphans_waiting").set(unwanted.len() as f64);

    // An owner's lease may have been removed so long ago that gossip has forgotten it. Only one is
    // reported in a round, because after a whole fleet's restart every host has rows of every one.
    let owners = others.iter().filter_map(|row| row.machine()?.owner);
    let unknown: Vec<_> = owners.filter(|&owner| gossip.member(owner).is_none()).collect();
    if let Some(chosen) = (local.env.random() as usize).checked_rem(unknown.len()) {
        local.detector.suspect(unknown[chosen]);
    }
    (orphans, unwanted.into_iter().map(|row| row.key).collect())
}

async fn rescue(node: &Node, local: &Arc<LocalIncarnation>, reconciler: &Reconciler, row: Row) {
    let is_current = || local.gossip().get(&row.key).is_some_and(|now| now.stamp == row.stamp);
    // While requests are queueing for the bucket, the row is left for a later round.
    if !is_current() || !local.host.parts.bucket.limiter().has_headroom(Work::Takeover) {
        return;
    }
    if local.replica.is_orphan(&row) && local.ranking().takers(row.name()).next().is_some() {
        let take = Command::Take { from: None, even_if_awake: false };
        if let Err(error) = node.command(row.name().into(), take).await {
            tracing::debug!(machine = %row.name(), %error, "cannot rescue yet");
        }
    }
    // If no new owner has replaced the row, this host becomes its author, so that it stays listed.
    // The row is read from the bucket first, because its author may have deleted it before dying.
    if is_current() {
        reconciler.enqueue([row.key]);
    }
}
