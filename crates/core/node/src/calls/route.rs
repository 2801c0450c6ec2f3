//! The way that a call takes to another host, and how an attempt to send it can fail.

use std::net::SocketAddr;

use roost_fence::claim::Contended;
use roost_types::{Code, Error, Incarnation, IncarnationId, Row};
use serde::{Deserialize, Serialize};

/// The way to another host.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Route {
    /// The peer port of that host.
    pub owner: SocketAddr,
    /// A relay: a third host that passes the request on.
    pub via: Option<SocketAddr>,
    /// The incarnation that is meant.
    pub incarnation: IncarnationId,
}

impl Route {
    pub(crate) fn to(incarnation: &Incarnation) -> Self {
        Self { owner: incarnation.address, via: None, incarnation: incarnation.id }
    }
}

/// Why one attempt at a routed call did not succeed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum RouteError {
    /// No effect: that host is not the owner. This is what it knows instead.
    Moved(Option<Row>),
    /// No effect: that host could not be reached.
    Unreachable,
    /// No answer came, so the call may have had effect.
    Unanswered,
    /// The call has failed for good, and the client is given this error.
    Failed(Error),
    /// No effect: that host takes no more machines.
    Full,
    /// No effect, and worth trying again until the deadline.
    Later(Error),
}

impl From<Error> for RouteError {
    fn from(error: Error) -> Self {
        let may_pass = error.code.status() == 503 && error.code != Code::Damaged;
        if may_pass { Self::Later(error) } else { Self::Failed(error) }
    }
}

impl From<roost_fence::FenceError> for RouteError {
    fn from(error: roost_fence::FenceError) -> Self {
        match error {
            roost_fence::FenceError::Store(_) => Self::Later(error.into()),
            _ => Self::Failed(error.into()),
        }
    }
}

impl From<Contended> for RouteError {
    fn from(contended: Contended) -> Self {
        Self::Later(contended.into())
    }
}
