//! Computers whose hypervisor withholds their time in bursts, which their own counts of CPU hide.

use std::sync::Arc;

use futures::future::join_all;
use roost_sim::peak::{Fault, Scenario, Traffic, fleet};
use roost_sim::{Bursts, Hardware, Host, Setup, World};

use crate::script::*;

const HALF: Bursts = Bursts { runs_ms: 300, withheld_ms: 300 };
const MOST: Bursts = Bursts { runs_ms: 40, withheld_ms: 360 };

fn a_computer_each(count: usize) -> Setup {
    let hardware = Some(Hardware { computers: count, cores: 2, bucket_servers: 1 });
    Setup { hardware, hiccup_percent: 0, ..hosts(count) }
}

fn struggling(world: &World) -> usize {
    world.hosts().iter().filter_map(|it| it.node()).filter(|it| it.is_struggling()).count()
}

/// P2160 and P2161.
#[test]
fn a_slow_computer_loses_nothing_and_soon_slows_nobody() {
    for bursts in [HALF, MOST] {
        let hardware = Some(Hardware { computers: 6, cores: 2, bucket_servers: 1 });
        let scenario = Scenario {
            setup: Setup { hardware, ..fleet(12) },
            machines_per_host: 60,
            traffic: Traffic::Reference,
            load_percent: 100,
            popular_per_s: 0,
            fault: Fault::Withhold(bursts),
            victims: 0,
            length: seconds(35),
            aftermath: seconds(5),
        };
        let mut report = scenario.run(0);
        let dials: u64 = report.seconds.drain(..).map(|second| second.dials).sum();
        println!("{dials} dials, and {report:#?}");
        assert_eq!(report.violation, None);
        assert_eq!((report.victims_robbed, report.others_robbed, report.memories_lost), (0, 0, 0));
        assert_eq!((report.unserved, dials), (0, 0));
        assert!(report.victims_p99 < seconds(5));
        let (theirs, others) = report.lasting_p99;
        assert!(others < report.calm_p99 * 6 / 5);
        assert!(theirs < report.calm_p99 * 2);
    }
}

/// P2161.
#[test]
fn a_slow_host_is_unhealthy_before_it_resigns_and_healthy_once_it_runs_again() {
    scenario_times(3, a_computer_each(5), async |world| {
        let names = populate(world, "m", 5, 0).await;
        world.pass_ms(6000).await;
        let (owner, _) = owner_and_others(world, &names[0]);
        let watch = async {
            assert!(world.until(seconds(8), || struggling(world) == 1).await);
            assert_eq!(world.oracle().counted("leases resigned"), 0);
            world.pass_ms(8000).await;
            assert_eq!((world.oracle().counted("leases resigned"), struggling(world)), (1, 1));
        };
        futures::join!(world.withhold(&owner, MOST, seconds(17)), watch);
        assert!(world.until(seconds(8), || struggling(world) == 0).await);
    });
}

#[test]
fn no_host_is_unhealthy_or_resigns_when_most_are_slow() {
    scenario_times(3, a_computer_each(5), async |world| {
        populate(world, "m", 10, 0).await;
        world.pass_ms(6000).await;
        let hosts = world.hosts();
        let withhold = async |host: &Arc<Host>| world.withhold(host, MOST, seconds(20)).await;
        let watch = world.until(seconds(30), || struggling(world) > 0);
        let (_, has_struggled) = futures::join!(join_all(hosts[..3].iter().map(withhold)), watch);
        assert!(!has_struggled);
        assert_eq!(world.oracle().counted("leases resigned"), 0);
    });
}

/// P2162.
#[test]
fn a_slow_host_that_can_serve_keeps_its_machines_while_the_fleet_absorbs_a_loss() {
    scenario_times(3, a_computer_each(9), async |world| {
        let names = populate(world, "m", 18, 0).await;
        world.pass_ms(6000).await;
        let (owner, others) = owner_and_others(world, &names[0]);
        others[..3].iter().for_each(|host: &Arc<Host>| _ = world.kill(host));
        world.pass_ms(8000).await;
        world.withhold(&owner, Bursts { runs_ms: 50, withheld_ms: 200 }, seconds(30)).await;
        assert_eq!((world.oracle().counted("leases resigned"), struggling(world)), (0, 1));
        assert!(is_on(world, &names[0], &owner));
    });
}
