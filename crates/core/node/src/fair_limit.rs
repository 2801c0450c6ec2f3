//! A limit that many holders share, and that no few of them can use up.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;

/// The amounts that a [`FairLimit`] allows, in whatever unit it counts.
#[derive(Clone, Copy)]
pub struct Quota {
    /// What all holders may have together.
    pub total: usize,
    /// What one may have. As much again of the total is kept for holders that have little.
    pub each: usize,
    /// What one may have while only that reserve is left.
    pub each_when_crowded: usize,
}

/// Counts what each holder has, and refuses at once what its [`Quota`] does not allow.
pub struct FairLimit<K>(Arc<Mutex<Usage<K>>>);

struct Usage<K> {
    quota: Quota,
    total: usize,
    by_holder: BTreeMap<K, usize>,
}

/// An amount that counts against a [`FairLimit`] until this is dropped.
pub struct Portion<K: Ord> {
    usage: Arc<Mutex<Usage<K>>>,
    holder: K,
    amount: usize,
}

impl<K: Ord + Clone> FairLimit<K> {
    /// A limit of which nothing is held.
    pub fn new(quota: Quota) -> Self {
        Self(Arc::new(Mutex::new(Usage { quota, total: 0, by_holder: BTreeMap::new() })))
    }

    /// Gives `holder` this much more, if it may have that.
    pub fn acquire(&self, holder: K, amount: usize) -> Option<Portion<K>> {
        let mut usage = self.0.lock();
        let Quota { total, each, each_when_crowded } = usage.quota;
        let most = if usage.total < total - each { each } else { each_when_crowded };
        let held = usage.by_holder.get(&holder).unwrap_or(&0) + amount;
        if held > most || usage.total + amount > total {
            return None;
        }
        usage.total += amount;
        usage.by_holder.insert(holder.clone(), held);
        Some(Portion { usage: self.0.clone(), holder, amount })
    }

    /// What all holders have together.
    pub fn total(&self) -> usize {
        self.0.lock().total
    }

    /// Whether nobody holds anything.
    pub fn is_empty(&self) -> bool {
        self.0.lock().by_holder.is_empty()
    }
}

impl<K: Ord> Drop for Portion<K> {
    fn drop(&mut self) {
        let mut usage = self.usage.lock();
        usage.total = usage.total.checked_sub(self.amount).expect("every portion was counted");
        match usage.by_holder.get_mut(&self.holder) {
            Some(held) if *held > self.amount => *held -= self.amount,
            _ => drop(usage.by_holder.remove(&self.holder)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn greedy_holders_leave_room_for_modest_ones() {
        let limit = FairLimit::new(Quota { total: 100, each: 30, each_when_crowded: 10 });
        let fill = |holder| Vec::from_iter(std::iter::from_fn(|| limit.acquire(holder, 5)));
        let held: Vec<_> = (0..7).map(fill).collect();
        assert_eq!(Vec::from_iter(held.iter().map(|it| 5 * it.len())), [30, 30, 10, 10, 10, 10, 0]);
        drop(held);
        assert!(limit.total() == 0 && limit.is_empty());
    }
}
