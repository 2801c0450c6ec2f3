//! Bugs that seeds found, each scripted so that it does not depend on a seed's luck.

use roost_node::{HostStatus, MachineState};
use roost_sim::{Ask, BucketFault, Call, NetworkFault, Setup, Symptom, Trouble, Work, name, ways};
use roost_types::{Code, Kind, LogName, Settings};

use crate::script::*;

#[test]
fn a_call_that_had_effect_is_not_then_refused_as_if_it_had_none() {
    scenario(hosts(2), async |world| {
        let name = &populate(world, "m", 1, 0).await[0];
        let (owner, others) = owner_and_others(world, name);
        let lose_the_answer = async {
            let has_checkpoint = || {
                let machine = world.oracle().tail(&LogName::machine(name)).cloned();
                machine.is_some_and(|it| it.machine().is_some_and(|it| !it.checkpoints.is_empty()))
            };
            let slow = world.break_bucket(bucket(Some(&owner), Symptom::Slow(400)));
            // An earlier cut could keep the call from its owner, who may have to be connected to.
            while world.oracle().counted("captures") == 0 {
                world.pass_ms(1).await;
            }
            let cut = NetworkFault::Cut(ways(std::slice::from_ref(&owner), &others));
            let cut = world.break_network(cut);
            assert!(world.until(seconds(2), has_checkpoint).await);
            drop(slow);
            world.call_at(&owner, Ask::Delete.of(name)).await.expect("its owner can delete it");
            world.kill(&owner);
            cut
        };
        let (outcome, _cut) =
            futures::join!(world.call_at(&others[0], Ask::Checkpoint.of(name)), lose_the_answer);
        assert_eq!(code(&outcome), Some(Code::Interrupted));
    });
}

#[test]
fn a_fork_is_answered_within_ten_seconds_however_its_steps_share_them() {
    scenario(hosts(2), async |world| {
        let parent = &populate(world, "m", 1, 0).await[0];
        let (owner, others) = owner_and_others(world, parent);
        let away = |host| BucketFault { spares_leases: true, ..bucket(Some(host), Symptom::Busy) };
        let _owner_cannot_commit = world.break_bucket(away(&owner));
        // With a key, the fork first looks in the bucket for what it may have made before.
        let slow_look = world.break_bucket(away(&others[0]));
        let fork = Ask::Fork { child: name("child"), checkpoint: None }.of(parent);
        let began = world.now();
        let (outcome, ()) = futures::join!(
            world.call_at(&others[0], Call { key: Some("key".into()), ..fork }),
            async {
                world.pass_ms(3000).await;
                drop(slow_look);
            }
        );
        assert!(code(&outcome).is_some_and(Code::is_retryable));
        assert!(world.now() - began <= seconds(10));
        assert_eq!(world.living(Kind::Machine).len(), 1);
    });
}

#[test]
fn a_host_that_is_revoked_while_it_leaves_does_not_join_again() {
    scenario(hosts(3), async |world| {
        let name = &populate(world, "m", 1, 0).await[0];
        let (leaver, others) = owner_and_others(world, name);
        let pause = world.pause(&leaver);
        await_unasked_rescue(world, &leaver, name).await;
        // It cannot hand over what it believes that it has, and meanwhile finds itself revoked.
        let (has_left, ()) = futures::join!(world.terminate(&leaver), async {
            world.pass_ms(1).await;
            drop(pause);
        });
        assert!(has_left);
        count_at(world, &others[0], name).await.expect("its new host serves it");
        world.pass_ms(20_000).await;
        assert_eq!(world.oracle().counted("leases ended"), 1, "it left a second lease behind");
    });
}

#[test]
fn a_volume_that_is_being_made_when_its_host_leaves_is_made() {
    scenario(hosts(2), async |world| {
        let leaver = world.hosts().remove(0);
        let slow = BucketFault { spares_leases: true, ..bucket(Some(&leaver), Symptom::Slow(80)) };
        let _slow = world.break_bucket(slow);
        let made = world.call_at(&leaver, Ask::CreateVolume.of(&name("v")));
        let (made, has_left) = futures::join!(made, world.terminate(&leaver));
        assert!(made.is_ok() && has_left, "{made:?}");
    });
}

#[test]
fn a_machine_known_only_from_an_answer_is_not_listed_after_its_owner_deleted_it_and_died() {
    scenario(hosts(2), async |world| {
        let hosts = world.hosts();
        let (asker, owner) = (&hosts[0], &hosts[1]);
        world.drain(asker, true).await;
        let deaf = world.break_network(NetworkFault::Deaf(ways(&hosts[1..], &hosts[..1])));
        world.call_at(asker, create(0).of(&name("m"))).await.expect("calls get through");
        world.call_at(owner, Ask::Delete.of(&name("m"))).await.expect("its owner can delete it");
        world.pass_ms(1000).await;
        world.kill(owner);
        drop(deaf);
        assert_eq!(world.list_at(asker).map(|listed| listed.len()), Some(1));
        world.demand_agreement(seconds(30)).await;
    });
}

#[test]
fn a_volume_is_not_listed_after_a_host_deleted_it_and_died_without_telling() {
    // Before and after it has removed every trace of the volume from the index.
    for lives_on_ms in [0, 2000, 40_000] {
        scenario(hosts(2), async |world| {
            let hosts = world.hosts();
            world.call_at(&hosts[0], Ask::CreateVolume.of(&name("v"))).await.expect("all is well");
            let deaf = world.break_network(NetworkFault::Deaf(ways(&hosts[1..], &hosts[..1])));
            world.call_at(&hosts[1], Ask::DeleteVolume.of(&name("v"))).await.expect("it is free");
            let blind =
                BucketFault { spares_leases: true, ..bucket(Some(&hosts[0]), Symptom::Refused) };
            let blind = world.break_bucket(blind);
            world.pass_ms(lives_on_ms).await;
            world.kill(&hosts[1]);
            drop((deaf, blind));
            world.settle(false).await;
        });
    }
}

#[test]
fn what_a_deleted_machine_left_in_its_volume_is_collected_though_its_host_died() {
    scenario(hosts(2), async |world| {
        let machine = create_with_volume(world).await;
        for _ in 0..20 {
            world.call(Ask::Request(Work::Volume).of(&machine)).await.expect("all is well");
        }
        let (owner, _) = owner_and_others(world, &machine);
        world.call(Ask::Delete.of(&machine)).await.expect("all is well");
        world.kill(&owner);
        assert!(!world.oracle().garbage().is_empty());
        world.settle(false).await;
    });
}

#[test]
fn a_chain_of_deleted_forks_is_collected_at_once_though_their_names_are_in_use_again() {
    scenario(Setup { listing_page: 3, ..hosts(2) }, async |world| {
        let names: Vec<_> = (0..6).map(|number| name(format!("m{number}"))).collect();
        populate(world, "m", 1, 0).await;
        for pair in names.windows(2) {
            let fork = Ask::Fork { child: pair[1].clone(), checkpoint: None };
            world.call(fork.of(&pair[0])).await.expect("all is well");
            count(world, &pair[1]).await.expect("all is well");
            world.call(Ask::Delete.of(&pair[0])).await.expect("all is well");
            world.call(create(0).of(&pair[0])).await.expect("the name is free");
        }
        // Index scans have by now found each tombstone pinned, and will not look again for minutes.
        world.pass_ms(35_000).await;
        world.call(Ask::Delete.of(&names[5])).await.expect("all is well");
        assert!(world.until(seconds(20), || world.oracle().garbage().is_empty()).await);
    });
}

#[test]
fn a_repeated_fork_tells_the_epoch_of_the_first_time() {
    scenario(hosts(2), async |world| {
        let parent = &populate(world, "m", 1, 0).await[0];
        let fork = Ask::Fork { child: name("child"), checkpoint: None }.of(parent);
        let fork = Call { key: Some("key".into()), ..fork };
        let first = world.call(fork.clone()).await.expect("all is well");
        world.call(Ask::Delete.of(parent)).await.expect("all is well");
        world.pass_ms(1000).await;
        assert_eq!(world.call(fork).await, Ok(first));
    });
}

#[test]
fn rows_that_only_one_host_got_from_a_dead_author_reach_the_rest() {
    scenario(hosts(3), async |world| {
        let hosts = world.hosts();
        let (author, heard, unaware) = (&hosts[..1], &hosts[1..2], &hosts[2..]);
        let make = async |number: u32| {
            let call = Ask::CreateVolume.of(&name(format!("v{number}")));
            world.call_at(&author[0], call).await.expect("all is well");
        };
        let no_repair = NetworkFault::Deaf([ways(author, unaware), ways(&hosts, author)].concat());
        let no_repair = world.break_network(no_repair);
        let gap = world.break_network(NetworkFault::Deaf(ways(author, heard)));
        make(0).await;
        world.pass_ms(100).await;
        drop(gap);
        futures::future::join_all((1..20).map(make)).await;
        world.pass_ms(100).await;
        world.kill(&author[0]);
        drop(no_repair);
        world.pass_ms(10_000).await;
        let listed = unaware[0].node().expect("it has started").volumes(None, 100).await;
        let listed = listed.expect("no machine names them");
        assert!(listed.len() >= 19, "{listed:?}");
    });
}

#[test]
fn a_deletion_by_a_host_that_the_fleet_had_forgotten_reaches_the_rest() {
    scenario(hosts(2), async |world| {
        let (away, volumes) = (world.hosts().remove(0), (0..8).map(|it| name(format!("v{it}"))));
        for volume in volumes.clone() {
            world.call(Ask::CreateVolume.of(&volume)).await.expect("all is well");
        }
        let pause = world.pause(&away);
        assert!(world.until(seconds(200), || world.oracle().lease_count() == 1).await);
        drop(pause);
        let deletes = volumes.map(|volume| world.call_at(&away, Ask::DeleteVolume.of(&volume)));
        assert!(futures::future::join_all(deletes).await.iter().all(Result::is_ok));
        world.settle(false).await;
    });
}

#[test]
fn a_host_lists_what_it_created_and_not_what_it_wrongly_believes_that_it_owns() {
    // With a ride-out, the lease would outlast the 3 s whenever it already names a witness.
    with_and_without_relays(
        8,
        roost_sim::Setup { ride_out: seconds(0), ..hosts(2) },
        async |world| {
            let name = &populate(world, "m", 1, 0).await[0];
            let (stale, others) = owner_and_others(world, name);
            let _cut_off = world.break_bucket(bucket(Some(&stale), Symptom::Refused));
            world.executor.sleep(seconds(3)).await;
            world
                .call_at(&others[0], Ask::Delete.of(name))
                .await
                .expect("it is rescued and deleted");
            let made =
                world.call_at(&others[0], create(0).of(name)).await.expect("the name is free");
            world.pass_ms(1000).await;
            assert_eq!(world.list_at(&stale).expect("it runs")[0].epoch, made.epoch);
        },
    );
}

/// In some of these a host is told that it is down while it still suspects the other.
#[test]
fn no_suspicion_outlasts_a_short_partition() {
    scenario_times(400, hosts(2), async |world| {
        let hosts = world.hosts();
        let partition = split(world, &hosts[..1], &hosts[1..]);
        world.executor.sleep(world.chance.millis(3000..4500)).await;
        drop(partition);
        world.executor.sleep(seconds(10)).await;
        for node in hosts.iter().filter_map(|host| host.node()) {
            assert!(node.hosts().iter().all(|host| host.status == HostStatus::Alive));
        }
    });
}

/// In some of these the stray copy's connection survives the cut.
#[test]
fn a_stray_copy_of_an_answered_create_brings_no_machine_back() {
    with_and_without_relays(100, hosts(3), async |world| {
        let hosts = world.hosts();
        let call = Call { key: Some("key".into()), ..create(0).of(&name("m")) };
        // The first attempt goes to host 0, the only one that is willing, and is held up.
        futures::join!(world.drain(&hosts[1], true), world.drain(&hosts[2], true));
        world.pass_ms(500).await;
        let cut = world.break_network(NetworkFault::Cut(ways(&hosts[1..2], &hosts[..1])));
        let outage = world.break_bucket(bucket(Some(&hosts[0]), Symptom::Refused));
        let repeat = async {
            world.pass_ms(300).await;
            world.drain(&hosts[2], false).await;
            world.call_at(&hosts[2], call.clone()).await
        };
        let (first, second) = futures::join!(world.call_at(&hosts[1], call.clone()), repeat);
        drop(outage);
        if first.is_ok() && second.is_ok() {
            world.call_at(&hosts[2], Ask::Delete.of(&name("m"))).await.expect("its host is well");
            world.pass_ms(1500).await;
            drop(cut);
            world.executor.sleep(seconds(10)).await;
            assert_eq!(world.living(Kind::Machine), []);
        }
    });
}

#[test]
fn a_deleted_machine_is_not_listed_as_an_orphan_of_a_full_fleet() {
    scenario(Setup { slots: 1, is_crowded: true, ..hosts(2) }, async |world| {
        let names = populate(world, "m", 2, 0).await;
        let (owner, others) = owner_and_others(world, &names[0]);
        let deaf = world.break_network(NetworkFault::Deaf(ways(&world.hosts(), &others)));
        world.call_at(&owner, Ask::Delete.of(&names[0])).await.expect("its owner can delete it");
        world.pass_ms(1000).await;
        world.kill(&owner);
        drop(deaf);
        world.demand_agreement(seconds(20)).await;
    });
}

/// Others may read in the bucket that the lease has ended before its holder has heard so.
#[test]
fn a_request_that_waits_at_a_host_as_it_leaves_is_served() {
    scenario_times(100, hosts(2), async |world| {
        let name = &populate(world, "m", 1, 0).await[0];
        let (leaver, others) = owner_and_others(world, name);
        let _slow = world.break_bucket(bucket(Some(&leaver), Symptom::Slow(400)));
        let ask = async |number: u64| {
            world.pass_ms(20 * number).await;
            count_at(world, &others[0], name).await
        };
        let asks = futures::future::join_all((0..100).map(ask));
        let (outcomes, _) = futures::join!(asks, world.terminate(&leaver));
        assert!(outcomes.iter().all(Result::is_ok), "{:?}", outcomes.iter().find(|it| it.is_err()));
    });
}

/// Fence entries stay for ever, and to list them all took a page for every life or two here.
#[test]
fn a_fork_takes_no_longer_for_the_lives_that_its_names_have_had() {
    scenario_times(2, Setup { listing_page: 3, bucket_ms: 50, ..hosts(2) }, async |world| {
        let (parent, child) = (name("parent"), name("child"));
        let live_and_die = async |name| {
            for _ in 0..40 {
                world.call(create(0).of(name)).await.expect("the name is free");
                world.call(Ask::Delete.of(name)).await.expect("all is well");
            }
        };
        futures::join!(live_and_die(&parent), live_and_die(&child));
        world.call(create(0).of(&parent)).await.expect("the name is free");
        world.pass_ms(1000).await;
        let (fork, began) = (Ask::Fork { child, checkpoint: None }.of(&parent), world.now());
        world.call(Call { key: Some("key".into()), ..fork }).await.expect("all is well");
        assert!(world.now() - began < seconds(2), "{:?}", world.now() - began);
    });
}

#[test]
fn a_machine_whose_host_has_just_died_is_called_orphaned_and_not_asleep() {
    // A host that is cut off from the asker has not left its machines orphaned.
    for dies in [true, false] {
        scenario(hosts(2), async |world| {
            let name = populate(world, "m", 1, 50).await.remove(0);
            world.pass_ms(3000).await;
            let (owner, others) = owner_and_others(world, &name);
            let asker = others[0].node().expect("it has started");
            let _cut = (!dies).then(|| split(world, std::slice::from_ref(&owner), &others));
            assert!(!dies || world.kill(&owner));
            let asked = others[0].process.run(async move { asker.machine((&name).into()).await });
            let state = asked.await.expect("it runs").expect("it exists").state;
            assert_eq!(state, if dies { MachineState::Orphaned } else { MachineState::Unknown });
        });
    }
}

/// In some of these the first copy's connection survives the cut.
#[test]
fn a_stray_copy_of_an_answered_checkpoint_does_not_bring_it_back() {
    with_and_without_relays(100, hosts(3), async |world| {
        let name = &populate(world, "m", 1, 0).await[0];
        let (owner, others) = owner_and_others(world, name);
        let cut = NetworkFault::Cut(ways(&others[..1], std::slice::from_ref(&owner)));
        let cut = world.break_network(cut);
        // Its lease is ended, and it comes back as a new incarnation at the same address.
        let outage = world.break_bucket(bucket(Some(&owner), Symptom::Refused));
        let made = world.call_at(&others[0], Ask::Checkpoint.of(name)).await;
        drop(outage);
        let Some(id) = made.ok().and_then(|made| made.checkpoint) else { return };
        world.call_at(&others[0], Ask::DropCheckpoint(id).of(name)).await.expect("it was made");
        world.pass_ms(1500).await;
        futures::future::join_all(others.iter().map(|host| world.drain(host, true))).await;
        world.pass_ms(1500).await;
        drop(cut);
        world.pass_ms(5000).await;
        assert_eq!(world.oracle().counted("checkpoints"), 1);
    });
}

/// Under this much loss, one connection in ten is reset with its request still to be read.
#[test]
fn a_try_at_a_checkpoint_that_a_later_one_has_overtaken_does_nothing() {
    scenario(hosts(2), async |world| {
        let name = &populate(world, "m", 1, 0).await[0];
        let (owner, others) = owner_and_others(world, name);
        for _ in 0..20 {
            let lossy = world.break_network(NetworkFault::Lossy { percent: 40, delay_ms: 0 });
            let (made, ()) =
                futures::join!(world.call_at(&others[0], Ask::Checkpoint.of(name)), async {
                    world.pass_ms(1).await;
                    drop(lossy);
                });
            if let Some(id) = made.ok().and_then(|made| made.checkpoint) {
                world.call_at(&owner, Ask::DropCheckpoint(id).of(name)).await.expect("it was made");
            }
            world.pass_ms(4000).await;
        }
    });
}

/// The first try goes to the host that should rescue the machine, which gets it only by a later
/// move.
#[test]
fn a_try_at_a_checkpoint_does_nothing_at_a_host_that_gets_the_machine_later() {
    scenario_times(20, hosts(3), async |world| {
        let (names, hosts) = (populate(world, "m", 60, 0).await, world.hosts());
        let (entry, orphans) = (&hosts[1], owned_by(world, &names, &hosts[0]));
        world.kill(&hosts[0]);
        let lossy = world.break_network(NetworkFault::Lossy { percent: 40, delay_ms: 0 });
        let make_and_drop = async |name| {
            let made = world.call_at(entry, Ask::Checkpoint.of(name)).await;
            if let Some(id) = made.ok().and_then(|made| made.checkpoint) {
                let _ = world.call_at(entry, Ask::DropCheckpoint(id).of(name)).await;
            }
        };
        futures::join!(futures::future::join_all(orphans.iter().map(make_and_drop)), async {
            assert!(
                world.until(seconds(9), || orphans.iter().any(|it| is_on(world, it, entry))).await
            );
            world.pass_ms(200).await;
            drop(lossy);
            world.drain(entry, true).await;
            world.pass_ms(5000).await;
        });
    });
}

#[test]
fn no_request_goes_round_by_a_host_that_has_left() {
    scenario(hosts(3), async |world| {
        let name = &populate(world, "m", 1, 0).await[0];
        let (owner, others) = owner_and_others(world, name);
        let cut = split(world, &others[..1], std::slice::from_ref(&owner));
        while count_at(world, &others[0], name).await.is_err() {}
        drop(cut);
        let ask = async |number: u64| {
            world.pass_ms(3 * number).await;
            count_at(world, &others[0], name).await
        };
        let asks = futures::future::join_all((0..500).map(ask));
        let (outcomes, _) = futures::join!(asks, world.terminate(&others[1]));
        assert!(outcomes.iter().all(Result::is_ok), "{:?}", outcomes.iter().find(|it| it.is_err()));
    });
}

/// The flush that was held up is as old as the outage, so a second must follow it before any
/// answer.
#[test]
fn a_machine_whose_flush_is_overdue_answers_as_soon_as_the_bucket_is_back() {
    scenario(Setup { hiccup_percent: 0, ..hosts(1) }, async |world| {
        let name = &populate(world, "m", 1, 0).await[0];
        let fault =
            roost_sim::BucketFault { spares_leases: true, ..bucket(None, Symptom::Refused) };
        let outage = world.break_bucket(fault);
        world.pass_ms(30_000).await;
        world.call(Ask::Request(Work::Disk).of(name)).await.expect("it is not overdue yet");
        world.executor.sleep(world.chance.millis(60_000..64_000)).await;
        drop(outage);
        let back = world.now();
        count(world, name).await.expect("the bucket is back");
        assert!(world.now() - back < seconds(1), "{:?}", world.now() - back);
    });
}

#[test]
fn a_volume_is_not_listed_after_its_deleter_and_then_its_collector_died_without_telling() {
    scenario_times(16, hosts(3), async |world| {
        let (hosts, volume) = (world.hosts(), name("v"));
        world.call_at(&hosts[0], Ask::CreateVolume.of(&volume)).await.expect("all is well");
        world.pass_ms(1000).await;
        let deaf = world.break_network(NetworkFault::Deaf(ways(&hosts, &hosts)));
        let blind =
            BucketFault { spares_leases: true, ..bucket(Some(&hosts[0]), Symptom::Refused) };
        let blind = world.break_bucket(blind);
        world.call_at(&hosts[1], Ask::DeleteVolume.of(&volume)).await.expect("it is free");
        world.kill(&hosts[1]);
        let intents = || {
            world.store.contents().into_iter().filter(|(key, _)| key.starts_with("index/")).count()
        };
        assert!(world.until(seconds(60), || intents() < 2).await);
        world.kill(&hosts[2]);
        drop((deaf, blind));
        world.settle(false).await;
    });
}

#[test]
fn a_fork_whose_host_has_begun_to_lag_until_too_late_for_it_does_not_spin() {
    scenario_times(5, hosts(1), async |world| {
        let (parent, host) = (&populate(world, "m", 1, 0).await[0], world.hosts().remove(0));
        world.call(Ask::Suspend.of(parent)).await.expect("all is well");
        let fork = || world.call(Ask::Fork { child: name("child"), checkpoint: None }.of(parent));
        let slow = bucket(None, Symptom::Delayed(0, 2500));
        let slow = world.break_bucket(BucketFault { spares_leases: true, ..slow });
        let lag = async {
            world.pass_ms(100).await;
            drop(slow);
            let paused = world.pause(&host);
            world.pass_ms(5000).await;
            drop(paused);
            let keep_lagging = async {
                for _ in 0..2000 {
                    host.env.set_lag(seconds(3));
                    world.pass_ms(1).await;
                }
            };
            tokio::join!(fork(), keep_lagging)
        };
        let before = host.env.polls();
        drop(tokio::join!(fork(), lag));
        let polls = host.env.polls() - before;
        assert!(polls < 5000, "its host polled {polls} tasks");
    });
}

/// P38. The host that leaves never answers the save, so only the log can show that nothing was lost.
#[test]
fn a_save_of_a_machine_that_was_born_on_a_leaving_host_succeeds() {
    scenario(hosts(3), async |world| {
        let (hosts, name) = (world.hosts(), &name("m"));
        let [leaver, asker, taker] = &hosts[..] else { unreachable!() };
        world.drain(asker, true).await;
        world.drain(taker, true).await;
        world.pass_ms(2000).await;
        let slow = bucket(Some(leaver), Symptom::Delayed(700, 0));
        let slow = world.break_bucket(BucketFault { spares_leases: true, ..slow });
        let leave = async {
            world.pass_ms(200).await;
            world.drain(taker, false).await;
            world.pass_ms(500).await;
            assert!(world.terminate(leaver).await);
        };
        let save = async {
            world.call_at(asker, create(0).of(name)).await.expect("it had begun");
            drop(slow);
            let _cut = world.break_network(NetworkFault::Cut(ways(&hosts[1..2], &hosts[..1])));
            world.call_at(asker, Ask::Suspend.of(name)).await
        };
        let (saved, ()) = futures::join!(save, leave);
        assert!(saved.is_ok(), "{saved:?}");
    });
}

/// P39. A long call is routed again each time that its owner says that it is still moving.
#[test]
fn a_host_that_has_left_still_finishes_a_long_call_that_it_is_forwarding() {
    scenario_times(3, hosts(2), async |world| {
        let (name, _slow) = (&name("m"), world.trouble(Trouble::Guest));
        let settings = Settings { memory_mib: 128, idle_timeout_ms: 0, ..Settings::default() };
        world.call(Ask::Create { settings, is_named: true }.of(name)).await.expect("it is free");
        count(world, name).await.expect("all is well");
        let (_, others) = owner_and_others(world, name);
        world.guests()[0].cache(Work::Bulk, 40, seconds(1) / 2);
        let node = others[0].node().expect("it has started");
        let leave = async {
            world.pass_ms(500).await;
            others[0].process.run(async move { node.shut_down().await }).await
        };
        let node = others[0].node().expect("it has started");
        let name = name.clone();
        let save = others[0].process.run(async move { node.flush((&name).into()).await.map(drop) });
        let (saved, _) = futures::join!(save, leave);
        assert_eq!(saved, Some(Ok(())));
    });
}

/// P43.
#[test]
fn a_console_can_be_read_at_any_moment_of_a_move() {
    scenario(hosts(2), async |world| {
        let name = &populate(world, "m", 1, 0).await[0];
        let (owner, others) = owner_and_others(world, name);
        let node = others[0].node().expect("it has started");
        let read = async |number: u64| {
            world.pass_ms(20 * number).await;
            node.console(name.into()).await.expect("its machine only moves");
        };
        futures::join!(world.drain(&owner, true), futures::future::join_all((0..150).map(read)));
        assert!(is_on(world, name, &others[0]));
    });
}

/// H119.
#[test]
fn a_flush_that_stalls_behind_a_roll_back_is_answered_in_time() {
    assert_eq!(roost_sim::simulate(114_556_145_009_842, None).violation, None);
}
