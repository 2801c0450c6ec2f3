//! Which requests to running machines an overloaded host refuses.
//!
//! If only wakes were refused, the requests to busy machines would leave no time for any. So the host
//! refuses the same share of both, and serves the mix that it is offered.

use roost_types::Instant;

use crate::rate_limit::RateLimit;
use crate::tuning::admission::{EXEMPT_REQUESTS_PER_S_PER_PERMIT, SHEDDING_WINDOW};

pub(super) struct Shedding {
    exempt_requests: RateLimit,
    /// The share of recent wakes that were admitted.
    admitted_share: f32,
    /// How many more requests that share allows just now.
    requests_due: f32,
}

impl Shedding {
    pub fn new(starts_at_once: usize) -> Self {
        let exempt_per_s = EXEMPT_REQUESTS_PER_S_PER_PERMIT * starts_at_once as u32;
        let exempt_requests = RateLimit::new(exempt_per_s, SHEDDING_WINDOW);
        Self { exempt_requests, admitted_share: 1.0, requests_due: 0.0 }
    }

    pub fn note_wake(&mut self, is_admitted: bool) {
        self.admitted_share +=
            (f32::from(is_admitted) - self.admitted_share) / SHEDDING_WINDOW as f32;
    }

    /// A request for a machine that `is_quiet` is always admitted, so only busy machines lose any.
    pub fn admits(&mut self, now: Instant, is_quiet: bool) -> bool {
        let burst = SHEDDING_WINDOW as f32;
        self.requests_due = (self.requests_due + self.admitted_share).clamp(-burst, burst);
        let admits = self.exempt_requests.spend(now) || self.requests_due >= 1.0 || is_quiet;
        self.requests_due -= f32::from(admits);
        admits
    }
}
