//! This incarnation's own lease, which is kept from the liveness thread.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use parking_lot::Mutex;
use roost_store::{Class, Condition, StoreError};
use roost_types::{Env, Incarnation, IncarnationId, Instant, Safeguard};
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;

use super::holder::{Grant, Heartbeat, Holder};
use super::probes::Probes;
use super::{Group, LeaseRecord, LeaseState, LeaseVersion};
use crate::tuning::{
    GRANT_OVERDUE, HEARTBEAT_INTERVAL, MAX_RECORDED_RIDE_OUT, MAX_STALL, PROBE_INTERVAL,
    WRITE_RETRY_DELAY, recorded_ride_out,
};
use crate::{Fence, FenceError};

/// This incarnation's own lease.
#[derive(Clone)]
pub struct Lease(Arc<Shared>);

struct Shared {
    /// Its tasks run among the requests.
    env: Env,
    incarnation: Incarnation,
    /// Only the liveness thread takes this lock. The others read `live_until_nanos`.
    state: Mutex<State>,
    live_until_nanos: AtomicU64,
    /// When the threads that serve requests last showed that they are not stuck.
    progress_at_nanos: AtomicU64,
    /// Whether the last write failed without the bucket's saying anything of the lease.
    is_bucket_away: AtomicBool,
    /// Says that a write may be due sooner than was thought.
    write_is_wanted: Notify,
    was_written: Notify,
    lapse_is_over: Notify,
    resigning: CancellationToken,
    over: CancellationToken,
}

struct State {
    holder: Holder,
    probes: Probes,
    /// Until when some watch needs probes.
    probe_until: Instant,
    group: Option<Group>,
    /// Whether `group` has yet to be written.
    has_new_group: bool,
}

/// What any thread may ask of a lease.
impl Lease {
    pub(super) fn hold(
        fence: Fence,
        first: LeaseVersion,
        sent: Instant,
        ride_out: Duration,
        check_progress: impl Fn() + Send + 'static,
    ) -> Self {
        let (env, incarnation) = (fence.env.clone(), first.record.incarnation.clone());
        let (now, ride_out) = (env.now(), recorded_ride_out(ride_out));
        assert!(ride_out <= MAX_RECORDED_RIDE_OUT, "no witness remembers an ending for so long");
        let holder = Holder::new(incarnation.id, sent, ride_out);
        let (probes, live_until) = (Probes::new(now), holder.live_until());
        let state = State { holder, probes, probe_until: now, group: None, has_new_group: false };
        let lease = Self(Arc::new(Shared {
            env: env.clone(),
            incarnation,
            live_until_nanos: live_until.as_nanos().into(),
            progress_at_nanos: now.as_nanos().into(),
            is_bucket_away: AtomicBool::new(false),
            state: state.into(),
            write_is_wanted: Notify::new(),
            was_written: Notify::new(),
            lapse_is_over: Notify::new(),
            resigning: CancellationToken::new(),
            over: CancellationToken::new(),
        }));
        metrics::gauge!("roost_lease_witnesses").set(0);
        env.spawn(lease.clone().show_progress(check_progress));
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
        let live_until = Instant::from_nanos(self.0.live_until_nanos.load(SeqCst));
        if live_until == Instant::default() || !self.0.is_bucket_away.load(SeqCst) {
            return Duration::ZERO;
        }
        self.0.env.now().max(live_until) - live_until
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

    /// Stops answering, and then marks the lease as ended so that nobody has to wait out its term.
    ///
    /// Once this returns the incarnation's machines are free to take.
    pub async fn resign(&self) {
        self.0.resigning.cancel();
        self.over().await;
    }

    /// Says which peers should be witnesses, best first. The first few that grant are named.
    pub fn set_candidates(&self, candidates: Vec<(IncarnationId, SocketAddr)>) {
        let lease = self.clone();
        let set = async move { lease.0.state.lock().holder.set_candidates(candidates) };
        self.0.env.liveness().spawn(set);
    }

    /// Runs among the requests, so it stops when they do.
    async fn show_progress(self, check_progress: impl Fn()) {
        while !self.0.over.is_cancelled() {
            check_progress();
            self.0.progress_at_nanos.store(self.0.env.now().as_nanos(), SeqCst);
            self.0.env.sleep_coarsely(GRANT_OVERDUE).await;
        }
    }

    /// Whether the host has deadlocked, for all that this thread can tell. It then falls silent, so
    /// that it is replaced.
    fn is_stalled(&self) -> bool {
        self.0.env.now() - Instant::from_nanos(self.0.progress_at_nanos.load(SeqCst)) > MAX_STALL
    }
}

/// What is done on the liveness thread.
impl Lease {
    /// The heartbeats to send now. Ask for them after each [`Lease::heartbeats_are_due`].
    pub fn heartbeats(&self) -> Vec<(SocketAddr, Heartbeat)> {
        if self.is_stalled() {
            return Vec::new();
        }
        self.0.state.lock().holder.heartbeats(self.0.env.now())
    }

    /// Waits for one interval, or until the lease has been written. A witness can count a version's
    /// term only from when it knows of it, so the sooner it is told, the sooner a failover can come.
    pub async fn heartbeats_are_due(&self) {
        let _ = self.0.env.timeout(HEARTBEAT_INTERVAL, self.0.was_written.notified()).await;
    }

    /// Takes in the answer to a heartbeat.
    pub fn on_grant(&self, grant: Grant) {
        self.update(|state| state.holder.on_grant(grant));
    }

    /// Shows `group` in the lease. A group is written at once, and its absence with the next
    /// renewal.
    pub fn publish(&self, group: Option<Group>) {
        let mut state = self.0.state.lock();
        (state.group, state.has_new_group) = (group, group.is_some());
        if state.has_new_group {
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

    /// Changes the state, and tells the other threads until when they may now answer.
    fn update<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let (shared, mut state) = (&self.0, self.0.state.lock());
        let output = change(&mut state);
        let until = state.holder.live_until();
        let before = Instant::from_nanos(shared.live_until_nanos.swap(until.as_nanos(), SeqCst));
        drop(state);
        // The clock is read last, so that whoever has seen the lapse is sure to be woken.
        let now = shared.env.now();
        if before <= now && now < until {
            shared.lapse_is_over.notify_waiters();
            shared.env.spawn(async move {
                metrics::counter!("roost_lease_lapses_total").increment(1);
                tracing::warn!(lapse = ?(now - before), "the lease had lapsed, and is live again");
            });
        }
        output
    }

    async fn write_until_over(self, fence: Fence, mut current: LeaseVersion, mut sent: Instant) {
        let (env, mut failures) = (&self.0.env, 0);
        loop {
            // Hosts that start together, or that an outage has held up, spread their writes out.
            let pause = PROBE_INTERVAL.min(WRITE_RETRY_DELAY * (1 << failures.min(4)));
            let not_before = sent + env.jitter(pause);
            tokio::select! {
                biased;
                () = self.0.resigning.cancelled() => self.update(|state| state.holder.stop()),
                () = self.until_write_is_due(sent, failures > 0) => {}
            }
            let is_resigning = self.0.resigning.is_cancelled();
            if failures > 0 {
                env.sleep_until(not_before).await;
            }
            sent = env.now();
            match self.write(&fence, &current, is_resigning).await {
                Ok(_) if is_resigning => break,
                Ok(written) => (current, failures) = (written, 0),
                Err(StoreError::Refused) => match self.read_back(&fence, &current).await {
                    // The next write is no retry, and need not wait.
                    Some(found) if found != current => (current, failures) = (found, 0),
                    Some(_) => failures += 1,
                    None => break,
                },
                Err(_) => {
                    failures += 1;
                    metrics::counter!("roost_lease_renewal_failures_total").increment(1);
                }
            }
        }
        self.update(|state| state.holder.stop());
        self.0.over.cancel();
    }

    /// `last_sent` is when the last write was sent, and `has_failed` says whether it did.
    async fn until_write_is_due(&self, last_sent: Instant, has_failed: bool) {
        let env = &self.0.env;
        loop {
            let (now, probe) = (env.now(), last_sent + PROBE_INTERVAL);
            let due = match &*self.0.state.lock() {
                _ if self.is_stalled() => now + WRITE_RETRY_DELAY,
                state if has_failed || state.has_new_group => now,
                state if now < state.probe_until => state.holder.write_due().min(probe),
                state => state.holder.write_due(),
            };
            if due <= now {
                return;
            }
            let _ = env.timeout_at(due, self.0.write_is_wanted.notified()).await;
        }
    }

    async fn write(
        &self,
        fence: &Fence,
        current: &LeaseVersion,
        is_resigning: bool,
    ) -> Result<LeaseVersion, StoreError> {
        let (write, group) = self.update(|state| {
            if is_resigning {
                state.holder.stop();
            }
            state.has_new_group = false;
            (state.holder.begin_write(fence.env.now()), state.group)
        });
        let record = LeaseRecord {
            number: write.number,
            state: if is_resigning { LeaseState::Ended } else { LeaseState::Held },
            group,
            ..current.record.clone().with_witnesses(write.witnesses, write.ride_out)
        };
        let witnesses = record.witnesses.len() as f64;
        let condition = Condition::Matches(current.etag.clone());
        let outcome = fence.write_lease(record, condition, Class::Lease).await;
        self.0.is_bucket_away.store(!matches!(outcome, Ok(_) | Err(StoreError::Refused)), SeqCst);
        self.update(|state| match &outcome {
            Ok(_) => {
                state.holder.on_acknowledged();
                self.0.was_written.notify_one();
                state.probes.on_acknowledged(write.sent, fence.env.now());
            }
            Err(_) => state.probes.on_failed(write.sent),
        });
        outcome.inspect(|_| metrics::gauge!("roost_lease_witnesses").set(witnesses))
    }

    /// Finds out why a write was refused: the lease was ended or revoked, or an earlier write has
    /// landed unseen. Returns the version to replace next, or None if the lease has ended.
    async fn read_back(&self, fence: &Fence, current: &LeaseVersion) -> Option<LeaseVersion> {
        match fence.read_lease(self.incarnation().id, Class::Lease).await {
            Ok(found) => {
                let found = found.filter(|found| found.record.state != LeaseState::Ended)?;
                // Resigning spares the others from waiting out the ride-out.
                if found.record.state == LeaseState::Revoked {
                    self.0.resigning.cancel();
                }
                Some(found)
            }
            // Nobody else may end a lease that they cannot read, and it may have been revoked
            // before it was spoilt. So its holder stops answering, and ends it.
            Err(FenceError::Unreadable { .. }) => {
                self.update(|state| state.holder.stop());
                self.0.resigning.cancel();
                let ended = LeaseRecord { state: LeaseState::Ended, ..current.record.clone() };
                let outcome = fence.write_lease(ended, Condition::None, Class::Lease).await;
                outcome.is_err().then(|| current.clone())
            }
            Err(_) => Some(current.clone()),
        }
    }
}
