//! A lease is ended only if its holder had a way to renew it, in fleets of any size.

use std::slice::from_ref;
use std::sync::Arc;

use futures::future::join_all;
use roost_fence::lease::TERM;
use roost_fence::wakes::Wake;
use roost_sim::{
    Fault, Hardware, Host, NetworkFault, Overrides, Setup, Symptom, World, name, ways,
};
use roost_store::Class;
use roost_types::LogName;

use crate::script::*;

fn in_zones(count: usize) -> Setup {
    Setup { zones: 3, ..hosts(count) }
}

fn lose_bucket(world: &World, hosts: &[Arc<Host>], symptom: Symptom) -> Vec<Fault> {
    hosts.iter().map(|host| world.break_bucket(bucket(Some(host), symptom))).collect()
}

/// The hosts in the zone of `host`, and the others.
fn zone_of(world: &World, host: &Host) -> (Vec<Arc<Host>>, Vec<Arc<Host>>) {
    let zone = world.zone_at(host.address());
    world.hosts().into_iter().partition(|it| world.zone_at(it.address()) == zone)
}

/// L3060.
#[test]
fn an_outage_that_ends_for_one_host_first_ends_no_lease() {
    for (count, symptom) in [(18, Symptom::Swallowed), (60, Symptom::Refused)] {
        scenario_times(2, in_zones(count), async |world| {
            world.pass_ms(4000).await;
            let _for_the_rest = lose_bucket(world, &world.hosts()[1..], symptom);
            let for_the_first = lose_bucket(world, &world.hosts()[..1], symptom);
            world.pass_ms(40_000).await;
            drop(for_the_first);
            world.pass_ms(15_000).await;
            assert_eq!(world.oracle().counted("leases ended"), 0);
            assert!(world.hosts().iter().all(|it| it.node().is_some_and(|it| it.is_ready())));
        });
    }
}

/// L3060. Its witnesses hear it, and could do nothing for it.
#[test]
fn a_host_keeps_its_lease_while_the_peers_that_it_reaches_are_relayed_by_one_that_it_does_not() {
    scenario_times(3, hosts(18), async |world| {
        world.pass_ms(4000).await;
        let all = world.hosts();
        let is_witness = |it: &&Arc<Host>| {
            let witnesses = world.oracle().witnesses(incarnation(&all[0]));
            witnesses.expect("all live").contains(&it.process.id())
        };
        let relay = all[1..].iter().find(|it| !is_witness(it)).expect("most are none");
        let others = Vec::from_iter(all.iter().filter(|it| !Arc::ptr_eq(it, relay)).cloned());
        let _cut = split(world, &all[..1], from_ref(relay));
        let _lost = lose_bucket(world, &others, Symptom::Refused);
        world.pass_ms(30_000).await;
        assert_eq!(world.oracle().counted("leases ended"), 0);
    });
}

/// L3061.
#[test]
fn a_host_that_reaches_only_its_own_zone_keeps_its_machines_memory() {
    scenario_times(3, in_zones(18), async |world| {
        let names = populate(world, "m", 18, 0).await;
        world.pass_ms(3000).await;
        let (owner, others) = owner_and_others(world, &names[0]);
        let cut = split(world, from_ref(&owner), &zone_of(world, &owner).1);
        let lost = lose_bucket(world, from_ref(&owner), Symptom::Swallowed);
        traffic(world, &others[..1], &names, seconds(15)).await;
        drop((cut, lost));
        assert_eq!(world.oracle().counted("leases ended"), 0);
        assert_eq!(world.oracle().counted("boots"), names.len() as u64);
    });
}

/// L3061.
#[test]
fn any_one_peer_of_eighty_is_enough_to_keep_a_lease() {
    scenario_times(4, in_zones(80), async |world| {
        world.pass_ms(4000).await;
        let mut lost = world.hosts();
        let holder = [lost.remove(0)];
        lost.remove(world.chance.within(0..lost.len() as u64) as usize);
        let _faults =
            (split(world, &holder, &lost), lose_bucket(world, &holder, Symptom::Swallowed));
        world.pass_ms(12_000).await;
        assert_eq!(world.oracle().counted("leases ended"), 0);
    });
}

/// P3062.
#[test]
fn the_machines_of_a_host_or_a_zone_that_sends_and_receives_nothing_answer_within_10_s() {
    for is_whole_zone in [false, true] {
        scenario_times(3, in_zones(6), async |world| {
            let names = populate(world, "m", 6, 0).await;
            world.pass_ms(3000).await;
            let (owner, others) = owner_and_others(world, &names[0]);
            let (deaf, well) =
                if is_whole_zone { zone_of(world, &owner) } else { (vec![owner], others) };
            let (theirs, began) = (owned_by_any(world, &names, &deaf), world.now());
            let _cut = world.break_network(NetworkFault::Cut(ways(&well, &deaf)));
            let _lost = lose_bucket(world, &deaf, Symptom::Swallowed);
            let have_ended = || world.oracle().counted("leases ended") == deaf.len() as u64;
            assert!(world.until(seconds(9), have_ended).await);
            join_all(theirs.iter().map(|it| refused_in_time_until_served(world, &well[0], it)))
                .await;
            assert!(world.now() - began < seconds(10));
        });
    }
}

/// The heartbeats that P3062's fix stops must come again without the bucket's help.
#[test]
fn a_host_that_hears_its_witnesses_again_in_an_outage_answers_again() {
    scenario_times(3, in_zones(6), async |world| {
        world.pass_ms(4000).await;
        let all = world.hosts();
        let is_ready = || all[0].node().is_some_and(|it| it.is_ready());
        let _outage = world.break_bucket(bucket(None, Symptom::Swallowed));
        world.pass_ms(2000).await;
        let cut = world.break_network(NetworkFault::Cut(ways(&all[1..], &all[..1])));
        world.pass_ms(6000).await;
        assert!(!is_ready());
        drop(cut);
        assert!(world.until(seconds(1), is_ready).await);
    });
}

#[test]
fn no_mix_of_faults_costs_a_healthy_host_of_a_large_fleet_its_lease() {
    for seed in 0..12 {
        let hosts = Some(18 + seed as usize);
        let overrides = Overrides { has_only_leases: true, hosts, ..Default::default() };
        assert_eq!(roost_sim::simulate_fleet(seed, overrides, None).violation, None, "{seed}");
    }
}

/// Each host has a computer to itself.
fn on_computers(count: usize) -> Setup {
    Setup { hardware: Some(Hardware { computers: 8, cores: 2, bucket_servers: 1 }), ..hosts(count) }
}

/// P3063. A version that records only a term may be ended before a starved host has written the next.
#[test]
fn a_host_that_starts_on_a_starved_computer_does_not_take_itself_to_be_alone() {
    scenario_times(3, on_computers(3), async |world| {
        let all = world.hosts();
        assert!(world.terminate(&all[0]).await);
        let (new, fence) = (world.restart(&all[0]), all[1].node().expect("it runs").fence());
        let watch = async {
            assert!(world.until(seconds(30), || new.node().is_some()).await);
            for _ in 0..100 {
                let lease = fence.read_lease(incarnation(&new), Class::Waiting).await;
                let record = lease.expect("all is well").expect("it is held").record;
                assert!(record.number == 0 || record.ride_out() > TERM, "{record:?}");
                world.pass_ms(100).await;
            }
        };
        futures::join!(world.starve(&new, 1000, seconds(45)), watch);
    });
}

/// P3063. To the peer, a host that is stopped is like one that gets no core.
#[test]
fn a_host_that_was_alone_and_may_be_starved_keeps_its_lease_when_a_peer_joins() {
    scenario(on_computers(1), async |world| {
        world.pass_ms(3000).await;
        let stopped = world.pause(&world.hosts()[0]);
        world.add_host();
        world.pass_ms(6000).await;
        drop(stopped);
        world.pass_ms(5000).await;
        assert_eq!(world.oracle().counted("leases ended"), 0);
    });
}

/// L3012. It is stopped before its first renewal, and a call makes a peer miss it.
#[test]
fn a_newcomer_that_may_be_starved_keeps_its_lease_before_it_has_renewed_it() {
    scenario(on_computers(2), async |world| {
        world.pass_ms(3000).await;
        let (peer, new) = (world.hosts().remove(0), world.add_host());
        let node = peer.node().expect("it runs");
        assert!(world.until(seconds(5), || node.peers().contains(&new.address())).await);
        let stopped = world.pause(&new);
        let lease = node.fence().read_lease(incarnation(&new), Class::Waiting).await;
        assert_eq!(lease.expect("all is well").expect("it is held").record.number, 0);
        world.pass_ms(6800).await;
        drop(stopped);
        world.pass_ms(5000).await;
        assert_eq!(world.oracle().counted("leases ended"), 0);
    });
}

/// L3009.
#[test]
fn a_host_that_loses_a_slow_bucket_and_a_witness_hands_its_machines_over_with_their_memory() {
    for (symptom, (there_ms, back_ms)) in [Symptom::Swallowed, Symptom::Refused]
        .into_iter()
        .flat_map(|it| [(1200, 0), (0, 1200), (1000, 1000)].map(|delay| (it, delay)))
    {
        scenario_times(2, hosts(5), async |world| {
            let names = populate(world, "m", 5, 0).await;
            world.pass_ms(3000).await;
            let (owner, others) = owner_and_others(world, &names[0]);
            let slow = lose_bucket(world, &others, Symptom::Delayed(there_ms, back_ms));
            let lost = lose_bucket(world, from_ref(&owner), symptom);
            let cut = split(world, from_ref(&owner), &others[..1]);
            traffic(world, &others[1..2], &names, seconds(60)).await;
            assert_eq!(world.oracle().counted("leases ended"), 0);
            assert!(
                traffic(world, &others[1..2], &names, seconds(1)).await.iter().all(Result::is_ok)
            );
            drop((slow, lost, cut));
            assert_eq!(world.oracle().counted("boots"), names.len() as u64);
        });
    }
}

/// P3067. An ended lease that names 100 wakes fits no datagram.
#[test]
fn a_host_whose_lease_was_ended_takes_another_through_a_peer_and_keeps_its_guests() {
    for wakes in [0, 100] {
        scenario_times(3, hosts(2), async |world| {
            let machine = &populate(world, "m", 1, 0).await[0];
            let (owner, others) = owner_and_others(world, machine);
            let (before, fence) = (incarnation(&owner), others[0].node().expect("it runs").fence());
            let after = world.oracle().tail(&LogName::machine(machine)).expect("it lives").position;
            for name in (0..wakes).map(|number| name(format!("woken-{number}"))) {
                fence.wakes().note(before, Wake { name, after, drops_timeout: false });
            }
            world.pass_ms(2000).await;
            let cut = split(world, from_ref(&owner), &others);
            let _lost = lose_bucket(world, from_ref(&owner), Symptom::Swallowed);
            await_lease_end(world, &owner).await;
            drop(cut);
            assert!(world.until(seconds(15), || incarnation(&owner) != before).await);
            world.pass_ms(30_000).await;
            count(world, machine).await.expect("it is somewhere");
            assert_eq!(world.oracle().counted("boots"), 1);
        });
    }
}
