//! Collection, with no leader and no lock.
//!
//! A record may refer only to its own commit's packs and to packs that the record before it
//! referred to. So once a committed record has dropped a pack, no later one can need it, and it may
//! be deleted by anyone, however late. Entries that seal a generation are never deleted.

use std::collections::BTreeSet;
use std::time::Duration;

use roost_chunks::PackId;
use roost_model::{LogName, Position};
use roost_store::{Class, StoreError};
use tokio::sync::mpsc;

use crate::index::Marker;
use crate::log::{Fenced, Tail};
use crate::record::{Birth, Grave, Record, State, Volume};
use crate::{Fence, FenceError};

/// How long a dropped pack stays, so that readers that are under way seldom miss it.
const DELETE_DELAY: Duration = Duration::from_secs(2);
const DELETE_BATCH: usize = 1000;
/// Past this many, packs are left for the sweep at their log's next change of owner.
const MAX_QUEUED_DELETES: usize = 100_000;

/// Deletes dropped packs in the background, in batches.
#[derive(Clone)]
pub struct Bin(mpsc::Sender<PackId>);

impl Bin {
    /// Starts emptying the bin.
    pub fn start(fence: Fence) -> Self {
        let (sender, mut receiver) = mpsc::channel::<PackId>(MAX_QUEUED_DELETES);
        fence.env.clone().spawn(async move {
            let mut packs = Vec::new();
            while receiver.recv_many(&mut packs, MAX_QUEUED_DELETES).await > 0 {
                fence.env.sleep(DELETE_DELAY).await;
                for batch in std::mem::take(&mut packs).chunks(DELETE_BATCH) {
                    while let Err(error) = fence.delete(batch).await {
                        tracing::debug!(%error, "deleting dropped packs failed");
                        fence.env.sleep(DELETE_DELAY).await;
                    }
                }
            }
        });
        Self(sender)
    }

    /// Has `packs` deleted soon.
    pub fn discard(&self, packs: impl IntoIterator<Item = PackId>) {
        for pack in packs {
            if self.0.try_send(pack).is_err() {
                metrics::counter!("roost_packs_leaked_total").increment(1);
            }
        }
    }
}

/// Among a log's `objects`, those that the living thing in `record` has no use for: what a crash
/// left undeleted, and what failed or late writes left behind.
pub fn strays(log: &LogName, record: &Record, objects: &[PackId]) -> Vec<PackId> {
    let Some(birth) = record.birth() else { return Vec::new() };
    unneeded(objects, birth.position, record.position, &record.packs(log))
}

/// The objects after `birth` and up to the entry at `last` that are neither `kept` nor seals.
fn unneeded(
    objects: &[PackId],
    birth: Position,
    last: Position,
    kept: &BTreeSet<PackId>,
) -> Vec<PackId> {
    let mut seals = seals(objects);
    // The listing may be from before `last` was written, and then ends with an ordinary entry.
    seals.retain(|seal| seal.generation < last.generation);
    let is_fixed = |pack: &PackId| {
        pack.side.is_none() && (pack.position == last || seals.contains(&pack.position))
    };
    (objects.iter())
        .filter(|pack| pack.position > birth && pack.position <= last)
        .filter(|pack| !is_fixed(pack) && !kept.contains(pack))
        .cloned()
        .collect()
}

/// The last entry of each generation: its seal, if it has one yet.
pub fn seals(objects: &[PackId]) -> BTreeSet<Position> {
    let entries: BTreeSet<_> =
        objects.iter().filter(|object| object.side.is_none()).map(|entry| entry.position).collect();
    let mut generation = None;
    let is_last =
        |position: &Position| generation.replace(position.generation) != Some(position.generation);
    entries.into_iter().rev().filter(is_last).collect()
}

/// How far the clearing of a grave got.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cleared {
    /// Whether it is finished. If not, forks still read some of its packs.
    pub done: bool,
    /// The parent that it let go of, whose grave may now be clearable too.
    pub parent: Option<Marker>,
}

impl Fence {
    async fn delete(&self, packs: &[PackId]) -> Result<(), FenceError> {
        for batch in packs.chunks(DELETE_BATCH) {
            let keys: Vec<_> = batch.iter().map(PackId::key).collect();
            self.bucket.delete(&keys, Class::Background).await?;
            metrics::counter!("roost_packs_deleted_total").increment(keys.len() as u64);
        }
        Ok(())
    }

    /// Collects what is left of the life that began at `marker`, which `tail` shows to be over.
    pub async fn clear_grave(&self, marker: &Marker, tail: &Tail) -> Result<Cleared, FenceError> {
        let mut cleared = Cleared { done: true, parent: None };
        if let Some((position, birth, grave)) = self.find_grave(marker, tail).await? {
            let name = &marker.log.name;
            let mut pinned = Vec::new();
            for share in &grave.shares {
                if self.is_pinned(&marker.log, share.id).await? {
                    pinned.push(share);
                }
            }
            let kept = pinned.iter().flat_map(|share| share.packs(&marker.log)).collect();
            self.delete(&unneeded(&tail.objects, birth.position, position, &kept)).await?;
            self.detach_volume(&marker.log, birth).await?;
            if let Some(origin) = &grave.origin
                && !pinned.iter().any(|share| share.inherits)
            {
                self.unpin(origin, name, birth).await?;
                let log = origin.parent.clone();
                cleared.parent = Some(Marker { log, position: origin.parent_birth });
            }
            cleared.done = pinned.is_empty();
        }
        if cleared.done {
            self.bucket.delete(&[marker.key()], Class::Background).await?;
        }
        Ok(cleared)
    }

    /// Fences the volume that a deleted machine had, and collects what its last writer left there.
    /// Nobody else would, until the volume was attached again.
    async fn detach_volume(&self, machine: &LogName, birth: Birth) -> Result<(), FenceError> {
        let class = Class::Background;
        let born = self.log(machine.clone()).read(birth.position, class).await?;
        let Some(name) = born.as_ref().and_then(|born| born.machine()?.settings.volume.as_ref())
        else {
            return Ok(());
        };
        let log = self.log(LogName::volume(name));
        let Some(Tail { mut record, objects }) = log.tail(class).await? else { return Ok(()) };
        let is_held = |volume: &&Volume| volume.holder.as_ref().is_some_and(|it| it.birth == birth);
        if let Some(volume) = record.volume().filter(is_held) {
            let free = State::Volume(Box::new(Volume { holder: None, ..volume.clone() }));
            // A last commit may have landed first. The grave is then cleared again later.
            let claimed = log.claim(Some(&record), record.epoch, free, class).await;
            record = claimed.map_err(|Fenced| StoreError::Busy)?.last().clone();
        }
        self.delete(&strays(log.name(), &record, &objects)).await
    }

    /// The grave of what was born at `marker`: the first one after it. None if nothing was born.
    pub async fn find_grave(
        &self,
        marker: &Marker,
        tail: &Tail,
    ) -> Result<Option<(Position, Birth, Grave)>, FenceError> {
        let born_here = |record: &Record| match &record.state {
            State::Grave(grave) => (grave.birth)
                .filter(|birth| birth.position == marker.position)
                .map(|birth| (record.position, birth, grave.clone())),
            _ => None,
        };
        if let Some(found) = born_here(&tail.record) {
            return Ok(Some(found));
        }
        // The name has been used again since.
        let log = self.log(marker.log.clone());
        for &position in seals(&tail.objects).range(marker.position..) {
            match log.read(position, Class::Background).await? {
                Some(record) if record.birth().is_none() => return Ok(born_here(&record)),
                _ => {}
            }
        }
        Ok(None)
    }
}
