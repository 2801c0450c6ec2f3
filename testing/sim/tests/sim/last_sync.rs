//! A restore, a delete and a kill at a timeout keep the volume, so they wait for the guest's sync
//! as a reboot does. No guest and no fault can put them off for ever.

use std::sync::Arc;
use std::time::Duration;

use roost_sim::{Ask, BucketFault, Setup, SimGuest, Symptom, Trouble, Work, World};
use roost_types::{Code, Epoch, Name};

use crate::script::*;

const FOR_EVER: Duration = seconds(1_000_000);
const MOMENT: Duration = Duration::from_millis(100);

/// A running machine with a volume, its guest, and a delete or else a restore of it.
async fn about_to_end(world: &World, is_delete: bool) -> (Name, Arc<SimGuest>, Ask) {
    let name = create_with_volume(world).await;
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
    for (parts, time) in [(None, None), (Some(50), Some(seconds(20))), (Some(1000), Some(FOR_EVER))]
    {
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
            assert!(world.until(seconds(72), || !guest.is_alive()).await);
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
    let cases = [(50, seconds(20), 23), (1000, FOR_EVER, 69)];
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
            guest.starve(1000);
            guest.cache(Work::Volume, 1, FOR_EVER);
            assert_eq!(code(&world.call(ask.clone().of(&name)).await), Some(Code::Unavailable));
            world.pass_ms(70_000).await;
            world.call(ask.of(&name)).await.expect("that sync has had its minute");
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
