//! Gives each request to the ingress if it is for a machine's address, and otherwise to the API.

pub mod admin;
mod contained_body;
mod late_requests;
mod own_host;
mod request_log;

use std::net::IpAddr;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use axum::Router;
use futures::FutureExt;
use http::header::{CONNECTION, COOKIE, HOST};
use http::{HeaderMap, HeaderValue, Method, Request, Response, Version};
use http_body::Body as _;
use roost_driver::panics::contain_call_async;
use roost_listener::{ClientBody, Handler, PollClock};
use roost_node::REQUEST_DEADLINE;
use roost_types::tuning::{PROMISED_WAIT, TICK};
use roost_types::{Code, Env, Instant, Name, Result, TraceId};
use tokio_util::task::TaskTracker;
use tower_service::Service;

use self::contained_body::ContainedBody;
pub use self::late_requests::LateRequests;
use self::own_host::IsPartOfCall;
pub use self::own_host::OwnHost;
pub use self::request_log::RequestLog;
use self::request_log::Subject;
use crate::api::{ArrivedAt, CallRoom, ClientAddress, GuestCall, MCP_PATH, check_health};
use crate::auth::{Caller, is_public};
use crate::body::{Body, boxed, is_open_ended, keep_until_end, whole};
use crate::error::{Reason, error_response, spread_retries, starting};
use crate::ingress::{
    Client, Entrance, Ingress, SignedUrl, TOKEN, agent, claims_tls, deadline_of_request,
    drop_shared_cookies, grpc, machine_addressed, may_have_link, secret_in,
};
use crate::tuning::{MAX_CALL_HEADERS, READING_CALL_GRACE};

/// The service behind `--listen`. It responds from the start, before the host has a lease.
pub struct Dispatcher {
    pub env: Env,
    pub domain: String,
    pub entrance: Entrance,
    pub poll_clock: Arc<PollClock>,
    pub request_log: RequestLog,
    pub api: Router,
    pub is_leaving: Arc<AtomicBool>,
    /// Counts the requests in flight, except those whose responses may be endless.
    pub finite_requests: TaskTracker,
    /// Counts every request in flight that has begun since the host began to leave.
    pub late_requests: LateRequests,
    /// Counts the uploads that have outlived their responses.
    pub uploads: TaskTracker,
    pub ingress: OnceLock<Arc<Ingress>>,
}

impl Handler for Dispatcher {
    fn poll_clock(&self) -> &Arc<PollClock> {
        &self.poll_clock
    }

    fn is_leaving(&self) -> bool {
        self.is_leaving.load(Relaxed)
    }

    fn is_healthy(&self) -> bool {
        check_health(self.ingress.get().map(|it| it.node()), self.is_leaving()).is_ok()
    }

    async fn respond(
        &self,
        request: Request<ClientBody>,
        from: IpAddr,
        arrived: Instant,
    ) -> Response<Body> {
        let has_http1_body = request.version() < Version::HTTP_2 && !request.body().is_end_stream();
        // The agent may refuse this with a 200 before the body has ended, and the connection is then
        // closed. A client that had not been told would have put it to another call.
        let is_input = has_http1_body && request.uri().path() == "/process.Process/StreamInput";
        let is_grpc = grpc::is_call(request.version(), request.headers());
        // hyper leaves out the body only in HTTP/1.
        let is_http2_head = request.version() == Version::HTTP_2 && request.method() == "HEAD";
        // The head of a tool's answer may go before its length is known, but the answer does end.
        let is_tool =
            request.uri().path() == MCP_PATH && machine_addressed(&request, &self.domain).is_none();
        let counted = self.finite_requests.token();
        let late = self.is_leaving().then(|| self.late_requests.count());
        let mut response = self.dispatch(request, self.entrance.client_at(from), arrived).await;
        if is_tool || !is_open_ended(&response) {
            response = keep_until_end(response, counted);
        }
        if let Some(late) = late {
            response = keep_until_end(response, late);
        }
        if response.extensions().get::<Reason>().is_some() {
            // This header lets a client tell a slow refusal from a slow network.
            let total = format!("total;dur={}", (self.env.now() - arrived).as_millis());
            let total = total.try_into().expect("digits are fit for a header");
            response.headers_mut().insert("server-timing", total);
        }
        spread_retries(response.headers_mut(), &self.env);
        if is_input {
            response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
        }
        if is_http2_head {
            *response.body_mut() = Body::default();
        }
        if is_grpc { grpc::reword(response) } else { response }
    }
}

impl Dispatcher {
    /// Completes when a host that takes no more requests should cut off those that are left. Finite
    /// ones may go on until `finish_by`, and all then get a little longer.
    pub async fn time_to_exit(&self, finish_by: Instant) {
        self.finite_requests.close();
        let finished = async {
            self.finite_requests.wait().await;
            self.until_uploads_are_taken().await;
        };
        let _ = self.env.timeout_at(finish_by, finished).await;
        self.env.sleep(PROMISED_WAIT).await;
    }

    /// Waits until guests have taken the uploads that outlived their responses. Their clients may
    /// have gone, with the last bytes still on their way from here.
    pub async fn until_uploads_are_taken(&self) {
        self.uploads.close();
        self.uploads.wait().await;
    }

    async fn dispatch(
        &self,
        mut request: Request<ClientBody>,
        client: Client,
        arrived: Instant,
    ) -> Response<Body> {
        // A proxy's connection carries the requests of many clients, which must not pass for one's.
        let of_connection = request.extensions_mut().remove().filter(|_| !client.is_trusted);
        let id = of_connection.unwrap_or_else(|| TraceId(self.env.random()));
        let address = machine_addressed(&request, &self.domain);
        let is_at_apis_origin = address.is_none();
        let named = match address {
            Some(label) => Some(Ok(match label.split_port() {
                Some((port, machine)) => (Some(port), machine),
                None => (None, label),
            })),
            None => agent::sandbox_addressed(&request),
        };
        let may_be_signed = matches!(named, None | Some(Ok((agent::PORT, _))));
        let found = match (may_be_signed.then(|| SignedUrl::of(&request)).flatten(), named) {
            (Some(url), named) => {
                let named = named.and_then(Result::ok).map(|(_, machine)| machine);
                Box::pin(self.redeem(url, named, request.headers_mut(), arrived)).await
            }
            (None, Some(named)) => named,
            (None, None) => return self.call_api(id, request, client, arrived).await,
        };
        let (port, machine) = match found {
            Ok(found) => found,
            Err(error) => return agent::reword(error_response(&error).map(whole)),
        };
        let is_e2b = port == agent::PORT || is_at_apis_origin;
        if is_e2b {
            agent::drop_apis_secrets(request.headers_mut());
        }
        agent::adopt_token(request.headers_mut(), port);
        let sender = client.sender(request.headers());
        let audited = match request.extensions().get::<IsPartOfCall>() {
            None => GuestCall::begin(id, (&machine, port), &mut request, sender),
            Some(_) => None,
        };
        let node = || self.ingress.get().map(|ingress| ingress.node());
        let is_refused = node().is_none()
            && !request.headers().contains_key(TOKEN)
            && !may_have_link(&request)
            && !is_public(&self.env, node, &machine, port, arrived + REQUEST_DEADLINE).await;
        let outcome = match self.ingress.get() {
            _ if is_refused => Err(Caller::Stranger.refused("Roost-Token")),
            Some(ingress) if !is_e2b && secret_in(request.uri()).is_some() => {
                let has_tls = client.has_tls || claims_tls(request.headers());
                let deadline = deadline_of_request(&self.env, arrived);
                Box::pin(ingress.open_link((&machine, port), request.uri(), has_tls, deadline))
                    .await
            }
            Some(ingress) => {
                ingress.serve_client(id, &machine, port, request, client, arrived).await
            }
            None => Err(starting()),
        };
        let mut response = outcome.unwrap_or_else(|error| error_response(&error).map(whole));
        audited.into_iter().for_each(|call| call.end(&response));
        drop_shared_cookies(response.headers_mut(), &self.domain);
        if is_at_apis_origin {
            agent::confine(response.headers_mut());
        }
        let subject = Subject::Machine(machine.as_str());
        self.request_log.record(id, subject, &mut response, self.env.now() - arrived);
        if is_e2b { agent::reword(response) } else { response }
    }

    /// Finds the agent that a URL was signed for, and gives the request that sandbox's token.
    async fn redeem(
        &self,
        url: Result<SignedUrl>,
        named: Option<Name>,
        headers: &mut HeaderMap,
        arrived: Instant,
    ) -> Result<(Option<u16>, Name)> {
        let deadline = deadline_of_request(&self.env, arrived);
        let ingress = self.ingress.get().ok_or_else(starting)?;
        let (machine, token) = ingress.redeem(url?, named, deadline).await?;
        headers.insert(TOKEN, token);
        Ok((agent::PORT, machine))
    }

    async fn call_api(
        &self,
        id: TraceId,
        mut request: Request<ClientBody>,
        client: Client,
        arrived: Instant,
    ) -> Response<Body> {
        // HTTP/2 may split the one `Cookie` header into many.
        if request.headers().iter().filter(|(name, _)| *name != COOKIE).count() > MAX_CALL_HEADERS {
            let why = format!("a call may have {MAX_CALL_HEADERS} headers");
            return error_response(&Code::TooLarge.because(why)).map(whole);
        }
        let sender = ClientAddress(client.sender(request.headers()));
        request.extensions_mut().insert(sender);
        request.extensions_mut().insert(client);
        request.extensions_mut().insert(ArrivedAt(arrived));
        if let Some(ingress) = self.ingress.get() {
            request.extensions_mut().insert(ingress.clone());
        }
        // HTTP/2 has no `Host`.
        if let Some(Ok(host)) = request.uri().authority().map(|it| it.as_str().try_into()) {
            request.headers_mut().insert(HOST, host);
        }
        let (method, uri) = (request.method().clone(), request.uri().clone());
        let room = match request.extensions().get::<IsPartOfCall>() {
            None => CallRoom::attach(&mut request),
            Some(_) => CallRoom::attach_paid_for(&mut request),
        };
        let _attending = room.attend();
        let mut api = self.api.clone();
        let call = id.follow(async move { api.call(request).await }).inspect(|_| drop(room));
        let mut response = match see_through(&self.env, &method, arrived, call).await {
            Ok(Ok(response)) => response.map(ContainedBody).map(boxed),
            Err(error) => error_response(&error).map(whole),
        };
        let subject = Subject::Call(&method, uri.path());
        self.request_log.record(id, subject, &mut response, self.env.now() - arrived);
        response
    }
}

/// Runs an API call to its end, even if its client hangs up or is refused meanwhile. If it panics, only
/// it fails.
async fn see_through<T: Send + 'static>(
    env: &Env,
    method: &Method,
    arrived: Instant,
    call: impl Future<Output = T> + Send + 'static,
) -> Result<T> {
    // A step that began before the host lagged has left it no time to refuse. Only a call that reads
    // is given up, since another may be moving data, or may take effect after the client's next.
    let overdue = async {
        while env.stretch() == 1
            || env.now() < deadline_of_request(env, arrived) + READING_CALL_GRACE
        {
            env.sleep(TICK).await;
        }
    };
    tokio::select! {
        biased;
        response = tokio::spawn(contain_call_async(call)) => {
            response.map_err(|error| Code::Interrupted.because(error))?
        }
        () = overdue, if method.is_safe() => {
            Err(Code::Unavailable.because("this host is short of CPU; another may not be"))
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use hyper::service::service_fn;
    use hyper_util::rt::TokioIo;
    use roost_node::FINISH_REQUESTS_FOR;
    use roost_types::TokioTimeRuntime;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    fn starting_dispatcher(env: &Env) -> Dispatcher {
        Dispatcher {
            env: env.clone(),
            domain: String::new(),
            entrance: Entrance::default(),
            poll_clock: PollClock::start(env).unwrap(),
            request_log: RequestLog::new(env.clone()),
            api: Router::new(),
            is_leaving: Arc::default(),
            finite_requests: TaskTracker::new(),
            late_requests: LateRequests::default(),
            uploads: TaskTracker::new(),
            ingress: OnceLock::new(),
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_answer_to_a_stream_of_input_says_that_its_connection_ends() {
        let env = Env::new(TokioTimeRuntime::seeded(1));
        let dispatcher = starting_dispatcher(&env);
        for (call, ends) in [("StreamInput", true), ("SendInput", false)] {
            let (mut client, socket) = tokio::io::duplex(1 << 16);
            let request =
                format!("POST /process.Process/{call} HTTP/1.1\r\nContent-Length: 1\r\n\r\nx");
            client.write_all(request.as_bytes()).await.unwrap();
            let service = service_fn(async |request| {
                let (request, from) = (ClientBody::wrap(request, None), [127, 0, 0, 1].into());
                let response = dispatcher.respond(request, from, env.now()).await;
                Ok::<_, std::convert::Infallible>(response)
            });
            let serving = hyper::server::conn::http1::Builder::new()
                .serve_connection(TokioIo::new(socket), service);
            let has_ended = tokio::time::timeout(Duration::from_secs(1), serving).await.is_ok();
            let mut answer = String::new();
            client.read_to_string(&mut answer).await.unwrap();
            assert_eq!((has_ended, answer.contains("connection: close")), (ends, ends), "{answer}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_leaving_host_waits_as_long_for_an_accepted_upload_as_for_a_request() {
        for upload_time in [Duration::ZERO, FINISH_REQUESTS_FOR / 3, 2 * FINISH_REQUESTS_FOR] {
            let env = Env::new(TokioTimeRuntime::seeded(1));
            let dispatcher = starting_dispatcher(&env);
            let began = env.now();
            dispatcher.uploads.spawn(tokio::time::sleep(upload_time));
            dispatcher.time_to_exit(began + FINISH_REQUESTS_FOR).await;
            let expected = upload_time.min(FINISH_REQUESTS_FOR) + PROMISED_WAIT;
            assert_eq!((env.now() - began).as_secs(), expected.as_secs());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_call_that_reads_is_refused_in_time_though_the_lag_began_after_it_arrived() {
        for (method, lag_ms, expected) in [
            (Method::GET, 1000, (false, 6)),
            (Method::GET, 0, (true, 12)),
            (Method::POST, 1000, (true, 12)),
        ] {
            let env = Env::new(TokioTimeRuntime::seeded(1));
            let (arrived, call) = (env.now(), tokio::time::sleep(Duration::from_secs(12)));
            let (outcome, ()) = tokio::join!(see_through(&env, &method, arrived, call), async {
                env.sleep(Duration::from_secs(2)).await;
                env.set_lag(Duration::from_millis(lag_ms));
            });
            assert_eq!((outcome.is_ok(), (env.now() - arrived).as_secs()), expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_panic_in_a_call_is_contained() {
        let env = Env::new(TokioTimeRuntime::seeded(1));
        let call = async { "bug".parse::<u8>().unwrap() };
        let error = see_through(&env, &Method::POST, env.now(), call).await.unwrap_err();
        assert!(error.code == Code::Interrupted && error.message.contains("a bug in Roost"));
    }
}
