//! A living host is never robbed. It saves its machines and resigns if it is cut off. The
//! oracle reports any state that is lost meanwhile, since a partition excuses none.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use roost_node::HostStatus;
use roost_sim::{BucketFault, Host, NetworkFault, Setup, Symptom, Trouble, World, name, ways};
use roost_types::{Code, Name};

use crate::script::*;

/// Asks for each machine as a client that retries does, and returns when the last had answered.
async fn time_to_answer(world: &World, entry: &Arc<Host>, names: &[Name]) -> Duration {
    let began = world.now();
    let insist = async |name| {
        while count_at(world, entry, name).await.is_err() && world.now() - began < seconds(60) {
            world.pass_ms(500).await;
        }
    };
    join_all(names.iter().map(insist)).await;
    world.now() - began
}

fn status(host: &Host) -> HostStatus {
    let hosts = host.node().expect("it runs").hosts();
    hosts.into_iter().find(|it| it.name == host.name).expect("it lists itself").status
}

#[test]
fn a_host_that_is_cut_off_resigns_once_and_takes_machines_again_after_the_healing() {
    for is_one_way in [false, true] {
        scenario(hosts(3), async |world| {
            let names = populate(world, "m", 12, 0).await;
            let (owner, others) = owner_and_others(world, &names[0]);
            let (theirs, alone) = (owned_by(world, &names, &owner), [owner.clone()]);
            let cut = match is_one_way {
                true => world.break_network(NetworkFault::Cut(ways(&alone, &others))),
                false => split(world, &alone, &others),
            };
            assert!(time_to_answer(world, &others[0], &theirs).await < seconds(10));
            traffic(world, &alone, &theirs, seconds(60)).await;
            assert!(!names.iter().any(|name| is_on(world, name, &owner)));
            assert_eq!((leases_given_up(world), status(&owner)), (1, HostStatus::Draining));
            drop(cut);
            assert!(world.until(seconds(6), || status(&owner) == HostStatus::Alive).await);
            let has_some = || names.iter().any(|name| is_on(world, name, &owner));
            assert!(world.until(seconds(120), has_some).await);
            world.demand_answers().await;
        });
    }
}

#[test]
fn a_busy_guest_neither_holds_up_the_other_machines_nor_loses_its_state() {
    scenario(hosts(3), async |world| {
        let busy = populate(world, "busy", 1, 0).await;
        let (guest, _busy) = (world.guests().remove(0), world.trouble(Trouble::Guest));
        let names = populate(world, "m", 24, 0).await;
        let (owner, others) = owner_and_others(world, &busy[0]);
        let theirs = owned_by(world, &names, &owner);
        guest.keep_busy(seconds(40));
        let _cut = split(world, std::slice::from_ref(&owner), &others);
        let at_once = async {
            let took = time_to_answer(world, &others[1], &theirs).await;
            assert!(took < seconds(10), "{took:?}");
        };
        let later = async {
            world.pass_ms(8000).await;
            assert!(time_to_answer(world, &others[0], &theirs).await < seconds(2));
        };
        futures::join!(at_once, later, traffic(world, &others[..1], &theirs, seconds(6)));
        world.pass_ms(15_000).await;
        assert!(guest.is_alive() && leases_given_up(world) == 0);
        assert!(time_to_answer(world, &others[0], &busy).await < seconds(30));
    });
}

#[test]
fn a_host_that_is_reached_again_before_it_could_resign_carries_on() {
    scenario(hosts(3), async |world| {
        let machine = &populate(world, "m", 1, 0).await[0];
        let (guest, _busy) = (world.guests().remove(0), world.trouble(Trouble::Guest));
        let (owner, others) = owner_and_others(world, machine);
        guest.keep_busy(seconds(40));
        let cut = split(world, std::slice::from_ref(&owner), &others);
        world.pass_ms(12_000).await;
        assert_eq!(status(&owner), HostStatus::Draining);
        drop(cut);
        world.pass_ms(40_000).await;
        world.call(roost_sim::Ask::Suspend.of(machine)).await.expect("it has paused");
        count(world, machine).await.expect("its host wakes machines again");
        assert!(is_on(world, machine, &owner) && leases_given_up(world) == 0);
    });
}

/// The host used to end its lease at once. Another then took the machine before the tombstone had
/// landed, and it lived on with its older memory.
#[test]
fn a_delete_that_kills_a_guest_holds_up_the_resignation_until_it_is_in_the_bucket() {
    scenario(hosts(3), async |world| {
        let machine = &populate(world, "m", 1, 0).await[0];
        let (guest, _busy) = (world.guests().remove(0), world.trouble(Trouble::Guest));
        let (owner, others) = owner_and_others(world, machine);
        guest.keep_busy(seconds(40));
        let _cut = split(world, std::slice::from_ref(&owner), &others);
        world.pass_ms(8000).await;
        let away = BucketFault { spares_leases: true, ..bucket(Some(&owner), Symptom::Busy) };
        let away = world.break_bucket(away);
        let delete = world.call_at(&owner, roost_sim::Ask::Delete.of(machine));
        let (_, _) = futures::join!(
            delete,
            traffic(world, &others, std::slice::from_ref(machine), seconds(12))
        );
        assert!(!guest.is_alive() && leases_given_up(world) == 0);
        drop(away);
        world.pass_ms(10_000).await;
        assert_eq!(code(&count_at(world, &owner, machine).await), Some(Code::NotFound));
    });
}

#[test]
fn a_host_that_has_resigned_serves_again_if_the_larger_group_dies() {
    scenario(hosts(3), async |world| {
        let names = populate(world, "m", 6, 100).await;
        let (owner, others) = owner_and_others(world, &names[0]);
        let _cut = split(world, std::slice::from_ref(&owner), &others);
        time_to_answer(world, &others[0], &names).await;
        others.iter().for_each(|host| assert!(world.kill(host)));
        assert!(time_to_answer(world, &owner, &names).await < seconds(20));
        world.call_at(&owner, create(0).of(&name("more"))).await.expect("it is the whole fleet");
    });
}

#[test]
fn nobody_resigns_when_every_host_is_alone() {
    scenario(hosts(3), async |world| {
        let names = populate(world, "m", 9, 0).await;
        let (before, hosts) = (epochs(world, &names), world.hosts());
        let _cut = split(world, &hosts[..1], &hosts[1..]);
        let _another = split(world, &hosts[1..2], &hosts[2..]);
        traffic(world, &hosts, &names, seconds(40)).await;
        assert_eq!((leases_given_up(world), epochs(world, &names)), (0, before));
    });
}

#[test]
fn a_host_that_is_cut_off_keeps_its_machines_until_the_other_side_has_a_free_slot() {
    scenario(Setup { slots: 2, is_crowded: true, ..hosts(3) }, async |world| {
        let mut names = Vec::new();
        for prefix in ["a", "b", "c", "d", "e", "f"] {
            names.extend(populate(world, prefix, 1, 0).await);
        }
        world.pass_ms(5000).await;
        let (owner, others) = owner_and_others(world, &names[0]);
        let theirs = owned_by(world, &names, &owner);
        let _cut = split(world, std::slice::from_ref(&owner), &others);
        world.pass_ms(30_000).await;
        assert_eq!(leases_given_up(world), 0);
        for name in &theirs {
            count_at(world, &owner, name).await.expect("its host serves it");
        }
        for name in owned_by(world, &names, &others[0]) {
            world.call_at(&others[0], roost_sim::Ask::Delete.of(&name)).await.expect("it is there");
        }
        assert!(time_to_answer(world, &others[0], &theirs).await < seconds(30));
    });
}

#[test]
fn a_host_that_is_cut_off_keeps_its_machines_unless_the_others_have_room_for_them_all() {
    for (freed, resigns) in [(1, false), (3, false), (4, true)] {
        scenario_times(3, Setup { slots: 4, is_crowded: true, ..hosts(3) }, async |world| {
            let names = populate(world, "m", 12, 0).await;
            let (owner, others) = owner_and_others(world, &names[0]);
            let theirs = owned_by(world, &names, &owner);
            for name in &owned_by_any(world, &names, &others)[..freed] {
                world.call(roost_sim::Ask::Delete.of(name)).await.expect("all is well");
            }
            let _cut = split(world, std::slice::from_ref(&owner), &others);
            world.pass_ms(10_000).await;
            assert_eq!(leases_given_up(world), u64::from(resigns));
            let entry = if resigns { &others[0] } else { &owner };
            assert!(time_to_answer(world, entry, &theirs).await < seconds(2));
        });
    }
}

#[test]
fn only_a_minority_finds_itself_cut_off_and_only_until_the_healing() {
    for (count, apart, expected) in [(3, 1, 1), (5, 2, 2), (4, 2, 0), (2, 1, 0)] {
        scenario_times(2, hosts(count), async |world| {
            let hosts = world.hosts();
            let cut_off =
                || hosts.iter().filter_map(|it| it.node()).filter(|it| it.is_cut_off()).count();
            world.pass_ms(3000).await;
            let cut = split(world, &hosts[..apart], &hosts[apart..]);
            for _ in 0..6 {
                world.pass_ms(8000).await;
                assert_eq!(cut_off(), expected);
            }
            drop(cut);
            assert!(world.until(seconds(8), || cut_off() == 0).await);
        });
    }
}

fn in_minority(hosts: &[Arc<Host>]) -> usize {
    hosts.iter().filter_map(|it| it.node()).filter(|it| it.is_in_minority()).count()
}

#[test]
fn exactly_a_minority_sends_its_clients_away_whatever_room_the_others_have() {
    for (count, apart, expected) in [(3, 1, 1), (5, 2, 2), (4, 2, 0), (2, 1, 0)] {
        for free in [0, 1, 2 * count] {
            scenario_times(
                2,
                Setup { slots: 2, is_crowded: true, ..hosts(count) },
                async |world| {
                    let hosts = world.hosts();
                    for index in free..2 * count {
                        populate(world, &format!("m{index}"), 1, 0).await;
                    }
                    world.pass_ms(3000).await;
                    let cut = split(world, &hosts[..apart], &hosts[apart..]);
                    world.pass_ms(8000).await;
                    for _ in 0..160 {
                        assert_eq!(in_minority(&hosts), expected);
                        world.pass_ms(250).await;
                    }
                    drop(cut);
                    assert!(world.until(seconds(8), || in_minority(&hosts) == 0).await);
                },
            );
        }
    }
}

#[test]
fn a_minority_takes_clients_again_as_soon_as_the_larger_group_has_died() {
    for cut_ms in [10_000, 41_000] {
        scenario(hosts(3), async |world| {
            let hosts = world.hosts();
            world.pass_ms(3000).await;
            let _cut = split(world, &hosts[..1], &hosts[1..]);
            world.pass_ms(cut_ms).await;
            assert_eq!(in_minority(&hosts), 1);
            hosts[1..].iter().for_each(|host| assert!(world.kill(host)));
            assert!(world.until(seconds(5), || in_minority(&hosts) == 0).await);
            for _ in 0..40 {
                world.pass_ms(500).await;
                assert_eq!(in_minority(&hosts), 0);
            }
        });
    }
}

#[test]
fn a_minority_goes_on_sending_its_clients_away_when_one_of_a_much_larger_group_dies() {
    for victim in 1..5 {
        scenario_times(2, hosts(5), async |world| {
            let hosts = world.hosts();
            world.pass_ms(3000).await;
            let _cut = split(world, &hosts[..1], &hosts[1..]);
            world.pass_ms(30_000).await;
            assert!(world.kill(&hosts[victim]));
            world.pass_ms(6000).await;
            for _ in 0..60 {
                assert_eq!(in_minority(&hosts), 1);
                world.pass_ms(500).await;
            }
        });
    }
}

/// P1337.
#[test]
#[should_panic(expected = "it takes clients beside a larger group")]
fn known_bug_a_minority_soon_sends_its_clients_away_again_when_the_larger_groups_caller_restarts() {
    for victim in 1..3 {
        scenario_times(10, hosts(3), async |world| {
            let mut hosts = world.hosts();
            world.pass_ms(3000).await;
            let _cut = split(world, &hosts[..1], &hosts[1..]);
            world.pass_ms(30_000).await;
            assert!(world.kill(&hosts[victim]));
            hosts[victim] = world.restart(&hosts[victim]);
            let _cut = split(world, &hosts[..1], &hosts[1..]);
            world.pass_ms(15_000).await;
            assert_eq!(in_minority(&hosts), 1, "it takes clients beside a larger group");
        });
    }
}
