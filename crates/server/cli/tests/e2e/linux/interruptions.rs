//! `roost exec` and `roost cp` when their machine moves, sleeps or goes back, or their reader stops.

use std::fs;
use std::process::{Output, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use roost_agent::protocol::process::{Event, EventMessage, Output as Channel};
use roost_agent::protocol::{Envelopes, STREAM_TYPE, envelope};
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::process::{Child, Command};
use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;

use super::until_moved;
use super::working::{Talk, script};
use crate::harness::processes::{freeze, signal, succeeds};
use crate::harness::*;

async fn lab(hosts: usize) -> Lab {
    let lab = Lab::with_linux(hosts).await;
    lab.create_linux("vole", "").await;
    lab
}

fn spawn(command: &mut Command) -> Child {
    command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
}

/// Starts a script, and takes the first byte of its output.
async fn begun(lab: &Lab, words: &str) -> (Child, u8) {
    let mut exec = spawn(&mut script(lab, "", words));
    let first = exec.stdout.as_mut().unwrap().read_u8().await.unwrap();
    (exec, first)
}

/// Waits until it has ended, or its output has not moved for a long time.
async fn ended(mut child: Child) -> (Output, String) {
    let (mut pipe, mut stdout) = (child.stdout.take().unwrap(), Vec::new());
    while timeout(TEST_TIMEOUT, pipe.read_buf(&mut stdout)).await.unwrap().unwrap() > 0 {}
    let output = Output { stdout, ..child.wait_with_output().await.unwrap() };
    let complaint = String::from_utf8_lossy(&output.stderr).into_owned();
    (output, complaint)
}

fn numbers(last: u32) -> Vec<u8> {
    (1..=last).flat_map(|n| format!("{n}\n").into_bytes()).collect()
}

async fn drain_owner(lab: &Lab) {
    let owner = lab.owner("vole").await;
    succeeds(&mut lab.cli(&format!("drain {}", lab.name(owner)))).await;
    until_moved(&lab.besides(owner), "vole", &lab.name(owner)).await;
}

async fn until_there(lab: &Lab, test: &str) {
    lab.sh("vole", &format!("timeout 60 sh -c 'until {test}; do sleep 0.1; done'")).await;
}

/// Stands in front of a host, and never tells it that a client has left. It holds back what a client
/// sends if that has `marker` in it, until the sender that it hands out is dropped. If that sender is
/// used instead, the call is passed on and its answer is lost.
async fn front(client: &Client, marker: &str) -> (String, mpsc::Receiver<oneshot::Sender<()>>) {
    let (listener, host) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), client.addr());
    let url = format!("http://{}", listener.local_addr().unwrap());
    let ((held, holds), marker) = (mpsc::channel(1), Arc::<str>::from(marker));
    tokio::spawn(async move {
        while let Ok((mut near, _)) = listener.accept().await {
            let mut far = TcpStream::connect(host).await.unwrap();
            let (held, marker) = (held.clone(), marker.clone());
            tokio::spawn(async move {
                let ((mut from_near, mut to_near), (mut from_far, mut to_far)) =
                    (near.split(), far.split());
                let loses_answer = AtomicBool::new(false);
                let there = async {
                    let mut buffer = vec![0; 1 << 16];
                    while let Ok(length @ 1..) = from_near.read(&mut buffer).await {
                        if String::from_utf8_lossy(&buffer[..length]).contains(&*marker) {
                            let (hold, released) = oneshot::channel();
                            drop(held.send(hold).await);
                            loses_answer.store(released.await.is_ok(), SeqCst);
                        }
                        drop(to_far.write_all(&buffer[..length]).await);
                    }
                    std::future::pending().await
                };
                let back = async {
                    let mut buffer = vec![0; 1 << 16];
                    while let Ok(length @ 1..) = from_far.read(&mut buffer).await
                        && !loses_answer.load(SeqCst)
                    {
                        drop(to_near.write_all(&buffer[..length]).await);
                    }
                };
                tokio::select! { () = there => {}, () = back => {} }
            });
        }
    });
    (url, holds)
}

#[tokio::test]
async fn megabytes_of_output_that_wait_for_their_reader_follow_a_move() {
    let lab = lab(2).await;
    let mut talk = Talk::start(script(&lab, "", "seq -f %0999.0f 8000"));
    for line in 1..=8000 {
        assert_eq!(talk.hear().await.unwrap(), format!("{line:0999}"));
        if line == 1 {
            drain_owner(&lab).await;
        }
    }
    assert_eq!(talk.end().await.0, 0);
}

#[tokio::test]
async fn input_that_is_pending_follows_a_move() {
    let lab = lab(2).await;
    fs::write(lab.dir().join("input"), numbers(60_000)).unwrap();
    let late = "head -c 1; touch began; until [ -e go ]; do sleep 0.1; done; cat";
    let mut command = script(&lab, "", late);
    command.stdin(fs::File::open(lab.dir().join("input")).unwrap());
    let exec = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    until_there(&lab, "test -e began").await;
    drain_owner(&lab).await;
    lab.sh("vole", "touch go").await;
    let (output, complaint) = ended(exec).await;
    assert!(output.status.success() && output.stdout == numbers(60_000), "{complaint}");
}

#[tokio::test]
async fn exec_fails_if_the_machine_forgets_input_or_writes_other_output() {
    let lab = lab(2).await;
    let [mut middle, mut last] =
        ["cat >middle", "cat >last; sleep 1000"].map(|it| Talk::start(script(&lab, "", it)));
    let dice = "touch dice; until [ -e go ]; do sleep 0.1; done; cat /proc/sys/kernel/random/uuid; touch cast; sleep 1000";
    let mut dice = Talk::start(script(&lab, "", dice));
    until_there(&lab, "test -e middle -a -e last -a -e dice").await;
    let checkpoint = lab.client(0).checkpoint("vole").await.unwrap();
    middle.say("lost\n").await;
    last.say("lost\n").await;
    last.child.stdin = None;
    until_there(&lab, "touch go; test -s middle -a -s last").await;
    dice.hear().await.unwrap();

    // The third is held back until the command has written as much again.
    crate::harness::processes::freeze(dice.child.id().unwrap()).await;
    succeeds(&mut lab.cli(&format!("restore vole {checkpoint}"))).await;
    until_there(&lab, "touch go; test -e cast").await;
    signal(dice.child.id().unwrap(), Signal::CONT);
    for talk in [middle, last, dice] {
        let (code, complaint) = talk.end().await;
        assert!(code == 1 && complaint.contains("gone back"), "{code}: {complaint}");
    }
}

#[tokio::test]
async fn input_that_a_command_turned_down_is_sent_again_if_the_machine_goes_back() {
    let lab = lab(1).await;
    fs::write(lab.dir().join("input"), numbers(60_000)).unwrap();
    let words = "head -c 1 >began; until [ -e go ]; do sleep 0.1; done; head -c 100000 >got; exec <&-; \
                 touch closed; until [ -e stop ]; do sleep 0.1; done; wc -c <got";
    let mut command = script(&lab, "", words);
    command.stdin(fs::File::open(lab.dir().join("input")).unwrap());
    let exec = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    until_there(&lab, "test -s began").await;
    let checkpoint = lab.client(0).checkpoint("vole").await.unwrap();
    until_there(&lab, "touch go; test -e closed").await;
    succeeds(&mut lab.cli(&format!("restore vole {checkpoint}"))).await;
    // The command reads on only once `exec` has had time to attach again.
    lab.sh("vole", "sleep 3; touch go stop").await;
    let (output, complaint) = ended(exec).await;
    assert!(output.status.success(), "{complaint}");
    assert_eq!(String::from_utf8_lossy(&output.stdout), "100000\n");
}

#[tokio::test]
async fn a_lost_answer_does_not_hide_from_cp_that_the_machine_has_gone_back() {
    let lab = lab(1).await;
    fs::create_dir(lab.dir().join("tree")).unwrap();
    fs::write(lab.dir().join("tree/a"), "a").unwrap();
    let (url, mut holds) = front(&lab.client(0), "/filesystem.Filesystem/").await;
    let copy = spawn(lab.cli("cp tree vole:").env("ROOST_URL", url));
    let mut next_call = async || timeout(TEST_TIMEOUT, holds.recv()).await.unwrap().unwrap();
    // The first call looks at the destination, and the second makes the directory.
    drop(next_call().await);
    next_call().await.send(()).unwrap();
    let mut hold = next_call().await;
    let checkpoint = lab.client(0).checkpoint("vole").await.unwrap();
    while lab.sh("vole", "ls tree").await != "a" {
        drop(hold);
        hold = next_call().await;
    }
    succeeds(&mut lab.cli(&format!("restore vole {checkpoint}"))).await;
    drop((hold, holds));
    let (output, complaint) = ended(copy).await;
    assert!(!output.status.success() && complaint.contains("gone back"), "{complaint}");
}

#[tokio::test]
async fn cp_follows_a_move_and_fails_if_the_machine_goes_back() {
    let lab = lab(2).await;
    fs::create_dir(lab.dir().join("tree")).unwrap();
    for name in ["a", "b", "c"] {
        fs::write(lab.dir().join("tree").join(name), name).unwrap();
    }
    let held_at = async |marker, passes, words: &str| {
        let (url, mut holds) = front(&lab.client(0), marker).await;
        let copy = spawn(lab.cli(words).env("ROOST_URL", url));
        for _ in 0..passes {
            timeout(TEST_TIMEOUT, holds.recv()).await.unwrap();
        }
        (copy, timeout(TEST_TIMEOUT, holds.recv()).await.unwrap())
    };
    let (copy, hold) = held_at("/WriteBatch", 1, "cp tree vole:").await;
    drain_owner(&lab).await;
    drop(hold);
    let (output, complaint) = ended(copy).await;
    assert!(output.status.success(), "{complaint}");
    assert_eq!(lab.sh("vole", "cat tree/*").await, "abc");

    let checkpoint = lab.client(0).checkpoint("vole").await.unwrap();
    // Between two files each way, and after the last.
    for (marker, passes, words) in [
        ("/WriteBatch", 1, "cp tree vole:new"),
        ("/ReadBatch", 1, "cp vole:tree back"),
        ("/Confirm", 0, "cp tree vole:new"),
    ] {
        let (copy, hold) = held_at(marker, passes, words).await;
        succeeds(&mut lab.cli(&format!("restore vole {checkpoint}"))).await;
        drop(hold);
        let (output, complaint) = ended(copy).await;
        assert!(
            !output.status.success() && complaint.contains("gone back"),
            "{words}: {complaint}"
        );
    }
}

#[tokio::test]
async fn cp_fails_if_the_host_crashes_between_two_of_its_calls() {
    let lab = lab(2).await;
    fs::create_dir(lab.dir().join("tree")).unwrap();
    for number in 0..100 {
        fs::write(lab.dir().join(format!("tree/{number}")), "data").unwrap();
    }
    lab.sh("vole", "true").await;
    succeeds(&mut lab.cli("flush vole")).await;
    let (url, mut holds) = front(&lab.besides(lab.owner("vole").await), "/WriteBatch").await;
    let copy = spawn(lab.cli("cp tree vole:").env("ROOST_URL", url));
    timeout(TEST_TIMEOUT, holds.recv()).await.unwrap();
    let hold = timeout(TEST_TIMEOUT, holds.recv()).await.unwrap();
    lab.destroy_owner("vole").await;
    drop((hold, holds));
    let (output, complaint) = ended(copy).await;
    // On a slow computer the host may have flushed the first files by itself.
    match output.status.success() {
        true => assert_eq!(lab.sh("vole", "ls tree | wc -l").await, "100"),
        false => assert!(complaint.contains("gone back"), "{complaint}"),
    }
}

#[tokio::test]
async fn cp_sends_again_a_file_that_was_cut_off() {
    let lab = lab(1).await;
    // The marker is so far in that the request has set off, and so many that no read splits all.
    fs::write(lab.dir().join("file"), [vec![0; 70_000], b"marker".repeat(3)].concat()).unwrap();
    let (url, mut holds) = front(&lab.client(0), "marker").await;
    let copy = spawn(lab.cli("cp file vole:").env("ROOST_URL", url));
    let _hold = timeout(TEST_TIMEOUT, holds.recv()).await.unwrap();
    drop(holds);
    until_there(&lab, "sudo ls -l /proc/*/fd 2>&1 | grep -q /home/user/#").await;
    succeeds(&mut lab.cli("suspend vole")).await;
    let (output, complaint) = ended(copy).await;
    assert!(output.status.success(), "{complaint}");
    assert_eq!(lab.sh("vole", "wc -c <file").await, "70018");
}

#[tokio::test]
async fn a_detached_command_keeps_its_output_and_a_gap_in_that_is_told() {
    let lab = lab(1).await;
    let (url, _) = front(&lab.client(0), "never sent").await;
    let attach = async |words: &str, flags: &str| {
        let mut detach = script(&lab, "--detach", words);
        let pid = succeeds(detach.env("ROOST_URL", &url)).await.trim().to_owned();
        until_there(&lab, &format!("! test -e /proc/{pid}")).await;
        ended(spawn(&mut lab.cli(&format!("exec vole --attach {pid} {flags}")))).await
    };
    let (output, complaint) = attach("echo it went wrong >&2; exit 3", "").await;
    assert_eq!((output.status.code(), &*complaint), (Some(3), "it went wrong\n"));
    let (output, complaint) = attach("seq 300000; exit 4", "").await;
    assert!(output.stdout.len() > 900_000 && numbers(300_000).ends_with(&output.stdout));
    let told = format!("{} bytes", numbers(300_000).len() - output.stdout.len());
    assert!(complaint.contains(&told) && complaint.contains("no longer kept"), "{complaint}");
    assert_eq!(output.status.code(), Some(4));
    let (output, complaint) = attach("seq 300000", "--offset 0").await;
    assert!(output.status.code() == Some(1) && complaint.contains("not kept"), "{complaint}");
}

#[tokio::test]
async fn the_advice_after_a_suspend_skips_and_repeats_nothing() {
    let lab = lab(2).await;
    let endless = "i=0; until [ -e stop ]; do seq $((i + 1)) $((i += 5000)); done";
    let (exec, first) = begun(&lab, endless).await;
    let mut suspend = lab.cli("suspend vole");
    let both = async { tokio::join!(ended(exec), succeeds(&mut suspend)) };
    let ((before, complaint), _) =
        timeout(TEST_TIMEOUT, both).await.expect("the suspend was undone");
    assert_eq!(lab.client(0).machine("vole").await.unwrap().state, "asleep");
    let advice = complaint.split('`').nth(1).unwrap_or_else(|| panic!("{complaint}"));
    let exec = spawn(&mut lab.cli(advice.strip_prefix("roost ").unwrap()));
    let ((after, complaint), _) = tokio::join!(ended(exec), lab.sh("vole", "touch stop"));
    assert!(after.status.success(), "{complaint}");
    let all = [vec![first], before.stdout, after.stdout].concat();
    assert!(all == numbers(all.iter().filter(|byte| **byte == b'\n').count() as u32));
}

#[tokio::test]
async fn no_attachment_is_advised_in_the_middle_of_a_slow_pipe() {
    let lab = lab(1).await;
    let mut talk = Talk::start(script(&lab, "", "cat >got"));
    talk.say("the first line\n").await;
    until_there(&lab, "test -s got").await;
    succeeds(&mut lab.cli("suspend vole")).await;
    let (code, complaint) = talk.end().await;
    assert!(code == 1 && complaint.contains("not had all its input"), "{code}: {complaint}");
}

/// W3256.
#[tokio::test]
async fn input_that_flows_does_not_undo_a_suspend() {
    let lab = lab(2).await;
    let entry = lab.client(1 - lab.owner("vole").await);
    let mut command = script(&lab, "", "head -c 1000000 >/dev/null; echo; wc");
    command.env("ROOST_URL", format!("http://{}", entry.addr()));
    command.stdin(fs::File::open("/dev/zero").unwrap());
    let mut exec = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    exec.stdout.as_mut().unwrap().read_u8().await.unwrap();
    succeeds(&mut lab.cli("suspend vole")).await;
    let (_, complaint) = timeout(TEST_TIMEOUT, ended(exec)).await.expect("the suspend was undone");
    assert!(complaint.contains("was suspended"), "{complaint}");
    assert_eq!(entry.machine("vole").await.unwrap().state, "asleep");
}

#[tokio::test]
async fn exec_does_not_undo_a_slow_suspend() {
    let lab = lab(1).await;
    let (exec, _) = begun(&lab, "echo; sleep 1000").await;
    let (client, hold) = (lab.client(0), lab.tap.hold_writes("machines/vole/", Stage::Request));
    let held = async {
        hold.caught_one().await;
        tokio::time::sleep(Duration::from_secs(15)).await;
        lab.tap.stop_catching();
        hold.release().await;
    };
    let suspend = post("/v1/machines/vole/suspend");
    // A repeat after its 502 would hide that it had been undone.
    let begun = until(
        "the suspend has begun",
        async || !matches!(client.call(&suspend).await, Err(CallError::Refused(it)) if it.status == 503),
    );
    tokio::join!(begun, held);
    let (_, complaint) = ended(exec).await;
    assert!(complaint.contains("was suspended"), "{complaint}");
    assert_eq!(client.machine("vole").await.unwrap().state, "asleep");
}

#[tokio::test]
async fn exec_does_not_take_an_idle_sleep_for_a_suspend() {
    let lab = lab(2).await;
    let owner = lab.owner("vole").await;
    let (client, entry) = (lab.client(owner), 1 - owner);
    // A suspend that has been undone says nothing about a later sleep.
    lab.sh("vole", "true").await;
    retried(async || client.suspend("vole").await).await;
    let urls = [entry, owner].map(|host| format!("http://{}", lab.client(host).addr()));
    let mut command = script(&lab, "", "head -n 1; wc -l");
    command.env("ROOST_URL", urls.join(","));
    let mut talk = Talk::start(command);
    talk.say("first\n").await;
    assert_eq!(talk.hear().await.unwrap(), "first");
    succeeds(&mut lab.cli("update vole --idle-timeout-ms 1000 --pause false")).await;

    // It hears of the break only once the machine sleeps, as it would from a host that went silent.
    let pid = talk.child.id().unwrap();
    freeze(pid).await;
    lab.kill(entry).await;
    until("it sleeps", async || client.machine("vole").await.unwrap().state == "asleep").await;
    signal(pid, Signal::CONT);
    until("it has attached again, or given up", async || {
        talk.child.try_wait().unwrap().is_some()
            || client.machine("vole").await.unwrap().state == "running"
    })
    .await;
    assert_eq!(talk.child.try_wait().unwrap(), None, "it took the sleep for a suspend");
    talk.say("second\n").await;
    talk.child.stdin = None;
    assert_eq!(talk.hear().await.unwrap(), "1");
    assert_eq!(talk.end().await, (0, String::new()));
}

#[tokio::test]
async fn a_machine_that_has_gone_back_gives_out_other_ids() {
    let lab = lab(1).await;
    let client = lab.client(0);
    let checkpoint = client.checkpoint("vole").await.unwrap();
    let watch = post("/filesystem.Filesystem/CreateWatcher").json(&json!({"path": "/tmp"}));
    let watch = watch.header("e2b-sandbox-id", "vole").header("x-access-token", &lab.spec().token);
    let ids = async || {
        succeeds(&mut lab.cli(&format!("restore vole {checkpoint}"))).await;
        let pid = succeeds(&mut script(&lab, "--detach", "sleep 1000")).await;
        (pid, retried(async || client.call_json::<Value>(&watch).await).await)
    };
    let (lost, new) = (ids().await, ids().await);
    assert!(lost.0 != new.0 && lost.1 != new.1, "{lost:?} and then {new:?}");
}

/// The SDKs' calls, on a connection of their own whose answer is not read.
#[tokio::test]
async fn a_client_that_acknowledges_nothing_is_sent_again_what_a_suspend_cut_off() {
    let lab = lab(1).await;
    let call = async |name: &str, message| {
        let (body, token) = (envelope(&message), &lab.spec().token);
        let head = format!(
            "POST /process.Process/{name} HTTP/1.0\r\nhost: localhost\r\ne2b-sandbox-id: vole\r\nx-access-token: {token}\r\n\
             content-type: {STREAM_TYPE}\r\ncontent-length: {}\r\n\r\n",
            body.len()
        );
        let mut socket = TcpStream::connect(lab.client(0).addr()).await.unwrap();
        socket.write_all(&[head.as_bytes(), &body].concat()).await.unwrap();
        socket
    };
    let words = "seq 60000; touch said; until [ -e stop ]; do sleep 0.1; done";
    let _unread =
        call("Start", json!({"process": {"cmd": "sh", "args": ["-c", words]}, "tag": "t"})).await;
    until_there(&lab, "test -e said").await;
    succeeds(&mut lab.cli("suspend vole")).await;
    lab.sh("vole", "touch stop").await;
    let (mut socket, mut answer) =
        (call("Connect", json!({"process": {"tag": "t"}})).await, Vec::new());
    timeout(TEST_TIMEOUT, socket.read_to_end(&mut answer)).await.unwrap().unwrap();
    let body = answer.split_off(answer.windows(4).position(|it| it == b"\r\n\r\n").unwrap() + 4);
    let (mut events, mut output) =
        (Envelopes::new(http_body_util::Full::new(body.into())), Vec::new());
    while let Some(EventMessage { event }) = events.next().await.unwrap() {
        if let Event::Data(Channel::Stdout(bytes)) = event {
            output.extend(bytes.0);
        }
    }
    assert!(output == numbers(60_000), "{} bytes came", output.len());
}

#[tokio::test]
async fn a_reader_may_pause_for_longer_than_a_host_waits() {
    const BYTES: usize = 30_000_000;
    let lab = lab(1).await;
    let (exec, _) = begun(&lab, &format!("head -c {BYTES} /dev/zero")).await;
    tokio::time::sleep(Duration::from_secs(80)).await;
    let (output, complaint) = ended(exec).await;
    assert_eq!((output.status.code(), 1 + output.stdout.len()), (Some(0), BYTES), "{complaint}");
}

#[tokio::test]
async fn signals_end_an_exec_whose_output_is_blocked() {
    let lab = lab(1).await;
    for signals in [&[Signal::TERM][..], &[Signal::INT, Signal::TERM]] {
        let (mut exec, _) = begun(&lab, "trap '' INT TERM; exec yes").await;
        let pipe = exec.stdout.as_ref().unwrap();
        until("the pipe is full", async || rustix::io::ioctl_fionread(pipe).unwrap() > 30_000)
            .await;
        signals.iter().for_each(|it| signal(exec.id().unwrap(), *it));
        let status = timeout(Duration::from_secs(15), exec.wait()).await.unwrap().unwrap();
        assert_eq!(status.code(), Some(1));
        lab.sh(
            "vole",
            "for p in /proc/[0-9]*; do ! grep -qsx yes $p/comm || kill -9 ${p#/proc/}; done",
        )
        .await;
    }
}
