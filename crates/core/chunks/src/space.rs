//! A live array of pages: a manifest, and the writes made since.
//!
//! What a commit costs is its *weight*. That is counted in pages, and a page of zeros is a small part
//! of one, since it has only an entry in the map.

mod frozen;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use futures::FutureExt;
use parking_lot::Mutex;
use roost_store::Class;
use roost_types::PAGE_BYTES;
use roost_types::tuning::RETRY_INTERVAL;

pub use self::frozen::Frozen;
pub(crate) use self::frozen::Unsaved;
use self::frozen::weight;
use crate::cache::{CachePin, Pins};
use crate::fetch::Source;
use crate::map::{Found, KeptMap, Lookup, MapReader, NodeCache};
use crate::pack::Chunk;
use crate::prefetch::{self, Background, Forecast, PageList};
use crate::tuning::{BATCH_PAGES, MAX_LOGGED_PACKS};
use crate::{Chunks, InUse, Manifest, PackId, Page, PageRun, PageSet, ReadError, ZERO_PAGE};

/// A machine's memory, its root disk, or a volume. Clones share it.
#[derive(Clone)]
pub struct Space(Arc<Shared>);

struct Shared {
    chunks: Chunks,
    pages: AtomicU64,
    state: Mutex<State>,
    node_cache: NodeCache,
    fetches: AtomicU64,
    /// Each read under way holds a clone.
    readers: Arc<()>,
    background: Background,
    pins: Pins,
}

#[derive(Default)]
struct State {
    manifest: Manifest,
    /// Pages not yet committed, each with its serial number: `written_pages` just after its write.
    unsaved: BTreeMap<u64, (u64, Contents)>,
    /// How many of those are zeros.
    unsaved_zeros: usize,
    writes: u64,
    written_pages: u64,
    written_zeros: usize,
    /// The manifest holds the pages up to this serial number, as they were at `saved_moment`.
    saved_serial: u64,
    saved_moment: u64,
    /// The moment of the last freeze.
    frozen_moment: u64,
    /// The serial numbers of pages that were overwritten while a [`Frozen`] had yet to commit them.
    overwritten: Vec<u64>,
    /// None until it is set, or read from the manifest.
    working_set: Option<Arc<PageList>>,
    /// The pages that a cold wake should read besides, if they are cached when a commit is made.
    likely: Arc<PageSet>,
    /// See [`Space::keep_wake_plan`].
    keeps_wake_plan: bool,
    /// Whether a page of which little has changed may be stored as a patch.
    takes_patches: bool,
    /// The pages that were fetched because the guest is expected to use them, or has asked to.
    fetched: PageSet,
    /// The last read for a guest that found a pack damaged or missing, and the pages that it was for.
    damage: Option<(ReadError, Vec<PageRun>)>,
    /// The damaged or missing packs that the log has named.
    logged_packs: Vec<PackId>,
}

/// A page's bytes, or none if it is zero.
pub(crate) type Contents = Option<Arc<Page>>;

/// The part of a read that unsaved writes do not answer.
struct Remainder<'a> {
    manifest: Manifest,
    pages: Vec<u64>,
    buffers: Vec<&'a mut Page>,
}

impl Space {
    /// A space of `pages` pages that holds what `manifest` says. It reads nothing yet.
    pub fn open(chunks: &Chunks, manifest: Manifest, pages: u64) -> Self {
        Self(Arc::new(Shared {
            chunks: chunks.clone(),
            pages: AtomicU64::new(pages),
            state: Mutex::new(State { manifest, ..State::default() }),
            node_cache: NodeCache::default(),
            fetches: AtomicU64::new(0),
            readers: Arc::default(),
            background: Background::new(chunks),
            pins: Pins::default(),
        }))
    }

    /// Has its commits store small changes as patches. That suits memory,
    /// whose changed pages were read first, and differ in a few words.
    pub fn with_patches(self) -> Self {
        self.0.state.lock().takes_patches = true;
        self
    }

    /// Has it put off bulk reads until [`Space::note_answer`], and make them only within the host's
    /// budget, unless its guest keeps missing.
    pub fn frugal(self) -> Self {
        self.0.background.make_frugal();
        self
    }

    /// Another space, which holds what this one last committed.
    pub fn as_committed(&self) -> Self {
        let space = Self::open(&self.0.chunks, self.manifest(), self.pages());
        if self.0.background.is_frugal() { space.frugal() } else { space }
    }

    /// Another space of its size, which is all zeros.
    pub fn emptied(&self) -> Self {
        Self::open(&self.0.chunks, Manifest::default(), self.pages())
    }

    /// Its size.
    pub fn pages(&self) -> u64 {
        self.0.pages.load(Ordering::Relaxed)
    }

    /// Adds pages of zeros at its end, until it has at least this many.
    pub fn grow(&self, pages: u64) {
        self.0.pages.fetch_max(pages, Ordering::Relaxed);
    }

    /// What was last committed.
    pub fn manifest(&self) -> Manifest {
        self.0.state.lock().manifest.clone()
    }

    /// What it depends on at this moment.
    pub fn in_use(&self) -> InUse {
        let (state, mut overwritten) = (self.0.state.lock(), PageSet::default());
        state.unsaved.keys().for_each(|&page| overwritten.insert(page..page + 1));
        InUse { manifest: state.manifest.clone(), overwritten }
    }

    /// Whether every page is zeros. This reads nothing.
    pub fn is_blank(&self) -> bool {
        let state = self.0.state.lock();
        state.manifest.live_bytes() == 0 && state.unsaved.values().all(|(_, page)| page.is_none())
    }

    /// Fills `out` with the pages of `runs`, in their order, as they were at one moment.
    ///
    /// Cached pages are verified on the caller's thread, some 2 µs each. Read many thousands in
    /// several calls, or with [`Space::read_cached`] on a thread that may block.
    pub async fn read(&self, runs: &[PageRun], out: &mut [u8]) -> Result<(), ReadError> {
        let _counted = self.0.readers.clone();
        self.0.chunks.0.cache.reset_if_lost();
        loop {
            let Remainder { manifest, pages, buffers } = self.read_unsaved(runs, out)?;
            let source = Source { margin: self.0.background.margin(), ..self.source(&manifest) };
            let outcome = async {
                let Lookup { found, chains } =
                    MapReader::new(source, &self.0.node_cache).find(&pages).await?;
                let (stored, chunks, mut buffers) = fill_zeros(&pages, found, buffers);
                source.load(&chunks, &mut buffers).await?;
                chains.apply(stored.into_iter().zip(buffers))
            };
            let (mut outcome, fetches) = (std::pin::pin!(outcome), self.fetches());
            let outcome = match outcome.as_mut().now_or_never() {
                Some(outcome) => outcome,
                None => {
                    if self.fetches() > fetches {
                        self.0.background.note_miss(runs, &manifest);
                        // The rest of the read may be only the neighbours of that page.
                        self.0.state.lock().fetched.insert(pages[0]..pages[0] + 1);
                    }
                    outcome.await
                }
            };
            if !self.was_superseded(&manifest, &outcome) {
                return outcome.inspect_err(|error| self.report_damage(error));
            }
        }
    }

    /// Why a guest's read has failed, if that was for a pack that is damaged or missing, and none of
    /// its pages has been read since.
    pub fn damage(&self) -> Option<ReadError> {
        self.0.state.lock().damage.as_ref().map(|(error, _)| error.clone())
    }

    /// Forgets [`Space::damage`], which the next guest may not meet.
    pub fn forget_damage(&self) {
        self.0.state.lock().damage = None;
    }

    /// Counts every read that meets damage, and logs each pack once. A Linux guest only gets an
    /// error of its disk and carries on, so nothing else may ever name the pack.
    fn report_damage(&self, error: &ReadError) {
        let (ReadError::Damaged(pack) | ReadError::Missing(pack)) = error else { return };
        metrics::counter!("roost_unreadable_objects_total").increment(1);
        let mut state = self.0.state.lock();
        if state.logged_packs.len() < MAX_LOGGED_PACKS && !state.logged_packs.contains(pack) {
            state.logged_packs.push(pack.clone());
            drop(state);
            tracing::warn!(%error, "cannot read a page");
        }
    }

    fn note_outcome(&self, runs: &[PageRun], outcome: &Result<(), ReadError>) {
        let overlaps = |a: &PageRun| runs.iter().any(|b| a.first < b.end() && b.first < a.end());
        let damage = &mut self.0.state.lock().damage;
        match outcome {
            Ok(()) => drop(damage.take_if(|(_, failed)| failed.iter().any(overlaps))),
            Err(error) if error.is_damage() => *damage = Some((error.clone(), runs.to_vec())),
            Err(_) => {}
        }
    }

    /// Like [`Space::read`], for a guest. While the bucket is away the guest stalls, rather than
    /// being lost, so an error is final.
    pub async fn read_or_stall(&self, runs: &[PageRun], out: &mut [u8]) -> Result<(), ReadError> {
        let env = &self.0.chunks.0.env;
        loop {
            match self.read(runs, out).await {
                Err(error) if error.is_retryable() => env.sleep(env.jitter(RETRY_INTERVAL)).await,
                outcome => {
                    self.note_outcome(runs, &outcome);
                    return outcome;
                }
            }
        }
    }

    /// Like [`Space::read`] without the bucket. If false, `out` holds anything.
    pub fn read_cached(&self, runs: &[PageRun], out: &mut [u8]) -> bool {
        let Ok(Remainder { manifest, pages, buffers }) = self.read_unsaved(runs, out) else {
            return false;
        };
        let source = self.source(&manifest);
        let lookup = MapReader::new(source, &self.0.node_cache).find_cached(&pages);
        let Ok(Some(Lookup { found, chains })) = lookup else { return false };
        let (stored, chunks, mut buffers) = fill_zeros(&pages, found, buffers);
        source.load_cached(&chunks, &mut buffers).is_empty()
            && chains.apply(stored.into_iter().zip(buffers)).is_ok()
    }

    /// Keeps these pages in the cache while the result lives, whatever is written and committed
    /// meanwhile. It first fetches those that the cache lacks. Returns None if pins hold their whole
    /// share of the cache, or if its disk or the bucket is failing.
    pub async fn pin_in_cache(&self, runs: &[PageRun]) -> Option<CachePin> {
        self.0.pins.add(&self.0.chunks, self, runs).await
    }

    /// Writes whole pages, all in one moment. They stay in memory until they are committed.
    ///
    /// # Panics
    /// If `data` is not whole pages within the space. Check what a guest asks for first.
    pub fn write(&self, first: u64, data: &[u8]) {
        let (pages, ragged) = data.as_chunks::<PAGE_BYTES>();
        let end = first.saturating_add(pages.len() as u64);
        assert!(ragged.is_empty() && end <= self.pages(), "a write must be whole pages in range");
        let copy = |page: &Page| -> Contents {
            // Going through a slice copies the bytes once, straight to the heap.
            (*page != ZERO_PAGE).then(|| Arc::<[u8]>::from(&page[..]).try_into().ok()).flatten()
        };
        let contents: Vec<Contents> = pages.iter().map(copy).collect();
        let mut state = self.0.state.lock();
        state.writes += 1;
        for (page, contents) in (first..).zip(contents) {
            state.written_pages += 1;
            let serial = state.written_pages;
            state.written_zeros += usize::from(contents.is_none());
            state.unsaved_zeros += usize::from(contents.is_none());
            if let Some((old, replaced)) = state.unsaved.insert(page, (serial, contents)) {
                state.unsaved_zeros -= usize::from(replaced.is_none());
                if old <= state.frozen_moment {
                    state.overwritten.push(old);
                }
            }
        }
    }

    /// Turns pages that nobody will read again into zeros, so that they are no longer stored. Returns how
    /// many that changed. It reads no bucket, so it takes a page whose part of the map is not cached to
    /// have had contents.
    pub fn discard(&self, pages: &PageSet) -> usize {
        let discard = |run: PageRun| {
            let (manifest, saved) = self.saved_among(&[run]);
            let lookup =
                MapReader::new(self.source(&manifest), &self.0.node_cache).find_cached(&saved);
            let found = lookup.ok().flatten().map_or(Vec::new(), |lookup| lookup.found);
            let has_contents = |page: &u64| match saved.binary_search(page) {
                Ok(at) => found.get(at).is_none_or(|it| it.chunk.is_some()),
                Err(_) => self.0.state.lock().unsaved.get(page).is_none_or(|it| it.1.is_some()),
            };
            run.pages().filter(has_contents).inspect(|&page| self.write(page, &ZERO_PAGE)).count()
        };
        PageRun::split(pages.runs(), BATCH_PAGES as u64).map(discard).sum()
    }

    /// Those of these sorted `pages` that were not zeros at the last commit. Only the map is read, and
    /// this stalls while the bucket is away.
    pub async fn stored_among(&self, pages: &[u64]) -> Result<Vec<u64>, ReadError> {
        let (env, manifest) = (&self.0.chunks.0.env, self.manifest());
        let Lookup { found, chains } = loop {
            match MapReader::new(self.source(&manifest), &self.0.node_cache).find(pages).await {
                Err(error) if error.is_retryable() => env.sleep(env.jitter(RETRY_INTERVAL)).await,
                outcome => break outcome?,
            }
        };
        let all = pages.iter().copied().zip(found);
        let stored = all.filter(|(page, it)| it.chunk.is_some() || chains.of(*page).is_some());
        Ok(stored.map(|(page, _)| page).collect())
    }

    /// The pages to install ahead, sorted. A freshly opened space knows them after `prefetch`.
    pub fn working_set(&self) -> Vec<PageRun> {
        self.page_list().map_or(Vec::new(), |set| set.runs().to_vec())
    }

    /// Whether [`Space::working_set`] is known without a [`Space::prefetch`]. Like that, it first
    /// looks whether the cache's file is still there.
    pub fn knows_working_set(&self) -> bool {
        self.0.chunks.0.cache.reset_if_lost();
        self.page_list().is_some()
    }

    /// Sets the pages that the next wake should have ready. The next commit saves them.
    pub fn set_working_set(&self, runs: Vec<PageRun>) {
        let set = Arc::new(PageList::new(runs, self.pages()));
        let mut state = self.0.state.lock();
        (state.working_set, state.keeps_wake_plan) = (Some(set), false);
    }

    /// Lets the next commit leave the working set where it lies, and add all that it writes to the reads of
    /// a cold wake. That commit's cost then follows what has changed, and not the size of the set. Each
    /// such commit in a row gives a cold wake one more read.
    pub fn keep_wake_plan(&self) {
        self.0.state.lock().keeps_wake_plan = true;
    }

    /// Sets the pages that the next wake may well use besides its working set. Commits keep them with
    /// that, so that a cold wake's reads bring them, but no wake waits for them otherwise.
    pub fn set_likely(&self, pages: PageSet) {
        self.0.state.lock().likely = Arc::new(pages);
    }

    /// Brings the working set, and its part of the map, into the cache.
    #[roost_types::boxed]
    pub async fn prefetch(&self) -> Result<(), ReadError> {
        self.0.chunks.0.cache.reset_if_lost();
        // A working set that has been set meanwhile is newer than the stored one.
        let adopt = |list: &[Page]| {
            let stored = PageList::decode(list, self.pages())?;
            Ok(self.0.state.lock().working_set.get_or_insert(stored.into()).clone())
        };
        loop {
            let manifest = self.manifest();
            let source = self.source(&manifest);
            let outcome =
                prefetch::for_wake(source, &self.0.node_cache, self.page_list(), adopt).await;
            let outcome = outcome.map(|fetched| {
                let mut state = self.0.state.lock();
                fetched.runs().into_iter().for_each(|run| state.fetched.insert(run));
            });
            if !self.was_superseded(&manifest, &outcome) {
                return outcome.inspect_err(|error| self.report_damage(error));
            }
        }
    }

    /// Says how often the guest is likely to miss, so that readahead is bolder until it next sleeps.
    /// Call it after [`Space::prefetch`].
    pub fn expect(&self, forecast: Forecast) {
        let was_cold = !self.0.state.lock().fetched.is_empty();
        self.0.background.expect(forecast, &self.working_set(), was_cold, &self.manifest());
    }

    /// Says that the guest has begun its first answer since it woke.
    pub fn note_answer(&self) {
        self.0.background.note_answer(&self.manifest());
    }

    /// How many bucket reads its readers have waited for.
    pub fn fetches(&self) -> u64 {
        self.0.fetches.load(Ordering::Relaxed)
    }

    /// Leaves pages out of [`Space::take_used_bytes`] that were fetched only as a guess.
    pub fn discount(&self, guesses: impl Iterator<Item = u64>) {
        let mut state = self.0.state.lock();
        if !state.fetched.runs().is_empty() {
            state.fetched.subtract(&guesses.collect());
        }
    }

    /// How much of what has been fetched since the last call was of use: the pages of the working
    /// set, and one for each read that missed. Maps, dead chunks and readahead do not count.
    pub fn take_used_bytes(&self) -> u64 {
        let runs = std::mem::take(&mut self.0.state.lock().fetched).runs();
        runs.iter().map(|run| (run.end - run.start) * PAGE_BYTES as u64).sum()
    }

    /// Whether a [`Space::read`] is under way. One that takes long is waiting for the bucket.
    pub fn is_being_read(&self) -> bool {
        Arc::strong_count(&self.0.readers) > 1
    }

    /// How many writes it has taken.
    pub fn writes(&self) -> u64 {
        self.0.state.lock().writes
    }

    /// How many pages those writes had, in all.
    pub fn written_pages(&self) -> u64 {
        self.0.state.lock().written_pages
    }

    /// The weight of those pages.
    pub fn written_weight(&self) -> usize {
        let state = self.0.state.lock();
        weight(state.written_pages as usize, state.written_zeros)
    }

    /// The weight of the pages that were written and not yet committed.
    pub fn unsaved_weight(&self) -> usize {
        let state = self.0.state.lock();
        weight(state.unsaved.len(), state.unsaved_zeros)
    }

    /// How many pages were written and not yet committed.
    pub fn unsaved_pages(&self) -> usize {
        self.0.state.lock().unsaved.len()
    }

    /// The same, and the older versions of pages that frozen moments have yet to commit.
    pub fn pages_to_upload(&self) -> usize {
        let state = self.0.state.lock();
        state.unsaved.len() + state.overwritten.len()
    }

    /// This moment's contents. No page is copied, and later writes go on beside it.
    pub fn freeze(&self) -> Frozen {
        let mut state = self.0.state.lock();
        state.frozen_moment = state.written_pages;
        let unsaved = state.unsaved.iter().map(|(&page, (serial, contents))| Unsaved {
            page,
            serial: *serial,
            contents: contents.clone(),
        });
        Frozen {
            space: self.clone(),
            moment: state.written_pages,
            serial: state.written_pages,
            unsaved: unsaved.collect(),
            working_set: state.working_set.clone(),
            likely: state.likely.clone(),
            keeps_wake_plan: state.keeps_wake_plan,
            takes_patches: state.takes_patches,
        }
    }

    /// Keeps its page map at hand for a guest that stays in memory, and so will soon commit again.
    pub fn keep_map(&self) -> KeptMap {
        self.0.node_cache.keep_all()
    }

    /// Drops what the cache or the bucket can give back. Call it when the machine goes to sleep.
    pub fn rest(&self) {
        self.0.node_cache.rest();
        self.0.background.forget_misses();
        self.0.state.lock().fetched = PageSet::default();
    }

    /// The chunks of `manifest`, for a reader that is waiting.
    fn source<'a>(&'a self, manifest: &'a Manifest) -> Source<'a> {
        Source::new(&self.0.chunks, &manifest.0, Class::Waiting, &self.0.fetches)
    }

    /// Whether a read failed only because a later commit let one of its packs be collected.
    fn was_superseded(&self, read_from: &Manifest, outcome: &Result<(), ReadError>) -> bool {
        matches!(outcome, Err(ReadError::Missing(_)))
            && !Arc::ptr_eq(&read_from.0, &self.0.state.lock().manifest.0)
    }

    fn read_unsaved<'a>(
        &self,
        runs: &[PageRun],
        out: &'a mut [u8],
    ) -> Result<Remainder<'a>, ReadError> {
        let count: u64 = runs.iter().map(|run| u64::from(run.count)).sum();
        let (all, ragged) = out.as_chunks_mut::<PAGE_BYTES>();
        let fits = ragged.is_empty() && all.len() as u64 == count;
        if !fits || runs.iter().any(|run| run.end() > self.pages()) {
            return Err(ReadError::OutOfRange);
        }
        let (mut pages, mut buffers) =
            (Vec::with_capacity(all.len()), Vec::with_capacity(all.len()));
        let state = self.0.state.lock();
        for (page, buffer) in runs.iter().flat_map(PageRun::pages).zip(all) {
            match state.unsaved.get(&page) {
                Some((_, contents)) => *buffer = *contents.as_deref().unwrap_or(&ZERO_PAGE),
                None => {
                    pages.push(page);
                    buffers.push(buffer);
                }
            }
        }
        Ok(Remainder { manifest: state.manifest.clone(), pages, buffers })
    }

    /// The working set, if it has been set or read.
    fn page_list(&self) -> Option<Arc<PageList>> {
        self.0.state.lock().working_set.clone()
    }

    pub(crate) fn background(&self) -> &Background {
        &self.0.background
    }

    pub(crate) fn node_cache(&self) -> &NodeCache {
        &self.0.node_cache
    }

    /// Moves to `manifest`, which holds the pages of `moment` up to this `serial` number.
    pub(crate) fn advance(&self, manifest: Manifest, moment: u64, serial: u64) {
        let mut state = self.0.state.lock();
        (state.manifest, state.keeps_wake_plan) = (manifest, false);
        assert!(moment <= state.written_pages, "a manifest holds only what its space has taken");
        state.saved_moment = state.saved_moment.max(moment);
        state.saved_serial = state.saved_serial.max(serial);
        state.unsaved.retain(|_, (written, _)| *written > serial);
        state.unsaved_zeros = state.unsaved.values().filter(|(_, it)| it.is_none()).count();
        state.overwritten.retain(|written| *written > serial);
        drop(state);
        self.0.pins.follow(self);
    }

    /// The manifest, and those of these pages that are read from it.
    pub(crate) fn saved_among(&self, runs: &[PageRun]) -> (Manifest, Vec<u64>) {
        let (state, pages) = (self.0.state.lock(), runs.iter().flat_map(PageRun::pages));
        (state.manifest.clone(), pages.filter(|page| !state.unsaved.contains_key(page)).collect())
    }

    /// The manifest, and the serial number of the last page that is in it.
    pub(crate) fn saved(&self) -> (Manifest, u64) {
        let state = self.0.state.lock();
        (state.manifest.clone(), state.saved_serial)
    }
}

/// Clears the buffers of zero pages, and returns the other pages with their chunks and buffers.
fn fill_zeros<'a>(
    pages: &[u64],
    found: Vec<Found>,
    buffers: Vec<&'a mut Page>,
) -> (Vec<u64>, Vec<Chunk>, Vec<&'a mut Page>) {
    let count = pages.len();
    let mut stored =
        (Vec::with_capacity(count), Vec::with_capacity(count), Vec::with_capacity(count));
    for ((&page, found), buffer) in pages.iter().zip(found).zip(buffers) {
        match found.chunk {
            Some(chunk) => stored.extend([(page, chunk, buffer)]),
            None => buffer.fill(0),
        }
    }
    stored
}
