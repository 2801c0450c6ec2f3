//! Since when the bucket has taken this host's writes of its lease. No I/O.
//!
//! An outage makes every lease look silent. So a watcher ends one only after a whole term in which
//! it could write its own (`ProbeWithWrites` in the model), and the holder therefore could too. Writes that
//! a peer has relayed show less, since the holder may not reach that peer.

use std::time::Duration;

use roost_types::Instant;

use super::TERM;
use crate::tuning::{MAX_PROBE_GAP, MAX_PROBE_TIME, MAX_SLOW_PROBE_TIME};

pub(super) struct Probes {
    /// The start of the present run of timely writes. Just after an outage it lies in the future.
    well_since: Instant,
    last_acknowledged: Instant,
    /// When the first write was sent that has failed since then.
    failing_since: Option<Instant>,
    /// When the present run of renewals began that were each acknowledged at the first try, in time
    /// or not, and when the last of them was.
    steady: (Instant, Instant),
    /// How long the last of them took.
    latency: Duration,
    /// When a write last landed while this host's own way was late.
    indirect_at: Instant,
}

impl Probes {
    /// For a host whose first write has been acknowledged just `now`.
    pub fn new(now: Instant) -> Self {
        let (steady, latency) = ((now, now), Duration::ZERO);
        let (well_since, last_acknowledged, indirect_at) = (now, now, now);
        Self { well_since, last_acknowledged, failing_since: None, steady, latency, indirect_at }
    }

    pub fn on_acknowledged(&mut self, sent: Instant, now: Instant) {
        if now - sent > MAX_PROBE_TIME {
            return self.on_failed(sent);
        }
        if let Some(since) = self.failing_since.take() {
            // A bucket that has been away comes back to a crowd, and to some hosts later than to
            // others. So the holders are given as long again, up to one more term.
            self.well_since = self.well_since.max(now + TERM.min(now - since));
        } else if sent - self.last_acknowledged > MAX_PROBE_GAP {
            // A probe vouches for so long a gap before it, whether it is the first or not.
            self.well_since = self.well_since.max(sent - MAX_PROBE_GAP);
        }
        self.last_acknowledged = now;
    }

    /// The first write of a renewal was acknowledged, however late.
    pub fn on_first_try(&mut self, sent: Instant, now: Instant) {
        let (since, last) = self.steady;
        let is_unbroken = sent - last <= MAX_PROBE_GAP && now - sent <= MAX_SLOW_PROBE_TIME;
        self.steady = (if is_unbroken { since } else { now }, now);
        self.latency = (now - sent).min(MAX_SLOW_PROBE_TIME);
    }

    /// For how long the bucket has lost no write of this host's, though it may be slow.
    pub fn steady_for(&self, now: Instant) -> Duration {
        let (since, last) = self.steady;
        if now - last <= MAX_PROBE_GAP + self.timeout() { last - since } else { Duration::ZERO }
    }

    pub fn latency(&self) -> Duration {
        self.latency
    }

    /// After how long a call on another's lease is taken to be lost, going by this host's writes.
    pub fn timeout(&self) -> Duration {
        MAX_PROBE_TIME.max(2 * self.latency)
    }

    pub fn on_failed(&mut self, sent: Instant) {
        self.failing_since.get_or_insert(sent);
    }

    /// A write has landed, but this host's own way is late, and so it relays for nobody.
    pub fn on_indirect(&mut self, now: Instant) {
        self.indirect_at = now;
    }

    /// For how much of [`Probes::well_for`] its own way has been in time.
    pub fn direct_for(&self, now: Instant) -> Duration {
        self.well_for(now).unwrap_or_default().min(self.last_acknowledged - self.indirect_at)
    }

    /// For how long the bucket has been there without a break. None if the last write failed.
    pub fn well_for(&self, now: Instant) -> Option<Duration> {
        let is_current = now - self.last_acknowledged <= MAX_PROBE_GAP;
        let well_for = if is_current { now - self.well_since } else { Duration::ZERO };
        self.failing_since.is_none().then_some(well_for)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(ms: u64) -> Instant {
        Instant::default() + Duration::from_millis(ms)
    }

    fn well_ms(probes: &Probes, ms: u64) -> Option<u128> {
        probes.well_for(at(ms)).map(|well_for| well_for.as_millis())
    }

    fn probe_from(probes: &mut Probes, from_ms: u64, to_ms: u64) {
        (from_ms..=to_ms).step_by(500).for_each(|ms| probes.on_acknowledged(at(ms), at(ms + 50)));
    }

    #[test]
    fn a_time_without_probes_does_not_count() {
        let mut probes = Probes::new(at(0));
        probe_from(&mut probes, 500, 3000);
        assert_eq!((well_ms(&probes, 3500), well_ms(&probes, 3900)), (Some(3500), Some(0)));
        probe_from(&mut probes, 9000, 10_000);
        assert_eq!(well_ms(&probes, 10_100), Some(1850));
    }

    #[test]
    fn a_probe_that_fails_or_is_late_begins_the_count_again() {
        let mut probes = Probes::new(at(0));
        probes.on_failed(at(500));
        assert_eq!(well_ms(&probes, 550), None);
        probe_from(&mut probes, 550, 2050);
        assert_eq!(well_ms(&probes, 2100), Some(1400));
        probes.on_acknowledged(at(2550), at(3600));
        assert_eq!(well_ms(&probes, 3600), None);
    }

    #[test]
    fn after_a_long_outage_the_count_begins_a_term_late() {
        let mut probes = Probes::new(at(0));
        probes.on_failed(at(500));
        probe_from(&mut probes, 60_000, 63_000);
        assert_eq!(well_ms(&probes, 63_050), Some(500));
    }
}
