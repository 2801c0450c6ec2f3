//! Decides whether a peer that does not answer is dead, slow or cut off.
//!
//! A suspicion takes nothing from the peer: it only starts a watch on the peer's lease. The watch
//! ends a lease that has been silent for a term, and a failover begins there. A lease that is still
//! renewed means that the peer is cut off, so calls go through a relay. No host takes a lease that is
//! being renewed: its holder resigns if it should (see `standing`).
//!
//! In a large fleet every host misses the same peer at the same moment. So only a few hosts watch
//! each lease, and the others ask them to and hear of its end by gossip.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use roost_fence::Fence;
use roost_fence::lease::Lease;
use roost_fence::watch::{Verdict, Watch};
use roost_gossip::{Gossip, Status};
use roost_types::tuning::LEASE_TERM;
use roost_types::{Env, Incarnation, IncarnationId, Instant};
use tokio::sync::Notify;

use super::membership::Membership;
use crate::calls::{Answer, Call, Peers, Route, RouteError};
use crate::rate_limit::RateLimit;
use crate::tuning::liveness::*;
use crate::tuning::routing::PING_TIMEOUT;

pub(crate) struct FailureDetector {
    env: Env,
    fence: Fence,
    lease: Lease,
    gossip: Gossip,
    membership: Arc<Membership>,
    peers: Peers,
    suspicions: Mutex<BTreeMap<IncarnationId, Suspicion>>,
    /// How many leases this host is watching.
    watches: AtomicUsize,
    new_verdict: Notify,
    crash_checks: RateLimit,
    watch_requests: RateLimit,
}

struct Suspicion {
    verdict: Verdict,
    watch_until: Instant,
    /// Since when no call has got through to the peer.
    unreachable_since: Option<Instant>,
}

/// What the rest of the host tells the detector, and asks of it.
impl FailureDetector {
    pub fn new(
        env: Env,
        fence: Fence,
        lease: Lease,
        gossip: Gossip,
        membership: Arc<Membership>,
        peers: Peers,
    ) -> Arc<Self> {
        Arc::new(Self {
            env,
            fence,
            lease,
            gossip,
            membership,
            peers,
            suspicions: Mutex::default(),
            watches: AtomicUsize::new(0),
            new_verdict: Notify::new(),
            crash_checks: CRASH_CHECKS.into(),
            watch_requests: WATCH_REQUESTS.into(),
        })
    }

    fn me(&self) -> IncarnationId {
        self.lease.incarnation().id
    }

    /// Starts or prolongs a watch on the lease of `peer`.
    pub fn suspect(self: &Arc<Self>, peer: IncarnationId) {
        if peer == self.me() || self.gossip.has_ended(peer) {
            return;
        }
        let watch_until = self.env.now() + WATCH_FOR;
        let mut suspicions = self.suspicions.lock();
        if let Some(suspicion) = suspicions.get_mut(&peer) {
            suspicion.watch_until = suspicion.watch_until.max(watch_until);
        } else if suspicions.len() < MAX_SUSPICIONS {
            let suspicion =
                Suspicion { verdict: Verdict::Unknown, watch_until, unreachable_since: None };
            suspicions.insert(peer, suspicion);
            drop(suspicions);
            self.env.spawn(self.clone().watch(peer));
        }
    }

    /// Notes that a call could not be got to `peer`.
    pub fn failed_to_reach(self: &Arc<Self>, peer: IncarnationId) {
        self.suspect(peer);
        if let Some(suspicion) = self.suspicions.lock().get_mut(&peer)
            && suspicion.unreachable_since.is_none()
        {
            suspicion.unreachable_since = Some(self.env.now());
            self.env.spawn(self.clone().check_for_crash(peer));
        }
    }

    /// Notes that `peer` answered.
    pub fn reached(&self, peer: IncarnationId) {
        if let Some(suspicion) = self.suspicions.lock().get_mut(&peer) {
            suspicion.unreachable_since = None;
        }
    }

    /// What the watch on the lease of `peer` has seen, if there is one.
    pub fn verdict(&self, peer: IncarnationId) -> Verdict {
        self.suspicions.lock().get(&peer).map_or(Verdict::Unknown, |suspicion| suspicion.verdict)
    }

    /// Whether `peer` has missed a renewal. What is sent to it now would probably go unanswered.
    pub fn is_silent(&self, peer: IncarnationId) -> bool {
        self.verdict(peer) == Verdict::Silent
    }

    /// Waits a moment, or until some watch has a new verdict.
    pub async fn await_verdict(&self) {
        let _ = self.env.timeout(GOSSIP_POLL, self.new_verdict.notified()).await;
    }

    /// Makes a call on another host, and waits for the answer for as long as its lease lasts.
    pub async fn call(
        self: &Arc<Self>,
        peer: &Incarnation,
        call: Call,
        deadline: Instant,
    ) -> Result<Answer, RouteError> {
        self.unless_ended(peer.id, self.peers.call(Route::to(peer), call, deadline)).await
    }

    /// Waits for `answer` from `peer` for as long as its lease lasts, suspecting it if it is slow.
    pub async fn unless_ended<T>(
        self: &Arc<Self>,
        peer: IncarnationId,
        answer: impl Future<Output = Result<T, RouteError>>,
    ) -> Result<T, RouteError> {
        let ended = async {
            let mut suspect_at = self.env.now();
            let status = || self.gossip.member(peer).map(|member| member.status);
            let mut gossip_suspects = false;
            loop {
                if gossip_suspects || self.is_silent(peer) {
                    self.await_verdict().await;
                } else {
                    self.env.sleep(SUSPECT_AFTER).await;
                }
                // Most hosts of a large fleet watch no lease, and have only gossip to go by.
                gossip_suspects = status() != Some(Status::Alive);
                match status() {
                    _ if self.gossip.has_ended(peer) => break,
                    Some(Status::Alive) if self.env.now() < suspect_at => continue,
                    Some(Status::Dead) => self.failed_to_reach(peer),
                    _ => self.suspect(peer),
                }
                suspect_at = self.env.now() + SUSPECT_AGAIN_EVERY;
            }
            if self.gossip.member(peer).is_some_and(|member| member.summary.draining) {
                self.env.sleep(LAST_ANSWERS).await;
            }
        };
        tokio::select! {
            biased;
            outcome = answer => outcome,
            () = ended => Err(RouteError::Unanswered),
        }
    }
}

/// Watching leases.
impl FailureDetector {
    /// Reads the lease of `peer` a few times in quick succession. If the peer has only crashed, its
    /// crash monitor is ending the lease just now, and a watch reads too seldom to see that at
    /// once.
    async fn check_for_crash(self: Arc<Self>, peer: IncarnationId) {
        for pause_ms in CRASH_CHECK_PAUSES_MS {
            self.env.sleep(Duration::from_millis(pause_ms)).await;
            let is_unreachable =
                self.suspicions.lock().get(&peer).is_some_and(|it| it.unreachable_since.is_some());
            if !is_unreachable || !self.crash_checks.spend(self.env.now()) {
                return;
            }
            if self.membership.confirm_ended(peer).await == Ok(true) {
                return self.new_verdict.notify_waiters();
            }
        }
    }

    /// Watches the lease of `peer` until it has ended or the suspicion has passed.
    async fn watch(self: Arc<Self>, peer: IncarnationId) {
        if !self.await_watch_permit(peer).await {
            return;
        }
        let listed = self.membership.listing().get(&peer).cloned();
        let mut watch = Watch::new(self.fence.clone(), self.lease.clone(), peer).after(listed);
        loop {
            let verdict = watch.step().await;
            if verdict == Verdict::Ended {
                self.gossip.announce_ended(peer);
            }
            if !self.record_verdict(peer, verdict) {
                break;
            }
            self.new_verdict.notify_waiters();
        }
        let watches = self.watches.fetch_sub(1, Relaxed);
        assert!(watches > 0, "a watch ended that was never counted");
        self.new_verdict.notify_waiters();
    }

    /// Waits until this host may watch one more lease, and counts the watch. Returns false if the
    /// suspicion passes first.
    async fn await_watch_permit(&self, peer: IncarnationId) -> bool {
        let back_up_at = self.env.now() + BACKUP_WATCH_AFTER;
        let (least, most) = HOST_WATCHES.into_inner();
        let mut has_asked_watchers = false;
        loop {
            // The limit is worked out afresh, since a host that has just started knows few others.
            let hosts = self.membership.fleet_size();
            let is_sampled = (self.me().0 ^ peer.0) % (hosts as u64) < SMALL_FLEET as u64;
            let limit = if is_sampled || self.membership.is_watcher_of(peer) {
                (FLEET_WATCHES / hosts).clamp(least, most)
            } else if self.env.now() >= back_up_at {
                least / 2
            } else {
                0
            };
            let one_more = |watches| (watches < limit).then_some(watches + 1);
            if self.watches.fetch_update(Relaxed, Relaxed, one_more).is_ok() {
                return true;
            }
            has_asked_watchers = has_asked_watchers || self.ask_watchers(peer);
            self.env.sleep(WATCH_QUEUE_POLL).await;
            if !self.record_verdict(peer, Verdict::Unknown) {
                return false;
            }
        }
    }

    /// Asks the watchers of `peer` to begin, since gossip would take seconds to tell them. Returns
    /// whether they were asked.
    fn ask_watchers(&self, peer: IncarnationId) -> bool {
        // The watchers of a peer that gossip has not met have seen the same listing as this host.
        if self.membership.is_unmet(peer) || !self.watch_requests.spend(self.env.now()) {
            return false;
        }
        for watcher in self.membership.watchers_of(peer).filter(|it| it.id != self.me()) {
            let (peers, deadline) = (self.peers.clone(), self.env.now() + PING_TIMEOUT);
            self.env.spawn(async move {
                drop(peers.call(Route::to(&watcher), Call::Watch(peer), deadline).await);
            });
        }
        true
    }

    /// Returns whether `peer` is still suspected.
    fn record_verdict(&self, peer: IncarnationId, verdict: Verdict) -> bool {
        let now = self.env.now();
        let has_ended = self.gossip.has_ended(peer);
        let mut suspicions = self.suspicions.lock();
        let Some(suspicion) = suspicions.get_mut(&peer) else { return false };
        suspicion.verdict = verdict;
        let grace = if verdict == Verdict::Renewing { Duration::ZERO } else { 2 * LEASE_TERM };
        if has_ended || verdict == Verdict::Ended || now > suspicion.watch_until + grace {
            suspicions.remove(&peer);
            return false;
        }
        true
    }
}
