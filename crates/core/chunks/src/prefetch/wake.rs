//! Prefetching for a wake: which reads it needs, and when they may go.
//!
//! A cold wake reads by place, before it has the map that would say which hashes lie there. So a
//! host remembers what it found at the places that it has read. The forks of one parent, or the
//! machines of one image, then read their common packs once between them.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;

use futures::FutureExt;
use roost_store::{Permit, Work};
use roost_types::PAGE_BYTES;

use super::{PageList, plan_reads};
use crate::cache::Admission;
use crate::fetch::{Arrival, STOPPING, Source};
use crate::hash::Hash;
use crate::manifest::Layout;
use crate::map::MapReader;
use crate::pack::{Chunk, Extent, Place};
use crate::{PackId, ReadError, Space};

/// Each generation of [`RecentReads`] has up to this many places (1 MiB of memory).
const REMEMBERED_PLACES: usize = 131_072;
/// A pack's name takes as much memory as this many places.
const PLACES_PER_NAME: usize = 16;
/// A space whose packs come to no more than this (8 MiB) is small.
const SMALL_SPACE_CHUNKS: u32 = 2048;
/// If it holds less than this (512 KiB) beside what a wake reads anyway, that is mostly garbage.
const LEAST_REST_CHUNKS: u32 = 128;
/// A read spans this many chunks that are here already (256 KiB) rather than become two.
const KNOWN_GAP_CHUNKS: u32 = 64;

/// What lay at the places that were read lately, as keys of the cache. It is only a hint.
#[derive(Default)]
pub(crate) struct RecentReads {
    /// By slot of the object; 0 where it has not been read.
    young: BTreeMap<PackId, Vec<u64>>,
    young_places: usize,
    /// These are forgotten at the next turnover, unless they are used before.
    old: BTreeMap<PackId, Vec<u64>>,
}

impl RecentReads {
    pub fn note(&mut self, id: &PackId, first: u32, hashes: &[Hash]) {
        if self.young_places > REMEMBERED_PLACES {
            (self.old, self.young_places) = (std::mem::take(&mut self.young), 0);
        }
        let (known, slots) = (self.keys(id).len(), first as usize..first as usize + hashes.len());
        self.young_places += slots.end.saturating_sub(known) + PLACES_PER_NAME;
        let keys = self.young.entry(id.clone()).or_default();
        keys.resize(known.max(slots.end), 0);
        keys[slots].iter_mut().zip(hashes).for_each(|(key, hash)| *key = hash.prefix());
    }

    fn keys(&mut self, id: &PackId) -> &[u64] {
        if let Some((id, keys)) = self.old.remove_entry(id) {
            self.young_places += keys.len() + PLACES_PER_NAME;
            self.young.insert(id, keys);
        }
        self.young.get(id).map_or(&[], Vec::as_slice)
    }
}

/// What a wake's reads come to on this host, just now.
#[derive(Default)]
struct Wanted {
    reads: Vec<Extent>,
    /// Others' reads that will bring the rest.
    shared: Vec<Arrival>,
}

impl Wanted {
    fn chunks(&self) -> u64 {
        self.reads.iter().map(|extent| u64::from(extent.count)).sum()
    }
}

impl Space {
    /// Brings the working set, and the map of it, into the cache.
    pub async fn prefetch(&self) -> Result<(), ReadError> {
        self.0.chunks.0.cache.notice_loss();
        loop {
            let manifest = self.manifest();
            let outcome = self.prefetch_from(self.source(&manifest)).await;
            if !self.was_overtaken(&manifest, &outcome) {
                return outcome;
            }
        }
    }

    async fn prefetch_from(&self, source: Source<'_>) -> Result<(), ReadError> {
        let layout = source.layout;
        let mut map = MapReader::new(source, self.memo());
        let known = self.page_list();

        // Without the map nobody can say what else is missing, so take all that the manifest names.
        let mut keys = if known.is_some() { Vec::new() } else { layout.working_set.clone() };
        keys.extend(layout.layers.first().map(|layer| layer.root()).transpose()?);
        source.chunks.0.cache.retain_absent(&mut keys, |chunk| chunk.hash);
        let mut was_admitted = !keys.is_empty();
        if was_admitted {
            source.warm_for_wake().await?;
        }

        let set = match known {
            Some(set) => set,
            None => {
                let list = source.load_all(&layout.working_set).await?;
                self.page_list_or(PageList::decode(&list, self.pages())?)
            }
        };
        let pages = set.pages();
        let found = match map.find_cached(&pages)? {
            Some(found) => found,
            None => {
                if !std::mem::replace(&mut was_admitted, true) {
                    source.warm_for_wake().await?;
                }
                map.find(&pages).await?
            }
        };
        let mut absent: Vec<Chunk> = found.iter().filter_map(|found| found.chunk).collect();
        source.chunks.0.cache.retain_absent(&mut absent, |chunk| chunk.hash);
        let _permit = match was_admitted || absent.is_empty() {
            true => None,
            false => Some(source.admit_wake(absent.len() as u64).await?),
        };
        source.warm(absent).await
    }
}

impl Source<'_> {
    /// Waits until that many chunks may be read for a wake. A wake that has to wait counts as cold.
    async fn admit_wake(&self, chunks: u64) -> Result<Permit, ReadError> {
        let limiter = self.chunks.0.bucket.limiter();
        let mut permit = std::pin::pin!(limiter.admit(Work::Wake, chunks * PAGE_BYTES as u64));
        if let Some(permit) = permit.as_mut().now_or_never() {
            return Ok(permit?);
        }
        self.fetches.fetch_add(1, Ordering::Relaxed);
        Ok(permit.await?)
    }

    /// Brings in what the manifest says that a wake needs, once the limiter admits it.
    async fn warm_for_wake(&self) -> Result<(), ReadError> {
        let mut wanted = self.wanted_for_wake()?;
        if !wanted.reads.is_empty() {
            let mut permit = self.admit_wake(wanted.chunks()).await?;
            wanted = self.wanted_for_wake()?;
            permit.shrink_to(wanted.chunks() * PAGE_BYTES as u64);
            let era = self.chunks.0.cache.era();
            // On trial, a wake's first reads could be evicted by other wakes' before its last came.
            self.warm_extents(&wanted.reads, Admission::Likely).await?;
            // What a wipe took meanwhile comes again in one round. By way of the map it takes several.
            if self.chunks.0.cache.era() != era {
                wanted = self.wanted_for_wake()?;
                self.warm_extents(&wanted.reads, Admission::Likely).await?;
            }
        }
        for arrival in wanted.shared {
            self.fetches.fetch_add(1, Ordering::Relaxed);
            arrival.await.unwrap_or(Err(STOPPING))?;
        }
        Ok(())
    }

    /// A small space is read whole, if the bucket has room: that costs less than a single miss would.
    fn extents_for_wake(&self) -> Vec<Extent> {
        let Layout { packs, wake_reads, working_set, .. } = self.layout;
        let whole: u32 = packs.values().map(|pack| pack.slots).sum();
        let hinted: u32 = wake_reads.iter().map(|extent| extent.count).sum();
        let is_worth_it = (hinted + LEAST_REST_CHUNKS..=SMALL_SPACE_CHUNKS).contains(&whole);
        if is_worth_it && !working_set.is_empty() && self.chunks.has_headroom() {
            packs.iter().map(|(&pack, it)| Extent { pack, first: 0, count: it.slots }).collect()
        } else {
            wake_reads.clone()
        }
    }

    fn wanted_for_wake(&self) -> Result<Wanted, ReadError> {
        let (host, mut wanted) = (&self.chunks.0, Wanted::default());
        for extent in &self.extents_for_wake() {
            let pack = self.layout.pack(Place { pack: extent.pack, slot: extent.first })?;
            let in_object = |place: &Place| pack.start + place.slot;
            let mut places: Vec<Place> = extent.places().collect();
            // In this order: a read is among the recent ones before it stops being in flight.
            for (slots, arrival) in self.chunks.awaited_reads_of(&pack.id) {
                let before = places.len();
                places.retain(|place| !slots.contains(&in_object(place)));
                wanted.shared.extend((places.len() < before).then_some(arrival));
            }
            let mut recent = host.recent_reads.lock();
            let keys = recent.keys(&pack.id);
            let key = |place: &Place| keys.get(in_object(place) as usize).copied().unwrap_or(0);
            host.cache.retain_absent_keys(&mut places, key);
            wanted.reads.extend(plan_reads(places, KNOWN_GAP_CHUNKS));
        }
        Ok(wanted)
    }
}
