//! The command that a machine keeps running.

use std::collections::BTreeSet;

use super::*;

async fn identity(client: &Client, name: &str) -> String {
    let request = Request::machine(name, Method::GET, "/");
    retried(async || client.call(&request).await).await.json::<Counter>().unwrap().identity
}

#[tokio::test]
async fn a_service_comes_back_after_a_failure_and_a_boot_until_it_is_replaced_or_removed() {
    let lab = Lab::with_linux(2).await;
    let client = lab.client(0);
    std::fs::write(lab.dir().join("counter.py"), include_str!("counter.py")).unwrap();
    // It fails until its program is there, and its shell is not the process that has the port.
    let service = "python3 counter.py & wait $!";
    let mut create = lab.cli("create vole --image base --idle-timeout-ms 0 --service");
    succeeds(create.arg(service)).await;
    assert!(succeeds(&mut lab.cli("service show vole")).await.contains(service));
    succeeds(&mut lab.cli("cp counter.py vole:counter.py")).await;
    let first = identity(&client, "vole").await;

    client.suspend("vole").await.unwrap();
    client.fork("vole", "pup", None).await.unwrap();
    assert_eq!(identity(&client, "vole").await, first);
    assert!(succeeds(&mut lab.cli("service show pup")).await.contains(service));

    lab.sh("vole", "kill -9 $(ps -o ppid= -C python3)").await;
    until("it is started again", async || identity(&client, "vole").await != first).await;
    let mut identities = BTreeSet::from([first, identity(&client, "vole").await]);
    assert!(succeeds(&mut lab.cli("logs vole")).await.contains("the service got signal 9"));

    client.flush("vole").await.unwrap();
    let client = lab.destroy_owner("vole").await;
    retried(async || client.call(&post("/v1/machines/vole/reboot")).await).await;
    assert!(identities.insert(identity(&client, "vole").await));

    let prints = async |script: &str, text: &str| {
        until(script, async || lab.sh("vole", script).await == text).await;
    };
    succeeds(lab.cli("service set vole").arg("echo $USER >>runs; exec sleep 1000")).await;
    prints("cat runs; pgrep -c python3; true", "user\n0").await;
    client.suspend("vole").await.unwrap();
    succeeds(&mut lab.cli("service rm vole")).await;
    prints("cat runs; pgrep -c sleep; true", "user\n0").await;
}

#[tokio::test]
async fn a_service_that_jams_the_console_is_started_again_and_harms_nothing_else() {
    let lab = Lab::with_linux(1).await;
    lab.create_linux("vole", "").await;
    let jam = "import os, sys, termios
print('run', sys.argv[1], flush=True)
termios.tcflow(1, termios.TCOOFF)
os.set_blocking(1, False)
try:
    while True: os.write(1, b'.')
except BlockingIOError:
    os.set_blocking(1, sys.argv[1] != '1')
    os._exit(1)";
    std::fs::write(lab.dir().join("jam.py"), jam).unwrap();
    succeeds(&mut lab.cli("cp jam.py vole:jam.py")).await;
    let service = "echo >>runs; python3 jam.py $(wc -l <runs)";
    succeeds(lab.cli("service set vole").arg(service)).await;
    until("it has run three times", async || {
        assert_eq!(lab.client(0).machine("vole").await.unwrap().epoch, 1);
        succeeds(&mut lab.cli("logs vole")).await.contains("run 3")
    })
    .await;
}

#[tokio::test]
async fn a_daemon_that_a_service_has_left_is_asked_to_end() {
    let lab = Lab::with_linux(1).await;
    lab.create_linux("vole", "").await;
    // It is ready only once its parent has gone.
    let daemon = "trap 'echo asked >state; exit' TERM
        while [ -e /proc/$$ ]; do sleep 0.1; done; echo ready >state; while :; do sleep 0.1; done";
    succeeds(lab.cli("service set vole").arg(format!("({daemon}) &"))).await;
    let is = async |state: &str| lab.sh("vole", "cat state; true").await == state;
    until("it is ready", async || is("ready").await).await;
    succeeds(&mut lab.cli("service rm vole")).await;
    until("it is asked", async || is("asked").await).await;
}

/// The supervisor asks its child to end with another signal, and leaves the daemon alone.
#[tokio::test]
async fn a_daemon_beside_a_running_service_is_asked_to_end_but_only_after_its_supervisor() {
    let lab = Lab::with_linux(1).await;
    lab.create_linux("vole", "").await;
    let daemon = r#"trap "echo term >>$1; exit" TERM; trap "echo usr1 >>$1; exit" USR1
        echo ready >$1; while :; do sleep 0.1; done"#;
    lab.sh("vole", &format!("cat >daemon <<'END'\n{daemon}\nEND")).await;
    let supervisor = "setsid sh daemon left & setsid sh daemon child &
        trap 'sleep 1; kill -USR1 $!; exit' TERM; echo ready >supervisor; wait";
    succeeds(lab.cli("service set vole").arg(supervisor)).await;
    let states = async || lab.sh("vole", "cat supervisor child left | xargs").await;
    until("all are ready", async || states().await == "ready ready ready").await;
    succeeds(&mut lab.cli("service rm vole")).await;
    until("the daemon is asked", async || states().await.ends_with("term")).await;
    assert_eq!(states().await, "ready ready usr1 ready term");
}

/// It notes each of its starts, and exits with 0 when it is asked to end.
const POLITE: &str = r#"trap 'kill $!; wait; exit 0' TERM; sleep 1000 &
    echo $$ >pid; echo ${NODE_EXTRA_CA_CERTS:-plain} >>starts; wait"#;

async fn set_polite(lab: &Lab) {
    succeeds(lab.cli("service set vole").arg(POLITE)).await;
}

/// Waits for so many starts, and then gives one too many the time to show.
async fn expect_starts(lab: &Lab, name: &str, count: usize) {
    let starts = async || lab.sh(name, "cat starts; true").await.lines().count();
    until("it has started", async || starts().await >= count).await;
    lab.sh(name, "sleep 2").await;
    assert_eq!(starts().await, count);
}

/// W1314.
#[tokio::test]
async fn a_service_that_is_set_again_starts_only_if_it_was_removed_or_has_ended() {
    let lab = Lab::with_linux(1).await;
    let client = lab.client(0);
    lab.create_linux("vole", "").await;
    for _ in 0..2 {
        set_polite(&lab).await;
        expect_starts(&lab, "vole", 1).await;
    }
    let early: Value = client.call_json(&post("/v1/machines/vole/checkpoints")).await.unwrap();
    let early = early["id"].as_str().unwrap();

    client.suspend("vole").await.unwrap();
    succeeds(&mut lab.cli("service rm vole")).await;
    for _ in 0..2 {
        set_polite(&lab).await;
        expect_starts(&lab, "vole", 2).await;
        client.suspend("vole").await.unwrap();
    }

    lab.sh("vole", "kill $(cat pid); while [ -e /proc/$(cat pid) ]; do sleep 0.1; done").await;
    client.suspend("vole").await.unwrap();
    expect_starts(&lab, "vole", 2).await;
    set_polite(&lab).await;
    expect_starts(&lab, "vole", 3).await;

    // What was asked after a checkpoint does not touch the process in it.
    client.fork("vole", "pup", Some(early)).await.unwrap();
    client.restore("vole", early).await.unwrap();
    for name in ["pup", "vole"] {
        expect_starts(&lab, name, 1).await;
    }
}

/// W1430.
#[tokio::test]
async fn a_job_that_is_set_again_just_after_it_began_runs_once() {
    let lab = Lab::with_linux(1).await;
    lab.create_linux("vole", "").await;
    lab.sh("vole", "mkfifo gate").await;
    for _ in 0..2 {
        succeeds(lab.cli("service set vole").arg("echo run >>starts; cat gate")).await;
        lab.sh("vole", "until [ -s starts ]; do sleep 0.05; done").await;
    }
    lab.sh("vole", "sleep 1; echo >gate; sleep 2").await;
    expect_starts(&lab, "vole", 1).await;
}

/// P1315.
#[tokio::test]
async fn a_service_has_the_trust_variables_from_its_first_start_after_its_machine_got_headers() {
    let lab = Lab::with_linux(1).await;
    lab.create_linux("vole", "--allow a.test").await;
    set_polite(&lab).await;
    expect_starts(&lab, "vole", 1).await;
    succeeds(&mut lab.cli("egress set vole --header a.test=X-Key:1")).await;
    expect_starts(&lab, "vole", 1).await;
    lab.sh("vole", "kill -9 $(cat pid)").await;
    expect_starts(&lab, "vole", 2).await;
    assert_eq!(lab.sh("vole", "xargs <starts").await, "plain /etc/ssl/roost.pem");
}
