//! How often a machine has been woken, and so what its paused guest is worth.

use roost_types::Instant;

use crate::tuning::admission::WAKE_DECAY_TIME;

/// A machine's wakes on this host. Each counts for less the longer the machine has slept since.
#[derive(Clone, Copy, Default)]
pub(crate) struct WakeHistory {
    wakes: f32,
    asleep_since: Option<Instant>,
}

impl WakeHistory {
    pub fn note_sleep(&mut self, now: Instant) {
        self.asleep_since = Some(now);
    }

    pub fn note_wake(&mut self, now: Instant) {
        *self = Self { wakes: self.wakes * (-self.age(now)).exp() + 1.0, asleep_since: None };
    }

    /// Ranks a paused guest by how lately it was paused, whatever its size.
    pub fn worth(&self, _bytes: u64, now: Instant) -> f32 {
        -self.age(now)
    }

    fn age(&self, now: Instant) -> f32 {
        self.asleep_since.map_or(0.0, |since| (now - since).div_duration_f32(WAKE_DECAY_TIME))
    }
}
