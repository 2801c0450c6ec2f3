//! The rows of one shard's machines, saved in one object, so that a large fleet which has lost
//! every replica can list its machines again without reading each one's log.
//!
//! Like any row, these say where to look and prove nothing. So whoever likes may overwrite them.

use std::collections::BTreeMap;

use roost_store::{Class, Condition, ETag, Part, StoreError};
use roost_types::codec::Versions;
use roost_types::{FleetFormat, Formats, Row};
use serde::{Deserialize, Serialize};

use crate::index::Shard;
use crate::{Fence, FenceError};

/// Tells one [`ShardSnapshot`] from another.
pub type Digest = [u8; blake3::OUT_LEN];

/// One shard's rows.
#[derive(Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardSnapshot(pub Vec<Row>);

impl ShardSnapshot {
    const VERSIONS: Versions = Versions { name: "a shard snapshot", untagged: Some(5), tagged: 6 };

    fn encode(&self, format: FleetFormat) -> Vec<u8> {
        Self::VERSIONS.encode(self, format).expect("a row has no required fields")
    }

    /// Differs if any row does.
    pub fn digest(&self) -> Digest {
        blake3::hash(&self.encode(FleetFormat::NEWEST)).into()
    }

    /// The object that stores it in `format`.
    fn seal(&self, format: FleetFormat) -> Vec<u8> {
        let mut bytes = self.encode(format);
        bytes.extend(blake3::hash(&bytes).as_bytes());
        bytes
    }

    /// Reads a shard snapshot as it is stored.
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        let (body, digest): (_, &Digest) = bytes.split_last_chunk()?;
        let formats = Formats::up_to(FleetFormat::NEWEST);
        (blake3::hash(body) == *digest).then(|| Self::VERSIONS.decode(body, &formats).ok())?
    }
}

const PREFIX: &str = "registers/";

fn key(shard: Shard) -> String {
    format!("{PREFIX}{:02x}", shard.0)
}

#[roost_types::boxed]
impl Fence {
    /// What was last saved for `shard`. One that is missing or cannot be understood is empty.
    pub async fn shard_snapshot(&self, shard: Shard) -> Result<ShardSnapshot, FenceError> {
        let object = match self.bucket.get(&key(shard), Part::Whole, Class::Suspend).await {
            Err(StoreError::NotFound) => return Ok(ShardSnapshot::default()),
            object => object?,
        };
        Ok(self.env.offload(move || ShardSnapshot::parse(&object.bytes)).await.unwrap_or_else(
            || {
                self.warn_of(&key(shard), "it is not a shard snapshot, and is skipped");
                ShardSnapshot::default()
            },
        ))
    }

    /// The shards that have a shard snapshot, each with its tag if the store's listings give tags.
    pub async fn list_shard_snapshots(&self) -> Result<BTreeMap<Shard, Option<ETag>>, FenceError> {
        let listed = self.bucket.list_all(PREFIX, Class::Background).await?;
        let shard = |key: &str| u8::from_str_radix(key.strip_prefix(PREFIX)?, 16).ok().map(Shard);
        Ok(listed
            .into_iter()
            .filter_map(|object| Some((shard(&object.key)?, object.etag)))
            .collect())
    }

    /// Replaces what is saved for `shard`.
    pub async fn save_shard_snapshot(
        &self,
        shard: Shard,
        snapshot: ShardSnapshot,
    ) -> Result<ETag, FenceError> {
        let format = self.env.formats().current();
        let body = vec![self.env.offload(move || snapshot.seal(format)).await.into()];
        Ok(self.bucket.put(&key(shard), body, Condition::None, Class::Background).await?)
    }

    /// Removes what is saved for `shard`.
    pub async fn delete_shard_snapshot(&self, shard: Shard) -> Result<(), FenceError> {
        Ok(self.bucket.delete(&[key(shard)], Class::Background).await?)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use roost_types::{LogName, Position, Value};

    use super::*;

    proptest! {
        #[test]
        fn junk_and_damage_are_never_taken_for_rows(
            junk: Vec<u8>,
            at: prop::sample::Index,
            flip in 1..=u8::MAX,
        ) {
            let key = LogName::machine(&"vole".parse().unwrap());
            let snapshot = ShardSnapshot(vec![Row { key, stamp: Position::default(), value: Value::Gone }]);
            let mut bytes = snapshot.seal(FleetFormat::NEWEST);
            prop_assert_eq!(ShardSnapshot::parse(&bytes), Some(snapshot));
            *at.get_mut(&mut bytes) ^= flip;
            prop_assert_eq!(ShardSnapshot::parse(&bytes), None);
            prop_assert_eq!(ShardSnapshot::parse(&junk), None);
        }
    }

    #[test]
    fn fixtures() {
        use roost_fixtures::{Kept, check_tagged, check_tagged_fields};

        check_tagged::<ShardSnapshot>("register", Kept::Stored, ShardSnapshot::VERSIONS);
        check_tagged_fields::<roost_types::MachineRow>();
    }
}
