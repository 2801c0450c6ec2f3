//! Deleting a machine, volume, image or token whose log is damaged. No host can own such a thing, so
//! the host that was asked does it.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use roost_fence::damage::Remains;
use roost_fence::index::BirthOutcome;
use roost_fence::lease::LeaseState;
use roost_fence::record::Record;
use roost_store::Class;
use roost_types::{Code, Epoch, IncarnationId, Instant, Kind, LogName, Name, Result};

use crate::calls::{Answer, Call};
use crate::local::LocalIncarnation;
use crate::routing::RouteError;

const CLASS: Class = Class::Waiting;
const HOSTS_ASKED_AT_ONCE: usize = 32;

impl LocalIncarnation {
    /// Finishes a delete that has had this `outcome`, if that says that the log is damaged.
    pub async fn or_delete_damaged(
        self: &Arc<Self>,
        outcome: Result<()>,
        log: LogName,
        deadline: Instant,
    ) -> Result<()> {
        match outcome {
            Err(error) if error.code == Code::Damaged => {
                self.delete_damaged(log, deadline).await.map(drop)
            }
            outcome => outcome,
        }
    }

    /// Deletes what lives at a damaged `log`, and returns an epoch that it never passed.
    pub async fn delete_damaged(
        self: &Arc<Self>,
        log: LogName,
        deadline: Instant,
    ) -> Result<Epoch> {
        let deleted = self.see_through(self.clone().write_tombstone(log, deadline));
        let late = |_| Code::Interrupted.because("the bucket did not answer in time");
        self.env.timeout_at(deadline, deleted).await.map_err(late)?
    }

    async fn write_tombstone(self: Arc<Self>, name: LogName, deadline: Instant) -> Result<Epoch> {
        let changed = || Code::Interrupted.because(format!("{name} changed meanwhile"));
        let log = self.fence.log(name.clone());
        let remains = log.remains(CLASS).await?.ok_or_else(changed)?;
        match name.kind {
            Kind::Machine => self.check_nobody_answers(&name.name, &remains, deadline).await?,
            Kind::Volume => self.check_unattached(&name, &remains).await?,
            Kind::Token | Kind::Image => {}
        }
        let tombstone = log.delete_damaged(&remains, CLASS).await?.map_err(|_| changed())?;
        tracing::warn!(log = %name, "deleted a damaged log");
        self.gossip().publish(tombstone.row(&name));
        self.collect_deleted(name.clone(), remains.birth().position);
        Ok(tombstone.epoch)
    }

    /// The lost entry may have named any host as the owner, so each one that has a lease is asked.
    async fn check_nobody_answers(
        self: &Arc<Self>,
        name: &Name,
        remains: &Remains,
        deadline: Instant,
    ) -> Result<()> {
        let mut incarnations = self.lease_holders().await?;
        let machine = remains.readable.as_ref().and_then(Record::machine);
        incarnations.extend(machine.and_then(|machine| Some(machine.owner.as_ref()?.id)));
        let checks =
            incarnations.into_iter().map(|local| self.check_not_held(local, name, deadline));
        stream::iter(Vec::from_iter(checks)).buffered(HOSTS_ASKED_AT_ONCE).try_collect().await
    }

    async fn check_not_held(
        self: &Arc<Self>,
        incarnation: IncarnationId,
        name: &Name,
        deadline: Instant,
    ) -> Result<()> {
        let lease = self.fence.read_lease(incarnation, CLASS).await?.map(|lease| lease.record);
        let Some(lease) = lease.filter(|lease| lease.state != LeaseState::Ended) else {
            return Ok(());
        };
        let answer: Result<Answer, RouteError> =
            self.call_on(&lease.incarnation, Call::Status { name: name.clone() }, deadline).await;
        match answer {
            Ok(Answer::NotHere) => return Ok(()),
            // The caller's next try goes to this owner, which can delete it in the usual way.
            Ok(Answer::Report(report)) => self.gossip().learn(report.row),
            _ => self.suspect(incarnation),
        }
        let why =
            format!("host {} may still be answering for machine {name}", lease.incarnation.host);
        Err(Code::Unavailable.because(why))
    }

    /// The lost entry may have named another holder, so the replica is consulted too. If that lags, the
    /// fence still refuses the holder's writes.
    async fn check_unattached(&self, volume: &LogName, remains: &Remains) -> Result<()> {
        let gossip = self.gossip().clone();
        let mut holders = self.env.offload(move || crate::api::volumes::holders(&gossip)).await;
        let mut holder = holders.remove(&volume.name);
        if let Some(last) = remains.readable.as_ref().and_then(|it| it.volume()?.holder.as_ref()) {
            let machine = LogName::machine(&last.machine);
            match self.fence.outcome_of(machine, last.birth, CLASS).await {
                Ok(BirthOutcome::Over(_) | BirthOutcome::Pending) => {}
                Err(error) if !error.is_damage() => return Err(error.into()),
                Ok(BirthOutcome::Alive(_)) | Err(_) => holder = Some(last.machine.clone()),
            }
        }
        let attached =
            |to| Code::VolumeAttached.because(format!("{volume} is attached to machine {to}"));
        holder.map(attached).map_or(Ok(()), Err)
    }
}
