use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering::Relaxed};

use futures::future::join_all;
use roost_types::TokioTimeRuntime;
use roost_types::tuning::REQUEST_DEADLINE;

use super::*;
use crate::tuning::admission::{MAX_GUEST_CONCURRENCY, MAX_GUEST_SILENCE};

const MS: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);

/// A guest with one processor, which its threads share a millisecond at a time.
struct Guest {
    env: Env,
    began: Instant,
    queue: GuestQueue,
    cpus: Option<u32>,
    /// It gets one part in so many of a core.
    parts: AtomicU32,
    /// What it is doing when its requests leave the processor alone.
    otherwise: GuestActivity,
    processor: tokio::sync::Mutex<()>,
    cpu_time: Mutex<Duration>,
    inside: AtomicUsize,
    most_inside: AtomicUsize,
}

impl GuestGauge for Guest {
    fn cpus(&self) -> Option<u32> {
        self.cpus
    }

    fn cpu_time(&self) -> Duration {
        match self.otherwise {
            GuestActivity::Busy => (self.env.now() - self.began) / self.parts.load(Relaxed),
            _ => *self.cpu_time.lock(),
        }
    }

    fn activity(&self) -> GuestActivity {
        self.processor.try_lock().map_or(GuestActivity::Busy, |_| self.otherwise)
    }
}

impl Guest {
    fn new(otherwise: GuestActivity) -> Self {
        let env = Env::new(TokioTimeRuntime::seeded(0));
        Self {
            began: env.now(),
            env,
            queue: GuestQueue::new(MAX_GUEST_CONCURRENCY),
            cpus: Some(1),
            parts: 1.into(),
            otherwise,
            processor: Default::default(),
            cpu_time: Mutex::default(),
            inside: 0.into(),
            most_inside: 0.into(),
        }
    }

    /// One that says nothing of its processors, and has so many places.
    fn opaque(bound: usize) -> Self {
        Self { queue: GuestQueue::new(bound), cpus: None, ..Self::new(GuestActivity::Idle) }
    }

    async fn compute(&self, cost_ms: u32) {
        for _ in 0..cost_ms {
            let _turn = self.processor.lock().await;
            self.env.sleep(self.parts.load(Relaxed) * MS).await;
            *self.cpu_time.lock() += MS;
        }
    }

    async fn enter(&self, port: u16) -> Result<QueueTicket<'_>> {
        let deadline = self.env.now() + REQUEST_DEADLINE;
        let mut ticket = self.queue.admit(&self.env, self, Some(port), deadline).await?;
        ticket.mark_delivered();
        Ok(ticket)
    }

    /// Gives how long a request that takes this `work` waited for its turn, or for its refusal.
    async fn ask(&self, after: Duration, work: impl Future) -> Result<Duration, Duration> {
        self.env.sleep(after).await;
        let arrived = self.env.now();
        let entered = self.enter(80).await;
        let waited = self.env.now() - arrived;
        let mut ticket = entered.map_err(|_| waited)?;
        self.most_inside.fetch_max(self.inside.fetch_add(1, Relaxed) + 1, Relaxed);
        work.await;
        self.inside.fetch_sub(1, Relaxed);
        ticket.mark_answered();
        Ok(waited)
    }

    async fn ask_to_sleep(&self, after: Duration, time: Duration) -> Result<Duration, Duration> {
        self.ask(after, async { self.env.sleep(time).await }).await
    }
}

fn longest(outcomes: &[Result<Duration, Duration>]) -> Duration {
    outcomes.iter().map(|it| it.expect("it is served")).max().expect("there are some")
}

#[tokio::test(start_paused = true)]
async fn a_backlog_stays_in_the_host_however_little_of_a_core_its_guest_gets() {
    for (cost_ms, parts, most) in [(20, 1, 25), (20, 4, 20), (20, 30, 20), (100, 1, 20)] {
        let guest = Guest { parts: parts.into(), ..Guest::new(GuestActivity::Idle) };
        join_all((0..400).map(|_| guest.ask(Duration::ZERO, guest.compute(cost_ms)))).await;
        let inside = guest.most_inside.load(Relaxed);
        assert!(inside <= most, "it had {inside} of {cost_ms} ms, with a core in {parts} parts");
        let busy_for = parts * guest.cpu_time();
        assert!(busy_for + 10 * MS >= guest.env.now() - guest.began, "it was left idle");
    }
}

#[tokio::test(start_paused = true)]
async fn a_server_that_began_short_of_a_core_is_not_taken_for_a_slow_one() {
    let guest = Guest { parts: 20.into(), ..Guest::new(GuestActivity::Idle) };
    let relief = async {
        guest.env.sleep(3 * SECOND).await;
        guest.parts.store(5, Relaxed);
    };
    tokio::join!(relief, join_all((0..400).map(|n| guest.ask(n * 20 * MS, guest.compute(20)))));
    let inside = guest.most_inside.load(Relaxed);
    assert!(inside <= 30, "it had {inside}");
}

#[tokio::test(start_paused = true)]
async fn a_guest_is_given_little_more_for_clients_that_give_up() {
    let guest = Guest::new(GuestActivity::Idle);
    let impatient = async |number: u32| {
        guest.env.sleep(number * 5 * MS).await;
        let Ok(Ok(ticket)) = guest.env.timeout(50 * MS, guest.enter(80)).await else { return };
        let give_up = async {
            guest.env.sleep(10 * MS).await;
            drop(ticket);
        };
        tokio::join!(give_up, guest.compute(20));
    };
    join_all((0..1000).map(impatient)).await;
    let took = guest.env.now() - guest.began;
    assert!(took < 5500 * MS, "it worked for {took:?}");
}

#[tokio::test(start_paused = true)]
async fn a_request_soon_releases_the_hundred_long_polls_before_it_whatever_else_the_guest_does() {
    use GuestActivity::{Busy, Idle, Reading};
    for (otherwise, most) in [(Idle, 20 * MS), (Busy, 1600 * MS), (Reading, 4 * MAX_GUEST_SILENCE)]
    {
        let (guest, release) = (Guest::new(otherwise), Notify::new());
        let polls = join_all((0..100).map(|_| guest.ask(Duration::ZERO, release.notified())));
        let (polls, last) = tokio::join!(polls, guest.ask(MS, async { release.notify_waiters() }));
        let waited = longest(&polls).max(longest(&[last]));
        assert!(waited <= most, "{otherwise:?}: one waited {waited:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn waiting_long_polls_neither_use_the_limit_up_nor_raise_it() {
    let guest = Guest::new(GuestActivity::Idle);
    let polls = join_all((0..50).map(|_| guest.ask_to_sleep(Duration::ZERO, 20 * SECOND)));
    let burst = join_all((0..300).map(|_| guest.ask(SECOND, guest.compute(20))));
    let (_, burst) = tokio::join!(polls, burst);
    assert!(longest(&burst[..4]) <= 5 * MS && longest(&burst) < 6 * SECOND);
    assert!(guest.most_inside.load(Relaxed) <= 50 + 25);
}

#[tokio::test(start_paused = true)]
async fn a_server_that_sleeps_soon_has_all_its_requests_at_once_even_beside_a_build() {
    for otherwise in [GuestActivity::Idle, GuestActivity::Busy] {
        for (gap_ms, least_ms, spread_ms) in [(20, 1000, 1), (40, 0, 2000), (100, 500, 9000)] {
            let guest = Guest::new(otherwise);
            let quick = join_all((0..50).map(|n| guest.ask_to_sleep(n * 10 * MS, MS)));
            let takes = |n: u32| (least_ms + n * n * 7919 % spread_ms) * MS;
            let slow = (0..600).map(|n| guest.ask_to_sleep(SECOND + n * gap_ms * MS, takes(n)));
            let (_, slow) = tokio::join!(quick, join_all(slow));
            let (at_first, later) = (longest(&slow[..300]), longest(&slow[300..]));
            assert!(
                at_first < 1200 * MS && later < 500 * MS,
                "{otherwise:?}, one in {gap_ms} ms: they waited {at_first:?}, and later {later:?}"
            );
        }
    }
}

/// The longest wait of requests that sleep for about `time`, one in each `gap`, in a guest that is busy with other work.
async fn longest_wait_beside_a_build(parts: u32, gap: Duration, time: Duration) -> Duration {
    let guest = Guest { parts: parts.into(), ..Guest::new(GuestActivity::Busy) };
    let quick = join_all((0..20).map(|n| guest.ask_to_sleep(n * 40 * MS, 10 * MS)));
    let takes = |n: u32| time * (90 + n * n % 21) / 100;
    let slow = join_all((0..1000).map(|n| guest.ask_to_sleep(SECOND + n * gap, takes(n))));
    longest(&tokio::join!(quick, slow).1)
}

#[tokio::test(start_paused = true)]
async fn answers_to_long_waits_do_not_hide_a_build_in_a_guest_that_is_short_of_a_core() {
    for (parts, gap_ms, seconds) in [(2, 125, 3), (2, 250, 12), (4, 125, 8), (4, 500, 20)] {
        let waited = longest_wait_beside_a_build(parts, gap_ms * MS, seconds * SECOND).await;
        assert!(waited < 2 * SECOND, "one of {seconds} s waited {waited:?}, with {parts} parts");
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "it is served")]
async fn known_bug_many_short_waits_beside_a_build_are_all_served() {
    longest_wait_beside_a_build(1, 25 * MS, 400 * MS).await;
}

#[tokio::test(start_paused = true)]
async fn of_a_burst_all_that_fits_in_the_deadline_is_served_and_the_rest_is_refused_early() {
    let guest = Guest::opaque(1);
    let outcomes = join_all((0..1000).map(|_| guest.ask_to_sleep(Duration::ZERO, 20 * MS))).await;
    let served = outcomes.iter().flatten().count();
    let early = outcomes.iter().filter(|it| it.is_err_and(|after| after <= 500 * MS)).count();
    assert!(served >= 430 && early >= 550, "{served} served, {early} refused early");
    assert!(guest.queue.0.lock().ports.values().all(|it| it.tickets == 0));
}

#[tokio::test(start_paused = true)]
async fn under_lasting_overload_the_guest_stays_busy_and_refusals_take_no_time() {
    let guest = Guest::opaque(1);
    let outcomes = join_all((0..3000).map(|n| guest.ask_to_sleep(n * 10 * MS, 20 * MS))).await;
    let served = outcomes[2000..].iter().flatten().count();
    let refused_at_once = outcomes[2000..].iter().filter(|it| **it == Err(Duration::ZERO));
    assert_eq!((served, refused_at_once.count()), (500, 500));
}

#[tokio::test(start_paused = true)]
async fn an_overloaded_guest_works_for_clients_that_will_still_be_there() {
    let guest = Guest::new(GuestActivity::Idle);
    let impatient = async |number: u32| {
        guest.env.sleep(number * 4 * MS).await;
        let gives_up = guest.env.now() + SECOND;
        let Ok(Ok(mut ticket)) = guest.env.timeout_at(gives_up, guest.enter(80)).await else {
            return false;
        };
        guest.compute(20).await;
        ticket.mark_answered();
        guest.env.now() <= gives_up
    };
    let served = join_all((0..2500).map(impatient)).await.into_iter().filter(|it| *it).count();
    assert!(served >= 450, "it answered {served} in time, and could do 500");
}

#[tokio::test(start_paused = true)]
async fn requests_go_in_order_while_all_can_be_served_in_time() {
    let guest = Guest::new(GuestActivity::Idle);
    let turn =
        async |after| after + guest.ask(after, guest.compute(20)).await.expect("it is served");
    assert!(join_all((0..300).map(|n| turn(n * MS))).await.is_sorted());
}

#[tokio::test(start_paused = true)]
async fn one_client_that_gives_up_starves_nobody_in_a_queue_that_is_never_empty() {
    let guest = Guest::new(GuestActivity::Idle);
    let steady = async |_: u32| {
        let mut outcomes = Vec::new();
        while guest.env.now() - guest.began < 2 * REQUEST_DEADLINE {
            outcomes.push(guest.ask(Duration::ZERO, guest.compute(20)).await);
        }
        longest(&outcomes)
    };
    let impatient = async {
        guest.env.sleep(3 * SECOND).await;
        guest.env.timeout(100 * MS, guest.enter(80)).await.is_err()
    };
    let (waits, has_given_up) = tokio::join!(join_all((0..50).map(steady)), impatient);
    assert!(has_given_up && waits.iter().all(|it| *it < 2 * SECOND), "{waits:?}");
}

#[tokio::test(start_paused = true)]
async fn requests_behind_long_polls_are_not_refused() {
    for guest in [Guest::opaque(MAX_GUEST_CONCURRENCY), Guest::new(GuestActivity::Idle)] {
        let outcomes = join_all((0..384).map(|n| guest.ask_to_sleep(n * MS, 4 * SECOND))).await;
        assert!(outcomes.iter().all(Result::is_ok));
        assert_eq!(guest.most_inside.load(Relaxed), MAX_GUEST_CONCURRENCY);
    }
}

#[tokio::test(start_paused = true)]
async fn one_pause_of_the_guest_is_not_taken_for_its_pace() {
    let (guest, takes) = (Guest::opaque(1), |n| if n == 20 { 3000 * MS } else { 10 * MS });
    let outcomes = join_all((0..500).map(|n| guest.ask_to_sleep(Duration::ZERO, takes(n)))).await;
    assert!(outcomes.iter().all(Result::is_ok));
}

#[tokio::test(start_paused = true)]
async fn a_backlog_on_one_port_holds_up_nothing_on_another() {
    let guest = Guest::new(GuestActivity::Idle);
    let other = async {
        guest.env.sleep(SECOND).await;
        guest.env.timeout(MS, guest.enter(81)).await.is_ok_and(|it| it.is_ok())
    };
    let burst = join_all((0..1000).map(|_| guest.ask(Duration::ZERO, guest.compute(20))));
    assert!(tokio::join!(burst, other).1);
}
