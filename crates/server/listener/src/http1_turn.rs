//! One request's turn on a connection in HTTP/1, where its response decides how that goes on.

use std::sync::Arc;

use http::header::CONNECTION;
use http::{Request, Response, Version};
use http_body::Body as _;
use hyper::body::Incoming;

use super::half_close::{ClientBody, Exchange, Owed, Stage};
use super::remainder::Remainder;
use crate::body::{Body, is_open_ended};
use crate::connection::Connection;

/// What must be remembered of a request until it has its response.
pub struct Http1Turn {
    socket: Arc<Connection>,
    owed: Owed,
    /// The stage of its response, if that has no stated length.
    stage: Stage,
    remainder: Option<Arc<Remainder>>,
    is_last: bool,
    /// Whether its client knows no chunks, so that only a close can end such a response.
    is_unframed: bool,
}

impl Http1Turn {
    pub fn begin(
        request: Request<Incoming>,
        exchange: &Arc<Exchange>,
        socket: Arc<Connection>,
    ) -> (Request<ClientBody>, Self) {
        // An earlier body that was cut short may have arrived whole after all.
        socket.set_ends_in_reset(false);
        let (owed, stage) = (exchange.begin(), Stage::of_stream(&request));
        let (is_last, is_unframed) =
            (is_last_request(&request), request.version() < Version::HTTP_11);
        let mut request = ClientBody::wrap(request, Some(&owed));
        let remainder = ClientBody::watch(&mut request);
        (request, Self { socket, owed, stage, remainder, is_last, is_unframed })
    }

    pub async fn answer(self, mut response: Response<Body>, must_close: bool) -> Response<Body> {
        let Self { socket, owed, stage, remainder, mut is_last, is_unframed } = self;
        if must_close && !response.status().is_informational() {
            response.headers_mut().insert(CONNECTION, http::HeaderValue::from_static("close"));
            is_last = true;
        }
        let is_ended_by_close = is_unframed && is_open_ended(&response);
        if let Some(remainder) = remainder {
            remainder.settle(&mut response, &socket).await;
            // No upload outlives a response that is in memory.
            if (is_last || is_ended_by_close) && response.body().size_hint().exact().is_none() {
                owed.mark_last();
            }
        }
        if is_ended_by_close {
            response = response.map(|body| socket.reset_unless_complete(body));
        }
        owed.until_end_of(response, stage)
    }
}

/// Whether a request in HTTP/1 asks for its connection to be closed after the response.
fn is_last_request<B>(request: &Request<B>) -> bool {
    let options = request.headers().get_all(CONNECTION).into_iter();
    let mut options = options.flat_map(|it| it.as_bytes().split(|byte| *byte == b','));
    let mut has = |option: &[u8]| options.any(|it| it.trim_ascii().eq_ignore_ascii_case(option));
    if request.version() < Version::HTTP_11 { !has(b"keep-alive") } else { has(b"close") }
}
