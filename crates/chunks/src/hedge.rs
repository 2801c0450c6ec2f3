//! Hedged reads. A cold wake waits for the slowest of about ten reads, so a read that is late is
//! sent a second time, and the first answer counts.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use metrics::counter;
use roost_model::Env;
use tokio::sync::{Semaphore, mpsc};

/// A read is late after this many medians, which about one in eight is.
const LATE_MEDIANS: u32 = 2;
/// A long read gets time for its bytes too, at 100 MB/s.
const NANOS_PER_BYTE: u64 = 10;
const FIRST_GUESS: Duration = Duration::from_millis(25);
const LEAST_MEDIAN: Duration = Duration::from_millis(2);
/// When every read is late the bucket is overloaded, and more reads would make that worse.
const MAX_HEDGES_IN_FLIGHT: usize = 8;

/// One host's idea of how long a read should take.
pub(crate) struct Hedger {
    median_nanos: AtomicU64,
    permits: Arc<Semaphore>,
}

impl Hedger {
    pub fn new() -> Self {
        let median_nanos = AtomicU64::new(FIRST_GUESS.as_nanos() as u64);
        Self { median_nanos, permits: Arc::new(Semaphore::new(MAX_HEDGES_IN_FLIGHT)) }
    }

    /// Runs a read of that many bytes once or twice. None only if the host is stopping.
    ///
    /// The loser runs to its end, because to cancel it would close its connection.
    pub async fn run<T, E, F>(
        &self,
        env: &Env,
        bytes: u64,
        read: impl Fn() -> F,
    ) -> Option<Result<T, E>>
    where
        T: Send + 'static,
        E: Send + 'static,
        F: Future<Output = Result<T, E>> + Send + 'static,
    {
        let (sender, mut answers) = mpsc::channel(2);
        let (first, first_sender) = (read(), sender.clone());
        env.spawn(async move { drop(first_sender.try_send(first.await)) });

        let start = env.now() + Duration::from_nanos(bytes * NANOS_PER_BYTE);
        let median = Duration::from_nanos(self.median_nanos.load(Ordering::Relaxed));
        if let Ok(answer) = env.timeout_at(start + median * LATE_MEDIANS, answers.recv()).await {
            self.learn(env.now() - start > median);
            return answer;
        }
        self.learn(true);
        match self.permits.clone().try_acquire_owned() {
            Err(_) => drop(sender),
            Ok(permit) => {
                counter!("roost_chunks_hedged_reads_total").increment(1);
                let second = read();
                env.spawn(async move {
                    // Its failure is no news while the first may still succeed.
                    if let Ok(answer) = second.await {
                        drop(sender.try_send(Ok(answer)));
                    }
                    drop(permit);
                });
            }
        }
        answers.recv().await
    }

    /// Steps towards each sample, and so settles where half of them are on either side.
    fn learn(&self, was_slower: bool) {
        let median = self.median_nanos.load(Ordering::Relaxed);
        let next = if was_slower { median + median / 32 } else { median - median / 33 };
        self.median_nanos.store(next.max(LEAST_MEDIAN.as_nanos() as u64), Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use roost_model::TokioTimeRuntime;

    use super::*;

    const MEDIAN_MS: f64 = 40.0;

    /// Log-normal, with p99 at four times the median.
    async fn read(env: Env, count: Arc<AtomicU64>) -> Result<(), ()> {
        count.fetch_add(1, Ordering::Relaxed);
        let normal = (0..12).map(|_| env.random() as f64 / u64::MAX as f64).sum::<f64>() - 6.0;
        env.sleep(Duration::from_secs_f64(MEDIAN_MS / 1e3 * (0.596 * normal).exp())).await;
        Ok(())
    }

    /// The p50 and p99 of a round of eight reads, in medians, and the reads sent for each asked.
    async fn rounds(hedger: Option<Hedger>) -> [f64; 3] {
        let (env, count) = (Env::new(TokioTimeRuntime::seeded(1)), Arc::new(AtomicU64::new(0)));
        let attempt = || read(env.clone(), count.clone());
        let one = async || match &hedger {
            Some(hedger) => hedger.run(&env, 0, attempt).await.unwrap(),
            None => attempt().await,
        };
        let mut times = Vec::new();
        for _ in 0..5000 {
            let start = env.now();
            join_all((0..8).map(|_| one())).await;
            times.push(env.now() - start);
        }
        times.sort_unstable();
        let medians = |at: usize| times[at].as_secs_f64() * 1e3 / MEDIAN_MS;
        [medians(2500), medians(4950), count.load(Ordering::Relaxed) as f64 / 40_000.0]
    }

    #[tokio::test(start_paused = true)]
    async fn hedging_cuts_the_tail_for_few_more_reads() {
        let (plain, hedged) = (rounds(None).await, rounds(Some(Hedger::new())).await);
        println!("p50, p99, reads: plain {plain:.2?}, hedged {hedged:.2?}");
        assert!(hedged[1] < 0.8 * plain[1] && hedged[2] < 1.2);
    }
}
