//! How commands end, and what an upload keeps of the file that it replaces.

use std::fs::{self, File, Permissions};
use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::process::Stdio;

use tokio::io::AsyncReadExt;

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
        ("bash -c 'exec > >(sleep 3; cat); seq 4' & wait", 4, false),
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
async fn a_command_that_has_exited_does_not_time_out_for_the_job_that_it_leaves() {
    use roost_agent::protocol::{STREAM_TYPE, envelope};

    let lab = with_vole(1).await;
    lab.sh("vole", "true").await;
    let start =
        json!({"process": {"cmd": "/bin/sh", "args": ["-c", "echo | sleep 999 & sleep 1"]}});
    let call = Request::machine("49983-vole", Method::POST, "/process.Process/Start");
    let call = call.header("content-type", STREAM_TYPE).header("connect-timeout-ms", "9000");
    let answer = lab.client(0).send(&call.body(envelope(&start))).await.unwrap();
    let events = String::from_utf8_lossy(&answer.body);
    assert!(events.contains("exit status: 0") && !events.contains("deadline_exceeded"), "{events}");
}

#[tokio::test]
async fn a_server_is_not_waited_for_though_its_input_is_a_spent_pipe() {
    let lab = with_vole(1).await;
    // A wait for a filter would outlast its silence.
    let server = "import socket, time; it = socket.create_server((str(), 7000)); open('listens', 'w').close(); \
                  time.sleep(9); print('late')";
    let script = format!(
        "mkfifo listens; echo password | sudo -S env --default-signal python3 -c \"{server}\" & : <listens"
    );
    assert_eq!(lab.sh("vole", &script).await, "");
}

#[tokio::test]
async fn a_command_loses_its_output_with_the_reader_of_its_own_exec_and_of_no_other() {
    let lab = with_vole(1).await;
    let read_one_byte = async |exec: &mut tokio::process::Command| {
        let mut exec = exec.stdin(Stdio::null()).stdout(Stdio::piped()).spawn().unwrap();
        exec.stdout.take().unwrap().read_u8().await.unwrap();
        assert_eq!(exec.wait().await.unwrap().code(), Some(1));
    };
    let status = "touch left; timeout 60 sh -c 'until [ -s status ]; do sleep 0.1; done'; cat status; rm status left";
    read_one_byte(lab.cli("exec vole -- sh -c").arg("yes; code=$?; echo >&2; echo $code >status"))
        .await;
    assert_eq!(lab.sh("vole", status).await, "141");

    let job = "until [ -e left ]; do echo; sleep 0.1; done; echo; echo $? >status";
    let pid = succeeds(lab.cli("exec vole --detach -- sh -c").arg(job)).await;
    read_one_byte(&mut lab.cli(&format!("exec vole --attach {}", pid.trim()))).await;
    assert_eq!(lab.sh("vole", status).await, "0");
}

#[tokio::test]
async fn a_copy_keeps_a_sticky_bit_and_adds_to_a_stream() {
    let lab = with_vole(1).await;
    fs::create_dir_all(lab.dir().join("top/inner")).unwrap();
    fs::write(lab.dir().join("top/file"), "two ").unwrap();
    for name in ["top", "top/inner"] {
        fs::set_permissions(lab.dir().join(name), Permissions::from_mode(0o1777)).unwrap();
    }
    succeeds(&mut lab.cli("cp top vole:")).await;
    assert_eq!(lab.sh("vole", "stat -c %a top top/inner").await, "1777\n1777");

    let mut log = File::create(lab.dir().join("log")).unwrap();
    log.write_all(b"one ").unwrap();
    let mut copy = lab.cli("cp vole:top/file /dev/stdout");
    assert!(copy.stdout(log.try_clone().unwrap()).status().await.unwrap().success());
    log.write_all(b"three").unwrap();
    assert_eq!(fs::read_to_string(lab.dir().join("log")).unwrap(), "one two three");

    let mut copy = lab.cli("cp vole:top/file /dev/stderr");
    assert!(copy.stderr(log.try_clone().unwrap()).status().await.unwrap().success());
    log.write_all(b"four").unwrap();
    assert_eq!(fs::read_to_string(lab.dir().join("log")).unwrap(), "one two threetwo four");

    let (near, far) = std::os::unix::net::UnixStream::pair().unwrap();
    let mut copy = lab.cli("cp vole:top/file /dev/stdout");
    assert!(copy.stdout(std::os::fd::OwnedFd::from(far)).status().await.unwrap().success());
    drop(copy);
    assert_eq!(std::io::read_to_string(near).unwrap(), "two ");
}

#[tokio::test]
async fn an_upload_whose_form_has_no_file_is_refused() {
    let lab = with_vole(1).await;
    for (field, status) in [("upload", 400), ("file", 200)] {
        let form = format!(
            "--b\r\nContent-Disposition: form-data; name=\"{field}\"\r\n\r\ntext\r\n--b--\r\n"
        );
        let upload = Request::machine("49983-vole", Method::POST, "/files?path=new");
        let upload = upload.header("content-type", "multipart/form-data; boundary=b").body(form);
        assert_eq!(lab.client(0).send(&upload).await.unwrap().status, status);
    }
}

/// P2100.
#[tokio::test]
async fn a_program_is_found_where_pip_or_npm_puts_it_and_not_by_root() {
    let lab = with_vole(1).await;
    let install = "install -D /bin/true $(python3 -m site --user-base)/bin/one; one && \
                   install -D /bin/true ~/.npm-global/bin/two && two";
    succeeds(lab.cli("exec vole -- bash -l -c").arg(install)).await;
    succeeds(&mut lab.cli("exec vole -- one")).await;
    assert_eq!(lab.sh("vole", "two && sudo sh -lc 'command -v one two; true'").await, "");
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
async fn a_copy_gives_nothing_to_an_account_that_has_made_its_name() {
    let lab = Lab::with_linux(1).await;
    lab.client(0).create_volume("data", 64).await.unwrap();
    lab.create_linux("vole", "--volume data").await;
    let names = "/tmp/key /tmp/linked /tmp/tree/key /volume/key /volume/own/key /volume/tree/key";
    let given = "/volume/own/asked /volume/own/public";
    let make = format!(
        "mkdir /tmp/tree /volume/own /volume/tree; touch {names} {given}; ln /tmp/linked /tmp/kept"
    );
    lab.sh("vole", &format!("sudo -u nobody sh -c '{make}'")).await;
    fs::create_dir(lab.dir().join("tree")).unwrap();
    fs::write(lab.dir().join("tree/key"), "secret").unwrap();
    fs::set_permissions(lab.dir().join("tree/key"), Permissions::from_mode(0o600)).unwrap();
    succeeds(&mut lab.cli("cp tree vole:/tmp")).await;
    succeeds(&mut lab.cli("cp tree vole:/volume")).await;
    for name in names.split(' ').filter(|it| !it.contains("tree")) {
        succeeds(&mut lab.cli(&format!("cp tree/key vole:{name}"))).await;
    }
    assert_eq!(
        lab.sh("vole", &format!("stat -c '%U %a %s' {names}; wc -c </tmp/kept")).await.trim(),
        "user 600 6\n".repeat(6) + "0"
    );

    // A service keeps its file if it is named, or if anybody may read the source.
    succeeds(&mut lab.cli("cp --user nobody tree/key vole:/volume/own/asked")).await;
    fs::set_permissions(lab.dir().join("tree/key"), Permissions::from_mode(0o644)).unwrap();
    succeeds(&mut lab.cli("cp tree/key vole:/volume/own/public")).await;
    let owners = lab.sh("vole", &format!("stat -c '%U %a %s' {given}")).await;
    assert_eq!(owners, "nobody 600 6\nnobody 644 6");
}
