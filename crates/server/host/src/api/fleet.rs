//! The fleet as this host sees it, and how this host is doing.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use axum::Json;
use axum::extract::State;
use axum::response::IntoResponse;
use http::StatusCode;
use http::header::CONTENT_TYPE;
use http::request::Parts;
use roost_node::{HostInfo, HostStatus, Node, ZoneRoom};
use roost_types::{Code, HostName};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::Api;
use super::extract::{Call, IfEpoch, InPath, MachineCall, Named, Reply, WithinDeadline, bearer};
use crate::error::{ErrorBody, starting};
use crate::ingress::Client;

/// The hosts that this one knows of.
#[derive(Serialize, ToSchema)]
pub struct Hosts {
    /// The host that is answering.
    #[serde(rename = "self")]
    own: String,
    /// The fleet's identity, as `roost fleet show` reads it in the bucket.
    fleet: String,
    hosts: Vec<Host>,
    /// The hosts that have died or left in the last day, and are no longer among `hosts`. Only those
    /// that the answering host has seen since it started are here.
    gone: Vec<GoneHost>,
    /// The zones that have live hosts.
    zones: Vec<Zone>,
    /// How many machines have no live owner.
    orphans: usize,
    /// Whether the bucket is answering this host in time.
    bucket_answers: bool,
}

/// The live hosts that have one `--zone`.
#[derive(Serialize, ToSchema)]
struct Zone {
    name: String,
    /// How many there are.
    hosts: u32,
    /// How many machines they own.
    machines: u64,
    /// How many slots would still be free if this zone were lost. Below zero, so many machines would
    /// have no host.
    spare_slots: i64,
}

impl From<ZoneRoom> for Zone {
    fn from(ZoneRoom { zone, hosts, machines, spare_slots }: ZoneRoom) -> Self {
        Self { name: zone.to_string(), hosts, machines, spare_slots }
    }
}

/// A host that is no longer in the fleet.
#[derive(Serialize, ToSchema)]
struct GoneHost {
    name: String,
    /// By the bucket's clock, to within 10 s.
    last_seen_unix_ms: u64,
}

/// One host, as last heard.
#[derive(Serialize, ToSchema)]
struct Host {
    name: String,
    /// Its `--zone`.
    #[schema(required)]
    zone: Option<String>,
    status: Health,
    /// How many machines it may own.
    slots: u32,
    /// How many it does own.
    machines: u32,
    /// How many of them are awake.
    running: u32,
    /// Its version and the identity of its binary, as in its `roost_build_info`. It is null for a
    /// release that does not say, and so is `pressure`.
    #[schema(required)]
    build: Option<String>,
    /// How near the scarcest of its CPU, its memory and its slots is to its limit, in steps of 0.05.
    #[schema(required, minimum = 0, maximum = 1)]
    pressure: Option<f64>,
    /// Whether it has no moves or restores waiting. Stop the next host of a rolling restart only when
    /// every host has settled.
    settled: bool,
}

#[derive(Serialize, ToSchema)]
#[serde(rename_all = "lowercase")]
#[schema(as = HostStatus)]
enum Health {
    Alive,
    Suspect,
    Dead,
    Draining,
}

impl From<HostInfo> for Host {
    fn from(host: HostInfo) -> Self {
        let status = match host.status {
            HostStatus::Alive => Health::Alive,
            HostStatus::Suspect => Health::Suspect,
            HostStatus::Dead => Health::Dead,
            HostStatus::Draining => Health::Draining,
        };
        let HostInfo { name, slots, machines, running, build, is_settled: settled, .. } = host;
        let pressure = host.pressure.map(|percent| f64::from(percent) / 100.0);
        let zone = host.zone.map(|zone| zone.to_string());
        Self {
            name: name.to_string(),
            zone,
            status,
            slots,
            machines,
            running,
            build,
            pressure,
            settled,
        }
    }
}

/// Equal on two hosts when they agree on every machine's settings, owner and epoch.
#[derive(Serialize, ToSchema)]
pub struct Replica {
    machines: usize,
    digest: String,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub struct NamedHost {
    /// The host's `--name`.
    #[param(value_type = String, pattern = "^[A-Za-z0-9._-]{1,63}$")]
    name: HostName,
}

/// List hosts
#[utoipa::path(get, path = "/v1/hosts", operation_id = "list_hosts", tag = "fleet",
    responses((status = 200, description = "As this host sees them", body = Hosts)))]
pub async fn hosts(State(api): State<Arc<Api>>, Call { node }: Call) -> Json<Hosts> {
    let hosts = node.hosts();
    let gone = api.hosts_seen.note(&hosts, node.unix_time_ms()).into_iter();
    Json(Hosts {
        own: node.name().to_string(),
        fleet: node.fleet_id().to_owned(),
        hosts: hosts.into_iter().map(Host::from).collect(),
        gone: gone
            .map(|(it, at)| GoneHost { name: it.to_string(), last_seen_unix_ms: at })
            .collect(),
        zones: node.zones().into_iter().map(Zone::from).collect(),
        orphans: node.orphans(),
        bucket_answers: node.is_bucket_answering(),
    })
}

/// Move a host's machines away
#[utoipa::path(post, path = "/v1/hosts/{name}/drain", tag = "fleet", params(NamedHost),
    responses((status = 202, description = "It takes no machine until it is undrained or restarted")))]
pub async fn drain(call: Call, InPath(host): InPath<NamedHost>) -> Reply<StatusCode> {
    call.node.drain(&host.name, true).await?;
    Ok(StatusCode::ACCEPTED)
}

/// Let a drained host take machines again
#[utoipa::path(delete, path = "/v1/hosts/{name}/drain", tag = "fleet", params(NamedHost),
    responses((status = 204, description = "It is no longer draining")))]
pub async fn undrain(call: Call, InPath(host): InPath<NamedHost>) -> Reply<StatusCode> {
    call.node.drain(&host.name, false).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// Move one machine to another host, with its memory
#[utoipa::path(post, path = "/v1/machines/{name}/move", tag = "fleet", params(Named, IfEpoch),
    responses((status = 200, description = "Another host has it, and it has lost nothing", body = super::machines::Machine),
        (status = 422, description = "No other host can take it", body = ErrorBody)))]
pub async fn move_machine(
    State(api): State<Arc<Api>>,
    _operator: Call,
    call: MachineCall,
) -> Reply<axum::response::Response> {
    Ok(api.present(StatusCode::OK, call.node.move_machine(call.target()).await?))
}

/// Sum up this host's replica
#[utoipa::path(get, path = "/v1/replica", tag = "fleet",
    responses((status = 200, description = "Its size and digest", body = Replica)))]
pub async fn replica(call: Call) -> Json<Replica> {
    let (machines, digest) = call.node.replica();
    Json(Replica { machines, digest })
}

/// Whether to send requests to this host
#[utoipa::path(get, path = "/healthz", tag = "host",
    responses(
        (status = 200, description = "It holds a lease, and has caught up", body = String),
        (status = 503, description = "It is starting, stopping, stalled, much slower than most hosts, or cut off from the bucket or from most of the fleet", body = ErrorBody)))]
pub async fn health(State(api): State<Arc<Api>>, _: WithinDeadline) -> Reply<&'static str> {
    api.check_health()?;
    Ok("ok\n")
}

impl Api {
    fn check_health(&self) -> roost_types::Result<()> {
        check_health(self.node.get(), self.is_leaving.load(Relaxed))
    }
}

/// Says why a load balancer should send this host nothing, if that is so.
pub fn check_health(node: Option<&Node>, is_leaving: bool) -> roost_types::Result<()> {
    let node = node.ok_or_else(starting)?;
    let why_not = if is_leaving {
        "this host is stopping"
    } else if !node.is_ready() && !node.is_bucket_answering() {
        "the bucket is not answering this host in time"
    } else if !node.is_ready() {
        "this host has no live lease, or has not yet caught up"
    } else if node.is_in_minority() {
        "this host is cut off from most of the fleet"
    } else if node.is_struggling() {
        "this host is much slower than most of the fleet"
    } else {
        return Ok(());
    };
    Err(Code::Unavailable.because(why_not))
}

/// This host's metrics, for the operator, or with no token from the host's own computer
#[utoipa::path(get, path = "/metrics", tag = "host",
    responses((status = 200, description = "Prometheus text", body = String),
        (status = 401, description = "It came from elsewhere, without the operator's token", body = ErrorBody),
        (status = 404, description = "It serves them at its `--admin-listen` instead", body = ErrorBody)))]
pub async fn metrics(State(api): State<Arc<Api>>, call: Parts) -> Reply<impl IntoResponse> {
    if api.has_admin_port {
        return Err(Code::NotFound
            .because("this host serves /metrics at its --admin-listen")
            .into());
    }
    let is_local = call.extensions.get::<Client>().is_some_and(|it| it.is_local(&call.headers));
    // This needs neither a lease nor room for a call, so a host in trouble still shows its metrics.
    if !is_local && !bearer(&call.headers).is_some_and(|it| api.tokens.is_operators(it)) {
        let why = "send the operator's token, or give the host an --admin-listen";
        return Err(Code::Unauthorized.because(why).into());
    }
    Ok(render_metrics(&api))
}

/// On `--admin-listen`, says whether a rolling restart may go on to the next host.
pub async fn settled(State(api): State<Arc<Api>>) -> Reply<&'static str> {
    api.check_health()?;
    match api.node.get().into_iter().flat_map(Node::hosts).find(|host| !host.is_settled) {
        Some(host) => {
            Err(Code::Unavailable.because(format!("host {} has not settled", host.name)).into())
        }
        None => Ok("ok\n"),
    }
}

/// The operator's browser may not reach `--admin-listen`.
pub async fn metrics_for_plots(State(api): State<Arc<Api>>, _: Call) -> impl IntoResponse {
    render_metrics(&api)
}

pub fn render_metrics(api: &Api) -> impl IntoResponse + use<> {
    crate::metrics::read_process();
    api.node.get().into_iter().for_each(Node::measure_storage);
    let zones = api.node.get().into_iter().flat_map(Node::zones);
    let spare_slots = zones.map(|zone| zone.spare_slots).min().unwrap_or(0);
    metrics::gauge!("roost_zone_spare_slots").set(spare_slots as f64);
    metrics::gauge!("roost_ready").set(u8::from(api.check_health().is_ok()));
    ([(CONTENT_TYPE, "text/plain; version=0.0.4")], api.metrics.render())
}
