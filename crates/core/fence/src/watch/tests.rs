//! One watch, driven by hand through the rules of the model.

use std::time::Duration;

use roost_store::ETag;
use roost_types::{FleetFormat, Incarnation, IncarnationId, Instant};

use super::state::{Step, Verdict, Watch};
use crate::lease::{Heartbeat, Layout, LeaseRecord, LeaseState, LeaseVersion};
use crate::tuning::KNOCK_TIMEOUT;

const ME: IncarnationId = IncarnationId(1);
const HOLDER: IncarnationId = IncarnationId(2);
const RIDE_OUT: Duration = Duration::from_secs(20);
const WELL: Option<Duration> = Some(Duration::MAX);

fn at(ms: u64) -> Instant {
    Instant::default() + Duration::from_millis(ms)
}

fn version(number: u64, witnesses: &[IncarnationId]) -> LeaseVersion {
    let (host, address) = ("host".parse().unwrap(), ([10, 0, 0, 1], 1).into());
    let first = LeaseRecord::first(Incarnation { id: HOLDER, host, address }, FleetFormat::NEWEST);
    let mut record = first.with_witnesses(witnesses.to_vec(), RIDE_OUT);
    record.number = number;
    LeaseVersion { record, etag: ETag(number.to_string()), layout: Layout::Flat }
}

/// A watch, the version that the bucket holds, and a clock.
struct Rig {
    watch: Watch,
    stored: LeaseVersion,
    now_ms: u64,
    reads: u32,
    /// Until when a knock does not find the holder gone.
    there_until_ms: u64,
}

impl Rig {
    fn new(witnesses: &[IncarnationId]) -> Self {
        Self {
            watch: Watch::new(ME),
            stored: version(1, witnesses),
            now_ms: 0,
            reads: 0,
            there_until_ms: u64::MAX,
        }
    }

    fn is_granted(&mut self, number: u64) -> bool {
        let (sent, ride_out) = (at(0), RIDE_OUT);
        let heartbeat = Heartbeat { holder: HOLDER, witness: ME, number, ride_out, sent };
        self.watch.on_heartbeat(heartbeat, at(self.now_ms)).is_some()
    }

    /// Lets time pass until `ms`. Stops early, with the time, if an ending is sent.
    fn run_until(&mut self, ms: u64, well_for: impl Fn(u64) -> Option<Duration>) -> Option<u64> {
        while self.now_ms < ms {
            match self.watch.step(well_for(self.now_ms), at(self.now_ms)) {
                Step::Read => {
                    self.reads += 1;
                    self.watch.on_read(Some(self.stored.clone()), at(self.now_ms));
                }
                Step::Knock(_) => {
                    let is_there = self.now_ms < self.there_until_ms;
                    self.now_ms += if is_there { 1 } else { KNOCK_TIMEOUT.as_millis() as u64 };
                    self.watch.on_knocked(is_there, at(self.now_ms));
                }
                Step::End(_) => return Some(self.now_ms),
                Step::Wait(until) => self.now_ms = ms.min(until.as_nanos().div_ceil(1_000_000)),
                Step::Forget => self.now_ms = ms,
            }
        }
        None
    }

    fn ends_at(&mut self, by_ms: u64) -> Option<u64> {
        self.run_until(by_ms, |_| WELL)
    }

    /// Heartbeats for the stored version come until `ms`, or until an ending is sent.
    fn hear_until(&mut self, ms: u64) -> Option<u64> {
        while self.is_granted(self.stored.record.number) && self.now_ms < ms {
            if let ended @ Some(_) = self.ends_at(self.now_ms + 250) {
                return ended;
            }
        }
        None
    }

    /// A witness that has sent an ending, and heard nothing of it.
    fn ending() -> Self {
        let mut rig = Self::new(&[ME]);
        rig.hear_until(1000);
        assert!(rig.ends_at(9000).is_some());
        rig.watch.on_ending_failed(at(rig.now_ms));
        rig
    }
}

#[test]
fn a_witness_reads_nothing_while_heartbeats_come_and_ends_a_lease_a_term_after_they_stop() {
    let mut rig = Rig::new(&[ME]);
    assert_eq!((rig.hear_until(10_000), rig.reads), (None, 0));
    assert_eq!(rig.ends_at(60_000), Some(12_750));
}

#[test]
fn a_witness_waits_longer_for_a_holder_that_may_starve_but_only_until_it_is_found_gone() {
    for (there_until_ms, ends_at_ms) in [(u64::MAX, 8250), (5000, 5253), (1000, 3750)] {
        let mut rig = Rig { there_until_ms, ..Rig::new(&[ME]) };
        rig.stored.record.may_starve = true;
        rig.hear_until(1000);
        assert_eq!(rig.ends_at(60_000), Some(ends_at_ms));
    }
}

#[test]
fn an_observer_waits_longer_for_a_relayed_version_but_only_until_its_holder_is_found_gone() {
    let cases = [(false, u64::MAX, 7500), (true, u64::MAX, 12_000), (true, 1000, 7500)];
    for (is_relayed, there_until_ms, stands_for_ms) in cases {
        let mut rig = Rig { there_until_ms, now_ms: 1000, ..Rig::new(&[]) };
        let record = rig.stored.record.with_witnesses(Vec::new(), Duration::from_millis(7500));
        rig.stored.record = record;
        rig.stored.record.is_relayed = is_relayed;
        rig.watch.on_missed(None, at(1000));
        assert_eq!(rig.ends_at(60_000), Some(1000 + stands_for_ms));
    }
}

#[test]
fn a_grant_begins_the_term_again() {
    let mut rig = Rig::new(&[ME]);
    rig.hear_until(1000);
    assert_eq!(rig.ends_at(3700), None);
    assert!(rig.is_granted(1));
    rig.watch.on_missed(None, at(3700));
    assert_eq!(rig.ends_at(60_000), Some(6200));
}

#[test]
fn a_version_that_no_heartbeat_has_named_begins_the_term_again() {
    let mut rig = Rig::new(&[ME]);
    rig.hear_until(1000);
    rig.ends_at(3000);
    rig.stored = version(2, &[ME]);
    assert_eq!(rig.ends_at(60_000), Some(3100 + 2500));
}

#[test]
fn that_version_is_read_as_soon_as_a_holder_that_is_missed_also_fails_to_send_a_heartbeat() {
    let mut rig = Rig::new(&[ME]);
    rig.hear_until(1000);
    rig.stored = version(2, &[ME]);
    rig.watch.on_missed(None, at(1000));
    assert_eq!(rig.ends_at(60_000), Some(1275 + 2500));
}

#[test]
fn a_host_that_is_not_named_forgets_the_holder_unless_it_is_missed() {
    let mut rig = Rig::new(&[IncarnationId(9)]);
    rig.hear_until(1000);
    assert_eq!((rig.ends_at(60_000), rig.reads), (None, 1));
    assert_eq!(rig.watch.step(WELL, at(60_000)), Step::Forget);
}

#[test]
fn an_observer_waits_for_the_recorded_ride_out_and_so_does_a_witness_of_a_revoked_lease() {
    let mut revoked = Rig::new(&[ME]);
    revoked.stored.record.state = LeaseState::Revoked;
    for mut rig in [Rig::new(&[IncarnationId(9)]), revoked] {
        rig.now_ms = 1000;
        rig.watch.on_missed(None, at(1000));
        assert_eq!(rig.ends_at(60_000), Some(21_000));
    }
}

#[test]
fn heartbeats_do_not_save_a_version_that_has_outlasted_its_ride_out() {
    assert_eq!(Rig::new(&[ME]).hear_until(60_000), Some(20_000));
}

#[test]
fn nobody_ends_a_lease_until_the_bucket_has_taken_its_own_writes_for_a_term() {
    for witnesses in [[ME], [IncarnationId(9)]] {
        let mut rig = Rig::new(&witnesses);
        rig.hear_until(1000);
        rig.watch.on_missed(None, at(1000));
        let well_for = |ms: u64| ms.checked_sub(50_000).map(Duration::from_millis);
        assert_eq!(rig.run_until(60_000, well_for), Some(52_500));
    }
}

#[test]
fn after_sending_an_ending_a_witness_grants_only_for_a_later_version() {
    let mut rig = Rig::ending();
    assert!(!rig.is_granted(1));
    assert!(rig.ends_at(9000).is_some() && !rig.is_granted(1), "it is sent again");
    assert!(rig.is_granted(2));

    let mut rig = Rig::ending();
    rig.stored = version(2, &[ME]);
    assert!(rig.ends_at(rig.now_ms + 1).is_none() && rig.is_granted(1));
}

#[test]
fn an_ending_is_remembered_for_as_long_as_a_grant_could_count() {
    let mut rig = Rig::ending();
    rig.watch.on_read(None, at(5000));
    assert!(!rig.is_granted(2));
    assert!(matches!(rig.watch.step(WELL, at(60_000)), Step::Wait(until) if until > at(63_000)));
}

#[test]
fn a_holder_is_called_alive_only_on_evidence_from_after_it_was_missed() {
    let mut rig = Rig::new(&[ME]);
    rig.hear_until(1000);
    rig.watch.on_missed(None, at(1100));
    assert_eq!(rig.watch.verdict(false, at(1100)), Verdict::Unknown);
    rig.hear_until(1250);
    assert_eq!(rig.watch.verdict(false, at(1250)), Verdict::Renewing);
    rig.ends_at(2500);
    assert_eq!(rig.watch.verdict(false, at(2500)), Verdict::Silent);
    assert_ne!(rig.watch.verdict(true, at(2500)), Verdict::Silent, "the bucket may be why");
}
