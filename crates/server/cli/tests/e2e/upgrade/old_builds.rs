//! What real earlier builds leave and send. `scripts/old-build` makes them from git's history, which
//! takes minutes, so these tests have stages of their own in `scripts/test`.

mod beside;

use std::path::{Path, PathBuf};

use roost_types::FleetFormat;
use tokio::process::Command;

use super::keys::KeyedCalls;
use super::rolling::{Release, upgrade_under_load};
use crate::backups::on_bucket;
use crate::fleet::{record, refused, tool};
use crate::harness::processes::succeeds;
use crate::harness::*;

/// Prints what only the guest's memory holds: the id of its boot, a file in a tmpfs, and the name of
/// a process that it started.
const MEMORY: &str =
    "cat /proc/sys/kernel/random/boot_id /dev/shm/note /proc/$(cat /dev/shm/pid)/comm";

async fn old_build(format: u32) -> PathBuf {
    let script = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../scripts/old-build");
    let output = Command::new(script).arg(format.to_string()).output().await.unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap().trim().into()
}

/// Runs `command` with `binary` in place of this build, and gives what it printed.
async fn run_with(binary: &Path, command: &Command) -> String {
    let (command, mut other) = (command.as_std(), Command::new(binary));
    other.args(command.get_args()).current_dir(command.get_current_dir().unwrap());
    other.envs(command.get_envs().filter_map(|(name, value)| Some((name, value?))));
    let output = other.kill_on_drop(true).output().await.unwrap();
    assert!(output.status.success(), "{other:?}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap().trim().to_owned()
}

fn post(path: impl Into<String>, body: Value) -> Request {
    Request::api(Method::POST, path).json(&body)
}

async fn make_sandbox(client: &Client, template: &str, key: &str) -> String {
    let create = post("/v2/sandboxes", json!({"templateID": template, "timeout": 3600}));
    let create = create.header("idempotency-key", key);
    let made: Value = retried(async || client.call_json(&create).await).await;
    made["sandboxID"].as_str().unwrap().to_owned()
}

/// The names of two forks of one call, which always has the same key.
async fn fork_twice(client: &Client, sandbox: &str) -> Vec<String> {
    let fork = post(format!("/sandboxes/{sandbox}/fork"), json!({"count": 2, "timeout": 3600}));
    let fork = fork.header("idempotency-key", "key");
    let made: Vec<Value> = retried(async || client.call_json(&fork).await).await;
    let name_of = |it: &Value| it["sandbox"]["sandboxID"].as_str().map(str::to_owned);
    made.iter().map(|it| name_of(it).unwrap_or_else(|| panic!("{it}"))).collect()
}

/// What an old build has left, beside the image `base`, the machine `vole` with a volume, the
/// snapshot `nest`, and an export of them all in `old.tar`.
struct Left {
    memory: String,
    checkpoint: String,
    token: String,
    sandbox: String,
    /// From format 6 an agent has an SSH server of its own, and keeps one ready for the next login.
    spare_ssh_servers: u32,
}

async fn leave_data(lab: &Lab, old: &Path) -> Left {
    run_with(old, &lab.image_command("build base")).await;
    let mut host = HostSpec::default();
    host.process.binary = Some(old.to_owned());
    let client = lab.client(lab.add_host(host).await.unwrap());
    let sh = async |name: &str, script: &str| {
        run_with(old, lab.cli(&format!("exec {name} -- sh -c")).arg(script)).await
    };

    client.create_volume("data", 64).await.unwrap();
    let (image, volume) = (Some("base".into()), Some("data".into()));
    client.create(&NewMachine { image, volume, ..sleepless("vole") }).await.unwrap();
    sh("vole", "setsid sleep 1d >/dev/null 2>&1 </dev/null & echo $! >/dev/shm/pid").await;
    sh("vole", "echo first | tee /dev/shm/note /var/tmp/note").await;
    let checkpoint = retried(async || client.checkpoint("vole").await).await;
    sh("vole", "echo second | tee /dev/shm/note /var/tmp/note /volume/note").await;
    let memory = sh("vole", MEMORY).await;
    assert!(memory.ends_with("second\nsleep"), "{memory}");
    retried(async || client.suspend("vole").await).await;
    let token = client.create_token(&["vole"], 3600).await.unwrap().token;

    let sandbox = make_sandbox(&client, "base", "first").await;
    sh(&sandbox, "echo twig | tee /dev/shm/note /var/tmp/note").await;
    let snapshot = post(format!("/sandboxes/{sandbox}/snapshots"), json!({"name": "nest"}));
    retried(async || client.call(&snapshot).await).await;
    retried(async || client.suspend(&sandbox).await).await;
    run_with(old, &on_bucket(lab, "export old.tar vole nest image/base")).await;
    let spare_ssh_servers = (record(lab).await["format"].as_u64() >= Some(6)).into();
    Left { memory, checkpoint, token, sandbox, spare_ssh_servers }
}

/// Checks all that a fleet has in common with one that imported its export.
async fn check_data(lab: &Lab, client: &Client, left: &Left) {
    let notes = "cat /dev/shm/note /var/tmp/note";
    // The second turn resumes what this build has saved, still with the old init and agent.
    for _ in 0..2 {
        assert_eq!(lab.sh("vole", MEMORY).await, left.memory);
        assert_eq!(lab.sh("vole", "cat /var/tmp/note /volume/note").await, "second\nsecond");
        retried(async || client.suspend("vole").await).await;
    }
    succeeds(&mut lab.cli("egress set vole --deny 0.0.0.0/0 --header a.test=X-Key:1")).await;
    let trusts = r#"grep -cF "$(sed -n 2p $NODE_EXTRA_CA_CERTS)" $SSL_CERT_FILE"#;
    assert_eq!(lab.sh("vole", trusts).await, "1");
    retried(async || client.fork("vole", "pup", Some(&left.checkpoint)).await).await;
    assert_eq!(lab.sh("pup", "cat /var/tmp/note").await, "first");
    client.delete("pup").await.unwrap();

    let from_snapshot = make_sandbox(client, "nest", "second").await;
    assert_eq!(lab.sh(&from_snapshot, notes).await, "twig\ntwig");
    client.delete(&from_snapshot).await.unwrap();

    lab.create_linux("fresh", "").await;
    std::fs::write(lab.dir().join("letter"), "hello").unwrap();
    succeeds(&mut lab.cli("cp letter fresh:/var/tmp/letter")).await;
    // It has its image's agent until it boots, and then this build's.
    check_logins(lab, left.spare_ssh_servers).await;
    succeeds(&mut lab.cli("reboot fresh")).await;
    check_logins(lab, 1).await;
    assert_eq!(lab.sh("fresh", "cat /var/tmp/letter").await, "hello");
    client.delete("fresh").await.unwrap();
}

/// Logs in to `fresh` twice. If its agent has no SSH server, the first login brings one, and the second finds it.
async fn check_logins(lab: &Lab, spare_servers: u32) {
    for _ in 0..2 {
        let seen =
            succeeds(lab.cli("ssh fresh").arg("echo $USER $HOME; cat /var/tmp/letter")).await;
        assert_eq!(seen, "user /home/user\nhello");
    }
    let servers = "cat /proc/[0-9]*/comm | grep -c guest-ssh || true";
    let spare = spare_servers.to_string();
    until("the servers have ended", async || lab.sh("fresh", servers).await == spare).await;
}

async fn linux_data_opens_whole(format: u32) {
    let (old, lab) = (old_build(format).await, Lab::start(0).await);
    let left = leave_data(&lab, &old).await;
    // Format 2 generated names in a way that strangers could follow, and that has gone.
    let keyed = if format > 2 { Some(KeyedCalls::make(&lab.client(0)).await) } else { None };
    let forks =
        if format >= 5 { Some(fork_twice(&lab.client(0), &left.sandbox).await) } else { None };
    assert_eq!(record(&lab).await["format"], format);
    if format < FleetFormat::OLDEST.0 {
        let complaint = refused(&lab, HostSpec::default()).await;
        assert!(complaint.contains("Stop every old host"), "{complaint}");
        assert_eq!(record(&lab).await["format"], format);
    }
    assert!(lab.terminate(0, TEST_TIMEOUT).await.unwrap().success());

    let client = lab.client(lab.add_host(HostSpec::default()).await.unwrap());
    let newest = FleetFormat::NEWEST.0;
    until("the format has risen", async || record(&lab).await["format"] == newest).await;
    check_data(&lab, &client, &left).await;
    retried(async || client.with_token(&left.token).machine("vole").await).await;
    if let Some(keyed) = keyed {
        keyed.check_repeats(&client).await;
        assert_eq!(make_sandbox(&client, "base", "first").await, left.sandbox);
    }
    if let Some(forks) = forks {
        assert_eq!(fork_twice(&client, &left.sandbox).await, forks);
    }
    succeeds(&mut tool(&lab, "fsck", "")).await;

    let (export, other) = (lab.dir().join("old.tar"), Lab::start(0).await);
    succeeds(&mut on_bucket(&other, &format!("import {}", export.display()))).await;
    drop(lab);
    let client = other.client(other.add_host(HostSpec::default()).await.unwrap());
    check_data(&other, &client, &left).await;
}

#[tokio::test]
async fn a_fleet_of_format_7_is_upgraded_under_load_and_keeps_its_tokens_and_keys() {
    upgrade_under_load(Release { binary: Some(old_build(7).await), args: &[] }).await;
}

#[tokio::test]
async fn the_linux_data_of_format_7_opens_whole() {
    linux_data_opens_whole(7).await;
}

#[tokio::test]
async fn the_linux_data_of_format_6_opens_whole() {
    linux_data_opens_whole(6).await;
}

#[tokio::test]
async fn the_linux_data_of_format_6_has_an_agent_whose_commands_mcp_can_kill_whole() {
    let (old, lab) = (old_build(6).await, Lab::start(0).await);
    run_with(&old, &lab.image_command("build base")).await;
    for _ in 0..3 {
        lab.add_host(HostSpec::default()).await.unwrap();
    }
    lab.acquainted().await;
    lab.create_linux("vole", "").await;
    crate::linux::commands::run_mcp_script(&lab, "mcp_endings.py").await;
}

#[tokio::test]
async fn the_linux_data_of_format_6_runs_the_apis_commands_or_says_that_it_needs_a_reboot() {
    let (old, lab) = (old_build(6).await, Lab::start(0).await);
    run_with(&old, &lab.image_command("build base")).await;
    let mut host = HostSpec::default();
    host.process.binary = Some(old);
    let host = lab.add_host(host).await.unwrap();
    lab.create_linux("vole", "").await;
    lab.sh("vole", "true").await;
    assert!(lab.terminate(host, TEST_TIMEOUT).await.unwrap().success());
    let client = lab.client(lab.add_host(HostSpec::default()).await.unwrap());
    crate::linux::exec::check_older_agent(&client).await;
}

#[tokio::test]
async fn the_linux_data_of_format_5_opens_whole() {
    linux_data_opens_whole(5).await;
}

#[tokio::test]
async fn the_linux_data_of_format_4_opens_whole() {
    linux_data_opens_whole(4).await;
}

#[tokio::test]
async fn the_linux_data_of_format_3_opens_whole() {
    linux_data_opens_whole(3).await;
}

#[tokio::test]
async fn the_linux_data_of_format_2_opens_whole() {
    linux_data_opens_whole(2).await;
}
