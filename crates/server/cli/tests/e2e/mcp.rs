//! `roost mcp`, when a connection to its only URL fails.

use std::process::Stdio;
use std::time::Duration;

use roost_agent::protocol::envelope;
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::process::{Child, ChildStdout, Command};
use tokio::time::{sleep, timeout};

use crate::harness::ROOST;

const PATIENCE: Duration = Duration::from_secs(60);

struct Mcp {
    process: Child,
    output: BufReader<ChildStdout>,
    calls: u32,
}

impl Mcp {
    /// It would go on trying for longer than any test waits.
    async fn start(url: &str, ca_cert: Option<&std::path::Path>) -> Self {
        Self::retrying_for("600", url, ca_cert).await
    }

    async fn retrying_for(seconds: &str, url: &str, ca_cert: Option<&std::path::Path>) -> Self {
        let mut command = Command::new(ROOST);
        command.args(["mcp", "--retry-s", seconds]).env("ROOST_URL", url).env("ROOST_TOKEN", "any");
        command.envs(ca_cert.map(|file| ("ROOST_CA_CERT", file)));
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).kill_on_drop(true);
        let mut process = command.spawn().unwrap();
        let output = BufReader::new(process.stdout.take().unwrap());
        let mut mcp = Self { process, output, calls: 0 };
        let client = json!({"name": "test", "version": "1"});
        let hello =
            json!({"protocolVersion": "2025-06-18", "capabilities": {}, "clientInfo": client});
        mcp.call("initialize", hello).await;
        mcp.send(json!({"jsonrpc": "2.0", "method": "notifications/initialized"})).await;
        mcp
    }

    async fn send(&mut self, message: Value) {
        let input = self.process.stdin.as_mut().unwrap();
        input.write_all(format!("{message}\n").as_bytes()).await.unwrap();
    }

    async fn call(&mut self, method: &str, params: Value) -> Value {
        self.calls += 1;
        self.send(json!({"jsonrpc": "2.0", "id": self.calls, "method": method, "params": params}))
            .await;
        let mut line = String::new();
        timeout(PATIENCE, self.output.read_line(&mut line)).await.unwrap().unwrap();
        serde_json::from_str::<Value>(&line).unwrap()["result"].take()
    }

    /// Uses a tool that must not act twice.
    async fn delete(&mut self) -> Result<(), String> {
        let tool = json!({"name": "delete_machine", "arguments": {"machine": "m"}});
        let result = self.call("tools/call", tool).await;
        match result["isError"].as_bool().unwrap() {
            true => Err(result["content"][0]["text"].to_string()),
            false => Ok(()),
        }
    }
}

/// A socket that does not listen refuses connections, and keeps its port.
fn socket_at(port: u16) -> TcpSocket {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_reuseport(true).unwrap();
    socket.bind(([127, 0, 0, 1], port).into()).unwrap();
    socket
}

async fn take_request(listener: TcpListener) -> TcpStream {
    let (mut stream, _) = timeout(PATIENCE, listener.accept()).await.unwrap().unwrap();
    assert!(stream.read(&mut [0; 4096]).await.unwrap() > 0);
    stream
}

async fn answer_one(listener: TcpListener) {
    let answer = b"HTTP/1.1 204 No Content\r\nconnection: close\r\n\r\n";
    take_request(listener).await.write_all(answer).await.unwrap();
}

/// P1591.
#[tokio::test]
async fn mcp_waits_for_a_host_that_restarts_but_not_for_a_wrong_url_and_sends_nothing_twice() {
    let kept = socket_at(0);
    let address = kept.local_addr().unwrap();
    let listen = || socket_at(address.port()).listen(1).unwrap();
    let mut mcp = Mcp::start(&format!("http://{address}"), None).await;
    assert!(mcp.delete().await.unwrap_err().contains("cannot reach"));
    let first = answer_one(listen());
    tokio::join!(first, async { mcp.delete().await.unwrap() });

    let restart = async {
        sleep(Duration::from_secs(1)).await;
        answer_one(listen()).await;
    };
    tokio::join!(restart, async { mcp.delete().await.unwrap() });

    let crash = take_request(listen());
    let (outcome, ()) = tokio::join!(mcp.delete(), async { drop(crash.await) });
    assert!(outcome.unwrap_err().contains("may have had effect"));
}

/// P1591.
#[tokio::test]
async fn mcp_tries_a_connection_again_that_is_dropped_in_its_handshake() {
    let balancer = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let authority = tempfile::NamedTempFile::new().unwrap();
    let made = rcgen::generate_simple_self_signed(["roost".into()]).unwrap();
    std::fs::write(&authority, made.cert.pem()).unwrap();
    let url = format!("https://{}", balancer.local_addr().unwrap());
    let mut mcp = Mcp::start(&url, Some(authority.path())).await;
    let drop_two = async {
        for _ in 0..2 {
            drop(balancer.accept().await.unwrap());
        }
    };
    tokio::select! {
        outcome = mcp.delete() => panic!("it gave up: {outcome:?}"),
        () = drop_two => {}
    }
}

/// L1562.
#[tokio::test]
async fn mcp_does_not_send_a_call_that_was_cancelled_while_its_host_was_down() {
    let kept = socket_at(0);
    let address = kept.local_addr().unwrap();
    let listen = || socket_at(address.port()).listen(1).unwrap();
    let mut mcp = Mcp::start(&format!("http://{address}"), None).await;
    let first = answer_one(listen());
    tokio::join!(first, async { mcp.delete().await.unwrap() });

    let tool = json!({"name": "delete_machine", "arguments": {"machine": "m"}});
    mcp.send(json!({"jsonrpc": "2.0", "id": 99, "method": "tools/call", "params": tool})).await;
    sleep(Duration::from_secs(1)).await;
    let which = json!({"requestId": 99});
    mcp.send(json!({"jsonrpc": "2.0", "method": "notifications/cancelled", "params": which})).await;
    mcp.call("ping", json!({})).await;
    sleep(Duration::from_secs(1)).await;
    assert!(timeout(Duration::from_secs(5), listen().accept()).await.is_err());
}

/// The connection of the next request, whose path must have `part` in it.
async fn request_for(part: &str, listener: &TcpListener) -> TcpStream {
    let accepted = timeout(PATIENCE, listener.accept()).await;
    let mut stream = BufReader::new(accepted.unwrap_or_else(|_| panic!("no {part}")).unwrap().0);
    let (mut head, mut length) = (String::new(), 0);
    while !head.ends_with("\r\n\r\n") {
        assert!(stream.read_line(&mut head).await.unwrap() > 0);
    }
    if let Some(text) = head.lines().find_map(|it| it.strip_prefix("content-length: ")) {
        length = text.parse().unwrap();
    }
    stream.read_exact(&mut vec![0; length]).await.unwrap();
    assert!(head.lines().next().unwrap().contains(part), "{head}");
    stream.into_inner()
}

/// W3253.
#[tokio::test]
async fn the_kill_of_a_cancelled_command_outlasts_an_outage_even_if_that_has_broken_its_stream() {
    let refusal = b"HTTP/1.1 503 No\r\nroost-error: unavailable\r\nconnection: close\r\n\r\n";
    for is_broken in [false, true] {
        let host = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", host.local_addr().unwrap());
        let mut mcp = Mcp::retrying_for("0", &url, None).await;
        let tool = json!({"name": "run", "arguments": {"machine": "m", "command": "sleep 50"}});
        mcp.send(json!({"jsonrpc": "2.0", "id": 99, "method": "tools/call", "params": tool})).await;
        let mut stream = request_for("/Start", &host).await;
        let start =
            envelope(&json!({"event": {"start": {"pid": 7, "offset": 0, "has_timeout": true}}}));
        stream.write_all(&[b"HTTP/1.1 200 OK\r\n\r\n", &*start].concat()).await.unwrap();
        let mut look = None;
        if is_broken {
            stream.shutdown().await.unwrap();
            look = Some(request_for("/v1/machines/m", &host).await);
        }
        let which = json!({"requestId": 99});
        mcp.send(json!({"jsonrpc": "2.0", "method": "notifications/cancelled", "params": which}))
            .await;
        mcp.call("ping", json!({})).await;
        if let Some(mut look) = look {
            look.write_all(refusal).await.unwrap();
        }
        for _ in 0..3 {
            request_for("/Kill", &host).await.write_all(refusal).await.unwrap();
        }
    }
}
