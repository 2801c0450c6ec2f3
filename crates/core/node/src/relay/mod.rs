//! How a host that has lost its own way to the bucket has a peer make its calls.
//!
//! `crates/core/store/src/relay` decides when. A renewal goes by datagram, between the two liveness
//! threads, so it waits behind no request and no pack. Any other call goes over the connection to
//! the peer that last answered such a datagram.
//!
//! | module | is |
//! | --- | --- |
//! | `message` | the datagrams and the calls |
//! | `client`, `search` | the side that asks, and whom it asks |
//! | `server` | the side that makes the calls |

mod client;
mod message;
mod search;
mod server;

use std::net::SocketAddr;
use std::sync::Arc;

use bytes::Bytes;
use roost_fence::lease::Lease;
use roost_types::Instant;
use roost_types::codec::Format;

use self::client::Client;
use self::message::Datagram;
use self::server::Server;
use crate::host::Parts;

/// Both sides of one host.
pub(crate) struct Relays {
    client: Arc<Client>,
    server: Arc<Server>,
}

impl Relays {
    /// Lets the bucket of the host at `address` go through its peers.
    pub fn start(address: SocketAddr, parts: &Parts) -> Arc<Self> {
        let client = Arc::new(Client::new(address, parts));
        parts.bucket.set_relay(client.clone());
        Arc::new(Self { client, server: Arc::new(Server::new(address, parts)) })
    }

    /// Says which peers to ask first, best first, and which `others` there are.
    pub fn set_peers(&self, candidates: Vec<SocketAddr>, others: Vec<SocketAddr>) {
        self.client.set_peers(candidates, others);
    }

    /// Tells `holder`, whose lease this host may soon end, of this host's own way to the bucket.
    pub fn offer(&self, holder: SocketAddr) {
        self.server.offer(holder, self.client.relay());
    }

    /// Takes a datagram on the liveness thread, if it is one of these. `own` is this host's lease.
    pub fn on_datagram(&self, datagram: &[u8], own: &Lease) {
        match Datagram::decode(datagram) {
            Ok(Datagram::Probe { from, id }) => self.server.on_probe(from, id, own),
            Ok(Datagram::Ask { from, id, request }) => self.server.on_ask(from, id, request),
            Ok(Datagram::Tell { from, id, news }) => self.client.on_news(from, id, news),
            Ok(Datagram::Offer { relay }) => self.client.on_offer(relay),
            Err(_) => {}
        }
    }

    /// Answers a peer's call.
    pub async fn on_call(&self, call: Bytes, deadline: Instant) -> Bytes {
        self.server.on_call(call, deadline).await
    }
}
