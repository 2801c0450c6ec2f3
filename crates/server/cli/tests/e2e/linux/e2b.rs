//! E2B's SDKs and MCP's at work on three hosts, and what of their state outlives a host.

use std::path::Path;
use std::process::Stdio;

use roost_store::Backend;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::process::Command;

use crate::harness::*;

const SDKS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/sdks");
/// Where `scripts/test` installs them.
pub const TOOLS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../.tools");

pub fn sdk(lab: &Lab, program: &str, script: &str, arguments: &[&str]) -> Command {
    let program = Path::new(TOOLS).join("venv/bin").join(program);
    assert!(program.exists(), "run scripts/test once, which installs the SDKs");
    let url = |host| format!("http://{}", lab.client(host).addr());
    let mut command = Command::new(program);
    command.arg(Path::new(SDKS).join(script)).args(arguments).env_clear().kill_on_drop(true);
    command.env("NODE_PATH", Path::new(TOOLS).join("sdks/node_modules"));
    command.env("E2B_API_URL", url(0)).env("E2B_SANDBOX_URL", url(1)).env("OTHER_URL", url(2));
    command.env("E2B_API_KEY", &lab.spec().token);
    command
}

async fn run_sdk(program: &str, script: &str, arguments: &[&str]) {
    let lab = Lab::with_linux(3).await;
    assert!(sdk(&lab, program, script, arguments).status().await.unwrap().success());
}

async fn python(class: &str) {
    run_sdk("python", "python_sdk.py", &["--verbose", class]).await;
}

#[tokio::test]
async fn python_runs_commands_and_terminals() {
    python("Commands").await;
}

#[tokio::test]
async fn python_reads_writes_and_watches_files() {
    python("Files").await;
}

#[tokio::test]
async fn python_makes_lists_pauses_and_forks_sandboxes() {
    python("Sandboxes").await;
}

#[tokio::test]
async fn python_shares_ports_and_files_and_reads_metrics() {
    python("Sharing").await;
}

#[tokio::test]
async fn python_sees_machines_sleep_and_stay_awake_by_the_rules() {
    python("Sleep").await;
}

#[tokio::test]
async fn javascript_does_the_same() {
    run_sdk("node", "node_sdk.cjs", &[]).await;
}

#[tokio::test]
async fn the_official_mcp_client_uses_every_tool_within_its_token() {
    run_sdk("python", "mcp_client.py", &[env!("CARGO_BIN_EXE_roost")]).await;
}

#[tokio::test]
async fn both_sdks_build_templates_and_python_tags_lists_and_deletes_them() {
    let lab = Lab::with_linux(3).await;
    for (program, script) in [("python", "python_templates.py"), ("node", "node_templates.cjs")] {
        assert!(sdk(&lab, program, script, &[]).status().await.unwrap().success());
    }
}

#[tokio::test]
async fn templates_get_the_settings_and_files_that_they_were_written_for() {
    let lab = Lab::with_linux(3).await;
    let mut script = sdk(&lab, "python", "python_template_settings.py", &[]);
    assert!(script.status().await.unwrap().success());
}

/// Runs a script that asks for hosts to be crashed. It prints the name of a host, and is answered
/// with a line once that host is dead; it prints an empty line to have the host started again.
async fn run_sdk_with_crashes(program: &str, script: &str) {
    let lab = Lab::with_linux(3).await;
    let hosts = (0..3).map(|host| (lab.name(host), json!(lab.client(host).addr().to_string())));
    let mut command = sdk(&lab, program, script, &[]);
    command.env("HOSTS", Value::Object(hosts.collect()).to_string());
    let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let mut requests = BufReader::new(child.stdout.take().unwrap()).lines();
    let mut dead = None;
    while let Some(name) = requests.next_line().await.unwrap() {
        if let Some(host) = dead.take() {
            lab.spawn(host).unwrap();
            lab.wait_ready(host).await.unwrap();
            lab.acquainted().await;
        } else {
            lab.kill(*dead.insert(lab.index_of(&name).unwrap())).await;
        }
        child.stdin.as_mut().unwrap().write_all(b"\n").await.unwrap();
    }
    assert!(child.wait().await.unwrap().success());
}

#[tokio::test]
async fn python_does_not_take_a_hosts_crash_for_the_end_of_a_sandbox() {
    run_sdk_with_crashes("python", "python_crashes.py").await;
}

#[tokio::test]
async fn javascript_does_not_take_a_hosts_crash_for_the_end_of_a_sandbox() {
    run_sdk_with_crashes("node", "node_crashes.cjs").await;
}

async fn call(client: &Client, request: Request) -> Value {
    let answer = client.send(&request).await.unwrap();
    assert!(answer.status.is_success(), "{answer}");
    answer.json().unwrap_or_default()
}

async fn create(client: &Client, body: Value) -> String {
    call(client, post("/v2/sandboxes").json(&body)).await["sandboxID"].as_str().unwrap().into()
}

#[tokio::test]
async fn metadata_variables_and_timeouts_outlive_every_host_and_cost_no_row() {
    let lab = Lab::with_linux(3).await;
    let client = lab.client(0);
    let kept = json!({"templateID": "base", "metadata": {"m": "1"}, "envVars": {"A": "kept"}});
    let kept = create(&client, kept).await;
    let doomed = create(&client, json!({"templateID": "base", "autoPause": false})).await;
    let set_timeout = |name, seconds: u32| {
        post(format!("/sandboxes/{name}/timeout")).json(&json!({"timeout": seconds}))
    };
    let rows = lab.total("roost_gossip_rows_written_total").await;
    for seconds in 1000..1010 {
        call(&client, set_timeout(&kept, seconds)).await;
    }
    assert_eq!(lab.total("roost_gossip_rows_written_total").await, rows);
    let before = call(&client, get(format!("/sandboxes/{kept}"))).await;
    call(&client, set_timeout(&doomed, 5)).await;

    lab.replace_every_host().await;
    let client = lab.client(1);
    let listed = call(&client, get("/v2/sandboxes?metadata=m%3D1")).await;
    assert_eq!(listed.as_array().unwrap().len(), 1);
    for field in ["sandboxID", "metadata", "startedAt", "endAt"] {
        assert_eq!(listed[0][field], before[field], "{field}");
    }
    let mut printenv = lab.cli(&format!("exec {kept} -- printenv A"));
    assert_eq!(processes::succeeds(&mut printenv).await, "kept\n");
    until("the other is destroyed, though nobody wakes it", async || {
        client.send(&get(format!("/sandboxes/{doomed}"))).await.unwrap().status == 404
    })
    .await;
}

#[tokio::test]
async fn an_access_token_ends_with_its_sandbox_though_the_name_is_used_again() {
    let lab = Lab::with_linux(1).await;
    let client = lab.client(0);
    let connect = async || {
        lab.create_linux("vole", "").await;
        let connected = call(&client, post("/sandboxes/vole/connect")).await;
        connected["envdAccessToken"].as_str().unwrap().to_owned()
    };
    let status = async |token: &str| {
        let request = get("/files?path=/etc/passwd").header("e2b-sandbox-id", "vole");
        let request = request.header("x-access-token", token);
        client.without_token().send(&request).await.unwrap().status
    };
    let old = connect().await;
    assert_eq!(status(&old).await, 200);
    client.delete("vole").await.unwrap();
    let new = connect().await;
    assert_eq!(status(&old).await, 403);
    assert_eq!(status(&new).await, 200);
}

#[tokio::test]
async fn an_access_token_does_not_open_a_later_machine_though_the_bucket_has_forgotten_its_own() {
    let lab = Lab::with_linux(1).await;
    let client = lab.client(0);
    lab.create_linux("vole", "").await;
    let connected = call(&client, post("/sandboxes/vole/connect")).await;
    let request = get("/files?path=/etc/passwd").header("e2b-sandbox-id", "vole");
    let request = request.header("x-access-token", connected["envdAccessToken"].as_str().unwrap());
    assert_eq!(client.without_token().send(&request).await.unwrap().status, 200);

    // This is what putting the bucket back from an earlier copy does.
    lab.cut_power(0).await;
    let keys = lab.objects("").await.into_iter().map(|(key, _)| key);
    lab.store.delete(&Vec::from_iter(keys.filter(|key| key.contains("vole")))).await.unwrap();
    lab.wipe_cache(0).unwrap();
    lab.restart(0).await.unwrap();
    lab.create_linux("vole", "").await;
    assert_eq!(lab.client(0).without_token().send(&request).await.unwrap().status, 401);
}
