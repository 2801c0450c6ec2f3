//! Works out which packs an import puts in [pools](roost_fence::import_pool). It does no I/O.
//!
//! The packs that several items read go into one pool for each set of readers. An item can pin only one
//! pool, and a pool only one other. So the pools form a forest, in which all that an item reads lies on the way
//! from one pool to its root. That is the *elimination tree* of the pools, taken from the least read to the most.
//!
//! An item's pin keeps all that its pool names, whereas a pool's keeps only what is still read through it. So
//! an item that reads less than its pool names pins an empty pool below that one, which names no more.

use std::collections::{BTreeMap, BTreeSet};

use roost_chunks::{Manifest, PackId};
use roost_fence::import_pool::{self, Payer};
use roost_fence::record::{Image, Record, State};
use roost_types::{LogName, Settings};

use crate::item::Item;

/// A pool's place in [`Sharing::pools`]. A parent's is higher than its children's.
pub type PoolNumber = usize;

pub struct Pool {
    /// An image that names all that is read through it, by the backup's names.
    pub item: Item,
    parent: Option<PoolNumber>,
}

/// It depends only on the items, so a rerun finds the pools of the run before.
pub struct Sharing {
    pub pools: Vec<Pool>,
    pool_of_pack: BTreeMap<PackId, PoolNumber>,
    /// The pool that each item pins.
    pinned: BTreeMap<LogName, PoolNumber>,
}

/// The packs that exactly these items read.
struct Group {
    packs: Vec<PackId>,
    readers: Vec<usize>,
    payer: Payer,
}

impl Sharing {
    pub fn of(items: &[&Item], fleet_id: &str) -> Self {
        let groups = groups(items);
        let empty = Self::of_groups(items, &groups, fleet_id).empty_groups(items);
        Self::of_groups(items, &Vec::from_iter(empty.into_iter().chain(groups)), fleet_id)
    }

    /// One for each set of shared packs whose readers would otherwise keep more.
    fn empty_groups(&self, items: &[&Item]) -> Vec<Group> {
        let named = Vec::from_iter(self.pools.iter().map(|it| it.item.packs().len()));
        let mut readers = BTreeMap::<Vec<PackId>, Vec<usize>>::new();
        for (index, item) in items.iter().enumerate() {
            let shared = item.packs().into_iter().filter(|pack| self.pool_of(pack).is_some());
            let shared = Vec::from_iter(shared);
            if self.pinned.get(&item.log).is_some_and(|&pool| shared.len() < named[pool]) {
                readers.entry(shared).or_default().push(index);
            }
        }
        let group = |readers| Group { packs: Vec::new(), readers, payer: Payer::Nobody };
        readers.into_values().map(group).collect()
    }

    fn of_groups(items: &[&Item], groups: &[Group], fleet_id: &str) -> Self {
        let (mut parents, mut pinned) = (vec![None; groups.len()], BTreeMap::new());
        // For each item, the highest pool so far that it reads.
        let mut highest = BTreeMap::new();
        let mut pool_of_pack = BTreeMap::new();
        for (number, group) in groups.iter().enumerate() {
            pool_of_pack.extend(group.packs.iter().map(|pack| (pack.clone(), number)));
            for &reader in &group.readers {
                pinned.entry(items[reader].log.clone()).or_insert(number);
                let below = highest.insert(reader, number);
                let root = std::iter::successors(below, |&pool| parents[pool]).last();
                if let Some(root) = root.filter(|&root| root != number) {
                    parents[root] = Some(number);
                }
            }
        }
        let mut read = vec![BTreeSet::new(); groups.len()];
        for item in items.iter().filter(|item| pinned.contains_key(&item.log)) {
            let shared = item.packs().into_iter().filter(|pack| pool_of_pack.contains_key(pack));
            read[pinned[&item.log]].extend(shared);
        }
        for (number, parent) in parents.iter().enumerate() {
            let above = read[number].iter().filter(|&pack| pool_of_pack[pack] != number);
            let above = Vec::from_iter(above.cloned());
            parent.iter().for_each(|&parent| read[parent].extend(above.iter().cloned()));
        }
        let mut items = BTreeMap::<PoolNumber, Item>::new();
        for (number, group) in groups.iter().enumerate().rev() {
            let parent = parents[number].map(|parent| items[&parent].log.to_string());
            let mut hasher = blake3::Hasher::new();
            hasher.update(format!("{fleet_id} {}", parent.unwrap_or_default()).as_bytes());
            for pack in group.packs.iter().chain(&read[number]) {
                hasher.update(format!(" {pack}").as_bytes());
            }
            let id = *hasher.finalize().as_bytes().first_chunk().expect("a hash is longer");
            items.insert(number, image(import_pool::log_of(&group.payer, id), &read[number]));
        }
        let pools = items.into_values().zip(parents).map(|(item, parent)| Pool { item, parent });
        Self { pools: pools.collect(), pool_of_pack, pinned }
    }

    /// The pool that `item` pins and all those above it, the root first.
    pub fn pools_of(&self, item: &Item) -> Vec<PoolNumber> {
        let pinned = self.pinned.get(&item.log).copied();
        let mut pools = Vec::from_iter(std::iter::successors(pinned, |&it| self.pools[it].parent));
        pools.reverse();
        pools
    }

    pub fn pool_of(&self, pack: &PackId) -> Option<PoolNumber> {
        self.pool_of_pack.get(pack).copied()
    }
}

/// Those with the fewest readers come first.
fn groups(items: &[&Item]) -> Vec<Group> {
    let mut readers = BTreeMap::<PackId, Vec<usize>>::new();
    for (index, item) in items.iter().enumerate() {
        item.packs().into_iter().for_each(|pack| readers.entry(pack).or_default().push(index));
    }
    let mut groups = BTreeMap::<_, Vec<PackId>>::new();
    for (pack, readers) in readers.into_iter().filter(|(_, readers)| readers.len() > 1) {
        let payer = readers.iter().map(|&reader| items[reader].payer_of(&pack)).max();
        groups
            .entry((readers.len(), readers, payer.unwrap_or(Payer::Nobody)))
            .or_default()
            .push(pack);
    }
    groups.into_iter().map(|((_, readers, payer), packs)| Group { packs, readers, payer }).collect()
}

fn image(log: LogName, packs: &BTreeSet<PackId>) -> Item {
    let mut image = Image::blank(Settings::default().shape());
    image.snapshot.disk = Manifest::naming(packs.iter().cloned());
    let (position, epoch, state) =
        (Default::default(), Default::default(), State::Image(image.into()));
    let record =
        Record { position, nonce: 0, is_fence: true, stamp: position, epoch, state, base: None };
    Item { log, record }
}
