//! Volumes: making and deleting them, and the one machine at a time that may write each.
//!
//! A volume's record names a holder, and the volume is attached exactly while that machine lives.
//! So deleting a machine detaches its volume with no second write that could be lost.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use roost_fence::claim::Contended;
use roost_fence::gc::garbage;
use roost_fence::index::{BirthOutcome, Intent};
use roost_fence::log::{Fenced, Log, Tail, Writer};
use roost_fence::record::{Holder, Machine, RequestId, State, Volume};
use roost_fence::tuning::CLAIM_ATTEMPTS;
use roost_store::Class;
use roost_types::{Code, Epoch, Error, Instant, Kind, LogName, Name, Result, Settings, Value};

use crate::calls::RouteError;
use crate::local::LocalIncarnation;
use crate::replica::{name_taken, not_found};
use crate::{Node, REQUEST_DEADLINE};

/// How long a machine that has reserved a volume is given to be born, before a rival prevents that.
const BIRTH_TAKES: Duration = Duration::from_millis(600);

/// A volume, as the API shows it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VolumeInfo {
    /// Its name.
    pub name: Name,
    /// Its size.
    pub size_mib: u32,
    /// The machine that it is attached to.
    pub machine: Option<Name>,
}

impl Node {
    /// Makes an empty volume.
    pub async fn create_volume(
        &self,
        name: Name,
        size_mib: u32,
        idempotency_key: Option<&str>,
    ) -> Result<VolumeInfo> {
        Settings::validate_size("size_mib", size_mib, Settings::DISK_MIB)?;
        let request = self.request_id(idempotency_key, &("volume", &name, size_mib));
        let (local, log) = (self.local(), LogName::volume(&name));
        let deadline = local.env.now() + REQUEST_DEADLINE;
        self.see_through(local.clone().create_volume(log, size_mib, request, deadline)).await?;
        Ok(VolumeInfo { name, size_mib, machine: None })
    }

    /// A volume, as the bucket has it.
    pub async fn volume(&self, name: &Name) -> Result<VolumeInfo> {
        let (local, log) = (self.local(), LogName::volume(name));
        let deadline = local.env.now() + REQUEST_DEADLINE;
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
        Ok(VolumeInfo { name: name.clone(), size_mib: volume.size_mib, machine })
    }

    /// Up to `limit` volumes by name, from this host's replica.
    pub async fn volumes(&self, after: Option<&Name>, limit: usize) -> Vec<VolumeInfo> {
        let rows = self.host.gossip.list(Kind::Volume, after, limit);
        let gossip = self.host.gossip.clone();
        let mut holders = self.env().offload(move || holders(&gossip)).await;
        let volumes = rows.into_iter().filter_map(|row| match row.value {
            Value::Volume { size_mib } => {
                let machine = holders.remove(&row.key.name);
                Some(VolumeInfo { name: row.key.name, size_mib, machine })
            }
            _ => None,
        });
        volumes.collect()
    }

    /// Deletes a volume that is not attached.
    pub async fn delete_volume(&self, name: &Name) -> Result<()> {
        let local = self.local();
        let deadline = local.env.now() + REQUEST_DEADLINE;
        let log = LogName::volume(name);
        let deleted = self.see_through(local.clone().delete_volume(log.clone(), deadline)).await;
        self.or_delete_damaged(deleted, log, deadline).await
    }
}

/// Which machine has which volume, going by the replica.
pub(crate) fn holders(gossip: &roost_gossip::Gossip) -> BTreeMap<Name, Name> {
    let holding =
        |row: roost_types::Row| Some((row.machine()?.settings.volume.clone()?, row.key.name));
    super::status::machine_rows(gossip, None).filter_map(holding).collect()
}

impl From<Contended> for RouteError {
    fn from(contended: Contended) -> Self {
        Self::Later(contended.into())
    }
}

impl LocalIncarnation {
    /// Refuses to act on a tail that may have been read after the caller gave up: the volume may
    /// have been through a whole life since. A write aimed before then can only be refused.
    fn is_in_time(&self, deadline: Instant) -> Result<()> {
        let late = || Code::Unavailable.because("the bucket was too slow");
        (self.env.now() < deadline).then_some(()).ok_or_else(late)
    }

    async fn create_volume(
        self: Arc<Self>,
        log: LogName,
        size_mib: u32,
        request: RequestId,
        deadline: Instant,
    ) -> Result<()> {
        let (log, class) = (self.fence.log(log), Class::Waiting);
        log.retry_claim(|| async {
            let last = log.tail(class).await?.map(|tail| tail.record);
            if let Some(last) = &last
                && let Some(existing) = last.volume()
            {
                self.replica.observe(log.name(), last);
                let is_repeat = existing.request == request;
                return if is_repeat { Ok(Ok(())) } else { Err(name_taken(log.name())) };
            }
            self.is_in_time(deadline)?;
            let data = Default::default();
            let volume = |birth| Volume { birth, request, size_mib, holder: None, data, writes: 0 };
            let state = |birth| State::Volume(Box::new(volume(birth)));
            let claimed = log.claim_for_birth(last.as_ref(), state, class).await?;
            Ok(claimed.map(|writer| self.gossip().publish(writer.last().row(log.name()))))
        })
        .await
    }

    async fn delete_volume(self: Arc<Self>, log: LogName, deadline: Instant) -> Result<()> {
        let log = self.fence.log(log);
        log.retry_claim(|| async {
            let (tail, volume) = self.unattached(&log).await?;
            self.is_in_time(deadline)?;
            if let Ok(writer) = log.claim_for_deletion(&tail.record, Class::Waiting).await? {
                self.gossip().publish(writer.last().row(log.name()));
                self.collect_deleted(log.name().clone(), volume.birth.position);
                return Ok(Ok(()));
            }
            // The tombstone may have landed, and the name been used again before that was confirmed.
            let now = log
                .tail(Class::Waiting)
                .await
                .map_err(|e| Error::from(e).after_possible_effect())?;
            if now.and_then(|now| now.record.birth()) != Some(volume.birth) {
                return Err(Code::Interrupted.because(format!("{} changed meanwhile", log.name())));
            }
            Ok(Err(Fenced))
        })
        .await
    }

    /// Reserves a volume for a machine that is about to be born in `epoch`.
    pub async fn reserve_volume(
        &self,
        name: &Name,
        holder: Holder,
        epoch: Epoch,
    ) -> Result<Writer, RouteError> {
        let log = self.fence.log(LogName::volume(name));
        log.retry_claim(|| async {
            let (tail, volume) = self.unattached(&log).await.map_err(RouteError::from)?;
            log.check_packs(&tail, volume.data.packs(), Class::Waiting).await?;
            let volume = Volume { holder: Some(holder.clone()), ..volume };
            Ok(self.seize(&log, &tail, volume, epoch, Class::Waiting).await)
        })
        .await
    }

    /// Fences the volume of `machine`, for its owner in `epoch`.
    pub async fn claim_volume(
        &self,
        name: &Name,
        machine: &Machine,
        epoch: Epoch,
        class: Class,
    ) -> Result<Writer, RouteError> {
        let log = self.fence.log(LogName::volume(name));
        log.retry_claim(|| async {
            let missing = || log.incomplete("its log is missing".into());
            let tail = log.tail(class).await?.ok_or_else(missing)?;
            let is_ours = |volume: &&Volume| {
                volume.holder.as_ref().is_some_and(|holder| holder.birth == machine.birth)
                    && tail.record.epoch <= epoch
            };
            let Some(volume) = tail.record.volume().filter(is_ours) else {
                return Err(Contended(log.name().clone()).into());
            };
            machine.check_volume(volume).map_err(|evidence| log.incomplete(evidence))?;
            log.check_packs(&tail, volume.data.packs(), class).await?;
            Ok(self.seize(&log, &tail, volume.clone(), epoch, class).await)
        })
        .await
    }

    async fn seize(
        &self,
        log: &Log,
        tail: &Tail,
        volume: Volume,
        epoch: Epoch,
        class: Class,
    ) -> Result<Writer, Fenced> {
        let state = State::Volume(Box::new(volume));
        let writer = log.claim(Some(&tail.record), epoch, state, class).await?;
        self.host.delete_queue.discard(garbage(log.name(), writer.last(), &tail.objects));
        Ok(writer)
    }

    /// The volume's tail, once it is certain that its holder, if any, can never write to it again.
    async fn unattached(&self, log: &Log) -> Result<(Tail, Volume)> {
        let class = Class::Waiting;
        let mut pending = None;
        for _ in 0..CLAIM_ATTEMPTS {
            let tail = log.tail(class).await?.ok_or_else(|| not_found(log.name()))?;
            let volume = tail.record.volume().ok_or_else(|| not_found(log.name()))?.clone();
            let Some(Holder { machine, birth }) = volume.holder.clone() else {
                return Ok((tail, volume));
            };
            let holder = LogName::machine(&machine);
            match self.fence.outcome_of(holder.clone(), birth, class).await? {
                BirthOutcome::Over(_) => return Ok((tail, volume)),
                BirthOutcome::Alive(_) => {
                    let why = format!("{} is attached to {holder}", log.name());
                    return Err(Code::VolumeAttached.because(why));
                }
                BirthOutcome::Pending if pending.replace(birth) == Some(birth) => {
                    self.fence
                        .abort_birth(&Intent { log: holder, position: birth.position }, class)
                        .await?;
                }
                BirthOutcome::Pending => self.env.sleep(self.env.jitter(BIRTH_TAKES)).await,
            }
        }
        Err(Contended(log.name().clone()).into())
    }
}
