//! A request in a form that can be offered to one receiver after another.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use http::header::{CONTENT_LENGTH, EXPECT, TRANSFER_ENCODING, UPGRADE};
use http::{HeaderMap, HeaderValue, Method, Request, StatusCode, Uri};
use http_body::{Body as _, Frame, SizeHint};
use http_body_util::{BodyExt, Full, combinators::UnsyncBoxBody};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit, oneshot};

/// The largest body that is read whole before its request is sent on.
const MAX_KEPT_BYTES: u64 = 128 << 10;

/// Room for all the bodies that this process keeps. When it runs out, small bodies stream too.
static KEPT_BYTES: Semaphore = Semaphore::const_new(32 << 20);

/// Why a body ended early.
pub type BoxError = Box<dyn std::error::Error + Send + Sync>;

/// The body of any message that a host sends.
pub type Body = UnsyncBoxBody<Bytes, BoxError>;

/// A body that is all there.
pub fn whole(bytes: impl Into<Bytes>) -> Body {
    boxed(Full::new(bytes.into()))
}

/// Any body as a [`Body`].
pub fn boxed<B>(body: B) -> Body
where
    B: http_body::Body<Data = Bytes, Error: Into<BoxError>> + Send + 'static,
{
    body.map_err(Into::into).boxed_unsync()
}

/// The sender went away in the middle of a body.
#[derive(Debug, thiserror::Error)]
#[error("the request's body ended early")]
pub struct BrokenBody;

/// A request that can be sent again for as long as nobody has begun to read a streamed body.
pub struct Parcel {
    /// The request's method.
    pub method: Method,
    /// Its path and query.
    pub uri: Uri,
    /// Its headers. Those that frame the body are set anew each time that it is sent.
    pub headers: HeaderMap,
    contents: Contents,
}

enum Contents {
    Kept { bytes: Bytes, _room: Option<SemaphorePermit<'static>> },
    Stream { unread: Arc<Mutex<Option<Body>>>, length: Option<u64> },
}

impl Parcel {
    /// Takes a request in: a small body is read now, any other is left untouched.
    pub async fn receive(request: Request<Body>) -> Result<Self, BrokenBody> {
        let (mut head, body) = request.into_parts();
        head.headers.remove(EXPECT);
        head.headers.remove(TRANSFER_ENCODING);
        let length = if body.is_end_stream() { Some(0) } else { body.size_hint().exact() };
        if head.headers.remove(CONTENT_LENGTH).is_some()
            && let Some(length) = length
        {
            head.headers.insert(CONTENT_LENGTH, length.into());
        }
        let room = length
            .filter(|length| *length <= MAX_KEPT_BYTES)
            .and_then(|length| KEPT_BYTES.try_acquire_many(length as u32).ok());
        let contents = if room.is_some() {
            let bytes = body.collect().await.map_err(|_| BrokenBody)?.to_bytes();
            Contents::Kept { bytes, _room: room }
        } else {
            Contents::Stream { unread: Arc::new(Mutex::new(Some(body))), length }
        };
        Ok(Self { method: head.method, uri: head.uri, headers: head.headers, contents })
    }

    /// A message between hosts.
    pub(crate) fn message(bytes: Bytes) -> Self {
        let contents = Contents::Kept { bytes, _room: None };
        Self { method: Method::POST, uri: Uri::default(), headers: HeaderMap::new(), contents }
    }

    /// Whether all of it is still here to be sent.
    pub fn is_intact(&self) -> bool {
        match &self.contents {
            Contents::Kept { .. } => true,
            Contents::Stream { unread, .. } => unread.lock().is_some(),
        }
    }

    /// Whether its sending may rightly stall, because the receiver sets the pace.
    pub(crate) fn is_stream(&self) -> bool {
        matches!(self.contents, Contents::Stream { .. }) || self.headers.contains_key(UPGRADE)
    }

    /// The request, for a receiver that is known to want it.
    pub fn request(&self) -> Request<Body> {
        self.build(None)
    }

    /// The request, for a receiver that may turn it down: a streamed body is held back until the
    /// receiver begins to read it, which HTTP signals with `100 Continue`.
    pub(crate) fn offer(&self) -> Request<Body> {
        if matches!(self.contents, Contents::Kept { .. }) {
            return self.request();
        }
        let (open, gate) = oneshot::channel();
        let open = Mutex::new(Some(open));
        let mut request = self.build(Some(gate));
        request.headers_mut().insert(EXPECT, HeaderValue::from_static("100-continue"));
        hyper::ext::on_informational(&mut request, move |response| {
            if response.status() == StatusCode::CONTINUE {
                open.lock().take().map(|open| open.send(()));
            }
        });
        request
    }

    fn build(&self, gate: Option<oneshot::Receiver<()>>) -> Request<Body> {
        let mut headers = self.headers.clone();
        let body = match &self.contents {
            Contents::Kept { bytes, .. } => whole(bytes.clone()),
            Contents::Stream { unread, length } => {
                if length.is_none() {
                    // Left to itself, hyper would send a GET without its body.
                    headers.insert(TRANSFER_ENCODING, HeaderValue::from_static("chunked"));
                }
                boxed(Claim { gate, unread: unread.clone(), claimed: None, length: *length })
            }
        };
        let mut request = Request::new(body);
        *request.method_mut() = self.method.clone();
        *request.uri_mut() = self.uri.clone();
        *request.headers_mut() = headers;
        request
    }
}

/// One attempt's claim on a streamed body. The first attempt to read it takes it for good.
struct Claim {
    gate: Option<oneshot::Receiver<()>>,
    unread: Arc<Mutex<Option<Body>>>,
    claimed: Option<Body>,
    length: Option<u64>,
}

impl http_body::Body for Claim {
    type Data = Bytes;
    type Error = BoxError;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, BoxError>>> {
        let this = &mut *self;
        if let Some(gate) = &mut this.gate {
            let opened = ready!(Pin::new(gate).poll(cx));
            this.gate = None;
            if opened.is_err() {
                return Poll::Ready(Some(Err("the receiver did not ask for the body".into())));
            }
        }
        if this.claimed.is_none() {
            this.claimed = this.unread.lock().take();
        }
        match &mut this.claimed {
            Some(body) => Pin::new(body).poll_frame(cx),
            None => Poll::Ready(Some(Err("the body has been sent elsewhere".into()))),
        }
    }

    fn size_hint(&self) -> SizeHint {
        self.length.map_or_else(SizeHint::default, SizeHint::with_exact)
    }
}
