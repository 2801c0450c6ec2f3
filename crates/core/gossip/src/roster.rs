//! Who is in the fleet as this host sees it, and their rendezvous ranking.

use std::collections::BTreeMap;

use roost_types::{Incarnation, IncarnationId, Instant};
use serde::{Deserialize, Serialize};

use crate::hash;

/// What this host makes of a member. It is a hint: healthy hosts are sometimes held to be dead.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Status {
    /// It answers.
    Alive,
    /// It has missed a probe, and has a few seconds to speak up.
    Suspect,
    /// It did not speak up, has not been heard from yet, or has ended.
    Dead,
}

/// What a host says of itself. All zero until it has been heard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    /// How many machines it may own.
    pub slots: u32,
    /// How many it owns.
    pub machines: u32,
    /// How many of them are awake.
    pub running: u32,
    /// Whether it is giving its machines away.
    pub draining: bool,
    /// Its guest drivers, one bit each.
    pub drivers: roost_types::Drivers,
}

impl Summary {
    /// What others place machines by, and so must hear of soon.
    pub(crate) fn urgent(&self) -> impl PartialEq + use<> {
        (self.slots, self.machines >= self.slots, self.draining, self.drivers)
    }
}

/// One incarnation of a host.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Member {
    /// Who it is, and where.
    pub incarnation: Incarnation,
    /// Whether it seems to be there.
    pub status: Status,
    /// What it last said of itself.
    pub summary: Summary,
}

/// A member's place in the roster.
pub struct Seat {
    pub incarnation: Incarnation,
    pub status: Status,
    /// When the status last changed.
    pub since: Instant,
    name_hash: u64,
}

impl Seat {
    /// Sorts first for the member that should act on the key. Only the host's name counts, so a
    /// host that restarts is given the keys that its cache is warm for.
    pub fn place(&self, key_hash: u64) -> (u64, IncarnationId) {
        (hash::pair(self.name_hash, key_hash), self.incarnation.id)
    }
}

/// Every known run that has not been retired, this host's among them.
#[derive(Default)]
pub struct Roster {
    seats: BTreeMap<IncarnationId, Seat>,
    live: usize,
}

impl Roster {
    pub fn get(&self, incarnation: IncarnationId) -> Option<&Seat> {
        self.seats.get(&incarnation)
    }

    pub fn status(&self, incarnation: IncarnationId) -> Status {
        self.get(incarnation).map_or(Status::Dead, |seat| seat.status)
    }

    pub fn all(&self) -> impl Iterator<Item = &Seat> {
        self.seats.values()
    }

    /// The members that are not dead.
    pub fn live(&self) -> impl Iterator<Item = &Seat> {
        self.all().filter(|seat| seat.status != Status::Dead)
    }

    pub fn dead(&self) -> impl Iterator<Item = &Seat> {
        self.all().filter(|seat| seat.status == Status::Dead)
    }

    pub fn count(&self) -> usize {
        self.seats.len()
    }

    pub fn live_count(&self) -> usize {
        self.live
    }

    /// Records a status, and says whether that brought the member to life.
    pub fn set(&mut self, incarnation: &Incarnation, status: Status, now: Instant) -> bool {
        let seat = self.seats.entry(incarnation.id).or_insert_with(|| Seat {
            incarnation: incarnation.clone(),
            status: Status::Dead,
            since: now,
            name_hash: hash::text(incarnation.host.as_str()),
        });
        let (was_live, is_live) = (seat.status != Status::Dead, status != Status::Dead);
        if seat.status != status {
            tracing::debug!(host = %incarnation.host, incarnation = %incarnation.id, ?status, "a member's status changed");
            (seat.status, seat.since) = (status, now);
        }
        self.live = self.live + usize::from(is_live) - usize::from(was_live);
        is_live && !was_live
    }

    pub fn remove(&mut self, incarnation: IncarnationId) {
        if self.seats.remove(&incarnation).is_some_and(|seat| seat.status != Status::Dead) {
            self.live -= 1;
        }
    }
}
