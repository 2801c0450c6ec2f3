//! Lets a host be its own client, with no socket.

use std::convert::Infallible;
use std::net::Ipv4Addr;
use std::sync::Weak;

use anyhow::Context;
use async_trait::async_trait;
use http::{Request, Response};
use hyper::body::Incoming;
use hyper::service::service_fn;
use hyper::{client, server};
use hyper_util::rt::TokioIo;
use roost_listener::{ClientBody, Handler};

use super::Dispatcher;
use crate::api::{ArrivedAt, ClientAddress};
use crate::body::Body;

const PIPE_BYTES: usize = 64 << 10;

/// Marks a request that only carries out a call of the API, which has its room and its audit line already.
#[derive(Clone)]
pub struct IsPartOfCall;

/// Each request goes the whole way that a client's does, so it meets the same checks. One that has a
/// [`ClientAddress`] counts as that client's own.
pub struct OwnHost(pub Weak<Dispatcher>);

#[async_trait]
impl crate::api::OwnHost for OwnHost {
    async fn send(&self, request: Request<Body>) -> anyhow::Result<Response<Incoming>> {
        let dispatcher = self.0.upgrade().context("this host is stopping")?;
        let arrived =
            request.extensions().get().map_or_else(|| dispatcher.env.now(), |ArrivedAt(at)| *at);
        let (near, far) = tokio::io::duplex(PIPE_BYTES);
        let client = request.extensions().get().map(|it: &ClientAddress| it.0);
        let service = service_fn(move |request| {
            let (dispatcher, mut request) = (dispatcher.clone(), ClientBody::wrap(request, None));
            if client.is_none() {
                request.extensions_mut().insert(IsPartOfCall);
            }
            let from = client.unwrap_or(Ipv4Addr::LOCALHOST.into());
            async move { Ok::<_, Infallible>(dispatcher.respond(request, from, arrived).await) }
        });
        // Both tasks end once the answer has been read or dropped.
        tokio::spawn(
            server::conn::http1::Builder::new().serve_connection(TokioIo::new(far), service),
        );
        let (mut sender, connection) = client::conn::http1::handshake(TokioIo::new(near)).await?;
        tokio::spawn(connection);
        Ok(sender.send_request(request).await?)
    }
}
