//! The checks, one module for each way of looking at a history.

mod answers;
mod checkpoints;
mod contents;
mod counters;
mod doubts;
mod epochs;
mod failed;
mod names;
mod puts;
mod recovery;
mod replay;
mod volumes;
mod worlds;

use std::collections::BTreeMap;

use crate::checker::Report;
use crate::checker::call::{Call, Op};
use crate::checker::faults::Faults;
use crate::checker::index::{Index, Life, Name};
use crate::history::Role;

pub(super) use answers::check_answer;
pub(super) use contents::Contents;
pub(super) use counters::Counters;
pub(super) use epochs::Epochs;

pub(crate) fn run_all(index: &Index<'_>, report: &mut Report) {
    let names = index.names();
    let mut lives: Vec<_> = names.iter().flat_map(Name::lives).collect();
    // A parent comes before its forks.
    lives.sort_by_key(|life| life.birth.done_us());

    answers::check(index, report);
    let mut echoes: BTreeMap<&str, Vec<_>> = BTreeMap::new();
    for echo in index.echoes {
        epochs::check_stream_ends(echo, &index.faults, report);
        echoes.entry(&echo.machine).or_default().push(echo);
    }
    for name in &names {
        epochs::check(name, echoes.get(name.name).map_or(&[], Vec::as_slice), report);
    }
    for life in &lives {
        checkpoints::check(life, &index.faults, report);
        check_counters(life, &index.faults, report);
        puts::check(life, &index.faults, report);
    }
    replay::check(&lives, &index.faults, report);
    volumes::check(&lives, &index.faults, report);
    names::check(index, &names, report);
    recovery::check(index, &names, report);
}

fn check_counters(life: &Life<'_>, faults: &Faults<'_>, report: &mut Report) {
    // The pages of these machines are checked by `replay` and `puts`, or cannot be known.
    let changes_pages_unseen = |op: &&Op<'_>| {
        matches!(op.call, Call::Restore { .. }) || op.exchange.request.method == "PUT"
    };
    let is_opaque = life.birth.exchange.role == Role::Sequential
        || life.is_fork()
        || life.is_linux()
        || life.ops.iter().any(changes_pages_unseen);
    let contents = (!is_opaque).then(Contents::default);
    let mut counters = Counters::new(life.name, life.is_fork(), contents);
    let mut ops = life.ops.clone();
    ops.sort_by_key(|op| op.done_us());
    ops.into_iter().for_each(|op| counters.push(op, faults.deadline_us(op)));
    counters.advance(u64::MAX, report);
}
