//! The scheduler of a host's CPU. Every thaw, start, takeover, create, idle sleep and move asks it first.
//!
//! ```text
//! a job ─► the queue of its kind ─────► a place, or credit ─► a permit ─► ends when the guest has
//!          (fair, and refuses at once   (by the policy, and               answered, or has stopped
//!           while it stands)             by measured waits)               using CPU
//! ```
//!
//! A job on a guest holds a *place* for as long as it computes, so a host that gets less CPU admits
//! fewer. Takeovers and creates mostly wait for the bucket, and have a *pace* instead. Two measures
//! steer what gives way: whether a thread finds a free core, and how long a task waits for a thread.
//! Neither is a share of CPU time, which would hide what a neighbour or a hypervisor takes.
//!
//! | module | has |
//! | --- | --- |
//! | `job` | the classes and costs of jobs, and the deadlines of rescues |
//! | `state` | the policy, and the host's pressure |
//! | `queue` | fair turns, and the refusals of a standing queue |
//! | `pace` | the rate of takeovers and of creates |
//! | `shedding` | which requests to running machines an overloaded host refuses |
//!
//! None of those does I/O. This module has the clock, the measurements and the permits.
//! `journal/decisions/cpu-scheduler.md` gives the reasons.

mod job;
mod pace;
mod queue;
mod shedding;
mod state;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use roost_driver::Guest;
use roost_types::{Code, Drivers, Env, Error, Instant, Result, Task};

use self::job::Kind;
pub(crate) use self::job::{Class, Cost, Job, rescue_deadline, takeover_deadline};
use self::state::{Arrival, State, Ticket};
use crate::tuning::admission::{
    CORE_PROBE_INTERVAL, MAX_PERMIT_TIME, PACE_TICK, PRESSURE_AVERAGE, WORK_CHECK_INTERVAL,
};

pub(crate) struct CpuScheduler {
    env: Env,
    state: Mutex<State>,
    /// Whether a task is ticking. It changes only under the lock on `state`.
    is_ticking: AtomicBool,
    /// Whether a job or a request has come since the last probe for a free core.
    is_active: AtomicBool,
}

/// The right to use the CPU for a job, or a place in the queue for it. Either is passed on when dropped.
pub(crate) struct CpuPermit {
    scheduler: Arc<CpuScheduler>,
    kind: Kind,
    began: Instant,
    ticket: Option<Ticket>,
}

impl CpuScheduler {
    /// For a host that so many probes' jobs fill, or so many Linux guests', or a mix.
    pub fn start(env: Env, probe_places: usize, linux_places: usize) -> Arc<Self> {
        let state = Mutex::new(State::new(probe_places, linux_places));
        let (is_ticking, is_active) = Default::default();
        let scheduler = Arc::new(Self { env: env.clone(), state, is_ticking, is_active });
        env.spawn(scheduler.clone().probe_cores());
        scheduler
    }

    /// How short of CPU the host has been in the last seconds, from 0 to 1. It is how often a thread
    /// found no free core, or else how much work was in flight and queued, if that says more.
    pub fn pressure(&self) -> f32 {
        self.state.lock().pressure()
    }

    /// Waits until `job` may begin. Only a job of a class that a client can retry is ever refused.
    pub async fn admit(self: &Arc<Self>, job: Job) -> Result<CpuPermit> {
        self.is_active.store(true, Relaxed);
        let (mut permit, class) = (self.enter(&job).ok_or_else(|| refusal(job.class))?, job.class);
        if let Some(ticket) = &mut permit.ticket {
            let is_admitted = match class.can_be_refused() {
                true => self.env.timeout_at(job.deadline, &mut ticket.admitted).await == Ok(Ok(())),
                false => (&mut ticket.admitted).await.is_ok(),
            };
            let waited = self.env.now() - permit.began;
            metrics::histogram!("roost_cpu_wait_seconds", "class" => class.as_str()).record(waited);
            if !is_admitted {
                return Err(refusal(class));
            }
            (permit.ticket, permit.began) = (None, self.env.now());
        }
        Ok(permit)
    }

    /// Waits until the host has room for a machine that `needs` these drivers to move here. No other
    /// job waits for this permit.
    pub async fn admit_move(self: &Arc<Self>, needs: Drivers) -> CpuPermit {
        let job = Job::new(Class::Move, Cost::of(needs), self.env.now());
        self.admit(job).await.expect("a move is never refused")
    }

    /// Refuses a `job` that would be refused now, before anything is spent on it.
    pub fn check(&self, job: &Job) -> Result<()> {
        let refuses = self.state.lock().refuses(job, self.env.now());
        if refuses { Err(refusal(job.class)) } else { Ok(()) }
    }

    /// Decides whether a request may go to a running machine. One for a machine that `is_quiet` always may.
    pub fn check_request(&self, now: Instant, is_quiet: impl FnOnce() -> bool) -> Result<()> {
        self.is_active.store(true, Relaxed);
        if !self.state.lock().is_overloaded(now) {
            return Ok(());
        }
        // This takes the gate's lock, so it is not called under the scheduler's.
        let is_quiet = is_quiet();
        if self.state.lock().admits_request(now, is_quiet) {
            return Ok(());
        }
        metrics::counter!("roost_requests_shed_total").increment(1);
        Err(Code::Overloaded.because("this host has more requests than it can serve"))
    }

    fn enter(self: &Arc<Self>, job: &Job) -> Option<CpuPermit> {
        let (mut state, began) = (self.state.lock(), self.env.now());
        let ticket = match state.arrive(job, began) {
            Arrival::Refused => return None,
            Arrival::Admitted => None,
            Arrival::Queued(ticket) => Some(ticket),
        };
        let begins_to_tick = state.needs_tick() && !self.is_ticking.swap(true, Relaxed);
        drop(state);
        if begins_to_tick {
            self.env.spawn(self.clone().tick(began + PACE_TICK));
        }
        Some(CpuPermit { scheduler: self.clone(), kind: job.kind(), began, ticket })
    }

    /// Ticks for as long as that is needed. A tick's lateness is a task's wait for a thread.
    async fn tick(self: Arc<Self>, mut due: Instant) {
        loop {
            self.env.sleep_until(due).await;
            let (mut state, now) = (self.state.lock(), self.env.now());
            state.tick(now - (due + self.env.timer_slack()), now);
            if !state.needs_tick() {
                return self.is_ticking.store(false, Relaxed);
            }
            due = now + PACE_TICK;
        }
    }

    /// Keeps finding out whether a thread would get a core at once. An idle host seldom does.
    async fn probe_cores(self: Arc<Self>) {
        let (mut probed_at, mut active_at) = (self.env.now(), None);
        loop {
            match active_at.is_some_and(|at| probed_at < at + PRESSURE_AVERAGE) {
                true => self.env.sleep(CORE_PROBE_INTERVAL).await,
                false => self.env.sleep_coarsely(20 * CORE_PROBE_INTERVAL).await,
            }
            let (has_waited, now) = (self.env.would_wait_for_core().await, self.env.now());
            // One probe after a long pause says little, so it counts for a part of that pause.
            let elapsed = (now - std::mem::replace(&mut probed_at, now)).min(PRESSURE_AVERAGE / 8);
            active_at = self.is_active.swap(false, Relaxed).then_some(now).or(active_at);
            self.state.lock().note_core_probe(has_waited, elapsed);
        }
    }
}

fn refusal(class: Class) -> Error {
    if class == Class::Create {
        metrics::counter!("roost_creates_refused_total").increment(1);
        return Code::Overloaded.because("more machines are asked for than can be made in time");
    }
    metrics::counter!("roost_wakes_refused_total").increment(1);
    Code::Overloaded.because("this host has too many machines to wake")
}

impl CpuPermit {
    /// Keeps the permit while a running `guest` uses CPU, until the task is dropped. Most of what a
    /// microVM's wake costs comes after it has begun to run. A guest with no meter is done by now.
    pub fn while_working(self, guest: &Arc<dyn Guest>) -> Option<Task> {
        let guest = (self.kind.1 == Cost::Core).then(|| Arc::downgrade(guest))?;
        let cpu_time = move || guest.upgrade().and_then(|it| it.cpu_time()).unwrap_or_default();
        Some(self.while_growing(cpu_time))
    }

    fn while_growing(self, cpu_time: impl Fn() -> Duration + Send + Sync + 'static) -> Task {
        let env = self.scheduler.env.clone();
        self.until(async move {
            let idle = until_idle(&env, WORK_CHECK_INTERVAL, || Some((cpu_time(), 0)));
            let _ = env.timeout(MAX_PERMIT_TIME, idle).await;
        })
    }

    /// Keeps the permit for a moment, or until the task is dropped. A job that takes longer and has
    /// no meter may be waiting for the bucket.
    pub fn briefly(self) -> Task {
        let moment = self.scheduler.env.sleep(WORK_CHECK_INTERVAL);
        self.until(moment)
    }

    fn until(self, end: impl Future<Output = ()> + Send + 'static) -> Task {
        self.scheduler.env.clone().spawn_owned(async move {
            end.await;
            drop(self);
        })
    }
}

impl Drop for CpuPermit {
    fn drop(&mut self) {
        let (mut state, now) = (self.scheduler.state.lock(), self.scheduler.env.now());
        match self.ticket.take() {
            Some(ticket) => state.withdraw(self.kind, ticket, now),
            None => state.finish(self.kind, self.began, now),
        }
    }
}

/// Completes once a guest has used next to no CPU, and read nothing, for a whole `window`. `sample`
/// gives its CPU time and its count of reads, or None while that says nothing.
pub(crate) async fn until_idle(
    env: &Env,
    window: Duration,
    sample: impl Fn() -> Option<(Duration, u64)>,
) {
    loop {
        let before = sample();
        env.sleep(window).await;
        // The kernel counts CPU time in ticks of 10 ms, and an idle guest may get one.
        if let (Some((cpu_before, reads_before)), Some((cpu, reads))) = (before, sample())
            && cpu <= cpu_before + window / 20
            && reads == reads_before
        {
            return;
        }
    }
}
