//! An owner goes by the changes that it has accepted, whether or not they are durable yet.

use std::sync::Arc;

use futures::future::{join, join_all};
use roost_node::{MachineInfo, MachineState};
use roost_sim::{Ask, BucketFault, Fault, Host, Symptom, Work, World};
use roost_types::{Code, LogName, Name, Result, Update};

use crate::run_ends::status;
use crate::script::*;

pub async fn update(host: &Arc<Host>, name: &Name, update: Update) -> Result<MachineInfo> {
    let (node, name) = (host.node().expect("it has started"), name.clone());
    let updated = host.process.run(async move { node.update((&name).into(), update).await });
    updated.await.expect("the host lives")
}

fn idle_timeout(ms: u64) -> Update {
    Update { idle_timeout_ms: Some(ms), ..Update::default() }
}

fn slow_commits(world: &World, ms: u64) -> Fault {
    world.break_bucket(BucketFault { spares_leases: true, ..bucket(None, Symptom::Delayed(ms, 0)) })
}

/// W3026.
#[test]
fn a_machine_that_is_told_to_stay_awake_just_before_its_idle_timeout_or_a_move_does() {
    for moves in [false, true] {
        scenario(hosts(2), async |world| {
            let machine = &populate(world, "m", 1, if moves { 60_000 } else { 3000 }).await[0];
            let (owner, others) = owner_and_others(world, machine);
            world.pass_ms(2700).await;
            let slow = slow_commits(world, 600);
            let drain = async {
                world.pass_ms(100).await;
                world.drain(&owner, moves).await;
            };
            let (updated, ()) = join(update(&others[0], machine, idle_timeout(0)), drain).await;
            updated.expect("all is well");
            drop(slow);
            world.pass_ms(10_000).await;
            assert_eq!(is_on(world, machine, &owner), !moves);
            assert_eq!(status(&others[0], machine).await.state, MachineState::Running);
        });
    }
}

/// W3025.
#[test]
fn a_refused_update_writes_nothing() {
    scenario_times(2, hosts(1), async |world| {
        let machine = &populate(world, "m", 1, 60_000).await[0];
        let position = || world.oracle().tail(&LogName::machine(machine)).map(|it| it.position);
        let (before, shrink) = (position(), Update { disk_mib: Some(4), ..idle_timeout(0) });
        let refused = update(&world.hosts()[0], machine, shrink).await;
        assert_eq!(refused.err().map(|it| it.code), Some(Code::Unprocessable));
        world.pass_ms(1000).await;
        assert_eq!(position(), before);
    });
}

#[test]
fn a_change_that_an_earlier_one_rules_out_is_refused_only_once_that_is_durable() {
    scenario_times(2, hosts(1), async |world| {
        let (machine, host) = (&populate(world, "m", 1, 60_000).await[0], &world.hosts()[0]);
        let resize = |mib| Update { disk_mib: Some(mib), ..Update::default() };
        let _slow = slow_commits(world, 1000);
        let second = async {
            world.pass_ms(100).await;
            let refused = update(host, machine, resize(16)).await;
            (refused.err().map(|it| it.code), status(host, machine).await.settings.disk_mib)
        };
        let (first, second) = join(update(host, machine, resize(32)), second).await;
        assert!(first.is_ok());
        assert_eq!(second, (Some(Code::Unprocessable), 32));
    });
}

#[test]
fn a_checkpoint_that_has_landed_unheard_and_is_to_be_dropped_is_not_said_to_be_missing() {
    scenario_times(2, hosts(1), async |world| {
        let machine = &populate(world, "m", 1, 60_000).await[0];
        let late_answers = bucket(None, Symptom::Delayed(0, 800));
        let _slow = world.break_bucket(BucketFault { spares_leases: true, ..late_answers });
        let stored = || {
            let oracle = world.oracle();
            Some(
                oracle.tail(&LogName::machine(machine))?.machine()?.checkpoints.first()?.id.clone(),
            )
        };
        // The oracle judges each 404 by what the bucket had.
        let drops = async {
            assert!(world.until(seconds(5), || stored().is_some()).await);
            let call = Ask::DropCheckpoint(stored().expect("it has landed")).of(machine);
            join(world.call(call.clone()), world.call(call)).await
        };
        let (_, (first, second)) = join(world.call(Ask::Checkpoint.of(machine)), drops).await;
        assert!([code(&first), code(&second)].contains(&Some(Code::NotFound)));
    });
}

/// P3027.
#[test]
fn changes_that_come_faster_than_the_bucket_takes_entries_are_all_made_in_order() {
    scenario_times(2, hosts(1), async |world| {
        let (machine, host) = (&populate(world, "m", 1, 600_000).await[0], &world.hosts()[0]);
        let _slow = slow_commits(world, 100);
        let change = async |number: u64| {
            world.pass_ms(10 * number).await;
            update(host, machine, idle_timeout(600_001 + number)).await.expect("it is in time");
        };
        join_all((0..400).map(change)).await;
        assert_eq!(status(host, machine).await.settings.idle_timeout_ms, 600_400);
    });
}

/// P3027. Flushes cannot share an entry.
#[test]
fn a_guest_answers_while_its_move_waits_for_a_long_queue_of_commits() {
    scenario_times(2, hosts(2), async |world| {
        let machine = &populate(world, "m", 1, 0).await[0];
        let (owner, others) = owner_and_others(world, machine);
        let _slow = slow_commits(world, 200);
        let flush = async |number: u64| {
            world.pass_ms(20 * number).await;
            world.call_at(&owner, Ask::Request(Work::Disk).of(machine)).await.expect("all is well");
            drop(world.call_at(&owner, Ask::Flush.of(machine)).await);
        };
        join_all((0..150).map(flush)).await;
        world.drain(&owner, true).await;
        let outcomes = traffic(world, &others, std::slice::from_ref(machine), seconds(60)).await;
        assert!(outcomes.iter().all(std::result::Result::is_ok));
        assert!(is_on(world, machine, &others[0]));
    });
}

/// W3028.
#[test]
fn a_machine_is_said_to_be_suspended_through_moves_and_second_claims_until_it_is_woken() {
    scenario_times(3, hosts(4), async |world| {
        let machine = &populate(world, "m", 1, 1000).await[0];
        let is_suspended =
            async || status(&owner_and_others(world, machine).1[0], machine).await.was_suspended;
        let move_on = async || {
            let owner = owner_and_others(world, machine).0;
            world.drain(&owner, true).await;
            world.pass_ms(10_000).await;
            assert!(!is_on(world, machine, &owner));
            world.drain(&owner, false).await;
        };
        world.call(Ask::Suspend.of(machine)).await.expect("all is well");
        for _ in 0..2 {
            move_on().await;
            assert_eq!(is_suspended().await, Some(true));
        }

        let (owner, before) = (owner_and_others(world, machine).0, epoch(world, machine));
        let stopped = world.pause(&owner);
        await_lease_end(world, &owner).await;
        drop(stopped);
        world.pass_ms(10_000).await;
        assert!(epoch(world, machine) > before);
        assert_eq!(is_suspended().await, Some(true));

        count(world, machine).await.expect("all is well");
        world.pass_ms(5000).await;
        move_on().await;
        assert_eq!(is_suspended().await, Some(false));
    });
}
