//! Which failures of a download may pass, and how it is then tried again.

use std::time::Duration;

use anyhow::anyhow;
use http::header::RETRY_AFTER;
use reqwest::Response;

use super::STALLED;
use super::proxy::Proxy;
use crate::tuning::{FIRST_PULL_PAUSE, LONGEST_PULL_PAUSE, PULL_ATTEMPTS};

/// A failure that may well not be repeated, and how long the server has asked its client to wait.
#[derive(Debug, thiserror::Error)]
#[error("{0:#}")]
pub struct Passing(pub anyhow::Error, pub Option<Duration>);

/// Repeats an `attempt` through `proxy` that fails in [`Passing`], and words its last error for a person.
pub async fn retried<T, F>(proxy: &Proxy, attempt: impl Fn() -> F) -> anyhow::Result<T>
where
    F: Future<Output = anyhow::Result<T>>,
{
    let mut pauses = (0..PULL_ATTEMPTS - 1).map(|failed| FIRST_PULL_PAUSE * (1 << failed));
    loop {
        let error = match attempt().await {
            Ok(done) => return Ok(done),
            Err(error) => proxy.take_complaint().unwrap_or(error),
        };
        let pause = error
            .downcast_ref()
            .and_then(|Passing(_, asked)| Some(pauses.next()?.max(asked.unwrap_or_default())));
        let has_stalled = error.chain().any(|cause| cause.to_string().ends_with("timed out"));
        match pause.filter(|pause| *pause <= LONGEST_PULL_PAUSE) {
            Some(pause) => tokio::time::sleep(pause).await,
            None => return Err(if has_stalled { anyhow!(STALLED) } else { error }),
        }
    }
}

/// If `answer` says that its server is busy: how long that asks its client to wait.
pub fn pause_asked_by(answer: &Response) -> Option<Duration> {
    let pause_s = answer.headers().get(RETRY_AFTER).and_then(|it| it.to_str().ok()?.parse().ok());
    matches!(answer.status().as_u16(), 408 | 429 | 500 | 502..=504)
        .then(|| Duration::from_secs(pause_s.unwrap_or(0)))
}

/// A connection that breaks may work the next time. One that stalls has used up its time.
pub fn broken(error: reqwest::Error) -> anyhow::Error {
    let is_lasting = error.is_timeout() || error.is_builder() || error.is_redirect();
    // A URL may have a password or a signature in it.
    let error = error.without_url().into();
    if is_lasting { error } else { Passing(error, None).into() }
}
