//! Volumes: making and deleting them, and the one machine at a time that may write each.
//!
//! A volume's record names a holder, and the volume is attached exactly while that machine lives.
//! So deleting a machine detaches its volume with no second write that could be lost.

use std::sync::Arc;

use futures::future::{join_all, try_join_all};
use roost_fence::log::Fenced;
use roost_fence::project::ProjectLife;
use roost_fence::record::{Birth, RequestId, State, Volume};
use roost_store::Class;
use roost_types::{
    Code, Env, Epoch, Error, Instant, Kind, LogName, Name, Position, Result, Row, Settings, Value,
};

use super::Node;
use crate::gc::collect_deleted;
use crate::local::LocalIncarnation;
use crate::replica::{is_lost, name_taken, not_found};

/// A volume, as the API shows it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VolumeInfo {
    /// Its name.
    pub name: Name,
    /// Its size.
    pub size_mib: u32,
    /// The machine that it is attached to.
    pub machine: Option<Name>,
    /// In a list, the stamp of its row. Any later volume of its name is born past that.
    pub stamp: Option<Position>,
}

#[roost_types::boxed]
impl Node {
    /// Makes an empty volume.
    pub async fn create_volume(
        &self,
        name: Name,
        size_mib: u32,
        idempotency_key: Option<&str>,
    ) -> Result<VolumeInfo> {
        Settings::validate_size("size_mib", size_mib, Settings::DISK_MIB)?;
        name.validate_unqualified()?;
        let request = self.request_id(idempotency_key, &("volume", &name, size_mib));
        let (stored, deadline) = (self.stored_name(&name)?, self.deadline());
        let (local, log) = (self.local(), LogName::volume(&stored));
        let call = self.project.as_ref().map_or(0, |_| self.env().random() as u32);
        let create = |life| {
            Box::pin(self.see_through(create_volume(
                local,
                log,
                life,
                size_mib,
                (request, call),
                deadline,
            )))
        };
        let want = (Kind::Volume, std::slice::from_ref(&stored), size_mib);
        self.within_quotas(self.project(), want, call, create, |()| true).await?;
        self.show_volume(&stored, None, deadline).await;
        Ok(VolumeInfo { name, size_mib, machine: None, stamp: None })
    }

    /// A volume, as the bucket has it.
    pub async fn volume(&self, name: &Name) -> Result<VolumeInfo> {
        let (local, log) = (self.local(), LogName::volume(&self.stored_name(name)?));
        let deadline = self.deadline();
        let record = local.replica.look_up(&log, deadline).await?;
        let volume = record.volume().ok_or_else(|| not_found(&log))?;
        let mut machine = None;
        if let Some(holder) = &volume.holder {
            match local.replica.look_up(&LogName::machine(&holder.machine), deadline).await {
                Ok(found) if found.birth() == Some(holder.birth) => {
                    machine = Some(holder.machine.clone())
                }
                Err(error) if error.code != Code::NotFound => return Err(error),
                _ => {}
            }
        }
        Ok(VolumeInfo { name: name.clone(), size_mib: volume.size_mib, machine, stamp: None })
    }

    /// Up to `limit` volumes by name, from this host's replica. The bucket is asked only about a
    /// volume that several machines name there, of which all but one are gone.
    pub async fn volumes(&self, after: Option<&Name>, limit: usize) -> Result<Vec<VolumeInfo>> {
        self.until_lists_are_open().await?;
        let gossip = &self.host.gossip;
        let describe = |row: Row| async move {
            let Value::Volume { size_mib } = row.value else { return Ok(None) };
            let (mut holders, name) = (gossip.holders(row.name()), self.shown_name(row.name()));
            let mut machine = holders.pop();
            if !holders.is_empty() {
                machine = match self.volume(&name).await {
                    Err(error) if error.code == Code::NotFound => None,
                    volume => volume?.machine,
                };
            }
            Ok::<_, Error>(Some(VolumeInfo { name, size_mib, machine, stamp: Some(row.stamp) }))
        };
        let volumes =
            try_join_all(self.rows_in_space(Kind::Volume, after, limit).into_iter().map(describe));
        Ok(volumes.await?.into_iter().flatten().collect())
    }

    /// Brings the replica up to a call that has just left `volume` with `holder`, or with none. The
    /// call succeeded whatever becomes of this, and nothing is read unless the replica lags.
    pub(super) async fn show_volume(
        &self,
        volume: &Name,
        holder: Option<&Name>,
        deadline: Instant,
    ) {
        let (gossip, log) = (&self.host.gossip, LogName::volume(volume));
        let former = gossip.holders(volume).into_iter().filter(|it| Some(it) != holder);
        let mut stale = Vec::from_iter(former.map(|machine| LogName::machine(&machine)));
        if gossip.get(&log).is_none_or(|row| row.value == Value::Gone) {
            stale.push(log);
        }
        join_all(stale.iter().map(|log| self.host.replica.read(log, deadline))).await;
    }

    /// Deletes a volume that is not attached.
    pub async fn delete_volume(&self, name: &Name) -> Result<()> {
        let local = self.local();
        let deadline = self.deadline();
        let log = LogName::volume(&self.stored_name(name)?);
        let deleted = self.see_through(delete_volume(local, log.clone(), None, deadline)).await;
        self.or_delete_damaged(deleted, log, deadline).await
    }

    /// The same, but only the volume that a list gave with this `stamp`.
    pub async fn delete_listed_volume(&self, name: &Name, stamp: Position) -> Result<()> {
        let (log, deadline) = (LogName::volume(&self.stored_name(name)?), self.deadline());
        let deleting = delete_volume(self.local(), log.clone(), Some(stamp), deadline);
        let deleted = self.see_through(deleting).await;
        // A damaged log may not say when it was born.
        if self.host.gossip.get(&log).is_none_or(|row| row.stamp != stamp) {
            return deleted;
        }
        self.or_delete_damaged(deleted, log, deadline).await
    }
}

/// Refuses to act on a tail that may have been read after the caller gave up: the name may have
/// been through a whole life since. A write aimed before then can only be refused.
pub(super) fn check_in_time(env: &Env, deadline: Instant) -> Result<()> {
    let late = || Code::Unavailable.because("the bucket was too slow");
    (env.now() < deadline).then_some(()).ok_or_else(late)
}

async fn create_volume(
    local: Arc<LocalIncarnation>,
    log: LogName,
    project_life: Option<ProjectLife>,
    size_mib: u32,
    (request, call): (RequestId, u32),
    deadline: Instant,
) -> Result<()> {
    let (log, class) = (local.fence.log(log), Class::Waiting);
    log.retry_claim(|| async {
        let stamp = local.gossip().get(log.name()).map(|row| row.stamp);
        let last = local.replica.settled_tail(&log).await?.map(|tail| tail.record);
        if let Some(last) = &last
            && let Some(existing) = last.volume()
        {
            local.replica.observe(log.name(), last);
            let is_repeat = existing.request == request;
            return if is_repeat { Ok(Ok(())) } else { Err(name_taken(log.name())) };
        }
        if let Err(fenced) = log.pad_past(last.as_ref(), stamp, class).await? {
            return Ok(Err(fenced));
        }
        check_in_time(&local.env, deadline)?;
        let data = Default::default();
        let volume = |birth| Volume::new(birth, request, size_mib, None, data, 0);
        let state = |birth| State::Volume(Box::new(volume(birth)));
        let birth = log.announce_birth(last.as_ref(), class).await?;
        let birth = Birth::for_call(birth.position, call, birth.nonce);
        if let Some(project) = log.name().name.project() {
            local.host.project_checks.keep(&local.fence, &project, project_life).await?;
        }
        let claimed = log.claim(last.as_ref(), Epoch::default(), state(birth), class).await;
        Ok(claimed.map(|writer| local.gossip().publish(writer.last().row(log.name()))))
    })
    .await
}

async fn delete_volume(
    local: Arc<LocalIncarnation>,
    log: LogName,
    born_by: Option<Position>,
    deadline: Instant,
) -> Result<()> {
    let log = local.fence.log(log);
    log.retry_claim(|| async {
        let known = local.gossip().get(log.name());
        let (tail, volume) = local.machines.unattached(&log).await?;
        if born_by.is_some_and(|stamp| volume.birth.position > stamp) {
            return Err(super::replaced(log.name()));
        }
        check_in_time(&local.env, deadline)?;
        if let Ok(writer) = log.claim_for_deletion(&tail.record, Class::Waiting).await? {
            let row = writer.last().row(log.name());
            match known.filter(|known| is_lost(known, &row)) {
                Some(lost) => local.replica.overrule(lost, row.value),
                None => local.gossip().publish(row),
            }
            collect_deleted(&local.env, &local.fence, log.name().clone(), volume.birth.position);
            return Ok(Ok(()));
        }
        // The tombstone may have landed, and the name been used again before that was
        // confirmed.
        let now =
            log.tail(Class::Waiting).await.map_err(|e| Error::from(e).after_possible_effect())?;
        if now.and_then(|now| now.record.birth()) != Some(volume.birth) {
            return Err(Code::Interrupted.because(format!("{} changed meanwhile", log.name())));
        }
        Ok(Err(Fenced))
    })
    .await
}
