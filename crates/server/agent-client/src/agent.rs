//! Calls on one machine's agent.

use std::time::Duration;

use base64::Engine;
use bytes::Bytes;
use http::header::{AUTHORIZATION, CONTENT_TYPE};
use http::{Method, Request, request};
use roost_agent::protocol::{BASE64, Code, MAX_MESSAGE_BYTES, RpcError};
use roost_types::Name;
use serde::Serialize;
use tokio::time::{Instant, sleep};

use crate::client::{Client, is_in_doubt};
use crate::intake::whole;

pub const PAUSE_BEFORE_REPEATING: Duration = Duration::from_millis(200);

/// The agent of one machine.
#[derive(Clone)]
pub struct Agent {
    /// How it is reached.
    pub client: Client,
    /// Its machine.
    pub machine: Name,
    /// Who commands run as, whose home a relative path starts from, and who owns a new file.
    pub user: Option<String>,
}

/// The kind of an error that the agent itself has given.
pub fn code_of(error: &anyhow::Error) -> Option<Code> {
    error.downcast_ref::<RpcError>().map(|fault| fault.code)
}

impl Agent {
    pub(crate) fn as_user(&self, user: Option<&str>) -> Self {
        Self { user: user.map(String::from), ..self.clone() }
    }

    pub(crate) fn request(&self, path: &str) -> request::Builder {
        let request = Request::builder()
            .uri(path)
            .header("e2b-sandbox-id", self.machine.as_str())
            .header("x-access-token", &self.client.token);
        let login = self.user.iter().map(|it| format!("Basic {}", BASE64.encode(format!("{it}:"))));
        login.fold(request, |request, login| request.header(AUTHORIZATION, login))
    }

    pub(crate) fn post(&self, path: &str, content_type: &str) -> request::Builder {
        self.request(path).method(Method::POST).header(CONTENT_TYPE, content_type)
    }

    /// Makes a call that is answered with one message.
    #[roost_types::boxed]
    pub(crate) async fn call(&self, path: &str, json: Bytes) -> anyhow::Result<Bytes> {
        let answer = self.client.send(self.post(path, "application/json"), json).await?;
        whole(answer, MAX_MESSAGE_BYTES).await
    }

    /// Makes a call on processes that does no harm if it is repeated.
    pub(crate) async fn ask(&self, call: &str, message: &impl Serialize) -> anyhow::Result<Bytes> {
        let (path, json) = (format!("/process.Process/{call}"), json_of(message));
        self.repeat(|| self.call(&path, json.clone())).await
    }

    /// Makes a call that does no harm if it is repeated, until it is not cut off.
    pub(crate) async fn repeat<T, F>(&self, call: impl Fn() -> F) -> anyhow::Result<T>
    where
        F: Future<Output = anyhow::Result<T>>,
    {
        let give_up_at = Instant::now() + self.client.retry_timeout;
        loop {
            match call().await {
                Err(error)
                    if (code_of(&error) == Some(Code::Unavailable) || is_in_doubt(&error))
                        && Instant::now() < give_up_at => {}
                outcome => return outcome,
            }
            sleep(PAUSE_BEFORE_REPEATING).await;
        }
    }

    /// The error of a call that needs a newer agent for `what`.
    pub fn too_old(&self, what: &str) -> anyhow::Error {
        let machine = &self.machine;
        let why = format!(
            "{machine} still runs the agent that it was booted with, which is too old for {what}; \
             `roost reboot {machine}` gives it a new one, and keeps its files"
        );
        Code::Unimplemented.because(why).into()
    }
}

pub fn json_of(message: &impl Serialize) -> Bytes {
    serde_json::to_vec(message).expect("a message is plain data").into()
}
