//! Verifies the chunks of items, and reads each only once however many forks share it.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::bail;
use parking_lot::Mutex;
use roost_chunks::{Manifest, PackId, PageSet, Problem, verify_pages};
use roost_store::{Bucket, StoreError};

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

    /// Takes the pages of `manifest`, which an earlier export verified, to be sound still. This
    /// reads only its map.
    pub async fn trust(&self, manifest: &Manifest) -> Result<(), StoreError> {
        let mut pages: BTreeMap<PackId, PageSet> = BTreeMap::new();
        let note = |pack: &PackId, index: u32| {
            pages.entry(pack.clone()).or_default().insert(index.into()..u64::from(index) + 1);
            false
        };
        if verify_pages(self.bucket, manifest, note).await?.is_empty() {
            for (pack, chunks) in pages {
                self.sound.lock().entry(pack).or_default().add(&chunks);
            }
        }
        Ok(())
    }

    /// The packs that lack one of the item's chunks, or have it damaged. It does not read the
    /// `trusted` manifests again.
    pub async fn bad_packs(
        &self,
        item: &Item,
        trusted: &[Manifest],
    ) -> anyhow::Result<BTreeSet<PackId>> {
        let mut bad = BTreeSet::new();
        for manifest in item.manifests().into_iter().filter(|it| !trusted.contains(it)) {
            let mut read: BTreeMap<PackId, PageSet> = BTreeMap::new();
            let is_wanted = |pack: &PackId, index: u32| {
                let index = u64::from(index);
                let is_known =
                    self.sound.lock().get(pack).is_some_and(|sound| sound.contains(index));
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
