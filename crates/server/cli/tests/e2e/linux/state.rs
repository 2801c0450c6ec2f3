//! What a Linux machine keeps, through sleeps, moves, forks and crashes.

use std::collections::BTreeSet;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use parking_lot::Mutex;
use tokio::process::Command;

use super::*;
use crate::harness::processes::{fails, is_alive};

async fn is_paused(lab: &Lab, name: &str) -> bool {
    lab.client(0).machine(name).await.unwrap().state == "paused"
}

#[tokio::test]
async fn a_python_server_keeps_its_memory_through_a_sleep_a_drain_and_a_wiped_host() {
    let lab = Lab::with_linux(3).await;
    start_counter(&lab, "vole", "--idle-timeout-ms 1000 --pause false").await;
    let owner = lab.owner("vole").await;
    let (first, answer) = ask(&lab.client(owner), "vole", Method::POST).await;
    assert_eq!((first.count, answer.epoch()), (1, Some(1)));

    until("it sleeps", async || lab.client(0).machine("vole").await.unwrap().state == "asleep")
        .await;
    let mut curl = Command::new("curl");
    curl.args(["--silent", "--fail", "--include", "--noproxy", "*", "-X", "POST"]);
    curl.args(["-H", "Host: vole.localhost", "-H", &format!("Roost-Token: {}", lab.spec().token)]);
    let woken = succeeds(curl.arg(lab.besides(owner).addr().to_string())).await;
    assert!(woken.contains("\"count\": 2") && woken.contains(&first.identity), "{woken}");
    assert!(woken.contains("roost-epoch: 1") && !woken.contains("roost-wake: none"), "{woken}");

    lab.client(0).drain(&lab.name(owner)).await.unwrap();
    until("it has moved", async || {
        let host = lab.client(0).machine("vole").await.unwrap().host;
        host.is_some_and(|host| host != lab.name(owner))
    })
    .await;
    let (moved, answer) = ask(&lab.client(owner), "vole", Method::POST).await;
    assert_eq!((moved.count, &moved.identity), (3, &first.identity));
    assert_ne!(answer.host(), Some(&*lab.name(owner)));

    lab.client(0).suspend("vole").await.unwrap();
    let survivor = lab.destroy_owner("vole").await;
    retried(async || survivor.wake("vole").await).await;
    let (rescued, _) = ask(&survivor, "vole", Method::POST).await;
    assert_eq!((rescued.count, rescued.identity), (4, first.identity));
}

#[tokio::test]
async fn a_paused_server_thaws_with_its_clock_set_and_loses_nothing_with_its_process() {
    let lab = Lab::with_linux(1).await;
    let client = lab.client(0);
    start_counter(&lab, "vole", "--idle-timeout-ms 300").await;
    let (first, _) = ask(&client, "vole", Method::POST).await;
    for count in 2..5 {
        until("it pauses", async || is_paused(&lab, "vole").await).await;
        tokio::time::sleep(std::time::Duration::from_secs(2)).await;
        let asked = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs_f64();
        let (counter, answer) = ask(&client, "vole", Method::POST).await;
        assert_eq!((counter.count, answer.wake()), (count, Some(Wake::Hot)));
        assert!(counter.time > asked - 1.0, "its clock is {} s behind", asked - counter.time);
    }

    until("it pauses", async || is_paused(&lab, "vole").await).await;
    qemus(&lab, 0).into_iter().for_each(|pid| processes::signal(pid, Signal::KILL));
    until("it sleeps", async || client.machine("vole").await.unwrap().state == "asleep").await;
    let (last, answer) = ask(&client, "vole", Method::POST).await;
    assert_eq!((last.count, last.identity, answer.epoch()), (5, first.identity, Some(1)));
    assert!(matches!(answer.wake(), Some(Wake::Warm | Wake::Cold)), "{answer}");
}

#[tokio::test]
async fn a_guest_that_is_slow_to_say_that_it_is_busy_is_not_taken_for_idle() {
    let lab = Lab::with_linux(1).await;
    lab.create_linux("vole", "--idle-timeout-ms 0").await;
    succeeds(&mut lab.cli("exec vole --detach --keep-awake sleep 1000")).await;
    succeeds(&mut lab.cli("update vole --idle-timeout-ms 1000")).await;
    let guests = qemus(&lab, 0);
    for _ in 0..3 {
        for (signal, ms) in [(Signal::STOP, 3500), (Signal::CONT, 2000)] {
            guests.iter().for_each(|pid| processes::signal(*pid, signal));
            tokio::time::sleep(Duration::from_millis(ms)).await;
        }
        assert_eq!(lab.client(0).machine("vole").await.unwrap().state, "running");
    }
}

#[tokio::test]
async fn a_guest_whose_init_is_held_up_at_a_thaw_has_its_clock_set_afterwards() {
    let lab = Lab::with_linux(1).await;
    lab.create_linux("vole", "--idle-timeout-ms 1000").await;
    let hold = include_str!("hold_init_at_thaw.py");
    let start =
        "sudo python3 -c \"$0\" >/dev/null 2>&1 & until [ -e /tmp/held ]; do sleep 0.1; done";
    succeeds(lab.cli("exec vole -- sh -c").args([start, hold])).await;
    until("it pauses", async || is_paused(&lab, "vole").await).await;
    tokio::time::sleep(std::time::Duration::from_secs(4)).await;

    let time = lab.sh("vole", "sleep 8; sudo rm /tmp/held; sleep 3; date +%s.%N").await;
    let behind =
        std::time::UNIX_EPOCH.elapsed().unwrap().as_secs_f64() - time.parse::<f64>().unwrap();
    assert!(behind < 4.0, "its clock is {behind} s behind");
}

#[tokio::test]
async fn a_guests_clock_is_not_set_back_by_a_reading_that_has_waited() {
    let lab = Lab::with_linux(1).await;
    lab.create_linux("vole", "--idle-timeout-ms 0").await;
    let hold = include_str!("hold_init.py");
    let start =
        "sudo python3 -c \"$0\" >/dev/null 2>&1 & until [ -e /tmp/held ]; do sleep 0.1; done";
    succeeds(lab.cli("exec vole -- sh -c").args([start, hold])).await;
    // A save that is given up is followed by a reading too.
    assert_eq!(refusal(lab.client(0).with_timeout(TEST_TIMEOUT).checkpoint("vole").await), 503);
    let watch = include_str!("late_reading.py");
    let fell = succeeds(lab.cli("exec vole -- sudo python3 -c").arg(watch)).await;
    assert!(fell.trim().parse::<f64>().unwrap() < 4.0, "it went back by {fell} s");
}

#[tokio::test]
async fn a_guests_time_is_the_buckets_and_not_its_hosts() {
    let lab = Lab::with_linux(1).await;
    let ahead = Duration::from_mins(10);
    lab.tap.set(Mode::Ahead(ahead));
    lab.create_linux("resumed", "--idle-timeout-ms 1000").await;
    lab.create_linux("booted", "--memory-mib 192").await;
    retried(async || lab.client(0).wake("booted").await).await;
    let check = async |name| {
        let before = UNIX_EPOCH.elapsed().unwrap() + ahead;
        let time = Duration::from_secs(lab.sh(name, "date +%s").await.parse().unwrap());
        assert!(time.abs_diff(before) < ahead / 10, "{name}: {time:?} at {before:?}");
    };
    check("booted").await;
    check("resumed").await;
    until("it pauses", async || is_paused(&lab, "resumed").await).await;
    check("resumed").await;
}

#[tokio::test]
async fn sqlite_on_a_volume_keeps_every_acknowledged_row_when_its_host_is_killed_and_wiped() {
    let lab = Lab::with_linux(3).await;
    lab.client(0).create_volume("data", 64).await.unwrap();
    lab.create_linux("vole", "--volume data").await;
    retried(async || lab.client(0).wake("vole").await).await;
    serve(&lab, "vole", include_str!("ledger.py")).await;

    let owner = lab.owner("vole").await;
    let (client, guests) = (lab.besides(owner), qemus(&lab, owner));
    let acknowledged = Mutex::new(BTreeSet::new());
    // Several at once, so that the guest is always in the middle of a commit.
    let write = async |first: u64| {
        for row in (first..).step_by(3) {
            match client.call(&Request::machine("vole", Method::POST, format!("/{row}"))).await {
                Ok(_) => acknowledged.lock().insert(row),
                Err(_) => return,
            };
        }
    };
    let kill = async {
        until("rows are written", async || acknowledged.lock().len() >= 100).await;
        lab.destroy_owner("vole").await;
    };
    tokio::join!(write(0), write(1), write(2), kill);
    until("its guests have died with it", async || !guests.iter().copied().any(is_alive)).await;

    retried(async || client.wake("vole").await).await;
    let query = "import sqlite3; ask = sqlite3.connect('/volume/ledger.db').execute; \
        print(*ask('pragma integrity_check').fetchone(), *(n for n, in ask('select number from rows')))";
    let found = lab.sh("vole", &format!("python3 -c \"{query}\"")).await;
    let rows = found.strip_prefix("ok ").unwrap_or_else(|| panic!("{found}"));
    let rows: BTreeSet<u64> = rows.split(' ').map(|row| row.parse().unwrap()).collect();
    assert_eq!(acknowledged.lock().difference(&rows).next(), None);
    lab.sh("vole", "sudo umount /volume && sudo e2fsck -fn /dev/vdb").await;
}

#[tokio::test]
async fn forks_go_their_own_ways_with_their_own_names_and_randomness() {
    let lab = Lab::with_linux(3).await;
    let client = lab.client(0);
    start_counter(&lab, "vole", "").await;
    lab.sh("vole", "echo shared >file").await;
    let (parent, _) = ask(&client, "vole", Method::POST).await;
    let checkpoint = client.checkpoint("vole").await.unwrap();

    let mut randoms = BTreeSet::new();
    for (name, counts) in [("left", 1), ("right", 3)] {
        succeeds(&mut lab.cli(&format!("fork vole {name} --checkpoint {checkpoint}"))).await;
        for count in 1..=counts {
            let (child, _) = ask(&client, name, Method::POST).await;
            assert_eq!(
                (child.count, &child.identity, &*child.name),
                (1 + count, &parent.identity, name)
            );
            assert!(randoms.insert(child.random));
        }
        lab.sh(name, &format!("echo {name} >>file")).await;
        client.suspend(name).await.unwrap();
    }
    for (name, count, file) in
        [("vole", 1, "shared"), ("left", 2, "shared\nleft"), ("right", 4, "shared\nright")]
    {
        let (counter, _) = ask(&client, name, Method::GET).await;
        assert_eq!((counter.count, &*lab.sh(name, "cat file").await), (count, file));
        assert!(randoms.insert(counter.random));
    }

    // The very same memory, twice over, must not give the same random bytes.
    for _ in 0..2 {
        client.restore("vole", &checkpoint).await.unwrap();
        let (restored, _) = ask(&client, "vole", Method::POST).await;
        assert!(restored.count == 2 && randoms.insert(restored.random));
    }
}

#[tokio::test]
async fn no_process_draws_random_bytes_between_a_resume_and_its_reseeding() {
    copies_draw_apart(1, None).await;
}

#[tokio::test]
async fn no_processor_draws_random_bytes_between_a_fork_and_its_reseeding() {
    copies_draw_apart(3, None).await;
}

/// W1055.
#[tokio::test]
async fn copies_of_a_guest_that_was_slow_to_park_repeat_no_random_bytes() {
    copies_draw_apart(2, Some(include_str!("delay_parking.py"))).await;
}

/// Restores and forks a machine that is drawing random bytes on each of its `cpus`. A `script` is run just
/// before the checkpoint.
async fn copies_draw_apart(cpus: usize, script: Option<&str>) {
    let lab = Lab::with_linux(1).await;
    let client = lab.client(0);
    lab.create_linux("vole", &format!("--cpus {cpus}")).await;
    retried(async || client.wake("vole").await).await;
    succeeds(lab.cli("exec vole --detach -- sudo python3 -c").arg(include_str!("draws.py"))).await;
    let draws_of = async |name| {
        let request = Request::machine(name, Method::GET, "/");
        let answer = retried(async || client.call(&request).await).await;
        Vec::from_iter(String::from_utf8_lossy(&answer.body).lines().map(String::from))
    };
    until("every processor draws", async || {
        let draws = draws_of("vole").await;
        BTreeSet::from_iter(draws.iter().map(|draw| draw.split('@').next())).len() == cpus
    })
    .await;
    let checkpoint = match script {
        Some(script) => {
            succeeds(lab.cli("exec vole --user root -- python3 -c").arg(script)).await;
            retried(async || client.checkpoint("vole").await).await
        }
        None => client.checkpoint("vole").await.unwrap(),
    };

    // Draws from before the checkpoint are the same in every copy, and so are their times.
    let mut draws = BTreeSet::new();
    for _ in 0..3 {
        client.restore("vole", &checkpoint).await.unwrap();
        draws.extend(draws_of("vole").await);
    }
    client.suspend("vole").await.unwrap();
    for pup in ["one", "other"] {
        client.fork("vole", pup, Some(&checkpoint)).await.unwrap();
        draws.extend(draws_of(pup).await);
        client.delete(pup).await.unwrap();
    }
    let bytes: BTreeSet<_> = draws.iter().map(|draw| draw.split_once(' ').unwrap().1).collect();
    assert!(draws.len() > 100 && bytes.len() == draws.len(), "{} of {}", bytes.len(), draws.len());
}

#[tokio::test]
async fn a_machine_from_the_warm_pool_is_its_own_and_is_saved_whole() {
    let lab = Lab::with_linux(2).await;
    let used = async |host| {
        let metrics = lab.client(host).metrics().await.unwrap();
        metrics.sum("roost_linux_warm_pool_hits_total", "").unwrap_or(0.0)
    };
    let (mut randoms, mut name) = (BTreeSet::new(), String::new());
    for number in 0.. {
        assert!(number < 40, "no warm guest was ever ready");
        name = format!("vole-{number}");
        lab.create_linux(&name, "").await;
        let script = "ls . /dev/shm | wc -w; uname -n | tee mine >/dev/shm/mine; uname -n; \
                      cat /proc/sys/kernel/random/uuid";
        let said = lab.sh(&name, script).await;
        let (start, random) = said.rsplit_once('\n').unwrap();
        assert_eq!(start, format!("2\n{name}"));
        assert!(randoms.insert(random.to_owned()));
        if used(0).await + used(1).await >= 2.0 {
            break;
        }
        lab.client(0).delete(&name).await.unwrap();
    }
    lab.client(0).suspend(&name).await.unwrap();
    succeeds(&mut lab.cli("image rm base")).await;
    let client = lab.destroy_owner(&name).await;
    retried(async || client.wake(&name).await).await;
    assert_eq!(lab.sh(&name, "cat mine /dev/shm/mine").await, format!("{name}\n{name}"));
}

#[tokio::test]
async fn a_server_with_one_thread_is_not_blocked_by_the_hosts_idle_connections() {
    let lab = Lab::with_linux(1).await;
    start_counter(&lab, "vole", "").await;
    let client = lab.client(0);
    let answers = futures::future::join_all((0..4).map(|_| ask(&client, "vole", Method::POST)));
    let counts: BTreeSet<_> = answers.await.iter().map(|(counter, _)| counter.count).collect();
    assert_eq!(counts, (1..=4).collect());
}

#[tokio::test]
async fn the_clock_is_right_after_a_sleep() {
    let lab = Lab::with_linux(1).await;
    start_counter(&lab, "vole", "").await;
    // The error is far larger than any delay, so the check holds on a busy computer.
    lab.sh("vole", "sudo date --set '2 days ago'").await;
    lab.client(0).suspend("vole").await.unwrap();
    let now = || SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs_f64();
    let (sent, (counter, _)) = (now(), ask(&lab.client(0), "vole", Method::GET).await);
    let (answered, took) = (now(), now() - sent);
    assert!((sent - took..answered).contains(&counter.time), "{counter:?} at {answered}");
}

#[tokio::test]
async fn a_flush_saves_what_the_guest_has_not_synced_and_a_boot_starts_its_servers() {
    let lab = Lab::with_linux(2).await;
    lab.create_linux("vole", "--default-port 80").await;
    let script = "printf '#!/bin/sh\\nexec python3 -m http.server -d /home/user 80\\n' | \
        sudo install /dev/stdin /etc/rc.local && echo kept >file";
    lab.sh("vole", script).await;
    lab.client(0).flush("vole").await.unwrap();
    let client = lab.destroy_owner("vole").await;
    // The flush has saved the memory too, and so the guest's cache. Only the disk may have the file.
    retried(async || client.call(&post("/v1/machines/vole/reboot")).await).await;
    let file = retried(async || client.call(&Request::machine("vole", Method::GET, "/file")).await);
    assert_eq!(file.await.body, "kept\n");
    assert_eq!(
        client.call(&Request::machine("80-vole", Method::GET, "/file")).await.unwrap().body,
        "kept\n"
    );
    assert!(fails(&mut lab.cli("create 80-vole")).await.contains("port 80 of vole"));
}

#[tokio::test]
async fn a_process_can_keep_its_machine_awake() {
    let lab = Lab::with_linux(1).await;
    for name in ["busy", "idle"] {
        lab.create_linux(name, "--idle-timeout-ms 500").await;
    }
    let hold =
        "flock --shared /run/roost/awake sh -c 'touch held; exec sleep 1000' >/dev/null 2>&1 &";
    lab.sh("busy", &format!("{hold} until [ -e held ]; do sleep 0.1; done")).await;
    lab.sh("idle", "true").await;
    until("the idle one sleeps", async || is_paused(&lab, "idle").await).await;
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert_eq!(lab.client(0).machine("busy").await.unwrap().state, "running");
    lab.sh("busy", "pkill -x sleep").await;
    until("the other sleeps too", async || is_paused(&lab, "busy").await).await;
}

#[tokio::test]
async fn megabytes_cross_the_network_and_the_disk_unharmed() {
    let lab = Lab::with_linux(1).await;
    lab.create_linux("vole", "--disk-mib 3000 --memory-mib 128").await;
    retried(async || lab.client(0).wake("vole").await).await;
    let size_mib = lab.sh("vole", "df --output=size -m / | tail -1").await;
    assert!(size_mib.parse::<u32>().unwrap() > 2800, "{size_mib}");

    let bytes: Vec<u8> = (0..12_345_678).map(|_| rand::random()).collect();
    std::fs::write(lab.dir().join("sent"), &bytes).unwrap();
    succeeds(&mut lab.cli("cp sent vole:/tmp/file")).await;
    lab.sh("vole", "sync; echo 3 | sudo tee /proc/sys/vm/drop_caches").await;
    lab.client(0).suspend("vole").await.unwrap();
    succeeds(&mut lab.cli("cp vole:/tmp/file back")).await;
    assert!(std::fs::read(lab.dir().join("back")).unwrap() == bytes);
}

#[tokio::test]
async fn an_fsync_that_makes_a_file_longer_costs_one_bucket_write() {
    const FSYNCS: f64 = 100.0;
    let lab = Lab::with_linux(1).await;
    lab.client(0).create_volume("data", 64).await.unwrap();
    lab.create_linux("vole", "--volume data").await;
    retried(async || lab.client(0).wake("vole").await).await;
    let commits = async || {
        let metrics = lab.client(0).metrics().await.unwrap();
        metrics.sum("roost_commits_total", "of=\"volume\"").unwrap_or(0.0)
    };
    lab.sh("vole", "sync /volume").await;
    let before = commits().await;
    // Each write commits the journal, since it changes the file's size.
    lab.sh("vole", &format!("dd if=/dev/urandom of=/volume/log bs=5000 count={FSYNCS} oflag=sync"))
        .await;
    let per_fsync = (commits().await - before) / FSYNCS;
    assert!((1.0..1.5).contains(&per_fsync), "an fsync took {per_fsync} bucket writes");
}
