//! Describing and listing machines. Nothing here counts as activity, or wakes or moves a machine.

use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use roost_fence::watch::Verdict;
use roost_gossip::{Member, Status};
use roost_types::{
    Code, Epoch, HostName, IncarnationId, Instant, Kind, Life, LogName, Name, PackedMap, Platform,
    Profile, Result, Row, Settings, SoftwareId,
};

use super::{Node, Target};
use crate::calls::{Answer, Call, Detail, Report, Transition};
use crate::handler::call_on;
use crate::local::LocalIncarnation;
use crate::ranking::{can_resume, may_run};
use crate::replica::not_found;
use crate::routing;
use crate::tuning::api::STATUS_TIMEOUT;
use crate::tuning::routing::FIRST_CHOICES;

/// A machine, as the API shows it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MachineInfo {
    /// Its name.
    pub name: Name,
    /// What it was created with.
    pub settings: Settings,
    /// Whose it is, unless it is the operator's.
    pub project: Option<Name>,
    /// Its labels, unless this comes from a row that lacks them.
    pub labels: Option<PackedMap>,
    /// The period of its schedule, or 0.
    pub wake_every_s: u32,
    /// Whether it is known to have [`Profile::sleep_while_waiting`], which no row tells.
    pub sleeps_while_waiting: bool,
    /// What it is doing.
    pub state: MachineState,
    /// Whether its owner says that a client has suspended it since it last ran. A machine is also
    /// asleep when idle, and after a crash or a move, though nobody wanted that. None if its owner
    /// is alive and does not answer.
    pub was_suspended: Option<bool>,
    /// The transition that its owner says it is in.
    pub transition: Option<Transition>,
    /// Whether it is known that it has to stay awake. If it is not running, it soon will be.
    pub keeps_running: bool,
    /// Its owner, or its last one, if that is known.
    pub host: Option<HostName>,
    /// Its epoch.
    pub epoch: Epoch,
    /// The earliest epoch from which it has come to that one without going back to saved state. The replica
    /// and an owner of format 6 do not say.
    pub unbroken_since: Option<Epoch>,
    /// Which machine of its name it is, unless this comes from the replica, which does not say.
    pub life: Option<Life>,
    /// Its profile, if [`Node::machine`] could get it from the owner or the bucket.
    pub profile: Option<Arc<Profile>>,
    /// The checkpoint that has memory which it had to boot without, if the same is true of that.
    pub unresumed: Option<String>,
    /// The newest checkpoint of a guest that it was taken from, likewise.
    pub superseded: Option<String>,
    /// What its memory was last saved on, if it is a Linux machine that has saved any since its boot.
    pub platform: Option<Platform>,
    /// What its guest or its saved memory runs, if that is known.
    pub software: Option<SoftwareId>,
    /// The release of that kernel, unless this comes from the replica.
    pub kernel_release: Option<String>,
    /// In the answer to a fork or a restore, whether it will resume its memory and not boot.
    pub memory_kept: Option<bool>,
    /// When it may have gone back to saved state, if its clients may not know that yet. The replica
    /// does not say.
    pub went_back_unix_ms: Option<u64>,
    /// The same, until a client has accepted that, however long ago it was told.
    pub unaccepted_loss_unix_ms: Option<u64>,
}

impl MachineInfo {
    /// Whether a reboot would update it, in a fleet that supplies `latest`. Memory that does not say what it
    /// runs was saved before format 7.
    pub fn is_outdated(&self, latest: SoftwareId) -> bool {
        self.software.map_or(self.platform.is_some(), |it| it.is_outdated(latest))
    }
}

/// What a machine is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MachineState {
    /// It has a guest, or its last one's state is still being uploaded.
    Running,
    /// Its state is in the bucket, and its guest is kept, frozen.
    Paused,
    /// Its guest is gone and its state is in the bucket.
    Asleep,
    /// It has no live owner.
    Orphaned,
    /// Its owner may be alive, but cannot be asked.
    Unknown,
}

#[roost_types::boxed]
impl Node {
    /// A machine, from its owner if that can be reached. This is not activity, and moves nothing.
    pub async fn machine(&self, target: Target<'_>) -> Result<MachineInfo> {
        let log = LogName::machine(target.name);
        let info = self.status(&log).await?;
        let info = info.filter(|it| self.project.is_none() || it.project == self.project);
        let info = info.ok_or_else(|| not_found(&log))?;
        info.life.map_or(Ok(()), |life| life.check(target.life))?;
        if target.if_epoch.is_some_and(|expected| expected != info.epoch) {
            return Err(Code::EpochMismatch.because(format!("{log} is in epoch {}", info.epoch)));
        }
        Ok(info)
    }

    /// Notes that a guest has answered a request that `arrived` then. Its machine is running,
    /// whatever earlier calls said, and gossip may not have brought that yet.
    pub fn note_answer(&self, name: &Name, arrived: Instant) {
        self.state
            .state_hints
            .change_if_before(name, arrived, |hint| hint.1 = MachineState::Running);
    }

    /// Up to `limit` machines by name, from this host's replica.
    pub fn machines(&self, after: Option<&Name>, limit: usize) -> Vec<MachineInfo> {
        let local = self.local();
        let rows = local.gossip().list(Kind::Machine, after, limit);
        rows.iter().filter_map(|row| self.describe(&local, row)).collect()
    }

    /// Every Linux machine in the replica, with its life if it is a sandbox, and its project. It is slow to go through them all.
    pub fn linux_machines(&self) -> impl Iterator<Item = (Name, Life, Option<Name>)> {
        crate::replica::machine_rows(&self.host.gossip, None).filter_map(|row| {
            let machine =
                row.machine().filter(|it| it.settings.image.as_str() != Settings::PROBE_IMAGE)?;
            Some((row.name().clone(), machine.life_as_sandbox(), machine.project.clone()))
        })
    }

    /// Whose the replica takes `machine` to be, unless it lacks that machine.
    pub fn shown_project_of(&self, machine: &Name) -> Option<Option<Name>> {
        Some(self.host.gossip.get(&LogName::machine(machine))?.machine()?.project.clone())
    }

    /// The life that the replica takes `sandbox` to have. One that it lacks is new, and the first of its name.
    pub fn shown_life_of(&self, sandbox: &Name) -> Life {
        let row = self.host.gossip.get(&LogName::machine(sandbox));
        row.and_then(|row| Some(row.machine()?.life_as_sandbox())).unwrap_or(Life(Epoch(1)))
    }

    /// Whether the replica takes `target` to be a Linux machine of the caller's, in the epoch that it names.
    pub fn shows_linux_machine(&self, target: Target<'_>) -> bool {
        let Some(row) = self.host.gossip.get(&LogName::machine(target.name)) else { return false };
        row.machine().is_some_and(|machine| {
            machine.settings.needs() != roost_types::Drivers::NONE
                && target.if_epoch.is_none_or(|epoch| epoch == machine.epoch)
                && (self.project.is_none() || self.project == machine.project)
        })
    }

    /// Whether this host's replica has a machine of this name.
    pub fn has_heard_of(&self, name: &Name) -> bool {
        self.host.gossip.get(&LogName::machine(name)).is_some_and(|row| row.machine().is_some())
    }

    /// Has the replica learn of this machine from the bucket, if there is one.
    pub async fn hear_of(&self, name: &Name, deadline: Instant) -> Result<()> {
        match self.host.replica.look_up(&LogName::machine(name), deadline).await {
            Err(error) if error.code != Code::NotFound => Err(error),
            _ => Ok(()),
        }
    }

    /// How many machines this host's replica has, and a digest of their settings, owners and
    /// epochs.
    pub fn replica(&self) -> (usize, String) {
        self.host.gossip.digest()
    }

    /// A machine as its owner describes it, or else as the bucket does.
    async fn status(&self, log: &LogName) -> Result<Option<MachineInfo>> {
        let local = &self.local();
        let deadline = self.deadline();
        let known = local.gossip().get(log).filter(|row| row.machine().is_some());
        let mut answer = ask_owner(local, known.as_ref(), deadline).await;
        if let Some(Answer::Report(report)) = answer {
            return Ok(self.info_in(*report));
        }
        // The replica cannot stand in for both: this host may have been out of touch for long.
        let record = local.replica.look_up(log, deadline).await?;
        let (row, stored) =
            (record.row(log), record.machine().map(|it| (it.life(), it.profile.clone())));
        if known.is_none_or(|known| known.stamp != row.stamp) {
            answer = ask_owner(local, Some(&row), deadline).await;
        }
        let has_owner = row.machine().is_some_and(|machine| machine.owner.is_some());
        let is_between_owners = match answer {
            Some(Answer::NotHere) => true,
            _ => row.machine().is_some() && !has_owner,
        };
        if is_between_owners && let Some(report) = ask_takers(local, row.name(), deadline).await {
            return Ok(self.info_in(*report));
        }
        let has_answered = answer.is_some();
        let transition = matches!(answer, Some(Answer::Working)).then_some(Transition::Stopping);
        let is_orphaned = match answer {
            Some(Answer::Report(report)) => return Ok(self.info_in(*report)),
            // The owner's lease is live, so the machine is being deleted, or is slow to move.
            Some(_) => false,
            None => !has_owner || has_lost_its_owner(local, &row, deadline).await,
        };
        Ok(self.describe(local, &row).map(|info| {
            let state = if is_orphaned { MachineState::Orphaned } else { MachineState::Unknown };
            let (life, profile) = stored.unzip();
            let was_suspended = (is_orphaned || has_answered).then(|| record.is_suspended());
            let keeps_running = record.machine().is_some_and(|it| it.keeps_running);
            let went_back = record.machine().and_then(|it| it.went_back);
            let labels = profile.as_ref().map(|it| it.labels.clone());
            let info = MachineInfo {
                sleeps_while_waiting: profile.as_ref().is_some_and(|it| it.sleep_while_waiting),
                kernel_release: record
                    .machine()
                    .and_then(|it| Some(it.saved.software.as_ref()?.kernel_release.clone())),
                life,
                labels,
                profile,
                keeps_running,
                unbroken_since: Some(record.unbroken_since()),
                went_back_unix_ms: self.date_if_news(went_back),
                unaccepted_loss_unix_ms: went_back.map(|it| it.at_unix_ms),
                ..info
            };
            let unresumed = record.machine().and_then(crate::machine::set_aside::latest);
            let superseded = record.machine().and_then(crate::machine::superseded::latest);
            MachineInfo { state, was_suspended, transition, unresumed, superseded, ..info }
        }))
    }

    /// A machine as far as this host knows without asking.
    pub(super) fn describe(&self, local: &LocalIncarnation, row: &Row) -> Option<MachineInfo> {
        let (name, machine) = (row.name(), row.machine()?);
        // This host may have lost the machine and not know it yet.
        if let Some(report) = local.machines.report(name).filter(|own| own.row.stamp >= row.stamp) {
            let info = self.info_in(report)?;
            let state = if local.lease.is_live() { info.state } else { MachineState::Unknown };
            return Some(MachineInfo { state, ..info });
        }
        let owner = machine.owner.and_then(|owner| local.gossip().member(owner));
        let state = state_of_all(local, machine.owner, owner.as_ref()).or_else(|| {
            let (gossip, owner) = (local.gossip(), machine.owner?);
            let hint = self.state.state_hints.get(name, local.env.now());
            Some(match hint.filter(|(epoch, _)| *epoch >= machine.epoch) {
                Some((_, state)) => state,
                None if gossip.is_awake(owner, name) => MachineState::Running,
                None if gossip.is_paused(owner, name) => MachineState::Paused,
                None if gossip.is_unreported(owner, name) => MachineState::Unknown,
                None => MachineState::Asleep,
            })
        })?;
        let (name, settings) = (name.clone(), machine.settings.clone());
        let host = owner.map(|owner| owner.incarnation.host);
        Some(MachineInfo {
            name,
            settings,
            project: machine.project.clone(),
            labels: machine.known_labels().as_ref().map(Into::into),
            wake_every_s: machine.wake_every_s,
            sleeps_while_waiting: false,
            state,
            was_suspended: Some(false),
            transition: None,
            keeps_running: false,
            host,
            epoch: machine.epoch,
            life: None,
            profile: None,
            unresumed: None,
            superseded: None,
            platform: machine.platform,
            software: machine.software,
            kernel_release: None,
            memory_kept: None,
            unbroken_since: None,
            went_back_unix_ms: None,
            unaccepted_loss_unix_ms: None,
        })
    }

    /// A machine as its owner describes it.
    pub(super) fn info_in(&self, report: Report) -> Option<MachineInfo> {
        let keeps_running = matches!(report.detail, Detail::ProfileOfRunning(_));
        let (profile, transition) = match report.detail {
            Detail::Profile(profile) | Detail::ProfileOfRunning(profile) => (Some(profile), None),
            Detail::Transition(profile, transition) => (Some(profile), Some(transition)),
            _ => (None, None),
        };
        let row = report.row.machine()?;
        let machine = MachineInfo {
            name: report.row.name().clone(),
            settings: row.settings.clone(),
            project: row.project.clone(),
            wake_every_s: row.wake_every_s,
            sleeps_while_waiting: profile.as_ref().is_some_and(|it| it.sleep_while_waiting),
            labels: row
                .known_labels()
                .as_ref()
                .map(Into::into)
                .or_else(|| Some(profile.as_ref()?.labels.clone())),
            state: match (report.is_awake, report.is_frozen) {
                (true, _) => MachineState::Running,
                (false, true) => MachineState::Paused,
                (false, false) => MachineState::Asleep,
            },
            was_suspended: Some(report.was_suspended),
            keeps_running,
            host: report.host,
            epoch: report.epoch,
            unbroken_since: report.unbroken_since,
            life: report.life,
            unresumed: report.unresumed,
            superseded: report.superseded,
            platform: row.platform,
            software: report.software.as_ref().map(|it| it.id),
            kernel_release: report.software.map(|it| it.kernel_release),
            profile,
            transition,
            memory_kept: None,
            went_back_unix_ms: self.date_if_news(report.went_back),
            unaccepted_loss_unix_ms: report.went_back.map(|it| it.at_unix_ms),
        };
        let memory_kept =
            report.has_memory.map(|has| has && self.can_resume(&machine, row.platform));
        Some(MachineInfo { memory_kept, ..machine })
    }

    /// Whether memory that was saved on `platform` can be resumed by the owner of `machine`, or by a
    /// host that the owner could offer it to.
    pub(super) fn can_resume(&self, machine: &MachineInfo, platform: Option<Platform>) -> bool {
        let may_take = |host: &_| may_run(host, machine.host.as_ref());
        can_resume(&self.host.gossip, &machine.settings, platform, may_take)
    }
}

/// The state that lists show for all the machines of `owner`, unless it is alive to report on each.
pub(super) fn state_of_all(
    local: &LocalIncarnation,
    owner: Option<IncarnationId>,
    member: Option<&Member>,
) -> Option<MachineState> {
    if owner.is_none_or(|id| local.gossip().has_ended(id) || local.detector.is_silent(id)) {
        return Some(MachineState::Orphaned);
    }
    member.is_none_or(|member| member.status != Status::Alive).then_some(MachineState::Unknown)
}

#[roost_types::boxed]
async fn ask_owner(
    local: &Arc<LocalIncarnation>,
    row: Option<&Row>,
    deadline: Instant,
) -> Option<Answer> {
    let (name, owner) = (row?.name().clone(), row?.machine()?.owner?);
    let owner = local.gossip().member(owner).filter(|member| member.status != Status::Dead)?;
    let deadline = deadline.min(local.env.now() + STATUS_TIMEOUT);
    let answer = routing::ask(local, &owner.incarnation, Call::Status { name }, deadline).await;
    match &answer {
        Ok(Answer::Report(report)) => local.gossip().learn(report.row.clone()),
        Ok(_) => {}
        Err(_) => local.detector.suspect(owner.incarnation.id),
    }
    answer.ok()
}

/// Asks the hosts that a move would take the machine to. One that is claiming it answers once it has.
#[roost_types::boxed]
async fn ask_takers(
    local: &Arc<LocalIncarnation>,
    name: &Name,
    deadline: Instant,
) -> Option<Box<Report>> {
    let deadline = deadline.min(local.env.now() + STATUS_TIMEOUT);
    let ask = |taker: Member| async move {
        call_on(local, &taker.incarnation, Call::Status { name: name.clone() }, deadline).await
    };
    let ranking = local.ranking();
    let takers = ranking.heir(name).into_iter().chain(ranking.eligible(name)).take(FIRST_CHOICES);
    let mut answers = FuturesUnordered::from_iter(takers.map(ask));
    while let Some(answer) = answers.next().await {
        if let Ok(Answer::Report(report)) = answer {
            local.gossip().learn(report.row.clone());
            return Some(report);
        }
    }
    None
}

/// Whether the owner in `row`, which has not answered, has stopped renewing its lease too.
/// Gossip would call it alive for some seconds yet, and its machines asleep.
async fn has_lost_its_owner(local: &Arc<LocalIncarnation>, row: &Row, deadline: Instant) -> bool {
    let owner = row.machine().and_then(|machine| machine.owner);
    let Some(owner) = owner.filter(|&owner| owner != local.id()) else { return false };
    let give_up = deadline.min(local.env.now() + STATUS_TIMEOUT);
    local.detector.suspect(owner);
    while !local.gossip().has_ended(owner) {
        match local.detector.verdict(owner) {
            Verdict::Renewing => return false,
            Verdict::Unknown if local.env.now() < give_up => local.detector.await_news(owner).await,
            Verdict::Unknown if give_up == deadline => return false,
            // With the bucket away no lease is renewed, and none ends.
            _ => return local.lease.is_live(),
        }
    }
    true
}
