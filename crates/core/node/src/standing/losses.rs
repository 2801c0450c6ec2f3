//! Decides that the fleet is absorbing the loss of some of its hosts. This module does no I/O.
//!
//! The survivors then take over machines at different times, and so some are much slower than others.
//! One that resigned would add its machines to those of the lost, just when there is least room.

use roost_types::Instant;

use crate::tuning::standing::MAX_CATCH_UP;

/// The fleet's size, now and lately.
#[derive(Default)]
pub(super) struct Losses {
    /// Its largest size, which fades, so that a fleet that stays a third smaller is usual after 150 s.
    usual: f32,
    short_since: Option<Instant>,
    absorbing_until: Instant,
}

impl Losses {
    /// Takes in how many hosts have a lease. More than a tenth of the usual number is a loss.
    pub fn on_round(&mut self, now: Instant, fleet: u32) {
        self.usual = (self.usual * 0.999).max(fleet as f32);
        if (fleet as f32) < 0.9 * self.usual {
            let lasted = now - *self.short_since.get_or_insert(now);
            self.absorbing_until = self.absorbing_until.max(now + lasted.min(MAX_CATCH_UP));
        } else {
            self.short_since = None;
        }
    }

    pub fn are_being_absorbed(&self, now: Instant) -> bool {
        self.short_since.is_some() || now < self.absorbing_until
    }
}
