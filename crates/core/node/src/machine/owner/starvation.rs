//! Whether a guest that seems hung to a reboot has only been kept from the computer's cores.
//!
//! Such a reboot is refused, and the guest's sync goes on. What the guest has had is counted over all
//! the attempts, so that one which really is hung is rebooted in the end. A sync that ends shows that
//! the guest is not, so one that nobody waits for any more is still watched.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use roost_driver::CoreTime;
use roost_types::{Env, Instant, Task};

use super::sync_progress::Sample;
use crate::tuning::machine::{MAX_STARVED_SYNC, MIN_SYNCED_PAGES_PER_S, STARVED_SYNC_CPU_TIME};

/// The attempts at a reboot since the guest started, or last synced.
#[derive(Default)]
pub(super) struct Starvation {
    first: Option<(Sample, CoreTime)>,
    last_attempt: Instant,
    /// The task that waits for a sync which was given up, and whether that sync has ended.
    abandoned_sync: Option<(Task, Arc<AtomicBool>)>,
}

impl Starvation {
    /// Notes that an attempt begins. Those of long ago are forgotten.
    pub fn begin(&mut self, now: Sample, had: CoreTime) {
        self.first.take_if(|_| now.at - self.last_attempt > MAX_STARVED_SYNC);
        self.first.get_or_insert((now, had));
        self.last_attempt = now.at;
    }

    /// Goes on waiting for a `sync` that has been given up.
    pub fn watch(&mut self, env: &Env, sync: impl Future + Send + 'static) {
        let has_ended = Arc::new(AtomicBool::new(false));
        let (timer, flag) = (env.clone(), has_ended.clone());
        let task = env.spawn_owned(async move {
            flag.store(timer.timeout(MAX_STARVED_SYNC, sync).await.is_ok(), SeqCst);
        });
        self.abandoned_sync = Some((task, has_ended));
    }

    /// Stops that wait, and says whether the sync had ended.
    pub fn stop_watching(&mut self) -> bool {
        self.abandoned_sync.take().is_some_and(|(_, has_ended)| has_ended.load(SeqCst))
    }

    /// Whether the guest has mostly waited for a core, and has run too little to show that it is
    /// hung. Each page that it has written earns it more time.
    pub fn excuses(&self, now: Sample, had: CoreTime) -> bool {
        let Some((first, had_first)) = self.first else { return false };
        let (elapsed, pages) = (now.at - first.at, now.written_pages - first.written_pages);
        let due = STARVED_SYNC_CPU_TIME + Duration::from_secs(pages) / MIN_SYNCED_PAGES_PER_S;
        elapsed < MAX_STARVED_SYNC
            && had.used.saturating_sub(had_first.used) < due
            && had.awaited.saturating_sub(had_first.awaited) > elapsed / 2
    }
}
