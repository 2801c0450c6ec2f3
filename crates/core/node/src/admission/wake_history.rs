//! How often a machine has been woken, and so what its paused guest is worth.

use std::time::Duration;

use roost_types::Instant;

use crate::tuning::admission::WAKE_DECAY_TIME;

/// A machine's wakes on this host. Each counts for less the longer the machine has slept since.
#[derive(Clone, Copy, Default)]
pub(crate) struct WakeHistory {
    wakes: f32,
    asleep_since: Option<Instant>,
}

impl WakeHistory {
    pub fn has_wakes(&self) -> bool {
        self.wakes > 0.0
    }

    /// For how long the machine has slept, if it has run on this host.
    pub fn asleep_for(&self, now: Instant) -> Option<Duration> {
        self.asleep_since.map(|since| now - since)
    }

    pub fn note_sleep(&mut self, now: Instant) {
        self.asleep_since = Some(now);
    }

    pub fn note_wake(&mut self, now: Instant) {
        *self = Self { wakes: self.wakes * (-self.age(now)).exp() + 1.0, asleep_since: None };
    }

    /// Ranks a paused guest by the thaws that each of its `bytes` can be expected to earn. This is
    /// a logarithm, so that guests which have been idle for days can still be told apart.
    pub fn worth(&self, bytes: u64, now: Instant) -> f32 {
        (self.wakes / bytes.max(1) as f32).ln() - self.age(now)
    }

    fn age(&self, now: Instant) -> f32 {
        self.asleep_since.map_or(0.0, |since| (now - since).div_duration_f32(WAKE_DECAY_TIME))
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::Xoshiro256PlusPlus;
    use rand::{RngExt, SeedableRng};

    use super::*;

    const MACHINES: usize = 450;
    const WAKES: usize = 27_000;
    const BETWEEN_WAKES: Duration = Duration::from_micros(133_333);
    const AWAKE_FOR_WAKES: usize = 45;

    type Worth = fn(&WakeHistory, u64, Instant) -> f32;

    /// The rival: the guest that was paused longest ago goes first.
    fn recency(history: &WakeHistory, _: u64, now: Instant) -> f32 {
        -(now - history.asleep_since.unwrap()).as_secs_f32()
    }

    /// An hour of one host's reference load, with room for a quarter of its guests.
    #[derive(Debug)]
    struct Trace {
        /// The exponent of Zipf's law, by which machines are woken.
        skew: f64,
        mib: std::ops::Range<u64>,
        /// After so many wakes, other machines become the popular ones.
        shift_every: usize,
    }

    impl Trace {
        /// The share of wakes that are thaws, after the first ten minutes.
        fn hot_share(&self, worth: Worth) -> f64 {
            let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
            let sizes = [(); MACHINES].map(|()| random.random_range(self.mib.clone()));
            let weights: [_; MACHINES] = std::array::from_fn(|n| (n as f64 + 1.0).powf(-self.skew));
            let (budget, all) = (sizes.iter().sum::<u64>() / 4, weights.iter().sum::<f64>());
            let mut histories = [WakeHistory::default(); MACHINES];
            let (mut awake, mut paused) = (Vec::new(), Vec::<usize>::new());
            let (mut now, mut hot) = (Instant::default(), 0);
            for wake in 0..WAKES {
                now = now + BETWEEN_WAKES;
                let draw = || {
                    let mut left = random.random_range(0.0..all);
                    let rank = weights.iter().position(|weight| {
                        left -= weight;
                        left < 0.0
                    });
                    (rank.unwrap_or(0) + wake / self.shift_every * 170) % MACHINES
                };
                let woken = std::iter::repeat_with(draw).find(|it| !awake.contains(it)).unwrap();
                hot += usize::from(paused.contains(&woken) && wake >= WAKES / 6);
                paused.retain(|it| *it != woken);
                histories[woken].note_wake(now);
                awake.push(woken);
                if awake.len() > AWAKE_FOR_WAKES {
                    histories[awake[0]].note_sleep(now);
                    paused.push(awake.remove(0));
                }
                while paused.iter().map(|&it| sizes[it]).sum::<u64>() > budget {
                    let worth =
                        |at: &usize| worth(&histories[paused[*at]], sizes[paused[*at]], now);
                    let least = (0..paused.len()).min_by(|a, b| worth(a).total_cmp(&worth(b)));
                    paused.swap_remove(least.unwrap());
                }
            }
            hot as f64 / (WAKES - WAKES / 6) as f64
        }
    }

    #[test]
    fn evicting_by_worth_thaws_more_than_recency_while_popularity_lasts() {
        let traces = [
            (Trace { skew: 1.0, mib: 64..65, shift_every: WAKES }, 0.05),
            (Trace { skew: 1.0, mib: 30..134, shift_every: WAKES }, 0.05),
            (Trace { skew: 1.0, mib: 30..134, shift_every: WAKES / 12 }, 0.0),
            (Trace { skew: 0.0, mib: 64..65, shift_every: WAKES }, -0.01),
            // Recency wins if other machines are popular every minute.
            (Trace { skew: 1.0, mib: 64..65, shift_every: WAKES / 60 }, -0.15),
        ];
        for (trace, least_lead) in traces {
            let [ours, rival] = [WakeHistory::worth, recency].map(|it: Worth| trace.hot_share(it));
            println!("{trace:?}: {ours:.3} by worth, {rival:.3} by recency");
            assert!(ours > rival + least_lead);
        }
    }
}
