//! The calls that open tunnels. `ingress::tunnel` carries them.

use std::num::NonZero;
use std::sync::Arc;

use axum::body::Body;
use axum::extract::{Query, Request, State};
use axum::response::Response;
use roost_types::{Code, Settings};
use serde::Deserialize;
use tokio_tungstenite::tungstenite::handshake::server::create_response_with_body;
use utoipa::IntoParams;

use super::Api;
use super::extract::{ArrivedAt, IfEpoch, MachineCall, Named, Reply, bad};
use crate::error::{ErrorBody, starting};
use crate::ingress::{Destination, Ingress};

/// Which port a tunnel leads to.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct ToPort {
    /// A port of the guest, but not the agent's. The default is the machine's own `port`.
    #[param(value_type = Option<u16>, minimum = 1, maximum = 65535)]
    port: Option<NonZero<u16>>,
}

/// Open a TCP connection to a port of a machine, as a WebSocket
///
/// Each message holds up to 64 KiB of the connection's bytes, and an empty one ends its direction. The
/// host closes with 1000 once the guest has ended its data and taken all of the client's, and with 1011 after a
/// break. It answers a client's own close only if the guest takes all within a minute, and otherwise hangs up.
#[utoipa::path(get, path = "/v1/machines/{name}/tunnel", operation_id = "open_tunnel",
    tag = "machines", params(Named, ToPort, IfEpoch),
    responses((status = 101, description = "The machine runs, and has taken the connection"),
        (status = 422, description = "The request asks for no WebSocket, or for the agent's port", body = ErrorBody)))]
pub async fn to_port(
    State(api): State<Arc<Api>>,
    call: MachineCall,
    request: Request,
) -> Reply<Response> {
    let Query(ToPort { port }) = Query::try_from_uri(request.uri()).map_err(bad)?;
    let port = port.map(NonZero::get);
    if port == Some(Settings::AGENT_PORT) {
        let why = "the agent's port takes only HTTP, at its address";
        return Err(Code::Unprocessable.because(why).into());
    }
    open(&api, call, Destination::Port(port), request).await
}

/// Open a connection to a Linux machine's own SSH server, as a WebSocket
///
/// Its messages are those of a tunnel. The server asks for no key and no password.
#[utoipa::path(get, path = "/v1/machines/{name}/ssh", operation_id = "open_ssh",
    tag = "machines", params(Named, IfEpoch),
    responses((status = 101, description = "The machine runs, and has started a server"),
        (status = 422, description = "The request asks for no WebSocket, or the machine's agent is too old to have a server. `roost ssh` then brings one", body = ErrorBody)))]
pub async fn to_ssh(
    State(api): State<Arc<Api>>,
    call: MachineCall,
    request: Request,
) -> Reply<Response> {
    open(&api, call, Destination::Ssh, request).await
}

async fn open(
    api: &Api,
    call: MachineCall,
    destination: Destination,
    request: Request,
) -> Reply<Response> {
    let (mut request, target) = (request.map(drop), call.target());
    let agreement = create_response_with_body(&request, Body::empty);
    // A wrong machine is told of first. Before format 8, no other host is sent a tunnel's conditions.
    if agreement.is_err() || !api.env.formats().has_v8() && call.conditions() != Default::default()
    {
        call.node.machine(call.target()).await?;
    }
    let mut response = agreement.map_err(|error| {
        Code::Unprocessable
            .because(format!("this call must ask for a WebSocket, in HTTP/1.1: {error}"))
    })?;
    let ingress = request.extensions().get::<Arc<Ingress>>().ok_or_else(starting)?;
    let arrived = request.extensions().get::<ArrivedAt>().map_or_else(|| api.env.now(), |at| at.0);
    let token = (call.credential(), call.caller().source().cloned());
    let mut tunnel =
        ingress.open_tunnel(target.name, destination, token, call.conditions(), arrived).await?;
    response.headers_mut().extend(std::mem::take(&mut tunnel.headers));
    tokio::spawn(tunnel.carry(hyper::upgrade::on(&mut request)));
    Ok(response)
}
