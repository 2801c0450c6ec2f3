//! What this host makes of peers that do not answer.
//!
//! Suspicion takes nothing: it starts a watch on the peer's lease. A silent lease is ended after a
//! term. A lease that is still renewed means that the peer is cut off, so requests go round by a
//! third host; only if that fails too, and this host reaches a majority, is the lease revoked.
//!
//! In a large fleet everyone misses the same peers at the same moment. So only a few hosts watch each
//! lease, the rest report to those and hear of its end by gossip, and a census reads no lease of a
//! host that it knows. Such a fleet can also be so busy that many hosts seem cut off, and revoking them
//! makes it busier. So there a peer is first given a hearing, which one answer to anyone ends.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use roost_fence::FenceError;
use roost_fence::lease::{LeaseListing, LeaseState, TERM};
use roost_fence::watch::{Verdict, Watch};
use roost_gossip::Status;
use roost_store::Class;
use roost_types::{Incarnation, IncarnationId, Instant};
use tokio::sync::Notify;

use crate::calls::{Answer, Call};
use crate::liveness::backlog::Backlog;
use crate::local::LocalIncarnation;
use crate::routing::Route;

/// After a mass failure, hosts hear of most endings by gossip rather than each watching for all.
const MAX_WATCHES: usize = 64;
/// A large fleet shares this many between its hosts, down to this few each.
const FLEET_WATCHES: usize = 6400;
const LEAST_WATCHES: usize = 8;
/// What a host takes the fleet's size to be until it has listed the leases.
const FLEET_UNSEEN: usize = 1000;
/// So many hosts, the first in a peer's ranking, watch its lease whoever it is that misses it.
const WATCHERS: usize = 3;
const MAX_CONCERNS: usize = 2048;
/// About this many of the hosts that miss a peer watch its lease at once. In a fleet no larger, all do.
const APPOINTED_PER_PEER: u64 = 16;
/// The others give them this long, in case they too are dead or have had no request for the peer.
const STAND_IN_AFTER: Duration = Duration::from_secs(4);
/// And then watch it only if they are watching hardly anyone else.
const MAX_WATCHES_TO_STAND_IN: usize = 4;
const AWAIT_TURN_POLL: Duration = Duration::from_millis(200);
/// How long a renewing lease is watched after the last suspicion.
const WATCH_FOR: Duration = Duration::from_secs(2);
/// How long a way round is used before the direct way is tried again.
const DETOUR_FOR: Duration = Duration::from_secs(5);
/// How long requests must have failed to reach a live host before it may be revoked.
const CUT_OFF_AFTER: Duration = Duration::from_secs(3);
const CENSUS_LASTS: Duration = Duration::from_secs(1);
/// One that found no majority allows nothing, so it is safe to keep for longer.
const MINORITY_LASTS_PER_HOST: Duration = Duration::from_millis(10);
/// A split does not heal for all hosts in one instant. The first to regain a majority wait for the rest.
const HEALING_TAKES: Duration = Duration::from_secs(5);
/// A fleet no larger than this holds no hearings. In others they last longer for each further host.
const SMALL_FLEET: usize = 16;
const HEARING_PER_HOST: Duration = Duration::from_millis(50);
const LONGEST_HEARING: Duration = Duration::from_secs(8);
/// One in four goes straight to the peer, and the rest by way of third hosts.
const PINGS_PER_HEARING: u32 = 32;
const PING_TIMEOUT: Duration = Duration::from_secs(1);
const PINGS_AT_ONCE: usize = 256;
/// The pauses between glances at the lease of a peer that has just stopped answering. A crash monitor needs
/// one read and one write.
const GLANCE_AFTER_MS: [u64; 6] = [60, 10, 20, 40, 80, 160];
/// How soon a waiting request notices an ending that came by gossip.
const GOSSIP_POLL: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(crate) struct FailureDetector {
    pub backlog: Backlog,
    /// The last listing of the leases.
    pub roll: Mutex<Arc<LeaseListing>>,
    concerns: Mutex<BTreeMap<IncarnationId, Concern>>,
    watches: AtomicUsize,
    verdicts: Notify,
    census: tokio::sync::Mutex<Option<(Instant, Arc<Census>)>>,
}

struct Concern {
    verdict: Verdict,
    watch_until: Instant,
    /// Since when no request has got through to it.
    unreachable_since: Option<Instant>,
    detour: Option<SocketAddr>,
    has_hearing: bool,
}

/// Who answered, out of those that hold an unrevoked lease.
pub(crate) struct Census {
    reached: BTreeSet<IncarnationId>,
    unrevoked: usize,
    /// When this host last found a majority after having lacked one.
    regained: Option<Instant>,
}

impl Census {
    pub fn is_majority(&self) -> bool {
        self.reached.len() * 2 > self.unrevoked
    }

    /// Whether over a quarter of those that `before` missed have answered since. Then hosts are
    /// slow or a split is healing, and the rest may yet answer too.
    fn has_grown_since(&self, before: &Self) -> bool {
        let missed = before.unrevoked - before.reached.len();
        self.reached.difference(&before.reached).count() * 4 > missed
    }

    fn lasts(&self) -> Duration {
        let hosts = if self.is_majority() { 0 } else { self.unrevoked as u32 };
        CENSUS_LASTS.max(MINORITY_LASTS_PER_HOST * hosts)
    }
}

impl LocalIncarnation {
    /// How many incarnations there may be, living or lately dead. When a whole fleet starts, gossip knows
    /// only a few of them, and each host would take a small fleet's share of the bucket.
    pub fn fleet_size(&self) -> usize {
        match self.failure_detector.roll.lock().len() {
            0 if !self.gossip().is_caught_up() => FLEET_UNSEEN,
            leases => leases.max(self.gossip().member_count()),
        }
    }

    /// Whether `peer` had a lease when they were last listed, and gossip has not heard of it.
    pub fn is_unmet(&self, peer: IncarnationId) -> bool {
        self.gossip().member(peer).is_none()
            && self.failure_detector.roll.lock().contains_key(&peer)
    }

    fn watchers_of(&self, peer: IncarnationId) -> impl Iterator<Item = Incarnation> {
        let ranking = self.gossip().rank_top(&peer.to_string(), 8 * WATCHERS).into_iter();
        let able =
            ranking.filter(move |it| it.status == Status::Alive && it.incarnation.id != peer);
        able.take(WATCHERS).map(|member| member.incarnation)
    }

    pub fn is_watcher_of(&self, peer: IncarnationId) -> bool {
        peer != self.id() && self.gossip().is_among_first(&peer.to_string(), WATCHERS, peer)
    }

    /// Starts or prolongs a watch on the lease of `peer`.
    pub fn suspect(self: &Arc<Self>, peer: IncarnationId) {
        if peer == self.id() || self.gossip().has_ended(peer) {
            return;
        }
        let watch_until = self.env.now() + WATCH_FOR;
        let mut concerns = self.failure_detector.concerns.lock();
        if let Some(concern) = concerns.get_mut(&peer) {
            concern.watch_until = concern.watch_until.max(watch_until);
        } else if concerns.len() < MAX_CONCERNS {
            let concern = Concern {
                verdict: Verdict::Unknown,
                watch_until,
                unreachable_since: None,
                detour: None,
                has_hearing: false,
            };
            concerns.insert(peer, concern);
            drop(concerns);
            self.env.spawn(self.clone().watch(peer));
        }
    }

    /// Notes that a request could not be got to `peer`.
    pub fn failed_to_reach(self: &Arc<Self>, peer: IncarnationId) {
        self.suspect(peer);
        if let Some(concern) = self.failure_detector.concerns.lock().get_mut(&peer) {
            concern.detour = None;
            if concern.unreachable_since.is_none() {
                concern.unreachable_since = Some(self.env.now());
                self.env.spawn(self.clone().expect_crash_monitor(peer));
            }
        }
    }

    /// If `peer` has only crashed, its crash monitor is ending its lease just now. A watch looks too seldom.
    async fn expect_crash_monitor(self: Arc<Self>, peer: IncarnationId) {
        for pause_ms in GLANCE_AFTER_MS {
            self.env.sleep(Duration::from_millis(pause_ms)).await;
            let is_unreachable = |concern: &Concern| concern.unreachable_since.is_some();
            let is_awaited =
                self.failure_detector.concerns.lock().get(&peer).is_some_and(is_unreachable);
            if !is_awaited || !self.glances.spend(self.env.now()) {
                return;
            }
            if self.has_ended(peer, Class::Waiting).await == Ok(true) {
                return self.failure_detector.verdicts.notify_waiters();
            }
        }
    }

    /// Notes that `peer` answered, by way of `via` if that is given.
    pub fn reached(&self, peer: IncarnationId, via: Option<SocketAddr>) {
        if let Some(concern) = self.failure_detector.concerns.lock().get_mut(&peer) {
            concern.unreachable_since = None;
            if via.is_some() && concern.detour.is_none() {
                concern.detour = via;
                concern.watch_until = self.env.now() + DETOUR_FOR;
            }
        }
    }

    /// What the watch on `peer` has seen, and the way round to it if one is in use.
    pub fn concern(&self, peer: IncarnationId) -> (Verdict, Option<SocketAddr>) {
        let concerns = self.failure_detector.concerns.lock();
        concerns.get(&peer).map_or((Verdict::Unknown, None), |known| (known.verdict, known.detour))
    }

    /// Whether `peer` has missed a renewal. What is sent to it now would probably go unanswered.
    pub fn is_silent(&self, peer: IncarnationId) -> bool {
        self.concern(peer).0 == Verdict::Silent
    }

    /// Waits a moment, or until some watch has a new verdict.
    pub async fn await_verdict(&self) {
        let _ = self.env.timeout(GOSSIP_POLL, self.failure_detector.verdicts.notified()).await;
    }

    /// Whether the bucket shows that the lease of `peer` has ended. If so, the fleet is told.
    pub async fn has_ended(&self, peer: IncarnationId, class: Class) -> Result<bool, FenceError> {
        let end = self.fence.lease_end(peer, class).await?;
        Ok(end.inspect(|end| self.gossip().announce_ended(end.incarnation())).is_some())
    }

    /// Every incarnation that may hold a lease: those in a fresh listing, and any that gossip knows of.
    pub async fn lease_holders(&self) -> Result<BTreeSet<IncarnationId>, FenceError> {
        let listed = self.fence.leases(Class::Waiting).await?;
        let heard = self.gossip().members().into_iter().map(|member| member.incarnation.id);
        Ok(listed.into_iter().chain(heard).collect())
    }

    async fn watch(self: Arc<Self>, peer: IncarnationId) {
        if !self.await_turn_to_watch(peer).await {
            return;
        }
        let listed_version = self.failure_detector.roll.lock().get(&peer).cloned();
        let mut watch =
            Watch::new(self.fence.clone(), self.lease.clone(), peer).after(listed_version);
        loop {
            let verdict = watch.step().await;
            if verdict == Verdict::Ended {
                self.gossip().announce_ended(peer);
            }
            let Some(is_cut_off) = self.weigh(peer, verdict) else { break };
            self.failure_detector.verdicts.notify_waiters();
            if is_cut_off && self.fleet_size() <= SMALL_FLEET {
                self.judge(peer).await;
            } else if is_cut_off && !self.set_hearing(peer, true) {
                // The watch goes on meanwhile, in case the peer dies.
                let local = self.clone();
                self.env.spawn(async move {
                    local.judge(peer).await;
                    local.set_hearing(peer, false);
                });
            }
        }
        self.failure_detector.watches.fetch_sub(1, Relaxed);
        self.failure_detector.verdicts.notify_waiters();
    }

    /// Takes one of this host's watches. False if the concern passes first.
    async fn await_turn_to_watch(self: &Arc<Self>, peer: IncarnationId) -> bool {
        let stand_in_at = self.env.now() + STAND_IN_AFTER;
        let mut has_reported = false;
        loop {
            // Worked out afresh, since a host that has just started knows few of the others.
            let hosts = self.fleet_size();
            let lot = (self.id().0 ^ peer.0) % hosts as u64;
            let is_appointed = lot < APPOINTED_PER_PEER || self.is_watcher_of(peer);
            let limit = match self.env.now() >= stand_in_at {
                _ if is_appointed => (FLEET_WATCHES / hosts).clamp(LEAST_WATCHES, MAX_WATCHES),
                true => MAX_WATCHES_TO_STAND_IN,
                false => 0,
            };
            let one_more = |watches| (watches < limit).then_some(watches + 1);
            if self.failure_detector.watches.fetch_update(Relaxed, Relaxed, one_more).is_ok() {
                return true;
            }
            has_reported = has_reported || self.report(peer);
            self.env.sleep(AWAIT_TURN_POLL).await;
            if self.weigh(peer, Verdict::Unknown).is_none() {
                return false;
            }
        }
    }

    /// Has the watchers of `peer` begin, if the allowance lasts. Gossip would take seconds to tell them.
    fn report(self: &Arc<Self>, peer: IncarnationId) -> bool {
        // The watchers of one that is unmet have seen the same listing.
        if self.is_unmet(peer) || !self.reports.spend(self.env.now()) {
            return false;
        }
        for watcher in self.watchers_of(peer).filter(|watcher| watcher.id != self.id()) {
            let (local, deadline) = (self.clone(), self.env.now() + PING_TIMEOUT);
            self.env.spawn(async move {
                drop(local.call(Route::to(&watcher), Call::Watch(peer), deadline).await);
            });
        }
        true
    }

    /// Records a verdict. Returns whether `peer` is alive but cut off, or None to end the watch.
    fn weigh(&self, peer: IncarnationId, verdict: Verdict) -> Option<bool> {
        let now = self.env.now();
        let has_ended = self.gossip().has_ended(peer);
        let gossip_agrees = self.gossip().member(peer).is_none_or(|m| m.status != Status::Alive);
        let mut concerns = self.failure_detector.concerns.lock();
        let concern = concerns.get_mut(&peer)?;
        concern.verdict = verdict;
        let grace = if verdict == Verdict::Renewing { Duration::ZERO } else { 2 * TERM };
        if has_ended || verdict == Verdict::Ended || now > concern.watch_until + grace {
            concerns.remove(&peer);
            return None;
        }
        let is_unreachable = concern.unreachable_since.is_some_and(|t| now - t > CUT_OFF_AFTER);
        Some(verdict == Verdict::Renewing && is_unreachable && gossip_agrees)
    }

    /// Returns whether a hearing of `peer` was under way before.
    fn set_hearing(&self, peer: IncarnationId, has_hearing: bool) -> bool {
        let mut concerns = self.failure_detector.concerns.lock();
        concerns.get_mut(&peer).is_none_or(|it| std::mem::replace(&mut it.has_hearing, has_hearing))
    }

    async fn judge(self: &Arc<Self>, peer: IncarnationId) {
        if let Err(error) = self.revoke_from_majority(peer).await {
            tracing::debug!(%peer, %error, "cannot revoke a host that is cut off");
        }
    }

    /// A census, if it shows a settled majority that lacks `peer`.
    async fn majority_without(
        &self,
        peer: IncarnationId,
    ) -> Result<Option<Arc<Census>>, FenceError> {
        let census = self.census().await?;
        let is_healing = census.regained.is_some_and(|at| self.env.now() - at < HEALING_TAKES);
        Ok((census.is_majority() && !is_healing && !census.reached.contains(&peer))
            .then_some(census))
    }

    /// Whether `peer` is not heard from, however late and by whatever way, for all of `length`.
    async fn stays_unheard(self: &Arc<Self>, peer: &Incarnation, length: Duration) -> bool {
        let deadline = self.env.now() + length + PING_TIMEOUT;
        let is_heard = |number| async move {
            self.env.sleep(length * number / PINGS_PER_HEARING).await;
            let gossip = self.gossip();
            if gossip.has_ended(peer.id)
                || gossip.member(peer.id).is_some_and(|it| it.status == Status::Alive)
            {
                return true;
            }
            self.suspect(peer.id);
            let via = if number % 4 == 0 { None } else { self.third_host(peer.id) };
            let answer = self.call(Route { via, ..Route::to(peer) }, Call::Ping, deadline).await;
            matches!(answer, Ok(Answer::Pong(true)))
        };
        let pings: FuturesUnordered<_> = (0..PINGS_PER_HEARING).map(is_heard).collect();
        !pings.any(std::future::ready).await
    }

    async fn revoke_from_majority(self: &Arc<Self>, peer: IncarnationId) -> Result<(), FenceError> {
        let Some(before) = self.majority_without(peer).await? else { return Ok(()) };
        let further_hosts = self.fleet_size().saturating_sub(SMALL_FLEET) as u32;
        if further_hosts > 0 {
            let Some(holder) = self.holder_of(peer).await? else { return Ok(()) };
            let length = LONGEST_HEARING.min(HEARING_PER_HOST * further_hosts);
            if !self.stays_unheard(&holder, length).await {
                self.reached(peer, None);
                return Ok(());
            }
            if self.majority_without(peer).await?.is_none_or(|now| now.has_grown_since(&before)) {
                return Ok(());
            }
        }
        // If an even split healed during the census, it missed the peer before and found its
        // majority after. Only a failure that comes after the majority shows the peer cut off.
        if self.roll_call(peer).await? == Some(false)
            && self.lease.is_live()
            && self.fence.revoke(peer).await?
        {
            tracing::warn!(%peer, "revoked the lease of a host that is cut off from the majority");
            metrics::counter!("roost_leases_revoked_total").increment(1);
        }
        Ok(())
    }

    /// Calls everyone that has a lease in the bucket. Gossip's view will not do: it lags, so just
    /// after a split both sides would believe that they had the majority.
    pub async fn census(&self) -> Result<Arc<Census>, FenceError> {
        let mut last = self.failure_detector.census.lock().await;
        if let Some((taken, census)) = &*last
            && self.env.now() - *taken < census.lasts()
        {
            return Ok(census.clone());
        }
        let leases = self.lease_holders().await?;
        let mut answers = stream::iter(leases)
            .map(|peer| async move { (peer, self.roll_call(peer).await) })
            .buffered(PINGS_AT_ONCE);
        let mut census = Census { reached: BTreeSet::new(), unrevoked: 0, regained: None };
        while let Some((peer, answer)) = answers.next().await {
            let answer = answer?;
            census.unrevoked += usize::from(answer.is_some());
            census.reached.extend((answer == Some(true)).then_some(peer));
        }
        if let Some((_, before)) = &*last {
            census.regained =
                if before.is_majority() { before.regained } else { Some(self.env.now()) };
        }
        Ok(last.insert((self.env.now(), Arc::new(census))).1.clone())
    }

    /// Whether `peer` can be reached, or None if its lease is known to be revoked.
    ///
    /// A member that is revoked counts as unreached until its lease has ended too. That can only
    /// delay a majority, never make one.
    async fn roll_call(&self, peer: IncarnationId) -> Result<Option<bool>, FenceError> {
        if peer == self.id() {
            return Ok(Some(true));
        }
        let Some(holder) = self.holder_of(peer).await? else { return Ok(None) };
        Ok(Some(self.ping(&holder).await))
    }

    /// Who holds the lease of `peer`, unless it is known to be revoked.
    pub async fn holder_of(&self, peer: IncarnationId) -> Result<Option<Incarnation>, FenceError> {
        if self.gossip().has_ended(peer) {
            return Ok(None);
        }
        if let Some(member) = self.gossip().member(peer) {
            return Ok(Some(member.incarnation));
        }
        let lease = match self.fence.read_lease(peer, Class::Waiting).await {
            // It names nobody to call, so it has no vote. That does not end it.
            Err(error) if error.is_damage() => None,
            lease => lease?.map(|lease| lease.record),
        };
        Ok(lease.filter(|lease| lease.state == LeaseState::Held).map(|lease| lease.incarnation))
    }

    async fn ping(&self, peer: &Incarnation) -> bool {
        let answer = self.call(Route::to(peer), Call::Ping, self.env.now() + PING_TIMEOUT).await;
        matches!(answer, Ok(Answer::Pong(true)))
    }
}
