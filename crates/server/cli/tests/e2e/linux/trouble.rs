//! Hosts that lack something, and guests that misbehave.

use super::*;
use crate::harness::processes::{self, fails};

async fn add_host(lab: &Lab, change: impl FnOnce(&mut roost_launcher::ProcessSpec)) -> usize {
    let mut host = HostSpec::default();
    change(&mut host.process);
    let host = lab.add_host(host).await.unwrap();
    lab.acquainted().await;
    host
}

#[tokio::test]
async fn a_host_without_qemu_says_so_and_is_given_no_linux_machine() {
    let lab = Lab::start(0).await;
    let bare = add_host(&lab, |host| host.env.push(("PATH".into(), "/nowhere".into()))).await;
    // Only now, because the first host of a fleet refuses a prefix that already holds data.
    lab.add_base_image().await;
    assert!(lab.log_tail(bare, 20).contains("qemu-system-x86_64 is not installed"));
    assert!(fails(&mut lab.cli("create vole --image base")).await.contains("no host can run"));
    lab.client(bare).create(&sleepless("probe")).await.unwrap();

    let able = [add_host(&lab, |_| {}).await, add_host(&lab, |_| {}).await];
    let names: Vec<_> = (0..16).map(|number| format!("vole-{number}")).collect();
    for name in &names {
        lab.create_linux(name, "").await;
        assert_ne!(lab.owner(name).await, bare);
    }
    lab.kill(able[0]).await;
    for name in &names {
        until("it is rescued by the one host that can", async || {
            let machine = lab.client(bare).machine(name).await;
            machine.is_ok_and(|machine| machine.host == Some(lab.name(able[1])))
        })
        .await;
    }
    lab.client(bare).count("probe").await.unwrap();
}

#[tokio::test]
async fn forks_by_count_of_a_linux_machine_do_not_count_on_a_host_without_qemu() {
    let lab = Lab::with_flags(0, &["--slots", "4"]).await;
    add_host(&lab, |host| host.env.push(("PATH".into(), "/nowhere".into()))).await;
    lab.add_base_image().await;
    let client = lab.client(add_host(&lab, |_| {}).await);
    lab.create_linux("vole", "").await;
    let complaint = fails(&mut lab.cli("fork vole --count 6")).await;
    assert!(complaint.contains("and 3 are free (fleet_full)"), "{complaint}");
    assert_eq!(client.machines().await.unwrap().len(), 1);
}

#[tokio::test]
async fn a_guest_carries_on_after_its_host_was_stopped_past_its_lease() {
    let lab = Lab::with_linux(1).await;
    lab.client(0).create_volume("data", 64).await.unwrap();
    start_counter(&lab, "vole", "--volume data").await;
    let other = add_host(&lab, |_| {}).await;
    let (before, _) = ask(&lab.client(other), "vole", Method::POST).await;
    // The guest goes on writing to both disks while its host is stopped.
    let writer = "while :; do date >>log; date >>/volume/log; sync; sleep 0.1; done";
    succeeds(lab.cli("exec vole --detach -- sh -c").arg(writer)).await;
    lab.sh("vole", "until [ -s /volume/log ]; do sleep 0.1; done").await;

    lab.stop_past_its_lease(0).await;
    lab.resume_and_reclaim(0, "vole", 1).await;
    let (after, answer) = ask(&lab.client(0), "vole", Method::POST).await;
    assert_eq!((after.count, after.identity, answer.epoch()), (2, before.identity, Some(2)));

    // Of two more lines, the first was both written and synced after the second claim.
    let lines = async || lab.sh("vole", "wc -l </volume/log").await.parse::<u64>().unwrap();
    let at_claim = lines().await;
    until("it writes to its volume again", async || lines().await >= at_claim + 2).await;
    lab.cut_power(0).await;
    retried(async || lab.client(other).wake("vole").await).await;
    assert!(lines().await > at_claim, "a line that was synced after the second claim is lost");
}

/// Adds a host on which the same QEMU gives another version.
async fn add_host_with_another_qemu(lab: &Lab) -> usize {
    let qemu = "/usr/local/bin/qemu-system-x86_64";
    let wrapper = r#"#!/usr/bin/sh
        [ "$1" = --version ] && exec echo QEMU emulator version 99.0.0
        exec /usr/bin/qemu-system-x86_64 "$@""#;
    let script = format!(
        "mount -t tmpfs none /usr/local/bin && echo \"$0\" >{qemu} && chmod +x {qemu} &&
         PATH=/usr/local/bin:$PATH exec \"$@\""
    );
    let prefix = ["unshare", "--map-root-user", "--mount", "sh", "-c", &script, wrapper];
    add_host(lab, |host| host.prefix = prefix.map(String::from).into()).await
}

#[tokio::test]
async fn a_host_that_would_get_memory_from_another_qemu_is_passed_over() {
    let lab = Lab::with_linux(2).await;
    let client = lab.client(0);
    // This one boots, and so has no saved memory to go by.
    lab.create_linux("vole", "--memory-mib 192").await;
    retried(async || client.wake("vole").await).await;
    lab.sh("vole", "echo kept >/dev/shm/file").await;
    for _ in 0..3 {
        add_host_with_another_qemu(&lab).await;
    }
    lab.acquainted().await;
    for name in ["one", "two", "three", "four"] {
        lab.create_linux(name, "").await;
        assert!(lab.owner(name).await < 2);
    }

    let first = lab.name(lab.owner("vole").await);
    client.drain(&first).await.unwrap();
    until_moved(&client, "vole", &first).await;
    retried(async || client.wake("vole").await).await;
    assert_eq!(lab.sh("vole", "cat /dev/shm/file").await, "kept");
}

#[tokio::test]
async fn memory_from_another_qemu_is_kept_as_a_checkpoint_and_the_machine_boots_in_a_new_epoch() {
    let lab = Lab::with_linux(1).await;
    lab.create_linux("vole", "").await;
    lab.sh("vole", "echo disk >file; echo memory >/dev/shm/file").await;
    lab.client(0).suspend("vole").await.unwrap();

    let other = add_host_with_another_qemu(&lab).await;
    lab.kill(0).await;
    retried(async || lab.client(other).wake("vole").await).await;
    assert_eq!(lab.sh("vole", "cat file; ls /dev/shm").await, "disk");
    assert_eq!(lab.client(other).machine("vole").await.unwrap().epoch, 3);
    assert!(lab.log_tail(other, 50).contains("not 99.0"));

    let shown = async |name| {
        let shown = succeeds(&mut lab.cli(&format!("show {name} --json"))).await;
        serde_json::from_str::<serde_json::Value>(&shown).unwrap()["unresumed_checkpoint"].clone()
    };
    assert_eq!(shown("vole").await, "unresumed-2");
    // A new machine loses nothing with its image's snapshot.
    lab.create_linux("mole", "").await;
    retried(async || lab.client(other).wake("mole").await).await;
    assert!(shown("mole").await.is_null());
    // To meet the same memory again keeps nothing more.
    succeeds(&mut lab.cli("restore vole unresumed-2")).await;
    retried(async || lab.client(other).wake("vole").await).await;
    let listed = succeeds(&mut lab.cli("checkpoint ls vole")).await;
    assert_eq!(listed.matches("unresumed-").count(), 1, "{listed}");

    lab.restart(0).await.unwrap();
    lab.acquainted().await;
    succeeds(&mut lab.cli("fork vole pup --checkpoint unresumed-2")).await;
    assert_eq!(lab.sh("pup", "cat /dev/shm/file").await, "memory");
    assert!(succeeds(&mut lab.cli("show pup --json")).await.contains("emulated"));
}

#[tokio::test]
async fn a_host_whose_qemu_has_been_upgraded_reports_memory_from_another_qemu() {
    let lab = Lab::start(0).await;
    let host = add_host_with_another_qemu(&lab).await;
    lab.add_base_image().await;
    lab.create_linux("vole", "--memory-mib 192").await;
    retried(async || lab.client(host).wake("vole").await).await;
    lab.sh("vole", "echo disk >file").await;
    lab.client(host).suspend("vole").await.unwrap();

    let qemu = format!("/proc/{}/root/usr/local/bin/qemu-system-x86_64", lab.pid(host).unwrap());
    let newer = std::fs::read_to_string(&qemu).unwrap().replace("99.0.0", "99.1.0");
    std::fs::write(qemu, newer).unwrap();
    retried(async || lab.client(host).wake("vole").await).await;
    assert!(lab.log_tail(host, 50).contains("saved by QEMU 99.0, not 99.1"));
    assert_eq!(lab.sh("vole", "cat file").await, "disk");
}

#[tokio::test]
async fn a_host_that_starts_while_its_clock_is_slewed_resumes_the_image() {
    const SLEW: &str = "
        #include <sys/syscall.h>
        #include <time.h>
        #include <unistd.h>
        int clock_gettime(clockid_t clock, struct timespec *time) {
            int failed = syscall(SYS_clock_gettime, clock, time);
            if (failed || clock != CLOCK_MONOTONIC) return failed;
            static long first;
            long now = time->tv_sec * 1000000000 + time->tv_nsec;
            if (!first) first = now;
            now += (now - first < 3000000000 ? now - first : 3000000000) / 100;
            time->tv_sec = now / 1000000000, time->tv_nsec = now % 1000000000;
            return 0;
        }";
    let lab = Lab::start(0).await;
    std::fs::write(lab.dir().join("slew.c"), SLEW).unwrap();
    let mut compile = tokio::process::Command::new("cc");
    succeeds(compile.args(["-shared", "-fPIC", "slew.c", "-o", "slew.so"]).current_dir(lab.dir()))
        .await;
    let library = lab.dir().join("slew.so").display().to_string();
    let host = add_host(&lab, |host| host.env.push(("LD_PRELOAD".into(), library))).await;
    lab.add_base_image().await;
    lab.create_linux("vole", "").await;
    retried(async || lab.client(host).wake("vole").await).await;
    let log = lab.log_tail(host, 50);
    assert!(!log.contains("cannot be resumed"), "{log}");
}

#[tokio::test]
async fn a_request_that_woke_a_guest_says_so_even_if_its_server_listens_only_later() {
    let lab = Lab::with_linux(1).await;
    lab.create_linux("vole", "").await;
    let client = lab.client(0);
    // On a very busy computer a round may take longer than a request is held, and so show nothing.
    for port in 8081..8086 {
        let serve = format!(
            "import http.server as h, os, time\nopen('/tmp/{port}', 'w')\n\
             while os.path.exists('/tmp/{port}'): time.sleep(0.1)\n\
             h.test(h.SimpleHTTPRequestHandler, port={port})"
        );
        succeeds(lab.cli("exec vole --detach -- python3 -c").arg(serve)).await;
        lab.sh("vole", &format!("while ! [ -e /tmp/{port} ]; do sleep 0.2; done")).await;
        client.suspend("vole").await.unwrap();

        let let_it_listen = async {
            until("it wakes", async || client.machine("vole").await.unwrap().state == "running")
                .await;
            lab.sh("vole", &format!("rm /tmp/{port}")).await;
        };
        let request = Request::machine(&format!("{port}-vole"), Method::GET, "/");
        let (answer, ()) = tokio::join!(client.send(&request), let_it_listen);
        let answer = answer.unwrap();
        if !answer.is_retryable() {
            return assert!(matches!(answer.wake(), Some(Wake::Warm | Wake::Cold)), "{answer}");
        }
    }
    panic!("it was refused every time");
}

#[tokio::test]
async fn a_request_for_a_stalled_guest_is_refused_in_time_and_never_served() {
    let lab = Lab::with_linux(1).await;
    let client = lab.client(0);
    start_counter(&lab, "vole", "").await;
    let qemus = qemus(&lab, 0);
    // This leaves a kept connection, on which the next request needs no handshake.
    let (before, _) = ask(&client, "vole", Method::POST).await;
    for &qemu in &qemus {
        processes::freeze(qemu).await;
    }
    let request = Request::machine("vole", Method::POST, "/");
    let answer = client.with_timeout(std::time::Duration::from_secs(20)).send(&request).await;
    qemus.iter().for_each(|&qemu| processes::signal(qemu, rustix::process::Signal::CONT));
    for _ in 0..2 {
        assert_eq!(ask(&client, "vole", Method::GET).await.0.count, before.count);
    }
    assert_eq!(error_status(&answer.unwrap()), 503);
}

#[tokio::test]
async fn a_request_that_waits_for_a_slow_boot_is_refused_in_time_and_the_boot_goes_on() {
    let lab = Lab::with_linux(1).await;
    let client = lab.client(0).with_timeout(std::time::Duration::from_secs(20));
    lab.create_linux("vole", "--memory-mib 300").await;
    let request = Request::machine("vole", Method::POST, "/");
    let stall = async {
        until("it is booting", async || !qemus(&lab, 0).is_empty()).await;
        let qemu = qemus(&lab, 0)[0];
        processes::freeze(qemu).await;
        qemu
    };
    let (answer, qemu) = tokio::join!(client.send(&request), stall);
    processes::signal(qemu, rustix::process::Signal::CONT);
    assert_eq!(error_status(&answer.unwrap()), 503);
    retried(async || client.wake("vole").await).await;
    assert!(qemus(&lab, 0).contains(&qemu));
}

#[tokio::test]
async fn a_guest_that_panics_fills_its_disk_or_talks_nonsense_harms_only_itself() {
    let lab = Lab::with_linux(1).await;
    let client = lab.client(0);
    start_counter(&lab, "neighbour", "").await;
    let (before, _) = ask(&client, "neighbour", Method::POST).await;
    lab.create_linux("vole", "").await;

    let fill = "fallocate --length 10G full; head -c 100M /dev/zero 2>&1 >more; sync; rm full more";
    assert!(lab.sh("vole", fill).await.contains("No space left on device"));

    serve(&lab, "vole", include_str!("hostile.py")).await;
    let answer = client.send(&Request::machine("vole", Method::POST, "/")).await.unwrap();
    assert_eq!(error_status(&answer), 502);
    client.suspend("vole").await.unwrap();
    assert_eq!(client.machine("vole").await.unwrap().epoch, 1);

    lab.sh("vole", "touch /dev/shm/after-the-sleep").await;
    let mut panic = lab.cli("exec vole -- sudo sh -c");
    assert!(!panic.arg("echo c >/proc/sysrq-trigger").output().await.unwrap().status.success());
    until("it has gone back", async || client.machine("vole").await.unwrap().epoch > 1).await;
    assert!(lab.log_tail(0, 50).contains("Kernel panic"));
    retried(async || client.wake("vole").await).await;
    assert_eq!(lab.sh("vole", "ls /dev/shm").await, "");

    let (after, answer) = ask(&client, "neighbour", Method::POST).await;
    assert_eq!((after.count, after.identity, answer.epoch()), (2, before.identity, Some(1)));
}

#[tokio::test]
async fn a_guest_that_cannot_pause_is_refused_every_save_and_carries_on_or_is_rebooted() {
    let lab = Lab::with_linux(1).await;
    let client = lab.client(0).with_timeout(TEST_TIMEOUT);
    start_counter(&lab, "vole", "").await;
    lab.sh("vole", "echo disk >file; sync; touch /dev/shm/memory").await;
    let (before, _) = ask(&client, "vole", Method::POST).await;
    let stopped = qemus(&lab, 0);
    for &qemu in &stopped {
        processes::freeze(qemu).await;
    }
    assert_eq!(refusal(client.flush("vole").await), 503);
    assert_eq!(refusal(client.checkpoint("vole").await), 503);
    stopped.iter().for_each(|&qemu| processes::signal(qemu, Signal::CONT));
    assert_eq!(ask(&client, "vole", Method::POST).await.0.count, before.count + 1);
    retried(async || client.suspend("vole").await).await;
    let (after, answer) = ask(&client, "vole", Method::POST).await;
    assert_eq!((after.count, answer.epoch()), (before.count + 2, Some(1)));

    lab.sh("vole", "echo more >>file; sync").await;
    let stopped = qemus(&lab, 0);
    stopped.iter().for_each(|&qemu| processes::signal(qemu, Signal::STOP));
    succeeds(&mut lab.cli("reboot vole --force")).await;
    for spare in stopped.into_iter().filter(|&qemu| processes::is_alive(qemu)) {
        processes::signal(spare, Signal::CONT);
    }
    retried(async || client.wake("vole").await).await;
    assert_eq!(lab.sh("vole", "cat file; ls /dev/shm").await, "disk\nmore");
}

#[tokio::test]
async fn a_host_that_is_told_to_use_kvm_and_has_none_says_so_and_is_given_no_linux_machine() {
    let lab = Lab::start(0).await;
    let script = "[ ! -e /dev/kvm ] || mount --bind /dev/null /dev/kvm && exec \"$@\"";
    let prefix = ["unshare", "--map-root-user", "--mount", "sh", "-c", script, "-"];
    let bare = add_host(&lab, |host| {
        host.prefix = prefix.map(String::from).into();
        host.env.push(("ROOST_ACCEL".into(), "kvm".into()));
    })
    .await;
    lab.add_base_image().await;
    assert!(fails(&mut lab.cli("create vole --image base")).await.contains("no host can run"));
    assert!(lab.log_tail(bare, 20).contains("/dev/kvm is of no use"));
}

#[tokio::test]
async fn a_host_without_kvm_emulates_nothing_unless_it_is_told_to() {
    let lab = Lab::start(0).await;
    let script =
        "unset ROOST_ACCEL; [ ! -e /dev/kvm ] || mount --bind /dev/null /dev/kvm && exec \"$@\"";
    let prefix = ["unshare", "--map-root-user", "--mount", "sh", "-c", script, "-"];
    let bare = add_host(&lab, |host| host.prefix = prefix.map(String::from).into()).await;
    lab.add_base_image().await;
    assert!(fails(&mut lab.cli("create vole --image base")).await.contains("--accel auto"));
    assert!(lab.log_tail(bare, 20).contains("KVM does not work on this host"));
}

#[tokio::test]
async fn when_memory_runs_out_the_kernel_would_kill_any_guest_before_its_host() {
    let lab = Lab::with_linux(1).await;
    lab.create_linux("vole", "--idle-timeout-ms 0").await;
    lab.sh("vole", "true").await;
    lab.client(0).create(&sleepless("probe")).await.unwrap();
    lab.client(0).count("probe").await.unwrap();
    let host = lab.pid(0).unwrap();
    let adjustment = |pid| std::fs::read_to_string(format!("/proc/{pid}/oom_score_adj"));
    assert_eq!(adjustment(host).unwrap(), adjustment(std::process::id()).unwrap());
    let name = |pid| std::fs::read_to_string(format!("/proc/{pid}/comm")).unwrap_or_default();
    let probes =
        Vec::from_iter(children(host).into_iter().filter(|&it| name(it) == "roost-probe\n"));
    for guests in [probes, qemus(&lab, 0)] {
        let found = Vec::from_iter(guests.into_iter().flat_map(adjustment));
        assert!(!found.is_empty() && found.iter().all(|it| it == "1000\n"), "{found:?}");
    }
}

/// What the threads of a process are waiting for in the kernel.
fn waits(pid: u32) -> Vec<String> {
    let threads = std::fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    threads.flat_map(|it| std::fs::read_to_string(it.path().join("wchan"))).collect()
}

/// Aborts a FUSE connection if the test fails, so that no process is left behind.
struct Connection(std::path::PathBuf);

impl Drop for Connection {
    fn drop(&mut self) {
        // Otherwise it is gone, and another test's may have its number.
        if !std::thread::panicking() {
            return;
        }
        let abort = r#"mount -t fusectl none /sys/fs/fuse/connections; echo 1 >"$0""#;
        let mut unshare = std::process::Command::new("unshare");
        let _ = unshare.args(["--mount", "sh", "-c", abort]).arg(&self.0).output();
    }
}

impl Connection {
    fn of(qemu: u32) -> Option<Self> {
        let mounts = std::fs::read_to_string(format!("/proc/{qemu}/mountinfo")).ok()?;
        let device = mounts.lines().find(|line| line.contains(" /machine "))?.split(' ').nth(2)?;
        Some(Self(format!("/sys/fs/fuse/connections/{}/abort", device.strip_prefix("0:")?).into()))
    }
}

#[tokio::test]
async fn a_host_that_is_killed_while_it_waits_for_its_own_guests_page_exits() {
    let lab = Lab::with_linux(1).await;
    lab.create_linux("vole", "--memory-mib 320").await;
    retried(async || lab.client(0).wake("vole").await).await;
    retried(async || lab.client(0).suspend("vole").await).await;
    lab.replace_every_host().await;
    let host = lab.running()[0];
    let (pid, client) = (lab.pid(host).unwrap(), lab.client(host));

    // Reads are let through a few at a time, until one is for the page that the host writes.
    let mut hold = lab.tap.hold_reads("machines/vole/");
    let waits_for_itself = async {
        loop {
            hold.caught_one().await;
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
            if waits(pid).iter().any(|it| it == "request_wait_answer") {
                break;
            }
            std::mem::replace(&mut hold, lab.tap.hold_reads("machines/vole/")).release().await;
        }
    };
    tokio::select! {
        () = waits_for_itself => {}
        _ = retried(async || client.wake("vole").await) => panic!("it never had to wait"),
    }
    let guests = qemus(&lab, host);
    let _connections = Vec::from_iter(guests.iter().copied().flat_map(Connection::of));
    processes::signal(pid, rustix::process::Signal::KILL);
    let has_ended = |pid| !processes::is_alive(pid) && waits(pid).len() <= 1;
    until("they have ended", async || has_ended(pid) && guests.iter().copied().all(has_ended))
        .await;
}

#[tokio::test]
async fn a_connect_that_cannot_wake_a_paused_sandbox_gives_it_no_timeout_that_kills() {
    let lab = Lab::with_linux(1).await;
    let client = lab.client(0).with_timeout(TEST_TIMEOUT);
    let new = post("/v2/sandboxes").json(&json!({"templateID": "base", "autoPause": false}));
    let made: Value = client.call_json(&new).await.unwrap();
    let path = format!("/sandboxes/{}", made["sandboxID"].as_str().unwrap());
    let pause = post(format!("{path}/pause")).json(&json!({}));
    until("it is paused", async || client.send(&pause).await.unwrap().status == 409).await;
    lab.terminate(0, TEST_TIMEOUT).await.unwrap();

    // Its next owner has an empty cache, and can read nothing of its image.
    let _hold = lab.tap.hold_reads("images/");
    let client = lab.client(add_host(&lab, |_| {}).await).with_timeout(TEST_TIMEOUT);
    let connect = post(format!("{path}/connect")).json(&json!({"timeout": u32::MAX}));
    let hasty = client.clone().with_timeout(std::time::Duration::from_secs(3));
    assert!(hasty.call(&connect).await.is_err());
    let show = get(&path);
    let shown: Value = retried(async || client.call_json(&show).await).await;
    assert!(shown["endAt"].as_str().unwrap() < "2100", "{shown}");
}

/// L1056. Each host is shown a file in place of `/proc/meminfo`.
#[tokio::test]
async fn a_host_that_runs_short_of_memory_moves_a_running_guest_to_one_that_has_room() {
    let (lab, folder) = (Lab::start(0).await, tempfile::tempdir().unwrap());
    let leave = |file: &str, mib: u64| {
        let kib = mib << 10;
        let text =
            format!("MemTotal: 16777216 kB\nMemAvailable: {kib} kB\nMapped: 0 kB\nShmem: 0 kB\n");
        std::fs::write(folder.path().join(file), text).unwrap();
    };
    let add = async |file: &str| {
        leave(file, 8000);
        let path = folder.path().join(file).display().to_string();
        let script = "mount --bind \"$0\" /proc/meminfo && exec \"$@\"";
        let prefix = ["unshare", "--map-root-user", "--mount", "sh", "-c", script, &path];
        add_host(&lab, |host| host.prefix = prefix.map(String::from).into()).await
    };
    let client = lab.client(add("short").await);
    lab.add_base_image().await;
    start_counter(&lab, "vole", "--idle-timeout-ms 0").await;
    let (before, _) = ask(&client, "vole", Method::POST).await;
    let from = client.machine("vole").await.unwrap().host.unwrap();
    add("roomy").await;
    leave("short", 500);
    until_moved(&client, "vole", &from).await;
    let (after, _) = ask(&client, "vole", Method::POST).await;
    assert_eq!((after.count, after.identity), (before.count + 1, before.identity));
}

/// P1270.
#[tokio::test]
async fn a_wake_that_is_in_no_log_outlives_the_crash_of_a_lone_host() {
    let lab = Lab::with_linux(1).await;
    lab.create_linux("vole", "").await;
    lab.client(0).call(&update("vole", json!({"idle_timeout_ms": 0}))).await.unwrap();
    lab.sh("vole", "true").await;
    retried(async || lab.client(0).suspend("vole").await).await;
    let _never_released = lab.tap.hold_writes("machines/vole/", Stage::Request);
    lab.sh("vole", "true").await;
    lab.kill(0).await;
    lab.tap.stop_catching();
    lab.restart(0).await.unwrap();
    let runs = async || lab.client(0).machine("vole").await.is_ok_and(|it| it.state == "running");
    until("it runs again", runs).await;
}

/// H1059.
#[tokio::test]
async fn an_exit_saves_a_guest_whose_qemu_was_left_stopped() {
    let lab = Lab::with_linux(1).await;
    lab.create_linux("vole", "").await;
    lab.sh("vole", "touch /dev/shm/memory").await;
    for qemu in qemus(&lab, 0) {
        processes::freeze(qemu).await;
    }
    assert!(lab.terminate(0, 2 * TEST_TIMEOUT).await.unwrap().success());
    lab.restart(0).await.unwrap();
    retried(async || lab.client(0).wake("vole").await).await;
    assert_eq!(lab.sh("vole", "ls /dev/shm").await, "memory");
}
