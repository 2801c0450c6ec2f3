//! Compares the bucket's index with the replica, and queues a lookup wherever they disagree.
//!
//! Everything that exists has an intent record in the index. So a record with no row is something
//! that the replica has missed, or else garbage, and a row with no record is a deletion that the
//! replica has missed. Each host scans the shards for which it ranks first.
//!
//! Gossip brings every change that a living host in reach has made. So the `agenda` has a large
//! index listed only where there is a reason. In between, a host follows up only the intent records that
//! it has had to leave.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt};
use roost_fence::FenceError;
use roost_fence::index::{BirthOutcome, IndexListing, Intent, Shard};
use roost_store::Class;
use roost_types::{Instant, Kind, Row, Value};

use super::agenda::{Agenda, Alarms, index_rows, needs_reasons};
use super::garbage;
use super::reconciler::Reconciler;
use super::snapshots::{self, SavedSnapshots, Stored};
use crate::local::LocalIncarnation;
use crate::rate_limit::RateLimit;
use crate::tuning::reconcile::{
    FLEET_LATE_NOTES_PER_S, FLEET_REBUILD_LOOKUPS, LOOKUPS_AT_ONCE, MAX_PARTS_CHECKED,
    MEETING_TIME_PER_HOST, PAGE_PAUSE, POLL_INTERVAL, REBUILDERS_PER_SHARD,
    REPLICA_WALK_INTERVAL_PER_ROW, ROWS_PER_PAGE, SCAN_INTERVAL, SCAN_RETRY_INTERVAL,
    SMALL_INDEX_INTENTS,
};

/// Scans this host's shards for as long as the incarnation lasts.
pub(super) async fn run(local: Arc<LocalIncarnation>, reconciler: Arc<Reconciler>) {
    let started = local.env.now();
    let mut scanner = Scanner {
        local: &local,
        reconciler: &reconciler,
        snapshots: SavedSnapshots::default(),
        next_walk: started,
        unnoted: BTreeSet::new(),
    };
    let (mut alarms, mut agenda) = (Alarms::default(), Agenda::new(started));
    let mut scavenger = garbage::Scavenger::new(started);
    let mut interval = SCAN_RETRY_INTERVAL;
    loop {
        local.env.sleep_coarsely(local.env.jitter(interval)).await;
        interval = SCAN_RETRY_INTERVAL;
        if !local.gossip().is_caught_up() || !local.lease.is_live() {
            continue;
        }
        let_hosts_meet(&local, started).await;
        let own = claim_shards(&local, &reconciler);
        let reads_notices = !own.is_empty() && needs_reasons(&local) || scavenger.needs_reasons();
        if alarms.host_was_lost(&local) | (reads_notices && alarms.tool_has_written(&local).await) {
            agenda.on_alarm();
            scavenger.on_alarm(local.env.now());
        }
        scavenger.begin_if_due(&local);
        let is_walk_due = local.env.now() >= scanner.next_walk;
        if is_walk_due {
            agenda.unsettle_all();
        }
        let due = agenda.due(&local, &own).await;
        if let Some(due) = &due {
            match scanner.scan(due, is_walk_due).await {
                Ok(settled) => agenda.note_scan(due.len(), settled, local.env.now()),
                Err(error) => {
                    tracing::debug!(%error, "cannot scan the index");
                    continue;
                }
            }
        }
        reconciler.collector.retain(|intent| own.contains(&intent.shard()));
        let is_unlisted = |it: &Intent| due.as_ref().is_none_or(|due| !due.contains(&it.shard()));
        reconciler.enqueue(reconciler.collector.unsettled().into_iter().filter(is_unlisted));
        interval = SCAN_INTERVAL;
    }
}

/// Fills the replica from the bucket, for a host that `started` and found no peer to copy it from.
///
/// The host reads its own shards, and gossip brings it the others. But a peer may be slow or dead,
/// so if the index is small, the host also looks up what is still missing from the shards for which it
/// ranks high. In a fleet of up to [`REBUILDERS_PER_SHARD`] hosts those are all the shards, and the replica is then
/// complete. Whatever is left over comes with later scans, and a request meanwhile looks its own
/// machine up.
pub(super) async fn rebuild(
    local: &LocalIncarnation,
    reconciler: &Reconciler,
    started: Instant,
) -> Result<(), FenceError> {
    let_hosts_meet(local, started).await;
    let own_shards = claim_shards(local, reconciler);
    let (mut parts, mut own) = (local.fence.list_index(own_shards.clone(), Class::Suspend), 0);
    while let Some(part) = parts.try_next().await?.map(Arc::new) {
        own += part.intents.len();
        snapshots::restore(local, &part).await?;
        reconciler.enqueue(unexplained(local, &part).await);
    }
    if own * Shard::COUNT > SMALL_INDEX_INTENTS * own_shards.len() {
        return Ok(());
    }

    let ranks_high = |shard: &Shard| {
        !own_shards.contains(shard)
            && local.gossip().is_among_first(&shard.prefix(), REBUILDERS_PER_SHARD, local.id())
    };
    let (shards, allowed) = (
        Shard::all().filter(ranks_high).collect(),
        FLEET_REBUILD_LOOKUPS / local.membership.live_hosts(),
    );
    let others = local.fence.list_index(shards, Class::Suspend).take(MAX_PARTS_CHECKED);
    let (made, others) =
        futures::join!(reconciler.drain(allowed), others.map_ok(Arc::new).try_collect::<Vec<_>>());
    let (lookups_left, others) = (allowed - made?, others?);
    let missing = async || join_all(others.iter().map(|it| unexplained(local, it))).await.concat();
    if lookups_left > 0 && !missing().await.is_empty() {
        local.env.sleep(POLL_INTERVAL).await;
        reconciler.enqueue(missing().await);
        reconciler.drain(lookups_left).await?;
        // The hosts that rank first for them will see to the rest.
        reconciler.clear();
    }
    Ok(())
}

/// Waits until hosts that `started` together should have met. A host that knows only a part of the
/// fleet would take far more than its share of the shards.
async fn let_hosts_meet(local: &LocalIncarnation, started: Instant) {
    while let met_by = started + MEETING_TIME_PER_HOST * local.membership.live_hosts() as u32
        && local.env.now() < met_by
    {
        local.env.sleep_until(met_by).await;
    }
}

/// Returns the shards for which this host ranks first, and gives the reconciler their rate limit.
fn claim_shards(local: &LocalIncarnation, reconciler: &Reconciler) -> BTreeSet<Shard> {
    let is_own = |shard: &Shard| local.gossip().is_first(&shard.prefix());
    let shards: BTreeSet<_> = Shard::all().filter(is_own).collect();
    reconciler.set_own_shards(shards.len());
    shards
}

/// The intent records in `part` that are not the birth of something in the replica, sorted.
///
/// A record that is marked as deleted explains only a machine's row. That delete may have failed, and the
/// rescue finds the row if it has not.
pub(super) async fn unexplained(local: &LocalIncarnation, part: &Arc<IndexListing>) -> Vec<Intent> {
    let (gossip, part) = (local.gossip().clone(), part.clone());
    let compare = move || {
        let mut unexplained = Vec::new();
        for of_one_log in part.intents.chunk_by(|a, b| a.log == b.log) {
            let row = gossip.get(&of_one_log[0].log).filter(|row| row.value != Value::Gone);
            let birth = row.and_then(|row| of_one_log.iter().rfind(|it| it.position <= row.stamp));
            let birth =
                birth.filter(|it| it.log.kind == Kind::Machine || !part.deleted.contains(it));
            unexplained.extend(of_one_log.iter().filter(|&intent| Some(intent) != birth).cloned());
        }
        unexplained
    };
    local.env.offload(compare).await
}

struct Scanner<'a> {
    local: &'a Arc<LocalIncarnation>,
    reconciler: &'a Reconciler,
    snapshots: SavedSnapshots,
    /// When the replica's volumes are next gone through, and its expired tokens collected.
    next_walk: Instant,
    /// The intent records that the last scan found without their note of birth.
    unnoted: BTreeSet<Intent>,
}

impl Scanner<'_> {
    /// Scans `shards`, and returns those of them in which it has left nothing open.
    async fn scan(
        &mut self,
        shards: &BTreeSet<Shard>,
        is_walk_due: bool,
    ) -> Result<BTreeSet<Shard>, FenceError> {
        let Self { local, reconciler, .. } = *self;
        let mut open = BTreeSet::new();
        let (mut all_doubtful, mut not_machines, mut unnoted) =
            (Vec::new(), Vec::new(), BTreeSet::new());
        let (mut parts, mut stored, mut restored) =
            (local.fence.list_index(shards.clone(), Class::Background), None, Ok(()));
        while let Some(part) = parts.try_next().await?.map(Arc::new) {
            // Lookups are queued even if the snapshots cannot be read, as the slower way to the same rows.
            let outcome = snapshots::restore(local, &part).await;
            let doubtful = unexplained(local, &part).await;
            let is_wasted =
                |it: &Intent| reconciler.collector.is_pinned(it) || local.fence.is_collecting(it);
            reconciler.enqueue(doubtful.iter().filter(|it| !is_wasted(it)).cloned());
            unnoted.extend(
                part.unnoted.iter().filter(|it| doubtful.binary_search(it).is_err()).cloned(),
            );
            not_machines
                .extend(part.intents.iter().filter(|it| it.log.kind != Kind::Machine).cloned());
            all_doubtful.extend(doubtful);
            if outcome.is_ok() && !shards.is_empty() {
                open.extend(self.save_snapshots(&part, &mut stored).await);
            }
            restored = restored.and(outcome);
        }
        all_doubtful.sort();
        not_machines.sort();
        let collector = &reconciler.collector;
        collector
            .retain(|it| !shards.contains(&it.shard()) || all_doubtful.binary_search(it).is_ok());
        all_doubtful.retain(|it| !collector.is_pinned(it));
        open.extend(all_doubtful.iter().chain(&unnoted).map(Intent::shard));
        open.extend(self.walk_replica(shards, &not_machines, is_walk_due).await);
        self.note_births(unnoted).await;
        restored.map(|()| shards - &open)
    }

    /// The snapshots that are `stored` are listed once in a scan. Returns the shards that failed.
    async fn save_snapshots(
        &mut self,
        part: &Arc<IndexListing>,
        stored: &mut Option<Stored>,
    ) -> BTreeSet<Shard> {
        if stored.is_none() {
            let note = |error: &_| tracing::debug!(%error, "cannot list the shard snapshots");
            *stored = self.local.fence.list_shard_snapshots().await.inspect_err(note).ok();
        }
        match stored {
            Some(stored) => self.snapshots.save(self.local, part, stored).await,
            None => part.shards.clone(),
        }
    }

    /// Reads the logs of the intent records that two scans in turn have found without a note of birth.
    ///
    /// Either their creator died first, and a lost log would pass for a create that was cut short. Or
    /// they are left from an earlier life or a delete, and only seem to explain a row that is stale.
    async fn note_births(&mut self, unnoted: BTreeSet<Intent>) {
        let (local, before) = (self.local, std::mem::replace(&mut self.unnoted, unnoted));
        let overdue: Vec<_> = self.unnoted.intersection(&before).cloned().collect();
        let (reconciler, class) = (self.reconciler, Class::Background);
        let settle = move |intent: Intent| async move {
            match local.fence.birth_outcome(&intent, class).await? {
                BirthOutcome::Alive(_) => local.fence.write_birth_note(&intent, class).await?,
                BirthOutcome::Over(_) => reconciler.enqueue([intent]),
                BirthOutcome::Pending => {}
            }
            Ok::<_, FenceError>(())
        };
        let note = |intent| async move {
            if let Err(error) = settle(intent).await {
                tracing::debug!(%error, "cannot note a birth");
            }
        };
        let limit = RateLimit::share(FLEET_LATE_NOTES_PER_S, local.membership.live_hosts(), 1);
        let noting = limit.for_each(&local.env, overdue, LOOKUPS_AT_ONCE, note);
        // The next scan goes on with the rest.
        let _ = local.env.timeout(SCAN_RETRY_INTERVAL, noting).await;
    }

    /// Queues the volumes, images and tokens that have a row and no intent record, and collects
    /// expired tokens. Machines need no such check: only its owner deletes one, and if that host
    /// dies before it has told anyone, rescue finds the row. But any host may delete the others.
    /// Returns the shards in which it has found any.
    async fn walk_replica(
        &mut self,
        shards: &BTreeSet<Shard>,
        intents: &[Intent],
        is_walk_due: bool,
    ) -> BTreeSet<Shard> {
        let (local, mut open) = (self.local, BTreeSet::new());
        let mut look_up_missing = |rows: &[Row]| {
            let has_no_intent =
                |row: &&Row| intents.binary_search_by(|it| it.log.cmp(&row.key)).is_err();
            let missing = rows.iter().filter(has_no_intent);
            open.extend(missing.clone().map(|row| Shard::of(row.name())));
            self.reconciler.enqueue(missing.map(|row| row.key.clone()));
        };
        // A revoked token works until this finds it, so tokens are gone through at every scan.
        let tokens = rows_in(local, shards, Kind::Token).await;
        look_up_missing(&tokens);
        if is_walk_due {
            self.next_walk = local.env.now() + REPLICA_WALK_INTERVAL_PER_ROW * index_rows(local);
            look_up_missing(&rows_in(local, shards, Kind::Volume).await);
            look_up_missing(&rows_in(local, shards, Kind::Image).await);
            garbage::collect_expired_tokens(local, tokens).await;
        }
        open
    }
}

/// Reads the replica a page at a time, so that requests are not kept waiting for its lock.
async fn rows_in(local: &LocalIncarnation, shards: &BTreeSet<Shard>, kind: Kind) -> Vec<Row> {
    let (mut found, mut after) = (Vec::new(), None);
    while !shards.is_empty()
        && let page = local.gossip().list(kind, after.as_ref(), ROWS_PER_PAGE)
        && let Some(last) = page.last()
    {
        after = Some(last.name().clone());
        found.extend(page.into_iter().filter(|row| shards.contains(&Shard::of(row.name()))));
        local.env.sleep(PAGE_PAUSE).await;
    }
    found
}
