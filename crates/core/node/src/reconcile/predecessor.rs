//! Keeps what a host did just before a crash, or in a partition, in the lists of its next process.
//!
//! That process copies a peer's replica, and the peer may not have heard of those changes. So before its
//! first list it compares the copy with the bucket.
//!
//! | the predecessor may have | which shows as |
//! | --- | --- |
//! | created something | an intent record that no row explains |
//! | deleted something, itself or through its owner | a row whose intent record is marked or gone |
//! | changed one of its machines | a log that has gone past the predecessor's row |
//! | had a host that is now out of reach change a machine | a log that has gone past that host's row |
//!
//! That means listing the whole index, so it is done only if a list is asked for. The fleet makes the same
//! comparisons after any loss, and they are left to it once it has removed the predecessor's lease.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use futures::{StreamExt, TryStreamExt, stream};
use roost_fence::FenceError;
use roost_fence::index::{Intent, Shard};
use roost_gossip::Status;
use roost_store::Class;
use roost_types::tuning::RETRY_INTERVAL;
use roost_types::{IncarnationId, Kind, LogName};

use super::index_scan::unexplained;
use crate::api::Node;
use crate::local::LocalIncarnation;
use crate::replica::rows_of;
use crate::tuning::reconcile::{LOOKUPS_AT_ONCE, POLL_INTERVAL};

/// Requests that wait for the bucket come first.
const CLASS: Class = Class::Suspend;

/// Opens the lists of a process that has just caught up, or begins to. Any later call does nothing.
pub(super) fn open_lists(node: &Node) {
    let host = &node.host;
    if host.is_opening_lists.swap(true, SeqCst) || host.lists_are_open.is_cancelled() {
        return;
    }
    match predecessors(&node.local()) {
        earlier if earlier.is_empty() => host.lists_are_open.cancel(),
        // The task outlasts a lost lease, as the replica does.
        earlier => host.parts.env.spawn(open_once_checked(node.clone(), earlier)),
    }
}

async fn open_once_checked(node: Node, earlier: BTreeSet<IncarnationId>) {
    let (host, env) = (&node.host, &node.host.parts.env);
    let all_are_removed = async {
        while earlier.iter().any(|&id| has_lease(&node.local(), id)) {
            env.sleep_coarsely(POLL_INTERVAL).await;
        }
    };
    let checked = async {
        while let Err(error) = check(&node, &earlier).await {
            tracing::debug!(%error, "cannot look for what this host did before it crashed");
            env.sleep(env.jitter(RETRY_INTERVAL)).await;
        }
    };
    tokio::select! {
        biased;
        () = host.lists_are_open.cancelled() => {}
        () = all_are_removed => {}
        () = checked => {}
    }
    host.lists_are_open.cancel();
}

/// The other incarnations that have had this host's name.
fn predecessors(local: &LocalIncarnation) -> BTreeSet<IncarnationId> {
    let members = local.gossip().members().into_iter().map(|it| it.incarnation);
    let all = members.chain(local.host.absences.all().into_iter().map(|it| it.holder));
    let named = all.filter(|it| it.host == local.host.config.host && it.id != local.id());
    named.map(|it| it.id).filter(|&id| has_lease(local, id)).collect()
}

/// Whether the lease of `id`, ended or not, is still in the bucket as far as this host knows.
fn has_lease(local: &LocalIncarnation, id: IncarnationId) -> bool {
    local.gossip().member(id).is_some() || local.membership.listing().contains_key(&id)
}

async fn check(node: &Node, earlier: &BTreeSet<IncarnationId>) -> Result<(), FenceError> {
    let mut crashed = Vec::new();
    for &id in earlier {
        let end = match node.host.fence.lease_end(id, CLASS).await {
            Err(error) if error.is_damage() => None,
            end => end?,
        };
        crashed.extend(end.is_none_or(|it| it.tells_of_a_crash()).then_some(id));
    }
    if crashed.is_empty() && out_of_reach(&node.local(), earlier).is_empty() {
        return Ok(());
    }
    node.host.list_is_wanted.cancelled().await;
    let local = &node.local();
    let unheard = [crashed, out_of_reach(local, earlier)].concat();
    futures::try_join!(check_index(local), check_machines_of(local, unheard)).map(drop)
}

/// The other hosts that have their leases, and whose latest rows gossip cannot bring.
fn out_of_reach(local: &LocalIncarnation, earlier: &BTreeSet<IncarnationId>) -> Vec<IncarnationId> {
    let gossip = local.gossip();
    let is_unheard =
        |&id: &IncarnationId| gossip.member(id).is_none_or(|it| it.status == Status::Dead);
    let others = gossip.authors().into_iter().filter(|id| !earlier.contains(id));
    others.filter(|&id| !gossip.has_ended(id)).filter(is_unheard).collect()
}

async fn check_index(local: &LocalIncarnation) -> Result<(), FenceError> {
    // Millions of names would take as much memory as the replica does.
    let hash = |log: &LogName| BuildHasherDefault::<DefaultHasher>::new().hash_one(log);
    let (mut parts, mut indexed) =
        (local.fence.list_index(Shard::all().collect(), CLASS), Vec::new());
    while let Some(part) = parts.try_next().await?.map(Arc::new) {
        // Most of the others are deleted lives, which are being collected or are kept for their forks.
        let is_news =
            |it: &Intent| local.gossip().get(&it.log).is_none_or(|row| row.stamp <= it.position);
        let news = unexplained(local, &part).await.into_iter().filter(is_news);
        look_up(local, news.map(|it| it.log).collect()).await?;
        indexed.extend(part.undeleted().map(|it| hash(&it.log)));
    }
    let gossip = local.gossip().clone();
    let find_unindexed = move || {
        indexed.sort_unstable();
        let kinds = [Kind::Machine, Kind::Volume, Kind::Token].into_iter();
        let logs = kinds.flat_map(|kind| rows_of(&gossip, kind, None)).map(|row| row.key);
        logs.filter(|log| indexed.binary_search(&hash(log)).is_err()).collect()
    };
    look_up(local, local.env.offload(find_unindexed).await).await
}

async fn check_machines_of(
    local: &LocalIncarnation,
    authors: Vec<IncarnationId>,
) -> Result<(), FenceError> {
    let gossip = local.gossip().clone();
    let logs = move || {
        let rows = authors.into_iter().flat_map(|author| gossip.rows_by(author));
        rows.filter(|row| row.machine().is_some()).map(|row| row.key).collect()
    };
    look_up(local, local.env.offload(logs).await).await
}

/// Brings the replica up to the end of each of `logs`, unless that is damaged.
async fn look_up(local: &LocalIncarnation, logs: BTreeSet<LogName>) -> Result<(), FenceError> {
    let look_up = |name: LogName| async move {
        let (log, known) = (local.fence.log(name.clone()), local.replica.known_position(&name));
        let read = || log.tail_near(known, CLASS);
        match local.fence.unless_store_fails_it(name.prefix(), CLASS, read).await {
            Ok(Some(Some(tail))) => drop(local.replica.observe(&name, &tail.record)),
            Err(error) if !error.is_damage() => return Err(error),
            _ => {}
        }
        Ok(())
    };
    stream::iter(logs).map(Ok).try_for_each_concurrent(LOOKUPS_AT_ONCE, look_up).await
}
