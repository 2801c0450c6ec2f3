//! `roost bench`, at a size that any computer can hold. Nothing here depends on how fast it is.

use crate::harness::processes::{fails, roost, succeeds};
use crate::harness::*;

const SMALL: &str = "--machines 60 --load 5 --warm-up-s 1 --seconds 4";

async fn report(dir: &std::path::Path, flags: &str) -> Value {
    serde_json::from_str(&succeeds(&mut roost(dir, &format!("bench --json {flags}"))).await)
        .unwrap()
}

fn given(lab: &Lab) -> String {
    let addresses: Vec<_> = lab.clients().iter().map(|host| host.addr().to_string()).collect();
    format!("--addresses {} --token {}", addresses.join(","), lab.spec().token)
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
async fn shards_share_a_given_fleet_and_their_records_merge() {
    let lab = Lab::start(2).await;
    let shard = async |index: usize| {
        let own = format!("--shard {index}/2 --name-prefix run --parents 1 --save {index}.record");
        report(lab.dir(), &format!("{SMALL} {} {own}", given(&lab))).await
    };
    let (first, second) = tokio::join!(shard(0), shard(1));
    let merged = report(lab.dir(), "--merge 0.record 1.record").await;
    let requests = |report: &Value| report["requests"]["count"].as_u64().unwrap();
    assert_eq!(requests(&merged), requests(&first) + requests(&second));
    assert_eq!((&merged["machines"], &merged["answers"]["wrong"]), (&json!(60), &json!(0)));
    until("its machines are gone", async || lab.client(0).machines().await.unwrap().is_empty())
        .await;
}

#[tokio::test]
async fn fails_when_someone_else_changes_a_machine() {
    let lab = Lab::start(1).await;
    let mut bench = roost(lab.dir(), &format!("bench {SMALL} {} --name-prefix run", given(&lab)));
    let meddle = async {
        loop {
            // The tenth machine has a volume, so it is read at the end if never before.
            let _ = lab.client(0).put_pages("run-9", Volume, 0, vec![1; 64 * 4096]).await;
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        }
    };
    let complaint = tokio::select! { complaint = fails(&mut bench) => complaint, () = meddle => unreachable!() };
    assert!(complaint.contains("wrong answers"), "{complaint}");
}
