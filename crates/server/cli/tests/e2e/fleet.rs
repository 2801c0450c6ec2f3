//! A bucket's prefix belongs to one fleet: who is refused, and how its key is replaced.

use std::time::Duration;

use futures::future::join_all;
use roost_store::{Backend, Condition, Part, S3Backend};
use tokio::process::Command;

use crate::harness::processes::{fails, roost, succeeds};
use crate::harness::*;

const RECORD: &str = "fleet.json";
const NEW_KEY: &str = "a new key, of thirty-two characters or more";

/// The fleet record, from the store itself.
pub async fn record(lab: &Lab) -> Value {
    serde_json::from_slice(&lab.store.get(RECORD, Part::Whole).await.unwrap().bytes).unwrap()
}

/// Starts a host that must exit with an error, and gives what it said.
pub async fn refused(lab: &Lab, host: HostSpec) -> String {
    let index = lab.host_count();
    assert!(lab.add_host(host).await.is_err(), "the host joined, and reports that it is healthy");
    assert_eq!(lab.exit_status(index).and_then(|status| status.code()), Some(1));
    lab.log_tail(index, 1)
}

fn with_keys(key: &str, also: &str) -> HostSpec {
    let mut host = HostSpec::default();
    host.process.env.push(("ROOST_CLUSTER_KEY".into(), key.into()));
    host.process.env.push(("ROOST_CLUSTER_KEY_ALSO".into(), also.into()));
    host
}

/// `roost` with these words, and the environment of a host that has `key`.
pub fn tool(lab: &Lab, words: &str, key: &str) -> Command {
    let ((endpoint, url), spec) = (lab.bucket_location(), lab.spec());
    let mut command = roost(lab.dir(), words);
    command.envs([
        ("ROOST_BUCKET", &*url),
        ("ROOST_BUCKET_ENDPOINT", &endpoint),
        ("ROOST_TOKEN", &spec.token),
        ("ROOST_CLUSTER_KEY", key),
        ("AWS_ACCESS_KEY_ID", &spec.access_key_id),
        ("AWS_SECRET_ACCESS_KEY", &spec.secret_access_key),
    ]);
    command
}

fn writes(lab: &Lab) -> Vec<String> {
    let calls = lab.tap.take_calls("").into_iter();
    calls.filter(|call| call.method != Method::GET).map(|call| call.key).collect()
}

async fn stop_every_host(lab: &Lab) {
    for host in lab.running() {
        assert!(lab.terminate(host, TEST_TIMEOUT).await.unwrap().success());
    }
    lab.tap.take_calls("");
}

#[tokio::test]
async fn a_host_with_another_cluster_key_says_so_and_exits_before_it_writes_anything() {
    let lab = Lab::start(1).await;
    stop_every_host(&lab).await;
    let complaint = refused(&lab, with_keys(NEW_KEY, "")).await;
    assert!(complaint.contains("cluster key") && complaint.contains("roost fleet set-key"));
    // It could hear the others, but they have not been told to accept its key.
    let complaint = refused(&lab, with_keys(NEW_KEY, &lab.spec().cluster_key)).await;
    assert!(complaint.contains("ROOST_CLUSTER_KEY_ALSO"), "{complaint}");
    assert_eq!(writes(&lab), [""; 0]);

    let report = tool(&lab, "doctor", NEW_KEY).output().await.unwrap();
    let text = String::from_utf8(report.stdout).unwrap();
    assert!(text.lines().any(|line| line.starts_with("FAIL") && line.contains("cluster key")));
    assert_eq!(writes(&lab), [""; 0]);
    lab.restart(0).await.unwrap();
}

#[tokio::test]
async fn of_hosts_that_race_for_an_empty_prefix_only_those_with_one_key_run() {
    let lab = Lab::start(0).await;
    let keys = [&*lab.spec().cluster_key, NEW_KEY].repeat(3);
    // All six find the prefix empty before any has written to it.
    let hold = lab.tap.hold_writes(RECORD, Stage::Request);
    let race = join_all(keys.iter().map(|key| lab.add_host(with_keys(key, ""))));
    let release = async {
        let mut calls = 0;
        until_within(Duration::from_secs(20), "all try to create the record", async || {
            calls += writes(&lab).iter().filter(|key| *key == RECORD).count();
            calls >= keys.len()
        })
        .await;
        lab.tap.stop_catching();
        hold.release().await;
    };
    let (started, ()) = tokio::join!(race, release);
    let winners: Vec<_> = started.into_iter().flatten().map(|host| keys[host]).collect();
    assert!(winners.len() == 3 && winners.iter().all(|key| *key == winners[0]), "{winners:?}");
    assert_eq!(lab.objects("leases/").await.len(), 3);
    lab.acquainted().await;
}

#[tokio::test]
async fn data_with_no_fleet_record_or_with_one_that_cannot_be_read_is_not_adopted() {
    let lab = Lab::start(1).await;
    lab.client(0).make("vole").await;
    stop_every_host(&lab).await;
    let leases = lab.objects("leases/").await.into_iter().map(|(key, _)| key);
    lab.store.delete(&leases.chain([RECORD.into()]).collect::<Vec<_>>()).await.unwrap();
    let complaint = refused(&lab, HostSpec::default()).await;
    assert!(complaint.contains(RECORD) && complaint.contains("empty prefix"), "{complaint}");

    for body in ["{", r#"{"version": 200}"#] {
        lab.store.put(RECORD, vec![body.into()], Condition::None).await.unwrap();
        let complaint = refused(&lab, HostSpec::default()).await;
        assert!(complaint.contains("fleet.json cannot be read"), "{complaint}");
    }
    assert_eq!(writes(&lab), [""; 0]);
}

#[tokio::test]
async fn a_lost_key_is_replaced_once_every_host_has_stopped_and_no_machine_is_lost() {
    let lab = Lab::start(2).await;
    lab.client(0).make("vole").await;
    lab.client(0).mark("vole", 1).await;
    lab.client(0).suspend("vole").await.unwrap();
    let complaint = fails(&mut tool(&lab, "fleet set-key", NEW_KEY)).await;
    assert!(complaint.contains("still running"), "{complaint}");

    // Neither ends its lease. One is dead, and the other only seems so.
    lab.cut_power(0).await;
    lab.signal(1, Signal::STOP);
    succeeds(&mut tool(&lab, "fleet set-key", NEW_KEY)).await;
    refused(&lab, HostSpec::default()).await;
    let client = lab.client(lab.add_host(with_keys(NEW_KEY, "")).await.unwrap());
    retried(async || client.count("vole").await).await;
    client.check_mark("vole", 1).await;

    until("the old leases have been ended", async || held_leases(&lab).await == 1).await;
    let leases = lab.objects("leases/").await.len();
    lab.signal(1, Signal::CONT);
    assert_eq!(lab.wait_exit(1, TEST_TIMEOUT).await.unwrap().code(), Some(1));
    assert!(lab.log_tail(1, 1).contains("cluster key"));
    assert!(lab.objects("leases/").await.len() <= leases, "it took another lease");
}

/// How many leases have not been ended.
async fn held_leases(lab: &Lab) -> usize {
    let mut held = 0;
    for (key, _) in lab.objects("leases/").await {
        let lease = lab.store.get(&key, Part::Whole).await.unwrap().bytes;
        held += usize::from(serde_json::from_slice::<Value>(&lease).unwrap()["state"] != "ended");
    }
    held
}

/// The copy has the same key, the same identity, and leases that give the first fleet's addresses.
#[tokio::test]
async fn a_fleet_on_a_copy_of_a_running_fleets_prefix_does_not_gossip_with_it() {
    let lab = Lab::start(1).await;
    lab.client(0).make("vole").await;
    let ((endpoint, url), mut spec) = (lab.bucket_location(), lab.spec().clone());
    let url = format!("{url}-copy");
    let (id, secret) = (&spec.access_key_id, &spec.secret_access_key);
    let copy = S3Backend::connect_with_keys(&url, Some(&endpoint), id, secret).unwrap();
    for (key, _) in lab.objects("").await {
        let Ok(object) = lab.store.get(&key, Part::Whole).await else { continue };
        copy.put(&key, vec![object.bytes], Condition::None).await.unwrap();
    }
    spec.bucket = BucketSpec::Outside { endpoint, url };
    let second = Fleet::start(spec).await.unwrap();
    second.client(0).create(&sleepless("shrew")).await.unwrap();
    retried(async || second.client(0).count("vole").await).await;

    let first = lab.client(0);
    assert_eq!(first.count("vole").await.unwrap().0.counter, 1);
    assert_eq!(first.hosts().await.unwrap().hosts.len(), 1);
    assert_eq!(first.machines().await.unwrap().len(), 1);
    assert!(lab.total("roost_peer_dropped_total").await > 0.0, "the copy never tried");
}

#[tokio::test]
async fn a_host_that_was_only_frozen_while_the_key_was_replaced_exits() {
    let lab = Lab::start(1).await;
    lab.signal(0, Signal::STOP);
    succeeds(&mut tool(&lab, "fleet set-key", NEW_KEY)).await;
    lab.signal(0, Signal::CONT);
    assert_eq!(lab.wait_exit(0, TEST_TIMEOUT).await.unwrap().code(), Some(1));
    assert!(lab.log_tail(0, 1).contains("cluster key"));
}

/// Starts a fleet of one host under `folder` of the lab's prefix.
async fn start_under(lab: &Lab, folder: &str) -> Result<Fleet, String> {
    let ((endpoint, url), mut spec) = (lab.bucket_location(), lab.spec().clone());
    spec.bucket = BucketSpec::Outside { endpoint, url: format!("{url}/{folder}") };
    Fleet::start(spec).await.map_err(|error| format!("{error:#}"))
}

#[tokio::test]
async fn no_fleet_is_founded_in_a_folder_that_another_fleet_uses() {
    let lab = Lab::start(1).await;
    for folder in ["machines", "leases", "index/0/0", "builds"] {
        let complaint = start_under(&lab, folder).await.err().expect("it is refused");
        assert!(complaint.contains("inside another fleet"), "{complaint}");
        assert_eq!(lab.objects(&format!("{folder}/{RECORD}")).await, []);
    }
    start_under(&lab, "staging/machines").await.unwrap();
}

#[tokio::test]
async fn no_fleet_is_founded_around_one_that_lies_in_a_folder_which_it_would_use() {
    let lab = Lab::start(0).await;
    for folder in ["machines", "index", "forks", "registers"] {
        let inner = format!("{folder}/{RECORD}");
        lab.store.put(&inner, vec!["{}".into()], Condition::None).await.unwrap();
        let complaint = refused(&lab, HostSpec::default()).await;
        assert!(complaint.contains("empty prefix"), "{complaint}");
        lab.store.delete(&[inner]).await.unwrap();
    }
}

/// W1331.
#[tokio::test]
async fn a_stray_space_or_comment_in_the_prefix_founds_no_fleet_but_one_that_is_there_opens() {
    let lab = Lab::start(1).await;
    let ((endpoint, url), spec) = (lab.bucket_location(), lab.spec());
    let record = lab.store.get(RECORD, Part::Whole).await.unwrap().bytes;
    let host = "host --name other --listen 127.0.0.1:0 --peer-listen 127.0.0.1:0 --cache other";
    for prefix in ["fleet ", " fleet", "fleet/ ", "fleet # ours"] {
        let url = format!("{url}/{prefix}");
        let with_url = |words| {
            let mut command = tool(&lab, words, &spec.cluster_key);
            command.env("ROOST_BUCKET", &url).kill_on_drop(true);
            command
        };
        let report = with_url("doctor").output().await.unwrap();
        assert!(String::from_utf8_lossy(&report.stdout).contains("stray space"), "{report:?}");
        assert!(fails(&mut with_url(host)).await.contains("stray space"));
        let (id, secret) = (&spec.access_key_id, &spec.secret_access_key);
        let store = S3Backend::connect_with_keys(&url, Some(&endpoint), id, secret).unwrap();
        let count = async |prefix| store.list(prefix, None).await.unwrap().objects.len();
        assert_eq!(count("").await, 0);

        store.put(RECORD, vec![record.clone()], Condition::None).await.unwrap();
        let mut running = with_url(host).spawn().unwrap();
        until("it has joined", async || count("leases/").await > 0).await;
        running.kill().await.unwrap();
    }
}
