//! Getting a request or a call to its machine's owner, whoever that is or has to become.
//!
//! | module | is |
//! | --- | --- |
//! | `router` | the state machine that decides what one routed call does next, with no I/O |
//! | `view` | all that the router may ask of the replica and the failure detector, or tell them |
//! | `reachability` | which peers can be reached, and whether a call for another is worth holding |
//! | `search` | the pings that look for missing peers, directly and through relays |
//! | `driver` | the loop that carries out the router's actions |

mod driver;
mod reachability;
mod router;
mod search;
#[cfg(test)]
mod tests;
mod view;

use roost_types::IncarnationId;

pub(crate) use self::driver::route;
pub(crate) use self::search::{Searches, ask};
use crate::calls::{Route, RouteError};

/// Work to be done at a machine's owner: a request for its address, or a call on it.
pub trait RoutedCall: Send {
    /// What doing it gives.
    type Output: Send;

    /// Comes before each attempt, with the incarnation that it is for. An error stands in for the
    /// attempt's own.
    fn prepare(
        &mut self,
        _to: IncarnationId,
    ) -> impl Future<Output = Result<(), RouteError>> + Send {
        std::future::ready(Ok(()))
    }

    /// Does it on this host.
    fn here(&mut self) -> impl Future<Output = Result<Self::Output, RouteError>> + Send;

    /// Has another host do it. The future is dropped if that host's lease ends meanwhile, or if
    /// this host finds itself cut off from it.
    fn there(
        &mut self,
        route: Route,
    ) -> impl Future<Output = Result<Self::Output, RouteError>> + Send;

    /// Whether it may be tried again, after an attempt that went unanswered.
    fn may_repeat(&self) -> bool;

    /// Whether the other host has answered the last attempt, if only to say that its guest has not.
    fn has_heard_host(&self) -> bool {
        false
    }

    /// Whether it is a command. Those are few, and may be needed to end a guest that has hung, so
    /// they go even to a host that is too slow for requests.
    fn is_command(&self) -> bool {
        false
    }

    /// Whether an orphan needs a free slot for this.
    fn needs_slot(&self) -> bool {
        true
    }
}
