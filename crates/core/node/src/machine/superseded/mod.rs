//! A *superseded* guest: one whose machine was taken over while its host was silent.
//!
//! That host may only have been slow, and then it has the only copy of the guest's latest state. It may
//! no longer write, so the machine's present owner commits that state for it.
//!
//! ```text
//! old host                                  present owner
//!                                           its claim awaits the guest, and so keeps its packs   (here)
//! finds the machine taken
//! says so now and then, from here on ─────► awaits the guest for longer                          (here)
//! captures the guest, and ends it           (`transfer::capture`)
//! offers it, until it has an answer  ─────► reads the changed pages, and commits them in steps   (`transfer::arrival`)
//!                                           the last step makes the checkpoint `superseded-<epoch>`
//! forgets the guest                  ◄───── restores that, if nothing has been seen since        (`exposure`)
//! ```
//!
//! The old host keeps no state of a transfer, so any later owner can begin it again. This file has what
//! the record says of such guests, and does no I/O.

mod exposure;
mod shelf;

use std::collections::BTreeSet;

use roost_fence::record::{AwaitedGuest, Checkpoint, Machine, Snapshot};
use roost_types::{Code, Epoch, Error};

pub(super) use self::exposure::Exposure;
pub(crate) use self::shelf::{Coming, Shelf, Shelved};
use crate::calls::Superseded;
use crate::tuning::machine::{MAX_SUPERSEDED, SUPERSEDED_AWAITED_FOR, SUPERSEDED_KEPT_FOR};

const ID_PREFIX: &str = "superseded-";

/// The id of the checkpoint that keeps the guest of `epoch`.
pub(super) fn id_of(epoch: Epoch) -> String {
    format!("{ID_PREFIX}{epoch}")
}

/// An import gives a checkpoint a later epoch than its id names, and so makes it an ordinary one.
fn among(all: &[Checkpoint]) -> impl DoubleEndedIterator<Item = &Checkpoint> {
    all.iter()
        .filter(|it| it.id.strip_prefix(ID_PREFIX).is_some_and(|n| n.parse() == Ok(it.epoch.0)))
}

/// The id of the newest such checkpoint.
pub fn latest(machine: &Machine) -> Option<String> {
    Some(among(&machine.checkpoints).next_back()?.id.clone())
}

fn awaited_until(now_unix_ms: u64) -> u64 {
    now_unix_ms + SUPERSEDED_AWAITED_FOR.as_millis() as u64
}

/// Has the `claim` of a machine keep all that its guest may page from, as it was `before`, in `epoch`.
pub(super) fn await_guest(claim: &mut Machine, before: &Machine, epoch: Epoch, now_unix_ms: u64) {
    if claim.awaited.len() >= MAX_SUPERSEDED {
        claim.awaited.remove(0);
    }
    let saved = Snapshot { resume: None, ..before.saved.clone() };
    let (until_unix_ms, held) = (awaited_until(now_unix_ms), before.held.clone());
    claim.awaited.push(AwaitedGuest::new(epoch, until_unix_ms, saved, held));
}

/// Lets go of the packs of the guests that have not come in time. Every entry does this.
pub(super) fn stop_awaiting(machine: &mut Machine, now_unix_ms: u64) {
    machine.awaited.retain(|it| it.until_unix_ms > now_unix_ms);
}

/// Gives more time to the guest of `epoch`, whose host is back. That changes the record only now and then.
///
/// A second claim that was in doubt may have given that guest a later epoch than its host knows of.
pub(super) fn await_longer(machine: &mut Machine, epoch: Epoch, now_unix_ms: u64) {
    let until_unix_ms = awaited_until(now_unix_ms);
    if let Some(awaited) = machine.awaited.iter_mut().find(|it| it.epoch >= epoch)
        && awaited.until_unix_ms < now_unix_ms.midpoint(until_unix_ms)
    {
        awaited.until_unix_ms = until_unix_ms;
    }
}

/// Returns the checkpoint that has `guest`, or None if that is awaited. It refuses any other.
pub(super) fn check_offer<'a>(
    machine: &'a Machine,
    guest: &Superseded,
) -> Result<Option<&'a Checkpoint>, Error> {
    let kept = among(&machine.checkpoints).find(|it| it.epoch == guest.epoch);
    let is_awaited = machine.awaited.iter().any(|it| it.epoch == guest.epoch);
    if machine.birth != guest.birth || kept.is_none() && !is_awaited {
        return Err(Code::NotFound.because("its machine no longer awaits it"));
    }
    Ok(kept)
}

/// Notes a step of `guest`, after which the bucket has `part` of it. Its host is there, and so has more time.
pub(super) fn note_step(
    machine: &mut Machine,
    guest: &Superseded,
    part: Snapshot,
    now_unix_ms: u64,
) {
    if let Some(awaited) = machine.awaited.iter_mut().find(|it| it.epoch == guest.epoch) {
        (awaited.arrived, awaited.until_unix_ms) = (part, awaited_until(now_unix_ms));
    }
}

/// Keeps all of `guest`, which is in `whole`, even if the machine has no room for another checkpoint.
pub(super) fn keep(machine: &mut Machine, guest: &Superseded, whole: Snapshot, now_unix_ms: u64) {
    machine.awaited.retain(|it| it.epoch != guest.epoch);
    let Snapshot { memory, devices, disk, .. } = whole;
    let snapshot = Snapshot { memory, devices, disk, ..guest.base.clone() };
    let mut made = Checkpoint::new(id_of(guest.epoch), now_unix_ms, guest.epoch, snapshot.usable());
    made.service_counts = guest.service_counts;
    machine.checkpoints.push(made);
}

/// Each such checkpoint among `all`, with the date at which it is dropped.
pub(super) fn expiries(all: &[Checkpoint]) -> impl Iterator<Item = (&Checkpoint, u64)> {
    among(all).rev().enumerate().map(|(newer, it)| {
        let at_unix_ms = it.created_unix_ms + SUPERSEDED_KEPT_FOR.as_millis() as u64;
        (it, if newer < MAX_SUPERSEDED { at_unix_ms } else { 0 })
    })
}

/// When an entry will free something. A machine that has not changed since its takeover needs none.
pub fn next_expiry_unix_ms(machine: &Machine) -> Option<u64> {
    let costs_space = |awaited: &&AwaitedGuest| {
        let saved = BTreeSet::from_iter(machine.saved.packs());
        awaited.packs().any(|pack| !saved.contains(&pack))
    };
    let of_packs = machine.awaited.iter().filter(costs_space).map(|it| it.until_unix_ms);
    of_packs.chain(expiries(&machine.checkpoints).map(|(_, at_unix_ms)| at_unix_ms)).min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_superseded_checkpoints_expire_after_a_week_or_behind_four_newer_ones() {
        let made = |(id, epoch)| Checkpoint::new(id, 1000, epoch, Snapshot::default());
        let (own, imported) = (("own".to_owned(), Epoch(1)), (id_of(Epoch(0)), Epoch(1)));
        let ids = [own, imported].into_iter().chain((1..=5).map(Epoch).map(|it| (id_of(it), it)));
        let all = Vec::from_iter(ids.map(made));
        let dates =
            Vec::from_iter(expiries(&all).map(|(it, at_unix_ms)| (&it.id[11..], at_unix_ms)));
        let in_a_week = 1000 + 7 * 24 * 3600 * 1000;
        assert_eq!(
            dates,
            [("5", in_a_week), ("4", in_a_week), ("3", in_a_week), ("2", in_a_week), ("1", 0)]
        );
    }
}
