//! Adding up what the hosts have recorded of each project's use.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use roost_fence::FenceError;
use roost_fence::usage::{Held, HostUsage, Spent};
use roost_gossip::{Gossip, Status};
use roost_store::{Class, ETag};
use roost_types::{HostName, Instant, Kind, Name, Result};

use super::Node;
use crate::tuning::api::{PROJECT_READS_AT_ONCE, USAGE_KNOWN_FOR};

/// What a project has used.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ProjectUsage {
    /// Since a project of its name was first made.
    pub spent: Spent,
    /// What it has now.
    pub held: Held,
}

pub(super) type KnownUsage = tokio::sync::Mutex<Known>;

/// The records as this host last read them. Only those that have changed are read again.
#[derive(Default)]
pub(super) struct Known {
    until: Instant,
    records: BTreeMap<HostName, (HostUsage, ETag)>,
    sums: Arc<BTreeMap<Name, ProjectUsage>>,
}

impl Node {
    /// What `project` has used, or else what each has. A deleted one is included if it used anything.
    pub async fn project_usage(&self, project: Option<&Name>) -> Result<Vec<(Name, ProjectUsage)>> {
        let of_machines = &self.use_by_machines().await?;
        let names = match project {
            Some(name) if of_machines.contains_key(name) => BTreeSet::from([name.clone()]),
            Some(name) => self.quotas(name).await.map(|_| [name.clone()].into())?,
            None => {
                let living = self.projects(None, usize::MAX).await?;
                living.into_iter().map(|it| it.name).chain(of_machines.keys().cloned()).collect()
            }
        };
        let fence = &self.local().fence.clone();
        let complete = |name: Name| async move {
            let mut usage = of_machines.get(&name).copied().unwrap_or_default();
            let (volumes, images) = futures::try_join!(
                fence.bytes_of(&name, Kind::Volume),
                fence.bytes_of(&name, Kind::Image)
            )?;
            usage.held.stored_bytes += volumes + images;
            Ok::<_, FenceError>((name, usage))
        };
        self.in_time(
            stream::iter(names).map(complete).buffered(PROJECT_READS_AT_ONCE).try_collect(),
        )
        .await
    }

    /// What the machines and the images of `project` take up.
    pub(super) async fn saved_bytes(&self, project: &Name) -> Result<u64> {
        let machines =
            self.use_by_machines().await?.get(project).map_or(0, |it| it.held.stored_bytes);
        Ok(machines + self.local().fence.bytes_of(project, Kind::Image).await?)
    }

    async fn use_by_machines(&self) -> Result<Arc<BTreeMap<Name, ProjectUsage>>> {
        self.in_time(async {
            let mut known = self.state.projects.known_usage.lock().await;
            if self.env().now() >= known.until {
                self.read_usage(&mut known).await?;
            }
            Ok::<_, FenceError>(known.sums.clone())
        })
        .await
    }

    async fn read_usage(&self, known: &mut Known) -> Result<(), FenceError> {
        let (fence, until) = (&self.local().fence.clone(), self.env().now() + USAGE_KNOWN_FOR);
        let mut changed = fence.usage_versions().await?;
        changed.retain(|(host, etag)| {
            etag.is_none() || known.records.get(host).map(|it| &it.1) != etag.as_ref()
        });
        let read = |(host, _)| async move {
            fence.read_usage(&host, Class::Waiting).await.map(|it| (host, it))
        };
        let mut reads = stream::iter(changed).map(read).buffered(PROJECT_READS_AT_ONCE);
        while let Some((host, record)) = reads.try_next().await? {
            known.records.extend(record.map(|record| (host, record)));
        }
        let (gossip, mut sums) = (&self.host.gossip, BTreeMap::<Name, ProjectUsage>::new());
        for (record, _) in known.records.values() {
            for (project, &spent) in &record.spent {
                sums.entry(project.clone()).or_default().spent += spent;
            }
            for (project, held) in still_held(gossip, record) {
                sums.entry(project).or_default().held += held;
            }
        }
        (known.sums, known.until) = (sums.into(), until);
        Ok(())
    }
}

/// What the writer of `record` still has. A dead one cannot say which machines others have taken, so the replica
/// does. The record has only each project's sum of bytes, of which each machine then counts for an equal part.
fn still_held(gossip: &Gossip, record: &HostUsage) -> BTreeMap<Name, Held> {
    let has_any = |holder: &_| !record.held.is_empty() && gossip.owned_by(*holder) > 0;
    let Some(holder) = record.holder.filter(has_any) else { return BTreeMap::new() };
    if gossip.member(holder).is_some_and(|it| it.status != Status::Dead) {
        return record.held.clone();
    }
    // A machine whose row another host has written may be any project's.
    let (mut unseen, mut left) = (gossip.owned_by(holder) as u64, BTreeMap::<_, u64>::new());
    for row in gossip.rows_by(holder) {
        if let Some(machine) = row.machine().filter(|it| it.owner == Some(holder)) {
            *left.entry(machine.project.clone()).or_default() += 1;
            unseen = unseen.saturating_sub(1);
        }
    }
    let mut held = record.held.clone();
    for (project, held) in &mut held {
        let all = held.machines.max(1);
        let count = all.min(unseen + left.get(&Some(project.clone())).unwrap_or(&0));
        for amount in [&mut held.machines, &mut held.memory_mib, &mut held.stored_bytes] {
            *amount = (u128::from(*amount) * u128::from(count) / u128::from(all)) as u64;
        }
    }
    held
}
