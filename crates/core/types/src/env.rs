//! Time, tasks and chance, as parameters: the code that ships also runs under a seeded simulator.

use std::future::Future;
use std::ops::{Add, Sub};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::future::{AbortHandle, BoxFuture, FutureExt};
use serde::{Deserialize, Serialize};
use tokio_util::sync::CancellationToken;

use crate::tuning::{LAG_PER_STRETCH, MAX_STRETCH, TICK};
use crate::{FleetFormat, Formats};

/// A reading of one host's steady clock, which is never slewed, and counts while the host is suspended.
///
/// Readings of different hosts cannot be compared.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Instant(u64);

impl Instant {
    /// The reading that many nanoseconds after the clock's origin.
    pub const fn from_nanos(nanos: u64) -> Self {
        Self(nanos)
    }

    /// Nanoseconds since the clock's origin.
    pub const fn as_nanos(self) -> u64 {
        self.0
    }
}

fn nanos(duration: Duration) -> u64 {
    u64::try_from(duration.as_nanos()).unwrap_or(u64::MAX)
}

impl Add<Duration> for Instant {
    type Output = Self;
    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(nanos(duration)))
    }
}

impl Sub<Duration> for Instant {
    type Output = Self;
    fn sub(self, duration: Duration) -> Self {
        Self(self.0.saturating_sub(nanos(duration)))
    }
}

impl Sub for Instant {
    type Output = Duration;
    /// Zero if `earlier` is in fact later.
    fn sub(self, earlier: Self) -> Duration {
        Duration::from_nanos(self.0.saturating_sub(earlier.0))
    }
}

/// A protection that a test build can take out, to show that the checks notice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Safeguard {
    /// Log entries are written only if their place is still free.
    Fence,
    /// No answer leaves a host without a live lease.
    LeaseCheck,
    /// A volume write is acknowledged only once it is in the bucket.
    DurableAck,
    /// Activity stays in the owner's memory, rather than costing a gossiped row per request.
    QuietActivity,
}

/// What a host needs from the world besides its network and its bucket.
pub trait Runtime: Send + Sync + 'static {
    /// Reads the steady clock.
    fn now(&self) -> Instant;
    /// Completes once the steady clock has reached `deadline`.
    fn sleep_until(&self, deadline: Instant) -> BoxFuture<'static, ()>;
    /// How late that may be, though nothing else is running.
    fn timer_slack(&self) -> Duration {
        Duration::ZERO
    }
    /// Runs a task in the background.
    fn spawn(&self, task: BoxFuture<'static, ()>);
    /// Runs a task that computes a good deal, if possible where it holds up no request.
    fn spawn_aside(&self, task: BoxFuture<'static, ()>) {
        self.spawn(task);
    }
    /// Runs a task that keeps the host's lease, if possible on a thread that load cannot delay.
    fn spawn_liveness(&self, task: BoxFuture<'static, ()>) {
        self.spawn(task);
    }
    /// Runs work that blocks or computes for long, away from the tasks.
    fn offload(&self, work: Box<dyn FnOnce() + Send>);
    /// The same for a client's work, if possible on threads that no guest waits for.
    fn offload_for_client(&self, work: Box<dyn FnOnce() + Send>) {
        self.offload(work);
    }
    /// Whether a thread that wanted to compute now would have to wait for a core.
    fn would_wait_for_core(&self) -> BoxFuture<'static, bool> {
        Box::pin(std::future::ready(false))
    }
    /// A random number, unpredictable outside the simulator.
    fn random(&self) -> u64;
    /// This host's wall clock, which may be wrong. Dates that decide anything come from the
    /// bucket's.
    fn unix_time_ms(&self) -> u64;
    /// Whether a safeguard is in place. Only test builds ask.
    #[cfg(feature = "test-hooks")]
    fn upholds(&self, _safeguard: Safeguard) -> bool {
        true
    }
}

/// A handle on a [`Runtime`], and a scope for the tasks started through it.
#[derive(Clone)]
pub struct Env {
    runtime: Arc<dyn Runtime>,
    scope: CancellationToken,
    /// Ticks count from here, so that hosts which share a computer do not all wake together.
    first_tick: Instant,
    formats: Arc<Formats>,
    /// Whether [`Env::spawn`] starts its tasks on the liveness thread.
    is_liveness: bool,
    may_starve: bool,
    polls: Arc<Polls>,
}

/// How often each kind of thread has polled a task, and how long a task waits for that.
#[derive(Default)]
struct Polls {
    requests: AtomicU64,
    aside: AtomicU64,
    lag_nanos: AtomicU64,
}

/// A deadline passed first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("timed out")]
pub struct Elapsed;

impl Env {
    /// An outermost scope on `runtime`.
    pub fn new(runtime: impl Runtime) -> Self {
        let first_tick = runtime.now();
        let formats = Arc::new(Formats::up_to(FleetFormat::NEWEST));
        let (runtime, scope) = (Arc::new(runtime), CancellationToken::new());
        let (is_liveness, may_starve, polls) = Default::default();
        Self { runtime, scope, first_tick, formats, is_liveness, may_starve, polls }
    }

    /// The same, for a process that says whether it [may starve](Env::may_starve).
    pub fn with_may_starve(self, may_starve: bool) -> Self {
        Self { may_starve, ..self }
    }

    /// Whether the liveness thread lacks priority, so that other threads can keep it from a core.
    pub fn may_starve(&self) -> bool {
        self.may_starve
    }

    /// The same, for a process that neither reads nor writes any format above `max`.
    pub fn with_max_format(self, max: FleetFormat) -> Self {
        Self { formats: Arc::new(Formats::up_to(max)), ..self }
    }

    /// The formats that this process reads and writes. All of its scopes share them.
    pub fn formats(&self) -> &Formats {
        &self.formats
    }

    /// A scope within this one, whose tasks can be ended together.
    pub fn scoped(&self) -> Self {
        Self { scope: self.scope.child_token(), ..self.clone() }
    }

    /// The same scope, but its tasks run on the liveness thread, which serves no request and no
    /// guest.
    ///
    /// A lease is lost if that thread waits. So its tasks must be short, must not log (a write to a
    /// file can block), and must take no lock that another thread holds for more than a moment.
    pub fn liveness(&self) -> Self {
        Self { is_liveness: true, ..self.clone() }
    }

    /// Ends every task of this scope and of the scopes within it.
    pub fn cancel(&self) {
        self.scope.cancel();
    }

    /// Completes once this scope has been cancelled.
    pub async fn cancelled(&self) {
        self.scope.cancelled().await;
    }

    /// Reads the steady clock.
    pub fn now(&self) -> Instant {
        self.runtime.now()
    }

    /// Completes once the steady clock has reached `deadline`.
    pub fn sleep_until(&self, deadline: Instant) -> BoxFuture<'static, ()> {
        self.runtime.sleep_until(deadline)
    }

    /// How late a timer may be, though nothing else is running.
    pub fn timer_slack(&self) -> Duration {
        self.runtime.timer_slack()
    }

    /// Completes after `duration`.
    pub fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.sleep_until(self.now() + duration)
    }

    /// Completes at the tick that is nearest to `duration` from now.
    ///
    /// It is for periodic background tasks. Waking a thread costs more than most of them do, so
    /// they share their wake-ups.
    pub fn sleep_coarsely(&self, duration: Duration) -> BoxFuture<'static, ()> {
        let due = nanos(self.now() + duration.max(TICK) + TICK / 2 - self.first_tick);
        self.sleep_until(self.first_tick + Duration::from_nanos(due - due % nanos(TICK)))
    }

    /// Runs `work` until `deadline` at the latest. No timer is set if it is ready at once.
    pub async fn timeout_at<F: Future>(
        &self,
        deadline: Instant,
        work: F,
    ) -> Result<F::Output, Elapsed> {
        tokio::select! {
            biased;
            output = work => Ok(output),
            () = async { self.sleep_until(deadline).await } => Err(Elapsed),
        }
    }

    /// Runs `work` for `limit` at the most.
    pub async fn timeout<F: Future>(&self, limit: Duration, work: F) -> Result<F::Output, Elapsed> {
        self.timeout_at(self.now() + limit, work).await
    }

    /// Runs `task` until it is done or this scope is cancelled.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        let task = self.within_scope(task);
        if self.is_liveness {
            return self.runtime.spawn_liveness(task);
        }
        self.runtime.spawn(self.counted(task, |polls| &polls.requests));
    }

    /// How often the threads that serve requests have polled the tasks of any scope. It grows for
    /// as long as they get anything done, however long their queue is.
    pub fn polls(&self) -> u64 {
        self.polls.requests.load(Relaxed)
    }

    /// The same for the threads of [`Env::spawn_aside`].
    pub fn polls_aside(&self) -> u64 {
        self.polls.aside.load(Relaxed)
    }

    fn counted(
        &self,
        mut task: BoxFuture<'static, ()>,
        count: fn(&Polls) -> &AtomicU64,
    ) -> BoxFuture<'static, ()> {
        let polls = self.polls.clone();
        Box::pin(std::future::poll_fn(move |context| {
            count(&polls).fetch_add(1, Relaxed);
            task.as_mut().poll(context)
        }))
    }

    /// How long tasks have lately waited for the threads that serve requests.
    pub fn lag(&self) -> Duration {
        Duration::from_nanos(self.polls.lag_nanos.load(Relaxed))
    }

    /// Sets [`Env::lag`], for every scope.
    pub fn set_lag(&self, lag: Duration) {
        self.polls.lag_nanos.store(nanos(lag), Relaxed);
    }

    /// By how much to multiply the time that a peer has to answer. It is 1 unless this host lags.
    ///
    /// An answer may be waiting for this host, whose lateness says nothing of its peers. Were it
    /// held against them, a fleet that is short of CPU would spend what it has on hunting them.
    /// Nothing about a lease, and no client's deadline, is ever stretched.
    pub fn stretch(&self) -> u32 {
        1 + (nanos(self.lag()) / nanos(LAG_PER_STRETCH)).min(u64::from(MAX_STRETCH - 1)) as u32
    }

    fn within_scope(
        &self,
        task: impl Future<Output = ()> + Send + 'static,
    ) -> BoxFuture<'static, ()> {
        let cancelled = self.scope.clone().cancelled_owned();
        Box::pin(async move {
            tokio::select! {
                biased;
                () = cancelled => {}
                () = task => {}
            }
        })
    }

    /// Like [`Env::spawn`], but the task also ends when the handle is dropped.
    pub fn spawn_owned(&self, task: impl Future<Output = ()> + Send + 'static) -> Task {
        let (task, handle) = futures::future::abortable(task);
        self.spawn(task.map(drop));
        Task(handle)
    }

    /// Runs `work` as a task of its own, and waits for its output. This never completes if the
    /// scope is cancelled first.
    pub async fn run<F>(&self, work: F) -> F::Output
    where
        F: Future<Output: Send> + Send + 'static,
    {
        let (sender, receiver) = tokio::sync::oneshot::channel();
        let _task = self.spawn_owned(async move { drop(sender.send(work.await)) });
        output_of(receiver).await
    }

    /// Like [`Env::spawn_owned`], for a task whose steps are too long for the threads that serve
    /// requests.
    pub fn spawn_aside(&self, task: impl Future<Output = ()> + Send + 'static) -> Task {
        let (task, handle) = futures::future::abortable(task);
        self.runtime
            .spawn_aside(self.counted(self.within_scope(task.map(drop)), |polls| &polls.aside));
        Task(handle)
    }

    /// Runs work that blocks or computes for long, without holding up other tasks.
    pub async fn offload<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        let (sender, receiver) = tokio::sync::oneshot::channel();
        self.runtime.offload(Box::new(move || drop(sender.send(work()))));
        output_of(receiver).await
    }

    /// The same for work that a client has asked for. Guests' pages and saves wait for the threads of
    /// [`Env::offload`], so this has others. The caller limits how many it takes.
    pub async fn offload_for_client<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let (sender, receiver) = tokio::sync::oneshot::channel();
        self.runtime.offload_for_client(Box::new(move || drop(sender.send(work()))));
        output_of(receiver).await
    }

    /// Whether a thread that wanted to compute now would have to wait for a core.
    pub fn would_wait_for_core(&self) -> BoxFuture<'static, bool> {
        self.runtime.would_wait_for_core()
    }

    /// A random number.
    pub fn random(&self) -> u64 {
        self.runtime.random()
    }

    /// Between half and one and a half times `duration`, so that hosts do not act in step.
    pub fn jitter(&self, duration: Duration) -> Duration {
        duration / 2 + Duration::from_nanos(self.random() % nanos(duration).max(1))
    }

    /// This host's wall clock, which may be wrong. Dates that decide anything come from the
    /// bucket's.
    pub fn unix_time_ms(&self) -> u64 {
        self.runtime.unix_time_ms()
    }

    /// Whether a safeguard is in place. A test build may have taken it out.
    #[cfg(feature = "test-hooks")]
    pub fn upholds(&self, safeguard: Safeguard) -> bool {
        self.runtime.upholds(safeguard)
    }

    /// Every safeguard is in place. This is a constant, so the compiler drops the code that would
    /// run without one.
    #[cfg(not(feature = "test-hooks"))]
    #[inline]
    pub const fn upholds(&self, _safeguard: Safeguard) -> bool {
        true
    }
}

async fn output_of<T>(receiver: tokio::sync::oneshot::Receiver<T>) -> T {
    match receiver.await {
        Ok(output) => output,
        // The scope or the runtime is ending, and will drop this task too.
        Err(_) => std::future::pending().await,
    }
}

/// A background task that ends when this is dropped.
#[must_use = "dropping a Task ends it"]
#[derive(Debug)]
pub struct Task(AbortHandle);

impl Drop for Task {
    fn drop(&mut self) {
        self.0.abort();
    }
}
