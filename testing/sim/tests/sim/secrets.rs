//! A change of a secret is confirmed only once no host can use what it remembers.

use roost_node::Node;
use roost_sim::Host;
use roost_types::Code;

use crate::projects::call_as;
use crate::script::*;

async fn confirm(host: &Host) -> Result<(), Code> {
    call_as(host, "alpha", |node: Node| async move { node.confirm_secret_change(7).await }).await
}

/// S1521. By then gossip takes the host for dead, though it has its lease and runs its guests.
#[test]
fn a_change_of_a_secret_is_confirmed_only_once_a_host_that_was_cut_off_has_been_told() {
    scenario(hosts(2), async |world| {
        let all = world.hosts();
        let changes = || all[1].node().expect("it has started").secret_changes(7);
        let (before, cut) = (changes(), split(world, &all[..1], &all[1..]));
        for _ in 0..4 {
            assert_eq!(confirm(&all[0]).await, Err(Code::Unavailable));
        }
        drop(cut);
        assert_eq!(confirm(&all[0]).await, Ok(()));
        assert_ne!(changes(), before);
    });
}

#[test]
fn a_dead_host_holds_up_a_change_of_a_secret_only_until_its_lease_has_ended() {
    scenario(hosts(3), async |world| {
        let all = world.hosts();
        world.kill(&all[2]);
        assert!(confirm(&all[0]).await.is_ok() || confirm(&all[0]).await.is_ok());
    });
}

#[test]
fn a_paused_host_that_was_not_told_of_a_secret_comes_back_trusting_nothing_it_read() {
    scenario(hosts(3), async |world| {
        let all = world.hosts();
        let changes = || all[2].node().expect("it has started").secret_changes(7);
        let (before, paused) = (changes(), world.pause(&all[2]));
        world.pass_ms(40_000).await;
        assert_eq!(confirm(&all[0]).await, Ok(()));
        drop(paused);
        world.pass_ms(10_000).await;
        assert_ne!(changes(), before);
    });
}
