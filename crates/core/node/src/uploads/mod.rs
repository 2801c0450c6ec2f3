//! The host's one scheduler of uploads. `docs/internals/uploads.md` explains it.
//!
//! Nothing can pass an entry that is on its way into a machine's log, and a write to a root disk must
//! land within a minute. Three rules reconcile the two:
//!
//! 1. A log writer takes its next position only once it has a [`Turn`], and a turn is about a
//!    second of the link (`turns`).
//! 2. The host's root disks hold no more than a few seconds of the link (`budget`).
//! 3. A root disk that is due goes between any two steps of memory (`machine::log_writer`).
//!
//! The bucket's limiter then paces the packs of those steps, so that they leave room for the lease.

mod budget;
mod landed;
mod progress;
mod turns;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use roost_store::{Class, Limiter, LinkState};
use roost_types::{Env, Instant};
use tokio::sync::{Notify, oneshot};

use self::budget::{Budget, DiskId, LogId, Room};
pub(crate) use self::progress::{Activity, Part, SaveProgress, Upload};
use self::turns::{Ticket, Turns};
use crate::tuning::uploads::{CALLS_ALLOWED_FOR, MAX_CALL_TIME, MIN_BUDGET_PAGES, REVIEW_INTERVAL};

/// What a turn is for. Each class has a queue of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum TurnClass {
    /// A root disk, and never memory.
    Disk,
    /// Memory that a caller is waiting for.
    AwaitedMemory,
    Memory,
}

/// The scheduler. Clones share it.
#[derive(Clone)]
pub(crate) struct Uploads(Arc<Shared>);

struct Shared {
    env: Env,
    limiter: Limiter,
    state: Mutex<State>,
    /// Writes to root disks queue for this lock while the budget is spent.
    line: tokio::sync::Mutex<()>,
    has_more_room: Notify,
}

#[derive(Default)]
struct State {
    /// One for each [`TurnClass`].
    turns: [Turns; 3],
    budget: Budget,
    landed_at: Instant,
    next_number: u64,
    /// Whether a task is going to review the limits.
    is_review_due: bool,
}

/// What the scheduler's decisions depend on, besides its own counts.
struct Conditions {
    now: Instant,
    link: LinkState,
}

impl Conditions {
    /// A `time`, and what the bucket's distance adds to it.
    fn stretch(&self, time: Duration) -> Duration {
        time + self.link.idle_latency.min(MAX_CALL_TIME) * CALLS_ALLOWED_FOR
    }
}

impl Uploads {
    pub fn new(env: Env, limiter: Limiter) -> Self {
        let (state, line, has_more_room) = Default::default();
        Self(Arc::new(Shared { env, limiter, state, line, has_more_room }))
    }

    pub fn link(&self) -> LinkState {
        self.0.limiter.link_state()
    }

    /// Asks for a turn to upload up to so many `pages`. The earliest `rank` of a class goes first,
    /// but one that `is_hurried` may pass it.
    pub fn turn(&self, class: TurnClass, pages: usize, rank: Instant, is_hurried: bool) -> Turn {
        let (ticket, granted) = self.change(|state, _| {
            let ticket = (rank, state.take_number());
            let turns = &mut state.turns[class as usize];
            let granted = turns.ask(ticket, pages);
            if is_hurried {
                turns.hurry(ticket);
            }
            (ticket, granted)
        });
        Turn { uploads: self.clone(), class, ticket, granted, step_pages: None }
    }

    /// An account of the budget, for a new root disk.
    pub fn account(&self) -> DiskAccount {
        let id = self.0.state.lock().take_number();
        DiskAccount { uploads: self.clone(), id, asked: Arc::default() }
    }

    /// How many pages the link can be trusted to carry in a few seconds.
    pub fn trusted_pages(&self) -> usize {
        self.change(|state, conditions| state.budget.limit(conditions))
    }

    /// Notes that the bucket has taken so many `bytes`, in a `turn` of some class that began at
    /// some time, or in none. They may be of a machine that has a root `disk`.
    fn note_landed(&self, turn: Option<(TurnClass, Instant)>, bytes: usize, disk: Option<DiskId>) {
        self.change(|state, conditions| {
            if let Some((class, began)) = turn {
                state.turns[class as usize].note_landed(bytes, began, conditions);
            }
            state.budget.note_landed(bytes, conditions);
            disk.inspect(|&disk| state.budget.note_recovered(disk));
        });
        self.0.has_more_room.notify_waiters();
    }

    fn note_failure(&self, log: LogId, disk: Option<DiskId>) {
        self.change(|state, _| state.budget.note_failure(log, disk));
        self.0.has_more_room.notify_waiters();
    }

    /// Notes that the bucket took an upload from this host `at` that time, or later.
    fn note_moved(&self, at: Instant) {
        let landed_at = &mut self.0.state.lock().landed_at;
        *landed_at = at.max(*landed_at);
    }

    /// When the bucket last took an upload from this host.
    fn landed_at(&self) -> Instant {
        self.0.state.lock().landed_at
    }

    /// Changes the state, and starts whatever that allows or calls for.
    fn change<T>(&self, change: impl FnOnce(&mut State, &Conditions) -> T) -> T {
        let link = self.link();
        let mut state = self.0.state.lock();
        let conditions = Conditions { now: self.0.env.now(), link };
        let outcome = change(&mut state, &conditions);
        state.turns.iter_mut().for_each(|turns| turns.grant(&conditions));
        state.budget.ask_for_uploads(&conditions);
        let could_hold_up = state.turns.iter().any(Turns::has_waiters)
            || state.budget.pages() > MIN_BUDGET_PAGES / 2;
        if could_hold_up && !std::mem::replace(&mut state.is_review_due, true) {
            drop(state);
            self.0.env.spawn(self.clone().review());
        }
        outcome
    }

    /// Acts on what changes with time alone: limits fall, and uploads turn out to be lost.
    async fn review(self) {
        self.0.env.sleep(REVIEW_INTERVAL).await;
        self.change(|state, conditions| {
            state.is_review_due = false;
            state.turns.iter_mut().for_each(|turns| turns.write_off_lost(conditions));
            state.budget.write_off_stuck(conditions);
        });
        self.0.has_more_room.notify_waiters();
    }
}

impl State {
    fn take_number(&mut self) -> u64 {
        self.next_number += 1;
        self.next_number
    }
}

/// The right to upload one step, or a position in the queue for it. Drop it when the step has landed.
#[must_use = "dropping a turn gives it up"]
pub(crate) struct Turn {
    uploads: Uploads,
    pub class: TurnClass,
    ticket: Ticket,
    granted: oneshot::Receiver<usize>,
    step_pages: Option<usize>,
}

impl Turn {
    /// How many pages the step may have, if the turn has come.
    pub fn step_pages(&mut self) -> Option<usize> {
        self.step_pages = self.step_pages.or_else(|| self.granted.try_recv().ok());
        self.step_pages
    }

    /// Whether it is known to have come.
    pub fn has_come(&self) -> bool {
        self.step_pages.is_some()
    }

    /// Waits for the turn to come. This can be cut short, and begun again.
    pub async fn granted(&mut self) {
        if self.step_pages().is_none() {
            let granted = (&mut self.granted).await;
            self.step_pages = Some(granted.expect("a turn stays queued until it is dropped"));
        }
    }

    /// The class of the step's calls to the bucket. Volumes take no turns, so any number of their
    /// writes may be queueing for a full link, and a step must not hold its position behind those.
    pub fn call_class(&self, is_awaited: bool) -> Class {
        match self.class {
            _ if is_awaited && !self.uploads.link().is_full => Class::Waiting,
            TurnClass::Disk => Class::Flush,
            TurnClass::AwaitedMemory | TurnClass::Memory => Class::Suspend,
        }
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        self.uploads.change(|state, _| state.turns[self.class as usize].end(self.ticket));
    }
}

/// One root disk's part of the budget, which it gives back when it is dropped.
pub(crate) struct DiskAccount {
    uploads: Uploads,
    id: DiskId,
    asked: Arc<Notify>,
}

impl DiskAccount {
    /// Counts a write of so many `pages`, on top of the `held` ones, if it need not wait.
    pub fn try_admit(&self, held: usize, pages: usize) -> bool {
        let is_first = self.uploads.0.line.try_lock().is_ok();
        self.admit_if(held, pages, |room| {
            room == Room::Reserved || room == Room::Shared && is_first
        })
        .is_ok()
    }

    /// Waits until there is room for such a write, and counts it. Disks take turns. One that is too
    /// full by itself stands aside, since no other disk's upload would help it.
    pub async fn admit(&self, held: impl Fn() -> usize, pages: usize) {
        let Shared { env, line, has_more_room, .. } = &*self.uploads.0;
        let mut place = None;
        loop {
            let has_more_room = has_more_room.notified();
            let is_first = place.is_some();
            let fits = |room| room == Room::Reserved || room == Room::Shared && is_first;
            match self.admit_if(held(), pages, fits) {
                Ok(()) => return,
                Err(Room::NoneOnDisk) => place = None,
                Err(_) if is_first => {}
                Err(_) => {
                    place = Some(line.lock().await);
                    continue;
                }
            }
            let _ = env.timeout(REVIEW_INTERVAL, has_more_room).await;
        }
    }

    fn admit_if(&self, held: usize, pages: usize, fits: impl Fn(Room) -> bool) -> Result<(), Room> {
        self.uploads.change(|state, conditions| {
            let room = state.budget.room_for(self.id, pages, conditions);
            fits(room).then_some(()).ok_or(room)?;
            state.budget.note_written(self.id, held + pages, &self.asked);
            Ok(())
        })
    }

    /// Notes how many pages the disk holds after a write.
    pub fn note_written(&self, held: usize) {
        self.uploads.change(|state, _| state.budget.note_written(self.id, held, &self.asked));
    }

    /// Notes how many it holds after an upload.
    pub fn note_uploaded(&self, held: usize) {
        self.uploads.change(|state, _| state.budget.note_uploaded(self.id, held));
        self.uploads.0.has_more_room.notify_waiters();
    }

    /// Whether the disk is to upload some of what it holds, to make room.
    pub fn is_asked(&self) -> bool {
        self.uploads.0.state.lock().budget.is_asked(self.id)
    }

    /// Completes when [`DiskAccount::is_asked`] may have become true. Only one task may wait for this.
    pub async fn asked(&self) {
        self.asked.notified().await;
    }

    /// Completes once it is true.
    pub async fn until_asked(&self) {
        while !self.is_asked() {
            self.asked().await;
        }
    }

    /// Runs a `sync` that is waited for, during which the disk may hold the host's whole budget. A disk
    /// has one such wait at a time.
    pub async fn await_sync<T>(&self, sync: impl Future<Output = T>) -> T {
        struct Awaited<'a>(&'a DiskAccount);
        impl Drop for Awaited<'_> {
            fn drop(&mut self) {
                self.0.uploads.0.state.lock().budget.awaited.remove(&self.0.id);
            }
        }
        self.uploads.0.state.lock().budget.awaited.insert(self.id);
        let _awaited = Awaited(self);
        sync.await
    }
}

impl Drop for DiskAccount {
    fn drop(&mut self) {
        self.note_uploaded(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    pub const FULL: LinkState = LinkState {
        is_narrow: true,
        is_queueing: true,
        is_full: true,
        is_silent: false,
        idle_latency: Duration::ZERO,
    };

    pub(super) fn at(second: u64, link: LinkState) -> Conditions {
        let now = Instant::default() + Duration::from_secs(second);
        Conditions { now, link }
    }
}
