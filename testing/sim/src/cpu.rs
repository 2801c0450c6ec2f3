//! Computers with few cores, and the threads that compete for them.
//!
//! A computer gives a free core to the waiting thread that has had least, as Linux does. So a
//! thread with little to do runs soon however busy the others are, while a task that shares a
//! [`Pool`] with requests waits behind all that were ready before it.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};

use crate::costs;
use crate::executor::{Executor, Task, holding_a_core};

/// How long a thread keeps a core that another is waiting for.
pub const TIME_SLICE: Duration = Duration::from_millis(3);
/// A thread polls tasks at one instant until they have cost this much, which saves on timers.
const BATCH: Duration = Duration::from_micros(100);

thread_local! {
    /// What the tasks that are being polled have cost, if they run on a computer.
    static BILL: RefCell<Option<Bill>> = const { RefCell::new(None) };
}

#[derive(Default)]
struct Bill {
    cost: Duration,
    /// These are dropped once the cost has been paid.
    waiters: Vec<oneshot::Sender<()>>,
}

/// Keeps the calling task's thread busy for `cost`, after this poll. Without a computer it is free.
pub fn charge(cost: Duration) {
    BILL.with_borrow_mut(|bill| bill.iter_mut().for_each(|bill| bill.cost += cost));
}

/// As [`charge`], but the task itself goes on only once that time has been spent.
pub async fn spend(cost: Duration) {
    let paid = BILL.with_borrow_mut(|bill| {
        let (bill, (waiter, paid)) = (bill.as_mut()?, oneshot::channel());
        bill.cost += cost;
        bill.waiters.push(waiter);
        Some(paid)
    });
    if let Some(paid) = paid {
        let _ = paid.await;
    }
}

/// Some cores. Clones are the same computer.
#[derive(Clone)]
pub struct Computer {
    executor: Executor,
    scheduler: Arc<Mutex<Scheduler>>,
}

#[derive(Default)]
struct Scheduler {
    idle_cores: usize,
    /// By how much each has run, and then by arrival.
    waiting: BTreeMap<(Duration, u64), oneshot::Sender<()>>,
    arrivals: u64,
    /// How much the threads that were given a core had run, at the most. A thread that wakes counts
    /// as having run this much, so that it cannot save up by sleeping.
    floor: Duration,
    used: Duration,
    /// Until when its hypervisor withholds its time.
    withheld_until: Duration,
}

impl Computer {
    pub(crate) fn new(executor: Executor, cores: usize) -> Self {
        let scheduler = Scheduler { idle_cores: cores, ..Scheduler::default() };
        Self { executor, scheduler: Arc::new(scheduler.into()) }
    }

    /// The time that its cores have spent running threads, between them.
    pub fn used(&self) -> Duration {
        self.scheduler.lock().used
    }

    /// Lets nothing on it run for `length`, not even its kernel.
    pub(crate) async fn withhold(&self, length: Duration) {
        self.scheduler.lock().withheld_until = self.executor.now() + length;
        self.executor.sleep(length).await;
    }

    /// How long it is until it runs again.
    pub(crate) fn withheld_for(&self) -> Duration {
        self.scheduler.lock().withheld_until.saturating_sub(self.executor.now())
    }

    /// How many threads are waiting for a core.
    pub(crate) fn waiting(&self) -> usize {
        self.scheduler.lock().waiting.len()
    }

    /// A new thread, which must be driven by a task that is not itself on a computer.
    pub(crate) fn thread(&self) -> Thread {
        Thread { computer: self.clone(), has_run: Duration::ZERO, slice_left: None, max_wait: None }
    }
}

/// One thread. It must not be dropped while it waits for a core, unless the simulation is over.
pub struct Thread {
    computer: Computer,
    has_run: Duration,
    /// None while it has no core.
    slice_left: Option<Duration>,
    /// After waiting for so long it gets the next free core, as with a high priority.
    max_wait: Option<Duration>,
}

impl Thread {
    /// The same thread, but it goes ahead of the others once it has waited for `max_wait`.
    pub(crate) fn waiting_at_most(mut self, max_wait: Option<Duration>) -> Self {
        self.max_wait = max_wait;
        self
    }

    /// Waits until it has a core, and some of its time slice left.
    async fn take_core(&mut self) -> Duration {
        let slice_left = self.await_turn().await;
        let withheld_for = self.computer.withheld_for();
        if !withheld_for.is_zero() {
            holding_a_core(self.computer.executor.sleep(withheld_for)).await;
        }
        slice_left
    }

    async fn await_turn(&mut self) -> Duration {
        if let Some(left) = self.slice_left.filter(|left| !left.is_zero()) {
            return left;
        }
        let (grant, mut granted) = oneshot::channel();
        let place = {
            let mut scheduler = self.computer.scheduler.lock();
            self.has_run = self.has_run.max(scheduler.floor);
            scheduler.arrivals += 1;
            let place = (self.has_run, scheduler.arrivals);
            scheduler.waiting.insert(place, grant);
            place
        };
        self.rest();
        let waiting = async {
            if let Some(max_wait) = self.max_wait {
                if self.computer.executor.within(max_wait, &mut granted).await.is_some() {
                    return;
                }
                let waiting = &mut self.computer.scheduler.lock().waiting;
                let grant = waiting.remove(&place);
                waiting.extend(grant.map(|grant| ((Duration::ZERO, place.1), grant)));
            }
            let _ = granted.await;
        };
        holding_a_core(waiting).await;
        *self.slice_left.insert(TIME_SLICE)
    }

    /// Gives up its core if it has one, and lets the thread that is next run.
    fn rest(&mut self) {
        let mut scheduler = self.computer.scheduler.lock();
        scheduler.idle_cores += usize::from(self.slice_left.take().is_some());
        if scheduler.idle_cores > 0
            && let Some(((has_run, _), grant)) = scheduler.waiting.pop_first()
        {
            scheduler.idle_cores -= 1;
            scheduler.floor = scheduler.floor.max(has_run);
            let _ = grant.send(());
        }
    }

    /// Runs for `cost`, in as many time slices as that takes.
    pub async fn compute(&mut self, mut cost: Duration) {
        while !cost.is_zero() {
            let slice_left = self.take_core().await;
            let step = cost.min(slice_left);
            holding_a_core(self.computer.executor.sleep(step)).await;
            self.computer.scheduler.lock().used += step;
            (self.slice_left, cost) = (Some(slice_left - step), cost - step);
            self.has_run += step;
        }
    }
}

impl Drop for Thread {
    fn drop(&mut self) {
        self.rest();
    }
}

/// A runtime's queue of ready tasks, which its threads poll in order.
pub struct Pool {
    /// Where its threads run.
    pub computer: Option<Computer>,
    ready: Mutex<VecDeque<Arc<Task>>>,
    has_work: Notify,
}

impl Pool {
    /// An empty queue for these `threads`.
    pub fn of(threads: &[Thread]) -> Self {
        let computer = threads.first().map(|thread| thread.computer.clone());
        Self { computer, ready: Mutex::default(), has_work: Notify::new() }
    }

    pub fn push(&self, task: Arc<Task>) {
        self.ready.lock().push_back(task);
        self.has_work.notify_one();
    }

    /// Drops the tasks that are waiting, each of which holds the pool.
    pub fn clear(&self) {
        let ready = std::mem::take(&mut *self.ready.lock());
        drop(ready);
    }

    /// Has `thread` serve the queue for ever.
    pub async fn serve(self: Arc<Self>, mut thread: Thread) {
        loop {
            if self.ready.lock().is_empty() {
                thread.rest();
                while self.ready.lock().is_empty() {
                    self.has_work.notified().await;
                }
                thread.take_core().await;
                self.poll_batch(&mut thread, costs::THREAD_WAKE).await;
            } else {
                thread.take_core().await;
                self.poll_batch(&mut thread, Duration::ZERO).await;
            }
        }
    }

    async fn poll_batch(&self, thread: &mut Thread, cost: Duration) {
        BILL.set(Some(Bill { cost, waiters: Vec::new() }));
        let has_time = || BILL.with_borrow(|bill| bill.as_ref().is_some_and(|it| it.cost < BATCH));
        let next = || self.ready.lock().pop_front();
        while has_time()
            && let Some(task) = next()
        {
            charge(costs::POLL);
            task.run();
        }
        let bill = BILL.take().expect("it was put there above");
        thread.compute(bill.cost).await;
    }
}

#[cfg(test)]
mod tests {
    use roost_types::Runtime;

    use super::*;
    use crate::Chance;

    const MS: Duration = Duration::from_millis(1);

    /// How late a timer fires beside a second's worth of ready tasks on the only core.
    fn lateness_of_a_timer(has_own_thread: bool) -> Duration {
        let executor = Executor::new(Chance::new(0), 0);
        let (kernel, computer) =
            (executor.process(1_000_000, None), Computer::new(executor.clone(), 1));
        let process = executor.process(1_000_000, None);
        let busy = process.on_threads([computer.thread()], &kernel);
        let timed = if has_own_thread {
            process.on_threads([computer.thread()], &kernel)
        } else {
            busy.clone()
        };
        let clock = executor.clone();
        let woke = timed.run(async move {
            clock.sleep_until(10 * MS).await;
            clock.now()
        });
        (0..1000).for_each(|_| busy.spawn(Box::pin(spend(MS))));
        let woke = executor.block_on(woke).expect("nothing kills it");
        executor.stop();
        woke - 10 * MS
    }

    #[test]
    fn a_timer_waits_behind_its_own_runtimes_tasks_but_not_behind_anothers() {
        assert!(lateness_of_a_timer(false) > 980 * MS);
        assert!(lateness_of_a_timer(true) <= TIME_SLICE);
    }

    #[test]
    fn threads_share_the_cores_evenly() {
        let executor = Executor::new(Chance::new(0), 0);
        let computer = Computer::new(executor.clone(), 2);
        let run = async |_| {
            computer.thread().compute(300 * MS).await;
            executor.now()
        };
        let ends = executor.block_on(futures::future::join_all((0..6).map(run)));
        assert!(ends.iter().all(|end| (890 * MS..901 * MS).contains(end)), "{ends:?}");
        assert_eq!(computer.used(), 1800 * MS);
    }
}
