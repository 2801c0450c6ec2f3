//! When a running guest's memory is flushed. There is no I/O here.

use std::time::Duration;

use roost_types::Instant;

use crate::tuning::machine::{
    CAPTURE_AT_ONCE_AFTER, FLUSH_BURST, FLUSHED_PAGES_PER_S, MAX_TICK_INTERVAL, OUTRUN_REST,
    VOLUME_QUIET_FOR,
};

pub(super) struct FlushSchedule {
    /// How old saved memory may get before a flush begins.
    interval: Duration,
    /// When the memory was last captured, or else when the guest began to run.
    saved_at: Instant,
    /// When the rate limit will have its whole burst again.
    refilled_at: Instant,
    /// How many pages have been staged since the last capture or rest.
    staged_pages: u64,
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
    pub fn new(now: Instant, volume_writes: u64, interval: Duration) -> Self {
        Self {
            interval,
            saved_at: now,
            refilled_at: now,
            staged_pages: 0,
            rest_until: now,
            volume: (volume_writes, now),
            retry_at: now,
            has_too_much: false,
        }
    }

    /// Whether the memory should be flushed even if the root disk need not be.
    pub fn is_due(&self, now: Instant) -> bool {
        now >= self.saved_at + self.interval || self.staged_pages > 0
    }

    /// Whether the saved memory is too old to wait for staging.
    pub fn is_old(&self, now: Instant) -> bool {
        now >= self.saved_at + CAPTURE_AT_ONCE_AFTER
    }

    /// Whether to try for a whole capture now, whatever the rate limit says.
    pub fn is_urgent(&self, now: Instant) -> bool {
        self.is_old(now) && now >= self.retry_at && !self.has_too_much
    }

    pub fn note_too_much(&mut self) {
        self.has_too_much = true;
    }

    pub fn is_resting(&self, now: Instant) -> bool {
        now < self.rest_until
    }

    /// Whether the rate limit allows another entry.
    pub fn may_step(&self, now: Instant) -> bool {
        self.refilled_at <= now + FLUSH_BURST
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
        (self.saved_at, self.staged_pages, self.has_too_much) = (now, 0, false);
    }

    /// A guest that has had more staged than all its memory changes it faster than it is uploaded.
    pub fn note_staged(&mut self, now: Instant, pages: usize, memory_pages: u64) {
        self.spend(now, pages);
        self.staged_pages += pages as u64;
        if self.staged_pages > memory_pages {
            metrics::counter!("roost_memory_flushes_outrun_total").increment(1);
            (self.rest_until, self.staged_pages) = (now + OUTRUN_REST, 0);
        }
    }

    /// Each attempt holds requests up, so a guest that would not pause is not asked again at once.
    pub fn note_failure(&mut self, now: Instant) {
        self.refilled_at = self.refilled_at.max(now + FLUSH_BURST + MAX_TICK_INTERVAL);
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
    use crate::tuning::machine::{FLUSH_MEMORY_AFTER, MEMORY_STEP_PAGES};

    /// How many pages are staged in ten minutes for a guest that is never caught up with.
    fn staged_in_vain(memory_pages: u64) -> u64 {
        let began = Instant::default();
        let (mut schedule, mut staged) = (FlushSchedule::new(began, 0, FLUSH_MEMORY_AFTER), 0);
        for now in (0..6000).map(|tenth| began + Duration::from_millis(100 * tenth)) {
            if schedule.is_due(now) && !schedule.is_resting(now) && schedule.may_step(now) {
                schedule.note_staged(now, MEMORY_STEP_PAGES, memory_pages);
                staged += MEMORY_STEP_PAGES as u64;
            }
        }
        staged
    }

    #[test]
    fn staging_keeps_to_its_rate_and_rests_once_it_has_been_outrun() {
        let allowed = 600 * u64::from(FLUSHED_PAGES_PER_S);
        assert!((allowed * 9 / 10..=allowed).contains(&staged_in_vain(u64::MAX)));
        assert!((1..allowed / 2).contains(&staged_in_vain(4 * MEMORY_STEP_PAGES as u64)));
    }
}
