//! Decides that this host is much slower than peers that have room. This module does no I/O.
//!
//! One measure is how long a task waits for one of the threads that serve requests. A slow guest
//! does not lengthen that, and moving its machine would not cure it. The other is whether the bucket
//! takes the host's renewals soon enough to keep its lease live, and without a peer's help.
//!
//! A host that is slower than its peers takes these steps, of which only the last costs them much:
//!
//! | long waits in the last 10 rounds | it |
//! | --- | --- |
//! | 3, or the latest | is no longer prompt, so no peer resigns in its favour |
//! | 5 | reports so much pressure that new Linux machines may go to other hosts (`ranking.rs`) |
//! | 6 | *struggles:* it fails its health check, and says that it may resign |
//! | 8 | resigns, when its turn comes |

use std::collections::VecDeque;
use std::time::Duration;

use roost_fence::lease::Renewals;
use roost_types::{IncarnationId, Instant};
use serde::{Deserialize, Serialize};

use super::Standing;
use super::losses::Losses;
use crate::tuning::standing::{
    LAG_ROUNDS, MAX_CATCH_UP, MAX_RECOVERY, NEEDED_AFTER, PACE_ROUNDS, PROMPT_DELAY,
    RESIGNING_AT_ONCE, SHED_DELAY, SHED_ROUNDS, SLOW_DELAY, STAY_ASIDE_FOR,
};

/// What a host says of itself when it answers the roll.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Pace {
    /// It is prompt, and would take so many machines.
    Prompt { free_slots: u32 },
    /// It is slow, and would give up so many.
    Slow { machines: u32 },
    /// It would do neither.
    #[default]
    Middling,
    /// It is saving so many machines because it is slow, and wants no requests meanwhile.
    Resigning { machines: u32, incarnation: IncarnationId },
}

impl Pace {
    /// The incarnation that is resigning, if this pace says that one is.
    pub fn resigner(self) -> Option<IncarnationId> {
        if let Self::Resigning { incarnation, .. } = self { Some(incarnation) } else { None }
    }
}

/// The sum of the paces in a group.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Room {
    prompt_hosts: u32,
    free_slots: u32,
    wanted_slots: u32,
}

impl Room {
    pub fn has_prompt_host(self) -> bool {
        self.prompt_hosts > 0
    }
}

impl FromIterator<Pace> for Room {
    fn from_iter<I: IntoIterator<Item = Pace>>(paces: I) -> Self {
        let mut room = Self::default();
        for pace in paces {
            match pace {
                Pace::Prompt { free_slots } => {
                    room.prompt_hosts += 1;
                    room.free_slots = room.free_slots.saturating_add(free_slots);
                }
                Pace::Slow { machines } | Pace::Resigning { machines, .. } => {
                    room.wanted_slots = room.wanted_slots.saturating_add(machines);
                }
                Pace::Middling => {}
            }
        }
        room
    }
}

/// How many machines a host has, and how many more it would take.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Load {
    pub machines: u32,
    /// None if it takes no machines, as when it is draining.
    pub free_slots: Option<u32>,
}

/// What a host knows of the others in one round.
#[derive(Clone, Copy)]
pub(super) struct Peers {
    /// That of its group.
    pub room: Room,
    /// How many hosts there are, and how many of them are resigning for being slow.
    pub fleet: u32,
    pub resigning: u32,
}

impl Peers {
    /// Whether a host with this `load`, which has drawn the random `lot`, may begin to resign.
    ///
    /// Others hear of that two rounds later, so the hosts that wait cannot simply take the free turns.
    /// If they are more than those, they draw lots for half of them in each round.
    fn give_turn(self, load: Load, lot: u64) -> bool {
        let (one_in, least) = RESIGNING_AT_ONCE;
        let free = (self.fleet / one_in).max(least).saturating_sub(self.resigning);
        let slow = (self.room.wanted_slots + load.machines / 2) / load.machines.max(1);
        let waiting = slow.saturating_sub(self.resigning).max(1);
        waiting <= free || lot % (2 * u64::from(waiting)) < free.into()
    }
}

/// How long a host was kept waiting in one round.
#[derive(Clone, Copy, Default)]
pub(super) struct Waits {
    /// A task's wait for one of the threads that serve requests.
    pub delay: Duration,
    /// The longest time for which the whole process stood still, as when a hypervisor withholds its
    /// time. A task does not show that, since it is started only once the process runs again.
    pub stall: Duration,
}

impl Waits {
    fn is_long(&self) -> bool {
        self.delay.max(self.stall) > SLOW_DELAY
    }
}

/// A host's recent delays, and what it has made of them.
#[derive(Default)]
pub(super) struct Slowness {
    rounds: VecDeque<Waits>,
    losses: Losses,
    renewals: Renewals,
    /// The present spell of standing aside, or else the last.
    spell: Option<Spell>,
    /// Until when it may be slow only with the backlog of an outage, which no peer could spare it.
    catching_up_until: Instant,
    /// Since when its renewals have been too slow while no peer was prompt either.
    all_slow_since: Option<Instant>,
    /// Until when its renewals may be too slow only because they were sent in such a time.
    recovering_until: Instant,
}

#[derive(Clone, Copy)]
struct Spell {
    began: Instant,
    length: Duration,
    /// When the peers were last able to do without this host.
    spared_at: Instant,
    is_over: bool,
    /// Whether nothing has been wrong in it but that the host's calls to the bucket were relayed.
    is_only_relayed: bool,
}

impl Slowness {
    /// Whether this host should give up its machines, and claim none.
    pub fn stands_aside(&self) -> bool {
        self.spell.is_some_and(|spell| !spell.is_over)
    }

    /// What its pace makes of this host's standing.
    pub fn standing(&self) -> Standing {
        match self.spell {
            Some(Spell { is_over: false, is_only_relayed: true, .. }) => Standing::Relayed,
            Some(Spell { is_over: false, .. }) => Standing::Slow,
            _ => Standing::Good,
        }
    }

    /// Notes the waits of this round. A task that has yet to run counts with its wait so far.
    pub fn record(&mut self, waits: Waits) {
        if self.rounds.len() == PACE_ROUNDS {
            self.rounds.pop_front();
        }
        self.rounds.push_back(waits);
    }

    /// Whether the process has lately stood still, so that it is worth watching for that closely.
    pub fn has_stalled(&self) -> bool {
        self.rounds.iter().any(|it| it.stall > PROMPT_DELAY)
    }

    /// Whether clients should enter by other hosts. Most must be prompt, which a host ceases to be
    /// five rounds before it struggles, and the news takes three. So a fleet that is slow as a whole keeps all its entrances.
    /// Only a host that `was_slower` stays so until it is prompt: one that recovers with its peers may trail them.
    pub fn is_slower_than(&self, peers: Peers, was_slower: bool) -> bool {
        let one_in = if was_slower { 4 } else { 2 };
        self.long_waits() * one_in > PACE_ROUNDS && peers.room.prompt_hosts * 2 > peers.fleet
    }

    /// Notes how well the bucket takes this host's renewals just now.
    pub fn set_renewals(&mut self, renewals: Renewals) {
        self.renewals = renewals;
    }

    /// Notes that an outage of the bucket has kept this host from answering for so long.
    pub fn on_lapse(&mut self, now: Instant, lapse: Duration) {
        self.catching_up_until = self.catching_up_until.max(now + lapse.min(MAX_CATCH_UP));
    }

    /// How long a task may have to wait just now.
    pub fn lag(&self) -> Duration {
        self.latest_delays().take(LAG_ROUNDS).max().unwrap_or_default()
    }

    fn latest_delays(&self) -> impl Iterator<Item = Duration> {
        self.rounds.iter().rev().map(|it| it.delay)
    }

    /// In how many of the last rounds it waited for long.
    pub fn long_waits(&self) -> usize {
        self.rounds.iter().filter(|it| it.is_long()).count()
    }

    fn is_slow(&self) -> bool {
        self.long_waits() * 4 >= PACE_ROUNDS * 3 || self.renewals == Renewals::TooSlow
    }

    /// Whether a request that enters here would probably be late, and only delay the others.
    pub fn must_shed(&self) -> bool {
        self.latest_delays().take_while(|&delay| delay > SHED_DELAY).count() >= SHED_ROUNDS
    }

    fn is_prompt(&self) -> bool {
        let is_late = |it: &&Waits| it.delay > PROMPT_DELAY || it.stall > SLOW_DELAY / 2;
        self.rounds.iter().filter(is_late).count() * 4 <= PACE_ROUNDS
            && !self.rounds.back().is_some_and(Waits::is_long)
            && self.renewals == Renewals::Timely
    }

    pub fn pace(&self, load: Load) -> Pace {
        let is_slow = self.is_slow() || self.long_waits() * 2 > PACE_ROUNDS;
        match load.free_slots {
            _ if is_slow || self.stands_aside() || self.renewals == Renewals::Relayed => {
                Pace::Slow { machines: load.machines }
            }
            Some(free_slots) if self.is_prompt() => Pace::Prompt { free_slots },
            _ => Pace::Middling,
        }
    }

    /// A bucket that was slow for all hosts is quick again for some before others have heard from it.
    fn note_shared_slowness(&mut self, now: Instant, room: Room) {
        if self.renewals == Renewals::TooSlow && !room.has_prompt_host() {
            let lasted = now - *self.all_slow_since.get_or_insert(now);
            self.recovering_until = self.recovering_until.max(now + lasted.min(MAX_RECOVERY));
        } else {
            self.all_slow_since = None;
        }
    }

    /// Decides afresh, with a random `lot`.
    ///
    /// A majority must be prompt. A host that stands aside is not, so fewer than half ever do, and
    /// a fleet that is overloaded as a whole cannot push its load onto ever fewer hosts. A host
    /// whose lease keeps lapsing may answer nothing at all, and one whose calls are relayed burdens
    /// its peers already, so for those one prompt host is enough.
    ///
    /// A host that can still serve also waits for its turn, and until the fleet has absorbed any failure.
    /// One that has to refuse requests waits only for its turn, and only during such a failure.
    pub fn on_round(&mut self, now: Instant, load: Load, peers: Peers, lot: u64) {
        let Peers { room, fleet, .. } = peers;
        self.losses.on_round(now, fleet);
        let may_begin = match (self.losses.are_being_absorbed(now), self.must_shed()) {
            _ if matches!(self.renewals, Renewals::TooSlow | Renewals::Relayed) => true,
            _ if load.machines == 0 => true,
            (false, true) => true,
            (true, false) => false,
            (false, false) | (true, true) => peers.give_turn(load, lot),
        };
        let are_enough_prompt = match self.renewals {
            Renewals::TooSlow | Renewals::Relayed => room.has_prompt_host(),
            Renewals::Timely | Renewals::Late => room.prompt_hosts * 2 > fleet,
        };
        let can_be_spared =
            are_enough_prompt && room.free_slots >= room.wanted_slots.max(load.machines).max(1);
        let (is_slow, is_prompt) = (self.is_slow(), self.is_prompt());
        self.note_shared_slowness(now, room);
        let is_catching_up = match self.renewals {
            Renewals::TooSlow => now < self.recovering_until,
            _ => now <= self.catching_up_until,
        };
        let has_cause = is_slow && !is_catching_up || self.renewals == Renewals::Relayed;
        match &mut self.spell {
            Some(spell) if !spell.is_over => {
                if can_be_spared {
                    spell.spared_at = now;
                }
                spell.is_only_relayed &= !is_slow;
                spell.is_over = now - spell.spared_at > NEEDED_AFTER
                    || is_prompt && now - spell.began > spell.length;
            }
            last if has_cause && can_be_spared && may_begin => {
                let (shortest, longest) = STAY_ASIDE_FOR.into_inner();
                let recent = last.filter(|last| now - last.spared_at < longest);
                let length = recent.map_or(shortest, |last| longest.min(2 * last.length));
                let (began, spared_at, is_only_relayed) = (now, now, !is_slow);
                *last = Some(Spell { began, length, spared_at, is_over: false, is_only_relayed });
            }
            _ => {}
        }
    }
}
