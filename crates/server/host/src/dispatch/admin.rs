//! The port behind `--admin-listen`, which only the operator's own network should reach.

use std::net::SocketAddr;

use axum::Router;
use futures::{StreamExt, stream};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use roost_node::REQUEST_DEADLINE;
use roost_types::Env;
use tokio::net::{TcpListener, TcpStream};
use tower_service::Service;

use crate::api::ArrivedAt;
use crate::tuning::MAX_ADMIN_CONNECTIONS;

/// Answers one request on each connection, in plain HTTP, for as long as the host runs.
pub async fn serve(env: Env, listener: TcpListener, routes: Router) {
    let accept = async |()| Some((roost_peer::socket::accept(&listener).await, ()));
    let answer = async |(stream, _): (TcpStream, SocketAddr)| {
        let service = service_fn(|mut request| {
            request.extensions_mut().insert(ArrivedAt(env.now()));
            routes.clone().call(request)
        });
        let serving =
            http1::Builder::new().keep_alive(false).serve_connection(TokioIo::new(stream), service);
        drop(env.timeout(REQUEST_DEADLINE, serving).await);
    };
    stream::unfold((), &accept).for_each_concurrent(MAX_ADMIN_CONNECTIONS, &answer).await;
}
