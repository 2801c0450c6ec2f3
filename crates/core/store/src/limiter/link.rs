//! Whether a host's uploads hold up its lease.
//!
//! A link with a deep queue carries bytes in order of arrival, so a renewal waits behind whatever
//! the host has sent before it. That shows as a renewal that takes longer beside uploads than alone.
//! A bucket that has merely become slow looks the same. So if renewals stay late, uploads pause
//! until one has been timed alone.

use std::time::Duration;

use roost_types::Instant;

use super::distance::moving_average;
use crate::tuning::{
    MAX_LEASE_DELAY, MAX_UPLOAD_PAUSE, NARROW_LINK_OBJECT_BYTES, QUICK_LINK_LASTS, WORSE_LINK_LASTS,
};

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Verdict {
    /// No lease is kept over it, so there is nothing to give way to.
    #[default]
    Unshared,
    /// No renewal has met the present burst of uploads yet.
    Untried,
    Clear,
    Narrow {
        /// When a renewal was last held up.
        seen: Instant,
    },
}

/// What the renewals of the lease have shown of the link to the bucket.
#[derive(Default)]
pub(super) struct Link {
    verdict: Verdict,
    /// The moving average of a renewal's latency while nothing is being uploaded.
    idle_latency: Option<Duration>,
    /// When an upload last ended within the tolerable latency.
    quick_upload_at: Option<Instant>,
    /// Since when every renewal that was answered has been late beside uploads.
    late_since: Option<Instant>,
    is_paused: bool,
}

impl Link {
    pub fn is_narrow(&self) -> bool {
        matches!(self.verdict, Verdict::Narrow { .. })
    }

    pub fn is_untried(&self) -> bool {
        self.verdict == Verdict::Untried
    }

    pub fn idle_latency(&self) -> Duration {
        self.idle_latency.unwrap_or_default()
    }

    /// The longest that a call should take beside uploads.
    pub fn tolerable_latency(&self) -> Duration {
        let idle = self.idle_latency();
        idle + MAX_LEASE_DELAY.max(idle / 2)
    }

    pub fn is_paused(&self) -> bool {
        self.is_paused
    }

    pub fn end_pause(&mut self) {
        (self.is_paused, self.late_since) = (false, None);
    }

    /// Records a renewal that has had no answer after `latency`.
    pub fn record_silence(&mut self, latency: Duration, met_uploads: bool, now: Instant) {
        if met_uploads && latency > self.tolerable_latency() {
            self.verdict = Verdict::Narrow { seen: now };
        }
    }

    /// Records how long a renewal took.
    pub fn record_renewal(&mut self, latency: Duration, met_uploads: bool, now: Instant) {
        if !met_uploads {
            let before = self.idle_latency.filter(|_| !self.is_paused).unwrap_or(latency);
            self.idle_latency = Some(moving_average(before, latency));
            self.end_pause();
            if self.verdict == Verdict::Unshared {
                self.verdict = Verdict::Untried;
            }
        } else if latency > self.tolerable_latency() {
            self.verdict = Verdict::Narrow { seen: now };
            self.is_paused |= now - *self.late_since.get_or_insert(now) > MAX_UPLOAD_PAUSE / 2;
        } else {
            self.late_since = None;
            if !self.is_narrow() {
                self.verdict = Verdict::Clear;
            }
        }
    }

    /// Whether a lease is kept over it, and no upload has lately shown what it carries.
    pub fn needs_test(&self, now: Instant) -> bool {
        let is_known = self.quick_upload_at.is_some_and(|at| now - at < QUICK_LINK_LASTS);
        self.verdict != Verdict::Unshared && !self.is_narrow() && !is_known
    }

    /// Records how long an upload took. If one small pack alone is slow where renewals are quick, a
    /// large one might hold them up for longer than a lease lasts.
    pub fn record_upload(&mut self, bytes: u64, latency: Duration, was_alone: bool, now: Instant) {
        if latency <= self.tolerable_latency() {
            // An upload that is lighter than a test has only its share of the time.
            let idle = self.idle_latency();
            let share = (bytes as f64 / NARROW_LINK_OBJECT_BYTES as f64).min(1.0);
            if latency <= idle + (self.tolerable_latency() - idle).mul_f64(share) {
                self.quick_upload_at = Some(now);
            }
        } else if was_alone
            && bytes <= 2 * NARROW_LINK_OBJECT_BYTES
            && self.idle_latency.is_some_and(|idle| idle < MAX_LEASE_DELAY)
        {
            self.verdict = Verdict::Narrow { seen: now };
        }
    }

    /// Records that the link has carried much, and quickly.
    pub fn record_wide(&mut self) {
        if self.is_narrow() {
            self.verdict = Verdict::Clear;
        }
    }

    /// Forgets what may have changed while nothing was uploaded.
    pub fn begin_burst(&mut self, now: Instant) {
        match self.verdict {
            Verdict::Unshared => {}
            Verdict::Narrow { seen } if now - seen < WORSE_LINK_LASTS => {}
            _ => self.verdict = Verdict::Untried,
        }
    }
}
