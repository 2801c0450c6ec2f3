//! Hosts whose wall clocks are wrong, and what has a date to end on.

use roost_node::{Timeout, TokenInfo};
use roost_sim::{Setup, Symptom, World, name};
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
#[should_panic(expected = "answers under an ended lease")]
fn known_bug_an_outdated_copy_answers_on_a_host_whose_clock_runs_slow() {
    scenario_times(12, Setup { drift_ppm: 900_000, ..hosts(3) }, async |world| {
        let machine = &populate(world, "m", 1, 0).await[0];
        let (owner, others) = owner_and_others(world, machine);
        let _cut = split(world, std::slice::from_ref(&owner), &others);
        let _lost = world.break_bucket(bucket(Some(&owner), Symptom::Swallowed));
        await_lease_end(world, &owner).await;
        while count_at(world, &others[0], machine).await.is_err() {
            world.pass_ms(100).await;
        }
        assert!(count_at(world, &owner, machine).await.is_err(), "an outdated copy answered");
    });
}
