//! Prefetching that nobody waits for.
//!
//! Nobody can foresee pages that a guest chooses at random, and each one costs it a round trip or
//! two. But a round trip is time enough to move many mebibytes. So every miss earns that many, and
//! once they add up to the page map, or to the whole space, that is fetched in the background.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use metrics::counter;
use roost_store::{Class, Speculative};
use roost_types::PAGE_BYTES;

use crate::cache::Admission;
use crate::fetch::Source;
use crate::manifest::Layer;
use crate::map::{MapReader, Memo, overlay};
use crate::pack::Chunk;
use crate::{Manifest, ReadError, Space};

/// What a miss earns (64 MiB): about what a 10 Gbit/s link carries while it waits for a leaf
/// of the map and then for its page.
const CHUNKS_PER_MISS: u64 = 16_384;
/// But one miss is no pattern, and earns only this (2 MiB).
const FIRST_MISS_CHUNKS: u64 = 512;
/// Nothing larger than this (160 MiB) is fetched, and a host fetches twice as much at a time.
const MOST_CHUNKS: u64 = 40_960;
/// A fetch that evicts keeps its share of the host's limit for this long afterwards. A host whose
/// cache is too small would otherwise fetch the same spaces over and over at full speed.
const EVICTING_PAUSE: Duration = Duration::from_secs(4);
/// The cache has pages where the guest has been, and a read spans up to this many (512 KiB).
const GAP_CHUNKS: u32 = 128;

/// How much of a space has been asked for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Reach {
    #[default]
    Nothing,
    Map,
    Everything,
}

/// One space's misses since its machine woke, and what they have led to.
#[derive(Default)]
pub(crate) struct Background {
    misses: u64,
    reach: Reach,
}

impl Space {
    /// Fetches the rest in the background if there is room, for a guest that is sure to stray.
    pub fn expect_misses(&self) {
        self.note_misses(MOST_CHUNKS.div_ceil(CHUNKS_PER_MISS), &self.manifest());
    }

    /// Counts reads that wait for the bucket, and begins to fetch whatever they have earned.
    pub(crate) fn note_misses(&self, misses: u64, manifest: &Manifest) {
        let host = &self.0.chunks.0;
        if !self.0.chunks.has_headroom() {
            return;
        }
        let mut state = self.0.background.lock();
        state.misses += misses;
        let (unused, expendable) = host.cache.room_in_chunks();
        let earned =
            if state.misses == 1 { FIRST_MISS_CHUNKS } else { state.misses * CHUNKS_PER_MISS };
        let earned = earned.min(MOST_CHUNKS).min(unused.max(expendable));
        let sizes = [
            (Reach::Everything, manifest.live_bytes() / PAGE_BYTES as u64),
            (Reach::Map, manifest.0.layers.iter().map(Layer::nodes).sum()),
        ];
        let affordable = sizes.into_iter().find(|(_, size)| *size <= earned);
        let Some((reach, size)) = affordable.filter(|(reach, _)| *reach > state.reach) else {
            return;
        };
        let (limiter, bytes) = (host.bucket.limiter(), size * PAGE_BYTES as u64);
        let Some(permit) = limiter.try_admit(Speculative::Prefetch, bytes) else { return };
        state.reach = reach;

        let (chunks, manifest) = (self.0.chunks.clone(), manifest.clone());
        host.env.spawn(async move {
            counter!("roost_chunks_background_prefetches_total").increment(1);
            let (layout, fetches) = (&*manifest.0, &AtomicU64::new(0));
            let source = Source { chunks: &chunks, layout, class: Class::Background, fetches };
            if let Err(error) = source.warm_up_to(reach).await {
                tracing::debug!(%error, "could not fetch the rest of a space");
            }
            if size > unused {
                chunks.0.env.sleep(EVICTING_PAUSE).await;
            }
            drop(permit);
        });
    }

    /// Counts `hot` chunks as used, for the margins of a working set are never read until the wake
    /// that needs them. If only a few are not cached, they would make that wake cold: fetches them.
    pub(crate) fn keep_cached(&self, manifest: Manifest, mut hot: Vec<Chunk>) {
        let all = hot.len();
        self.0.chunks.0.cache.retain_absent(&mut hot, |chunk| chunk.hash);
        if (1..=all / 4).contains(&hot.len()) {
            self.warm_later(manifest, hot);
        }
    }

    /// Fetches chunks in the background, so that a later commit or wake finds them in the cache.
    pub(crate) fn warm_later(&self, manifest: Manifest, mut chunks: Vec<Chunk>) {
        if self.0.is_warming.swap(true, Ordering::AcqRel) {
            return;
        }
        let space = self.clone();
        self.0.chunks.0.env.spawn(async move {
            let fetches = &AtomicU64::new(0);
            let source = Source { class: Class::Background, fetches, ..space.source(&manifest) };
            if let Err(error) = source.warm(chunks.clone()).await {
                tracing::debug!(%error, "could not read chunks ahead");
            }
            // They came in on trial, with their neighbours. This earns them their place.
            source.chunks.0.cache.retain_absent(&mut chunks, |chunk| chunk.hash);
            space.0.is_warming.store(false, Ordering::Release);
        });
    }
}

impl Source<'_> {
    /// Fetches the map's leaves, and then the pages if `reach` includes them. For the map alone only
    /// the nodes above the leaves are parsed, so that holds little however large the map is.
    async fn warm_up_to(self, reach: Reach) -> Result<(), ReadError> {
        let memo = Memo::default();
        let map = MapReader::new(self, &memo);
        let mut leaves = Vec::new();
        for layer in &self.layout.layers {
            leaves.extend(map.leaves(layer).await?);
        }
        self.warm_on_trial(leaves).await?;
        if reach < Reach::Everything {
            return Ok(());
        }
        let mut view = Vec::new();
        for layer in &self.layout.layers {
            view = overlay(view, map.entries(layer).await?.0);
        }
        self.warm_on_trial(view.into_iter().filter_map(|(_, chunk)| chunk).collect()).await
    }

    /// Like [`Source::warm`], for many chunks that may never be read: those that are cached do not
    /// count as used.
    async fn warm_on_trial(&self, chunks: Vec<Chunk>) -> Result<(), ReadError> {
        let (cache, count) = (self.chunks.0.cache.clone(), chunks.len());
        let plan = move || {
            let absent = chunks.into_iter().filter(|chunk| !cache.holds(chunk.hash));
            super::plan_reads(absent.map(|chunk| chunk.place).collect(), GAP_CHUNKS)
        };
        self.warm_extents(&self.chunks.compute(count, plan).await, Admission::OnTrial).await
    }
}
