//! Requests that wait in the host for their turns, when their guest is replaced, moved or saved.

use std::time::Duration;

use futures::future::join;
use roost_node::{Lane, RouteError};
use roost_sim::{Ask, Host, World};
use roost_types::{Code, Name};

use crate::long_requests::enter;
use crate::script::*;

const LANE: Lane = Lane { name: "narrow", bound: 1 };

/// Has a request wait behind a place that is never given back, and makes a `change` meanwhile. Gives how
/// that request's wait ended, and how long after the change began.
async fn wait_through(
    world: &World,
    (owner, name): (&Host, &Name),
    change: impl Future,
) -> (Result<(), RouteError>, Duration) {
    let node = owner.node().expect("it runs");
    let take_turn = async || {
        let permit = enter(owner, name).await.expect("all is well");
        node.await_turn(name, permit, LANE).await.map(|(_, ticket)| ticket)
    };
    let _place = take_turn().await.expect("the lane is empty");
    let changed_at = world.now() + Duration::from_millis(100);
    let waiting = async { (take_turn().await.map(drop), world.now() - changed_at) };
    let changing = async {
        world.executor.sleep_until(changed_at).await;
        change.await;
    };
    join(waiting, changing).await.0
}

fn refusal(outcome: Result<(), RouteError>) -> Option<Code> {
    if let Err(RouteError::Failed(error)) = outcome { Some(error.code) } else { None }
}

/// P3303.
#[test]
fn a_request_that_waits_for_a_guest_that_is_rebooted_goes_to_the_new_one() {
    scenario(hosts(1), async |world| {
        let name = &populate(world, "m", 1, 0).await[0];
        let (owner, _) = owner_and_others(world, name);
        let reboot = world.call(Ask::Reboot.forced(name));
        let (outcome, took) = wait_through(world, (&owner, name), reboot).await;
        assert!(outcome.is_ok() && took < seconds(3), "{outcome:?} after {took:?}");
    });
}

#[test]
fn a_request_that_only_waits_holds_up_no_move_and_goes_back_to_its_router() {
    scenario(hosts(2), async |world| {
        let name = &populate(world, "m", 1, 0).await[0];
        let (owner, _) = owner_and_others(world, name);
        let (outcome, took) = wait_through(world, (&owner, name), world.drain(&owner, true)).await;
        assert!(matches!(outcome, Err(RouteError::Moved(_) | RouteError::Full)), "{outcome:?}");
        assert!(took < seconds(5), "{took:?}");
    });
}

#[test]
fn a_request_that_waits_during_a_suspend_is_refused_at_once_and_wakes_nothing() {
    scenario(hosts(1), async |world| {
        let name = &populate(world, "m", 1, 0).await[0];
        let (owner, _) = owner_and_others(world, name);
        let suspend = world.call(Ask::Suspend.of(name));
        let (outcome, took) = wait_through(world, (&owner, name), suspend).await;
        assert_eq!(refusal(outcome), Some(Code::Unavailable));
        assert!(took < seconds(1), "{took:?}");
    });
}

#[test]
fn a_request_waits_on_through_a_checkpoint() {
    scenario(hosts(1), async |world| {
        let name = &populate(world, "m", 1, 0).await[0];
        let (owner, _) = owner_and_others(world, name);
        let checkpoint = world.call(Ask::Checkpoint.of(name));
        let (outcome, took) = wait_through(world, (&owner, name), checkpoint).await;
        assert_eq!(refusal(outcome), Some(Code::Overloaded));
        assert!(took > seconds(8), "{took:?}");
    });
}
