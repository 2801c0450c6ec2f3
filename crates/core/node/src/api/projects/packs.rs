//! What machines and images keep of packs, which several of them may share.

use std::collections::BTreeMap;

use roost_chunks::PackId;
use roost_fence::record::Snapshot;
use roost_fence::usage::SharedPacks;

/// How much these snapshots keep of each pack, before compression.
pub fn kept_packs<'a>(snapshots: impl Iterator<Item = &'a Snapshot>) -> BTreeMap<&'a PackId, u64> {
    let spaces = snapshots.flat_map(|it| [&it.memory, &it.devices, &it.disk]);
    most_of_each(spaces.flat_map(|it| it.pack_bytes()))
}

/// The same, added up for each commit.
pub fn by_commit(packs: BTreeMap<&PackId, u64>) -> SharedPacks {
    let mut shared = SharedPacks::new();
    for (pack, bytes) in packs {
        let hash = blake3::hash(format!("{}/{}", pack.log, pack.position).as_bytes());
        let key = u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash is longer"));
        *shared.entry(key).or_default() += bytes;
    }
    shared
}

/// These sets as one, with each commit counted once.
pub fn union<'a>(sets: impl IntoIterator<Item = &'a SharedPacks>) -> SharedPacks {
    most_of_each(sets.into_iter().flatten().map(|(&key, &bytes)| (key, bytes)))
}

fn most_of_each<K: Ord>(amounts: impl Iterator<Item = (K, u64)>) -> BTreeMap<K, u64> {
    let mut all = BTreeMap::new();
    for (key, bytes) in amounts {
        let most: &mut u64 = all.entry(key).or_default();
        *most = bytes.max(*most);
    }
    all
}
