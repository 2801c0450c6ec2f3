//! Slots: who gets a new machine, and when the fleet may be called full.

use roost_sim::{Ask, Call, Failure, NetworkFault, Reply, Setup, name, ways};
use roost_types::{Code, Epoch, Kind};

use crate::script::*;

fn crowded(count: usize, slots: u32) -> Setup {
    Setup { slots, is_crowded: true, ..hosts(count) }
}

#[test]
fn any_slot_that_comes_free_is_found_before_gossip_tells_of_it() {
    scenario(crowded(8, 1), async |world| {
        let (names, hosts) = (populate(world, "m", 8, 0).await, world.hosts());
        world.pass_ms(3000).await;
        assert_eq!(code(&world.call(create(0).of(&name("more"))).await), Some(Code::FleetFull));
        let _deaf = world.break_network(NetworkFault::Deaf(ways(&hosts, &hosts)));
        for (number, old) in names.iter().enumerate() {
            world.call_at(&hosts[0], Ask::Delete.of(old)).await.expect("calls get through");
            let made = world.call_at(&hosts[0], create(0).of(&name(format!("new{number}")))).await;
            made.expect("there is a slot");
        }
    });
}

#[test]
fn a_host_that_gossip_has_not_heard_of_is_given_what_the_rest_have_no_room_for() {
    scenario(crowded(1, 1), async |world| {
        populate(world, "m", 1, 0).await;
        let (old, new) = (world.hosts(), world.add_host());
        let deaf = ways(std::slice::from_ref(&new), &old);
        let _deaf = world.break_network(NetworkFault::Deaf(deaf));
        assert!(world.until(seconds(5), || new.node().is_some()).await);
        world.call_at(&old[0], create(0).of(&name("more"))).await.expect("there is a slot");
    });
}

#[test]
fn a_slot_that_is_held_for_a_create_that_fails_is_not_counted_as_taken() {
    scenario(crowded(1, 1), async |world| {
        let settings = roost_types::Settings { volume: Some(name("none")), ..Default::default() };
        let doomed = world.call(Ask::Create { settings, is_named: true }.of(&name("doomed")));
        let (doomed, made) = futures::join!(doomed, async {
            world.pass_ms(5).await;
            world.call(create(0).of(&name("m"))).await
        });
        assert!(doomed.is_err() && made.is_ok(), "{doomed:?}, {made:?}");
    });
}

/// Taking an orphan raises its epoch, so the delete would be refused and the machine kept.
#[test]
fn a_conditional_delete_of_an_orphan_leaves_no_host_over_its_slots() {
    scenario(crowded(2, 1), async |world| {
        let orphan = &populate(world, "m", 2, 0).await[0];
        let (owner, others) = owner_and_others(world, orphan);
        world.kill(&owner);
        world.pass_ms(10_000).await;
        let refused = world.call(Call { if_epoch: Some(Epoch(1)), ..Ask::Delete.of(orphan) }).await;
        assert!(!is_on(world, orphan, &others[0]), "{refused:?}");
        world.call(Ask::Delete.of(orphan)).await.expect("a plain delete needs no slot");
        assert_eq!(world.living(Kind::Machine).len(), 1);
    });
}

#[test]
fn a_fleet_whose_hosts_are_all_leaving_is_not_called_full() {
    scenario(hosts(2), async |world| {
        let (_, hosts) = (populate(world, "m", 4, 0).await, world.hosts());
        let leave = futures::future::join_all(hosts.iter().map(|host| world.terminate(host)));
        let (_, refused) = futures::join!(leave, async {
            world.pass_ms(1).await;
            // The scheduler may hold a host up for some milliseconds before it handles its signal.
            let is_leaving = |node: roost_node::Node| {
                let own = node.hosts().into_iter().find(|it| it.name == *node.name());
                own.is_some_and(|it| it.status == roost_node::HostStatus::Draining)
            };
            let are_leaving = || hosts.iter().all(|host| host.node().is_some_and(is_leaving));
            assert!(world.until(seconds(1) / 100, are_leaving).await);
            world.call_at(&hosts[0], create(0).of(&name("more"))).await
        });
        assert!(refused.is_err() && code(&refused) != Some(Code::FleetFull), "{refused:?}");
    });
}

fn message(outcome: Result<Reply, Failure>) -> String {
    match outcome {
        Err(Failure::Error(error)) => error.message,
        other => panic!("it was not refused: {other:?}"),
    }
}

#[test]
fn a_host_in_a_minority_says_so_and_does_not_blame_the_slots() {
    scenario(hosts(3), async |world| {
        let machine = &populate(world, "m", 1, 0).await[0];
        let (owner, others) = owner_and_others(world, machine);
        let _split = split(world, std::slice::from_ref(&owner), &others);
        traffic(world, &others, std::slice::from_ref(machine), seconds(20)).await;
        assert!(!is_on(world, machine, &owner));
        let why = message(world.call_at(&owner, create(0).of(&name("more"))).await);
        assert!(why.contains("majority"), "{why}");
    });
}

#[test]
fn a_request_for_an_orphan_in_a_minority_is_told_the_cause() {
    scenario(Setup { slots: 2, is_crowded: true, ..hosts(3) }, async |world| {
        let names = populate(world, "m", 6, 0).await;
        let (owner, others) = owner_and_others(world, &names[0]);
        // The owner resigns for two free slots. One is then withdrawn, so a machine is left an orphan.
        let theirs = owned_by(world, &names, &owner);
        for other in &others {
            let spare = owned_by(world, &names, other);
            world.call(Ask::Delete.of(&spare[0])).await.expect("it is there");
        }
        let _split = split(world, std::slice::from_ref(&owner), &others);
        assert!(world.until(seconds(10), || owner.node().is_some_and(|it| it.is_cut_off())).await);
        world.drain(&others[1], true).await;
        traffic(world, &others, &theirs[..1], seconds(7)).await;
        // The requests, the rescue and the drain race for the other slot.
        let is_orphan = |name: &&_| !others.iter().any(|it| is_on(world, name, it));
        let orphans = Vec::from_iter(theirs.iter().filter(is_orphan));
        assert_eq!((leases_given_up(world), orphans.is_empty()), (1, false));
        let held = names.iter().filter(|it| is_on(world, it, &others[0])).count();
        assert_eq!(held, 2, "the slot that is left has not been filled");
        let why = message(count_at(world, &owner, orphans[0]).await);
        assert!(why.contains("majority"), "{why}");
    });
}

#[test]
fn an_orphan_is_said_to_lack_a_slot_only_if_no_host_has_one() {
    scenario(crowded(2, 1), async |world| {
        let orphan = &populate(world, "m", 2, 0).await[0];
        let (owner, full) = owner_and_others(world, orphan);
        let roomy = [world.add_host()];
        world.gather().await;
        world.drain(&roomy[0], true).await;
        world.kill(&owner);
        world.pass_ms(10_000).await;
        let why = message(count_at(world, &full[0], orphan).await);
        assert!(why.contains("draining"), "{why}");
        let why = message(world.call_at(&full[0], create(0).of(&name("more"))).await);
        assert!(why.contains("draining"), "{why}");

        let _split = split(world, &full, &roomy);
        world.pass_ms(10_000).await;
        let why = message(count_at(world, &full[0], orphan).await);
        assert!(why.contains("cannot reach"), "{why}");

        world.kill(&roomy[0]);
        world.pass_ms(20_000).await;
        let why = message(count_at(world, &full[0], orphan).await);
        assert!(why.contains("no host has a free slot"), "{why}");
    });
}

#[test]
fn a_full_host_does_not_keep_an_orphan_that_it_took_for_a_delete_which_was_refused() {
    scenario(crowded(2, 1), async |world| {
        let names = populate(world, "m", 2, 0).await;
        let (dead, others) = owner_and_others(world, &names[0]);
        world.kill(&dead);
        await_lease_end(world, &dead).await;
        world.pass_ms(1000).await;
        // The host is stopped past the call's deadline, just as its claim has landed.
        let stop = async {
            while !is_on(world, &names[0], &others[0]) {
                world.executor.sleep(std::time::Duration::from_micros(50)).await;
            }
            let _stopped = world.pause(&others[0]);
            world.pass_ms(12_000).await;
        };
        let (_, ()) = futures::join!(world.call_at(&others[0], Ask::Delete.of(&names[0])), stop);
        world.pass_ms(10_000).await;
        assert!(world.living(Kind::Machine).contains(&names[0]), "the delete came too late");
        assert_eq!(owned_by(world, &names, &others[0]), names[1..]);
    });
}

#[test]
fn a_create_gets_only_the_slots_that_a_restarted_hosts_orphans_do_not_need() {
    for is_crash in [false, true] {
        scenario_times(3, crowded(3, 4), async |world| {
            let (names, host) = (populate(world, "m", 12, 200).await, world.hosts().remove(0));
            let spare = &owned_by(world, &names, &host)[0];
            world.call(Ask::Delete.of(spare)).await.expect("all is well");
            world.pass_ms(2000).await;
            match is_crash {
                true => assert!(world.kill(&host)),
                false => assert!(world.terminate(&host).await),
            }
            world.restart(&host);
            world.pass_ms(3000).await;
            let mut made = Vec::new();
            for number in 0..3 {
                made.push(world.call(create(200).of(&name(format!("new{number}")))).await.is_ok());
            }
            assert_eq!(made, [true, false, false]);
            world.pass_ms(30_000).await;
            assert_eq!(code(&world.call(create(0).of(&name("more"))).await), Some(Code::FleetFull));
            for name in world.living(Kind::Machine) {
                count(world, &name).await.expect("it has a slot");
            }
        });
    }
}
