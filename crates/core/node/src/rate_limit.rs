//! The one rate limiter: a token bucket, kept as the time at which it will be full again.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use roost_types::{Env, Instant};

use crate::tuning::background::GIVE_WAY_FOR;

/// Allows something at a steady rate, and in bursts. Work that a request waits for is refused past
/// the limit ([`RateLimit::spend`]), and background work is delayed ([`RateLimit::for_each`]).
pub struct RateLimit {
    interval: Duration,
    burst: u32,
    /// When what has been allowed so far will have been paid for.
    paid_until: Mutex<Instant>,
}

/// The size of a [`RateLimit`], in a form that can be a constant.
#[derive(Clone, Copy)]
pub(crate) struct Rate {
    pub per_s: u32,
    pub burst: u32,
}

impl From<Rate> for RateLimit {
    fn from(rate: Rate) -> Self {
        Self::new(rate.per_s, rate.burst)
    }
}

/// Waits before a step of work that no request is waiting for, if this host lags. The work goes on
/// however long that lasts, but at a few steps a second at most.
pub(crate) async fn give_way(env: &Env) {
    if env.stretch() > 1 {
        env.sleep(GIVE_WAY_FOR * env.stretch()).await;
    }
}

impl RateLimit {
    /// Allows `per_s` each second, and up to `burst` at once.
    pub fn new(per_s: u32, burst: u32) -> Self {
        Self { interval: Duration::from_secs(1) / per_s, burst, paid_until: Mutex::default() }
    }

    /// One host's share of `fleet_per_s`, but never less than `least_per_s`, with no bursts.
    pub(crate) fn share(fleet_per_s: usize, hosts: usize, least_per_s: usize) -> Self {
        let per_s = (fleet_per_s as f64 / hosts as f64).max(least_per_s as f64);
        Self { interval: Duration::from_secs(1).div_f64(per_s), ..Self::new(1, 1) }
    }

    /// The time between two things at the steady rate.
    pub(crate) fn interval(&self) -> Duration {
        self.interval
    }

    /// Whether one more is allowed `now`. If so, it is counted.
    pub fn spend(&self, now: Instant) -> bool {
        self.spend_many(1, now)
    }

    /// Like [`RateLimit::spend`], for so many at once. It also serves for one thing under a limit
    /// that so many hosts share equally.
    pub(crate) fn spend_many(&self, count: usize, now: Instant) -> bool {
        let mut paid_until = self.paid_until.lock();
        let after = (*paid_until).max(now) + self.interval * self.burst.min(count as u32);
        let is_allowed = after - now <= self.interval * self.burst;
        if is_allowed {
            *paid_until = after;
        }
        is_allowed
    }

    /// Whether it has its whole burst again, like a new one.
    pub(crate) fn is_full(&self, now: Instant) -> bool {
        *self.paid_until.lock() <= now
    }

    /// Counts one more, and returns when it may begin at the steady rate.
    pub(crate) fn reserve(&self, now: Instant) -> Instant {
        let mut paid_until = self.paid_until.lock();
        let start = (*paid_until).max(now);
        *paid_until = start + self.interval;
        start
    }

    /// Does `work` for each of `items` at the steady rate, and at most `at_once` at a time.
    pub(crate) async fn for_each<T, F: Future<Output = ()>>(
        &self,
        env: &Env,
        items: Vec<T>,
        at_once: usize,
        work: impl Fn(T) -> F,
    ) {
        let mut running = FuturesUnordered::new();
        for item in items {
            if running.len() >= at_once {
                running.next().await;
            }
            let (start, work) = (env.sleep_until(self.reserve(env.now())), work(item));
            running.push(async move {
                start.await;
                work.await;
            });
        }
        while running.next().await.is_some() {}
    }
}
