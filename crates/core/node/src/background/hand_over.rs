//! Moving a machine to another live host, with its memory. A drain, an exit, the balancer and a shortage
//! all do that in the same steps, and the guest serves through all but the last.
//!
//! 1. This host uploads what the guest has changed (`machine/copy_ahead.rs`).
//! 2. The taker waits for a place, and borrows the machine's pages (`machine/prepare_move.rs`).
//! 3. This host uploads what has changed since, if that wait was long.
//! 4. The taker reserves a slot, asks this host to release the machine, and claims it.

use std::sync::Arc;

use roost_gossip::Member;
use roost_types::tuning::REQUEST_DEADLINE;
use roost_types::{Instant, Name};

use crate::calls::{Answer, Call, Command, RouteError};
use crate::handler::call_on;
use crate::local::LocalIncarnation;
use crate::tuning::background::HAND_OVER_FOR;
use crate::tuning::uploads::QUICK_ROUND;

/// Makes all the steps, for a move that has no deadline. It may wait long for its taker, so it goes ahead
/// only if it `is_wanted` still.
pub(super) async fn hand_over(
    local: &Arc<LocalIncarnation>,
    name: &Name,
    taker: &Member,
    is_wanted: impl Fn() -> bool,
) {
    let _promise = local.machines.moves.promise(name, taker.incarnation.id);
    let _mover = local.machines.copy_ahead(name).await;
    if prepare(local, name, taker, local.env.now() + HAND_OVER_FOR).await && is_wanted() {
        transfer(local, name, taker, true).await;
    }
}

/// The same for a machine that goes only while it sleeps.
pub(super) async fn hand_over_sleeper(local: &Arc<LocalIncarnation>, name: &Name, taker: &Member) {
    let _promise = local.machines.moves.promise(name, taker.incarnation.id);
    let until = local.env.now() + REQUEST_DEADLINE;
    if !local.machines.is_running(name) && prepare(local, name, taker, until).await {
        transfer(local, name, taker, false).await;
    }
}

/// Makes the second and third steps, and waits for the taker `until` then at most. Returns false if the
/// taker cannot be reached.
#[roost_types::boxed]
pub(super) async fn prepare(
    local: &Arc<LocalIncarnation>,
    name: &Name,
    taker: &Member,
    until: Instant,
) -> bool {
    let (env, machines, began) = (&local.env, &local.machines, local.env.now());
    while let Some(call) = machines.call_to_prepare(name) {
        let asking = call_on(local, &taker.incarnation, call, env.now() + REQUEST_DEADLINE);
        match env.timeout_at(until, asking).await {
            Ok(Ok(Answer::Working)) => {}
            Ok(Err(RouteError::Unreachable | RouteError::Unanswered)) => {
                local.detector.suspect(taker.incarnation.id);
                return false;
            }
            _ => break,
        }
    }
    if env.now() > began + QUICK_ROUND && env.now() < until {
        let _ = env.timeout_at(until, machines.copy_ahead(name)).await;
    }
    true
}

/// Makes the last step.
#[roost_types::boxed]
pub(super) async fn transfer(
    local: &Arc<LocalIncarnation>,
    name: &Name,
    taker: &Member,
    even_if_awake: bool,
) {
    let deadline = local.env.now() + REQUEST_DEADLINE;
    let command = Command::Take { from: Some(local.lease.incarnation().clone()), even_if_awake };
    match call_on(local, &taker.incarnation, Call::command(name, command), deadline).await {
        Ok(Answer::Report(report)) => local.gossip().learn(report.row),
        Err(RouteError::Unreachable | RouteError::Unanswered) => {
            local.detector.suspect(taker.incarnation.id)
        }
        outcome => tracing::debug!(machine = %name, ?outcome, "cannot hand over"),
    }
}
