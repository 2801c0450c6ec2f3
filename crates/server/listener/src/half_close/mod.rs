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
use std::time::Duration;

use bytes::Bytes;
use futures::task::AtomicWaker;
use http::{Method, Request, Response, Version};
use http_body::{Body as _, Frame, SizeHint};
use hyper::body::Incoming;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, Sleep, sleep};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use tokio_util::task::task_tracker::TaskTrackerToken;

use super::cut_uploads::Acceptance;
use super::kept_bodies::{BodyGuard, KeptBodies};
use super::remainder::Remainder;
use crate::body::{Body, is_open_ended, keep_until_end};
use crate::connection::{BufferAccount, Connection};
use crate::guessing;
use crate::tuning::{
    FIRST_RESET_CHECK_AFTER, HALF_CLOSE_FOLLOWS_WITHIN, HALF_CLOSE_PROBE_AFTER, HALF_CLOSE_TIMEOUT,
};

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
    /// Once the input has ended, when to look next whether that should be reported.
    ended: Option<Pin<Box<Sleep>>>,
    /// When to find out whether a client whose input has ended, and that still has no response, is there.
    probe_at: Option<Instant>,
    /// When to look next whether a client that has no response has gone, and the time since the last look.
    watch: Option<(Pin<Box<Sleep>>, Duration)>,
    /// Whether the first byte of the next response has been sent ahead of the rest.
    is_a_byte_ahead: bool,
}

impl<I: AsyncWrite + Unpin> HalfClosable<I> {
    pub fn new(
        io: I,
        connection: Arc<Connection>,
        account: Arc<BufferAccount>,
        exchange: Arc<Exchange>,
    ) -> Self {
        let (spoke_at, is_backed_up, ended, probe_at, watch, is_a_byte_ahead) = Default::default();
        Self {
            io,
            connection,
            account,
            exchange,
            spoke_at,
            is_backed_up,
            ended,
            probe_at,
            watch,
            is_a_byte_ahead,
        }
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
        self.note_end(now, HALF_CLOSE_FOLLOWS_WITHIN);
        let timer = self.ended.get_or_insert_with(|| Box::pin(sleep(HALF_CLOSE_TIMEOUT)));
        while timer.as_mut().poll(cx).is_ready() {
            let is_owed = stage != Stage::Idle && !is_cut_short;
            if !(is_owed || self.is_backed_up) || self.connection.is_reset() {
                return Poll::Ready(Ok(()));
            }
            timer.as_mut().reset(now + HALF_CLOSE_TIMEOUT);
        }
        Poll::Pending
    }

    /// An end that is found later than `soon` after the request is most often that of a client that gives up.
    fn note_end(&mut self, now: Instant, soon: Duration) {
        let is_prompt = self.spoke_at.is_some_and(|at| now - at < soon);
        self.probe_at.get_or_insert(if is_prompt { now + HALF_CLOSE_PROBE_AFTER } else { now });
    }

    /// Fails once a client that has no response yet has gone, so that no guest is given its request. Call it
    /// only when all that has been written is flushed.
    fn watch_for_departure(&mut self, cx: &mut Context) -> io::Result<()> {
        // hyper does not read the socket, and so sees neither a close nor a reset, while a body waits for its reader.
        let Exchange { stage, bodies, reading, .. } = &*self.exchange;
        let is_deaf = !bodies.is_empty() && *reading.lock() != Reading::Waiting;
        if *stage.lock() != Stage::Unanswered || !is_deaf && self.probe_at.is_none() {
            self.watch = None;
            return Ok(());
        }
        let (now, usual) = (Instant::now(), HALF_CLOSE_FOLLOWS_WITHIN);
        let (mut timer, mut interval) =
            self.watch.take().unwrap_or_else(|| (Box::pin(sleep(usual)), usual));
        loop {
            // Every response in HTTP/1 begins with this byte. A client that has closed answers it with a reset.
            let is_due = !self.is_a_byte_ahead && self.probe_at.is_some_and(|at| now >= at);
            if is_due && Pin::new(&mut self.io).poll_write(cx, b"H")?.is_ready() {
                (self.is_a_byte_ahead, interval) = (true, FIRST_RESET_CHECK_AFTER);
                timer.as_mut().reset(now + interval);
            }
            if timer.as_mut().poll(cx).is_pending() {
                self.watch = Some((timer, interval));
                return Ok(());
            }
            if self.connection.is_reset() {
                return Err(io::ErrorKind::ConnectionReset.into());
            }
            if self.connection.has_input_ended() {
                self.note_end(now, 2 * usual);
            }
            interval =
                if self.probe_at.is_some() { HALF_CLOSE_TIMEOUT.min(2 * interval) } else { usual };
            timer.as_mut().reset(now + interval);
        }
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
        if let Some(timer) = &mut self.ended {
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
        self.watch_for_departure(cx)?;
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
mod tests;
