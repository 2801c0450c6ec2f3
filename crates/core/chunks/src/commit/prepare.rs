//! Turning one frozen space into chunks for a draft, and the manifest that names them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use metrics::counter;
use roost_store::Class;
use roost_types::PAGE_BYTES;

use super::compaction::{self, Plan, Planner, eager_layers, is_eager, should_merge};
use super::packer::Packer;
use super::recount::recount;
use super::writer::PackWriter;
use crate::fetch::Source;
use crate::hash::{Hash, hash_pages};
use crate::manifest::Layer;
use crate::map::{Entry, Found, MapReader, overlay};
use crate::pack::{Chunk, Place};
use crate::prefetch::PageList;
use crate::{DraftError, Frozen, Manifest, PackId, Page, ReadError};

pub(super) struct Outcome {
    pub manifest: Manifest,
    pub changed: bool,
    /// Chunks of this log that the new manifest no longer needs.
    pub superseded: Vec<Hash>,
    /// The chunks that the next wake is likely to read.
    pub hot: Vec<Chunk>,
}

impl Outcome {
    fn new(manifest: Manifest, changed: bool, superseded: Vec<Hash>) -> Self {
        Self { manifest, changed, superseded, hot: Vec::new() }
    }
}

/// A page to be stored.
struct Item<'a> {
    page: u64,
    hash: Hash,
    bytes: &'a Page,
}

/// A page that the next wake is likely to read.
struct HotPage {
    page: u64,
    /// What the old map says of it, and what the new one does so far.
    old: Found,
    chunk: Option<Chunk>,
}

/// Unchanged pages that compaction moves, in parallel lists.
struct Moving {
    pages: Vec<u64>,
    chunks: Vec<Chunk>,
    bytes: Vec<Page>,
    /// The indexes of those whose bytes could not be had.
    missed: BTreeSet<usize>,
}

/// Writes one space's part of a commit. The commit's earlier spaces refer to the `shared` packs.
pub(super) async fn prepare(
    writer: &mut PackWriter,
    frozen: &Frozen,
    shared: BTreeSet<&PackId>,
) -> Result<Outcome, DraftError> {
    let (base, saved_serial) = frozen.space.saved();
    let unchanged = Outcome::new(base.clone(), false, Vec::new());
    if frozen.serial < saved_serial {
        // A later freeze has been committed since, and this one must not undo it.
        return Ok(unchanged);
    }
    let (chunks, fetches) = (writer.chunks.clone(), AtomicU64::new(0));
    let source = Source::new(&chunks, &base.0, writer.class, &fetches);

    let working_set = match &frozen.working_set {
        Some(set) => set.clone(),
        None if frozen.unsaved.is_empty() => return Ok(unchanged),
        None => {
            let list = source.load_all(&base.0.working_set).await?;
            Arc::new(PageList::decode(&list, frozen.space.pages())?)
        }
    };
    let list = working_set.encode();
    let list_hashes = hash_pages(&list);
    let same_list = base.0.working_set.iter().map(|chunk| &chunk.hash).eq(&list_hashes);
    if same_list && frozen.unsaved.is_empty() {
        return Ok(unchanged);
    }

    let mut commit = Commit {
        map: MapReader::new(source, frozen.space.node_cache()),
        source,
        hot: Vec::new(),
        seen: Vec::new(),
        delta: BTreeMap::new(),
        superseded: Vec::new(),
        packer: Packer::new(writer, &base.0, frozen.space.pages()),
    };
    let mut items = commit.compare(frozen, working_set.hot_pages(frozen.space.pages())).await?;
    let (changed, fresh) = (commit.delta.len(), items.len());
    if same_list && changed == 0 {
        return Ok(unchanged);
    }

    let plan = commit.plan(fresh, shared);
    let moving = commit.load_moving(&plan).await?;
    if source.class == Class::Waiting && !moving.missed.is_empty() {
        let uncached = moving.missed.iter().map(|&at| moving.chunks[at]).collect();
        frozen.space.background().fetch(base.clone(), uncached);
    }
    items.extend(commit.carry(&moving));
    let carried = items.len() - fresh;
    commit.store_pages(items, &plan).await?;
    commit.store_map(plan.layers).await?;
    if !same_list || carried > 0 || !plan.emptied.is_empty() {
        commit.store_working_set(&list, list_hashes).await?;
    }
    counter!("roost_chunks_changed_bytes_total").increment((changed * PAGE_BYTES) as u64);
    counter!("roost_chunks_carried_bytes_total").increment((carried * PAGE_BYTES) as u64);
    let hot = commit.hot.iter().filter_map(|hot| hot.chunk).collect();
    commit.recount(&moving);
    Ok(Outcome { hot, ..commit.finish(changed).await? })
}

struct Commit<'a> {
    /// This and `map` read the old manifest.
    source: Source<'a>,
    map: MapReader<'a>,
    /// These are sorted by page.
    hot: Vec<HotPage>,
    /// The hot pages and the written ones that were not zero, with their old chunks.
    seen: Vec<(u64, Chunk)>,
    /// The new entries. A page that is yet to be stored stands here as zero.
    delta: BTreeMap<u64, Option<Chunk>>,
    superseded: Vec<Hash>,
    packer: Packer<'a>,
}

impl Commit<'_> {
    /// Finds which written pages really differ, and returns those that are not zero.
    async fn compare<'f>(
        &mut self,
        frozen: &'f Frozen,
        hot: Vec<u64>,
    ) -> Result<Vec<Item<'f>>, ReadError> {
        let unsaved = frozen.unsaved.clone();
        let hash = move || hash_pages(unsaved.iter().filter_map(|it| it.contents.as_deref()));
        let mut hashes = self.source.chunks.compute(frozen.unsaved.len(), hash).await.into_iter();

        let written = frozen.unsaved.iter().map(|it| it.page);
        let pages: Vec<u64> = hot.iter().copied().chain(written).collect();
        let found = self.map.find(&pages).await?;
        self.seen =
            pages.iter().zip(&found).filter_map(|(&page, it)| Some((page, it.chunk?))).collect();
        let mut found = found.into_iter();
        let hot = hot.into_iter().zip(&mut found);
        self.hot = hot.map(|(page, old)| HotPage { page, old, chunk: old.chunk }).collect();

        let mut items = Vec::new();
        for (unsaved, Found { chunk: old, .. }) in frozen.unsaved.iter().zip(found) {
            let (page, bytes) = (&unsaved.page, &unsaved.contents);
            let new = bytes.as_deref().and_then(|bytes| Some((hashes.next()?, bytes)));
            if new.map(|(hash, _)| hash) != old.map(|chunk| chunk.hash) {
                old.into_iter().for_each(|chunk| self.supersede(chunk));
                self.set(*page, None);
                items.extend(new.map(|(hash, bytes)| Item { page: *page, hash, bytes }));
            }
        }
        Ok(items)
    }

    fn supersede(&mut self, chunk: Chunk) {
        // Another log's chunk is likely to be in use by its other forks.
        if self.packer.release(chunk) {
            self.superseded.push(chunk.hash);
        }
    }

    fn hot_index(&self, page: u64) -> Option<usize> {
        self.hot.binary_search_by_key(&page, |hot| hot.page).ok()
    }

    fn set(&mut self, page: u64, chunk: Option<Chunk>) {
        self.delta.insert(page, chunk);
        if let Some(at) = self.hot_index(page) {
            self.hot[at].chunk = chunk;
        }
    }

    fn hot_places(&self) -> Vec<Place> {
        self.hot.iter().filter_map(|hot| Some(hot.chunk?.place)).collect()
    }

    fn plan(&self, fresh: usize, shared: BTreeSet<&PackId>) -> Plan {
        let (layout, log) = (&self.packer.layout, &self.packer.writer.entry.log);
        let (hot_pages, hot_places) = (self.hot.len(), self.hot_places());
        let (fresh, capacity) = (fresh as u64, self.packer.capacity as u64);
        let mut plan =
            Planner { layout, log, shared, fresh, capacity, hot_pages, hot_places }.plan();
        // Over a narrow link a commit was sized for its own pages, and must not take several times
        // as long.
        if let Some(pack_bytes) = self.source.chunks.0.bucket.limiter().max_upload_bytes() {
            plan.max_pages = plan.max_pages.min(fresh.max(pack_bytes / PAGE_BYTES as u64) as usize);
        }
        plan
    }

    /// The unchanged pages that the plan moves.
    async fn pages_to_move(&self, plan: &Plan) -> Result<BTreeMap<u64, Chunk>, ReadError> {
        let old = self.source.layout;
        let emptied = |place: Place| plan.emptied.contains(&place.pack);
        let mut moving: BTreeMap<u64, Chunk> = (self.hot.iter())
            .filter_map(|hot| Some((hot.page, hot.chunk?)))
            .filter(|(_, chunk)| emptied(chunk.place) || plan.gathers(chunk.place))
            .collect();

        // No pack lists its pages. But a young pack's are in the young layers, and its count of
        // references tells when all have been found.
        let packs = plan.emptied.iter().filter_map(|number| self.packer.layout.packs.get(number));
        let references: usize = packs.map(|pack| pack.references.count as usize).sum();
        let known = (old.layers[..plan.layers].iter().flat_map(Layer::places))
            .chain(old.working_set.iter().chain(moving.values()).map(|chunk| chunk.place));
        let mut unfound = references.saturating_sub(known.filter(|&place| emptied(place)).count());
        let mut view: Vec<Entry> = self.delta.keys().map(|&page| (page, None)).collect();
        for layer in &old.layers {
            if unfound == 0 {
                break;
            }
            view = overlay(view, self.map.entries(layer).await?.0);
            for &(page, chunk) in &view {
                if let Some(chunk) = chunk.filter(|chunk| emptied(chunk.place))
                    && moving.insert(page, chunk).is_none()
                {
                    unfound = unfound.saturating_sub(1);
                }
            }
        }
        Ok(moving)
    }

    /// Gets the pages that the plan moves. Those that cannot be had stay where they are, and a
    /// commit that someone waits for does not ask the bucket for them.
    async fn load_moving(&self, plan: &Plan) -> Result<Moving, ReadError> {
        let (pages, chunks): (Vec<u64>, Vec<Chunk>) =
            self.pages_to_move(plan).await?.into_iter().take(plan.max_pages).unzip();
        let (mut bytes, missed) = self.source.take_cached(&chunks).await;
        let mut missed = BTreeSet::from_iter(missed);
        if self.source.class != Class::Waiting {
            let wanted = missed.iter().map(|&at| (chunks[at], at)).collect();
            let deliver = |at: usize, fetched: &Page| {
                bytes[at] = *fetched;
                missed.remove(&at);
            };
            if let Err(error) = self.source.fetch(wanted, deliver).await {
                tracing::warn!(%error, "could not read chunks for compaction");
            }
        }
        Ok(Moving { pages, chunks, bytes, missed })
    }

    /// Takes the moving pages out of their old packs, to be stored like changed ones.
    fn carry<'m>(&mut self, moving: &'m Moving) -> Vec<Item<'m>> {
        let take = |at: usize| {
            self.packer.release(moving.chunks[at]);
            Item { page: moving.pages[at], hash: moving.chunks[at].hash, bytes: &moving.bytes[at] }
        };
        (0..moving.pages.len()).filter(|at| !moving.missed.contains(at)).map(take).collect()
    }

    async fn store_pages(
        &mut self,
        mut items: Vec<Item<'_>>,
        plan: &Plan,
    ) -> Result<(), DraftError> {
        // Hot pages go last, so that one read gets them and the map that follows.
        items.sort_by_cached_key(|item| (self.hot_index(item.page).is_some(), item.page));
        let stays = |chunk: &Chunk| {
            !plan.emptied.contains(&chunk.place.pack)
                && !plan.gathers(chunk.place)
                && self
                    .packer
                    .layout
                    .pack(chunk.place)
                    .is_ok_and(|pack| !pack.references.is_unused())
        };
        let mut keys: Vec<u64> = items.iter().map(|item| item.hash.prefix()).collect();
        keys.sort_unstable();
        let may_recur = |chunk: &Chunk| keys.binary_search(&chunk.hash.prefix()).is_ok();
        let seen = self.seen.iter().map(|(_, chunk)| *chunk).filter(may_recur).filter(stays);
        let mut stored: BTreeMap<Hash, Chunk> = seen.map(|chunk| (chunk.hash, chunk)).collect();
        self.packer.reserve(items.len());
        for Item { page, hash, bytes } in items {
            let chunk = match stored.get(&hash) {
                Some(chunk) => self.packer.share(*chunk),
                None => self.packer.push(hash, bytes).await?,
            };
            stored.insert(hash, chunk);
            self.set(page, Some(chunk));
        }
        Ok(())
    }

    /// Writes the new entries as a layer, merged with at least `rewritten` of those below.
    async fn store_map(&mut self, rewritten: usize) -> Result<(), DraftError> {
        let old = &self.source.layout.layers;
        // A wake must find every hot page, zero or not, without the layers that it does not read.
        let eager = eager_layers(old, self.hot.len());
        if eager < old.len() {
            for hot in self.hot.iter().filter(|hot| hot.old.depth >= eager) {
                self.delta.insert(hot.page, hot.chunk);
            }
        }
        let mut entries: Vec<Entry> = self.delta.iter().map(|(&page, &it)| (page, it)).collect();
        let mut merged = 0;
        while let Some(layer) = old.get(merged)
            && (merged < rewritten || !entries.is_empty() && should_merge(entries.len(), layer))
        {
            let (older, nodes) = self.map.entries(layer).await?;
            entries = overlay(entries, older);
            nodes.into_iter().for_each(|node| self.supersede(node));
            merged += 1;
        }
        self.packer.layout.layers.drain(..merged);
        if merged == old.len() {
            entries.retain(|(_, chunk)| chunk.is_some());
        }
        let is_lazy = !is_eager(entries.len() as u64, self.hot.len());
        self.packer.push_layer(entries).await?;
        if is_lazy {
            let hot = self.hot.iter().map(|hot| (hot.page, hot.chunk)).collect();
            self.packer.push_layer(hot).await?;
        }
        Ok(())
    }

    async fn store_working_set(
        &mut self,
        list: &[Page],
        hashes: Vec<Hash>,
    ) -> Result<(), DraftError> {
        for chunk in std::mem::take(&mut self.packer.layout.working_set) {
            self.supersede(chunk);
        }
        for (bytes, hash) in list.iter().zip(hashes) {
            let chunk = self.packer.push(hash, bytes).await?;
            self.packer.layout.working_set.push(chunk);
        }
        Ok(())
    }

    /// Checks the packer's counts against what the old map said and the new one says.
    fn recount(&mut self, moving: &Moving) {
        let mut old = std::mem::take(&mut self.seen);
        old.extend(moving.pages.iter().copied().zip(moving.chunks.iter().copied()));
        old.sort_by_key(|(page, _)| *page);
        old.dedup_by_key(|(page, _)| *page);
        let replaced = old.iter().filter(|(page, _)| self.delta.contains_key(page));
        let added = self.delta.values().flatten().map(|chunk| chunk.place);
        let removed = replaced.map(|(_, chunk)| chunk.place);
        recount(self.source.layout, &mut self.packer.layout, added, removed);
    }

    async fn finish(mut self, changed: usize) -> Result<Outcome, DraftError> {
        // A merge writes many nodes again just as they were, and pages may share a chunk.
        let pages = self.hot.iter().map(|hot| hot.chunk).chain(self.delta.values().copied());
        let needed = pages.flatten().map(|chunk| chunk.hash).chain(self.packer.pushed.clone());
        let mut superseded = BTreeSet::from_iter(self.superseded.drain(..));
        needed.for_each(|hash| _ = superseded.remove(&hash));

        let (hot_places, hot_pages) = (self.hot_places(), self.hot.len());
        let written = self.packer.pushed.len() as u64;
        counter!("roost_chunks_written_bytes_total").increment(written * PAGE_BYTES as u64);
        let mut layout = self.packer.finish().await;
        layout.wake_reads = compaction::wake_reads(&layout, hot_places, hot_pages);
        layout.credit = compaction::next_credit(layout.credit, changed as u64, written, hot_pages);
        // Nobody could read a record with an unsound manifest, yet its old packs would be deleted.
        if !layout.is_sound() {
            return Err(ReadError::Malformed.into());
        }
        let manifest = Manifest(Arc::new(layout));
        Ok(Outcome::new(manifest, changed > 0, superseded.into_iter().collect()))
    }
}
