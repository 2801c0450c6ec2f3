//! Garbage collection, with no leader and no lock.
//!
//! A record may refer only to its own commit's packs and to packs that the record before it
//! referred to. So once a committed record has dropped a pack, no later one can need it, and it may
//! be deleted by anyone, however late. Entries that end a generation are never deleted, and the
//! others not at once: see [`crate::listing`].
//!
//! So that they do not keep a deleted machine's settings for ever, collection *redacts* them: it
//! replaces each record with [`Record::redacted`]. It does the same to the entries that stay
//! because forks read their chunks. The key exists throughout, so the fence holds.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use roost_chunks::PackId;
use roost_store::{Class, Condition, ETag, StoreError};
use roost_types::codec::DecodeError;
use roost_types::{Kind, LogName, Name, Position};
use tokio::sync::{Semaphore, oneshot};

pub use crate::delete_queue::{DeleteQueue, Tenure};
use crate::entry::{self, FILLER, Suffix};
use crate::fork::pin_key_of;
use crate::index::{BirthOutcome, Intent};
use crate::listing::{CLOSING_TAG, MAY_FENCE_TAG, PROGRESS_TAG, fence_entries, last_entry};
use crate::log::{Fenced, Tail};
use crate::record::{Birth, Record, State, Tombstone, Volume, follows};
use crate::tuning::{
    COLLECTIONS_AT_ONCE, DELETE_DELAY, FEW_SHARES, FIRST_READ_BYTES, MAX_WAITING_COLLECTIONS,
    OBJECTS_AT_ONCE, RECOLLECT_PAUSE, SWEEPS_AT_ONCE,
};
use crate::{Fence, FenceError};

/// The most keys that S3 deletes in one call.
pub(crate) const DELETE_BATCH: usize = 1000;

/// Among a log's `objects`, those that the living thing in `record` has no use for: what a crash
/// left undeleted, and what failed or late writes left behind.
pub fn garbage(log: &LogName, record: &Record, objects: &[PackId]) -> Vec<PackId> {
    let Some(birth) = record.birth() else { return Vec::new() };
    let mut garbage = unneeded(objects, birth.position, record.position, &record.packs(log));
    // A generation's progress marks are of use until its fence entry shows how far it got.
    garbage.retain(|pack| {
        pack.side != Some(PROGRESS_TAG) || pack.position.generation < record.next().generation
    });
    // Until another entry follows it, a fence entry may be all that shows a share. The last mark
    // gives its loss away.
    if record.is_fence && !record.shares().is_empty() {
        let mark = garbage.iter().filter(|pack| pack.side == Some(PROGRESS_TAG)).max().cloned();
        garbage.retain(|pack| Some(pack) != mark.as_ref());
    }
    garbage.retain(|pack| pack.side != Some(CLOSING_TAG));
    garbage
}

/// The [`garbage`] of earlier writers. The present one deletes its own, at its own pace.
fn fenced_garbage(log: &LogName, record: &Record, objects: &[PackId]) -> Vec<PackId> {
    let mut garbage = garbage(log, record, objects);
    garbage.retain(|pack| pack.position.generation < record.next().generation);
    garbage
}

/// The objects after `birth` and up to the entry at `last` that are neither `kept` nor fence
/// entries.
pub(crate) fn unneeded(
    objects: &[PackId],
    birth: Position,
    last: Position,
    kept: &BTreeSet<PackId>,
) -> Vec<PackId> {
    let mut fence_entries = fence_entries(objects);
    // The last listed entry of each generation is taken for its fence entry. In the generation of
    // `last` it may be an ordinary entry, since the listing may be older than `last`.
    fence_entries.retain(|fence_entry| fence_entry.generation < last.generation);
    let is_fixed = |pack: &PackId| {
        pack.side.is_none() && (pack.position == last || fence_entries.contains(&pack.position))
            || pack.side == Some(MAY_FENCE_TAG)
    };
    (objects.iter())
        .filter(|pack| follows(pack, birth) && pack.position <= last)
        .filter(|pack| !is_fixed(pack) && !kept.contains(pack))
        .cloned()
        .collect()
}

/// How far the collection of a deleted life got.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Collected {
    /// Whether it is finished. If not, forks still read some of its packs.
    pub done: bool,
    /// The parent that it let go of, wholly or in part, of which more may now be collected too.
    pub parent: Option<Intent>,
}

/// Is told of the parent that a collection has let go of, as soon as it has.
type LetGo = oneshot::Sender<Intent>;

/// What this host is collecting.
pub(crate) struct Collections {
    /// Those that it collects on behalf of their forks.
    ancestors: parking_lot::Mutex<BTreeMap<Intent, Weak<Turns>>>,
    /// Each life that it has just deleted holds a place, and takes its turn.
    places: Semaphore,
    own_deletes: parking_lot::Mutex<BTreeSet<Intent>>,
    turns: Semaphore,
    sweeps: Semaphore,
    /// A listing of all pins takes memory for each fork in the fleet, so one is made at a time.
    pub listing_pins: tokio::sync::Mutex<()>,
}

/// One of this host's own deletes, for as long as it is being collected.
struct OwnDelete<'a>(&'a Collections, Intent);

impl Drop for OwnDelete<'_> {
    fn drop(&mut self) {
        self.0.own_deletes.lock().remove(&self.1);
    }
}

impl Default for Collections {
    fn default() -> Self {
        let [places, turns] = [MAX_WAITING_COLLECTIONS, COLLECTIONS_AT_ONCE].map(Semaphore::new);
        Self {
            ancestors: Default::default(),
            places,
            own_deletes: Default::default(),
            turns,
            sweeps: Semaphore::new(SWEEPS_AT_ONCE),
            listing_pins: Default::default(),
        }
    }
}

/// An entry that has been read whole, so that it can be written back without its record.
struct Unredacted {
    entry: PackId,
    record: Record,
    chunks: Bytes,
    etag: ETag,
}

/// One collection of a life runs at a time, and one more waits.
#[derive(Default)]
struct Turns {
    running: tokio::sync::Mutex<()>,
    waiting: tokio::sync::Mutex<()>,
}

impl Collections {
    fn turns_for(&self, life: &Intent) -> Arc<Turns> {
        let mut lives = self.ancestors.lock();
        lives.retain(|_, turns| turns.strong_count() > 0);
        let turns = lives.get(life).and_then(Weak::upgrade).unwrap_or_default();
        lives.insert(life.clone(), Arc::downgrade(&turns));
        turns
    }
}

#[roost_types::boxed]
impl Fence {
    /// Collects a `parent` that a fork has let go of, if it has been deleted, and returns what that
    /// lets go of in turn. It does not wait for the deletes, or a long chain would take minutes.
    pub async fn collect_parent(&self, parent: &Intent) -> Option<Intent> {
        let (fence, parent, (let_go, next)) = (self.clone(), parent.clone(), oneshot::channel());
        self.env.spawn(async move {
            if let Err(error) = Box::pin(fence.collect_in_turn(&parent, let_go)).await {
                tracing::debug!(log = %parent.log, %error, "cannot collect an ancestor");
            }
        });
        next.await.ok()
    }

    /// Each pass looks at all of a parent's shares, so many forks share one.
    async fn collect_in_turn(&self, parent: &Intent, let_go: LetGo) -> Result<(), FenceError> {
        let turns = self.collections.turns_for(parent);
        // The pass that is waiting has yet to begin, and so will see what this fork has done.
        let Ok(waiting) = turns.waiting.try_lock() else { return Ok(()) };
        let _running = match turns.running.try_lock() {
            Ok(running) => running,
            Err(_) => {
                self.env.sleep(RECOLLECT_PAUSE).await;
                turns.running.lock().await
            }
        };
        drop(waiting);
        // The bucket is asked and not the replica, since the name may be another machine's by now.
        match self.birth_outcome(parent, Class::Background).await? {
            BirthOutcome::Over(tail) => self.collect(parent, &tail, Some(let_go)).await.map(drop),
            _ => Ok(()),
        }
    }

    pub(crate) async fn delete(&self, packs: &[PackId]) -> Result<(), FenceError> {
        for batch in packs.chunks(DELETE_BATCH) {
            self.delete_keys(batch.iter().map(PackId::key).collect()).await?;
            metrics::counter!("roost_packs_deleted_total").increment(batch.len() as u64);
        }
        Ok(())
    }

    /// Deletes `packs`, which a fence entry follows. That may be so new that a listing which is
    /// under way misses it, and must then show the entry before it.
    pub(crate) async fn delete_fenced(&self, packs: &[PackId]) -> Result<(), FenceError> {
        if packs.iter().any(|pack| pack.side.is_none()) {
            self.env.sleep(DELETE_DELAY).await;
        }
        self.delete(packs).await
    }

    /// Waits until this host may collect one more of its own deletes. None if too many are waiting.
    pub async fn turn_to_collect(&self, life: Intent) -> Option<impl Sized + use<'_>> {
        let place = self.collections.places.try_acquire().ok()?;
        self.collections.own_deletes.lock().insert(life.clone());
        let own = OwnDelete(&self.collections, life);
        Some((place, own, self.collections.turns.acquire().await))
    }

    /// Whether this host has deleted `life` and is still collecting it, so that a scan need not.
    pub fn is_collecting(&self, life: &Intent) -> bool {
        self.collections.own_deletes.lock().contains(life)
    }

    /// Waits until this host may list a log for a sweep. Few sweeps find anything, so they go a few at a
    /// time, and behind the collections that are waiting.
    pub(crate) async fn turn_to_sweep(&self) -> impl Sized + use<'_> {
        (self.collections.sweeps.acquire().await, self.collections.turns.acquire().await)
    }

    /// The tail of a log in which the caller has seen the tombstone of `life` land.
    ///
    /// Nothing of that life is written any more but strays, so one listing shows its fence entries.
    pub async fn tail_after_delete(&self, life: &Intent) -> Result<Option<Tail>, FenceError> {
        let (log, class) = (self.log(life.log.clone()), Class::Background);
        if life.log.kind == Kind::Machine {
            let objects = log.objects(life.position, class).await?;
            let last = last_entry(&objects).unwrap_or(life.position);
            if let Some(record) = log.read(last, class).await?
                && record.birth().is_none()
                && log.life_of(&record).as_ref() == Some(life)
            {
                return Ok(Some(Tail { record, objects }));
            }
        }
        Ok(match self.birth_outcome(life, class).await? {
            BirthOutcome::Over(tail) => Some(tail),
            _ => None,
        })
    }

    /// Collects what is left of the life that began at `intent`, which `tail` shows to be over.
    pub async fn collect_life(
        &self,
        intent: &Intent,
        tail: &Tail,
    ) -> Result<Collected, FenceError> {
        self.collect(intent, tail, None).await
    }

    #[roost_types::boxed]
    async fn collect(
        &self,
        intent: &Intent,
        tail: &Tail,
        let_go: Option<LetGo>,
    ) -> Result<Collected, FenceError> {
        let mut collected = Collected { done: true, parent: None };
        // If the name lives again, the tail's listing may be older than the tombstone.
        let mut tail = tail.clone();
        if tail.record.birth().is_some() {
            let log = self.log(intent.log.clone());
            tail.objects = log.objects(intent.position, Class::Background).await?;
        }
        if let Some((position, birth, tombstone)) = self.find_tombstone(intent, &tail).await? {
            assert!(birth.position < position, "a tombstone follows the birth that it ends");
            let mut pinned = Vec::new();
            let listed = match tombstone.shares.len() > FEW_SHARES {
                true => Some(self.pinned_shares(&intent.log, Class::Background).await?),
                false => None,
            };
            for share in &tombstone.shares {
                if listed.as_ref().is_none_or(|listed| listed.contains(&share.id))
                    && self.is_pinned(&intent.log, share.id).await?
                {
                    pinned.push(share);
                }
            }
            let origin = tombstone.origin.as_ref();
            let (kept, needs_less) =
                self.keep_for_forks(&intent.log, birth, &pinned, origin).await?;
            if let Some(origin) = origin {
                let needs_nothing = !pinned.iter().any(|share| share.inherits);
                if needs_nothing {
                    let pin = pin_key_of(origin, &intent.log, birth);
                    self.delete_keys(vec![pin]).await?;
                }
                let parent = Intent { log: origin.parent.clone(), position: origin.parent_birth };
                collected.parent = (needs_nothing || needs_less).then_some(parent);
            }
            if let Some((let_go, parent)) = let_go.zip(collected.parent.clone()) {
                let _ = let_go.send(parent);
            }
            self.delete_fenced(&unneeded(&tail.objects, birth.position, position, &kept)).await?;
            collected.done = pinned.is_empty();
            if !collected.done {
                self.note_deleted(intent).await?;
            }
            self.end_life(&intent.log, birth, position, &tail.objects, &kept).await?;
            if collected.done {
                let life = birth.position..position;
                let objects = tail.objects.iter().filter(|object| life.contains(&object.position));
                self.log(intent.log.clone()).erase_damaged(objects).await?;
            }
            // Only now has nobody any more use for its shares and its origin.
            if collected.done && (tombstone.origin.is_some() || !tombstone.shares.is_empty()) {
                self.redact(PackId { log: intent.log.clone(), position, side: None }).await?;
            }
        }
        if collected.done {
            self.delete_keys(vec![intent.key()]).await?;
        }
        Ok(collected)
    }

    /// Detaches the volume of what lived from `birth` until `tombstone`, and redacts the entries
    /// that stay. The first entry names the volume and is redacted last, so it shows whether this
    /// is done.
    async fn end_life(
        &self,
        log: &LogName,
        birth: Birth,
        tombstone: Position,
        objects: &[PackId],
        kept: &BTreeSet<PackId>,
    ) -> Result<(), FenceError> {
        let log = self.log(log.clone());
        let born = self.read_to_redact(log.entry(birth.position)).await?;
        let record = born.as_ref().map(|it| &it.record).filter(|it| it.position == birth.position);
        match record.map(|record| &record.state) {
            Some(State::Redacted(_)) => return Ok(()),
            Some(State::Machine(machine)) => {
                if let Some(volume) = &machine.settings.volume {
                    self.detach_volume(volume, birth).await?;
                }
            }
            _ => {}
        }
        let mut staying = fence_entries(objects);
        staying.extend(kept.iter().filter(|pack| pack.side.is_none()).map(|pack| pack.position));
        staying.retain(|&position| birth.position < position && position < tombstone);
        let redactions = stream::iter(staying).map(|position| self.redact(log.entry(position)));
        redactions.buffer_unordered(OBJECTS_AT_ONCE).try_collect::<()>().await?;
        self.write_redacted(born).await
    }

    /// Replaces an entry's record with the redacted one, and leaves its chunks where they are.
    async fn redact(&self, entry: PackId) -> Result<(), FenceError> {
        self.write_redacted(self.read_to_redact(entry).await?).await
    }

    async fn read_to_redact(&self, entry: PackId) -> Result<Option<Unredacted>, FenceError> {
        let (key, class) = (entry.key(), Class::Background);
        let Some(object) = self.read_whole(&key, FIRST_READ_BYTES, class).await? else {
            return Ok(None);
        };
        let (log, formats) = (&entry.log, self.env.formats());
        let (record, trailer_bytes) = match entry::parse(log, &object.bytes, formats) {
            Ok(Suffix::Record(record, trailer_bytes)) => (record, trailer_bytes),
            Err(cause @ (DecodeError::Version { .. } | DecodeError::UnknownField { .. })) => {
                return Err(FenceError::Unreadable { key, cause });
            }
            Err(_) if object.bytes == FILLER => return Ok(None),
            // Nobody can tell where its chunks end, and the rest of the life must still be
            // collected.
            Ok(Suffix::Needs(..)) | Err(DecodeError::Malformed(_)) => {
                self.warn_of(&key, "it cannot be read, and so cannot be redacted");
                return Ok(None);
            }
        };
        let chunks = object.bytes.slice(..object.bytes.len() - trailer_bytes);
        Ok(Some(Unredacted { entry, record, chunks, etag: object.etag }))
    }

    /// The write is conditional on what was read, so however late it lands it cannot bring back an
    /// entry that has been deleted. If it is refused, another host has redacted or deleted the
    /// entry.
    async fn write_redacted(&self, read: Option<Unredacted>) -> Result<(), FenceError> {
        let Some(Unredacted { entry, record, chunks, etag }) = read else { return Ok(()) };
        let redacted = record.redacted();
        if redacted == record {
            return Ok(());
        }
        let body =
            vec![chunks, entry::trailer(&entry.log, &redacted, self.env.formats().current())];
        match self.bucket.put(&entry.key(), body, Condition::Matches(etag), Class::Background).await
        {
            Ok(_) => metrics::counter!("roost_entries_redacted_total").increment(1),
            Err(StoreError::Refused) => {}
            Err(error) => return Err(error.into()),
        }
        Ok(())
    }

    /// Fences the volume that a deleted machine had, and collects what its last writer left there.
    /// Nobody else would, until the volume was attached again.
    async fn detach_volume(&self, name: &Name, birth: Birth) -> Result<(), FenceError> {
        let class = Class::Background;
        let log = self.log(LogName::volume(name));
        let tail = match log.tail(class).await {
            // Whoever deletes the volume fences it and collects it.
            Err(error) if error.is_damage() => None,
            tail => tail?,
        };
        let Some(Tail { mut record, objects }) = tail else { return Ok(()) };
        let is_held = |volume: &&Volume| volume.holder.as_ref().is_some_and(|it| it.birth == birth);
        if let Some(volume) = record.volume().filter(is_held) {
            let free = Volume { holder: None, is_provisional: false, ..volume.clone() };
            let free = State::Volume(Box::new(free));
            // A last commit may have landed first. The tombstone is then collected again later.
            let claimed = log.claim(Some(&record), record.epoch, free, class).await;
            record = claimed.map_err(|Fenced| StoreError::Busy)?.last().clone();
        }
        // The next holder has committed. It may not have heard so yet, and then still reads what
        // that commit dropped. It collects for itself, and so does whoever fences it.
        if !record.is_fence {
            return Ok(());
        }
        self.delete_fenced(&fenced_garbage(log.name(), &record, &objects)).await
    }

    /// The tombstone of what was born at `intent`: the first one after it. None if nothing was
    /// born.
    pub async fn find_tombstone(
        &self,
        intent: &Intent,
        tail: &Tail,
    ) -> Result<Option<(Position, Birth, Tombstone)>, FenceError> {
        let born_here = |record: &Record| match &record.state {
            State::Tombstone(tombstone) => (tombstone.birth)
                .filter(|birth| birth.position == intent.position)
                .map(|birth| (record.position, birth, tombstone.clone())),
            _ => None,
        };
        if let Some(found) = born_here(&tail.record) {
            return Ok(Some(found));
        }
        // The name has been used again since.
        let log = self.log(intent.log.clone());
        for &position in fence_entries(&tail.objects).range(intent.position..) {
            match log.read_if_sound(position, Class::Background).await? {
                Some(record) if record.birth().is_none() => return Ok(born_here(&record)),
                _ => {}
            }
        }
        Ok(None)
    }
}
