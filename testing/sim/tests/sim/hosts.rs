//! Hosts that die, hang, leave and join.

use futures::future::join_all;
use roost_sim::{Ask, BucketFault, NetworkFault, Setup, Symptom, name, ways};
use roost_types::{Epoch, Kind};

use crate::script::*;

#[test]
fn a_dead_hosts_machines_answer_within_ten_seconds() {
    scenario(hosts(3), async |world| {
        let names = populate(world, "m", 12, 500).await;
        let dead = world.hosts().remove(0);
        let orphans = owned_by(world, &names, &dead);
        world.kill(&dead);
        let died = world.now();
        let outcomes = join_all(orphans.iter().map(|name| count(world, name))).await;
        assert!(outcomes.iter().all(Result::is_ok), "{outcomes:?}");
        assert!(world.now() - died <= seconds(10));
        world.settle(true).await;
    });
}

#[test]
fn a_host_whose_loop_hangs_stops_renewing_and_answers_nothing_stale() {
    scenario(hosts(3), async |world| {
        let name = &populate(world, "m", 1, 0).await[0];
        let (hung, others) = owner_and_others(world, name);
        let hang = world.pause(&hung);
        // Nobody asks for the machine: the silent lease alone must do it.
        await_unasked_rescue(world, &hung, name).await;
        assert_eq!(epoch(world, name), Epoch(2));
        count_at(world, &others[0], name).await.expect("its new host serves it");
        let (outcome, ()) = futures::join!(count_at(world, &hung, name), async {
            world.pass_ms(100).await;
            drop(hang);
        });
        assert_eq!(outcome.map(|reply| reply.epoch), Ok(Epoch(2)));
        world.settle(false).await;
    });
}

#[test]
fn a_machine_that_is_in_the_bucket_but_in_no_replica_is_found() {
    scenario(hosts(3), async |world| {
        let hosts = world.hosts();
        let (creator, others) = hosts.split_at(1);
        // The others are cut apart too, or the creator would be outnumbered and claim nothing.
        let apart = [ways(creator, others), ways(&others[..1], &others[1..])].concat();
        let cut = world.break_network(NetworkFault::Cut(apart));
        let (untold, call) = (name("untold"), create(500).of(&name("untold")));
        while world.call_at(&creator[0], call.clone()).await.is_err() {}
        world.kill(&creator[0]);
        drop(cut);
        assert_eq!(world.living(Kind::Machine), [untold]);
        assert!(others.iter().all(|host| world.list_at(host).is_some_and(|it| it.is_empty())));
        world.demand_agreement(seconds(40)).await;
    });
}

#[test]
fn joiners_take_a_fair_share_and_nothing_moves_twice() {
    scenario_times(3, hosts(2), async |world| {
        let names = populate(world, "m", 200, 200).await;
        let joiners = [world.add_host(), world.add_host()];
        world.executor.sleep(seconds(120)).await;
        for joiner in &joiners {
            let share = owned_by(world, &names, joiner).len();
            assert!((35..=65).contains(&share), "{} has {share} of 200", joiner.name);
        }
        assert!(epochs(world, &names).iter().all(|epoch| *epoch <= Epoch(2)));
        world.demand_answers().await;
    });
}

#[test]
fn joiners_take_a_fair_share_of_machines_that_never_sleep() {
    scenario_times(3, hosts(1), async |world| {
        let names = populate(world, "m", 90, 0).await;
        let joiners = [world.add_host(), world.add_host()];
        world.executor.sleep(seconds(120)).await;
        for joiner in &joiners {
            let share = owned_by(world, &names, joiner).len();
            assert!((21..=39).contains(&share), "{} has {share} of 90", joiner.name);
        }
        assert!(epochs(world, &names).iter().all(|epoch| *epoch <= Epoch(2)));
        assert_eq!(world.oracle().counted("boots"), 90);
        world.demand_answers().await;
    });
}

#[test]
fn a_rolling_restart_refuses_nothing_and_loses_nothing() {
    scenario(hosts(3), async |world| {
        let names = [populate(world, "awake", 4, 0).await, populate(world, "sleepy", 4, 300).await];
        let names = names.concat();
        for host in world.hosts() {
            let others: Vec<_> =
                world.hosts().into_iter().filter(|it| it.name != host.name).collect();
            let restart = async {
                assert!(world.terminate(&host).await);
                world.restart(&host);
                world.gather().await;
            };
            let (outcomes, ()) =
                futures::join!(traffic(world, &others, &names, seconds(5)), restart);
            assert!(outcomes.iter().all(Result::is_ok), "{outcomes:?}");
        }
        assert_eq!(world.oracle().counted("boots"), names.len() as u64);
        world.settle(true).await;
    });
}

#[test]
fn a_whole_fleet_that_is_killed_comes_back_under_new_names() {
    scenario(hosts(3), async |world| {
        let names = populate(world, "m", 10, 0).await;
        for name in &names {
            world.call(Ask::Suspend.of(name)).await.expect("nothing is wrong yet");
        }
        world.hosts().iter().for_each(|host| assert!(world.kill(host)));
        (0..2).for_each(|_| drop(world.add_host()));
        world.settle(false).await;
        assert_eq!(world.oracle().counted("boots"), 10);
    });
}

#[test]
fn orphans_wait_for_a_slot_and_are_not_lost() {
    scenario(Setup { slots: 2, is_crowded: true, ..hosts(2) }, async |world| {
        let names = populate(world, "m", 4, 200).await;
        let dead = world.hosts().remove(0);
        let orphans = owned_by(world, &names, &dead);
        world.kill(&dead);
        let outcomes = traffic(world, &world.hosts(), &orphans, seconds(10)).await;
        assert!(outcomes.iter().all(|it| code(it).is_some_and(|code| code.status() == 503)));
        world.add_host();
        world.settle(false).await;
    });
}

/// When each host had a least pace of its own, a fleet of 400 moved 300 machines a second.
#[test]
fn a_large_fleet_balances_no_faster_than_a_small_one() {
    scenario_times(1, hosts(90), async |world| {
        let names = populate(world, "m", 1500, 200).await;
        let moved = || epochs(world, &names).iter().filter(|epoch| **epoch > Epoch(1)).count();
        (0..30).for_each(|_| drop(world.add_host()));
        assert!(world.until(seconds(60), || moved() > 40).await);
        let before = moved();
        world.executor.sleep(seconds(3)).await;
        assert!(moved() - before <= 3 * 40, "{} moved in 3 s", moved() - before);
    });
}

#[test]
fn a_machines_status_does_not_wait_while_it_moves() {
    scenario_times(30, Setup { bucket_ms: 2, ..hosts(3) }, async |world| {
        let name = &populate(world, "m", 1, 0).await[0];
        let (owner, others) = owner_and_others(world, name);
        // So that some calls find the release on its way to the bucket.
        let slow = BucketFault { spares_leases: true, ..bucket(Some(&owner), Symptom::Slow(500)) };
        let _slow = world.break_bucket(slow);
        world.drain(&owner, true).await;
        while !others.iter().any(|host| is_on(world, name, host)) {
            let asked = world.now();
            world.call_at(&others[0], Ask::Status.of(name)).await.expect("it exists");
            // A verdict on a lease takes 800 ms.
            assert!((world.now() - asked).as_millis() < 700, "{:?}", world.now() - asked);
            world.pass_ms(10).await;
        }
    });
}
