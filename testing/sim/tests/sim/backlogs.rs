//! What a failover or an overload may cost a fleet whose guests weigh what Linux machines do.

use roost_sim::peak::{Report, Scenario};

use crate::script::*;

fn run(scenario: &Scenario) -> Report {
    let report = Report { seconds: Vec::new(), ..scenario.run(0) };
    println!("{report:#?}");
    assert_eq!((&report.violation, report.others_robbed, report.memories_lost), (&None, 0, 0));
    report
}

/// The guest can answer 70 requests a second. Hosts without priority take 7 s to give a peer up.
#[test]
fn a_popular_guest_works_off_the_backlog_of_its_failover() {
    let mut scenario = Scenario { popular_per_s: 58, ..Scenario::linux(6) };
    scenario.setup.has_priority = false;
    let report = run(&scenario);
    assert_eq!(report.unserved, 0);
    assert!(report.victims_p99 < seconds(20));
}

/// The cores are a third busy before the loss, and the cold wakes then fill them for many seconds.
#[test]
fn the_rescue_of_a_third_of_the_fleet_does_not_shut_out_the_wakes_of_other_machines() {
    let report = run(&Scenario { load_percent: 60, victims: 2, ..Scenario::linux(6) });
    assert_eq!(report.unserved, 0);
    assert!(report.others_p99 < seconds(2));
}

/// P851. The idle sleeps of the survivors' own machines give way, which frees the cores for the rescue.
#[test]
fn half_busy_survivors_serve_a_lost_hosts_linux_machines_and_keep_their_own_wakes_quick() {
    let report = run(&Scenario { load_percent: 100, ..Scenario::linux(6) });
    assert_eq!(report.unserved, 0);
    assert!(report.victims_p99 < seconds(20) && report.others_p99 < seconds(2));
}

/// P851. The survivors have too few cores to start so many emulated guests in time. Only some seeds
/// are late, so this goes on until one is.
#[test]
#[should_panic(expected = "the lost machines answered late")]
fn known_bug_lost_linux_machines_answer_within_ten_seconds_on_half_busy_survivors() {
    for seed in 0..16 {
        let report = Scenario { load_percent: 100, ..Scenario::linux(6) }.run(seed);
        assert!(report.victims_p99 < seconds(10), "the lost machines answered late");
    }
}
