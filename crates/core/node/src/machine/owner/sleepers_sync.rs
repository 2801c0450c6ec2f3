//! The sync before a save of a machine whose guest does not run, and has files in its cache.
//!
//! A save puts on the disks all that was written before it, and only a guest that runs can sync. If a request
//! may have written those files, the guest is woken as by a client. Otherwise it runs only for its sync, and is
//! then left as it was found, so that the save keeps memory which goes with its volume.

use std::time::Duration;

use super::capture::Uncaptured;
use super::{Guest, Owner, machine_of};
use crate::calls::Command;
use crate::machine::message::Envelope;
use crate::machine::phase::{SaveFor, SaveStep, WakeFor};
use crate::ranking::can_resume;
use crate::tuning::routing::NETWORK_DELAY;

impl Owner<'_> {
    /// Resumes a guest that owes a sync, if `command` is a save for which a running one would sync.
    pub(super) async fn sync_sleeper(
        &mut self,
        command: &Command,
        envelope: &Envelope,
    ) -> Result<(), Uncaptured> {
        let syncs = match command {
            Command::Suspend => envelope.preconditions.call.is_some(),
            Command::Checkpoint { id } => !self.keeps_checkpoint(id),
            command => command.is_save(),
        };
        let Some(memory) = self.owing_memory().filter(|_| syncs) else { return Ok(()) };
        let is_unsynced = memory.is_unsynced;
        // The suspend that this repeats has had its sync.
        let is_repeat = matches!(command, Command::Suspend | Command::Pause) && self.is_suspended();
        if !is_unsynced && (memory.is_sync_put_off || is_repeat || self.would_only_boot()) {
            return Ok(());
        }
        self.validate(command, envelope)?;
        // These are boxed to keep a sleeping machine's task small.
        match is_unsynced {
            true => Ok(Box::pin(self.wake_if_owing(WakeFor::Client)).await?),
            false => Box::pin(self.run_only_to_sync(envelope)).await,
        }
    }

    /// Whether no living host can resume the memory. A wake would then save none of its files, and set it aside.
    fn would_only_boot(&self) -> bool {
        let (gossip, record) = (self.context.machines.gossip(), self.record());
        let machine = machine_of(&record);
        matches!(self.guest, Guest::Gone(_))
            && !can_resume(gossip, &machine.settings, machine.saved.platform, |_| true)
    }

    /// The guest runs on if it was about to be woken anyway, if a request comes, or if this fails.
    async fn run_only_to_sync(&mut self, envelope: &Envelope) -> Result<(), Uncaptured> {
        let why = SaveFor::SleepAgain { was_paused: matches!(self.guest, Guest::Paused { .. }) };
        let (must_run, suspended_in) = (self.wake_at.is_some(), self.status().suspended_in);
        self.wake_if_owing(WakeFor::CarryingOn).await?;
        let save = self.new_save(why, envelope.deadline - NETWORK_DELAY);
        let Some(mut save) = save.filter(|_| !must_run) else { return Ok(()) };
        self.make_room(&mut save).await?;
        self.sync(&mut save, SaveStep::Syncing).await?;
        if save.gate.close_if_idle(Duration::ZERO, save.gate.opened).is_ok() {
            self.stop_running(&mut save).await?;
            self.context.status.update(|it| it.suspended_in = suspended_in);
        }
        self.settle();
        Ok(())
    }
}
