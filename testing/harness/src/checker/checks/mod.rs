//! The checks, one module for each way of looking at a history.

mod answers;
mod checkpoints;
mod counters;
mod digests;
mod epochs;
mod names;
mod puts;
mod recovery;
mod replay;
mod volumes;
mod worlds;

use std::collections::BTreeMap;

use crate::checker::Report;
use crate::checker::history::{History, Name};

pub(crate) fn run_all(history: &History<'_>, report: &mut Report) {
    let names = history.names();
    let mut lives: Vec<_> = names.iter().flat_map(Name::lives).collect();
    // A parent comes before its forks.
    lives.sort_by_key(|life| life.birth.done_us());

    answers::check(history, report);
    let mut echoes: BTreeMap<&str, Vec<_>> = BTreeMap::new();
    for echo in history.echoes {
        epochs::check_stream_ends(echo, &history.faults, report);
        echoes.entry(&echo.machine).or_default().push(echo);
    }
    for name in &names {
        epochs::check(name, echoes.get(name.name).map_or(&[], Vec::as_slice), report);
    }
    for life in &lives {
        checkpoints::check(life, &history.faults, report);
        counters::check(life, &history.faults, report);
        digests::check(life, &history.faults, report);
        puts::check(life, &history.faults, report);
    }
    replay::check(&lives, &history.faults, report);
    volumes::check(&lives, &history.faults, report);
    names::check(history, &names, report);
    recovery::check(history, &names, report);
}
