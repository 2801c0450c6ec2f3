//! What a machine has saved depends neither on zeros nor on what its neighbours are saving.

use futures::future::join_all;
use roost_sim::{Ask, NarrowLink, Queue, Setup, Symptom, Work, World, name};
use roost_types::{LogName, Name, PAGES_PER_MIB, Settings};

use crate::flushing::outlives_its_host;
use crate::script::*;

fn one_host() -> Setup {
    Setup { flushes_memory: true, bucket_ms: 20, cache_pages: 1 << 18, ..hosts(1) }
}

async fn start(world: &World, text: &str, memory_mib: u32, idle_timeout_ms: u64) -> Name {
    let settings = Settings { memory_mib, idle_timeout_ms, ..Settings::default() };
    world.call(Ask::Create { settings, is_named: true }.of(&name(text))).await.expect("it is free");
    count(world, &name(text)).await.expect("all is well");
    // No flush is to stage its memory by chance.
    world.guests().iter().for_each(|guest| guest.churn(1));
    name(text)
}

fn has_saved_memory(world: &World, name: &Name) -> bool {
    let oracle = world.oracle();
    let machine = oracle.tail(&LogName::machine(name)).and_then(|it| it.machine());
    machine.expect("it lives").saved.resume.is_some()
}

/// L623.
#[test]
fn a_guest_that_has_freed_much_memory_keeps_its_processes_in_a_crash() {
    for is_asked_for in [true, false] {
        scenario_times(1, one_host(), async |world| {
            let name = &start(world, "m", 1700, 0).await;
            world.call(Ask::Checkpoint.of(name)).await.expect("all is well");
            world.guests()[0].copy_zeros(1200 * PAGES_PER_MIB);
            match is_asked_for {
                true => drop(world.call(Ask::Flush.of(name)).await.expect("all is well")),
                false => world.pass_ms(58_000).await,
            }
            world.add_host();
            assert!(outlives_its_host(world, name).await);
        });
    }
}

/// P625.
#[test]
fn gigabytes_of_zeros_are_saved_within_a_calls_time() {
    scenario_times(1, one_host(), async |world| {
        let name = &start(world, "m", 2100, 0).await;
        let _distant = world.break_bucket(bucket(None, Symptom::Delayed(60, 0)));
        world.guests()[0].copy_zeros(2048 * PAGES_PER_MIB);
        let began = world.now();
        world.call(Ask::Suspend.of(name)).await.expect("the bucket is sound");
        assert!(world.now() - began < seconds(3));
    });
}

/// L624. The neighbour's pages are zeros, or a gigabyte that is not.
#[test]
fn a_flush_and_a_checkpoint_save_memory_beside_a_neighbours_large_sleep() {
    for is_zeros in [true, false] {
        scenario_times(1, one_host(), async |world| {
            let large = &start(world, "large", 1300, 0).await;
            let guest = world.guests().remove(0);
            let quiet = &start(world, "quiet", 64, 0).await;
            let _distant = world.break_bucket(bucket(None, Symptom::Delayed(100, 0)));
            guest.copy_pages_of(u8::from(!is_zeros), 1030 * PAGES_PER_MIB);
            let saves = async {
                world.pass_ms(50).await;
                for save in [Ask::Flush, Ask::Checkpoint] {
                    world.call(save.of(quiet)).await.expect("it has little to save");
                    assert!(has_saved_memory(world, quiet));
                }
            };
            let (suspended, ()) = futures::join!(world.call(Ask::Suspend.of(large)), saves);
            suspended.expect("its steps land all the time");
        });
    }
}

/// A machine keeps changing `changed_mib`, while `neighbours` sleep with `mib` each over the narrowest link.
/// It is looked at every second.
fn run_beside_sleeps(changed_mib: u32, neighbours: u64, mib: u32, look: impl Fn(&World, &Name)) {
    scenario_times(1, one_host(), async |world| {
        let quiet = &start(world, "quiet", 64, 0).await;
        world.call(Ask::Flush.of(quiet)).await.expect("all is well");
        let _narrow =
            world.narrow_link(&world.hosts()[0], NarrowLink::new(2 << 10, Queue::InTurns));
        let fill = async |number: u64| {
            let large = &start(world, &format!("large-{number}"), 128, 1000).await;
            world.call(Ask::Request(Work::FillMemory(mib)).of(large)).await.expect("all is well");
        };
        join_all((0..neighbours).map(fill)).await;
        for second in 0..130 {
            if changed_mib > 0 && second % 10 == 0 {
                let fill = Ask::Request(Work::FillMemory(changed_mib));
                world.call(fill.of(quiet)).await.expect("all is well");
            }
            world.call(Ask::Request(Work::Disk).of(quiet)).await.expect("all is well");
            world.pass_ms(1000).await;
            look(world, quiet);
        }
    });
}

/// L624.
#[test]
fn a_running_machine_always_has_saved_memory_beside_neighbours_sleeps_that_take_minutes() {
    for (neighbours, mib) in [(1, 120), (4, 70), (8, 40)] {
        run_beside_sleeps(0, neighbours, mib, |world, name| {
            assert!(has_saved_memory(world, name), "a crash at {:?} would boot it", world.now());
        });
    }
}

/// L853. Its memory does not always land in time.
#[test]
fn a_machine_that_changes_much_memory_beside_large_sleeps_answers_on_and_is_flushed_in_time() {
    run_beside_sleeps(12, 4, 70, |world, name| {
        let since = world.oracle().unflushed_since(name);
        assert!(since.is_none_or(|since| world.now() - since < seconds(55)));
    });
}

/// L853.
#[test]
#[should_panic(expected = "would boot it")]
fn known_bug_a_machine_that_changes_much_memory_beside_large_sleeps_always_has_saved_memory() {
    run_beside_sleeps(12, 4, 70, |world, name| {
        assert!(has_saved_memory(world, name), "a crash at {:?} would boot it", world.now());
    });
}
