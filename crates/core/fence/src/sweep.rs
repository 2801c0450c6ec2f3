//! Looking at a log again later, for what late and refused writes have left in it.
//!
//! A write may land long after it was sent, at a key that collection has freed. A writer that has
//! been fenced may have uploaded side packs first. Nothing else would lead anyone to these, since
//! the log may have no new owner again, and a deleted life has no intent record.

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;
use roost_chunks::PackId;
use roost_store::Class;
use roost_types::Position;

use crate::gc::{garbage, unneeded};
use crate::index::{BirthOutcome, Intent};
use crate::listing::fence_entries;
use crate::log::{Log, Tail};
use crate::record::{Record, State};
use crate::tuning::{MANY_SWEEPS, MAX_SWEEPS, SWEEP_DELAYS};
use crate::{Fence, FenceError};

/// The lives that are waiting to be swept.
#[derive(Default)]
pub(crate) struct Sweeps(Mutex<BTreeMap<Intent, Sweep>>);

#[derive(Default)]
struct Sweep {
    /// Which of [`SWEEP_DELAYS`] comes next.
    step: usize,
    /// The last of this host's commits that it has seen land meanwhile.
    acknowledged: Option<Position>,
    /// The last entry that this host's queue has deleted meanwhile.
    deleted: Option<Position>,
    /// Where this host has sent claims that may have come too late.
    claims: BTreeSet<Position>,
}

impl Sweeps {
    /// Takes the next delay of `life`, or forgets the life if it has had them all.
    fn next_delay(&self, life: &Intent) -> Option<std::time::Duration> {
        let mut sweeps = self.0.lock();
        let mut sweep = sweeps.remove(life)?;
        let delay = *SWEEP_DELAYS.get(sweep.step)?;
        sweep.step += 1;
        sweeps.insert(life.clone(), sweep);
        Some(delay)
    }

    /// Tells the log's waiting sweeps that this host may delete `pack`.
    pub fn note_deleted(&self, pack: &PackId) {
        let life = |position| Intent { log: pack.log.clone(), position };
        if pack.side.is_none() {
            let lives = life(Position::default())..life(pack.position);
            for (_, sweep) in self.0.lock().range_mut(lives) {
                sweep.deleted = sweep.deleted.max(Some(pack.position));
            }
        }
    }

    fn is_acknowledged(&self, life: &Intent, commit: Position) -> bool {
        self.0.lock().get(life).is_some_and(|sweep| sweep.acknowledged >= Some(commit))
    }
}

#[roost_types::boxed]
impl Fence {
    /// Sweeps the life that began at `life` a few times over the next minutes.
    pub fn sweep_later(&self, life: Intent) {
        let mut sweeps = self.sweeps.0.lock();
        if let Some(sweep) = sweeps.get_mut(&life) {
            sweep.step = 0;
            return;
        }
        if sweeps.len() >= MAX_SWEEPS {
            return;
        }
        let step = if sweeps.len() < MANY_SWEEPS { 0 } else { SWEEP_DELAYS.len() - 1 };
        sweeps.insert(life.clone(), Sweep { step, ..Sweep::default() });
        drop(sweeps);
        let fence = self.clone();
        self.env.spawn(async move {
            while let Some(delay) = fence.sweeps.next_delay(&life) {
                fence.env.sleep(delay).await;
                if let Err(error) = Box::pin(fence.sweep(&life)).await {
                    tracing::debug!(log = %life.log, %error, "a sweep failed");
                    if !error.is_damage() {
                        fence.sweeps.0.lock().entry(life.clone()).or_default().step = 0;
                    }
                }
            }
        });
    }

    /// Deletes what the life has no use for. Intent records and pins are left to its collector.
    pub(crate) async fn sweep(&self, life: &Intent) -> Result<(), FenceError> {
        let (log, class) = (self.log(life.log.clone()), Class::Background);
        let turn = self.turn_to_sweep().await;
        let objects = log.objects(life.position, class).await?;
        drop(turn);
        if objects.len() == fence_entries(&objects).len() {
            return Ok(());
        }
        match self.birth_outcome(life, class).await? {
            BirthOutcome::Pending => Ok(()),
            BirthOutcome::Alive(tail) => {
                let mut garbage = garbage(log.name(), &tail.record, &tail.objects);
                // A guest pages from the record before, until its owner hears that this one landed.
                if !tail.record.is_fence && !self.sweeps.is_acknowledged(life, tail.record.position)
                {
                    let in_use = log.needed_before(&tail, class).await?;
                    garbage.retain(|pack| !in_use.contains(pack));
                }
                // Only the writer may move on the point up to which its entries are deleted.
                let deleted = self.deleted_up_to(life, &garbage, class).await?;
                garbage.retain(|it| !tail.record.is_unfenced(it) || Some(it.position) <= deleted);
                self.delete_fenced(&garbage).await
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

    /// The last position at which this host knows an entry of `life` to have been deleted. A claim
    /// among the `garbage` shows that, since the key was free although the log had passed it.
    async fn deleted_up_to(
        &self,
        life: &Intent,
        garbage: &[PackId],
        class: Class,
    ) -> Result<Option<Position>, FenceError> {
        let log = self.log(life.log.clone());
        let known = self.sweeps.0.lock().get(life).map(|it| (it.deleted, it.claims.clone()));
        let (mut deleted, claims) = known.unwrap_or_default();
        for claim in claims.into_iter().filter(|&claim| garbage.contains(&log.entry(claim))) {
            if log.read(claim, class).await?.is_some_and(|found| found.is_fence) {
                deleted = deleted.max(Some(claim));
            }
        }
        Ok(deleted)
    }
}

impl Log {
    /// The entry before the commit at `tail`, and its packs. There are none once that entry has
    /// been collected, which shows that the writer knows of the commit.
    async fn needed_before(
        &self,
        tail: &Tail,
        class: Class,
    ) -> Result<BTreeSet<PackId>, FenceError> {
        let commit = tail.record.position;
        let before = match commit.index.checked_sub(1) {
            Some(index) => Position { index, ..commit },
            None => fence_entries(&tail.objects).range(..commit).last().copied().unwrap_or(commit),
        };
        match self.read(before, class).await?.filter(|record| record.next() == commit) {
            Some(record) => {
                Ok(record.packs(self.name()).into_iter().chain([self.entry(before)]).collect())
            }
            // The listing lacks a fence entry that was made while it ran, so all must stay.
            None if commit.index == 0 => Ok(tail.objects.iter().cloned().collect()),
            None => Ok(BTreeSet::new()),
        }
    }

    /// Tells a waiting sweep, if there is one, that this host has seen `commit` land.
    pub(crate) fn note_acknowledged(&self, commit: &Record) {
        if let Some(life) = self.life_of(commit)
            && let Some(sweep) = self.fence.sweeps.0.lock().get_mut(&life)
        {
            sweep.acknowledged = Some(commit.position);
        }
    }

    /// Has the life that `record` belongs to swept, since its write may have left something.
    pub fn sweep_after(&self, record: &Record) {
        if let Some(life) = self.life_of(record) {
            self.fence.sweep_later(life.clone());
            if let Some(sweep) = self.fence.sweeps.0.lock().get_mut(&life) {
                sweep.claims.extend(record.is_fence.then_some(record.position));
            }
        }
    }

    pub(crate) fn life_of(&self, record: &Record) -> Option<Intent> {
        let birth = match &record.state {
            State::Tombstone(tombstone) => tombstone.birth,
            State::Redacted(birth) => Some(*birth),
            _ => record.birth(),
        };
        birth.map(|birth| Intent { log: self.name().clone(), position: birth.position })
    }
}
