//! The incarnations whose leases the bucket showed to be over. SWIM may change its mind about a
//! member, but a departure is never taken back. The set is a CRDT too: the later stage wins.

use std::collections::{BTreeMap, BTreeSet};

use roost_types::{IncarnationId, Instant};
use serde::{Deserialize, Serialize};

use crate::hash::{self, PARTS, Sums};
use crate::message::Id;

/// How many departures are remembered: twenty restarts of every host in a fleet of 400. Hosts
/// compare sums of these, so the number is part of the protocol and must be the same on all.
const MAX_DEPARTURES: usize = 8192;

/// How far an incarnation has got in leaving the fleet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Stage {
    /// Its lease has ended. Its rows stay until others have taken them over.
    Ended,
    /// Its lease is deleted, and its rows are dropped.
    Retired,
}

/// Says that an incarnation has left the fleet.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Departure {
    pub incarnation: Id,
    pub stage: Stage,
    /// A Lamport clock. All hosts forget the lowest first, so none relearns what the others forgot.
    pub tick: u32,
}

/// The newest departures.
#[derive(Default)]
pub struct Departures {
    by_incarnation: BTreeMap<IncarnationId, (Stage, u32)>,
    by_age: BTreeSet<(u32, IncarnationId)>,
    /// When this host first heard of each.
    heard_at: BTreeMap<IncarnationId, Instant>,
    sums: Sums,
}

impl Departures {
    pub fn get(&self, incarnation: IncarnationId) -> Option<Stage> {
        self.by_incarnation.get(&incarnation).map(|&(stage, _)| stage)
    }

    pub fn heard_at(&self, incarnation: IncarnationId) -> Option<Instant> {
        self.heard_at.get(&incarnation).copied()
    }

    pub fn is_retired(&self, incarnation: IncarnationId) -> bool {
        self.get(incarnation) == Some(Stage::Retired)
    }

    /// A departure that is newer than all known here.
    pub fn stamp(&self, incarnation: IncarnationId, stage: Stage) -> Departure {
        let tick = self.by_age.last().map_or(0, |&(tick, _)| tick.saturating_add(1));
        Departure { incarnation: incarnation.into(), stage, tick }
    }

    /// Takes a departure in, and says whether the incarnation has reached a later stage than was
    /// known.
    pub fn merge(&mut self, departure: Departure, now: Instant) -> bool {
        let incarnation = IncarnationId::from(departure.incarnation);
        let (known, told) =
            (self.by_incarnation.get(&incarnation).copied(), (departure.stage, departure.tick));
        if known >= Some(told) {
            return false;
        }
        self.forget(incarnation);
        self.by_incarnation.insert(incarnation, told);
        self.heard_at.entry(incarnation).or_insert(now);
        self.by_age.insert((departure.tick, incarnation));
        hash::toggle(&mut self.sums, incarnation, detail(told));
        if self.by_incarnation.len() > MAX_DEPARTURES
            && let Some(&(_, oldest)) = self.by_age.first()
        {
            self.forget(oldest);
            self.heard_at.remove(&oldest);
        }
        self.get(incarnation) > known.map(|(stage, _)| stage)
    }

    fn forget(&mut self, incarnation: IncarnationId) {
        if let Some(known) = self.by_incarnation.remove(&incarnation) {
            self.by_age.remove(&(known.1, incarnation));
            hash::toggle(&mut self.sums, incarnation, detail(known));
        }
    }

    pub fn sums(&self) -> Sums {
        self.sums
    }

    /// Every departure, the newest first.
    pub fn all(&self) -> impl Iterator<Item = Departure> {
        self.by_age.iter().rev().filter_map(|&(tick, incarnation)| {
            Some(Departure { incarnation: incarnation.into(), stage: self.get(incarnation)?, tick })
        })
    }

    /// The departures of one part, the newest first.
    pub fn in_part(&self, part: usize) -> impl Iterator<Item = Departure> {
        self.all().filter(move |departure| hash::part(departure.incarnation.into(), PARTS) == part)
    }
}

fn detail((stage, tick): (Stage, u32)) -> u64 {
    u64::from(tick) << 1 | stage as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hosts_forget_the_same_departures_in_whatever_order_they_heard_them() {
        let departures: Vec<Departure> = (0..MAX_DEPARTURES as u32 + 500)
            .map(|tick| Departure {
                incarnation: IncarnationId(tick.into()).into(),
                stage: Stage::Retired,
                tick,
            })
            .collect();
        let (mut forwards, mut backwards) = (Departures::default(), Departures::default());
        for (early, late) in departures.iter().zip(departures.iter().rev()) {
            forwards.merge(*early, Instant::default());
            backwards.merge(*late, Instant::default());
        }
        assert_eq!(forwards.all().count(), MAX_DEPARTURES);
        assert_eq!(forwards.sums(), backwards.sums());
        assert!(
            !forwards.merge(departures[0], Instant::default()),
            "a forgotten departure is not news"
        );
        assert!(forwards.is_retired(IncarnationId(500)));
    }

    #[test]
    fn a_retired_incarnation_stays_retired() {
        let mut departures = Departures::default();
        assert!(
            departures
                .merge(departures.stamp(IncarnationId(1), Stage::Retired), Instant::default())
        );
        assert!(
            !departures.merge(departures.stamp(IncarnationId(1), Stage::Ended), Instant::default())
        );
        assert!(departures.is_retired(IncarnationId(1)));
    }
}
