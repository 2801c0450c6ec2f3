//! Copies packs into a backup, under names that other bytes never take.
//!
//! A side pack keeps its key, because its tag is random. An entry's key is only a position, and a
//! fleet writes other bytes there after its bucket was put back from a copy, or a log was lost. So
//! an entry's copy has a tag that is made from its ETag, the store's name for its contents.
//!
//! A copy that fails verification may still be what an earlier export needs. So it stays, and the
//! next copy of that pack takes the next name in a sequence.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Context;
use parking_lot::Mutex;
use roost_chunks::PackId;
use roost_fence::Fence;
use roost_store::{Bucket, ETag, Part, StoreError};

use crate::backup::Backup;
use crate::progress::Progress;
use crate::tuning::CLASS;

pub struct Copier<'a> {
    fence: &'a Fence,
    fleet: &'a Bucket,
    backup: &'a Backup,
    progress: &'a Progress,
    /// Each pack that has been wanted. Forks wait for one copy of it.
    copies: Mutex<BTreeMap<PackId, Arc<tokio::sync::Mutex<Option<Copies>>>>>,
}

/// Marks an error as the backup's, and not that of the item which met it.
#[derive(Debug)]
pub struct BackupFailed;

impl std::fmt::Display for BackupFailed {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("cannot write to the backup")
    }
}

/// What the backup has of one pack.
struct Copies {
    first: PackId,
    count: u64,
    /// Whether the last of them has failed verification.
    is_doubted: bool,
}

impl Copies {
    fn name(&self, number: u64) -> PackId {
        if number == 0 { self.first.clone() } else { tagged(&self.first, &number.to_string()) }
    }

    fn last(&self) -> Option<PackId> {
        Some(self.name(self.count.checked_sub(1)?))
    }
}

fn tagged(pack: &PackId, version: &str) -> PackId {
    let hash = blake3::hash(format!("{pack} {version}").as_bytes());
    let tag = *hash.as_bytes().first_chunk().expect("a hash is longer than a tag");
    PackId { side: Some(u64::from_le_bytes(tag)), ..pack.clone() }
}

impl<'a> Copier<'a> {
    pub fn new(
        fence: &'a Fence,
        fleet: &'a Bucket,
        backup: &'a Backup,
        progress: &'a Progress,
    ) -> Self {
        Self { fence, fleet, backup, progress, copies: Mutex::default() }
    }

    /// Makes sure that the backup has a copy of `pack`, and gives its name. None if the pack is
    /// gone.
    pub async fn copy(&self, pack: &PackId) -> anyhow::Result<Option<PackId>> {
        let mut copies = self.copies_of(pack).lock_owned().await;
        if copies.is_none() {
            *copies = self.find_copies(pack).await?;
        }
        let Some(copies) = &mut *copies else { return Ok(None) };
        if copies.count == 0 || copies.is_doubted {
            let Some(bytes) = self.fence.read_pack(pack, CLASS).await? else { return Ok(None) };
            // If the damage is in the fleet, one more copy of it would be of no use.
            let is_held = match copies.last() {
                Some(last) => self.backup.holds(&last.key(), &bytes).await?,
                None => false,
            };
            if !is_held {
                let (key, size) = (copies.name(copies.count).key(), bytes.len());
                // If another export or attempt was first, its copy is verified in place of this one.
                let write = async || Ok(self.backup.create(&key, bytes.clone()).await?);
                crate::retried(write).await.context(BackupFailed)?;
                self.progress.add_copied(size);
                copies.count += 1;
            }
            copies.is_doubted = false;
        }
        Ok(copies.last())
    }

    /// Notes that `copy`, of `pack`, has failed verification.
    pub async fn doubt(&self, pack: &PackId, copy: &PackId) {
        if let Some(copies) = &mut *self.copies_of(pack).lock().await {
            copies.is_doubted |= copies.last().as_ref() == Some(copy);
        }
    }

    fn copies_of(&self, pack: &PackId) -> Arc<tokio::sync::Mutex<Option<Copies>>> {
        self.copies.lock().entry(pack.clone()).or_default().clone()
    }

    /// The copies that earlier runs made. None if the pack is an entry, and is gone.
    async fn find_copies(&self, pack: &PackId) -> Result<Option<Copies>, StoreError> {
        let first = match pack.side {
            Some(_) => pack.clone(),
            None => match self.fleet.get(&pack.key(), Part::Suffix(1), CLASS).await {
                Err(StoreError::NotFound) => return Ok(None),
                object => {
                    let ETag(version) = object?.etag;
                    tagged(pack, &version)
                }
            },
        };
        let mut copies = Copies { first, count: 0, is_doubted: false };
        while self.backup.packs.contains_key(&copies.name(copies.count)) {
            copies.count += 1;
        }
        Ok(Some(copies))
    }
}
