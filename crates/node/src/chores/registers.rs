//! Keeping the registers of this host's shards, and filling the replica from them after a wipe.

use std::collections::{BTreeMap, BTreeSet};

use roost_fence::FenceError;
use roost_fence::index::{Marker, Shard};
use roost_fence::register::Register;
use roost_model::{Kind, LogName, Position, Row};

use crate::this_run::ThisRun;

/// Fewer machines than this are found as quickly by their logs.
const WORTH_KEEPING: usize = 8;

/// Where each name of one shard was last born.
type Births<'a> = BTreeMap<&'a LogName, Position>;

/// The digests of the registers that this host has saved.
#[derive(Default)]
pub struct Registers(BTreeMap<Shard, [u8; 32]>);

impl Registers {
    /// `markers` are all those of `shards`, in order.
    pub async fn tend(
        &mut self,
        run: &ThisRun,
        shards: &BTreeSet<Shard>,
        markers: &[Marker],
    ) -> Result<(), FenceError> {
        self.0.retain(|shard, _| shards.contains(shard));
        let mut births: BTreeMap<_, _> = shards.iter().map(|&it| (it, Births::new())).collect();
        for marker in markers.iter().filter(|marker| marker.log.kind == Kind::Machine) {
            births.entry(marker.shard()).or_default().insert(&marker.log, marker.position);
        }
        for (shard, births) in births {
            let mut register = known(run, &births);
            if births.len() >= WORTH_KEEPING && register.0.len() * 2 < births.len() {
                // A machine that has been deleted since has lost its marker, and is left out.
                let saved = run.fence.register(shard).await?.0.into_iter();
                saved.filter(|row| is_of(&births, row)).for_each(|row| run.gossip().publish(row));
                register = known(run, &births);
            }
            let digest = register.digest();
            if self.0.get(&shard) != Some(&digest) {
                run.fence.save_register(shard, &register).await?;
                self.0.insert(shard, digest);
            }
        }
        Ok(())
    }
}

fn is_of(births: &Births, row: &Row) -> bool {
    row.machine().is_some() && births.get(&row.key).is_some_and(|&birth| birth <= row.stamp)
}

fn known(run: &ThisRun, births: &Births) -> Register {
    let rows = births.keys().filter_map(|log| run.gossip().get(log));
    let rows: Vec<_> = rows.filter(|row| is_of(births, row)).collect();
    Register(if rows.len() < WORTH_KEEPING { Vec::new() } else { rows })
}
