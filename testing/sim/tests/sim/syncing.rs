//! Guests that cache their writes: no save is acknowledged before they have synced, and one that is
//! refused leaves them reachable.

use std::sync::Arc;
use std::time::Duration;

use roost_driver::HostMemory;
use roost_node::MachineState;
use roost_sim::{
    Ask, BucketFault, FileWriter, Host, NarrowLink, Queue, Setup, Symptom, Trouble, Work, World,
    name,
};
use roost_types::{Code, Epoch, Name, Settings};

use crate::script::*;

/// A guest that takes this long over each [`Work::Bulk`] writes some 8 MiB a second.
const BULK_TIME: Duration = Duration::from_millis(500);
/// A sync that has a write of this length to make never ends.
const FOR_EVER: Duration = seconds(1_000_000);

fn saves() -> [Ask; 4] {
    [
        Ask::Checkpoint,
        Ask::Fork { child: name("child"), checkpoint: None },
        Ask::Flush,
        Ask::Suspend,
    ]
}

async fn state(world: &World, name: &Name) -> MachineState {
    let node = owner_and_others(world, name).0.node().expect("it has started");
    node.machine(name.into()).await.expect("it exists").state
}

/// Each sync takes longer than a call is given, and the guest has as much again for the next.
#[test]
fn a_save_or_a_reboot_waits_for_a_sync_for_as_long_as_that_makes_progress() {
    for ask in saves().into_iter().chain([Ask::Reboot]) {
        scenario_times(2, hosts(2), async |world| {
            let (name, _slow) = (&name("m"), world.trouble(Trouble::Guest));
            let settings = Settings { memory_mib: 128, idle_timeout_ms: 0, ..Settings::default() };
            world
                .call(Ask::Create { settings, is_named: true }.of(name))
                .await
                .expect("it is free");
            count(world, name).await.expect("all is well");
            let guest = world.guests().remove(0);
            guest.keep_caching(Work::Bulk, 24, BULK_TIME);
            world.pass_ms(10).await;
            world.call(ask.clone().of(name)).await.expect("data was moving");
            assert_eq!(guest.syncs_done(), 1, "{ask:?}");
            assert_eq!(epoch(world, name), Epoch(if matches!(ask, Ask::Reboot) { 2 } else { 1 }));
        });
    }
}

/// The flush takes about 12 s, so some of these get their turn at the very end of an attempt.
#[test]
fn a_save_that_waits_behind_another_is_not_begun_with_its_time_already_past() {
    for after_ms in (2500..4500).step_by(100) {
        scenario_times(1, hosts(2), async |world| {
            let (name, _slow) = (&name("m"), world.trouble(Trouble::Guest));
            let settings = Settings { memory_mib: 128, idle_timeout_ms: 0, ..Settings::default() };
            let create = Ask::Create { settings, is_named: true };
            world.call(create.of(name)).await.expect("it is free");
            count(world, name).await.expect("all is well");
            world.guests()[0].cache(Work::Bulk, 24, BULK_TIME);
            let second = async {
                world.pass_ms(after_ms).await;
                world.call(Ask::Checkpoint.of(name)).await
            };
            let (first, second) = futures::join!(world.call(Ask::Flush.of(name)), second);
            assert!(first.is_ok() && second.is_ok(), "{after_ms}: {first:?}, {second:?}");
        });
    }
}

#[test]
fn a_guest_whose_sync_waits_for_the_bucket_is_neither_saved_nor_rebooted_and_answers_on() {
    scenario(hosts(2), async |world| {
        let name = &create_with_volume(world).await;
        count(world, name).await.expect("all is well");
        let guest = world.guests().remove(0);
        guest.cache(Work::Volume, 1, Duration::ZERO);
        let held = BucketFault { spares_leases: true, ..bucket(None, Symptom::Swallowed) };
        let held = world.break_bucket(held);
        for (ask, refusal) in [(Ask::Suspend, Code::Unavailable), (Ask::Reboot, Code::Unsynced)] {
            assert_eq!(code(&world.call(ask.of(name)).await), Some(refusal));
            count(world, name).await.expect("it needs no bucket");
        }
        drop(held);
        world.call(Ask::Reboot.of(name)).await.expect("all is well");
        assert_eq!(guest.syncs_done(), 1);
    });
}

#[test]
fn an_idle_guest_stays_awake_and_answers_at_once_while_its_sync_waits_for_the_bucket() {
    scenario(hosts(2), async |world| {
        let (name, volume) = (&name("m"), name("v"));
        world.call(Ask::CreateVolume.of(&volume)).await.expect("all is well");
        let settings =
            Settings { volume: Some(volume), idle_timeout_ms: 500, ..Settings::default() };
        world.call(Ask::Create { settings, is_named: true }.of(name)).await.expect("it is free");
        count(world, name).await.expect("all is well");
        let guest = world.guests().remove(0);
        guest.cache(Work::Volume, 1, Duration::ZERO);
        let held = BucketFault { spares_leases: true, ..bucket(None, Symptom::Swallowed) };
        let held = world.break_bucket(held);
        for _ in 0..10 {
            world.pass_ms(2000).await;
            let asked = world.now();
            count(world, name).await.expect("it needs no bucket");
            assert!(world.now() - asked < seconds(1));
        }
        drop(held);
        while state(world, name).await == MachineState::Running {
            world.pass_ms(100).await;
        }
        assert_eq!(guest.syncs_done(), 1);
    });
}

/// H6.
#[test]
fn a_write_to_the_volume_between_a_sleeps_sync_and_its_stop_holds_no_request_up_in_an_outage() {
    scenario_times(4, Setup { flushes_memory: true, ..hosts(2) }, async |world| {
        let (name, volume) = (&name("m"), name("v"));
        world.call(Ask::CreateVolume.of(&volume)).await.expect("all is well");
        let settings =
            Settings { volume: Some(volume), idle_timeout_ms: 500, ..Settings::default() };
        world.call(Ask::Create { settings, is_named: true }.of(name)).await.expect("it is free");
        count(world, name).await.expect("all is well");
        world.guests()[0].work_after_sync(Work::VolumeUnsynced);
        let held = BucketFault { spares_leases: true, ..bucket(None, Symptom::Swallowed) };
        let held = world.break_bucket(held);
        for _ in 0..10 {
            world.pass_ms(1000).await;
            let asked = world.now();
            count(world, name).await.expect("it needs no bucket");
            assert!(world.now() - asked < seconds(1));
        }
        drop(held);
        while state(world, name).await == MachineState::Running {
            world.pass_ms(100).await;
        }
        world.call(Ask::Request(Work::ReadAll).of(name)).await.expect("all is well");
    });
}

#[test]
fn a_suspend_syncs_again_for_a_request_that_was_answered_during_its_first_sync() {
    scenario(hosts(2), async |world| {
        let name = &populate(world, "m", 1, 0).await[0];
        let guest = world.guests().remove(0);
        guest.keep_caching(Work::Disk, 1, seconds(1));
        let (suspended, ()) = futures::join!(world.call(Ask::Suspend.of(name)), async {
            world.pass_ms(500).await;
            count(world, name).await.expect("the first sync holds no request up");
        });
        suspended.expect("all is well");
        assert_eq!(guest.syncs_done(), 2);
    });
}

#[test]
fn a_guest_that_never_syncs_is_refused_every_save_but_is_moved_awake_and_can_be_rebooted_by_force()
{
    scenario(hosts(2), async |world| {
        let name = &populate(world, "m", 1, 1000).await[0];
        let ((owner, _), _hung) = (owner_and_others(world, name), world.trouble(Trouble::Guest));
        world.guests()[0].cache(Work::Disk, 1, FOR_EVER);
        for ask in saves() {
            assert_eq!(code(&world.call(ask.of(name)).await), Some(Code::Unavailable));
        }
        world.pass_ms(20_000).await;
        assert_eq!(state(world, name).await, MachineState::Running);

        world.drain(&owner, true).await;
        assert!(world.until(seconds(20), || world.oracle().counted("resumes") == 1).await);
        world.pass_ms(100).await;
        world.guests()[0].cache(Work::Disk, 1, FOR_EVER);
        assert_eq!(code(&world.call(Ask::Reboot.of(name)).await), Some(Code::Unsynced));
        world.call(Ask::Reboot.forced(name)).await.expect("no guest can refuse that");
    });
}

#[test]
fn a_guest_takes_connections_again_after_any_number_of_refused_suspends() {
    scenario(hosts(2), async |world| {
        let name = &populate(world, "m", 1, 0).await[0];
        let (guest, _busy) = (world.guests().remove(0), world.trouble(Trouble::Guest));
        guest.keep_busy(seconds(30));
        guest.slow_resumes(seconds(30));
        world.pass_ms(10).await;
        for _ in 0..2 {
            assert_eq!(code(&world.call(Ask::Suspend.of(name)).await), Some(Code::Unavailable));
        }
        world.pass_ms(60_000).await;
        assert!(!guest.is_hung_up());
    });
}

#[test]
fn a_guest_that_never_syncs_holds_up_neither_a_resignation_nor_the_exit_of_a_lone_host() {
    for is_alone in [true, false] {
        scenario(hosts(if is_alone { 1 } else { 3 }), async |world| {
            let name = &populate(world, "m", 1, 0).await[0];
            let (owner, others) = owner_and_others(world, name);
            let _hung = world.trouble(Trouble::Guest);
            world.guests()[0].cache(Work::Disk, 1, FOR_EVER);
            let is_saved = world.until(seconds(20), || world.guests().is_empty());
            let (_cut, taker) = if is_alone {
                let exits = async { assert!(is_saved.await, "the host waits for its guest") };
                assert!(futures::join!(world.terminate(&owner), exits).0);
                (None, world.add_host())
            } else {
                let cut = split(world, std::slice::from_ref(&owner), &others);
                assert!(is_saved.await, "the host waits for its guest");
                (Some(cut), others[0].clone())
            };
            world.pass_ms(5000).await;
            count_at(world, &taker, name).await.expect("another host takes it");
            assert_eq!(world.oracle().counted("boots"), 1);
        });
    }
}

#[test]
fn a_machine_that_never_sleeps_runs_on_after_a_move_that_began_with_a_long_sync() {
    for writes in [18, 24, 40] {
        scenario_times(2, hosts(2), async |world| {
            let (name, _slow) = (&name("m"), world.trouble(Trouble::Guest));
            let settings = Settings { memory_mib: 128, idle_timeout_ms: 0, ..Settings::default() };
            let create = Ask::Create { settings, is_named: true };
            world.call(create.of(name)).await.expect("it is free");
            count(world, name).await.expect("all is well");
            world.guests()[0].cache(Work::Bulk, writes, BULK_TIME);
            world.drain(&owner_and_others(world, name).0, true).await;
            let runs_on = world.until(seconds(60), || world.oracle().counted("resumes") == 1);
            assert!(runs_on.await, "it was left asleep");
        });
    }
}

#[test]
fn a_kill_at_a_timeout_lets_the_guest_sync_its_volume() {
    scenario_times(2, roost_sim::Setup { timeout_s: Some(3), ..hosts(2) }, async |world| {
        let name = &create_with_volume(world).await;
        count(world, name).await.expect("all is well");
        let guest = world.guests().remove(0);
        guest.cache(Work::Volume, 1, seconds(1));
        assert!(world.until(seconds(10), || !guest.is_alive()).await);
        assert_eq!(guest.syncs_done(), 1);
    });
}

#[test]
fn a_hung_guest_that_an_exiting_host_saved_is_woken_by_the_next() {
    scenario_times(1, hosts(1), async |world| {
        let name = &populate(world, "m", 1, 0).await[0];
        let ((owner, _), _hung) = (owner_and_others(world, name), world.trouble(Trouble::Guest));
        world.guests()[0].cache(Work::Disk, 1, FOR_EVER);
        assert!(world.terminate(&owner).await);
        world.add_host();
        world.pass_ms(40_000).await;
        let is_asleep = state(world, name).await == MachineState::Asleep;
        assert!(!is_asleep, "it is asleep with writes that are only in its memory");
    });
}

/// A machine whose guest seemed hung to a lone host that exited, and the next host. That has no
/// memory for a guest, and so the machine is still asleep.
async fn saved_without_a_sync(world: &World) -> (Name, Arc<Host>) {
    let name = populate(world, "m", 1, 0).await.remove(0);
    world.guests()[0].cache(Work::Disk, 1, FOR_EVER);
    assert!(world.terminate(&owner_and_others(world, &name).0).await);
    let taker = world.add_host();
    let memory = HostMemory { total_bytes: 16 << 30, available_bytes: 0 };
    world.memory.lock().insert(taker.address(), memory);
    world.pass_ms(10_000).await;
    (name, taker)
}

#[test]
fn a_guest_that_was_saved_without_a_sync_is_resumed_before_any_save_or_reboot() {
    for ask in saves().into_iter().chain([Ask::Reboot]) {
        scenario_times(2, hosts(1), async |world| {
            let _hung = world.trouble(Trouble::Guest);
            let (name, taker) = &saved_without_a_sync(world).await;
            let refused = world.call(ask.clone().of(name)).await;
            let refusal = if ask == Ask::Reboot { Code::Unsynced } else { Code::Overloaded };
            assert_eq!(code(&refused), Some(refusal), "{ask:?}");

            world.memory.lock().remove(&taker.address());
            world.pass_ms(2000).await;
            world.call(ask.clone().of(name)).await.expect("its guest syncs now");
            assert_eq!(world.oracle().counted("resumes"), 1, "{ask:?}");
        });
    }
}

#[test]
fn no_request_is_answered_during_the_last_sync_before_a_restore_or_a_delete() {
    for is_delete in [true, false] {
        scenario_times(2, hosts(2), async |world| {
            let (name, _slow) = (&create_with_volume(world).await, world.trouble(Trouble::Guest));
            count(world, name).await.expect("all is well");
            let checkpoint = world.call(Ask::Checkpoint.of(name)).await.expect("all is well");
            let id = checkpoint.checkpoint.expect("it has made one");
            let guest = world.guests().remove(0);
            guest.cache(Work::Volume, 1, seconds(3));
            let ask = if is_delete { Ask::Delete } else { Ask::Restore(id) };
            let (ended, ()) = futures::join!(world.call(ask.of(name)), async {
                world.pass_ms(1000).await;
                let _ = count(world, name).await;
                assert!(!guest.is_alive(), "the guest that was syncing has answered");
            });
            ended.expect("no guest can refuse that");
        });
    }
}

/// H1058. The link holds the guest back all the time, so it is never both free to write and quiet.
#[test]
fn a_guest_that_floods_its_disk_and_never_syncs_holds_up_neither_a_drain_nor_an_exit() {
    for (is_drain, count_of_hosts) in [(true, 2), (false, 2), (false, 1)] {
        let setup = Setup { flushes_memory: true, cache_pages: 1 << 18, ..hosts(count_of_hosts) };
        scenario_times(1, setup, async |world| {
            let (name, _hung) = (&name("m"), world.trouble(Trouble::Guest));
            let settings = Settings {
                memory_mib: 16,
                disk_mib: 128,
                idle_timeout_ms: 0,
                ..Settings::default()
            };
            let create = Ask::Create { settings, is_named: true };
            world.call(create.of(name)).await.expect("it is free");
            count(world, name).await.expect("all is well");
            let (owner, guest) = (owner_and_others(world, name).0, world.guests().remove(0));
            let _narrow = world.narrow_link(&owner, NarrowLink::new(2 << 10, Queue::InTurns));
            guest.cache(Work::Disk, 1, FOR_EVER);
            let (interval, lag) = (Duration::from_millis(10), Duration::ZERO);
            guest.write_files(FileWriter { count: usize::MAX, interval, room: 8, lag });
            let leave = async {
                match is_drain {
                    true => world.drain(&owner, true).await,
                    false => assert!(world.terminate(&owner).await),
                }
                world.add_host();
            };
            futures::join!(leave, async {
                let runs_on = world.until(seconds(120), || world.oracle().counted("resumes") == 1);
                assert!(runs_on.await, "it has not moved");
            });
            assert_eq!(world.oracle().counted("boots"), 1);
        });
    }
}

/// W1055.
#[test]
fn a_guest_that_an_exiting_host_took_unparked_is_resumed_before_it_is_copied() {
    for ask in [Ask::Checkpoint, Ask::Fork { child: name("child"), checkpoint: None }] {
        scenario_times(2, hosts(1), async |world| {
            let name = &populate(world, "m", 1, 30_000).await[0];
            world.guests()[0].never_park();
            assert!(world.terminate(&world.hosts()[0]).await);
            let (taker, _unparked) = (world.add_host(), world.trouble(Trouble::Guest));
            let memory = HostMemory { total_bytes: 16 << 30, available_bytes: 0 };
            world.memory.lock().insert(taker.address(), memory);
            world.pass_ms(10_000).await;
            assert_eq!(code(&world.call(ask.clone().of(name)).await), Some(Code::Overloaded));
            world.memory.lock().remove(&taker.address());
            world.pass_ms(2000).await;
            world.call(ask.clone().of(name)).await.expect("its guest parks now");
        });
    }
}

/// W1064. Its next guest parks, or is as hung as the last.
#[test]
fn a_guest_that_a_move_took_unparked_answers_only_once_no_crash_could_resume_that_memory() {
    for parks in [true, false] {
        scenario_times(4, Setup { flushes_memory: true, ..hosts(3) }, async |world| {
            let name = &populate(world, "m", 1, 0).await[0];
            let saved = || {
                let (oracle, log) = (world.oracle(), roost_types::LogName::machine(name));
                oracle.tail(&log).and_then(|it| it.machine()?.saved.resume.clone())
            };
            world.guests()[0].never_park();
            *world.no_guest_parks.lock() = !parks;
            let _slow = world.break_bucket(bucket(None, roost_sim::Symptom::Delayed(200, 0)));
            world.drain(&owner_and_others(world, name).0, true).await;
            assert!(world.until(seconds(60), || saved().is_some_and(|it| it.is_unparked)).await);
            let (_hung, moved) = ((!parks).then(|| world.trouble(Trouble::Guest)), world.now());
            while count(world, name).await.is_err() {
                assert!(!parks && world.now() - moved < seconds(65), "it does not answer");
                world.pass_ms(200).await;
            }
            assert_eq!(saved().map(|it| it.is_unparked), parks.then_some(false));

            let resumes = world.oracle().counted("resumes");
            world.kill(&owner_and_others(world, name).0);
            let killed = world.now();
            while count(world, name).await.is_err() {
                assert!(world.now() - killed < seconds(10), "it does not answer after the crash");
                world.pass_ms(200).await;
            }
            assert_eq!(world.oracle().counted("resumes"), resumes + u64::from(parks));
        });
    }
}
