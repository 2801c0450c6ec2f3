//! What faults cost a fleet whose cores are already 60% busy.

use roost_sim::peak::{Fault, Report, Scenario};

use crate::script::*;

/// However slow a fault makes the fleet, no answer may be wrong and no living host may be robbed.
fn run(fault: Fault, length_s: u64) -> Report {
    let mut scenario = Scenario::busy_linux(fault, seconds(length_s));
    // The short ride-out has an outage pause the fleet, which then has a backlog.
    scenario.setup.has_ride_out_flag = fault == Fault::Freeze;
    let mut report = scenario.run(0);
    let seconds = std::mem::take(&mut report.seconds);
    println!("{report:#?}");
    assert_eq!((&report.violation, report.others_robbed, report.memories_lost), (&None, 0, 0));
    Report { seconds, ..report }
}

#[test]
fn the_peak_load_keeps_the_cores_about_60_percent_busy_and_is_all_served() {
    let report = run(Fault::None, 0);
    let cpu = report.seconds.iter().map(|it| it.cpu).sum::<f64>() / report.seconds.len() as f64;
    assert!((0.5..0.7).contains(&cpu), "the cores are {cpu:.2} busy");
    assert_eq!(report.unserved, 0);
    assert!(report.all_p99 < seconds(1));
}

/// Twelve cold restores need 10 s of CPU, and the fleet has three or four cores to spare.
#[test]
fn a_killed_hosts_machines_answer_within_seconds_in_a_busy_fleet_and_hold_up_few_others() {
    let report = run(Fault::Kill, 0);
    assert_eq!(report.unserved, 0);
    assert!(report.victims_p99 < seconds(7) && report.others_p99 < seconds(2));
}

#[test]
fn a_silent_zone_of_a_busy_fleet_leaves_no_request_unserved() {
    assert_eq!(run(Fault::LoseComputer, 0).unserved, 0);
}

/// P851. Its 24 cold restores need 20 s of CPU, and the other zones have under three cores to spare.
#[test]
#[should_panic(expected = "the lost machines answered late")]
fn known_bug_a_silent_zones_emulated_machines_answer_within_ten_seconds_in_a_busy_fleet() {
    let report = run(Fault::LoseComputer, 0);
    assert!(report.victims_p99 < seconds(10), "the lost machines answered late");
}

#[test]
fn a_surge_waits_in_the_hosts_so_that_guests_seldom_work_for_clients_that_have_gone() {
    let wasted = run(Fault::Surge, 15).wasted;
    assert!(wasted < 200, "guests worked on {wasted} requests for nobody");
}

/// P1860.
#[test]
#[should_panic(expected = "the fleet stayed swamped")]
fn known_bug_a_busy_fleet_is_as_usual_15_s_after_an_outage_of_the_bucket() {
    let report = run(Fault::Freeze, 30);
    let has_recovered = report.unserved_afterwards == 0 && report.usual_after <= seconds(15);
    assert!(has_recovered, "the fleet stayed swamped");
}

/// P1860.
#[test]
#[should_panic(expected = "the fleet stayed swamped")]
fn known_bug_a_busy_fleet_is_as_usual_10_s_after_a_surge() {
    assert!(run(Fault::Surge, 15).usual_after <= seconds(10), "the fleet stayed swamped");
}

#[test]
fn a_rolling_restart_of_a_busy_fleet_leaves_no_request_unserved() {
    let report = run(Fault::Roll, 60);
    assert_eq!(report.unserved, 0);
    assert!(report.all_p99 < seconds(3));
}

#[test]
fn a_rolling_restart_that_waits_for_the_fleet_to_settle_moves_few_machines_twice() {
    let report = run(Fault::RollSettled, 100);
    assert!(report.all_p99 < seconds(2) && report.unserved == 0, "requests stalled");
    // The first host's 12 have no restarted host to go to, and the last host must be given some.
    assert!(report.moved[1] < 30, "{:?}", report.moved);
}

fn cpu_spread_after_a_kill(seed: u64) -> f64 {
    let report = Scenario::busy_linux(Fault::Kill, seconds(0)).run(seed);
    report.cpu_spread_after.expect("the load lasts that long")
}

/// P3298. A move costs its machine more than a busy host does.
#[test]
fn no_machine_moves_because_its_host_is_short_of_cpu() {
    let scenario = Scenario::busy_linux(Fault::None, seconds(60));
    let report = Scenario { popular_per_s: 60, ..scenario }.run(0);
    let uneven = report.cpu_spread_after.expect("the load lasts that long");
    assert_eq!((report.violation, report.moved), (None, [0; 3]));
    assert!(uneven > 0.2, "the cores were only {uneven:.2} apart");
}

/// P2040.
#[test]
#[should_panic(expected = "the cores stayed uneven")]
fn known_bug_the_cores_are_within_20_points_of_each_other_30_s_after_a_host_is_killed() {
    assert!((0..24).all(|seed| cpu_spread_after_a_kill(seed) < 0.2), "the cores stayed uneven");
}

#[test]
fn by_default_a_busy_fleet_in_three_zones_serves_every_request_through_an_outage_of_30_s() {
    let report = Scenario::busy_linux(Fault::Freeze, seconds(30)).run(0);
    assert_eq!((&report.violation, report.others_robbed, report.memories_lost), (&None, 0, 0));
    assert_eq!(report.unserved, 0);
    assert!(report.usual_after <= seconds(15), "{:?}", report.usual_after);
}
