//! A machine with `sleep_while_waiting`: when it pauses, and what wakes it.

use roost_driver::{Guest, HostMemory, LastingConnections};
use roost_node::MachineState::{self, Asleep, Paused, Running};
use roost_sim::{Ask, Setup, Symptom, World, name};
use roost_types::{Name, Settings, Update};

use crate::script::*;

async fn state(world: &World, name: &Name) -> MachineState {
    let node = owner_and_others(world, name).0.node().expect("it has started");
    node.machine(name.into()).await.expect("it exists").state
}

/// A machine whose guest has a connection, and has had time to be paused.
async fn waiting_machine(world: &World) -> Name {
    let name = connected_machine(world).await;
    world.pass_ms(5000).await;
    name
}

async fn connected_machine(world: &World) -> Name {
    let (name, settings) =
        (name("m"), Settings { idle_timeout_ms: 1000, pause: true, ..Settings::default() });
    world.call(Ask::Create { settings, is_named: true }.of(&name)).await.expect("it is free");
    let (host, its_name) = (world.hosts().remove(0), name.clone());
    let node = host.node().expect("it has started");
    let update = Update { sleep_while_waiting: Some(true), ..Update::default() };
    let updated = host.process.run(async move { node.update((&its_name).into(), update).await });
    assert!(updated.await.expect("the host lives").expect("all is well").sleeps_while_waiting);
    count(world, &name).await.expect("all is well");
    world.guests()[0].connection.set_open(true);
    name
}

#[test]
fn bytes_wake_a_waiting_machine_and_keep_it_awake_only_while_they_come() {
    scenario(hosts(2), async |world| {
        let (name, guest) = (waiting_machine(world).await, world.guests().remove(0));
        world.pass_ms(200_000).await;
        assert_eq!((state(world, &name).await, world.oracle().counted("thaws")), (Paused, 0));
        for sent in 1..=10 {
            guest.connection.send();
            world.pass_ms(700).await;
            assert_eq!((state(world, &name).await, guest.connection.delivered()), (Running, sent));
        }
        world.pass_ms(5000).await;
        assert_eq!((state(world, &name).await, world.oracle().counted("thaws")), (Paused, 1));
    });
}

#[test]
fn bytes_that_come_in_an_outage_are_delivered_after_it() {
    scenario(hosts(2), async |world| {
        waiting_machine(world).await;
        let (guest, outage) =
            (world.guests().remove(0), world.break_bucket(bucket(None, Symptom::Refused)));
        world.pass_ms(15_000).await;
        guest.connection.send();
        world.pass_ms(5000).await;
        drop(outage);
        assert!(world.until(seconds(10), || guest.connection.delivered() == 1).await);
    });
}

#[test]
fn a_waiting_machine_that_loses_its_connections_is_woken_once_unless_it_was_suspended() {
    for (how, wakes) in [("crash", 1), ("drain", 1), ("exit", 1), ("loss", 1), ("suspend", 0)] {
        scenario_times(3, hosts(3), async |world| {
            let name = waiting_machine(world).await;
            let owner = owner_and_others(world, &name).0;
            match how {
                "crash" => world.guests()[0].crash(),
                "drain" => world.drain(&owner, true).await,
                "exit" => assert!(world.terminate(&owner).await),
                "loss" => assert!(world.kill(&owner)),
                _ => drop(world.call(Ask::Suspend.of(&name)).await.expect("all is well")),
            }
            world.pass_ms(90_000).await;
            let resumes = world.oracle().counted("resumes");
            let seen = (resumes, state(world, &name).await);
            assert_eq!(seen, (wakes, if wakes == 0 { Asleep } else { Paused }), "{how}");
        });
    }
}

#[test]
fn a_machine_that_is_still_at_work_is_woken_after_its_host_exits_or_is_lost() {
    for (is_lost, messages) in [(false, 0), (true, 10)] {
        scenario_times(3, hosts(3), async |world| {
            let name = connected_machine(world).await;
            for _ in 0..messages {
                world.guests()[0].connection.send();
                world.pass_ms(300).await;
            }
            let owner = owner_and_others(world, &name).0;
            assert!(if is_lost { world.kill(&owner) } else { world.terminate(&owner).await });
            world.pass_ms(90_000).await;
            assert_eq!(state(world, &name).await, Paused, "lost: {is_lost}");
        });
    }
}

#[test]
fn a_waiting_guest_is_ended_for_no_other_paused_one_but_only_when_its_computer_is_short() {
    scenario(Setup { paused_guests: 1, ..hosts(1) }, async |world| {
        waiting_machine(world).await;
        let (guest, busy) = (world.guests().remove(0), name("busy"));
        let settings = Settings { idle_timeout_ms: 100, pause: true, ..Settings::default() };
        world.call(Ask::Create { settings, is_named: true }.of(&busy)).await.expect("it is free");
        for _ in 0..10 {
            count(world, &busy).await.expect("all is well");
            world.pass_ms(1000).await;
        }
        assert!(guest.is_alive());
        let memory = HostMemory { total_bytes: 16 << 30, available_bytes: guest.frozen_bytes() };
        world.memory.lock().insert(world.hosts()[0].address(), memory);
        assert!(world.until(seconds(10), || !guest.is_alive()).await);
    });
}

#[test]
fn every_answer_that_shows_the_machine_says_that_it_sleeps_while_it_waits() {
    scenario_times(2, hosts(2), async |world| {
        let name = connected_machine(world).await;
        let (node, target) = (world.hosts()[0].node().expect("it has started"), (&name).into());
        let answers = [
            node.wake(target).await,
            node.flush(target).await,
            node.update(target, Update::default()).await,
            node.suspend(target).await,
            node.machine(target).await,
        ];
        assert_eq!(answers.map(|it| it.expect("all is well").sleeps_while_waiting), [true; 5]);
    });
}

/// So many machines whose guests each have a quiet connection, and have had time to be paused.
async fn waiting_machines(world: &World, count: usize) -> Vec<Name> {
    let names = populate(world, "m", count, 600_000).await;
    world.guests().iter().for_each(|it| it.connection.set_open(true));
    let node = world.hosts()[0].node().expect("it has started");
    for name in &names {
        let (idle_timeout_ms, pause, sleep_while_waiting) = (Some(1000), Some(true), Some(true));
        let update = Update { idle_timeout_ms, pause, sleep_while_waiting, ..Update::default() };
        node.update(name.into(), update).await.expect("all is well");
    }
    world.pass_ms(10_000).await;
    names
}

#[test]
fn the_balancer_is_as_slow_to_move_a_waiting_machine_as_a_running_one() {
    scenario_times(3, Setup { paused_guests: 100, ..hosts(1) }, async |world| {
        waiting_machines(world, 16).await;
        let guests = world.guests();
        world.add_host();
        world.pass_ms(50_000).await;
        assert!(guests.len() == 16 && guests.iter().all(|it| it.is_alive()));
        assert!(world.until(seconds(60), || !guests.iter().all(|it| it.is_alive())).await);
    });
}

#[test]
fn a_waiting_guest_that_has_no_room_runs_until_there_is_some_or_its_connection_ends() {
    for finds_room in [true, false] {
        scenario_times(3, Setup { paused_guests: 1, ..hosts(1) }, async |world| {
            let mut names = waiting_machines(world, 2).await;
            world.pass_ms(100_000).await;
            assert_eq!(world.oracle().counted("thaws"), 1);
            if state(world, &names[0]).await == Running {
                names.reverse();
            }
            if finds_room {
                world.call(Ask::Suspend.of(&names[0])).await.expect("all is well");
            } else {
                let guest = world.guests().into_iter().find(|it| !it.connection.are_held());
                let connection = &guest.as_ref().expect("one runs").connection;
                connection.send();
                connection.set_open(false);
            }
            world.pass_ms(10_000).await;
            assert_eq!(state(world, &names[1]).await, if finds_room { Paused } else { Asleep });
        });
    }
}
