//! Fleets that span zones, and lose one.

use std::sync::Arc;

use futures::future::join_all;
use roost_sim::{Host, Setup, World};

use crate::script::*;

/// The hosts of the first zone, and the others.
fn first_zone(world: &World) -> (Vec<Arc<Host>>, Vec<Arc<Host>>) {
    let first = world.zone_at(world.hosts()[0].address());
    world.hosts().into_iter().partition(|host| world.zone_at(host.address()) == first)
}

fn zones_seen_by(host: &Host) -> usize {
    host.node().expect("it has started").hosts().iter().filter(|it| it.zone.is_some()).count()
}

/// With witnesses from anywhere, about one of these hosts in 20 would have all four in its own zone.
#[test]
fn every_lease_of_a_lost_zone_ends_in_a_term_whatever_the_ride_out() {
    scenario(Setup { zones: 2, ride_out: seconds(55), ..hosts(40) }, async |world| {
        world.pass_ms(4000).await;
        let (lost, _) = first_zone(world);
        lost.iter().for_each(|host| _ = world.kill(host));
        let have_ended = || world.oracle().counted("leases ended") == lost.len() as u64;
        assert!(world.until(seconds(4), have_ended).await);
    });
}

#[test]
fn a_lost_zones_machines_answer_in_time_and_spread_over_all_the_other_hosts() {
    scenario_times(3, Setup { zones: 3, ..hosts(9) }, async |world| {
        let names = populate(world, "m", 450, 200).await;
        let (lost, others) = first_zone(world);
        let orphans = owned_by_any(world, &names, &lost);
        lost.iter().for_each(|host| _ = world.kill(host));
        let lost_at = world.now();
        join_all(orphans.iter().map(|it| refused_in_time_until_served(world, &others[0], it)))
            .await;
        assert!(world.now() - lost_at < seconds(10));
        let fair = orphans.len() / others.len();
        for host in &others {
            let taken = owned_by(world, &orphans, host).len();
            assert!((fair / 2..=fair * 3 / 2).contains(&taken), "{taken}, where {fair} is fair");
        }
        world.settle(false).await;
    });
}

#[test]
fn a_zone_that_is_cut_off_hands_its_machines_over_and_is_a_zone_again_afterwards() {
    scenario(Setup { zones: 3, ..hosts(6) }, async |world| {
        let names = populate(world, "m", 18, 0).await;
        let (cut_off, others) = first_zone(world);
        let theirs = owned_by_any(world, &names, &cut_off);
        let (cut, cut_at) = (split(world, &cut_off, &others), world.now());
        world.pass_ms(3000).await;
        join_all(theirs.iter().map(|it| refused_in_time_until_served(world, &others[0], it))).await;
        assert!(world.now() - cut_at < seconds(10));
        assert_eq!(world.oracle().counted("leases ended"), 0, "nobody was robbed");
        drop(cut);
        world.settle(false).await;
        assert!(world.hosts().iter().all(|host| zones_seen_by(host) == 6));
    });
}

#[test]
fn by_default_a_fleet_in_several_zones_answers_throughout_an_outage_of_30_s() {
    for (zones, count) in [(2, 2), (3, 6)] {
        scenario_times(3, Setup { zones, ..hosts(count) }, async |world| {
            let names = populate(world, "m", 6, 0).await;
            world.pass_ms(3000).await;
            let (before, hosts) = (epochs(world, &names), world.hosts());
            let outage = async {
                let _outage = world.break_bucket(bucket(None, roost_sim::Symptom::Swallowed));
                world.executor.within(seconds(30), world.demand_ride_out()).await;
            };
            let requests = traffic(world, &hosts[..2], &names, seconds(33));
            assert!(futures::join!(outage, requests).1.iter().all(Result::is_ok));
            assert_eq!((leases_given_up(world), epochs(world, &names)), (0, before));
        });
    }
}

/// Kills every host, and requires that a new one serves a machine within `limit`.
async fn replace_the_whole_fleet(world: &World, limit: std::time::Duration) {
    let name = &populate(world, "m", 1, 200).await[0];
    world.pass_ms(4000).await;
    world.hosts().iter().for_each(|host| _ = world.kill(host));
    let (lost_at, _successor) = (world.now(), world.add_host());
    world.gather().await;
    while count(world, name).await.is_err() && world.now() - lost_at < limit {
        world.pass_ms(100).await;
    }
    assert!(world.now() - lost_at < limit, "it took {:?}", world.now() - lost_at);
}

#[test]
fn by_default_a_lost_fleet_is_replaced_in_10_s_or_in_40_s_if_it_was_in_several_zones() {
    for (zones, limit_s) in [(0, 10), (1, 10), (3, 40)] {
        scenario_times(3, Setup { zones, ..hosts(6) }, async |world| {
            replace_the_whole_fleet(world, seconds(limit_s)).await;
        });
    }
}

#[test]
fn the_last_zone_that_is_left_has_the_short_ride_out_again() {
    scenario_times(3, Setup { zones: 2, ..hosts(6) }, async |world| {
        world.pass_ms(4000).await;
        first_zone(world).0.iter().for_each(|host| _ = world.kill(host));
        world.pass_ms(10_000).await;
        replace_the_whole_fleet(world, seconds(10)).await;
    });
}
