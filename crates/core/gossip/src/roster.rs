//! Who is in the fleet as this host sees it, and their rendezvous ranking.

use std::collections::BTreeMap;

use roost_types::{Instant, Run, RunId};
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

/// One run of a host.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Member {
    /// Who it is, and where.
    pub run: Run,
    /// Whether it seems to be there.
    pub status: Status,
    /// What it last said of itself.
    pub summary: Summary,
}

/// A member's place in the roster.
pub struct Seat {
    pub run: Run,
    pub status: Status,
    /// When the status last changed.
    pub since: Instant,
    name_hash: u64,
}

impl Seat {
    /// Sorts first for the member that should act on the key. Only the host's name counts, so a
    /// host that restarts is given the keys that its cache is warm for.
    pub fn place(&self, key_hash: u64) -> (u64, RunId) {
        (hash::pair(self.name_hash, key_hash), self.run.id)
    }
}

/// Every known run that has not been retired, this host's among them.
#[derive(Default)]
pub struct Roster {
    seats: BTreeMap<RunId, Seat>,
    live: usize,
}

impl Roster {
    pub fn get(&self, run: RunId) -> Option<&Seat> {
        self.seats.get(&run)
    }

    pub fn status(&self, run: RunId) -> Status {
        self.get(run).map_or(Status::Dead, |seat| seat.status)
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
    pub fn set(&mut self, run: &Run, status: Status, now: Instant) -> bool {
        let seat = self.seats.entry(run.id).or_insert_with(|| Seat {
            run: run.clone(),
            status: Status::Dead,
            since: now,
            name_hash: hash::text(run.host.as_str()),
        });
        let (was_live, is_live) = (seat.status != Status::Dead, status != Status::Dead);
        if seat.status != status {
            tracing::debug!(host = %run.host, run = %run.id, ?status, "a member's status changed");
            (seat.status, seat.since) = (status, now);
        }
        self.live = self.live + usize::from(is_live) - usize::from(was_live);
        is_live && !was_live
    }

    pub fn remove(&mut self, run: RunId) {
        if self.seats.remove(&run).is_some_and(|seat| seat.status != Status::Dead) {
            self.live -= 1;
        }
    }
}
