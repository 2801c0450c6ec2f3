//! Hosts that are stopped, for long or again and again: how old their requests are taken to be, and
//! what becomes of the answers that they have begun.

use std::io::ErrorKind;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::join_all;
use http_body_util::Empty;
use hyper::client::conn::http2;
use hyper_util::rt::{TokioExecutor, TokioIo};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use crate::harness::*;
use crate::hostile_guests::forge_answer;

const COUNT: &str = "POST /count HTTP/1.1\r\nhost: vole.localhost\r\n\r\n";
const OPEN_ECHO: &str = "GET /echo HTTP/1.1\r\nhost: vole.localhost\r\nconnection: upgrade\r\n\
    upgrade: websocket\r\nsec-websocket-version: 13\r\n\
    sec-websocket-key: dGhlIHNhbXBsZSBub25jZQ==\r\n\r\n";
/// An answer must be ended within this time of its owner's failure.
const PROMISED: Duration = Duration::from_secs(10);

async fn create_public(client: &Client) {
    client.create(&NewMachine { public: Some(true), ..sleepless("vole") }).await.unwrap();
    client.status("vole").await.unwrap();
}

async fn connect(client: &Client) -> TcpStream {
    TcpStream::connect(client.addr()).await.unwrap()
}

/// Sends `request`, and reads until what has come ends with `last`.
async fn ask(stream: &mut TcpStream, request: &str, last: &str) -> String {
    stream.write_all(request.as_bytes()).await.unwrap();
    let mut text = String::new();
    while !text.ends_with(last) {
        text.push(timeout(TEST_TIMEOUT, stream.read_u8()).await.unwrap().unwrap().into());
    }
    text
}

async fn check_counts(stream: &mut TcpStream) {
    let answer = ask(stream, COUNT, "}").await;
    assert!(answer.starts_with("HTTP/1.1 200"), "{answer}");
}

async fn open_echo(client: &Client) -> TcpStream {
    let mut stream = connect(client).await;
    assert!(ask(&mut stream, OPEN_ECHO, "\r\n\r\n").await.starts_with("HTTP/1.1 101"));
    stream
}

/// What else comes on `stream`, which must end within the promised time.
async fn rest(mut stream: TcpStream) -> Result<Vec<u8>, ErrorKind> {
    let mut bytes = Vec::new();
    let read = timeout(PROMISED, stream.read_to_end(&mut bytes)).await.expect("it is still open");
    read.map(|_| bytes).map_err(|error| error.kind())
}

#[tokio::test]
async fn a_host_that_keeps_pausing_keeps_serving() {
    let lab = Lab::start(1).await;
    let (client, pid) = (lab.client(0), lab.pid(0).unwrap());
    create_public(&client).await;
    let (mut busy, mut idle) = (connect(&client).await, connect(&client).await);
    check_counts(&mut idle).await;
    let stutter = async {
        loop {
            processes::signal(pid, Signal::STOP);
            sleep(Duration::from_millis(800)).await;
            processes::signal(pid, Signal::CONT);
            sleep(Duration::from_millis(350)).await;
        }
    };
    let traffic = async {
        let began = Instant::now();
        while began.elapsed() < Duration::from_secs(11) {
            check_counts(&mut busy).await;
            check_counts(&mut connect(&client).await).await;
            sleep(Duration::from_millis(200)).await;
        }
        check_counts(&mut idle).await;
    };
    tokio::select! { () = stutter => {}, () = traffic => {} }
    processes::signal(pid, Signal::CONT);
}

/// The kernel knows only when a connection's latest bytes came, which would make the request look
/// new.
#[tokio::test]
async fn a_request_that_lay_in_the_kernel_is_refused_though_fresh_bytes_came_behind_it() {
    let lab = Lab::start(1).await;
    let client = lab.client(0);
    create_public(&client).await;
    let (mut kept, mut idle) = (connect(&client).await, connect(&client).await);
    check_counts(&mut kept).await;
    check_counts(&mut idle).await;
    let (sender, connection) =
        http2::handshake(TokioExecutor::new(), TokioIo::new(connect(&client).await)).await.unwrap();
    tokio::spawn(connection);
    let send = |method, path| {
        let url = format!("http://vole.localhost{path}");
        let request = http::Request::builder().method(method).uri(url);
        sender.clone().send_request(request.body(Empty::<Bytes>::new()).unwrap())
    };
    assert_eq!(send("GET", "/").await.unwrap().status(), 200);

    processes::freeze(lab.pid(0).unwrap()).await;
    kept.write_all(COUNT.as_bytes()).await.unwrap();
    let old = send("POST", "/count");
    sleep(Duration::from_secs(10)).await;
    let fresh = send("GET", "/");
    sleep(Duration::from_millis(50)).await;
    lab.signal(0, Signal::CONT);

    assert_eq!(old.await.unwrap().status(), 503);
    assert!(ask(&mut kept, "", "}}").await.starts_with("HTTP/1.1 503"));
    drop(fresh.await);
    assert_eq!(retried(async || client.status("vole").await).await.0.counter, 2);
    check_counts(&mut kept).await;
    check_counts(&mut idle).await;
}

#[tokio::test]
async fn answers_that_have_begun_are_broken_off_when_their_owner_freezes_and_not_before() {
    let lab = Lab::start(2).await;
    create_public(&lab.client(0)).await;
    let owner = lab.owner("vole").await;
    let entry = lab.besides(owner);
    let websocket = open_echo(&entry).await;
    let mut downloads = Vec::new();
    for version in ["1.1", "1.0"] {
        let request = format!("POST /forge HTTP/{version}\r\nhost: vole.localhost\r\n\r\n");
        let begun = "HTTP/1.1 200 OK\r\ntransfer-encoding: chunked\r\n\r\n5\r\nbegun\r\n";
        let mut stream = connect(&entry).await;
        let last = if version == "1.1" { "begun\r\n" } else { "begun" };
        forge_answer(&entry, ask(&mut stream, &request, last), begun).await;
        downloads.push(stream);
    }
    let [chunked, unframed] = downloads.try_into().unwrap();
    let streams = [websocket, chunked, unframed];

    sleep(Duration::from_secs(8)).await;
    for stream in &streams {
        let quiet = stream.try_read(&mut [0]).map_err(|error| error.kind());
        assert_eq!(quiet, Err(ErrorKind::WouldBlock));
    }
    processes::freeze(lab.pid(owner).unwrap()).await;
    // No closing message and no last chunk. HTTP/1.0 has neither, so only a reset can tell its
    // client.
    let expected = [Ok(vec![]), Ok(vec![]), Err(ErrorKind::ConnectionReset)];
    assert_eq!(join_all(streams.map(rest)).await, expected);
}

/// The owner still answers its peers, and cannot read that its lease has ended.
#[tokio::test]
async fn a_quiet_answer_is_broken_off_when_its_owner_has_lost_the_bucket_and_its_lease() {
    let lab = Lab::start(0).await;
    let shared_tap = lab.tap.endpoint().trim_start_matches("http://").parse().unwrap();
    let own_tap = Tap::start(shared_tap, String::new()).await;
    let spec = HostSpec { bucket_endpoint: Some(own_tap.endpoint()), ..HostSpec::default() };
    let owner = lab.client(lab.add_host(spec).await.unwrap());
    create_public(&owner).await;
    let entry = lab.client(lab.add_host(HostSpec::default()).await.unwrap());
    lab.acquainted().await;
    let streams = [open_echo(&entry).await, open_echo(&owner).await];

    own_tap.set(Mode::Away);
    until("the machine has been taken over", async || {
        entry.status("vole").await.is_ok_and(|(_, answer)| answer.epoch() > Some(1))
    })
    .await;
    assert_eq!(join_all(streams.map(rest)).await, [Ok(vec![]), Ok(vec![])]);
}
