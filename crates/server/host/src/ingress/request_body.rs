//! A request's body, as a client sends it.

use std::convert::Infallible;
use std::future::pending;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use http::HeaderMap;
use http::header::CONTENT_TYPE;
use http_body::Body;
use http_body_util::BodyExt;
use hyper::upgrade::{OnUpgrade, Upgraded};
use hyper_util::rt::TokioIo;
use roost_listener::Pings;
use roost_peer::{Broken, Content, MAX_WHOLE_BYTES, Piece};
use tokio::io::{ReadHalf, WriteHalf};
use tokio::sync::{Semaphore, SemaphorePermit, oneshot};
use tokio::time::timeout;
use tokio_util::io::ReaderStream;

use super::headers::write_trailers;
use crate::auth::Tokens;
use crate::body::gather_into;
use crate::tuning::{CLIENT_STALL_TIMEOUT, MAX_BUFFERED_BODY_BYTES, TUNNEL_READ_BYTES};

/// The room that is left for buffered bodies. When it runs out, small bodies are streamed too.
static BUFFERED_BYTES: Semaphore = Semaphore::const_new(MAX_BUFFERED_BODY_BYTES);

/// A body's length, if that is known before it is read.
pub fn length(body: &impl Body) -> Option<u64> {
    if body.is_end_stream() { Some(0) } else { body.size_hint().exact() }
}

/// Whether a request is a streaming call of gRPC or Connect. Its server may end that while the client could
/// still send, and gives the outcome at the end of a 200.
pub fn is_rpc(headers: &HeaderMap) -> bool {
    let kind = headers.get(CONTENT_TYPE).map_or(&[][..], |it| it.as_bytes());
    kind.starts_with(b"application/grpc") || kind.starts_with(b"application/connect+")
}

/// A request's body, as it is taken in.
pub struct Received {
    pub content: Content,
    /// The room that a body in memory takes up.
    pub room: Option<SemaphorePermit<'static>>,
    /// Gets the reason if a streamed body fails at the client's end.
    pub failure: Option<oneshot::Receiver<&'static str>>,
}

/// Takes a body in. A small one is read now, so that it can be sent again, unless it has not come
/// `within` that time. Any other is left untouched, and if it `has_token`, may pause as it likes.
pub async fn receive<B>(
    mut body: B,
    tokens: &Arc<Tokens>,
    within: Duration,
    has_token: bool,
) -> Result<Received, Broken>
where
    B: Body<Data = Bytes> + Send + Unpin + 'static,
{
    if body.is_end_stream() {
        return Ok(Received { content: Content::Whole(Bytes::new()), room: None, failure: None });
    }
    let small = length(&body).filter(|length| *length <= MAX_WHOLE_BYTES as u64);
    let room = small.and_then(|length| BUFFERED_BYTES.try_acquire_many(length as u32).ok());
    let mut first = Vec::with_capacity(room.as_ref().map_or(0, SemaphorePermit::num_permits));
    if room.is_some()
        && let Ok(gathered) = timeout(within, gather_into(&mut first, &mut body)).await
    {
        gathered.map_err(|_| Broken)?;
        return Ok(Received { content: Content::Whole(first.into()), room, failure: None });
    }
    let first = (!first.is_empty()).then(|| Ok(Piece::Data(first.into())));
    let max_pause = if has_token && small.is_none() { Duration::MAX } else { CLIENT_STALL_TIMEOUT };
    let (failed, failure) = oneshot::channel();
    let mut failed = Some(failed);
    let rest = stream_of(body, tokens.clone(), max_pause).map_err(move |why| {
        let _ = failed.take().map(|failed| failed.send(why));
        Broken
    });
    let content = Content::Stream(stream::iter(first).chain(rest).boxed());
    Ok(Received { content, room, failure: Some(failure) })
}

/// A body that has none of Roost's headers or tokens in its trailers.
fn stream_of<B: Body<Data = Bytes> + Send + Unpin + 'static>(
    body: B,
    tokens: Arc<Tokens>,
    max_pause: Duration,
) -> BoxStream<'static, Result<Piece, &'static str>> {
    const BROKEN: &str = "the client broke off the request's body";
    let next = move |(mut body, tokens): (B, Arc<Tokens>)| async move {
        // If the response has ended first, hyper follows a body's last byte with an error.
        if body.is_end_stream() {
            return Ok(None);
        }
        let frame = timeout(max_pause, BodyExt::frame(&mut body)).await;
        let stalled = |_| "the client sent nothing of the request's body for too long";
        let Some(frame) = frame.map_err(stalled)? else { return Ok(None) };
        let piece = match frame.map_err(|_| BROKEN)?.into_data() {
            Ok(bytes) => Piece::Data(bytes),
            Err(other) => {
                let mut trailers = other.into_trailers().map_err(|_| BROKEN)?;
                tokens.redact(&mut trailers);
                Piece::Trailers(write_trailers(&trailers))
            }
        };
        Ok(Some((piece, (body, tokens))))
    };
    stream::try_unfold((body, tokens), next).boxed()
}

/// Holds back the end of a body in HTTP/2 until it is known that no reset follows it. Node ends a
/// body whose source has failed as it would a whole one, and only then resets the stream.
///
/// The future that is returned must be polled by the request's own. If it is dropped, the body
/// breaks.
pub fn confirm_end(
    content: Content,
    pings: Option<Arc<Pings>>,
) -> (Content, Option<BoxFuture<'static, Infallible>>) {
    let Some(pings) = pings else { return (content, None) };
    let ((reach, reached), (confirm, confirmed)) = (oneshot::channel(), oneshot::channel());
    let confirming = async move {
        if reached.await.is_ok() {
            pings.hear_out().await;
            let _ = confirm.send(());
        }
        pending().await
    };
    let end = async move {
        let _ = reach.send(());
        confirmed.await.map(|()| stream::empty()).map_err(|_| Broken)
    };
    let pieces = content.into_stream().chain(end.try_flatten_stream());
    (Content::Stream(pieces.boxed()), Some(Box::pin(confirming)))
}

/// A client's connection, which becomes a WebSocket if its guest agrees.
pub struct Upgrade {
    connection: OnUpgrade,
    reader: oneshot::Sender<ReadHalf<TokioIo<Upgraded>>>,
}

impl Upgrade {
    /// Returns the upgrade, and a body that will hold what the client sends after it.
    pub fn new(connection: OnUpgrade) -> (Self, Content) {
        let (reader, promised) = oneshot::channel();
        let read = |reader| {
            let bytes = ReaderStream::with_capacity(reader, TUNNEL_READ_BYTES);
            bytes.map_ok(Piece::Data).map_err(|_| Broken)
        };
        let pieces = promised.map_ok(read).map_err(|_| Broken).try_flatten_stream();
        (Self { connection, reader }, Content::Stream(pieces.boxed()))
    }

    /// Waits until the client has been sent the 101, and returns the writing half of its
    /// connection.
    pub async fn complete(self) -> io::Result<WriteHalf<TokioIo<Upgraded>>> {
        let connection = self.connection.await.map_err(io::Error::other)?;
        let (reader, writer) = tokio::io::split(TokioIo::new(connection));
        drop(self.reader.send(reader));
        Ok(writer)
    }
}

#[cfg(test)]
mod tests {
    use http_body::Frame;
    use http_body_util::StreamBody;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_body_may_be_slow_but_may_not_stop() {
        let slow = stream::iter(0..3).then(|_| async {
            tokio::time::sleep(CLIENT_STALL_TIMEOUT * 3 / 4).await;
            Ok::<_, Broken>(Frame::data(Bytes::from("more")))
        });
        let tokens = Arc::new(Tokens::new("op", "key", &[]));
        let body = StreamBody::new(slow.chain(stream::pending()).boxed());
        let received = receive(body, &tokens, Duration::ZERO, false).await.unwrap();
        let mut upload = received.content.into_stream();
        for _ in 0..3 {
            upload.try_next().await.unwrap().unwrap();
        }
        upload.try_next().await.unwrap_err();
        assert!(received.failure.unwrap().await.unwrap().starts_with("the client sent nothing"));
    }

    #[tokio::test(start_paused = true)]
    async fn an_upload_with_a_token_may_pause_for_as_long_as_it_likes() {
        let slow = stream::iter(0..3).then(|_| async {
            tokio::time::sleep(60 * CLIENT_STALL_TIMEOUT).await;
            Ok::<_, Broken>(Frame::data(Bytes::from("more")))
        });
        let (body, tokens) = (StreamBody::new(slow.boxed()), Arc::new(Tokens::new("op", "k", &[])));
        let received = receive(body, &tokens, Duration::ZERO, true).await.unwrap();
        assert_eq!(received.content.collect(99).await.unwrap(), "moremoremore");
    }
}
