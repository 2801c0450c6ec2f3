//! Machines that cannot start, while their clients keep asking for them.

use futures::future::join_all;
use roost_sim::{Ask, Trouble, name};
use roost_types::Update;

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
