//! How much the bucket has lately taken.
//!
//! This counts bytes, and estimates no rate. A burst that a shaper lets through can then mislead by
//! no more than its own size.

use std::collections::VecDeque;
use std::time::Duration;

use roost_types::{Instant, PAGE_BYTES};

use crate::tuning::uploads::{BUDGET_TIME, CALLS_ALLOWED_FOR, LANDED_SLOT, MAX_CALL_TIME};

/// The bytes that have landed, by when they did, oldest first.
#[derive(Default)]
pub(super) struct Landed(VecDeque<(Instant, usize)>);

impl Landed {
    /// Records an upload that began at `began`. If nothing else has landed in the last `time` of that,
    /// it counts only in proportion, or one slow pack would vouch for another of its size.
    pub fn record_upload(&mut self, bytes: usize, began: Instant, time: Duration, now: Instant) {
        let took = now - self.0.back().map_or(began, |(at, _)| began.max(*at));
        let share = if took > time { time.div_duration_f64(took) } else { 1.0 };
        self.record((bytes as f64 * share) as usize, now);
    }

    pub fn record(&mut self, bytes: usize, now: Instant) {
        let kept_for = BUDGET_TIME + MAX_CALL_TIME * CALLS_ALLOWED_FOR;
        while self.0.pop_front_if(|(at, _)| now - *at > kept_for).is_some() {}
        match self.0.back_mut() {
            Some((at, sum)) if now - *at < LANDED_SLOT => *sum += bytes,
            _ => self.0.push_back((now, bytes)),
        }
    }

    /// How many pages would not compress to less than what has landed within the last `time`.
    pub fn pages_within(&self, time: Duration, now: Instant) -> usize {
        let recent = self.0.iter().rev().take_while(|(at, _)| now - *at <= time);
        recent.map(|(_, bytes)| bytes).sum::<usize>() / PAGE_BYTES
    }
}
