//! Machines with `sleep_while_waiting`, whose connections outlive a pause.

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::process::{Child, Command};
use tokio::time::timeout;

use super::internet::{is_inside_namespaces, start_far};
use super::ssh::logged_in;
use super::*;
use crate::tunnels::cli_elsewhere;

const WAITING: &str = "--sleep-while-waiting --idle-timeout-ms 2000";
/// Notes each request in a file, and answers it once it finds another.
const MODEL: &str = "
import http.server, os, time
class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        with open('asked', 'a') as asked: asked.write(self.path)
        while not os.path.exists('.' + self.path): time.sleep(0.05)
        self.send_response(204)
        self.end_headers()
http.server.ThreadingHTTPServer(('', 8000), Handler).serve_forever()";
const AGENT: &str = "for turn in 1 2 3; do until curl -s 203.0.113.2:8000/$turn; do :; done; done";

async fn check_echo(ssh: &mut Child, byte: u8) {
    ssh.stdin.as_mut().unwrap().write_u8(byte).await.unwrap();
    let echoed = timeout(TEST_TIMEOUT, ssh.stdout.as_mut().unwrap().read_u8()).await;
    assert_eq!(echoed.unwrap().unwrap(), byte);
}

#[tokio::test]
async fn an_agent_is_paused_until_its_model_answers_and_asks_again_after_a_move() {
    if !is_inside_namespaces().await {
        return;
    }
    let (dir, mut model) = (tempfile::tempdir().unwrap(), Command::new("unshare"));
    let _model =
        start_far(model.args(["--net", "python3", "-c", MODEL]).current_dir(&dir), "203.0.113")
            .await;
    let lab = Lab::with_linux(2).await;
    lab.create_linux("vole", "--outbound").await;
    succeeds(lab.cli("exec vole --detach -- sh -c").arg(AGENT)).await;
    let has_asked = async |turns: &str| {
        let asked = || std::fs::read_to_string(dir.path().join("asked")).unwrap_or_default();
        until("it has asked", async || asked().len() >= turns.len()).await;
        assert_eq!(asked(), turns);
    };
    has_asked("/1").await;
    succeeds(&mut lab.cli(&format!("update vole {WAITING}"))).await;
    until_paused(&lab.client(0), "vole").await;

    std::fs::write(dir.path().join("1"), "").unwrap();
    has_asked("/1/2").await;
    until_paused(&lab.client(0), "vole").await;

    lab.client(0).drain(&lab.name(lab.owner("vole").await)).await.unwrap();
    has_asked("/1/2/2").await;
    std::fs::write(dir.path().join("2"), "").unwrap();
    has_asked("/1/2/2/3").await;
}

#[tokio::test]
async fn a_quiet_ssh_session_outlives_pauses_and_is_reset_by_a_suspend() {
    let lab = Lab::with_linux(2).await;
    lab.create_linux("vole", WAITING).await;
    let mut ssh = logged_in(&mut cli_elsewhere(&lab, "ssh vole").await).await;
    for byte in 0..3 {
        until_paused(&lab.client(0), "vole").await;
        check_echo(&mut ssh, byte).await;
    }
    until_paused(&lab.client(0), "vole").await;
    let _input = ssh.stdin.take();
    retried(async || lab.client(0).suspend("vole").await).await;
    assert_eq!(timeout(TEST_TIMEOUT, ssh.wait()).await.unwrap().unwrap().code(), Some(255));
    assert_eq!(lab.client(0).machine("vole").await.unwrap().state, "asleep");
    lab.sh("vole", "while pgrep -x cat; do sleep 0.1; done").await;
}

#[tokio::test]
async fn a_host_with_no_room_for_a_waiting_guest_lets_it_run_and_keeps_its_connections() {
    let lab = Lab::with_flags(1, &["--paused-mib", "1"]).await;
    lab.add_base_image().await;
    lab.create_linux("vole", WAITING).await;
    let mut ssh = logged_in(&mut lab.cli("ssh vole")).await;
    let sleeps = async || lab.client(0).metrics().await.unwrap().sum("roost_sleeps_total", "");
    until("it has been paused", async || sleeps().await >= Some(1.0)).await;
    // It is paused again only after some traffic.
    check_echo(&mut ssh, 6).await;
    until("it has been paused twice", async || sleeps().await >= Some(2.0)).await;
    check_echo(&mut ssh, 7).await;
}
