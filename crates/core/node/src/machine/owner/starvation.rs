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

use super::sync_progress::{Sample, SyncProgress};
use crate::tuning::machine::{
    MAX_STARVED_SYNC, MIN_SYNCED_PAGES_PER_S, REBOOT_SYNC_HUNG_AFTER, STARVED_SYNC_CPU_TIME,
    SYNC_STALLED_AFTER,
};

/// The attempts to end a guest since it started or last synced, or else the attempts to resume it.
#[derive(Default)]
pub(super) struct Starvation {
    /// When their minute began. Progress puts that off.
    first_attempt: Option<Instant>,
    /// When the first of the syncs began.
    first_sync: Option<Instant>,
    /// The first reading of the guest's process.
    first: Option<(Sample, CoreTime)>,
    /// When it was last seen to be starved. Once it has a core again it has much to catch up on, so
    /// it gets the usual time from then.
    starved_at: Option<Instant>,
    last_attempt: Instant,
    /// Whether a sync has been given up. The attempts are then one, however far apart.
    has_given_up: bool,
    /// How many pages have counted as the progress of those syncs.
    counted_pages: u64,
    /// How many have counted between the attempts. They take nothing from a call that waits.
    caught_up_pages: u64,
    /// How many more of the volume's pages may count.
    volume_pages_left: Option<u64>,
    /// What is left of the volume's minute, once an attempt has been refused for a trickle.
    volume_time_left: Option<Duration>,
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

    /// Notes that an attempt begins with a sync, and has its `progress` carry on from the last one's.
    pub fn begin_sync(&mut self, now: Sample, progress: &mut SyncProgress) {
        self.begin(now.at);
        self.first_sync.get_or_insert(now.at);
        if let Some((time, last)) = self.volume_time_left.zip(self.last_look) {
            // The time between two attempts is not held against the guest.
            let pages = now.volume_pages.saturating_sub(last.volume_pages);
            let earned = Duration::from_secs(pages) / MIN_SYNCED_PAGES_PER_S;
            progress.carry_volume_time_on(time + earned.saturating_sub(now.at - last.at));
        }
        self.catch_up(now, progress.pages_left());
        progress.carry_on_after(self.counted_pages, self.volume_pages_left);
    }

    /// Notes a look at a sync. The bucket last took part of its volume when it was `uploaded_at`.
    pub fn note_look(&mut self, now: Sample, progress: &SyncProgress, uploaded_at: Instant) {
        let (pages, time) = progress.last_step();
        self.note_progress(now, pages, time);
        self.volume_pages_left = Some(progress.volume_pages_left());
        self.volume_time_left = self.volume_time_left.map(|_| progress.volume_time_left());
        if progress.volume_pages_left() > 0 {
            self.restart_minute(uploaded_at);
        }
    }

    /// Leaves the next attempt so much `time` of the volume's minute, or else a new one.
    pub fn leave_volume_time(&mut self, time: Option<Duration>) {
        self.volume_time_left = time;
    }

    /// Has the minute begin no earlier than `at`.
    pub fn restart_minute(&mut self, at: Instant) {
        self.first_attempt = self.first_attempt.max(Some(at));
    }

    /// Whether the syncs have lasted a minute, whatever they have moved.
    pub fn has_lasted_a_minute(&self, now: Instant) -> bool {
        self.first_sync.is_some_and(|first| now - first >= MAX_STARVED_SYNC)
    }

    /// Notes what the guest has had so far.
    pub fn note(&mut self, now: Sample, had: CoreTime) {
        self.first.get_or_insert((now, had));
    }

    /// Notes that a sync has moved so many `pages`, which puts the end of the attempts off by `time`.
    fn note_progress(&mut self, now: Sample, pages: u64, time: Duration) {
        (self.counted_pages, self.last_look) = (self.counted_pages + pages, Some(now));
        self.first_attempt = self.first_attempt.map(|first| now.at.min(first + time));
    }

    /// Does the same for what has moved while no call was waiting, up to `max_pages` in all.
    fn catch_up(&mut self, now: Sample, max_pages: u64) {
        let Some(last) = self.last_look else { return };
        let written = now.written_pages.saturating_sub(last.written_pages);
        let pages = written.min(max_pages.saturating_sub(self.caught_up_pages));
        self.caught_up_pages += pages;
        // The bucket may have set the pace. Small packs are only those of a program that logs.
        let packs = now.packs_uploaded.saturating_sub(last.packs_uploaded);
        let paced = SYNC_STALLED_AFTER * packs.min(pages / PAGES_PER_MIB) as u32;
        self.note_progress(now, 0, paced.max(Duration::from_secs(pages) / MIN_SYNCED_PAGES_PER_S));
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
    /// hung. Each page that it has written earns it more time, up to `max_pages`. The clock sets no
    /// bound, since a hung guest that waits for a core gets that time in the end.
    pub fn excuses(&mut self, now: Sample, had: CoreTime, max_pages: u64) -> bool {
        let Some((first, had_first)) = self.first else { return false };
        let (elapsed, pages) = (now.at - first.at, now.written_pages - first.written_pages);
        let earned = Duration::from_secs(pages.min(max_pages)) / MIN_SYNCED_PAGES_PER_S;
        let used = had.used.saturating_sub(had_first.used);
        let awaited = had.awaited.saturating_sub(had_first.awaited);
        let is_owed_time = used < STARVED_SYNC_CPU_TIME + earned;
        if is_owed_time && awaited > elapsed / 2 && elapsed >= REBOOT_SYNC_HUNG_AFTER {
            self.starved_at = Some(now.at);
        }
        is_owed_time && (awaited > elapsed / 2 || had.is_runnable && used < elapsed / 2)
            || self.starved_at.is_some_and(|at| now.at - at < REBOOT_SYNC_HUNG_AFTER)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn sample(at_s: u32, written_pages: u64) -> Sample {
        Sample { at: Instant::default() + at_s * SECOND, written_pages, ..Sample::default() }
    }

    #[test]
    fn what_is_written_between_two_attempts_leaves_the_second_its_pages() {
        let mut starvation = Starvation::default();
        starvation.note_progress(sample(0, 10), 10, Duration::ZERO);
        starvation.catch_up(sample(0, 5000), 1000);
        assert_eq!(starvation.counted_pages, 10);
    }

    #[test]
    fn what_is_written_between_attempts_earns_time_only_up_to_one_bound_for_them_all() {
        let pages = 30 * u64::from(MIN_SYNCED_PAGES_PER_S);
        let mut starvation = Starvation::default();
        starvation.begin(sample(0, 0).at);
        starvation.note_progress(sample(0, 0), 0, Duration::ZERO);
        starvation.catch_up(sample(40, pages), pages);
        starvation.catch_up(sample(80, 2 * pages), pages);
        assert_eq!(
            [89, 90].map(|at_s| starvation.has_time_left(sample(at_s, 0).at)),
            [true, false]
        );
    }

    #[test]
    fn a_wait_for_a_core_that_has_yet_to_end_excuses_a_guest() {
        let mut starvation = Starvation::default();
        starvation.note(sample(0, 0), CoreTime::default());
        let had = |is_runnable| CoreTime { is_runnable, ..CoreTime::default() };
        assert_eq!(
            [true, false].map(|it| starvation.excuses(sample(5, 0), had(it), 0)),
            [true, false]
        );
    }

    #[test]
    fn a_starved_guest_cannot_earn_time_for_ever_by_writing() {
        let pages = 10 * u64::from(MIN_SYNCED_PAGES_PER_S);
        let mut starvation = Starvation::default();
        starvation.note(sample(0, 0), CoreTime::default());
        let had =
            |used_s| CoreTime { used: used_s * SECOND, awaited: 900 * SECOND, is_runnable: true };
        let excuses =
            |(at_s, used_s)| starvation.excuses(sample(at_s, 100 * pages), had(used_s), pages);
        assert_eq!([(1000, 10), (1005, 11)].map(excuses), [true, false]);
    }

    #[test]
    fn a_guest_that_gets_a_core_again_has_as_long_as_any_other() {
        let mut starvation = Starvation::default();
        starvation.note(sample(0, 0), CoreTime::default());
        let excuses = |at_s: u32| {
            let had =
                CoreTime { used: (at_s - 80) * SECOND, awaited: 80 * SECOND, is_runnable: true };
            starvation.excuses(sample(at_s, 0), had, 0)
        };
        assert_eq!([80, 84, 85].map(excuses), [true, true, false]);
    }
}
