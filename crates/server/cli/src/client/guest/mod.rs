//! The commands that work inside a Linux machine, by calling its agent through any host.

pub mod copy;
pub mod exec;
mod terminal;

use std::time::Instant;

use anyhow::{Context, bail, ensure};
use base64::Engine;
use bytes::Bytes;
use http::header::{AUTHORIZATION, CONTENT_TYPE};
use http::{Method, Response, StatusCode};
use http_body_util::{BodyExt, Limited};
use hyper::body::Incoming;
use roost_agent::protocol::{
    BASE64, Code, Envelopes, MAX_MESSAGE_BYTES, RpcError, STREAM_TYPE, envelope, parse,
};
use roost_types::{Name, Settings};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;

use super::api::{Api, is_retryable};
use super::entrance::{Body, full};
use crate::tuning::MIN_RETRY_PAUSE;

/// A stream's messages, and the epoch that sends them.
type Stream = (Envelopes<Incoming>, u64);

/// One machine's agent. Whatever it answers may be hostile.
struct Agent<'a> {
    api: &'a Api,
    machine: Name,
    user: Option<String>,
}

impl<'a> Agent<'a> {
    async fn find(api: &'a Api, machine: Name, user: Option<String>) -> anyhow::Result<Self> {
        let agent = Self { api, machine, user };
        let is_probe = agent.status().await?["image"] == Settings::PROBE_IMAGE;
        ensure!(!is_probe, "{} is a probe, which has no commands or files", agent.machine);
        Ok(agent)
    }

    /// The machine, as the API shows it. This also finds a host that answers.
    async fn status(&self) -> anyhow::Result<Value> {
        self.api.call(Method::GET, &format!("/v1/machines/{}", self.machine), None).await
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
            let may_retry = started.elapsed() < self.api.retry_timeout();
            match entrance.http.request(request.body(body()?)?).await {
                Ok(answer) if answer.status().is_success() => return Ok(answer),
                Ok(answer) if may_retry && had_no_effect(&answer) => {}
                Ok(answer) => return Err(self.complaint(answer).await?),
                Err(error) if may_retry && error.is_connect() => drop(self.status().await?),
                Err(error) => {
                    return Err(error).context(format!("no answer from {}", entrance.address));
                }
            }
            tokio::time::sleep(MIN_RETRY_PAUSE).await;
        }
    }

    async fn complaint(&self, answer: Response<Incoming>) -> anyhow::Result<anyhow::Error> {
        let (status, body) = (answer.status(), whole(answer).await?);
        if let Ok(fault) = parse::<RpcError>(&body) {
            return Ok(harmless(fault).into());
        }
        match parse::<Value>(&body).unwrap_or_default()["error"]["message"].as_str() {
            Some(message) => bail!("{}", printable(message)),
            None => bail!("the agent of {} answered {status}", self.machine),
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
        let epoch =
            answer.headers().get("roost-epoch").and_then(|it| it.to_str().ok()?.parse().ok());
        Ok((Envelopes::new(answer.into_body()), epoch.context("is this a Roost host?")?))
    }
}

fn had_no_effect(answer: &Response<Incoming>) -> bool {
    is_retryable(answer) && answer.status() == StatusCode::SERVICE_UNAVAILABLE
}

async fn whole(answer: Response<Incoming>) -> anyhow::Result<Bytes> {
    let body = Limited::new(answer.into_body(), MAX_MESSAGE_BYTES).collect().await;
    Ok(body.map_err(anyhow::Error::from_boxed).context("cannot read the answer")?.to_bytes())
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
