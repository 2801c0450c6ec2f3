//! The one source of chance in a simulation.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};

/// Numbers that follow from a seed. Clones share the sequence.
#[derive(Clone)]
pub struct Chance(Arc<Mutex<SmallRng>>);

impl Chance {
    /// The sequence of `seed`.
    pub fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(SmallRng::seed_from_u64(seed))))
    }

    /// Any number.
    pub fn number(&self) -> u64 {
        self.0.lock().next_u64()
    }

    /// A number in `range`, which must not be empty.
    pub fn within(&self, range: Range<u64>) -> u64 {
        self.0.lock().random_range(range)
    }

    /// True `percent` times in a hundred.
    pub fn percent(&self, percent: u64) -> bool {
        percent > 0 && self.within(0..100) < percent
    }

    /// A time in `range`, given in milliseconds.
    pub fn millis(&self, range: Range<u64>) -> Duration {
        Duration::from_micros(self.within(range.start * 1000..range.end * 1000))
    }

    /// One of `items`, unless there are none.
    pub fn pick<T>(&self, items: impl IntoIterator<Item = T>) -> Option<T> {
        let mut items: Vec<T> = items.into_iter().collect();
        let count = items.len() as u64;
        (count > 0).then(|| items.swap_remove(self.within(0..count) as usize))
    }

    /// One of `items`.
    pub fn one_of<T: Copy, const N: usize>(&self, items: [T; N]) -> T {
        items[self.within(0..N as u64) as usize]
    }

    /// One of `items`, each as often as its weight says, unless all weigh nothing.
    pub fn weighted<T: Copy>(&self, items: &[(T, u64)]) -> Option<T> {
        let total: u64 = items.iter().map(|(_, weight)| weight).sum();
        let mut left = (total > 0).then(|| self.within(0..total))?;
        let found = items
            .iter()
            .find(|(_, weight)| left.checked_sub(*weight).map(|rest| left = rest).is_none());
        found.map(|(item, _)| *item)
    }
}
