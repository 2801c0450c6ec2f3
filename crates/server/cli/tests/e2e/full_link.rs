//! The link to the bucket is narrow, or volume writes fill it, and root disks are flushed in time all the same.

use std::time::Duration;

use futures::future::join_all;
use roost_client::probe::{Work, Write};

use crate::harness::*;

/// What a crash may lose of a root disk.
const MINUTE: Duration = Duration::from_secs(60);

/// Runs `script` beside machines whose volume writes fill a link of 2 MiB a second.
async fn beside_busy_volumes(lab: &Lab, script: impl Future<Output = ()>) {
    let client = lab.client(0).with_timeout(TEST_TIMEOUT);
    let names = Vec::from_iter((0..8).map(|number| format!("w{number}")));
    for name in &names {
        client.create_volume(name, 1).await.unwrap();
        client.create(&NewMachine { volume: Some(name.clone()), ..sleepless(name) }).await.unwrap();
    }
    lab.tap.set(Mode::Narrow(2));
    let keep_writing = async |(number, name): (usize, &String)| {
        for seed in (number as u64 + 1) << 32.. {
            let write = vec![Write { space: Volume, page: 0, count: 256, seed }];
            drop(client.work(name, &Work { read: Vec::new(), write }).await);
        }
    };
    let script = async {
        until("the link has been full for a while", async || lab.stored_bytes().await > 12 << 20)
            .await;
        script.await;
    };
    tokio::select! {
        _ = join_all(names.iter().enumerate().map(keep_writing)) => unreachable!(),
        () = script => {}
    }
    lab.tap.set(Mode::Normal);
}

#[tokio::test]
async fn a_write_to_a_root_disk_is_answered_only_if_it_can_be_flushed_within_a_minute() {
    let (lab, pages) = (Lab::start(1).await, 0..48 << 8);
    let client = lab.client(0).with_timeout(2 * TEST_TIMEOUT);
    client.create(&sleepless("vole")).await.unwrap();
    beside_busy_volumes(&lab, async {
        client.fill("vole", Disk, pages.clone(), 1).await;
        tokio::time::sleep(MINUTE).await;
        lab.cut_power(0).await;
    })
    .await;
    lab.replace_every_host().await;
    retried(async || lab.client(0).status("vole").await).await;
    lab.client(0).check("vole", Disk, pages.end - 16..pages.end, Some(1)).await;
}

/// Each of these writes would fit in the budget alone.
#[tokio::test]
async fn the_root_disks_of_a_host_share_one_budget() {
    let (lab, names, pages) = (Lab::start(1).await, ["a", "b", "c", "d"], 0..16 << 8);
    let (client, turn) =
        (lab.client(0).with_timeout(2 * TEST_TIMEOUT), tokio::sync::Mutex::new(()));
    for name in names {
        client.create(&sleepless(name)).await.unwrap();
    }
    let write = async |(seed, name)| {
        let turn = turn.lock().await;
        client.fill(name, Disk, pages.clone(), seed).await;
        drop(turn);
        // A machine stops answering once a write that is not committed is 55 s old.
        let minute_ends = tokio::time::Instant::now() + MINUTE;
        tokio::time::sleep(Duration::from_secs(55)).await;
        let read = client.check(name, Disk, 0..1, Some(seed));
        tokio::time::timeout_at(minute_ends, read).await.expect("the write is committed");
    };
    beside_busy_volumes(&lab, async {
        join_all((1..).zip(names).map(write)).await;
        lab.cut_power(0).await;
    })
    .await;
    lab.replace_every_host().await;
    for (seed, name) in (1..).zip(names) {
        retried(async || lab.client(0).status(name).await).await;
        lab.client(0).check(name, Disk, pages.end - 16..pages.end, Some(seed)).await;
    }
}

#[tokio::test]
async fn the_root_disk_of_a_machine_that_goes_to_sleep_does_not_wait_for_its_memory() {
    let lab = Lab::start(1).await;
    let client = lab.client(0).with_timeout(TEST_TIMEOUT);
    client.create(&NewMachine { memory_mib: Some(128), ..sleepless("vole") }).await.unwrap();
    client.fill("vole", Memory, 100..64 << 8, 1).await;
    beside_busy_volumes(&lab, async {
        client.fill("vole", Disk, 0..4, 2).await;
        let is_flushed = until_within(MINUTE, "the write is in the bucket", async || {
            let metrics = client.metrics().await.unwrap();
            metrics.sum("roost_commits_total", "flush").is_some_and(|count| count > 0.0)
        });
        let suspend = async {
            drop(client.suspend("vole").await);
            std::future::pending().await
        };
        tokio::select! {
            () = is_flushed => lab.cut_power(0).await,
            () = suspend => {}
        }
    })
    .await;
    lab.replace_every_host().await;
    retried(async || lab.client(0).status("vole").await).await;
    lab.client(0).check("vole", Disk, 0..4, Some(2)).await;
}

#[tokio::test]
async fn a_root_disk_does_not_wait_for_the_memory_of_any_save_though_the_link_was_idle() {
    let save = async |action| {
        let lab = Lab::start(1).await;
        let client = lab.client(0).with_timeout(TEST_TIMEOUT);
        client.create(&NewMachine { memory_mib: Some(128), ..sleepless("vole") }).await.unwrap();
        client.fill("vole", Memory, 100..80 << 8, 1).await;
        lab.tap.set(Mode::Narrow(1));
        client.fill("vole", Disk, 0..4, 2).await;
        let is_flushed = until_within(MINUTE, "the write is in the bucket", async || {
            let metrics = client.metrics().await.unwrap();
            metrics.sum("roost_commits_total", "flush").is_some_and(|count| count > 0.0)
        });
        let saving = async {
            drop(client.call(&post(format!("/v1/machines/vole/{action}"))).await);
            std::future::pending().await
        };
        tokio::select! {
            () = is_flushed => lab.cut_power(0).await,
            () = saving => {}
        }
        lab.tap.set(Mode::Normal);
        lab.replace_every_host().await;
        retried(async || lab.client(0).status("vole").await).await;
        lab.client(0).check("vole", Disk, 0..4, Some(2)).await;
    };
    join_all(["checkpoints", "fork", "suspend"].map(save)).await;
}

#[tokio::test]
async fn a_write_goes_ahead_of_a_checkpoint_or_a_fork_that_is_being_uploaded() {
    let save = async |action| {
        let lab = Lab::start(1).await;
        let client = lab.client(0).with_timeout(TEST_TIMEOUT);
        client.create(&NewMachine { memory_mib: Some(320), ..sleepless("vole") }).await.unwrap();
        client.fill("vole", Memory, 100..300 << 8, 1).await;
        lab.tap.set(Mode::Narrow(4));
        let writing = async {
            until_within(MINUTE, "memory is on its way", async || {
                let metrics = client.metrics().await.unwrap();
                metrics.sum("roost_unsaved_bytes", "").is_some_and(|bytes| bytes > 0.0)
            })
            .await;
            client.fill("vole", Disk, 0..4, 2).await;
            until_within(MINUTE, "the write is in the bucket", async || {
                let metrics = client.metrics().await.unwrap();
                metrics.sum("roost_commits_total", "flush").is_some_and(|count| count > 0.0)
            })
            .await;
        };
        let path = post(format!("/v1/machines/vole/{action}"));
        tokio::select! {
            () = writing => lab.cut_power(0).await,
            answer = client.call(&path) => panic!("the save ended first: {answer:?}"),
        }
        lab.tap.set(Mode::Normal);
        lab.replace_every_host().await;
        retried(async || lab.client(0).status("vole").await).await;
        lab.client(0).check("vole", Disk, 0..4, Some(2)).await;
    };
    join_all(["checkpoints", "fork"].map(save)).await;
}

/// A machine that has saved memory, on a link of 2 MiB a second that this has just filled. It has
/// since changed `mib` of its memory, and written to its root disk.
async fn saved_over_a_narrow_link(memory_mib: u64, mib: u64) -> Lab {
    let lab = Lab::start(1).await;
    let client = lab.client(0).with_timeout(TEST_TIMEOUT);
    client.create(&NewMachine { memory_mib: Some(memory_mib), ..sleepless("vole") }).await.unwrap();
    client.fill("vole", Memory, 100..20 << 8, 1).await;
    lab.tap.set(Mode::Narrow(2));
    client.call(&post("/v1/machines/vole/checkpoints")).await.unwrap();
    client.fill("vole", Memory, 100..mib << 8, 2).await;
    client.fill("vole", Disk, 0..4, 3).await;
    lab
}

async fn has_flushed_a_disk_alone(lab: &Lab) -> bool {
    let metrics = lab.client(0).metrics().await.unwrap();
    metrics.sum("roost_commits_total", "flush").is_some_and(|count| count > 0.0)
}

/// The smaller machine is captured whole, and the larger is staged first.
#[tokio::test]
async fn a_young_write_waits_for_a_checkpoint_and_voids_no_saved_memory() {
    let save = async |memory_mib| {
        let lab = saved_over_a_narrow_link(memory_mib, 26).await;
        let client = lab.client(0).with_timeout(TEST_TIMEOUT);
        client.call(&post("/v1/machines/vole/checkpoints")).await.unwrap();
        assert!(!has_flushed_a_disk_alone(&lab).await, "the disk went ahead of {memory_mib} MiB");
    };
    join_all([32, 128].map(save)).await;
}

#[tokio::test]
async fn an_old_write_goes_ahead_of_a_save_that_would_take_it_past_its_minute() {
    let lab = saved_over_a_narrow_link(160, 140).await;
    let client = lab.client(0).with_timeout(TEST_TIMEOUT);
    let suspend = post("/v1/machines/vole/suspend");
    let is_flushed = async || has_flushed_a_disk_alone(&lab).await;
    tokio::select! {
        () = until_within(MINUTE, "the write is in the bucket", is_flushed) => lab.cut_power(0).await,
        answer = client.call(&suspend) => panic!("the save ended first: {answer:?}"),
    }
    lab.tap.set(Mode::Normal);
    lab.replace_every_host().await;
    retried(async || lab.client(0).status("vole").await).await;
    lab.client(0).check("vole", Disk, 0..4, Some(3)).await;
}

/// The link would take 75 s for the sleep. The write voids its memory, which the next suspend saves again.
#[tokio::test]
async fn a_write_that_has_woken_a_machine_goes_ahead_of_its_long_sleep() {
    let wake = async |is_suspended_again| {
        let (lab, memory) = (Lab::start(1).await, 100..150 << 8);
        let client = lab.client(0).with_timeout(2 * TEST_TIMEOUT);
        client.create(&NewMachine { memory_mib: Some(160), ..sleepless("vole") }).await.unwrap();
        client.fill("vole", Memory, memory.clone(), 1).await;
        lab.tap.set(Mode::Narrow(2));
        let writing = async {
            until_within(MINUTE, "memory is on its way", async || {
                lab.total("roost_unsaved_bytes").await > 0.0
            })
            .await;
            client.fill("vole", Disk, 0..4, 2).await;
            let is_flushed = async || has_flushed_a_disk_alone(&lab).await;
            until_within(MINUTE, "the write is in the bucket", is_flushed).await;
        };
        tokio::join!(client.suspend("vole"), writing).0.unwrap();
        lab.tap.set(Mode::Normal);
        if is_suspended_again {
            client.suspend("vole").await.unwrap();
        }
        lab.cut_power(0).await;
        lab.replace_every_host().await;
        retried(async || lab.client(0).status("vole").await).await;
        lab.client(0).check("vole", Disk, 0..4, Some(2)).await;
        for pages in [memory.start..memory.start + 16, memory.end - 16..memory.end] {
            lab.client(0).check("vole", Memory, pages, is_suspended_again.then_some(1)).await;
        }
    };
    join_all([false, true].map(wake)).await;
}

#[tokio::test]
async fn a_write_goes_ahead_of_its_own_long_sleep_whose_memory_is_still_resumed() {
    let lab = Lab::start(1).await;
    let client = lab.client(0).with_timeout(2 * TEST_TIMEOUT);
    client.create(&NewMachine { memory_mib: Some(160), ..sleepless("vole") }).await.unwrap();
    client.fill("vole", Memory, 100..101, 3).await;
    client.call(&post("/v1/machines/vole/checkpoints")).await.unwrap();
    client.fill("vole", Memory, 100..150 << 8, 1).await;
    lab.tap.set(Mode::Narrow(2));
    client.fill("vole", Disk, 0..4, 2).await;
    let flushing = async {
        let is_flushed = async || has_flushed_a_disk_alone(&lab).await;
        until_within(MINUTE, "the write is in the bucket", is_flushed).await;
        lab.tap.set(Mode::Normal);
    };
    tokio::join!(client.suspend("vole"), flushing).0.unwrap();
    lab.cut_power(0).await;
    lab.replace_every_host().await;
    retried(async || lab.client(0).status("vole").await).await;
    lab.client(0).check("vole", Disk, 0..4, Some(2)).await;
    lab.client(0).check("vole", Memory, 100..116, Some(1)).await;
}

/// The link would take a minute for the sleep, so writes pass it. A machine whose root disk
/// is late stops answering, so the writes also show that they are flushed in time.
#[tokio::test]
async fn a_machine_whose_writes_keep_passing_its_sleeps_falls_asleep_in_the_end() {
    let (lab, memory) = (Lab::start(1).await, 100..120 << 8);
    let client = lab.client(0).with_timeout(TEST_TIMEOUT);
    let idle = NewMachine { idle_timeout_ms: Some(1000), ..sleepless("vole") };
    client.create(&NewMachine { memory_mib: Some(128), ..idle }).await.unwrap();
    lab.tap.set(Mode::Narrow(2));
    client.fill("vole", Memory, memory.clone(), 1).await;
    let (began, mut seed) = (std::time::Instant::now(), 1);
    'writing: loop {
        for _ in 0..32 {
            tokio::time::sleep(Duration::from_millis(250)).await;
            if client.machine("vole").await.unwrap().state == "asleep" {
                break 'writing;
            }
        }
        assert!(began.elapsed() < 4 * MINUTE, "it has never been asleep");
        seed += 1;
        client.fill("vole", Disk, 0..1, seed).await;
    }
    lab.cut_power(0).await;
    lab.tap.set(Mode::Normal);
    lab.replace_every_host().await;
    retried(async || lab.client(0).status("vole").await).await;
    lab.client(0).check("vole", Disk, 0..1, Some(seed)).await;
    for first in memory.step_by(1000) {
        lab.client(0).check("vole", Memory, first..first + 16, Some(1)).await;
    }
}

/// The flush has the sleep's own disk, and so does not save the write.
#[tokio::test]
async fn a_write_goes_ahead_of_a_long_sleep_and_of_a_flush_that_was_waiting_for_that() {
    let lab = Lab::start(1).await;
    let client = lab.client(0).with_timeout(2 * TEST_TIMEOUT);
    client.create(&NewMachine { memory_mib: Some(160), ..sleepless("vole") }).await.unwrap();
    client.fill("vole", Memory, 100..150 << 8, 1).await;
    lab.tap.set(Mode::Narrow(2));
    let writing = async {
        tokio::time::sleep(Duration::from_secs(3)).await;
        client.fill("vole", Disk, 0..4, 2).await;
        let is_flushed = async || has_flushed_a_disk_alone(&lab).await;
        until_within(MINUTE, "the write is in the bucket", is_flushed).await;
    };
    let flushing = async {
        until_within(MINUTE, "memory is on its way", async || {
            lab.total("roost_unsaved_bytes").await > 0.0
        })
        .await;
        let flush = post("/v1/machines/vole/flush");
        tokio::join!(client.call(&flush), writing).0.unwrap();
    };
    tokio::join!(client.suspend("vole"), flushing).0.unwrap();
    lab.cut_power(0).await;
    lab.tap.set(Mode::Normal);
    lab.replace_every_host().await;
    retried(async || lab.client(0).status("vole").await).await;
    lab.client(0).check("vole", Disk, 0..4, Some(2)).await;
}

/// Sleeps that took equal shares would all land at the end, after some 190 MiB.
#[tokio::test]
async fn the_entry_of_a_sleep_does_not_wait_for_the_packs_of_other_sleeps() {
    let (lab, names) = (Lab::start(1).await, ["a", "b", "c", "d", "e", "f", "g", "h"]);
    let client = lab.client(0).with_timeout(2 * TEST_TIMEOUT);
    for (seed, name) in (1..).zip(names) {
        client.create(&NewMachine { memory_mib: Some(256), ..sleepless(name) }).await.unwrap();
        client.fill(name, Memory, 100..24 << 8, seed).await;
    }
    lab.tap.set(Mode::Narrow(2));
    let suspending = async {
        join_all(names.map(|name| client.suspend(name))).await;
        std::future::pending().await
    };
    let one_has_landed = until_within(3 * MINUTE, "a sleep has landed", async || {
        client.metrics().await.unwrap().sum("roost_commits_total", "sleep") > Some(0.0)
    });
    tokio::select! {
        () = one_has_landed => {}
        () = suspending => {}
    }
    let mib = lab.stored_bytes().await >> 20;
    assert!(mib < 112, "the first entry landed only after {mib} MiB");
    lab.cut_power(0).await;
}
