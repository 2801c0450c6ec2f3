//! The hashes of the chunks that this host has read lately, by where they are stored.

use std::collections::BTreeMap;

use crate::PackId;
use crate::hash::Hash;
use crate::tuning::RECENT_PLACES;

/// A pack's name takes as much memory as this many places.
const PLACES_PER_NAME: usize = 16;

/// What lay at the places that were read lately, as keys of the cache. It is only a hint.
#[derive(Default)]
pub(crate) struct RecentReads {
    /// For each chunk of an object, its key, or 0 if it has not been read.
    young: BTreeMap<PackId, Vec<u64>>,
    young_places: usize,
    /// These are forgotten when `young` next fills up, unless they are used before.
    old: BTreeMap<PackId, Vec<u64>>,
}

impl RecentReads {
    pub fn record(&mut self, id: &PackId, first: u32, hashes: &[Hash]) {
        if self.young_places > RECENT_PLACES {
            (self.old, self.young_places) = (std::mem::take(&mut self.young), 0);
        }
        let (known, indexes) = (self.keys(id).len(), first as usize..first as usize + hashes.len());
        self.young_places += indexes.end.saturating_sub(known) + PLACES_PER_NAME;
        let keys = self.young.entry(id.clone()).or_default();
        keys.resize(known.max(indexes.end), 0);
        keys[indexes].iter_mut().zip(hashes).for_each(|(key, hash)| *key = hash.prefix());
    }

    pub fn keys(&mut self, id: &PackId) -> &[u64] {
        if let Some((id, keys)) = self.old.remove_entry(id) {
            self.young_places += keys.len() + PLACES_PER_NAME;
            self.young.insert(id, keys);
        }
        self.young.get(id).map_or(&[], Vec::as_slice)
    }
}
