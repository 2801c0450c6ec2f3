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
    BEAR_WITH_SLOW_PEER_FOR, CONNECT_TIMEOUT, DIAL_AHEAD_PAUSE, FAIL_FAST_PERIOD,
    HANDSHAKE_TIMEOUT, PING_AFTER_SILENCE, PONG_DUE_AFTER, REQUEST_ACK_TIMEOUT_MS,
};
use roost_types::Runtime;
use tokio::sync::Notify;

use crate::costs;
use crate::cpu::{charge, spend};
use crate::executor::ProcessId;
use crate::network::Port;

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

/// Why an attempt to reach a peer failed.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Failure {
    Refused,
    TimedOut,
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
    late_handshakes: u32,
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
            let pong_due = match self.check(to, requested) {
                Ok(()) => return true,
                Err(pinged_at) => pinged_at.map(|at| at + PONG_DUE_AFTER),
            };
            if let Some(at) = pong_due.filter(|at| self.world.now() < *at) {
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
        let began = self.world.now();
        let patience = if self.is_acknowledged(to) {
            BEAR_WITH_SLOW_PEER_FOR
        } else {
            Duration::from_millis(REQUEST_ACK_TIMEOUT_MS.into())
        };
        let may_work = self.peer(to, |peer| {
            peer.connected_to.is_some() && peer.pinged_at.is_some_and(|it| began - it < patience)
        });
        let outcome = if may_work { self.await_pong(to).await } else { self.make_new(to).await };
        self.peer(to, |peer| {
            peer.is_dialling = false;
            match outcome {
                Ok(None) => {}
                Ok(connected_to) => {
                    (peer.connected_to, peer.fail_fast_until) = (connected_to, Duration::ZERO);
                    peer.late_handshakes = 0;
                }
                Err(failure) => self.fail(peer, began, failure),
            }
            peer.changed.notify_waiters();
        });
        if let Ok(Some(_)) = outcome {
            self.heard(to);
        }
    }

    fn fail(&self, peer: &mut Peer, began: Duration, failure: Failure) {
        peer.failed_dial = peer.failed_dial.max(Some(began));
        if failure == Failure::TimedOut {
            peer.fail_fast_until = self.world.now() + FAIL_FAST_PERIOD;
        }
        peer.changed.notify_waiters();
    }

    /// The peer's kernel acknowledges a ping however busy the peer is.
    fn is_acknowledged(&self, to: SocketAddr) -> bool {
        self.is_open(to) && self.world.withheld_for(to).is_zero()
    }

    /// Gives the old connection the time of a dial. It is None if that has ended meanwhile.
    async fn await_pong(&self, to: SocketAddr) -> Result<Option<ProcessId>, Failure> {
        let (executor, changed) = (&self.world.executor, self.peer(to, |it| it.changed.clone()));
        if self.is_acknowledged(to) {
            self.process.spawn(Box::pin(self.clone().ping(to)));
        }
        let is_late = !self.is_open(to) || self.world.withheld_for(to) > CONNECT_TIMEOUT;
        let limit = if is_late { CONNECT_TIMEOUT } else { HANDSHAKE_TIMEOUT };
        executor.within(limit, changed.notified()).await.ok_or(Failure::TimedOut)?;
        Ok(self.peer(to, |peer| peer.connected_to))
    }

    async fn make_new(&self, to: SocketAddr) -> Result<Option<ProcessId>, Failure> {
        let world = &self.world;
        world.oracle().count("dials");
        spend(costs::DIAL).await;
        if !self.is_open(to) || world.withheld_for(to) > CONNECT_TIMEOUT {
            world.executor.sleep(CONNECT_TIMEOUT).await;
            return Err(Failure::TimedOut);
        }
        world.listener(to).and_then(|host| host.node()).ok_or(Failure::Refused)?;
        let mut handshake = std::pin::pin!(async {
            spend(costs::HANDSHAKE / 2).await;
            self.round_trip(to, costs::DIAL + costs::HANDSHAKE).await?;
            spend(costs::HANDSHAKE / 2).await;
            self.round_trip(to, Duration::ZERO).await
        });
        let late = self.peer(to, |peer| peer.late_handshakes);
        let most = 1 + BEAR_WITH_SLOW_PEER_FOR.div_duration_f64(HANDSHAKE_TIMEOUT) as u32;
        for _ in 0..2_u32.saturating_pow(late).min(most) {
            let began = world.now();
            match world.executor.within(HANDSHAKE_TIMEOUT, &mut handshake).await {
                Some(answerer) => return answerer.map(Some).ok_or(Failure::Refused),
                None => self.peer(to, |peer| self.fail(peer, began, Failure::TimedOut)),
            }
        }
        self.peer(to, |peer| peer.late_handshakes += 1);
        Err(Failure::TimedOut)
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
