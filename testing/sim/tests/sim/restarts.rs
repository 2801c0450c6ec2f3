//! A host that restarts keeps its sleeping machines, and one that does not come back loses them.

use std::sync::Arc;

use futures::future::join_all;
use roost_sim::{Host, World};
use roost_types::Name;

use crate::script::*;

/// Sixty sleeping machines, and those of each host.
async fn sleepers(world: &World) -> (Vec<Name>, Vec<(Arc<Host>, Vec<Name>)>) {
    let names = populate(world, "m", 60, 500).await;
    world.pass_ms(5000).await;
    let homes =
        world.hosts().into_iter().map(|host| (host.clone(), owned_by(world, &names, &host)));
    (names.clone(), homes.collect())
}

fn claims(world: &World) -> u64 {
    let oracle = world.oracle();
    oracle.counted("moves") + oracle.counted("rescues")
}

async fn are_on_within(world: &World, limit_s: u64, names: &[Name], host: &Host) -> bool {
    world.until(seconds(limit_s), || names.iter().all(|name| is_on(world, name, host))).await
}

#[test]
fn a_rolling_restart_moves_no_machine_that_sleeps_through_it() {
    scenario(hosts(4), async |world| {
        let ((names, homes), before) = (sleepers(world).await, claims(world));
        for ((host, own), away_ms) in homes.iter().zip([0, 1000, 4000, 7000]) {
            assert!(world.terminate(host).await);
            world.pass_ms(away_ms).await;
            assert!(are_on_within(world, 8, own, &world.restart(host)).await);
        }
        world.pass_ms(70_000).await;
        assert_eq!(claims(world) - before, names.len() as u64);
    });
}

#[test]
fn a_machine_that_is_running_or_is_asked_for_does_not_wait_for_its_host_to_restart() {
    scenario(hosts(3), async |world| {
        let (running, (_, homes)) = (populate(world, "r", 12, 0).await, sleepers(world).await);
        let (leaver, others) = owner_and_others(world, &running[0]);
        let (_, own) = homes.iter().find(|(host, _)| host.name == leaver.name).expect("it is one");
        assert!(world.terminate(&leaver).await);
        assert_eq!(owned_by_any(world, &running, &others), running);
        count_at(world, &others[0], &own[0]).await.expect("it is free to take");
        assert_eq!(owned_by_any(world, own, &others), own[..1]);

        // This host never comes back.
        assert!(world.until(seconds(20), || owned_by_any(world, own, &others) == *own).await);
    });
}

#[test]
fn a_host_that_crashed_takes_its_machines_back_without_the_wait_for_a_stopped_one() {
    scenario(hosts(3), async |world| {
        let (host, own) = sleepers(world).await.1.remove(0);
        let before = epochs(world, &own);
        world.kill(&host);
        let host = world.restart(&host);
        let are_claimed = || epochs(world, &own).iter().zip(&before).all(|(now, then)| now > then);
        assert!(world.until(seconds(15), are_claimed).await);
        assert_eq!(owned_by(world, &own, &host), own);
    });
}

#[test]
fn the_first_host_of_a_fleet_to_come_back_leaves_the_others_their_machines() {
    scenario(hosts(4), async |world| {
        let ((names, homes), before) = (sleepers(world).await, claims(world));
        join_all(homes.iter().map(|(host, _)| world.terminate(host))).await;
        for (host, _) in &homes {
            world.pass_ms(2000).await;
            world.restart(host);
        }
        for (host, own) in &homes {
            assert!(are_on_within(world, 10, own, host).await);
        }
        assert_eq!(claims(world) - before, names.len() as u64);
    });
}

pub async fn promise_to_restart(host: &Host) {
    let node = host.node().expect("it runs");
    host.process.run(async move { node.promise_to_restart().await }).await;
}

#[test]
fn requests_wait_for_a_host_that_restarts_in_place_but_not_for_long() {
    for comes_back in [true, false] {
        scenario(hosts(3), async |world| {
            let names =
                [populate(world, "r", 12, 0).await, populate(world, "s", 24, 500).await].concat();
            world.pass_ms(5000).await;
            let (host, others) = owner_and_others(world, &names[0]);
            let own = owned_by(world, &names, &host);
            promise_to_restart(&host).await;
            assert!(world.terminate(&host).await);
            let next = comes_back.then(|| world.restart(&host));

            let began = world.now();
            for outcome in join_all(own.iter().map(|name| count_at(world, &others[0], name))).await
            {
                outcome.expect("it is held, and not refused");
            }
            assert!(world.now() - began < seconds(4));
            assert_eq!(owned_by_any(world, &own, &next.map_or(others, |it| vec![it])), own);
        });
    }
}

#[test]
fn a_restart_in_place_that_a_long_request_holds_up_keeps_no_other_machine_waiting() {
    scenario(hosts(3), async |world| {
        let names = populate(world, "r", 24, 0).await;
        let (host, others) = owner_and_others(world, &names[0]);
        let own = owned_by(world, &names[1..], &host);
        let request = crate::long_requests::enter(&host, &names[0]).await.expect("it runs there");
        promise_to_restart(&host).await;
        let meanwhile = async {
            assert!(world.until(seconds(10), || owned_by_any(world, &own, &others) == own).await);
            drop(request);
        };
        assert!(futures::join!(world.terminate(&host), meanwhile).0);
        let living = [others, vec![world.restart(&host)]].concat();
        assert!(world.until(seconds(3), || owned_by_any(world, &names, &living) == names).await);
    });
}

#[test]
fn a_fleet_has_settled_only_once_a_restarted_host_has_its_machines_back() {
    scenario(hosts(3), async |world| {
        let (_, homes) = sleepers(world).await;
        let ((host, own), watcher) = (&homes[0], homes[1].0.node().expect("it is running"));
        let is_settled = || watcher.hosts().iter().all(|it| it.is_settled);
        assert!(is_settled() && world.terminate(host).await);
        let host = world.restart(host);
        assert!(world.until(seconds(5), || host.node().is_some_and(|it| it.is_ready())).await);
        assert!(world.until(seconds(5), is_settled).await);
        assert_eq!(owned_by(world, own, &host), *own);
        assert!(watcher.hosts().iter().all(|it| it.build.as_deref() == Some("simulated")));
    });
}
