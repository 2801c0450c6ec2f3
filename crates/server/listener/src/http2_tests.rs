//! Streams that share a connection in HTTP/2, in virtual time.

use std::convert::Infallible;
use std::future::pending;
use std::time::Duration;

use bytes::Bytes;
use futures::{FutureExt, StreamExt, stream};
use http::{Request, Response};
use http_body::Frame;
use http_body_util::{BodyExt, StreamBody};
use hyper::client::conn::http2::{self, SendRequest};
use hyper_util::rt::{TokioExecutor, TokioIo};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};
use tokio::time::{Instant, sleep, timeout};

use super::idle::ClientState;
use super::meter::Meter;
use super::{ClientBody, protocols};
use crate::body::{Body, boxed, whole};
use crate::connection::{BufferBudget, RECEIVE_BUFFERS, SEND_BUFFERS};
use crate::tuning::{
    IDLE_TIMEOUT, MAX_RECEIVED_BYTES, MAX_STREAMS_PER_CONNECTION, OPENING_TIMEOUT,
};

pub const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0";
const LONG: Duration = IDLE_TIMEOUT.saturating_mul(5);
const STRANGER: ClientState = ClientState { is_anonymous: true, is_receiving: false };
const KEPT: Duration = Duration::from_secs(1);

/// `/soon` reads its body after a while, `/late` after a long time and `/never` not at all. The answer is the body's
/// length, and that of `/quiet` takes a long time from its head to its end. `/early` is answered
/// at once, and its body is kept unread for a while. That of `/kept` is kept for long, unless it is cut.
/// `/accepted` is like `/early` but says that it is an upload, whose body `/accepted-unread` drops at once.
async fn answer(request: Request<ClientBody>) -> Body {
    match request.uri().path() {
        "/late" => sleep(LONG).await,
        "/soon" => sleep(2 * KEPT).await,
        "/never" => pending().await,
        "/quiet" => return in_pieces(stream::once(sleep(LONG)).map(|()| "0".into())),
        "/early" => {
            tokio::spawn(sleep(KEPT).map(|()| drop(request)));
            return whole("0");
        }
        "/accepted" | "/accepted-unread" => {
            request.body().acceptance().unwrap().accept();
            if request.uri().path() == "/accepted" {
                tokio::spawn(sleep(KEPT).map(|()| drop(request)));
            }
            return whole("0");
        }
        "/kept" => {
            let cut = request.body().cut().unwrap();
            tokio::spawn(cut.run_until_cancelled_owned(sleep(LONG).map(|()| drop(request))));
            return whole("0");
        }
        _ => {}
    }
    whole(request.into_body().collect().await.unwrap().to_bytes().len().to_string())
}

fn in_pieces(pieces: impl futures::Stream<Item = Bytes> + Send + 'static) -> Body {
    boxed(StreamBody::new(pieces.map(|piece| Ok::<_, Infallible>(Frame::data(piece)))))
}

/// Serves a connection until it is idle.
async fn serve(io: DuplexStream, meter: Meter, state: impl Fn() -> ClientState) {
    let (activity, kept_bodies) = (meter.activity(), meter.kept_bodies());
    let respond = |request| {
        activity.note_request();
        let mut request = ClientBody::wrap(request, None);
        request.body_mut().count_in(&kept_bodies);
        async { Ok(SEND_BUFFERS.open_account().track(Response::new(answer(request).await))) }
    };
    kept_bodies.outlast(protocols::serve(io, meter, state, respond, activity.idle())).await;
}

/// Connects to a host that has so much room. Tests that shared it could get each other cut off.
fn connect(room_bytes: usize) -> DuplexStream {
    connect_as(room_bytes, ClientState::default)
}

fn connect_as(
    room_bytes: usize,
    state: impl Fn() -> ClientState + Send + Sync + 'static,
) -> DuplexStream {
    let (client, server) = duplex(64 << 10);
    let budget = Box::leak(Box::new(BufferBudget::by_size_alone(room_bytes)));
    let meter = Meter::new(&budget.open_account(), SEND_BUFFERS.open_account());
    tokio::spawn(serve(server, meter, state));
    client
}

struct Client(SendRequest<Body>);

impl Client {
    async fn new() -> Self {
        Self::over(connect(MAX_RECEIVED_BYTES)).await
    }

    async fn over(io: DuplexStream) -> Self {
        let handshake = http2::handshake(TokioExecutor::new(), TokioIo::new(io));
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

pub fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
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

/// It reads nothing meanwhile, so it sees no PING either.
#[tokio::test(start_paused = true)]
async fn a_client_that_answers_no_ping_keeps_its_stream_but_not_an_idle_connection() {
    let mut client = connect(MAX_RECEIVED_BYTES);
    let get = frame(1, 5, 1, b"\x82\x86\x04\x06/quiet\x01\x01x");
    client.write_all(&[PREFACE, &get].concat()).await.unwrap();
    sleep(LONG + KEPT).await;
    let mut output = Vec::new();
    timeout(LONG, client.read_to_end(&mut output)).await.expect("it was kept open").unwrap();
    let data = frame(0, 0, 1, b"0");
    assert!(output.windows(data.len()).any(|it| it == data), "its stream was cut");
}

#[tokio::test(start_paused = true)]
async fn a_stranger_that_makes_no_progress_and_answers_no_ping_is_dropped() {
    let get = |stream, flags| frame(1, flags, stream, b"\x82\x86\x84\x01\x01x");
    for (case, input) in [
        ("idle", get(1, 5)),
        ("no window", [frame(4, 0, 0, &[0, 4, 0, 0, 0, 0]), get(1, 5)].concat()),
        ("endless head", [get(1, 5), get(3, 1)].concat()),
        ("half a frame", [&get(1, 5), &get(3, 5)[..10]].concat()),
    ] {
        let mut client = connect_as(MAX_RECEIVED_BYTES, || STRANGER);
        client.write_all(&[PREFACE, &input].concat()).await.unwrap();
        let ended = timeout(Duration::from_secs(101), client.read_to_end(&mut Vec::new())).await;
        assert!(ended.is_ok(), "it was kept open with {case}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_stranger_that_answers_pings_keeps_a_quiet_stream() {
    let mut client = Client::over(connect_as(MAX_RECEIVED_BYTES, || STRANGER)).await;
    assert_eq!(client.post("/quiet", whole("")).await, "0");
}

/// All of the answer has been written, so no stream is open.
#[tokio::test(start_paused = true)]
async fn a_connection_is_kept_until_the_kernel_has_delivered_its_last_answer() {
    for is_anonymous in [false, true] {
        let delivered_at = Instant::now() + LONG;
        let state =
            move || ClientState { is_anonymous, is_receiving: Instant::now() < delivered_at };
        let mut client = connect_as(MAX_RECEIVED_BYTES, state);
        let get = frame(1, 5, 1, b"\x82\x86\x84\x01\x01x");
        client.write_all(&[PREFACE, &get].concat()).await.unwrap();
        timeout(2 * LONG, client.read_to_end(&mut Vec::new())).await.unwrap().unwrap();
        assert!(Instant::now() >= delivered_at, "it was closed with bytes unsent");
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

#[tokio::test(start_paused = true)]
async fn a_body_that_outlives_its_response_is_charged_for_as_long_as_it_is_kept() {
    let (end, reset) = ((0, 1, &[][..]), (3, 0, &[0, 0, 0, 8][..]));
    for (pause, fits) in [(Duration::from_millis(1), false), (2 * KEPT, true)] {
        for last in [None, Some(end), Some(reset)] {
            let (mut reader, mut client) = tokio::io::split(connect(4 << 20));
            tokio::spawn(async move { tokio::io::copy(&mut reader, &mut tokio::io::sink()).await });
            let mut sent = client.write_all(PREFACE).await;
            for stream in (1..40).step_by(2) {
                let head = frame(1, 4, stream, b"\x83\x86\x04\x06/early\x01\x01x");
                sent = sent.and(client.write_all(&head).await);
                sleep(Duration::from_millis(1)).await;
                let mut body = frame(0, 0, stream, b"x").repeat(1000);
                body.extend(last.iter().flat_map(|it| frame(it.0, it.1, stream, it.2)));
                sent = sent.and(client.write_all(&body).await);
                sleep(pause).await;
            }
            assert_eq!(sent.is_ok(), fits, "{pause:?} {last:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn bodies_that_outlive_their_connections_stay_charged_and_are_cut_off() {
    let budget = Box::leak(Box::new(BufferBudget::by_size_alone(4 << 20)));
    let mut connections = Vec::new();
    for _ in 0..20 {
        let ((mut client, server), account) = (duplex(64 << 10), budget.open_account());
        let meter = Meter::new(&account, SEND_BUFFERS.open_account());
        connections.push((meter.kept_bodies(), account.clone()));
        tokio::spawn(
            async move { account.unless_cut(serve(server, meter, Default::default)).await },
        );
        let head = frame(1, 4, 1, b"\x83\x86\x04\x05/kept\x01\x01x");
        for bytes in [[PREFACE, &head].concat(), frame(0, 0, 1, b"x").repeat(1000)] {
            client.write_all(&bytes).await.unwrap();
            sleep(Duration::from_millis(1)).await;
        }
    }
    sleep(KEPT).await;
    let (bodies, accounts): (Vec<_>, Vec<_>) = connections.into_iter().unzip();
    let kept = || bodies.iter().map(|it| it.count()).sum::<usize>();
    assert!((5..=7).contains(&kept()), "{} are kept", kept());
    assert_eq!(accounts.iter().filter(|it| it.bytes() > 500_000).count(), kept());
    sleep(LONG).await;
    assert_eq!(kept(), 0);
    drop(bodies);
    assert!(accounts.iter().all(|it| it.bytes() == 0));
}

#[tokio::test(start_paused = true)]
async fn a_client_that_fails_its_streams_at_a_goaway_gets_none_until_they_have_ended() {
    for (agent, encodings, is_held_back) in [
        ("e2b-js-sdk/2.0.0", "br, gzip, deflate", true),
        ("e2b-js-sdk/2.0.0", "br, gzip, deflate, zstd", false),
        ("e2b-python-sdk/2.0.0", "gzip, deflate", false),
    ] {
        let (io, server) = duplex(64 << 10);
        let meter = Meter::new(&RECEIVE_BUFFERS.open_account(), SEND_BUFFERS.open_account());
        let activity = meter.activity();
        tokio::spawn(async move {
            let respond = |request: Request<hyper::body::Incoming>| {
                activity.note_http2_request(request.headers());
                let request = ClientBody::wrap(request, None);
                async {
                    Ok(SEND_BUFFERS.open_account().track(Response::new(answer(request).await)))
                }
            };
            let closing = async {
                sleep(KEPT).await;
                activity.ready_for_goaway(ClientState::default).await;
            };
            protocols::serve(server, meter, ClientState::default, respond, closing).await;
        });
        let mut client = Client::over(io).await;
        let request = Request::post("http://x/late").header("user-agent", agent);
        let request = request.header("accept-encoding", encodings).body(whole("")).unwrap();
        let late = client.0.send_request(request);
        sleep(LONG / 2).await;
        let another = client.0.send_request(Request::post("http://x/").body(whole("")).unwrap());
        assert_eq!(another.await.is_ok(), is_held_back, "{agent} with {encodings}");
        assert!(late.await.is_ok());
        sleep(KEPT).await;
        assert!(client.0.is_closed(), "it was never told to go away");
    }
}

/// The first request begins before the connection is told to close, and the second after that.
#[tokio::test(start_paused = true)]
async fn a_client_that_reads_nothing_after_a_goaway_gets_one_that_follows_all_its_responses() {
    let get = |stream, path: &str| {
        let path = [&[4, path.len() as u8], path.as_bytes()].concat();
        frame(1, 5, stream, &[b"\x82\x86", &path[..], b"\x01\x01x"].concat())
    };
    for (first, last_answered) in [("/", 1_u32), ("/soon", 1), ("/late", 3)] {
        let (mut client, server) = duplex(64 << 10);
        let meter = Meter::new(&RECEIVE_BUFFERS.open_account(), SEND_BUFFERS.open_account());
        let respond = |request| async {
            let body = answer(ClientBody::wrap(request, None)).await;
            Ok(SEND_BUFFERS.open_account().track(Response::new(body)))
        };
        tokio::spawn(protocols::serve(server, meter, ClientState::default, respond, sleep(KEPT)));
        let window = frame(8, 0, 0, &(1_u32 << 24).to_be_bytes());
        client.write_all(&[PREFACE, &window, &get(1, first)].concat()).await.unwrap();
        sleep(KEPT * 3 / 2).await;
        drop(client.write_all(&get(3, "/soon")).await);
        let mut output = Vec::new();
        while client.read_buf(&mut output).await.unwrap() > 0 {
            let is_answered = output.ends_with(&frame(0, 1, 1, b"0"));
            assert!(first != "/soon" || !is_answered, "the GOAWAY did not go with the response");
            output.reserve(1 << 10);
        }
        let goaway = frame(7, 0, 0, &[last_answered.to_be_bytes(), [0; 4]].concat());
        let before = output.strip_suffix(&goaway[..]).expect("the last frame names the stream");
        let has = |bytes: &[u8]| before.windows(bytes.len()).any(|it| it == bytes);
        assert!(!has(&goaway[..9]) && has(&frame(0, 1, 1, b"0")));
        assert_eq!(has(&frame(0, 1, 3, b"0")), last_answered == 3);
    }
}

#[tokio::test(start_paused = true)]
async fn an_accepted_upload_that_is_cut_is_reset_with_an_error_and_a_refused_one_is_not() {
    for accepted in ["/accepted", "/accepted-unread"] {
        let (mut sender, connection) =
            h2::client::handshake(connect(MAX_RECEIVED_BYTES)).await.unwrap();
        tokio::spawn(connection);
        let mut begin = |path: &str| {
            let request = Request::post(format!("http://x{path}")).body(()).unwrap();
            sender.send_request(request, false).unwrap()
        };
        let (neighbours_response, mut neighbours_body) = begin("/");
        for (path, reason) in [
            ("/early", h2::Reason::NO_ERROR),
            (accepted, h2::Reason::INTERNAL_ERROR),
            ("/early", h2::Reason::NO_ERROR),
        ] {
            let (_response, mut body) = begin(path);
            assert_eq!(std::future::poll_fn(|cx| body.poll_reset(cx)).await.unwrap(), reason);
        }
        neighbours_body.send_data("abc".into(), true).unwrap();
        let mut answer = neighbours_response.await.unwrap().into_body();
        assert_eq!(answer.data().await.unwrap().unwrap(), "3");
    }
}
