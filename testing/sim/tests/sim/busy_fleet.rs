//! What faults cost a fleet whose cores are already 60% busy, and what one throttled folder costs a host.

use futures::future::join_all;
use roost_sim::peak::{Fault, Report, Scenario};
use roost_sim::{Ask, Setup, Trouble, Work, World, name};
use roost_types::{LogName, Name, Settings};

use crate::script::*;

/// However slow a fault makes the fleet, no answer may be wrong and no living host may be robbed.
fn run(fault: Fault, length_s: u64) -> Report {
    let mut report = Scenario::busy_linux(fault, seconds(length_s)).run(0);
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

#[test]
fn a_killed_host_of_a_busy_fleet_leaves_no_request_unserved() {
    assert_eq!(run(Fault::Kill, 0).unserved, 0);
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

/// P1861.
#[test]
#[should_panic(expected = "requests stalled")]
fn known_bug_a_rolling_restart_of_a_busy_fleet_holds_few_requests_for_2_s() {
    assert!(run(Fault::Roll, 60).all_p99 < seconds(2), "requests stalled");
}

async fn create_writer(world: &World, name: &Name) {
    world.call(Ask::CreateVolume.of(name)).await.expect("all is well");
    let settings =
        Settings { volume: Some(name.clone()), idle_timeout_ms: 0, ..Settings::default() };
    world.call(Ask::Create { settings, is_named: true }.of(name)).await.expect("it is free");
    world.call(Ask::Request(Work::Volume).of(name)).await.expect("all is well");
}

/// P1862.
#[test]
#[should_panic(expected = "other volumes' writes were held up")]
fn known_bug_one_throttled_volume_holds_up_no_other_volumes_writes() {
    scenario_times(1, Setup { is_measured: true, ..hosts(1) }, async |world| {
        let names = Vec::from_iter((0..21).map(|number| name(format!("w{number}"))));
        join_all(names.iter().map(|name| create_writer(world, name))).await;
        let _refusals_are_measured = world.trouble(Trouble::Shortage);
        *world.throttled_log.lock() = Some(LogName::volume(&names[0]));
        let write = async |name| world.call(Ask::Request(Work::Volume).of(name)).await;
        let is_quick = async |number: u64| {
            world.pass_ms(5000 + 50 * number).await;
            let written =
                world.executor.within(seconds(1), write(&names[1 + number as usize % 20]));
            written.await.is_some_and(|outcome| outcome.is_ok())
        };
        let (_, quick) = futures::join!(write(&names[0]), join_all((0..300).map(is_quick)));
        assert!(quick.iter().all(|it| *it), "other volumes' writes were held up");
    });
}
