//! Clients that acknowledge no output, as E2B's SDKs do, when they pause or their host crashes.

use std::time::Duration;

use roost_agent::protocol::process::{Event, EventMessage, Output};
use roost_agent::protocol::{Envelopes, STREAM_TYPE, envelope};
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use crate::harness::processes::{freeze, signal, succeeds};
use crate::harness::*;

/// A socket filter of this one instruction drops every packet.
const BPF_RET: u16 = 6;

async fn call(lab: &Lab, host: usize, name: &str, message: Value) -> TcpStream {
    call_with(lab, host, name, "", message).await
}

async fn call_with(lab: &Lab, host: usize, name: &str, headers: &str, message: Value) -> TcpStream {
    let (body, token) = (envelope(&message), &lab.spec().token);
    let head = format!(
        "POST /process.Process/{name} HTTP/1.0\r\nhost: localhost\r\ne2b-sandbox-id: vole\r\nx-access-token: {token}\r\n\
         {headers}content-type: {STREAM_TYPE}\r\ncontent-length: {}\r\n\r\n",
        body.len()
    );
    let mut socket = TcpStream::connect(lab.client(host).addr()).await.unwrap();
    socket.write_all(&[head.as_bytes(), &body].concat()).await.unwrap();
    socket
}

/// Starts a script, and waits until its answer has begun.
async fn start(lab: &Lab, host: usize, tag: &str, words: &str) -> TcpStream {
    let message = json!({"process": {"cmd": "sh", "args": ["-c", words]}, "tag": tag});
    let socket = call(lab, host, "Start", message).await;
    timeout(TEST_TIMEOUT, socket.peek(&mut [0])).await.unwrap().unwrap();
    socket
}

async fn output(mut socket: TcpStream) -> Vec<u8> {
    let mut answer = Vec::new();
    while timeout(TEST_TIMEOUT, socket.read_buf(&mut answer)).await.unwrap().unwrap() > 0 {}
    let body = answer.split_off(answer.windows(4).position(|it| it == b"\r\n\r\n").unwrap() + 4);
    let (mut events, mut output) =
        (Envelopes::new(http_body_util::Full::new(body.into())), Vec::new());
    while let Some(EventMessage { event }) = events.next().await.unwrap() {
        if let Event::Data(Output::Stdout(bytes)) = event {
            output.extend(bytes.0);
        }
    }
    output
}

#[tokio::test]
async fn output_and_an_end_that_a_crashed_host_held_are_sent_again() {
    let lab = Lab::with_linux(3).await;
    lab.create_linux("vole", "").await;
    let owner = lab.owner("vole").await;
    let entry = (owner + 1) % 3;
    let ends = format!("{}; echo held; touch ends", wait_for("go"));
    let runs = format!("{}; echo held; touch runs; {}", wait_for("go"), wait_for("stop"));
    let _streams =
        (start(&lab, entry, "ends", &ends).await, start(&lab, entry, "runs", &runs).await);
    let sh = async |words: &str| output(start(&lab, owner, "sh", words).await).await;
    sh("true").await;
    freeze(lab.pid(entry).unwrap()).await;
    // The silence is longer than the agent allows for output to arrive.
    sh(&format!("touch go; {}; {}; sleep 3", wait_for("ends"), wait_for("runs"))).await;
    signal(lab.pid(entry).unwrap(), Signal::KILL);
    sh("touch stop").await;
    for tag in ["runs", "ends"] {
        let again = call(&lab, owner, "Connect", json!({"process": {"tag": tag}})).await;
        assert_eq!(output(again).await, b"held\n", "{tag}");
    }
}

fn wait_for(file: &str) -> String {
    format!("until [ -e {file} ]; do sleep 0.1; done")
}

async fn attach(lab: &Lab, tag: &str) -> TcpStream {
    call(lab, 0, "Connect", json!({"process": {"tag": tag}})).await
}

/// One of the two hosts is the owner. The commands that end do so before anybody could notice.
#[tokio::test]
async fn output_and_an_end_that_a_clients_network_lost_are_sent_again() {
    let lab = Lab::with_linux(2).await;
    lab.create_linux("vole", "").await;
    let (mut streams, mut tags) = (Vec::new(), Vec::new());
    for (host, last) in (0..2).flat_map(|host| [(host, "true".into()), (host, wait_for("stop"))]) {
        let tag = format!("tag{}", tags.len());
        let words = format!("{}; echo lost; touch {tag}; {last}", wait_for("go"));
        let stream = start(&lab, host, &tag, &words).await;
        let drop_all = [socket2::SockFilter::new(BPF_RET, 0, 0, 0)];
        socket2::SockRef::from(&stream).attach_filter(&drop_all).unwrap();
        streams.push(stream);
        tags.push(tag);
    }
    // The silence is longer than the agent allows for output to arrive.
    let have_spoken = Vec::from_iter(tags.iter().map(|tag| wait_for(tag))).join("; ");
    lab.sh("vole", &format!("touch go; {have_spoken}; sleep 3; touch stop")).await;
    for tag in tags {
        assert_eq!(output(attach(&lab, &tag).await).await, b"lost\n", "{tag}");
    }
}

/// The host has taken the output from the guest, and stalls before it can doubt that it has arrived.
#[tokio::test]
async fn output_and_an_end_that_a_host_took_just_before_it_stalled_are_sent_again() {
    let lab = Lab::with_linux(1).await;
    lab.create_linux("vole", "").await;
    lab.sh("vole", "mkfifo go stop").await;
    // At first the guest waits for pages from its stalled host, and notices the stall by that.
    for round in 0..3 {
        let (tags, mut streams) = ([format!("ends{round}"), format!("runs{round}")], Vec::new());
        for (tag, last) in tags.iter().zip(["true", "read _ < stop"]) {
            let words = format!("exec 3<>go; touch {tag}; read _ <&3; echo lost; {last}");
            streams.push(start(&lab, 0, tag, &words).await);
        }
        lab.sh("vole", &format!("{}; {}", wait_for(&tags[0]), wait_for(&tags[1]))).await;
        let drop_all = [socket2::SockFilter::new(BPF_RET, 0, 0, 0)];
        streams.iter().for_each(|it| socket2::SockRef::from(it).attach_filter(&drop_all).unwrap());
        lab.sh("vole", "printf '\\n\\n' > go; sleep 0.2").await;
        freeze(lab.pid(0).unwrap()).await;
        // The stall is longer than the agent allows for output to arrive.
        sleep(Duration::from_millis(2500)).await;
        lab.signal(0, Signal::CONT);
        lab.sh("vole", ": > stop; sleep 1").await;
        for tag in tags {
            assert_eq!(output(attach(&lab, &tag).await).await, b"lost\n", "{tag}");
        }
    }
}

/// Nothing shows how much of what reached its computer an SDK's program has taken, so the agent must
/// guess. Only an offset gives each byte once.
#[tokio::test]
async fn output_that_a_client_left_unread_is_given_exactly_to_one_that_names_its_offset() {
    let lab = Lab::with_linux(1).await;
    lab.create_linux("vole", "").await;
    let words =
        format!("echo $$ >pid; echo read; echo unread; touch said; {}; echo late", wait_for("go"));
    let stream = start(&lab, 0, "t", &words).await;
    // The silence is longer than the agent allows for output to arrive.
    let pid = lab.sh("vole", &format!("{}; sleep 3; cat pid", wait_for("said"))).await;
    drop(stream);
    succeeds(&mut lab.cli("suspend vole")).await;
    lab.sh("vole", "touch go").await;
    // The guess may skip what was sent, but never what was not, and it changes no byte.
    let guessed = output(attach(&lab, "t").await).await;
    assert!(b"read\nunread\nlate\n".ends_with(&guessed) && guessed.ends_with(b"late\n"));
    let exact = succeeds(&mut lab.cli(&format!("exec vole --attach {pid} --offset 5"))).await;
    assert_eq!(exact, "unread\nlate\n");
}

/// The first output is too large for the buffers on its way, and the second fits in them.
#[tokio::test]
async fn a_client_with_a_token_may_read_nothing_for_longer_than_a_minute() {
    let lab = Lab::with_linux(1).await;
    lab.create_linux("vole", "").await;
    let mut streams = Vec::new();
    for bytes in [10_000_000, 500_000] {
        streams.push((bytes, start(&lab, 0, "t", &format!("head -c {bytes} /dev/zero")).await));
    }
    sleep(Duration::from_secs(80)).await;
    for (bytes, stream) in streams {
        assert_eq!(output(stream).await.len(), bytes);
    }
}

/// The output is too large for the buffers on its way. One of the two hosts is the owner.
#[tokio::test]
async fn a_stream_that_is_not_read_ends_at_its_timeout_and_its_output_is_kept() {
    let lab = Lab::with_linux(2).await;
    lab.create_linux("vole", "").await;
    let mut unread = Vec::new();
    for host in 0..2 {
        let words = format!("head -c 20M /dev/zero; echo last; touch done{host}");
        let start =
            json!({"process": {"cmd": "sh", "args": ["-c", words]}, "tag": host.to_string()});
        unread.push(call_with(&lab, host, "Start", "connect-timeout-ms: 8000\r\n", start).await);
    }
    let count = "ls | grep -c done; true";
    until("the commands end", async || lab.sh("vole", count).await == "2").await;
    for tag in ["0", "1"] {
        assert!(output(attach(&lab, tag).await).await.ends_with(b"\0last\n"), "{tag}");
    }
    lab.client(0).call(&update("vole", json!({"idle_timeout_ms": 500}))).await.unwrap();
    let is_running = async || lab.client(0).machine("vole").await.unwrap().state == "running";
    until("the machine sleeps", async || !is_running().await).await;
}
