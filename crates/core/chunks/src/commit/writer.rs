//! Turns batches of chunks into the body of a log entry, and into side packs that go ahead of it.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use metrics::counter;
use roost_store::{Class, Condition, StoreError};
use roost_types::tuning::RETRY_INTERVAL;
use roost_types::{PAGE_BYTES, Task};
use tokio::sync::oneshot;

use crate::cache::Segment;
use crate::frames::{self, FRAME_CHUNKS, Frames, Offset};
use crate::hash::Hash;
use crate::pack::SIDE_PACK_CHUNKS;
use crate::tuning::PARALLEL_PACKS;
use crate::{Chunks, DraftError, PackId, Page};

/// Chunks on their way into a pack.
#[derive(Default)]
pub(super) struct Batch {
    pub pages: Vec<Page>,
    pub hashes: Vec<Hash>,
    /// The hashes of those that are not merely moving within their space.
    pub novel: Vec<Hash>,
    /// How many of the pages have been weighed for a test of the link, and their compressed bytes.
    weighed: Offset,
}

/// Is told of each attempt at a side pack, and of its bytes if it landed.
pub(super) type Observer = Arc<dyn Fn(Option<usize>) + Send + Sync>;

/// The packs of one commit. Dropping it stops its uploads.
pub(super) struct PackWriter {
    pub chunks: Chunks,
    /// The entry that this will be.
    pub entry: PackId,
    pub class: Class,
    /// Whether a side pack that fails is sent again until it lands.
    pub keeps_trying: bool,
    pub observer: Option<Observer>,
    /// The bytes of all its packs so far.
    pub bytes: usize,
    body: Vec<Bytes>,
    body_end: Offset,
    /// What the next side pack must weigh to test the link, if that needs a test.
    test_bytes: Option<usize>,
    /// Whether a side pack has tested the link, or has had no need to.
    is_past_test: bool,
    next_tag: u64,
    /// The side packs that it has begun to write.
    pub side_packs: Vec<PackId>,
    uploads: VecDeque<(Task, oneshot::Receiver<Result<(), StoreError>>)>,
    /// Once an upload has failed, manifests given out earlier may name a pack that is not there.
    failure: Option<StoreError>,
}

impl PackWriter {
    pub fn new(chunks: &Chunks, entry: PackId, class: Class) -> Self {
        Self {
            chunks: chunks.clone(),
            entry,
            class,
            keeps_trying: false,
            observer: None,
            test_bytes: None,
            is_past_test: false,
            bytes: 0,
            body: Vec::new(),
            body_end: Offset::default(),
            next_tag: chunks.0.env.random(),
            side_packs: Vec::new(),
            uploads: VecDeque::new(),
            failure: None,
        }
    }

    /// The most chunks that the next pack should have for the link's sake, out of those `expected`.
    pub fn max_pack_chunks(&mut self, expected: usize) -> usize {
        let limiter = self.chunks.0.bucket.limiter();
        let is_first_of_much = !self.is_past_test && expected > SIDE_PACK_CHUNKS as usize;
        let test_bytes = is_first_of_much.then(|| limiter.test_upload_bytes()).flatten();
        self.test_bytes = test_bytes.map(|bytes| bytes as usize);
        let max_bytes = test_bytes.or_else(|| limiter.max_upload_bytes());
        max_bytes.map_or(usize::MAX, |bytes| bytes as usize / PAGE_BYTES)
    }

    /// How many more chunks `batch` needs at least, if it is to test the link. Pages that compress
    /// well are quick on any link, so it is their compressed bytes that count.
    pub async fn chunks_short_of_test(&self, batch: &mut Batch) -> usize {
        let Some(test_bytes) = self.test_bytes else { return 0 };
        let (pages, from) = (std::mem::take(&mut batch.pages), batch.weighed.chunks as usize);
        let count = pages.len() - from;
        let weigh = move || (frames::packed_bytes(&pages[from..]), pages);
        let (bytes, pages) = self.chunks.compute(4 * count, weigh).await;
        batch.weighed = Offset { chunks: pages.len() as u32, bytes: batch.weighed.bytes + bytes };
        batch.pages = pages;
        let short_bytes = test_bytes.saturating_sub(batch.weighed.bytes);
        short_bytes.div_ceil(PAGE_BYTES).next_multiple_of(FRAME_CHUNKS as usize)
    }

    /// Waits until the side packs are durable, and returns the entry's body.
    pub async fn finish(mut self) -> Result<Vec<Bytes>, DraftError> {
        self.await_uploads(0).await?;
        Ok(self.body)
    }

    /// Waits for its uploads, which could otherwise land at any time, and names the side packs.
    pub async fn abandon(mut self) -> Vec<PackId> {
        drop(self.await_uploads(0).await);
        self.side_packs
    }

    /// Puts chunks into the entry itself, and says how many are there before them.
    pub async fn append(&mut self, batch: Batch) -> (u32, Option<Arc<Frames>>) {
        let (start, count) = (self.body_end, batch.pages.len() as u32);
        let (bytes, frames) = self.encode(batch, start, Segment::Protected).await;
        self.body_end = Offset { chunks: start.chunks + count, bytes: start.bytes + bytes.len() };
        self.body.push(bytes);
        (start.chunks, frames)
    }

    /// Starts to write chunks as a side pack.
    pub async fn upload(
        &mut self,
        batch: Batch,
    ) -> Result<(PackId, Option<Arc<Frames>>), DraftError> {
        self.await_uploads(PARALLEL_PACKS - 1).await?;
        let id = PackId { side: Some(self.next_tag), ..self.entry.clone() };
        self.next_tag = self.next_tag.wrapping_add(1);
        let (bytes, frames) = self.encode(batch, Offset::default(), Segment::Probationary).await;
        // A pack that is full and still too light leaves the test to a later one.
        let is_test = self.test_bytes.is_some_and(|test_bytes| bytes.len() >= test_bytes);
        self.is_past_test |= is_test || self.test_bytes.is_none();
        if is_test {
            self.await_uploads(0).await?;
        }
        let (bucket, key, class) = (self.chunks.0.bucket.clone(), id.key(), self.class);
        let (sender, receiver) = oneshot::channel();
        let (env, keeps_trying) = (self.chunks.0.env.clone(), self.keeps_trying);
        let observer = self.observer.clone();
        let task = self.chunks.0.env.spawn_owned(async move {
            // The key is this draft's alone and always gets these bytes, so trying again is safe.
            let outcome = loop {
                let outcome = bucket.put(&key, vec![bytes.clone()], Condition::None, class).await;
                observer
                    .iter()
                    .for_each(|observer| observer(outcome.is_ok().then_some(bytes.len())));
                match outcome {
                    Err(_) if keeps_trying => env.sleep(env.jitter(RETRY_INTERVAL)).await,
                    outcome => break outcome,
                }
            };
            let _ = sender.send(outcome.map(drop));
        });
        self.side_packs.push(id.clone());
        self.uploads.push_back((task, receiver));
        counter!("roost_chunks_side_packs_total").increment(1);
        if is_test {
            self.await_uploads(0).await?;
        }
        Ok((id, frames))
    }

    /// Compresses a batch. Its chunks go into the cache at once: a chunk is named by its hash, so
    /// it is right whether or not the commit lands.
    #[roost_types::boxed]
    async fn encode(
        &mut self,
        batch: Batch,
        at: Offset,
        segment: Segment,
    ) -> (Bytes, Option<Arc<Frames>>) {
        let (cache, count) = (self.chunks.0.cache.clone(), batch.pages.len());
        let keep = move || {
            cache.share(&batch.novel);
            cache.insert(&batch.hashes, &batch.pages, segment);
            frames::pack(batch.pages, at)
        };
        // A page takes some four times as long to compress as to hash.
        let (bytes, frames) = self.chunks.compute(4 * count, keep).await;
        self.bytes += bytes.len();
        (bytes, frames)
    }

    pub async fn await_uploads(&mut self, leave: usize) -> Result<(), DraftError> {
        while self.failure.is_none() && self.uploads.len() > leave {
            self.failure = (&mut self.uploads[0].1).await.unwrap_or(Err(StoreError::Busy)).err();
            self.uploads.pop_front();
        }
        self.failure.clone().map_or(Ok(()), |error| Err(DraftError::Upload(error)))
    }
}
