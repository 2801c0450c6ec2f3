//! An object store in memory, for unit tests and for the simulator to put faults in front of.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use md5::{Digest, Md5};
use parking_lot::Mutex;

use crate::{Backend, Condition, ETag, Listed, MAX_PAGE_OBJECTS, Object, Page, Part, StoreError};

/// A store whose every call succeeds or fails at once, as S3's would. Clones share their objects.
#[derive(Clone, Default)]
pub struct MemoryBackend {
    objects: Arc<Mutex<BTreeMap<String, (Bytes, ETag)>>>,
}

impl MemoryBackend {
    /// Every object, in order of key.
    pub fn contents(&self) -> Vec<(String, Bytes)> {
        self.objects.lock().iter().map(|(key, (bytes, _))| (key.clone(), bytes.clone())).collect()
    }
}

#[async_trait]
impl Backend for MemoryBackend {
    async fn get(&self, key: &str, part: Part) -> Result<Object, StoreError> {
        let (bytes, etag) = self.objects.lock().get(key).cloned().ok_or(StoreError::NotFound)?;
        let size = bytes.len() as u64;
        let range = match part {
            Part::Whole => 0..size,
            Part::Suffix(length) => size.saturating_sub(length)..size,
            Part::Range(range) if range.start < range.end.min(size) => {
                range.start..range.end.min(size)
            }
            Part::Range(range) => {
                return Err(StoreError::Unreachable(format!("{key} has no bytes {range:?}")));
            }
        };
        Ok(Object { bytes: bytes.slice(range.start as usize..range.end as usize), etag, size })
    }

    async fn put(
        &self,
        key: &str,
        body: Vec<Bytes>,
        condition: Condition,
    ) -> Result<ETag, StoreError> {
        let bytes = Bytes::from(body.concat());
        // As on S3, the same contents give the same tag: callers must not count on a fresh one.
        let etag = ETag(format!("\"{}\"", hex::encode(Md5::digest(&bytes))));
        let mut objects = self.objects.lock();
        let current = objects.get(key).map(|(_, etag)| etag);
        let holds = match &condition {
            Condition::None => true,
            Condition::Absent => current.is_none(),
            Condition::Matches(expected) => current == Some(expected),
        };
        if !holds {
            return Err(StoreError::Refused);
        }
        objects.insert(key.to_owned(), (bytes, etag.clone()));
        Ok(etag)
    }

    async fn list(&self, prefix: &str, after: Option<&str>) -> Result<Page, StoreError> {
        let start = match after {
            Some(after) if after >= prefix => Bound::Excluded(after),
            _ => Bound::Included(prefix),
        };
        let all = self.objects.lock();
        let mut matching = all
            .range::<str, _>((start, Bound::Unbounded))
            .take_while(|(key, _)| key.starts_with(prefix))
            .map(|(key, (bytes, etag))| Listed {
                key: key.clone(),
                size: bytes.len() as u64,
                etag: Some(etag.clone()),
            });
        let objects = matching.by_ref().take(MAX_PAGE_OBJECTS).collect();
        Ok(Page { objects, more: matching.next().is_some() })
    }

    async fn delete(&self, keys: &[String]) -> Result<(), StoreError> {
        let mut objects = self.objects.lock();
        for key in keys {
            objects.remove(key);
        }
        Ok(())
    }
}
