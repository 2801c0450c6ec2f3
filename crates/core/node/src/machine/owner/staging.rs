//! The goals that a save and a move give the [`Stager`]. A flush has its own, in `flush.rs`.

use std::ops::ControlFlow::Continue;
use std::time::Duration;

use roost_driver::GuestError;
use roost_types::tuning::REQUEST_DEADLINE;

use super::capture::{Save, Uncaptured};
use super::roll_back::Loss;
use super::stager::{Goal, Stager};
use super::{Guest, Owner, Step};
use crate::machine::phase::{Phase, SaveFor, SaveStep};
use crate::tuning::machine::{IDLE_PAUSE_TIMEOUT, MEMORY_STEP_PAGES};

impl Owner<'_> {
    /// Returns once a capture would fit in the host's memory, or the guest has shown that it changes its
    /// own too fast.
    ///
    /// A capture copies all that the guest has changed, and that copy stays until it is uploaded. If it
    /// did not fit, the kernel would kill a guest.
    pub(super) async fn make_room(&self, save: &mut Save) -> Result<(), Uncaptured> {
        let (phase, memory) = (Phase::Saving(save.purpose, SaveStep::Staging), &self.spaces.memory);
        let staging = async {
            let mut stager = Stager::default();
            while let Some(goal) =
                self.room_goal().filter(|it| !stager.is_outrun(*it, memory.pages()))
            {
                let round = match stager.round(goal, &*save.gate.guest, memory, &self.env).await {
                    Ok(Some(round)) => round,
                    Err(GuestError::Gone) => return Err(Uncaptured::Crashed),
                    Ok(None) | Err(_) => break,
                };
                if !self.context.status.commits.has_urgent_pages() {
                    self.log_writer.stage(round, save.purpose != SaveFor::Idleness);
                }
                self.await_round(save).await?;
            }
            Ok(())
        };
        self.step(phase, staging).await?
    }

    /// Copies what the guest has changed while it still runs, for as long as it stays idle for `timeout`. If its sleep is
    /// abandoned, those pages go with its next capture.
    pub(super) async fn copy_while_idle(
        &self,
        save: &Save,
        timeout: Duration,
    ) -> Result<(), Uncaptured> {
        let (gate, is_idle) = (&save.gate, || save.gate.check_idle(timeout).is_ok());
        let copying = Stager::default().catch_up(&*gate.guest, &self.spaces.memory, is_idle);
        let phase = Phase::Saving(save.purpose, SaveStep::Staging);
        self.step(phase, copying).await?.map_err(|error| self.uncaptured(error))
    }

    /// There is none if the guest's whole memory would fit.
    fn room_goal(&self) -> Option<Goal> {
        let pages = self.context.machines.pages_that_fit();
        ((pages as u64) < self.spaces.memory.pages()).then_some(Goal::Memory(pages))
    }

    /// Waits for a round to land, for as long as its upload makes progress.
    async fn await_round(&self, save: &mut Save) -> Result<(), Uncaptured> {
        let (env, status) = (&self.env, &self.context.status);
        loop {
            let before = status.progress.moved_at();
            let landed = env.timeout_at(save.by, status.commits.urgent_pages_landed()).await;
            let moved_at = status.progress.moved_at();
            if moved_at > before {
                save.by = save.by.max(moved_at + IDLE_PAUSE_TIMEOUT);
                status.update(|it| it.has_staged = true);
            }
            if env.now() >= save.by {
                let why = "its host has no memory for a copy of it, and is waiting for the bucket";
                return Err(Uncaptured::Refused(self.not_saved(why)));
            }
            if landed.is_ok() {
                return Ok(());
            }
        }
    }

    /// Queues the next round if a move is waiting for one, or else lets that move go ahead. The owner serves
    /// commands between the rounds. `machine/copy_ahead.rs` asks for them.
    pub(super) async fn copy_ahead_of_move(&mut self) -> Step {
        let (status, machines) = (self.context.status.clone(), &self.context.machines);
        let Guest::Running(run) = &mut self.guest else { return Continue(()) };
        let Some(copy) = status.copy_ahead.lock().upgrade().filter(|it| !it.done.is_cancelled())
        else {
            run.move_stager = None;
            return Continue(());
        };
        run.awaits_commit = true;
        if status.commits.has_urgent_pages() {
            return Continue(());
        }
        let (mut stager, gate) = (run.move_stager.take().unwrap_or_default(), run.gate.clone());
        let room = machines.pages_that_fit();
        let (rest, step) = (machines.last_copy_pages().min(room), MEMORY_STEP_PAGES.min(room));
        let (goal, memory) = (Goal::Link { rest, step }, &self.spaces.memory);
        let round = if stager.is_outrun(goal, memory.pages()) {
            Ok(Ok(Ok(None)))
        } else {
            let round = stager.round(goal, &*gate.guest, memory, &self.env);
            let phase = Phase::Saving(SaveFor::Flush, SaveStep::CopyingAhead);
            self.step(phase, self.env.timeout(REQUEST_DEADLINE, round)).await
        };
        match round {
            Ok(Ok(Ok(Some(round)))) => {
                self.log_writer.stage(round, false);
                self.run().move_stager = Some(stager);
                *copy.queued_at.lock() = self.env.now();
            }
            Ok(Ok(Err(GuestError::Gone))) => return self.recover(Loss::Crashed).await,
            _ => {
                copy.done.cancel();
                self.run().awaits_commit = false;
            }
        }
        self.settle();
        Continue(())
    }
}
