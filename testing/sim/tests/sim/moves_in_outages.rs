//! No move may cost a machine its answers in an outage of the bucket that the fleet rides out.

use std::sync::Arc;

use roost_sim::{Host, Setup, Symptom, World};
use roost_types::Name;

use crate::script::*;

fn in_zones(count: usize) -> Setup {
    Setup { zones: 3, ..hosts(count) }
}

/// Takes the bucket away for 25 s, and requires that every request through `entry` is answered meanwhile.
async fn answers_through_an_outage(world: &World, entry: &Arc<Host>, names: &[Name]) {
    let _outage = world.break_bucket(bucket(None, Symptom::Swallowed));
    let answers = traffic(world, std::slice::from_ref(entry), names, seconds(25)).await;
    let refused = Vec::from_iter(answers.iter().filter(|it| it.is_err()));
    assert!(refused.is_empty(), "{} requests were refused: {:?}", refused.len(), refused[0]);
}

/// P3290.
#[test]
fn a_new_host_is_given_its_share_only_after_an_outage() {
    scenario(in_zones(6), async |world| {
        let names = populate(world, "m", 72, 500).await;
        let entry = world.hosts().remove(0);
        traffic(world, std::slice::from_ref(&entry), &names, seconds(1)).await;
        world.pass_ms(4000).await;
        let newcomer = world.add_host();
        world.pass_ms(3000).await;
        answers_through_an_outage(world, &entry, &names).await;
        let has_some = || names.iter().any(|name| is_on(world, name, &newcomer));
        assert!(world.until(seconds(90), has_some).await);
    });
}

/// P3291. Machines with a timeout of 300 ms are mostly paused, and the others run.
#[test]
fn a_host_that_is_told_to_exit_in_an_outage_serves_its_machines_until_that_has_ended() {
    scenario(in_zones(3), async |world| {
        let mut names = populate(world, "running", 6, 0).await;
        names.extend(populate(world, "idle", 6, 300).await);
        let (leaver, others) = owner_and_others(world, &names[0]);
        traffic(world, &others[..1], &names, seconds(5)).await;
        let exit = async {
            world.pass_ms(1000).await;
            world.terminate(&leaver).await
        };
        let (has_saved_all, ()) =
            futures::join!(exit, answers_through_an_outage(world, &others[0], &names));
        assert!(has_saved_all);
    });
}

/// P3291. The outage begins at any step of the move but its last two writes, which cannot be taken back.
#[test]
fn a_drain_that_an_outage_interrupts_is_given_up_and_made_again() {
    scenario(in_zones(3), async |world| {
        let names = populate(world, "m", 1, 0).await;
        let (owner, others) = owner_and_others(world, &names[0]);
        traffic(world, &others[..1], &names, seconds(5)).await;
        // This holds the move up once it has seen that the bucket answers.
        let request = crate::long_requests::enter(&owner, &names[0]).await.expect("all is well");
        world.drain(&owner, true).await;
        world.pass_ms(1000).await;
        let end_request = async {
            world.pass_ms(100).await;
            drop(request);
        };
        futures::join!(answers_through_an_outage(world, &others[0], &names), end_request);
        assert!(world.until(seconds(20), || !is_on(world, &names[0], &owner)).await);
    });
}
