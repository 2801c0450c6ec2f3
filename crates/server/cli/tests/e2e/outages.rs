//! The bucket takes no write for a long time. Only the requests that need it may notice.

use std::time::Duration;

use futures::future::join_all;
use roost_client::probe::{Work, Write};
use tokio::time::sleep;

use crate::harness::*;

fn volume_write() -> Work {
    Work { read: Vec::new(), write: vec![Write { space: Volume, page: 0, count: 1, seed: 1 }] }
}

/// Machine `vole` runs, and the bucket holds every write of its volume.
async fn with_a_stalled_volume(idle_timeout_ms: u64) -> (Lab, std::sync::Arc<Hold>) {
    let lab = Lab::start(1).await;
    lab.client(0).create_volume("data", 16).await.unwrap();
    let (volume, idle_timeout_ms) = (Some("data".into()), Some(idle_timeout_ms));
    let vole = NewMachine { volume, idle_timeout_ms, ..NewMachine::named("vole") };
    lab.client(0).create(&vole).await.unwrap();
    let hold = lab.tap.hold_writes("volumes/data/", Stage::Request);
    (lab, hold)
}

#[tokio::test]
async fn a_guest_whose_volume_is_stalled_is_not_asked_to_pause() {
    let (lab, hold) = with_a_stalled_volume(200).await;
    let client = lab.client(0).with_timeout(TEST_TIMEOUT);
    assert_eq!(refusal(client.work("vole", &volume_write()).await), 502);
    // An idle guest would be pausing by now, and could not finish.
    sleep(Duration::from_secs(1)).await;
    client.status("vole").await.unwrap();

    lab.tap.stop_catching();
    hold.release().await;
    until("it sleeps", async || client.machine("vole").await.unwrap().state == "asleep").await;
}

#[tokio::test]
async fn writes_to_a_stalled_volume_do_not_shut_out_other_requests() {
    let (lab, hold) = with_a_stalled_volume(0).await;
    let (client, write) = (lab.client(0).with_timeout(TEST_TIMEOUT), volume_write());
    client.status("vole").await.unwrap();
    // These are more than a guest is given at once.
    let writes = join_all((0..200).map(|_| client.work("vole", &write)));
    let other = async {
        hold.caught_one().await;
        sleep(Duration::from_secs(1)).await;
        client.status("vole").await.unwrap();
        lab.tap.stop_catching();
        hold.release().await;
    };
    let (served, refused): (Vec<_>, _) =
        tokio::join!(writes, other).0.into_iter().partition(Result::is_ok);
    // Had the other request waited for them all to time out, none would have been served.
    assert!(served.len() >= 100, "{} were served", served.len());
    assert!(refused.into_iter().all(|outcome| refusal(outcome) == 502));
}

#[tokio::test]
async fn a_sleep_that_has_not_landed_is_not_shown_as_one_and_its_machine_wakes_from_it() {
    let lab = Lab::start(1).await;
    let client = lab.client(0).with_timeout(TEST_TIMEOUT);
    let names = Vec::from_iter((0..40).map(|number| format!("vole-{number}")));
    for name in &names {
        let machine = NewMachine { idle_timeout_ms: Some(200), ..NewMachine::named(name) };
        client.create(&machine).await.unwrap();
    }
    let hold = lab.tap.hold_writes("machines/", Stage::Request);
    let (stuck, deferred) = names.split_at(20);
    let all_end = async || lab.total("roost_machines_running").await == 0.0;
    join_all(stuck.iter().map(|name| client.mark(name, 1))).await;
    until("their guests have ended", all_end).await;
    sleep(Duration::from_millis(1500)).await;
    for seed in 1..=4 {
        join_all(deferred.iter().map(|name| client.fill(name, Memory, MARKED, seed))).await;
        until("their guests have ended", all_end).await;
        for name in deferred {
            assert_eq!(client.machine(name).await.unwrap().state, "running");
            client.check(name, Memory, MARKED, Some(seed)).await;
        }
    }

    lab.tap.stop_catching();
    hold.release().await;
    for name in &names {
        until("it sleeps", async || client.machine(name).await.unwrap().state == "asleep").await;
    }
    lab.replace_every_host().await;
    for name in deferred {
        retried(async || lab.client(0).status(name).await).await;
        lab.client(0).check(name, Memory, MARKED, Some(4)).await;
    }
}
