//! Roost's own packages for Python and TypeScript, as `scripts/sdk install` has installed them.

use std::path::{Path, PathBuf};

use tokio::process::Command;

use super::e2b::TOOLS;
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
