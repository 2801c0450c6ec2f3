//! Requests and settings that are rare, and lawful.

use std::time::Duration;

use roost_client::probe::{PAGE_BYTES, page_bytes};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use crate::harness::*;
use crate::hostile_guests::forge_answer;

/// A public machine, whose owner is one of two hosts. Each test goes through both.
async fn two_ways_in() -> Lab {
    let lab = Lab::start(2).await;
    lab.client(0).create(&NewMachine { public: Some(true), ..sleepless("vole") }).await.unwrap();
    lab.converged(1).await;
    lab
}

async fn write(client: &Client, text: &str) -> TcpStream {
    let mut stream = TcpStream::connect(client.addr()).await.unwrap();
    stream.write_all(text.as_bytes()).await.unwrap();
    stream
}

async fn read_to_end(mut stream: TcpStream) -> Vec<u8> {
    let mut bytes = Vec::new();
    timeout(TEST_TIMEOUT, stream.read_to_end(&mut bytes)).await.unwrap().unwrap();
    bytes
}

async fn ask(client: &Client, text: &str) -> String {
    String::from_utf8(read_to_end(write(client, text).await).await).unwrap()
}

async fn read_head(stream: &mut TcpStream) -> String {
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        head.push(timeout(TEST_TIMEOUT, stream.read_u8()).await.unwrap().unwrap().into());
    }
    head
}

#[tokio::test]
async fn old_and_unusual_forms_of_a_request_reach_the_guest() {
    let (lab, mut counter) = (two_ways_in().await, 0);
    for client in lab.clients() {
        for head in [
            "POST /count HTTP/1.0\r\nhost: vole.localhost",
            "POST /count HTTP/1.1\r\nhost: VOLE.localhost.:80\r\nconnection: close",
            "POST http://vole.localhost/count HTTP/1.1\r\nhost: vole.localhost\r\nconnection: close",
            "POST /count HTTP/1.1\r\nhost: vole.localhost\r\nupgrade: h2c\r\nhttp2-settings: \r\n\
             connection: upgrade, http2-settings, close",
        ] {
            counter += 1;
            let answer = ask(&client, &format!("{head}\r\n\r\n")).await;
            assert!(answer.contains(&format!("\"counter\":{counter},")), "{head}: {answer}");
        }
    }
}

#[tokio::test]
async fn a_long_answer_to_http_1_0_is_not_chunked() {
    let lab = two_ways_in().await;
    lab.client(0).fill("vole", Memory, 16..316, 1).await;
    let pages: Vec<_> = (16..316).flat_map(|page| page_bytes(1, page)).collect();
    for client in lab.clients() {
        let request = "GET /memory/16?count=300 HTTP/1.0\r\nhost: vole.localhost\r\n\r\n";
        let mut stream = write(&client, request).await;
        assert!(read_head(&mut stream).await.contains(" 200 "));
        assert!(read_to_end(stream).await == pages);
    }
}

#[tokio::test]
async fn a_long_answer_to_a_client_that_has_shut_down_its_sending_half_is_whole() {
    let lab = two_ways_in().await;
    for client in lab.clients() {
        // So the answer cannot begin before the request has ended.
        let pid = client.status("vole").await.unwrap().0.pid;
        processes::freeze(pid).await;
        let request = "GET /memory/16?count=3000 HTTP/1.1\r\nhost: vole.localhost\r\n\r\n";
        let mut stream = write(&client, request).await;
        stream.shutdown().await.unwrap();
        processes::signal(pid, Signal::CONT);
        assert!(read_head(&mut stream).await.contains(" 200 "));
        assert_eq!(read_to_end(stream).await.len(), 3000 * PAGE_BYTES);
    }
}

#[tokio::test]
async fn a_client_that_shuts_down_its_sending_half_during_the_answer_gets_all_of_it() {
    let lab = two_ways_in().await;
    for client in lab.clients() {
        // More than the sockets hold, so the answer cannot have ended.
        let request = "GET /memory/16?count=8000 HTTP/1.1\r\nhost: vole.localhost\r\n\r\n";
        let mut stream = write(&client, request).await;
        assert!(read_head(&mut stream).await.contains(" 200 "));
        stream.shutdown().await.unwrap();
        assert_eq!(read_to_end(stream).await.len(), 8000 * PAGE_BYTES);
    }
}

/// One shuts down at once, and one so late that it is taken for a client that may have given up.
#[tokio::test]
async fn a_client_that_has_shut_down_its_sending_half_waits_for_a_slow_answer() {
    let lab = two_ways_in().await;
    let pid = lab.client(0).status("vole").await.unwrap().0.pid;
    processes::freeze(pid).await;
    let mut streams = Vec::new();
    for (client, pause_ms) in lab.clients().into_iter().zip([0, 500]) {
        let mut stream = write(&client, "GET / HTTP/1.1\r\nhost: vole.localhost\r\n\r\n").await;
        sleep(Duration::from_millis(pause_ms)).await;
        stream.shutdown().await.unwrap();
        streams.push(stream);
    }
    sleep(Duration::from_secs(3)).await;
    processes::signal(pid, Signal::CONT);
    for stream in streams {
        let answer = String::from_utf8(read_to_end(stream).await).unwrap();
        assert!(answer.starts_with("HTTP/1.1 200 ") && answer.ends_with('}'), "{answer:?}");
    }
}

/// Sends a request in HTTP/1.0, to which the guest says so much and then nothing more.
async fn answered_in_part(lab: &Lab, part: &str) -> TcpStream {
    answered_in_part_in(lab, "1.0", part).await
}

async fn answered_in_part_in(lab: &Lab, version: &str, part: &str) -> TcpStream {
    let (client, token) = (lab.client(0), &lab.spec().token);
    let head = format!(
        "POST /forge HTTP/{version}\r\nhost: vole.localhost\r\nroost-token: {token}\r\n\r\n"
    );
    forge_answer(&client, write(&client, &head), part).await.1
}

#[tokio::test]
async fn a_request_that_is_never_answered_ends_soon_after_its_client_gives_up() {
    let lab = two_ways_in().await;
    let stream = answered_in_part(&lab, "").await;
    let is_held = async || lab.total("roost_requests_held").await > 0.0;
    until("it is held", is_held).await;
    drop(stream);
    // TCP's own keepalive would take over a minute.
    until_within(Duration::from_secs(45), "it has ended", async || !is_held().await).await;
}

#[tokio::test]
async fn an_answer_in_http_1_0_that_is_cut_short_ends_in_a_reset() {
    for is_host_killed in [false, true] {
        let lab = two_ways_in().await;
        // A probe that is killed closes its socket, which would be the end of an answer without chunks.
        let part = "HTTP/1.1 200 OK\r\ntransfer-encoding: chunked\r\n\r\n4\r\nhalf\r\n";
        let mut stream = answered_in_part(&lab, part).await;
        read_head(&mut stream).await;
        match is_host_killed {
            true => lab.signal(0, Signal::KILL),
            false => {
                processes::signal(lab.client(0).status("vole").await.unwrap().0.pid, Signal::KILL)
            }
        }
        let end = timeout(TEST_TIMEOUT, stream.read_to_end(&mut Vec::new())).await.unwrap();
        assert!(end.is_err(), "it looked complete; killed: {is_host_killed}");
    }
}

/// A stream in HTTP/1.1 that has fallen quiet, and of which everything has been read.
async fn quiet_stream(lab: &Lab) -> TcpStream {
    let mut stream = answered_in_part_in(lab, "1.1", "HTTP/1.0 200 OK\r\n\r\nhalf").await;
    read_head(&mut stream).await;
    stream.read_exact(&mut [0; b"4\r\nhalf\r\n".len()]).await.unwrap();
    stream
}

#[tokio::test]
async fn a_quiet_stream_ends_soon_after_its_client_hangs_up() {
    let lab = two_ways_in().await;
    drop(quiet_stream(&lab).await);
    let has_ended = async || lab.total("roost_requests_held").await == 0.0;
    // TCP's own keepalive would take over a minute.
    until_within(Duration::from_secs(45), "it has ended", has_ended).await;
}

/// Python takes a zero and an orderly close for the last chunk, and a proxy may hide a reset.
#[tokio::test]
async fn a_stream_that_is_cut_short_at_a_half_close_has_nothing_like_a_last_chunk() {
    let lab = two_ways_in().await;
    let mut stream = quiet_stream(&lab).await;
    stream.shutdown().await.unwrap();
    timeout(TEST_TIMEOUT, stream.read_u8()).await.unwrap().unwrap_err();
}

#[tokio::test]
async fn a_small_body_may_take_longer_than_a_request_is_held() {
    let lab = two_ways_in().await;
    let upload = async |(client, page): (Client, u64)| {
        let length = format!("content-length: {PAGE_BYTES}");
        let head = format!("PUT /disk/{page} HTTP/1.1\r\nhost: vole.localhost\r\n{length}\r\n\r\n");
        let mut stream = write(&client, &head).await;
        for piece in page_bytes(1, page).chunks(PAGE_BYTES / 16) {
            sleep(Duration::from_millis(700)).await;
            stream.write_all(piece).await.unwrap();
        }
        assert!(read_head(&mut stream).await.starts_with("HTTP/1.1 204"));
    };
    futures::future::join_all(lab.clients().into_iter().zip(0..).map(upload)).await;
    lab.client(0).check("vole", Disk, 0..2, Some(1)).await;
}

#[tokio::test]
async fn an_upload_that_its_client_breaks_off_is_not_blamed_on_the_machine() {
    let lab = Lab::start(2).await;
    let (_, mut stream) = begin_upload_through_two_hosts(&lab).await;
    stream.shutdown().await.unwrap();
    let answer = String::from_utf8(read_to_end(stream).await).unwrap();
    assert!(answer.contains("the client broke off the request's body"), "{answer}");
}

#[tokio::test]
async fn an_upload_outlasts_a_sigterm_for_its_machines_host_or_for_its_own() {
    let upload = async |leaves_owner: bool| {
        let lab = Lab::start(2).await;
        let (entry, mut stream) = begin_upload_through_two_hosts(&lab).await;
        until("the guest has it", async || entry.machine("vole").await.unwrap().state == "running")
            .await;
        let owner = lab.owner("vole").await;
        let leaver = if leaves_owner { owner } else { 1 - owner };
        lab.signal(leaver, Signal::TERM);
        for page in 0..128 {
            sleep(Duration::from_millis(100)).await;
            stream.write_all(&page_bytes(1, page)).await.unwrap();
        }
        assert!(read_head(&mut stream).await.starts_with("HTTP/1.1 204"));
        assert!(lab.wait_exit(leaver, TEST_TIMEOUT).await.unwrap().success());
        lab.besides(leaver).check("vole", Disk, 0..128, Some(1)).await;
    };
    tokio::join!(upload(true), upload(false));
}

#[tokio::test]
async fn pipelined_requests_are_answered_in_order_and_a_head_has_no_body() {
    let lab = two_ways_in().await;
    let request = |line| format!("{line} HTTP/1.1\r\nhost: vole.localhost\r\n\r\n");
    let pairs = (request("HEAD /") + &request("POST /count")).repeat(20);
    let all = pairs + "HEAD / HTTP/1.1\r\nhost: vole.localhost\r\nconnection: close\r\n\r\n";
    for (client, first) in lab.clients().into_iter().zip([1, 21]) {
        let answers = ask(&client, &all).await;
        assert_eq!(answers.matches("HTTP/1.1 200 ").count(), 41, "{answers}");
        let counters = answers.split("\"counter\":").skip(1);
        let counters = counters.map(|rest| rest.split(',').next().unwrap().parse::<u64>().unwrap());
        assert!(counters.eq(first..first + 20), "{answers}");
    }
}

#[tokio::test]
async fn a_client_that_waits_to_be_asked_for_its_body_is_asked() {
    let lab = two_ways_in().await;
    for (client, seed) in lab.clients().into_iter().zip(1..) {
        let head = format!(
            "PUT /disk/7 HTTP/1.1\r\nhost: vole.localhost\r\nexpect: 100-continue\r\n\
             content-length: {PAGE_BYTES}\r\n\r\n"
        );
        let mut stream = write(&client, &head).await;
        assert!(read_head(&mut stream).await.starts_with("HTTP/1.1 100 "));
        stream.write_all(&page_bytes(seed, 7)).await.unwrap();
        assert!(read_head(&mut stream).await.starts_with("HTTP/1.1 204 "));
        client.check("vole", Disk, 7..8, Some(seed)).await;
    }
}

#[tokio::test]
async fn an_upload_that_is_broken_off_after_a_whole_page_writes_nothing() {
    let lab = two_ways_in().await;
    for client in lab.clients() {
        for framing in
            ["content-length: 8192\r\n\r\n", "transfer-encoding: chunked\r\n\r\n1000\r\n"]
        {
            let head = format!("PUT /disk/7 HTTP/1.1\r\nhost: vole.localhost\r\n{framing}");
            let mut stream = write(&client, &(head + &"x".repeat(PAGE_BYTES) + "\r\n")).await;
            // The guest serves others meanwhile.
            client.count("vole").await.unwrap();
            stream.shutdown().await.unwrap();
            let mut answer = Vec::new();
            // The connection may end with a reset.
            let _ = timeout(TEST_TIMEOUT, stream.read_to_end(&mut answer)).await.unwrap();
            assert!(!answer.starts_with(b"HTTP/1.1 2"));
            client.check("vole", Disk, 7..8, None).await;
        }
    }
}

#[tokio::test]
async fn a_tiny_and_a_huge_machine_keep_their_last_pages() {
    let lab = Lab::start(1).await;
    let client = lab.client(0);
    for (memory_mib, disk_mib, idle_timeout_ms) in [(1, 1, 1), (4096, 1 << 20, u64::MAX)] {
        let name = format!("of-{memory_mib}");
        let body = json!({
            "name": name, "memory_mib": memory_mib, "disk_mib": disk_mib,
            "idle_timeout_ms": idle_timeout_ms,
        });
        client.call(&post("/v1/machines").json(&body)).await.unwrap();
        for (space, mib) in [(Memory, memory_mib), (Disk, disk_mib)] {
            let last = mib * 256 - 1..mib * 256;
            client.fill(&name, space, last.clone(), 1).await;
            client.suspend(&name).await.unwrap();
            client.check(&name, space, last, Some(1)).await;
        }
    }
}

#[tokio::test]
async fn the_binary_needs_no_file_beside_it() {
    let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let alone = folder.path().join("another name");
    std::fs::hard_link(ROOST, &alone).unwrap();
    let fleet = Fleet::start(FleetSpec::new(alone, 1)).await.unwrap();
    fleet.client(0).make("vole").await;
    assert_eq!(fleet.client(0).count("vole").await.unwrap().0.counter, 1);
}

/// The head reaches the guest in time. The end of the body is held up between the hosts.
#[tokio::test]
async fn an_upload_that_has_failed_is_not_written_when_its_end_arrives_late() {
    let (lab, mut relay) = (Lab::start(0).await, Relay::bind().await);
    let mut spec = HostSpec::default();
    spec.process.args = vec![format!("--peer-advertise={}", relay.front)];
    let owner = lab.client(lab.add_host(spec).await.unwrap());
    relay.lead_to(lab.peer_addr(0));
    owner.create(&NewMachine { public: Some(true), ..sleepless("vole") }).await.unwrap();
    let entry = lab.client(lab.add_host(HostSpec::default()).await.unwrap());
    lab.acquainted().await;

    let length = format!("content-length: {}", 128 * PAGE_BYTES);
    let head = format!("PUT /disk/0 HTTP/1.1\r\nhost: vole.localhost\r\n{length}\r\n\r\n");
    let mut stream = write(&entry, &(head + &"x".repeat(127 * PAGE_BYTES))).await;
    let relayed = || relay.tape.lock().connections.iter().map(Vec::len).max().unwrap_or(0);
    until("all but the last page are through", async || relayed() > 127 * PAGE_BYTES).await;
    let closed = relay.valve.write().await;
    stream.write_all(&[1; PAGE_BYTES]).await.unwrap();
    let (answer, ()) = tokio::join!(read_head(&mut stream), sleep(Duration::from_secs(10)));
    assert!(answer.starts_with("HTTP/1.1 50"), "{answer}");

    owner.fill("vole", Disk, 0..128, 1).await;
    let held = async || owner.metrics().await.unwrap().sum("roost_requests_held", "");
    until("the owner has only that upload in hand", async || held().await == Some(1.0)).await;
    drop(closed);
    until("the owner is done with it", async || held().await == Some(0.0)).await;
    owner.check("vole", Disk, 0..128, Some(1)).await;
}

/// Sends the head of an upload of 128 pages to the host that does not own the machine.
async fn begin_upload_through_two_hosts(lab: &Lab) -> (Client, TcpStream) {
    lab.client(0).create(&NewMachine { public: Some(true), ..sleepless("vole") }).await.unwrap();
    let entry = lab.besides(lab.owner("vole").await);
    let length = format!("content-length: {}", 128 * PAGE_BYTES);
    let head = format!("PUT /disk/0 HTTP/1.1\r\nhost: vole.localhost\r\n{length}\r\n\r\n");
    let stream = write(&entry, &head).await;
    (entry, stream)
}

#[tokio::test]
async fn an_upload_through_two_hosts_may_take_longer_than_a_request_is_held() {
    let lab = Lab::start(2).await;
    let (entry, mut stream) = begin_upload_through_two_hosts(&lab).await;
    for page in 0..128 {
        stream.write_all(&page_bytes(1, page)).await.unwrap();
        if page % 20 == 0 {
            sleep(Duration::from_millis(1800)).await;
        }
    }
    assert!(read_head(&mut stream).await.starts_with("HTTP/1.1 204"));
    entry.check("vole", Disk, 0..128, Some(1)).await;
}

/// Nothing but the owner's receipt keeps the entry host from giving up at the deadline.
#[tokio::test]
async fn a_request_that_its_guest_has_begun_to_read_may_be_quiet_past_its_deadline() {
    let lab = Lab::start(2).await;
    let (_, mut stream) = begin_upload_through_two_hosts(&lab).await;
    stream.write_all(&vec![1; 127 * PAGE_BYTES]).await.unwrap();
    sleep(Duration::from_secs(11)).await;
    stream.write_all(&[1; PAGE_BYTES]).await.unwrap();
    let answer = read_head(&mut stream).await;
    assert!(answer.starts_with("HTTP/1.1 204"), "{answer}");
}

/// Otherwise a client would send its next request on a connection that is being closed.
#[tokio::test]
async fn an_upload_that_is_refused_unread_keeps_its_connection_or_says_that_it_ends() {
    let lab = two_ways_in().await;
    let token = format!("roost-token: {}", lab.spec().token);
    let bearer = format!("authorization: Bearer {}", lab.spec().token);
    let refused = [
        format!("PUT /disk/0 HTTP/1.1\r\nhost: absent.localhost\r\n{token}"),
        "PUT /disk/0 HTTP/1.1\r\nhost: absent.localhost".into(),
        "POST /v1/machines HTTP/1.1\r\nhost: localhost".into(),
        format!("POST /v1/absent HTTP/1.1\r\nhost: localhost\r\n{bearer}"),
    ];
    let chunk = |bytes| format!("transfer-encoding: chunked\r\n\r\n{bytes:x}\r\n");
    let length = |bytes| format!("content-length: {bytes}\r\n\r\n");
    for (head, bytes) in refused.iter().flat_map(|head| [(head, 100), (head, 320 << 10)]) {
        for (framing, end) in [(length(bytes), ""), (chunk(bytes), "\r\n0\r\n\r\n")] {
            let next = "GET /healthz HTTP/1.1\r\nhost: localhost\r\nconnection: close\r\n\r\n";
            let requests = format!("{head}\r\n{framing}{}{end}{next}", "x".repeat(bytes));
            let answers = ask(&lab.client(0), &requests).await;
            let (first, rest) = answers.split_once("\r\n\r\n").unwrap();
            let says_close = first.contains("connection: close");
            assert!(first.starts_with("HTTP/1.1 40"), "{head}: {answers}");
            assert_eq!(rest.contains("HTTP/1.1 200"), !says_close, "{head} {framing}: {answers}");
            assert_eq!(says_close, bytes > 100, "{head} {framing}: {answers}");
        }
    }
}

/// On a Node below 22.19, E2B's SDK fails every open stream at a GOAWAY.
#[tokio::test]
async fn a_leaving_host_sends_an_old_javascript_sdk_no_goaway_until_its_call_has_ended() {
    use crate::harness::frames::*;

    let lab = two_ways_in().await;
    let entry = 1 - lab.owner("vole").await;
    let client = lab.client(entry);
    let fields = [
        (":path", "/count"),
        (":authority", "vole.localhost"),
        ("content-length", "1"),
        ("user-agent", "e2b-js-sdk/2.0.0"),
    ];
    let mut socket = send_post(&client, &fields, frame(PING, 0, 0, &[0; 8])).await;
    kinds_until(&mut socket, PING).await;
    lab.signal(entry, Signal::TERM);
    until("it takes no connections", async || TcpStream::connect(client.addr()).await.is_err())
        .await;
    socket.write_all(&frame(DATA, END_STREAM, 1, b"x")).await.unwrap();
    assert!(!kinds_until(&mut socket, HEADERS).await.contains(&GOAWAY));
    kinds_until(&mut socket, GOAWAY).await;
}
