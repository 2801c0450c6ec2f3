//! The two plain runtimes: the real one, and one for unit tests. The simulator has a third.

use std::sync::Mutex;
use std::time::{Duration, SystemTime};

use futures::future::BoxFuture;
use rand::{RngCore, SeedableRng, rngs::StdRng};
use tokio::runtime::Handle;

use crate::{Instant, Runtime, steady_clock};

/// The real world: the computer's steady clock, a tokio runtime, and the system's randomness.
pub struct SystemRuntime {
    main: Handle,
    aside: Handle,
    for_clients: Handle,
    liveness: Handle,
}

impl SystemRuntime {
    /// Uses the tokio runtime that the caller is on.
    pub fn current() -> Self {
        let [main, aside, for_clients, liveness] = std::array::from_fn(|_| Handle::current());
        Self { main, aside, for_clients, liveness }
    }

    /// Gives the tasks of [`Runtime::spawn_aside`] to another tokio runtime.
    #[must_use]
    pub fn with_aside(self, aside: Handle) -> Self {
        Self { aside, ..self }
    }

    /// Gives the work of [`Runtime::offload_for_client`] to another tokio runtime.
    #[must_use]
    pub fn with_clients_work(self, for_clients: Handle) -> Self {
        Self { for_clients, ..self }
    }

    /// Gives the tasks of [`Runtime::spawn_liveness`] to another tokio runtime.
    #[must_use]
    pub fn with_liveness(self, liveness: Handle) -> Self {
        Self { liveness, ..self }
    }
}

impl Runtime for SystemRuntime {
    fn now(&self) -> Instant {
        steady_clock::now()
    }

    fn sleep_until(&self, deadline: Instant) -> BoxFuture<'static, ()> {
        Box::pin(steady_clock::sleep_until(deadline, steady_clock::now))
    }

    /// Tokio rounds up to a millisecond twice: the deadline, and its wait for that.
    fn timer_slack(&self) -> Duration {
        Duration::from_millis(2)
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.main.spawn(task);
    }

    fn spawn_aside(&self, task: BoxFuture<'static, ()>) {
        self.aside.spawn(task);
    }

    fn spawn_liveness(&self, task: BoxFuture<'static, ()>) {
        self.liveness.spawn(task);
    }

    fn offload(&self, work: Box<dyn FnOnce() + Send>) {
        self.aside.spawn_blocking(work);
    }

    fn offload_for_client(&self, work: Box<dyn FnOnce() + Send>) {
        self.for_clients.spawn_blocking(work);
    }

    /// Linux lets a thread that wakes go ahead of busy ones, so a timer is prompt on a full computer.
    /// A thread that then yields gets its core back at once only if no other wants it.
    fn would_wait_for_core(&self) -> BoxFuture<'static, bool> {
        let began = std::time::Instant::now();
        let waited = self.aside.spawn_blocking(move || {
            std::thread::yield_now();
            began.elapsed() > Duration::from_micros(500)
        });
        Box::pin(async { waited.await.unwrap_or(false) })
    }

    fn random(&self) -> u64 {
        rand::random()
    }

    fn unix_time_ms(&self) -> u64 {
        SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
    }

    #[cfg(feature = "test-hooks")]
    fn upholds(&self, safeguard: crate::Safeguard) -> bool {
        !REMOVED_SAFEGUARDS.get().is_some_and(|removed| removed.contains(&safeguard))
    }
}

/// The safeguards that a test build has taken out of every [`SystemRuntime`] in this process.
#[cfg(feature = "test-hooks")]
pub static REMOVED_SAFEGUARDS: std::sync::OnceLock<Vec<crate::Safeguard>> =
    std::sync::OnceLock::new();

/// For unit tests: tokio's clock, which `#[tokio::test(start_paused = true)]` makes virtual, and
/// seeded randomness.
pub struct TokioTimeRuntime {
    origin: tokio::time::Instant,
    random: Mutex<StdRng>,
}

impl TokioTimeRuntime {
    /// A clock that starts well after its origin, as a real one does.
    const UPTIME: Duration = Duration::from_secs(1000);

    /// A runtime whose random numbers follow from `seed`.
    pub fn seeded(seed: u64) -> Self {
        Self { origin: tokio::time::Instant::now(), random: StdRng::seed_from_u64(seed).into() }
    }
}

impl Runtime for TokioTimeRuntime {
    fn now(&self) -> Instant {
        Instant::default() + Self::UPTIME + self.origin.elapsed()
    }

    fn sleep_until(&self, deadline: Instant) -> BoxFuture<'static, ()> {
        Box::pin(tokio::time::sleep(deadline - self.now()))
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        tokio::spawn(task);
    }

    fn offload(&self, work: Box<dyn FnOnce() + Send>) {
        work();
    }

    fn random(&self) -> u64 {
        self.random.lock().expect("drawing a number cannot panic").next_u64()
    }

    fn unix_time_ms(&self) -> u64 {
        self.origin.elapsed().as_millis() as u64
    }
}
