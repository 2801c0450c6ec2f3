//! A pause saves a machine and removes its timeout together.

use futures::future::join;
use roost_node::MachineState;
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
