//! Paused guests: what a thaw costs, when a frozen guest must end, and a host short of memory.

use roost_driver::{Allowance, Guest, HostHandles, HostMemory};
use roost_node::MachineState;
use roost_sim::{Ask, BucketFault, Host, Setup, Symptom, Work, World, name};
use roost_types::{Code, Epoch, LogName, Name, Settings};

use crate::script::*;

async fn state(world: &World, name: &Name) -> MachineState {
    let node = owner_and_others(world, name).0.node().expect("it has started");
    node.machine(name.into()).await.expect("it exists").state
}

/// Has a machine write, and waits until it is idle and saved.
async fn use_and_leave(world: &World, name: &Name) {
    world.call(Ask::Request(Work::Disk).of(name)).await.expect("all is well");
    world.executor.sleep(seconds(1)).await;
}

async fn paused_machine(world: &World, text: &str, volume: Option<Name>) -> Name {
    let settings = Settings { idle_timeout_ms: 100, pause: true, volume, ..Settings::default() };
    let name = name(text);
    world.call(Ask::Create { settings, is_named: true }.of(&name)).await.expect("it is free");
    use_and_leave(world, &name).await;
    name
}

fn counted(world: &World, what: [&str; 2]) -> [u64; 2] {
    what.map(|what| world.oracle().counted(what))
}

pub fn leave_available(world: &World, host: &Host, mib: u64) {
    let memory = HostMemory { total_bytes: 16 << 30, available_bytes: mib << 20 };
    world.memory.lock().insert(host.address(), memory);
}

#[test]
fn a_thaw_needs_no_bucket_and_a_machine_is_running_until_it_is_saved() {
    scenario(hosts(2), async |world| {
        let name = &paused_machine(world, "m", None).await;
        assert_eq!(state(world, name).await, MachineState::Paused);
        let refused = BucketFault { spares_leases: true, ..bucket(None, Symptom::Refused) };
        let fault = world.break_bucket(refused);
        for _ in 0..2 {
            use_and_leave(world, name).await;
            assert_eq!(state(world, name).await, MachineState::Running);
        }
        assert_eq!(counted(world, ["thaws", "resumes"]), [2, 0]);
        drop(fault);
        world.executor.sleep(seconds(5)).await;
        assert_eq!(state(world, name).await, MachineState::Paused);
        world.settle(true).await;
    });
}

#[test]
fn a_frozen_guest_that_dies_or_is_suspended_costs_no_write() {
    scenario(hosts(2), async |world| {
        let name = &paused_machine(world, "m", None).await;
        let position = || world.oracle().tail(&LogName::machine(name)).map(|it| it.position);
        for dies in [true, false] {
            let before = position();
            match dies {
                true => world.guests()[0].crash(),
                false => drop(world.call(Ask::Suspend.of(name)).await.expect("all is well")),
            }
            world.executor.sleep(seconds(1)).await;
            assert_eq!((state(world, name).await, position()), (MachineState::Asleep, before));
            assert!(world.guests().is_empty());
            use_and_leave(world, name).await;
        }
        assert_eq!(counted(world, ["thaws", "resumes"]), [0, 2]);
        assert_eq!(epoch(world, name), Epoch(1));
    });
}

#[test]
fn a_slow_thaw_gives_way_to_a_resume_only_if_the_machine_has_no_volume() {
    for (volume, thaws_and_resumes) in [(None, [0, 1]), (Some(name("v")), [1, 0])] {
        scenario(hosts(2), async |world| {
            if let Some(volume) = &volume {
                world.call(Ask::CreateVolume.of(volume)).await.expect("all is well");
            }
            let name = &paused_machine(world, "m", volume.clone()).await;
            world.guests()[0].slow_thaw(seconds(5));
            assert_eq!(count(world, name).await.map(|it| it.epoch), Ok(Epoch(1)));
            assert_eq!(counted(world, ["thaws", "resumes"]), thaws_and_resumes);
        });
    }
}

/// Such a guest writes to its volume after its host has given it up. The oracle checks that the
/// machine then wakes with the memory and the volume that it slept with.
#[test]
fn a_thaw_or_a_resume_that_is_given_up_does_not_cost_a_machine_with_a_volume_its_memory() {
    for is_thaw in [true, false] {
        scenario(hosts(2), async |world| {
            world.call(Ask::CreateVolume.of(&name("v"))).await.expect("all is well");
            let name = &paused_machine(world, "m", Some(name("v"))).await;
            let _slow = world.trouble(roost_sim::Trouble::Guest);
            if is_thaw {
                world.guests()[0].slow_thaw(seconds(100));
            } else {
                world.call(Ask::Suspend.of(name)).await.expect("all is well");
                *world.next_start_lingers.lock() = Some(Work::Read);
                *world.start_lingers_for.lock() = seconds(100);
            }
            assert!(count(world, name).await.is_err());
            world.pass_ms(30_000).await;
            world.call(Ask::Request(Work::Volume).of(name)).await.expect("it has a new guest");
            assert_eq!(world.oracle().counted("boots"), 1);
            assert_eq!(epoch(world, name), Epoch(1));
        });
    }
}

#[test]
fn a_frozen_guest_ends_with_its_epoch() {
    scenario(hosts(2), async |world| {
        let name = &paused_machine(world, "m", None).await;
        let made = world.call(Ask::Checkpoint.of(name)).await.expect("all is well");
        let id = made.checkpoint.expect("a checkpoint has an id");
        for ask in [Ask::Restore(id), Ask::Reboot, Ask::Delete] {
            use_and_leave(world, name).await;
            assert_eq!(world.guests().len(), 1);
            world.call(ask.of(name)).await.expect("all is well");
            assert!(world.guests().is_empty());
        }
    });
}

#[test]
fn no_frozen_guest_outlives_the_lease_that_its_machine_was_claimed_under() {
    scenario(hosts(3), async |world| {
        let volume = name("v");
        world.call(Ask::CreateVolume.of(&volume)).await.expect("all is well");
        let robbed = paused_machine(world, "robbed", Some(volume.clone())).await;
        let (host, others) = owner_and_others(world, &robbed);
        let mut names = Vec::new();
        while names.len() < 2 {
            let name = paused_machine(world, &format!("m{}", world.now().as_millis()), None).await;
            match is_on(world, &name, &host) {
                true => names.push(name),
                false => drop(world.call(Ask::Delete.of(&name)).await.expect("all is well")),
            }
        }
        let stopped = world.pause(&host);
        world.seize_volume(&volume).await;
        let read = Ask::Request(Work::Read).of(&names[0]);
        world.call_at(&others[0], read).await.expect("it is taken over");
        world.call_at(&others[0], Ask::Suspend.of(&names[0])).await.expect("all is well");
        drop(stopped);
        world.executor.sleep(seconds(5)).await;

        assert!(world.guests().is_empty());
        let resumes = world.oracle().counted("resumes");
        assert_eq!(count(world, &names[1]).await.map(|it| it.epoch), Ok(Epoch(2)));
        assert_eq!(counted(world, ["thaws", "resumes"]), [0, resumes + 1]);
        world.settle(true).await;
    });
}

#[test]
fn the_machine_that_is_woken_most_keeps_the_only_place() {
    scenario(Setup { paused_guests: 1, ..hosts(1) }, async |world| {
        let popular = &paused_machine(world, "popular", None).await;
        for _ in 0..3 {
            use_and_leave(world, popular).await;
        }
        let newer = &paused_machine(world, "newer", None).await;
        assert_eq!(state(world, popular).await, MachineState::Paused);
        assert_eq!(state(world, newer).await, MachineState::Asleep);
        assert_eq!(world.guests().len(), 1);
    });
}

#[test]
fn guests_shrink_only_for_room_the_least_woken_first_and_before_any_is_evicted() {
    scenario(Setup { paused_guests: 3, ..hosts(1) }, async |world| {
        let popular = &paused_machine(world, "popular", None).await;
        for _ in 0..3 {
            use_and_leave(world, popular).await;
        }
        paused_machine(world, "rare", None).await;
        let size = world.guests()[0].frozen_bytes();
        let sizes = || Vec::from_iter(world.guests().iter().map(|it| it.frozen_bytes() / size));
        for guest in world.guests() {
            guest.swell(size);
            world.executor.sleep(seconds(2)).await;
            assert_eq!(sizes(), [2, 1]);
        }
        paused_machine(world, "third", None).await;
        assert_eq!(sizes(), [1, 1, 1]);
    });
}

#[test]
fn a_machine_is_created_and_rescued_where_it_fits() {
    scenario(hosts(3), async |world| {
        let small = &world.hosts()[0];
        leave_available(world, small, 4000);
        world.executor.sleep(seconds(5)).await;
        let mut large = Vec::new();
        for number in 0..20 {
            let (name, memory_mib) = (name(format!("large-{number}")), 2048);
            let settings = Settings { memory_mib, ..Settings::default() };
            world
                .call(Ask::Create { settings, is_named: true }.of(&name))
                .await
                .expect("it is free");
            large.push(name);
        }
        assert!(!large.iter().any(|it| is_on(world, it, small)));
        assert!(populate(world, "little", 20, 0).await.iter().any(|it| is_on(world, it, small)));

        world.kill(&owner_and_others(world, &large[0]).0);
        world.executor.sleep(seconds(60)).await;
        assert!(!large.iter().any(|it| is_on(world, it, small)));
        let roomy = owner_and_others(world, &large[0]).0;
        assert!(large.iter().all(|it| is_on(world, it, &roomy)));
    });
}

#[test]
fn a_host_that_runs_out_of_memory_evicts_then_refuses_and_gets_no_new_machine() {
    scenario(hosts(2), async |world| {
        let name = &paused_machine(world, "m", None).await;
        let (host, _) = owner_and_others(world, name);
        leave_available(world, &host, 1100);
        world.executor.sleep(seconds(5)).await;
        assert_eq!(state(world, name).await, MachineState::Asleep);
        assert!(!populate(world, "new", 10, 0).await.iter().any(|it| is_on(world, it, &host)));
        use_and_leave(world, name).await;

        leave_available(world, &host, 500);
        let _short = world.trouble(roost_sim::Trouble::Guest);
        world.executor.sleep(seconds(2)).await;
        let asked = world.now();
        assert_eq!(code(&count(world, name).await), Some(Code::Overloaded));
        assert!(world.now() - asked < seconds(1));

        leave_available(world, &host, 8000);
        world.executor.sleep(seconds(2)).await;
        use_and_leave(world, name).await;
        assert_eq!(
            (state(world, name).await, epoch(world, name)),
            (MachineState::Paused, Epoch(1))
        );
    });
}

#[test]
fn a_host_with_no_memory_for_a_copy_of_a_guest_saves_it_in_steps() {
    for ask in [Some(Ask::Suspend), Some(Ask::Checkpoint), None] {
        scenario_times(3, hosts(1), async |world| {
            let (name, idle_timeout_ms) = (&name("m"), if ask.is_some() { 0 } else { 1000 });
            let settings = Settings { memory_mib: 2048, idle_timeout_ms, ..Settings::default() };
            let create = Ask::Create { settings, is_named: true };
            world.call(create.of(name)).await.expect("it is free");
            count(world, name).await.expect("all is well");
            leave_available(world, &owner_and_others(world, name).0, 1500);
            world.guests()[0].fall_behind(5);
            if let Some(ask) = &ask {
                world.call(ask.clone().of(name)).await.expect("all is well");
            }
            assert!(world.until(seconds(10), || world.oracle().counted("captures") == 1).await);
            assert!(world.oracle().counted("steps of staging") >= 5);
            count(world, name).await.expect("all is well");
        });
    }
}

/// Machines that run on one host, which `others` then join. Each takes a GiB of that host's memory until it has
/// left, and the host has only `mib` more. Returns how many have left after a minute.
async fn moved_by_a_shortage(world: &World, mib: u64, others: &[u64]) -> usize {
    let (names, host) = (populate(world, "m", 3, 0).await, world.hosts().remove(0));
    for &available_mib in others {
        leave_available(world, &world.add_host(), available_mib);
    }
    world.gather().await;
    world.pass_ms(5000).await;
    let moved = || names.len() - owned_by(world, &names, &host).len();
    for _ in 0..600 {
        leave_available(world, &host, mib + 1024 * moved() as u64);
        world.pass_ms(100).await;
    }
    assert_eq!(counted(world, ["boots", "resumes"]), [3, moved() as u64]);
    moved()
}

/// L1056.
#[test]
fn a_host_whose_guests_have_grown_into_its_reserve_moves_just_enough_of_them_away() {
    for (mib, moves) in [(500, 1), (1500, 0)] {
        scenario_times(3, hosts(1), async |world| {
            assert_eq!(moved_by_a_shortage(world, mib, &[1500, 8000]).await, moves);
        });
    }
}

/// L1057.
#[test]
fn a_host_that_is_running_out_of_memory_puts_guests_to_sleep_if_no_host_has_room_for_one() {
    scenario_times(1, hosts(1), async |world| {
        assert_eq!(moved_by_a_shortage(world, 0, &[1500]).await, 0);
        let running = world.guests().iter().filter(|it| it.is_alive()).count();
        assert!(running < 3, "every guest runs on, though the host has no memory left");
    });
}

#[test]
fn paused_guests_give_way_for_descriptors_and_tasks_and_then_a_wake_is_refused() {
    const PLENTY: Allowance = Allowance { total: 1 << 20, available: 1 << 20 };
    // Each has room for six guests beside two reserves, and for more beside one.
    let descriptors: fn(u64) -> _ =
        |guests| HostHandles { descriptors: Allowance::of(128, 88 + 4 * guests), tasks: PLENTY };
    let tasks: fn(u64) -> _ =
        |guests| HostHandles { descriptors: PLENTY, tasks: Allowance::of(200, 98 + guests) };
    for (left, most_running, what) in [(descriptors, 8, "descriptors"), (tasks, 54, "tasks")] {
        scenario_times(1, hosts(1), async |world| {
            *world.free_handles.lock() = Some(left);
            for number in 0..12 {
                paused_machine(world, &format!("p{number}"), None).await;
            }
            assert_eq!(world.guests().len(), 6);

            let (_short, mut refusals) = (world.trouble(roost_sim::Trouble::Guest), Vec::new());
            for name in &Vec::from_iter((0..=most_running).map(|it| name(format!("m{it}")))) {
                world.call(create(0).of(name)).await.expect("a create starts no guest");
                refusals.extend(count(world, name).await.err());
            }
            assert_eq!(world.guests().len(), most_running);
            let refusals = format!("{refusals:?}");
            assert_eq!(refusals.matches(&format!("no {what} left")).count(), 1, "{refusals}");
        });
    }
}
