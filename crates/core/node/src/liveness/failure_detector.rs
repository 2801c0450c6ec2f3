//! Finds out whether a peer that does not answer is dead, or only slow or cut off.
//!
//! A suspicion takes nothing from the peer, and a failover does not wait for one: the peer's
//! witnesses end its lease when its heartbeats stop. A suspicion covers the rest. The peer may have
//! died with all its witnesses, or may have ended its own lease beyond a partition.
//!
//! In a large fleet every host misses the same peer at the same moment. So a host does not read the
//! lease itself. It asks the same few observers as everyone else, and they report what they know.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use roost_fence::watch::Verdict;
use roost_gossip::{Gossip, Status};
use roost_types::{Env, Incarnation, IncarnationId, Instant};
use tokio::sync::Notify;

use super::heartbeats::{Duty, Heartbeats};
use super::membership::Membership;
use crate::calls::{Answer, Call, Peers, Route, RouteError};
use crate::rate_limit::RateLimit;
use crate::tuning::liveness::*;

pub(crate) struct FailureDetector {
    env: Env,
    gossip: Gossip,
    membership: Arc<Membership>,
    heartbeats: Arc<Heartbeats>,
    peers: Peers,
    suspicions: Mutex<BTreeMap<IncarnationId, Suspicion>>,
    crash_checks: RateLimit,
    questions: RateLimit,
}

struct Suspicion {
    verdict: Verdict,
    watch_until: Instant,
    /// Whether the observers have been asked, and none has reported since.
    is_unanswered: bool,
    /// Since when no call has got through to the peer.
    unreachable_since: Option<Instant>,
    /// Wakes those that wait for this peer, and no others. After a wipe a host holds hundreds of
    /// calls for as many peers, and news of some peer comes all the time.
    news: Arc<Notify>,
}

/// What the rest of the host tells the detector, and asks of it.
impl FailureDetector {
    pub fn new(
        env: Env,
        gossip: Gossip,
        membership: Arc<Membership>,
        heartbeats: Arc<Heartbeats>,
        peers: Peers,
    ) -> Arc<Self> {
        Arc::new(Self {
            env,
            gossip,
            membership,
            heartbeats,
            peers,
            suspicions: Mutex::default(),
            crash_checks: CRASH_CHECKS.into(),
            questions: QUESTIONS.into(),
        })
    }

    fn me(&self) -> IncarnationId {
        self.heartbeats.me().id
    }

    /// The peers that would end this host's lease. They are its witnesses, or are about to be.
    pub fn own_observers(&self) -> Vec<Incarnation> {
        self.membership.observers_of(self.membership.me)
    }

    /// Has the lease of `peer` observed, or observed for longer.
    pub fn suspect(self: &Arc<Self>, peer: IncarnationId) {
        if peer == self.me() || self.gossip.has_ended(peer) {
            return;
        }
        let watch_until = self.env.now() + SUSPECT_FOR;
        let mut suspicions = self.suspicions.lock();
        if let Some(suspicion) = suspicions.get_mut(&peer) {
            suspicion.watch_until = suspicion.watch_until.max(watch_until);
        } else if suspicions.len() < MAX_SUSPICIONS {
            let suspicion = Suspicion {
                verdict: Verdict::Unknown,
                watch_until,
                is_unanswered: false,
                unreachable_since: None,
                news: Arc::default(),
            };
            suspicions.insert(peer, suspicion);
            drop(suspicions);
            self.env.spawn(self.clone().follow_suspicion(peer));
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

    /// What the observers of `peer` have reported, if it is suspected.
    pub fn verdict(&self, peer: IncarnationId) -> Verdict {
        self.suspicions.lock().get(&peer).map_or(Verdict::Unknown, |suspicion| suspicion.verdict)
    }

    /// Whether `peer` has fallen silent. What is sent to it now would probably go unanswered.
    pub fn is_silent(&self, peer: IncarnationId) -> bool {
        self.verdict(peer) == Verdict::Silent
    }

    /// Waits a moment, or until there is news of `peer`, if it is suspected. The moment is longer
    /// while many peers are, because as many calls then wait, and their polling would take the CPU.
    /// So it is while this host lags.
    pub async fn await_news(&self, peer: IncarnationId) {
        let (news, suspected) = {
            let suspicions = self.suspicions.lock();
            (suspicions.get(&peer).map(|it| it.news.clone()), suspicions.len() as u32)
        };
        let moment = (POLL_PER_SUSPICION * suspected).clamp(GOSSIP_POLL, LONGEST_POLL);
        let moment = moment * self.env.stretch();
        let _ = self.env.timeout(moment, news.unwrap_or_default().notified()).await;
    }

    /// Wakes those that wait for news of `peer`.
    pub fn announce_news(&self, peer: IncarnationId) {
        self.suspicions.lock().get(&peer).inspect(|it| it.news.notify_waiters());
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
                    self.await_news(peer).await;
                } else {
                    self.env.sleep(SUSPECT_AFTER * self.env.stretch()).await;
                }
                // Reports are rationed, so after a mass failure gossip may be first with the news.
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

/// Asking the observers.
impl FailureDetector {
    /// Reads the lease of `peer` a few times in quick succession. If the peer has only crashed, its
    /// crash monitor is ending the lease just now, and observers read too seldom to see that
    /// at once.
    async fn check_for_crash(self: Arc<Self>, peer: IncarnationId) {
        for pause_ms in CRASH_CHECK_PAUSES_MS {
            self.env.sleep(Duration::from_millis(pause_ms)).await;
            let is_unreachable =
                self.suspicions.lock().get(&peer).is_some_and(|it| it.unreachable_since.is_some());
            if !is_unreachable || !self.crash_checks.spend(self.env.now()) {
                return;
            }
            if self.membership.confirm_ended(peer).await == Ok(true) {
                return self.announce_news(peer);
            }
        }
    }

    /// Asks the observers of `peer` again and again, until the suspicion has passed.
    async fn follow_suspicion(self: Arc<Self>, peer: IncarnationId) {
        while let Some(is_unanswered) = self.keep_suspicion(peer) {
            // The answer may be waiting for this host, whose lateness says nothing of its peers.
            let is_unanswered = is_unanswered && self.env.stretch() == 1;
            let mut observers = self.membership.observers_of(peer);
            if observers.extract_if(.., |observer| observer.id == self.me()).count() > 0 {
                self.observe(peer, Duty::Appointed);
            } else if is_unanswered {
                // They may have died with the peer, and gossip would take seconds to say so.
                self.observe(peer, Duty::Backup);
            }
            // One observer is enough to go on saying that a peer lives, for as long as it answers.
            if !is_unanswered && self.verdict(peer) == Verdict::Renewing {
                observers.truncate(1);
            }
            if self.questions.spend(self.env.now()) {
                self.suspicions.lock().entry(peer).and_modify(|it| it.is_unanswered = true);
                observers.iter().for_each(|observer| self.heartbeats.ask(observer.address, peer));
            }
            self.env.sleep(self.env.jitter(ASK_OBSERVERS_EVERY * self.env.stretch())).await;
        }
    }

    /// Drops the suspicion of `peer` if it has passed. Otherwise gives [`Suspicion::is_unanswered`].
    fn keep_suspicion(&self, peer: IncarnationId) -> Option<bool> {
        let has_ended = self.gossip.has_ended(peer);
        let mut suspicions = self.suspicions.lock();
        let suspicion = suspicions.get(&peer)?;
        let grace = if suspicion.verdict == Verdict::Renewing { Duration::ZERO } else { DOUBT_FOR };
        if has_ended || self.env.now() > suspicion.watch_until + grace {
            suspicions.remove(&peer)?.news.notify_waiters();
            return None;
        }
        Some(suspicion.is_unanswered)
    }

    /// Observes the lease of `peer` if this host is one of its observers, and asks nobody else.
    pub fn observe_if_appointed(self: &Arc<Self>, peer: IncarnationId) {
        if self.membership.observers_of(peer).iter().any(|observer| observer.id == self.me()) {
            self.observe(peer, Duty::Appointed);
        }
    }

    fn observe(self: &Arc<Self>, peer: IncarnationId, duty: Duty) {
        let (this, liveness) = (self.clone(), self.env.liveness());
        liveness.spawn(async move {
            if let Some(verdict) = this.heartbeats.observe(peer, duty) {
                this.env.clone().spawn(async move { this.record_verdict(peer, verdict) });
            }
        });
    }

    /// Takes a datagram, on the liveness thread. Only reports are passed to the other threads.
    pub fn on_datagram(self: &Arc<Self>, datagram: &[u8]) {
        if let Some((peer, verdict)) = self.heartbeats.on_datagram(datagram) {
            let this = self.clone();
            self.env.spawn(async move {
                this.suspicions.lock().entry(peer).and_modify(|it| it.is_unanswered = false);
                this.record_verdict(peer, verdict);
            });
        }
    }

    fn record_verdict(&self, peer: IncarnationId, verdict: Verdict) {
        if verdict == Verdict::Ended && !self.gossip.has_ended(peer) {
            self.gossip.announce_ended(peer);
        }
        // One observer that knows nothing yet does not outweigh another that does.
        if let Some(suspicion) = self.suspicions.lock().get_mut(&peer)
            && verdict != Verdict::Unknown
            && std::mem::replace(&mut suspicion.verdict, verdict) != verdict
        {
            suspicion.news.notify_waiters();
        }
    }
}
