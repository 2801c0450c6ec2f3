//! A bucket whose every call is slow, though it could take any number of them.

use std::time::Duration;

use futures::future::join_all;
use roost_sim::{Ask, Setup, Symptom, Trouble, Work, World};

use crate::script::*;

/// How the survivors spend the time around a failover.
#[derive(Clone, Copy, PartialEq)]
enum Survivors {
    Rest,
    WakeTheirOwn,
}

/// Whether the survivors have ever known the bucket to be quick.
#[derive(Clone, Copy, PartialEq)]
enum Slow {
    Always,
    Lately,
}

/// The bucket is quick, and then each call takes `call_ms`. A host with so many `machines` dies
/// at least 3 s later, and all are asked for. Returns how long after its death the last one answers.
async fn failover(
    world: &World,
    machines: usize,
    call_ms: u64,
    slow: Slow,
    survivors: Survivors,
) -> Duration {
    let orphans = populate(world, "m", machines, 200).await;
    let dead = world.hosts().remove(0);
    let delay = || world.break_bucket(bucket(None, Symptom::Delayed(call_ms / 2, call_ms / 2)));
    let _always = (slow == Slow::Always).then(delay);
    (0..2).for_each(|_| drop(world.add_host()));
    world.gather().await;
    let bystanders = populate(world, "bystander", 12, 50).await;
    // On a slow bucket all that has taken as long, and the fleet would soon spread the machines.
    world.pass_ms(if slow == Slow::Always { 0 } else { 6000 }).await;
    assert_eq!(owned_by(world, &orphans, &dead).len(), machines);
    let bystanders: Vec<_> = bystanders.iter().filter(|it| !is_on(world, it, &dead)).collect();

    let _refusals = world.trouble(Trouble::Shortage);
    let _lately = (slow == Slow::Lately).then(delay);
    world.pass_ms(3000).await;
    world.kill(&dead);
    let killed = world.now();
    let wake_bystanders = async {
        for _ in (0..10).filter(|_| survivors == Survivors::WakeTheirOwn) {
            let wakes = join_all(bystanders.iter().map(|name| count(world, name)));
            futures::join!(wakes, world.pass_ms(1000));
        }
    };
    let insist = async |name| {
        while world.call(Ask::Request(Work::Read).of(name)).await.is_err() {
            assert!(world.now() - killed < seconds(200), "{name} is never served");
            world.pass_ms(100).await;
        }
        world.now() - killed
    };
    let (waits, ()) = futures::join!(join_all(orphans.iter().map(insist)), wake_bystanders);
    let last = waits.into_iter().max().expect("there are machines");
    println!("at {call_ms} ms a call, the last answered after {last:?}");
    last
}

fn quick_bucket() -> Setup {
    Setup { bucket_ms: 5, hiccup_percent: 0, ..hosts(1) }
}

/// P1580.
#[test]
fn a_failover_is_in_time_on_a_bucket_that_has_become_slow() {
    for call_ms in [300, 600, 780] {
        scenario_times(2, quick_bucket(), async |world| {
            let last = failover(world, 120, call_ms, Slow::Lately, Survivors::Rest).await;
            assert!(last < seconds(10), "the failover was late");
        });
    }
}

fn fail_over_beside_other_wakes(slow: Slow, calls_ms: &[u64]) {
    for &call_ms in calls_ms {
        scenario_times(1, quick_bucket(), async |world| {
            let last = failover(world, 400, call_ms, slow, Survivors::WakeTheirOwn).await;
            assert!(last < seconds(10), "the failover was late");
        });
    }
}

#[test]
fn the_pace_of_rescues_leaves_time_for_the_calls_to_a_slow_bucket() {
    fail_over_beside_other_wakes(Slow::Always, &[150, 300, 450, 600]);
}

/// P1580.
#[test]
fn a_paced_failover_is_in_time_on_a_bucket_that_has_become_slow() {
    fail_over_beside_other_wakes(Slow::Lately, &[150, 300, 450, 600, 780]);
}

/// P1583.
#[test]
fn a_paced_failover_is_in_time_while_every_call_takes_800_ms() {
    scenario_times(48, quick_bucket(), async |world| {
        let last = failover(world, 400, 800, Slow::Always, Survivors::WakeTheirOwn).await;
        assert!(last < seconds(10), "the failover was late");
    });
}
