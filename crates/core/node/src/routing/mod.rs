//! Getting a request or a call to its machine's owner, whoever that is or has to become.
//!
//! | module | is |
//! | --- | --- |
//! | `router` | the state machine that decides, for one routed call, what to do next. It does no I/O |
//! | `view` | all that the router may ask of the replica and the failure detector, or tell them |
//! | `driver` | the loop that carries out the router's actions |
//! | `lookup` | reading from the bucket what the replica lacks |

mod driver;
mod lookup;
mod router;
#[cfg(test)]
mod tests;
mod view;

use std::net::SocketAddr;

use roost_types::{Code, Error, Incarnation, IncarnationId, Row};
use serde::{Deserialize, Serialize};

pub(crate) use self::driver::LAST_ANSWERS;
pub(crate) use self::lookup::not_found;

/// Something to be done at a machine's owner: a request for its address, or a call on it.
pub trait RoutedCall: Send {
    /// What doing it gives.
    type Output: Send;

    /// Does it on this host.
    fn here(&mut self) -> impl Future<Output = Result<Self::Output, RouteError>> + Send;

    /// Has another host do it. The future is dropped if that host's lease ends meanwhile.
    fn there(
        &mut self,
        route: Route,
    ) -> impl Future<Output = Result<Self::Output, RouteError>> + Send;

    /// Whether it may be tried again, after an attempt that went unanswered.
    fn may_repeat(&self) -> bool;

    /// Whether an orphan needs a free slot for this.
    fn needs_slot(&self) -> bool {
        true
    }
}

/// The way to another host.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Route {
    /// Its peer port.
    pub owner: SocketAddr,
    /// A third host that passes the request on.
    pub via: Option<SocketAddr>,
    /// The incarnation that is meant.
    pub incarnation: IncarnationId,
}

impl Route {
    pub(crate) fn to(incarnation: &Incarnation) -> Self {
        Self { owner: incarnation.address, via: None, incarnation: incarnation.id }
    }
}

/// Why one attempt at a [`RoutedCall`] did not succeed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum RouteError {
    /// No effect: that host is not the owner. This is what it knows instead.
    Moved(Option<Row>),
    /// No effect: that host could not be reached.
    Unreachable,
    /// It may have had effect.
    Unanswered,
    /// Final.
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
