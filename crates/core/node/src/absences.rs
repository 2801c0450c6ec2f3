//! What has become of the hosts whose leases have ended.
//!
//! An ended lease shows only that its holder answers no more under it. That host may merely have been
//! stopped or cut off. It then still has its guests and its events, and will take a new lease. Whatever
//! would cost it those, or shut it out, asks here first.
//!
//! ```text
//!       its lease ends                 its lease says that it saved everything
//! Live ───────────────► MayReturn ───────────────────────────────────────────► Resigned
//!                           │                                                      │
//!                           └──────────────────────► Gone ◄────────────────────────┘
//!                       its lease says that it has exited, or its time is over
//! ```
//!
//! A refused connection only shows when to read the lease, since a firewall can refuse as a closed port does.
//! A crash counts whoever has read that lease, since a successor may have the port and refuse nothing.
//!
//! No ownership rests on this. A wrong `Gone` costs what a crash does, and a wrong `MayReturn` costs time.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use roost_fence::Fence;
use roost_fence::tuning::KNOCK_TIMEOUT;
use roost_gossip::Gossip;
use roost_store::{Bucket, Class};
use roost_types::{Code, Env, Error, Incarnation, IncarnationId, Instant, Name, Network};

use crate::calls::KnownAbsence;
use crate::host::Parts;
use crate::tuning::events::KEPT_FOR;
use crate::tuning::reconcile::{
    ENDED_LEASE_RETENTION, LEASE_READ_TIMEOUT, REJOIN_WITHIN, RESCUE_DELAY,
};

/// Where an incarnation's host stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Presence {
    /// Its lease is not known to have ended.
    Live,
    /// It may still have its guests, and claim their machines again.
    MayReturn,
    /// It has saved its machines and claims none again, but it may take a new lease.
    Resigned,
    /// Its process has exited, or it has had its time to return.
    Gone,
}

pub(crate) struct Absences {
    env: Env,
    address: SocketAddr,
    network: Arc<dyn Network>,
    gossip: Gossip,
    fence: Fence,
    bucket: Bucket,
    /// These outlast gossip's members, since a host keeps its events for longer.
    known: Mutex<BTreeMap<IncarnationId, Absence>>,
    /// The holders of leases that were found in the bucket, until those end. Gossip may never meet them.
    listed: Mutex<BTreeMap<IncarnationId, Incarnation>>,
}

struct Absence {
    holder: Incarnation,
    since: Instant,
    /// When its lease was first heard to have ended, which may have been by a peer.
    unix_ms: u64,
    has_exited: bool,
    /// Whether an incarnation with a lease has been seen at its address since.
    has_successor: bool,
    knock_at: Instant,
}

impl Absences {
    /// What the host at `address` knows, which is nothing yet.
    pub fn new(address: SocketAddr, parts: &Parts, gossip: Gossip, fence: Fence) -> Self {
        let (env, network, known) = (parts.env.clone(), parts.network.clone(), Mutex::default());
        let (bucket, listed) = (parts.bucket.clone(), Mutex::default());
        Self { env, address, network, gossip, fence, bucket, known, listed }
    }

    /// Takes in the holder of a lease that is in the bucket, which may have ended.
    pub fn note_lease(&self, holder: &Incarnation) {
        // What replaces a damaged lease names no host.
        if !holder.address.ip().is_unspecified() {
            self.listed.lock().insert(holder.id, holder.clone());
        }
    }

    /// Whether it is known who held `id`, whose lease has ended.
    pub fn knows_holder_of(&self, id: IncarnationId) -> bool {
        let is_listed = self.listed.lock().contains_key(&id);
        is_listed || self.gossip.member(id).is_some() || self.known.lock().contains_key(&id)
    }

    /// Until when the host of `id` may return, once its lease has ended. A host that has just started
    /// cannot tell how long ago that was, and so counts from its start.
    pub fn awaited_until(&self, id: IncarnationId) -> Option<Instant> {
        Some(self.gossip.ended_at(id)? + RESCUE_DELAY)
    }

    /// Where the host of `id` stands, as far as this one knows without asking.
    pub fn presence(&self, id: IncarnationId) -> Presence {
        let Some(until) = self.awaited_until(id) else { return Presence::Live };
        if until <= self.env.now() || self.known.lock().get(&id).is_some_and(|it| it.has_exited) {
            return Presence::Gone;
        }
        match self.fence.seen_end(id) {
            Some(end) if end.is_handed_over() => Presence::Resigned,
            Some(end) if end.is_last() && self.is_restarting(id) => Presence::Resigned,
            Some(end) if end.is_last() => Presence::Gone,
            _ => Presence::MayReturn,
        }
    }

    /// Whether a claim by this host could cost `owner` a guest. This knocks, unless that is ruled out.
    pub async fn may_return(&self, owner: &Incarnation) -> bool {
        if owner.address == self.address || self.presence(owner.id) != Presence::MayReturn {
            return false;
        }
        self.note(owner.clone());
        self.knock(owner).await;
        self.presence(owner.id) == Presence::MayReturn
    }

    /// Whether the host of `holder` may be about to take its next lease, if need be after a restart.
    pub fn may_rejoin(&self, holder: &Incarnation) -> bool {
        let has_successor = self.leased_addresses(Some(holder.id)).contains(&holder.address);
        let ended_at = self.gossip.ended_at(holder.id);
        let may_restart = ended_at.is_some_and(|at| self.env.now() < at + REJOIN_WITHIN);
        !has_successor && (may_restart || self.presence(holder.id) != Presence::Gone)
    }

    /// The hosts that have no lease, and may be running all the same with events that only they have.
    pub fn unaccounted_for(&self) -> Vec<Incarnation> {
        self.review();
        let known = self.known.lock();
        let missing = known.values().filter(|it| self.is_unaccounted_for(it));
        let by_address = missing.map(|it| (it.holder.address, it.holder.clone()));
        BTreeMap::from_iter(by_address).into_values().collect()
    }

    /// The addresses of those among them whose leases have ended within the last `period`.
    pub fn unaccounted_within(&self, period: Duration) -> BTreeSet<SocketAddr> {
        self.review();
        let known = self.known.lock();
        let missing = known.values().filter(|it| self.is_unaccounted_for(it));
        missing.filter(|it| self.age(it.unix_ms) < period).map(|it| it.holder.address).collect()
    }

    /// As [`Self::unaccounted_for`], without those that have exited a moment ago.
    pub async fn look_for_all(&self) -> Vec<Incarnation> {
        let mut recent = self.unaccounted_for();
        recent
            .retain(|it| matches!(self.presence(it.id), Presence::MayReturn | Presence::Resigned));
        join_all(recent.iter().map(|holder| self.knock(holder))).await;
        self.unaccounted_for()
    }

    /// All that this host knows of, whatever has become of their hosts.
    pub fn all(&self) -> Vec<KnownAbsence> {
        self.review();
        Vec::from_iter(self.known.lock().values().map(|it| KnownAbsence {
            holder: it.holder.clone(),
            unix_ms: it.unix_ms,
            is_accounted_for: !self.is_unaccounted_for(it),
        }))
    }

    /// Takes in those of a peer's whose hosts have had their time to return. Gossip tells of the others.
    pub fn learn(&self, absences: Vec<KnownAbsence>) {
        self.review();
        let (mut known, since) = (self.known.lock(), self.env.now());
        for KnownAbsence { holder, unix_ms, is_accounted_for: has_exited } in absences {
            known.entry(holder.id).and_modify(|it| it.unix_ms = it.unix_ms.min(unix_ms));
            if self.age(unix_ms) > RESCUE_DELAY {
                let (id, has_successor) = (holder.id, false);
                let absence =
                    Absence { holder, since, unix_ms, has_exited, has_successor, knock_at: since };
                known.entry(id).or_insert(absence).has_exited |= has_exited;
            }
        }
    }

    fn age(&self, unix_ms: u64) -> Duration {
        Duration::from_millis(self.bucket.unix_time_ms().saturating_sub(unix_ms))
    }

    /// A host that has resigned reaches the bucket, so its next lease is soon found if it takes one.
    fn is_unaccounted_for(&self, absence: &Absence) -> bool {
        let has_left = self.env.now() - absence.since > ENDED_LEASE_RETENTION
            && self.has_handed_over(absence.holder.id);
        !(absence.has_exited || absence.has_successor || has_left)
    }

    fn is_restarting(&self, id: IncarnationId) -> bool {
        self.gossip.member(id).is_some_and(|it| it.summary.is_restarting())
    }

    fn has_handed_over(&self, id: IncarnationId) -> bool {
        self.fence.seen_end(id).is_some_and(|end| end.is_handed_over())
    }

    /// The addresses of this host, and of the members other than `except` whose leases have not ended.
    fn leased_addresses(&self, except: Option<IncarnationId>) -> BTreeSet<SocketAddr> {
        let members = self.gossip.members().into_iter().map(|member| member.incarnation);
        let leased = members.filter(|it| Some(it.id) != except && !self.gossip.has_ended(it.id));
        leased.map(|it| it.address).chain([self.address]).collect()
    }

    fn note(&self, holder: Incarnation) {
        let since = self.gossip.ended_at(holder.id).filter(|&at| self.env.now() - at < KEPT_FOR);
        if let Some(since) = since {
            let (id, has_exited, has_successor) = (holder.id, false, false);
            let unix_ms = self
                .bucket
                .unix_time_ms()
                .saturating_sub((self.env.now() - since).as_millis() as u64);
            let absence =
                Absence { holder, since, unix_ms, has_exited, has_successor, knock_at: since };
            self.known.lock().entry(id).or_insert(absence);
        }
    }

    /// Takes in what gossip has learnt.
    fn review(&self) {
        let mut ended = self.gossip.ended_members();
        ended.extend(
            self.listed.lock().extract_if(.., |&id, _| self.gossip.has_ended(id)).map(|it| it.1),
        );
        ended.into_iter().for_each(|holder| self.note(holder));
        let mut known = self.known.lock();
        known.retain(|_, it| self.age(it.unix_ms) < KEPT_FOR);
        if known.values().any(|it| self.is_unaccounted_for(it)) {
            let leased = self.leased_addresses(None);
            known
                .values_mut()
                .for_each(|it| it.has_successor |= leased.contains(&it.holder.address));
        }
    }

    /// Finds out which hosts have exited. The rescue does this before each of its rounds.
    pub async fn update(&self) {
        self.review();
        join_all(self.take_due().into_iter().map(|holder| self.look_for(holder))).await;
    }

    /// The hosts to look for now. The longer one has been away, the less often that is done.
    fn take_due(&self) -> Vec<Incarnation> {
        let (mut known, now) = (self.known.lock(), self.env.now());
        let due = known.values_mut().filter(|it| it.knock_at <= now && self.is_unaccounted_for(it));
        Vec::from_iter(due.map(|absence| {
            absence.knock_at = now + (now - absence.since) / 2;
            absence.holder.clone()
        }))
    }

    async fn look_for(&self, holder: Incarnation) {
        self.knock(&holder).await;
        // A computer that was switched off after a planned exit refuses nothing. Only its lease tells.
        let is_silent = self.known.lock().get(&holder.id).is_some_and(|it| !it.has_exited);
        if is_silent && self.presence(holder.id) == Presence::Gone {
            let read = self.fence.lease_end(holder.id, Class::Background);
            let _ = self.env.timeout(LEASE_READ_TIMEOUT, read).await;
        }
    }

    async fn knock(&self, holder: &Incarnation) {
        let knock = self.network.is_refused(holder.address);
        let is_refused = self.env.timeout(KNOCK_TIMEOUT, knock).await == Ok(true);
        // A host that restarts in place closes its port for a moment.
        if is_refused && !self.is_restarting(holder.id) && self.lease_tells_of_exit(holder.id).await
        {
            self.known.lock().entry(holder.id).and_modify(|it| it.has_exited = true);
        }
    }

    async fn lease_tells_of_exit(&self, id: IncarnationId) -> bool {
        let read = self.fence.lease_end(id, Class::Background);
        matches!(self.env.timeout(LEASE_READ_TIMEOUT, read).await, Ok(Ok(Some(end))) if end.is_last())
    }
}

/// The refusal of a call that would take the machine `name` from a host that may return.
pub(crate) fn host_is_away(name: &Name) -> Error {
    let why = format!("the host of machine {name} is away, and may yet return with its guest");
    Code::Unavailable.because(why)
}
