//! Root disks that are staged, or that go ahead of a capture: what a crash, a checkpoint and a fork
//! then get, and that every write is flushed within a minute whatever else fills the link.

use std::cell::Cell;
use std::time::Duration;

use futures::future::join_all;
use roost_fence::record::Machine;
use roost_sim::{Ask, Failure, Fault, NarrowLink, Queue, Reply, Setup, Symptom, Work, World, name};
use roost_types::{LogName, Name, Settings};

use crate::script::*;

/// The narrowest link over which flushes are promised to be a minute apart.
fn the_floor(queue: Queue) -> NarrowLink {
    NarrowLink::new(2 << 10, queue)
}

fn one_host() -> Setup {
    Setup { bucket_ms: 20, cache_pages: 1 << 18, ..hosts(1) }
}

async fn create_large(world: &World, text: &str, idle_timeout_ms: u64) -> Name {
    let settings =
        Settings { memory_mib: 256, disk_mib: 128, idle_timeout_ms, ..Settings::default() };
    world.call(Ask::Create { settings, is_named: true }.of(&name(text))).await.expect("it is free");
    name(text)
}

async fn patiently(world: &World, ask: Ask, machine: &Name) -> Result<Reply, Failure> {
    let entrance = world.entrance().expect("a host is up");
    world.call_within(seconds(900), &entrance, ask.of(machine)).await
}

async fn work(world: &World, machine: &Name, work: Work) {
    patiently(world, Ask::Request(work), machine).await.expect("the request is served");
}

fn record(world: &World, machine: &Name) -> Machine {
    let tail = world.oracle().tail(&LogName::machine(machine)).cloned();
    tail.and_then(|tail| tail.machine().cloned()).expect("it lives")
}

/// Reads a machine back under the oracle's eyes, and says whether its memory was resumed for that.
async fn is_resumed(world: &World, machine: &Name) -> bool {
    let boots = world.oracle().counted("boots");
    while world.call(Ask::Request(Work::ReadAll).of(machine)).await.is_err() {
        world.pass_ms(500).await;
    }
    world.oracle().counted("boots") == boots
}

fn replace_the_host(world: &World) {
    world.kill(&world.hosts()[0]);
    world.add_host();
}

/// A machine that has saved memory, and has since had every page of a large write staged.
async fn with_staged_disk(world: &World) -> Name {
    let machine = create_large(world, "m", 0).await;
    work(world, &machine, Work::Count).await;
    world.call(Ask::Suspend.of(&machine)).await.expect("all is well");
    let before = record(world, &machine).saved;
    work(world, &machine, Work::FillDisk(3)).await;
    // Together they hold over half of the budget, so the fuller disk is staged.
    work(world, &create_large(world, "neighbour", 0).await, Work::FillDisk(2)).await;
    world.pass_ms(1000).await;
    let staged = record(world, &machine);
    assert!(!staged.held.is_empty() && before.resume.is_some() && staged.saved == before);
    machine
}

#[test]
fn a_crash_drops_a_staged_disk_and_resumes_the_memory_that_was_saved_before_it() {
    scenario_times(2, one_host(), async |world| {
        let machine = with_staged_disk(world).await;
        replace_the_host(world);
        assert!(is_resumed(world, &machine).await);
        assert_eq!(record(world, &machine).held, []);
        world.settle(true).await;
    });
}

#[test]
fn the_flush_of_a_staged_disk_voids_saved_memory_though_it_uploads_no_page() {
    scenario_times(2, one_host(), async |world| {
        let machine = with_staged_disk(world).await;
        let held = record(world, &machine).held;
        world.call(Ask::Flush.of(&machine)).await.expect("all is well");
        let flushed = record(world, &machine);
        assert!(flushed.saved.disk.packs().all(|pack| held.contains(&pack)), "it uploaded pages");
        assert_eq!((flushed.saved.resume, flushed.held), (None, Vec::new()));
        replace_the_host(world);
        assert!(!is_resumed(world, &machine).await);
    });
}

/// P632. The oracle demands an answer within 10 s of the last step, though the share's entry is slow.
#[test]
fn a_fork_whose_data_has_stopped_moving_gets_no_fresh_time_to_be_placed() {
    scenario_times(2, one_host(), async |world| {
        let machine = &create_large(world, "m", 500).await;
        let _narrow = world.narrow_link(&world.hosts()[0], the_floor(Queue::InTurns));
        work(world, machine, Work::FillMemory(28)).await;
        world.pass_ms(1000).await;
        let slow_down = async {
            world.pass_ms(12_000).await;
            let slow = bucket(None, Symptom::Delayed(4000, 0));
            world.break_bucket(roost_sim::BucketFault { spares_leases: true, ..slow })
        };
        let fork = patiently(world, Ask::Fork { child: name("child"), checkpoint: None }, machine);
        let (outcome, _slow) = futures::join!(fork, slow_down);
        assert!(code(&outcome).is_some_and(|it| it.is_retryable()), "{outcome:?}");
    });
}

/// L627.
#[test]
fn a_checkpoint_or_a_fork_of_a_sleep_has_its_memory_though_a_flush_is_queued_between() {
    scenario_times(1, one_host(), async |world| {
        let (machine, child) = (&create_large(world, "m", 2000).await, name("child"));
        let narrow = world.narrow_link(&world.hosts()[0], the_floor(Queue::InTurns));
        work(world, machine, Work::FillMemory(100)).await;
        let after = async |second: u64, ask| {
            world.pass_ms(1000 * second).await;
            patiently(world, ask, machine).await.expect("data is moving")
        };
        let (_, checkpoint, fork, _) = futures::join!(
            after(4, Ask::Flush),
            after(5, Ask::Checkpoint),
            after(5, Ask::Fork { child, checkpoint: None }),
            join_all((6..60).map(|second| after(second, Ask::Request(Work::Disk)))),
        );
        assert_eq!(fork.memory_kept, Some(true));
        drop(narrow);
        after(0, Ask::Restore(checkpoint.checkpoint.expect("it has made one"))).await;
        assert!(is_resumed(world, machine).await);
    });
}

#[test]
fn a_guest_that_writes_more_than_the_budget_is_served_through_an_outage() {
    for symptom in [Symptom::Refused, Symptom::Swallowed] {
        scenario_times(3, Setup { hosts: 3, ride_out: seconds(40), ..one_host() }, async |world| {
            let machine = create_large(world, "m", 0).await;
            world.pass_ms(20_000).await;
            let outage = world.break_bucket(bucket(None, symptom));
            for _ in 0..12 {
                let began = world.now();
                work(world, &machine, Work::FillDisk(3)).await;
                assert!(world.now() - began < seconds(7), "a write waited for the outage to end");
                world.pass_ms(1000).await;
            }
            drop(outage);
            world.settle(false).await;
        });
    }
}

/// Runs `script`, and demands meanwhile that no write to these machines' disks gets a minute old.
async fn within_the_minute<T>(
    world: &World,
    machines: &[Name],
    script: impl Future<Output = T>,
) -> T {
    let watch = async {
        loop {
            world.pass_ms(500).await;
            for machine in machines {
                let since = world.oracle().unflushed_since(machine);
                let age = since.map_or(Duration::ZERO, |since| world.now() - since);
                assert!(age < seconds(55), "a write to {machine} is {age:?} old");
            }
        }
    };
    tokio::select! {
        biased;
        outcome = script => outcome,
        never = watch => never,
    }
}

/// Asks for a `save` of a running machine that takes 80 s. The machine writes to its disk meanwhile,
/// and must be served promptly throughout.
async fn save_under_writes(world: &World, save: Ask) -> (Name, Reply) {
    let machine = create_large(world, "m", 0).await;
    work(world, &machine, Work::FillMemory(160)).await;
    work(world, &machine, Work::Disk).await;
    let _narrow = world.narrow_link(&world.hosts()[0], the_floor(Queue::InTurns));
    let writes = async {
        loop {
            world.pass_ms(3000).await;
            let began = world.now();
            work(world, &machine, Work::Disk).await;
            assert!(world.now() - began < seconds(1), "the machine stopped answering");
        }
    };
    let saved = async {
        tokio::select! {
            biased;
            outcome = patiently(world, save, &machine) => outcome.expect("the save goes through"),
            never = writes => never,
        }
    };
    let reply = within_the_minute(world, std::slice::from_ref(&machine), saved).await;
    (machine, reply)
}

#[test]
fn a_checkpoint_keeps_its_own_disk_and_memory_though_later_disks_went_ahead_of_it() {
    for flushes_memory in [false, true] {
        scenario_times(1, Setup { flushes_memory, ..one_host() }, async |world| {
            let (machine, _) = save_under_writes(world, Ask::Checkpoint).await;
            let Machine { saved, checkpoints, .. } = record(world, &machine);
            assert!(saved.resume.is_none() && saved.disk != checkpoints[0].snapshot.disk);
            let restore = Ask::Restore(checkpoints[0].id.clone());
            patiently(world, restore, &machine).await.expect("it is whole");
            assert!(is_resumed(world, &machine).await);
        });
    }
}

#[test]
fn a_fork_gets_its_own_disk_and_memory_though_later_disks_went_ahead_of_it() {
    scenario_times(1, one_host(), async |world| {
        let child = name("child");
        save_under_writes(world, Ask::Fork { child: child.clone(), checkpoint: None }).await;
        world.pass_ms(40_000).await;
        assert!(is_resumed(world, &child).await);
    });
}

#[test]
fn a_guest_goes_on_answering_while_a_capture_that_it_has_left_behind_is_uploaded() {
    scenario_times(1, Setup { flushes_memory: true, ..one_host() }, async |world| {
        let machine = create_large(world, "m", 0).await;
        world.call(Ask::Checkpoint.of(&machine)).await.expect("all is well");
        work(world, &machine, Work::FillMemory(160)).await;
        let _narrow = world.narrow_link(&world.hosts()[0], the_floor(Queue::InTurns));
        let requests = async {
            loop {
                world.pass_ms(1000).await;
                let began = world.now();
                work(world, &machine, Work::Count).await;
                assert!(world.now() - began < seconds(2), "the machine stopped answering");
            }
        };
        tokio::select! {
            biased;
            outcome = patiently(world, Ask::Checkpoint, &machine) => drop(outcome.expect("it moves")),
            never = requests => never,
        }
        let Machine { saved, checkpoints, .. } = record(world, &machine);
        assert!(saved.resume.is_none() && checkpoints[1].snapshot.resume.is_some());
    });
}

/// Runs `script` over the narrowest link, while eight machines write to their volumes without a pause.
async fn beside_busy_volumes(world: &World, queue: Queue, script: impl Future<Output = ()>) {
    let writers = Vec::from_iter((0..8).map(|number| name(format!("w{number}"))));
    for writer in &writers {
        world.call(Ask::CreateVolume.of(writer)).await.expect("all is well");
        let volume = Some(writer.clone());
        let settings = Settings { volume, idle_timeout_ms: 0, ..Settings::default() };
        world.call(Ask::Create { settings, is_named: true }.of(writer)).await.expect("it is free");
    }
    let (narrow, is_done) =
        (world.narrow_link(&world.hosts()[0], the_floor(queue)), Cell::new(false));
    let write = async |writer| {
        while !is_done.get() {
            drop(patiently(world, Ask::Request(Work::FillVolume), writer).await);
            world.pass_ms(1).await;
        }
    };
    let script = async {
        world.pass_ms(6000).await;
        script.await;
        drop(narrow);
        is_done.set(true);
    };
    futures::join!(join_all(writers.iter().map(write)), script);
}

#[test]
fn flushes_of_several_steps_land_in_a_minute_while_volumes_keep_the_link_full() {
    scenario_times(2, one_host(), async |world| {
        let mut machines = Vec::new();
        for text in ["a", "b", "c"] {
            machines.push(create_large(world, text, 0).await);
        }
        let writes = async {
            join_all(machines.iter().map(|it| work(world, it, Work::FillDisk(24)))).await;
            world.pass_ms(60_000).await;
        };
        let writes = within_the_minute(world, &machines, writes);
        beside_busy_volumes(world, Queue::LargeInOrder, writes).await;
    });
}

/// Five machines write, sleep, flush and are checkpointed at random for three minutes. They may ask for
/// far more than the link carries, whether or not busy volumes share it.
async fn fill_the_link_at_random(world: &World, queue: Queue, saves: &[Ask]) {
    let mut machines = Vec::new();
    for number in 0..5 {
        machines.push(create_large(world, &format!("m{number}"), number % 2 * 2000).await);
    }
    let (until, written_mib) = (world.now() + seconds(180), Cell::new(0));
    let mib = |most| world.chance.within(1..most) as u32;
    let write = async |machine| {
        while world.now() < until {
            let (work, disk_mib) = match (world.chance.within(0..4), mib(12)) {
                (0, _) => (Work::FillMemory(mib(48)), 0),
                (1, mib) => (Work::FillDisk(mib), mib),
                _ => (Work::Disk, 0),
            };
            if patiently(world, Ask::Request(work), machine).await.is_ok() {
                written_mib.set(written_mib.get() + disk_mib);
            }
            world.pass_ms(world.chance.within(100..12_000)).await;
        }
    };
    let save = async |machine| {
        while world.now() < until {
            world.pass_ms(world.chance.within(1000..40_000)).await;
            let save = saves[world.chance.within(0..saves.len() as u64) as usize].clone();
            drop(patiently(world, save, machine).await);
        }
    };
    let load = async {
        let (writes, saves) = (machines.iter().map(write), machines.iter().map(save));
        futures::join!(join_all(writes), join_all(saves));
        world.pass_ms(60_000).await;
    };
    let load = within_the_minute(world, &machines, load);
    if world.chance.percent(50) {
        beside_busy_volumes(world, queue, load).await;
    } else {
        let _narrow = world.narrow_link(&world.hosts()[0], the_floor(queue));
        load.await;
    }
    assert!(written_mib.get() > 30, "only {} MiB were let in", written_mib.get());
    replace_the_host(world);
    for machine in &machines {
        is_resumed(world, machine).await;
    }
}

#[test]
fn every_write_is_flushed_in_a_minute_under_a_random_mix_of_saves_that_fills_the_link() {
    for (queue, flushes_memory) in [(Queue::InTurns, false), (Queue::LargeInOrder, true)] {
        scenario_times(3, Setup { flushes_memory, ..one_host() }, async |world| {
            fill_the_link_at_random(world, queue, &[Ask::Suspend, Ask::Checkpoint, Ask::Flush])
                .await;
        });
    }
}

/// Three hosts on links of 8 MiB/s, the first of which has so many machines with `mib` of new memory.
async fn with_much_to_move(world: &World, machines: u32, mib: u32) -> (Vec<Name>, Vec<Fault>) {
    let mut names = Vec::new();
    for number in 0..machines {
        names.push(create_large(world, &format!("m{number}"), 0).await);
        work(world, &names[number as usize], Work::FillMemory(mib)).await;
    }
    world.add_host();
    world.add_host();
    world.gather().await;
    let narrow = |host: &_| world.narrow_link(host, NarrowLink::new(8 << 10, Queue::InTurns));
    (names, world.hosts().iter().map(|host| narrow(host)).collect())
}

#[test]
fn a_sigterm_refuses_no_request_while_the_memory_of_several_machines_is_uploaded() {
    scenario_times(2, one_host(), async |world| {
        let (machines, _narrow) = with_much_to_move(world, 6, 32).await;
        let (hosts, has_left) = (world.hosts(), Cell::new(false));
        let ask = async |machine| {
            while !has_left.get() {
                count_at(world, &hosts[1], machine).await.expect("the request is served");
                world.pass_ms(200).await;
            }
        };
        let leave = async {
            assert!(world.terminate(&hosts[0]).await);
            has_left.set(true);
        };
        futures::join!(join_all(machines.iter().map(ask)), leave);
    });
}

#[test]
fn a_guest_that_rewrites_its_memory_faster_than_the_link_carries_it_puts_no_exit_off_for_long() {
    scenario_times(1, one_host(), async |world| {
        let (machines, _narrow) = with_much_to_move(world, 1, 160).await;
        let (hosts, began) = (world.hosts(), world.now());
        let rewrite = async {
            loop {
                let fill = Ask::Request(Work::FillMemory(160)).of(&machines[0]);
                drop(world.call_at(&hosts[1], fill).await);
                world.pass_ms(5000).await;
            }
        };
        tokio::select! {
            biased;
            has_saved = world.terminate(&hosts[0]) => assert!(has_saved),
            never = rewrite => never,
        }
        // Copying ahead, the taker's fetch and the last upload have 30 s, 20 s and 20 s.
        assert!(world.now() - began < seconds(75), "it took {:?}", world.now() - began);
    });
}

/// P957.
#[test]
fn the_last_step_of_a_save_does_not_pass_a_root_disk_that_is_due() {
    scenario_times(12, Setup { flushes_memory: true, ..one_host() }, async |world| {
        let saves = [Ask::Suspend, Ask::Checkpoint, Ask::Flush];
        fill_the_link_at_random(world, Queue::LargeInOrder, &saves).await;
    });
}

/// Each of these machines writes `mib` over a link of `mib_per_s`, which then falls to the narrowest.
async fn fill_and_narrow(world: &World, machines: &[Name], mib_per_s: u64, mib: u32) -> Fault {
    let host = &world.hosts()[0];
    let wide = world.narrow_link(host, NarrowLink::new(mib_per_s << 10, Queue::InTurns));
    for _ in 0..3 {
        join_all(machines.iter().map(|it| work(world, it, Work::FillDisk(mib)))).await;
    }
    drop(wide);
    world.narrow_link(host, the_floor(Queue::InTurns))
}

async fn narrow_suddenly(world: &World, mib_per_s: u64, mib: u32) {
    let machines = [create_large(world, "m", 0).await];
    let writes = async {
        let _narrow = fill_and_narrow(world, &machines, mib_per_s, mib).await;
        world.pass_ms(70_000).await;
    };
    within_the_minute(world, &machines, writes).await;
}

#[test]
fn a_write_is_flushed_in_a_minute_though_the_link_suddenly_falls_to_a_tenth() {
    scenario_times(1, one_host(), async |world| narrow_suddenly(world, 20, 60).await);
}

/// L1063.
#[test]
fn one_machines_writes_are_flushed_in_a_minute_though_a_fast_link_becomes_the_narrowest() {
    for (bucket_ms, mib_per_s) in [(20, 200), (100, 500)] {
        scenario_times(1, Setup { bucket_ms, ..one_host() }, async |world| {
            narrow_suddenly(world, mib_per_s, 120).await;
        });
    }
}

/// L1063.
#[test]
#[should_panic(expected = "a write to m")]
fn known_bug_five_machines_writes_are_flushed_in_a_minute_though_a_fast_link_becomes_the_narrowest()
{
    scenario(one_host(), async |world| {
        let mut machines = Vec::new();
        for text in ["m1", "m2", "m3", "m4", "m5"] {
            machines.push(create_large(world, text, 0).await);
        }
        let _narrow = fill_and_narrow(world, &machines, 500, 120).await;
        let _late = world.trouble(roost_sim::Trouble::BelowFloor(world.hosts()[0].process.id()));
        within_the_minute(world, &machines, world.pass_ms(70_000)).await;
    });
}

/// L1063. Their flushes may be late.
#[test]
fn no_machine_answers_with_an_old_write_and_all_catch_up_once_a_fast_link_has_become_narrow() {
    scenario_times(4, one_host(), async |world| {
        let mut machines = Vec::new();
        for text in ["m1", "m2", "m3", "m4", "m5"] {
            machines.push(create_large(world, text, 0).await);
        }
        let _narrow = fill_and_narrow(world, &machines, 500, 120).await;
        let fell = world.now();
        let _late = world.trouble(roost_sim::Trouble::BelowFloor(world.hosts()[0].process.id()));
        let unflushed_since = |machine| world.oracle().unflushed_since(machine);
        let catch_up = async |machine| {
            while let Some(since) = unflushed_since(machine) {
                let is_answered = count(world, machine).await.is_ok();
                let is_saved = unflushed_since(machine) != Some(since);
                assert!(!is_answered || is_saved || world.now() - since < seconds(60));
                assert!(world.now() - fell < seconds(180), "{machine} has not caught up");
                world.pass_ms(500).await;
            }
            count(world, machine).await.expect("it has been flushed");
        };
        join_all(machines.iter().map(catch_up)).await;
    });
}
