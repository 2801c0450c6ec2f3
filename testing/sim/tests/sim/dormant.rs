//! A machine that has slept for long has no task, and is its host's all the same.

use futures::future::join_all;
use roost_node::MachineState;
use roost_sim::{Ask, BucketFault, Host, Symptom, Trouble, Work, World, name};
use roost_types::{Epoch, LogName};

use crate::script::*;

fn dormant(host: &Host) -> usize {
    host.node().expect("it has started").dormant_machines()
}

async fn await_dormant(world: &World, count: usize) {
    let in_all = || world.hosts().iter().map(|host| dormant(host)).sum::<usize>();
    assert!(world.until(seconds(90), || in_all() == count).await, "{} are dormant", in_all());
}

#[test]
fn a_dormant_machine_is_described_as_before_and_resumes_with_its_volume_without_the_bucket() {
    scenario(hosts(2), async |world| {
        let name = &create_with_volume(world).await;
        for ask in [Ask::Request(Work::Volume), Ask::Checkpoint, Ask::Suspend] {
            world.call(ask.of(name)).await.expect("all is well");
        }
        let (host, _) = owner_and_others(world, name);
        let node = host.node().expect("it has started");
        let look = async || (node.machine(name.into()).await, node.console(name.into()).await);
        let before = look().await;
        assert_eq!(before.0.as_ref().map(|it| it.state), Ok(MachineState::Asleep));
        await_dormant(world, 1).await;
        assert_eq!((look().await, dormant(&host)), (before, 1));

        let refused = BucketFault { spares_leases: true, ..bucket(None, Symptom::Refused) };
        let fault = world.break_bucket(refused);
        count(world, name).await.expect("a warm wake needs no bucket");
        assert_eq!((world.oracle().counted("resumes"), dormant(&host)), (1, 0));
        drop(fault);
        world.call(Ask::Request(Work::Volume).of(name)).await.expect("it has its volume");
        assert_eq!(epoch(world, name), Epoch(1));
        world.settle(true).await;
    });
}

#[test]
fn a_request_that_comes_as_its_machine_becomes_dormant_is_served_in_the_same_epoch() {
    scenario(hosts(1), async |world| {
        let ask_later = async |number: u64| {
            let name = &name(format!("m{number}"));
            world.call(create(100).of(name)).await.expect("it is free");
            world.pass_ms(2950 + number).await;
            count(world, name).await.expect("all is well");
            assert_eq!(epoch(world, name), Epoch(1));
        };
        let host = &world.hosts()[0];
        let (_, were_any) = futures::join!(
            join_all((0..200).map(ask_later)),
            world.until(seconds(10), || dormant(host) > 0)
        );
        assert!(were_any, "the requests should straddle the moment");
    });
}

#[test]
fn a_host_whose_lease_was_ended_keeps_its_dormant_machines_except_one_that_was_taken() {
    scenario(hosts(3), async |world| {
        let names = populate(world, "m", 30, 100).await;
        let (host, others) = owner_and_others(world, &names[0]);
        let kept = owned_by(world, &names[1..], &host);
        await_dormant(world, 30).await;
        let stopped = world.pause(&host);
        let read = Ask::Request(Work::Read).of(&names[0]);
        world.call_at(&others[0], read).await.expect("it is taken over");
        drop(stopped);
        world.executor.sleep(seconds(5)).await;
        assert!(kept.iter().all(|it| is_on(world, it, &host) && epoch(world, it) == Epoch(2)));
        count_at(world, &host, &names[0]).await.expect("its new owner answers");
        await_dormant(world, 30).await;
        world.settle(true).await;
    });
}

/// P3501.
#[test]
fn a_host_that_resigns_starts_no_actor_to_save_a_dormant_machine() {
    scenario(hosts(3), async |world| {
        let busy = populate(world, "busy", 1, 0).await;
        let (guest, _busy) = (world.guests().remove(0), world.trouble(Trouble::Guest));
        let names = populate(world, "m", 30, 100).await;
        await_dormant(world, 30).await;
        let (host, others) = owner_and_others(world, &busy[0]);
        let sleepers = dormant(&host);
        // While this guest will not pause, the host releases its sleepers after half a second.
        guest.keep_busy(seconds(15));
        let _cut = split(world, std::slice::from_ref(&host), &others);
        assert!(world.until(seconds(10), || dormant(&host) < sleepers).await);
        world.pass_ms(300).await;
        let kept = names.iter().filter(|it| is_on(world, it, &host)).count();
        assert!(kept < sleepers, "they were given actors, and not for their release");
        assert!(world.until(seconds(30), || leases_given_up(world) == 1).await);
        for name in &names {
            count_at(world, &others[0], name).await.expect("the others serve it");
        }
    });
}

#[test]
fn dormant_machines_move_in_a_drain() {
    scenario(hosts(2), async |world| {
        let names = populate(world, "m", 10, 100).await;
        let (host, others) = owner_and_others(world, &names[0]);
        await_dormant(world, 10).await;
        world.drain(&host, true).await;
        assert!(world.until(seconds(20), || dormant(&others[0]) == 10).await);
        assert_eq!(dormant(&host), 0);
        world.settle(true).await;
    });
}

#[test]
fn a_dormant_parent_lets_go_of_what_it_kept_for_a_fork_that_is_deleted() {
    scenario(hosts(2), async |world| {
        let (parent, child) = (&populate(world, "m", 1, 100).await[0], name("child"));
        let fork = Ask::Fork { child: child.clone(), checkpoint: None };
        world.call(fork.of(parent)).await.expect("all is well");
        await_dormant(world, 2).await;
        world.call(Ask::Delete.of(&child)).await.expect("it exists");
        let log = LogName::machine(parent);
        let shares = || Some(world.oracle().tail(&log)?.machine()?.shares.len());
        assert!(world.until(seconds(60), || shares() == Some(0)).await);
    });
}
