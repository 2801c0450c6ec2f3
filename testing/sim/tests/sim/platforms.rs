//! Fleets in which only some hosts can resume a machine's memory.

use std::sync::Arc;

use roost_sim::{Ask, Host, World, name};
use roost_types::{LogName, Name, Platform};

use crate::script::*;

const OLD: Platform = Platform { qemu: (9, 2), kvm_processor: None, counter_mhz: 2300 };
const NEW: Platform = Platform { qemu: (10, 0), ..OLD };

/// Gives the first three hosts the old QEMU and the rest the new one, and has machines sleep on
/// each. Returns the old hosts and their machines.
async fn mid_upgrade(world: &World) -> (Vec<Arc<Host>>, Vec<Name>) {
    let mut hosts = world.hosts();
    for (number, host) in hosts.iter().enumerate() {
        world.platforms.lock().insert(host.address(), if number < 3 { OLD } else { NEW });
    }
    let names = populate(world, "m", 60, 100).await;
    world.executor.sleep(seconds(5)).await;
    hosts.truncate(3);
    let theirs = owned_by_any(world, &names, &hosts);
    (hosts, theirs)
}

#[test]
fn forks_moves_and_failovers_go_to_the_hosts_that_can_resume_the_memory() {
    scenario(hosts(6), async |world| {
        let (old, mut names) = mid_upgrade(world).await;
        for number in 0..10 {
            let child = name(format!("fork{number}"));
            let fork = Ask::Fork { child: child.clone(), checkpoint: None };
            world.call(fork.of(&names[0])).await.expect("all is well");
            names.push(child);
        }
        assert_eq!(owned_by_any(world, &names, &old), names);

        world.drain(&old[0], true).await;
        world.executor.sleep(seconds(20)).await;
        assert_eq!(owned_by_any(world, &names, &old[1..]), names);

        // Half of them are asked for, and the rest are taken over in the background.
        world.kill(&old[1]);
        for name in names.iter().step_by(2) {
            count(world, name).await.expect("it fails over");
        }
        world.executor.sleep(seconds(120)).await;
        assert_eq!(owned_by(world, &names, &old[2]), names);

        world.kill(&old[2]);
        for name in &names {
            count(world, name).await.expect("any host is better than none");
        }
    });
}

#[test]
fn a_fork_says_that_it_will_boot_once_no_host_can_resume_its_memory() {
    scenario_times(2, hosts(6), async |world| {
        let (old, names) = mid_upgrade(world).await;
        let keeps_memory = async |child| {
            let fork = Ask::Fork { child: name(child), checkpoint: None };
            world.call(fork.of(&names[0])).await.expect("all is well").memory_kept
        };
        assert_eq!(keeps_memory("before").await, Some(true));
        for host in &old {
            assert!(world.terminate(host).await);
        }
        world.executor.sleep(seconds(10)).await;
        assert_eq!(keeps_memory("after").await, Some(false));
    });
}

#[test]
fn a_guest_that_could_not_be_saved_at_first_is_not_drained_to_an_unlike_host() {
    for busy_s in [10, 20, 30] {
        scenario(hosts(6), async |world| {
            let (old, names) = mid_upgrade(world).await;
            let name = &owned_by(world, &names, &old[0])[0];
            count(world, name).await.expect("all is well");
            world.guests().iter().for_each(|guest| guest.run_short(u64::MAX));
            world.drain(&old[0], true).await;
            world.executor.sleep(seconds(busy_s)).await;
            assert!(is_on(world, name, &old[0]));
            world.guests().iter().for_each(|guest| guest.run_short(0));
            world.executor.sleep(seconds(30)).await;
            assert_eq!(owned_by_any(world, &names, &old[1..]), names);
        });
    }
}

#[test]
fn the_balancer_moves_no_machine_to_a_host_that_cannot_resume_its_memory() {
    scenario(hosts(3), async |world| {
        let (_, names) = mid_upgrade(world).await;
        let newcomers = [OLD, NEW].map(|platform| {
            let host = world.add_host();
            world.platforms.lock().insert(host.address(), platform);
            host
        });
        world.executor.sleep(seconds(120)).await;
        let has_any = |host: Arc<Host>| names.iter().any(|name| is_on(world, name, &host));
        assert_eq!(newcomers.map(has_any), [true, false]);
    });
}

#[test]
fn only_the_first_sleep_after_a_boot_costs_a_row() {
    scenario(hosts(3), async |world| {
        let name = &mid_upgrade(world).await.1[0];
        let tail = || world.oracle().tail(&LogName::machine(name)).expect("it exists").clone();
        let before = tail();
        assert_eq!(before.machine().expect("it lives").saved.platform, Some(OLD));
        world.call(Ask::Request(roost_sim::Work::Disk).of(name)).await.expect("all is well");
        world.call(Ask::Flush.of(name)).await.expect("all is well");
        world.call(Ask::Suspend.of(name)).await.expect("all is well");
        assert!(tail().position > before.position && tail().stamp == before.stamp);
    });
}

#[test]
fn a_machine_goes_to_a_host_that_can_resume_it_though_an_unlike_one_started_first() {
    scenario(hosts(5), async |world| {
        let (old, names) = mid_upgrade(world).await;
        let new = world.hosts().split_off(3);
        world.hosts().iter().for_each(|host| assert!(world.kill(host)));
        new.iter().for_each(|host| drop(world.restart(host)));
        let are_taken = || owned_by_any(world, &names, &new) == names;
        assert!(world.until(seconds(120), are_taken).await);

        old.iter().for_each(|host| drop(world.restart(host)));
        world.gather().await;
        for outcome in futures::future::join_all(names.iter().map(|it| count(world, it))).await {
            outcome.expect("all is well");
        }
        assert_eq!(owned_by_any(world, &names, &old), names);
        assert_eq!(world.oracle().counted("boots"), 60);
    });
}

#[test]
fn an_offer_that_failed_long_ago_does_not_cost_a_machine_its_memory() {
    scenario(hosts(5), async |world| {
        let (old, names) = mid_upgrade(world).await;
        let (name, new) = (&names[0], world.hosts().split_off(3));
        world.hosts().iter().for_each(|host| assert!(world.kill(host)));
        let new = Vec::from_iter(new.iter().map(|host| world.restart(host)));
        assert!(world.until(seconds(120), || owned_by_any(world, &names, &new) == names).await);
        let old = Vec::from_iter(old.iter().map(|host| world.restart(host)));
        world.gather().await;

        // The hosts that could resume it die as it is offered, and so does the one that asked for it.
        old.iter().for_each(|host| assert!(world.kill(host)));
        let entry = new.iter().find(|host| !is_on(world, name, host)).expect("there are two");
        let (asked, ()) = futures::join!(count_at(world, entry, name), async {
            world.pass_ms(100).await;
            world.kill(entry);
        });
        asked.expect_err("it is on offer");
        world.pass_ms(120_000).await;
        old.iter().for_each(|host| drop(world.restart(host)));
        world.gather().await;
        count(world, name).await.expect("all is well");
        assert!(old.iter().any(|host| is_on(world, name, host)), "it stayed on an unlike host");
        assert_eq!(world.oracle().counted("boots"), 60);
    });
}

/// L1891. The hosts that saved the memory can still run its processor, but boot their guests on another.
/// So it is after an import into a fleet that has named other processors.
#[test]
#[should_panic(expected = "went to a host that cannot resume it")]
fn known_bug_a_failover_goes_to_a_host_that_can_resume_a_processor_with_which_none_boots() {
    let on = |processor| Platform { kvm_processor: Some([processor; 4]), ..OLD };
    scenario(hosts(6), async |world| {
        let hosts = world.hosts();
        let (able, unable) = hosts.split_at(3);
        let boot_on = |hosts: &[Arc<Host>], platform| {
            world.platforms.lock().extend(hosts.iter().map(|it| (it.address(), platform)));
        };
        boot_on(able, on(1));
        boot_on(unable, on(2));
        let names = populate(world, "m", 60, 100).await;
        world.executor.sleep(seconds(5)).await;
        boot_on(able, on(3));
        world.executor.sleep(seconds(5)).await;
        let orphans = owned_by(world, &names, &able[0]);
        world.kill(&able[0]);
        for name in &orphans {
            count(world, name).await.expect("it fails over");
            let is_astray = unable.iter().any(|host| is_on(world, name, host));
            assert!(!is_astray, "{name} went to a host that cannot resume it");
        }
    });
}
