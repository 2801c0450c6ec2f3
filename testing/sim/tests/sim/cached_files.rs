//! Files that wait in a guest's cache: no answer leaves while one that is a minute old is unsaved.

use std::sync::Arc;
use std::time::Duration;

use roost_sim::{
    Ask, FileWriter, NarrowLink, Queue, Setup, SimGuest, Symptom, Trouble, Work, World, name,
};
use roost_types::{Name, Settings};

use crate::script::*;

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
fn a_guest_that_never_syncs_goes_on_answering_once_its_writes_are_no_longer_held_back() {
    scenario_times(1, one_host(), async |world| {
        let (name, guest) = running_machine(world).await;
        let _hung = world.trouble(Trouble::Guest);
        let _narrow =
            world.narrow_link(&world.hosts()[0], NarrowLink::new(4 << 10, Queue::InTurns));
        guest.cache(Work::Disk, 1, seconds(1_000_000));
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
#[should_panic(expected = "it answered, though a file of")]
fn known_bug_a_file_gets_over_a_minute_old_in_the_longest_outage_that_is_ridden_out() {
    write_into_an_outage(roost_types::tuning::MAX_RIDE_OUT);
}

/// L1062.
#[test]
fn a_guest_that_is_slow_to_write_its_cache_back_has_its_files_saved_within_the_minute() {
    write_back_slowly(false);
}

/// L1062.
#[test]
#[should_panic(expected = "it answered, though a file of")]
fn known_bug_a_guest_that_neither_syncs_nor_writes_back_answers_with_older_files_unsaved() {
    write_back_slowly(true);
}

fn write_back_slowly(is_sync_hung: bool) {
    scenario_times(2, one_host(), async |world| {
        let (name, guest) = running_machine(world).await;
        if is_sync_hung {
            guest.cache(Work::Disk, 1, seconds(1_000_000));
        }
        guest.write_files(FileWriter {
            count: 20,
            interval: seconds(3),
            lag: seconds(90),
            ..FLOOD
        });
        assert!(!ask_for(world, &name, &guest, seconds(130)).await.contains(&false));
    });
}
