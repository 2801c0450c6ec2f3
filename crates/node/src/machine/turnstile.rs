//! Admission control. Waking is what costs, so wakes are what an overloaded host refuses.
//!
//! Only a few guests start at once, and the rest queue. A herd makes a queue that soon drains, and
//! is served whole. A queue that never empties means more load than the host can serve: then a wake
//! that would have to wait long is refused at once, and running machines go on being served.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;
use roost_model::{Code, Env, Instant, Result};
use tokio::sync::{Semaphore, SemaphorePermit};

/// A queue that has lasted this long is not a herd. It may empty for shorter than this, too,
/// without the host forgetting that it is overloaded.
const STANDING: Duration = Duration::from_millis(1500);
/// How long a wake may wait for its turn on an overloaded host.
const TOLERABLE_WAIT: Duration = Duration::from_millis(50);

pub(super) struct Turnstile {
    turns: Semaphore,
    queue: Mutex<Queue>,
}

#[derive(Default)]
struct Queue {
    /// When each waiter came, oldest first.
    arrivals: VecDeque<Instant>,
    occupied_since: Instant,
    last_refusal: Option<Instant>,
}

/// A place in the queue, given up when it is dropped.
struct Place<'a>(&'a Mutex<Queue>, Instant);

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let arrivals = &mut self.0.lock().arrivals;
        arrivals.remove(arrivals.partition_point(|&arrived| arrived < self.1));
    }
}

impl Turnstile {
    pub fn new(starts_at_once: usize) -> Self {
        Self { turns: Semaphore::new(starts_at_once), queue: Mutex::default() }
    }

    /// Waits for a turn to start a guest, unless the host is overloaded.
    pub async fn turn(&self, env: &Env) -> Result<SemaphorePermit<'_>> {
        if let Ok(turn) = self.turns.try_acquire() {
            return Ok(turn);
        }
        let _place = self.join(env)?;
        Ok(self.turns.acquire().await.expect("the semaphore is never closed"))
    }

    fn join(&self, env: &Env) -> Result<Place<'_>> {
        let mut queue = self.queue.lock();
        let now = env.now();
        match queue.arrivals.front() {
            None => queue.occupied_since = now,
            Some(&oldest) => {
                let is_overloaded = now - queue.occupied_since > STANDING
                    || queue.last_refusal.is_some_and(|last| now - last < STANDING);
                if is_overloaded && now - oldest > TOLERABLE_WAIT {
                    queue.last_refusal = Some(now);
                    metrics::counter!("roost_wakes_refused_total").increment(1);
                    return Err(Code::Overloaded.because("this host has too many machines to wake"));
                }
            }
        }
        queue.arrivals.push_back(now);
        Ok(Place(&self.queue, now))
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use roost_model::TokioTimeRuntime;

    use super::*;

    /// Each start takes 16 ms, so the host can do 1,000 a second. Gives each wait, or None.
    async fn wake_at(arrivals_ms: impl Iterator<Item = u64>) -> Vec<Option<Duration>> {
        let (env, turnstile) = (Env::new(TokioTimeRuntime::seeded(0)), Turnstile::new(16));
        let wake = async |after_ms| {
            env.sleep(Duration::from_millis(after_ms)).await;
            let arrived = env.now();
            let _turn = turnstile.turn(&env).await.ok()?;
            let waited = env.now() - arrived;
            env.sleep(Duration::from_millis(16)).await;
            Some(waited)
        };
        join_all(arrivals_ms.map(wake)).await
    }

    #[tokio::test(start_paused = true)]
    async fn a_herd_is_served_whole_and_so_is_the_traffic_behind_it() {
        let herd = std::iter::repeat_n(0, 1000);
        let waits = wake_at(herd.chain((1..500).map(|n| n * 10))).await;
        assert!(waits.iter().all(Option::is_some));
    }

    #[tokio::test(start_paused = true)]
    async fn under_lasting_overload_the_host_stays_busy_and_waits_stay_short() {
        let waits = wake_at((0..20_000).map(|n| n / 2)).await;
        let last_five_seconds: Vec<_> = waits[10_000..].iter().flatten().collect();
        assert!(last_five_seconds.len() > 4500, "{} served", last_five_seconds.len());
        assert!(last_five_seconds.iter().all(|wait| **wait < 3 * TOLERABLE_WAIT));
    }
}
