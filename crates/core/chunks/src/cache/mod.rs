//! The host's cache of chunks, by hash. It proves nothing: whatever it returns was hashed first.
//!
//! Chunks lie in the blocks of one file, and an index in memory says which is where. No lock is held
//! while the file is read: a block that was reused in the meantime fails its hash like any other
//! damage. Each block has a label in the file, from which the next process builds its index.
//!
//! What is prefetched reaches a guest only through the cache. So while the disk is full, gone,
//! late or wrong, chunks are also kept in a small tier in memory.

mod blocks;
mod disk;
mod file;
mod folder;
mod index;
mod janitor;
mod label;
mod medium;
mod pin;
mod resident;
#[cfg(test)]
mod tests;
mod tier;
mod workers;

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use metrics::{Counter, Gauge, counter, gauge};
use parking_lot::RwLock;
use roost_types::PAGE_BYTES;

pub use self::disk::CacheConfig;
use self::disk::FileMedium;
pub(crate) use self::index::Segment;
use self::janitor::Janitor;
use self::label::Calendar;
use self::medium::Medium;
pub use self::medium::MemoryMedium;
pub use self::pin::CachePin;
pub(crate) use self::pin::Pins;
use self::tier::{Tier, Wanted};
use crate::Page;
use crate::hash::Hash;
use crate::tuning::{BATCH_PAGES, DEFAULT_CACHE_KEEP, FALLBACK_CACHE_BYTES};

/// A bounded, disposable store of chunks. Clones share it.
#[derive(Clone)]
pub struct Cache(Arc<Shared>);

struct Shared {
    main: Tier,
    /// There is one only from a failure of the main tier until that has worked for a while.
    fallback: RwLock<Option<Fallback>>,
    fallback_bytes: u64,
    hits: Counter,
    misses: Counter,
    used_bytes: Gauge,
    pinned_bytes: Gauge,
    refused_pins: Counter,
}

struct Fallback {
    tier: Arc<Tier>,
    /// How much the main tier has taken since it last failed.
    recovered_bytes: u64,
}

impl Cache {
    /// A cache on a disk. While that takes no file, it keeps a little in memory.
    pub fn open(config: &CacheConfig) -> io::Result<Self> {
        let (cache, janitor) = Self::unattended(config, Calendar::new(config.keep))?;
        janitor.start(&cache)?;
        Ok(cache)
    }

    /// A cache of a fixed size in `dir`, for a process that is not a host.
    pub fn on_disk(dir: impl Into<PathBuf>, max_bytes: u64) -> io::Result<Self> {
        let (dir, host) = (dir.into(), String::new());
        Self::open(&CacheConfig {
            dir,
            host,
            max_bytes,
            shares_disk: false,
            keep: DEFAULT_CACHE_KEEP,
        })
    }

    fn unattended(config: &CacheConfig, calendar: Calendar) -> io::Result<(Self, Janitor)> {
        let medium = FileMedium::open(config, calendar)?;
        let janitor = Janitor::new(medium.disk.clone());
        let bytes = u64::from(file::blocks_within(config.max_bytes)) * PAGE_BYTES as u64;
        Ok((Self::new(Box::new(medium), bytes, bytes.min(FALLBACK_CACHE_BYTES)), janitor))
    }

    /// An empty cache on a medium that the caller can damage, for tests and the simulator. It has
    /// nothing to fall back on.
    pub fn in_memory(medium: MemoryMedium, capacity_bytes: u64) -> Self {
        Self::new(Box::new(medium), capacity_bytes, 0)
    }

    fn new(medium: Box<dyn Medium>, capacity_bytes: u64, fallback_bytes: u64) -> Self {
        Self(Arc::new(Shared {
            main: Tier::new(medium, capacity_bytes),
            fallback: RwLock::default(),
            fallback_bytes,
            hits: counter!("roost_cache_hits_total"),
            misses: counter!("roost_cache_misses_total"),
            used_bytes: gauge!("roost_cache_bytes"),
            pinned_bytes: gauge!("roost_cache_pinned_bytes"),
            refused_pins: counter!("roost_cache_refused_pins_total"),
        }))
    }

    fn fallback(&self) -> Option<Arc<Tier>> {
        self.0.fallback.read().as_ref().map(|fallback| fallback.tier.clone())
    }

    /// Visits the tiers that can be read now.
    fn for_each_tier(&self, mut visit: impl FnMut(&Tier)) {
        if let Some(fallback) = self.fallback() {
            visit(&fallback);
        }
        if self.0.main.medium.is_readable() {
            visit(&self.0.main);
        }
    }

    /// How much it believes that it holds, apart from its fallback.
    pub fn used_bytes(&self) -> u64 {
        self.0.main.index.read().len() as u64 * PAGE_BYTES as u64
    }

    /// How many chunks fit in blocks that nothing uses, and how many in the probationary segment.
    pub(crate) fn room_in_chunks(&self) -> (u64, u64) {
        let fallback = self.fallback();
        let (unused, probationary) =
            fallback.as_deref().unwrap_or(&self.0.main).index.read().room();
        (unused as u64, probationary as u64)
    }

    /// Whether it believes that it holds each of these chunks. Asking does not count as a use.
    pub(crate) fn holds(&self, hashes: impl Iterator<Item = Hash>) -> Vec<bool> {
        let keys = Vec::from_iter(hashes.map(|hash| hash.prefix()));
        let mut held = vec![false; keys.len()];
        // With no lock between them, the processor waits for the memory of several searches at once.
        for (keys, held) in keys.chunks(BATCH_PAGES).zip(held.chunks_mut(BATCH_PAGES)) {
            self.for_each_tier(|tier| {
                let index = tier.index.read();
                keys.iter()
                    .zip(&mut *held)
                    .for_each(|(&key, held)| *held |= index.find(key).is_some());
            });
        }
        held
    }

    /// Retains the items that it does not believe it holds. Nor does this count as a use.
    pub(crate) fn retain_unheld<T>(&self, items: &mut Vec<T>, hash: impl Fn(&T) -> Hash) {
        let mut held = self.holds(items.iter().map(hash)).into_iter();
        items.retain(|_| held.next() == Some(false));
    }

    /// How many times it has started afresh.
    pub(crate) fn resets(&self) -> u64 {
        self.0.main.index.read().resets()
    }

    /// Starts afresh if the file was deleted, replaced or cut short. Costs one `stat`.
    pub(crate) fn reset_if_lost(&self) {
        if self.0.main.medium.renew_if_lost() {
            tracing::warn!("the cache's file was deleted, replaced or cut short; starting afresh");
            counter!("roost_cache_resets_total").increment(1);
            self.0.main.index.write().clear();
            // The cache may have been deleted to be rid of what was in it.
            drop(self.0.fallback.write().take());
            self.0.used_bytes.set(0);
        }
    }

    /// Retains the items that are certainly not cached. The others may yet turn out to be damaged.
    pub(crate) fn retain_absent<T>(&self, items: &mut Vec<T>, hash: impl Fn(&T) -> Hash) {
        self.retain_absent_keys(items, |item| hash(item).prefix());
    }

    /// Like [`Cache::retain_absent`], but each item gives its [`Hash::prefix`].
    pub(crate) fn retain_absent_keys<T>(&self, items: &mut Vec<T>, key: impl Fn(&T) -> u64) {
        self.for_each_tier(|tier| {
            let mut blocks = tier.touch(&Vec::from_iter(items.iter().map(&key))).into_iter();
            items.retain(|_| blocks.next().flatten().is_none());
        });
    }

    /// Fills each page with the chunk of that hash. Returns the indexes of those that it could
    /// not, whose pages then hold anything.
    pub(crate) fn read(&self, hashes: &[Hash], pages: &mut [&mut Page]) -> Vec<usize> {
        let pages = pages.iter_mut().zip(hashes).enumerate();
        let mut wanted: Vec<Wanted> =
            pages.map(|(at, (page, &hash))| (&mut **page, at, hash)).collect();
        self.for_each_tier(|tier| wanted = tier.read(std::mem::take(&mut wanted)));
        self.0.hits.increment((hashes.len() - wanted.len()) as u64);
        self.0.misses.increment(wanted.len() as u64);
        wanted.into_iter().map(|(_, at, _)| at).collect()
    }

    /// Keeps these chunks, if it can.
    pub(crate) fn insert(&self, hashes: &[Hash], pages: &[Page], segment: Segment) {
        self.reset_if_lost();
        let main = &self.0.main;
        for (hashes, pages) in hashes.chunks(BATCH_PAGES).zip(pages.chunks(BATCH_PAGES)) {
            let has_worked = main.medium.is_readable()
                && main.insert(hashes, pages, segment)
                && !main
                    .index
                    .read()
                    .is_squeezed_below(self.0.fallback_bytes as usize / PAGE_BYTES);
            self.0.used_bytes.set(self.used_bytes() as f64);
            if let Some(fallback) = self.fallback_after(has_worked, hashes.len()) {
                fallback.insert(hashes, pages, segment);
            }
        }
    }

    /// The tier that should also have the chunks which the main one has just been given, if any. A
    /// disk that is nearly full takes some, only to drop them for the next.
    fn fallback_after(&self, has_worked: bool, chunks: usize) -> Option<Arc<Tier>> {
        let capacity_bytes = self.0.fallback_bytes;
        if capacity_bytes == 0 || has_worked && self.0.fallback.read().is_none() {
            return None;
        }
        let mut slot = self.0.fallback.write();
        let is_new = slot.is_none() && !has_worked;
        if is_new {
            let tier = Arc::new(Tier::new(Box::new(MemoryMedium::default()), capacity_bytes));
            *slot = Some(Fallback { tier, recovered_bytes: 0 });
        }
        let Fallback { tier, recovered_bytes } = slot.as_mut()?;
        *recovered_bytes =
            if has_worked { *recovered_bytes + (chunks * PAGE_BYTES) as u64 } else { 0 };
        let tier = tier.clone();
        // By then the main tier has all that this one could hold.
        let has_ended = slot.take_if(|it| it.recovered_bytes >= capacity_bytes).is_some();
        drop(slot);
        if is_new {
            tracing::warn!("the cache's disk is full, failing or late; caching a little in memory");
        } else if has_ended {
            tracing::info!("the cache's disk works again");
        }
        Some(tier)
    }

    /// Pins `new` in place of `old`, unless the disk is failing, or pins would hold more than
    /// `percent` of the cache once `more` chunks have joined them.
    fn repin(&self, old: &[u64], new: &[u64], more: usize, percent: usize) -> bool {
        self.reset_if_lost();
        let main = &self.0.main;
        for batch in new.chunks(BATCH_PAGES) {
            let mut index = main.index.write();
            batch.iter().for_each(|&key| index.pin(key));
        }
        let (pinned, size) = main.index.read().pinned_and_size();
        let fits = (pinned + more).saturating_sub(old.len()) * 100 <= size * percent;
        let is_granted = fits && main.medium.is_readable() && main.medium.is_writable();
        self.unpin(if is_granted { old } else { new });
        self.0.refused_pins.increment((!is_granted).into());
        is_granted
    }

    fn unpin(&self, keys: &[u64]) {
        for batch in keys.chunks(BATCH_PAGES) {
            let mut index = self.0.main.index.write();
            batch.iter().for_each(|&key| index.unpin(key));
        }
        let (pinned, _) = self.0.main.index.read().pinned_and_size();
        self.0.pinned_bytes.set((pinned * PAGE_BYTES) as f64);
    }

    /// Marks as shared those of these chunks that are cached already. A space is about to store
    /// them, so another must hold them too.
    pub(crate) fn share(&self, hashes: &[Hash]) {
        for batch in hashes.chunks(BATCH_PAGES) {
            self.for_each_tier(|tier| {
                let mut index = tier.index.write();
                batch.iter().for_each(|hash| index.share(hash.prefix()));
            });
        }
    }

    /// Marks chunks as overwritten, so that they are evicted first unless someone reads them again.
    pub(crate) fn supersede(&self, hashes: &[Hash]) {
        for batch in hashes.chunks(BATCH_PAGES) {
            self.for_each_tier(|tier| {
                let mut index = tier.index.write();
                batch.iter().for_each(|hash| index.supersede(hash.prefix()));
            });
        }
    }
}
