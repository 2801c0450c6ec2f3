//! Whether a sequential client's checkpoints are there, and whether a host knows of its own
//! restores. What a checkpoint holds is the replay's business.

use std::collections::BTreeMap;

use crate::checker::call::{Call, Effect, Op};
use crate::checker::faults::Faults;
use crate::checker::index::Life;
use crate::checker::{Promise, Report, Violation};
use crate::history::Role;

pub(super) fn check(life: &Life<'_>, faults: &Faults<'_>, report: &mut Report) {
    if life.birth.exchange.role != Role::Sequential {
        return;
    }
    // By id: the acknowledged call that made or deleted it. One that is in doubt is left out.
    let mut known: BTreeMap<String, &Op<'_>> = BTreeMap::new();
    // By the host that was asked: its last restore.
    let mut restores: BTreeMap<&str, &Op<'_>> = BTreeMap::new();
    for &op in life.ops.iter().filter(|op| op.machine.as_deref() == Some(life.name)) {
        for (id, decider) in &known {
            let Some(is_there) = shows(op, id) else { continue };
            let was_made = matches!(decider.call, Call::Checkpoint);
            report.judge(Promise::CheckpointKept, is_there == was_made, || {
                let what = if was_made { "it is gone" } else { "it is still there" };
                Violation::shown_by(format!("checkpoint {id}: {what}"), &[decider, op])
            });
        }
        match (&op.call, op.effect) {
            (Call::Delete, Effect::Done | Effect::Unknown) => return,
            (Call::Checkpoint, Effect::Done) => {
                known.extend(op.json()["id"].as_str().map(|id| (id.to_owned(), op)));
            }
            (Call::DeleteCheckpoint(id), Effect::Done) => drop(known.insert(id.clone(), op)),
            (Call::DeleteCheckpoint(id), Effect::Unknown) => drop(known.remove(id)),
            (Call::Restore { .. }, Effect::Done) => drop(restores.insert(&op.exchange.via, op)),
            (Call::Status, Effect::Done) => {
                if let Some(restore) = restores.get(op.exchange.via.as_str()) {
                    check_status(restore, op, faults, report);
                }
            }
            _ => {}
        }
    }
}

/// Whether the answer to `op` shows the checkpoint to be there; none if it does not tell.
fn shows(op: &Op<'_>, id: &str) -> Option<bool> {
    match &op.call {
        Call::ListCheckpoints => {
            Some(op.json()["checkpoints"].as_array()?.iter().any(|it| it["id"] == id))
        }
        Call::Restore { checkpoint } | Call::Fork { checkpoint: Some(checkpoint), .. }
            if checkpoint == id =>
        {
            (op.is_done() || op.exchange.status() == Some(404)).then(|| op.is_done())
        }
        _ => None,
    }
}

fn check_status(restore: &Op<'_>, status: &Op<'_>, faults: &Faults<'_>, report: &mut Report) {
    if !faults.may_restart(&status.exchange.via, restore.sent_us(), status.done_us()) {
        let held = status.json()["epoch"].as_u64() >= restore.epoch();
        report.judge(Promise::OwnWrites, held, || {
            Violation::shown_by("a host shows an epoch from before its restore", &[restore, status])
        });
    }
}
