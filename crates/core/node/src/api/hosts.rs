//! Listing the fleet's hosts, and draining one.

use std::collections::BTreeMap;

use roost_gossip::{Member, Status};
use roost_types::tuning::REQUEST_DEADLINE;
use roost_types::{Code, HostName, Result};

use super::Node;
use crate::calls::{Call, RouteError};
use crate::handler::call_on;
use crate::local::LocalIncarnation;

/// A host, as this one sees it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HostInfo {
    /// Its name.
    pub name: HostName,
    /// How it is.
    pub status: HostStatus,
    /// How many machines it may own.
    pub slots: u32,
    /// How many it does.
    pub machines: u32,
    /// How many of those have a guest.
    pub running: u32,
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

impl Node {
    /// Every host by name, each as its healthiest incarnation.
    pub fn hosts(&self) -> Vec<HostInfo> {
        self.hosts_by_name().into_values().map(|(_, info)| info).collect()
    }

    /// Has a host give its machines away and take none, or take them again.
    pub async fn drain(&self, name: &HostName, draining: bool) -> Result<()> {
        let local = self.local();
        let no_such_host = || Code::NotFound.because(format!("there is no host {name}"));
        let (member, _) = self.hosts_by_name().remove(name).ok_or_else(no_such_host)?;
        let deadline = local.env.now() + REQUEST_DEADLINE;
        match call_on(&local, &member.incarnation, Call::Drain(draining), deadline).await {
            Ok(_) => {
                self.state.draining_hints.insert(member.incarnation.id, draining, local.env.now());
                Ok(())
            }
            Err(RouteError::Unanswered) => {
                Err(Code::Interrupted.because(format!("host {name} did not answer")))
            }
            Err(_) => Err(Code::Unavailable.because(format!("host {name} cannot be reached"))),
        }
    }

    fn hosts_by_name(&self) -> BTreeMap<HostName, (Member, HostInfo)> {
        let local = &self.local();
        let mut hosts: Vec<_> =
            local.gossip().members().into_iter().map(|m| self.host_info(local, m)).collect();
        // Of the incarnations with one name, the last to be inserted stays.
        hosts.sort_by_key(|(_, info)| std::cmp::Reverse(info.status));
        hosts.into_iter().map(|host| (host.1.name.clone(), host)).collect()
    }

    fn host_info(&self, local: &LocalIncarnation, member: Member) -> (Member, HostInfo) {
        let mut summary = member.summary;
        if member.incarnation.id == local.id() {
            summary = local.machines.summary();
        } else if let Some(draining) =
            self.state.draining_hints.get(&member.incarnation.id, local.env.now())
        {
            summary.draining = draining;
        }
        // The replica is ahead of the summaries, and has the effects of this host's own calls.
        summary.machines = local.gossip().owned_by(member.incarnation.id) as u32;
        if local.gossip().has_ended(member.incarnation.id) {
            summary.running = 0;
        }
        let status = match member.status {
            Status::Alive if summary.draining => HostStatus::Draining,
            Status::Alive => HostStatus::Alive,
            Status::Suspect => HostStatus::Suspect,
            Status::Dead => HostStatus::Dead,
        };
        let roost_gossip::Summary { slots, machines, running, .. } = summary;
        let info =
            HostInfo { name: member.incarnation.host.clone(), status, slots, machines, running };
        (member, info)
    }
}
