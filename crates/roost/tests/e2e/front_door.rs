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
    let _ = timeout(PATIENCE, stream.read_to_end(&mut bytes)).await.unwrap();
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
        let mut host = roost_load::fleet::HostSpec::default();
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
