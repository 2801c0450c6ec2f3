//! Decides which call goes next. Each priority class has its own queue and its own bound on calls
//! in flight, and all share one [`RateLimit`]. Lease calls do not come this way.

use std::time::Duration;

use roost_types::Instant;
use tokio::sync::oneshot;

use super::queue::{Class, Load, Priority, Queue};
use super::rate::RateLimit;
use super::shares::Shares;
use crate::tuning::{MAX_CALLS_IN_FLIGHT, MAX_FAILURES};

#[derive(Default)]
pub(super) struct CallScheduler {
    /// One for each class.
    queues: [Queue; 6],
    pub rate: RateLimit,
    shares: Shares,
    /// How many attempts have gone unanswered since the store last answered one.
    pub unanswered: u32,
    /// Whether a task is sleeping until the rate limit lets the next call start.
    pub timer_is_set: bool,
    /// Whether the bucket is so far away that the targets of work can grow no further.
    pub is_distant: bool,
}

impl CallScheduler {
    /// A scheduler for some of the calls of `whole`.
    pub fn within(whole: &Self) -> Self {
        Self { rate: RateLimit::within(&whole.rate), ..Self::default() }
    }

    fn in_flight(&self) -> usize {
        self.queues.iter().map(|queue| queue.admitted().count).sum()
    }

    /// Whether no call is waiting or in flight.
    pub fn is_empty(&self) -> bool {
        self.in_flight() == 0 && self.queues.iter().all(Queue::is_empty)
    }

    /// Records that a call which is still in flight was refused. Returns whether that lowers the rate.
    pub fn record_refusal(&mut self, sent: Instant, now: Instant) -> bool {
        self.rate.advance(now);
        self.rate.record_refusal(sent, self.in_flight().saturating_sub(1))
    }

    fn has_room(&self, class: Class) -> bool {
        let max_in_flight = match class {
            // Each call to a distant bucket keeps its place for longer.
            Class::Waiting if self.is_distant => 2 * MAX_CALLS_IN_FLIGHT,
            Class::Lease | Class::Waiting | Class::Create => MAX_CALLS_IN_FLIGHT,
            // Every call that is sent to a frozen store is work for it when it thaws.
            _ if self.unanswered >= MAX_FAILURES => 1,
            Class::Flush | Class::Suspend => MAX_CALLS_IN_FLIGHT / 4,
            Class::Background if self.rate.is_in_force() => 1,
            Class::Background => MAX_CALLS_IN_FLIGHT,
        };
        self.queues[class as usize].admitted().count < max_in_flight
    }

    /// Queues a call, unless its queue is full.
    pub fn push(&mut self, priority: Priority) -> Option<oneshot::Receiver<()>> {
        let waiting = self.queues[priority.class as usize].waiting().count;
        let fits = match priority.class {
            Class::Lease | Class::Waiting | Class::Background => waiting < 32 * MAX_CALLS_IN_FLIGHT,
            Class::Create | Class::Flush | Class::Suspend => waiting < 8 * MAX_CALLS_IN_FLIGHT,
        };
        let queue = &mut self.queues[priority.class as usize];
        fits.then(|| queue.push(priority, 0))
    }

    /// Forgets a call that has ended, or has given up waiting.
    pub fn remove(&mut self, priority: Priority) {
        let queue = &mut self.queues[priority.class as usize];
        if !queue.cancel(priority) {
            queue.release(Load { count: 1, weight: 0 });
        }
    }

    /// Starts every call that may start. If the rate limit holds some back, says for how long.
    pub fn admit(&mut self, now: Instant) -> Result<(), Duration> {
        self.rate.advance(now);
        while let Some(class) = self.next_class() {
            self.rate.try_start()?;
            self.shares.charge(class, 1);
            self.queues[class as usize].admit_first(class);
        }
        Ok(())
    }

    fn next_class(&self) -> Option<Class> {
        self.shares.next(|class| !self.queues[class as usize].is_empty() && self.has_room(class))
    }
}
