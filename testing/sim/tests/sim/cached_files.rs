//! Files that wait in a guest's cache: no answer leaves while one that is a minute old is unsaved.

use std::sync::Arc;
use std::time::Duration;

use roost_sim::{
    Ask, FileWriter, NarrowLink, Queue, Setup, SimGuest, Symptom, Trouble, Work, World, name,
};
use roost_types::{Name, Settings};

use crate::script::*;

const FOR_EVER: Duration = seconds(1_000_000);

/// It writes as fast as its cache lets it, and that is as large as in an image from before format 6.
const FLOOD: FileWriter =
    FileWriter { count: 100, interval: Duration::from_millis(10), room: 200, lag: Duration::ZERO };

fn one_host() -> Setup {
    Setup { flushes_memory: true, bucket_ms: 20, cache_pages: 1 << 18, ..hosts(1) }
}

async fn running_machine(world: &World) -> (Name, Arc<SimGuest>) {
    let settings = Settings { disk_mib: 128, idle_timeout_ms: 0, ..Settings::default() };
    world.call(Ask::Create { settings, is_named: true }.of(&name("m"))).await.expect("it is free");
    count(world, &name("m")).await.expect("all is well");
    (name("m"), world.guests().remove(0))
}

/// Asks the machine again and again for so long, and says which requests were answered.
async fn ask_for(world: &World, name: &Name, guest: &SimGuest, length: Duration) -> Vec<bool> {
    let (began, mut answered) = (world.now(), Vec::new());
    while world.now() - began < length {
        let is_answered = count(world, name).await.is_ok();
        let age = guest.oldest_unsaved_file().filter(|_| is_answered).unwrap_or_default();
        assert!(age < seconds(60), "it answered, though a file of {age:?} is unsaved");
        answered.push(is_answered);
        world.pass_ms(200).await;
    }
    answered
}

#[test]
fn a_guest_with_minutes_of_files_in_its_cache_stops_answering_until_they_are_saved() {
    for queue in [Queue::InTurns, Queue::LargeInOrder] {
        scenario_times(1, one_host(), async |world| {
            let (name, guest) = running_machine(world).await;
            let _narrow = world.narrow_link(&world.hosts()[0], NarrowLink::new(1 << 10, queue));
            // Its cache is too much memory to capture, too.
            guest.fall_behind(u64::MAX);
            guest.write_files(FLOOD);
            let answered = ask_for(world, &name, &guest, seconds(140)).await;
            assert!(answered.contains(&false) && answered.ends_with(&[true; 20]));
            assert_eq!(guest.oldest_unsaved_file(), None);
        });
    }
}

#[test]
fn a_guest_with_a_small_cache_goes_on_answering_though_it_writes_faster_than_the_link() {
    for kib_per_s in [1 << 10, 4 << 10] {
        scenario_times(1, one_host(), async |world| {
            let (name, guest) = running_machine(world).await;
            let link = NarrowLink::new(kib_per_s, Queue::InTurns);
            let _narrow = world.narrow_link(&world.hosts()[0], link);
            guest.write_files(FileWriter { count: usize::MAX, room: 8, ..FLOOD });
            assert!(!ask_for(world, &name, &guest, seconds(150)).await.contains(&false));
        });
    }
}

#[test]
fn a_guest_with_a_mount_that_hangs_its_syncs_goes_on_answering() {
    scenario_times(1, one_host(), async |world| {
        let (name, guest) = running_machine(world).await;
        let _hung = world.trouble(Trouble::Guest);
        let _narrow =
            world.narrow_link(&world.hosts()[0], NarrowLink::new(4 << 10, Queue::InTurns));
        guest.hang_a_mount();
        guest.write_files(FileWriter { count: 50, ..FLOOD });
        assert!(!ask_for(world, &name, &guest, seconds(120)).await.contains(&false));
    });
}

#[test]
fn the_time_that_a_free_guest_takes_to_write_a_file_back_counts_towards_its_minute() {
    scenario_times(2, one_host(), async |world| {
        let (name, guest) = running_machine(world).await;
        let _refused = world.break_bucket(bucket(None, Symptom::SwallowedLogWrites));
        world.pass_ms(1000).await;
        guest.write_files(FileWriter { count: 1, lag: seconds(9), ..FLOOD });
        let answered = ask_for(world, &name, &guest, seconds(90)).await;
        assert!(answered.starts_with(&[true; 100]) && answered.ends_with(&[false]));
    });
}

/// A guest writes files all the time, and an outage begins at each moment between two flushes.
fn write_into_an_outage(ride_out: Duration) {
    for outage_after_s in (20..50).step_by(3) {
        scenario_times(1, Setup { ride_out, hosts: 3, ..one_host() }, async |world| {
            world.pass_ms(20_000).await;
            let (name, guest) = running_machine(world).await;
            guest.write_files(FileWriter {
                count: 12,
                interval: seconds(4),
                lag: seconds(9),
                ..FLOOD
            });
            world.executor.sleep(seconds(outage_after_s)).await;
            let _outage = world.break_bucket(bucket(None, Symptom::Refused));
            let promised = ride_out * 7 / 8 - seconds(2);
            assert!(!ask_for(world, &name, &guest, promised).await.contains(&false));
            ask_for(world, &name, &guest, seconds(10)).await;
        });
    }
}

/// L1061.
#[test]
fn no_file_gets_a_minute_old_in_a_long_outage_that_is_ridden_out() {
    [35, 43].map(seconds).into_iter().for_each(write_into_an_outage);
}

/// L1062.
#[test]
fn no_file_gets_a_minute_old_in_the_longest_outage_that_is_ridden_out() {
    write_into_an_outage(roost_types::tuning::MAX_RIDE_OUT);
}

/// L1062.
#[test]
fn a_guest_that_is_slow_to_write_its_cache_back_answers_on_if_it_syncs_its_root_disk() {
    for (is_mount_hung, parks) in [(false, true), (false, false), (true, true), (true, false)] {
        scenario_times(2, one_host(), async |world| {
            let (name, guest) = write_back_slowly(world, false, parks).await;
            if is_mount_hung {
                guest.hang_a_mount();
            }
            assert!(!ask_for(world, &name, &guest, seconds(130)).await.contains(&false));
        });
    }
}

/// L1062.
#[test]
fn a_guest_that_can_neither_sync_nor_be_captured_stops_answering_within_the_minute() {
    scenario_times(2, one_host(), async |world| {
        let (name, guest) = write_back_slowly(world, true, false).await;
        let _hung = world.trouble(Trouble::Guest);
        assert!(!ask_for(world, &name, &guest, seconds(50)).await.contains(&false));
        assert!(ask_for(world, &name, &guest, seconds(40)).await.ends_with(&[false; 3]));
        world.call(Ask::Reboot.forced(&name)).await.expect("no guest can refuse that");
        count(world, &name).await.expect("its new guest is well");
    });
}

async fn write_back_slowly(
    world: &World,
    is_sync_hung: bool,
    parks: bool,
) -> (Name, Arc<SimGuest>) {
    let (name, guest) = running_machine(world).await;
    if is_sync_hung {
        guest.cache(Work::Disk, 1, FOR_EVER);
    }
    if !parks {
        guest.never_park();
    }
    guest.write_files(FileWriter { count: 20, interval: seconds(3), lag: seconds(90), ..FLOOD });
    (name, guest)
}

/// Has a machine's requests do `work` for so long, whether or not they are answered.
async fn try_for(world: &World, name: &Name, work: Work, length: Duration) -> Vec<bool> {
    let (began, mut answered) = (world.now(), Vec::new());
    while world.now() - began < length {
        answered.push(world.call(Ask::Request(work).of(name)).await.is_ok());
        world.pass_ms(1000).await;
    }
    answered
}

/// The oracle judges the files, and that the disk keeps every write and is flushed in time.
#[test]
fn a_guest_that_cannot_sync_its_root_disk_stops_answering_and_loses_neither_files_nor_writes() {
    for (is_host_killed, parks) in [(true, true), (true, false), (false, true), (false, false)] {
        scenario_times(2, Setup { hosts: 3, ..one_host() }, async |world| {
            let ((name, guest), _hung) =
                (running_machine(world).await, world.trouble(Trouble::Guest));
            guest.cache(Work::Disk, 1, FOR_EVER);
            assert!(!try_for(world, &name, Work::Disk, seconds(50)).await.contains(&false));
            if !parks {
                guest.never_park();
            }
            assert!(try_for(world, &name, Work::Disk, seconds(140)).await.ends_with(&[false; 9]));
            let unflushed_since = world.oracle().unflushed_since(&name);
            assert!(unflushed_since.is_none_or(|at| world.now() - at < seconds(60)));
            match is_host_killed {
                true => assert!(world.kill(&owner_and_others(world, &name).0)),
                false => guest.crash(),
            }
            assert!(try_for(world, &name, Work::ReadAll, seconds(15)).await.ends_with(&[true]));
        });
    }
}

#[test]
fn a_guest_that_never_syncs_stops_answering_if_a_write_to_its_volume_could_void_its_memory() {
    scenario_times(2, one_host(), async |world| {
        let name = &machine_with_files(world, true, 0).await;
        let _hung = world.trouble(Trouble::Guest);
        world.guests()[0].cache(Work::Disk, 1, FOR_EVER);
        let answered = try_for(world, name, Work::Count, seconds(90)).await;
        assert!(answered.starts_with(&[true; 45]) && answered.ends_with(&[false; 2]));
    });
}

async fn machine_with_files(world: &World, has_volume: bool, idle_timeout_ms: u64) -> Name {
    let (machine, volume) = (name("m"), has_volume.then(|| name("v")));
    if let Some(volume) = &volume {
        world.call(Ask::CreateVolume.of(volume)).await.expect("all is well");
    }
    let settings = Settings { volume, idle_timeout_ms, ..Settings::default() };
    world.call(Ask::Create { settings, is_named: true }.of(&machine)).await.expect("it is free");
    world.call(Ask::Request(Work::Disk).of(&machine)).await.expect("all is well");
    machine
}

/// L1062. The oracle judges the files, at the answer and at each commit.
#[test]
fn files_that_a_crash_has_left_in_memory_are_safe_by_the_next_answer_and_so_are_the_processes() {
    for (has_volume, work) in [(true, Work::Volume), (true, Work::Disk), (false, Work::Disk)] {
        scenario_times(3, Setup { hosts: 3, ..one_host() }, async |world| {
            let name = &machine_with_files(world, has_volume, 600_000).await;
            crash_with_a_cached_file(world, name).await;
            let began = world.now();
            world.call(Ask::Request(work).of(name)).await.expect("all is well");
            assert!(world.now() - began < seconds(2));
            let is_resumed = crate::flushing::outlives_its_host(world, name).await;
            assert!(is_resumed || work == Work::Volume);
        });
    }
}

#[test]
fn a_machine_that_has_slept_for_an_hour_answers_with_no_commit() {
    for has_volume in [true, false] {
        scenario_times(1, one_host(), async |world| {
            let name = &machine_with_files(world, has_volume, 1000).await;
            // It wakes both before and after it has come to lie dormant.
            for asleep_s in [59, 3600] {
                world.executor.sleep(seconds(asleep_s)).await;
                let _away = world.break_bucket(bucket(None, Symptom::SwallowedLogWrites));
                let began = world.now();
                count(world, name).await.expect("all is well");
                assert!(world.now() - began < Duration::from_millis(100));
            }
        });
    }
}

/// L1893. The oracle judges the file.
#[test]
fn a_file_from_the_last_instant_before_a_sleep_is_saved_before_an_answer_of_an_hour_later() {
    for (has_volume, work) in [(true, Work::Volume), (false, Work::Disk)] {
        scenario_times(1, one_host(), async |world| {
            let name = &machine_with_files(world, has_volume, 1000).await;
            // It wakes both before and after it has come to lie dormant.
            for asleep_s in [61, 3600] {
                world.guests().last().expect("it runs").work_after_sync(Work::Count);
                world.executor.sleep(seconds(asleep_s)).await;
                let syncs = world.oracle().counted("syncs");
                world.call(Ask::Request(work).of(name)).await.expect("all is well");
                assert!(world.oracle().counted("syncs") > syncs);
            }
        });
    }
}

/// Kills the machine's host once its saved memory has a file that its saved disk lacks.
async fn crash_with_a_cached_file(world: &World, name: &Name) {
    // A file is written during each sync, so a periodic flush leaves one in the cache.
    world.guests()[0].keep_caching(Work::Disk, 1, seconds(1));
    while world.oracle().memory_saved_at(name).is_none() {
        count(world, name).await.expect("all is well");
        world.pass_ms(200).await;
    }
    world.kill(&owner_and_others(world, name).0);
    world.pass_ms(120_000).await;
}

/// L1890.
#[test]
fn a_guest_that_crashes_just_after_it_was_resumed_unsynced_keeps_the_writes_that_it_has_answered() {
    scenario_times(3, Setup { hosts: 3, ..one_host() }, async |world| {
        let name = &machine_with_files(world, false, 600_000).await;
        crash_with_a_cached_file(world, name).await;
        world.call(Ask::Request(Work::Disk).of(name)).await.expect("all is well");
        world.guests().last().expect("it runs").crash();
        assert!(try_for(world, name, Work::ReadAll, seconds(5)).await.ends_with(&[true]));
        // No saved memory goes with that write.
        assert_eq!(world.oracle().counted("boots"), 2, "it has gone back past an answered write");
    });
}
