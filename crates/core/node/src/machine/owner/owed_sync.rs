//! A guest that was saved without a sync: by a flush that nobody asked for, or because it seemed
//! hung to a host that had to let it go.
//!
//! Its memory may hold the only copy of some files. So it is resumed before any command for which a
//! running guest would sync, and a reboot gives it as long to come back as it would give it to sync.
//! So do a restore and a delete if it has a volume, but they go ahead if it cannot be resumed.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use roost_driver::CpuMeter;
use roost_types::{Code, FleetFormat, Instant};
use tokio_util::sync::CancellationToken;

use super::sync_progress::{Progress, SyncProgress};
use super::{Guest, Owner};
use crate::calls::{Command, Priority, RouteError};
use crate::machine::gate::RequestGate;
use crate::machine::log_writer::{self, Capture};
use crate::machine::message::{Envelope, Message};
use crate::tuning::machine::{
    MAX_STARVED_SYNC, REBOOT_SYNC_HUNG_AFTER, SYNC_CHECK_INTERVAL, TIME_AFTER_LAST_SYNC,
};
use crate::tuning::routing::NETWORK_DELAY;

/// What a start comes to. There is no guest if the saved memory cannot be resumed on this host.
type Started<T> = Result<Option<T>, RouteError>;

#[derive(Default)]
pub(super) struct OwedSync {
    /// Cancelled once the guest has been free to come back for that long, and has not.
    hung: CancellationToken,
    /// Whether the wake that is under way is for a reboot.
    is_for_reboot: bool,
    /// From when that wake may be given up, if it is for a restore or a delete.
    give_up_at: Option<Instant>,
    /// Whether the last start would have counted as hung, had it not been kept from a core.
    was_starved: AtomicBool,
}

impl Owner<'_> {
    /// Has the record say that the guest of this capture has yet to sync.
    pub(super) fn mark_unsynced(&mut self, capture: &mut Capture) {
        if self.context.machines.env.formats().current() >= FleetFormat::UNSYNCED_MEMORY {
            capture.resume.is_unsynced = true;
            self.owed_sync = OwedSync::default();
        }
    }

    /// Marks the capture of a guest that runs on, unless it has had no request since a sync began.
    pub(super) fn mark_unless_synced(
        &mut self,
        capture: &mut Capture,
        gate: &RequestGate,
        sync_began: Option<Instant>,
    ) {
        if gate.guest.has_caches() && sync_began.is_none_or(|began| gate.was_used_since(began)) {
            self.mark_unsynced(capture);
        }
    }

    /// Memory that its volume has left behind owes nothing, but only a claim of that shows it.
    fn owes_a_sync(&self) -> bool {
        let Guest::Gone(Some(resume)) = &self.guest else { return false };
        resume.is_unsynced
            && self.spaces.volume.as_ref().is_none_or(|it| it.writes() == resume.volume_writes)
    }

    /// Wakes the machine, unless the claim of its volume shows that it would only boot.
    async fn wake_if_owing(&mut self) -> Result<(), RouteError> {
        self.check_may_wake()?;
        self.claim_volume().await?;
        if self.owes_a_sync() {
            self.wake().await?;
        }
        Ok(())
    }

    fn owes_its_volume_a_sync(&self) -> bool {
        self.owes_a_sync() && self.settings().volume.is_some()
    }

    /// Resumes a guest that is about to be ended and owes its volume a sync. The command has been
    /// accepted in this epoch, so this begins no other. Returns whether to try again later.
    pub(super) async fn wake_for_last_sync(&mut self, by: Instant) -> bool {
        let until = by - TIME_AFTER_LAST_SYNC;
        let may_run = self.context.lease.is_live()
            && self.damaged_in != Some(self.ownership.epoch())
            && !self.must_go_back();
        if may_run && self.owes_its_volume_a_sync() && self.context.machines.env.now() < until {
            self.owed_sync.give_up_at = Some(until);
            let _ = Box::pin(self.wake_if_owing()).await;
            self.owed_sync.give_up_at = None;
        }
        may_run
            && self.owes_its_volume_a_sync()
            && self.owed_sync.was_starved.load(SeqCst)
            && self.may_refuse_for_longer()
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
            Command::Pause | Command::Flush | Command::Share { checkpoint: None } => true,
            Command::Reboot => !self.owed_sync.hung.is_cancelled(),
            _ => false,
        };
        if !(syncs && self.owes_a_sync()) {
            return Ok(());
        }
        self.validate(command, envelope)?;
        self.owed_sync.is_for_reboot = matches!(command, Command::Reboot);
        let woken = Box::pin(self.wake_if_owing()).await;
        match (woken, std::mem::take(&mut self.owed_sync.is_for_reboot)) {
            (Err(_), true) if self.owed_sync.hung.is_cancelled() => Ok(()),
            // A reboot is the way out if that memory can never be resumed.
            (Err(RouteError::Failed(error)), true) if error.code != Code::Overloaded => Ok(()),
            (woken, _) => woken,
        }
    }

    /// Waits for a guest to start, unless a command preempts that.
    pub(super) async fn await_start<T>(
        &self,
        starting: impl Future<Output = Started<T>>,
    ) -> Result<Started<T>, RouteError> {
        let mut starting = std::pin::pin!(starting);
        self.owed_sync.was_starved.store(false, SeqCst);
        if let Some(until) = self.owed_sync.give_up_at {
            return self.await_start_for_last_sync(starting, until).await;
        }
        if self.owes_a_sync() {
            let unless_hung = self.owed_sync.hung.run_until_cancelled(&mut starting);
            match self.unless_preempted(Priority::Reboot, unless_hung).await {
                Ok(Some(started)) => return Ok(started),
                Ok(None) if self.owed_sync.is_for_reboot => {
                    return Err(log_writer::preempted(&self.context.name));
                }
                Ok(None) => {}
                Err(preempted) => {
                    let until = self.waiting_deletes_last_sync_ends().ok_or(preempted)?;
                    return self.await_start_for_last_sync(starting, until).await;
                }
            }
        }
        self.unless_preempted(Priority::Ordinary, starting).await
    }

    /// Any failure counts as a preemption, since a restore or a delete is next.
    async fn await_start_for_last_sync<T>(
        &self,
        starting: impl Future<Output = Started<T>>,
        until: Instant,
    ) -> Result<Started<T>, RouteError> {
        let env = &self.context.machines.env;
        let is_hung = async {
            env.sleep_until(until).await;
            let _ = env.timeout(MAX_STARVED_SYNC, self.owed_sync.hung.cancelled()).await;
        };
        if self.owes_its_volume_a_sync() {
            tokio::select! {
                biased;
                started = starting => if let Ok(Some(guest)) = started {
                    return Ok(Ok(Some(guest)));
                },
                () = is_hung => {}
            }
        }
        Err(log_writer::preempted(&self.context.name))
    }

    /// From when the delete that is in the mailbox would give up on a guest.
    fn waiting_deletes_last_sync_ends(&self) -> Option<Instant> {
        let delete = self.context.mailbox.take_if(|it| it.priority() == Priority::Delete)?;
        let Message::Command { envelope, .. } = &*delete else { unreachable!("it is a command") };
        let until = envelope.deadline - NETWORK_DELAY - TIME_AFTER_LAST_SYNC;
        self.context.mailbox.put_back(delete);
        Some(until)
    }

    /// Waits for the driver to start a guest, and notes if one that owes a sync is hung.
    pub(super) async fn watch_start<T>(
        &self,
        starting: impl Future<Output = T>,
        cpu: &CpuMeter,
    ) -> T {
        if !self.owes_a_sync() {
            return starting.await;
        }
        // The driver would do this too, but the guest is not to blame for the time.
        if self.spaces.memory.prefetch().await.is_err() {
            return starting.await;
        }
        let watching = async {
            let mut progress = SyncProgress::new(self.sample(), REBOOT_SYNC_HUNG_AFTER, 0);
            let env = &self.context.machines.env;
            self.starvation.lock().get_or_insert_default().begin_with_new_process(env.now());
            loop {
                // A guest that has no process yet is waiting for its host.
                // Each start has a new one, so only the clock can bound them all.
                let is_starved = (!cpu.has_process() || self.is_starved(cpu.core_time()))
                    && self.may_refuse_for_longer();
                progress.excuses_reads = self.may_refuse_for_longer();
                if progress.note(self.sample()) == Progress::Hung {
                    self.owed_sync.was_starved.store(is_starved, SeqCst);
                    if !is_starved {
                        break;
                    }
                }
                env.sleep(SYNC_CHECK_INTERVAL).await;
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
