//! Seeing a build to its end: keeping its record alive, naming its image, and removing the rest.
//!
//! Only the bucket says how a build has ended, since its record is changed by conditional writes. A
//! host that was taken for dead finds its build failed, and stops. All that follows
//! [`Phase::Building`] can be done again, by any host.

use std::sync::Arc;

use anyhow::Context;
use futures::future::{pending, ready, try_join_all};
use futures::{FutureExt, StreamExt, stream};
use roost_fence::image::build_id_of;
use roost_node::{Node, ProjectLife};
use roost_types::{Code, Result};
use tokio::time::{sleep, timeout};
use uuid::Uuid;

use crate::build::start_of_hidden;
use crate::records::log::{Log, plain};
use crate::records::{BuildRecord, Failure, Order, Phase};
use crate::tuning::{
    BUILD_TIMEOUT, HEARTBEAT_INTERVAL, HEARTBEATS_AT_ONCE, LOG_INTERVAL, MAX_LINE_BYTES,
    SILENCE_LIMIT,
};
use crate::workshop::{Stored, Workshop, may_pass};

impl Workshop {
    /// Records a build, and gives it the last bid for each of its names.
    pub(crate) async fn record_order(
        &self,
        order: Order,
        project_life: Option<ProjectLife>,
    ) -> Result<BuildRecord> {
        let (mut id, updated_unix_ms) = (self.records.new_id(), self.records.now_unix_ms());
        if let Some(project) = &order.scope.project {
            id = Uuid::from_bytes(build_id_of(project, id.into_bytes()));
        }
        let (phase, log_ends, uploads) = (Phase::Waiting, Vec::new(), Vec::new());
        let record = BuildRecord {
            id,
            order,
            phase,
            updated_unix_ms,
            log_ends,
            uploads,
            checkpoint_of: None,
            has_bids: true,
            builder: None,
            project_life,
        };
        self.records.swap(&format!("records/{id}"), None, &record).await?;
        self.make_bids(&record).await.map(|()| record)
    }

    async fn make_bids(&self, build: &BuildRecord) -> Result<()> {
        let names = build.order.names();
        let bids = names.iter().map(|name| self.records.bid(name, build.id));
        try_join_all(Vec::from_iter(bids)).await.map(drop)
    }

    /// Begins [`Phase::Building`], and says whether this call did.
    pub(crate) async fn take_order(&self, waiting: &BuildRecord) -> Result<(BuildRecord, bool)> {
        self.records.put(&format!("untidy/{}", waiting.id), &()).await?;
        // A host of an older release may have taken the order.
        if !waiting.has_bids && waiting.phase == Phase::Waiting {
            self.make_bids(waiting).await?;
        }
        let take = |record: &mut BuildRecord| {
            let is_waiting = record.phase == Phase::Waiting;
            if is_waiting {
                let builder = self.node.as_ref().map(Node::builder_id);
                *record = BuildRecord {
                    phase: Phase::Building,
                    builder,
                    has_bids: true,
                    ..waiting.clone()
                };
            }
            is_waiting
        };
        self.records.update(waiting.id, take).await
    }

    /// Does the `work` of a build that this host has taken, and returns the build's last record.
    pub(crate) async fn supervise(
        self: &Arc<Self>,
        id: Uuid,
        log: &Log,
        work: impl Future<Output = anyhow::Result<Stored>>,
    ) -> Result<BuildRecord> {
        let late = || format!("it took over {} hours", BUILD_TIMEOUT.as_secs() / 3600);
        let stopped = || anyhow::anyhow!("it was stopped");
        let outcome = tokio::select! {
            outcome = timeout(BUILD_TIMEOUT, work) => outcome.ok().with_context(late),
            () = self.keep_alive(id, Some(log)) => Err(stopped()),
            () = self.keep_storing(id, log) => Err(stopped()),
        };
        let was_cut_short = outcome.is_err();
        let phase = match outcome.flatten() {
            Ok(hidden) => Phase::Naming(hidden.name),
            Err(error) => {
                let mut message = plain(&format!("{error:#}"), MAX_LINE_BYTES);
                let output = log.last_output();
                if !output.is_empty() {
                    message = format!("{message}: {output}");
                }
                Phase::Failed(Failure { message, step: log.step() })
            }
        };
        let end = |record: &mut BuildRecord| {
            let is_building = record.phase == Phase::Building;
            if is_building {
                (record.phase, record.log_ends) = (phase.clone(), log.ends());
            }
            is_building
        };
        let write_end = async {
            self.retried(|| log.store()).await?;
            self.retried(|| self.records.update(id, &end)).await
        };
        let record = self.conclude(self.kept_alive(id, write_end).await?.0).await?;
        // Work that was cut short may have writes on their way, so the sweep tidies once more.
        if !was_cut_short {
            self.records.delete(&[format!("untidy/{id}")]).await?;
        }
        Ok(record)
    }

    /// Writes a build's record until that says that the build has ended. No write waits for the one before
    /// it, since a call that an outage has swallowed may hang for long after the outage.
    async fn keep_alive(&self, id: Uuid, log: Option<&Log>) {
        let ticks = stream::repeat(HEARTBEAT_INTERVAL).then(sleep);
        let beats = ticks.map(|()| timeout(SILENCE_LIMIT, self.renew(id, log)));
        beats.buffer_unordered(HEARTBEATS_AT_ONCE).any(|goes_on| ready(goes_on == Ok(false))).await;
    }

    /// Does `work`, and keeps a build's record alive meanwhile.
    pub(super) async fn kept_alive<T>(&self, id: Uuid, work: impl Future<Output = T>) -> T {
        tokio::select! {
            done = work => done,
            never = self.keep_alive(id, None).then(|()| pending()) => never,
        }
    }

    /// Stores a build's log until its record says that the build has ended.
    async fn keep_storing(&self, id: Uuid, log: &Log) {
        loop {
            sleep(LOG_INTERVAL).await;
            if log.has_news() {
                // The lines are kept for the next time.
                let _ = log.store().await;
                if !self.renew(id, Some(log)).await {
                    return;
                }
            }
        }
    }

    /// Writes a build's record once, and says whether the build may go on.
    async fn renew(&self, id: Uuid, log: Option<&Log>) -> bool {
        let renew = |record: &mut BuildRecord| {
            record.builder = self.node.as_ref().map(Node::builder_id);
            log.inspect(|log| record.log_ends = log.ends());
            record.phase.is_under_way()
        };
        let renewed = self.records.update(id, renew).await;
        renewed.map_or_else(|error| error.code.is_retryable(), |(_, is_under_way)| is_under_way)
    }

    /// Does all that is left once a build is past [`Phase::Building`].
    pub(crate) async fn conclude(self: &Arc<Self>, mut record: BuildRecord) -> Result<BuildRecord> {
        if let Phase::Naming(hidden) = record.phase.clone() {
            let phase = tokio::select! {
                named = self.give_names(&record, &hidden) => match named {
                    Ok(()) => Some(Phase::Ready),
                    // An old image may be gone by now, so the new one must get its name in the end.
                    Err(error) if may_pass(&error) => {
                        return Err(error);
                    }
                    Err(error) => Some(Phase::failed(&error.message)),
                },
                () = self.keep_alive(record.id, None) => None,
            };
            // Before the build is seen to have ended, so that its client's next call counts the image once.
            self.kept_alive(record.id, self.release_room(&record)).await;
            let end = |record: &mut BuildRecord| {
                let phase = phase.clone().filter(|_| record.phase.is_under_way());
                phase.map(|phase| record.phase = phase).is_some()
            };
            record = self.retried(|| self.records.update(record.id, &end)).await?.0;
        } else {
            self.release_room(&record).await;
        }
        self.tidy(&record).await.map(|()| record)
    }

    /// Removes all that a build which has ended has left, but for its image and its cached steps.
    #[roost_types::boxed]
    pub(crate) async fn tidy(&self, build: &BuildRecord) -> Result<()> {
        assert!(!build.phase.is_under_way(), "a build needs its hidden images until it has ended");
        self.clear_scratch();
        self.retried(|| self.give_up_bids(build)).await?;
        for upload in &build.uploads {
            self.retried(|| self.records.delete_upload(&build.order.scope, upload)).await?;
        }
        if let Some((node, machine)) = self.node.as_ref().zip(build.checkpoint_of.as_ref()) {
            let delete = || node.delete_checkpoint(machine.into(), build.id.simple().to_string());
            match self.retried(delete).await {
                Err(error) if error.code != Code::NotFound => return Err(error),
                _ => {}
            }
        }
        self.retried(|| self.delete_uncached(build.id)).await
    }

    /// A hidden image's packs stay for as long as its forks read them.
    #[roost_types::boxed]
    pub(crate) async fn delete_uncached(&self, build: Uuid) -> Result<()> {
        for name in self.fence.image_names(&start_of_hidden(build)).await?.into_keys() {
            match self.find_sound(&name).await?.and_then(|stored| stored.image.title) {
                Some(key) if self.is_cached(&key, &name).await? => {}
                _ => self.delete_hidden(&name).await?,
            }
        }
        Ok(())
    }
}
