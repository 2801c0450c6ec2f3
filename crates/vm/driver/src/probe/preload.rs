//! Brings a machine's working set from the cache, or else the bucket, into frames for its guest.

use std::sync::{Arc, LazyLock};

use metrics::{Counter, counter};
use roost_chunks::prefetch::{History, Placement, WorkingSet};
use roost_chunks::{PageRun, PageSet, ReadError, Space, runs_of};
use roost_probe::channel::Layout;
use roost_types::PAGE_BYTES;

use super::buffers::{BATCH_PAGES, Buffers};
use super::frames::{FramePool, Frames};
use crate::crew;

/// Pages read and checked in one go: they stay in the core's cache between the two. Fewer
/// would leave the hash's lanes empty, and more would give work to fewer threads.
const PIECE_PAGES: usize = 16;
const PIECES_PER_TABLE: usize = 512 / PIECE_PAGES;

static AHEAD: LazyLock<Counter> = LazyLock::new(|| counter!("roost_guest_pages_ahead_total"));

/// The working set as it was saved. After a sleep on this host, that takes no I/O.
pub async fn recall(space: &Space, history: &History) -> Result<WorkingSet, ReadError> {
    if !space.knows_working_set() {
        space.prefetch().await?;
    }
    Ok(WorkingSet::load(&space.working_set(), history, space.pages()))
}

/// A working set, and the frames that are to hold it, page for page.
pub struct Preload {
    pub space: Space,
    pub working_set: WorkingSet,
    pub frames: Frames,
    pages: Vec<u64>,
}

impl Preload {
    pub fn new(
        space: Space,
        working_set: WorkingSet,
        pool: &Arc<FramePool>,
    ) -> std::io::Result<Arc<Self>> {
        let pages: Vec<u64> = working_set.plan().map(|(page, _)| page).collect();
        let frames = pool.lend(pages.len(), PIECE_PAGES)?;
        Ok(Arc::new(Self { space, working_set, frames, pages }))
    }

    /// Where the guest is to map the frames.
    pub fn layout(&self) -> Layout {
        let pairs = |runs: Vec<PageRun>| runs.iter().map(|run| (run.first, run.count)).collect();
        let mapped = self.working_set.plan().filter(|(_, how)| *how == Placement::Mapped);
        Layout {
            runs: pairs(runs_of(self.pages.iter().copied())),
            sure: pairs(runs_of(mapped.map(|(page, _)| page))),
        }
    }

    /// The pages that the frames hold.
    pub fn pages(&self) -> PageSet {
        self.pages.iter().copied().collect()
    }

    /// Fills every frame with checked bytes. Until it has, the guest must be given no request.
    pub async fn fill(self: &Arc<Self>, buffers: &Arc<Buffers>) -> Result<(), ReadError> {
        AHEAD.increment(self.pages.len() as u64);
        let outcome = self.fill_somehow(buffers).await;
        self.frames.release();
        outcome
    }

    async fn fill_somehow(self: &Arc<Self>, buffers: &Arc<Buffers>) -> Result<(), ReadError> {
        // Nearly every wake is warm, so the cache is simply tried, and not asked first.
        if self.fill_from_cache().await.is_empty() {
            return Ok(());
        }
        self.frames.release();
        self.space.prefetch().await?;
        // What is missing still was damaged, or the cache is too small to have kept it.
        for pieces in self.fill_from_cache().await.chunks(BATCH_PAGES / PIECE_PAGES) {
            let pages = || pieces.iter().flat_map(|&piece| self.pages_of(piece));
            let mut buffer = buffers.lend();
            let data = buffer.pages(pages().count());
            self.space.read(&runs_of(pages()), data).await?;
            // Only the last piece of all can be short.
            for (&piece, bytes) in pieces.iter().zip(data.chunks(PIECE_PAGES * PAGE_BYTES)) {
                self.frames.fill(piece, |frames| {
                    frames.copy_from_slice(bytes);
                    true
                });
            }
        }
        Ok(())
    }

    /// Returns the pieces that it could not fill.
    async fn fill_from_cache(self: &Arc<Self>) -> Vec<usize> {
        let _turn = self.frames.turn().await;
        let (this, mut wanted) = (self.clone(), self.frames.unfilled());
        // Threads that worked side by side in one page table would spin on its lock.
        wanted.sort_by_key(|piece| (piece / (8 * PIECES_PER_TABLE), piece % PIECES_PER_TABLE));
        let pieces = wanted.len();
        let fill = move |index| {
            let runs = runs_of(this.pages_of(wanted[index]));
            this.frames.fill(wanted[index], |frames| this.space.read_cached(&runs, frames));
        };
        crew::share(pieces, fill, self.frames.background()).await;
        self.frames.unfilled()
    }

    fn pages_of(&self, piece: usize) -> impl Iterator<Item = u64> {
        self.pages[self.frames.pages_of(piece)].iter().copied()
    }
}
