//! A host that stops for under 20 s loses nothing, unless one of its guests is asked for.

use std::slice::from_ref;

use futures::future::BoxFuture;
use futures::{FutureExt, TryFutureExt};
use roost_node::{EventFilter, Node, Timeout};
use roost_sim::{Ask, Setup, Symptom, World, name};
use roost_types::{Code, FleetFormat, Name, Result, Settings, Update};

use crate::script::*;

type ApiCall = fn(Node, Name) -> BoxFuture<'static, Result<()>>;

macro_rules! calls {
    ($node:ident, $machine:ident: $($call:expr),* $(,)?) => {
        [$((stringify!($call), (|$node, name| {
            async move {
                let $machine = roost_node::Target::from(&name);
                $call.map_ok(|_| _ = $machine).await
            }
            .boxed()
        }) as ApiCall)),*]
    };
}

fn period(seconds: u32) -> Update {
    Update { wake_every_s: Some(seconds), ..Update::default() }
}

/// Makes `call` at a host that is not the owner of `machine`.
async fn call_beside(world: &World, machine: &Name, call: ApiCall) -> Result<()> {
    let entry = owner_and_others(world, machine).1.remove(0);
    let call = call(entry.node().expect("it has started"), machine.clone());
    entry.process.run(call).await.expect("the host lives")
}

/// Stops the owner of `machine` for `stop_ms`, and demands that it keeps the guest through `meanwhile`.
async fn is_kept_through<T>(
    world: &World,
    machine: &Name,
    stop_ms: u64,
    meanwhile: impl Future<Output = T>,
) -> T {
    let owner = owner_and_others(world, machine).0;
    let stopped = world.pause(&owner);
    let (output, ()) = futures::join!(meanwhile, world.pass_ms(stop_ms).map(|()| drop(stopped)));
    world.pass_ms(3000).await;
    assert!(is_on(world, machine, &owner) && world.oracle().counted("guests kept") == 1);
    output
}

/// A running machine with a volume, and the id of its checkpoint.
async fn machine_with_checkpoint(world: &World) -> (Name, String) {
    let machine = create_with_volume(world).await;
    let [(_, stay_awake)] = calls![node, it:
        node.update(it, Update { idle_timeout_ms: Some(0), ..Update::default() })
    ];
    call_beside(world, &machine, stay_awake).await.expect("all is well");
    count(world, &machine).await.expect("all is well");
    let made = world.call(Ask::Checkpoint.of(&machine)).await.expect("all is well");
    (machine, made.checkpoint.expect("it has an id"))
}

/// For how long the host stops, and when in that time the call is made.
const STOPS_MS: [(u64, u64); 4] = [(7000, 0), (7000, 4000), (18_000, 1000), (18_000, 6000)];

#[test]
fn no_call_that_needs_no_guest_takes_a_stopped_hosts_machine() {
    let served = calls![node, it:
        node.machine(it),
        node.checkpoints(it),
        node.update(it, period(3600)),
        node.set_service(it, None),
        node.set_timeout(it, Timeout::In(600)),
        node.volume(&name("v")),
        node.lives(from_ref(it.name), node.deadline()),
        node.events(EventFilter::default(), 10, true),
    ];
    let only_for_owners = calls![node, it:
        node.console(it),
        node.console_lines(it),
        node.usage(it),
        node.refusals(it),
        node.rescue(it),
    ];
    for (at, &(text, call)) in served.iter().chain(&only_for_owners).enumerate() {
        for (stop_ms, after_ms) in STOPS_MS {
            println!("{text}, {after_ms} ms into a stop of {stop_ms}");
            scenario_times(1, hosts(3), async |world| {
                let (machine, _) = machine_with_checkpoint(world).await;
                let call = world.pass_ms(after_ms).then(|()| call_beside(world, &machine, call));
                if let Err(error) = is_kept_through(world, &machine, stop_ms, call).await {
                    let may_fail = stop_ms > 10_000 || at >= served.len();
                    assert!(may_fail && error.code.is_retryable() || after_ms == 0, "{error}");
                }
            });
        }
    }
}

#[test]
fn no_call_on_its_checkpoint_its_volume_or_its_name_takes_a_stopped_hosts_machine() {
    let asks: [fn(&Name, String) -> roost_sim::Call; 5] = [
        |it, id| Ask::DropCheckpoint(id).of(it),
        |it, id| Ask::Fork { child: name("child"), checkpoint: Some(id) }.of(it),
        |it, _| create(0).of(it),
        |_, _| Ask::DeleteVolume.of(&name("v")),
        |_, _| {
            let settings = Settings { volume: Some(name("v")), ..Settings::default() };
            Ask::Create { settings, is_named: true }.of(&name("rival"))
        },
    ];
    for (at, ask) in asks.into_iter().enumerate() {
        for (stop_ms, after_ms) in STOPS_MS {
            scenario_times(1, hosts(3), async |world| {
                let (machine, id) = machine_with_checkpoint(world).await;
                let entry = owner_and_others(world, &machine).1.remove(0);
                let call = world.call_at(&entry, ask(&machine, id));
                let call = world.pass_ms(after_ms).then(|()| call);
                let outcome = is_kept_through(world, &machine, stop_ms, call).await;
                let is_due = at < 2 && (stop_ms, after_ms) == (7000, 4000);
                assert!(outcome.is_ok() || !is_due, "{outcome:?}");
            });
        }
    }
}

/// Kills a machine's host and asks for a change. One that is refused is repeated from so long after the kill.
fn change_after_a_kill(has_monitor: bool, repeat_from_ms: u64, within_s: u64) {
    scenario_times(4, hosts(3), async |world| {
        let (machine, id) = machine_with_checkpoint(world).await;
        let owner = owner_and_others(world, &machine).0;
        let (began, _) = (world.now(), world.kill(&owner));
        if has_monitor {
            world.send_crash_monitor(&owner).await;
        }
        let (change, waited) = (Ask::DropCheckpoint(id).of(&machine), || world.now() - began);
        while let outcome @ Err(_) = world.call(change.clone()).await {
            assert!(!has_monitor && waited() < seconds(within_s), "{outcome:?}");
            assert_eq!(code(&outcome), Some(Code::Unavailable));
            world
                .pass_ms(repeat_from_ms.saturating_sub(waited().as_millis() as u64).max(200))
                .await;
        }
        assert!(waited() < seconds(within_s));
    });
}

#[test]
fn a_change_to_a_machine_does_not_wait_for_a_host_that_has_exited() {
    change_after_a_kill(true, 0, 5);
}

/// P1140.
#[test]
fn a_change_that_outlasts_the_wait_for_a_dead_host_is_carried_out() {
    change_after_a_kill(false, 15_000, 25);
    change_after_a_kill(false, 20_000, 25);
}

/// P1140.
#[test]
#[should_panic(expected = "all-answer")]
fn known_bug_a_change_that_begins_over_10_s_after_a_hosts_death_is_refused() {
    change_after_a_kill(false, 0, 25);
    change_after_a_kill(false, 10_050, 25);
}

#[test]
fn a_timeout_is_put_off_without_waiting_for_a_stopped_host() {
    scenario_times(2, hosts(3), async |world| {
        let machine = &populate(world, "m", 1, 0).await[0];
        let [(_, extend)] = calls![node, it: node.set_timeout(it, Timeout::In(15))];
        call_beside(world, machine, extend).await.expect("all is well");
        let _stopped = world.pause(&owner_and_others(world, machine).0);
        world.pass_ms(5000).await;
        call_beside(world, machine, extend).await.expect("it is taken over");
    });
}

#[test]
fn an_alarm_does_not_take_a_stopped_hosts_machine() {
    scenario_times(4, hosts(3), async |world| {
        let machine = &populate(world, "m", 1, 0).await[0];
        let [(_, schedule)] = calls![node, it: node.update(it, period(5))];
        call_beside(world, machine, schedule).await.expect("all is well");
        world.pass_ms(3000).await;
        is_kept_through(world, machine, 18_000, async {}).await;
    });
}

/// L1040.
#[test]
fn a_host_behind_a_firewall_that_rejects_is_not_taken_to_have_exited() {
    for has_alarm in [false, true] {
        scenario_times(4, hosts(3), async |world| {
            let machine = &populate(world, "m", 1, 0).await[0];
            let [(_, often), (_, seldom)] =
                calls![node, it: node.update(it, period(5)), node.update(it, period(3600))];
            if has_alarm {
                call_beside(world, machine, often).await.expect("all is well");
            }
            world.pass_ms(3000).await;
            let (owner, others) = owner_and_others(world, machine);
            *world.cuts_reject.lock() = true;
            let cut = split(world, from_ref(&owner), &others);
            let lost = world.break_bucket(bucket(Some(&owner), Symptom::Swallowed));
            world.pass_ms(5000).await;
            let heal = world.pass_ms(9000).map(|()| drop((cut, lost)));
            let _ = futures::join!(call_beside(world, machine, seldom), heal);
            world.pass_ms(10_000).await;
            assert!(is_on(world, machine, &owner) && world.oracle().counted("guests kept") == 1);
        });
    }
}

/// L117. The rescuer hears nothing of the move, and reads the log only once the new owner's lease has ended.
#[test]
fn the_rescue_of_a_dead_hosts_machine_does_not_take_it_from_a_later_owner_that_is_stopped() {
    scenario(hosts(3), async |world| {
        let machine = &populate(world, "m", 1, 0).await[0];
        world.pass_ms(3000).await;
        let (first, others) = owner_and_others(world, machine);
        world.drain(&others[1], true).await;
        world.kill(&first);
        world.pass_ms(15_000).await;
        let cut = split(world, &others[..1], &others[1..]);
        count_at(world, &others[0], machine).await.expect("it is taken over");
        let meanwhile = async {
            world.drain(&others[1], false).await;
            world.pass_ms(13_000).await;
            drop(cut);
        };
        is_kept_through(world, machine, 14_000, meanwhile).await;
    });
}

#[test]
fn the_format_waits_for_a_stopped_host_and_not_for_one_that_is_gone() {
    for (how, within_s) in [("stop", 35), ("kill", 32), ("crash", 27), ("exit", 23)] {
        scenario_times(
            2,
            Setup { max_format: Some(FleetFormat::OLDEST), ..hosts(1) },
            async |world| {
                let (machine, old) =
                    (&populate(world, "m", 1, 0).await[0], world.hosts().remove(0));
                *world.max_format.lock() = None;
                let new = [world.add_host(), world.add_host()];
                let has_risen = || new.iter().any(|host| host.env.formats().has_v8());
                world.pass_ms(5000).await;
                is_kept_through(world, machine, 18_000, async {}).await;
                world.pass_ms(30_000).await;
                assert!(!has_risen());
                let _stopped = (how == "stop").then(|| world.pause(&old));
                assert!(!matches!(how, "kill" | "crash") || world.kill(&old));
                if how == "crash" {
                    world.send_crash_monitor(&old).await;
                }
                assert!(how != "exit" || world.terminate(&old).await);
                // W3257. It may be restarting.
                assert!(!world.until(seconds(12), has_risen).await, "{how}");
                assert!(world.until(seconds(within_s - 12), has_risen).await, "{how}");
            },
        );
    }
}

/// W3257.
#[test]
fn the_format_outlasts_a_restart_of_the_host_that_holds_it_and_rises_at_once_after_its_upgrade() {
    scenario_times(3, Setup { max_format: Some(FleetFormat::OLDEST), ..hosts(1) }, async |world| {
        let old = world.hosts().remove(0);
        let limit = world.max_format.lock().take();
        let new = [world.add_host(), world.add_host()];
        let has_risen = || new.iter().any(|host| host.env.formats().has_v8());
        world.pass_ms(10_000).await;
        assert!(world.terminate(&old).await);
        world.pass_ms(10_000).await;
        *world.max_format.lock() = limit;
        let old = world.restart(&old);
        assert!(!world.until(seconds(60), has_risen).await);

        assert!(world.terminate(&old).await);
        *world.max_format.lock() = None;
        world.restart(&old);
        assert!(world.until(seconds(8), has_risen).await);
    });
}

/// P1351.
#[test]
fn a_change_does_not_wait_for_a_crashed_host_whose_successor_has_its_port() {
    scenario_times(4, hosts(1), async |world| {
        let machines = populate(world, "m", 6, 2000).await;
        let all = [world.hosts().remove(0), world.add_host(), world.add_host()];
        world.pass_ms(5000).await;
        all.iter().for_each(|host| assert!(world.kill(host)));
        for host in &all {
            world.send_crash_monitor(host).await;
        }
        let (began, all) = (world.now(), all.map(|host| world.restart(&host)));
        world.pass_ms(3000).await;
        for machine in machines {
            let [(_, change)] = calls![node, it: node.update(it, period(3600))];
            let change = change(all[1].node().expect("it has started"), machine);
            all[1].process.run(change).await.expect("it lives").expect("its host is gone");
        }
        assert!(world.now() - began < seconds(10));
    });
}
