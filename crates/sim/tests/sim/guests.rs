//! Guests that hang, cannot be captured, or cannot be flushed.

use roost_model::Epoch;
use roost_sim::{Ask, BucketFault, Symptom, Work};

use crate::script::*;

#[test]
fn a_hung_guest_can_be_suspended_restored_and_deleted() {
    scenario(hosts(2), async |world| {
        let name = &populate(world, "m", 1, 0).await[0];
        let made = world.call(Ask::Checkpoint.of(name)).await.expect("nothing is wrong yet");
        let id = made.checkpoint.expect("a checkpoint has an id");
        for ask in [Ask::Suspend, Ask::Restore(id), Ask::Delete] {
            count(world, name).await.expect("it has a new guest");
            world.guests()[0].hang();
            world.pass_ms(10).await;
            world.call(ask.of(name)).await.expect("the guest's help is not needed");
            assert!(world.guests().is_empty());
        }
        world.settle(false).await;
    });
}

#[test]
fn a_guest_survives_captures_that_fail_for_a_shortage() {
    scenario(hosts(2), async |world| {
        let name = &populate(world, "m", 1, 0).await[0];
        world.guests()[0].run_short(5);
        let suspended = world.call(Ask::Suspend.of(name)).await;
        assert_eq!(suspended.map(|reply| reply.epoch), Ok(Epoch(1)));
        world.demand_answers().await;
    });
}

#[test]
fn a_host_that_cannot_flush_stops_answering_within_a_minute() {
    scenario(hosts(2), async |world| {
        let name = &populate(world, "m", 1, 0).await[0];
        let write = async || world.call(Ask::Request(Work::Disk).of(name)).await;
        let fault = world
            .break_bucket(BucketFault { spares_leases: true, ..bucket(None, Symptom::Refused) });
        let began = world.now();
        while write().await.is_ok() {
            world.pass_ms(1000).await;
        }
        assert!(world.now() - began > seconds(50), "it answered for as long as it might");
        drop(fault);
        assert_eq!(write().await.map(|reply| reply.epoch), Ok(Epoch(1)));
    });
}
