//! Leases that are backed by witnesses: outages are ridden out, and silence alone ends a lease.

use roost_sim::{NetworkFault, Setup, Symptom, ways};

use crate::script::*;

#[test]
fn running_machines_answer_throughout_an_outage_that_is_shorter_than_the_ride_out() {
    for (ride_out_s, outage_s) in [(6, 5), (55, 45)] {
        scenario_times(3, Setup { ride_out: seconds(ride_out_s), ..hosts(6) }, async |world| {
            let names = populate(world, "m", 6, 0).await;
            world.pass_ms(3000).await;
            let (before, hosts) = (epochs(world, &names), world.hosts());
            let outage = async {
                let _outage = world.break_bucket(bucket(None, Symptom::Swallowed));
                let promise = world.demand_ride_out();
                world.executor.within(seconds(outage_s), promise).await;
            };
            let requests = traffic(world, &hosts[..2], &names, seconds(outage_s + 3));
            assert!(futures::join!(outage, requests).1.iter().all(Result::is_ok));
            assert!(world.oracle().counted("moments of an outage ridden out") > 20 * outage_s);
            assert_eq!((leases_given_up(world), epochs(world, &names)), (0, before));
        });
    }
}

#[test]
fn a_long_outage_ends_no_lease_even_if_no_heartbeat_gets_through() {
    scenario(hosts(6), async |world| {
        world.pass_ms(3000).await;
        let hosts = world.hosts();
        let outage = world.break_bucket(bucket(None, Symptom::Swallowed));
        let _deaf = world.break_network(NetworkFault::Deaf(ways(&hosts, &hosts)));
        world.pass_ms(90_000).await;
        drop(outage);
        world.pass_ms(20_000).await;
        assert_eq!(world.oracle().counted("leases ended"), 0);
    });
}

#[test]
fn witnesses_end_a_silent_lease_in_a_term_with_no_request_whatever_the_ride_out() {
    scenario(Setup { ride_out: seconds(55), ..hosts(8) }, async |world| {
        world.pass_ms(3000).await;
        world.kill(&world.hosts()[0]);
        let has_ended = || world.oracle().counted("leases ended") == 1;
        assert!(world.until(seconds(3), has_ended).await);
    });
}

#[test]
fn a_host_that_is_stopped_for_less_than_a_term_keeps_its_lease() {
    scenario(hosts(6), async |world| {
        for _ in 0..10 {
            world.executor.sleep(seconds(3) + world.chance.millis(0..1000)).await;
            let _pause = world.pause(&world.hosts()[0]);
            world.pass_ms(2350).await;
        }
        assert_eq!(world.oracle().counted("leases ended"), 0);
    });
}
