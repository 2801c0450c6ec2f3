//! A restore, a delete and a kill at a timeout keep the volume, so they wait for the guest's sync
//! as a reboot does. No guest and no fault can put them off for ever.

use std::sync::Arc;
use std::time::Duration;

use roost_node::{Access, Credential, Permit, REQUEST_DEADLINE};
use roost_sim::{Ask, BucketFault, Setup, SimGuest, Symptom, Trouble, Work, World};
use roost_types::{Code, Epoch, Name, Settings};

use crate::script::*;

const FOR_EVER: Duration = seconds(1_000_000);
const MOMENT: Duration = Duration::from_millis(100);

/// A running machine with a volume, its guest, and a delete or else a restore of it.
async fn about_to_end(world: &World, is_delete: bool) -> (Name, Arc<SimGuest>, Ask) {
    about_to_end_in(world, is_delete, Settings::default().memory_mib).await
}

async fn about_to_end_in(
    world: &World,
    is_delete: bool,
    memory_mib: u32,
) -> (Name, Arc<SimGuest>, Ask) {
    let name = create_with_volume_and_memory(world, memory_mib).await;
    count(world, &name).await.expect("all is well");
    let checkpoint = world.call(Ask::Checkpoint.of(&name)).await.expect("all is well");
    let id = checkpoint.checkpoint.expect("it has made one");
    (name, world.guests().remove(0), if is_delete { Ask::Delete } else { Ask::Restore(id) })
}

/// Makes a call until it has worked, which must be `within` so long.
async fn insist(world: &World, ask: &Ask, name: &Name, within: Duration) {
    let asked = world.now();
    loop {
        let outcome = world.call(ask.clone().of(name)).await;
        assert!(world.now() - asked < within, "{ask:?} was put off for too long");
        // One that got 502 may have been carried out since.
        if outcome.is_ok() || *ask == Ask::Delete && code(&outcome) == Some(Code::NotFound) {
            return;
        }
        assert!(is_served_or_retryable(&outcome), "{outcome:?}");
    }
}

/// The cache is for both disks. A simulated guest writes to its volume too slowly to count as well.
fn cache_for(guest: &SimGuest, length_s: usize) {
    guest.cache(Work::Bulk, length_s, seconds(1));
    guest.cache(Work::Volume, 1, MOMENT);
}

#[test]
fn a_restore_or_a_delete_waits_for_a_long_sync_that_is_making_progress() {
    for (is_delete, length_s) in [(true, 7), (true, 22), (false, 7), (false, 22)] {
        scenario_times(2, hosts(2), async |world| {
            let _slow = world.trouble(Trouble::Guest);
            let (name, guest, ask) = about_to_end(world, is_delete).await;
            cache_for(&guest, length_s);
            world.call(ask.of(&name)).await.expect("data was moving");
            assert_eq!(guest.syncs_done(), 1, "the volume lacks some of its files");
            assert!(is_delete || epoch(world, &name) == Epoch(2), "it was restored twice");
        });
    }
}

#[test]
fn a_kill_at_a_timeout_waits_for_a_long_sync_and_for_a_starved_guest_but_not_for_ever() {
    let starved = [
        (50, seconds(20), 72),
        (50, FOR_EVER, 72),
        (1000, seconds(100), 106),
        (1000, FOR_EVER, 1038),
    ];
    let starved = starved.map(|(parts, time, longest_s)| (Some(parts), Some(time), longest_s));
    for (parts, time, longest_s) in [(None, None, 72)].into_iter().chain(starved) {
        scenario_times(2, Setup { timeout_s: Some(3), ..hosts(2) }, async |world| {
            let _slow = world.trouble(Trouble::Guest);
            let (_, guest, _) = about_to_end(world, true).await;
            match parts.zip(time) {
                None => cache_for(&guest, 22),
                Some((parts, time)) => {
                    guest.starve(parts);
                    guest.cache(Work::Volume, 1, time);
                }
            }
            assert!(world.until(seconds(longest_s), || !guest.is_alive()).await);
            assert_eq!(guest.syncs_done(), u64::from(time != Some(FOR_EVER)));
        });
    }
}

#[test]
fn a_guest_that_writes_and_never_ends_its_sync_cannot_put_them_off_for_ever() {
    for is_delete in [true, false] {
        scenario_times(2, hosts(2), async |world| {
            let _hung = world.trouble(Trouble::Guest);
            let (name, guest, ask) = about_to_end(world, is_delete).await;
            guest.cache(Work::Bulk, 10_000, MOMENT);
            insist(world, &ask, &name, seconds(15)).await;
        });
    }
}

#[test]
fn they_are_refused_while_the_guest_gets_next_to_no_core_but_not_for_ever() {
    let cases = [
        (50, seconds(20), 23),
        (50, FOR_EVER, 69),
        (1000, seconds(100), 106),
        (1000, FOR_EVER, 1035),
    ];
    for (is_delete, (parts, time, longest_s)) in
        [true, false].into_iter().flat_map(|it| cases.map(|case| (it, case)))
    {
        scenario_times(2, hosts(2), async |world| {
            let _slow = world.trouble(Trouble::Guest);
            let (name, guest, ask) = about_to_end(world, is_delete).await;
            guest.starve(parts);
            guest.cache(Work::Volume, 1, time);
            insist(world, &ask, &name, seconds(longest_s)).await;
            assert_eq!(guest.syncs_done(), u64::from(time != FOR_EVER));
        });
    }
}

#[test]
fn they_are_refused_while_the_sync_waits_for_the_bucket_but_not_for_ever() {
    for (is_delete, is_lasting) in [(true, false), (false, false), (true, true), (false, true)] {
        scenario_times(2, hosts(2), async |world| {
            let (name, guest, ask) = about_to_end(world, is_delete).await;
            guest.cache(Work::Volume, 1, Duration::ZERO);
            // A restore does not begin unless it can list its checkpoint's packs.
            let symptom = if is_delete { Symptom::Swallowed } else { Symptom::SwallowedLogWrites };
            let held =
                world.break_bucket(BucketFault { spares_leases: true, ..bucket(None, symptom) });
            assert_eq!(code(&world.call(ask.clone().of(&name)).await), Some(Code::Unavailable));
            count(world, &name).await.expect("it needs no bucket");
            if is_lasting {
                let asked = world.now();
                while guest.is_alive() {
                    assert!(world.now() - asked < seconds(65));
                    let _ = world.call(ask.clone().of(&name)).await;
                }
                return;
            }
            drop(held);
            insist(world, &ask, &name, seconds(30)).await;
            assert_eq!(guest.syncs_done(), 1);
        });
    }
}

/// The shorter start ends in time. The longer one never does, and is begun again.
#[test]
fn a_guest_that_owes_a_sync_and_is_starved_while_it_resumes_is_waited_for_but_not_for_ever() {
    for (which, start_s) in (0..3).flat_map(|it| [(it, 20), (it, 1000)]) {
        scenario_times(2, hosts(1), async |world| {
            let _hung = world.trouble(Trouble::Guest);
            let (name, guest, ask) = about_to_end(world, which == 0).await;
            let ask = if which == 2 { Ask::Reboot } else { ask };
            guest.cache(Work::Volume, 1, FOR_EVER);
            drop(guest);
            assert!(world.terminate(&owner_and_others(world, &name).0).await);
            *world.next_start_lingers.lock() = Some(Work::Read);
            *world.start_lingers_for.lock() = seconds(start_s);
            *world.starts_core_share.lock() = Some(1000);
            world.add_host();
            assert!(world.until(seconds(60), || world.next_start_lingers.lock().is_none()).await);

            let (syncs, asked) = (world.oracle().counted("syncs"), world.now());
            let keep_lingering = async {
                loop {
                    *world.next_start_lingers.lock() = Some(Work::Read);
                    world.pass_ms(100).await;
                }
            };
            let ending = insist(world, &ask, &name, seconds(70));
            futures::future::select(Box::pin(ending), Box::pin(keep_lingering)).await;
            *world.next_start_lingers.lock() = None;
            let has_synced = world.oracle().counted("syncs") > syncs;
            assert_eq!(has_synced, start_s == 20, "{ask:?}");
            assert!(has_synced || world.now() - asked > seconds(55), "{ask:?} gave up too soon");
        });
    }
}

#[test]
fn attempts_that_are_over_a_minute_apart_are_not_refused_for_ever() {
    for is_delete in [true, false] {
        scenario_times(1, hosts(2), async |world| {
            let _slow = world.trouble(Trouble::Guest);
            let (name, guest, ask) = about_to_end(world, is_delete).await;
            guest.starve(60);
            guest.cache(Work::Volume, 1, FOR_EVER);
            assert_eq!(code(&world.call(ask.clone().of(&name)).await), Some(Code::Unavailable));
            world.pass_ms(70_000).await;
            world.call(ask.of(&name)).await.expect("that sync has had its second of a core");
        });
    }
}

#[test]
fn the_time_in_which_a_sync_moves_data_is_no_part_of_its_minute() {
    scenario_times(1, hosts(2), async |world| {
        let _slow = world.trouble(Trouble::Guest);
        let (name, guest, ask) = about_to_end(world, true).await;
        guest.cache(Work::Bulk, 28, Duration::from_millis(2100));
        guest.cache(Work::Volume, 1, MOMENT);
        let pause_of_the_bucket = async {
            world.pass_ms(57_000).await;
            let held = BucketFault { spares_leases: true, ..bucket(None, Symptom::Swallowed) };
            let _held = world.break_bucket(held);
            world.pass_ms(20_000).await;
        };
        let deleting = async {
            while guest.is_alive() {
                let _ = world.call(ask.clone().of(&name)).await;
            }
        };
        futures::join!(deleting, pause_of_the_bucket);
        assert_eq!(guest.syncs_done(), 1, "the volume lacks some of its files");
    });
}

#[test]
fn nor_is_the_time_in_which_it_does_so_between_two_attempts() {
    scenario_times(1, hosts(2), async |world| {
        let _slow = world.trouble(Trouble::Guest);
        let (name, guest, ask) = about_to_end(world, true).await;
        guest.cache(Work::Volume, 1, Duration::ZERO);
        guest.cache(Work::Bulk, 28, Duration::from_millis(2100));
        guest.cache(Work::Volume, 1, MOMENT);
        let pause_the_bucket = || world.break_bucket(bucket(None, Symptom::SwallowedLogWrites));
        let paused = pause_the_bucket();
        assert_eq!(code(&world.call(ask.clone().of(&name)).await), Some(Code::Unavailable));
        drop(paused);
        world.pass_ms(55_000).await;
        let paused = pause_the_bucket();
        world.pass_ms(15_000).await;
        assert_eq!(guest.syncs_done(), 0, "the sync must still be waiting");
        let _ = world.call(ask.clone().of(&name)).await;
        drop(paused);
        insist(world, &ask, &name, seconds(60)).await;
        assert_eq!(guest.syncs_done(), 1, "the volume lacks some of its files");
    });
}

/// A delete, a restore or a reboot.
async fn about_to_end_by(world: &World, which: u32) -> (Name, Arc<SimGuest>, Ask) {
    let (name, guest, ask) = about_to_end(world, which == 0).await;
    (name, guest, if which == 2 { Ask::Reboot } else { ask })
}

fn swallow_log_writes() -> BucketFault {
    bucket(None, Symptom::SwallowedLogWrites)
}

/// Makes a call until it has ended the guest, and says how long that took, up to ten minutes.
async fn time_to_end(world: &World, ask: &Ask, name: &Name, guest: &SimGuest) -> Duration {
    let asked = world.now();
    let asking = async {
        loop {
            let _ = world.call(ask.clone().of(name)).await;
            world.pass_ms(10).await;
        }
    };
    let ended = world.until(seconds(600), || !guest.is_alive());
    futures::future::select(Box::pin(asking), Box::pin(ended)).await;
    world.now() - asked
}

async fn assert_takes_a_minute(world: &World, ask: &Ask, name: &Name, guest: &SimGuest) {
    let time = time_to_end(world, ask, name, guest).await;
    assert!(time > seconds(58), "{ask:?} went ahead after {time:?}");
    assert!(time < seconds(66), "it was put off for {time:?}");
}

#[test]
fn they_wait_for_a_long_sync_of_the_volume_alone_whether_it_is_slow_or_fast() {
    let syncs = [(Work::Volume, 100, MOMENT), (Work::VolumeBulk, 22, seconds(1))];
    for (which, (work, count, time)) in (0..3).flat_map(|which| syncs.map(|it| (which, it))) {
        scenario_times(1, hosts(2), async |world| {
            let _slow = world.trouble(Trouble::Guest);
            let (name, guest, ask) = about_to_end_by(world, which).await;
            guest.cache(work, count, time);
            world.call(ask.of(&name)).await.expect("data was moving");
            assert_eq!(guest.syncs_done(), 1, "the volume lacks some of its files");
        });
    }
}

#[test]
fn a_hung_guest_that_logs_to_its_volume_puts_them_off_for_a_minute() {
    for which in 0..3 {
        scenario_times(1, hosts(2), async |world| {
            let _hung = world.trouble(Trouble::Guest);
            let (name, guest, ask) = about_to_end_by(world, which).await;
            guest.cache(Work::Volume, 10_000, seconds(1));
            assert_takes_a_minute(world, &ask, &name, &guest).await;
        });
    }
}

#[test]
fn each_call_in_that_minute_is_answered_in_time() {
    for which in 0..3 {
        scenario_times(1, hosts(2), async |world| {
            let _hung = world.trouble(Trouble::Guest);
            let (name, guest, ask) = about_to_end_by(world, which).await;
            guest.cache(Work::Volume, 10_000, seconds(1));
            let first = world.now();
            while guest.is_alive() {
                let asked = world.now();
                let outcome = world.call(ask.clone().of(&name)).await;
                assert!(world.now() - asked < seconds(10), "{ask:?} was held open");
                assert_eq!(code(&outcome), guest.is_alive().then_some(Code::Unavailable));
                assert!(world.now() - first < seconds(66), "{ask:?} was put off for too long");
            }
        });
    }
}

#[test]
fn a_sync_that_writes_as_seldom_as_that_logger_keeps_its_files() {
    for which in 0..3 {
        scenario_times(1, hosts(2), async |world| {
            let _slow = world.trouble(Trouble::Guest);
            let (name, guest, ask) = about_to_end_by(world, which).await;
            guest.cache(Work::Volume, 50, seconds(1));
            insist(world, &ask, &name, seconds(66)).await;
            assert_eq!(guest.syncs_done(), 1, "the volume lacks some of its files");
        });
    }
}

#[test]
fn a_logger_does_not_put_them_off_while_the_bucket_refuses_the_volume() {
    for (is_delete, pages) in [(true, 1), (false, 1), (true, 600)] {
        scenario_times(1, hosts(2), async |world| {
            let _slow = world.trouble(Trouble::Guest);
            let (name, guest, ask) = about_to_end(world, is_delete).await;
            guest.cache(Work::Volume, 1, Duration::ZERO);
            guest.keep_rewriting(pages, seconds(1));
            let _held = world.break_bucket(swallow_log_writes());
            assert_takes_a_minute(world, &ask, &name, &guest).await;
        });
    }
}

#[test]
fn a_hung_guest_that_writes_its_root_disk_puts_off_a_restore_or_a_delete_for_a_minute() {
    for is_delete in [true, false] {
        scenario_times(1, hosts(2), async |world| {
            let _hung = world.trouble(Trouble::Guest);
            let (name, guest, ask) = about_to_end_in(world, is_delete, 256).await;
            guest.cache(Work::Bulk, 10_000, seconds(2));
            assert_takes_a_minute(world, &ask, &name, &guest).await;
        });
    }
}

/// The program rewrites twice the guest's memory in 2 s. The bucket pauses after a minute.
#[test]
fn a_program_that_rewrites_the_root_disk_takes_nothing_from_the_volumes_sync() {
    for which in 0..3 {
        scenario_times(1, hosts(2), async |world| {
            let _slow = world.trouble(Trouble::Guest);
            let (name, guest, ask) = about_to_end_by(world, which).await;
            guest.cache(Work::Bulk, 32, Duration::from_millis(60));
            guest.cache(Work::VolumeBulk, 25, seconds(3));
            let pause_of_the_bucket = async {
                world.pass_ms(62_000).await;
                let _held = world.break_bucket(swallow_log_writes());
                world.pass_ms(18_000).await;
            };
            let ending = async {
                // Its client gives up after a minute.
                let _ = world.call(ask.clone().of(&name)).await;
                world.pass_ms(10_000).await;
                time_to_end(world, &ask, &name, &guest).await;
            };
            futures::join!(ending, pause_of_the_bucket);
            assert_eq!(guest.syncs_done(), 1, "the volume lacks some of its files");
        });
    }
}

#[test]
fn the_time_in_which_a_guest_is_starved_is_no_part_of_the_minute_that_the_bucket_has() {
    scenario_times(1, hosts(2), async |world| {
        let _slow = world.trouble(Trouble::Guest);
        let (name, guest, ask) = about_to_end(world, true).await;
        guest.starve(80);
        guest.cache(Work::Volume, 1, seconds(75));
        let pause_of_the_bucket = async {
            world.pass_ms(74_000).await;
            let _held = world.break_bucket(swallow_log_writes());
            world.pass_ms(30_000).await;
        };
        futures::join!(time_to_end(world, &ask, &name, &guest), pause_of_the_bucket);
        assert_eq!(guest.syncs_done(), 1, "the volume lacks some of its files");
    });
}

#[test]
fn attempts_that_are_far_apart_are_not_refused_for_ever_for_want_of_the_bucket() {
    for is_delete in [true, false] {
        scenario_times(1, hosts(2), async |world| {
            let (name, guest, ask) = about_to_end(world, is_delete).await;
            guest.cache(Work::Volume, 1, Duration::ZERO);
            let held = world.break_bucket(swallow_log_writes());
            assert_eq!(code(&world.call(ask.clone().of(&name)).await), Some(Code::Unavailable));
            world.pass_ms(70_000).await;
            // The call's own commit needs the bucket, which is back only once the guest has ended.
            let (outcome, ()) = futures::join!(world.call(ask.of(&name)), async {
                let has_ended = world.until(seconds(9), || !guest.is_alive()).await;
                assert!(has_ended, "that sync has had its minute");
                drop(held);
            });
            outcome.expect("that sync has had its minute");
            assert_eq!(guest.syncs_done(), 0);
        });
    }
}

#[test]
#[should_panic(expected = "the volume lacks some of its files")]
fn known_bug_a_delete_keeps_the_files_of_a_guest_whose_bucket_is_away_for_over_a_minute() {
    scenario_times(1, hosts(2), async |world| {
        let (name, guest, ask) = about_to_end(world, true).await;
        guest.cache(Work::Volume, 2, Duration::ZERO);
        let outage = async {
            let _held = world.break_bucket(swallow_log_writes());
            world.pass_ms(80_000).await;
        };
        futures::join!(time_to_end(world, &ask, &name, &guest), outage);
        assert_eq!(guest.syncs_done(), 1, "the volume lacks some of its files");
    });
}

#[test]
#[should_panic(expected = "its disks lack some of its files")]
fn known_bug_a_reboot_keeps_the_files_of_a_guest_that_rewrites_twice_its_memory_meanwhile() {
    scenario_times(1, hosts(2), async |world| {
        let _slow = world.trouble(Trouble::Guest);
        let (name, guest, ask) = about_to_end_by(world, 2).await;
        guest.keep_rewriting(1000, Duration::from_millis(60));
        guest.cache(Work::Bulk, 12, seconds(1));
        world.call(ask.of(&name)).await.expect("data was moving");
        assert_eq!(guest.syncs_done(), 1, "its disks lack some of its files");
    });
}

#[test]
#[should_panic(expected = "it was put off for")]
fn known_bug_a_hung_guest_that_keeps_writing_its_volume_is_deleted_within_about_a_minute() {
    scenario_times(1, hosts(2), async |world| {
        let _hung = world.trouble(Trouble::Guest);
        let (name, guest, ask) = about_to_end_in(world, true, 128).await;
        guest.cache(Work::VolumeBulk, 10_000, seconds(2));
        assert_takes_a_minute(world, &ask, &name, &guest).await;
    });
}

#[test]
#[should_panic(expected = "it was put off for")]
fn known_bug_a_hung_guest_that_gets_next_to_no_core_is_deleted_within_about_a_minute() {
    scenario_times(1, hosts(2), async |world| {
        let _hung = world.trouble(Trouble::Guest);
        let (name, guest, ask) = about_to_end(world, true).await;
        guest.starve(1000);
        guest.cache(Work::Volume, 1, FOR_EVER);
        assert_takes_a_minute(world, &ask, &name, &guest).await;
    });
}

#[test]
#[should_panic(expected = "it was held open")]
fn known_bug_a_delete_of_a_hung_guest_that_logs_to_its_volume_without_a_rest_is_answered_in_time() {
    scenario_times(1, hosts(2), async |world| {
        let _hung = world.trouble(Trouble::Guest);
        let (name, guest, ask) = about_to_end(world, true).await;
        guest.cache(Work::Volume, 10_000, MOMENT);
        let asked = world.now();
        let _ = world.call(ask.of(&name)).await;
        assert!(world.now() - asked < seconds(10), "it was held open");
    });
}

#[test]
#[should_panic(expected = "answer-in-time")]
fn known_bug_a_delete_that_waits_behind_another_is_refused_in_time_when_the_bucket_pauses() {
    scenario_times(1, hosts(2), async |world| {
        let _slow = world.trouble(Trouble::Guest);
        let (name, guest, ask) = about_to_end(world, true).await;
        guest.cache(Work::Bulk, 32, Duration::from_millis(60));
        guest.cache(Work::VolumeBulk, 25, seconds(3));
        let pause_of_the_bucket = async {
            world.pass_ms(62_000).await;
            let _held = world.break_bucket(swallow_log_writes());
            world.pass_ms(18_000).await;
        };
        futures::join!(time_to_end(world, &ask, &name, &guest), pause_of_the_bucket);
    });
}

/// The request is in the guest before the call, and ends 2 s into its sync.
#[test]
fn a_request_that_ends_during_the_sync_is_answered_only_if_the_guest_carries_on() {
    for (which, is_refused) in (0..3).flat_map(|it| [(it, false), (it, true)]) {
        scenario_times(2, hosts(2), async |world| {
            let _slow = world.trouble(Trouble::Guest);
            let (name, guest, ask) = about_to_end_by(world, which).await;
            guest.starve(1000);
            guest.cache(Work::Volume, 1, seconds(if is_refused { 20 } else { 4 }));
            guest.keep_busy(seconds(2));
            let (answer, ended) = futures::join!(count(world, &name), async {
                world.pass_ms(100).await;
                world.call(ask.of(&name)).await
            });
            assert_eq!(ended.is_err(), is_refused);
            assert!(is_refused || answer.is_err(), "the sync may have missed what it wrote");
            assert!(!is_refused || answer.is_ok(), "a refused call cut it off: {answer:?}");
            assert!(!is_refused || count(world, &name).await.is_ok());
        });
    }
}

#[test]
fn a_held_answer_leaves_when_the_call_is_refused_after_its_requests_deadline() {
    for which in 0..3 {
        scenario_times(2, hosts(2), async |world| {
            let _slow = world.trouble(Trouble::Guest);
            let (name, guest, ask) = about_to_end_by(world, which).await;
            guest.starve(1000);
            guest.cache(Work::Volume, 1, seconds(20));
            guest.keep_busy(seconds(4));
            let (answer, ended) = futures::join!(count(world, &name), async {
                world.pass_ms(2000).await;
                world.call(ask.of(&name)).await
            });
            assert_eq!(code(&ended), Some(Code::Unavailable));
            answer.expect("a refused call has no effect");
        });
    }
}

/// The permit of a WebSocket whose head has left.
async fn begin_stream(world: &World, name: &Name) -> Permit {
    let host = owner_and_others(world, name).0;
    let (deadline, credential) = (host.env.now() + REQUEST_DEADLINE, Credential::Operator);
    let access = Access { deadline, port: None, credential, wakes: true };
    let node = host.node().expect("it runs");
    let mut permit = node.admit(name, access).await.expect("all is well");
    permit.cleared().await.expect("all is well");
    permit.mark_long_lived();
    permit
}

/// The stream is younger than a request's deadline when the first call comes.
#[test]
fn a_stream_outlasts_refused_calls_and_gets_a_piece_out_after_each() {
    for which in 0..3 {
        scenario_times(2, hosts(1), async |world| {
            let _slow = world.trouble(Trouble::Guest);
            let (name, guest, ask) = about_to_end_by(world, which).await;
            guest.starve(1000);
            guest.cache(Work::Volume, 1, seconds(30));
            let permit = begin_stream(world, &name).await;
            world.pass_ms(4000).await;
            for is_refused in [true, true, true, false] {
                let piece = async {
                    world.pass_ms(1000).await;
                    permit.cleared().await
                };
                let (piece, ended) = futures::join!(piece, world.call(ask.clone().of(&name)));
                assert_eq!([ended.is_err(), piece.is_ok()], [is_refused; 2], "{piece:?}");
            }
        });
    }
}

/// A kill at a timeout that is put off begins again at once.
#[test]
fn a_stream_gets_a_piece_out_between_two_holds_however_close() {
    scenario_times(2, Setup { timeout_s: Some(3), ..hosts(1) }, async |world| {
        let _slow = world.trouble(Trouble::Guest);
        let (name, guest, _) = about_to_end(world, true).await;
        guest.starve(1000);
        guest.cache(Work::Volume, 1, seconds(40));
        let permit = begin_stream(world, &name).await;
        for _ in 0..3 {
            world.pass_ms(4000).await;
            permit.cleared().await.expect("the kill was put off");
        }
    });
}
