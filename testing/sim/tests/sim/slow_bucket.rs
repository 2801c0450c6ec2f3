//! A bucket that is slow, for one host or for all, costs no living host its guests' memory.

use std::slice::from_ref;
use std::time::Duration;

use futures::future::join_all;
use roost_sim::{Ask, BucketFault, Symptom, Work, World, name};
use roost_types::Code;

use crate::script::*;

fn memories_lost(world: &World) -> u64 {
    world.oracle().counted("memories lost on living hosts")
}

#[test]
fn a_host_whose_every_call_is_slow_keeps_its_lease_and_goes_on_answering() {
    for (there_ms, back_ms) in [(550, 550), (0, 1100), (1100, 0), (1500, 1500)] {
        scenario_times(3, hosts(3), async |world| {
            let names = populate(world, "m", 6, 0).await;
            world.pass_ms(3000).await;
            let (before, (owner, others)) =
                (epochs(world, &names), owner_and_others(world, &names[0]));
            let _slow =
                world.break_bucket(bucket(Some(&owner), Symptom::Delayed(there_ms, back_ms)));
            let outcomes = traffic(world, &others[..1], &names, seconds(30)).await;
            assert_eq!(outcomes.iter().filter(|outcome| outcome.is_err()).count(), 0);
            assert_eq!((leases_given_up(world), epochs(world, &names)), (0, before));
        });
    }
}

#[test]
fn a_host_whose_bucket_is_too_slow_to_keep_its_lease_live_hands_its_machines_over() {
    for (there_ms, back_ms) in [(2500, 2500), (0, 5000)] {
        with_and_without_relays(3, hosts(3), async |world| {
            let names = populate(world, "m", 6, 0).await;
            world.pass_ms(3000).await;
            let (owner, others) = owner_and_others(world, &names[0]);
            let _slow =
                world.break_bucket(bucket(Some(&owner), Symptom::Delayed(there_ms, back_ms)));
            traffic(world, &others[..1], &names, seconds(70)).await;
            assert!(!names.iter().any(|name| is_on(world, name, &owner)));
            assert_eq!(memories_lost(world), 0);
        });
    }
}

/// Each renewal lands in time to keep the lease from being ended, and is heard of too late to use.
#[test]
fn a_host_whose_lease_is_never_live_hands_over_even_if_most_hosts_are_not_prompt() {
    for count in [2, 3] {
        with_and_without_relays(3, hosts(count), async |world| {
            let names = populate(world, "m", 6, 0).await;
            world.pass_ms(3000).await;
            let (_, others) = owner_and_others(world, &names[0]);
            let mut slow = world.hosts();
            slow.retain(|host| host.name != others[0].name);
            let delay = |host| world.break_bucket(bucket(Some(host), Symptom::Delayed(0, 7400)));
            let _slow: Vec<_> = slow.iter().map(|host| delay(host)).collect();
            traffic(world, &others[..1], &names, seconds(90)).await;
            assert!(names.iter().all(|name| is_on(world, name, &others[0])));
            assert_eq!(memories_lost(world), 0);
        });
    }
}

#[test]
fn hosts_that_are_each_alone_keep_their_leases_while_the_bucket_is_slow_for_all() {
    scenario_times(3, hosts(4), async |world| {
        let names = populate(world, "m", 4, 0).await;
        let (before, hosts) = (epochs(world, &names), world.hosts());
        let _cuts = [0, 1, 2].map(|nth| split(world, from_ref(&hosts[nth]), &hosts[nth + 1..]));
        world.pass_ms(5000).await;
        let now_and_then = BucketFault { percent: 30, ..bucket(None, Symptom::Slow(3500)) };
        let _slow = world.break_bucket(now_and_then);
        traffic(world, &hosts, &names, seconds(120)).await;
        assert_eq!((leases_given_up(world), epochs(world, &names)), (0, before));
    });
}

/// A write has landed unseen in the outage, so the host must first find out that it has.
#[test]
fn a_host_whose_bucket_stays_slow_after_an_outage_for_all_keeps_its_lease() {
    scenario_times(3, hosts(3), async |world| {
        let names = populate(world, "m", 6, 0).await;
        let (before, (owner, others)) = (epochs(world, &names), owner_and_others(world, &names[0]));
        let outage = world.break_bucket(bucket(None, Symptom::AnswerLost));
        world.pass_ms(10_000).await;
        let slow = world.break_bucket(bucket(Some(&owner), Symptom::Delayed(550, 550)));
        drop(outage);
        let recovery = async {
            world.pass_ms(9000).await;
            drop(slow);
        };
        futures::join!(recovery, traffic(world, &others[..1], &names, seconds(15)));
        assert_eq!((leases_given_up(world), epochs(world, &names)), (0, before));
    });
}

#[test]
fn a_host_that_loses_its_lease_to_a_slow_bucket_has_saved_its_guests_first() {
    with_and_without_relays(3, hosts(3), async |world| {
        let names = populate(world, "m", 6, 0).await;
        world.pass_ms(3000).await;
        let (owner, others) = owner_and_others(world, &names[0]);
        let _slow = world.break_bucket(bucket(Some(&owner), Symptom::Delayed(500, 30_000)));
        world.pass_ms(3000).await;
        if world.setup.has_relays {
            // Its peers keep its lease for it, and it hands its machines over.
            let is_empty = || !names.iter().any(|name| is_on(world, name, &owner));
            assert!(world.until(seconds(120), is_empty).await && leases_given_up(world) == 0);
        } else {
            assert!(world.until(seconds(12), || leases_given_up(world) == 1).await);
        }
        traffic(world, &others[..1], &names, seconds(5)).await;
        assert!(!names.iter().any(|name| is_on(world, name, &owner)));
        assert_eq!(memories_lost(world), 0);
    });
}

#[test]
fn a_dead_hosts_lease_is_ended_even_if_the_bucket_stays_slow_for_all() {
    scenario_times(3, hosts(3), async |world| {
        world.pass_ms(3000).await;
        let _slow = world.break_bucket(bucket(None, Symptom::Delayed(600, 600)));
        world.pass_ms(5000).await;
        world.kill(&world.hosts()[0]);
        world.pass_ms(30_000).await;
        assert_eq!(world.oracle().counted("leases ended"), 1);
    });
}

/// Kills a host while every call takes `each_way_ms` to arrive and as long to be answered. Times the
/// end of its lease and the first answer, before which every refusal is retryable and in time.
async fn fail_over_on_a_slow_bucket(world: &World, each_way_ms: u64) -> [Duration; 2] {
    let names = populate(world, "m", 3, 0).await;
    world.pass_ms(3000).await;
    let (owner, others) = owner_and_others(world, &names[0]);
    let _slow = world.break_bucket(bucket(None, Symptom::Delayed(each_way_ms, each_way_ms)));
    world.pass_ms(5000).await;
    let began = world.now();
    world.kill(&owner);
    let ended = async {
        assert!(world.until(seconds(40), || world.oracle().counted("leases ended") == 1).await);
        world.now() - began
    };
    let answered = async {
        refused_in_time_until_served(world, &others[0], &names[0]).await;
        world.now() - began
    };
    futures::join!(ended, answered).into()
}

#[test]
fn witnesses_end_a_dead_hosts_lease_sooner_than_others_would_on_a_slow_bucket() {
    scenario_times(3, hosts(3), async |world| {
        let [ended, _] = fail_over_on_a_slow_bucket(world, 600).await;
        assert!(ended < seconds(12), "{ended:?}");
    });
}

#[test]
fn a_failover_is_in_time_while_every_call_to_the_bucket_takes_800_ms() {
    scenario(hosts(3), async |world| {
        let [ended, answered] = fail_over_on_a_slow_bucket(world, 400).await;
        assert!(answered < seconds(10), "{ended:?}, {answered:?}");
    });
}

/// The calls that a failover makes in a row then take over 10 s by themselves.
#[test]
fn a_failover_on_a_still_slower_bucket_is_only_late() {
    scenario(hosts(3), async |world| {
        let [ended, answered] = fail_over_on_a_slow_bucket(world, 600).await;
        assert!(answered < seconds(30), "{ended:?}, {answered:?}");
        assert_eq!(world.oracle().counted("memories lost on living hosts"), 0);
    });
}

#[test]
fn a_host_can_join_while_its_bucket_is_slow() {
    scenario_times(3, hosts(2), async |world| {
        let host = world.add_host();
        let _slow = world.break_bucket(bucket(Some(&host), Symptom::Delayed(550, 550)));
        assert!(world.until(seconds(30), || host.node().is_some_and(|it| it.is_ready())).await);
        assert_eq!(world.oracle().lease_count(), 3);
    });
}

/// The creates are answered when the host has already found that it has nothing to save.
#[test]
fn a_leaving_host_waits_for_the_commits_of_a_machine_that_it_comes_to_own_late() {
    scenario_times(3, hosts(2), async |world| {
        let (entry, leaver) = (&world.hosts()[0], &world.hosts()[1]);
        let names: Vec<_> = (0..8).map(|number| name(format!("m{number}"))).collect();
        let fault = |symptom| BucketFault { spares_leases: true, ..bucket(Some(leaver), symptom) };
        let ask_all = |ask: Ask| {
            join_all(names.iter().map(move |name| world.call_at(entry, ask.clone().of(name))))
        };
        // The intent records are acknowledged, and then the births land unseen.
        let slow = world.break_bucket(fault(Symptom::Delayed(0, 500)));
        let faults = async {
            world.pass_ms(200).await;
            drop(slow);
            let _unanswered = world.break_bucket(fault(Symptom::AnswerLost));
            world.pass_ms(6000).await;
            world.break_bucket(fault(Symptom::Delayed(0, 500)))
        };
        let leave = async {
            world.pass_ms(1000).await;
            owned_by(world, &names, leaver);
            assert!(world.terminate(leaver).await);
        };
        let reboot = async {
            world.pass_ms(5000).await;
            ask_all(Ask::Reboot).await
        };
        let _ = futures::join!(ask_all(create(0)), faults, leave, reboot);
    });
}

#[test]
fn machines_are_handed_over_while_only_one_host_in_five_is_prompt() {
    with_and_without_relays(8, hosts(5), async |world| {
        let names = populate(world, "m", 6, 0).await;
        world.pass_ms(3000).await;
        let (_, others) = owner_and_others(world, &names[0]);
        let mut slow = world.hosts();
        slow.retain(|host| host.name != others[0].name);
        let delay = |host| world.break_bucket(bucket(Some(host), Symptom::Delayed(0, 7400)));
        let _slow: Vec<_> = slow.iter().map(|host| delay(host)).collect();
        traffic(world, &others[..1], &names, seconds(90)).await;
        assert!(count_at(world, &others[0], &names[0]).await.is_ok(), "machines are stranded");
        assert!(names.iter().all(|name| is_on(world, name, &others[0])));
        assert_eq!(memories_lost(world), 0);
    });
}

/// The oracle demands the answer within 10 s of when the bucket acknowledged the pack.
#[test]
fn a_save_that_stalls_after_a_pack_whose_answer_was_slow_is_refused_in_time() {
    let had_side_pack = std::cell::Cell::new(false);
    scenario_times(5, hosts(2), async |world| {
        let name = &populate(world, "m", 1, 0).await[0];
        let (owner, _) = owner_and_others(world, name);
        world.call(Ask::Request(Work::NewBulk).of(name)).await.expect("all is well");
        let slow = bucket(Some(&owner), Symptom::Delayed(0, 1800));
        let _slow = world.break_bucket(BucketFault { spares_leases: true, ..slow });
        // Its first pack is an entry if the host, going by its link, takes small steps.
        let packs = || ["side packs", "commits"].map(|what| world.oracle().counted(what));
        let before = packs();
        let stall = async {
            assert!(world.until(seconds(5), || packs() > before).await);
            world.break_bucket(bucket(Some(&owner), Symptom::SwallowedLogWrites))
        };
        let (flushed, _stalled) = tokio::join!(world.call(Ask::Flush.of(name)), stall);
        assert!(flushed.is_err());
        had_side_pack.set(had_side_pack.get() || packs()[0] > before[0]);
    });
    assert!(had_side_pack.get(), "no schedule stalled after a side pack");
}

/// The caller's host must itself know when the save last moved.
#[test]
fn a_save_that_stalls_and_then_loses_its_owner_is_refused_in_time() {
    scenario_times(1, hosts(3), async |world| {
        let name = &populate(world, "m", 1, 0).await[0];
        let (owner, others) = owner_and_others(world, name);
        world.call(Ask::Request(Work::Bulk).of(name)).await.expect("all is well");
        let slow = bucket(None, Symptom::Delayed(2500, 0));
        let _slow = world.break_bucket(BucketFault { spares_leases: true, ..slow });
        let stall = async {
            // Its first pack is on its way by then, and lands.
            world.pass_ms(1000).await;
            let stalled = world.break_bucket(bucket(None, Symptom::SwallowedLogWrites));
            world.pass_ms(8300).await;
            world.kill(&owner);
            stalled
        };
        drop(tokio::join!(world.call_at(&others[0], Ask::Flush.of(name)), stall));
    });
}

/// The checkpoint cannot be read back and restored by the call's first deadline.
#[test]
fn a_restore_that_cannot_wait_for_its_check_has_no_effect_and_its_repeat_gets_through() {
    scenario_times(3, hosts(2), async |world| {
        let machine = &populate(world, "m", 1, 0).await[0];
        world.call(Ask::Request(Work::Disk).of(machine)).await.expect("all is well");
        let made = world.call(Ask::Checkpoint.of(machine)).await.expect("all is well");
        let restore = Ask::Restore(made.checkpoint.expect("it has an id"));
        let slow = |symptom| BucketFault { spares_leases: true, ..bucket(None, symptom) };

        let before = epoch(world, machine);
        let fault = world.break_bucket(slow(Symptom::Delayed(0, 2400)));
        assert_eq!(code(&world.call(restore.clone().of(machine)).await), Some(Code::Unavailable));
        world.pass_ms(20_000).await;
        assert_eq!(epoch(world, machine), before);
        world.call(restore.clone().of(machine)).await.expect("its checkpoint has been read");
        drop(fault);

        let (fault, before) = (world.break_bucket(slow(Symptom::Swallowed)), epoch(world, machine));
        assert_eq!(code(&world.call(restore.clone().of(machine)).await), Some(Code::Unavailable));
        drop(fault);
        world.pass_ms(60_000).await;
        assert_eq!(epoch(world, machine), before);
        world.call(restore.of(machine)).await.expect("all is well");
    });
}

#[test]
fn a_restore_that_was_refused_behind_an_upload_keeps_nothing_else_waiting() {
    scenario_times(3, hosts(2), async |world| {
        let machine = &populate(world, "m", 1, 0).await[0];
        world.call(Ask::Request(Work::Count).of(machine)).await.expect("all is well");
        let _fault = world.break_bucket(bucket(None, Symptom::NoLogWrites));
        assert!(world.call(Ask::Suspend.of(machine)).await.is_err());
        let restored = world.call(Ask::Restore("mistyped".into()).of(machine)).await;
        assert_eq!(code(&restored), Some(Code::Unavailable));
        world.call(Ask::Request(Work::Count).of(machine)).await.expect("it wakes");
    });
}

/// W57. Each of these changes the machine's epoch or its host, and none is a later call.
#[test]
fn a_restore_is_not_overtaken_by_a_move_or_a_rescue_during_its_check() {
    for event in ["drain", "sigterm", "rescue"] {
        scenario_times(3, hosts(2), async move |world| {
            let machine = &populate(world, "m", 1, 0).await[0];
            world.call(Ask::Request(Work::Disk).of(machine)).await.expect("all is well");
            let made = world.call(Ask::Checkpoint.of(machine)).await.expect("all is well");
            let restore = Ask::Restore(made.checkpoint.expect("it has an id"));
            let (owner, others) = owner_and_others(world, machine);
            world.pass_ms(2000).await;
            if event == "rescue" {
                world.kill(&owner);
                world.pass_ms(2000).await;
                let _ = world.call_at(&others[0], Ask::Status.of(machine)).await;
                await_lease_end(world, &owner).await;
            }
            // Only the check meets the slow listings.
            let slow = world.break_bucket(bucket(None, Symptom::SlowLogListings(1900)));
            let meanwhile = async {
                world.pass_ms(300).await;
                drop(slow);
                match event {
                    "drain" => world.drain(&owner, true).await,
                    "sigterm" => assert!(world.terminate(&owner).await),
                    _ => drop(count_at(world, &others[0], machine).await),
                }
            };
            let (restored, ()) =
                tokio::join!(world.call_at(&others[0], restore.of(machine)), meanwhile);
            assert!(restored.is_ok(), "{event}: {restored:?}");
        });
    }
}

#[test]
fn a_restore_that_was_overtaken_does_not_follow_its_machine_in_a_move() {
    scenario_times(3, hosts(2), async move |world| {
        let machine = &populate(world, "m", 1, 0).await[0];
        world.call(Ask::Request(Work::Disk).of(machine)).await.expect("all is well");
        let made = world.call(Ask::Checkpoint.of(machine)).await.expect("all is well");
        let restore = Ask::Restore(made.checkpoint.expect("it has an id"));
        let (owner, others) = owner_and_others(world, machine);
        world.pass_ms(2000).await;
        let slow = world.break_bucket(bucket(None, Symptom::SlowLogListings(2900)));
        let meanwhile = async {
            world.pass_ms(1200).await;
            drop(slow);
            world.call(Ask::Reboot.of(machine)).await.expect("it is the last");
            world.drain(&owner, true).await;
        };
        let (restored, ()) =
            tokio::join!(world.call_at(&others[0], restore.of(machine)), meanwhile);
        assert_eq!(code(&restored), Some(Code::Interrupted));
    });
}

/// The client of the first call may have given up, and made the second.
#[test]
fn a_restore_that_is_overtaken_during_its_check_has_no_effect() {
    for is_repeated in [false, true] {
        scenario_times(3, hosts(2), async move |world| {
            let machine = &populate(world, "m", 1, 0).await[0];
            world.call(Ask::Request(Work::Disk).of(machine)).await.expect("all is well");
            let made = world.call(Ask::Checkpoint.of(machine)).await.expect("all is well");
            let restore = Ask::Restore(made.checkpoint.expect("it has an id"));
            let slow = bucket(None, Symptom::Delayed(0, 900));
            let _fault = world.break_bucket(BucketFault { spares_leases: true, ..slow });

            let later = async {
                world.pass_ms(300).await;
                let ask = if is_repeated { restore.clone() } else { Ask::Reboot };
                world.call(ask.of(machine)).await
            };
            let (first, later) = tokio::join!(world.call(restore.clone().of(machine)), later);
            later.expect("it is the last");
            assert_eq!(code(&first), Some(Code::Interrupted));
            let refusal = first.expect_err("it was overtaken");
            assert!(format!("{refusal:?}").contains("overtaken"), "{refusal:?}");
        });
    }
}
