//! Guests that never finish starting, and their neighbours.

use futures::future::join_all;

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
        let script = "cd /.roost; rm ld.so; printf '#!/bin/sh\\nexec sleep 1d\\n' > ld.so";
        succeeds(spoil.arg(format!("{script}; chmod +x ld.so; sync"))).await;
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
