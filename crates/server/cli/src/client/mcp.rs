//! `roost mcp`, which serves [`roost_mcp`]'s tools on standard input and output.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use anyhow::anyhow;
use async_trait::async_trait;
use bytes::Bytes;
use http::{Request, Response};
use hyper::body::Incoming;
use roost_agent_client::{Client, InDoubt, Transport, Unreached};

use super::api::{Api, is_retryable};
use super::entrance::{Entrance, full, is_unsent};

pub async fn serve(api: &Api) -> anyhow::Result<()> {
    let transport = Arc::new(Hosts { all: api.hosts().to_vec(), current: AtomicUsize::new(0) });
    let (token, retry_timeout) = (api.entrance()?.1.into(), api.retry_timeout());
    let outcome = roost_mcp::serve_stdio(Client { transport, token, retry_timeout }).await;
    if let Err(error) = &outcome {
        eprintln!("error: {error:#}");
    }
    // The runtime would wait for its thread that reads standard input.
    std::process::exit(outcome.is_err().into())
}

/// Requests stay with one host for as long as it serves them.
struct Hosts {
    all: Vec<Entrance>,
    current: AtomicUsize,
}

#[async_trait]
impl Transport for Hosts {
    async fn send(&self, request: Request<Bytes>) -> anyhow::Result<Response<Incoming>> {
        let (mut failure, path) = (anyhow!("the URL has no address"), request.uri().to_string());
        let mut may_come_back = false;
        let in_turn = self.all.iter().enumerate().cycle().skip(self.current.load(Relaxed));
        for (index, host) in in_turn.take(self.all.len()) {
            let mut sent =
                host.request(request.method(), &path).body(full(request.body().clone()))?;
            *sent.headers_mut() = request.headers().clone();
            let answer = host.send(sent).await;
            // This host may be cut off from the others. Another request may have left it already.
            if answer.as_ref().map_or(true, is_retryable) {
                let next = (index + 1) % self.all.len();
                let _ = self.current.compare_exchange(index, next, Relaxed, Relaxed);
            }
            match answer {
                Ok(answer) => return Ok(answer),
                Err(error) if is_unsent(&error) => {
                    may_come_back |= host.may_come_back(&error);
                    failure = error.context(format!("cannot reach {}", host.address))
                }
                Err(error) => {
                    return Err(error.context("there was no answer").context(InDoubt));
                }
            }
        }
        Err(if may_come_back { failure.context(Unreached) } else { failure })
    }
}
