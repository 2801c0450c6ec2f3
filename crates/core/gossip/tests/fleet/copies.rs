//! A newcomer's copy of a replica of many pages.

use std::sync::Arc;
use std::time::Duration;

use crate::world::{Host, World, machine};

/// A host that holds `each` rows of so many `authors`, and a newcomer. Only calls pass between them.
async fn source_and_newcomer(seed: u64, authors: usize, each: usize) -> (Arc<World>, Host, Host) {
    let world = World::settled(seed, 1).await;
    for author in 0..authors {
        let (host, numbers) = (world.host(0), author * each..(author + 1) * each);
        host.gossip.publish_many(numbers.map(|it| machine(it, 1, &host)).collect());
        world.begin_incarnation(0);
    }
    world.set_loss(100);
    (world.clone(), world.host(0), world.start(1))
}

#[tokio::test(start_paused = true)]
async fn a_newcomer_does_not_wait_for_one_page_of_a_large_replica_after_another() {
    let (world, source, newcomer) = source_and_newcomer(1, 60, 2500).await;
    world.take_traffic();
    let began = world.env.now();
    assert!(newcomer.gossip.catch_up(&[source.incarnation]).await);
    let (took, calls) = (world.env.now() - began, world.take_traffic().calls);
    assert!(world.agree_on(150_000));
    // A round trip takes 4 ms on average.
    let in_a_row = took.as_millis() as u64 / 4;
    assert!(in_a_row * 2 < calls, "{in_a_row} of {calls} calls were made in a row");
}

#[tokio::test(start_paused = true)]
async fn a_newcomer_has_the_rows_that_changed_author_while_it_copied() {
    for seed in 0..4 {
        let (world, source, newcomer) = source_and_newcomer(seed, 1, 30_000).await;
        let take_last = async {
            world.env.sleep(Duration::from_millis(40)).await;
            assert!((1..29_000).contains(&newcomer.gossip.digest().0), "the copy is under way");
            source.take(29_000..30_000, 2);
        };
        let leases = [source.incarnation.clone()];
        assert!(tokio::join!(take_last, newcomer.gossip.catch_up(&leases)).1);
        assert_eq!(newcomer.gossip.digest(), source.gossip.digest(), "seed {seed}");
    }
}
