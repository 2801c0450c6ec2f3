//! How far a root disk may be behind the files of a guest that caches its writes.
//!
//! A guest that is free to write puts each file on its disk within [`WRITE_BACK_LAG`]. One whose writes
//! are held back keeps a *backlog* in its cache, which a crash loses too. Only a sync shows how much of
//! that has gone. The backlog is over once nothing has been held back for the same time.
//!
//! The times here are those by which a free guest would have written a file, so that they compare with
//! the times of the disk's own writes. The file itself may be older by that lag.

use parking_lot::Mutex;
use roost_types::{Env, Instant};
use tokio::sync::Notify;

use crate::tuning::machine::{SYNC_BACKLOG_AFTER, WRITE_BACK_LAG};

pub struct GuestCache {
    env: Env,
    state: Mutex<State>,
    has_changed: Notify,
}

#[derive(Default)]
struct State {
    /// Whether the disk's guest has a cache at all.
    exists: bool,
    /// How many writes are being held back.
    holds: usize,
    backlog: Option<Backlog>,
    /// Whether a sync is due whatever the backlog is.
    is_sync_wanted: bool,
}

#[derive(Clone, Copy)]
struct Backlog {
    /// The disk has every file that was due before this.
    since: Instant,
    held_at: Instant,
}

impl State {
    fn backlog(&mut self, now: Instant) -> Option<&mut Backlog> {
        self.backlog.take_if(|it| self.holds == 0 && now - it.held_at >= WRITE_BACK_LAG);
        self.backlog.as_mut()
    }

    fn note_held(&mut self, now: Instant) {
        let since = self.backlog(now).map_or(now, |it| it.since);
        self.backlog = Some(Backlog { since, held_at: now });
    }
}

impl GuestCache {
    pub(super) fn new(env: Env) -> Self {
        Self { env, state: Mutex::default(), has_changed: Notify::new() }
    }

    /// Notes that the disk's guest caches its writes.
    pub fn note_exists(&self) {
        self.state.lock().exists = true;
    }

    pub(super) fn exists(&self) -> bool {
        self.state.lock().exists
    }

    /// Notes that a write is held back, until the guard is dropped.
    pub(super) fn hold(&self) -> impl Drop + use<'_> {
        struct Guard<'a>(&'a GuestCache);
        impl Drop for Guard<'_> {
            fn drop(&mut self) {
                let mut state = self.0.state.lock();
                state.note_held(self.0.env.now());
                state.holds -= 1;
                self.0.has_changed.notify_one();
            }
        }
        let mut state = self.state.lock();
        state.note_held(self.env.now());
        state.holds += 1;
        Guard(self)
    }

    /// When the oldest file of the backlog was due on the disk, if there is a backlog.
    pub(super) fn backlog_since(&self, now: Instant) -> Option<Instant> {
        self.state.lock().backlog(now).map(|it| it.since)
    }

    /// Makes a sync due.
    pub fn want_sync(&self) {
        self.state.lock().is_sync_wanted = true;
        self.has_changed.notify_one();
    }

    /// Completes once a sync is wanted, or writes have been held back for so long that only one can end the
    /// backlog in time.
    pub async fn sync_due(&self) {
        let is_long = |it: &mut Backlog| it.held_at >= it.since + SYNC_BACKLOG_AFTER;
        let is_due = || {
            let mut state = self.state.lock();
            std::mem::take(&mut state.is_sync_wanted)
                || state.backlog(self.env.now()).is_some_and(is_long)
        };
        while !is_due() {
            self.has_changed.notified().await;
        }
    }

    /// Notes the end of a sync that `began` then.
    pub fn note_synced(&self, began: Instant) {
        let now = self.env.now();
        if let Some(backlog) = self.state.lock().backlog(now) {
            backlog.since = backlog.since.max(now.min(began + WRITE_BACK_LAG));
        }
    }
}
