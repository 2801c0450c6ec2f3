//! Machines that cannot start, while their clients keep asking for them.

use std::time::Duration;

use futures::future::join_all;
use roost_node::Timeout;
use roost_sim::{Ask, Trouble, World, name};
use roost_types::{Name, Update};

use crate::script::*;

#[test]
fn a_machine_that_cannot_boot_is_updated_and_drained_under_traffic() {
    for boot_s in [2, 28] {
        scenario_times(2, hosts(2), async |world| {
            let (name, _broken) = (&name("m"), world.trouble(Trouble::Guest));
            world.call(create(1000).of(name)).await.expect("it is free");
            let (owner, _) = owner_and_others(world, name);
            *world.starts_fail_after.lock() = Some(seconds(boot_s));
            let ask = async |number: u64| {
                world.pass_ms(50 * number).await;
                drop(count(world, name).await);
            };
            let repair = async {
                world.pass_ms(30_000).await;
                let node = owner.node().expect("it has started");
                for idle_timeout_ms in [2000, 3000, 4000].map(Some) {
                    let update = Update { idle_timeout_ms, ..Update::default() };
                    node.update(name.into(), update).await.expect("it needs no guest");
                }
                world.drain(&owner, true).await;
                assert!(world.until(seconds(5), || !is_on(world, name, &owner)).await);
            };
            futures::join!(join_all((0..1000).map(ask)), repair);
            *world.starts_fail_after.lock() = None;
            world.pass_ms(30_000).await;
            world.call(Ask::Wake.of(name)).await.expect("it has been repaired");
        });
    }
}

/// Whether the machine is woken in time, while a client extends its timeout twice a second.
async fn wakes_between_commands(world: &World, name: &Name, within_s: u64) -> bool {
    let (node, began) = (world.hosts()[0].node().expect("it has started"), world.now());
    let extend = async {
        while world.now() - began < seconds(within_s) {
            drop(node.set_timeout(name.into(), Timeout::In(600)).await);
            world.pass_ms(500).await;
        }
    };
    let wake = async {
        while world.call(Ask::Wake.of(name)).await.is_err() {}
        world.now() - began < seconds(within_s)
    };
    futures::join!(wake, extend).0
}

#[test]
fn commands_that_keep_coming_leave_a_boot_its_chance_after_one_has_failed() {
    scenario_times(2, hosts(1), async |world| {
        let (name, _slow) = (&name("m"), world.trouble(Trouble::Guest));
        world.call(create(1000).of(name)).await.expect("it is free");
        *world.starts_fail_after.lock() = Some(seconds(1));
        world.call(Ask::Wake.of(name)).await.expect_err("it does not boot");
        (*world.starts_fail_after.lock(), *world.starts_take.lock()) = (None, Some(seconds(3)));
        assert!(wakes_between_commands(world, name, 15).await, "every boot was cut short");
    });
}

#[test]
fn a_boot_that_a_reboot_cut_short_does_not_count_as_failed() {
    scenario_times(2, hosts(1), async |world| {
        let (name, _slow) = (&name("m"), world.trouble(Trouble::Guest));
        world.call(create(1000).of(name)).await.expect("it is free");
        *world.starts_take.lock() = Some(seconds(3));
        let reboot = async {
            world.pass_ms(1000).await;
            world.call(Ask::Reboot.of(name)).await.expect("it needs no guest");
            assert!(wakes_between_commands(world, name, 5).await, "the next boot was cut short");
        };
        drop(futures::join!(world.call(Ask::Wake.of(name)), reboot));
    });
}

/// Kills a host whose machines take 15 s to start, and returns when the last of them has answered.
async fn fail_over_with_slow_boots(world: &World) -> Duration {
    let names = populate(world, "m", 10, 0).await;
    let (owner, others) = owner_and_others(world, &names[0]);
    let (theirs, _slow) = (owned_by(world, &names, &owner), world.trouble(Trouble::Guest));
    *world.starts_take.lock() = Some(seconds(15));
    let death = world.now();
    world.kill(&owner);
    join_all(theirs.iter().map(|name| refused_in_time_until_served(world, &others[0], name))).await;
    world.now() - death
}

/// P7.
#[test]
#[should_panic(expected = "the failover was late")]
fn known_bug_a_failover_is_in_time_however_long_its_boots_take() {
    scenario_times(1, hosts(2), async |world| {
        let took = fail_over_with_slow_boots(world).await;
        assert!(took <= seconds(10), "the failover was late: {took:?}");
    });
}

#[test]
fn a_failover_whose_boots_take_over_10_s_refuses_in_time_and_then_serves() {
    scenario(hosts(2), async |world| {
        let took = fail_over_with_slow_boots(world).await;
        assert!(took > seconds(15) && took < seconds(60), "{took:?}");
    });
}
