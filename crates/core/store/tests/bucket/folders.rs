//! Whom the store's refusals slow down: one call, one folder, or the whole host.

use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use roost_store::fake::{FakeBackend, Fault, Verb};
use roost_store::{Bucket, Class, Condition, StoreError};

use crate::distant::{distant_store, ms};

const BUSY: Fault = Fault::Answers(StoreError::Busy);

/// Has each of `keys` written again and again.
fn flood(store: &FakeBackend, bucket: &Bucket, keys: impl Iterator<Item = String>, bytes: usize) {
    for key in keys {
        let (bucket, body) = (bucket.clone(), vec![Bytes::from(vec![0; bytes])]);
        store.env.spawn(async move {
            loop {
                drop(bucket.put(&key, body.clone(), Condition::None, Class::Waiting).await);
            }
        });
    }
}

/// How long writes to many folders take, at 200 a second for 20 s. The slowest is last.
async fn waits(store: &FakeBackend, bucket: &Bucket, bytes: usize) -> Vec<Duration> {
    let (env, body) = (&store.env, Bytes::from(vec![0; bytes]));
    let write = async |number: u64| {
        env.sleep(ms(5 * number)).await;
        let (key, due) = (format!("{}/key", number % 100), env.now());
        bucket.put(&key, vec![body.clone()], Condition::None, Class::Waiting).await.unwrap();
        env.now() - due
    };
    let mut waits = join_all((0..4000).map(write)).await;
    waits.sort();
    waits
}

/// The slowest write of a store that refuses nothing takes 77 ms.
const USUAL: Duration = Duration::from_millis(80);

#[tokio::test(start_paused = true)]
async fn throttled_folders_are_sent_little_and_hold_up_no_other_folder() {
    for (folders, writers, bytes) in [(1, 1, 0), (1, 500, 0), (3, 3, 0), (1, 40, 600 << 10)] {
        let store = distant_store(1);
        let bucket = store.bucket();
        store.set_fault(BUSY, |_, key| key.starts_with("hot"));
        flood(&store, &bucket, (0..writers).map(|it| format!("hot{}/{it}", it % folders)), bytes);
        store.env.sleep(ms(2000)).await;
        store.behaviour().arrivals.clear();
        assert!(waits(&store, &bucket, bytes).await[3999] < USUAL, "{folders} {writers} {bytes}");
        let sent = store.behaviour().arrivals.len() - 4000;
        assert!(sent < 20 * 10 * folders, "{sent} calls went to {folders} folders");
        store.env.cancel();
    }
}

#[tokio::test(start_paused = true)]
async fn many_folders_that_stay_throttled_while_others_are_served_hold_those_up_only_at_first() {
    let store = distant_store(1);
    let bucket = store.bucket();
    store.set_fault(BUSY, |_, key| key.starts_with("hot"));
    flood(&store, &bucket, (0..30).map(|it| format!("hot{it}/key")), 0);
    waits(&store, &bucket, 0).await;
    assert!(waits(&store, &bucket, 0).await[3999] < USUAL);
}

#[tokio::test(start_paused = true)]
async fn a_folder_whose_writes_are_throttled_is_read_as_usual() {
    let store = distant_store(1);
    let bucket = store.bucket();
    store.set_fault(BUSY, |verb, _| verb == Verb::Put);
    flood(&store, &bucket, (0..100).map(|it| format!("hot/{it}")), 0);
    store.env.sleep(ms(2000)).await;
    let lists = join_all((0..100).map(|_| bucket.list("hot/", None, Class::Waiting)));
    assert!(store.env.timeout(USUAL, lists).await.unwrap().iter().all(Result::is_ok));
}

#[tokio::test(start_paused = true)]
async fn a_conflict_holds_up_only_its_own_call() {
    let store = distant_store(1);
    let bucket = store.bucket();
    store.set_fault(Fault::Answers(StoreError::Conflict), |_, key| key.ends_with("contended"));
    flood(&store, &bucket, (0..100).map(|it| format!("{it}/contended")), 0);
    assert!(waits(&store, &bucket, 0).await[3999] < USUAL);
    for class in [Class::Lease, Class::Waiting] {
        let outcome = bucket.put("contended", vec![], Condition::Absent, class).await;
        assert_eq!(outcome, Err(StoreError::Busy));
    }
    let sent = store.behaviour().arrivals.iter().filter(|key| *key == "contended").count();
    assert!((10..50).contains(&sent), "{sent}");
}

#[tokio::test(start_paused = true)]
async fn refusals_by_chance_cost_little_more_than_their_retries() {
    for (percent, seed) in [1, 5, 10].into_iter().flat_map(|it| (0..5).map(move |seed| (it, seed)))
    {
        let store = distant_store(seed);
        let env = store.env.clone();
        store.set_fault(BUSY, move |_, _| env.random() % 100 < percent);
        let p99 = waits(&store, &store.bucket(), 0).await[3960];
        println!("{percent}% refused: p99 is {p99:?}");
        assert!(p99 < 3 * USUAL, "{percent}%: {p99:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_store_that_refuses_every_folder_is_sent_little_and_is_soon_used_again() {
    for writers in [30, 500, 3000] {
        let store = distant_store(1);
        let bucket = store.bucket();
        store.behaviour().fault = BUSY;
        flood(&store, &bucket, (0..writers).map(|it| format!("{it}/key")), 0);
        store.env.sleep(ms(2000)).await;
        store.behaviour().arrivals.clear();
        store.env.sleep(ms(20_000)).await;
        let sent = store.behaviour().arrivals.len();
        assert!(sent < 20 * 10, "{writers} writers sent {sent} calls");

        store.behaviour().fault = Fault::None;
        let list = bucket.list("0/", None, Class::Waiting);
        store.env.timeout(ms(2200), list).await.unwrap().unwrap();
        store.env.cancel();
    }
}
