//! Memory that is stored as patches.

use roost_sim::{Ask, Setup};
use roost_types::LogName;

use crate::script::*;

#[test]
fn patched_memory_survives_its_hosts_exit() {
    scenario_times(3, Setup { cache_pages: 1 << 16, ..hosts(2) }, async |world| {
        let machine = populate(world, "m", 1, 0).await.remove(0);
        let tail = || world.oracle().tail(&LogName::machine(&machine)).expect("it lives").clone();
        for _ in 0..2 {
            for _ in 0..30 {
                count(world, &machine).await.expect("all is well");
            }
            world.call(Ask::Suspend.of(&machine)).await.expect("all is well");
        }
        assert!(tail().machine().expect("it lives").saved.memory.has_patches());

        let (owner, others) = owner_and_others(world, &machine);
        assert!(world.terminate(&owner).await);
        count_at(world, &others[0], &machine).await.expect("it has moved");
        assert_eq!(world.oracle().counted("boots"), 1);
    });
}
