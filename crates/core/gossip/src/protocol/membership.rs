//! Follows who is in the fleet. SWIM gives each member's status, unless the bucket has shown that
//! the member's lease is over.

use rand::RngExt;
use rand::seq::IteratorRandom;
use roost_types::{Incarnation, IncarnationId, Instant};

use super::Protocol;
use crate::Status;
use crate::departures::{Departure, Stage};
use crate::message::{Fleet, Message};
use crate::swim::MemberUpdate;
use crate::tuning::{
    CONTACTS_PER_DEAD_MEMBER, CONTACTS_PER_ROUND, DEAD_MEMBER_RETENTION, DIRECT_FANOUT,
    FIRST_CONTACTS, MAX_ROUNDS_PER_CONTACT,
};

impl Protocol {
    pub(super) fn on_swim(&mut self, from: IncarnationId, packet: &[u8], now: Instant) {
        // An incarnation that has ended gets no answer. If it were told that it is down, it would
        // rejoin.
        if self.departures.get(from).is_none() && !self.swim.on_packet(packet, now) {
            self.skipped += 1;
        }
        self.apply_swim_effects(now);
    }

    pub fn on_members(&mut self, updates: Vec<MemberUpdate>, now: Instant) {
        let is_open =
            |update: &MemberUpdate| self.departures.get(update.id().incarnation.id).is_none();
        let named: Vec<_> = updates.iter().map(|update| update.id().incarnation.id).collect();
        self.swim.adopt(updates.into_iter().filter(is_open), now);
        self.apply_swim_effects(now);
        let seems_dead = |&id: &_| self.members.get(id).is_some_and(|it| it.status == Status::Dead);
        self.alive_elsewhere.extend(named.into_iter().filter(seems_dead));
    }

    /// Acts on whatever SWIM has concluded, and sends what it wants sent.
    pub(super) fn apply_swim_effects(&mut self, now: Instant) {
        for (incarnation, status) in self.swim.take_status_changes() {
            self.on_status_change(incarnation, status, now);
        }
        let has_ended = self.departures.get(self.me.id).is_some();
        for (to, packet) in self.swim.take_packets() {
            if !has_ended {
                self.send(&[to], Message::Swim(packet));
            }
        }
    }

    fn on_status_change(&mut self, incarnation: Incarnation, status: Status, now: Instant) {
        if incarnation.id == self.me.id {
            return;
        }
        let stage = self.departures.get(incarnation.id);
        // This host holds the address now, so any other incarnation that had it is over.
        let is_former_self = incarnation.address == self.me.address;
        if status != Status::Dead && (stage.is_some() || is_former_self) {
            self.swim.declare_down(incarnation.clone(), is_former_self, now);
            self.on_status_change(incarnation, Status::Dead, now);
        } else if stage != Some(Stage::Retired) && self.members.set(&incarnation, status, now) {
            self.stay_busy(now);
            // Anti-entropy with a member that has just appeared begins at once. Every host sees it
            // appear, so the chance of that falls as the fleet grows.
            if self.random.random_range(0..self.members.live_count()) < DIRECT_FANOUT {
                self.send_digest(&[incarnation.address]);
            }
        }
    }

    /// Runs once a round. It picks up SWIM's suspicions, contacts some dead members in case they
    /// are back, and forgets those that have long been dead.
    pub(super) fn review_members(&mut self, now: Instant) {
        let differs =
            |(incarnation, status): &(&Incarnation, Status)| match self.members.get(incarnation.id)
            {
                Some(member) => member.status != *status,
                None => !self.departures.is_retired(incarnation.id),
            };
        let changed = self.swim.statuses().filter(differs);
        for (incarnation, status) in
            changed.map(|(incarnation, it)| (incarnation.clone(), it)).collect::<Vec<_>>()
        {
            self.on_status_change(incarnation, status, now);
        }
        if self.is_turn_to_contact() {
            self.contact(CONTACTS_PER_ROUND, now);
        }
        // The others take no turns at a member that they do not miss.
        let alive_elsewhere = std::mem::take(&mut self.alive_elsewhere);
        self.contact_among(|id| alive_elsewhere.contains(&id), FIRST_CONTACTS, now);
        let long_dead =
            self.members.dead().filter(|member| now - member.since > DEAD_MEMBER_RETENTION);
        for incarnation in long_dead.map(|member| member.incarnation.id).collect::<Vec<_>>() {
            if self.replica.version(incarnation) == 0 {
                self.members.remove(incarnation);
            }
        }
    }

    /// The members that seem dead, and whose leases may still be held.
    pub(super) fn may_return(&self) -> impl Iterator<Item = &Incarnation> {
        self.members.dead().map(|member| &member.incarnation).filter(|incarnation| {
            self.departures.get(incarnation.id).is_none() && incarnation.address != self.me.address
        })
    }

    /// Where few of many seem dead, the others take turns to contact them. Those few may only be
    /// short of CPU, and would otherwise hear from the whole fleet in every round.
    fn is_turn_to_contact(&mut self) -> bool {
        let dead = self.may_return().count().max(CONTACTS_PER_ROUND);
        let contacts_each = self.members.live_count() * CONTACTS_PER_ROUND / dead;
        let one_in = (contacts_each / CONTACTS_PER_DEAD_MEMBER).min(MAX_ROUNDS_PER_CONTACT);
        one_in <= 1 || self.random.random_range(0..one_in) == 0
    }

    /// Contacts up to `count` of those that may return, at random.
    fn contact(&mut self, count: usize, now: Instant) {
        self.contact_among(|_| true, count, now);
    }

    fn contact_among(
        &mut self,
        is_meant: impl Fn(IncarnationId) -> bool,
        count: usize,
        now: Instant,
    ) {
        let dead: Vec<_> = self.may_return().filter(|it| is_meant(it.id)).cloned().collect();
        for incarnation in dead.into_iter().sample(&mut self.random, count) {
            self.swim.contact(incarnation, now);
            self.stay_busy(now);
        }
        self.apply_swim_effects(now);
    }

    /// Adds members that were found in the bucket. They count as dead until they have answered.
    pub fn introduce(&mut self, incarnations: &[Incarnation], now: Instant) {
        let mut any_new = false;
        for incarnation in incarnations {
            if self.members.get(incarnation.id).is_none()
                && !self.departures.is_retired(incarnation.id)
            {
                any_new = true;
                self.members.set(incarnation, Status::Dead, now);
                if incarnation.address == self.me.address && incarnation.id != self.me.id {
                    self.swim.declare_down(incarnation.clone(), true, now);
                }
            }
        }
        if any_new {
            self.contact(FIRST_CONTACTS, now);
        }
    }

    /// Carries on under a new incarnation, with all that the old one knew.
    pub fn begin_incarnation(&mut self, incarnation: Incarnation, now: Instant) {
        if incarnation.id == self.me.id {
            return;
        }
        self.flush(now);
        self.swim.begin_incarnation(incarnation.clone(), self.random.random(), now);
        let old_incarnation = std::mem::replace(&mut self.me, incarnation);
        self.members.set(&self.me, Status::Alive, now);
        self.on_status_change(old_incarnation.clone(), Status::Dead, now);
        self.swim.declare_down(old_incarnation, true, now);
        self.outbox.begin_incarnation();
        self.contact(FIRST_CONTACTS, now);
    }

    /// Records what the bucket showed of an incarnation, and spreads it.
    pub fn announce(&mut self, incarnation: IncarnationId, stage: Stage, now: Instant) {
        if self.departures.get(incarnation) >= Some(stage) {
            return;
        }
        // The process may be about to exit, so nothing waits for a timer.
        let is_own = incarnation == self.me.id;
        if is_own {
            self.flush_all(now);
        }
        let gone = if stage == Stage::Retired {
            self.replica.retire(incarnation, now)
        } else {
            Vec::new()
        };
        self.on_departures(vec![self.departures.stamp(incarnation, stage)], true, now);
        // A retired author's entries are no longer sent, so this host publishes its Gone rows
        // again.
        for row in gone {
            self.publish(row, now);
        }
        if is_own {
            self.push_departures(now);
        }
    }

    pub(super) fn on_departures(&mut self, departures: Vec<Departure>, fresh: bool, now: Instant) {
        for departure in departures {
            if !self.departures.merge(departure, now) {
                continue;
            }
            let incarnation = IncarnationId::from(departure.incarnation);
            if let Some(known) =
                self.members.get(incarnation).map(|member| member.incarnation.clone())
            {
                self.members.set(&known, Status::Dead, now);
                if incarnation != self.me.id {
                    self.swim.declare_down(known, false, now);
                }
            }
            if departure.stage == Stage::Retired {
                self.replica.retire(incarnation, now);
                if incarnation != self.me.id {
                    self.members.remove(incarnation);
                }
            }
            if fresh {
                self.outbox.departures.push(departure);
            }
            self.stay_busy(now);
        }
        self.apply_swim_effects(now);
    }

    pub fn myself(&self) -> MemberUpdate {
        self.swim.myself()
    }

    /// The members and departures that a newcomer is told of.
    pub fn fleet(&self) -> Fleet {
        Fleet {
            live: self.swim.others().chain([self.myself()]).collect(),
            dead: self.members.dead().map(|member| member.incarnation.clone()).collect(),
            departures: self.departures.all().collect(),
        }
    }

    pub fn on_fleet(&mut self, fleet: Fleet, now: Instant) {
        self.on_departures(fleet.departures, false, now);
        self.on_members(fleet.live, now);
        self.introduce(&fleet.dead, now);
        // This host's earlier load reports were sent when it knew no peers.
        self.outbox.report_soon();
    }
}
