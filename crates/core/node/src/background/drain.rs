//! Giving all of a host's machines away, while it goes on running.

use std::sync::Arc;

use futures::{StreamExt, stream};
use roost_types::Name;
use roost_types::tuning::TICK;

use crate::local::LocalIncarnation;
use crate::machine::Purpose;
use crate::rate_limit::give_way;
use crate::tuning::background::OFFERS_AT_ONCE;

/// Drains this host whenever it should, sleeping machines first. An exit takes over from that.
pub async fn drain_when_due(local: Arc<LocalIncarnation>) {
    while !local.machines.is_leaving() {
        if local.machines.should_drain() {
            let mut owned = local.machines.owned();
            owned.retain(|(name, ..)| local.ranking().takers(name).next().is_some());
            owned.sort_by_key(|(_, _, is_awake)| *is_awake);
            let offer = |(name, ..): (Name, _, _)| offer(&local, name);
            stream::iter(owned).for_each_concurrent(OFFERS_AT_ONCE, offer).await;
        }
        local.env.sleep_coarsely(TICK).await;
    }
}

async fn offer(local: &LocalIncarnation, name: Name) {
    give_way(&local.env).await;
    if local.machines.should_drain() {
        local.machines.hand_over(&name, Purpose::Drain).await;
    }
}
