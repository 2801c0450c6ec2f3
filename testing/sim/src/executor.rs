//! One thread, virtual time, and a seed that decides which ready task runs next.
//!
//! Tasks belong to a [`Process`], which has a clock of its own and can be paused or killed. They
//! take no time, unless they are [put on threads](Process::on_threads) of a computer.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::pin::{Pin, pin};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use roost_types::{Instant, Runtime, Safeguard};
use tokio::sync::oneshot;

use crate::Chance;
use crate::cpu::{Pool, Thread};

/// So many polls at one instant mean that something is spinning.
const MAX_POLLS_AT_ONE_INSTANT: u64 = 1_000_000;
/// The longest that a task is kept waiting, as if its thread had lost the processor.
const MAX_HICCUP_NANOS: u64 = 3_000_000;
const MILLION: u128 = 1_000_000;
/// The true date at which every simulation starts.
pub(crate) const START_UNIX_MS: u64 = 1 << 40;

thread_local! {
    static RUNNING: Cell<(Duration, ProcessId)> = const { Cell::new((Duration::ZERO, ProcessId(0))) };
    /// Whether the task that is being polled has stopped in [`holding_a_core`].
    static HOLDS_A_CORE: Cell<bool> = const { Cell::new(false) };
    static WAITED_FOR_A_CORE: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// Waits for `event` on behalf of a thread that has a core by then. No hiccup follows such a wait,
/// since it would keep the core idle while other threads are waiting for it.
pub(crate) async fn holding_a_core<F: Future>(event: F) -> F::Output {
    let mut event = pin!(event);
    std::future::poll_fn(|context| {
        let progress = event.as_mut().poll(context);
        HOLDS_A_CORE.set(progress.is_pending());
        progress
    })
    .await
}

/// The true time and the process of the task that this thread is running, to label logs with.
pub fn running() -> (Duration, ProcessId) {
    RUNNING.get()
}

/// For how long the task that is being polled was ready before it got this turn on a core.
pub(crate) fn waited_for_a_core() -> Duration {
    WAITED_FOR_A_CORE.get()
}

/// Names a process. The first of a simulation is the world's own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ProcessId(pub u64);

/// The scheduler and the true clock. Clones share them.
#[derive(Clone)]
pub struct Executor(Arc<Core>);

struct Core {
    chance: Chance,
    now_nanos: AtomicU64,
    hiccup_percent: u64,
    queues: Mutex<Queues>,
}

#[derive(Default)]
struct Queues {
    ready: Vec<Arc<Task>>,
    /// By due time, and then by number.
    timers: BTreeMap<(u64, u64), Waker>,
    processes: Vec<Process>,
    numbers_given: u64,
    polls_this_instant: u64,
    fingerprint: u64,
}

impl Queues {
    fn number(&mut self) -> u64 {
        self.numbers_given += 1;
        self.numbers_given
    }
}

pub(crate) struct Task {
    number: u64,
    process: Process,
    future: Mutex<Option<BoxFuture<'static, ()>>>,
    is_queued: AtomicBool,
    holds_a_core: AtomicBool,
    /// When it joined its pool's queue, if it has a pool.
    queued_at: Mutex<Option<Duration>>,
}

impl Wake for Task {
    fn wake(self: Arc<Self>) {
        if self.is_queued.swap(true, Relaxed) {
            return;
        }
        if let Some(pool) = self.process.pool.clone() {
            *self.queued_at.lock() = self.process.inner.core.upgrade().map(|it| Executor(it).now());
            pool.push(self);
        } else if let Some(core) = self.process.inner.core.upgrade() {
            core.queues.lock().ready.push(self);
        }
    }
}

struct Flag(AtomicBool);

impl Wake for Flag {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Relaxed);
    }
}

impl Executor {
    /// An executor that holds up `hiccup_percent` of polls for a moment.
    pub fn new(chance: Chance, hiccup_percent: u64) -> Self {
        let (now_nanos, queues) = Default::default();
        Self(Arc::new(Core { chance, now_nanos, hiccup_percent, queues }))
    }

    /// True time since the start.
    pub fn now(&self) -> Duration {
        Duration::from_nanos(self.0.now_nanos.load(Relaxed))
    }

    /// Completes after `duration` of true time.
    pub fn sleep(&self, duration: Duration) -> Sleep {
        self.sleep_until(self.now() + duration)
    }

    /// Completes at a true time.
    pub fn sleep_until(&self, time: Duration) -> Sleep {
        // Never at once, so that a loop around a deadline that has passed lets time move.
        let due_nanos = u64::try_from(time.max(self.now()).as_nanos() + 1).unwrap_or(u64::MAX);
        Sleep { core: self.0.clone(), due_nanos, timer: None }
    }

    /// Runs `work` for `limit` of true time at the most.
    pub async fn within<F: Future>(&self, limit: Duration, work: F) -> Option<F::Output> {
        tokio::select! {
            biased;
            output = work => Some(output),
            () = self.sleep(limit) => None,
        }
    }

    /// A hash of which task ran when, and of the chance drawn so far.
    pub fn fingerprint(&self) -> u64 {
        self.0.queues.lock().fingerprint ^ self.0.chance.number()
    }

    /// A new process whose clock runs at `rate_ppm` millionths of the true rate.
    pub fn process(&self, rate_ppm: u64, removed: Option<Safeguard>) -> Process {
        let mut queues = self.0.queues.lock();
        let inner = Arc::new(Inner {
            id: ProcessId(queues.processes.len() as u64),
            core: Arc::downgrade(&self.0),
            origin_nanos: self.0.chance.within(1 << 30..1 << 50),
            rate_ppm,
            removed,
            wall_offset_ms: AtomicU64::new(START_UNIX_MS),
            tasks: Mutex::default(),
        });
        let process = Process { inner, pool: None, aside: None, liveness: None };
        queues.processes.push(process.clone());
        process
    }

    /// Runs every task until `main` is done.
    ///
    /// # Panics
    /// If nothing can ever wake `main`, or a task spins without time passing.
    pub fn block_on<F: Future>(&self, main: F) -> F::Output {
        let woken = Arc::new(Flag(AtomicBool::new(true)));
        let (waker, mut main) = (Waker::from(woken.clone()), pin!(main));
        let outer = RUNNING.get();
        loop {
            if woken.0.swap(false, Relaxed)
                && let Poll::Ready(output) = main.as_mut().poll(&mut Context::from_waker(&waker))
            {
                RUNNING.set(outer);
                return output;
            }
            if !woken.0.load(Relaxed) {
                self.step();
            }
        }
    }

    fn step(&self) {
        let core = &self.0;
        let mut queues = core.queues.lock();
        if queues.ready.is_empty() {
            let ((due_nanos, _), waker) = queues.timers.pop_first().expect("every task is stuck");
            core.now_nanos.store(due_nanos, Relaxed);
            RUNNING.set((self.now(), ProcessId(0)));
            queues.polls_this_instant = 0;
            drop(queues);
            return waker.wake();
        }
        let chosen = core.chance.within(0..queues.ready.len() as u64);
        let task = queues.ready.swap_remove(chosen as usize);
        let now_nanos = core.now_nanos.load(Relaxed);
        RUNNING.set((self.now(), ProcessId(0)));
        if !task.holds_a_core.load(Relaxed) && core.chance.percent(core.hiccup_percent) {
            let timer = (now_nanos + core.chance.within(1..MAX_HICCUP_NANOS), queues.number());
            queues.timers.insert(timer, Waker::from(Arc::new(Release(task))));
            return;
        }
        queues.polls_this_instant += 1;
        assert!(queues.polls_this_instant < MAX_POLLS_AT_ONE_INSTANT, "a task is spinning");
        let mixed = queues.fingerprint.rotate_left(23) ^ now_nanos ^ task.number << 40;
        queues.fingerprint = mixed.wrapping_mul(0x9E37_79B9_7F4A_7C15);
        drop(queues);
        task.run();
    }

    /// Kills every process, which frees what their tasks hold of each other.
    pub fn stop(&self) {
        let processes = std::mem::take(&mut self.0.queues.lock().processes);
        processes.iter().for_each(Process::kill);
        let queues = std::mem::take(&mut *self.0.queues.lock());
        drop(queues);
    }
}

/// Puts a task that was held up back in the queue.
struct Release(Arc<Task>);

impl Wake for Release {
    fn wake(self: Arc<Self>) {
        self.0.clone().requeue();
    }
}

impl Task {
    fn requeue(self: Arc<Self>) {
        self.is_queued.store(false, Relaxed);
        self.wake();
    }

    pub(crate) fn run(self: Arc<Self>) {
        RUNNING.set((running().0, self.process.id()));
        let mut tasks = self.process.inner.tasks.lock();
        if tasks.pauses > 0 {
            return tasks.parked.push(self.clone());
        }
        drop(tasks);
        self.is_queued.store(false, Relaxed);
        let waited = self.queued_at.lock().take().map(|at| self.process.executor().now() - at);
        WAITED_FOR_A_CORE.set(waited.unwrap_or_default());
        let Some(mut future) = self.future.lock().take() else { return };
        if future.as_mut().poll(&mut Context::from_waker(&self.clone().into())).is_pending() {
            self.holds_a_core.store(HOLDS_A_CORE.take(), Relaxed);
            *self.future.lock() = Some(future);
        } else {
            self.process.inner.tasks.lock().all.remove(&self.number);
        }
    }
}

/// A timer.
pub struct Sleep {
    core: Arc<Core>,
    due_nanos: u64,
    timer: Option<u64>,
}

impl Future for Sleep {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        let Self { core, due_nanos, timer } = &mut *self;
        if core.now_nanos.load(Relaxed) >= *due_nanos {
            return Poll::Ready(());
        }
        let mut queues = core.queues.lock();
        let number = *timer.get_or_insert_with(|| queues.number());
        let replaced = queues.timers.insert((*due_nanos, number), context.waker().clone());
        drop(queues);
        drop(replaced);
        Poll::Pending
    }
}

impl Drop for Sleep {
    fn drop(&mut self) {
        if let Some(number) = self.timer {
            let waker = self.core.queues.lock().timers.remove(&(self.due_nanos, number));
            drop(waker);
        }
    }
}

/// Tasks that share a clock, and are paused and killed together. Clones are the same process.
#[derive(Clone)]
pub struct Process {
    inner: Arc<Inner>,
    /// Where the tasks that are spawned through this handle wait for a thread, if they need one.
    pool: Option<Arc<Pool>>,
    /// The same for those that are spawned aside or offloaded, if they have threads of their own.
    aside: Option<Arc<Pool>>,
    /// The same for those that keep the host's lease.
    liveness: Option<Arc<Pool>>,
}

struct Inner {
    id: ProcessId,
    core: Weak<Core>,
    origin_nanos: u64,
    rate_ppm: u64,
    removed: Option<Safeguard>,
    wall_offset_ms: AtomicU64,
    tasks: Mutex<Tasks>,
}

#[derive(Default)]
struct Tasks {
    all: BTreeMap<u64, Arc<Task>>,
    parked: Vec<Arc<Task>>,
    pools: Vec<Arc<Pool>>,
    pauses: u32,
    is_dead: bool,
}

impl Process {
    fn executor(&self) -> Executor {
        Executor(self.inner.core.upgrade().expect("the executor outlives what runs on it"))
    }

    /// Which process this is.
    pub fn id(&self) -> ProcessId {
        self.inner.id
    }

    /// The same process, as a runtime whose tasks share `count` new threads of `computer`. The
    /// threads are tasks of `kernel`, so that a pause or a kill does not leave one holding a core.
    pub(crate) fn on_threads(
        &self,
        threads: impl IntoIterator<Item = Thread>,
        kernel: &Self,
    ) -> Self {
        let threads = Vec::from_iter(threads);
        let pool = Arc::new(Pool::of(&threads));
        threads.into_iter().for_each(|thread| kernel.spawn(Box::pin(pool.clone().serve(thread))));
        self.inner.tasks.lock().pools.push(pool.clone());
        Self { pool: Some(pool), ..self.clone() }
    }

    /// Gives what is spawned aside or offloaded to the threads of `aside`, and likewise `liveness`.
    pub(crate) fn with_others(self, aside: Self, liveness: Self) -> Self {
        Self { aside: aside.pool, liveness: liveness.pool, ..self }
    }

    fn spawn_in(&self, pool: &Option<Arc<Pool>>, future: BoxFuture<'static, ()>) {
        Self { pool: pool.clone().or_else(|| self.pool.clone()), ..self.clone() }.spawn(future);
    }

    /// Runs `work` in this process until it is done or the answer is no longer awaited. None means
    /// that the process died.
    pub fn run<F>(&self, work: F) -> impl Future<Output = Option<F::Output>> + use<F>
    where
        F: Future<Output: Send> + Send + 'static,
    {
        let (mut sender, receiver) = oneshot::channel();
        self.spawn(Box::pin(async move {
            tokio::select! {
                biased;
                output = work => drop(sender.send(output)),
                () = sender.closed() => {}
            }
        }));
        async { receiver.await.ok() }
    }

    /// Stops its tasks, but not its clock, until a matching [`Process::resume`].
    pub fn pause(&self) {
        self.inner.tasks.lock().pauses += 1;
    }

    /// Undoes one pause.
    pub fn resume(&self) {
        let mut tasks = self.inner.tasks.lock();
        tasks.pauses -= 1;
        let parked = std::mem::take(&mut tasks.parked);
        drop(tasks);
        parked.into_iter().for_each(Task::requeue);
    }

    /// Drops its tasks where they stand. It must not be the caller's own process.
    pub fn kill(&self) {
        let mut tasks = self.inner.tasks.lock();
        tasks.is_dead = true;
        let (all, parked) = (std::mem::take(&mut tasks.all), std::mem::take(&mut tasks.parked));
        let pools = std::mem::take(&mut tasks.pools);
        drop(tasks);
        for task in all.into_values().chain(parked) {
            let future = task.future.lock().take();
            drop(future);
        }
        pools.iter().for_each(|pool| pool.clear());
    }

    /// Whether it has been killed.
    pub fn is_dead(&self) -> bool {
        self.inner.tasks.lock().is_dead
    }

    /// Whether it is neither paused nor dead.
    pub fn is_running(&self) -> bool {
        let tasks = self.inner.tasks.lock();
        !tasks.is_dead && tasks.pauses == 0
    }

    /// Moves its wall clock forward by `ms`, or back if that is negative.
    pub fn step_wall_clock(&self, ms: i64) {
        self.inner.wall_offset_ms.fetch_add(ms.cast_unsigned(), Relaxed);
    }

    /// Sets its wall clock to some other time, earlier or later.
    pub fn jump_wall_clock(&self) {
        self.inner.wall_offset_ms.store(self.random() >> 23, Relaxed);
    }

    /// What its clock reads at a true time.
    pub fn reading_at(&self, time: Duration) -> Instant {
        let elapsed = time.as_nanos() * u128::from(self.inner.rate_ppm) / MILLION;
        Instant::from_nanos(self.inner.origin_nanos) + Duration::from_nanos_u128(elapsed)
    }

    /// The true time at which its clock reaches `reading`.
    pub fn time_of(&self, reading: Instant) -> Duration {
        let elapsed = (reading - Instant::from_nanos(self.inner.origin_nanos)).as_nanos();
        Duration::from_nanos_u128((elapsed * MILLION).div_ceil(self.inner.rate_ppm.into()))
    }
}

impl Runtime for Process {
    fn now(&self) -> Instant {
        self.reading_at(self.executor().now())
    }

    fn sleep_until(&self, deadline: Instant) -> BoxFuture<'static, ()> {
        Box::pin(self.executor().sleep_until(self.time_of(deadline)))
    }

    fn spawn(&self, future: BoxFuture<'static, ()>) {
        if self.is_dead() {
            return;
        }
        let number = self.executor().0.queues.lock().number();
        let (future, is_queued) = (Mutex::new(Some(future)), AtomicBool::new(false));
        let (process, holds_a_core) = (self.clone(), AtomicBool::new(false));
        let queued_at = Mutex::default();
        let task = Arc::new(Task { number, process, future, is_queued, holds_a_core, queued_at });
        self.inner.tasks.lock().all.insert(number, task.clone());
        task.wake();
    }

    fn spawn_aside(&self, future: BoxFuture<'static, ()>) {
        self.spawn_in(&self.aside, future);
    }

    fn spawn_liveness(&self, future: BoxFuture<'static, ()>) {
        self.spawn_in(&self.liveness, future);
    }

    fn offload(&self, work: Box<dyn FnOnce() + Send>) {
        self.spawn_aside(Box::pin(async move { work() }));
    }

    /// The caller has a core, so all are taken without it if another thread is waiting.
    fn would_wait_for_core(&self) -> BoxFuture<'static, bool> {
        let computer = self.pool.as_ref().and_then(|pool| pool.computer.as_ref());
        Box::pin(std::future::ready(computer.is_some_and(|it| it.waiting() > 0)))
    }

    fn random(&self) -> u64 {
        self.executor().0.chance.number()
    }

    fn unix_time_ms(&self) -> u64 {
        self.inner.wall_offset_ms.load(Relaxed) + self.executor().now().as_millis() as u64
    }

    fn upholds(&self, safeguard: Safeguard) -> bool {
        self.inner.removed != Some(safeguard)
    }
}
