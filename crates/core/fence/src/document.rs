//! Objects in JSON that any host may replace, on condition that they have not changed since it read them.
//!
//! One that is never removed leaves a mark, so that `roost fsck` can tell its loss from its absence.

use std::collections::BTreeSet;

use parking_lot::Mutex;
use roost_store::{Class, Condition, ETag, Part, StoreError};
use roost_types::codec::DecodeError;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::tuning::MAX_UNMARKED_DOCUMENTS;
use crate::{Fence, FenceError, json};

/// The key of a document's mark is this, and then the document's own key.
pub const MARKS: &str = "written/";

/// Documents that were read without a checksum. An earlier build wrote those, and left no mark.
pub(crate) type Unmarked = Mutex<BTreeSet<String>>;

/// The one key of the object names its version, so that a later one is not read on a guess.
#[derive(PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Versioned<T> {
    V1(T),
}

/// Earlier builds allow nothing beside the version, so the checksum goes inside it.
pub(crate) fn encode(value: &impl Serialize) -> Vec<u8> {
    json::encode_at_depth(&Versioned::V1(value), 2)
}

impl Fence {
    pub(crate) async fn read_document<T: DeserializeOwned>(
        &self,
        key: String,
        what: &'static str,
        class: Class,
    ) -> Result<Option<(T, ETag)>, FenceError> {
        let read = self.fetch_document(key, what, class).await?;
        read.map(|(value, etag)| Ok((value?, etag))).transpose()
    }

    /// The same, but it gives the version of a damaged one too.
    pub(crate) async fn fetch_document<T: DeserializeOwned>(
        &self,
        key: String,
        what: &'static str,
        class: Class,
    ) -> Result<Option<(Result<T, FenceError>, ETag)>, FenceError> {
        let object = match self.bucket.get(&key, Part::Whole, class).await {
            Err(StoreError::NotFound) => return Ok(None),
            object => object?,
        };
        let Some(Versioned::V1(value)) = json::decode(&object.bytes) else {
            return Ok(Some((
                Err(self.unreadable(key, DecodeError::Malformed(what))),
                object.etag,
            )));
        };
        if json::matches_checksum(&object.bytes).is_none() {
            let mut unmarked = self.unmarked.lock();
            if unmarked.len() >= MAX_UNMARKED_DOCUMENTS {
                unmarked.pop_first();
            }
            unmarked.insert(key);
        }
        Ok(Some((Ok(value), object.etag)))
    }

    /// Replaces the version that was `read`, or else creates the object. After any error, even a
    /// refusal, the write may have landed, since it may have been sent twice.
    pub(crate) async fn write_document(
        &self,
        key: String,
        value: &(impl Serialize + Sync),
        read: Option<ETag>,
        class: Class,
    ) -> Result<ETag, StoreError> {
        let lacks_mark = self.unmarked.lock().remove(&key) || read.is_none();
        let etag = self.put_document(&key, value, read, class).await?;
        if lacks_mark {
            let mark = format!("{MARKS}{key}");
            if let Err(error) = self.bucket.put(&mark, Vec::new(), Condition::None, class).await {
                tracing::warn!(%error, mark, "cannot mark a document as written");
            }
        }
        Ok(etag)
    }

    /// The same for a document that will be removed, and so leaves no mark.
    pub(crate) async fn put_document(
        &self,
        key: &str,
        value: &(impl Serialize + Sync),
        read: Option<ETag>,
        class: Class,
    ) -> Result<ETag, StoreError> {
        let condition = read.map_or(Condition::Absent, Condition::Matches);
        self.bucket.put(key, vec![encode(value).into()], condition, class).await
    }
}
