//! Getting chunks: from the cache, or else from the bucket in few ranged reads, each made once.

mod hedge;
mod recent;
mod shared;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use futures::future::Shared;
use futures::{FutureExt, StreamExt, stream};
use metrics::counter;
use parking_lot::Mutex;
use roost_store::{Bucket, Class, PartialBody, Speculative, StoreError, Work};
use roost_types::Env;
use tokio::sync::{Semaphore, oneshot};

use self::hedge::Hedger;
use self::recent::RecentReads;
use self::shared::{HeldReads, Sharing};
pub use self::shared::{PackHomes, PackRead};
use crate::cache::Segment;
use crate::hash::{Hash, hash_pages};
use crate::manifest::Layout;
use crate::pack::{Chunk, Extent, Pack};
use crate::prefetch::{Borrowed, Budget};
use crate::read_back::HostWindow;
use crate::tuning::{
    BACKGROUND_THREADS, BATCH_PAGES, GAP_CHUNKS, MAX_BACKGROUND_CHUNKS, NEIGHBOUR_PAGES,
    PARALLEL_READS, READ_CHUNKS, SMALL_READ_CHUNKS,
};
use crate::{Cache, PackId, Page, ReadError};

/// A read's task ends without an outcome only when the host is stopping.
pub(crate) const STOPPING: ReadError = ReadError::Unavailable(StoreError::Busy);

/// A host's source of chunks: its cache, its bucket, and the reads in flight. Clones share it.
#[derive(Clone)]
pub struct Chunks(pub(crate) Arc<Inner>, Option<Arc<Sharing>>);

pub(crate) struct Inner {
    pub env: Env,
    pub bucket: Bucket,
    pub cache: Cache,
    pub recent_reads: Mutex<RecentReads>,
    hedger: Hedger,
    background_threads: Semaphore,
    /// How many more chunks the fetches of whole spaces may have in flight.
    pub background_room: Semaphore,
    pub borrowed: Borrowed,
    pub budget: Budget,
    pub read_back_window: HostWindow,
    reads: Mutex<BTreeMap<PackId, Vec<InFlightRead>>>,
    held_reads: Mutex<HeldReads>,
}

struct InFlightRead {
    /// These are counted from the start of the object.
    indexes: Range<u32>,
    class: Class,
    wish: Wish,
    outcome: SharedRead,
}

/// What a read is for.
#[derive(Clone, Copy, PartialEq)]
enum Wish {
    /// Its chunks are cached, and are handed to those who wait for it.
    Bytes(Segment),
    /// They are only cached, and nobody who needs their bytes joins it.
    Cached(Segment),
}

pub(crate) type SharedRead = Shared<oneshot::Receiver<Result<Arc<Fetched>, ReadError>>>;

// A batch is whole frames, so none is decompressed twice.
const _: () = assert!((BATCH_PAGES as u32).is_multiple_of(crate::frames::FRAME_CHUNKS));

/// A range of a pack. It may be shorter than was asked for, and hold anything.
pub(crate) struct Fetched {
    first: u32,
    bytes: Bytes,
    hashes: Vec<Hash>,
    is_from_home: bool,
}

impl Fetched {
    /// Decompresses and hashes what [`read_pack`] returned.
    pub fn new(pack: &Pack, indexes: &Range<u32>, stored: Bytes) -> Self {
        let bytes = pack.unpack(indexes, stored);
        let hashes = hash_pages(bytes.as_chunks().0);
        Self { first: indexes.start, hashes, bytes, is_from_home: false }
    }

    /// Unpacks a batch at a time, which stays in a core's cache until `keep` has had it. The result
    /// has only the hashes.
    fn passing_through(
        pack: &Pack,
        indexes: &Range<u32>,
        stored: &Bytes,
        keep: impl Fn(&Self),
    ) -> Self {
        let (start, mut hashes) = (pack.bytes_of(indexes).start, Vec::new());
        for first in indexes.clone().step_by(BATCH_PAGES) {
            let batch = first..indexes.end.min(first + BATCH_PAGES as u32);
            let (bytes, within) = (pack.bytes_of(&batch), |at| (at - start) as usize);
            let [from, to] = [bytes.start, bytes.end].map(|at| stored.len().min(within(at)));
            let batch = Self::new(pack, &batch, stored.slice(from..to));
            keep(&batch);
            hashes.extend(batch.hashes);
        }
        Self { first: indexes.start, hashes, bytes: Bytes::new(), is_from_home: false }
    }

    /// The chunk's bytes, if they are what they should be.
    pub fn verified(&self, pack: &Pack, chunk: &Chunk) -> Result<&Page, ReadError> {
        let at = (pack.start + chunk.place.index).checked_sub(self.first).map(|at| at as usize);
        match at.filter(|&at| self.hashes.get(at) == Some(&chunk.hash)) {
            Some(at) => Ok(&self.bytes.as_chunks().0[at]),
            None => Err(ReadError::Damaged(pack.id.clone())),
        }
    }
}

/// Reads bytes of a pack straight from the bucket.
#[roost_types::boxed]
pub(crate) async fn read_pack(
    bucket: &Bucket,
    id: &PackId,
    bytes: Range<u64>,
    received: &PartialBody,
    class: Class,
) -> Result<Bytes, ReadError> {
    match bucket.stream(&id.key(), bytes, received, class).await {
        Ok(bytes) => Ok(bytes),
        Err(StoreError::NotFound) => Err(ReadError::Missing(id.clone())),
        Err(error) => Err(ReadError::Unavailable(error)),
    }
}

impl Chunks {
    /// There is one for each host process. Its reads run as tasks of `env`.
    pub fn new(env: Env, bucket: Bucket, cache: Cache) -> Self {
        let inner = Inner {
            recent_reads: Mutex::default(),
            env,
            bucket,
            cache,
            hedger: Hedger::new(),
            background_room: Semaphore::new(MAX_BACKGROUND_CHUNKS as usize),
            background_threads: Semaphore::new(BACKGROUND_THREADS),
            borrowed: Borrowed::default(),
            budget: Budget::default(),
            read_back_window: HostWindow::default(),
            reads: Mutex::default(),
            held_reads: Mutex::default(),
        };
        Self(Arc::new(inner), None)
    }

    /// Whether the bucket keeps up with this host's cold wakes, with room to spare.
    pub fn has_headroom(&self) -> bool {
        self.0.bucket.limiter().has_headroom(Work::Wake)
    }

    /// Does work on that many pages, on another thread if they are many.
    pub(crate) async fn compute<T: Send + 'static>(
        &self,
        pages: usize,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        if pages <= BATCH_PAGES { work() } else { self.0.env.offload(work).await }
    }

    /// Does work that nobody waits for, on one of the few threads that such work may take.
    pub(crate) async fn in_background<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let _thread = self.0.background_threads.acquire().await;
        self.0.env.offload(work).await
    }

    /// The reads of a pack that someone is waiting for, and the chunks of the object that each
    /// covers.
    pub(crate) fn awaited_reads_of(&self, id: &PackId) -> Vec<(Range<u32>, SharedRead)> {
        let reads = self.0.reads.lock();
        let awaited = reads.get(id).into_iter().flatten().filter(|it| it.class == Class::Waiting);
        awaited.map(|read| (read.indexes.clone(), read.outcome.clone())).collect()
    }

    /// Joins a read that covers `needed`, or starts one of `wanted`. The read is a task of its own,
    /// so it fills the cache and serves the others even if this caller gives up.
    fn join_or_start(
        &self,
        pack: &Pack,
        needed: Range<u32>,
        wanted: Range<u32>,
        class: Class,
        wish: Wish,
    ) -> SharedRead {
        let mut reads = self.0.reads.lock();
        let reads = reads.entry(pack.id.clone()).or_default();
        // A waiting request must not queue behind a read of a lesser class.
        let serves = |read: &&InFlightRead| {
            (read.class == class || read.class == Class::Waiting)
                && !matches!((wish, read.wish), (Wish::Bytes(_), Wish::Cached(_)))
                && read.indexes.start <= needed.start
                && needed.end <= read.indexes.end
        };
        if let Some(read) = reads.iter().find(serves) {
            return read.outcome.clone();
        }
        let (sender, receiver) = oneshot::channel();
        let outcome = receiver.shared();
        reads.push(InFlightRead { indexes: wanted.clone(), class, wish, outcome: outcome.clone() });
        let (chunks, id, pack) = (self.clone(), pack.id.clone(), pack.clone());
        self.0.env.spawn(async move {
            let fetched = chunks.fetch(pack, &wanted, class, wish).await;
            if let Ok(fetched) = &fetched {
                chunks.0.recent_reads.lock().record(&id, fetched.first, &fetched.hashes);
            }
            let mut all = chunks.0.reads.lock();
            if let Some(reads) = all.get_mut(&id) {
                reads.retain(|read| {
                    (&read.indexes, read.class, read.wish) != (&wanted, class, wish)
                });
                if reads.is_empty() {
                    all.remove(&id);
                }
            }
            let _ = sender.send(fetched);
        });
        outcome
    }

    #[roost_types::boxed]
    async fn fetch(
        &self,
        pack: Pack,
        indexes: &Range<u32>,
        class: Class,
        wish: Wish,
    ) -> Result<Arc<Fetched>, ReadError> {
        let range = pack.bytes_of(indexes);
        let (bytes, is_from_home) = match self.ask_home(&pack.id, range.clone(), class).await {
            Some(bytes) => (bytes, true),
            None => (self.read_bucket(&pack.id, range, indexes.len(), class).await?, false),
        };
        let (wanted, cache) = (indexes.clone(), self.0.cache.clone());
        let keep = move || {
            let (Wish::Bytes(segment) | Wish::Cached(segment)) = wish;
            let insert = |it: &Fetched| cache.insert(&it.hashes, it.bytes.as_chunks().0, segment);
            let fetched = match wish {
                Wish::Cached(_) => Fetched::passing_through(&pack, &wanted, &bytes, insert),
                Wish::Bytes(_) => {
                    let fetched = Fetched::new(&pack, &wanted, bytes);
                    insert(&fetched);
                    fetched
                }
            };
            Arc::new(Fetched { is_from_home, ..fetched })
        };
        let _thread = match class {
            Class::Background => self.0.background_threads.acquire().await.ok(),
            _ => None,
        };
        // Writing new pages of the cache's file costs several times as much as hashing them, and
        // other machines' requests would wait behind a long read.
        Ok(if indexes.len() <= SMALL_READ_CHUNKS { keep() } else { self.0.env.offload(keep).await })
    }

    /// Reads bytes of a pack that hold `count` chunks, with a hedge if someone is waiting for them.
    async fn read_bucket(
        &self,
        id: &PackId,
        range: Range<u64>,
        count: usize,
        class: Class,
    ) -> Result<Bytes, ReadError> {
        let read = |received: Arc<PartialBody>| {
            let (bucket, id, range) = (self.0.bucket.clone(), id.clone(), range.clone());
            async move { read_pack(&bucket, &id, range, &received, class).await }.boxed()
        };
        let bytes = if class == Class::Waiting {
            let admit_hedge = || self.0.bucket.limiter().try_admit(Speculative::Hedge, 1);
            self.0.hedger.run(&self.0.env, count, admit_hedge, read).await?
        } else {
            read(Arc::default()).await?
        };
        counter!("roost_chunks_fetches_total").increment(1);
        counter!("roost_chunks_fetched_bytes_total").increment(bytes.len() as u64);
        Ok(bytes)
    }
}

/// Gets the chunks of one manifest, for one purpose.
#[derive(Clone, Copy)]
pub(crate) struct Source<'a> {
    pub chunks: &'a Chunks,
    pub layout: &'a Layout,
    pub class: Class,
    /// Counts the bucket reads waited for.
    pub fetches: &'a AtomicU64,
    /// How many chunks on each side of those that are wanted come along with them.
    pub margin: u32,
}

impl<'a> Source<'a> {
    pub fn new(
        chunks: &'a Chunks,
        layout: &'a Layout,
        class: Class,
        fetches: &'a AtomicU64,
    ) -> Self {
        Self { chunks, layout, class, fetches, margin: NEIGHBOUR_PAGES }
    }

    /// Fills pages from the cache alone, and returns the indexes of those that it could not.
    pub fn load_cached(&self, chunks: &[Chunk], pages: &mut [&mut Page]) -> Vec<usize> {
        let hashes: Vec<Hash> = chunks.iter().map(|chunk| chunk.hash).collect();
        self.chunks.0.cache.read(&hashes, pages)
    }

    /// Fills each page with its chunk. Works even if the cache keeps nothing.
    pub async fn load(&self, chunks: &[Chunk], pages: &mut [&mut Page]) -> Result<(), ReadError> {
        let missed = self.load_cached(chunks, pages);
        let missed = missed.into_iter().map(|at| (chunks[at], at)).collect();
        self.fetch(missed, |at, bytes| *pages[at] = *bytes).await
    }

    /// Like [`Source::load_cached`], into new memory, and on another thread if they are many.
    pub async fn take_cached(&self, chunks: &[Chunk]) -> (Vec<Page>, Vec<usize>) {
        let hashes: Vec<Hash> = chunks.iter().map(|chunk| chunk.hash).collect();
        let cache = self.chunks.0.cache.clone();
        let read = move || {
            let mut pages = vec![crate::ZERO_PAGE; hashes.len()];
            let missed = cache.read(&hashes, &mut pages.iter_mut().collect::<Vec<_>>());
            (pages, missed)
        };
        self.chunks.compute(chunks.len(), read).await
    }

    /// Like [`Source::load`], into new memory.
    pub async fn load_all(&self, chunks: &[Chunk]) -> Result<Vec<Page>, ReadError> {
        let (mut pages, missed) = self.take_cached(chunks).await;
        let missed = missed.into_iter().map(|at| (chunks[at], at)).collect();
        self.fetch(missed, |at, bytes| pages[at] = *bytes).await?;
        Ok(pages)
    }

    /// Brings into the cache those chunks that it lacks.
    pub async fn warm(&self, mut chunks: Vec<Chunk>) -> Result<(), ReadError> {
        self.chunks.0.cache.retain_absent(&mut chunks, |chunk| chunk.hash);
        self.fetch(chunks.into_iter().map(|chunk| (chunk, 0)).collect(), |_, _| {}).await
    }

    /// Brings whole extents into the cache, where their chunks name themselves by their hashes.
    pub async fn warm_extents(
        &self,
        extents: &[Extent],
        segment: Segment,
    ) -> Result<(), ReadError> {
        // A guest that misses may join any read that is waited for.
        let wish = if self.class == Class::Background { Wish::Cached } else { Wish::Bytes };
        let wish = wish(segment);
        let reads = stream::iter(0..extents.len()).map(|at| self.read(extents[at], 0, wish));
        let mut reads = reads.buffer_unordered(PARALLEL_READS);
        while let Some(read) = reads.next().await {
            read?;
        }
        Ok(())
    }

    /// Reads chunks from the bucket, and hands over each, verified, with the caller's index for it.
    pub async fn fetch(
        &self,
        mut wanted: Vec<(Chunk, usize)>,
        mut deliver: impl FnMut(usize, &Page),
    ) -> Result<(), ReadError> {
        const WISH: Wish = Wish::Bytes(Segment::Probationary);
        wanted.sort_unstable();
        let places = wanted.iter().map(|(chunk, _)| chunk.place);
        let mut next = 0;
        let plan: Vec<(Extent, Range<usize>)> = Extent::cover(places, READ_CHUNKS, |_| GAP_CHUNKS)
            .into_iter()
            .map(|(extent, count)| {
                next += count;
                (extent, next - count..next)
            })
            .collect();
        let reads = stream::iter(plan).map(|(extent, members)| {
            self.read(extent, self.margin, WISH).map(move |fetched| (fetched, extent, members))
        });
        let mut reads = reads.buffer_unordered(PARALLEL_READS);
        while let Some((fetched, extent, members)) = reads.next().await {
            let (mut fetched, members) = (fetched?, &wanted[members]);
            let pack = self.layout.pack(members[0].0.place)?;
            // Only the bucket's own bytes can show that a pack is damaged.
            if fetched.is_from_home
                && members.iter().any(|it| fetched.verified(pack, &it.0).is_err())
            {
                let Range { start, end } = extent.indexes();
                let indexes = pack.widen(pack.start + start..pack.start + end);
                let chunks = self.chunks.without_homes();
                fetched = chunks.fetch(pack.clone(), &indexes, self.class, WISH).await?;
            }
            for (chunk, at) in members {
                deliver(*at, fetched.verified(pack, chunk)?);
            }
        }
        Ok(())
    }

    async fn read(
        &self,
        extent: Extent,
        margin: u32,
        wish: Wish,
    ) -> Result<Arc<Fetched>, ReadError> {
        let pack = self.layout.pack(extent.places().next_back().ok_or(ReadError::Malformed)?)?;
        let Range { start, end } = extent.indexes();
        let needed = pack.start + start..pack.start + end;
        let wanted =
            pack.start + start.saturating_sub(margin)..pack.start + pack.count.min(end + margin);
        self.fetches.fetch_add(1, Ordering::Relaxed);
        let outcome = self.chunks.join_or_start(pack, needed, pack.widen(wanted), self.class, wish);
        outcome.await.unwrap_or(Err(STOPPING))
    }
}
