//! The places for Linux guests that are starting. A start keeps a core busy for longer than it
//! keeps its permit from the queue of wakes, so too many at once would all be late.
//!
//! What runs during a start is its tenant's to choose, and may never end. So a start that does
//! nothing gives its place up, no resume waits for a boot, and a machine whose last start failed
//! waits only among its like.

use std::sync::Arc;
use std::time::Duration;

use roost_types::Env;

use super::WakeQueue;
use crate::tuning::admission::{IDLE_START_AFTER, WORKING_START_CPU_TIME};

pub(crate) struct StartPlaces {
    resumes: Arc<WakeQueue>,
    boots: Arc<WakeQueue>,
    repeats: Arc<WakeQueue>,
}

impl StartPlaces {
    pub fn new(at_once: usize) -> Self {
        let [resumes, boots, repeats] =
            [at_once, at_once, at_once.div_ceil(2)].map(|places| WakeQueue::new(1, places));
        Self { resumes, boots, repeats }
    }

    pub fn queue(&self, is_boot: bool, has_failed_before: bool) -> &Arc<WakeQueue> {
        match (has_failed_before, is_boot) {
            (true, _) => &self.repeats,
            (false, true) => &self.boots,
            (false, false) => &self.resumes,
        }
    }
}

/// Completes once a start has long been using next to no CPU, and reading nothing. `sample` gives
/// its CPU time and its count of reads, or None while it has no process or is waiting for a read.
pub(crate) async fn until_start_is_idle(env: &Env, sample: impl Fn() -> Option<(Duration, u64)>) {
    loop {
        let before = sample();
        env.sleep(IDLE_START_AFTER).await;
        if let (Some((cpu_before, reads_before)), Some((cpu, reads))) = (before, sample())
            && cpu < cpu_before + WORKING_START_CPU_TIME
            && reads == reads_before
        {
            return;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use roost_types::{Drivers, TokioTimeRuntime};

    use super::*;

    #[tokio::test]
    async fn boots_and_failed_starts_that_never_end_take_no_place_from_other_kinds() {
        let (env, places) = (Env::new(TokioTimeRuntime::seeded(0)), StartPlaces::new(2));
        let admit = |is_boot, has_failed| {
            places.queue(is_boot, has_failed).admit(&env, Drivers::LINUX).now_or_never()
        };
        let held = [(true, true), (true, false), (true, false), (false, false), (false, false)]
            .map(|(is_boot, has_failed)| admit(is_boot, has_failed));
        assert!(held.iter().all(Option::is_some));
        assert!(admit(true, false).is_none() && admit(false, true).is_none());
    }

    #[tokio::test(start_paused = true)]
    async fn a_start_counts_as_idle_only_once_it_neither_computes_nor_reads() {
        let env = Env::new(TokioTimeRuntime::seeded(0));
        let began = env.now();
        let sample = || match env.now() - began {
            time if time.as_secs() < 10 => None,
            time if time.as_secs() < 20 => Some((time / 10, 0)),
            time => Some((Duration::from_secs(2) + time / 100, time.as_secs().min(30))),
        };
        until_start_is_idle(&env, sample).await;
        assert_eq!(env.now() - began, Duration::from_secs(30) + IDLE_START_AFTER);
    }
}
