//! Runs foca's SWIM without I/O: its timers are kept here, and its effects are handed to the
//! caller.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::num::NonZero;
use std::time::Duration;

use bytes::Bytes;
use foca::{Foca, NoCustomBroadcast, Notification, PostcardCodec, State, Timer};
use rand::SeedableRng;
use rand::rngs::Xoshiro256PlusPlus;
use roost_types::{Incarnation, IncarnationId, Instant};
use serde::{Deserialize, Serialize};

use crate::Status;
use crate::hash::{self, Sums};
use crate::message::PAYLOAD_BYTES;
use crate::tuning::SWIM_GOSSIP_INTERVAL;

const CONFIG: foca::Config = foca::Config {
    probe_period: Duration::from_millis(500),
    probe_rtt: Duration::from_millis(200),
    num_indirect_probes: NonZero::new(3).expect("not zero"),
    max_transmissions: NonZero::new(10).expect("not zero"),
    suspect_to_down_after: Duration::from_secs(3),
    remove_down_after: Some(Duration::from_secs(600)),
    max_packet_size: NonZero::new(PAYLOAD_BYTES).expect("not zero"),
    notify_down_members: true,
    // Foca's own periodic messages stop on a host that is alone, which is when they matter most.
    // The protocol's rounds take their place.
    periodic_announce: None,
    periodic_announce_to_down_members: None,
    periodic_gossip: None,
};

/// Who a member is to foca. Foca never takes back that an identity is down, so an incarnation that
/// is wrongly declared down rejoins with the next generation. It keeps its lease and its machines.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    pub incarnation: Incarnation,
    generation: u32,
}

impl foca::Identity for Identity {
    /// This is not the socket address, since nothing says which of two incarnations there is later.
    type Addr = IncarnationId;

    fn renew(&self) -> Option<Self> {
        Some(Self {
            incarnation: self.incarnation.clone(),
            generation: self.generation.checked_add(1)?,
        })
    }

    fn addr(&self) -> IncarnationId {
        self.incarnation.id
    }

    fn win_addr_conflict(&self, other: &Self) -> bool {
        self.generation > other.generation
    }
}

/// A member's identity and state, as SWIM passes them between hosts.
pub type MemberUpdate = foca::Member<Identity>;

/// The clock of foca's timers, which runs slowly while this host lags.
struct Clock {
    /// When its rate was last set, and what it read then.
    set_at: Instant,
    reading: Instant,
    stretch: u32,
}

impl Default for Clock {
    fn default() -> Self {
        Self { set_at: Instant::default(), reading: Instant::default(), stretch: 1 }
    }
}

impl Clock {
    fn read(&self, now: Instant) -> Instant {
        self.reading + (now - self.set_at) / self.stretch
    }

    fn when_it_reads(&self, reading: Instant) -> Instant {
        self.set_at + (reading - self.reading) * self.stretch
    }
}

/// What foca has asked for.
#[derive(Default)]
struct Requests {
    clock: Clock,
    /// This, and when each timer is due, go by that clock.
    now: Instant,
    timers: BTreeMap<(Instant, u64), Timer<Identity>>,
    timers_set: u64,
    packets: Vec<(SocketAddr, Bytes)>,
    status_changes: Vec<(Incarnation, Status)>,
    rejoins: u64,
}

impl Requests {
    fn at(&mut self, now: Instant) -> &mut Self {
        self.now = self.clock.read(now);
        self
    }
}

impl foca::Runtime<Identity> for Requests {
    fn notify(&mut self, notification: Notification<'_, Identity>) {
        match notification {
            Notification::MemberUp(who) => {
                self.status_changes.push((who.incarnation.clone(), Status::Alive))
            }
            Notification::MemberDown(who) => {
                self.status_changes.push((who.incarnation.clone(), Status::Dead))
            }
            Notification::Rejoin(_) => self.rejoins += 1,
            _ => {}
        }
    }

    fn send_to(&mut self, to: Identity, packet: &[u8]) {
        self.packets.push((to.incarnation.address, Bytes::copy_from_slice(packet)));
    }

    fn submit_after(&mut self, timer: Timer<Identity>, after: Duration) {
        self.timers_set += 1;
        self.timers.insert((self.now + after, self.timers_set), timer);
    }
}

/// One incarnation's part in SWIM.
pub struct Swim {
    foca: Foca<Identity, PostcardCodec, Xoshiro256PlusPlus, NoCustomBroadcast>,
    requests: Requests,
    next_gossip: Instant,
}

impl Swim {
    pub fn new(incarnation: Incarnation, seed: u64) -> Self {
        let random = Xoshiro256PlusPlus::seed_from_u64(seed);
        Self {
            foca: Foca::new(Identity { incarnation, generation: 0 }, CONFIG, random, PostcardCodec),
            requests: Requests::default(),
            next_gossip: Instant::default(),
        }
    }

    /// Starts afresh as another incarnation, which knows the same members.
    pub fn begin_incarnation(&mut self, incarnation: Incarnation, seed: u64, now: Instant) {
        let old = std::mem::replace(self, Self::new(incarnation, seed));
        self.requests.rejoins = old.rejoins();
        self.adopt(old.others(), now);
    }

    /// Takes a packet in, and says whether it could be read.
    pub fn on_packet(&mut self, packet: &[u8], now: Instant) -> bool {
        self.foca.handle_data(packet, self.requests.at(now)).is_ok()
    }

    /// From now on every timer runs this many times as slowly, those that are set already too.
    pub fn set_stretch(&mut self, stretch: u32, now: Instant) {
        let clock = &mut self.requests.clock;
        if clock.stretch != stretch {
            *clock = Clock { set_at: now, reading: clock.read(now), stretch };
        }
    }

    /// Does what is due.
    pub fn on_time(&mut self, now: Instant) {
        let until = self.requests.clock.read(now);
        while let Some(due) = self.requests.timers.first_entry().filter(|it| it.key().0 <= until) {
            let timer = due.remove();
            if self.was_refuted(&timer) {
                continue;
            }
            let suspect = match &timer {
                Timer::ChangeSuspectToDown { member_id, .. } => Some(member_id.clone()),
                _ => None,
            };
            note(self.foca.handle_timer(timer, self.requests.at(now)));
            // Foca ignores timers from this host's earlier generation, and would suspect for ever.
            if let Some(who) =
                suspect.filter(|who| self.foca.iter_members().any(|it| it.id() == who))
            {
                let down = std::iter::once(MemberUpdate::down(who));
                note(self.foca.apply_many(down, true, self.requests.at(now)));
            }
        }
        if self.has_news() && self.next_gossip <= now {
            self.next_gossip = now + SWIM_GOSSIP_INTERVAL;
            note(self.foca.gossip(self.requests.at(now)));
        }
    }

    /// Whether `timer` is for a suspicion that the member has refuted. Given such a timer, foca
    /// would keep the member and yet tell it that it is down.
    fn was_refuted(&self, timer: &Timer<Identity>) -> bool {
        let Timer::ChangeSuspectToDown { member_id, incarnation, .. } = timer else { return false };
        let mut active = self.foca.iter_members();
        !active.any(|member| member.id() == member_id && member.incarnation() == *incarnation)
    }

    fn has_news(&self) -> bool {
        self.foca.updates_backlog() > 0 && self.foca.num_members() > 0
    }

    pub fn next_due(&self) -> Option<Instant> {
        let Requests { timers, clock, .. } = &self.requests;
        let timer = timers.first_key_value().map(|(&(due, _), _)| clock.when_it_reads(due));
        timer.into_iter().chain(self.has_news().then_some(self.next_gossip)).min()
    }

    /// Announces this host to an incarnation that seems dead. If it is alive, both soon know.
    pub fn contact(&mut self, incarnation: Incarnation, now: Instant) {
        note(self.foca.announce(Identity { incarnation, generation: 0 }, self.requests.at(now)));
    }

    /// Takes in what another host holds, without sending it on.
    pub fn adopt(&mut self, updates: impl Iterator<Item = MemberUpdate>, now: Instant) {
        note(self.foca.apply_many(updates, false, self.requests.at(now)));
    }

    /// Declares an incarnation down in every generation that it could have.
    pub fn declare_down(&mut self, incarnation: Incarnation, tell_others: bool, now: Instant) {
        let down =
            std::iter::once(MemberUpdate::down(Identity { incarnation, generation: u32::MAX }));
        note(self.foca.apply_many(down, tell_others, self.requests.at(now)));
    }

    pub fn myself(&self) -> MemberUpdate {
        MemberUpdate::alive(self.foca.identity().clone())
    }

    /// The other members that are not down. All are given as alive, so that no suspicion is copied.
    pub fn others(&self) -> impl Iterator<Item = MemberUpdate> {
        let alive = |member: &MemberUpdate| {
            MemberUpdate::new(member.id().clone(), member.incarnation(), State::Alive)
        };
        self.foca.iter_members().map(alive)
    }

    /// Sums that are equal on two hosts which hold the same identities to be up.
    pub fn sums(&self) -> Sums {
        let mut sums = Sums::default();
        for who in self.foca.iter_members().map(MemberUpdate::id).chain([self.foca.identity()]) {
            hash::toggle(&mut sums, who.incarnation.id, who.generation.into());
        }
        sums
    }

    /// Every member's status. Foca tells of no suspicion unless it is asked.
    pub fn statuses(&self) -> impl Iterator<Item = (&Incarnation, Status)> {
        self.foca.iter_membership_state().map(|member| {
            let status = match member.state() {
                State::Alive => Status::Alive,
                State::Suspect => Status::Suspect,
                State::Down => Status::Dead,
            };
            (&member.id().incarnation, status)
        })
    }

    pub fn take_packets(&mut self) -> Vec<(SocketAddr, Bytes)> {
        std::mem::take(&mut self.requests.packets)
    }

    pub fn take_status_changes(&mut self) -> Vec<(Incarnation, Status)> {
        std::mem::take(&mut self.requests.status_changes)
    }

    /// How often this host has been declared down and has come back.
    pub fn rejoins(&self) -> u64 {
        self.requests.rejoins
    }
}

/// Logs an error. Foca recovers by itself from every error that a timer or a well-formed call can
/// meet.
fn note(outcome: Result<(), foca::Error>) {
    if let Err(error) = outcome {
        tracing::debug!(%error, "SWIM skipped a step");
    }
}
