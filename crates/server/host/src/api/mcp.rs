//! `/mcp`, where [`roost_mcp`]'s tools are served.

use std::sync::Arc;

use async_trait::async_trait;
use axum::Router;
use axum::body::Body;
use axum::extract::{Request, State};
use axum::response::IntoResponse;
use axum::routing::post;
use bytes::Bytes;
use futures::future::BoxFuture;
use http::header::HOST;
use http::{HeaderMap, HeaderName, Response};
use http_body_util::BodyExt;
use hyper::body::Incoming;
use roost_agent_client::{Client, Transport};
use roost_mcp::{Cancels, MAX_MESSAGE_BYTES};
use roost_node::Node;
use roost_types::tuning::{PROMISED_WAIT, REQUEST_DEADLINE};
use roost_types::{Code, Env};

use super::extract::{AnyToken, Reply, bad, bearer};
use super::{Api, CallRoom, ClientAddress, OwnHost};
use crate::body::whole;
use crate::error::starting;
use crate::tuning::MCP_BODY_TIMEOUT;

pub const PATH: &str = "/mcp";

pub fn routes() -> Router<Arc<Api>> {
    Router::new().route(PATH, post(serve))
}

async fn serve(
    State(api): State<Arc<Api>>,
    _: AnyToken,
    call: Request,
) -> Reply<impl IntoResponse> {
    let fleet = Fleet(api.node.get().ok_or_else(starting)?);
    let kept = [HOST, HeaderName::from_static("x-forwarded-proto")].into_iter();
    let transport = Arc::new(OnBehalf {
        own_host: api.own_host.get().ok_or_else(starting)?.clone(),
        headers: kept
            .filter_map(|name| Some((name.clone(), call.headers().get(name)?.clone())))
            .collect(),
        client: call.extensions().get().copied(),
        _room: call.extensions().get().cloned(),
    });
    let token = String::from_utf8_lossy(bearer(call.headers()).unwrap_or_default()).into();
    let (head, body) = call.into_parts();
    let call = http::Request::from_parts(head, read_message(&api.env, body).await?);
    let client = Client { transport, token, retry_timeout: PROMISED_WAIT };
    Ok(roost_mcp::respond(client, call, &fleet).await)
}

struct Fleet<'a>(&'a Node);

impl Cancels for Fleet<'_> {
    fn announce(&self, call: &str, is_unique: bool) -> BoxFuture<'_, bool> {
        Box::pin(self.0.announce_cancel(hash_of(call), is_unique))
    }

    fn heard(&self, call: &str, is_unique: bool) -> BoxFuture<'static, ()> {
        Box::pin(self.0.until_cancelled(hash_of(call), is_unique))
    }
}

fn hash_of(call: &str) -> [u8; 16] {
    *blake3::hash(call.as_bytes()).as_bytes().first_chunk().expect("a hash is longer")
}

/// A message may hold a file, and so may take longer than other bodies for as long as it keeps coming.
async fn read_message(env: &Env, mut body: Body) -> Reply<Bytes> {
    let (mut message, give_up_at) = (Vec::new(), env.now() + MCP_BODY_TIMEOUT);
    loop {
        let frame = env.timeout_at(give_up_at.min(env.now() + REQUEST_DEADLINE), body.frame());
        let late = |_| Code::Unavailable.because("the body did not arrive in time");
        let Some(frame) = frame.await.map_err(late)? else { return Ok(message.into()) };
        let piece = frame.map_err(|_| bad("the body ended early"))?.into_data().unwrap_or_default();
        if message.len() + piece.len() > MAX_MESSAGE_BYTES {
            let why = format!("a message may have {MAX_MESSAGE_BYTES} bytes");
            return Err(Code::TooLarge.because(why).into());
        }
        message.extend_from_slice(&piece);
    }
}

/// Sends the requests of one message's tool to this host.
struct OnBehalf {
    own_host: Arc<dyn OwnHost>,
    /// How the client has reached this host, which a link is made from.
    headers: HeaderMap,
    client: Option<ClientAddress>,
    /// A tool goes on after the head of its answer has been sent.
    _room: Option<Arc<CallRoom>>,
}

#[async_trait]
impl Transport for OnBehalf {
    async fn send(&self, mut request: http::Request<Bytes>) -> anyhow::Result<Response<Incoming>> {
        request.headers_mut().extend(self.headers.clone());
        self.client.inspect(|&client| _ = request.extensions_mut().insert(client));
        self.own_host.send(request.map(whole)).await
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::{StreamExt, stream};
    use roost_types::TokioTimeRuntime;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_message_may_come_slowly_but_may_neither_stall_nor_trickle_for_ever() {
        let env = Env::new(TokioTimeRuntime::seeded(1));
        for (pause_s, pieces, expected) in [
            (2, 30, (true, Duration::from_secs(60))),
            (1000, 1, (false, REQUEST_DEADLINE)),
            (2, 1000, (false, MCP_BODY_TIMEOUT)),
        ] {
            let body = stream::iter(0..pieces).then(move |_| async move {
                tokio::time::sleep(Duration::from_secs(pause_s)).await;
                std::io::Result::Ok("x")
            });
            let began = env.now();
            let is_read = read_message(&env, Body::from_stream(body)).await.is_ok();
            assert_eq!((is_read, env.now() - began), expected);
        }
    }
}
