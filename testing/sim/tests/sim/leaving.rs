//! What a host keeps, and for how long, once it has been told to exit.

use roost_sim::{BucketFault, Symptom, World};
use roost_types::{LogName, Name};

use crate::long_requests::enter;
use crate::script::*;

fn has_no_owner(world: &World, name: &Name) -> bool {
    let oracle = world.oracle();
    oracle
        .tail(&LogName::machine(name))
        .and_then(|it| it.machine())
        .is_some_and(|it| it.owner.is_none())
}

/// P55. The sleeping machines were kept for as long as a request in another guest was waited for.
#[test]
fn a_host_that_began_to_leave_alone_keeps_no_machine_from_a_newcomer() {
    scenario(hosts(1), async |world| {
        let (names, leaver) = (populate(world, "m", 4, 0).await, world.hosts().remove(0));
        let permit = enter(&leaver, &names[0]).await.expect("all is well");
        let ask = async {
            world.pass_ms(12_000).await;
            let newcomer = world.add_host();
            assert!(world.until(seconds(2), || newcomer.node().is_some()).await);
            count_at(world, &newcomer, &names[1]).await.expect("the newcomer takes it");
            // The others have to stay awake, so they wait neither for a request nor for the exit.
            let are_woken = || world.guests().len() == names.len();
            assert!(world.until(seconds(5), are_woken).await);
            assert!(names[1..].iter().all(|name| is_on(world, name, &newcomer)));
            drop(permit);
        };
        assert!(futures::join!(world.terminate(&leaver), ask).0);
        assert_eq!(world.oracle().counted("boots"), 4);
    });
}

/// P47. A lease that has not ended holds the fleet's format back.
#[test]
fn a_host_that_has_released_its_machines_keeps_its_lease_until_it_has_forwarded_its_last_call() {
    scenario(hosts(1), async |world| {
        let (names, leaver) = (populate(world, "m", 4, 500).await, world.hosts().remove(0));
        let node = || leaver.node().expect("it is up");
        let leaving = node();
        let outcome = leaver.process.run(async move { leaving.shut_down().await }).await;
        assert_eq!(outcome, Some(Ok(())));
        assert!(names.iter().all(|name| has_no_owner(world, name)));

        world.add_host();
        world.pass_ms(55_000).await;
        count_at(world, &leaver, &names[0]).await.expect("it forwards the request");
        assert_eq!(leases_given_up(world), 0);
        let ending = node();
        leaver.process.run(async move { ending.end_lease().await }).await;
        assert!(world.oracle().holder(incarnation(&leaver)).is_none());
    });
}

#[test]
fn a_host_whose_machines_are_saved_but_cannot_be_released_frees_them_by_ending_its_lease() {
    scenario(hosts(2), async |world| {
        let names = populate(world, "m", 6, 500).await;
        world.pass_ms(5000).await;
        let (leaver, others) = owner_and_others(world, &names[0]);
        let held = BucketFault { spares_leases: true, ..bucket(Some(&leaver), Symptom::Refused) };
        let (_held, node) = (world.break_bucket(held), leaver.node().expect("it is up"));
        let began = world.now();
        assert_eq!(leaver.process.run(async move { node.shut_down().await }).await, Some(Ok(())));
        assert!(world.now() < began + seconds(15));
        assert!(world.oracle().holder(incarnation(&leaver)).is_none());
        for name in &names {
            count_at(world, &others[0], name).await.expect("it is free to take");
        }
        assert_eq!(world.oracle().counted("boots"), 6);
    });
}

/// P3017. The host has its next lease, and waits for the fleet's record before it uses that.
#[test]
fn a_host_that_exits_as_it_takes_another_lease_ends_that_one() {
    scenario(hosts(2), async |world| {
        world.pass_ms(3000).await;
        let leaver = world.hosts().remove(0);
        let (node, stopped) = (leaver.node().expect("it is up"), world.pause(&leaver));
        await_lease_end(world, &leaver).await;
        let slow = bucket(Some(&leaver), Symptom::Delayed(0, 900));
        let _slow = world.break_bucket(BucketFault { spares_leases: true, ..slow });
        drop(stopped);
        assert!(world.until(seconds(10), || world.oracle().lease_count() == 3).await);
        world.pass_ms(200).await;
        leaver.process.run(async move { node.end_lease().await }).await;
        assert_eq!(world.oracle().counted("leases resigned"), 1);
    });
}
