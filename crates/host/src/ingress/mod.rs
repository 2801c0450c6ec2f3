//! Requests for machines' addresses. This is the hot path, so it is written on bare hyper.
//!
//! ```text
//! client ─► Ingress::enter ─► Node::dispatch ─► here ───────────────────────► visit ─► guest
//!                                            └► there ─► Ingress::receive ─┘
//! ```

pub mod agent;
mod headers;
mod holds;
mod release;
mod ticket;
mod upload;
mod visit;

use std::sync::Arc;
use std::time::Duration;

use http::header::UPGRADE;
use http::{HeaderMap, HeaderValue, Method, Request, Response};
use hyper::body::Incoming;
use hyper::upgrade::OnUpgrade;
use roost_model::{CallError, Code, Env, Instant, Name, Result, TraceId};
use roost_node::{Bounce, Errand, Node, PATIENCE, Route};
use roost_wire::{Body, Parcel, Wire, boxed, whole};

use self::headers::{SERVER_TIMING, WAKE};
pub use self::headers::{TOKEN, machine_addressed};
use self::holds::Holds;
use self::release::Answer;
use self::ticket::Ticket;
use self::upload::Upload;
use self::visit::{milliseconds, visit};
use crate::access::{Tokens, is_public};
use crate::meters::Waits;
use crate::refusal::refusal;

/// Takes requests to guests, on this host or another, and brings their answers back.
pub struct Ingress {
    env: Env,
    node: Node,
    wire: Arc<Wire>,
    tokens: Arc<Tokens>,
    holds: Holds,
    waits: Waits,
}

impl Ingress {
    /// The ingress of the host that `node` decides for.
    pub fn new(env: Env, node: Node, wire: Arc<Wire>, tokens: Arc<Tokens>) -> Self {
        Self { env, node, wire, tokens, holds: Holds::default(), waits: Waits::register() }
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
        match self.carry(id, machine, port, request, arrived + PATIENCE).await {
            Ok(mut response) => {
                let waited = self.env.now() - arrived;
                self.waits.record(response.headers().get(WAKE), waited);
                add_total(response.headers_mut(), waited);
                response
            }
            Err(error) => refusal(&error).map(whole),
        }
    }

    async fn carry(
        &self,
        id: TraceId,
        machine: &Name,
        port: Option<u16>,
        mut request: Request<Incoming>,
        deadline: Instant,
    ) -> Result<Response<Body>> {
        let public_only = self.authorize(machine, port, request.headers(), deadline).await?;
        if port == agent::PORT && request.uri().path() == "/health" {
            return agent::health(&self.node, machine).await;
        }
        let hold = self.holds.take(machine)?;
        headers::prepare_request(&mut request)?;
        let upgrade = upgrade_of(&mut request);
        let request = request.map(|body| boxed(Upload::new(body)));
        let parcel = self.read(request, deadline).await?;
        let ticket = Ticket { id, machine: machine.clone(), port, public_only };
        let mut journey = Journey { ingress: self, ticket, parcel, deadline };
        let answer = self.node.dispatch(machine, deadline, &mut journey).await?;
        Ok(answer.release(hold, upgrade))
    }

    /// Whether the request may go on only if the machine is public. A stranger is judged by the
    /// replica alone, so no name that it asks for can cost a call on the bucket.
    async fn authorize(
        &self,
        machine: &Name,
        port: Option<u16>,
        headers: &HeaderMap,
        deadline: Instant,
    ) -> Result<bool> {
        let token = headers.get(TOKEN).map(HeaderValue::as_bytes);
        let caller = self.tokens.identify(token, &self.env, Some(&self.node), deadline).await?;
        if caller.has(machine) || self.tokens.is_for_sandbox(machine, token) {
            Ok(false)
        } else if port == agent::PORT {
            Err(caller.refused("X-Access-Token"))
        } else if is_public(&self.env, || Some(&self.node), machine, deadline).await {
            Ok(true)
        } else {
            Err(caller.refused("Roost-Token"))
        }
    }

    async fn read(&self, request: Request<Body>, deadline: Instant) -> Result<Parcel> {
        if self.env.now() >= deadline {
            return Err(Code::Unavailable.because("the request waited too long for this host"));
        }
        match self.env.timeout_at(deadline, Parcel::receive(request)).await {
            Ok(parcel) => parcel.map_err(|broken| Code::BadRequest.because(broken)),
            Err(_) => Err(Code::Unavailable.because("the request's body did not arrive in time")),
        }
    }

    /// Answers a request that another host has forwarded, taking this one for the owner.
    pub async fn receive(
        &self,
        mut request: Request<Incoming>,
        deadline: Instant,
    ) -> Response<Body> {
        let Some(ticket) = Ticket::take(request.headers_mut()) else {
            let error = Code::Unavailable.because("the hosts run versions that do not fit");
            return ticket::bounced(Bounce::Failed(error));
        };
        let answer = async {
            let hold = self.holds.take(&ticket.machine).map_err(Bounce::Failed)?;
            let upgrade = upgrade_of(&mut request);
            let parcel = self.read(request.map(boxed), deadline).await;
            let parcel = parcel.map_err(|error| Bounce::Later(Code::Unavailable.because(error)))?;
            let answer = visit(&self.env, &self.node, &ticket, &parcel, deadline).await?;
            Ok(answer.release(hold, upgrade))
        };
        answer.await.unwrap_or_else(|bounce| {
            tracing::debug!(request = %ticket.id, machine = %ticket.machine, ?bounce, "bounced");
            ticket::bounced(bounce)
        })
    }
}

fn upgrade_of(request: &mut Request<Incoming>) -> Option<OnUpgrade> {
    request.headers().contains_key(UPGRADE).then(|| hyper::upgrade::on(request))
}

/// What the owner's figures leave of the total was spent in finding it and getting there.
fn add_total(headers: &mut HeaderMap, total: Duration) {
    if let Some(timing) = headers.get_mut(SERVER_TIMING)
        && let Ok(owners) = timing.to_str()
        && let Ok(joined) = format!("{owners}, total;dur={}", milliseconds(total)).try_into()
    {
        *timing = joined;
    }
}

/// One request, as the node sends it to one supposed owner after another.
struct Journey<'a> {
    ingress: &'a Ingress,
    ticket: Ticket,
    parcel: Parcel,
    deadline: Instant,
}

impl Journey<'_> {
    /// A bounce that had no effect is final too, if part of a streamed body went with it.
    fn judge(&self, bounce: Bounce) -> Bounce {
        tracing::debug!(request = %self.ticket.id, ?bounce, "bounced");
        match bounce {
            Bounce::Unanswered | Bounce::Failed(_) => bounce,
            _ if self.parcel.is_intact() => bounce,
            _ => {
                Bounce::Failed(Code::Unavailable.because("the machine moved; send the body again"))
            }
        }
    }
}

impl Errand for Journey<'_> {
    type Output = Answer;

    async fn here(&mut self) -> Result<Answer, Bounce> {
        let Ingress { env, node, .. } = self.ingress;
        self.parcel.headers.remove(ticket::TICKET);
        let outcome = visit(env, node, &self.ticket, &self.parcel, self.deadline).await;
        outcome.map_err(|bounce| self.judge(bounce))
    }

    async fn there(&mut self, route: Route) -> Result<Answer, Bounce> {
        self.ticket.put(&mut self.parcel.headers);
        let wire = &self.ingress.wire;
        let bounce = match wire.forward(route.owner, route.via, &self.parcel, self.deadline).await {
            Ok(response) => match ticket::bounce_in(response.headers()) {
                None => return Ok(Answer { response, pass: None }),
                Some(bounce) => bounce,
            },
            Err(CallError::NotDelivered) => Bounce::Unreachable,
            Err(CallError::Unanswered) => Bounce::Unanswered,
        };
        Err(self.judge(bounce))
    }

    fn may_repeat(&self) -> bool {
        matches!(self.parcel.method, Method::GET | Method::HEAD) && self.parcel.is_intact()
    }
}
