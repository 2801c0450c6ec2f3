//! What the keys in a listing of a log show, without any of the objects being read.

use std::collections::BTreeSet;

use roost_chunks::PackId;
use roost_types::Position;

/// The side tag of a progress mark. Like any side pack, it shows that the entry before it landed.
pub(crate) const PROGRESS_TAG: u64 = 0;
/// The side tag of an empty object which says that the damaged entry at its position may be a fence
/// entry.
pub(crate) const MAY_FENCE_TAG: u64 = 1;

/// The last entry of each generation, which is its fence entry if it has one yet, and any damaged
/// entry that may be a fence entry.
pub fn fence_entries(objects: &[PackId]) -> BTreeSet<Position> {
    let entries: BTreeSet<_> =
        objects.iter().filter(|object| object.side.is_none()).map(|entry| entry.position).collect();
    let mut generation = None;
    let is_last =
        |position: &Position| generation.replace(position.generation) != Some(position.generation);
    let damaged = objects.iter().filter(|object| object.side == Some(MAY_FENCE_TAG));
    entries.into_iter().rev().filter(is_last).chain(damaged.map(|tag| tag.position)).collect()
}

/// Whether `object` is one of the empty marks that [`crate::damage`] leaves among a log's side
/// packs.
pub fn is_mark(object: &PackId) -> bool {
    matches!(object.side, Some(PROGRESS_TAG | MAY_FENCE_TAG))
}

pub(crate) fn last_entry(objects: &[PackId]) -> Option<Position> {
    objects.iter().filter(|object| object.side.is_none()).map(|entry| entry.position).max()
}
