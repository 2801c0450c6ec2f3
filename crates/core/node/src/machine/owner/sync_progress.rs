//! Whether a guest's sync is worth waiting for. There is no I/O here.

use std::time::Duration;

use roost_types::Instant;

use crate::tuning::machine::{
    MAX_SLOW_VOLUME_SYNC, MIN_SYNCED_PAGES_PER_S, SLOW_SYNC_REST, SYNC_CHECK_INTERVAL,
    SYNC_HUNG_AFTER, SYNC_STALLED_AFTER, TRICKLE_PAGES_PER_S,
};

/// What the host can see of a sync at one moment.
#[derive(Clone, Copy, Default)]
pub(super) struct Sample {
    pub at: Instant,
    pub written_pages: u64,
    /// Those of them that went to the volume.
    pub volume_pages: u64,
    pub packs_uploaded: u64,
    pub fetches: u64,
    pub are_writes_held: bool,
    pub is_reading: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Progress {
    /// Data is on its way to the bucket.
    Moving,
    /// None is, and the guest may not be to blame.
    Stalled,
    /// The guest has been free to write, and has not.
    Hung,
}

pub(super) struct SyncProgress {
    last: Sample,
    hung_after: Duration,
    /// What is left of `hung_after`. Each page that is written gives some back.
    time_left: Duration,
    /// How many more pages do so. A guest whose sync never ends may have other writers for ever.
    pages_left: u64,
    moved_at: Option<Instant>,
    uploaded_at: Instant,
    last_step: (u64, Duration),
    /// The same bounds for the volume alone, so that the root disk's writes have no say in them.
    /// Within them, any write to the volume shows that the guest is not hung.
    volume_time_left: Duration,
    volume_pages_left: u64,
    /// Like `time_left`, but it runs out only for a trickle, and the volume has no say of its own.
    flow_time_left: Duration,
    /// For how long the guest has been free to write since its last page.
    rest: Duration,
    is_trickling: bool,
    /// Whether the guest is excused the time of reads that the bucket answers, as it always is that
    /// of one which is stuck. A hung guest may read for ever, so whoever sets this must bound it.
    pub excuses_reads: bool,
}

impl SyncProgress {
    pub fn new(first: Sample, hung_after: Duration, memory_pages: u64) -> Self {
        // The cache fits in memory, and the sync shares the disks with the guest's programs.
        let pages_left = 2 * memory_pages;
        let (time_left, uploaded_at, last_step) = (hung_after, first.at, Default::default());
        Self {
            last: first,
            hung_after,
            time_left,
            pages_left,
            moved_at: None,
            uploaded_at,
            last_step,
            volume_time_left: MAX_SLOW_VOLUME_SYNC,
            volume_pages_left: 0,
            flow_time_left: hung_after,
            rest: Duration::ZERO,
            is_trickling: false,
            excuses_reads: false,
        }
    }

    pub fn pages_left(&self) -> u64 {
        self.pages_left
    }

    /// Makes this a sync after which the guest's cache is dropped. Earlier attempts at it have had
    /// so many `pages` counted, and left the volume so many, if there were any attempts.
    pub fn carry_on_after(&mut self, pages: u64, volume_pages_left: Option<u64>) {
        self.volume_pages_left = volume_pages_left.unwrap_or(self.pages_left);
        self.pages_left = self.pages_left.saturating_sub(pages);
    }

    pub fn volume_pages_left(&self) -> u64 {
        self.volume_pages_left
    }

    pub fn volume_time_left(&self) -> Duration {
        self.volume_time_left
    }

    /// Has the volume's minute carry on from an earlier attempt, which left so much `time` of it.
    pub fn carry_volume_time_on(&mut self, time: Duration) {
        self.volume_time_left = time.min(MAX_SLOW_VOLUME_SYNC);
        self.time_left = self.time_left.min(time.max(SYNC_HUNG_AFTER));
    }

    /// Whether only a write to the volume now and then has kept the guest from counting as hung.
    pub fn is_trickling(&self) -> bool {
        self.is_trickling
    }

    /// Whether the guest has long been free to write to its volume, and has written next to nothing.
    pub fn is_volume_quiet(&self) -> bool {
        self.volume_time_left.is_zero()
    }

    /// How many pages counted at the last look, and for how much time that progress accounts.
    pub fn last_step(&self) -> (u64, Duration) {
        self.last_step
    }

    pub fn note(&mut self, now: Sample) -> Progress {
        let last = std::mem::replace(&mut self.last, now);
        let pages = (now.written_pages - last.written_pages).min(self.pages_left);
        self.pages_left -= pages;
        let volume_pages = (now.volume_pages - last.volume_pages).min(self.volume_pages_left);
        self.volume_pages_left -= volume_pages;
        if pages > 0 || now.are_writes_held && now.packs_uploaded != last.packs_uploaded {
            self.moved_at = Some(now.at);
        }
        let earned = Duration::from_secs(pages) / MIN_SYNCED_PAGES_PER_S;
        self.last_step = (pages, earned);
        if now.packs_uploaded != last.packs_uploaded {
            let taken = now.at - std::mem::replace(&mut self.uploaded_at, now.at);
            // A bucket that takes all that it can sets the pace, however slow.
            if last.are_writes_held && self.pages_left > 0 {
                self.last_step.1 = earned.max(taken.min(SYNC_STALLED_AFTER));
            }
        }
        self.time_left = (self.time_left + earned).min(self.hung_after);
        let flow = Duration::from_secs(pages.max(volume_pages)) / TRICKLE_PAGES_PER_S;
        self.flow_time_left = (self.flow_time_left + flow).min(self.hung_after);
        let earned = Duration::from_secs(volume_pages) / MIN_SYNCED_PAGES_PER_S;
        self.volume_time_left = (self.volume_time_left + earned).min(MAX_SLOW_VOLUME_SYNC);
        if volume_pages > 0 {
            self.time_left = self.time_left.max(self.volume_time_left.min(self.hung_after));
            self.moved_at = Some(now.at);
        }
        let awaits_read = now.is_reading && (self.excuses_reads || now.fetches == last.fetches);
        if !(now.are_writes_held || awaits_read) {
            // If this look is late the host was not running, and perhaps nor was the guest.
            let spent = (now.at - last.at).min(2 * SYNC_CHECK_INTERVAL);
            self.time_left = self.time_left.saturating_sub(spent);
            self.volume_time_left = self.volume_time_left.saturating_sub(spent);
            self.flow_time_left = self.flow_time_left.saturating_sub(spent);
            self.rest += spent;
        }
        if pages > 0 || volume_pages > 0 {
            self.rest = Duration::ZERO;
        }
        self.is_trickling |= self.flow_time_left.is_zero() && self.rest >= SLOW_SYNC_REST;
        match self.moved_at {
            _ if self.time_left.is_zero() => Progress::Hung,
            Some(moved_at) if now.at - moved_at < SYNC_STALLED_AFTER => Progress::Moving,
            _ => Progress::Stalled,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What is made of a minute in which the host holds the guest's writes back.
    fn held_back(packs_per_look: u64) -> Progress {
        let sample = |look: u32| Sample {
            at: Instant::default() + look * SYNC_CHECK_INTERVAL,
            packs_uploaded: packs_per_look * u64::from(look),
            are_writes_held: true,
            ..Sample::default()
        };
        let mut progress = SyncProgress::new(sample(0), Duration::from_secs(3), 1000);
        (1..600).fold(Progress::Hung, |_, look| progress.note(sample(look)))
    }

    #[test]
    fn a_guest_that_is_held_back_is_not_hung_and_is_waited_for_while_the_bucket_takes_packs() {
        assert_eq!([held_back(0), held_back(1)], [Progress::Stalled, Progress::Moving]);
    }

    #[test]
    fn a_guest_that_waits_for_one_read_after_another_is_not_hung_while_that_is_excused() {
        let after_a_minute = |excuses_reads| {
            let sample = |look: u32| Sample {
                at: Instant::default() + look * SYNC_CHECK_INTERVAL,
                fetches: look.into(),
                is_reading: true,
                ..Sample::default()
            };
            let mut progress = SyncProgress::new(sample(0), Duration::from_secs(5), 1000);
            progress.excuses_reads = excuses_reads;
            (1..600).fold(Progress::Moving, |_, look| progress.note(sample(look)))
        };
        assert_eq!([true, false].map(after_a_minute), [Progress::Stalled, Progress::Hung]);
    }
}
