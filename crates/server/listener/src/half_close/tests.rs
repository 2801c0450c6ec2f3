use std::future::pending;

use futures::{StreamExt, TryStreamExt, stream};
use http_body_util::{BodyExt, StreamBody};
use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};
use tokio::net::{TcpListener, TcpStream};

use super::*;
use crate::body::{boxed, whole};
use crate::connection::{Connections, RECEIVE_BUFFERS, SEND_BUFFERS};
use crate::{Meter, protocols};

/// Sends `rest` of a request, and ends the input after `pause`. The server takes a second to
/// say whether the body was whole. Returns that, and how long it took from the end.
async fn upload(rest: &str, pause: Duration) -> (bool, Duration) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let socket = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let ((mut client, server), account) = (duplex(4096), SEND_BUFFERS.open_account());
    let (socket, exchange) = (Connections::new(1).admit(socket), Arc::<Exchange>::default());
    let server = HalfClosable::new(server, socket, account.clone(), exchange.clone());
    let meter = Meter::new(&RECEIVE_BUFFERS.open_account(), account.clone());
    let respond = move |request| {
        let (owed, account) = (exchange.begin(), account.clone());
        let body = tokio::spawn(ClientBody::wrap(request, Some(&owed)).into_body().collect());
        async move {
            let text = body.await.unwrap().map_or("broken", |_| "whole");
            sleep(Duration::from_secs(1)).await;
            Ok(account.track(owed.until_end_of(Response::new(whole(text)), Stage::Streaming)))
        }
    };
    tokio::spawn(protocols::serve(server, meter, Default::default, respond, pending()));
    let request = format!("PUT / HTTP/1.1\r\nconnection: close\r\n{rest}");
    client.write_all(request.as_bytes()).await.unwrap();
    if !pause.is_zero() {
        sleep(pause).await;
    }
    client.shutdown().await.unwrap();
    let (ended, mut answer) = (Instant::now(), String::new());
    client.read_to_string(&mut answer).await.unwrap();
    assert!(answer.starts_with("HTTP/1.1 200"), "{answer:?}");
    (answer.ends_with("whole"), ended.elapsed())
}

#[tokio::test(start_paused = true)]
async fn a_body_that_is_cut_short_fails_at_once_and_a_whole_one_is_answered() {
    for (rest, is_whole) in [
        ("content-length: 2\r\n\r\n", false),
        ("content-length: 2\r\n\r\nx", false),
        ("content-length: 2\r\n\r\nxy", true),
        ("transfer-encoding: chunked\r\n\r\n1\r\nx\r\n1\r\ny\r\n", false),
        ("transfer-encoding: chunked\r\n\r\n1\r\nx\r\n1\r\ny\r\n0\r\n\r\n", true),
    ] {
        for pause_ms in [0, 500] {
            let (was_whole, took) = upload(rest, Duration::from_millis(pause_ms)).await;
            assert_eq!(was_whole, is_whole, "{rest:?}");
            assert!(took < HALF_CLOSE_TIMEOUT, "{rest:?} took {took:?}");
        }
    }
}

/// P3299. Its server never answers, and never reads a body. The client gives up after a second.
#[tokio::test(start_paused = true)]
async fn a_request_is_dropped_soon_after_its_client_has_closed_even_with_an_unread_body() {
    for (body_bytes, most_ms) in [(0, 100), (30_000, 400)] {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let socket = Connections::new(1).admit(listener.accept().await.unwrap().0);
        let ((mut input, server), account) = (duplex(1 << 16), SEND_BUFFERS.open_account());
        let exchange = Arc::<Exchange>::default();
        let server = HalfClosable::new(server, socket.clone(), account.clone(), exchange.clone());
        let meter = Meter::new(&RECEIVE_BUFFERS.open_account(), account);
        let respond = move |request| {
            let owed = exchange.begin();
            let request = ClientBody::wrap(request, Some(&owed));
            async move {
                let _kept = (request, owed);
                pending().await
            }
        };
        let serving = protocols::serve(server, meter, Default::default, respond, pending());
        let head = format!("PUT / HTTP/1.1\r\ncontent-length: {body_bytes}\r\n\r\n");
        input.write_all((head + &"x".repeat(body_bytes)).as_bytes()).await.unwrap();
        let closes_at = Instant::now() + Duration::from_secs(1);
        // The bytes go by the duplex, in virtual time. The socket only shows the close and the reset.
        let give_up = async {
            tokio::time::sleep_until(closes_at).await;
            client.shutdown().await.unwrap();
            while !socket.has_input_ended() {}
            input.shutdown().await.unwrap();
            assert_eq!(input.read_u8().await.unwrap(), b'H');
            rustix::net::sockopt::set_socket_linger(&client, Some(Duration::ZERO)).unwrap();
            drop(client);
            while !socket.is_reset() {}
        };
        let both = async { tokio::join!(serving, give_up) };
        let ended = tokio::time::timeout_at(closes_at + Duration::from_millis(most_ms), both);
        assert!(ended.await.is_ok(), "it was kept, with a body of {body_bytes} bytes");
    }
}

/// What follows the first piece of a quiet stream, if the client shuts down its sending half.
async fn rest_of_stream(version: &str, last: Result<&'static str, &'static str>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let socket = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let ((mut client, server), account) = (duplex(4096), SEND_BUFFERS.open_account());
    let (socket, exchange) = (Connections::new(1).admit(socket), Arc::<Exchange>::default());
    let server = HalfClosable::new(server, socket, account.clone(), exchange.clone());
    let meter = Meter::new(&RECEIVE_BUFFERS.open_account(), account.clone());
    let respond = move |request| {
        let late = stream::once(sleep(100 * HALF_CLOSE_TIMEOUT)).map(move |()| last);
        let pieces = stream::iter([Ok("half")]).chain(late);
        let body = boxed(StreamBody::new(pieces.map_ok(|it| Frame::data(Bytes::from(it)))));
        let response =
            exchange.begin().until_end_of(Response::new(body), Stage::of_stream(&request));
        std::future::ready(Ok(account.track(response)))
    };
    tokio::spawn(protocols::serve(server, meter, Default::default, respond, pending()));
    client.write_all(format!("GET / HTTP/{version}\r\n\r\n").as_bytes()).await.unwrap();
    sleep(Duration::from_secs(1)).await;
    client.shutdown().await.unwrap();
    let mut answer = String::new();
    client.read_to_string(&mut answer).await.unwrap();
    answer.split_once("half").unwrap().1.into()
}

/// A proxy may turn a reset into an orderly close, so the bytes alone must show it.
#[tokio::test(start_paused = true)]
async fn a_stream_that_breaks_after_a_half_close_has_nothing_like_a_last_chunk() {
    assert_eq!(rest_of_stream("1.1", Err("broken")).await, "\r\n");
}

#[tokio::test(start_paused = true)]
async fn a_client_of_http_1_0_that_shuts_down_during_a_quiet_stream_gets_the_rest() {
    assert_eq!(rest_of_stream("1.0", Ok("rest")).await, "rest");
}

/// A close sends the same FIN, and a quiet stream has no harmless byte with which to tell the two apart.
#[tokio::test(start_paused = true)]
async fn a_stream_in_chunks_is_visibly_broken_off_when_its_client_shuts_down() {
    assert_eq!(rest_of_stream("1.1", Ok("rest")).await, "\r\n");
}
