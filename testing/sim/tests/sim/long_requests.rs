//! Requests that are in a guest when its host is drained or told to exit.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use roost_node::{Access, FINISH_REQUESTS_FOR, Permit, REQUEST_DEADLINE};
use roost_sim::{Ask, Host, Symptom, World};
use roost_types::Name;

use crate::script::*;

/// Begins a request at the machine's owner, unless the machine has left it.
pub async fn enter(owner: &Host, name: &Name) -> Option<Permit> {
    let node = owner.node()?;
    let deadline = owner.env.now() + REQUEST_DEADLINE;
    let access = Access::of_operator(deadline);
    node.admit(name, access).await.ok()
}

/// Keeps a request in its guest for `length`, and says whether it was left to finish.
async fn finishes(world: &World, permit: Permit, length: Duration) -> bool {
    tokio::select! {
        biased;
        () = permit.closed() => false,
        () = world.executor.sleep(length) => true,
    }
}

/// Returns how long it took to move the machine away from `owner`.
async fn vacate(world: &World, owner: &Arc<Host>, name: &Name, exits: bool) -> Duration {
    let began = world.now();
    if exits {
        assert!(world.terminate(owner).await);
    } else {
        world.drain(owner, true).await;
        assert!(world.until(seconds(120), || !is_on(world, name, owner)).await);
    }
    world.now() - began
}

#[test]
fn a_move_or_an_exit_waits_for_a_long_request_and_serves_others_meanwhile() {
    for (count, exits) in [(2, false), (2, true), (1, true)] {
        scenario(hosts(count), async |world| {
            let names = populate(world, "m", 1, 0).await;
            let (owner, others) = owner_and_others(world, &names[0]);
            let permit = enter(&owner, &names[0]).await.expect("all is well");
            let ((has_finished, outcomes), took) = join(
                join(
                    finishes(world, permit, seconds(35)),
                    traffic(world, &others, &names, seconds(40)),
                ),
                vacate(world, &owner, &names[0], exits),
            )
            .await;
            assert!(has_finished, "the request was cut off");
            assert!(outcomes.iter().all(Result::is_ok) && took < seconds(40), "{took:?}");
            assert!(others.iter().all(|other| is_on(world, &names[0], other)));
        });
    }
}

#[test]
fn a_job_that_the_last_request_starts_runs_on_after_a_move() {
    for exits in [false, true] {
        scenario_times(2, hosts(2), async |world| {
            let name = &populate(world, "m", 1, 600_000).await[0];
            let (owner, _) = owner_and_others(world, name);
            let permit = enter(&owner, name).await.expect("all is well");
            let request = async {
                world.pass_ms(7000).await;
                world.guests()[0].start_job();
                drop(permit);
            };
            join(request, vacate(world, &owner, name, exits)).await;
            world.pass_ms(3000).await;
            assert_eq!(world.guests().len(), 1, "it was left asleep");
        });
    }
}

#[test]
fn a_move_finds_its_moment_among_long_requests_that_follow_and_overlap_each_other() {
    for (clients, length) in [(1, 11), (6, 2), (6, 6)] {
        scenario(hosts(2), async |world| {
            let name = &populate(world, "m", 1, 0).await[0];
            let (owner, _) = owner_and_others(world, name);
            let client = async |number: u64| {
                world.pass_ms(number * length * 1000 / clients).await;
                while let Some(mut permit) = enter(&owner, name).await {
                    // Each might be endless, and gets this long however long the drain has waited.
                    permit.hold_moves_up_for(seconds(15));
                    assert!(finishes(world, permit, seconds(length)).await, "it was cut off");
                    world.pass_ms(1).await;
                }
            };
            let drain = async {
                world.pass_ms(7000).await;
                vacate(world, &owner, name, false).await
            };
            join(join_all((0..clients).map(client)), drain).await;
        });
    }
}

#[test]
fn a_request_that_never_ends_holds_a_move_up_only_for_its_time() {
    for (count, exits) in [(2, false), (2, true), (1, true)] {
        for patience in [Duration::ZERO, seconds(15), FINISH_REQUESTS_FOR] {
            scenario_times(2, hosts(count), async |world| {
                let name = &populate(world, "m", 1, 0).await[0];
                let (owner, _) = owner_and_others(world, name);
                let mut permit = enter(&owner, name).await.expect("all is well");
                permit.hold_moves_up_for(patience);
                let endless = finishes(world, permit, seconds(1000));
                let (_, took) = join(endless, vacate(world, &owner, name, exits)).await;
                assert!(took > patience && took < patience + seconds(8), "{took:?}");
            });
        }
    }
}

#[test]
fn a_move_that_waits_for_a_request_is_no_progress_of_a_save_that_is_stuck() {
    scenario(hosts(2), async |world| {
        let name = &populate(world, "m", 1, 0).await[0];
        let (owner, _) = owner_and_others(world, name);
        let _request = enter(&owner, name).await.expect("all is well");
        let _stuck = world.break_bucket(bucket(Some(&owner), Symptom::NoLogWrites));
        let began = world.now();
        let flush = async {
            world.call_at(&owner, Ask::Flush.of(name)).await.expect_err("it cannot be saved");
            world.now() - began
        };
        let drain = async {
            world.pass_ms(500).await;
            world.drain(&owner, true).await;
        };
        let (took, ()) = join(flush, drain).await;
        assert!(took < seconds(10), "{took:?}");
    });
}

/// Puts a request that never ends into each of these machines.
async fn occupy(owner: &Host, names: &[Name]) -> Vec<Permit> {
    let permits = join_all(names.iter().map(|name| enter(owner, name))).await;
    permits.into_iter().map(|permit| permit.expect("all is well")).collect()
}

#[test]
fn machines_that_are_kept_for_their_requests_do_not_keep_the_balancer_from_others() {
    scenario_times(2, hosts(1), async |world| {
        let busy = populate(world, "busy", 170, 0).await;
        let free = populate(world, "free", 30, 0).await;
        let _permits = occupy(&world.hosts()[0], &busy).await;
        let joiner = world.add_host();
        world.executor.sleep(seconds(120)).await;
        assert!(!busy.iter().any(|name| is_on(world, name, &joiner)), "a request was cut off");
        let moved = free.iter().filter(|name| is_on(world, name, &joiner)).count();
        assert!(moved >= 5, "only {moved} machines moved");
    });
}

/// Has a host exit during a request of 70 s. Returns whether that finished, and when it ended.
async fn exit_during_a_long_request(world: &World) -> (bool, Duration) {
    let name = &populate(world, "m", 1, 0).await[0];
    let (owner, _) = owner_and_others(world, name);
    let (permit, began) = (enter(&owner, name).await.expect("all is well"), world.now());
    let request = async { (finishes(world, permit, seconds(70)).await, world.now() - began) };
    join(request, vacate(world, &owner, name, true)).await.0
}

/// P2.
#[test]
#[should_panic(expected = "the request was cut off")]
fn known_bug_a_request_outlasts_a_rolling_restart_however_long_it_takes() {
    scenario_times(1, hosts(2), async |world| {
        assert!(exit_during_a_long_request(world).await.0, "the request was cut off");
    });
}

/// An exit must end, and a connection cannot move with its machine.
#[test]
fn a_request_that_outlasts_an_exit_is_cut_off_after_45_s_and_its_machine_keeps_its_memory() {
    scenario_times(1, hosts(2), async |world| {
        let (has_finished, took) = exit_during_a_long_request(world).await;
        assert!(!has_finished && took >= seconds(45), "{took:?}");
        world.demand_answers().await;
        assert_eq!(world.oracle().counted("memories lost on living hosts"), 0);
    });
}

/// Adds a host while every machine has a request of 300 s, and demands that it has some `by` then.
fn demand_a_share_of_busy_machines(by: Duration) {
    scenario_times(1, hosts(1), async |world| {
        let names = populate(world, "m", 20, 0).await;
        let permits = occupy(&world.hosts()[0], &names).await;
        let joiner = world.add_host();
        let has_share = || names.iter().any(|name| is_on(world, name, &joiner));
        let requests = permits.into_iter().map(|permit| finishes(world, permit, seconds(300)));
        let (finished, has_share) = join(join_all(requests), world.until(by, has_share)).await;
        assert!(finished.iter().all(|it| *it), "a request was cut off");
        assert!(has_share, "the joiner has no share");
    });
}

#[test]
fn a_joiner_takes_its_share_of_machines_once_their_requests_have_ended() {
    demand_a_share_of_busy_machines(seconds(300 + 120));
}

/// P2.
#[test]
#[should_panic(expected = "the joiner has no share")]
fn known_bug_a_joiner_takes_its_share_of_machines_that_always_have_a_request() {
    demand_a_share_of_busy_machines(seconds(290));
}

/// Shuts `owner` down, and signals it again after 10 s. Returns its complaint, if it has one.
async fn signal_twice(world: &World, owner: &Arc<Host>) -> Option<String> {
    let node = owner.node().expect("it is up");
    let leaving = owner.process.run(async move { node.shut_down().await });
    let again = async {
        world.pass_ms(10_000).await;
        owner.node().expect("it is up").stop_waiting_for_guests();
    };
    let outcome = tokio::select! {
        biased;
        (outcome, ()) = join(leaving, again) => outcome.expect("it is up"),
        () = world.pass_ms(60_000) => panic!("the host has not left 50 s after the second signal"),
    };
    world.kill(owner);
    outcome.err().map(|unsaved| unsaved.to_string())
}

#[test]
fn a_second_signal_is_remembered_while_a_hung_guest_has_a_request() {
    for count in [1, 2] {
        scenario(hosts(count), async |world| {
            let name = &populate(world, "m", 1, 0).await[0];
            let (owner, _) = owner_and_others(world, name);
            let permit = enter(&owner, name).await.expect("all is well");
            let guest = world.guests().remove(0);
            guest.hang();
            guest.excuse_its_end();
            let (_, complaint) =
                join(finishes(world, permit, seconds(70)), signal_twice(world, &owner)).await;
            assert!(complaint.is_some_and(|it| it.contains("their disks are saved")));
        });
    }
}

#[test]
fn a_second_signal_costs_a_healthy_guest_neither_its_long_request_nor_its_memory() {
    for (count, length) in [(1, 35), (2, 35), (1, 70), (2, 70)] {
        scenario(hosts(count), async |world| {
            let name = &populate(world, "m", 1, 0).await[0];
            let (owner, _) = owner_and_others(world, name);
            let permit = enter(&owner, name).await.expect("all is well");
            let (has_finished, complaint) =
                join(finishes(world, permit, seconds(length)), signal_twice(world, &owner)).await;
            assert_eq!((has_finished, complaint), (length == 35, None));
        });
    }
}

#[test]
fn a_second_signal_in_an_outage_costs_no_disk_and_no_healthy_guest_its_memory() {
    for (count, hangs) in [(1, false), (2, false), (1, true), (2, true)] {
        scenario(hosts(count), async |world| {
            let name = &populate(world, "m", 1, 0).await[0];
            let (owner, _) = owner_and_others(world, name);
            if hangs {
                let guest = world.guests().remove(0);
                guest.hang();
                guest.excuse_its_end();
            }
            let outage = world.break_bucket(bucket(None, Symptom::Refused));
            world.pass_ms(8_000).await;
            let mend = async {
                world.pass_ms(25_000).await;
                drop(outage);
            };
            let (complaint, ()) = join(signal_twice(world, &owner), mend).await;
            assert_eq!(complaint.is_some(), hangs, "{complaint:?}");
            assert!(complaint.is_none_or(|it| it.contains("their disks are saved")));
        });
    }
}

/// L40.
#[test]
fn a_healthy_guest_keeps_its_memory_if_the_bucket_returns_42_s_after_a_second_signal() {
    for (count, symptom) in [(1, Symptom::Refused), (2, Symptom::Refused), (2, Symptom::Swallowed)]
    {
        scenario_times(3, hosts(count), async |world| {
            let name = &populate(world, "m", 1, 0).await[0];
            let (owner, _) = owner_and_others(world, name);
            let outage = world.break_bucket(bucket(None, symptom));
            world.pass_ms(8_000).await;
            let mend = async {
                world.pass_ms(10_000 + 42_000).await;
                drop(outage);
            };
            assert_eq!(join(signal_twice(world, &owner), mend).await.0, None);
            world.add_host();
            world.settle(false).await;
            assert_eq!(world.oracle().counted("boots"), 1);
        });
    }
}

#[test]
fn a_host_that_is_signalled_again_waits_45_s_for_the_bucket_and_no_longer() {
    scenario(hosts(1), async |world| {
        populate(world, "m", 1, 0).await;
        world.guests().remove(0).excuse_its_end();
        let _outage = world.break_bucket(bucket(None, Symptom::Refused));
        world.pass_ms(8_000).await;
        let began = world.now();
        let complaint = signal_twice(world, &world.hosts().remove(0)).await;
        assert!(complaint.is_some_and(|it| it.contains("did not take it in time")));
        assert!(world.now() - began >= seconds(55), "it gave up early");
    });
}

#[test]
fn a_request_that_is_cut_off_may_be_sent_again_after_a_move_but_not_after_a_suspend() {
    for is_suspended in [true, false] {
        scenario_times(2, hosts(2), async |world| {
            let name = &populate(world, "m", 1, 0).await[0];
            let owner = owner_and_others(world, name).0;
            let permit = enter(&owner, name).await.expect("it runs");
            match is_suspended {
                true => drop(world.call(Ask::Suspend.of(name)).await.expect("all is well")),
                false => drop(vacate(world, &owner, name, false).await),
            }
            permit.closed().await;
            assert_eq!(permit.unanswered() != roost_node::RouteError::Unanswered, is_suspended);
        });
    }
}

#[test]
fn a_checkpoint_or_a_fork_lets_a_short_request_finish_first_and_waits_for_no_long_one() {
    let fork = Ask::Fork { child: roost_sim::name("child"), checkpoint: None };
    for (save, length_ms) in [Ask::Checkpoint, fork].iter().flat_map(|it| [(it, 1000), (it, 9000)])
    {
        scenario_times(2, hosts(1), async |world| {
            let name = &populate(world, "m", 1, 0).await[0];
            let permit = enter(&world.hosts()[0], name).await.expect("it runs");
            let request = async {
                assert!(finishes(world, permit, Duration::from_millis(length_ms)).await);
                world.now()
            };
            let saving = async {
                world.call(save.clone().of(name)).await.expect("all is well");
                world.now()
            };
            let (answered, saved) = join(request, saving).await;
            assert_eq!(answered < saved, length_ms == 1000);
            count(world, name).await.expect("its gate is open again");
        });
    }
}

/// Tells `owner` to exit within so many seconds. Returns its complaint, if it has one, and how long that
/// took by its own clock.
async fn exit_within(world: &World, owner: &Arc<Host>, limit_s: u64) -> (Option<String>, Duration) {
    let (node, began) = (owner.node().expect("it is up"), owner.env.now());
    let leaving = owner.process.run(async move {
        node.plan_exit(seconds(limit_s));
        let outcome = node.shut_down().await;
        node.end_lease().await;
        outcome
    });
    let outcome = leaving.await.expect("it is up");
    world.kill(owner);
    (outcome.err().map(|unsaved| unsaved.to_string()), owner.env.now() - began)
}

#[test]
fn an_exit_with_a_deadline_gives_requests_half_of_it_and_keeps_their_machines_memory() {
    for (count, limit_s, length) in [(1, 6, 70), (2, 6, 70), (2, 20, 9), (2, 20, 11), (2, 600, 290)]
    {
        scenario_times(2, hosts(count), async |world| {
            let name = &populate(world, "m", 1, 0).await[0];
            let (owner, _) = owner_and_others(world, name);
            let permit = enter(&owner, name).await.expect("all is well");
            let request = finishes(world, permit, seconds(length));
            let (has_finished, (complaint, took)) =
                join(request, exit_within(world, &owner, limit_s)).await;
            assert!(complaint.is_none() && took < seconds(limit_s), "{complaint:?} after {took:?}");
            assert!(has_finished || 2 * length > limit_s, "the request was cut off");
        });
    }
}

#[test]
fn an_exit_with_a_deadline_saves_a_hung_guests_disks_in_time() {
    for (count, limit_s) in [(1, 5), (2, 5), (2, 30)] {
        scenario(hosts(count), async |world| {
            let name = &populate(world, "m", 1, 0).await[0];
            let (owner, guest) = (owner_and_others(world, name).0, world.guests().remove(0));
            guest.hang();
            guest.excuse_its_end();
            let (complaint, took) = exit_within(world, &owner, limit_s).await;
            assert!(took < seconds(limit_s), "{took:?}");
            assert!(
                complaint.as_ref().is_some_and(|it| it.contains("disks are saved")),
                "{complaint:?}"
            );
        });
    }
}

#[test]
fn an_exit_with_a_deadline_ends_in_time_while_the_bucket_is_away_and_says_what_is_lost() {
    scenario(hosts(2), async |world| {
        let name = &populate(world, "m", 1, 0).await[0];
        let (owner, _) = owner_and_others(world, name);
        world.guests().remove(0).excuse_its_end();
        let _outage = world.break_bucket(bucket(None, Symptom::Swallowed));
        let (complaint, took) = exit_within(world, &owner, 20).await;
        assert!(complaint.is_some() && took < seconds(20), "{complaint:?} after {took:?}");
    });
}
