//! OpenSSH's client, on a machine whose image has no sshd.

use std::process::Stdio;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, UnixStream};
use tokio::process::{Child, Command};
use tokio::time::timeout;

use super::*;
use crate::tunnels::cli_elsewhere;

/// Starts a `roost ssh vole`, and returns once it has logged in. It stays until it is dropped.
pub async fn logged_in(ssh: &mut Command) -> Child {
    ssh.args(["-o", "ExitOnForwardFailure yes", "echo; cat"]);
    let mut child = ssh.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    child.stdout.as_mut().unwrap().read_u8().await.unwrap();
    child
}

#[tokio::test]
async fn openssh_runs_commands_and_terminals_and_carries_files_and_git() {
    run(include_str!("ssh.sh")).await;
}

#[tokio::test]
async fn wherever_an_ssh_stream_is_cut_both_ends_have_every_byte_or_an_error() {
    run(include_str!("ssh_endings.sh")).await;
}

async fn run(text: &str) {
    let lab = Lab::with_linux(2).await;
    lab.create_linux("vole", "").await;
    let (roost, directory) = (cli_elsewhere(&lab, "").await, lab.dir().join("ssh"));
    std::fs::create_dir(&directory).unwrap();
    let mut script = Command::new("bash");
    script.args(["-c", text]).current_dir(directory).stdin(Stdio::null());
    script.envs(roost.as_std().get_envs().filter_map(|(name, value)| Some((name, value?))));
    let output = script.env("ROOST", ROOST).env_remove("TMPDIR").output().await.unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

#[tokio::test]
async fn ports_are_forwarded_both_ways_until_the_token_is_revoked() {
    let lab = Lab::with_linux(1).await;
    lab.create_linux("vole", "").await;
    let made = lab.client(0).create_token(&["vole"], 600).await.unwrap();
    let far = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut ssh = lab.cli("ssh vole");
    ssh.args(["-o", &format!("RemoteForward 9000 {}", far.local_addr().unwrap())]);
    ssh.args(["-o", "LocalForward ./near localhost:9000"]).env("ROOST_TOKEN", &made.token);
    let mut ssh = logged_in(&mut ssh).await;

    let mut near = UnixStream::connect(lab.dir().join("near")).await.unwrap();
    near.write_all(b"there").await.unwrap();
    near.shutdown().await.unwrap();
    let ((mut far, _), mut heard) = (far.accept().await.unwrap(), String::new());
    far.read_to_string(&mut heard).await.unwrap();
    far.write_all(b" and back").await.unwrap();
    drop(far);
    near.read_to_string(&mut heard).await.unwrap();
    assert_eq!(heard, "there and back");

    let _input = ssh.stdin.take();
    lab.client(0).call(&delete(format!("/v1/tokens/{}", made.id))).await.unwrap();
    assert_eq!(timeout(TEST_TIMEOUT, ssh.wait()).await.unwrap().unwrap().code(), Some(255));
}
