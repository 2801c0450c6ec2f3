//! Who is in the fleet. Gossip answers quickly but may lag; the leases in the bucket are the truth.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;

use parking_lot::Mutex;
use roost_fence::lease::{Candidate, LeaseListing, LeaseState};
use roost_fence::{Fence, FenceError};
use roost_gossip::{Gossip, Member, Status};
use roost_store::Class;
use roost_types::{Incarnation, IncarnationId};

use super::witnesses::ranking_of;
use crate::tuning::liveness::{ASSUMED_FLEET, CANDIDATES, OBSERVERS};

pub(crate) struct Membership {
    pub(super) me: IncarnationId,
    gossip: Gossip,
    fence: Fence,
    listing: Mutex<Arc<LeaseListing>>,
}

impl Membership {
    pub fn new(me: IncarnationId, gossip: Gossip, fence: Fence) -> Self {
        Self { me, gossip, fence, listing: Mutex::default() }
    }

    /// The last listing of the leases.
    pub fn listing(&self) -> Arc<LeaseListing> {
        self.listing.lock().clone()
    }

    /// Lists the leases again.
    pub async fn list_leases(&self, class: Class) -> Result<Arc<LeaseListing>, FenceError> {
        let listing = Arc::new(self.fence.list_leases(&self.listing(), class).await?);
        *self.listing.lock() = listing.clone();
        Ok(listing)
    }

    /// How many incarnations there may be, living or lately dead. When a whole fleet starts, gossip
    /// knows only a few of them, and by its count each host would take too much of the bucket.
    pub fn fleet_size(&self) -> usize {
        match self.listing.lock().len() {
            0 if !self.gossip.is_caught_up() => ASSUMED_FLEET,
            leases => leases.max(self.gossip.member_count()),
        }
    }

    /// How many hosts gossip finds alive, which is at least this one.
    pub fn live_hosts(&self) -> usize {
        self.gossip.stats().live_members.max(1)
    }

    /// Whether `peer` had a lease when they were last listed, and gossip has not heard of it.
    pub fn is_unmet(&self, peer: IncarnationId) -> bool {
        self.gossip.member(peer).is_none() && self.listing.lock().contains_key(&peer)
    }

    /// Whether some other host may hold a lease, though gossip does not find it alive. Ask this
    /// only while gossip finds none alive. Until a listing has shown this host's own lease, any may.
    pub(super) fn misses_a_peer(&self) -> bool {
        let may_live = |&peer: &IncarnationId| peer != self.me && !self.gossip.has_ended(peer);
        let listing = self.listing();
        !listing.contains_key(&self.me)
            || self.gossip.missing().iter().chain(listing.keys()).any(may_live)
    }

    /// The addresses of the other hosts, without those that are `known`. Gossip may have given up a
    /// peer that can still be reached, so only the end of its lease rules one out.
    pub(super) fn addresses_besides(&self, known: &[SocketAddr]) -> Vec<SocketAddr> {
        let may_live = |Member { incarnation, status, .. }: &Member| {
            incarnation.id != self.me
                && (*status == Status::Alive || !self.gossip.has_ended(incarnation.id))
        };
        let members = self.gossip.members().into_iter().filter(may_live);
        members.map(|it| it.incarnation.address).filter(|it| !known.contains(it)).collect()
    }

    /// Whether gossip finds another incarnation alive at the address of `peer`.
    pub(super) fn has_successor(&self, peer: &Incarnation) -> bool {
        self.successor(peer).is_some()
    }

    /// That incarnation. Its host may have been restarted, or may only have taken a new lease.
    pub fn successor(&self, peer: &Incarnation) -> Option<Incarnation> {
        let members = self.gossip.members();
        let successor = members.iter().find(|Member { incarnation, status, .. }| {
            incarnation.address == peer.address
                && incarnation.id != peer.id
                && *status == Status::Alive
                && !self.gossip.has_ended(incarnation.id)
        });
        successor.map(|member| member.incarnation.clone())
    }

    /// The peers that should witness this host's lease, best first.
    pub(super) fn candidates_to_witness(&self) -> Vec<Candidate> {
        let own_zone = self.gossip.member(self.me).and_then(|own| own.zone);
        let ranking = ranking_of(&self.gossip, self.me).into_iter().take(CANDIDATES);
        let candidate = |member: Member| Candidate {
            id: member.incarnation.id,
            address: member.incarnation.address,
            is_in_another_zone: own_zone.is_some()
                && member.zone.is_some()
                && member.zone != own_zone,
        };
        ranking.map(candidate).collect()
    }

    /// The hosts that are to watch the lease of `peer` when it is missed. They are its witnesses if
    /// this host can reach those. So each side of a partition has observers of its own.
    pub(super) fn observers_of(&self, peer: IncarnationId) -> Vec<Incarnation> {
        let reachable =
            ranking_of(&self.gossip, peer).into_iter().filter(|it| it.status == Status::Alive);
        reachable.take(OBSERVERS).map(|member| member.incarnation).collect()
    }

    /// Whether the bucket shows that the lease of `peer` has ended. If so, the fleet is told.
    pub async fn confirm_ended(&self, peer: IncarnationId) -> Result<bool, FenceError> {
        let end = self.fence.lease_end(peer, Class::Waiting).await?;
        Ok(end.inspect(|end| self.gossip.announce_ended(end.incarnation())).is_some())
    }

    /// Every incarnation that may hold a lease: those in a fresh listing, and any known to gossip.
    pub async fn lease_holders(&self) -> Result<BTreeSet<IncarnationId>, FenceError> {
        let listed = self.fence.leases(Class::Waiting).await?;
        let heard = self.gossip.members().into_iter().map(|member| member.incarnation.id);
        Ok(listed.into_iter().chain(heard).collect())
    }

    /// Who holds the lease of `peer`, unless it is known to be revoked or ended.
    pub async fn holder_of(&self, peer: IncarnationId) -> Result<Option<Incarnation>, FenceError> {
        if self.gossip.has_ended(peer) {
            return Ok(None);
        }
        if let Some(member) = self.gossip.member(peer) {
            return Ok(Some(member.incarnation));
        }
        let lease = match self.fence.read_lease(peer, Class::Waiting).await {
            // A damaged lease names nobody to call. That does not end it.
            Err(error) if error.is_damage() => None,
            lease => lease?.map(|lease| lease.record),
        };
        Ok(lease.filter(|lease| lease.state == LeaseState::Held).map(|lease| lease.incarnation))
    }
}
