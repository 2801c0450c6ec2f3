//! How far away the bucket is, which sets the latency that the concurrency limits aim at.
//!
//! A bucket that is slow however little it is asked is distant, and it takes more work in flight to
//! keep it busy. A bucket that is slow because calls queue at it needs less. The lowest latency that
//! a host has seen is surely distance. A higher one, which it sees while it asks for little, may be
//! other hosts' queue. So that is believed only on trial: if the latency then rises with the host's
//! work, the trial has failed, and no other is made for a long time.

use std::time::Duration;

use roost_types::Instant;

use crate::tuning::{MAX_TARGET_SCALE, NOMINAL_LATENCY, SLOW_CALL, WAKES, WORSE_LINK_LASTS};

pub(super) fn moving_average(average: Duration, sample: Duration) -> Duration {
    (average * 3 + sample) / 4
}

fn target_scale(distance: Duration) -> f64 {
    distance.div_duration_f64(NOMINAL_LATENCY).clamp(1.0, MAX_TARGET_SCALE)
}

/// The latency of one kind of small call.
struct Latency {
    average: Duration,
    /// The lowest that the average has been.
    lowest: Duration,
    /// The last few, each of which is zero unless the host was asking for little.
    unloaded: [Duration; 3],
    on_trial: Option<Duration>,
}

impl Latency {
    /// Whether a wake of four such calls would miss the target that the lowest latency sets.
    fn is_far(&self, latency: Duration) -> bool {
        4 * latency > WAKES.target.mul_f64(target_scale(self.lowest))
    }
}

#[derive(Default)]
pub(super) struct Distance {
    /// Of reads, and of writes.
    latencies: [Option<Latency>; 2],
    no_trial_until: Instant,
}

impl Distance {
    /// Records the latency of a small call. `is_loaded` says that this host's own work may explain it.
    pub fn record(&mut self, is_write: bool, latency: Duration, is_loaded: bool, now: Instant) {
        let kind = self.latencies[usize::from(is_write)].get_or_insert(Latency {
            average: latency,
            lowest: latency,
            unloaded: Default::default(),
            on_trial: None,
        });
        kind.average = moving_average(kind.average, latency);
        kind.lowest = kind.lowest.min(kind.average);
        kind.unloaded.rotate_left(1);
        kind.unloaded[2] = if is_loaded || latency > SLOW_CALL { Duration::ZERO } else { latency };
        if !kind.is_far(kind.average) {
            kind.on_trial = None;
        } else if now >= self.no_trial_until && kind.unloaded.iter().all(|it| kind.is_far(*it)) {
            kind.on_trial = kind.unloaded.into_iter().max();
        } else if is_loaded
            && kind.on_trial.is_some_and(|it| latency > SLOW_CALL || kind.average > 2 * it)
        {
            self.fail_trial(now);
        }
    }

    /// Goes back to the lowest latency, if a higher one was on trial.
    pub fn fail_trial(&mut self, now: Instant) {
        for kind in self.latencies.iter_mut().flatten() {
            if kind.on_trial.take().is_some() {
                self.no_trial_until = now + WORSE_LINK_LASTS;
            }
        }
    }

    /// How long a small call has lately taken: a read or a write, whichever is slower.
    pub fn latency(&self) -> Duration {
        self.latencies.iter().flatten().map(|kind| kind.average).max().unwrap_or_default()
    }

    /// What the targets should be multiplied by.
    pub fn target_scale(&self) -> f64 {
        let distances = self.latencies.iter().flatten().map(|it| it.on_trial.unwrap_or(it.lowest));
        target_scale(distances.max().unwrap_or_default())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn record(distance: &mut Distance, ms: u64, is_loaded: bool, now: Instant) -> f64 {
        (0..10).for_each(|_| distance.record(true, Duration::from_millis(ms), is_loaded, now));
        distance.target_scale()
    }

    #[test]
    fn the_estimate_rises_only_by_unloaded_calls_and_falls_when_the_bucket_is_quick_again() {
        let (distance, now) = (&mut Distance::default(), Instant::default());
        let steps = [(40, false), (200, true), (200, false), (200, true), (40, true)];
        let scales = steps.map(|(ms, is_loaded)| record(distance, ms, is_loaded, now));
        assert_eq!(scales, [1.0, 1.0, 5.0, 5.0, 1.0]);
    }

    #[test]
    fn a_latency_that_follows_the_load_ends_the_trial_and_puts_off_the_next() {
        let (distance, now) = (&mut Distance::default(), Instant::default());
        let steps = [(40, false), (200, false), (500, true), (200, false)];
        let scales = steps.map(|(ms, is_loaded)| record(distance, ms, is_loaded, now));
        assert_eq!(scales, [1.0, 5.0, 1.0, 1.0]);
        assert_eq!(record(distance, 200, false, now + WORSE_LINK_LASTS), 5.0);
    }
}
