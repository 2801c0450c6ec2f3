//! Roost's own failures, as a gRPC client reads them.

use std::convert::Infallible;

use futures::StreamExt;
use http::header::{CONTENT_LENGTH, CONTENT_TYPE};
use http::{HeaderMap, HeaderValue, Response, StatusCode, Version};
use http_body::{Body as _, Frame};
use http_body_util::{BodyStream, StreamBody};
use percent_encoding::{AsciiSet, CONTROLS, utf8_percent_encode};

use crate::body::{Body, boxed};
use crate::error::Reason;

const CANCELLED: u16 = 1;
const INVALID_ARGUMENT: u16 = 3;
const NOT_FOUND: u16 = 5;
const PERMISSION_DENIED: u16 = 7;
const RESOURCE_EXHAUSTED: u16 = 8;
const FAILED_PRECONDITION: u16 = 9;
const INTERNAL: u16 = 13;
const UNAVAILABLE: u16 = 14;
const UNAUTHENTICATED: u16 = 16;

/// Whether a request is a gRPC call. gRPC-Web is another protocol, which needs no HTTP/2.
pub fn is_call(version: Version, headers: &HeaderMap) -> bool {
    let rest = || headers.get(CONTENT_TYPE)?.as_bytes().strip_prefix(b"application/grpc");
    version == Version::HTTP_2 && matches!(rest(), Some([] | [b'+' | b';', ..]))
}

/// Gives a status to a call that Roost has refused, or whose answer breaks off.
pub fn reword(response: Response<Body>) -> Response<Body> {
    let (mut head, body) = response.into_parts();
    let Some(Reason { message, retryable, .. }) = head.extensions.remove() else {
        // A guest's own refusal is a head that ends its stream, and must stay one.
        let body = if body.is_end_stream() { body } else { with_status_if_cut(body) };
        return Response::from_parts(head, body);
    };
    let code = match std::mem::replace(&mut head.status, StatusCode::OK).as_u16() {
        _ if retryable => UNAVAILABLE,
        400 => INVALID_ARGUMENT,
        401 => UNAUTHENTICATED,
        403 => PERMISSION_DENIED,
        404 => NOT_FOUND,
        413 | 429 | 431 | 507 => RESOURCE_EXHAUSTED,
        _ => FAILED_PRECONDITION,
    };
    head.headers.remove(CONTENT_LENGTH);
    head.headers.insert(CONTENT_TYPE, HeaderValue::from_static("application/grpc"));
    head.headers.extend(status(code, &message));
    Response::from_parts(head, Body::default())
}

/// Nothing is read of a body after its trailers.
fn with_status_if_cut(body: Body) -> Body {
    let why = "the call was cut off: its machine was suspended, has moved or has failed";
    let cut = move |_| Ok::<_, Infallible>(Frame::trailers(status(UNAVAILABLE, why)));
    boxed(StreamBody::new(BodyStream::new(body).map(move |frame| frame.or_else(cut))))
}

/// The status that gRPC gives to a call whose server has reset it, if that is what `error` says.
pub fn status_of_reset(error: &h2::Error) -> Option<HeaderMap> {
    let reason = error.reason().filter(|_| error.is_reset() && error.is_remote())?;
    let code = match reason {
        h2::Reason::CANCEL => CANCELLED,
        h2::Reason::REFUSED_STREAM => UNAVAILABLE,
        h2::Reason::ENHANCE_YOUR_CALM => RESOURCE_EXHAUSTED,
        h2::Reason::INADEQUATE_SECURITY => PERMISSION_DENIED,
        _ => INTERNAL,
    };
    Some(status(code, &format!("the guest reset the call with {reason:?}")))
}

fn status(code: u16, message: &str) -> HeaderMap {
    const ESCAPED: &AsciiSet = &CONTROLS.add(b'%');
    let message = utf8_percent_encode(message.trim(), ESCAPED).to_string();
    let mut fields = HeaderMap::new();
    fields.insert("grpc-status", code.into());
    fields.insert("grpc-message", message.try_into().expect("it is printable ASCII"));
    fields
}
