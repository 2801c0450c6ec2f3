//! Guests: when they resume and when they boot, and what happens when they die or hang.

use std::fs;

use rustix::process::{Pid, kill_process};

use crate::harness::*;

/// A machine with memory saved by a suspend, and awake again.
async fn saved_and_awake() -> (Lab, String) {
    let lab = Lab::start(2).await;
    let client = lab.client(0);
    client.make_with_volume("vole", "data").await;
    client.fill("vole", Volume, 0..4, 1).await;
    let boot_id = client.mark("vole", 1).await.boot_id;
    client.suspend("vole").await.unwrap();
    client.wake("vole").await.unwrap();
    (lab, boot_id)
}

#[tokio::test]
async fn after_a_crash_memory_is_resumed_if_the_disks_have_not_changed() {
    let (lab, boot_id) = saved_and_awake().await;
    lab.client(0).fill("vole", Memory, MARKED, 2).await;
    lab.client(0).flush("vole").await.unwrap();

    let survivor = lab.destroy_owner("vole").await;
    let (status, answer) = retried(async || survivor.status("vole").await).await;
    assert_eq!((status.boot_id, answer.wake()), (boot_id, Some(Wake::Cold)));
    survivor.check_mark("vole", 1).await;
}

#[tokio::test]
async fn a_crash_after_a_flush_boots() {
    let (lab, boot_id) = saved_and_awake().await;
    lab.client(0).fill("vole", Disk, 0..4, 2).await;
    lab.client(0).flush("vole").await.unwrap();

    let survivor = lab.destroy_owner("vole").await;
    check_booted(&survivor, &boot_id).await;
    survivor.check("vole", Disk, 0..4, Some(2)).await;
}

#[tokio::test]
async fn a_crash_after_a_volume_write_boots() {
    let (lab, boot_id) = saved_and_awake().await;
    lab.client(0).fill("vole", Volume, 0..4, 2).await;

    let survivor = lab.destroy_owner("vole").await;
    check_booted(&survivor, &boot_id).await;
    survivor.check("vole", Volume, 0..4, Some(2)).await;
}

async fn check_booted(client: &Client, old_boot_id: &str) {
    let (status, answer) = retried(async || client.status("vole").await).await;
    assert_eq!((answer.wake(), status.counter), (Some(Wake::Boot), 0));
    assert_ne!(status.boot_id, old_boot_id);
    client.check("vole", Memory, MARKED, None).await;
}

#[tokio::test]
async fn a_killed_guest_loses_its_memory_and_keeps_its_disk_under_a_higher_epoch() {
    let (lab, boot_id) = saved_and_awake().await;
    let client = lab.client(0);
    let pid = client.fill("vole", Memory, MARKED, 2).await.pid;
    let epoch = client.machine("vole").await.unwrap().epoch;
    processes::signal(pid, Signal::KILL);

    // The disks are still the ones that the memory was saved with.
    let (status, answer) = retried(async || client.status("vole").await).await;
    assert_eq!(status.boot_id, boot_id);
    assert!(answer.epoch() > Some(epoch));
    client.check_mark("vole", 1).await;
    assert!(!processes::exists(pid));

    processes::signal(client.fill("vole", Disk, 0..4, 2).await.pid, Signal::KILL);
    check_booted(&client, &boot_id).await;
    client.check("vole", Disk, 0..4, Some(2)).await;
    lab.converged(1).await;
}

async fn hang(client: &Client) -> u32 {
    let pid = client.mark("vole", 2).await.pid;
    processes::freeze(pid).await;
    pid
}

#[tokio::test]
async fn a_hung_guest_can_be_restored_and_deleted_with_a_request_stuck_in_it() {
    let (lab, _) = saved_and_awake().await;
    let client = lab.client(0);
    let checkpoint = client.checkpoint("vole").await.unwrap();

    let pid = hang(&client).await;
    let (_, restored) = tokio::join!(client.status("vole"), client.restore("vole", &checkpoint));
    restored.unwrap();
    assert!(!processes::exists(pid));
    client.check_mark("vole", 1).await;

    let pid = hang(&client).await;
    let (stuck, deleted) = tokio::join!(client.count("vole"), client.delete("vole"));
    deleted.unwrap();
    assert!(matches!(refusal(stuck), 404 | 502 | 503));
    assert!(!processes::exists(pid));
}

#[tokio::test]
async fn a_guest_descends_from_its_host_and_has_none_of_its_secrets_or_files() {
    let lab = Lab::start(1).await;
    lab.client(0).make("vole").await;
    let pid = lab.client(0).mark("vole", 1).await.pid;
    let host = lab.pid(0).unwrap();
    assert!(processes::descends_from(pid, host));

    let given = ["environ", "cmdline"].map(|file| fs::read(format!("/proc/{pid}/{file}")).unwrap());
    let given = String::from_utf8_lossy(&given.concat()).into_owned();
    let spec = lab.spec();
    for secret in [&spec.token, &spec.cluster_key, &spec.secret_access_key] {
        assert!(!given.contains(secret));
        assert!(!fs::read_to_string(lab.log_path(0)).unwrap().contains(secret));
    }

    let network =
        ["tcp", "udp"].map(|kind| fs::read_to_string(format!("/proc/net/{kind}")).unwrap());
    let inodes: Vec<_> = network
        .iter()
        .flat_map(|table| table.lines())
        .filter_map(|line| line.split_whitespace().nth(9))
        .collect();
    for descriptor in fs::read_dir(format!("/proc/{pid}/fd")).unwrap() {
        let Ok(target) = fs::read_link(descriptor.unwrap().path()) else { continue };
        assert!(!target.starts_with(lab.cache_dir(0)), "the guest holds {target:?}");
        let is_this = |inode: &&str| target.as_os_str() == format!("socket:[{inode}]").as_str();
        assert!(!inodes.iter().any(is_this), "the guest holds a network socket");
    }
}

#[tokio::test]
async fn a_probe_refuses_pages_out_of_range_and_does_nothing() {
    let lab = Lab::start(1).await;
    let client = lab.client(0);
    client.make("vole").await;
    let good = json!({"space": "memory", "page": 16, "count": 1, "seed": 1});
    let bad = json!({"space": "disk", "page": 16384, "count": 1, "seed": 1});
    let put = |path: &str, bytes| Request::machine("vole", Method::PUT, path).body(vec![1; bytes]);
    for request in [
        put("/memory/15", 4096),
        put("/memory/16383", 8192),
        put("/memory/16", 100),
        put("/volume/0", 4096),
        Request::machine("vole", Method::GET, "/disk/16384"),
        Request::machine("vole", Method::POST, "/work").json(&json!({"write": [good, bad]})),
    ] {
        let answer = client.send(&request).await.unwrap();
        assert_eq!((answer.status.as_u16(), answer.error_code()), (400, None), "{}", request.path);
    }
    assert_eq!(client.status("vole").await.unwrap().0.counter, 0);
    client.check("vole", Memory, 16..17, None).await;
    client.check("vole", Memory, 16383..16384, None).await;
}

#[tokio::test]
async fn a_request_that_was_given_up_before_a_stalled_guest_read_it_has_no_effect() {
    let lab = Lab::start(2).await;
    lab.client(0).make("vole").await;
    let (before, _) = lab.client(0).count("vole").await.unwrap();
    processes::freeze(before.pid).await;
    for host in lab.clients() {
        let impatient = host.with_timeout(std::time::Duration::from_secs(1));
        assert!(impatient.count("vole").await.is_err());
    }
    for host in lab.clients() {
        let held = async || host.metrics().await.unwrap().sum("roost_requests_held", "");
        // The gauge is set once a second, so the first reading may be from before the requests.
        tokio::time::sleep(std::time::Duration::from_secs(2)).await;
        until("the hosts have let the requests go", async || held().await == Some(0.0)).await;
    }
    processes::signal(before.pid, Signal::CONT);
    for _ in 0..2 {
        assert_eq!(lab.client(0).status("vole").await.unwrap().0.counter, before.counter);
    }
}

#[tokio::test]
async fn a_request_that_a_stalled_guest_has_not_read_by_its_deadline_is_refused_and_has_no_effect()
{
    let lab = Lab::start(2).await;
    lab.client(0).make("vole").await;
    let (before, _) = lab.client(0).count("vole").await.unwrap();
    processes::freeze(before.pid).await;
    let count = async |host: Client| refusal(host.with_timeout(TEST_TIMEOUT).count("vole").await);
    for status in futures::future::join_all(lab.clients().into_iter().map(count)).await {
        assert!(matches!(status, 502 | 503));
    }
    processes::signal(before.pid, Signal::CONT);
    for _ in 0..2 {
        let (after, _) = lab.client(0).status("vole").await.unwrap();
        assert_eq!((after.pid, after.counter), (before.pid, before.counter));
    }
}

/// A wake takes a spare and has another made, so the blow finds processes at every stage of their
/// making.
#[tokio::test]
async fn children_that_are_killed_in_the_middle_of_a_wake_cost_no_saved_state() {
    let lab = Lab::start(1).await;
    let client = lab.client(0);
    client.make("vole").await;
    client.mark("vole", 1).await;
    let threads = format!("/proc/{}/task", lab.pid(0).unwrap());
    let kill_most_children = move || {
        std::thread::sleep(std::time::Duration::from_micros(rand::random_range(0..3000)));
        let threads = fs::read_dir(&threads).unwrap().flatten();
        let lists = threads.filter_map(|it| fs::read_to_string(it.path().join("children")).ok());
        for child in lists.collect::<String>().split_whitespace().filter(|_| rand::random_bool(0.8))
        {
            // It may have gone since it was listed.
            let _ = kill_process(Pid::from_raw(child.parse().unwrap()).unwrap(), Signal::KILL);
        }
    };
    for _ in 0..20 {
        retried(async || client.suspend("vole").await).await;
        let blow = tokio::task::spawn_blocking(kill_most_children.clone());
        assert_eq!(retried(async || client.status("vole").await).await.0.counter, 1);
        blow.await.unwrap();
    }
    retried(async || client.suspend("vole").await).await;
    retried(async || client.wake("vole").await).await;
    client.check_mark("vole", 1).await;
}

#[tokio::test]
async fn a_request_that_waits_for_a_port_does_not_undo_a_later_suspend() {
    let lab = Lab::start(1).await;
    let client = lab.client(0).with_timeout(TEST_TIMEOUT);
    client.create(&sleepless("vole")).await.unwrap();
    // A probe listens on no numbered port, so this is tried until its deadline.
    let request = Request::machine("81-vole", Method::GET, "/");
    let (answer, ()) = tokio::join!(client.send(&request), async {
        lab.await_keeps_running("vole").await;
        client.suspend("vole").await.unwrap();
    });
    assert_eq!(error_status(&answer.unwrap()), 503);
    assert_eq!(client.machine("vole").await.unwrap().state, "asleep");
}
