//! The owner's part in copying a guest's memory ahead of a move. `machine/copy_ahead.rs` asks for it.

use std::ops::ControlFlow::Continue;

use roost_driver::GuestError;
use roost_types::tuning::REQUEST_DEADLINE;

use super::roll_back::Loss;
use super::{Guest, Owner, Step};
use crate::machine::copy_rounds::CopyAhead;
use crate::machine::gate::RequestGate;
use crate::machine::phase::{Phase, SaveFor, SaveStep};
use crate::tuning::machine::{MEMORY_STEP_PAGES, SYNC_CHECK_INTERVAL};

impl Owner<'_> {
    /// Queues the next round of copying if a move is waiting for one, or else lets that move go ahead.
    pub(super) async fn copy_ahead_of_move(&mut self) -> Step {
        let copy = self.context.status.copy_ahead.lock().upgrade();
        let copy = copy.filter(|copy| !copy.done.is_cancelled());
        let (Some(copy), Guest::Running(run)) = (copy, &mut self.guest) else {
            return Continue(());
        };
        run.tick_by(self.env.now() + SYNC_CHECK_INTERVAL);
        if self.context.status.commits.has_urgent_pages() {
            return Continue(());
        }
        let gate = run.gate.clone();
        let round = self.env.timeout(REQUEST_DEADLINE, self.copy_round(&gate, &copy));
        match self.step(Phase::Saving(SaveFor::Flush, SaveStep::CopyingAhead), round).await {
            Ok(Ok(Ok(true))) => {}
            Ok(Ok(Err(GuestError::Gone))) => return self.recover(Loss::Crashed).await,
            _ => copy.done.cancel(),
        }
        Continue(())
    }

    /// Queues a round, unless the guest has little left to upload. Returns whether it did.
    async fn copy_round(&self, gate: &RequestGate, copy: &CopyAhead) -> Result<bool, GuestError> {
        let (machines, memory) = (&self.context.machines, &self.spaces.memory);
        let step = machines.pages_that_fit().min(MEMORY_STEP_PAGES);
        let little = machines.last_copy_pages().min(machines.pages_that_fit());
        if copy.rounds.lock().is_enough(machines.env.now()) {
            return Ok(false);
        }
        gate.guest.copy_ahead(little).await?;
        if memory.unsaved_weight() < little {
            return Ok(false);
        }
        // A driver may copy nothing if no more than it is asked for has changed.
        let mut pages = step;
        while pages >= little && memory.unsaved_weight() < step {
            gate.guest.copy_ahead(pages).await?;
            pages /= 2;
        }
        let (round, is_all) = (memory.freeze(), memory.unsaved_weight() < step);
        copy.rounds.lock().note_queued(&round.unsaved(), is_all, machines.env.now());
        self.log_writer.stage(round, false);
        Ok(true)
    }
}
