//! Calls the API and machines' agents with one token.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{anyhow, ensure};
use async_trait::async_trait;
use bytes::Bytes;
use http::header::{AUTHORIZATION, CONTENT_TYPE};
use http::{Method, Request, Response, StatusCode, request};
use hyper::body::Incoming;
use roost_agent::protocol::{Code as AgentCode, MAX_MESSAGE_BYTES, RpcError};
use roost_types::Code;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use crate::intake::{parse, shortened, whole};

const RETRY_PAUSE: Duration = Duration::from_millis(500);

/// One of Roost's own errors, as a host has given it.
#[derive(Debug, thiserror::Error)]
#[error("{message} ({code})")]
pub struct Refusal {
    /// Its `Roost-Error`.
    pub code: String,
    /// What happened, for a person.
    pub message: String,
}

impl Refusal {
    /// Whether the request has had no effect, and may be served later.
    pub(crate) fn may_pass(&self) -> bool {
        [Code::Unavailable, Code::Overloaded, Code::FleetFull]
            .iter()
            .any(|it| it.as_str() == self.code)
    }
}

/// The context of the error of a request that may have had effect.
#[derive(Debug)]
pub struct InDoubt;

impl fmt::Display for InDoubt {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("it may have had effect, so look before you repeat it")
    }
}

/// The context of the error of a request that never left, to a fleet that may soon be back.
#[derive(Debug)]
pub struct Unreached;

impl fmt::Display for Unreached {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("the fleet is out of reach")
    }
}

/// Whether `error` is that of a request which may have had effect.
pub fn is_in_doubt(error: &anyhow::Error) -> bool {
    error.is::<InDoubt>()
}

/// A way to some host of a fleet.
#[async_trait]
pub trait Transport: Send + Sync {
    /// Sends a request, whose URI is only a path, at most once. An error is [`InDoubt`] if it may have arrived.
    /// The request is sent again if it is [`Unreached`].
    async fn send(&self, request: Request<Bytes>) -> anyhow::Result<Response<Incoming>>;
}

/// A fleet, as one caller may use it.
#[derive(Clone)]
pub struct Client {
    /// How it is reached.
    pub transport: Arc<dyn Transport>,
    /// The caller's.
    pub token: String,
    /// How long a request is repeated while it is refused with no effect, or cannot be sent.
    pub retry_timeout: Duration,
}

#[roost_types::boxed]
impl Client {
    /// Makes a call of the API.
    pub async fn call(
        &self,
        method: Method,
        path: &str,
        body: Option<Value>,
    ) -> anyhow::Result<Response<Value>> {
        let request = Request::builder()
            .method(method)
            .uri(path)
            .header(AUTHORIZATION, format!("Bearer {}", self.token))
            .header(CONTENT_TYPE, "application/json");
        let body = body.map(|it| it.to_string()).unwrap_or_default();
        let (head, body) = self.send(request, body.into()).await?.into_parts();
        let body = whole(Response::from_parts(head.clone(), body), MAX_MESSAGE_BYTES).await?;
        let json = if body.is_empty() { json!({}) } else { serde_json::from_slice(&body)? };
        Ok(Response::from_parts(head, json))
    }

    /// Sends a request until it may have had effect, and gives the answer if that is a success.
    pub(crate) async fn send(
        &self,
        request: request::Builder,
        body: Bytes,
    ) -> anyhow::Result<Response<Incoming>> {
        self.send_unless(&CancellationToken::new(), request, body).await
    }

    /// The same, but no attempt begins after `cancel`.
    pub(crate) async fn send_unless(
        &self,
        cancel: &CancellationToken,
        request: request::Builder,
        body: Bytes,
    ) -> anyhow::Result<Response<Incoming>> {
        let (request, began) = (request.body(body)?, Instant::now());
        loop {
            ensure!(!cancel.is_cancelled(), "the call was cancelled, and had no effect");
            let (error, is_refused) = match self.transport.send(request.clone()).await {
                Ok(answer) if answer.status().is_success() => return Ok(answer),
                Ok(answer) => failure(answer).await?,
                Err(error) => (error, false),
            };
            let may_repeat = is_refused
                || error.is::<Unreached>()
                || request.method() == Method::GET && is_in_doubt(&error);
            if !may_repeat || began.elapsed() >= self.retry_timeout {
                return Err(error);
            }
            sleep(RETRY_PAUSE).await;
        }
    }
}

/// Gives `answer` if it is a success, and otherwise the error that it is.
pub async fn success(answer: Response<Incoming>) -> anyhow::Result<Response<Incoming>> {
    if answer.status().is_success() { Ok(answer) } else { Err(failure(answer).await?.0) }
}

/// The error that `answer` is, and whether it is a refusal that may soon be over.
async fn failure(answer: Response<Incoming>) -> anyhow::Result<(anyhow::Error, bool)> {
    let (status, code) = (answer.status(), answer.headers().get("roost-error"));
    let is_refused = status == StatusCode::SERVICE_UNAVAILABLE
        && code.is_some_and(|it| it != Code::Damaged.as_str());
    // At an agent's address a missing machine gets 502 too, as E2B's SDKs expect.
    let is_in_doubt =
        status == StatusCode::BAD_GATEWAY && code.is_none_or(|it| it != Code::NotFound.as_str());
    let is_hosts = code.is_some();
    // An error may quote a path or an argument.
    let error = complaint(status, is_hosts, &whole(answer, 1 << 20).await?);
    Ok((if is_in_doubt { error.context(InDoubt) } else { error }, is_refused))
}

/// A guest cannot forge the header that says that an error `is_hosts`.
fn complaint(status: StatusCode, is_hosts: bool, body: &[u8]) -> anyhow::Error {
    // Only its status tells a full disk from a failure midway.
    let is_full = status.as_u16() == AgentCode::StorageFull.status();
    let fault = parse(body)
        .map(|it| if is_full { RpcError { code: AgentCode::StorageFull, ..it } } else { it });
    fault.map(|it| shortened(it).into()).unwrap_or_else(|_| {
        let error = &parse::<Value>(body).unwrap_or_default()["error"];
        match (error["message"].as_str(), error["code"].as_str()) {
            (Some(message), Some(code)) if is_hosts => {
                Refusal { code: code.into(), message: message.into() }.into()
            }
            _ => anyhow!("the answer was {status}"),
        }
    })
}
