//! The checks, one module for each way of looking at a history.

mod answers;
mod counters;
mod digests;
mod epochs;
mod names;
mod recovery;
mod replay;
mod volumes;
mod worlds;

use crate::Report;
use crate::history::{History, Name};

pub(crate) fn run_all(history: &History<'_>, report: &mut Report) {
    let names = history.names();
    let mut lives: Vec<_> = names.iter().flat_map(Name::lives).collect();
    // A parent comes before its forks.
    lives.sort_by_key(|life| life.birth.done_us());

    answers::check(history, report);
    for name in &names {
        epochs::check(name, report);
    }
    for life in &lives {
        counters::check(life, &history.faults, report);
        digests::check(life, &history.faults, report);
    }
    replay::check(&lives, &history.faults, report);
    volumes::check(&lives, &history.faults, report);
    names::check(history, &names, report);
    recovery::check(history, &names, report);
}
