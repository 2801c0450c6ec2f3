//! A token bucket.

use std::time::Duration;

use parking_lot::Mutex;
use roost_types::Instant;

/// Allows something at a steady rate, and in bursts.
pub struct RateLimit {
    cost: Duration,
    burst: u32,
    /// When what has been allowed so far will have been paid for.
    paid_until: Mutex<Instant>,
}

impl RateLimit {
    /// `per_s` each second, and up to `burst` at once.
    pub fn new(per_s: u32, burst: u32) -> Self {
        Self { cost: Duration::from_secs(1) / per_s, burst, paid_until: Mutex::default() }
    }

    /// Whether one more is allowed `now`. If so, it is counted.
    pub fn spend(&self, now: Instant) -> bool {
        self.spend_as_one_of(1, now)
    }

    /// The same, if the allowance is for so many `hosts` together.
    pub fn spend_as_one_of(&self, hosts: usize, now: Instant) -> bool {
        let mut paid_until = self.paid_until.lock();
        let after = (*paid_until).max(now) + self.cost * self.burst.min(hosts as u32);
        let is_allowed = after - now <= self.cost * self.burst;
        if is_allowed {
            *paid_until = after;
        }
        is_allowed
    }
}
