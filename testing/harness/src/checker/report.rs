//! What a check found: for each promise, how often it was put to the test and where it broke.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::checker::Promise;
use crate::checker::call::Op;
use crate::checker::faults::Faults;
use crate::history::Fault;

/// One bug can break a promise thousands of times, and the first few are enough to find it.
const EXAMPLES_KEPT: usize = 5;

/// What is kept of an operation that a later violation may have to quote.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Evidence {
    pub sent_us: u64,
    pub done_us: u64,
    line: Arc<str>,
}

impl From<&Op<'_>> for Evidence {
    fn from(op: &Op<'_>) -> Self {
        Self { sent_us: op.sent_us(), done_us: op.done_us(), line: op.exchange.to_string().into() }
    }
}

/// One breach of a promise, with its evidence.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Violation {
    /// When it was seen.
    pub at_us: u64,
    /// What is wrong, then the exchanges that show it, one a line.
    pub evidence: Arc<str>,
}

impl Violation {
    pub(crate) fn at(at_us: u64, evidence: String) -> Self {
        Self { at_us, evidence: evidence.into() }
    }

    pub(crate) fn shown_by(what: impl fmt::Display, ops: &[&Op<'_>]) -> Self {
        Self::citing(what, &Vec::from_iter(ops.iter().copied().map(Evidence::from)))
    }

    pub(crate) fn citing<'a>(
        what: impl fmt::Display,
        evidence: impl IntoIterator<Item = &'a Evidence>,
    ) -> Self {
        let (mut at_us, mut text) = (0, what.to_string());
        for it in evidence {
            (at_us, text) = (at_us.max(it.done_us), text + "\n" + &it.line);
        }
        Self::at(at_us, text)
    }

    /// Adds the requests that may be to blame under a heading, if there are any.
    pub(crate) fn and(self, heading: &str, suspects: Vec<&Evidence>) -> Self {
        if suspects.is_empty() {
            return self;
        }
        let cited = Self::citing(heading, suspects).evidence;
        Self::at(self.at_us, format!("{}\n{cited}", self.evidence))
    }
}

/// A machine went back to saved state. Whether that was lawful depends on the faults.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Rollback {
    /// The machine.
    pub machine: String,
    /// The host that had answered last.
    pub host: String,
    /// Whether an epoch passed that no client saw, and that may have been on any host.
    pub skipped_an_epoch: bool,
    /// Whether the next epoch was on that host too, so that no other host had claimed the machine.
    pub has_stayed: bool,
    /// When the request was sent that woke the guest which was lost.
    pub woke_us: u64,
    /// When the last request was sent that this guest answered.
    pub from_us: u64,
    /// What to report if no fault excuses it.
    pub violation: Violation,
}

/// How one promise fared.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Tally {
    /// Observations that could have shown it broken.
    pub tested: u64,
    /// Those that did.
    pub broken: u64,
    /// The first few of them.
    pub examples: Vec<Violation>,
}

/// The verdict on a history.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    tallies: BTreeMap<Promise, Tally>,
    /// Guests' answers whose counter and digest were right.
    pub right: u64,
    /// Those whose digest could not be judged, because a request of unknown fate may have written
    /// the pages.
    pub undecided: u64,
    /// How often a machine answered from a new epoch.
    pub new_epochs: u64,
    /// Each time that it had gone back as well.
    pub rollbacks: Vec<Rollback>,
    /// Sequential clients' machines that could not be replayed to the end, though nothing was seen
    /// broken.
    pub unreplayed: Vec<String>,
}

impl Report {
    /// The promises that the history put to the test.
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

    /// How many observations showed a promise broken.
    pub fn violations(&self) -> u64 {
        self.tallies.values().fold(0, |sum, tally| sum.saturating_add(tally.broken))
    }

    /// The first few violations of each promise, for people.
    pub fn examples(&self) -> Vec<String> {
        let examples = self.tallies().flat_map(|(promise, tally)| {
            let indented = tally.examples.iter().map(|it| it.evidence.replace('\n', "\n    "));
            indented.map(move |evidence| format!("{}: {evidence}", promise.id()))
        });
        examples.collect()
    }

    /// The violation that was seen first.
    pub fn first_violation(&self) -> Option<(Promise, &Violation)> {
        let firsts =
            self.tallies().filter_map(|(promise, it)| Some((promise, it.examples.first()?)));
        firsts.min_by_key(|(_, violation)| violation.at_us)
    }

    /// Adds the verdict on other machines.
    pub fn merge(&mut self, other: &Self) {
        let add = |sum: &mut u64, more| *sum = sum.saturating_add(more);
        for (promise, theirs) in other.tallies() {
            let ours = self.tallies.entry(promise).or_default();
            add(&mut ours.tested, theirs.tested);
            add(&mut ours.broken, theirs.broken);
            ours.examples.extend_from_slice(&theirs.examples);
            ours.examples.truncate(EXAMPLES_KEPT);
        }
        add(&mut self.right, other.right);
        add(&mut self.undecided, other.undecided);
        add(&mut self.new_epochs, other.new_epochs);
        self.rollbacks.extend_from_slice(&other.rollbacks);
        self.unreplayed.extend_from_slice(&other.unreplayed);
    }

    /// Counts each rollback that none of `faults` excuses as a violation. Call it once.
    pub fn judge_rollbacks(&mut self, faults: &[Fault]) {
        for rollback in self.rollbacks.clone() {
            let excused = Faults(faults).may_lose(&rollback);
            self.judge(Promise::BackOnlyOnCrash, excused, || rollback.violation);
        }
    }

    pub(crate) fn held(&mut self, promise: Promise) {
        self.tallies.entry(promise).or_default().tested += 1;
    }

    pub(crate) fn violated(&mut self, promise: Promise, violation: Violation) {
        self.judge(promise, false, || violation);
    }

    pub(crate) fn judge(&mut self, promise: Promise, held: bool, why: impl FnOnce() -> Violation) {
        let tally = self.tallies.entry(promise).or_default();
        tally.tested = tally.tested.saturating_add(1);
        if !held {
            tally.broken = tally.broken.saturating_add(1);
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
        self.examples().iter().try_for_each(|example| writeln!(f, "\n{example}"))
    }
}
