//! The rate limit on calls, which responds to the store's requests to slow down.
//!
//! A throttling store refuses calls blindly, lease renewals among them. So a host's lease is safe
//! only if all hosts together leave the store little to refuse. But any store refuses a call now and
//! then, however few it gets. So refusals are counted in rounds. A round begins with a refusal, and is
//! forgotten once enough calls have been taken to make up for it. If refusals get ahead instead, the
//! rate falls by their share, though by 30% at least and by half at most. It then rises, slowly at first and later
//! steeply, so that the limit does not outlast its cause.

use std::time::Duration;

use roost_types::Instant;

use crate::tuning::{
    INITIAL_CALLS_PER_S, MAX_FAILURES, MIN_CALLS_PER_S, RATE_AVERAGE_S, RATE_INTERVAL, RATE_KEPT,
    RECOVERY_TIME, TOLERATED_REFUSALS,
};

#[derive(Debug, Default)]
pub(super) struct RateLimit {
    updated: Instant,
    /// The calls that have started lately. The count decays over [`RATE_AVERAGE_S`].
    recent_calls: f64,
    /// None while there is no limit.
    tokens: Option<Tokens>,
    round: Round,
}

#[derive(Debug, Default)]
struct Round {
    number: u64,
    refused: u32,
    accepted: u32,
    last_refused: Instant,
}

impl Round {
    /// How many more calls were refused than chance explains, if `unanswered` more are taken.
    fn excess(&self, unanswered: usize) -> f64 {
        let taken = f64::from(self.accepted) + unanswered as f64;
        f64::from(self.refused) - taken * TOLERATED_REFUSALS
    }

    fn end(&mut self) {
        *self = Self { number: self.number + 1, ..Self::default() };
    }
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
    /// A limit for some of the calls of `whole`, whose rate is the most that theirs can have been.
    pub fn within(whole: &Self) -> Self {
        Self { updated: whole.updated, recent_calls: whole.recent_calls, ..Self::default() }
    }

    /// Brings the limit up to date. The other methods go by the time that was last given here.
    pub fn advance(&mut self, now: Instant) {
        let passed_s = (now - self.updated).as_secs_f64();
        self.updated = now;
        self.recent_calls /= 1.0 + passed_s / RATE_AVERAGE_S;
        self.tokens.take_if(|tokens| now - tokens.decreased_at >= RECOVERY_TIME);
        if self.round.refused > 0 && now - self.round.last_refused >= RECOVERY_TIME {
            self.round.end();
        }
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

    /// The round in which a call that was `sent` then counts. None if it went out at an earlier rate,
    /// which has been lowered already.
    pub fn round_of(&self, sent: Instant) -> Option<u64> {
        let is_current = self.tokens.as_ref().is_none_or(|tokens| sent > tokens.decreased_at);
        is_current.then_some(self.round.number)
    }

    pub fn record_acceptance(&mut self, sent: Instant) {
        if self.round.refused > 0 && self.round_of(sent).is_some() {
            self.round.accepted += 1;
            if self.round.excess(0) <= 0.0 {
                self.round.end();
            }
        }
    }

    /// Returns whether the rate has been lowered. A refusal comes back sooner than an answer, so
    /// the calls that are still `unanswered` count as taken.
    pub fn record_refusal(&mut self, sent: Instant, unanswered: usize) -> bool {
        if self.round_of(sent).is_none() {
            return false;
        }
        let round = &mut self.round;
        (round.refused, round.last_refused) = (round.refused + 1, self.updated);
        // A store that has been found to be overloaded is given less benefit of the doubt.
        let allowed = if self.tokens.is_some() { 1 } else { MAX_FAILURES };
        if round.excess(unanswered) <= f64::from(allowed) {
            return false;
        }
        let calls = f64::from(round.refused + round.accepted) + unanswered as f64;
        let share = f64::from(round.refused) / calls;
        round.end();
        let used_per_s = self.recent_calls / RATE_AVERAGE_S;
        let from_per_s = match &self.tokens {
            Some(tokens) => used_per_s.clamp(tokens.decreased_to_per_s, tokens.per_s(self.updated)),
            None => used_per_s.max(INITIAL_CALLS_PER_S),
        };
        let kept = (1.0 - share).clamp(RATE_KEPT.0, RATE_KEPT.1);
        let decreased_to_per_s = (from_per_s * kept).max(MIN_CALLS_PER_S);
        self.tokens =
            Some(Tokens { decreased_at: self.updated, decreased_to_per_s, available: 0.0 });
        true
    }
}
