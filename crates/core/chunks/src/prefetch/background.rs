//! Prefetching that nobody waits for: what [`Readahead`] plans, and what a commit leaves wanted.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use futures::{StreamExt, TryStreamExt, stream};
use metrics::counter;
use parking_lot::Mutex;
use roost_store::{Class, Speculative, Work};
use roost_types::PAGE_BYTES;
use roost_types::tuning::RETRY_INTERVAL;

use super::readahead::{Coverage, Forecast, Readahead};
use crate::cache::Segment;
use crate::fetch::Source;
use crate::map::{MapReader, NodeCache, overlay};
use crate::pack::{Chunk, Extent, Place};
use crate::tuning::{
    BULK_GAP_CHUNKS, EVICTION_PAUSE, LONG_READ_CHUNKS, MAX_READAHEADS, PARALLEL_BULK_READS,
};
use crate::{Chunks, Manifest, PageRun, ReadError};

/// One space's background prefetching.
pub(crate) struct Background {
    chunks: Chunks,
    readahead: Arc<Mutex<Readahead>>,
    /// Each fetch of the pages beside a miss holds a clone.
    readaheads: Arc<()>,
    /// Whether a [`Background::fetch`] is under way.
    is_fetching: Arc<AtomicBool>,
}

impl Background {
    pub fn new(chunks: &Chunks) -> Self {
        let (readahead, readaheads, is_fetching) = Default::default();
        Self { chunks: chunks.clone(), readahead, readaheads, is_fetching }
    }

    pub fn make_frugal(&self) {
        self.readahead.lock().is_frugal = true;
    }

    pub fn is_frugal(&self) -> bool {
        self.readahead.lock().is_frugal
    }

    pub fn forget_misses(&self) {
        let mut readahead = self.readahead.lock();
        let is_frugal = std::mem::take(&mut *readahead).is_frugal;
        readahead.is_frugal = is_frugal;
    }

    /// Takes a wake's forecast. One that `was_cold` acts on it now, and any other at its first miss.
    pub fn expect(&self, forecast: Forecast, set: &[PageRun], was_cold: bool, manifest: &Manifest) {
        let mut readahead = self.readahead.lock();
        (readahead.forecast, readahead.was_cold) = (forecast, was_cold);
        if readahead.is_frugal {
            readahead.surround(set);
        }
        drop(readahead);
        if was_cold {
            self.count_misses(0, manifest);
        }
    }

    /// Begins to fetch whatever has been put off until the guest has answered.
    pub fn note_answer(&self, manifest: &Manifest) {
        let mut readahead = self.readahead.lock();
        readahead.has_answered = true;
        if readahead.was_cold || readahead.misses > 0 {
            drop(readahead);
            self.count_misses(0, manifest);
        }
    }

    /// See [`Readahead::margin`].
    pub fn margin(&self) -> u32 {
        self.readahead.lock().margin()
    }

    /// Notes a read that waits for the bucket, and begins to fetch whatever should follow from it.
    pub fn note_miss(&self, runs: &[PageRun], manifest: &Manifest) {
        let fetches_everything = self.count_misses(1, manifest) >= Some(Coverage::Written);
        let under_way = Arc::strong_count(&self.readaheads) - 1;
        // A read of several runs follows a plan of its own, and shows nothing of where a guest goes.
        let ([missed], false) = (runs, fetches_everything || under_way >= MAX_READAHEADS) else {
            return;
        };
        let (unused, probationary) = self.chunks.0.cache.room_in_chunks();
        let room = unused.max(probationary) / (2 * MAX_READAHEADS as u64);
        let ahead = self.readahead.lock().beside(missed.pages(), under_way > 0, room);
        if !ahead.is_empty() {
            let counted = self.readaheads.clone();
            self.spawn(manifest.clone(), Target::Pages(ahead.collect()), |_| async {
                drop(counted)
            });
        }
    }

    /// Begins to fetch whatever the misses have now paid for, and returns that.
    fn count_misses(&self, count: u64, manifest: &Manifest) -> Option<Coverage> {
        if !self.chunks.has_headroom() {
            return None;
        }
        let mut readahead = self.readahead.lock();
        readahead.misses += count;
        let (unused, probationary) = self.chunks.0.cache.room_in_chunks();
        let (host, now) = (self.chunks.0.clone(), self.chunks.0.env.now());
        let (coverage, size) =
            readahead.earned(manifest, unused.max(probationary), host.budget.has_some(now))?;
        let (limiter, bytes) = (self.chunks.0.bucket.limiter(), size * PAGE_BYTES as u64);
        let mut permit = limiter.try_admit(Speculative::Prefetch, bytes)?;
        readahead.requested = coverage;
        if coverage == Coverage::Written {
            // Only the misses that come after this say that the image's pages are needed too.
            readahead.misses = 0;
        }
        counter!("roost_chunks_background_prefetches_total").increment(1);
        host.budget.spend(size, now);
        let target = Target::Space(coverage, self.readahead.clone());
        self.spawn(manifest.clone(), target, move |fetched| async move {
            host.budget.refund(size.saturating_sub(fetched));
            // What was cached already, such as a fork's parent, has evicted nothing.
            if fetched > unused {
                permit.shrink_to(fetched * PAGE_BYTES as u64);
                host.env.sleep(EVICTION_PAUSE).await;
            }
            drop(permit);
        });
        Some(coverage)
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
        let is_fetching = self.is_fetching.clone();
        let done = |_| async move { is_fetching.store(false, Ordering::Release) };
        self.spawn(manifest, Target::Chunks(wanted), done);
    }

    /// Tells `afterwards` how many chunks of a space or of its pages were read.
    fn spawn<Done: Future<Output = ()> + Send>(
        &self,
        manifest: Manifest,
        target: Target,
        afterwards: impl FnOnce(u64) -> Done + Send + 'static,
    ) {
        let chunks = self.chunks.clone();
        self.chunks.0.env.spawn(async move {
            let outcome = run(&chunks, &manifest, target).await;
            let failed =
                |error: &ReadError| tracing::debug!(%error, "a background prefetch failed");
            afterwards(outcome.inspect_err(failed).unwrap_or(0)).await;
        });
    }
}

impl Chunks {}

enum Target {
    Pages(Vec<u64>),
    Space(Coverage, Arc<Mutex<Readahead>>),
    Chunks(Vec<Chunk>),
}

#[roost_types::boxed]
async fn run(chunks: &Chunks, manifest: &Manifest, target: Target) -> Result<u64, ReadError> {
    let (layout, fetches) = (&*manifest.0, &AtomicU64::new(0));
    let source = Source::new(chunks, layout, Class::Background, fetches);
    match target {
        Target::Pages(pages) => {
            // The guest is about to wait for these reads, and may join only those of its own class.
            let (source, node_cache) =
                (Source { class: Class::Waiting, ..source }, NodeCache::default());
            let found = MapReader::new(source, &node_cache).find(&pages).await?.found;
            source
                .warm_probationary(found.iter().filter_map(|found| found.chunk).collect(), in_bulk)
                .await
        }
        Target::Space(coverage, readahead) => source.warm_up_to(coverage, &readahead).await,
        Target::Chunks(mut wanted) => {
            let outcome = source.warm(wanted.clone()).await;
            // They came in as probationary, with their neighbours. Looking for them protects them.
            chunks.0.cache.retain_absent(&mut wanted, |chunk| chunk.hash);
            outcome.map(|()| 0)
        }
    }
}

/// Few reads, whatever else they bring.
fn in_bulk(places: Vec<Place>) -> Vec<Extent> {
    Extent::bulk_reads(places, LONG_READ_CHUNKS)
}

/// Reads that bring little else, however many they are.
fn closely(mut places: Vec<Place>) -> Vec<Extent> {
    Extent::reads(&mut places, LONG_READ_CHUNKS, BULK_GAP_CHUNKS)
}

impl Source<'_> {
    /// Fetches the map's leaves, and then the pages if `coverage` includes them. For the map alone
    /// only the nodes above the leaves are parsed, so that holds little however large the map is.
    async fn warm_up_to(
        self,
        coverage: Coverage,
        readahead: &Mutex<Readahead>,
    ) -> Result<u64, ReadError> {
        let node_cache = NodeCache::default();
        let map = MapReader::new(self, &node_cache);
        let mut leaves = Vec::new();
        for layer in self.layout.all_layers() {
            leaves.extend(map.leaves(layer).await?);
        }
        let of_map = self.warm_probationary(leaves, in_bulk).await?;
        if coverage == Coverage::Map {
            return Ok(of_map);
        }
        let mut view = Vec::new();
        for layer in &self.layout.layers {
            view = overlay(view, map.contents(layer).await?.entries);
        }
        let within =
            (coverage == Coverage::Surroundings).then(|| readahead.lock().surroundings.clone());
        view.retain(|(page, _)| within.as_ref().is_none_or(|it| it.contains(*page)));
        let is_covered =
            |it: &Chunk| self.layout.pack(it.place).is_ok_and(|it| coverage.includes(it));
        let chunks = view.into_iter().filter_map(|(_, chunk)| chunk).filter(is_covered);
        let (mut chunks, cache) = (Vec::from_iter(chunks), self.chunks.0.cache.clone());
        let absent = self.chunks.compute(chunks.len(), move || {
            cache.retain_unheld(&mut chunks, |chunk| chunk.hash);
            chunks
        });
        let absent = absent.await;
        self.borrow_from_last_host(&absent, || readahead.lock().can_wait()).await;
        // What is borrowed costs the same CPU and room as what is read.
        let count = absent.len() as u64;
        let plan = if within.is_some() { closely } else { in_bulk };
        Ok(of_map + count.max(self.warm_probationary(absent, plan).await?))
    }

    /// Like [`Source::warm`], for many chunks that may never be read: those that are cached do not
    /// count as used. Returns how many chunks it read.
    #[roost_types::boxed]
    async fn warm_probationary(
        &self,
        mut chunks: Vec<Chunk>,
        plan: fn(Vec<Place>) -> Vec<Extent>,
    ) -> Result<u64, ReadError> {
        let (cache, count) = (self.chunks.0.cache.clone(), chunks.len());
        let is_background = self.class == Class::Background;
        let plan = move || {
            cache.retain_unheld(&mut chunks, |chunk| chunk.hash);
            plan(chunks.iter().map(|chunk| chunk.place).collect())
        };
        let read = |extent: Extent| async move {
            let host = &self.chunks.0;
            let _room = match is_background {
                true => host.background_room.acquire_many(extent.count).await.ok(),
                false => None,
            };
            // Cold wakes come first, since their reads share the link and the cores with these.
            while is_background && host.bucket.limiter().is_queueing(Work::Wake) {
                host.env.sleep(RETRY_INTERVAL).await;
            }
            self.warm_extents(&[extent], Segment::Probationary).await
        };
        let extents = self.chunks.compute(count, plan).await;
        let fetched = extents.iter().map(|extent| u64::from(extent.count)).sum();
        stream::iter(extents).map(Ok).try_for_each_concurrent(PARALLEL_BULK_READS, read).await?;
        Ok(fetched)
    }
}
