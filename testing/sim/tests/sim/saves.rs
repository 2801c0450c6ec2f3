//! Saves whose owner is lost, or whose machine moves, before they are answered.

use futures::future::join;
use roost_sim::{Ask, BucketFault, Call, NetworkFault, Symptom, name, ways};
use roost_types::{Code, LogName};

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
        scenario(hosts(3).without_relays(), async |world| {
            let name = &populate(world, "m", 1, 0).await[0];
            let (owner, others) = owner_and_others(world, name);
            world.pass_ms(2000).await;
            let before = epoch(world, name);
            let _cut = world.break_bucket(bucket(Some(&owner), Symptom::Refused));
            let flush = async |after_ms| {
                world.pass_ms(after_ms).await;
                let outcome = world.call_at(&others[0], Ask::Flush.of(name)).await;
                assert!(code(&outcome).is_some_and(Code::is_retryable), "{outcome:?}");
            };
            join(flush(0), flush(after_ms)).await;
            assert!(epoch(world, name) > before);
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
