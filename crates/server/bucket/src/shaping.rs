//! Delays and limits that make a local disk behave like a distant, shared service.

use std::collections::HashMap;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::Rng;
use rand_distr::StandardNormal;
use tokio::time::{Instant, sleep, sleep_until};

use crate::Args;
use crate::tuning::{BYTE_BURST, CALL_BURST, MIN_FOLDERS_KEPT, PACKET_BYTES};

/// ln 4 over the standard normal's 99th percentile, so that p99 is four medians.
const SIGMA: f64 = 2.0 * std::f64::consts::LN_2 / 2.326_347_874;

pub(crate) struct Shaping {
    pub reads: Delay,
    pub writes: Delay,
    pub prefix_reads: PrefixLimit,
    pub prefix_writes: PrefixLimit,
    calls: Option<Rate>,
    bytes: Option<Rate>,
    /// How many writes are under way to each key, if conflicts are wanted.
    writing: Option<Mutex<HashMap<String, usize>>>,
}

/// A write that is under way, until this is dropped.
pub(crate) struct Writing {
    shaping: Arc<Shaping>,
    key: Option<String>,
}

impl Drop for Writing {
    fn drop(&mut self) {
        let Some((writing, key)) = self.shaping.writing.as_ref().zip(self.key.as_ref()) else {
            return;
        };
        let mut writing = writing.lock();
        match writing.get_mut(key) {
            Some(count) if *count > 1 => *count -= 1,
            _ => drop(writing.remove(key)),
        }
    }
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

    fn is_full(&self) -> bool {
        *self.spent_until.lock() <= self.origin.elapsed()
    }
}

/// A rate of calls for each folder, which is a key up to its last slash.
///
/// S3 draws its partitions where it likes, and only after a load has lasted. This is a store that has
/// given each folder one and never splits a folder, or else a new one that has a single partition.
pub(crate) struct PrefixLimit {
    per_s: Option<NonZeroU32>,
    is_one_partition: bool,
    folders: Mutex<Folders>,
}

#[derive(Default)]
struct Folders {
    rates: HashMap<String, Rate>,
    /// How many were in use when the idle ones were last forgotten.
    in_use: usize,
}

impl PrefixLimit {
    fn new(per_s: Option<NonZeroU32>, is_one_partition: bool) -> Self {
        Self { per_s, is_one_partition, folders: Mutex::default() }
    }

    /// Whether one more call on `key` is within the limit of its folder.
    pub fn admits(&self, key: &str) -> bool {
        let Some(per_s) = self.per_s else { return true };
        let Folders { rates, in_use } = &mut *self.folders.lock();
        if rates.len() >= MIN_FOLDERS_KEPT.max(2 * *in_use) {
            rates.retain(|_, rate| !rate.is_full());
            *in_use = rates.len();
        }
        let folder = key
            .rsplit_once('/')
            .filter(|_| !self.is_one_partition)
            .map_or("", |(folder, _)| folder);
        let new = || Rate::new(per_s.get().into(), CALL_BURST);
        rates.entry(folder.into()).or_insert_with(new).spend(1.0, false).is_zero()
    }
}

impl Shaping {
    pub fn new(args: &Args) -> Self {
        let delay = |ms: u32| Delay { median: Duration::from_millis(ms.into()) };
        let mib = f64::from(1 << 20);
        Self {
            reads: delay(args.get_ms),
            writes: delay(args.put_ms),
            prefix_reads: PrefixLimit::new(args.max_prefix_reads, args.one_partition),
            prefix_writes: PrefixLimit::new(args.max_prefix_writes, args.one_partition),
            calls: args.max_rps.map(|rps| Rate::new(rps.get().into(), CALL_BURST)),
            bytes: args.max_mib_s.map(|max| Rate::new(f64::from(max.get()) * mib, BYTE_BURST)),
            writing: args.conflicts.then(Mutex::default),
        }
    }

    /// Begins a write to `key`. None if it `is_conditional`, and is in conflict with another.
    pub fn begin_write(self: &Arc<Self>, key: &str, is_conditional: bool) -> Option<Writing> {
        if let Some(writing) = &self.writing {
            let mut writing = writing.lock();
            if is_conditional && writing.contains_key(key) {
                return None;
            }
            *writing.entry(key.into()).or_default() += 1;
        }
        Some(Writing { shaping: self.clone(), key: self.writing.as_ref().map(|_| key.into()) })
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
            max_prefix_writes: None,
            max_prefix_reads: None,
            one_partition: false,
            conflicts: false,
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
    async fn each_folder_has_its_own_rate_and_only_idle_ones_are_forgotten() {
        let limit = PrefixLimit::new(NonZeroU32::new(100), false);
        let admitted = |at: &str| (0..1000).filter(|n| limit.admits(&format!("{at}{n}"))).count();
        assert_eq!(["a/", "a/b/", "a/b", "", "c"].map(admitted), [100, 100, 0, 100, 0]);
        for round in 0..50 {
            sleep(Duration::from_millis(100)).await;
            assert!((0..1000).all(|n| limit.admits(&format!("{round}/{n}/key"))));
            assert_eq!(admitted("a/"), 10);
        }
        assert!(limit.folders.lock().rates.len() <= 2 * MIN_FOLDERS_KEPT);
    }

    #[tokio::test(start_paused = true)]
    async fn in_one_partition_all_folders_share_a_rate() {
        let limit = PrefixLimit::new(NonZeroU32::new(100), true);
        assert_eq!((0..1000).filter(|n| limit.admits(&format!("{n}/key"))).count(), 100);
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
