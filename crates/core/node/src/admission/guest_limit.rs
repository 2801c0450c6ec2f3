//! The adaptive limit on the requests that one server in a guest is working on. There is no I/O here.
//!
//! A request that a guest has cannot be called back, so a guest with a deep backlog works for clients
//! that have gone. By Little's law, a server that holds as many requests as it has got through in the
//! last moment has that moment's work ahead of it. That number, and a few more, is the limit. So it is low
//! in a guest that has just begun to run, and follows the CPU that the guest gets.
//!
//! The moment is [`WORK_AHEAD`], or twice the server's latency at its best if that is longer. So the limit
//! keeps doubling for a server that is slow, but is no slower with more requests. But a guest that is short of a
//! core is given no more than would leave a request waiting there for [`MAX_GUEST_SILENCE`].
//!
//! A long poll is no work, and a later request may be what releases it. Nothing in a request says so, but its
//! guest does: it goes idle, or it uses more CPU than its answers account for. The requests that it has are then
//! *exempt*. They count no longer, and twice as many may follow. `journal/decisions/adaptive-concurrency.md` has the figures.

use std::collections::VecDeque;
use std::time::Duration;

use roost_types::Instant;

use crate::tuning::admission::{
    GUEST_LOOK_INTERVALS, MAX_GUEST_CONCURRENCY, MAX_GUEST_SILENCE, REQUESTS_PER_GUEST_CPU,
    WORK_AHEAD,
};

/// What a guest is doing at one instant.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GuestActivity {
    /// None of its processors has work.
    Idle,
    /// The same, but it is waiting for a page of a disk.
    Reading,
    /// It is running, or would be if it could.
    Busy,
}

/// The limit for one port of a guest. Requests are known by their numbers.
pub struct GuestLimit {
    least: usize,
    /// The requests that count against it, in the order in which they were admitted.
    counted: Vec<Counted>,
    /// When the latest requests were answered or exempted, oldest first.
    departures: VecDeque<Instant>,
    round: Round,
    /// The lowest mean latency of any round, in the guest's CPU time. So a round in which the guest
    /// was short of a core does not make the server look slow.
    best_latency: Option<Duration>,
    /// For how long the limit's worth of requests should keep the server at work.
    moment: Duration,
    /// That of the last answer to a request that was still counted.
    last_latency: Duration,
    /// Since when the server has had requests and has answered none.
    silent_since: Instant,
    /// The CPU time at which the guest counts as busy with something else, without the credit for
    /// the answers since that time was last read.
    cpu_allowance: Option<Duration>,
    cpu_credit: Duration,
    /// The last two times that the guest was found busy with something else, oldest first.
    found_busy: [Instant; 2],
    next_look: Instant,
    look_interval: Duration,
}

/// As many answers as the server has requests, over which its latency is averaged.
struct Round {
    began: Instant,
    cpu_time_then: Duration,
    answers: u32,
    total_latency: Duration,
}

impl Round {
    fn new(began: Instant, cpu_time_then: Duration) -> Self {
        Self { began, cpu_time_then, answers: 0, total_latency: Duration::ZERO }
    }
}

struct Counted {
    number: u64,
    admitted: Instant,
    stage: Stage,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// It waits for a connection, so an idle guest says nothing about it.
    Connecting,
    Delivered,
    /// The guest had it, and was idle at the last look. One look may only catch a packet on its way.
    SeenIdle,
    /// Its client has gone, but the guest may still be working on it.
    Abandoned,
}

impl GuestLimit {
    pub fn new(cpus: u32, now: Instant, cpu_time: Duration) -> Self {
        Self {
            least: REQUESTS_PER_GUEST_CPU * (cpus as usize + 1),
            counted: Vec::new(),
            departures: VecDeque::new(),
            round: Round::new(now, cpu_time),
            moment: WORK_AHEAD,
            best_latency: None,
            last_latency: Duration::ZERO,
            silent_since: Instant::default(),
            cpu_allowance: None,
            cpu_credit: Duration::ZERO,
            found_busy: Default::default(),
            next_look: Instant::default(),
            look_interval: GUEST_LOOK_INTERVALS.start,
        }
    }

    pub fn has_room(&self, now: Instant) -> bool {
        // Threads that take turns may all answer together, so a shorter span would flatter the rate.
        let span = self.moment.max(2 * self.last_latency);
        let earlier = self.departures.partition_point(|&at| at + span <= now);
        let departed = (self.departures.len() - earlier) as u32;
        self.counted.len() < self.least + (self.moment * departed).div_duration_f64(span) as usize
    }

    /// Counts a request. A server that has only one at a time is spared the reading of `cpu_time`.
    pub fn admit(&mut self, number: u64, now: Instant, cpu_time: impl FnOnce() -> Duration) {
        if self.counted.is_empty() {
            self.silent_since = now;
        } else if self.cpu_allowance.is_none() {
            self.is_busy_otherwise(cpu_time());
        }
        self.counted.push(Counted { number, admitted: now, stage: Stage::Connecting });
    }

    pub fn on_delivered(&mut self, number: u64) {
        self.position(number).inspect(|&at| self.counted[at].stage = Stage::Delivered);
    }

    /// The guest has answered a request, which may have been exempted, after this `latency`.
    pub fn on_answered(
        &mut self,
        number: u64,
        now: Instant,
        latency: Duration,
        cpu_time: impl FnOnce() -> Duration,
    ) {
        if let Some(at) = self.position(number) {
            self.counted.remove(at);
            self.last_latency = latency;
            self.counted.extract_if(..at, |it| it.stage == Stage::Abandoned).for_each(drop);
        }
        self.depart(1, now);
        self.silent_since = now;
        if self.counted.is_empty() {
            self.cpu_allowance = None;
        }
        // A request that has outlasted two such findings only waited. Its answer must not hide the other work.
        if latency > now - self.found_busy[0] {
            return;
        }
        self.cpu_credit += WORK_AHEAD;
        self.round.answers += 1;
        self.round.total_latency += latency;
        if self.round.answers as usize >= self.least.max(self.counted.len()) {
            self.end_round(now, cpu_time());
        }
    }

    /// A request has ended with no answer.
    pub fn on_dropped(&mut self, number: u64) {
        let Some(at) = self.position(number) else { return };
        match self.counted[at].stage {
            Stage::Connecting => drop(self.counted.remove(at)),
            _ => self.counted[at].stage = Stage::Abandoned,
        }
    }

    /// When to look at the guest, if requests are waiting for room.
    pub fn next_look(&self) -> Instant {
        self.next_look
    }

    /// Exempts the requests that the guest is not working on, by its `activity` and its `cpu_time` so far.
    pub fn on_look(&mut self, now: Instant, activity: GuestActivity, cpu_time: Duration) {
        let is_busy_otherwise = self.is_busy_otherwise(cpu_time);
        let is_stuck =
            activity != GuestActivity::Busy && now >= self.silent_since + MAX_GUEST_SILENCE;
        let (is_idle, mut exempted) = (activity == GuestActivity::Idle, 0);
        let has_delivered = self.counted.iter().any(|it| it.stage != Stage::Connecting);
        self.counted.retain_mut(|it| {
            let is_seen = matches!(it.stage, Stage::SeenIdle | Stage::Abandoned);
            let is_exempt = is_busy_otherwise || is_stuck || is_idle && is_seen;
            // Those of an earlier burst say nothing about the requests that wait now.
            let is_of_burst = !is_idle || now < it.admitted + WORK_AHEAD;
            exempted += usize::from(is_exempt && is_of_burst && it.stage != Stage::Abandoned);
            if matches!(it.stage, Stage::Delivered | Stage::SeenIdle) {
                it.stage = if is_idle { Stage::SeenIdle } else { Stage::Delivered };
            }
            !is_exempt
        });
        self.depart(2 * exempted, now);
        if is_busy_otherwise {
            self.found_busy = [self.found_busy[1], now];
        }
        if is_busy_otherwise || is_stuck {
            // These requests are slower than any that the best latency was taken from.
            (self.best_latency, self.last_latency) = Default::default();
            (self.round, self.moment) = (Round::new(now, cpu_time), WORK_AHEAD);
            (self.silent_since, self.cpu_allowance) = (now, Some(cpu_time + WORK_AHEAD));
        } else if is_idle {
            self.cpu_allowance = None;
        }
        self.look_interval = match is_idle && has_delivered || is_busy_otherwise {
            true => GUEST_LOOK_INTERVALS.start,
            false => GUEST_LOOK_INTERVALS.end.min(2 * self.look_interval),
        };
        self.next_look = now + self.look_interval;
    }

    fn end_round(&mut self, now: Instant, cpu_time: Duration) {
        let round = std::mem::replace(&mut self.round, Round::new(now, cpu_time));
        let used = cpu_time.saturating_sub(round.cpu_time_then);
        if used.is_zero() || now == round.began {
            return;
        }
        let share = used.div_duration_f64(now - round.began);
        let latency = (round.total_latency / round.answers).mul_f64(share);
        let best =
            *self.best_latency.insert(self.best_latency.map_or(latency, |it| it.min(latency)));
        // The first requests after a wake are slow, and may be all that the best latency is known from.
        let (moment, starved) = (best.mul_f64(2.0 / share), 1.0 - share);
        let is_too_long = moment.as_secs_f64() * starved > MAX_GUEST_SILENCE.as_secs_f64();
        self.moment =
            WORK_AHEAD.max(if is_too_long { MAX_GUEST_SILENCE.div_f64(starved) } else { moment });
    }

    /// Whether the guest has used more CPU than its answers account for. Threads that take turns may all
    /// answer at the end, so credit is saved up, for somewhat more than the work that they can have.
    fn is_busy_otherwise(&mut self, cpu_time: Duration) -> bool {
        let credit = std::mem::take(&mut self.cpu_credit);
        let most = cpu_time + 2 * WORK_AHEAD.max(2 * self.best_latency.unwrap_or_default());
        let allowance = match self.cpu_allowance {
            Some(allowance) => allowance.max(most.min(allowance + credit)),
            // The first requests after a wake cost several times the usual.
            None if self.departures.is_empty() => cpu_time + MAX_GUEST_SILENCE,
            None => cpu_time + 2 * WORK_AHEAD,
        };
        cpu_time >= *self.cpu_allowance.insert(allowance)
    }

    fn position(&self, number: u64) -> Option<usize> {
        self.counted.iter().position(|it| it.number == number)
    }

    fn depart(&mut self, count: usize, now: Instant) {
        self.departures.extend(std::iter::repeat_n(now, count));
        self.departures.drain(..self.departures.len().saturating_sub(2 * MAX_GUEST_CONCURRENCY));
    }
}
