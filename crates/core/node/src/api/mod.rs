//! The API's calls on machines and hosts, as any host carries them out.

mod console;
pub(crate) mod create;
mod damaged;
pub(crate) mod images;
mod names;
pub(crate) mod placement;
pub(crate) mod profiles;
pub(crate) mod tokens;
pub(crate) mod volumes;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use roost_fence::watch::Verdict;
use roost_gossip::{Gossip, Member, Status};
use roost_types::{
    Code, Epoch, HostName, Instant, Kind, Life, LogName, Name, Profile, Result, Row, Settings,
};
use serde::{Deserialize, Serialize};

use crate::calls::{Answer, Attempt, Call, RoutedCommand};
use crate::local::LocalIncarnation;
use crate::machine::{Command, Detail, Report};
use crate::recent::Recent;
use crate::{Node, REQUEST_DEADLINE};

/// How long a call may go on while its machine's data is being uploaded.
const LONGEST_UPLOAD: Duration = Duration::from_secs(15 * 60);
/// How long an owner is given to say how a machine is, before the bucket is asked instead.
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);

/// The machine that a call is on.
#[derive(Clone, Copy, Debug)]
pub struct Target<'a> {
    /// Its name.
    pub name: &'a Name,
    /// The call is refused unless this is its epoch.
    pub if_epoch: Option<Epoch>,
    /// The machine of that name that the caller's token is for. None for the operator.
    pub life: Option<Life>,
}

impl<'a> From<&'a Name> for Target<'a> {
    fn from(name: &'a Name) -> Self {
        Self { name, if_epoch: None, life: None }
    }
}

/// A machine, as the API shows it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MachineInfo {
    /// Its name.
    pub name: Name,
    /// What it was created with.
    pub settings: Settings,
    /// What it is doing.
    pub state: MachineState,
    /// Whether its owner says that a client has suspended it in this epoch. A machine is also asleep
    /// after a crash or a move, though nobody wanted that.
    pub was_suspended: bool,
    /// Its owner, or its last one, if that is known.
    pub host: Option<HostName>,
    /// Its epoch.
    pub epoch: Epoch,
    /// Which machine of its name it is, unless this comes from the replica, which does not say.
    pub life: Option<Life>,
    /// Its profile, if [`Node::machine`] could get it from the owner or the bucket.
    pub profile: Option<Arc<Profile>>,
}

/// What a machine is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MachineState {
    /// It has a guest, or its last one's state is still being uploaded.
    Running,
    /// Its guest is gone and its state is in the bucket.
    Asleep,
    /// It has no live owner.
    Orphaned,
    /// Its owner may be alive, but cannot be asked.
    Unknown,
}

/// A checkpoint, as the API shows it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckpointInfo {
    /// What to restore or fork from.
    pub id: String,
    /// When it was made, by the bucket's clock.
    pub created_unix_ms: u64,
    /// The epoch that it was made in.
    pub epoch: Epoch,
}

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
    /// A machine, from its owner if that can be reached. This is not activity, and moves nothing.
    pub async fn machine(&self, target: Target<'_>) -> Result<MachineInfo> {
        let log = LogName::machine(target.name);
        let info = self.local().status(&log).await?;
        let info = info.ok_or_else(|| crate::routing::not_found(&log))?;
        match info.life {
            Some(life) => life.check(target.life)?,
            None if target.life.is_some() => {
                let why = format!("neither the host of {log} nor the bucket can be reached");
                return Err(Code::Unavailable.because(why));
            }
            None => {}
        }
        if target.if_epoch.is_some_and(|expected| expected != info.epoch) {
            return Err(Code::EpochMismatch.because(format!("{log} is in epoch {}", info.epoch)));
        }
        Ok(info)
    }

    /// Up to `limit` machines by name, from this host's replica.
    pub fn machines(&self, after: Option<&Name>, limit: usize) -> Vec<MachineInfo> {
        let local = self.local();
        let rows = local.gossip().list(Kind::Machine, after, limit);
        rows.iter().filter_map(|row| local.describe(row)).collect()
    }

    /// Like [`Node::machines`], but only those whose names contain `text`.
    pub async fn search(
        &self,
        text: String,
        after: Option<Name>,
        limit: usize,
    ) -> Vec<MachineInfo> {
        let local = self.local();
        let scan = move || {
            let rows = machine_rows(local.gossip(), after)
                .filter(|row| row.name().as_str().contains(&text));
            rows.filter_map(|row| local.describe(&row)).take(limit).collect()
        };
        self.env().offload(scan).await
    }

    /// How many machines this host's replica has, and a digest of their settings, owners and epochs.
    pub fn replica(&self) -> (usize, String) {
        self.host.gossip.digest()
    }

    /// Returns once the machine's guest runs.
    pub async fn wake(&self, target: Target<'_>) -> Result<MachineInfo> {
        self.order_and_describe(target, Command::Wake).await
    }

    /// Returns once memory and disks are durable and the guest is gone.
    pub async fn suspend(&self, target: Target<'_>) -> Result<MachineInfo> {
        self.order_and_describe(target, Command::Suspend).await
    }

    /// Returns once the root disk is durable.
    pub async fn flush(&self, target: Target<'_>) -> Result<MachineInfo> {
        self.order_and_describe(target, Command::Flush).await
    }

    /// Takes memory and root disk back to a checkpoint, in a new epoch.
    pub async fn restore(&self, target: Target<'_>, checkpoint: String) -> Result<MachineInfo> {
        self.order_and_describe(target, Command::Restore { id: checkpoint }).await
    }

    /// Ends the guest whatever it is doing, and begins a new epoch with its disks and fresh memory.
    pub async fn reboot(&self, target: Target<'_>) -> Result<MachineInfo> {
        self.order_and_describe(target, Command::Reboot).await
    }

    /// Deletes a machine. Its volume is detached and kept.
    pub async fn delete(&self, target: Target<'_>) -> Result<Epoch> {
        let deadline = self.env().now() + REQUEST_DEADLINE;
        match self.order_by(target, Command::Delete, deadline).await {
            // Neither its epoch nor its life is known, so no condition and no machine's token holds.
            Err(error)
                if error.code == Code::Damaged
                    && target.if_epoch.is_none()
                    && target.life.is_none() =>
            {
                self.local().delete_damaged(LogName::machine(target.name), deadline).await
            }
            deleted => Ok(deleted?.epoch),
        }
    }

    /// Keeps memory and root disk as they are now.
    pub async fn checkpoint(
        &self,
        target: Target<'_>,
        idempotency_key: Option<&str>,
    ) -> Result<CheckpointInfo> {
        let request = self.request_id(idempotency_key, &("checkpoint", target.name));
        let id = hex::encode(&request.0[..8]);
        let (mut made, _) = self.order_checkpoints(target, Command::Checkpoint { id }).await?;
        made.pop().ok_or_else(strange_answer)
    }

    /// A machine's checkpoints, oldest first.
    pub async fn checkpoints(&self, target: Target<'_>) -> Result<(Vec<CheckpointInfo>, Epoch)> {
        self.order_checkpoints(target, Command::ListCheckpoints).await
    }

    /// Drops a checkpoint. Forks that were made from it are unharmed.
    pub async fn delete_checkpoint(&self, target: Target<'_>, id: String) -> Result<Epoch> {
        Ok(self.order(target, Command::DropCheckpoint { id }).await?.epoch)
    }

    /// Every host by name, each as its healthiest run.
    pub fn hosts(&self) -> Vec<HostInfo> {
        self.local().hosts().into_values().map(|(_, info)| info).collect()
    }

    /// Has a host give its machines away and take none, or take them again.
    pub async fn drain(&self, name: &HostName, draining: bool) -> Result<()> {
        let local = self.local();
        let no_such_host = || Code::NotFound.because(format!("there is no host {name}"));
        let (member, _) = local.hosts().remove(name).ok_or_else(no_such_host)?;
        match local
            .call_on(&member.incarnation, Call::Drain(draining), local.env.now() + REQUEST_DEADLINE)
            .await
        {
            Ok(_) => {
                self.host.hints.draining.note(member.incarnation.id, draining, local.env.now());
                Ok(())
            }
            Err(crate::RouteError::Unanswered) => {
                Err(Code::Interrupted.because(format!("host {name} did not answer")))
            }
            Err(_) => Err(Code::Unavailable.because(format!("host {name} cannot be reached"))),
        }
    }

    /// Has a machine's owner carry out `order`.
    pub(crate) async fn order(&self, target: Target<'_>, order: Command) -> Result<Report> {
        self.order_by(target, order, self.env().now() + REQUEST_DEADLINE).await
    }

    /// The same, by `deadline` unless data is moving.
    pub(crate) async fn order_by(
        &self,
        target: Target<'_>,
        order: Command,
        deadline: Instant,
    ) -> Result<Report> {
        let Target { name, if_epoch, life } = target;
        let began = self.env().now();
        let mut is_under_way = false;
        let attempt = Attempt { call: self.env().random(), unanswered: 0, last_epoch: None };
        let mut routed =
            RoutedCommand { node: self, name, order: &order, if_epoch, life, deadline, attempt };
        while self.env().now() - began < LONGEST_UPLOAD {
            match self.dispatch(name, routed.deadline, &mut routed).await {
                Ok(Answer::Report(report)) => {
                    self.host.gossip.learn(report.row.clone());
                    return Ok(*report);
                }
                Ok(Answer::Working) => {
                    (is_under_way, routed.deadline) = (true, self.env().now() + REQUEST_DEADLINE)
                }
                Ok(_) => return Err(strange_answer()),
                Err(error) if is_under_way => return Err(error.after_possible_effect()),
                Err(error) => return Err(error),
            }
        }
        Err(Code::Interrupted.because(format!("machine {name} is still being uploaded")))
    }

    async fn order_and_describe(&self, target: Target<'_>, order: Command) -> Result<MachineInfo> {
        let report = self.order(target, order).await?;
        self.host.hints.awake.note(target.name.clone(), report.is_awake, self.env().now());
        from_report(report).ok_or_else(strange_answer)
    }

    async fn order_checkpoints(
        &self,
        target: Target<'_>,
        order: Command,
    ) -> Result<(Vec<CheckpointInfo>, Epoch)> {
        match self.order(target, order).await? {
            Report { detail: Detail::Checkpoints(list), epoch, .. } => Ok((list, epoch)),
            _ => Err(strange_answer()),
        }
    }
}

/// Every machine in the replica, by name. It is locked for only a page at a time.
pub(crate) fn machine_rows(gossip: &Gossip, mut after: Option<Name>) -> impl Iterator<Item = Row> {
    const PAGE_ROWS: usize = 500;
    let pages = std::iter::from_fn(move || {
        let page = gossip.list(Kind::Machine, after.as_ref(), PAGE_ROWS);
        after = Some(page.last()?.name().clone());
        Some(page)
    });
    pages.flatten()
}

pub(crate) fn strange_answer() -> roost_types::Error {
    Code::Interrupted.because("the machine's host gave an answer that does not fit the call")
}

fn from_report(report: Report) -> Option<MachineInfo> {
    Some(MachineInfo {
        name: report.row.name().clone(),
        settings: report.row.machine()?.settings.clone(),
        state: if report.is_awake { MachineState::Running } else { MachineState::Asleep },
        was_suspended: report.was_suspended,
        host: report.host,
        epoch: report.epoch,
        life: report.life,
        profile: if let Detail::Profile(profile) = report.detail { Some(profile) } else { None },
    })
}

impl LocalIncarnation {
    /// A machine by its owner's word, or else by the bucket's.
    async fn status(self: &Arc<Self>, log: &LogName) -> Result<Option<MachineInfo>> {
        let deadline = self.env.now() + REQUEST_DEADLINE - STATUS_TIMEOUT;
        let known = self.gossip().get(log).filter(|row| row.machine().is_some());
        let mut answer = self.ask_owner(known.as_ref()).await;
        if let Some(Answer::Report(report)) = answer {
            return Ok(from_report(*report));
        }
        let (row, stored) = match (self.look_up(log, deadline).await, known.clone()) {
            (Ok(record), _) => {
                (record.row(log), record.machine().map(|it| (it.life(), it.profile.clone())))
            }
            (Err(error), Some(known)) if !matches!(error.code, Code::NotFound | Code::Damaged) => {
                (known, None)
            }
            (Err(error), _) => return Err(error),
        };
        if known.is_none_or(|known| known.stamp != row.stamp) {
            answer = self.ask_owner(Some(&row)).await;
        }
        let has_owner = row.machine().is_some_and(|machine| machine.owner.is_some());
        let is_orphaned = match answer {
            Some(Answer::Report(report)) => return Ok(from_report(*report)),
            // Its lease is live, so the machine is just leaving it or just arriving.
            Some(_) => false,
            None => !has_owner || self.has_lost_its_owner(&row, deadline).await,
        };
        Ok(self.describe(&row).map(|info| {
            let state = if is_orphaned { MachineState::Orphaned } else { MachineState::Unknown };
            let (life, profile) = stored.unzip();
            MachineInfo { life, profile, state, ..info }
        }))
    }

    async fn ask_owner(self: &Arc<Self>, row: Option<&Row>) -> Option<Answer> {
        let (name, owner) = (row?.name().clone(), row?.machine()?.owner?);
        let owner = self.gossip().member(owner).filter(|member| member.status != Status::Dead)?;
        let deadline = self.env.now() + STATUS_TIMEOUT;
        let answer = self.call_on(&owner.incarnation, Call::Status { name }, deadline).await;
        match &answer {
            Ok(Answer::Report(report)) => self.gossip().learn(report.row.clone()),
            Ok(_) => {}
            Err(_) => self.suspect(owner.incarnation.id),
        }
        answer.ok()
    }

    /// Whether the owner in `row`, which has not answered, has stopped renewing its lease too.
    /// Gossip would call it alive for some seconds yet, and its machines asleep.
    async fn has_lost_its_owner(self: &Arc<Self>, row: &Row, deadline: Instant) -> bool {
        let owner = row.machine().and_then(|machine| machine.owner);
        let Some(owner) = owner.filter(|&owner| owner != self.id()) else { return false };
        let give_up = deadline.min(self.env.now() + STATUS_TIMEOUT);
        self.suspect(owner);
        while !self.gossip().has_ended(owner) {
            match self.concern(owner).0 {
                Verdict::Renewing => return false,
                Verdict::Unknown if self.env.now() < give_up => self.await_verdict().await,
                // With the bucket away no lease is renewed, and none ends.
                _ => return self.lease.is_live(),
            }
        }
        true
    }

    /// A machine as far as this host knows without asking.
    fn describe(&self, row: &Row) -> Option<MachineInfo> {
        let (name, machine) = (row.name(), row.machine()?);
        // This host may have lost the machine and not know it yet.
        if let Some(report) = self.machines.report(name).filter(|own| own.row.stamp >= row.stamp) {
            let info = from_report(report)?;
            let state = if self.lease.is_live() { info.state } else { MachineState::Unknown };
            return Some(MachineInfo { state, ..info });
        }
        let owner = machine.owner.and_then(|owner| self.gossip().member(owner));
        let is_lost = |id| self.gossip().has_ended(id) || self.is_silent(id);
        let state = match &owner {
            _ if machine.owner.is_none_or(is_lost) => MachineState::Orphaned,
            Some(owner) if owner.status == Status::Alive => {
                match self.host.hints.awake.get(name, self.env.now()) {
                    Some(true) => MachineState::Running,
                    None if self.gossip().is_awake(owner.incarnation.id, name) => {
                        MachineState::Running
                    }
                    _ => MachineState::Asleep,
                }
            }
            _ => MachineState::Unknown,
        };
        let (name, settings) = (name.clone(), machine.settings.clone());
        let host = owner.map(|owner| owner.incarnation.host);
        Some(MachineInfo {
            name,
            settings,
            state,
            was_suspended: false,
            host,
            epoch: machine.epoch,
            life: None,
            profile: None,
        })
    }

    fn hosts(&self) -> BTreeMap<HostName, (Member, HostInfo)> {
        let mut hosts: Vec<_> =
            self.gossip().members().into_iter().map(|m| self.host_info(m)).collect();
        // Of the incarnations with one name, the last to be inserted stays.
        hosts.sort_by_key(|(_, info)| std::cmp::Reverse(info.status));
        hosts.into_iter().map(|host| (host.1.name.clone(), host)).collect()
    }

    fn host_info(&self, member: Member) -> (Member, HostInfo) {
        let mut summary = member.summary;
        if member.incarnation.id == self.id() {
            summary = self.machines.summary();
        } else if let Some(draining) =
            self.host.hints.draining.get(&member.incarnation.id, self.env.now())
        {
            summary.draining = draining;
        }
        // The replica is ahead of the summaries, and has the effects of this host's own calls.
        summary.machines = self.gossip().owned_by(member.incarnation.id) as u32;
        if self.gossip().has_ended(member.incarnation.id) {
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

/// The effects of calls that this host has answered, shown until gossip has had time to bring them.
#[derive(Default)]
pub(crate) struct Hints {
    awake: Recent<Name, bool, 8>,
    draining: Recent<roost_types::IncarnationId, bool, 8>,
}
