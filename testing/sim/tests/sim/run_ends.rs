//! Every way of ending a run keeps what the guest had written, or says that it has not.

use std::sync::Arc;

use roost_node::{MachineInfo, MachineState, Unsaved};
use roost_sim::{Ask, BucketFault, Host, Setup, Symptom, Trouble, Work, World, name};
use roost_types::{Code, Epoch, LogName, Name, Platform, Settings};

use crate::script::*;

fn like_linux(count: usize) -> Setup {
    Setup { flushes_memory: true, ..hosts(count) }
}

pub async fn status(host: &Arc<Host>, name: &Name) -> MachineInfo {
    let (node, name) = (host.node().expect("it has started"), name.clone());
    let status = host.process.run(async move { node.machine((&name).into()).await });
    status.await.expect("the host lives").expect("all is well")
}

fn durable_writes(world: &World) -> u64 {
    let oracle = world.oracle();
    oracle.tail(&LogName::volume(&name("v"))).and_then(|it| it.volume()).expect("it lives").writes
}

fn owes_a_sync(world: &World, name: &Name) -> bool {
    let oracle = world.oracle();
    let machine = oracle.tail(&LogName::machine(name)).and_then(|it| it.machine());
    machine.expect("it lives").saved.resume.as_ref().expect("it has memory").owes_a_sync()
}

/// A machine with a volume and a checkpoint, whose guest wrote a file between its last sync and its idle sleep.
async fn sleeper_with_a_cached_file(world: &World, pause: bool) -> (Name, String) {
    let (machine, volume) = (name("m"), name("v"));
    world.call(Ask::CreateVolume.of(&volume)).await.expect("all is well");
    let settings =
        Settings { volume: Some(volume), idle_timeout_ms: 1000, pause, ..Settings::default() };
    world.call(Ask::Create { settings, is_named: true }.of(&machine)).await.expect("it is free");
    count(world, &machine).await.expect("all is well");
    let made = world.call(Ask::Checkpoint.of(&machine)).await.expect("all is well");
    world.guests()[0].work_after_sync(Work::Count);
    world.pass_ms(5000).await;
    let state = status(&world.hosts()[0], &machine).await.state;
    assert_eq!(state, if pause { MachineState::Paused } else { MachineState::Asleep });
    (machine, made.checkpoint.expect("it has made one"))
}

/// L3020.
#[test]
fn a_sleeper_with_cached_files_syncs_before_any_call_that_drops_its_memory() {
    for (pause, which) in [false, true].into_iter().flat_map(|it| (0..3).map(move |n| (it, n))) {
        scenario_times(2, like_linux(1), async |world| {
            let (machine, id) = sleeper_with_a_cached_file(world, pause).await;
            let syncs = world.oracle().counted("syncs");
            let ask = [Ask::Delete, Ask::Reboot, Ask::Restore(id)][which].clone();
            world.call(ask.of(&machine)).await.expect("all is well");
            assert!(world.oracle().counted("syncs") > syncs, "call {which} made no sync");
        });
    }
}

fn saves() -> [Ask; 4] {
    [
        Ask::Flush,
        Ask::Fork { child: name("child"), checkpoint: None },
        Ask::Checkpoint,
        Ask::Suspend,
    ]
}

/// L3041.
#[test]
fn every_save_of_a_sleeper_puts_its_cached_files_on_its_volume_and_leaves_it_as_it_was() {
    for (pause, ask) in [false, true].into_iter().flat_map(|it| saves().map(|ask| (it, ask))) {
        scenario_times(2, like_linux(1), async |world| {
            let (machine, _) = sleeper_with_a_cached_file(world, pause).await;
            let before = status(&world.hosts()[0], &machine).await.state;
            let syncs = world.oracle().counted("syncs");
            world.call(ask.clone().of(&machine)).await.expect("all is well");
            assert!(world.oracle().counted("syncs") > syncs, "{ask:?} has made no sync");
            assert!(!owes_a_sync(world, &machine), "{ask:?} has left files only in memory");
            let due = if matches!(ask, Ask::Suspend) { MachineState::Asleep } else { before };
            assert_eq!(status(&world.hosts()[0], &machine).await.state, due, "{ask:?}");
        });
    }
}

/// L3040.
#[test]
fn a_sleeper_that_never_stops_writing_runs_for_one_save_and_sleeps_through_others_and_a_restore() {
    for (pause, suspends) in [(false, false), (true, false), (true, true)] {
        scenario_times(2, like_linux(1), async |world| {
            let (machine, _) = sleeper_with_a_cached_file(world, pause).await;
            *world.no_cache_is_empty.lock() = true;
            let first = if suspends { Ask::Suspend } else { Ask::Checkpoint };
            let mut id = world.call(first.of(&machine)).await.expect("all is well").checkpoint;
            let before = status(&world.hosts()[0], &machine).await.state;
            let syncs = world.oracle().counted("syncs");
            for ask in &saves()[..3] {
                let made = world.call(ask.clone().of(&machine)).await.expect("all is well");
                id = id.or(made.checkpoint);
                let state = status(&world.hosts()[0], &machine).await.state;
                assert_eq!(state, before, "{ask:?} has woken it");
            }
            let restore = Ask::Restore(id.expect("it has made one"));
            world.call(restore.of(&machine)).await.expect("all is well");
            assert_eq!(world.oracle().counted("syncs"), syncs, "its guest has run");
            assert!(owes_a_sync(world, &machine));
        });
    }
}

/// L3041.
#[test]
fn a_request_that_comes_during_a_sleepers_sync_is_served_and_keeps_it_awake() {
    scenario_times(2, like_linux(1), async |world| {
        let (machine, _) = sleeper_with_a_cached_file(world, true).await;
        world.guests()[0].cache(Work::Disk, 1, seconds(2));
        let request = async {
            world.pass_ms(1900).await;
            count(world, &machine).await
        };
        let (flushed, counted) = futures::join!(world.call(Ask::Flush.of(&machine)), request);
        assert!(flushed.is_ok() && counted.is_ok(), "{flushed:?}, {counted:?}");
        assert_eq!(status(&world.hosts()[0], &machine).await.state, MachineState::Running);
    });
}

#[test]
fn a_save_does_not_boot_a_sleeper_whose_cached_files_no_host_can_resume() {
    scenario_times(2, like_linux(1), async |world| {
        let install = |qemu| {
            let platform = Platform { qemu, kvm_processor: None, counter_mhz: 2300 };
            world.platforms.lock().insert(world.hosts()[0].address(), platform);
        };
        install((9, 2));
        let (machine, _) = sleeper_with_a_cached_file(world, false).await;
        install((10, 0));
        world.pass_ms(3000).await;
        world.call(Ask::Checkpoint.of(&machine)).await.expect("all is well");
        assert!(owes_a_sync(world, &machine) && world.oracle().counted("resumes") == 0);
    });
}

/// L3020.
#[test]
fn a_fork_of_memory_with_cached_files_syncs_before_its_first_reboot() {
    scenario_times(2, like_linux(1), async |world| {
        let (parent, child) = (&populate(world, "m", 1, 0).await[0], name("child"));
        world.guests()[0].work_after_sync(Work::Count);
        let checkpoint = world.call(Ask::Checkpoint.of(parent)).await.expect("all is well");
        let fork = Ask::Fork { child: child.clone(), checkpoint: checkpoint.checkpoint };
        world.call(fork.of(parent)).await.expect("all is well");
        assert!(owes_a_sync(world, &child));
        let resumes = world.oracle().counted("resumes");
        world.call(Ask::Reboot.of(&child)).await.expect("all is well");
        assert_eq!(world.oracle().counted("resumes"), resumes + 1);
    });
}

#[test]
fn a_machine_that_was_suspended_with_cached_files_runs_for_no_repeat_and_stays_suspended() {
    scenario_times(2, like_linux(1), async |world| {
        let machine = &populate(world, "m", 1, 0).await[0];
        world.pass_ms(100).await;
        world.guests()[0].work_after_sync(Work::Count);
        for _ in 0..2 {
            world.call(Ask::Suspend.of(machine)).await.expect("all is well");
            assert!(owes_a_sync(world, machine));
        }
        assert_eq!(world.oracle().counted("resumes"), 0);
        for ask in &saves()[..3] {
            world.call(ask.clone().of(machine)).await.expect("all is well");
        }
        world.pass_ms(30_000).await;
        let shown = status(&world.hosts()[0], machine).await;
        assert!(
            shown.state == MachineState::Asleep && shown.was_suspended == Some(true),
            "{shown:?}"
        );
        assert_eq!((world.oracle().counted("resumes"), world.guests().len()), (1, 0));
    });
}

/// A running machine whose guest has written to its volume, and has sent no flush.
async fn with_unflushed_write(world: &World) -> Name {
    let machine = create_with_volume(world).await;
    world.call(Ask::Request(Work::VolumeUnsynced).of(&machine)).await.expect("all is well");
    assert_eq!(durable_writes(world), 0);
    machine
}

/// L3021, L3023.
#[test]
fn a_delete_or_a_flush_is_answered_only_once_the_volume_has_the_writes_that_sent_no_flush() {
    for (ask, bucket_ms, setup) in [
        (Ask::Delete, 20, like_linux(1)),
        (Ask::Flush, 900, like_linux(1)),
        (Ask::Flush, 20, hosts(1)),
    ] {
        scenario_times(2, setup, async |world| {
            let machine = with_unflushed_write(world).await;
            let slow = bucket(None, Symptom::Delayed(bucket_ms, 0));
            let _slow = world.break_bucket(BucketFault { spares_leases: true, ..slow });
            world.call(ask.clone().of(&machine)).await.expect("all is well");
            assert!(durable_writes(world) > 0, "{ask:?} has left the writes unsaved");
        });
    }
}

/// L3021, L3023.
#[test]
fn a_delete_or_a_flush_is_refused_while_the_volume_cannot_commit() {
    for (ask, refusal) in [(Ask::Delete, Code::Unsynced), (Ask::Flush, Code::Unavailable)] {
        scenario_times(2, like_linux(1), async |world| {
            let machine = with_unflushed_write(world).await;
            let _slow = world.trouble(Trouble::Guest);
            *world.failing_entries.lock() = Some(LogName::volume(&name("v")));
            assert_eq!(code(&world.call(ask.clone().of(&machine)).await), Some(refusal));
            world.call(Ask::Delete.forced(&machine)).await.expect("that waits for nothing");
        });
    }
}

/// The same, but the volume's next commit fails for good, and so does any save of the guest.
async fn with_doomed_write(world: &World) -> Name {
    let machine = with_unflushed_write(world).await;
    world.seize_volume(&name("v")).await;
    machine
}

async fn refusal_of_move(host: &Arc<Host>, machine: &Name) -> Option<Code> {
    let (node, name) = (host.node().expect("it has started"), machine.clone());
    let moving = async move { node.move_machine((&name).into()).await };
    host.process.run(moving).await.expect("it lives").err().map(|it| it.code)
}

async fn assert_has_gone_back(host: &Arc<Host>, machine: &Name) {
    let shown = status(host, machine).await;
    assert!(
        shown.went_back_unix_ms.is_some() && shown.unbroken_since > Some(Epoch(1)),
        "{shown:?}"
    );
}

/// W3022.
#[test]
fn a_move_a_reboot_or_a_delete_whose_last_save_fails_says_that_the_machine_went_back() {
    for ask in [None, Some(Ask::Reboot), Some(Ask::Delete)] {
        scenario_times(3, like_linux(2), async |world| {
            let _lost = world.trouble(Trouble::Guest);
            let machine = with_doomed_write(world).await;
            let other = owner_and_others(world, &machine).1.remove(0);
            let refusal = match &ask {
                Some(ask) => code(&world.call(ask.clone().of(&machine)).await),
                None => refusal_of_move(&other, &machine).await,
            };
            assert_eq!(refusal, Some(Code::Interrupted), "{ask:?}");
            assert_has_gone_back(&other, &machine).await;
        });
    }
}

/// W3022.
#[test]
fn the_repeat_of_a_move_that_lost_state_is_told_so_and_the_next_one_is_made() {
    scenario_times(3, hosts(2), async |world| {
        let _lost = world.trouble(Trouble::Guest);
        let machine = with_doomed_write(world).await;
        let other = owner_and_others(world, &machine).1.remove(0);
        for outcome in [Some(Code::Interrupted), Some(Code::EpochMismatch), None] {
            assert_eq!(refusal_of_move(&other, &machine).await, outcome);
        }
    });
}

/// W3022.
#[test]
fn a_host_whose_last_save_fails_exits_with_a_failure() {
    scenario_times(3, hosts(2), async |world| {
        let _lost = world.trouble(Trouble::Guest);
        let machine = with_doomed_write(world).await;
        let (owner, others) = owner_and_others(world, &machine);
        let node = owner.node().expect("it has started");
        let outcome = owner.process.run(async move { node.shut_down().await }).await;
        assert_eq!(outcome, Some(Err(Unsaved::Failed(1))));
        assert_has_gone_back(&others[0], &machine).await;
    });
}

/// W3022.
#[test]
fn a_reboot_whose_guest_crashes_in_its_last_sync_says_that_the_machine_went_back() {
    scenario_times(3, like_linux(1), async |world| {
        let _lost = world.trouble(Trouble::Guest);
        let machine = &populate(world, "m", 1, 0).await[0];
        world.guests()[0].cache(Work::Disk, 1, seconds(5));
        let crash = async {
            world.pass_ms(1000).await;
            world.guests()[0].crash();
        };
        let (rebooted, ()) = futures::join!(world.call(Ask::Reboot.of(machine)), crash);
        assert_eq!(code(&rebooted), Some(Code::Interrupted));
        assert_has_gone_back(&world.hosts()[0], machine).await;
        world.call(Ask::Reboot.of(machine)).await.expect("it has no more to lose");
    });
}
