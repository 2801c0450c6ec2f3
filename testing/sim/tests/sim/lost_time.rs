//! Time in which nobody could act destroys nothing: adding an outage or a slow link to a history
//! costs no machine and no file.

use std::time::Duration;

use futures::future::{join, join_all};
use roost_node::{Force, Timeout};
use roost_sim::{Ask, Call, NarrowLink, Queue, Setup, Symptom, Trouble, Work, World};
use roost_types::{Kind, Name};

use crate::script::*;

/// What keeps a machine's owner from acting.
#[derive(Clone, Copy, Debug)]
enum Outage {
    OfTheBucket(Symptom),
    OfTheOwner,
}

const OUTAGES: [Outage; 4] = [
    Outage::OfTheBucket(Symptom::Refused),
    Outage::OfTheBucket(Symptom::Swallowed),
    Outage::OfTheBucket(Symptom::SwallowedLogWrites),
    Outage::OfTheOwner,
];

impl Outage {
    async fn happen(self, world: &World, name: &Name, after_s: u64, length_s: u64) {
        println!("{self:?} after {after_s} s, for {length_s} s");
        world.pass_ms(1000 * after_s).await;
        let _fault = match self {
            Self::OfTheBucket(symptom) => world.break_bucket(bucket(None, symptom)),
            Self::OfTheOwner => world.pause(&owner_and_others(world, name).0),
        };
        world.pass_ms(1000 * length_s).await;
    }
}

fn is_deleted(world: &World) -> bool {
    world.living(Kind::Machine).is_empty()
}

/// L621.
#[test]
fn a_machine_that_is_kept_alive_outlives_any_outage_and_is_deleted_once_its_client_stops() {
    let histories = [(15, 1, 4, 35), (15, 7, 13, 10), (4, 3, 5, 12), (100, 50, 49, 110)];
    for outage in OUTAGES {
        for (timeout_s, every_s, after_s, length_s) in histories {
            scenario_times(2, Setup { timeout_s: Some(timeout_s), ..hosts(3) }, async |world| {
                let name = &create_with_volume(world).await;
                count(world, name).await.expect("all is well");
                let node = owner_and_others(world, name).1[0].node().expect("it has started");
                let extend = async |at_s: u64| {
                    world.pass_ms(1000 * at_s).await;
                    node.set_timeout(name.into(), Timeout::In(timeout_s)).await
                };
                let extensions = (0..after_s + 2 * length_s + 20).step_by(every_s).map(extend);
                let outage = outage.happen(world, name, after_s, length_s);
                assert_eq!(join(join_all(extensions), outage).await.0.pop(), Some(Ok(())));
                assert!(world.until(seconds(u64::from(timeout_s) + 3), || is_deleted(world)).await);
            });
        }
    }
}

#[test]
fn an_outage_that_is_long_over_does_not_put_a_timeout_off() {
    scenario_times(2, Setup { timeout_s: Some(100), ..hosts(2) }, async |world| {
        let name = &create_with_volume(world).await;
        OUTAGES[0].happen(world, name, 0, 30).await;
        assert!(world.until(seconds(73), || is_deleted(world)).await);
    });
}

/// Waits until a machine has been killed, by its timeout or else by calls that are a `pause` apart.
async fn await_kill(world: &World, name: &Name, pause: Option<Duration>) {
    let began = world.now();
    while !is_deleted(world) {
        assert!(world.now() - began < seconds(300), "it was not killed");
        if pause.is_some() {
            drop(world.call(Call { force: Force::AfterAMinute, ..Ask::Delete.of(name) }).await);
        }
        world.executor.sleep(pause.unwrap_or(seconds(1))).await;
    }
}

/// Runs `script` for a kill at a timeout, for one that is repeated at once, and for a patient one.
fn for_each_kill(script: impl AsyncFn(&World, &Name, Option<Duration>)) {
    for pause in [None, Some(seconds(1)), Some(seconds(95))] {
        let setup = Setup { timeout_s: pause.is_none().then_some(3), ..hosts(1) };
        scenario_times(1, setup, async |world| {
            let (name, _slow) = (&create_with_volume(world).await, world.trouble(Trouble::Guest));
            count(world, name).await.expect("all is well");
            let guest = world.guests().remove(0);
            script(world, name, pause).await;
            assert_eq!(guest.syncs_done(), 1, "the volume lacks some of its files: {pause:?}");
        });
    }
}

/// L620. The guest needs 30 s in which it can write.
#[test]
fn an_outage_takes_nothing_from_the_minute_that_a_kill_gives_its_guest() {
    for outage in OUTAGES {
        for after_s in [0, 5, 12] {
            for_each_kill(async |world, name, pause| {
                world.guests()[0].cache(Work::Volume, 6, seconds(5));
                join(outage.happen(world, name, after_s, 90), await_kill(world, name, pause)).await;
            });
        }
    }
}

/// L620.
#[test]
fn a_kill_waits_for_a_sync_whose_pace_a_narrow_link_sets() {
    for_each_kill(async |world, name, pause| {
        let _narrow = world.narrow_link(&world.hosts()[0], NarrowLink::new(256, Queue::InTurns));
        world.guests()[0].cache(Work::FillVolume, 25, Duration::ZERO);
        await_kill(world, name, pause).await;
    });
}

/// L620.
#[test]
fn a_kill_waits_past_its_minute_for_a_sync_that_is_moving_data() {
    for_each_kill(async |world, name, pause| {
        world.guests()[0].cache(Work::VolumeBulk, 25, seconds(3));
        await_kill(world, name, pause).await;
    });
}
