//! Fleets too large for every host to react to every loss. `examples/mass_failure.rs` has the full
//! size.

use std::net::SocketAddr;
use std::time::Duration;

use futures::future::join_all;
use roost_fence::lease::TERM;
use roost_fence::tuning::recorded_ride_out;
use roost_sim::{Ask, NetworkFault, Setup, Trouble, World, name, ways};
use roost_types::tuning::DEFAULT_RIDE_OUT;
use roost_types::{Kind, Name};

use crate::script::*;

fn steady(count: usize) -> Setup {
    Setup { hiccup_percent: 0, ..hosts(count) }
}

/// Machines that have never run, which is quick.
async fn create_many(world: &World, count: usize) -> Vec<Name> {
    let names: Vec<_> = (0..count).map(|number| name(format!("m{number}"))).collect();
    for batch in names.chunks(500) {
        let made = join_all(batch.iter().map(|name| world.call(create(0).of(name)))).await;
        assert!(made.iter().all(Result::is_ok));
    }
    names
}

fn restart_all(world: &World) {
    for host in world.hosts() {
        world.kill(&host);
        world.restart(&host);
    }
}

/// Most hosts are not appointed to watch a given lease, and gossip is slow to alert those that are.
#[test]
fn one_request_at_any_host_starts_the_term_of_a_lost_one() {
    scenario_times(1, steady(64), async |world| {
        let names = create_many(world, 128).await;
        for name in &names[..6] {
            let (owner, others) = owner_and_others(world, name);
            world.kill(&owner);
            let killed = world.now();
            count_at(world, &others[0], name).await.expect("it is rescued");
            let waited = world.now() - killed;
            assert!(waited < TERM + seconds(1) / 2, "{waited:?}");
        }
    });
}

/// Each new incarnation has a dead one's address. When requests were sent there again and again,
/// and every host took itself for one of a small fleet, the calls kept new leases from being
/// renewed.
#[test]
fn a_fleet_that_restarts_under_load_ends_the_old_leases_in_a_term_with_few_calls() {
    restart_under_load(Duration::ZERO, TERM, 150);
}

/// No witness is left, so this is the price of riding out an outage.
#[test]
fn with_a_ride_out_it_ends_them_once_that_is_over() {
    restart_under_load(DEFAULT_RIDE_OUT, recorded_ride_out(DEFAULT_RIDE_OUT), 250);
}

fn restart_under_load(ride_out: Duration, leases_last: Duration, max_calls: u64) {
    const HOSTS: u64 = 64;
    scenario_times(1, Setup { ride_out, ..steady(HOSTS as usize) }, async |world| {
        let names = create_many(world, 256).await;
        let (_swamped, before) = (world.trouble(Trouble::Shortage), world.now());
        let calls_before = world.oracle().counted("calls on leases");
        restart_all(world);
        // A host takes no request until its four calls to the bucket, of up to 60 ms each, are
        // over.
        let hosts = world.hosts();
        let have_started = || hosts.iter().all(|host| host.node().is_some());
        assert!(world.until(seconds(1) / 4, have_started).await);
        let ask = |(number, host)| {
            traffic(world, std::slice::from_ref(host), &names[number % 4 * 64..][..64], seconds(1))
        };
        let watch = async {
            world.until(seconds(10), || world.oracle().counted("leases ended") == HOSTS).await;
            (world.now() - before, world.oracle().counted("calls on leases") - calls_before)
        };
        let (outcomes, (took, calls)) =
            futures::join!(join_all(hosts.iter().enumerate().map(ask)), watch);
        println!("all had ended after {took:?}, and {} calls by each host", calls / HOSTS);
        assert!(took < leases_last + seconds(1) / 2 && calls / HOSTS < max_calls);
        assert!(outcomes.iter().flatten().all(Result::is_ok));
    });
}

/// A host reports ready only once it lists every machine, and reads few of their logs for that.
#[test]
fn a_small_fleet_that_is_wiped_rebuilds_from_shard_snapshots_before_it_is_ready() {
    scenario_times(1, Setup { slots: 2000, ..steady(3) }, async |world| {
        let names = create_many(world, 4000).await;
        world.pass_ms(35_000).await;
        let calls_before = world.oracle().counted("other calls");
        restart_all(world);
        let hosts = world.hosts();
        let are_ready = || {
            let ready = hosts.iter().filter_map(|host| host.node()).filter(|it| it.is_ready());
            ready.inspect(|node| assert_eq!(node.replica().0, names.len())).count() == hosts.len()
        };
        assert!(world.until(seconds(10), are_ready).await);
        let calls = world.oracle().counted("other calls") - calls_before;
        assert!(calls < names.len() as u64, "{calls} calls are more than one a machine");
    });
}

#[test]
fn a_shard_snapshot_that_the_store_fails_keeps_no_host_from_listing_every_machine() {
    scenario_times(1, Setup { slots: 2000, ..steady(3) }, async |world| {
        let names = create_many(world, 4000).await;
        world.pass_ms(35_000).await;
        world.unreadable_prefixes.lock().push("registers/0".into());
        restart_all(world);
        let hosts = world.hosts();
        let lists_all = |node: roost_node::Node| node.is_ready() && node.replica().0 == names.len();
        let are_ready = || hosts.iter().all(|host| host.node().is_some_and(lists_all));
        assert!(world.until(seconds(30), are_ready).await);
    });
}

#[test]
fn an_idle_fleet_with_a_small_index_reads_it_with_one_call_from_each_host() {
    const HOSTS: u64 = 24;
    scenario_times(1, steady(HOSTS as usize), async |world| {
        create_many(world, 50).await;
        world.pass_ms(35_000).await;
        let calls_before = world.oracle().counted("other calls");
        world.pass_ms(60_000).await;
        // About three scans, each of which lists the index and the shard snapshots.
        let calls = world.oracle().counted("other calls") - calls_before;
        assert!(calls < HOSTS * 10, "{calls} calls in a minute");
    });
}

#[test]
fn a_wiped_fleet_lists_its_machines_from_shard_snapshots_and_none_that_was_deleted() {
    scenario_times(1, steady(20), async |world| {
        let names = create_many(world, 4000).await;
        let fork = Ask::Fork { child: name("child"), checkpoint: None };
        count(world, &names[0]).await.expect("nothing is wrong yet");
        world.call(fork.of(&names[0])).await.expect("nothing is wrong yet");
        world.pass_ms(35_000).await;
        // These come too late for the shard snapshots. The first has a fork, which keeps its intent
        // record.
        for name in &names[..20] {
            world.call(Ask::Delete.of(name)).await.expect("nothing is wrong yet");
        }
        world.call(create(0).of(&name("latest"))).await.expect("nothing is wrong yet");
        world.pass_ms(1000).await;
        let living = world.living(Kind::Machine);
        let calls_before = world.oracle().counted("other calls");
        restart_all(world);

        let lists_all = |node: roost_node::Node| node.replica().0 >= living.len();
        let hosts = world.hosts();
        let is_listed = || hosts.iter().all(|host| host.node().is_some_and(lists_all));
        assert!(world.until(seconds(10), is_listed).await);
        let calls = world.oracle().counted("other calls") - calls_before;
        assert!(calls < living.len() as u64, "{calls} calls are more than one a machine");
        for host in &hosts {
            let listed = world.list_at(host).expect("it runs").into_iter().map(|it| it.name);
            assert_eq!(listed.collect::<Vec<_>>(), living);
        }
        world.demand_agreement(seconds(120)).await;
    });
}

/// Hosts that are short of CPU come back from a split slowly: gossip has given them up, and most
/// calls to them time out. Each that was revoked for this added to the load on the rest.
#[test]
fn hosts_that_answer_only_now_and_then_after_a_split_keep_their_leases() {
    split_with_slow_hosts(NetworkFault::DeafToGossip, |world| {
        assert_eq!(leases_given_up(world), 0);
    });
}

/// If they miss the roll call too, they are cut off for all that they can tell, and may resign.
#[test]
fn hosts_that_hear_no_datagram_after_a_split_have_no_lease_taken() {
    split_with_slow_hosts(NetworkFault::Deaf, |world| {
        assert_eq!(world.oracle().counted("leases ended"), 0);
    });
}

fn split_with_slow_hosts(
    deaf: fn(Vec<(SocketAddr, SocketAddr)>) -> NetworkFault,
    check: fn(&World),
) {
    scenario_times(1, steady(64), async |world| {
        let names = create_many(world, 128).await;
        let hosts = world.hosts();
        let (slow, rest) = hosts.split_at(16);
        let theirs = owned_by_any(world, &names, slow);
        let both_ways = [ways(slow, &hosts), ways(&hosts, slow)].concat();
        let _deaf = world.break_network(deaf(both_ways));
        let faults = async {
            let halves = split(world, &hosts[..32], &hosts[32..]);
            world.pass_ms(10_000).await;
            drop(halves);
            for _ in 0..20 {
                let mut late = ways(rest, slow);
                late.retain(|_| world.chance.percent(70));
                let _late = world.break_network(NetworkFault::Cut(late));
                world.pass_ms(1000).await;
            }
        };
        futures::join!(faults, traffic(world, &hosts[30..34], &theirs, seconds(30)));
        check(world);
    });
}

#[test]
fn a_tenth_that_is_cut_off_from_a_large_fleet_resigns() {
    scenario_times(1, steady(64), async |world| {
        let names = create_many(world, 512).await;
        let hosts = world.hosts();
        let (few, rest) = hosts.split_at(6);
        let theirs = owned_by_any(world, &names, few);
        let (_split, began) = (split(world, few, rest), world.now());
        let watch = async {
            let have_resigned = || world.oracle().counted("leases resigned") >= 6;
            assert!(world.until(seconds(8), have_resigned).await);
            println!("all had resigned after {:?}", world.now() - began);
        };
        futures::join!(watch, traffic(world, &rest[..4], &theirs, seconds(15)));
        assert_eq!(owned_by_any(world, &names, few), []);
        assert_eq!(leases_given_up(world), 6);
    });
}
