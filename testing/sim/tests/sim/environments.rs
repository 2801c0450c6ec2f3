//! A change to the variables that a machine's commands get.

use std::collections::BTreeMap;

use roost_sim::World;
use roost_types::{Encrypted, LogName, Name, Result, Update};

use crate::script::*;

fn variables(names: &[&str]) -> BTreeMap<String, Encrypted> {
    names.iter().map(|it| (it.to_string(), Encrypted(it.repeat(50).into()))).collect()
}

async fn set(world: &World, name: &Name, names: &[&str]) -> Result<()> {
    let (host, name) = (owner_and_others(world, name).1.remove(0), name.clone());
    let node = host.node().expect("it has started");
    let update = Update { environment: Some(variables(names)), ..Update::default() };
    let updated = host.process.run(async move { node.update((&name).into(), update).await });
    updated.await.expect("the host lives").map(drop)
}

fn stored(world: &World, name: &Name) -> BTreeMap<String, Encrypted> {
    let tail = world.oracle().tail(&LogName::machine(name)).expect("it lives").clone();
    tail.machine().expect("it lives").profile.encrypted_environment.unpack()
}

#[test]
fn an_acknowledged_env_replaces_the_old_one_and_outlives_its_host() {
    scenario(hosts(3), async |world| {
        let machine = populate(world, "m", 1, 0).await.remove(0);
        set(world, &machine, &["A", "B"]).await.expect("all is well");
        set(world, &machine, &["C"]).await.expect("all is well");
        let (owner, others) = owner_and_others(world, &machine);
        assert!(world.kill(&owner));
        refused_in_time_until_served(world, &others[0], &machine).await;
        assert_eq!(stored(world, &machine), variables(&["C"]));
    });
}
