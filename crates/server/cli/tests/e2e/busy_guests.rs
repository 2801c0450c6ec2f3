//! Guests that are slow to pause, that crash in the middle of a call, or that are saved too often.
//!
//! A guest that has been stopped with SIGSTOP stands for a busy one: its host cannot tell them
//! apart.

use std::time::Duration;

use futures::future::join_all;

use crate::harness::*;

/// Longer than any call waits for a guest.
const BUSY_FOR: Duration = Duration::from_secs(12);

/// Gives a machine state that is not in the bucket, and stops its guest. Returns the guest's id.
async fn make_busy(client: &Client, name: &str) -> u32 {
    let pid = client.mark(name, 2).await.pid;
    processes::freeze(pid).await;
    pid
}

#[tokio::test]
async fn a_busy_guest_keeps_its_state_through_every_kind_of_save() {
    let lab = Lab::start(2).await;
    let client = lab.client(0).with_timeout(TEST_TIMEOUT);
    let idle = NewMachine { idle_timeout_ms: Some(1000), ..NewMachine::named("idle") };
    client.create(&idle).await.unwrap();
    let mut guests = Vec::new();
    for name in ["suspend", "checkpoint", "fork", "idle"] {
        if name != "idle" {
            client.make(name).await;
        }
        guests.push((name, make_busy(&client, name).await));
    }
    let (suspend, checkpoint, fork, ()) = tokio::join!(
        client.suspend("suspend"),
        client.checkpoint("checkpoint"),
        client.fork("fork", "child", None),
        tokio::time::sleep(BUSY_FOR),
    );
    assert_eq!([refusal(suspend), refusal(checkpoint), refusal(fork)], [503; 3]);
    for &(_, pid) in &guests {
        processes::signal(pid, Signal::CONT);
    }
    until("the idle one sleeps", async || client.machine("idle").await.unwrap().state == "asleep")
        .await;
    for (name, pid) in guests {
        assert_eq!(processes::exists(pid), name != "idle", "{name}");
        assert_eq!(client.check_mark(name, 2).await.epoch(), Some(1), "{name}");
        client.suspend(name).await.unwrap();
        client.check_mark(name, 2).await;
    }
}

#[tokio::test]
async fn a_drain_and_a_sigterm_wait_for_a_busy_guest() {
    join_all([false, true].map(async |is_drain| {
        let lab = Lab::start(2).await;
        lab.client(0).make("vole").await;
        let owner = lab.owner("vole").await;
        let (client, pid) = (lab.besides(owner), make_busy(&lab.client(0), "vole").await);
        if is_drain {
            client.call(&post(format!("/v1/hosts/{}/drain", lab.name(owner)))).await.unwrap();
        } else {
            processes::signal(lab.pid(owner).unwrap(), Signal::TERM);
        }
        tokio::time::sleep(BUSY_FOR).await;
        assert!(processes::exists(pid), "the guest was killed");
        processes::signal(pid, Signal::CONT);
        until("the guest has been saved", async || !processes::exists(pid)).await;
        retried(async || client.status("vole").await).await;
        client.check_mark("vole", 2).await;
    }))
    .await;
}

/// H1059.
#[tokio::test]
async fn a_drain_and_a_sigterm_continue_a_process_that_stays_stopped() {
    join_all([false, true].map(async |is_drain| {
        let lab = Lab::start(2).await;
        lab.client(0).make("vole").await;
        let owner = lab.owner("vole").await;
        let (client, pid) = (lab.besides(owner), make_busy(&lab.client(0), "vole").await);
        if is_drain {
            client.call(&post(format!("/v1/hosts/{}/drain", lab.name(owner)))).await.unwrap();
        } else {
            processes::signal(lab.pid(owner).unwrap(), Signal::TERM);
        }
        until("the guest has been saved", async || !processes::exists(pid)).await;
        retried(async || client.status("vole").await).await;
        client.check_mark("vole", 2).await;
    }))
    .await;
}

#[tokio::test]
async fn a_further_signal_ends_the_wait_for_a_busy_guest_once_the_host_has_logged_it() {
    let lab = Lab::start(1).await;
    lab.client(0).make("vole").await;
    let guest = make_busy(&lab.client(0), "vole").await;
    let log = || std::fs::read_to_string(lab.log_path(0)).unwrap();
    processes::signal(lab.pid(0).unwrap(), Signal::TERM);
    until("it is leaving", async || log().contains("handing over")).await;
    processes::signal(lab.pid(0).unwrap(), Signal::INT);
    until("it says what it waits for", async || log().contains("waiting for guests")).await;
    assert!(processes::exists(guest), "the guest was killed");
    assert_eq!(lab.terminate(0, TEST_TIMEOUT).await.unwrap().code(), Some(1));
    assert!(log().contains("their disks are saved"));
}

#[tokio::test]
async fn a_suspend_that_its_guests_crash_cuts_short_fails_and_the_disk_is_kept() {
    let lab = Lab::start(1).await;
    let client = lab.client(0);
    client.make("vole").await;
    client.fill("vole", Disk, 5..6, 7).await;
    let pid = make_busy(&client, "vole").await;
    let (suspended, ()) = tokio::join!(client.suspend("vole"), async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        processes::signal(pid, Signal::KILL);
    });
    assert_eq!(refusal(suspended), 502);
    assert_eq!(client.check("vole", Disk, 5..6, Some(7)).await.epoch(), Some(2));
}

#[tokio::test]
async fn a_machine_whose_guest_has_crashed_is_not_asleep_until_its_disk_is_in_the_bucket() {
    let lab = Lab::start(1).await;
    let client = lab.client(0);
    client.make("vole").await;
    for epoch in 1..10 {
        let pid = client.fill("vole", Disk, 5..6, epoch).await.pid;
        processes::signal(pid, Signal::KILL);
        let machine = loop {
            let machine = client.machine("vole").await.unwrap();
            if machine.state != "running" {
                break machine;
            }
        };
        assert_eq!((machine.state.as_str(), machine.epoch), ("asleep", epoch + 1));
    }
    lab.replace_every_host().await;
    retried(async || lab.client(0).status("vole").await).await;
    lab.client(0).check("vole", Disk, 5..6, Some(9)).await;
}

#[tokio::test]
async fn a_reboot_keeps_the_disks_and_does_not_wait_for_a_call_that_waits_for_the_guest() {
    let lab = Lab::start(2).await;
    let client = lab.client(0);
    client.make_with_volume("vole", "data").await;
    client.fill("vole", Volume, 0..4, 1).await;
    let before = client.fill("vole", Disk, 5..6, 7).await;
    let pid = make_busy(&client, "vole").await;
    let reboot = post("/v1/machines/vole/reboot");
    let (suspended, rebooted) = tokio::join!(client.suspend("vole"), async {
        tokio::time::sleep(Duration::from_millis(500)).await;
        client.call(&reboot).await.unwrap()
    });
    assert_eq!(rebooted.epoch(), Some(2));
    // Had the reboot waited its turn, the suspend would have run out of time.
    assert_eq!(suspended.unwrap().epoch(), Some(2));
    assert!(!processes::exists(pid));

    let (after, answer) = client.status("vole").await.unwrap();
    assert_eq!((answer.wake(), after.counter), (Some(Wake::Boot), 0));
    assert_ne!(after.boot_id, before.boot_id);
    client.check("vole", Disk, 5..6, Some(7)).await;
    client.check("vole", Volume, 0..4, Some(1)).await;

    // A machine that is asleep loses its saved memory too.
    client.suspend("vole").await.unwrap();
    assert_eq!(client.call(&reboot).await.unwrap().epoch(), Some(3));
    assert_eq!(client.status("vole").await.unwrap().1.wake(), Some(Wake::Boot));
}
