//! What a host has read of usage: the hosts' records and lists, and the logs for which no list spoke.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use roost_fence::FenceError;
use roost_fence::holdings::Holdings;
use roost_fence::usage::HostUsage;
use roost_store::{Class, ETag};
use roost_types::{Code, HostName, IncarnationId, Instant, LogName, Name, Position, Result};

use super::Node;
use super::census::{Amount, Doubt, Holders};
use super::holdings::measure;
use crate::tuning::api::{
    DOUBTED_AFTER_ABSENCE, LISTED_BYTES_READ_PER_MS, PROJECT_READS_AT_ONCE, UNLISTED_KNOWN_FOR,
    UNLISTED_READ_AT_ONCE, USAGE_KNOWN_AT_MOST, USAGE_KNOWN_FOR, USAGE_WRITTEN_EVERY,
};

/// An object's contents or its damage, and its version.
type Mirrored<T> = (Result<Arc<T>, FenceError>, Option<ETag>);

/// Objects as this host last read them. Only those that have changed are read again.
pub(super) struct Mirror<K, T>(pub BTreeMap<K, Mirrored<T>>);

impl<K, T> Default for Mirror<K, T> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<K: Ord + Clone, T> Mirror<K, T> {
    /// Makes it have the objects that were `listed`, and no others.
    pub async fn refresh<F: Future<Output = Result<Option<(T, ETag)>, FenceError>>>(
        &mut self,
        mut listed: BTreeMap<K, Option<ETag>>,
        read: impl Fn(K) -> F,
    ) -> Result<(), FenceError> {
        self.0.retain(|key, _| listed.contains_key(key));
        listed.retain(|key, etag| etag.is_none() || self.0.get(key).is_none_or(|it| it.1 != *etag));
        let reads = Vec::from_iter(listed.into_iter().map(|(key, etag)| {
            let reading = read(key.clone());
            async move { (key, etag, reading.await) }
        }));
        let mut reads = stream::iter(reads).buffered(PROJECT_READS_AT_ONCE);
        while let Some((key, listed, read)) = reads.next().await {
            match read {
                Ok(Some((value, etag))) => self.0.insert(key, (Ok(value.into()), Some(etag))),
                Ok(None) => self.0.remove(&key),
                Err(damage) if damage.is_damage() => self.0.insert(key, (Err(damage), listed)),
                Err(error) => return Err(error),
            };
        }
        Ok(())
    }

    fn sound(&self) -> BTreeMap<K, Arc<T>> {
        self.0.iter().filter_map(|(key, it)| Some((key.clone(), it.0.clone().ok()?))).collect()
    }
}

#[derive(Default)]
pub(super) struct Readings {
    objects: tokio::sync::Mutex<Objects>,
    /// What logs have said, by project and machine.
    logs: Mutex<BTreeMap<Name, BTreeMap<Name, LogReading>>>,
    missed: Mutex<Missed>,
}

/// The hosts that have lately been missing.
#[derive(Default)]
struct Missed {
    /// When each was last seen to be.
    at: BTreeMap<IncarnationId, Instant>,
    looked_at: Option<Instant>,
}

#[derive(Default)]
struct Objects {
    /// When the last reading began.
    read_at: Option<Instant>,
    records: Mirror<HostName, HostUsage>,
    lists: Mirror<IncarnationId, Holdings>,
}

impl Objects {
    fn lasts(&self) -> Duration {
        let bytes: usize = self.lists.0.values().flat_map(|it| &it.0).map(|it| it.size()).sum();
        let more = Duration::from_millis((bytes / LISTED_BYTES_READ_PER_MS) as u64);
        (USAGE_KNOWN_FOR + more).min(USAGE_KNOWN_AT_MOST)
    }
}

/// What a machine counts for, and its owner.
pub(super) type Found = (Amount, Option<IncarnationId>);

struct LogReading {
    at: Instant,
    /// It answers for anything that is heard of the log up to here.
    reaches: Position,
    found: Option<Found>,
}

/// Every host's record and list.
pub(super) struct Reading {
    pub records: BTreeMap<HostName, Arc<HostUsage>>,
    /// What is wrong with a record that cannot be read, and has no copy.
    pub damage: Option<FenceError>,
    pub holders: Holders,
    /// The records of the living incarnations that keep no list.
    pub only_sums: BTreeMap<IncarnationId, Arc<HostUsage>>,
}

#[roost_types::boxed]
impl Node {
    pub(super) fn note_missing_hosts(&self) {
        let (gossip, now) = (&self.host.gossip, self.env().now());
        let mut missed = self.state.projects.readings.missed.lock();
        missed.at.retain(|_, at| now < *at + DOUBTED_AFTER_ABSENCE);
        missed.at.extend(gossip.missing().into_iter().map(|it| (it, now)));
        // A host that has been stopped has missed all the others.
        if missed.looked_at.replace(now).is_some_and(|at| now > at + USAGE_WRITTEN_EVERY) {
            missed.at.extend(gossip.statuses().into_iter().map(|it| (it.0, now)));
        }
    }

    /// A reading that began after this call, unless one of the last few seconds `may_do`.
    pub(super) async fn usage_reading(&self, may_do: bool) -> Result<Arc<Reading>> {
        self.until_caught_up(self.deadline()).await?;
        let (fence, class, asked) = (&self.local().fence.clone(), Class::Waiting, self.env().now());
        self.in_time(async {
            let known = &mut *self.state.projects.readings.objects.lock().await;
            let lasts = if may_do { known.lasts() } else { Duration::ZERO };
            if known.read_at.is_none_or(|at| at + lasts <= asked) {
                let began = self.env().now();
                let (records, lists) = futures::try_join!(
                    fence.usage_versions(class),
                    fence.holdings_versions(class)
                )?;
                let record = |host| async move {
                    Ok(fence
                        .read_usage(&host, class)
                        .await?
                        .map(|(it, version)| (it, version.etag)))
                };
                futures::try_join!(
                    known.records.refresh(records, record),
                    known.lists.refresh(lists, |holder| fence.read_holdings(holder, class)),
                )?;
                known.read_at = Some(began);
            }
            Ok::<_, FenceError>(self.interpret(known).into())
        })
        .await
    }

    fn interpret(&self, Objects { records, lists, .. }: &Objects) -> Reading {
        self.note_missing_hosts();
        let missed_at = self.state.projects.readings.missed.lock().at.clone();
        let mut holders = Holders { lists: lists.sound(), ..Holders::default() };
        let mut only_sums = BTreeMap::new();
        let members = self.host.gossip.members().into_iter().map(|it| it.incarnation);
        for member in members.filter(|it| !self.host.gossip.has_ended(it.id)) {
            // A list is written before a record, so a record of its own shows that it keeps none.
            let keeps_list = match records.0.get(&member.host).map(|it| &it.0) {
                _ if holders.lists.contains_key(&member.id) => true,
                Some(Ok(record)) if record.holder == Some(member.id) => {
                    only_sums.insert(member.id, record.clone());
                    false
                }
                _ if lists.0.contains_key(&member.id) => false,
                Some(Ok(record)) => record.holder.is_none_or(|it| !self.is_living(it)),
                Some(Err(_)) => false,
                None => true,
            };
            if keeps_list {
                holders.listing.insert(member.id);
                holders.in_touch.extend(Some(member.id).filter(|it| !missed_at.contains_key(it)));
            }
        }
        let damage = records.0.values().find_map(|it| it.0.clone().err());
        Reading { records: records.sound(), damage, holders, only_sums }
    }

    /// The machines of `project` among `doubts`, as their logs have them. What has been read is kept, so that
    /// a call which runs out of time leaves less to the next.
    pub(super) async fn resolve(&self, project: &Name, doubts: Vec<Doubt>) -> Result<Vec<Found>> {
        let (node, name) = (self.clone(), project.clone());
        let (mut found, unread) = self.env().offload(move || node.recall(name, doubts)).await;
        let reads = stream::iter(unread).map(|doubt| self.read_log_of(project, doubt));
        let read: Vec<_> = reads.buffered(UNLISTED_READ_AT_ONCE).try_collect().await?;
        found.extend(read.into_iter().flatten());
        Ok(found)
    }

    /// What earlier readings still say of `doubts`, and the doubts that are left. It forgets all others.
    fn recall(&self, project: Name, mut doubts: Vec<Doubt>) -> (Vec<Found>, Vec<Doubt>) {
        let (now, hears_all) = (self.env().now(), self.host.gossip.missing().is_empty());
        let is_at_rest = |it: &Found| hears_all && it.1.is_none_or(|it| !self.is_living(it));
        let mut logs = self.state.projects.readings.logs.lock();
        let (mut earlier, mut kept) = (logs.remove(&project).unwrap_or_default(), BTreeMap::new());
        doubts.retain(|doubt| {
            let reading = earlier.remove_entry(&doubt.name).filter(|(_, it)| {
                it.reaches >= doubt.heard_of
                    && (now < it.at + UNLISTED_KNOWN_FOR
                        || it.found.as_ref().is_none_or(is_at_rest))
            });
            reading.map(|it| kept.extend([it])).is_none()
        });
        let found = kept.values().filter_map(|it| it.found.clone()).collect();
        logs.extend((!kept.is_empty()).then_some((project, kept)));
        (found, doubts)
    }

    async fn read_log_of(&self, project: &Name, doubt: Doubt) -> Result<Option<Found>> {
        let (log, at) = (LogName::machine(&doubt.name), self.env().now());
        let (reaches, found) = match self.host.replica.read(&log, self.deadline()).await {
            Ok(record) => {
                let owner = record.machine().and_then(|it| Some(it.owner.as_ref()?.id));
                let own = measure(&log, &record, false).filter(|it| it.0 == *project);
                (record.position.max(doubt.heard_of), own.map(|it| (it.1.into(), owner)))
            }
            Err(error) if error.code == Code::NotFound => (doubt.heard_of, None),
            Err(error) if error.code == Code::Damaged => {
                (doubt.heard_of, Some((doubt.last_known, doubt.owner)))
            }
            Err(error) => return Err(error),
        };
        let reading = LogReading { at, reaches, found: found.clone() };
        let mut logs = self.state.projects.readings.logs.lock();
        logs.entry(project.clone()).or_default().insert(doubt.name, reading);
        Ok(found)
    }
}
