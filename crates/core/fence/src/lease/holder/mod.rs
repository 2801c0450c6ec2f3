//! The holder's role: until when it may answer, when it must write, and whom it names. No I/O.
//!
//! The names in brackets are those of the rules in `testing/model/src/witnesses`.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use roost_types::{IncarnationId, Instant};
use serde::{Deserialize, Serialize};

use super::TERM;
use crate::tuning::{
    GRANT_OVERDUE, MAX_UNANSWERED_HEARTBEATS, MAX_UNWITNESSED_RIDE_OUT, MAX_WRITES_IN_DOUBT,
    WITNESSES, held_for, renewal_interval,
};

/// Asks a witness for a [`Grant`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heartbeat {
    /// The holder of the lease.
    pub holder: IncarnationId,
    /// Only this incarnation may grant, and not a later one at its address.
    pub witness: IncarnationId,
    /// The last version that the bucket has acknowledged (`OnlyAcknowledgedVersions`).
    pub number: u64,
    /// The ride-out for which the holder relies on that version.
    pub ride_out: Duration,
    /// The holder's clock just before it sent this.
    pub sent: Instant,
}

/// What a holder sends to one peer in a round.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Beat {
    /// It asks for a grant.
    Heartbeat(Heartbeat),
    /// It asks only for a sign that the peer can be heard.
    Ping,
}

/// A witness's promise not to end a lease for a term, unless its ride-out is over first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    /// To whom it is made.
    pub holder: IncarnationId,
    /// Who makes it.
    pub witness: IncarnationId,
    /// When the heartbeat that it answers was sent (`CountGrantFromSend`).
    pub sent: Instant,
}

/// What the holder is about to write.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct Write {
    pub number: u64,
    pub witnesses: Vec<IncarnationId>,
    pub ride_out: Duration,
    pub sent: Instant,
}

/// A peer that should be a witness.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Candidate {
    /// Which incarnation it is.
    pub id: IncarnationId,
    /// Its peer port.
    pub address: SocketAddr,
    /// Whether it and the holder both have a zone, and not the same one.
    pub is_in_another_zone: bool,
}

/// A peer to which heartbeats go, because it is a witness or might become one.
struct Peer {
    address: SocketAddr,
    is_in_another_zone: bool,
    /// When the last heartbeat that it granted was sent.
    granted: Option<Instant>,
    unanswered: u32,
    /// For how many rounds neither a grant nor a pong has come.
    unheard: u32,
}

pub(super) struct Holder {
    me: IncarnationId,
    /// What a version records if it names any witness.
    full_ride_out: Duration,
    /// What it records instead if one of those is in another zone.
    zoned_ride_out: Duration,
    /// The last write that is known to have landed.
    written: Write,
    /// The latest of the writes that have been sent since. One of them may land, or may have.
    in_doubt: VecDeque<Write>,
    /// The number of the last write that was sent.
    last_number: u64,
    /// The witnesses of `written` and of every write since (`WitnessesInDoubt`).
    needed: BTreeSet<IncarnationId>,
    /// The shortest ride-out that any of those writes records (`ShortestRideOut`).
    ride_out: Duration,
    /// The peers that should be witnesses, best first.
    candidates: Vec<Candidate>,
    /// Whether any other host may be alive, in reach or not. That is assumed until the host has
    /// looked, which takes a starved one longer than a term.
    has_peers: bool,
    peers: BTreeMap<IncarnationId, Peer>,
    has_stopped: bool,
}

impl Holder {
    /// The holder of a lease whose first version, which names no witness, was `sent` then.
    pub fn new(me: IncarnationId, sent: Instant, full_ride_out: Duration) -> Self {
        Self {
            me,
            full_ride_out,
            zoned_ride_out: full_ride_out,
            written: Write { number: 0, witnesses: Vec::new(), ride_out: TERM, sent },
            in_doubt: VecDeque::new(),
            last_number: 0,
            needed: BTreeSet::new(),
            ride_out: TERM,
            candidates: Vec::new(),
            has_peers: true,
            peers: BTreeMap::new(),
            has_stopped: false,
        }
    }

    /// The same holder, which records `zoned_ride_out` while it has a witness in another zone.
    pub fn across_zones(self, zoned_ride_out: Duration) -> Self {
        Self { zoned_ride_out, ..self }
    }

    /// The holder may answer before this time, and not from then on.
    pub fn live_until(&self) -> Instant {
        if self.has_stopped {
            return Instant::default();
        }
        // Only a witness may end a version before its ride-out is over.
        let lasts = if self.needed.is_empty() { self.ride_out } else { TERM };
        let on_write = self.written.sent + held_for(lasts);
        let on_grants = self.oldest_grant().map_or(on_write, |granted| granted + held_for(TERM));
        on_write.max(on_grants.min(self.written.sent + held_for(self.ride_out)))
    }

    /// None unless there are needed witnesses, and all have granted (`AllWitnesses`).
    fn oldest_grant(&self) -> Option<Instant> {
        self.needed.iter().map(|witness| self.peers[witness].granted).min()?
    }

    /// When the next write is due, unless grants come first (`WriteBeforeGrantExpires`).
    pub fn write_due(&self) -> Instant {
        let earliest = self.written.sent + GRANT_OVERDUE;
        // Renewals are also how a host finds that its way to the bucket is lost, narrow or slow, so
        // witnesses in other zones make them no rarer.
        let regular = self.written.sent + renewal_interval(self.ride_out.min(self.full_ride_out));
        match self.oldest_grant() {
            Some(granted) if self.choose_witnesses() == self.written.witnesses => {
                (granted + GRANT_OVERDUE).clamp(earliest, regular)
            }
            _ => earliest,
        }
    }

    /// Decides on a write. From now on the bucket may hold it, so this can shorten
    /// [`Holder::live_until`].
    pub fn begin_write(&mut self, now: Instant) -> Write {
        // In an outage, each further witness would be one more whose silence stops the answers.
        let in_doubt = self.in_doubt.back().map(|write| write.witnesses.clone());
        let witnesses = in_doubt.unwrap_or_else(|| self.choose_witnesses());
        let spans_zones = witnesses.iter().any(|witness| self.peers[witness].is_in_another_zone);
        let ride_out = match (witnesses.is_empty(), self.has_peers) {
            (false, _) if spans_zones => self.zoned_ride_out,
            (false, _) => self.full_ride_out,
            // The peers that it cannot reach are watching, and one slow write must not be too many.
            (true, true) => self.full_ride_out.min(MAX_UNWITNESSED_RIDE_OUT),
            // Only its own successor would wait for this lease.
            (true, false) => TERM,
        };
        self.needed.extend(&witnesses);
        self.ride_out = self.ride_out.min(ride_out);
        self.last_number += 1;
        let write = Write { number: self.last_number, witnesses, ride_out, sent: now };
        if self.in_doubt.len() == MAX_WRITES_IN_DOUBT {
            self.in_doubt.pop_front();
        }
        self.in_doubt.push_back(write.clone());
        write
    }

    /// The write with this number has landed, however late that is learnt, and none has yet been
    /// sent on its ETag. So no other can land, and time counts from when that very one was sent
    /// (`CountLateWriteFromItsOwnSend`). Nothing else settles a doubt, not even reading the old
    /// version back (`OnlyAWriteClearsDoubt`).
    pub fn on_landed(&mut self, number: u64) {
        let Some(write) = self.in_doubt.iter().find(|write| write.number == number) else { return };
        self.written = write.clone();
        self.in_doubt.clear();
        self.needed = self.written.witnesses.iter().copied().collect();
        self.ride_out = self.written.ride_out;
    }

    /// For how long anyone who is no witness must wait before ending the lease.
    pub fn ride_out(&self) -> Duration {
        self.ride_out
    }

    /// The holder will never answer again, whatever grants it has (`StopBeforeResigning`).
    pub fn stop(&mut self) {
        self.has_stopped = true;
    }

    /// The first candidates that grant. If those are too few, the present witnesses make up the
    /// number, since gossip may give up a peer that still grants.
    fn choose_witnesses(&self) -> Vec<IncarnationId> {
        let candidates = self.candidates.iter().map(|candidate| &candidate.id);
        let mut chosen = Vec::with_capacity(WITNESSES);
        for &id in candidates.chain(&self.written.witnesses) {
            if chosen.len() < WITNESSES && self.is_granting(id) && !chosen.contains(&id) {
                chosen.push(id);
            }
        }
        chosen
    }

    /// This counts heartbeats and not time, so that a holder that was paused blames nobody.
    fn is_granting(&self, id: IncarnationId) -> bool {
        let peer = self.peers.get(&id);
        peer.is_some_and(|it| it.granted.is_some() && it.unanswered <= MAX_UNANSWERED_HEARTBEATS)
    }

    pub fn set_candidates(&mut self, candidates: Vec<Candidate>) {
        self.candidates = candidates;
    }

    pub fn set_has_peers(&mut self, has_peers: bool) {
        self.has_peers = has_peers;
    }

    /// One round of heartbeats: to the needed witnesses, and down the candidates until enough of
    /// those grant.
    pub fn heartbeats(&mut self, now: Instant) -> Vec<(SocketAddr, Heartbeat)> {
        if self.has_stopped {
            return Vec::new();
        }
        let (mut addressed, mut granting) = (self.needed.clone(), 0);
        for &Candidate { id, address, is_in_another_zone } in &self.candidates {
            if granting == WITNESSES {
                break;
            }
            granting += usize::from(self.is_granting(id));
            addressed.insert(id);
            let new =
                Peer { address, is_in_another_zone, granted: None, unanswered: 0, unheard: 0 };
            // Gossip may tell of a peer before it tells of its zone.
            self.peers.entry(id).or_insert(new).is_in_another_zone = is_in_another_zone;
        }
        self.peers.retain(|id, _| addressed.contains(id));
        let (holder, number, ride_out) = (self.me, self.written.number, self.ride_out);
        let send = |(&witness, peer): (_, &mut Peer)| {
            peer.unanswered = peer.unanswered.saturating_add(1);
            peer.unheard = peer.unheard.saturating_add(1);
            (peer.address, Heartbeat { holder, witness, number, ride_out, sent: now })
        };
        self.peers.iter_mut().map(send).collect()
    }

    /// What to send for one of this round's heartbeats. A holder that can neither renew nor hear a
    /// witness is of no use, yet its heartbeats would keep that witness waiting for the whole ride-out
    /// (`SilentWhenDeaf` in `testing/model/src/relays.rs`).
    pub fn beat(&self, heartbeat: Heartbeat) -> Beat {
        let Heartbeat { witness, sent, .. } = heartbeat;
        let is_stuck = self.in_doubt.front().is_some_and(|write| sent - write.sent > GRANT_OVERDUE);
        let is_unheard = self.needed.contains(&witness)
            && self.peers[&witness].unheard > MAX_UNANSWERED_HEARTBEATS;
        if is_stuck && is_unheard { Beat::Ping } else { Beat::Heartbeat(heartbeat) }
    }

    /// Some witness has answered a ping. It does not say which, so all get heartbeats again.
    pub fn on_pong(&mut self) {
        self.peers.values_mut().for_each(|peer| peer.unheard = 0);
    }

    pub fn on_grant(&mut self, grant: Grant) {
        if let Some(peer) = self.peers.get_mut(&grant.witness)
            && grant.holder == self.me
            && Some(grant.sent) > peer.granted
        {
            (peer.granted, peer.unanswered, peer.unheard) = (Some(grant.sent), 0, 0);
        }
    }
}

#[cfg(test)]
mod tests;
