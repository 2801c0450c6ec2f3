//! Guests as processes: how they begin, what they hold, and how they end.

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

use roost_driver::{Driver, GuestError, Launch, ProbeDriver};
use roost_types::Settings;
use rustix::process::{Pid, Signal};

use crate::client::{Client, read, write};
use crate::rig::{Machine, stays_pending, until};

/// Set in a run of this binary that is to be a host for a test to kill.
pub const BE_A_HOST: &str = "ROOST_TEST_BE_A_HOST";
const NOBODY: u32 = 65_534;

fn signal(pid: u32, signal: Signal) {
    let pid = Pid::from_raw(pid as i32).expect("a process id");
    rustix::process::kill_process(pid, signal).expect("a signal");
}

/// A zombie exists too.
fn exists(pid: u32) -> bool {
    Path::new(&format!("/proc/{pid}")).exists()
}

/// A process's state, parent and group.
fn stat(pid: u32) -> Option<(char, u32, u32)> {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let mut fields = stat.rsplit_once(") ")?.1.split(' ');
    Some((fields.next()?.parse().ok()?, fields.next()?.parse().ok()?, fields.next()?.parse().ok()?))
}

/// A zygote leads the group of its guests.
fn zygote_of(guest: u32) -> u32 {
    stat(guest).expect("a process").2
}

fn group(zygote: u32) -> Vec<u32> {
    let entries = std::fs::read_dir("/proc").expect("/proc");
    let pids = entries.filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok());
    pids.filter(|&pid| stat(pid).is_some_and(|(_, _, group)| group == zygote)).collect()
}

async fn stop(pid: u32) {
    signal(pid, Signal::STOP);
    until(|| stat(pid).is_some_and(|(state, ..)| state == 'T')).await;
}

/// Sleeps and wakes a machine, prints its guest's id, and waits for standard input to close.
pub async fn be_a_host() {
    // As if inherited: a copy made this way is not closed on exec.
    let _leaked = rustix::io::dup(std::fs::File::open("/proc/version").expect("a file"));
    let mut machine = Machine::new(256).await;
    let (guest, mut client) = machine.wake().await;
    client.work(Vec::new(), vec![write(100, 20, 1)]).await;
    let before = client.work(vec![read(90, 40)], Vec::new()).await;
    assert_eq!(machine.sleep(guest).await, 21);
    machine.go_cold();
    let (_guest, mut client) = machine.wake().await;
    let after = client.work(vec![read(90, 40)], Vec::new()).await;
    assert_eq!((after.digest, after.counter), (before.digest, 3));
    println!("{}", after.pid);
    std::io::stdin().lines().next();
}

pub async fn an_unprivileged_host_runs_guests_that_inherit_nothing_and_die_with_it() {
    let mut host = Command::new("/proc/self/exe");
    host.env(BE_A_HOST, "1").env("ROOST_CLUSTER_KEY", "a secret");
    if rustix::process::geteuid().is_root() {
        host.uid(NOBODY).gid(NOBODY);
    }
    let mut host = host.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().expect("a host");
    let line = BufReader::new(host.stdout.take().expect("a pipe")).lines().next();
    let guest: u32 = line.and_then(|line| line.ok()?.parse().ok()).expect("the guest's id");
    let zygote = zygote_of(guest);

    assert_eq!(stat(guest).expect("a guest").1, host.id());
    assert_eq!(std::fs::read(format!("/proc/{guest}/environ")).expect("an environment"), b"");
    assert_eq!(std::fs::read_dir(format!("/proc/{guest}/task")).expect("threads").count(), 1);
    let descriptors = std::fs::read_dir(format!("/proc/{guest}/fd")).expect("descriptors");
    let targets = descriptors.filter_map(|entry| entry.ok()?.path().read_link().ok());
    let mut kinds: Vec<_> = targets
        .map(|target| target.to_string_lossy().replace(|c: char| c.is_ascii_digit(), ""))
        .collect();
    kinds.sort();
    // Its own userfaultfd is what keeps it from reading zeros once the host's has closed.
    let own = ["anon_inode:[eventpoll]", "anon_inode:[userfaultfd]", "socket:[]", "socket:[]"];
    assert_eq!(kinds, [&["/dev/null"; 3][..], &own].concat());

    // Stopped, they cannot see their sockets close. Nor is their group sent SIGHUP on losing its
    // parent, while it has this member, whose parent lives.
    let mut anchor = Command::new("cat");
    let anchor = anchor.process_group(zygote as i32).stdin(Stdio::piped()).spawn();
    stop(guest).await;
    stop(zygote).await;
    host.kill().expect("a kill");
    host.wait().expect("an exit");
    let is_dead = |pid| stat(pid).is_none_or(|(state, ..)| state == 'Z');
    until(|| is_dead(guest) && is_dead(zygote)).await;
    anchor.and_then(|mut anchor| anchor.wait()).expect("an exit");
}

pub async fn a_guest_outlives_the_thread_and_the_driver_that_started_it() {
    let runtime = tokio::runtime::Handle::current();
    let thread = std::thread::spawn(move || {
        runtime.block_on(async { Machine::new(256).await.wake().await })
    });
    let (guest, mut client) = thread.join().expect("a guest");
    stays_pending(guest.exited()).await;
    let pid = client.status().await.pid;
    let zygote = zygote_of(pid);
    guest.kill().await;
    assert!(!exists(pid));
    until(|| !exists(zygote)).await;
}

pub async fn a_guest_killed_from_outside_is_noticed_and_never_captured() {
    let machine = Machine::new(256).await;
    let (guest, mut client) = machine.wake().await;
    let pid = client.status().await.pid;
    signal(pid, Signal::KILL);
    guest.exited().await;
    assert!(!exists(pid));
    assert_eq!(guest.capture().await, Err(GuestError::Gone));
    assert_eq!(guest.resume().await, Err(GuestError::Gone));
    assert_eq!(guest.connect(None).await.err(), Some(GuestError::Gone));
    guest.kill().await;
}

pub async fn a_guest_that_dies_during_a_capture_never_yields_half_of_one() {
    let mut machine = Machine::new(1 << 20).await;
    machine.sleep(machine.wake().await.0).await;
    for step in 0..30 {
        machine.go_cold();
        let (guest, mut client) = machine.wake().await;
        // The one written page lies behind many that were read. So the scan is slow to reach it,
        // and a killed guest is slow to become a zombie after it has let go of its memory.
        for page in (1000..600_000).step_by(1000) {
            client.send("HEAD", &format!("/memory/{page}"), Vec::new()).await;
        }
        client.send("PUT", "/memory/600000", vec![1; 4096]).await;
        let pid = client.status().await.pid;
        let killer = std::thread::spawn(move || {
            std::thread::sleep(Duration::from_micros(100 * step));
            signal(pid, Signal::KILL);
        });
        match guest.capture().await {
            Ok(_) => assert_eq!(machine.memory.unsaved_pages(), 1),
            Err(error) => assert_eq!(error, GuestError::Gone),
        }
        killer.join().expect("a kill");
        guest.exited().await;
    }
}

pub async fn a_stopped_guest_can_be_killed_or_captured_later() {
    let mut machine = Machine::new(256).await;
    let (guest, mut client) = machine.wake().await;
    let pid = client.work(Vec::new(), vec![write(20, 4, 1)]).await.pid;
    stop(pid).await;
    stays_pending(guest.capture()).await;
    stays_pending(guest.capture()).await;
    signal(pid, Signal::CONT);
    client.work(Vec::new(), vec![write(30, 4, 1)]).await;
    assert_eq!(machine.memory.unsaved_pages(), 0, "a dropped capture writes nothing later");
    assert_eq!(machine.save(&*guest).await, 9);

    guest.resume().await.expect("a resume");
    stop(pid).await;
    let (captured, ()) = tokio::join!(guest.capture(), guest.kill());
    assert_eq!(captured, Err(GuestError::Gone));
    assert!(!exists(pid));
}

pub async fn dropped_starts_and_guests_leave_no_process() {
    let machine = Machine::new(256).await;
    let (guest, mut client) = machine.wake().await;
    let zygote = zygote_of(client.status().await.pid);
    for _ in 0..50 {
        let _ = futures::poll!(machine.driver.start(machine.launch()));
    }
    // The zygote takes orders in turn, so it has now made all of those.
    drop((guest, machine.wake().await));
    until(|| group(zygote) == [zygote]).await;
}

pub async fn pooled_guests_run_one_machine_each_and_are_replaced_when_taken_or_killed() {
    let mut machine = Machine::new(256).await;
    machine.driver = Arc::new(ProbeDriver::new().await.expect("a driver").with_warm_pool(3));
    let (guest, mut client) = machine.wake().await;
    let zygote = zygote_of(client.status().await.pid);
    machine.sleep(guest).await;
    let pooled = || Vec::from_iter(group(zygote).into_iter().filter(|&pid| pid != zygote));
    // A guest makes its epoll once it has announced itself. One killed sooner is the zygote's
    // fault.
    let is_ready = |pid| {
        let descriptors = std::fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten();
        let mut targets = descriptors.filter_map(|entry| entry.ok()?.path().read_link().ok());
        targets.any(|target| target.as_os_str() == "anon_inode:[eventpoll]")
    };
    let mut have_run = BTreeSet::new();
    for round in 1..=12 {
        until(|| pooled().len() == 3 && pooled().into_iter().all(is_ready)).await;
        let before = pooled();
        assert!(before.iter().all(|pid| !have_run.contains(pid)));
        if round % 4 == 0 {
            before.iter().for_each(|&pid| signal(pid, Signal::KILL));
            until(|| before.iter().all(|&pid| stat(pid).is_none_or(|it| it.0 == 'Z'))).await;
        }
        let (guest, mut client) = machine.wake().await;
        let answer = client.work(Vec::new(), vec![write(20, 4, round)]).await;
        assert_eq!(answer.counter, round);
        have_run.insert(answer.pid);
        machine.sleep(guest).await;
        assert!(!exists(answer.pid));
    }
    drop(machine);
    until(|| group(zygote).is_empty()).await;
}

pub async fn the_zygote_is_replaced_when_killed_or_stopped() {
    let machine = Machine::new(256).await;
    let mut guests = vec![machine.wake().await];
    for harm in [Signal::KILL, Signal::STOP] {
        let (_, newest) = guests.last_mut().expect("a guest");
        let zygote = zygote_of(newest.status().await.pid);
        signal(zygote, harm);
        until(|| stat(zygote).is_none_or(|(state, ..)| "TZ".contains(state))).await;
        guests.extend(futures::future::join_all((0..5).map(|_| machine.wake())).await);
        until(|| !exists(zygote)).await;
    }
    for (guest, _) in guests {
        assert_eq!(Client::to(&*guest).await.status().await.counter, 0);
    }
}

pub async fn what_cannot_be_run_is_refused() {
    let machine = Machine::new(256).await;
    let settings = Settings { image: "base".parse().expect("a name"), ..Settings::default() };
    let resume = Some(vec![200, 1, 2].into());
    for launch in [Launch { settings, ..machine.launch() }, Launch { resume, ..machine.launch() }] {
        let refusal = machine.driver.start(launch).await.err();
        assert!(matches!(refusal, Some(GuestError::Unsupported(_))), "{refusal:?}");
    }
    let (guest, _client) = machine.wake().await;
    assert_eq!(guest.connect(Some(22)).await.err(), Some(GuestError::NoSuchPort(22)));
}

pub async fn a_kernel_that_refuses_is_reported_at_once() {
    let binary = std::env::current_exe().expect("a path");
    let mut host = Command::new("sh");
    host.args(["-c", r#"ulimit -v 16000000 && exec "$0""#]).arg(binary).env(BE_A_HOST, "1");
    let complaint = String::from_utf8(host.output().expect("a run").stderr).expect("text");
    assert!(complaint.contains("Unsupported") && complaint.contains("ulimit -v"), "{complaint}");
}
