//! When a request arrived, allowing for time in which this host was not running.
//!
//! While a host is stopped, swapped out or starved, the kernel goes on taking in requests. They
//! look new when at last they are read, though their clients may have given up long ago.

use std::time::Duration;

use parking_lot::Mutex;
use roost_model::Instant;

/// How often [`Stalls::beat`] is to be called.
pub const BEAT: Duration = Duration::from_millis(200);
/// A longer gap between beats is a stall. Shorter ones fit in the margin of a request's deadline.
const MAX_GAP: Duration = Duration::from_millis(700);
/// For how many beats after a stall the kernel's backlog is taken to be still draining.
const DRAINING_BEATS: u8 = 3;

/// Keeps watch on this host's own pulse.
pub struct Stalls(Mutex<Pulse>);

struct Pulse {
    last_beat: Instant,
    stall_began: Instant,
    draining_beats: u8,
}

impl Stalls {
    /// Starts the watch.
    pub fn new(now: Instant) -> Self {
        Self(Mutex::new(Pulse { last_beat: now, stall_began: now, draining_beats: 0 }))
    }

    /// Notes that the host is running.
    pub fn beat(&self, now: Instant) {
        let mut pulse = self.0.lock();
        let gap = now - pulse.last_beat;
        if gap > MAX_GAP {
            pulse.stall_began = pulse.earliest_arrival(now);
            pulse.draining_beats = DRAINING_BEATS;
            metrics::counter!("roost_host_stalls_total").increment(1);
            tracing::warn!(?gap, "this host stalled");
        } else {
            pulse.draining_beats = pulse.draining_beats.saturating_sub(1);
        }
        pulse.last_beat = now;
    }

    /// The time at which a request that is read `now` counts as having arrived.
    pub fn arrival(&self, now: Instant) -> Instant {
        self.0.lock().earliest_arrival(now)
    }
}

impl Pulse {
    fn earliest_arrival(&self, now: Instant) -> Instant {
        if self.draining_beats > 0 {
            self.stall_began
        } else if now - self.last_beat > MAX_GAP {
            // The request was read before the overdue beat could run.
            self.last_beat
        } else {
            now
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ms(ms: u64) -> Instant {
        Instant::from_nanos(ms * 1_000_000)
    }

    #[test]
    fn what_is_read_just_after_a_stall_dates_from_its_start() {
        let stalls = Stalls::new(ms(0));
        stalls.beat(ms(200));
        assert_eq!(stalls.arrival(ms(390)), ms(390));
        assert_eq!(stalls.arrival(ms(15_000)), ms(200));
        stalls.beat(ms(15_001));
        assert_eq!(stalls.arrival(ms(15_002)), ms(200));
        // A second stall before the backlog has drained.
        stalls.beat(ms(17_000));
        assert_eq!(stalls.arrival(ms(17_001)), ms(200));
        for at in [17_200, 17_400, 17_600] {
            stalls.beat(ms(at));
        }
        assert_eq!(stalls.arrival(ms(17_601)), ms(17_601));
    }
}
