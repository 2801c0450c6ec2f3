//! The first look at a client's request: is it for a machine, or for the API?

use std::sync::{Arc, OnceLock};

use axum::Router;
use http::header::CONNECTION;
use http::{HeaderValue, Request, Response, Version};
use http_body::Body as _;
use hyper::body::Incoming;
use roost_node::REQUEST_DEADLINE;
use roost_types::{Code, Env, Error, Instant, TraceId};
use tower_service::Service;

use crate::access::{Caller, is_public};
use crate::body::{Body, boxed, whole};
use crate::ingress::{Ingress, TOKEN, agent, machine_addressed};
use crate::logbook::{Logbook, Subject};
use crate::refusal::{Reason, refusal};
use crate::stall::PollClock;

/// When a request counts as having arrived.
#[derive(Clone, Copy)]
pub struct Arrival(pub Instant);

/// What is behind `--listen`. It answers from the start, before the host has a lease.
pub struct Front {
    pub env: Env,
    pub domain: String,
    pub poll_clock: Arc<PollClock>,
    pub logbook: Logbook,
    pub api: Router,
    pub ingress: OnceLock<Arc<Ingress>>,
}

impl Front {
    /// Answers any request.
    pub async fn answer(&self, request: Request<Incoming>, arrived: Instant) -> Response<Body> {
        let may_dawdle = request.version() < Version::HTTP_2 && !request.body().is_end_stream();
        let mut response = self.sort(request, arrived).await;
        if response.extensions().get::<Reason>().is_some() {
            // So that a client can tell a slow refusal from a slow network.
            let total = format!("total;dur={}", (self.env.now() - arrived).as_millis());
            let total = total.try_into().expect("digits are fit for a header");
            response.headers_mut().insert("server-timing", total);
        }
        // hyper would wait for the rest of a body that is not coming, and keep the connection.
        if may_dawdle
            && response.status().is_server_error()
            && self.env.now() >= arrived + REQUEST_DEADLINE
        {
            response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
        }
        response
    }

    async fn sort(&self, mut request: Request<Incoming>, arrived: Instant) -> Response<Body> {
        let id = TraceId(self.env.random());
        let address = machine_addressed(&request, &self.domain);
        let is_at_apis_origin = address.is_none();
        let (port, machine) = match address {
            Some(label) => match label.split_port() {
                Some((port, machine)) => (Some(port), machine),
                None => (None, label),
            },
            None => match agent::sandbox_addressed(&request) {
                Some(Ok(machine)) => (agent::PORT, machine),
                Some(Err(error)) => return agent::reword(refusal(&error).map(whole)),
                None => return self.call_api(id, request, arrived).await,
            },
        };
        let is_e2b = port == agent::PORT;
        if is_e2b {
            agent::adopt_token(request.headers_mut());
        }
        let node = || self.ingress.get().map(|ingress| ingress.node());
        let is_refused = node().is_none()
            && !request.headers().contains_key(TOKEN)
            && !is_public(&self.env, node, &machine, port, arrived + REQUEST_DEADLINE).await;
        let mut response = match self.ingress.get() {
            _ if is_refused => refusal(&Caller::Stranger.refused("Roost-Token")).map(whole),
            Some(ingress) => ingress.enter(id, &machine, port, request, arrived).await,
            None => refusal(&starting()).map(whole),
        };
        if is_at_apis_origin {
            agent::confine(response.headers_mut());
        }
        let subject = Subject::Machine(machine.as_str());
        self.logbook.note(id, subject, &mut response, self.env.now() - arrived);
        if is_e2b { agent::reword(response) } else { response }
    }

    async fn call_api(
        &self,
        id: TraceId,
        mut request: Request<Incoming>,
        arrived: Instant,
    ) -> Response<Body> {
        request.extensions_mut().insert(Arrival(arrived));
        let (method, uri) = (request.method().clone(), request.uri().clone());
        // A task of its own, so that a client that hangs up cannot stop a call halfway.
        let mut response = match tokio::spawn(id.follow(self.api.clone().call(request))).await {
            Ok(Ok(response)) => response.map(boxed),
            Err(error) => refusal(&Code::Interrupted.because(error)).map(whole),
        };
        let subject = Subject::Call(&method, uri.path());
        self.logbook.note(id, subject, &mut response, self.env.now() - arrived);
        response
    }
}

/// The answer of a host that cannot give another yet.
pub fn starting() -> Error {
    Code::Unavailable.because("this host is starting")
}
