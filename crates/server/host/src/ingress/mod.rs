//! Requests for machines' addresses. This is the hot path. hyper parses what a client sends, and
//! from there to the guest and back, messages are bytes that are parsed as little as is safe.
//!
//! ```text
//! serve_client ─► Node::dispatch ─┬► this host owns it ────────────┬► call_guest
//!                                 └► a peer owns it ─► serve_peer ─┘
//! ```

pub mod agent;
mod backlog;
mod client;
pub mod conditions;
mod cut_off;
mod forward;
mod grant;
pub mod grpc;
mod guest_connection;
mod guest_socket;
mod headers;
mod http1;
mod http2;
mod in_flight;
pub mod interpreter;
mod kept;
mod lanes;
mod links;
mod owner;
mod request_body;
mod response;
mod signed_urls;
mod tunnel;
mod usage;

use std::sync::Arc;
use std::time::Duration;

use futures::future::OptionFuture;
use futures::{StreamExt, TryStreamExt, stream};
use http::request::Parts;
use http::{HeaderValue, Method, Request, Response};
use roost_listener::{ClientBody, Connection, Pings};
use roost_node::{
    Credential, FairLimit, Node, REQUEST_DEADLINE, Route, RouteError, RoutedCall, Standing, Target,
    time_to_refuse,
};
use roost_peer::{
    Broken, Content, ContentStream, Message, PeerClient, Receipt, Recipient, RequestBody,
};
use roost_types::{CallError, Code, Env, IncarnationId, Instant, Name, Result, TraceId};

use tokio_util::task::TaskTracker;

use self::backlog::Backlog;
pub use self::client::{Client, Entrance, claims_tls};
use self::forward::{Framing, GuestResponse, RequestHead, ResponseHead};
use self::grant::{Basis, Grant};
pub use self::headers::{EPOCH, TOKEN, drop_shared_cookies, machine_addressed};
use self::in_flight::InFlight;
pub use self::links::{may_have_link, path_of_link, secret_in};
use self::owner::call_guest;
use self::request_body::{Received, Upgrade};
use self::response::{Upload, to_client};
use self::signed_urls::Searches;
pub use self::signed_urls::SignedUrl;
pub use self::tunnel::Destination;
use crate::auth::{Caller, Link, Tokens, Verified, is_public};
use crate::body::Body;
use crate::metrics::WaitHistograms;
use crate::secrets::Keyring;
use crate::tuning::{FORWARDED_BYTES, GATHER_TIMEOUT};

/// What the audit log puts in a request's extensions, to learn whose token has let it in.
pub trait Audited: Send + Sync {
    /// Notes that the call is about to be sent to its machine, with the token of `caller`.
    fn admit(&self, caller: &Verified);
}

/// Takes requests to guests, on this host or another, and brings their responses back.
pub struct Ingress {
    env: Env,
    node: Node,
    peer_client: Arc<PeerClient>,
    tokens: Arc<Tokens>,
    keyring: Arc<Keyring>,
    in_flight: InFlight,
    /// Counted as the requests in flight are.
    forwarded_bytes: FairLimit<(Name, Standing)>,
    backlog: Backlog,
    searches: Searches,
    uploads: TaskTracker,
    waits: WaitHistograms,
}

impl Ingress {
    /// Makes the ingress of the host whose decisions `node` makes. It counts in `uploads` those that
    /// outlive their responses.
    pub fn new(
        env: Env,
        node: Node,
        peer_client: Arc<PeerClient>,
        tokens: Arc<Tokens>,
        keyring: Arc<Keyring>,
        uploads: TaskTracker,
    ) -> Self {
        let (in_flight, forwarded_bytes) = (InFlight::default(), FairLimit::new(FORWARDED_BYTES));
        let waits = WaitHistograms::register();
        let (backlog, searches) = (Backlog::default(), Searches::default());
        Self {
            env,
            node,
            peer_client,
            tokens,
            keyring,
            in_flight,
            forwarded_bytes,
            backlog,
            searches,
            uploads,
            waits,
        }
    }

    /// The node that makes this host's decisions.
    pub fn node(&self) -> &Node {
        &self.node
    }

    /// How many requests are in flight.
    pub fn in_flight(&self) -> usize {
        self.in_flight.count()
    }

    /// Serves a client's request for a `port` of `machine`, or for its default port.
    pub async fn serve_client(
        &self,
        id: TraceId,
        machine: &Name,
        port: Option<u16>,
        request: Request<ClientBody>,
        client: Client,
        arrived: Instant,
    ) -> Result<Response<Body>> {
        let (deadline, (mut request, incoming)) =
            (deadline_of_request(&self.env, arrived), request.into_parts());
        let (project, credential, grant) =
            self.authorize(machine, port, &request, deadline).await?;
        let forbids_frames = credential != Credential::None
            && links::may_be_visit_or_frame(&request)
            && links::has_cookie(&request.headers);
        request.headers.remove(TOKEN);
        self.tokens.redact(&mut request.headers);
        self.node.check_pace()?;
        let standing = self.node.standing_at(machine, credential);
        let guard = self.in_flight.acquire(machine, standing)?;
        if port == agent::PORT && request.uri.path() == "/health" {
            let target = Target { life: credential.life(), ..machine.into() };
            let node = self.node.clone().for_project(project);
            return Box::pin(agent::health(&self.env, &node, target, deadline)).await;
        }
        let writes_file = port == agent::PORT && request.uri.path() == "/files";
        let pings = request.extensions.remove::<Arc<Pings>>().filter(|_| writes_file);
        let length = request_body::length(&incoming).filter(|_| pings.is_none());
        let (bytes, framing) = headers::write_request_head(&request, length, client)?;
        if self.env.now() >= deadline {
            return Err(Code::Unavailable.because("the request waited too long for this host"));
        }
        let within = GATHER_TIMEOUT.min((deadline - self.env.now()) / 2);
        let has_token = standing == Standing::Holder;
        let upload = (framing != Framing::Length(0))
            .then(|| Upload::of(&incoming, &request.headers, &self.uploads));
        let received = request_body::receive(incoming, &self.tokens, within, has_token).await;
        let Received { mut content, room: _room, failure } =
            received.map_err(|broken| Code::BadRequest.because(broken))?;
        let upgrade =
            request.extensions.remove().filter(|_| framing == Framing::WebSocket).map(|it| {
                let upgrade;
                (upgrade, content) = Upgrade::new(it);
                upgrade
            });
        let (content, confirming) = request_body::confirm_end(content, pings);
        let is_safe = matches!(request.method, Method::GET | Method::HEAD);
        let client = agent::take_client(&mut request, port);
        let timeout = agent::stream_timeout(&request, port);
        // The parsed headers keep the 8 KiB buffer that they were read into, and the request may
        // wait long.
        drop(request);
        let limit = |content| grant::limit(grant.as_deref(), content);
        let mut routed = RoutedRequest {
            ingress: self,
            head: RequestHead::of_client(id, (machine, port), credential, bytes, framing),
            body: limit(content).into(),
            client,
            is_safe,
            has_heard_host: false,
            deadline,
        };
        let lapsed = OptionFuture::from(grant.as_deref().map(Grant::lapsed));
        let outcome = tokio::select! {
            biased;
            // The guest's connection breaks with the body, which must not look like its failure.
            Some(Ok(why)) = OptionFuture::from(failure) => return Err(Code::Interrupted.because(why)),
            outcome = self.node.dispatch(machine, deadline, &mut routed) => outcome,
            Some(()) = lapsed => Err(grant::ended()),
            Some(never) = OptionFuture::from(confirming) => match never {},
        };
        let mut response = outcome?;
        response.content = limit(agent::end_after(&self.env, timeout, response.content));
        let waited = self.note_answer(machine, &response.head, arrived);
        let mut response = to_client(response, waited, guard, upgrade, upload)?;
        forbids_frames.then(|| links::forbid_frames(response.headers_mut()));
        Ok(response)
    }

    /// Records that a request has its answer, and returns how long it has waited.
    fn note_answer(&self, machine: &Name, head: &ResponseHead, arrived: Instant) -> Duration {
        self.node.note_answer(machine, arrived);
        let waited = self.env.now() - arrived;
        self.waits.record(head.wake, waited);
        waited
    }

    /// The credential to present to the machine's owner, if the request is worth sending there. A
    /// request without a token is judged by the replica alone, so no name that it asks for can cost
    /// a call on the bucket.
    ///
    /// It comes with the token's project if it is a project's, and with a grant if the
    /// request's right may end while its machine lives.
    async fn authorize(
        &self,
        machine: &Name,
        port: Option<u16>,
        request: &Parts,
        deadline: Instant,
    ) -> Result<(Option<Name>, Credential, Option<Box<Grant>>)> {
        let token = request.headers.get(TOKEN).map(HeaderValue::as_bytes);
        let Self { env, node, tokens, .. } = self;
        let mut verified = tokens.verify(token, Some(node), deadline).await?;
        if let (Caller::Sandbox(name, life), Some(token)) = (verified.caller(), token)
            && name == machine
            && (agent::runs_commands(port, request) && tokens.is_for_traffic(token)
                || !tokens.fits_machine(env, node, token, (name, *life), deadline).await?)
        {
            verified = Verified::STRANGER;
        }
        let caller = verified.caller();
        Connection::attribute(&request.extensions, caller, || verified.project());
        let credential = caller.at_address(machine);
        let grant = |basis| Some(Grant::new(env, node, basis));
        if credential != Credential::None {
            request.extensions.get::<Arc<dyn Audited>>().inspect(|it| it.admit(&verified));
            let basis = verified.source().cloned().map(Basis::Secret);
            Ok((caller.project(), credential, basis.and_then(grant)))
        } else if port == agent::PORT {
            Err(caller.refused("X-Access-Token"))
        } else if is_public(&self.env, || Some(&self.node), machine, port, deadline).await {
            Ok((None, Credential::None, grant(Basis::Public(machine.clone(), port))))
        } else if let Some(link) =
            Box::pin(self.link_of(request, (machine, port), deadline)).await?
        {
            let Link { machine, life, source, .. } = link;
            Connection::attribute(&request.extensions, &Caller::Sandbox(machine, life), || {
                source.project()
            });
            Ok((None, Credential::For(life), grant(Basis::Secret(source))))
        } else {
            Err(caller.refused("Roost-Token"))
        }
    }

    /// Serves a request that a peer has forwarded because it takes this host for the owner.
    pub async fn serve_peer(
        &self,
        message: Message,
        deadline: Instant,
        receipt: Receipt<'_>,
    ) -> Message {
        let Ok(head) = RequestHead::unpack(&message.head) else {
            let error = Code::Unavailable.because("the hosts run versions that do not fit");
            return forward::pack(Err(RouteError::Failed(error)));
        };
        let outcome = self.call_guest_for_peer(&head, message.content, deadline, receipt).await;
        forward::pack(outcome.inspect_err(|route_error| {
            tracing::debug!(request = %head.id, machine = %head.machine, ?route_error, "routing failed");
        }))
    }

    async fn call_guest_for_peer(
        &self,
        head: &RequestHead,
        content: Content,
        deadline: Instant,
        receipt: Receipt<'_>,
    ) -> Result<GuestResponse, RouteError> {
        let standing = self.node.standing_at(&head.machine, head.credential);
        let guard = self.in_flight.acquire(&head.machine, standing).map_err(RouteError::Failed)?;
        let bytes = if let Content::Whole(body) = &content { body.len() } else { 0 };
        let holder = (head.machine.clone(), standing);
        let content = self.backlog.limit(&holder, content);
        // The head is kept twice: as it came, and as it was decoded.
        let _room = self.forwarded_bytes.acquire(holder, 2 * head.bytes.len() + bytes).ok_or_else(
            || {
                RouteError::Failed(
                    Code::Overloaded.because("the machine's host has no room for the body"),
                )
            },
        )?;
        let (body, requester) =
            (content.into(), agent::asks_for_output(head).then(|| receipt.requester()));
        let mut response =
            call_guest(self, head, &body, deadline, Some(receipt), requester).await?;
        if let Content::Stream(pieces) = response.content {
            response.content = Content::Stream(guard.attach_to(pieces));
        }
        Ok(response)
    }
}

/// When a request must have reached its guest, so that a refusal would still be in time.
pub fn deadline_of_request(env: &Env, arrived: Instant) -> Instant {
    arrived + REQUEST_DEADLINE - time_to_refuse(env)
}

/// One request, as the node sends it to one supposed owner after another.
struct RoutedRequest<'a> {
    ingress: &'a Ingress,
    head: RequestHead,
    body: RequestBody,
    /// The client, if it may be sent a command's output.
    client: Option<Arc<dyn Recipient>>,
    /// Whether it is a GET or a HEAD.
    is_safe: bool,
    has_heard_host: bool,
    deadline: Instant,
}

impl RoutedRequest<'_> {
    /// Aborts `response` if the lease of `owner` ends while more of it is awaited. An owner that
    /// has lost the bucket cannot read that for itself, and would keep a quiet stream open.
    fn within_lease(&self, mut response: GuestResponse, owner: IncarnationId) -> GuestResponse {
        let Content::Stream(pieces) = response.content else { return response };
        let next = move |(mut pieces, node): (ContentStream, Node)| async move {
            let piece = tokio::select! {
                biased;
                piece = pieces.try_next() => piece?,
                () = node.lease_ended(owner) => return Err(Broken),
            };
            Ok(piece.map(|piece| (piece, (pieces, node))))
        };
        response.content =
            Content::Stream(stream::try_unfold((pieces, self.ingress.node.clone()), next).boxed());
        response
    }

    /// Makes an error final if part of a streamed body has been consumed, since then the request
    /// cannot be sent elsewhere.
    fn classify(&self, route_error: RouteError) -> RouteError {
        tracing::debug!(request = %self.head.id, ?route_error, "routing failed");
        match route_error {
            RouteError::Unanswered | RouteError::Failed(_) => route_error,
            _ if self.body.is_intact() => route_error,
            _ => RouteError::Failed(
                Code::Unavailable.because("the machine moved; send the body again"),
            ),
        }
    }
}

impl RoutedCall for RoutedRequest<'_> {
    type Output = GuestResponse;

    async fn here(&mut self) -> Result<GuestResponse, RouteError> {
        let node = &self.ingress.node;
        let outcome = call_guest(
            self.ingress,
            &self.head,
            &self.body,
            self.deadline,
            None,
            self.client.clone(),
        )
        .await;
        let outcome = outcome.map(|response| self.within_lease(response, node.incarnation_id()));
        outcome.map_err(|route_error| self.classify(route_error))
    }

    async fn there(&mut self, route: Route) -> Result<GuestResponse, RouteError> {
        self.has_heard_host = false;
        let Ingress { env, peer_client, .. } = self.ingress;
        if !env.formats().has_v8()
            && let Some(outcome) = Box::pin(self.spare_from_older_host(route)).await
        {
            return outcome;
        }
        let encoded = self.head.pack(env.formats());
        let outcome = peer_client
            .forward_for(
                self.client.clone(),
                route.owner,
                route.via,
                &encoded,
                &self.body,
                self.deadline,
            )
            .await;
        self.has_heard_host = outcome.is_ok();
        let outcome = outcome.map_err(|error| match error {
            CallError::NotDelivered => RouteError::Unreachable,
            CallError::Unanswered => RouteError::Unanswered,
        });
        let outcome =
            outcome.and_then(forward::unpack).map_err(|route_error| self.classify(route_error));
        outcome.map(|response| self.within_lease(response, route.incarnation))
    }

    fn has_heard_host(&self) -> bool {
        self.has_heard_host
    }

    fn may_repeat(&self) -> bool {
        self.is_safe && self.body.is_intact()
    }
}

#[cfg(test)]
mod tests {
    use roost_types::TokioTimeRuntime;

    use super::*;

    #[tokio::test]
    async fn a_host_that_lags_leaves_itself_more_time_to_refuse() {
        let (env, arrived) = (Env::new(TokioTimeRuntime::seeded(1)), Instant::default());
        let held_ms = [10, 300, 1000, 5000].map(|lag_ms| {
            env.set_lag(Duration::from_millis(lag_ms));
            (deadline_of_request(&env, arrived) - arrived).as_millis()
        });
        assert_eq!(held_ms, [9000, 8100, 6000, 4000]);
    }
}
