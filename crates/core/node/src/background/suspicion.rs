//! The background task that has leases observed although no request is waiting for their holders.

use std::sync::Arc;

use crate::local::LocalIncarnation;
use crate::tuning::reconcile::{MEETING_TIMEOUT, POLL_INTERVAL};

/// Observes this host's share of the hosts that do not answer gossip, and of those that hold a lease
/// and that gossip has never heard of.
pub async fn watch_the_missing(local: Arc<LocalIncarnation>) {
    // This wait does not delay a takeover, since the lease's ride-out counts from the listing.
    let grace = MEETING_TIMEOUT + POLL_INTERVAL;
    loop {
        local.env.sleep_coarsely(local.env.jitter(POLL_INTERVAL)).await;
        let (gossip, listing) = (local.gossip(), local.membership.listing());
        let overdue = listing.iter().filter(|(_, seen)| local.env.now() - seen.since > grace);
        let unmet = gossip.unknown_among(overdue.map(|(&peer, _)| peer));
        for peer in gossip.missing().into_iter().chain(unmet) {
            local.detector.observe_if_appointed(peer);
        }
    }
}
