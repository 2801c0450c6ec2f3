//! The rate of jobs whose work is scattered between calls to the bucket.
//!
//! A limit on how many are in flight would depend on the bucket's latency. So these jobs spend
//! credit, which comes at every tick. The credit grows while the host's tasks run promptly, and
//! shrinks while they wait, as in LEDBAT. A late tick brings no more than a prompt one, so the rate
//! also falls at once when the threads are behind.

use std::time::Duration;

use roost_types::Instant;

use crate::tuning::admission::{PACE_TICK, PaceLaw};

pub(super) struct Pace {
    law: PaceLaw,
    /// The jobs' times are only estimates, which this corrects.
    share: f64,
    /// In seconds of a thread's time. The last job to be admitted may leave a debt.
    credit: f64,
    last_tick: Instant,
}

impl Pace {
    pub fn new(law: PaceLaw) -> Self {
        let (share, credit) = (law.first_share, law.first_share * PACE_TICK.as_secs_f64());
        Self { law, share, credit, last_tick: Instant::default() }
    }

    pub fn has_credit(&self) -> bool {
        self.credit > 0.0
    }

    pub fn spend(&mut self, time: Duration) {
        self.credit -= time.as_secs_f64();
    }

    /// Whether a tick would bring no credit.
    pub fn is_full(&self) -> bool {
        self.credit >= self.share * PACE_TICK.as_secs_f64()
    }

    /// Takes in that a task has `waited` so long for a thread. The share grows only if it
    /// `has_waiters` that it holds up. Their deadlines need this tick to bring `needed` at least.
    pub fn tick(&mut self, now: Instant, waited: Duration, has_waiters: bool, needed: Duration) {
        let elapsed = now - std::mem::replace(&mut self.last_tick, now);
        if elapsed > 100 * PACE_TICK + waited {
            self.share = self.law.first_share;
        }
        let error = 1.0 - waited.div_duration_f64(self.law.tolerance);
        if error < 0.0 || has_waiters && !self.has_credit() {
            let factor = 1.0 + error * self.law.growth_per_s * (PACE_TICK + waited).as_secs_f64();
            self.share = (self.share * factor.max(0.5)).max(self.law.least_share);
        }
        let grant = (self.share * PACE_TICK.as_secs_f64()).max(needed.as_secs_f64());
        self.credit = grant + self.credit.min(0.0);
    }
}

/// The least credit that each tick must bring, if all `jobs` are to begin by their deadlines.
pub(super) fn needed_credit(mut jobs: Vec<(Instant, Duration)>, now: Instant) -> Duration {
    jobs.sort_unstable();
    let mut due = Duration::ZERO;
    let needs = jobs.into_iter().map(|(deadline, time)| {
        due += time;
        due.div_f64((deadline - now).div_duration_f64(PACE_TICK).max(1.0))
    });
    needs.max().unwrap_or_default()
}
