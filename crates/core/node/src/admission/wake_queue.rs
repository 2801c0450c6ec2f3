//! The queue of wakes. Only a few guests start at once, and the queue shows how loaded the host is.
//!
//! A burst makes a long queue that then shrinks. The host serves all of it, and lets later wakes go
//! first. A queue that does not shrink means that there is more load than the host can serve. The
//! host then refuses at once any wake that would wait long. It also refuses the same share of the
//! requests to busy machines, which would otherwise leave no time for any wake.
//!
//! All kinds of guest share the queue. A probe's start keeps one of the host's own few threads busy
//! and a microVM's one of the computer's cores, so each takes its own share of the capacity.
//!
//! A microVM's thaws and idle sleeps queue too. Most of what its wake costs comes after it has begun
//! to run, so it keeps its permit until its first answer. That permit also expires, so that a boot,
//! or a start that is waiting for the bucket, does not keep thaws waiting for seconds.
//! `journal/decisions/overload.md` and `journal/decisions/admission.md` give the reasons.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use roost_driver::Guest;
use roost_types::{Code, Drivers, Env, Instant, Result, Task};
use tokio::sync::oneshot;

use crate::rate_limit::RateLimit;
use crate::tuning::admission::{
    BURST_QUEUE_LENGTH, EXEMPT_REQUESTS_PER_S_PER_PERMIT, MAX_PERMIT_TIME, PERMIT_CHECK_INTERVAL,
    QUEUE_SAMPLE_INTERVAL, SHEDDING_WINDOW, STANDING_QUEUE_SAMPLES, TARGET_WAIT, WORKING_CPU_TIME,
};

pub(crate) struct WakeQueue {
    state: Mutex<State>,
    exempt_requests: RateLimit,
    probe_share: usize,
    linux_share: usize,
}

struct State {
    free_capacity: usize,
    /// Oldest first.
    queue: VecDeque<Waiter>,
    trend: Trend,
    last_refusal: Option<Instant>,
    admitted_share: f32,
    /// How many more requests that share allows just now.
    requests_due: f32,
}

struct Waiter {
    admitted: oneshot::Sender<()>,
    since: Instant,
    share: usize,
}

/// Which way the queue has gone since it was last empty.
#[derive(Default)]
struct Trend {
    sampled_at: Instant,
    length: usize,
    samples_without_shrinking: u8,
}

/// The right to start a guest, or a place in the queue for it. Either is passed on when dropped.
pub(crate) struct StartPermit {
    wake_queue: Arc<WakeQueue>,
    env: Env,
    share: usize,
    awaited: Option<oneshot::Receiver<()>>,
}

/// A permit that is passed on when it is dropped, or else after a time.
pub(crate) struct ExpiringPermit {
    guest: Arc<OnceLock<Weak<dyn Guest>>>,
    _holder: Task,
}

impl WakeQueue {
    /// A queue that lets so many probes start at once, or so many Linux guests, or a mix.
    pub fn new(starts_at_once: usize, linux_starts_at_once: usize) -> Arc<Self> {
        let state = State {
            free_capacity: starts_at_once * linux_starts_at_once,
            queue: VecDeque::new(),
            trend: Trend::default(),
            last_refusal: None,
            admitted_share: 1.0,
            requests_due: 0.0,
        };
        let exempt_per_s = EXEMPT_REQUESTS_PER_S_PER_PERMIT * starts_at_once as u32;
        Arc::new(Self {
            state: Mutex::new(state),
            exempt_requests: RateLimit::new(exempt_per_s, SHEDDING_WINDOW),
            probe_share: linux_starts_at_once,
            linux_share: starts_at_once,
        })
    }

    /// Waits for a permit to start a guest, unless the host is overloaded.
    pub async fn admit(self: &Arc<Self>, env: &Env, needs: Drivers) -> Result<StartPermit> {
        let is_refused = self.state.lock().refuses(env.now());
        let permit = if is_refused { None } else { self.wait(env, needs).await };
        permit.ok_or_else(|| {
            metrics::counter!("roost_wakes_refused_total").increment(1);
            Code::Overloaded.because("this host has too many machines to wake")
        })
    }

    /// Waits for a permit even on an overloaded host, which then refuses more wakes. None means
    /// that the queue's backlog was dropped.
    pub async fn wait(self: &Arc<Self>, env: &Env, needs: Drivers) -> Option<StartPermit> {
        let share = if needs == Drivers::NONE { self.probe_share } else { self.linux_share };
        let mut awaited = None;
        {
            let mut state = self.state.lock();
            if state.queue.is_empty() && state.free_capacity >= share {
                state.free_capacity -= share;
            } else {
                let (admitted, permit) = oneshot::channel();
                state.queue.push_back(Waiter { admitted, since: env.now(), share });
                awaited = Some(permit);
            }
        }
        let mut permit = StartPermit { wake_queue: self.clone(), env: env.clone(), share, awaited };
        if let Some(awaited) = &mut permit.awaited {
            awaited.await.ok()?;
            permit.awaited = None;
        }
        Some(permit)
    }

    /// Decides whether a request may go to a running machine. A request for a machine that
    /// `is_quiet` always may, so only busy machines lose requests.
    pub fn check_request(&self, now: Instant, is_quiet: impl FnOnce() -> bool) -> Result<()> {
        let mut state = self.state.lock();
        if !state.is_overloaded(now) {
            return Ok(());
        }
        let burst = SHEDDING_WINDOW as f32;
        state.requests_due = (state.requests_due + state.admitted_share).clamp(-burst, burst);
        if self.exempt_requests.spend(now) || state.requests_due >= 1.0 || is_quiet() {
            state.requests_due -= 1.0;
            return Ok(());
        }
        metrics::counter!("roost_requests_shed_total").increment(1);
        Err(Code::Overloaded.because("this host has more requests than it can serve"))
    }
}

impl State {
    /// Whether a wake that comes now is to be refused.
    fn refuses(&mut self, now: Instant) -> bool {
        let is_overdue = |waiter: &mut Waiter| now - waiter.since > TARGET_WAIT;
        while self.queue.pop_front_if(|waiter| waiter.admitted.is_closed()).is_some() {}
        let is_standing = self.trend.is_standing(self.queue.len(), now);
        let is_refused = (is_standing || self.is_overloaded(now))
            && self.queue.front_mut().is_some_and(is_overdue);
        if is_refused && !self.is_overloaded(now) {
            // The wakes that queued before the overload was noticed would keep all others out for
            // seconds.
            while self.queue.pop_front_if(is_overdue).is_some() {}
        }
        self.last_refusal = is_refused.then_some(now).or(self.last_refusal);
        self.admitted_share +=
            (f32::from(!is_refused) - self.admitted_share) / SHEDDING_WINDOW as f32;
        is_refused
    }

    /// Admits waiters until the next one does not fit. None overtakes that one, or it could starve.
    fn admit_waiters(&mut self, now: Instant) {
        loop {
            let free = self.free_capacity;
            let may_go = |waiter: &mut Waiter| waiter.share <= free || waiter.admitted.is_closed();
            let is_burst = self.queue.len() > BURST_QUEUE_LENGTH && !self.is_overloaded(now);
            let next = if is_burst {
                self.queue.pop_back_if(may_go)
            } else {
                self.queue.pop_front_if(may_go)
            };
            let Some(waiter) = next else { return };
            if waiter.admitted.send(()).is_ok() {
                self.free_capacity -= waiter.share;
            }
        }
    }

    fn is_overloaded(&self, now: Instant) -> bool {
        self.last_refusal.is_some_and(|last| {
            now - last < QUEUE_SAMPLE_INTERVAL * u32::from(STANDING_QUEUE_SAMPLES)
        })
    }
}

impl Trend {
    fn is_standing(&mut self, length: usize, now: Instant) -> bool {
        if length == 0 || now - self.sampled_at >= QUEUE_SAMPLE_INTERVAL {
            // If the queue shrank more slowly than this, its last wakes would miss their deadlines.
            let has_shrunk = length <= self.length * 15 / 16;
            let samples =
                if has_shrunk { 0 } else { self.samples_without_shrinking.saturating_add(1) };
            *self = Self { sampled_at: now, length, samples_without_shrinking: samples };
        }
        self.samples_without_shrinking >= STANDING_QUEUE_SAMPLES
    }
}

impl StartPermit {
    /// Limits how long a guest keeps the permit, since one that is slow may be using no CPU.
    pub fn expiring_after(self, limit: Duration) -> ExpiringPermit {
        let guest = Arc::new(OnceLock::<Weak<dyn Guest>>::new());
        let (env, followed) = (self.env.clone(), guest.clone());
        let cpu_time = move || followed.get()?.upgrade()?.cpu_time();
        ExpiringPermit { guest, _holder: env.spawn_owned(self.hold(limit, cpu_time)) }
    }

    /// Keeps the permit for `limit`, and then for as long as `cpu_time` shows a guest at work.
    async fn hold(self, limit: Duration, cpu_time: impl Fn() -> Option<Duration>) {
        let give_up_at = self.env.now() + MAX_PERMIT_TIME;
        self.env.sleep(limit).await;
        while let Some(before) = cpu_time().filter(|_| self.env.now() < give_up_at) {
            self.env.sleep(PERMIT_CHECK_INTERVAL).await;
            if cpu_time() < Some(before + WORKING_CPU_TIME) {
                return;
            }
        }
    }
}

impl ExpiringPermit {
    /// Keeps the permit beyond its time while this guest is using CPU. Otherwise the slower a host
    /// became, the more guests it would admit.
    pub fn follow(&self, guest: &Arc<dyn Guest>) {
        self.guest.get_or_init(|| Arc::downgrade(guest));
    }
}

impl Drop for StartPermit {
    fn drop(&mut self) {
        let mut state = self.wake_queue.state.lock();
        // While the lock is held, no permit can be on its way to this waiter.
        if self.awaited.take().is_none_or(|mut awaited| awaited.try_recv().is_ok()) {
            state.free_capacity += self.share;
        }
        state.admit_waiters(self.env.now());
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::join_all;
    use roost_types::TokioTimeRuntime;

    use super::*;

    /// A host whose starts take 8 ms each, so that it can do 1,000 a second.
    struct Host(Env, Arc<WakeQueue>);

    impl Host {
        fn new() -> Self {
            Self(Env::new(TokioTimeRuntime::seeded(0)), WakeQueue::new(8, 1))
        }

        /// Gives each wait, or None for a refusal.
        async fn wake_at(&self, arrivals_ms: impl Iterator<Item = u64>) -> Vec<Option<Duration>> {
            let Self(env, wake_queue) = self;
            let wake = async |after_ms| {
                env.sleep(Duration::from_millis(after_ms)).await;
                let arrived = env.now();
                let _permit = wake_queue.admit(env, Drivers::NONE).await.ok()?;
                let waited = env.now() - arrived;
                env.sleep(Duration::from_millis(8)).await;
                Some(waited)
            };
            join_all(arrivals_ms.map(wake)).await
        }

        /// The share that is admitted of so many requests a millisecond, from 5 s to 10 s into
        /// twice the wakes that the host can do.
        async fn overloaded_share(per_ms: u32, is_quiet: bool) -> f64 {
            let host = Self::new();
            let requests = async {
                let Self(env, wake_queue) = &host;
                env.sleep(Duration::from_secs(5)).await;
                let mut admitted = 0;
                for _ in 0..5000 {
                    let check = |_: &u32| wake_queue.check_request(env.now(), || is_quiet).is_ok();
                    admitted += (0..per_ms).filter(check).count();
                    env.sleep(Duration::from_millis(1)).await;
                }
                admitted as f64 / f64::from(5000 * per_ms)
            };
            tokio::join!(host.wake_at((0..20_000).map(|n| n / 2)), requests).1
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_burst_is_served_whole_and_later_wakes_do_not_wait_for_it() {
        let burst = std::iter::repeat_n(0, 4000);
        let waits = Host::new().wake_at(burst.chain((1..500).map(|n| n * 10))).await;
        assert!(waits.iter().all(Option::is_some));
        assert!(waits[4000..].iter().flatten().all(|wait| *wait < TARGET_WAIT));
    }

    #[tokio::test(start_paused = true)]
    async fn under_lasting_overload_the_host_stays_busy_and_waits_stay_short() {
        let waits = Host::new().wake_at((0..20_000).map(|n| n / 2)).await;
        let last_five_seconds: Vec<_> = waits[10_000..].iter().flatten().collect();
        assert!(last_five_seconds.len() > 4500, "{} served", last_five_seconds.len());
        assert!(last_five_seconds.iter().all(|wait| **wait < 3 * TARGET_WAIT));
    }

    #[tokio::test(start_paused = true)]
    async fn the_backlog_from_the_start_of_an_overload_shuts_nobody_out() {
        let waits = Host::new().wake_at((0..15_000).map(|n| n / 5)).await;
        let third_second = waits[10_000..].iter().flatten().count();
        assert!(third_second > 750, "{third_second} served");
    }

    #[tokio::test(start_paused = true)]
    async fn busy_machines_lose_the_share_that_wakes_do_and_others_nothing() {
        let share = Host::overloaded_share(40, false).await;
        assert!((0.4..0.6).contains(&share), "{share}");
        assert_eq!(Host::overloaded_share(40, true).await, 1.0);
        assert_eq!(Host::overloaded_share(3, false).await, 1.0);
    }

    #[tokio::test]
    async fn probes_and_linux_guests_share_one_capacity_in_the_order_that_they_came() {
        let (env, wake_queue) = (Env::new(TokioTimeRuntime::seeded(0)), WakeQueue::new(2, 4));
        let admit = |needs| Box::pin(wake_queue.admit(&env, needs));
        let mut linux = Vec::from([(); 3].map(|()| admit(Drivers::LINUX).now_or_never().unwrap()));
        let (mut probe, mut later) = (admit(Drivers::NONE), admit(Drivers::LINUX));
        assert!((&mut probe).now_or_never().is_none() && (&mut later).now_or_never().is_none());
        linux.pop();
        let probe = probe.now_or_never().expect("half the capacity is free");
        assert!((&mut later).now_or_never().is_none());
        drop(probe);
        assert!(later.now_or_never().is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn a_guest_that_never_answers_keeps_its_permit_only_until_that_expires() {
        let (env, wake_queue) = (Env::new(TokioTimeRuntime::seeded(0)), WakeQueue::new(1, 1));
        let admit = async || wake_queue.admit(&env, Drivers::LINUX).await.unwrap();
        let (began, limit) = (env.now(), Duration::from_secs(1));
        let _silent = admit().await.expiring_after(limit);
        drop(admit().await.expiring_after(limit));
        assert_eq!(env.now() - began, limit);
        admit().await;
        assert_eq!(env.now() - began, limit);
    }

    #[tokio::test(start_paused = true)]
    async fn a_guest_keeps_its_permit_while_it_computes_but_not_for_ever() {
        let (env, wake_queue) = (Env::new(TokioTimeRuntime::seeded(0)), WakeQueue::new(1, 1));
        let held_for = async |computes_for: Duration| {
            let (permit, began) = (wake_queue.admit(&env, Drivers::LINUX).await, env.now());
            // It gets a quarter of a core.
            let cpu_time = || Some((env.now() - began).min(computes_for) / 4);
            permit.unwrap().hold(Duration::ZERO, cpu_time).await;
            env.now() - began
        };
        assert_eq!(held_for(Duration::ZERO).await, PERMIT_CHECK_INTERVAL);
        assert_eq!(held_for(5 * PERMIT_CHECK_INTERVAL).await, 6 * PERMIT_CHECK_INTERVAL);
        assert_eq!(held_for(Duration::MAX).await, MAX_PERMIT_TIME);
    }

    #[tokio::test]
    async fn a_waiter_that_gives_up_loses_no_permit() {
        let (env, wake_queue) = (Env::new(TokioTimeRuntime::seeded(0)), WakeQueue::new(1, 1));
        let first = wake_queue.admit(&env, Drivers::NONE).await.unwrap();
        let [mut gone, mut chosen] =
            [(); 2].map(|()| Box::pin(wake_queue.admit(&env, Drivers::NONE)));
        assert!((&mut gone).now_or_never().is_none() && (&mut chosen).now_or_never().is_none());
        drop((gone, first, chosen));
        let next = wake_queue.admit(&env, Drivers::NONE).now_or_never();
        assert!(next.is_some() && wake_queue.admit(&env, Drivers::NONE).now_or_never().is_none());
    }
}
