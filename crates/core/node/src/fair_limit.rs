//! A limit that many holders share, and that no few of them can use up.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::oneshot;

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

/// Counts what each holder has. What its [`Quota`] does not allow is refused, or has to wait.
pub struct FairLimit<K: Ord + Clone>(Arc<Mutex<Usage<K>>>);

struct Usage<K: Ord + Clone> {
    quota: Quota,
    total: usize,
    by_holder: BTreeMap<K, usize>,
    /// The holders that wait, each with its own queue. The one that was served last is at the back.
    waiting: VecDeque<(K, VecDeque<Waiter<K>>)>,
}

struct Waiter<K: Ord + Clone> {
    amount: usize,
    answer: oneshot::Sender<Portion<K>>,
}

/// An amount that counts against a [`FairLimit`] until this is dropped.
pub struct Portion<K: Ord + Clone> {
    usage: Arc<Mutex<Usage<K>>>,
    holder: K,
    amount: usize,
}

impl<K: Ord + Clone> FairLimit<K> {
    /// A limit of which nothing is held.
    pub fn new(quota: Quota) -> Self {
        let (by_holder, waiting) = Default::default();
        Self(Arc::new(Mutex::new(Usage { quota, total: 0, by_holder, waiting })))
    }

    /// Gives `holder` this much more, if it may have that.
    pub fn acquire(&self, holder: K, amount: usize) -> Option<Portion<K>> {
        let is_taken = self.0.lock().take(&holder, amount);
        is_taken.then(|| Portion { usage: self.0.clone(), holder, amount })
    }

    /// Gives `holder` this much more, once it may have that. Holders take turns, so the length of one's
    /// queue delays no other. The caller sets the deadline, by dropping this.
    pub async fn wait_for(&self, holder: K, amount: usize) -> Portion<K> {
        let (answer, portion) = oneshot::channel();
        {
            let mut usage = self.0.lock();
            if usage.take(&holder, amount) {
                return Portion { usage: self.0.clone(), holder, amount };
            }
            let waiter = Waiter { amount, answer };
            match usage.waiting.iter_mut().find(|(other, _)| *other == holder) {
                Some((_, queue)) => {
                    while queue.pop_front_if(|it| it.answer.is_closed()).is_some() {}
                    queue.push_back(waiter);
                }
                None => usage.waiting.push_back((holder, [waiter].into())),
            }
        }
        portion.await.expect("a waiter stays in its queue until it is served")
    }

    /// What all holders have together.
    pub fn total(&self) -> usize {
        self.0.lock().total
    }

    /// Whether `holder` holds anything.
    pub fn is_held_by(&self, holder: &K) -> bool {
        self.0.lock().by_holder.contains_key(holder)
    }

    /// Whether nobody holds anything.
    pub fn is_empty(&self) -> bool {
        self.0.lock().by_holder.is_empty()
    }
}

impl<K: Ord + Clone> Usage<K> {
    /// Counts `amount` as the holder's, if it may have that.
    fn take(&mut self, holder: &K, amount: usize) -> bool {
        let Quota { total, each, each_when_crowded } = self.quota;
        let most = if self.total < total - each { each } else { each_when_crowded };
        let held = self.by_holder.get(holder).unwrap_or(&0) + amount;
        if held > most || self.total + amount > total {
            return false;
        }
        self.total += amount;
        self.by_holder.insert(holder.clone(), held);
        true
    }

    fn give_back(&mut self, holder: &K, amount: usize) {
        self.total = self.total.checked_sub(amount).expect("every portion was counted");
        match self.by_holder.get_mut(holder) {
            Some(held) if *held > amount => *held -= amount,
            _ => drop(self.by_holder.remove(holder)),
        }
    }

    /// The next waiter that may have its amount, which is then counted.
    fn serve_next(&mut self) -> Option<(K, Waiter<K>)> {
        let mut place = 0;
        while let Some((holder, queue)) = self.waiting.get_mut(place) {
            while queue.pop_front_if(|it| it.answer.is_closed()).is_some() {}
            let holder = holder.clone();
            match queue.front().map(|first| first.amount) {
                None => drop(self.waiting.remove(place)),
                Some(amount) if self.take(&holder, amount) => {
                    let mut served = self.waiting.remove(place)?;
                    let waiter = served.1.pop_front()?;
                    self.waiting.push_back(served);
                    return Some((holder, waiter));
                }
                Some(_) => place += 1,
            }
        }
        None
    }
}

impl<K: Ord + Clone> Drop for Portion<K> {
    fn drop(&mut self) {
        let mut usage = self.usage.lock();
        usage.give_back(&self.holder, self.amount);
        let served = Vec::from_iter(std::iter::from_fn(|| usage.serve_next()));
        // A portion whose waiter has just gone is dropped here, and needs the lock for that.
        drop(usage);
        for (holder, Waiter { amount, answer }) in served {
            drop(answer.send(Self { usage: self.usage.clone(), holder, amount }));
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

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

    #[test]
    fn a_holder_waits_for_one_turn_of_each_other_however_long_their_queues_are() {
        let limit = FairLimit::new(Quota { total: 1, each: 1, each_when_crowded: 1 });
        let mut running = limit.acquire('a', 1);
        let mut waiting =
            Vec::from_iter("aaxabbc".chars().map(|it| Box::pin(limit.wait_for(it, 1))));
        assert!(waiting.iter_mut().all(|it| it.now_or_never().is_none()));
        drop(waiting.remove(2));
        let mut order = String::new();
        while running.take().is_some() {
            waiting.retain_mut(|it| it.now_or_never().map(|it| running = Some(it)).is_none());
            order.extend(running.as_ref().map(|it| it.holder));
        }
        assert_eq!(order, "abcaba");
        assert!(limit.is_empty() && limit.0.lock().waiting.is_empty());
    }
}
