//! Turning one frozen space into chunks for a draft, and the manifest that names them.

mod moving;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use metrics::counter;
use roost_store::Class;
use roost_types::PAGE_BYTES;

use self::moving::Moving;
use super::changes::{Change, Comparison};
use super::compaction::{self, HotPlaces, Plan, Planner, eager_layers, is_eager, should_merge};
use super::packer::Packer;
use super::recount::recount;
use super::writer::PackWriter;
use crate::fetch::Source;
use crate::hash::{Hash, hash_pages};
use crate::map::{Chains, Entry, Found, Lookup, MapReader, Patch, merge, overlay};
use crate::pack::Chunk;
use crate::prefetch::PageList;
use crate::tuning::{MAX_SETTLING_CHUNKS, MIN_PATCHED_PAGES, PATCH_CHUNKS};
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
    /// Whether it is in the working set or its margins, and not just likely.
    is_sure: bool,
    /// What the old map says of it, and what the new one does so far.
    old: Found,
    chunk: Option<Chunk>,
}

/// Writes one space's part of a commit. The commit's earlier spaces refer to the `shared` packs.
#[roost_types::boxed]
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
        patches: Vec::new(),
        superseded: Vec::new(),
        unplanned_pages: None,
        packer: Packer::new(writer, &base.0, frozen.space.pages()),
    };
    let hot_pages = working_set.hot_pages(frozen.space.pages());
    if same_list && commit.may_keep_wake_plan(frozen, &shared) {
        commit.unplanned_pages = Some(hot_pages.len());
    }
    let (mut items, changed) = commit.compare(frozen, hot_pages).await?;
    if same_list && commit.delta.is_empty() && commit.patches.is_empty() {
        return Ok(unchanged);
    }

    let (fresh, new_patches) = (items.len(), commit.patches.clone());
    let plan = commit.plan(fresh, shared);
    commit.merge_patches(plan.patch_layers).await?;
    let moving = commit.load_moving(&plan, &new_patches).await?;
    if source.class == Class::Waiting && !moving.missed.is_empty() {
        let uncached = moving.missed.iter().map(|&at| moving.chunks[at]).collect();
        frozen.space.background().fetch(base.clone(), uncached);
    }
    items.extend(commit.carry(&moving)?);
    let carried = items.len() - fresh;
    commit.store_pages(items, &plan).await?;
    commit.store_patches().await?;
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
    /// The new layer of patches, by page.
    patches: Vec<Patch>,
    superseded: Vec<Hash>,
    /// If it keeps the last commit's plan of a cold wake, how many pages are hot. `hot` is then empty.
    unplanned_pages: Option<usize>,
    packer: Packer<'a>,
}

impl Commit<'_> {
    /// A commit that is large, or has to move chunks, must know which pages are hot.
    fn may_keep_wake_plan(&self, frozen: &Frozen, shared: &BTreeSet<&PackId>) -> bool {
        frozen.keeps_wake_plan
            && frozen.unsaved.len() as u64 <= MAX_SETTLING_CHUNKS
            && !self.source.layout.wake_reads.is_empty()
            && self.plan(0, shared.clone()).moves_nothing()
    }

    /// Looks up the pages that are `hot` or likely, and returns the bases and chains of those written.
    async fn look_up(
        &mut self,
        frozen: &Frozen,
        hot: Vec<u64>,
    ) -> Result<(Vec<Option<Chunk>>, Chains), ReadError> {
        let (sure, mut hot) = (hot.len(), hot);
        match self.unplanned_pages {
            Some(_) => hot.clear(),
            None => hot.extend(frozen.likely.without(&hot.iter().copied().collect()).iter()),
        }
        let sure = sure.min(hot.len());
        let written = frozen.unsaved.iter().map(|it| it.page);
        let pages: Vec<u64> = hot.iter().copied().chain(written).collect();
        let Lookup { found, chains } = self.map.find_with_chains_from(&pages, hot.len()).await?;
        self.seen =
            pages.iter().zip(&found).filter_map(|(&page, it)| Some((page, it.chunk?))).collect();
        let mut found = found.into_iter();
        let hot = hot.into_iter().zip(&mut found).enumerate();
        self.hot = hot
            .map(|(at, (page, old))| HotPage { page, is_sure: at < sure, old, chunk: old.chunk })
            .collect();

        let cache = &self.source.chunks.0.cache;
        let likely = self.hot[sure..].iter().filter_map(|it| Some(it.chunk?.hash));
        let mut held = cache.holds(likely).into_iter();
        let mut is_cached = |it: &HotPage| it.chunk.is_some() && held.next() == Some(true);
        let is_written = |page| frozen.unsaved.binary_search_by_key(&page, |it| it.page).is_ok();
        self.hot.extract_if(sure.., |it| !is_cached(it) && !is_written(it.page)).for_each(drop);
        self.hot.sort_by_key(|hot| hot.page);
        Ok((found.map(|it| it.chunk).collect(), chains))
    }

    /// Finds which written pages really differ. Returns those that need a chunk, and how many differ.
    async fn compare<'f>(
        &mut self,
        frozen: &'f Frozen,
        hot: Vec<u64>,
    ) -> Result<(Vec<Item<'f>>, usize), ReadError> {
        let (bases, chains) = self.look_up(frozen, hot).await?;
        let host = self.source.chunks;
        let room = (2 * PATCH_CHUNKS.end).saturating_sub(self.source.layout.patch_chunks());
        let comparison = Comparison {
            cache: host.0.cache.clone(),
            unsaved: frozen.unsaved.clone(),
            bases,
            chains,
            room_chunks: if frozen.takes_patches { room } else { 0 },
        };
        let compare = move || (comparison.changes(), comparison);
        let (changes, Comparison { bases, chains, .. }) =
            host.compute(frozen.unsaved.len(), compare).await;

        let patched = changes.iter().filter(|it| matches!(it, Change::Patch(..))).count();
        let keeps_patches = patched >= MIN_PATCHED_PAGES || !self.source.layout.patches.is_empty();
        let (mut items, mut changed) = (Vec::new(), 0);
        for ((unsaved, base), change) in frozen.unsaved.iter().zip(bases).zip(changes) {
            let (page, chain) = (unsaved.page, chains.of(unsaved.page));
            let hash = match change {
                Change::None => continue,
                Change::Patch(_, patch) if keeps_patches => {
                    changed += 1;
                    self.patches.push(patch);
                    continue;
                }
                Change::Patch(hash, _) => Some(hash),
                Change::Whole(hash) => hash,
            };
            // A check is too short to prove that a page is as it was, so that is stored anyway.
            let seems_same = chain.zip(hash).is_some_and(|(old, new)| old.check == new.prefix());
            changed += usize::from(!seems_same);
            self.patches.extend(chain.map(|_| Patch::reset(page)));
            base.into_iter().for_each(|chunk| self.supersede(chunk));
            self.set(page, None);
            let new = hash.zip(unsaved.contents.as_deref());
            items.extend(new.map(|(hash, bytes)| Item { page, hash, bytes }));
        }
        if keeps_patches {
            counter!("roost_chunks_patched_pages_total").increment(patched as u64);
        }
        Ok((items, changed))
    }

    /// Merges so many of the top layers of patches into the new one.
    async fn merge_patches(&mut self, count: usize) -> Result<(), ReadError> {
        for layer in &self.source.layout.patches[..count] {
            let older = self.map.contents(layer).await?;
            self.patches = merge(std::mem::take(&mut self.patches), older.patches)?;
            older.nodes.into_iter().for_each(|node| self.supersede(node));
        }
        self.packer.layout.patches.drain(..count);
        Ok(())
    }

    /// About how many chunks the new layer of patches fills.
    fn patch_chunks(&self) -> usize {
        self.patches.iter().map(Patch::stored_bytes).sum::<usize>().div_ceil(PAGE_BYTES)
    }

    async fn store_patches(&mut self) -> Result<(), DraftError> {
        let hides_some = !self.packer.layout.patches.is_empty();
        self.patches.retain(|it| !it.difference.is_empty() || it.is_first && hides_some);
        self.packer.push_patches(&self.patches).await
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

    fn hot_places(&self) -> HotPlaces {
        let places = |is_sure| {
            let pages = self.hot.iter().filter(|hot| hot.is_sure == is_sure);
            pages.filter_map(|hot| Some(hot.chunk?.place)).collect()
        };
        HotPlaces { sure: places(true), likely: places(false) }
    }

    fn plan(&self, fresh: usize, shared: BTreeSet<&PackId>) -> Plan {
        let (layout, log) = (&self.packer.layout, &self.packer.writer.entry.log);
        let (hot_pages, hot_places) = (self.hot.len(), self.hot_places());
        let (fresh, capacity) = ((fresh + self.patch_chunks()) as u64, self.packer.capacity as u64);
        let planner = Planner { layout, log, shared, fresh, capacity, hot_pages, hot_places };
        if self.unplanned_pages.is_some() {
            return planner.plan_no_moves();
        }
        let mut plan = planner.plan();
        // Over a narrow link a commit was sized for its own pages, and must not take several times
        // as long.
        if let Some(pack_bytes) = self.source.chunks.0.bucket.limiter().max_upload_bytes() {
            plan.max_pages = plan.max_pages.min(fresh.max(pack_bytes / PAGE_BYTES as u64) as usize);
        }
        plan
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
        self.packer.reserve(items.len() + self.patch_chunks());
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
            for hot in self.hot.iter().filter(|hot| hot.is_sure && hot.old.depth >= eager) {
                self.delta.insert(hot.page, hot.chunk);
            }
        }
        let mut entries: Vec<Entry> = self.delta.iter().map(|(&page, &it)| (page, it)).collect();
        let mut merged = 0;
        while let Some(layer) = old.get(merged)
            && (merged < rewritten || !entries.is_empty() && should_merge(entries.len(), layer))
        {
            let older = self.map.contents(layer).await?;
            entries = overlay(entries, older.entries);
            older.nodes.into_iter().for_each(|node| self.supersede(node));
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

        let (hot_places, hot_pages) =
            (self.hot_places(), self.unplanned_pages.unwrap_or(self.hot.len()));
        let written = self.packer.pushed.len() as u64;
        counter!("roost_chunks_written_bytes_total").increment(written * PAGE_BYTES as u64);
        let mut layout = self.packer.finish().await;
        layout.wake_reads = match self.unplanned_pages {
            Some(_) => compaction::wake_reads_after(self.source.layout, &layout),
            None => compaction::wake_reads(&layout, hot_places, hot_pages),
        };
        layout.credit = compaction::next_credit(layout.credit, changed as u64, written, hot_pages);
        // Nobody could read a record with an unsound manifest, yet its old packs would be deleted.
        if !layout.is_sound() {
            return Err(ReadError::Malformed.into());
        }
        let manifest = Manifest(Arc::new(layout));
        Ok(Outcome::new(manifest, changed > 0, superseded.into_iter().collect()))
    }
}
