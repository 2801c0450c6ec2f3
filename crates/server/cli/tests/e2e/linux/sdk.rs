//! Roost's own packages for Python and TypeScript, as `scripts/sdk install` has installed them.

use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use futures::future::join_all;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Command;

use super::e2b::TOOLS;
use super::exec::{exec, json_of, numbers};
use crate::harness::processes::succeeds;
use crate::harness::*;

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../..");

/// `program`, for a fleet of three hosts, with the package that is installed in `place`.
fn with_package(lab: &Lab, program: &str, place: &str) -> Command {
    let place = PathBuf::from(env!("CARGO_TARGET_TMPDIR")).with_file_name("sdk").join(place);
    assert!(place.exists(), "run scripts/sdk install, or scripts/test sdk");
    let address = |host| lab.client(host).addr().to_string();
    let hosts =
        (0..3).map(|it| (lab.name(it), json!({"address": address(it), "pid": lab.pid(it)})));
    let urls = [0, 1, 2].map(|it| format!("http://{}", address(it))).join(",");
    let mut command = Command::new(Path::new(TOOLS).join("venv/bin").join(program));
    command.env_clear().current_dir(&place).env("PYTHONPATH", &place).kill_on_drop(true);
    command.env("ROOST_URL", urls).env("ROOST_TOKEN", &lab.spec().token);
    command.env("HOSTS", Value::Object(hosts.collect()).to_string());
    command
}

async fn python(place: &str, class: &str) {
    let lab = Lab::with_linux(3).await;
    let mut python = with_package(&lab, "python", place);
    python.args(["-S", &format!("{ROOT}/sdk/python/tests/test_fleet.py"), "--verbose", class]);
    assert!(python.status().await.unwrap().success());
}

async fn node(place: &str, prefix: &str) {
    let lab = Lab::with_linux(3).await;
    let mut node = with_package(&lab, "node", place);
    node.arg(format!("--test-name-pattern=^{prefix}: "));
    node.args(["--test-reporter=tap", &format!("{ROOT}/sdk/typescript/tests/fleet.test.mjs")]);
    let output = node.output().await.unwrap();
    let report = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    assert!(output.status.success() && report.contains(&format!("ok 1 - {prefix}")), "{report}");
}

#[tokio::test]
async fn python_makes_every_call_once_though_its_connections_break() {
    python("python-file", "Calls").await;
}

#[tokio::test]
async fn python_follows_a_move_and_raises_when_its_machine_goes_back() {
    python("python-git", "Faults").await;
}

#[tokio::test]
async fn typescript_makes_every_call_once_though_its_connections_break() {
    node("node-file", "calls").await;
}

#[tokio::test]
async fn typescript_follows_a_move_and_throws_when_its_machine_goes_back() {
    node("node-git", "faults").await;
}

#[tokio::test]
async fn python_keeps_each_object_to_one_history_and_voids_the_tries_that_it_gives_up() {
    python("python-file", "Histories").await;
}

#[tokio::test]
async fn typescript_keeps_each_object_to_one_history_and_voids_the_tries_that_it_gives_up() {
    node("node-file", "histories").await;
}

/// What one reader has had of its command's output.
#[derive(Debug, serde::Deserialize)]
struct Record {
    kind: String,
    /// Whether it has had each byte once, up to its end or apart from a gap that it was told of.
    is_right: bool,
    end: String,
}

/// Has both packages' readers meet a `fault`. They call the machine's owner first.
async fn record(lab: &Lab, fault: impl AsyncFnOnce(usize)) -> Vec<Record> {
    let owner = lab.owner("vole").await;
    let urls = [0, 1, 2].map(|it| format!("http://{}", lab.client((owner + it) % 3).addr()));
    let programs = [("python", "python/tests/record.py"), ("node", "typescript/tests/record.mjs")];
    let mut clients = programs.map(|(program, file)| {
        let mut command = with_package(lab, program, &format!("{program}-file"));
        command.arg(format!("{ROOT}/sdk/{file}")).env("ROOST_URL", urls.join(","));
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        (BufReader::new(child.stdout.take().unwrap()).lines(), child)
    });
    for (lines, _) in &mut clients {
        assert_eq!(lines.next_line().await.unwrap().unwrap(), "reading");
    }
    fault(owner).await;
    let ending = clients.map(async |(mut lines, mut child)| {
        drop(child.stdin.take());
        let line = lines.next_line().await.unwrap().unwrap();
        println!("{line}");
        serde_json::from_str::<Vec<Record>>(&line).unwrap()
    });
    let records = Vec::from_iter(join_all(ending).await.into_iter().flatten());
    assert!(records.len() == 10 && records.iter().all(|it| it.is_right), "{records:#?}");
    records
}

/// A command does not wait for a reader that has cancelled, so only that may be told of a gap.
fn assert_whole(records: &[Record]) {
    let is_whole =
        |it: &Record| it.end == "whole" || it.kind == "cancelled" && it.end == "truncated";
    assert!(records.iter().all(is_whole), "{records:#?}");
}

/// L3280 and L3282.
#[tokio::test]
async fn every_reader_gets_each_byte_once_through_a_move_a_restart_and_an_outage_and_hears_of_a_crash()
 {
    let lab = Lab::with_linux(3).await;
    lab.create_linux("vole", "").await;
    lab.sh("vole", "true").await;
    let client = |host: usize| lab.client(host).with_timeout(Duration::from_secs(300));

    let mut restarted = 0;
    let restart = async |owner| {
        client(owner).call(&post("/v1/machines/vole/move")).await.unwrap();
        lab.sh("vole", "true").await;
        retried(async || client(owner).flush("vole").await).await;
        lab.kill(owner).await;
        restarted = owner;
    };
    assert_whole(&record(&lab, restart).await);
    lab.restart(restarted).await.unwrap();
    lab.acquainted().await;

    let mut plain = None;
    let outage = async |owner| {
        let script = "touch began; sleep 10; seq 400000";
        let (client, call) = (client(owner), exec(json!({"script": script, "timeout_s": 0})));
        plain = Some(tokio::spawn(async move { json_of(&client, call).await }));
        lab.sh("vole", "until [ -e began ]; do sleep 0.1; done").await;
        lab.tap.set(Mode::Away);
        tokio::time::sleep(roost_agent::RETURN_TIMEOUT + Duration::from_secs(25)).await;
        lab.tap.set(Mode::Normal);
    };
    assert_whole(&record(&lab, outage).await);
    let ran = plain.unwrap().await.unwrap();
    assert_eq!(ran["exit_code"], 0);
    assert!(ran["stdout"].as_str().unwrap().ends_with(&numbers(400_000)[2_000_000..]));

    let records = record(&lab, async |owner| lab.cut_power(owner).await).await;
    assert!(
        records.iter().all(|it| it.end.starts_with("error") || it.end == "whole"),
        "{records:#?}"
    );
}

/// The first block of code in `language` on a page, with four forks in place of a hundred.
fn example(page: &str, language: &str) -> String {
    let page = std::fs::read_to_string(Path::new(ROOT).join(page)).unwrap();
    let block =
        page.split(&format!("```{language}\n")).nth(1).unwrap().split("```").next().unwrap();
    assert!(block.contains("(100, "), "{block}");
    block.replace("(100, ", "(4, ")
}

#[tokio::test]
async fn the_documents_rollouts_collect_each_forks_result_and_leave_no_machine() {
    let lab = Lab::with_linux(3).await;
    let mut python = with_package(&lab, "python", "python-file");
    python.args(["-S", "-c", &example("README.md", "python")]);
    let mut node = with_package(&lab, "node", "node-file");
    node.args(["--input-type=module", "--eval", &example("docs/guide/rollouts.md", "ts")]);
    for mut rollout in [python, node] {
        assert_eq!(succeeds(&mut rollout).await, "0 0\n0 1\n0 4\n0 9\n");
    }
    lab.converged(0).await;
}
