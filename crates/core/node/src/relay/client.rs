//! Finds a peer that reaches the bucket, and sends it this host's calls.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use roost_fence::lease::{PREFIX, TERM};
use roost_store::{Condition, LEASE_CALL_TIMEOUT, Relay, Reply, Request, StoreError};
use roost_types::codec::Format;
use roost_types::{CallError, Env, MAX_DATAGRAM_BYTES, Network, Service};
use tokio::sync::mpsc;

use super::message::{Answer, Call, Datagram, News};
use crate::host::Parts;
use crate::tuning::liveness::{
    ASK_NEXT_RELAY_AFTER, CANDIDATES, RELAY_TAKES_WITHIN, RELAYED_CALL_TIMEOUT,
};

type Waiting = Mutex<BTreeMap<u64, mpsc::Sender<(SocketAddr, News)>>>;

pub(super) struct Client {
    env: Env,
    network: Arc<dyn Network>,
    address: SocketAddr,
    /// Only the liveness thread takes this lock and the next.
    candidates: Arc<Mutex<Vec<SocketAddr>>>,
    /// The calls on the lease that are under way, by id.
    waiting: Waiting,
    /// The peer that last answered one. The liveness thread writes only a change.
    relay: RwLock<Option<SocketAddr>>,
    /// Whether a call has failed to reach that peer, though its datagrams may get through.
    has_failed: AtomicBool,
}

/// Takes a call out of those that are waiting, once it is over or has been dropped.
struct Asked<'a>(&'a Waiting, u64);

impl Drop for Asked<'_> {
    fn drop(&mut self) {
        self.0.lock().remove(&self.1);
    }
}

impl Client {
    pub fn new(address: SocketAddr, parts: &Parts) -> Self {
        let (env, network) = (parts.env.clone(), parts.network.clone());
        let (candidates, waiting, relay, has_failed) = Default::default();
        Self { env, network, address, candidates, waiting, relay, has_failed }
    }

    pub fn set_candidates(&self, peers: Vec<SocketAddr>) {
        let candidates = self.candidates.clone();
        self.env.liveness().spawn(async move { *candidates.lock() = peers });
    }

    pub fn on_news(&self, from: SocketAddr, id: u64, news: News) {
        if let Some(waiting) = self.waiting.lock().get(&id) {
            let _ = waiting.try_send((from, news));
        }
    }

    /// The peers to ask in turn, from the one that is relaying, or from the next if that has failed.
    fn peers(&self) -> Vec<SocketAddr> {
        let (mut peers, relay) = (self.candidates.lock().clone(), *self.relay.read());
        if let Some(index) = peers.iter().position(|&peer| Some(peer) == relay) {
            peers.rotate_left(index + usize::from(self.has_failed.swap(false, SeqCst)));
        }
        peers
    }
}

#[async_trait]
impl Relay for Client {
    async fn call_for_lease(&self, request: Request) -> Option<Reply> {
        let (env, id) = (&self.env, self.env.random());
        let ask = Bytes::from(Datagram::Ask { from: self.address, id, request }.encode());
        debug_assert!(ask.len() <= MAX_DATAGRAM_BYTES, "a lease fits a datagram");
        let (sender, mut news) = mpsc::channel(2 * CANDIDATES);
        self.waiting.lock().insert(id, sender);
        let _asked = Asked(&self.waiting, id);
        let probe = Bytes::from(Datagram::Probe { from: self.address, id }.encode());
        let give_up_at = env.now() + LEASE_CALL_TIMEOUT;
        // Whether each peer that has been asked may still answer.
        let mut asked = BTreeMap::new();
        let mut peers = self.peers().into_iter();
        loop {
            // A peer that has just lost the bucket is still willing, so none is waited for alone.
            let mut latest = peers.next();
            let mut until = match latest {
                Some(peer) => {
                    self.network.send_liveness(peer, probe.clone());
                    env.now() + RELAY_TAKES_WITHIN
                }
                None if env.now() < give_up_at && asked.values().any(|&may| may) => give_up_at,
                None => return None,
            };
            while let Ok(Some((from, news))) = env.timeout_at(until, news.recv()).await {
                match news {
                    // This may be a peer that was passed over for its silence.
                    News::Willing if !asked.contains_key(&from) => {
                        asked.insert(from, true);
                        (latest, until) = (Some(from), env.now() + ASK_NEXT_RELAY_AFTER);
                        self.network.send_liveness(from, ask.clone());
                    }
                    News::Willing => {}
                    News::Declined => {
                        asked.insert(from, false);
                        if latest.is_none_or(|peer| peer == from) {
                            break;
                        }
                    }
                    News::Answered(reply) => {
                        if *self.relay.read() != Some(from) {
                            *self.relay.write() = Some(from);
                        }
                        return Some(reply);
                    }
                }
            }
        }
    }

    async fn call(&self, request: Request) -> Reply {
        let Some(peer) = *self.relay.read() else {
            return StoreError::Unreachable("no peer relays this host's calls".into()).into();
        };
        let timeout = match &request {
            // A lease that is created any later has run out, and its holder has asked for another.
            Request::Put { key, condition: Condition::Absent, .. } if key.starts_with(PREFIX) => {
                TERM
            }
            _ => RELAYED_CALL_TIMEOUT,
        };
        let (network, deadline) = (self.network.clone(), self.env.now() + timeout);
        // A connection is driven by the thread that opens it, and this may be the liveness thread.
        let answer = self.env.run(async move {
            let call = Call(request).encode().into();
            let answer = network.call(peer, Service::Bucket, call, deadline).await?;
            Answer::decode(&answer).map_err(|_| CallError::Unanswered)
        });
        let why = |error| format!("its relay {peer} failed: {error}");
        match answer.await {
            Ok(Answer(reply)) => reply,
            Err(error @ CallError::NotDelivered) => {
                self.has_failed.fetch_or(*self.relay.read() == Some(peer), SeqCst);
                StoreError::Unreachable(why(error)).into()
            }
            Err(error @ CallError::Unanswered) => StoreError::Unknown(why(error)).into(),
        }
    }
}
