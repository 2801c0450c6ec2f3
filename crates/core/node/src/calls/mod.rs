//! What hosts ask of each other, besides gossip and forwarded requests, and how a call is sent.
//! The `handler` module carries out the calls that arrive.

mod command;
mod message;
mod route;

use std::sync::Arc;

use roost_types::{CallError, Code, Env, Instant, Network, Service, TraceId};

pub use self::command::{CheckpointInfo, Force, Timeout, Transition};
pub(crate) use self::command::{
    Command, Create, Detail, ForkCleanup, Forked, ImageEntry, Offer, Priority, Report, Superseded,
};
pub(crate) use self::message::{
    Answer, AttemptId, Call, FreeSlots, KnownAbsence, LatestAttempts, PagesWanted, Request,
    Response,
};
pub use self::message::{Usage, ZoneRoom};
pub use self::route::{Route, RouteError};

/// Sends calls to other hosts.
#[derive(Clone)]
pub(crate) struct Peers(pub Arc<dyn Network>, pub Env);

impl Peers {
    #[roost_types::boxed]
    pub async fn call(
        &self,
        route: Route,
        call: Call,
        deadline: Instant,
    ) -> Result<Answer, RouteError> {
        let (trace, pass_on_to) = (TraceId::current(), route.via.map(|_| route.owner));
        let request = Request { trace, to: route.incarnation, pass_on_to, call };
        let formats = self.1.formats();
        let request = Request::VERSIONS.encode(&request, formats.current());
        let request = request.map_err(|refusal| RouteError::Failed(refusal.into()))?.into();
        let to = route.via.unwrap_or(route.owner);
        match self.0.call(to, Service::Node, request, deadline).await {
            Ok(response) => match Response::VERSIONS.decode(&response, formats) {
                Ok(Response(outcome)) => outcome,
                Err(error) => Err(RouteError::Failed(Code::Interrupted.because(error))),
            },
            Err(CallError::NotDelivered) => Err(RouteError::Unreachable),
            Err(CallError::Unanswered) => Err(RouteError::Unanswered),
        }
    }
}
