//! The fleet record: the one object that says whose prefix this is, and in which format.

use roost_model::FleetFormat;
use roost_model::codec::DecodeError;
use roost_store::{Class, ETag, Part, StoreError};
use serde::{Deserialize, Serialize};

use crate::{Fence, FenceError};

/// Where the fleet record is, under the fleet's prefix.
pub const KEY: &str = "fleet.json";
const VERSION: u8 = 1;

/// The fleet record as stored. It is JSON, so that an operator and every later release can read it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FleetRecord {
    version: u8,
    /// The fleet's identity: random, and never changed.
    pub id: String,
    /// The format that hosts write.
    pub format: FleetFormat,
    /// Set while a host checks whether every other can read the next format.
    raising: bool,
    /// Differs in every write, so that no ETag ever comes back.
    revision: u64,
    /// Fingerprints of the cluster keys of the host that started last: the key that it sends with,
    /// and then the others that it accepts. There are none until a first host has started.
    pub keys: Vec<String>,
}

impl Fence {
    /// The fleet record. None means that no fleet has used this prefix.
    pub async fn read_fleet(&self, class: Class) -> Result<Option<FleetRecord>, FenceError> {
        Ok(self.read_tagged_fleet(class).await?.map(|(record, _)| record))
    }

    async fn read_tagged_fleet(
        &self,
        class: Class,
    ) -> Result<Option<(FleetRecord, ETag)>, FenceError> {
        let object = match self.bucket.get(KEY, Part::Whole, class).await {
            Err(StoreError::NotFound) => return Ok(None),
            object => object?,
        };
        match parse(&object.bytes) {
            Ok(record) => Ok(Some((record, object.etag))),
            Err(cause) => Err(FenceError::Unreadable { key: KEY.into(), cause }),
        }
    }
}

fn parse(bytes: &[u8]) -> Result<FleetRecord, DecodeError> {
    #[derive(Deserialize)]
    struct Versioned {
        version: u8,
    }
    let what = "the fleet record";
    match serde_json::from_slice(bytes) {
        Ok(Versioned { version: found }) if found != VERSION => {
            Err(DecodeError::Version { what, found, known: VERSION })
        }
        _ => serde_json::from_slice(bytes).map_err(|_| DecodeError::Malformed(what)),
    }
}
