//! Borrowing a machine's chunks from the cache of the host that is about to hand it over, or that
//! has lately done so.
//!
//! The lender is asked by hash, and what it sends is hashed again. So it can only be of no help, and
//! whatever it leaves out is read from the bucket as ever.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use roost_store::Class;
use roost_types::tuning::TICK;
use roost_types::{LogName, PAGE_BYTES};
use tokio::sync::Semaphore;

use crate::cache::Segment;
use crate::fetch::Source;
use crate::hash::{Hash, hash_pages};
use crate::manifest::Layer;
use crate::map::{Contents, Entry, Node, overlay};
use crate::pack::{Chunk, Extent, PackNumber};
use crate::tuning::{BORROWED_FOR, LENT_CHUNKS, PARALLEL_BORROWS};
use crate::{Chunks, Manifest, PackId, ZERO_PAGE};

/// The way to a host that has a machine's chunks.
pub trait Lender: Send + Sync {
    /// Has it call [`Chunks::lend`]. With None, it is asked no more.
    fn lend(&self, hashes: Vec<Hash>) -> BoxFuture<'_, Option<Bytes>>;
}

/// What is known just now of the host from which a machine has come.
#[derive(Default)]
pub struct LastHost {
    /// The way to it, if it seems to be running.
    pub lender: Option<Box<dyn Lender>>,
    /// Whether it may be restarting, and so is worth asking again.
    pub is_awaited: bool,
}

/// Chunks of packs, counted from the start of each object.
type Reads = Arc<[(PackId, Range<u32>)]>;

/// A host's borrowing.
pub(crate) struct Borrowed {
    /// Where the chunks lie that it has lately borrowed, for each space of each machine. A cold wake
    /// reads by place, and could not tell otherwise that it has them.
    reads: Mutex<BTreeMap<LogName, Vec<Reads>>>,
    turns: Semaphore,
}

impl Default for Borrowed {
    fn default() -> Self {
        Self { reads: Mutex::default(), turns: Semaphore::new(PARALLEL_BORROWS) }
    }
}

impl Chunks {
    /// Those of these chunks that are cached, in any order, up to a mebibyte.
    pub async fn lend(&self, mut hashes: Vec<Hash>) -> Bytes {
        hashes.truncate(LENT_CHUNKS);
        let cache = self.0.cache.clone();
        let read = move || {
            let mut pages = vec![ZERO_PAGE; hashes.len()];
            let mut missed = cache.read(&hashes, &mut Vec::from_iter(&mut pages));
            missed.sort_unstable();
            missed.into_iter().rev().for_each(|at| _ = pages.swap_remove(at));
            pages.into_flattened().into()
        };
        self.in_background(read).await
    }

    /// Brings into the cache what a cold wake of `manifest` would read. With `wants_all`, it goes on to
    /// the rest if there is room. Nothing is read from the bucket. Returns None if the lender fails.
    pub async fn borrow(
        &self,
        manifest: &Manifest,
        lender: &dyn Lender,
        wants_all: bool,
    ) -> Option<()> {
        let fetches = AtomicU64::default();
        let source = Source::new(self, &manifest.0, Class::Background, &fetches);
        let borrowing = Borrowing { source, lender };
        borrowing.all_in(&source.extents_for_wake(), Segment::Protected).await?;
        let (unused, probationary) = self.0.cache.room_in_chunks();
        if wants_all && manifest.live_bytes() / PAGE_BYTES as u64 <= unused.max(probationary) {
            borrowing.all_in(&manifest.0.whole_packs(), Segment::Probationary).await?;
        }
        Some(())
    }

    /// The chunks of a pack that were borrowed for the machine whose source this is.
    pub(super) fn borrowed_of(&self, id: &PackId) -> Vec<Range<u32>> {
        let borrowed = self.0.borrowed.reads.lock();
        let spaces = self.log().and_then(|log| borrowed.get(log)).into_iter().flatten();
        spaces
            .flat_map(|reads| reads.iter())
            .filter(|it| it.0 == *id)
            .map(|it| it.1.clone())
            .collect()
    }

    fn note_borrowed(&self, reads: Reads) {
        let Some(log) = self.log().cloned() else { return };
        self.0.borrowed.reads.lock().entry(log.clone()).or_default().push(reads.clone());
        let host = self.0.clone();
        self.0.env.spawn(async move {
            host.env.sleep(BORROWED_FOR).await;
            let mut borrowed = host.borrowed.reads.lock();
            let mut spaces = borrowed.remove(&log).unwrap_or_default();
            spaces.retain(|space| !Arc::ptr_eq(space, &reads));
            borrowed.extend((!spaces.is_empty()).then_some((log, spaces)));
        });
    }
}

impl Source<'_> {
    /// Borrows those of `chunks` that the machine's last host has. It waits for one that may be
    /// restarting, for as long as the guest `can_wait`.
    pub(super) async fn borrow_from_last_host(self, chunks: &[Chunk], can_wait: impl Fn() -> bool) {
        loop {
            let LastHost { lender, is_awaited } = self.chunks.last_host();
            if let Some(lender) = lender.as_deref() {
                let borrowing = Borrowing { source: self, lender };
                if borrowing.chunks(chunks.to_vec(), Segment::Probationary).await.is_some() {
                    return;
                }
            }
            if !is_awaited || !can_wait() {
                return;
            }
            self.chunks.0.env.sleep_coarsely(TICK).await;
        }
    }
}

/// The borrowing of one space. Each of its steps gives None once the lender has failed.
struct Borrowing<'a> {
    source: Source<'a>,
    lender: &'a dyn Lender,
}

impl Borrowing<'_> {
    /// Borrows what is in use within `extents`, as far as the nodes that lie there tell.
    #[roost_types::boxed]
    async fn all_in(&self, extents: &[Extent], segment: Segment) -> Option<()> {
        let (layout, mut view) = (self.source.layout, Vec::new());
        let mut by_pack: BTreeMap<PackNumber, Vec<Extent>> = BTreeMap::new();
        extents.iter().for_each(|extent| by_pack.entry(extent.pack).or_default().push(*extent));
        let is_wanted = |&Chunk { place, .. }: &Chunk| {
            by_pack.get(&place.pack).is_some_and(|all| all.iter().any(|it| it.contains(place)))
        };
        for layer in layout.all_layers() {
            view = overlay(view, self.entries(layer, &is_wanted).await?);
        }
        let pages = view.into_iter().filter_map(|(_, chunk)| chunk).filter(is_wanted);
        let chunks = Vec::from_iter(pages.chain(layout.working_set.iter().copied()));
        self.chunks(chunks, segment).await?;

        let in_object = |extent: &Extent| {
            let pack = &layout.packs[&extent.pack];
            (pack.id.clone(), pack.start + extent.first..pack.start + extent.indexes().end)
        };
        self.source.chunks.note_borrowed(extents.iter().map(in_object).collect());
        Some(())
    }

    /// Borrows the nodes of `layer` that are wanted, and returns their entries.
    async fn entries(
        &self,
        layer: &Layer,
        is_wanted: &(impl Fn(&Chunk) -> bool + Sync),
    ) -> Option<Vec<Entry>> {
        let (mut level, mut contents) = (vec![layer.root().ok()?], Contents::default());
        while !level.is_empty() {
            level.retain(is_wanted);
            self.chunks(level.clone(), Segment::Protected).await?;
            let mut below = Vec::new();
            for batch in level.chunks(LENT_CHUNKS) {
                let (nodes, missed) = self.source.take_cached(batch).await;
                for at in (0..batch.len()).filter(|at| !missed.contains(at)) {
                    below.extend(contents.add(Node::decode(&nodes[at]).ok()?));
                }
            }
            level = below;
        }
        Some(contents.entries)
    }

    /// Borrows those of `chunks` that are not cached.
    #[roost_types::boxed]
    async fn chunks(&self, chunks: Vec<Chunk>, segment: Segment) -> Option<()> {
        let (host, count) = (self.source.chunks, chunks.len());
        let cache = host.0.cache.clone();
        let plan = move || {
            let mut absent = Vec::from_iter(chunks.iter().map(|it| it.hash));
            cache.retain_unheld(&mut absent, |hash| *hash);
            Vec::from_iter(absent.chunks(LENT_CHUNKS).map(Vec::from))
        };
        let borrow = |hashes: Vec<Hash>| async move {
            let _turn = host.0.borrowed.turns.acquire().await;
            let (bytes, cache) = (self.lender.lend(hashes).await.ok_or(())?, host.0.cache.clone());
            let keep = move || {
                let pages = bytes.as_chunks().0;
                cache.insert(&hash_pages(pages), pages, segment);
            };
            host.in_background(keep).await;
            Ok::<_, ()>(())
        };
        let calls = stream::iter(host.compute(count, plan).await).map(Ok);
        calls.try_for_each_concurrent(PARALLEL_BORROWS, borrow).await.ok()
    }
}
