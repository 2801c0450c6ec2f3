//! A reboot, a restore and a delete drop no file that the guest has not synced, unless they are
//! forced. A kill becomes forced once its guest has had a minute.

use std::sync::Arc;
use std::time::Duration;

use roost_driver::HostMemory;
use roost_node::{Access, Force, Permit, REQUEST_DEADLINE};
use roost_sim::{
    Ask, BucketFault, Call, Failure, Host, Setup, SimGuest, Symptom, Trouble, Work, World,
};
use roost_types::{Code, Epoch, Kind, Name};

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

/// A delete, a restore or a reboot.
async fn about_to_end_by(world: &World, which: u32) -> (Name, Arc<SimGuest>, Ask) {
    let (name, guest, ask) = about_to_end(world, which == 0).await;
    (name, guest, if which == 2 { Ask::Reboot } else { ask })
}

/// Makes a call until it has worked, which must be `within` so long.
async fn insist(world: &World, call: &Call, within: Duration) {
    let asked = world.now();
    loop {
        let outcome = world.call(call.clone()).await;
        assert!(world.now() - asked < within, "{call:?} was put off for too long");
        // One that got 502 may have been carried out since.
        if outcome.is_ok() || call.ask == Ask::Delete && code(&outcome) == Some(Code::NotFound) {
            return;
        }
        // The client hangs up on a call that has moved data for half a minute.
        assert!(
            outcome == Err(Failure::NoAnswer) || is_served_or_retryable(&outcome),
            "{outcome:?}"
        );
        world.pass_ms(100).await;
    }
}

/// Makes a call again and again for so long. Each must be refused in time.
async fn assert_is_refused_for(world: &World, call: &Call, length: Duration) {
    let first = world.now();
    while world.now() - first < length {
        let asked = world.now();
        assert_eq!(code(&world.call(call.clone()).await), Some(Code::Unsynced), "{call:?}");
        assert!(world.now() - asked < seconds(10), "{call:?} was held open");
        world.pass_ms(100).await;
    }
}

async fn assert_is_forced_at_once(world: &World, ask: Ask, name: &Name) {
    let asked = world.now();
    world.call(ask.clone().forced(name)).await.expect("no guest can refuse that");
    assert!(world.now() - asked < seconds(2), "{ask:?} waited for the guest");
}

fn kill(name: &Name) -> Call {
    Call { force: Force::AfterAMinute, ..Ask::Delete.of(name) }
}

fn swallow_log_writes() -> BucketFault {
    bucket(None, Symptom::SwallowedLogWrites)
}

#[test]
fn one_call_waits_for_a_long_sync_that_is_moving_data() {
    let syncs = [(Work::Bulk, 7), (Work::Bulk, 22), (Work::VolumeBulk, 22)];
    for (which, (work, length_s)) in (0..3).flat_map(|which| syncs.map(|it| (which, it))) {
        scenario_times(2, hosts(2), async |world| {
            let _slow = world.trouble(Trouble::Guest);
            let (name, guest, ask) = about_to_end_by(world, which).await;
            guest.cache(work, length_s, seconds(1));
            guest.cache(Work::Volume, 1, MOMENT);
            world.call(ask.of(&name)).await.expect("data was moving");
            assert_eq!(guest.syncs_done(), 1, "its disks lack some of its files");
            assert!(which == 0 || epoch(world, &name) == Epoch(2), "it was carried out twice");
        });
    }
}

/// The guests do nothing, log to their volumes with and without a rest, and log to the root disk.
#[test]
fn a_guest_that_never_syncs_is_refused_in_time_for_ever_and_is_ended_at_once_by_force() {
    let syncs = [
        (Work::Volume, FOR_EVER),
        (Work::Volume, seconds(1)),
        (Work::Volume, MOMENT),
        (Work::Disk, MOMENT),
    ];
    for (which, (work, time)) in (0..3).flat_map(|which| syncs.map(|it| (which, it))) {
        scenario_times(1, hosts(2), async |world| {
            let _hung = world.trouble(Trouble::Guest);
            let (name, guest, ask) = about_to_end_by(world, which).await;
            guest.cache(work, 10_000, time);
            assert_is_refused_for(world, &ask.clone().of(&name), seconds(130)).await;
            count(world, &name).await.expect("a refusal has no effect");
            assert_eq!(epoch(world, &name), Epoch(1));
            assert_is_forced_at_once(world, ask, &name).await;
            assert!(!guest.is_alive());
        });
    }
}

#[test]
fn a_guest_that_writes_much_and_never_ends_its_sync_is_refused_in_the_end() {
    for which in 0..3 {
        scenario_times(2, hosts(2), async |world| {
            let _hung = world.trouble(Trouble::Guest);
            let (name, guest, ask) = about_to_end_by(world, which).await;
            guest.cache(Work::VolumeBulk, 10_000, MOMENT);
            assert_eq!(code(&world.call(ask.of(&name)).await), Some(Code::Unsynced));
        });
    }
}

#[test]
fn force_does_not_wait_behind_a_call_that_waits_for_the_sync() {
    for (first, forced) in (0..3).flat_map(|first| (0..3).map(move |forced| (first, forced))) {
        scenario_times(1, hosts(2), async |world| {
            let _hung = world.trouble(Trouble::Guest);
            let (name, guest, restore) = about_to_end(world, false).await;
            let asks = [Ask::Delete, restore, Ask::Reboot];
            guest.cache(Work::VolumeBulk, 10_000, seconds(1));
            let _ = futures::join!(world.call(asks[first].clone().of(&name)), async {
                world.pass_ms(12_000).await;
                assert_is_forced_at_once(world, asks[forced].clone(), &name).await;
            });
        });
    }
}

/// The first two are like a guest that gets next to no CPU. The last is written beside a program
/// that rewrites twice the guest's memory in 2 s.
#[test]
fn a_sync_that_outlasts_any_number_of_calls_keeps_its_files() {
    let syncs = [(Work::Volume, 1, 200), (Work::Volume, 100, 1), (Work::Bulk, 30, 1)];
    for (which, (work, writes, each_s)) in (0..3).flat_map(|which| syncs.map(|it| (which, it))) {
        scenario_times(1, hosts(2), async |world| {
            let _slow = world.trouble(Trouble::Guest);
            let (name, guest, ask) = about_to_end_by(world, which).await;
            guest.cache(work, writes, seconds(each_s));
            if work == Work::Bulk {
                guest.keep_rewriting(1000, Duration::from_millis(60));
            }
            insist(world, &ask.of(&name), seconds(220)).await;
            assert_eq!(guest.syncs_done(), 1, "its disks lack some of its files");
        });
    }
}

/// A program may log to the root disk meanwhile, which is no progress of the sync.
#[test]
fn a_guest_whose_bucket_takes_no_write_for_minutes_keeps_its_files() {
    for (which, logged_pages) in [(0, 0), (1, 0), (2, 0), (0, 600), (2, 600)] {
        scenario_times(1, hosts(2), async |world| {
            let (name, guest, ask) = about_to_end_by(world, which).await;
            guest.cache(Work::Volume, 2, Duration::ZERO);
            if logged_pages > 0 {
                guest.keep_rewriting(logged_pages, seconds(1));
            }
            let held = world.break_bucket(swallow_log_writes());
            assert_is_refused_for(world, &ask.clone().of(&name), seconds(130)).await;
            drop(held);
            insist(world, &ask.of(&name), seconds(60)).await;
            assert_eq!(guest.syncs_done(), 1, "the volume lacks some of its files");
        });
    }
}

/// The oracle demands that each call is answered within 10 s of the sync's last write.
#[test]
fn a_delete_that_waits_behind_another_is_refused_in_time_when_the_bucket_pauses() {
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
fn a_restore_or_a_delete_of_a_machine_without_a_volume_needs_no_sync() {
    scenario_times(2, hosts(2), async |world| {
        let (name, _hung) = (&populate(world, "m", 1, 0).await[0], world.trouble(Trouble::Guest));
        let checkpoint = world.call(Ask::Checkpoint.of(name)).await.expect("all is well");
        for ask in [Ask::Restore(checkpoint.checkpoint.expect("it has made one")), Ask::Delete] {
            count(world, name).await.expect("all is well");
            world.guests()[0].cache(Work::Disk, 1, FOR_EVER);
            world.call(ask.of(name)).await.expect("it keeps none of the guest's files");
        }
    });
}

#[test]
fn a_hung_guest_is_restored_by_one_forced_call_though_its_checkpoint_is_slow_to_read() {
    scenario_times(1, hosts(2), async |world| {
        let _hung = world.trouble(Trouble::Guest);
        let (name, guest, restore) = about_to_end(world, false).await;
        guest.cache(Work::Volume, 1, FOR_EVER);
        let _slow = world.break_bucket(bucket(None, Symptom::SlowLogListings(1900)));
        assert_eq!(code(&world.call(restore.clone().of(&name)).await), Some(Code::Unsynced));
        world.call(restore.forced(&name)).await.expect("no guest can refuse that");
    });
}

/// The guests sync in time, never sync, and never sync but keep writing.
#[test]
fn a_kill_waits_for_the_sync_for_a_minute_and_no_longer() {
    let syncs = [(1, seconds(50)), (1, FOR_EVER), (10_000, seconds(2))];
    for (is_at_timeout, (writes, time)) in
        [true, false].into_iter().flat_map(|it| syncs.map(|sync| (it, sync)))
    {
        let setup = Setup { timeout_s: is_at_timeout.then_some(3), ..hosts(2) };
        scenario_times(2, setup, async |world| {
            let _slow = world.trouble(Trouble::Guest);
            let (name, guest, _) = about_to_end(world, true).await;
            guest.cache(Work::VolumeBulk, writes, time);
            let asked = world.now();
            if !is_at_timeout {
                insist(world, &kill(&name), seconds(66)).await;
            }
            assert!(world.until(seconds(68), || !guest.is_alive()).await, "it was not killed");
            let has_synced = time == seconds(50);
            assert_eq!(guest.syncs_done(), u64::from(has_synced));
            assert!(has_synced || world.now() - asked > seconds(58), "it was forced too soon");
        });
    }
}

#[test]
fn a_second_kill_is_forced_a_minute_after_the_first_but_not_an_hour_after() {
    for (pause_s, expected) in [(70, None), (3600, Some(Code::Unsynced))] {
        scenario_times(1, hosts(2), async |world| {
            let _hung = world.trouble(Trouble::Guest);
            let (name, guest, _) = about_to_end(world, true).await;
            guest.cache(Work::Volume, 1, FOR_EVER);
            assert_eq!(code(&world.call(kill(&name)).await), Some(Code::Unsynced));
            world.pass_ms(1000 * pause_s).await;
            assert_eq!(code(&world.call(kill(&name)).await), expected);
        });
    }
}

#[test]
fn force_does_not_wait_behind_a_kill_at_a_timeout() {
    scenario_times(2, Setup { timeout_s: Some(3), ..hosts(2) }, async |world| {
        let _hung = world.trouble(Trouble::Guest);
        let (name, guest, ask) = about_to_end_by(world, 2).await;
        guest.cache(Work::Volume, 1, FOR_EVER);
        world.pass_ms(15_000).await;
        assert_is_forced_at_once(world, ask, &name).await;
    });
}

/// A machine whose guest did not sync for a lone host that exited, and a call that would end it.
async fn saved_unsynced(world: &World, which: u32) -> (Name, Ask) {
    let (name, guest, ask) = about_to_end_by(world, which).await;
    guest.cache(Work::Volume, 1, FOR_EVER);
    drop(guest);
    assert!(world.terminate(&owner_and_others(world, &name).0).await);
    (name, ask)
}

async fn add_host_without_memory(world: &World) -> Arc<Host> {
    let taker = world.add_host();
    let memory = HostMemory { total_bytes: 16 << 30, available_bytes: 0 };
    world.memory.lock().insert(taker.address(), memory);
    world.pass_ms(10_000).await;
    taker
}

/// Does `work` while every start of a guest takes so long.
async fn while_starts_take(world: &World, length: Duration, work: impl Future<Output = ()>) {
    *world.start_lingers_for.lock() = length;
    let keep_lingering = async {
        loop {
            *world.next_start_lingers.lock() = Some(Work::Read);
            world.pass_ms(100).await;
        }
    };
    futures::future::select(Box::pin(keep_lingering), Box::pin(work)).await;
    *world.next_start_lingers.lock() = None;
}

/// The call comes to a machine that is asleep, or to one whose guest is already being resumed.
#[test]
fn a_guest_that_was_saved_unsynced_is_resumed_and_syncs_however_slowly_it_starts() {
    let starts = [(0, 1), (0, 20), (25_000, 20)];
    for (which, (after_ms, start_s)) in (0..3).flat_map(|which| starts.map(|it| (which, it))) {
        scenario_times(2, hosts(1), async |world| {
            let _hung = world.trouble(Trouble::Guest);
            let (name, ask) = saved_unsynced(world, which).await;
            let syncs = world.oracle().counted("syncs");
            let taker = world.add_host();
            let ending = async {
                assert!(world.until(seconds(60), || taker.node().is_some()).await);
                world.pass_ms(after_ms).await;
                insist(world, &ask.of(&name), seconds(30)).await;
            };
            while_starts_take(world, seconds(start_s), ending).await;
            assert_eq!(world.oracle().counted("resumes"), 1);
            assert!(world.oracle().counted("syncs") > syncs, "its disks lack some of its files");
        });
    }
}

#[test]
fn a_guest_that_was_saved_unsynced_and_cannot_be_resumed_needs_force() {
    for (which, has_memory) in (0..3).flat_map(|which| [(which, true), (which, false)]) {
        scenario_times(1, hosts(1), async |world| {
            let _hung = world.trouble(Trouble::Guest);
            let (name, ask) = saved_unsynced(world, which).await;
            let ending = async {
                let taker = add_host_without_memory(world).await;
                if has_memory {
                    world.memory.lock().remove(&taker.address());
                }
                assert_is_refused_for(world, &ask.clone().of(&name), seconds(130)).await;
                assert_is_forced_at_once(world, ask, &name).await;
            };
            while_starts_take(world, FOR_EVER, ending).await;
        });
    }
}

#[test]
fn a_kill_waits_for_a_minute_for_a_guest_that_cannot_be_resumed() {
    for (is_at_timeout, has_memory) in [(true, true), (true, false), (false, true), (false, false)]
    {
        let setup = Setup { timeout_s: is_at_timeout.then_some(25), ..hosts(1) };
        scenario_times(1, setup, async |world| {
            let (_hung, began) = (world.trouble(Trouble::Guest), world.now());
            let (name, _) = saved_unsynced(world, 0).await;
            let killing = async {
                let taker = add_host_without_memory(world).await;
                if has_memory {
                    world.memory.lock().remove(&taker.address());
                }
                if !is_at_timeout {
                    insist(world, &kill(&name), seconds(72)).await;
                }
                let is_gone = || world.living(Kind::Machine).is_empty();
                assert!(world.until(seconds(110), is_gone).await, "it was not killed");
                assert!(world.now() - began > seconds(70), "it was forced too soon");
            };
            while_starts_take(world, FOR_EVER, killing).await;
        });
    }
}

/// The request is in the guest before the call, and ends 2 s into its sync.
#[test]
fn a_request_that_ends_during_the_sync_is_answered_only_if_the_guest_carries_on() {
    for (which, is_refused) in (0..3).flat_map(|it| [(it, false), (it, true)]) {
        scenario_times(2, hosts(2), async |world| {
            let _slow = world.trouble(Trouble::Guest);
            let (name, guest, ask) = about_to_end_by(world, which).await;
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
            guest.cache(Work::Volume, 1, seconds(20));
            guest.keep_busy(seconds(4));
            let (answer, ended) = futures::join!(count(world, &name), async {
                world.pass_ms(2000).await;
                world.call(ask.of(&name)).await
            });
            assert_eq!(code(&ended), Some(Code::Unsynced));
            answer.expect("a refused call has no effect");
        });
    }
}

/// The permit of a WebSocket whose head has left.
async fn begin_stream(world: &World, name: &Name) -> Permit {
    let host = owner_and_others(world, name).0;
    let access = Access::of_operator(host.env.now() + REQUEST_DEADLINE);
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
        guest.cache(Work::Volume, 1, seconds(40));
        let permit = begin_stream(world, &name).await;
        for _ in 0..3 {
            world.pass_ms(4000).await;
            permit.cleared().await.expect("the kill was put off");
        }
    });
}
