//! What is deleted or superseded stays so, and is forgotten all the same.

use std::sync::Arc;
use std::time::Duration;

use roost_types::Value;

use crate::world::{World, gone, key, machine, secs};

fn isolate(world: &World, number: usize) {
    world.cut(move |from, to| (from == number) != (to == number));
}

/// Checks for half a minute that none of `hosts` ever shows machine 1.
async fn stays_deleted(world: &World, hosts: std::ops::Range<usize>) {
    for _ in 0..600 {
        for number in hosts.clone() {
            let row = world.host(number).gossip.get(&key(1));
            assert!(row.is_none_or(|row| row.value == Value::Gone), "back on host {number}");
        }
        world.env.sleep(Duration::from_millis(50)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_host_that_missed_a_gone_rows_whole_life_drops_the_machine_and_infects_nobody() {
    let world = World::settled(1, 5).await;
    world.host(1).take(0..50, 1);
    world.env.sleep(secs(1)).await;
    isolate(&world, 0);
    // Another host than the author deletes it, so the author's own entries say nothing of it.
    world.host(2).gossip.publish(gone(1, 2));
    world.host(2).gossip.retire(world.host(0).incarnation.id);
    world.env.sleep(secs(3600)).await;
    assert_eq!(world.host(1).gossip.get(&key(1)), None, "the Gone row has expired");
    assert_eq!(world.host(0).gossip.digest().0, 50);

    world.heal();
    world.begin_incarnation(0);
    let agreement = world.until(secs(10), "agreement", || world.agree_on(49));
    tokio::join!(agreement, stays_deleted(&world, 1..5));
}

#[tokio::test(start_paused = true)]
async fn a_row_that_nobody_had_seen_does_not_outlast_the_gone_row() {
    let world = World::settled(2, 5).await;
    isolate(&world, 0);
    world.host(0).take([1], 1);
    world.host(2).gossip.publish(gone(1, 2));
    world.env.sleep(secs(3 * 3600)).await;
    world.heal();
    stays_deleted(&world, 1..5).await;
    assert!(world.agree_on(0));
    // The row could have been slower in coming.
    assert!(world.all(|gossip| gossip.get(&key(1)) == Some(gone(1, 2))));
    let is_forgotten = || world.all(|gossip| gossip.stats().rows == 0);
    world.until(secs(4 * 3600), "the Gone row expires", is_forgotten).await;
}

#[tokio::test(start_paused = true)]
async fn a_deletion_outlives_its_author() {
    let world = World::settled(3, 5).await;
    world.host(1).take([1], 1);
    world.env.sleep(secs(1)).await;
    // The first author never hears from the host that deleted its machine.
    isolate(&world, 1);
    let deleter = world.host(0);
    deleter.gossip.publish(gone(1, 2));
    world.env.sleep(secs(1)).await;
    world.kill(0);
    world.host(2).gossip.retire(deleter.incarnation.id);
    world.env.sleep(secs(30)).await;
    world.heal();
    stays_deleted(&world, 2..5).await;
    assert!(world.all(|gossip| gossip.get(&key(1)) == Some(gone(1, 2))));
}

#[tokio::test(start_paused = true)]
async fn a_superseded_row_does_not_win_again_when_the_winners_author_is_retired() {
    let world = World::settled(4, 5).await;
    let (first, second) = (world.host(1), world.host(0));
    first.take([1], 1);
    world.env.sleep(secs(1)).await;
    isolate(&world, 1);
    second.take([1], 2);
    world.env.sleep(secs(1)).await;
    world.kill(0);
    world.host(2).gossip.retire(second.incarnation.id);
    world.env.sleep(secs(1)).await;
    world.heal();
    for _ in 0..600 {
        let shown = |number| world.host(number).gossip.get(&key(1));
        assert!((2..5).all(|number| shown(number) == Some(machine(1, 2, &second))));
        world.env.sleep(Duration::from_millis(50)).await;
    }
    assert!(world.all(|gossip| gossip.stats().rows == 0 && gossip.is_in_doubt(&key(1))));
    // Its author cannot tell what became of the machine, so it has the bucket asked.
    assert_eq!(first.gossip.take_doubtful(), Some(key(1)));
    first.gossip.publish(gone(1, 2));
    world.until(Duration::from_millis(100), "the deletion", || world.agree_on(0)).await;
}

#[tokio::test(start_paused = true)]
async fn a_retired_incarnations_rows_are_never_taken_again() {
    let world = World::settled(5, 4).await;
    isolate(&world, 0);
    let away = world.host(0);
    world.host(1).gossip.retire(away.incarnation.id);
    away.take([1], 1);
    world.env.sleep(secs(10)).await;
    world.heal();
    world.begin_incarnation(0);
    stays_deleted(&world, 1..4).await;
    assert!(world.all(|gossip| !gossip.authors().contains(&away.incarnation.id)));
    assert!(world.all(|gossip| gossip.stats().rows == 0));
    // The host that wrote it shows it until it has asked the bucket.
    assert_eq!(away.gossip.get(&key(1)), Some(machine(1, 1, &away)));
    assert_eq!(away.gossip.take_doubtful(), Some(key(1)));
    away.gossip.publish(gone(1, 1));
    assert!(world.agree_on(0));
}

#[tokio::test(start_paused = true)]
async fn a_row_that_its_authors_retirer_never_saw_is_reported_lost() {
    let world = World::settled(8, 4).await;
    let author = world.host(0);
    author.take([1], 1);
    world.env.sleep(secs(1)).await;
    world.cut(|from, to| (from < 2) != (to < 2));
    author.take([2], 1);
    world.env.sleep(secs(10)).await;
    world.kill(0);
    world.host(2).take([1], 2);
    world.host(2).gossip.retire(author.incarnation.id);
    world.heal();
    world.env.sleep(secs(10)).await;
    let lost = |number| {
        let gossip = world.host(number).gossip;
        std::iter::from_fn(|| gossip.take_doubtful()).collect::<Vec<_>>()
    };
    assert_eq!([lost(1), lost(2), lost(3)], [vec![key(2)], vec![], vec![]]);
}

#[tokio::test(start_paused = true)]
async fn a_name_can_be_used_again() {
    let world = World::settled(6, 3).await;
    world.host(0).gossip.publish(gone(1, 1));
    world.env.sleep(secs(60)).await;
    world.host(1).take([1], 2);
    world.env.sleep(secs(3600)).await;
    assert!(world.all(|gossip| gossip.get(&key(1)) == Some(machine(1, 2, &world.host(1)))));
}

#[tokio::test(start_paused = true)]
async fn memory_levels_off_while_machines_and_hosts_come_and_go() {
    let world = World::settled(7, 4).await;
    for minute in 0..120 {
        let host = world.host(minute % 4);
        host.take(minute * 100..minute * 100 + 100, 1);
        world.env.sleep(secs(30)).await;
        (minute * 100..minute * 100 + 100).for_each(|it| host.gossip.publish(gone(it, 1)));
        world.env.sleep(secs(30)).await;
        if minute % 7 == 0 {
            let successor = world.begin_incarnation(minute % 4);
            successor.gossip.retire(host.incarnation.id);
        }
        assert!(world.all(|gossip| gossip.stats().rows <= 1500 && gossip.authors().len() <= 5));
    }
}

#[tokio::test(start_paused = true)]
async fn a_deletion_is_kept_for_a_host_that_was_back_only_for_a_moment() {
    let world = World::settled(8, 2).await;
    let (absent, other) = (world.host(0), world.host(1).gossip);
    isolate(&world, 0);
    world.env.sleep(secs(10)).await;
    absent.take([1], 1);
    other.publish(gone(1, 2));
    world.env.sleep(secs(400)).await;

    // Nothing gets through from the moment at which it is seen to be back.
    let (watcher, was_seen) = (other.clone(), Arc::new(std::sync::OnceLock::new()));
    let seen = was_seen.clone();
    world.cut(move |_, _| {
        if watcher.stats().live_members == 2 {
            seen.get_or_init(|| ());
        }
        seen.get().is_some()
    });
    world.env.sleep(secs(400)).await;
    assert!(was_seen.get().is_some() && absent.gossip.digest().0 == 1);
    world.heal();
    world.until(secs(10), "agreement", || world.agree_on(0)).await;
}

/// One random step in the life of a fleet. `truth` is what the bucket would hold.
async fn random_step(world: &Arc<World>, truth: &mut [(u32, bool)], may_fail: bool) {
    let pick = |count: usize| world.env.random() as usize % count;
    let (number, host) = (pick(truth.len()), pick(6));
    match pick(100) {
        0..3 if may_fail => {
            let (side, one_way) = (pick(64), pick(3) == 0);
            let is_in = move |host: usize| side >> host & 1 == 1;
            world.cut(move |from, to| is_in(from) != is_in(to) && (!one_way || is_in(from)));
        }
        3..5 => world.heal(),
        5..7 => world.env.sleep(secs(400)).await,
        7..30 => {
            truth[number] = (truth[number].0 + 1, false);
            world.host(host).gossip.publish(gone(number, truth[number].0));
        }
        _ => {
            truth[number] = (truth[number].0 + 1, true);
            world.host(host).take([number], truth[number].0);
        }
    }
    world.env.sleep(Duration::from_millis(pick(1500) as u64)).await;
}

#[tokio::test(start_paused = true)]
async fn after_any_history_every_replica_shows_what_was_last_written() {
    for seed in 0..8 {
        let world = World::settled(seed, 6).await;
        world.set_loss(5);
        let mut truth = [(0, false); 40];
        for step in 0..300 {
            random_step(&world, &mut truth, step > 20).await;
        }
        world.heal();
        let is_true = |gossip: &roost_gossip::Gossip| {
            truth.iter().enumerate().all(|(number, &(generation, exists))| {
                let row = gossip.get(&key(number)).filter(|row| row.value != Value::Gone);
                row.map(|row| row.stamp.generation) == exists.then_some(generation)
            })
        };
        world.until(secs(10), &format!("seed {seed}"), || world.all(is_true)).await;
        assert!(world.agree_on(truth.iter().filter(|(_, exists)| *exists).count()));
    }
}
