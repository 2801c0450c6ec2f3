//! The id by which one request is found in the logs of every host that it passed.

use std::fmt;

use serde::{Deserialize, Serialize};

tokio::task_local! {
    static CURRENT: TraceId;
}

/// Follows a request across hosts, and goes back to the client as `Roost-Request-Id`.
///
/// The requests of one connection count up from a random number. So a machine's owner can tell its
/// clients apart, whichever hosts they came to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TraceId(pub u64);

impl TraceId {
    /// A number that is the same only for requests of one connection. It changes every 65,536 requests.
    pub fn connection(self) -> u64 {
        self.0 >> u16::BITS
    }

    /// Does `work` on this request's behalf. Tasks that it starts are not included.
    pub fn follow<F: Future>(self, work: F) -> impl Future<Output = F::Output> {
        CURRENT.scope(self, work)
    }

    /// The request that is being followed, if any.
    pub fn current() -> Option<Self> {
        CURRENT.try_with(|id| *id).ok()
    }
}

impl fmt::Display for TraceId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}
