//! Hedged reads. A cold wake waits for the slowest of about ten reads, so a read that has not
//! begun after the median time is sent a second time, and the one that begins first counts.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::future::{BoxFuture, MaybeDone, maybe_done};
use metrics::counter;
use roost_store::PartialBody;
use roost_types::Env;

use crate::tuning::{INITIAL_HEDGE_DELAY, MIN_HEDGE_DELAY, SMALL_READ_CHUNKS};

/// One host's estimate of how long a read should take to begin.
pub(crate) struct Hedger {
    median_nanos: AtomicU64,
}

/// One of the two copies of a read.
struct ReadCopy<T, E> {
    received: Arc<PartialBody>,
    read: MaybeDone<BoxFuture<'static, Result<T, E>>>,
}

impl<T, E> ReadCopy<T, E> {
    /// Returns true at the first byte, or false if the read fails before that.
    async fn begins(&mut self) -> bool {
        tokio::select! {
            biased;
            () = &mut self.read => matches!(self.read, MaybeDone::Done(Ok(_))),
            () = self.received.begun() => true,
        }
    }

    async fn outcome(self) -> Result<T, E> {
        match self.read {
            MaybeDone::Future(read) => read.await,
            MaybeDone::Done(outcome) => outcome,
            MaybeDone::Gone => unreachable!("nothing else takes the outcome"),
        }
    }
}

impl Hedger {
    pub fn new() -> Self {
        Self { median_nanos: AtomicU64::new(INITIAL_HEDGE_DELAY.as_nanos() as u64) }
    }

    /// Runs a read of that many chunks, and a second copy if it is late and `admit_hedge` gives a
    /// permit.
    pub async fn run<T: Send + 'static, E: Send + 'static, P>(
        &self,
        env: &Env,
        chunks: usize,
        admit_hedge: impl FnOnce() -> Option<P>,
        read: impl Fn(Arc<PartialBody>) -> BoxFuture<'static, Result<T, E>>,
    ) -> Result<T, E> {
        let attempt = || {
            let received = Arc::new(PartialBody::default());
            ReadCopy { read: maybe_done(read(received.clone())), received }
        };
        let mut first = attempt();
        let median = Duration::from_nanos(self.median_nanos.load(Ordering::Relaxed));
        let is_late = env.timeout(median, first.begins()).await.is_err();
        self.learn(is_late);
        let Some(_permit) = is_late.then(admit_hedge).flatten() else {
            return first.outcome().await;
        };
        counter!("roost_chunks_hedged_reads_total").increment(1);
        let mut second = attempt();
        // A failure of the second copy is ignored, because the first may still succeed.
        let (winner, loser) = tokio::select! {
            biased;
            _ = first.begins() => (first, second),
            true = second.begins() => (second, first),
        };
        if let Some(loser) = Some(loser).filter(|_| chunks <= SMALL_READ_CHUNKS) {
            env.spawn(async move { drop(loser.outcome().await) });
        }
        winner.outcome().await
    }

    /// Steps towards each sample, and so settles where half of them are on either side.
    fn learn(&self, was_slower: bool) {
        let median = self.median_nanos.load(Ordering::Relaxed);
        let next = if was_slower { median + median / 32 } else { median - median / 33 };
        self.median_nanos.store(next.max(MIN_HEDGE_DELAY.as_nanos() as u64), Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use roost_types::TokioTimeRuntime;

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
            Some(hedger) => hedger.run(&env, 0, || Some(()), |_| Box::pin(attempt())).await,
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
    async fn hedging_cuts_the_tail_for_half_as_many_reads_again() {
        let (plain, hedged) = (rounds(None).await, rounds(Some(Hedger::new())).await);
        println!("p50, p99, reads: plain {plain:.2?}, hedged {hedged:.2?}");
        assert!(hedged[1] < 0.65 * plain[1] && hedged[2] < 1.55);
    }
}
