//! Clients that are hostile, slow or too many, and requests that are held up inside a host.

use std::time::Duration;

use futures::future::join_all;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::harness::*;

/// A machine that is awake, its owner, and another host.
async fn awake_machine() -> (Lab, usize, usize) {
    let lab = Lab::start(2).await;
    lab.client(0).create(&sleepless("vole")).await.unwrap();
    lab.converged(1).await;
    let owner = lab.owner("vole").await;
    lab.client(1 - owner).status("vole").await.unwrap();
    (lab, owner, 1 - owner)
}

/// A request for the machine, up to the place for more headers.
fn opening(lab: &Lab, line: &str) -> String {
    format!("{line} HTTP/1.1\r\nHost: vole.localhost\r\nRoost-Token: {}\r\n", lab.spec().token)
}

async fn write(lab: &Lab, host: usize, text: &str) -> TcpStream {
    let mut stream = TcpStream::connect(lab.client(host).addr()).await.unwrap();
    // The host may hang up at any point.
    let _ = stream.write_all(text.as_bytes()).await;
    stream
}

/// All that the host sends before it hangs up.
async fn read(mut stream: TcpStream) -> String {
    let mut bytes = Vec::new();
    let _ = timeout(TEST_TIMEOUT, stream.read_to_end(&mut bytes)).await.unwrap();
    String::from_utf8_lossy(&bytes).into_owned()
}

async fn counter(lab: &Lab, host: usize) -> u64 {
    retried(async || lab.client(host).status("vole").await).await.0.counter
}

#[tokio::test]
async fn a_request_cannot_be_smuggled_in_the_body_of_another() {
    let (lab, owner, entry) = awake_machine().await;
    let hidden = "POST /count HTTP/1.1\r\nHost: vole.localhost\r\nContent-Length: 0\r\n\r\n";
    let (length, chunked) = (hidden.len(), format!("{:x}\r\n{hidden}\r\n0\r\n\r\n", hidden.len()));
    let framings = [
        format!("Content-Length: 4\r\nTransfer-Encoding: chunked\r\n\r\n{chunked}"),
        format!("Transfer-Encoding: chunked\r\nContent-Length: 4\r\n\r\n{chunked}"),
        format!("Content-Length: 0\r\nContent-Length: {length}\r\n\r\n{hidden}"),
        format!("Connection: Content-Length\r\nContent-Length: {length}\r\n\r\n{hidden}"),
        format!("Connection: Transfer-Encoding\r\nTransfer-Encoding: chunked\r\n\r\n{chunked}"),
        format!("Connection: Upgrade\r\nUpgrade: websocket\r\n\r\n{hidden}"),
    ];
    for (framing, host) in framings.iter().flat_map(|framing| [(framing, owner), (framing, entry)])
    {
        let request = format!("{}Connection: close\r\n{framing}", opening(&lab, "GET /"));
        let answer = read(write(&lab, host, &request).await).await;
        assert_eq!(answer.matches("HTTP/1.1 ").count(), 1, "{framing}: {answer}");
        assert_eq!(counter(&lab, host).await, 0, "{framing}");
    }
}

/// One HTTP/2 request, written by hand because a library would refuse to.
fn http2(fields: &[(&str, &str)], body: &str) -> Vec<u8> {
    let frame = |kind: u8, flags: u8, stream: u32, payload: &[u8]| {
        let length = (payload.len() as u32).to_be_bytes();
        [&length[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
    };
    let literal = |text: &str| [&[u8::try_from(text.len()).unwrap()], text.as_bytes()].concat();
    let field = |&(name, value)| [vec![0], literal(name), literal(value)].concat();
    let (data, headers, settings, go_away, end_stream, end_headers) = (0, 1, 4, 7, 1, 4);
    let frames = [
        b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_vec(),
        frame(settings, 0, 0, &[]),
        frame(headers, end_headers, 1, &fields.iter().flat_map(field).collect::<Vec<_>>()),
        frame(data, end_stream, 1, body.as_bytes()),
        frame(go_away, 0, 0, &[0; 8]),
    ];
    frames.concat()
}

#[tokio::test]
async fn a_request_cannot_be_smuggled_where_http2_becomes_http1() {
    let (lab, owner, entry) = awake_machine().await;
    let send = async |host: usize, method, path, extra: (&str, &str), body: &str| {
        let pseudo = [
            (":method", method),
            (":path", path),
            (":scheme", "http"),
            (":authority", "vole.localhost"),
        ];
        let fields = [&pseudo[..], &[("roost-token", &lab.spec().token), extra]].concat();
        let mut stream = TcpStream::connect(lab.client(host).addr()).await.unwrap();
        stream.write_all(&http2(&fields, body)).await.unwrap();
        read(stream).await
    };
    let hidden = "POST /count HTTP/1.1\r\nHost: v\r\nContent-Length: 0\r\n\r\n";
    let (split, chunked) = (format!("1\r\n\r\n{hidden}"), format!("0\r\n\r\n{hidden}"));
    let path = format!("/ HTTP/1.1\r\n\r\n{hidden}");
    for host in [owner, entry] {
        send(host, "GET", "/", ("content-length", "0"), hidden).await;
        send(host, "GET", "/", ("transfer-encoding", "chunked"), &chunked).await;
        send(host, "GET", "/", ("x-note", &split), "").await;
        send(host, "GET", "/", ("x-note", "1"), hidden).await;
        send(host, "GET", &path, ("x-note", "1"), "").await;
        send(host, "POST /count HTTP/1.1\r\nX:", "/", ("x-note", "1"), "").await;
    }
    // An honest request, written in the same way, is the first to count.
    let answer = send(entry, "POST", "/count", ("x-note", "1"), "").await;
    assert!(answer.contains(r#""counter":1,"#), "{answer}");
}

#[tokio::test]
async fn a_client_cannot_speak_as_a_host() {
    let (lab, _, entry) = awake_machine().await;
    let forged = "Roost-Onward: 127.0.0.1:1\r\nRoost-Purpose: ping\r\nRoost-Deadline: 0\r\n";
    let request = format!("{}{forged}Connection: close\r\n\r\n", opening(&lab, "POST /count"));
    let answer = read(write(&lab, entry, &request).await).await;
    assert!(answer.contains(r#""counter":1"#), "{answer}");
    assert!(answer.contains("roost-request-id: ") && !answer.contains("roost-clock"), "{answer}");
}

#[tokio::test]
async fn a_client_that_shuts_down_its_sending_half_is_answered() {
    let (lab, owner, entry) = awake_machine().await;
    for host in [owner, entry] {
        let mut stream = write(&lab, host, &format!("{}\r\n", opening(&lab, "POST /count"))).await;
        stream.shutdown().await.unwrap();
        assert!(read(stream).await.starts_with("HTTP/1.1 200"));
    }
}

#[tokio::test]
async fn slow_and_oversized_requests_are_cut_off_and_do_nothing() {
    let (lab, _, entry) = awake_machine().await;
    let opening = opening(&lab, "POST /count");
    let requests = [
        String::new(),
        opening.clone(),
        format!("{opening}Content-Length: 10\r\n\r\nhalf"),
        format!("{opening}X-Long: {}\r\n\r\n", "x".repeat(1 << 20)),
        format!("{opening}Connection: close\r\n{}\r\n", "X-Many: 1\r\n".repeat(95)),
    ];
    join_all(requests.iter().map(async |request| read(write(&lab, entry, request).await).await))
        .await;
    assert_eq!(counter(&lab, entry).await, 0);
}

#[tokio::test]
async fn a_request_that_lay_in_a_stopped_hosts_kernel_never_reaches_the_guest() {
    let (lab, owner, entry) = awake_machine().await;
    processes::freeze(lab.pid(entry).unwrap()).await;
    let request = format!("{}Connection: close\r\n\r\n", opening(&lab, "POST /count"));
    let stream = write(&lab, entry, &request).await;
    tokio::time::sleep(Duration::from_secs(10)).await;
    lab.signal(entry, Signal::CONT);

    let answer = read(stream).await;
    assert!(answer.starts_with("HTTP/1.1 503"), "{answer}");
    assert_eq!(counter(&lab, owner).await, 0);
    assert_eq!(counter(&lab, entry).await, 0);
}

#[tokio::test]
async fn a_flood_of_strangers_costs_the_bucket_nothing() {
    let lab = Lab::start(1).await;
    let request =
        |n| format!("GET / HTTP/1.1\r\nHost: m{n}.localhost\r\nConnection: close\r\n\r\n");
    lab.tap.take_calls("machines/m");
    for n in 0..500 {
        assert!(read(write(&lab, 0, &request(n)).await).await.starts_with("HTTP/1.1 401"));
    }
    assert!(lab.tap.take_calls("machines/m").is_empty());
}

#[tokio::test]
async fn the_api_describes_itself_and_has_one_shape_of_error() {
    let lab = Lab::start(1).await;
    let client = lab.client(0);
    let document = client.send(&get("/openapi.json")).await.unwrap();
    let document: Value = serde_json::from_slice(&document.body).unwrap();
    assert!(document["paths"]["/v1/machines/{name}/fork"]["post"]["responses"]["201"].is_object());
    assert_eq!(error_status(&client.send(&delete("/v1/hosts")).await.unwrap()), 405);
    assert_eq!(error_status(&client.send(&get("/v1/machines?limit=x")).await.unwrap()), 400);
}

#[tokio::test]
async fn hosts_halfway_through_a_rotation_of_the_cluster_key_are_one_fleet() {
    let lab = Lab::start(0).await;
    let (old, new) = ("old ".repeat(8), "new ".repeat(8));
    for (key, also) in [(&old, &new), (&new, &old)] {
        let mut host = roost_launcher::HostSpec::default();
        host.process.env.push(("ROOST_CLUSTER_KEY".into(), key.clone()));
        host.process.env.push(("ROOST_CLUSTER_KEY_ALSO".into(), also.clone()));
        lab.add_host(host).await.unwrap();
    }
    lab.acquainted().await;
    lab.client(0).make("vole").await;
    lab.converged(1).await;
    for client in lab.clients() {
        client.count("vole").await.unwrap();
    }
    assert_eq!(counter(&lab, 0).await, 2);
}

/// Release builds abort on a panic, so one would let a client stop a host.
#[tokio::test]
async fn mutated_requests_never_panic_a_host() {
    let (lab, owner, entry) = awake_machine().await;
    let token = &lab.spec().token;
    let call = |line: &str, headers: &str, body: &str| {
        let length = body.len();
        format!("{line} HTTP/1.1\r\n{headers}Content-Length: {length}\r\n\r\n{body}")
    };
    let api = format!("Host: api\r\nAuthorization: Bearer {token}\r\nIdempotency-Key: k\r\n");
    let address = format!("Host: 8080-vole.localhost:7\r\nRoost-Token: {token}\r\n");
    let e2b =
        format!("E2b-Sandbox-Id: vole\r\nE2b-Sandbox-Port: 49983\r\nX-Access-Token: {token}\r\n");
    let samples = [
        call("POST /v1/machines", &api, r#"{"name":"pup","memory_mib":16,"idle_timeout_ms":9}"#),
        call(
            "POST /v1/machines/vole/restore",
            &format!("{api}Roost-If-Epoch: 1\r\n"),
            r#"{"checkpoint":"a"}"#,
        ),
        call("POST /v1/volumes", &api, r#"{"name":"data","size_mib":1}"#),
        call("POST /v1/tokens", &api, r#"{"machines":["vole"],"expires_in_s":9}"#),
        call("GET /v1/machines?limit=1&after=a", &api, ""),
        call(
            "POST /sandboxes",
            &api,
            r#"{"templateID":"a:default","timeout":9,"metadata":{"a":"b"}}"#,
        ),
        call("GET /v2/sandboxes?metadata=a%3Db&state=running&limit=1&nextToken=a", &api, ""),
        call("GET /health", &e2b, ""),
        call("POST /work", &address, r#"{"read":[{"space":"disk","page":1,"count":1}]}"#),
    ];
    let splices =
        ["", "%", "%ff", "é", "\r\n", "-1", "0", "18446744073709551615", "4294967295", "\"", "/"];
    for round in 0..3000 {
        let mut request = samples[round % samples.len()].clone();
        let at = rand::random_range(0..request.len());
        let end = request.len().min(at + rand::random_range(0..3));
        let splice = splices[rand::random_range(0..splices.len())];
        let body = request.find("\r\n\r\n").unwrap() + 4;
        let length = |text: &str| format!("Content-Length: {}\r\n", text.len() - body);
        let before = length(&request);
        request.replace_range(at..end, splice);
        if at >= body {
            request = request.replacen(&before, &length(&request), 1);
        }
        let mut stream = write(&lab, [owner, entry][round % 2], &request).await;
        // A request that was made incomplete is waited for; hanging up on it is an attack too.
        let _ = timeout(Duration::from_millis(50), stream.read(&mut [0; 64])).await;
        for host in [owner, entry] {
            let log = std::fs::read_to_string(lab.log_path(host)).unwrap();
            assert!(!log.contains("panicked"), "at or before {request:?}");
        }
    }
    for client in lab.clients() {
        retried(async || client.hosts().await).await;
    }
}

#[tokio::test]
async fn a_refused_head_has_no_body_in_http2() {
    let lab = Lab::start(1).await;
    let socket = TcpStream::connect(lab.client(0).addr()).await.unwrap();
    let (mut requests, connection) = h2::client::handshake(socket).await.unwrap();
    tokio::spawn(connection);
    for url in ["http://vole.localhost/", "http://localhost/v1/machines"] {
        let request = http::Request::head(url).body(()).unwrap();
        let answer = requests.send_request(request, true).unwrap().0.await.unwrap();
        assert!(answer.status() == 401 && answer.body().is_end_stream(), "{answer:?}");
    }
}
