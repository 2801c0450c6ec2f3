//! The calls that change a machine. Each is a command that the machine's owner carries out.

use roost_types::{Code, Epoch, Kind, LogName, Name, Pairs, Profile, Result, Update};

use super::command::strange_answer;
use super::status::{MachineInfo, MachineState};
use super::{Node, Target};
use crate::calls::{CheckpointInfo, Command, Detail, Force, Report, Timeout};

#[roost_types::boxed]
impl Node {
    /// Returns once the machine's guest runs.
    pub async fn wake(&self, target: Target<'_>) -> Result<MachineInfo> {
        self.command_and_describe(target, Command::Wake).await
    }

    /// Has an orphan taken over now, and not in the background some time later. It is not woken. A
    /// machine that has been released is left to the host that it is moving to. This fails while the
    /// machine's host may return.
    pub async fn rescue(&self, target: Target<'_>) -> Result<()> {
        let row = self.host.gossip.get(&LogName::machine(target.name));
        if row.is_some_and(|row| row.machine().is_some_and(|machine| machine.owner.is_some())) {
            self.command(target, Command::Take { from: None, even_if_awake: false }).await?;
        }
        Ok(())
    }

    /// Returns once memory and disks are durable and the guest is gone.
    pub async fn suspend(&self, target: Target<'_>) -> Result<MachineInfo> {
        self.command_and_describe(target, Command::Suspend).await
    }

    /// Suspends a machine and removes its timeout.
    pub async fn pause(&self, target: Target<'_>) -> Result<()> {
        self.command_and_describe(target, Command::Pause).await.map(drop)
    }

    /// Returns once the root disk is durable.
    pub async fn flush(&self, target: Target<'_>) -> Result<MachineInfo> {
        self.command_and_describe(target, Command::Flush).await
    }

    /// Takes the root disk back to a checkpoint in a new epoch, and memory too if
    /// [`MachineInfo::memory_kept`] says so.
    pub async fn restore(
        &self,
        target: Target<'_>,
        id: String,
        force: Force,
    ) -> Result<MachineInfo> {
        let restored = self.command_with(target, Command::Restore { id }, force, self.deadline());
        self.describe_report(target, restored.await?)
    }

    /// Ends the guest, and begins a new epoch with its disks and fresh memory.
    pub async fn reboot(&self, target: Target<'_>, force: Force) -> Result<MachineInfo> {
        let rebooted = self.command_with(target, Command::Reboot, force, self.deadline());
        self.describe_report(target, rebooted.await?)
    }

    /// Changes a machine's settings, durably. This wakes nothing, and keeps the epoch.
    pub async fn update(&self, target: Target<'_>, update: Update) -> Result<MachineInfo> {
        update.validate()?;
        let labels = update.labels.clone();
        self.check_labels(labels.as_ref())?;
        let (memory_mib, command) = (update.memory_mib, Command::Update(Box::new(update)));
        let machine = match memory_mib {
            Some(mib) => Box::pin(self.resize(target, mib, command)).await?,
            None => self.command_and_describe(target, command).await?,
        };
        Ok(MachineInfo { labels: machine.labels.or(labels.as_ref().map(Into::into)), ..machine })
    }

    /// Carries out a `command` that sets a machine's memory, if its project has room for that.
    async fn resize(&self, target: Target<'_>, mib: u32, command: Command) -> Result<MachineInfo> {
        let project = self.project_of(target).await?;
        let want = (Kind::Machine, std::slice::from_ref(target.name), mib);
        let resize = |_| self.command_and_describe(target, command);
        self.within_quotas(project.as_ref(), want, 0, resize, |_| true).await
    }

    /// Whose quotas a call on `target` counts against.
    async fn project_of(&self, target: Target<'_>) -> Result<Option<Name>> {
        // The replica may show an earlier machine of the name, which was in no project.
        Ok(Box::pin(self.machine(Target { if_epoch: None, ..target })).await?.project)
    }

    /// Refuses labels that Roost's own API may not set.
    pub fn check_labels(&self, labels: Option<&Pairs>) -> Result<()> {
        let Some(labels) = labels else { return Ok(()) };
        Profile::validate_labels(labels)
    }

    /// Deletes a machine. Its volume is detached and kept.
    pub async fn delete(&self, target: Target<'_>) -> Result<Epoch> {
        self.delete_with(target, Force::Never).await
    }

    /// Like [`Node::delete`], but the volume may be left without what the guest has not synced.
    pub async fn delete_with(&self, target: Target<'_>, force: Force) -> Result<Epoch> {
        let deadline = self.deadline();
        match self.command_with(target, Command::Delete, force, deadline).await {
            // The epoch and life of a damaged machine are unknown, so only the operator can delete
            // it, and only without a condition.
            Err(error)
                if error.code == Code::Damaged
                    && target.if_epoch.is_none()
                    && target.life.is_none()
                    && self.project.is_none() =>
            {
                self.delete_damaged(LogName::machine(target.name), deadline).await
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
        let unconditional = Target { if_epoch: None, ..target };
        let machine = Box::pin(self.machine(unconditional)).await?;
        if idempotency_key.is_some()
            && matches!(machine.state, MachineState::Orphaned | MachineState::Unknown)
            && let Some(made) = self.stored_checkpoint(unconditional, &machine, &id).await
        {
            return Ok(made);
        }
        Box::pin(self.check_room_for_checkpoint(target, machine.project, &id)).await?;
        let (mut made, _) = self.command_checkpoints(target, Command::Checkpoint { id }).await?;
        made.pop().ok_or_else(strange_answer)
    }

    /// Refuses a checkpoint that its project has no storage left for, unless the call is a repeat.
    async fn check_room_for_checkpoint(
        &self,
        target: Target<'_>,
        project: Option<Name>,
        id: &str,
    ) -> Result<()> {
        match self.check_storage(project.as_ref()).await {
            Err(refusal) if refusal.code == Code::QuotaExceeded => {
                let (made, _) = self.checkpoints(Target { if_epoch: None, ..target }).await?;
                made.iter().any(|it| it.id == id).then_some(()).ok_or(refusal)
            }
            checked => checked,
        }
    }

    /// A machine's checkpoints, oldest first.
    pub async fn checkpoints(&self, target: Target<'_>) -> Result<(Vec<CheckpointInfo>, Epoch)> {
        let machine = Box::pin(self.machine(target)).await?;
        if matches!(machine.state, MachineState::Orphaned | MachineState::Unknown) {
            return self.stored_checkpoints(target, &machine).await;
        }
        self.command_checkpoints(target, Command::ListCheckpoints).await
    }

    /// Drops a checkpoint. Forks that were made from it are unharmed.
    pub async fn delete_checkpoint(&self, target: Target<'_>, id: String) -> Result<Epoch> {
        Ok(self.command(target, Command::DropCheckpoint { id }).await?.epoch)
    }

    /// Changes a machine's timeout, durably. This wakes nothing, and writes no row, except that an
    /// extension first wakes a paused machine which its timeout would delete.
    pub async fn set_timeout(&self, target: Target<'_>, timeout: Timeout) -> Result<()> {
        self.command(target, Command::SetTimeout(timeout)).await.map(drop)
    }

    /// Replaces or removes a machine's service, durably. This wakes nothing, and writes no row.
    pub async fn set_service(&self, target: Target<'_>, command: Option<String>) -> Result<Epoch> {
        command.as_deref().map_or(Ok(()), Profile::validate_service)?;
        Ok(self.command(target, Command::SetService(command)).await?.epoch)
    }

    async fn command_and_describe(
        &self,
        target: Target<'_>,
        command: Command,
    ) -> Result<MachineInfo> {
        self.describe_report(target, self.command(target, command).await?)
    }

    fn describe_report(&self, target: Target<'_>, report: Report) -> Result<MachineInfo> {
        let machine = self.info_in(report).ok_or_else(strange_answer)?;
        let hint = (machine.epoch, machine.state);
        self.state.state_hints.insert(target.name.clone(), hint, self.env().now());
        Ok(machine)
    }

    async fn command_checkpoints(
        &self,
        target: Target<'_>,
        command: Command,
    ) -> Result<(Vec<CheckpointInfo>, Epoch)> {
        match self.command(target, command).await? {
            Report { detail: Detail::Checkpoints(list), epoch, .. } => Ok((list, epoch)),
            _ => Err(strange_answer()),
        }
    }
}
