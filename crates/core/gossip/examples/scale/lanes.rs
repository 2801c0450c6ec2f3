//! Virtual time on several cores.
//!
//! Hosts are shared out among lanes, each with a clock of its own. The lanes run side by side, and
//! meet at every [`STEP`]. So no two clocks differ by more than that, and it is the most that a
//! hop's time can be off by. With more than one thread, a seed does not replay exactly.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::future::BoxFuture;
use roost_types::{Env, Instant, Runtime, TokioTimeRuntime};
use tokio::runtime::{Builder, Runtime as Tokio};

pub const STEP: Duration = Duration::from_millis(10);
/// Several, so that a thread that is held up keeps little of the work from the others.
const LANES_A_THREAD: usize = 8;

/// Lanes that keep up with the clock of `leader` from now on.
pub fn start(leader: &Env, threads: usize) -> Vec<Env> {
    let lane = |_| {
        let tokio = Builder::new_current_thread().enable_time().start_paused(true).build();
        // One runtime cannot be dropped within another.
        let tokio = &*Box::leak(Box::new(tokio.expect("it needs nothing of the system")));
        let (seed, _entered) = (leader.random(), tokio.enter());
        (tokio, Env::new(Lane { tokio, inner: TokioTimeRuntime::seeded(seed) }))
    };
    let lanes: Vec<_> = (0..threads * LANES_A_THREAD).map(lane).collect();
    let (envs, env) = (lanes.iter().map(|(_, env)| env.clone()).collect(), leader.clone());
    leader.spawn(async move {
        loop {
            let (end, next) = (env.now() + STEP, AtomicUsize::new(0));
            let work = || {
                while let Some((tokio, env)) = lanes.get(next.fetch_add(1, Relaxed)) {
                    tokio.block_on(env.sleep_until(end));
                }
            };
            std::thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
            env.sleep_until(end).await;
        }
    });
    envs
}

/// One lane's clock and tasks, from whichever thread it is called.
struct Lane {
    tokio: &'static Tokio,
    inner: TokioTimeRuntime,
}

impl Runtime for Lane {
    fn now(&self) -> Instant {
        let _entered = self.tokio.enter();
        self.inner.now()
    }

    fn sleep_until(&self, deadline: Instant) -> BoxFuture<'static, ()> {
        let _entered = self.tokio.enter();
        self.inner.sleep_until(deadline)
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.tokio.spawn(task);
    }

    fn offload(&self, work: Box<dyn FnOnce() + Send>) {
        work();
    }

    fn random(&self) -> u64 {
        self.inner.random()
    }

    fn unix_time_ms(&self) -> u64 {
        self.now().as_nanos() / 1_000_000
    }
}
