//! The adaptive concurrency limit on one kind of work, which responds to latency.
//!
//! A bucket that is short of bandwidth refuses nothing. Every transfer gets slower, until none ends
//! in time. So only as much work is admitted at once as ends within a target latency. The rest
//! waits in a queue, where it costs nothing, or is shed at once if it would have to wait too long.

use std::time::Duration;

use roost_types::Instant;
use tokio::sync::oneshot;

use super::distance::moving_average;
use super::link::Link;
use super::queue::{Load, Priority, Queue};
use super::shares::Shares;
use crate::tuning::{
    Bounds, IDLE_RESET, MIN_ADMITTED, QUICK_LINK_LASTS, THROUGHPUT_AVERAGE, UNTRIED_LINK_BYTES,
    WIDE_LINK_BYTES,
};

/// How much weight has lately been completed for each second in which there was work.
///
/// The latency of single units is no guide to this when their weights differ widely.
#[derive(Default)]
struct Throughput {
    /// Both sums decay over [`THROUGHPUT_AVERAGE`].
    weight: f64,
    busy_s: f64,
}

impl Throughput {
    fn record(&mut self, weight: u64, busy: Duration) {
        let kept = 1.0 / (1.0 + busy.div_duration_f64(THROUGHPUT_AVERAGE));
        self.weight = self.weight * kept + weight as f64;
        self.busy_s = self.busy_s * kept + busy.as_secs_f64();
    }

    /// Whether that much weight would take longer than `time`.
    fn is_too_low(&self, weight: u64, time: Duration) -> bool {
        weight as f64 * self.busy_s > self.weight * time.as_secs_f64()
    }
}

pub(super) struct ConcurrencyLimit {
    bounds: Bounds,
    /// The target of `bounds`, scaled for the bucket's distance.
    target: Duration,
    /// More work is admitted while less than this weight is in flight.
    limit: f64,
    /// It must also be fewer units than this. A store may be short of calls and not of bytes, and the
    /// lowest `limit` has room for dozens of small units.
    count_limit: f64,
    /// The moving average of the time from admission to completion.
    latency: Duration,
    throughput: Throughput,
    queue: Queue,
    shares: Shares,
    /// When the queue was last empty.
    queued_since: Instant,
    last_completed: Option<Instant>,
    last_loaded: Option<Instant>,
    /// Only the limits on uploads hear of renewals.
    link: Link,
}

fn initial_count_limit(bounds: &Bounds) -> f64 {
    bounds.initial_count.map_or(f64::INFINITY, |count| count as f64)
}

impl ConcurrencyLimit {
    pub fn new(bounds: Bounds) -> Self {
        Self {
            bounds,
            target: bounds.target,
            limit: bounds.initial as f64,
            count_limit: initial_count_limit(&bounds),
            latency: Duration::ZERO,
            throughput: Throughput::default(),
            queue: Queue::default(),
            shares: Shares::default(),
            queued_since: Instant::default(),
            last_completed: None,
            last_loaded: None,
            link: Link::default(),
        }
    }

    pub fn scale_target(&mut self, scale: f64) {
        self.target = self.bounds.target.mul_f64(scale);
    }

    /// Learns from a renewal of the lease that was sent at `sent`, and has lasted until `ended`.
    /// Returns whether that begins a pause, which the caller must end in time.
    pub fn record_renewal(&mut self, sent: Instant, ended: Instant, is_answered: bool) -> bool {
        let met_work = self.has_worked_since(sent);
        let was_paused = self.link.is_paused();
        match is_answered {
            true => self.link.record_renewal(ended - sent, met_work, ended),
            false => self.link.record_silence(ended - sent, met_work, ended),
        }
        self.admit();
        self.link.is_paused() && !was_paused
    }

    pub fn has_worked_since(&self, time: Instant) -> bool {
        self.queue.admitted().count > 0 || self.last_completed > Some(time)
    }

    /// Whether more is in flight than a limit that has fallen as far as it will lets through.
    fn is_loaded(&self) -> bool {
        let Load { count, weight } = self.queue.admitted();
        count > 2 * MIN_ADMITTED || weight > self.bounds.initial
    }

    /// Whether that has been so at any moment since `time`.
    pub fn was_loaded_since(&self, time: Instant) -> bool {
        self.is_loaded() || self.last_loaded > Some(time)
    }

    pub fn raise_count_limit(&mut self, count: u64) {
        self.count_limit = self.count_limit.max(count as f64);
    }

    /// Forgets how far the limit has risen. Slow work alone would take many rounds to undo that.
    pub fn start_over(&mut self) {
        self.limit = self.limit.min(self.bounds.initial as f64);
    }

    pub fn end_pause(&mut self) {
        self.link.end_pause();
        self.admit();
    }

    pub fn link(&self) -> &Link {
        &self.link
    }

    /// Whether nothing is queued, and work has lately ended well within its target.
    pub fn has_headroom(&self, now: Instant) -> bool {
        self.is_idle(now) || self.queue.is_empty() && self.latency < self.target / 2
    }

    pub fn is_queueing(&self) -> bool {
        !self.queue.is_empty()
    }

    /// For how long work has been queueing without a break.
    pub fn queued_for(&self, now: Instant) -> Duration {
        if self.queue.is_empty() { Duration::ZERO } else { now - self.queued_since }
    }

    /// Whether new work, which is of no use after `max_wait`, would wait too long.
    pub fn should_shed(&self, max_wait: Duration, now: Instant) -> bool {
        if self.queue.is_empty() {
            return false;
        }
        let waits_over = |time| self.throughput.is_too_low(self.queue.waiting().weight, time);
        if now - self.queued_since > max_wait * 5 / 4 {
            // A queue that has stood for so long is not a burst and will not drain, so it is kept
            // short.
            waits_over(max_wait / 4)
        } else {
            // While latency is low the limit is still rising, and the wait is overestimated.
            // Later it may be underestimated, so some of the time is kept in reserve.
            self.latency > self.target / 2 && waits_over(max_wait * 3 / 4)
        }
    }

    /// Queues work. The receiver completes when it is admitted.
    pub fn push(&mut self, priority: Priority, weight: u64, now: Instant) -> oneshot::Receiver<()> {
        if self.has_been_idle_for(QUICK_LINK_LASTS, now) {
            self.link.begin_burst(now);
            if self.link.is_untried() {
                self.limit = UNTRIED_LINK_BYTES as f64;
            } else if self.link.is_narrow() {
                // Enough uploads hold up the lease on a quick link too, whose limit is then high.
                self.limit = self.limit.min(UNTRIED_LINK_BYTES as f64);
            }
        }
        if self.is_idle(now) {
            self.throughput = Throughput::default();
            if !self.link.is_untried() && !self.link.is_narrow() {
                // It takes more in flight to keep a distant bucket busy.
                let scale = self.target.div_duration_f64(self.bounds.target);
                self.limit = (self.bounds.initial as f64 * scale).min(self.bounds.max as f64);
                self.count_limit = initial_count_limit(&self.bounds) * scale;
            }
            self.latency = Duration::ZERO;
        }
        if self.queue.is_empty() {
            self.queued_since = now;
        }
        let admitted = self.queue.push(priority, weight);
        self.admit();
        admitted
    }

    /// Takes some weight off work that has been admitted.
    pub fn release_weight(&mut self, weight: u64) {
        self.throughput.record(weight, Duration::ZERO);
        self.queue.release(Load { count: 0, weight });
        self.admit();
    }

    /// Forgets work that has given up waiting, or has ended after running since `started`.
    pub fn remove(
        &mut self,
        priority: Priority,
        weight: u64,
        started: Option<Instant>,
        now: Instant,
    ) {
        if self.queue.cancel(priority) {
            return;
        }
        if let Some(started) = started {
            self.throughput
                .record(weight, now - started.max(self.last_completed.unwrap_or(started)));
            if weight > 0 {
                let was_alone =
                    self.queue.admitted().count == 1 && self.last_completed <= Some(started);
                self.link.record_upload(weight, now - started, was_alone, now);
                self.adapt(weight, now - started);
            }
        }
        if self.is_loaded() {
            self.last_loaded = Some(now);
        }
        self.queue.release(Load { count: 1, weight });
        self.last_completed = Some(now);
        self.admit();
    }

    fn is_idle(&self, now: Instant) -> bool {
        self.has_been_idle_for(IDLE_RESET, now)
    }

    fn has_been_idle_for(&self, time: Duration, now: Instant) -> bool {
        self.queue.admitted().count == 0 && self.last_completed.is_none_or(|at| now - at > time)
    }

    fn admit(&mut self) {
        let gives_way = self.link.is_untried() || self.link.is_narrow();
        let has_room = |load: Load, next: u64| match gives_way {
            _ if self.link.is_paused() => false,
            true => load.count == 0 || (load.weight + next) as f64 <= self.limit,
            false => {
                load.count < MIN_ADMITTED
                    || (load.weight as f64) < self.limit && (load.count as f64) < self.count_limit
            }
        };
        // Work whose turn it is and that does not fit yet is not passed, or it might never fit.
        while let Some(class) = self.shares.next(|class| self.queue.first(class).is_some())
            && let Some((_, weight)) = self.queue.first(class)
            && has_room(self.queue.admitted(), weight)
        {
            self.shares.charge(class, weight);
            self.queue.admit_first(class);
        }
    }

    /// Over one round of work, high latency lowers the limit to what would have met the target, and
    /// low latency raises it to as much as double. Each round also adds half of the minimum. As in
    /// AIMD, that additive increase brings the hosts towards equal shares.
    fn adapt(&mut self, weight: u64, latency: Duration) {
        let target = match self.link.is_narrow() {
            true => self.link.tolerable_latency(),
            false => self.target.max(self.link.tolerable_latency()),
        };
        let [latency_s, target_s] = [latency, target].map(|time| time.as_secs_f64());
        let (min, max) = (self.bounds.min as f64, self.bounds.max as f64);
        let slack = (target_s - latency_s) / latency_s.max(target_s);
        let gain = slack + min / 2.0 / self.limit;
        // A limit that is hardly used has not been tested, so it does not rise.
        if gain < 0.0 || 4.0 * self.queue.admitted().weight as f64 > self.limit {
            self.limit = (self.limit + gain * weight as f64).clamp(min, max);
        }
        let gain = slack + MIN_ADMITTED as f64 / 2.0 / self.count_limit;
        if gain < 0.0 || 4.0 * self.queue.admitted().count as f64 > self.count_limit {
            self.count_limit = (self.count_limit + gain).max(MIN_ADMITTED as f64);
        }
        if latency < target && self.limit >= WIDE_LINK_BYTES as f64 {
            self.link.record_wide();
        }
        self.latency = moving_average(self.latency, latency);
    }
}
