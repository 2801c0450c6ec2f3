//! Listing and following events. The simulator's `events` has the faults.

use std::process::Stdio;
use std::time::Duration;

use tokio::io::{AsyncBufReadExt, BufReader};

use crate::harness::processes::succeeds;
use crate::harness::*;
use crate::projects::project;

#[tokio::test]
async fn a_project_follows_each_of_its_events_once_past_its_hosts_exit_until_its_token_is_revoked()
{
    let lab = Lab::start(2).await;
    let operator = lab.client(1);
    let alpha = project(&operator, "alpha", json!({})).await;
    let mut follow = lab.cli("events --follow --json --since-unix-ms 0");
    follow.env("ROOST_TOKEN", alpha.token().unwrap()).stdout(Stdio::piped()).kill_on_drop(true);
    let mut follower = follow.spawn().unwrap();
    let mut lines = BufReader::new(follower.stdout.take().unwrap()).lines();
    let mut until_told = async |machine: &str, kind: &str| {
        let mut told = Vec::new();
        while told.last() != Some(&format!("{machine} machine.{kind}")) {
            let event: Value =
                serde_json::from_str(&lines.next_line().await.unwrap().unwrap()).unwrap();
            assert_eq!(event["project"], "alpha", "{event}");
            told.push(["machine", "type"].map(|it| event[it].as_str().unwrap()).join(" "));
        }
        told.len()
    };
    operator.make("hidden").await;
    alpha.make("vole").await;
    alpha.count("vole").await.unwrap();
    alpha.suspend("vole").await.unwrap();
    alpha.call(&update("vole", json!({"labels": {"line": "one\n\ndata: two"}}))).await.unwrap();
    alpha.delete("vole").await.unwrap();
    assert_eq!(until_told("vole", "deleted").await, 5);
    let table = succeeds(&mut lab.cli("events vole --limit 4")).await;
    let column = Vec::from_iter(table.lines().map(|it| it.split_whitespace().nth(1).unwrap()));
    assert_eq!(
        column,
        ["TYPE", "machine.woke", "machine.slept", "machine.updated", "machine.deleted"]
    );
    let list: Value = alpha.call_json(&get("/v1/events?limit=1")).await.unwrap();
    assert_eq!(list["events"][0]["labels"], json!({"line": "one\n\ndata: two"}));

    lab.terminate(0, Duration::from_secs(60)).await.unwrap();
    retried(async || alpha.create(&sleepless("mole")).await).await;
    assert_eq!(until_told("mole", "created").await, 1);

    alpha.delete("mole").await.unwrap();
    assert_eq!(until_told("mole", "deleted").await, 1);
    operator.call(&delete("/v1/projects/alpha")).await.unwrap();
    assert!(!follower.wait().await.unwrap().success());
    let namesake = project(&operator, "alpha", json!({})).await;
    assert_eq!(namesake.call_json::<Value>(&get("/v1/events")).await.unwrap()["events"], json!([]));
}

#[tokio::test]
async fn a_bad_question_about_events_is_refused() {
    let lab = Lab::start(1).await;
    let operator = lab.client(0);
    for query in ["limit=0", "limit=1001", "machine=No", "since_unix_ms=-1"] {
        assert_eq!(
            refusal(operator.call(&get(format!("/v1/events?{query}"))).await),
            400,
            "{query}"
        );
    }
    let stream = |path| get(path).header("accept", "text/event-stream");
    assert_eq!(
        refusal(operator.call(&stream("/v1/events").header("last-event-id", "x")).await),
        400
    );
    assert_eq!(refusal(operator.call(&stream("/v1/events?project=none")).await), 404);
    let for_vole =
        operator.with_token(&operator.create_token(&["vole"], 3600).await.unwrap().token);
    assert_eq!(refusal(for_vole.call(&stream("/v1/events?machine=vole")).await), 403);
}

#[tokio::test]
async fn a_webhook_shows_a_gap_after_a_crash_and_none_after_an_exit_or_a_restart_in_place() {
    let lab = Lab::start(2).await;
    lab.make_upgradable().await;
    let client = lab.client(1);
    let webhook = json!({"name": "hook", "url": "http://w.invalid", "enabled": false});
    client.call(&post("/v1/webhooks").json(&webhook)).await.unwrap();
    for name in ["vole", "mole", "shrew", "wren"] {
        client.make(name).await;
    }
    let has_gap = async || {
        let shown: Value = client.call_json(&get("/v1/webhooks/hook")).await.unwrap();
        shown["delivery"]["gap_unix_ms"].is_u64()
    };
    lab.install_roost();
    lab.restart_in_place(0).await;
    assert!(lab.terminate(0, TEST_TIMEOUT).await.unwrap().success());
    lab.restart(0).await.unwrap();
    assert!(!has_gap().await);
    lab.kill(0).await;
    until("the webhook shows the crash", has_gap).await;
}
