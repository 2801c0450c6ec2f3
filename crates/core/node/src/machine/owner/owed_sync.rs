//! A guest that was saved without a sync, because it seemed hung to a host that had to let it go.
//!
//! Its memory may hold the only copy of some files. So it is resumed before any command for which a
//! running guest would sync, and a reboot gives it as long to come back as it would give it to sync.

use roost_types::Code;
use tokio_util::sync::CancellationToken;

use super::sync_progress::{Progress, SyncProgress};
use super::{Guest, Owner};
use crate::calls::{Command, Priority, RouteError};
use crate::machine::log_writer;
use crate::machine::message::Envelope;
use crate::tuning::machine::{REBOOT_SYNC_HUNG_AFTER, SYNC_CHECK_INTERVAL};

#[derive(Default)]
pub(super) struct OwedSync {
    /// Cancelled once the guest has been free to come back for that long, and has not.
    hung: CancellationToken,
    /// Whether the wake that is under way is for a reboot.
    is_for_reboot: bool,
}

impl Owner<'_> {
    fn owes_a_sync(&self) -> bool {
        matches!(&self.guest, Guest::Gone(Some(resume)) if resume.devices.is_unsynced())
    }

    /// Resumes a guest that owes a sync, if `command` would have a running one make it.
    pub(super) async fn wake_to_sync(
        &mut self,
        command: &Command,
        envelope: &Envelope,
    ) -> Result<(), RouteError> {
        let syncs = match command {
            Command::Suspend => envelope.preconditions.call.is_some(),
            Command::Checkpoint { id } => !self.keeps_checkpoint(id),
            Command::Flush | Command::Share { checkpoint: None } => true,
            Command::Reboot => !self.owed_sync.hung.is_cancelled(),
            _ => false,
        };
        if !(syncs && self.owes_a_sync()) {
            return Ok(());
        }
        self.validate(command, envelope)?;
        self.owed_sync.is_for_reboot = matches!(command, Command::Reboot);
        let woken = Box::pin(self.wake()).await;
        match (woken, std::mem::take(&mut self.owed_sync.is_for_reboot)) {
            (Err(_), true) if self.owed_sync.hung.is_cancelled() => Ok(()),
            // A reboot is the way out if that memory can never be resumed.
            (Err(RouteError::Failed(error)), true) if error.code != Code::Overloaded => Ok(()),
            (woken, _) => woken.map(drop),
        }
    }

    /// Waits for a guest to start, unless a command preempts that.
    pub(super) async fn await_start<T>(
        &self,
        starting: impl Future<Output = T>,
    ) -> Result<T, RouteError> {
        let mut starting = std::pin::pin!(starting);
        if self.owes_a_sync() {
            let unless_hung = self.owed_sync.hung.run_until_cancelled(&mut starting);
            match self.unless_preempted(Priority::Reboot, unless_hung).await? {
                Some(started) => return Ok(started),
                None if self.owed_sync.is_for_reboot => {
                    return Err(log_writer::preempted(&self.context.name));
                }
                None => {}
            }
        }
        self.unless_preempted(Priority::Ordinary, starting).await
    }

    /// Waits for the driver to start a guest, and notes if one that owes a sync is hung.
    pub(super) async fn watch_start<T>(&self, starting: impl Future<Output = T>) -> T {
        if !self.owes_a_sync() {
            return starting.await;
        }
        // The driver would do this too, but the guest is not to blame for the time.
        if self.spaces.memory.prefetch().await.is_err() {
            return starting.await;
        }
        let watching = async {
            let mut progress = SyncProgress::new(self.sample(), REBOOT_SYNC_HUNG_AFTER, 0);
            while progress.note(self.sample()) != Progress::Hung {
                self.context.machines.env.sleep(SYNC_CHECK_INTERVAL).await;
            }
            self.owed_sync.hung.cancel();
            std::future::pending().await
        };
        tokio::select! {
            biased;
            started = starting => started,
            never = watching => never,
        }
    }
}
