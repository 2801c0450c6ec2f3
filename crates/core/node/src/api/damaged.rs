//! Deleting a machine, volume, image or token whose log is damaged. No host can own such a thing,
//! so the host that was asked does it.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use roost_fence::damage::Remains;
use roost_fence::index::BirthOutcome;
use roost_fence::lease::LeaseState;
use roost_fence::record::Record;
use roost_store::Class;
use roost_types::{Code, Epoch, IncarnationId, Instant, Kind, LogName, Name, Result};

use super::Node;
use crate::calls::{Answer, Call};
use crate::gc::collect_deleted;
use crate::handler::call_on;
use crate::local::LocalIncarnation;
use crate::tuning::routing::FAN_OUT;

#[roost_types::boxed]
impl Node {
    /// Returns the `outcome` of an ordinary delete, unless that failed because `log` is damaged.
    pub(super) async fn or_delete_damaged(
        &self,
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
    pub(super) async fn delete_damaged(&self, log: LogName, deadline: Instant) -> Result<Epoch> {
        self.see_through(write_tombstone(self.local(), log, deadline)).await
    }
}

#[roost_types::boxed]
async fn write_tombstone(
    local: Arc<LocalIncarnation>,
    name: LogName,
    deadline: Instant,
) -> Result<Epoch> {
    let changed = || Code::Interrupted.because(format!("{name} changed meanwhile"));
    let log = local.fence.log(name.clone());
    let known = local.gossip().get(&name).filter(|_| name.kind == Kind::Machine);
    let remains = match (log.remains(Class::Waiting).await?, &known) {
        (None, Some(row)) => log.remains_before(row, Class::Waiting).await?,
        (remains, _) => remains,
    };
    let remains = remains.ok_or_else(changed)?;
    super::volumes::check_in_time(&local.env, deadline)?;
    match name.kind {
        Kind::Machine => check_nobody_answers(&local, &name.name, &remains, deadline).await?,
        Kind::Volume => check_unattached(&local, &name, &remains).await?,
        Kind::Token | Kind::Image => {}
    }
    let tombstone = log.delete_damaged(&remains, Class::Waiting).await?.map_err(|_| changed())?;
    tracing::warn!(log = %name, "deleted a damaged log");
    let row = tombstone.row(&name);
    let lost = known.filter(|known| known.stamp >= row.stamp);
    let lost_stamp = lost.as_ref().map(|row| row.stamp);
    match lost {
        Some(lost) => local.replica.overrule(lost, row.value),
        None => local.gossip().publish(row),
    }
    collect_deleted(&local.env, &local.fence, name.clone(), remains.birth().position);
    // The name's next creator may not have the lost row. Wherever that is still kept, it would then
    // be ahead of a sound log, and make it look damaged.
    if let Err(error) = log.pad_past(Some(&tombstone), lost_stamp, Class::Waiting).await {
        tracing::warn!(log = %name, %error, "cannot move a deleted log past its lost entries");
    }
    Ok(tombstone.epoch)
}

/// The lost entry may have named any host as the owner, so each one that has a lease is asked.
async fn check_nobody_answers(
    local: &Arc<LocalIncarnation>,
    name: &Name,
    remains: &Remains,
    deadline: Instant,
) -> Result<()> {
    let mut incarnations = local.membership.lease_holders().await?;
    let machine = remains.readable.as_ref().and_then(Record::machine);
    incarnations.extend(machine.and_then(|machine| Some(machine.owner.as_ref()?.id)));
    let checks = incarnations.into_iter().map(|id| check_not_held(local, id, name, deadline));
    stream::iter(Vec::from_iter(checks)).buffered(FAN_OUT).try_collect().await
}

async fn check_not_held(
    local: &Arc<LocalIncarnation>,
    incarnation: IncarnationId,
    name: &Name,
    deadline: Instant,
) -> Result<()> {
    let lease =
        local.fence.read_lease(incarnation, Class::Waiting).await?.map(|lease| lease.record);
    let Some(lease) = lease.filter(|lease| lease.state != LeaseState::Ended) else {
        return Ok(());
    };
    let answer =
        call_on(local, &lease.incarnation, Call::Status { name: name.clone() }, deadline).await;
    match answer {
        Ok(Answer::NotHere) => return Ok(()),
        // The caller's next try goes to this owner, which can delete it in the usual way.
        Ok(Answer::Report(report)) => local.gossip().learn(report.row),
        _ => local.detector.suspect(incarnation),
    }
    let why = format!("host {} may still be answering for machine {name}", lease.incarnation.host);
    Err(Code::Unavailable.because(why))
}

/// The lost entry may have named another holder, so the replica is consulted too. If that lags, the
/// fence still refuses the holder's writes.
async fn check_unattached(
    local: &LocalIncarnation,
    volume: &LogName,
    remains: &Remains,
) -> Result<()> {
    let mut holder = local.gossip().holders(&volume.name).pop();
    if let Some(last) = remains.readable.as_ref().and_then(|it| it.volume()?.holder.as_ref()) {
        let machine = LogName::machine(&last.machine);
        match local.fence.outcome_of(machine, last.birth, Class::Waiting).await {
            Ok(BirthOutcome::Over(_) | BirthOutcome::Pending) => {}
            Err(error) if !error.is_damage() => return Err(error.into()),
            Ok(BirthOutcome::Alive(_)) | Err(_) => holder = Some(last.machine.clone()),
        }
    }
    let attached =
        |to| Code::VolumeAttached.because(format!("{volume} is attached to machine {to}"));
    holder.map(attached).map_or(Ok(()), Err)
}
