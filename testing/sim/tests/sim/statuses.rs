//! What a machine's status says while the machine moves between living hosts.

use std::cell::Cell;
use std::sync::Arc;

use futures::future::{join, join_all};
use roost_node::MachineState;
use roost_sim::{Host, World};
use roost_types::Name;

use crate::script::*;

/// Asks every one of `askers` about every machine, again and again until `moves` ends. Returns the states.
async fn states_during(
    world: &World,
    askers: &[Arc<Host>],
    names: &[Name],
    moves: impl Future<Output = ()>,
) -> Vec<MachineState> {
    let has_ended = Cell::new(false);
    let watch = async |asker: &Arc<Host>, name: &Name| {
        let mut states = Vec::new();
        while !has_ended.get() {
            let (node, name) = (asker.node().expect("it has started"), name.clone());
            let asked = asker.process.run(async move { node.machine((&name).into()).await });
            states.push(asked.await.expect("it runs").expect("it exists").state);
            world.pass_ms(20).await;
        }
        states
    };
    let watching = askers.iter().flat_map(|asker| names.iter().map(|name| watch(asker, name)));
    let moving = async {
        moves.await;
        has_ended.set(true);
    };
    join(join_all(watching), moving).await.0.concat()
}

#[test]
fn a_sleeping_machine_is_asleep_throughout_its_move_to_a_new_host() {
    scenario_times(3, hosts(2), async |world| {
        let (askers, names) = (world.hosts(), populate(world, "m", 18, 50).await);
        world.pass_ms(3000).await;
        let newcomer = world.add_host();
        world.pass_ms(4000).await;
        let moves = async {
            assert!(
                world
                    .until(seconds(30), || names.iter().any(|it| is_on(world, it, &newcomer)))
                    .await
            );
            world.pass_ms(1000).await;
        };
        let mut states = states_during(world, &askers, &names, moves).await;
        states.dedup();
        assert_eq!(states, [MachineState::Asleep]);
    });
}

#[test]
fn a_machine_is_neither_orphaned_nor_unknown_while_its_host_drains() {
    for idle_timeout_ms in [50, 0] {
        scenario_times(5, hosts(5), async |world| {
            let names = populate(world, "m", 8, idle_timeout_ms).await;
            world.pass_ms(3000).await;
            let (owner, _) = owner_and_others(world, &names[0]);
            let moves = async {
                world.drain(&owner, true).await;
                assert!(
                    world
                        .until(seconds(30), || !names.iter().any(|it| is_on(world, it, &owner)))
                        .await
                );
                world.pass_ms(1000).await;
            };
            let mut states = states_during(world, &world.hosts(), &names, moves).await;
            states.retain(|it| !matches!(it, MachineState::Asleep | MachineState::Running));
            assert_eq!(states, []);
        });
    }
}
