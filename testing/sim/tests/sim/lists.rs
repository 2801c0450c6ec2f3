//! What hosts list, while their replicas lag and after.

use std::sync::Arc;

use roost_fence::index::{Intent, Shard};
use roost_node::{HostStatus, MachineState, Node, TokenInfo};
use roost_sim::{Ask, Host, NetworkFault, Symptom, World, name, ways};
use roost_store::{Backend, Condition};
use roost_types::{LogName, Name, Position, Settings};

use crate::script::*;

fn node(host: &Host) -> Node {
    host.node().expect("it has started")
}

/// Each volume that `host` lists, with its machine.
async fn volumes(host: &Host) -> Vec<(Name, Option<Name>)> {
    let node = node(host);
    let listed = host.process.run(async move { node.volumes(None, 100).await });
    let listed = listed.await.expect("it lives").expect("it has the bucket if it needs it");
    listed.into_iter().map(|volume| (volume.name, volume.machine)).collect()
}

async fn attach(world: &World, host: &Arc<Host>, machine: &Name, volume: &Name) {
    let settings = Settings { volume: Some(volume.clone()), ..Settings::default() };
    let mut call = Ask::Create { settings, is_named: true }.of(machine);
    call.key = Some(machine.to_string());
    // The first offer may go into a cut, and get no answer.
    for _ in 0..100 {
        if world.call_at(host, call.clone()).await.is_ok() {
            return;
        }
        world.pass_ms(100).await;
    }
    panic!("{machine} was not made");
}

#[test]
fn a_running_machine_is_listed_as_running_though_another_host_published_its_row_again() {
    scenario_times(3, hosts(2), async |world| {
        let (hosts, machine) = (world.hosts(), &name("m"));
        let cut = split(world, &hosts[..1], &hosts[1..]);
        world.pass_ms(6000).await;
        world.call_at(&hosts[0], create(0).of(machine)).await.expect("it has the bucket");
        count_at(world, &hosts[0], machine).await.expect("it owns the machine");
        let state = || node(&hosts[1]).machines(None, 1).pop().map(|it| it.state);
        assert!(world.until(seconds(60), || state().is_some()).await);
        let stopped = world.pause(&hosts[1]);
        await_lease_end(world, &hosts[1]).await;
        drop(stopped);
        world.pass_ms(5000).await;
        drop(cut);
        world.pass_ms(15_000).await;
        assert_eq!(state(), Some(MachineState::Running));
    });
}

#[test]
fn a_newcomer_that_is_ready_lists_the_machines_that_its_peer_has_only_looked_up() {
    scenario_times(3, hosts(3), async |world| {
        let names = populate(world, "m", 40, 200).await;
        world.hosts().iter().for_each(|host| assert!(world.kill(host)));
        let first = world.add_host();
        assert!(world.until(seconds(10), || first.node().is_some()).await);
        for name in &names[..10] {
            let (node, name) = (node(&first), name.clone());
            let status = first.process.run(async move { node.machine((&name).into()).await });
            world.spawn(async { drop(status.await) });
        }
        for host in [Some(first), None] {
            let host = host.unwrap_or_else(|| world.add_host());
            assert!(world.until(seconds(20), || host.node().is_some_and(|it| it.is_ready())).await);
            assert_eq!(node(&host).machines(None, 100).len(), 40, "at {}", host.name);
        }
    });
}

#[test]
fn hosts_of_one_name_are_all_listed_share_the_machines_and_are_all_drained() {
    scenario_times(2, hosts(2), async |world| {
        let clone = world.hosts()[0].name.clone();
        (0..2).for_each(|_| drop(world.add_host_named(clone.clone())));
        world.pass_ms(10_000).await;
        populate(world, "m", 200, 200).await;
        world.pass_ms(2000).await;
        let other = &world.hosts()[1];
        let listed = node(other).hosts();
        assert_eq!(listed.len(), 4, "{listed:?}");
        assert!(listed.iter().all(|host| (30..=70).contains(&host.machines)), "{listed:?}");

        world.drain(&world.hosts()[0], true).await;
        world.pass_ms(20_000).await;
        for host in node(other).hosts().iter().filter(|host| host.name == clone) {
            assert_eq!((host.status, host.machines), (HostStatus::Draining, 0));
        }
    });
}

#[test]
fn a_host_that_comes_back_at_another_address_is_listed_once() {
    scenario_times(2, hosts(3), async |world| {
        let old = &world.hosts()[0];
        world.kill(old);
        let new = world.add_host_named(old.name.clone());
        await_lease_end(world, old).await;
        world.gather().await;
        world.pass_ms(2000).await;
        let statuses = Vec::from_iter(node(&new).hosts().iter().map(|host| host.status));
        assert_eq!(statuses, [HostStatus::Alive; 3]);
    });
}

#[test]
fn a_host_that_returns_after_its_lease_was_removed_lists_what_it_made_and_trusts_no_old_token() {
    with_and_without_relays(3, hosts(3), async |world| {
        let (hosts, volume) = (world.hosts(), &name("v"));
        let (away, [kept, revoked]) = (&hosts[0], ["kept", "revoked"].map(name));
        world.call_at(away, Ask::CreateVolume.of(volume)).await.expect("all is well");
        for id in [&kept, &revoked] {
            let (node, token) = (node(away), TokenInfo { id: id.clone(), expires_unix_ms: !0 });
            let made = away.process.run(async move { node.create_token(token, vec![]).await });
            made.await.expect("it lives").expect("all is well");
        }
        world.pass_ms(2000).await;
        let _cut = split(world, &hosts[..1], &hosts[1..]);
        let outage = world.break_bucket(bucket(Some(away), Symptom::Refused));
        let (other, id) = (node(&hosts[1]), revoked.clone());
        let revocation = hosts[1].process.run(async move { other.revoke_token(&id).await });
        revocation.await.expect("it lives").expect("it has the bucket");
        assert!(world.until(seconds(200), || node(&hosts[1]).hosts().len() == 2).await);
        drop(outage);
        let ids = || Vec::from_iter(node(away).tokens(None, 9).into_iter().map(|it| it.id));
        for _ in 0..600 {
            assert_eq!(volumes(away).await, [(volume.clone(), None)]);
            assert!(ids().contains(&kept));
            let (node, id) = (node(away), revoked.clone());
            let stands = async move { node.token_stands(&id, true, Default::default()).await };
            assert_ne!(away.process.run(stands).await.expect("it lives").ok(), Some(true));
            world.pass_ms(50).await;
        }
        assert_eq!(ids(), [kept]);
    });
}

/// Has a machine `old` take the volume `v`, and deletes it unseen by the host that is returned.
async fn delete_the_holder_unseen(world: &World, old: &Name) -> (Arc<Host>, roost_sim::Fault) {
    world.call(Ask::CreateVolume.of(&name("v"))).await.expect("all is well");
    attach(world, &world.hosts()[0], old, &name("v")).await;
    world.pass_ms(2000).await;
    let (owner, mut others) = owner_and_others(world, old);
    let owners = [owner];
    let cut = NetworkFault::Cut([ways(&owners, &others), ways(&others, &owners)].concat());
    let cut = world.break_network(cut);
    world.call_at(&owners[0], Ask::Delete.of(old)).await.expect("it has the bucket");
    (others.remove(0), cut)
}

#[test]
fn a_host_lists_a_volume_with_the_machine_that_it_has_attached_and_then_with_none() {
    for [old, new] in [["a", "b"], ["d", "c"]].map(|names| names.map(name)) {
        scenario_times(2, hosts(2), async |world| {
            let (host, _cut) = delete_the_holder_unseen(world, &old).await;
            attach(world, &host, &new, &name("v")).await;
            assert_eq!(volumes(&host).await, [(name("v"), Some(new.clone()))]);
            world.call_at(&host, Ask::Delete.of(&new)).await.expect("it owns the machine");
            assert_eq!(volumes(&host).await, [(name("v"), None)]);
        });
    }
}

#[test]
fn a_host_lists_a_volume_that_it_has_made_again_with_no_machine() {
    scenario_times(2, hosts(2), async |world| {
        let (host, _cut) = delete_the_holder_unseen(world, &name("old")).await;
        for ask in [Ask::DeleteVolume, Ask::CreateVolume] {
            world.call_at(&host, ask.of(&name("v"))).await.expect("it has the bucket");
        }
        assert_eq!(volumes(&host).await, [(name("v"), None)]);
    });
}

#[test]
fn a_host_lists_a_volume_that_it_has_attached_though_it_never_heard_of_it() {
    scenario_times(2, hosts(2), async |world| {
        let hosts = world.hosts();
        let _cut = split(world, &hosts[..1], &hosts[1..]);
        world.pass_ms(6000).await;
        world
            .call_at(&hosts[0], Ask::CreateVolume.of(&name("v")))
            .await
            .expect("it has the bucket");
        attach(world, &hosts[1], &name("m"), &name("v")).await;
        assert_eq!(volumes(&hosts[1]).await, [(name("v"), Some(name("m")))]);
    });
}

#[test]
fn a_host_that_cannot_reach_an_owner_asks_for_a_status_through_another() {
    scenario(hosts(3), async |world| {
        let name = populate(world, "m", 1, 0).await.remove(0);
        let (owner, others) = owner_and_others(world, &name);
        world.pass_ms(3000).await;
        let _cut = split(world, &others[..1], &[owner]);
        for _ in 0..5 {
            let (node, name) = (node(&others[0]), name.clone());
            let status = others[0].process.run(async move { node.machine((&name).into()).await });
            let said = status.await.expect("it lives").expect("it exists");
            assert_eq!((said.state, said.was_suspended), (MachineState::Running, Some(false)));
            world.pass_ms(3000).await;
        }
    });
}

#[test]
fn what_a_host_knew_of_a_machine_is_not_listed_for_the_next_of_its_name_or_after_a_request() {
    scenario(hosts(3), async |world| {
        let machine = &populate(world, "m", 1, 0).await[0];
        let (_, others) = owner_and_others(world, machine);
        let call = async |ask: Ask| world.call_at(&others[0], ask.of(machine)).await.is_ok();
        let state = || node(&others[0]).machines(None, 1).pop().map(|it| it.state);

        assert!(call(Ask::Suspend).await && count_at(world, &others[0], machine).await.is_ok());
        assert!(world.until(seconds(5), || state() == Some(MachineState::Running)).await);

        assert!(call(Ask::Wake).await && call(Ask::Delete).await && call(create(0)).await);
        assert!(world.until(seconds(5), || state() == Some(MachineState::Asleep)).await);
    });
}

#[test]
fn a_request_does_not_make_a_host_forget_that_it_has_woken_the_machine() {
    scenario(hosts(3), async |world| {
        let machine = &populate(world, "m", 1, 0).await[0];
        let (_, others) = owner_and_others(world, machine);
        let call = async |ask: Ask| world.call_at(&others[0], ask.of(machine)).await.is_ok();
        assert!(call(Ask::Suspend).await);
        world.pass_ms(10_000).await;
        assert!(call(Ask::Wake).await && count_at(world, &others[0], machine).await.is_ok());
        assert_eq!(node(&others[0]).machines(None, 1)[0].state, MachineState::Running);
    });
}

#[test]
fn a_page_of_forty_thousand_images_costs_what_its_own_rows_cost() {
    scenario_times(1, hosts(1), async |world| {
        let names = Vec::from_iter((0..40_000).map(|number| name(format!("app-{number:05}"))));
        for some in names.chunks(50) {
            let made = some.iter().map(|it| world.make_image(it, Settings::default().shape()));
            futures::future::join_all(made).await;
        }
        // The host's own work on so many new images is not the page's.
        let calls = || world.oracle().counted("other calls");
        let mut before = 0;
        while calls() - before > 100 {
            before = calls();
            world.pass_ms(10_000).await;
        }
        let host = &world.hosts()[0];
        for (first, rows) in [(0, 100), (20_000, 100), (39_900, 100), (30_000, 1000)] {
            let (node, before, after) = (node(host), calls(), names[..first].last().cloned());
            let page = host.process.run(async move { node.images(after.as_ref(), rows).await });
            let page = page.await.expect("it lives").expect("it has the bucket");
            assert!(page.iter().map(|it| &it.name).eq(&names[first..][..rows]));
            println!("{rows} rows from {first} took {} calls", calls() - before);
            assert!(calls() - before <= 2 * rows as u64);
        }
    });
}

/// Kills `old`, ends `cut` and starts that host again, which then copies a peer's replica.
async fn restart_unheard(world: &World, old: &Host, cut: roost_sim::Fault) -> std::sync::Arc<Host> {
    world.kill(old);
    drop(cut);
    let host = world.restart(old);
    assert!(world.until(seconds(60), || host.node().is_some_and(|it| it.is_ready())).await);
    host
}

async fn list_at(host: &Host) -> roost_types::Result<Vec<roost_node::MachineInfo>> {
    let node = node(host);
    let list = host.process.run(async move { node.search(Default::default(), None, 1000).await });
    Ok(list.await.expect("it lives")?.machines)
}

#[test]
fn a_restarted_host_lists_what_it_had_just_made() {
    scenario_times(8, hosts(2), async |world| {
        let (hosts, machine) = (world.hosts(), &name("m"));
        let cut = split(world, &hosts[..1], &hosts[1..]);
        world.pass_ms(6000).await;
        world.call_at(&hosts[0], create(0).of(machine)).await.expect("it has the bucket");
        let host = restart_unheard(world, &hosts[0], cut).await;
        assert_eq!(list_at(&host).await.unwrap().len(), 1, "it does not list what it made");
    });
}

#[test]
fn a_restarted_host_lists_what_it_had_just_changed_and_not_what_it_had_deleted() {
    for collection_ms in [0, 5000] {
        scenario_times(8, hosts(2), async |world| {
            let (hosts, all) = (world.hosts(), populate(world, "m", 12, 0).await);
            let (own, old, new) = (owned_by(world, &all, &hosts[0]), name("old"), name("new"));
            world.call_at(&hosts[1], Ask::CreateVolume.of(&old)).await.expect("all is well");
            world.pass_ms(3000).await;
            let cut = split(world, &hosts[..1], &hosts[1..]);
            world.pass_ms(6000).await;
            let calls =
                [Ask::Delete.of(&own[0]), Ask::DeleteVolume.of(&old), Ask::CreateVolume.of(&new)];
            for call in calls {
                world.call_at(&hosts[0], call).await.expect("it has the bucket");
            }
            let update = roost_types::Update { idle_timeout_ms: Some(7000), ..Default::default() };
            node(&hosts[0]).update((&own[1]).into(), update).await.expect("it has the bucket");
            world.pass_ms(collection_ms).await;

            let host = restart_unheard(world, &hosts[0], cut).await;
            let listed = list_at(&host).await.expect("it has the bucket");
            let timeout_of = |name: &roost_types::Name| {
                listed.iter().find(|it| it.name == *name).map(|it| it.settings.idle_timeout_ms)
            };
            assert_eq!((timeout_of(&own[0]), timeout_of(&own[1])), (None, Some(7000)));
            let volumes = node(&host).volumes(None, 10).await.expect("it has the bucket");
            assert_eq!(Vec::from_iter(volumes.into_iter().map(|it| it.name)), [new]);
        });
    }
}

#[test]
fn only_lists_after_a_crash_need_the_bucket_and_only_until_the_old_lease_is_removed() {
    for (crashes, wait_ms, is_listed) in [(false, 0, true), (true, 0, false), (true, 200_000, true)]
    {
        scenario_times(4, hosts(3), async |world| {
            let (old, all) = (world.hosts().remove(0), populate(world, "m", 12, 0).await);
            assert!(if crashes { world.kill(&old) } else { world.terminate(&old).await });
            let host = world.restart(&old);
            assert!(world.until(seconds(60), || host.node().is_some_and(|it| it.is_ready())).await);
            world.pass_ms(2000 + wait_ms).await;
            let away = bucket(None, roost_sim::Symptom::Swallowed);
            let away = world.break_bucket(roost_sim::BucketFault { spares_leases: true, ..away });
            let listed = list_at(&host).await.map(|it| it.len()).map_err(|it| it.code);
            assert_eq!(
                listed,
                if is_listed { Ok(12) } else { Err(roost_types::Code::Unavailable) }
            );
            let elsewhere = &owned_by(world, &all, &world.hosts()[1])[0];
            count_at(world, &host, elsewhere).await.expect("a request does not wait for lists");
            drop(away);
            assert_eq!(list_at(&host).await.expect("the bucket is back").len(), 12);
        });
    }
}

/// W1511. The owner is alive, but the peer whose replica is copied has not heard from it.
#[test]
fn a_restarted_host_lists_what_a_host_that_it_cannot_reach_had_done_for_it() {
    for (crashes, collection_ms) in [(true, 0), (true, 3000), (false, 0)] {
        scenario_times(4, hosts(4), async |world| {
            let all = populate(world, "m", 24, 0).await;
            let owner = world.hosts().into_iter().max_by_key(|it| owned_by(world, &all, it).len());
            let own = owned_by(world, &all, &owner.expect("there are hosts"));
            let (owner, others) = owner_and_others(world, &own[0]);
            world.pass_ms(3000).await;
            let cut = split(world, &[owner.clone(), others[0].clone()], &others[1..]);
            world.pass_ms(6000).await;
            let update = roost_types::Update { idle_timeout_ms: Some(7000), ..Default::default() };
            node(&others[0]).update((&own[1]).into(), update).await.expect("it reaches the owner");
            world.call_at(&others[0], Ask::Delete.of(&own[0])).await.expect("it reaches the owner");
            world.pass_ms(collection_ms).await;
            assert!(if crashes {
                world.kill(&others[0])
            } else {
                world.terminate(&others[0]).await
            });
            let _cut = split(world, &[owner], &others);
            let host = restart_unheard(world, &others[0], cut).await;
            let listed = list_at(&host).await.expect("it has the bucket");
            let timeout_of = |name: &Name| {
                listed.iter().find(|it| it.name == *name).map(|it| it.settings.idle_timeout_ms)
            };
            assert_eq!((timeout_of(&own[0]), timeout_of(&own[1])), (None, Some(7000)));
        });
    }
}

/// W1511. Only the index shows this delete, since the host that made it has been lost.
#[test]
fn a_restarted_host_does_not_list_what_a_lost_host_had_deleted_for_it() {
    scenario_times(4, hosts(4), async |world| {
        let machine = &populate(world, "m", 1, 0).await[0];
        let (owner, others) = owner_and_others(world, machine);
        world.pass_ms(3000).await;
        let cut = split(world, &[owner.clone(), others[0].clone()], &others[1..]);
        world.pass_ms(6000).await;
        world.call_at(&others[0], Ask::Delete.of(machine)).await.expect("it reaches the owner");
        assert!(world.kill(&owner) && world.kill(&others[0]));
        await_lease_end(world, &owner).await;
        let host = restart_unheard(world, &others[0], cut).await;
        assert!(list_at(&host).await.unwrap().is_empty(), "it lists what it deleted");
    });
}

/// Makes enough machines in one shard for it to have a snapshot, and waits for that.
async fn fill_a_shard(world: &World) -> Vec<Name> {
    let names = (0..).map(|number| name(format!("m{number}")));
    let mut names = Vec::from_iter(names.filter(|it| Shard::of(it).0 == 0).take(12));
    for name in &names {
        world.call(create(0).of(name)).await.expect("all is well");
    }
    world.pass_ms(60_000).await;
    names.sort();
    names
}

/// Kills every host, and demands that each lists just `names` as soon as it is ready again.
async fn demand_listed_after_a_wipe(world: &World, names: &[Name]) {
    let old = world.hosts();
    old.iter().for_each(|host| _ = world.kill(host));
    for host in Vec::from_iter(old.iter().map(|host| world.restart(host))) {
        assert!(world.until(seconds(60), || host.node().is_some_and(|it| it.is_ready())).await);
        let listed = list_at(&host).await.expect("it has the bucket");
        assert_eq!(Vec::from_iter(listed.into_iter().map(|it| it.name)), names);
    }
}

fn first_intent(log: LogName) -> String {
    Intent { log, position: Position::default() }.key()
}

fn body_of(world: &World, key: &str) -> Option<bytes::Bytes> {
    world.store.contents().into_iter().find(|it| it.0 == key).map(|it| it.1)
}

/// W1512. The fleet is lost before the machine's intent record is removed.
#[test]
fn a_machine_that_was_deleted_just_before_a_wipe_is_not_listed_from_a_snapshot() {
    scenario_times(4, hosts(3), async |world| {
        let names = fill_a_shard(world).await;
        world.call(Ask::Delete.of(&names[0])).await.expect("all is well");
        demand_listed_after_a_wipe(world, &names[1..]).await;
    });
}

#[test]
fn a_machine_whose_delete_failed_after_its_mark_is_listed_and_served_and_can_be_deleted() {
    scenario_times(3, hosts(3), async |world| {
        let names = fill_a_shard(world).await;
        let (owner, _) = owner_and_others(world, &names[0]);
        let key = first_intent(LogName::machine(&names[0]));
        let _fault = world.break_bucket(bucket(Some(&owner), Symptom::NoLogWrites));
        world.call_at(&owner, Ask::Delete.of(&names[0])).await.expect_err("it has no tombstone");
        assert_eq!(body_of(world, &key).expect("it lives"), "deleted");
        for _ in 0..2 {
            demand_listed_after_a_wipe(world, &names).await;
            world.pass_ms(200_000).await;
            count(world, &names[0]).await.expect("it lives");
        }
        world.call(Ask::Delete.of(&names[0])).await.expect("all is well");
        assert!(world.until(seconds(60), || body_of(world, &key).is_none()).await);
    });
}

/// W1630. The second life is deleted and collected by a host that dies unheard. A record of the first
/// life is in the index, as when a copy of its write has landed late, or forks keep it there.
#[test]
fn a_record_that_is_left_of_an_earlier_life_keeps_no_deleted_volume_in_the_lists() {
    for body in ["", "deleted"] {
        scenario_times(3, hosts(2), async |world| {
            let (hosts, volume) = (world.hosts(), name("v"));
            for ask in [Ask::CreateVolume, Ask::DeleteVolume, Ask::CreateVolume] {
                world.call_at(&hosts[0], ask.of(&volume)).await.expect("all is well");
            }
            world.pass_ms(3000).await;
            let cut = split(world, &hosts[..1], &hosts[1..]);
            let away = bucket(Some(&hosts[0]), Symptom::Refused);
            let away = world.break_bucket(roost_sim::BucketFault { spares_leases: true, ..away });
            world
                .call_at(&hosts[1], Ask::DeleteVolume.of(&volume))
                .await
                .expect("it has the bucket");
            world.pass_ms(60_000).await;
            assert!(world.kill(&hosts[1]));

            let key = first_intent(LogName::volume(&volume));
            assert_eq!(body_of(world, &key), None);
            world.store.put(&key, vec![body.into()], Condition::None).await.expect("it is well");
            drop((cut, away));
            assert_eq!(volumes(&hosts[0]).await.len(), 1);
            world.pass_ms(90_000).await;
            assert_eq!((body_of(world, &key), volumes(&hosts[0]).await), (None, vec![]));
        });
    }
}
