//! Gives a commit's chunks their places, and keeps the new manifest's table of packs.

use std::collections::BTreeSet;

use super::writer::{Batch, PackWriter};
use crate::hash::{Hash, hash_pages};
use crate::manifest::{Layer, Layout};
use crate::map::{Entry, FANOUT, Node, Patch};
use crate::pack::{Chunk, Extent, MAX_PACK_CHUNKS, Pack, PackNumber, Place, SIDE_PACK_CHUNKS};
use crate::references::References;
use crate::tuning::{BULK_WRITE_ONE_IN, LONG_READ_CHUNKS};
use crate::{DraftError, Page};

pub(super) struct Packer<'a> {
    pub writer: &'a mut PackWriter,
    /// This starts as the old manifest and ends as the new. No pack leaves it before the end, so a
    /// number means one pack in both.
    pub layout: Layout,
    pub pushed: Vec<Hash>,
    /// The log's own chunks that have been released, by the cache's keys.
    released: BTreeSet<u64>,
    /// The pack being filled. It is taken for the entry itself until it overflows.
    open: PackNumber,
    batch: Batch,
    /// How many chunks the open pack may take.
    pub capacity: usize,
    /// It takes no more than this either, which is less while the link to the bucket is narrow.
    max_for_link: usize,
}

impl<'a> Packer<'a> {
    pub fn new(writer: &'a mut PackWriter, old: &Layout, space_pages: u64) -> Self {
        let (pushed, released, batch) = Default::default();
        let (least, most) = (SIDE_PACK_CHUNKS.into(), MAX_PACK_CHUNKS.into());
        let capacity = (space_pages / BULK_WRITE_ONE_IN).clamp(least, most) as usize;
        let (layout, max_for_link) = (old.clone(), writer.max_pack_chunks(0));
        Self { writer, layout, pushed, released, open: 0, batch, capacity, max_for_link }
    }

    /// Makes room for about this many chunks, and a little map. It comes before the first push.
    pub fn reserve(&mut self, chunks: usize) {
        let expected = chunks + chunks / 16 + 8;
        if expected > self.capacity {
            self.capacity = self.capacity.min(LONG_READ_CHUNKS as usize);
        }
        self.max_for_link = self.writer.max_pack_chunks(expected);
        self.batch.pages.reserve_exact(expected.min(self.capacity).min(self.max_for_link));
    }

    /// Stores a chunk, with one reference to it.
    #[roost_types::boxed]
    pub async fn push(&mut self, hash: Hash, bytes: &Page) -> Result<Chunk, DraftError> {
        if (self.max_for_link..self.capacity).contains(&self.batch.pages.len()) {
            self.max_for_link += self.writer.chunks_short_of_test(&mut self.batch).await;
        }
        if self.batch.pages.len() >= self.capacity.min(self.max_for_link) {
            let (id, frames) = self.writer.upload(std::mem::take(&mut self.batch)).await?;
            self.layout
                .packs
                .entry(self.open)
                .and_modify(|pack| (pack.id, pack.frames) = (id, frames));
            self.reserve(MAX_PACK_CHUNKS as usize);
        }
        while self.batch.pages.is_empty() && self.layout.packs.contains_key(&self.open) {
            self.open += 1;
        }
        let empty = || Pack {
            id: self.writer.entry.clone(),
            start: 0,
            count: 0,
            references: References::default(),
            frames: None,
        };
        let pack = self.layout.packs.entry(self.open).or_insert_with(empty);
        let place = Place { pack: self.open, index: pack.count };
        pack.count += 1;
        pack.references.add(place.index);
        self.batch.pages.extend_from_slice(std::slice::from_ref(bytes));
        self.batch.hashes.push(hash);
        self.batch.novel.extend((!self.released.contains(&hash.prefix())).then_some(hash));
        self.pushed.push(hash);
        Ok(Chunk { place, hash })
    }

    /// Adds a reference to a chunk that is stored already.
    pub fn share(&mut self, chunk: Chunk) -> Chunk {
        let pack = self.layout.packs.get_mut(&chunk.place.pack);
        pack.expect("only a chunk that is in use is shared").references.add(chunk.place.index);
        chunk
    }

    /// Drops a reference, and says whether it was to one of this log's own packs.
    pub fn release(&mut self, chunk: Chunk) -> bool {
        let Some(pack) = self.layout.packs.get_mut(&chunk.place.pack) else {
            // The page could not be read, and overwriting it is the only cure.
            tracing::error!(entry = %self.writer.entry, "the page map names a pack that it lacks");
            return false;
        };
        pack.references.remove(chunk.place.index);
        let is_own = pack.id.log == self.writer.entry.log;
        self.released.extend(is_own.then(|| chunk.hash.prefix()));
        is_own
    }

    /// Stores sorted entries, if there are any, as the map's top layer.
    pub async fn push_layer(&mut self, entries: Vec<Entry>) -> Result<(), DraftError> {
        let leaves = self.push_level(0, &entries).await?;
        let layer = self.push_tree(leaves, entries.len()).await?;
        self.layout.layers.splice(..0, layer);
        Ok(())
    }

    /// The same for patches.
    pub async fn push_patches(&mut self, patches: &[Patch]) -> Result<(), DraftError> {
        let (mut rest, mut leaves) = (patches, Vec::new());
        while let Some(first) = rest.first() {
            leaves.push((first.page, Node::encode_patches(&mut rest)));
        }
        let leaves = self.push_nodes(&leaves).await?;
        let layer = self.push_tree(leaves, patches.len()).await?;
        self.layout.patches.splice(..0, layer);
        Ok(())
    }

    /// Stores nodes, each of which comes with its first page. Returns the entries that name them.
    async fn push_nodes(&mut self, nodes: &[(u64, Page)]) -> Result<Vec<Entry>, DraftError> {
        let (hashes, mut above) = (hash_pages(nodes.iter().map(|(_, bytes)| bytes)), Vec::new());
        for ((page, bytes), hash) in nodes.iter().zip(hashes) {
            above.push((*page, Some(self.push(hash, bytes).await?)));
        }
        Ok(above)
    }

    async fn push_level(&mut self, height: u8, level: &[Entry]) -> Result<Vec<Entry>, DraftError> {
        let mut above = Vec::new();
        for batch in level.chunks(64 * FANOUT) {
            let nodes =
                Vec::from_iter(batch.chunks(FANOUT).map(|it| (it[0].0, Node::encode(height, it))));
            above.extend(self.push_nodes(&nodes).await?);
        }
        Ok(above)
    }

    /// Stores the nodes above these leaves, which have so many `entries` in all.
    async fn push_tree(
        &mut self,
        mut level: Vec<Entry>,
        entries: usize,
    ) -> Result<Option<Layer>, DraftError> {
        let (mut nodes, mut height) = (level.clone(), 1);
        while level.len() > 1 {
            (level, height) = (self.push_level(height, &level).await?, height + 1);
            nodes.extend(&level);
        }
        let nodes = Vec::from_iter(nodes.into_iter().filter_map(|(_, node)| node));
        let extents = Extent::cover(nodes.iter().map(|node| node.place), u32::MAX, |_| 0);
        let extents = extents.into_iter().map(|(extent, _)| extent).collect();
        Ok(nodes.last().map(|root| Layer {
            root_hash: root.hash,
            entries: entries as u64,
            extents,
        }))
    }

    /// Puts what is left into the entry, and drops the packs that nothing refers to.
    pub async fn finish(mut self) -> Layout {
        if !self.batch.pages.is_empty() {
            let placed = self.writer.append(self.batch).await;
            self.layout
                .packs
                .entry(self.open)
                .and_modify(|pack| (pack.start, pack.frames) = placed);
        }
        self.layout.packs.retain(|_, pack| !pack.references.is_unused());
        self.layout
    }
}
