//! Speaks HTTP/1 or HTTP/2 on a connection, and keeps no buffers for HTTP/1 between requests.
//!
//! hyper's state for a connection takes over 20 kB, and clients that retry through a fault leave a
//! host with thousands of idle connections. So that state is dropped whenever hyper waits for the
//! next request, and is made again when its first bytes come.
//!
//! Only hyper knows for sure where one request ends. It polls its timeout for a request's head
//! there and nowhere else, so it is given a timer that expires at once.

use std::convert::Infallible;
use std::future::{pending, poll_fn};
use std::io::{self, IoSlice};
use std::mem::MaybeUninit;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use bytes::{Buf, Bytes, BytesMut};
use futures::FutureExt;
use http::header::CONTENT_LENGTH;
use http::{Method, Request, Response};
use hyper::body::Incoming;
use hyper::rt::{Sleep, Timer};
use hyper::server::conn::{http1, http2};
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioExecutor, TokioIo};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};

use super::idle::ClientState;
use super::meter::Meter;
use super::{cut_uploads, goaway, pings};
use crate::connection::AccountedBody;
use crate::guessing::is_for_output;
use crate::tuning::{
    CONNECTION_WINDOW_BYTES, HEAD_READ_BYTES, IDLE_TIMEOUT, MAX_HEAD_BYTES,
    MAX_STREAMS_PER_CONNECTION, STREAM_WINDOW_BYTES,
};

/// Has `respond` answer the requests on `io`. Once `closing` has completed, the responses that are
/// under way are finished and the connection is closed. Errors are the client's, and are not logged.
pub async fn serve<I, F>(
    io: I,
    meter: Meter,
    client: impl Fn() -> ClientState,
    respond: impl Fn(Request<Incoming>) -> F,
    closing: impl Future<Output = ()>,
) where
    I: AsyncRead + AsyncWrite + Send + Unpin + 'static,
    F: Future<Output = Result<Response<AccountedBody>, Infallible>> + Send + 'static,
{
    let progress = Arc::new(Progress::default());
    let service = service_fn(|request| {
        progress.has_request.store(true, Relaxed);
        respond(request)
    });
    let mut settings = http1::Builder::new();
    settings.max_buf_size(MAX_HEAD_BYTES).timer(BetweenRequests(progress.clone()));
    let mut stream = Stream {
        io,
        meter,
        unread: Bytes::new(),
        ping: BytesMut::new(),
        kept_back: BytesMut::new(),
        progress: progress.clone(),
    };
    let (mut closing, mut is_new) = (pin!(closing), true);
    loop {
        tokio::select! {
            biased;
            read = poll_fn(|context| stream.poll_fill(context)) => if read.is_err() { return },
            () = &mut closing => return drop(stream.shutdown().await),
        }
        let mut connection =
            Box::new(settings.serve_connection(TokioIo::new(stream), &service).with_upgrades());
        let finish = http1::UpgradeableConnection::graceful_shutdown;
        let Some(Err(error)) = progress.drive(&mut *connection, closing.as_mut(), finish).await
        else {
            return;
        };
        let Some(parts) = connection.into_parts() else { return };
        stream = parts.io.into_inner();
        stream.put_back(&parts.read_buf);
        stream.meter.rest();
        let has_served = progress.has_request.swap(false, Relaxed);
        if progress.is_between_requests.swap(false, Relaxed) {
            is_new = false;
        } else if is_new && !has_served && error.is_parse_version_h2() {
            break;
        } else {
            return;
        }
    }
    // In a box, this costs a connection in HTTP/1 nothing.
    Box::pin(serve_http2(stream, client, |request| service.call(request), closing)).await;
}

async fn serve_http2<F>(
    mut stream: Stream<impl AsyncRead + AsyncWrite + Unpin>,
    client: impl Fn() -> ClientState,
    respond: impl Fn(Request<Incoming>) -> F,
    closing: impl Future<Output = ()>,
) where
    F: Future<Output = Result<Response<AccountedBody>, Infallible>> + Send + 'static,
{
    stream.meter.begin_http2();
    let (activity, progress) = (stream.meter.activity(), stream.progress.clone());
    let pings = stream.meter.pings().cloned().expect("HTTP/2 has begun");
    let service = service_fn(|mut request: Request<Incoming>| {
        // Only where no length is stated can a body that is cut short pass for a whole one.
        let may_be_cut =
            request.method() != Method::GET && !request.headers().contains_key(CONTENT_LENGTH);
        if may_be_cut || is_for_output(request.uri().path()) {
            request.extensions_mut().insert(pings.clone());
        }
        respond(request)
    });
    let mut connection = http2_settings().serve_connection(TokioIo::new(&mut stream), &service);
    let closing = closing.shared();
    let closing_if = async |reads_nothing_after_goaway| {
        closing.clone().await;
        if activity.reads_nothing_after_goaway() != reads_nothing_after_goaway {
            pending().await
        }
    };
    let is_quiet = || !activity.has_streams() && !progress.is_unflushed.load(Relaxed);
    let quiet = async {
        closing_if(true).await;
        progress.ending.until_quiet(is_quiet).await;
    };
    let (by_hyper, finish) = (pin!(closing_if(false)), http2::Connection::graceful_shutdown);
    tokio::select! {
        biased;
        _ = progress.drive(&mut connection, by_hyper, finish) => return,
        () = quiet => {}
        // After a GOAWAY hyper waits for the answer to a PING, which may never come.
        () = closing.clone().then(|()| activity.without_streams(IDLE_TIMEOUT, &client)) => return,
        () = activity.silent_stranger(&pings, &client) => return,
    }
    drop(connection);
    goaway::send(&mut stream.io, &stream.kept_back, stream.meter.last_stream(), &client).await;
}

fn http2_settings() -> http2::Builder<TokioExecutor> {
    let mut settings = http2::Builder::new(TokioExecutor::new());
    // hyper's keep-alive is off. Its PING would wait behind all that a slow client has yet to read.
    settings
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_header_list_size(MAX_HEAD_BYTES as u32)
        .max_concurrent_streams(MAX_STREAMS_PER_CONNECTION);
    settings
}

/// How far hyper has got with a connection, since its state was last made.
#[derive(Default)]
struct Progress {
    /// Whether it has parsed a request. Otherwise a head that trickles in would be parsed afresh at
    /// each byte.
    has_request: AtomicBool,
    /// Whether some of a response may still be in its buffers, or in those of TLS.
    is_unflushed: AtomicBool,
    /// Whether the timer has stopped it.
    is_between_requests: AtomicBool,
    ending: goaway::Ending,
}

impl Progress {
    /// Returns the outcome of `connection`, or None if `closing` came first. It is then told to
    /// `finish`, unless it has no request, when it might wait for the rest of a head for ever.
    async fn drive<C: Future + Unpin>(
        &self,
        connection: &mut C,
        closing: Pin<&mut impl Future<Output = ()>>,
        finish: impl FnOnce(Pin<&mut C>),
    ) -> Option<C::Output> {
        tokio::select! {
            biased;
            outcome = &mut *connection => return Some(outcome),
            () = closing => {}
        }
        if self.has_request.swap(false, Relaxed) {
            finish(Pin::new(connection));
            connection.await;
        }
        None
    }
}

/// hyper's timer for a request's head. It wakes nobody, since only hyper's own work changes it.
#[derive(Clone)]
struct BetweenRequests(Arc<Progress>);

impl Timer for BetweenRequests {
    fn sleep(&self, _: Duration) -> Pin<Box<dyn Sleep>> {
        Box::pin(self.clone())
    }

    fn sleep_until(&self, _: Instant) -> Pin<Box<dyn Sleep>> {
        Box::pin(self.clone())
    }

    fn reset(&self, _: &mut Pin<Box<dyn Sleep>>, _: Instant) {}
}

impl Sleep for BetweenRequests {}

impl Future for BetweenRequests {
    type Output = ();

    fn poll(self: Pin<&mut Self>, _: &mut Context) -> Poll<()> {
        if !self.0.has_request.load(Relaxed) || self.0.is_unflushed.load(Relaxed) {
            return Poll::Pending;
        }
        self.0.is_between_requests.store(true, Relaxed);
        Poll::Ready(())
    }
}

/// A connection's bytes, with those in front that have been read for hyper.
struct Stream<I> {
    io: I,
    meter: Meter,
    unread: Bytes,
    /// What is left to write of a PING that is not hyper's, and of hyper's bytes that go with it or were changed.
    ping: BytesMut,
    /// hyper's latest bytes, while they may be those which a GOAWAY is to go with.
    kept_back: BytesMut,
    progress: Arc<Progress>,
}

impl<I: AsyncRead + Unpin> Stream<I> {
    /// Waits until there is something to read, or the input has ended.
    fn poll_fill(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        if self.unread.is_empty() {
            let mut room = [MaybeUninit::uninit(); HEAD_READ_BYTES];
            let mut buffer = ReadBuf::uninit(&mut room);
            ready!(Pin::new(&mut self.io).poll_read(context, &mut buffer))?;
            self.put_back(buffer.filled());
        }
        Poll::Ready(Ok(()))
    }

    /// Copies `bytes`, since even an empty part of hyper's buffer would keep all of it.
    fn put_back(&mut self, bytes: &[u8]) {
        self.unread = [bytes, &self.unread].concat().into();
    }
}

impl<I: AsyncRead + Unpin> AsyncRead for Stream<I> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        // In what is left of its turn, hyper could buffer a few hundred thousand small frames.
        if self.meter.is_cut() {
            return Poll::Ready(Err(io::ErrorKind::ConnectionAborted.into()));
        }
        self.meter.will_read();
        if self.progress.ending.holds_new_streams.load(Relaxed) && self.meter.has_whole_requests() {
            return Poll::Pending;
        }
        let before = buffer.filled().len();
        if self.unread.is_empty() {
            ready!(Pin::new(&mut self.io).poll_read(context, buffer))?;
        } else {
            let count = buffer.remaining().min(self.unread.len());
            buffer.put_slice(&self.unread.split_to(count));
        }
        self.meter.read(&buffer.filled()[before..]);
        Poll::Ready(Ok(()))
    }
}

impl<I: AsyncWrite + Unpin> Stream<I> {
    fn poll_catch_up_unless_ending(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        // A response can come just ahead of the empty frame that ends its request.
        let may_wait = self.progress.ending.holds_new_streams.load(Relaxed);
        let is_ending = !self.kept_back.is_empty()
            && (!self.meter.has_streams() || may_wait && self.meter.has_whole_responses());
        if is_ending { Poll::Ready(Ok(())) } else { self.poll_catch_up(context) }
    }

    /// Writes whatever must go ahead of hyper's next bytes.
    fn poll_catch_up(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        let mut write =
            |bytes: &[u8]| match ready!(Pin::new(&mut self.io).poll_write(context, bytes)) {
                Ok(0) => Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                written => Poll::Ready(written),
            };
        while !self.kept_back.is_empty() {
            let count = ready!(write(&self.kept_back))?;
            self.kept_back.advance(count);
        }
        while !self.ping.is_empty() {
            let count = ready!(write(&self.ping))?;
            self.ping.advance(count);
        }
        self.ping = BytesMut::new();
        Poll::Ready(Ok(()))
    }
}

impl<I: AsyncWrite + Unpin> AsyncWrite for Stream<I> {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.progress.is_unflushed.store(true, Relaxed);
        ready!(self.poll_catch_up_unless_ending(context))?;
        let cuts = self.meter.find_hidden_cuts(slices);
        let copy_to = |buffer: &mut BytesMut| {
            let start = buffer.len();
            slices.iter().for_each(|slice| buffer.extend_from_slice(slice));
            cuts.iter().for_each(|at| buffer[start + at] = cut_uploads::INTERNAL_ERROR);
            buffer.len() - start
        };
        let count = if self.progress.ending.has_begun.load(Relaxed) && !self.meter.has_multiplexed()
        {
            copy_to(&mut self.kept_back)
        } else if !cuts.is_empty() || self.meter.pings().is_some_and(|pings| pings.may_follow()) {
            copy_to(&mut self.ping)
        } else {
            ready!(Pin::new(&mut self.io).poll_write_vectored(context, slices))?
        };
        self.meter.wrote(slices, count);
        Poll::Ready(Ok(count))
    }

    fn is_write_vectored(&self) -> bool {
        self.io.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        // PINGs must not pile up here for a client that reads nothing.
        if self.ping.ends_with(pings::FRAME) {
            ready!(self.poll_catch_up(context))?;
        }
        // hyper flushes whenever it is polled, once it has written whole frames and header blocks.
        if self.meter.pings().is_some_and(|pings| pings.take_wanted(context.waker())) {
            self.ping.extend_from_slice(pings::FRAME);
            self.meter.wrote(&[IoSlice::new(pings::FRAME)], pings::FRAME.len());
            ready!(self.poll_catch_up(context))?;
        }
        ready!(self.poll_catch_up_unless_ending(context))?;
        ready!(Pin::new(&mut self.io).poll_flush(context))?;
        self.progress.is_unflushed.store(false, Relaxed);
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        ready!(self.poll_catch_up(context))?;
        Pin::new(&mut self.io).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join;
    use http_body_util::BodyExt;
    use tokio::io::{AsyncReadExt, DuplexStream, duplex};

    use super::*;
    use crate::body::whole;
    use crate::connection::{RECEIVE_BUFFERS, SEND_BUFFERS};

    /// A connection to a server that answers `/early` before it has read the body, and any other
    /// request with its path and body. The pipe holds only so many `bytes`.
    fn connect(bytes: usize, closing: impl Future<Output = ()> + Send + 'static) -> DuplexStream {
        let (client, server) = duplex(bytes);
        let respond = |request: Request<Incoming>| async move {
            let (path, body) = (request.uri().path().to_owned(), request.into_body().collect());
            let body = if path == "/early" {
                tokio::spawn(body);
                Bytes::new()
            } else {
                body.await.unwrap().to_bytes()
            };
            let text = format!("[{path} {}]", String::from_utf8_lossy(&body));
            Ok(SEND_BUFFERS.open_account().track(Response::new(whole(text))))
        };
        let meter = Meter::new(&RECEIVE_BUFFERS.open_account(), SEND_BUFFERS.open_account());
        tokio::spawn(serve(server, meter, Default::default, respond, closing));
        client
    }

    /// Time is paused, so this lasts until the server can do no more.
    async fn settle() {
        tokio::time::sleep(Duration::from_millis(1)).await;
    }

    #[tokio::test(start_paused = true)]
    async fn requests_are_told_apart_wherever_their_bytes_pause_and_however_slowly_they_are_read() {
        let hidden = "GET /hidden HTTP/1.1\r\n\r\n";
        let input = format!(
            "POST /a HTTP/1.1\r\ncontent-length: 2\r\n\r\nxy\
             POST /early HTTP/1.1\r\ncontent-length: {}\r\n\r\n{hidden}\
             GET /b HTTP/1.1\r\n\r\n\
             GET /c HTTP/1.1\r\nconnection: close\r\n\r\n",
            hidden.len()
        );
        // In the narrow pipe, the body of `/early` ends while its response is still in a buffer.
        let narrow = (input.find("GET /b").unwrap(), 16);
        for (pause_at, pipe_bytes) in (0..input.len()).map(|at| (at, 4096)).chain([narrow]) {
            let (mut reader, mut writer) = tokio::io::split(connect(pipe_bytes, pending()));
            let write = async {
                for part in <[_; 2]>::from(input.split_at(pause_at)) {
                    writer.write_all(part.as_bytes()).await.unwrap();
                    tokio::time::sleep(Duration::from_secs(1)).await;
                }
            };
            let mut output = Vec::new();
            let read = async {
                while (&mut reader).take(16).read_buf(&mut output).await.unwrap() > 0 {
                    settle().await;
                }
            };
            let ended = tokio::time::timeout(Duration::from_secs(9), join(write, read)).await;
            let output = String::from_utf8(output).unwrap();
            assert!(ended.is_ok(), "it stuck after {output:?}, with a pause at {pause_at}");
            let bodies = output.split('[').filter_map(|it| Some(it.split_once(']')?.0));
            assert_eq!(Vec::from_iter(bodies), ["/a xy", "/early ", "/b ", "/c "], "{pause_at}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn half_a_head_does_not_keep_a_closing_connection_open() {
        let mut client = connect(4096, tokio::time::sleep(Duration::from_secs(1)));
        client.write_all(b"GET /a HTTP/1.1\r\n\r\nGET /b HT").await.unwrap();
        tokio::time::sleep(Duration::from_secs(2)).await;
        assert!(client.read_to_end(&mut Vec::new()).now_or_never().is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn heads_with_no_body_are_charged_for_exactly_as_long_as_they_are_unread() {
        let ((mut client, server), account) = (duplex(4096), SEND_BUFFERS.open_account());
        let meter = Meter::new(&RECEIVE_BUFFERS.open_account(), account.clone());
        let charged = account.clone();
        let respond = move |_| {
            let response = Response::builder().header("a", "b").header("x", "~".repeat(60_000));
            let mut response = response.body(whole("")).unwrap();
            charged.track_headers(response.headers_mut());
            std::future::ready(Ok(charged.track(response)))
        };
        tokio::spawn(serve(server, meter, Default::default, respond, pending()));
        client.write_all(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0").await.unwrap();
        for stream in (1..200_u32).step_by(2) {
            let get = [&b"\0\0\x06\x01\x05"[..], &stream.to_be_bytes(), b"\x82\x86\x84\x01\x01x"];
            client.write_all(&get.concat()).await.unwrap();
        }
        settle().await;
        assert!(account.bytes() > 98 * 60_000, "{}", account.bytes());
        while tokio::time::timeout(Duration::from_secs(1), client.read(&mut [0; 4096]))
            .await
            .is_ok_and(|read| read.unwrap() > 0)
        {}
        assert_eq!(account.bytes(), 0);
    }
}
