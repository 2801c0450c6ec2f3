//! The one rate limiter: a token bucket, kept as the time at which it will be full again.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;

use crate::{Env, Instant};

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
pub struct Rate {
    /// How many are allowed each second.
    pub per_s: u32,
    /// How many are allowed at once.
    pub burst: u32,
}

impl From<Rate> for RateLimit {
    fn from(rate: Rate) -> Self {
        Self::new(rate.per_s, rate.burst)
    }
}

impl RateLimit {
    /// Allows `per_s` each second, and up to `burst` at once.
    pub fn new(per_s: u32, burst: u32) -> Self {
        Self { interval: Duration::from_secs(1) / per_s, burst, paid_until: Mutex::default() }
    }

    /// One host's share of `fleet_per_s`, but never less than `least_per_s`, with no bursts.
    pub fn share(fleet_per_s: usize, hosts: usize, least_per_s: usize) -> Self {
        let per_s = (fleet_per_s as f64 / hosts as f64).max(least_per_s as f64);
        Self { interval: Duration::from_secs(1).div_f64(per_s), ..Self::new(1, 1) }
    }

    /// The time between two things at the steady rate.
    pub fn interval(&self) -> Duration {
        self.interval
    }

    /// Whether one more is allowed `now`. If so, it is counted.
    pub fn spend(&self, now: Instant) -> bool {
        self.spend_many(1, now)
    }

    /// Like [`RateLimit::spend`], for so many at once. It also serves for one thing under a limit
    /// that so many hosts share equally.
    pub fn spend_many(&self, count: usize, now: Instant) -> bool {
        let mut paid_until = self.paid_until.lock();
        let after = (*paid_until).max(now) + self.interval * self.burst.min(count as u32);
        let is_allowed = after - now <= self.interval * self.burst;
        if is_allowed {
            *paid_until = after;
        }
        is_allowed
    }

    /// Counts so many more, allowed or not, and returns how long it takes to be within the limit again.
    pub fn charge(&self, count: u32, now: Instant) -> Duration {
        let mut paid_until = self.paid_until.lock();
        *paid_until = (*paid_until).max(now) + self.interval * count;
        (*paid_until - now).saturating_sub(self.interval * self.burst)
    }

    /// Whether it has its whole burst again, like a new one.
    pub fn is_full(&self, now: Instant) -> bool {
        *self.paid_until.lock() <= now
    }

    /// Counts one more, and returns when it may begin at the steady rate.
    pub fn reserve(&self, now: Instant) -> Instant {
        let mut paid_until = self.paid_until.lock();
        let start = (*paid_until).max(now);
        *paid_until = start + self.interval;
        start
    }

    /// Does `work` for each of `items` at the steady rate, and at most `at_once` at a time.
    pub async fn for_each<T, F: Future<Output = ()>>(
        &self,
        env: &Env,
        items: impl IntoIterator<Item = T>,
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
