//! Fleets in which every host's tasks wait long for their turn. No host holds that against its
//! peers, and one that has really died is still replaced.

use std::time::Duration;

use futures::future::join_all;
use roost_sim::{Ask, BucketFault, Failure, Hardware, Setup, Symptom, Trouble, Work, World};

use crate::script::*;

const HOSTS: usize = 16;

/// Runs `script` once every host has lagged by `lag_ms` for a while, which goes on until it ends.
async fn while_lagging<T>(world: &World, lag_ms: u64, script: impl Future<Output = T>) -> T {
    let (hosts, lag) = (world.hosts(), Duration::from_millis(lag_ms));
    let swamped = join_all(hosts.iter().map(|host| world.swamp(host, lag, seconds(600))));
    let script = async {
        world.pass_ms(5000).await;
        script.await
    };
    tokio::select! {
        biased;
        outcome = script => outcome,
        _ = swamped => panic!("the script did not end"),
    }
}

fn fleet() -> Setup {
    Setup {
        hardware: Some(Hardware { computers: HOSTS, cores: 8, bucket_servers: 1 }),
        ..hosts(HOSTS)
    }
}

async fn calls_on_leases_within(world: &World, length: Duration) -> u64 {
    let before = world.oracle().counted("calls on leases");
    world.executor.sleep(length).await;
    world.oracle().counted("calls on leases") - before
}

#[test]
fn hosts_that_lag_do_not_hunt_each_other() {
    scenario_times(2, fleet(), async |world| {
        world.pass_ms(5000).await;
        let calm = calls_on_leases_within(world, seconds(20)).await;
        let slow = while_lagging(world, 1000, calls_on_leases_within(world, seconds(20))).await;
        assert!(slow <= 2 * calm, "{slow} calls against {calm}");
    });
}

#[test]
fn a_dead_host_is_replaced_in_time_by_hosts_that_lag() {
    scenario_times(2, fleet(), async |world| {
        let name = &populate(world, "m", 1, 0).await[0];
        let (owner, others) = owner_and_others(world, name);
        let failover = async {
            world.kill(&owner);
            let answered = count_at(world, &others[0], name);
            let ended = world.until(seconds(3), || world.oracle().counted("leases ended") == 1);
            let (answered, has_ended) = futures::join!(answered, ended);
            assert!(has_ended);
            answered.expect("it is served at the first attempt");
        };
        while_lagging(world, 100, failover).await;
    });
}

/// Some of them die with all their witnesses, and with all who should observe them instead.
#[test]
fn most_hosts_that_die_at_once_are_replaced_without_backup_observers() {
    scenario_times(2, fleet(), async |world| {
        let (names, hosts) = (populate(world, "m", 2 * HOSTS, 0).await, world.hosts());
        let (living, dead) = hosts.split_at(HOSTS / 4);
        let failover = async {
            dead.iter().for_each(|host| assert!(world.kill(host)));
            let began = world.now();
            let insist = async |name| {
                while count_at(world, &living[0], name).await.is_err() {
                    world.pass_ms(500).await;
                }
            };
            join_all(names.iter().map(insist)).await;
            world.now() - began
        };
        let took = while_lagging(world, 100, failover).await;
        assert!(took < seconds(18), "{took:?}");
    });
}

#[test]
fn hosts_that_lag_leave_a_missing_peers_lease_to_a_few_observers() {
    scenario_times(2, fleet(), async |world| {
        let (names, hosts) = (populate(world, "m", 4 * HOSTS, 0).await, world.hosts());
        let (one, other) = hosts.split_at(HOSTS / 2);
        let reads = async {
            let _split = split(world, one, other);
            let before = world.oracle().counted("leases read");
            traffic(world, &hosts, &names[..2 * HOSTS], seconds(3)).await;
            world.oracle().counted("leases read") - before
        };
        let reads = while_lagging(world, 150, reads).await;
        assert!(reads < 1350, "{reads}");
    });
}

#[test]
fn hosts_that_lag_hand_their_machines_over_in_time_when_they_are_cut_off() {
    scenario_times(2, fleet(), async |world| {
        let (names, hosts) = (populate(world, "m", 30 * HOSTS, 0).await, world.hosts());
        let (cut, rest) = hosts.split_at(HOSTS / 3);
        let theirs = owned_by_any(world, &names, cut);
        let ask_in_turn = async {
            let _split = split(world, cut, rest);
            let insist = async |(number, name)| {
                world.pass_ms(100 * number as u64).await;
                let began = world.now();
                while count_at(world, &rest[0], name).await.is_err() {
                    world.pass_ms(500).await;
                }
                world.now() - began
            };
            join_all(theirs.iter().enumerate().map(insist)).await
        };
        let slowest = while_lagging(world, 100, ask_in_turn).await.into_iter().max();
        assert!(slowest < Some(seconds(10)), "{slowest:?}");
    });
}

#[test]
fn hosts_that_lag_rescue_unwanted_orphans_slowly_but_surely() {
    scenario_times(2, fleet(), async |world| {
        let (names, hosts) = (populate(world, "m", 16 * HOSTS, 0).await, world.hosts());
        let dead = &hosts[..HOSTS / 4];
        let orphans = owned_by_any(world, &names, dead).len();
        let left = || owned_by_any(world, &names, dead).len();
        let rescues = async {
            dead.iter().for_each(|host| assert!(world.kill(host)));
            assert!(world.until(seconds(40), || left() < orphans).await);
            let began = world.now();
            assert!(world.until(seconds(120), || left() == 0).await);
            world.now() - began
        };
        let took = while_lagging(world, 100, rescues).await;
        assert!(took > seconds(8), "{took:?}");
    });
}

/// A call that the bucket holds up is made after 5 s. Its host lags by `lag_ms` from `lags_after_ms` on.
fn hold_up_a_call(lag_ms: u64, lags_after_ms: u64) {
    scenario_times(2, fleet(), async |world| {
        let (name, host) = (&populate(world, "m", 1, 0).await[0], &world.hosts()[0]);
        let ask = async {
            world.pass_ms(5000).await;
            let held = BucketFault { spares_leases: true, ..bucket(None, Symptom::Swallowed) };
            let (_held, began) = (world.break_bucket(held), world.now());
            assert!(world.call_at(host, Ask::CreateVolume.of(name)).await.is_err());
            world.now() - began
        };
        let lag = async {
            world.pass_ms(lags_after_ms).await;
            world.swamp(host, Duration::from_millis(lag_ms), seconds(30)).await;
        };
        let ((), took) = futures::join!(lag, ask);
        assert!(took <= seconds(10), "it was answered after {took:?}");
    });
}

/// Sends a request to a host whose tasks wait 12 s. Returns its failure, and how long that took.
async fn ask_a_swamped_host(world: &World) -> (Result<(), Failure>, Duration) {
    let (name, host) = (&populate(world, "m", 1, 0).await[0], &world.hosts()[0]);
    let ask = async {
        world.pass_ms(1000).await;
        let began = world.now();
        (count_at(world, host, name).await.map(drop), world.now() - began)
    };
    futures::join!(world.swamp(host, seconds(12), seconds(30)), ask).1
}

#[test]
fn a_host_that_lags_answers_in_time_a_call_that_the_bucket_holds_up() {
    hold_up_a_call(1000, 0);
}

/// P206.
#[test]
#[should_panic(expected = "it was answered after")]
fn known_bug_a_host_that_begins_to_lag_during_a_call_refuses_it_late() {
    hold_up_a_call(1500, 12_000);
}

#[derive(Clone, Copy, PartialEq)]
enum Owner {
    Stays,
    IsPaused,
    IsDrained,
}

/// A request waits for a wake that takes too long. Its host begins to lag just before the deadline.
fn refuse_after_waiting_for_a_core(fate: Owner) {
    scenario_times(2, fleet(), async |world| {
        let name = &populate(world, "m", 1, 0).await[0];
        world.call(Ask::Suspend.of(name)).await.expect("all is well");
        let (owner, others) = owner_and_others(world, name);
        *world.starts_take.lock() = Some(seconds(20));
        let _slow = world.trouble(Trouble::Guest);
        // A wake would hold the hand-over up. So that begins first, and a slow bucket makes it end after the arrival.
        let slow = BucketFault { spares_leases: true, ..bucket(None, Symptom::Delayed(1300, 0)) };
        let _delayed = (fate == Owner::IsDrained).then(|| world.break_bucket(slow));
        if fate == Owner::IsDrained {
            world.drain(&owner, true).await;
            assert!(world.until(seconds(20), || !is_on(world, name, &owner)).await);
        }
        let _stopped = (fate == Owner::IsPaused).then(|| world.pause(&owner));
        let began = world.now();
        let ask = async {
            assert!(world.call_at(&others[0], Ask::Request(Work::Read).of(name)).await.is_err());
            world.now()
        };
        let lag = async {
            let has_moved = || others.iter().any(|host| is_on(world, name, host));
            assert_eq!(world.until(seconds(8), has_moved).await, fate != Owner::Stays);
            let claimed = world.now();
            assert!(fate != Owner::IsDrained || claimed > began + seconds(1));
            world.executor.sleep_until(began + Duration::from_millis(8500)).await;
            world.swamp_unexcused(&others[0], seconds(2), seconds(5)).await;
            claimed
        };
        let (refused, claimed) = futures::join!(ask, lag);
        assert!(refused > began + seconds(10) && refused <= claimed + seconds(10));
    });
}

/// P1460.
#[test]
fn a_request_that_spans_a_failover_is_refused_within_10_s_of_the_claim_by_a_host_that_lags() {
    refuse_after_waiting_for_a_core(Owner::IsPaused);
}

/// P1460. No owner has failed, so this is as late as in P206.
#[test]
#[should_panic(expected = "answer-in-time")]
fn a_hand_over_does_not_excuse_a_late_refusal() {
    refuse_after_waiting_for_a_core(Owner::IsDrained);
}

/// P206.
#[test]
#[should_panic(expected = "answer-in-time")]
fn known_bug_a_host_that_begins_to_lag_during_a_request_refuses_it_late() {
    refuse_after_waiting_for_a_core(Owner::Stays);
}

/// Even a refusal has to wait for its turn, so this one is late.
#[test]
fn a_host_that_lags_beyond_the_deadline_gives_a_retryable_refusal_once_it_runs() {
    scenario_times(1, fleet(), async |world| {
        let (outcome, _) = ask_a_swamped_host(world).await;
        let is_retryable =
            matches!(&outcome, Err(Failure::Error(error)) if error.code.status() == 503);
        assert!(is_retryable, "{outcome:?}");
        world.pass_ms(30_000).await;
        world.demand_answers().await;
    });
}
