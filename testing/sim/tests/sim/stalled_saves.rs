//! H35. A save that the bucket fails is not waiting its turn, whatever its neighbours upload.

use std::time::Duration;

use futures::future::join_all;
use roost_sim::{Ask, BucketFault, Failure, Reply, Symptom, Work, World, name};
use roost_types::{Code, LogName, Name};

use crate::script::*;

/// Asks for a save of `machine`, while the entries of `log` fail and a neighbour keeps uploading.
async fn save_beside_uploads(
    world: &World,
    machine: &Name,
    save: Ask,
    log: LogName,
) -> (Result<Reply, Failure>, Duration) {
    let neighbour = &populate(world, "neighbour", 1, 0).await[0];
    world.call(Ask::Request(Work::Bulk).of(machine)).await.expect("all is well");
    // This delays nothing. It tells the oracle that the bucket is unwell.
    let unwell = BucketFault { spares_leases: true, ..bucket(None, Symptom::Delayed(0, 0)) };
    let _unwell = world.break_bucket(unwell);
    *world.failing_entries.lock() = Some(log);
    let uploads = async {
        loop {
            for ask in [Ask::Request(Work::Bulk), Ask::Flush] {
                world.call(ask.of(neighbour)).await.expect("its own log is well");
            }
            world.pass_ms(2000).await;
        }
    };
    let began = world.now();
    let outcome = tokio::select! {
        biased;
        outcome = world.call(save.of(machine)) => outcome,
        never = uploads => never,
    };
    *world.failing_entries.lock() = None;
    (outcome, world.now() - began)
}

#[test]
fn a_save_whose_entry_keeps_failing_is_refused_in_time_beside_a_neighbours_uploads() {
    for save in [Ask::Flush, Ask::Suspend, Ask::Checkpoint] {
        scenario_times(2, hosts(1), async |world| {
            let machine = &populate(world, "m", 1, 0).await[0];
            let log = LogName::machine(machine);
            let (outcome, took) = save_beside_uploads(world, machine, save.clone(), log).await;
            assert!(took < seconds(10), "the answer was late: {took:?}");
            assert_eq!(code(&outcome), Some(Code::Interrupted));
            world.call(save.clone().of(machine)).await.expect("the bucket is well again");
        });
    }
}

#[test]
fn a_large_save_whose_volume_keeps_failing_is_refused_in_time_beside_a_neighbours_uploads() {
    scenario_times(2, hosts(1), async |world| {
        let machine = &create_with_volume(world).await;
        // With these pages of memory the commit is a large one, which may wait its turn.
        for _ in 0..300 {
            join_all((0..40).map(|_| count(world, machine))).await;
        }
        world.call(Ask::Request(Work::VolumeUnsynced).of(machine)).await.expect("all is well");
        let log = LogName::volume(&name("v"));
        let (outcome, took) = save_beside_uploads(world, machine, Ask::Checkpoint, log).await;
        assert!(took < seconds(10), "the answer was late: {took:?}");
        assert_eq!(code(&outcome), Some(Code::Interrupted));
    });
}
