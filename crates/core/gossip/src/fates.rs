//! Runs that are over, as the bucket showed it. Unlike a verdict of SWIM, this is never taken back.

use std::collections::{BTreeMap, BTreeSet};

use roost_types::RunId;
use serde::{Deserialize, Serialize};

use crate::hash::{self, PARTS, Sums};
use crate::message::Id;

/// How many runs are remembered: twenty restarts of every host in a fleet of 400.
const MAX_FACTS: usize = 8192;

/// How far a run is gone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Fate {
    /// Its lease was revoked and has run out. Its rows stay until others have taken them over.
    Ended,
    /// Its lease is deleted, and its rows are dropped.
    Retired,
}

/// One run's fate.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Fact {
    pub run: Id,
    pub fate: Fate,
    /// A logical clock, so that all hosts forget the same facts first and none teaches them back.
    pub tick: u32,
}

/// The newest facts.
#[derive(Default)]
pub struct Fates {
    by_run: BTreeMap<RunId, (Fate, u32)>,
    by_age: BTreeSet<(u32, RunId)>,
    sums: Sums,
}

impl Fates {
    pub fn get(&self, run: RunId) -> Option<Fate> {
        self.by_run.get(&run).map(|&(fate, _)| fate)
    }

    pub fn is_retired(&self, run: RunId) -> bool {
        self.get(run) == Some(Fate::Retired)
    }

    /// A fact that is newer than all known here.
    pub fn stamp(&self, run: RunId, fate: Fate) -> Fact {
        let tick = self.by_age.last().map_or(0, |&(tick, _)| tick.saturating_add(1));
        Fact { run: run.into(), fate, tick }
    }

    /// Takes a fact in, and says whether the run is now further gone than was known.
    pub fn merge(&mut self, fact: Fact) -> bool {
        let run = RunId::from(fact.run);
        let (known, told) = (self.by_run.get(&run).copied(), (fact.fate, fact.tick));
        if known >= Some(told) {
            return false;
        }
        self.forget(run);
        self.by_run.insert(run, told);
        self.by_age.insert((fact.tick, run));
        hash::toggle(&mut self.sums, run, detail(told));
        if self.by_run.len() > MAX_FACTS
            && let Some(&(_, oldest)) = self.by_age.first()
        {
            self.forget(oldest);
        }
        self.get(run) > known.map(|(fate, _)| fate)
    }

    fn forget(&mut self, run: RunId) {
        if let Some(known) = self.by_run.remove(&run) {
            self.by_age.remove(&(known.1, run));
            hash::toggle(&mut self.sums, run, detail(known));
        }
    }

    pub fn sums(&self) -> Sums {
        self.sums
    }

    /// Every fact, the newest first.
    pub fn all(&self) -> impl Iterator<Item = Fact> {
        self.by_age
            .iter()
            .rev()
            .filter_map(|&(tick, run)| Some(Fact { run: run.into(), fate: self.get(run)?, tick }))
    }

    /// The facts of one part, the newest first.
    pub fn in_part(&self, part: usize) -> impl Iterator<Item = Fact> {
        self.all().filter(move |fact| hash::part(fact.run.into(), PARTS) == part)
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
            .map(|tick| Fact { run: RunId(tick.into()).into(), fate: Fate::Retired, tick })
            .collect();
        let (mut forwards, mut backwards) = (Fates::default(), Fates::default());
        for (early, late) in facts.iter().zip(facts.iter().rev()) {
            forwards.merge(*early);
            backwards.merge(*late);
        }
        assert_eq!(forwards.all().count(), MAX_FACTS);
        assert_eq!(forwards.sums(), backwards.sums());
        assert!(!forwards.merge(facts[0]), "a forgotten fact is not news");
        assert!(forwards.is_retired(RunId(500)));
    }

    #[test]
    fn a_retired_run_stays_retired() {
        let mut fates = Fates::default();
        assert!(fates.merge(fates.stamp(RunId(1), Fate::Retired)));
        assert!(!fates.merge(fates.stamp(RunId(1), Fate::Ended)));
        assert!(fates.is_retired(RunId(1)));
    }
}
