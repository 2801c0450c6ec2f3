//! Keeping an idle machine's guest frozen, and thawing it.
//!
//! A paused guest holds nothing that its last capture lacks. So its end costs no write and no
//! epoch, and a thaw gives what a resume of that capture would. It lives in the owner's state, and
//! so ends with the ownership. It also ends before any write that begins a new epoch is sent.

use std::sync::Arc;

use roost_fence::record::Resume;

use super::roll_back::Loss;
use super::{Guest, Owner, machine_of};
use crate::admission::holds_connections;
use crate::calls::RouteError;
use crate::cpu::Class;
use crate::machine::gate::{RequestGate, Start};
use crate::machine::phase::{Phase, StartStep, WakeFor};
use crate::tuning::machine::{FREEZE_TIMEOUT, START_TIMEOUT, THAW_TIMEOUT};

impl Owner<'_> {
    /// Whether the guest should be kept when it is next idle.
    pub(super) fn may_pause(&self) -> bool {
        machine_of(&self.accepted()).settings.pause
            && self.context.machines.guest_memory.keeps_any()
    }

    /// Freezes a guest that has just been captured, and says whether that worked.
    pub(super) async fn freeze(&mut self, gate: &Arc<RequestGate>, resume: &Resume) -> bool {
        let machines = &self.context.machines;
        let frozen = machines.env.timeout(FREEZE_TIMEOUT, gate.guest.freeze()).await;
        if frozen != Ok(Ok(())) {
            tracing::warn!(machine = %self.context.name, ?frozen, "cannot freeze a guest");
            return false;
        }
        let paused = machines.guest_memory.keep(gate.guest.clone(), self.history);
        let holding = holds_connections(&*gate.guest).then(|| gate.clone());
        self.guest = Guest::Paused { resume: resume.clone(), paused, holding };
        true
    }

    /// Thaws the paused guest, if there is one. If that fails the machine is left asleep.
    pub(super) async fn thaw(
        &mut self,
        why: WakeFor,
    ) -> Result<Option<Arc<RequestGate>>, RouteError> {
        let Guest::Paused { paused, resume, .. } = &self.guest else { return Ok(None) };
        let phase = Phase::Starting(why, StartStep::Thawing);
        let permit = self.step(phase.clone(), self.admit_wake(Class::Thaw)).await??;
        // The machine has nothing unsaved during that wait, so its host may have gone on to leave.
        self.check_may_wake()?;
        if !paused.withdraw() {
            self.drop_paused_guest().await;
            return Ok(None);
        }
        self.recovery().note_resuming(resume);
        let (guest, disk_writes) = (paused.guest.clone(), self.spaces.disk_writes());
        // A guest with a volume may be slow only because it waits for that.
        let limit = if self.spaces.volume.is_some() { START_TIMEOUT } else { THAW_TIMEOUT };
        let thawing = async {
            let mut thawing = guest.thaw();
            match self.env.timeout(limit, &mut thawing).await {
                Ok(thawed) => thawed.is_ok(),
                Err(_) if self.spaces.seal_if_unwritten(disk_writes) => false,
                // It runs, and its capture no longer goes with its disks.
                Err(_) => thawing.await.is_ok(),
            }
        };
        let has_thawed = self.step(phase, thawing).await;
        if matches!(has_thawed, Ok(true)) {
            return Ok(Some(self.open_gate(guest, why, Start::Thawed, Some(permit))));
        }
        metrics::counter!("roost_thaws_failed_total").increment(1);
        self.drop_paused_guest().await;
        self.spaces.unseal();
        self.has_unstarted_writes |= disk_writes != self.spaces.disk_writes();
        // A command that preempted the thaw is next, and ends the epoch itself.
        has_thawed?;
        if self.has_unstarted_writes && Box::pin(self.recover(Loss::Unstarted)).await.is_break() {
            return Err(RouteError::Moved(None));
        }
        Ok(None)
    }

    /// Ends the paused guest, if there is one, and so leaves the machine asleep.
    pub(super) async fn drop_paused_guest(&mut self) {
        let Guest::Paused { resume, paused, holding } = &self.guest else { return };
        paused.withdraw();
        match holding {
            Some(gate) => gate.kill_guest().await,
            None => paused.guest.kill().await,
        }
        self.guest = Guest::Gone(Some(resume.clone()));
    }
}
