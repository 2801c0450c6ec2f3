//! Prefetching that nobody waits for.
//!
//! Nobody can foresee pages that a guest chooses at random, and each one costs it a round trip or
//! two. But a round trip is time enough to move many mebibytes. So every miss earns that many, and
//! once they add up to the page map, or to the whole space, that is fetched in the background.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use metrics::counter;
use parking_lot::Mutex;
use roost_store::{Class, Speculative};
use roost_types::PAGE_BYTES;

use crate::cache::Segment;
use crate::fetch::Source;
use crate::manifest::Layer;
use crate::map::{MapReader, NodeCache, overlay};
use crate::pack::{Chunk, Extent};
use crate::tuning::{EVICTION_PAUSE, MAX_PREFETCH_CHUNKS, PREFETCH_CHUNKS_PER_MISS, READ_CHUNKS};
use crate::{Chunks, Manifest, ReadError};

/// How much of a space has been asked for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Coverage {
    #[default]
    Nothing,
    Map,
    Everything,
}

/// One space's background prefetching.
pub(crate) struct Background {
    chunks: Chunks,
    /// How many misses there have been since the machine woke, and what they have set off.
    misses: Mutex<(u64, Coverage)>,
    /// Whether a [`Background::fetch`] is under way.
    is_fetching: Arc<AtomicBool>,
}

impl Background {
    pub fn new(chunks: &Chunks) -> Self {
        Self { chunks: chunks.clone(), misses: Mutex::default(), is_fetching: Arc::default() }
    }

    pub fn forget_misses(&self) {
        *self.misses.lock() = Default::default();
    }

    /// Acts as if there had been enough misses to pay for the largest prefetch.
    pub fn expect_misses(&self, manifest: &Manifest) {
        self.record_misses(MAX_PREFETCH_CHUNKS.div_ceil(PREFETCH_CHUNKS_PER_MISS), manifest);
    }

    /// Counts reads that wait for the bucket, and begins to fetch whatever they have paid for.
    pub fn record_misses(&self, count: u64, manifest: &Manifest) {
        if !self.chunks.has_headroom() {
            return;
        }
        let (misses, requested) = &mut *self.misses.lock();
        *misses += count;
        let (unused, probationary) = self.chunks.0.cache.room_in_chunks();
        // One miss is no pattern, and pays for one read only.
        let earned =
            if *misses == 1 { READ_CHUNKS.into() } else { *misses * PREFETCH_CHUNKS_PER_MISS };
        let earned = earned.min(MAX_PREFETCH_CHUNKS).min(unused.max(probationary));
        let sizes = [
            (Coverage::Everything, manifest.live_bytes() / PAGE_BYTES as u64),
            (Coverage::Map, manifest.0.layers.iter().map(Layer::nodes).sum()),
        ];
        let affordable = sizes.into_iter().find(|(_, size)| *size <= earned);
        let Some((coverage, size)) = affordable.filter(|(coverage, _)| coverage > requested) else {
            return;
        };
        let (limiter, bytes) = (self.chunks.0.bucket.limiter(), size * PAGE_BYTES as u64);
        let Some(permit) = limiter.try_admit(Speculative::Prefetch, bytes) else { return };
        *requested = coverage;

        let (chunks, manifest) = (self.chunks.clone(), manifest.clone());
        self.chunks.0.env.spawn(async move {
            counter!("roost_chunks_background_prefetches_total").increment(1);
            run(&chunks, &manifest, Target::Space(coverage)).await;
            if size > unused {
                chunks.0.env.sleep(EVICTION_PAUSE).await;
            }
            drop(permit);
        });
    }

    /// Counts `hot` chunks as used, because the margins of a working set are never read until the
    /// wake that needs them. If only a few are not cached they would make that wake cold, so they
    /// are fetched.
    pub fn keep_cached(&self, manifest: Manifest, mut hot: Vec<Chunk>) {
        let all = hot.len();
        self.chunks.0.cache.retain_absent(&mut hot, |chunk| chunk.hash);
        if (1..=all / 4).contains(&hot.len()) {
            self.fetch(manifest, hot);
        }
    }

    /// Fetches chunks so that a later commit or wake finds them cached, unless an earlier call is
    /// still doing so.
    pub fn fetch(&self, manifest: Manifest, wanted: Vec<Chunk>) {
        if self.is_fetching.swap(true, Ordering::AcqRel) {
            return;
        }
        let (chunks, is_fetching) = (self.chunks.clone(), self.is_fetching.clone());
        self.chunks.0.env.spawn(async move {
            run(&chunks, &manifest, Target::Chunks(wanted)).await;
            is_fetching.store(false, Ordering::Release);
        });
    }
}

enum Target {
    Space(Coverage),
    Chunks(Vec<Chunk>),
}

async fn run(chunks: &Chunks, manifest: &Manifest, target: Target) {
    let (layout, fetches) = (&*manifest.0, &AtomicU64::new(0));
    let source = Source { chunks, layout, class: Class::Background, fetches };
    let outcome = match target {
        Target::Space(coverage) => source.warm_up_to(coverage).await,
        Target::Chunks(mut wanted) => {
            let outcome = source.warm(wanted.clone()).await;
            // They came in as probationary, with their neighbours. Looking for them protects them.
            chunks.0.cache.retain_absent(&mut wanted, |chunk| chunk.hash);
            outcome
        }
    };
    if let Err(error) = outcome {
        tracing::debug!(%error, "a background prefetch failed");
    }
}

impl Source<'_> {
    /// Fetches the map's leaves, and then the pages if `coverage` includes them. For the map alone
    /// only the nodes above the leaves are parsed, so that holds little however large the map is.
    async fn warm_up_to(self, coverage: Coverage) -> Result<(), ReadError> {
        let node_cache = NodeCache::default();
        let map = MapReader::new(self, &node_cache);
        let mut leaves = Vec::new();
        for layer in &self.layout.layers {
            leaves.extend(map.leaves(layer).await?);
        }
        self.warm_probationary(leaves).await?;
        if coverage < Coverage::Everything {
            return Ok(());
        }
        let mut view = Vec::new();
        for layer in &self.layout.layers {
            view = overlay(view, map.entries(layer).await?.0);
        }
        self.warm_probationary(view.into_iter().filter_map(|(_, chunk)| chunk).collect()).await
    }

    /// Like [`Source::warm`], for many chunks that may never be read: those that are cached do not
    /// count as used.
    async fn warm_probationary(&self, chunks: Vec<Chunk>) -> Result<(), ReadError> {
        let (cache, count) = (self.chunks.0.cache.clone(), chunks.len());
        let plan = move || {
            let absent = chunks.into_iter().filter(|chunk| !cache.holds(chunk.hash));
            Extent::bulk_reads(absent.map(|chunk| chunk.place).collect())
        };
        self.warm_extents(&self.chunks.compute(count, plan).await, Segment::Probationary).await
    }
}
