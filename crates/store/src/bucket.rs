//! The host's one handle on the bucket.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use roost_model::Env;

use crate::{Backend, Condition, ETag, Listed, Object, Page, Part, StoreError};

/// Who is waiting for a call, most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Class {
    /// The host's lease. It never queues, and is never retried.
    Lease,
    /// A request or a volume write.
    Waiting,
    /// A machine on its way to sleep, or a flush.
    Suspend,
    /// Nobody.
    Background,
}

/// The host's one handle on the bucket.
#[derive(Clone)]
pub struct Bucket {
    env: Env,
    backend: Arc<dyn Backend>,
}

impl Bucket {
    /// A bucket reached through `backend`.
    pub fn new(env: Env, backend: Arc<dyn Backend>) -> Self {
        Self { env, backend }
    }

    /// Reads part of an object.
    pub async fn get(&self, key: &str, part: Part, class: Class) -> Result<Object, StoreError> {
        self.attempt(class, self.backend.get(key, part)).await
    }

    /// Writes an object if `condition` holds.
    pub async fn put(
        &self,
        key: &str,
        body: Vec<Bytes>,
        condition: Condition,
        class: Class,
    ) -> Result<ETag, StoreError> {
        self.attempt(class, self.backend.put(key, body, condition)).await
    }

    /// Lists a page of the keys under `prefix` that sort after the whole key `after`.
    pub async fn list(
        &self,
        prefix: &str,
        after: Option<&str>,
        class: Class,
    ) -> Result<Page, StoreError> {
        self.attempt(class, self.backend.list(prefix, after)).await
    }

    /// Lists every key under `prefix`.
    pub async fn list_all(&self, prefix: &str, class: Class) -> Result<Vec<Listed>, StoreError> {
        let mut all: Vec<Listed> = Vec::new();
        loop {
            let page = self.list(prefix, all.last().map(|last| last.key.as_str()), class).await?;
            let done = !page.more || page.objects.is_empty();
            all.extend(page.objects);
            if done {
                return Ok(all);
            }
        }
    }

    /// Deletes objects, not atomically. A missing key is fine.
    pub async fn delete(&self, keys: &[String], class: Class) -> Result<(), StoreError> {
        self.attempt(class, self.backend.delete(keys)).await
    }

    async fn attempt<T>(
        &self,
        class: Class,
        call: impl Future<Output = Result<T, StoreError>>,
    ) -> Result<T, StoreError> {
        let limit = Duration::from_secs(if class == Class::Lease { 1 } else { 5 });
        let outcome = self.env.timeout(limit, call).await;
        outcome.unwrap_or_else(|elapsed| Err(StoreError::Unknown(elapsed.to_string())))
    }
}
