//! Calls for many forks. Their repeats come to an end, with one set of forks of one moment, or with a final
//! error that names those which exist. The oracle checks the moments and the names in every answer.

use std::sync::Arc;

use futures::future::join_all;
use roost_node::{Node, Quotas};
use roost_sim::{
    Ask, Call, Failure, Host, Nemesis, NetworkFault, Reply, Setup, Work, World, name, ways,
};
use roost_types::{Code, Kind, LogName, Name, Update};

use crate::projects::{ask_as, call_as, make, make_project};
use crate::script::*;

type Outcome = Result<Reply, Failure>;

fn set_of(parent: &Name, count: u32, needs_all: bool) -> Call {
    Call { key: Some("key".into()), ..Ask::ForkMany { count, needs_all }.of(parent) }
}

/// The machines whose names a host has chosen.
fn forks(world: &World) -> Vec<Name> {
    world.living(Kind::Machine).into_iter().filter(|it| it.as_str().len() > 12).collect()
}

fn names_in(outcome: Outcome) -> Vec<Name> {
    outcome
        .expect("the call succeeds")
        .forks
        .into_iter()
        .map(|it| it.expect("each is made").0)
        .collect()
}

/// The call's error, or else those of its forks.
fn errors(outcome: &Outcome) -> Vec<Code> {
    match outcome {
        Ok(reply) => reply.forks.iter().filter_map(|it| Some(it.as_ref().err()?.code)).collect(),
        Err(_) => vec![code(outcome).unwrap_or(Code::Interrupted)],
    }
}

fn is_final(outcome: &Outcome) -> bool {
    !errors(outcome).into_iter().any(Code::is_retryable)
}

async fn ask_each(world: &World, ask: Ask, names: &[Name]) {
    for outcome in join_all(names.iter().map(|it| world.call(ask.clone().of(it)))).await {
        outcome.expect("nothing is wrong");
    }
}

async fn await_first_fork(world: &World) {
    let give_up = world.now() + seconds(10);
    while forks(world).is_empty() && world.now() < give_up {
        world.pass_ms(1).await;
    }
}

/// Kills the host that is serving a `call` once it has made a fork, and starts it again.
async fn cut_short(world: &World, call: &Call) {
    let entry = owner_and_others(world, &call.name).1.remove(0);
    let crash = async {
        await_first_fork(world).await;
        world.kill(&entry);
        world.restart(&entry);
    };
    assert!(futures::join!(world.call_at(&entry, call.clone()), crash).0.is_err());
    world.settle(false).await;
}

fn shares(world: &World, parent: &Name) -> usize {
    world.oracle().tail(&LogName::machine(parent)).expect("it was made").shares().len()
}

async fn parent_in_project(world: &World, quotas: Quotas) -> Name {
    let (host, parent) = (world.hosts().remove(0), name("parent"));
    make_project(&host, "alpha", quotas).await;
    make(world, &host, "alpha", parent.clone()).await.expect("all is well");
    world.call(Ask::Request(Work::Disk).of(&parent)).await.expect("all is well");
    parent
}

/// Uses, reboots and deletes the forks and their `parent`, and takes slots and room in the quota.
async fn meddle(world: &World, parent: &Name) {
    let (chance, gap_ms) = (&world.chance, world.chance.one_of([300, 3000, 40_000]));
    let weights = [0, 1, 2, 3, 4, 5].map(|act| (act, chance.one_of([0, 1, 1, 4])));
    let deletes_parent = chance.percent(30);
    let act = async |number: u64| {
        world.executor.sleep(chance.millis(0..gap_ms)).await;
        let (fork, rival) = (chance.pick(forks(world)), name(format!("rival{}", number % 6)));
        let call = match (chance.weighted(&weights), fork) {
            _ if number == 0 && deletes_parent => Ask::Delete.of(parent),
            (Some(0), Some(fork)) => Ask::Delete.of(&fork),
            (Some(1), Some(fork)) => Ask::Reboot.of(&fork),
            (Some(2 | 3), _) => Call { project: Some(name("alpha")), ..create(0).of(&rival) },
            (Some(4), _) => Ask::Delete.of(&rival),
            _ => Ask::Request(Work::Disk).of(parent),
        };
        drop(world.call(call).await);
    };
    await_first_fork(world).await;
    join_all((0..12).map(act)).await;
}

fn repeats_come_to_an_end(needs_all: bool, slots: u32) {
    scenario_times(60, Setup { slots, is_crowded: slots < 100, ..hosts(3) }, async |world| {
        let chance = &world.chance;
        let quotas = Quotas { machines: chance.one_of([None, Some(10)]), ..Quotas::default() };
        let parent = parent_in_project(world, quotas).await;
        let project = chance.percent(50).then(|| name("alpha"));
        let call = Call { project, ..set_of(&parent, chance.one_of([1, 2, 8, 8, 8]), needs_all) };
        let (nemesis, end) = (Nemesis::draw(chance, &world.setup), world.now() + seconds(40));
        let (entry, crashes) = (world.entrance().expect("all are up"), chance.percent(50));
        let faults = async {
            await_first_fork(world).await;
            world.executor.sleep(chance.millis(0..400)).await;
            if crashes && world.kill(&entry) {
                world.restart(&entry);
            }
            nemesis.run(world, end).await;
        };
        let repeat = async |gap_ms| {
            while world.now() < end {
                world.executor.sleep(chance.millis(0..gap_ms)).await;
                drop(world.call(call.clone()).await);
            }
        };
        let first = async { drop(world.call_at(&entry, call.clone()).await) };
        let repeats = join_all([chance.one_of([1000, 20_000]), 90_000].map(&repeat));
        futures::join!(first, repeats, faults, meddle(world, &parent));

        world.settle(false).await;
        let (before, outcome) = (forks(world), world.call(call.clone()).await);
        assert!(is_final(&outcome), "with {before:?}, a calm fleet answered {outcome:?}");
        let (after, again) = (forks(world), world.call(call.clone()).await);
        assert_eq!((errors(&again), forks(world)), (errors(&outcome), after));
        world.settle(true).await;
    });
}

#[test]
fn repeats_of_a_call_for_all_come_to_an_end() {
    repeats_come_to_an_end(true, 1000);
}

#[test]
fn repeats_of_a_call_for_all_come_to_an_end_in_a_full_fleet() {
    repeats_come_to_an_end(true, 4);
}

#[test]
fn repeats_of_a_call_for_as_many_as_fit_come_to_an_end() {
    repeats_come_to_an_end(false, 1000);
}

#[test]
fn repeats_of_a_call_for_as_many_as_fit_come_to_an_end_in_a_full_fleet() {
    repeats_come_to_an_end(false, 3);
}

#[test]
fn a_parent_keeps_the_moment_of_a_set_until_that_is_whole_and_no_longer() {
    scenario_times(3, hosts(3), async |world| {
        let parent = name("parent");
        world.call(create(0).of(&parent)).await.unwrap();
        // The second time, every name has been used before.
        for _ in 0..2 {
            count(world, &parent).await.unwrap();
            let call = set_of(&parent, 6, true);
            cut_short(world, &call).await;
            ask_each(world, Ask::Reboot, &forks(world)).await;
            world.executor.sleep(seconds(900)).await;
            let names = names_in(world.call(call.clone()).await);

            ask_each(world, Ask::Reboot, &names).await;
            assert!(world.until(seconds(120), || shares(world, &parent) == 0).await);
            ask_each(world, Ask::Delete, &names[..1]).await;
            assert_eq!(errors(&world.call(call).await), [Code::Unprocessable]);
            ask_each(world, Ask::Delete, &names[1..]).await;
        }
    });
}

#[test]
fn a_repeat_takes_its_moment_from_any_fork_that_is_left() {
    scenario_times(3, hosts(3), async |world| {
        let parent = populate(world, "parent", 1, 0).await.remove(0);
        let names = names_in(world.call(set_of(&parent, 4, true)).await);
        for deleted in [&names[..1], &names[..3], &names[1..]] {
            count(world, &parent).await.unwrap();
            ask_each(world, Ask::Delete, deleted).await;
            assert_eq!(names_in(world.call(set_of(&parent, 4, true)).await), names);
        }
    });
}

#[test]
fn a_set_whose_parent_has_been_deleted_is_refused_for_good() {
    for needs_all in [true, false] {
        scenario_times(2, hosts(3), async |world| {
            let parent = populate(world, "parent", 1, 0).await;
            let call = set_of(&parent[0], 6, needs_all);
            cut_short(world, &call).await;
            ask_each(world, Ask::Delete, &parent).await;
            let refused = if needs_all { 1 } else { 5 };
            assert_eq!(errors(&world.call(call).await), vec![Code::NotFound; refused]);
        });
    }
}

#[test]
fn a_repeat_needs_room_only_for_what_is_missing_and_at_the_size_of_its_moment() {
    scenario_times(2, hosts(2), async |world| {
        let parent =
            parent_in_project(world, Quotas { memory_mib: Some(40), ..Quotas::default() }).await;
        let names = names_in(world.call(set_of(&parent, 3, true)).await);
        let grow = |node: Node| async move {
            let update = Update { memory_mib: Some(16), ..Update::default() };
            node.update((&name("parent")).into(), update).await
        };
        call_as(&world.hosts()[0], "alpha", grow).await.unwrap();
        for deleted in [&[], &names[1..]] {
            ask_each(world, Ask::Delete, deleted).await;
            assert_eq!(names_in(world.call(set_of(&parent, 3, true)).await), names);
        }
    });
}

#[test]
fn a_set_that_waits_for_its_repeat_keeps_its_room_in_the_quota() {
    scenario_times(2, hosts(1), async |world| {
        let parent =
            parent_in_project(world, Quotas { machines: Some(5), ..Quotas::default() }).await;
        let (host, call) = (world.hosts().remove(0), set_of(&parent, 4, false));
        let fail = async {
            await_first_fork(world).await;
            world.unreadable_prefixes.lock().push(LogName::machine(&parent).prefix());
        };
        let outcome = futures::join!(world.call(call.clone()), fail).0;
        assert_eq!(errors(&outcome), [Code::Unavailable; 3]);
        world.unreadable_prefixes.lock().clear();
        assert_eq!(make(world, &host, "alpha", name("rival")).await, Err(Code::QuotaExceeded));
        assert_eq!(names_in(world.call(call).await).len(), 4);
    });
}

/// Keeps the first host from hearing the others' gossip.
fn deafen(world: &World, all: &[Arc<Host>]) -> roost_sim::Fault {
    let both = [ways(&all[1..], &all[..1]), ways(&all[..1], &all[1..])];
    world.break_network(NetworkFault::DeafToGossip(both.concat()))
}

#[test]
fn slots_are_counted_by_their_hosts_and_not_by_a_replica_that_lags() {
    scenario_times(4, Setup { slots: 4, is_crowded: true, ..hosts(3) }, async |world| {
        let (all, machines) = (world.hosts(), populate(world, "m", 12, 0).await);
        world.settle(false).await;
        let (parent, remote) = (
            owned_by(world, &machines, &all[0]).remove(0),
            owned_by_any(world, &machines, &all[1..]),
        );
        let _deaf = deafen(world, &all);
        for deleted in
            join_all(remote.iter().map(|it| world.call_at(&all[1], Ask::Delete.of(it)))).await
        {
            deleted.unwrap();
        }
        let too_many = world.call_at(&all[0], set_of(&parent, 9, true)).await;
        assert_eq!((errors(&too_many), forks(world)), (vec![Code::FleetFull], vec![]));
        assert_eq!(names_in(world.call_at(&all[0], set_of(&parent, 8, true)).await).len(), 8);
    });
}

#[test]
fn a_host_that_is_being_restarted_does_not_make_the_fleet_full() {
    scenario_times(4, Setup { slots: 4, is_crowded: true, ..hosts(1) }, async |world| {
        let (host, parent) = (world.hosts().remove(0), populate(world, "parent", 1, 0).await);
        let call = async {
            world.pass_ms(10).await;
            world.call_at(&host, set_of(&parent[0], 2, true)).await
        };
        let outcome = futures::join!(world.terminate(&host), call).1;
        assert!(!is_final(&outcome), "{outcome:?}");
    });
}

#[test]
fn the_operator_keeps_to_a_quota_through_a_host_that_shows_an_earlier_machine_of_the_name() {
    scenario_times(6, hosts(3), async |world| {
        let vole = name("vole");
        world.call(create(0).of(&vole)).await.unwrap();
        world.settle(false).await;
        let (owner, mut all) = owner_and_others(world, &vole);
        all.push(owner.clone());
        let quotas = Quotas { machines: Some(3), stored_mib: Some(8), ..Quotas::default() };
        make_project(&owner, "alpha", quotas).await;
        let _deaf = deafen(world, &all);
        world.call_at(&owner, Ask::Delete.of(&vole)).await.unwrap();
        make(world, &owner, "alpha", vole.clone()).await.unwrap();
        let mut call = set_of(&vole, 3, true);
        if world.chance.percent(50) {
            ask_as(world, &owner, "alpha", Ask::CreateVolume.of(&name("data"))).await.unwrap();
            call = Ask::Checkpoint.of(&vole);
        }
        let outcome = world.call_at(&all[0], call).await;
        assert_eq!((errors(&outcome), forks(world)), (vec![Code::QuotaExceeded], vec![]));
    });
}

/// P1631. Each fork also wants the same name for its copy of the volume.
#[test]
#[should_panic(expected = "all-answer")]
fn known_bug_forks_that_race_for_one_name_do_not_hold_each_other_up() {
    scenario_times(60, Setup { bucket_ms: 250, ..hosts(3) }, async |world| {
        let (parent, child) = (create_with_volume(world).await, name("child"));
        count(world, &parent).await.expect("all is well");
        for round in 0..6 {
            let fork = async |number: u64| {
                world.pass_ms(300 * number).await;
                let call = Ask::Fork { child: child.clone(), checkpoint: None }.of(&parent);
                drop(world.call(Call { copy: Some(name(format!("copy{round}"))), ..call }).await);
            };
            join_all((0..4).map(fork)).await;
            drop(world.call(Ask::Delete.of(&child)).await);
        }
    });
}
