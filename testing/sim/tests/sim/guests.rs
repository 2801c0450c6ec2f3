//! Guests that hang, cannot be captured, or cannot be flushed.

use roost_node::MachineState;
use roost_sim::{Ask, BucketFault, Call, Setup, Symptom, Trouble, Work, name};
use roost_types::{Code, Epoch, LogName, Settings};

use crate::script::*;

#[test]
fn a_hung_guest_can_be_rebooted_restored_and_deleted_while_a_suspend_waits_for_it() {
    scenario(hosts(2), async |world| {
        let name = &populate(world, "m", 1, 0).await[0];
        let made = world.call(Ask::Checkpoint.of(name)).await.expect("nothing is wrong yet");
        let id = made.checkpoint.expect("a checkpoint has an id");
        for ask in [Ask::Reboot, Ask::Restore(id), Ask::Delete] {
            world.call(Ask::Request(Work::Disk).of(name)).await.expect("it has a new guest");
            world.guests()[0].hang();
            let _hung = world.trouble(Trouble::Guest);
            world.pass_ms(10).await;
            assert_eq!(code(&world.call(Ask::Suspend.of(name)).await), Some(Code::Unavailable));
            let _ = futures::join!(world.call(Ask::Suspend.of(name)), async {
                world.pass_ms(100).await;
                let asked = world.now();
                world.call(ask.of(name)).await.expect("the guest's help is not needed");
                assert!(world.now() - asked < seconds(1));
            });
            assert!(world.guests().is_empty());
        }
        world.settle(false).await;
    });
}

#[test]
fn a_guest_survives_captures_that_fail_for_a_shortage() {
    scenario(hosts(2), async |world| {
        let name = &populate(world, "m", 1, 0).await[0];
        world.guests()[0].run_short(5);
        let suspended = world.call(Ask::Suspend.of(name)).await;
        assert_eq!(suspended.map(|reply| reply.epoch), Ok(Epoch(1)));
        world.demand_answers().await;
    });
}

#[test]
fn a_host_that_cannot_flush_stops_answering_within_a_minute() {
    scenario(hosts(2), async |world| {
        let name = &populate(world, "m", 1, 0).await[0];
        let write = async || world.call(Ask::Request(Work::Disk).of(name)).await;
        let fault = world
            .break_bucket(BucketFault { spares_leases: true, ..bucket(None, Symptom::Refused) });
        let began = world.now();
        while write().await.is_ok() {
            world.pass_ms(1000).await;
        }
        assert!(world.now() - began > seconds(50), "it answered for as long as it might");
        drop(fault);
        assert_eq!(write().await.map(|reply| reply.epoch), Ok(Epoch(1)));
    });
}

#[test]
fn a_guest_that_is_copied_slowly_is_not_taken_for_hung() {
    scenario(hosts(2), async |world| {
        let name = &populate(world, "m", 1, 1000).await[0];
        // It has written two pages at the least, which takes longer than an idle guest has to
        // pause.
        world.guests()[0].slow_captures(seconds(3));
        assert!(world.until(seconds(30), || world.guests().is_empty()).await);
        assert_eq!(count(world, name).await.map(|reply| reply.epoch), Ok(Epoch(1)));
    });
}

/// The wake must come after the volume's commit has been refused, and before the sleep that was
/// waiting for it has said so. Some of these schedules bring that about.
#[test]
fn a_wake_just_after_its_volume_was_lost_is_in_a_new_epoch() {
    scenario_times(200, Setup { bucket_ms: 2, hiccup_percent: 50, ..hosts(1) }, async |world| {
        let (machine, volume) = (name("m"), name("v"));
        world.call(Ask::CreateVolume.of(&volume)).await.expect("all is well");
        let settings = Settings { volume: Some(volume.clone()), ..Settings::default() };
        let create = Ask::Create { settings, is_named: true };
        world.call(create.of(&machine)).await.expect("all is well");
        let write = async |work| world.call(Ask::Request(work).of(&machine)).await;
        write(Work::Disk).await.expect("all is well");
        world.seize_volume(&volume).await;
        write(Work::VolumeUnsynced).await.expect("it does not wait for the bucket");
        let _lost = world.trouble(Trouble::Guest);
        let _ = futures::join!(world.call(Ask::Suspend.of(&machine)), async {
            world.executor.sleep(world.chance.millis(0..40)).await;
            world.call(Ask::Wake.of(&machine)).await
        });
        world.pass_ms(1000).await;
        assert_eq!(write(Work::Volume).await.map(|reply| reply.epoch), Ok(Epoch(2)));
    });
}

#[test]
fn memory_is_not_resumed_on_a_disk_that_a_failed_start_has_written_to() {
    scenario(hosts(1), async |world| {
        let name = &populate(world, "m", 1, 0).await[0];
        world.call(Ask::Suspend.of(name)).await.expect("all is well");
        *world.next_start_fails.lock() = true;
        assert_eq!(count(world, name).await.map(|reply| reply.epoch), Ok(Epoch(2)));
    });
}

/// In some of these the guest is up while its disk is still being fetched.
#[test]
fn a_guest_that_has_started_is_kept_however_long_its_disks_take() {
    scenario_times(40, hosts(1), async |world| {
        let (name, host) = (&populate(world, "m", 1, 0).await[0], world.hosts().remove(0));
        for ask in [Ask::Request(Work::Bulk), Ask::Flush, Ask::Request(Work::Disk), Ask::Suspend] {
            world.call(ask.of(name)).await.expect("all is well");
        }
        host.medium.wipe();
        let slow = world.break_bucket(bucket(None, Symptom::Slow(500)));
        let _ = futures::join!(world.call(Ask::Wake.of(name)), async {
            assert!(world.until(seconds(5), || !world.guests().is_empty()).await);
            let _paused = world.pause(&host);
            drop(slow);
            world.pass_ms(40_000).await;
        });
        world.pass_ms(3000).await;
        assert_eq!(count(world, name).await.map(|reply| reply.epoch), Ok(Epoch(1)));
    });
}

#[test]
fn a_request_whose_guest_gets_no_page_is_refused_within_ten_seconds() {
    scenario_times(40, hosts(2), async |world| {
        let name = &populate(world, "m", 1, 0).await[0];
        let (owner, _) = owner_and_others(world, name);
        for entry in world.hosts() {
            for ask in [Ask::Request(Work::Disk), Ask::Suspend, Ask::Wake] {
                world.call(ask.of(name)).await.expect("all is well");
            }
            owner.medium.wipe();
            let held = bucket(Some(&owner), Symptom::Swallowed);
            let held = world.break_bucket(BucketFault { spares_leases: true, ..held });
            let asked = world.now();
            let outcome = world.call_at(&entry, Ask::Request(Work::ReadAll).of(name)).await;
            assert_eq!(code(&outcome), Some(Code::Interrupted));
            assert!((seconds(8)..seconds(10)).contains(&(world.now() - asked)));
            drop(held);
            world.pass_ms(20_000).await;
        }
    });
}

#[test]
fn idle_guests_are_left_running_while_the_bucket_is_behind_with_sleeps() {
    scenario(Setup { cache_pages: 1 << 17, ..hosts(1) }, async |world| {
        let names = populate(world, "m", 80, 500).await;
        world.pass_ms(3000).await;
        let fault = world
            .break_bucket(BucketFault { spares_leases: true, ..bucket(None, Symptom::Refused) });
        for name in &names {
            // Small sleeps would be deferred. With these, the host is full as soon as it notices.
            let write = world.call(Ask::Request(Work::Bulk).of(name));
            write.await.expect("a warm wake needs no bucket");
            world.pass_ms(100).await;
        }
        world.pass_ms(2000).await;
        assert!(world.guests().len() >= 54, "only {} are running", world.guests().len());
        drop(fault);
        assert!(world.until(seconds(20), || world.guests().is_empty()).await);
        world.settle(false).await;
    });
}

#[test]
fn a_request_whose_volume_cannot_be_committed_is_refused_within_ten_seconds() {
    scenario(hosts(2), async |world| {
        let machine = create_with_volume(world).await;
        let write = async || world.call(Ask::Request(Work::Volume).of(&machine)).await;
        write().await.expect("all is well");
        let held = BucketFault { spares_leases: true, ..bucket(None, Symptom::Swallowed) };
        let (held, asked) = (world.break_bucket(held), world.now());
        assert_eq!(code(&write().await), Some(Code::Interrupted));
        assert!((seconds(8)..seconds(10)).contains(&(world.now() - asked)));
        drop(held);
        assert_eq!(write().await.map(|reply| reply.epoch), Ok(Epoch(1)));
    });
}

#[test]
fn a_running_machine_whose_owner_cannot_be_asked_is_not_said_to_be_asleep() {
    scenario(hosts(2), async |world| {
        let name = &populate(world, "m", 1, 0).await[0];
        world.call(Ask::Suspend.of(name)).await.expect("all is well");
        world.pass_ms(10_000).await;
        let (owner, others) = owner_and_others(world, name);
        let _split = split(world, std::slice::from_ref(&owner), &others);
        count_at(world, &owner, name).await.expect("its lease is live");
        for _ in 0..10 {
            let (node, name) = (others[0].node().expect("it is up"), name.clone());
            let status = others[0].process.run(async move { node.machine((&name).into()).await });
            let state = status.await.expect("it is up").expect("the bucket is there").state;
            assert_eq!(state, MachineState::Unknown);
            world.pass_ms(1000).await;
        }
        let listed = world.list_at(&others[0]).expect("it is up");
        assert_eq!(listed[0].state, MachineState::Unknown);
    });
}

#[test]
fn a_running_machine_is_not_said_to_be_asleep_while_its_new_host_claims_its_volume() {
    scenario(Setup { bucket_ms: 50, ..hosts(2) }, async |world| {
        let (name, volume) = (&name("m"), name("v"));
        world.call(Ask::CreateVolume.of(&volume)).await.expect("all is well");
        // Only a machine that never sleeps by itself is started again after a move.
        let settings = Settings { volume: Some(volume), idle_timeout_ms: 0, ..Settings::default() };
        world.call(Ask::Create { settings, is_named: true }.of(name)).await.expect("it is free");
        count(world, name).await.expect("all is well");
        let (owner, others) = owner_and_others(world, name);
        let heir = &others[0];
        world.drain(&owner, true).await;
        assert!(world.until(seconds(10), || is_on(world, name, heir)).await);
        for _ in 0..100 {
            let listed = world.list_at(heir).expect("it is up").remove(0);
            let is_here = listed.host.as_ref() == Some(&heir.name);
            assert!(!is_here || listed.state == MachineState::Running, "{listed:?}");
            world.pass_ms(10).await;
        }
    });
}

#[test]
fn a_flood_of_checkpoints_is_captured_a_few_times_and_a_delete_goes_first() {
    scenario(Setup { bucket_ms: 100, ..hosts(1) }, async |world| {
        let name = &populate(world, "m", 1, 0).await[0];
        let checkpoints = (0..200).map(|_| world.call(Ask::Checkpoint.of(name)));
        futures::join!(futures::future::join_all(checkpoints), async {
            world.pass_ms(2000).await;
            let captures = world.oracle().counted("captures");
            let asked = world.now();
            world.call(Ask::Delete.of(name)).await.expect("it goes first");
            assert!(world.now() - asked < seconds(2));
            assert!(captures < 10, "{captures} captures");
        });
        world.settle(false).await;
    });
}

#[test]
fn captures_wait_while_too_many_bytes_are_queued_for_the_bucket() {
    scenario_times(1, hosts(1), async |world| {
        let name = &populate(world, "m", 1, 0).await[0];
        let held = BucketFault { spares_leases: true, ..bucket(None, Symptom::Refused) };
        let held = world.break_bucket(held);
        let round = async |number: u64| {
            world.pass_ms(200 * number).await;
            world.call(Ask::Request(Work::Bulk).of(name)).await.expect("it needs no bucket");
            world.call(Ask::Checkpoint.of(name)).await
        };
        let outcomes = futures::future::join_all((0..30).map(round)).await;
        // Each capture holds over 4 MiB, and a machine may queue 64.
        let captures = world.oracle().counted("captures");
        assert!(captures <= 16, "{captures} captures");
        assert_eq!(code(&outcomes[29]), Some(Code::Unavailable));
        drop(held);
        world.call(Ask::Checkpoint.of(name)).await.expect("there is room again");
    });
}

#[test]
fn a_host_that_is_leaving_waits_for_as_long_as_a_guest_is_busy() {
    scenario(hosts(2), async |world| {
        let names = populate(world, "m", 12, 0).await;
        let (owner, _) = owner_and_others(world, &names[0]);
        let _busy = world.trouble(Trouble::Guest);
        // The guests finish at different times, all long after any limit on leaving.
        (world.guests().iter().zip(0..)).for_each(|(it, n)| it.keep_busy(seconds(200 + 30 * n)));
        world.pass_ms(10).await;
        let owned = owned_by(world, &names, &owner);
        let (has_left, ()) = futures::join!(world.terminate(&owner), async {
            let has_moved = || owned.iter().any(|name| !is_on(world, name, &owner));
            assert!(world.until(seconds(600), has_moved).await);
            assert!(world.now() > seconds(190), "its host's clock runs no faster than this");
        });
        assert!(has_left);
        world.pass_ms(400_000).await;
        world.demand_answers().await;
        assert_eq!(world.oracle().counted("boots"), 12);
    });
}

/// H1059.
#[test]
fn a_drain_waits_for_a_process_that_cannot_be_paused_and_moves_it_with_its_memory_once_it_can() {
    scenario_times(1, hosts(2), async |world| {
        let mut names = populate(world, "hung", 1, 0).await;
        let guest = world.guests().remove(0);
        names.extend(populate(world, "m", 5, 0).await);
        let (name, (owner, _)) = (&names[0], owner_and_others(world, &names[0]));
        let hung = world.trouble(Trouble::Guest);
        guest.keep_busy(seconds(630));
        world.drain(&owner, true).await;
        world.pass_ms(600_000).await;
        assert_eq!(Vec::from_iter(names.iter().filter(|it| is_on(world, it, &owner))), [name]);
        assert!(world.until(seconds(60), || !is_on(world, name, &owner)).await);
        drop(hung);
        count(world, name).await.expect("it has moved");
        assert_eq!(world.oracle().counted("boots"), 6);
    });
}

#[test]
fn a_host_that_waits_for_a_hung_guest_has_saved_its_disk_and_leaves_once_it_is_rebooted_or_deleted()
{
    for ask in [Ask::Reboot, Ask::Delete] {
        scenario(hosts(2), async |world| {
            let name = &populate(world, "m", 1, 0).await[0];
            let (owner, _) = owner_and_others(world, name);
            let disk = || {
                let oracle = world.oracle();
                Some(oracle.tail(&LogName::machine(name))?.machine()?.saved.disk.clone())
            };
            let (guest, blank, _hung) =
                (world.guests().remove(0), disk(), world.trouble(Trouble::Guest));
            guest.hang();
            world.pass_ms(10).await;
            let (has_left, asked) = futures::join!(world.terminate(&owner), async {
                assert!(world.until(seconds(5), || disk() != blank).await, "nothing was flushed");
                world.pass_ms(200_000).await;
                assert!(guest.is_alive());
                world.call(ask.clone().of(name)).await.expect("the guest's help is not needed");
                world.now()
            });
            assert!(has_left && world.now() - asked < seconds(5));
        });
    }
}

#[test]
fn a_conditional_call_that_cuts_a_start_short_is_not_refused_for_that() {
    scenario(hosts(2), async |world| {
        let name = &populate(world, "m", 1, 0).await[0];
        let made = world.call(Ask::Checkpoint.of(name)).await.expect("all is well");
        let id = made.checkpoint.expect("a checkpoint has an id");
        for ask in [Ask::Reboot, Ask::Restore(id), Ask::Delete] {
            count(world, name).await.expect("all is well");
            world.call(Ask::Suspend.of(name)).await.expect("all is well");
            *world.next_start_lingers.lock() = Some(Work::Disk);
            let _ = futures::join!(world.call(Ask::Wake.of(name)), async {
                world.pass_ms(1000).await;
                let call = Call { if_epoch: Some(epoch(world, name)), ..ask.of(name) };
                world.call(call).await.expect("it names the present epoch");
            });
        }
    });
}

#[test]
fn a_guest_whose_start_was_cut_short_cannot_write_to_the_volume_of_the_next() {
    scenario(hosts(1), async |world| {
        let name = &create_with_volume(world).await;
        *world.next_start_lingers.lock() = Some(Work::Read);
        let _ = futures::join!(world.call(Ask::Wake.of(name)), async {
            world.pass_ms(1000).await;
            world.call(Ask::Reboot.of(name)).await.expect("the guest's help is not needed");
            count(world, name).await.expect("it has a new guest");
        });
        world.pass_ms(1000).await;
        // The oracle checks that the guest wakes with the volume that it slept with.
        world.call(Ask::Suspend.of(name)).await.expect("all is well");
        count(world, name).await.expect("all is well");
    });
}

#[test]
fn a_restore_whose_checkpoint_is_being_dropped_does_not_cut_a_start_short() {
    scenario(hosts(1), async |world| {
        let name = &populate(world, "m", 1, 0).await[0];
        let made = world.call(Ask::Checkpoint.of(name)).await.expect("all is well");
        let id = made.checkpoint.expect("a checkpoint has an id");
        let held = BucketFault { spares_leases: true, ..bucket(None, Symptom::Refused) };
        let held = world.break_bucket(held);
        *world.next_start_lingers.lock() = Some(Work::Count);
        let call_after = async |ms, ask: Ask| {
            world.pass_ms(ms).await;
            world.call(ask.of(name)).await
        };
        let (_, _, served, restored, ()) = futures::join!(
            call_after(0, Ask::Suspend),
            call_after(100, Ask::DropCheckpoint(id.clone())),
            call_after(200, Ask::Request(Work::Count)),
            call_after(400, Ask::Restore(id.clone())),
            async {
                world.pass_ms(600).await;
                drop(held);
            }
        );
        assert_eq!(code(&restored), Some(Code::NotFound));
        assert_eq!(served.map(|reply| reply.epoch), Ok(Epoch(1)));
        assert_eq!(world.oracle().counted("resumes"), 1);
    });
}

#[test]
fn a_host_that_is_told_to_stop_waiting_saves_the_disk_of_a_guest_that_never_pauses_and_says_so() {
    scenario(hosts(2), async |world| {
        let name = &populate(world, "m", 1, 0).await[0];
        let (owner, _) = owner_and_others(world, name);
        let (guest, began) = (world.guests().remove(0), world.now());
        guest.hang();
        world.pass_ms(10).await;
        let node = owner.node().expect("it is up");
        let leaving = owner.process.run(async move { node.shut_down().await });
        let (outcome, ()) = futures::join!(leaving, async {
            let node = owner.node().expect("it is up");
            // This one comes too early to count.
            node.stop_waiting_for_guests();
            world.pass_ms(200_000).await;
            assert!(guest.is_alive());
            // The operator accepts the loss of its memory, but not of its disk.
            guest.excuse_its_end();
            node.stop_waiting_for_guests();
        });
        let complaint = outcome.expect("it is up").expect_err("memory was lost").to_string();
        assert!(complaint.contains("their disks are saved"), "{complaint}");
        assert!(world.now() - began < seconds(205));
        world.kill(&owner);
        assert!(count(world, name).await.expect("the other host has it").epoch > Epoch(1));
    });
}

#[test]
fn a_busy_guest_is_left_running_by_every_save_and_sleeps_when_it_is_done() {
    scenario(hosts(2), async |world| {
        let name = &populate(world, "m", 1, 500).await[0];
        let (owner, _) = owner_and_others(world, name);
        let (guest, _busy) = (world.guests().remove(0), world.trouble(Trouble::Guest));
        guest.keep_busy(seconds(70));
        world.pass_ms(10).await;
        let fork = Ask::Fork { child: roost_sim::name("child"), checkpoint: None };
        for ask in [Ask::Suspend, Ask::Checkpoint, fork] {
            assert_eq!(code(&world.call(ask.of(name)).await), Some(Code::Unavailable));
        }
        world.drain(&owner, true).await;
        world.pass_ms(30_000).await;
        assert!(guest.is_alive() && epoch(world, name) == Epoch(1));
        assert!(world.until(seconds(30), || !is_on(world, name, &owner)).await);
        count(world, name).await.expect("it has moved with all that it had");
    });
}

#[test]
fn a_restore_that_has_begun_lets_its_guest_acknowledge_nothing_more() {
    scenario(hosts(1), async |world| {
        let name = &populate(world, "m", 1, 0).await[0];
        let made = world.call(Ask::Checkpoint.of(name)).await.expect("all is well");
        let id = made.checkpoint.expect("a checkpoint has an id");
        world.call(Ask::Request(Work::Disk).of(name)).await.expect("all is well");
        let held = bucket(None, Symptom::NoLogWrites);
        let (held, _busy) = (world.break_bucket(held), world.trouble(Trouble::Guest));
        let call_after = async |ms, ask: Ask| {
            world.pass_ms(ms).await;
            world.call(ask.of(name)).await
        };
        // The flush is held up, and the restore cuts the checkpoint's wait for the guest short.
        let (_, (), _, restored) = futures::join!(
            call_after(0, Ask::Flush),
            async {
                world.pass_ms(100).await;
                world.guests()[0].keep_busy(seconds(2));
            },
            call_after(200, Ask::Checkpoint),
            call_after(400, Ask::Restore(id.clone())),
        );
        assert_eq!(code(&restored), Some(Code::Interrupted));
        assert!(count(world, name).await.is_err(), "the restore would undo this answer");
        drop(held);
        assert_eq!(count(world, name).await.map(|reply| reply.epoch), Ok(Epoch(2)));
    });
}

#[test]
fn a_host_that_is_leaving_waits_for_as_long_as_the_bucket_is_away() {
    scenario(hosts(2), async |world| {
        let name = &populate(world, "m", 1, 0).await[0];
        let (owner, _) = owner_and_others(world, name);
        let before = count(world, name).await.expect("it answers");
        let outage = world.break_bucket(bucket(None, Symptom::Refused));
        let (has_left, ()) = futures::join!(world.terminate(&owner), async {
            world.pass_ms(300_000).await;
            drop(outage);
        });
        assert!(has_left);
        world.pass_ms(10_000).await;
        let after = count(world, name).await.expect("the other host has it");
        assert!(after.epoch > before.epoch);
    });
}

/// The host used to exit, so the delete never landed and the machine lived on with older memory.
#[test]
fn a_host_that_is_leaving_waits_for_a_delete_that_has_killed_a_guest() {
    scenario(hosts(2), async |world| {
        let name = &populate(world, "m", 1, 0).await[0];
        let (owner, _) = owner_and_others(world, name);
        count(world, name).await.expect("it answers");
        let outage = world.break_bucket(bucket(None, Symptom::Refused));
        let leave = async {
            world.pass_ms(500).await;
            assert!(world.guests().is_empty());
            world.terminate(&owner).await
        };
        let delete = world.call_at(&owner, Ask::Delete.of(name));
        let (_, has_left, ()) = futures::join!(delete, leave, async {
            world.pass_ms(120_000).await;
            drop(outage);
        });
        assert!(has_left);
        world.pass_ms(10_000).await;
        assert_eq!(code(&count(world, name).await), Some(Code::NotFound));
    });
}

#[test]
fn a_host_that_stops_waiting_for_a_guest_still_waits_for_a_slow_bucket() {
    scenario(hosts(1), async |world| {
        populate(world, "m", 1, 0).await;
        let (owner, guest) = (world.hosts().remove(0), world.guests().remove(0));
        guest.hang();
        world.pass_ms(10).await;
        let node = owner.node().expect("it is up");
        let leaving = owner.process.run(async move { node.shut_down().await });
        let (outcome, ()) = futures::join!(leaving, async {
            world.pass_ms(60_000).await;
            guest.excuse_its_end();
            let held = BucketFault { spares_leases: true, ..bucket(None, Symptom::Refused) };
            let _held = world.break_bucket(held);
            owner.node().expect("it is up").stop_waiting_for_guests();
            world.pass_ms(20_000).await;
        });
        let complaint = outcome.expect("it is up").expect_err("memory was lost").to_string();
        assert!(complaint.contains("their disks are saved"), "{complaint}");
    });
}

#[test]
fn a_guest_boots_though_it_first_writes_more_than_its_host_would_hold_unflushed() {
    scenario_times(2, hosts(2), async |world| {
        let (name, settings) = (name("m"), Settings { disk_mib: 1024, ..Settings::default() });
        world.call(Ask::Create { settings, is_named: true }.of(&name)).await.expect("it is free");
        *world.next_start_zeroes.lock() = 300 * roost_types::PAGES_PER_MIB;
        count(world, &name).await.expect("its writes are flushed while it boots");
        world.settle(true).await;
    });
}

/// Each commit takes a second, and the guest has filled its disk again by the time that it lands.
#[test]
fn a_machines_own_flushes_overtake_neither_its_saves_nor_its_move() {
    for ask in [Some(Ask::Flush), Some(Ask::Checkpoint), Some(Ask::Suspend), None] {
        scenario_times(2, hosts(2), async |world| {
            let name = &name("m");
            let settings = Settings { disk_mib: 512, idle_timeout_ms: 0, ..Settings::default() };
            let create = Ask::Create { settings, is_named: true };
            world.call(create.of(name)).await.expect("it is free");
            count(world, name).await.expect("all is well");
            let (owner, _) = owner_and_others(world, name);
            let slow = bucket(Some(&owner), Symptom::Delayed(500, 500));
            let _slow = world.break_bucket(BucketFault { spares_leases: true, ..slow });
            world.guests()[0].flood_its_disk();
            world.pass_ms(1500).await;
            let is_done = async {
                match &ask {
                    Some(ask) => world.call(ask.clone().of(name)).await.is_ok(),
                    None => {
                        world.drain(&owner, true).await;
                        world.until(seconds(20), || !is_on(world, name, &owner)).await
                    }
                }
            };
            tokio::select! {
                biased;
                is_done = is_done => assert!(is_done, "{ask:?} failed"),
                () = world.pass_ms(8000) => panic!("{ask:?} is still waiting"),
            }
        });
    }
}
