//! What breaks at scale: rival rescuers, the stampede, a bucket that is away, and partitions.

use std::time::Duration;

use futures::future::join_all;
use roost_node::HostStatus;
use roost_sim::{Ask, NetworkFault, Setup, Symptom, Work, World, name, ways};
use roost_types::{Epoch, LogName, Name};

use crate::script::*;

#[test]
fn of_two_rescuers_whose_views_differ_for_a_minute_exactly_one_commits() {
    scenario(hosts(3), async |world| {
        let names = populate(world, "m", 24, 500).await;
        let hosts = world.hosts();
        let (dead, survivors) = (&hosts[0], &hosts[1..]);
        let orphans = owned_by(world, &names, dead);
        let deaf = world.break_network(NetworkFault::Deaf(ways(survivors, survivors)));
        world.kill(dead);
        // Each now believes that it is alone, and so ranks first for everything.
        let views_differ = async {
            world.executor.sleep(seconds(20)).await;
            for _ in 0..40 {
                for host in survivors {
                    let view = host.node().expect("it has started").hosts();
                    assert_eq!(view.iter().filter(|it| it.status == HostStatus::Alive).count(), 1);
                }
                world.executor.sleep(seconds(1)).await;
            }
        };
        let (outcomes, ()) =
            futures::join!(traffic(world, survivors, &orphans, seconds(60)), views_differ);
        assert!(
            outcomes.iter().all(|outcome| outcome.as_ref().is_ok_and(|it| it.epoch == Epoch(2)))
        );
        assert_eq!(world.oracle().counted("rescues"), orphans.len() as u64);
        drop(deaf);
        world.settle(false).await;
    });
}

#[test]
fn a_bucket_outage_of_a_minute_only_pauses_the_fleet() {
    for symptom in [Symptom::Refused, Symptom::Swallowed, Symptom::Busy] {
        scenario(hosts(3), async |world| {
            let awake = populate(world, "awake", 3, 0).await;
            let names = [awake, populate(world, "sleepy", 3, 500).await].concat();
            let (before, hosts) = (epochs(world, &names), world.hosts());
            let outage = world.break_bucket(bucket(None, symptom));
            let ends = world.executor.sleep(seconds(60));
            let outcomes = traffic(world, &hosts, &names, seconds(50)).await;
            assert!(outcomes.iter().all(is_served_or_retryable));
            assert!(outcomes.last().is_some_and(Result::is_err));
            ends.await;
            drop(outage);

            let back = world.now();
            // Until its next write succeeds, a host cannot know that the bucket is back.
            let count_with_retries = async |name| {
                while let Err(failure) = count(world, name).await {
                    assert!(failure.is_refusal() && world.now() - back < seconds(3), "{failure:?}");
                    world.pass_ms(100).await;
                }
            };
            join_all(names.iter().map(count_with_retries)).await;
            assert!(world.now() - back <= seconds(3), "{:?}", world.now() - back);
            world.settle(false).await;
            // The oracle has seen that within an epoch nothing was lost.
            assert_eq!(epochs(world, &names), before);
            assert_eq!(world.oracle().counted("leases ended"), 0);
        });
    }
}

#[test]
fn the_minority_of_a_partition_takes_nothing_and_replicas_agree_after_it() {
    scenario(hosts(5), async |world| {
        let names = populate(world, "m", 15, 500).await;
        let hosts = world.hosts();
        let (minority, majority) = hosts.split_at(2);
        let is_in_minority = |name: &Name| minority.iter().any(|host| is_on(world, name, host));
        let safe: Vec<_> = names.iter().filter(|name| !is_in_minority(name)).cloned().collect();
        let before = epochs(world, &safe);
        let partition = split(world, minority, majority);
        let outcomes = traffic(world, &hosts, &names, seconds(30)).await;
        assert!(outcomes.iter().all(is_served_or_retryable));
        assert_eq!(epochs(world, &safe), before);
        assert!(!names.iter().any(is_in_minority), "the majority serves everything by now");
        drop(partition);
        world.demand_agreement(seconds(10)).await;
        world.settle(false).await;
    });
}

/// Some of these heal while a host is counting who answers.
#[test]
fn an_even_split_takes_nothing_whenever_it_heals() {
    scenario_times(48, hosts(4), async |world| {
        let names = populate(world, "m", 8, 0).await;
        let (before, hosts) = (epochs(world, &names), world.hosts());
        let partition = split(world, &hosts[..2], &hosts[2..]);
        let heal = async {
            world.executor.sleep(world.chance.millis(6000..14_000)).await;
            drop(partition);
        };
        futures::join!(traffic(world, &hosts, &names, seconds(20)), heal);
        assert_eq!(leases_given_up(world), 0);
        assert_eq!(epochs(world, &names), before);
    });
}

#[test]
fn a_crashed_hosts_machine_answers_long_before_its_lease_would_have_run_out() {
    scenario(Setup { hiccup_percent: 0, bucket_ms: 25, ..hosts(1) }, async |world| {
        let names = populate(world, "m", 1, 1).await;
        let dead = world.hosts().remove(0);
        (0..2).for_each(|_| drop(world.add_host()));
        world.gather().await;
        world.pass_ms(1000).await;
        assert_eq!(owned_by(world, &names, &dead).len(), 1);
        world.kill(&dead);
        let killed = world.now();
        futures::join!(world.send_crash_monitor(&dead), insist(world, &names[0]));
        // A watch alone would not look a second time until 800 ms had passed.
        assert!(world.now() - killed < Duration::from_millis(700), "{:?}", world.now() - killed);
    });
}

/// Kills a host that has 1,000 sleeping machines, with the bucket limited to 1,000 calls a second.
/// Returns those, and some sleeping machines of the survivors.
async fn kill_a_full_host(world: &World) -> (Vec<Name>, Vec<Name>) {
    let orphans = populate(world, "m", 1000, 200).await;
    let dead = world.hosts().remove(0);
    (0..7).for_each(|_| drop(world.add_host()));
    world.gather().await;
    let bystanders = populate(world, "bystander", 20, 50).await;
    world.pass_ms(1000).await;
    assert_eq!(owned_by(world, &orphans, &dead).len(), 1000);
    world.oracle().take_chunk_reads();
    world.throttle.lock().calls_per_s = Some(1000);
    world.kill(&dead);
    (orphans, bystanders)
}

/// Asks until it is served, as a client should.
async fn insist(world: &World, name: &Name) {
    let _swamped = world.trouble(roost_sim::Trouble::Shortage);
    for _ in 0..3 {
        let outcome = world.call(Ask::Request(Work::Read).of(name)).await;
        assert!(is_served_or_retryable(&outcome), "{outcome:?}");
        if outcome.is_ok() {
            return;
        }
    }
    panic!("{name} was refused three times");
}

#[test]
fn a_stampede_costs_no_lease_and_holds_up_no_warm_wake() {
    scenario_times(2, Setup { hiccup_percent: 0, ..hosts(1) }, async |world| {
        let (orphans, bystanders) = kill_a_full_host(world).await;
        let wake_in_turn = async {
            for name in bystanders.iter().cycle().take(60) {
                let began = world.now();
                count(world, name).await.expect("a bystander is served");
                // Twice the most that the network and a simulated guest can take by themselves.
                assert!(
                    world.now() - began < Duration::from_millis(26),
                    "{:?}",
                    world.now() - began
                );
                world.pass_ms(250).await;
            }
        };
        futures::join!(join_all(orphans.iter().map(|name| insist(world, name))), wake_in_turn);
        assert_eq!(world.oracle().counted("leases ended"), 1);
        assert_eq!(world.oracle().counted("rescues"), 1000);
    });
}

#[test]
fn a_stampede_on_few_survivors_leaves_their_own_wakes_the_cpu_and_still_ends_in_time() {
    stampede_on(8);
}

/// P850. To end within 10 s, the rescues must use most of so few cores.
#[test]
#[should_panic(expected = "p99: ")]
fn known_bug_a_stampede_leaves_other_wakes_the_cpu_where_four_survivors_share_two_cores() {
    stampede_on(2);
}

/// As in the trial `stampede`, but with no limit on the bucket, so that `failover` must hold too.
fn stampede_on(cores: usize) {
    let hardware = Some(roost_sim::Hardware { computers: 1, cores, bucket_servers: 32 });
    let setup = Setup { hardware, has_priority: true, ..roost_sim::peak::fleet(1) };
    scenario_times(1, setup, async |world| {
        let orphans = populate(world, "m", 1000, 200).await;
        let dead = world.hosts().remove(0);
        (0..4).for_each(|_| drop(world.add_host()));
        world.gather().await;
        let bystanders = populate(world, "bystander", 100, 300).await;
        world.pass_ms(1000).await;
        assert_eq!(owned_by(world, &orphans, &dead).len(), 1000);
        let p99 = async || {
            let wake = async |(nth, name): (u64, _)| {
                world.pass_ms(25 * nth).await;
                let began = world.now();
                count(world, name).await.expect("a bystander is served");
                world.now() - began
            };
            let mut waits = join_all((0..320).zip(bystanders.iter().cycle()).map(wake)).await;
            waits.sort_unstable();
            waits[316]
        };
        let calm = p99().await;
        world.kill(&dead);
        let killed = world.now();
        let (during, _) =
            futures::join!(p99(), join_all(orphans.iter().map(|name| insist(world, name))));
        println!("p99: {calm:?} before, {during:?} during");
        assert!(during <= 2 * calm, "p99: {calm:?} before, {during:?} during");
        assert!(world.now() - killed < seconds(10), "{:?}", world.now() - killed);
    });
}

/// The bucket needs half a minute for this, so most requests cannot be served in their ten seconds.
#[test]
fn a_stampede_too_large_for_the_bucket_is_served_at_its_pace() {
    const CALLS_PER_S: u32 = 250;
    scenario_times(1, hosts(1), async |world| {
        let (orphans, _) = kill_a_full_host(world).await;
        world.throttle.lock().calls_per_s = Some(CALLS_PER_S);
        let (_swamped, began) = (world.trouble(roost_sim::Trouble::Shortage), world.now());
        let ask = async |name| loop {
            let outcome = world.call(Ask::Request(Work::Read).of(name)).await;
            assert!(is_served_or_retryable(&outcome) && world.now() - began < seconds(120));
            if outcome.is_ok() {
                break world.now() - began;
            }
            world.pass_ms(1000).await;
        };
        let mut waits = join_all(orphans.iter().map(ask)).await;
        waits.sort_unstable();
        let [tenth, half, all] = [100, 500, 999].map(|nth| waits[nth]);
        println!("a tenth were served in {tenth:?}, half in {half:?}, and all in {all:?}");
        assert!(tenth < seconds(14) && half < seconds(28) && all < seconds(50));
        assert_eq!(world.oracle().counted("leases ended"), 1);
    });
}

#[test]
fn a_rescued_machine_that_nobody_asks_for_is_not_read() {
    scenario_times(2, hosts(1), async |world| {
        let (orphans, _) = kill_a_full_host(world).await;
        let (asked, unasked) = orphans.split_at(500);
        join_all(asked.iter().map(|name| insist(world, name))).await;
        world.demand_agreement(seconds(60)).await;
        let read = world.oracle().take_chunk_reads();
        assert!(asked.iter().all(|name| read.contains(&LogName::machine(name))));
        assert!(!unasked.iter().any(|name| read.contains(&LogName::machine(name))));
    });
}

#[test]
fn an_even_split_that_heals_for_one_host_a_little_later_takes_nothing() {
    scenario_times(8, hosts(6), async |world| {
        let names = populate(world, "m", 18, 0).await;
        let (before, hosts) = (epochs(world, &names), world.hosts());
        let partition = split(world, &hosts[..3], &hosts[3..]);
        let heal = async {
            world.pass_ms(15_000).await;
            let straggler = split(world, &hosts[..5], &hosts[5..]);
            drop(partition);
            world.pass_ms(4000).await;
            drop(straggler);
        };
        futures::join!(traffic(world, &hosts, &names, seconds(30)), heal);
        assert_eq!(leases_given_up(world), 0);
        assert_eq!(epochs(world, &names), before);
    });
}

/// When every host watched every peer that it missed, and every census read their leases, this
/// grew with the square of the fleet, and at 400 hosts kept leases from being renewed.
#[test]
fn a_large_fleet_that_is_split_in_two_reads_few_leases() {
    scenario_times(1, hosts(80), async |world| {
        let names = populate(world, "m", 160, 0).await;
        let (before, hosts) = (epochs(world, &names), world.hosts());
        let _partition = split(world, &hosts[..40], &hosts[40..]);
        let reads_before = world.oracle().counted("leases read");
        let ask = |(number, host)| {
            let (entry, names) = (std::slice::from_ref(host), &names[number % 2 * 80..][..80]);
            async move {
                for _ in 0..2 {
                    traffic(world, entry, names, seconds(1)).await;
                }
            }
        };
        let began = world.now();
        futures::future::join_all(hosts.iter().enumerate().map(ask)).await;
        let reads = world.oracle().counted("leases read") - reads_before;
        let per_host_s = reads as f64 / 80.0 / (world.now() - began).as_secs_f64();
        println!("{per_host_s:.1} leases read a second, by each host");
        assert!(per_host_s < 15.0);
        assert_eq!(epochs(world, &names), before);
    });
}

#[test]
fn forks_that_wake_on_every_host_at_once_read_their_parent_about_once() {
    scenario(hosts(12), async |world| {
        let parent = &populate(world, "parent", 1, 500).await[0];
        world.pass_ms(3000).await;
        let forks: Vec<_> = (0..60).map(|number| name(format!("fork{number}"))).collect();
        for fork in &forks {
            let ask = Ask::Fork { child: fork.clone(), checkpoint: None }.of(parent);
            world.call(ask).await.expect("nothing is wrong");
        }
        let before = world.oracle().counted("reads of chunks");
        let answers = join_all(forks.iter().map(|fork| count(world, fork))).await;
        assert!(answers.iter().all(Result::is_ok));
        // A read may be hedged. Without a home, each of the other 11 hosts makes at least one.
        let reads = world.oracle().counted("reads of chunks") - before;
        assert!((1..=4).contains(&reads), "{reads} reads");
    });
}
