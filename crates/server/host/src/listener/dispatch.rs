//! Gives each request to the ingress if it is for a machine's address, and otherwise to the API.

use std::sync::{Arc, OnceLock};

use axum::Router;
use futures::FutureExt;
use http::header::{CONNECTION, COOKIE};
use http::{HeaderValue, Request, Response, Version};
use http_body::Body as _;
use roost_node::REQUEST_DEADLINE;
use roost_types::tuning::PROMISED_WAIT;
use roost_types::{Code, Env, Instant, TraceId};
use tokio_util::task::TaskTracker;
use tower_service::Service;

use super::ClientBody;
use super::request_log::{RequestLog, Subject};
use crate::api::{ArrivedAt, CallRoom};
use crate::auth::{Caller, is_public};
use crate::body::{Body, boxed, is_open_ended, keep_until_end, whole};
use crate::connection::PollClock;
use crate::error::{Reason, error_response, starting};
use crate::ingress::{Ingress, TOKEN, agent, machine_addressed};
use crate::tuning::{MAX_CALL_HEADERS, MOST_TIME_TO_REFUSE};

/// The service behind `--listen`. It responds from the start, before the host has a lease.
pub struct Dispatcher {
    pub env: Env,
    pub domain: String,
    pub poll_clock: Arc<PollClock>,
    pub request_log: RequestLog,
    pub api: Router,
    /// Counts the requests in flight, except those whose responses may be endless.
    pub finite_requests: TaskTracker,
    pub ingress: OnceLock<Arc<Ingress>>,
}

impl Dispatcher {
    /// Responds to any request.
    pub async fn respond(&self, request: Request<ClientBody>, arrived: Instant) -> Response<Body> {
        let has_http1_body = request.version() < Version::HTTP_2 && !request.body().is_end_stream();
        let counted = self.finite_requests.token();
        let mut response = self.dispatch(request, arrived).await;
        if !is_open_ended(&response) {
            response = keep_until_end(response, counted);
        }
        if response.extensions().get::<Reason>().is_some() {
            // This header lets a client tell a slow refusal from a slow network.
            let total = format!("total;dur={}", (self.env.now() - arrived).as_millis());
            let total = total.try_into().expect("digits are fit for a header");
            response.headers_mut().insert("server-timing", total);
        }
        // hyper would wait for the rest of a body that is not coming, and keep the connection.
        if has_http1_body
            && response.status().is_server_error()
            && self.env.now() >= arrived + REQUEST_DEADLINE - MOST_TIME_TO_REFUSE
        {
            response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
        }
        response
    }

    /// Completes when a host that takes no more requests should cut off those that are left. Finite
    /// ones may go on until `finish_by`, and all then get a little longer.
    pub async fn time_to_exit(&self, finish_by: Instant) {
        self.finite_requests.close();
        let _ = self.env.timeout_at(finish_by, self.finite_requests.wait()).await;
        self.env.sleep(PROMISED_WAIT).await;
    }

    async fn dispatch(&self, mut request: Request<ClientBody>, arrived: Instant) -> Response<Body> {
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
                Some(Err(error)) => return agent::reword(error_response(&error).map(whole)),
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
        let outcome = match self.ingress.get() {
            _ if is_refused => Err(Caller::Stranger.refused("Roost-Token")),
            Some(ingress) => ingress.serve_client(id, &machine, port, request, arrived).await,
            None => Err(starting()),
        };
        let mut response = outcome.unwrap_or_else(|error| error_response(&error).map(whole));
        if is_at_apis_origin {
            agent::confine(response.headers_mut());
        }
        let subject = Subject::Machine(machine.as_str());
        self.request_log.record(id, subject, &mut response, self.env.now() - arrived);
        if is_e2b { agent::reword(response) } else { response }
    }

    async fn call_api(
        &self,
        id: TraceId,
        mut request: Request<ClientBody>,
        arrived: Instant,
    ) -> Response<Body> {
        // HTTP/2 may split the one `Cookie` header into many.
        if request.headers().iter().filter(|(name, _)| *name != COOKIE).count() > MAX_CALL_HEADERS {
            let why = format!("a call may have {MAX_CALL_HEADERS} headers");
            return error_response(&Code::TooLarge.because(why)).map(whole);
        }
        request.extensions_mut().insert(ArrivedAt(arrived));
        let (method, uri) = (request.method().clone(), request.uri().clone());
        let room = CallRoom::attach(&mut request);
        let _attending = room.attend();
        let call = id.follow(self.api.clone().call(request)).inspect(|_| drop(room));
        // The call has a task of its own, so that a client that hangs up cannot stop it halfway.
        let mut response = match tokio::spawn(call).await {
            Ok(Ok(response)) => response.map(boxed),
            Err(error) => error_response(&Code::Interrupted.because(error)).map(whole),
        };
        let subject = Subject::Call(&method, uri.path());
        self.request_log.record(id, subject, &mut response, self.env.now() - arrived);
        response
    }
}
