//! Saves the rows of each of this host's shards as one object, and restores them when the replica
//! lacks many. One read then takes the place of a lookup for each machine.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;
use roost_fence::FenceError;
use roost_fence::index::{Intent, Shard};
use roost_fence::shard_snapshot::{Digest, ShardSnapshot};
use roost_store::Class;
use roost_store::ETag;
use roost_types::{Kind, LogName, Position, Row};

use crate::local::LocalIncarnation;
use crate::tuning::reconcile::MIN_SNAPSHOT_ROWS;

/// The machines that the index has in one shard, each with the position of its last intent record.
#[derive(Default)]
struct Indexed<'a>(BTreeMap<&'a LogName, Position>);

impl<'a> Indexed<'a> {
    /// Divides sorted `intents` by shard.
    fn by_shard(intents: &'a [Intent]) -> BTreeMap<Shard, Self> {
        let mut shards = BTreeMap::<_, Self>::new();
        for intent in intents.iter().filter(|it| it.log.kind == Kind::Machine) {
            shards.entry(intent.shard()).or_default().0.insert(&intent.log, intent.position);
        }
        shards
    }

    /// Whether the machine in `row` still exists. If it was deleted after the row was written, its
    /// intent record has gone, or a later one has joined it.
    fn confirms(&self, row: &Row) -> bool {
        row.machine().is_some() && self.0.get(&row.key).is_some_and(|&last| last <= row.stamp)
    }

    fn rows_in_replica(&self, local: &LocalIncarnation) -> impl Iterator<Item = Row> {
        let rows = self.0.keys().filter_map(|log| local.gossip().get(log));
        rows.filter(|row| self.confirms(row))
    }
}

/// Publishes the saved rows of each shard of which the replica lacks more than a quarter.
/// `intents` are sorted, and are all that their shards have.
pub(super) async fn restore(
    local: &LocalIncarnation,
    intents: &[Intent],
) -> Result<(), FenceError> {
    let restore_shard = async |(shard, indexed): (Shard, Indexed<'_>)| {
        let count = indexed.0.len();
        if count >= MIN_SNAPSHOT_ROWS && indexed.rows_in_replica(local).count() < count * 3 / 4 {
            let (what, read) = ("a shard's snapshot", || local.fence.shard_snapshot(shard));
            let snapshot = local.fence.unless_store_fails_it(what, Class::Suspend, read).await?;
            let mut rows = snapshot.map_or_else(Vec::new, |snapshot| snapshot.0);
            rows.retain(|row| indexed.confirms(row));
            // An owner's id is nearly half of a compressed row, unless the row before has the same.
            rows.sort_by_key(|row| row.machine().map(|machine| machine.owner));
            rows.into_iter().for_each(|row| local.gossip().publish(row));
        }
        Ok(())
    };
    join_all(Indexed::by_shard(intents).into_iter().map(restore_shard)).await.into_iter().collect()
}

/// What this host last saved for each shard, so that an unchanged snapshot is not written again.
#[derive(Default)]
pub(super) struct SavedSnapshots(BTreeMap<Shard, (Digest, ETag)>);

impl SavedSnapshots {
    /// Brings the snapshots of `shards` up to date, and deletes those that would have too few rows.
    /// `intents` are sorted, and are all that those shards have. The next scan makes up for a
    /// failure.
    ///
    /// A row has its machine's settings, which must not outlast the machine. So this goes by what
    /// the bucket lists: another host may have left a snapshot behind, or overwritten one late.
    pub async fn save(
        &mut self,
        local: &LocalIncarnation,
        shards: &BTreeSet<Shard>,
        intents: &[Intent],
    ) {
        if shards.is_empty() {
            return self.0.clear();
        }
        let listed = match local.fence.list_shard_snapshots().await {
            Ok(listed) => listed,
            Err(error) => return tracing::debug!(%error, "cannot list the shard snapshots"),
        };
        let indexed = Indexed::by_shard(intents);
        let save_shard = async |shard: Shard| -> Result<_, FenceError> {
            let rows = indexed.get(&shard).into_iter().flat_map(|it| it.rows_in_replica(local));
            let (snapshot, stored) = (ShardSnapshot(rows.collect()), listed.get(&shard));
            if snapshot.0.len() < MIN_SNAPSHOT_ROWS {
                if stored.is_some() {
                    local.fence.delete_shard_snapshot(shard).await?;
                }
                return Ok(None);
            }
            let digest = snapshot.digest();
            let is_current = |(saved, tag): &&(Digest, ETag)| {
                *saved == digest && stored.is_some_and(|it| it.as_ref().is_none_or(|it| it == tag))
            };
            Ok(Some(match self.0.get(&shard).filter(is_current) {
                Some(saved) => saved.clone(),
                None => (digest, local.fence.save_shard_snapshot(shard, &snapshot).await?),
            }))
        };
        let try_shard = async |&shard: &Shard| {
            let note = |error: &_| tracing::debug!(?shard, %error, "cannot save a shard snapshot");
            Some((shard, save_shard(shard).await.inspect_err(note).ok()??))
        };
        self.0 = join_all(shards.iter().map(try_shard)).await.into_iter().flatten().collect();
    }
}
