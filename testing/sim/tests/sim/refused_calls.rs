//! What it costs other machines when the bucket turns some calls away.

use std::time::Duration;

use futures::future::join_all;
use roost_sim::{Ask, BucketFault, Setup, Symptom, Trouble, Work, World, name};
use roost_types::{LogName, Name, Settings};

use crate::script::*;

async fn create_writer(world: &World, name: &Name) {
    world.call(Ask::CreateVolume.of(name)).await.expect("all is well");
    let settings =
        Settings { volume: Some(name.clone()), idle_timeout_ms: 0, ..Settings::default() };
    world.call(Ask::Create { settings, is_named: true }.of(name)).await.expect("it is free");
    world.call(Ask::Request(Work::Volume).of(name)).await.expect("all is well");
}

/// Asks for `work` of each of `names` in turn, at 20 a second. Every request must be served.
async fn p99_of(world: &World, names: impl Iterator<Item = &Name>, work: Work) -> Duration {
    let wait = async |(number, name): (u64, &Name)| {
        world.pass_ms(50 * number).await;
        let due = world.now();
        world.call(Ask::Request(work).of(name)).await.expect("a request was not served");
        world.now() - due
    };
    let mut waits = join_all((0..).zip(names).map(wait)).await;
    waits.sort();
    waits[waits.len() * 99 / 100]
}

/// Compares the writes of 20 volumes before and after `spoil` is done to one more, which is written too.
fn assert_only_one_volume_suffers(spoil: fn(&World, LogName)) {
    scenario_times(2, Setup { is_measured: true, hiccup_percent: 0, ..hosts(1) }, async |world| {
        let names = Vec::from_iter((0..21).map(|number| name(format!("w{number}"))));
        join_all(names.iter().map(|name| create_writer(world, name))).await;
        let others = || p99_of(world, names[1..].iter().cycle().take(400), Work::Volume);
        let usual = others().await;
        let _refusals_are_measured = world.trouble(Trouble::Shortage);
        spoil(world, LogName::volume(&names[0]));
        let (stuck, beside) =
            futures::join!(world.call(Ask::Request(Work::Volume).of(&names[0])), others());
        assert!(stuck.is_err());
        assert!(beside <= usual * 6 / 5, "{beside:?}, where {usual:?} is usual");
    });
}

/// P1862.
#[test]
fn one_throttled_volume_holds_up_no_other_volumes_writes() {
    assert_only_one_volume_suffers(|world, log| *world.throttled_log.lock() = Some(log));
}

/// P2060.
#[test]
fn conflicts_on_one_volumes_log_hold_up_no_other_volumes_writes() {
    assert_only_one_volume_suffers(|world, log| *world.contended_log.lock() = Some(log));
}

/// P1862.
#[test]
fn cold_wakes_take_under_three_times_the_usual_while_a_twentieth_of_calls_are_refused() {
    scenario_times(3, Setup { is_measured: true, hiccup_percent: 0, ..hosts(1) }, async |world| {
        let names = populate(world, "m", 600, 200).await;
        world.pass_ms(5000).await;
        world.kill(&world.hosts()[0]);
        drop(world.add_host());
        world.gather().await;
        world.pass_ms(60_000).await;
        let usual = p99_of(world, names[..300].iter(), Work::Read).await;
        let fault = BucketFault { percent: 5, ..bucket(None, Symptom::Busy) };
        let _refusals = world.break_bucket(fault);
        let refused = p99_of(world, names[300..].iter(), Work::Read).await;
        println!("{refused:?}, where {usual:?} is usual");
        assert!(refused <= 3 * usual, "{refused:?}, where {usual:?} is usual");
    });
}
