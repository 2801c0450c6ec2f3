//! The turns in which a lost host's Linux machines start on a survivor.
//!
//! Seconds' worth of them are asked for in one instant, and each costs as much CPU as thirty thaws. If
//! they took every permit of the queue of wakes, the survivor would count as overloaded and refuse its
//! own machines. So while those are waking, the rescued ones get only a part of the cores.

use std::sync::Arc;

use parking_lot::Mutex;
use roost_types::{Env, Instant, Task};
use tokio::sync::Semaphore;

use crate::tuning::admission::{GIVE_WAY_FOR, PLACES_PER_RESCUE, START_PERMIT_TIME};

pub(crate) struct RescueTurns {
    /// The first in the queue holds this, so that it goes by the host's load when its turn is near.
    front: tokio::sync::Mutex<()>,
    places: Arc<Semaphore>,
    /// How many places a rescue takes while it gives way.
    share: u32,
    give_way_until: Mutex<Instant>,
}

impl RescueTurns {
    /// For a host that lets so many Linux guests start at once.
    pub fn new(starts_at_once: usize) -> Self {
        Self {
            front: Default::default(),
            places: Arc::new(Semaphore::new(starts_at_once)),
            share: PLACES_PER_RESCUE.min(starts_at_once.div_ceil(2)) as u32,
            give_way_until: Mutex::default(),
        }
    }

    /// Says that a machine which was here already has woken.
    pub fn note_other_wake(&self, now: Instant) {
        *self.give_way_until.lock() = now + GIVE_WAY_FOR;
    }

    /// Whether such machines have woken lately.
    pub fn gives_way(&self, now: Instant) -> bool {
        now < *self.give_way_until.lock()
    }

    /// Waits for a turn. It ends when it is dropped, or else after a time, since a slow start may be
    /// waiting for the bucket.
    pub async fn take(&self, env: &Env) -> Task {
        let _front = self.front.lock().await;
        let share = if self.gives_way(env.now()) { self.share } else { 1 };
        let places = self.places.clone().acquire_many_owned(share).await;
        let expired = env.sleep(START_PERMIT_TIME);
        env.spawn_owned(async move {
            expired.await;
            drop(places);
        })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::future::join_all;
    use roost_types::TokioTimeRuntime;

    use super::*;

    /// When each of so many rescues, which all come now, gets its turn.
    async fn waits_ms(env: &Env, turns: &RescueTurns, count: usize, takes: Duration) -> Vec<u128> {
        let began = env.now();
        let rescue = async |_| {
            let (_turn, waited) = (turns.take(env).await, env.now() - began);
            env.sleep(takes).await;
            waited.as_millis()
        };
        join_all((0..count).map(rescue)).await
    }

    #[tokio::test(start_paused = true)]
    async fn rescues_leave_room_only_while_other_machines_are_waking() {
        let (env, turns) = (Env::new(TokioTimeRuntime::seeded(0)), RescueTurns::new(24));
        let takes = Duration::from_millis(400);
        turns.note_other_wake(env.now());
        assert_eq!(waits_ms(&env, &turns, 5, takes).await, [0, 0, 0, 400, 400]);
        env.sleep(GIVE_WAY_FOR).await;
        assert_eq!(waits_ms(&env, &turns, 5, takes).await, [0; 5]);
    }

    #[tokio::test(start_paused = true)]
    async fn on_one_core_two_rescues_that_are_stuck_hold_up_the_next_only_for_a_time() {
        let (env, turns) = (Env::new(TokioTimeRuntime::seeded(0)), RescueTurns::new(2));
        turns.note_other_wake(env.now());
        let waits = waits_ms(&env, &turns, 3, Duration::from_secs(60)).await;
        assert_eq!(waits, [0, 0, START_PERMIT_TIME.as_millis()]);
    }
}
