//! A host's connections to its peers, kept as `roost-peer` keeps them.
//!
//! A fleet with [`crate::Hardware`] has these, since pings and handshakes are much of what a broken
//! network costs. Any other draws for each call whether it finds a connection.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use roost_node::Node;
use roost_peer::{
    ACK_DELAY, BEAR_WITH_SLOW_PEER_FOR, CONNECT_TIMEOUT, DIAL_AHEAD_PAUSE, FAIL_FAST_PERIOD,
    HANDSHAKE_TIMEOUT, PING_AFTER_SILENCE, REDIAL_AFTER,
};
use roost_types::Runtime;
use tokio::sync::Notify;

use crate::costs;
use crate::cpu::{charge, spend};
use crate::executor::ProcessId;
use crate::network::Port;
use crate::world::Host;

/// How often a host looks over its connections.
const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(1);

/// What an exchange is for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    /// A client's request, which fails at once if a dial has just timed out.
    Forward,
    /// A call, which always waits for a dial.
    Call,
}

/// One host's state for each peer. Its times are true times.
pub type Peers = Mutex<BTreeMap<SocketAddr, Peer>>;

#[derive(Default)]
pub struct Peer {
    /// The process at the other end, while there is a connection.
    connected_to: Option<ProcessId>,
    /// Since when something has been asked, and nothing heard.
    silent_since: Option<Duration>,
    last_heard: Duration,
    pinged_at: Option<Duration>,
    is_dialling: bool,
    /// When the last dial that failed had begun.
    failed_dial: Option<Duration>,
    fail_fast_until: Duration,
    changed: Arc<Notify>,
}

impl Port {
    fn peer<T>(&self, to: SocketAddr, change: impl FnOnce(&mut Peer) -> T) -> T {
        change(self.peers.lock().entry(to).or_default())
    }

    pub(crate) fn asked(&self, to: SocketAddr) {
        self.peer(to, |peer| _ = peer.silent_since.get_or_insert(self.world.now()));
    }

    pub(crate) fn heard(&self, to: SocketAddr) {
        self.peer(to, |peer| {
            (peer.silent_since, peer.pinged_at, peer.last_heard) = (None, None, self.world.now());
            peer.changed.notify_waiters();
        });
    }

    /// The connection that was there at `since` has ended, unless the peer has been heard since.
    pub(crate) fn broke(&self, to: SocketAddr, since: Duration) {
        self.peer(to, |peer| {
            if peer.last_heard <= since {
                (peer.connected_to, peer.pinged_at) = (None, None);
                peer.changed.notify_waiters();
            }
        });
    }

    /// Waits for a connection whose peer seems to be alive. False if none can be had.
    pub(crate) async fn connect(&self, to: SocketAddr, purpose: Purpose) -> bool {
        let requested = self.world.now();
        loop {
            let changed = self.peer(to, |peer| peer.changed.clone());
            let changed = changed.notified();
            let redial_at = match self.check(to, requested) {
                Ok(()) => return true,
                Err(pinged_at) => pinged_at.map(|at| at + REDIAL_AFTER),
            };
            if let Some(at) = redial_at.filter(|at| self.world.now() < *at) {
                self.world.executor.within(at - self.world.now(), changed).await;
                continue;
            }
            let (failed_dial, fail_fast_until) =
                self.peer(to, |peer| (peer.failed_dial, peer.fail_fast_until));
            if failed_dial.is_some_and(|began| began >= requested) {
                return false;
            }
            self.start_dial(to);
            if purpose == Purpose::Forward && self.world.now() < fail_fast_until {
                return false;
            }
            changed.await;
        }
    }

    /// Whether the connection may be used. If not, says when its peer was pinged, if there is one.
    fn check(&self, to: SocketAddr, requested: Duration) -> Result<(), Option<Duration>> {
        let listener = self.world.listener(to).map(|host| host.process.id());
        self.peer(to, |peer| {
            // A process that ends resets its connections, if its packets get through.
            if peer.connected_to != listener && self.is_open(to) {
                peer.connected_to = None;
            }
            peer.connected_to.ok_or(None)?;
            let is_trusted = peer.silent_since.is_none_or(|it| requested < it + PING_AFTER_SILENCE);
            if is_trusted || peer.last_heard >= requested {
                return Ok(());
            }
            Err(Some(*peer.pinged_at.get_or_insert_with(|| {
                self.process.spawn(Box::pin(self.clone().ping(to)));
                self.world.now()
            })))
        })
    }

    async fn ping(self, to: SocketAddr) {
        let sent = self.world.now();
        charge(costs::PEER_EXCHANGE);
        match self.round_trip(to, costs::PEER_EXCHANGE).await {
            Some(_) => self.heard(to),
            None => self.broke(to, sent),
        }
    }

    /// Has the serving threads at `to` spend `cost`, even if nobody waits. Says who answered.
    async fn round_trip(&self, to: SocketAddr, cost: Duration) -> Option<ProcessId> {
        let (world, from) = (self.world.clone(), self.address);
        let (sender, answer) = tokio::sync::oneshot::channel();
        self.world.spawn(async move {
            if world.carry(from, to).await
                && let Some(host) = world.listener(to)
                && host.process.run(spend(cost)).await.is_some()
                && world.carry(to, from).await
            {
                let _ = sender.send(host.process.id());
            }
        });
        answer.await.ok()
    }

    fn start_dial(&self, to: SocketAddr) -> bool {
        let is_new = !self.peer(to, |peer| std::mem::replace(&mut peer.is_dialling, true));
        if is_new {
            self.process.spawn(Box::pin(self.clone().dial(to)));
        }
        is_new
    }

    async fn dial(self, to: SocketAddr) {
        let (world, began) = (&self.world, self.world.now());
        // The peer's kernel acknowledges a ping however busy the peer is.
        let is_only_slow = self.is_open(to)
            && self.peer(to, |peer| {
                let is_recent = |pinged| began - pinged < BEAR_WITH_SLOW_PEER_FOR;
                peer.connected_to.is_some() && peer.pinged_at.is_some_and(is_recent)
            });
        if !is_only_slow {
            if self.peer(to, |peer| peer.connected_to.is_some()) && !self.is_open(to) {
                world.executor.sleep(ACK_DELAY).await;
            }
            world.oracle().count("dials");
            spend(costs::DIAL).await;
        }
        let is_listening = |host: Arc<Host>| host.node().is_some();
        let handshake = async {
            spend(costs::HANDSHAKE / 2).await;
            self.round_trip(to, costs::DIAL + costs::HANDSHAKE).await?;
            spend(costs::HANDSHAKE / 2).await;
            self.round_trip(to, Duration::ZERO).await
        };
        let (connected_to, has_timed_out) = if is_only_slow {
            let changed = self.peer(to, |peer| peer.changed.clone());
            self.process.spawn(Box::pin(self.clone().ping(to)));
            let outcome = world.executor.within(HANDSHAKE_TIMEOUT, changed.notified()).await;
            (outcome.and_then(|()| self.peer(to, |peer| peer.connected_to)), outcome.is_none())
        } else if !self.is_open(to) {
            world.executor.sleep(CONNECT_TIMEOUT).await;
            (None, true)
        } else if world.listener(to).is_some_and(is_listening) {
            let outcome = world.executor.within(HANDSHAKE_TIMEOUT, handshake).await;
            (outcome.flatten(), outcome.is_none())
        } else {
            (None, false)
        };
        self.peer(to, |peer| {
            peer.is_dialling = false;
            if connected_to.is_some() {
                (peer.connected_to, peer.fail_fast_until) = (connected_to, Duration::ZERO);
            } else {
                peer.failed_dial = Some(began);
            }
            if has_timed_out {
                peer.fail_fast_until = world.now() + FAIL_FAST_PERIOD;
            }
            peer.changed.notify_waiters();
        });
        if connected_to.is_some() {
            self.heard(to);
        }
    }

    /// Dials the live peers that have no connection, one at a time.
    pub(crate) async fn maintain(self, node: Node) {
        let executor = &self.world.executor;
        let is_unconnected = |to| self.peer(to, |peer| peer.connected_to.is_none());
        loop {
            let mut peers = node.peers();
            peers.retain(|to| is_unconnected(*to));
            peers.sort_by_cached_key(|_| self.world.chance.number());
            let dial_in_turn = async {
                for to in peers {
                    let changed = self.peer(to, |peer| peer.changed.clone());
                    let changed = changed.notified();
                    if is_unconnected(to) && self.start_dial(to) {
                        changed.await;
                    }
                    executor.sleep(DIAL_AHEAD_PAUSE).await;
                }
                std::future::pending::<()>().await;
            };
            executor.within(MAINTENANCE_INTERVAL, dial_in_turn).await;
        }
    }
}
