//! HTTP/2, streamed bodies and WebSockets, entering at a host that is not the owner.

use std::convert::Infallible;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use futures::{SinkExt, StreamExt};
use http_body_util::{BodyExt, Full, StreamBody};
use hyper::body::Frame;
use hyper::client::conn::{http1, http2};
use hyper_util::rt::{TokioExecutor, TokioIo};
use roost_client::probe::page_bytes;
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::client::IntoClientRequest;
use tokio_tungstenite::{WebSocketStream, client_async};

use crate::harness::*;

const IDLE_TIMEOUT: Duration = Duration::from_millis(200);

/// A machine that sleeps soon, and a host that does not own it.
async fn drowsy_machine() -> (Lab, Client) {
    let lab = Lab::start(2).await;
    let idle_timeout_ms = Some(IDLE_TIMEOUT.as_millis() as u64);
    lab.client(0).create(&NewMachine { idle_timeout_ms, ..sleepless("vole") }).await.unwrap();
    let entry = lab.besides(lab.owner("vole").await);
    (lab, entry)
}

async fn connect(client: &Client) -> TokioIo<TcpStream> {
    TokioIo::new(TcpStream::connect(client.addr()).await.unwrap())
}

async fn open_echo(lab: &Lab, entry: &Client) -> WebSocketStream<TcpStream> {
    open_echo_with(&lab.spec().token, entry).await
}

async fn open_echo_with(token: &str, entry: &Client) -> WebSocketStream<TcpStream> {
    let mut request = "ws://vole.localhost/echo".into_client_request().unwrap();
    request.headers_mut().insert("roost-token", token.parse().unwrap());
    let (socket, answer) = client_async(request, connect(entry).await.into_inner()).await.unwrap();
    assert!(answer.headers().contains_key("roost-epoch"));
    socket
}

async fn check_echo(socket: &mut WebSocketStream<TcpStream>, message: Message) {
    socket.send(message.clone()).await.unwrap();
    assert!(timeout(TEST_TIMEOUT, socket.next()).await.unwrap().unwrap().unwrap() == message);
}

async fn check_ends(mut socket: WebSocketStream<TcpStream>) {
    let last = timeout(TEST_TIMEOUT, socket.next()).await.unwrap();
    assert!(matches!(last, None | Some(Err(_) | Ok(Message::Close(_)))), "{last:?}");
}

#[tokio::test]
async fn one_http2_connection_carries_many_requests_to_a_machine_and_to_the_api() {
    let (lab, entry) = drowsy_machine().await;
    let (sender, connection) =
        http2::handshake(TokioExecutor::new(), connect(&entry).await).await.unwrap();
    tokio::spawn(connection);
    let send = async |method: &str, url: &str| {
        let request = http::Request::builder()
            .method(method)
            .uri(url)
            .header("roost-token", &lab.spec().token)
            .header("authorization", format!("Bearer {}", lab.spec().token));
        let request = request.body(Full::<Bytes>::default()).unwrap();
        let answer = sender.clone().send_request(request).await.unwrap();
        assert_eq!((answer.version(), answer.status().as_u16()), (http::Version::HTTP_2, 200));
        serde_json::from_slice::<Value>(&answer.collect().await.unwrap().to_bytes()).unwrap()
    };

    join_all((0..50).map(|_| send("POST", "http://vole.localhost/count"))).await;
    assert_eq!(send("GET", "http://vole.localhost/").await["counter"], 50);
    assert_eq!(send("GET", "http://localhost/v1/machines/vole").await["name"], "vole");
}

#[tokio::test]
async fn a_slow_body_of_unknown_length_arrives_whole_and_keeps_the_machine_awake() {
    const PAGES: u64 = 4096;
    let (lab, entry) = drowsy_machine().await;
    let (mut sender, connection) = http1::handshake(connect(&entry).await).await.unwrap();
    tokio::spawn(connection);
    let (mut pages, body) = futures::channel::mpsc::channel::<Result<_, Infallible>>(1);
    let request = http::Request::put("/memory/16")
        .header("host", "vole.localhost")
        .header("roost-token", &lab.spec().token);
    let answer = sender.send_request(request.body(StreamBody::new(body)).unwrap());

    for page in 16..16 + PAGES {
        pages.send(Ok(Frame::data(Bytes::from(page_bytes(1, page))))).await.unwrap();
        if page == PAGES / 2 {
            // Woken by half a request, so no host waits for the whole of it.
            until("it wakes", async || entry.machine("vole").await.unwrap().state == "running")
                .await;
            tokio::time::sleep(5 * IDLE_TIMEOUT).await;
            assert_eq!(entry.machine("vole").await.unwrap().state, "running");
        }
    }
    drop(pages);
    assert_eq!(answer.await.unwrap().status(), 204);
    entry.suspend("vole").await.unwrap();
    entry.check("vole", Memory, 16..16 + PAGES, Some(1)).await;
}

#[tokio::test]
async fn a_websocket_wakes_a_machine_and_keeps_it_awake_while_silent() {
    let (lab, entry) = drowsy_machine().await;
    let mut socket = open_echo(&lab, &entry).await;
    check_echo(&mut socket, Message::text("hello")).await;
    let pid = entry.status("vole").await.unwrap().0.pid;

    tokio::time::sleep(5 * IDLE_TIMEOUT).await;
    check_echo(&mut socket, Message::binary(page_bytes(1, 0).repeat(100))).await;
    assert_eq!(entry.status("vole").await.unwrap().0.pid, pid);

    socket.close(None).await.unwrap();
    drop(socket);
    until("it sleeps", async || entry.machine("vole").await.unwrap().state == "asleep").await;
}

#[tokio::test]
async fn a_websocket_whose_client_hangs_up_on_its_last_message_lets_the_machine_sleep() {
    let (lab, entry) = drowsy_machine().await;
    for client in lab.clients() {
        let mut socket = open_echo(&lab, &client).await;
        // So the host sees the end before the echo.
        let pid = entry.status("vole").await.unwrap().0.pid;
        processes::freeze(pid).await;
        socket.send(Message::text("goodbye")).await.unwrap();
        drop(socket);
        client.call(&get("/healthz")).await.unwrap();
        processes::signal(pid, Signal::CONT);
        until("it sleeps", async || entry.machine("vole").await.unwrap().state == "asleep").await;
    }
}

#[tokio::test]
async fn a_websocket_ends_when_its_machine_is_suspended_or_its_owner_dies() {
    let (lab, entry) = drowsy_machine().await;
    let socket = open_echo(&lab, &entry).await;
    let before = entry.mark("vole", 1).await;
    entry.suspend("vole").await.unwrap();
    check_ends(socket).await;

    let mut socket = open_echo(&lab, &entry).await;
    check_echo(&mut socket, Message::text("again")).await;
    assert_eq!(entry.status("vole").await.unwrap().0.boot_id, before.boot_id);
    lab.destroy_owner("vole").await;
    check_ends(socket).await;
}

#[tokio::test]
async fn a_websocket_ends_with_whatever_let_it_in() {
    let (lab, entry) = drowsy_machine().await;
    let token = async |life_s| entry.create_token(&["vole"], life_s).await.unwrap();
    let (revoked, expiring, kept) = (token(3600).await, token(3600).await, token(36_000).await);
    let mut sockets = Vec::new();
    for token in [&revoked, &expiring, &kept] {
        sockets.push(open_echo_with(&token.token, &entry).await);
    }
    entry.call(&update("vole", json!({"public": true}))).await.unwrap();
    until("it is public", async || entry.without_token().count("vole").await.is_ok()).await;
    let anonymous = open_echo_with("", &entry).await;

    entry.call(&update("vole", json!({"public": false}))).await.unwrap();
    check_ends(anonymous).await;
    for socket in &mut sockets {
        check_echo(socket, Message::text("hello")).await;
    }
    entry.call(&delete(format!("/v1/tokens/{}", revoked.id))).await.unwrap();
    check_ends(sockets.remove(0)).await;
    lab.tap.set(Mode::Ahead(Duration::from_secs(7200)));
    check_ends(sockets.remove(0)).await;
    check_echo(&mut sockets[0], Message::text("still here")).await;
}

#[tokio::test]
async fn a_download_that_is_not_being_read_ends_with_its_token() {
    let (lab, entry) = drowsy_machine().await;
    let token = entry.create_token(&["vole"], 3600).await.unwrap();
    let io = connect(&lab.client(lab.owner("vole").await)).await;
    let mut settings = http2::Builder::new(TokioExecutor::new());
    let (mut sender, connection) =
        settings.initial_stream_window_size(4096).handshake(io).await.unwrap();
    tokio::spawn(connection);
    let request = http::Request::get("http://vole.localhost/disk/0?count=1000");
    let request = request.header("roost-token", &token.token).body(Full::<Bytes>::default());
    let unread = sender.send_request(request.unwrap()).await.unwrap();
    let is_running = async || entry.machine("vole").await.unwrap().state == "running";
    tokio::time::sleep(5 * IDLE_TIMEOUT).await;
    assert!(is_running().await, "the download does not hold the guest");
    entry.call(&delete(format!("/v1/tokens/{}", token.id))).await.unwrap();
    until("the machine sleeps", async || !is_running().await).await;
    assert!(unread.collect().await.is_err());
}

/// The host that the client came to may be wrong about `public`, and the owner saw a good token.
#[tokio::test]
async fn a_websocket_that_came_with_a_token_ends_with_it_though_the_machine_seems_public() {
    let (_lab, entry) = drowsy_machine().await;
    entry.call(&update("vole", json!({"public": true}))).await.unwrap();
    until("it is public", async || entry.without_token().count("vole").await.is_ok()).await;
    let token = entry.create_token(&["vole"], 3600).await.unwrap();
    let socket = open_echo_with(&token.token, &entry).await;
    entry.call(&delete(format!("/v1/tokens/{}", token.id))).await.unwrap();
    check_ends(socket).await;
}

#[tokio::test]
async fn a_request_that_waits_for_its_answer_ends_with_whatever_let_it_in() {
    let lab = Lab::start(1).await;
    let client = lab.client(0);
    client.create(&sleepless("vole")).await.unwrap();
    client.call(&update("vole", json!({"public": true}))).await.unwrap();
    let token = client.create_token(&["vole"], 3600).await.unwrap();
    let guest = client.status("vole").await.unwrap().0.pid;
    processes::freeze(guest).await;
    let until_held = async |count| {
        until("they are held", async || lab.total("roost_requests_held").await == count).await
    };
    let callers = [client.with_token(&token.token), client.without_token()];
    let waiting = join_all(callers.iter().map(|caller| caller.count("vole")));
    let (outcomes, ()) = tokio::join!(waiting, async {
        until_held(2.0).await;
        client.call(&delete(format!("/v1/tokens/{}", token.id))).await.unwrap();
        client.call(&update("vole", json!({"public": false}))).await.unwrap();
        until_held(0.0).await;
        processes::signal(guest, Signal::CONT);
    });
    for outcome in outcomes {
        let Err(CallError::Refused(answer)) = outcome else { panic!("{outcome:?}") };
        assert_eq!(error_status(&answer), 502);
        assert!(answer.error().unwrap().message.contains("access has ended"), "{answer}");
    }
}
