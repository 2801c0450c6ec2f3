//! A fork that is refused has no effect on its parent, and one that is repeated gets its first answer.

use roost_node::Quotas;
use roost_sim::{Ask, Call, Setup, World, name};
use roost_types::{Code, Name, Platform, Settings};

use crate::projects::{ask_as, make, make_project};
use crate::script::*;

fn fork(child: &str) -> Ask {
    Ask::Fork { child: name(child), checkpoint: None }
}

fn keyed(ask: Ask, parent: &Name) -> Call {
    Call { key: Some("once".into()), ..ask.of(parent) }
}

/// Stops the host of `parent`, and has another refuse a `fork` for the quotas of `alpha`.
async fn refuse_beside_a_stopped_host(world: &World, parent: &Name, fork: Call) {
    count(world, parent).await.expect("all is well");
    world.pass_ms(3000).await;
    let (host, others) = owner_and_others(world, parent);
    let stopped = world.pause(&host);
    world.pass_ms(5000).await;
    assert_eq!(ask_as(world, &others[0], "alpha", fork).await, Err(Code::QuotaExceeded));
    drop(stopped);
    world.pass_ms(5000).await;
    assert!(is_on(world, parent, &host), "a refused call took the machine");
}

/// L3183.
#[test]
fn a_fork_that_is_refused_for_a_quota_does_not_take_a_stopped_hosts_machine() {
    scenario_times(4, hosts(3), async |world| {
        let (host, parent) = (&world.hosts()[0], name("m"));
        make_project(host, "alpha", Quotas { machines: Some(1), ..Quotas::default() }).await;
        make(world, host, "alpha", parent.clone()).await.expect("there is room for one");
        refuse_beside_a_stopped_host(world, &parent, fork("child").of(&parent)).await;
    });
}

/// L3183.
#[test]
fn a_fork_whose_copy_of_a_volume_has_no_room_does_not_take_a_stopped_hosts_machine() {
    scenario_times(4, hosts(3), async |world| {
        let (host, parent, volume) = (&world.hosts()[0], name("m"), name("v"));
        make_project(host, "alpha", Quotas { stored_mib: Some(15), ..Quotas::default() }).await;
        ask_as(world, host, "alpha", Ask::CreateVolume.of(&volume)).await.expect("one fits");
        let settings = Settings { volume: Some(volume), ..Settings::default() };
        let create = Ask::Create { settings, is_named: true }.of(&parent);
        ask_as(world, host, "alpha", create).await.expect("it is free");
        let fork = Call { copy: Some(name("copy")), ..fork("child").of(&parent) };
        refuse_beside_a_stopped_host(world, &parent, fork).await;
    });
}

/// W3184.
#[test]
fn a_fork_that_is_refused_does_not_use_up_the_warning_of_a_crash() {
    scenario_times(2, Setup { slots: 1, is_crowded: true, ..hosts(1) }, async |world| {
        let parent = &populate(world, "m", 1, 0).await[0];
        world.guests()[0].crash();
        world.pass_ms(1000).await;
        assert_eq!(code(&world.call(fork("child").of(parent)).await), Some(Code::FleetFull));
        world.pass_ms(200_000).await;
        assert!(world.call(Ask::Checkpoint.of(parent)).await.expect("all is well").went_back);
    });
}

/// W3187.
#[test]
fn a_repeated_fork_is_told_of_its_parents_crash_only_if_the_first_attempt_was() {
    for ask in [fork("child"), Ask::ForkMany { count: 3, needs_all: true }] {
        for crashes_first in [true, false] {
            scenario_times(2, hosts(3), async |world| {
                let parent = &populate(world, "m", 1, 0).await[0];
                for is_repeat in [false, true] {
                    if crashes_first != is_repeat {
                        world.guests()[0].crash();
                        world.pass_ms(1000).await;
                    }
                    for host in world.hosts() {
                        let reply = world.call_at(&host, keyed(ask.clone(), parent)).await;
                        assert_eq!(reply.expect("all is well").went_back, crashes_first);
                    }
                    world.pass_ms(200_000).await;
                }
            });
        }
    }
}

/// W3186.
#[test]
fn a_repeated_fork_says_that_its_memory_was_kept_though_no_host_could_resume_it_now() {
    const OLD: Platform = Platform { qemu: (9, 2), kvm_processor: None, counter_mhz: 2300 };
    scenario_times(2, hosts(2), async |world| {
        let settings = Settings { idle_timeout_ms: 100, ..Settings::default() };
        let (all, parent) = (world.hosts(), name("m"));
        for host in &all {
            world.platforms.lock().insert(host.address(), OLD);
        }
        world.call(Ask::Create { settings, is_named: true }.of(&parent)).await.expect("it is free");
        count(world, &parent).await.expect("all is well");
        let (owner, others) = owner_and_others(world, &parent);
        world.platforms.lock().insert(others[0].address(), Platform { qemu: (10, 0), ..OLD });
        world.pass_ms(10_000).await;
        let first = world.call(keyed(fork("child"), &parent)).await.expect("all is well");
        assert_eq!(first.memory_kept, Some(true));
        assert!(world.terminate(&owner).await);
        world.pass_ms(10_000).await;
        assert_eq!(world.call_at(&others[0], keyed(fork("child"), &parent)).await, Ok(first));
    });
}
