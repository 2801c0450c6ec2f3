//! A store that fails every read of one object, and serves all else.

use roost_types::LogName;

use crate::script::*;

#[test]
fn one_entry_or_lease_that_the_store_fails_keeps_no_host_from_becoming_ready() {
    for is_lease in [false, true] {
        scenario_times(2, hosts(2), async |world| {
            let names = populate(world, "m", 2, 0).await;
            let old = world.hosts();
            let prefix = match is_lease {
                true => format!("leases/{}", incarnation(&old[0])),
                false => LogName::machine(&names[0]).prefix(),
            };
            for host in &old {
                world.kill(host);
            }
            world.unreadable_prefixes.lock().push(prefix);
            let new = Vec::from_iter(old.iter().map(|host| world.restart(host)));
            let are_ready = || new.iter().all(|host| host.node().is_some_and(|it| it.is_ready()));
            assert!(world.until(seconds(30), are_ready).await, "is_lease: {is_lease}");
        });
    }
}
