//! No move, restart or rescue changes a figure of usage, and times never fall, whichever host is asked.
//!
//! Every answer is compared with what the logs hold.

use std::sync::Arc;

use futures::future::join_all;
use roost_chunks::Manifest;
use roost_fence::usage::Held;
use roost_node::{Node, ProjectUsage, Quotas};
use roost_sim::{Ask, Call, Host, Setup, Symptom, Work, World, name};
use roost_store::{Backend, Condition};
use roost_types::{Code, Kind, LogName, Name, Settings, Update};

use crate::projects::{ask_as, call_as, make, make_project, remove};
use crate::script::*;

/// What the machines amount to, going by the bucket. None of them is a fork.
fn truth(world: &World) -> Held {
    let mut held = Held::default();
    for log in world.living(Kind::Machine).iter().map(LogName::machine) {
        let oracle = world.oracle();
        let machine = oracle.tail(&log).expect("it lives").machine().expect("it lives");
        let spaces = [&machine.saved.memory, &machine.saved.devices, &machine.saved.disk];
        let stored_bytes = Manifest::stored_bytes_in(&spaces, &log);
        held += Held { machines: 1, memory_mib: machine.settings.memory_mib.into(), stored_bytes };
    }
    held
}

async fn usage(host: &Host) -> Result<ProjectUsage, Code> {
    let read = |node: Node| async move { node.project_usage(node.project()).await };
    Ok(call_as(host, "alpha", read).await?[0].1)
}

/// Has `host` keep its records from the moment that it has a lease, as a real one does.
async fn meter(world: &World, host: Arc<Host>) {
    assert!(world.until(seconds(30), || host.node().is_some()).await);
    host.env.spawn(host.node().expect("all is well").meter_usage());
}

/// Makes a sleeping machine that has so much on its disk, or else a page.
async fn store(world: &World, host: &Arc<Host>, machine: Name, mib: u32) {
    make(world, host, "alpha", machine.clone()).await.expect("all is well");
    let work = if mib == 0 { Work::Disk } else { Work::FillDisk(mib) };
    for ask in [Ask::Request(work), Ask::Suspend] {
        world.call_at(host, ask.of(&machine)).await.expect("all is well");
    }
}

/// Starts a project with machines of uneven sizes, and waits until they count.
async fn fill(world: &World, machines: u32) {
    let all = world.hosts();
    join_all(all.iter().map(|host| meter(world, host.clone()))).await;
    make_project(&all[0], "alpha", Quotas::default()).await;
    for batch in Vec::from_iter(0..machines).chunks(20) {
        let one =
            |&it: &u32| store(world, &all[0], name(format!("m{it}")), 3u32.saturating_sub(it));
        join_all(batch.iter().map(one)).await;
    }
    world.pass_ms(20_000).await;
}

/// Asks every host each second, for so long. Each gives the truth or a retryable error, and the last round
/// has no errors. Where the project `is_full`, no host finds room in it.
async fn watch(world: &World, length_s: u64, awake_ms: &mut u64, is_full: bool) {
    let expected = truth(world);
    for left in (0..length_s).rev() {
        let least_ms = *awake_ms;
        let ask = async |host: Arc<Host>| {
            if is_full {
                let check = |node: Node| async move { node.check_storage(node.project()).await };
                let code = call_as(&host, "alpha", check).await.expect_err("the project is full");
                assert!(code == Code::QuotaExceeded || left > 0 && code.is_retryable(), "{code:?}");
            }
        };
        let read = async |host: Arc<Host>| match usage(&host).await {
            Ok(ProjectUsage { held, spent }) => {
                assert_eq!(held, expected, "on {} with {left} s left", host.name);
                assert!(spent.awake_ms >= least_ms, "the time has fallen on {}", host.name);
                spent.awake_ms
            }
            Err(code) => {
                assert!(left > 0 && code.is_retryable(), "{code:?} on {}", host.name);
                least_ms
            }
        };
        let started = || world.hosts().into_iter().filter(|it| it.node().is_some());
        let (_, times) =
            tokio::join!(biased; join_all(started().map(ask)), join_all(started().map(read)));
        *awake_ms = times.into_iter().fold(least_ms, u64::max);
        world.pass_ms(if started().count() < world.hosts().len() { 50 } else { 1000 }).await;
    }
}

const DISTURBANCES: u64 = 7;

/// Does something to the fleet that changes nothing of what its machines keep.
async fn disturb(world: &World, kind: u64) {
    world.executor.sleep(world.chance.millis(0..15_000)).await;
    let mut all = world.hosts();
    let first = world.chance.millis(0..all.len() as u64).as_millis() as usize;
    all.rotate_left(first);
    let drain = async |draining| {
        let host = all[0].name.clone();
        let call = move |node: Node| async move { node.drain(&host, draining).await };
        call_as(&all[1], "alpha", call).await.expect("all is well");
    };
    match kind {
        0 => {
            drain(true).await;
            world.pass_ms(30_000).await;
            drain(false).await;
        }
        1 => {
            assert!(world.terminate(&all[0]).await);
            meter(world, world.restart(&all[0])).await;
        }
        2 => {
            assert!(world.kill(&all[0]));
            meter(world, world.add_host()).await;
        }
        3 => {
            all.iter().for_each(|host| assert!(world.kill(host)));
            join_all(all.iter().map(|host| meter(world, world.restart(host)))).await;
        }
        4 => {
            let _cut = split(world, &all[..1], &all[1..]);
            world.pass_ms(40_000).await;
        }
        5 => {
            let _stop = world.pause(&all[0]);
            world.pass_ms(40_000).await;
        }
        _ => {
            let lists = keys(world, "holdings/");
            world
                .store
                .put(&lists[0], vec!["junk".into()], Condition::None)
                .await
                .expect("all is well");
            world.store.delete(&lists[1..]).await.expect("all is well");
        }
    }
}

fn keys(world: &World, prefix: &str) -> Vec<String> {
    world.store.contents().into_iter().map(|it| it.0).filter(|it| it.starts_with(prefix)).collect()
}

fn figures_stay(schedules: u64, machines: u32, kinds: u64) {
    let setup = Setup { is_measured: true, slots: 2 * machines, ..hosts(3) };
    scenario_times(schedules, setup, async |world| {
        fill(world, machines).await;
        let limit = |old| Quotas { stored_mib: Some(5), ..old };
        let update = |node: Node| async move { node.update_quotas(&name("alpha"), limit).await };
        call_as(&world.hosts()[0], "alpha", update).await.expect("all is well");
        let (mut awake_ms, mut order) = (0, Vec::from_iter(0..kinds));
        order.sort_by_cached_key(|_| world.chance.millis(0..1000));
        for kind in order {
            println!("disturbance {kind}");
            tokio::join!(biased; disturb(world, kind), watch(world, 90, &mut awake_ms, true));
        }
        world.pass_ms(90_000).await;
        assert!(keys(world, "holdings/").len() <= 3, "the lists of ended incarnations are left");
    });
}

#[test]
fn no_move_restart_rescue_partition_or_lost_list_changes_a_figure_on_any_host() {
    figures_stay(8, 24, DISTURBANCES);
}

#[test]
fn no_move_restart_or_rescue_changes_a_figure_with_over_512_machines_on_each_host() {
    figures_stay(1, 1650, 4);
}

#[test]
fn a_machine_counts_at_once_and_for_nothing_of_an_earlier_one_of_its_name() {
    scenario(hosts(3), async |world| {
        fill(world, 1).await;
        for host in world.hosts() {
            remove(world, &host, "alpha", name("m0")).await.unwrap();
            make(world, &host, "alpha", name("m0")).await.unwrap();
            assert_eq!(usage(&host).await.unwrap().held, truth(world));
            world.pass_ms(2000).await;
            watch(world, 20, &mut 0, false).await;
            remove(world, &host, "alpha", name("m0")).await.unwrap();
            store(world, &host, name("m0"), 2).await;
            world.pass_ms(20_000).await;
        }
    });
}

#[test]
fn a_crash_of_every_host_brings_no_deleted_machine_back_and_hides_no_new_one() {
    scenario(hosts(3), async |world| {
        fill(world, 6).await;
        let all = world.hosts();
        remove(world, &all[0], "alpha", name("m0")).await.unwrap();
        make(world, &all[0], "alpha", name("late")).await.unwrap();
        all.iter().for_each(|host| assert!(world.kill(host)));
        meter(world, world.add_host()).await;
        watch(world, 60, &mut 0, false).await;
    });
}

#[test]
fn each_side_of_a_partition_counts_what_the_other_does_within_a_minute() {
    scenario_times(4, hosts(4), async |world| {
        fill(world, 24).await;
        let all = world.hosts();
        let theirs = owned_by_any(world, &world.living(Kind::Machine), &all[..2]);
        let cut = split(world, &all[..2], &all[2..]);
        world.pass_ms(20_000).await;
        for machine in &theirs[1..] {
            remove(world, &all[0], "alpha", machine.clone()).await.unwrap();
        }
        for machine in [theirs[1].clone(), name("new")] {
            store(world, &all[0], machine, 1).await;
        }
        let (first, grow) =
            (theirs[0].clone(), Update { memory_mib: Some(16), ..Update::default() });
        let resize = |node: Node| async move { node.update((&first).into(), grow).await };
        call_as(&all[0], "alpha", resize).await.unwrap();
        world.pass_ms(60_000).await;
        let healing = async move {
            world.pass_ms(400_000).await;
            drop(cut);
        };
        let mut awake_ms = 0;
        tokio::join!(biased; healing, watch(world, 480, &mut awake_ms, false));
    });
}

/// Writes the record of `host` as the last release does, with a sum and with no list or copy.
async fn give_only_a_sum(world: &World, host: &Host) {
    let record = format!(
        r#"{{"v1": {{"additions": [], "spent": {{"alpha": {{"awake_ms": 7000, "cpu_ms": 1}}}},
            "holder": {}, "held": {{"alpha": {{"machines": 1, "memory_mib": 8, "stored_bytes": {}}}}}}}}}"#,
        incarnation(host).0,
        truth(world).stored_bytes,
    );
    let key = format!("usage/{}.json", host.name);
    world.store.put(&key, vec![record.into()], Condition::None).await.expect("all is well");
}

#[test]
fn a_machine_counts_in_full_on_a_host_which_gives_only_a_sum_and_on_its_way_there_and_back() {
    scenario_times(3, hosts(1), async |world| {
        fill(world, 1).await;
        let (new, old, machine) = (world.hosts().remove(0), world.add_host(), name("m0"));
        world.gather().await;
        assert!(world.terminate(&new).await);
        watch(world, 15, &mut 0, false).await;
        for ask in [Ask::Request(Work::FillDisk(6)), Ask::Suspend] {
            ask_as(world, &old, "alpha", ask.of(&machine)).await.unwrap();
        }
        give_only_a_sum(world, &old).await;
        watch(world, 5, &mut 0, false).await;
        meter(world, world.add_host()).await;
        world.pass_ms(60_000).await;
        assert!(world.terminate(&old).await);
        watch(world, 30, &mut 0, false).await;
    });
}

#[test]
fn damaged_records_change_no_figure_and_a_living_host_mends_its_own() {
    scenario_times(3, hosts(3), async |world| {
        fill(world, 12).await;
        let (all, old) = (world.hosts(), world.add_host());
        world.gather().await;
        give_only_a_sum(world, &old).await;
        assert!(world.terminate(&old).await && world.terminate(&all[0]).await);
        world.pass_ms(60_000).await;
        let limit = |old| Quotas { stored_mib: Some(10_000), ..old };
        let update = |node: Node| async move { node.update_quotas(&name("alpha"), limit).await };
        call_as(&all[1], "alpha", update).await.expect("all is well");
        make_project(&all[1], "beta", limit(Quotas::default())).await;
        make(world, &all[1], "beta", name("vole")).await.expect("all is well");
        let before = usage(&all[1]).await.unwrap();
        for key in keys(world, "usage/") {
            world.store.put(&key, vec!["{".into()], Condition::None).await.unwrap();
        }
        assert_eq!(usage(&all[2]).await, Ok(before));
        // Only the first project has used the hosts that left.
        let is_served_under_its_quota = async |when: &str| {
            for (project, machine) in [("alpha", name("m1")), ("beta", name("vole"))] {
                let new = name(format!("{project}-{when}"));
                let asks =
                    [(create(0), &new), (Ask::CreateVolume, &new), (Ask::Checkpoint, &machine)];
                for (ask, target) in asks {
                    let outcome = ask_as(world, &all[2], project, ask.clone().of(target)).await;
                    assert_eq!(outcome, Ok(()), "{ask:?} in {project}, {when}");
                }
            }
        };
        is_served_under_its_quota("at-once").await;
        count(world, &name("m0")).await.unwrap();
        world.pass_ms(60_000).await;
        assert!(usage(&all[2]).await.unwrap().spent.awake_ms > before.spent.awake_ms + 40_000);
        is_served_under_its_quota("later").await;
    });
}

/// P1166.
#[test]
fn a_quota_goes_by_the_sum_of_a_host_that_is_out_of_reach_and_keeps_no_list() {
    scenario_times(3, hosts(1), async |world| {
        fill(world, 0).await;
        let (new, old) = (world.hosts().remove(0), world.add_host());
        world.gather().await;
        let _cut = split(world, std::slice::from_ref(&new), std::slice::from_ref(&old));
        world.pass_ms(20_000).await;
        store(world, &old, name("unheard"), 6).await;
        give_only_a_sum(world, &old).await;
        for (mib, expected) in [(5, Err(Code::QuotaExceeded)), (1000, Ok(()))] {
            let limit = move |old| Quotas { stored_mib: Some(mib), ..old };
            let update =
                move |node: Node| async move { node.update_quotas(&name("alpha"), limit).await };
            call_as(&new, "alpha", update).await.expect("all is well");
            world.pass_ms(20_000).await;
            assert_eq!(make(world, &new, "alpha", name("new")).await.map(drop), expected);
        }
    });
}

/// W1352.
#[test]
fn a_deleted_volume_counts_for_nothing_and_nor_do_the_earlier_lives_of_its_name() {
    scenario_times(2, hosts(1), async |world| {
        let (host, mut first) = (world.hosts().remove(0), None);
        make_project(&host, "alpha", Quotas::default()).await;
        let stored_after = async |ask: Ask| {
            let volume = name("v").within((ask == Ask::DeleteVolume).then_some(&name("alpha")));
            ask_as(world, &host, "alpha", ask.of(&volume)).await.expect("all is well");
            usage(&host).await.expect("all is well").held.stored_bytes
        };
        for _ in 0..5 {
            let bytes = stored_after(Ask::CreateVolume).await;
            assert!((1..2 * *first.get_or_insert(bytes)).contains(&bytes));
            assert_eq!(stored_after(Ask::DeleteVolume).await, 0);
        }
    });
}

/// W1573.
#[test]
fn a_deleted_volume_counts_for_as_long_as_a_copy_keeps_its_data() {
    scenario_times(2, hosts(1), async |world| {
        let (host, project) = (world.hosts().remove(0), name("alpha"));
        let own = |it: &str| name(it).within(Some(&project));
        make_project(&host, "alpha", Quotas::default()).await;
        let stored_after = async |calls: Vec<Call>| {
            for call in calls {
                ask_as(world, &host, "alpha", call).await.expect("all is well");
            }
            world.pass_ms(120_000).await;
            usage(&host).await.expect("all is well").held.stored_bytes
        };
        let (parent, child) = (name("parent"), name("child"));
        let settings = Settings { volume: Some(own("v")), ..Settings::default() };
        let fork = Ask::Fork { child: child.clone(), checkpoint: None }.of(&parent);
        let before = stored_after(vec![
            Ask::CreateVolume.of(&name("v")),
            Ask::Create { settings, is_named: true }.of(&parent),
            Ask::Request(Work::FillVolume).of(&parent),
            Call { copy: Some(name("copy")), ..fork },
            Ask::Delete.of(&parent),
            Ask::Delete.of(&child),
        ])
        .await;
        let kept = stored_after(vec![Ask::DeleteVolume.of(&own("v"))]).await;
        assert!((before * 9 / 10..=before).contains(&kept), "{kept} bytes of {before}");
        assert_eq!(stored_after(vec![Ask::DeleteVolume.of(&own("copy"))]).await, 0);
    });
}

/// Runs one machine through `fault`, and gives its billed time less its real time, in ms. Drifting clocks and
/// sampling each second can make that 3 s either way.
async fn overbilled_ms(world: &World, fault: impl AsyncFnOnce(Vec<Arc<Host>>, &Name)) -> i128 {
    fill(world, 1).await;
    let (mut all, machine) = (world.hosts(), name("m0"));
    let billed = async || usage(&world.hosts()[0]).await.expect("all is well").spent.awake_ms;
    let before = billed().await;
    count(world, &machine).await.expect("all is well");
    let woke = world.executor.now();
    let machines = std::slice::from_ref(&machine);
    all.sort_by_key(|it| owned_by_any(world, machines, std::slice::from_ref(it)).is_empty());
    fault(all, &machine).await;
    world.pass_ms(30_000).await;
    world.call(Ask::Suspend.of(&machine)).await.expect("all is well");
    let ran = world.executor.now() - woke;
    world.pass_ms(60_000).await;
    i128::from(billed().await - before) - ran.as_millis() as i128
}

/// W1574.
#[test]
fn a_host_that_is_cut_off_does_not_bill_a_machine_that_another_has_taken_over() {
    scenario_times(4, hosts(3), async |world| {
        let cut = async |all: Vec<Arc<Host>>, machine: &Name| {
            let _cut = keep_from_bucket(world, &all[0], Symptom::Swallowed);
            world.pass_ms(4000).await;
            while world.call_at(&all[1], Ask::Request(Work::Disk).of(machine)).await.is_err() {}
            world.pass_ms(45_000).await;
        };
        let extra_ms = overbilled_ms(world, cut).await;
        assert!((-10_000..=3000).contains(&extra_ms), "{extra_ms} ms");
    });
}

#[test]
fn a_guest_that_runs_through_an_outage_is_billed_for_all_of_it() {
    scenario_times(4, hosts(3), async |world| {
        let outage = async |_, _: &Name| {
            let _outage = world.break_bucket(bucket(None, Symptom::Refused));
            world.pass_ms(45_000).await;
        };
        let extra_ms = overbilled_ms(world, outage).await;
        assert!((-3000..=3000).contains(&extra_ms), "{extra_ms} ms");
    });
}

#[test]
fn a_guest_that_is_saved_as_soon_as_an_outage_ends_is_billed_for_the_outage() {
    scenario_times(4, hosts(1), async |world| {
        fill(world, 1).await;
        let (host, machine) = (world.hosts().remove(0), name("m0"));
        count(world, &machine).await.expect("all is well");
        let outage = world.break_bucket(bucket(None, Symptom::Refused));
        world.pass_ms(30_000).await;
        drop(outage);
        while world.call(Ask::Suspend.of(&machine)).await.is_err() {}
        world.pass_ms(60_000).await;
        let awake_ms = usage(&host).await.expect("all is well").spent.awake_ms;
        assert!(awake_ms >= 28_000, "{awake_ms} ms");
    });
}
