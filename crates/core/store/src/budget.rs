//! Which call goes next: a window and a queue for each class, under one [`Pace`].

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use roost_types::{Env, Instant};
use tokio::sync::oneshot;

use crate::StoreError;
use crate::pace::Pace;

/// While both queue, this many waiting calls start for each suspend.
const WAITING_PER_SUSPEND: u32 = 4;
/// The pace quickens with time, so a long wait is worked out afresh this often.
const MAX_NAP: Duration = Duration::from_millis(20);
const MIN_NAP: Duration = Duration::from_millis(1);

/// Who is waiting for a call, most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Class {
    /// A lease. It never queues, and is never retried.
    Lease,
    /// A request or a volume write.
    Waiting,
    /// A machine on its way to sleep, or a flush.
    Suspend,
    /// Nobody.
    Background,
}

impl Class {
    pub(crate) const ALL: [Self; 4] = [Self::Lease, Self::Waiting, Self::Suspend, Self::Background];

    fn max_in_flight(self, store_is_busy: bool) -> usize {
        match self {
            Self::Lease | Self::Waiting => 256,
            Self::Suspend => 64,
            Self::Background if store_is_busy => 1,
            Self::Background => 32,
        }
    }

    fn max_queued(self) -> usize {
        match self {
            Self::Lease => 0,
            Self::Waiting => 8192,
            Self::Suspend | Self::Background => 2048,
        }
    }
}

/// A call's place in line, which it keeps through its retries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Ticket(u64);

pub(crate) struct Budget {
    env: Env,
    tickets: AtomicU64,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    lanes: [Lane; 4],
    pace: Pace,
    waiting_since_suspend: u32,
    alarm_is_set: bool,
}

#[derive(Default)]
struct Lane {
    in_flight: usize,
    queue: BTreeMap<Ticket, oneshot::Sender<()>>,
}

/// A place in a queue and then in a window. Dropping it gives up whichever it is.
pub(crate) struct Slot<'a> {
    budget: &'a Arc<Budget>,
    class: Class,
    ticket: Ticket,
}

impl State {
    fn next_class(&self) -> Option<Class> {
        let order = if self.waiting_since_suspend < WAITING_PER_SUSPEND {
            [Class::Waiting, Class::Suspend, Class::Background]
        } else {
            [Class::Suspend, Class::Waiting, Class::Background]
        };
        order.into_iter().find(|&class| {
            let lane = &self.lanes[class as usize];
            !lane.queue.is_empty() && lane.in_flight < class.max_in_flight(self.pace.is_limited())
        })
    }

    /// Starts every call that may start. If the pace holds some back, says for how long.
    fn start_calls(&mut self, now: Instant) -> Result<(), Duration> {
        self.pace.advance(now);
        while let Some(class) = self.next_class() {
            self.pace.try_start()?;
            self.waiting_since_suspend = match class {
                Class::Waiting => self.waiting_since_suspend.saturating_add(1),
                _ => 0,
            };
            let lane = &mut self.lanes[class as usize];
            lane.in_flight += 1;
            if let Some((_, start)) = lane.queue.pop_first() {
                // If the caller has just gone, its slot is about to be dropped.
                let _ = start.send(());
            }
        }
        Ok(())
    }
}

impl Budget {
    pub fn new(env: Env) -> Arc<Self> {
        Arc::new(Self { env, tickets: AtomicU64::new(0), state: Mutex::default() })
    }

    pub fn ticket(&self) -> Ticket {
        Ticket(self.tickets.fetch_add(1, Ordering::Relaxed))
    }

    /// Waits until the call may be sent. [`StoreError::Busy`] at once if its queue is full.
    pub async fn slot(
        self: &Arc<Self>,
        class: Class,
        ticket: Ticket,
    ) -> Result<Slot<'_>, StoreError> {
        let (start, started) = oneshot::channel();
        {
            let mut state = self.state.lock();
            let lane = &mut state.lanes[class as usize];
            if class == Class::Lease && lane.in_flight < class.max_in_flight(false) {
                lane.in_flight += 1;
                return Ok(Slot { budget: self, class, ticket });
            }
            if lane.queue.len() >= class.max_queued() {
                return Err(StoreError::Busy);
            }
            lane.queue.insert(ticket, start);
        }
        let slot = Slot { budget: self, class, ticket };
        self.dispatch(self.state.lock());
        started.await.map(|()| slot).map_err(|_| StoreError::Busy)
    }

    /// Whether the store has lately asked this host to slow down.
    pub fn is_limited(&self) -> bool {
        let pace = &mut self.state.lock().pace;
        pace.advance(self.env.now());
        pace.is_limited()
    }

    /// The store refused a call that was sent at `sent`.
    pub fn slow_down(&self, sent: Instant) {
        let pace = &mut self.state.lock().pace;
        pace.advance(self.env.now());
        pace.slow_down(sent);
    }

    /// Starts whatever may start, and sets an alarm for what the pace holds back.
    fn dispatch(self: &Arc<Self>, mut state: MutexGuard<State>) {
        let Err(wait) = state.start_calls(self.env.now()) else { return };
        if std::mem::replace(&mut state.alarm_is_set, true) {
            return;
        }
        drop(state);
        self.set_alarm(wait);
    }

    fn set_alarm(self: &Arc<Self>, wait: Duration) {
        let budget = self.clone();
        self.env.spawn(async move {
            budget.env.sleep(wait.clamp(MIN_NAP, MAX_NAP)).await;
            let mut state = budget.state.lock();
            state.alarm_is_set = false;
            budget.dispatch(state);
        });
    }
}

impl Drop for Slot<'_> {
    fn drop(&mut self) {
        let mut state = self.budget.state.lock();
        let lane = &mut state.lanes[self.class as usize];
        if lane.queue.remove(&self.ticket).is_none() {
            lane.in_flight -= 1;
        }
        self.budget.dispatch(state);
    }
}
