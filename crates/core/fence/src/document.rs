//! Objects in JSON that any host may replace, on condition that they have not changed since it read them.
//!
//! A [`Document`] is stored in an envelope that has its version and a checksum. Fields that this build
//! does not know are written back, so a later build can add one without a new format.
//!
//! One that is never removed leaves a mark, so that `roost fsck` can tell its loss from its absence.

mod marks;
mod unknown;

use std::marker::PhantomData;

use bytes::Bytes;
use roost_store::{Class, Condition, ETag, Part, StoreError};
use roost_types::codec::DecodeError;
use roost_types::tuning::SHORT_PAUSE;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub use self::marks::{MARKS, SeenDocuments, mark_of};
use crate::{Fence, FenceError, json};

/// The one key of the object names its version, so that a later one is not read on a guess.
#[derive(PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Versioned<T> {
    V1(T),
}

/// Hosts of format 6 allow nothing beside the version, so the checksum goes inside it.
pub(crate) fn encode(value: &impl Serialize) -> Vec<u8> {
    json::encode_at_depth(&Versioned::V1(value), 2)
}

/// What a [`Document`] holds.
pub trait Contents {
    /// What to call it in an error.
    const WHAT: &'static str;
    /// Whether it is never removed, and so leaves a mark.
    const IS_LASTING: bool = true;

    /// A count of its writes, if it has one. No version then comes twice, so a late write is always refused.
    fn revision(&mut self) -> Option<&mut u64> {
        None
    }
}

/// The version of a document that was read, which a write must name.
#[derive(Clone, Debug, PartialEq)]
pub struct Version {
    /// The store's tag for it.
    pub etag: ETag,
    /// Its bytes, which may have fields that this build does not know.
    stored: Bytes,
}

/// What an [update](Document::update) is to do, and what it then returns.
pub enum Change<T, R> {
    /// Leave the document as it is.
    Keep(R),
    /// Replace it with this.
    Write(T, R),
}

/// The object at one key.
pub struct Document<'a, T> {
    fence: &'a Fence,
    key: String,
    class: Class,
    attempts: u32,
    contents: PhantomData<fn() -> T>,
}

impl Fence {
    pub(crate) fn document<T>(&self, key: String, class: Class) -> Document<'_, T> {
        Document { fence: self, key, class, attempts: u32::MAX, contents: PhantomData }
    }
}

impl<T: Contents + DeserializeOwned> Document<'_, T> {
    /// Its value and its version, if it exists.
    pub async fn read(&self) -> Result<Option<(T, Version)>, FenceError> {
        self.fetch().await?.map(|(value, version)| Ok((value?, version))).transpose()
    }

    /// The same, but it gives the version of a damaged one too.
    pub(crate) async fn fetch(
        &self,
    ) -> Result<Option<(Result<T, FenceError>, Version)>, FenceError> {
        let object = match self.fence.bucket.get(&self.key, Part::Whole, self.class).await {
            Err(StoreError::NotFound) => return Ok(None),
            object => object?,
        };
        let value = match json::decode(&object.bytes) {
            Some(Versioned::V1(value)) => Ok(value),
            None => Err(self.fence.unreadable(self.key.clone(), DecodeError::Malformed(T::WHAT))),
        };
        Ok(Some((value, Version { etag: object.etag, stored: object.bytes })))
    }

    /// Replaces the version that was `read`, or else creates the object. After any error, even a
    /// refusal, the write may have landed, since it may have been sent twice.
    pub async fn write(&self, mut value: T, read: Option<Version>) -> Result<Version, StoreError>
    where
        T: Serialize,
    {
        if let Some(revision) = value.revision() {
            *revision += 1;
        }
        let merged = read.as_ref().and_then(|read| unknown::carry_over(&read.stored, &value));
        let stored = Bytes::from(merged.map_or_else(|| encode(&value), |it| encode(&it)));
        let lacks_mark = T::IS_LASTING && read.is_none();
        let condition = read.map_or(Condition::Absent, |it| Condition::Matches(it.etag));
        let (Self { fence, key, class, .. }, body) = (self, vec![stored.clone()]);
        let etag = fence.bucket.put(key, body, condition, *class).await?;
        if lacks_mark && let Err(error) = fence.mark(key, *class).await {
            tracing::warn!(%error, key, "cannot mark a document as written");
        }
        Ok(Version { etag, stored })
    }

    /// Has an update give up after so many writes. Otherwise its caller must have a deadline.
    pub fn with_attempts(self, attempts: u32) -> Self {
        Self { attempts, ..self }
    }

    /// Reads the document and writes what `change` makes of it, and begins again if that write fails.
    /// A write that failed may have landed, so `change` may be given its own result.
    pub async fn update<R, E, F>(&self, mut change: impl FnMut(Option<T>) -> F) -> Result<R, E>
    where
        T: Serialize,
        E: From<FenceError>,
        F: Future<Output = Result<Change<T, R>, E>>,
    {
        for attempt in 0..self.attempts {
            if attempt > 0 {
                self.fence.env.sleep(self.fence.env.jitter(SHORT_PAUSE)).await;
            }
            let (last, version) = self.read().await?.unzip();
            let (next, outcome) = match change(last).await? {
                Change::Keep(outcome) => return Ok(outcome),
                Change::Write(next, outcome) => (next, outcome),
            };
            if self.write(next, version).await.is_ok() {
                return Ok(outcome);
            }
        }
        Err(FenceError::from(StoreError::Busy).into())
    }
}
