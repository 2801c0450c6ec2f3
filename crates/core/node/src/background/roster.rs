//! The leases in the bucket are the fleet's roster: there is no seed list and no first host.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use roost_fence::FenceError;
use roost_fence::lease::LeaseState;
use roost_gossip::Status;
use roost_store::Class;
use roost_types::{Incarnation, IncarnationId, Instant};

use super::audit;
use crate::local::LocalIncarnation;

const READ_EVERY: Duration = Duration::from_secs(15);
/// While the bucket shows leases that gossip knows nothing of.
const READ_SOON: Duration = Duration::from_secs(1);
/// Every host lists every lease, so past this many the listings are spaced out in proportion.
const MANY_LEASES: usize = 100;
/// A few are enough to get into gossip, which knows the rest.
const STRANGERS_READ_AT_ONCE: usize = 12;
/// How long an ended incarnation stays in the roster, and so among the hosts that the API lists.
const MOURN_FOR: Duration = Duration::from_secs(60);
/// How long hosts that start together are given to find each other.
const GATHER_FOR: Duration = Duration::from_secs(1);
const GATHER_POLL: Duration = Duration::from_millis(20);

struct Roster {
    local: Arc<LocalIncarnation>,
    /// Incarnations that held a lease when it was last read.
    strangers: BTreeMap<IncarnationId, Incarnation>,
    ended_since: BTreeMap<IncarnationId, Instant>,
    /// Incarnations whose leases could not be understood. They have not ended, and cannot be introduced.
    unreadable: BTreeSet<IncarnationId>,
}

/// Joins the fleet, and then keeps gossip and the bucket's leases in step.
pub async fn keep(local: Arc<LocalIncarnation>) {
    let mut roster = Roster {
        local: local.clone(),
        strangers: BTreeMap::new(),
        ended_since: BTreeMap::new(),
        unreadable: BTreeSet::new(),
    };
    loop {
        let mut outcome = roster.read().await;
        if outcome.is_ok() && !local.gossip().is_caught_up() {
            outcome = roster.catch_up().await.and(outcome);
        }
        let is_settled =
            outcome.inspect_err(|error| tracing::debug!(%error, "cannot read the roster"));
        let crowding = (local.membership.listing().len() / MANY_LEASES).max(1) as u32;
        let pause = match is_settled {
            Ok(true) => READ_EVERY.max(READ_SOON * crowding),
            _ if local.gossip().is_caught_up() => READ_SOON * crowding,
            _ => READ_SOON,
        };
        local.env.sleep_coarsely(local.env.jitter(pause)).await;
    }
}

impl Roster {
    /// Returns whether every lease has been accounted for.
    async fn read(&mut self) -> Result<bool, FenceError> {
        let local = self.local.clone();
        let gossip = local.gossip();
        // Before the listing: an incarnation that is heard of after it may rightly be missing from it.
        let authors = gossip.authors();
        let leases = local.membership.list_leases(self.class()).await?;
        // A listing is only a hint: each lease that it lacks is read before anyone is told.
        for unlisted in authors.into_iter().filter(|author| !leases.contains_key(author)) {
            match local.fence.read_lease(unlisted, self.class()).await {
                Ok(None) => gossip.retire(unlisted),
                Ok(Some(_)) | Err(FenceError::Unreadable { .. }) => {}
                Err(error) => return Err(error),
            }
        }
        self.strangers.retain(|id, _| leases.contains_key(id) && !gossip.has_ended(*id));
        self.ended_since.retain(|id, _| leases.contains_key(id));
        self.unreadable.retain(|id| leases.contains_key(id));

        let others = leases.keys().copied().filter(|&id| id != local.id());
        let ended: Vec<_> = others.clone().filter(|&id| gossip.has_ended(id)).collect();
        let is_settled = self.meet(&gossip.strangers(others)).await?;
        for id in ended {
            self.remove_if_spent(id).await?;
        }
        Ok(is_settled)
    }

    fn class(&self) -> Class {
        if self.local.gossip().is_caught_up() { Class::Background } else { Class::Waiting }
    }

    /// Introduces runs that gossip does not know.
    async fn meet(&mut self, unknown: &[IncarnationId]) -> Result<bool, FenceError> {
        let local = &self.local;
        let mut unread: Vec<_> =
            unknown.iter().filter(|id| !self.strangers.contains_key(id)).collect();
        let is_settled = unread.iter().all(|id| self.unreadable.contains(id));
        unread.sort_by_cached_key(|id| (self.unreadable.contains(id), local.env.random()));
        unread.truncate(STRANGERS_READ_AT_ONCE);
        let reads = unread.iter().map(|&&id| local.fence.read_lease(id, self.class()));
        for (&id, lease) in unread.iter().zip(join_all(reads).await) {
            if lease.as_ref().is_err_and(FenceError::is_damage) {
                self.unreadable.insert(*id);
                continue;
            }
            match lease?.map(|lease| lease.record) {
                Some(lease) if lease.state != LeaseState::Ended => {
                    drop(self.strangers.insert(*id, lease.incarnation))
                }
                _ => local.gossip().announce_ended(*id),
            }
        }
        let strangers = unknown.iter().filter_map(|id| self.strangers.get(id).cloned());
        local.gossip().introduce(&strangers.collect::<Vec<_>>());
        Ok(is_settled)
    }

    /// Removes the lease of an ended incarnation once nothing in the replica rests on its rows.
    async fn remove_if_spent(&mut self, id: IncarnationId) -> Result<(), FenceError> {
        let (gossip, now) = (self.local.gossip(), self.local.env.now());
        if now - *self.ended_since.entry(id).or_insert(now) > MOURN_FOR
            && gossip.is_first(&id.to_string())
            && gossip.rows_by(id).is_empty()
            && let Some(end) = self.local.fence.lease_end(id, Class::Background).await?
        {
            self.local.fence.remove_lease(end).await?;
            gossip.retire(id);
        }
        Ok(())
    }

    /// Copies the replica from a peer, or else rebuilds it from the bucket.
    async fn catch_up(&self) -> Result<(), FenceError> {
        let (local, gossip) = (&self.local, self.local.gossip());
        let mut peers: Vec<_> = self.strangers.values().cloned().collect();
        peers.retain(|peer| peer.address != local.host.config.address);
        if gossip.catch_up(&peers).await {
            return Ok(());
        }
        let gather_until = local.env.now() + GATHER_FOR;
        let is_met =
            |peer: &Incarnation| gossip.member(peer.id).is_some_and(|m| m.summary.slots > 0);
        while local.env.now() < gather_until && !peers.iter().all(is_met) {
            local.env.sleep(GATHER_POLL).await;
        }
        // The leases that were read may all have been dead hosts'.
        let members = gossip.members().into_iter().filter(|m| m.status == Status::Alive);
        let members: Vec<_> =
            members.map(|m| m.incarnation).filter(|peer| peer.id != local.id()).collect();
        if !gossip.catch_up(&members).await {
            audit::rebuild(local).await?;
            gossip.set_caught_up();
        }
        Ok(())
    }
}

/// Lets a host whose last incarnation was revoked take machines again, once it reaches a majority.
pub async fn serve_probation(local: Arc<LocalIncarnation>) {
    while local.machines.is_on_probation() {
        if local.detector.reaches_majority().await {
            local.machines.end_probation();
            return local.advertise();
        }
        // If the others are not cut off but dead, ending their leases makes this host the majority.
        let members = local.gossip().members();
        members
            .iter()
            .filter(|m| m.status != Status::Alive)
            .for_each(|m| local.detector.suspect(m.incarnation.id));
        local.env.sleep(local.env.jitter(READ_SOON)).await;
    }
}
