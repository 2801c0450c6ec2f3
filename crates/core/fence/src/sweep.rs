//! Looking at a log again later, for what late and refused writes have left in it.
//!
//! A write may land long after it was sent, at a key that collection has freed. A writer that has
//! been fenced may have uploaded side packs first. Nothing else would lead anyone to these, since
//! the log may have no new owner again, and a deleted life has no intent record.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use roost_store::Class;

use crate::gc::{garbage, unneeded};
use crate::index::{BirthOutcome, Intent};
use crate::listing::fence_entries;
use crate::log::Log;
use crate::record::{Record, State};
use crate::tuning::{DELETE_WINDOW, MAX_SWEEPS, SWEEP_DELAYS};
use crate::{Fence, FenceError};

/// The lives that are waiting to be swept, and which of [`SWEEP_DELAYS`] comes next for each.
#[derive(Default)]
pub(crate) struct Sweeps(Mutex<BTreeMap<Intent, usize>>);

impl Sweeps {
    /// Takes the next delay of `life`, or forgets the life if it has had them all.
    fn next_delay(&self, life: &Intent) -> Option<std::time::Duration> {
        let mut sweeps = self.0.lock();
        let step = sweeps.remove(life)?;
        let delay = *SWEEP_DELAYS.get(step)?;
        sweeps.insert(life.clone(), step + 1);
        Some(delay)
    }
}

impl Fence {
    /// Sweeps the life that began at `life` a few times over the next minutes.
    pub fn sweep_later(&self, life: Intent) {
        let mut sweeps = self.sweeps.0.lock();
        if sweeps.len() >= MAX_SWEEPS || sweeps.insert(life.clone(), 0).is_some() {
            return;
        }
        drop(sweeps);
        let fence = self.clone();
        self.env.spawn(async move {
            while let Some(delay) = fence.sweeps.next_delay(&life) {
                fence.env.sleep(delay).await;
                if let Err(error) = Box::pin(fence.sweep(&life)).await {
                    tracing::debug!(log = %life.log, %error, "a sweep failed");
                    if !error.is_damage() {
                        fence.sweeps.0.lock().insert(life.clone(), 0);
                    }
                }
            }
        });
    }

    /// Deletes what the life has no use for. Intent records and pins are left to its collector.
    async fn sweep(&self, life: &Intent) -> Result<(), FenceError> {
        let (log, class) = (self.log(life.log.clone()), Class::Background);
        let objects = log.objects(life.position, class).await?;
        if objects.len() == fence_entries(&objects).len() {
            return Ok(());
        }
        match self.birth_outcome(life, class).await? {
            BirthOutcome::Pending => Ok(()),
            BirthOutcome::Alive(tail) => {
                let garbage = garbage(log.name(), &tail.record, &tail.objects);
                // The writer is pacing its deletes of these very entries, for slow listings' sake.
                if garbage.iter().any(|pack| pack.side.is_none()) {
                    self.env.sleep(DELETE_WINDOW).await;
                }
                self.delete(&garbage).await
            }
            BirthOutcome::Over(tail) => {
                let Some((end, _, tombstone)) = self.find_tombstone(life, &tail).await? else {
                    return Ok(());
                };
                // A tombstone names its shares until no fork reads them.
                let kept = tombstone.shares.iter().flat_map(|it| it.packs(log.name())).collect();
                self.delete_fenced(&unneeded(&tail.objects, life.position, end, &kept)).await
            }
        }
    }
}

impl Log {
    /// Has the life that `record` belongs to swept, since its write may have left something.
    pub(crate) fn sweep_after(&self, record: &Record) {
        let birth = match &record.state {
            State::Tombstone(tombstone) => tombstone.birth,
            _ => record.birth(),
        };
        if let Some(birth) = birth {
            self.fence.sweep_later(Intent { log: self.name().clone(), position: birth.position });
        }
    }
}
