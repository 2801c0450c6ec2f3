//! The limiter, which keeps a host from asking more of the bucket than the bucket can do.
//!
//! ```text
//! a wake, a takeover,  ─► adaptive concurrency limit ─► its calls ─► rate limit, by ─► the store
//! a create, a transfer    (sheds what would be late)    other calls ┘  priority class
//! ```
//!
//! A store shows in two ways that it is overloaded, and each has its control law:
//!
//! - It refuses calls. Every call passes a rate limit (`rate`), in the queue of its [`Class`]
//!   (`calls`).
//! - It gets slow. [`Work`] is admitted whole under a concurrency limit (`concurrency`), so that
//!   some of it ends in time rather than all of it late.
//!
//! Both wait in the same kind of `queue`, and both give a [`Permit`]. Under either the more urgent
//! class gets most of the turns, and every class gets some (`shares`). [`Speculative`] work never
//! waits, and runs only while there is headroom. Lease calls pass the limiter by, and uploads give
//! way to them (`link`).
//! `journal/decisions/limiter.md` says why one law is not enough.

mod calls;
mod concurrency;
mod link;
mod queue;
mod rate;
mod shares;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use roost_types::{Env, Instant};

use self::calls::CallScheduler;
use self::concurrency::{Baseline, ConcurrencyLimit};
pub use self::queue::Class;
use self::queue::Priority;
use crate::tuning::{
    CREATES, LINK_IS_FULL_AFTER, MAX_CREATE_WAIT, MAX_FAILURES, MAX_HEDGES, MAX_PREFETCH_BYTES,
    MAX_REQUEST_WAIT, MAX_UPLOAD_PAUSE, NARROW_LINK_OBJECT_BYTES, OVERLOAD_LASTS, RATE_INTERVAL,
    TAKEOVERS, TRANSFERS, WAKES,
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
    calls: CallScheduler,
    /// Whether a task is sleeping until the rate limit lets the next call start.
    timer_is_set: bool,
    /// One for each kind of [`Work`].
    work: [ConcurrencyLimit; 6],
    /// The weight that each kind of [`Speculative`] work may still take.
    speculative_room: [u64; 2],
    /// Of reads, and of writes.
    baselines: [Baseline; 2],
    /// Until this time the bucket counts as overloaded, because work has been shed. In a long
    /// overload a host's queues are often empty for a moment, which means nothing.
    overloaded_until: Instant,
}

impl State {
    fn has_headroom(&self, work: Work, now: Instant) -> bool {
        now >= self.overloaded_until && self.work[work as usize].has_headroom(now)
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
    Call(Priority),
    Work { work: Work, priority: Priority, started: Option<Instant> },
    Speculative(Speculative),
}

impl Limiter {
    pub(crate) fn new(env: Env) -> Self {
        let state = Mutex::new(State {
            calls: CallScheduler::default(),
            timer_is_set: false,
            work: [TRANSFERS, TRANSFERS, TRANSFERS, WAKES, TAKEOVERS, CREATES]
                .map(ConcurrencyLimit::new),
            speculative_room: [MAX_HEDGES, MAX_PREFETCH_BYTES],
            baselines: Default::default(),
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
        let is_full = limits.iter().any(|limit| limit.queued_for(now) >= LINK_IS_FULL_AFTER);
        LinkState {
            is_narrow: is_full || limits[0].link().is_narrow(),
            is_queueing: limits.iter().any(|limit| limit.is_queueing()),
            is_full,
            is_silent: state.calls.unanswered >= MAX_FAILURES,
            idle_latency: limits
                .iter()
                .map(|it| it.link().idle_latency())
                .max()
                .unwrap_or_default(),
        }
    }

    /// How long a small call has lately taken: a read or a write, whichever is slower.
    pub fn call_latency(&self) -> Duration {
        let [reads, writes] = &self.0.state.lock().baselines;
        reads.average().max(writes.average())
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
    pub(crate) async fn admit_eventually(&self, work: Work, class: Class, weight: u64) -> Permit {
        let priority = self.next_priority(class);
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

    /// Waits until one attempt at a call may be sent. Fails at once if its queue is full.
    pub(crate) async fn admit_call(&self, priority: Priority) -> Result<Permit, Overloaded> {
        let admitted = {
            let (mut state, now) = self.lock();
            let admitted = state.calls.push(priority).ok_or(Overloaded)?;
            self.start_calls(state, now);
            admitted
        };
        let permit = Permit { limiter: self.clone(), weight: 0, purpose: Purpose::Call(priority) };
        let _ = admitted.await;
        Ok(permit)
    }

    /// Whether the store has lately asked this host to slow down.
    pub(crate) fn is_throttled(&self) -> bool {
        let (mut state, now) = self.lock();
        state.calls.rate.advance(now);
        state.calls.rate.is_in_force()
    }

    /// Records that the store answered a call which was sent at `sent` with a request to slow down.
    pub(crate) fn record_throttling(&self, sent: Instant) {
        let (mut state, now) = self.lock();
        state.calls.rate.advance(now);
        state.calls.rate.decrease(sent);
        // Calls now queue here, under the rate limit. Fewer wakes would only leave their turns to takeovers.
        state.work[Work::Wake as usize].raise_count_limit(2 * TAKEOVERS.initial);
    }

    /// Records whether the store answered an attempt. While it answers none, the calls that no
    /// request waits for are sent one at a time.
    pub(crate) fn record_answer(&self, was_answered: bool) {
        let (mut state, now) = self.lock();
        if !was_answered {
            state.calls.unanswered = state.calls.unanswered.saturating_add(1);
        } else if std::mem::take(&mut state.calls.unanswered) > 0 {
            self.start_calls(state, now);
        }
    }

    /// Records the latency of a small read or write, which shows how distant the bucket is.
    pub(crate) fn record_latency(&self, is_write: bool, latency: Duration) {
        let mut state = self.0.state.lock();
        state.baselines[usize::from(is_write)].record(latency);
        let [reads, writes] = state.baselines.each_ref().map(Baseline::target_scale);
        state.work.iter_mut().for_each(|limit| limit.scale_target(reads.max(writes)));
    }

    /// Records a renewal of the lease that was sent at `sent`, as it stood at `ended`.
    pub(crate) fn record_renewal(&self, sent: Instant, ended: Instant, is_answered: bool) {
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
    fn start_calls(&self, mut state: MutexGuard<State>, now: Instant) {
        let Err(wait) = state.calls.admit(now) else { return };
        if std::mem::replace(&mut state.timer_is_set, true) {
            return;
        }
        drop(state);
        let limiter = self.clone();
        self.0.env.spawn(async move {
            limiter.0.env.sleep(wait.clamp(RATE_INTERVAL / 20, RATE_INTERVAL)).await;
            let (mut state, now) = limiter.lock();
            state.timer_is_set = false;
            limiter.start_calls(state, now);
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
            Purpose::Call(_) => {}
            Purpose::Work { work, .. } => state.work[work as usize].release_weight(surplus),
            Purpose::Speculative(kind) => state.speculative_room[kind as usize] += surplus,
        }
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let (mut state, now) = self.limiter.lock();
        match self.purpose {
            Purpose::Call(priority) => {
                state.calls.remove(priority);
                self.limiter.start_calls(state, now);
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
        let once_quick = [[40; 10], [400; 10]].concat();
        assert!(time_for_a_burst(&once_quick).await > Duration::from_secs(20));
    }

    /// P1580.
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "the wakes were held back")]
    async fn known_bug_a_bucket_that_has_become_slow_with_no_work_is_taken_for_distant() {
        let took = time_for_a_burst(&[[40; 10], [400; 10]].concat()).await;
        assert!(took < Duration::from_secs(4), "the wakes were held back");
    }

    /// P1580.
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "the wakes were held back")]
    async fn known_bug_wakes_keep_their_pace_if_the_bucket_becomes_slow_while_some_are_running() {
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
        let slowest = slowest_call_of_a_swamped_fleet(20).await;
        assert!(slowest < crate::tuning::SLOW_CALL, "{slowest:?}");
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
