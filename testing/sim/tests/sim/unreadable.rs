//! One object that cannot be read, in a store that serves all else.

use roost_sim::{Ask, Symptom, Work, name};
use roost_store::{Backend, Condition};
use roost_types::{Code, LogName};

use crate::script::*;

#[test]
fn one_entry_or_lease_that_the_store_fails_keeps_no_host_from_becoming_ready() {
    for is_lease in [false, true] {
        scenario_times(2, hosts(2), async |world| {
            let names = populate(world, "m", 2, 0).await;
            let old = world.hosts();
            let prefix = match is_lease {
                true => format!("leases/{}", incarnation(&old[0])),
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
