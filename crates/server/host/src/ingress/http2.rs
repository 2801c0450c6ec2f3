//! HTTP/2 to a guest, which is how gRPC calls reach it.
//!
//! Between hosts such a call has the same heads as any request, in the text of HTTP/1.1, and they are
//! converted here. A connection carries one call at a time. So it is pooled and limited as any other is,
//! no call waits for another's window, and to drop it is to cancel its call.

use std::future::poll_fn;
use std::io;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};

use bytes::{Bytes, BytesMut};
use futures::{FutureExt, StreamExt, TryStreamExt};
use h2::client::{ResponseFuture, SendRequest};
use h2::{FlowControl, RecvStream, SendStream};
use http::header::{CONTENT_LENGTH, CONTENT_TYPE};
use http::{HeaderMap, HeaderValue, Request, Response, StatusCode, Uri};
use roost_peer::{Broken, ContentStream, Piece};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, DuplexStream, duplex};
use tokio::task::yield_now;
use tokio_util::io::{ReaderStream, StreamReader};
use tokio_util::task::AbortOnDropHandle;

use super::grpc::status_of_reset;
use super::guest_socket::Socket;
use super::headers::{read_trailers, write_trailers};
use super::http1::{Head, InvalidResponse, Rest};
use crate::tuning::{
    BODY_READ_BYTES, MAX_CALL_HEADERS, MAX_HEAD_BYTES, TUNNEL_READ_BYTES, UPSTREAM_BYTES,
};

/// The state of a connection that speaks HTTP/2.
pub struct Http2 {
    requests: SendRequest<Bytes>,
    /// The body of the current response.
    body: Option<Body>,
    _frames: AbortOnDropHandle<Result<(), h2::Error>>,
}

impl Http2 {
    pub async fn start(socket: Socket) -> Option<Box<Self>> {
        let mut settings = h2::client::Builder::new();
        settings.enable_push(false).max_header_list_size(MAX_HEAD_BYTES as u32);
        settings.initial_window_size(UPSTREAM_BYTES as u32);
        // h2 ends a connection whose small unread frames count for half of this window.
        settings.initial_connection_window_size(32 * UPSTREAM_BYTES as u32);
        let socket = tokio::io::join(in_turns(socket.clone()), Unfailing(socket));
        let (requests, frames) = settings.handshake(socket).await.ok()?;
        let _frames = AbortOnDropHandle::new(tokio::spawn(frames));
        Some(Box::new(Self { requests, body: None, _frames }))
    }

    /// Sends a request's head, unless the guest has ended the connection.
    pub fn begin(&mut self, head: &[u8]) -> Option<(ResponseFuture, SendStream<Bytes>)> {
        self.requests.send_request(request_of(head)?, false).ok()
    }

    /// Takes a response, whose body [`Http2::poll_piece`] then gives.
    pub fn accept(
        &mut self,
        response: Result<Response<RecvStream>, h2::Error>,
    ) -> Result<Head, InvalidResponse> {
        let (mut head, body) = match response {
            Ok(response) => response.into_parts(),
            Err(error) => {
                let mut status = status_of_reset(&error).ok_or(InvalidResponse::NotHttp2)?;
                status.insert(CONTENT_TYPE, HeaderValue::from_static("application/grpc"));
                self.body = None;
                return head_of(StatusCode::OK, &status, Rest::NOTHING);
            }
        };
        // With a length, the trailers would be taken for more than the response has.
        head.headers.remove(CONTENT_LENGTH);
        // A call that fails at once has its status in a head that ends the stream, and must keep it there.
        let rest = if body.is_end_stream() { Rest::NOTHING } else { Rest::UntilClose };
        self.body = Some(Body::new(body));
        head_of(head.status, &head.headers, rest)
    }

    pub fn poll_piece(&mut self, context: &mut Context<'_>) -> Poll<Result<Option<Piece>, Broken>> {
        let Some(body) = &mut self.body else { return Poll::Ready(Ok(None)) };
        let mut bytes = BytesMut::with_capacity(BODY_READ_BYTES);
        if let Ok(count @ 1..) = ready!(pin!(body.data.read_buf(&mut bytes)).poll(context)) {
            body.window.release_capacity(count).map_err(|_| Broken)?;
            return Poll::Ready(Ok(Some(Piece::Data(Bytes::copy_from_slice(&bytes)))));
        }
        let trailers = ready!(body.trailers.poll_unpin(context));
        self.body = None;
        let trailers = trailers.unwrap_or(Err(Broken))?;
        Poll::Ready(Ok(trailers.map(|it| Piece::Trailers(write_trailers(&it)))))
    }
}

/// A response's body. Its frames are joined as they come, since h2 keeps hundreds of bytes for each one
/// that is unread, and a gRPC message may have five.
struct Body {
    data: DuplexStream,
    window: FlowControl,
    trailers: AbortOnDropHandle<Result<Option<HeaderMap>, Broken>>,
}

impl Body {
    fn new(mut frames: RecvStream) -> Self {
        let ((mut joined, data), window) = (duplex(UPSTREAM_BYTES), frames.flow_control().clone());
        let join = async move {
            let end = loop {
                match frames.data().await {
                    Some(Ok(bytes)) => joined.write_all(&bytes).await.map_err(|_| Broken)?,
                    Some(Err(error)) => break Err(error),
                    None => break frames.trailers().await,
                }
            };
            end.or_else(|error| status_of_reset(&error).map(Some).ok_or(Broken))
        };
        Self { data, window, trailers: AbortOnDropHandle::new(tokio::spawn(join)) }
    }
}

/// Yields after each read, so that its frames are joined before more are parsed.
fn in_turns(socket: Socket) -> impl AsyncRead + Unpin {
    let reads = ReaderStream::with_capacity(socket, TUNNEL_READ_BYTES);
    StreamReader::new(reads.then(|read| yield_now().map(|()| read)).boxed())
}

/// Discards what the guest no longer takes. h2 ends a connection at its first failed write, and a server may
/// close while the end of its answer is still to be read. The reader finds any break, after those bytes.
struct Unfailing(Socket);

impl AsyncWrite for Unfailing {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_write(context, bytes).map(|it| it.or(Ok(bytes.len())))
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(context)
    }
}

fn head_of(status: StatusCode, headers: &HeaderMap, rest: Rest) -> Result<Head, InvalidResponse> {
    let mut text = BytesMut::from(&*format!("HTTP/1.1 {} \r\n", status.as_str()));
    text.extend_from_slice(&write_trailers(headers));
    let head = Head::take(&mut text, false)?.ok_or(InvalidResponse::Malformed)?;
    Ok(Head { rest, ..head })
}

fn request_of(head: &[u8]) -> Option<Request<()>> {
    let mut room = [httparse::EMPTY_HEADER; MAX_CALL_HEADERS];
    let mut parsed = httparse::Request::new(&mut room);
    parsed.parse(head).ok()?;
    let mut request = Request::builder().method(parsed.method?);
    let mut uri = Uri::builder().scheme("http").path_and_query(parsed.path?);
    for header in parsed.headers {
        match header.name {
            "host" => uri = uri.authority(header.value),
            name => request = request.header(name, header.value),
        }
    }
    request.uri(uri.build().ok()?).body(()).ok()
}

/// Sends a request's body, and returns whether the guest took all of it.
pub async fn upload(
    mut body: SendStream<Bytes>,
    mut pieces: ContentStream,
) -> Result<bool, Broken> {
    loop {
        let mut bytes = match pieces.try_next().await? {
            Some(Piece::Data(bytes)) => bytes,
            Some(Piece::Trailers(text)) => {
                return Ok(body.send_trailers(read_trailers(&text).ok_or(Broken)?).is_ok());
            }
            None => return Ok(body.send_data(Bytes::new(), true).is_ok()),
        };
        while !bytes.is_empty() {
            body.reserve_capacity(bytes.len());
            let Some(Ok(room)) = poll_fn(|context| body.poll_capacity(context)).await else {
                return Ok(false);
            };
            if body.send_data(bytes.split_to(room.min(bytes.len())), false).is_err() {
                return Ok(false);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::UnixStream;

    use super::*;

    const FRAME_BYTES: usize = 16 << 10;

    fn frame(kind: u8, flags: u8, stream: u8, payload: &[u8]) -> Vec<u8> {
        [&(payload.len() as u32).to_be_bytes()[1..], &[kind, flags, 0, 0, 0, stream], payload]
            .concat()
    }

    /// A server writes its settings, a 200 and three frames of data, and closes before any of that is read.
    /// The last frame has `last_flags`. Returns how many bytes come, and how the answer then ends.
    async fn answer_and_close(last_flags: u8) -> (usize, Result<(), Broken>) {
        let (near, mut server) = UnixStream::pair().unwrap();
        let mut http2 = Http2::start(Socket::new(Box::new(near))).await.unwrap();
        let (response, _body) = http2.begin(b"POST / HTTP/1.1\r\nhost: vole\r\n\r\n").unwrap();
        while server.read(&mut [0; 4096]).await.unwrap() <= 24 {}
        let data = [0, 0, last_flags].map(|flags| frame(0, flags, 1, &[7; FRAME_BYTES]));
        let answer = [frame(4, 0, 0, &[]), frame(1, 4, 1, &[0x88]), data.concat()].concat();
        server.write_all(&answer).await.unwrap();
        drop(server);
        assert_eq!(http2.accept(response.await).unwrap().status, 200);
        let mut count = 0;
        loop {
            match poll_fn(|context| http2.poll_piece(context)).await {
                Ok(Some(Piece::Data(bytes))) => count += bytes.len(),
                end => return (count, end.map(drop)),
            }
        }
    }

    #[tokio::test]
    async fn an_answer_is_whole_though_its_server_has_closed_before_it_is_read() {
        assert!(matches!(answer_and_close(1).await, (count, Ok(())) if count == 3 * FRAME_BYTES));
    }

    #[tokio::test]
    async fn an_answer_breaks_if_its_server_has_closed_before_its_end() {
        assert!(answer_and_close(0).await.1.is_err());
    }
}
