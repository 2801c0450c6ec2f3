//! How fast a running guest's memory may be flushed. There is no I/O here.

use std::time::Duration;

use roost_types::Instant;
use roost_types::tuning::PROMISED_DISK_AGE;

use super::stager::Stager;
use crate::tuning::machine::{
    FLUSHED_PAGES_PER_S, MAX_TICK_INTERVAL, MAX_URGENT_FLUSH_PAGES, VOLUME_QUIET_FOR,
};

/// What a machine has not used of its rate in this long, it may use at once.
const BURST: Duration =
    Duration::from_secs(MAX_URGENT_FLUSH_PAGES as u64 / FLUSHED_PAGES_PER_S as u64);

pub(super) struct FlushSchedule {
    /// When the rate limit will have its whole burst again.
    refilled_at: Instant,
    /// What has been staged since the last capture or rest.
    pub stager: Option<Box<Stager>>,
    /// Until then the root disk does not wait for the memory.
    rest_until: Instant,
    /// The volume's count of writes, and from when it counts as quiet if that stays the same.
    volume: (u64, Instant),
    /// Until then a guest that would not pause is not asked again.
    retry_at: Instant,
    /// Whether even an urgent flush has found too much memory, since the last capture.
    has_too_much: bool,
}

impl FlushSchedule {
    pub fn new(now: Instant, volume_writes: u64) -> Self {
        Self {
            refilled_at: now,
            stager: None,
            rest_until: now,
            volume: (volume_writes, now),
            retry_at: now,
            has_too_much: false,
        }
    }

    /// Whether a flush has begun to stage memory, and has yet to capture it.
    pub fn is_staging(&self) -> bool {
        self.stager.as_ref().is_some_and(|it| it.has_begun())
    }

    /// Whether a flush that is urgent may try for a whole capture, whatever the rate limit says.
    pub fn may_hurry(&self, now: Instant) -> bool {
        now >= self.retry_at && !self.has_too_much
    }

    pub fn note_too_much(&mut self) {
        self.has_too_much = true;
    }

    pub fn is_resting(&self, now: Instant) -> bool {
        now < self.rest_until
    }

    /// When the rate limit allows another entry.
    pub fn step_at(&self) -> Instant {
        self.refilled_at - BURST
    }

    /// Looks at the volume, which has had this many `writes`, and says whether none is recent.
    pub fn is_volume_quiet(&mut self, now: Instant, writes: u64) -> bool {
        if writes != self.volume.0 {
            self.volume = (writes, now + VOLUME_QUIET_FOR);
        }
        now >= self.volume.1
    }

    pub fn note_saved(&mut self, now: Instant, pages: usize) {
        self.spend(now, pages);
        (self.stager, self.has_too_much) = (None, false);
    }

    /// A guest that `has_outrun` its staging is left alone for a while.
    pub fn note_staged(&mut self, now: Instant, pages: usize, has_outrun: bool) {
        self.spend(now, pages);
        if has_outrun {
            metrics::counter!("roost_memory_flushes_outrun_total").increment(1);
            (self.rest_until, self.stager) = (now + PROMISED_DISK_AGE, None);
        }
    }

    /// Each attempt holds requests up, so a guest that would not pause is not asked again at once.
    pub fn note_failure(&mut self, now: Instant) {
        self.refilled_at = self.refilled_at.max(now + BURST + MAX_TICK_INTERVAL);
        self.retry_at = now + MAX_TICK_INTERVAL;
    }

    fn spend(&mut self, now: Instant, pages: usize) {
        let cost = Duration::from_secs(pages as u64) / FLUSHED_PAGES_PER_S;
        self.refilled_at = self.refilled_at.max(now) + cost;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tuning::machine::{FLUSH_LATE_AFTER, MEMORY_STEP_PAGES};

    /// How many pages are staged in ten minutes for a guest that is never caught up with.
    fn staged_in_vain(outruns_at_step: u64) -> u64 {
        let began = Instant::default();
        let (mut schedule, mut staged) = (FlushSchedule::new(began, 0), 0);
        for now in (0..6000).map(|tenth| began + Duration::from_millis(100 * tenth)) {
            if now >= began + FLUSH_LATE_AFTER
                && !schedule.is_resting(now)
                && now >= schedule.step_at()
            {
                staged += MEMORY_STEP_PAGES as u64;
                let steps = staged / MEMORY_STEP_PAGES as u64;
                schedule.note_staged(now, MEMORY_STEP_PAGES, steps.is_multiple_of(outruns_at_step));
            }
        }
        staged
    }

    #[test]
    fn staging_keeps_to_its_rate_and_rests_once_it_has_been_outrun() {
        let allowed = 600 * u64::from(FLUSHED_PAGES_PER_S);
        assert!((allowed * 9 / 10..=allowed).contains(&staged_in_vain(u64::MAX)));
        assert!((1..allowed / 2).contains(&staged_in_vain(5)));
    }
}
