//! The host's cache of chunks, by hash. It proves nothing: whatever it returns was hashed first.
//!
//! Chunks lie in the slots of one file, and which is where is known only in memory. So nothing in
//! the file is ever parsed, and no lock is held while it is read: a slot that was reused in the
//! meantime fails its hash like any other damage.

mod index;
mod medium;

use std::io::{self, IoSlice, IoSliceMut};
use std::path::PathBuf;
use std::sync::Arc;

use metrics::{Counter, Gauge, counter, gauge};
use parking_lot::RwLock;
use roost_types::PAGE_BYTES;

pub(crate) use self::index::Admission;
use self::index::{Index, Slot};
pub use self::medium::MemoryMedium;
use self::medium::{FileMedium, Medium};
use crate::Page;
use crate::hash::{Hash, hash_pages};

/// The most chunks in one system call, well within `IOV_MAX`.
const CALL_CHUNKS: usize = 256;

/// A bounded, disposable store of chunks. Clones share it.
#[derive(Clone)]
pub struct Cache(Arc<Shared>);

struct Shared {
    medium: Box<dyn Medium>,
    index: RwLock<Index>,
    hits: Counter,
    misses: Counter,
    damaged: Counter,
    used_bytes: Gauge,
}

impl Cache {
    /// An empty cache in `dir`, which is made if need be. Fails if it cannot be written now.
    pub fn on_disk(dir: impl Into<PathBuf>, capacity_bytes: u64) -> io::Result<Self> {
        Ok(Self::new(Box::new(FileMedium::create(dir.into())?), capacity_bytes))
    }

    /// An empty cache on a medium that the caller can damage, for tests and the simulator.
    pub fn in_memory(medium: MemoryMedium, capacity_bytes: u64) -> Self {
        Self::new(Box::new(medium), capacity_bytes)
    }

    fn new(medium: Box<dyn Medium>, capacity_bytes: u64) -> Self {
        let slots = Slot::try_from(capacity_bytes / PAGE_BYTES as u64).unwrap_or(Slot::MAX);
        Self(Arc::new(Shared {
            medium,
            index: RwLock::new(Index::new(slots)),
            hits: counter!("roost_cache_hits_total"),
            misses: counter!("roost_cache_misses_total"),
            damaged: counter!("roost_cache_damaged_total"),
            used_bytes: gauge!("roost_cache_bytes"),
        }))
    }

    /// How much it believes that it holds.
    pub fn used_bytes(&self) -> u64 {
        self.0.index.read().len() as u64 * PAGE_BYTES as u64
    }

    /// How many chunks fit in slots that nothing uses, and how many in those that bulk may take.
    pub(crate) fn room_in_chunks(&self) -> (u64, u64) {
        let (unused, expendable) = self.0.index.read().room();
        (unused as u64, expendable as u64)
    }

    /// Whether it believes that it holds this chunk. To ask is not to use it.
    pub(crate) fn holds(&self, hash: Hash) -> bool {
        self.0.index.read().find(hash.prefix()).is_some()
    }

    /// Rises each time that it starts afresh.
    pub(crate) fn era(&self) -> u64 {
        self.0.index.read().era()
    }

    /// Starts afresh if the file was deleted, replaced or cut short. Costs one `stat`.
    pub(crate) fn notice_loss(&self) {
        if self.0.medium.renew_if_lost() {
            tracing::warn!("the cache's file was deleted, replaced or cut short; starting afresh");
            counter!("roost_cache_resets_total").increment(1);
            self.0.index.write().clear();
            self.0.used_bytes.set(0);
        }
    }

    /// Keeps those that are certainly not here. The others may yet turn out to be damaged.
    pub(crate) fn retain_absent<T>(&self, items: &mut Vec<T>, hash: impl Fn(&T) -> Hash) {
        self.retain_absent_keys(items, |item| hash(item).prefix());
    }

    /// The same, by [`Hash::prefix`].
    pub(crate) fn retain_absent_keys<T>(&self, items: &mut Vec<T>, key: impl Fn(&T) -> u64) {
        let mut slots = self.touch(&Vec::from_iter(items.iter().map(key))).into_iter();
        items.retain(|_| slots.next().flatten().is_none());
    }

    /// Finds chunks, and counts that as a use of each. The threads of one wake all do this at once,
    /// and would put each other to sleep, so the index is theirs alone only if a chunk is new or absent.
    fn touch(&self, keys: &[u64]) -> Vec<Option<Slot>> {
        let index = self.0.index.read();
        let mut slots: Vec<_> = keys.iter().map(|&key| index.touch_kept(key)).collect();
        drop(index);
        if slots.contains(&None) {
            let mut index = self.0.index.write();
            for (slot, &key) in slots.iter_mut().zip(keys) {
                *slot = slot.or_else(|| index.touch(key));
            }
        }
        slots
    }

    /// Fills each page with the chunk of that hash. Returns the indexes of those that it could
    /// not, whose pages then hold anything.
    pub(crate) fn read(&self, hashes: &[Hash], pages: &mut [&mut Page]) -> Vec<usize> {
        let (mut found, mut missed) = (Vec::with_capacity(hashes.len()), Vec::new());
        let slots = self.touch(&Vec::from_iter(hashes.iter().map(Hash::prefix)));
        for (at, (slot, page)) in slots.into_iter().zip(pages).enumerate() {
            match slot {
                Some(slot) => found.push((slot, at, &mut **page)),
                None => missed.push(at),
            }
        }

        found.sort_unstable_by_key(|(slot, ..)| *slot);
        for batch in found.chunks_mut(CALL_CHUNKS) {
            for run in batch.chunk_by_mut(|a, b| a.0 + 1 == b.0) {
                let first = run[0].0;
                let mut buffers: Vec<_> = run.iter_mut().map(|it| IoSliceMut::new(it.2)).collect();
                self.0.medium.read(offset(first), &mut buffers);
            }
            let actual = hash_pages(batch.iter().map(|(.., page)| &**page));
            for (&(slot, at, _), actual) in batch.iter().zip(actual) {
                if actual != hashes[at] {
                    self.0.index.write().discard(hashes[at].prefix(), slot);
                    self.0.damaged.increment(1);
                    missed.push(at);
                }
            }
        }
        self.0.hits.increment((hashes.len() - missed.len()) as u64);
        self.0.misses.increment(missed.len() as u64);
        missed
    }

    /// Keeps these chunks, if it can.
    pub(crate) fn insert(&self, hashes: &[Hash], pages: &[Page], admission: Admission) {
        self.notice_loss();
        for (hashes, pages) in hashes.chunks(CALL_CHUNKS).zip(pages.chunks(CALL_CHUNKS)) {
            let mut index = self.0.index.write();
            let era = index.era();
            let reserve = |(hash, page): (&Hash, _)| Some((index.reserve(hash.prefix())?, page));
            let mut reserved: Vec<_> = hashes.iter().zip(pages).filter_map(reserve).collect();
            drop(index);

            reserved.sort_unstable_by_key(|(slot, _)| *slot);
            let mut outcomes = Vec::with_capacity(reserved.len());
            for run in reserved.chunk_by(|a, b| a.0 + 1 == b.0) {
                let buffers: Vec<_> = run.iter().map(|(_, page)| IoSlice::new(*page)).collect();
                let written = self.0.medium.write(offset(run[0].0), &buffers);
                outcomes.extend(run.iter().map(|(slot, _)| (*slot, written)));
            }

            let mut index = self.0.index.write();
            if index.era() == era {
                for (slot, written) in outcomes {
                    if written { index.publish(slot, admission) } else { index.abandon(slot) }
                }
            }
            self.0.used_bytes.set((index.len() * PAGE_BYTES) as f64);
        }
    }

    /// A space is about to store these chunks. Any that is here already is another's too.
    pub(crate) fn share(&self, hashes: &[Hash]) {
        for batch in hashes.chunks(CALL_CHUNKS) {
            let mut index = self.0.index.write();
            batch.iter().for_each(|hash| index.share(hash.prefix()));
        }
    }

    /// These chunks were overwritten, so their slots go first, unless someone reads them again.
    pub(crate) fn retire(&self, hashes: &[Hash]) {
        for batch in hashes.chunks(CALL_CHUNKS) {
            let mut index = self.0.index.write();
            batch.iter().for_each(|hash| index.retire(hash.prefix()));
        }
    }
}

fn offset(slot: Slot) -> u64 {
    u64::from(slot) * PAGE_BYTES as u64
}
