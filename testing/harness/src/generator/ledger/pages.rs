//! What a machine's pages should hold, now and at earlier counters.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::sync::Arc;

use roost_client::probe::{self, Read, Space, Write};

/// A machine that stays awake writes without end; its past is forgotten beyond this.
const MAX_UNDO: usize = 1 << 18;

pub(super) type Place = (Space, u32);

pub(super) fn places(space: Space, page: u64, count: u64) -> impl Iterator<Item = Place> {
    (page..page + count).map(move |page| (space, page as u32))
}

#[derive(Clone, Copy)]
struct Undo {
    counter: u64,
    place: Place,
    sum: u64,
    sure: bool,
}

/// How a digest compares with the pages that it was made from.
pub(super) enum Comparison {
    Equal,
    Different {
        expected: String,
    },
    /// Different, but some of the pages were guesses.
    Undecided,
}

/// Each page is kept as the sum of its words.
#[derive(Clone, Default)]
pub(super) struct Pages {
    /// What set-up wrote; a parent's forks share it.
    base: Arc<HashMap<Place, u64>>,
    changed: HashMap<Place, u64>,
    /// Pages whose sum is a guess, since a request that got no answer may have written them.
    unsure: BTreeSet<Place>,
    /// Volumes never go back, so they have no part in this.
    undo: VecDeque<Undo>,
    /// The lowest counter that `undo` can take the pages back to.
    remembered_from: u64,
}

impl Pages {
    pub fn write(&mut self, writes: &[Write], counter: u64) {
        for write in writes {
            for place in places(write.space, write.page, write.count) {
                let sure = !self.unsure.remove(&place);
                if write.space != Space::Volume {
                    self.undo.push_back(Undo { counter, place, sum: self.sum(place), sure });
                }
                self.changed.insert(place, probe::page_sum(write.seed, place.1.into()));
            }
        }
        if let Some(excess) = self.undo.len().checked_sub(MAX_UNDO + 1) {
            self.forget_through(self.undo[excess].counter);
        }
    }

    /// An equal digest also confirms the guesses that went into it.
    pub fn compare(&mut self, reads: &[Read], digest: Option<&str>) -> Comparison {
        let read = || reads.iter().flat_map(|read| places(read.space, read.page, read.count));
        let expected = probe::digest_hex(read().map(|place| self.sum(place)));
        if digest == Some(&expected) {
            if !self.unsure.is_empty() {
                read().for_each(|place| _ = self.unsure.remove(&place));
            }
            Comparison::Equal
        } else if read().any(|place| self.unsure.contains(&place)) {
            Comparison::Undecided
        } else {
            Comparison::Different { expected }
        }
    }

    /// These pages may hold something else, now and in the remembered past.
    pub fn doubt(&mut self, places: BTreeSet<Place>) {
        // A busy machine's past is long, and this is called for each answer while a doubt stands.
        if places.iter().any(|place| place.0 != Space::Volume) {
            let doubted = self.undo.iter_mut().filter(|undo| places.contains(&undo.place));
            doubted.for_each(|undo| undo.sure = false);
        }
        self.unsure.extend(places);
    }

    /// Doubts all that was written after `counter`, volumes apart.
    pub fn doubt_after(&mut self, counter: u64) {
        let doubted = if counter < self.remembered_from {
            self.written().filter(|place| place.0 != Space::Volume).collect()
        } else {
            self.undo.iter().filter(|undo| undo.counter > counter).map(|undo| undo.place).collect()
        };
        self.doubt(doubted);
    }

    /// Takes memory and root disk back to how they were at `counter`, or as near as is remembered.
    pub fn go_back(&mut self, counter: u64) {
        while let Some(undo) = self.undo.pop_back_if(|undo| undo.counter > counter) {
            self.changed.insert(undo.place, undo.sum);
            if undo.sure {
                self.unsure.remove(&undo.place)
            } else {
                self.unsure.insert(undo.place)
            };
        }
    }

    /// Memory is zero again, and the root disk is from some moment that is not known.
    pub fn boot(&mut self) {
        let mut kept = HashMap::new();
        for place in self.written().filter(|place| place.0 != Space::Memory) {
            kept.insert(place, self.sum(place));
        }
        let mut unsure = std::mem::take(&mut self.unsure);
        unsure.retain(|place| place.0 != Space::Memory);
        unsure.extend(kept.keys().filter(|place| place.0 == Space::Disk));
        *self = Self { changed: kept, unsure, ..Self::default() };
    }

    pub fn forget_through(&mut self, counter: u64) {
        while self.undo.pop_front_if(|undo| undo.counter <= counter).is_some() {}
        self.remembered_from = self.remembered_from.max(counter);
    }

    /// Makes the present, at `counter`, the base that clones share.
    pub fn seal(&mut self, counter: u64) {
        Arc::make_mut(&mut self.base).extend(std::mem::take(&mut self.changed));
        self.undo = VecDeque::new();
        self.remembered_from = counter;
    }

    /// The pages of memory that a write would make sure again.
    pub fn unsure_memory(&self) -> impl Iterator<Item = u64> {
        self.unsure.iter().filter(|place| place.0 == Space::Memory).map(|place| place.1.into())
    }

    fn written(&self) -> impl Iterator<Item = Place> {
        self.base.keys().chain(self.changed.keys()).copied()
    }

    fn sum(&self, place: Place) -> u64 {
        self.changed.get(&place).or_else(|| self.base.get(&place)).copied().unwrap_or(0)
    }
}
