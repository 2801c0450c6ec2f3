//! The pace at which a survivor takes over and starts those of a lost host's machines that are asked for.
//!
//! Hundreds may be asked for in one instant. If all began then, they would take the threads and cores
//! that the survivor's own machines need. So they go one after another, with a gap between. The gap
//! is shorter if some machine would otherwise be late, and it is then the same for all ahead of that one.
//! `journal/decisions/stampede.md` has the measurements.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use roost_types::{Env, Instant};

use crate::tuning::admission::{
    CALLS_PER_RESCUE, LONGEST_PACED_START, MISSED_TO_ANSWER, RESCUE_GAP, RESERVED_FOR_TAKEOVER,
};

/// Starts have a queue of their own, since a bucket that is busy lets takeovers end in bunches, and
/// clients that were refused together come back together.
#[derive(Default)]
pub(crate) struct RescuePace {
    takeovers: Queue,
    starts: Queue,
}

impl RescuePace {
    /// Waits until a machine whose host was `missed` at that time may be taken over for a request.
    /// One `call` to the bucket takes so long.
    pub async fn before_takeover(
        &self,
        env: &Env,
        missed: Option<Instant>,
        deadline: Instant,
        call: Duration,
    ) {
        let failover_ends = missed.map(|at| at + MISSED_TO_ANSWER).filter(|&end| env.now() < end);
        let answer_by = failover_ends.map_or(deadline, |end| end.min(deadline));
        let reserved = RESERVED_FOR_TAKEOVER.max(call * CALLS_PER_RESCUE + LONGEST_PACED_START);
        self.takeovers.wait(env, answer_by - reserved).await;
    }

    /// Waits until its guest may start. Slow calls use up the time for this, since the takeover may
    /// have been late without any wait.
    pub async fn before_start(&self, env: &Env, call: Duration) {
        let spare = RESERVED_FOR_TAKEOVER.saturating_sub(call * CALLS_PER_RESCUE);
        self.starts.wait(env, env.now() + spare.min(LONGEST_PACED_START)).await;
    }
}

#[derive(Default)]
struct Queue {
    /// When the last turn came. The first waiter holds this.
    last_turn: tokio::sync::Mutex<Option<Instant>>,
    /// The latest time for each waiter's turn, in their order.
    latest: Mutex<BTreeMap<u64, Instant>>,
}

/// One entry of `latest`, until this is dropped.
struct Place<'a> {
    queue: &'a Queue,
    number: u64,
}

impl Queue {
    async fn wait(&self, env: &Env, latest: Instant) {
        let _place = self.join(latest);
        let mut last_turn = self.last_turn.lock().await;
        let turn = last_turn.map(|last| last + self.gap_after(last));
        if let Some(turn) = turn.filter(|&turn| env.now() < turn) {
            env.sleep_until(turn).await;
        }
        *last_turn = Some(env.now());
    }

    fn join(&self, latest: Instant) -> Place<'_> {
        let mut waiters = self.latest.lock();
        let number = waiters.last_key_value().map_or(0, |(last, _)| last + 1);
        waiters.insert(number, latest);
        Place { queue: self, number }
    }

    /// The longest gap with which no waiter is late.
    fn gap_after(&self, last_turn: Instant) -> Duration {
        let waiters = self.latest.lock();
        let gaps = waiters.values().zip(1..).map(|(&latest, nth)| (latest - last_turn) / nth);
        gaps.fold(RESCUE_GAP, Duration::min)
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        self.queue.latest.lock().remove(&self.number);
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use roost_types::TokioTimeRuntime;
    use roost_types::tuning::REQUEST_DEADLINE;

    use super::*;

    /// When each of so many machines starts, if all are asked for so long after their host was missed.
    async fn waits(count: usize, asked_after_s: u64) -> Vec<Duration> {
        let (env, pace) = (Env::new(TokioTimeRuntime::seeded(0)), RescuePace::default());
        let missed = Some(env.now());
        env.sleep(Duration::from_secs(asked_after_s)).await;
        let asked = env.now();
        let rescue = async |_| {
            pace.before_takeover(&env, missed, asked + REQUEST_DEADLINE, Duration::ZERO).await;
            pace.before_start(&env, Duration::ZERO).await;
            env.now() - asked
        };
        let mut waits = join_all((0..count).map(rescue)).await;
        waits.sort();
        waits
    }

    #[tokio::test(start_paused = true)]
    async fn the_first_rescue_does_not_wait_and_the_next_are_a_gap_apart() {
        assert_eq!(waits(3, 2).await, [Duration::ZERO, RESCUE_GAP, 2 * RESCUE_GAP]);
    }

    #[tokio::test(start_paused = true)]
    async fn any_number_of_rescues_is_spread_evenly_over_what_is_left_of_the_failover() {
        for asked_after_s in [2, 5] {
            let waits = waits(1000, asked_after_s).await;
            let left = MISSED_TO_ANSWER - Duration::from_secs(asked_after_s);
            assert!(waits[999] <= left - Duration::from_secs(1), "{:?}", waits[999]);
            assert!(waits[500] > (left - RESERVED_FOR_TAKEOVER) * 2 / 5, "{:?}", waits[500]);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn after_the_failovers_time_rescues_are_spread_within_their_requests_deadlines() {
        let waits = waits(1000, 15).await;
        assert!(waits[500] > REQUEST_DEADLINE / 3, "{:?}", waits[500]);
        assert!(waits[999] <= REQUEST_DEADLINE - Duration::from_secs(1), "{:?}", waits[999]);
    }
}
