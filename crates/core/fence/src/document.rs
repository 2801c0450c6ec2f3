//! Objects in JSON that any host may replace, on condition that they have not changed since it read them.
//!
//! One that is never removed leaves a mark, so that `roost fsck` can tell its loss from its absence.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, stream};
use roost_store::{Class, Condition, ETag, Listed, Part, StoreError};
use roost_types::codec::DecodeError;
use serde::de::{DeserializeOwned, IgnoredAny};
use serde::{Deserialize, Serialize};

use crate::tuning::SECRET_CALLS_AT_ONCE;
use crate::{Fence, FenceError, fleet, json, project, sources, tallies, usage, webhooks};

/// The key of a document's mark is this, and then the document's own key.
pub const MARKS: &str = "written/";

/// The key of the mark of the document at `key`.
pub fn mark_of(key: &str) -> String {
    match key.strip_prefix(sources::PREFIX) {
        Some(project) => format!("{}{project}", sources::MARKS),
        None => format!("{MARKS}{key}"),
    }
}

/// The versions that [`Fence::protect_documents`] has dealt with.
#[derive(Default)]
pub struct SeenDocuments(BTreeMap<String, ETag>);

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

#[roost_types::boxed]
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
        let lacks_mark = read.is_none();
        let etag = self.put_document(&key, value, read, class).await?;
        if lacks_mark && let Err(error) = self.mark(&key, class).await {
            tracing::warn!(%error, key, "cannot mark a document as written");
        }
        Ok(etag)
    }

    async fn mark(&self, key: &str, class: Class) -> Result<(), StoreError> {
        self.bucket.put(&mark_of(key), Vec::new(), Condition::None, class).await.map(drop)
    }

    /// The keys of the documents that have marks.
    pub async fn marked_documents(&self, class: Class) -> Result<BTreeSet<String>, StoreError> {
        let mut keys = BTreeSet::new();
        for (marks, documents) in [(MARKS, ""), (sources::MARKS, sources::PREFIX)] {
            let listed = self.bucket.list_all(marks, class).await?;
            keys.extend(listed.iter().map(|mark| mark.key.replacen(marks, documents, 1)));
        }
        Ok(keys)
    }

    /// Gives a checksum and a mark to each lasting document that an earlier build has left without.
    /// It reads only those whose versions are not in `seen`, and one that fails holds up no other.
    pub async fn protect_documents(&self, seen: &mut SeenDocuments) -> Result<(), StoreError> {
        let class = Class::Background;
        let mut listed = Vec::new();
        for prefix in [
            "secrets/",
            project::PREFIX,
            sources::PREFIX,
            tallies::PREFIX,
            usage::PREFIX,
            webhooks::PREFIX,
        ] {
            listed.extend(self.bucket.list_all(prefix, class).await?);
        }
        listed.retain(|it| !it.key.starts_with(sources::MARKS));
        listed.retain(|it| it.etag.is_none() || seen.0.get(&it.key) != it.etag.as_ref());
        let mut marks = BTreeSet::new();
        if !listed.is_empty() {
            marks = self.marked_documents(class).await?;
        }
        let marks = &marks;
        let protect = |Listed { key, etag, .. }| async move {
            let is_sound = self.add_checksum::<Versioned<IgnoredAny>>(&key, 2).await?;
            if is_sound && !marks.contains(&key) {
                self.mark(&key, class).await?;
            }
            Ok(etag.map(|etag| (key, etag)))
        };
        let mut outcome = self.add_checksum::<fleet::FleetRecord>(fleet::KEY, 1).await.map(drop);
        let mut results = stream::iter(listed).map(protect).buffer_unordered(SECRET_CALLS_AT_ONCE);
        while let Some(result) = results.next().await {
            outcome = outcome.and(result.map(|version| seen.0.extend(version)));
        }
        outcome
    }

    /// Returns whether there is a `T` at `key`. Its bytes are kept, and so are fields that `T` lacks.
    async fn add_checksum<T: DeserializeOwned>(
        &self,
        key: &str,
        depth: usize,
    ) -> Result<bool, StoreError> {
        let object = match self.bucket.get(key, Part::Whole, Class::Background).await {
            Err(StoreError::NotFound) => return Ok(false),
            object => object?,
        };
        let is_sound = json::decode::<T>(&object.bytes).is_some();
        if is_sound && json::matches_checksum(&object.bytes).is_none() {
            let body = vec![json::with_checksum(&object.bytes, depth).into()];
            self.bucket.put(key, body, Condition::Matches(object.etag), Class::Background).await?;
        }
        Ok(is_sound)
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
