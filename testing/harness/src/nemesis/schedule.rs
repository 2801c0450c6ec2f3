//! From a seed to a schedule of faults.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use super::{Episode, Harm, Injection};

/// Deals each of `harms` once a round, into episodes of one, two or three that overlap.
pub fn schedule(seed: u64, harms: &[Harm], hosts: usize, rounds: u32) -> Vec<Episode> {
    let mut rng = StdRng::seed_from_u64(seed);
    let mut episodes = Vec::new();
    for _ in 0..rounds {
        let mut deck = harms.to_vec();
        deck.shuffle(&mut rng);
        while !deck.is_empty() {
            let hand = deck.split_off(deck.len().saturating_sub(rng.random_range(1..=3)));
            let mut order: Vec<_> = (0..hosts).collect();
            order.shuffle(&mut rng);
            let injections = hand.into_iter().map(|harm| {
                // Often the same victim again: two faults on one host find what two apart do not.
                if rng.random_ratio(2, 3) {
                    order.shuffle(&mut rng);
                }
                let after = millis(&mut rng, 0..3_000);
                // Past any lease, and now and then past the 10 s for which a request may be held.
                let lasts = millis(&mut rng, 5_000..13_000);
                Injection { harm, after, lasts, hosts: order.clone(), seed: rng.random() }
            });
            let injections = injections.collect();
            episodes.push(Episode { injections, calm: millis(&mut rng, 4_000..8_000) });
        }
    }
    // The 10 s of failover can be judged only of a kill that nothing else disturbs.
    if let Some(&harm) = [Harm::PowerCut, Harm::Kill].iter().find(|harm| harms.contains(harm)) {
        let mut order: Vec<_> = (0..hosts).collect();
        order.shuffle(&mut rng);
        let (after, lasts) = (Duration::ZERO, Duration::from_secs(12));
        let kill = Injection { harm, after, lasts, hosts: order, seed: 0 };
        episodes.push(Episode { injections: vec![kill], calm: Duration::ZERO });
    }
    episodes
}

fn millis(rng: &mut StdRng, range: std::ops::Range<u64>) -> Duration {
    Duration::from_millis(rng.random_range(range))
}

#[cfg(test)]
mod tests {
    use clap::ValueEnum;

    use super::*;

    #[test]
    fn a_seed_gives_one_schedule_with_every_fault_in_it() {
        let all = Harm::value_variants();
        let episodes = schedule(7, all, 5, 1);
        assert_eq!(episodes, schedule(7, all, 5, 1));
        assert_ne!(episodes, schedule(8, all, 5, 1));
        let mut dealt: Vec<_> =
            episodes.iter().flat_map(|it| &it.injections).map(|it| it.harm).collect();
        assert_eq!(dealt.pop(), Some(Harm::PowerCut));
        dealt.sort();
        assert_eq!(dealt, all);
    }
}
