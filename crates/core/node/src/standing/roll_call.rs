//! The roll call, by which a host learns how large a group it is in. This module does no I/O.
//!
//! A host calls the roll by sending a datagram to every other, and its **group** is those that
//! answer. It need not, while it hears from a caller that has a lower incarnation id, has heard it,
//! and reaches a majority: no group that lacks this host can then be larger. So in a whole fleet
//! one host calls and the rest only answer, and any host that is cut off from it counts for itself.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use roost_fence::lease::Group;
use roost_types::codec::Format;
use roost_types::{Incarnation, IncarnationId};
use serde::{Deserialize, Serialize};

use super::pace::{Pace, Room};
use crate::tuning::standing::{
    BACKOFF_ONE_IN, MAX_NAMED_RESIGNING, MAX_ROUNDS_BETWEEN_CALLS, RELAYS_ONE_IN,
    SHOW_WHOLE_GROUP_EVERY, WINDOW,
};

/// A datagram of the roll call. A host is known by its address, which outlasts its incarnations.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Message {
    Call {
        from: SocketAddr,
        caller: IncarnationId,
        /// The size of the caller's group, or 0 if the receiver is not in it.
        group: u32,
        /// How many hosts the caller knows of. While hosts resign, each knows of a different few.
        fleet: u32,
        room: Room,
        /// The hosts that are resigning for being slow, of the caller and those that answered it.
        resigning: Vec<IncarnationId>,
    },
    Answer {
        from: SocketAddr,
        /// The largest group that the sender knows itself to be in.
        group: u32,
        pace: Pace,
    },
}

impl Format for Message {
    const NAME: &'static str = "a roll call";
    /// Lower numbers belong to heartbeats, which come by the same way.
    const VERSION: u8 = 65;
}

/// The hosts whose leases are not known to have ended, other than this one. Each address has the
/// incarnation that is most likely there now.
pub(super) type Roll = BTreeMap<SocketAddr, IncarnationId>;

/// One host's side of the roll call. It counts time in rounds, so a pause of this host does not
/// look like the silence of the others.
#[derive(Clone)]
pub(super) struct RollCall {
    address: SocketAddr,
    me: IncarnationId,
    roll: Roll,
    round: u32,
    /// The latest call from each caller whose group has this host.
    callers: BTreeMap<SocketAddr, HeardCall>,
    /// How many calls it has made, and in which round it made the last.
    calls: u32,
    called_in: u32,
    /// The last round in which it was in a majority.
    in_majority_in: u32,
    /// The latest answer of each host that has answered one of the last [`WINDOW`] calls.
    answers: BTreeMap<SocketAddr, HeardAnswer>,
}

#[derive(Clone)]
struct HeardCall {
    round: u32,
    group: u32,
    is_majority: bool,
    /// Whether it spares this host from calling the roll itself.
    is_followed: bool,
    room: Room,
    resigning: Vec<IncarnationId>,
}

#[derive(Clone, Copy)]
struct HeardAnswer {
    call: u32,
    group: u32,
    pace: Pace,
}

/// What a host is to do in one round.
#[derive(Debug, PartialEq)]
pub(super) enum Turn {
    /// Nothing, and its lease is to show no group: another host calls the roll.
    Follow,
    /// Nothing, until its next call is due.
    Wait,
    /// Send these calls, and show this group in its lease if it is news.
    Call { calls: Vec<(SocketAddr, Message)>, group: Option<Group>, is_news: bool },
}

impl RollCall {
    pub fn new(address: SocketAddr, me: IncarnationId) -> Self {
        Self {
            address,
            me,
            roll: Roll::new(),
            round: 0,
            callers: BTreeMap::new(),
            calls: 0,
            called_in: 0,
            in_majority_in: 0,
            answers: BTreeMap::new(),
        }
    }

    /// Takes this host's present incarnation, and the hosts that it knows of.
    pub fn set_roll(&mut self, me: IncarnationId, mut roll: Roll) {
        roll.remove(&self.address);
        self.answers.retain(|address, _| roll.contains_key(address));
        (self.me, self.roll) = (me, roll);
    }

    /// Begins the next round.
    pub fn tick(&mut self, pace: Pace) -> Turn {
        self.round += 1;
        self.callers.retain(|_, call| self.round - call.round <= WINDOW);
        if self.is_in_majority() {
            self.in_majority_in = self.round;
        }
        if self.is_following() {
            self.answers.clear();
            return Turn::Follow;
        }
        let pause = (self.round - self.in_majority_in) / BACKOFF_ONE_IN;
        if self.round - self.called_in < pause.min(MAX_ROUNDS_BETWEEN_CALLS) {
            return Turn::Wait;
        }
        // Loss must err towards staying. So a host tells others only of those that answered its
        // last call, and believes of itself that it reaches all who answered any of the last few.
        let size = 1 + self.answers.values().filter(|it| it.call == self.calls).count() as u32;
        let group = (size > 1).then_some(Group { size, call: self.calls, free: None });
        // A group that seems whole is shown too, less often: a host that has resigned, or has just
        // started, may be cut off without being on the roll.
        let is_news = size < self.fleet() || self.calls.is_multiple_of(SHOW_WHOLE_GROUP_EVERY);
        self.answers.retain(|_, answer| self.calls - answer.call < WINDOW);
        (self.calls, self.called_in) = (self.calls + 1, self.round);
        let (from, caller, room) = (self.address, self.me, self.own_room(pace));
        let resigning = pace.resigner().into_iter().chain(self.own_resigning());
        let resigning: Vec<_> = resigning.take(MAX_NAMED_RESIGNING).collect();
        let call = |&to| {
            let group = if self.answers.contains_key(&to) { self.own_group() } else { 0 };
            let resigning = resigning.clone();
            (to, Message::Call { from, caller, group, fleet: self.fleet(), room, resigning })
        };
        Turn::Call { calls: self.roll.keys().map(call).collect(), group, is_news }
    }

    /// Takes a datagram, and returns the one to send back, if any.
    pub fn receive(&mut self, message: Message, pace: Pace) -> Option<(SocketAddr, Message)> {
        match message {
            Message::Call { from, caller, group, fleet, room, resigning } => {
                let is_majority = group * 2 > fleet.max(self.fleet());
                if group > 0 {
                    let (round, is_followed) = (self.round, caller < self.me && is_majority);
                    let call =
                        HeardCall { round, group, is_majority, is_followed, room, resigning };
                    self.callers.insert(from, call);
                }
                Some((from, Message::Answer { from: self.address, group: self.group(), pace }))
            }
            Message::Answer { from, group, pace } => {
                if self.roll.contains_key(&from) {
                    self.answers.insert(from, HeardAnswer { call: self.calls, group, pace });
                }
                None
            }
        }
    }

    /// A host that has just started first listens for a caller.
    fn is_following(&self) -> bool {
        self.round <= WINDOW || self.callers.values().any(|call| call.is_followed)
    }

    /// How many hosts there are, with this one.
    pub fn fleet(&self) -> u32 {
        1 + self.roll.len() as u32
    }

    fn own_group(&self) -> u32 {
        1 + self.answers.len() as u32
    }

    /// The size of the largest group that this host is in: its own, or that of a caller.
    fn group(&self) -> u32 {
        self.callers.values().map(|call| call.group).fold(self.own_group(), u32::max)
    }

    /// Whether no group that lacks this host can be larger than one that has it.
    pub fn is_in_majority(&self) -> bool {
        self.is_following()
            || self.own_group() * 2 > self.fleet()
            || self.callers.values().any(|call| call.is_majority)
    }

    /// Whether a group of `size` is larger than any that this host is in, and out of its reach even
    /// through relays.
    pub fn is_outnumbered_by(&self, size: u32) -> bool {
        let relays = self.answers.values().filter(|answer| answer.group >= size).count() as u32;
        size > self.group() && relays * RELAYS_ONE_IN < size
    }

    /// Whether the host at `address` has answered one of the last few calls.
    pub fn reaches(&self, address: SocketAddr) -> bool {
        self.answers.contains_key(&address)
    }

    /// The same, if `host` is the incarnation that is most likely there.
    pub fn has_answered(&self, host: &Incarnation) -> bool {
        self.reaches(host.address) && self.roll.get(&host.address) == Some(&host.id)
    }

    /// The hosts that have not answered, in the order in which they would call the roll.
    pub fn unreached(&self) -> Vec<IncarnationId> {
        let silent = self.roll.iter().filter(|(address, _)| !self.answers.contains_key(address));
        let mut unreached: Vec<_> = silent.map(|(_, &id)| id).collect();
        unreached.sort_unstable();
        unreached
    }

    fn own_resigning(&self) -> impl Iterator<Item = IncarnationId> {
        self.answers.values().filter_map(|answer| answer.pace.resigner())
    }

    /// The hosts that are resigning for being slow, by their own word or by that of a caller.
    pub fn resigning(&self) -> BTreeSet<IncarnationId> {
        let named = self.callers.values().flat_map(|call| &call.resigning).copied();
        named.chain(self.own_resigning()).collect()
    }

    fn own_room(&self, pace: Pace) -> Room {
        self.answers.values().map(|answer| answer.pace).chain([pace]).collect()
    }

    /// The room in the largest group that this host is in.
    pub fn room(&self, pace: Pace) -> Room {
        let largest = self.callers.values().max_by_key(|call| call.group);
        let larger = largest.filter(|call| call.group > self.own_group());
        larger.map_or_else(|| self.own_room(pace), |call| call.room)
    }
}
