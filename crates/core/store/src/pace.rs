//! How fast a host may call a store that has asked it to slow down.
//!
//! The store refuses calls blindly, lease renewals among them. So a host's lease is safe only if
//! all hosts together keep the store from having to refuse much at all. Each cuts its rate at a
//! refusal, regains it gently at first, and then steeply, so that no back-off outlasts its cause.
//! The figures behind the constants are in `journal/decisions/bucket-budget.md`.

use std::time::Duration;

use roost_types::Instant;

/// What a refusal leaves of the rate.
const CUT: f64 = 0.7;
/// The rate is never cut below this many calls a second.
const FLOOR_PER_S: f64 = 2.0;
/// A quiet host's first cut starts from here, so one stray refusal does not stall its next wake.
const FIRST_CUT_FROM_PER_S: f64 = 200.0;
/// This long after the last cut there is no limit.
const FORGET_AFTER: Duration = Duration::from_secs(2);
/// How far back the estimate of our own rate looks.
const MEMORY_S: f64 = 0.25;
/// Unused allowance is kept for this long, which covers a late timer.
const BURST_S: f64 = 0.02;

#[derive(Debug, Default)]
pub(crate) struct Pace {
    updated: Instant,
    /// Calls started lately, fading over [`MEMORY_S`].
    recent_calls: f64,
    limit: Option<Limit>,
}

#[derive(Debug)]
struct Limit {
    cut_at: Instant,
    cut_to_per_s: f64,
    /// Calls that may start now.
    allowance: f64,
}

impl Limit {
    fn per_s(&self, now: Instant) -> f64 {
        let age_s = (now - self.cut_at).as_secs_f64();
        let cubed = age_s * age_s * age_s;
        self.cut_to_per_s * (1.0 + 0.5 * age_s + 8.0 * cubed * cubed)
    }
}

impl Pace {
    /// Lets time pass. Call it before anything else.
    pub fn advance(&mut self, now: Instant) {
        let passed_s = (now - self.updated).as_secs_f64();
        self.updated = now;
        self.recent_calls /= 1.0 + passed_s / MEMORY_S;
        self.limit.take_if(|limit| now - limit.cut_at >= FORGET_AFTER);
        if let Some(limit) = &mut self.limit {
            let per_s = limit.per_s(now);
            limit.allowance = (limit.allowance + per_s * passed_s).min(1.0 + per_s * BURST_S);
        }
    }

    pub fn is_limited(&self) -> bool {
        self.limit.is_some()
    }

    /// Counts one call as started, or says how long until one may.
    pub fn try_start(&mut self) -> Result<(), Duration> {
        if let Some(limit) = &mut self.limit {
            if limit.allowance < 1.0 {
                return Err(Duration::from_secs_f64(
                    (1.0 - limit.allowance) / limit.per_s(self.updated),
                ));
            }
            limit.allowance -= 1.0;
        }
        self.recent_calls += 1.0;
        Ok(())
    }

    /// The store refused a call that was sent at `sent`.
    pub fn slow_down(&mut self, sent: Instant) {
        let used_per_s = self.recent_calls / MEMORY_S;
        let from_per_s = match &self.limit {
            // That call went out at the old rate, which has been cut already.
            Some(limit) if sent <= limit.cut_at => return,
            Some(limit) => used_per_s.clamp(limit.cut_to_per_s, limit.per_s(self.updated)),
            None => used_per_s.max(FIRST_CUT_FROM_PER_S),
        };
        let cut_to_per_s = (from_per_s * CUT).max(FLOOR_PER_S);
        self.limit = Some(Limit { cut_at: self.updated, cut_to_per_s, allowance: 0.0 });
    }
}
