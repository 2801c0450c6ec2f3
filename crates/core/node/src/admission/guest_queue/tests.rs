use std::sync::atomic::{AtomicBool, AtomicU32, AtomicUsize, Ordering::Relaxed};

use futures::future::join_all;
use roost_types::TokioTimeRuntime;
use roost_types::tuning::REQUEST_DEADLINE;

use self::GuestActivity::{Busy, Idle, Reading};
use super::*;
use crate::tuning::admission::GUEST_WARM_UP;

const MS: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);

/// A guest's one processor, which its threads share a millisecond at a time.
struct Processor {
    env: Env,
    cpus: Option<u32>,
    /// It gets one part in so many of a core.
    parts: AtomicU32,
    /// What it is doing when its requests leave it alone, and since when.
    otherwise: Mutex<(GuestActivity, Instant)>,
    /// Whether it always waits for a core, as on a full host.
    is_never_asleep: AtomicBool,
    turn: tokio::sync::Mutex<()>,
    cpu_time: Mutex<Duration>,
}

impl GuestGauge for Processor {
    fn cpus(&self) -> Option<u32> {
        self.cpus
    }

    fn cpu_time(&self) -> Duration {
        let (otherwise, since) = *self.otherwise.lock();
        let build = (self.env.now() - since) / self.parts.load(Relaxed);
        *self.cpu_time.lock() + if otherwise == Busy { build } else { Duration::ZERO }
    }

    fn activity(&self) -> GuestActivity {
        let is_free = self.turn.try_lock().is_ok() && !self.is_never_asleep.load(Relaxed);
        if is_free { self.otherwise.lock().0 } else { Busy }
    }
}

struct Guest {
    env: Env,
    began: Instant,
    processor: Arc<Processor>,
    queue: Arc<GuestQueue>,
    lane: Lane,
    inside: AtomicUsize,
    most_inside: AtomicUsize,
}

impl Guest {
    fn with(cpus: Option<u32>, parts: u32, cpu_time: Duration) -> Self {
        let env = Env::new(TokioTimeRuntime::seeded(0));
        let processor = Arc::new(Processor {
            env: env.clone(),
            cpus,
            parts: parts.into(),
            otherwise: (Idle, env.now()).into(),
            is_never_asleep: false.into(),
            turn: Default::default(),
            cpu_time: cpu_time.into(),
        });
        let queue = GuestQueue::new(env.clone(), processor.clone(), cpu_time);
        let (inside, most_inside) = Default::default();
        Self { began: env.now(), env, processor, queue, lane: Lane::SERVERS, inside, most_inside }
    }

    /// A warm one, which gets one part in so many of a core.
    fn new(parts: u32) -> Self {
        Self::with(Some(1), parts, GUEST_WARM_UP)
    }

    /// One that has been doing something else for a while.
    async fn that_is(otherwise: GuestActivity, parts: u32) -> Self {
        let guest = Self::new(parts);
        guest.begin(otherwise);
        guest.env.sleep(3 * SECOND).await;
        guest
    }

    /// One that says nothing of its processors, and has so many places.
    fn opaque(bound: usize) -> Self {
        Self { lane: Lane { bound, ..Lane::SERVERS }, ..Self::with(None, 1, Duration::ZERO) }
    }

    fn begin(&self, otherwise: GuestActivity) {
        *self.processor.otherwise.lock() = (otherwise, self.env.now());
    }

    async fn compute(&self, cost_ms: u32) {
        for _ in 0..cost_ms {
            let _turn = self.processor.turn.lock().await;
            self.env.sleep(self.processor.parts.load(Relaxed) * MS).await;
            *self.processor.cpu_time.lock() += MS;
        }
    }

    async fn enter_by(&self, lane: Lane, port: u16) -> Result<QueueTicket> {
        let ticket = self.queue.join(lane, Some(port), self.env.now() + REQUEST_DEADLINE);
        ticket.turn().await?;
        ticket.mark_delivered();
        Ok(ticket)
    }

    async fn enter(&self, port: u16) -> Result<QueueTicket> {
        self.enter_by(self.lane, port).await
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

    /// The longest wait of 1,000 requests that sleep for about `time`, one in each `gap`, after some quick ones.
    async fn longest_wait_of_sleepers(&self, gap: Duration, time: Duration) -> Duration {
        let quick = join_all((0..20).map(|n| self.ask_to_sleep(n * 40 * MS, 10 * MS)));
        let takes = |n: u32| time * (90 + n * n % 21) / 100;
        let slow = join_all((0..1000).map(|n| self.ask_to_sleep(SECOND + n * gap, takes(n))));
        longest(&tokio::join!(quick, slow).1)
    }
}

fn longest(outcomes: &[Result<Duration, Duration>]) -> Duration {
    outcomes.iter().map(|it| it.expect("it is served")).max().expect("there are some")
}

#[tokio::test(start_paused = true)]
async fn a_backlog_stays_in_the_host_however_little_of_a_core_its_guest_gets() {
    for (cost_ms, parts, most) in [(20, 1, 20), (20, 4, 8), (20, 30, 4), (100, 1, 4), (600, 1, 4)] {
        let guest = Guest::new(parts);
        join_all((0..400).map(|_| guest.ask(Duration::ZERO, guest.compute(cost_ms)))).await;
        let inside = guest.most_inside.load(Relaxed);
        assert!(inside <= most, "it had {inside} of {cost_ms} ms, with a core in {parts} parts");
        let busy_for = parts * (guest.processor.cpu_time() - GUEST_WARM_UP);
        assert!(busy_for + 10 * MS >= guest.env.now() - guest.began, "it was left idle");
    }
}

/// P2520.
#[tokio::test(start_paused = true)]
async fn a_guest_that_computes_for_seconds_before_its_first_answer_is_given_no_more() {
    for (cpu_time, stall_ms) in
        [(Duration::ZERO, 5000), (GUEST_WARM_UP, 1000), (GUEST_WARM_UP, 3000)]
    {
        let (guest, warmed) = (Guest::with(Some(1), 4, cpu_time), tokio::sync::OnceCell::new());
        let work = async || {
            warmed.get_or_init(|| guest.compute(stall_ms)).await;
            guest.compute(80).await;
        };
        join_all((0..600).map(|n| guest.ask(n * 100 * MS, work()))).await;
        assert_eq!(guest.most_inside.load(Relaxed), 4, "after {stall_ms} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn a_guest_that_always_waits_for_a_core_is_kept_at_work() {
    let guest = Guest::new(10);
    guest.processor.is_never_asleep.store(true, Relaxed);
    let outcomes = join_all((0..600).map(|n| guest.ask(n * 100 * MS, guest.compute(50)))).await;
    let (served, inside) = (outcomes.iter().flatten().count(), guest.most_inside.load(Relaxed));
    assert!(served >= 130 && inside == 4, "it served {served}, and had {inside}");
}

#[tokio::test(start_paused = true)]
async fn trivial_requests_let_in_no_flood_of_heavy_ones() {
    let (guest, cost_ms) = (Guest::new(1), |n: u32| if n % 10 < 3 { 100 } else { 1 });
    join_all((0..2000).map(|n| guest.ask(n * 10 * MS, guest.compute(cost_ms(n))))).await;
    let inside = guest.most_inside.load(Relaxed);
    assert!(inside <= 20, "it had {inside}");
}

#[tokio::test(start_paused = true)]
async fn a_server_that_began_short_of_a_core_is_not_taken_for_a_slow_one() {
    let guest = Guest::new(20);
    let relief = async {
        guest.env.sleep(3 * SECOND).await;
        guest.processor.parts.store(5, Relaxed);
    };
    tokio::join!(relief, join_all((0..400).map(|n| guest.ask(n * 20 * MS, guest.compute(20)))));
    let inside = guest.most_inside.load(Relaxed);
    assert!(inside <= 8, "it had {inside}");
}

#[tokio::test(start_paused = true)]
async fn two_overloaded_lanes_do_not_open_each_others_limits() {
    let guest = Guest::new(4);
    let call = async |number: u32| {
        guest.env.sleep(number * 400 * MS).await;
        let Ok(mut ticket) = guest.enter_by(Lane::named("agent"), 1).await else { return };
        guest.compute(100).await;
        ticket.mark_answered();
    };
    let requests = join_all((0..1200).map(|n| guest.ask(n * 100 * MS, guest.compute(50))));
    tokio::join!(requests, join_all((0..300).map(call)));
    let inside = guest.most_inside.load(Relaxed);
    assert!(inside <= 8, "it had {inside}");
}

#[tokio::test(start_paused = true)]
async fn a_server_that_sleeps_is_served_in_full_beside_an_overloaded_one() {
    let guest = Guest::new(1);
    let other = async |number: u32| {
        guest.env.sleep(number * 25 * MS).await;
        let Ok(mut ticket) = guest.enter(81).await else { return };
        guest.compute(50).await;
        ticket.mark_answered();
    };
    let sleepers = guest.longest_wait_of_sleepers(50 * MS, 700 * MS);
    let (waited, _) = tokio::join!(sleepers, join_all((0..2000).map(other)));
    assert!(waited < 5 * SECOND, "one waited {waited:?}");
}

#[tokio::test(start_paused = true)]
async fn an_overloaded_server_is_held_to_a_few_requests_again_once_a_build_has_ended() {
    let guest = Guest::that_is(Busy, 1).await;
    let build = async {
        guest.env.sleep(SECOND).await;
        *guest.processor.cpu_time.lock() += 4 * SECOND;
        guest.begin(Idle);
        guest.env.sleep(20 * SECOND).await;
        guest.most_inside.store(0, Relaxed);
    };
    tokio::join!(build, join_all((0..1200).map(|n| guest.ask(n * 30 * MS, guest.compute(100)))));
    assert_eq!(guest.most_inside.load(Relaxed), 4);
}

#[tokio::test(start_paused = true)]
async fn a_guest_is_given_little_more_for_clients_that_give_up() {
    let guest = Guest::new(1);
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
async fn abandoned_long_polls_do_not_shut_a_server_that_is_never_idle() {
    let guest = Guest::that_is(Busy, 1).await;
    for _ in 0..100 {
        drop(guest.enter(80).await.expect("it is let in"));
    }
}

#[tokio::test(start_paused = true)]
async fn a_request_soon_releases_the_hundred_long_polls_before_it_whatever_else_the_guest_does() {
    for (otherwise, most) in [(Idle, 40 * MS), (Busy, 2600 * MS), (Reading, 7500 * MS)] {
        let (guest, release) = (Guest::that_is(otherwise, 1).await, Notify::new());
        let polls = join_all((0..100).map(|_| guest.ask(Duration::ZERO, release.notified())));
        let (polls, last) = tokio::join!(polls, guest.ask(MS, async { release.notify_waiters() }));
        let waited = longest(&polls).max(longest(&[last]));
        assert!(waited <= most, "{otherwise:?}: one waited {waited:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn long_polls_that_come_just_as_a_build_begins_are_let_in_by_their_deadline() {
    let (guest, release) = (Guest::new(1), Notify::new());
    guest.begin(Busy);
    let polls = join_all((0..100).map(|_| guest.ask(Duration::ZERO, release.notified())));
    let (polls, last) = tokio::join!(polls, guest.ask(MS, async { release.notify_waiters() }));
    assert!(polls.iter().all(Result::is_ok) && last.is_ok());
}

#[tokio::test(start_paused = true)]
async fn waiting_long_polls_neither_use_the_limit_up_nor_raise_it() {
    let guest = Guest::new(1);
    let polls = join_all((0..50).map(|_| guest.ask_to_sleep(Duration::ZERO, 20 * SECOND)));
    let burst = join_all((0..300).map(|_| guest.ask(SECOND, guest.compute(20))));
    let (_, burst) = tokio::join!(polls, burst);
    assert!(longest(&burst[..4]) <= 5 * MS && longest(&burst) < 6 * SECOND);
    let inside = guest.most_inside.load(Relaxed);
    assert!(inside <= 50 + 25, "it had {inside}");
}

#[tokio::test(start_paused = true)]
async fn a_server_that_sleeps_soon_has_all_its_requests_at_once_even_beside_a_build() {
    for (otherwise, most_at_first) in [(Idle, 20 * MS), (Busy, 2500 * MS)] {
        for (gap_ms, least_ms, spread_ms) in [(20, 1000, 1), (40, 0, 2000), (100, 500, 9000)] {
            let guest = Guest::that_is(otherwise, 1).await;
            let quick = join_all((0..50).map(|n| guest.ask_to_sleep(n * 10 * MS, MS)));
            let takes = |n: u32| (least_ms + n * n * 7919 % spread_ms) * MS;
            let slow = (0..600).map(|n| guest.ask_to_sleep(SECOND + n * gap_ms * MS, takes(n)));
            let (_, slow) = tokio::join!(quick, join_all(slow));
            let (at_first, later) = (longest(&slow[..300]), longest(&slow[300..]));
            assert!(
                at_first < most_at_first && later < 500 * MS,
                "{otherwise:?}, one in {gap_ms} ms: they waited {at_first:?}, and later {later:?}"
            );
        }
    }
}

/// P2202.
#[tokio::test(start_paused = true)]
async fn long_waits_beside_a_build_are_all_served_in_a_guest_that_is_short_of_a_core() {
    for (parts, gap_ms, seconds) in [(2, 125, 3), (2, 250, 12), (4, 125, 8), (4, 500, 20)] {
        let guest = Guest::that_is(Busy, parts).await;
        let waited = guest.longest_wait_of_sleepers(gap_ms * MS, seconds * SECOND).await;
        assert!(waited < 7 * SECOND, "one of {seconds} s waited {waited:?}, with {parts} parts");
    }
}

/// P2203.
#[tokio::test(start_paused = true)]
async fn many_short_waits_beside_a_build_are_all_served() {
    for (parts, gap_ms, time_ms) in [(1, 25, 400), (4, 250, 3000), (4, 100, 2000)] {
        let guest = Guest::that_is(Busy, parts).await;
        let waited = guest.longest_wait_of_sleepers(gap_ms * MS, time_ms * MS).await;
        assert!(waited < 4 * SECOND, "one of {time_ms} ms waited {waited:?}, with {parts} parts");
    }
}

/// P3400.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "it is served")]
async fn known_bug_long_waits_that_begin_together_with_a_build_are_all_served() {
    let guest = Guest::new(4);
    guest.begin(Busy);
    guest.longest_wait_of_sleepers(500 * MS, 20 * SECOND).await;
}

/// P3401.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "it was flooded")]
async fn known_bug_a_backlog_of_very_heavy_requests_stays_in_the_host() {
    let guest = Guest::new(1);
    join_all((0..200).map(|n| guest.ask(n * 200 * MS, guest.compute(2000)))).await;
    assert!(guest.most_inside.load(Relaxed) <= 20, "it was flooded");
}

/// P3301.
#[tokio::test(start_paused = true)]
async fn short_waits_are_all_served_if_a_build_or_a_long_read_begins_before_or_among_them() {
    for (otherwise, after) in [(Reading, MS), (Reading, 5 * SECOND), (Busy, MS), (Busy, 5 * SECOND)]
    {
        let guest = Guest::new(1);
        let other = async {
            guest.env.sleep(after).await;
            guest.begin(otherwise);
        };
        let ((), waited) = tokio::join!(other, guest.longest_wait_of_sleepers(66 * MS, 700 * MS));
        assert!(waited < 3 * SECOND, "{otherwise:?} after {after:?}: one waited {waited:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn of_a_burst_all_that_fits_in_the_deadline_is_served_and_the_rest_is_refused_only_then() {
    let guest = Guest::opaque(1);
    let outcomes = join_all((0..1000).map(|_| guest.ask_to_sleep(Duration::ZERO, 20 * MS))).await;
    assert!(outcomes.iter().flatten().count() >= 430);
    assert!(outcomes.iter().all(|it| it.is_ok() || *it == Err(REQUEST_DEADLINE - WORK_AHEAD)));
    let state = guest.queue.0.lock();
    assert!(
        state.lanes[&guest.lane].inside == 0 && state.servers.values().all(|it| it.tickets == 0)
    );
}

/// P3300.
#[tokio::test(start_paused = true)]
async fn slow_requests_do_not_get_the_quick_ones_behind_them_refused() {
    let (guest, cost_ms) = (Guest::new(1), |n: u32| if n < 45 { 100 } else { 10 });
    let outcomes = join_all((0..245).map(|n| guest.ask(2 * n * MS, guest.compute(cost_ms(n)))));
    assert!(outcomes.await.iter().all(Result::is_ok));
}

#[tokio::test(start_paused = true)]
async fn after_lasting_overload_new_requests_are_soon_served_at_once() {
    let guest = Guest::opaque(1);
    let surge = join_all((0..6000).map(|n| guest.ask_to_sleep(n * 5 * MS, 20 * MS)));
    let later = join_all((0..300).map(|n| guest.ask_to_sleep(30 * SECOND + n * 50 * MS, 20 * MS)));
    let (surge, later) = tokio::join!(surge, later);
    assert!(surge.iter().flatten().count() >= 1500);
    assert!(longest(&later) < 100 * MS, "one waited {:?}", longest(&later));
}

#[tokio::test(start_paused = true)]
async fn an_overloaded_guest_works_for_clients_that_will_still_be_there() {
    for gap_ms in [4, 10, 15] {
        let guest = Guest::new(1);
        let impatient = async |number: u32| {
            guest.env.sleep(number * gap_ms * MS).await;
            let gives_up = guest.env.now() + SECOND;
            let Ok(Ok(mut ticket)) = guest.env.timeout_at(gives_up, guest.enter(80)).await else {
                return false;
            };
            guest.compute(20).await;
            ticket.mark_answered();
            guest.env.now() <= gives_up
        };
        let served = join_all((0..10_000 / gap_ms).map(impatient)).await;
        let served = served.into_iter().filter(|it| *it).count();
        assert!(
            served >= 450,
            "it answered {served} in time of one in {gap_ms} ms, and could do 500"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn requests_go_in_order_while_all_can_be_served_in_time() {
    let guest = Guest::new(1);
    let turn =
        async |after| after + guest.ask(after, guest.compute(20)).await.expect("it is served");
    assert!(join_all((0..300).map(|n| turn(n * MS))).await.is_sorted());
}

/// P2201, and with the longer queue P3302.
#[tokio::test(start_paused = true)]
async fn one_client_that_gives_up_starves_nobody_in_a_queue_that_is_never_empty() {
    for (clients, cost_ms, most) in [(50, 20, 2 * SECOND), (80, 100, 8500 * MS)] {
        let guest = Guest::new(1);
        let steady = async |_: u32| {
            let mut outcomes = Vec::new();
            while guest.env.now() - guest.began < 3 * REQUEST_DEADLINE {
                outcomes.push(guest.ask(Duration::ZERO, guest.compute(cost_ms)).await);
            }
            longest(&outcomes)
        };
        let impatient = async {
            guest.env.sleep(12 * SECOND).await;
            guest.env.timeout(200 * MS, guest.enter(80)).await.is_err()
        };
        let (waits, has_given_up) = tokio::join!(join_all((0..clients).map(steady)), impatient);
        assert!(has_given_up && waits.iter().all(|it| *it < most), "{waits:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn requests_behind_long_polls_are_not_refused() {
    for guest in [Guest::opaque(MAX_GUEST_CONCURRENCY), Guest::new(1)] {
        let outcomes = join_all((0..384).map(|n| guest.ask_to_sleep(n * MS, 4 * SECOND))).await;
        assert!(outcomes.iter().all(Result::is_ok));
        assert_eq!(guest.most_inside.load(Relaxed), MAX_GUEST_CONCURRENCY);
    }
}

#[tokio::test(start_paused = true)]
async fn a_backlog_on_one_port_or_a_full_lane_holds_up_nothing_on_another() {
    let guest = Guest::new(1);
    let others = async {
        guest.env.sleep(SECOND).await;
        let full = Lane { name: "full", bound: 1 };
        let _inside = guest.enter_by(full, 80).await;
        let lanes = [(guest.lane, 81), (Lane::STRANGERS, 80), (full, 81)];
        lanes.map(|(lane, port)| guest.queue.join(lane, Some(port), guest.env.now()).is_waiting())
    };
    let burst = join_all((0..1000).map(|_| guest.ask(Duration::ZERO, guest.compute(20))));
    assert_eq!(tokio::join!(burst, others).1, [false, false, true]);
}
