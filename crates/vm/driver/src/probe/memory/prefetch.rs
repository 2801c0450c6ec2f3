//! Reads a machine's working set from the cache, or else the bucket, into the file that its guest
//! maps.

use std::sync::{Arc, LazyLock};

use metrics::{Counter, counter};
use roost_chunks::prefetch::{History, Placement, WorkingSet};
use roost_chunks::{PageRun, PageSet, ReadError, Space, runs_of};
use roost_probe::channel::Layout;
use roost_types::PAGE_BYTES;

use super::buffers::Buffers;
use super::memfd_pool::{MemfdPool, WorkingSetFile};
use super::parallel;
use crate::tuning::{BATCH_PAGES, PIECE_PAGES};

const PIECES_PER_TABLE: usize = 512 / PIECE_PAGES;

static PREFETCHED: LazyLock<Counter> =
    LazyLock::new(|| counter!("roost_guest_pages_prefetched_total"));

/// The working set as it was saved. After a sleep on this host, that takes no I/O.
pub async fn load_working_set(space: &Space, history: &History) -> Result<WorkingSet, ReadError> {
    if !space.knows_working_set() {
        space.prefetch().await?;
    }
    Ok(WorkingSet::load(&space.working_set(), history, space.pages()))
}

/// A working set, and the file that is to hold its pages in order.
pub struct Prefetch {
    pub space: Space,
    pub working_set: WorkingSet,
    pub file: WorkingSetFile,
    pages: Vec<u64>,
}

impl Prefetch {
    pub fn new(
        space: Space,
        working_set: WorkingSet,
        pool: &Arc<MemfdPool>,
    ) -> std::io::Result<Arc<Self>> {
        let pages: Vec<u64> = working_set.plan().map(|(page, _)| page).collect();
        let file = pool.lend(pages.len(), PIECE_PAGES)?;
        Ok(Arc::new(Self { space, working_set, file, pages }))
    }

    /// Where the guest is to map the file's pages.
    pub fn layout(&self) -> Layout {
        let pairs = |runs: Vec<PageRun>| runs.iter().map(|run| (run.first, run.count)).collect();
        let mapped = self.working_set.plan().filter(|(_, how)| *how == Placement::Mapped);
        Layout {
            runs: pairs(runs_of(self.pages.iter().copied())),
            sure: pairs(runs_of(mapped.map(|(page, _)| page))),
        }
    }

    /// The pages that the file holds.
    pub fn pages(&self) -> PageSet {
        self.pages.iter().copied().collect()
    }

    /// Fills the whole file with checked bytes. Until it has, the guest must be given no request.
    pub async fn fill(self: &Arc<Self>, buffers: &Arc<Buffers>) -> Result<(), ReadError> {
        PREFETCHED.increment(self.pages.len() as u64);
        let outcome = self.fill_from_cache_or_bucket(buffers).await;
        self.file.release();
        self.space.discount(self.working_set.guesses());
        outcome
    }

    async fn fill_from_cache_or_bucket(
        self: &Arc<Self>,
        buffers: &Arc<Buffers>,
    ) -> Result<(), ReadError> {
        // Nearly every wake is warm, so the cache is simply tried, and not asked first.
        if self.fill_from_cache().await.is_empty() {
            return Ok(());
        }
        self.file.release();
        self.space.prefetch().await?;
        // What is missing still was damaged, or the cache is too small to have kept it.
        for pieces in self.fill_from_cache().await.chunks(BATCH_PAGES / PIECE_PAGES) {
            let pages = || pieces.iter().flat_map(|&piece| self.pages_of(piece));
            let mut buffer = buffers.lend();
            let data = buffer.pages(pages().count());
            self.space.read(&runs_of(pages()), data).await?;
            // Only the last piece of all can be short.
            for (&piece, bytes) in pieces.iter().zip(data.chunks(PIECE_PAGES * PAGE_BYTES)) {
                self.file.fill(piece, |target| {
                    target.copy_from_slice(bytes);
                    true
                });
            }
        }
        Ok(())
    }

    /// Returns the pieces that it could not fill.
    async fn fill_from_cache(self: &Arc<Self>) -> Vec<usize> {
        let _permit = self.file.fill_permit().await;
        let (this, mut wanted) = (self.clone(), self.file.unfilled());
        // Threads that worked side by side in one page table would spin on its lock.
        wanted.sort_by_key(|piece| (piece / (8 * PIECES_PER_TABLE), piece % PIECES_PER_TABLE));
        let pieces = wanted.len();
        let fill = move |index| {
            let runs = runs_of(this.pages_of(wanted[index]));
            this.file.fill(wanted[index], |target| this.space.read_cached(&runs, target));
        };
        parallel::for_each(pieces, fill, self.file.background()).await;
        self.file.unfilled()
    }

    fn pages_of(&self, piece: usize) -> impl Iterator<Item = u64> {
        self.pages[self.file.pages_of(piece)].iter().copied()
    }
}
