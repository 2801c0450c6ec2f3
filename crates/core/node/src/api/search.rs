//! Lists of the machines that match a filter.
//!
//! The replica's index finds them, off the threads that serve requests and only a few searches at a
//! time. A row lacks its labels if they are large, or if it was stored in format 5. It lacks what
//! a guest runs until that has been saved. The owners of those machines are asked, up to a limit for each page.

use std::collections::BinaryHeap;

use futures::{StreamExt, stream};
use roost_driver::panics::contain_call;
use roost_gossip::{Among, Query};
use roost_types::{Code, Drivers, HostName, Name, PackedMap, Pairs, Result, SoftwareId};

use super::Node;
use super::status::{MachineInfo, MachineState, state_of_all};
use crate::local::LocalIncarnation;
use crate::tuning::api::{MAX_LABELS_PER_PAGE, MAX_OWNERS_ASKED, OWNERS_ASKED_AT_ONCE};

/// What a machine must have, all of it, to be listed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Filter {
    /// Some of its labels.
    pub labels: Pairs,
    /// Its project.
    pub project: Option<Name>,
    /// A part of its name.
    pub text: String,
    /// Its state, as a list shows it.
    pub state: Option<MachineState>,
    /// Its host, as a list shows it.
    pub host: Option<HostName>,
    /// That it runs something other than this, which a reboot would give it.
    pub outdated_by: Option<SoftwareId>,
}

impl Filter {
    /// Whether only its owner can tell if a machine of the replica matches.
    fn is_in_doubt(&self, machine: &MachineInfo) -> bool {
        let has_unsaved_boot = machine.state == MachineState::Running
            && machine.settings.needs() != Drivers::NONE
            && (machine.software, machine.platform) == (None, None);
        !self.labels.is_empty() && machine.labels.is_none()
            || self.outdated_by.is_some() && has_unsaved_boot
    }

    fn fits_software(&self, machine: &MachineInfo) -> bool {
        self.outdated_by.is_none_or(|latest| machine.is_outdated(latest))
    }
}

/// One page of a list.
#[derive(Debug)]
pub struct Found {
    /// The machines, by name.
    pub machines: Vec<MachineInfo>,
    /// The name after which there may be more.
    pub next: Option<Name>,
}

/// How a list is sorted. Machines that were made in the same millisecond are sorted by name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Order {
    /// By name alone.
    ByName,
    /// By when they were made.
    OldestFirst,
    /// The reverse of that.
    NewestFirst,
}

/// A machine's place in a list of any [`Order`].
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place {
    /// When it was made. A list by name takes no account of this.
    pub created_unix_ms: u64,
    /// Its name.
    pub name: Name,
}

#[roost_types::boxed]
impl Node {
    /// Waits until the replica has what this host did just before a crash, if it has had one.
    pub async fn until_lists_are_open(&self) -> Result<()> {
        self.host.list_is_wanted.cancel();
        let open = self.env().timeout_at(self.deadline(), self.host.lists_are_open.cancelled());
        let why = "this host has restarted, and is still checking its lists against the bucket";
        open.await.map_err(|_| Code::Unavailable.because(why))
    }

    /// Up to `limit` machines that match `filter`, by name, from this host's replica.
    pub async fn search(&self, filter: Filter, after: Option<Name>, limit: usize) -> Result<Found> {
        self.until_lists_are_open().await?;
        let wanted = filter.clone();
        let scan = move |node: Self| node.scan(filter, after, limit);
        let Found { machines: candidates, mut next } = self.off_thread(scan).await?;

        let wanted = &wanted;
        let confirm = |listed: MachineInfo| async move {
            (listed.name.clone(), self.confirm(listed, wanted).await)
        };
        let mut answers = stream::iter(candidates).map(confirm).buffered(OWNERS_ASKED_AT_ONCE);
        let (mut machines, mut settled, mut labels) = (Vec::<MachineInfo>::new(), None, 0);
        while let Some((name, answer)) = answers.next().await {
            match answer {
                Ok(Some(_)) if machines.len() == limit || labels >= MAX_LABELS_PER_PAGE => {}
                Err(_) if settled.is_some() && self.env().now() >= self.deadline() => {}
                answer => {
                    let machine = answer?;
                    let asked = machine.as_ref().filter(|_| !wanted.labels.is_empty());
                    labels += asked.and_then(|it| it.labels.as_ref()).map_or(0, PackedMap::len);
                    machines.extend(machine);
                    settled = Some(name);
                    continue;
                }
            }
            next = settled;
            break;
        }
        Ok(Found { machines, next })
    }

    /// The first `limit` machines after `after` that may match `query`. This is from the replica:
    /// [`Node::machine`] tells which of them really do.
    pub async fn candidates(
        &self,
        query: Query,
        order: Order,
        after: Option<Place>,
        limit: usize,
    ) -> Result<Vec<Place>> {
        self.until_lists_are_open().await?;
        let query = Query { project: self.project.clone().or(query.project), ..query };
        if order != Order::ByName {
            return self.off_thread(move |node| node.by_date(query, order, after, limit)).await?;
        }
        let scan = move |node: Self| {
            let rows = node.host.gossip.search(query, after.map(|place| place.name));
            rows.map(|row| Place { created_unix_ms: 0, name: row.key.name }).take(limit).collect()
        };
        self.off_thread(scan).await
    }

    /// Runs a call's long computation, such as a search of the replica, once it is its project's turn.
    pub async fn off_thread<T: Send + 'static>(
        &self,
        work: impl FnOnce(Self) -> T + Send + 'static,
    ) -> Result<T> {
        let turn = self.host.replica.computations.wait_for(self.project().cloned(), 1);
        let busy =
            |_| Code::Overloaded.because("this host has too many lists and recipes to work out");
        let turn = self.env().timeout_at(self.deadline(), turn).await.map_err(busy)?;
        let node = self.clone();
        let in_turn = move || {
            let _turn = turn;
            contain_call(|| work(node))
        };
        self.env().offload_for_client(in_turn).await
    }

    /// The machines that may match, until more than `limit` surely do or too many are in doubt.
    fn scan(&self, filter: Filter, after: Option<Name>, limit: usize) -> Found {
        let local = self.local();
        let among = self.narrow_by_owner(&local, &filter);
        let Filter { labels, project, text, state, host, .. } = filter.clone();
        let query = Query { labels, text, among, ..Query::default() };
        let query = Query { project: self.project.clone().or(project.clone()), ..query };
        let rows = local.gossip().search(query, after);
        let fits = |machine: &MachineInfo| {
            [&self.project, &project].iter().all(|it| it.is_none() || **it == machine.project)
                && state.is_none_or(|it| it == machine.state)
                && (host.is_none() || host == machine.host)
                && (filter.fits_software(machine) || filter.is_in_doubt(machine))
        };
        let (mut machines, mut in_doubt) = (Vec::new(), 0);
        for machine in rows.filter_map(|row| self.describe(&local, &row)).filter(fits) {
            in_doubt += usize::from(filter.is_in_doubt(&machine));
            let next = Some(machine.name.clone());
            machines.push(machine);
            if in_doubt == MAX_OWNERS_ASKED || machines.len() - in_doubt > limit {
                return Found { machines, next };
            }
        }
        Found { machines, next: None }
    }

    /// Where the machines of the filter's host and state can be, going by their owners alone.
    fn narrow_by_owner(&self, local: &LocalIncarnation, filter: &Filter) -> Option<Vec<Among>> {
        if filter.state.is_none() && filter.host.is_none() {
            return None;
        }
        let (gossip, mut among) = (local.gossip(), vec![Among::OwnedBy(None)]);
        for id in gossip.owners() {
            let member = gossip.member(id);
            let host = member.as_ref().map(|member| &member.incarnation.host);
            if filter.host.is_some() && filter.host.as_ref() != host {
                continue;
            }
            let all = Among::OwnedBy(Some(id));
            let state = filter.state.filter(|_| id != local.id());
            among.extend(match (state, state_of_all(local, Some(id), member.as_ref())) {
                (None, _) | (Some(MachineState::Asleep), None) => Some(all),
                (Some(wanted), Some(state)) => (wanted == state).then_some(all),
                (Some(MachineState::Running), None) => Some(Among::AwakeAt(id)),
                (Some(MachineState::Paused), None) => Some(Among::PausedAt(id)),
                (Some(MachineState::Unknown), None) => gossip.is_report_full(id).then_some(all),
                (Some(MachineState::Orphaned), None) => None,
            });
            // This host describes for itself what it has yet to claim again under a new lease.
            if host == Some(&local.lease.incarnation().host) {
                among.push(Among::OwnedBy(Some(id)));
            }
        }
        if filter.state.is_some() {
            among.extend(
                self.state.state_hints.keys(self.env().now()).into_iter().map(Among::Named),
            );
        }
        Some(among)
    }

    /// The machine with what its row lacks, if it has the labels and the software that are `wanted`.
    async fn confirm(
        &self,
        mut machine: MachineInfo,
        wanted: &Filter,
    ) -> Result<Option<MachineInfo>> {
        if wanted.is_in_doubt(&machine) {
            MachineInfo { labels: machine.labels, software: machine.software, .. } =
                match Box::pin(self.machine((&machine.name).into())).await {
                    Err(error) if error.code == Code::NotFound => return Ok(None),
                    asked => asked?,
                };
        }
        let has_labels = wanted.labels.is_empty()
            || machine.labels.as_ref().is_some_and(|it| it.includes(&wanted.labels));
        Ok((has_labels && wanted.fits_software(&machine)).then_some(machine))
    }

    /// The replica is by name, so this goes through all that match, and keeps the first `limit`.
    fn by_date(
        &self,
        query: Query,
        order: Order,
        after: Option<Place>,
        limit: usize,
    ) -> Result<Vec<Place>> {
        // With its dates turned round, a list of the newest first sorts like the other.
        let turn = |unix_ms: u64| if order == Order::NewestFirst { !unix_ms } else { unix_ms };
        let turned = |it: Place| Place { created_unix_ms: turn(it.created_unix_ms), ..it };
        let after = after.map(turned);
        let asked = query.created_unix_ms.clone().unwrap_or(0..=u64::MAX);
        let dates_up_to = |last: u64| {
            let (one, other) =
                (turn(after.as_ref().map_or(0, |it| it.created_unix_ms)), turn(last));
            one.min(other).max(*asked.start())..=one.max(other).min(*asked.end())
        };
        let (mut rows, mut kept) = (self.host.gossip.search(query, None), BinaryHeap::new());
        rows.narrow(dates_up_to(u64::MAX));
        while let Some(row) = rows.next() {
            let created_unix_ms = row.machine().map_or(0, |machine| machine.created_unix_ms);
            if created_unix_ms == 0 {
                let why =
                    "the fleet has just been upgraded, and is still spreading its machines' dates";
                return Err(Code::Unavailable.because(why));
            }
            let place = turned(Place { created_unix_ms, name: row.key.name });
            kept.extend((Some(&place) > after.as_ref()).then_some(place));
            if kept.len() > limit
                && let Some(dropped) = kept.pop()
            {
                rows.narrow(dates_up_to(dropped.created_unix_ms));
            }
        }
        Ok(kept.into_sorted_vec().into_iter().map(turned).collect())
    }
}
