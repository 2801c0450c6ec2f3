//! A run second by second, for reading while it lasts and for slicing around a fault.

use std::collections::BTreeMap;
use std::time::{Duration, Instant, SystemTime};

use parking_lot::Mutex;
use serde::Serialize;

use super::machine::Attempts;
use super::trace::{Trace, Trouble};

/// A time is rounded up to this many binary digits, and so by 3% at most.
const SIGNIFICANT_BITS: u32 = 6;
/// Of each kind of trouble, so many traces are kept between two takings.
const TRACES_KEPT: usize = 8;

/// For each Unix second and each series, how often each time was seen, in microseconds.
///
/// A request counts in the second in which it was due, and an attempt in that in which it was sent.
/// Several of these add up, whether they come from one generator or from many.
#[derive(Debug, Default, PartialEq, Serialize)]
pub struct Seconds(BTreeMap<u64, BTreeMap<String, BTreeMap<u64, u32>>>);

/// Gathers [`Seconds`] and [`Trace`]s until they are taken.
#[derive(Debug)]
pub struct Timeline {
    began: (Instant, SystemTime),
    seconds: Mutex<Seconds>,
    traces: Mutex<BTreeMap<Trouble, Vec<Trace>>>,
}

impl Default for Timeline {
    fn default() -> Self {
        let (seconds, traces) = Default::default();
        Self { began: (Instant::now(), SystemTime::now()), seconds, traces }
    }
}

impl Timeline {
    /// Notes a time that began `at`, in that second. If it lasted into the next, the series' name
    /// ends in `>`, so that a reader can tell what a fault that began then had caught under way.
    pub fn note(&self, at: Instant, series: &str, time: Duration) {
        let second = self.unix(at).as_secs();
        let mark = if self.unix(at + time).as_secs() > second { ">" } else { "" };
        let series = [series, mark].concat();
        let mut seconds = self.seconds.lock();
        let times = seconds.0.entry(second).or_default().entry(series).or_default();
        *times.entry(round_up(time.as_micros() as u64)).or_default() += 1;
    }

    /// All that was noted since the last time.
    pub fn take(&self) -> Seconds {
        std::mem::take(&mut self.seconds.lock())
    }

    /// Keeps the trace of a request that has just ended, if it had trouble and there is room.
    pub(super) fn tell(
        &self,
        machine: &str,
        owner: Option<&str>,
        due: Instant,
        attempts: &Attempts,
    ) {
        let Some(trouble) = Trouble::of(due, attempts) else { return };
        let mut traces = self.traces.lock();
        let alike = traces.entry(trouble).or_default();
        if alike.len() < TRACES_KEPT {
            alike.push(Trace::new(machine, owner, |at| self.unix(at), due, attempts));
        }
    }

    /// The traces that were kept since the last time.
    pub fn take_traces(&self) -> BTreeMap<Trouble, Vec<Trace>> {
        std::mem::take(&mut self.traces.lock())
    }

    fn unix(&self, at: Instant) -> Duration {
        let wall = self.began.1 + at.saturating_duration_since(self.began.0);
        wall.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default()
    }
}

fn round_up(micros: u64) -> u64 {
    let dropped = (u64::BITS - micros.leading_zeros()).saturating_sub(SIGNIFICANT_BITS);
    micros.next_multiple_of(1 << dropped)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rounding_never_flatters_a_wait_and_adds_little() {
        for micros in (0..40_000_000).step_by(997) {
            assert!((micros..=micros + micros / 32).contains(&round_up(micros)), "{micros}");
        }
    }
}
