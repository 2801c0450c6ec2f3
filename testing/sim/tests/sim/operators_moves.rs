//! What the answer to `POST …/move` says.

use std::sync::Arc;

use roost_node::Target;
use roost_sim::{Ask, Host, Symptom, World};
use roost_types::{Code, Epoch, Name, Platform};

use crate::script::*;

async fn move_at(host: &Arc<Host>, name: &Name, if_epoch: Option<Epoch>) -> Result<(), Code> {
    let (node, name) = (host.node().expect("it is up"), name.clone());
    let moving = async move { node.move_machine(Target { if_epoch, ..(&name).into() }).await };
    host.process.run(moving).await.expect("it lives").map(drop).map_err(|error| error.code)
}

async fn running_machine(world: &World) -> Name {
    let name = populate(world, "m", 1, 0).await.remove(0);
    count(world, &name).await.expect("all is well");
    world.pass_ms(2000).await;
    name
}

#[test]
fn a_move_fails_if_its_machine_is_rescued_meanwhile() {
    scenario(hosts(3), async |world| {
        let name = &running_machine(world).await;
        let (owner, others) = owner_and_others(world, name);
        let _silent = (keep_from_bucket(world, &owner, Symptom::Refused), world.pause(&owner));
        let rescue = refused_in_time_until_served(world, &others[1], name);
        let (moved, ()) = futures::join!(move_at(&others[0], name, None), rescue);
        assert!(moved.is_err_and(|code| code.is_retryable()), "{moved:?}");
    });
}

#[test]
fn a_full_host_keeps_a_machine_whose_memory_no_other_can_resume() {
    let setup = roost_sim::Setup { slots: 1, ..hosts(2) };
    scenario(setup, async |world| {
        for (minor, host) in (0..).zip(world.hosts()) {
            let platform = Platform { qemu: (10, minor), kvm_processor: None, counter_mhz: 2300 };
            world.platforms.lock().insert(host.address(), platform);
        }
        let name = &running_machine(world).await;
        world.call(Ask::Suspend.of(name)).await.expect("all is well");
        world.pass_ms(5000).await;
        let (owner, _) = owner_and_others(world, name);
        assert_eq!(move_at(&owner, name, None).await, Err(Code::Unprocessable));
        assert!(is_on(world, name, &owner));
    });
}

#[test]
fn a_host_that_is_cut_off_does_not_say_that_none_can_take_a_machine() {
    scenario(hosts(4), async |world| {
        let name = &running_machine(world).await;
        let (owner, mut others) = owner_and_others(world, name);
        let lone = others.remove(0);
        others.push(owner);
        let _cut = split(world, std::slice::from_ref(&lone), &others);
        world.pass_ms(8000).await;
        let moved = move_at(&lone, name, None).await;
        assert!(moved.is_err_and(|code| code.is_retryable()), "{moved:?}");
    });
}

#[test]
fn of_two_moves_for_one_epoch_only_one_succeeds() {
    scenario(hosts(3), async |world| {
        let name = &running_machine(world).await;
        let ((_, others), named) = (owner_and_others(world, name), Some(epoch(world, name)));
        let moved =
            futures::join!(move_at(&others[0], name, named), move_at(&others[1], name, named));
        let refused = Err(Code::EpochMismatch);
        assert!(moved == (Ok(()), refused) || moved == (refused, Ok(())), "{moved:?}");
    });
}

/// P3258.
#[test]
fn an_endless_stream_holds_up_the_operators_repeated_move_only_for_its_time() {
    scenario(hosts(2), async |world| {
        let name = &running_machine(world).await;
        let (owner, _) = owner_and_others(world, name);
        let mut stream = crate::long_requests::enter(&owner, name).await.expect("all is well");
        stream.hold_moves_up_for(seconds(15));
        let (began, give_up_at) = (world.now(), world.now() + seconds(25));
        while move_at(&owner, name, None).await.is_err() {
            assert!(world.now() < give_up_at, "the stream has blocked every move");
            world.pass_ms(1000).await;
        }
        assert!(world.now() >= began + seconds(15), "the stream was cut before its time");
    });
}

#[test]
fn a_move_that_the_operator_gave_up_does_not_shorten_the_wait_of_a_later_one() {
    scenario(hosts(2), async |world| {
        let name = &running_machine(world).await;
        let (owner, _) = owner_and_others(world, name);
        let _request = crate::long_requests::enter(&owner, name).await.expect("all is well");
        for _ in 0..3 {
            assert!(move_at(&owner, name, None).await.is_err());
            world.pass_ms(30_000).await;
        }
        assert!(is_on(world, name, &owner));
    });
}

#[test]
fn a_move_in_an_outage_is_refused_and_its_machine_answers_on() {
    scenario(roost_sim::Setup { zones: 3, ..hosts(3) }, async |world| {
        let name = running_machine(world).await;
        world.pass_ms(3000).await;
        let (owner, others) = owner_and_others(world, &name);
        let _outage = world.break_bucket(bucket(None, Symptom::Swallowed));
        world.pass_ms(500).await;
        let requests = traffic(world, &others, std::slice::from_ref(&name), seconds(15));
        let (moved, answers) = futures::join!(move_at(&owner, &name, None), requests);
        assert!(moved.is_err_and(|code| code.is_retryable()), "{moved:?}");
        assert!(answers.iter().all(Result::is_ok), "{answers:?}");
    });
}
