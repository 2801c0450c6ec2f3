//! What passes between a host and the peer that relays its calls to the bucket.

use std::net::SocketAddr;

use roost_store::{Reply, Request};
use roost_types::codec::Format;
use serde::{Deserialize, Serialize};

/// Any of these may be lost, late or repeated.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Datagram {
    /// Asks whether the receiver would make a call. A write that lands unheard costs its holder a
    /// read, and perhaps its lease, so no call goes to a peer that has not just been heard.
    Probe { from: SocketAddr, id: u64 },
    /// Asks for a call on the sender's lease.
    Ask { from: SocketAddr, id: u64, request: Request },
    /// Says what has become of the call with this id.
    Tell { from: SocketAddr, id: u64, news: News },
    /// Says that the receiver's lease may soon be ended, and that `relay` reaches the bucket. From format 8.
    Offer { relay: SocketAddr },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum News {
    /// This peer would make it.
    Willing,
    /// This peer cannot get it answered. It may have tried.
    Declined,
    Answered(Reply),
    /// This peer would make it, but its own calls are late. From format 8.
    Slow,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Call(pub Request);

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Answer(pub Reply);

impl Format for Datagram {
    const NAME: &'static str = "a relayed renewal";
    /// Lower numbers belong to heartbeats and to the roll call, which come by the same way.
    const VERSION: u8 = 129;
}

impl Format for Call {
    const NAME: &'static str = "a relayed call";
    const VERSION: u8 = 1;
}

impl Format for Answer {
    const NAME: &'static str = "the answer to a relayed call";
    const VERSION: u8 = 1;
}

#[cfg(test)]
mod tests {
    use roost_fixtures::{Kept, check_format};

    #[test]
    fn fixtures() {
        check_format::<super::Datagram>("relay-datagram", Kept::Sent);
        check_format::<super::Call>("relay-call", Kept::Sent);
        check_format::<super::Answer>("relay-answer", Kept::Sent);
    }
}
