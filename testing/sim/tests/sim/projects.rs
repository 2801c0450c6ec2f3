//! Projects, while replicas lag, hosts die and calls race.

use std::sync::Arc;

use futures::future::join_all;
use roost_node::{Access, Credential, NewForks, Node, ProjectUsage, Quotas, RouteError};
use roost_sim::{Ask, Call, Host, World, name};
use roost_types::{Code, Kind, Name, ProjectId, Result, Update};

use crate::script::*;

/// Makes a `call` on `host` with the token of `project`.
pub async fn call_as<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
    host: &Host,
    project: &str,
    call: impl FnOnce(Node) -> F,
) -> Result<T, Code> {
    let node = host.node().expect("it has started").for_project(Some(name(project)));
    let outcome = host.process.run(call(node.for_call(node.deadline()))).await;
    outcome.map_or(Err(Code::Interrupted), |outcome| outcome.map_err(|error| error.code))
}

pub async fn make_project(host: &Host, project: &'static str, quotas: Quotas) {
    let create =
        |node: Node| async move { node.create_project(&name(project), quotas, None).await };
    call_as(host, project, create).await.expect("all is well");
}

/// The same, for a call that the oracle has to know of.
pub async fn ask_as(
    world: &World,
    host: &Arc<Host>,
    project: &str,
    call: Call,
) -> Result<(), Code> {
    let outcome = world.call_at(host, Call { project: Some(name(project)), ..call }).await;
    outcome.as_ref().map(drop).map_err(|_| code(&outcome).unwrap_or(Code::Interrupted))
}

pub async fn make(
    world: &World,
    host: &Arc<Host>,
    project: &str,
    machine: Name,
) -> Result<(), Code> {
    ask_as(world, host, project, create(0).of(&machine)).await
}

pub async fn remove(
    world: &World,
    host: &Arc<Host>,
    project: &str,
    machine: Name,
) -> Result<(), Code> {
    ask_as(world, host, project, Ask::Delete.of(&machine)).await
}

/// Asks each of `hosts` for `each` machines at once.
async fn burst(
    world: &World,
    hosts: &[Arc<Host>],
    round: &str,
    each: usize,
) -> Vec<Result<(), Code>> {
    let calls = hosts.iter().cycle().take(each * hosts.len()).enumerate();
    join_all(
        calls.map(|(number, host)| make(world, host, "alpha", name(format!("{round}-{number}")))),
    )
    .await
}

fn machines(world: &World) -> usize {
    world.oracle().living(Kind::Machine).count()
}

async fn usage(host: &Host) -> ProjectUsage {
    let read = |node: Node| async move { node.project_usage(node.project()).await };
    call_as(host, "alpha", read).await.expect("the bucket is there")[0].1
}

#[test]
fn a_name_that_has_passed_to_another_project_is_judged_by_its_owner_and_not_by_a_lagging_replica() {
    scenario_times(6, hosts(3), async |world| {
        let (all, vole) = (world.hosts(), || name("vole"));
        make_project(&all[0], "alpha", Quotas::default()).await;
        make_project(&all[0], "beta", Quotas::default()).await;
        for (turn, [holder, other]) in
            [["alpha", "beta"], ["beta", "alpha"]].repeat(3).into_iter().enumerate()
        {
            // No time passes between these calls, so the host that asks has not heard of the new machine.
            let (maker, asker) = (&all[turn % 3], &all[(turn + 1) % 3]);
            make(world, maker, holder, vole()).await.expect("the name is free");
            let delete = |node: Node| async move { node.delete((&name("vole")).into()).await };
            assert_eq!(call_as(asker, other, delete).await, Err(Code::NotFound));
            let wake = |node: Node| async move { node.wake((&name("vole")).into()).await };
            call_as(asker, holder, wake).await.expect("it is its own");
            let owner = owner_and_others(world, &vole()).0;
            for (project, expected) in [(other, Err(Code::NotFound)), (holder, Ok(()))] {
                let credential = Credential::Project(ProjectId::of(&name(project)));
                let visit = |node: Node| async move {
                    let access = Access { credential, ..Access::of_operator(node.deadline()) };
                    match node.admit(&name("vole"), access).await {
                        Err(RouteError::Failed(error)) => Err(error),
                        admitted => {
                            admitted.map(drop).map_err(|_| Code::Unavailable.because("it moved"))
                        }
                    }
                };
                assert_eq!(call_as(&owner, project, visit).await, expected);
            }
            world.pass_ms(3000).await;
            remove(world, &all[(turn + 1) % 3], holder, vole()).await.expect("it is its own");
        }
    });
}

#[test]
fn a_burst_of_creates_on_every_host_fills_a_quota_exactly_and_deletes_free_it() {
    for most in [5, 60] {
        scenario_times(3, hosts(5), async |world| {
            let all = world.hosts();
            make_project(
                &all[0],
                "alpha",
                Quotas { machines: Some(most as u64), ..Quotas::default() },
            )
            .await;
            for round in ["first", "second"] {
                let outcomes = burst(world, &all, round, 20).await;
                let refused = outcomes.iter().filter(|it| **it == Err(Code::QuotaExceeded)).count();
                assert_eq!((machines(world), refused), (most, 100 - most), "{outcomes:?}");
                let made = outcomes.iter().enumerate().filter(|it| it.1.is_ok());
                let deletes = made.map(|(number, _)| {
                    remove(world, &all[0], "alpha", name(format!("{round}-{number}")))
                });
                assert!(join_all(deletes).await.iter().all(Result::is_ok));
                world.pass_ms(if most > 5 { 2000 } else { 0 }).await;
            }
        });
    }
}

#[test]
fn hosts_that_cannot_hear_each_other_do_not_pass_a_quota_however_long_they_try() {
    scenario_times(4, hosts(4), async |world| {
        let all = world.hosts();
        make_project(&all[0], "alpha", Quotas { memory_mib: Some(80), ..Quotas::default() }).await;
        let cut = split(world, &all[..2], &all[2..]);
        for round in 0..20 {
            burst(world, &all, &format!("round{round}"), 3).await;
            assert!(machines(world) <= 10, "{} in round {round}", machines(world));
            world.pass_ms(5000).await;
        }
        drop(cut);
        assert_eq!(machines(world), 10);
    });
}

#[test]
fn room_that_a_dead_host_had_reserved_comes_free_within_a_minute() {
    for dies_after_ms in [20, 60, 100, 150, 250] {
        scenario_times(2, hosts(3), async |world| {
            let all = world.hosts();
            make_project(&all[0], "alpha", Quotas { machines: Some(8), ..Quotas::default() }).await;
            tokio::join!(biased; burst(world, &all[..1], "doomed", 8), async {
                world.pass_ms(dies_after_ms).await;
                assert!(world.kill(&all[0]));
            });
            burst(world, &all[1..], "early", 8).await;
            assert!(machines(world) <= 8);
            world.pass_ms(65_000).await;
            burst(world, &all[1..], "late", 8).await;
            assert_eq!(machines(world), 8);
        });
    }
}

#[test]
fn a_new_quota_counts_what_a_project_has_and_racing_resizes_share_what_is_left() {
    scenario_times(3, hosts(3), async |world| {
        let all = world.hosts();
        make_project(&all[0], "alpha", Quotas::default()).await;
        burst(world, &all, "m", 1).await;
        world.pass_ms(2000).await;
        let limit = |node: Node| async move {
            node.update_quotas(&name("alpha"), |old| Quotas { memory_mib: Some(40), ..old }).await
        };
        call_as(&all[0], "alpha", limit).await.expect("all is well");
        let resize = |number: usize, mib| {
            let (machine, update) = (
                name(format!("m-{number}")),
                Update { memory_mib: Some(mib), ..Update::default() },
            );
            call_as(&all[number], "alpha", |node| async move {
                node.update((&machine).into(), update).await
            })
        };
        let outcomes = join_all((0..3).map(|number| resize(number, 24))).await;
        let grown = Vec::from_iter((0..3).filter(|&number| outcomes[number].is_ok()));
        assert_eq!(grown.len(), 1, "{outcomes:?}");
        resize(grown[0], 8).await.expect("to shrink needs no room");
        resize((grown[0] + 1) % 3, 24).await.expect("that has made room");
    });
}

#[test]
fn usage_lags_by_under_a_minute_and_outlives_every_host() {
    scenario_times(3, hosts(3), async |world| {
        let all = world.hosts();
        let meter =
            |host: &Host| host.env.spawn(host.node().expect("it has started").meter_usage());
        all.iter().for_each(|host| meter(host));
        make_project(&all[0], "alpha", Quotas::default()).await;
        burst(world, &all, "m", 1).await;
        populate(world, "operators", 2, 0).await;
        for machine in ["m-0", "m-1", "m-2"] {
            count(world, &name(machine)).await.expect("all is well");
        }
        let suspend = |node: Node| async move { node.suspend((&name("m-2")).into()).await };
        call_as(&all[0], "alpha", suspend).await.expect("all is well");
        world.pass_ms(200_000).await;
        let before = usage(&all[1]).await;
        assert!((2 * 175_000..2 * 203_000).contains(&before.spent.awake_ms), "{before:?}");
        assert!(before.held.machines == 3 && before.held.stored_bytes > 0, "{before:?}");

        all.iter().for_each(|host| assert!(world.kill(host)));
        let heir = world.add_host();
        assert!(world.until(seconds(10), || heir.node().is_some()).await);
        meter(&heir);
        let after = usage(&heir).await.spent.awake_ms;
        assert!((before.spent.awake_ms..2 * 203_000).contains(&after), "{after}");
        world.pass_ms(120_000).await;
        assert_eq!(usage(&heir).await.held.machines, 3);
    });
}

#[test]
fn copies_of_a_volume_count_against_their_project_whoever_asks_for_them() {
    scenario_times(4, hosts(3), async |world| {
        let (all, parent) = (world.hosts(), name("parent"));
        // Each volume has 8 MiB.
        make_project(&all[0], "alpha", Quotas { stored_mib: Some(30), ..Quotas::default() }).await;
        let volume = name("v").within(Some(&name("alpha")));
        ask_as(world, &all[0], "alpha", Ask::CreateVolume.of(&name("v"))).await.unwrap();
        let settings = roost_types::Settings { volume: Some(volume), ..Default::default() };
        let create = Ask::Create { settings, is_named: true }.of(&parent);
        ask_as(world, &all[0], "alpha", create).await.unwrap();

        let fork = async |number: usize| {
            let child = name(format!("fork{number}"));
            let call = Ask::Fork { child: child.clone(), checkpoint: None }.of(&parent);
            let project = (number > 0).then(|| name("alpha"));
            code(
                &world.call_at(&all[number % 3], Call { copy: Some(child), project, ..call }).await,
            )
        };
        assert_eq!(fork(0).await, None);
        let refusals = Vec::from_iter(join_all((1..6).map(fork)).await.into_iter().flatten());
        assert_eq!((refusals, machines(world)), (vec![Code::QuotaExceeded; 4], 3));
        let owners = Vec::from_iter(world.living(Kind::Volume).iter().map(Name::project));
        assert_eq!(owners, vec![Some(name("alpha")); 3]);
    });
}

#[test]
fn a_guest_keeps_itself_awake_only_for_as_long_after_a_request_as_its_project_allows() {
    scenario_times(4, hosts(2), async |world| {
        let (host, names) = (world.hosts().remove(0), ["alpha", "beta"]);
        let quotas = [Some(100), None].map(|it| Quotas { keep_awake_s: it, ..Quotas::default() });
        for (project, quotas) in names.into_iter().zip(quotas) {
            make_project(&host, project, quotas).await;
            ask_as(world, &host, project, create(2000).of(&name(project))).await.unwrap();
            count(world, &name(project)).await.expect("all is well");
            world.guests().iter().for_each(|guest| guest.start_job());
        }
        let asleep_after = async |seconds: u64| {
            world.pass_ms(seconds * 1000).await;
            let ask = async |it| world.call(Ask::Status.of(&name(it))).await.unwrap().is_asleep;
            join_all(names.map(ask)).await
        };
        assert_eq!(asleep_after(95).await, [false, false]);
        assert_eq!(asleep_after(15).await, [true, false]);

        // The time counts from the latest request.
        for _ in 0..2 {
            count(world, &name("alpha")).await.expect("all is well");
            world.guests().iter().for_each(|guest| guest.start_job());
            assert_eq!(asleep_after(95).await, [false, false]);
        }
        let cap = |old| Quotas { keep_awake_s: Some(0), ..old };
        let update = |node: Node| async move { node.update_quotas(&name("beta"), cap).await };
        call_as(&host, "beta", update).await.unwrap();
        assert_eq!(asleep_after(60).await, [true, true]);
        assert_eq!(world.oracle().counted("boots"), 2);
    });
}

#[test]
fn a_guest_that_sleeps_while_it_waits_cannot_pass_that_cap_through_its_own_connections() {
    // The first is never idle, and the second is paused between messages.
    for gap_ms in [500, 4000] {
        scenario_times(2, hosts(1), async |world| {
            let (host, vole) = (world.hosts().remove(0), name("vole"));
            make_project(&host, "alpha", Quotas { keep_awake_s: Some(60), ..Quotas::default() })
                .await;
            ask_as(world, &host, "alpha", create(1000).of(&vole)).await.unwrap();
            let wish =
                Update { sleep_while_waiting: Some(true), pause: Some(true), ..Update::default() };
            let update =
                |node: Node| async move { node.update((&name("vole")).into(), wish).await };
            call_as(&host, "alpha", update).await.unwrap();
            for _ in 0..2 {
                count(world, &vole).await.expect("all is well");
                let (guest, mut ran_until_ms) = (world.guests().remove(0), 0);
                let asked_at = host.env.now();
                guest.connection.set_open(true);
                for ms in (0..120_000).step_by(250) {
                    if ms % gap_ms == 0 {
                        guest.connection.send();
                    }
                    world.pass_ms(250).await;
                    let machine = host.node().unwrap().machine((&vole).into()).await.unwrap();
                    if machine.state == roost_node::MachineState::Running {
                        ran_until_ms = (host.env.now() - asked_at).as_millis();
                    }
                }
                assert!((59_000..67_000).contains(&ran_until_ms), "{gap_ms}: {ran_until_ms}");
            }
        });
    }
}

#[test]
fn a_guest_cannot_pass_that_cap_by_crashing() {
    scenario_times(2, hosts(1), async |world| {
        let (host, vole) = (world.hosts().remove(0), name("vole"));
        make_project(&host, "alpha", Quotas { keep_awake_s: Some(60), ..Quotas::default() }).await;
        ask_as(world, &host, "alpha", create(1000).of(&vole)).await.unwrap();
        count(world, &vole).await.expect("all is well");
        let (_crashes, mut runs) = (world.trouble(roost_sim::Trouble::Guest), 0);
        while runs < 9 && world.until(seconds(100), || !world.guests().is_empty()).await {
            let guest = world.guests().remove(0);
            guest.start_job();
            world.pass_ms(25_000).await;
            world.guests().iter().for_each(|it| it.crash());
            runs += 1;
        }
        assert_eq!(runs, 3);
    });
}

#[test]
fn a_dead_hosts_machines_count_once_while_only_some_have_been_taken() {
    scenario_times(4, roost_sim::Setup { slots: 8, ..hosts(2) }, async |world| {
        let all = world.hosts();
        all.iter().for_each(|host| host.env.spawn(host.node().unwrap().meter_usage()));
        make_project(&all[0], "alpha", Quotas::default()).await;
        burst(world, &all, "m", 6).await;
        let mut orphans = Vec::new();
        for machine in world.living(Kind::Machine) {
            count(world, &machine).await.expect("all is well");
            world.call(Ask::Suspend.of(&machine)).await.expect("all is well");
            if Arc::ptr_eq(&owner_and_others(world, &machine).0, &all[1]) {
                orphans.push(machine);
            }
        }
        world.pass_ms(120_000).await;
        let before = usage(&all[0]).await.held;
        assert!(before.machines == 12 && world.kill(&all[1]));
        world.pass_ms(30_000).await;
        count(world, &orphans[0]).await.expect("there is a slot");
        world.pass_ms(120_000).await;
        let after = usage(&all[0]).await.held;
        assert_eq!((after.machines, after.memory_mib), (12, before.memory_mib));
        let error = after.stored_bytes.abs_diff(before.stored_bytes);
        assert!(error < before.stored_bytes / 24, "{before:?} {after:?}");
    });
}

#[test]
fn memory_counts_for_as_long_as_a_guest_a_checkpoint_or_a_fork_can_run_with_it() {
    scenario_times(3, hosts(2), async |world| {
        let (host, vole) = (world.hosts().remove(0), name("vole"));
        make_project(&host, "alpha", Quotas { memory_mib: Some(40), ..Quotas::default() }).await;
        let resize = |mib| {
            let update = Update { memory_mib: Some(mib), ..Update::default() };
            call_as(&host, "alpha", |node| async move {
                node.update((&name("vole")).into(), update).await
            })
        };
        let has_room = async || make(world, &host, "alpha", name("mole")).await.is_ok();
        make(world, &host, "alpha", vole.clone()).await.unwrap();
        resize(40).await.unwrap();
        count(world, &vole).await.unwrap();
        resize(8).await.unwrap();
        assert!(!has_room().await);
        for ask in [Ask::Suspend, Ask::Request(roost_sim::Work::Disk), Ask::Flush] {
            world.call(ask.of(&vole)).await.unwrap();
            assert!(!has_room().await);
        }
        let kept = world.call(Ask::Checkpoint.of(&vole)).await.unwrap().checkpoint;
        world.call(Ask::Reboot.of(&vole)).await.unwrap();
        assert!(!has_room().await);

        let raise = |old| Quotas { memory_mib: Some(79), ..old };
        call_as(&host, "alpha", |node: Node| async move {
            node.update_quotas(&name("alpha"), raise).await
        })
        .await
        .unwrap();
        let fork = |checkpoint| Ask::Fork { child: name("pup"), checkpoint }.of(&vole);
        assert_eq!(
            ask_as(world, &host, "alpha", fork(kept.clone())).await,
            Err(Code::QuotaExceeded)
        );
        world.call(Ask::DropCheckpoint(kept.unwrap()).of(&vole)).await.unwrap();
        burst(world, std::slice::from_ref(&host), "m", 9).await;
        assert_eq!(machines(world), 9);
    });
}

#[test]
fn names_that_are_used_again_count_against_a_quota_that_has_been_lowered() {
    scenario_times(2, hosts(1), async |world| {
        let all = world.hosts();
        make_project(&all[0], "alpha", Quotas { machines: Some(6), ..Quotas::default() }).await;
        burst(world, &all, "m", 6).await;
        for machine in world.living(Kind::Machine) {
            remove(world, &all[0], "alpha", machine).await.unwrap();
        }
        let lower = |old| Quotas { machines: Some(2), ..old };
        call_as(&all[0], "alpha", |node: Node| async move {
            node.update_quotas(&name("alpha"), lower).await
        })
        .await
        .unwrap();
        burst(world, &all, "m", 6).await;
        assert_eq!(machines(world), 2);
    });
}

#[test]
fn refused_forks_leave_nothing_in_their_projects_record() {
    scenario_times(1, hosts(1), async |world| {
        let host = world.hosts().remove(0);
        make_project(&host, "alpha", Quotas { machines: Some(500), ..Quotas::default() }).await;
        make(world, &host, "alpha", name("vole")).await.unwrap();
        let fork = |node: Node| async move {
            let (vole, checkpoint, extras) = (&name("vole"), Some("none"), &Default::default());
            let asked = NewForks { parent: vole.into(), count: 100, checkpoint, extras, key: None };
            node.fork_all(asked).await.map(drop)
        };
        assert_eq!(call_as(&host, "alpha", fork).await, Err(Code::NotFound));
        let record = world.store.contents().into_iter().find(|it| it.0 == "projects/alpha");
        assert!(record.unwrap().1.len() < 500);
    });
}

#[test]
fn a_delete_frees_the_room_of_a_create_whose_host_died_before_it_could_settle() {
    scenario_times(3, hosts(2), async |world| {
        let (all, data) = (world.hosts(), name("data"));
        make_project(&all[0], "alpha", Quotas { stored_mib: Some(8), ..Quotas::default() }).await;
        let dying = async {
            while world.living(Kind::Volume).is_empty() {
                world.pass_ms(1).await;
            }
            world.kill(&all[0])
        };
        let _ = tokio::join!(biased; ask_as(world, &all[0], "alpha", Ask::CreateVolume.of(&data)), dying);
        ask_as(world, &all[1], "alpha", Ask::DeleteVolume.of(&name("alpha__data"))).await.unwrap();
        ask_as(world, &all[1], "alpha", Ask::CreateVolume.of(&name("next"))).await.unwrap();
    });
}

#[test]
fn the_operator_cannot_resize_past_a_quota_through_a_host_that_has_not_heard_of_the_machine() {
    scenario_times(12, roost_sim::Setup { bucket_ms: 2, ..hosts(8) }, async |world| {
        let all = world.hosts();
        make_project(&all[0], "alpha", Quotas { memory_mib: Some(8), ..Quotas::default() }).await;
        let cut = split(world, &all[..7], &all[7..]);
        while make(world, &all[0], "alpha", name("vole")).await.is_err_and(Code::is_retryable) {}
        drop(cut);
        let update = Update { memory_mib: Some(16), ..Update::default() };
        let resize = |node: Node| async move {
            node.for_project(None).update((&name("vole")).into(), update).await
        };
        assert!(call_as(&all[7], "alpha", resize).await.is_err());
    });
}

#[test]
fn what_forks_keep_counts_once_and_no_move_or_crash_changes_a_figure() {
    scenario_times(3, hosts(4), async |world| {
        let (all, vole) = (world.hosts(), name("vole"));
        all.iter().for_each(|host| host.env.spawn(host.node().unwrap().meter_usage()));
        make_project(&all[0], "alpha", Quotas::default()).await;
        make(world, &all[0], "alpha", vole.clone()).await.unwrap();
        for number in 0..6 {
            if number % 2 == 0 {
                world.call(Ask::Request(roost_sim::Work::FillDisk(2)).of(&vole)).await.unwrap();
            }
            let fork = Ask::Fork { child: name(format!("fork{number}")), checkpoint: None };
            world.call(fork.of(&vole)).await.unwrap();
        }
        world.pass_ms(40_000).await;
        assert_eq!(usage(&all[0]).await.held.stored_bytes >> 20, 6);
        let mut awake_ms = 0;
        for host in all.iter().cycle().take(40) {
            let before = std::mem::replace(&mut awake_ms, usage(host).await.spent.awake_ms);
            assert!(awake_ms >= before);
            world.pass_ms(900).await;
        }
        remove(world, &all[0], "alpha", vole).await.unwrap();
        world.pass_ms(40_000).await;
        let before = usage(&all[0]).await;
        assert_eq!((before.held.machines, before.held.stored_bytes >> 20), (6, 6));
        let faults = async { assert!(world.terminate(&all[1]).await && world.kill(&all[2])) };
        let readings = async {
            for _ in 0..100 {
                assert_eq!(usage(&all[0]).await, before);
                world.pass_ms(1000).await;
            }
        };
        tokio::join!(biased; faults, readings);
    });
}

#[test]
fn machines_count_on_hosts_of_one_name_and_on_a_host_that_cannot_list_them_all() {
    for (namesakes, rounds) in [(2, 1), (0, 30)] {
        scenario_times(1, roost_sim::Setup { is_measured: true, ..hosts(1) }, async |world| {
            let first = world.hosts().remove(0);
            (0..namesakes).for_each(|_| drop(world.add_host_named(first.name.clone())));
            world.gather().await;
            world
                .hosts()
                .iter()
                .for_each(|host| host.env.spawn(host.node().unwrap().meter_usage()));
            make_project(&first, "alpha", Quotas::default()).await;
            for round in 0..rounds {
                burst(world, std::slice::from_ref(&first), &format!("m{round}"), 20).await;
            }
            let mut bytes = 0;
            for machine in world.living(Kind::Machine) {
                world.call(Ask::Request(roost_sim::Work::Disk).of(&machine)).await.unwrap();
                world.call(Ask::Suspend.of(&machine)).await.unwrap();
                let log = roost_types::LogName::machine(&machine);
                let saved = world.oracle().tail(&log).unwrap().machine().unwrap().saved.clone();
                bytes += roost_chunks::Manifest::stored_bytes_in(
                    &[&saved.memory, &saved.devices, &saved.disk],
                    &log,
                );
            }
            world.pass_ms(60_000).await;
            let held = usage(&first).await.held;
            assert_eq!((held.machines, held.stored_bytes), (20 * rounds, bytes));
        });
    }
}
