//! The syncs that a running guest makes by the clock. A host cannot see a guest's cache, so only the end
//! of a sync shows which of its files have reached the root disk.

use std::sync::Arc;

use parking_lot::Mutex;
use roost_driver::Guest;
use roost_types::{Env, Instant, Task};
use tokio::sync::Notify;

use crate::machine::recovery_point::RecoveryPoint;
use crate::tuning::machine::{FLUSH_PAUSE_TIMEOUT, MAX_TICK_INTERVAL};

/// Has a guest sync whenever its last sync is old, until this is dropped.
pub(super) struct PeriodicSync {
    shared: Arc<Shared>,
    _task: Task,
}

struct Shared {
    env: Env,
    recovery: Arc<RecoveryPoint>,
    /// When the sync that is under way began.
    under_way: Mutex<Option<Instant>>,
    is_wanted: Notify,
    has_ended: Notify,
}

impl PeriodicSync {
    /// Starts that, if the guest has a cache.
    pub fn start(env: &Env, guest: &Arc<dyn Guest>, recovery: &Arc<RecoveryPoint>) -> Option<Self> {
        let guest = guest.has_caches().then(|| guest.clone())?;
        let (under_way, is_wanted, has_ended) = Default::default();
        let (env, recovery) = (env.clone(), recovery.clone());
        let shared = Arc::new(Shared { env, recovery, under_way, is_wanted, has_ended });
        let task = shared.env.spawn_owned(shared.clone().keep_syncing(guest));
        Some(Self { shared, _task: task })
    }

    /// Whether a flush has no sync to wait for: the guest has just made one, or is slow at one.
    pub fn is_settled(&self) -> bool {
        let (now, [synced_at, under_way]) = (self.shared.env.now(), self.stamp());
        synced_at.is_some_and(|at| now < at + MAX_TICK_INTERVAL)
            || under_way.is_some_and(|began| now >= began + FLUSH_PAUSE_TIMEOUT)
    }

    /// Has the guest sync now, and waits for that only for as long as a flush waits for a pause.
    pub async fn settle(&self) {
        let Shared { env, under_way, is_wanted, has_ended, .. } = &*self.shared;
        let (has_ended, began) = (has_ended.notified(), *under_way.lock());
        if began.is_none() {
            is_wanted.notify_one();
        }
        let _ = env.timeout_at(began.unwrap_or(env.now()) + FLUSH_PAUSE_TIMEOUT, has_ended).await;
    }

    /// When the last finished sync began, and the one that is under way.
    pub fn stamp(&self) -> [Option<Instant>; 2] {
        [self.shared.recovery.synced_at(), *self.shared.under_way.lock()]
    }
}

impl Shared {
    async fn keep_syncing(self: Arc<Self>, guest: Arc<dyn Guest>) {
        let Self { env, recovery, .. } = &*self;
        loop {
            tokio::select! {
                biased;
                () = self.is_wanted.notified() => {}
                () = recovery.sync_due() => {}
            }
            let began = env.now();
            *self.under_way.lock() = Some(began);
            let Ok(()) = guest.flush_root_cache().await else { return };
            recovery.note_synced(began);
            *self.under_way.lock() = None;
            self.has_ended.notify_waiters();
        }
    }
}
