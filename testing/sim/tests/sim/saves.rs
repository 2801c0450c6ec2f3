//! Saves whose owner is lost, or whose machine moves, before they are answered.

use futures::future::join;
use roost_node::Extras;
use roost_sim::{Ask, BucketFault, Call, NetworkFault, Symptom, World, name, ways};
use roost_types::{Code, LogName, Name, Purpose};

use crate::script::*;

fn saves() -> [Ask; 4] {
    [
        Ask::Flush,
        Ask::Suspend,
        Ask::Checkpoint,
        Ask::Fork { child: name("child"), checkpoint: None },
    ]
}

#[test]
fn a_save_whose_owner_is_lost_under_it_does_not_succeed_on_what_is_left() {
    for (save, is_killed) in saves().into_iter().flat_map(|it| [(it.clone(), true), (it, false)]) {
        scenario(hosts(3), async |world| {
            let name = &populate(world, "m", 1, 0).await[0];
            let (owner, others) = owner_and_others(world, name);
            world.pass_ms(2000).await;
            let _stuck = world.break_bucket(bucket(Some(&owner), Symptom::NoLogWrites));
            let lose = async {
                world.pass_ms(300).await;
                if is_killed {
                    world.kill(&owner);
                    world.send_crash_monitor(&owner).await;
                }
                (!is_killed).then(|| world.pause(&owner))
            };
            let (outcome, _paused) =
                join(world.call_at(&others[0], save.clone().of(name)), lose).await;
            assert_eq!(code(&outcome), Some(Code::Interrupted), "{save:?}: {outcome:?}");
            world.call_at(&others[0], save.clone().of(name)).await.expect("this is a new call");
        });
    }
}

#[test]
fn a_save_that_waits_for_an_owner_cut_off_from_the_bucket_does_not_succeed_on_what_is_left() {
    // The second flush waits in the mailbox, or for the lease, and never begins.
    for after_ms in [100, 2900] {
        with_and_without_relays(8, hosts(3), async |world| {
            let name = &populate(world, "m", 1, 0).await[0];
            let (owner, others) = owner_and_others(world, name);
            world.pass_ms(2000).await;
            let before = epoch(world, name);
            let _cut = world.break_bucket(bucket(Some(&owner), Symptom::Refused));
            let flush = async |after_ms| {
                world.pass_ms(after_ms).await;
                let outcome = world.call_at(&others[0], Ask::Flush.of(name)).await;
                match world.setup.has_relays {
                    true => assert_eq!(outcome.map(|it| it.epoch), Ok(before)),
                    false => assert!(code(&outcome).is_some_and(Code::is_retryable), "{outcome:?}"),
                }
            };
            join(flush(0), flush(after_ms)).await;
            assert_eq!(epoch(world, name) > before, !world.setup.has_relays);
        });
    }
}

#[test]
fn a_checkpoint_that_landed_before_its_owner_died_is_given_to_its_repeat() {
    scenario(hosts(3), async |world| {
        let name = &populate(world, "m", 1, 0).await[0];
        let (owner, others) = owner_and_others(world, name);
        world.pass_ms(2000).await;
        let before = epoch(world, name);
        let late = bucket(Some(&owner), Symptom::Delayed(0, 1000));
        let _late = world.break_bucket(BucketFault { spares_leases: true, ..late });
        let has_landed = || {
            let oracle = world.oracle();
            let machine = oracle.tail(&LogName::machine(name)).and_then(|it| it.machine());
            machine.is_some_and(|it| !it.checkpoints.is_empty())
        };
        let kill = async {
            assert!(world.until(seconds(5), has_landed).await);
            world.kill(&owner);
            world.send_crash_monitor(&owner).await;
        };
        let call = Call { key: Some("once".into()), ..Ask::Checkpoint.of(name) };
        let (first, ()) = join(world.call_at(&others[0], call.clone()), kill).await;
        assert_eq!(first.as_ref().map(|it| it.epoch), Ok(before));
        assert!(epoch(world, name) > before);
        assert_eq!(world.call_at(&others[1], call).await, first);
    });
}

#[test]
fn a_save_that_an_exiting_owner_never_answers_follows_its_machine() {
    for save in saves() {
        scenario(hosts(4), async |world| {
            let name = &populate(world, "m", 1, 0).await[0];
            let (owner, others) = owner_and_others(world, name);
            world.pass_ms(2000).await;
            let before = epoch(world, name);
            let from = std::slice::from_ref(&owner);
            let _cut = world.break_network(NetworkFault::Cut(ways(&others[..1], from)));
            let exit = async {
                world.pass_ms(50).await;
                assert!(world.terminate(&owner).await);
            };
            let (outcome, ()) = join(world.call_at(&others[0], save.clone().of(name)), exit).await;
            assert!(outcome.as_ref().is_ok_and(|it| it.epoch > before), "{save:?}: {outcome:?}");
        });
    }
}

/// Nobody takes the machine over while its host leaves, so the log shows no release.
#[test]
fn a_save_that_meets_a_host_which_has_left_with_everything_saved_succeeds() {
    for after_ms in (0..200).step_by(5) {
        scenario_times(1, hosts(2), async |world| {
            let name = &populate(world, "m", 1, 0).await[0];
            let (owner, others) = owner_and_others(world, name);
            world.call(Ask::Suspend.of(name)).await.expect("all is well");
            world.drain(&others[0], true).await;
            world.pass_ms(2000).await;
            let _shortage = world.trouble(roost_sim::Trouble::Shortage);
            let save = async {
                world.pass_ms(after_ms).await;
                world.call_at(&others[0], Ask::Checkpoint.of(name)).await
            };
            let take_again = async {
                world.terminate(&owner).await;
                world.drain(&others[0], false).await;
            };
            let (outcome, ()) = join(save, take_again).await;
            assert_ne!(code(&outcome), Some(Code::Interrupted), "{outcome:?}");
        });
    }
}

/// L628. The restore's host is stopped while the checkpoint is read back and the machine moves.
#[test]
fn a_restore_follows_a_move_unless_a_later_call_has_overtaken_it() {
    for is_overtaken in [true, false] {
        scenario(hosts(3), async |world| {
            let name = &populate(world, "m", 1, 0).await[0];
            let id = world.call(Ask::Checkpoint.of(name)).await.expect("all is well").checkpoint;
            world.call(Ask::Suspend.of(name)).await.expect("all is well");
            let (owner, others) = owner_and_others(world, name);
            world.drain(&others[0], true).await;
            world.pass_ms(4000).await;
            let slow = bucket(Some(&owner), Symptom::Delayed(2500, 0));
            let slow = world.break_bucket(BucketFault { spares_leases: true, ..slow });
            let meanwhile = async {
                world.pass_ms(100).await;
                drop(slow);
                let _stopped = world.pause(&others[0]);
                world.drain(&owner, true).await;
                assert!(world.until(seconds(2), || is_on(world, name, &others[1])).await);
                if is_overtaken {
                    world.call_at(&others[1], Ask::Reboot.of(name)).await.expect("all is well");
                }
                world.pass_ms(1000).await;
            };
            let restore = Ask::Restore(id.expect("it has made one")).of(name);
            let (outcome, ()) = join(world.call_at(&others[0], restore), meanwhile).await;
            assert_eq!(code(&outcome), is_overtaken.then_some(Code::Interrupted), "{outcome:?}");
            assert_eq!(epoch(world, name).0, 3, "only one of the two calls is carried out");
        });
    }
}

/// P1590. The same, but the restore's host has not heard of a reboot that came before the restore.
#[test]
fn a_restore_through_a_host_whose_replica_lags_is_overtaken_only_by_a_later_call() {
    for is_overtaken in [false, true] {
        scenario(hosts(3), async |world| {
            let name = &populate(world, "m", 1, 0).await[0];
            let id = world.call(Ask::Checkpoint.of(name)).await.expect("all is well").checkpoint;
            let (owner, others) = owner_and_others(world, name);
            world.drain(&others[0], true).await;
            world.pass_ms(4000).await;
            let cut = world.break_network(NetworkFault::Cut(ways(&world.hosts(), &others[..1])));
            for earlier in [Ask::Reboot, Ask::Suspend] {
                world.call_at(&owner, earlier.of(name)).await.expect("all is well");
            }
            drop(cut);
            let slow = bucket(Some(&owner), Symptom::Delayed(2500, 0));
            let slow = world.break_bucket(BucketFault { spares_leases: true, ..slow });
            let meanwhile = async {
                world.pass_ms(400).await;
                drop(slow);
                let _stopped = world.pause(&others[0]);
                world.drain(&owner, true).await;
                assert!(world.until(seconds(2), || is_on(world, name, &others[1])).await);
                if is_overtaken {
                    world.call_at(&others[1], Ask::Reboot.of(name)).await.expect("all is well");
                }
                world.pass_ms(1000).await;
            };
            let restore = Ask::Restore(id.expect("it has made one")).of(name);
            let (outcome, ()) = join(world.call_at(&others[0], restore), meanwhile).await;
            assert_eq!(code(&outcome), is_overtaken.then_some(Code::Interrupted), "{outcome:?}");
            assert_eq!(epoch(world, name).0, 4, "only one of the two calls is carried out");
        });
    }
}

/// P1593. The owner dies before it has told of a reboot, and a wake rescues the machine during the check.
#[test]
#[should_panic(expected = "a later call has overtaken")]
fn known_bug_a_restore_of_an_orphan_whose_row_lags_is_not_overtaken_by_its_rescue() {
    scenario_times(4, hosts(2), async |world| {
        let name = &populate(world, "m", 1, 0).await[0];
        let id = world.call(Ask::Checkpoint.of(name)).await.expect("all is well").checkpoint;
        let (owner, others) = owner_and_others(world, name);
        world.pass_ms(2000).await;
        let _cut = world.break_network(NetworkFault::Cut(ways(&world.hosts(), &others)));
        world.call_at(&owner, Ask::Reboot.of(name)).await.expect("all is well");
        world.kill(&owner);
        world.pass_ms(2000).await;
        await_lease_end(world, &owner).await;
        let slow = world.break_bucket(bucket(None, Symptom::SlowLogListings(1900)));
        let rescue = async {
            world.pass_ms(300).await;
            drop(slow);
            world.call_at(&others[0], Ask::Wake.of(name)).await.expect("all is well");
        };
        let restore = Ask::Restore(id.expect("it has made one")).of(name);
        let (outcome, ()) = join(world.call_at(&others[0], restore), rescue).await;
        assert!(outcome.is_ok(), "{outcome:?}");
    });
}

async fn is_told(world: &World, ask: Ask, name: &Name) -> bool {
    world.call(ask.of(name)).await.expect("all is well").went_back
}

#[test]
fn the_first_save_after_a_loss_is_told_of_it_however_late_it_comes() {
    for (save, loses_host) in saves().into_iter().flat_map(|it| [(it.clone(), true), (it, false)]) {
        scenario_times(2, hosts(3), async |world| {
            let name = &populate(world, "m", 1, 0).await[0];
            assert!(!is_told(world, Ask::Flush, name).await);
            if loses_host {
                world.kill(&owner_and_others(world, name).0);
            } else {
                world.guests()[0].crash();
            }
            world.pass_ms(200_000).await;
            // A move keeps the news.
            assert!(world.terminate(&owner_and_others(world, name).0).await);
            assert!(is_told(world, save.clone(), name).await, "{save:?}");
        });
    }
}

#[test]
fn saves_are_told_of_a_loss_for_two_minutes_and_a_fork_does_not_inherit_it() {
    scenario_times(2, hosts(3), async |world| {
        let (child, name) = (name("child"), &populate(world, "m", 1, 0).await[0]);
        world.kill(&owner_and_others(world, name).0);
        world.pass_ms(40_000).await;
        let fork = Ask::Fork { child: child.clone(), checkpoint: None };
        assert!(is_told(world, fork, name).await);
        assert!(!is_told(world, Ask::Suspend, &child).await);
        for (after_s, expected) in [(110, true), (20, false)] {
            world.executor.sleep(seconds(after_s)).await;
            for ask in [Ask::Status, Ask::Flush, Ask::Suspend] {
                assert_eq!(is_told(world, ask.clone(), name).await, expected, "{ask:?}");
            }
        }
    });
}

/// L622.
#[test]
fn e2bs_saves_fail_until_a_loss_is_accepted_however_long_they_are_repeated() {
    for purpose in [Purpose::Sandbox, Purpose::SnapshotOf(name("m0"))] {
        scenario_times(2, hosts(1), async |world| {
            let name = &populate(world, "m", 1, 0).await[0];
            let node = world.hosts()[0].node().expect("it has started");
            let extras = Extras { purpose: purpose.clone(), ..Extras::default() };
            world.guests()[0].crash();
            for _ in 0..20 {
                world.pass_ms(20_000).await;
                let forked = node.fork_with(name.into(), None, None, &extras, None).await;
                assert_eq!(forked.err().map(|it| it.code), Some(Code::Interrupted));
            }
            for is_refused in [true, false] {
                let call = node.for_call(world.hosts()[0].env.now() + seconds(9));
                call.pause(name.into()).await.expect("all is well");
                assert_eq!(call.saved_with_unaccepted_loss().is_some(), is_refused);
                let woken = node.wake(name.into()).await.expect("all is well");
                node.accept_going_back(name.into(), &woken).await.expect("all is well");
            }
        });
    }
}

#[test]
fn a_client_that_accepts_one_loss_is_still_told_of_the_next() {
    scenario_times(2, hosts(1), async |world| {
        let name = &populate(world, "m", 1, 0).await[0];
        let node = world.hosts()[0].node().expect("it has started");
        let mut seen = Vec::new();
        for _ in 0..2 {
            world.guests()[0].crash();
            world.pass_ms(3000).await;
            seen.push(node.wake(name.into()).await.expect("all is well"));
        }
        for (machine, is_left) in seen.iter().zip([true, false]) {
            node.accept_going_back(name.into(), machine).await.expect("all is well");
            assert_eq!(is_told(world, Ask::Status, name).await, is_left);
        }
    });
}

#[test]
fn a_machine_that_has_lost_nothing_is_not_said_to_have_gone_back() {
    for how in ["drain", "sigterm", "restart", "resignation", "second claim", "reboot"] {
        scenario_times(2, hosts(1), async |world| {
            let (name, owner) = (&populate(world, "m", 1, 0).await[0], world.hosts().remove(0));
            if how == "restart" {
                assert!(world.terminate(&owner).await);
            }
            let others = [world.add_host(), world.add_host()];
            world.pass_ms(2000).await;
            match how {
                "drain" => world.drain(&owner, true).await,
                "sigterm" => assert!(world.terminate(&owner).await),
                "resignation" => {
                    let _cut = split(world, std::slice::from_ref(&owner), &others);
                    world.pass_ms(15_000).await;
                }
                "second claim" => {
                    let _stopped = world.pause(&owner);
                    await_lease_end(world, &owner).await;
                }
                "reboot" => drop(world.call(Ask::Reboot.of(name)).await.expect("all is well")),
                _ => {}
            }
            world.pass_ms(40_000).await;
            assert!(epoch(world, name).0 > 1, "{how}");
            assert!(!is_told(world, Ask::Suspend, name).await, "{how}");
        });
    }
}
