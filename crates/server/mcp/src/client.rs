//! Calls the API and machines' agents with one token.

use std::fmt;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use async_trait::async_trait;
use base64::Engine;
use bytes::Bytes;
use http::header::{AUTHORIZATION, CONTENT_TYPE};
use http::{Method, Request, Response, StatusCode, request};
use http_body_util::{BodyExt, LengthLimitError, Limited};
use hyper::body::Incoming;
use roost_agent::protocol::{BASE64, RpcError, parse};
use roost_types::{Code, Name};
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

const RETRY_PAUSE: Duration = Duration::from_millis(500);
/// No model has room for more.
const MAX_ANSWER_BYTES: usize = 2 << 20;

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

pub(crate) fn is_in_doubt(error: &anyhow::Error) -> bool {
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
pub struct Client {
    /// How it is reached.
    pub transport: Box<dyn Transport>,
    /// The caller's.
    pub token: String,
    /// How long a request is repeated while it is refused with no effect, or cannot be sent.
    pub retry_timeout: Duration,
}

impl Client {
    /// Makes a call of the API.
    pub(crate) async fn call(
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
        let (head, body) = self.send(request, body).await?.into_parts();
        let body = whole(body).await?;
        let json = if body.is_empty() { json!({}) } else { serde_json::from_slice(&body)? };
        Ok(Response::from_parts(head, json))
    }

    /// Begins a request to the agent of `machine`, which is to act as `user`.
    pub(crate) fn to_agent(&self, machine: &Name, user: Option<&str>) -> request::Builder {
        let request = Request::builder()
            .header("e2b-sandbox-id", machine.as_str())
            .header("x-access-token", &self.token);
        let login = user.map(|user| format!("Basic {}", BASE64.encode(format!("{user}:"))));
        login.into_iter().fold(request, |request, login| request.header(AUTHORIZATION, login))
    }

    /// Sends a request until it may have had effect, and gives the answer if that is a success.
    pub(crate) async fn send(
        &self,
        request: request::Builder,
        body: impl Into<Bytes>,
    ) -> anyhow::Result<Response<Incoming>> {
        self.send_unless(&CancellationToken::new(), request, body).await
    }

    /// The same, but no attempt begins after `cancel`.
    pub(crate) async fn send_unless(
        &self,
        cancel: &CancellationToken,
        request: request::Builder,
        body: impl Into<Bytes>,
    ) -> anyhow::Result<Response<Incoming>> {
        let (request, began) = (request.body(body.into())?, Instant::now());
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

/// The error that `answer` is, and whether it is a refusal that may soon be over.
async fn failure(answer: Response<Incoming>) -> anyhow::Result<(anyhow::Error, bool)> {
    let (status, code) = (answer.status(), answer.headers().get("roost-error"));
    let is_refused = status == StatusCode::SERVICE_UNAVAILABLE
        && code.is_some_and(|it| it != Code::Damaged.as_str());
    // At an agent's address a missing machine gets 502 too, as E2B's SDKs expect.
    let is_in_doubt =
        status == StatusCode::BAD_GATEWAY && code.is_none_or(|it| it != Code::NotFound.as_str());
    let error = complaint(status, &whole(answer.into_body()).await?);
    Ok((if is_in_doubt { error.context(InDoubt) } else { error }, is_refused))
}

fn complaint(status: StatusCode, body: &[u8]) -> anyhow::Error {
    parse::<RpcError>(body).map(anyhow::Error::from).unwrap_or_else(|_| {
        let error = &parse::<Value>(body).unwrap_or_default()["error"];
        match (error["message"].as_str(), error["code"].as_str()) {
            (Some(message), Some(code)) => anyhow!("{message} ({code})"),
            _ => anyhow!("the answer was {status}"),
        }
    })
}

pub(crate) async fn whole(body: Incoming) -> anyhow::Result<Bytes> {
    match Limited::new(body, MAX_ANSWER_BYTES).collect().await {
        Ok(body) => Ok(body.to_bytes()),
        Err(error) if error.is::<LengthLimitError>() => {
            Err(anyhow!("it has over {MAX_ANSWER_BYTES} bytes; `run` can read a part of a file"))
        }
        Err(error) => Err(anyhow::Error::from_boxed(error)).context("the answer was cut short"),
    }
}
