//! A machine with `wake_every_s` wakes with no request, whatever becomes of its host.

use std::time::Duration;

use roost_sim::{Ask, Setup, World};
use roost_types::{Name, Result, Schedule, Update};

use crate::script::*;

async fn set_period(world: &World, name: &Name, period_s: u32) -> Result<()> {
    let (host, name) = (world.hosts().remove(0), name.clone());
    let node = host.node().expect("it has started");
    let update = Update { wake_every_s: Some(period_s), ..Update::default() };
    let updated = host.process.run(async move { node.update((&name).into(), update).await });
    updated.await.expect("the host lives").map(|it| assert_eq!(it.wake_every_s, period_s))
}

/// A machine that has gone to sleep with a schedule, and has just had its first wake.
async fn scheduled(world: &World, period_s: u32) -> (Name, Schedule) {
    let name = populate(world, "m", 1, 200).await.remove(0);
    world.pass_ms(2000).await;
    set_period(world, &name, period_s).await.expect("all is well");
    let schedule = Schedule::new(&name, period_s).expect("it has a period");
    world.executor.sleep(until_alarm(world, schedule) + schedule.stay() + seconds(3)).await;
    (name, schedule)
}

fn until_alarm(world: &World, schedule: Schedule) -> Duration {
    Duration::from_millis(schedule.alarm_after(world.unix_time_ms()) - world.unix_time_ms())
}

/// Watches for `length`. Gives how long after its start each run of a guest began, and how long that lasted.
async fn runs(world: &World, length: Duration) -> Vec<(Duration, Duration)> {
    let (began, mut runs, mut was_running) = (world.now(), Vec::new(), false);
    while world.now() < began + length {
        let is_running = !world.guests().is_empty();
        if is_running && !was_running {
            runs.push((world.now() - began, Duration::ZERO));
        }
        if let Some((start, length)) = runs.last_mut().filter(|_| is_running) {
            *length = world.now() - began - *start;
        }
        was_running = is_running;
        world.pass_ms(50).await;
    }
    runs
}

#[test]
fn it_wakes_at_every_alarm_and_stays_up_until_its_schedule_is_removed() {
    // The longer period is enough for any other machine to lie dormant.
    for period_s in [20, 400] {
        scenario_times(2, hosts(2), async |world| {
            let (name, schedule) = scheduled(world, period_s).await;
            let (first, period) = (until_alarm(world, schedule), seconds(period_s.into()));
            let seen = runs(world, 3 * period).await;
            assert_eq!(seen.len(), 3, "{seen:?}");
            for (nth, (start, length)) in (0..).zip(seen) {
                assert!(start.abs_diff(first + nth * period) < seconds(2), "{nth}: {start:?}");
                assert!(length.abs_diff(schedule.stay()) < schedule.stay() / 10, "{length:?}");
            }
            set_period(world, &name, 0).await.expect("all is well");
            assert_eq!(runs(world, period).await, []);
        });
    }
}

#[test]
fn an_alarm_is_kept_through_a_drain_a_restart_and_the_loss_of_its_host() {
    for how in ["drain", "restart", "crash", "loss"] {
        scenario_times(4, hosts(3), async |world| {
            let (name, schedule) = scheduled(world, 120).await;
            world.executor.sleep(until_alarm(world, schedule) - seconds(2)).await;
            let owner = owner_and_others(world, &name).0;
            let fault = async {
                match how {
                    "drain" => world.drain(&owner, true).await,
                    "loss" => assert!(world.kill(&owner)),
                    "crash" => {
                        assert!(world.kill(&owner));
                        world.send_crash_monitor(&owner).await;
                    }
                    _ => {
                        assert!(world.terminate(&owner).await);
                        world.pass_ms(8000).await;
                        world.restart(&owner);
                    }
                }
            };
            let seen = futures::join!(fault, runs(world, seconds(100))).1;
            // With no crash monitor to tell of its exit, a host has 20 s in which to return.
            let limit = seconds(if how == "loss" { 27 } else { 7 });
            let is_kept = matches!(seen[..], [(at, length)] if at < limit && length > seconds(28));
            assert!(is_kept, "{how}: {seen:?}");
        });
    }
}

#[test]
fn the_alarms_that_a_stopped_fleet_has_missed_are_made_up_for_once() {
    for (stopped_for_s, owed) in [(10, 0), (1200, 1)] {
        scenario_times(2, hosts(1), async |world| {
            scheduled(world, 600).await;
            assert!(world.terminate(&world.hosts()[0]).await);
            world.executor.sleep(seconds(stopped_for_s)).await;
            world.add_host();
            assert_eq!(runs(world, seconds(300)).await.len(), owed);
        });
    }
}

#[test]
fn a_move_does_not_cut_a_stay_short_and_a_suspend_does() {
    for is_suspended in [false, true] {
        scenario_times(2, hosts(2), async |world| {
            let (name, schedule) = scheduled(world, 120).await;
            world.executor.sleep(until_alarm(world, schedule) + seconds(5)).await;
            if is_suspended {
                world.call(Ask::Suspend.of(&name)).await.expect("all is well");
            }
            world.drain(&owner_and_others(world, &name).0, true).await;
            world.pass_ms(15_000).await;
            assert_eq!(world.guests().is_empty(), is_suspended);
        });
    }
}

#[test]
fn the_rescue_of_many_sleepers_holds_up_no_alarm_and_no_machine_that_must_run() {
    kill_a_host_during_a_rescue(true, 15);
}

#[test]
fn the_rescue_of_many_sleepers_holds_up_neither_if_no_monitor_tells_of_the_crash() {
    kill_a_host_during_a_rescue(false, 35);
}

fn kill_a_host_during_a_rescue(has_monitor: bool, alarm_within_s: u64) {
    scenario_times(1, Setup { slots: 4000, is_measured: true, ..hosts(1) }, async |world| {
        let first = world.hosts().remove(0);
        for batch in 0..60 {
            let name = |number| roost_sim::name(format!("sleeper{batch}-{number}"));
            let calls = (0..50).map(|number| world.call(create(200).of(&name(number))));
            assert!(futures::future::join_all(calls).await.iter().all(|it| it.is_ok()));
        }
        let others = [world.add_host(), world.add_host()];
        world.gather().await;
        let names = owned_by(world, &populate(world, "m", 20, 0).await, &others[0]);
        set_period(world, &names[0], 5).await.expect("all is well");
        world.kill(&first);
        world.pass_ms(25_000).await;
        world.kill(&others[0]);
        if has_monitor {
            world.send_crash_monitor(&others[0]).await;
        }
        assert!(world.until(seconds(alarm_within_s), || is_on(world, &names[0], &others[1])).await);
        assert!(world.until(seconds(28), || is_on(world, &names[1], &others[1])).await);
    });
}
