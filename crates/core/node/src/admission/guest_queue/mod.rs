//! The requests that wait in the host for a guest, and which of them goes next.
//!
//! Here a request's deadline still counts, and one whose client has gone is simply dropped. So each server of a guest
//! is given only what its [limit](super::guest_limit) has room for, and each [`Lane`] never more than its bound.
//!
//! Requests go in order of their deadlines, and one is refused only when its time is up. In a queue that is longer than its
//! clients' patience, each would then reach the guest just as its client left. So whoever leaves unserved gives turns to the newest.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use roost_types::{Code, Env, Instant, Result};
use tokio::sync::Notify;

use super::guest_limit::{GuestLimit, Moment};
use crate::tuning::admission::{
    GUEST_LOOK_INTERVALS, MAX_GUEST_CONCURRENCY, TURNS_PER_HANG_UP, WORK_AHEAD,
};

/// What a guest is doing at one instant.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum GuestActivity {
    /// None of its processors has work.
    Idle,
    /// The same, but it is waiting for a page of its memory or of a disk.
    Reading,
    /// It is running, or would be if it could.
    Busy,
}

/// What a host can see of a guest's processors.
pub(crate) trait GuestGauge: Send + Sync {
    /// How many it has. A guest that does not say has no limit but the bounds.
    fn cpus(&self) -> Option<u32>;

    /// The CPU time that it has used.
    fn cpu_time(&self) -> Duration;

    /// What it is doing just now.
    fn activity(&self) -> GuestActivity;
}

/// One kind of a guest's requests. A long poll holds its place for as long as it likes, so kinds that must
/// not shut each other out have lanes of their own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Lane {
    /// What tells it from the other lanes.
    pub name: &'static str,
    /// How many of its requests a guest may have, on all its ports, whether they compute or only wait.
    pub bound: usize,
}

impl Lane {
    /// The lane of the requests that a token has let in to a machine's own servers.
    pub const SERVERS: Self = Self::named("servers");
    pub(crate) const STRANGERS: Self = Self::named("strangers");

    /// A lane with the usual bound.
    pub const fn named(name: &'static str) -> Self {
        Self { name, bound: MAX_GUEST_CONCURRENCY }
    }
}

/// The way into one guest.
pub(crate) struct GuestQueue {
    env: Env,
    guest: Arc<dyn GuestGauge>,
    /// The guest's CPU time when it began to run.
    first_cpu_time: Duration,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    arrivals: u64,
    clock: GuestClock,
    lanes: BTreeMap<Lane, LaneQueue>,
}

/// Keeps [`Moment::clock`].
#[derive(Default)]
struct GuestClock {
    cpu_time: Duration,
    read_at: Option<Instant>,
    reading_time: Duration,
    looked_at: Instant,
}

#[derive(Default)]
struct LaneQueue {
    inside: usize,
    servers: BTreeMap<Option<u16>, ServerQueue>,
    /// The requests that the guest has wait on this, oldest first.
    eviction: Arc<Notify>,
}

/// A request's deadline, and its number.
type Rank = (Instant, u64);

#[derive(Default)]
struct ServerQueue {
    limit: Option<GuestLimit>,
    /// How many tickets there are for this server.
    tickets: usize,
    /// The first of these watches the guest.
    waiting: BTreeMap<Rank, Arc<Notify>>,
    /// How many of the next turns go to the newest request.
    turns_for_newest: usize,
    next_look: Instant,
    look_interval: Duration,
}

/// One request's place in the queue, and then in the guest until its answer begins.
pub struct QueueTicket {
    queue: Arc<GuestQueue>,
    lane: Lane,
    port: Option<u16>,
    rank: Rank,
    called: Arc<Notify>,
    is_answered: bool,
}

impl GuestQueue {
    pub fn new(env: Env, guest: Arc<dyn GuestGauge>, first_cpu_time: Duration) -> Arc<Self> {
        Arc::new(Self { env, guest, first_cpu_time, state: Mutex::default() })
    }

    /// Takes in a request for a `port`, which must reach the guest by its `deadline`.
    pub fn join(self: &Arc<Self>, lane: Lane, port: Option<u16>, deadline: Instant) -> QueueTicket {
        let State { arrivals, clock, lanes } = &mut *self.state.lock();
        *arrivals += 1;
        let (rank, called) = ((deadline, *arrivals), Arc::new(Notify::new()));
        let queue = lanes.entry(lane).or_default();
        if queue.servers.len() >= lane.bound && !queue.servers.contains_key(&port) {
            queue.servers.retain(|_, server| server.tickets > 0);
        }
        let server = queue.servers.entry(port).or_insert_with(|| ServerQueue {
            limit: self.guest.cpus().map(|cpus| GuestLimit::new(cpus, self.first_cpu_time)),
            ..Default::default()
        });
        if let Some(limit) = server.limit.as_mut().filter(|_| server.waiting.is_empty()) {
            limit.on_arrival(clock.read(self), || self.guest.activity() == GuestActivity::Idle);
        }
        server.tickets += 1;
        server.waiting.insert(rank, called.clone());
        queue.fill(lane, clock, self);
        QueueTicket { queue: self.clone(), lane, port, rank, called, is_answered: false }
    }
}

impl GuestClock {
    /// A quick server has many events between two ticks of the kernel's count, and is spared a reading for each.
    fn read(&mut self, queue: &GuestQueue) -> Moment {
        let at = queue.env.now();
        if self.read_at.is_none_or(|then| at >= then + GUEST_LOOK_INTERVALS.start) {
            (self.read_at, self.cpu_time) = (Some(at), self.cpu_time.max(queue.guest.cpu_time()));
        }
        Moment { at, clock: self.cpu_time + self.reading_time }
    }

    /// A guest that waits for the bucket may be about to compute, so it is neither idle nor is its clock stopped.
    fn look(&mut self, queue: &GuestQueue) -> (Moment, bool) {
        let (activity, now) = (queue.guest.activity(), queue.env.now());
        let passed = now - std::mem::replace(&mut self.looked_at, now);
        if activity == GuestActivity::Reading {
            self.reading_time += passed.min(GUEST_LOOK_INTERVALS.end);
        }
        (self.read(queue), activity == GuestActivity::Idle)
    }
}

impl LaneQueue {
    /// Admits as many requests as the guest has room for. Servers take turns by their oldest requests.
    fn fill(&mut self, lane: Lane, clock: &mut GuestClock, queue: &GuestQueue) {
        let now = queue.env.now();
        while self.inside < lane.bound {
            let ready = self.servers.values_mut().filter_map(|it| Some((it.next_rank(now)?, it)));
            let Some((_, server)) = ready.min_by_key(|(rank, _)| *rank) else { return };
            let number = server.call_next();
            server.limit.iter_mut().for_each(|it| it.on_admitted(number, clock.read(queue)));
            self.inside += 1;
            metrics::gauge!("roost_requests_in_guests").increment(1);
        }
    }

    fn server(&mut self, port: Option<u16>) -> &mut ServerQueue {
        self.servers.get_mut(&port).expect("a queue outlasts its tickets")
    }
}

impl ServerQueue {
    /// That of its oldest request, if the server has room.
    fn next_rank(&self, now: Instant) -> Option<Rank> {
        let (oldest, _) = self.waiting.first_key_value()?;
        self.limit.as_ref().is_none_or(|it| it.has_room(now)).then_some(*oldest)
    }

    fn call_next(&mut self) -> u64 {
        let mut ranks = self.waiting.keys();
        let next = if self.turns_for_newest > 0 { ranks.next_back() } else { ranks.next() };
        let rank = *next.expect("a request is waiting");
        self.turns_for_newest = self.turns_for_newest.saturating_sub(1);
        self.remove(rank).notify_one();
        rank.1
    }

    fn remove(&mut self, rank: Rank) -> Arc<Notify> {
        let called = self.waiting.remove(&rank).expect("it is waiting");
        match self.waiting.first_key_value() {
            Some((first, watcher)) if *first > rank => watcher.notify_one(),
            Some(_) => {}
            None => self.turns_for_newest = 0,
        }
        called
    }

    /// Looks at the guest if that is due. The looks get rarer while it stays busy.
    fn watch(&mut self, clock: &mut GuestClock, queue: &GuestQueue) {
        let Some(limit) = self.limit.as_mut().filter(|_| queue.env.now() >= self.next_look) else {
            return;
        };
        let ((now, is_idle), intervals) = (clock.look(queue), GUEST_LOOK_INTERVALS);
        limit.on_look(now, is_idle);
        let wanted = if is_idle { Duration::ZERO } else { 2 * self.look_interval };
        let is_worth_it = !is_idle || limit.has_room(now.at) || limit.has_delivered();
        self.look_interval =
            if is_worth_it { wanted.clamp(intervals.start, intervals.end) } else { intervals.end };
        self.next_look = now.at + self.look_interval;
    }
}

impl QueueTicket {
    /// Whether the request has yet to get its turn.
    pub(crate) fn is_waiting(&self) -> bool {
        self.with_lane(|lane, _| lane.server(self.port).waiting.contains_key(&self.rank))
    }

    /// Waits until the guest may be given the request, unless that would leave it no time to get there.
    pub(crate) async fn turn(&self) -> Result<()> {
        let (env, last_moment) = (&self.queue.env, self.last_moment());
        while let Some(next_look) = self.with_lane(|lane, clock| self.step(lane, clock)) {
            if env.now() >= last_moment {
                metrics::counter!("roost_requests_shed_total").increment(1);
                return Err(Code::Overloaded.because("the guest is busy with other requests"));
            }
            let _ = env.timeout_at(next_look.min(last_moment), self.called.notified()).await;
        }
        Ok(())
    }

    /// Says when the request is next to look at the guest, unless it has been admitted.
    fn step(&self, lane: &mut LaneQueue, clock: &mut GuestClock) -> Option<Instant> {
        let (has_places, server) = (lane.inside < self.lane.bound, lane.server(self.port));
        server.waiting.get(&self.rank)?;
        if server.limit.is_none() || server.waiting.keys().next() != Some(&self.rank) {
            return Some(self.rank.0);
        }
        if !has_places {
            return Some(self.queue.env.now() + GUEST_LOOK_INTERVALS.end);
        }
        server.watch(clock, &self.queue);
        let next_look = server.next_look;
        lane.fill(self.lane, clock, &self.queue);
        lane.server(self.port).waiting.contains_key(&self.rank).then_some(next_look)
    }

    fn last_moment(&self) -> Instant {
        self.rank.0 - WORK_AHEAD
    }

    /// Tells the oldest request in the guest to make room, if the lane is full.
    pub(crate) fn evict_oldest(&self) {
        self.with_lane(|lane, _| {
            (lane.inside >= self.lane.bound).then(|| lane.eviction.notify_one())
        });
    }

    /// Completes when this request is told so.
    pub(crate) async fn eviction(&self) {
        self.with_lane(|lane, _| lane.eviction.clone()).notified().await;
    }

    /// Says that the request now has its connection to the guest.
    pub fn mark_delivered(&self) {
        self.with_lane(|lane, _| {
            lane.server(self.port).limit.iter_mut().for_each(|it| it.on_delivered(self.rank.1));
        });
    }

    /// Says that the guest is done with the request. Without this, it is taken to work on.
    pub fn mark_answered(&mut self) {
        self.is_answered = true;
    }

    fn with_lane<T>(&self, act: impl FnOnce(&mut LaneQueue, &mut GuestClock) -> T) -> T {
        let State { clock, lanes, .. } = &mut *self.queue.state.lock();
        act(lanes.get_mut(&self.lane).expect("a lane is never removed"), clock)
    }
}

impl Drop for QueueTicket {
    fn drop(&mut self) {
        self.with_lane(|lane, clock| {
            let server = lane.server(self.port);
            server.tickets -= 1;
            if server.waiting.contains_key(&self.rank) {
                // If a refusal gave more than its own turn away, it would make others late, and those still others.
                let is_refused = self.queue.env.now() >= self.last_moment();
                let turns =
                    server.turns_for_newest + if is_refused { 1 } else { TURNS_PER_HANG_UP };
                server.turns_for_newest = turns.min(TURNS_PER_HANG_UP.pow(2));
                return drop(server.remove(self.rank));
            }
            if let Some(limit) = &mut server.limit {
                match self.is_answered {
                    true => limit.on_answered(self.rank.1, clock.read(&self.queue)),
                    false => limit.on_dropped(self.rank.1),
                }
                // A guest that has run dry is about to be idle, and must not be left so.
                if !limit.has_delivered()
                    && let Some(watcher) = server.waiting.values().next()
                {
                    (server.next_look, server.look_interval) = Default::default();
                    watcher.notify_one();
                }
            }
            lane.inside -= 1;
            metrics::gauge!("roost_requests_in_guests").decrement(1);
            lane.fill(self.lane, clock, &self.queue);
        });
    }
}

#[cfg(test)]
mod tests;
