//! `roost-test bench`, at a size that any computer can hold. Nothing here depends on how fast it
//! is.

#![allow(clippy::unwrap_used, reason = "a test")]

use std::path::Path;
use std::process::Output;
use std::time::Duration;

use roost_client::probe::Space::Volume;
use roost_launcher::{Fleet, FleetSpec};
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

/// `roost` is expected beside it. Cargo builds both when it is given `--workspace`.
const ROOST_TEST: &str = env!("CARGO_BIN_EXE_roost-test");
const SMALL: &str = "--guest probe --machines 60 --load 5 --warm-up-s 1 --seconds 4";
const TIMEOUT: Duration = Duration::from_secs(90);

async fn bench(dir: &Path, flags: &str) -> Output {
    let mut command = tokio::process::Command::new(ROOST_TEST);
    let (first, later) = flags.split_at(flags.find("--then=").unwrap_or(flags.len()));
    command.arg("bench").args(first.split_whitespace()).args((!later.is_empty()).then_some(later));
    command.env_clear().env("TMPDIR", dir);
    timeout(TIMEOUT, command.current_dir(dir).kill_on_drop(true).output()).await.unwrap().unwrap()
}

async fn report(dir: &Path, flags: &str) -> Value {
    let output = bench(dir, &format!("--json {flags}")).await;
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    serde_json::from_slice(&output.stdout).unwrap()
}

async fn start(hosts: usize) -> Fleet {
    let roost = Path::new(ROOST_TEST).with_file_name("roost");
    Fleet::start(FleetSpec::new(roost, hosts)).await.unwrap()
}

fn given(fleet: &Fleet) -> String {
    let addresses: Vec<_> = fleet.clients().iter().map(|host| host.addr().to_string()).collect();
    format!("--addresses {} --token {}", addresses.join(","), fleet.spec().token)
}

#[tokio::test]
async fn checks_every_answer_on_a_fleet_of_its_own_through_a_hosts_death() {
    let dir = tempfile::tempdir().unwrap();
    let report = report(dir.path(), &format!("{SMALL} --hosts 3 --kill 1 --scratch .")).await;
    assert_eq!(report["answers"]["wrong"], 0);
    assert!(report["answers"]["right"].as_u64().unwrap() > 60);
    assert_eq!(report["deaths"]["hosts"], json!(["host-2"]));
    assert!(report["waits"]["together"]["count"].as_u64().unwrap() > 0);
    assert!(report["yardsticks"]["floor_ms"].as_f64().unwrap() > 0.0);
    assert_eq!(std::fs::read_dir(dir.path()).unwrap().count(), 0, "it leaves no files");
}

#[tokio::test]
async fn a_later_stage_uses_the_same_machines_at_another_pace() {
    let dir = tempfile::tempdir().unwrap();
    let then = "--only-wakes-per-s 20 --warm-up-s 0 --seconds 2";
    let output = bench(dir.path(), &format!("--json {SMALL} --hosts 1 --then={then}")).await;
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let reports = serde_json::Deserializer::from_slice(&output.stdout).into_iter::<Value>();
    let [first, second] = &reports.map(Result::unwrap).collect::<Vec<_>>()[..] else {
        panic!("each stage has one report");
    };
    assert_eq!(first["workload"]["name_prefix"], second["workload"]["name_prefix"]);
    assert_eq!(second["workload"]["wake_share"], 1.0);
    let right = |report: &Value| report["answers"]["right"].as_u64().unwrap();
    assert!(right(second) > right(first), "the verdict covers both stages");
}

#[tokio::test]
async fn shards_share_a_given_fleet_and_their_records_merge() {
    let fleet = start(2).await;
    let shard = async |index: usize| {
        let own = format!("--shard {index}/2 --name-prefix run --parents 1 --save {index}.record");
        report(fleet.dir(), &format!("{SMALL} {} {own}", given(&fleet))).await
    };
    let (first, second) = tokio::join!(shard(0), shard(1));
    let merged = report(fleet.dir(), "--merge 0.record 1.record").await;
    let requests = |report: &Value| report["requests"]["count"].as_u64().unwrap();
    assert_eq!(requests(&merged), requests(&first) + requests(&second));
    assert_eq!((&merged["machines"], &merged["answers"]["wrong"]), (&json!(60), &json!(0)));
    let all_deleted = async {
        while !fleet.client(0).machines().await.unwrap().is_empty() {
            sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(TIMEOUT, all_deleted).await.unwrap();
}

#[tokio::test]
async fn fails_when_someone_else_changes_a_machine() {
    let fleet = start(1).await;
    let flags = format!("{SMALL} {} --name-prefix run", given(&fleet));
    let meddle = async {
        loop {
            // The tenth machine has a volume, so it is read at the end if never before.
            let _ = fleet.client(0).put_pages("run-9", Volume, 0, vec![1; 64 * 4096]).await;
            sleep(Duration::from_millis(100)).await;
        }
    };
    let output = tokio::select! {
        output = bench(fleet.dir(), &flags) => output,
        () = meddle => unreachable!(),
    };
    let complaint = String::from_utf8_lossy(&output.stderr);
    assert_eq!(output.status.code(), Some(1), "{complaint}");
    assert!(complaint.contains("wrong answers"), "{complaint}");
}
