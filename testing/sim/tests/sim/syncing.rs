//! Guests that cache their writes: no save is acknowledged before they have synced, and one that is
//! refused leaves them reachable.

use std::sync::Arc;
use std::time::Duration;

use roost_driver::HostMemory;
use roost_node::MachineState;
use roost_sim::{Ask, BucketFault, Host, Symptom, Trouble, Work, World, name};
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
        for ask in [Ask::Suspend, Ask::Reboot] {
            assert_eq!(code(&world.call(ask.of(name)).await), Some(Code::Unavailable));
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
fn a_guest_that_never_syncs_is_refused_every_save_but_is_moved_awake_and_can_be_rebooted() {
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
        let asked = world.now();
        world.call(Ask::Reboot.of(name)).await.expect("a hung guest is not waited for");
        assert!(world.now() - asked < seconds(7));
    });
}

#[test]
fn a_reboot_does_not_wait_for_ever_for_a_guest_that_writes_and_never_ends_its_sync() {
    for (work, time) in [(Work::Disk, Duration::from_millis(20)), (Work::Bulk, BULK_TIME)] {
        scenario_times(2, hosts(1), async |world| {
            let name = &populate(world, "m", 1, 0).await[0];
            let (asked, _hung) = (world.now(), world.trouble(Trouble::Guest));
            world.guests()[0].cache(work, 10_000, time);
            world.call(Ask::Reboot.of(name)).await.expect("its memory holds no such cache");
            assert!(world.now() - asked < seconds(10));
        });
    }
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
fn a_restore_or_a_delete_lets_the_guest_sync_its_volume_but_does_not_wait_for_long() {
    for (is_delete, time) in
        [true, false].into_iter().flat_map(|it| [(it, seconds(1)), (it, FOR_EVER)])
    {
        scenario_times(2, hosts(2), async |world| {
            let (name, _slow) = (&create_with_volume(world).await, world.trouble(Trouble::Guest));
            count(world, name).await.expect("all is well");
            let checkpoint = world.call(Ask::Checkpoint.of(name)).await.expect("all is well");
            let id = checkpoint.checkpoint.expect("it has made one");
            let guest = world.guests().remove(0);
            guest.cache(Work::Volume, 1, time);
            let ask = if is_delete { Ask::Delete } else { Ask::Restore(id) };
            world.call(ask.of(name)).await.expect("no guest can refuse that");
            assert_eq!(guest.syncs_done(), u64::from(time != FOR_EVER));
        });
    }
}

/// L38. Each call reads the checkpoint back, and has too little time left to find the guest hung.
#[test]
#[should_panic(expected = "three calls were not enough")]
fn known_bug_a_hung_guest_with_a_volume_is_soon_restored_though_its_checkpoint_is_slow_to_read() {
    scenario_times(1, hosts(2), async |world| {
        let (name, _hung) = (&create_with_volume(world).await, world.trouble(Trouble::Guest));
        world.call(Ask::Request(Work::Disk).of(name)).await.expect("all is well");
        let checkpoint = world.call(Ask::Checkpoint.of(name)).await.expect("all is well");
        let restore = Ask::Restore(checkpoint.checkpoint.expect("it has made one"));
        world.guests()[0].cache(Work::Volume, 1, FOR_EVER);
        let _slow = world.break_bucket(bucket(None, Symptom::SlowLogListings(1900)));
        for _ in 0..3 {
            let Err(refusal) = world.call(restore.clone().of(name)).await else { return };
            assert!(format!("{refusal:?}").contains("its guest is busy"), "{refusal:?}");
        }
        panic!("three calls were not enough");
    });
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
            assert_eq!(code(&refused), Some(Code::Overloaded), "{ask:?}");

            world.memory.lock().remove(&taker.address());
            world.pass_ms(2000).await;
            world.call(ask.clone().of(name)).await.expect("its guest syncs now");
            assert_eq!(world.oracle().counted("resumes"), 1, "{ask:?}");
        });
    }
}

#[test]
fn a_reboot_waits_only_briefly_for_an_unsynced_guest_that_does_not_come_back() {
    scenario_times(4, hosts(1), async |world| {
        let _hung = world.trouble(Trouble::Guest);
        let (name, taker) = &saved_without_a_sync(world).await;
        *world.next_start_lingers.lock() = Some(Work::Read);
        *world.start_lingers_for.lock() = seconds(100);
        world.memory.lock().remove(&taker.address());
        world.pass_ms(1500).await;
        let asked = world.now();
        world.call(Ask::Reboot.of(name)).await.expect("a hung guest is not waited for");
        assert!((seconds(3)..seconds(7)).contains(&(world.now() - asked)));
    });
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

/// The call comes to a machine that is asleep, or to one whose guest is already being resumed.
#[test]
fn a_restore_or_a_delete_resumes_a_guest_that_owes_its_volume_a_sync_but_does_not_wait_for_long() {
    let cases = [(false, 1), (false, 100), (true, 2), (true, 100)];
    for (is_delete, (is_waking, start_s)) in
        [true, false].into_iter().flat_map(|it| cases.map(|case| (it, case)))
    {
        scenario_times(2, hosts(1), async |world| {
            let (name, _hung) = (&create_with_volume(world).await, world.trouble(Trouble::Guest));
            count(world, name).await.expect("all is well");
            let checkpoint = world.call(Ask::Checkpoint.of(name)).await.expect("all is well");
            let id = checkpoint.checkpoint.expect("it has made one");
            world.guests()[0].cache(Work::Volume, 1, FOR_EVER);
            assert!(world.terminate(&owner_and_others(world, name).0).await);
            *world.next_start_lingers.lock() = Some(Work::Read);
            *world.start_lingers_for.lock() = seconds(start_s);
            let syncs = world.oracle().counted("syncs");
            let taker = world.add_host();
            let is_ready = || match is_waking {
                true => world.next_start_lingers.lock().is_none(),
                false => taker.node().is_some(),
            };
            assert!(world.until(seconds(60), is_ready).await);

            let (ask, asked) =
                (if is_delete { Ask::Delete } else { Ask::Restore(id) }, world.now());
            world.call(ask.clone().of(name)).await.expect("no guest can refuse that");
            let (waited, case) = (world.now() - asked, (ask, is_waking, start_s));
            assert!(waited < seconds(7), "{case:?} took {waited:?}");
            assert_eq!(world.oracle().counted("resumes"), 1, "{case:?}");
            let syncs = world.oracle().counted("syncs") - syncs;
            assert_eq!(syncs, u64::from(start_s < 100), "{case:?}");
        });
    }
}

#[test]
fn a_reboot_is_refused_while_the_guest_gets_next_to_no_core_but_not_for_ever() {
    // Each case has the guest's share of a core, its sync's time, and the longest wait in seconds.
    // A hung guest is rebooted 5 s after it has had a core for 1 s. A host's clock may be 2% slow.
    let cases =
        [(50, seconds(20), 23), (2, FOR_EVER, 7), (20, FOR_EVER, 29), (1000, FOR_EVER, 1035)];
    for (parts, time, longest_s) in cases {
        scenario_times(2, hosts(2), async |world| {
            let name = &populate(world, "m", 1, 0).await[0];
            let (guest, _slow) = (world.guests().remove(0), world.trouble(Trouble::Guest));
            guest.starve(parts);
            guest.cache(Work::Disk, 1, time);
            let (asked, mut has_rebooted) = (world.now(), false);
            while !has_rebooted {
                let outcome = world.call(Ask::Reboot.of(name)).await;
                has_rebooted = outcome.is_ok();
                assert!(has_rebooted || code(&outcome) == Some(Code::Unavailable), "{outcome:?}");
                assert!(world.now() - asked < seconds(longest_s), "with 1/{parts} of a core");
            }
            assert_eq!(guest.syncs_done(), u64::from(time != FOR_EVER));
            assert_eq!(epoch(world, name), Epoch(2));
        });
    }
}

/// The first sync ends while nobody waits for it, and the guest then runs for over a second.
#[test]
fn a_refused_reboot_does_not_use_up_the_wait_of_the_next() {
    scenario_times(2, hosts(2), async |world| {
        let name = &populate(world, "m", 1, 0).await[0];
        let (guest, _slow) = (world.guests().remove(0), world.trouble(Trouble::Guest));
        guest.starve(20);
        for _ in 0..2 {
            guest.cache(Work::Disk, 1, seconds(12));
            assert_eq!(code(&world.call(Ask::Reboot.of(name)).await), Some(Code::Unavailable));
            world.pass_ms(30_000).await;
        }
        assert_eq!(guest.syncs_done(), 2);
    });
}

#[test]
fn a_guest_that_is_starved_for_over_a_minute_keeps_its_files() {
    scenario_times(1, hosts(2), async |world| {
        let name = &populate(world, "m", 1, 0).await[0];
        let (guest, _slow) = (world.guests().remove(0), world.trouble(Trouble::Guest));
        guest.starve(1000);
        guest.cache(Work::Disk, 1, seconds(100));
        while world.call(Ask::Reboot.of(name)).await.is_err() {}
        assert_eq!(guest.syncs_done(), 1, "its disks lack some of its files");
    });
}
