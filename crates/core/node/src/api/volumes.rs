//! Volumes: making and deleting them, and the one machine at a time that may write each.
//!
//! A volume's record names a holder, and the volume is attached exactly while that machine lives.
//! So deleting a machine detaches its volume with no second write that could be lost.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use roost_fence::collect::garbage;
use roost_fence::index::{Fate, Intent};
use roost_fence::log::{Log, Tail, Writer};
use roost_fence::record::{Birth, Holder, Machine, Record, RequestId, State, Tombstone, Volume};
use roost_store::Class;
use roost_types::{Code, Epoch, Error, Instant, Kind, LogName, Name, Result, Settings, Value};

use crate::api::create::name_taken;
use crate::local::LocalIncarnation;
use crate::routing::{RouteError, not_found};
use crate::{Node, REQUEST_DEADLINE};

const CLAIM_ATTEMPTS: usize = 8;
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
        local.see_through(local.clone().create_volume(log, size_mib, request, deadline)).await?;
        Ok(VolumeInfo { name, size_mib, machine: None })
    }

    /// A volume, as the bucket has it.
    pub async fn volume(&self, name: &Name) -> Result<VolumeInfo> {
        let (local, log) = (self.local(), LogName::volume(name));
        let deadline = local.env.now() + REQUEST_DEADLINE;
        let record = local.look_up(&log, deadline).await?;
        let volume = record.volume().ok_or_else(|| not_found(&log))?;
        let mut machine = None;
        if let Some(holder) = &volume.holder {
            match local.look_up(&LogName::machine(&holder.machine), deadline).await {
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
        let deleted = local.see_through(local.clone().delete_volume(log.clone(), deadline)).await;
        local.or_delete_damaged(deleted, log, deadline).await
    }
}

/// Which machine has which volume, going by the replica.
pub(crate) fn holders(gossip: &roost_gossip::Gossip) -> BTreeMap<Name, Name> {
    let holding =
        |row: roost_types::Row| Some((row.machine()?.settings.volume.clone()?, row.key.name));
    crate::api::machine_rows(gossip, None).filter_map(holding).collect()
}

fn contended(log: &Log) -> Error {
    Code::Unavailable.because(format!("{} is contended", log.name()))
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
        for _ in 0..CLAIM_ATTEMPTS {
            let last = log.tail(class).await?.map(|tail| tail.record);
            if let Some((last, existing)) =
                last.as_ref().and_then(|last| Some((last, last.volume()?)))
            {
                self.observe(log.name(), last);
                return if existing.request == request {
                    Ok(())
                } else {
                    Err(name_taken(log.name()))
                };
            }
            self.is_in_time(deadline)?;
            let position = last.as_ref().map(Record::next).unwrap_or_default();
            self.fence.mark(&Intent { log: log.name().clone(), position }, class).await?;
            let birth = Birth { position, nonce: self.env.random() };
            let data = Default::default();
            let volume = Volume { birth, request, size_mib, holder: None, data, writes: 0 };
            let state = State::Volume(Box::new(volume));
            if let Ok(writer) = log.claim(last.as_ref(), Epoch::default(), state, class).await {
                self.gossip().publish(writer.last().row(log.name()));
                return Ok(());
            }
        }
        Err(contended(&log))
    }

    async fn delete_volume(self: Arc<Self>, log: LogName, deadline: Instant) -> Result<()> {
        let log = self.fence.log(log);
        for _ in 0..CLAIM_ATTEMPTS {
            let (tail, volume) = self.unattached(&log).await?;
            self.is_in_time(deadline)?;
            let tombstone =
                State::Tombstone(Tombstone { birth: Some(volume.birth), ..Tombstone::default() });
            let last = &tail.record;
            // If this host dies before telling anyone, an audit wonders at this and finds the tombstone.
            let intent = Intent { log: log.name().clone(), position: last.next() };
            self.fence.mark(&intent, Class::Waiting).await?;
            if let Ok(writer) = log.claim(Some(last), last.epoch, tombstone, Class::Waiting).await {
                self.gossip().publish(writer.last().row(log.name()));
                self.collect_deleted(log.name().clone(), volume.birth.position);
                return Ok(());
            }
            // The tombstone may have landed, and the name been used again before that was confirmed.
            let now = log
                .tail(Class::Waiting)
                .await
                .map_err(|e| Error::from(e).after_possible_effect())?;
            if now.and_then(|now| now.record.birth()) != Some(volume.birth) {
                return Err(Code::Interrupted.because(format!("{} changed meanwhile", log.name())));
            }
        }
        Err(contended(&log))
    }

    /// Reserves a volume for a machine that is about to be born in `epoch`.
    pub async fn reserve_volume(
        &self,
        name: &Name,
        holder: Holder,
        epoch: Epoch,
    ) -> Result<Writer, RouteError> {
        let log = self.fence.log(LogName::volume(name));
        for _ in 0..CLAIM_ATTEMPTS {
            let (tail, volume) = self.unattached(&log).await.map_err(RouteError::from)?;
            log.check_packs(&tail, volume.data.packs(), Class::Waiting).await?;
            let volume = Volume { holder: Some(holder.clone()), ..volume };
            if let Some(writer) = self.seize(&log, &tail, volume, epoch, Class::Waiting).await {
                return Ok(writer);
            }
        }
        Err(RouteError::Later(contended(&log)))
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
        for _ in 0..CLAIM_ATTEMPTS {
            let missing = || log.incomplete("its log is missing".into());
            let tail = log.tail(class).await?.ok_or_else(missing)?;
            let is_ours = |volume: &&Volume| {
                volume.holder.as_ref().is_some_and(|holder| holder.birth == machine.birth)
                    && tail.record.epoch <= epoch
            };
            let Some(volume) = tail.record.volume().filter(is_ours) else { break };
            machine.check_volume(volume).map_err(|evidence| log.incomplete(evidence))?;
            log.check_packs(&tail, volume.data.packs(), class).await?;
            if let Some(writer) = self.seize(&log, &tail, volume.clone(), epoch, class).await {
                return Ok(writer);
            }
        }
        Err(RouteError::Later(contended(&log)))
    }

    async fn seize(
        &self,
        log: &Log,
        tail: &Tail,
        volume: Volume,
        epoch: Epoch,
        class: Class,
    ) -> Option<Writer> {
        let state = State::Volume(Box::new(volume));
        let writer = log.claim(Some(&tail.record), epoch, state, class).await.ok()?;
        self.host.delete_queue.discard(garbage(log.name(), writer.last(), &tail.objects));
        Some(writer)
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
            match self.fence.fate_of(holder.clone(), birth, class).await? {
                Fate::Over(_) => return Ok((tail, volume)),
                Fate::Alive(_) => {
                    let why = format!("{} is attached to {holder}", log.name());
                    return Err(Code::VolumeAttached.because(why));
                }
                Fate::Pending if pending.replace(birth) == Some(birth) => {
                    self.fence
                        .forestall(&Intent { log: holder, position: birth.position }, class)
                        .await?;
                }
                Fate::Pending => self.env.sleep(self.env.jitter(BIRTH_TAKES)).await,
            }
        }
        Err(contended(log))
    }
}
