//! Saves the rows of each of this host's shards as one object, and restores them when the replica
//! lacks many. One read then takes the place of a lookup for each machine.
//!
//! A shard may have tens of thousands of rows, so they are gone through off the serving threads.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::join_all;
use roost_fence::FenceError;
use roost_fence::index::{IndexListing, Shard};
use roost_fence::shard_snapshot::{Digest, ShardSnapshot};
use roost_gossip::Gossip;
use roost_store::{Class, ETag};
use roost_types::{Kind, LogName, Position, Row};

use crate::local::LocalIncarnation;
use crate::tuning::reconcile::MIN_SNAPSHOT_ROWS;

/// The shards that have a snapshot in the bucket, each with its tag if the store's listings give tags.
pub(super) type Stored = BTreeMap<Shard, Option<ETag>>;

/// The machines that the index has in one shard, each with the position of its last intent record.
#[derive(Default)]
struct Indexed(BTreeMap<LogName, Position>);

impl Indexed {
    /// Divides `part` by shard. A machine whose last record is marked as deleted is left out, and is
    /// looked up instead.
    fn by_shard(part: &IndexListing) -> BTreeMap<Shard, Self> {
        let mut shards = BTreeMap::<_, Self>::new();
        for last in part.undeleted().filter(|it| it.log.kind == Kind::Machine) {
            shards.entry(last.shard()).or_default().0.insert(last.log.clone(), last.position);
        }
        shards
    }

    /// Whether the machine in `row` still exists. If it was deleted after the row was written, its
    /// intent record has been marked or has gone, or a later one has joined it.
    fn confirms(&self, row: &Row) -> bool {
        row.machine().is_some() && self.0.get(&row.key).is_some_and(|&last| last <= row.stamp)
    }

    fn rows_in_replica(&self, gossip: &Gossip) -> impl Iterator<Item = Row> {
        self.0.keys().filter_map(|log| gossip.get(log)).filter(|row| self.confirms(row))
    }

    fn needs_snapshot(&self, gossip: &Gossip) -> bool {
        let count = self.0.len();
        count >= MIN_SNAPSHOT_ROWS && self.rows_in_replica(gossip).count() < count * 3 / 4
    }
}

/// Publishes the saved rows of each shard in `part` of which the replica lacks more than a quarter.
pub(super) async fn restore(
    local: &LocalIncarnation,
    part: &Arc<IndexListing>,
) -> Result<(), FenceError> {
    let (gossip, part) = (local.gossip().clone(), part.clone());
    let find_lacking = move || {
        let mut shards = Indexed::by_shard(&part);
        shards.retain(|_, indexed| indexed.needs_snapshot(&gossip));
        shards
    };
    let restore_shard = async |(shard, indexed): (Shard, Indexed)| {
        let (what, read) = ("a shard's snapshot", || local.fence.shard_snapshot(shard));
        let snapshot = local.fence.unless_store_fails_it(what, Class::Suspend, read).await?;
        let (gossip, ShardSnapshot(mut rows)) =
            (local.gossip().clone(), snapshot.unwrap_or_default());
        let publish = move || {
            rows.retain(|row| indexed.confirms(row));
            gossip.publish_many(rows);
        };
        local.env.offload(publish).await;
        Ok(())
    };
    let lacking = local.env.offload(find_lacking).await;
    join_all(lacking.into_iter().map(restore_shard)).await.into_iter().collect()
}

/// What this host last saved for each shard, so that an unchanged snapshot is not written again.
#[derive(Default)]
pub(super) struct SavedSnapshots(BTreeMap<Shard, (Digest, ETag)>);

impl SavedSnapshots {
    /// Brings the snapshots of the shards in `part` up to date, and deletes those that would have too few
    /// rows. It returns those for which that failed, and the next scan makes up for them.
    ///
    /// A row has its machine's settings, which must not outlast the machine. So this goes by what
    /// the bucket has `stored`: another host may have left a snapshot behind, or overwritten one late.
    pub async fn save(
        &mut self,
        local: &LocalIncarnation,
        part: &Arc<IndexListing>,
        stored: &Stored,
    ) -> BTreeSet<Shard> {
        let (gossip, part) = (local.gossip().clone(), part.clone());
        let make = move || {
            let indexed = Indexed::by_shard(&part);
            let of_shard = |&shard| {
                let rows =
                    indexed.get(&shard).into_iter().flat_map(|it| it.rows_in_replica(&gossip));
                let snapshot = ShardSnapshot(rows.collect());
                (shard, snapshot.digest(), snapshot)
            };
            Vec::from_iter(part.shards.iter().map(of_shard))
        };
        let save_shard = async |shard, digest, snapshot: ShardSnapshot| -> Result<_, FenceError> {
            let stored = stored.get(&shard);
            if snapshot.0.len() < MIN_SNAPSHOT_ROWS {
                if stored.is_some() {
                    local.fence.delete_shard_snapshot(shard).await?;
                }
                return Ok(None);
            }
            let is_current = |(saved, tag): &(Digest, ETag)| {
                *saved == digest && stored.is_some_and(|it| it.as_ref().is_none_or(|it| it == tag))
            };
            if self.0.get(&shard).is_some_and(is_current) {
                return Ok(None);
            }
            Ok(Some((digest, local.fence.save_shard_snapshot(shard, snapshot).await?)))
        };
        let try_shard = async |(shard, digest, snapshot)| {
            let note = |error: &_| tracing::debug!(?shard, %error, "cannot save a shard snapshot");
            (shard, save_shard(shard, digest, snapshot).await.inspect_err(note))
        };
        let saved = join_all(local.env.offload(make).await.into_iter().map(try_shard)).await;
        let failed = saved.iter().filter(|it| it.1.is_err()).map(|it| it.0).collect();
        self.0.extend(saved.into_iter().filter_map(|(shard, saved)| Some((shard, saved.ok()??))));
        failed
    }
}
