//! Ending the builds whose hosts have fallen silent.
//!
//! An old record proves nothing by itself, since nobody can write one while the bucket is away. So a
//! build fails only if its host's lease has ended too, or if another host has watched the record stand
//! still while its own writes were landing.

use roost_types::Result;
use tokio::time::{sleep, timeout};

use super::Builds;
use crate::records::{BuildRecord, Phase};
use crate::tuning::{LOG_INTERVAL, SILENCE_LIMIT, SLOW_LOOK, SUSPECT_AFTER};

impl Builds {
    pub(super) fn is_silent(&self, build: &BuildRecord) -> bool {
        build.phase.is_under_way()
            && self.shop.records.is_older(build.updated_unix_ms, SUSPECT_AFTER)
    }

    /// Takes a silent build over, or begins to watch it. Returns its record.
    pub(super) async fn attend_to(&self, build: BuildRecord) -> Result<BuildRecord> {
        let builder = self.shop.node.as_ref().zip(build.builder);
        let has_lost_its_host = builder.is_some_and(|(node, it)| node.has_builder_ended(it))
            && self.shop.records.is_older(build.updated_unix_ms, SILENCE_LIMIT);
        if has_lost_its_host || build.phase != Phase::Building {
            return self.take_over(&build).await;
        }
        if self.watched.lock().insert(build.id) {
            let (builds, build) = (self.clone(), build.clone());
            self.threads.spawn(async move {
                builds.watch(&build).await;
                builds.watched.lock().remove(&build.id);
            });
        }
        Ok(build)
    }

    /// Fails a silent build if it stays so. If the bucket falters, the next reader watches afresh.
    pub(super) async fn watch(&self, seen: &BuildRecord) {
        let records = &self.shop.records;
        for _ in 0..(SILENCE_LIMIT - SUSPECT_AFTER).as_millis() / LOG_INTERVAL.as_millis() {
            let look = async {
                records.put(&format!("untidy/{}", seen.id), &()).await?;
                records.build(seen.id).await
            };
            match tokio::join!(timeout(SLOW_LOOK, look), sleep(LOG_INTERVAL)).0 {
                Ok(Ok(Some(now))) if now.updated_unix_ms == seen.updated_unix_ms => {}
                _ => return,
            }
        }
        if let Ok(Err(error)) = timeout(SLOW_LOOK, self.take_over(seen)).await {
            tracing::debug!(build = %seen.id, %error, "cannot end a build that has lost its host");
        }
    }

    /// Sees a build to its end, unless its record has been written since it was `seen`.
    async fn take_over(&self, seen: &BuildRecord) -> Result<BuildRecord> {
        let take = |build: &mut BuildRecord| {
            let is_same =
                (build.updated_unix_ms, &build.phase) == (seen.updated_unix_ms, &seen.phase);
            if is_same && build.phase == Phase::Building {
                build.phase = Phase::failed("the host that was making it has stopped; try again");
            }
            is_same
        };
        let (build, is_ours) = self.shop.records.update(seen.id, take).await?;
        if is_ours {
            let (shop, build) = (self.shop.clone(), build.clone());
            self.threads.spawn(async move { shop.conclude(build).await });
        }
        Ok(build)
    }
}
