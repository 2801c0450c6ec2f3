//! What faults may cost a small fleet at its peak load, on computers that can run short.
//! `examples/faults_at_peak.rs` has the large fleets.

use roost_sim::peak::{Fault, Report, Scenario, fleet};
use roost_sim::{Hardware, Setup};
use roost_types::tuning::MAX_RIDE_OUT;

use crate::script::seconds;

/// Ten hosts on two computers.
fn at_peak(fault: Fault, victims: usize, length_s: u64) -> Scenario {
    let hardware = Some(Hardware { computers: 2, cores: 4, bucket_servers: 1 });
    Scenario {
        setup: Setup { hardware, ..fleet(10) },
        machines_per_host: 100,
        load_percent: 100,
        fault,
        victims,
        length: seconds(length_s),
        aftermath: seconds(20),
    }
}

/// Runs it, and demands that no running host is robbed of its lease or of a guest's memory.
fn run(scenario: &Scenario) -> Report {
    let report = Report { seconds: Vec::new(), ..scenario.run(0) };
    println!("{report:#?}");
    assert_eq!(report.violation, None);
    assert_eq!((report.victims_robbed, report.others_robbed, report.memories_lost), (0, 0, 0));
    report
}

#[test]
fn warm_wakes_do_not_notice_a_bucket_that_is_frozen_for_five_seconds() {
    let report = run(&at_peak(Fault::Freeze, 0, 5));
    assert!(report.others_p99 < 2 * report.calm_p99);
    assert_eq!(report.unserved, 0);
}

#[test]
fn with_the_longest_ride_out_only_writes_to_volumes_notice_a_freeze_of_45_seconds() {
    let mut scenario = at_peak(Fault::Freeze, 0, 45);
    scenario.setup.ride_out = MAX_RIDE_OUT;
    let report = run(&scenario);
    assert!(report.others_p99 < 2 * report.calm_p99);
    assert!(report.slowest_without_volume < seconds(1));
    assert!(report.recovered_p99 < 2 * report.calm_p99);
}

#[test]
fn an_even_split_refuses_at_once_and_so_serves_every_request_within_its_retries() {
    let report = run(&at_peak(Fault::Cut, 5, 35));
    assert!(report.refusal_p99 < seconds(1));
    assert_eq!((report.unserved, report.resignations), (0, 0));
}

#[test]
fn hosts_that_are_cut_off_hand_their_machines_over_with_their_memory() {
    let report = run(&at_peak(Fault::Cut, 2, 20));
    assert!(report.victims_p99 < seconds(10));
    assert_eq!(report.unserved, 0);
}

#[test]
fn hosts_on_a_starved_computer_hand_their_machines_over_in_time() {
    let hardware = Some(Hardware { computers: 4, cores: 2, bucket_servers: 1 });
    let setup = Setup { hardware, ..fleet(12) };
    let report = run(&Scenario { setup, ..at_peak(Fault::Starve, 0, 40) });
    assert_eq!(report.unserved, 0);
    assert!(report.resignations > 0);
}

#[test]
fn a_fleet_on_too_few_cores_loses_no_memory_when_a_third_is_cut_off() {
    let hardware = Some(Hardware { computers: 1, cores: 1, bucket_servers: 1 });
    let setup = Setup { hardware, ..fleet(24) };
    run(&Scenario { setup, load_percent: 24, ..at_peak(Fault::Cut, 8, 22) });
}
