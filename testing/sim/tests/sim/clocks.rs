//! Hosts whose wall clocks are wrong, and what has a date to end on.

use std::cell::Cell;

use roost_node::{Timeout, TokenInfo};
use roost_sim::{Ask, Setup, Symptom, Work, World, name};
use roost_types::LogName;

use crate::script::*;

const HOUR_MS: i64 = 3_600_000;

fn exists(world: &World, log: &LogName) -> bool {
    world.oracle().tail(log).is_some_and(|record| record.birth().is_some())
}

#[test]
fn a_timeout_comes_on_time_whichever_hosts_clock_is_wrong() {
    for (skews_ms, is_set_again) in [
        ([HOUR_MS, 0, 0], false),
        ([-HOUR_MS, 0, 0], false),
        ([0, HOUR_MS, HOUR_MS], true),
        ([HOUR_MS, -HOUR_MS, 0], true),
    ] {
        scenario_times(4, Setup { timeout_s: Some(100), ..hosts(3) }, async |world| {
            let all = world.hosts();
            all.iter().zip(skews_ms).for_each(|(host, ms)| host.process.step_wall_clock(ms));
            let (machine, log) = (name("m"), LogName::machine(&name("m")));
            world.call_at(&all[0], create(0).of(&machine)).await.expect("all is well");
            if is_set_again {
                let node = all[0].node().expect("it has started");
                let set = node.set_timeout((&machine).into(), Timeout::In(100)).await;
                set.expect("it has not been deleted");
            }
            let set_at = world.now();
            assert!(exists(world, &log), "it was deleted at once");
            world.terminate(&owner_and_others(world, &machine).0).await;
            assert!(world.until(seconds(200), || !exists(world, &log)).await, "it is still there");
            // The simulator's steady clocks are up to 2% out.
            let lived = world.now() - set_at;
            assert!((seconds(95)..seconds(105)).contains(&lived), "it lived for {lived:?}");
        });
    }
}

#[test]
fn hosts_whose_clocks_jump_ahead_collect_no_token_before_its_time() {
    scenario_times(2, hosts(3), async |world| {
        let all = world.hosts();
        let token = TokenInfo { id: name("t"), expires_unix_ms: world.unix_time_ms() + 200_000 };
        let node = all[0].node().expect("it has started");
        node.create_token(token, Vec::new()).await.expect("all is well");
        all.iter().for_each(|host| host.process.step_wall_clock(HOUR_MS));
        let is_collected = || !exists(world, &LogName::token(&name("t")));
        assert!(!world.until(seconds(195), is_collected).await);
        assert!(world.until(seconds(100), is_collected).await);
    });
}

/// W1377. Some clocks run at a tenth of the true rate, like those of a computer that is often frozen.
#[test]
fn an_outdated_copy_that_answers_by_a_frozen_clock_has_no_write_acknowledged_or_stored() {
    let stale_answers = Cell::new(0);
    scenario_times(12, Setup { drift_ppm: 900_000, ..hosts(3) }, async |world| {
        let (machine, write) = (&create_with_volume(world).await, Ask::Request(Work::Volume));
        world.call(write.clone().of(machine)).await.expect("all is well");
        let (owner, others) = owner_and_others(world, machine);
        let cut = split(world, std::slice::from_ref(&owner), &others);
        let lost = world.break_bucket(bucket(Some(&owner), Symptom::Swallowed));
        while world.call_at(&others[0], write.clone().of(machine)).await.is_err() {
            world.pass_ms(100).await;
        }
        stale_answers
            .set(stale_answers.get() + count_at(world, &owner, machine).await.iter().len());
        drop(lost);
        let outcome = world.call_at(&owner, write.of(machine)).await;
        assert!(outcome.is_err(), "an outdated copy had a write acknowledged");
        drop(cut);
        // The oracle checks every page.
        world.call_at(&others[0], Ask::Request(Work::ReadAll).of(machine)).await.expect("it lives");
    });
    assert!(stale_answers.get() > 0, "no clock was slow enough to show anything");
}
