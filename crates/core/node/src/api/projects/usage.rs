//! Adding up what the hosts have recorded of each project's use.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use roost_fence::FenceError;
use roost_fence::usage::{Held, HostUsage, Spent};
use roost_gossip::Query;
use roost_store::{Class, ETag};
use roost_types::{HostName, Instant, Kind, Name, Result};

use super::Node;
use super::stored::add_up;
use crate::replica::machine_rows;
use crate::tuning::api::{
    LISTED_MACHINES_READ_PER_MS, PROJECT_READS_AT_ONCE, USAGE_KNOWN_AT_MOST, USAGE_KNOWN_FOR,
};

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
    /// When the last reading began.
    read_at: Option<Instant>,
    records: BTreeMap<HostName, (Arc<HostUsage>, ETag)>,
    /// What is wrong with a record that cannot be read.
    damage: Option<FenceError>,
}

impl Known {
    fn lasts(&self) -> Duration {
        let listed: usize = self.records.values().map(|(it, _)| it.machines.len()).sum();
        let more = Duration::from_millis((listed / LISTED_MACHINES_READ_PER_MS) as u64);
        (USAGE_KNOWN_FOR + more).min(USAGE_KNOWN_AT_MOST)
    }
}

impl Node {
    /// What `project` has used, or else what each has. A deleted one is included if it used anything.
    pub async fn project_usage(&self, project: Option<&Name>) -> Result<Vec<(Name, ProjectUsage)>> {
        // The times would seem to fall if this went by an earlier reading, or did without a record.
        let (records, damage) = self.usage_records(|_| Duration::ZERO).await?;
        damage.map_or(Ok(()), Err)?;
        let mut of_machines = BTreeMap::<Name, ProjectUsage>::new();
        for (project, &spent) in records.iter().flat_map(|it| &it.spent) {
            of_machines.entry(project.clone()).or_default().spent += spent;
        }
        let only = project.cloned();
        for (project, held) in self.off_thread(move |node| node.held_by(only, &records)).await? {
            of_machines.entry(project).or_default().held = held;
        }
        let of_machines = &of_machines;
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
            let volumes = fence.bytes_of(&name, Kind::Volume).err_into();
            let (volumes, images) = futures::try_join!(volumes, self.bytes_of_images(&name))?;
            usage.held.stored_bytes += volumes + images;
            Result::<_>::Ok((name, usage))
        };
        self.in_time(
            stream::iter(names).map(complete).buffered(PROJECT_READS_AT_ONCE).try_collect(),
        )
        .await
    }

    /// What the machines and the images of `project` take up. A damaged record holds up no create.
    pub(super) async fn saved_bytes(&self, project: &Name) -> Result<u64> {
        let (records, _) = self.usage_records(Known::lasts).await?;
        let (node, only) = (self.clone(), Some(project.clone()));
        let held = self.env().offload(move || node.held_by(only, &records)).await;
        let machines = held.get(project).map_or(0, |it| it.stored_bytes);
        Ok(machines + self.bytes_of_images(project).await?)
    }

    /// What the machines of `project` amount to, or those of each project.
    fn held_by(&self, project: Option<Name>, records: &[Arc<HostUsage>]) -> BTreeMap<Name, Held> {
        let gossip = &self.host.gossip;
        let has_machines = |holder| gossip.owned_by(holder) > 0;
        let only = project.as_ref();
        match only {
            Some(_) => add_up(
                records,
                only,
                gossip.search(Query { project: project.clone(), ..Query::default() }, None),
                has_machines,
            ),
            None => add_up(records, only, machine_rows(gossip, None), has_machines),
        }
    }

    /// Every host's record, from a reading that began no longer ago than it `lasts`, and any damage.
    async fn usage_records(
        &self,
        lasts: fn(&Known) -> Duration,
    ) -> Result<(Vec<Arc<HostUsage>>, Option<FenceError>)> {
        let asked = self.env().now();
        self.in_time(async {
            let mut known = self.state.projects.known_usage.lock().await;
            if known.read_at.is_none_or(|at| at + lasts(&known) <= asked) {
                self.read_usage(&mut known).await?;
            }
            let records = known.records.values().map(|(record, _)| record.clone());
            Ok::<_, FenceError>((records.collect(), known.damage.clone()))
        })
        .await
    }

    async fn read_usage(&self, known: &mut Known) -> Result<(), FenceError> {
        let (fence, began, mut damage) = (&self.local().fence.clone(), self.env().now(), None);
        let mut changed = fence.usage_versions().await?;
        changed.retain(|(host, etag)| {
            etag.is_none() || known.records.get(host).map(|it| &it.1) != etag.as_ref()
        });
        let read = |(host, _)| async move { (fence.read_usage(&host, Class::Waiting).await, host) };
        let mut reads = stream::iter(changed).map(read).buffered(PROJECT_READS_AT_ONCE);
        while let Some((read, host)) = reads.next().await {
            match read {
                Err(error) if error.is_damage() => damage = Some(error),
                read => known.records.extend(read?.map(|(it, etag)| (host, (it.into(), etag)))),
            }
        }
        (known.read_at, known.damage) = (Some(began), damage);
        Ok(())
    }
}
