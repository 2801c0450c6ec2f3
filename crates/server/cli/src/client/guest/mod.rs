//! The commands that work inside a Linux machine, by calling its agent through any host.

pub mod copy;
pub mod exec;
mod output;
mod session;
pub mod ssh_proxy;
mod terminal;

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::time::Instant;

use anyhow::{Context, anyhow, ensure};
use base64::Engine;
use bytes::Bytes;
use http::header::{AUTHORIZATION, CONTENT_TYPE};
use http::{Method, Response, StatusCode};
use http_body_util::{BodyExt, Limited};
use hyper::body::Incoming;
use roost_agent::protocol::filesystem::PLACE_HEADER;
use roost_agent::protocol::process::Place;
use roost_agent::protocol::{
    BASE64, Code, Envelopes, MAX_MESSAGE_BYTES, RpcError, STREAM_TYPE, envelope, parse,
};
use roost_types::{Name, Settings};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;

use super::api::{Api, epoch_of, is_retryable};
use super::entrance::{Body, full, is_unsent};
use crate::tuning::MIN_RETRY_PAUSE;

/// A stream's messages, and the epoch that sends them.
type Stream = (Envelopes<Incoming>, u64);

/// One machine's agent. Whatever it answers may be hostile.
struct Agent<'a> {
    api: &'a Api,
    machine: Name,
    user: Option<String>,
    /// For a copy, how many of its calls have succeeded.
    place: Cell<Option<Place>>,
    /// The epochs that have answered.
    epochs: RefCell<BTreeSet<u64>>,
}

impl<'a> Agent<'a> {
    async fn find(api: &'a Api, machine: Name, user: Option<String>) -> anyhow::Result<Self> {
        let agent = Self { api, machine, user, place: None.into(), epochs: RefCell::default() };
        let is_probe = agent.status().await?["image"] == Settings::PROBE_IMAGE;
        ensure!(!is_probe, "{} is a probe, which has no commands or files", agent.machine);
        Ok(agent)
    }

    /// The machine, as the API shows it. This also finds a host that answers.
    async fn status(&self) -> anyhow::Result<Value> {
        self.api.call(Method::GET, &format!("/v1/machines/{}", self.machine), None).await
    }

    /// Whether the machine runs on. The answer waits for a suspend that is under way, and the call
    /// wakes nothing.
    async fn is_healthy(&self) -> bool {
        self.send(Method::GET, "/health", "text/plain", || Ok(full(Bytes::new()))).await.is_ok()
    }

    /// Sends a request until it may have had effect, and gives the answer if that is a success.
    async fn send(
        &self,
        method: Method,
        path: &str,
        content_type: &str,
        body: impl Fn() -> anyhow::Result<Body>,
    ) -> anyhow::Result<Response<Incoming>> {
        let started = Instant::now();
        loop {
            let (entrance, token) = self.api.entrance()?;
            let mut request = entrance
                .request(&method, path)
                .header("e2b-sandbox-id", self.machine.as_str())
                .header("x-access-token", token)
                .header(CONTENT_TYPE, content_type);
            if let Some(user) = &self.user {
                let login = BASE64.encode(format!("{user}:"));
                request = request.header(AUTHORIZATION, format!("Basic {login}"));
            }
            if let Some(place) = self.place.get() {
                request = request.header(PLACE_HEADER, serde_urlencoded::to_string(place)?);
            }
            let may_retry = started.elapsed() < self.api.retry_timeout();
            let answer = entrance.send(request.body(body()?)?).await;
            self.epochs.borrow_mut().extend(answer.as_ref().ok().and_then(epoch_of));
            // This host may be cut off from the others.
            if answer.as_ref().map_or(true, is_retryable) {
                self.api.leave(entrance);
            }
            match answer {
                Ok(answer) if answer.status().is_success() => {
                    self.place.update(|it| it.map(|it| Place { offset: it.offset + 1, ..it }));
                    return Ok(answer);
                }
                Ok(answer) if may_retry && had_no_effect(&answer) => {}
                Ok(answer) if is_retryable(&answer) && !had_no_effect(&answer) => {
                    return Err(cut_off(self.complaint(answer).await));
                }
                Ok(answer) => return Err(self.complaint(answer).await),
                Err(error) if may_retry && is_unsent(&error) => drop(self.status().await?),
                Err(error) => {
                    let what = format!("no answer from {}", entrance.address);
                    return Err(cut_off(error.context(what)));
                }
            }
            tokio::time::sleep(MIN_RETRY_PAUSE).await;
        }
    }

    /// Makes a call that does no harm if it is repeated, until it is not cut off.
    async fn repeat<T>(&self, call: impl AsyncFn() -> anyhow::Result<T>) -> anyhow::Result<T> {
        let mut first_failure = None;
        loop {
            match call().await {
                Err(error)
                    if is_fault(&error, Code::Unavailable)
                        && first_failure.get_or_insert_with(Instant::now).elapsed()
                            < self.api.retry_timeout() => {}
                outcome => return outcome,
            }
            tokio::time::sleep(MIN_RETRY_PAUSE).await;
        }
    }

    async fn complaint(&self, answer: Response<Incoming>) -> anyhow::Error {
        let status = answer.status();
        let body = match whole(answer).await {
            Ok(body) => body,
            Err(error) => return error,
        };
        if let Ok(fault) = parse::<RpcError>(&body) {
            return harmless(fault).into();
        }
        match parse::<Value>(&body).unwrap_or_default()["error"]["message"].as_str() {
            Some(message) => anyhow!("{}", printable(message)),
            None => anyhow!("the agent of {} answered {status}", self.machine),
        }
    }

    /// Makes a call that is answered with one message.
    async fn call<T: DeserializeOwned>(
        &self,
        path: &str,
        message: &impl Serialize,
    ) -> anyhow::Result<T> {
        let json = Bytes::from(serde_json::to_vec(message)?);
        let answer =
            self.send(Method::POST, path, "application/json", || Ok(full(json.clone()))).await?;
        Ok(parse(&whole(answer).await?).map_err(harmless)?)
    }

    /// Makes a call that is answered with a stream.
    async fn stream(&self, path: &str, message: &impl Serialize) -> anyhow::Result<Stream> {
        let message = envelope(message);
        let answer =
            self.send(Method::POST, path, STREAM_TYPE, || Ok(full(message.clone()))).await?;
        let epoch = epoch_of(&answer);
        Ok((Envelopes::new(answer.into_body()), epoch.context("is this a Roost host?")?))
    }
}

fn had_no_effect(answer: &Response<Incoming>) -> bool {
    // The first is a host's refusal, and the second the agent's.
    is_retryable(answer) && answer.status() == StatusCode::SERVICE_UNAVAILABLE
        || answer.status() == StatusCode::TOO_MANY_REQUESTS
}

async fn whole(answer: Response<Incoming>) -> anyhow::Result<Bytes> {
    let body = Limited::new(answer.into_body(), MAX_MESSAGE_BYTES).collect().await;
    let body = body.map_err(anyhow::Error::from_boxed).context("cannot read the answer");
    Ok(body.map_err(cut_off)?.to_bytes())
}

/// Marks the error of a call that may have had effect, and might succeed if it were repeated.
fn cut_off(error: anyhow::Error) -> anyhow::Error {
    Code::Unavailable.because(format!("{error:#}")).into()
}

fn is_fault(error: &anyhow::Error, code: Code) -> bool {
    error.downcast_ref::<RpcError>().is_some_and(|fault| fault.code == code)
}

/// `text`, without any character that a terminal would take as a command.
fn printable(text: &str) -> String {
    text.replace(char::is_control, "?")
}

fn harmless(fault: RpcError) -> RpcError {
    fault.code.because(printable(&fault.message))
}
