//! A guest that was saved without a sync: by a flush that nobody asked for, or because it did not
//! sync in time for a host that had to let it go.
//!
//! Its memory may hold the only copy of some files. So it is resumed before any command for which a
//! running guest would sync, and no such command cuts its resume short.

use roost_types::Instant;

use super::{Guest, Owner};
use crate::calls::{Command, Priority, RouteError};
use crate::machine::gate::RequestGate;
use crate::machine::log_writer::{self, Capture};
use crate::machine::message::Envelope;

impl Owner<'_> {
    /// Has the record say that the guest of this capture has yet to sync.
    pub(super) fn mark_unsynced(&self, capture: &mut Capture) {
        capture.resume.is_unsynced = true;
    }

    /// Marks the capture of a guest that runs on, unless it has had no request since a sync began.
    pub(super) fn mark_unless_synced(
        &self,
        capture: &mut Capture,
        gate: &RequestGate,
        sync_began: Option<Instant>,
    ) {
        if gate.guest.has_caches() && sync_began.is_none_or(|began| gate.was_used_since(began)) {
            self.mark_unsynced(capture);
        }
    }

    /// Memory that its volume has left behind owes nothing, but only a claim of that shows it.
    pub(super) fn owes_a_sync(&self) -> bool {
        let Guest::Gone(Some(resume)) = &self.guest else { return false };
        resume.is_unsynced
            && self.spaces.volume.as_ref().is_none_or(|it| it.writes() == resume.volume_writes)
    }

    /// Wakes the machine, unless the claim of its volume shows that it would only boot.
    pub(super) async fn wake_if_owing(&mut self) -> Result<(), RouteError> {
        self.check_may_wake()?;
        self.claim_volume().await?;
        if self.owes_a_sync() {
            self.wake().await?;
        }
        Ok(())
    }

    /// Resumes a guest that owes a sync, if `command` is a save for which a running one would sync.
    pub(super) async fn wake_to_sync(
        &mut self,
        command: &Command,
        envelope: &Envelope,
    ) -> Result<(), RouteError> {
        let syncs = match command {
            Command::Suspend => envelope.preconditions.call.is_some(),
            Command::Checkpoint { id } => !self.keeps_checkpoint(id),
            command => command.is_save(),
        };
        if !(syncs && self.owes_a_sync()) {
            return Ok(());
        }
        self.validate(command, envelope)?;
        Box::pin(self.wake_if_owing()).await
    }

    /// Waits for a guest to start, unless a command preempts that or a kill can wait no longer.
    pub(super) async fn await_start<T>(
        &self,
        starting: impl Future<Output = T>,
    ) -> Result<T, RouteError> {
        let _awaited = self.owes_a_sync().then(|| self.context.status.last_syncs.clone());
        let starting = self.unless_preempted(Priority::Ordinary, starting);
        let Some(give_up_at) = self.give_up_start_at else { return starting.await };
        let started = self.context.machines.env.timeout_at(give_up_at, starting).await;
        started.unwrap_or_else(|_| Err(log_writer::preempted(&self.context.name)))
    }
}
