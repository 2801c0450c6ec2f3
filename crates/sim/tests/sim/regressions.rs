//! Bugs that seeds found, each scripted so that it does not depend on a seed's luck.

use roost_model::{Code, Kind, LogName};
use roost_sim::{Ask, BucketFault, Call, NetworkFault, Symptom, name, ways};

use crate::script::*;

#[test]
fn a_call_that_had_effect_is_not_then_refused_as_if_it_had_none() {
    scenario(hosts(2), async |world| {
        let name = &populate(world, "m", 1, 0).await[0];
        let (owner, others) = owner_and_others(world, name);
        let lose_the_answer = async {
            let has_checkpoint = || {
                let machine = world.oracle().tail(&LogName::machine(name)).cloned();
                machine.is_some_and(|it| it.machine().is_some_and(|it| !it.checkpoints.is_empty()))
            };
            let slow = world.break_bucket(bucket(Some(&owner), Symptom::Slow(400)));
            world.pass_ms(5).await;
            let cut = NetworkFault::Cut(ways(std::slice::from_ref(&owner), &others));
            let cut = world.break_network(cut);
            assert!(world.until(seconds(2), has_checkpoint).await);
            drop(slow);
            world.call_at(&owner, Ask::Delete.of(name)).await.expect("its owner can delete it");
            world.kill(&owner);
            cut
        };
        let (outcome, _cut) =
            futures::join!(world.call_at(&others[0], Ask::Checkpoint.of(name)), lose_the_answer);
        assert_eq!(code(&outcome), Some(Code::Interrupted));
    });
}

#[test]
fn a_fork_is_answered_within_ten_seconds_however_its_steps_share_them() {
    scenario(hosts(2), async |world| {
        let parent = &populate(world, "m", 1, 0).await[0];
        let (owner, others) = owner_and_others(world, parent);
        let away = |host| BucketFault { spares_leases: true, ..bucket(Some(host), Symptom::Busy) };
        let _owner_cannot_commit = world.break_bucket(away(&owner));
        // With a key, the fork first looks in the bucket for what it may have made before.
        let slow_look = world.break_bucket(away(&others[0]));
        let fork = Ask::Fork { child: name("child"), checkpoint: None }.of(parent);
        let began = world.now();
        let (outcome, ()) = futures::join!(
            world.call_at(&others[0], Call { key: Some("key".into()), ..fork }),
            async {
                world.pass_ms(3000).await;
                drop(slow_look);
            }
        );
        assert!(code(&outcome).is_some_and(Code::is_retryable));
        assert!(world.now() - began <= seconds(10));
        assert_eq!(world.living(Kind::Machine).len(), 1);
    });
}

#[test]
fn a_host_that_is_revoked_while_it_leaves_does_not_join_again() {
    scenario(hosts(3), async |world| {
        let name = &populate(world, "m", 1, 0).await[0];
        let (leaver, others) = owner_and_others(world, name);
        let pause = world.pause(&leaver);
        assert!(world.until(seconds(10), || !is_on(world, name, &leaver)).await);
        // It cannot hand over what it believes that it has, and meanwhile finds itself revoked.
        let (has_left, ()) = futures::join!(world.terminate(&leaver), async {
            world.pass_ms(1).await;
            drop(pause);
        });
        assert!(has_left);
        count_at(world, &others[0], name).await.expect("its new host serves it");
        world.pass_ms(20_000).await;
        assert_eq!(world.oracle().counted("leases ended"), 1, "it left a second lease behind");
    });
}

#[test]
fn a_volume_that_is_being_made_when_its_host_leaves_is_made() {
    scenario(hosts(2), async |world| {
        let leaver = world.hosts().remove(0);
        let slow = BucketFault { spares_leases: true, ..bucket(Some(&leaver), Symptom::Slow(80)) };
        let _slow = world.break_bucket(slow);
        let made = world.call_at(&leaver, Ask::CreateVolume.of(&name("v")));
        let (made, has_left) = futures::join!(made, world.terminate(&leaver));
        assert!(made.is_ok() && has_left, "{made:?}");
    });
}
