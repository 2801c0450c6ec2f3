//! Moving machines between live hosts, with their memory.
//!
//! The new host reserves a slot first, and then asks the old one to release the machine.

use std::sync::Arc;

use roost_gossip::Member;
use roost_types::Name;
use roost_types::tuning::{REQUEST_DEADLINE, TICK};

use crate::calls::{Answer, Call, Command, RouteError};
use crate::handler::call_on;
use crate::local::LocalIncarnation;
use crate::rate_limit::RateLimit;
use crate::standing::Standing;
use crate::tuning::background::{DRAIN_AT_ONCE, DRAIN_PER_S};

/// Whether this host has been told to drain, or needs a peer for every call to the bucket.
fn should_drain(local: &LocalIncarnation) -> bool {
    local.machines.is_draining()
        || local.host.roll_caller.standing() == Standing::Relayed
            && local.host.parts.bucket.relayed_for().is_some()
}

/// Drains this host whenever it should, sleeping machines first.
pub async fn drain_when_due(local: Arc<LocalIncarnation>) {
    while !local.machines.is_leaving() {
        if should_drain(&local) {
            let mut owned = local.machines.owned();
            owned.retain(|(name, ..)| local.ranking().takers(name).next().is_some());
            owned.sort_by_key(|(_, _, is_awake)| *is_awake);
            let offer = async |(name, ..): (Name, _, _)| {
                let _mover = local.machines.copy_ahead(&name).await;
                offer(&local, &name).await;
            };
            RateLimit::new(DRAIN_PER_S, 1).for_each(&local.env, owned, DRAIN_AT_ONCE, offer).await;
        }
        local.env.sleep_coarsely(TICK).await;
    }
}

/// Offers a machine of this draining host to each host that could take it, until one has.
pub(super) async fn offer(local: &Arc<LocalIncarnation>, name: &Name) {
    for taker in local.ranking().takers_of_a_move(name) {
        if !should_drain(local) || !local.machines.owns(name) {
            break;
        }
        let began = local.env.now();
        hand_over(local, name, &taker, true).await;
        // That was no fault of the taker's, and other machines should have their turn.
        if local.machines.was_put_off(name, began) {
            break;
        }
    }
}

/// Asks `taker` to take the machine `name` from this host.
pub(super) async fn hand_over(
    local: &Arc<LocalIncarnation>,
    name: &Name,
    taker: &Member,
    even_if_awake: bool,
) {
    let _moving = local.machines.gauges.moves.token();
    await_fetch(local, name, taker, even_if_awake).await;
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

/// Waits a while for `taker` to have the machine's pages. Its guest serves meanwhile.
async fn await_fetch(
    local: &Arc<LocalIncarnation>,
    name: &Name,
    taker: &Member,
    even_if_awake: bool,
) {
    let Some((call, until)) = local.machines.fetch_before_move(name, even_if_awake) else { return };
    while local.env.now() + REQUEST_DEADLINE / 10 < until && local.machines.owns(name) {
        let deadline = until.min(local.env.now() + REQUEST_DEADLINE);
        if !matches!(
            call_on(local, &taker.incarnation, call.clone(), deadline).await,
            Ok(Answer::Working)
        ) {
            break;
        }
    }
}
