//! The limiter, which keeps a host from asking more of the bucket than the bucket can do.
//!
//! ```text
//! a wake, a takeover,  ─► adaptive concurrency limit ─► its calls ─► rate limits: the ─► the store
//! a create, a transfer    (sheds what would be late)    other calls ┘  folder's, the host's
//! ```
//!
//! A store shows in two ways that it is overloaded, and each has its control law:
//!
//! - It refuses calls. Every call passes a rate limit (`rate`), in the queue of its [`Class`]
//!   (`calls`). A folder that is refused has a limit of its own (`folders`).
//! - It gets slow. [`Work`] is admitted whole under a concurrency limit (`concurrency`), so that
//!   some of it ends in time rather than all of it late. What is in time depends on its `distance`.
//!
//! Both wait in the same kind of `queue`, and both give a [`Permit`]. Under either the more urgent
//! class gets most of the turns, and every class gets some (`shares`). [`Speculative`] work never
//! waits, and runs only while there is headroom. Lease calls pass the limiter by, and uploads give
//! way to them (`link`).
//! `journal/decisions/limiter.md` says why one law is not enough.

mod calls;
mod concurrency;
mod distance;
mod folders;
mod link;
mod queue;
mod rate;
mod shares;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use roost_types::{Env, Instant};

use self::concurrency::ConcurrencyLimit;
use self::distance::Distance;
use self::folders::Schedulers;
pub(crate) use self::folders::{Folder, Scope};
pub use self::queue::Class;
pub(crate) use self::queue::Priority;
use crate::StoreError;
use crate::tuning::{
    CREATES, MAX_CREATE_WAIT, MAX_FAILURES, MAX_HEDGES, MAX_PREFETCH_BYTES, MAX_REQUEST_WAIT,
    MAX_TARGET_SCALE, MAX_UPLOAD_PAUSE, NARROW_LINK_OBJECT_BYTES, OVERLOAD_LASTS, QUICK_LINK_LASTS,
    RATE_INTERVAL, TAKEOVERS, TRANSFERS, WAKES,
};

/// A kind of work that is admitted whole. Each has its own adaptive concurrency limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Work {
    /// A large write, weighed in bytes. [`crate::Bucket::put`] takes this permit itself.
    Upload,
    /// The same for a write of middling size.
    SmallUpload,
    /// The same for a large read by [`crate::Bucket::get`].
    Download,
    /// The reads of one cold wake, weighed in bytes.
    Wake,
    /// The calls that take over one machine for a request. Each takeover weighs 1.
    Takeover,
    /// The calls that create one machine. Each create weighs 1.
    Create,
}

/// A kind of work that may turn out to be wasted. Each has a fixed limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Speculative {
    /// The second copy of a slow read. Each weighs 1.
    Hedge,
    /// Reads of what a running guest has not yet asked for, weighed in bytes.
    Prefetch,
}

/// The limiter has shed the work, and nothing was sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("more is waiting for the bucket than it can do in time")]
pub struct Overloaded;

/// The state of a host's link to the bucket.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LinkState {
    /// Whether it is full, or uploads have lately held up the lease.
    pub is_narrow: bool,
    /// Whether an upload is waiting for room on it.
    pub is_queueing: bool,
    /// Whether some have been for longer than a burst explains.
    pub is_full: bool,
    /// Whether the bucket has stopped answering.
    pub is_silent: bool,
    /// How long a small write takes while nothing is being uploaded.
    pub idle_latency: Duration,
}

/// One host's limiter. Clones share it.
#[derive(Clone)]
pub struct Limiter(Arc<Shared>);

struct Shared {
    env: Env,
    next_sequence: AtomicU64,
    state: Mutex<State>,
}

struct State {
    calls: Schedulers,
    /// One for each kind of [`Work`].
    work: [ConcurrencyLimit; 6],
    /// The weight that each kind of [`Speculative`] work may still take.
    speculative_room: [u64; 2],
    distance: Distance,
    /// Until this time the bucket counts as overloaded, because work has been shed. In a long
    /// overload a host's queues are often empty for a moment, which means nothing.
    overloaded_until: Instant,
}

impl State {
    fn has_headroom(&self, work: Work, now: Instant) -> bool {
        now >= self.overloaded_until && self.work[work as usize].has_headroom(now)
    }

    /// Whether this host has had enough work in flight since `time` to make a queue at the store.
    fn was_loaded_since(&self, time: Instant) -> bool {
        let kinds = [Work::Download, Work::Wake, Work::Takeover, Work::Create];
        kinds.into_iter().any(|work| self.work[work as usize].was_loaded_since(time))
    }

    /// Whether a call that has just taken `latency` may have waited behind this host's uploads.
    fn was_held_up(&self, latency: Duration, now: Instant) -> bool {
        let limits = [Work::Upload, Work::SmallUpload].map(|work| &self.work[work as usize]);
        limits
            .iter()
            .any(|it| it.has_worked_since(now - latency) && latency > 2 * it.link().idle_latency())
    }

    fn scale_targets(&mut self) {
        let scale = self.distance.target_scale();
        self.work.iter_mut().for_each(|limit| limit.scale_target(scale));
        self.calls.host.is_distant = scale >= MAX_TARGET_SCALE;
    }
}

/// The right to use the bucket, or a position in the queue for it. Drop it when the work has ended,
/// well or badly.
#[must_use = "dropping a permit gives it up"]
pub struct Permit {
    limiter: Limiter,
    weight: u64,
    purpose: Purpose,
}

#[derive(Clone, Copy)]
enum Purpose {
    Call(Scope, Priority),
    Work { work: Work, priority: Priority, started: Option<Instant> },
    Speculative(Speculative),
}

impl Limiter {
    pub(crate) fn new(env: Env) -> Self {
        let state = Mutex::new(State {
            calls: Schedulers::default(),
            work: [TRANSFERS, TRANSFERS, TRANSFERS, WAKES, TAKEOVERS, CREATES]
                .map(ConcurrencyLimit::new),
            speculative_room: [MAX_HEDGES, MAX_PREFETCH_BYTES],
            distance: Distance::default(),
            overloaded_until: Instant::default(),
        });
        Self(Arc::new(Shared { env, next_sequence: AtomicU64::new(0), state }))
    }

    /// Whether the bucket keeps up with this kind of work, with room to spare. Ask this before
    /// starting anything that can be left out or put off.
    pub fn has_headroom(&self, work: Work) -> bool {
        let (state, now) = self.lock();
        let has_headroom = |work| state.has_headroom(work, now);
        // A takeover is followed by a cold wake, so it needs headroom for that too.
        has_headroom(work) && (work != Work::Takeover || has_headroom(Work::Wake))
    }

    /// Whether the bucket is short of room for this kind of work, so that some has to wait, or
    /// some work has just been shed.
    pub fn is_queueing(&self, work: Work) -> bool {
        let (state, now) = self.lock();
        now < state.overloaded_until || state.work[work as usize].is_queueing()
    }

    /// What the uploads and the lease's renewals have shown of the link to the bucket.
    pub fn link_state(&self) -> LinkState {
        let (state, now) = self.lock();
        let limits = [Work::Upload, Work::SmallUpload].map(|work| &state.work[work as usize]);
        let is_full = limits.iter().any(|limit| limit.queued_for(now) >= QUICK_LINK_LASTS);
        LinkState {
            is_narrow: is_full || limits[0].link().is_narrow(),
            is_queueing: limits.iter().any(|limit| limit.is_queueing()),
            is_full,
            is_silent: state.calls.host.unanswered >= MAX_FAILURES,
            idle_latency: limits
                .iter()
                .map(|it| it.link().idle_latency())
                .max()
                .unwrap_or_default(),
        }
    }

    /// How long a small call has lately taken: a read or a write, whichever is slower.
    pub fn call_latency(&self) -> Duration {
        self.0.state.lock().distance.latency()
    }

    /// How large an object should be at most, while larger ones would hold up the lease.
    pub fn max_upload_bytes(&self) -> Option<u64> {
        let is_narrow = self.0.state.lock().work[Work::Upload as usize].link().is_narrow();
        is_narrow.then_some(NARROW_LINK_OBJECT_BYTES)
    }

    /// The size of an object to write alone before any large one, if nothing is known of the link.
    pub fn test_upload_bytes(&self) -> Option<u64> {
        let (state, now) = self.lock();
        state.work[Work::Upload as usize].link().needs_test(now).then_some(NARROW_LINK_OBJECT_BYTES)
    }

    /// Waits until work that a request needs may start. Fails at once if the wait would be too
    /// long.
    pub async fn admit(&self, work: Work, weight: u64) -> Result<Permit, Overloaded> {
        self.admit_after(async {}, work, weight).await
    }

    /// The same for work that must first wait for its `turn` elsewhere. Whether it is shed is decided
    /// before that wait, so that a refusal is still prompt.
    pub async fn admit_after(
        &self,
        turn: impl Future<Output = ()>,
        work: Work,
        weight: u64,
    ) -> Result<Permit, Overloaded> {
        let should_shed = {
            let (state, now) = self.lock();
            let should_shed = |work| state.work[work as usize].should_shed(MAX_REQUEST_WAIT, now);
            // A takeover whose cold wake would be shed would only delay that refusal.
            should_shed(work) || work == Work::Takeover && should_shed(Work::Wake)
        };
        let admitted = self.admit_eventually(work, Class::Waiting, weight);
        if !should_shed {
            turn.await;
            if let Ok(permit) = self.0.env.timeout(MAX_REQUEST_WAIT, admitted).await {
                return Ok(permit);
            }
        }
        self.0.state.lock().overloaded_until = self.0.env.now() + OVERLOAD_LASTS;
        metrics::counter!("roost_wakes_refused_total").increment(1);
        Err(Overloaded)
    }

    /// The same for a create. One that is shed says nothing of the bucket's room for other work, since
    /// creates have a share of their own.
    pub async fn admit_create(&self) -> Result<Permit, Overloaded> {
        let should_shed = {
            let (state, now) = self.lock();
            state.work[Work::Create as usize].should_shed(MAX_CREATE_WAIT, now)
        };
        let admitted = self.admit_eventually(Work::Create, Class::Create, 1);
        if !should_shed && let Ok(permit) = self.0.env.timeout(MAX_CREATE_WAIT, admitted).await {
            return Ok(permit);
        }
        metrics::counter!("roost_creates_refused_total").increment(1);
        Err(Overloaded)
    }

    /// Admits speculative work if cold wakes have headroom and its own limit has room.
    pub fn try_admit(&self, kind: Speculative, weight: u64) -> Option<Permit> {
        let (mut state, now) = self.lock();
        if !state.has_headroom(Work::Wake, now) {
            return None;
        }
        let room = &mut state.speculative_room[kind as usize];
        *room = room.checked_sub(weight)?;
        Some(Permit { limiter: self.clone(), weight, purpose: Purpose::Speculative(kind) })
    }

    /// Waits until work may start, however long that takes. The queue has no bound of its own, so
    /// the callers must be bounded in number.
    async fn admit_eventually(&self, work: Work, class: Class, weight: u64) -> Permit {
        self.admit_at(self.next_priority(class), work, weight).await
    }

    /// The same for work that has a position already.
    pub(crate) async fn admit_at(&self, priority: Priority, work: Work, weight: u64) -> Permit {
        let admitted = {
            let (mut state, now) = self.lock();
            state.work[work as usize].push(priority, weight, now)
        };
        let purpose = |started| Purpose::Work { work, priority, started };
        let mut permit = Permit { limiter: self.clone(), weight, purpose: purpose(None) };
        let _ = admitted.await;
        permit.purpose = purpose(Some(self.0.env.now()));
        permit
    }

    /// A position behind everything of this class that has arrived so far.
    pub(crate) fn next_priority(&self, class: Class) -> Priority {
        Priority { class, sequence: self.0.next_sequence.fetch_add(1, Relaxed) }
    }

    /// Waits until `scope` lets one attempt at a call be sent. Fails at once if its queue is full. A
    /// folder that is not throttled needs no permit.
    pub(crate) async fn admit_call(
        &self,
        scope: Scope,
        priority: Priority,
    ) -> Result<Option<Permit>, Overloaded> {
        let admitted = {
            let (mut state, now) = self.lock();
            if matches!(scope, Scope::Folder(folder) if !state.calls.is_throttled(folder, now)) {
                return Ok(None);
            }
            let admitted = state.calls.of(scope).and_then(|calls| calls.push(priority));
            self.start_calls(scope, state, now);
            admitted.ok_or(Overloaded)?
        };
        let purpose = Purpose::Call(scope, priority);
        let permit = Permit { limiter: self.clone(), weight: 0, purpose };
        let _ = admitted.await;
        Ok(Some(permit))
    }

    /// Whether the store has lately asked this host to slow down, in `folder` or in many.
    pub(crate) fn is_throttled(&self, folder: Folder) -> bool {
        let (mut state, now) = self.lock();
        state.calls.host.rate.advance(now);
        state.calls.host.rate.is_in_force() || state.calls.is_throttled(folder, now)
    }

    /// Records that the store answered a call which was sent at `sent` with a request to slow down.
    pub(crate) fn record_throttling(&self, folder: Folder, sent: Instant) {
        let (mut state, now) = self.lock();
        if state.calls.record_refusal(folder, sent, now) {
            // Calls now queue here, under the rate limit. Fewer wakes would only leave their turns to takeovers.
            state.work[Work::Wake as usize].raise_count_limit(2 * TAKEOVERS.initial);
        }
    }

    /// Records how an attempt ended. While the store answers none, the calls that no request waits
    /// for are sent one at a time.
    pub(crate) fn record_outcome(&self, folder: Folder, sent: Instant, error: Option<&StoreError>) {
        let (mut state, now) = self.lock();
        if matches!(error, None | Some(StoreError::NotFound | StoreError::Refused)) {
            state.calls.record_acceptance(folder, sent, now);
        }
        let unanswered = &mut state.calls.host.unanswered;
        if error.is_some_and(StoreError::is_silence) {
            *unanswered = unanswered.saturating_add(1);
        } else if std::mem::take(unanswered) > 0 {
            self.start_calls(Scope::Host, state, now);
        }
    }

    /// Records that a large upload has timed out, though the bucket answers the lease's calls.
    pub(crate) fn record_upload_timeout(&self) {
        self.0.state.lock().work[Work::Upload as usize].start_over();
    }

    /// Records the latency of a small read or write, which shows how distant the bucket is.
    pub(crate) fn record_latency(&self, is_write: bool, latency: Duration) {
        let (mut state, now) = self.lock();
        let is_loaded = state.was_loaded_since(now - latency) || state.was_held_up(latency, now);
        state.distance.record(is_write, latency, is_loaded, now);
        state.scale_targets();
    }

    /// Records a renewal of the lease that was sent at `sent`, as it stood at `ended`.
    pub(crate) fn record_renewal(&self, sent: Instant, ended: Instant, is_answered: bool) {
        let (mut state, now) = self.lock();
        // A lease counts for more than the pace of wakes.
        if !is_answered && state.was_loaded_since(sent) {
            state.distance.fail_trial(now);
            state.scale_targets();
        }
        drop(state);
        for work in [Work::Upload, Work::SmallUpload] {
            if self.0.state.lock().work[work as usize].record_renewal(sent, ended, is_answered) {
                let limiter = self.clone();
                self.0.env.spawn(async move {
                    limiter.0.env.sleep(MAX_UPLOAD_PAUSE).await;
                    limiter.0.state.lock().work[work as usize].end_pause();
                });
            }
        }
    }

    /// The time is read under the lock, so that the state never sees it go backwards.
    fn lock(&self) -> (MutexGuard<'_, State>, Instant) {
        (self.0.state.lock(), self.0.env.now())
    }

    /// Starts the calls that may start, and sets a timer for any that the rate limit holds back.
    fn start_calls(&self, scope: Scope, mut state: MutexGuard<State>, now: Instant) {
        let Some(calls) = state.calls.of(scope) else { return };
        let Err(wait) = calls.admit(now) else { return };
        if std::mem::replace(&mut calls.timer_is_set, true) {
            return;
        }
        drop(state);
        let limiter = self.clone();
        self.0.env.spawn(async move {
            limiter.0.env.sleep(wait.clamp(RATE_INTERVAL / 20, RATE_INTERVAL)).await;
            let (mut state, now) = limiter.lock();
            if let Some(calls) = state.calls.of(scope) {
                calls.timer_is_set = false;
            }
            limiter.start_calls(scope, state, now);
        });
    }
}

impl Permit {
    /// Gives back part of a permit for work that has turned out to weigh at most `weight`.
    pub fn shrink_to(&mut self, weight: u64) {
        let (surplus, mut state) =
            (self.weight.saturating_sub(weight), self.limiter.0.state.lock());
        self.weight -= surplus;
        match self.purpose {
            Purpose::Call(..) => {}
            Purpose::Work { work, .. } => state.work[work as usize].release_weight(surplus),
            Purpose::Speculative(kind) => state.speculative_room[kind as usize] += surplus,
        }
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let (mut state, now) = self.limiter.lock();
        match self.purpose {
            Purpose::Call(scope, priority) => {
                let calls = state.calls.of(scope).expect("a folder is kept while it has calls");
                calls.remove(priority);
                self.limiter.start_calls(scope, state, now);
            }
            Purpose::Work { work, priority, started } => {
                state.work[work as usize].remove(priority, self.weight, started, now);
            }
            Purpose::Speculative(kind) => state.speculative_room[kind as usize] += self.weight,
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use roost_types::TokioTimeRuntime;

    use super::*;

    /// How long 200 wakes of 500 ms take in all, after lease writes that took `writes_ms`.
    async fn time_for_a_burst(writes_ms: &[u64]) -> Duration {
        let env = Env::new(TokioTimeRuntime::seeded(1));
        let (limiter, began) = (Limiter::new(env.clone()), env.now());
        writes_ms.iter().for_each(|&ms| limiter.record_latency(true, Duration::from_millis(ms)));
        let wake = async |_| {
            let _permit = limiter.admit_eventually(Work::Wake, Class::Waiting, 1 << 20).await;
            env.sleep(Duration::from_millis(500)).await;
        };
        join_all((0..200).map(wake)).await;
        env.now() - began
    }

    #[tokio::test(start_paused = true)]
    async fn a_bucket_that_was_always_slow_is_not_taken_for_overloaded() {
        assert!(time_for_a_burst(&[400; 20]).await < Duration::from_secs(4));
    }

    #[tokio::test(start_paused = true)]
    async fn wakes_that_are_slow_where_small_calls_are_quick_are_held_back() {
        assert!(time_for_a_burst(&[40; 20]).await > Duration::from_secs(20));
    }

    /// P1580.
    #[tokio::test(start_paused = true)]
    async fn a_bucket_that_has_become_slow_with_no_work_is_taken_for_distant() {
        let took = time_for_a_burst(&[[40; 10], [400; 10]].concat()).await;
        assert!(took < Duration::from_secs(4), "the wakes were held back");
    }

    /// P1580.
    #[tokio::test(start_paused = true)]
    async fn wakes_keep_their_pace_if_the_bucket_becomes_slow_while_some_are_running() {
        let env = Env::new(TokioTimeRuntime::seeded(1));
        let (limiter, began) = (Limiter::new(env.clone()), env.now());
        limiter.record_latency(true, Duration::from_millis(10));
        let call = || env.sleep(Duration::from_millis(700));
        let renew = async {
            for _ in 0..30 {
                let sent = env.now();
                call().await;
                limiter.record_latency(true, env.now() - sent);
            }
        };
        let wake = async |nth: u64| {
            env.sleep(Duration::from_millis(50 * nth)).await;
            let _permit = limiter.admit_eventually(Work::Wake, Class::Waiting, 16 << 10).await;
            call().await;
        };
        futures::join!(renew, join_all((0..400).map(wake)));
        assert!(env.now() - began < Duration::from_secs(30), "the wakes were held back");
    }

    /// The slowest call in the last of three minutes. Each of 40 hosts renews its lease, and has small
    /// wakes waiting. Of these, `resting` get them in bursts, and rest for a whole renewal after each.
    /// The store serves 16 calls at a time.
    async fn slowest_call_of_a_swamped_fleet(resting: usize) -> Duration {
        let env = Env::new(TokioTimeRuntime::seeded(1));
        let (store, began) = (tokio::sync::Semaphore::new(16), env.now());
        let slowest = std::cell::Cell::new(Duration::ZERO);
        let call = async || {
            let (sent, _turn) = (env.now(), store.acquire().await);
            env.sleep(Duration::from_millis(40)).await;
            if sent - began > Duration::from_secs(120) {
                slowest.set(slowest.get().max(env.now() - sent));
            }
            sent
        };
        let host = async |nth| {
            let (limiter, renewed) = (Limiter::new(env.clone()), tokio::sync::Notify::new());
            limiter.record_latency(true, Duration::from_millis(40));
            let renew = async {
                loop {
                    let sent = call().await;
                    limiter.record_latency(true, env.now() - sent);
                    renewed.notify_waiters();
                    env.sleep(Duration::from_millis(500)).await;
                }
            };
            let wake = async || {
                let _permit = limiter.admit_eventually(Work::Wake, Class::Waiting, 16 << 10).await;
                call().await;
            };
            let keep_waking = async |_| loop {
                wake().await;
            };
            let work = async {
                if nth >= resting {
                    join_all((0..64).map(keep_waking)).await;
                }
                loop {
                    join_all((0..64).map(|_| wake())).await;
                    // The first may have been sent during the burst.
                    renewed.notified().await;
                    renewed.notified().await;
                }
            };
            futures::join!(renew, work);
        };
        let _ = env.timeout(Duration::from_secs(180), join_all((0..40).map(host))).await;
        slowest.get()
    }

    #[tokio::test(start_paused = true)]
    async fn the_queue_that_a_fleet_makes_at_a_store_is_not_taken_for_distance() {
        let slowest = slowest_call_of_a_swamped_fleet(0).await;
        assert!(slowest < crate::tuning::SLOW_CALL, "{slowest:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn hosts_that_rest_between_bursts_do_not_take_the_fleets_queue_for_distance() {
        for resting in [4, 10, 20, 40] {
            let slowest = slowest_call_of_a_swamped_fleet(resting).await;
            assert!(slowest < crate::tuning::SLOW_CALL, "{slowest:?}");
        }
    }

    /// The store serves one call at a time, whatever its size. Writes and takeovers would wait in the same queue.
    #[tokio::test(start_paused = true)]
    async fn small_wakes_leave_no_lasting_queue_at_a_store_that_is_short_of_calls() {
        let env = Env::new(TokioTimeRuntime::seeded(1));
        let (limiter, store) = (Limiter::new(env.clone()), tokio::sync::Mutex::new(()));
        let wake = async |_| {
            let _permit = limiter.admit_eventually(Work::Wake, Class::Waiting, 16 << 10).await;
            let (sent, _turn) = (env.now(), store.lock().await);
            env.sleep(Duration::from_millis(100)).await;
            env.now() - sent
        };
        let slowest = join_all((0..300).map(wake)).await.into_iter().skip(100).max();
        assert!(slowest < Some(crate::tuning::READ_TIMEOUT), "{slowest:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn speculative_work_is_bounded_and_gives_way_to_queued_wakes() {
        let env = Env::new(TokioTimeRuntime::seeded(1));
        let limiter = Limiter::new(env.clone());
        let hedge = || limiter.try_admit(Speculative::Hedge, 1);
        let hedges: Vec<_> = std::iter::from_fn(hedge).take(1000).collect();
        assert_eq!(hedges.len() as u64, MAX_HEDGES);
        drop(hedges);

        let wake = || limiter.admit(Work::Wake, WAKES.max);
        let (_running, mut queued) = ([wake().await, wake().await], Box::pin(wake()));
        assert!(futures::poll!(&mut queued).is_pending());
        assert!(hedge().is_none() && !limiter.has_headroom(Work::Takeover));
        drop(queued);
        assert!(hedge().is_some() && limiter.has_headroom(Work::Takeover));
    }
}
