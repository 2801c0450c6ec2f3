//! Who is in the fleet as this host sees it, and their rendezvous ranking.

use std::collections::BTreeMap;

use roost_types::{HostName, Incarnation, IncarnationId, Instant, Zone};
use serde::{Deserialize, Serialize};

use crate::hash;
use crate::tuning::LATE_ROW_TIMEOUT;

/// Whether a member seems to be there. It is a hint: healthy hosts are sometimes held to be dead.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Status {
    /// It answers.
    Alive,
    /// It has missed a probe, and has a few seconds to refute the suspicion.
    Suspect,
    /// It did not refute a suspicion, has not been heard from yet, or has ended.
    Dead,
}

/// The counts in a host's load report. All are zero until its first report has arrived.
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
    /// The largest guest that its memory has room for beside those that are running, rounded down
    /// to a power of two, so that it seldom changes.
    pub spare_mib: u32,
    /// Its guest drivers, one bit each.
    pub drivers: roost_types::Drivers,
    /// What it runs Linux guests on, which says whose memory it can resume.
    pub platform: Option<roost_types::Platform>,
    /// How it is doing, unless its build does not say. This is sent apart from the rest.
    #[serde(skip)]
    pub condition: Option<crate::Condition>,
}

impl Summary {
    /// The `spare_mib` of a host that is restarting in place. It is no power of two, and older hosts
    /// ignore the room of one that is draining.
    pub const RESTARTING: u32 = u32::MAX;

    /// Whether it has promised to be back in a moment, with its guests.
    pub fn is_restarting(&self) -> bool {
        self.draining && self.spare_mib == Self::RESTARTING
    }

    /// The parts that others place machines by, and so must hear of soon.
    pub(crate) fn urgent(&self) -> impl PartialEq + use<> {
        let is_full = self.machines >= self.slots;
        (self.slots, is_full, self.draining, self.spare_mib, self.drivers, self.platform)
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
    /// Its zone, if it has one and that has been heard.
    pub zone: Option<Zone>,
}

/// What this host records of one member.
pub struct MemberState {
    pub incarnation: Incarnation,
    pub status: Status,
    /// When the status last changed.
    pub since: Instant,
    /// When it last stopped being alive.
    pub missed_at: Instant,
    /// When it died, if it is dead. A return that was too short for its rows to arrive does not count.
    pub out_of_touch_since: Instant,
    /// When this host first heard of it.
    pub met_at: Instant,
    returned_at: Instant,
    name_hash: u64,
}

impl MemberState {
    /// The member's rendezvous score for a key. The member with the lowest should act on the key.
    /// Only the host's name is hashed, so a host that restarts is given the keys that it has
    /// cached. Live hosts of one name are told apart by their addresses.
    pub fn score(&self, key_hash: u64) -> (u64, IncarnationId) {
        (hash::pair(self.name_hash, key_hash), self.incarnation.id)
    }
}

/// Every known incarnation that has not been retired, this host's among them.
#[derive(Default)]
pub struct MemberList {
    by_id: BTreeMap<IncarnationId, MemberState>,
    live: usize,
}

impl MemberList {
    pub fn get(&self, incarnation: IncarnationId) -> Option<&MemberState> {
        self.by_id.get(&incarnation)
    }

    pub fn status(&self, incarnation: IncarnationId) -> Status {
        self.get(incarnation).map_or(Status::Dead, |member| member.status)
    }

    pub fn all(&self) -> impl Iterator<Item = &MemberState> {
        self.by_id.values()
    }

    /// The members that are not dead.
    pub fn live(&self) -> impl Iterator<Item = &MemberState> {
        self.all().filter(|member| member.status != Status::Dead)
    }

    pub fn dead(&self) -> impl Iterator<Item = &MemberState> {
        self.all().filter(|member| member.status == Status::Dead)
    }

    pub fn count(&self) -> usize {
        self.by_id.len()
    }

    pub fn live_count(&self) -> usize {
        self.live
    }

    /// Records a status, and says whether the member was dead or unknown before and is live now.
    pub fn set(&mut self, incarnation: &Incarnation, status: Status, now: Instant) -> bool {
        let member = self.by_id.entry(incarnation.id).or_insert_with(|| MemberState {
            incarnation: incarnation.clone(),
            status: Status::Dead,
            since: now,
            missed_at: now,
            out_of_touch_since: now,
            met_at: now,
            returned_at: now,
            name_hash: hash::text(incarnation.host.as_str()),
        });
        let (was_live, is_live) = (member.status != Status::Dead, status != Status::Dead);
        if member.status != status {
            tracing::debug!(host = %incarnation.host, incarnation = %incarnation.id, ?status, "a member's status changed");
            if member.status == Status::Alive {
                member.missed_at = now;
            }
            if !was_live {
                member.returned_at = now;
            } else if !is_live && now - member.returned_at >= LATE_ROW_TIMEOUT {
                member.out_of_touch_since = now;
            }
            (member.status, member.since) = (status, now);
        }
        self.live = self.live + usize::from(is_live) - usize::from(was_live);
        if is_live != was_live {
            self.hash_namesakes(&incarnation.host);
        }
        is_live && !was_live
    }

    /// Gives each live host called `name` a hash of its own, or they would share one host's keys.
    fn hash_namesakes(&mut self, name: &HostName) {
        let is_namesake =
            |it: &&mut MemberState| it.status != Status::Dead && it.incarnation.host == *name;
        let namesakes = Vec::from_iter(self.by_id.values_mut().filter(is_namesake));
        let is_shared =
            namesakes.windows(2).any(|it| it[0].incarnation.address != it[1].incarnation.address);
        for member in namesakes {
            member.name_hash = match is_shared {
                true => hash::text(&format!("{name} {}", member.incarnation.address)),
                false => hash::text(name.as_str()),
            };
        }
    }

    pub fn remove(&mut self, incarnation: IncarnationId) {
        if let Some(member) = self.by_id.remove(&incarnation).filter(|it| it.status != Status::Dead)
        {
            self.live -= 1;
            self.hash_namesakes(&member.incarnation.host);
        }
    }
}
