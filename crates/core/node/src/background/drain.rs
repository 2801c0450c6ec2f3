//! Giving all of a host's machines away, while it goes on running.

use std::sync::Arc;

use futures::{StreamExt, stream};
use roost_types::Name;
use roost_types::tuning::TICK;

use super::hand_over::hand_over;
use crate::local::LocalIncarnation;
use crate::rate_limit::give_way;
use crate::standing::Standing;
use crate::tuning::background::OFFERS_AT_ONCE;

/// Whether this host has been told to drain, or needs a peer for every call to the bucket.
fn should_drain(local: &LocalIncarnation) -> bool {
    local.machines.is_draining()
        || local.host.roll_caller.standing() == Standing::Relayed
            && local.host.parts.bucket.relayed_for().is_some()
}

/// Drains this host whenever it should, sleeping machines first. An exit takes over from that.
pub async fn drain_when_due(local: Arc<LocalIncarnation>) {
    while !local.machines.is_leaving() {
        if should_drain(&local) {
            let mut owned = local.machines.owned();
            owned.retain(|(name, ..)| local.ranking().takers(name).next().is_some());
            owned.sort_by_key(|(_, _, is_awake)| *is_awake);
            let offer = |(name, ..): (Name, _, _)| offer(&local, name);
            stream::iter(owned).for_each_concurrent(OFFERS_AT_ONCE, offer).await;
        }
        local.env.sleep_coarsely(TICK).await;
    }
}

/// Offers a machine to each host that could take it, until one has.
async fn offer(local: &Arc<LocalIncarnation>, name: Name) {
    give_way(&local.env).await;
    for taker in local.ranking().takers_of_a_move(&name) {
        if !should_drain(local) || local.machines.is_leaving() || !local.machines.owns(&name) {
            break;
        }
        let began = local.env.now();
        hand_over(local, &name, &taker, || should_drain(local)).await;
        // That was no fault of the taker's, and other machines should have their turn.
        if local.machines.was_put_off(&name, began) {
            break;
        }
    }
}
