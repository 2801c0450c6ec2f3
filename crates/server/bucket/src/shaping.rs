//! Delays and limits that make a local disk behave like a distant, shared service.

use std::time::Duration;

use parking_lot::Mutex;
use rand::Rng;
use rand_distr::StandardNormal;
use tokio::time::{Instant, sleep, sleep_until};

use crate::Args;
use crate::tuning::{BYTE_BURST, CALL_BURST, PACKET_BYTES};

/// ln 4 over the standard normal's 99th percentile, so that p99 is four medians.
const SIGMA: f64 = 2.0 * std::f64::consts::LN_2 / 2.326_347_874;

pub(crate) struct Shaping {
    pub reads: Delay,
    pub writes: Delay,
    calls: Option<Rate>,
    bytes: Option<Rate>,
}

/// A log-normal delay.
#[derive(Clone, Copy)]
pub(crate) struct Delay {
    median: Duration,
}

/// A token bucket, kept as the time up to which its tokens have been spent.
struct Rate {
    per_s: f64,
    burst: Duration,
    origin: Instant,
    /// This time is counted from `burst` before `origin`.
    spent_until: Mutex<Duration>,
}

impl Rate {
    fn new(per_s: f64, burst: Duration) -> Self {
        Self { per_s, burst, origin: Instant::now(), spent_until: Mutex::default() }
    }

    /// Spends `amount`, and says how long until it is paid for. Without `credit`, it is spent only
    /// if that is no time at all.
    fn spend(&self, amount: f64, credit: bool) -> Duration {
        let now = self.origin.elapsed();
        let mut spent_until = self.spent_until.lock();
        let until = (*spent_until).max(now) + Duration::from_secs_f64(amount / self.per_s);
        let debt = until.saturating_sub(now + self.burst);
        if credit || debt.is_zero() {
            *spent_until = until;
        }
        debt
    }
}

impl Shaping {
    pub fn new(args: &Args) -> Self {
        let delay = |ms: u32| Delay { median: Duration::from_millis(ms.into()) };
        let mib = f64::from(1 << 20);
        Self {
            reads: delay(args.get_ms),
            writes: delay(args.put_ms),
            calls: args.max_rps.map(|rps| Rate::new(rps.get().into(), CALL_BURST)),
            bytes: args.max_mib_s.map(|max| Rate::new(f64::from(max.get()) * mib, BYTE_BURST)),
        }
    }

    /// Whether one more call is within the limit.
    pub fn admits_call(&self) -> bool {
        self.calls.as_ref().is_none_or(|calls| calls.spend(1.0, false).is_zero())
    }

    pub fn caps_bandwidth(&self) -> bool {
        self.bytes.is_some()
    }

    /// Waits until this many bytes have had their time on the wire.
    pub async fn transfer(&self, bytes: usize) {
        let Some(rate) = &self.bytes else { return };
        let debt = rate.spend(bytes as f64, true);
        if bytes > PACKET_BYTES && !debt.is_zero() {
            sleep(debt).await;
        }
    }
}

impl Delay {
    /// Does `work` at a random moment within one draw of the delay.
    pub async fn around<T>(self, work: impl Future<Output = T>) -> T {
        if self.median.is_zero() {
            return work.await;
        }
        let delay =
            self.median.mul_f64((SIGMA * rand::rng().sample::<f64, _>(StandardNormal)).exp());
        let end = Instant::now() + delay;
        sleep(delay.mul_f64(rand::random())).await;
        let began = Instant::now();
        let output = work.await;
        sleep_until(end + began.elapsed()).await;
        output
    }
}

#[cfg(test)]
mod tests {
    use std::num::NonZeroU32;

    use futures::future::join_all;

    use super::*;

    fn shaping(max_rps: u32, max_mib_s: u32) -> Shaping {
        Shaping::new(&Args {
            listen: ([127, 0, 0, 1], 0).into(),
            dir: "unused".into(),
            get_ms: 100,
            put_ms: 0,
            max_rps: NonZeroU32::new(max_rps),
            max_mib_s: NonZeroU32::new(max_mib_s),
        })
    }

    #[tokio::test(start_paused = true)]
    async fn delays_have_the_median_and_the_tail_asked_for_and_work_falls_within() {
        let (reads, start) = (shaping(0, 0).reads, Instant::now());
        let calls = (0..100_000).map(|_| async {
            let worked = reads.around(async { start.elapsed() }).await;
            (start.elapsed(), worked.div_duration_f64(start.elapsed()))
        });
        let (mut delays, shares): (Vec<_>, Vec<_>) = join_all(calls).await.into_iter().unzip();
        delays.sort();
        assert!((97..=103).contains(&delays[50_000].as_millis()), "{:?}", delays[50_000]);
        assert!((375..=425).contains(&delays[99_000].as_millis()), "{:?}", delays[99_000]);
        assert!(shares.iter().filter(|&&share| share < 0.25).count() > 20_000);
        assert!(shares.iter().filter(|&&share| share > 0.75).count() > 20_000);
    }

    #[tokio::test(start_paused = true)]
    async fn calls_are_admitted_at_the_rate_after_one_seconds_burst() {
        let shaping = shaping(100, 0);
        let admitted = || (0..1000).filter(|_| shaping.admits_call()).count();
        assert_eq!(admitted(), 100);
        sleep(Duration::from_millis(500)).await;
        assert_eq!(admitted(), 50, "refused calls cost nothing");
        sleep(Duration::from_secs(60)).await;
        assert_eq!(admitted(), 100);
    }

    #[tokio::test(start_paused = true)]
    async fn transfers_share_the_cap_and_a_small_one_does_not_queue() {
        let (shaping, start) = (shaping(0, 2), Instant::now());
        let transfers = [1 << 20, 3 << 20, 200].map(async |bytes| {
            shaping.transfer(bytes).await;
            start.elapsed().as_millis()
        });
        assert_eq!(join_all(transfers).await, [490, 1990, 0]);
    }
}
