//! Files in memory that hold working sets. The host reads a set straight into one and checks it
//! there, and the guest maps each run in its place. So a page is copied once. The files are used
//! again, so a wake allocates no page and a sleep frees none.
//!
//! A file has no name, and the guest's descriptor is read-only: nobody can change what was checked.
//!
//! The host needs a file in its own page tables only while it fills it. To enter the pages and to
//! drop them takes a quarter as long as to fill them, so both are done when no wake is waiting.

#![allow(unsafe_code)]

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use roost_chunks::prefetch::WorkingSet;
use roost_types::PAGE_BYTES;
use rustix::fs::MemfdFlags;
use rustix::mm::{Advice, MapFlags, ProtFlags};
use tokio::sync::{Semaphore, SemaphorePermit};

const FILE_BYTES: usize = WorkingSet::MAX_PAGES * PAGE_BYTES;
/// The most that is kept for later wakes: 128 MiB, in 96 files.
const IDLE_PAGES: usize = 2 * WorkingSet::MAX_PAGES;
const IDLE_FILES: usize = 96;
/// This often, idle files are freed down to 8 MiB, unless they have been lent since the last time.
const SWEEP_EVERY: Duration = Duration::from_secs(5);
const SWEPT_DOWN_TO_PAGES: usize = 2048;
/// A file may be this much larger than twice its set.
const SURPLUS_PAGES: usize = 64;
/// No larger file is made ready ahead of need (8 MiB), since it counts as the host's memory meanwhile.
const MAX_READY_PAGES: usize = 2048;
/// A herd of cold wakes may get its reads in one moment. Were all to fill side by side, none would
/// be done sooner, and all their files would be the host's memory at once.
const FILLS_AT_ONCE: usize = 8;

/// One pool for all of a host's guests.
pub struct FramePool {
    fills: Semaphore,
    idle: Mutex<Vec<Stock>>,
    /// Files that have been filled, and are still in this process's page tables.
    filled: Mutex<Vec<Weak<Mapping>>>,
}

/// A sparse file, and where this process has it mapped.
struct Mapping {
    read_only: File,
    address: usize,
}

impl Mapping {
    fn new() -> io::Result<Self> {
        let file = rustix::fs::memfd_create(c"frames", MemfdFlags::CLOEXEC)?;
        rustix::fs::ftruncate(&file, FILE_BYTES as u64)?;
        let read_only = File::open(format!("/proc/self/fd/{}", file.as_raw_fd()))?;
        let (access, anywhere) = (ProtFlags::READ | ProtFlags::WRITE, std::ptr::null_mut());
        // SAFETY: the kernel chooses the address, so nothing is replaced.
        let at =
            unsafe { rustix::mm::mmap(anywhere, FILE_BYTES, access, MapFlags::SHARED, &file, 0)? };
        let mapping = Self { read_only, address: at as usize };
        mapping.advise(0..WorkingSet::MAX_PAGES, Advice::LinuxNoHugepage);
        Ok(mapping)
    }

    fn at(&self, page: usize) -> *mut u8 {
        (self.address + page * PAGE_BYTES) as *mut u8
    }

    /// Only for advice that changes no contents, and that nothing depends on.
    fn advise(&self, pages: Range<usize>, advice: Advice) {
        // SAFETY: the pages are within the mapping, and it is shared, so even those that are dropped
        // from the page tables keep their bytes.
        let _ = unsafe {
            rustix::mm::madvise(self.at(pages.start).cast(), pages.len() * PAGE_BYTES, advice)
        };
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: nothing borrows it any more.
        let _ = unsafe { rustix::mm::munmap(self.at(0).cast(), FILE_BYTES) };
    }
}

/// A file, and the sole right to change it.
struct Stock {
    mapping: Arc<Mapping>,
    /// Pages from this one on are holes.
    held_pages: usize,
    /// Pages from this one on are zeros.
    used_pages: usize,
    /// Pages before this one were entered in the page tables ahead of need.
    ready_pages: usize,
    lent_since_sweep: bool,
}

impl Stock {
    fn new() -> io::Result<Self> {
        let mapping = Arc::new(Mapping::new()?);
        Ok(Self { mapping, held_pages: 0, used_pages: 0, ready_pages: 0, lent_since_sweep: false })
    }

    /// Makes one call in place of a fault for each page.
    fn enter(&self, pages: Range<usize>) {
        if pages.end > self.ready_pages {
            let first = pages.start.max(self.ready_pages);
            self.mapping.advise(first..pages.end, Advice::LinuxPopulateRead);
        }
    }

    /// Leaves nothing of the last machine's beyond the pages that are about to be overwritten.
    fn fit(&mut self, pages: usize) {
        if self.used_pages > pages {
            self.enter(pages..self.used_pages);
            // SAFETY: the pages are within the mapping, and `&mut` shows that none is borrowed.
            unsafe {
                self.mapping.at(pages).write_bytes(0, (self.used_pages - pages) * PAGE_BYTES)
            };
        }
        (self.held_pages, self.used_pages) = (self.held_pages.max(pages), pages);
    }

    /// Roughly what it costs a wake to use it: pages to enter, to clear, and to allocate.
    fn work_for(&self, pages: usize) -> usize {
        pages.saturating_sub(self.ready_pages)
            + 2 * self.used_pages.saturating_sub(pages)
            + 4 * pages.saturating_sub(self.held_pages)
    }

    /// A much larger file would be a waste of memory.
    fn suits(&self, pages: usize) -> bool {
        self.held_pages <= 2 * pages + SURPLUS_PAGES
    }
}

async fn keep_sweeping(pool: Weak<FramePool>) {
    loop {
        tokio::time::sleep(SWEEP_EVERY).await;
        let Some(pool) = pool.upgrade() else { return };
        pool.disown();
        free(pool.sweep());
    }
}

/// To free thousands of pages takes milliseconds, so it is done on another thread.
fn free(files: Vec<Stock>) {
    if let (false, Ok(runtime)) = (files.is_empty(), tokio::runtime::Handle::try_current()) {
        runtime.spawn_blocking(|| drop(files));
    }
}

impl FramePool {
    pub fn new() -> Arc<Self> {
        let pool = Arc::new(Self {
            fills: Semaphore::new(FILLS_AT_ONCE),
            idle: Mutex::default(),
            filled: Mutex::default(),
        });
        tokio::spawn(keep_sweeping(Arc::downgrade(&pool)));
        pool
    }

    /// Takes out the files that are not worth keeping.
    fn sweep(&self) -> Vec<Stock> {
        let (mut idle, mut pages) = (self.idle.lock(), 0);
        idle.sort_by_key(|stock| stock.held_pages);
        let is_unwanted = |stock: &mut Stock| {
            pages += stock.held_pages;
            !std::mem::take(&mut stock.lent_since_sweep) && pages > SWEPT_DOWN_TO_PAGES
        };
        idle.extract_if(.., is_unwanted).collect()
    }

    /// The file that is the least work for a set of this size.
    fn take(&self, pages: usize) -> io::Result<Stock> {
        let mut idle = self.idle.lock();
        let fitting = (0..idle.len()).filter(|&at| idle[at].suits(pages));
        let found =
            fitting.min_by_key(|&at| idle[at].work_for(pages)).map(|at| idle.swap_remove(at));
        drop(idle);
        found.map_or_else(Stock::new, Ok)
    }

    fn put(&self, stock: Stock) {
        let mut idle = self.idle.lock();
        let idle_pages: usize = idle.iter().map(|idle| idle.held_pages).sum();
        if idle.len() < IDLE_FILES && idle_pages + stock.held_pages <= IDLE_PAGES {
            return idle.push(stock);
        }
        drop(idle);
        free(vec![stock]);
    }

    /// Room for a working set, to be filled in pieces of `piece_pages`. Until then a piece may hold
    /// another machine's pages.
    pub fn lend(self: &Arc<Self>, pages: usize, piece_pages: usize) -> io::Result<Frames> {
        assert!(pages <= WorkingSet::MAX_PAGES);
        let mut stock = self.take(pages)?;
        stock.fit(pages);
        stock.lent_since_sweep = true;
        let pieces = (0..pages.div_ceil(piece_pages)).map(|_| Mutex::new(false)).collect();
        Ok(Frames { stock: Some(stock), piece_pages, pieces, home: self.clone() })
    }

    /// Takes filled files out of this process's page tables: they are guests' memory, not the host's.
    fn disown(&self) {
        let filled = std::mem::take(&mut *self.filled.lock());
        for mapping in filled.iter().filter_map(Weak::upgrade) {
            mapping.advise(0..WorkingSet::MAX_PAGES, Advice::LinuxDontNeed);
        }
    }

    /// Makes a file ready for a set of about this size, and a new one if none is idle.
    fn make_ready(&self, pages: usize) {
        let is_ready = |stock: &Stock| stock.ready_pages > pages / 2 && stock.suits(pages);
        if !(1..=MAX_READY_PAGES).contains(&pages) || self.idle.lock().iter().any(is_ready) {
            return;
        }
        // A wake that meets the same trouble will report it.
        let Ok(mut stock) = self.take(pages) else { return };
        stock.held_pages = stock.held_pages.max(pages);
        stock.enter(0..stock.held_pages);
        (stock.ready_pages, stock.lent_since_sweep) = (stock.held_pages, true);
        self.put(stock);
    }
}

/// One guest's file. It must outlive the guest, and then goes back to its pool.
pub struct Frames {
    stock: Option<Stock>,
    piece_pages: usize,
    /// Whether each is filled. Its lock guards its pages too.
    pieces: Vec<Mutex<bool>>,
    home: Arc<FramePool>,
}

impl Frames {
    fn stock(&self) -> &Stock {
        self.stock.as_ref().expect("it is taken only when this is dropped")
    }

    /// What the guest maps.
    pub fn descriptor(&self) -> BorrowedFd<'_> {
        self.stock().mapping.read_only.as_fd()
    }

    /// Which of the file's pages a piece is.
    pub fn pages_of(&self, piece: usize) -> Range<usize> {
        piece * self.piece_pages..self.stock().used_pages.min((piece + 1) * self.piece_pages)
    }

    /// The pieces that nobody has filled yet.
    pub fn unfilled(&self) -> Vec<usize> {
        (0..self.pieces.len()).filter(|&piece| !*self.pieces[piece].lock()).collect()
    }

    /// Waits for a turn to fill. It must not be held while waiting for the bucket.
    pub async fn turn(&self) -> Option<SemaphorePermit<'_>> {
        self.home.fills.acquire().await.ok()
    }

    /// Has `writer` fill a piece, and say whether it could, unless the piece is filled already.
    pub fn fill(&self, piece: usize, writer: impl FnOnce(&mut [u8]) -> bool) {
        let (mut is_filled, pages) = (self.pieces[piece].lock(), self.pages_of(piece));
        if *is_filled {
            return;
        }
        let (at, bytes) = (self.stock().mapping.at(pages.start), pages.len() * PAGE_BYTES);
        self.stock().enter(pages);
        // SAFETY: the pages are within the mapping, and the lock keeps other threads off them.
        *is_filled = writer(unsafe { std::slice::from_raw_parts_mut(at, bytes) });
    }

    /// Says that this process is done with the pages for now. They leave its page tables within seconds.
    pub fn release(&self) {
        self.home.filled.lock().push(Arc::downgrade(&self.stock().mapping));
    }

    /// Work for the pool that no wake should wait for: on the files released, and on the next one.
    pub fn background(&self) -> impl FnOnce() + Send + use<> {
        let (pool, pages) = (self.home.clone(), self.stock().used_pages);
        move || {
            pool.disown();
            pool.make_ready(pages);
        }
    }
}

impl Drop for Frames {
    fn drop(&mut self) {
        let Some(stock) = self.stock.take() else { return };
        self.home.put(Stock { ready_pages: 0, ..stock });
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use super::*;

    #[tokio::test]
    async fn large_files_that_nobody_uses_are_freed() {
        let pool = FramePool::new();
        drop([300, 300, 9000].map(|pages| pool.lend(pages, 32).unwrap()));
        let swept = || Vec::from_iter(pool.sweep().iter().map(|stock| stock.held_pages));
        assert_eq!([swept(), swept(), swept()], [vec![], vec![9000], vec![]]);
    }

    #[tokio::test]
    async fn a_guest_can_neither_write_its_file_nor_find_the_last_machine_in_it() {
        let pool = FramePool::new();
        for (mark, pages) in (1..).zip([0, 20, 0, 50, 120, 300, 290, 295, 240, 400, 600, 500]) {
            let frames = pool.lend(pages, 32).unwrap();
            assert!(pool.idle.lock().is_empty(), "the same file serves each time");
            for piece in frames.unfilled() {
                frames.fill(piece, |bytes| (bytes.fill(mark), true).1);
            }
            frames.release();
            pool.disown();
            let file = File::from(frames.descriptor().try_clone_to_owned().unwrap());
            let mut seen = vec![0xFF; 1024 * PAGE_BYTES];
            file.read_exact_at(&mut seen, 0).unwrap();
            let (own, rest) = seen.split_at(pages * PAGE_BYTES);
            assert!(own.iter().all(|&byte| byte == mark) && rest.iter().all(|&byte| byte == 0));
            assert!(file.write_at(&[1], 0).is_err() && file.set_len(0).is_err());
            drop(frames);
            pool.make_ready(pages * usize::from(mark % 2));
        }
    }
}
