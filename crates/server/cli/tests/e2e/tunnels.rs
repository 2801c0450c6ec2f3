//! Tunnels to probes, entering at a host that is not the owner. `linux::tunnels` has real servers.

use std::io::ErrorKind;
use std::net::SocketAddr;
use std::process::Stdio;
use std::time::Duration;

use futures::{SinkExt, StreamExt};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::process::{Child, Command};
use tokio::time::{sleep, timeout};
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::protocol::Role;

use crate::harness::processes::{fails, succeeds};
use crate::harness::*;
use crate::projects::project;

const COUNT: &str = "POST /count HTTP/1.1\r\nContent-Length: 0\r\n\r\n";

/// `roost`, with these words, on a host that does not own `vole`.
pub async fn cli_elsewhere(lab: &Lab, words: &str) -> Command {
    let (mut command, entry) = (lab.cli(words), lab.besides(lab.owner("vole").await));
    command.env("ROOST_URL", format!("http://{}", entry.addr()));
    command
}

/// Starts a `roost proxy`, and returns it with the address that it listens on.
pub async fn listening(proxy: &mut Command) -> (Child, SocketAddr) {
    let mut child = proxy.arg("--listen=127.0.0.1:0").stdout(Stdio::piped()).spawn().unwrap();
    let line = BufReader::new(child.stdout.take().unwrap()).lines().next_line().await.unwrap();
    (child, line.unwrap().split(' ').next().unwrap().parse().unwrap())
}

type Tunnel = WebSocketStream<roost_client::Upgraded>;

/// Opens a tunnel to `vole` as any program may, at a host that does not own it.
pub async fn open_tunnel(lab: &Lab, query: &str) -> Tunnel {
    let request = as_websocket(get(format!("/v1/machines/vole/tunnel{query}")));
    let (_, socket) = lab.besides(lab.owner("vole").await).upgrade(&request).await.unwrap();
    WebSocketStream::from_raw_socket(socket, Role::Client, None).await
}

/// Reads to the end, and gives the code that a browser would: 1006 if the host has sent no close.
pub async fn close_code(mut tunnel: Tunnel) -> u16 {
    loop {
        match timeout(TEST_TIMEOUT, tunnel.next()).await.unwrap() {
            Some(Ok(Message::Close(frame))) => return frame.map_or(1000, |it| it.code.into()),
            Some(Ok(_)) => {}
            Some(Err(_)) | None => return 1006,
        }
    }
}

/// A connection on which the probe has answered once.
async fn counted(address: SocketAddr) -> TcpStream {
    let mut connection = TcpStream::connect(address).await.unwrap();
    connection.write_all(COUNT.as_bytes()).await.unwrap();
    while connection.read_u8().await.unwrap() != b'}' {}
    connection
}

/// Waits for a reset, and returns what came before it.
pub async fn until_reset(mut connection: TcpStream) -> String {
    let mut rest = Vec::new();
    let end = timeout(TEST_TIMEOUT, connection.read_to_end(&mut rest)).await.unwrap();
    assert_eq!(end.unwrap_err().kind(), ErrorKind::ConnectionReset);
    String::from_utf8_lossy(&rest).trim().into()
}

#[tokio::test]
async fn a_tunnel_on_standard_input_wakes_its_machine_and_lets_it_sleep_again() {
    let lab = Lab::start(2).await;
    let client = lab.client(0);
    client.create(&NewMachine { idle_timeout_ms: Some(200), ..sleepless("vole") }).await.unwrap();
    let requests = lab.dir().join("requests");
    std::fs::write(&requests, COUNT).unwrap();
    for counter in 1..=2 {
        let mut proxy = cli_elsewhere(&lab, "proxy vole 8080").await;
        let answer = succeeds(proxy.stdin(std::fs::File::open(&requests).unwrap())).await;
        assert!(answer.contains(&format!("\"counter\":{counter}")), "{answer}");
        until("it sleeps", async || client.machine("vole").await.unwrap().state == "asleep").await;
    }
    assert!(fails(&mut lab.cli("proxy vole 5432")).await.contains("listens on port 5432"));
    assert!(
        fails(&mut lab.cli("proxy nobody 80 --listen 127.0.0.1:0")).await.contains("not_found")
    );
}

#[tokio::test]
async fn a_tunnels_client_is_reset_by_a_suspend_and_by_the_end_of_its_token() {
    let lab = Lab::start(2).await;
    let operator = lab.client(0);
    operator.make("vole").await;
    let made = operator.create_token(&["vole"], 600).await.unwrap();
    let mut proxy = cli_elsewhere(&lab, "proxy vole 8080").await;
    let (_proxy, address) = listening(proxy.env("ROOST_TOKEN", &made.token)).await;

    let connection = counted(address).await;
    operator.suspend("vole").await.unwrap();
    assert_eq!(until_reset(connection).await, "");

    let connection = counted(address).await;
    operator.call(&delete(format!("/v1/tokens/{}", made.id))).await.unwrap();
    assert_eq!(until_reset(connection).await, "");
    assert_eq!(operator.status("vole").await.unwrap().0.counter, 2);
}

#[tokio::test]
async fn a_guest_that_has_been_replaced_answers_nothing_more_through_its_tunnel() {
    let lab = Lab::start(3).await;
    lab.client(0).make("vole").await;
    let owner = lab.owner("vole").await;
    let mut proxy = lab.cli("proxy vole 8080");
    proxy.env("ROOST_URL", format!("http://{}", lab.client(owner).addr()));
    let (_proxy, address) = listening(&mut proxy).await;
    let mut connection = counted(address).await;

    lab.stop_past_its_lease(owner).await;
    retried(async || lab.besides(owner).status("vole").await).await;
    connection.write_all(COUNT.as_bytes()).await.unwrap();
    lab.signal(owner, Signal::CONT);
    assert_eq!(until_reset(connection).await, "");
}

#[tokio::test]
async fn a_tunnel_needs_a_token_for_its_machine_even_if_that_is_public() {
    let lab = Lab::start(1).await;
    let operator = lab.client(0);
    operator.create(&NewMachine { public: Some(true), ..sleepless("vole") }).await.unwrap();
    operator.make("mole").await;
    let neighbour =
        operator.with_token(&operator.create_token(&["mole"], 600).await.unwrap().token);
    let (stranger, team) = (operator.without_token(), project(&operator, "team", json!({})).await);
    for (client, path, status) in [
        (&operator, "vole/tunnel", 101),
        (&neighbour, "mole/tunnel", 101),
        (&stranger, "vole/tunnel", 401),
        (&neighbour, "vole/tunnel", 403),
        (&team, "vole/tunnel", 404),
        (&team, "mole/tunnel", 404),
        (&team, "vole/ssh", 404),
        (&operator, "nobody/tunnel", 404),
        (&operator, "vole/tunnel?port=0", 400),
        (&operator, "vole/tunnel?prot=80", 400),
        (&operator, "vole/tunnel?port=49983", 422),
    ] {
        let request = as_websocket(get(format!("/v1/machines/{path}")));
        assert_eq!(client.send(&request).await.unwrap().status, status, "{path}");
    }
    let stale = as_websocket(get("/v1/machines/vole/tunnel")).header("roost-if-epoch", 99);
    assert_eq!(refusal(operator.call(&stale).await), 409);
    assert_eq!(refusal(operator.call(&get("/v1/machines/vole/tunnel")).await), 422);
}

/// A tunnel on which a probe has begun to send far more than the buffers on the way can hold.
async fn downloading() -> (Lab, Tunnel) {
    let lab = Lab::start(2).await;
    lab.client(0).make("vole").await;
    let mut tunnel = open_tunnel(&lab, "").await;
    for text in ["GET /disk/0?count=15000 HTTP/1.1\r\nConnection: close\r\n\r\n", ""] {
        tunnel.send(Message::binary(text)).await.unwrap();
    }
    tunnel.next().await.unwrap().unwrap();
    (lab, tunnel)
}

#[tokio::test]
async fn a_suspend_is_a_break_to_a_tunnels_client_that_is_behind_with_reading() {
    let (lab, tunnel) = downloading().await;
    sleep(Duration::from_secs(2)).await;
    retried(async || lab.client(0).suspend("vole").await).await;
    assert_eq!(close_code(tunnel).await, 1011);
}

#[tokio::test]
async fn a_tunnels_client_may_read_nothing_for_over_a_minute() {
    let (_lab, tunnel) = downloading().await;
    sleep(Duration::from_secs(70)).await;
    assert_eq!(close_code(tunnel).await, 1000);
}
