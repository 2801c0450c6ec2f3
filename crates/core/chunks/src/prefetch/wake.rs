//! Prefetching for a wake: which reads it needs, and when they may go.
//!
//! A cold wake reads by place, before it has the map that would say which hashes lie there. So a
//! host remembers what it found at the places that it has read. The forks of one parent, or the
//! machines of one image, then read their common packs once between them.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures::FutureExt;
use roost_store::{Permit, Work};
use roost_types::PAGE_BYTES;

use super::page_list::PageList;
use crate::cache::Segment;
use crate::fetch::{STOPPING, SharedRead, Source};
use crate::manifest::{Layer, Layout};
use crate::map::{MapReader, NodeCache};
use crate::pack::{Chunk, Extent, Place};
use crate::tuning::{
    LONG_WAKE_READ_CHUNKS, MIN_REMAINDER_CHUNKS, READ_CHUNKS, SET_TO_MAP_RATIO,
    SETTLED_READ_CHUNKS, SMALL_SPACE_CHUNKS,
};
use crate::{Page, PageSet, ReadError};

/// What a wake's reads come to on this host, just now.
#[derive(Default)]
struct WakeReads {
    reads: Vec<Extent>,
    /// Reads already in flight that will bring the rest.
    shared: Vec<SharedRead>,
}

impl WakeReads {
    fn chunks(&self) -> u64 {
        self.reads.iter().map(|extent| u64::from(extent.count)).sum()
    }
}

/// Brings a space's working set, and its part of the map, into the cache. If the set is not `known`
/// it is read too, and `adopt` decodes it. Returns the pages of the set that had to be fetched.
pub(crate) async fn for_wake(
    source: Source<'_>,
    node_cache: &NodeCache,
    known: Option<Arc<PageList>>,
    adopt: impl FnOnce(&[Page]) -> Result<Arc<PageList>, ReadError>,
) -> Result<PageSet, ReadError> {
    let layout = source.layout;
    let mut map = MapReader::new(source, node_cache);

    // Without the map it is unknown what else is missing, so all that the manifest names is read.
    let mut keys = if known.is_some() { Vec::new() } else { layout.working_set.clone() };
    for top in [&layout.layers, &layout.patches].into_iter().filter_map(|layers| layers.first()) {
        keys.push(top.root()?);
    }
    source.chunks.0.cache.retain_absent(&mut keys, |chunk| chunk.hash);
    let mut bulk_reads = None;
    if !keys.is_empty() {
        bulk_reads = Some(source.warm_for_wake().await?);
    }

    let set = match known {
        Some(set) => set,
        None => adopt(&source.load_all(&layout.working_set).await?)?,
    };
    let pages = set.pages();
    let found = match map.find_cached(&pages)? {
        Some(lookup) => lookup.found,
        None => {
            if bulk_reads.is_none() {
                bulk_reads = Some(source.warm_for_wake().await?);
            }
            map.find(&pages).await?.found
        }
    };
    let stored = pages.iter().zip(found).filter_map(|(&page, found)| Some((page, found.chunk?)));
    let (mut absent, mut fetched) = (Vec::new(), Vec::new());
    for (page, chunk) in stored {
        let was_read = bulk_reads.iter().flatten().any(|read| read.contains(chunk.place));
        fetched.extend(was_read.then_some(page));
        absent.push((page, chunk));
    }
    source.chunks.0.cache.retain_absent(&mut absent, |(_, chunk)| chunk.hash);
    let _permit = match bulk_reads.is_some() || absent.is_empty() {
        true => None,
        false => Some(source.admit_wake(absent.len() as u64).await?),
    };
    let (pages, absent): (Vec<u64>, Vec<Chunk>) = absent.into_iter().unzip();
    source.warm(absent).await?;
    Ok(fetched.into_iter().chain(pages).collect())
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

    /// Brings in what the manifest says that a wake needs, once the limiter admits it. Returns the
    /// reads that it made.
    #[roost_types::boxed]
    async fn warm_for_wake(&self) -> Result<Vec<Extent>, ReadError> {
        let mut wanted = self.wanted_for_wake()?;
        if !wanted.reads.is_empty() {
            let mut permit = self.admit_wake(wanted.chunks()).await?;
            wanted = self.wanted_for_wake()?;
            permit.shrink_to(wanted.chunks() * PAGE_BYTES as u64);
            let resets = self.chunks.0.cache.resets();
            // If a wake's first reads were probationary, other wakes' reads could evict them before
            // its last came.
            self.warm_extents(&wanted.reads, Segment::Protected).await?;
            // If the cache was wiped meanwhile, this refills it in one round. Following the map
            // would take several.
            if self.chunks.0.cache.resets() != resets {
                wanted = self.wanted_for_wake()?;
                self.warm_extents(&wanted.reads, Segment::Protected).await?;
            }
        }
        for outcome in wanted.shared {
            self.fetches.fetch_add(1, Ordering::Relaxed);
            outcome.await.unwrap_or(Err(STOPPING))?;
        }
        Ok(wanted.reads)
    }

    /// A small space is read whole, if the bucket has room: that costs less than a single miss
    /// would. So is a map that adds little to a large wake, since every miss would first wait
    /// for a leaf of it.
    pub(super) fn extents_for_wake(&self) -> Vec<Extent> {
        let Layout { packs, wake_reads, working_set, layers, .. } = self.layout;
        let whole: u32 = packs.values().map(|pack| pack.count).sum();
        let hinted: u32 = wake_reads.iter().map(|extent| extent.count).sum();
        let is_worth_it = (hinted + MIN_REMAINDER_CHUNKS..=SMALL_SPACE_CHUNKS).contains(&whole);
        if is_worth_it && !working_set.is_empty() && self.chunks.has_headroom() {
            self.layout.whole_packs()
        } else {
            let nodes: u64 = layers.iter().map(Layer::nodes).sum();
            let adds_little =
                hinted > SMALL_SPACE_CHUNKS && nodes * SET_TO_MAP_RATIO <= hinted.into();
            let map = layers.iter().filter(|_| adds_little);
            wake_reads.iter().chain(map.flat_map(|layer| &layer.extents)).copied().collect()
        }
    }

    fn wanted_for_wake(&self) -> Result<WakeReads, ReadError> {
        let (host, mut wanted) = (&self.chunks.0, WakeReads::default());
        let mut absent = Vec::new();
        for extent in &self.extents_for_wake() {
            let pack = self.layout.pack(Place { pack: extent.pack, index: extent.first })?;
            let in_object = |place: &Place| pack.start + place.index;
            let mut places: Vec<Place> = extent.places().collect();
            for indexes in self.chunks.borrowed_of(&pack.id) {
                places.retain(|place| !indexes.contains(&in_object(place)));
            }
            // Reads in flight are looked at first, because a read becomes a recent one before it
            // stops being in flight. In the other order it could be missed in both.
            for (indexes, outcome) in self.chunks.awaited_reads_of(&pack.id) {
                let before = places.len();
                places.retain(|place| !indexes.contains(&in_object(place)));
                wanted.shared.extend((places.len() < before).then_some(outcome));
            }
            let mut recent = host.recent_reads.lock();
            let keys = recent.keys(&pack.id);
            let key = |place: &Place| keys.get(in_object(place) as usize).copied().unwrap_or(0);
            host.cache.retain_absent_keys(&mut places, key);
            absent.extend(places);
        }
        wanted.reads = match self.layout.patches.is_empty() {
            true => Extent::bulk_reads(absent, LONG_WAKE_READ_CHUNKS),
            false => Extent::reads(&mut absent, SETTLED_READ_CHUNKS, READ_CHUNKS / 2),
        };
        Ok(wanted)
    }
}
