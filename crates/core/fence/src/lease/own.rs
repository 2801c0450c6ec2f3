//! This incarnation's own lease, which is kept from the liveness thread.

mod renewal;

use std::collections::VecDeque;
use std::convert::Infallible;
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use parking_lot::Mutex;
use roost_store::{Bucket, Class, Part};
use roost_types::{Env, Incarnation, IncarnationId, Instant, Safeguard};
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;

use super::holder::{Beat, Candidate, Grant, Holder};
use super::probes::Probes;
use super::{Group, Layout, LeaseVersion, RideOut};
use crate::Fence;
use crate::tuning::{
    COMMIT_STALL_CHECK_INTERVAL, GRANT_OVERDUE, HEARTBEAT_INTERVAL, MAX_COMMIT_STALL_CHECKS,
    MAX_LAPSED_RENEWALS, MAX_RECORDED_RIDE_OUT, MAX_RELAYED, MAX_STALL, NEAR_STALL, PROBE_INTERVAL,
    REMEMBERED_LAPSES, recorded_ride_out,
};

/// How well the bucket takes a holder's renewals.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Renewals {
    /// The last was acknowledged in time, and none has failed since.
    #[default]
    Timely,
    /// One is late or has failed, or has had to go through a peer.
    Late,
    /// For some time now, only peers have got them through.
    Relayed,
    /// They land, but so late that the lease lapses each time.
    TooSlow,
}

/// This incarnation's own lease.
#[derive(Clone)]
pub struct Lease(Arc<Shared>);

struct Shared {
    /// Its tasks run among the requests.
    env: Env,
    bucket: Bucket,
    incarnation: Incarnation,
    /// Only the liveness thread takes this lock. The others read `live_until_nanos`.
    state: Mutex<State>,
    live_until_nanos: AtomicU64,
    /// The latest lapses that are over. It is locked while `live_until_nanos` changes.
    lapses: Mutex<VecDeque<Range<Instant>>>,
    /// When a write was last found to have landed.
    renewed_at_nanos: AtomicU64,
    /// When the renewal that made that write began.
    stood_at_nanos: AtomicU64,
    /// Whether the last write failed without the bucket's saying anything of the lease.
    is_bucket_away: AtomicBool,
    /// When the renewal that is under way will have taken half a ride-out, or else the end of time.
    at_risk_nanos: AtomicU64,
    /// When the check of progress that is under way began, or else the end of time.
    checking_since_nanos: AtomicU64,
    /// The last [`Env::polls`] that the liveness thread saw, and when it first saw that number.
    polls_seen: Mutex<(u64, Instant)>,
    /// Through how many checks in a row the threads that commit have polled nothing.
    idle_commit_checks: AtomicU32,
    /// Says that a write may be due sooner than was thought.
    write_is_wanted: Notify,
    was_written: Notify,
    lapse_is_over: Notify,
    resigning: CancellationToken,
    /// Set before `resigning`, by [`Lease::hand_over`].
    is_handing_over: AtomicBool,
    /// Set before `resigning`, by [`Lease::mark_as_last`].
    is_last: AtomicBool,
    /// Set before `resigning`, by [`Lease::mark_as_owing_no_events`].
    owes_no_events: AtomicBool,
    over: CancellationToken,
}

struct State {
    holder: Holder,
    probes: Probes,
    /// Until when some watch needs probes.
    probe_until: Instant,
    group: Option<Group>,
    may_starve: bool,
    /// Whether a change to those two has yet to be written.
    has_news: bool,
    /// How many renewals in a row were late, and landed only once the lease had lapsed.
    lapsed_renewals: u32,
}

/// What any thread may ask of a lease.
impl Lease {
    pub(super) fn hold(
        fence: Fence,
        first: LeaseVersion,
        sent: Instant,
        ride_out: RideOut,
        check_progress: impl Fn() + Send + 'static,
    ) -> Self {
        let (env, incarnation) = (fence.env.clone(), first.record.incarnation.clone());
        let (now, zoned) = (env.now(), recorded_ride_out(ride_out.across_zones));
        let ride_out = recorded_ride_out(ride_out.within_a_zone);
        let longest = ride_out.max(zoned);
        assert!(longest <= MAX_RECORDED_RIDE_OUT, "no witness remembers an ending for so long");
        let holder = Holder::new(incarnation.id, sent, ride_out).across_zones(zoned);
        let (probes, live_until) = (Probes::new(now), holder.live_until());
        let state = State {
            holder,
            probes,
            probe_until: now,
            group: None,
            may_starve: env.may_starve(),
            has_news: false,
            lapsed_renewals: 0,
        };
        let lease = Self(Arc::new(Shared {
            env: env.clone(),
            bucket: fence.bucket.clone(),
            incarnation,
            live_until_nanos: live_until.as_nanos().into(),
            lapses: Mutex::new(std::iter::once(now..now).collect()),
            renewed_at_nanos: now.as_nanos().into(),
            stood_at_nanos: sent.as_nanos().into(),
            is_bucket_away: AtomicBool::new(false),
            at_risk_nanos: u64::MAX.into(),
            checking_since_nanos: u64::MAX.into(),
            polls_seen: Mutex::new((env.polls(), now)),
            idle_commit_checks: AtomicU32::new(0),
            state: state.into(),
            write_is_wanted: Notify::new(),
            was_written: Notify::new(),
            lapse_is_over: Notify::new(),
            resigning: CancellationToken::new(),
            is_handing_over: AtomicBool::new(false),
            is_last: AtomicBool::new(false),
            owes_no_events: AtomicBool::new(false),
            over: CancellationToken::new(),
        }));
        metrics::gauge!("roost_lease_witnesses").set(0);
        env.spawn(lease.clone().keep_checking(check_progress));
        env.spawn(lease.clone().keep_checking_commits());
        let fence = Fence { bucket: fence.bucket.for_own_lease(), ..fence };
        env.liveness().spawn(lease.clone().write_until_over(fence, first, sent));
        lease
    }

    /// Its holder.
    pub fn incarnation(&self) -> &Incarnation {
        &self.0.incarnation
    }

    /// Whether this incarnation may answer at this moment. The bucket may be away all the same.
    pub fn is_live(&self) -> bool {
        self.0.env.now().as_nanos() < self.0.live_until_nanos.load(SeqCst)
            || !self.0.env.upholds(Safeguard::LeaseCheck)
    }

    /// For how long the lease has been lapsed because the bucket is away. It is zero for a holder
    /// that has stopped answering by itself, and for one that was paused and has yet to try a write.
    pub fn lapsed_in_outage_for(&self) -> Duration {
        let live_until = self.live_until();
        if live_until == Instant::default() || !self.0.is_bucket_away.load(SeqCst) {
            return Duration::ZERO;
        }
        self.0.env.now().max(live_until) - live_until
    }

    /// Since when the lease has been in danger of being ended, because renewals fail. That begins
    /// halfway through the ride-out, and begins again at the lapse, when answers stop.
    pub fn at_risk_since(&self) -> Option<Instant> {
        if !self.lapsed_in_outage_for().is_zero() {
            return Some(self.live_until());
        }
        let at_risk = Instant::from_nanos(self.0.at_risk_nanos.load(SeqCst));
        (at_risk <= self.0.env.now()).then_some(at_risk)
    }

    /// When the bucket was last found to have taken a write of the lease.
    pub fn renewed_at(&self) -> Instant {
        Instant::from_nanos(self.0.renewed_at_nanos.load(SeqCst))
    }

    /// The latest moment at which the lease is known not to have been ended. Unlike
    /// [`Lease::is_live`], this rests on no clock's rate.
    pub(crate) fn stood_at(&self) -> Instant {
        Instant::from_nanos(self.0.stood_at_nanos.load(SeqCst))
    }

    pub(crate) fn is_over(&self) -> bool {
        self.0.over.is_cancelled()
    }

    /// When the lease lapses, or did, unless a renewal or a grant comes.
    pub fn live_until(&self) -> Instant {
        Instant::from_nanos(self.0.live_until_nanos.load(SeqCst))
    }

    /// The latest lapses that are over, oldest first. The lease's beginning counts as the end of one.
    pub fn lapses(&self) -> VecDeque<Range<Instant>> {
        self.0.lapses.lock().clone()
    }

    /// Waits out a lapse. False if the lease is over instead.
    pub async fn until_live(&self) -> bool {
        loop {
            let lapse_is_over = self.0.lapse_is_over.notified();
            if self.is_live() {
                return true;
            }
            tokio::select! {
                biased;
                () = self.over() => return false,
                () = lapse_is_over => {}
            }
        }
    }

    /// Completes once the bucket has shown the lease to be ended, by its holder or by another host.
    pub async fn over(&self) {
        self.0.over.cancelled().await;
    }

    /// Keeps a way to the bucket open through a peer, while this host takes the lease after this one.
    /// Otherwise only renewals do that.
    pub async fn keep_relay(&self) -> Infallible {
        let (env, bucket) = (&self.0.env, self.0.bucket.for_own_lease());
        loop {
            if bucket.doubles_renewals() {
                // Any answer will do, and that there is no such lease is the shortest.
                let (bucket, key) = (bucket.clone(), Layout::Flat.key(IncarnationId(0)));
                let read = async move { drop(bucket.get(&key, Part::Whole, Class::Lease).await) };
                env.liveness().spawn(read);
            }
            env.sleep(PROBE_INTERVAL).await;
        }
    }

    /// Stops answering, and then marks the lease as ended so that nobody has to wait out its term.
    ///
    /// Once this returns the incarnation's machines are free to take.
    pub async fn resign(&self) {
        self.0.resigning.cancel();
        self.over().await;
    }

    /// Like [`Lease::resign`], and tells the others not to wait for this host to claim its machines
    /// again. They must all be saved.
    pub async fn hand_over(&self) {
        self.0.is_handing_over.store(true, SeqCst);
        self.resign().await;
    }

    /// Has the write that resigns say that this process will take no further lease.
    pub fn mark_as_last(&self) {
        self.0.is_last.store(true, SeqCst);
    }

    /// Has that write say that no webhook loses an event with this process.
    pub fn mark_as_owing_no_events(&self) {
        self.0.owes_no_events.store(true, SeqCst);
    }

    /// Says which peers should be witnesses, best first. The first few that grant are named.
    /// `has_peers` says whether any other host may be alive, even if it is out of reach.
    pub fn set_candidates(&self, candidates: Vec<Candidate>, has_peers: bool) {
        let lease = self.clone();
        self.0.env.liveness().spawn(async move {
            let holder = &mut lease.0.state.lock().holder;
            holder.set_candidates(candidates);
            holder.set_has_peers(has_peers);
        });
    }

    /// Runs among the requests, so that even an idle host has a task to poll.
    async fn keep_checking(self, check_progress: impl Fn()) {
        while !self.0.over.is_cancelled() {
            self.0.checking_since_nanos.store(self.0.env.now().as_nanos(), SeqCst);
            check_progress();
            self.0.checking_since_nanos.store(u64::MAX, SeqCst);
            self.0.env.sleep_coarsely(GRANT_OVERDUE).await;
        }
    }

    /// Runs among the requests too, so that no time counts in which they got no core either.
    async fn keep_checking_commits(self) {
        let (env, mut checks) = (&self.0.env, 0);
        while !self.0.over.is_cancelled() {
            let (polls, _to_poll) = (env.polls_aside(), env.spawn_aside(async {}));
            env.sleep_coarsely(COMMIT_STALL_CHECK_INTERVAL).await;
            checks = if env.polls_aside() == polls { checks + 1 } else { 0 };
            self.0.idle_commit_checks.store(checks, SeqCst);
        }
    }

    /// Whether the host has deadlocked, for all that this thread can tell. It then falls silent, so
    /// that it is replaced.
    ///
    /// That is so if the check of progress does not return, or if the threads that serve requests
    /// or those that commit poll no task at all. How long a task waits for its turn does not count,
    /// since a slow host still has guests to save.
    fn is_stalled(&self) -> bool {
        self.stuck_for() > MAX_STALL
            || self.0.idle_commit_checks.load(SeqCst) >= MAX_COMMIT_STALL_CHECKS
    }

    /// For how long the threads that serve requests have got nothing done.
    fn stuck_for(&self) -> Duration {
        let (now, polls) = (self.0.env.now(), self.0.env.polls());
        let mut seen = self.0.polls_seen.lock();
        if seen.0 != polls {
            *seen = (polls, now);
        }
        let checking_since = Instant::from_nanos(self.0.checking_since_nanos.load(SeqCst));
        now - checking_since.min(seen.1)
    }
}

/// What is done on the liveness thread.
impl Lease {
    /// The heartbeats to send now. Ask for them after each [`Lease::heartbeats_are_due`].
    pub fn heartbeats(&self) -> Vec<(SocketAddr, Beat)> {
        if self.is_stalled() {
            return Vec::new();
        }
        let may_starve = self.0.env.may_starve() && self.stuck_for() < NEAR_STALL;
        let mut state = self.0.state.lock();
        if std::mem::replace(&mut state.may_starve, may_starve) != may_starve {
            state.has_news = true;
            self.0.write_is_wanted.notify_one();
        }
        let heartbeats = state.holder.heartbeats(self.0.env.now());
        heartbeats.into_iter().map(|(to, heartbeat)| (to, state.holder.beat(heartbeat))).collect()
    }

    /// Waits for one interval, or until the lease has been written. A witness can count a version's
    /// term only from when it knows of it, so the sooner it is told, the sooner a failover can come.
    pub async fn heartbeats_are_due(&self) {
        let due = self.0.env.now() + HEARTBEAT_INTERVAL;
        let _ = self.0.env.timeout_at(due, self.0.was_written.notified()).await;
        self.excuse_stall(self.0.env.now() - due);
    }

    /// This thread has waited so long for a core. The others may have too, and that is no deadlock.
    fn excuse_stall(&self, waited: Duration) {
        let mut seen = self.0.polls_seen.lock();
        seen.1 = seen.1 + waited;
        let later = |since| Some((Instant::from_nanos(since) + waited).as_nanos());
        let _ = self.0.checking_since_nanos.fetch_update(SeqCst, SeqCst, later);
    }

    /// Takes in the answer to a heartbeat.
    pub fn on_grant(&self, grant: Grant) {
        self.update(|state| state.holder.on_grant(grant));
    }

    /// Takes in the answer to a ping.
    pub fn on_pong(&self) {
        self.0.state.lock().holder.on_pong();
    }

    /// Shows `group` in the lease. A group is written at once, and its absence with the next
    /// renewal.
    pub fn publish(&self, group: Option<Group>) {
        let mut state = self.0.state.lock();
        (state.group, state.has_news) = (group, state.has_news || group.is_some());
        if state.has_news {
            self.0.write_is_wanted.notify_one();
        }
    }

    /// Has the lease written often for a little while, so that [`Lease::bucket_well_for`] can grow.
    pub(crate) fn probe_bucket(&self) {
        let now = self.0.env.now();
        let before =
            std::mem::replace(&mut self.0.state.lock().probe_until, now + 2 * PROBE_INTERVAL);
        if before < now + PROBE_INTERVAL {
            self.0.write_is_wanted.notify_one();
        }
    }

    /// For how long the bucket is known to have taken this host's writes. None if the last failed.
    pub(crate) fn bucket_well_for(&self) -> Option<Duration> {
        self.0.state.lock().probes.well_for(self.0.env.now())
    }

    /// For how long this host would have relayed a peer's renewals, for all that its own writes show.
    pub(crate) fn willing_to_relay_for(&self) -> Duration {
        self.0.state.lock().probes.direct_for(self.0.env.now())
    }

    /// For how long it has lost none of them, though it may be slow.
    pub(crate) fn bucket_steady_for(&self) -> Duration {
        self.0.state.lock().probes.steady_for(self.0.env.now())
    }

    /// How long the last of them took.
    pub(crate) fn bucket_latency(&self) -> Duration {
        self.0.state.lock().probes.latency()
    }

    /// After how long a call on another's lease is taken to be lost.
    pub(crate) fn call_timeout(&self) -> Duration {
        self.0.state.lock().probes.timeout()
    }

    /// How well the bucket takes this lease's renewals.
    pub fn renewals(&self) -> Renewals {
        let (state, relayed_for) = (self.0.state.lock(), self.0.bucket.relayed_for());
        match state.probes.well_for(self.0.env.now()) {
            _ if state.lapsed_renewals >= MAX_LAPSED_RENEWALS => Renewals::TooSlow,
            _ if self.0.bucket.dependent_for() >= MAX_RELAYED => Renewals::Relayed,
            Some(_) if relayed_for.is_none() => Renewals::Timely,
            _ => Renewals::Late,
        }
    }

    /// Changes the state, and tells the other threads until when they may now answer.
    fn update<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let (shared, mut state) = (&self.0, self.0.state.lock());
        let output = change(&mut state);
        let (until, mut lapses) = (state.holder.live_until(), shared.lapses.lock());
        let before = Instant::from_nanos(shared.live_until_nanos.swap(until.as_nanos(), SeqCst));
        drop(state);
        // The clock is read last, so that whoever has seen the lapse is sure to be woken.
        let now = shared.env.now();
        if before <= now && now < until {
            if lapses.len() == REMEMBERED_LAPSES {
                lapses.pop_front();
            }
            lapses.push_back(before..now);
            drop(lapses);
            shared.lapse_is_over.notify_waiters();
            shared.env.spawn(async move {
                metrics::counter!("roost_lease_lapses_total").increment(1);
                tracing::warn!(lapse = ?(now - before), "the lease had lapsed, and is live again");
            });
        }
        output
    }
}
