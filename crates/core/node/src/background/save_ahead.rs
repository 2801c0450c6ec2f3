//! Saves the running guests of a host that may be about to lose its lease.
//!
//! A commit needs only the fence, and may get through where renewals do not, or land though its
//! answer is late. The guests are saved halfway through the ride-out, which leaves time for much
//! memory. They are saved again at the lapse, and that has all that any client was told of.

use std::sync::Arc;

use roost_types::tuning::{RETRY_INTERVAL, TICK};

use crate::local::LocalIncarnation;

pub async fn while_lease_is_at_risk(local: Arc<LocalIncarnation>) {
    let (env, lease) = (&local.env, &local.lease);
    loop {
        // In an outage for all nobody takes anything, and the saves would only add to the backlog.
        if lease.at_risk_since().is_none() || !local.host.roll_caller.may_be_replaced() {
            env.sleep_coarsely(TICK).await;
            continue;
        }
        local.machines.save_ahead();
        let (now, lapse) = (env.now(), lease.live_until());
        let again = now + RETRY_INTERVAL;
        env.sleep_until(if now < lapse { again.min(lapse) } else { again }).await;
    }
}
