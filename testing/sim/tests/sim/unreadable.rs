//! One object that cannot be read, in a store that serves all else.

use std::sync::Arc;

use roost_fence::lease::holder_at;
use roost_fence::tuning::{MAX_RECORDED_RIDE_OUT, held_for};
use roost_sim::{Ask, Host, Symptom, Work, World, name};
use roost_store::{Backend, Condition};
use roost_types::{Code, LogName, Name};

use crate::script::*;

#[test]
fn one_entry_or_lease_that_the_store_fails_keeps_no_host_from_becoming_ready() {
    for is_lease in [false, true] {
        scenario_times(2, hosts(2), async |world| {
            let names = populate(world, "m", 2, 0).await;
            let old = world.hosts();
            let prefix = match is_lease {
                true => {
                    let mut keys = world.store.contents().into_iter().map(|it| it.0);
                    keys.find(|key| holder_at(key) == Some(incarnation(&old[0])))
                        .expect("it is held")
                }
                false => LogName::machine(&names[0]).prefix(),
            };
            for host in &old {
                world.kill(host);
            }
            world.unreadable_prefixes.lock().push(prefix);
            let new = Vec::from_iter(old.iter().map(|host| world.restart(host)));
            let are_ready = || new.iter().all(|host| host.node().is_some_and(|it| it.is_ready()));
            assert!(world.until(seconds(30), are_ready).await, "is_lease: {is_lease}");
        });
    }
}

/// H1041. Without the crash monitor, nobody knows for how long the lease allowed its holder to answer.
#[test]
fn a_dead_hosts_damaged_lease_is_ended_by_its_crash_monitor_or_after_the_longest_ride_out() {
    for (has_monitor, is_known) in [(true, true), (false, true), (false, false)] {
        scenario_times(2, hosts(if is_known { 3 } else { 1 }), async |world| {
            let machine = &populate(world, "m", 1, 0).await[0];
            let owner = owner_and_others(world, machine).0;
            let mut keys = world.store.contents().into_iter().map(|it| it.0);
            let key = keys.find(|key| holder_at(key) == Some(incarnation(&owner))).expect("held");
            world.kill(&owner);
            world.pass_ms(200).await;
            world.store.put(&key, vec!["junk".into()], Condition::None).await.expect("it is there");
            if !is_known {
                world.add_host();
            }
            if has_monitor {
                world.send_crash_monitor(&owner).await;
            } else {
                let is_ended = || world.store.contents().iter().all(|it| it.1 != "junk");
                assert!(!world.until(held_for(MAX_RECORDED_RIDE_OUT), is_ended).await);
            }
            assert!(world.until(seconds(40), || !is_on(world, machine, &owner)).await);
            count(world, machine).await.expect("it has been taken over");
        });
    }
}

/// By then the name may have been through a whole life, and the damage may be another volume's.
#[test]
fn a_delete_that_reads_a_damaged_log_after_its_deadline_deletes_nothing() {
    scenario(hosts(1), async |world| {
        let volume = &name("v");
        world.call(Ask::CreateVolume.of(volume)).await.expect("all is well");
        let log = || -> Vec<_> {
            let prefix = LogName::volume(volume).prefix();
            world.store.contents().into_iter().filter(|it| it.0.starts_with(&prefix)).collect()
        };
        let birth = log().remove(0).0;
        world.store.put(&birth, vec!["junk".into()], Condition::None).await.expect("it is there");
        let damaged = log();

        // The first listing finds the damage in time, and the host is stopped during the next.
        let _slow = world.break_bucket(bucket(None, Symptom::SlowLogListings(500)));
        let (outcome, ()) = futures::join!(world.call(Ask::DeleteVolume.of(volume)), async {
            world.pass_ms(800).await;
            let _stopped = world.pause(&world.hosts()[0]);
            world.pass_ms(12_000).await;
        });
        outcome.expect_err("its deadline has passed");
        world.pass_ms(60_000).await;
        assert!(log() == damaged, "the delete went on after its deadline");
    });
}

/// The driver meets a pack of memory when it reads ahead, and the guest meets one of its root disk.
#[test]
fn a_start_that_fails_for_a_damaged_pack_is_refused_as_damaged_until_that_is_put_back() {
    for (work, save) in [(Work::Count, Ask::Suspend), (Work::Disk, Ask::Reboot)] {
        scenario_times(2, hosts(1), async |world| {
            let machine = &name("m");
            world.call(create(0).of(machine)).await.expect("all is well");
            for ask in [Ask::Request(work), save.clone(), Ask::Request(work), save.clone()] {
                world.call(ask.of(machine)).await.expect("all is well");
            }
            let (old, saved_in) = (&world.hosts()[0], epoch(world, machine));
            world.kill(old);
            old.medium.wipe();
            let new = world.restart(old);
            assert!(world.until(seconds(60), || epoch(world, machine) > saved_in).await);

            let log = LogName::machine(machine);
            let packs = world.oracle().tail(&log).expect("it was created").packs(&log);
            let mut sound = world.store.contents();
            sound.retain(|(key, _)| packs.iter().any(|pack| pack.key() == *key));
            for (key, bytes) in &sound {
                let junk = vec![vec![0; bytes.len()].into()];
                world.store.put(key, junk, Condition::None).await.expect("it is there");
            }
            // The oracle knows of no damage, and would object to the answer.
            let (node, woken) = (new.node().expect("it has taken the machine"), machine.clone());
            let outcome = new.process.run(async move { node.wake((&woken).into()).await }).await;
            let refusal = outcome.expect("its host lives").expect_err("its packs are junk");
            assert_eq!(refusal.code, Code::Damaged, "{work:?}: {refusal}");

            for (key, bytes) in sound {
                world.store.put(&key, vec![bytes], Condition::None).await.expect("it is there");
            }
            world.call(Ask::Wake.of(machine)).await.expect("the packs are back");
        });
    }
}

/// The log names an owner whose lease has ended, and no claim after that entry fences the real one.
#[test]
fn a_machine_whose_log_has_lost_its_living_owner_gets_no_second_one() {
    scenario(hosts(2), async |world| {
        let machine = &populate(world, "m", 1, 0).await[0];
        world.call(Ask::Suspend.of(machine)).await.expect("all is well");
        let prefix = LogName::machine(machine).prefix();
        let keys = || -> Vec<_> {
            let keys = world.store.contents().into_iter().map(|(key, _)| key);
            keys.filter(|key| key.starts_with(&prefix)).collect()
        };
        world.pass_ms(30_000).await;
        let early = keys();
        for _ in 0..3 {
            let (owner, _) = owner_and_others(world, machine);
            assert!(world.terminate(&owner).await);
            world.restart(&owner);
            world.pass_ms(30_000).await;
        }
        let (owner, others) = owner_and_others(world, machine);
        let lost = Vec::from_iter(keys().into_iter().filter(|key| !early.contains(key)));
        world.store.delete(&lost).await.expect("the store is well");

        let _cut = split(world, std::slice::from_ref(&owner), &others);
        for _ in 0..3 {
            let outcome = count_at(world, &others[0], machine).await;
            assert!(is_served_or_retryable(&outcome), "{outcome:?}");
        }
        let taken = Vec::from_iter(keys().into_iter().filter(|key| lost.contains(key)));
        assert!(taken.is_empty(), "{taken:?}");
    });
}

/// Has a machine with a volume taken over by a host that then cannot read the volume's log.
async fn take_without_its_volume(world: &World) -> (Name, Arc<Host>) {
    let machine = create_with_volume(world).await;
    world.call(Ask::Request(Work::Volume).of(&machine)).await.expect("all is well");
    world.call(Ask::Suspend.of(&machine)).await.expect("all is well");
    let (old, mut others) = owner_and_others(world, &machine);
    world.kill(&old);
    await_lease_end(world, &old).await;
    let new = others.remove(0);
    let (node, woken) = (new.node().expect("it has started"), machine.clone());
    let waking = new.process.run(async move { node.wake((&woken).into()).await });
    let (outcome, ()) = futures::join!(waking, async {
        // The takeover itself reads that log, before it claims the machine's.
        while !is_on(world, &machine, &new) {
            world.pass_ms(1).await;
        }
        world.unreadable_prefixes.lock().push(LogName::volume(&name("v")).prefix());
    });
    outcome.expect("its host lives").expect_err("the volume cannot be read");
    (machine, new)
}

#[test]
fn a_volume_whose_first_claim_fails_is_fenced_unasked() {
    scenario(hosts(2), async |world| {
        let (machine, _) = take_without_its_volume(world).await;
        world.pass_ms(300_000).await;
        world.unreadable_prefixes.lock().clear();
        let of_volume = || world.oracle().tail(&LogName::volume(&name("v"))).map(|it| it.epoch);
        let taken_in = Some(epoch(world, &machine));
        assert!(world.until(seconds(60), || of_volume() == taken_in).await, "it is not fenced");
    });
}

/// The oracle knows of no failing object, and would object to these answers.
#[test]
fn until_it_is_fenced_a_suspend_is_refused_and_so_for_a_minute_is_a_delete() {
    scenario(hosts(2), async |world| {
        let (machine, new) = take_without_its_volume(world).await;
        let ask = async |deletes: bool| {
            let (node, machine) = (new.node().expect("it has started"), machine.clone());
            let call = async move {
                match deletes {
                    true => node.delete((&machine).into()).await.map(drop),
                    false => node.suspend((&machine).into()).await.map(drop),
                }
            };
            new.process.run(call).await.expect("its host lives")
        };
        for deletes in [false, true] {
            let refusal = ask(deletes).await.expect_err("the old owner's write could still land");
            assert!(refusal.code.is_retryable(), "{refusal}");
        }
        world.pass_ms(60_000).await;
        ask(false).await.expect_err("the old owner's write could still land");
        world.call(Ask::Delete.of(&machine)).await.expect("a delete is the way out");
    });
}

/// H1375. A store that is only busy throttles for up to a minute, and that must not shorten the lists.
#[test]
fn objects_that_the_store_throttles_keep_hosts_unready_for_only_a_few_minutes() {
    // Among so many throttled reads, the limiter may shed that of the one sound log too.
    for (prefix, ends, listed) in [
        ("machines/m", true, 200..=200),
        ("machines/m1/", false, 199..=199),
        ("machines/m", false, 0..=1),
    ] {
        scenario_times(1, hosts(2), async |world| {
            populate(world, "m", 199, 0).await;
            populate(world, "other", 1, 0).await;
            let old = world.hosts();
            old.iter().for_each(|host| assert!(world.kill(host)));
            world.throttled_prefixes.lock().push(prefix.into());
            let new = Vec::from_iter(old.iter().map(|host| world.restart(host)));
            let ready = || new.iter().filter_map(|it| it.node()).filter(|it| it.is_ready());
            assert!(!world.until(seconds(100), || ready().count() > 0).await);
            world.throttled_prefixes.lock().retain(|_| !ends);
            assert!(world.until(seconds(200), || ready().count() == 2).await, "not ready");
            assert!(ready().all(|node| listed.contains(&node.machines(None, 1000).len())));
            world.throttled_prefixes.lock().clear();
            let are_listed = || ready().all(|node| node.machines(None, 1000).len() == 200);
            assert!(world.until(seconds(60), are_listed).await);
        });
    }
}

/// W1932. No object is at fault here, so none may be passed over, however long they all take.
#[test]
fn a_host_whose_store_is_only_busy_for_many_minutes_lists_every_machine_once_it_is_ready() {
    scenario_times(1, hosts(1), async |world| {
        populate(world, "m", 400, 0).await;
        populate(world, "other", 1, 0).await;
        let old = world.hosts().remove(0);
        assert!(world.kill(&old));
        world.throttle.lock().calls_per_s = Some(4);
        let host = world.restart(&old);
        let ready = || host.node().filter(|it| it.is_ready());
        assert!(world.until(seconds(3000), || ready().is_some()).await, "not ready");
        assert_eq!(ready().expect("it is ready").machines(None, 1000).len(), 401);
        world.throttle.lock().calls_per_s = None;
    });
}
