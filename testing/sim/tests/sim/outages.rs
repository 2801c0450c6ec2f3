//! What a host does while the bucket takes no commit, and how it catches up afterwards.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use roost_sim::{Ask, BucketFault, Fault, Host, Symptom, Work, World};
use roost_types::{LogName, Name, Position};

use crate::script::*;

const MACHINES: usize = 120;
/// A host sends its sleeps for a second or so before it knows that the bucket is away.
const MAX_STUCK: usize = 30;

/// Makes machines that are all asleep, and then has the bucket swallow all but the lease calls.
async fn sleepers_and_an_outage(world: &World) -> (Vec<Name>, Fault) {
    let names = populate(world, "m", MACHINES, 300).await;
    world.executor.sleep(seconds(5)).await;
    let outage = BucketFault { spares_leases: true, ..bucket(None, Symptom::Swallowed) };
    (names, world.break_bucket(outage))
}

/// Wakes ten machines a second, and lets the last fall asleep. None may wait for the bucket.
async fn wake_each(world: &World, names: &[Name], work: Work) {
    let wake = async |(nth, name): (usize, &Name)| {
        world.pass_ms(100 * nth as u64).await;
        let began = world.now();
        world.call(Ask::Request(work).of(name)).await.expect("it needs no bucket");
        assert!(world.now() - began < Duration::from_millis(100));
    };
    join_all(names.iter().enumerate().map(wake)).await;
    world.executor.sleep(seconds(1)).await;
}

fn positions(world: &World, names: &[Name]) -> Vec<Position> {
    let position = |name| world.oracle().tail(&LogName::machine(name)).expect("it exists").position;
    names.iter().map(position).collect()
}

fn how_many_saved(world: &World, names: &[Name], before: &[Position]) -> usize {
    positions(world, names).iter().zip(before).filter(|(now, before)| now > before).count()
}

#[test]
fn machines_wake_and_sleep_through_an_outage_and_each_is_saved_once_after_it() {
    scenario(hosts(1), async |world| {
        let (names, outage) = sleepers_and_an_outage(world).await;
        let before = positions(world, &names);
        for _ in 0..3 {
            wake_each(world, &names, Work::Count).await;
        }
        let running = world.guests().iter().filter(|guest| guest.is_alive()).count();
        assert!(running <= MAX_STUCK, "{running} idle guests are running");
        for name in &names {
            let status = world.call(Ask::Status.of(name)).await.expect("it needs no bucket");
            assert!(!status.is_asleep, "{name} has state that is not in the bucket");
        }

        drop(outage);
        world.executor.sleep(seconds(20)).await;
        let after = positions(world, &names);
        let once = after.iter().zip(&before).filter(|(now, was)| now.index == was.index + 1);
        assert!(once.count() >= MACHINES - MAX_STUCK);
        for name in &names {
            assert!(world.call(Ask::Status.of(name)).await.expect("all is well").is_asleep);
        }
        world.settle(true).await;
    });
}

#[test]
fn deferred_sleeps_go_one_at_a_time_but_a_suspend_does_not_wait_for_them() {
    scenario(hosts(1), async |world| {
        let (names, outage) = sleepers_and_an_outage(world).await;
        let (deferred, last) = (&names[MAX_STUCK..], &names[MACHINES - 1]);
        let before = positions(world, deferred);
        wake_each(world, &names, Work::Count).await;
        drop(outage);
        assert!(world.until(seconds(10), || how_many_saved(world, deferred, &before) > 0).await);
        world.call(Ask::Suspend.of(last)).await.expect("the bucket is back");
        world.pass_ms(500).await;
        let saved = how_many_saved(world, deferred, &before);
        assert!(saved < deferred.len() / 2, "{saved} were saved at once");
        let is_done = || how_many_saved(world, deferred, &before) == deferred.len();
        assert!(world.until(seconds(15), is_done).await);
    });
}

/// Their writes are as old as may be by then, so a wake would have to wait for those sleeps.
#[test]
fn sleeps_with_an_unflushed_root_disk_are_first_to_be_saved_after_a_long_outage() {
    scenario(hosts(1), async |world| {
        let (names, outage) = sleepers_and_an_outage(world).await;
        let (others, unflushed) = names.split_at(MACHINES - 2);
        let (before, others_before) = (positions(world, unflushed), positions(world, others));
        wake_each(world, others, Work::Count).await;
        wake_each(world, unflushed, Work::Disk).await;
        world.executor.sleep(seconds(60)).await;
        assert!(count(world, &unflushed[0]).await.is_err(), "it may not answer before its flush");
        drop(outage);
        assert!(world.until(seconds(10), || how_many_saved(world, unflushed, &before) == 2).await);
        assert!(how_many_saved(world, others, &others_before) < others.len());
        world.settle(true).await;
    });
}

#[test]
fn ninety_seconds_without_the_bucket_are_a_pause_and_lose_nothing() {
    scenario(hosts(3), async |world| {
        let names = populate(world, "m", 60, 300).await;
        let before = epochs(world, &names);
        let entries = world.hosts();
        let load = traffic(world, &entries[..1], &names[..20], seconds(100));
        let outage = async {
            let outage = world.break_bucket(bucket(None, Symptom::Swallowed));
            // This host's guests then stall at their next read.
            world.hosts()[1].medium.wipe();
            join_all(names.iter().map(|name| world.call(Ask::Request(Work::ReadAll).of(name))))
                .await;
            world.executor.sleep(seconds(80)).await;
            drop(outage);
        };
        let (outcomes, ()) = futures::join!(load, outage);
        assert!(outcomes.iter().all(is_served_or_retryable));
        world.demand_answers().await;
        assert_eq!(epochs(world, &names), before);
    });
}

#[test]
fn a_request_is_held_through_a_short_lapse_and_refused_at_once_in_a_long_one() {
    scenario(hosts(3), async |world| {
        let names = populate(world, "m", 6, 0).await;
        let hosts = world.hosts();
        let is_lapsed = |host: &Arc<Host>| !host.node().is_some_and(|node| node.is_ready());
        let ask = async |host, name| world.call_at(host, Ask::Request(Work::Count).of(name)).await;

        let outage = world.break_bucket(bucket(None, Symptom::Refused));
        assert!(world.until(seconds(10), || hosts.iter().any(is_lapsed)).await);
        let lapsed = hosts.iter().find(|host| is_lapsed(host)).expect("one has lapsed");
        let its_own = names.iter().find(|name| is_on(world, name, lapsed)).expect("it has some");
        let (outcome, ()) = futures::join!(ask(lapsed, its_own), async {
            world.pass_ms(100).await;
            drop(outage);
        });
        outcome.expect("the lapse was short");

        let _outage = world.break_bucket(bucket(None, Symptom::Swallowed));
        world.executor.sleep(seconds(12)).await;
        for (host, name) in hosts.iter().flat_map(|host| names.iter().map(move |it| (host, it))) {
            let began = world.now();
            assert!(ask(host, name).await.is_err_and(|failure| failure.is_refusal()));
            assert!(world.now() - began < Duration::from_millis(100), "{name} was held");
        }
    });
}

#[test]
fn a_host_that_can_ask_neither_the_owner_nor_the_bucket_names_no_epoch() {
    with_and_without_relays(8, hosts(3), async |world| {
        let name = &populate(world, "m", 1, 0).await[0];
        let (owner, others) = owner_and_others(world, name);
        world.pass_ms(3000).await;
        let _away = keep_from_bucket(world, &others[0], Symptom::Refused);
        world.pass_ms(25_000).await;
        world.call_at(&owner, Ask::Reboot.of(name)).await.expect("the owner has the bucket");
        let node = others[0].node().expect("it is up");
        for if_epoch in [None, Some(epoch(world, name))] {
            let (node, name) = (node.clone(), name.clone());
            let status = others[0].process.run(async move {
                node.machine(roost_node::Target { if_epoch, ..(&name).into() }).await
            });
            let said = status.await.expect("it lives").map(|it| it.epoch).map_err(|it| it.code);
            assert_eq!(said, Err(roost_types::Code::Unavailable));
        }
    });
}

#[test]
fn a_host_that_is_cut_off_from_a_living_owner_does_not_deny_a_suspend() {
    scenario(hosts(3), async |world| {
        let name = populate(world, "m", 1, 0).await.remove(0);
        let (owner, others) = owner_and_others(world, &name);
        world.pass_ms(3000).await;
        world.call_at(&others[0], Ask::Suspend.of(&name)).await.expect("there is no fault");
        let _cut = split(world, &others[..1], &[owner, others[1].clone()]);
        let node = others[0].node().expect("it is up");
        let status = others[0].process.run(async move { node.machine((&name).into()).await });
        let said = status.await.expect("it lives").expect("it has the bucket");
        assert_ne!(said.was_suspended, Some(false), "{said:?}");
    });
}
