//! Lets work at the bucket only as fast as the bucket finishes it.
//!
//! A bucket that is short of bandwidth refuses nothing: every transfer just gets slower, until none
//! ends in time. So work goes in whole, by class and then in the order that it came, and only as much
//! at once as ends within a target time. The rest queues here, where it costs nothing, or is refused
//! at once if its turn would come too late. `journal/decisions/mass-recovery.md` has the figures behind this.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use roost_types::{Env, Instant};
use tokio::sync::oneshot;

use crate::Class;

/// This many turns go on whatever they weigh, so that one which is stuck holds up nobody.
const LEAST_TURNS: usize = 2;
/// Nothing waits for longer: its request would be out of time.
const LONGEST_WAIT: Duration = Duration::from_secs(8);
/// A queue that has lasted this long is not a herd, and will not drain by being waited out.
const STANDING: Duration = Duration::from_secs(10);
const STANDING_WAIT: Duration = Duration::from_secs(2);
/// What was learnt of the bucket is forgotten after this long without work.
const FORGET_AFTER: Duration = Duration::from_secs(5);

/// Targets are meant for a bucket whose small calls take this long in its best moments.
const USUAL_CALL: Duration = Duration::from_millis(40);
const MAX_STRETCH: f64 = 8.0;

/// How slow the bucket is at its best. One that is always slow is far away, and not swamped.
#[derive(Default)]
pub(crate) struct Distance {
    pub reads: Timings,
    pub writes: Timings,
}

/// How long one kind of small call has taken: lately, and at best.
#[derive(Default)]
pub(crate) struct Timings(Mutex<Option<(Duration, Duration)>>);

impl Timings {
    pub fn note(&self, took: Duration) {
        let mut timings = self.0.lock();
        let (lately, at_best) = timings.unwrap_or((took, took));
        let lately = (lately * 3 + took) / 4;
        *timings = Some((lately, at_best.min(lately)));
    }

    fn at_best(&self) -> Duration {
        self.0.lock().map_or(USUAL_CALL, |(_, at_best)| at_best)
    }
}

impl Distance {
    fn stretch(&self, target: Duration) -> Duration {
        let at_best = self.reads.at_best().max(self.writes.at_best());
        target.mul_f64(at_best.div_duration_f64(USUAL_CALL).clamp(1.0, MAX_STRETCH))
    }
}

/// The sizes of one [`Sluice`], in whatever unit its work is weighed.
#[derive(Clone, Copy, Debug)]
pub struct Widths {
    /// How long a turn should take at the most: several times what it takes on an idle bucket.
    pub target: Duration,
    /// The least that may be in flight. Each round also adds half of this, which evens out hosts.
    pub narrowest: u64,
    /// What may be in flight before anything is known. A whole fleet may send this much at once.
    pub first: u64,
    /// The most that may be in flight.
    pub widest: u64,
}

/// More is waiting for the bucket than it can do in time. Nothing was sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("more is waiting for the bucket than it can do in time")]
pub struct Swamped;

/// One host's queue for one kind of work.
pub struct Sluice {
    env: Env,
    widths: Widths,
    distance: Arc<Distance>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    window: f64,
    /// How long turns have taken lately.
    took: Duration,
    in_flight: u64,
    turns: usize,
    last_ended: Option<Instant>,
    queue: BTreeMap<(Class, u64), (u64, oneshot::Sender<()>)>,
    queued: u64,
    queued_since: Instant,
    tickets: u64,
}

/// A place in the queue and then in the window. Drop it when the work is over, well or badly.
pub struct Turn<'a> {
    sluice: &'a Sluice,
    ticket: (Class, u64),
    weight: u64,
    began: Option<Instant>,
}

impl State {
    fn has_room(&self) -> bool {
        self.turns < LEAST_TURNS || (self.in_flight as f64) < self.window
    }

    fn let_in(&mut self) {
        while self.has_room()
            && let Some((_, (weight, start))) = self.queue.pop_first()
        {
            self.queued -= weight;
            self.in_flight += weight;
            self.turns += 1;
            // If the caller has just gone, its turn is about to be dropped.
            let _ = start.send(());
        }
    }

    /// While turns are quick the window is still growing, and says nothing of the bucket's pace.
    fn is_too_long(&self, now: Instant, target: Duration) -> bool {
        if self.queue.is_empty() {
            return false;
        }
        let rounds = self.queued as f64 / self.window.max(self.in_flight as f64);
        let wait = self.took.mul_f64(rounds);
        if now - self.queued_since > STANDING {
            wait > STANDING_WAIT
        } else {
            self.took > target / 2 && wait > LONGEST_WAIT
        }
    }

    /// Over a round, slow turns shrink the window to what would have met the target, and quick
    /// ones up to double it.
    fn learn(&mut self, weight: u64, took: Duration, widths: &Widths) {
        let [took_s, target_s] = [took, widths.target].map(|time| time.as_secs_f64());
        let narrowest = widths.narrowest as f64;
        let gain = (target_s - took_s) / took_s.max(target_s) + narrowest / 2.0 / self.window;
        // A window that is hardly used has not been tested.
        if gain < 0.0 || 4.0 * self.in_flight as f64 > self.window {
            self.window = (self.window + gain * weight as f64).min(widths.widest as f64);
            self.window = self.window.max(narrowest);
        }
        self.took = (self.took * 3 + took) / 4;
    }
}

impl Sluice {
    /// One that knows nothing of the bucket yet.
    pub(crate) fn new(env: Env, widths: Widths, distance: Arc<Distance>) -> Self {
        Self { env, widths, distance, state: Mutex::default() }
    }

    fn target(&self) -> Duration {
        self.distance.stretch(self.widths.target)
    }

    /// Waits for a turn at work of that weight, unless that would take too long.
    pub async fn enter(&self, weight: u64) -> Result<Turn<'_>, Swamped> {
        if self.state.lock().is_too_long(self.env.now(), self.target()) {
            return Err(Swamped);
        }
        let turn = self.enter_in_the_end(weight, Class::Waiting);
        self.env.timeout(LONGEST_WAIT, turn).await.map_err(|_| Swamped)
    }

    /// The same for work that has to be done however long the queue is. Its callers must be few.
    pub(crate) async fn enter_in_the_end(&self, weight: u64, class: Class) -> Turn<'_> {
        let (start, started) = oneshot::channel();
        let mut turn = self.join(weight, class, start);
        let _ = started.await;
        turn.began = Some(self.env.now());
        turn
    }

    /// Whether the bucket seems to have room to spare, for work that might be wasted.
    pub fn is_calm(&self) -> bool {
        let state = self.state.lock();
        self.is_stale(&state) || state.queue.is_empty() && state.took < self.target() / 2
    }

    fn is_stale(&self, state: &State) -> bool {
        state.turns == 0 && state.last_ended.is_none_or(|at| self.env.now() - at > FORGET_AFTER)
    }

    fn join(&self, weight: u64, class: Class, start: oneshot::Sender<()>) -> Turn<'_> {
        let (mut state, now) = (self.state.lock(), self.env.now());
        if self.is_stale(&state) {
            (state.window, state.took) = (self.widths.first as f64, Duration::ZERO);
        }
        if state.queue.is_empty() {
            state.queued_since = now;
        }
        state.tickets += 1;
        let ticket = (class, state.tickets);
        state.queue.insert(ticket, (weight, start));
        state.queued += weight;
        state.let_in();
        Turn { sluice: self, ticket, weight, began: None }
    }
}

impl Turn<'_> {
    /// The work has turned out to weigh no more than this.
    pub fn lighten(&mut self, weight: u64) {
        let mut state = self.sluice.state.lock();
        let shed = self.weight.saturating_sub(weight);
        self.weight -= shed;
        state.in_flight -= shed;
        state.let_in();
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        let Sluice { env, widths, state, .. } = self.sluice;
        let (mut state, now) = (state.lock(), env.now());
        if state.queue.remove(&self.ticket).is_some() {
            state.queued -= self.weight;
            return;
        }
        if let Some(began) = self.began.filter(|_| self.weight > 0) {
            state.learn(
                self.weight,
                now - began,
                &Widths { target: self.sluice.target(), ..*widths },
            );
        }
        state.in_flight -= self.weight;
        state.turns -= 1;
        state.last_ended = Some(now);
        state.let_in();
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use roost_types::TokioTimeRuntime;

    use super::*;

    /// How long 200 turns of 500 ms take in all, after lease writes that took `writes_ms`.
    async fn time_for_a_herd(writes_ms: &[u64]) -> Duration {
        let (env, distance) = (Env::new(TokioTimeRuntime::seeded(1)), Arc::<Distance>::default());
        writes_ms.iter().for_each(|&ms| distance.writes.note(Duration::from_millis(ms)));
        let widths =
            Widths { target: Duration::from_millis(400), narrowest: 1, first: 8, widest: 64 };
        let (sluice, began) = (Sluice::new(env.clone(), widths, distance), env.now());
        let work = async |_| {
            let _turn = sluice.enter_in_the_end(1, Class::Waiting).await;
            env.sleep(Duration::from_millis(500)).await;
        };
        join_all((0..200).map(work)).await;
        env.now() - began
    }

    #[tokio::test(start_paused = true)]
    async fn a_bucket_that_was_always_slow_is_not_taken_for_swamped() {
        assert!(time_for_a_herd(&[400; 20]).await < Duration::from_secs(4));
        let once_quick = [[40; 10], [400; 10]].concat();
        assert!(time_for_a_herd(&once_quick).await > Duration::from_secs(20));
    }
}
