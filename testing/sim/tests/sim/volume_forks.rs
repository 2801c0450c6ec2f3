//! Forks that take a copy of their parent's volume. The oracle checks every page that a guest reads.

use futures::future::join_all;
use roost_sim::{Ask, Call, Failure, NarrowLink, Queue, Reply, Setup, Work, World, name};
use roost_types::{Code, Kind, LogName, Name};

use crate::script::*;

/// The call that forks `parent` as `child`, whose volume has the child's name too.
fn fork_of(parent: &Name, child: &Name) -> Call {
    let ask = Ask::Fork { child: child.clone(), checkpoint: None };
    Call { copy: Some(child.clone()), key: Some(format!("key-{child}")), ..ask.of(parent) }
}

async fn ask(world: &World, ask: Ask, name: &Name) -> Reply {
    world.call(ask.of(name)).await.expect("nothing is wrong")
}

async fn work(world: &World, work: Work, name: &Name) {
    ask(world, Ask::Request(work), name).await;
}

fn bytes_under(world: &World, prefix: &str) -> usize {
    let objects = world.store.contents().into_iter().filter(|(key, _)| key.starts_with(prefix));
    objects.map(|(_, bytes)| bytes.len()).sum()
}

fn kept_memory(outcome: Result<Reply, Failure>) -> bool {
    outcome.expect("nothing is wrong").memory_kept.expect("it is a fork")
}

#[test]
fn a_chain_of_copies_keeps_memory_stores_no_pages_and_outlives_its_ancestors() {
    scenario_times(3, hosts(3), async |world| {
        let (mut parent, mut volume) = (create_with_volume(world).await, name("v"));
        work(world, Work::FillVolume, &parent).await;
        for child in ["a", "b", "v"].map(name) {
            work(world, Work::VolumeUnsynced, &parent).await;
            assert!(kept_memory(world.call(fork_of(&parent, &child)).await));
            let log = LogName::volume(&child);
            let record = world.oracle().tail(&log).cloned().expect("it was made");
            assert_eq!(record.ancestors_packs(&log).count(), record.packs(&log).len());
            work(world, Work::Volume, &parent).await;
            ask(world, Ask::Delete, &parent).await;
            ask(world, Ask::DeleteVolume, &volume).await;
            (parent, volume) = (child.clone(), child);
        }
        world.executor.sleep(seconds(200)).await;
        world.settle(true).await;
        assert_eq!(world.store.contents().iter().find(|it| it.0.starts_with("forks/")), None);
        assert!(bytes_under(world, "volumes/") < 16 << 10);
    });
}

#[test]
fn copies_that_race_the_parents_writes_and_each_other_all_keep_their_memory() {
    scenario(hosts(3), async |world| {
        let parent = &create_with_volume(world).await;
        work(world, Work::Volume, parent).await;
        let client = async |number: u64| {
            world.executor.sleep(world.chance.millis(0..500)).await;
            let call = fork_of(parent, &name(format!("fork{number}")));
            match number % 4 {
                0 => assert!(kept_memory(world.call(call).await)),
                1 => assert!(!kept_memory(world.call(Call { copy: None, ..call }).await)),
                2 => work(world, Work::Volume, parent).await,
                _ => work(world, Work::VolumeUnsynced, parent).await,
            }
        };
        join_all((0..24).map(client)).await;
        world.settle(false).await;
    });
}

#[test]
fn a_fork_of_a_checkpoint_keeps_its_memory_only_until_the_volume_is_written() {
    scenario_times(2, hosts(2), async |world| {
        let parent = create_with_volume(world).await;
        work(world, Work::Volume, &parent).await;
        let checkpoint = ask(world, Ask::Checkpoint, &parent).await.checkpoint;
        for (child, since, keeps) in [("a", Work::Disk, true), ("b", Work::Volume, false)] {
            work(world, since, &parent).await;
            let ask = Ask::Fork { child: name(child), checkpoint: checkpoint.clone() };
            let forked = world.call(Call { ask, ..fork_of(&parent, &name(child)) }).await;
            assert_eq!(kept_memory(forked), keeps);
        }
        world.demand_answers().await;
    });
}

/// Kills every host once a fork of `parent` has written to `log`, and starts them again.
async fn crash_during_fork(world: &World, parent: &Name, log: LogName) {
    let crash = async {
        while world.oracle().tail(&log).is_none() {
            world.pass_ms(1).await;
        }
        let all = world.hosts();
        all.iter().for_each(|host| _ = world.kill(host));
        all.iter().for_each(|host| drop(world.restart(host)));
    };
    assert!(futures::join!(world.call(fork_of(parent, &log.name)), crash).0.is_err());
    world.pass_ms(1000).await;
    let copy = world.oracle().tail(&LogName::volume(&log.name)).cloned();
    assert!(copy.is_some_and(|it| it.awaited_fork().is_some()), "the crash came too late");
    world.gather().await;
}

#[test]
fn a_crash_leaves_both_the_fork_and_its_copy_or_neither_and_a_repeat_makes_both() {
    for crashes_at in [LogName::volume, LogName::machine] {
        for is_repeated in [false, true] {
            scenario_times(4, Setup { bucket_ms: 40, ..hosts(2) }, async |world| {
                let (parent, child) = (create_with_volume(world).await, name("child"));
                work(world, Work::Volume, &parent).await;
                if crashes_at(&child).kind == Kind::Volume {
                    *world.failing_entries.lock() = Some(LogName::machine(&child));
                }
                crash_during_fork(world, &parent, crashes_at(&child)).await;
                world.failing_entries.lock().take();
                while is_repeated && let Err(failure) = world.call(fork_of(&parent, &child)).await {
                    assert!(is_served_or_retryable(&Err(failure)));
                    world.pass_ms(500).await;
                }
                world.settle(false).await;
                let has = |kind| world.living(kind).contains(&child);
                let is_made = is_repeated || crashes_at(&child).kind == Kind::Machine;
                assert_eq!([has(Kind::Machine), has(Kind::Volume)], [is_made; 2]);
                world.settle(true).await;
            });
        }
    }
}

#[test]
fn a_volume_lets_go_of_what_it_kept_for_a_copy_that_has_been_deleted() {
    scenario_times(2, hosts(2), async |world| {
        let (parent, child) = (create_with_volume(world).await, name("child"));
        let shares = || world.oracle().tail(&LogName::volume(&name("v"))).unwrap().shares().len();
        work(world, Work::Volume, &parent).await;
        world.call(fork_of(&parent, &child)).await.expect("nothing is wrong");
        ask(world, Ask::Delete, &child).await;
        // By then the parent lies dormant.
        ask(world, Ask::Suspend, &parent).await;
        world.executor.sleep(seconds(600)).await;
        assert_eq!(shares(), 1);
        ask(world, Ask::DeleteVolume, &child).await;
        assert!(world.until(seconds(60), || shares() == 0).await);
    });
}

#[test]
fn a_copy_that_is_refused_makes_nothing() {
    scenario_times(2, hosts(2), async |world| {
        let (parent, plain) = (create_with_volume(world).await, name("plain"));
        ask(world, create(0), &plain).await;
        for (parent, child, refusal) in [
            (&parent, name("v"), Code::NameTaken),
            (&parent, plain.clone(), Code::NameTaken),
            (&plain, name("child"), Code::Unprocessable),
        ] {
            assert_eq!(code(&world.call(fork_of(parent, &child)).await), Some(refusal));
        }
        assert_eq!([Kind::Machine, Kind::Volume].map(|kind| world.living(kind).len()), [2, 1]);
    });
}

#[test]
fn a_copy_is_made_however_long_its_forks_memory_takes_to_upload() {
    scenario_times(2, Setup { cache_pages: 1 << 18, ..hosts(1) }, async |world| {
        let (parent, host) =
            (create_with_volume_and_memory(world, 128).await, world.hosts().remove(0));
        work(world, Work::Volume, &parent).await;
        let _narrow = world.narrow_link(&host, NarrowLink::new(2 << 10, Queue::InTurns));
        work(world, Work::FillMemory(100), &parent).await;
        let (began, fork) = (world.now(), fork_of(&parent, &name("child")));
        assert!(kept_memory(world.call_within(seconds(200), &host, fork).await));
        assert!(world.now() - began > seconds(40), "the upload was too quick");
    });
}

/// P1376.
#[test]
#[should_panic(expected = "it keeps the share")]
fn known_bug_an_unattached_volume_keeps_what_it_kept_for_a_deleted_copy() {
    scenario_times(2, hosts(2), async |world| {
        let (parent, child) = (create_with_volume(world).await, name("child"));
        let shares = || world.oracle().tail(&LogName::volume(&name("v"))).unwrap().shares().len();
        work(world, Work::Volume, &parent).await;
        world.call(fork_of(&parent, &child)).await.expect("nothing is wrong");
        work(world, Work::Volume, &parent).await;
        ask(world, Ask::Delete, &parent).await;
        ask(world, Ask::Delete, &child).await;
        ask(world, Ask::DeleteVolume, &child).await;
        assert!(world.until(seconds(300), || shares() == 0).await, "it keeps the share");
    });
}
