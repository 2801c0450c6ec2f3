//! Hosts that die, freeze or lose the bucket.

use std::time::{Duration, Instant};

use roost_client::probe::{PAGE_BYTES, page_bytes};

use crate::harness::*;

#[tokio::test]
async fn a_killed_owners_machine_answers_within_ten_seconds_with_every_acknowledged_write() {
    let lab = Lab::start(3).await;
    lab.client(0).make_with_volume("vole", "data").await;
    let owner = lab.owner("vole").await;
    let survivor = lab.besides(owner);
    let (before, old) = survivor.status("vole").await.unwrap();

    // The kill falls in the middle of a stream of writes.
    let acknowledged = std::cell::Cell::new(0);
    let writes = async {
        let (owner, page) = (lab.client(owner), || acknowledged.get());
        while owner.put_pages("vole", Volume, page(), page_bytes(7, page())).await.is_ok() {
            acknowledged.set(page() + 1);
        }
    };
    let kill = async {
        until("some writes are in", async || acknowledged.get() >= 50).await;
        lab.signal(owner, Signal::KILL);
        Instant::now()
    };
    let ((), killed) = tokio::join!(writes, kill);
    lab.wipe_cache(owner).unwrap();

    let (after, new) = retried(async || survivor.status("vole").await).await;
    assert!(killed.elapsed() < Duration::from_secs(10), "{:?}", killed.elapsed());
    survivor.check("vole", Volume, 0..acknowledged.get(), Some(7)).await;
    assert!(new.epoch() > old.epoch() && new.host() != old.host());
    assert_eq!(new.wake(), Some(Wake::Boot));
    assert_ne!(after.boot_id, before.boot_id);
    assert!(!processes::is_alive(before.pid), "a guest dies with its host");
}

#[tokio::test]
async fn a_frozen_owners_commit_is_refused_and_it_answers_nothing_stale() {
    let lab = Lab::start(3).await;
    lab.client(0).make("vole").await;
    let owner = lab.owner("vole").await;
    let (frozen, other) = (lab.client(owner).with_timeout(TEST_TIMEOUT), lab.besides(owner));
    frozen.fill("vole", Disk, 0..8, 1).await;
    let old_epoch = frozen.flush("vole").await.unwrap().epoch();
    let old_guest = frozen.fill("vole", Disk, 0..8, 2).await.pid;

    // The owner freezes with a commit on its way to the bucket.
    let hold = lab.tap.hold_writes("machines/vole/", Stage::Request);
    let client = frozen.clone();
    let flush = tokio::spawn(async move { client.flush("vole").await });
    hold.caught_one().await;
    processes::freeze(lab.pid(owner).unwrap()).await;
    lab.tap.stop_catching();

    let (_, rescued) = retried(async || other.status("vole").await).await;
    assert!(rescued.epoch() > old_epoch);
    other.check("vole", Disk, 0..8, Some(1)).await;
    other.fill("vole", Disk, 0..8, 3).await;
    other.flush("vole").await.unwrap();
    let answers = hold.release().await;
    assert!(answers.iter().all(|status| status.as_u16() == 412), "{answers:?}");

    // These wait in its sockets, and are the first thing that it sees when it thaws.
    let reads = (0..8).map(|_| frozen.get_pages("vole", Disk, 0, 1));
    let thaw = async {
        other.status("vole").await.unwrap();
        lab.signal(owner, Signal::CONT);
    };
    let (reads, ()) = tokio::join!(futures::future::join_all(reads), thaw);
    for read in reads {
        match read {
            Ok(read) => assert!(read.epoch() > old_epoch && read.body == page_bytes(3, 0)),
            Err(error) => assert!(error.is_retryable(), "{error}"),
        }
    }
    match flush.await.unwrap() {
        Ok(answer) => assert!(answer.epoch() > old_epoch, "a refused commit was acknowledged"),
        Err(error) => assert!(error.is_retryable(), "{error}"),
    }

    until("its old guest is gone", async || !processes::exists(old_guest)).await;
    lab.wait_ready(owner).await.unwrap();
    lab.acquainted().await;
    lab.converged(1).await;
    frozen.check("vole", Disk, 0..8, Some(3)).await;
}

#[tokio::test]
async fn a_frozen_owners_volume_write_is_refused_and_never_acknowledged() {
    let lab = Lab::start(3).await;
    lab.client(0).make_with_volume("vole", "data").await;
    let owner = lab.owner("vole").await;
    let (frozen, other) = (lab.client(owner).with_timeout(TEST_TIMEOUT), lab.besides(owner));
    frozen.fill("vole", Volume, 0..1, 1).await;

    let hold = lab.tap.hold_writes("volumes/data/", Stage::Request);
    let write =
        tokio::spawn(async move { frozen.put_pages("vole", Volume, 0, page_bytes(2, 0)).await });
    hold.caught_one().await;
    processes::freeze(lab.pid(owner).unwrap()).await;
    lab.tap.stop_catching();

    retried(async || other.status("vole").await).await;
    other.check("vole", Volume, 0..1, Some(1)).await;
    let answers = hold.release().await;
    assert!(answers.iter().all(|status| status.as_u16() == 412), "{answers:?}");
    lab.signal(owner, Signal::CONT);
    assert!(write.await.unwrap().is_err());

    lab.replace_every_host().await;
    retried(async || other.status("vole").await).await;
    other.check("vole", Volume, 0..1, Some(1)).await;
}

#[tokio::test]
async fn a_fleet_comes_back_from_the_bucket_alone_under_new_names() {
    let lab = Lab::start(3).await;
    let mut saved = Vec::new();
    for seed in 0..12 {
        let (client, name) = (lab.client(seed as usize % 3), format!("vole-{seed}"));
        client.make_with_volume(&name, &format!("data-{seed}")).await;
        client.fill(&name, Volume, 0..20, 100 + seed).await;
        let status = client.mark(&name, seed).await;
        let epoch = client.suspend(&name).await.unwrap().epoch();
        saved.push((name, seed, status, epoch));
    }
    lab.client(0).make("never-woken").await;
    lab.client(0).make("deleted").await;
    lab.client(0).delete("deleted").await.unwrap();
    lab.client(0).create_volume("spare", 1).await.unwrap();

    lab.replace_every_host().await;
    for host in lab.clients() {
        assert_eq!(host.machines().await.unwrap().len(), 13, "healthy means caught up");
    }
    for (name, seed, before, epoch) in saved {
        let client = lab.client(seed as usize % 3);
        let (after, answer) = retried(async || client.status(&name).await).await;
        assert_eq!((after.boot_id, after.counter), (before.boot_id, before.counter));
        assert_eq!(answer.wake(), Some(Wake::Cold));
        assert!(answer.epoch() > epoch && answer.host().unwrap().starts_with("new-"));
        client.check_mark(&name, seed).await;
        client.check(&name, Volume, 0..20, Some(100 + seed)).await;
    }
    retried(async || lab.client(1).status("never-woken").await).await;
    assert_eq!(refusal(lab.client(1).status("deleted").await), 404);
    lab.client(2).call(&get("/v1/volumes/spare")).await.unwrap();
    lab.converged(13).await;
}

#[tokio::test]
async fn a_lone_host_comes_back_under_its_old_name() {
    let lab = Lab::start(1).await;
    let client = lab.client(0);
    client.make("vole").await;
    client.mark("vole", 1).await;
    let epoch = client.suspend("vole").await.unwrap().epoch();

    lab.restart(0).await.unwrap();
    assert!(retried(async || client.wake("vole").await).await.epoch() > epoch);
    client.check_mark("vole", 1).await;
}

#[tokio::test]
async fn a_rescued_machines_pages_are_read_beside_its_claim_and_its_wake_is_still_cold() {
    let lab = Lab::start(1).await;
    // Several, since the rescue of those that nobody asks for may reach the first before its
    // request.
    let names: Vec<_> = (1..=24).map(|mark| (format!("vole-{mark}"), mark)).collect();
    for (name, mark) in &names {
        lab.client(0).make(name).await;
        lab.client(0).mark(name, *mark).await;
        lab.client(0).suspend(name).await.unwrap();
    }
    let survivor = lab.client(lab.add_host(HostSpec::default()).await.unwrap());
    let cached = async || survivor.metrics().await.unwrap().sum("roost_cache_bytes", "");
    let (before, claims) = (cached().await, lab.tap.hold_writes("machines/", Stage::Request));

    lab.signal(0, Signal::KILL);
    let release = async {
        claims.caught_one().await;
        until("pages have come", async || cached().await > before).await;
        lab.tap.stop_catching();
        claims.release().await;
    };
    let ask = async |(name, mark): &(String, u64)| {
        let (_, answer) = retried(async || survivor.status(name).await).await;
        assert_eq!(answer.wake(), Some(Wake::Cold));
        survivor.check_mark(name, *mark).await;
    };
    tokio::join!(futures::future::join_all(names.iter().map(ask)), release);
}

#[tokio::test]
async fn a_dead_hosts_machines_are_rescued_unasked_and_stay_asleep() {
    let lab = Lab::start(3).await;
    for index in 0..30 {
        lab.client(0).make(&format!("vole-{index}")).await;
    }
    lab.converged(30).await;
    let dead = lab.name(lab.owner("vole-0").await);
    let survivor = lab.destroy_owner("vole-0").await;

    until("all have new owners", async || {
        let machines = survivor.machines().await.unwrap();
        machines.iter().all(|each| each.state == "asleep" && each.host.as_ref() != Some(&dead))
    })
    .await;
    lab.converged(30).await;
    let hosts = survivor.hosts().await.unwrap().hosts;
    assert!(hosts.iter().all(|host| host.name != dead || host.status == "dead"), "{hosts:?}");
}

#[tokio::test]
async fn a_machine_whose_host_died_before_telling_anyone_is_listed_again() {
    let lab = Lab::start(1).await;
    let hold = lab.tap.hold_writes("machines/vole/", Stage::Answer);
    // The other host reads the bucket before the machine is there. It drains so as not to be
    // given the machine itself.
    let other = lab.add_host(HostSpec::default()).await.unwrap();
    lab.acquainted().await;
    lab.client(other).drain(&lab.name(other)).await.unwrap();
    until("the drain is known", async || {
        lab.client(0).hosts().await.unwrap().hosts.iter().any(|host| host.status == "draining")
    })
    .await;

    let client = lab.client(0);
    let create = tokio::spawn(async move { client.create(&sleepless("vole")).await });
    hold.caught_one().await;
    lab.kill(0).await;
    lab.tap.stop_catching();
    assert!(create.await.unwrap().is_err());
    assert_eq!(lab.client(other).machines().await.unwrap(), []);

    lab.client(other).call(&delete(format!("/v1/hosts/{}/drain", lab.name(other)))).await.unwrap();
    until_within(Duration::from_secs(300), "it is listed", async || {
        lab.client(other).machines().await.unwrap().len() == 1
    })
    .await;
    retried(async || lab.client(other).status("vole").await).await;
}

#[tokio::test]
async fn the_root_disk_is_never_more_than_a_minute_behind_the_last_answer() {
    let lab = Lab::start(2).await;
    let client = lab.client(0);
    client.make("vole").await;
    let mut acknowledged: Vec<Instant> = Vec::new();
    while acknowledged.first().is_none_or(|first| first.elapsed() < Duration::from_secs(65)) {
        client.fill("vole", Disk, 0..16, acknowledged.len() as u64).await;
        acknowledged.push(Instant::now());
        tokio::time::sleep(Duration::from_millis(100)).await;
    }

    let survivor = lab.destroy_owner("vole").await;
    let disk = retried(async || survivor.get_pages("vole", Disk, 0, 1).await).await;
    let wrote = |&seed: &usize| disk.body[..PAGE_BYTES] == page_bytes(seed as u64, 0);
    let kept = (0..acknowledged.len()).find(wrote).expect("the disk was never flushed");
    survivor.check("vole", Disk, 0..16, Some(kept as u64)).await;
    if let Some(first_lost) = acknowledged.get(kept + 1) {
        assert!(acknowledged[acknowledged.len() - 1] - *first_lost <= Duration::from_secs(60));
    }
}

#[tokio::test]
async fn a_host_that_cannot_flush_a_machine_stops_answering_for_it_within_a_minute() {
    let lab = Lab::start(1).await;
    let client = lab.client(0);
    client.make("vole").await;
    client.make("neighbour").await;
    let hold = lab.tap.hold_writes("machines/vole/", Stage::Request);
    client.mark("vole", 1).await;
    let written = Instant::now();

    let refused = loop {
        let sent = written.elapsed();
        match client.status("vole").await {
            Ok(_) => assert!(sent < Duration::from_secs(60), "it answered after {sent:?}"),
            refused => break refused,
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    };
    assert!(matches!(refusal(refused), 502 | 503));
    client.mark("neighbour", 2).await;

    lab.tap.stop_catching();
    hold.release().await;
    retried(async || client.status("vole").await).await;
    client.check_mark("vole", 1).await;
}

#[tokio::test]
async fn a_commit_whose_answer_is_lost_is_recognised_and_costs_no_epoch() {
    let lab = Lab::start(1).await;
    let client = lab.client(0);
    let epoch = client.create(&sleepless("vole")).await.unwrap().epoch;
    client.mark("vole", 1).await;

    // The write lands, and its answer never comes. The host's own second try is then refused.
    let hold = lab.tap.hold_writes("machines/vole/", Stage::Answer);
    let lose_one_answer = async {
        hold.caught_one().await;
        lab.tap.stop_catching();
    };
    tokio::join!(retried(async || client.suspend("vole").await), lose_one_answer);
    assert_eq!(client.check_mark("vole", 1).await.epoch(), Some(epoch));
}

#[tokio::test]
async fn a_host_that_is_out_of_touch_does_not_call_the_fleet_full() {
    let lab = Lab::start(2).await;
    let client = lab.client(0);
    client.drain(&lab.name(0)).await.unwrap();
    lab.tap.set(Mode::Away);
    lab.signal(1, Signal::STOP);
    until("it has no host to offer a machine to", async || {
        let hosts = client.hosts().await.unwrap().hosts;
        hosts.iter().any(|host| host.name == lab.name(1) && host.status == "dead")
    })
    .await;
    assert_eq!(refusal(client.create(&sleepless("vole")).await), 503);
}

#[tokio::test]
async fn a_listing_that_lacks_a_live_lease_costs_its_holder_nothing() {
    let lab = Lab::start(2).await;
    let mut before = Vec::new();
    for name in (0..16).map(|number| format!("vole{number}")) {
        lab.client(0).make(&name).await;
        before.push((lab.client(0).status(&name).await.unwrap(), name));
    }
    lab.tap.set(Mode::OmitsALease);
    lab.tap.take_calls("");
    // Each host lists the leases every 15 s or so, so by the fourth listing both have acted on one.
    let mut listings = 0;
    until_within(Duration::from_secs(90), "the hosts list the leases", async || {
        listings += lab.tap.take_calls("leases/").iter().filter(|it| it.key == "leases/").count();
        for (((status, answer), name), host) in before.iter().flat_map(|it| [(it, 0), (it, 1)]) {
            let (now, again) = lab.client(host).status(name).await.unwrap();
            assert_eq!((&now.boot_id, again.epoch()), (&status.boot_id, answer.epoch()));
        }
        listings >= 4
    })
    .await;
}
