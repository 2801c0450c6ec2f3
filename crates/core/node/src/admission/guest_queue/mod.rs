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

use super::guest_limit::{GuestLimit, Look, Moment};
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
pub(crate) struct GuestQueue(Mutex<State>);

struct State {
    guest: Watched,
    arrivals: u64,
    /// A server is known by its lane and its port.
    servers: BTreeMap<(Lane, Option<u16>), ServerQueue>,
    lanes: BTreeMap<Lane, LaneUse>,
    next_look: Instant,
    look_interval: Duration,
}

/// A guest, and what makes up [its clock](Moment::clock).
struct Watched {
    env: Env,
    gauge: Arc<dyn GuestGauge>,
    /// Its CPU time when it began to run.
    first_cpu_time: Duration,
    cpu_time: Duration,
    read_at: Option<Instant>,
    reading_time: Duration,
    looked_at: Instant,
}

#[derive(Default)]
struct LaneUse {
    inside: usize,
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
}

/// One request's place in the queue, and then in the guest until its answer begins.
pub struct QueueTicket {
    queue: Arc<GuestQueue>,
    server: (Lane, Option<u16>),
    rank: Rank,
    called: Arc<Notify>,
    is_answered: bool,
}

impl GuestQueue {
    pub fn new(env: Env, gauge: Arc<dyn GuestGauge>, first_cpu_time: Duration) -> Arc<Self> {
        let (cpu_time, read_at, reading_time, looked_at) = Default::default();
        let guest =
            Watched { env, gauge, first_cpu_time, cpu_time, read_at, reading_time, looked_at };
        let (arrivals, servers, lanes, next_look, look_interval) = Default::default();
        Arc::new(Self(State { guest, arrivals, servers, lanes, next_look, look_interval }.into()))
    }

    /// Takes in a request for a `port`, which must reach the guest by its `deadline`.
    pub fn join(self: &Arc<Self>, lane: Lane, port: Option<u16>, deadline: Instant) -> QueueTicket {
        let (mut state, key) = (self.0.lock(), (lane, port));
        let State { guest, arrivals, servers, lanes, .. } = &mut *state;
        *arrivals += 1;
        let (rank, called) = ((deadline, *arrivals), Arc::new(Notify::new()));
        if servers.len() >= MAX_GUEST_CONCURRENCY && !servers.contains_key(&key) {
            servers.retain(|_, server| server.tickets > 0);
        }
        lanes.entry(lane).or_default();
        let server = servers.entry(key).or_insert_with(|| ServerQueue {
            limit: guest.gauge.cpus().map(|cpus| GuestLimit::new(cpus, guest.first_cpu_time)),
            ..Default::default()
        });
        let needs_look = server.waiting.is_empty()
            && server.limit.as_mut().is_some_and(|it| it.on_arrival(guest.now()));
        server.tickets += 1;
        server.waiting.insert(rank, called.clone());
        if needs_look {
            state.look();
        }
        state.fill();
        QueueTicket { queue: self.clone(), server: key, rank, called, is_answered: false }
    }
}

impl Watched {
    /// A quick server has many events between two ticks of the kernel's count, and is spared a reading for each.
    fn now(&mut self) -> Moment {
        let at = self.env.now();
        if self.read_at.is_none_or(|then| at >= then + GUEST_LOOK_INTERVALS.start) {
            (self.read_at, self.cpu_time) = (Some(at), self.cpu_time.max(self.gauge.cpu_time()));
        }
        Moment { at, clock: self.cpu_time + self.reading_time }
    }

    /// A guest that waits for the bucket may be about to compute, so it is not idle, and its clock runs on.
    fn is_idle(&mut self) -> bool {
        let (activity, now) = (self.gauge.activity(), self.env.now());
        let passed = now - std::mem::replace(&mut self.looked_at, now);
        if activity == GuestActivity::Reading {
            self.reading_time += passed.min(GUEST_LOOK_INTERVALS.end);
        }
        activity == GuestActivity::Idle
    }
}

impl State {
    /// Admits as many requests as the guest has room for. Servers take turns by their oldest requests.
    fn fill(&mut self) {
        let (now, Self { guest, servers, lanes, .. }) = (self.guest.env.now(), self);
        loop {
            let open = servers.iter_mut().filter(|((lane, _), _)| lanes[lane].inside < lane.bound);
            let ready = open.filter_map(|((lane, _), it)| Some((it.next_rank(now)?, lane, it)));
            let Some((_, lane, server)) = ready.min_by_key(|(rank, ..)| *rank) else { return };
            let number = server.call_next();
            server.limit.iter_mut().for_each(|it| it.on_admitted(number, guest.now()));
            lanes.entry(*lane).or_default().inside += 1;
            metrics::gauge!("roost_requests_in_guests").increment(1);
        }
    }

    /// Shows every server what the guest is doing, since they share its processors. Looks get rarer while that stays so.
    fn look(&mut self) {
        let (is_idle, now) = (self.guest.is_idle(), self.guest.now());
        let mut limits = self.servers.values().filter_map(|it| it.limit.as_ref());
        let has_delivered = limits.clone().any(GuestLimit::has_delivered);
        let look = match is_idle {
            true => Look::Idle { is_settled: !limits.any(GuestLimit::has_unseen) },
            false if limits.any(|it| it.may_be_serving(now)) => Look::Serving,
            false => Look::Unexplained,
        };
        for ServerQueue { limit, waiting, .. } in self.servers.values_mut() {
            limit.iter_mut().for_each(|it| it.on_look(now, look, !waiting.is_empty()));
        }
        let interval =
            if is_idle && has_delivered { Duration::ZERO } else { 2 * self.look_interval };
        self.look_after(interval.clamp(GUEST_LOOK_INTERVALS.start, GUEST_LOOK_INTERVALS.end));
    }

    fn look_after(&mut self, interval: Duration) {
        let next_look = self.guest.env.now() + interval;
        if next_look < self.next_look {
            let watchers = self.servers.values().filter_map(|it| it.waiting.values().next());
            watchers.for_each(|it| it.notify_one());
        }
        (self.next_look, self.look_interval) = (next_look, interval);
    }

    fn server(&mut self, ticket: &QueueTicket) -> &mut ServerQueue {
        self.servers.get_mut(&ticket.server).expect("a queue outlasts its tickets")
    }

    fn lane(&mut self, ticket: &QueueTicket) -> &mut LaneUse {
        self.lanes.entry(ticket.server.0).or_default()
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

    /// If a refusal gave more than its own turn away, it would make others late, and those still others.
    fn leave_unserved(&mut self, rank: Rank, is_refused: bool) {
        let turns = self.turns_for_newest + if is_refused { 1 } else { TURNS_PER_HANG_UP };
        self.turns_for_newest = turns.min(TURNS_PER_HANG_UP.pow(2));
        self.limit.iter_mut().filter(|_| is_refused).for_each(GuestLimit::on_refused);
        self.remove(rank);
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
}

impl QueueTicket {
    /// Whether the request has yet to get its turn.
    pub(crate) fn is_waiting(&self) -> bool {
        self.queue.0.lock().server(self).waiting.contains_key(&self.rank)
    }

    /// Waits until the guest may be given the request, unless that would leave it no time to get there.
    pub(crate) async fn turn(&self) -> Result<()> {
        let (env, last_moment) = (self.queue.0.lock().guest.env.clone(), self.last_moment());
        while let Some(next_look) = self.watch() {
            if env.now() >= last_moment {
                metrics::counter!("roost_requests_shed_total").increment(1);
                return Err(Code::Overloaded.because("the guest is busy with other requests"));
            }
            let _ = env.timeout_at(next_look.min(last_moment), self.called.notified()).await;
        }
        Ok(())
    }

    /// Looks at the guest if that falls to this request, and says when it next does, unless it has been admitted.
    fn watch(&self) -> Option<Instant> {
        let mut state = self.queue.0.lock();
        let ServerQueue { limit, waiting, .. } = state.server(self);
        let is_watcher = limit.is_some() && waiting.keys().next() == Some(&self.rank);
        if is_watcher && state.guest.env.now() >= state.next_look {
            state.look();
            state.fill();
        }
        let until = if is_watcher { state.next_look } else { self.rank.0 };
        state.server(self).waiting.contains_key(&self.rank).then_some(until)
    }

    fn last_moment(&self) -> Instant {
        self.rank.0 - WORK_AHEAD
    }

    /// Tells the oldest request in the guest to make room, if the lane is full.
    pub(crate) fn evict_oldest(&self) {
        let mut state = self.queue.0.lock();
        let lane = state.lane(self);
        (lane.inside >= self.server.0.bound).then(|| lane.eviction.notify_one());
    }

    /// Completes when this request is told so.
    pub(crate) async fn eviction(&self) {
        let eviction = self.queue.0.lock().lane(self).eviction.clone();
        eviction.notified().await;
    }

    /// Says that the request now has its connection to the guest.
    pub fn mark_delivered(&self) {
        self.queue
            .0
            .lock()
            .server(self)
            .limit
            .iter_mut()
            .for_each(|it| it.on_delivered(self.rank.1));
    }

    /// Says that the guest is done with the request. Without this, it is taken to work on.
    pub fn mark_answered(&mut self) {
        self.is_answered = true;
    }
}

impl Drop for QueueTicket {
    fn drop(&mut self) {
        let mut state = self.queue.0.lock();
        let State { guest, servers, .. } = &mut *state;
        let server = servers.get_mut(&self.server).expect("a queue outlasts its tickets");
        server.tickets -= 1;
        if server.waiting.contains_key(&self.rank) {
            return server.leave_unserved(self.rank, guest.env.now() >= self.last_moment());
        }
        if let Some(limit) = &mut server.limit {
            match self.is_answered {
                true => limit.on_answered(self.rank.1, guest.now()),
                false => limit.on_dropped(self.rank.1),
            }
            // A guest that has run dry is about to be idle, and must not be left so.
            if !limit.has_delivered() {
                state.look_after(Duration::ZERO);
            }
        }
        state.lane(self).inside -= 1;
        metrics::gauge!("roost_requests_in_guests").decrement(1);
        state.fill();
    }
}

#[cfg(test)]
mod tests;
