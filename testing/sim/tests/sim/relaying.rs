//! Hosts that reach the bucket only through their peers.

use std::slice::from_ref;

use futures::future::join_all;
use roost_sim::{Ask, NetworkFault, Symptom, Work, World, ways};
use roost_types::Name;

use crate::script::*;

/// Ways in which one host's own way to the bucket fails.
const SYMPTOMS: [Symptom; 6] = [
    Symptom::Refused,
    Symptom::Swallowed,
    Symptom::Busy,
    Symptom::AnswerLost,
    Symptom::Late(3000),
    Symptom::Delayed(3000, 3000),
];

/// Demands that no lease was taken away, and that each machine has booted only once.
fn demand_nothing_lost(world: &World, names: &[Name]) {
    assert_eq!(world.oracle().counted("leases ended"), 0);
    assert_eq!(world.oracle().counted("boots"), names.len() as u64);
}

#[test]
fn a_host_that_loses_the_bucket_serves_every_request_and_hands_its_machines_over_with_their_memory()
{
    for (symptom, count) in SYMPTOMS.into_iter().zip([2, 3, 5].into_iter().cycle()) {
        scenario_times(3, hosts(count), async |world| {
            let names = populate(world, "m", 8, 0).await;
            let (owner, others) = owner_and_others(world, &names[0]);
            let lost = world.break_bucket(bucket(Some(&owner), symptom));
            let outcomes = traffic(world, &world.hosts(), &names, seconds(30)).await;
            assert_eq!(outcomes.iter().find(|it| it.is_err()), None, "{symptom:?}");
            assert_eq!(owned_by_any(world, &names, &others), names, "{symptom:?}");
            demand_nothing_lost(world, &names);

            drop(lost);
            world.pass_ms(20_000).await;
            let relayed = world.oracle().counted("relayed calls");
            let more = populate(world, "more", 50, 0).await;
            assert!(more.iter().any(|name| is_on(world, name, &owner)), "{symptom:?}");
            assert_eq!(world.oracle().counted("relayed calls"), relayed);
        });
    }
}

#[test]
fn a_host_that_loses_the_bucket_for_a_few_seconds_keeps_its_machines() {
    for symptom in SYMPTOMS {
        scenario_times(3, hosts(3), async |world| {
            let names = populate(world, "m", 6, 0).await;
            let (before, (owner, _)) = (epochs(world, &names), owner_and_others(world, &names[0]));
            let lost = world.break_bucket(bucket(Some(&owner), symptom));
            world.pass_ms(7000).await;
            drop(lost);
            world.pass_ms(20_000).await;
            assert_eq!((leases_given_up(world), epochs(world, &names)), (0, before));
        });
    }
}

/// H26.
#[test]
fn a_host_whose_writes_hang_keeps_its_lease_though_some_are_turned_away() {
    scenario(hosts(3), async |world| {
        let names = populate(world, "m", 6, 0).await;
        let (owner, others) = owner_and_others(world, &names[0]);
        let some = roost_sim::BucketFault { percent: 30, ..bucket(Some(&owner), Symptom::Busy) };
        let _faults =
            [some, bucket(Some(&owner), Symptom::Swallowed)].map(|it| world.break_bucket(it));
        assert!(traffic(world, &others, &names, seconds(30)).await.iter().all(Result::is_ok));
        demand_nothing_lost(world, &names);
    });
}

#[test]
fn a_host_whose_peer_has_no_room_goes_on_committing_through_it() {
    let setup = roost_sim::Setup { slots: 1, is_crowded: true, ..hosts(2) };
    scenario(setup, async |world| {
        let machine = create_with_volume(world).await;
        populate(world, "other", 1, 0).await;
        let (owner, _) = owner_and_others(world, &machine);
        let _lost = world.break_bucket(bucket(Some(&owner), Symptom::Swallowed));
        for _ in 0..40 {
            for ask in [Ask::Request(Work::Volume), Ask::Request(Work::Disk), Ask::Suspend] {
                world.call(ask.of(&machine)).await.expect("its peer makes its calls");
            }
            world.pass_ms(2000).await;
        }
        assert!(is_on(world, &machine, &owner) && leases_given_up(world) == 0);
    });
}

/// The oracle counts one answer to each pack as a call's progress, so it must be one that the owner gets.
#[test]
fn a_relayed_pack_counts_as_acknowledged_only_once_its_writer_hears() {
    scenario_times(2, roost_sim::Setup { slots: 1, is_crowded: true, ..hosts(2) }, async |world| {
        let machine = create_with_volume_and_memory(world, 64).await;
        populate(world, "other", 1, 0).await;
        let (owner, others) = owner_and_others(world, &machine);
        let _lost = world.break_bucket(bucket(Some(&owner), Symptom::Swallowed));
        world.pass_ms(10_000).await;
        world.call(Ask::Request(Work::FillMemory(20)).of(&machine)).await.expect("all is well");
        let _slow = world.break_bucket(bucket(Some(&others[0]), Symptom::Delayed(0, 200)));
        let counted = |what| world.oracle().counted(what);
        let hold_answers = async {
            assert!(world.until(seconds(5), || counted("side packs") > 0).await);
            let _cut = world.break_network(NetworkFault::Cut(ways(&others, from_ref(&owner))));
            world.pass_ms(600).await;
            assert_eq!(counted("packs acknowledged"), 0);
        };
        let (saved, ()) =
            futures::join!(world.call_at(&owner, Ask::Suspend.of(&machine)), hold_answers);
        assert!(saved.is_ok() && counted("packs acknowledged") > 0, "{saved:?}");
    });
}

#[test]
fn a_host_that_has_lost_the_bucket_saves_its_guests_when_it_is_told_to_exit() {
    scenario(hosts(2), async |world| {
        let names = populate(world, "m", 6, 0).await;
        let (owner, _) = owner_and_others(world, &names[0]);
        let _lost = world.break_bucket(bucket(Some(&owner), Symptom::Swallowed));
        assert_eq!(world.executor.within(seconds(15), world.terminate(&owner)).await, Some(true));
        assert!(join_all(names.iter().map(|it| count(world, it))).await.iter().all(Result::is_ok));
        demand_nothing_lost(world, &names);
    });
}

/// All but one of its witnesses would end its lease after a term.
#[test]
fn one_healthy_peer_is_enough_though_the_others_are_out_of_reach_or_have_lost_the_bucket_too() {
    for are_cut_off in [false, true] {
        scenario(hosts(5), async |world| {
            let names = populate(world, "m", 10, 0).await;
            let (owner, others) = owner_and_others(world, &names[0]);
            let lose = |host| world.break_bucket(bucket(Some(host), Symptom::Swallowed));
            let _faults = match are_cut_off {
                true => vec![lose(&owner), split(world, from_ref(&owner), &others[1..])],
                false => others[1..].iter().chain([&owner]).map(|it| lose(it)).collect(),
            };
            traffic(world, &others[..1], &names, seconds(40)).await;
            assert!(
                traffic(world, &others[..1], &names, seconds(1)).await.iter().all(Result::is_ok)
            );
            demand_nothing_lost(world, &names);
        });
    }
}

#[test]
fn nothing_is_lost_or_refused_when_half_of_a_fleet_loses_the_bucket() {
    scenario_times(2, hosts(20), async |world| {
        let (names, hosts) = (populate(world, "m", 100, 0).await, world.hosts());
        let (lost, healthy) = hosts.split_at(10);
        let lose = |host| world.break_bucket(bucket(Some(host), Symptom::Swallowed));
        let _faults: Vec<_> = lost.iter().map(|host| lose(host)).collect();
        let outcomes = traffic(world, &hosts[9..11], &names, seconds(30)).await;
        assert_eq!(outcomes.iter().find(|it| it.is_err()), None);
        assert_eq!(owned_by_any(world, &names, healthy), names);
        demand_nothing_lost(world, &names);
    });
}

/// P118. Each write that the peer made would land unheard, and cost the holder a read as well.
#[test]
fn a_slow_host_keeps_its_lease_beside_a_peer_that_hears_it_and_is_not_heard() {
    scenario(roost_sim::Setup { ride_out: seconds(0), ..hosts(2) }, async |world| {
        let hosts = world.hosts();
        let _slow = world.break_bucket(bucket(Some(&hosts[0]), Symptom::Delayed(1300, 0)));
        let one_way = roost_sim::ways(&hosts[1..], &hosts[..1]);
        let _cut = world.break_network(roost_sim::NetworkFault::Cut(one_way));
        world.pass_ms(60_000).await;
        assert_eq!(world.oracle().counted("writes sent for others' leases"), 0);
        assert_eq!(leases_given_up(world), 0);
    });
}

#[test]
fn a_host_turns_to_another_peer_when_its_relay_stops() {
    scenario(hosts(3), async |world| {
        let name = &populate(world, "m", 1, 0).await[0];
        let (owner, others) = owner_and_others(world, name);
        let _lost = world.break_bucket(bucket(Some(&owner), Symptom::Refused));
        world.pass_ms(2500).await;
        // One of the two is the relay.
        for peer in &others {
            let _stopped = world.pause(peer);
            world.pass_ms(2000).await;
            world.call_at(&owner, Ask::Flush.of(name)).await.expect("the other peer relays");
        }
        world.pass_ms(20_000).await;
        count(world, name).await.expect("it is somewhere");
        assert_eq!(world.oracle().counted("boots"), 1);
    });
}

#[test]
fn a_host_that_reaches_neither_the_bucket_nor_a_peer_is_replaced_and_answers_nothing_more() {
    scenario(hosts(3), async |world| {
        let name = &populate(world, "m", 1, 0).await[0];
        let ((owner, others), before) = (owner_and_others(world, name), epoch(world, name));
        let _lost = world.break_bucket(bucket(Some(&owner), Symptom::Swallowed));
        let _cut = split(world, from_ref(&owner), &others);
        await_lease_end(world, &owner).await;
        assert!(count_at(world, &others[0], name).await.expect("it is taken").epoch > before);
        let stale = count_at(world, &owner, name).await;
        assert!(stale.is_err() && is_served_or_retryable(&stale), "{stale:?}");
    });
}

#[test]
fn in_an_outage_for_all_hardly_a_call_is_relayed_and_nobody_resigns() {
    for symptom in SYMPTOMS {
        scenario_times(2, hosts(8), async |world| {
            let names = populate(world, "m", 16, 0).await;
            let before = epochs(world, &names);
            let outage = world.break_bucket(bucket(None, symptom));
            world.pass_ms(60_000).await;
            // Each host sends 60 renewals or more. It tries a peer's only until it finds its own late.
            let relayed = world.oracle().counted("writes sent for others' leases");
            assert!(relayed <= 8 * 4, "{relayed} with {symptom:?}");
            assert_eq!(world.oracle().counted("relayed calls"), 0, "{symptom:?}");
            drop(outage);
            world.pass_ms(20_000).await;
            assert_eq!((leases_given_up(world), epochs(world, &names)), (0, before));
        });
    }
}

/// P118. The cut begins at each moment of a round of renewals, and so once during a relayed write.
#[test]
fn a_slow_host_keeps_its_lease_though_it_is_cut_off_during_a_relayed_renewal() {
    let cuts = (4000..4600).step_by(10);
    for (after_ms, ride_out) in cuts.flat_map(|ms| [(ms, seconds(0)), (ms, seconds(6))]) {
        scenario_times(1, roost_sim::Setup { ride_out, ..hosts(2) }, async |world| {
            let hosts = world.hosts();
            world.pass_ms(2000).await;
            let _slow = world.break_bucket(bucket(Some(&hosts[0]), Symptom::Delayed(1300, 0)));
            world.pass_ms(after_ms).await;
            let _cut = split(world, &hosts[..1], &hosts[1..]);
            world.pass_ms(10_000).await;
            assert_eq!(leases_given_up(world), 0);
        });
    }
}

/// P205. The peers that have just lost the bucket do not know that yet, and so are willing.
#[test]
fn one_healthy_peer_is_enough_though_the_others_lose_the_bucket_just_as_they_are_asked() {
    for (count, healthy) in [(3, 1), (3, 2), (4, 1), (4, 2), (4, 3), (5, 4)] {
        scenario(roost_sim::Setup { ride_out: seconds(0), ..hosts(count) }, async |world| {
            let mut hosts = world.hosts();
            hosts.remove(healthy);
            let lose = |host| world.break_bucket(bucket(Some(host), Symptom::Delayed(2500, 2500)));
            world.pass_ms(2000).await;
            let _first = lose(&hosts[0]);
            world.executor.sleep(world.chance.millis(300..1100)).await;
            let _others = Vec::from_iter(hosts[1..].iter().map(|host| lose(host)));
            world.pass_ms(7000).await;
            assert_eq!(world.oracle().counted("leases ended"), 0);
        });
    }
}

/// P205, with the default ride-out. The witness that is cut off waits only for a term.
#[test]
fn a_host_that_loses_the_bucket_a_witness_and_its_first_relay_keeps_its_lease() {
    for (failing, slow) in [(2, 3), (3, 2)] {
        scenario(hosts(4), async |world| {
            let hosts = world.hosts();
            let afflict = |at: usize, how| world.break_bucket(bucket(Some(&hosts[at]), how));
            world.executor.sleep(world.chance.millis(3000..4000)).await;
            let _cut = split(world, &hosts[..1], &hosts[1..2]);
            let _faults = [afflict(0, Symptom::Swallowed), afflict(slow, Symptom::Delayed(300, 0))];
            world.pass_ms(1000).await;
            let _lost = afflict(failing, Symptom::Swallowed);
            world.pass_ms(6000).await;
            assert_eq!(world.oracle().counted("leases ended"), 0);
        });
    }
}

/// P590. Nobody would renew that lease, and so another host would end it.
#[test]
fn a_relay_that_was_stopped_does_not_create_a_lease_that_its_peer_has_given_up() {
    scenario(hosts(2), async |world| {
        let hosts = world.hosts();
        world.pass_ms(2000).await;
        let stopped = world.pause(&hosts[0]);
        await_lease_end(world, &hosts[0]).await;
        let slow = world.break_bucket(bucket(Some(&hosts[0]), Symptom::Delayed(1100, 0)));
        drop(stopped);
        world.pass_ms(1600).await;
        let stopped = world.pause(&hosts[1]);
        world.pass_ms(1000).await;
        drop(slow);
        world.pass_ms(20_000).await;
        drop(stopped);
        world.pass_ms(40_000).await;
        assert_eq!(world.oracle().counted("leases ended"), 2);
    });
}

#[test]
fn no_mix_of_faults_costs_a_healthy_host_its_lease() {
    let overrides = roost_sim::Overrides { has_only_leases: true, ..Default::default() };
    for seed in 0..400 {
        assert_eq!(roost_sim::simulate_fleet(seed, overrides, None).violation, None, "{seed}");
    }
}

/// P205. The host has time for a read and a write on its own way, but not for a refusal before them.
#[test]
fn a_very_slow_host_keeps_its_lease_though_a_relayed_renewal_lands_unheard() {
    for after_ms in (4000..4600).step_by(100) {
        scenario_times(1, hosts(2), async |world| {
            let hosts = world.hosts();
            world.pass_ms(2000).await;
            let slow =
                [(&hosts[0], Symptom::Delayed(0, 4000)), (&hosts[1], Symptom::Delayed(0, 400))];
            let _slow = slow.map(|(host, how)| world.break_bucket(bucket(Some(host), how)));
            world.pass_ms(after_ms).await;
            let _cut = split(world, &hosts[..1], &hosts[1..]);
            world.pass_ms(9000).await;
            assert_eq!(world.oracle().counted("leases ended"), 0);
        });
    }
}
