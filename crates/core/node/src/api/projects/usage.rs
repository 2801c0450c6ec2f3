//! Adding up what the hosts have recorded of each project's use.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use roost_fence::usage::{Held, Spent};
use roost_gossip::Query;
use roost_types::{Code, LogName, Name, Result, Row};

use super::Node;
use super::census::{Census, Shown, Total};
use super::readings::{Found, Reading};
use crate::replica::machine_rows;
use crate::tuning::api::{MAX_LOGS_READ_FOR_QUOTA, PROJECT_READS_AT_ONCE};

/// What a project has used.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ProjectUsage {
    /// Since a project of its name was first made.
    pub spent: Spent,
    /// What it has now.
    pub held: Held,
}

#[roost_types::boxed]
impl Node {
    /// What `project` has used, or else what each has. A deleted one is included if it used anything.
    pub async fn project_usage(&self, project: Option<&Name>) -> Result<Vec<(Name, ProjectUsage)>> {
        // The times would seem to fall if this went by an earlier reading, or did without a record.
        let reading = self.usage_reading(false).await?;
        reading.damage.clone().map_or(Ok(()), Err)?;
        let mut of_machines = BTreeMap::<Name, ProjectUsage>::new();
        for (project, &spent) in reading.records.values().flat_map(|it| &it.spent) {
            of_machines.entry(project.clone()).or_default().spent += spent;
        }
        let (only, read) = (project.cloned(), reading.clone());
        let censuses = self.off_thread(move |node| node.censuses(only, &read)).await?;
        let reading = &reading;
        let count = |(project, census)| async move {
            self.complete(&project, census, reading).await.map(|total| (project, total))
        };
        let mut counts = stream::iter(censuses).map(count).buffered(PROJECT_READS_AT_ONCE);
        let mut totals = BTreeMap::new();
        while let Some((project, total)) = counts.try_next().await? {
            if !total.is_empty() {
                of_machines.entry(project.clone()).or_default();
                totals.insert(project, total);
            }
        }
        let (of_machines, totals) = (&of_machines, &totals);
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
            let volumes = fence.bytes_of_volumes(&name).err_into();
            let (volumes, images) = futures::try_join!(volumes, self.packs_of_images(&name))?;
            usage.held = totals.get(&name).unwrap_or(&Total::default()).with(&images);
            usage.held.stored_bytes += volumes;
            Result::<_>::Ok((name, usage))
        };
        self.in_time(
            stream::iter(names).map(complete).buffered(PROJECT_READS_AT_ONCE).try_collect(),
        )
        .await
    }

    /// What the machines and the images of `project` take up. A damaged record holds up no create.
    pub(super) async fn saved_bytes(&self, project: &Name) -> Result<u64> {
        let (machines, by_sums) = self.saved_by_machines(project).await?;
        Ok(machines.with(&self.packs_of_images(project).await?).stored_bytes + by_sums)
    }

    /// What the machines of `project` keep, and how many more bytes only their hosts' sums show.
    pub(super) async fn saved_by_machines(&self, project: &Name) -> Result<(Total, u64)> {
        let reading = self.usage_reading(true).await?;
        let (node, only, read) = (self.clone(), Some(project.clone()), reading.clone());
        let mut all = self.env().offload(move || node.censuses(only, &read)).await;
        let (mut census, mut by_sums) = (all.remove(project).unwrap_or_default(), None);
        if census.doubts.len() > MAX_LOGS_READ_FOR_QUOTA {
            // To refuse would gain nothing, since those hosts let the same call pass by these sums.
            let sums = &reading.only_sums;
            census.doubts.retain(|it| it.owner.is_none_or(|it| !sums.contains_key(&it)));
            by_sums =
                Some(sums.values().filter_map(|it| Some(it.held.get(project)?.stored_bytes)).sum());
        }
        let found = self.resolve(project, std::mem::take(&mut census.doubts)).await?;
        // A sum does for a quota, so a host that is out of reach holds up no create either.
        let by_sums = by_sums.or_else(|| self.unnamed_bytes(project, &found, &reading));
        Ok((self.add_up(census, found).await, by_sums.unwrap_or(0)))
    }

    /// What the lists and the replica say of the machines of `only` one project, or else of each.
    fn censuses(&self, only: Option<Name>, reading: &Reading) -> BTreeMap<Name, Census> {
        let (gossip, mut shown) = (&self.host.gossip, BTreeMap::<Name, Vec<_>>::new());
        let mut note = |row: Row| {
            if let Some((project, it)) = Shown::of(&row) {
                shown.entry(project).or_default().push((row.key.name, it));
            }
        };
        let projects: BTreeSet<Name> = if let Some(only) = only {
            let query = Query { project: Some(only.clone()), ..Query::default() };
            gossip.search(query, None).for_each(&mut note);
            [only].into()
        } else {
            machine_rows(gossip, None).for_each(&mut note);
            let listed = reading.holders.lists.values().flat_map(|it| it.projects());
            let summed = reading.only_sums.values().flat_map(|it| it.held.keys());
            listed.chain(summed).chain(shown.keys()).cloned().collect()
        };
        let take = |project: Name| {
            let shown = shown.remove(&project).unwrap_or_default();
            let row = |name: &Name| gossip.get(&LogName::machine(name));
            let census = Census::take(&project, shown, &reading.holders, row);
            (project, census)
        };
        projects.into_iter().map(take).collect()
    }

    /// What the machines of `project` amount to, once their logs have settled the doubts of its `census`.
    async fn complete(
        &self,
        project: &Name,
        mut census: Census,
        reading: &Reading,
    ) -> Result<Total> {
        let found = self.resolve(project, std::mem::take(&mut census.doubts)).await?;
        if self.unnamed_bytes(project, &found, reading).is_some() {
            let why = format!("a host that has machines of project {project} cannot be reached");
            return Err(Code::Unavailable.because(why));
        }
        Ok(self.add_up(census, found).await)
    }

    /// What the sums of missing hosts have beyond what was `found`, if they have more machines. A host
    /// that keeps no list names its machines only by gossip.
    fn unnamed_bytes(&self, project: &Name, found: &[Found], reading: &Reading) -> Option<u64> {
        let beyond = |holder| {
            let sum = reading.only_sums.get(&holder)?.held.get(project)?;
            let mut named = Census::default();
            found.iter().filter(|it| it.1 == Some(holder)).for_each(|it| named.count(it.0.clone()));
            let named = named.total().with(&BTreeMap::new());
            (sum.machines > named.machines)
                .then(|| sum.stored_bytes.saturating_sub(named.stored_bytes))
        };
        self.host.gossip.missing().into_iter().filter_map(beyond).reduce(u64::saturating_add)
    }

    async fn add_up(&self, mut census: Census, found: Vec<Found>) -> Total {
        let adding = move || {
            found.into_iter().for_each(|it| census.count(it.0));
            census.total()
        };
        self.env().offload(adding).await
    }
}
