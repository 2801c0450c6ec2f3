//! The running totals behind `GET /_stats`.

use std::sync::atomic::{AtomicU64, Ordering};

use serde::Serialize;

#[derive(Default, Serialize)]
pub(crate) struct Total(AtomicU64);

impl Total {
    pub fn add(&self, amount: u64) {
        self.0.fetch_add(amount, Ordering::Relaxed);
    }
}

/// Calls are counted as S3 bills them: a miss or a refused condition is a call, and so is one batch
/// of deletes. A call that was told to slow down is counted only as that.
#[derive(Default, Serialize)]
pub(crate) struct Stats {
    pub gets: Total,
    pub puts: Total,
    pub lists: Total,
    pub deletes: Total,
    pub bytes_in: Total,
    pub bytes_out: Total,
    pub refused_conditions: Total,
    pub slow_downs: Total,
}

#[derive(Serialize)]
pub(crate) struct Report<'a> {
    #[serde(flatten)]
    pub totals: &'a Stats,
    pub objects: u64,
    pub stored_bytes: u64,
}
