//! One host's side of gossip, with no I/O: events go in, and [`Effects`] come out.
//!
//! Fresh rows are pushed once (`push`), and rounds of repair fetch whatever that missed (`repair`).
//! `fleet` follows who is there.

mod fleet;
mod push;
mod repair;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use roost_types::codec::Format;
use roost_types::{Incarnation, IncarnationId, Instant, MAX_DATAGRAM_BYTES};

use self::push::Outbox;
use crate::fates::Fates;
use crate::membership::Membership;
use crate::message::{Datagram, Delta, Message, Seq};
use crate::replica::Replica;
use crate::roster::{Roster, Seat};
use crate::{Member, Stats, Status};

/// The time between rounds of repair while something is going on, and while nothing is.
const BUSY_ROUND: Duration = Duration::from_millis(400);
const QUIET_ROUND: Duration = Duration::from_secs(1);
/// How long rounds stay frequent after the last sign of change.
const STAY_BUSY: Duration = Duration::from_secs(3);
/// How long a Gone row is kept while every member is in touch.
const KEEP_GONE: Duration = Duration::from_secs(300);

/// What the protocol wants done.
#[derive(Default)]
pub struct Effects {
    pub datagrams: Vec<(SocketAddr, Bytes)>,
    /// A host that is so far ahead that its rows should be copied by calls.
    pub copy_from: Option<SocketAddr>,
}

/// All of one host's gossip state.
pub struct Protocol {
    pub me: Incarnation,
    pub roster: Roster,
    pub fates: Fates,
    pub replica: Replica,
    pub caught_up: bool,
    /// How many copies by calls are under way. Rounds fetch no rows meanwhile.
    pub copying: usize,
    pub skipped: u64,
    membership: Membership,
    outbox: Outbox,
    effects: Effects,
    random: Xoshiro256PlusPlus,
    next_round: Instant,
    busy_until: Instant,
    audit_cursor: IncarnationId,
    /// How far peers have got with the authors that this host is behind with, while it is busy.
    wanted: BTreeMap<IncarnationId, Seq>,
    /// Gone rows first seen before this may be dropped.
    gone_horizon: Instant,
}

impl Protocol {
    pub fn new(me: Incarnation, seed: u64, now: Instant) -> Self {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let mut roster = Roster::default();
        roster.set(&me, Status::Alive, now);
        Self {
            membership: Membership::new(me.clone(), random.random()),
            me,
            roster,
            fates: Fates::default(),
            replica: Replica::default(),
            caught_up: false,
            copying: 0,
            skipped: 0,
            outbox: Outbox::new(now),
            effects: Effects::default(),
            random,
            next_round: now + BUSY_ROUND,
            busy_until: now + STAY_BUSY,
            audit_cursor: IncarnationId(0),
            wanted: BTreeMap::new(),
            gone_horizon: now - KEEP_GONE,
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
            Message::Members(rumours) => self.on_members(rumours, now),
            Message::Facts { fresh, facts } => self.on_facts(facts, fresh, now),
            Message::Deltas(deltas) => deltas.iter().for_each(|delta| self.on_delta(delta, now)),
            Message::Relay { groups, deltas } => self.on_relay(groups, deltas, now),
            Message::Survivors(lists) => lists.iter().for_each(|it| self.replica.doom(it, now)),
            question => {
                // A stranger is answered once SWIM has said where it is.
                if let Some(peer) = self.roster.get(from).map(|seat| seat.incarnation.address) {
                    self.answer(peer, question, now);
                }
            }
        }
    }

    pub fn on_delta(&mut self, delta: &Delta, now: Instant) {
        let author = IncarnationId::from(delta.author);
        if author != self.me.id && !self.fates.is_retired(author) {
            self.skipped += self.replica.apply(delta, now);
            self.stay_busy(now);
        }
    }

    /// Does what is due.
    pub fn on_time(&mut self, now: Instant) {
        self.membership.on_time(now);
        self.heed_membership(now);
        self.push(now);
        if self.next_round <= now {
            self.review_roster(now);
            self.open_round(now);
            self.sweep(now);
            let period = if now < self.busy_until { BUSY_ROUND } else { QUIET_ROUND };
            self.next_round = now + period.mul_f64(self.random.random_range(0.9..1.1));
        }
    }

    /// When [`Protocol::on_time`] next has something to do.
    pub fn next_due(&self) -> Instant {
        let others = [self.membership.next_due(), self.next_push()];
        others.into_iter().flatten().fold(self.next_round, Instant::min)
    }

    pub fn take_effects(&mut self) -> Effects {
        std::mem::take(&mut self.effects)
    }

    fn stay_busy(&mut self, now: Instant) {
        self.busy_until = now + STAY_BUSY;
        self.next_round = self.next_round.min(now + BUSY_ROUND * 11 / 10);
    }

    /// A member that is out of touch may hold a row that nobody else has seen, and only the Gone
    /// row can stop it when it arrives. So the horizon stands while such a member is not retired,
    /// and afterwards closes up slowly enough for its rows to arrive first.
    fn sweep(&mut self, now: Instant) {
        let in_touch_until = self.roster.dead().map(|seat| seat.since).fold(now, Instant::min);
        self.gone_horizon = (self.gone_horizon + QUIET_ROUND * 2).min(in_touch_until - KEEP_GONE);
        self.replica.sweep(self.gone_horizon, now);
    }

    fn send(&mut self, to: &[SocketAddr], message: Message) {
        let bytes = Bytes::from(Datagram { from: self.me.id.into(), message }.encode());
        if bytes.len() > MAX_DATAGRAM_BYTES {
            self.skipped += 1;
            return;
        }
        self.effects.datagrams.extend(to.iter().map(|&to| (to, bytes.clone())));
    }

    /// The other members that are not dead.
    fn peers(&self) -> impl Iterator<Item = &Seat> {
        self.roster.live().filter(|seat| seat.incarnation.id != self.me.id)
    }

    fn random_peers(&mut self, count: usize) -> Vec<SocketAddr> {
        let peers = self.roster.live().filter(|seat| seat.incarnation.id != self.me.id);
        peers.map(|seat| seat.incarnation.address).sample(&mut self.random, count)
    }

    pub fn member(&self, seat: &Seat) -> Member {
        let summary = if seat.incarnation.id == self.me.id {
            self.outbox.summary
        } else {
            self.replica.pulse(seat.incarnation.id).map(|pulse| pulse.summary).unwrap_or_default()
        };
        Member { incarnation: seat.incarnation.clone(), status: seat.status, summary }
    }

    pub fn stats(&self) -> Stats {
        let (rows, gone_rows, local) = self.replica.sizes();
        let delayed_rows = self.replica.unsent_count();
        Stats {
            rows,
            gone_rows,
            hints: local.saturating_sub(delayed_rows),
            delayed_rows,
            live_members: self.roster.live_count(),
            skipped: self.skipped,
            rejoins: self.membership.rejoins(),
        }
    }
}
