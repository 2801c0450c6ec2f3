//! Admission control. Only a few guests start at once, and the queue of the rest tells how the host is doing.
//!
//! A herd makes a long queue that then shrinks. It is served whole, and later wakes go ahead of it.
//! A queue that does not shrink means more load than the host can serve. Then a wake that would have
//! to wait long is refused at once, and so is the same share of the requests to busy machines, which
//! would otherwise leave no time for any wake. `journal/decisions/overload.md` says why.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;
use roost_types::{Code, Env, Instant, Result};
use tokio::sync::oneshot;

use crate::RateLimit;

/// A queue that has not shrunk at so many looks in a row, this far apart, is not a herd.
const LOOKS: u8 = 3;
const LOOK_EVERY: Duration = Duration::from_millis(500);
/// How long after its last refusal a host still counts as overloaded.
const OVERLOAD_LASTS: Duration = Duration::from_millis(1500);
/// How long a wake may wait for its turn on an overloaded host.
const TOLERABLE_WAIT: Duration = Duration::from_millis(50);
/// Chance alone does not make a queue longer than this.
const HERD: usize = 32;
/// The share of wakes that are admitted is an average over about this many.
const SHARE_OVER_WAKES: f32 = 64.0;
/// So few requests cannot be what holds the wakes up, and are never refused.
const HARMLESS_REQUESTS_PER_S_PER_TURN: u32 = 400;
/// How far the requests that are admitted may run ahead of their share, or behind it.
const REQUEST_BURST: u32 = 64;

pub(super) struct Turnstile {
    state: Mutex<State>,
    harmless: RateLimit,
}

struct State {
    free_turns: usize,
    /// Who is waiting and since when, oldest first.
    queue: VecDeque<(oneshot::Sender<()>, Instant)>,
    trend: Trend,
    last_refusal: Option<Instant>,
    admitted_share: f32,
    /// How many more requests that share allows just now.
    requests_due: f32,
}

/// Which way the queue has gone since it was last empty.
#[derive(Default)]
struct Trend {
    looked: Instant,
    length: usize,
    looks_without_shrinking: u8,
}

/// The right to start a guest, or a place in the queue for it. Either is passed on when dropped.
pub(super) struct Turn<'a> {
    turnstile: &'a Turnstile,
    env: &'a Env,
    awaited: Option<oneshot::Receiver<()>>,
}

impl Turnstile {
    pub fn new(starts_at_once: usize) -> Self {
        let state = State {
            free_turns: starts_at_once,
            queue: VecDeque::new(),
            trend: Trend::default(),
            last_refusal: None,
            admitted_share: 1.0,
            requests_due: 0.0,
        };
        let harmless_per_s = HARMLESS_REQUESTS_PER_S_PER_TURN * starts_at_once as u32;
        Self { state: Mutex::new(state), harmless: RateLimit::new(harmless_per_s, REQUEST_BURST) }
    }

    /// Waits for a turn to start a guest, unless the host is overloaded.
    pub async fn turn<'a>(&'a self, env: &'a Env) -> Result<Turn<'a>> {
        let refused = || {
            metrics::counter!("roost_wakes_refused_total").increment(1);
            Code::Overloaded.because("this host has too many machines to wake")
        };
        let mut awaited = None;
        {
            let (mut state, now) = (self.state.lock(), env.now());
            if state.refuses(now) {
                return Err(refused());
            } else if state.free_turns > 0 {
                state.free_turns -= 1;
            } else {
                let (waiter, turn) = oneshot::channel();
                state.queue.push_back((waiter, now));
                awaited = Some(turn);
            }
        }
        let mut turn = Turn { turnstile: self, env, awaited };
        if let Some(awaited) = &mut turn.awaited {
            awaited.await.map_err(|_| refused())?;
            turn.awaited = None;
        }
        Ok(turn)
    }

    /// Whether a request may go to a running machine. One for a machine that `is_quiet` always
    /// may, so it is the busy ones that pay.
    pub fn check_request(&self, now: Instant, is_quiet: impl FnOnce() -> bool) -> Result<()> {
        let mut state = self.state.lock();
        if !state.is_overloaded(now) {
            return Ok(());
        }
        let burst = REQUEST_BURST as f32;
        state.requests_due = (state.requests_due + state.admitted_share).clamp(-burst, burst);
        if self.harmless.spend(now) || state.requests_due >= 1.0 || is_quiet() {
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
        let is_overdue = |(_, since): &mut (_, Instant)| now - *since > TOLERABLE_WAIT;
        while self.queue.pop_front_if(|(waiter, _)| waiter.is_closed()).is_some() {}
        let stands = self.trend.stands(self.queue.len(), now);
        let is_refused =
            (stands || self.is_overloaded(now)) && self.queue.front_mut().is_some_and(is_overdue);
        if is_refused && !self.is_overloaded(now) {
            // What gathered while the host was finding out would shut all others out for seconds.
            while self.queue.pop_front_if(is_overdue).is_some() {}
        }
        self.last_refusal = is_refused.then_some(now).or(self.last_refusal);
        self.admitted_share += (f32::from(!is_refused) - self.admitted_share) / SHARE_OVER_WAKES;
        is_refused
    }

    fn pass_turn_on(&mut self, now: Instant) {
        loop {
            let is_herd = self.queue.len() > HERD && !self.is_overloaded(now);
            let next = if is_herd { self.queue.pop_back() } else { self.queue.pop_front() };
            let Some((waiter, _)) = next else { return self.free_turns += 1 };
            if waiter.send(()).is_ok() {
                return;
            }
        }
    }

    fn is_overloaded(&self, now: Instant) -> bool {
        self.last_refusal.is_some_and(|last| now - last < OVERLOAD_LASTS)
    }
}

impl Trend {
    fn stands(&mut self, length: usize, now: Instant) -> bool {
        if length == 0 || now - self.looked >= LOOK_EVERY {
            // At any slower pace, the last in the queue would be past their deadlines.
            let has_shrunk = length <= self.length * 15 / 16;
            let looks = if has_shrunk { 0 } else { self.looks_without_shrinking.saturating_add(1) };
            *self = Self { looked: now, length, looks_without_shrinking: looks };
        }
        self.looks_without_shrinking >= LOOKS
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        let mut state = self.turnstile.state.lock();
        // Under the lock, no turn can be on its way.
        if self.awaited.take().is_none_or(|mut awaited| awaited.try_recv().is_ok()) {
            state.pass_turn_on(self.env.now());
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::join_all;
    use roost_types::TokioTimeRuntime;

    use super::*;

    /// A host whose starts take 8 ms each, so that it can do 1,000 a second.
    struct Host(Env, Turnstile);

    impl Host {
        fn new() -> Self {
            Self(Env::new(TokioTimeRuntime::seeded(0)), Turnstile::new(8))
        }

        /// Gives each wait, or None for a refusal.
        async fn wake_at(&self, arrivals_ms: impl Iterator<Item = u64>) -> Vec<Option<Duration>> {
            let Self(env, turnstile) = self;
            let wake = async |after_ms| {
                env.sleep(Duration::from_millis(after_ms)).await;
                let arrived = env.now();
                let _turn = turnstile.turn(env).await.ok()?;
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
                let Self(env, turnstile) = &host;
                env.sleep(Duration::from_secs(5)).await;
                let mut admitted = 0;
                for _ in 0..5000 {
                    let check = |_: &u32| turnstile.check_request(env.now(), || is_quiet).is_ok();
                    admitted += (0..per_ms).filter(check).count();
                    env.sleep(Duration::from_millis(1)).await;
                }
                admitted as f64 / f64::from(5000 * per_ms)
            };
            tokio::join!(host.wake_at((0..20_000).map(|n| n / 2)), requests).1
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_herd_is_served_whole_and_later_wakes_do_not_wait_for_it() {
        let herd = std::iter::repeat_n(0, 4000);
        let waits = Host::new().wake_at(herd.chain((1..500).map(|n| n * 10))).await;
        assert!(waits.iter().all(Option::is_some));
        assert!(waits[4000..].iter().flatten().all(|wait| *wait < TOLERABLE_WAIT));
    }

    #[tokio::test(start_paused = true)]
    async fn under_lasting_overload_the_host_stays_busy_and_waits_stay_short() {
        let waits = Host::new().wake_at((0..20_000).map(|n| n / 2)).await;
        let last_five_seconds: Vec<_> = waits[10_000..].iter().flatten().collect();
        assert!(last_five_seconds.len() > 4500, "{} served", last_five_seconds.len());
        assert!(last_five_seconds.iter().all(|wait| **wait < 3 * TOLERABLE_WAIT));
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
    async fn a_waiter_that_gives_up_loses_no_turn() {
        let (env, turnstile) = (Env::new(TokioTimeRuntime::seeded(0)), Turnstile::new(1));
        let first = turnstile.turn(&env).await.unwrap();
        let [mut gone, mut chosen] = [(); 2].map(|()| Box::pin(turnstile.turn(&env)));
        assert!((&mut gone).now_or_never().is_none() && (&mut chosen).now_or_never().is_none());
        drop((gone, first, chosen));
        let next = turnstile.turn(&env).now_or_never();
        assert!(next.is_some() && turnstile.turn(&env).now_or_never().is_none());
    }
}
