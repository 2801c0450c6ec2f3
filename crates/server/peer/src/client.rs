//! The sending half of the peer network.

use std::collections::{HashMap, HashSet};
use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use metrics::Counter;
use parking_lot::Mutex;
use roost_types::CallError::{self, NotDelivered, Unanswered};
use roost_types::{Env, Instant, Network, Service};
use tokio_rustls::TlsConnector;

use crate::frame::{Envelope, Purpose};
use crate::peer::Peer;
use crate::seal::{Opened, Sealer};
use crate::{Keys, Message, Parcel};

/// The most that a call, or its answer, may hold.
pub(crate) const MAX_CALL_BYTES: usize = 64 << 20;
/// Paces warming, so that a fleet that starts all at once does not spend itself on handshakes.
const MAX_DIALS_PER_TENDING: usize = 16;
/// A large fleet shares this many. Requests make the lines that they need meanwhile.
const FLEET_DIALS_PER_TENDING: usize = 1600;

/// A host's way to the others. It is made by [`PeerPort::bind`](crate::PeerPort::bind).
pub struct Wire {
    pub(crate) env: Env,
    tls: TlsConnector,
    udp: UdpSocket,
    sealer: Mutex<Sealer>,
    peers: Mutex<HashMap<SocketAddr, Arc<Peer>>>,
    datagram_bytes: Counter,
}

impl Wire {
    pub(crate) fn new(env: Env, keys: &Keys, udp: UdpSocket, address: SocketAddr) -> Self {
        Self {
            env,
            tls: keys.client_config().into(),
            udp,
            sealer: Mutex::new(Sealer::new(keys.datagram_secrets.clone(), address)),
            peers: Mutex::default(),
            datagram_bytes: metrics::counter!("roost_peer_datagram_sent_bytes_total"),
        }
    }

    /// Hands a client's request to the host at `to`, at most once and only before `deadline`.
    ///
    /// The guest may take as long as it likes over the answer, so the wait outlasts the deadline
    /// for as long as the peer shows that it is there.
    pub async fn forward(
        &self,
        to: SocketAddr,
        via: Option<SocketAddr>,
        head: &Bytes,
        parcel: &Parcel,
        deadline: Instant,
    ) -> Result<Message, CallError> {
        let envelope = Envelope { purpose: Purpose::Forward, deadline, onward: via.map(|_| to) };
        self.exchange(via.unwrap_or(to), envelope, head, parcel).await
    }

    pub(crate) async fn exchange(
        &self,
        to: SocketAddr,
        envelope: Envelope,
        head: &Bytes,
        parcel: &Parcel,
    ) -> Result<Message, CallError> {
        self.peer(to).exchange(envelope, head, parcel).await.inspect_err(|error| {
            let kind = if *error == NotDelivered { "not_delivered" } else { "unanswered" };
            metrics::counter!("roost_peer_failures_total", "kind" => kind).increment(1);
        })
    }

    /// Keeps a line to each of the `live` peers ready, so that no request waits for a handshake,
    /// and closes those that are no longer needed. Call it about once a second.
    pub fn tend(&self, live: &[SocketAddr]) {
        // The set's order is random, so peers that cannot be reached do not use up every turn.
        let live: HashSet<SocketAddr> = live.iter().copied().collect();
        let most = (FLEET_DIALS_PER_TENDING / live.len().max(1)).clamp(1, MAX_DIALS_PER_TENDING);
        let mut dials = 0;
        for address in &live {
            dials += usize::from(self.peer(*address).tend(dials < most));
        }
        self.peers.lock().retain(|address, peer| live.contains(address) || !peer.is_unused());
    }

    fn peer(&self, address: SocketAddr) -> Arc<Peer> {
        let new = || Peer::new(self.env.clone(), self.tls.clone(), address);
        self.peers.lock().entry(address).or_insert_with(new).clone()
    }

    /// The payload of a datagram that has arrived, if it has one that is authentic and new.
    pub(crate) fn open(&self, datagram: &[u8]) -> Option<Bytes> {
        let opened = self.sealer.lock().open(datagram);
        match opened {
            Opened::Payload(payload) => return Some(payload),
            Opened::Reply(to, reply) => self.transmit(to, &reply),
            Opened::Replay => count_dropped("replay"),
            Opened::Junk => count_dropped("datagram"),
        }
        None
    }

    fn transmit(&self, to: SocketAddr, datagram: &[u8]) {
        // A full buffer or a missing route is one more way for a datagram to be lost.
        if let Ok(bytes) = self.udp.send_to(datagram, to) {
            self.datagram_bytes.increment(bytes as u64);
        }
    }
}

/// Counts something that arrived on the peer port and was thrown away.
pub(crate) fn count_dropped(kind: &'static str) {
    metrics::counter!("roost_peer_dropped_total", "kind" => kind).increment(1);
}

#[async_trait]
impl Network for Wire {
    fn send(&self, to: SocketAddr, datagram: Bytes) {
        let sealed = self.sealer.lock().seal(to, datagram);
        self.transmit(to, &sealed);
    }

    async fn call(
        &self,
        to: SocketAddr,
        service: Service,
        request: Bytes,
        deadline: Instant,
    ) -> Result<Bytes, CallError> {
        if request.len() > MAX_CALL_BYTES {
            return Err(NotDelivered);
        }
        let envelope = Envelope { purpose: Purpose::Call(service), deadline, onward: None };
        let parcel = Parcel::Kept(request);
        let answer = self.exchange(to, envelope, &Bytes::new(), &parcel).await?;
        match self.env.timeout_at(deadline, answer.content.collect(MAX_CALL_BYTES)).await {
            Ok(Ok(answer)) => Ok(answer),
            _ => Err(Unanswered),
        }
    }
}
