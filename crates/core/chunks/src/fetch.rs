//! Getting chunks: from the cache, or else from the bucket in few ranged reads, each made once.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use futures::future::Shared;
use futures::{FutureExt, StreamExt, stream};
use metrics::counter;
use parking_lot::Mutex;
use roost_store::{Bucket, Class, Inflow, Speculative, StoreError, Work};
use roost_types::{Env, PAGE_BYTES};
use tokio::sync::oneshot;

use crate::cache::Admission;
use crate::hash::{Hash, INLINE_PAGES, hash_pages};
use crate::hedge::Hedger;
use crate::manifest::{Layout, Pack};
use crate::pack::{Chunk, Extent};
use crate::prefetch::RecentReads;
use crate::{Cache, PackId, Page, ReadError};

/// The longest read (2 MiB). Longer ranges arrive sooner as several reads.
pub(crate) const READ_CHUNKS: u32 = 512;
/// One read spans this many unwanted chunks (64 KiB) rather than become two.
pub(crate) const GAP_CHUNKS: u32 = 16;
/// A miss brings this many chunks on each side too. Packs are sorted by page, so they are its
/// neighbours in the space, and they add little to the time of a read.
const NEIGHBOUR_CHUNKS: u32 = 8;
/// A longer read is hashed and cached on another thread: to write new pages of a file costs several
/// times as much as to hash them, and other machines' requests would wait behind it.
const INLINE_FETCH_CHUNKS: usize = 32;
/// How many reads one caller has in flight.
const PARALLEL_READS: usize = 128;
/// A read's task ends without a word only when the host is stopping.
pub(crate) const STOPPING: ReadError = ReadError::Unavailable(StoreError::Busy);

/// A host's way to chunks: its cache, its bucket, and the reads in flight. Clones share it.
#[derive(Clone)]
pub struct Chunks(pub(crate) Arc<Parts>);

pub(crate) struct Parts {
    pub env: Env,
    pub bucket: Bucket,
    pub cache: Cache,
    pub recent_reads: Mutex<RecentReads>,
    hedger: Hedger,
    flights: Mutex<BTreeMap<PackId, Vec<Flight>>>,
}

struct Flight {
    /// Counted from the start of the object.
    slots: Range<u32>,
    class: Class,
    arrival: Arrival,
}

pub(crate) type Arrival = Shared<oneshot::Receiver<Result<Arc<Fetched>, ReadError>>>;

/// A range of a pack. It may be shorter than was asked for, and hold anything.
pub(crate) struct Fetched {
    first: u32,
    bytes: Bytes,
    hashes: Vec<Hash>,
}

impl Fetched {
    /// From what [`read_slots`] gave.
    pub fn new(pack: &Pack, slots: &Range<u32>, stored: Bytes) -> Self {
        let bytes = pack.unpack(slots, stored);
        Self { first: slots.start, hashes: hash_pages(bytes.as_chunks().0), bytes }
    }

    /// The chunk's bytes, if they are what they should be.
    pub fn verified(&self, pack: &Pack, chunk: &Chunk) -> Result<&Page, ReadError> {
        let at = (pack.start + chunk.place.slot).checked_sub(self.first).map(|at| at as usize);
        match at.filter(|&at| self.hashes.get(at) == Some(&chunk.hash)) {
            Some(at) => Ok(&self.bytes.as_chunks().0[at]),
            None => Err(ReadError::Damaged(pack.id.clone())),
        }
    }
}

/// Reads slots of a pack, counted from the start of the object, straight from the bucket.
pub(crate) async fn read_slots(
    bucket: &Bucket,
    pack: &Pack,
    slots: &Range<u32>,
    inflow: &Inflow,
    class: Class,
) -> Result<Bytes, ReadError> {
    match bucket.stream(&pack.id.key(), pack.bytes_of(slots), inflow, class).await {
        Ok(bytes) => Ok(bytes),
        Err(StoreError::NotFound) => Err(ReadError::Missing(pack.id.clone())),
        Err(error) => Err(ReadError::Unavailable(error)),
    }
}

impl Chunks {
    /// There is one for each host process. Its reads run as tasks of `env`.
    pub fn new(env: Env, bucket: Bucket, cache: Cache) -> Self {
        Self(Arc::new(Parts {
            recent_reads: Mutex::default(),
            env,
            bucket,
            cache,
            hedger: Hedger::new(),
            flights: Mutex::default(),
        }))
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
        if pages <= INLINE_PAGES { work() } else { self.0.env.offload(work).await }
    }

    /// The reads of a pack that someone is waiting for, and their slots in the object.
    pub(crate) fn awaited_reads_of(&self, id: &PackId) -> Vec<(Range<u32>, Arrival)> {
        let flights = self.0.flights.lock();
        let awaited = flights.get(id).into_iter().flatten().filter(|it| it.class == Class::Waiting);
        awaited.map(|flight| (flight.slots.clone(), flight.arrival.clone())).collect()
    }

    /// Joins a read that covers `needed`, or starts one of `wanted`. The read is a task of its own,
    /// so it fills the cache and serves the others even if this caller gives up.
    fn join_or_start(
        &self,
        pack: &Pack,
        needed: Range<u32>,
        wanted: Range<u32>,
        class: Class,
        admission: Admission,
    ) -> Arrival {
        let mut flights = self.0.flights.lock();
        let flights = flights.entry(pack.id.clone()).or_default();
        // A waiting request must not queue behind a read of a lesser class.
        let serves = |flight: &&Flight| {
            (flight.class == class || flight.class == Class::Waiting)
                && flight.slots.start <= needed.start
                && needed.end <= flight.slots.end
        };
        if let Some(flight) = flights.iter().find(serves) {
            return flight.arrival.clone();
        }
        let (sender, receiver) = oneshot::channel();
        let arrival = receiver.shared();
        flights.push(Flight { slots: wanted.clone(), class, arrival: arrival.clone() });
        let (chunks, id, pack) = (self.clone(), pack.id.clone(), pack.clone());
        self.0.env.spawn(async move {
            let fetched = chunks.fetch(pack, &wanted, class, admission).await;
            if let Ok(fetched) = &fetched {
                chunks.0.recent_reads.lock().note(&id, fetched.first, &fetched.hashes);
            }
            let mut all = chunks.0.flights.lock();
            if let Some(flights) = all.get_mut(&id) {
                flights.retain(|flight| (&flight.slots, flight.class) != (&wanted, class));
                if flights.is_empty() {
                    all.remove(&id);
                }
            }
            let _ = sender.send(fetched);
        });
        arrival
    }

    async fn fetch(
        &self,
        pack: Pack,
        slots: &Range<u32>,
        class: Class,
        admission: Admission,
    ) -> Result<Arc<Fetched>, ReadError> {
        let read = |inflow: Arc<Inflow>| {
            let (bucket, pack, slots) = (self.0.bucket.clone(), pack.clone(), slots.clone());
            async move { read_slots(&bucket, &pack, &slots, &inflow, class).await }.boxed()
        };
        let bytes = if class == Class::Waiting {
            let admit_hedge = || self.0.bucket.limiter().try_admit(Speculative::Hedge, 1);
            self.0.hedger.run(&self.0.env, slots.len() * PAGE_BYTES, admit_hedge, read).await?
        } else {
            read(Arc::default()).await?
        };
        counter!("roost_chunks_fetches_total").increment(1);
        counter!("roost_chunks_fetched_bytes_total").increment(bytes.len() as u64);
        let (wanted, cache) = (slots.clone(), self.0.cache.clone());
        let keep = move || {
            let fetched = Fetched::new(&pack, &wanted, bytes);
            cache.insert(&fetched.hashes, fetched.bytes.as_chunks().0, admission);
            Arc::new(fetched)
        };
        Ok(if slots.len() <= INLINE_FETCH_CHUNKS { keep() } else { self.0.env.offload(keep).await })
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
}

impl Source<'_> {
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
        admission: Admission,
    ) -> Result<(), ReadError> {
        let reads = stream::iter(0..extents.len()).map(|at| self.read(extents[at], 0, admission));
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
        let reads = stream::iter(plan).map(|(extent, indexes)| {
            self.read(extent, NEIGHBOUR_CHUNKS, Admission::OnTrial)
                .map(move |fetched| (fetched, indexes))
        });
        let mut reads = reads.buffer_unordered(PARALLEL_READS);
        while let Some((fetched, indexes)) = reads.next().await {
            let fetched = fetched?;
            for (chunk, at) in &wanted[indexes] {
                deliver(*at, fetched.verified(self.layout.pack(chunk.place)?, chunk)?);
            }
        }
        Ok(())
    }

    async fn read(
        &self,
        extent: Extent,
        margin: u32,
        admission: Admission,
    ) -> Result<Arc<Fetched>, ReadError> {
        let pack = self.layout.pack(extent.places().next_back().ok_or(ReadError::Malformed)?)?;
        let Range { start, end } = extent.slots();
        let needed = pack.start + start..pack.start + end;
        let wanted =
            pack.start + start.saturating_sub(margin)..pack.start + pack.slots.min(end + margin);
        self.fetches.fetch_add(1, Ordering::Relaxed);
        let arrival =
            self.chunks.join_or_start(pack, needed, pack.widen(wanted), self.class, admission);
        arrival.await.unwrap_or(Err(STOPPING))
    }
}
