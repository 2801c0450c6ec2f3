//! What does not keep a guest from being taken back, and what it still has then.

use roost_types::{Code, Software, SoftwareId, Update};

use super::*;
use crate::accepted_changes::update;

/// W3025.
#[test]
fn a_refused_edit_does_not_keep_a_guest_from_being_taken_back() {
    scenario_times(3, hosts(3), async |world| {
        let stopped = stopped(world).await;
        stopped.await_rescue(world).await;
        let (host, machine, id) = (&stopped.others[0], &stopped.machine, "0123456789abcdef");
        let fork = Ask::Fork { child: name("child"), checkpoint: Some(id.into()) };
        for ask in [Ask::DropCheckpoint(id.into()), fork] {
            assert_eq!(code(&world.call_at(host, ask.of(machine)).await), Some(Code::NotFound));
        }
        let refused =
            update(host, machine, Update { disk_mib: Some(4), ..Update::default() }).await;
        assert_eq!(refused.err().map(|it| it.code), Some(Code::Unprocessable));
        assert!(stopped.come_back(world).await);
    });
}

/// W3025.
#[test]
fn a_wake_that_fails_does_not_keep_a_guest_from_being_taken_back() {
    scenario_times(3, hosts(3), async |world| {
        let stopped = stop_owner(world, &populate(world, "m", 1, 60_000).await[0]).await;
        stopped.await_rescue(world).await;
        let _failing = world.trouble(roost_sim::Trouble::Guest);
        *world.starts_fail_after.lock() = Some(seconds(1));
        let woken = world.call_at(&stopped.others[0], Ask::Wake.of(&stopped.machine)).await;
        assert!(code(&woken).is_some_and(Code::is_retryable));
        world.pass_ms(3000).await;
        *world.starts_fail_after.lock() = None;
        assert!(stopped.come_back(world).await);
    });
}

/// W3024.
#[test]
fn a_guest_that_is_taken_back_is_known_to_run_what_it_ran() {
    scenario_times(2, like_linux(), async |world| {
        let id = SoftwareId { agent: [1; 4], kernel: Some([2; 4]) };
        *world.software.lock() = Some(Software { id, kernel_release: "6.1".into() });
        let stopped = stop_owner(world, &populate(world, "m", 1, 60_000).await[0]).await;
        stopped.await_rescue(world).await;
        let (host, machine) = (stopped.others[0].clone(), stopped.machine.clone());
        assert!(stopped.come_back(world).await);
        assert!(world.guests().is_empty());
        assert_eq!(status(&host, &machine).await.software, Some(id));
    });
}
