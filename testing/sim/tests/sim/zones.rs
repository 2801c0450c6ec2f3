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
