//! Machines changing hosts with their memory: drains, SIGTERM, newcomers and full hosts.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::path::Path;
use std::process::Stdio;
use std::time::{Duration, Instant};

use futures::future::join_all;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::sync::RwLock;

use crate::harness::*;

fn name(index: u64) -> String {
    format!("vole-{index}")
}

/// Marked machines. Those with even numbers are left awake, so their memory is not yet saved.
async fn populate(lab: &Lab, count: u64) {
    let client = lab.client(0);
    for index in 0..count {
        client.make(&name(index)).await;
        client.mark(&name(index), index).await;
        if index % 2 == 1 {
            client.suspend(&name(index)).await.unwrap();
        }
    }
    lab.converged(count).await;
}

async fn check_all(client: &Client, count: u64) {
    for index in 0..count {
        client.check_mark(&name(index), index).await;
    }
}

/// How many machines each host owns, by this host's replica.
async fn shares(client: &Client) -> BTreeMap<String, u64> {
    let mut shares = BTreeMap::new();
    for machine in client.machines().await.unwrap() {
        *shares.entry(machine.host.unwrap_or_default()).or_default() += 1;
    }
    shares
}

#[tokio::test]
async fn a_drained_host_gives_up_its_machines_and_takes_none_until_undone() {
    let lab = Lab::start(3).await;
    populate(&lab, 20).await;
    let owner = lab.owner("vole-0").await;
    let (drained, client) = (lab.name(owner), lab.besides(owner));
    let status_is = async |status: &str| {
        let hosts = client.hosts().await.unwrap().hosts;
        hosts.iter().any(|host| host.name == drained && host.status == status)
    };

    assert_eq!(client.drain(&drained).await.unwrap().status, 202);
    assert!(status_is("draining").await, "a host shows the effect of a call that it answered");
    until("it is empty", async || {
        let shares = shares(&client).await;
        !shares.contains_key(&drained) && !shares.contains_key("")
    })
    .await;
    check_all(&lab.client(owner), 20).await;
    for index in 20..40 {
        let machine = lab.client(owner).create(&sleepless(&name(index))).await.unwrap();
        assert_ne!(machine.host.unwrap(), drained);
    }

    client.call(&delete(format!("/v1/hosts/{drained}/drain"))).await.unwrap();
    assert!(status_is("alive").await);
    until("it has machines again", async || shares(&client).await.contains_key(&drained)).await;
}

#[tokio::test]
async fn sigterm_hands_machines_over_with_their_memory() {
    let lab = Lab::start(3).await;
    populate(&lab, 20).await;
    let owner = lab.owner("vole-0").await;
    let guest = lab.client(owner).status("vole-0").await.unwrap().0.pid;

    assert!(lab.terminate(owner, TEST_TIMEOUT).await.unwrap().success());
    assert!(!processes::exists(guest));
    lab.wipe_cache(owner).unwrap();
    check_all(&lab.besides(owner), 20).await;
    lab.converged(20).await;
}

#[tokio::test]
async fn a_whole_fleet_stopped_at_once_keeps_every_machines_memory() {
    let lab = Lab::start(3).await;
    populate(&lab, 20).await;
    for status in join_all((0..3).map(|host| lab.terminate(host, TEST_TIMEOUT))).await {
        assert!(status.unwrap().success());
    }
    lab.replace_every_host().await;
    check_all(&lab.client(0), 20).await;
}

#[tokio::test]
async fn a_rolling_restart_under_load_loses_nothing_and_refuses_nothing() {
    let lab = Lab::start(3).await;
    let restart = async |host| {
        assert!(lab.terminate(host, TEST_TIMEOUT).await.unwrap().success());
        lab.restart(host).await.unwrap();
    };
    restart_in_turn_under_load(&lab, restart).await;
}

#[tokio::test]
async fn a_rolling_restart_in_place_under_load_loses_nothing_and_refuses_nothing() {
    let lab = Lab::start(3).await;
    lab.make_upgradable().await;
    restart_in_turn_under_load(&lab, async |host| lab.restart_in_place(host).await).await;
}

async fn restart_in_turn_under_load(lab: &Lab, restart: impl AsyncFn(usize)) {
    // As behind a load balancer, the host that is restarting is not used as a way in.
    let restarting = RwLock::new(None);
    let done = Cell::new(false);
    let user = async |index: u64| {
        let name = name(index);
        lab.client(0).create_volume(&name, 1).await.unwrap();
        let (volume, idle_timeout_ms) = (Some(name.clone()), Some(index % 3 * 10));
        let machine = NewMachine { volume, idle_timeout_ms, ..NewMachine::named(&name) };
        lab.client(0).create(&machine).await.unwrap();
        let mut epoch = None;
        for round in 1.. {
            let avoided = restarting.read().await;
            let entries = (0..3).filter(|&host| Some(host) != *avoided);
            let client = lab.client(entries.cycle().nth(round as usize % 6).unwrap());
            if round > 1 {
                let answer = client.check_mark(&name, round - 1).await;
                assert!(answer.epoch() >= epoch);
                epoch = answer.epoch();
                client.check(&name, Volume, 0..1, Some(round - 1)).await;
            }
            client.fill(&name, Volume, 0..1, round).await;
            assert_eq!(client.mark(&name, round).await.counter, 2 * round);
            drop(avoided);
            if done.get() {
                break;
            }
            tokio::time::sleep(Duration::from_millis(round % 5 * 10)).await;
        }
    };
    let operator = async {
        lab.converged(12).await;
        for host in [0, 1, 2, 0] {
            *restarting.write().await = Some(host);
            restart(host).await;
        }
        done.set(true);
    };
    tokio::join!(join_all((0..12).map(user)), operator);
}

#[tokio::test]
async fn a_host_that_joins_takes_a_share_of_sleeping_machines_and_nothing_moves_back() {
    let lab = Lab::start(2).await;
    let client = lab.client(0);
    for index in 0..90 {
        client.make(&name(index)).await;
        client.mark(&name(index), index).await;
        client.suspend(&name(index)).await.unwrap();
    }
    let before = client.machines().await.unwrap();

    let newcomer = lab.name(lab.add_host(HostSpec::default()).await.unwrap());
    until_within(Duration::from_secs(300), "it has two thirds of an even share", async || {
        shares(&client).await.get(&newcomer).is_some_and(|&share| share >= 20)
    })
    .await;
    for (before, after) in before.iter().zip(client.machines().await.unwrap()) {
        let stayed = after.epoch == before.epoch;
        let moved_to_an_old_host =
            after.host != before.host && after.host.as_ref().is_some_and(|host| *host != newcomer);
        let came_back = !stayed && after.host == before.host && after.state != "orphaned";
        assert!(!moved_to_an_old_host && !came_back, "{before:?} became {after:?}");
    }
    assert!(shares(&client).await[&newcomer] <= 45);
    check_all(&client, 90).await;
}

#[tokio::test]
async fn orphans_with_no_slot_to_go_to_wait_and_are_not_lost() {
    let lab = Lab::with_flags(2, &["--slots", "3"]).await;
    let client = lab.client(0);
    for index in 0..6 {
        client.make(&name(index)).await;
        client.mark(&name(index), index).await;
        client.suspend(&name(index)).await.unwrap();
    }
    let machines = client.machines().await.unwrap();
    let on = |host: usize| {
        let owned = machines.iter().filter(|each| each.host == Some(lab.name(host)));
        owned.map(|each| each.name.clone()).collect::<Vec<_>>()
    };
    let (kept, orphans) = (on(0), on(1));
    lab.kill(1).await;

    until("they are listed as orphans", async || {
        client.machines().await.unwrap().iter().filter(|each| each.state == "orphaned").count() == 3
    })
    .await;
    assert_eq!(refusal(client.count(&orphans[0]).await), 503);
    assert_eq!(refusal(client.create(&sleepless(&orphans[0])).await), 409);
    client.status(&kept[0]).await.unwrap();

    lab.add_host(HostSpec::default()).await.unwrap();
    for orphan in &orphans {
        retried(async || client.wake(orphan).await).await;
    }
    check_all(&client, 6).await;
}

#[tokio::test]
async fn a_machine_that_never_sleeps_runs_again_after_a_move_with_no_request() {
    let lab = Lab::start(2).await;
    lab.client(0).make("vole").await;
    lab.client(0).wake("vole").await.unwrap();
    let old = lab.owner("vole").await;
    let new = lab.besides(old);
    new.drain(&lab.name(old)).await.unwrap();
    until("it runs on the other host", async || {
        let machine = new.machine("vole").await.unwrap();
        machine.host != Some(lab.name(old)) && machine.state == "running"
    })
    .await;
}

#[tokio::test]
async fn a_busy_machine_with_much_memory_moves_only_once_its_next_host_has_that() {
    let lab = Lab::start(2).await;
    let vole = NewMachine { memory_mib: Some(128), ..sleepless("vole") };
    lab.client(0).create(&vole).await.unwrap();
    let owner = lab.owner("vole").await;
    let client = lab.client(owner);
    let runs = || (1..=20).map(|run| 1000 * run..1000 * (run + 1));
    for pages in runs() {
        client.fill("vole", Memory, pages, 1).await;
    }
    retried(async || client.checkpoint("vole").await).await;
    lab.converged(1).await;

    let keep_busy = async {
        loop {
            retried(async || client.count("vole").await).await;
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    let moved = async {
        retried(async || client.count("vole").await).await;
        client.drain(&lab.name(owner)).await.unwrap();
        let epoch = async || client.machine("vole").await.map_or(0, |it| it.epoch);
        until("it has moved", async || epoch().await > 1).await;
    };
    tokio::select! {
        () = keep_busy => {}
        () = moved => {}
    }
    retried(async || client.count("vole").await).await;

    let _held = lab.tap.hold_reads("machines/vole/");
    let read_all = async {
        for pages in runs() {
            client.check("vole", Memory, pages, Some(1)).await;
        }
    };
    tokio::time::timeout(TEST_TIMEOUT, read_all).await.expect("it has to wait for the bucket");
}

#[tokio::test]
async fn the_guides_script_restarts_each_host_once_the_one_before_is_back() {
    const GUIDE: &str = include_str!("../../../../../docs/guide/upgrading.md");
    let script = GUIDE.split_once("#!/bin/sh\n").unwrap().1.split_once("```").unwrap().0;
    let lab = Lab::start(3).await;
    populate(&lab, 20).await;
    // In place of `ssh`, the script asks this test to restart the host.
    let script = format!("ssh() {{ echo \"$1\"; read -r done; }}\n{script}");
    let (cli, programs) = (lab.cli(""), Path::new(ROOST).parent().unwrap());
    let mut shell = tokio::process::Command::new("sh");
    shell
        .args(["-c", &script])
        .envs(cli.as_std().get_envs().filter_map(|(name, it)| Some((name, it?))));
    shell.env("PATH", format!("{}:{}", programs.display(), std::env::var("PATH").unwrap()));
    let mut shell =
        shell.stdin(Stdio::piped()).stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let mut asked = BufReader::new(shell.stdout.take().unwrap()).lines();
    let mut restarted = Vec::new();
    while let Some(name) = asked.next_line().await.unwrap() {
        if let Some(&last) = restarted.last() {
            lab.client(last).hosts().await.expect("it is ready");
        }
        let host = lab.index_of(&name).unwrap();
        assert!(lab.terminate(host, TEST_TIMEOUT).await.unwrap().success());
        lab.spawn(host).unwrap();
        restarted.push(host);
        shell.stdin.as_mut().unwrap().write_all(b"\n").await.unwrap();
    }
    assert!(shell.wait().await.unwrap().success());
    assert_eq!(restarted, [0, 1, 2]);
    check_all(&lab.client(0), 20).await;
}

#[tokio::test]
async fn a_deadline_ends_an_exit_that_would_linger_for_an_hour_or_wait_for_the_bucket() {
    let lab = Lab::with_flags(2, &["--exit-within-s=20", "--linger-s=3600"]).await;
    populate(&lab, 6).await;
    let began = Instant::now();
    assert!(lab.terminate(0, TEST_TIMEOUT).await.expect("it has exited").success());
    assert!(began.elapsed() > Duration::from_secs(10), "it did not linger");
    check_all(&lab.client(1), 6).await;

    lab.tap.set(Mode::Away);
    assert_eq!(lab.terminate(1, TEST_TIMEOUT).await.expect("it has exited").code(), Some(1));
}
