//! What one host knows of another's monotonic clock.

use std::time::Duration;

use roost_types::Instant;

use crate::tuning::DRIFT_PARTS;

/// A lower bound on a peer's clock. It belongs to one connection, which no reboot outlives.
///
/// A reading was taken before it arrived, so any delay only makes the bound lower, and a deadline
/// translated with it earlier.
#[derive(Clone, Copy, Debug)]
pub struct PeerClock {
    reading: Instant,
    received: Instant,
}

impl PeerClock {
    /// The bound given by a `reading` of the peer's clock, which had arrived by local time
    /// `received`.
    pub fn new(reading: Instant, received: Instant) -> Self {
        Self { reading, received }
    }

    /// Takes in another reading, unless it was so delayed that it gives a lower bound than is
    /// known.
    pub fn observe(&mut self, reading: Instant, received: Instant) {
        if reading > self.translate(received) {
            *self = Self::new(reading, received);
        }
    }

    /// A time that the peer's clock will have reached once the local clock reads `ours`.
    pub fn translate(&self, ours: Instant) -> Instant {
        if ours < self.received {
            let span = self.received - ours;
            return self.reading - span - span / DRIFT_PARTS;
        }
        self.reading + (ours - self.received) - self.drift_margin(ours)
    }

    /// How much of a deadline at `ours` is given up to drift.
    pub fn drift_margin(&self, ours: Instant) -> Duration {
        (ours - self.received) / DRIFT_PARTS
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn ms(ms: u64) -> Instant {
        Instant::from_nanos(ms * 1_000_000)
    }

    #[test]
    fn a_late_reading_does_not_spoil_a_good_one() {
        let mut clock = PeerClock::new(ms(500_000), ms(1000));
        clock.observe(ms(500_100), ms(21_100));
        assert_eq!(clock.translate(ms(31_000)), ms(528_750));
        clock.observe(ms(530_000), ms(31_000));
        assert_eq!(clock.translate(ms(33_400)), ms(532_300));
    }

    #[test]
    fn a_deadline_is_not_late_after_an_hour_of_the_fastest_clock_against_the_slowest() {
        let (ours, theirs) = (|s: u64| ms(s * 1020), |s: u64| ms(s * 980));
        let mut clock = PeerClock::new(theirs(0), ours(0));
        (1..=3600).for_each(|s| clock.observe(theirs(s), ours(s)));
        let translated = clock.translate(ours(3609));
        assert!(translated <= theirs(3609), "{:?} late", translated - theirs(3609));
    }

    proptest! {
        #[test]
        fn a_translated_deadline_is_never_later(
            origin_ms in 0..1u64 << 36,
            (our_rate, their_rate) in (98..=102u64, 98..=102u64),
            readings in prop::collection::vec((0..60_000u64, 0..30_000u64), 1..8),
            deadline_ms in 0..600_000u64,
        ) {
            let theirs = |ours_ms: u64| {
                ms(origin_ms) + Duration::from_nanos(ours_ms * 1_000_000 * their_rate / our_rate)
            };
            let mut clock = PeerClock::new(theirs(0), ms(0));
            let mut now_ms = 0;
            for (pause_ms, delay_ms) in readings {
                let reading = theirs(now_ms + pause_ms);
                now_ms += pause_ms + delay_ms;
                clock.observe(reading, ms(now_ms));
            }
            prop_assert!(clock.translate(ms(deadline_ms)) <= theirs(deadline_ms));
        }
    }
}
