//! Verifies the chunks of items, and reads each only once however many forks share it.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::bail;
use parking_lot::Mutex;
use roost_chunks::{Manifest, PackId, PageSet, Problem, verify_pages};
use roost_store::Bucket;

use crate::item::Item;

pub struct Checker<'a> {
    bucket: &'a Bucket,
    /// The chunks of each pack that have been found sound.
    sound: Mutex<BTreeMap<PackId, PageSet>>,
}

impl<'a> Checker<'a> {
    pub fn new(bucket: &'a Bucket) -> Self {
        Self { bucket, sound: Mutex::default() }
    }

    /// The packs that lack one of the item's chunks, or have it damaged. It reads neither the
    /// `trusted` manifests again, nor the pages in their parts of packs.
    pub async fn bad_packs(
        &self,
        item: &Item,
        trusted: &[Manifest],
    ) -> anyhow::Result<BTreeSet<PackId>> {
        let mut bad = BTreeSet::new();
        let mut trusted_parts: BTreeMap<&PackId, PageSet> = BTreeMap::new();
        for (pack, part) in trusted.iter().flat_map(Manifest::parts) {
            trusted_parts.entry(pack).or_default().insert(part.start.into()..part.end.into());
        }
        for manifest in item.manifests().into_iter().filter(|it| !trusted.contains(it)) {
            let mut read: BTreeMap<PackId, PageSet> = BTreeMap::new();
            let is_wanted = |pack: &PackId, index: u32| {
                let index = u64::from(index);
                let is_known = trusted_parts.get(pack).is_some_and(|part| part.contains(index))
                    || self.sound.lock().get(pack).is_some_and(|sound| sound.contains(index));
                if !is_known {
                    read.entry(pack.clone()).or_default().insert(index..index + 1);
                }
                !is_known
            };
            for problem in verify_pages(self.bucket, &manifest, is_wanted).await? {
                match problem {
                    Problem::Missing { pack, .. } | Problem::Damaged { pack, .. } => {
                        bad.insert(pack);
                    }
                    // That only keeps a pack for longer than it is needed.
                    Problem::Miscounted(_) => {}
                    Problem::Malformed => bail!("{problem}"),
                }
            }
            for (pack, chunks) in read.into_iter().filter(|(pack, _)| !bad.contains(pack)) {
                self.sound.lock().entry(pack).or_default().add(&chunks);
            }
        }
        Ok(bad)
    }
}
