//! A pause saves a machine and removes its timeout together.

use futures::future::join;
use roost_node::{MachineState, Timeout};
use roost_sim::{Ask, Setup, Symptom, World};
use roost_types::{Code, LogName, Name};

use crate::script::*;

fn with_timeouts() -> Setup {
    Setup { timeout_s: Some(100), ..hosts(1) }
}

/// Whether the machine has a timeout, going by the bucket.
fn has_timeout(world: &World, name: &Name) -> bool {
    let oracle = world.oracle();
    let machine = oracle.tail(&LogName::machine(name)).and_then(|record| record.machine());
    machine.expect("it exists").profile.timeout_unix_ms.is_some()
}

#[test]
fn a_machine_is_not_shown_as_paused_while_a_crash_would_bring_its_timeout_back() {
    scenario(with_timeouts(), async |world| {
        let name = &populate(world, "m", 1, 0).await[0];
        let node = world.hosts()[0].node().expect("it has started");
        let _slow = world.break_bucket(bucket(None, Symptom::Delayed(200, 0)));
        let watch = async {
            let is_running = || node.machines(None, 1)[0].state == MachineState::Running;
            assert!(is_running() && world.until(seconds(5), || !is_running()).await);
            assert!(!has_timeout(world, name), "it is asleep, and still has its timeout");
        };
        join(node.pause(name.into(), None), watch).await.0.expect("all is well");
    });
}

#[test]
fn a_pause_that_a_reboot_overtakes_is_not_refused_once_it_has_removed_the_timeout() {
    scenario(with_timeouts(), async |world| {
        let name = &populate(world, "m", 1, 0).await[0];
        let node = world.hosts()[0].node().expect("it has started");
        let _slow = world.break_bucket(bucket(None, Symptom::Delayed(300, 300)));
        let overtake = async {
            world.pass_ms(200).await;
            let stall = async {
                assert!(world.until(seconds(5), || !has_timeout(world, name)).await);
                world.break_bucket(bucket(None, Symptom::NoLogWrites))
            };
            join(world.call_at(&world.hosts()[0], Ask::Reboot.of(name)), stall).await
        };
        let (paused, _stalled) = join(node.pause(name.into(), None), overtake).await;
        assert_eq!(paused.map_err(|error| error.code), Err(Code::Interrupted));
    });
}

/// L50. The release waits for an upload that outlasts both the call and the old timeout.
#[test]
fn a_timeout_can_be_put_off_while_its_machine_is_being_moved() {
    scenario_times(3, Setup { timeout_s: Some(20), ..hosts(2) }, async |world| {
        let name = &populate(world, "m", 1, 0).await[0];
        let (owner, others) = owner_and_others(world, name);
        let stalled = world.break_bucket(bucket(Some(&owner), Symptom::NoLogWrites));
        world.drain(&owner, true).await;
        assert!(world.until(seconds(5), || world.oracle().counted("captures") > 0).await);
        world.pass_ms(500).await;
        let node = others[0].node().expect("it has started");
        // It cannot be told that this has been committed.
        let _ = node.set_timeout(name.into(), Timeout::In(600)).await;
        drop(stalled);
        world.pass_ms(40_000).await;
        assert!(is_on(world, name, &others[0]), "it was killed");
    });
}
