//! One object that cannot be read, in a store that serves all else.

use roost_sim::{Ask, Symptom, name};
use roost_store::{Backend, Condition};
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

/// By then the name may have been through a whole life, and the damage may be another volume's.
#[test]
fn a_delete_that_reads_a_damaged_log_after_its_deadline_deletes_nothing() {
    scenario(hosts(1), async |world| {
        let volume = &name("v");
        world.call(Ask::CreateVolume.of(volume)).await.expect("all is well");
        let log = || -> Vec<_> {
            let prefix = LogName::volume(volume).prefix();
            world.store.contents().into_iter().filter(|it| it.0.starts_with(&prefix)).collect()
        };
        let birth = log().remove(0).0;
        world.store.put(&birth, vec!["junk".into()], Condition::None).await.expect("it is there");
        let damaged = log();

        // The first listing finds the damage in time, and the host is stopped during the next.
        let _slow = world.break_bucket(bucket(None, Symptom::SlowLogListings(500)));
        let (outcome, ()) = futures::join!(world.call(Ask::DeleteVolume.of(volume)), async {
            world.pass_ms(800).await;
            let _stopped = world.pause(&world.hosts()[0]);
            world.pass_ms(12_000).await;
        });
        outcome.expect_err("its deadline has passed");
        world.pass_ms(60_000).await;
        assert!(log() == damaged, "the delete went on after its deadline");
    });
}
