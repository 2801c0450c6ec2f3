//! Serves a client that has shut down its sending half, as `nc -N` does.
//!
//! To hyper such a client looks like one that has gone, and in TCP the two differ only once they are
//! sent something: a client that has gone resets the connection. So the end of the input is kept
//! from hyper until the client has had its response, or has been found to be gone.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, Wake, Waker, ready};

use bytes::Bytes;
use futures::task::AtomicWaker;
use http::{Method, Request, Response, Version};
use http_body::{Body as _, Frame, SizeHint};
use hyper::body::Incoming;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, Sleep};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use tokio_util::task::task_tracker::TaskTrackerToken;

use super::cut_uploads::Acceptance;
use super::kept_bodies::{BodyGuard, KeptBodies};
use super::remainder::Remainder;
use crate::body::{Body, is_open_ended, keep_until_end};
use crate::connection::{BufferAccount, Connection};
use crate::guessing;
use crate::tuning::{HALF_CLOSE_FOLLOWS_WITHIN, HALF_CLOSE_PROBE_AFTER, HALF_CLOSE_TIMEOUT};

/// How far a connection's current request in HTTP/1 has got.
#[derive(Default)]
pub struct Exchange {
    /// The requests' bodies that somebody may still read.
    bodies: TaskTracker,
    stage: Mutex<Stage>,
    reading: Mutex<Reading>,
    body_reader: AtomicWaker,
    /// Who has found the end of the input, and has not reported it.
    input_reader: AtomicWaker,
    /// Whether the response is the connection's last, and the sending half is still open.
    is_last: AtomicBool,
}

/// More of the body has come. Its reader may be busy with something else for long.
impl Wake for Exchange {
    fn wake(self: Arc<Self>) {
        *self.reading.lock() = Reading::Busy;
        self.body_reader.wake();
    }
}

/// What the reader of a request's body is doing.
#[derive(Clone, Copy, Default, PartialEq)]
enum Reading {
    #[default]
    Busy,
    /// It is asking for more, which may be there.
    Asking,
    /// It has taken all that there was, and nothing has come since.
    Waiting,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub enum Stage {
    #[default]
    Idle,
    Unanswered,
    Answering,
    /// The response is in chunks, or is a command's output. Hanging up is how a client ends that, so
    /// the end of the input is taken for a hang-up. There is no byte to send ahead: only a zero can
    /// begin every chunk, and some clients take that for the last chunk if nothing follows it.
    Streaming,
}

impl Stage {
    /// The stage of a response to `request` that has no stated length.
    pub fn of_stream<B>(request: &Request<B>) -> Self {
        let is_chunked = request.version() == Version::HTTP_11 && request.method() != Method::HEAD;
        match is_chunked || guessing::is_for_output(request.uri().path()) {
            true => Self::Streaming,
            false => Self::Answering,
        }
    }
}

/// The response that a client is owed, until this is dropped.
pub struct Owed(Arc<Exchange>);

impl Exchange {
    /// Waits until nobody needs more of a request's body. Told to finish once its last response
    /// has ended, hyper would close the connection with that body unread.
    pub async fn until_bodies_are_taken(&self) {
        self.bodies.close();
        self.bodies.wait().await;
    }

    pub fn begin(self: &Arc<Self>) -> Owed {
        *self.stage.lock() = Stage::Unanswered;
        Owed(self.clone())
    }
}

impl Owed {
    /// Says that no response follows this one. Its client may take only the end of the output for
    /// its end, which hyper would put off until the request's body has ended too.
    pub fn mark_last(&self) {
        self.0.is_last.store(true, Relaxed);
    }

    /// Keeps this until all of `response` has been taken. If that has no stated length, it is at the
    /// stage `if_open_ended` meanwhile.
    pub fn until_end_of(self, response: Response<Body>, if_open_ended: Stage) -> Response<Body> {
        let stage = if is_open_ended(&response) { if_open_ended } else { Stage::Answering };
        *self.0.stage.lock() = stage;
        keep_until_end(response, self)
    }
}

impl Drop for Owed {
    fn drop(&mut self) {
        *self.0.stage.lock() = Stage::Idle;
    }
}

/// A request's body. While its reader waits for more, the end of the input means that it is cut
/// short.
pub struct ClientBody {
    /// Only a drop takes it.
    incoming: Option<Incoming>,
    exchange: Option<Arc<Exchange>>,
    remainder: Option<Arc<Remainder>>,
    _counted: Option<TaskTrackerToken>,
    guard: Option<BodyGuard>,
}

impl ClientBody {
    /// Wraps a request's body. Only a request in HTTP/1 has `owed`.
    pub fn wrap(request: Request<Incoming>, owed: Option<&Owed>) -> Request<Self> {
        let exchange = owed.filter(|_| !request.body().is_end_stream()).map(|it| it.0.clone());
        let _counted = exchange.as_ref().map(|it| it.bodies.token());
        let (remainder, guard) = (None, None);
        request.map(|it| Self { incoming: Some(it), exchange, remainder, _counted, guard })
    }

    /// Has the body of a `request` in HTTP/1 report what is left of it, unless there is none.
    pub fn watch(request: &mut Request<Self>) -> Option<Arc<Remainder>> {
        let remainder = request.body().exchange.is_some().then(|| Remainder::of(request))?;
        Some(request.body_mut().remainder.insert(remainder).clone())
    }

    /// Has it counted in `bodies` for as long as it is kept.
    pub fn count_in(&mut self, bodies: &KeptBodies) {
        self.guard = (!self.is_end_stream()).then(|| bodies.watch());
    }

    /// Tells whoever keeps it after its response when to drop it. There is none in HTTP/1, where
    /// what is unread stays in the socket.
    pub fn cut(&self) -> Option<CancellationToken> {
        self.guard.as_ref().map(|guard| guard.cut.clone())
    }

    /// There is none in HTTP/1, where a cut after any 2xx resets the connection.
    pub fn acceptance(&self) -> Option<Acceptance> {
        self.guard.as_ref().map(|guard| guard.acceptance.clone())
    }
}

impl http_body::Body for ClientBody {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<hyper::Result<Frame<Bytes>>>> {
        let Self { incoming, exchange, remainder, guard, .. } = &mut *self;
        let incoming = incoming.as_mut().expect("it has not been dropped");
        let Some(exchange) = exchange else {
            let frame = Pin::new(&mut *incoming).poll_frame(context);
            if let Some(guard) = guard.as_ref().filter(|_| is_last(&frame, incoming)) {
                guard.acceptance.note_end_of_body();
            }
            return frame;
        };
        exchange.body_reader.register(context.waker());
        *exchange.reading.lock() = Reading::Asking;
        let waker = Waker::from(exchange.clone());
        let frame = Pin::new(&mut *incoming).poll_frame(&mut Context::from_waker(&waker));
        remainder.take_if(|_| is_last(&frame, incoming)).inspect(|remainder| remainder.end());
        let mut reading = exchange.reading.lock();
        let waits = frame.is_pending() && *reading == Reading::Asking;
        *reading = if waits { Reading::Waiting } else { Reading::Busy };
        drop(reading);
        if waits {
            exchange.input_reader.wake();
        }
        frame
    }

    fn is_end_stream(&self) -> bool {
        self.incoming.as_ref().is_none_or(Incoming::is_end_stream)
    }

    fn size_hint(&self) -> SizeHint {
        self.incoming.as_ref().map(Incoming::size_hint).unwrap_or_default()
    }
}

/// Whether `body` has come to its proper end with `frame`.
fn is_last(frame: &Poll<Option<hyper::Result<Frame<Bytes>>>>, body: &Incoming) -> bool {
    match frame {
        Poll::Ready(Some(Ok(frame))) => frame.is_trailers() || body.is_end_stream(),
        Poll::Ready(None) => true,
        Poll::Ready(Some(Err(_))) | Poll::Pending => false,
    }
}

impl Drop for ClientBody {
    fn drop(&mut self) {
        self.exchange.iter().for_each(|it| *it.reading.lock() = Reading::Busy);
        if let Some((remainder, incoming)) = self.remainder.take().zip(self.incoming.take()) {
            remainder.take_back(incoming);
        }
    }
}

/// A client's stream, above TLS if it has that, whose end of input is reported late.
pub struct HalfClosable<I> {
    io: I,
    connection: Arc<Connection>,
    account: Arc<BufferAccount>,
    exchange: Arc<Exchange>,
    /// When the client last said something, unless this host has since.
    spoke_at: Option<Instant>,
    /// Whether the last write or flush found no room.
    is_backed_up: bool,
    ended: Option<Ended>,
    /// Whether the first byte of the next response has been sent ahead of the rest.
    is_a_byte_ahead: bool,
}

struct Ended {
    /// When to look next whether the end should be reported.
    timer: Pin<Box<Sleep>>,
    /// When to find out whether a client that still has no response is there.
    probe_at: Instant,
}

impl<I: AsyncWrite + Unpin> HalfClosable<I> {
    pub fn new(
        io: I,
        connection: Arc<Connection>,
        account: Arc<BufferAccount>,
        exchange: Arc<Exchange>,
    ) -> Self {
        let (spoke_at, is_backed_up, ended, is_a_byte_ahead) = Default::default();
        Self { io, connection, account, exchange, spoke_at, is_backed_up, ended, is_a_byte_ahead }
    }

    /// Completes when the end of the input is to be reported.
    fn poll_end(&mut self, cx: &mut Context) -> Poll<io::Result<()>> {
        let (stage, now) = (*self.exchange.stage.lock(), Instant::now());
        let may_be_waiting = matches!(stage, Stage::Unanswered | Stage::Answering)
            || self.spoke_at.is_some()
            || (stage == Stage::Idle && self.is_backed_up)
            || self.account.is_responding();
        self.exchange.input_reader.register(cx.waker());
        let is_cut_short = *self.exchange.reading.lock() == Reading::Waiting;
        if self.ended.is_none() && !may_be_waiting {
            return Poll::Ready(Ok(()));
        }
        // A client that has stopped sending because its answer has begun is given time to read it.
        if is_cut_short && stage == Stage::Unanswered && !self.is_backed_up {
            return Poll::Ready(Ok(()));
        }
        // An end that comes well after the request is most often that of a client that gives up.
        let is_prompt = self.spoke_at.is_some_and(|at| now - at < HALF_CLOSE_FOLLOWS_WITHIN);
        let ended = self.ended.get_or_insert_with(|| Ended {
            timer: Box::pin(tokio::time::sleep(HALF_CLOSE_TIMEOUT)),
            probe_at: if is_prompt { now + HALF_CLOSE_PROBE_AFTER } else { now },
        });
        while ended.timer.as_mut().poll(cx).is_ready() {
            let is_owed = stage != Stage::Idle && !is_cut_short;
            if !(is_owed || self.is_backed_up) || self.connection.is_reset() {
                return Poll::Ready(Ok(()));
            }
            let may_probe = stage == Stage::Unanswered && !self.is_backed_up;
            if may_probe && now >= ended.probe_at && !self.is_a_byte_ahead {
                // Every response in HTTP/1 begins with this.
                self.is_a_byte_ahead = Pin::new(&mut self.io).poll_write(cx, b"H")?.is_ready();
            }
            ended.timer.as_mut().reset(now + HALF_CLOSE_TIMEOUT);
        }
        Poll::Pending
    }
}

impl<I: AsyncRead + AsyncWrite + Unpin> AsyncRead for HalfClosable<I> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        let read = ready!(Pin::new(&mut self.io).poll_read(cx, buffer));
        match &read {
            Ok(()) if buffer.filled().len() > before => self.spoke_at = Some(Instant::now()),
            Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => {}
            _ => ready!(self.poll_end(cx))?,
        }
        Poll::Ready(read)
    }
}

impl<I: AsyncWrite + Unpin> AsyncWrite for HalfClosable<I> {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    /// Each write postpones the end of input. The timer is reset and never dropped, because it alone
    /// wakes a WebSocket's reader, which is another task than its writer.
    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        if self.is_a_byte_ahead && slices.iter().any(|slice| !slice.is_empty()) {
            self.is_a_byte_ahead = false;
            return Poll::Ready(Ok(1));
        }
        let written = Pin::new(&mut self.io).poll_write_vectored(cx, slices);
        (self.spoke_at, self.is_backed_up) = (None, written.is_pending());
        if let Some(Ended { timer, .. }) = &mut self.ended {
            timer.as_mut().reset(Instant::now() + HALF_CLOSE_TIMEOUT);
        }
        written
    }

    fn is_write_vectored(&self) -> bool {
        self.io.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        let flushed = Pin::new(&mut self.io).poll_flush(cx);
        self.is_backed_up = flushed.is_pending();
        ready!(flushed)?;
        let Exchange { is_last, stage, bodies, .. } = &*self.exchange;
        if is_last.load(Relaxed) && *stage.lock() == Stage::Idle && !bodies.is_empty() {
            ready!(Pin::new(&mut self.io).poll_shutdown(cx))?;
            self.exchange.is_last.store(false, Relaxed);
        }
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.io).poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;
    use std::time::Duration;

    use futures::{StreamExt, TryStreamExt, stream};
    use http_body_util::{BodyExt, StreamBody};
    use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};
    use tokio::net::{TcpListener, TcpStream};
    use tokio::time::sleep;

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
}
