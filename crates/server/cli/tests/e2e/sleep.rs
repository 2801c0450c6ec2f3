//! Sleeping and waking: what survives them, and what they cost.

use std::time::{Duration, Instant};

use futures::future::join_all;
use roost_client::probe::{Read, Work, Write, digest_hex, page_sum};

use crate::harness::*;

#[tokio::test]
async fn a_machine_made_on_one_host_is_written_through_a_second_and_woken_through_a_third() {
    let lab = Lab::start(3).await;
    let [a, b, c] = [0, 1, 2].map(|host| lab.client(host));
    a.make("vole").await;
    let before = b.mark("vole", 1).await;
    a.suspend("vole").await.unwrap();

    assert_eq!(c.check_mark("vole", 1).await.wake(), Some(Wake::Warm));
    let (after, _) = c.status("vole").await.unwrap();
    assert_eq!((after.boot_id, after.counter), (before.boot_id, 1));
    assert_ne!(after.pid, before.pid);
}

#[tokio::test]
async fn two_hundred_sleeps_and_wakes_lose_no_write() {
    const PAGES: u64 = 300;
    const RUN: u64 = 7;
    let lab = Lab::start(3).await;
    lab.client(0).make_with_volume("vole", "data").await;
    let (first, booted) = lab.client(0).status("vole").await.unwrap();
    let spaces = [Memory, Disk, Volume];
    let read = spaces.map(|space| Read { space, page: 16, count: PAGES }).to_vec();
    let mut sums = vec![0; 3 * PAGES as usize];

    for cycle in 0..200 {
        let client = lab.client(cycle as usize % 3);
        client.suspend("vole").await.unwrap();
        // Runs that overlap earlier ones in part, so that old and new pages lie side by side.
        let start = cycle * 37 % (PAGES - RUN);
        let write = (0..3).zip(spaces).map(|(index, space)| Write {
            space,
            page: 16 + start,
            count: RUN,
            seed: 3 * cycle + index,
        });
        let work = Work { read: read.clone(), write: write.collect() };
        let (status, answer) = client.work("vole", &work).await.unwrap();

        assert_eq!(status.digest, Some(digest_hex(sums.iter().copied())), "cycle {cycle}");
        assert_eq!((&status.boot_id, status.counter), (&first.boot_id, cycle + 1));
        assert_eq!((answer.wake(), answer.epoch()), (Some(Wake::Warm), booted.epoch()));
        for (index, write) in (0..).zip(&work.write) {
            for page in write.page..write.page + RUN {
                sums[(index * PAGES + page - 16) as usize] = page_sum(write.seed, page);
            }
        }
    }

    // All of that came from the cache. The bucket must hold the same.
    lab.client(0).suspend("vole").await.unwrap();
    let survivor = lab.destroy_owner("vole").await;
    let work = Work { read, write: Vec::new() };
    let (status, _) = retried(async || survivor.work("vole", &work).await).await;
    assert_eq!((status.digest, status.boot_id), (Some(digest_hex(sums)), first.boot_id));
}

#[tokio::test]
async fn asleep_means_that_the_process_is_gone() {
    let lab = Lab::start(1).await;
    let client = lab.client(0);
    let state = async || client.machine("vole").await.unwrap().state;
    client.make("vole").await;
    assert_eq!(state().await, "asleep");

    client.wake("vole").await.unwrap();
    assert_eq!(state().await, "running");
    let (status, answer) = client.status("vole").await.unwrap();
    assert_eq!(answer.wake(), Some(Wake::None));
    assert!(processes::exists(status.pid));

    client.suspend("vole").await.unwrap();
    assert!(!processes::exists(status.pid));
    assert_eq!(state().await, "asleep");
}

#[tokio::test]
async fn an_idle_machine_sleeps_however_often_its_status_is_read() {
    let lab = Lab::start(2).await;
    let machine = NewMachine { idle_timeout_ms: Some(1500), ..NewMachine::named("vole") };
    lab.client(0).create(&machine).await.unwrap();
    lab.client(0).make("restless").await;
    lab.client(0).wake("restless").await.unwrap();
    let last_request = Instant::now();
    let before = lab.client(0).mark("vole", 1).await;

    until("it sleeps", async || {
        lab.client(0).machines().await.unwrap();
        lab.client(1).machine("vole").await.unwrap().state == "asleep"
    })
    .await;
    assert!(last_request.elapsed() >= Duration::from_millis(1500));
    assert!(!processes::exists(before.pid));
    assert_eq!(lab.client(1).machine("restless").await.unwrap().state, "running");

    // Its state is in the bucket by now, not only in the cache.
    let survivor = lab.destroy_owner("vole").await;
    retried(async || survivor.wake("vole").await).await;
    survivor.check_mark("vole", 1).await;
}

#[tokio::test]
async fn many_requests_share_one_wake() {
    let lab = Lab::start(3).await;
    lab.client(0).make("vole").await;
    lab.client(0).wake("vole").await.unwrap();
    lab.client(0).suspend("vole").await.unwrap();

    let count = async |index: usize| lab.client(index % 3).count("vole").await.unwrap().0;
    let answers = join_all((0..60).map(count)).await;
    assert!(answers.iter().all(|status| status.pid == answers[0].pid));
    let mut counters: Vec<_> = answers.iter().map(|status| status.counter).collect();
    counters.sort_unstable();
    assert_eq!(counters, (1..=60).collect::<Vec<_>>());
}

#[tokio::test]
async fn requests_that_race_with_sleep_are_each_served_once() {
    let lab = Lab::start(2).await;
    let machine = NewMachine { idle_timeout_ms: Some(1), ..NewMachine::named("vole") };
    lab.client(0).create(&machine).await.unwrap();
    let requests = async {
        for count in 1..=300 {
            let (status, _) = lab.client(count as usize % 2).count("vole").await.unwrap();
            assert_eq!(status.counter, count);
            tokio::time::sleep(Duration::from_millis(count % 8)).await;
        }
    };
    let suspends = async {
        for _ in 0..100 {
            lab.client(1).suspend("vole").await.unwrap();
        }
    };
    tokio::join!(requests, suspends);
}

#[tokio::test]
async fn neither_activity_nor_sleep_writes_a_row() {
    const ROWS: &str = "roost_gossip_rows_written_total";
    let lab = Lab::start(3).await;
    let at_first = lab.total(ROWS).await;
    lab.client(0).make_with_volume("vole", "data").await;
    lab.converged(1).await;
    let created = lab.total(ROWS).await;
    assert!(created > at_first);

    for cycle in 0..30 {
        let client = lab.client(cycle as usize % 3);
        client.mark("vole", cycle).await;
        client.fill("vole", Volume, 0..1, cycle).await;
        client.flush("vole").await.unwrap();
        client.suspend("vole").await.unwrap();
    }
    assert_eq!(lab.total(ROWS).await, created);
    assert!(lab.total("roost_gossip_sent_bytes_total").await > 0.0);
}

#[tokio::test]
async fn a_sleep_is_one_write_and_a_warm_wake_calls_the_bucket_for_nothing() {
    let lab = Lab::start(2).await;
    let drowsy = NewMachine { idle_timeout_ms: Some(600_000), ..NewMachine::named("mole") };
    lab.client(0).create(&drowsy).await.unwrap();
    lab.client(0).make("vole").await;
    lab.converged(2).await;
    for name in ["mole", "vole"] {
        let (log, is_sleepless) = (format!("machines/{name}/"), name == "vole");
        lab.client(0).mark(name, 1).await;
        if is_sleepless {
            lab.await_keeps_running(name).await;
        }

        lab.tap.take_calls("");
        lab.client(0).suspend(name).await.unwrap();
        let calls = lab.tap.take_calls(&log);
        assert_eq!(calls.iter().filter(|call| call.method == Method::PUT).count(), 1, "{calls:?}");

        // The wake of a guest that must stay awake is followed by one write, at least a second later.
        // No write gets through here, so a wake that waited for one would fail.
        let (began, writes) = (Instant::now(), lab.tap.hold_writes(&log, Stage::Request));
        assert_eq!(lab.client(1).check_mark(name, 1).await.wake(), Some(Wake::Warm));
        let mut calls = lab.tap.take_calls(&log);
        if is_sleepless && began.elapsed() >= Duration::from_secs(1) {
            calls.pop_if(|call| call.method == Method::PUT);
        }
        assert!(calls.is_empty(), "{calls:?}");
        lab.tap.stop_catching();
        writes.release().await;
    }
}

#[tokio::test]
async fn a_page_written_back_to_zeros_stays_zeros() {
    let lab = Lab::start(2).await;
    let client = lab.client(0);
    client.make("vole").await;
    client.mark("vole", 1).await;
    client.suspend("vole").await.unwrap();
    for space in [Memory, Disk] {
        client.put_pages("vole", space, 20, vec![0; 8192]).await.unwrap();
    }
    client.suspend("vole").await.unwrap();

    let survivor = lab.destroy_owner("vole").await;
    retried(async || survivor.wake("vole").await).await;
    survivor.check("vole", Memory, 20..22, None).await;
    survivor.check("vole", Disk, 20..22, None).await;
    survivor.check("vole", Memory, 22..MARKED.end, Some(1)).await;
}
