//! `/mcp`, where [`roost_mcp`]'s tools are served.

use std::sync::Arc;

use async_trait::async_trait;
use axum::Router;
use axum::extract::{Request, State};
use axum::response::IntoResponse;
use axum::routing::post;
use bytes::Bytes;
use futures::future::BoxFuture;
use http::header::HOST;
use http::{HeaderMap, HeaderName, Response};
use hyper::body::Incoming;
use roost_agent_client::{Client, Transport, charged_to};
use roost_mcp::{Cancels, MAX_MESSAGE_BYTES};
use roost_node::Node;
use roost_types::tuning::PROMISED_WAIT;

use super::account::{Account, Payer};
use super::extract::{AnyToken, Reply, bearer};
use super::{Api, CallRoom, ClientAddress, OwnHost, request_body};
use crate::body::whole;
use crate::error::starting;

pub const PATH: &str = "/mcp";

pub fn routes() -> Router<Arc<Api>> {
    Router::new().route(PATH, post(serve))
}

async fn serve(
    State(api): State<Arc<Api>>,
    AnyToken(caller): AnyToken,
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
        account: Account::open(&api.calls.answers, Payer::of(&caller, None)),
        _room: call.extensions().get().cloned(),
    });
    let token = String::from_utf8_lossy(bearer(call.headers()).unwrap_or_default()).into();
    let (head, body) = call.into_parts();
    let (message, _) = request_body::read(&api, &head.extensions, body, MAX_MESSAGE_BYTES).await?;
    let call = http::Request::from_parts(head, message.into());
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

/// Sends the requests of one message's tool to this host.
struct OnBehalf {
    own_host: Arc<dyn OwnHost>,
    /// How the client has reached this host, which a link is made from.
    headers: HeaderMap,
    client: Option<ClientAddress>,
    account: Arc<Account>,
    /// A tool goes on after the head of its answer has been sent.
    _room: Option<Arc<CallRoom>>,
}

#[async_trait]
impl Transport for OnBehalf {
    async fn send(&self, mut request: http::Request<Bytes>) -> anyhow::Result<Response<Incoming>> {
        request.headers_mut().extend(self.headers.clone());
        self.client.inspect(|&client| _ = request.extensions_mut().insert(client));
        Ok(charged_to(self.account.clone(), self.own_host.send(request.map(whole)).await?))
    }
}
