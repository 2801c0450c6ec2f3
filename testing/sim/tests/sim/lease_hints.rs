//! Listings and gossip are only hints about a lease. A takeover rests on the taker's own read of
//! it.

use roost_node::HostStatus;
use roost_sim::Trouble;

use crate::script::*;

#[test]
fn listings_that_leave_live_leases_out_cost_no_host_its_machines() {
    scenario(hosts(3), async |world| {
        *world.unlisted_lease_percent.lock() = 20;
        let names = populate(world, "m", 9, 0).await;
        let before = epochs(world, &names);
        let outcomes = traffic(world, &world.hosts(), &names, seconds(90)).await;
        assert!(outcomes.iter().all(Result::is_ok));
        assert_eq!(epochs(world, &names), before);
    });
}

#[test]
fn a_false_rumour_that_a_lease_has_ended_gives_nobody_its_machines() {
    scenario(hosts(3), async |world| {
        let names = populate(world, "m", 1, 0).await;
        let (owner, others) = owner_and_others(world, &names[0]);
        let before = epochs(world, &names);
        // Those who believe the rumour may refuse requests for the machine.
        let _refusals = world.trouble(Trouble::Network);
        world.announce_false_lease_end(&owner).await;
        let is_believed = || {
            let hosts = others[0].node().expect("it has started").hosts();
            !hosts.iter().any(|it| it.name == owner.name && it.status != HostStatus::Dead)
        };
        assert!(world.until(seconds(5), is_believed).await);

        let outcomes = traffic(world, &world.hosts(), &names, seconds(20)).await;
        assert!(outcomes.iter().all(is_served_or_retryable));
        assert_eq!(epochs(world, &names), before);
    });
}
