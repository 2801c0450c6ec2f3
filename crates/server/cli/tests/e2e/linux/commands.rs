//! How commands end, and what an upload keeps of the file that it replaces.

use std::fs::{self, File, Permissions};
use std::os::unix::fs::PermissionsExt;

use super::*;

async fn with_vole(hosts: usize) -> Lab {
    let lab = Lab::with_linux(hosts).await;
    lab.create_linux("vole", "").await;
    lab
}

/// The fleet must have three hosts, and the machine `vole`.
pub async fn run_mcp_script(lab: &Lab, script: &str) {
    let mut python = e2b::sdk(lab, "python", script, &[ROOST]);
    assert!(python.env("PYTHONDONTWRITEBYTECODE", "1").status().await.unwrap().success());
}

#[tokio::test]
async fn after_a_timeout_or_a_cancel_in_mcp_nothing_that_the_command_started_is_running() {
    run_mcp_script(&with_vole(3).await, "mcp_endings.py").await;
}

#[tokio::test]
async fn every_call_in_mcp_gets_an_answer_that_its_client_can_read() {
    run_mcp_script(&with_vole(3).await, "mcp_answers.py").await;
}

#[tokio::test]
async fn output_that_comes_after_a_commands_exit_arrives_or_is_said_to_be_dropped() {
    let lab = with_vole(1).await;
    for (script, lines, is_warned) in [
        ("exec > >(while read line; do sleep 0.4; echo $line; done); seq 8", 8, false),
        ("exec > >(sleep 3; tac | cat); seq 5", 5, false),
        ("exec > >(tac); seq 500000", 500_000, false),
        ("exec > >(sleep 1; cat); exec 2> >(sleep 1; cat); seq 3; seq 4 >&2", 7, false),
        ("seq 3; sleep 999 >/dev/null 2>&1 &", 3, false),
        ("seq 3; sleep 999 &", 3, true),
        ("seq 3; echo | sleep 999 &", 3, true),
    ] {
        let output = lab.cli("exec vole -- bash -c").arg(script).output().await.unwrap();
        let (printed, said) = (output.stdout, String::from_utf8(output.stderr).unwrap());
        let count = printed.iter().filter(|byte| **byte == b'\n').count();
        let outcome = (output.status.code(), count, said.contains("dropped"));
        assert_eq!(outcome, (Some(0), lines, is_warned), "{script}: {said}");
    }
    assert_eq!(lab.sh("vole", "pgrep -cfx 'sleep 999'").await.trim(), "3");
}

#[tokio::test]
async fn a_login_shell_keeps_the_path_of_its_sandbox_or_its_command() {
    let lab = Lab::with_linux(1).await;
    let new = json!({"templateID": "base", "envVars": {"PATH": "/sandbox:/usr/bin"}});
    let sandbox: Value = lab.client(0).call_json(&post("/sandboxes").json(&new)).await.unwrap();
    let name = sandbox["sandboxID"].as_str().unwrap();
    for (flags, path) in [("", "/sandbox:/usr/bin\n"), ("-e PATH=/own:/bin", "/own:/bin\n")] {
        let mut shell = lab.cli(&format!("exec {name} {flags} -- /bin/bash -l -c"));
        assert_eq!(succeeds(shell.arg("echo $PATH")).await, path);
    }
}

#[tokio::test]
async fn a_copy_changes_no_files_owner_and_takes_no_mode_from_a_redirection() {
    let lab = with_vole(1).await;
    let make = "mkdir tree; for f in alone piped tree/old; do sudo install -o 7 -g 8 -m 600 /dev/null $f; done";
    lab.sh("vole", make).await;
    fs::create_dir(lab.dir().join("tree")).unwrap();
    for (name, mode) in [("tree/old", 0o644), ("tree/new", 0o644), ("private", 0o600)] {
        fs::write(lab.dir().join(name), "text").unwrap();
        fs::set_permissions(lab.dir().join(name), Permissions::from_mode(mode)).unwrap();
    }
    let open = |name| File::options().read(true).write(true).open(lab.dir().join(name)).unwrap();
    succeeds(&mut lab.cli("cp tree vole:")).await;
    succeeds(&mut lab.cli("cp tree/new vole:alone")).await;
    succeeds(lab.cli("cp /dev/stdin vole:piped").stdin(open("tree/new"))).await;
    assert_eq!(
        lab.sh("vole", "stat -c '%u %g %a %s' alone piped tree/old tree/new").await.trim(),
        "7 8 644 4\n7 8 600 4\n7 8 644 4\n1000 1000 644 4"
    );
    let mut out = lab.cli("cp vole:tree/new /dev/stdout");
    assert!(out.stdout(open("private")).status().await.unwrap().success());
    assert_eq!(open("private").metadata().unwrap().permissions().mode() & 0o777, 0o600);
}

#[tokio::test]
async fn an_upload_in_place_is_finished_after_a_crash_or_its_agents_death() {
    let lab = Lab::with_linux(1).await;
    lab.client(0).create_volume("data", 256).await.unwrap();
    lab.create_linux("vole", "--volume data").await;
    fs::write(lab.dir().join("new"), vec![b'n'; 32 << 20]).unwrap();
    for (directory, is_crash) in [("/volume", true), ("/root", true), ("/volume", false)] {
        let mut tear = lab.cli("exec vole -u root --detach -- python3 -c");
        succeeds(tear.args([include_str!("tear_upload.py"), directory, &is_crash.to_string()]))
            .await;
        let said = async |text| succeeds(&mut lab.cli("logs vole")).await.contains(text);
        lab.sh("vole", "until sudo rm /run/ready; do sleep 0.2; done 2>/dev/null").await;
        let mut copy =
            lab.cli(&format!("cp --retry-s 0 new vole:{directory}/file")).spawn().unwrap();
        let torn = format!("torn {directory} {is_crash}");
        until_within(4 * TEST_TIMEOUT, "the file is torn", async || said(&torn).await).await;
        copy.kill().await.unwrap();
        if is_crash {
            succeeds(&mut lab.cli("reboot vole --force")).await;
        }
        let look =
            "wc -c <other; tr -d n <other | wc -c; stat -c %h other; ls -a / . | grep upload";
        let script = format!("sudo sh -c 'cd {directory}; {look}; rm file other; sync'");
        assert_eq!(lab.sh("vole", &script).await.trim(), "33554432\n0\n2", "{torn}");
    }
}
