//! The guest as a web server.

use futures::{SinkExt, StreamExt};
use roost_driver::{Driver, Launch};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;

use crate::client::Client;
use crate::rig::Machine;

pub async fn bad_requests_do_nothing_and_keep_the_connection() {
    let machine = Machine::new(256).await;
    let guest = machine.driver.start(Launch { volume: None, ..machine.launch() }).await;
    let guest = guest.expect("a guest");
    let mut client = Client::to(&*guest).await;
    let work = br#"{"write":[{"space":"memory","page":255,"count":1,"seed":1},
        {"space":"disk","page":0,"count":1,"seed":1},{"space":"memory","page":15,"count":1,"seed":1}]}"#;
    for (method, path, body, status) in [
        ("POST", "/work", work.to_vec(), 400),
        ("POST", "/work", b"{".to_vec(), 400),
        ("PUT", "/memory/255", vec![1; 8192], 400),
        ("PUT", "/memory/255", vec![1; 100], 400),
        ("PUT", "/disk/0", vec![1; 40 << 20], 400),
        ("PUT", "/volume/0", vec![1; 4096], 400),
        ("GET", "/memory/0", vec![], 400),
        ("GET", "/echo", vec![], 400),
        ("GET", "/nothing", vec![], 404),
        ("DELETE", "/disk/0", vec![], 405),
    ] {
        assert_eq!(client.send(method, path, body).await.0, status, "{method} {path}");
    }
    assert_eq!(client.send("GET", "/memory/255", vec![]).await.1, vec![0; 4096]);
    assert_eq!(client.status().await.counter, 0);
    assert!(machine.disk.writes.lock().is_empty());
}

pub async fn chunked_expecting_and_pipelined_requests_are_served() {
    let (guest, _client) = Machine::new(256).await.wake().await;
    let mut stream = guest.connect(None).await.expect("a connection");
    let head =
        "PUT /memory/16 HTTP/1.1\r\nTransfer-Encoding: chunked\r\nExpect: 100-continue\r\n\r\n";
    stream.write_all(head.as_bytes()).await.expect("a write");
    let mut go_on = [0; 25];
    stream.read_exact(&mut go_on).await.expect("a read");
    assert_eq!(&go_on, b"HTTP/1.1 100 Continue\r\n\r\n");

    let (a, b) = ("a".repeat(0xfff), "b");
    let rest = format!(
        "fff\r\n{a}\r\n1\r\n{b}\r\n0\r\n\r\nHEAD /memory/16 HTTP/1.1\r\n\r\n\
         GET /memory/16 HTTP/1.1\r\nConnection: close\r\n\r\n"
    );
    stream.write_all(rest.as_bytes()).await.expect("a write");
    let mut answers = String::new();
    stream.read_to_string(&mut answers).await.expect("a read");
    let page = "HTTP/1.1 200 OK\r\ncontent-type: application/octet-stream\r\ncontent-length: 4096";
    let put = "HTTP/1.1 204 No Content";
    assert_eq!(
        answers,
        format!("{put}\r\n\r\n{page}\r\n\r\n{page}\r\nconnection: close\r\n\r\n{a}{b}")
    );
}

pub async fn many_connections_are_served_and_a_slow_one_delays_nobody() {
    let (guest, mut client) = Machine::new(8192).await.wake().await;
    let mut slow = Vec::new();
    for request in ["GET /memory/16?count=8000 HTTP/1.1\r\n\r\n", "PUT /memory/16 HT", "\0\r\n"] {
        let mut stream = guest.connect(None).await.expect("a connection");
        stream.write_all(request.as_bytes()).await.expect("a write");
        slow.push(stream);
    }
    let counts = futures::future::join_all((0..300).map(|_| async {
        let mut client = Client::to(&*guest).await;
        let mut counts = Vec::new();
        for _ in 0..5 {
            counts.push(client.json("POST", "/count", Vec::new()).await.counter);
        }
        counts
    }));
    let mut counts = counts.await.concat();
    counts.sort_unstable();
    assert!(counts.into_iter().eq(1..=1500));
    assert_eq!(client.status().await.counter, 1500);
}

pub async fn websockets_echo() {
    let (guest, mut client) = Machine::new(256).await.wake().await;
    let stream = guest.connect(None).await.expect("a connection");
    let config = Some(WebSocketConfig::default().max_frame_size(None));
    let opened =
        tokio_tungstenite::client_async_with_config("ws://vole/echo", stream, config).await;
    let (mut sink, mut source) = opened.expect("a handshake").0.split();
    let small = (0..500).map(|number| Message::text(number.to_string()));
    let sent: Vec<_> = small.chain([Message::binary(vec![7; 20 << 20]), "".into()]).collect();

    let mut outgoing = futures::stream::iter(sent.clone()).map(Ok);
    let (sending, echoed) = tokio::join!(
        sink.send_all(&mut outgoing),
        source.by_ref().take(sent.len()).collect::<Vec<_>>()
    );
    sending.expect("all sent");
    assert_eq!(echoed.len(), sent.len());
    for (number, (echo, sent)) in echoed.into_iter().zip(sent).enumerate() {
        assert!(echo.expect("an echo") == sent, "message {number}");
    }
    assert_eq!(client.status().await.counter, 0);

    guest.capture().await.expect("a capture");
    guest.resume().await.expect("a resume");
    sink.send(Message::Ping("hello".into())).await.expect("a ping");
    assert_eq!(source.next().await.and_then(Result::ok), Some(Message::Pong("hello".into())));
    sink.send(Message::Close(None)).await.expect("a close");
    assert_eq!(source.next().await.and_then(Result::ok), Some(Message::Close(None)));
}
