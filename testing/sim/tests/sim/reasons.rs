//! A move, a restart or a crash keeps every reason that a machine has to run, and makes none up.

use futures::future::{Either, select};
use roost_node::{MachineState, Timeout};
use roost_sim::{Ask, BucketFault, Setup, Symptom, Trouble, World, name};
use roost_types::{Name, Schedule, Settings, Update};

use crate::script::*;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Reason {
    NoIdleTimeout,
    IdleTimeoutJustRemoved,
    JustWokenByARequest,
    Timeout,
    Job,
    /// Its stay is over, and its idle timeout is not.
    Alarm,
    Connections,
    /// It runs, but only because it has been asked lately.
    None,
    Suspended,
}

#[derive(Clone, Copy, Debug)]
enum Upset {
    Drain,
    Exit,
    RestartInPlace,
    FleetRestart,
    Resignation,
    LostLease,
    HostCrash,
    GuestCrash,
}

async fn machine_with(world: &World, reason: Reason) -> Name {
    use Reason::*;
    let is_never_idle = matches!(reason, NoIdleTimeout | JustWokenByARequest | Suspended);
    let idle_timeout_ms = if is_never_idle { 0 } else { 600_000 };
    let (name, settings) =
        (name("m"), Settings { idle_timeout_ms, pause: true, ..Settings::default() });
    let ask = async |ask: Ask| drop(world.call(ask.of(&name)).await.expect("all is well"));
    let node = world.hosts()[0].node().expect("it has started");
    let update = async |it| drop(node.update((&name).into(), it).await.expect("all is well"));
    ask(Ask::Create { settings, is_named: true }).await;
    count(world, &name).await.expect("all is well");
    match reason {
        NoIdleTimeout | None => {}
        IdleTimeoutJustRemoved => {
            update(Update { idle_timeout_ms: Some(0), ..Update::default() }).await
        }
        JustWokenByARequest => {
            ask(Ask::Suspend).await;
            count(world, &name).await.expect("all is well");
        }
        Timeout => {
            node.set_timeout((&name).into(), self::Timeout::In(3600)).await.expect("all is well")
        }
        Job => {
            world.guests()[0].start_job();
            // A crash leaves a job only if memory has been saved with it.
            ask(Ask::Checkpoint).await;
        }
        Alarm => {
            ask(Ask::Suspend).await;
            update(Update { wake_every_s: Some(900), ..Update::default() }).await;
            assert!(world.until(seconds(910), || !world.guests().is_empty()).await);
            let schedule = Schedule::new(&name, 900).expect("it has a period");
            world.executor.sleep(schedule.stay() + seconds(5)).await;
        }
        Connections => {
            update(Update { sleep_while_waiting: Some(true), ..Update::default() }).await;
            world.guests()[0].connection.set_open(true);
            world.pass_ms(1000).await;
        }
        Suspended => ask(Ask::Suspend).await,
    }
    name
}

async fn inflict(world: &World, upset: Upset, name: &Name) {
    let (owner, others) = owner_and_others(world, name);
    match upset {
        Upset::Drain => world.drain(&owner, true).await,
        Upset::Exit => assert!(world.terminate(&owner).await),
        Upset::RestartInPlace => {
            crate::restarts::promise_to_restart(&owner).await;
            assert!(world.terminate(&owner).await);
            world.restart(&owner);
        }
        Upset::FleetRestart => {
            let hosts = world.hosts();
            futures::future::join_all(hosts.iter().map(|it| world.terminate(it))).await;
            hosts.iter().for_each(|it| drop(world.restart(it)));
        }
        Upset::Resignation => {
            let _cut = split(world, std::slice::from_ref(&owner), &others);
            world.pass_ms(15_000).await;
        }
        Upset::LostLease => {
            let _stopped = world.pause(&owner);
            world.pass_ms(12_000).await;
        }
        Upset::HostCrash => {
            world.kill(&owner);
            world.add_host();
        }
        Upset::GuestCrash => {
            let _crash = world.trouble(Trouble::Guest);
            world.guests().iter().for_each(|it| it.crash());
        }
    }
    world.pass_ms(60_000).await;
}

async fn is_running(world: &World, name: &Name) -> bool {
    let node = world.hosts()[0].node().expect("it has started");
    node.machine(name.into()).await.expect("it exists").state == MachineState::Running
}

/// Each upset comes twice, since the second finds only what the first has passed on.
fn check(reasons: &[Reason], must_run: bool) {
    use Upset::*;
    let upsets =
        [Drain, Exit, RestartInPlace, FleetRestart, Resignation, LostLease, HostCrash, GuestCrash];
    for (&reason, upset) in reasons.iter().flat_map(|it| upsets.map(|upset| (it, upset))) {
        scenario_times(2, Setup { flushes_memory: true, ..hosts(3) }, async |world| {
            let name = machine_with(world, reason).await;
            let keeps_its_guest = matches!((reason, upset), (Reason::None, LostLease));
            for round in 1..=2 {
                inflict(world, upset, &name).await;
                let runs = is_running(world, &name).await;
                assert_eq!(runs, must_run || keeps_its_guest, "{reason:?}, {upset:?} {round}");
                if reason == Reason::Job {
                    // A simulated guest's job is not part of its memory.
                    world.guests()[0].start_job();
                }
            }
        });
    }
}

#[test]
fn a_machine_with_no_idle_timeout_runs_on_through_every_move_restart_and_crash() {
    check(&[Reason::NoIdleTimeout, Reason::IdleTimeoutJustRemoved], true);
}

#[test]
fn a_machine_that_a_request_has_just_woken_runs_on_through_every_move_restart_and_crash() {
    check(&[Reason::JustWokenByARequest], true);
}

/// P1270. No entry can land, so only the crash monitor or a witness knows of the wake.
#[test]
fn a_warm_wake_waits_for_no_write_and_yet_outlives_its_host() {
    for count_of_hosts in [1, 3] {
        scenario_times(4, Setup { flushes_memory: true, ..hosts(count_of_hosts) }, async |world| {
            let name = machine_with(world, Reason::Suspended).await;
            let owner = owner_and_others(world, &name).0;
            let fault = BucketFault { spares_leases: true, ..bucket(None, Symptom::Refused) };
            let (fault, began) = (world.break_bucket(fault), world.now());
            count(world, &name).await.expect("it needs no bucket");
            assert!(world.now() - began < seconds(1), "the wake waited");
            world.kill(&owner);
            drop(fault);
            if count_of_hosts == 1 {
                world.send_crash_monitor(&owner).await;
            }
            world.add_host();
            world.pass_ms(60_000).await;
            assert!(is_running(world, &name).await);
        });
    }
}

/// P1410. The entry that is on its way lands before the crash, or never.
#[test]
fn a_wake_beside_a_commit_outlives_its_host_and_undoes_no_later_suspend() {
    for (lands, is_suspended) in [(false, false), (true, false), (true, true)] {
        scenario_times(4, Setup { flushes_memory: true, ..hosts(3) }, async |world| {
            let name = machine_with(world, Reason::Suspended).await;
            let owner = owner_and_others(world, &name).0;
            let symptom = if lands { Symptom::Delayed(900, 0) } else { Symptom::NoLogWrites };
            let fault =
                world.break_bucket(BucketFault { spares_leases: true, ..bucket(None, symptom) });
            let node = owner.node().expect("it has started");
            let update = Update { pause: Some(false), ..Update::default() };
            let mut updating = Box::pin(node.update((&name).into(), update));
            let waking = Box::pin(async {
                world.pass_ms(20).await;
                count(world, &name).await.expect("it needs no bucket");
            });
            let has_waited = matches!(select(&mut updating, waking).await, Either::Left(_));
            assert!(!has_waited, "the wake waited");
            if lands {
                updating.await.expect("all is well");
            }
            if is_suspended {
                world.call(Ask::Suspend.of(&name)).await.expect("all is well");
            }
            world.kill(&owner);
            drop(fault);
            world.send_crash_monitor(&owner).await;
            world.pass_ms(60_000).await;
            assert_eq!(is_running(world, &name).await, !is_suspended, "lands: {lands}");
        });
    }
}

/// P1411.
#[test]
fn a_wake_that_no_witness_hears_of_is_marked_at_once() {
    scenario_times(4, Setup { flushes_memory: true, ..hosts(3) }, async |world| {
        let name = machine_with(world, Reason::Suspended).await;
        let (owner, others) = owner_and_others(world, &name);
        let cut = split(world, std::slice::from_ref(&owner), &others);
        count_at(world, &owner, &name).await.expect("it needs no peer");
        world.pass_ms(300).await;
        world.kill(&owner);
        drop(cut);
        world.pass_ms(60_000).await;
        assert!(is_running(world, &name).await);
    });
}

#[test]
fn a_wake_that_a_witness_knows_of_is_ended_by_a_suspend_and_by_no_other_entry() {
    for (ask, must_run) in [(Ask::Suspend, false), (Ask::Checkpoint, true), (Ask::Flush, true)] {
        scenario_times(2, Setup { flushes_memory: true, ..hosts(3) }, async |world| {
            let name = machine_with(world, Reason::JustWokenByARequest).await;
            world.call(ask.clone().of(&name)).await.expect("all is well");
            inflict(world, Upset::HostCrash, &name).await;
            assert_eq!(is_running(world, &name).await, must_run, "{ask:?}");
        });
    }
}

#[test]
fn a_timeout_a_job_and_connections_are_kept_through_every_move_restart_and_crash() {
    check(&[Reason::Timeout, Reason::Job, Reason::Connections], true);
}

#[test]
fn a_scheduled_wake_lasts_through_every_move_restart_and_crash() {
    check(&[Reason::Alarm], true);
}

#[test]
fn no_move_restart_or_crash_wakes_a_machine_that_has_no_reason_to_run() {
    check(&[Reason::None, Reason::Suspended], false);
}

#[test]
fn a_guest_that_keeps_crashing_is_restarted_ever_less_often_until_it_is_suspended() {
    scenario_times(2, hosts(1), async |world| {
        let name = machine_with(world, Reason::NoIdleTimeout).await;
        let (_crashes, mut pauses_s) = (world.trouble(Trouble::Guest), Vec::new());
        for _ in 0..8 {
            let crashed = world.now();
            world.guests()[0].crash();
            assert!(world.until(seconds(70), || !world.guests().is_empty()).await);
            pauses_s.push((world.now() - crashed).as_secs_f64());
            world.pass_ms(3000).await;
        }
        let expected = [1., 2., 4., 8., 16., 32., 60., 60.];
        assert!(
            pauses_s.iter().zip(expected).all(|(it, s)| (it - s).abs() < 0.5 + s / 10.),
            "{pauses_s:?}"
        );
        world.guests()[0].crash();
        world.pass_ms(3000).await;
        world.call(Ask::Suspend.of(&name)).await.expect("all is well");
        assert!(!world.until(seconds(200), || !world.guests().is_empty()).await);
    });
}

/// Crashes each guest `after_ms`, and counts how many of six are followed by another.
async fn restarts(world: &World, after_ms: u64, has_job: bool) -> usize {
    let _crashes = world.trouble(Trouble::Guest);
    for round in 0..6 {
        if has_job {
            world.guests()[0].start_job();
        }
        world.pass_ms(after_ms).await;
        world.guests()[0].crash();
        if !world.until(seconds(70), || !world.guests().is_empty()).await {
            return round;
        }
    }
    6
}

#[test]
fn a_guest_that_keeps_crashing_is_left_asleep_once_its_reason_to_run_is_over() {
    for reason in [Reason::NoIdleTimeout, Reason::Timeout, Reason::Job] {
        scenario_times(2, Setup { flushes_memory: true, ..hosts(1) }, async |world| {
            let name = machine_with(world, reason).await;
            let node = world.hosts()[0].node().expect("it has started");
            let update = Update { idle_timeout_ms: Some(600_000), ..Update::default() };
            node.update((&name).into(), update).await.expect("all is well");
            if reason == Reason::Timeout {
                node.set_timeout((&name).into(), Timeout::In(4)).await.expect("all is well");
            }
            let restarts = restarts(world, 3000, false).await;
            assert!(restarts <= 2, "{reason:?}: {restarts}");
        });
    }
}

#[test]
fn a_job_is_kept_through_crashes_that_come_within_the_idle_timeout() {
    scenario_times(2, hosts(3), async |world| {
        let name = machine_with(world, Reason::None).await;
        assert_eq!(restarts(world, 5000, true).await, 6);
        inflict(world, Upset::HostCrash, &name).await;
        assert!(is_running(world, &name).await);
    });
}
