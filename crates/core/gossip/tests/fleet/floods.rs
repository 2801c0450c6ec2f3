//! What a failing network may make a host send.

use std::time::Duration;

use crate::world::*;

/// The most that one host sends in a second, until `is_over`, which must be within 10 s.
async fn busiest_second(world: &World, is_over: impl Fn() -> bool) -> u64 {
    let mut most = 0;
    for _ in 0..10 {
        world.take_traffic();
        world.env.sleep(secs(1)).await;
        most = world.take_traffic().bytes.into_values().fold(most, u64::max);
        if is_over() {
            println!("{most} bytes in a second");
            return most;
        }
    }
    panic!("it was not over in 10 s");
}

/// The hosts of one computer have missed a mass failover, and reach only each other. One gets its rows.
#[tokio::test(start_paused = true)]
async fn a_host_that_is_far_ahead_of_its_neighbours_does_not_send_each_a_copy_at_once() {
    const ROWS: usize = 90_000;
    let world = World::settled(1, 14).await;
    let ahead = world.host(0);
    ahead.gossip.publish_many((0..ROWS).map(|number| machine(number, 1, &ahead)).collect());
    let most = busiest_second(&world, || world.agree_on(ROWS)).await;
    assert!(most < 1_000_000, "{most} bytes in a second");
}

#[tokio::test(start_paused = true)]
async fn questions_that_the_network_has_held_back_are_not_all_answered_at_once() {
    const ROWS: usize = 1000;
    let world = World::settled(2, 2).await;
    world.cut(|from, _| from == 0);
    world.host(0).take(0..ROWS, 1);
    world.env.sleep(Duration::from_millis(50)).await;
    let (sender, sent) = std::sync::mpsc::channel();
    world.tap(move |datagram| drop(sender.send(datagram.clone())));
    world.heal();
    world.until(secs(5), "agreement", || world.agree_on(ROWS)).await;

    // A host that is behind asks the same in each round, and each of its neighbours does too.
    let held: Vec<_> = sent.try_iter().collect();
    world.take_traffic();
    for datagram in std::iter::repeat_n(&held, 500).flatten() {
        world.host(0).gossip.on_datagram(datagram);
    }
    let bytes = world.take_traffic().bytes[&0];
    assert!(bytes < 1_000_000, "{bytes} bytes at once");
}

/// A host that sees few peers ranks first for many rows, and queues more than it may send.
#[tokio::test(start_paused = true)]
async fn a_host_that_resigns_sends_the_rows_that_it_has_queued_no_faster_for_that() {
    const ROWS: usize = 20_000;
    let world = World::settled(3, 16).await;
    let old = world.host(0);
    old.take(0..ROWS, 1);
    world.take_traffic();
    world.begin_incarnation(0).gossip.announce_ended(old.incarnation.id);
    world.env.sleep(secs(1)).await;
    let bytes = world.take_traffic().bytes[&0];
    assert!(bytes < 1_000_000, "{bytes} bytes in a second");
    world.until(secs(60), "agreement", || world.agree_on(ROWS)).await;
}

#[tokio::test(start_paused = true)]
async fn a_host_that_could_not_be_heard_soon_finds_all_that_it_took_for_dead() {
    for seed in 0..4 {
        let world = World::settled(seed, 60).await;
        world.cut(|from, _| from == 0);
        world.env.sleep(secs(40)).await;
        world.heal();
        world.until(secs(6), "its return", || world.all_are_live()).await;
    }
}
