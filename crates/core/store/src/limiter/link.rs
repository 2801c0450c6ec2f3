//! Whether a host's uploads hold up its lease.
//!
//! A link with a deep queue carries bytes in order of arrival, so a renewal waits behind whatever
//! the host has sent before it. That shows as a renewal that takes longer beside uploads than alone.

use std::time::Duration;

use roost_types::Instant;

use super::concurrency::moving_average;
use crate::tuning::{MAX_LEASE_DELAY, NARROW_LASTS};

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
}

impl Link {
    pub fn is_narrow(&self) -> bool {
        matches!(self.verdict, Verdict::Narrow { .. })
    }

    pub fn is_untried(&self) -> bool {
        self.verdict == Verdict::Untried
    }

    /// The longest that a call should take beside uploads.
    pub fn tolerable_latency(&self) -> Duration {
        self.idle_latency.unwrap_or_default() + MAX_LEASE_DELAY
    }

    /// Records how long a renewal took, or had taken when it was found to be late.
    pub fn record_renewal(&mut self, latency: Duration, met_uploads: bool, now: Instant) {
        if !met_uploads {
            self.idle_latency = Some(moving_average(self.idle_latency.unwrap_or(latency), latency));
            if self.verdict == Verdict::Unshared {
                self.verdict = Verdict::Untried;
            }
        } else if latency > self.tolerable_latency() {
            self.verdict = Verdict::Narrow { seen: now };
        } else if !self.is_narrow() {
            self.verdict = Verdict::Clear;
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
            Verdict::Narrow { seen } if now - seen < NARROW_LASTS => {}
            _ => self.verdict = Verdict::Untried,
        }
    }
}
