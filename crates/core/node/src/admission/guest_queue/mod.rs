//! The requests that wait in the host for a guest: which goes next, and which are refused.
//!
//! Here a request's deadline still counts, and one whose client has gone is simply dropped. So a guest is
//! given only what its [limit](super::guest_limit) has room for, and never more than a bound.
//!
//! A request is refused as soon as the pace of its queue shows that its turn would come too late. A queue
//! that has hardly moved shows nothing, since the guest may be holding long polls that will all end together.
//!
//! Requests go in order, unless their clients are less patient than the deadline. Once one has given up, the newest
//! goes first. Otherwise each would reach the guest just as its client left. That lasts only while clients keep
//! giving up, since a queue may never be empty, and its oldest requests would starve.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use roost_types::{Code, Env, Instant, Result};
use tokio::sync::Notify;

use super::guest_limit::{GuestActivity, GuestLimit};
use crate::tuning::admission::{MAX_GUEST_SILENCE, PACE_TURNS, WORK_AHEAD};

/// What a host can see of a guest's processors.
pub trait GuestGauge: Sync {
    /// How many it has. A guest that does not say has no limit but the bound.
    fn cpus(&self) -> Option<u32>;

    /// The CPU time that it has used.
    fn cpu_time(&self) -> Duration;

    /// What it is doing just now.
    fn activity(&self) -> GuestActivity;
}

/// The way into one guest for one kind of its requests.
pub struct GuestQueue(Mutex<State>);

struct State {
    /// How many more requests the guest may have, exempt or not, on all its ports.
    free_places: usize,
    arrivals: u64,
    ports: BTreeMap<Option<u16>, PortQueue>,
}

#[derive(Default)]
struct PortQueue {
    limit: Option<GuestLimit>,
    /// How many tickets there are for this port.
    tickets: usize,
    /// The waiting requests by their numbers, which rise from the oldest. The oldest watches the guest.
    waiting: VecDeque<(u64, Arc<Notify>)>,
    /// When the latest of those had their turns, oldest first.
    turns: VecDeque<Instant>,
    is_newest_first: bool,
    /// When requests go in order again, unless another client gives up.
    in_order_from: Instant,
}

/// One request's place in the queue, and then in the guest until its answer begins.
pub struct QueueTicket<'a> {
    queue: &'a GuestQueue,
    env: &'a Env,
    guest: &'a dyn GuestGauge,
    port: Option<u16>,
    number: u64,
    arrived: Instant,
    deadline: Instant,
    is_refused: bool,
    delivered: Option<Instant>,
    is_answered: bool,
}

impl GuestQueue {
    /// For a guest that may have `bound` of these requests at once.
    pub fn new(bound: usize) -> Self {
        Self(State { free_places: bound, arrivals: 0, ports: BTreeMap::new() }.into())
    }

    /// Whether the guest has as many requests as its bound.
    pub fn is_full(&self) -> bool {
        self.0.lock().free_places == 0
    }

    /// Waits until the `guest` may be given a request for this `port`, unless that would be after `deadline`.
    pub async fn admit<'a>(
        &'a self,
        env: &'a Env,
        guest: &'a dyn GuestGauge,
        port: Option<u16>,
        deadline: Instant,
    ) -> Result<QueueTicket<'a>> {
        let called = Arc::new(Notify::new());
        let number = self.0.lock().join(port, env.now(), guest, called.clone());
        let (is_refused, delivered, is_answered) = Default::default();
        let mut ticket = QueueTicket {
            queue: self,
            env,
            guest,
            port,
            number,
            arrived: env.now(),
            deadline,
            is_refused,
            delivered,
            is_answered,
        };
        while let Some(until) = ticket.step().inspect_err(|_| ticket.is_refused = true)? {
            let _ = env.timeout_at(until, called.notified()).await;
        }
        Ok(ticket)
    }
}

impl State {
    fn join(
        &mut self,
        port: Option<u16>,
        now: Instant,
        guest: &dyn GuestGauge,
        called: Arc<Notify>,
    ) -> u64 {
        if !self.ports.contains_key(&port) {
            self.ports.retain(|_, queue| queue.tickets > 0);
        }
        let limit = |cpus| GuestLimit::new(cpus, now, guest.cpu_time());
        let new = || PortQueue { limit: guest.cpus().map(limit), ..Default::default() };
        let queue = self.ports.entry(port).or_insert_with(new);
        (self.arrivals, queue.tickets) = (self.arrivals + 1, queue.tickets + 1);
        queue.waiting.push_back((self.arrivals, called));
        self.arrivals
    }

    fn port(&mut self, port: Option<u16>) -> &mut PortQueue {
        self.ports.get_mut(&port).expect("a queue outlasts its tickets")
    }

    /// Admits as many requests as the guest has room for. Ports take turns by their oldest requests.
    fn fill(&mut self, now: Instant, guest: &dyn GuestGauge) {
        while self.free_places > 0 {
            let ready = self.ports.values_mut().filter(|it| it.is_ready(now));
            let Some(queue) = ready.min_by_key(|it| it.waiting[0].0) else { return };
            self.free_places -= 1;
            queue.admit_next(now, guest);
        }
    }
}

impl PortQueue {
    fn is_ready(&self, now: Instant) -> bool {
        !self.waiting.is_empty() && self.limit.as_ref().is_none_or(|it| it.has_room(now))
    }

    fn admit_next(&mut self, now: Instant, guest: &dyn GuestGauge) {
        self.is_newest_first &= now < self.in_order_from;
        let next = if self.is_newest_first { self.waiting.len() - 1 } else { 0 };
        let (number, called) = self.waiting[next].clone();
        self.limit.iter_mut().for_each(|it| it.admit(number, now, || guest.cpu_time()));
        if self.turns.len() == PACE_TURNS.end {
            self.turns.pop_front();
        }
        self.turns.push_back(now);
        self.remove(next);
        called.notify_one();
    }

    fn remove(&mut self, position: usize) {
        self.waiting.remove(position);
        match self.waiting.front() {
            Some((_, oldest)) if position == 0 => oldest.notify_one(),
            Some(_) => {}
            None => {
                self.turns.clear();
                self.is_newest_first = false;
            }
        }
    }

    fn position(&self, number: u64) -> Option<usize> {
        self.waiting.binary_search_by_key(&number, |(number, _)| *number).ok()
    }

    /// The mean time between turns. The longest is left out, since the guest may have been starting
    /// or paused for a flush.
    fn pace(&self) -> Option<Duration> {
        let gaps = || self.turns.iter().zip(self.turns.iter().skip(1)).map(|(&a, &b)| b - a);
        let longest = gaps().max().filter(|_| self.turns.len() >= PACE_TURNS.start)?;
        Some((gaps().sum::<Duration>() - longest) / (self.turns.len() as u32 - 2))
    }

    /// The soonest that the request at this `position` can expect its turn.
    fn wait_at(&self, position: usize) -> Option<Duration> {
        let turns = if self.is_newest_first { self.waiting.len() - position } else { position + 1 };
        self.pace().map(|pace| pace * turns as u32)
    }
}

impl QueueTicket<'_> {
    /// Says that the request now has its connection to the guest.
    pub fn mark_delivered(&mut self) {
        self.delivered = Some(self.env.now());
        let mut state = self.queue.0.lock();
        state.port(self.port).limit.iter_mut().for_each(|it| it.on_delivered(self.number));
    }

    /// Says that the guest is done with the request. Without this, it is taken to work on.
    pub fn mark_answered(&mut self) {
        self.is_answered = true;
    }

    /// Says until when to wait, unless the request has been admitted.
    fn step(&self) -> Result<Option<Instant>> {
        let (mut state, now, deadline) = (self.queue.0.lock(), self.env.now(), self.deadline);
        state.fill(now, self.guest);
        let has_places = state.free_places > 0;
        let queue = state.port(self.port);
        let Some(position) = queue.position(self.number) else { return Ok(None) };
        if now >= deadline {
            return Err(Code::Overloaded.because("the guest is busy with other requests"));
        }
        if queue.wait_at(position).is_some_and(|wait| now + wait + WORK_AHEAD > deadline) {
            metrics::counter!("roost_requests_shed_total").increment(1);
            let why = "the guest has more requests than it can take in time";
            return Err(Code::Overloaded.because(why));
        }
        let mut until = deadline.min(now + WORK_AHEAD);
        if let Some(limit) = queue.limit.as_mut().filter(|_| position == 0 && has_places) {
            if now >= limit.next_look() {
                limit.on_look(now, self.guest.activity(), self.guest.cpu_time());
            }
            until = until.min(limit.next_look());
            state.fill(now, self.guest);
        }
        Ok(Some(until))
    }
}

impl Drop for QueueTicket<'_> {
    fn drop(&mut self) {
        let (mut state, now) = (self.queue.0.lock(), self.env.now());
        let queue = state.port(self.port);
        queue.tickets -= 1;
        if let Some(position) = queue.position(self.number) {
            if !self.is_refused && now + WORK_AHEAD < self.deadline {
                let patience = MAX_GUEST_SILENCE.min(now - self.arrived);
                queue.in_order_from = queue.in_order_from.max(now + patience);
                queue.is_newest_first = true;
            }
            return queue.remove(position);
        }
        match (&mut queue.limit, self.delivered.filter(|_| self.is_answered)) {
            (Some(limit), Some(delivered)) => {
                limit.on_answered(self.number, now, now - delivered, || self.guest.cpu_time())
            }
            (Some(limit), None) => limit.on_dropped(self.number),
            (None, _) => {}
        }
        state.free_places += 1;
        state.fill(now, self.guest);
    }
}

#[cfg(test)]
mod tests;
