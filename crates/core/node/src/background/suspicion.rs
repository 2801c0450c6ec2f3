//! The background tasks that raise suspicions for the failure detector to check.

use std::sync::Arc;

use roost_gossip::Status;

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

/// Lets a host whose last incarnation was revoked take machines again, once it reaches a majority.
pub async fn serve_probation(local: Arc<LocalIncarnation>) {
    while local.machines.is_on_probation() {
        if local.detector.reaches_majority().await {
            local.machines.end_probation();
            return local.machines.advertise();
        }
        // If the others are not cut off but dead, ending their leases makes this host the majority.
        let members = local.gossip().members();
        members
            .iter()
            .filter(|m| m.status != Status::Alive)
            .for_each(|m| local.detector.suspect(m.incarnation.id));
        local.env.sleep(local.env.jitter(MEETING_TIMEOUT)).await;
    }
}
