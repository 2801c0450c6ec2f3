//! Guests that grow until their host has no memory left (L1057).

use std::sync::Arc;

use roost_driver::Guest;
use roost_sim::{Ask, Failure, Host, Setup, SimGuest, Symptom, Trouble, World};
use roost_types::{Code, Name};

use crate::paused::leave_available;
use crate::script::*;

/// A host with two machines, and 14 GiB for them. Its reserve is 1 GiB.
struct Computer {
    host: Arc<Host>,
    /// It is the larger, and grows by a mebibyte a second.
    neighbour: (Name, Arc<SimGuest>),
    /// It grows by 2 GiB a second, for as long as its first guest lives.
    grower: (Name, Arc<SimGuest>),
}

impl Computer {
    async fn new(world: &World) -> Self {
        let mut machines = Vec::new();
        for (prefix, mib) in [("neighbour", 8000), ("grower", 100)] {
            let name = populate(world, prefix, 1, 0).await.remove(0);
            let guest = world.guests().pop().expect("it runs");
            guest.grow(mib);
            machines.push((name, guest));
        }
        let (neighbour, grower) = (machines.remove(0), machines.remove(0));
        Self { host: world.hosts().remove(0), neighbour, grower }
    }

    /// Lets the guests grow for so many seconds, in which the neighbour must answer at once.
    async fn run(&self, world: &World, seconds: u64) {
        let (neighbour, grower) = (&self.neighbour.1, &self.grower.1);
        for step in 0..seconds * 100 {
            grower.grow(20);
            neighbour.grow(u64::from(step % 100 == 0));
            let left = (14_u64 << 10).checked_sub(neighbour.resident_mib() + grower.resident_mib());
            leave_available(world, &self.host, left.expect("the kernel has killed a guest"));
            assert!(neighbour.is_alive() && !neighbour.is_halted());
            world.pass_ms(10).await;
        }
    }

    async fn assert_grower_is_refused(&self, world: &World) {
        let _short = world.trouble(Trouble::Guest);
        let Err(Failure::Error(refusal)) = count(world, &self.grower.0).await else {
            panic!("it has no room");
        };
        assert_eq!(refusal.code, Code::Overloaded);
        assert!(refusal.to_string().contains("ran short of memory"), "{refusal}");
    }
}

fn linux_host() -> Setup {
    Setup { flushes_memory: true, ..hosts(1) }
}

fn starts(world: &World) -> [u64; 2] {
    ["boots", "resumes"].map(|what| world.oracle().counted(what))
}

#[test]
fn a_guest_that_outgrows_its_host_sleeps_until_its_last_size_is_free() {
    scenario_times(3, linux_host(), async |world| {
        let computer = Computer::new(world).await;
        computer.grower.1.fall_behind(5);
        computer.run(world, 30).await;
        assert!(!computer.grower.1.is_alive());
        computer.assert_grower_is_refused(world).await;
        count(world, &computer.neighbour.0).await.expect("it runs on");
        assert_eq!(starts(world), [2, 0]);

        leave_available(world, &computer.host, 7000);
        assert!(world.until(seconds(5), || starts(world) == [2, 1]).await, "nobody has woken it");
        count(world, &computer.grower.0).await.expect("it has room");
    });
}

#[test]
fn a_guest_that_outgrows_its_host_moves_to_one_that_has_room_then_or_later() {
    for has_room_at_once in [true, false] {
        scenario_times(3, linux_host(), async |world| {
            let (computer, other) = (Computer::new(world).await, world.add_host());
            leave_available(world, &other, if has_room_at_once { 8000 } else { 1500 });
            world.gather().await;
            computer.run(world, 20).await;
            assert_eq!(is_on(world, &computer.grower.0, &other), has_room_at_once);
            leave_available(world, &other, 8000);
            computer.run(world, 10).await;
            assert!(is_on(world, &computer.grower.0, &other));
            assert_eq!(starts(world), [2, 1]);
            count(world, &computer.grower.0).await.expect("it has room");
        });
    }
}

#[test]
fn a_growing_guest_stays_halted_while_the_bucket_is_away_and_goes_on_if_memory_comes_free() {
    scenario_times(3, linux_host(), async |world| {
        let computer = Computer::new(world).await;
        let fault = world.break_bucket(bucket(None, Symptom::Refused));
        computer.run(world, 30).await;
        assert!(computer.grower.1.is_halted());
        leave_available(world, &computer.host, 8000);
        world.pass_ms(1000).await;
        assert!(!computer.grower.1.is_halted() && computer.grower.1.is_alive());
        drop(fault);
    });
}

#[test]
fn a_machine_that_has_no_room_wakes_after_a_reboot_or_once_it_is_alone_on_its_host() {
    for reboots in [true, false] {
        scenario_times(3, linux_host(), async |world| {
            let computer = Computer::new(world).await;
            computer.run(world, 20).await;
            computer.assert_grower_is_refused(world).await;
            let call = match reboots {
                true => Ask::Reboot.of(&computer.grower.0),
                false => Ask::Suspend.of(&computer.neighbour.0),
            };
            world.call(call).await.expect("it needs no force");
            count(world, &computer.grower.0).await.expect("it is let in");
        });
    }
}

/// L1892. A capture that copied all of its changes at once would have the kernel kill it.
#[test]
fn a_large_guest_that_gives_way_for_anothers_growth_is_saved_in_steps_however_much_it_has_changed()
{
    for has_room_elsewhere in [true, false] {
        scenario_times(2, linux_host(), async |world| {
            let Computer { host, neighbour: (_, guest), .. } = Computer::new(world).await;
            leave_available(world, &world.add_host(), if has_room_elsewhere { 8000 } else { 1500 });
            world.gather().await;
            guest.outgrow_flushes();
            guest.fall_behind(3);
            leave_available(world, &host, 16);
            assert!(world.until(seconds(15), || !guest.is_alive()).await, "it has not given way");
            assert!(world.oracle().counted("steps of staging") >= 3, "it was copied at once");
        });
    }
}
