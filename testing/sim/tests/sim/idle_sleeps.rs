//! A request that meets an idle sleep abandons it, and nothing is committed.

use std::time::Duration;

use roost_sim::{Ask, Setup, Work, World};
use roost_types::{LogName, Name, Position};

use crate::script::*;

fn last_entry(world: &World, name: &Name) -> Position {
    world.oracle().tail(&LogName::machine(name)).expect("it lives").position
}

/// A machine whose 256 changed pages take 4 ms each to copy, and which has been idle for 200 ms past its timeout.
async fn falling_asleep(world: &World) -> Name {
    let name = populate(world, "m", 1, 1000).await.remove(0);
    world.call(Ask::Request(Work::FillMemory(1)).of(&name)).await.expect("all is well");
    world.guests()[0].slow_captures(Duration::from_millis(4));
    world.pass_ms(1200).await;
    name
}

/// Returns how long a request took that met the sleep.
async fn abandon(world: &World) -> Duration {
    let name = &falling_asleep(world).await;
    let (before, began) = (last_entry(world, name), world.now());
    count(world, name).await.expect("all is well");
    let wait = world.now() - began;
    world.pass_ms(900).await;
    assert_eq!(last_entry(world, name), before);

    // The oracle judges that the next sleep has the pages which were copied for this one.
    world.pass_ms(10_000).await;
    assert_ne!(last_entry(world, name), before);
    world.call(Ask::Request(Work::ReadAll).of(name)).await.expect("all is well");
    assert_eq!(world.oracle().counted("resumes"), 1);
    wait
}

#[test]
fn a_request_does_not_wait_while_the_pages_of_an_idle_linux_guest_are_copied() {
    scenario(Setup { flushes_memory: true, ..hosts(1) }, async |world| {
        let wait = abandon(world).await;
        assert!(wait < Duration::from_millis(50), "{wait:?}");
    });
}

#[test]
fn a_request_that_comes_during_an_idle_capture_has_the_same_guest_run_on() {
    scenario(hosts(1), async |world| {
        assert!(abandon(world).await > Duration::from_millis(50), "it has met no capture");
    });
}
