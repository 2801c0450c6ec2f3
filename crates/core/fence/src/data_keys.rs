//! The keys that secrets, headers and variables are encrypted under. Nothing here can open them.

use std::collections::BTreeSet;

use roost_store::{Class, StoreError};
use roost_types::Encrypted;
use serde::{Deserialize, Serialize};

use crate::document::{Change, Contents, Version};
use crate::tuning::CLAIM_ATTEMPTS;
use crate::{Fence, FenceError};

/// Where the fleet's data keys are.
pub const KEY: &str = "secrets/keys";

/// The fleet's data keys. A build that does not know the optional fields drops them, which is safe.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WrappedKeys {
    /// Counts the writes, so that no version comes twice and a late write is always refused.
    pub revision: u64,
    /// None is ever dropped, since a machine may sleep for years. One may be here with several salts.
    pub keys: Vec<WrappedKey>,
    /// The one to encrypt under: this fleet made it, and no retired cluster key has opened it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub current: Option<u64>,
    /// Those that the host which started last could open.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub opened: Option<Opened>,
}

/// A data key, as the bucket has it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WrappedKey {
    /// What is encrypted under it begins with this.
    pub id: u64,
    /// What a cluster key is stretched with, before it wraps this one.
    pub salt: String,
    /// The key under each cluster key that may open it, in hex.
    pub wraps: Vec<String>,
}

/// The data keys that one cluster key is known to open.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Opened {
    /// The cluster key's fingerprint, as the fleet record has it.
    pub by: String,
    /// Their ids.
    pub ids: BTreeSet<u64>,
}

impl WrappedKeys {
    /// The key `id`, with each of its salts.
    pub fn copies_of(&self, id: u64) -> impl Iterator<Item = &WrappedKey> {
        self.keys.iter().filter(move |key| key.id == id)
    }

    /// Whether the key `id` is here at all.
    pub fn has(&self, id: u64) -> bool {
        self.copies_of(id).next().is_some()
    }

    /// Adds the wraps of `key` to those of its id and salt. A build that does not know
    /// [`Self::current`] encrypts under the last key, so no other is put there.
    pub fn merge(&mut self, mut key: WrappedKey) {
        match self.keys.iter_mut().find(|it| it.id == key.id && it.salt == key.salt) {
            Some(same) => {
                key.wraps.retain(|wrap| !same.wraps.contains(wrap));
                same.wraps.extend(key.wraps);
            }
            None if self.current == Some(key.id) => self.keys.push(key),
            None => self.keys.insert(0, key),
        }
    }
}

/// The id of the data key of an encrypted value that is stored in hex.
pub fn id_in(hex: &str) -> Option<u64> {
    let id = hex.get(..16).filter(|_| hex.len() >= 2 * Encrypted::OVERHEAD_BYTES)?;
    u64::from_str_radix(id, 16).ok().map(u64::swap_bytes)
}

impl Contents for WrappedKeys {
    const WHAT: &'static str = "the fleet's data keys";

    fn revision(&mut self) -> Option<&mut u64> {
        Some(&mut self.revision)
    }
}

#[roost_types::boxed]
impl Fence {
    /// The fleet's data keys, of which there may be none yet.
    pub async fn read_keys(
        &self,
        class: Class,
    ) -> Result<(WrappedKeys, Option<Version>), FenceError> {
        let read = self.document(KEY.into(), class).read().await?;
        Ok(read.map(|(keys, etag)| (keys, Some(etag))).unwrap_or_default())
    }

    /// Writes the revision after `keys`, in place of the one that was `read`. After any error it may
    /// have landed.
    pub async fn write_keys(
        &self,
        keys: WrappedKeys,
        read: Option<Version>,
    ) -> Result<(), StoreError> {
        self.document(KEY.into(), Class::Waiting).write(keys, read).await.map(drop)
    }

    /// The fingerprint of a cluster key that every running host has.
    pub async fn cluster_key_in_use(&self) -> Result<Option<String>, FenceError> {
        Ok(self.read_fleet(Class::Waiting).await?.and_then(|it| it.keys.into_iter().next()))
    }

    /// Merges `copies` from a backup into the fleet's keys. A key that the hosts can open is left
    /// alone, since a copy might bring back its wrap under a retired cluster key.
    pub async fn import_keys(&self, copies: &[WrappedKey]) -> Result<(), FenceError> {
        let in_use = self.cluster_key_in_use().await?;
        let merge = |read: Option<WrappedKeys>| {
            let read = read.unwrap_or_default();
            let opened = read.opened.as_ref().filter(|it| Some(&it.by) == in_use.as_ref());
            let mut merged = read.clone();
            for key in copies.iter().filter(|key| opened.is_none_or(|it| !it.ids.contains(&key.id)))
            {
                merged.merge(key.clone());
            }
            let change = if merged == read { Change::Keep(()) } else { Change::Write(merged, ()) };
            std::future::ready(Ok(change))
        };
        self.document(KEY.into(), Class::Waiting).with_attempts(CLAIM_ATTEMPTS).update(merge).await
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn fixtures() {
        roost_fixtures::check_json::<super::WrappedKeys>("data-keys");
    }
}
