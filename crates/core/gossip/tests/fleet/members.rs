//! Who is in the fleet, and who ranks first.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use roost_gossip::{Gossip, Status, Summary};
use roost_types::IncarnationId;

use crate::world::{World, key, secs};

fn status(gossip: &Gossip, incarnation: IncarnationId) -> Option<Status> {
    gossip.member(incarnation).map(|member| member.status)
}

#[tokio::test(start_paused = true)]
async fn a_crashed_host_is_suspected_and_then_dead_everywhere() {
    let world = World::settled(1, 40).await;
    let victim = world.host(7).incarnation.id;
    world.kill(7);
    let is_suspected = || !world.all(|gossip| status(gossip, victim) != Some(Status::Suspect));
    world.until(secs(5), "suspected", is_suspected).await;
    let is_dead = || world.all(|gossip| status(gossip, victim) == Some(Status::Dead));
    world.until(secs(6), "dead", is_dead).await;
    assert!(world.all(|gossip| !gossip.has_ended(victim) && gossip.rank("key").len() == 39));
}

#[tokio::test(start_paused = true)]
async fn a_host_that_refutes_suspicion_is_not_made_to_rejoin() {
    let world = World::settled(2, 40).await;
    world.set_loss(10);
    world.env.sleep(secs(120)).await;
    assert!(world.all(|gossip| gossip.stats().rejoins == 0));
}

#[tokio::test(start_paused = true)]
async fn two_hosts_that_gave_each_other_up_find_each_other_again() {
    let world = World::settled(3, 2).await;
    world.cut(|_, _| true);
    world.env.sleep(secs(1200)).await;
    assert!(world.all(|gossip| gossip.stats().live_members == 1));
    world.heal();
    world.until(secs(2), "both live", || world.all_are_live()).await;
}

#[tokio::test(start_paused = true)]
async fn a_restarted_host_replaces_its_old_self_whose_rows_stay() {
    let world = World::settled(4, 40).await;
    let old = world.host(3);
    old.take(0..100, 1);
    world.until(secs(2), "rows", || world.agree_on(100)).await;
    let keys: Vec<String> = (0..400).map(|number| format!("key-{number}")).collect();
    let firsts =
        |gossip: &Gossip| keys.iter().filter(|key| gossip.is_first(key)).collect::<Vec<_>>();
    let old_firsts = firsts(&old.gossip);

    let leases = world.runs();
    let new = world.start(3);
    assert!(new.gossip.catch_up(&leases).await);
    let replaced = |gossip: &Gossip| {
        status(gossip, old.incarnation.id) == Some(Status::Dead)
            && gossip
                .member(new.incarnation.id)
                .is_some_and(|it| it.status == Status::Alive && it.summary.slots > 0)
    };
    world.until(secs(2), "replaced", || world.all(replaced)).await;
    assert!(world.all(|gossip| gossip.rows_by(old.incarnation.id).len() == 100));
    assert!(!old_firsts.is_empty());
    assert_eq!(firsts(&new.gossip), old_firsts);
}

#[tokio::test(start_paused = true)]
async fn a_host_whose_lease_was_ended_carries_on_as_a_new_incarnation() {
    let world = World::settled(5, 5).await;
    let old = world.host(0);
    old.take(0..10, 1);
    let new = world.begin_incarnation(0);
    new.take(0..4, 2);
    let is_known = |gossip: &Gossip| {
        status(gossip, old.incarnation.id) == Some(Status::Dead)
            && status(gossip, new.incarnation.id) == Some(Status::Alive)
            && (gossip.rows_by(old.incarnation.id).len(), gossip.rows_by(new.incarnation.id).len())
                == (6, 4)
    };
    world.until(secs(1), "both runs are known", || world.all(is_known)).await;
}

#[tokio::test(start_paused = true)]
async fn an_incarnation_that_has_ended_stays_dead_although_it_speaks() {
    let world = World::settled(6, 40).await;
    let zombie = world.host(9).incarnation.id;
    // It hears nothing, so it does not know, and goes on talking.
    world.cut(|_, to| to == 9);
    world.host(0).gossip.announce_ended(zombie);
    let others = || world.hosts().into_iter().filter(|host| host.incarnation.id != zombie);
    let all_know = || others().all(|host| host.gossip.has_ended(zombie));
    world.until(secs(1), "all know", all_know).await;
    for second in 0..30 {
        assert!(others().all(|host| status(&host.gossip, zombie) == Some(Status::Dead)));
        if second == 15 {
            world.heal();
        }
        world.env.sleep(secs(1)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_host_that_exits_at_once_has_still_been_heard() {
    let world = World::settled(7, 4).await;
    let leaver = world.host(0);
    leaver.take(0..3000, 1);
    leaver.gossip.announce_ended(leaver.incarnation.id);
    world.kill(0);
    let heard =
        || world.agree_on(3000) && world.all(|gossip| gossip.has_ended(leaver.incarnation.id));
    world.until(Duration::from_millis(200), "heard", heard).await;
}

#[tokio::test(start_paused = true)]
async fn departures_reach_a_host_that_was_away() {
    let world = World::settled(8, 5).await;
    world.cut(|from, to| (from == 0) != (to == 0));
    let (ended, retired) = (world.host(3), world.host(4));
    world.kill(3);
    world.kill(4);
    world.host(1).gossip.announce_ended(ended.incarnation.id);
    world.host(1).gossip.retire(retired.incarnation.id);
    (0..3000).for_each(|incarnation| world.host(2).gossip.retire(IncarnationId(incarnation)));
    world.env.sleep(secs(600)).await;
    world.heal();
    let knows = |gossip: &Gossip| {
        gossip.has_ended(ended.incarnation.id)
            && gossip.member(ended.incarnation.id).is_some()
            && !gossip.authors().contains(&retired.incarnation.id)
            && (0..3000).all(|incarnation| gossip.has_ended(IncarnationId(incarnation)))
    };
    world.until(secs(10), "all know", || world.all(knows)).await;
}

#[tokio::test(start_paused = true)]
async fn draining_spreads_at_once_and_activity_at_a_fixed_rate() {
    let world = World::settled(9, 8).await;
    let (owner, other) = (world.host(0), world.host(1).gossip);
    owner.take(0..1000, 1);
    world.env.sleep(secs(5)).await;

    let mut bytes = Vec::new();
    for changes_a_second in [2, 200] {
        world.take_traffic();
        for change in 0..20 * changes_a_second {
            let awake: Vec<_> = (0..45).map(|n| key((n * 20 + change) % 1000).name).collect();
            owner.gossip.set_awake(&awake);
            world.env.sleep(secs(1) / changes_a_second as u32).await;
        }
        bytes.push(world.take_traffic().bytes[&0]);
    }
    assert!(bytes[1] < bytes[0] * 3 / 2, "{bytes:?}");

    owner.gossip.set_awake(&(1..1000).map(|n| key(n).name).collect::<Vec<_>>());
    let is_exact =
        || (0..1000).all(|n| other.is_awake(owner.incarnation.id, &key(n).name) == (n > 0));
    world.until(secs(2), "awake", is_exact).await;
    owner.gossip.set_summary(Summary { slots: 1000, draining: true, ..Summary::default() });
    let is_draining = || other.member(owner.incarnation.id).is_some_and(|it| it.summary.draining);
    world.until(Duration::from_millis(50), "draining", is_draining).await;
}

#[tokio::test(start_paused = true)]
async fn a_death_moves_only_the_dead_hosts_keys_and_spreads_them() {
    let world = World::settled(10, 20).await;
    let (gossip, victim) = (world.host(0).gossip, world.host(5).incarnation.id);
    let keys: Vec<String> = (0..4000).map(|number| format!("key-{number}")).collect();
    let before: Vec<_> = keys.iter().map(|key| gossip.rank(key)).collect();
    for (key, ranking) in keys.iter().zip(&before) {
        assert_eq!(gossip.rank_top(key, 3), ranking[..3]);
        let firsts = world.hosts().into_iter().filter(|host| host.gossip.is_first(key));
        assert_eq!(
            firsts.map(|host| host.incarnation).collect::<Vec<_>>(),
            [ranking[0].incarnation.clone()]
        );
    }
    gossip.announce_ended(victim);
    let mut heirs = std::collections::BTreeSet::new();
    for (key, mut ranking) in keys.iter().zip(before) {
        if ranking[0].incarnation.id == victim {
            heirs.insert(ranking[1].incarnation.id);
        }
        ranking.retain(|member| member.incarnation.id != victim);
        assert_eq!(gossip.rank(key), ranking);
    }
    assert_eq!(heirs.len(), 19);
}

/// Hosts of different builds must rank alike. If this fails, the hash has changed: change it back.
#[tokio::test(start_paused = true)]
async fn the_ranking_is_pinned() {
    let gossip = World::settled(11, 6).await.host(0).gossip;
    let order = |key| -> String {
        gossip
            .rank(key)
            .iter()
            .map(|member| member.incarnation.host.as_str()[5..].to_owned())
            .collect()
    };
    assert_eq!([order("brisk-vole"), order("a"), order("")], ["012534", "243105", "502134"]);
}

#[tokio::test(start_paused = true)]
async fn a_member_that_seems_dead_does_not_hear_from_the_whole_fleet_in_every_round() {
    let (world, heard) = (World::settled(1, 100).await, Arc::new(AtomicUsize::new(0)));
    let counted = heard.clone();
    world.cut(move |from, to| {
        counted.fetch_add(usize::from(to == 0), Relaxed);
        from == 0
    });
    world.env.sleep(secs(30)).await;
    assert_eq!(world.host(1).gossip.stats().live_members, 99);
    heard.store(0, Relaxed);
    world.env.sleep(secs(10)).await;
    let per_s = heard.load(Relaxed) / 10;
    println!("it hears {per_s} datagrams a second");
    assert!(per_s < 100, "it hears {per_s} datagrams a second");
    world.heal();
    world.until(secs(10), "its return", || world.all_are_live()).await;
}
