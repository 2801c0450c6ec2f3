use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use roost_types::tuning::REQUEST_DEADLINE;
use roost_types::{Drivers, Env, TokioTimeRuntime};

use super::*;
use crate::tuning::admission::{IDLE_START_AFTER, MISSED_TO_ANSWER, TARGET_WAIT};

const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// A host whose probes take 8 ms to start, so that it can do 1,000 a second. Four Linux guests fill it.
struct Host {
    env: Env,
    cpu: Arc<CpuScheduler>,
}

impl Host {
    fn new() -> Self {
        let env = Env::new(TokioTimeRuntime::seeded(0));
        Self { cpu: CpuScheduler::start(env.clone(), 8, 4), env }
    }

    fn job(&self, class: Class, cost: Cost) -> Job {
        Job::new(class, cost, self.env.now() + REQUEST_DEADLINE)
    }

    /// A permit for a Linux guest's job, if it needs no wait.
    fn try_admit(&self, class: Class) -> Option<CpuPermit> {
        self.cpu.admit(self.job(class, Cost::Core)).now_or_never().map(Result::unwrap)
    }

    fn admit_all(&self, class: Class) -> Vec<CpuPermit> {
        std::iter::from_fn(|| self.try_admit(class)).take(100).collect()
    }

    fn find_cores_taken(&self) {
        self.cpu.state.lock().note_core_probe(true, Duration::from_secs(60));
    }

    /// Gives each wait, or None for a refusal.
    async fn wake_at(&self, arrivals_ms: impl Iterator<Item = u64>) -> Vec<Option<Duration>> {
        self.wake_as(arrivals_ms, |job| job).await
    }

    async fn wake_as(
        &self,
        arrivals_ms: impl Iterator<Item = u64>,
        whose: impl Fn(Job) -> Job,
    ) -> Vec<Option<Duration>> {
        let wake = async |after_ms| {
            self.env.sleep(ms(after_ms)).await;
            let (arrived, job) = (self.env.now(), whose(self.job(Class::Resume, Cost::Thread)));
            let _permit = self.cpu.admit(job).await.ok()?;
            let waited = self.env.now() - arrived;
            self.env.sleep(ms(8)).await;
            Some(waited)
        };
        join_all(arrivals_ms.map(wake)).await
    }

    /// The share that is admitted of so many requests a millisecond, from 5 s to 10 s into
    /// twice the wakes that the host can do.
    async fn overloaded_share(per_ms: u32, is_quiet: bool) -> f64 {
        let host = Self::new();
        let requests = async {
            host.env.sleep(Duration::from_secs(5)).await;
            let mut admitted = 0;
            for _ in 0..5000 {
                let check = |_: &u32| host.cpu.check_request(host.env.now(), || is_quiet).is_ok();
                admitted += (0..per_ms).filter(check).count();
                host.env.sleep(ms(1)).await;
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
async fn a_flood_of_wakes_shuts_out_neither_a_quiet_machine_nor_another_project() {
    let (host, now_and_then) = (Host::new(), || (0..50).map(|n| n * 100));
    let restless = |job| Job { rested: ms(100), ..job };
    let (flood, quiet, others) = tokio::join!(
        host.wake_as((0..25_000).map(|n| n / 5), restless),
        host.wake_as(now_and_then(), |job| Job { rested: ms(5000), ..job }),
        host.wake_as(now_and_then(), |job| Job { project: "other".parse().ok(), ..restless(job) }),
    );
    assert!(flood.iter().flatten().count() < flood.len() / 4);
    assert!(quiet.iter().chain(&others).all(|wait| wait.is_some_and(|it| it < TARGET_WAIT)));
}

#[tokio::test(start_paused = true)]
async fn two_projects_that_both_flood_a_host_get_equal_shares() {
    let host = Host::new();
    let (large, small) = tokio::join!(
        host.wake_at((0..25_000).map(|n| n / 5)),
        host.wake_as(0..5000, |job| Job { project: "small".parse().ok(), ..job }),
    );
    let [large, small] = [large, small].map(|waits| waits.iter().flatten().count());
    assert!(large.abs_diff(small) < small / 10, "{large} and {small}");
}

#[tokio::test(start_paused = true)]
async fn busy_machines_lose_the_share_that_wakes_do_and_others_nothing() {
    let share = Host::overloaded_share(40, false).await;
    assert!((0.4..0.6).contains(&share), "{share}");
    assert_eq!(Host::overloaded_share(40, true).await, 1.0);
    assert_eq!(Host::overloaded_share(3, false).await, 1.0);
}

#[tokio::test(start_paused = true)]
async fn starts_that_never_end_leave_every_other_class_some_places() {
    let host = Host::new();
    let classes = [Class::Boot, Class::Retry, Class::Rescue, Class::Resume, Class::Thaw];
    let held = classes.map(|class| host.admit_all(class));
    assert_eq!(held.each_ref().map(Vec::len), [4, 2, 1, 2, 4]);
    assert!(host.cpu.admit(host.job(Class::Resume, Cost::Thread)).now_or_never().is_some());
}

#[tokio::test(start_paused = true)]
async fn a_wake_that_gets_no_turn_is_refused_at_its_deadline() {
    let host = Host::new();
    let (_held, began) = (host.admit_all(Class::Thaw), host.env.now());
    let refusal = host.cpu.admit(host.job(Class::Thaw, Cost::Core)).await.err();
    assert_eq!(refusal.map(|it| it.code), Some(Code::Overloaded));
    assert_eq!(host.env.now() - began, REQUEST_DEADLINE);
}

#[tokio::test(start_paused = true)]
async fn rescues_give_way_only_while_other_machines_wake_and_no_core_is_free() {
    let host = Host::new();
    host.find_cores_taken();
    assert_eq!(host.admit_all(Class::Rescue).len(), 4);
    drop(host.try_admit(Class::Thaw));
    assert_eq!(host.admit_all(Class::Rescue).len(), 1);
    host.env.sleep(Duration::from_secs(2)).await;
    assert_eq!(host.admit_all(Class::Rescue).len(), 4);
}

#[tokio::test(start_paused = true)]
async fn a_sleep_gives_way_to_starts_until_its_deadline() {
    let host = Host::new();
    let (_held, began) = (host.admit_all(Class::Resume), host.env.now());
    let _permit = host.cpu.admit(Job::new(Class::Sleep, Cost::Core, began + ms(500))).await;
    assert!((ms(500)..ms(520)).contains(&(host.env.now() - began)));
}

#[tokio::test(start_paused = true)]
async fn moves_take_only_spare_capacity_and_hold_up_no_start() {
    let host = Host::new();
    let admit_all = || {
        Vec::from_iter(std::iter::from_fn(|| host.cpu.admit_move(Drivers::LINUX).now_or_never()))
    };
    assert_eq!(admit_all().len(), 2);
    host.find_cores_taken();
    let moves = admit_all();
    assert_eq!((moves.len(), host.admit_all(Class::Resume).len()), (1, 4));
}

#[tokio::test(start_paused = true)]
async fn pressure_follows_queued_work_and_falls_again() {
    let host = Host::new();
    assert_eq!(host.cpu.pressure(), 0.0);
    let late = async {
        host.env.sleep(ms(5900)).await;
        host.cpu.pressure()
    };
    let pressure = tokio::join!(host.wake_at((0..12_000).map(|n| n / 2)), late).1;
    assert!(pressure > 0.9, "{pressure}");
    host.env.sleep(Duration::from_secs(30)).await;
    assert!(host.cpu.pressure() < 0.1);
}

/// When each of so many machines starts, if all are asked for so long after their host was missed. The
/// host's own machines are waking, and its tasks wait for `thread_wait`.
fn rescue_waits(count: usize, asked_after_s: u64, thread_wait: Duration) -> Vec<Duration> {
    let (mut state, missed) = (State::new(8, 4), Instant::default());
    let (asked, mut waits) = (missed + Duration::from_secs(asked_after_s), Vec::new());
    let by = takeover_deadline(asked, Some(missed), asked + REQUEST_DEADLINE, Duration::ZERO);
    let mut jobs = Vec::new();
    for now in (0..1000).map(|tick| asked + PACE_TICK * tick) {
        let thaw = Job::new(Class::Thaw, Cost::Thread, now);
        drop(state.arrive(&thaw, now));
        state.finish(thaw.kind(), now, now);
        state.tick(thread_wait, now);
        if now == asked {
            let takeover = Job::new(Class::Takeover, Cost::Calls, by);
            jobs.extend((0..count).map(|_| (takeover.kind(), state.arrive(&takeover, now))));
        }
        let is_admitted = |(_, arrival): &mut (Kind, Arrival)| match arrival {
            Arrival::Queued(ticket) => ticket.admitted.try_recv().is_ok(),
            _ => true,
        };
        while let Some(index) = jobs.iter_mut().position(is_admitted) {
            let (kind, _) = jobs.swap_remove(index);
            state.finish(kind, now, now);
            let start = Job::new(Class::Rescue, Cost::Thread, rescue_deadline(now, Duration::ZERO));
            match kind.0 {
                Class::Takeover => jobs.push((start.kind(), state.arrive(&start, now))),
                _ => waits.push(now - asked),
            }
        }
    }
    waits
}

#[test]
fn on_a_host_whose_tasks_wait_any_number_of_takeovers_is_spread_over_the_rest_of_the_failover() {
    for asked_after_s in [2, 5] {
        let waits = rescue_waits(1000, asked_after_s, ms(5));
        let left = MISSED_TO_ANSWER - Duration::from_secs(asked_after_s + 2);
        assert!(
            waits[0] <= PACE_TICK && waits[999] <= left + Duration::from_secs(1),
            "{:?}",
            waits[999]
        );
        assert!(waits[500] > left * 2 / 5, "{:?}", waits[500]);
    }
}

#[test]
fn after_the_failovers_time_takeovers_are_spread_within_their_requests_deadlines() {
    let waits = rescue_waits(1000, 15, ms(5));
    assert!(waits[500] > REQUEST_DEADLINE / 3, "{:?}", waits[500]);
    assert!(waits[999] <= REQUEST_DEADLINE - Duration::from_secs(1), "{:?}", waits[999]);
}

#[test]
fn takeovers_speed_up_on_a_host_whose_tasks_do_not_wait() {
    let [prompt, slow] = [0, 5].map(|wait_ms| rescue_waits(600, 0, ms(wait_ms))[599]);
    assert!(prompt < slow * 2 / 3, "{prompt:?} and {slow:?}");
}

#[tokio::test(start_paused = true)]
async fn a_guest_counts_as_idle_only_once_it_neither_computes_nor_reads() {
    let env = Env::new(TokioTimeRuntime::seeded(0));
    let began = env.now();
    let sample = || match env.now() - began {
        time if time.as_secs() < 10 => None,
        time if time.as_secs() < 20 => Some((time / 10, 0)),
        time => Some((Duration::from_secs(2) + time / 100, time.as_secs().min(30))),
    };
    until_idle(&env, IDLE_START_AFTER, sample).await;
    assert_eq!(env.now() - began, Duration::from_secs(30) + IDLE_START_AFTER);
}

#[tokio::test(start_paused = true)]
async fn a_guest_keeps_its_permit_while_it_computes_but_not_for_ever() {
    let host = Host::new();
    let _others = [(); 3].map(|()| host.try_admit(Class::Thaw));
    let held_for = async |computes_for: Duration| {
        let (env, began) = (host.env.clone(), host.env.now());
        // It gets a quarter of a core.
        let cpu_time = move || (env.now() - began).min(computes_for) / 4;
        let _task = host.try_admit(Class::Thaw).unwrap().while_growing(cpu_time);
        host.cpu.admit(host.job(Class::Thaw, Cost::Core)).await.unwrap();
        host.env.now() - began
    };
    assert_eq!(held_for(Duration::ZERO).await, WORK_CHECK_INTERVAL);
    assert_eq!(held_for(5 * WORK_CHECK_INTERVAL).await, 6 * WORK_CHECK_INTERVAL);
    assert_eq!(held_for(Duration::MAX).await, MAX_PERMIT_TIME);
}

#[tokio::test(start_paused = true)]
async fn a_waiter_that_gives_up_loses_no_permit() {
    let host = Host::new();
    let mut held = host.admit_all(Class::Thaw);
    let [mut gone, mut chosen] =
        [(); 2].map(|()| Box::pin(host.cpu.admit(host.job(Class::Thaw, Cost::Core))));
    assert!((&mut gone).now_or_never().is_none() && (&mut chosen).now_or_never().is_none());
    drop((gone, held.pop(), chosen));
    assert_eq!(host.admit_all(Class::Thaw).len(), 1);
}
