//! Listing the fleet's hosts, and draining one.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;
use roost_fence::lease::Renewals;
use roost_gossip::{Condition, Member, Status, Summary};
use roost_types::{Code, HostName, Result, Zone};

use super::Node;
use crate::calls::{Call, RouteError, ZoneRoom};
use crate::handler::call_on;
use crate::local::LocalIncarnation;

/// A host, as this one sees it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HostInfo {
    /// Its name.
    pub name: HostName,
    /// Its zone.
    pub zone: Option<Zone>,
    /// How it is.
    pub status: HostStatus,
    /// How many machines it may own.
    pub slots: u32,
    /// How many it does.
    pub machines: u32,
    /// How many of those have a guest.
    pub running: u32,
    /// Its build, if it has said.
    pub build: Option<String>,
    /// How near its scarcest resource is to its limit, from 0 to 100, if it has said.
    pub pressure: Option<u8>,
    /// Whether it has no moves or restores waiting.
    pub is_settled: bool,
}

/// How a host is, from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum HostStatus {
    /// It answers.
    Alive,
    /// It answers, and is giving its machines away.
    Draining,
    /// It has not answered lately.
    Suspect,
    /// It has not answered for long, or its lease has ended.
    Dead,
}

#[roost_types::boxed]
impl Node {
    /// The identity of this host's fleet.
    pub fn fleet_id(&self) -> &str {
        self.host.parts.fleet.fleet_id()
    }

    /// Every host by name, each as its healthiest incarnation. Several may have one name.
    pub fn hosts(&self) -> Vec<HostInfo> {
        self.hosts_by_name().into_values().flatten().map(|(_, info)| info).collect()
    }

    /// Every zone that has a live host, by name.
    pub fn zones(&self) -> Vec<ZoneRoom> {
        crate::zones::room(&self.host.gossip)
    }

    /// How many machines have no live owner. A dead host's may be among them after it has been
    /// forgotten, or after another host has taken its name or its address.
    pub fn orphans(&self) -> usize {
        let gossip = &self.host.gossip;
        let shown = self.hosts_by_name().into_values().flatten();
        let live = shown.filter(|(_, info)| info.status != HostStatus::Dead);
        let live = BTreeSet::from_iter(live.map(|(member, _)| member.incarnation.id));
        let unended = gossip.statuses().into_iter().map(|(id, _)| id);
        let lost = unended.filter(|id| !live.contains(id));
        gossip.unowned() + lost.map(|id| gossip.owned_by(id)).sum::<usize>()
    }

    /// Whether the bucket is taking the renewals of this host's lease in time.
    pub fn is_bucket_answering(&self) -> bool {
        let lease = &self.local().lease;
        lease.is_live() && lease.renewals() == Renewals::Timely
    }

    /// Has every host of this name give its machines away and take none, or take them again.
    pub async fn drain(&self, name: &HostName, draining: bool) -> Result<()> {
        let local = &self.local();
        let no_such_host = || Code::NotFound.because(format!("there is no host {name}"));
        let hosts = self.hosts_by_name().remove(name).ok_or_else(no_such_host)?;
        let deadline = self.deadline();
        let tell = |(member, _): (Member, HostInfo)| async move {
            call_on(local, &member.incarnation, Call::Drain(draining), deadline).await?;
            self.state.draining_hints.insert(member.incarnation.id, draining, local.env.now());
            Ok(())
        };
        let outcomes: Vec<Result<(), RouteError>> = join_all(hosts.into_iter().map(tell)).await;
        if outcomes.iter().all(Result::is_ok) {
            Ok(())
        } else if outcomes.iter().any(|it| matches!(it, Ok(()) | Err(RouteError::Unanswered))) {
            Err(Code::Interrupted.because(format!("host {name} did not answer")))
        } else {
            Err(Code::Unavailable.because(format!("host {name} cannot be reached")))
        }
    }

    /// The hosts of each name, the healthiest first.
    fn hosts_by_name(&self) -> BTreeMap<HostName, Vec<(Member, HostInfo)>> {
        let local = &self.local();
        let has_ended = |member: &Member| local.gossip().has_ended(member.incarnation.id);
        let mut members: Vec<_> =
            local.gossip().members().into_iter().map(|m| self.host_info(local, m)).collect();
        members.sort_by_key(|(member, info)| (info.status, has_ended(member)));
        let mut hosts = BTreeMap::<_, Vec<(Member, HostInfo)>>::new();
        for (member, info) in members {
            let namesakes = hosts.entry(info.name.clone()).or_default();
            // Any other is taken for an earlier incarnation of one that is shown.
            let is_another_host = !has_ended(&member)
                && (member.status != Status::Dead || info.slots > 0)
                && namesakes
                    .iter()
                    .all(|it| it.0.incarnation.address != member.incarnation.address);
            if namesakes.is_empty() || is_another_host {
                namesakes.push((member, info));
            }
        }
        hosts
    }

    fn host_info(&self, local: &LocalIncarnation, member: Member) -> (Member, HostInfo) {
        let (mut summary, mut zone) = (member.summary, member.zone.clone());
        let mut build = local.gossip().build_of(member.incarnation.id);
        let has_reported = summary != Summary::default();
        if member.incarnation.id == local.id() {
            (summary, zone) = (local.machines.summary(), self.host.config.zone.clone());
            build = Some(self.host.config.build.to_owned());
        } else if let Some(draining) =
            self.state.draining_hints.get(&member.incarnation.id, local.env.now())
        {
            summary.draining = draining;
        }
        // The replica is ahead of the summaries, and has the effects of this host's own calls.
        summary.machines = local.gossip().owned_by(member.incarnation.id) as u32;
        if local.gossip().has_ended(member.incarnation.id) {
            (summary.running, summary.condition) = (0, Some(Condition::default()));
        }
        let status = match member.status {
            Status::Alive if summary.draining => HostStatus::Draining,
            Status::Alive => HostStatus::Alive,
            Status::Suspect => HostStatus::Suspect,
            Status::Dead => HostStatus::Dead,
        };
        let Summary { slots, machines, running, condition, .. } = summary;
        let says_settled = condition.map_or(has_reported, |it| it.is_settled);
        let is_settled = match status {
            HostStatus::Alive => says_settled,
            HostStatus::Draining => says_settled && machines == 0,
            HostStatus::Suspect | HostStatus::Dead => machines == 0,
        };
        let pressure = condition.map(|it| it.pressure);
        let name = member.incarnation.host.clone();
        let info =
            HostInfo { name, zone, status, slots, machines, running, build, pressure, is_settled };
        (member, info)
    }
}
