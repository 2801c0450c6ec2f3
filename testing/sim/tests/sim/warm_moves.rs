//! A machine that moves between living hosts takes its pages along.

use roost_sim::{Ask, Setup, Work, name};
use roost_types::Settings;

use crate::script::*;

#[test]
fn a_machine_that_is_handed_over_reads_only_its_last_commit_from_the_bucket() {
    let (running, paused, asleep) = ((false, true), (true, true), (true, false));
    for (is_drain, (is_idle, pause)) in
        [(true, running), (false, running), (true, paused), (true, asleep)]
    {
        scenario_times(3, Setup { cache_pages: 1 << 16, ..hosts(2) }, async |world| {
            let (machine, idle_timeout_ms) = (name("m"), if is_idle { 100 } else { 0 });
            let settings = Settings { idle_timeout_ms, pause, ..Settings::default() };
            let asks = [
                Ask::Create { settings, is_named: true },
                Ask::Request(Work::FillMemory(24)),
                Ask::Suspend,
                Ask::Request(Work::Count),
            ];
            for ask in asks {
                world.call(ask.of(&machine)).await.expect("all is well");
            }
            world.pass_ms(3000).await;

            let reads = || world.oracle().counted("reads of chunks");
            let ((owner, others), before) = (owner_and_others(world, &machine), reads());
            match is_drain {
                true => world.drain(&owner, true).await,
                false => assert!(world.terminate(&owner).await),
            }
            assert!(world.until(seconds(5), || is_on(world, &machine, &others[0])).await);
            // A request reads pages at random, and an idle machine brings only its working set.
            let ask = if is_idle { Ask::Wake } else { Ask::Request(Work::Count) };
            world.call(ask.of(&machine)).await.expect("it has moved");
            // An idle machine has no commit after the borrowing. The other's read may be hedged.
            let most = if is_idle { 0 } else { 2 };
            assert!(reads() - before <= most, "{} reads", reads() - before);
        });
    }
}

/// P2180.
#[test]
fn a_busy_machine_that_the_operator_moves_does_not_come_straight_back() {
    scenario_times(2, hosts(3), async |world| {
        let names = populate(world, "m", 1, 0).await;
        for _ in 0..6 {
            let (owner, _) = owner_and_others(world, &names[0]);
            let (node, machine) = (owner.node().expect("it is up"), names[0].clone());
            let moving = owner
                .process
                .run(async move { node.move_machine((&machine).into()).await.is_ok() });
            let requests = async {
                for _ in 0..200 {
                    count_at(world, &owner, &names[0]).await.expect("it is only held");
                }
            };
            assert_eq!(futures::join!(moving, requests).0, Some(true));
            assert!(!is_on(world, &names[0], &owner));
        }
    });
}

/// P1861. Each release takes 3 s here, as it may on a busy host. The taker once kept its place for only 2.
#[test]
fn a_taker_with_one_core_lets_no_guest_stop_until_the_one_before_has_started() {
    let hardware = Some(roost_sim::Hardware { computers: 2, cores: 1, bucket_servers: 64 });
    scenario_times(3, Setup { hardware, has_linux_guests: true, ..hosts(2) }, async |world| {
        let (owner, taker) = (&world.hosts()[0], &world.hosts()[1]);
        let (image, names) = (name("base"), ["a", "b", "c", "d"].map(name));
        let small = Settings { memory_mib: 8, disk_mib: 8, ..Settings::default() };
        let settings = Settings { image, idle_timeout_ms: 0, ..small };
        world.make_image(&settings.image, settings.shape()).await;
        world.drain(taker, true).await;
        world.pass_ms(2000).await;
        for machine in &names {
            let create = Ask::Create { settings: settings.clone(), is_named: true };
            world.call(create.of(machine)).await.expect("all is well");
            count(world, machine).await.expect("all is well");
        }
        world.drain(taker, false).await;
        world.pass_ms(3000).await;
        assert_eq!((owned_by(world, &names, owner).len(), world.guests().len()), (4, 4));

        let slow = bucket(Some(owner), roost_sim::Symptom::Delayed(1500, 0));
        let _slow = world.break_bucket(roost_sim::BucketFault { spares_leases: true, ..slow });
        world.drain(owner, true).await;
        assert!(!world.until(seconds(14), || world.guests().len() < 3).await, "two had stopped");
        assert!(names.iter().any(|it| is_on(world, it, taker)), "none has moved");
        assert!(world.until(seconds(40), || names.iter().all(|it| is_on(world, it, taker))).await);
    });
}
