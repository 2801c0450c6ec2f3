//! A thousand cold starts at once, on a store that serves a thousand calls a second.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use roost_store::fake::FakeBackend;
use roost_store::{Backend, Bucket, Class, Condition, StoreError};

use crate::distant::{distant_store, ms};

const MACHINES: usize = 1000;
/// Calls side by side in each step of a rescue and a cold wake.
const STEPS: [usize; 6] = [1, 1, 1, 1, 1, 4];
const RENEW_EVERY: Duration = Duration::from_millis(700);
const RETRY_AFTER: Duration = Duration::from_millis(100);

#[derive(Clone, Debug, Default)]
struct Outcome {
    renewals: usize,
    refused_renewals: usize,
    /// From sending one good renewal to the answer to the next. A lease must outlast it.
    longest_gap: Duration,
    slow_downs: usize,
    last_wake: Duration,
}

async fn keep_lease(store: FakeBackend, bucket: Bucket, outcome: Arc<Mutex<Outcome>>) {
    let env = &store.env;
    env.sleep(env.jitter(RENEW_EVERY) - RENEW_EVERY / 2).await;
    let mut renewed = env.now();
    loop {
        let sent = env.now();
        let good = bucket.put("lease", vec![], Condition::None, Class::Lease).await.is_ok();
        {
            let mut outcome = outcome.lock();
            outcome.renewals += 1;
            outcome.refused_renewals += usize::from(!good);
            outcome.longest_gap = outcome.longest_gap.max(env.now() - renewed);
        }
        renewed = if good { sent } else { renewed };
        env.sleep_until(sent + if good { RENEW_EVERY } else { RETRY_AFTER }).await;
    }
}

/// One call, through a host's limiter, or else with the usual exponential back-off of its own.
async fn call(store: &FakeBackend, limiter: Option<&Bucket>, folder: &str) {
    if let Some(bucket) = limiter {
        while bucket.list(folder, None, Class::Waiting).await.is_err() {}
        return;
    }
    let mut pause = ms(50);
    while store.list(folder, None).await == Err(StoreError::Busy) {
        store.env.sleep(store.env.jitter(pause)).await;
        pause = (pause * 2).min(ms(1000));
    }
}

async fn stampede(
    seed: u64,
    hosts: usize,
    folders: usize,
    burst: Duration,
    limited: bool,
) -> Outcome {
    let store = distant_store(seed);
    store.behaviour().limit = Some((ms(1), burst));
    let buckets: Vec<Bucket> = (0..hosts).map(|_| store.bucket()).collect();
    let outcome = Arc::new(Mutex::default());
    for bucket in &buckets {
        store.env.spawn(keep_lease(store.clone(), bucket.clone(), outcome.clone()));
    }
    let start = store.env.now();
    let wake = async |machine: usize| {
        let folder = format!("{}/", machine / hosts % folders);
        for calls in STEPS {
            let limiter = limited.then(|| &buckets[machine % hosts]);
            join_all((0..calls).map(|_| call(&store, limiter, &folder))).await;
        }
    };
    join_all((0..MACHINES).map(wake)).await;
    store.env.cancel();
    let (slow_downs, last_wake) = (store.behaviour().slow_downs, store.env.now() - start);
    Outcome { slow_downs, last_wake, ..outcome.lock().clone() }
}

/// Counts summed over five seeds, and the worst of the times.
async fn stampedes(hosts: usize, folders: usize, burst: Duration, limited: bool) -> Outcome {
    let mut all = Outcome::default();
    for seed in 0..5 {
        let one = stampede(seed, hosts, folders, burst, limited).await;
        all.renewals += one.renewals;
        all.refused_renewals += one.refused_renewals;
        all.slow_downs += one.slow_downs;
        all.longest_gap = all.longest_gap.max(one.longest_gap);
        all.last_wake = all.last_wake.max(one.last_wake);
    }
    println!("{hosts} hosts, {folders} folders, burst {burst:?}, limiter {limited}: {all:?}");
    all
}

#[tokio::test(start_paused = true)]
async fn leases_survive_a_stampede_and_the_store_is_kept_busy() {
    for (hosts, folders) in
        [2, 8, 32, 100].into_iter().flat_map(|it| [(it, 1), (it, 3), (it, MACHINES)])
    {
        for burst in [ms(1000), ms(100)] {
            let outcome = stampedes(hosts, folders, burst, true).await;
            assert!(outcome.longest_gap < ms(2000), "{outcome:?}");
            assert!(outcome.last_wake < ms(13_000), "{outcome:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn back_off_by_each_call_alone_would_lose_leases() {
    assert!(stampedes(8, 1, ms(1000), false).await.longest_gap > ms(2000));
}
