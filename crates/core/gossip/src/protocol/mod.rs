//! One host's side of gossip, with no I/O: events go in, and [`Effects`] come out.
//!
//! `push` sends each new entry once, and rounds of `anti_entropy` fetch whatever that missed.
//! `membership` follows who is in the fleet.

mod anti_entropy;
mod membership;
mod push;

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use bytes::Bytes;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use roost_types::codec::Format;
use roost_types::{Incarnation, IncarnationId, Instant, MAX_DATAGRAM_BYTES, RateLimit};

use self::anti_entropy::Deferred;
use self::push::Outbox;
use crate::departures::Departures;
use crate::members::{MemberList, MemberState};
use crate::message::{Datagram, Delta, Message, Seq};
use crate::replica::Replica;
use crate::swim::Swim;
use crate::tuning::{
    ANSWERS, BUSY_ROUND_INTERVAL, QUIET_ROUND_INTERVAL, SETTLING_TIME, TOMBSTONE_RETENTION,
};
use crate::{Member, Stats, Status};

/// What the protocol wants done.
#[derive(Default)]
pub struct Effects {
    /// Runs of datagrams, each after the hosts that are to get it.
    pub datagrams: Vec<(Vec<SocketAddr>, Vec<Bytes>)>,
    /// A host that is so far ahead that its rows should be copied by calls.
    pub copy_from: Option<SocketAddr>,
}

/// All of one host's gossip state.
pub struct Protocol {
    pub me: Incarnation,
    pub members: MemberList,
    pub departures: Departures,
    pub replica: Replica,
    pub caught_up: bool,
    /// How many copies by calls are under way. Rounds fetch no rows meanwhile.
    pub copying: usize,
    pub skipped: u64,
    swim: Swim,
    /// The members that seem dead here, and that a peer has called alive since the last round.
    alive_elsewhere: BTreeSet<IncarnationId>,
    outbox: Outbox,
    effects: Effects,
    random: Xoshiro256PlusPlus,
    next_round: Instant,
    next_digest: Instant,
    busy_until: Instant,
    checksum_cursor: IncarnationId,
    /// How far peers have got with the authors that this host is behind with, while it is busy.
    wanted: BTreeMap<IncarnationId, Seq>,
    deferred: Option<Deferred>,
    answers: RateLimit,
    /// Gone rows that were first seen before this time may be dropped.
    gone_horizon: Instant,
}

impl Protocol {
    pub fn new(me: Incarnation, seed: u64, now: Instant) -> Self {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let mut members = MemberList::default();
        members.set(&me, Status::Alive, now);
        Self {
            swim: Swim::new(me.clone(), random.random()),
            alive_elsewhere: BTreeSet::new(),
            me,
            members,
            departures: Departures::default(),
            replica: Replica::default(),
            caught_up: false,
            copying: 0,
            skipped: 0,
            outbox: Outbox::new(now),
            effects: Effects::default(),
            random,
            next_round: now + BUSY_ROUND_INTERVAL,
            busy_until: now + SETTLING_TIME,
            next_digest: now,
            checksum_cursor: IncarnationId(0),
            wanted: BTreeMap::new(),
            deferred: None,
            answers: ANSWERS.into(),
            gone_horizon: now - TOMBSTONE_RETENTION,
        }
    }

    pub fn on_datagram(&mut self, datagram: &[u8], now: Instant) {
        let Ok(Datagram { from, message }) = Datagram::decode(datagram) else {
            self.skipped += 1;
            return;
        };
        let from = IncarnationId::from(from);
        match message {
            Message::Swim(packet) => self.on_swim(from, &packet, now),
            Message::Members(updates) => self.on_members(updates, now),
            Message::Departures { fresh, mut departures } => {
                // The fleet's format may have risen past a host that has ended. It would then look for
                // new leases under the wrong key, and tell of their end.
                if self.departures.get(from).is_some() {
                    departures.retain(|it| IncarnationId::from(it.incarnation) == from);
                }
                self.on_departures(departures, fresh, now);
            }
            Message::Deltas(deltas) => deltas.iter().for_each(|delta| self.on_delta(delta, now)),
            Message::Relay { groups, deltas } => self.on_relay(groups, deltas, now),
            Message::LiveEntries(lists) => {
                lists.iter().for_each(|it| self.replica.mark_superseded(it, now))
            }
            question => {
                // A host that is not a member yet is answered once SWIM has its address.
                if let Some(peer) = self.members.get(from).map(|member| member.incarnation.address)
                {
                    self.answer(peer, question, now);
                }
            }
        }
    }

    pub fn on_delta(&mut self, delta: &Delta, now: Instant) {
        let author = IncarnationId::from(delta.author);
        if author != self.me.id && !self.departures.is_retired(author) {
            self.skipped += self.replica.apply(delta, now);
            self.stay_busy(now);
        }
    }

    /// Gives members this many times as long to answer, because this host is late itself.
    pub fn set_stretch(&mut self, stretch: u32, now: Instant) {
        self.swim.set_stretch(stretch, now);
    }

    /// Does what is due.
    pub fn on_time(&mut self, now: Instant) {
        self.swim.on_time(now);
        self.apply_swim_effects(now);
        self.push(now);
        self.fetch_deferred(now);
        if self.next_round <= now {
            self.review_members(now);
            self.open_round(now);
            self.sweep(now);
            self.take_back_rows();
            let period =
                if now < self.busy_until { BUSY_ROUND_INTERVAL } else { QUIET_ROUND_INTERVAL };
            self.next_round = now + period.mul_f64(self.random.random_range(0.9..1.1));
        }
    }

    /// When [`Protocol::on_time`] next has something to do.
    pub fn next_due(&self) -> Instant {
        let others =
            [self.swim.next_due(), self.next_push(), self.deferred.as_ref().map(|it| it.due)];
        others.into_iter().flatten().fold(self.next_round, Instant::min)
    }

    pub fn take_effects(&mut self) -> Effects {
        std::mem::take(&mut self.effects)
    }

    fn stay_busy(&mut self, now: Instant) {
        self.busy_until = now + SETTLING_TIME;
        self.next_round = self.next_round.min(now + BUSY_ROUND_INTERVAL * 11 / 10);
    }

    /// Drops the rows that have had their time. A member that is out of touch may hold an old row
    /// that nobody else has seen, and only the Gone row can overrule it when it arrives. So the
    /// horizon stands still until such a member is back or retired, and then advances slowly enough
    /// for that member's rows to arrive first.
    fn sweep(&mut self, now: Instant) {
        let in_touch_until =
            self.members.dead().map(|member| member.out_of_touch_since).fold(now, Instant::min);
        self.gone_horizon = (self.gone_horizon + QUIET_ROUND_INTERVAL * 2)
            .min(in_touch_until - TOMBSTONE_RETENTION);
        if self.may_return().next().is_some() {
            self.replica.note_out_of_touch(now);
        }
        self.replica.sweep(self.gone_horizon, now);
    }

    fn send(&mut self, to: &[SocketAddr], message: Message) {
        let bytes = Bytes::from(Datagram { from: self.me.id.into(), message }.encode());
        if bytes.len() > MAX_DATAGRAM_BYTES {
            self.skipped += 1;
            return;
        }
        match self.effects.datagrams.last_mut() {
            Some((targets, run)) if targets == to => run.push(bytes),
            _ => self.effects.datagrams.push((to.to_vec(), vec![bytes])),
        }
    }

    /// The other members that are not dead.
    fn peers(&self) -> impl Iterator<Item = &MemberState> {
        self.members.live().filter(|member| member.incarnation.id != self.me.id)
    }

    fn random_peers(&mut self, count: usize) -> Vec<SocketAddr> {
        let peers = self.members.live().filter(|member| member.incarnation.id != self.me.id);
        peers.map(|member| member.incarnation.address).sample(&mut self.random, count)
    }

    pub fn member(&self, member: &MemberState) -> Member {
        let summary = if member.incarnation.id == self.me.id {
            self.outbox.summary
        } else {
            self.replica
                .report(member.incarnation.id)
                .map(|report| report.summary)
                .unwrap_or_default()
        };
        let zone = self.replica.zone(member.incarnation.id).cloned();
        Member { incarnation: member.incarnation.clone(), status: member.status, summary, zone }
    }

    pub fn stats(&self) -> Stats {
        let (rows, gone_rows, local) = self.replica.sizes();
        let delayed_rows = self.replica.unsent_count();
        Stats {
            rows,
            gone_rows,
            hints: local.saturating_sub(delayed_rows),
            delayed_rows,
            live_members: self.members.live_count(),
            skipped: self.skipped,
            rejoins: self.swim.rejoins(),
        }
    }
}
