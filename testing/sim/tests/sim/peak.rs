//! What faults may cost a small fleet at its peak load, on computers that can run short.
//! `examples/faults_at_peak.rs` has the large fleets.

use roost_sim::peak::{Fault, Report, Scenario, Traffic, fleet};
use roost_sim::{Hardware, Setup, World};
use roost_types::Code;
use roost_types::tuning::MAX_RIDE_OUT;

use crate::script::*;

/// Ten hosts on two computers.
fn at_peak(fault: Fault, victims: usize, length_s: u64) -> Scenario {
    let hardware = Some(Hardware { computers: 2, cores: 4, bucket_servers: 1 });
    Scenario {
        setup: Setup { hardware, ..fleet(10) },
        machines_per_host: 100,
        traffic: Traffic::Reference,
        load_percent: 100,
        popular_per_s: 0,
        fault,
        victims,
        length: seconds(length_s),
        aftermath: seconds(20),
    }
}

/// Runs it, and demands that no running host is robbed of its lease or of a guest's memory.
fn run(scenario: &Scenario) -> Report {
    let mut report = scenario.run(0);
    let seconds = std::mem::take(&mut report.seconds);
    println!("{report:#?}");
    report.seconds = seconds;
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

/// P851. The cold wakes that are asked for need more bytes than the bucket can send.
#[test]
#[should_panic(expected = "machines answered late")]
fn known_bug_after_every_host_is_wiped_at_the_peak_machines_answer_within_ten_seconds() {
    let report =
        run(&Scenario { load_percent: 140, machines_per_host: 200, ..at_peak(Fault::Wipe, 0, 0) });
    assert!(report.others_p99 < seconds(10), "machines answered late");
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
    // With a hundred peers, handshakes would take all the CPU that those hosts have.
    assert!(report.seconds.iter().map(|second| second.dials).sum::<u64>() < 50);
}

#[test]
fn a_host_whose_tasks_wait_for_seconds_keeps_its_lease_and_its_guests_and_refuses_new_requests() {
    let hardware = Some(Hardware { computers: 3, cores: 4, bucket_servers: 1 });
    scenario_times(4, Setup { hardware, ..hosts(3) }, async |world| {
        let name = &populate(world, "m", 1, 0).await[0];
        let (owner, others) = owner_and_others(world, name);
        let ask = async {
            world.pass_ms(5000).await;
            let refusal = count_at(world, &owner, name).await;
            assert_eq!(code(&refusal), Some(Code::Overloaded));
            traffic(world, &others, std::slice::from_ref(name), seconds(15)).await;
        };
        futures::join!(world.swamp(&owner, seconds(8), seconds(30)), ask);
        world.pass_ms(15_000).await;
        count_at(world, &others[0], name).await.expect("it is served again");
        assert_eq!(world.oracle().counted("leases ended"), 0);
        assert_eq!(world.oracle().counted("memories lost on living hosts"), 0);
    });
}

#[test]
fn nobody_resigns_when_all_are_starved() {
    let hardware = Some(Hardware { computers: 1, cores: 8, bucket_servers: 1 });
    let setup = Setup { hardware, ..fleet(12) };
    assert_eq!(run(&Scenario { setup, ..at_peak(Fault::Starve, 0, 40) }).resignations, 0);
}

#[test]
fn a_fleet_on_too_few_cores_loses_no_memory_when_a_third_is_cut_off() {
    let hardware = Some(Hardware { computers: 1, cores: 1, bucket_servers: 1 });
    let setup = Setup { hardware, ..fleet(24) };
    run(&Scenario { setup, load_percent: 24, ..at_peak(Fault::Cut, 8, 22) });
}

/// An ordinary thread waits 1.8 s for a core, or 9 s where hosts may raise their priority.
#[test]
fn a_host_whose_threads_wait_seconds_for_a_core_loses_no_memory() {
    for (has_priority, spinners) in [(false, 600), (true, 3000)] {
        let hardware = Some(Hardware { computers: 3, cores: 1, bucket_servers: 1 });
        scenario_times(3, Setup { hardware, has_priority, ..hosts(3) }, async |world| {
            let names = populate(world, "m", 3, 0).await;
            world.pass_ms(3000).await;
            let (owner, others) = owner_and_others(world, &names[0]);
            let asking = traffic(world, &others[..1], &names, seconds(40));
            futures::join!(world.starve(&owner, spinners, seconds(40)), asking);
            assert_eq!(world.oracle().counted("memories lost on living hosts"), 0);
        });
    }
}

/// Hosts that each have a computer, and may not raise their priority.
fn unprivileged() -> Setup {
    Setup { hardware: Some(Hardware { computers: 3, cores: 1, bucket_servers: 1 }), ..hosts(3) }
}

#[test]
fn a_host_without_priority_keeps_its_lease_through_waits_of_more_than_a_term() {
    scenario_times(3, unprivileged(), async |world| {
        let names = populate(world, "m", 3, 0).await;
        world.pass_ms(3000).await;
        let (owner, others) = owner_and_others(world, &names[0]);
        // To its peers, a host that waits for a core is one that is stopped.
        let waits = async {
            for _ in 0..4 {
                let waiting = world.pause(&owner);
                world.pass_ms(5000).await;
                drop(waiting);
                world.pass_ms(1000).await;
            }
        };
        futures::join!(waits, traffic(world, &others[..1], &names, seconds(25)));
        assert_eq!(world.oracle().counted("leases ended"), 0);
        assert_eq!(world.oracle().counted("memories lost on living hosts"), 0);
    });
}

/// Its witnesses' knocks are lost, which does not show that it is gone.
#[test]
fn a_host_without_priority_keeps_its_lease_through_long_waits_though_it_is_cut_off() {
    scenario_times(3, unprivileged(), async |world| {
        let names = populate(world, "m", 3, 0).await;
        world.pass_ms(3000).await;
        let (owner, others) = owner_and_others(world, &names[0]);
        let cut = split(world, std::slice::from_ref(&owner), &others);
        let waiting = world.pause(&owner);
        world.pass_ms(5000).await;
        drop((waiting, cut));
        traffic(world, &others[..1], &names, seconds(5)).await;
        assert_eq!(world.oracle().counted("leases ended"), 0);
    });
}

#[test]
fn a_host_without_priority_is_still_replaced_in_time() {
    for (fault, limit_ms) in
        [("killed", 3500), ("restarted", 3500), ("frozen", 8000), ("unplugged", 8000)]
    {
        scenario_times(3, unprivileged(), async |world| {
            let names = populate(world, "m", 3, 0).await;
            world.pass_ms(3000).await;
            let ((owner, others), began) = (owner_and_others(world, &names[0]), world.now());
            let _frozen = (fault == "frozen").then(|| world.pause(&owner));
            let alone = std::slice::from_ref(&owner);
            let _cut = (fault == "unplugged").then(|| split(world, alone, &others));
            if fault != "frozen" {
                world.kill(&owner);
            }
            if fault == "restarted" {
                world.restart(&owner);
            }
            world.pass_ms(2000).await;
            while count_at(world, &others[0], &names[0]).await.is_err() {}
            let took = world.now() - began;
            assert!(took.as_millis() < limit_ms, "{fault}: {took:?}");
        });
    }
}

fn one_core_each() -> Setup {
    Setup { hardware: Some(Hardware { computers: 3, cores: 1, bucket_servers: 1 }), ..hosts(3) }
}

/// Each of a host's threads waits 9 s for a core, so to its peers it is stopped. Returns whether it has
/// kept a machine that was asked for meanwhile.
async fn starve_an_owner(world: &World) -> bool {
    let names = populate(world, "m", 3, 0).await;
    let (owner, others) = owner_and_others(world, &names[0]);
    let asking = traffic(world, &others[..1], &names, seconds(20));
    futures::join!(world.starve(&owner, 3000, seconds(20)), asking);
    is_on(world, &names[0], &owner)
}

/// L22.
#[test]
fn a_host_without_priority_loses_no_memory_however_starved() {
    scenario_times(1, one_core_each(), async |world| {
        starve_an_owner(world).await;
        world.demand_guests_kept().await;
        let taken = world.oracle().counted("memories lost on living hosts");
        assert!(taken > 0 && world.oracle().counted("guests set aside") == taken);
    });
}

/// The oracle checks every answer.
#[test]
fn a_host_without_priority_that_gets_no_cpu_loses_no_more_than_a_crash_would() {
    scenario_times(1, one_core_each(), async |world| {
        assert!(!starve_an_owner(world).await, "it was not taken for stopped");
        world.pass_ms(30_000).await;
        world.demand_answers().await;
        world.oracle().check_bucket();
    });
}
