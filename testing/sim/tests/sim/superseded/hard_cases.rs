//! Hand-overs that wait in a queue, or meet an exit, a reader of the console or faults at random.

use super::*;

/// L1911.
#[test]
fn guests_that_wait_for_a_quarter_of_an_hour_to_be_captured_are_all_kept() {
    scenario_times(1, hosts(1), async |world| {
        let (machines, host) = (populate(world, "m", 10, 0).await, world.hosts().remove(0));
        join_all(machines.iter().map(|it| work(world, it, &[Work::FillMemory(1)]))).await;
        let _slow = world.trouble(roost_sim::Trouble::Guest);
        world.guests().iter().for_each(|it| it.slow_captures(seconds(100) / 256));
        let (stop, others) = (world.pause(&host), [world.add_host(), world.add_host()]);
        let are_taken = || !machines.iter().any(|it| is_on(world, it, &host));
        assert!(world.until(seconds(120), are_taken).await);
        for machine in &machines {
            count_at(world, &others[0], machine).await.expect("all is well");
        }
        drop(stop);
        let are_kept = || world.oracle().counted("guests set aside") == 10;
        assert!(!world.until(seconds(800), are_kept).await, "no guest has had to wait");
        join_all(machines.iter().map(|it| world.call(Ask::Reboot.of(it)))).await;
        assert!(world.until(seconds(400), are_kept).await);
        assert!(
            machines.iter().all(|it| record(world, it).checkpoints[0].snapshot.resume.is_some())
        );
    });
}

/// L1913.
#[test]
fn a_host_that_is_told_to_exit_waits_for_as_long_as_its_guest_is_being_read() {
    scenario_times(1, Setup { cache_pages: 1 << 16, ..hosts(3) }, async |world| {
        let Stopped { machine, host, fault, .. } = large_guest_is_taken(world, 80).await;
        let taker = owner_and_others(world, &machine).0;
        let _narrow = world.narrow_link(&taker, NarrowLink::new(1 << 10, Queue::InTurns));
        drop(fault);
        assert!(world.terminate(&host).await);
        assert_eq!(checkpoint_ids(world, &machine), ["superseded-1"]);
    });
}

/// The seeds' clients are too busy to leave a machine unseen, so they hardly ever have a guest taken back.
#[test]
fn hosts_stop_and_return_at_random_among_machines_that_are_seldom_called() {
    for setup in [hosts(4), like_linux()] {
        scenario_times(3, setup, async |world| {
            let (chance, mut machines) = (&world.chance, populate(world, "m", 3, 0).await);
            machines.extend(populate(world, "idle", 2, 3000).await);
            machines.push(create_with_volume(world).await);
            let call = async |ask: Ask, machine: &Name| drop(world.call(ask.of(machine)).await);
            let any_call = async || {
                let machine = &chance.pick(&machines).expect("there are some").clone();
                let kept = chance.pick(checkpoint_ids(world, machine));
                let asks = [Work::Count, Work::Disk, Work::NewBulk, Work::Read].map(Ask::Request);
                let asks = asks.into_iter().chain([Ask::Suspend, Ask::Flush, Ask::Reboot]);
                let asks = asks.chain(kept.clone().map(Ask::Restore));
                let asks = asks.chain(kept.map(Ask::DropCheckpoint));
                call(chance.pick(asks).expect("there are some"), machine).await;
            };
            for _ in 0..6 {
                let work = || chance.one_of([Work::Count, Work::Disk, Work::NewBulk]);
                join_all(machines.iter().map(|it| call(Ask::Request(work()), it))).await;
                let [host, other] =
                    [(); 2].map(|()| chance.pick(world.hosts()).expect("one lives"));
                let symptom =
                    chance.one_of([Symptom::AnswerLost, Symptom::Late(3000), Symptom::Refused]);
                let doubt =
                    chance.percent(50).then(|| world.break_bucket(bucket(Some(&host), symptom)));
                world.pass_ms(chance.within(0..4000)).await;
                let stop = (world.pause(&host), doubt);
                world.pass_ms(chance.within(20_000..40_000)).await;
                let calls = async {
                    for _ in 0..2 {
                        world.pass_ms(chance.within(0..600)).await;
                        any_call().await;
                    }
                };
                let faults = async {
                    world.pass_ms(chance.within(0..600)).await;
                    drop(stop);
                    world.pass_ms(chance.within(0..600)).await;
                    let _fault = match chance.within(0..6) {
                        0 => Some(world.pause(&other)),
                        1 => Some(world.break_bucket(bucket(Some(&other), symptom))),
                        2 => world.terminate(&other).await.then(|| world.restart(&other)).and(None),
                        3 => world.kill(&other).then(|| world.restart(&other)).and(None),
                        _ => None,
                    };
                    world.pass_ms(chance.within(0..30_000)).await;
                };
                tokio::join!(calls, faults);
                world.pass_ms(10_000).await;
            }
            world.settle(true).await;
        });
    }
}

/// W1912.
#[test]
fn a_guest_is_only_kept_once_a_client_has_read_what_the_next_one_printed() {
    // A machine with an idle timeout is left asleep by its taker, and so has an empty console.
    for (idle_timeout_ms, printed) in [(60_000, ""), (0, "order 17 is done\n")] {
        scenario_times(2, hosts(3), async |world| {
            let machine = &populate(world, "m", 1, idle_timeout_ms).await[0];
            world.pass_ms(5000).await;
            let stopped = stop_owner_now(world, machine).await;
            stopped.await_rescue(world).await;
            world.pass_ms(5000).await;
            printed.lines().for_each(|line| world.guests().iter().for_each(|it| it.print(line)));
            let (host, name) = (&stopped.others[0], stopped.machine.clone());
            let node = host.node().expect("it has started");
            let read = host.process.run(async move { node.console((&name).into()).await }).await;
            assert!(read.expect("it lives").expect("all is well").0.ends_with(printed.as_bytes()));
            assert_eq!(stopped.come_back(world).await, printed.is_empty());
        });
    }
}
