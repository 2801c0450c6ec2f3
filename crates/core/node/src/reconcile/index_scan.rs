//! Compares the bucket's index with the replica, and queues a lookup wherever they disagree.
//!
//! Everything that exists has an intent record in the index. So a record with no row is something
//! that the replica has missed, or else garbage, and a row with no record is a deletion that the
//! replica has missed. Each host scans the shards for which it ranks first.

use std::collections::BTreeSet;
use std::sync::Arc;

use roost_fence::FenceError;
use roost_fence::index::{IndexListing, Intent, Shard};
use roost_store::Class;
use roost_types::{Instant, Kind, Row, Value};

use super::garbage;
use super::reconciler::Reconciler;
use super::snapshots::{self, SavedSnapshots};
use crate::local::LocalIncarnation;
use crate::rate_limit::RateLimit;
use crate::tuning::reconcile::{
    FLEET_LATE_NOTES_PER_S, FLEET_REBUILD_LOOKUPS, LATE_NOTES_FOR, LOOKUPS_AT_ONCE,
    MEETING_TIME_PER_HOST, PAGE_PAUSE, POLL_INTERVAL, REBUILDERS_PER_SHARD,
    REPLICA_WALK_INTERVAL_PER_ROW, ROWS_PER_PAGE, SCAN_INTERVAL, SCAN_RETRY_INTERVAL,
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
    let scavenger = garbage::Scavenger::new(started);
    let mut interval = SCAN_RETRY_INTERVAL;
    loop {
        local.env.sleep_coarsely(local.env.jitter(interval)).await;
        interval = SCAN_RETRY_INTERVAL;
        if local.gossip().is_caught_up() && local.lease.is_live() {
            let_hosts_meet(&local, started).await;
            scavenger.begin_if_due(&local);
            match scanner.scan().await {
                Ok(()) => interval = SCAN_INTERVAL,
                Err(error) => tracing::debug!(%error, "cannot scan the index"),
            }
        }
    }
}

/// Fills the replica from the bucket, for a host that `started` and found no peer to copy it from.
///
/// The host reads its own shards, and gossip brings it the others. But a peer may be slow or dead,
/// so the host also looks up what is still missing from the shards for which it ranks high. In a
/// fleet of up to [`REBUILDERS_PER_SHARD`] hosts those are all the shards, and the replica is then
/// complete. Whatever is left over comes with later scans, and a request meanwhile looks its own
/// machine up.
pub(super) async fn rebuild(
    local: &LocalIncarnation,
    reconciler: &Reconciler,
    started: Instant,
) -> Result<(), FenceError> {
    let_hosts_meet(local, started).await;
    let own_shards = claim_shards(local, reconciler);
    let ranks_high = |shard: &Shard| {
        local.gossip().is_among_first(&shard.prefix(), REBUILDERS_PER_SHARD, local.id())
    };
    let shards = Shard::all().filter(ranks_high).collect();
    let intents = local.fence.intents(&shards, Class::Suspend).await?;
    let (own, others): (Vec<_>, Vec<_>) =
        intents.into_iter().partition(|intent| own_shards.contains(&intent.shard()));

    snapshots::restore(local, &own).await?;
    reconciler.enqueue(unexplained(local, &own));
    let mut lookups_left = FLEET_REBUILD_LOOKUPS / local.membership.live_hosts();
    lookups_left -= reconciler.drain(lookups_left).await?;

    if lookups_left > 0 && !unexplained(local, &others).is_empty() {
        local.env.sleep(POLL_INTERVAL).await;
        reconciler.enqueue(unexplained(local, &others));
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

/// Those of `intents`, which are sorted, that are not the birth of something in the replica.
fn unexplained(local: &LocalIncarnation, intents: &[Intent]) -> Vec<Intent> {
    let mut unexplained = Vec::new();
    for of_one_log in intents.chunk_by(|a, b| a.log == b.log) {
        let row = local.gossip().get(&of_one_log[0].log).filter(|row| row.value != Value::Gone);
        let birth = row.and_then(|row| of_one_log.iter().rfind(|it| it.position <= row.stamp));
        unexplained.extend(of_one_log.iter().filter(|&intent| Some(intent) != birth).cloned());
    }
    unexplained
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
    async fn scan(&mut self) -> Result<(), FenceError> {
        let Self { local, reconciler, .. } = *self;
        let shards = claim_shards(local, reconciler);
        let IndexListing { intents, unnoted } =
            local.fence.list_index(&shards, Class::Background).await?;
        reconciler.collector.retain(&intents);

        // Lookups are queued even if the snapshots cannot be read, as the slower way to the same
        // rows.
        let restored = snapshots::restore(local, &intents).await;
        let doubtful = unexplained(local, &intents);
        let unnoted =
            unnoted.into_iter().filter(|it| doubtful.binary_search(it).is_err()).collect();
        let doubtful = doubtful.into_iter();
        reconciler.enqueue(doubtful.filter(|intent| !reconciler.collector.is_pinned(intent)));
        if restored.is_ok() {
            self.snapshots.save(local, &shards, &intents).await;
        }
        self.walk_replica(&shards, &intents).await;
        self.note_births(unnoted).await;
        restored
    }

    /// Writes the notes of birth that two scans in turn have found missing, as when their creator
    /// died first. Without one, a lost log would pass for a create that was cut short.
    async fn note_births(&mut self, unnoted: BTreeSet<Intent>) {
        let (local, before) = (self.local, std::mem::replace(&mut self.unnoted, unnoted));
        let overdue = self.unnoted.intersection(&before).cloned().collect();
        let note = |intent: Intent| async move {
            if let Err(error) = local.fence.note_birth_if_alive(&intent, Class::Background).await {
                tracing::debug!(log = %intent.log, %error, "cannot note its birth");
            }
        };
        let limit = RateLimit::share(FLEET_LATE_NOTES_PER_S, local.membership.live_hosts(), 1);
        let noting = limit.for_each(&local.env, overdue, LOOKUPS_AT_ONCE, note);
        // The next scan goes on with the rest.
        let _ = local.env.timeout(LATE_NOTES_FOR, noting).await;
    }

    /// Queues the volumes, images and tokens that have a row and no intent record, and collects
    /// expired tokens. Machines need no such check: only its owner deletes one, and if that host
    /// dies before it has told anyone, rescue finds the row. But any host may delete the others.
    async fn walk_replica(&mut self, shards: &BTreeSet<Shard>, intents: &[Intent]) {
        let local = self.local;
        let look_up_missing = |rows: &[Row]| {
            let has_no_intent =
                |row: &&Row| intents.binary_search_by(|it| it.log.cmp(&row.key)).is_err();
            self.reconciler.enqueue(rows.iter().filter(has_no_intent).map(|row| row.key.clone()));
        };
        // A revoked token works until this finds it, so tokens are gone through at every scan.
        let tokens = self.rows_in(shards, Kind::Token).await;
        look_up_missing(&tokens);
        if local.env.now() >= self.next_walk {
            let row_count = local.gossip().stats().rows as u32;
            self.next_walk = local.env.now() + REPLICA_WALK_INTERVAL_PER_ROW * row_count;
            look_up_missing(&self.rows_in(shards, Kind::Volume).await);
            look_up_missing(&self.rows_in(shards, Kind::Image).await);
            garbage::collect_expired_tokens(local, tokens).await;
        }
    }

    /// Reads the replica a page at a time, so that requests are not kept waiting for its lock.
    async fn rows_in(&self, shards: &BTreeSet<Shard>, kind: Kind) -> Vec<Row> {
        let (mut found, mut after) = (Vec::new(), None);
        while !shards.is_empty()
            && let page = self.local.gossip().list(kind, after.as_ref(), ROWS_PER_PAGE)
            && let Some(last) = page.last()
        {
            after = Some(last.name().clone());
            found.extend(page.into_iter().filter(|row| shards.contains(&Shard::of(row.name()))));
            self.local.env.sleep(PAGE_PAUSE).await;
        }
        found
    }
}
