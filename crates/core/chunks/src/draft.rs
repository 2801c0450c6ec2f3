//! One commit being put together: the packs that it writes, and what happens once it has landed.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use metrics::counter;
use roost_store::{Class, Condition, StoreError};
use roost_types::{LogName, Position, Task};
use tokio::sync::oneshot;

use crate::cache::Admission;
use crate::commit::{self, Outcome};
use crate::frames::{self, Frames, Offset};
use crate::hash::Hash;
use crate::pack::Chunk;
use crate::{Chunks, DraftError, Frozen, Manifest, PackId, Page, Space};

/// How many side packs one draft has in memory and in flight.
const PARALLEL_UPLOADS: usize = 8;

/// One commit of one or more spaces. Dropping it loses nothing, and stops its uploads.
pub struct Draft {
    pub(crate) chunks: Chunks,
    /// The entry that this will be.
    pub(crate) entry: PackId,
    pub(crate) class: Class,
    body: Vec<Bytes>,
    body_end: Offset,
    next_tag: u64,
    uploads: VecDeque<(Task, oneshot::Receiver<Result<(), StoreError>>)>,
    /// Once an upload has failed, manifests given out earlier may name a pack that is not there.
    failure: Option<StoreError>,
    advances: Vec<Advance>,
}

/// A space's part in a commit.
#[derive(Clone, Debug)]
pub struct Added {
    /// What the entry's record should hold for it.
    pub manifest: Manifest,
    /// Whether any page differs from the last commit. The manifest may differ even if none does.
    pub changed: bool,
}

/// A commit that is ready to be written. Dropping it loses nothing.
#[must_use = "call `committed` once the entry has landed"]
pub struct Staged {
    chunks: Chunks,
    advances: Vec<Advance>,
}

struct Advance {
    space: Space,
    manifest: Manifest,
    writes: u64,
    superseded: Vec<Hash>,
    hot: Vec<Chunk>,
}

/// Chunks on their way into a pack.
#[derive(Default)]
pub(crate) struct Batch {
    pub pages: Vec<Page>,
    pub hashes: Vec<Hash>,
    /// Those that are not merely moving within their space.
    pub novel: Vec<Hash>,
}

impl Draft {
    /// An empty draft of the entry at `position`. Its bucket calls are of this `class`; one of
    /// [`Class::Waiting`] never waits for a read only to compact.
    pub fn new(chunks: &Chunks, log: LogName, position: Position, class: Class) -> Self {
        Self {
            chunks: chunks.clone(),
            entry: PackId { log, position, side: None },
            class,
            body: Vec::new(),
            body_end: Offset::default(),
            next_tag: chunks.0.env.random(),
            uploads: VecDeque::new(),
            failure: None,
            advances: Vec::new(),
        }
    }

    /// Adds a space, once. Add the one that changes most first: a space knows how much of a shared
    /// pack lies before its own part, and moves out when that is much.
    pub async fn add(&mut self, frozen: &Frozen) -> Result<Added, DraftError> {
        let Outcome { manifest, changed, superseded, hot } = commit::prepare(self, frozen).await?;
        let (space, writes) = (frozen.space.clone(), frozen.writes);
        self.advances.push(Advance { space, manifest: manifest.clone(), writes, superseded, hot });
        Ok(Added { manifest, changed })
    }

    /// Waits until the side packs are durable. The entry's object must begin with these bytes.
    pub async fn finish(mut self) -> Result<(Vec<Bytes>, Staged), DraftError> {
        self.await_uploads(0).await?;
        Ok((self.body, Staged { chunks: self.chunks, advances: self.advances }))
    }

    /// The packs that the spaces added so far refer to.
    pub(crate) fn packs(&self) -> impl Iterator<Item = &PackId> {
        self.advances.iter().flat_map(|it| it.manifest.0.packs.values().map(|pack| &pack.id))
    }

    /// Puts chunks into the entry itself, and says how many are there before them.
    pub(crate) async fn append(&mut self, batch: Batch) -> (u32, Option<Arc<Frames>>) {
        let (start, count) = (self.body_end, batch.pages.len() as u32);
        let (bytes, frames) = self.seal(batch, start, Admission::Likely).await;
        self.body_end = Offset { chunks: start.chunks + count, bytes: start.bytes + bytes.len() };
        self.body.push(bytes);
        (start.chunks, frames)
    }

    /// Starts to write chunks as a side pack.
    pub(crate) async fn upload(
        &mut self,
        batch: Batch,
    ) -> Result<(PackId, Option<Arc<Frames>>), DraftError> {
        self.await_uploads(PARALLEL_UPLOADS - 1).await?;
        let id = PackId { side: Some(self.next_tag), ..self.entry.clone() };
        self.next_tag = self.next_tag.wrapping_add(1);
        let (bytes, frames) = self.seal(batch, Offset::default(), Admission::OnTrial).await;
        let (bucket, key, class) = (self.chunks.0.bucket.clone(), id.key(), self.class);
        let (sender, receiver) = oneshot::channel();
        let task = self.chunks.0.env.spawn_owned(async move {
            // The key is this draft's alone and always gets these bytes, so trying twice is safe.
            let put = || bucket.put(&key, vec![bytes.clone()], Condition::None, class);
            let outcome = match put().await {
                Err(StoreError::Unknown(_)) => put().await,
                outcome => outcome,
            };
            let _ = sender.send(outcome.map(drop));
        });
        self.uploads.push_back((task, receiver));
        counter!("roost_chunks_side_packs_total").increment(1);
        Ok((id, frames))
    }

    /// The chunks go into the cache at once. They are true whether or not the commit lands.
    async fn seal(
        &self,
        batch: Batch,
        at: Offset,
        admission: Admission,
    ) -> (Bytes, Option<Arc<Frames>>) {
        let (cache, count) = (self.chunks.0.cache.clone(), batch.pages.len());
        let keep = move || {
            cache.share(&batch.novel);
            cache.insert(&batch.hashes, &batch.pages, admission);
            frames::pack(batch.pages, at)
        };
        // A page takes some four times as long to compress as to hash.
        self.chunks.compute(4 * count, keep).await
    }

    async fn await_uploads(&mut self, leave: usize) -> Result<(), DraftError> {
        while self.failure.is_none() && self.uploads.len() > leave {
            self.failure = (&mut self.uploads[0].1).await.unwrap_or(Err(StoreError::Busy)).err();
            self.uploads.pop_front();
        }
        self.failure.clone().map_or(Ok(()), |error| Err(DraftError::Upload(error)))
    }
}

impl Staged {
    /// The entry has landed: the spaces now stand on their new manifests. Only after this may the
    /// packs that those dropped be deleted.
    pub fn committed(self) {
        for Advance { space, manifest, writes, superseded, hot } in self.advances {
            space.advance(manifest.clone(), writes);
            self.chunks.0.cache.retire(&superseded);
            space.keep_cached(manifest, hot);
        }
    }
}
