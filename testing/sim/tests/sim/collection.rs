//! What is left in the bucket of things that were deleted, and what a sleep adds to it.

use std::ops::Range;

use futures::future::join_all;
use roost_chunks::PackId;
use roost_fence::listing::is_mark;
use roost_fence::record::State;
use roost_node::TokenInfo;
use roost_sim::{Ask, BucketFault, Reply, Setup, Symptom, Work, World, name};
use roost_store::{Backend, Condition};
use roost_types::FleetFormat;
use roost_types::{LogName, Name, Settings};

use crate::script::*;

async fn ask(world: &World, ask: Ask, name: &Name) -> Reply {
    world.call(ask.of(name)).await.expect("nothing is wrong")
}

/// The keys of the objects under `prefix` that have `text` anywhere in their bytes.
fn holding(world: &World, prefix: &str, text: &str) -> Vec<String> {
    let objects = world.store.contents().into_iter().filter(|(key, _)| key.starts_with(prefix));
    let found = objects.filter(|(_, bytes)| memchr::memmem::find(bytes, text.as_bytes()).is_some());
    found.map(|(key, _)| key).collect()
}

async fn demand_gone(world: &World, prefix: &str, text: &str) {
    world.until(seconds(300), || holding(world, prefix, text).is_empty()).await;
    assert_eq!(holding(world, prefix, text), [""; 0], "{text} is still there");
}

fn secret_of(world: &World, name: &Name) -> String {
    let oracle = world.oracle();
    let machine = oracle.tail(&LogName::machine(name)).and_then(|record| record.machine());
    machine.expect("it lives").profile.environment.unpack()["SECRET"].clone()
}

/// Has another host take the machine over, from an owner that is killed or that hands it over.
async fn change_owner(world: &World, name: &Name, is_killed: bool) {
    let (owner, _) = owner_and_others(world, name);
    match is_killed {
        true => drop(world.kill(&owner)),
        false => drop(world.terminate(&owner).await),
    }
    ask(world, Ask::Request(Work::Disk), name).await;
    world.restart(&owner);
    world.gather().await;
}

/// Forks `parent`, and returns the keys of all that the child was born with.
async fn fork(world: &World, parent: &Name, child: &Name) -> Vec<String> {
    ask(world, Ask::Fork { child: child.clone(), checkpoint: None }, parent).await;
    let log = LogName::machine(child);
    let packs = world.oracle().tail(&log).expect("it was born").packs(&log);
    packs.iter().map(PackId::key).collect()
}

/// Waits until every side pack in the bucket is among `needed`.
async fn demand_no_side_packs_but(world: &World, needed: &[String]) {
    let others = || -> Vec<String> {
        let is_side =
            |key: &String| PackId::parse(key).is_some_and(|it| it.side.is_some() && !is_mark(&it));
        let keys = world.store.contents().into_iter().map(|(key, _)| key);
        keys.filter(|key| is_side(key) && !needed.contains(key)).collect()
    };
    world.until(seconds(300), || others().is_empty()).await;
    assert!(others().is_empty(), "packs that no fork reads are kept: {:?}", others());
}

#[test]
fn a_chain_of_forks_keeps_of_its_deleted_ancestors_only_what_the_living_were_born_with() {
    scenario_times(4, hosts(3), async |world| {
        let mut last = populate(world, "m", 1, 0).await.remove(0);
        let (branch, mut of_branch, mut of_last) = (name("branch"), Vec::new(), Vec::new());
        for generation in 0..12 {
            ask(world, Ask::Request(Work::Bulk), &last).await;
            if generation == 4 {
                of_branch = fork(world, &last, &branch).await;
                ask(world, Ask::Request(Work::Bulk), &last).await;
            }
            let child = name(format!("fork{generation}"));
            of_last = fork(world, &last, &child).await;
            ask(world, Ask::Delete, &std::mem::replace(&mut last, child)).await;
        }
        demand_no_side_packs_but(world, &[&of_branch[..], &of_last].concat()).await;
        world.demand_answers().await;

        ask(world, Ask::Delete, &branch).await;
        demand_no_side_packs_but(world, &of_last).await;
        change_owner(world, &last, true).await;
        world.demand_answers().await;
        world.oracle().check_bucket();
    });
}

#[test]
fn a_living_fork_keeps_of_its_deleted_parent_only_what_it_still_reads() {
    scenario_times(4, hosts(3), async |world| {
        let (parent, child) = (populate(world, "m", 1, 0).await.remove(0), name("child"));
        let log = LogName::machine(&child);
        let needed = || -> Vec<String> {
            let packs = world.oracle().tail(&log).expect("it lives").packs(&log);
            packs.iter().map(PackId::key).collect()
        };
        // The child will replace its memory, and go on reading this disk.
        ask(world, Ask::Request(Work::Bulk), &parent).await;
        ask(world, Ask::Flush, &parent).await;
        ask(world, Ask::Request(Work::FillMemory(6)), &parent).await;
        let born_with = fork(world, &parent, &child).await;
        ask(world, Ask::Delete, &parent).await;
        ask(world, Ask::Reboot, &child).await;
        ask(world, Ask::Suspend, &child).await;
        let is_kept = |key: &&String| needed().contains(key);
        assert!((1..born_with.len()).contains(&born_with.iter().filter(is_kept).count()));

        demand_no_side_packs_but(world, &needed()).await;
        change_owner(world, &child, true).await;
        world.demand_answers().await;
        world.oracle().check_bucket();
    });
}

/// Forks `last` and deletes it, and so each fork in turn. Returns the one that is left.
async fn extend_chain(world: &World, mut last: Name, generations: Range<usize>) -> Name {
    for generation in generations {
        let child = name(format!("fork{generation}"));
        fork(world, &last, &child).await;
        ask(world, Ask::Delete, &std::mem::replace(&mut last, child)).await;
    }
    last
}

/// Builds a chain of deleted forks, and deletes its living end while each call takes `call_ms` longer.
fn demand_chain_collected(depth: usize, call_ms: u64) {
    scenario_times(1, Setup { bucket_ms: 2, hiccup_percent: 0, ..hosts(1) }, async |world| {
        let first = populate(world, "m", 1, 0).await.remove(0);
        ask(world, Ask::Suspend, &first).await;
        let last = extend_chain(world, first, 0..depth).await;
        world.pass_ms(30_000).await;
        let _slow = world.break_bucket(bucket(None, Symptom::Delayed(call_ms, 0)));
        ask(world, Ask::Delete, &last).await;
        world.pass_ms(300_000).await;
        assert_eq!(holding(world, "index/", "").len(), 0, "ancestors outlast the five minutes");
    });
}

#[test]
fn a_chain_of_thousands_of_deleted_forks_is_collected_in_time() {
    demand_chain_collected(3300, 14);
}

#[test]
fn a_chain_of_thousands_of_deleted_forks_is_collected_in_time_on_a_slow_bucket_too() {
    demand_chain_collected(3300, 250);
}

#[test]
fn a_long_chain_keeps_just_what_a_branch_from_its_middle_reads() {
    scenario_times(3, hosts(2), async |world| {
        let (first, branch) = (populate(world, "m", 1, 0).await.remove(0), name("branch"));
        let log = LogName::machine(&branch);
        let needed = || -> Vec<String> {
            let packs = world.oracle().tail(&log).expect("it lives").packs(&log);
            packs.iter().map(PackId::key).collect()
        };
        ask(world, Ask::Request(Work::Bulk), &first).await;
        ask(world, Ask::Flush, &first).await;
        ask(world, Ask::Request(Work::FillMemory(6)), &first).await;
        let middle = extend_chain(world, first, 0..400).await;
        let born_with = fork(world, &middle, &branch).await;
        ask(world, Ask::Request(Work::Bulk), &middle).await;
        let last = extend_chain(world, middle, 400..800).await;
        world.pass_ms(30_000).await;

        let slow = world.break_bucket(bucket(None, Symptom::Delayed(250, 0)));
        ask(world, Ask::Delete, &last).await;
        world.pass_ms(300_000).await;
        assert_eq!(
            holding(world, "forks/", "").len(),
            401,
            "just the branch's line keeps its pins"
        );
        world.oracle().check_bucket();

        // The branch replaces the first machine's memory, and goes on reading its disk.
        ask(world, Ask::Reboot, &branch).await;
        ask(world, Ask::Suspend, &branch).await;
        assert!(born_with.iter().any(|key| !needed().contains(key)));
        demand_no_side_packs_but(world, &needed()).await;
        drop(slow);
        change_owner(world, &branch, true).await;
        world.demand_answers().await;
        world.oracle().check_bucket();
    });
}

#[test]
fn the_shares_of_deleted_forks_are_released_as_fast_as_forks_can_make_them() {
    scenario_times(2, Setup { bucket_ms: 40, ..hosts(2) }, async |world| {
        let parent = populate(world, "m", 1, 0).await.remove(0);
        let shares = || {
            let oracle = world.oracle();
            let record = oracle.tail(&LogName::machine(&parent)).expect("it lives");
            record.machine().expect("it lives").shares.len()
        };
        let client = async |client| {
            for number in 0..250 {
                let child = name(format!("fork-{client}-{number}"));
                ask(world, Ask::Request(Work::Count), &parent).await;
                fork(world, &parent, &child).await;
                ask(world, Ask::Delete, &child).await;
            }
        };
        join_all((0..4).map(client)).await;
        world.until(seconds(45), || shares() == 0).await;
        assert_eq!(shares(), 0, "shares outlive their forks");
    });
}

#[test]
fn the_forks_of_a_deleted_parent_are_collected_in_calls_that_grow_only_with_their_number() {
    const FORKS: u64 = 200;
    scenario_times(1, hosts(2), async |world| {
        let parent = populate(world, "m", 1, 0).await.remove(0);
        let children = Vec::from_iter((0..FORKS).map(|number| name(format!("fork{number}"))));
        for child in &children {
            ask(world, Ask::Request(Work::Count), &parent).await;
            fork(world, &parent, child).await;
        }
        ask(world, Ask::Delete, &parent).await;
        let calls = || world.oracle().counted("other calls");
        let before = calls();
        for children in children.chunks(8) {
            join_all(children.iter().map(|child| ask(world, Ask::Delete, child))).await;
        }
        let intents = || holding(world, "index/", "");
        world.until(seconds(300), || intents().is_empty()).await;
        assert_eq!(intents(), [""; 0]);
        assert!(calls() - before < 60 * FORKS, "{} calls", calls() - before);
    });
}

#[test]
fn nothing_of_a_deleted_machine_stays_whatever_its_history() {
    scenario_times(3, hosts(3), async |world| {
        let parent = create_with_volume(world).await;
        let [child, grandchild] = [name("child"), name("grandchild")];
        let mut planted = Vec::new();
        for (machine, fork) in [(&parent, &child), (&child, &grandchild)] {
            ask(world, Ask::Request(Work::Disk), machine).await;
            planted.extend(ask(world, Ask::Checkpoint, machine).await.checkpoint);
            change_owner(world, machine, true).await;
            ask(world, Ask::Fork { child: fork.clone(), checkpoint: None }, machine).await;
            change_owner(world, machine, false).await;
            planted.push(secret_of(world, machine));
        }
        assert!(planted.iter().all(|text| holding(world, "", text).len() > 2));

        // The grandchild still reads packs of both, and those packs are entries of their logs.
        ask(world, Ask::Delete, &parent).await;
        ask(world, create(0), &parent).await;
        ask(world, Ask::Delete, &child).await;
        for text in &planted {
            demand_gone(world, "", text).await;
        }
        // Long enough for every tombstone to be looked at again, and the pins with them.
        world.pass_ms(200_000).await;
        change_owner(world, &grandchild, true).await;
        world.demand_answers().await;
        world.oracle().check_bucket();

        world.settle(true).await;
        world.pass_ms(60_000).await;
        demand_gone(world, "machines/grandchild/", "child").await;
        let sizes = world
            .store
            .contents()
            .into_iter()
            .filter(|it| !it.0.starts_with("leases/") && it.0 != roost_fence::fleet::KEY);
        let large: Vec<_> = sizes.filter(|(_, bytes)| bytes.len() > 100).map(|it| it.0).collect();
        assert_eq!(large, [""; 0], "only small fence entries may stay");
    });
}

#[test]
fn a_revoked_token_no_longer_says_what_it_was_for() {
    scenario_times(1, hosts(2), async |world| {
        let node = world.hosts()[0].node().expect("it has started");
        let token = TokenInfo { id: name("token"), expires_unix_ms: u64::MAX };
        ask(world, create(0), &name("its-machine")).await;
        let life = roost_types::Life(Default::default());
        node.create_token(token, vec![(name("its-machine"), life)])
            .await
            .expect("nothing is wrong");
        assert_eq!(holding(world, "tokens/", "its-machine").len(), 1);
        node.revoke_token(&name("token")).await.expect("nothing is wrong");
        demand_gone(world, "tokens/", "its-machine").await;
    });
}

#[test]
fn a_fleet_that_has_shrunk_keeps_no_shard_snapshot_with_a_deleted_machine() {
    scenario_times(1, Setup { hiccup_percent: 0, ..hosts(17) }, async |world| {
        let in_first_shard =
            |name: &Name| blake3::hash(name.as_str().as_bytes()).as_bytes()[0] == 0;
        let names = (0..).map(|number| name(format!("m{number}"))).filter(in_first_shard);
        let names: Vec<_> = names.take(10).collect();
        let volume = name("telltale");
        ask(world, Ask::CreateVolume, &volume).await;
        let settings = Settings { volume: Some(volume), ..Settings::default() };
        ask(world, Ask::Create { settings, is_named: true }, &names[0]).await;
        join_all(names[1..].iter().map(|name| ask(world, create(0), name))).await;
        let is_saved = || !holding(world, "registers/", "telltale").is_empty();
        assert!(world.until(seconds(60), is_saved).await);

        for host in &world.hosts()[..2] {
            world.terminate(host).await;
        }
        world.pass_ms(10_000).await;
        ask(world, Ask::Delete, &names[0]).await;
        demand_gone(world, "registers/", "telltale").await;
    });
}

#[test]
fn a_sleep_writes_no_more_with_many_checkpoints_and_forks() {
    const BASE_BYTES: usize = 32;
    /// What the record gains by larger counters, and by a change of owner.
    const GAINED_BYTES: usize = 32;
    /// Compaction begins at so many small packs, which is far fewer than there are checkpoints.
    const MAX_PACKS: usize = 36;
    const MANIFEST_BYTES: usize = 64;
    const PACK_BYTES: usize = 24;
    fn bytes_but_for_manifests(mut record: roost_fence::record::Record) -> usize {
        let whole = record.encode(FleetFormat::NEWEST).unwrap().len();
        let State::Machine(machine) = &mut record.state else { panic!("it lives") };
        let manifests =
            [&mut machine.saved.memory, &mut machine.saved.devices, &mut machine.saved.disk];
        let packs = manifests.map(|it| std::mem::take(it).packs().count());
        assert!(packs.iter().all(|&it| it <= MAX_PACKS), "{packs:?} packs");
        let rest = record.encode(FleetFormat::NEWEST).unwrap().len();
        let allowed: usize = packs.iter().map(|it| MANIFEST_BYTES + it * PACK_BYTES).sum();
        assert!(whole - rest <= allowed, "{packs:?} packs take {} bytes", whole - rest);
        rest
    }
    scenario_times(4, hosts(2), async |world| {
        let machine = populate(world, "m", 1, 0).await.remove(0);
        let log = LogName::machine(&machine);
        let tail = || world.oracle().tail(&log).expect("it lives").clone();
        ask(world, Ask::Suspend, &machine).await;
        let without = bytes_but_for_manifests(tail());
        let mut ids = Vec::new();
        for number in 0..64 {
            ask(world, Ask::Request(Work::Disk), &machine).await;
            ids.extend(ask(world, Ask::Checkpoint, &machine).await.checkpoint);
            let fork = Ask::Fork { child: name(format!("fork{number}")), checkpoint: None };
            ask(world, fork, &machine).await;
        }
        for _ in 0..2 {
            ask(world, Ask::Request(Work::Count), &machine).await;
            let next = tail().next();
            ask(world, Ask::Suspend, &machine).await;
            let mut record = tail();
            assert_eq!(record.position, next, "a sleep is one entry");

            // The length of the stored record is in the entry's last eight bytes, before the mark.
            let key = format!("{}{next}", log.prefix());
            let (_, entry) = world.store.contents().into_iter().find(|it| it.0 == key).unwrap();
            let stored = u32::from_le_bytes(entry[entry.len() - 8..][..4].try_into().unwrap());
            let State::Machine(bare) = &mut record.state else { panic!("it lives") };
            assert_eq!((bare.checkpoints.len(), bare.shares.len()), (64, 64));
            (bare.checkpoints, bare.shares, bare.awaited) = Default::default();
            assert_eq!(
                stored as usize,
                record.encode(FleetFormat::NEWEST).unwrap().len() + BASE_BYTES
            );
            // Nothing else in the record has grown with the checkpoints either.
            let with = bytes_but_for_manifests(record);
            assert!(with <= without + GAINED_BYTES, "it has {with} bytes, and had {without}");

            world.pass_ms(5000).await;
            world.oracle().check_bucket();
            change_owner(world, &machine, true).await;
        }
        ask(world, Ask::Restore(ids[0].clone()), &machine).await;
        ask(world, Ask::DropCheckpoint(ids[1].clone()), &machine).await;
        world.settle(true).await;
    });
}

/// Demands that within five minutes only small entries are left in the log of a deleted machine.
async fn demand_erased(world: &World, name: &Name) {
    let left = || -> Vec<_> {
        let prefix = LogName::machine(name).prefix();
        let objects = world.store.contents().into_iter().filter(|it| it.0.starts_with(&prefix));
        objects.filter(|(_, bytes)| bytes.len() > 100).map(|it| it.0).collect()
    };
    world.until(seconds(300), || left().is_empty()).await;
    assert_eq!(left(), [""; 0]);
}

#[test]
fn a_copy_of_a_commit_that_lands_when_its_writer_and_all_sweeps_have_ended_is_scavenged() {
    scenario(Setup { listing_page: 2, ..hosts(1) }, async |world| {
        let (name, host) = (&populate(world, "m", 3, 0).await[1], &world.hosts()[0]);
        let late = bucket(Some(host), Symptom::Late(600_000));
        let late = world.break_bucket(BucketFault { spares_leases: true, ..late });
        futures::join!(ask(world, Ask::Suspend, name), async {
            world.pass_ms(300).await;
            drop(late);
        });
        ask(world, Ask::Delete, name).await;
        world.kill(host);
        world.restart(host);
        world.pass_ms(750_000).await;
        demand_erased(world, name).await;
    });
}

#[test]
fn a_copy_of_a_commit_that_lands_after_its_machine_was_collected_is_swept() {
    scenario(hosts(1), async |world| {
        let name = &populate(world, "m", 1, 0).await[0];
        let late = bucket(Some(&world.hosts()[0]), Symptom::Late(60_000));
        let late = world.break_bucket(BucketFault { spares_leases: true, ..late });
        futures::join!(ask(world, Ask::Suspend, name), async {
            world.pass_ms(300).await;
            drop(late);
        });
        ask(world, Ask::Delete, name).await;
        world.pass_ms(60_000).await;
        demand_erased(world, name).await;
    });
}

#[test]
fn a_birth_is_noted_in_the_index_though_its_creator_died_before_it_could_do_that() {
    scenario_times(2, hosts(3), async |world| {
        let names = populate(world, "m", 30, 0).await;
        world.pass_ms(5000).await;
        let intents = || world.store.contents().into_iter().filter(|it| it.0.starts_with("index/"));
        for (key, _) in intents() {
            world.store.put(&key, Vec::new(), Condition::None).await.expect("the store is well");
        }
        let noted = || intents().filter(|(_, body)| !body.is_empty()).count();
        world.until(seconds(90), || noted() == names.len()).await;
        assert_eq!(noted(), names.len());
    });
}

#[test]
fn a_host_collects_a_thousand_deletes_a_second_as_they_come() {
    const COUNT: u64 = 2000;
    let setup = Setup { slots: 2000, is_measured: true, hiccup_percent: 0, ..hosts(1) };
    scenario_times(1, setup, async |world| {
        let each = async |ask: Ask, apart_ms: u64| {
            let call = async |number: u64| {
                world.pass_ms(number * apart_ms).await;
                world.call(ask.clone().of(&name(format!("m{number}")))).await.expect("all is well");
            };
            join_all((0..COUNT).map(call)).await;
        };
        each(create(0), 2).await;
        world.pass_ms(1000).await;
        let calls_before = world.oracle().counted("other calls");
        each(Ask::Delete, 1).await;
        world.pass_ms(1000).await;
        assert_eq!(holding(world, "index/", "").len(), 0);
        let calls = world.oracle().counted("other calls") - calls_before;
        assert!(calls < COUNT * 13 / 2, "{calls} calls");
    });
}

/// P633. The dead host's second pack was still in a buffer of the network.
#[test]
fn a_dead_hosts_pack_that_lands_after_the_takeovers_listing_is_collected() {
    scenario_times(2, hosts(2), async |world| {
        let name = &populate(world, "m", 1, 0).await[0];
        world.pass_ms(600_000).await;
        let log = LogName::machine(name);
        let position = world.oracle().tail(&log).expect("it lives").next();
        let land = async |side| {
            let key = PackId { log: log.clone(), position, side: Some(side) }.to_string();
            let put = world.store.put(&key, vec!["cut short".into()], Condition::None).await;
            put.expect("the store is well");
        };
        land(1000).await;
        change_owner(world, name, true).await;
        land(1001).await;
        demand_gone(world, "machines/", "cut short").await;
    });
}

/// P1222. The save cannot read what it builds on, so it gives up its packs and begins again.
#[test]
fn late_copies_of_the_packs_of_an_abandoned_save_are_collected() {
    scenario_times(4, Setup { cache_pages: 16, ..hosts(1) }, async |world| {
        let (name, settings) = (&name("m"), Settings { idle_timeout_ms: 0, ..Settings::default() });
        ask(world, Ask::Create { settings, is_named: true }, name).await;
        ask(world, Ask::Request(Work::FillDisk(20)), name).await;
        world.pass_ms(600_000).await;
        ask(world, Ask::Request(Work::FillDisk(1)), name).await;
        ask(world, Ask::Request(Work::FillMemory(6)), name).await;
        world.hosts()[0].medium.wipe();
        let late = BucketFault { spares_leases: true, ..bucket(None, Symptom::Late(40_000)) };
        let late = world.break_bucket(late);
        world.unreadable_prefixes.lock().push(LogName::machine(name).prefix());
        let fail = async {
            world.pass_ms(2000).await;
            drop(late);
            world.pass_ms(2000).await;
            world.unreadable_prefixes.lock().clear();
        };
        futures::join!(ask(world, Ask::Suspend, name), fail);
        world.settle(false).await;
    });
}
