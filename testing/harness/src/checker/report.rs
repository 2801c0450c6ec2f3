//! What a check found: for each promise, how often it was put to the test and where it broke.

use std::collections::BTreeMap;
use std::fmt;

use crate::checker::Promise;
use crate::checker::call::Op;

/// One bug can break a promise thousands of times; the first few tell the story.
const EXAMPLES_KEPT: usize = 5;

/// One breach of a promise, with its evidence.
#[derive(Clone, Debug)]
pub struct Violation {
    /// When it was seen.
    pub at_us: u64,
    /// What is wrong, then the exchanges that show it, one a line.
    pub evidence: String,
}

impl Violation {
    pub(crate) fn at(at_us: u64, evidence: String) -> Self {
        Self { at_us, evidence }
    }

    pub(crate) fn shown_by(what: impl fmt::Display, ops: &[&Op<'_>]) -> Self {
        let lines: String = ops.iter().map(|op| format!("\n{}", op.exchange)).collect();
        let at_us = ops.iter().map(|op| op.done_us()).max().unwrap_or(0);
        Self { at_us, evidence: format!("{what}{lines}") }
    }
}

/// How one promise fared.
#[derive(Clone, Debug, Default)]
pub struct Tally {
    /// Observations that could have shown it broken.
    pub tested: u64,
    /// Those that did.
    pub broken: u64,
    /// The first few of them.
    pub examples: Vec<Violation>,
}

/// The verdict on a record.
#[derive(Clone, Debug, Default)]
pub struct Report {
    tallies: BTreeMap<Promise, Tally>,
    /// Witnesses' machines that could not be replayed to the end, though nothing was seen broken.
    pub unreplayed: Vec<String>,
}

impl Report {
    /// The promises that the record put to the test.
    pub fn tallies(&self) -> impl Iterator<Item = (Promise, &Tally)> {
        self.tallies.iter().map(|(promise, tally)| (*promise, tally))
    }

    /// The promises that were broken.
    pub fn broken(&self) -> Vec<Promise> {
        self.tallies().filter(|(_, tally)| tally.broken > 0).map(|(promise, _)| promise).collect()
    }

    /// How many observations could have shown `promise` broken.
    pub fn tested(&self, promise: Promise) -> u64 {
        self.tallies.get(&promise).map_or(0, |tally| tally.tested)
    }

    pub(crate) fn held(&mut self, promise: Promise) {
        self.tallies.entry(promise).or_default().tested += 1;
    }

    pub(crate) fn violated(&mut self, promise: Promise, violation: Violation) {
        self.judge(promise, false, || violation);
    }

    pub(crate) fn judge(&mut self, promise: Promise, held: bool, why: impl FnOnce() -> Violation) {
        let tally = self.tallies.entry(promise).or_default();
        tally.tested += 1;
        if !held {
            tally.broken += 1;
            if tally.examples.len() < EXAMPLES_KEPT {
                tally.examples.push(why());
            }
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{:<20}{:<14}{:>12}", "promise", "verdict", "observations")?;
        for (promise, tally) in self.tallies() {
            let verdict = match tally.broken {
                0 => "held".to_owned(),
                times => format!("BROKEN x{times}"),
            };
            let (id, summary) = (promise.id(), promise.summary());
            writeln!(f, "{id:<20}{verdict:<14}{:>12}  {summary}", tally.tested)?;
        }
        let untested: Vec<_> =
            Promise::ALL.iter().filter(|p| self.tested(**p) == 0).map(|p| p.id()).collect();
        if !untested.is_empty() {
            writeln!(f, "not put to the test: {}", untested.join(", "))?;
        }
        if !self.unreplayed.is_empty() {
            writeln!(f, "too much in doubt to replay to the end: {}", self.unreplayed.join(", "))?;
        }
        for (promise, tally) in self.tallies() {
            for example in &tally.examples {
                writeln!(f, "\n{}: {}", promise.id(), example.evidence.replace('\n', "\n    "))?;
            }
        }
        Ok(())
    }
}
