//! The other fence, for comparison: one head object swapped with `If-Match`, and packs beside it.
//!
//! `ROOST_TRY_HEAD` turns it on. It runs the reference load and survives a killed host. It sweeps
//! no strays and clears no graves, since nothing lists the packs.

use std::sync::LazyLock;

use bytes::Bytes;
use roost_model::codec::{DecodeError, Format};
use roost_store::{Class, Condition, Part, StoreError};

use super::{Fenced, Log};
use crate::FenceError;
use crate::entry::{self, Suffix};
use crate::record::Record;

pub(super) static IS_ON: LazyLock<bool> =
    LazyLock::new(|| std::env::var_os("ROOST_TRY_HEAD").is_some());

impl Log {
    fn head_key(&self) -> String {
        format!("{}head", self.name.prefix())
    }

    pub(super) async fn read_head(&self, class: Class) -> Result<Option<Record>, FenceError> {
        let key = self.head_key();
        let object = match self.fence.bucket.get(&key, Part::Whole, class).await {
            Err(StoreError::NotFound) => return Ok(None),
            object => object?,
        };
        match entry::parse(&object.bytes) {
            Ok(Suffix::Record(record)) => Ok(Some(Record { version: Some(object.etag), ..record })),
            _ => Err(FenceError::Unreadable { key, cause: DecodeError::Malformed(Record::NAME) }),
        }
    }

    /// Writes the pack, and only then the head that names it.
    pub(super) async fn swap_head(
        &self,
        pack: Vec<Bytes>,
        last: Option<&Record>,
        record: &mut Record,
        class: Class,
    ) -> Result<(), Fenced> {
        let (bucket, mut failures) = (&self.fence.bucket, 0);
        // Only this writer has packs in its generation, so the key needs no condition.
        let key = self.entry(record.position).key();
        while !pack.is_empty()
            && bucket.put(&key, pack.clone(), Condition::None, class).await.is_err()
        {
            self.fence.back_off(failures).await;
            failures += 1;
        }
        let (key, body) = (self.head_key(), vec![entry::trailer(record)]);
        let version = last.and_then(|last| last.version.clone());
        let condition = version.map_or(Condition::Absent, Condition::Matches);
        record.version = loop {
            match bucket.put(&key, body.clone(), condition.clone(), class).await {
                Ok(version) => break Some(version),
                Err(StoreError::Refused) => match self.read_head(class).await {
                    Ok(Some(found)) if found.nonce == record.nonce => break found.version,
                    Err(FenceError::Store(_)) => {}
                    _ => return Err(Fenced),
                },
                Err(_) => {}
            }
            self.fence.back_off(failures).await;
            failures += 1;
        };
        Ok(())
    }
}
