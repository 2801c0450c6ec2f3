//! Following who is in the fleet: SWIM's verdicts, overruled by what the bucket showed.

use std::time::Duration;

use rand::RngExt;
use rand::seq::IteratorRandom;
use roost_types::{Incarnation, IncarnationId, Instant};

use super::Protocol;
use super::push::SMALL_FLEET;
use crate::Status;
use crate::fates::{Fact, Fate};
use crate::membership::Rumour;
use crate::message::{Fleet, Message};

/// How many dead members are called on in a round: about ten a second, which heals a split fast.
const KNOCKS_A_ROUND: usize = 4;
/// How many newly introduced incarnations are called on at once. The rest are heard of from those.
const FIRST_KNOCKS: usize = 12;
/// How long a dead member that never wrote anything is remembered, if nobody retires it.
const KEEP_SILENT_DEAD: Duration = Duration::from_secs(3600);

impl Protocol {
    pub(super) fn on_swim(&mut self, from: IncarnationId, packet: &[u8], now: Instant) {
        // An incarnation that has ended gets no answer: told that it is down, it would only come back.
        if self.fates.get(from).is_none() && !self.membership.on_packet(packet, now) {
            self.skipped += 1;
        }
        self.heed_membership(now);
    }

    pub fn on_members(&mut self, rumours: Vec<Rumour>, now: Instant) {
        let is_open = |rumour: &Rumour| self.fates.get(rumour.id().incarnation.id).is_none();
        self.membership.adopt(rumours.into_iter().filter(is_open), now);
        self.heed_membership(now);
    }

    /// Acts on whatever SWIM has concluded, and sends what it wants sent.
    pub(super) fn heed_membership(&mut self, now: Instant) {
        for (incarnation, status) in self.membership.take_verdicts() {
            self.on_verdict(incarnation, status, now);
        }
        let has_ended = self.fates.get(self.me.id).is_some();
        for (to, packet) in self.membership.take_packets() {
            if !has_ended {
                self.send(&[to], Message::Swim(packet));
            }
        }
    }

    fn on_verdict(&mut self, incarnation: Incarnation, status: Status, now: Instant) {
        if incarnation.id == self.me.id {
            return;
        }
        let fate = self.fates.get(incarnation.id);
        // This host holds the address now, so any other incarnation that had it is over.
        let is_former_self = incarnation.address == self.me.address;
        if status != Status::Dead && (fate.is_some() || is_former_self) {
            self.membership.bury(incarnation.clone(), is_former_self, now);
            self.on_verdict(incarnation, Status::Dead, now);
        } else if fate != Some(Fate::Retired) && self.roster.set(&incarnation, status, now) {
            self.stay_busy(now);
            if self.roster.live_count() <= SMALL_FLEET {
                self.send_digest(&[incarnation.address]);
            }
        }
    }

    /// Once a round: picks up suspicions, calls on the dead, and forgets the long dead.
    pub(super) fn review_roster(&mut self, now: Instant) {
        let differs = |(incarnation, status): &(&Incarnation, Status)| match self
            .roster
            .get(incarnation.id)
        {
            Some(seat) => seat.status != *status,
            None => !self.fates.is_retired(incarnation.id),
        };
        let changed = self.membership.statuses().filter(differs);
        for (incarnation, status) in
            changed.map(|(incarnation, it)| (incarnation.clone(), it)).collect::<Vec<_>>()
        {
            self.on_verdict(incarnation, status, now);
        }
        self.knock(KNOCKS_A_ROUND, now);
        let long_dead = self.roster.dead().filter(|seat| now - seat.since > KEEP_SILENT_DEAD);
        for incarnation in long_dead.map(|seat| seat.incarnation.id).collect::<Vec<_>>() {
            if self.replica.version(incarnation) == 0 {
                self.roster.remove(incarnation);
            }
        }
    }

    fn knock(&mut self, count: usize, now: Instant) {
        let may_return = |incarnation: &&Incarnation| {
            self.fates.get(incarnation.id).is_none() && incarnation.address != self.me.address
        };
        let dead = self.roster.dead().map(|seat| &seat.incarnation).filter(may_return);
        for incarnation in dead.cloned().sample(&mut self.random, count) {
            self.membership.knock(incarnation, now);
            self.stay_busy(now);
        }
        self.heed_membership(now);
    }

    /// Incarnations that were not known count as dead until they have been heard from.
    pub fn introduce(&mut self, incarnations: &[Incarnation], now: Instant) {
        let mut any_new = false;
        for incarnation in incarnations {
            if self.roster.get(incarnation.id).is_none() && !self.fates.is_retired(incarnation.id) {
                any_new = true;
                self.roster.set(incarnation, Status::Dead, now);
                if incarnation.address == self.me.address && incarnation.id != self.me.id {
                    self.membership.bury(incarnation.clone(), true, now);
                }
            }
        }
        if any_new {
            self.knock(FIRST_KNOCKS, now);
        }
    }

    /// Carries on under a new incarnation, with all that the old one knew.
    pub fn begin_incarnation(&mut self, incarnation: Incarnation, now: Instant) {
        if incarnation.id == self.me.id {
            return;
        }
        self.flush_all(now);
        self.membership.begin_incarnation(incarnation.clone(), self.random.random(), now);
        let old_incarnation = std::mem::replace(&mut self.me, incarnation);
        self.roster.set(&self.me, Status::Alive, now);
        self.on_verdict(old_incarnation.clone(), Status::Dead, now);
        self.membership.bury(old_incarnation, true, now);
        self.outbox.begin_incarnation();
        self.knock(FIRST_KNOCKS, now);
    }

    /// Records what the bucket showed of an incarnation, and spreads it.
    pub fn announce(&mut self, incarnation: IncarnationId, fate: Fate, now: Instant) {
        if self.fates.get(incarnation) >= Some(fate) {
            return;
        }
        // The process may be about to exit, so nothing waits for a timer.
        let is_last_word = incarnation == self.me.id;
        if is_last_word {
            self.flush_all(now);
        }
        let gone =
            if fate == Fate::Retired { self.replica.retire(incarnation, now) } else { Vec::new() };
        self.on_facts(vec![self.fates.stamp(incarnation, fate)], true, now);
        // A retired author's entries are sent no more, so its deletions need a new one.
        for row in gone {
            self.publish(row, now);
        }
        if is_last_word {
            self.push_facts(now);
        }
    }

    pub(super) fn on_facts(&mut self, facts: Vec<Fact>, fresh: bool, now: Instant) {
        for fact in facts {
            if !self.fates.merge(fact) {
                continue;
            }
            let incarnation = IncarnationId::from(fact.incarnation);
            if let Some(known) = self.roster.get(incarnation).map(|seat| seat.incarnation.clone()) {
                self.roster.set(&known, Status::Dead, now);
                if incarnation != self.me.id {
                    self.membership.bury(known, false, now);
                }
            }
            if fact.fate == Fate::Retired {
                self.replica.retire(incarnation, now);
                if incarnation != self.me.id {
                    self.roster.remove(incarnation);
                }
            }
            if fresh {
                self.outbox.facts.push(fact);
            }
            self.stay_busy(now);
        }
        self.heed_membership(now);
    }

    pub fn myself(&self) -> Rumour {
        self.membership.myself()
    }

    /// What a newcomer is told.
    pub fn fleet(&self) -> Fleet {
        Fleet {
            live: self.membership.others().chain([self.myself()]).collect(),
            dead: self.roster.dead().map(|seat| seat.incarnation.clone()).collect(),
            facts: self.fates.all().collect(),
        }
    }

    pub fn on_fleet(&mut self, fleet: Fleet, now: Instant) {
        self.on_facts(fleet.facts, false, now);
        self.on_members(fleet.live, now);
        self.introduce(&fleet.dead, now);
        // What this host said of itself before, it said to nobody.
        self.outbox.pulse_soon();
    }
}
