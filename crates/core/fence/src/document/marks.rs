//! The marks that documents leave, and the pass that gives them to those which have none.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, stream};
use roost_store::{Class, Condition, ETag, Listed, Part, StoreError};
use serde::de::{DeserializeOwned, IgnoredAny};

use super::Versioned;
use crate::tuning::SECRET_CALLS_AT_ONCE;
use crate::{Fence, fleet, json, project, sources, tallies, usage, webhooks};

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

#[roost_types::boxed]
impl Fence {
    pub(super) async fn mark(&self, key: &str, class: Class) -> Result<(), StoreError> {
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
}
