//! How one host reaches another. Whatever arrives has been shown to come from the same fleet.

use std::net::SocketAddr;

use async_trait::async_trait;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Instant;

/// The largest datagram that still fits a 1,500-byte packet once it is encrypted.
pub const MAX_DATAGRAM_BYTES: usize = 1350;

/// Which part of the other host a call is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Service {
    /// Membership and the replica.
    Gossip,
    /// Calls on machines, and between the hosts that own them.
    Node,
    /// Calls to the bucket, which it makes for a host that cannot.
    Bucket,
}

/// Why a call got no answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum CallError {
    /// The other host has not acted on it, and never will.
    #[error("the host could not be reached")]
    NotDelivered,
    /// The other host may have acted on it.
    #[error("the host did not answer")]
    Unanswered,
}

/// The sending half of the peer network.
#[async_trait]
pub trait Network: Send + Sync + 'static {
    /// Sends at most [`MAX_DATAGRAM_BYTES`], which may be lost, late or repeated.
    fn send(&self, to: SocketAddr, datagram: Bytes);

    /// Like [`Network::send`], but the datagram is handled on the receiver's liveness thread, and
    /// waits for no request and no gossip at either end.
    fn send_liveness(&self, to: SocketAddr, datagram: Bytes);

    /// Notes that a datagram has come `from` a host, and returns whether connections to that host
    /// keep failing all the same. The liveness thread may ask.
    fn is_heard_but_blocked(&self, _from: SocketAddr) -> bool {
        false
    }

    /// Whether the kernel at `address` refuses a connection, which shows that no host is there,
    /// however little CPU it might get. This may never complete. The liveness thread may ask.
    async fn is_refused(&self, _address: SocketAddr) -> bool {
        true
    }

    /// Makes a call, which is delivered at most once, and returns by `deadline`.
    ///
    /// The receiver is handed a deadline on its own clock that is no later than this one, however
    /// long the call was under way.
    async fn call(
        &self,
        to: SocketAddr,
        service: Service,
        request: Bytes,
        deadline: Instant,
    ) -> Result<Bytes, CallError>;
}
