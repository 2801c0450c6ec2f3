//! Saving a running guest while its host's lease is at risk. `background/save_ahead.rs` says when.

use std::ops::ControlFlow::Continue;

use roost_types::tuning::REQUEST_DEADLINE;

use super::capture::Uncaptured;
use super::roll_back::Loss;
use super::{Guest, Owner, Step};
use crate::machine::log_writer::Edit;

impl Owner<'_> {
    /// Commits the guest's whole state, so that a host which takes the machine over resumes it.
    pub(super) async fn save_ahead(&mut self) -> Step {
        let Guest::Running { gate, .. } = &self.guest else { return Continue(()) };
        let is_due = self.context.lease.at_risk_since().is_some_and(|it| self.saved_ahead_at < it);
        // A guest that is waiting for the bucket cannot pause, and its requests would be held.
        let can_pause = !self.spaces.is_volume_stalled() && !self.spaces.is_being_read();
        if !(is_due && can_pause && self.context.status.commits.admits_save_ahead()) {
            return Continue(());
        }
        let (gate, now) = (gate.clone(), self.context.machines.env.now());
        self.saved_ahead_at = now;
        match self.capture_between_requests(&gate, None, now + REQUEST_DEADLINE).await {
            Ok(contents) => {
                self.flushes().note_saved(now, 0);
                self.log_writer.submit(contents, Edit::None, None);
            }
            Err(Uncaptured::Refused(_)) => {}
            Err(Uncaptured::Crashed) => return self.recover(Loss::Crashed).await,
        }
        Continue(())
    }
}
