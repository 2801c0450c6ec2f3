//! The datagrams that pass between hosts' liveness threads.

use std::net::SocketAddr;

use roost_fence::lease::{Grant, Heartbeat};
use roost_fence::watch::Verdict;
use roost_types::IncarnationId;
use roost_types::codec::Format;
use serde::{Deserialize, Serialize};

/// Any of these may be lost, late or repeated.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) enum Message {
    /// From a holder to a witness, which sends its grant to `from`.
    Heartbeat { from: SocketAddr, heartbeat: Heartbeat },
    /// The answer to a heartbeat.
    Grant(Grant),
    /// Asks an observer to watch the lease of `peer`, and to send a report to `from`. A holder's ping
    /// is this question about itself.
    Missed { from: SocketAddr, peer: IncarnationId },
    /// What an observer knows so far. Like gossip, this is only a hint.
    Report { peer: IncarnationId, verdict: Verdict },
    /// Retired: no host sends this. It keeps the numbers of later variants.
    HeldUp { from: SocketAddr, heartbeat: Heartbeat },
}

impl Format for Message {
    const NAME: &'static str = "a liveness datagram";
    const VERSION: u8 = 1;
}

#[cfg(test)]
mod tests {
    #[test]
    fn fixtures() {
        roost_fixtures::check_format::<super::Message>("liveness", roost_fixtures::Kept::Sent);
    }
}
