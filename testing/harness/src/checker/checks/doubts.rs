//! The pages that requests of unknown fate may write.
//!
//! At every gap in the counter all of them are in doubt. Nearly all were so already, so this hands
//! out a page once, and again only when it has been made sure since.

use std::collections::{BTreeMap, BTreeSet};

use roost_client::probe::Space;

use super::contents::Place;

#[derive(Clone, Default)]
pub(super) struct Doubts {
    /// How many requests that were sent at each time write each page.
    writers: BTreeMap<(Place, u64), u32>,
    /// For memory and then for the disks: the pages that may be sure though they have a writer,
    /// each with a time no later than when its first writer was sent.
    to_doubt: [BTreeSet<(u64, Place)>; 2],
    /// How many pages of disks are written by the requests that were sent at each time.
    disk_writes: BTreeMap<u64, u32>,
}

fn is_on_disk(place: Place) -> bool {
    place.0 != Space::Memory
}

fn count_down<K: Ord>(counts: &mut BTreeMap<K, u32>, key: K) {
    let count = counts.get_mut(&key).expect("it was counted");
    *count -= 1;
    if *count == 0 {
        counts.remove(&key);
    }
}

impl Doubts {
    pub fn add(&mut self, place: Place, sent_us: u64) {
        *self.writers.entry((place, sent_us)).or_default() += 1;
        if is_on_disk(place) {
            *self.disk_writes.entry(sent_us).or_default() += 1;
        }
        self.made_sure(place);
    }

    pub fn remove(&mut self, place: Place, sent_us: u64) {
        count_down(&mut self.writers, (place, sent_us));
        if is_on_disk(place) {
            count_down(&mut self.disk_writes, sent_us);
        }
        if self.to_doubt[usize::from(is_on_disk(place))].remove(&(sent_us, place)) {
            self.made_sure(place);
        }
    }

    /// Notes that `place` must be handed out again, if it has a writer.
    pub fn made_sure(&mut self, place: Place) {
        let first = self.writers.range((place, 0)..=(place, u64::MAX)).next();
        let first = first.map(|((_, sent_us), _)| (*sent_us, place));
        self.to_doubt[usize::from(is_on_disk(place))].extend(first);
    }

    /// The same for every page.
    pub fn all_made_sure(&mut self) {
        let places = BTreeSet::from_iter(self.writers.keys().map(|(place, _)| *place));
        places.into_iter().for_each(|place| self.made_sure(place));
    }

    /// Whether a request that was sent by `time_us` writes to a disk.
    pub fn has_disk_write(&self, time_us: u64) -> bool {
        self.disk_writes.first_key_value().is_some_and(|(sent_us, _)| *sent_us <= time_us)
    }

    /// The pages that a request sent by `time_us` writes, but for those that are unsure already.
    /// The caller must make them unsure.
    pub fn take(&mut self, time_us: u64, only_disks: bool) -> Vec<Place> {
        let mut places = Vec::new();
        for pages in &mut self.to_doubt[usize::from(only_disks)..] {
            while pages.first().is_some_and(|(sent_us, _)| *sent_us <= time_us) {
                places.extend(pages.pop_first().map(|(_, place)| place));
            }
        }
        places
    }
}
