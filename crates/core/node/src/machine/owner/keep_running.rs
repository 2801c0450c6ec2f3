//! Keeping a machine running, although its host has to save it in order to move it, exit or resign.
//!
//! The entry that saves it says so, and whichever host owns it next wakes it unasked. That may be
//! the same host. The record goes on saying so until the machine next sleeps or goes back.

use super::Owner;
use crate::machine::gate::RequestGate;
use crate::tuning::machine::{FAILED_WAKE_RETRY_AFTER, UNASKED_WAKE_INTERVAL};

impl Owner<'_> {
    /// Whether the running guest would stay awake however long nobody called it.
    pub(super) async fn must_stay_awake(&self, gate: &RequestGate) -> bool {
        let (usual, now) = (self.settings().idle_timeout(), self.context.machines.env.now());
        self.timer.idle_timeout(usual, gate.opened, now).is_none() || gate.guest.is_busy().await
    }

    /// Wakes the machine, or else sets a time to try again, since no client will.
    pub async fn wake_unasked(&mut self) {
        if self.context.lease.is_live()
            && self.check_may_wake().is_ok()
            && self.wake().await.is_ok()
        {
            self.wake_at = None;
            return;
        }
        let env = &self.context.machines.env;
        let pause =
            if self.has_failed_start { FAILED_WAKE_RETRY_AFTER } else { UNASKED_WAKE_INTERVAL };
        self.wake_at = Some(env.now() + env.jitter(pause));
    }
}
