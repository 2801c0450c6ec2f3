//! Guests whose flushes save their memory: what a crash leaves of them, and what the root disk is
//! promised when their memory cannot be kept up with.

use std::time::Duration;

use roost_sim::{Ask, BucketFault, Call, Fault, Setup, Symptom, Trouble, Work, World, name};
use roost_types::{Code, LogName, Name, PAGES_PER_MIB, Settings};

use crate::script::*;

fn fleet() -> Setup {
    Setup { flushes_memory: true, ..hosts(3) }
}

/// Has a machine do `work` every second. No request may be refused, nor wait for long.
async fn keep_at(world: &World, name: &Name, work: Work, length_s: u64) {
    for _ in 0..length_s {
        let began = world.now();
        world.call(Ask::Request(work).of(name)).await.expect("all is well");
        assert!(world.now() - began < seconds(1));
        world.executor.sleep(seconds(1)).await;
    }
}

/// Kills a machine's host, and says whether its memory is then resumed. The oracle checks that it
/// is whole, and of the same moment as the disks.
pub async fn outlives_its_host(world: &World, name: &Name) -> bool {
    let boots = world.oracle().counted("boots");
    world.kill(&owner_and_others(world, name).0);
    while world.call(Ask::Request(Work::ReadAll).of(name)).await.is_err() {
        world.executor.sleep(seconds(1)).await;
    }
    world.oracle().counted("boots") == boots
}

#[test]
fn a_machine_is_resumed_after_a_crash_whenever_that_comes_and_whatever_it_wrote() {
    for work in [Work::Disk, Work::Count] {
        scenario(fleet(), async |world| {
            let name = &populate(world, "m", 1, 0).await[0];
            keep_at(world, name, work, 40).await;
            let (mut captures, mut captured_at) = (0, world.now());
            for _ in 0..world.chance.within(60..150) {
                keep_at(world, name, work, 1).await;
                let now = world.oracle().counted("captures");
                if std::mem::replace(&mut captures, now) != now {
                    captured_at = world.now();
                }
                assert!(world.now() - captured_at < seconds(40));
            }
            assert!(outlives_its_host(world, name).await);
            world.settle(true).await;
        });
    }
}

#[test]
fn staging_leaves_the_saved_memory_whole() {
    scenario(fleet(), async |world| {
        let name = &populate(world, "m", 1, 0).await[0];
        keep_at(world, name, Work::Count, 40).await;
        let staged = world.oracle().counted("steps of staging");
        world.guests()[0].fall_behind(u64::MAX);
        // The last capture was some 20 s ago, and must still be young enough to be resumed.
        keep_at(world, name, Work::Count, 28).await;
        assert!(world.oracle().counted("steps of staging") > staged);
        assert!(outlives_its_host(world, name).await);
        world.settle(true).await;
    });
}

#[test]
fn the_root_disk_goes_alone_for_as_long_as_the_memory_cannot_be_saved() {
    for calms_down in [false, true] {
        scenario(fleet(), async |world| {
            let name = &populate(world, "m", 1, 0).await[0];
            world.guests()[0].fall_behind(u64::MAX);
            keep_at(world, name, Work::Disk, 150).await;
            if calms_down {
                world.guests()[0].fall_behind(0);
                keep_at(world, name, Work::Disk, 100).await;
            }
            assert_eq!(outlives_its_host(world, name).await, calms_down);
            world.settle(true).await;
        });
    }
}

#[test]
fn memory_that_changes_faster_than_it_is_staged_is_still_captured_every_minute() {
    scenario(fleet(), async |world| {
        let name = &populate(world, "m", 1, 0).await[0];
        world.call(Ask::Checkpoint.of(name)).await.expect("all is well");
        world.guests()[0].churn(100 * PAGES_PER_MIB as usize);
        for _ in 0..4 {
            let captures = world.oracle().counted("captures");
            keep_at(world, name, Work::Count, 45).await;
            assert!(world.oracle().counted("captures") > captures);
        }
        assert!(outlives_its_host(world, name).await);
        world.settle(true).await;
    });
}

#[test]
fn memory_that_cannot_be_saved_again_is_not_resumed_after_a_minute_or_an_acknowledged_flush() {
    for is_flushed in [false, true] {
        scenario(fleet(), async |world| {
            let name = &populate(world, "m", 1, 0).await[0];
            world.call(Ask::Checkpoint.of(name)).await.expect("all is well");
            world.guests()[0].fall_behind(u64::MAX);
            keep_at(world, name, Work::Count, if is_flushed { 1 } else { 58 }).await;
            if is_flushed {
                world.call(Ask::Flush.of(name)).await.expect("the root disk needs no pause");
            }
            assert!(!outlives_its_host(world, name).await);
            world.settle(true).await;
        });
    }
}

#[test]
fn old_memory_is_not_resumed_after_a_crash_that_ends_a_time_without_commits() {
    // A machine that sleeps and wakes meanwhile has no capture committed either.
    for idle_timeout_ms in [0, 500] {
        scenario(fleet(), async |world| {
            let name = &populate(world, "m", 1, idle_timeout_ms).await[0];
            world.call(Ask::Checkpoint.of(name)).await.expect("all is well");
            let (owner, _) = owner_and_others(world, name);
            let refused = bucket(Some(&owner), Symptom::Refused);
            let _refused = world.break_bucket(BucketFault { spares_leases: true, ..refused });
            keep_at(world, name, Work::Count, 45).await;
            world.pass_ms(25_000).await;
            let has_answered = count(world, name).await.is_ok();
            let is_resumed = outlives_its_host(world, name).await;
            assert!(!(has_answered && is_resumed), "memory of over a minute ago was resumed");
        });
    }
}

#[test]
fn a_machine_whose_memory_is_overdue_answers_again_once_commits_land() {
    for idle_timeout_ms in [0, 500] {
        scenario(fleet(), async |world| {
            let name = &populate(world, "m", 1, idle_timeout_ms).await[0];
            world.call(Ask::Checkpoint.of(name)).await.expect("all is well");
            let refused = BucketFault { spares_leases: true, ..bucket(None, Symptom::Refused) };
            let refused = world.break_bucket(refused);
            keep_at(world, name, Work::Count, 5).await;
            world.pass_ms(120_000).await;
            assert!(count(world, name).await.is_err());
            drop(refused);
            count(world, name).await.expect("it waits only for a commit");
            keep_at(world, name, Work::Count, 70).await;
        });
    }
}

/// Has a machine run for 25 s after a checkpoint, and then 45 s more in an outage that its host rides
/// out. Also gives a time at or before which its saved memory cannot have been captured.
fn after_a_long_outage(then: impl AsyncFn(&World, &Name, Fault, Duration)) {
    scenario_times(2, Setup { ride_out: seconds(55), hosts: 6, ..fleet() }, async |world| {
        let name = &populate(world, "m", 1, 0).await[0];
        world.pass_ms(60_000).await;
        world.call(Ask::Checkpoint.of(name)).await.expect("all is well");
        let memory = || {
            let oracle = world.oracle();
            let machine = oracle.tail(&LogName::machine(name)).and_then(|it| it.machine());
            machine.expect("it lives").saved.memory.clone()
        };
        let mut saved_at = world.now();
        for _ in 0..25 {
            let (before, began) = (memory(), world.now());
            keep_at(world, name, Work::Count, 1).await;
            saved_at = if memory() == before { saved_at } else { began - seconds(1) };
        }
        let outage = world.break_bucket(bucket(None, Symptom::Refused));
        keep_at(world, name, Work::Count, 44).await;
        then(world, name, outage, saved_at).await;
    });
}

#[test]
fn memory_that_grows_old_in_an_outage_does_not_cut_the_ride_out_short() {
    after_a_long_outage(async |world, name, outage, _| {
        drop(outage);
        for _ in 0..30 {
            count(world, name).await.expect("it waits for a commit at most");
            world.pass_ms(500).await;
        }
    });
}

#[test]
fn old_memory_is_not_resumed_after_a_crash_that_ends_a_long_ride_out() {
    after_a_long_outage(async |world, name, outage, saved_at| {
        assert!(world.now() - saved_at < seconds(59), "memory of over a minute ago is resumed");
        drop(outage);
        assert!(outlives_its_host(world, name).await);
    });
}

#[test]
fn a_machine_stops_answering_before_a_capture_that_waits_for_the_bucket_is_a_minute_old() {
    scenario(fleet(), async |world| {
        let name = &populate(world, "m", 1, 0).await[0];
        // Its root disk is saved, and it has no memory to resume.
        world.guests()[0].keep_busy(seconds(5));
        world.pass_ms(10).await;
        world.call(Ask::Flush.of(name)).await.expect("the root disk needs no pause");
        world.guests()[0].churn(1);
        let refused = world.break_bucket(bucket(None, Symptom::NoLogWrites));
        let before = world.oracle().counted("captures");
        assert!(world.until(seconds(60), || world.oracle().counted("captures") > before).await);
        keep_at(world, name, Work::Count, 45).await;
        world.pass_ms(15_000).await;
        assert!(count(world, name).await.is_err(), "a crash could resume memory of a minute ago");
        drop(refused);
        count(world, name).await.expect("it waits only for a commit");
    });
}

#[test]
fn a_machine_whose_volume_is_busy_is_not_paused_until_that_is_quiet() {
    scenario(fleet(), async |world| {
        let name = &create_with_volume(world).await;
        keep_at(world, name, Work::Volume, 70).await;
        assert_eq!(world.oracle().counted("captures"), 0);
        keep_at(world, name, Work::Disk, 15).await;
        assert!(outlives_its_host(world, name).await);
        keep_at(world, name, Work::Volume, 1).await;
        assert!(!outlives_its_host(world, name).await);
        world.settle(true).await;
    });
}

#[test]
fn a_flush_that_is_asked_for_succeeds_without_the_memory_of_a_busy_guest() {
    scenario(fleet(), async |world| {
        let name = &populate(world, "m", 1, 0).await[0];
        world.guests()[0].keep_busy(seconds(20));
        world.pass_ms(10).await;
        world.call(Ask::Flush.of(name)).await.expect("the root disk needs no pause");
        assert!(!outlives_its_host(world, name).await);
        world.settle(true).await;
    });
}

#[test]
fn a_checkpoint_whose_key_is_reused_while_its_delete_is_queued_saves_the_present() {
    scenario(hosts(1), async |world| {
        let name = &populate(world, "m", 1, 0).await[0];
        let checkpoint = Call { key: Some("latest".into()), ..Ask::Checkpoint.of(name) };
        let id = world.call(checkpoint.clone()).await.expect("all is well").checkpoint.unwrap();
        let disk = || {
            let oracle = world.oracle();
            let machine = oracle.tail(&LogName::machine(name)).and_then(|it| it.machine());
            machine.expect("it lives").checkpoints[0].snapshot.disk.clone()
        };
        let first = disk();

        let away = BucketFault { spares_leases: true, ..bucket(None, Symptom::Refused) };
        let away = world.break_bucket(away);
        world.call(Ask::DropCheckpoint(id).of(name)).await.expect_err("it is left in doubt");
        world.call(Ask::Request(Work::Disk).of(name)).await.expect("the guest runs");
        let (made, ()) = futures::join!(world.call(checkpoint), async {
            world.pass_ms(1000).await;
            drop(away);
        });
        made.expect("the bucket is back");
        assert_ne!(disk(), first);
    });
}

/// Kills the host of a machine that has been flushed unasked with files in its cache, and lets another take it.
async fn crash_after_a_periodic_flush(world: &World, name: &Name) {
    world.guests()[0].keep_caching(Work::Count, 1, Duration::from_millis(100));
    let captures = world.oracle().counted("captures");
    while world.oracle().counted("captures") == captures {
        keep_at(world, name, Work::Count, 1).await;
    }
    world.pass_ms(1000).await;
    crash(world, name).await;
}

async fn crash(world: &World, name: &Name) {
    let (owner, _) = owner_and_others(world, name);
    world.kill(&owner);
    assert!(world.until(seconds(60), || !is_on(world, name, &owner)).await);
    world.pass_ms(5000).await;
    assert_eq!(world.oracle().counted("resumes"), 0, "nobody has asked for it");
}

async fn create_idle(world: &World, has_volume: bool) -> Name {
    let (machine, volume) = (name("m"), has_volume.then(|| name("v")));
    if let Some(volume) = &volume {
        world.call(Ask::CreateVolume.of(volume)).await.expect("all is well");
    }
    let settings = Settings { volume, idle_timeout_ms: 600_000, ..Settings::default() };
    world.call(Ask::Create { settings, is_named: true }.of(&machine)).await.expect("it is free");
    count(world, &machine).await.expect("all is well");
    machine
}

/// How many guests are resumed for `ask`, and whether any syncs.
async fn resumes_and_syncs(world: &World, name: &Name, ask: &Ask) -> (u64, bool) {
    let syncs = world.oracle().counted("syncs");
    world.call(ask.clone().of(name)).await.expect("all is well");
    let oracle = world.oracle();
    (oracle.counted("resumes"), oracle.counted("syncs") > syncs)
}

#[test]
fn memory_that_a_crash_has_left_is_resumed_to_sync_before_any_save_or_its_end() {
    let fork = Ask::Fork { child: name("child"), checkpoint: None };
    for ask in [Ask::Checkpoint, fork, Ask::Flush, Ask::Suspend, Ask::Reboot, Ask::Delete] {
        scenario_times(2, fleet(), async |world| {
            let name = &create_idle(world, true).await;
            crash_after_a_periodic_flush(world, name).await;
            assert_eq!(resumes_and_syncs(world, name, &ask).await, (1, true), "{ask:?}");
        });
    }
}

#[test]
fn a_periodic_flush_of_a_guest_that_only_serves_requests_leaves_no_sync_owing() {
    scenario_times(2, fleet(), async |world| {
        let name = &create_idle(world, true).await;
        while world.oracle().counted("captures") == 0 {
            keep_at(world, name, Work::Count, 1).await;
        }
        world.pass_ms(1000).await;
        crash(world, name).await;
        assert_eq!(resumes_and_syncs(world, name, &Ask::Request(Work::Read)).await, (1, false));
    });
}

#[test]
fn a_sleeper_runs_on_after_a_save_only_if_a_request_came_during_the_sync_of_its_last() {
    for (save, is_used) in
        [Ask::Checkpoint, Ask::Flush].iter().flat_map(|it| [(it, true), (it, false)])
    {
        scenario_times(2, fleet(), async |world| {
            let name = &create_idle(world, false).await;
            world.pass_ms(100).await;
            world.guests()[0].keep_caching(Work::Disk, 1, seconds(1));
            // The flush must not have to stage the memory.
            world.guests()[0].churn(1);
            let (saved, ()) = futures::join!(world.call(save.clone().of(name)), async {
                world.pass_ms(500).await;
                if is_used {
                    count(world, name).await.expect("a sync holds no request up");
                }
            });
            saved.expect("all is well");
            crash(world, name).await;
            let outcome = resumes_and_syncs(world, name, &Ask::Checkpoint).await;
            assert_eq!((outcome, world.guests().len()), ((1, true), is_used.into()), "{save:?}");
        });
    }
}

#[test]
fn a_fork_is_not_woken_to_be_forked_though_a_request_came_during_its_parents_sync() {
    scenario_times(2, fleet(), async |world| {
        let (parent, template) = (&create_idle(world, false).await, name("template"));
        world.pass_ms(100).await;
        world.guests()[0].cache(Work::Disk, 1, seconds(1));
        world.guests()[0].churn(1);
        let fork = |child| Ask::Fork { child, checkpoint: None };
        let (forked, ()) = futures::join!(world.call(fork(template.clone()).of(parent)), async {
            world.pass_ms(500).await;
            count(world, parent).await.expect("a sync holds no request up");
        });
        forked.expect("all is well");
        for ask in [fork(name("copy")), Ask::Checkpoint, Ask::Suspend] {
            assert_eq!(resumes_and_syncs(world, &template, &ask).await, (0, false), "{ask:?}");
        }
    });
}

#[test]
fn no_guest_is_started_to_sync_memory_that_its_volume_has_left_behind() {
    for ask in [Ask::Checkpoint, Ask::Reboot, Ask::Delete] {
        scenario_times(2, fleet(), async |world| {
            let name = &create_idle(world, true).await;
            assert!(world.until(seconds(50), || world.oracle().counted("captures") > 0).await);
            world.pass_ms(1000).await;
            keep_at(world, name, Work::Volume, 1).await;
            crash(world, name).await;
            assert_eq!(resumes_and_syncs(world, name, &ask).await, (0, false), "{ask:?}");
            assert_eq!(world.oracle().counted("boots"), 1, "{ask:?}");
        });
    }
}

#[test]
fn memory_that_a_crash_has_left_and_that_never_comes_back_is_dropped_only_by_force() {
    for way in ["reboot", "restore", "delete"] {
        scenario_times(2, fleet(), async |world| {
            let name = &create_idle(world, true).await;
            let checkpoint = world.call(Ask::Checkpoint.of(name)).await.expect("all is well");
            crash_after_a_periodic_flush(world, name).await;
            let _hung = world.trouble(Trouble::Guest);
            *world.next_start_lingers.lock() = Some(Work::Read);
            *world.start_lingers_for.lock() = seconds(100);
            let ask = match way {
                "reboot" => Ask::Reboot,
                "restore" => Ask::Restore(checkpoint.checkpoint.expect("it has made one")),
                _ => Ask::Delete,
            };
            assert_eq!(
                code(&world.call(ask.clone().of(name)).await),
                Some(Code::Unsynced),
                "{way}"
            );
            let asked = world.now();
            world.call(ask.forced(name)).await.expect("no guest can refuse that");
            assert!(world.now() - asked < seconds(2), "{way}");
        });
    }
}
