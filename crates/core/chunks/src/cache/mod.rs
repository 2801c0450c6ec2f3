//! The host's cache of chunks, by hash. It proves nothing: whatever it returns was hashed first.
//!
//! Chunks lie in the blocks of one file, and which is where is known only in memory. So nothing in
//! the file is ever parsed, and no lock is held while it is read: a block that was reused in the
//! meantime fails its hash like any other damage.

mod index;
mod medium;

use std::io::{self, IoSlice, IoSliceMut};
use std::path::PathBuf;
use std::sync::Arc;

use metrics::{Counter, Gauge, counter, gauge};
use parking_lot::RwLock;
use roost_types::PAGE_BYTES;

pub(crate) use self::index::Segment;
use self::index::{Block, Index};
pub use self::medium::MemoryMedium;
use self::medium::{FileMedium, Medium};
use crate::Page;
use crate::hash::{Hash, hash_pages};
use crate::tuning::BATCH_PAGES;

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
        let blocks = Block::try_from(capacity_bytes / PAGE_BYTES as u64).unwrap_or(Block::MAX);
        Self(Arc::new(Shared {
            medium,
            index: RwLock::new(Index::new(blocks)),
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

    /// How many chunks fit in blocks that nothing uses, and how many in the probationary segment.
    pub(crate) fn room_in_chunks(&self) -> (u64, u64) {
        let (unused, probationary) = self.0.index.read().room();
        (unused as u64, probationary as u64)
    }

    /// Whether it believes that it holds this chunk. Asking does not count as a use.
    pub(crate) fn holds(&self, hash: Hash) -> bool {
        self.0.index.read().find(hash.prefix()).is_some()
    }

    /// How many times it has started afresh.
    pub(crate) fn resets(&self) -> u64 {
        self.0.index.read().resets()
    }

    /// Starts afresh if the file was deleted, replaced or cut short. Costs one `stat`.
    pub(crate) fn reset_if_lost(&self) {
        if self.0.medium.renew_if_lost() {
            tracing::warn!("the cache's file was deleted, replaced or cut short; starting afresh");
            counter!("roost_cache_resets_total").increment(1);
            self.0.index.write().clear();
            self.0.used_bytes.set(0);
        }
    }

    /// Retains the items that are certainly not cached. The others may yet turn out to be damaged.
    pub(crate) fn retain_absent<T>(&self, items: &mut Vec<T>, hash: impl Fn(&T) -> Hash) {
        self.retain_absent_keys(items, |item| hash(item).prefix());
    }

    /// Like [`Cache::retain_absent`], but each item gives its [`Hash::prefix`].
    pub(crate) fn retain_absent_keys<T>(&self, items: &mut Vec<T>, key: impl Fn(&T) -> u64) {
        let mut blocks = self.touch(&Vec::from_iter(items.iter().map(key))).into_iter();
        items.retain(|_| blocks.next().flatten().is_none());
    }

    /// Finds chunks, and counts that as a use of each. The threads of one wake all do this at once,
    /// and would block each other, so the write lock is taken only if a chunk is new or absent.
    fn touch(&self, keys: &[u64]) -> Vec<Option<Block>> {
        let index = self.0.index.read();
        let mut blocks: Vec<_> = keys.iter().map(|&key| index.touch_protected(key)).collect();
        drop(index);
        if blocks.contains(&None) {
            let mut index = self.0.index.write();
            for (block, &key) in blocks.iter_mut().zip(keys) {
                *block = block.or_else(|| index.touch(key));
            }
        }
        blocks
    }

    /// Fills each page with the chunk of that hash. Returns the indexes of those that it could
    /// not, whose pages then hold anything.
    pub(crate) fn read(&self, hashes: &[Hash], pages: &mut [&mut Page]) -> Vec<usize> {
        let (mut found, mut missed) = (Vec::with_capacity(hashes.len()), Vec::new());
        let blocks = self.touch(&Vec::from_iter(hashes.iter().map(Hash::prefix)));
        for (at, (block, page)) in blocks.into_iter().zip(pages).enumerate() {
            match block {
                Some(block) => found.push((block, at, &mut **page)),
                None => missed.push(at),
            }
        }

        found.sort_unstable_by_key(|(block, ..)| *block);
        for batch in found.chunks_mut(BATCH_PAGES) {
            for run in batch.chunk_by_mut(|a, b| a.0 + 1 == b.0) {
                let first = run[0].0;
                let mut buffers: Vec<_> = run.iter_mut().map(|it| IoSliceMut::new(it.2)).collect();
                self.0.medium.read(offset(first), &mut buffers);
            }
            let actual = hash_pages(batch.iter().map(|(.., page)| &**page));
            for (&(block, at, _), actual) in batch.iter().zip(actual) {
                if actual != hashes[at] {
                    self.0.index.write().discard(hashes[at].prefix(), block);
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
    pub(crate) fn insert(&self, hashes: &[Hash], pages: &[Page], segment: Segment) {
        self.reset_if_lost();
        for (hashes, pages) in hashes.chunks(BATCH_PAGES).zip(pages.chunks(BATCH_PAGES)) {
            let mut index = self.0.index.write();
            let resets = index.resets();
            let reserve = |(hash, page): (&Hash, _)| Some((index.reserve(hash.prefix())?, page));
            let mut reserved: Vec<_> = hashes.iter().zip(pages).filter_map(reserve).collect();
            drop(index);

            reserved.sort_unstable_by_key(|(block, _)| *block);
            let mut outcomes = Vec::with_capacity(reserved.len());
            for run in reserved.chunk_by(|a, b| a.0 + 1 == b.0) {
                let buffers: Vec<_> = run.iter().map(|(_, page)| IoSlice::new(*page)).collect();
                let written = self.0.medium.write(offset(run[0].0), &buffers);
                outcomes.extend(run.iter().map(|(block, _)| (*block, written)));
            }

            let mut index = self.0.index.write();
            if index.resets() == resets {
                for (block, written) in outcomes {
                    if written { index.publish(block, segment) } else { index.abandon(block) }
                }
            }
            self.0.used_bytes.set((index.len() * PAGE_BYTES) as f64);
        }
    }

    /// Marks as shared those of these chunks that are cached already. A space is about to store
    /// them, so another must hold them too.
    pub(crate) fn share(&self, hashes: &[Hash]) {
        for batch in hashes.chunks(BATCH_PAGES) {
            let mut index = self.0.index.write();
            batch.iter().for_each(|hash| index.share(hash.prefix()));
        }
    }

    /// Marks chunks as overwritten, so that they are evicted first unless someone reads them again.
    pub(crate) fn supersede(&self, hashes: &[Hash]) {
        for batch in hashes.chunks(BATCH_PAGES) {
            let mut index = self.0.index.write();
            batch.iter().for_each(|hash| index.supersede(hash.prefix()));
        }
    }
}

fn offset(block: Block) -> u64 {
    u64::from(block) * PAGE_BYTES as u64
}
