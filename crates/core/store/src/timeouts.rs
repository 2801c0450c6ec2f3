//! How much time a transfer is given for its size.
//!
//! Buffers and proxies can hide that a transfer is moving. A fixed time would then cut off every
//! attempt on a link that is narrow enough. So the time doubles whenever it proves short, and halves
//! again when it proves ample.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use crate::tuning::{MAX_TIMEOUT_DOUBLINGS, TIMEOUT_PER_KIB};

/// The allowances of transfers in one direction. Each power of two in size has its own, because a
/// quick small transfer says little about a large one.
#[derive(Default)]
pub(crate) struct Allowances([AtomicU32; 32]);

/// The time for a size, without any doubling.
pub(crate) fn usual_allowance(size_bytes: u64) -> Duration {
    TIMEOUT_PER_KIB * u32::try_from(size_bytes >> 10).unwrap_or(u32::MAX)
}

impl Allowances {
    fn of(&self, size_bytes: u64) -> &AtomicU32 {
        &self.0[size_bytes.clamp(1, u32::MAX.into()).ilog2() as usize]
    }

    /// How many times the usual allowance for this size is doubled now.
    pub fn doublings(&self, size_bytes: u64) -> u32 {
        self.of(size_bytes).load(Relaxed)
    }

    /// Learns from an attempt that had these `doublings`, and `used` this share of its timeout.
    pub fn record(&self, size_bytes: u64, doublings: u32, used: f64) {
        if used > 0.75 {
            self.of(size_bytes).fetch_max(MAX_TIMEOUT_DOUBLINGS.min(doublings + 1), Relaxed);
        } else if used < 0.25 {
            self.of(size_bytes).fetch_min(doublings.saturating_sub(1), Relaxed);
        }
    }
}
