//! Having a guest write its caches to its disks, before it is saved or ended.
//!
//! Saved memory is no place for a file: a reboot, a write to the volume and a fork of a machine
//! with a volume all drop that memory. So a call waits for the sync while data is moving, even past
//! its deadline, and is otherwise refused. A sync that outlasts its call goes on in the guest, which
//! leaves less for the next.

use std::sync::Arc;
use std::time::Duration;

use roost_types::{Instant, Task};

use super::Owner;
use super::capture::Uncaptured;
use super::sync_progress::SyncProgress;
use crate::calls::Priority;
use crate::machine::gate::RequestGate;
use crate::tuning::machine::{
    DEPART_UNSYNCED_AFTER, IDLE_PAUSE_TIMEOUT, MAX_SYNCED_CALLS, MOVE_UNSYNCED_AFTER,
    SYNC_CHECK_INTERVAL, SYNC_STALLED_AFTER,
};

/// The kind of save that a sync is for, which decides how long it is waited for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum SyncFor {
    /// A suspend, a checkpoint, a fork or a flush.
    Save,
    /// A suspend that also removes the machine's timeout.
    Pause,
    /// An idle sleep, which gives way to any message and is tried again later.
    Idleness,
    /// A move. It takes a guest that does not sync as it is, with the cache in its memory, and the
    /// next host keeps that guest running.
    Move,
    /// A suspend by a host that is exiting or resigning. It does the same, since the host would
    /// otherwise be killed, and that memory with it.
    Departure,
}

/// How the wait for a sync has ended.
pub(super) enum Waited<T> {
    Done(T),
    /// The call's time is up, and no data is moving.
    Stalled,
    GivenUp,
}

/// A sync that is over. Keep it until the guest has been captured.
pub(super) struct Synced {
    pub purpose: SyncFor,
    /// The disks have every write that was made before this, unless the guest `is_hung`.
    pub began: Instant,
    /// Whether the sync was given up, so that some files may be in the guest's memory alone.
    pub is_hung: bool,
    /// When the guest must have paused. A long sync puts that off.
    pub by: Instant,
    /// See [`MachineStatus::request_waits`](crate::machine::status::MachineStatus::request_waits).
    request_wait: Option<Arc<()>>,
}

impl Synced {
    fn new(purpose: SyncFor, began: Instant, by: Instant) -> Self {
        Self { purpose, began, is_hung: false, by, request_wait: None }
    }

    /// Gives the guest so much longer to pause, after a wait for its requests.
    pub fn put_off(&mut self, delay: Duration, request_wait: Arc<()>) {
        (self.by, self.request_wait) = (self.by + delay, Some(request_wait));
    }

    /// Takes on a `later` sync for the same save.
    pub fn replace_with(&mut self, later: Self) {
        *self = Self { request_wait: self.request_wait.take(), ..later };
    }
}

impl Owner<'_> {
    /// Waits until the guest has synced. It runs on meanwhile, and the gate is left as it is.
    pub(super) async fn sync(
        &self,
        gate: &RequestGate,
        purpose: SyncFor,
        by: Instant,
    ) -> Result<Synced, Uncaptured> {
        let env = &self.context.machines.env;
        let mut synced = Synced::new(purpose, env.now(), by);
        let gives_up = |quiet_for| match purpose {
            SyncFor::Save | SyncFor::Pause => false,
            SyncFor::Idleness => {
                !self.context.mailbox.is_empty() || env.now() + SYNC_CHECK_INTERVAL > by
            }
            SyncFor::Move => quiet_for >= MOVE_UNSYNCED_AFTER,
            SyncFor::Departure => quiet_for >= DEPART_UNSYNCED_AFTER,
        };
        let waiting = self.await_sync(gate.guest.flush_caches(), &mut synced.by, gives_up);
        let waited = self.unless_preempted(Priority::Ordinary, waiting).await;
        match waited.map_err(Uncaptured::Refused)? {
            Waited::Done(done) => {
                done.map_err(|error| self.uncaptured(error))?;
                self.spaces.disk.cache.note_synced(synced.began);
            }
            Waited::GivenUp if purpose != SyncFor::Idleness => synced.is_hung = true,
            Waited::GivenUp | Waited::Stalled => {
                metrics::counter!("roost_captures_abandoned_total").increment(1);
                return Err(Uncaptured::Refused(match self.spaces.holds_writes_back() {
                    true => self.not_saved("its guest's writes are waiting for the bucket"),
                    false => self.too_busy(),
                }));
            }
        }
        if synced.by > by {
            self.context.status.progress.note_moved(env.now());
            synced.by = by.max(env.now() + IDLE_PAUSE_TIMEOUT);
        }
        Ok(synced)
    }

    /// A sync for a save, unless one was made for an earlier attempt at the same `call`. A guest
    /// that never stops writing could otherwise make every attempt miss its deadline.
    pub(super) async fn sync_for_call(
        &mut self,
        gate: &RequestGate,
        call: Option<u64>,
        by: Instant,
    ) -> Result<Synced, Uncaptured> {
        let purpose = SyncFor::Save;
        if let Some(&(_, began)) = self.synced_calls.iter().find(|(it, _)| Some(*it) == call) {
            return Ok(Synced::new(purpose, began, by));
        }
        let synced = self.sync(gate, purpose, by).await?;
        if let Some(call) = call.filter(|_| synced.by > by) {
            self.synced_calls.truncate(MAX_SYNCED_CALLS - 1);
            self.synced_calls.push_front((call, synced.began));
        }
        Ok(synced)
    }

    /// Has a guest that has a cache sync whenever its writes have long been held back, until the task is
    /// dropped. Nothing else shows which of its files have reached the root disk.
    pub(super) fn sync_backlogs(&self, gate: &RequestGate) -> Option<Task> {
        let guest = gate.guest.has_caches().then(|| gate.guest.clone())?;
        let (env, disk) = (self.context.machines.env.clone(), self.spaces.disk.clone());
        disk.cache.note_exists();
        Some(self.context.machines.env.spawn_owned(async move {
            loop {
                disk.cache.sync_due().await;
                let began = env.now();
                let Ok(()) = guest.flush_caches().await else { return };
                disk.cache.note_synced(began);
            }
        }))
    }

    /// Waits for a `sync` that is due `by` then, which each of its steps puts off. `gives_up` is told
    /// for how long the guest has been free to write, and has made no step.
    pub(super) async fn await_sync<T>(
        &self,
        sync: impl Future<Output = T>,
        by: &mut Instant,
        gives_up: impl Fn(Duration) -> bool,
    ) -> Waited<T> {
        let (env, uploads) = (&self.context.machines.env, &self.context.status.progress);
        let mut progress = SyncProgress::new(&self.spaces, uploads, env.now());
        let mut sync = std::pin::pin!(self.while_flushing(sync));
        loop {
            if let Ok(done) = env.timeout(SYNC_CHECK_INTERVAL, &mut sync).await {
                return Waited::Done(done);
            }
            let now = env.now();
            if progress.has_stepped(now) {
                uploads.note_moved(now);
                *by = (*by).max(now + SYNC_STALLED_AFTER);
            }
            if gives_up(progress.quiet_for(now)) {
                return Waited::GivenUp;
            }
            if now + SYNC_CHECK_INTERVAL > *by {
                return Waited::Stalled;
            }
        }
    }
}
