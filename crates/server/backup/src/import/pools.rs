//! Brings the [pools](roost_fence::import_pool) that an item needs, and deletes them all at the end.
//!
//! Another import, or a host that takes this one for abandoned, may delete a pool at any time. An item finds
//! that out when it pins the pool, and the pool is then brought again.

use std::collections::BTreeMap;

use anyhow::bail;
use parking_lot::Mutex;
use roost_chunks::PackId;
use roost_fence::log::Fenced;
use roost_fence::record::{Birth, Origin};
use roost_fence::tuning::CLAIM_ATTEMPTS;
use roost_types::Position;

use super::{Importer, Stage};
use crate::item::Item;
use crate::sharing::{PoolNumber, Sharing};

/// A life of one pool, and those of all the pools above it.
#[derive(Clone, Default, PartialEq)]
pub struct Lineage(BTreeMap<PoolNumber, Birth>);

impl Lineage {
    /// The lowest, which keeps the others.
    pub fn pinned(&self) -> Option<(PoolNumber, Birth)> {
        self.0.first_key_value().map(|(&pool, &birth)| (pool, birth))
    }
}

pub struct Pools {
    sharing: Sharing,
    /// Items wait for one upload of each pool.
    turns: Vec<tokio::sync::Mutex<()>>,
    /// Those that were last seen ready, each with the birth of the one above it.
    ready: Mutex<BTreeMap<PoolNumber, (Birth, Option<Birth>)>>,
}

impl Pools {
    pub fn new(items: &[&Item], fleet_id: &str) -> Self {
        let sharing = Sharing::of(items, fleet_id);
        let turns = sharing.pools.iter().map(|_| Default::default()).collect();
        Self { sharing, turns, ready: Mutex::default() }
    }

    pub fn items(&self) -> Vec<&Item> {
        self.sharing.pools.iter().map(|pool| &pool.item).collect()
    }

    /// The pool of `lineage` that has `pack`, if one does, and where it was born.
    pub fn holder_of(&self, pack: &PackId, lineage: &Lineage) -> Option<(&Item, Position)> {
        let pool = self.sharing.pool_of(pack)?;
        Some((&self.sharing.pools[pool].item, lineage.0.get(&pool)?.position))
    }

    pub fn origin(&self, lineage: &Lineage) -> Option<Origin> {
        let (pool, Birth { position, .. }) = lineage.pinned()?;
        let parent = self.sharing.pools[pool].item.log.clone();
        Some(Origin { parent, parent_birth: position, share: position })
    }

    /// Notes that the pool to be pinned has been deleted.
    pub fn note_gone(&self, lineage: &Lineage) {
        self.ready.lock().retain(|&pool, (birth, _)| lineage.pinned() != Some((pool, *birth)));
    }

    fn is_ready(&self, lineage: &Lineage) -> bool {
        let is_same = |(pool, birth)| self.ready.lock().get(&pool).is_some_and(|it| it.0 == birth);
        lineage.pinned().is_none_or(is_same)
    }
}

impl Importer<'_> {
    pub(super) async fn bring_pools(&self, item: &Item) -> anyhow::Result<Lineage> {
        let (pools, mut lineage) = (self.pools.sharing.pools_of(item), Lineage::default());
        let mut setbacks = 0;
        while let Some(&pool) = pools.get(lineage.0.len()) {
            match self.bring_pool(pool, &lineage).await? {
                Some(birth) => drop(lineage.0.insert(pool, birth)),
                None if setbacks < CLAIM_ATTEMPTS as usize * pools.len() => {
                    setbacks += 1;
                    lineage.0.pop_first();
                }
                None => bail!("something else keeps deleting what it shares with others"),
            }
        }
        Ok(lineage)
    }

    /// None if the pool that is to be `above` it has been deleted.
    async fn bring_pool(&self, pool: PoolNumber, above: &Lineage) -> anyhow::Result<Option<Birth>> {
        let (pools, parent) = (&self.pools, above.pinned().map(|(_, birth)| birth));
        let (item, _turn) = (&pools.sharing.pools[pool].item, pools.turns[pool].lock().await);
        if let Some(&(birth, _)) = pools.ready.lock().get(&pool).filter(|it| it.1 == parent) {
            return Ok(Some(birth));
        }
        for _ in 0..CLAIM_ATTEMPTS + 4 {
            if !pools.is_ready(above) {
                return Ok(None);
            }
            let stage = self.stage(item).await?;
            let Stage::Done(last) = &stage else {
                self.advance(item, stage, above).await?;
                continue;
            };
            let found = last.image().expect("a pool is an image");
            let place = |pack: &PackId| self.destination(item, found.birth.position, above, pack);
            if found.parent == pools.origin(above)
                && last.packs(&item.log) == item.with_packs_renamed(place).packs()
            {
                pools.ready.lock().insert(pool, (found.birth, parent));
                return Ok(Some(found.birth));
            }
            // It keeps other lives of the pools above it.
            let log = self.fence.log(item.log.clone());
            let (Ok(()) | Err(Fenced)) = self.in_time(self.fence.delete_pool(&log, last)).await??;
        }
        bail!("something else keeps using {}", item.log)
    }

    pub(super) async fn delete_pool(&self, pool: &Item) -> anyhow::Result<()> {
        let log = self.fence.log(pool.log.clone());
        for _ in 0..CLAIM_ATTEMPTS {
            let (Stage::Done(last) | Stage::Unready(last)) = self.stage(pool).await? else { break };
            if self.in_time(self.fence.delete_pool(&log, &last)).await??.is_ok() {
                break;
            }
        }
        Ok(())
    }
}
