//! From records to reports.

use proptest::prelude::*;
use roost_client::Wake;

use super::*;
use crate::checker::{Rollback, Violation};
use crate::generator::open_loop::{Creation, Intent, Measurements, Sample, Served};

/// A wake of a machine last seen on host `owner`, answered by `host` if by any.
fn wake(owner: u16, host: Option<u16>, wait_ms: u32) -> Sample {
    let served = host.map(|host| Served {
        wait_us: wait_ms * 1000,
        wake: Wake::Warm,
        host,
        forwarded: None,
    });
    Sample { due_ms: 0, late_us: 1, intent: Intent::Wake, owner: Some(owner), served }
}

fn record(hosts: [&str; 2], samples: Vec<Sample>) -> Record {
    Record {
        loads: vec![Workload::reference(2, 1.0)],
        load_factor: 1.0,
        hosts: 2,
        duration: Duration::from_secs(1),
        creation: Creation { from: SystemTime::UNIX_EPOCH, to: SystemTime::now() },
        measurements: Measurements {
            samples,
            hosts: hosts.map(String::from).into(),
            ..Measurements::default()
        },
        verdict: Default::default(),
        floor: vec![1000],
        floor_under_load: vec![2000],
        bucket_reads: Vec::new(),
        bucket_writes: Vec::new(),
        costs: Some(costs::Costs::default()),
        killed: BTreeSet::new(),
        caches_wiped: false,
        paused: None,
    }
}

#[test]
fn a_wake_that_is_never_served_counts_as_the_slowest() {
    let samples = (1..=98).map(|ms| wake(0, Some(0), ms)).chain([wake(0, None, 0); 2]);
    let report = Report::new(&record(["a", "b"], samples.collect()));
    let wakes = report.waits.together.unwrap();
    assert_eq!((wakes.p50_ms, wakes.p90_ms, wakes.p99_ms), (50.0, 90.0, f64::INFINITY));
    assert!(report.to_string().ends_with("wake p50 50.00 ms, p99 never ms\n"));
}

#[test]
fn merged_records_set_a_killed_hosts_machines_apart() {
    let mut merged = record(["a", "b"], vec![wake(0, Some(1), 3000), wake(0, Some(0), 1)]);
    let other = record(["b", "a"], vec![wake(1, Some(0), 4000), wake(0, Some(0), 2)]);
    merged.merge(Record::decode(&other.encode().unwrap()).unwrap()).unwrap();
    assert!(merged.merge(other).is_err());
    merged.killed.insert("a".into());
    let report = Report::new(&merged);
    let orphans = report.deaths.unwrap().their_machines.unwrap();
    assert_eq!((orphans.count, orphans.p50_ms), (2, 3000.0));
    assert_eq!((report.machines, report.waits.together.unwrap().max_ms), (1800, 2.0));
}

#[test]
fn going_back_is_wrong_unless_that_host_was_killed() {
    let mut record = record(["a", "b"], Vec::new());
    record.verdict.rollbacks.push(Rollback {
        machine: "vole".into(),
        host: "a".into(),
        skipped_an_epoch: false,
        has_stayed: false,
        woke_us: 1,
        from_us: 2,
        violation: Violation { at_us: 3, evidence: "it went back".into() },
    });
    record.killed.insert("b".into());
    assert_eq!(Report::new(&record).answers.wrong, 1);
    record.killed.insert("a".into());
    assert_eq!(Report::new(&record).answers.wrong, 0);
}

proptest! {
    #[test]
    fn a_damaged_record_never_panics(damage: Vec<(prop::sample::Index, u8)>, junk: Vec<u8>) {
        let mut whole = record(["a", "b"], vec![wake(0, Some(1), 3); 4]);
        let mut bytes = record(["b", "a"], vec![wake(0, Some(1), 3); 4]).encode().unwrap();
        damage.into_iter().take(3).for_each(|(at, byte)| *at.get_mut(&mut bytes) = byte);
        prop_assert!(Record::decode(&junk).is_err());
        if let Ok(damaged) = Record::decode(&bytes) {
            Report::new(&damaged).to_string();
            let _ = whole.merge(damaged);
            Report::new(&whole).to_string();
        }
    }
}
