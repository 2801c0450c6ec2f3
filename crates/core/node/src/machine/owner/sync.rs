//! Having a guest write its caches to its disks, before it is saved or ended.
//!
//! Saved memory is no place for a file: a reboot, a write to the volume and a fork of a machine
//! with a volume all drop that memory. So a call waits for the sync while data is moving, even past
//! its deadline, and is otherwise refused. A sync that outlasts its call goes on in the guest, which
//! leaves less for the next.

use roost_driver::GuestError;
use roost_types::Instant;

use super::Owner;
use super::capture::{Save, Uncaptured, abandoned};
use super::sync_progress::SyncProgress;
use crate::machine::phase::{Phase, SaveFor, SaveStep};
use crate::tuning::machine::{
    DEPART_UNSYNCED_AFTER, IDLE_PAUSE_TIMEOUT, MAX_SYNCED_CALLS, MOVE_UNSYNCED_AFTER,
    SYNC_CHECK_INTERVAL, SYNC_STALLED_AFTER,
};

/// How the wait for a sync has ended.
pub(super) enum Waited<T> {
    Done(T),
    /// The call's time is up, and no data is moving.
    Stalled,
    GivenUp,
}

impl Owner<'_> {
    /// Waits until the guest has synced. It runs on meanwhile, and the gate is left as it is.
    pub(super) async fn sync(&self, save: &mut Save, step: SaveStep) -> Result<(), Uncaptured> {
        let (env, purpose, by, began) = (&self.env, save.purpose, save.by, self.env.now());
        // A guest that writes faster than the link is never quiet, since it is always held back.
        let is_hung =
            |it: &SyncProgress, after| it.quiet_for(env.now()) >= after || it.has_overrun();
        let gives_up = |progress: &SyncProgress| match purpose {
            SaveFor::Suspend | SaveFor::Pause | SaveFor::Snapshot | SaveFor::Flush => false,
            SaveFor::SleepAgain { .. } => false,
            SaveFor::Idleness => env.now() + SYNC_CHECK_INTERVAL > by,
            SaveFor::Move => is_hung(progress, MOVE_UNSYNCED_AFTER),
            SaveFor::Departure => is_hung(progress, DEPART_UNSYNCED_AFTER),
        };
        let syncing = async {
            save.gate.guest.flush_caches().await?;
            // The other saves have a capture, which waits for the volume.
            if purpose == SaveFor::Flush {
                self.spaces.settle_volume().await.map_err(GuestError::unavailable)?;
            }
            Ok(())
        };
        let waiting = self.await_sync(syncing, &mut save.by, gives_up);
        match self.step(Phase::Saving(purpose, step), waiting).await.map_err(abandoned)? {
            Waited::Done(done) => {
                done.map_err(|error| self.uncaptured(error))?;
                self.recovery().note_synced(began);
            }
            Waited::GivenUp if purpose != SaveFor::Idleness => save.is_hung = true,
            Waited::GivenUp | Waited::Stalled if self.spaces.holds_writes_back() => {
                let why = "its guest's writes are waiting for the bucket";
                return Err(abandoned(self.not_saved(why)));
            }
            Waited::GivenUp | Waited::Stalled => return Err(abandoned(self.too_busy())),
        }
        if save.by > by {
            self.context.status.progress.note_moved(env.now());
            save.by = by.max(env.now() + IDLE_PAUSE_TIMEOUT);
        }
        save.sync_began = began;
        Ok(())
    }

    /// A sync for a save, unless one was made for an earlier attempt at the same `call`. A guest
    /// that never stops writing could otherwise make every attempt miss its deadline.
    pub(super) async fn sync_for_call(
        &mut self,
        save: &mut Save,
        call: Option<u64>,
    ) -> Result<(), Uncaptured> {
        if let Some(&(_, began)) = self.synced_calls.iter().find(|(it, _)| Some(*it) == call) {
            save.sync_began = began;
            return Ok(());
        }
        let by = save.by;
        self.sync(save, SaveStep::Syncing).await?;
        if let Some(call) = call.filter(|_| save.by > by) {
            self.synced_calls.truncate(MAX_SYNCED_CALLS - 1);
            self.synced_calls.push_front((call, save.sync_began));
        }
        Ok(())
    }

    /// Waits for a `sync` that is due `by` then, which each of its steps puts off.
    pub(super) async fn await_sync<T>(
        &self,
        sync: impl Future<Output = T>,
        by: &mut Instant,
        gives_up: impl Fn(&SyncProgress) -> bool,
    ) -> Waited<T> {
        let (env, uploads) = (&self.env, &self.context.status.progress);
        let mut progress = SyncProgress::new(&self.spaces, uploads, env.now());
        let mut sync = std::pin::pin!(self.spaces.disk.account.await_sync(sync));
        loop {
            if let Ok(done) = env.timeout(SYNC_CHECK_INTERVAL, &mut sync).await {
                return Waited::Done(done);
            }
            let now = env.now();
            if progress.has_stepped(now) {
                uploads.note_moved(now);
                *by = (*by).max(now + SYNC_STALLED_AFTER);
            }
            if gives_up(&progress) {
                return Waited::GivenUp;
            }
            if now + SYNC_CHECK_INTERVAL > *by {
                return Waited::Stalled;
            }
        }
    }
}
