//! Whether a guest that seems hung has only been kept from the computer's cores.
//!
//! A reboot, a restore or a delete is then refused, and the guest's sync goes on. What the guest
//! has had is counted over all the attempts, so that one which really is hung cannot hold out. A
//! sync that ends shows that the guest is not, so one that nobody waits for any more is still
//! watched.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use roost_driver::CoreTime;
use roost_types::{Env, Instant, PAGES_PER_MIB, Task};

use super::sync_progress::Sample;
use crate::tuning::machine::{
    MAX_STARVED_SYNC, MIN_SYNCED_PAGES_PER_S, STARVED_SYNC_CPU_TIME, SYNC_STALLED_AFTER,
};

/// The attempts to end a guest since it started or last synced, or else the attempts to resume it.
#[derive(Default)]
pub(super) struct Starvation {
    first_attempt: Option<Instant>,
    /// The first reading of the guest's process.
    first: Option<(Sample, CoreTime)>,
    last_attempt: Instant,
    /// Whether a sync has been given up. The attempts are then one, however far apart.
    has_given_up: bool,
    /// How many pages have counted as the progress of those syncs.
    counted_pages: u64,
    /// How many have counted between the attempts. They take nothing from a call that waits.
    caught_up_pages: u64,
    /// The last look that any of the attempts had at its sync.
    last_look: Option<Sample>,
    /// The task that waits for a sync which was given up, and whether that sync has ended.
    abandoned_sync: Option<(Task, Arc<AtomicBool>)>,
}

impl Starvation {
    /// Notes that an attempt begins. Attempts of long ago to resume the guest are forgotten.
    pub fn begin(&mut self, now: Instant) {
        if !self.has_given_up && now - self.last_attempt > MAX_STARVED_SYNC {
            (self.first_attempt, self.first) = (None, None);
        }
        self.first_attempt.get_or_insert(now);
        self.last_attempt = now;
    }

    /// Notes that an attempt begins, with a new process for the guest.
    pub fn begin_with_new_process(&mut self, now: Instant) {
        self.begin(now);
        self.first = None;
    }

    /// Notes what the guest has had so far.
    pub fn note(&mut self, now: Sample, had: CoreTime) {
        self.first.get_or_insert((now, had));
    }

    /// Notes that a sync has moved so many `pages`, which puts the end of the attempts off by `time`.
    pub fn note_progress(&mut self, now: Sample, pages: u64, time: Duration) {
        (self.counted_pages, self.last_look) = (self.counted_pages + pages, Some(now));
        self.first_attempt = self.first_attempt.map(|first| now.at.min(first + time));
    }

    /// Does the same for what has moved while no call was waiting, up to `max_pages` in all.
    pub fn catch_up(&mut self, now: Sample, max_pages: u64) {
        let Some(last) = self.last_look else { return };
        let written = now.written_pages.saturating_sub(last.written_pages);
        let pages = written.min(max_pages.saturating_sub(self.caught_up_pages));
        self.caught_up_pages += pages;
        // The bucket may have set the pace. Small packs are only those of a program that logs.
        let packs = now.packs_uploaded.saturating_sub(last.packs_uploaded);
        let paced = SYNC_STALLED_AFTER * packs.min(pages / PAGES_PER_MIB) as u32;
        self.note_progress(now, 0, paced.max(Duration::from_secs(pages) / MIN_SYNCED_PAGES_PER_S));
    }

    pub fn counted_pages(&self) -> u64 {
        self.counted_pages
    }

    /// Whether the attempts may still be refused for what is not the guest's fault.
    pub fn has_time_left(&self, now: Instant) -> bool {
        self.first_attempt.is_some_and(|first| now - first < MAX_STARVED_SYNC)
    }

    /// Goes on waiting for a `sync` that has been given up.
    pub fn watch(&mut self, env: &Env, sync: impl Future + Send + 'static) {
        let has_ended = Arc::new(AtomicBool::new(false));
        let flag = has_ended.clone();
        let task = env.spawn_owned(async move {
            sync.await;
            flag.store(true, SeqCst);
        });
        (self.abandoned_sync, self.has_given_up) = (Some((task, has_ended)), true);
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
        self.has_time_left(now.at)
            && had.used.saturating_sub(had_first.used) < due
            && had.awaited.saturating_sub(had_first.awaited) > elapsed / 2
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_is_written_between_two_attempts_leaves_the_second_its_pages() {
        let sample = |written_pages| Sample {
            at: Instant::default(),
            written_pages,
            packs_uploaded: 0,
            fetches: 0,
            are_writes_held: false,
            is_reading: false,
        };
        let mut starvation = Starvation::default();
        starvation.note_progress(sample(10), 10, Duration::ZERO);
        starvation.catch_up(sample(5000), 1000);
        assert_eq!(starvation.counted_pages(), 10);
    }
}
