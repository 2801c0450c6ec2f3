//! Streams that share a connection in HTTP/2, in virtual time.

use std::convert::Infallible;
use std::future::pending;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use http::{Request, Response};
use http_body::Frame;
use http_body_util::{BodyExt, StreamBody};
use hyper::body::Incoming;
use hyper::client::conn::http2::{self, SendRequest};
use hyper_util::rt::{TokioExecutor, TokioIo};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};
use tokio::time::{sleep, timeout};

use super::meter::Meter;
use super::protocols;
use crate::body::{Body, boxed, whole};
use crate::connection::{BufferBudget, SEND_BUFFERS};
use crate::tuning::{
    IDLE_TIMEOUT, MAX_RECEIVED_BYTES, MAX_STREAMS_PER_CONNECTION, OPENING_TIMEOUT,
};

const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0";
const LONG: Duration = IDLE_TIMEOUT.saturating_mul(5);

/// `/late` reads its body after a long time and `/never` not at all. The answer is the body's
/// length, and that of `/quiet` takes a long time from its head to its end.
async fn answer(request: Request<Incoming>) -> Body {
    match request.uri().path() {
        "/late" => sleep(LONG).await,
        "/never" => pending().await,
        "/quiet" => return in_pieces(stream::once(sleep(LONG)).map(|()| "0".into())),
        _ => {}
    }
    whole(request.into_body().collect().await.unwrap().to_bytes().len().to_string())
}

fn in_pieces(pieces: impl futures::Stream<Item = Bytes> + Send + 'static) -> Body {
    boxed(StreamBody::new(pieces.map(|piece| Ok::<_, Infallible>(Frame::data(piece)))))
}

/// Serves a connection until it is idle.
async fn serve(io: DuplexStream, meter: Meter) {
    let activity = meter.activity();
    let respond = |request| {
        activity.note_request();
        async { Ok(SEND_BUFFERS.open_account().track(Response::new(answer(request).await))) }
    };
    protocols::serve(io, meter, respond, activity.idle()).await;
}

/// Connects to a host that has so much room. Tests that shared it could get each other cut off.
fn connect(room_bytes: usize) -> DuplexStream {
    let (client, server) = duplex(64 << 10);
    let budget = Box::leak(Box::new(BufferBudget::by_size_alone(room_bytes)));
    tokio::spawn(serve(server, Meter::new(&budget.open_account(), SEND_BUFFERS.open_account())));
    client
}

struct Client(SendRequest<Body>);

impl Client {
    async fn new() -> Self {
        let handshake =
            http2::handshake(TokioExecutor::new(), TokioIo::new(connect(MAX_RECEIVED_BYTES)));
        let (sender, connection) = handshake.await.unwrap();
        tokio::spawn(connection);
        Self(sender)
    }

    /// Sends the request at once, and gives its answer.
    fn post(&mut self, path: &str, body: Body) -> impl Future<Output = Bytes> + use<> {
        let response =
            self.0.send_request(Request::post(format!("http://x{path}")).body(body).unwrap());
        async { response.await.unwrap().into_body().collect().await.unwrap().to_bytes() }
    }
}

fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    let length = (payload.len() as u32).to_be_bytes();
    [&length[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

#[tokio::test(start_paused = true)]
async fn a_connection_is_not_idle_until_its_streams_have_ended() {
    for path in ["/late", "/quiet"] {
        let mut client = Client::new().await;
        assert_eq!(client.post(path, whole("")).await, "0");
        sleep(IDLE_TIMEOUT - Duration::from_secs(1)).await;
        assert!(!client.0.is_closed(), "it was told to go away during {path}");
        sleep(IDLE_TIMEOUT + Duration::from_secs(2)).await;
        assert!(client.0.is_closed());
    }
}

#[tokio::test(start_paused = true)]
async fn a_stream_whose_head_never_ends_does_not_keep_a_new_connection_open() {
    let mut client = connect(MAX_RECEIVED_BYTES);
    client.write_all(&[PREFACE, &frame(1, 0, 1, b"\x82")].concat()).await.unwrap();
    timeout(2 * OPENING_TIMEOUT, client.read_to_end(&mut Vec::new())).await.unwrap().unwrap();
}

#[tokio::test(start_paused = true)]
async fn unread_bodies_on_all_other_streams_do_not_hold_up_the_last() {
    let (mut client, large) = (Client::new().await, Bytes::from(vec![0; 2 << 20]));
    let unread =
        (1..MAX_STREAMS_PER_CONNECTION).map(|_| client.post("/never", whole(large.clone())));
    let _unread = Vec::from_iter(unread);
    sleep(Duration::from_secs(1)).await;
    let answer = timeout(Duration::from_secs(1), client.post("/", whole(large))).await;
    assert_eq!(answer.expect("it was held up"), "2097152");
}

#[tokio::test(start_paused = true)]
async fn a_body_may_wait_unread_in_frames_of_one_byte() {
    let bytes = stream::repeat(Bytes::from("x")).take(300_000);
    assert_eq!(Client::new().await.post("/late", in_pieces(bytes)).await, "300000");
}

#[tokio::test(start_paused = true)]
async fn a_connection_that_has_been_cut_off_reads_no_more() {
    let mut client = connect(1 << 20);
    let head = frame(1, 4, 1, b"\x83\x86\x04\x06/never\x01\x01x");
    let input = [PREFACE, &head, &frame(0, 0, 1, b"x").repeat(30_000)].concat();
    client.write_all(&input).await.expect_err("all of it was read");
}

#[tokio::test(start_paused = true)]
async fn padding_opens_the_window_but_frees_no_unread_frame() {
    let padded = frame(0, 8, 1, &[&[255, b'x'][..], &[0; 255]].concat()).repeat(100);
    for (head, is_read) in
        [(&b"\x83\x86\x04\x06/never\x01\x01x"[..], false), (&b"\x83\x86\x84\x01\x01x"[..], true)]
    {
        let mut client = connect(1 << 20);
        let mut sent = client.write_all(&[PREFACE, &frame(1, 4, 1, head)].concat()).await;
        for _ in 0..100 {
            sent = sent.and(client.write_all(&padded).await);
            sleep(Duration::from_millis(1)).await;
        }
        assert_eq!(sent.is_ok(), is_read);
    }
}
