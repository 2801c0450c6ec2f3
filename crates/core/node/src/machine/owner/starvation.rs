//! Whether a guest that seems hung to a reboot has only been kept from the computer's cores.
//!
//! Such a reboot is refused, and the guest's sync goes on. What the guest has had is counted over all
//! the attempts, so that one which really is hung is rebooted in the end. There is no I/O here.

use std::time::Duration;

use roost_driver::CoreTime;
use roost_types::Instant;

use super::sync_progress::Sample;
use crate::tuning::machine::{MAX_STARVED_SYNC, MIN_SYNCED_PAGES_PER_S, STARVED_SYNC_CPU_TIME};

/// The attempts at a reboot since the guest started, or last synced.
#[derive(Default)]
pub(super) struct Starvation {
    first: Option<(Sample, CoreTime)>,
    last_attempt: Instant,
}

impl Starvation {
    /// Notes that an attempt begins. Those of long ago are forgotten.
    pub fn begin(&mut self, now: Sample, had: CoreTime) {
        self.first.take_if(|_| now.at - self.last_attempt > MAX_STARVED_SYNC);
        self.first.get_or_insert((now, had));
        self.last_attempt = now.at;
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
