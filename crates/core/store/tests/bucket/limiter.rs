//! One host's limiter: order, bounds, retries and recovery.

use std::sync::Arc;

use futures::future::join_all;
use roost_store::fake::{FakeBackend, Fault, Link, Pace};
use roost_store::{Bucket, Class, Condition, MemoryBackend, Part, StoreError, Work};

use crate::distant::{distant_store, ms, slow_reads_by};

/// Keeps so many reads going, each of a key named after its class.
fn flood(store: &FakeBackend, bucket: &Bucket, class: Class, readers: usize) {
    for _ in 0..readers {
        let bucket = bucket.clone();
        store.env.spawn(async move {
            loop {
                drop(bucket.get(&format!("{class:?}"), Part::Whole, class).await);
            }
        });
    }
}

fn arrivals(store: &FakeBackend, key: &str) -> usize {
    store.behaviour().arrivals.iter().filter(|arrived| *arrived == key).count()
}

#[tokio::test(start_paused = true)]
async fn a_write_sent_twice_is_quicker_and_is_sent_once_to_a_busy_store() {
    let distant = distant_store(1);
    let (bucket, env) = (distant.bucket(), &distant.env);
    let (start, class) = (env.now(), Class::Waiting);
    for nth in 0..200 {
        bucket.put(&format!("once/{nth}"), Vec::new(), Condition::Absent, class).await.unwrap();
    }
    let once = env.now() - start;
    let put_hedged = async |key: &str| {
        bucket.put_hedged(key, Vec::new(), Condition::Absent, class).await.unwrap();
    };
    for nth in 0..200 {
        put_hedged(&format!("twice/{nth}")).await;
    }
    assert!(env.now() - start - once < once.mul_f64(0.95));

    distant.behaviour().fault = Fault::Answers(StoreError::Busy);
    assert!(bucket.put("lease", Vec::new(), Condition::None, Class::Lease).await.is_err());
    distant.behaviour().fault = Fault::None;
    put_hedged("busy").await;
    assert_eq!(distant.behaviour().arrivals.iter().filter(|key| *key == "busy").count(), 1);
}

#[tokio::test(start_paused = true)]
async fn only_what_is_safe_is_repeated() {
    let store = distant_store(1);
    let bucket = store.bucket();
    let put = async |key, class| bucket.put(key, vec![], Condition::Absent, class).await;
    for (fault, keys) in [(Fault::LosesAnswers, ["a", "b"]), (Fault::Hangs, ["c", "d"])] {
        store.behaviour().fault = fault;
        assert!(matches!(put(keys[0], Class::Waiting).await, Err(StoreError::Unknown(_))));
        bucket.list(keys[1], None, Class::Waiting).await.unwrap_err();
        assert_eq!(keys.map(|key| arrivals(&store, key)), [1, 3]);
    }

    store.behaviour().fault = Fault::Answers(StoreError::Busy);
    assert_eq!(put("lease", Class::Lease).await, Err(StoreError::Busy));
    let start = store.env.now();
    assert_eq!(put("busy", Class::Waiting).await, Err(StoreError::Busy));
    assert!(store.env.now() - start <= ms(8010));
    assert_eq!(arrivals(&store, "lease"), 1);
    assert!((5..50).contains(&arrivals(&store, "busy")));
}

#[tokio::test(start_paused = true)]
async fn under_a_limit_waiting_calls_go_first_and_the_other_classes_keep_a_share() {
    let store = distant_store(1);
    store.behaviour().limit = Some((ms(5), ms(100)));
    let bucket = store.bucket();
    for class in [Class::Waiting, Class::Suspend, Class::Background] {
        flood(&store, &bucket, class, 100);
    }
    store.env.sleep(ms(1000)).await;
    store.behaviour().arrivals.clear();
    store.env.sleep(ms(10_000)).await;
    let [waiting, suspend, background] =
        ["Waiting", "Suspend", "Background"].map(|key| arrivals(&store, key));
    assert!(waiting > 1200 && suspend > 300 && background > 30, "{waiting} {suspend} {background}");
    assert!(waiting > 3 * suspend && waiting > 25 * background);
}

#[tokio::test(start_paused = true)]
async fn an_upload_does_not_keep_its_room_on_the_link_behind_a_queue_of_background_calls() {
    let store = distant_store(1);
    store.behaviour().limit = Some((ms(5), ms(100)));
    let bucket = store.bucket();
    flood(&store, &bucket, Class::Waiting, 100);
    flood(&store, &bucket, Class::Background, 500);
    store.env.sleep(ms(1000)).await;
    let (body, start) = (bytes::Bytes::from(vec![0; 8 << 20]), store.env.now());
    let put = async |class| bucket.put("k", vec![body.clone()], Condition::None, class).await;
    // Two fill the initial limit.
    let outcomes = join_all([Class::Background, Class::Background, Class::Waiting].map(put)).await;
    assert!(store.env.now() - start < ms(2000) && outcomes.iter().all(Result::is_ok));
}

#[tokio::test(start_paused = true)]
async fn full_queues_refuse_at_once_and_hold_up_no_lease() {
    let store = distant_store(1);
    let (bucket, start) = (store.bucket(), store.env.now());
    let call = async |class| {
        let outcome = bucket.list("k/", None, class).await;
        (outcome.is_ok(), store.env.now() - start)
    };
    let mut outcomes = join_all(
        [[Class::Waiting; 9000].to_vec(), vec![Class::Lease]].concat().into_iter().map(call),
    )
    .await;
    let (served, took) = outcomes.pop().unwrap();
    assert!(served && took < ms(45), "{took:?}");
    outcomes.retain(|(served, _)| !served);
    assert_eq!(outcomes, vec![(false, ms(0)); 9000 - 8192 - 256]);
}

#[tokio::test(start_paused = true)]
async fn dropped_calls_give_their_places_back() {
    let store = distant_store(1);
    let bucket = store.bucket();
    store.behaviour().fault = Fault::Hangs;
    for round in 1..=3 {
        let calls = join_all((0..2000).map(|_| bucket.get("k", Part::Whole, Class::Suspend)));
        store.env.timeout(ms(10), calls).await.unwrap_err();
        assert_eq!(arrivals(&store, "k"), 64 * round);
    }
}

#[tokio::test(start_paused = true)]
async fn service_is_back_soon_after_a_minute_of_any_outage() {
    let refused = Fault::Answers(StoreError::Unreachable("refused".into()));
    for (name, fault, within) in [
        ("refused", refused, ms(300)),
        ("hung", Fault::Hangs, ms(1200)),
        ("throttled", Fault::Answers(StoreError::Busy), ms(2200)),
    ] {
        let store = distant_store(1);
        let bucket = store.bucket();
        store.behaviour().fault = fault;
        flood(&store, &bucket, Class::Waiting, 500);
        store.env.sleep(ms(60_100)).await;
        store.behaviour().fault = Fault::None;
        let start = store.env.now();
        for outcome in join_all((0..100).map(|_| bucket.list("", None, Class::Waiting))).await {
            outcome.unwrap();
        }
        let took = store.env.now() - start;
        println!("{name}: 100 new calls were served {took:?} after the outage");
        assert!(took <= within, "{name}");
        store.env.cancel();
    }
}

#[tokio::test(start_paused = true)]
async fn a_large_write_that_someone_waits_for_passes_the_suspends_that_are_queued() {
    let store = distant_store(1);
    let (bucket, body) = (store.bucket(), bytes::Bytes::from(vec![0; 4 << 20]));
    let put = async |class| {
        bucket.put(&format!("{class:?}"), vec![body.clone()], Condition::None, class).await.unwrap()
    };
    join_all([Class::Suspend; 30].into_iter().chain([Class::Waiting]).map(put)).await;
    // Four fill the initial limit.
    assert_eq!(store.behaviour().arrivals.iter().position(|key| key == "Waiting"), Some(4));
}

#[tokio::test(start_paused = true)]
async fn a_bucket_whose_reads_alone_were_always_slow_is_not_taken_for_overloaded() {
    for was_once_quick in [false, true] {
        let store = distant_store(1);
        let bucket = store.bucket();
        let read = async || bucket.get("key", Part::Whole, Class::Waiting).await.unwrap();
        bucket.put("key", Vec::new(), Condition::None, Class::Lease).await.unwrap();
        if was_once_quick {
            read().await;
        }
        slow_reads_by(&store, ms(500));
        let wake = async |_| {
            let Ok(_permit) = bucket.limiter().admit(Work::Wake, 1 << 20).await else {
                return false;
            };
            read().await;
            true
        };
        let served = join_all((0..200).map(wake)).await;
        assert_eq!(served.contains(&false), was_once_quick);
    }
}

#[tokio::test(start_paused = true)]
async fn wakes_are_shed_if_reads_have_become_slow_because_the_store_serves_one_at_a_time() {
    let store = distant_store(1);
    let bucket = store.bucket();
    let read = async || bucket.get("key", Part::Whole, Class::Waiting).await.unwrap();
    bucket.put("key", vec!["x".into()], Condition::None, Class::Lease).await.unwrap();
    read().await;
    let pace = Pace::PerPiece(ms(100));
    store.behaviour().link = Some(Link { piece_bytes: 1, pace, most_pieces: 1 });
    let wake = async |_| {
        let _permit = bucket.limiter().admit(Work::Wake, 1 << 20).await.ok()?;
        let sent = store.env.now();
        read().await;
        Some(store.env.now() - sent)
    };
    let reads = join_all((0..200).map(wake)).await;
    assert!(reads.contains(&None) && reads.iter().flatten().all(|it| *it < ms(1500)), "{reads:?}");
}

#[tokio::test(start_paused = true)]
async fn a_lease_is_renewed_though_the_other_calls_connections_hang() {
    let crowded = distant_store(1);
    crowded.behaviour().fault = Fault::Hangs;
    let bucket = crowded.bucket().with_leases_through(Arc::new(MemoryBackend::default()));
    bucket.put("lease", Vec::new(), Condition::Absent, Class::Lease).await.unwrap();
    bucket.get("lease", Part::Whole, Class::Lease).await.unwrap();
    bucket.get("lease", Part::Whole, Class::Waiting).await.unwrap_err();
}

#[tokio::test(start_paused = true)]
async fn a_frozen_store_is_sent_little_that_nobody_waits_for_and_gets_the_rest_when_it_thaws() {
    let store = distant_store(1);
    let bucket = store.bucket();
    store.behaviour().fault = Fault::Hangs;
    flood(&store, &bucket, Class::Suspend, 30);
    store.env.sleep(ms(45_000)).await;
    let sent = arrivals(&store, "Suspend");
    assert!(sent < 30 + 60, "{sent} were sent");

    store.behaviour().fault = Fault::None;
    store.env.sleep(ms(1200)).await;
    assert!(arrivals(&store, "Suspend") > sent + 30);
}

#[tokio::test(start_paused = true)]
async fn a_host_that_was_stopped_during_a_renewal_does_not_take_the_bucket_for_slow() {
    let store = distant_store(1);
    let bucket = store.bucket();
    let mut renewal = Box::pin(bucket.put("lease", vec![], Condition::None, Class::Lease));
    // The write gets as far as the store, and its answer waits for the host.
    assert!(store.env.timeout(ms(10), &mut renewal).await.is_err());
    store.env.sleep(ms(85_000)).await;
    renewal.await.unwrap();

    store.behaviour().fault = Fault::Hangs;
    let mut read = Box::pin(bucket.get("lease", Part::Whole, Class::Waiting));
    assert!(store.env.timeout(ms(10), &mut read).await.is_err());
    store.behaviour().fault = Fault::None;
    assert!(store.env.timeout(ms(5000), read).await.unwrap().is_ok());
}
