//! Deletes that come while a commit of their machine is in doubt.

use futures::future::join;
use roost_sim::{Ask, Symptom, Work, World, name};
use roost_types::{Code, LogName, Name};

use crate::script::*;

async fn demand_collected(world: &World, machine: &Name) {
    let log = LogName::machine(machine);
    assert!(world.oracle().tail(&log).is_some_and(|tail| tail.birth().is_none()));
    world.pass_ms(200_000).await;
    let left = world.store.contents().into_iter().map(|it| it.0);
    let left =
        Vec::from_iter(left.filter(|it| it.starts_with(&log.prefix()) || it.contains("machine.")));
    assert_eq!(left.len(), 2, "only its birth and its tombstone stay: {left:?}");
}

/// H1544.
#[test]
fn a_machine_whose_save_a_full_store_refuses_can_be_deleted() {
    for (work, ask) in [
        (Work::Disk, Ask::Flush),
        (Work::NewBulk, Ask::Flush),
        (Work::Disk, Ask::Suspend),
        (Work::Disk, Ask::Checkpoint),
        (Work::VolumeUnsynced, Ask::Suspend),
    ] {
        scenario_times(2, hosts(1), async |world| {
            let (machine, host) = (&create_with_volume(world).await, &world.hosts()[0]);
            count(world, machine).await.expect("all is well");
            *world.is_store_full.lock() = true;
            world.call(Ask::Request(work).of(machine)).await.expect("it needs no bucket yet");
            let (node, name) = (host.node().expect("it has started"), machine.clone());
            // The oracle knows of no full store, and would object to this call's answer.
            let kind = ask.clone();
            let save = host.process.run(async move {
                match kind {
                    Ask::Flush => node.flush((&name).into()).await.map(drop),
                    Ask::Suspend => node.suspend((&name).into()).await.map(drop),
                    _ => node.checkpoint((&name).into(), None).await.map(drop),
                }
            });
            let (saved, deleted) = join(save, async {
                world.pass_ms(3000).await;
                world.call(Ask::Delete.of(machine)).await
            })
            .await;
            assert!(deleted.is_ok(), "after {work:?} and {ask:?}: {deleted:?}");
            saved.expect("its host lives").expect_err("nothing was saved");
            *world.is_store_full.lock() = false;
            demand_collected(world, machine).await;
        });
    }
}

/// The commit has landed, lands while the tombstone is on its way, or comes too late.
#[test]
fn a_delete_that_races_a_commit_in_doubt_ends_the_machine_whichever_lands_first() {
    for symptom in [Symptom::AnswerLost, Symptom::Late(8000), Symptom::Swallowed] {
        scenario_times(4, hosts(1), async |world| {
            let machine = &name("m");
            for ask in [create(0), Ask::Request(Work::Disk)] {
                world.call(ask.of(machine)).await.expect("all is well");
            }
            let fault = roost_sim::BucketFault { spares_leases: true, ..bucket(None, symptom) };
            let fault = world.break_bucket(fault);
            let delete = async {
                world.pass_ms(500).await;
                let heal = async {
                    world.pass_ms(2500).await;
                    drop(fault);
                };
                join(world.call(Ask::Delete.of(machine)), heal).await.0
            };
            let (flushed, deleted) = join(world.call(Ask::Flush.of(machine)), delete).await;
            assert_eq!(code(&flushed), Some(Code::Interrupted), "{symptom:?}: {flushed:?}");
            deleted.expect("the bucket is back in time");
            demand_collected(world, machine).await;
        });
    }
}

/// H1780.
#[test]
fn a_machine_whose_reboot_recovery_or_move_a_full_store_refuses_can_be_deleted() {
    for way in ["reboot", "crash", "move"] {
        scenario_times(3, hosts(2), async |world| {
            let machine = &name("m");
            for ask in [create(0), Ask::Request(Work::NewBulk)] {
                world.call(ask.of(machine)).await.expect("all is well");
            }
            *world.is_store_full.lock() = true;
            let _trouble = world.break_bucket(bucket(None, Symptom::Slow(1)));
            let end = async {
                match way {
                    "reboot" => assert!(world.call(Ask::Reboot.of(machine)).await.is_err()),
                    "crash" => world.guests()[0].crash(),
                    _ => world.drain(&owner_and_others(world, machine).0, true).await,
                }
            };
            let delete = async {
                world.pass_ms(5000).await;
                world.call(Ask::Delete.of(machine)).await.expect(way);
            };
            join(end, delete).await;
            *world.is_store_full.lock() = false;
            demand_collected(world, machine).await;
        });
    }
}
