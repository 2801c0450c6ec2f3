//! Incarnations that are over, as the bucket showed it. Unlike a verdict of SWIM, this is never taken back.

use std::collections::{BTreeMap, BTreeSet};

use roost_types::IncarnationId;
use serde::{Deserialize, Serialize};

use crate::hash::{self, PARTS, Sums};
use crate::message::Id;

/// How many incarnations are remembered: twenty restarts of every host in a fleet of 400.
const MAX_FACTS: usize = 8192;

/// How far an incarnation is gone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Fate {
    /// Its lease was revoked and has run out. Its rows stay until others have taken them over.
    Ended,
    /// Its lease is deleted, and its rows are dropped.
    Retired,
}

/// One incarnation's fate.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Fact {
    pub incarnation: Id,
    pub fate: Fate,
    /// A logical clock, so that all hosts forget the same facts first and none teaches them back.
    pub tick: u32,
}

/// The newest facts.
#[derive(Default)]
pub struct Fates {
    by_incarnation: BTreeMap<IncarnationId, (Fate, u32)>,
    by_age: BTreeSet<(u32, IncarnationId)>,
    sums: Sums,
}

impl Fates {
    pub fn get(&self, incarnation: IncarnationId) -> Option<Fate> {
        self.by_incarnation.get(&incarnation).map(|&(fate, _)| fate)
    }

    pub fn is_retired(&self, incarnation: IncarnationId) -> bool {
        self.get(incarnation) == Some(Fate::Retired)
    }

    /// A fact that is newer than all known here.
    pub fn stamp(&self, incarnation: IncarnationId, fate: Fate) -> Fact {
        let tick = self.by_age.last().map_or(0, |&(tick, _)| tick.saturating_add(1));
        Fact { incarnation: incarnation.into(), fate, tick }
    }

    /// Takes a fact in, and says whether the incarnation is now further gone than was known.
    pub fn merge(&mut self, fact: Fact) -> bool {
        let incarnation = IncarnationId::from(fact.incarnation);
        let (known, told) =
            (self.by_incarnation.get(&incarnation).copied(), (fact.fate, fact.tick));
        if known >= Some(told) {
            return false;
        }
        self.forget(incarnation);
        self.by_incarnation.insert(incarnation, told);
        self.by_age.insert((fact.tick, incarnation));
        hash::toggle(&mut self.sums, incarnation, detail(told));
        if self.by_incarnation.len() > MAX_FACTS
            && let Some(&(_, oldest)) = self.by_age.first()
        {
            self.forget(oldest);
        }
        self.get(incarnation) > known.map(|(fate, _)| fate)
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

    /// Every fact, the newest first.
    pub fn all(&self) -> impl Iterator<Item = Fact> {
        self.by_age.iter().rev().filter_map(|&(tick, incarnation)| {
            Some(Fact { incarnation: incarnation.into(), fate: self.get(incarnation)?, tick })
        })
    }

    /// The facts of one part, the newest first.
    pub fn in_part(&self, part: usize) -> impl Iterator<Item = Fact> {
        self.all().filter(move |fact| hash::part(fact.incarnation.into(), PARTS) == part)
    }
}

fn detail((fate, tick): (Fate, u32)) -> u64 {
    u64::from(tick) << 1 | fate as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hosts_forget_the_same_facts_in_whatever_order_they_heard_them() {
        let facts: Vec<Fact> = (0..MAX_FACTS as u32 + 500)
            .map(|tick| Fact {
                incarnation: IncarnationId(tick.into()).into(),
                fate: Fate::Retired,
                tick,
            })
            .collect();
        let (mut forwards, mut backwards) = (Fates::default(), Fates::default());
        for (early, late) in facts.iter().zip(facts.iter().rev()) {
            forwards.merge(*early);
            backwards.merge(*late);
        }
        assert_eq!(forwards.all().count(), MAX_FACTS);
        assert_eq!(forwards.sums(), backwards.sums());
        assert!(!forwards.merge(facts[0]), "a forgotten fact is not news");
        assert!(forwards.is_retired(IncarnationId(500)));
    }

    #[test]
    fn a_retired_run_stays_retired() {
        let mut fates = Fates::default();
        assert!(fates.merge(fates.stamp(IncarnationId(1), Fate::Retired)));
        assert!(!fates.merge(fates.stamp(IncarnationId(1), Fate::Ended)));
        assert!(fates.is_retired(IncarnationId(1)));
    }
}
