//! The queue of one kind of job. It shares its turns fairly, and knows when it cannot keep up.
//!
//! Projects take turns. Within a project, machines are put in lanes by how long they have rested,
//! and the lanes take turns too. So a flood fills only its own lanes.
//!
//! A burst makes a long queue that then shrinks, and all of it is served. A queue that does not
//! shrink *stands*, which means that there is more load than the host can serve. A job is then
//! refused at once if its own lane is long. `journal/decisions/overload.md` gives the reasons.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use roost_types::{Instant, Name};
use tokio::sync::oneshot;

use super::job::Job;
use crate::tuning::admission::{
    BURST_QUEUE_LENGTH, QUEUE_SAMPLE_INTERVAL, QUIET_AFTER, STANDING_QUEUE_SAMPLES, TARGET_WAIT,
};

/// A job that waits. To drop it is to refuse it.
pub(super) struct Waiter {
    pub admitted: oneshot::Sender<()>,
    pub since: Instant,
    pub deadline: Instant,
}

/// Names a lane.
#[derive(Clone)]
pub(super) struct Lane {
    project: Option<Name>,
    /// Each level is twice as long a rest as the one before.
    level: u32,
}

impl Lane {
    pub fn of(job: &Job) -> Self {
        let rests = (job.rested.as_millis() / QUIET_AFTER.as_millis()).clamp(1, 128);
        Self { project: job.project.clone(), level: rests.ilog2() }
    }
}

/// A map whose keys take turns.
struct RoundRobin<K, V> {
    entries: BTreeMap<K, V>,
    last: Option<K>,
}

impl<K, V> Default for RoundRobin<K, V> {
    fn default() -> Self {
        Self { entries: BTreeMap::new(), last: None }
    }
}

impl<K: Ord + Clone, V> RoundRobin<K, V> {
    fn next(&mut self) -> Option<(K, &mut V)> {
        let later =
            self.last.as_ref().and_then(|it| self.entries.range((Excluded(it), Unbounded)).next());
        let key = later.or(self.entries.first_key_value())?.0.clone();
        self.last = Some(key.clone());
        self.entries.get_mut(&key).map(|value| (key, value))
    }
}

/// By the order of their arrival.
type Waiters = BTreeMap<u64, Waiter>;

#[derive(Default)]
pub(super) struct Queue {
    /// No project or lane in here is empty.
    projects: RoundRobin<Option<Name>, RoundRobin<u32, Waiters>>,
    length: usize,
    trend: Trend,
    last_refusal: Option<Instant>,
    /// When the last turn came, or else when the queue began.
    last_turn: Instant,
    /// The averages of the time between turns while jobs wait, and of the time that a job takes.
    gap: Duration,
    job_time: Duration,
}

impl Queue {
    pub fn is_empty(&self) -> bool {
        self.length == 0
    }

    pub fn len(&self) -> usize {
        self.length
    }

    pub fn waiters(&self) -> impl Iterator<Item = &Waiter> {
        self.lanes().flat_map(BTreeMap::values)
    }

    fn lanes(&self) -> impl Iterator<Item = &Waiters> {
        self.projects.entries.values().flat_map(|lanes| lanes.entries.values())
    }

    /// Whether the first job of some lane is past its deadline.
    pub fn is_overdue(&self, now: Instant) -> bool {
        self.lanes().filter_map(BTreeMap::first_key_value).any(|(_, it)| it.deadline <= now)
    }

    pub fn push(&mut self, lane: Lane, number: u64, waiter: Waiter) {
        if self.is_empty() {
            self.last_turn = waiter.since;
        }
        let lanes = self.projects.entries.entry(lane.project).or_default();
        lanes.entries.entry(lane.level).or_default().insert(number, waiter);
        self.length += 1;
    }

    pub fn remove(&mut self, lane: &Lane, number: u64) -> Option<Waiter> {
        let lanes = &mut self.projects.entries.get_mut(&lane.project)?.entries;
        let waiters = lanes.get_mut(&lane.level)?;
        let waiter = waiters.remove(&number)?;
        if waiters.is_empty() {
            lanes.remove(&lane.level);
        }
        if lanes.is_empty() {
            self.projects.entries.remove(&lane.project);
        }
        self.length -= 1;
        Some(waiter)
    }

    /// Takes the job whose turn it is. Later jobs that `may_overtake` a burst go ahead of it, which
    /// makes the burst end hardly later.
    pub fn pop(&mut self, now: Instant, may_overtake: bool) -> Option<Waiter> {
        let is_burst = may_overtake && self.length > BURST_QUEUE_LENGTH && !self.is_overloaded(now);
        let (project, lanes) = self.projects.next()?;
        let (level, waiters) = lanes.next()?;
        let number = *if is_burst { waiters.keys().next_back() } else { waiters.keys().next() }?;
        // Turns come in batches, so no single gap may stand for the average.
        self.gap = average(self.gap, now - std::mem::replace(&mut self.last_turn, now));
        self.remove(&Lane { project, level }, number)
    }

    pub fn note_job_time(&mut self, time: Duration) {
        self.job_time = if self.job_time.is_zero() { time } else { average(self.job_time, time) };
    }

    /// Whether a `job` that comes now is to be refused.
    pub fn refuses(&mut self, job: &Job, now: Instant) -> bool {
        let (is_standing, was_overloaded) =
            (self.trend.is_standing(self.length, now), self.is_overloaded(now));
        let (wait, target) =
            (self.wait_in(&Lane::of(job), now), TARGET_WAIT.max(4 * self.job_time));
        if !is_standing && !was_overloaded {
            // A wake would overtake a burst.
            return !job.class.is_wake() && wait > job.deadline - now;
        }
        if wait <= target {
            return false;
        }
        if !was_overloaded {
            // The jobs that came before the overload was noticed would keep others out for seconds.
            self.refuse_all_before(now - target);
        }
        self.last_refusal = Some(now);
        true
    }

    /// About how long a job would wait if it joined `lane`.
    fn wait_in(&self, lane: &Lane, now: Instant) -> Duration {
        let Some(lanes) = self.projects.entries.get(&lane.project) else { return Duration::ZERO };
        let Some(ahead) = lanes.entries.get(&lane.level) else { return Duration::ZERO };
        let turns = ahead.len() * lanes.entries.len() * self.projects.entries.len();
        self.gap.saturating_mul(turns.min(self.length) as u32).max(now - self.last_turn)
    }

    fn refuse_all_before(&mut self, time: Instant) {
        self.projects.entries.retain(|_, lanes| {
            lanes.entries.retain(|_, waiters| {
                waiters.retain(|_, waiter| waiter.since >= time);
                !waiters.is_empty()
            });
            !lanes.entries.is_empty()
        });
        self.length = self.lanes().map(BTreeMap::len).sum();
    }

    /// Whether it has lately refused a job.
    pub fn is_overloaded(&self, now: Instant) -> bool {
        self.last_refusal.is_some_and(|last| {
            now - last < QUEUE_SAMPLE_INTERVAL * u32::from(STANDING_QUEUE_SAMPLES)
        })
    }
}

fn average(average: Duration, sample: Duration) -> Duration {
    (average * 31 + sample) / 32
}

/// Which way the queue has gone since it was last empty.
#[derive(Default)]
struct Trend {
    sampled_at: Instant,
    length: usize,
    samples_without_shrinking: u8,
}

impl Trend {
    fn is_standing(&mut self, length: usize, now: Instant) -> bool {
        if length == 0 || now - self.sampled_at >= QUEUE_SAMPLE_INTERVAL {
            // If the queue shrank more slowly than this, its last jobs would miss their deadlines.
            let has_shrunk = length <= self.length * 15 / 16;
            let samples =
                if has_shrunk { 0 } else { self.samples_without_shrinking.saturating_add(1) };
            *self = Self { sampled_at: now, length, samples_without_shrinking: samples };
        }
        self.samples_without_shrinking >= STANDING_QUEUE_SAMPLES
    }
}
