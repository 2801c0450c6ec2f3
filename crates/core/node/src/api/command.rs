//! Sending a command to a machine's owner.

use std::sync::Arc;
use std::time::Duration;

use roost_types::tuning::REQUEST_DEADLINE;
use roost_types::{
    Code, Epoch, IncarnationId, Instant, LogName, MachineRow, ProjectId, Result, Row,
};

use super::create::NewFork;
use super::restores::Restoring;
use super::saves::Unfinished;
use super::{Node, Target};
use crate::calls::{Answer, AttemptId, Call, Command, Force, Report, Route, RouteError};
use crate::handler::execute;
use crate::routing::RoutedCall;
use crate::tuning::api::{LONGEST_UPLOAD, WAIT_AFTER_PROGRESS};

#[roost_types::boxed]
impl Node {
    /// Has a machine's owner carry out `command`.
    pub(crate) async fn command(&self, target: Target<'_>, command: Command) -> Result<Report> {
        self.command_by(target, command, self.deadline()).await
    }

    /// Like [`Node::command`], but by `deadline` unless data is moving.
    pub(crate) async fn command_by(
        &self,
        target: Target<'_>,
        command: Command,
        deadline: Instant,
    ) -> Result<Report> {
        self.command_with(target, command, Force::Never, deadline).await
    }

    /// Like [`Node::command_by`], for a command that ends the guest.
    pub(crate) async fn command_with(
        &self,
        target: Target<'_>,
        command: Command,
        force: Force,
        deadline: Instant,
    ) -> Result<Report> {
        self.route_command(target, command, force, None, deadline).await
    }

    /// Asks `parent` for what a `fork` starts from. An orphan is not taken over for a fork that would
    /// be refused, since its host may only be stopped, and would lose the guest.
    pub(super) async fn share(
        &self,
        parent: Target<'_>,
        checkpoint: Option<String>,
        fork: NewFork<'_>,
        deadline: Instant,
    ) -> Result<Report> {
        let command = match fork.extras.volume {
            Some(_) => Command::ShareWithVolume { checkpoint },
            None => Command::Share { checkpoint },
        };
        self.route_command(parent, command, Force::Never, Some(fork), deadline).await
    }

    #[roost_types::boxed]
    async fn route_command(
        &self,
        target: Target<'_>,
        command: Command,
        force: Force,
        unchecked: Option<NewFork<'_>>,
        deadline: Instant,
    ) -> Result<Report> {
        let (name, began) = (target.name, self.env().now());
        let (mut is_under_way, is_restore) = (false, matches!(command, Command::Restore { .. }));
        let attempt = AttemptId { call: self.env().random(), number: 0, last_epoch: None };
        let mut routed = RoutedCommand {
            node: self,
            target,
            command: &command,
            force,
            unchecked,
            deadline,
            attempt,
            unfinished: None,
            restoring: is_restore.then(|| Restoring::begin(self.local(), name)),
        };
        while self.env().now() - began < LONGEST_UPLOAD {
            let known = self.host.replica.known_position(&LogName::machine(name));
            let outcome = self.dispatch(name, routed.deadline, &mut routed).await;
            if let Err(error) = &outcome
                && error.code == Code::Unavailable
                && Box::pin(self.outwait_absence(name, &command, error, known, routed.deadline))
                    .await
            {
                continue;
            }
            let time_left = match outcome {
                Ok(Answer::Report(report)) => {
                    self.host.gossip.learn(report.row.clone());
                    let deadline = if is_under_way {
                        // The last attempt may have waited for something other than its data.
                        let ago = Duration::from_millis(report.moved_ago_ms.unwrap_or(0).into());
                        let left = routed.deadline - self.env().now();
                        self.put_off_deadline(REQUEST_DEADLINE.saturating_sub(ago).max(left))
                    } else {
                        deadline
                    };
                    if let Some(first) = routed.unfinished {
                        Box::pin(self.check_repeated_save(name, first, &report, deadline)).await?;
                    }
                    if command.is_save() {
                        self.note_save(&report);
                    }
                    return Ok(*report);
                }
                Ok(Answer::Progressed { ago_ms }) => {
                    WAIT_AFTER_PROGRESS.saturating_sub(Duration::from_millis(ago_ms.into()))
                }
                // An owner that was not told whose call this is cannot say when.
                Ok(Answer::Working) => REQUEST_DEADLINE,
                Ok(_) => return Err(strange_answer()),
                // All that a restore has done by then is to wait for a sync.
                Err(error) if is_restore && error.code == Code::Damaged => return Err(error),
                Err(error) if error.code == Code::Unsynced => return Err(error),
                Err(error) if is_under_way => return Err(error.after_possible_effect()),
                Err(error) => return Err(error),
            };
            (is_under_way, routed.deadline) = (true, self.put_off_deadline(time_left));
        }
        let work = if is_restore { "synced" } else { "uploaded" };
        Err(Code::Interrupted.because(format!("machine {name} is still being {work}")))
    }
}

pub(crate) fn strange_answer() -> roost_types::Error {
    Code::Interrupted.because("the machine's host gave an answer that does not fit the call")
}

/// A command on its way to a machine's owner.
struct RoutedCommand<'a> {
    node: &'a Node,
    target: Target<'a>,
    command: &'a Command,
    force: Force,
    /// The fork that it is for, until that has been checked. Until then it takes nothing over.
    unchecked: Option<NewFork<'a>>,
    deadline: Instant,
    attempt: AttemptId,
    unfinished: Option<Unfinished>,
    restoring: Option<Arc<Restoring>>,
}

impl RoutedCommand<'_> {
    fn row(&self) -> Option<MachineRow> {
        self.node.host.gossip.get(&LogName::machine(self.target.name))?.machine().cloned()
    }

    /// The last epoch in which a fork that is unchecked may act. A takeover would begin the next.
    fn epoch_without_takeover(&self) -> Option<Epoch> {
        self.unchecked.and(self.row()).filter(|row| row.owner.is_some()).map(|row| row.epoch)
    }

    /// The last epoch in which the attempt that goes `to` an incarnation may act, if its command has a
    /// limit of its own.
    fn last_epoch_at(&self, to: IncarnationId) -> Result<Option<Epoch>, RouteError> {
        let Some(restoring) = &self.restoring else { return Ok(self.epoch_without_takeover()) };
        restoring.last_epoch_at(to, self.target.name, self.row(), self.node.env().now())
    }

    fn call(&self, last_epoch: Option<Epoch>, force: Force) -> Call {
        let Target { name, if_epoch, life } = self.target;
        let (name, command) = (name.clone(), self.command.clone());
        let attempt = Some(AttemptId { last_epoch, ..self.attempt });
        let project = self.node.project.as_ref().map(ProjectId::of);
        match force {
            Force::Never if project.is_none() => {
                Call::Command { name, command, if_epoch, life, attempt }
            }
            force => Call::Forced { name, command, if_epoch, life, attempt, force, project },
        }
    }

    /// Awaits the `attempt` that goes `to` an incarnation, and notes a save that it leaves unfinished.
    async fn watch(
        &mut self,
        to: IncarnationId,
        attempt: impl Future<Output = Result<Answer, RouteError>>,
    ) -> Result<Answer, RouteError> {
        // A save that names its epoch can succeed in no other.
        if !self.command.is_save() || self.target.if_epoch.is_some() {
            return attempt.await;
        }
        let (gossip, log) = (&self.node.host.gossip, LogName::machine(self.target.name));
        let by_row = |row: Row| {
            let (epoch, stamp) = (row.machine()?.epoch, row.stamp);
            Some(Unfinished { to, epoch, stamp, is_unanswered: false })
        };
        let (earlier, this) = (self.unfinished, gossip.get(&log).and_then(by_row));
        // This is noted first, because an attempt is dropped if its host's lease ends.
        self.unfinished = earlier.or(this).map(|it| Unfinished { is_unanswered: true, ..it });
        let outcome = attempt.await;
        self.unfinished = match outcome {
            Err(RouteError::Unanswered) => self.unfinished,
            Err(RouteError::Later(_)) => earlier.or(this),
            // That took long enough for a row that lagged to catch up.
            Ok(Answer::Working | Answer::Progressed { .. }) => {
                let is_its = |row: &Row| row.machine().is_some_and(|it| it.owner == Some(to));
                earlier.or_else(|| gossip.get(&log).filter(is_its).and_then(by_row)).or(this)
            }
            _ => earlier,
        };
        outcome
    }
}

impl RoutedCall for RoutedCommand<'_> {
    type Output = Answer;

    async fn prepare(&mut self, to: IncarnationId) -> Result<(), RouteError> {
        if let Some(fork) = self.unchecked
            && let Some(owner) = self.row().and_then(|row| row.owner).filter(|&it| it != to)
        {
            let checking = self.node.check_fork_of_orphan(self.target, owner, fork);
            Box::pin(checking).await.map_err(RouteError::Failed)?;
            self.unchecked = None;
        }
        Ok(())
    }

    async fn here(&mut self) -> Result<Answer, RouteError> {
        let local = self.node.local();
        let last_epoch = self.last_epoch_at(local.id())?;
        let call = self.call(last_epoch, self.force);
        self.watch(local.id(), execute(&local, call, self.deadline)).await
    }

    async fn there(&mut self, route: Route) -> Result<Answer, RouteError> {
        let local = self.node.local();
        let last_epoch =
            self.last_epoch_at(route.incarnation)?.or_else(|| Some(self.row()?.epoch.next()));
        let attempt = local.peers.call(route, self.call(last_epoch, self.force), self.deadline);
        // It may be dropped before it returns, and arrive all the same.
        self.attempt = self.attempt.next();
        self.watch(route.incarnation, attempt).await
    }

    /// A second attempt under a new epoch would be told that it changed nothing, which may be
    /// untrue.
    fn may_repeat(&self) -> bool {
        self.command.may_repeat() && self.target.if_epoch.is_none()
    }

    fn is_command(&self) -> bool {
        true
    }

    fn needs_slot(&self) -> bool {
        self.command.needs_slot(self.target.if_epoch)
    }
}
