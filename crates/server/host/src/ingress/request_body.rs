//! A request's body, as a client sends it.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use http_body::Body;
use http_body_util::BodyExt;
use hyper::upgrade::{OnUpgrade, Upgraded};
use hyper_util::rt::TokioIo;
use roost_peer::{Broken, Content, ContentStream, MAX_WHOLE_BYTES, Piece};
use tokio::io::{ReadHalf, WriteHalf};
use tokio::sync::{Semaphore, SemaphorePermit, oneshot};
use tokio_util::io::ReaderStream;

use super::headers::write_trailers;
use crate::auth::Tokens;
use crate::body::gather;
use crate::tuning::{CLIENT_STALL_TIMEOUT, MAX_BUFFERED_BODY_BYTES, TUNNEL_READ_BYTES};

/// The room that is left for buffered bodies. When it runs out, small bodies are streamed too.
static BUFFERED_BYTES: Semaphore = Semaphore::const_new(MAX_BUFFERED_BODY_BYTES);

/// A body's length, if that is known before it is read.
pub fn length(body: &impl Body) -> Option<u64> {
    if body.is_end_stream() { Some(0) } else { body.size_hint().exact() }
}

/// Takes a body in. A small one is read now, so that it can be sent again, and takes up room until
/// the permit is dropped. Any other is left untouched.
pub async fn receive<B>(
    body: B,
    tokens: &Arc<Tokens>,
) -> Result<(Content, Option<SemaphorePermit<'static>>), Broken>
where
    B: Body<Data = Bytes> + Send + Unpin + 'static,
{
    if body.is_end_stream() {
        return Ok((Content::Whole(Bytes::new()), None));
    }
    let room = length(&body)
        .filter(|length| *length <= MAX_WHOLE_BYTES as u64)
        .and_then(|length| BUFFERED_BYTES.try_acquire_many(length as u32).ok());
    if room.is_none() {
        return Ok((Content::Stream(stream_of(body, tokens.clone())), None));
    }
    Ok((Content::Whole(gather(body).await.map_err(|_| Broken)?), room))
}

/// A body that has none of Roost's headers or tokens in its trailers, and that cannot stall for
/// ever.
fn stream_of(
    body: impl Body<Data = Bytes> + Send + Unpin + 'static,
    tokens: Arc<Tokens>,
) -> ContentStream {
    let next = |(mut body, tokens): (_, Arc<Tokens>)| async move {
        let frame = tokio::time::timeout(CLIENT_STALL_TIMEOUT, BodyExt::frame(&mut body)).await;
        let Some(frame) = frame.map_err(|_| Broken)? else { return Ok(None) };
        let piece = match frame.map_err(|_| Broken)?.into_data() {
            Ok(bytes) => Piece::Data(bytes),
            Err(other) => {
                let mut trailers = other.into_trailers().map_err(|_| Broken)?;
                tokens.redact(&mut trailers);
                Piece::Trailers(write_trailers(&trailers))
            }
        };
        Ok(Some((piece, (body, tokens))))
    };
    stream::try_unfold((body, tokens), next).boxed()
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
        let mut upload = stream_of(StreamBody::new(slow.chain(stream::pending()).boxed()), tokens);
        for _ in 0..3 {
            upload.try_next().await.unwrap().unwrap();
        }
        upload.try_next().await.unwrap_err();
    }
}
