//! The background task that raises suspicions for the failure detector to check.

use std::sync::Arc;

use crate::local::LocalIncarnation;
use crate::tuning::reconcile::{MEETING_TIMEOUT, POLL_INTERVAL};

/// Suspects the hosts that do not answer gossip, and those that hold a lease and that gossip has
/// never heard of.
pub async fn watch_the_missing(local: Arc<LocalIncarnation>) {
    // This wait does not delay a takeover, since the lease's term counts from the listing.
    let grace = MEETING_TIMEOUT + POLL_INTERVAL;
    loop {
        local.env.sleep_coarsely(local.env.jitter(POLL_INTERVAL)).await;
        let (gossip, listing) = (local.gossip(), local.membership.listing());
        let overdue = listing.iter().filter(|(_, seen)| local.env.now() - seen.since > grace);
        let unmet = gossip.unknown_among(overdue.map(|(&peer, _)| peer));
        for peer in gossip.missing().into_iter().chain(unmet) {
            if local.membership.is_watcher_of(peer) {
                local.detector.suspect(peer);
            }
        }
    }
}
