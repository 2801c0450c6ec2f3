//! Removes what builds no longer need: old records, logs and uploads, the steps that do not fit the
//! cache, and whatever a dead host has left.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use roost_types::Result;

use super::Builds;
use crate::records::steps::{CachedStep, SUPERSEDED};
use crate::records::uploads::Upload;
use crate::records::{date_of, id_in};
use crate::tuning::{
    KEEP_RECORDS_FOR, KEEP_STEPS_FOR, MAX_CACHED_BYTES, MAX_CACHED_STEPS, READS_AT_ONCE,
    SWEEP_INTERVAL,
};

impl Builds {
    /// Sweeps now and then, for as long as the host runs, whenever it `is_sweeper` for its fleet.
    /// Any host finishes moving a name that it is waiting for.
    pub fn keep_sweeping(&self, is_sweeper: impl Fn() -> bool + Send + 'static) {
        if let (builds, Some(node)) = (self.clone(), self.shop.node.clone()) {
            self.threads.spawn(async move {
                loop {
                    node.until_a_name_is_awaited().await;
                    // To read a build whose host has fallen silent is to take it over.
                    let _ = builds.under_way().await;
                    tokio::time::sleep(crate::tuning::LOG_INTERVAL).await;
                }
            });
        }
        let builds = self.clone();
        self.threads.spawn(async move {
            loop {
                builds.shop.clear_scratch();
                tokio::time::sleep(SWEEP_INTERVAL).await;
                if is_sweeper()
                    && let Err(error) = builds.sweep().await
                {
                    tracing::debug!(%error, "cannot sweep what builds have left");
                }
            }
        });
    }

    /// Begins to empty its scope's cache of steps. Images keep what they need of those.
    pub async fn prune(&self) -> Result<()> {
        let mut keys = self.shop.records.list(&format!("steps/{}/", self.scope.folder())).await?;
        keys.extend(self.shop.records.list(SUPERSEDED).await?);
        let builds = self.clone();
        self.threads.spawn(async move {
            for (key, step) in builds.read_steps(keys).await? {
                // The others lead to images that have names, and cost nothing.
                if step.owned_bytes.is_some() {
                    builds.drop_step(key, &step).await?;
                }
            }
            Result::<()>::Ok(())
        });
        Ok(())
    }

    pub(super) async fn sweep(&self) -> Result<()> {
        let (records, mut expired, mut steps) = (&self.shop.records, Vec::new(), Vec::new());
        let has_expired = |id| records.is_older(date_of(id), KEEP_RECORDS_FOR);
        let mut unfinished = Vec::new();
        for id in records.untidy().await? {
            let tidied = match self.read_if(Some(id)).await? {
                Some(it) if !records.is_older(it.updated_unix_ms, SWEEP_INTERVAL / 2) => None,
                Some(build) => self.shop.tidy(&build).await.ok(),
                None => self.shop.delete_uncached(id).await.ok(),
            };
            match tidied {
                Some(()) => expired.push(format!("untidy/{id}")),
                None => unfinished.push(id),
            }
        }
        for key in records.list("").await? {
            let id = match key.split('/').next() {
                Some("records" | "logs" | "parts") => id_in(&key),
                Some("files") => {
                    Some(records.get::<Upload>(&key).await?.map(|it| it.id).unwrap_or_default())
                }
                Some("steps") => {
                    steps.push(key);
                    continue;
                }
                _ => None,
            };
            expired.extend(
                id.is_some_and(|id| has_expired(id) && !unfinished.contains(&id)).then_some(key),
            );
        }
        records.delete(&expired).await?;

        let mut steps = self.read_steps(steps).await?;
        steps.sort_by_key(|(_, step)| Reverse(step.used_unix_ms));
        let mut totals = BTreeMap::<String, (usize, u64)>::new();
        for (key, step) in steps {
            let (count, bytes) = totals.entry(key.split('/').take(2).collect()).or_default();
            (*count, *bytes) = (*count + 1, *bytes + step.owned_bytes.unwrap_or(0));
            let kept_for =
                if key.starts_with(SUPERSEDED) { SWEEP_INTERVAL } else { KEEP_STEPS_FOR };
            let fits = *count <= MAX_CACHED_STEPS && *bytes <= MAX_CACHED_BYTES;
            if !fits || records.is_older(step.used_unix_ms, kept_for) {
                self.drop_step(key, &step).await?;
            }
        }
        Ok(())
    }

    async fn read_steps(&self, keys: Vec<String>) -> Result<Vec<(String, CachedStep)>> {
        let read = async |key: String| {
            self.shop.records.get(&key).await.map(|step| step.map(|step| (key, step)))
        };
        let reads = stream::iter(Vec::from_iter(keys.into_iter().map(read)));
        let steps: Vec<_> = reads.buffered(READS_AT_ONCE).try_collect().await?;
        Ok(steps.into_iter().flatten().collect())
    }

    /// The entry goes last, since nothing else leads to its image.
    async fn drop_step(&self, key: String, step: &CachedStep) -> Result<()> {
        let records = &self.shop.records;
        let is_unchanged = async || {
            let now = records.get::<CachedStep>(&key).await;
            now.map(|it| {
                it.is_some_and(|it| it.image == step.image && it.used_unix_ms == step.used_unix_ms)
            })
        };
        if step.owned_bytes.is_some() && is_unchanged().await? {
            self.shop.delete(&step.image, None).await?;
        }
        match is_unchanged().await? {
            true => records.delete(std::slice::from_ref(&key)).await,
            false => Ok(()),
        }
    }
}
