//! Keeping the registers of this host's shards, and filling the replica from them after a wipe.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use roost_fence::FenceError;
use roost_fence::index::{Intent, Shard};
use roost_fence::shard_snapshot::{Digest, ShardSnapshot};
use roost_store::ETag;
use roost_types::{Kind, LogName, Position, Row};
use tokio::sync::OnceCell;

use crate::local::LocalIncarnation;

/// Fewer machines than this are found as quickly by their logs.
const WORTH_KEEPING: usize = 8;
const READ_FOR: Duration = Duration::from_secs(60);
const READ_AGAIN_AFTER: Duration = Duration::from_millis(500);

/// The last intent record of each name in one shard.
type Lives<'a> = BTreeMap<&'a LogName, Position>;

/// The registers that this host has saved.
#[derive(Default)]
pub struct ShardSnapshots(BTreeMap<Shard, (Digest, ETag)>);

impl ShardSnapshots {
    /// Brings the registers of `shards` up to date, or deletes them if the fleet keeps none.
    /// `intents` are all those of `shards`, in order.
    ///
    /// A row has its machine's settings, which must not outlast the machine. So this goes by what the
    /// bucket lists: another host may have left a register, or overwritten one late.
    pub async fn tend(
        &mut self,
        local: &LocalIncarnation,
        shards: &BTreeSet<Shard>,
        intents: &[Intent],
        are_kept: bool,
    ) {
        let mut lives: BTreeMap<_, _> = shards.iter().map(|&it| (it, Lives::new())).collect();
        for intent in intents.iter().filter(|it| are_kept && it.log.kind == Kind::Machine) {
            lives.entry(intent.shard()).or_default().insert(&intent.log, intent.position);
        }
        // One listing serves every shard, and does not hold up the filling of the replica.
        let listed = OnceCell::new();
        let tend = async |shard, lives| -> Result<_, FenceError> {
            let register = fill_replica(local, shard, lives).await?;
            let listed = listed.get_or_init(|| local.fence.registers()).await;
            let stored = listed.as_ref().map_err(Clone::clone)?.get(&shard);
            if register.0.is_empty() {
                if stored.is_some() {
                    local.fence.delete_register(shard).await?;
                }
                return Ok(None);
            }
            let digest = register.digest();
            let is_current = |(saved, tag): &&(Digest, ETag)| {
                *saved == digest && stored.is_some_and(|it| it.as_ref().is_none_or(|it| it == tag))
            };
            Ok(Some(match self.0.get(&shard).filter(is_current) {
                Some(saved) => saved.clone(),
                None => (digest, local.fence.save_shard_snapshot(shard, &register).await?),
            }))
        };
        let tend = async |(&shard, lives)| {
            let note = |error: &_| tracing::debug!(?shard, %error, "cannot keep a register");
            Some((shard, tend(shard, lives).await.inspect_err(note).ok()??))
        };
        self.0 = join_all(lives.iter().map(tend)).await.into_iter().flatten().collect();
    }
}

/// Publishes the saved rows if the replica lacks many, and returns what should be saved now.
async fn fill_replica(
    local: &LocalIncarnation,
    shard: Shard,
    lives: &Lives<'_>,
) -> Result<ShardSnapshot, FenceError> {
    let register = known(local, lives);
    if lives.len() < WORTH_KEEPING || register.0.len() >= lives.len() * 3 / 4 {
        return Ok(register);
    }
    let rows = read(local, shard).await?.0.into_iter();
    rows.filter(|row| is_of(lives, row)).for_each(|row| local.gossip().publish(row));
    Ok(known(local, lives))
}

/// The bucket is at its busiest just when this is needed, and the other way takes a minute.
async fn read(local: &LocalIncarnation, shard: Shard) -> Result<ShardSnapshot, FenceError> {
    let give_up = local.env.now() + READ_FOR;
    loop {
        match local.fence.shard_snapshot(shard).await {
            Err(_) if local.env.now() < give_up => {
                local.env.sleep(local.env.jitter(READ_AGAIN_AFTER)).await
            }
            outcome => return outcome,
        }
    }
}

/// Not so if it was deleted since. Its intent record has then gone, or a later one has joined it.
fn is_of(lives: &Lives, row: &Row) -> bool {
    row.machine().is_some() && lives.get(&row.key).is_some_and(|&marked| marked <= row.stamp)
}

fn known(local: &LocalIncarnation, lives: &Lives) -> ShardSnapshot {
    let rows = lives.keys().filter_map(|log| local.gossip().get(log));
    let rows: Vec<_> = rows.filter(|row| is_of(lives, row)).collect();
    ShardSnapshot(if rows.len() < WORTH_KEEPING { Vec::new() } else { rows })
}
