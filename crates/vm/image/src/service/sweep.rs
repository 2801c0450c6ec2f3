//! Removes what builds no longer need: old records, logs and uploads, the steps that do not fit the
//! cache, and whatever a dead host has left.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use futures::future::join_all;
use futures::{StreamExt, stream};
use roost_types::Result;

use super::Builds;
use crate::records::steps::{CachedStep, SUPERSEDED};
use crate::records::uploads::Upload;
use crate::records::{Phase, date_of, id_in};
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

    /// Begins to empty its scope's cache, but for the steps that builds under way are using. Images keep
    /// what they need of the others.
    pub async fn prune(&self) -> Result<()> {
        let (builds, keys) = (self.clone(), self.keys_of_steps().await?);
        // The other entries lead to images that have names, and cost nothing.
        self.threads
            .spawn(async move { builds.drop_steps(keys, |it| it.owned_bytes.is_some()).await });
        Ok(())
    }

    pub(super) async fn keys_of_steps(&self) -> Result<Vec<String>> {
        let (records, folder) = (&self.shop.records, self.scope.folder());
        let mut keys = records.list(&format!("steps/{folder}/")).await?;
        keys.extend(records.list(&format!("{SUPERSEDED}{folder}/")).await?);
        Ok(keys)
    }

    pub(super) async fn sweep(&self) -> Result<()> {
        let (records, mut expired, mut steps) = (&self.shop.records, Vec::new(), Vec::new());
        let has_expired = |id| records.is_older(date_of(id), KEEP_RECORDS_FOR);
        let mut silent = self.under_way().await?;
        silent.retain(|build| self.is_silent(build));
        join_all(Vec::from_iter(silent.iter().map(|build| self.watch(build)))).await;
        let mut unfinished = Vec::new();
        for id in records.untidy().await? {
            let tidied = match self.read_if(Some(id)).await? {
                Some(it) if it.phase.is_under_way() => None,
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

        let mut steps = self.read_steps(steps).await;
        steps.sort_by_key(|(_, step)| Reverse(step.used_unix_ms));
        let mut outcome = Ok(());
        let mut totals = BTreeMap::<String, (usize, u64)>::new();
        for (key, step) in steps {
            let (count, bytes) = totals.entry(key.split('/').take(2).collect()).or_default();
            (*count, *bytes) = (*count + 1, *bytes + step.owned_bytes.unwrap_or(0));
            let kept_for =
                if key.starts_with(SUPERSEDED) { SWEEP_INTERVAL } else { KEEP_STEPS_FOR };
            let fits = *count <= MAX_CACHED_STEPS && *bytes <= MAX_CACHED_BYTES;
            if !fits || step.is_dropped || records.is_older(step.used_unix_ms, kept_for) {
                let is_unused = |it: &CachedStep| it.used_unix_ms == step.used_unix_ms;
                let dropped = match self.drop_step(key.clone(), &is_unused).await {
                    Ok(true) => records.delete(&[key]).await,
                    other => other.map(drop),
                };
                outcome = outcome.and(dropped);
            }
        }
        outcome
    }

    /// One that cannot be read is left to the next sweep, and does not hold up the others.
    async fn read_steps(&self, keys: Vec<String>) -> Vec<(String, CachedStep)> {
        let read =
            async |key: String| self.shop.records.get(&key).await.ok()?.map(|step| (key, step));
        let reads = stream::iter(Vec::from_iter(keys.into_iter().map(read)));
        let steps: Vec<_> = reads.buffered(READS_AT_ONCE).collect().await;
        steps.into_iter().flatten().collect()
    }

    pub(super) async fn drop_steps(
        &self,
        keys: Vec<String>,
        is_meant: fn(&CachedStep) -> bool,
    ) -> Result<()> {
        let drops = Vec::from_iter(keys.into_iter().map(|key| self.drop_step(key, &is_meant)));
        let outcomes: Vec<_> = stream::iter(drops).buffer_unordered(READS_AT_ONCE).collect().await;
        outcomes.into_iter().try_for_each(|it| it.map(drop))
    }

    /// A build becomes a user by a conditional write too, so it is either spared or finds the step dropped.
    /// Says whether the entry now keeps nothing. Only the sweep deletes it, since no delete is conditional.
    async fn drop_step(
        &self,
        key: String,
        is_meant: &(dyn Fn(&CachedStep) -> bool + Sync),
    ) -> Result<bool> {
        let records = &self.shop.records;
        let (step, version) = records.get_with_version::<CachedStep>(&key).await?;
        let Some(step) = step.filter(is_meant) else { return Ok(false) };
        for &user in &step.users {
            if records.build(user).await?.is_some_and(|it| it.phase == Phase::Building) {
                return Ok(false);
            }
        }
        let step = CachedStep { is_dropped: true, ..step };
        if !records.swap(&key, version, &step).await? {
            return Ok(false);
        } else if step.owned_bytes.is_some() {
            self.shop.delete_hidden(&step.image).await?;
        }
        let (now, version) = records.get_with_version::<CachedStep>(&key).await?;
        match now.filter(|it| it.is_dropped && it.image == step.image) {
            Some(it) => records.swap(&key, version, &CachedStep { owned_bytes: None, ..it }).await,
            None => Ok(false),
        }
    }
}
