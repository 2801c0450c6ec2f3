//! One line in the log for each request, under the id that its client is given.

use std::time::Duration;

use http::{HeaderName, Response};
use roost_node::RateLimit;
use roost_types::{Env, TraceId};
use tracing::Level;

use crate::error::Reason;
use crate::tuning::{INFO_LINE_BURST, INFO_LINES_PER_S, MAX_LOGGED_TEXT_BYTES, SLOW_WAKE};

const REQUEST_ID: HeaderName = HeaderName::from_static("roost-request-id");

/// What a request was for. Nothing else of it is logged: a guest's paths may hold secrets.
#[derive(Clone, Copy)]
pub enum Subject<'a> {
    Machine(&'a str),
    Call(&'a http::Method, &'a str),
}

/// Logs failed and slow requests at `info`, since nobody can turn on `debug` after the fact, and
/// all others at `debug`.
pub struct RequestLog {
    env: Env,
    info_lines: RateLimit,
}

impl RequestLog {
    pub fn new(env: Env) -> Self {
        Self { env, info_lines: RateLimit::new(INFO_LINES_PER_S, INFO_LINE_BURST) }
    }

    /// Logs the response to a request, and marks it with the request's id.
    pub fn record<B>(
        &self,
        id: TraceId,
        subject: Subject,
        response: &mut Response<B>,
        took: Duration,
    ) {
        let value = id.to_string().try_into().expect("hex digits are fit for a header");
        response.headers_mut().insert(REQUEST_ID, value);

        let header = |name| response.headers().get(name).and_then(|value| value.to_str().ok());
        let error = response.extensions().get::<Reason>();
        let (machine, method, path) = match subject {
            Subject::Machine(name) => (Some(name), None, None),
            Subject::Call(method, path) => {
                (None, Some(start_of(method.as_str())), Some(start_of(path)))
            }
        };
        let is_trouble = match error {
            Some(_) => response.status().is_server_error() && path != Some("/healthz"),
            None => took > SLOW_WAKE && header("roost-wake").is_some_and(|wake| wake != "none"),
        };
        // This is a macro because `tracing` needs the level to be a constant.
        macro_rules! write_at {
            ($level:expr) => {
                tracing::event!(
                    $level,
                    request = %id,
                    machine,
                    method,
                    path,
                    status = response.status().as_u16(),
                    error = error.map(|error| start_of(&error.message)),
                    owner = header("roost-host"),
                    wake = header("roost-wake"),
                    took_us = took.as_micros() as u64,
                    "answered"
                )
            };
        }
        if is_trouble && self.info_lines.spend(self.env.now()) {
            write_at!(Level::INFO);
        } else {
            write_at!(Level::DEBUG);
        }
    }
}

/// A guest or a client may have chosen this text, and its length.
fn start_of(text: &str) -> &str {
    &text[..text.floor_char_boundary(MAX_LOGGED_TEXT_BYTES)]
}
