//! What the sender of a streamed response can find out about its delivery.

use futures::future::BoxFuture;

use crate::Broken;

/// Whoever a streamed response is sent to: the host that has asked for it, or that host's client.
/// A host that passes the response on asks its own recipient before it confirms anything.
pub trait Recipient: Send + Sync {
    /// Completes when the last recipient has all that was sent before this call. The request's body
    /// must have been read, and only one such call may be waited for at a time.
    fn confirm(&self) -> BoxFuture<'static, Result<(), Broken>>;

    /// Whether it has gone with some of the response on its way, and has not merely given that up.
    fn is_lost(&self) -> bool;
}
