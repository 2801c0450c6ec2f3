//! A request that is refused for its epoch, its life or its token has no effect. Nor has a repeated checkpoint.

use std::sync::Arc;

use roost_node::{Access, Conditions, Credential, RouteError, Standing};
use roost_sim::{Ask, Call, Host, Work, World};
use roost_types::{Code, Epoch, Life, LogName, Name};

use crate::script::*;

/// The code with which `host` refuses a request with these `conditions`, unless it lets that in.
async fn refusal(host: &Arc<Host>, machine: &Name, conditions: Conditions) -> Option<Code> {
    let (node, machine) = (host.node().expect("it has started"), machine.clone());
    let entering = async move {
        match node
            .admit(&machine, Access { conditions, ..Access::of_operator(node.deadline()) })
            .await
        {
            Ok(_) => None,
            Err(RouteError::Failed(error)) => Some(error.code),
            Err(other) => panic!("{other:?}"),
        }
    };
    host.process.run(entering).await.expect("the host lives")
}

fn in_epoch(epoch: Epoch) -> Conditions {
    Conditions { epoch: Some(epoch), life: None }
}

const EARLIER_LIFE: Conditions = Conditions { epoch: None, life: Some(Life(Epoch(0))) };

/// A running machine whose guest has state that the bucket lacks.
async fn busy_machine(world: &World, idle_timeout_ms: u64) -> Name {
    let machine = populate(world, "m", 1, idle_timeout_ms).await.remove(0);
    world.pass_ms(5000).await;
    world.call(Ask::Request(Work::Count).of(&machine)).await.expect("all is well");
    machine
}

#[test]
fn a_request_for_a_stopped_hosts_epoch_starts_no_guest_and_costs_that_host_none() {
    for idle_timeout_ms in [0, 600_000] {
        scenario_times(3, hosts(3), async |world| {
            let machine = busy_machine(world, idle_timeout_ms).await;
            let ((owner, others), first) =
                (owner_and_others(world, &machine), epoch(world, &machine));
            let stopped = world.pause(&owner);
            await_lease_end(world, &owner).await;
            let guests = world.guests().len();
            assert_eq!(
                refusal(&others[0], &machine, in_epoch(first)).await,
                Some(Code::EpochMismatch)
            );
            world.pass_ms(10_000).await;
            assert_eq!(world.guests().len(), guests);
            drop(stopped);
            world.demand_guests_kept().await;
            world.pass_ms(3000).await;
            assert_eq!(world.oracle().counted("guests taken back"), 1);
            assert_eq!(world.guests().len(), usize::from(idle_timeout_ms == 0));
        });
    }
}

#[test]
fn a_refused_request_leaves_the_volume_to_the_stopped_host_for_as_long_as_that_is_awaited() {
    for returns in [true, false] {
        scenario_times(3, hosts(3), async |world| {
            let machine = create_with_volume(world).await;
            world.call(Ask::Request(Work::Volume).of(&machine)).await.expect("all is well");
            let ((owner, others), first) =
                (owner_and_others(world, &machine), epoch(world, &machine));
            let stopped = world.pause(&owner);
            await_lease_end(world, &owner).await;
            let volume = LogName::volume(&roost_sim::name("v"));
            let end_of_log = || world.oracle().tail(&volume).map(|it| it.position);
            let before = end_of_log();
            assert_eq!(
                refusal(&others[0], &machine, in_epoch(first)).await,
                Some(Code::EpochMismatch)
            );
            assert!(!world.until(seconds(10), || end_of_log() != before).await);
            let _stopped = (!returns).then_some(stopped);
            assert!(world.until(seconds(12), || end_of_log() != before).await);
            world.pass_ms(5000).await;
            assert_eq!(world.oracle().counted("guests taken back"), u64::from(returns));
        });
    }
}

#[test]
fn a_client_that_names_epochs_is_served_at_its_second_try_and_an_unasked_wake_is_only_put_off() {
    for tries_again in [true, false] {
        scenario_times(2, hosts(3), async |world| {
            let machine = busy_machine(world, 0).await;
            let ((owner, others), first) =
                (owner_and_others(world, &machine), epoch(world, &machine));
            let (_stopped, began) = (world.pause(&owner), world.now());
            await_lease_end(world, &owner).await;
            let guests = world.guests().len();
            assert_eq!(
                refusal(&others[0], &machine, in_epoch(first)).await,
                Some(Code::EpochMismatch)
            );
            if tries_again {
                assert_eq!(refusal(&others[0], &machine, in_epoch(first.next())).await, None);
                assert!(world.now() - began < seconds(10));
            }
            assert!(world.until(seconds(22), || world.guests().len() > guests).await);
        });
    }
}

#[test]
fn a_request_for_another_epoch_or_life_takes_no_machine_and_wakes_none() {
    for (conditions, code) in
        [(in_epoch(Epoch(0)), Code::EpochMismatch), (EARLIER_LIFE, Code::Forbidden)]
    {
        scenario_times(2, hosts(3), async |world| {
            let machine = busy_machine(world, 600_000).await;
            let (owner, others) = owner_and_others(world, &machine);
            assert_eq!(refusal(&owner, &machine, conditions).await, Some(code));
            let stopped = world.pause(&owner);
            await_lease_end(world, &owner).await;
            assert_eq!(refusal(&others[0], &machine, conditions).await, Some(code));
            drop(stopped);
            world.pass_ms(5000).await;
            assert!(is_on(world, &machine, &owner) && world.oracle().counted("guests kept") == 1);

            world.call(Ask::Suspend.of(&machine)).await.expect("all is well");
            assert_eq!(refusal(&owner, &machine, conditions).await, Some(code));
            assert!(world.call(Ask::Status.of(&machine)).await.expect("all is well").is_asleep);
        });
    }
}

#[test]
fn a_repeated_checkpoint_is_answered_without_its_stopped_host_which_keeps_its_guest() {
    for after_ms in [0, 8000] {
        scenario_times(2, hosts(3), async |world| {
            let machine = busy_machine(world, 600_000).await;
            let keyed = || Call { key: Some("once".into()), ..Ask::Checkpoint.of(&machine) };
            let first = world.call(keyed()).await.expect("all is well");
            let (owner, others) = owner_and_others(world, &machine);
            let stopped = world.pause(&owner);
            world.pass_ms(after_ms).await;
            assert_eq!(world.call_at(&others[0], keyed()).await, Ok(first));
            await_lease_end(world, &owner).await;
            drop(stopped);
            world.pass_ms(5000).await;
            assert!(is_on(world, &machine, &owner) && world.oracle().counted("guests kept") == 1);
        });
    }
}

#[test]
fn the_token_of_an_earlier_machine_of_the_name_has_only_a_strangers_room() {
    scenario_times(1, hosts(2), async |world| {
        let machine = busy_machine(world, 600_000).await;
        let earlier = Life(epoch(world, &machine));
        world.call(Ask::Delete.of(&machine)).await.expect("all is well");
        world.call(create(600_000).of(&machine)).await.expect("it is free");
        let node = owner_and_others(world, &machine).0.node().expect("it has started");
        let standings = [earlier, Life(epoch(world, &machine))]
            .map(|it| node.standing_at(&machine, Credential::For(it)));
        assert_eq!(standings, [Standing::Stranger, Standing::Holder]);
    });
}
