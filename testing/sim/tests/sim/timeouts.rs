//! A pause saves a machine and removes its timeout together, and no save keeps a timeout from being
//! put off.

use futures::future::join;
use roost_node::{MachineState, Timeout};
use roost_sim::{Ask, BucketFault, Setup, Symptom, Trouble, Work, World, name};
use roost_types::{Code, LogName, Name, PAGES_PER_MIB, Settings};

use crate::script::*;

fn with_timeouts() -> Setup {
    Setup { timeout_s: Some(100), ..hosts(1) }
}

/// Whether the machine has a timeout, going by the bucket.
fn has_timeout(world: &World, name: &Name) -> bool {
    let oracle = world.oracle();
    let machine = oracle.tail(&LogName::machine(name)).and_then(|record| record.machine());
    machine.expect("it exists").profile.timeout_unix_ms.is_some()
}

#[test]
fn a_machine_is_not_shown_as_paused_while_a_crash_would_bring_its_timeout_back() {
    scenario(with_timeouts(), async |world| {
        let name = &populate(world, "m", 1, 0).await[0];
        let node = world.hosts()[0].node().expect("it has started");
        let _slow = world.break_bucket(bucket(None, Symptom::Delayed(200, 0)));
        let watch = async {
            let is_running = || node.machines(None, 1)[0].state == MachineState::Running;
            assert!(is_running() && world.until(seconds(5), || !is_running()).await);
            assert!(!has_timeout(world, name), "it is asleep, and still has its timeout");
        };
        join(node.pause(name.into()), watch).await.0.expect("all is well");
    });
}

#[test]
fn a_pause_that_a_reboot_overtakes_is_not_refused_once_it_has_removed_the_timeout() {
    scenario(with_timeouts(), async |world| {
        let name = &populate(world, "m", 1, 0).await[0];
        let node = world.hosts()[0].node().expect("it has started");
        let _slow = world.break_bucket(bucket(None, Symptom::Delayed(300, 300)));
        let overtake = async {
            world.pass_ms(200).await;
            let stall = async {
                assert!(world.until(seconds(5), || !has_timeout(world, name)).await);
                world.break_bucket(bucket(None, Symptom::NoLogWrites))
            };
            join(world.call_at(&world.hosts()[0], Ask::Reboot.of(name)), stall).await
        };
        let (paused, _stalled) = join(node.pause(name.into()), overtake).await;
        assert_eq!(paused.map_err(|error| error.code), Err(Code::Interrupted));
    });
}

/// L50. The release waits for an upload that outlasts both the call and the old timeout.
#[test]
fn a_timeout_can_be_put_off_while_its_machine_is_being_moved() {
    scenario_times(3, Setup { timeout_s: Some(20), ..hosts(2) }, async |world| {
        let name = &populate(world, "m", 1, 0).await[0];
        let (owner, others) = owner_and_others(world, name);
        let stalled = world.break_bucket(bucket(Some(&owner), Symptom::NoLogWrites));
        world.drain(&owner, true).await;
        assert!(world.until(seconds(5), || world.oracle().counted("captures") > 0).await);
        world.pass_ms(500).await;
        let node = others[0].node().expect("it has started");
        // It cannot be told that this has been committed.
        let _ = node.set_timeout(name.into(), Timeout::In(600)).await;
        drop(stalled);
        world.pass_ms(40_000).await;
        assert!(is_on(world, name, &others[0]), "it was killed");
    });
}

/// Has a reboot wait for a checkpoint's commit until the old timeout has passed. The call that puts
/// the timeout off is sent at `sent_ms`, and the reboot at `reboot_ms`.
fn put_off_beside_a_reboot(sent_ms: u64, reboot_ms: u64) {
    scenario_times(3, Setup { timeout_s: Some(20), ..hosts(2) }, async |world| {
        let name = &populate(world, "m", 1, 0).await[0];
        let (owner, others) = owner_and_others(world, name);
        let stall = bucket(Some(&owner), Symptom::NoLogWrites);
        let stalled = world.break_bucket(BucketFault { spares_leases: true, ..stall });
        let reboot = async {
            world.pass_ms(reboot_ms).await;
            drop(world.call_at(&owner, Ask::Reboot.of(name)).await);
        };
        let put_off = async {
            world.pass_ms(sent_ms).await;
            let node = others[0].node().expect("it has started");
            drop(node.set_timeout(name.into(), Timeout::In(600)).await);
        };
        let recover = async {
            world.pass_ms(22_000).await;
            drop(stalled);
        };
        let checkpoint = world.call_at(&owner, Ask::Checkpoint.of(name));
        drop(futures::join!(checkpoint, reboot, put_off, recover).0);
        world.pass_ms(40_000).await;
        assert_eq!(code(&count(world, name).await), None, "its timeout has deleted it");
    });
}

/// L56. The call runs out of time before the reboot ends.
#[test]
fn a_timeout_can_be_put_off_while_a_reboot_waits_for_an_upload() {
    put_off_beside_a_reboot(3000, 1000);
}

/// L56. The call has had its 502, and its entry is still queued.
#[test]
fn a_reboot_does_not_cancel_a_new_timeout_that_waits_for_an_upload() {
    put_off_beside_a_reboot(1000, 12_000);
}

/// A machine that has changed so much memory that a checkpoint would first stage it.
async fn with_much_to_stage(world: &World) -> Name {
    let (machine, settings) = (name("m"), Settings { memory_mib: 128, ..Settings::default() });
    let settings = Settings { idle_timeout_ms: 0, ..settings };
    world.call(Ask::Create { settings, is_named: true }.of(&machine)).await.expect("it is free");
    count(world, &machine).await.expect("all is well");
    world.guests()[0].copy_zeros(64 * PAGES_PER_MIB);
    world.guests()[0].fall_behind(1);
    machine
}

/// The call's client gives up after 2 s, and the timeout is due soon after. Such a machine is
/// not staged.
#[test]
fn a_timeout_that_kills_can_be_removed_while_a_large_checkpoint_waits_for_the_bucket() {
    scenario_times(3, with_timeouts(), async |world| {
        let name = &with_much_to_stage(world).await;
        let node = world.hosts()[0].node().expect("it has started");
        world.pass_ms(96_000).await;
        let stall = BucketFault { spares_leases: true, ..bucket(None, Symptom::NoLogWrites) };
        let stalled = world.break_bucket(stall);
        let remove = async {
            world.pass_ms(100).await;
            tokio::select! {
                biased;
                _ = node.set_timeout(name.into(), Timeout::Never) => {}
                () = world.pass_ms(2000) => {}
            }
        };
        drop(join(world.call(Ask::Checkpoint.of(name)), remove).await.0);
        drop(stalled);
        world.pass_ms(20_000).await;
        assert_eq!(code(&count(world, name).await), None, "its timeout has deleted it");
        assert_eq!(world.oracle().counted("steps of staging"), 0, "it was staged");
    });
}

#[test]
fn a_checkpoint_whose_staging_meets_an_outage_blames_the_bucket() {
    scenario_times(3, hosts(1), async |world| {
        let name = &with_much_to_stage(world).await;
        let stall = BucketFault { spares_leases: true, ..bucket(None, Symptom::NoLogWrites) };
        let _stalled = world.break_bucket(stall);
        let refusal = format!("{:?}", world.call(Ask::Checkpoint.of(name)).await);
        assert!(refusal.contains("waiting for the bucket"), "{refusal}");
    });
}

/// L56. The owner is busy with the pause's sync until long after the other call has had its 502.
#[test]
fn a_timeout_that_nobody_waits_for_does_not_land_after_a_pause() {
    scenario(with_timeouts(), async |world| {
        let (name, _slow) = (&name("m"), world.trouble(Trouble::Guest));
        let settings = Settings { memory_mib: 128, idle_timeout_ms: 0, ..Settings::default() };
        world.call(Ask::Create { settings, is_named: true }.of(name)).await.expect("it is free");
        count(world, name).await.expect("all is well");
        let node = world.hosts()[0].node().expect("it has started");
        world.guests()[0].cache(Work::Bulk, 24, seconds(1) / 2);
        world.pass_ms(10).await;
        let set = async {
            world.pass_ms(1000).await;
            node.set_timeout(name.into(), Timeout::In(30)).await
        };
        let (paused, set) = join(node.pause(name.into()), set).await;
        assert_eq!((paused, set.map_err(|error| error.code)), (Ok(()), Err(Code::Interrupted)));
        world.pass_ms(5000).await;
        assert!(!has_timeout(world, name), "the paused machine is going to be deleted");
    });
}

/// L1027. The call comes while the pause is under way, after it, or after a move too.
#[test]
fn a_paused_machine_gets_no_timeout_that_kills_until_it_is_woken() {
    for (after_ms, moves) in [(1, false), (20, false), (300, false), (5000, false), (5000, true)] {
        scenario_times(3, Setup { timeout_s: Some(100), ..hosts(2) }, async |world| {
            let name = &populate(world, "m", 1, 0).await[0];
            let (owner, others) = owner_and_others(world, name);
            let [near, far] = [&owner, &others[0]].map(|it| it.node().expect("it has started"));
            let slow = world.break_bucket(bucket(None, Symptom::Delayed(200, 200)));
            let set = async {
                world.pass_ms(after_ms).await;
                if moves {
                    world.drain(&owner, true).await;
                    assert!(world.until(seconds(30), || is_on(world, name, &others[0])).await);
                }
                far.set_timeout(name.into(), Timeout::In(5)).await.map_err(|error| error.code)
            };
            let answers = join(near.pause(name.into()), set).await;
            assert_eq!(answers, (Ok(()), Err(Code::Unprocessable)), "after {after_ms} ms");
            drop(slow);
            world.pass_ms(120_000).await;
            assert_eq!(code(&count(world, name).await), None, "its timeout has deleted it");
            far.set_timeout(name.into(), Timeout::In(600)).await.expect("it is awake");
            assert!(has_timeout(world, name));
        });
    }
}

/// L1165. The extension is the first of the two commands of a connect.
#[test]
fn an_extension_wakes_a_paused_machine_in_one_step_and_undoes_no_later_pause() {
    scenario_times(3, with_timeouts(), async |world| {
        let name = &populate(world, "m", 1, 0).await[0];
        let node = world.hosts()[0].node().expect("it has started");
        let extend = || node.set_timeout(name.into(), Timeout::InAtLeast(30));
        let state = async || node.machine(name.into()).await.expect("it is kept").state;
        node.pause(name.into()).await.expect("all is well");
        for after_ms in [1, 5, 30, 300] {
            let pause = async {
                world.pass_ms(after_ms).await;
                node.pause(name.into()).await
            };
            let ((extended, woken), paused) =
                join(join(extend(), node.wake(name.into())), pause).await;
            assert_eq!((extended, woken.map(drop), paused), (Ok(()), Ok(()), Ok(())));
            world.pass_ms(60_000).await;
            assert!(state().await != MachineState::Running && !has_timeout(world, name));
        }
        extend().await.expect("all is well");
        assert!(state().await == MachineState::Running && has_timeout(world, name));
        node.pause(name.into()).await.expect("all is well");
    });
}
