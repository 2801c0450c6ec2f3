//! Requests for machines' addresses. This is the hot path: hyper reads what clients send, and from
//! there to the guest and back a request is bytes that are looked at as little as is safe.
//!
//! ```text
//! client ─► Ingress::enter ─► Node::dispatch ─► here ───────────────────────► visit ─► guest
//!                                            └► there ─► Ingress::receive ─┘
//! ```

pub mod agent;
mod headers;
mod holds;
mod http1;
mod link;
mod release;
mod ticket;
mod upload;
mod visit;

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use http::request::Parts;
use http::{HeaderValue, Method, Request, Response};
use hyper::body::Incoming;
use roost_node::{Credential, Node, REQUEST_DEADLINE, Route, RouteError, RoutedCall, Target};
use roost_peer::{Broken, Content, ContentStream, Message, PeerClient, RequestBody};
use roost_types::codec::Format;
use roost_types::{CallError, Code, Env, IncarnationId, Instant, Name, Result, TraceId};
use tokio::sync::Semaphore;

pub use self::headers::{TOKEN, machine_addressed};
use self::holds::Holds;
pub use self::http1::MAX_HEAD_BYTES;
use self::release::release;
use self::ticket::{Answer, Framing, Ticket};
use self::upload::Upgrade;
use self::visit::visit;
use crate::access::{Tokens, is_public};
use crate::body::{Body, whole};
use crate::connections::Connection;
use crate::meters::Waits;
use crate::refusal::refusal;

/// Room for the requests that other hosts have sent whole, until their guests have them.
const MAX_FORWARDED_BYTES: usize = 128 << 20;

/// Takes requests to guests, on this host or another, and brings their answers back.
pub struct Ingress {
    env: Env,
    node: Node,
    peer_client: Arc<PeerClient>,
    tokens: Arc<Tokens>,
    holds: Holds,
    interruptions: agent::Interruptions,
    forwarded_bytes: Semaphore,
    waits: Waits,
}

impl Ingress {
    /// The ingress of the host that `node` decides for.
    pub fn new(env: Env, node: Node, peer_client: Arc<PeerClient>, tokens: Arc<Tokens>) -> Self {
        let (holds, forwarded_bytes) = (Holds::default(), Semaphore::new(MAX_FORWARDED_BYTES));
        let (interruptions, waits) = (agent::Interruptions::default(), Waits::register());
        Self { env, node, peer_client, tokens, holds, interruptions, forwarded_bytes, waits }
    }

    /// What decides for this host.
    pub fn node(&self) -> &Node {
        &self.node
    }

    /// How many requests are in hand.
    pub fn held(&self) -> usize {
        self.holds.count()
    }

    /// Answers a client's request for a `port` of `machine`, or for its default one.
    pub async fn enter(
        &self,
        id: TraceId,
        machine: &Name,
        port: Option<u16>,
        request: Request<Incoming>,
        arrived: Instant,
    ) -> Response<Body> {
        let outcome = self.carry(id, machine, port, request, arrived).await;
        outcome.unwrap_or_else(|error| refusal(&error).map(whole))
    }

    async fn carry(
        &self,
        id: TraceId,
        machine: &Name,
        port: Option<u16>,
        request: Request<Incoming>,
        arrived: Instant,
    ) -> Result<Response<Body>> {
        let (deadline, (mut request, incoming)) =
            (arrived + REQUEST_DEADLINE, request.into_parts());
        let credential = self.authorize(machine, port, &request, deadline).await?;
        request.headers.remove(TOKEN);
        self.tokens.redact(&mut request.headers);
        let hold = self.holds.take(machine)?;
        if port == agent::PORT && request.uri.path() == "/health" {
            let Self { env, node, interruptions, .. } = self;
            let target = Target { life: credential.life(), ..machine.into() };
            return Box::pin(agent::health(env, node, interruptions, target, deadline)).await;
        }
        let (head, framing) = headers::write_request(&request, upload::length(&incoming))?;
        if self.env.now() >= deadline {
            return Err(Code::Unavailable.because("the request waited too long for this host"));
        }
        let late = |_| Code::Unavailable.because("the request's body did not arrive in time");
        let received = self
            .env
            .timeout_at(deadline, upload::receive(incoming, &self.tokens))
            .await
            .map_err(late)?;
        let (mut content, _room) = received.map_err(|broken| Code::BadRequest.because(broken))?;
        let upgrade =
            request.extensions.remove().filter(|_| framing == Framing::Tunnel).map(|it| {
                let upgrade;
                (upgrade, content) = Upgrade::new(it);
                upgrade
            });
        let is_safe = matches!(request.method, Method::GET | Method::HEAD);
        // Its headers keep the 8 KiB buffer that they were read into, and it may be held for long.
        drop(request);
        let mut journey = Journey {
            ingress: self,
            ticket: Ticket { id, machine: machine.clone(), port, credential, head, framing },
            body: content.into(),
            is_safe,
            deadline,
        };
        let mut outcome = self.node.dispatch(machine, deadline, &mut journey).await;
        if port == agent::PORT {
            outcome = self.interruptions.watch(&self.env, machine, outcome);
        }
        let answer = outcome?;
        let waited = self.env.now() - arrived;
        self.waits.record(answer.receipt.wake, waited);
        release(answer, waited, hold, upgrade)
    }

    /// What the request has to show the machine's owner, if it is worth sending there. A stranger is
    /// judged by the replica alone, so no name that it asks for can cost a call on the bucket.
    async fn authorize(
        &self,
        machine: &Name,
        port: Option<u16>,
        request: &Parts,
        deadline: Instant,
    ) -> Result<Credential> {
        let token = request.headers.get(TOKEN).map(HeaderValue::as_bytes);
        let caller = self.tokens.identify(token, Some(&self.node), deadline).await?;
        Connection::note(&request.extensions, &caller);
        let credential = caller.at_address(machine);
        if credential != Credential::None {
            Ok(credential)
        } else if port == agent::PORT {
            Err(caller.refused("X-Access-Token"))
        } else if is_public(&self.env, || Some(&self.node), machine, port, deadline).await {
            Ok(Credential::None)
        } else {
            Err(caller.refused("Roost-Token"))
        }
    }

    /// Answers a request that another host has forwarded, taking this one for the owner.
    pub async fn receive(&self, request: Message, deadline: Instant) -> Message {
        let Ok(ticket) = Ticket::decode(&request.head) else {
            let error = Code::Unavailable.because("the hosts run versions that do not fit");
            return ticket::pack(Err(RouteError::Failed(error)));
        };
        let outcome = self.visit_for_peer(&ticket, request.content, deadline).await;
        ticket::pack(outcome.inspect_err(|route_error| {
            tracing::debug!(request = %ticket.id, machine = %ticket.machine, ?route_error, "bounced");
        }))
    }

    async fn visit_for_peer(
        &self,
        ticket: &Ticket,
        content: Content,
        deadline: Instant,
    ) -> Result<Answer, RouteError> {
        let hold = self.holds.take(&ticket.machine).map_err(RouteError::Failed)?;
        let bytes = if let Content::Whole(body) = &content { body.len() } else { 0 };
        let _room = self.forwarded_bytes.try_acquire_many(bytes as u32).map_err(|_| {
            RouteError::Failed(Code::Overloaded.because("the machine's host has too much in hand"))
        })?;
        let mut answer = visit(&self.env, &self.node, ticket, &content.into(), deadline).await?;
        if let Content::Stream(flow) = answer.content {
            answer.content = Content::Stream(hold.for_the_length_of(flow));
        }
        Ok(answer)
    }
}

/// One request, as the node sends it to one supposed owner after another.
struct Journey<'a> {
    ingress: &'a Ingress,
    ticket: Ticket,
    body: RequestBody,
    /// Whether it is a GET or a HEAD.
    is_safe: bool,
    deadline: Instant,
}

impl Journey<'_> {
    /// Breaks `answer` off if the lease of `owner` ends while more of it is awaited. An owner that
    /// has lost the bucket cannot read that for itself, and would keep a quiet stream open.
    fn within_lease(&self, mut answer: Answer, owner: IncarnationId) -> Answer {
        let Content::Stream(flow) = answer.content else { return answer };
        let next = move |(mut flow, node): (ContentStream, Node)| async move {
            let piece = tokio::select! {
                biased;
                piece = flow.try_next() => piece?,
                () = node.lease_ended(owner) => return Err(Broken),
            };
            Ok(piece.map(|piece| (piece, (flow, node))))
        };
        answer.content =
            Content::Stream(stream::try_unfold((flow, self.ingress.node.clone()), next).boxed());
        answer
    }

    /// A bounce that had no effect is final too, if part of a streamed body went with it.
    fn judge(&self, route_error: RouteError) -> RouteError {
        tracing::debug!(request = %self.ticket.id, ?route_error, "bounced");
        match route_error {
            RouteError::Unanswered | RouteError::Failed(_) => route_error,
            _ if self.body.is_intact() => route_error,
            _ => RouteError::Failed(
                Code::Unavailable.because("the machine moved; send the body again"),
            ),
        }
    }
}

impl RoutedCall for Journey<'_> {
    type Output = Answer;

    async fn here(&mut self) -> Result<Answer, RouteError> {
        let Ingress { env, node, .. } = self.ingress;
        let outcome = visit(env, node, &self.ticket, &self.body, self.deadline).await;
        let outcome = outcome.map(|answer| self.within_lease(answer, node.incarnation_id()));
        outcome.map_err(|route_error| self.judge(route_error))
    }

    async fn there(&mut self, route: Route) -> Result<Answer, RouteError> {
        let (peer_client, head) = (&self.ingress.peer_client, Bytes::from(self.ticket.encode()));
        let outcome =
            peer_client.forward(route.owner, route.via, &head, &self.body, self.deadline).await;
        let outcome = outcome.map_err(|error| match error {
            CallError::NotDelivered => RouteError::Unreachable,
            CallError::Unanswered => RouteError::Unanswered,
        });
        let outcome =
            outcome.and_then(ticket::unpack).map_err(|route_error| self.judge(route_error));
        outcome.map(|answer| self.within_lease(answer, route.incarnation))
    }

    fn may_repeat(&self) -> bool {
        self.is_safe && self.body.is_intact()
    }
}
