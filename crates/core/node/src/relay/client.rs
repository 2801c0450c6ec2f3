//! Finds a peer that reaches the bucket, and sends it this host's calls.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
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
use super::search::Search;
use crate::host::Parts;
use crate::rate_limit::RateLimit;
use crate::tuning::liveness::{
    ASK_NEXT_RELAY_AFTER, RELAY_TAKES_WITHIN, RELAYED_CALL_TIMEOUT, WIDE_RELAY_PROBES,
};

type Waiting = Mutex<BTreeMap<u64, mpsc::Sender<(SocketAddr, News)>>>;

pub(super) struct Client {
    env: Env,
    network: Arc<dyn Network>,
    address: SocketAddr,
    /// Only the liveness thread takes this lock and the next two.
    peers: Arc<Mutex<Peers>>,
    wide_probes: RateLimit,
    /// The calls on the lease that are under way, by id.
    waiting: Waiting,
    /// The peer that last answered one. The liveness thread writes only a change.
    relay: RwLock<Option<SocketAddr>>,
    /// Whether a call has failed to reach that peer, though its datagrams may get through.
    has_failed: AtomicBool,
}

/// Whom a host may ask to relay.
#[derive(Default)]
struct Peers {
    /// Its candidates to witness, best first.
    candidates: Vec<SocketAddr>,
    /// All other hosts.
    others: Vec<SocketAddr>,
    /// The way that a watcher of its lease has last offered, until that has been tried.
    offered: Option<SocketAddr>,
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
        let (peers, waiting, relay, has_failed) = Default::default();
        let wide_probes = WIDE_RELAY_PROBES.into();
        Self { env, network, address, peers, wide_probes, waiting, relay, has_failed }
    }

    pub fn set_peers(&self, candidates: Vec<SocketAddr>, others: Vec<SocketAddr>) {
        let peers = self.peers.clone();
        self.env.liveness().spawn(async move {
            let mut peers = peers.lock();
            (peers.candidates, peers.others) = (candidates, others);
        });
    }

    /// The peer that last made a call on this host's lease.
    pub fn relay(&self) -> Option<SocketAddr> {
        *self.relay.read()
    }

    pub fn on_offer(&self, relay: SocketAddr) {
        self.peers.lock().offered = Some(relay).filter(|&it| it != self.address);
    }

    pub fn on_news(&self, from: SocketAddr, id: u64, news: News) {
        if let Some(waiting) = self.waiting.lock().get(&id) {
            let _ = waiting.try_send((from, news));
        }
    }

    /// Goes through the candidates from the one that is relaying, or from the next if that has failed,
    /// and then through the other peers from a random one. A way that has been offered comes second.
    fn search(&self) -> Search {
        let (mut known, relay) = (self.peers.lock(), self.relay());
        let is_no_candidate = |peer: &SocketAddr| !known.candidates.contains(peer);
        let mut peers = VecDeque::from_iter(relay.filter(is_no_candidate));
        peers.extend(&known.candidates);
        if let Some(index) = peers.iter().position(|&peer| Some(peer) == relay) {
            peers.rotate_left(index + usize::from(self.has_failed.swap(false, SeqCst)));
        }
        if !known.others.is_empty() {
            let start = self.env.random() as usize % known.others.len();
            let others = known.others[start..].iter().chain(&known.others[..start]);
            peers.extend(others.filter(|&&peer| Some(peer) != relay));
        }
        if let Some(offered) = known.offered.take().filter(|it| peers.front() != Some(it)) {
            peers.retain(|&peer| peer != offered);
            peers.insert(peers.len().min(1), offered);
        }
        Search::new(peers)
    }
}

#[async_trait]
impl Relay for Client {
    async fn call_for_lease(&self, request: Request, has_lost_its_way: bool) -> Option<Reply> {
        let (env, id) = (&self.env, self.env.random());
        let ask = Bytes::from(Datagram::Ask { from: self.address, id, request }.encode());
        debug_assert!(ask.len() <= MAX_DATAGRAM_BYTES, "a lease fits a datagram");
        let (sender, mut news) = mpsc::channel(WIDE_RELAY_PROBES.burst as usize);
        self.waiting.lock().insert(id, sender);
        let _asked = Asked(&self.waiting, id);
        let probe = Bytes::from(Datagram::Probe { from: self.address, id }.encode());
        let give_up_at = env.now() + LEASE_CALL_TIMEOUT;
        // Whether each peer that has been asked, or has declined, may still answer.
        let (mut asked, mut search) = (BTreeMap::new(), self.search());
        // The first peer that is slow is asked once nobody else is left.
        let mut last_resort = None;
        loop {
            // A peer that has just lost the bucket is still willing, so none is waited for alone.
            let wave = search.next_wave(|| self.wide_probes.spend(env.now()));
            if let Some(peer) = last_resort.take_if(|_| wave.is_empty() && has_lost_its_way) {
                asked.insert(peer, true);
                self.network.send_liveness(peer, ask.clone());
            }
            let mut until = match wave.is_empty() {
                false => env.now() + RELAY_TAKES_WITHIN,
                true if env.now() < give_up_at && asked.values().any(|&may| may) => give_up_at,
                true => return None,
            };
            wave.iter().for_each(|&peer| self.network.send_liveness(peer, probe.clone()));
            let (mut awaited, mut has_asked) = (BTreeSet::from_iter(wave), false);
            while let Ok(Some((from, news))) = env.timeout_at(until, news.recv()).await {
                match news {
                    News::Willing if asked.contains_key(&from) => {}
                    News::Willing if has_asked => search.keep_in_reserve(from),
                    // This may be a peer that was passed over for its silence.
                    News::Willing => {
                        asked.insert(from, true);
                        (awaited, has_asked) = ([from].into(), true);
                        until = env.now() + ASK_NEXT_RELAY_AFTER;
                        self.network.send_liveness(from, ask.clone());
                    }
                    News::Declined | News::Slow => {
                        last_resort = last_resort.or(matches!(news, News::Slow).then_some(from));
                        asked.insert(from, false);
                        awaited.remove(&from);
                        if awaited.is_empty() {
                            break;
                        }
                    }
                    News::Answered(reply) => {
                        if self.relay() != Some(from) {
                            *self.relay.write() = Some(from);
                        }
                        return Some(reply);
                    }
                }
            }
            if !has_asked && !awaited.is_empty() {
                search.on_silence();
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
