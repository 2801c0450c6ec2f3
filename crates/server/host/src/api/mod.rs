//! The API. Each route is declared once, and `/openapi.json` is made from the same declarations.

mod account;
mod audit;
mod billing;
mod builds;
mod checkpoints;
mod dashboard;
mod document;
mod e2b;
mod egress;
mod events;
mod extract;
mod fleet;
mod gone_hosts;
mod guest;
mod if_life;
mod images;
mod limit;
mod links;
mod machine_list;
mod machines;
mod mcp;
mod projects;
mod request_body;
mod secrets;
mod services;
mod stamps;
mod tokens;
mod tunnels;
mod undeclared;
mod usage;
mod volumes;
mod webhooks;

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use axum::Router;
use axum::extract::State;
use axum::response::IntoResponse;
use axum::routing::get;
use http::{Method, Request, Response, StatusCode};
use hyper::body::Incoming;
use metrics_exporter_prometheus::PrometheusHandle;
use roost_image::Builds;
use roost_node::Node;
use roost_types::{Code, Env};
use tokio_util::sync::CancellationToken;
use utoipa_axum::{router::OpenApiRouter, routes};

pub use self::audit::{ClientAddress, GuestCall, INTENT_TARGET, TARGET as AUDIT_TARGET};
pub use self::extract::ArrivedAt;
pub use self::fleet::check_health;
use self::gone_hosts::LastSeen;
use self::limit::CallLimit;
pub use self::limit::CallRoom;
pub use self::mcp::PATH as MCP_PATH;
use self::webhooks::SigningCourier;
use crate::auth::Tokens;
use crate::body::Body;
use crate::error::{error_response, error_response_as};
use crate::secrets::Vault;
use crate::tuning::NOTE_HOSTS_EVERY;

/// The way by which a call makes requests of its own host.
#[async_trait::async_trait]
pub trait OwnHost: Send + Sync {
    /// The request counts as arriving now, unless it has an [`ArrivedAt`].
    async fn send(&self, request: Request<Body>) -> anyhow::Result<Response<Incoming>>;
}

/// What the handlers share.
pub struct Api {
    env: Env,
    domain: String,
    pub tokens: Arc<Tokens>,
    metrics: PrometheusHandle,
    node: OnceLock<Node>,
    builds: OnceLock<Builds>,
    courier: OnceLock<SigningCourier>,
    vault: OnceLock<Arc<Vault>>,
    own_host: OnceLock<Arc<dyn OwnHost>>,
    has_tls: bool,
    has_admin_port: bool,
    pub is_leaving: Arc<AtomicBool>,
    /// Ends the streams of events, which would otherwise hold up a restart in place.
    pub end_of_following: CancellationToken,
    calls: CallLimit,
    hosts_seen: Arc<LastSeen>,
}

impl Api {
    /// An API that refuses every call as retryable, until it is opened.
    pub fn new(env: Env, domain: String, tokens: Arc<Tokens>, metrics: PrometheusHandle) -> Self {
        Self {
            env,
            domain,
            tokens,
            metrics,
            node: OnceLock::new(),
            builds: OnceLock::new(),
            courier: OnceLock::new(),
            vault: OnceLock::new(),
            own_host: OnceLock::new(),
            has_tls: false,
            has_admin_port: false,
            is_leaving: Arc::default(),
            end_of_following: CancellationToken::new(),
            calls: CallLimit::new(),
            hosts_seen: Arc::default(),
        }
    }

    /// Says whether clients reach it with TLS, for the URLs that it gives them.
    pub fn with_tls(self, has_tls: bool) -> Self {
        Self { has_tls, ..self }
    }

    /// Says whether `/metrics` is served elsewhere, by [`admin_router`].
    pub fn with_admin_port(self, has_admin_port: bool) -> Self {
        Self { has_admin_port, ..self }
    }

    /// Says how MCP's tools and the calls on guests reach this host.
    pub fn set_own_host(&self, own_host: impl OwnHost + 'static) {
        self.own_host.get_or_init(|| Arc::new(own_host));
    }

    /// The host has a lease.
    pub fn open(
        &self,
        node: Node,
        builds: Builds,
        vault: Arc<Vault>,
        outbound: Arc<roost_qemu::Policy>,
    ) {
        let courier = SigningCourier::new(node.clone(), vault.keyring.clone(), outbound);
        self.env.spawn(node.clone().deliver_events(courier.clone()));
        self.courier.get_or_init(|| courier);
        self.vault.get_or_init(|| vault);
        self.builds.get_or_init(|| builds);
        self.node.get_or_init(|| node.clone());
        self.env.spawn(node.clone().meter_usage());
        self.env.spawn(node.clone().protect_documents());
        let (env, seen) = (self.env.clone(), self.hosts_seen.clone());
        self.env.spawn(async move {
            loop {
                seen.note(&node.hosts(), node.unix_time_ms());
                env.sleep(NOTE_HOSTS_EVERY).await;
            }
        });
    }

    fn vault(&self) -> roost_types::Result<&Arc<Vault>> {
        self.vault.get().ok_or_else(crate::error::starting)
    }

    fn courier(&self) -> roost_types::Result<&SigningCourier> {
        self.courier.get().ok_or_else(crate::error::starting)
    }

    /// Tells load balancers, through `/healthz`, to go elsewhere. Calls are still answered.
    pub fn leave(&self) {
        self.is_leaving.store(true, Relaxed);
    }
}

fn routes() -> OpenApiRouter<Arc<Api>> {
    OpenApiRouter::new()
        .routes(routes!(machines::create, machine_list::list))
        .routes(routes!(machines::show, machines::update, machines::delete))
        .routes(routes!(machines::suspend))
        .routes(routes!(machines::wake))
        .routes(routes!(machines::flush))
        .routes(routes!(machines::reboot))
        .routes(routes!(machines::console))
        .routes(routes!(guest::exec::run))
        .routes(routes!(guest::processes::list))
        .routes(routes!(guest::processes::kill))
        .routes(routes!(guest::processes::output))
        .routes(routes!(guest::processes::acknowledge))
        .routes(routes!(guest::files::read, guest::files::write, guest::files::delete))
        .routes(routes!(usage::machine_metrics))
        .routes(routes!(links::create))
        .routes(routes!(egress::refusals))
        .routes(routes!(tunnels::to_port))
        .routes(routes!(tunnels::to_ssh))
        .routes(routes!(services::show, services::set, services::delete))
        .routes(routes!(checkpoints::create, checkpoints::list))
        .routes(routes!(checkpoints::delete))
        .routes(routes!(checkpoints::restore))
        .routes(routes!(checkpoints::fork))
        .routes(routes!(volumes::create, volumes::list))
        .routes(routes!(volumes::show, volumes::delete))
        .routes(routes!(projects::create, projects::list))
        .routes(routes!(projects::show, projects::update, projects::delete))
        .routes(routes!(billing::show))
        .routes(routes!(secrets::create, secrets::list))
        .routes(routes!(secrets::show, secrets::update, secrets::delete))
        .routes(routes!(events::list))
        .routes(routes!(webhooks::create, webhooks::list))
        .routes(routes!(webhooks::show, webhooks::update, webhooks::delete))
        .routes(routes!(tokens::create, tokens::list))
        .routes(routes!(tokens::show, tokens::revoke))
        .routes(routes!(builds::create, images::list))
        .routes(routes!(images::show, images::delete))
        .routes(routes!(builds::upload))
        .routes(routes!(builds::show))
        .routes(routes!(builds::prune))
        .routes(routes!(fleet::hosts))
        .routes(routes!(fleet::drain, fleet::undrain))
        .routes(routes!(fleet::move_machine))
        .routes(routes!(fleet::replica))
        .routes(routes!(fleet::health))
        .routes(routes!(fleet::metrics))
        .routes(routes!(document::serve))
}

/// Serves whatever is not for a machine's address.
pub fn router(api: Arc<Api>) -> Router {
    Router::from(routes())
        .route_layer(axum::middleware::map_request_with_state(api.clone(), undeclared::prepare))
        .merge(dashboard::routes())
        .route("/dashboard/metrics", get(fleet::metrics_for_plots))
        .merge(e2b::routes())
        .merge(mcp::routes())
        .fallback(no_path)
        .method_not_allowed_fallback(no_method)
        .layer(axum::middleware::from_fn(if_life::reword))
        .layer(axum::middleware::from_fn(audit::record))
        .with_state(api)
}

/// Serves `--admin-listen`.
pub fn admin_router(api: Arc<Api>) -> Router {
    let metrics = async |State(api): State<Arc<Api>>| fleet::render_metrics(&api);
    Router::new()
        .route("/healthz", get(fleet::health))
        .route("/metrics", get(metrics))
        .route("/settled", get(fleet::settled))
        .with_state(api)
}

async fn no_path() -> impl IntoResponse {
    error_response(&Code::NotFound.because("there is no such path; /openapi.json lists them"))
}

async fn no_method(method: Method) -> impl IntoResponse {
    let message = format!("this path does not take {method}");
    error_response_as(StatusCode::METHOD_NOT_ALLOWED, "method_not_allowed", &message, false)
}
