//! The rate limit on calls, which responds to the store's requests to slow down.
//!
//! A throttling store refuses calls blindly, lease renewals among them. So a host's lease is safe
//! only if all hosts together leave the store little to refuse. Each host therefore makes a
//! multiplicative decrease at a refusal. Its rate then rises, slowly at first and later steeply, so
//! that the limit does not outlast its cause. A store that never refuses a call is never limited.

use std::time::Duration;

use roost_types::Instant;

use crate::tuning::{
    INITIAL_CALLS_PER_S, MIN_CALLS_PER_S, RATE_AVERAGE_S, RATE_DECREASE, RATE_INTERVAL,
    RECOVERY_TIME,
};

#[derive(Debug, Default)]
pub(super) struct RateLimit {
    updated: Instant,
    /// The calls that have started lately. The count decays over [`RATE_AVERAGE_S`].
    recent_calls: f64,
    /// None while there is no limit.
    tokens: Option<Tokens>,
}

/// A token bucket whose rate rises with the time since the last decrease.
#[derive(Debug)]
struct Tokens {
    decreased_at: Instant,
    decreased_to_per_s: f64,
    available: f64,
}

impl Tokens {
    fn per_s(&self, now: Instant) -> f64 {
        let age_s = (now - self.decreased_at).as_secs_f64();
        let cubed = age_s * age_s * age_s;
        self.decreased_to_per_s * (1.0 + 0.5 * age_s + 8.0 * cubed * cubed)
    }
}

impl RateLimit {
    /// Brings the limit up to date. The other methods go by the time that was last given here.
    pub fn advance(&mut self, now: Instant) {
        let passed_s = (now - self.updated).as_secs_f64();
        self.updated = now;
        self.recent_calls /= 1.0 + passed_s / RATE_AVERAGE_S;
        self.tokens.take_if(|tokens| now - tokens.decreased_at >= RECOVERY_TIME);
        if let Some(tokens) = &mut self.tokens {
            let per_s = tokens.per_s(now);
            let burst = 1.0 + per_s * RATE_INTERVAL.as_secs_f64();
            tokens.available = (tokens.available + per_s * passed_s).min(burst);
        }
    }

    pub fn is_in_force(&self) -> bool {
        self.tokens.is_some()
    }

    /// Counts one call as started, or says how long it will be until one may start.
    pub fn try_start(&mut self) -> Result<(), Duration> {
        if let Some(tokens) = &mut self.tokens {
            if tokens.available < 1.0 {
                let wait_s = (1.0 - tokens.available) / tokens.per_s(self.updated);
                return Err(Duration::from_secs_f64(wait_s));
            }
            tokens.available -= 1.0;
        }
        self.recent_calls += 1.0;
        Ok(())
    }

    /// Lowers the rate, because the store has refused a call that was sent at `sent`.
    pub fn decrease(&mut self, sent: Instant) {
        let used_per_s = self.recent_calls / RATE_AVERAGE_S;
        let from_per_s = match &self.tokens {
            // That call went out at an earlier rate, which has been lowered already.
            Some(tokens) if sent <= tokens.decreased_at => return,
            Some(tokens) => used_per_s.clamp(tokens.decreased_to_per_s, tokens.per_s(self.updated)),
            None => used_per_s.max(INITIAL_CALLS_PER_S),
        };
        let decreased_to_per_s = (from_per_s * RATE_DECREASE).max(MIN_CALLS_PER_S);
        self.tokens =
            Some(Tokens { decreased_at: self.updated, decreased_to_per_s, available: 0.0 });
    }
}
