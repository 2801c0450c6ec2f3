//! Links, which open a machine's private port in a browser.

use std::num::NonZero;
use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::response::Response;
use http::header::HOST;
use http::uri::Authority;
use http::{HeaderMap, StatusCode};
use roost_types::{Code, Error, Name, Settings};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::Api;
use super::extract::{IfEpoch, Input, MachineCall, Named, Reply, bearer};
use super::machines::at_epoch;
use crate::auth::{Link, Source};
use crate::error::ErrorBody;
use crate::ingress::{claims_tls, path_of_link};

const DEFAULT_LIFE_S: u32 = 3600;

/// What a link is to open.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewLink {
    /// A port of the guest, but not the agent's. The default is the machine's own `port`.
    #[schema(value_type = Option<u16>, minimum = 1, maximum = 65535)]
    port: Option<NonZero<u16>>,
    /// How long it is good for. It ends no later than the token that makes it.
    #[schema(value_type = Option<u32>, default = 3600, minimum = 1, format = Int64, maximum = 4294967295u32)]
    expires_in_s: Option<NonZero<u32>>,
}

/// A link to one port of one machine.
#[derive(Serialize, ToSchema)]
#[schema(as = Link)]
pub struct MadeLink {
    /// A browser that opens this reaches the port. It is a secret, and is kept nowhere. Its path may
    /// be changed to that of any page.
    url: String,
    /// When it stops being good, by the bucket's clock.
    expires_unix_ms: u64,
}

/// Make a link that opens a private port in a browser, which wakes nothing until it is used
#[utoipa::path(post, path = "/v1/machines/{name}/links", operation_id = "create_link",
    tag = "machines", params(Named, IfEpoch), request_body = NewLink,
    responses((status = 201, description = "It is good on every host, until it expires, its machine is deleted or the token that made it is revoked", body = MadeLink),
        (status = 422, description = "The port is the agent's, or has no address", body = ErrorBody)))]
pub async fn create(
    State(api): State<Arc<Api>>,
    call: MachineCall,
    headers: HeaderMap,
    Input(new): Input<NewLink>,
) -> Reply<Response> {
    let machine = call.node.machine(call.target()).await?;
    let name = machine.name;
    let port = new.port.map(NonZero::get).filter(|port| *port != machine.settings.port);
    let origin = origin_of(&api, &headers, &label_of(&name, port)?);
    let moving = || Code::Unavailable.because(format!("machine {name} is moving"));
    let life = machine.life.ok_or_else(moving)?;
    let life_ms = u64::from(new.expires_in_s.map_or(DEFAULT_LIFE_S, NonZero::get)) * 1000;
    let source = api.tokens.source_of(bearer(&headers)).unwrap_or(Source::OPERATOR);
    let expires_unix_ms = source.expires_unix_ms.min(call.node.unix_time_ms() + life_ms);
    let link = Link { machine: name, life, port, source: Source { expires_unix_ms, ..source } };
    let secret = match link.source.ids.is_empty() {
        false => api.tokens.prove_link(&api.vault()?.keyring, link).await?,
        true => api.tokens.sign_link(link),
    };
    let url = origin + &path_of_link(&secret);
    Ok(at_epoch(machine.epoch, (StatusCode::CREATED, Json(MadeLink { url, expires_unix_ms }))))
}

/// The first label of the address of a `port` of `machine`.
fn label_of(machine: &Name, port: Option<u16>) -> Result<Name, Error> {
    match port {
        None => Ok(machine.clone()),
        Some(Settings::AGENT_PORT) => {
            Err(Code::Unprocessable.because("the agent's port runs commands, so no link opens it"))
        }
        Some(port) => format!("{port}-{machine}").parse().map_err(|_| {
            Code::Unprocessable.because(format!(
                "{port}-{machine} is too long for a DNS label; use the machine's default port, a \
                 fork with a shorter name, or `roost proxy`"
            ))
        }),
    }
}

/// Machines are reached with the scheme, and at the TCP port, by which the caller has reached the API.
fn origin_of(api: &Api, headers: &HeaderMap, label: &Name) -> String {
    let scheme = if api.has_tls || claims_tls(headers) { "https" } else { "http" };
    let called = headers.get(HOST).and_then(|host| Authority::try_from(host.as_bytes()).ok());
    match (scheme, called.and_then(|it| it.port_u16())) {
        (_, None) | ("http", Some(80)) | ("https", Some(443)) => {
            format!("{scheme}://{label}.{}", api.domain)
        }
        (_, Some(port)) => format!("{scheme}://{label}.{}:{port}", api.domain),
    }
}
