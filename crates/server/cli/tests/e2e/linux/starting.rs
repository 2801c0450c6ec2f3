//! Guests that never finish starting, and their neighbours.

use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};

use super::*;

#[tokio::test]
async fn boots_that_hang_keep_no_neighbour_from_waking_or_from_booting() {
    let lab = Lab::start(0).await;
    // With one core, the host has two places for boots.
    let allowed = rustix::thread::sched_getaffinity(None).unwrap();
    let core = (0..rustix::thread::CpuSet::MAX_CPU).find(|core| allowed.is_set(*core)).unwrap();
    let mut host = HostSpec::default();
    host.process.prefix = ["taskset", "-c", &core.to_string()].map(Into::into).into();
    let client = lab.client(lab.add_host(host).await.unwrap());
    lab.add_base_image().await;
    let hostile = ["mole", "shrew"];
    for name in ["resumes", "boots"].into_iter().chain(hostile) {
        lab.create_linux(name, "").await;
    }
    for name in hostile {
        let mut spoil = lab.cli(&format!("exec {name} --user root -- sh -c"));
        // Init waits for ever to read this.
        succeeds(spoil.arg("mkfifo /.roost/hosts; sync")).await;
    }
    for name in ["boots"].into_iter().chain(hostile) {
        retried(async || client.call(&post(format!("/v1/machines/{name}/reboot"))).await).await;
    }

    // Each wake is answered at its deadline, while its boot goes on for some 20 s more.
    assert!(join_all(hostile.map(|name| client.wake(name))).await.iter().all(Result::is_err));
    let console = async |name| {
        let answer = client.call(&get(format!("/v1/machines/{name}/console"))).await.unwrap();
        String::from_utf8_lossy(&answer.body).into_owned()
    };
    let begins_to_boot = async {
        drop(client.wake("boots").await);
        until("the neighbour boots", async || console("boots").await.contains("booting")).await;
    };
    tokio::join!(retried(async || client.wake("resumes").await), begins_to_boot);
    for name in hostile {
        assert!(!console(name).await.contains("did not boot"), "they waited for {name}");
    }
}

#[tokio::test]
async fn a_machine_whose_boots_fail_is_drained_and_updated_under_traffic() {
    let lab = Lab::with_linux(1).await;
    let client = &lab.client(0).with_timeout(TEST_TIMEOUT);
    lab.create_linux("mole", "").await;
    let mut spoil = lab.cli("exec mole --user root -- sh -c");
    // Init then has no place to mount it.
    succeeds(spoil.arg("umount -l /sys && rmdir /sys && touch /sys && sync")).await;
    retried(async || client.call(&post("/v1/machines/mole/reboot")).await).await;
    lab.add_host(HostSpec::default()).await.unwrap();
    lab.acquainted().await;

    let read = get("/files?path=/etc/hostname").header("e2b-sandbox-id", "mole");
    let read = &read.header("x-access-token", &lab.spec().token);
    let traffic = stream::repeat(())
        .then(|()| tokio::time::sleep(Duration::from_millis(20)))
        .for_each_concurrent(None, async |()| assert!(client.call(read).await.is_err()));
    let repair = async {
        // After this long, requests that are about to expire are always at the head of the queue.
        tokio::time::sleep(Duration::from_secs(10)).await;
        until("a boot has failed", async || {
            let console = client.call(&get("/v1/machines/mole/console")).await.unwrap();
            String::from_utf8_lossy(&console.body).contains("did not boot")
        })
        .await;
        let limit = Duration::from_secs(30);
        for change in [json!({"idle_timeout_ms": 1000}), json!({"memory_mib": 320})] {
            let patch = update("mole", change);
            until_within(limit, "it is updated", async || client.call(&patch).await.is_ok()).await;
        }
        retried(async || client.call(&post("/v1/hosts/host-0/drain")).await).await;
        let is_moved = async || {
            client.machine("mole").await.is_ok_and(|it| it.host.as_deref() == Some("host-1"))
        };
        until_within(limit, "it has moved", is_moved).await;
        let patch = update("mole", json!({"idle_timeout_ms": 2000}));
        until_within(limit, "it is updated there", async || client.call(&patch).await.is_ok())
            .await;
    };
    tokio::select! {
        () = traffic => unreachable!("it goes on for ever"),
        () = repair => {}
    }
}
