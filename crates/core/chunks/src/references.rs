//! How many things refer to each pack of a manifest. A pack that nothing refers to is deleted, and
//! reading the whole map to confirm that would cost too much. So the count is guarded in two ways.
//!
//! 1. It carries a checksum of the slots that it counts, and a pack is unused only when both are
//!    zero. That catches a count which was wrong before this commit, or a chunk released twice.
//! 2. Every commit works the counts out a second time, from the difference between the old map and
//!    the new ([`reconcile`]). That catches a step of the commit which forgot to count.
//!
//! A pack that fails either test is *leaked*: the space keeps it until the space itself is deleted,
//! the host logs an error, and `roost fsck` reports it. The commit goes on, because failing it would
//! cost a guest its unsaved state.

use std::collections::BTreeMap;

use crate::manifest::{Layer, Layout};
use crate::pack::{PackNumber, Place};

/// The pages, map nodes and working set lists that lie in one pack. Pages may share a slot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct References {
    pub count: u32,
    /// The sum of their slots, each counted from 1.
    pub checksum: u64,
}

impl References {
    /// What a count that was found to be wrong becomes. It never changes again.
    pub const LEAKED: Self = Self { count: u32::MAX, checksum: 0 };

    /// One reference to each of so many slots.
    pub fn to_all(slots: u32) -> Self {
        Self { count: slots, checksum: u64::from(slots) * (u64::from(slots) + 1) / 2 }
    }

    pub fn is_unused(self) -> bool {
        self == Self::default()
    }

    /// Whether the count says how much is in use.
    pub fn is_counted(self) -> bool {
        self != Self::LEAKED
    }

    pub fn add(&mut self, slot: u32) {
        self.set(self.count.checked_add(1), self.checksum.checked_add(u64::from(slot) + 1));
    }

    pub fn remove(&mut self, slot: u32) {
        self.set(self.count.checked_sub(1), self.checksum.checked_sub(u64::from(slot) + 1));
    }

    fn set(&mut self, count: Option<u32>, checksum: Option<u64>) {
        *self = match count.zip(checksum) {
            Some((count, checksum)) if self.is_counted() && (count == 0) == (checksum == 0) => {
                Self { count, checksum }
            }
            _ => Self::LEAKED,
        };
    }
}

/// Leaks every pack of `new` whose count is not that of `old` with the map's changes applied. The
/// pages that changed were at `removed`, and are now at `added`.
pub(crate) fn reconcile(
    old: &Layout,
    new: &mut Layout,
    added: impl Iterator<Item = Place>,
    removed: impl Iterator<Item = Place>,
) {
    let mut expected: BTreeMap<PackNumber, References> =
        old.packs.iter().map(|(&number, pack)| (number, pack.references)).collect();
    for place in added.chain(metadata(new, old)) {
        expected.entry(place.pack).or_default().add(place.slot);
    }
    for place in removed.chain(metadata(old, new)) {
        expected.entry(place.pack).or_default().remove(place.slot);
    }
    for (number, pack) in &mut new.packs {
        if expected.get(number).copied().unwrap_or_default() != pack.references {
            pack.references = References::LEAKED;
        }
        let was_counted = old.packs.get(number).is_none_or(|old| old.references.is_counted());
        if was_counted && !pack.references.is_counted() {
            tracing::error!(pack = %pack.id, "a pack's references are miscounted, so it is kept");
            metrics::counter!("roost_chunks_miscounted_packs_total").increment(1);
        }
    }
}

/// Where `layout` has its working set's list, and the layers of its map that `other` lacks.
fn metadata<'a>(layout: &'a Layout, other: &'a Layout) -> impl Iterator<Item = Place> + 'a {
    let layers = layout.layers.iter().filter(|layer| !other.layers.contains(layer));
    layers.flat_map(Layer::places).chain(layout.working_set.iter().map(|chunk| chunk.place))
}

#[cfg(test)]
mod tests {
    use roost_types::{LogName, Position};

    use super::*;
    use crate::PackId;
    use crate::manifest::Pack;

    fn with_one_pack(references: References) -> Layout {
        let log = LogName::machine(&"vole".parse().unwrap());
        let id = PackId { log, position: Position::default(), side: None };
        let pack = Pack { id, start: 0, slots: 2, references, frames: None };
        Layout { packs: [(0, pack)].into(), ..Layout::default() }
    }

    #[test]
    fn releasing_one_chunk_twice_does_not_pass_for_releasing_two() {
        for slot in [0, 1] {
            let mut references = References::to_all(2);
            references.remove(slot);
            references.remove(slot);
            assert_eq!(references, References::LEAKED);
            references.remove(1 - slot);
            references.add(slot);
            assert_eq!(references, References::LEAKED);
        }
    }

    /// Both pages of the pack are overwritten, and a third page comes to share the first slot.
    #[test]
    fn a_reference_that_a_commit_forgot_to_count_keeps_its_pack() {
        let [first, second] = [0, 1].map(|slot| Place { pack: 0, slot });
        let (old, right) = (with_one_pack(References::to_all(2)), References::to_all(1));
        for (counted, kept) in [(right, right), (References::default(), References::LEAKED)] {
            let mut new = with_one_pack(counted);
            reconcile(&old, &mut new, [first].into_iter(), [first, second].into_iter());
            assert_eq!(new.packs[&0].references, kept);
        }
    }
}
