//! Keeps gossip's membership in step with the leases in the bucket. A host finds its fleet by
//! listing them, so there is no seed list and no first host.
//!
//! Once a host knows every holder, it lists them again only in case gossip has missed one. It tells
//! the others what it finds, so the hosts of a large fleet share that work. One of them, the *keeper*, lists
//! in every round. It sees to the leases that gossip has never met, since the hosts that should watch or remove
//! those may not list for minutes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use roost_fence::FenceError;
use roost_fence::lease::{LeaseState, LeaseVersion, PREFIX};
use roost_gossip::Status;
use roost_store::Class;
use roost_types::tuning::SHORT_PAUSE;
use roost_types::{Incarnation, IncarnationId, Instant};

use super::reconciler::Reconciler;
use super::{index_scan, predecessor};
use crate::api::Node;
use crate::local::LocalIncarnation;
use crate::tuning::reconcile::{
    ENDED_LEASE_RETENTION, LEASE_LISTERS, LEASE_LISTING_INTERVAL, LEASE_READS_AT_ONCE,
    LEASES_LISTED_PER_S, MEETING_TIMEOUT,
};

struct Discovery {
    local: Arc<LocalIncarnation>,
    started: Instant,
    /// The incarnations that this host found in the bucket before gossip knew them.
    introduced: BTreeMap<IncarnationId, Incarnation>,
    /// When this host first saw that each lease had ended.
    ended_since: BTreeMap<IncarnationId, Instant>,
    /// The leases that could not be read or parsed. They have not ended, and they give no address.
    unreadable: BTreeSet<IncarnationId>,
}

/// Joins the fleet, and then lists the leases again and again for as long as the incarnation lasts.
pub(super) async fn run(node: Node, local: Arc<LocalIncarnation>, reconciler: Arc<Reconciler>) {
    let mut discovery = Discovery {
        local: local.clone(),
        started: local.env.now(),
        introduced: BTreeMap::new(),
        ended_since: BTreeMap::new(),
        unreadable: BTreeSet::new(),
    };
    loop {
        let mut outcome = discovery.list_leases().await;
        if outcome.is_ok() && !local.gossip().is_caught_up() {
            outcome = discovery.catch_up(&reconciler).await.and(outcome);
        }
        if local.gossip().is_caught_up() {
            predecessor::open_lists(&node);
        }
        let is_settled = outcome
            .inspect_err(|error| tracing::debug!(%error, "cannot list the leases or catch up"));
        let leases = local.membership.listing().len();
        let shortest = Duration::from_secs((leases / LEASES_LISTED_PER_S) as u64);
        let interval = match is_settled {
            Ok(true) => LEASE_LISTING_INTERVAL,
            _ if local.gossip().is_caught_up() => MEETING_TIMEOUT.max(shortest),
            _ => MEETING_TIMEOUT,
        };
        local.env.sleep_coarsely(local.env.jitter(interval)).await;
        if is_settled == Ok(true) {
            discovery.leave_listing_to_others().await;
        }
    }
}

impl Discovery {
    /// Lets so many rounds pass that about [`LEASE_LISTERS`] of the hosts in reach list in each.
    async fn leave_listing_to_others(&mut self) {
        let local = self.local.clone();
        while let hosts = local.membership.live_hosts() as u64
            && hosts > LEASE_LISTERS
            && !self.is_keeper()
            && local.env.random() % hosts >= LEASE_LISTERS
        {
            let mut ended = local.gossip().authors();
            ended.retain(|&id| id != local.id() && local.gossip().has_ended(id));
            if let Err(error) = self.remove_unused(ended).await {
                tracing::debug!(%error, "cannot remove an ended lease");
            }
            local.env.sleep_coarsely(local.env.jitter(LEASE_LISTING_INTERVAL)).await;
        }
    }

    fn is_keeper(&self) -> bool {
        let Self { local, .. } = self;
        local.membership.live_hosts() as u64 > LEASE_LISTERS && local.gossip().is_first(PREFIX)
    }

    /// Lists the leases, and tells gossip which have come and gone. Returns whether gossip already
    /// knew of every one that can be read.
    async fn list_leases(&mut self) -> Result<bool, FenceError> {
        let local = self.local.clone();
        let gossip = local.gossip();
        // This is read first, because an incarnation that starts after the listing is not in it.
        let authors = gossip.authors();
        let leases = local.membership.list_leases(self.class()).await?;
        // A listing is only a hint: each lease that it lacks is read before anyone is told.
        for unlisted in authors.into_iter().filter(|author| !leases.contains_key(author)) {
            if matches!(self.read_lease(unlisted).await?, Some(None)) {
                gossip.retire(unlisted);
            }
        }
        self.introduced.retain(|id, _| leases.contains_key(id) && !gossip.has_ended(*id));
        self.ended_since.retain(|id, _| leases.contains_key(id));
        self.unreadable.retain(|id| leases.contains_key(id));

        let others = leases.keys().copied().filter(|&id| id != local.id());
        let ended = others.clone().filter(|&id| gossip.has_ended(id)).collect();
        let is_settled = self.introduce(&gossip.unknown_among(others.clone())).await?;
        self.identify_ended(others.collect()).await;
        if is_settled && self.is_keeper() {
            let unmet = gossip.missing().into_iter().filter(|id| self.introduced.contains_key(id));
            unmet.for_each(|id| local.detector.suspect(id));
        }
        self.remove_unused(ended).await?;
        Ok(is_settled)
    }

    fn class(&self) -> Class {
        if self.local.gossip().is_caught_up() { Class::Background } else { Class::Waiting }
    }

    /// A lease, which may be gone. None if it cannot be read though the bucket works.
    async fn read_lease(
        &self,
        id: IncarnationId,
    ) -> Result<Option<Option<LeaseVersion>>, FenceError> {
        let (fence, class) = (&self.local.fence, self.class());
        let read = || fence.read_lease(id, class);
        match fence.unless_store_fails_it(format!("the lease {id}"), class, read).await {
            Err(error) if error.is_damage() => Ok(None),
            outcome => outcome,
        }
    }

    /// Reads some of the `unknown` leases and gives gossip their addresses. Returns whether there
    /// were no new ones to read.
    async fn introduce(&mut self, unknown: &[IncarnationId]) -> Result<bool, FenceError> {
        let local = &self.local;
        let mut unread: Vec<_> =
            unknown.iter().filter(|id| !self.introduced.contains_key(id)).collect();
        let is_settled = unread.iter().all(|id| self.unreadable.contains(id));
        unread.sort_by_cached_key(|id| (self.unreadable.contains(id), local.env.random()));
        unread.truncate(LEASE_READS_AT_ONCE);
        let reads = unread.iter().map(|&&id| self.read_lease(id));
        for (&id, lease) in unread.iter().zip(join_all(reads).await) {
            let Some(lease) = lease? else {
                self.unreadable.insert(*id);
                continue;
            };
            let lease = lease.map(|lease| lease.record);
            match lease.inspect(|it| local.host.absences.note_lease(&it.incarnation)) {
                Some(lease) if lease.state != LeaseState::Ended => {
                    drop(self.introduced.insert(*id, lease.incarnation))
                }
                _ => local.gossip().announce_ended(*id),
            }
        }
        let found = unknown.iter().filter_map(|id| self.introduced.get(id).cloned());
        local.gossip().introduce(&found.collect::<Vec<_>>());
        Ok(is_settled)
    }

    /// Reads some of the `leases` of which gossip has said only that they have ended.
    async fn identify_ended(&self, mut leases: Vec<IncarnationId>) {
        let (gossip, absences) = (self.local.gossip(), &self.local.host.absences);
        leases.retain(|&id| gossip.has_ended(id) && !absences.knows_holder_of(id));
        leases.truncate(LEASE_READS_AT_ONCE);
        for read in join_all(leases.iter().map(|&id| self.read_lease(id))).await {
            if let Ok(Some(Some(lease))) = read {
                absences.note_lease(&lease.record.incarnation);
            }
        }
    }

    async fn remove_unused(&mut self, ended: Vec<IncarnationId>) -> Result<(), FenceError> {
        for id in ended {
            self.remove_if_unused(id).await?;
        }
        Ok(())
    }

    /// Removes the lease of an ended incarnation once nothing in the replica rests on its rows.
    async fn remove_if_unused(&mut self, id: IncarnationId) -> Result<(), FenceError> {
        let (gossip, now) = (self.local.gossip(), self.local.env.now());
        let age = now - *self.ended_since.entry(id).or_insert(now);
        if age > ENDED_LEASE_RETENTION
            && (gossip.is_first(&id.to_string())
                || age > 2 * ENDED_LEASE_RETENTION && self.is_keeper())
            && gossip.rows_by(id).is_empty()
            && let Some(end) = self.local.fence.lease_end(id, Class::Background).await?
        {
            self.local.fence.remove_lease(end).await?;
            gossip.retire(id);
        }
        Ok(())
    }

    /// Copies the replica from a peer, or else rebuilds it from the bucket.
    async fn catch_up(&self, reconciler: &Reconciler) -> Result<(), FenceError> {
        let (local, gossip) = (&self.local, self.local.gossip());
        let mut peers: Vec<_> = self.introduced.values().cloned().collect();
        peers.retain(|peer| peer.address != local.host.config.address);
        if gossip.catch_up(&peers).await {
            return Ok(());
        }
        let meet_by = local.env.now() + MEETING_TIMEOUT;
        let is_met =
            |peer: &Incarnation| gossip.member(peer.id).is_some_and(|m| m.summary.slots > 0);
        while local.env.now() < meet_by && !peers.iter().all(is_met) {
            local.env.sleep(SHORT_PAUSE).await;
        }
        // The leases that were read may all have been those of dead hosts, so the members that
        // gossip has met since are asked too.
        let members = gossip.members().into_iter().filter(|m| m.status == Status::Alive);
        let members: Vec<_> =
            members.map(|m| m.incarnation).filter(|peer| peer.id != local.id()).collect();
        if !gossip.catch_up(&members).await {
            index_scan::rebuild(local, reconciler, self.started).await?;
            // This replica is no copy, and a whole fleet must not list the whole index on every host.
            local.host.lists_are_open.cancel();
            gossip.set_caught_up();
        }
        Ok(())
    }
}
