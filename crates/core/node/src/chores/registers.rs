//! Keeping the registers of this host's shards, and filling the replica from them after a wipe.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use roost_fence::FenceError;
use roost_fence::index::{Marker, Shard};
use roost_fence::register::{Digest, Register};
use roost_store::ETag;
use roost_types::{Kind, LogName, Position, Row};
use tokio::sync::OnceCell;

use crate::this_run::ThisRun;

/// Fewer machines than this are found as quickly by their logs.
const WORTH_KEEPING: usize = 8;
const READ_FOR: Duration = Duration::from_secs(60);
const READ_AGAIN_AFTER: Duration = Duration::from_millis(500);

/// The last marker of each name in one shard.
type Lives<'a> = BTreeMap<&'a LogName, Position>;

/// The registers that this host has saved.
#[derive(Default)]
pub struct Registers(BTreeMap<Shard, (Digest, ETag)>);

impl Registers {
    /// Brings the registers of `shards` up to date, or deletes them if the fleet keeps none.
    /// `markers` are all those of `shards`, in order.
    ///
    /// A row has its machine's settings, which must not outlast the machine. So this goes by what the
    /// bucket lists: another host may have left a register, or overwritten one late.
    pub async fn tend(
        &mut self,
        run: &ThisRun,
        shards: &BTreeSet<Shard>,
        markers: &[Marker],
        are_kept: bool,
    ) {
        let mut lives: BTreeMap<_, _> = shards.iter().map(|&it| (it, Lives::new())).collect();
        for marker in markers.iter().filter(|it| are_kept && it.log.kind == Kind::Machine) {
            lives.entry(marker.shard()).or_default().insert(&marker.log, marker.position);
        }
        // One listing serves every shard, and does not hold up the filling of the replica.
        let listed = OnceCell::new();
        let tend = async |shard, lives| -> Result<_, FenceError> {
            let register = fill_replica(run, shard, lives).await?;
            let listed = listed.get_or_init(|| run.fence.registers()).await;
            let stored = listed.as_ref().map_err(Clone::clone)?.get(&shard);
            if register.0.is_empty() {
                if stored.is_some() {
                    run.fence.delete_register(shard).await?;
                }
                return Ok(None);
            }
            let digest = register.digest();
            let is_current = |(saved, tag): &&(Digest, ETag)| {
                *saved == digest && stored.is_some_and(|it| it.as_ref().is_none_or(|it| it == tag))
            };
            Ok(Some(match self.0.get(&shard).filter(is_current) {
                Some(saved) => saved.clone(),
                None => (digest, run.fence.save_register(shard, &register).await?),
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
    run: &ThisRun,
    shard: Shard,
    lives: &Lives<'_>,
) -> Result<Register, FenceError> {
    let register = known(run, lives);
    if lives.len() < WORTH_KEEPING || register.0.len() >= lives.len() * 3 / 4 {
        return Ok(register);
    }
    let rows = read(run, shard).await?.0.into_iter();
    rows.filter(|row| is_of(lives, row)).for_each(|row| run.gossip().publish(row));
    Ok(known(run, lives))
}

/// The bucket is at its busiest just when this is needed, and the other way takes a minute.
async fn read(run: &ThisRun, shard: Shard) -> Result<Register, FenceError> {
    let give_up = run.env.now() + READ_FOR;
    loop {
        match run.fence.register(shard).await {
            Err(_) if run.env.now() < give_up => {
                run.env.sleep(run.env.jitter(READ_AGAIN_AFTER)).await
            }
            outcome => return outcome,
        }
    }
}

/// Not so if it was deleted since. Its marker has then gone, or a later one has joined it.
fn is_of(lives: &Lives, row: &Row) -> bool {
    row.machine().is_some() && lives.get(&row.key).is_some_and(|&marked| marked <= row.stamp)
}

fn known(run: &ThisRun, lives: &Lives) -> Register {
    let rows = lives.keys().filter_map(|log| run.gossip().get(log));
    let rows: Vec<_> = rows.filter(|row| is_of(lives, row)).collect();
    Register(if rows.len() < WORTH_KEEPING { Vec::new() } else { rows })
}
