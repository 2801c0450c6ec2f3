//! Machines whose guests are kept, frozen, while they are idle.

use crate::harness::*;

async fn make_pausing(client: &Client, name: &str) {
    let machine = NewMachine { pause: Some(true), idle_timeout_ms: Some(100), ..sleepless(name) };
    client.create(&machine).await.unwrap();
}

async fn await_state(client: &Client, name: &str, state: &str) {
    until(state, async || client.machine(name).await.unwrap().state == state).await;
}

#[tokio::test]
async fn a_paused_machine_thaws_in_its_own_process_and_is_in_the_bucket() {
    let lab = Lab::start(2).await;
    make_pausing(&lab.client(0), "vole").await;
    let client = lab.besides(lab.owner("vole").await);
    let first = client.mark("vole", 1).await;
    for seed in 1..10 {
        await_state(&client, "vole", "paused").await;
        let answer = client.check_mark("vole", seed).await;
        assert_eq!((answer.wake(), answer.epoch()), (Some(Wake::Hot), Some(1)));
        assert_eq!(client.mark("vole", seed + 1).await.pid, first.pid);
    }
    await_state(&client, "vole", "paused").await;
    until("another host lists it as paused", async || {
        let page: Value = client.call(&get("/v1/machines")).await.unwrap().json().unwrap();
        page["machines"][0]["state"] == "paused" && page["machines"][0]["pause"] == true
    })
    .await;

    let survivor = lab.destroy_owner("vole").await;
    let (status, _) = retried(async || survivor.status("vole").await).await;
    assert_eq!(status.boot_id, first.boot_id);
    survivor.check_mark("vole", 10).await;
}

#[tokio::test]
async fn a_paused_guest_that_is_killed_or_suspended_wakes_warm_in_the_same_epoch() {
    let lab = Lab::start(1).await;
    let client = lab.client(0);
    make_pausing(&client, "vole").await;
    for (seed, is_killed) in [(1, true), (2, false)] {
        let pid = client.mark("vole", seed).await.pid;
        await_state(&client, "vole", "paused").await;
        if is_killed {
            processes::signal(pid, Signal::KILL);
            await_state(&client, "vole", "asleep").await;
        } else {
            client.suspend("vole").await.unwrap();
        }
        assert!(!processes::exists(pid));
        let answer = client.check_mark("vole", seed).await;
        assert_eq!((answer.wake(), answer.epoch()), (Some(Wake::Warm), Some(1)));
    }
}

#[tokio::test]
async fn a_paused_guest_does_not_outlive_a_drain_or_a_delete() {
    let lab = Lab::start(2).await;
    let client = lab.client(0);
    make_pausing(&client, "vole").await;
    let pid = client.mark("vole", 1).await.pid;
    await_state(&client, "vole", "paused").await;
    let owner = lab.name(lab.owner("vole").await);
    client.drain(&owner).await.unwrap();
    until("it has moved", async || {
        client.machine("vole").await.unwrap().host.is_some_and(|host| host != owner)
    })
    .await;
    assert!(!processes::exists(pid));
    client.check_mark("vole", 1).await;

    let pid = client.mark("vole", 2).await.pid;
    await_state(&client, "vole", "paused").await;
    client.call(&delete("/v1/machines/vole")).await.unwrap();
    assert!(!processes::exists(pid));
}

#[tokio::test]
async fn a_paused_guest_does_not_outlive_a_second_claim() {
    let lab = Lab::start(1).await;
    let client = lab.client(0);
    make_pausing(&client, "vole").await;
    lab.add_host(HostSpec::default()).await.unwrap();
    lab.acquainted().await;
    lab.converged(1).await;
    let pid = client.mark("vole", 1).await.pid;
    await_state(&client, "vole", "paused").await;

    lab.stop_past_its_lease(0).await;
    lab.resume_and_reclaim(0, "vole", 1).await;
    assert!(!processes::exists(pid));
    let answer = client.check_mark("vole", 1).await;
    assert_eq!((answer.wake(), answer.epoch()), (Some(Wake::Warm), Some(2)));
}

#[tokio::test]
async fn paused_guests_stay_within_their_budget() {
    // Each of these probes keeps between a half and the whole of one MiB.
    for mib in [0, 1] {
        let lab = Lab::with_flags(1, &[&format!("--paused-mib={mib}")]).await;
        let (client, names) = (lab.client(0), ["a", "b", "c"]);
        let mut pids = Vec::new();
        for name in names {
            make_pausing(&client, name).await;
            pids.push(client.mark(name, 1).await.pid);
        }
        for name in names {
            until("it is idle", async || client.machine(name).await.unwrap().state != "running")
                .await;
        }
        let kept = || pids.iter().filter(|pid| processes::exists(**pid)).count();
        until("the rest are evicted", async || kept() == mib).await;
        for name in names {
            assert_eq!(client.check_mark(name, 1).await.epoch(), Some(1));
        }
    }
}
