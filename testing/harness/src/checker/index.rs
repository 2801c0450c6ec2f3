//! A history sorted for checking: every operation in the order sent, and the same by name and life.

use std::collections::{BTreeMap, BTreeSet};

use crate::checker::call::{Call, Effect, Op};
use crate::checker::faults::Faults;
use crate::history::{Echo, Healed, History};

pub(crate) struct Index<'r> {
    /// In the order sent.
    pub ops: Vec<Op<'r>>,
    pub echoes: &'r [Echo],
    pub faults: Faults<'r>,
    pub healed: Option<&'r Healed>,
    pub roomy: bool,
}

/// Everything done under one name, in the order sent. The fork that makes it is included.
pub(crate) struct Name<'h> {
    pub name: &'h str,
    pub ops: Vec<&'h Op<'h>>,
}

/// One machine: a name from one acknowledged delete to the next.
pub(crate) struct Life<'h> {
    pub name: &'h str,
    /// The acknowledged create or fork that made it.
    pub birth: &'h Op<'h>,
    /// In the order sent.
    pub ops: Vec<&'h Op<'h>>,
}

impl<'r> Index<'r> {
    pub fn new(history: &'r History) -> Self {
        let mut exchanges: Vec<_> = history.exchanges.iter().collect();
        exchanges.sort_by_key(|exchange| (exchange.sent_us, exchange.done_us));
        let mut keys = BTreeSet::new();
        let ops = exchanges.into_iter().map(|exchange| {
            let repeat = exchange.request.key.as_ref().is_some_and(|key| !keys.insert(key));
            Op::new(exchange, repeat)
        });
        Self {
            ops: ops.collect(),
            echoes: &history.echoes,
            faults: Faults(&history.faults),
            healed: history.healed.as_ref(),
            roomy: history.header.roomy,
        }
    }

    pub fn names(&self) -> Vec<Name<'_>> {
        let mut names: BTreeMap<&str, Vec<&Op<'_>>> = BTreeMap::new();
        for op in &self.ops {
            let child = op.claims().filter(|child| Some(*child) != op.machine.as_deref());
            for name in op.machine.as_deref().into_iter().chain(child) {
                names.entry(name).or_default().push(op);
            }
        }
        names.into_iter().map(|(name, ops)| Name { name, ops }).collect()
    }
}

impl<'h> Name<'h> {
    /// The creates and forks that tried to claim this name.
    pub fn claims(&self) -> impl Iterator<Item = &'h Op<'h>> {
        self.ops.iter().copied().filter(|op| op.claims() == Some(self.name))
    }

    /// The deletes that did or may have taken effect.
    pub fn deletes(&self) -> impl Iterator<Item = &'h Op<'h>> {
        let ops = self.ops.iter().copied();
        ops.filter(|op| matches!(op.call, Call::Delete) && op.effect != Effect::Refused)
    }

    /// The claims and deletes alone, to ask many times whether the machine existed.
    pub fn existence(&self) -> Existence<'h> {
        let claims = self.claims().filter(|op| op.effect != Effect::Refused).collect();
        Existence { claims, deletes: self.deletes().collect() }
    }

    pub fn lives(&self) -> Vec<Life<'h>> {
        let ends: Vec<_> = self.deletes().filter(|op| op.is_done()).map(Op::done_us).collect();
        let mut lives: BTreeMap<usize, Vec<&Op<'_>>> = BTreeMap::new();
        for op in &self.ops {
            let earlier_lives = ends.iter().filter(|end_us| **end_us < op.sent_us()).count();
            lives.entry(earlier_lives).or_default().push(op);
        }
        let lives = lives.into_values().filter_map(|ops| {
            let birth = *ops.iter().find(|op| op.is_done() && op.claims() == Some(self.name))?;
            Some(Life { name: self.name, birth, ops })
        });
        lives.collect()
    }
}

impl Life<'_> {
    pub fn volume(&self) -> Option<&str> {
        match &self.birth.call {
            Call::Create { volume } => volume.as_deref(),
            _ => None,
        }
    }

    /// Whether it is of another image than `probe`, and so writes to its disks unasked.
    pub fn is_linux(&self) -> bool {
        self.birth.json()["image"].as_str().is_some_and(|image| image != "probe")
    }

    pub fn is_fork(&self) -> bool {
        matches!(self.birth.call, Call::Fork { .. })
    }
}

/// The calls that decide whether a name is in use.
pub(crate) struct Existence<'h> {
    pub claims: Vec<&'h Op<'h>>,
    pub deletes: Vec<&'h Op<'h>>,
}

impl<'h> Existence<'h> {
    /// The acknowledged claims by which the machine surely exists throughout `from_us..=to_us`.
    pub fn surely_made(&self, from_us: u64, to_us: u64) -> impl Iterator<Item = &'h Op<'h>> {
        standing(&self.claims, &self.deletes, |delete| delete.settled_us(), from_us, to_us)
    }

    /// The acknowledged deletes by which it is surely gone throughout `from_us..=to_us`.
    pub fn surely_deleted(&self, from_us: u64, to_us: u64) -> impl Iterator<Item = &'h Op<'h>> {
        // Once a key has been acknowledged, an earlier attempt with that key has been settled too.
        // Until then that attempt may have had its effect.
        let settled_us = |claim: &Op<'_>| {
            let key = &claim.exchange.request.key;
            let is_repeat = |it: &&&Op<'_>| key.is_some() && it.exchange.request.key == *key;
            let repeats = self.claims.iter().filter(|it| it.is_done() && !claim.is_done());
            repeats.filter(is_repeat).map(|it| it.done_us()).fold(claim.settled_us(), u64::min)
        };
        standing(&self.deletes, &self.claims, settled_us, from_us, to_us)
    }
}

/// Those of `acts` acknowledged before `from_us` that none of `undoers` can have undone by `to_us`.
fn standing<'a, 'h>(
    acts: &'a [&'h Op<'h>],
    undoers: &'a [&'h Op<'h>],
    settled_us: impl Fn(&Op<'_>) -> u64,
    from_us: u64,
    to_us: u64,
) -> impl Iterator<Item = &'h Op<'h>> {
    acts.iter().copied().filter(move |act| {
        let undoes = |undo: &&Op<'_>| undo.sent_us() <= to_us && act.sent_us() <= settled_us(undo);
        act.is_done() && act.done_us() < from_us && !undoers.iter().any(undoes)
    })
}
