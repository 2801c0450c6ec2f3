//! Work that no request is waiting for. Where one host is enough, hashing picks it. Two hosts that
//! pick differently only waste a little effort, because the bucket settles every race.

mod balance;
mod drain;
mod format;
mod leave;
mod resign;
mod restart;
mod save_ahead;
mod shares;
mod shortage;
mod suspicion;

use std::sync::Arc;

pub use leave::Unsaved;
pub(crate) use leave::{StopWaiting, resign, vacate};
pub(crate) use restart::promise_to_restart;

use crate::local::LocalIncarnation;
use crate::tuning::background::AWAKE_REPORT_EVERY;

/// Starts the background tasks of `local`. They end with it.
pub(crate) fn start(local: &Arc<LocalIncarnation>) {
    local.env.spawn(resign::resign_when_due(local.clone()));
    local.env.spawn(save_ahead::while_lease_is_at_risk(local.clone()));
    local.env.spawn(suspicion::watch_the_missing(local.clone()));
    local.env.spawn(drain::drain_when_due(local.clone()));
    local.env.spawn(shortage::shed_when_short(local.clone()));
    local.env.spawn(balance::run(local.clone()));
    local.env.spawn(shares::release_unused(local.clone()));
    local.env.spawn(format::raise(local.clone()));
    local.env.spawn(report_awake(local.clone()));
}

/// Gossips how this host is doing, and for listings which machines are awake or paused. It costs no row.
async fn report_awake(local: Arc<LocalIncarnation>) {
    let (mut awake, mut paused) = (Vec::new(), Vec::new());
    loop {
        local.machines.sample_condition();
        local.env.sleep_coarsely(AWAKE_REPORT_EVERY).await;
        if local.machines.summary().running > 0 || !awake.is_empty() {
            awake = local.machines.awake();
            local.gossip().set_awake(&awake);
        }
        let frozen = local.machines.frozen();
        if frozen != paused {
            paused = frozen;
            local.gossip().set_paused(&paused);
        }
    }
}
