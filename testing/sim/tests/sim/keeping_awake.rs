//! A machine that must stay awake runs on, unasked, after its host has had to save it.

use roost_node::Timeout;
use roost_sim::{Ask, Trouble, World};
use roost_types::Name;

use crate::script::*;

/// Two running machines that must stay awake, and two that need not run on.
async fn four_machines(world: &World) -> Vec<Name> {
    let mut names = populate(world, "sleepless", 2, 0).await;
    names.extend(populate(world, "idle", 2, 600_000).await);
    world.call(Ask::Suspend.of(&names[1])).await.expect("all is well");
    let node = world.hosts()[0].node().expect("it has started");
    node.set_timeout((&names[2]).into(), Timeout::In(3600)).await.expect("all is well");
    names
}

async fn running(world: &World, names: &[Name]) -> Vec<bool> {
    let mut running = Vec::new();
    for name in names {
        running.push(!world.call(Ask::Status.of(name)).await.expect("all is well").is_asleep);
    }
    running
}

#[test]
fn what_must_stay_awake_runs_on_after_a_drain_a_sigterm_a_resignation_or_a_fleets_restart() {
    for how in ["drain", "sigterm", "resignation", "restart"] {
        scenario_times(3, hosts(1), async |world| {
            let (names, owner) = (four_machines(world).await, world.hosts().remove(0));
            if how == "restart" {
                assert!(world.terminate(&owner).await);
            }
            let others = [world.add_host(), world.add_host()];
            world.pass_ms(2000).await;
            match how {
                "drain" => world.drain(&owner, true).await,
                "sigterm" => assert!(world.terminate(&owner).await),
                "resignation" => {
                    let _cut = split(world, std::slice::from_ref(&owner), &others);
                    world.pass_ms(15_000).await;
                }
                _ => {}
            }
            world.pass_ms(40_000).await;
            assert_eq!(running(world, &names).await, [true, false, true, false], "{how}");
            assert_eq!(world.oracle().counted("boots"), 4);
        });
    }
}

#[test]
fn a_wake_that_nobody_asked_for_is_tried_again_until_a_client_suspends_the_machine() {
    scenario_times(3, hosts(1), async |world| {
        let names = populate(world, "m", 2, 0).await;
        let _broken = world.trouble(Trouble::Guest);
        assert!(world.terminate(&world.hosts()[0]).await);
        *world.starts_fail_after.lock() = Some(seconds(1));
        let taker = world.add_host();
        world.pass_ms(40_000).await;
        world.call(Ask::Suspend.of(&names[1])).await.expect("there is nothing to save");
        *world.starts_fail_after.lock() = None;
        world.pass_ms(40_000).await;
        assert_eq!(running(world, &names).await, [true, false]);

        assert!(world.terminate(&taker).await);
        world.add_host();
        world.pass_ms(40_000).await;
        assert_eq!(running(world, &names).await, [true, false]);
    });
}

#[test]
fn a_host_that_need_not_resign_after_all_wakes_what_it_had_saved() {
    scenario_times(3, hosts(1), async |world| {
        let names = populate(world, "m", 2, 0).await;
        let (owner, others) = (world.hosts().remove(0), [world.add_host(), world.add_host()]);
        world.pass_ms(2000).await;
        let _busy = world.trouble(Trouble::Guest);
        world.guests()[0].keep_busy(seconds(30));
        let cut = split(world, std::slice::from_ref(&owner), &others);
        assert!(world.until(seconds(20), || world.guests().len() == 1).await);
        drop(cut);
        world.pass_ms(60_000).await;
        assert_eq!(running(world, &names).await, [true, true]);
    });
}
